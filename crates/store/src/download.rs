//! Downloads one shard at a time, following redirects and changing peers after a failure.

use crate::{
    Priority, ShardExchange, StoreError,
    exchange::{ConnectionCache, RETRY_INTERVAL},
    partial::{PartialShard, Reservation, ReservationOutcome},
    protocol::{IO_TIMEOUT, MAX_REJECTED_COUNT, Request, Response, get_redirect_timeout, run_blocking},
    store::Shard,
    swarm::{Sender, ShardQueue},
};
use layerpool_transport::Connection;
use layerpool_types::{ByteSelection, ContentHash, MAX_DOWNLOAD_COUNT, NodeId, ShardKey};
use rand::seq::IteratorRandom;
use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::{
    io::AsyncReadExt,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

/// The share of the link's rate that a background download takes.
const BACKGROUND_RATE_FRACTION: f64 = 0.2;
/// A background download reads no more at once than its rate allows in this time.
const MAX_PAUSE_SECONDS: f64 = 1.0;
/// A background download that has waited this long for bytes, without once being ahead of its rate, fills the link.
const MAX_BURST_DURATION: Duration = Duration::from_millis(500);
/// 100 Mbit/s. Above this, the peer's disk may be the limit instead.
const MAX_FILLED_LINK_BYTES_PER_SECOND: f64 = 12.5e6;
/// A redirect is refused if its target is this many times slower and would add `MIN_REFUSED_DELAY_SECONDS`.
const SLOW_TARGET_RATIO: u64 = 4;
const MIN_REFUSED_DELAY_SECONDS: f64 = 2.0;
/// A link can collapse long before its estimate follows. A peer is left for another holder if it delivers less than
/// its estimate divided by this ratio for `RATE_WINDOW`, and as much time would be needed again.
const SLOW_TRANSFER_RATIO: f64 = 8.0 * MAX_DOWNLOAD_COUNT as f64;
const RATE_WINDOW: Duration = Duration::from_secs(2);
/// Too little is left for a change of peer to pay.
const MIN_SWITCH_BYTES: u64 = 1 << 20;
/// A peer that sends nothing for this long is left for another holder. It exceeds the uploader's `QUEUE_TIMEOUT`.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A relayed download looks for a sender again at this interval, since a faster node may have finished meanwhile.
const RELAY_INTERVAL: Duration = Duration::from_secs(10);
/// How often a download checks that its peer is still a live member.
const LIVENESS_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Downloader {
    pub exchange: ShardExchange,
    /// All shards of this fetch, none of which may be evicted for another.
    pub requested: Arc<[Shard]>,
    pub priority: Priority,
    /// The bytes of `requested` that have arrived.
    pub done_bytes: Arc<AtomicU64>,
    pub connections: ConnectionCache,
    /// Peers that were too slow for an earlier shard. They are tried last.
    pub slow_peers: Vec<NodeId>,
    /// From then on, it asks only the announced holders.
    pub parent_deadline: Instant,
    pub burst: Burst,
    /// Present while it downloads a slice.
    pub selection: Option<ByteSelection>,
}

/// The reads of a background download since it was last ahead of its rate.
#[derive(Default)]
pub(crate) struct Burst {
    duration: Duration,
    byte_count: u64,
}

impl Burst {
    fn fills_link(&self) -> bool {
        self.duration >= MAX_BURST_DURATION
            && (self.byte_count as f64) < MAX_FILLED_LINK_BYTES_PER_SECOND * self.duration.as_secs_f64()
    }
}

/// The state of the search for a peer that sends one shard.
#[derive(Default)]
pub(crate) struct Route {
    /// The peer that has offered the shard, until it is asked.
    offering_peer: Option<NodeId>,
    /// That peer is still receiving the shard.
    is_relayed: bool,
    /// That peer had no free upload after all, or its relay has ended. The shard returns to the queue.
    is_deferred: bool,
    /// See `PeerDirectory::find_parent`.
    parent: Option<NodeId>,
    /// A redirect's target, and when it is given up if it stays busy.
    target: Option<(NodeId, Instant)>,
    /// The nodes that redirected since the last holder was selected.
    visited: Vec<NodeId>,
    rejected: Vec<NodeId>,
    /// The furthest offset that progress was reported for.
    reported_bytes: u64,
    has_started: bool,
}

impl Route {
    fn reject_peer(&mut self, peer: NodeId) {
        if self.rejected.len() == MAX_REJECTED_COUNT {
            self.rejected.remove(0);
        }
        self.rejected.push(peer);
    }
}

impl Downloader {
    pub async fn fetch_queue(mut self, queue: Arc<ShardQueue>) -> Result<(), StoreError> {
        self.drain_queue(&queue).await
    }

    /// A received shard is synced to disk while the next one arrives.
    pub async fn drain_queue(&mut self, queue: &ShardQueue) -> Result<(), StoreError> {
        let mut sync_tasks = JoinSet::new();
        while let Some((shard, sender)) = queue.take_shard(&self.exchange, &self.slow_peers).await {
            let mut route =
                Route { reported_bytes: queue.get_reported_bytes(&shard), ..self.start_route(&shard, sender) };
            let received = self.fetch_shard(&shard, &mut route).await?;
            if route.is_deferred {
                queue.return_shard(shard, route.reported_bytes);
                continue;
            }
            wait_for_sync(&mut sync_tasks).await?;
            if let Some(partial) = received {
                sync_tasks.spawn_blocking(|| partial.finish_download());
            }
        }
        wait_for_sync(&mut sync_tasks).await
    }

    fn start_route(&self, shard: &Shard, sender: Option<Sender>) -> Route {
        if let Some(Sender { peer, is_relay }) = sender {
            return Route { offering_peer: Some(peer), is_relayed: is_relay, ..Route::default() };
        }
        if self.priority == Priority::Background || Instant::now() >= self.parent_deadline {
            return Route::default();
        }
        let parent = self.exchange.peers.find_parent(shard.model.hash, shard.get_key());
        Route { parent, target: parent.map(|parent| (parent, self.parent_deadline)), ..Route::default() }
    }

    /// Returns the complete but unsynced file, or `None` if the store got the shard otherwise or `route` is deferred.
    async fn fetch_shard(&mut self, shard: &Shard, route: &mut Route) -> Result<Option<PartialShard>, StoreError> {
        let (exchange, mut received) = (&self.exchange.clone(), None);
        self.reset_rejections(route);
        while received.is_none() && !exchange.store.lock_index().is_fetched(shard, self.priority) {
            if self.priority == Priority::Background
                && exchange.download_permits.available_permits() < MAX_DOWNLOAD_COUNT
            {
                sleep(RETRY_INTERVAL).await;
                continue;
            }
            let has_holder = || {
                exchange.select_holder(shard.model.hash, shard.get_key(), &[]).is_some()
                    || exchange.select_slice_holders(shard).is_some()
            };
            // The first attempt may find the partial file complete. Without a holder, no later one opens it again.
            if std::mem::replace(&mut route.has_started, true) && route.target.is_none() && !has_holder() {
                sleep(RETRY_INTERVAL).await;
                continue;
            }
            let permit = exchange.download_permits.acquire().await.expect("the semaphore is never closed");
            received = match Reservation::reserve_space(&exchange.store, shard) {
                ReservationOutcome::Reserved(reservation) => self.download_shard(shard, reservation, route).await?,
                ReservationOutcome::Taken => None,
                ReservationOutcome::OverBudget { missing_bytes } => {
                    exchange.evict_shard(&self.requested, &mut self.connections, missing_bytes).await?;
                    continue;
                }
            };
            drop(permit);
            if route.is_deferred {
                return Ok(None);
            } else if received.is_none() {
                sleep(RETRY_INTERVAL).await;
            }
        }
        self.report_offset(shard.get_manifest().byte_count, route);
        Ok(received)
    }

    /// Returns `None` if no holder is left to try, or a background download has to yield.
    async fn download_shard(
        &mut self,
        shard: &Shard,
        reservation: Reservation,
        route: &mut Route,
    ) -> Result<Option<PartialShard>, StoreError> {
        let (model, key) = (shard.model.hash, shard.get_key());
        let mut partial = run_blocking(|| PartialShard::open_reservation(reservation)).await??;
        while partial.get_missing_bytes() > 0 {
            if self.must_yield() {
                return Ok(None);
            }
            let target = route
                .target
                .take()
                .filter(|(_, deadline)| self.priority == Priority::Foreground || Instant::now() < *deadline);
            if target.is_none() {
                route.visited.clear();
            }
            let offering_peer = route.offering_peer.take();
            route.is_relayed &= offering_peer.is_some();
            let selected = offering_peer
                .or(target.map(|(peer, _)| peer))
                .or_else(|| self.exchange.select_holder(model, key, &route.rejected));
            let Some(peer) = selected else {
                route.rejected.clear();
                if let Some(holders) = self.exchange.select_slice_holders(shard) {
                    partial = self.join_slices(shard, holders, partial, route).await?;
                }
                return Ok((partial.get_missing_bytes() == 0).then_some(partial));
            };
            let (offset, rejected) = (partial.get_offset(), route.rejected.clone());
            let request = match (self.selection.clone(), offering_peer) {
                (Some(selection), _) => Request::Slice { model, key, selection, offset },
                (None, Some(_)) => Request::OfferedShard { model, key, offset },
                (None, None) => Request::Shard { model, key, offset, priority: self.priority, rejected },
            };
            let answer = self.connections.ask_peer(&self.exchange, peer, &request, IO_TIMEOUT);
            match run_unless_stalled(&self.exchange, peer, (model, key), answer).await {
                Ok((Response::Bytes, connection)) => {
                    let result;
                    (partial, result) = self.receive_bytes(shard, connection, partial, route).await?;
                    let is_corrupt = result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::InvalidData);
                    if route.is_relayed && !is_corrupt && partial.get_missing_bytes() > 0 {
                        route.is_deferred = true;
                        sleep(RETRY_INTERVAL * u32::from(result.is_err())).await;
                        return Ok(None);
                    } else if let Err(error) = result {
                        self.handle_transfer_error(shard, peer, &error, route).await;
                    }
                }
                Ok((Response::Redirect(targets), connection)) => {
                    self.connections.keep_connection(connection);
                    self.follow_redirect(shard, peer, targets, partial.get_missing_bytes(), route);
                }
                Ok((Response::Busy, connection)) => {
                    self.connections.keep_connection(connection);
                    self.exchange.history.lock().busy_time = Some(Instant::now());
                    route.is_deferred = offering_peer.is_some();
                    match target {
                        _ if route.is_deferred => return Ok(None),
                        Some((_, deadline)) if Instant::now() > deadline => route.reject_peer(peer),
                        Some(_) => route.target = target,
                        // A holder without a free upload sends no second copy, so its first recipient is tried again.
                        None => self.reset_rejections(route),
                    }
                    sleep(RETRY_INTERVAL).await;
                }
                Ok((Response::Missing, connection))
                    if route.parent == Some(peer) && target.is_some_and(|(_, deadline)| Instant::now() < deadline) =>
                {
                    self.connections.keep_connection(connection);
                    route.target = target;
                    sleep(RETRY_INTERVAL).await;
                }
                Ok(_) => route.reject_peer(peer),
                // Behind a firewall a peer stays alive in gossip, and would cost every shard a connection timeout.
                Err(_) => {
                    self.exchange.history.lock().record_failure(peer);
                    route.reject_peer(peer);
                }
            }
        }
        Ok(Some(partial))
    }

    fn reset_rejections(&self, route: &mut Route) {
        route.rejected.clear();
        let failed_peers = self.exchange.history.lock().list_failed_peers();
        self.slow_peers.iter().chain(&failed_peers).for_each(|&peer| route.reject_peer(peer));
    }

    fn record_slow_peer(&mut self, peer: NodeId) {
        self.slow_peers.retain(|&other| other != peer);
        self.slow_peers.push(peer);
    }

    /// Selects a usable target. Without one, the next request tells a holder about the rejected ones.
    fn follow_redirect(
        &self,
        shard: &Shard,
        peer: NodeId,
        targets: Vec<NodeId>,
        missing_bytes: u64,
        route: &mut Route,
    ) {
        let peer_rate = self.exchange.peers.estimate_download_rate(peer).unwrap_or(0);
        let is_too_slow = |rate: u64| {
            rate < peer_rate / SLOW_TARGET_RATIO && missing_bytes as f64 * 8.0 > MIN_REFUSED_DELAY_SECONDS * rate as f64
        };
        route.visited.push(peer);
        let is_usable = |target: &NodeId| {
            !route.visited.contains(target)
                && self.exchange.peers.estimate_download_rate(*target).is_some_and(|rate| !is_too_slow(rate))
        };
        match targets.iter().copied().filter(is_usable).choose(&mut rand::rng()) {
            Some(target) => {
                let timeout = get_redirect_timeout(shard.get_manifest().byte_count, peer_rate);
                route.target = Some((target, Instant::now() + timeout));
            }
            None => targets.into_iter().for_each(|target| route.reject_peer(target)),
        }
    }

    /// The inner error is the peer's. Stops early, without an error, when a background download has to yield or
    /// has filled the link, and after `RELAY_INTERVAL` of a relay.
    async fn receive_bytes(
        &mut self,
        shard: &Shard,
        mut connection: Connection,
        mut partial: PartialShard,
        route: &mut Route,
    ) -> Result<(PartialShard, io::Result<()>), StoreError> {
        let (exchange, peer) = (&self.exchange, connection.get_peer());
        let (mut paced_until, relay_deadline) = (Instant::now(), Instant::now() + RELAY_INTERVAL);
        let mut window = (Instant::now(), partial.get_offset());
        while partial.get_missing_bytes() > 0 {
            if self.must_yield() || route.is_relayed && Instant::now() >= relay_deadline {
                return Ok((partial, Ok(())));
            }
            let expected_bytes_per_second =
                exchange.peers.estimate_download_rate(peer).unwrap_or(u64::MAX) as f64 / 8.0;
            let paced_bytes_per_second = match self.priority {
                Priority::Foreground => f64::INFINITY,
                Priority::Background => (expected_bytes_per_second * BACKGROUND_RATE_FRACTION).max(1.0),
            };
            let max_byte_count = (paced_bytes_per_second * MAX_PAUSE_SECONDS) as u64;
            let byte_count = partial.get_missing_bytes().min(partial.buffer.len() as u64).min(max_byte_count) as usize;
            let mut unfilled = &mut partial.buffer[..byte_count];
            let (burst, is_background) = (&mut self.burst, self.priority == Priority::Background);
            let fill_buffer = async {
                while !unfilled.is_empty() && !burst.fills_link() {
                    let (start_time, read) = (Instant::now(), connection.read_buf(&mut unfilled));
                    match run_unless_stalled(exchange, peer, (shard.model.hash, shard.get_key()), read).await? {
                        0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                        count if is_background => {
                            burst.duration += start_time.elapsed();
                            burst.byte_count += count as u64;
                        }
                        _ => {}
                    }
                }
                Ok(())
            };
            if let Err(error) = async { timeout(IO_TIMEOUT, fill_buffer).await? }.await {
                return Ok((partial, Err(error)));
            }
            let byte_count = byte_count - unfilled.len();
            exchange.store.count_received_bytes(byte_count as u64);
            let result;
            (result, partial) = run_blocking(move || (partial.append_buffer(byte_count), partial)).await?;
            if let Err(error) = result? {
                return Ok((partial, Err(error)));
            }
            if self.priority == Priority::Foreground {
                exchange.swarm.record_arrival(shard, partial.get_offset());
            }
            self.report_offset(partial.get_offset(), route);
            if self.burst.fills_link() {
                // The peer would keep filling the link until the socket's buffer is full.
                drop(connection);
                self.pause_after_burst().await;
                let has_other_holder = self
                    .exchange
                    .select_holder(shard.model.hash, shard.get_key(), &[&route.rejected[..], &[peer]].concat())
                    .is_some();
                if has_other_holder {
                    self.record_slow_peer(peer);
                    route.reject_peer(peer);
                }
                return Ok((partial, Ok(())));
            } else if self.priority == Priority::Background {
                paced_until += Duration::from_secs_f64(byte_count as f64 / paced_bytes_per_second);
                if paced_until > Instant::now() || self.burst.duration >= MAX_BURST_DURATION {
                    self.burst = Burst::default();
                }
                tokio::time::sleep_until(paced_until).await;
            }
            if window.0.elapsed() >= RATE_WINDOW && !route.is_relayed {
                let window_bytes = partial.get_offset() - window.1;
                let expected_bytes = expected_bytes_per_second * window.0.elapsed().as_secs_f64();
                let excluded = [&route.rejected[..], &[peer]].concat();
                if (window_bytes as f64) < expected_bytes / SLOW_TRANSFER_RATIO
                    && partial.get_missing_bytes() > window_bytes.max(MIN_SWITCH_BYTES)
                    && exchange.select_holder(shard.model.hash, shard.get_key(), &excluded).is_some()
                {
                    self.record_slow_peer(peer);
                    return Ok((partial, Err(io::Error::other("the peer is much slower than estimated"))));
                }
                window = (Instant::now(), partial.get_offset());
            }
        }
        exchange.history.lock().record_success(peer);
        self.connections.keep_connection(connection);
        Ok((partial, Ok(())))
    }

    /// Leaves the link idle, so that the burst has taken `BACKGROUND_RATE_FRACTION` of the time.
    async fn pause_after_burst(&mut self) {
        let end_time =
            Instant::now() + std::mem::take(&mut self.burst).duration.mul_f64(1.0 / BACKGROUND_RATE_FRACTION - 1.0);
        while Instant::now() < end_time && !self.must_yield() {
            tokio::time::sleep_until(end_time.min(Instant::now() + RETRY_INTERVAL)).await;
        }
    }

    /// After a bad chunk, makes the peer check its copy, so that it stops announcing a corrupt one.
    async fn handle_transfer_error(&mut self, shard: &Shard, peer: NodeId, error: &io::Error, route: &mut Route) {
        tracing::debug!("download of shard {:?} from {peer:?} failed: {error}", shard.get_key());
        if error.kind() == io::ErrorKind::InvalidData {
            self.exchange.confirm_copy(shard, peer, &mut self.connections).await;
        }
        route.reject_peer(peer);
    }

    pub fn report_offset(&self, offset: u64, route: &mut Route) {
        self.done_bytes.fetch_add(offset.saturating_sub(route.reported_bytes), Ordering::Relaxed);
        route.reported_bytes = route.reported_bytes.max(offset);
    }

    /// Whether this is a background download and another download has started.
    pub fn must_yield(&self) -> bool {
        self.priority == Priority::Background
            && self.exchange.download_permits.available_permits() + 1 < MAX_DOWNLOAD_COUNT
    }
}

