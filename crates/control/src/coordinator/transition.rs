//! Moves the chains in service through their `ChainState`s.
//!
//! | From | To | When |
//! | --- | --- | --- |
//! | `Pending` | `Active` | It has linked |
//! | `Active`, `Outgoing` | `Replaced` | It is broken, and a plan replaces it (`succession.rs`) |
//! | `Replaced` | `Active` | It has linked again |
//! | `Active` | `Outgoing` | Its successor needs its memory, and can continue only the streams of newer plans |
//! | `Active`, `Outgoing` | `Draining` | Its successors serve, or need its memory and can continue no stream |
//! | `Draining` | `Outgoing` | Its streams keep new requests waiting |
//! | `Draining` | `Active` | No pending chain is ready for its memory, one waits for an added model, or its streams need a standby first |
//! | A standby | `Draining` | The streams of a draining chain need it (`drain_takeover.rs`) |
//! | Any | Removed | It is aborted or drained, or its streams move or have failed |

use super::{
    Step,
    drain_takeover::is_overdue,
    grace::{RepairCost, compute_remaining_grace},
    succession::{hand_over_chain, list_overlapping_chains, list_target_chains, remove_pending_chain, supersede_chain},
    timer::Timer,
    verdict::{Verdict, Verdicts},
};
use crate::{
    ListingView, SlowdownState,
    chain_status::{ChainState, ChainStatus},
    state::State,
    view::is_chain_for,
};
use layerpool_planner::PlacementError;
use layerpool_types::{Chain, ChainId, ChainPhase, NodeId, StreamSummary};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// A chain with its status at the start of one pass.
struct Subject<'a> {
    id: ChainId,
    chain: Arc<Chain>,
    status: Arc<ChainStatus>,
    verdict: &'a Verdict,
}

impl Subject<'_> {
    /// The streams of a linked chain, whose first stage has them all.
    fn find_streams(&self) -> Option<StreamSummary> {
        self.verdict.observation.streams.filter(|_| self.verdict.observation.is_linked)
    }

    fn awaits_any_node(&self, nodes: &BTreeSet<NodeId>) -> bool {
        self.chain
            .stages
            .iter()
            .any(|stage| nodes.contains(&stage.node) && !self.verdict.observation.is_loaded(&stage.node))
    }

    fn holds_any_node(&self, nodes: &BTreeSet<NodeId>) -> bool {
        self.chain.stages.iter().any(|stage| nodes.contains(&stage.node))
    }
}

fn list_subjects<'a>(
    state: &State,
    verdicts: &'a Verdicts,
    is_included: impl Fn(&ChainStatus) -> bool,
) -> Vec<Subject<'a>> {
    let chains = state.list_chains().filter(|(_, _, status)| is_included(status));
    let subjects = chains.filter_map(|(id, chain, status)| {
        Some(Subject { id, chain: chain.clone(), status: status.clone(), verdict: verdicts.get_verdict(&id)? })
    });
    subjects.collect()
}

/// On `blocked_nodes`, the chain of an added model still finishes its requests.
pub(super) fn advance_chains(
    step: &mut Step,
    verdicts: &Verdicts,
    blocked_nodes: &BTreeSet<NodeId>,
    raises_stream_epochs: bool,
) {
    let recovered_ids = record_outages(step, verdicts);
    record_stream_epochs(&mut step.draft, verdicts, raises_stream_epochs);
    for subject in list_subjects(&step.draft, verdicts, ChainStatus::is_pending) {
        advance_pending_chain(&mut step.draft, &subject, &recovered_ids);
    }
    update_served_workload(step, verdicts);
    let waiting_nodes = list_waiting_nodes(&step.draft, verdicts, blocked_nodes);
    for subject in list_subjects(&step.draft, verdicts, |status| !status.is_target()) {
        let is_memory_needed = subject.holds_any_node(&waiting_nodes);
        match subject.status.state {
            ChainState::Draining { start_ms, is_final } => {
                advance_drain(step, verdicts, &subject, (start_ms, is_final), is_memory_needed, blocked_nodes);
            }
            _ => advance_superseded_chain(step, verdicts, &subject, is_memory_needed),
        }
    }
    update_served_workload(step, verdicts);
}

