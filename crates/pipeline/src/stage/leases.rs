//! Which streams depend on a chain. Drains, exits and the leader all read this one record. Performs no I/O.
//!
//! The first stage grants a lease to each request that it accepts, and every later stage keeps a copy. A lease is
//! *attached* while its evidence is a live connection: the router's at the first stage, and the ring at a later one.
//! Otherwise the stage asks the router each second, until that denies the stream or has been silent for
//! `ABSENCE_TIMEOUT`. See `journal/stream-leases.md`.

use layerpool_types::{NodeId, StreamSummary};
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

/// What all stages, and their files, record of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// The stream belongs to this plan, or to a later one if it had no output when the lease was granted.
    pub plan_epoch: u64,
    /// See `StreamSummary::has_early_stream`.
    pub is_early: bool,
}

pub type Leases = BTreeMap<StreamId, Lease>;

/// Asks `router` for the numbers of its streams that depend on the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaseQuery {
    pub router: NodeId,
    start_time: Instant,
}

#[derive(Default)]
pub struct LeaseTable {
    leases: Leases,
    /// Of the detached leases.
    renewal_times: BTreeMap<StreamId, Instant>,
    next_query_time: Option<Instant>,
    has_changed: bool,
}

impl LeaseTable {
    pub fn get_leases(&self) -> &Leases {
        &self.leases
    }

    /// `plan_epoch` is that of a new stream.
    pub fn summarize_leases(&self, plan_epoch: u64) -> StreamSummary {
        StreamSummary {
            has_streams: !self.leases.is_empty(),
            oldest_epoch: self.leases.values().map(|lease| lease.plan_epoch).fold(plan_epoch, u64::min),
            has_early_stream: self.leases.values().any(|lease| lease.is_early),
            router_bits: self
                .leases
                .keys()
                .fold(0, |bits, stream| bits | StreamSummary::compute_router_bit(stream.router)),
        }
    }

    /// Whether `get_leases` has changed since the previous call.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// Grants `lease` unless `stream` has one.
    pub fn attach_lease(&mut self, stream: StreamId, lease: Lease) {
        self.insert_lease(stream, lease);
        self.renewal_times.remove(&stream);
    }

    /// Moves the lease of `stream`, which has no output, to the plan `plan_epoch` if that is later.
    pub fn advance_lease(&mut self, stream: StreamId, plan_epoch: u64) {
        if let Some(lease) = self.leases.get_mut(&stream).filter(|lease| lease.plan_epoch < plan_epoch) {
            (lease.plan_epoch, self.has_changed) = (plan_epoch, true);
        }
    }

    /// A lease that is already detached keeps its expiry.
    pub fn detach_lease(&mut self, stream: StreamId, now: Instant) {
        self.renewal_times.entry(stream).or_insert(now);
        self.next_query_time.get_or_insert(now + QUERY_INTERVAL);
    }

    pub fn detach_all_leases(&mut self, now: Instant) {
        self.leases.clone().into_keys().for_each(|stream| self.detach_lease(stream, now));
    }

    pub fn release_lease(&mut self, stream: StreamId) {
        self.has_changed |= self.leases.remove(&stream).is_some();
        self.renewal_times.remove(&stream);
    }

    /// Afterwards all are attached.
    pub fn replace_leases(&mut self, leases: Leases) {
        self.has_changed |= std::mem::replace(&mut self.leases, leases) != self.leases;
        self.renewal_times.clear();
    }

    /// Adds those of `leases` whose stream has none, detached.
    pub fn adopt_leases(&mut self, leases: Leases, now: Instant) {
        for (stream, lease) in leases {
            if self.insert_lease(stream, lease) {
                self.detach_lease(stream, now);
            }
        }
    }

    pub fn mark_leases_as_early(&mut self) {
        self.leases.values_mut().for_each(|lease| self.has_changed |= !std::mem::replace(&mut lease.is_early, true));
    }

    /// Returns whether `stream` had no lease.
    fn insert_lease(&mut self, stream: StreamId, lease: Lease) -> bool {
        let is_new = !self.leases.contains_key(&stream);
        self.leases.entry(stream).or_insert(lease);
        self.has_changed |= is_new;
        is_new
    }

    /// `stream_numbers` is the router's answer, or empty if its machine refuses connections and so has no process.
    pub fn handle_reply(&mut self, query: LeaseQuery, stream_numbers: &[u64]) {
        for (stream, renewal_time) in self.renewal_times.clone() {
            match stream.router == query.router && renewal_time < query.start_time {
                true if stream_numbers.contains(&stream.number) => {
                    _ = self.renewal_times.insert(stream, query.start_time)
                }
                true => self.release_lease(stream),
                false => {}
            }
        }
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
        let mut queries = Vec::from_iter(
            self.renewal_times.keys().map(|stream| LeaseQuery { router: stream.router, start_time: now }),
        );
        queries.dedup();
        queries
    }

    pub fn remove_expired_leases(&mut self, now: Instant) {
        for (stream, _) in self.renewal_times.extract_if(.., |_, renewal_time| now >= *renewal_time + ABSENCE_TIMEOUT) {
            self.has_changed |= self.leases.remove(&stream).is_some();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEASE: Lease = Lease { plan_epoch: 1, is_early: false };
    const STREAMS: [StreamId; 3] = [
        StreamId { router: NodeId([1; 32]), number: 1 },
        StreamId { router: NodeId([1; 32]), number: 2 },
        StreamId { router: NodeId([2; 32]), number: 1 },
    ];

    #[test]
    fn detached_lease_lasts_while_its_router_confirms_it_and_ends_at_a_denial_or_after_silence() {
        let (mut table, start_time) = (LeaseTable::default(), Instant::now());
        table.adopt_leases(STREAMS.map(|stream| (stream, LEASE)).into(), start_time);
        let mut change_seconds = Vec::new();
        while let Some(now) = table.poll_timeout() {
            let seconds = (now - start_time).as_secs();
            for query in table.handle_timeout(now) {
                if query.router == STREAMS[0].router && seconds <= 500 {
                    table.handle_reply(query, &[1]);
                }
            }
            if table.take_change() {
                change_seconds.push((seconds, Vec::from_iter(table.get_leases().keys().copied())));
            }
        }
        assert_eq!(change_seconds, [(1, vec![STREAMS[0], STREAMS[2]]), (60, vec![STREAMS[0]]), (560, vec![])]);
    }

    #[test]
    fn denial_that_precedes_a_later_connection_ends_no_lease() {
        let (mut table, start_time) = (LeaseTable::default(), Instant::now());
        table.adopt_leases([(STREAMS[0], LEASE)].into(), start_time);
        let query = table.handle_timeout(start_time + QUERY_INTERVAL)[0];
        table.attach_lease(STREAMS[0], LEASE);
        table.handle_reply(query, &[]);
        assert_eq!(table.get_leases().len(), 1);
        table.detach_lease(STREAMS[0], start_time + 2 * QUERY_INTERVAL);
        table.handle_reply(query, &[]);
        assert_eq!(table.get_leases().len(), 1);
    }
}
