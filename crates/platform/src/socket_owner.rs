//! The account that has opened a local TCP connection.

use std::net::SocketAddr;

/// Whether the local socket from `client` to `server` belongs to a service's account, such as a web server's `www-data`.
/// False for root, for this process's user, and if the system does not say.
#[cfg(target_os = "linux")]
pub fn is_service_account_socket(client: SocketAddr, server: SocketAddr) -> bool {
    // The ranges of system users, of systemd's dynamic users and of `nobody`.
    let is_service = |user_id: u32| matches!(user_id, 1..1000 | 61184..=65534);
    query_owner(client, server).is_some_and(|id| is_service(id) && id != rustix::process::geteuid().as_raw())
}

#[cfg(not(target_os = "linux"))]
pub fn is_service_account_socket(_client: SocketAddr, _server: SocketAddr) -> bool {
    false
}

/// Asks for one socket, as sock_diag(7) describes. `/proc/net/tcp` would walk the kernel's whole table.
#[cfg(target_os = "linux")]
fn query_owner(client: SocketAddr, server: SocketAddr) -> Option<u32> {
    use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};
    use std::net::IpAddr;
    const SOCK_DIAG_BY_FAMILY: u16 = 20;
    const REQUEST_BYTES: u32 = 72;
    /// Of `idiag_uid`, after the netlink header.
    const USER_ID_OFFSET: usize = 16 + 64;
    let encode_address = |address: SocketAddr| match address.ip().to_canonical() {
        IpAddr::V4(address) => (u128::from(address.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(address) => address.octets(),
    };
    let family = if client.ip().to_canonical().is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let request = [
        // nlmsghdr
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &[0; 8],
        // inet_diag_req_v2, for all states
        &[family as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &[u8::MAX; 4],
        // inet_diag_sockid, for any interface and cookie
        &client.port().to_be_bytes(),
        &server.port().to_be_bytes(),
        &encode_address(client),
        &encode_address(server),
        &[0; 4],
        &[u8::MAX; 8],
    ];
    let protocol = Some(netlink::SOCK_DIAG);
    let socket = net::socket_with(AddressFamily::NETLINK, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol).ok()?;
    net::send(&socket, &request.concat(), SendFlags::empty()).ok()?;
    let mut reply = [0; 128];
    net::recv(&socket, &mut reply, RecvFlags::DONTWAIT).ok()?;
    let user_id = u32::from_ne_bytes(*reply[USER_ID_OFFSET..].first_chunk()?);
    (reply[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes()).then_some(user_id)
}
