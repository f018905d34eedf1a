//! Keeps this node's access link measured, against a constant number of well-connected peers.
//!
//! A full probe saturates the link for a few slices of time. It runs at the start, when a better peer appears, when a
//! check fails, and otherwise within a byte budget while the node is idle. A check is a transfer of 64 KiB, which is
//! enough to notice a collapse and too short to disturb a stream.
//!
//! In a large cluster, an idle node repeats neither: a single probe exceeds its traffic budget for minutes, and the leader
//! measures a spare's hops before it uses them.

use super::estimate::{PingHistory, RateHistory, Rates, compute_rate_to_exceed, get_link_rate, is_significant_change};
use super::{Direction, Prober, Request};
use crate::driver::PingSample;
use crate::{AccessLink, Member, MemberState};
use futures::{StreamExt, stream::FuturesUnordered};
use layerpool_transport::{Interface, Path, Service};
use layerpool_types::{LinkEstimate, NodeId};
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;
use std::{io, net::IpAddr, sync::Arc, time::Duration};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

const TICK_INTERVAL: Duration = Duration::from_secs(2);
/// Ticks are shorter for this long in a small cluster, so that a faster peer is noticed before the first plan.
const START_PERIOD: Duration = Duration::from_secs(15);
/// The first probes of all members are spread over this time per member, which limits their rate cluster-wide.
const START_SPACING: Duration = Duration::from_millis(16);
const CHECK_BYTES: u64 = 64 * 1024;
/// A check cannot tell faster rates apart.
const CHECK_RESOLUTION_BITS_PER_SECOND: u64 = 400_000_000;
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(20);
/// What all members together may spend on checks, and again on routine full probes.
const CLUSTER_BYTES_PER_SECOND: f64 = 100_000.0;
/// The share of its own link that a node may spend on full probes.
const LINK_SHARE: f64 = 0.003;
/// In a large cluster, the full probes that failed checks cause may use this many times the routine budget.
const URGENT_BUDGET_FACTOR: f64 = 20.0;
const MIN_FULL_INTERVAL: Duration = Duration::from_secs(60);
/// Serving or shard traffic above this, within one tick, makes routine full probes wait.
const BUSY_BYTES_PER_TICK: u64 = 64 * 1024;
/// Chain traffic above this, within one tick, is more than heartbeats.
const SERVING_BYTES_PER_TICK: u64 = 2 * 1024;
/// In a small cluster a second probe confirms the first, after this time.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(3);
/// Full probes that may be repeated early because a faster peer appeared.
const MAX_EARLY_REPEAT_COUNT: u32 = 3;
const EARLY_REPEAT_PERIOD: Duration = Duration::from_secs(600);
/// Round trips are noisy, and each update costs every member about 2 kB. So the whole cluster publishes one this often.
const SMALL_CLUSTER_LATENCY_INTERVAL: Duration = Duration::from_secs(1);
const LARGE_CLUSTER_LATENCY_INTERVAL: Duration = Duration::from_secs(20);
const WIRED_PING_DURATION: Duration = Duration::from_millis(1);
const DIAL_BACK_INTERVAL: Duration = Duration::from_secs(30);
/// Reports of failed connections cause a round of this many dial-backs, at most this often while those succeed.
const DIAL_BACK_PEER_COUNT: usize = 4;
const RECHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Random ones of `peers`, fastest first.
fn choose_peers(peers: &[(NodeId, u64)], peer_count: usize) -> Vec<(NodeId, u64)> {
    let mut peers: Vec<_> = peers.choose_multiple(&mut rand::rng(), peer_count).copied().collect();
    peers.sort_by_key(|(_, rate)| std::cmp::Reverse(*rate));
    peers
}

/// Zero if any peer has connected. Its reply can arrive before this node has completed that handshake and counted it.
fn count_failed_dial_backs(replies: &[io::Result<bool>]) -> usize {
    let has_connection = replies.iter().any(|reply| matches!(reply, Ok(true)));
    replies.iter().filter(|reply| reply.is_ok() && !has_connection).count()
}

