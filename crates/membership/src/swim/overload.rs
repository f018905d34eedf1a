//! Lengthens the failure detector's timeouts for members that have refuted an accusation.
//!
//! Every member receives each accusation and each refutation, so in a large cluster a few starved members would
//! otherwise keep all others busy. A crash causes no refutation, and so lengthens no timeout.

use crate::SMALL_CLUSTER_SIZE;
use layerpool_types::NodeId;
use std::{collections::BTreeMap, time::Duration};

/// Multiplies the retry interval and all timeouts for a slow member.
pub const SLOW_MEMBER_FACTOR: u32 = 4;
/// A process is slow for this long after its last refutation or late answer.
const SLOW_PERIOD: Duration = Duration::from_secs(300);
/// If this many members refute within `OVERLOAD_PERIOD`, all members count as slow for that period.
const OVERLOAD_MEMBER_COUNT: usize = 4;
const OVERLOAD_PERIOD: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Overload {
    refutation_times: BTreeMap<NodeId, Duration>,
    late_answer_times: BTreeMap<NodeId, Duration>,
    overload_end_time: Duration,
}

impl Overload {
    pub fn record_refutation(&mut self, now: Duration, node: NodeId) {
        self.refutation_times.insert(node, now);
        let mut recent_times = self.refutation_times.values().filter(|time| now < **time + OVERLOAD_PERIOD);
        if recent_times.nth(OVERLOAD_MEMBER_COUNT - 1).is_some() {
            self.overload_end_time = now + OVERLOAD_PERIOD;
        }
    }

    /// Keeps `node` slow while the longer timeouts prevent its accusation.
    pub fn record_late_answer(&mut self, now: Duration, node: NodeId) {
        self.late_answer_times.insert(node, now);
    }

    pub fn forget_process(&mut self, node: NodeId) {
        self.late_answer_times.remove(&node);
        self.refutation_times.remove(&node);
    }

    /// In a small cluster accusations cost little, and repairs rely on the usual timeouts.
    pub fn get_timeout_factor(&self, now: Duration, node: NodeId, live_count: usize) -> u32 {
        let last_time = self.refutation_times.get(&node).max(self.late_answer_times.get(&node));
        let is_slow = now < self.overload_end_time || last_time.is_some_and(|time| now < *time + SLOW_PERIOD);
        if is_slow && live_count > SMALL_CLUSTER_SIZE { SLOW_MEMBER_FACTOR } else { 1 }
    }
}