/// Returns the replaced chains that have linked again.
fn record_outages(step: &mut Step, verdicts: &Verdicts) -> Vec<ChainId> {
    let mut recovered_ids = Vec::new();
    for Subject { id, verdict, .. } in list_subjects(&step.draft, verdicts, |status| !status.is_pending()) {
        step.draft.statuses.update_row(id, |status| {
            verdict.record_outage(&mut status.outage_start_ms, step.clock_ms);
            if verdict.observation.is_linked && status.state == ChainState::Replaced {
                status.state = ChainState::Active;
                recovered_ids.push(id);
            }
        });
    }
    recovered_ids
}

/// Rounds down to a plan that has listed standbys for the chain, so that few streams cause a commit.
fn record_stream_epochs(state: &mut State, verdicts: &Verdicts, may_raise: bool) {
    let mut epochs = BTreeMap::new();
    for ((id, epoch), _) in state.listings.iter_rows() {
        if let Some(streams) = verdicts.get_verdict(&id).and_then(|verdict| verdict.observation.streams) {
            let min_epoch = epochs.entry(id).or_insert(id.epoch);
            *min_epoch = if epoch <= streams.oldest_epoch { epoch } else { *min_epoch };
        }
    }
    for (id, epoch) in epochs {
        let is_outdated = |committed: u64| epoch < committed || may_raise && epoch > committed;
        if state
            .statuses
            .get_row(&id)
            .is_some_and(|status| !status.is_pending() && is_outdated(status.min_stream_epoch))
        {
            state.statuses.update_row(id, |status| status.min_stream_epoch = epoch);
        }
    }
}

fn advance_pending_chain(state: &mut State, subject: &Subject, recovered_ids: &[ChainId]) {
    let observation = &subject.verdict.observation;
    if let Some(reason) = find_abort_reason(state, subject, recovered_ids) {
        tracing::info!("aborting a chain of plan {}: {reason}", subject.status.epoch);
        remove_pending_chain(state, subject.id, &[]);
    } else if observation.is_linked && observation.is_fetched() {
        state.statuses.update_row(subject.id, |status| status.state = ChainState::Active);
        activate_plan(state, subject.status.epoch);
    }
}

fn activate_plan(state: &mut State, epoch: u64) {
    if epoch > state.header.active_epoch {
        tracing::info!("activating plan {epoch}");
        state.header.active_epoch = epoch;
    }
}

fn find_abort_reason(state: &State, subject: &Subject, recovered_ids: &[ChainId]) -> Option<&'static str> {
    let predecessors =
        Vec::from_iter(state.statuses.iter_rows().filter(|(_, status)| status.successors.contains(&subject.id)));
    let stream_epoch = subject.status.find_waiting_epoch();
    if !state.iter_current_workloads().any(|workload| is_chain_for(&subject.chain, workload)) {
        Some("the model changed")
    } else if !predecessors.iter().any(|(id, _)| stream_epoch.is_none_or(|epoch| id.is_listed_by(epoch))) {
        // With nothing to fall back to, for its streams too, a faulty pending chain stays as the base of its own repair.
        None
    } else if subject.verdict.is_faulty() {
        Some("a node refused, stalled or failed")
    } else {
        let has_same_plan =
            |id: &ChainId| state.statuses.get_row(id).is_some_and(|other| other.epoch == subject.status.epoch);
        let can_stay = |status: &ChainStatus| status.is_serving() && status.successors.iter().all(has_same_plan);
        let has_recovered = subject.status.is_pending_repair()
            && predecessors.iter().any(|(id, _)| recovered_ids.contains(id))
            && predecessors.iter().all(|(_, status)| can_stay(status));
        (has_recovered && !subject.verdict.observation.is_linked).then_some("the broken chain recovered")
    }
}

