//! Moves the chains in service through their `ChainState`s, of which ARCHITECTURE.md has a diagram.
//!
//! `reconcile_chain` decides without changing anything, and `apply_transition` carries out its result.

use super::{
    Step,
    chain_health::{ChainHealth, ChainMonitor},
    grace::{RepairCost, compute_remaining_grace},
    standby::is_overdue,
    succession::{hand_over_chain, list_overlapping_chains, remove_pending_chain, supersede_chain},
    timer::Timer,
};
use crate::{
    SlowdownState,
    chain_status::{ChainState, ChainStatus},
    deployment::Placement,
};
use layerpool_planner::PlacementError;
use layerpool_types::{Chain, ChainId, ChainPhase, NodeId, StreamSummary};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Debug)]
enum Transition {
    Activate,
    Abort(&'static str),
    /// New requests belong to this plan, which lists a pending successor with another context.
    ActivatePlan(u64),
    /// With a continuation, new requests belong to a plan that lists it, so they do not prolong the change.
    MakeOutgoing {
        continuation: Option<ChainId>,
    },
    Drain {
        is_final: bool,
    },
    Reactivate,
    /// The chain's streams wait for these pending chains.
    Remove {
        successors: Vec<ChainId>,
    },
}

/// A chain with everything that its next transition depends on.
struct Subject<'a> {
    id: ChainId,
    chain: &'a Arc<Chain>,
    status: &'a ChainStatus,
    health: &'a ChainHealth,
    step: &'a Step<'a>,
    chain_monitor: &'a ChainMonitor,
}

/// Records each chain's outage and oldest stream. Returns the replaced chains that have linked again.
pub(super) fn record_observations(
    step: &mut Step,
    chain_monitor: &ChainMonitor,
    raises_stream_epochs: bool,
) -> Vec<ChainId> {
    // The epochs are rounded down to a plan that has listed standbys for the chain, so that few streams cause a commit.
    let mut min_epochs = BTreeMap::new();
    for ((id, epoch), _) in step.deployment.standby_sets.iter_rows() {
        if let Some(streams) = chain_monitor.get_health(&id).and_then(|health| health.observation.streams) {
            let min_epoch = min_epochs.entry(id).or_insert(id.epoch);
            *min_epoch = if epoch <= streams.oldest_epoch { epoch } else { *min_epoch };
        }
    }
    let mut recovered_ids = Vec::new();
    for (id, ChainHealth { observation, .. }) in chain_monitor.iter_chains().filter(|(_, health)| !health.is_pending())
    {
        step.deployment.statuses.update_row(id, |status| {
            if observation.is_interrupted {
                status.outage_start_ms.get_or_insert(step.clock_ms);
            } else if observation.is_linked {
                status.outage_start_ms = None;
            }
            if observation.is_linked && status.state == ChainState::Replaced {
                status.state = ChainState::Active;
                recovered_ids.push(id);
            }
            let min_epoch =
                min_epochs.get(&id).filter(|epoch| raises_stream_epochs || **epoch < status.min_stream_epoch);
            status.min_stream_epoch = *min_epoch.unwrap_or(&status.min_stream_epoch);
        });
    }
    recovered_ids
}

/// Pending chains go first, since their activation retires others.
pub(super) fn reconcile_chains(step: &mut Step, chain_monitor: &ChainMonitor, recovered_ids: &[ChainId]) {
    let run_pass = |step: &mut Step, is_included: fn(&ChainStatus) -> bool| {
        let waiting_nodes = list_waiting_nodes(step, chain_monitor);
        for (id, _) in step.deployment.statuses.clone().iter_rows().filter(|(_, status)| is_included(status)) {
            let subject = Subject::new(step, chain_monitor, id);
            if let Some(transition) = subject.and_then(|subject| subject.reconcile_chain(&waiting_nodes, recovered_ids))
            {
                apply_transition(step, chain_monitor, id, transition);
            }
        }
        update_served_workload(step)
    };
    run_pass(step, ChainStatus::is_pending);
    if run_pass(step, |status| !status.is_pending()) {
        run_pass(step, |status| status.get_phase() == ChainPhase::Active);
    }
}

