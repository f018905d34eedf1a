//! Answers mDNS queries (RFC 6762) for a host name that several nodes serve.
//!
//! No node owns the name. Each waits in proportion to its rank and stays silent if it hears another's answer first, so
//! the name moves as soon as caches expire, without waiting for a failure detector or a quorum.

use super::DiscoverySocket;
use super::socket::{MAX_PACKET_BYTES, PORT};
use layerpool_transport::Transport;
use simple_dns::rdata::{A, NSEC, NsecTypeBitMap, RData};
use simple_dns::{CLASS, Name, Packet, PacketFlag, ResourceRecord};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::{collections::VecDeque, io, time::Duration};
use tokio::sync::watch;
use tokio::time::{Instant, interval, sleep_until};

/// Bounds the time for which a resolver keeps the address of a machine that has gone.
const TIME_TO_LIVE_SECONDS: u32 = 5;
const DELAY_PER_RANK: Duration = Duration::from_millis(120);
/// Required by section 6 of the RFC.
const MIN_MULTICAST_INTERVAL: Duration = Duration::from_secs(1);
const INTERFACE_POLL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_PENDING_REPLY_COUNT: usize = 64;
/// The NSEC bitmap that has only type A, which spares resolvers a timeout for AAAA.
const ADDRESS_ONLY_BITMAP: &[u8] = &[0x40];

/// Answers for `name` until `rank` becomes `None`.
pub(crate) async fn answer_queries(
    name: &str,
    transport: &Transport,
    rank: &mut watch::Receiver<Option<u32>>,
) -> io::Result<()> {
    let mut socket = DiscoverySocket::bind_multicast_port()?;
    let is_name = |other: &Name| other.to_string().eq_ignore_ascii_case(name);
    let mut interface_polls = interval(INTERFACE_POLL_INTERVAL);
    let (mut earliest_multicast_time, mut multicast_time) = (Instant::now(), None);
    let mut unicast_replies: VecDeque<(Instant, SocketAddr, Vec<u8>)> = VecDeque::new();
    let mut buffer = [0; MAX_PACKET_BYTES];
    loop {
        let Some(delay) = rank.borrow_and_update().map(|rank| DELAY_PER_RANK * rank) else { return Ok(()) };
        let unicast_time = unicast_replies.front().map(|(time, ..)| *time);
        tokio::select! {
            Ok(()) = rank.changed() => {}
            _ = interface_polls.tick() => {
                socket.set_interfaces(&transport.list_interfaces());
            }
            Some(()) = async { sleep_until(multicast_time?).await; Some(()) } => {
                socket.send_multicast(|address| encode_answer(name, address, None)).await;
                (earliest_multicast_time, multicast_time) = (Instant::now() + MIN_MULTICAST_INTERVAL, None);
            }
            Some(()) = async { sleep_until(unicast_time?).await; Some(()) } => {
                let (_, destination, bytes) = unicast_replies.pop_front().expect("a reply is due");
                socket.send_unicast(&bytes, destination).await;
            }
            (length, source) = socket.receive_bytes(&mut buffer) => {
                let Ok(packet) = Packet::parse(&buffer[..length]) else { continue };
                let now = Instant::now();
                if packet.has_flags(PacketFlag::RESPONSE) {
                    if packet.answers.iter().any(|record| is_name(&record.name)) {
                        (earliest_multicast_time, multicast_time) = (now + MIN_MULTICAST_INTERVAL, None);
                    }
                } else if !packet.questions.iter().any(|question| is_name(&question.qname)) {
                    continue;
                } else if source.port() == PORT {
                    multicast_time.get_or_insert(now.max(earliest_multicast_time) + delay);
                } else if unicast_replies.len() < MAX_PENDING_REPLY_COUNT
                    && let Some(address) = find_local_address(transport, source)
                    && let Ok(bytes) = encode_answer(name, address, Some(&packet))
                {
                    unicast_replies.push_back((now + delay, source, bytes));
                }
            }
        }
    }
}

/// The address from which this machine reaches `peer`, if the node listens on it. No packet is sent.
fn find_local_address(transport: &Transport, peer: SocketAddr) -> Option<Ipv4Addr> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).ok()?;
    socket.connect(peer).ok()?;
    let IpAddr::V4(address) = socket.local_addr().ok()?.ip() else { return None };
    transport.list_interfaces().iter().any(|interface| interface.address == address).then_some(address)
}

/// The reply to a `unicast_query` repeats its id and questions, and has no cache-flush bit (section 6.7).
fn encode_answer(name: &str, address: Ipv4Addr, unicast_query: Option<&Packet>) -> simple_dns::Result<Vec<u8>> {
    let name = Name::new(name)?;
    let build_record = |data| {
        ResourceRecord::new(name.clone(), CLASS::IN, TIME_TO_LIVE_SECONDS, data)
            .with_cache_flush(unicast_query.is_none())
    };
    let mut packet = Packet::new_reply(unicast_query.map_or(0, Packet::id));
    packet.set_flags(PacketFlag::AUTHORITATIVE_ANSWER);
    packet.questions.extend(unicast_query.into_iter().flat_map(|query| query.questions.clone()));
    packet.answers.push(build_record(RData::A(A::from(address))));
    let type_bit_maps = vec![NsecTypeBitMap { window_block: 0, bitmap: ADDRESS_ONLY_BITMAP.into() }];
    packet.additional_records.push(build_record(RData::NSEC(NSEC { next_name: name.clone(), type_bit_maps })));
    packet.build_bytes_vec()
}