/// A pending chain is blocked while it is fetching and a shard has no source, or it is faulty and the planner's `error`
/// prevents its repair.
pub(super) fn mark_blocked_chains(state: &mut State, verdicts: &Verdicts, error: Option<&PlacementError>) {
    let lacks_source = matches!(error, Some(PlacementError::NoSource { .. }));
    for Subject { id, verdict, .. } in list_subjects(state, verdicts, ChainStatus::is_pending) {
        state.statuses.update_row(id, |status| {
            if let ChainState::Pending { is_blocked, .. } = &mut status.state {
                *is_blocked =
                    lacks_source && !verdict.observation.is_fetched() || error.is_some() && verdict.is_faulty();
            }
        });
    }
}

/// Requests are tokenized for one model, so the first active chain of a new one retires all chains of the old one.
/// So does a pending chain of another context once streams wait for it, since a withdrawal of the change would end those.
fn update_served_workload(step: &mut Step, verdicts: &Verdicts) {
    let Some(requested) = step.draft.get_requested_workload().cloned() else { return };
    let active = list_subjects(&step.draft, verdicts, |status| status.get_phase() == ChainPhase::Active);
    let (current, outdated): (Vec<_>, Vec<_>) =
        active.iter().partition(|subject| is_chain_for(&subject.chain, &requested));
    let has_moved_streams = step.draft.list_chains().any(|(_, chain, status)| {
        status.find_waiting_epoch().is_some()
            && is_chain_for(chain, &requested)
            && step
                .draft
                .get_served_workload()
                .is_some_and(|served| served.model == chain.model && !is_chain_for(chain, served))
    });
    if !current.is_empty() || has_moved_streams {
        step.draft.serve_requested_selection();
        outdated.into_iter().for_each(|subject| retire_chain(step, subject, false));
    }
}

/// The nodes on which a pending chain needs nothing more than an older chain's memory.
fn list_waiting_nodes(state: &State, verdicts: &Verdicts, blocked_nodes: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let pending = list_subjects(state, verdicts, ChainStatus::is_pending).into_iter();
    let fetched = pending.map(|subject| &subject.verdict.observation).filter(|observation| observation.is_fetched());
    fetched
        .filter(|observation| !blocked_nodes.iter().any(|node| observation.is_waiting(node)))
        .flat_map(|observation| observation.nodes.iter().filter(|node| observation.is_waiting(node)))
        .copied()
        .collect()
}

/// A superseded chain serves until its successors have activated, or until they need nothing more than its memory.
/// A broken one serves nobody, so it goes as soon as any chain needs nothing more than its memory.
fn advance_superseded_chain(step: &mut Step, verdicts: &Verdicts, subject: &Subject, is_memory_needed: bool) {
    let is_pending = |id: &&ChainId| step.draft.statuses.get_row(id).is_some_and(|status| status.is_pending());
    let pending_ids = Vec::from_iter(subject.status.successors.iter().filter(is_pending));
    let is_fetched = |id: &&ChainId| verdicts.get_verdict(id).is_some_and(|verdict| verdict.observation.is_fetched());
    if pending_ids.is_empty() || is_memory_needed && subject.status.state == ChainState::Replaced {
        return retire_chain(step, subject, false);
    } else if !is_memory_needed || !subject.status.is_broken() && !pending_ids.iter().all(is_fetched) {
        return;
    }
    if subject.status.state == (ChainState::Outgoing { is_reactivated: true }) {
        activate_other_context(&mut step.draft, subject);
    }
    let (continuation, streams) = (find_continuation(&step.draft, subject), subject.find_streams());
    if continuation.is_some_and(|id| can_move_streams(&step.draft, subject, id)) {
        hand_over_chain(&mut step.draft, subject.id, subject.verdict.stream_epoch, continuation.as_slice());
    } else if subject.status.is_broken() && subject.verdict.stream_epoch.is_some() {
        // The planner first gets its chance to abort the change for a standby.
        let has_no_standby =
            subject.verdict.fault_time.is_none_or(|time| step.now >= time + Timer::StandbyDecisionTimeout);
        if has_no_standby && has_lost_streams(step, verdicts, subject) {
            hand_over_chain(&mut step.draft, subject.id, subject.verdict.stream_epoch, continuation.as_slice());
        }
    } else if !matches!(subject.status.state, ChainState::Outgoing { .. }) {
        match continuation.filter(|_| streams.is_some_and(|streams| streams.has_streams)) {
            Some(id) => make_outgoing(&mut step.draft, subject, Some(id)),
            None => retire_chain(step, subject, false),
        }
    } else if continuation.is_some() {
        // A fault or a later command may have given it another successor.
        make_outgoing(&mut step.draft, subject, continuation);
    } else if streams.is_some_and(|streams| !streams.has_early_stream) {
        retire_chain(step, subject, subject.status.state == ChainState::Outgoing { is_reactivated: true });
    }
}

