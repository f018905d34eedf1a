//! The TCP sockets of this network namespace, as sock_diag(7) describes. `/proc/net/tcp` would walk the kernel's whole
//! table for every query. A query that the system refuses has no result.

use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const REQUEST_BYTES: u32 = 72;
const HEADER_BYTES: usize = 16;
const SOCKET_MESSAGE_BYTES: usize = 72;
const INET_DIAG_INFO: u16 = 2;
/// Of `tcpi_last_data_recv` in `tcp_info`.
const LAST_DATA_RECV_OFFSET: usize = 52;
const INET_DIAG_CGROUP_ID: u16 = 21;
const LISTEN_STATE_MASK: u32 = 1 << 10;
/// Established, or closed only by the peer, which can still read.
const CONNECTED_STATE_MASK: u32 = 1 << 1 | 1 << 8;

pub struct TcpSocket {
    pub local: SocketAddr,
    pub peer: SocketAddr,
    pub user_id: u32,
    pub inode: u32,
    /// In the unified hierarchy. `None` before Linux 5.8.
    pub cgroup_id: Option<u64>,
    /// Since data last arrived, or since the connection's start. Zero if the system does not say.
    pub receive_idle_time: Duration,
}

pub fn find_socket(local: SocketAddr, peer: SocketAddr) -> Option<TcpSocket> {
    let family = if local.ip().to_canonical().is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    query_sockets(family, u32::MAX, Some((local, peer)))?.pop()
}

pub fn list_listeners() -> Vec<TcpSocket> {
    list_sockets(LISTEN_STATE_MASK)
}

pub fn list_connections() -> Vec<TcpSocket> {
    list_sockets(CONNECTED_STATE_MASK)
}

fn list_sockets(state_mask: u32) -> Vec<TcpSocket> {
    let families = [libc::AF_INET, libc::AF_INET6].into_iter();
    families.filter_map(|family| query_sockets(family, state_mask, None)).flatten().collect()
}

/// Without `addresses`, it returns all sockets of `family` in the states of `state_mask`.
fn query_sockets(family: i32, state_mask: u32, addresses: Option<(SocketAddr, SocketAddr)>) -> Option<Vec<TcpSocket>> {
    let encode_address = |address: SocketAddr| match address.ip().to_canonical() {
        IpAddr::V4(address) => (u128::from(address.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(address) => address.octets(),
    };
    let any_address = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
    let (local, peer) = addresses.unwrap_or((any_address, any_address));
    let flags = libc::NLM_F_REQUEST | if addresses.is_none() { libc::NLM_F_DUMP } else { 0 };
    let request = [
        // nlmsghdr
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(flags as u16).to_ne_bytes(),
        &[0; 8],
        // inet_diag_req_v2
        &[family as u8, libc::IPPROTO_TCP as u8, 1 << (INET_DIAG_INFO - 1), 0],
        &state_mask.to_ne_bytes(),
        // inet_diag_sockid, for any interface and cookie
        &local.port().to_be_bytes(),
        &peer.port().to_be_bytes(),
        &encode_address(local),
        &encode_address(peer),
        &[0; 4],
        &[u8::MAX; 8],
    ];
    let protocol = Some(netlink::SOCK_DIAG);
    let socket = net::socket_with(AddressFamily::NETLINK, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol).ok()?;
    net::send(&socket, &request.concat(), SendFlags::empty()).ok()?;
    let (mut sockets, mut buffer) = (Vec::new(), [0; 8192]);
    // The kernel queues each part of its reply before the preceding call returns.
    while let Ok((byte_count, _)) = net::recv(&socket, &mut buffer, RecvFlags::DONTWAIT) {
        let mut messages = &buffer[..byte_count];
        while messages.len() > HEADER_BYTES && messages[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
            let message_bytes = read_u32(messages, 0)? as usize;
            sockets.push(decode_socket(messages.get(HEADER_BYTES..message_bytes)?)?);
            messages = messages.get(message_bytes.next_multiple_of(4)..)?;
        }
    }
    Some(sockets)
}

/// `bytes` are an `inet_diag_msg` and its attributes.
fn decode_socket(bytes: &[u8]) -> Option<TcpSocket> {
    let decode_address = |port_offset: usize, address_offset: usize| {
        let address = match i32::from(bytes[0]) {
            libc::AF_INET => IpAddr::from(*bytes.get(address_offset..)?.first_chunk::<4>()?),
            _ => IpAddr::from(*bytes.get(address_offset..)?.first_chunk::<16>()?),
        };
        Some(SocketAddr::new(address.to_canonical(), u16::from_be_bytes(*bytes.get(port_offset..)?.first_chunk()?)))
    };
    let (local, peer) = (decode_address(4, 8)?, decode_address(6, 24)?);
    let attributes = bytes.get(SOCKET_MESSAGE_BYTES..)?;
    let cgroup_id = find_attribute(attributes, INET_DIAG_CGROUP_ID).and_then(|value| value.first_chunk());
    let idle_milliseconds =
        find_attribute(attributes, INET_DIAG_INFO).and_then(|value| read_u32(value, LAST_DATA_RECV_OFFSET));
    Some(TcpSocket {
        local,
        peer,
        user_id: read_u32(bytes, 64)?,
        inode: read_u32(bytes, 68)?,
        cgroup_id: cgroup_id.copied().map(u64::from_ne_bytes),
        receive_idle_time: Duration::from_millis(idle_milliseconds.unwrap_or(0).into()),
    })
}

/// Returns the bytes from the start of the attribute's value.
fn find_attribute(mut attributes: &[u8], attribute_type: u16) -> Option<&[u8]> {
    loop {
        let (&[length_0, length_1, type_0, type_1], value) = attributes.split_first_chunk()?;
        if u16::from_ne_bytes([type_0, type_1]) == attribute_type {
            return Some(value);
        }
        attributes =
            attributes.get(usize::from(u16::from_ne_bytes([length_0, length_1])).max(4).next_multiple_of(4)..)?;
    }
}

fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_ne_bytes(*bytes.get(offset..)?.first_chunk()?))
}
