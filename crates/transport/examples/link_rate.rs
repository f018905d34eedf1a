//! Times bulk data over TCP and over a tunnel, and the round trip of datagrams beside it. `scripts/benchmark-link` runs it.
//!
//! Usage: link_rate LOCAL_ADDRESS PEER_ADDRESS [JOIN_CODE]. Without a code it prints one, and receives.

use layerpool_transport::{
    Admission, ClusterCredentials, Connection, Identity, JoinCode, Service, Transport, read_message, write_message,
};
use layerpool_types::NodeId;
use std::time::{Duration, Instant};
use std::{error::Error, net::SocketAddr};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const TRANSFER_DURATION: Duration = Duration::from_secs(5);
/// 64 rows of a model that is 7,168 wide.
const CHUNK_FRAGMENT_COUNT: usize = 115;
const CHUNK_PAUSE: Duration = Duration::from_millis(300);
static FRAGMENT: [u8; 16_000] = [0; 16_000];

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let code = arguments.get(2).map(|code| code.parse::<JoinCode>()).transpose()?;
    let credentials = code.as_ref().map_or_else(ClusterCredentials::generate_random, |code| code.credentials);
    let (identity, admission) = (Identity::generate_random(), Admission::from_secret(credentials.secret));
    let transport = Transport::bind_address(identity, credentials.cluster_id, admission, arguments[0].parse()?).await?;
    match code {
        Some(_) => send_transfers(transport, arguments[1].parse()?).await,
        None => receive_transfers(transport, arguments[1].parse()?).await,
    }
}

/// Returns when the sender exits.
async fn receive_transfers(transport: Transport, peer_address: SocketAddr) -> Result<()> {
    println!("{}", transport.create_join_code());
    let mut control = transport.listen_for_service(Service::Control).recv().await.ok_or("no sender")?;
    transport.set_addresses(control.get_peer(), vec![peer_address]);
    let mut connections = transport.listen_for_service(Service::ChainLink);
    let mut datagrams = transport.listen_datagrams(Service::ChainLink);
    loop {
        tokio::select! {
            _ = control.read_u8() => return Ok(()),
            Some(ping) = datagrams.recv() => transport.send_datagram(ping.sender, Service::ChainLink, &ping.payload),
            Some(connection) = connections.recv() => drop(tokio::spawn(acknowledge_transfers(connection))),
        }
    }
}

/// A fragment of ones ends a transfer.
async fn acknowledge_transfers(mut connection: Connection) -> std::io::Result<()> {
    let mut fragment = FRAGMENT.to_vec();
    loop {
        connection.read_exact(&mut fragment).await?;
        if fragment[0] == 1 {
            write_message(&mut connection, &()).await?;
        }
    }
}

async fn send_transfers(transport: Transport, peer_address: SocketAddr) -> Result<()> {
    let control = transport.connect_to_address(peer_address, Service::Control).await?;
    let peer = control.get_peer();
    transport.set_addresses(peer, vec![peer_address]);
    println!("  idle: {}", measure_round_trips(&transport, peer).await);
    for (is_lossy, fragment_count) in [(false, usize::MAX), (true, usize::MAX), (true, CHUNK_FRAGMENT_COUNT)] {
        transport.set_loss_predicate(move |_, _| is_lossy);
        let connection = transport.connect_to_node(peer, Service::ChainLink).await?;
        let name = if connection.is_tunneled() { "tunnel" } else { "TCP" };
        let pattern = if fragment_count == usize::MAX { "stream" } else { "chunks" };
        let (rate, round_trips) =
            tokio::join!(measure_rate(connection, fragment_count), measure_round_trips(&transport, peer));
        println!("  {name} {pattern}: {:.1} Mbit/s; {round_trips}", rate?);
    }
    Ok(())
}

/// Pauses after every `max_fragment_count` fragments. Returns Mbit/s from each transfer's start to its acknowledgement.
async fn measure_rate(mut connection: Connection, max_fragment_count: usize) -> Result<f64> {
    connection.limit_unsent_bytes(FRAGMENT.len() as u32)?;
    let (end_time, mut byte_count, mut busy_duration) = (Instant::now() + TRANSFER_DURATION, 0, Duration::ZERO);
    while Instant::now() < end_time {
        let start_time = Instant::now();
        let fragments = std::iter::repeat_n(&FRAGMENT, max_fragment_count).take_while(|_| Instant::now() < end_time);
        for fragment in fragments.chain([&[1; 16_000]]) {
            connection.write_all(fragment).await?;
            byte_count += fragment.len();
        }
        connection.flush().await?;
        read_message::<()>(&mut connection, 0).await?;
        busy_duration += start_time.elapsed();
        sleep(CHUNK_PAUSE).await;
    }
    Ok(8e-6 * byte_count as f64 / busy_duration.as_secs_f64())
}

/// Describes those of the datagrams that are not lost.
async fn measure_round_trips(transport: &Transport, peer: NodeId) -> String {
    let (mut replies, mut round_trips) = (transport.listen_datagrams(Service::ChainLink), Vec::new());
    let end_time = Instant::now() + TRANSFER_DURATION;
    while Instant::now() < end_time {
        let send_time = Instant::now();
        transport.send_datagram(peer, Service::ChainLink, &[]);
        if timeout(Duration::from_millis(300), replies.recv()).await.is_ok() {
            round_trips.push(send_time.elapsed());
        }
        sleep(Duration::from_millis(7)).await;
    }
    round_trips.sort();
    let [median, p95] = [50, 95].map(|percent| round_trips[round_trips.len() * percent / 100]);
    format!("datagram round trip p50 {median:.1?}, p95 {p95:.1?}")
}