/// Streams that are still open when a drain times out end with an error.
fn advance_drain(
    step: &mut Step,
    verdicts: &Verdicts,
    subject: &Subject,
    (start_ms, is_final): (u64, bool),
    is_memory_needed: bool,
    blocked_nodes: &BTreeSet<NodeId>,
) {
    let drain_age = step.get_age(start_ms);
    let has_lasted = |timer: Timer| drain_age >= timer.get_duration();
    let has_serving_chain = step.draft.statuses.iter_rows().any(|(_, status)| status.is_serving());
    let awaits_memory = verdicts.reclamations.waiting_chain_ids.contains(&subject.id)
        && !(is_memory_needed && step.draft.statuses.iter_rows().any(|(_, status)| status.is_pending_repair()));
    let pending_continuation = find_continuation(&step.draft, subject);
    let continuation = pending_continuation.filter(|_| is_memory_needed);
    if has_drain_ended(step, subject.verdict, start_ms, is_memory_needed && !has_serving_chain)
        || has_lost_streams(step, verdicts, subject) && !awaits_memory
        || continuation
            .or(find_urgent_successor(step, verdicts, subject))
            .is_some_and(|id| can_move_streams(&step.draft, subject, id))
    {
        let successors = pending_continuation.as_slice();
        return hand_over_chain(&mut step.draft, subject.id, subject.verdict.stream_epoch, successors);
    } else if !can_reactivate(&step.draft, subject) {
        return;
    }
    let pending = list_subjects(&step.draft, verdicts, ChainStatus::is_pending);
    if !subject.verdict.observation.is_linked {
        // As an active chain, it gets its standby before the planned change continues.
        if subject.verdict.is_faulty() && has_standby(&step.draft, subject) {
            step.draft.statuses.update_row(subject.id, |status| {
                (status.state, status.successors) =
                    (ChainState::Active, pending.iter().map(|other| other.id).collect());
            });
        }
        return;
    }
    let blocks_requests = subject.find_streams().is_some_and(|streams| match continuation {
        Some(_) => streams.has_streams,
        None => is_memory_needed && streams.has_early_stream && !is_final && has_lasted(Timer::ReactivationDelay),
    });
    let lacks_successor = has_lasted(Timer::FetchReactivationDelay)
        && pending.iter().all(|other| step.now >= other.verdict.fetched_time + Timer::FetchReactivationDelay);
    let awaits_added_model = !is_memory_needed && pending.iter().any(|other| other.awaits_any_node(blocked_nodes));
    if blocks_requests || lacks_successor || awaits_added_model {
        let epoch = subject.status.epoch;
        tracing::info!("a draining chain of plan {epoch} takes requests again, since its successor cannot load yet");
        step.draft.statuses.update_row(subject.id, |status| status.state = ChainState::Active);
        supersede_chain(&mut step.draft, subject.id, &Vec::from_iter(pending.iter().map(|other| other.id)));
    }
    if blocks_requests {
        make_outgoing(&mut step.draft, subject, continuation);
    }
}

/// Whether a drain that began at `start_ms` has no request left, or has timed out. One that `is_blocking` keeps others waiting.
pub(super) fn has_drain_ended(step: &Step, verdict: &Verdict, start_ms: u64, is_blocking: bool) -> bool {
    let has_lasted = |timer: Timer| step.get_age(start_ms) >= timer.get_duration();
    let is_overdue = match is_blocking {
        true => has_lasted(Timer::BlockingDrainTimeout),
        false => has_lasted(Timer::DrainTimeout) && verdict.stream_epoch.is_none(),
    };
    !verdict.observation.has_requests && !verdict.has_arrivals() || is_overdue
}

