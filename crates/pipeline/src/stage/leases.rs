//! Which streams depend on a chain. Drains, exits and the leader all read this one record. Performs no I/O.
//!
//! The first stage grants a lease to each request that it accepts, and every later stage keeps a copy. A lease is
//! *attached* while its evidence is a live connection: the router's at the first stage, and the ring at a later one.
//! Otherwise the stage asks the router each second, until that denies the stream or has been silent for
//! `ABSENCE_TIMEOUT`. See `journal/stream-leases.md`.

use layerpool_types::NodeId;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

/// How long an absent machine is awaited: a stage's by its streams, and a router's by the stages.
pub const ABSENCE_TIMEOUT: Duration = Duration::from_secs(60);
const QUERY_INTERVAL: Duration = Duration::from_secs(1);

/// Equal for all connections of one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId {
    pub router: NodeId,
    /// Random, so that a restarted router repeats none.
    pub number: u64,
}

/// Asks `router` for the numbers of its streams that depend on the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaseQuery {
    pub router: NodeId,
    start_time: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lease {
    Attached,
    Detached { renewal_time: Instant },
}

#[derive(Default)]
pub struct LeaseTable {
    leases: BTreeMap<StreamId, Lease>,
    /// Set while a lease is detached.
    next_query_time: Option<Instant>,
    has_changed: bool,
}

impl LeaseTable {
    pub fn count_leases(&self) -> usize {
        self.leases.len()
    }

    pub fn list_streams(&self) -> Vec<StreamId> {
        self.leases.keys().copied().collect()
    }

    /// Whether `list_streams` has changed since the previous call.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    pub fn attach_lease(&mut self, stream: StreamId) {
        self.has_changed |= self.leases.insert(stream, Lease::Attached).is_none();
    }

    pub fn release_lease(&mut self, stream: StreamId) {
        self.has_changed |= self.leases.remove(&stream).is_some();
    }

    /// Replaces all leases with attached ones for `streams`, which are in order.
    pub fn replace_leases(&mut self, streams: &[StreamId]) {
        self.has_changed |= !self.leases.keys().eq(streams);
        self.leases = streams.iter().map(|&stream| (stream, Lease::Attached)).collect();
    }

    /// Gives each of `streams` a detached lease. One that is already detached keeps its expiry.
    pub fn detach_leases(&mut self, streams: impl IntoIterator<Item = StreamId>, now: Instant) {
        for stream in streams {
            if self.leases.get(&stream).is_none_or(|lease| *lease == Lease::Attached) {
                self.has_changed |= self.leases.insert(stream, Lease::Detached { renewal_time: now }).is_none();
                self.next_query_time.get_or_insert(now + QUERY_INTERVAL);
            }
        }
    }

    /// Gives each of `streams` that has no lease a detached one.
    pub fn adopt_leases(&mut self, mut streams: Vec<StreamId>, now: Instant) {
        streams.retain(|stream| !self.leases.contains_key(stream));
        self.detach_leases(streams, now);
    }

    /// `stream_numbers` is the router's answer, or empty if its machine refuses connections and so has no process.
    pub fn handle_reply(&mut self, query: LeaseQuery, stream_numbers: &[u64]) {
        let previous_count = self.leases.len();
        self.leases.retain(|stream, lease| match lease {
            Lease::Detached { renewal_time } if stream.router == query.router && *renewal_time < query.start_time => {
                *renewal_time = query.start_time;
                stream_numbers.contains(&stream.number)
            }
            _ => true,
        });
        self.has_changed |= self.leases.len() < previous_count;
    }

    /// When to call `handle_timeout`.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_query_time
    }

    /// Returns the queries to send.
    pub fn handle_timeout(&mut self, now: Instant) -> Vec<LeaseQuery> {
        self.remove_expired_leases(now);
        let queries = self.list_queries(now);
        self.next_query_time = (!queries.is_empty()).then(|| now + QUERY_INTERVAL);
        queries
    }

    /// One for each router that has a detached lease.
    pub fn list_queries(&self, now: Instant) -> Vec<LeaseQuery> {
        let detached = self.leases.iter().filter(|(_, lease)| **lease != Lease::Attached);
        let mut queries =
            Vec::from_iter(detached.map(|(stream, _)| LeaseQuery { router: stream.router, start_time: now }));
        queries.dedup();
        queries
    }

    pub fn remove_expired_leases(&mut self, now: Instant) {
        let is_expired = |_: &StreamId, lease: &mut Lease| matches!(*lease, Lease::Detached { renewal_time } if now >= renewal_time + ABSENCE_TIMEOUT);
        self.has_changed |= self.leases.extract_if(.., is_expired).count() > 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STREAMS: [StreamId; 3] = [
        StreamId { router: NodeId([1; 32]), number: 1 },
        StreamId { router: NodeId([1; 32]), number: 2 },
        StreamId { router: NodeId([2; 32]), number: 1 },
    ];

    #[test]
    fn detached_lease_lasts_while_its_router_confirms_it_and_ends_at_a_denial_or_after_silence() {
        let (mut table, start_time) = (LeaseTable::default(), Instant::now());
        table.detach_leases(STREAMS, start_time);
        let mut change_seconds = Vec::new();
        while let Some(now) = table.poll_timeout() {
            let seconds = (now - start_time).as_secs();
            for query in table.handle_timeout(now) {
                if query.router == STREAMS[0].router && seconds <= 500 {
                    table.handle_reply(query, &[1]);
                }
            }
            if table.take_change() {
                change_seconds.push((seconds, table.list_streams()));
            }
        }
        assert_eq!(change_seconds, [(1, vec![STREAMS[0], STREAMS[2]]), (60, vec![STREAMS[0]]), (560, vec![])]);
    }

    #[test]
    fn denial_that_precedes_a_later_connection_ends_no_lease() {
        let (mut table, start_time) = (LeaseTable::default(), Instant::now());
        table.detach_leases([STREAMS[0]], start_time);
        let query = table.handle_timeout(start_time + QUERY_INTERVAL)[0];
        table.attach_lease(STREAMS[0]);
        table.handle_reply(query, &[]);
        assert_eq!(table.count_leases(), 1);
        table.detach_leases([STREAMS[0]], start_time + 2 * QUERY_INTERVAL);
        table.handle_reply(query, &[]);
        assert_eq!(table.count_leases(), 1);
    }
}