fn apply_transition(step: &mut Step, chain_monitor: &ChainMonitor, id: ChainId, transition: Transition) {
    let deployment = &mut step.deployment;
    let ChainStatus { state, epoch, .. } = **deployment.statuses.get_row(&id).expect("the chain is in service");
    let set_state = |placement: &mut Placement, state| placement.statuses.update_row(id, |status| status.state = state);
    let is_draining = matches!(state, ChainState::Draining { .. });
    let needs_pending = matches!(transition, Transition::Activate | Transition::Abort(_));
    assert_eq!(
        matches!(state, ChainState::Pending { .. }),
        needs_pending,
        "{transition:?} of {id} in the state {state:?}"
    );
    if is_draining && matches!(transition, Transition::Reactivate | Transition::MakeOutgoing { .. }) {
        tracing::info!("a draining chain of plan {epoch} takes requests again, since its successor cannot load yet");
        let pending_ids = Vec::from_iter(iter_pending_chains(deployment, chain_monitor).map(|(id, _)| id));
        set_state(deployment, ChainState::Active);
        supersede_chain(deployment, id, &pending_ids);
    }
    match transition {
        Transition::Activate => {
            set_state(deployment, ChainState::Active);
            activate_plan(deployment, epoch);
        }
        Transition::Abort(reason) => {
            tracing::info!("aborting a chain of plan {epoch}: {reason}");
            remove_pending_chain(deployment, id, &[]);
        }
        Transition::ActivatePlan(epoch) => activate_plan(deployment, epoch),
        Transition::MakeOutgoing { continuation } => {
            let is_reactivated = is_draining || state == ChainState::Outgoing { is_reactivated: true };
            set_state(deployment, ChainState::Outgoing { is_reactivated });
            activate_plan(deployment, continuation.map_or(0, |id| id.epoch));
        }
        Transition::Drain { is_final } => {
            assert!(!is_draining, "a second drain of {id} would reset its deadline");
            let state = ChainState::Draining { start_ms: step.clock_ms, is_final };
            deployment.statuses.update_row(id, |status| (status.state, status.successors) = (state, Vec::new()));
        }
        Transition::Reactivate => assert!(is_draining, "the chain {id} is reactivated in the state {state:?}"),
        Transition::Remove { successors } => {
            hand_over_chain(
                deployment,
                id,
                chain_monitor.get_health(&id).and_then(|health| health.stream_epoch),
                &successors,
            );
        }
    }
}

fn activate_plan(placement: &mut Placement, epoch: u64) {
    if epoch > placement.get_summary().active_epoch {
        tracing::info!("activating plan {epoch}");
        placement.update_summary(|summary| summary.active_epoch = epoch);
    }
}

/// Requests are tokenized for one workload, so the first active chain of the requested one makes it the served one. So does
/// a pending chain of another context once streams wait for it, since a withdrawal of the change would end those. Returns
/// whether the served workload has changed.
fn update_served_workload(step: &mut Step) -> bool {
    let deployment = &step.deployment;
    let is_serving = deployment.list_chains().any(|(_, chain, status)| {
        let has_other_context = || {
            deployment.served.as_ref().is_some_and(|served| served.model == chain.model) && !deployment.is_served(chain)
        };
        deployment.is_requested(chain)
            && (status.get_phase() == ChainPhase::Active
                || status.find_waiting_epoch().is_some() && has_other_context())
    });
    if !is_serving || !deployment.is_default() {
        return false;
    }
    step.next_state.serve_requested_selection();
    std::mem::replace(&mut step.deployment.served, step.deployment.requested.clone()) != step.deployment.served
}

