//! Discovery by mDNS, with traffic that does not grow with the cluster.
//!
//! Every query and response waits for a random delay whose range is proportional to the cluster size, and is cancelled
//! when another node's is heard first. So about one node asks, and about one node of each cluster answers.

mod name;
mod observations;
mod packet;
mod socket;

pub(crate) use name::answer_queries;
pub(crate) use observations::Observations;
pub(crate) use packet::{Announcement, DiscoveryPacket};
pub(crate) use socket::DiscoverySocket;

use crate::driver::Driver;
use layerpool_transport::{Incompatibility, Interface, list_interfaces};
use layerpool_types::ClusterId;
use observations::Candidate;
use std::net::{IpAddr, SocketAddr};
use std::{collections::BTreeMap, io, sync::Arc, time::Duration};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};

/// Between queries on the LAN while some node has no peer, and otherwise.
const ALONE_QUERY_INTERVAL: Duration = Duration::from_secs(1);
const QUERY_INTERVAL: Duration = Duration::from_secs(10);
const MIN_RESPONSE_INTERVAL: Duration = Duration::from_millis(500);
/// The first of the cluster's random delays ends after about this time, which is far above the multicast latency.
const DELAY_PER_MEMBER: Duration = Duration::from_millis(100);
/// This many members, on average, dial a responder that they do not know.
const CONTACTING_MEMBER_COUNT: usize = 3;
const MAX_BROWSE_RESULT_COUNT: usize = 256;
/// Covers two queries, and the slowest answer of a cluster.
const BROWSE_TIME: Duration = Duration::from_millis(2500);

/// What the discovery task shares with the rest of the node.
#[derive(Default)]
pub(crate) struct DiscoveryState {
    pub observations: watch::Sender<Observations>,
    /// Makes this node send a response at once.
    pub announcement_requests: Notify,
}

pub(crate) struct Discovery {
    pub state: Arc<DiscoveryState>,
    pub driver: Arc<Driver>,
    pub socket: DiscoverySocket,
    pub interfaces: watch::Receiver<Vec<Interface>>,
    pub discovered: mpsc::Sender<SocketAddr>,
    /// The size that the cluster is known to have had, or 0 on a node that has yet to join. Such a node cannot size
    /// its delay, and does not answer.
    pub known_cluster_size: usize,
}

impl Discovery {
    pub async fn run_event_loop(mut self) {
        let mut last_query_time = Instant::now();
        let mut query_delay_fraction: f64 = rand::random();
        let mut last_response_time = None;
        let mut response_time = None;
        self.interfaces.mark_changed();
        loop {
            let live_count = self.driver.count_live();
            let delay_range = DELAY_PER_MEMBER * live_count.max(self.known_cluster_size) as u32;
            let query_time = last_query_time
                + match live_count {
                    1 => ALONE_QUERY_INTERVAL.mul_f64(1.0 + query_delay_fraction),
                    _ => QUERY_INTERVAL + delay_range.mul_f64(query_delay_fraction),
                };
            tokio::select! {
                Ok(()) = self.interfaces.changed() => {
                    if self.socket.set_interfaces(&self.interfaces.borrow_and_update()) {
                        last_query_time = Instant::now().checked_sub(ALONE_QUERY_INTERVAL).unwrap_or(last_query_time);
                    }
                }
                // The timer is capped so that it follows a change of `live_count`.
                () = sleep_until(query_time.min(Instant::now() + 3 * ALONE_QUERY_INTERVAL)) => {
                    if Instant::now() >= query_time {
                        self.socket.send_packet(&DiscoveryPacket::Query).await;
                        last_query_time = Instant::now();
                    }
                }
                () = sleep_until(response_time.unwrap_or(query_time)), if response_time.is_some() => {
                    self.send_response(live_count).await;
                    (response_time, last_response_time) = (None, Some(Instant::now()));
                }
                () = self.state.announcement_requests.notified() => self.send_response(live_count).await,
                (packet, source) = self.socket.receive_packet() => match packet {
                    DiscoveryPacket::Query => {
                        let now = Instant::now();
                        (last_query_time, query_delay_fraction) = (now, rand::random());
                        if live_count > 1 || self.known_cluster_size > 0 {
                            let earliest = last_response_time.map_or(now, |time| now.max(time + MIN_RESPONSE_INTERVAL));
                            response_time.get_or_insert(earliest + delay_range.mul_f64(rand::random()));
                        }
                    }
                    DiscoveryPacket::Response { announcement, port } => {
                        if self.handle_announcement(announcement, SocketAddr::new(source, port)) {
                            (response_time, last_response_time) = (None, Some(Instant::now()));
                        }
                    }
                },
            }
        }
    }

    async fn send_response(&self, member_count: usize) {
        let transport = &self.driver.transport;
        let announcement = Announcement::Member {
            cluster_id: transport.get_cluster_id(),
            node: transport.get_node_id(),
            member_count,
        };
        let port = transport.get_local_address().port();
        self.socket.send_packet(&DiscoveryPacket::Response { announcement, port }).await;
    }

    /// Returns whether the announcement is from this cluster.
    fn handle_announcement(&self, announcement: Announcement, address: SocketAddr) -> bool {
        let (cluster_id, node) = match announcement {
            Announcement::Member { cluster_id, node, .. } => (cluster_id, node),
            Announcement::Candidate { slot, name } => {
                self.state.observations.send_modify(|each| each.record_candidate(Candidate { address, slot, name }));
                return false;
            }
        };
        if cluster_id != self.driver.transport.get_cluster_id() {
            self.driver.transport.record_incompatible_peer(address.ip(), Incompatibility::Cluster(cluster_id));
            return false;
        }
        self.state.observations.send_modify(|observations| observations.record_member(node));
        if !self.driver.is_live(node) && rand::random_range(0..self.driver.count_live()) < CONTACTING_MEMBER_COUNT {
            let _ = self.discovered.try_send(address);
        }
        true
    }
}

/// Queries the LAN on the interfaces of `listen_address`, and returns the clusters that answer with their sizes.
pub async fn list_clusters(listen_address: IpAddr) -> io::Result<BTreeMap<ClusterId, usize>> {
    let mut socket = DiscoverySocket::bind_multicast_port()?;
    socket.set_interfaces(&list_interfaces(listen_address)?);
    let mut clusters = BTreeMap::new();
    let browse = async {
        let mut queries = tokio::time::interval(ALONE_QUERY_INTERVAL);
        while clusters.len() < MAX_BROWSE_RESULT_COUNT {
            tokio::select! {
                _ = queries.tick() => socket.send_packet(&DiscoveryPacket::Query).await,
                (packet, _) = socket.receive_packet() => {
                    if let DiscoveryPacket::Response { announcement, .. } = packet
                        && let Announcement::Member { cluster_id, member_count, .. } = announcement
                    {
                        clusters.insert(cluster_id, member_count);
                    }
                }
            }
        }
    };
    let _ = timeout(BROWSE_TIME, browse).await;
    Ok(clusters)
}
