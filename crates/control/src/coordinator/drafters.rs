//! Assigns the draft model to what all deployments leave. This follows every other change of a step, so the entry that
//! gives a drafter's memory to a chain also removes the drafter.

use super::{Step, reservations::list_share_sizes};
use crate::{members::is_reachable, state::State};
use layerpool_planner::{
    DrafterAssignments, DrafterInputs, Pool, PoolNode, compute_drafter_memory, list_weight_shards, plan_drafters,
};
use layerpool_types::{DraftModel, DrafterOutcome, Share};

pub(super) fn find_draft_model(state: &State) -> Option<&DraftModel> {
    Some(&state.get_model()?.get_current().draft.as_ref()?.model)
}

pub(super) fn update_drafters(step: &mut Step) {
    let current = step.next_state.drafters.iter_rows().map(|(node, row)| (node, (**row).clone())).collect();
    let assignments = plan_assignments(step, &current).unwrap_or_default();
    step.next_state.drafters.replace_rows(assignments);
}

fn plan_assignments(step: &Step, current: &DrafterAssignments) -> Option<DrafterAssignments> {
    let (state, placement) = (&step.next_state, step.next_state.get_default_placement());
    let (draft, workload) = (find_draft_model(state)?, &*state.get_model()?.get_current().workload);
    let nodes = step.members.iter().filter(|(id, _)| state.is_admitted(id)).map(|(&id, member)| {
        let parts = list_weight_shards(&draft.profile).map(|key| (key, Share::WHOLE));
        let shards = list_share_sizes(step.members, id, (draft.hash, &draft.profile), parts);
        let is_present = is_reachable(step.members, &id)
            && !step.is_silent(&id)
            && !matches!(member.facts.find_drafter_outcome(draft.hash), Some(DrafterOutcome::Failed(_)))
            && step.reservations.fits_disk((id, &member.facts), shards);
        (id, PoolNode::from_facts(&member.facts, draft.hash, is_present, (member.link.uplink, member.link.downlink)))
    });
    let mut pool = Pool { nodes: nodes.collect(), draft: Some(draft.clone()), ..Pool::default() };
    step.reservations.subtract_from_pool(&mut pool, draft.hash);
    let chains = &Vec::from_iter(placement.chains.iter_rows().map(|(_, chain)| &**chain));
    // Chains that another model replaces have drafts until they stop serving.
    let drafter_count =
        placement.list_target_chains().filter(|(_, chain, _)| chain.model == workload.model).count().max(1);
    let mut assignments = plan_drafters(&DrafterInputs { workload, pool: &pool, chains, drafter_count, current });
    // Like a chain, each assignment is checked without relying on the planner.
    assignments.retain(|&node, assignment| {
        let expected = compute_drafter_memory(&draft.profile, assignment.page_count);
        assignment.page_count == 0
            || (assignment.model, assignment.memory) == (draft.hash, expected)
                && expected.get_total_bytes() + step.reservations.sum_other_bytes(node) <= step.get_usable_bytes(node)
    });
    Some(assignments)
}
