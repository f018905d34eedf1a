//! Moves committed chains through their phases: pending, active, draining, gone.

use super::{
    Step,
    diagnosis::{Diagnoses, Diagnosis},
    grace::{MAX_GRACE, RepairCost, compute_repair_time},
    hops::Hops,
};
use crate::{
    PlanRecord,
    state::{ChainStatus, State},
    view::is_chain_for,
};
use layerpool_planner::{ChainLayout, PlacementError, Workload};
use layerpool_types::{Chain, ChainId, ChainPhase, NodeId};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// A drain ends with its last request, or after this long if no answer runs.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2 * 3600);
/// Where the new chain waits for the old one's memory, new requests wait too. On a 420 GB model, a prompt of 32,768
/// tokens and its answer take up to this long.
const BLOCKING_DRAIN_TIMEOUT: Duration = Duration::from_secs(30 * 60);
/// After blocking new requests for this long, a chain takes them again until the answers that prolong its drain have ended.
pub(super) const REACTIVATION_DELAY: Duration = Duration::from_secs(60);
/// It also takes them again once no pending chain has had all its shards for this long, as when a fault has changed the plan.
const FETCH_REACTIVATION_DELAY: Duration = Duration::from_secs(10);
const PLAN_HISTORY_LENGTH: usize = 64;
const RECORDED_CHAIN_COUNT: usize = 8;

/// New chains, and the committed ones whose place they take.
pub(super) struct Replacement {
    pub replaced: Vec<ChainId>,
    pub added: Vec<ChainLayout>,
    pub required_disk_bytes: Arc<BTreeMap<NodeId, u64>>,
    pub reason: String,
}

pub(super) fn list_target_chains(state: &State) -> impl Iterator<Item = (ChainId, &Arc<Chain>, &Arc<ChainStatus>)> {
    state.list_chains().filter(|(_, _, status)| status.is_target())
}

/// Returns `state` without the pending chains that are no repair of the served workload, and the ids of those chains.
pub(super) fn abort_planned_changes(state: &State) -> (State, Vec<ChainId>) {
    let served = state.get_served_workload();
    let changes = state.list_chains().filter(|(_, chain, status)| {
        let is_served_repair = status.is_repair && served.is_some_and(|served| is_chain_for(chain, served));
        status.phase == ChainPhase::Pending && !is_served_repair
    });
    let (mut remainder, ids) = (state.clone(), Vec::from_iter(changes.map(|(id, _, _)| id)));
    ids.iter().for_each(|id| remove_pending_chain(&mut remainder, *id, &[]));
    (remainder, ids)
}

/// Adds the next numbered plan to the draft, with its chains pending. `replacements` is not empty.
pub(super) fn commit_plan(step: &mut Step, workload: &Workload, replacements: Vec<Replacement>, hops: &Hops) {
    let state = &mut step.draft;
    state.header.epoch = state.header.get_next_epoch();
    let epoch = state.header.epoch;
    let mut reason = replacements[0].reason.clone();
    match replacements.iter().filter(|replacement| replacement.reason != reason).count() {
        0 => {}
        other_count => reason += &format!("; and {other_count} more changes"),
    }
    tracing::info!("committing plan {epoch}: {reason}");
    let mut record = PlanRecord { epoch, unix_seconds: step.unix_seconds, reason, chains: Vec::new() };
    for Replacement { replaced, added, .. } in replacements {
        let is_repair = state.list_chains().filter(|(id, _, _)| replaced.contains(id)).any(|(_, chain, status)| {
            status.is_broken || status.phase == ChainPhase::Pending && status.is_repair && is_chain_for(chain, workload)
        });
        let mut ids = Vec::new();
        for layout in added {
            let chain = Arc::new(layout.into_chain(epoch, workload));
            let id = chain.compute_id();
            let status = ChainStatus {
                phase: ChainPhase::Pending,
                is_broken: false,
                is_repair,
                successors: Vec::new(),
                hops: hops.list_links(&chain),
            };
            state.chains.insert_row(id, chain.clone());
            state.statuses.insert_row(id, status);
            record.chains.push(chain);
            ids.push(id);
        }
        claim_superseded_nodes(state, &ids);
        for old_id in replaced {
            supersede_chain(state, old_id, &ids);
        }
    }
    record.chains.truncate(RECORDED_CHAIN_COUNT);
    state.plans.insert_row(epoch, record);
    let expired_epoch = state.plans.iter_rows().rev().nth(PLAN_HISTORY_LENGTH).map(|(epoch, _)| epoch);
    expired_epoch.inspect(|epoch| state.plans.remove_row(epoch));
}

