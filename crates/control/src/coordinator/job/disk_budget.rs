//! Moves the layers of a node whose shards exceed its `--disk`. No other decision takes that excess into account.

use super::PlanJob;
use layerpool_planner::{
    Change, ChangeKind, CurrentChain, Inputs, Planner, PolicyState, PoolNode, Workload, compute_stage_memory,
    get_required_budget_bytes, sum_shard_disk_bytes,
};
use layerpool_types::{Availability, NodeId, ShardKey, ShardSet, Stage};

/// If the nodes cannot be drained together, each is tried alone for this long, which covers the delays before a commit.
const ATTEMPT_DURATION_MS: u64 = 30_000;

impl PlanJob {
    /// The drains of the stages that declare a `budget_problem`, as far as other nodes can take their layers, or
    /// the excess of them, with all slots.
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
        let drain_nodes = |nodes: &[NodeId]| {
            let mut pool = self.build_pool(workload);
            for &id in nodes {
                pool.nodes.entry(id).and_modify(|node| node.availability = Availability::Draining);
                pool.exclusions.insert(id, "its shards exceed its --disk".to_owned());
            }
            pool
        };
        let changes =
            self.plan_node_drains(planner, policy, Inputs { workload, pool: &drain_nodes(&nodes), chains }, &nodes);
        if !changes.is_empty() {
            return changes;
        }
        let node = nodes[(self.clock_ms / ATTEMPT_DURATION_MS) as usize % nodes.len()];
        let mut reduced_pool = self.build_pool(workload);
        reduced_pool
            .nodes
            .entry(node)
            .and_modify(|own| own.budget_bytes = compute_storable_bytes(workload, chains, (node, own)));
        let pools = (nodes.len() > 1).then(|| drain_nodes(&[node])).into_iter().chain([reduced_pool]);
        let mut attempts = pools.map(|pool| {
            self.plan_node_drains(&mut Planner::default(), policy, Inputs { workload, pool: &pool, chains }, &[node])
        });
        attempts.find(|changes| !changes.is_empty()).unwrap_or_default()
    }

    /// The drains of `nodes` that keep every slot, and put no other node over its disk budget.
    fn plan_node_drains(
        &self,
        planner: &mut Planner,
        policy: &PolicyState,
        inputs: Inputs,
        nodes: &[NodeId],
    ) -> Vec<Change> {
        let Inputs { workload, pool, chains } = inputs;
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
                keys.is_subset(&collect_shards(workload, old_stages(), id)) && !nodes.contains(&id)
                    || is_source(&id) && !drains_source
                    || sum_shard_disk_bytes(&workload.profile, keys.into_iter().chain([ShardKey::Metadata]))
                        <= pool.nodes[&id].disk_budget_bytes
            };
            let slot_count: u32 = replaced().map(|chain| chain.slot_count).sum();
            change.kind == ChangeKind::Drain
                && change.added.iter().map(|layout| layout.slot_count).sum::<u32>() >= slot_count
                && new_stages().all(|stage| fits_budget(stage.node))
        };
        let decision = planner.decide_changes(policy, self.clock_ms, inputs);
        decision.changes.into_iter().filter(is_acceptable).collect()
    }
}

/// The memory budget for the longest start of a node's first stage whose shards fit its disk budget.
fn compute_storable_bytes(workload: &Workload, chains: &[CurrentChain], (id, node): (NodeId, &PoolNode)) -> u64 {
    let compute_chain_bytes = |CurrentChain { chain, .. }: &CurrentChain| {
        let stage = chain.stages.iter().find(|stage| stage.node == id)?;
        let mut parts = (1..=stage.layer_count).rev().map(|layer_count| Stage { layer_count, ..stage.clone() });
        let part = parts.find(|part| {
            let keys = part.list_shards(chain.get_layer_count()).chain([ShardKey::Metadata]);
            sum_shard_disk_bytes(&workload.profile, keys) <= node.disk_budget_bytes
        })?;
        let memory = compute_stage_memory(&workload.profile, part.get_layers(), chain.slot_count, chain.context_tokens);
        Some(get_required_budget_bytes(memory.get_total_bytes()))
    };
    chains.iter().find_map(compute_chain_bytes).unwrap_or(0).min(node.budget_bytes)
}

fn collect_shards<'a>(workload: &Workload, stages: impl Iterator<Item = &'a Stage>, id: NodeId) -> ShardSet {
    let layer_count = workload.profile.layers.len() as u32;
    stages.filter(|stage| stage.node == id).flat_map(|stage| stage.list_shards(layer_count)).collect()
}
