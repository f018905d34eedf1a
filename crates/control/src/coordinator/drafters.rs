//! Assigns the draft model to nodes. This follows every other change of a step, so the entry that gives a drafter's
//! memory to a chain also removes the drafter.

use super::{Step, health::Health, pinned_disk::PinnedDisk, succession::list_target_chains};
use crate::{members::is_reachable, state::State};
use layerpool_planner::{
    DrafterAssignments, DrafterInputs, Pool, PoolNode, compute_drafter_memory, get_required_budget_bytes,
    get_usable_bytes, plan_drafters, sum_assigned_bytes, sum_shard_disk_bytes,
};
use layerpool_types::{ChainPhase, DraftModel, DrafterAssignment, DrafterOutcome, NodeId, ShardSet};
use std::collections::BTreeMap;

pub(super) fn update_drafters(step: &mut Step, health: &Health) {
    let current = step.draft.drafters.iter_rows().map(|(node, row)| (node, (**row).clone())).collect();
    let assignments = plan_assignments(step, health, &current).unwrap_or_default();
    for node in current.keys().filter(|node| !assignments.contains_key(node)) {
        step.draft.drafters.remove_row(node);
    }
    assignments.into_iter().for_each(|(node, assignment)| step.draft.drafters.insert_row(node, assignment));
}

fn plan_assignments(step: &Step, health: &Health, current: &DrafterAssignments) -> Option<DrafterAssignments> {
    let state = &step.draft;
    let selection = state.get_model()?.get_current();
    let (draft, workload) = (&selection.draft.as_ref()?.model, &*selection.workload);
    let mut stored_shards = list_stored_shards(state);
    let mut disk = PinnedDisk::new(state, step.members);
    let nodes = step.members.iter().filter(|(id, _)| state.is_admitted(id)).map(|(&id, member)| {
        let has_failed = matches!(member.facts.find_drafter_outcome(draft.hash), Some(DrafterOutcome::Failed(_)));
        let is_present = is_reachable(step.members, &id)
            && !health.is_silent(step.now, &id)
            && !has_failed
            && disk.try_pin_drafter(id, draft.hash);
        let links = (member.link.uplink, member.link.downlink);
        let keys = stored_shards.remove(&id).filter(|_| !member.facts.storage.source_models.contains(&workload.model));
        let other_model_disk_bytes = sum_shard_disk_bytes(&workload.profile, keys.into_iter().flatten());
        (id, PoolNode { other_model_disk_bytes, ..PoolNode::from_facts(&member.facts, draft.hash, is_present, links) })
    });
    let pool = &Pool { nodes: nodes.collect(), draft: Some(draft.clone()), ..Pool::default() };
    let chains = &Vec::from_iter(state.chains.iter_rows().map(|(_, chain)| &**chain));
    let targets = state.list_chains().filter(|(_, chain, status)| chain.model == workload.model && status.is_target());
    // Chains that another model replaces have drafts until they stop serving.
    let drafter_count = targets.count().max(1);
    let plan_on_pool = |pool| plan_drafters(&DrafterInputs { workload, pool, chains, drafter_count, current });
    // An added model yields its memory only if the draft model fits nowhere else.
    let mut remaining_pool = pool.clone();
    for added in state.iter_added_chains().filter(|added| added.phase != ChainPhase::Draining) {
        for stage in &added.chain.stages {
            let added_bytes = get_required_budget_bytes(stage.memory.get_total_bytes());
            let node = remaining_pool.nodes.entry(stage.node);
            node.and_modify(|node| node.budget_bytes = node.budget_bytes.saturating_sub(added_bytes));
        }
    }
    let mut assignments = plan_on_pool(&remaining_pool);
    if assignments.is_empty() {
        assignments = plan_on_pool(pool);
    }
    assignments
        .retain(|&node, assignment| assignment.page_count == 0 || is_valid_drafter(step, draft, node, assignment));
    Some(assignments)
}

/// Whether `assignment` has the memory figures of `draft`, and fits the budget of `node` beside its chains.
fn is_valid_drafter(step: &Step, draft: &DraftModel, node: NodeId, assignment: &DrafterAssignment) -> bool {
    let stages = list_target_chains(&step.draft).flat_map(|(_, chain, _)| &chain.stages);
    let assigned_bytes = sum_assigned_bytes(stages, node) + assignment.memory.get_total_bytes();
    (assignment.model, assignment.memory) == (draft.hash, compute_drafter_memory(&draft.profile, assignment.page_count))
        && step.members.get(&node).is_some_and(|member| assigned_bytes <= get_usable_bytes(member.facts.budget_bytes))
}

/// The shards of each node's stages and backups.
pub(super) fn list_stored_shards(state: &State) -> BTreeMap<NodeId, ShardSet> {
    let mut shards = BTreeMap::from_iter(state.backups.iter_rows().map(|(node, keys)| (node, ShardSet::clone(keys))));
    for (_, chain) in state.chains.iter_rows() {
        for stage in &chain.stages {
            shards.entry(stage.node).or_default().extend(stage.list_shards(chain.get_layer_count()));
        }
    }
    shards
}