/// Omits the chains that the current step has added.
fn iter_pending_chains<'a>(
    placement: &'a Placement,
    chain_monitor: &'a ChainMonitor,
) -> impl Iterator<Item = (ChainId, &'a ChainHealth)> {
    chain_monitor.iter_chains().filter(|(id, _)| placement.has_status(id, ChainStatus::is_pending))
}

/// The nodes on which a pending chain needs nothing more than the memory of an older chain of its deployment.
fn list_waiting_nodes(step: &Step, chain_monitor: &ChainMonitor) -> BTreeSet<NodeId> {
    let pending = iter_pending_chains(&step.deployment, chain_monitor).map(|(_, health)| &health.observation);
    pending
        .filter(|observation| {
            observation.is_fetched() && !step.iter_blocked_nodes().any(|node| observation.is_waiting(node))
        })
        .flat_map(|observation| observation.nodes.iter().filter(|node| observation.is_waiting(node)))
        .copied()
        .collect()
}

/// A pending chain is blocked while it is fetching and a shard has no source, or it is faulty and the planner's `error`
/// prevents its repair.
pub(super) fn mark_blocked_chains(
    placement: &mut Placement,
    chain_monitor: &ChainMonitor,
    error: Option<&PlacementError>,
) {
    let lacks_source = matches!(error, Some(PlacementError::NoSource { .. }));
    for (id, health) in chain_monitor.iter_chains() {
        placement.statuses.update_row(id, |status| {
            if let ChainState::Pending { is_blocked, .. } = &mut status.state {
                *is_blocked = lacks_source && !health.observation.is_fetched() || error.is_some() && health.is_faulty();
            }
        });
    }
}

/// Whether a chain of the current deployment serves, or drains and can take requests again.
pub(super) fn can_serve_requests(step: &Step, chain_monitor: &ChainMonitor) -> bool {
    step.deployment.has_any_status(ChainStatus::is_serving)
        || chain_monitor
            .iter_chains()
            .filter_map(|(id, _)| Subject::new(step, chain_monitor, id))
            .any(|each| each.can_reactivate())
}

/// Whether the chain `id` has a stream whose plan lists no other chain that serves or loads, apart from `excluded_ids`.
pub(super) fn ends_streams(placement: &Placement, id: ChainId, health: &ChainHealth, excluded_ids: &[ChainId]) -> bool {
    let Some((chain, epoch)) = placement.chains.get_row(&id).zip(health.stream_epoch) else { return false };
    !placement.list_target_chains().any(|(other_id, other, status)| {
        let is_other = other_id != id && !excluded_ids.contains(&other_id);
        is_other && other.epoch <= epoch && other.can_exchange_streams(chain) && !status.is_broken()
    })
}

impl<'a> Subject<'a> {
    fn new(step: &'a Step<'a>, chain_monitor: &'a ChainMonitor, id: ChainId) -> Option<Self> {
        let (chain, status) = step.deployment.find_chain(&id)?;
        Some(Self { id, chain, status, health: chain_monitor.get_health(&id)?, step, chain_monitor })
    }

    /// `waiting_nodes` is the result of `list_waiting_nodes`, and `recovered_ids` that of `record_observations`.
    fn reconcile_chain(&self, waiting_nodes: &BTreeSet<NodeId>, recovered_ids: &[ChainId]) -> Option<Transition> {
        let (observation, is_memory_needed) = (&self.health.observation, self.holds_any_node(waiting_nodes));
        match self.status.state {
            ChainState::Pending { .. } => (self.find_abort_reason(recovered_ids).map(Transition::Abort))
                .or((observation.is_linked && observation.is_fetched()).then_some(Transition::Activate)),
            ChainState::Draining { start_ms, is_final } => self.reconcile_drain(start_ms, is_final, is_memory_needed),
            _ if self.health.preemption.is_some() || !self.step.deployment.is_served(self.chain) => {
                Some(self.retire_chain(false))
            }
            _ if self.status.is_target() => None,
            _ => self.reconcile_superseded_chain(is_memory_needed),
        }
    }