/// The planner does not see superseded chains, and may give their nodes away. Such a chain gains the new owners as
/// successors, so that the abort of its own replacement cannot bring it back to compete for their memory.
fn claim_superseded_nodes(state: &mut State, added: &[ChainId]) {
    for (id, chain, _) in state.clone().list_chains().filter(|(_, _, status)| !status.successors.is_empty()) {
        let new_owners = list_overlapping_chains(state, chain, added);
        state.statuses.update_row(id, |status| status.successors.extend(new_owners));
    }
}

fn list_overlapping_chains(state: &State, old_chain: &Chain, added: &[ChainId]) -> Vec<ChainId> {
    let old_nodes: BTreeSet<NodeId> = old_chain.stages.iter().map(|stage| stage.node).collect();
    let shares_node = |id: &&ChainId| {
        state.chains.get_row(id).is_some_and(|chain| chain.stages.iter().any(|stage| old_nodes.contains(&stage.node)))
    };
    added.iter().filter(shares_node).copied().collect()
}

fn supersede_chain(state: &mut State, old_id: ChainId, added: &[ChainId]) {
    let Some(old_chain) = state.chains.get_row(&old_id) else { return };
    let mut successors = list_overlapping_chains(state, old_chain, added);
    if successors.is_empty() {
        successors.extend(added.first());
    }
    if get_phase(state, &old_id) == Some(ChainPhase::Pending) {
        remove_pending_chain(state, old_id, &successors);
    } else {
        state
            .statuses
            .update_row(old_id, |status| (status.successors, status.is_repair) = (successors, status.is_broken));
    }
}

/// Whether a draining chain has no request left that could still complete.
/// One that cannot start to reload, for lack of shards or memory, is awaited no longer than an absent stage.
fn is_drain_complete(now: Duration, diagnosis: &Diagnosis) -> bool {
    let is_reloading = diagnosis.is_fetched && diagnosis.waiting_nodes.is_empty();
    let is_overdue = !is_reloading && diagnosis.interruption_time.is_some_and(|time| now >= time + MAX_GRACE);
    // No spare takes over a drain, so young answers are awaited like old ones.
    let cost = RepairCost {
        is_costly: diagnosis.answer_age.is_some() && diagnosis.refusals.is_empty(),
        ..RepairCost::default()
    };
    let is_awaited = match diagnosis.is_faulty() {
        true => compute_repair_time(diagnosis, cost).is_some_and(|deadline| now < deadline),
        // A leader that has itself restarted does not know of the answers.
        false => !is_overdue,
    };
    !diagnosis.has_requests || diagnosis.is_interrupted && !is_awaited
}

/// The value of `Diagnosis::early_answer_cutoff` for a chain that drained from `drain_time` until `reactivation_time`.
pub(crate) fn compute_early_answer_cutoff(drain_time: Duration, reactivation_time: Duration) -> Option<Duration> {
    // A follower sees the two commits with different delays.
    let min_duration = REACTIVATION_DELAY - Duration::from_secs(5);
    (reactivation_time >= drain_time + min_duration).then(|| (drain_time + reactivation_time) / 2)
}

/// Whether a linked chain runs an answer that precedes its reactivation, if it had one.
fn has_early_answer(diagnosis: &Diagnosis) -> bool {
    let is_early = |start_time| diagnosis.early_answer_cutoff.is_none_or(|time| start_time < time);
    diagnosis.is_linked && diagnosis.has_requests && diagnosis.answer_start_time.is_some_and(is_early)
}