/// Bytes sent and received within one tick, or since the start.
#[derive(Clone, Copy, Default)]
struct ForegroundTraffic {
    chain_bytes: u64,
    shard_bytes: u64,
}

impl ForegroundTraffic {
    fn allows_routine_probe(&self, is_small_cluster: bool) -> bool {
        is_small_cluster && self.chain_bytes + self.shard_bytes <= BUSY_BYTES_PER_TICK
    }

    fn allows_check(&self, is_small_cluster: bool) -> bool {
        is_small_cluster || self.chain_bytes > SERVING_BYTES_PER_TICK
    }
}

/// Times at which the work for one interface is due.
struct InterfaceState {
    history: RateHistory,
    pings: PingHistory,
    /// `LinkEstimate::was_wired`. An interface keeps its medium.
    was_wired: bool,
    /// The peers that answered the last full probe.
    peers: Vec<NodeId>,
    next_check_time: Instant,
    next_full_time: Instant,
    earliest_urgent_time: Instant,
    early_repeat_count: u32,
    early_repeat_deadline: Instant,
    failure_count: u32,
}

impl InterfaceState {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            history: RateHistory::default(),
            pings: PingHistory::default(),
            was_wired: false,
            peers: Vec::new(),
            next_check_time: now,
            next_full_time: now,
            earliest_urgent_time: now,
            early_repeat_count: 0,
            early_repeat_deadline: now + EARLY_REPEAT_PERIOD,
            failure_count: 0,
        }
    }
}

pub(crate) struct AccessProber {
    prober: Arc<Prober>,
    ping_samples: mpsc::Receiver<PingSample>,
    states: BTreeMap<IpAddr, InterfaceState>,
    published: AccessLink,
    /// When the round trip and the loss may be published again without a change of rate.
    next_latency_time: Instant,
    is_inbound_blocked: bool,
    /// At the last check. The next two fields describe the time since it changed.
    accepted_connection_count: u64,
    /// A member has reported a failed connection, or none has ever connected.
    is_inbound_suspect: bool,
    has_failed_dial_back: bool,
    next_dial_back_time: Instant,
    /// The last peer whose ping was too quick to have crossed Wi-Fi.
    wired_peer: Option<NodeId>,
    total_traffic: ForegroundTraffic,
}

impl AccessProber {
    pub fn new(prober: Arc<Prober>, ping_samples: mpsc::Receiver<PingSample>) -> Self {
        Self {
            prober,
            ping_samples,
            states: BTreeMap::new(),
            published: AccessLink::default(),
            is_inbound_blocked: false,
            accepted_connection_count: 0,
            is_inbound_suspect: false,
            has_failed_dial_back: false,
            next_latency_time: Instant::now(),
            next_dial_back_time: Instant::now(),
            wired_peer: None,
            total_traffic: ForegroundTraffic::default(),
        }
    }