    fn find_abort_reason(&self, recovered_ids: &[ChainId]) -> Option<&'static str> {
        let (deployment, stream_epoch) = (&self.step.deployment, self.status.find_waiting_epoch());
        let predecessors =
            Vec::from_iter(deployment.statuses.iter_rows().filter(|(_, status)| status.successors.contains(&self.id)));
        if !deployment.is_requested(self.chain) && !deployment.is_served(self.chain) {
            Some("the model changed")
        } else if self.health.preemption.is_some() {
            Some("a model of higher priority needs its memory or disk space")
        } else if !predecessors.iter().any(|(id, _)| stream_epoch.is_none_or(|epoch| id.is_listed_by(epoch))) {
            // With nothing to fall back to, for its streams too, a faulty pending chain stays as the base of its own repair.
            let holds_streams = |(id, other): (ChainId, &ChainHealth)| {
                deployment.has_status(&id, |status| status.get_phase() == ChainPhase::Draining)
                    && other.stream_epoch == stream_epoch
                    && other.observation.is_linked
                    && !other.is_faulty()
            };
            let has_recovered = self.status.is_pending_repair()
                && !predecessors.is_empty()
                && predecessors.iter().all(|(_, status)| status.is_serving())
                && self.chain_monitor.iter_chains().any(holds_streams);
            (has_recovered && !self.health.observation.is_linked).then_some("the draining chain recovered")
        } else if self.health.is_faulty() {
            Some("a node refused, stalled or failed")
        } else {
            let has_same_plan = |id: &ChainId| deployment.has_status(id, |other| other.epoch == self.status.epoch);
            let has_recovered = self.status.is_pending_repair()
                && predecessors.iter().any(|(id, _)| recovered_ids.contains(id))
                && predecessors
                    .iter()
                    .all(|(_, status)| status.is_serving() && status.successors.iter().all(has_same_plan));
            (has_recovered && !self.health.observation.is_linked).then_some("the broken chain recovered")
        }
    }

    /// A superseded chain serves until its successors have activated, or until they need nothing more than its memory.
    /// A broken one serves nobody, so it goes as soon as any chain needs nothing more than its memory.
    fn reconcile_superseded_chain(&self, is_memory_needed: bool) -> Option<Transition> {
        let (Self { status, health, step, .. }, deployment) = (self, &self.step.deployment);
        let pending_ids =
            Vec::from_iter(status.successors.iter().filter(|id| deployment.has_status(id, ChainStatus::is_pending)));
        if pending_ids.is_empty() || is_memory_needed && status.state == ChainState::Replaced {
            return Some(self.retire_chain(false));
        } else if !is_memory_needed
            || !status.is_broken() && !pending_ids.iter().all(|id| self.chain_monitor.is_fetched(id))
        {
            return None;
        }
        // A drain is tried before the plan of another context, because it leaves the change revocable.
        let is_reactivated = status.state == ChainState::Outgoing { is_reactivated: true };
        let successors = pending_ids.iter().filter_map(|id| deployment.find_chain(id));
        let other_contexts =
            successors.filter(|(other, _)| other.model == self.chain.model && !other.can_exchange_streams(self.chain));
        let other_epoch = other_contexts.map(|(_, other)| other.epoch).max().unwrap_or(0);
        let (continuation, streams) = (self.find_continuation(), self.find_streams());
        let removal = Transition::Remove { successors: Vec::from_iter(continuation) };
        if is_reactivated && other_epoch > deployment.get_summary().active_epoch {
            Some(Transition::ActivatePlan(other_epoch))
        } else if continuation.is_some_and(|id| self.can_move_streams(id)) {
            Some(removal)
        } else if status.is_broken() && health.stream_epoch.is_some() {
            // The planner first gets its chance to abort the change for a standby. A refusal gets no grace for that.
            let timeout =
                if health.refusals.is_empty() { Timer::StandbyDecisionTimeout } else { Timer::StandbyCommitTimeout };
            (health.fault_time.is_none_or(|time| step.now >= time + timeout) && self.has_lost_streams())
                .then_some(removal)
        } else if matches!(status.state, ChainState::Outgoing { .. }) && continuation.is_none() {
            streams.is_some_and(|streams| !streams.has_early_stream).then(|| self.retire_chain(is_reactivated))
        } else if status.state != ChainState::Active
            || continuation.is_some() && streams.is_some_and(|streams| streams.has_streams)
        {
            // A fault or a later command may have given an outgoing chain another successor.
            Some(Transition::MakeOutgoing { continuation })
        } else {
            Some(self.retire_chain(false))
        }
    }

    /// Streams that are still open when a drain times out end with an error.
    fn reconcile_drain(&self, start_ms: u64, is_final: bool, is_memory_needed: bool) -> Option<Transition> {
        let (Self { health, step, .. }, deployment) = (self, &self.step.deployment);
        let has_lasted = |timer: Timer| step.get_age(start_ms) >= timer.get_duration();
        let is_blocking =
            is_memory_needed && !deployment.has_any_status(ChainStatus::is_serving) || health.preemption.is_some();
        let has_timed_out = match is_blocking {
            true => has_lasted(Timer::BlockingDrainTimeout),
            false => has_lasted(Timer::DrainTimeout) && health.stream_epoch.is_none(),
        };
        let awaits_memory = self.chain_monitor.reclamations.waiting_chain_ids.contains(&self.id)
            && !(is_memory_needed && deployment.has_any_status(ChainStatus::is_pending_repair));
        let pending_continuation = self.find_continuation();
        let continuation = pending_continuation.filter(|_| is_memory_needed);
        if !health.observation.has_requests && !health.has_arrivals()
            || has_timed_out
            || self.has_lost_streams() && !awaits_memory
            || continuation.or(self.find_urgent_successor()).is_some_and(|id| self.can_move_streams(id))
        {
            return Some(Transition::Remove { successors: Vec::from_iter(pending_continuation) });
        } else if !self.can_reactivate() {
            return None;
        }
        let blocks_requests = self.find_streams().is_some_and(|streams| match continuation {
            Some(_) => streams.has_streams,
            None => is_memory_needed && streams.has_early_stream && !is_final && has_lasted(Timer::ReactivationDelay),
        });
        let pending = Vec::from_iter(iter_pending_chains(deployment, self.chain_monitor).map(|(_, other)| other));
        let lacks_successor = has_lasted(Timer::FetchReactivationDelay)
            && pending.iter().all(|other| step.now >= other.fetched_time + Timer::FetchReactivationDelay);
        let awaits_node =
            |other: &&ChainHealth, node| other.observation.nodes.contains(node) && !other.observation.is_loaded(node);
        let awaits_preemption = !is_memory_needed
            && step.iter_blocked_nodes().any(|node| pending.iter().any(|other| awaits_node(other, node)));
        match blocks_requests {
            true => Some(Transition::MakeOutgoing { continuation }),
            false => (lacks_successor || awaits_preemption).then_some(Transition::Reactivate),
        }
    }

    /// A broken chain drains only if it has streams that no repair has taken, so that they get the usual wait.
    fn retire_chain(&self, is_final: bool) -> Transition {
        match self.status.state == ChainState::Replaced || self.status.is_broken() && self.health.stream_epoch.is_none()
        {
            true => Transition::Remove { successors: self.status.successors.clone() },
            false => Transition::Drain { is_final },
        }
    }

    /// The streams of a linked chain, whose first stage has them all.
    fn find_streams(&self) -> Option<StreamSummary> {
        self.health.observation.streams.filter(|_| self.health.observation.is_linked)
    }

    fn holds_any_node(&self, nodes: &BTreeSet<NodeId>) -> bool {
        self.chain.stages.iter().any(|stage| nodes.contains(&stage.node))
    }

    /// The oldest pending chain that needs nodes of this one and can continue streams of its model.
    fn find_continuation(&self) -> Option<ChainId> {
        let deployment = &self.step.deployment;
        let chains = deployment.list_chains();
        let pending = chains
            .filter(|(id, _, status)| status.is_pending() && deployment.find_move_epoch(self.chain, id).is_some());
        list_overlapping_chains(deployment, self.chain, &Vec::from_iter(pending.map(|(id, ..)| id))).first().copied()
    }

    /// The serving successor of a chain whose streams should not finish on it: it has a slow stage, or a standby needs its
    /// memory. Once an owner's wait is overdue, any serving chain of their plan counts.
    fn find_urgent_successor(&self) -> Option<ChainId> {
        let mut serving = self.step.deployment.list_target_chains().filter(|(_, _, status)| status.is_serving());
        if is_overdue(self.step, self.chain, self.status, self.health) {
            return serving.map(|(id, ..)| id).find(|id| self.can_move_streams(*id));
        }
        let has_slow_stage = self.step.next_state.summary.get_row(&())?.slowdowns.iter().any(|(node, slowdown)| {
            slowdown.state == SlowdownState::Confirmed && self.health.observation.nodes.contains(node)
        });
        let successor = serving
            .find(|(_, chain, status)| status.predecessor == Some(self.id) && chain.can_exchange_streams(self.chain));
        successor
            .map(|(id, ..)| id)
            .filter(|_| has_slow_stage || self.holds_any_node(&self.chain_monitor.reclamations.full_nodes))
    }

    /// Whether `continuation` is listed by the plan of every stream that this chain has or may still admit.
    fn can_move_streams(&self, continuation: ChainId) -> bool {
        let move_epoch = self.step.deployment.find_move_epoch(self.chain, &continuation);
        self.health.observation.streams.zip(move_epoch).is_some_and(|(streams, epoch)| streams.oldest_epoch >= epoch)
    }

    /// Whether the chain is interrupted, and has no stream that could still complete on it. One that cannot start to reload,
    /// for lack of shards or memory, is awaited no longer than an absent stage.
    fn has_lost_streams(&self) -> bool {
        let (Self { status, health, step, .. }, observation) = (self, &self.health.observation);
        let Some(start_ms) = status.outage_start_ms.filter(|_| observation.is_interrupted) else { return false };
        if !health.is_faulty() {
            let is_reloading = observation.is_fetched() && !observation.has_waiting_node();
            return !is_reloading && step.get_age(start_ms) >= Timer::MaxGrace.get_duration();
        }
        // The chain may recover before another has fetched its shards.
        let fetching = step
            .deployment
            .list_chains()
            .filter(|(id, _, other)| other.is_pending() && !self.chain_monitor.is_fetched(id));
        let ends_streams =
            ends_streams(&step.deployment, self.id, health, &Vec::from_iter(fetching.map(|(id, ..)| id)));
        compute_remaining_grace(step, status, health, RepairCost { ends_streams, ..RepairCost::default() }).is_zero()
    }

    /// Whether a draining chain works and has the served workload, no chain of the newest plan is active, and only pending
    /// chains share its nodes, or draining ones that run beside it.
    fn can_reactivate(&self) -> bool {
        let deployment = &self.step.deployment;
        let runs_beside =
            |status: &ChainStatus| status.get_phase() == ChainPhase::Draining && status.outage_start_ms.is_none();
        let others = deployment
            .list_chains()
            .filter(|(id, _, status)| *id != self.id && !status.is_pending() && !runs_beside(status));
        self.status.get_phase() == ChainPhase::Draining
            && self.health.observation.is_linked
            && self.health.preemption.is_none()
            && deployment.is_served(self.chain)
            && deployment.list_target_chains().all(|(_, _, status)| status.is_pending())
            && list_overlapping_chains(deployment, self.chain, &Vec::from_iter(others.map(|(id, ..)| id))).is_empty()
    }
}
