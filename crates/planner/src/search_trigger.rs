//! Skips the search for an improvement while the pool offers no more than it did to searches that found none.

use crate::{ChainLayout, Hop, capacity::Capacity, context::Context};
use layerpool_types::NodeId;
use std::{collections::BTreeMap, slice::from_ref};

/// A chain that has slowed, or a node that has sped up, by this factor is worth a search. It is below the gain that a
/// replan needs.
const MIN_CHANGE_FACTOR: f64 = 1.07;
/// So is a hop whose time has fallen by this fraction of a token's.
const MIN_HOP_CHANGE_FRACTION: f64 = 0.03;
/// For what is not compared: new second copies, and several nodes at their best together.
const MAX_SKIP_MS: u64 = 600_000;

#[derive(Clone, Debug, Default)]
pub(crate) struct SearchTrigger {
    /// Of each chain, at `reset_ms`.
    throughputs: Vec<f64>,
    /// The best that each node has offered since `reset_ms`, so that a swinging link causes few searches.
    best_resources: BTreeMap<NodeId, HostResources>,
    /// The same for each hop that was measured meanwhile. It is infinite for an unusable hop.
    best_hop_seconds: BTreeMap<Hop, f64>,
    reset_ms: u64,
    /// The searches that it still takes to cover every chain after the last change.
    due_search_count: usize,
}

#[derive(Clone, Copy, Debug)]
struct HostResources {
    memory_bytes: u64,
    disk_bytes: u64,
    layer_seconds: f64,
}

impl SearchTrigger {
    /// Whether to search now. A change makes this true `round_search_count` times.
    pub fn poll_search(
        &mut self,
        context: &Context,
        now_ms: u64,
        layouts: &[ChainLayout],
        round_search_count: usize,
    ) -> bool {
        let throughputs: Vec<f64> = layouts.iter().map(|layout| context.sum_throughput(from_ref(layout))).collect();
        let has_slowed = throughputs.iter().zip(&self.throughputs).any(|(now, then)| now * MIN_CHANGE_FACTOR < *then);
        if has_slowed || throughputs.len() != self.throughputs.len() || now_ms >= self.reset_ms + MAX_SKIP_MS {
            *self = Self { throughputs, reset_ms: now_ms, ..Self::default() };
        }
        let capacity = Capacity::new(context, layouts[0].slot_count);
        for host in context.list_hosts(|_| true) {
            let (compute_seconds, hop_seconds) = capacity.estimate_layer_seconds(&host);
            let layer_seconds = compute_seconds + hop_seconds;
            let resources =
                HostResources { memory_bytes: host.memory_bytes, disk_bytes: host.disk_bytes, layer_seconds };
            if self.best_resources.get(&host.id).is_none_or(|best| resources.exceeds_offer(best)) {
                self.best_resources.insert(host.id, resources);
                self.due_search_count = round_search_count;
            }
        }
        for &hop in context.pool.hops.keys() {
            self.best_hop_seconds.entry(hop).or_insert_with(|| estimate_hop_seconds(&capacity, hop));
        }
        let min_change_seconds = MIN_HOP_CHANGE_FRACTION * f64::from(layouts[0].slot_count) / self.throughputs[0];
        for (&hop, best_seconds) in &mut self.best_hop_seconds {
            let seconds = estimate_hop_seconds(&capacity, hop);
            if seconds + min_change_seconds < *best_seconds {
                (*best_seconds, self.due_search_count) = (seconds, round_search_count);
            }
        }
        let is_due = self.due_search_count > 0;
        self.due_search_count -= usize::from(is_due);
        is_due
    }
}

fn estimate_hop_seconds(capacity: &Capacity, hop: Hop) -> f64 {
    let link = capacity.context.get_usable_hop(hop);
    link.map_or(f64::INFINITY, |(link, _)| capacity.cost_model.compute_hop_cost(link, false).get_seconds(0.0))
}

impl HostResources {
    fn exceeds_offer(&self, other: &Self) -> bool {
        self.memory_bytes > other.memory_bytes
            || self.disk_bytes > other.disk_bytes
            || self.layer_seconds * MIN_CHANGE_FACTOR < other.layer_seconds
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::*;
    use layerpool_types::{ContentHash, ModelProfile, ShardProfile};

    #[test]
    fn only_a_slower_chain_or_a_new_best_offer_causes_a_search() {
        let layer = ShardProfile { resident_bytes: 1 << 30, shared_read_bytes: 1 << 30, ..ShardProfile::default() };
        let profile = ModelProfile { layers: vec![layer; 8], ..ModelProfile::default() }.into();
        let workload = Workload {
            model: ContentHash([0; 32]),
            profile,
            session_count: 6,
            context_tokens: 64,
            forced_placement: None,
        };
        let mut pool = Pool::from_fleet(&layerpool_fleet::Fleet::load_studio());
        let (member, spare, state) = (build_node_id(0), build_node_id(2), PolicyState::default());
        let mut trigger = SearchTrigger::default();
        let mut poll_with_speed = |now_ms, node, read_bytes_per_second| {
            pool.nodes.get_mut(&node).unwrap().speed.as_mut().unwrap().read_bytes_per_second = read_bytes_per_second;
            let context = Context::new(&state, now_ms, Inputs { workload: &workload, pool: &pool, chains: &[] });
            trigger.poll_search(
                &context,
                now_ms,
                &[context.build_group_layout(6, [(member, 0..8, Default::default())].into_iter())],
                1,
            )
        };
        let rates = [40, 40, 20, 41, 80, 40, 80].map(|rate: u64| rate << 30);
        assert_eq!(rates.map(|rate| poll_with_speed(0, spare, rate)), [true, false, false, false, true, false, false]);
        assert_eq!([0, 1, MAX_SKIP_MS].map(|now_ms| poll_with_speed(now_ms, member, 1 << 30)), [true, false, true]);
    }
}
