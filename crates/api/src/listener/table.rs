//! The open connections of all listeners, and which of them a new connection replaces when the table is full.

use crate::exposure::Exposure;
use crate::open_requests::OpenRequest;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::{net::IpAddr, pin::pin, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

/// After a response, a connection is exempt from eviction for this time.
const MIN_IDLE_TIME: Duration = Duration::from_millis(250);
/// The same for a request that is not protected. It exceeds the time for which a request waits for a new key.
const MIN_REQUEST_TIME: Duration = Duration::from_secs(3);
/// Clients do not retry on a new connection, so it gets this time for each entry of the table to send its request.
/// A table of any size that is full of silent connections then admits 125 new ones a second.
const FIRST_REQUEST_TIME_PER_ENTRY: Duration = Duration::from_millis(8);
/// For this time after a response that closes its connection, further entries are expected to become free unprompted.
const TURNOVER_TIME: Duration = Duration::from_millis(100);
pub const RETRY_DELAY: Duration = Duration::from_millis(10);

pub struct ConnectionTable {
    permits: Arc<Semaphore>,
    max_connection_count: usize,
    connections: Mutex<Vec<Weak<Connection>>>,
    /// Of the latest response that closes its connection because the table is full.
    closing_response_time: Mutex<Option<Instant>>,
}

/// What is known of a client before it presents a key.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Peer {
    address: IpAddr,
    /// On loopback, and at the listener that has the administration routes.
    is_owner: bool,
}

impl Peer {
    pub fn new(address: IpAddr, exposure: Exposure) -> Self {
        let address = address.to_canonical();
        Self { address, is_owner: address.is_loopback() && exposure != Exposure::Shared }
    }
}

/// Every request has its connection as an extension.
pub struct Connection {
    peer: Peer,
    usage: Mutex<Usage>,
    /// Closes the connection after its current response.
    pub(super) shutdown: CancellationToken,
    /// Closes it at once.
    pub(super) abort: CancellationToken,
    /// Its entry in the table.
    permit: Mutex<Option<OwnedSemaphorePermit>>,
}

struct Usage {
    phase: Phase,
    /// The number of requests so far.
    request_count: u64,
    /// The time from which any new connection may evict this one, unless `is_protected`.
    eviction_time: Instant,
    is_protected: bool,
    /// The response has a `StreamFormat`.
    is_stream: bool,
    request: Option<Arc<OpenRequest>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    Idle,
    Responding,
    /// The response's body has ended, and its last bytes are not yet written to the socket.
    Flushing,
}

impl Usage {
    fn new(phase: Phase, request_count: u64, exemption_time: Duration) -> Self {
        Self {
            phase,
            request_count,
            eviction_time: Instant::now() + exemption_time,
            is_protected: false,
            is_stream: false,
            request: None,
        }
    }
}

impl Connection {
    /// Exempts the connection from eviction until the current response is written.
    pub fn protect_response(&self) {
        self.usage.lock().is_protected = true;
    }

    /// Exempts the connection from eviction while it waits for `work`, whose duration its client does not control.
    pub async fn protect_during<T>(&self, work: impl Future<Output = T>) -> T {
        self.protect_response();
        let result = work.await;
        let usage = &mut *self.usage.lock();
        (usage.is_protected, usage.eviction_time) = (false, Instant::now() + MIN_REQUEST_TIME);
        result
    }

    /// As `protect_response`, and keeps `request` open, and therefore charged, for that time.
    pub fn attach_request(&self, request: Arc<OpenRequest>) {
        self.protect_response();
        if request.is_overflow {
            // Without an entry, the connection may last only as long as the request that is charged for it.
            self.permit.lock().take();
            self.shutdown.cancel();
        }
        self.usage.lock().request = Some(request);
    }

    pub(super) fn find_request_id(&self) -> Option<u64> {
        self.usage.lock().request.as_ref().map(|request| request.id)
    }

    pub(super) fn record_stream(&self) {
        self.usage.lock().is_stream = true;
    }

    /// Sets whether other connections and requests may evict this one. Returns false if it has no request's stream.
    pub(super) fn set_stream_evictable(&self, is_evictable: bool) -> bool {
        let usage = &mut *self.usage.lock();
        let Some(request) = usage.request.as_ref().filter(|_| usage.is_stream) else { return false };
        request.set_eviction_token(is_evictable.then(|| self.abort.clone()));
        usage.is_protected = !is_evictable;
        true
    }