    pub async fn run_event_loop(mut self) {
        self.wait_for_turn().await;
        let start_time = Instant::now();
        loop {
            self.record_pings();
            let traffic = self.measure_tick_traffic();
            let mut interfaces = self.prober.driver.transport.list_interfaces();
            // A probe through a container network fails only after a timeout.
            interfaces.sort_by_cached_key(|interface| !self.has_member_in_subnet(interface));
            self.states.retain(|address, _| interfaces.iter().any(|interface| interface.address == *address));
            for interface in &interfaces {
                let mut state = self.states.remove(&interface.address).unwrap_or_else(InterfaceState::new);
                self.maintain_interface(interface, &mut state, traffic).await;
                self.states.insert(interface.address, state);
                self.publish_link();
            }
            self.check_inbound().await;
            self.publish_link();
            let is_starting = self.published.uplink.is_none()
                || self.prober.is_small_cluster() && start_time.elapsed() < START_PERIOD;
            let interval = if is_starting { TICK_INTERVAL / 8 } else { TICK_INTERVAL };
            sleep(interval.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }

    /// Whether the published link is that of `interface`, which then carries the traffic.
    fn is_published_interface(&self, interface: &Interface) -> bool {
        self.published.uplink.is_some() && self.prober.driver.transport.list_interfaces().first() == Some(interface)
    }

    fn has_member_in_subnet(&self, interface: &Interface) -> bool {
        let members = self.prober.driver.members.borrow();
        let mut addresses = members.values().flat_map(|member| member.addresses.iter()).map(|address| address.ip());
        addresses.any(|address| address != interface.address && interface.is_in_subnet(address))
    }

    /// Waits for a peer, then for a random part of a window that is proportional to the number of unmeasured members.
    async fn wait_for_turn(&self) {
        let mut members = self.prober.driver.members.subscribe();
        let _ = members.wait_for(|members| members.len() > 1).await;
        let (start_time, fraction) = (Instant::now(), rand::random::<f64>());
        loop {
            let is_waiting = |member: &&Member| member.state == MemberState::Alive && member.link.uplink.is_none();
            let waiting_count = members.borrow().values().filter(is_waiting).count();
            sleep(START_SPACING * 8).await;
            if start_time.elapsed() >= (START_SPACING * waiting_count as u32).mul_f64(fraction) {
                return;
            }
        }
    }

    /// A ping says something about this node's link only if the peer's link is no worse.
    fn record_pings(&mut self) {
        let members = self.prober.driver.members.borrow().clone();
        let fastest = self.prober.driver.transport.list_interfaces().first().map(|interface| interface.address);
        while let Ok((peer, round_trip)) = self.ping_samples.try_recv() {
            if round_trip.is_some_and(|round_trip| round_trip <= WIRED_PING_DURATION) {
                self.wired_peer = Some(peer);
            }
            if let (Some(local), Some(remote)) =
                (self.published.uplink, members.get(&peer).and_then(|member| member.link.uplink))
                && remote.bits_per_second >= local.bits_per_second / 2
                && remote.round_trip_microseconds <= local.round_trip_microseconds.saturating_add(1_000)
                && let Some(state) = fastest.and_then(|address| self.states.get_mut(&address))
            {
                state.pings.record_sample(round_trip);
            }
        }
    }

    fn measure_tick_traffic(&mut self) -> ForegroundTraffic {
        let [chain_bytes, shard_bytes] = [Service::ChainLink, Service::Shards].map(|service| {
            let counts = self.prober.driver.transport.get_traffic(service);
            counts.sent_bytes + counts.received_bytes
        });
        let earlier = std::mem::replace(&mut self.total_traffic, ForegroundTraffic { chain_bytes, shard_bytes });
        ForegroundTraffic {
            chain_bytes: chain_bytes - earlier.chain_bytes,
            shard_bytes: shard_bytes - earlier.shard_bytes,
        }
    }

    /// The other members that accept connections, with their rates.
    fn list_callable_members(&self) -> Vec<(NodeId, u64)> {
        let driver = &self.prober.driver;
        let members = driver.members.borrow().clone();
        let is_candidate = |(node, member): &(&NodeId, &Member)| {
            **node != driver.transport.get_node_id()
                && member.state == MemberState::Alive
                && !member.link.is_inbound_blocked
        };
        members.iter().filter(is_candidate).map(|(node, member)| (*node, get_link_rate(&member.link))).collect()
    }

    /// The fastest members with their rates, fastest first. They are at least two and an eighth of the cluster, so that
    /// no member receives the probes of more than a few others.
    fn list_fastest_members(&self) -> Vec<(NodeId, u64)> {
        let mut peers = self.list_callable_members();
        peers.sort_by_key(|(_, rate)| std::cmp::Reverse(*rate));
        let min_rate = peers.iter().take((peers.len() / 8).max(2)).next_back().map_or(0, |(_, rate)| rate * 3 / 4);
        peers.retain(|(_, rate)| *rate >= min_rate);
        peers
    }

    fn select_peers(&self, peer_count: usize) -> Vec<(NodeId, u64)> {
        choose_peers(&self.list_fastest_members(), peer_count)
    }

    fn count_probe_peers(&self) -> usize {
        if self.prober.is_small_cluster() { 2 } else { 1 }
    }

    fn select_probe_peers(&self) -> Vec<(NodeId, u64)> {
        self.select_peers(self.count_probe_peers())
    }

    /// Until a wired member has published its link, those that answer first are the most likely to be wired.
    async fn select_first_peers(&self) -> Vec<(NodeId, u64)> {
        let (driver, members) = (&self.prober.driver, self.prober.driver.members.borrow().clone());
        let is_wired = |member: &Member| member.link.uplink.is_some_and(|link| link.is_wired());
        if !self.prober.is_small_cluster() || members.values().any(is_wired) {
            return self.select_probe_peers();
        }
        let (answers, own_id) = (FuturesUnordered::new(), driver.transport.get_node_id());
        for (&peer, member) in
            members.iter().filter(|(id, member)| **id != own_id && member.state == MemberState::Alive)
        {
            let rate = get_link_rate(&member.link);
            answers
                .push(async move { self.prober.send_request(peer, Request::Nothing).await.ok().map(|_| (peer, rate)) });
        }
        let peers = answers.filter_map(std::future::ready).take(self.count_probe_peers());
        peers.take_until(sleep(TICK_INTERVAL)).collect().await
    }

    /// The first peers were chosen knowing little. Returns better ones if the first seem to have been the bottleneck.
    fn find_faster_peers(&self, state: &InterfaceState, estimate: Rates) -> Option<Vec<(NodeId, u64)>> {
        let is_first_interface =
            self.published.uplink.is_some_and(|link| link.bits_per_second <= estimate.uplink * 3 / 2);
        if is_first_interface
            && self.prober.is_small_cluster()
            && let Some((rate, peer)) = self.prober.fastest_transfer.lock().take()
            && rate > estimate.get_faster() * 3 / 2
        {
            return Some(vec![(peer, rate)]);
        }
        let members = self.prober.driver.members.borrow().clone();
        let peer_links: Vec<_> = state.peers.iter().filter_map(|peer| Some(members.get(peer)?.link)).collect();
        let rate = compute_rate_to_exceed(estimate, &peer_links)?;
        let mut peers = self.list_fastest_members();
        if self.prober.is_small_cluster() {
            peers.retain(|&(_, peer_rate)| peer_rate > rate * 3 / 2);
            // Wired nodes that have all probed only wireless ones publish no rate by which they could find each other.
            let seems_wireless = !state.pings.build_estimate(estimate.get_slower()).is_wired();
            if peers.is_empty() && is_first_interface && seems_wireless {
                peers.extend(self.wired_peer.filter(|peer| !state.peers.contains(peer)).map(|peer| (peer, rate)));
            }
        } else if peers.last()?.1 <= rate * 4 {
            return None;
        }
        (!peers.is_empty()).then(|| choose_peers(&peers, self.count_probe_peers()))
    }

    /// Returns whether it ran a probe.
    async fn repeat_with_faster_peers(&self, interface: &Interface, state: &mut InterfaceState) -> bool {
        let max_repeat_count = if self.prober.is_small_cluster() { MAX_EARLY_REPEAT_COUNT } else { 1 };
        let may_repeat = state.early_repeat_count < max_repeat_count && Instant::now() < state.early_repeat_deadline;
        let estimate = state.history.compute_estimate().filter(|_| may_repeat);
        let Some(peers) = estimate.and_then(|estimate| self.find_faster_peers(state, estimate)) else { return false };
        state.early_repeat_count += 1;
        self.run_full_probe(interface, state, peers, true).await;
        true
    }

    async fn maintain_interface(&self, interface: &Interface, state: &mut InterfaceState, traffic: ForegroundTraffic) {
        let now = Instant::now();
        let Some(estimate) = state.history.compute_estimate() else {
            if now >= state.next_full_time {
                self.run_full_probe(interface, state, self.select_first_peers().await, false).await;
                // The leader plans as soon as all links are published, so a slow peer's rate is corrected before that.
                while self.prober.is_small_cluster() && self.repeat_with_faster_peers(interface, state).await {}
            }
            return;
        };
        if self.repeat_with_faster_peers(interface, state).await {
            return;
        }
        let is_small_cluster = self.prober.is_small_cluster();
        // One disturbed probe must not leave a cable unused for as long as Wi-Fi is busy.
        let own_traffic = if self.is_published_interface(interface) { traffic } else { ForegroundTraffic::default() };
        let mut is_due = now >= state.next_full_time && own_traffic.allows_routine_probe(is_small_cluster);
        if !is_due && now >= state.next_check_time.max(state.earliest_urgent_time) {
            state.next_check_time = now + self.compute_check_interval();
            is_due = traffic.allows_check(is_small_cluster)
                && self.detect_change(interface, estimate).await
                && self.detect_change(interface, estimate).await;
        }
        if is_due {
            self.run_full_probe(interface, state, self.select_probe_peers(), false).await;
        }
    }

    fn compute_check_interval(&self) -> Duration {
        let seconds = 2.0 * CHECK_BYTES as f64 * self.prober.driver.count_live() as f64 / CLUSTER_BYTES_PER_SECOND;
        MIN_CHECK_INTERVAL.max(Duration::from_secs_f64(seconds)).mul_f64(rand::random_range(0.5..1.5))
    }

    /// Runs a check against one peer. Returns whether it contradicts `estimate`.
    async fn detect_change(&self, interface: &Interface, estimate: Rates) -> bool {
        let Some(&(peer, peer_rate)) = self.select_peers(1).first() else { return false };
        let Ok((rates, ..)) = self.measure_peer(interface, peer, CHECK_BYTES).await else { return false };
        // On Wi-Fi, the two round trips of a new connection's first windows limit a check, and not the link.
        let wireless_link = self.published.uplink.filter(|link| !link.is_wired());
        let window_rate =
            wireless_link.and_then(|link| (4_000_000 * CHECK_BYTES).checked_div(link.round_trip_microseconds.into()));
        [(rates.uplink, estimate.uplink), (rates.downlink, estimate.downlink)].iter().any(|&(measured, expected)| {
            let ceiling = CHECK_RESOLUTION_BITS_PER_SECOND.min(peer_rate);
            measured < expected.min(ceiling).min(window_rate.unwrap_or(u64::MAX)) / 3
                || measured.min(ceiling) > expected * 3
        })
    }

    async fn run_full_probe(
        &self,
        interface: &Interface,
        state: &mut InterfaceState,
        peers: Vec<(NodeId, u64)>,
        is_replacement: bool,
    ) {
        let mut best: Option<(Rates, Duration)> = None;
        let (mut byte_count, mut is_limited_by_peers, mut measured_peers) = (0, true, Vec::new());
        for &(peer, peer_rate) in &peers {
            match self.measure_peer(interface, peer, self.prober.get_full_probe_bytes()).await {
                Ok((rates, round_trip, bytes)) => {
                    // The peer may have published its first rate meanwhile.
                    let published_rate =
                        self.prober.driver.members.borrow().get(&peer).map(|member| get_link_rate(&member.link));
                    let peer_rate = peer_rate.max(published_rate.unwrap_or(0));
                    byte_count += bytes;
                    measured_peers.push(peer);
                    best = Some(
                        best.map_or((rates, round_trip), |best| (best.0.combine_best(rates), best.1.min(round_trip))),
                    );
                    is_limited_by_peers &= peer_rate < rates.get_slower() * 3 / 2;
                    // The peer is much faster, so it was not the limit and a second one would show the same.
                    if peer_rate > 3 * rates.get_faster() {
                        break;
                    }
                }
                Err(error) => tracing::debug!(interface = interface.name, ?peer, %error, "link probe failed"),
            }
        }
        let now = Instant::now();
        let Some((rates, round_trip)) = best else {
            state.failure_count += 1;
            state.next_full_time = now + TICK_INTERVAL / 16 * (1 << state.failure_count.min(8));
            return;
        };
        tracing::debug!(interface = interface.name, ?rates, is_replacement, byte_count, "measured the access link");
        // The earlier pings were to peers that only seemed as well connected as this node.
        if state.history.compute_estimate().is_some_and(|earlier| rates.get_slower() > 3 * earlier.get_faster()) {
            state.pings = PingHistory::default();
        }
        if is_replacement {
            state.history.replace_samples(rates);
        } else if is_limited_by_peers {
            state.history.record_sample(state.history.compute_estimate().unwrap_or_default().combine_best(rates));
        } else {
            state.history.record_sample(rates);
        }
        state.peers = measured_peers;
        state.next_check_time = state.next_check_time.max(now + self.compute_check_interval());
        state.pings.record_sample(Some(round_trip));
        // Both directions of the link carry half of the bytes each.
        let link_share = rates.get_slower().max(1) as f64 / 4.0 * LINK_SHARE;
        let cluster_share = CLUSTER_BYTES_PER_SECOND / self.prober.driver.count_live() as f64;
        let compute_interval =
            |cluster_share: f64| Duration::from_secs_f64((byte_count as f64 / cluster_share.min(link_share)).min(1e6));
        state.earliest_urgent_time = now
            + compute_interval(if self.prober.is_small_cluster() {
                link_share
            } else {
                cluster_share * URGENT_BUDGET_FACTOR
            });
        let needs_confirmation =
            state.history.count_samples() == 1 && !is_replacement && self.prober.is_small_cluster();
        state.next_full_time = now
            + if needs_confirmation {
                CONFIRMATION_DELAY
            } else {
                MIN_FULL_INTERVAL.max(compute_interval(cluster_share))
            };
    }

    /// Returns both rates, the round trip and the bytes transferred.
    async fn measure_peer(
        &self,
        interface: &Interface,
        peer: NodeId,
        byte_limit: u64,
    ) -> io::Result<(Rates, Duration, u64)> {
        let transport = &self.prober.driver.transport;
        let is_only_interface = transport.list_interfaces().len() == 1;
        let uses_interface = |path: &Path| is_only_interface || path.interface.as_ref() == Some(interface);
        let paths = transport.list_paths(peer);
        let routed =
            paths.first().map(|path| Path { interface: Some(interface.clone()), destination: path.destination });
        let path = paths.into_iter().find(uses_interface).or(routed).ok_or(io::ErrorKind::AddrNotAvailable)?;
        // Connections choose the tunnel by the published links. For a link that is not published, both are tried.
        let is_unpublished =
            byte_limit > CHECK_BYTES && self.prober.is_small_cluster() && !self.is_published_interface(interface);
        let measure_direction = async |direction| {
            let measure_path =
                |uses_tunnel| self.prober.measure_path(peer, (&path, uses_tunnel), direction, byte_limit);
            let mut result = measure_path(is_unpublished.then_some(false)).await?;
            if is_unpublished && self.prober.build_hop_estimate(peer, result).may_lose_packets() {
                let tunneled = measure_path(Some(true)).await?;
                result.bits_per_second = result.bits_per_second.max(tunneled.bits_per_second);
                result.byte_count += tunneled.byte_count;
            }
            io::Result::Ok(result)
        };
        let (up, down) =
            (measure_direction(Direction::FromDialer).await?, measure_direction(Direction::ToDialer).await?);
        let rates = Rates { uplink: up.bits_per_second, downlink: down.bits_per_second };
        Ok((rates, up.round_trip.min(down.round_trip), up.byte_count + down.byte_count))
    }

    /// Inbound connections count as blocked while none has arrived, although peers have tried. Once one has, that takes
    /// two rounds of two peers, since a single one may have a firewall of its own, or a short disturbance.
    async fn check_inbound(&mut self) {
        let prober = self.prober.clone();
        let transport = &prober.driver.transport;
        self.apply_accepted_connections();
        self.is_inbound_suspect |= transport.take_inbound_failure() || self.accepted_connection_count == 0;
        if !self.is_inbound_suspect || self.published.uplink.is_none() || Instant::now() < self.next_dial_back_time {
            return;
        }
        let is_first_contact = self.accepted_connection_count == 0;
        let peers = match is_first_contact {
            true => self.select_peers(2),
            false => choose_peers(&self.list_callable_members(), DIAL_BACK_PEER_COUNT),
        };
        let calls = peers.iter().map(|(peer, _)| prober.call_peer::<bool>(*peer, Request::DialBack));
        let failure_count = count_failed_dial_backs(&futures::future::join_all(calls).await);
        if failure_count >= if is_first_contact { 1 } else { peers.len().clamp(1, 2) } {
            self.is_inbound_blocked |= is_first_contact || std::mem::replace(&mut self.has_failed_dial_back, true);
        }
        self.apply_accepted_connections();
        if self.is_inbound_blocked {
            self.next_dial_back_time = Instant::now() + DIAL_BACK_INTERVAL;
        } else if !is_first_contact && !self.has_failed_dial_back {
            self.next_dial_back_time = Instant::now() + RECHECK_INTERVAL;
        }
    }

    /// Any connection since the last call refutes a firewall.
    fn apply_accepted_connections(&mut self) {
        let count = self.prober.driver.transport.count_accepted_connections();
        if std::mem::replace(&mut self.accepted_connection_count, count) != count {
            (self.is_inbound_suspect, self.has_failed_dial_back, self.is_inbound_blocked) = (false, false, false);
        }
    }

    /// Orders the interfaces by speed, and publishes the link of the fastest.
    fn publish_link(&mut self) {
        for state in self.states.values_mut() {
            let rates = state.history.compute_estimate();
            state.was_wired |= rates.is_some_and(|rates| state.pings.proves_wired(rates.get_slower()));
        }
        let driver = &self.prober.driver;
        let get_estimate = |interface: &Interface| self.states.get(&interface.address)?.history.compute_estimate();
        let mut interfaces = driver.transport.list_interfaces();
        // Powers of two keep noise from reordering interfaces of similar speed.
        interfaces.sort_by_key(|interface| {
            std::cmp::Reverse(get_estimate(interface).and_then(|rates| rates.get_slower().checked_ilog2()))
        });
        let fastest =
            interfaces.first().and_then(|interface| Some((get_estimate(interface)?, &self.states[&interface.address])));
        let build_estimate = |state: &InterfaceState, rate| LinkEstimate {
            was_wired: state.was_wired,
            ..state.pings.build_estimate(rate)
        };
        crate::interfaces::publish_interfaces(driver, interfaces);
        let link = AccessLink {
            uplink: fastest.map(|(rates, state)| build_estimate(state, rates.uplink)).or(self.published.uplink),
            downlink: fastest.map(|(rates, state)| build_estimate(state, rates.downlink)).or(self.published.downlink),
            is_inbound_blocked: self.is_inbound_blocked,
        };
        if is_significant_change(&self.published, &link, Instant::now() >= self.next_latency_time) {
            let interval = if self.prober.is_small_cluster() {
                SMALL_CLUSTER_LATENCY_INTERVAL
            } else {
                LARGE_CLUSTER_LATENCY_INTERVAL
            };
            self.next_latency_time = Instant::now() + interval * driver.count_live() as u32;
            self.published = link;
            driver.update_local_member(|member| member.link = link);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn successful_dial_back_refutes_a_firewall_before_its_connection_is_counted() {
        assert_eq!(count_failed_dial_backs(&[Ok(true)]), 0);
        assert_eq!(count_failed_dial_backs(&[Ok(false), Ok(true)]), 0);
        assert_eq!(count_failed_dial_backs(&[Ok(false), Err(io::ErrorKind::TimedOut.into()), Ok(false)]), 2);
    }
}