/// Whether the draining `chain` has the served workload, no chain of the newest plan is active, and only pending chains share its nodes.
fn can_reactivate(state: &State, id: ChainId, chain: &Chain) -> bool {
    let others = state.list_chains().filter(|(other, _, status)| *other != id && status.phase != ChainPhase::Pending);
    state.get_served_workload().is_some_and(|served| is_chain_for(chain, served))
        && list_target_chains(state).all(|(_, _, status)| status.phase == ChainPhase::Pending)
        && list_overlapping_chains(state, chain, &Vec::from_iter(others.map(|(id, _, _)| id))).is_empty()
}

/// The nodes on which a pending chain needs nothing more than an older chain's memory.
fn list_waiting_nodes(state: &State, diagnoses: &Diagnoses) -> BTreeSet<NodeId> {
    let pending = state.statuses.iter_rows().filter(|(_, status)| status.phase == ChainPhase::Pending);
    let fetched = pending.filter_map(|(id, _)| diagnoses.get_diagnosis(&id)).filter(|diagnosis| diagnosis.is_fetched);
    fetched.flat_map(|diagnosis| &diagnosis.waiting_nodes).copied().collect()
}

/// Streams that are still open when a drain times out end with an error.
pub(super) fn advance_chains(step: &mut Step, diagnoses: &Diagnoses) {
    let (now, state) = (step.now, &mut step.draft);
    let previous = state.clone();
    let list_phase = |phase| {
        let chains = previous.list_chains().filter(move |(_, _, status)| status.phase == phase);
        chains.filter_map(|(id, chain, _)| Some((id, chain, diagnoses.get_diagnosis(&id)?)))
    };
    for (id, _, diagnosis) in list_phase(ChainPhase::Active) {
        state.statuses.update_row(id, |status| {
            status.is_broken = diagnosis.is_interrupted || status.is_broken && !diagnosis.is_linked;
        });
    }
    let waiting_nodes = list_waiting_nodes(&previous, diagnoses);
    let has_serving_chain =
        previous.statuses.iter_rows().any(|(_, status)| status.phase == ChainPhase::Active && !status.is_broken);
    let fetched_time = list_phase(ChainPhase::Pending).map(|(_, _, diagnosis)| diagnosis.fetched_time).max();
    for (id, chain, diagnosis) in list_phase(ChainPhase::Draining) {
        let is_memory_needed = chain.stages.iter().any(|stage| waiting_nodes.contains(&stage.node));
        let drain_time = now - diagnosis.phase_time;
        let is_overdue = match is_memory_needed && !has_serving_chain {
            true => drain_time >= BLOCKING_DRAIN_TIMEOUT,
            false => drain_time >= DRAIN_TIMEOUT && diagnosis.answer_start_time.is_none(),
        };
        // A reactivated chain drains again during an outage, or while a new leader lacks its reports.
        let is_reactivation_due = drain_time >= REACTIVATION_DELAY || diagnosis.early_answer_cutoff.is_some();
        let has_long_answer = is_memory_needed && is_reactivation_due && has_early_answer(diagnosis);
        let lacks_successor = diagnosis.is_linked
            && now >= fetched_time.unwrap_or_default().max(diagnosis.phase_time) + FETCH_REACTIVATION_DELAY;
        if is_drain_complete(now, diagnosis) || is_overdue {
            state.remove_chain(&id);
        } else if (has_long_answer || lacks_successor) && can_reactivate(&previous, id, chain) {
            tracing::info!(
                "a draining chain of plan {} takes requests again, since its successor cannot load yet",
                id.epoch
            );
            state.statuses.update_row(id, |status| status.phase = ChainPhase::Active);
            supersede_chain(state, id, &Vec::from_iter(list_target_chains(&previous).map(|(id, _, _)| id)));
        }
    }
    for (id, chain, diagnosis) in list_phase(ChainPhase::Pending) {
        if let Some(reason) = find_abort_reason(state, id, chain, diagnosis) {
            tracing::info!("aborting a chain of plan {}: {reason}", id.epoch);
            remove_pending_chain(state, id, &[]);
        } else if diagnosis.is_linked && diagnosis.is_fetched {
            state.statuses.update_row(id, |status| (status.phase, status.is_broken) = (ChainPhase::Active, false));
            if id.epoch > state.header.active_epoch {
                tracing::info!("activating plan {}", id.epoch);
                state.header.active_epoch = id.epoch;
            }
        }
    }
    update_served_workload(state, diagnoses);
    retire_superseded_chains(state, diagnoses);
}

