//! Moves the layers of working chains: out of a standby's memory, off a full disk, or off a slow node.

use super::{PlanJob, Planners};
use crate::{Slowdown, SlowdownState, coordinator::preconditions::Preconditions};
use layerpool_planner::{
    Change, ChangeKind, CurrentChain, Decision, Inputs, Planner, PolicyState, Pool, PoolNode, Workload,
    compute_member_memory, get_required_budget_bytes, get_share_disk_bytes, get_usable_bytes, sum_assigned_bytes,
};
use layerpool_types::{Availability, NodeId, ShareSet, Stage};
use std::collections::BTreeSet;

/// If the nodes cannot be drained together, each is tried alone for this long, which covers the delays before a commit.
const ATTEMPT_DURATION_MS: u64 = 30_000;

impl PlanJob {
    /// Adds to the empty `decision`. With `is_complete`, the requested workload has all its slots.
    pub(super) fn plan_relocations(
        &self,
        planners: &mut Planners,
        policy: &PolicyState,
        inputs: Inputs,
        (decision, is_complete): (&mut Decision, bool),
    ) {
        decision.changes = self.plan_memory_release(policy, inputs);
        if inputs.workload.forced_placement.is_some() {
            return;
        } else if decision.changes.is_empty() && decision.error.is_none() && is_complete {
            decision.changes = self.plan_disk_drains(&mut planners[1], policy, inputs);
        }
        let confirmed = self.iter_slowdowns().filter(|(_, slowdown)| slowdown.state == SlowdownState::Confirmed);
        let slow_nodes = BTreeSet::from_iter(confirmed.map(|(id, _)| *id));
        if decision.changes.is_empty() && !slow_nodes.is_empty() {
            let mut chains = inputs.chains.to_vec();
            for (current, id) in chains.iter_mut().zip(self.preconditions.chains.keys()) {
                current.stream_epoch = self.deployment.statuses.get_row(id).map(|status| status.min_stream_epoch);
            }
            let inputs = Inputs { chains: &chains, ..inputs };
            let Decision { changes, stale_hops, .. } =
                planners[0].slowdown.decide_changes(policy, self.clock_ms, inputs, slow_nodes);
            decision.changes = changes;
            decision.stale_hops.splice(..0, stale_hops);
        }
    }

    pub(super) fn apply_slowdowns(&self, pool: &mut Pool) {
        for (id, slowdown) in self.iter_slowdowns().filter(|(_, slowdown)| slowdown.state != SlowdownState::Observed) {
            if let Some((node, member)) = pool.nodes.get_mut(id).zip(self.members.get(id)) {
                let percent = slowdown.speed_percent.min(member.facts.cpu_share_percent.unwrap_or(100));
                node.speed = member.facts.speed.map(|speed| speed.apply_cpu_share(Some(percent)));
            }
        }
    }

    fn iter_slowdowns(&self) -> impl Iterator<Item = (&NodeId, &Slowdown)> {
        self.state.summary.get_row(&()).into_iter().flat_map(|summary| &summary.slowdowns)
    }

    /// The drains that the planner proposes for `inputs`, as far as they keep every slot.
    fn plan_drains(&self, planner: &mut Planner, policy: &PolicyState, inputs: Inputs) -> Vec<Change> {
        let mut changes = planner.decide_changes(policy, self.clock_ms, inputs).changes;
        changes.retain(|change| change.kind == ChangeKind::Drain && change.keeps_slots(inputs.chains));
        changes
    }

    /// Moves layers out of the memory that the standby of a draining chain needs.
    fn plan_memory_release(&self, policy: &PolicyState, inputs: Inputs) -> Vec<Change> {
        let Preconditions { reserved_bytes, full_nodes, .. } = &self.preconditions;
        let Some(mut pool) = (!reserved_bytes.is_empty()).then(|| inputs.pool.clone()) else { return Vec::new() };
        for (id, node) in pool.nodes.iter_mut().filter(|(id, _)| reserved_bytes.contains_key(id)) {
            let stages = inputs.chains.iter().flat_map(|current| &current.chain.stages);
            // Stages that share weights with the standby may fit beside it, although the sum does not.
            let kept_bytes = if full_nodes.contains(id) { 0 } else { sum_assigned_bytes(stages, *id) };
            node.reserve_memory(reserved_bytes[id].min(get_usable_bytes(node.budget_bytes).saturating_sub(kept_bytes)));
        }
        let reason = "the streams of a draining chain need the memory of their standby";
        let changes = self.plan_drains(&mut Planner::default(), policy, Inputs { pool: &pool, ..inputs });
        changes.into_iter().map(|change| Change { reason: reason.into(), ..change }).collect()
    }