/// The oldest pending chain that needs nodes of `subject` and can continue streams of its model.
fn find_continuation(state: &State, subject: &Subject) -> Option<ChainId> {
    let chains = state.list_chains();
    let pending =
        chains.filter(|(id, _, status)| status.is_pending() && state.find_move_epoch(&subject.chain, id).is_some());
    list_overlapping_chains(state, &subject.chain, &Vec::from_iter(pending.map(|(id, _, _)| id))).first().copied()
}

/// Lets the new requests of a reactivated chain belong to the plan of its successor with another context, so that they
/// can move there. A drain is tried first, because it leaves the change revocable until the new chain serves.
fn activate_other_context(state: &mut State, subject: &Subject) {
    let successors = state.list_chains().filter(|(id, chain, status)| {
        subject.status.successors.contains(id)
            && status.is_pending()
            && chain.model == subject.chain.model
            && !chain.can_exchange_streams(&subject.chain)
    });
    if let Some(epoch) = successors.map(|(_, _, status)| status.epoch).max() {
        activate_plan(state, epoch);
    }
}

/// The serving successor of a chain whose streams should not finish on it: it has a slow stage, or a standby needs its memory.
/// Once an owner's wait is overdue, any serving chain of their plan counts.
fn find_urgent_successor(step: &Step, verdicts: &Verdicts, subject: &Subject) -> Option<ChainId> {
    let state = &step.draft;
    if is_overdue(step, &subject.chain, &subject.status, subject.verdict) {
        let serving = list_target_chains(state).filter(|(_, _, status)| status.is_serving());
        return serving.map(|(id, ..)| id).find(|id| can_move_streams(state, subject, *id));
    }
    let has_slow_stage = state.summary.get_row(&())?.slowdowns.iter().any(|(node, slowdown)| {
        slowdown.state == SlowdownState::Confirmed && subject.verdict.observation.nodes.contains(node)
    });
    if !has_slow_stage && !subject.holds_any_node(&verdicts.reclamations.full_nodes) {
        return None;
    }
    let mut successors = list_target_chains(state).filter(|(_, _, status)| status.predecessor == Some(subject.id));
    let successor =
        successors.find(|(_, chain, status)| status.is_serving() && chain.can_exchange_streams(&subject.chain));
    successor.map(|(id, _, _)| id)
}

/// Whether `continuation` is listed by the plan of every stream that `subject` has or may still admit.
fn can_move_streams(state: &State, subject: &Subject, continuation: ChainId) -> bool {
    let move_epoch = state.find_move_epoch(&subject.chain, &continuation);
    subject.verdict.observation.streams.zip(move_epoch).is_some_and(|(streams, epoch)| streams.oldest_epoch >= epoch)
}

/// With a `continuation`, new requests belong to a plan that lists it, so they do not prolong the change.
fn make_outgoing(state: &mut State, subject: &Subject, continuation: Option<ChainId>) {
    let is_reactivated =
        matches!(subject.status.state, ChainState::Draining { .. } | ChainState::Outgoing { is_reactivated: true });
    state.statuses.update_row(subject.id, |status| status.state = ChainState::Outgoing { is_reactivated });
    activate_plan(state, continuation.map_or(0, |id| id.epoch));
}

fn has_lost_streams(step: &Step, verdicts: &Verdicts, subject: &Subject) -> bool {
    let Subject { id, status, verdict, .. } = subject;
    // A paused or removed node gets no grace, during which the standby could be committed.
    let awaits_standby = verdict.fault_time.is_some_and(|time| step.now < time + Timer::StandbyCommitTimeout)
        && !verdict.refusals.is_empty()
        && has_standby(&step.draft, subject)
        && ends_streams(&step.draft, *id, verdict, &[]);
    !awaits_standby
        && is_outage_final(step, status, verdict, || {
            // The chain may recover before another has fetched its shards.
            let pending = list_subjects(&step.draft, verdicts, ChainStatus::is_pending).into_iter();
            let fetching_ids =
                Vec::from_iter(pending.filter(|other| !other.verdict.observation.is_fetched()).map(|other| other.id));
            ends_streams(&step.draft, *id, verdict, &fetching_ids)
        })
}

