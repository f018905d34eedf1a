//! Link measurements between two members. `access` decides when a node measures itself.

mod access;
mod estimate;
mod meter;
mod path_check;
mod reachability;
mod transfer;

pub(crate) use access::AccessProber;
pub use reachability::{Reachability, Reception};

use crate::discovery::DiscoveryState;
use crate::driver::Driver;
use layerpool_transport::{Connection, Path, Service, read_message, write_message};
use layerpool_types::{LinkEstimate, NodeId};
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicU64, Ordering};
use std::{io, sync::Arc, time::Duration};
use tokio::sync::{Mutex, broadcast};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use transfer::{Measurement, receive_filler, send_filler};

/// 10 Gbit/s for 25 ms.
const FULL_PROBE_BYTES: u64 = 32 << 20;
/// Up to this size, accuracy matters most. In a larger cluster one underestimated node costs little, and the bytes on
/// shared links matter more.
pub const SMALL_CLUSTER_SIZE: usize = 32;
/// 1 Gbit/s for 6 ms, which is two slices. Faster paths are still in slow start by then, and are underestimated.
const LARGE_CLUSTER_PROBE_BYTES: u64 = 768 << 10;
/// A hop that reads low is sampled twice, and then again within this time and count. At 10 Gbit/s each end needs a
/// whole core for the 25 ms of a sample, so any other thread on it lowers the result.
const HOP_SAMPLE_PERIOD: Duration = Duration::from_millis(200);
const MAX_HOP_SAMPLE_COUNT: usize = 5;
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(4);
/// Covers the attempts of a hop measurement.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
const BUSY_ATTEMPT_COUNT: u32 = 12;
const MAX_REQUEST_COUNT: usize = 16;
const MAX_MESSAGE_BYTES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum HopError {
    /// The nodes cannot connect, or their path does not carry bulk data.
    #[error("{0}")]
    Blocked(String),
    /// Says nothing about the hop. A retry can help.
    #[error("the hop was not measured: {0}")]
    NotMeasured(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Direction {
    FromDialer,
    ToDialer,
}

#[derive(Serialize, Deserialize)]
enum Request {
    /// Answered with whether the acceptor is free; if so, the transfer follows.
    Transfer { direction: Direction, byte_limit: u64 },
    /// Answered with a `Result<LinkEstimate, HopError>` for the path from the acceptor to the node.
    MeasureHop(NodeId),
    /// Answered with whether the acceptor can connect to the dialer. Not answered until gossip has given the acceptor
    /// the dialer's address.
    DialBack,
    /// The connection that `DialBack` opens.
    Nothing,
    /// Both nodes send datagrams and multicast for a second. Answered with the acceptor's [`Reception`].
    ExchangePackets,
    /// Answered with a `Result<(), HopError>` for the path between the acceptor and the node.
    CheckPath(NodeId),
    /// The acceptor reads the bytes of a path check and sends them back.
    Echo,
}

pub(crate) struct Prober {
    driver: Arc<Driver>,
    /// Held during a transfer. Two at once would each see half of the link.
    link_lock: Mutex<()>,
    probe_count: AtomicU64,
    /// The highest rate of any full transfer since the access prober last looked, and its peer.
    fastest_transfer: parking_lot::Mutex<Option<(u64, NodeId)>>,
    discovery: Option<Arc<DiscoveryState>>,
    datagram_senders: broadcast::Sender<NodeId>,
}

impl Prober {
    pub fn new(driver: Arc<Driver>, discovery: Option<Arc<DiscoveryState>>) -> Self {
        let datagram_senders = broadcast::Sender::new(128);
        Self {
            driver,
            link_lock: Mutex::new(()),
            probe_count: AtomicU64::new(0),
            fastest_transfer: Default::default(),
            discovery,
            datagram_senders,
        }
    }

    /// The transfers that this node started.
    pub fn get_probe_count(&self) -> u64 {
        self.probe_count.load(Ordering::Relaxed)
    }

    fn is_small_cluster(&self) -> bool {
        self.driver.count_live() <= SMALL_CLUSTER_SIZE
    }

    fn get_full_probe_bytes(&self) -> u64 {
        if self.is_small_cluster() { FULL_PROBE_BYTES } else { LARGE_CLUSTER_PROBE_BYTES }
    }

    pub async fn serve_requests(self: Arc<Self>) {
        let mut connections = self.driver.transport.listen_for_service(Service::Probe);
        let mut datagrams = self.driver.transport.listen_datagrams(Service::Probe);
        let mut requests = JoinSet::new();
        loop {
            tokio::select! {
                Some(_) = requests.join_next() => {}
                Some(datagram) = datagrams.recv() => drop(self.datagram_senders.send(datagram.sender)),
                Some(connection) = connections.recv(), if requests.len() < MAX_REQUEST_COUNT => {
                    let prober = self.clone();
                    requests.spawn(async move { timeout(REQUEST_TIMEOUT, prober.serve_request(connection)).await });
                }
            }
        }
    }

    async fn serve_request(&self, mut connection: Connection) -> io::Result<()> {
        match read_message(&mut connection, MAX_MESSAGE_BYTES).await? {
            Request::Transfer { direction, byte_limit } => {
                let guard = self.link_lock.try_lock();
                write_message(&mut connection, &guard.is_ok()).await?;
                if guard.is_ok() {
                    self.run_transfer(connection, direction == Direction::ToDialer, byte_limit.min(FULL_PROBE_BYTES))
                        .await?;
                }
                Ok(())
            }
            Request::MeasureHop(to) => write_message(&mut connection, &self.measure_outgoing_hop(to).await).await,
            Request::DialBack if self.driver.transport.list_paths(connection.get_peer()).is_empty() => Ok(()),
            Request::DialBack => {
                let result = self.send_request(connection.get_peer(), Request::Nothing).await;
                write_message(&mut connection, &result.is_ok()).await
            }
            Request::Nothing => Ok(()),
            Request::CheckPath(to) => write_message(&mut connection, &self.check_own_path(to).await).await,
            Request::Echo => path_check::serve_echo(connection).await,
            Request::ExchangePackets => {
                let reception = self.exchange_packets(connection.get_peer()).await;
                write_message(&mut connection, &reception).await
            }
        }
    }

    async fn send_request(&self, peer: NodeId, request: Request) -> io::Result<Connection> {
        let mut connection = self.driver.transport.connect_to_node(peer, Service::Probe).await?;
        write_message(&mut connection, &request).await?;
        Ok(connection)
    }

    async fn call_peer<T: serde::de::DeserializeOwned>(&self, peer: NodeId, request: Request) -> io::Result<T> {
        let mut connection = self.send_request(peer, request).await?;
        timeout(REQUEST_TIMEOUT, read_message(&mut connection, MAX_MESSAGE_BYTES)).await?
    }

    pub async fn measure_hop(&self, from: NodeId, to: NodeId) -> Result<LinkEstimate, HopError> {
        if from == to {
            return Err(HopError::NotMeasured(format!("both ends are node {from:?}")));
        }
        self.call_peer(from, Request::MeasureHop(to)).await.map_err(|error| HopError::NotMeasured(error.to_string()))?
    }

    /// A result well below the two access links is a shared uplink or a disturbed transfer. Further ones tell which.
    async fn measure_outgoing_hop(&self, to: NodeId) -> Result<LinkEstimate, HopError> {
        let members = self.driver.members.borrow().clone();
        let uplink = members.get(&self.driver.transport.get_node_id()).and_then(|member| member.link.uplink);
        let downlink = members.get(&to).and_then(|member| member.link.downlink);
        let expected_rate = uplink.zip(downlink).map_or(0, |(up, down)| up.bits_per_second.min(down.bits_per_second));
        let (start_time, mut best) = (Instant::now(), self.sample_outgoing_hop(to).await?);
        for sample_index in 1..MAX_HOP_SAMPLE_COUNT {
            let is_affordable =
                self.is_small_cluster() && (sample_index == 1 || start_time.elapsed() < HOP_SAMPLE_PERIOD);
            if best.bits_per_second >= expected_rate / 8 * 7 || !is_affordable {
                break;
            }
            let Ok(sample) = self.sample_outgoing_hop(to).await else { break };
            best = std::cmp::max_by_key(best, sample, |estimate| estimate.bits_per_second);
        }
        Ok(best)
    }

    async fn sample_outgoing_hop(&self, to: NodeId) -> Result<LinkEstimate, HopError> {
        let result = retry_while_busy(|| async {
            if !self.driver.is_live(to) {
                return Err(io::Error::new(io::ErrorKind::ResourceBusy, format!("node {to:?} is not a live member")));
            }
            match self.driver.transport.connect_to_node(to, Service::Probe).await {
                Ok(connection) => self
                    .measure_connection(connection, Direction::FromDialer, self.get_full_probe_bytes())
                    .await
                    .map(Ok),
                Err(error) => Ok(Err(HopError::Blocked(error.to_string()))),
            }
        });
        let result = result.await;
        if result.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::ResourceBusy) {
            self.check_own_path(to).await?;
        }
        let measurement = result.map_err(|error| HopError::NotMeasured(error.to_string()))??;
        Ok(self.build_hop_estimate(to, measurement))
    }

    /// One transfer is too short to show loss, which is taken from the two access links.
    fn build_hop_estimate(&self, to: NodeId, measurement: Measurement) -> LinkEstimate {
        let members = self.driver.members.borrow();
        let get_uplink = |node| members.get(&node).and_then(|member| member.link.uplink).unwrap_or_default();
        let access_links = get_uplink(self.driver.transport.get_node_id()).join_in_series(get_uplink(to));
        LinkEstimate {
            bits_per_second: measurement.bits_per_second,
            round_trip_microseconds: estimate::count_microseconds(measurement.round_trip),
            spread_microseconds: estimate::count_microseconds(measurement.spread),
            ..access_links
        }
    }

    async fn measure_path(
        &self,
        peer: NodeId,
        (path, uses_tunnel): (&Path, Option<bool>),
        direction: Direction,
        byte_limit: u64,
    ) -> io::Result<Measurement> {
        retry_while_busy(|| async {
            let transport = &self.driver.transport;
            let connection =
                transport.connect_with_tunnel_choice(path.clone(), Some(peer), Service::Probe, uses_tunnel).await?;
            self.measure_connection(connection, direction, byte_limit).await
        })
        .await
    }

    /// Fails with `ResourceBusy` while the peer is in another transfer.
    async fn measure_connection(
        &self,
        mut connection: Connection,
        direction: Direction,
        byte_limit: u64,
    ) -> io::Result<Measurement> {
        let _guard = self.link_lock.lock().await;
        write_message(&mut connection, &Request::Transfer { direction, byte_limit }).await?;
        if !timeout(TRANSFER_TIMEOUT, read_message::<bool>(&mut connection, 1)).await?? {
            return Err(io::Error::new(io::ErrorKind::ResourceBusy, "the peer is in another measurement"));
        }
        self.probe_count.fetch_add(1, Ordering::Relaxed);
        self.run_transfer(connection, direction == Direction::FromDialer, byte_limit).await
    }

    async fn run_transfer(
        &self,
        mut connection: Connection,
        is_sender: bool,
        byte_limit: u64,
    ) -> io::Result<Measurement> {
        let peer = connection.get_peer();
        let transfer = async {
            match is_sender {
                true => send_filler(&mut connection, byte_limit).await,
                false => receive_filler(&mut connection, byte_limit).await,
            }
        };
        let measurement = timeout(TRANSFER_TIMEOUT, transfer).await??;
        tracing::debug!(?peer, is_sender, ?measurement, "measured a path");
        if byte_limit == FULL_PROBE_BYTES {
            let mut fastest = self.fastest_transfer.lock();
            *fastest = (*fastest).max(Some((measurement.bits_per_second, peer)));
        }
        Ok(measurement)
    }
}

/// Repeats `attempt` while it fails with `ResourceBusy`, for about four seconds.
async fn retry_while_busy<T, F: Future<Output = io::Result<T>>>(attempt: impl Fn() -> F) -> io::Result<T> {
    for attempt_index in 1..BUSY_ATTEMPT_COUNT {
        match attempt().await {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {
                sleep(Duration::from_millis(rand::random_range(20..100)) * attempt_index).await;
            }
            result => return result,
        }
    }
    attempt().await
}