async fn wait_for_sync(sync_tasks: &mut JoinSet<Result<(), StoreError>>) -> Result<(), StoreError> {
    sync_tasks.join_next().await.map_or(Ok(()), |result| result.map_err(io::Error::from)?)
}

/// Like `run_while_alive`, and also ends `operation` after `STALL_TIMEOUT` if the shard has a holder that has not failed.
pub(crate) async fn run_unless_stalled<T>(
    exchange: &ShardExchange,
    peer: NodeId,
    (model, key): (ContentHash, ShardKey),
    operation: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let mut operation = std::pin::pin!(run_while_alive(exchange, peer, operation));
    loop {
        if let Ok(result) = timeout(STALL_TIMEOUT, &mut operation).await {
            return result;
        }
        exchange.history.lock().record_failure(peer);
        let failed_peers = exchange.history.lock().list_failed_peers();
        if exchange.select_holder(model, key, &failed_peers).is_some() {
            return Err(io::Error::new(
                io::ErrorKind::TimedOut,
                format!("the peer has sent nothing for {STALL_TIMEOUT:?}"),
            ));
        }
    }
}

/// Ends `operation` early when membership has declared `peer` dead.
pub(crate) async fn run_while_alive<T>(
    exchange: &ShardExchange,
    peer: NodeId,
    operation: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let mut operation = std::pin::pin!(operation);
    loop {
        match timeout(LIVENESS_INTERVAL, &mut operation).await {
            Ok(result) => return result,
            Err(_) if exchange.peers.estimate_download_rate(peer).is_some() => {}
            Err(_) => return Err(io::Error::new(io::ErrorKind::HostUnreachable, "the peer is no longer alive")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "known bug background-copy-fills-slow-link")]
    fn background_download_that_fills_a_link_of_200_megabits_is_detected() {
        let burst = Burst { duration: Duration::from_secs(10), byte_count: 250_000_000 };
        assert!(burst.fills_link(), "known bug background-copy-fills-slow-link");
    }
}
