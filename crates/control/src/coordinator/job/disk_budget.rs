//! Moves the layers of a node whose shards exceed its `--disk`. No other decision takes that excess into account.

use super::PlanJob;
use layerpool_planner::{
    Change, ChangeKind, CurrentChain, Inputs, Planner, PolicyState, Workload, sum_shard_disk_bytes,
};
use layerpool_types::{Availability, NodeId, ShardKey, ShardSet, Stage};

/// If the nodes cannot be drained together, each is tried alone for this long, which covers the delays before a commit.
const ATTEMPT_DURATION_MS: u64 = 30_000;

impl PlanJob {
    /// The drains of the stages that declare a `budget_problem`, as far as other nodes can take all of their slots.
    pub(super) fn plan_disk_drains(
        &self,
        planner: &mut Planner,
        policy: &PolicyState,
        workload: &Workload,
        chains: &[CurrentChain],
    ) -> Vec<Change> {
        let exceeds_budget =
            |id: &NodeId| self.members.get(id).is_some_and(|member| member.facts.storage.budget_problem.is_some());
        let stages = chains.iter().flat_map(|current| &current.chain.stages);
        let nodes = Vec::from_iter(stages.map(|stage| stage.node).filter(exceeds_budget));
        // During a change, a node also pins the shards of the chain that it leaves.
        let is_stable = self.state.statuses.iter_rows().all(|(_, status)| status.is_serving());
        if nodes.is_empty() || !is_stable || workload.forced_placement.is_some() {
            return Vec::new();
        }
        let changes = self.plan_node_drains(planner, policy, workload, chains, &nodes);
        if !changes.is_empty() || nodes.len() == 1 {
            return changes;
        }
        let index = (self.clock_ms / ATTEMPT_DURATION_MS) as usize % nodes.len();
        self.plan_node_drains(&mut Planner::default(), policy, workload, chains, &nodes[index..=index])
    }

    /// The drains of `nodes` that keep every slot, and put no other node over its disk budget.
    fn plan_node_drains(
        &self,
        planner: &mut Planner,
        policy: &PolicyState,
        workload: &Workload,
        chains: &[CurrentChain],
        nodes: &[NodeId],
    ) -> Vec<Change> {
        let mut pool = self.build_pool(workload);
        for &id in nodes {
            pool.nodes.entry(id).and_modify(|node| node.availability = Availability::Draining);
            pool.exclusions.insert(id, "its shards exceed its --disk".to_owned());
        }
        let is_source = |id: &NodeId| {
            self.members.get(id).is_some_and(|member| member.facts.storage.source_models.contains(&workload.model))
        };
        let is_acceptable = |change: &Change| {
            let replaced = || change.replaced.iter().map(|&index| &chains[index].chain);
            let old_stages = || replaced().flat_map(|chain| &chain.stages);
            let new_stages = || change.added.iter().flat_map(|layout| &layout.stages);
            // A source needs no disk budget, but may have stored shards from before, so two must not exchange layers.
            let drains_source = old_stages().any(|stage| nodes.contains(&stage.node) && is_source(&stage.node));
            // The planner ignores the disk budget of a node that has every shard, as one may after its own drain.
            let fits_budget = |id: NodeId| {
                let keys = collect_shards(workload, new_stages(), id);
                keys.is_subset(&collect_shards(workload, old_stages(), id))
                    || is_source(&id) && !drains_source
                    || sum_shard_disk_bytes(&workload.profile, keys.into_iter().chain([ShardKey::Metadata]))
                        <= pool.nodes[&id].disk_budget_bytes
            };
            let slot_count: u32 = replaced().map(|chain| chain.slot_count).sum();
            change.kind == ChangeKind::Drain
                && change.added.iter().map(|layout| layout.slot_count).sum::<u32>() >= slot_count
                && new_stages().all(|stage| fits_budget(stage.node))
        };
        let decision = planner.decide_changes(policy, self.clock_ms, Inputs { workload, pool: &pool, chains });
        decision.changes.into_iter().filter(is_acceptable).collect()
    }
}

fn collect_shards<'a>(workload: &Workload, stages: impl Iterator<Item = &'a Stage>, id: NodeId) -> ShardSet {
    let layer_count = workload.profile.layers.len() as u32;
    stages.filter(|stage| stage.node == id).flat_map(|stage| stage.list_shards(layer_count)).collect()
}
