//! Decaying penalties of nodes and hops that failed: the part of the replan policy that survives a change of leader.

use crate::{ChainLayout, Hop, SlotDemand, Workload, context::list_nodes, list_hops};
use layerpool_types::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const HALF_LIFE_MS: f64 = 300_000.0;
/// A failure multiplies what is left of the penalty by this and adds one, so that repeated failures dominate.
const REPEAT_FACTOR: f64 = 3.0;
/// Bounds the time for which a node stays out after its last failure to about 18 minutes.
const MAX_PENALTY: f64 = 8.0;
/// Failures this close together are one event, seen by several detectors.
const SAME_FAILURE_MS: u64 = 20_000;
const NEGLIGIBLE_PENALTY: f64 = 0.05;

/// At or above this penalty a node joins no chain for the sake of speed. One failure exceeds it for 154 s.
pub const IMPROVEMENT_PENALTY_LIMIT: f64 = 0.7;
/// At or above this penalty a node joins no chain for the sake of slots that no request awaits. One failure stays below it.
pub(crate) const RESTORATION_PENALTY_LIMIT: f64 = 1.05;

/// Changes only when a failure is recorded or cleared, or the demand has changed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PolicyState {
    node_penalties: BTreeMap<NodeId, Penalty>,
    hop_penalties: BTreeMap<Hop, Penalty>,
    /// `None` until requests have queued.
    pub demand: Option<SlotDemand>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Penalty {
    value: f64,
    failed_at_ms: u64,
}

impl PolicyState {
    pub fn find_demand(&self, workload: &Workload) -> Option<SlotDemand> {
        self.demand.filter(|demand| demand.session_count == workload.session_count)
    }

    /// Whether each node and hop of `layouts` has worked for its penalty times `outage_seconds` since its last failure.
    /// One that keeps failing then interrupts a chain for at most 1/`MAX_PENALTY` of the time.
    pub(crate) fn has_outlasted_penalties(&self, layouts: &[ChainLayout], now_ms: u64, outage_seconds: f64) -> bool {
        let hops = layouts.iter().flat_map(|layout| list_hops(&layout.stages));
        let node_penalties = list_nodes(layouts).filter_map(|id| self.node_penalties.get(&id));
        node_penalties
            .chain(hops.filter_map(|hop| self.hop_penalties.get(&hop)))
            .all(|penalty| now_ms.saturating_sub(penalty.failed_at_ms) as f64 / 1e3 >= penalty.value * outage_seconds)
    }

    /// Records a death, a restart, a refusal or memory pressure, of a spare too. A pause is no failure.
    pub fn record_node_failure(&mut self, node: NodeId, now_ms: u64) {
        record_failure(&mut self.node_penalties, node, now_ms);
    }

    pub fn record_hop_failure(&mut self, hop: Hop, now_ms: u64) {
        record_failure(&mut self.hop_penalties, hop, now_ms);
    }

    /// Clears the penalties of `node` and of its hops.
    pub fn clear_penalties(&mut self, node: NodeId) {
        self.node_penalties.remove(&node);
        self.hop_penalties.retain(|&(from, to), _| from != node && to != node);
    }

    /// One directly after a first failure, and halved every five minutes.
    pub fn get_node_penalty(&self, node: NodeId, now_ms: u64) -> f64 {
        self.node_penalties.get(&node).map_or(0.0, |penalty| penalty.get_value(now_ms))
    }

    pub fn get_hop_penalty(&self, hop: Hop, now_ms: u64) -> f64 {
        self.hop_penalties.get(&hop).map_or(0.0, |penalty| penalty.get_value(now_ms))
    }
}

impl Penalty {
    fn get_value(&self, now_ms: u64) -> f64 {
        self.value * (-(now_ms.saturating_sub(self.failed_at_ms) as f64) / HALF_LIFE_MS).exp2()
    }
}

fn record_failure<Key: Ord>(penalties: &mut BTreeMap<Key, Penalty>, key: Key, now_ms: u64) {
    let previous = penalties.get(&key);
    if previous.is_some_and(|penalty| now_ms.abs_diff(penalty.failed_at_ms) < SAME_FAILURE_MS) {
        return;
    }
    let value = (previous.map_or(0.0, |penalty| penalty.get_value(now_ms)) * REPEAT_FACTOR + 1.0).min(MAX_PENALTY);
    penalties.retain(|_, penalty| penalty.get_value(now_ms) > NEGLIGIBLE_PENALTY);
    penalties.insert(key, Penalty { value, failed_at_ms: now_ms });
}