    /// The drains of the stages that declare a `budget_problem`, as far as other nodes can take their layers, or
    /// the excess of them. No other decision takes that excess into account.
    fn plan_disk_drains(&self, planner: &mut Planner, policy: &PolicyState, inputs: Inputs) -> Vec<Change> {
        let Inputs { workload, chains, .. } = inputs;
        let exceeds_budget =
            |id: &NodeId| self.members.get(id).is_some_and(|member| member.facts.storage.budget_problem.is_some());
        let stages = chains.iter().flat_map(|current| &current.chain.stages);
        let nodes = Vec::from_iter(stages.map(|stage| stage.node).filter(exceeds_budget));
        // During a change, a node also pins the shards of the chain that it leaves.
        if nodes.is_empty() || self.deployment.has_any_status(|status| !status.is_serving()) {
            return Vec::new();
        }
        let drain_nodes = |nodes: &[NodeId]| {
            let mut pool = inputs.pool.clone();
            for &id in nodes {
                pool.nodes.entry(id).and_modify(|node| node.availability = Availability::Draining);
                pool.exclusions.insert(id, "its shards exceed its --disk".to_owned());
            }
            pool
        };
        let changes = self.plan_node_drains(planner, policy, Inputs { pool: &drain_nodes(&nodes), ..inputs }, &nodes);
        if !changes.is_empty() {
            return changes;
        }
        let node = nodes[(self.clock_ms / ATTEMPT_DURATION_MS) as usize % nodes.len()];
        let mut reduced_pool = inputs.pool.clone();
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
        let is_source = |id: &NodeId| self.is_source(id, workload.model);
        let is_acceptable = |change: &Change| {
            let old_stages = || change.replaced.iter().flat_map(|&index| &chains[index].chain.stages);
            let new_stages = || change.added.iter().flat_map(|layout| &layout.stages);
            // A source needs no disk budget, but may have stored shards from before, so two must not exchange layers.
            let drains_source = old_stages().any(|stage| nodes.contains(&stage.node) && is_source(&stage.node));
            // The planner ignores the disk budget of a node that has every shard, as one may after its own drain.
            let fits_budget = |id: NodeId| {
                let keys = collect_shards(workload, new_stages(), id);
                keys.is_subset(&collect_shards(workload, old_stages(), id)) && !nodes.contains(&id)
                    || is_source(&id) && !drains_source
                    || sum_disk_bytes(workload, keys) <= pool.nodes[&id].disk_budget_bytes
            };
            new_stages().all(|stage| fits_budget(stage.node))
        };
        self.plan_drains(planner, policy, inputs).into_iter().filter(is_acceptable).collect()
    }
}

/// The memory budget for the longest start of a node's first stage whose shards fit its disk budget.
fn compute_storable_bytes(workload: &Workload, chains: &[CurrentChain], (id, node): (NodeId, &PoolNode)) -> u64 {
    let compute_chain_bytes = |CurrentChain { chain, .. }: &CurrentChain| {
        let stage = chain.stages.iter().find(|stage| stage.node == id)?;
        let mut parts = (1..=stage.layer_count).rev().map(|layer_count| Stage { layer_count, ..stage.clone() });
        let fits = |part: &Stage| {
            sum_disk_bytes(workload, collect_shards(workload, [part].into_iter(), id)) <= node.disk_budget_bytes
        };
        let layers = parts.find(fits)?.get_layers();
        let memory =
            compute_member_memory(&workload.profile, layers, stage.share, chain.slot_count, chain.context_tokens);
        Some(get_required_budget_bytes(memory.get_total_bytes()))
    };
    chains.iter().find_map(compute_chain_bytes).unwrap_or(0).min(node.budget_bytes)
}

fn collect_shards<'a>(workload: &Workload, stages: impl Iterator<Item = &'a Stage>, id: NodeId) -> ShareSet {
    let layer_count = workload.profile.layers.len() as u32;
    stages.filter(|stage| stage.node == id).flat_map(|stage| stage.list_shard_shares(layer_count)).collect()
}

fn sum_disk_bytes(Workload { profile, .. }: &Workload, parts: ShareSet) -> u64 {
    profile.metadata_bytes
        + parts.into_iter().map(|(key, share)| get_share_disk_bytes(profile, key, share)).sum::<u64>()
}