/// A pending chain counts as broken, so that no request or command waits for it, while it is fetching and a shard has no
/// source, or it is faulty and the planner's `error` prevents its repair.
pub(super) fn mark_unloadable_chains(state: &mut State, diagnoses: &Diagnoses, error: Option<&PlacementError>) {
    let lacks_source = matches!(error, Some(PlacementError::NoSource { .. }));
    let is_unloadable =
        |diagnosis: &Diagnosis| lacks_source && !diagnosis.is_fetched || error.is_some() && diagnosis.is_faulty();
    for (id, _) in state.statuses.clone().iter_rows().filter(|(_, status)| status.phase == ChainPhase::Pending) {
        state
            .statuses
            .update_row(id, |status| status.is_broken = diagnoses.get_diagnosis(&id).is_some_and(is_unloadable));
    }
}

fn find_abort_reason(state: &State, id: ChainId, chain: &Chain, diagnosis: &Diagnosis) -> Option<&'static str> {
    let mut predecessors = state.statuses.iter_rows().filter(|(_, status)| status.successors.contains(&id)).peekable();
    let is_repair = state.statuses.get_row(&id).is_some_and(|status| status.is_repair);
    if !state.iter_current_workloads().any(|workload| is_chain_for(chain, workload)) {
        Some("the model changed")
    } else if predecessors.peek().is_none() {
        // With nothing to fall back to, a faulty pending chain stays as the base of its own repair.
        None
    } else if diagnosis.is_faulty() {
        Some("a node refused, stalled or failed")
    } else {
        let can_stay =
            |status: &ChainStatus| !status.is_broken && status.successors.iter().all(|other| other.epoch == id.epoch);
        let was_broken =
            state.statuses.iter_rows().any(|(_, status)| status.is_repair && status.successors.contains(&id));
        let has_recovered = is_repair && was_broken && predecessors.all(|(_, status)| can_stay(status));
        (has_recovered && !diagnosis.is_linked).then_some("the broken chain recovered")
    }
}

/// Removes the chain `id`, and gives its predecessors `successors` in its place.
pub(super) fn remove_pending_chain(state: &mut State, id: ChainId, successors: &[ChainId]) {
    state.remove_chain(&id);
    for (predecessor, _) in state.statuses.clone().iter_rows().filter(|(_, status)| status.successors.contains(&id)) {
        state.statuses.update_row(predecessor, |status| {
            status.successors.retain(|successor| *successor != id);
            status.successors.extend(successors);
        });
    }
}

/// Requests are tokenized for one model, so the first active chain of a new one retires all chains of the old one.
fn update_served_workload(state: &mut State, diagnoses: &Diagnoses) {
    let Some(requested) = state.get_requested_workload().cloned() else { return };
    let active_chains = state.list_chains().filter(|(_, _, status)| status.phase == ChainPhase::Active);
    let (current, outdated): (Vec<_>, Vec<_>) = active_chains
        .map(|(id, chain, _)| (id, is_chain_for(chain, &requested)))
        .partition(|(_, is_current)| *is_current);
    if !current.is_empty() {
        state.serve_requested_selection();
        for (id, _) in outdated {
            retire_chain(state, id, diagnoses);
        }
    }
}

/// A superseded chain serves until its successors have activated, or until they need nothing more than its memory.
/// A broken one serves nobody, so it goes as soon as any chain needs nothing more than its memory.
/// A reactivated one holds that memory for its early answers in any case, so it serves until they have ended.
fn retire_superseded_chains(state: &mut State, diagnoses: &Diagnoses) {
    let previous = state.clone();
    let is_pending = |id: &ChainId| get_phase(&previous, id) == Some(ChainPhase::Pending);
    let waiting_nodes = list_waiting_nodes(&previous, diagnoses);
    for (id, chain, status) in previous.list_chains().filter(|(_, _, status)| !status.successors.is_empty()) {
        let is_reactivated = diagnoses.get_diagnosis(&id).is_some_and(|diagnosis| {
            let has_served_again =
                diagnosis.early_answer_cutoff.is_some() || diagnosis.phase == Some(ChainPhase::Draining);
            has_served_again && has_early_answer(diagnosis)
        });
        let is_memory_needed = !is_reactivated && chain.stages.iter().any(|stage| waiting_nodes.contains(&stage.node));
        let is_ready = |id: &ChainId| {
            status.is_broken || diagnoses.get_diagnosis(id).is_some_and(|diagnosis| diagnosis.is_fetched)
        };
        if status.successors.iter().all(|id| !is_pending(id) || is_memory_needed && is_ready(id)) {
            retire_chain(state, id, diagnoses);
        }
    }
}