/// Whether an interrupted chain that gets no repair has no stream that could still complete on it.
/// One that cannot start to reload, for lack of shards or memory, is awaited no longer than an absent stage.
pub(super) fn is_outage_final(
    step: &Step,
    status: &ChainStatus,
    verdict: &Verdict,
    ends_streams: impl FnOnce() -> bool,
) -> bool {
    let observation = &verdict.observation;
    let Some(start_ms) = status.outage_start_ms.filter(|_| observation.is_interrupted) else { return false };
    if verdict.is_faulty() {
        let cost = RepairCost { ends_streams: ends_streams(), ..RepairCost::default() };
        return compute_remaining_grace(step, status, verdict, cost).is_zero();
    }
    let is_reloading = observation.is_fetched() && !observation.has_waiting_node();
    !is_reloading && step.get_age(start_ms) >= Timer::MaxGrace.get_duration()
}

/// Whether the chain `id` has a stream whose plan lists no other chain that serves or loads, apart from `excluded_ids`.
pub(super) fn ends_streams(state: &State, id: ChainId, verdict: &Verdict, excluded_ids: &[ChainId]) -> bool {
    let Some((chain, epoch)) = state.chains.get_row(&id).zip(verdict.stream_epoch) else { return false };
    !list_target_chains(state).any(|(other_id, other, status)| {
        let is_other = other_id != id && !excluded_ids.contains(&other_id);
        is_other && other.epoch <= epoch && other.can_exchange_streams(chain) && !status.is_broken()
    })
}

/// Whether the plan of the streams of `subject` lists a standby, or a former chain, without its silent and refusing nodes.
fn has_standby(state: &State, Subject { id, chain, verdict, .. }: &Subject) -> bool {
    let is_lost = |node| verdict.observation.silent_nodes.contains(&node) || verdict.refusals.contains_key(&node);
    let list_standbys = |listing: ListingView| match listing.chain_id == *id {
        true => listing.list_standbys(),
        false if listing.is_current() || !listing.chain.can_exchange_streams(chain) => Vec::new(),
        false => Vec::from_iter(listing.list_chains().into_iter().filter(|other| !state.is_in_service(other))),
    };
    state.iter_open_listings().flat_map(list_standbys).any(|standby| {
        Some(standby.epoch) <= verdict.stream_epoch && !standby.stages.iter().any(|stage| is_lost(stage.node))
    })
}

/// Whether a draining chain can take requests again while its successor waits.
pub(super) fn can_reactivate_any_chain(state: &State, verdicts: &Verdicts) -> bool {
    let draining = list_subjects(state, verdicts, |status| status.get_phase() == ChainPhase::Draining);
    draining.iter().any(|subject| subject.verdict.observation.is_linked && can_reactivate(state, subject))
}

/// Whether a draining chain has the served workload, no chain of the newest plan is active, and only pending chains
/// share its nodes, or draining ones that run beside it.
fn can_reactivate(state: &State, Subject { id, chain, verdict, .. }: &Subject) -> bool {
    let runs_beside = |status: &ChainStatus| {
        verdict.observation.is_linked && status.get_phase() == ChainPhase::Draining && status.outage_start_ms.is_none()
    };
    let others =
        state.list_chains().filter(|(other, _, status)| other != id && !status.is_pending() && !runs_beside(status));
    state.get_served_workload().is_some_and(|served| is_chain_for(chain, served))
        && list_target_chains(state).all(|(_, _, status)| status.is_pending())
        && list_overlapping_chains(state, chain, &Vec::from_iter(others.map(|(id, _, _)| id))).is_empty()
}

/// A broken chain drains only if it has streams that no repair has taken, so that they get the usual wait.
fn retire_chain(step: &mut Step, Subject { id, status, verdict, .. }: &Subject, is_final: bool) {
    if status.state == ChainState::Replaced || status.is_broken() && verdict.stream_epoch.is_none() {
        return hand_over_chain(&mut step.draft, *id, verdict.stream_epoch, &status.successors);
    }
    step.draft.statuses.update_row(*id, |status| {
        (status.state, status.successors) = (ChainState::Draining { start_ms: step.clock_ms, is_final }, Vec::new());
    });
}