    pub(super) fn get_phase(&self) -> Phase {
        self.usage.lock().phase
    }

    /// Returns the request's number.
    pub(super) fn record_request(&self) -> u64 {
        let usage = &mut *self.usage.lock();
        *usage = Usage::new(Phase::Responding, usage.request_count + 1, MIN_REQUEST_TIME);
        usage.request_count
    }

    /// hyper can drop a body that it has written only after it has read the next request.
    pub(super) fn record_body_end(&self, request_number: u64) {
        let usage = &mut *self.usage.lock();
        if usage.request_count == request_number {
            usage.phase = Phase::Flushing;
        }
    }

    pub(super) fn record_flush(&self) {
        let usage = &mut *self.usage.lock();
        if usage.phase == Phase::Flushing {
            *usage = Usage::new(Phase::Idle, usage.request_count, MIN_IDLE_TIME);
        }
    }
}

impl ConnectionTable {
    pub fn new(max_connection_count: usize) -> Self {
        Self {
            permits: Arc::new(Semaphore::new(max_connection_count)),
            max_connection_count,
            connections: Mutex::default(),
            closing_response_time: Mutex::default(),
        }
    }

    pub async fn wait_until_empty(&self) {
        _ = self.permits.acquire_many(self.max_connection_count as u32).await;
    }

    pub(super) fn is_full(&self) -> bool {
        self.permits.available_permits() == 0
    }

    pub(super) fn record_closing_response(&self) {
        *self.closing_response_time.lock() = Some(Instant::now());
    }

    /// Waits while the table is full of connections that `peer` cannot evict.
    ///
    /// Returns `None` after `refusal_time` if `peer` holds most of the table, since other peers wait behind it in the
    /// listener's backlog. A peer on loopback can be a proxy for all clients, and is never refused.
    pub(super) async fn insert_connection(
        &self,
        peer: Peer,
        refusal_time: Instant,
        shutdown: CancellationToken,
    ) -> Option<Arc<Connection>> {
        // One future for all attempts, so that it keeps its position ahead of other listeners.
        let mut acquisition = pin!(self.permits.clone().acquire_owned());
        // A client may be about to reuse an idle connection, and would get an error if that is evicted.
        let mut defers_eviction = self.closing_response_time.lock().is_some_and(|time| time.elapsed() < TURNOVER_TIME);
        let permit = loop {
            if let std::task::Poll::Ready(permit) = futures::poll!(&mut acquisition) {
                break permit.ok()?;
            }
            let is_refusable = || {
                let own_count = self.list_connections().iter().filter(|each| each.peer == peer).count();
                !peer.address.is_loopback() && own_count > self.max_connection_count / 2
            };
            if !std::mem::take(&mut defers_eviction)
                && self.is_full()
                && !(self.evict_expired_connection() || self.evict_for_peer(peer))
                && Instant::now() >= refusal_time
                && is_refusable()
            {
                return None;
            }
            if let Ok(permit) = timeout(RETRY_DELAY, &mut acquisition).await {
                break permit.ok()?;
            }
        };
        let usage =
            Mutex::new(Usage::new(Phase::Idle, 0, FIRST_REQUEST_TIME_PER_ENTRY * self.max_connection_count as u32));
        let permit = Mutex::new(Some(permit));
        let connection = Arc::new(Connection { peer, usage, shutdown, abort: CancellationToken::new(), permit });
        let mut connections = self.connections.lock();
        connections.retain(|each| each.strong_count() > 0);
        connections.push(Arc::downgrade(&connection));
        Some(connection)
    }

    /// Closes one connection that is past its `eviction_time`, an idle one if possible. Returns whether there was one.
    pub(super) fn evict_expired_connection(&self) -> bool {
        let now = Instant::now();
        let candidates = self.list_connections().into_iter().filter_map(|connection| {
            let Usage { phase, eviction_time, is_protected, .. } = *connection.usage.lock();
            let is_busy = phase != Phase::Idle;
            let is_candidate =
                eviction_time <= now && !is_protected && (is_busy || !connection.shutdown.is_cancelled());
            is_candidate.then_some(((is_busy, eviction_time), connection))
        });
        let Some(((is_busy, _), connection)) = candidates.min_by_key(|(key, _)| *key) else { return false };
        (if is_busy { &connection.abort } else { &connection.shutdown }).cancel();
        true
    }

