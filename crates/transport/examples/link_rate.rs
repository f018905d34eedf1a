//! Times bulk data over TCP and over a tunnel, and the round trip of datagrams beside it. `scripts/benchmark-link` runs it.
//!
//! Usage: link_rate LOCAL_ADDRESS PEER_ADDRESS [JOIN_CODE]. Without a code it prints one, and receives.

use layerpool_transport::{Admission, ClusterCredentials, Identity, JoinCode, Service, Transport};
use layerpool_types::NodeId;
use std::time::{Duration, Instant};
use std::{error::Error, net::SocketAddr};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const TRANSFER_DURATION: Duration = Duration::from_secs(5);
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
            Some(mut connection) = connections.recv() => {
                tokio::spawn(async move {
                    let byte_count = tokio::io::copy(&mut connection, &mut tokio::io::sink()).await?;
                    connection.write_u64(byte_count).await?;
                    connection.flush().await
                });
            }
        }
    }
}

async fn send_transfers(transport: Transport, peer_address: SocketAddr) -> Result<()> {
    let control = transport.connect_to_address(peer_address, Service::Control).await?;
    let peer = control.get_peer();
    transport.set_addresses(peer, vec![peer_address]);
    for is_lossy in [false, true] {
        transport.set_loss_predicate(move |_, _| is_lossy);
        let mut connection = transport.connect_to_node(peer, Service::ChainLink).await?;
        connection.limit_unsent_bytes(FRAGMENT.len() as u32)?;
        let start_time = Instant::now();
        let send_fragments = async {
            while start_time.elapsed() < TRANSFER_DURATION {
                connection.write_all(&FRAGMENT).await?;
            }
            connection.shutdown().await?;
            std::io::Result::Ok(8e-6 * connection.read_u64().await? as f64 / start_time.elapsed().as_secs_f64())
        };
        let (rate, round_trips) = tokio::join!(send_fragments, measure_round_trips(&transport, peer));
        let [median, p95] = [50, 95].map(|percent| round_trips[round_trips.len() * percent / 100]);
        let name = if connection.is_tunneled() { "tunnel" } else { "TCP" };
        println!("  {name}: {:.1} Mbit/s; datagram round trip p50 {median:.1?}, p95 {p95:.1?}", rate?);
    }
    Ok(())
}

/// Returns them in ascending order, without the lost ones.
async fn measure_round_trips(transport: &Transport, peer: NodeId) -> Vec<Duration> {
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
    round_trips
}