/// A broken chain drains only if it has answers that no repair has ended, so that they get the usual wait.
fn retire_chain(state: &mut State, id: ChainId, diagnoses: &Diagnoses) {
    let has_answers = diagnoses
        .get_diagnosis(&id)
        .is_some_and(|diagnosis| diagnosis.answer_age.is_some() || diagnosis.has_unknown_answers);
    let is_lost = |status: &ChainStatus| status.is_broken && !has_answers || status.is_replaced_by_repair(state);
    if state.statuses.get_row(&id).is_some_and(|status| is_lost(status)) {
        state.remove_chain(&id);
    } else {
        state.statuses.update_row(id, |status| {
            (status.phase, status.is_broken, status.successors) = (ChainPhase::Draining, false, Vec::new());
        });
    }
}

fn get_phase(state: &State, id: &ChainId) -> Option<ChainPhase> {
    state.statuses.get_row(id).map(|status| status.phase)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{message::Outbox, simulation::build_workload};
    use layerpool_types::{Stage, StageMemory};

    /// Commits one chain on `nodes` in place of `replaced`.
    fn commit_chain(step: &mut Step, nodes: [u8; 2], replaced: &[ChainId]) -> ChainId {
        let build_stage = |(node, first_layer)| Stage {
            node: NodeId([node; 32]),
            first_layer,
            layer_count: 1,
            memory: StageMemory::default(),
        };
        let added = vec![ChainLayout { slot_count: 1, stages: nodes.into_iter().zip(0..).map(build_stage).collect() }];
        let replacement = Replacement {
            replaced: replaced.to_vec(),
            added,
            required_disk_bytes: Arc::default(),
            reason: String::new(),
        };
        commit_plan(step, &build_workload(0), vec![replacement], &Hops::default());
        step.draft.chains.iter_rows().next_back().unwrap().0
    }

    #[test]
    fn broken_chain_drains_if_its_answers_are_unknown() {
        for (has_unknown_answers, expected) in [(false, None), (true, Some(ChainPhase::Draining))] {
            let (members, outbox) = (&Arc::default(), &mut Outbox::default());
            let mut step =
                Step { now: Duration::ZERO, clock_ms: 0, unix_seconds: 0, members, draft: State::default(), outbox };
            let id = commit_chain(&mut step, [0, 1], &[]);
            step.draft.statuses.update_row(id, |status| (status.phase, status.is_broken) = (ChainPhase::Active, true));
            let mut diagnoses = Diagnoses::default();
            diagnoses.0.entry(id).or_default().has_unknown_answers = has_unknown_answers;
            retire_chain(&mut step.draft, id, &diagnoses);
            assert_eq!(get_phase(&step.draft, &id), expected);
        }
    }

    #[test]
    fn abort_does_not_revive_a_chain_whose_node_was_given_away() {
        let (members, outbox) = (&Arc::default(), &mut Outbox::default());
        let mut step =
            Step { now: Duration::ZERO, clock_ms: 0, unix_seconds: 0, members, draft: State::default(), outbox };
        let list_targets = |step: &Step| list_target_chains(&step.draft).map(|(id, _, _)| id).collect::<Vec<_>>();
        let old = commit_chain(&mut step, [0, 1], &[]);
        step.draft.statuses.update_row(old, |status| status.phase = ChainPhase::Active);
        let repair = commit_chain(&mut step, [2, 1], &[old]);
        let other = commit_chain(&mut step, [0, 3], &[]);
        remove_pending_chain(&mut step.draft, repair, &[]);
        assert_eq!(list_targets(&step), [other]);
        remove_pending_chain(&mut step.draft, other, &[]);
        assert_eq!(list_targets(&step), [old]);
    }
}