    /// Closes one unprotected connection of the peer with the most connections, if it has more than twice those of
    /// `peer` or `peer` is the owner. Returns whether there was one.
    fn evict_for_peer(&self, peer: Peer) -> bool {
        let (connections, mut counts) = (self.list_connections(), HashMap::from([(peer, 1)]));
        connections.iter().for_each(|each| *counts.entry(each.peer).or_default() += 1);
        let candidates = connections.iter().filter(|each| {
            let is_outranked = (peer.is_owner && !each.peer.is_owner) || counts[&each.peer] > 2 * counts[&peer];
            is_outranked && !each.usage.lock().is_protected
        });
        // Among equal counts this is the last in the reversed list, which is the oldest.
        candidates.rev().max_by_key(|each| counts[&each.peer]).map(|each| each.abort.cancel()).is_some()
    }

    /// Oldest first, without those that are being aborted.
    fn list_connections(&self) -> Vec<Arc<Connection>> {
        self.connections.lock().iter().filter_map(Weak::upgrade).filter(|each| !each.abort.is_cancelled()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    const CONNECTION_COUNT: usize = 16;

    /// Returns `None` if the connection is refused. Otherwise the connection stays in the table until it is aborted.
    async fn connect_peer(table: &ConnectionTable, address: [u8; 4], exposure: Exposure) -> Option<Weak<Connection>> {
        let peer = Peer::new(address.into(), exposure);
        let connection = table.insert_connection(peer, Instant::now(), CancellationToken::new()).await?;
        connection.record_request();
        let reference = Arc::downgrade(&connection);
        tokio::spawn(async move { connection.abort.cancelled().await });
        Some(reference)
    }

    #[tokio::test(start_paused = true)]
    async fn peer_that_fills_the_table_is_refused_and_yields_unprotected_connections() {
        let (table, start_time, mut connections) = (ConnectionTable::new(CONNECTION_COUNT), Instant::now(), Vec::new());
        while let Some(connection) = connect_peer(&table, [192, 0, 2, 1], Exposure::Shared).await {
            connections.push(connection);
        }
        assert_eq!(connections.len(), CONNECTION_COUNT);
        connections[0].upgrade().unwrap().protect_response();
        assert!(connect_peer(&table, [192, 0, 2, 2], Exposure::Shared).await.is_some());
        assert!(start_time.elapsed() <= RETRY_DELAY);
        assert_eq!([0, 1, 2].map(|index| connections[index].strong_count()), [1, 0, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn idle_connection_is_spared_while_responses_free_entries() {
        let (table, peer) = (ConnectionTable::new(2), Peer::new([127, 0, 0, 1].into(), Exposure::Loopback));
        let insert_connection = || table.insert_connection(peer, Instant::now(), CancellationToken::new());
        let (idle, closing) = (insert_connection().await.unwrap(), insert_connection().await.unwrap());
        tokio::time::sleep(MIN_IDLE_TIME).await;
        closing.protect_response();
        table.record_closing_response();
        let finish_response = async {
            tokio::time::sleep(RETRY_DELAY / 2).await;
            drop(closing);
        };
        let (_new, ()) = tokio::join!(insert_connection(), finish_response);
        assert!(!idle.shutdown.is_cancelled());
        assert!(timeout(2 * RETRY_DELAY, insert_connection()).await.is_err() && idle.shutdown.is_cancelled());
    }

    #[tokio::test(start_paused = true)]
    async fn owner_is_admitted_at_once_when_many_peers_fill_the_table() {
        let (table, start_time) = (ConnectionTable::new(CONNECTION_COUNT), Instant::now());
        for index in 0..CONNECTION_COUNT as u8 {
            connect_peer(&table, [192, 0, 2, index], Exposure::Shared).await.unwrap();
        }
        let mut waiting = pin!(connect_peer(&table, [192, 0, 2, 0], Exposure::Shared));
        assert!(waiting.as_mut().now_or_never().is_none());
        connect_peer(&table, [127, 0, 0, 1], Exposure::Loopback).await.unwrap();
        assert!(start_time.elapsed() <= 2 * RETRY_DELAY);
    }
}
