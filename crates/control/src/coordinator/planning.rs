//! Decides when to ask the planner, and when one of its proposals may go ahead.

use super::{
    Step,
    candidate::Candidate,
    chain_health::{ChainHealth, ChainMonitor},
    grace::{RepairCost, compute_remaining_grace},
    hops::Hops,
    job::{PlanJob, PlanResult, Planners, PoolReport, Proposal, Task, TaskKind},
    paths::Paths,
    preconditions::Preconditions,
    succession::{
        Replacement, commit_plan, commit_standbys, find_reserve_chain, list_reserve_chains, remove_pending_chain,
    },
    timer::Timer,
    transition::{ends_streams, mark_blocked_chains},
    validation::{INVALID_PROPOSAL_TEXT, check_layout, retain_valid_standbys},
};
use crate::{
    members::{is_reachable, lacks_shard_source},
    node::Effects,
    view::is_chain_for,
};
use layerpool_planner::{ChainLayout, Change, ChangeKind, Hop};
use layerpool_transport::compute_next_tick;
use layerpool_types::{Availability, Chain, ChainId, ContentHash, LinkEstimate, NodeId};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// One node in this many may arrive late or be unmeasured without delaying a change.
const NODES_PER_STRAGGLER: usize = 20;
/// More repairs at once commit without standbys, whose search would prolong the outage. A pool report adds them.
const MAX_PROTECTED_REPAIR_COUNT: usize = 8;

/// What the planner's results depend on, apart from link estimates and holdings.
#[derive(Default, PartialEq)]
struct PlanningInputs {
    preconditions: Preconditions,
    is_loading: bool,
    present_nodes: BTreeMap<NodeId, Declaration>,
    unusable_nodes: BTreeSet<NodeId>,
    awaited_nodes: BTreeSet<NodeId>,
    /// The memory of the other deployments.
    reserved_bytes: BTreeMap<NodeId, u64>,
}

#[derive(Default, PartialEq)]
struct Declaration {
    availability: Availability,
    budget_bytes: u64,
    is_measured: bool,
}

pub(super) struct Planning {
    start_time: Duration,
    is_cold_start: bool,
    /// The plan that was active at `start_time`, or else the first one.
    start_epoch: u64,
    /// `None` while a job has them.
    planners: Option<Planners>,
    proposal: Option<Proposal>,
    /// The last decision ended in a panic, which status does not show yet.
    has_panicked: bool,
    pool_report: Option<PoolReport>,
    /// Several only if all are independent.
    candidates: Vec<Candidate>,
    candidate_count: u64,
    /// Of the nodes that have been absent for less than `Timer::StandbyAbsenceTimeout`.
    departure_times: BTreeMap<NodeId, Duration>,
    inputs: PlanningInputs,
    decision_due: Duration,
    /// When the last pool report was recorded; `None` while one runs.
    pool_report_time: Option<Duration>,
    is_pool_report_outdated: bool,
    /// The chains whose standbys a transient path failure may have invalidated when the last pool report started.
    unsettled_chain_ids: BTreeSet<ChainId>,
    /// When a node last arrived or finished its measurements.
    arrival_time: Duration,
    /// Arrivals since then, which are too few to count.
    arrival_count: usize,
    /// Since when a change has been waiting for arrivals to end, and for hops.
    settle_time: Option<Duration>,
    measurement_time: Option<Duration>,
    pub hops: Hops,
}

impl Planning {
    /// For the current deployment of `step`. This node has led since `start_time`.
    pub fn new(step: &Step, start_time: Duration, is_cold_start: bool) -> Self {
        Self {
            start_time,
            is_cold_start,
            start_epoch: step.deployment.get_summary().active_epoch.max(1),
            planners: Some(Planners::default()),
            proposal: None,
            has_panicked: false,
            pool_report: None,
            candidates: Vec::new(),
            candidate_count: 0,
            departure_times: step.next_state.nodes.iter_rows().map(|(id, _)| (id, start_time)).collect(),
            inputs: PlanningInputs::default(),
            decision_due: start_time,
            pool_report_time: Some(start_time),
            is_pool_report_outdated: true,
            unsettled_chain_ids: BTreeSet::new(),
            arrival_time: start_time,
            arrival_count: 0,
            settle_time: None,
            measurement_time: None,
            hops: Hops::default(),
        }
    }

    /// Whether a change is waiting for arrivals or hops. A new leader would start that wait again.
    pub fn is_preparing_change(&self) -> bool {
        self.settle_time.is_some()
    }

    pub fn is_busy(&self) -> bool {
        !self.candidates.is_empty()
    }

    pub fn handle_budget_reply(&mut self, from: NodeId, check_id: u64, result: &Result<u64, String>) {
        if let Some(candidate) = self.find_candidate(check_id) {
            candidate.handle_reply(from, result.clone());
        }
    }

    fn find_candidate(&mut self, id: u64) -> Option<&mut Candidate> {
        self.candidates.iter_mut().find(|candidate| candidate.id == id)
    }

    /// Returns whether the next step is urgent.
    pub fn handle_result(&mut self, now: Duration, result: PlanResult) -> bool {
        match result {
            PlanResult::PoolReport(pool_report) => {
                self.pool_report = Some(pool_report);
                true
            }
            PlanResult::Standbys(id, standbys) => {
                self.find_candidate(id).map(|candidate| candidate.handle_standbys(&standbys)).is_some()
            }
            PlanResult::Proposal(planners, proposal) => {
                let is_urgent = !proposal.decision.changes.is_empty() || self.decision_due == Duration::ZERO;
                (self.planners, self.proposal) = (Some(planners), Some(proposal));
                is_urgent
            }
            PlanResult::Panic(TaskKind::Decision) => {
                (self.planners, self.has_panicked) = (Some(Planners::default()), true);
                false
            }
            PlanResult::Panic(TaskKind::Standbys(id)) => {
                self.find_candidate(id).map(Candidate::omit_standbys).is_some()
            }
            PlanResult::Panic(TaskKind::PoolReport) => {
                self.pool_report_time = Some(now);
                false
            }
        }
    }

    pub fn handle_hop_result(&mut self, clock_ms: u64, hop: Hop, link: Option<LinkEstimate>) {
        if self.hops.handle_result(clock_ms, hop, link) {
            self.decision_due = Duration::ZERO;
        }
    }

    pub fn advance_planning(
        &mut self,
        step: &mut Step,
        chain_monitor: &ChainMonitor,
        paths: &Paths,
        effects: &mut Effects,
    ) {
        self.update_inputs(step, chain_monitor);
        if std::mem::take(&mut self.has_panicked) {
            step.deployment
                .update_summary(|summary| summary.problem = "the planner failed: see the leader's log".into());
        }
        for candidate in &mut self.candidates {
            candidate.check_preconditions(&step.deployment, &self.inputs.preconditions);
            // Streams may have been handed over to a replaced chain since the review.
            candidate.replacements.retain(|replacement| {
                !replacement.is_optional || !replacement.replaced.iter().any(|id| is_resuming(step, chain_monitor, id))
            });
        }
        self.candidates.retain(|candidate| !candidate.replacements.is_empty());
        if let Some(proposal) = self
            .proposal
            .take()
            .and_then(|proposal| proposal.drop_outdated_changes(&step.deployment, &self.inputs.preconditions))
        {
            self.review_proposal(step, paths, chain_monitor, proposal, &mut effects.plan_jobs);
        }
        for candidate in &mut self.candidates {
            candidate.request_replies(step);
            let mut accepted = candidate.take_accepted(step);
            // Another deployment may have taken the memory since the decision.
            let fits =
                |layout: &ChainLayout| step.fits_reservations(&layout.clone().into_chain(0, &candidate.workload));
            accepted.retain(|replacement| step.deployment.is_default() || replacement.added.iter().all(fits));
            for standbys in accepted.iter_mut().flat_map(|replacement| &mut replacement.standbys) {
                retain_valid_standbys(step, &candidate.workload, standbys);
            }
            if !accepted.is_empty() {
                commit_plan(step, &candidate.workload, accepted, &self.hops, chain_monitor);
            }
        }
        if self.candidates.extract_if(.., |candidate| candidate.replacements.is_empty()).count() > 0 {
            self.decision_due = Duration::ZERO;
        }
        if step.deployment.chains.has_changes() {
            self.update_inputs(step, chain_monitor);
        }
        if let Some(pool_report) = self.pool_report.take() {
            self.apply_pool_report(step, chain_monitor, pool_report);
        }
        if !self.inputs.preconditions.workloads.is_empty()
            && self.candidates.iter().all(|candidate| candidate.is_independent)
        {
            self.start_jobs(step, paths, chain_monitor, &mut effects.plan_jobs);
        }
        self.hops.publish_links(&mut step.deployment);
        self.hops.start_measurements(step.members.len(), &mut effects.hops);
    }

    fn update_inputs(&mut self, step: &Step, chain_monitor: &ChainMonitor) {
        let state = &step.next_state;
        let mut inputs = PlanningInputs {
            preconditions: Preconditions::from_monitor(step, chain_monitor),
            ..PlanningInputs::default()
        };
        // The planner takes a chain with an absent node for broken, so the nodes of a working chain are present.
        let mut working_nodes = BTreeSet::new();
        for (id, chain, status) in step.deployment.list_target_chains() {
            let is_faulty = inputs.preconditions.chains[&id].is_faulty;
            inputs.is_loading |= status.is_pending();
            working_nodes.extend(chain.stages.iter().map(|stage| stage.node).filter(|_| !is_faulty));
        }
        let is_usable = |id: &NodeId| is_reachable(step.members, id) && !step.is_silent(id) && !step.is_excluded(id);
        if !inputs.preconditions.served_chains.is_empty() {
            inputs.unusable_nodes.extend(working_nodes.iter().filter(|id| !is_usable(id)));
        }
        for (id, _) in state
            .nodes
            .iter_rows()
            .filter(|(id, record)| working_nodes.contains(id) || !record.is_removed && is_usable(id))
        {
            let declaration = step.members.get(&id).map(|member| Declaration {
                availability: member.facts.availability,
                budget_bytes: member.facts.budget_bytes,
                is_measured: member.facts.speed.is_some() && (member.link.uplink.is_some() || step.members.len() == 1),
            });
            let declaration = declaration.unwrap_or_default();
            if self.inputs.present_nodes.get(&id).is_none_or(|known| declaration.is_measured && !known.is_measured) {
                self.arrival_count += 1;
            }
            inputs.present_nodes.insert(id, declaration);
        }
        // A node that has restarted can hold no layers until it is measured.
        let is_ready =
            |nodes: &BTreeMap<NodeId, Declaration>, id: &NodeId| nodes.get(id).is_some_and(|node| node.is_measured);
        let (previous, current) = (&self.inputs.present_nodes, &inputs.present_nodes);
        let departed = previous.keys().filter(|id| is_ready(previous, id) && !is_ready(current, id));
        self.departure_times.extend(departed.map(|id| (*id, step.now)));
        self.departure_times
            .retain(|id, time| !is_ready(current, id) && step.now < *time + Timer::StandbyAbsenceTimeout);
        inputs.awaited_nodes.extend(self.departure_times.keys());
        inputs.reserved_bytes =
            step.reservations.iter_used_nodes().map(|id| (id, step.reservations.sum_other_bytes(id))).collect();
        if self.arrival_count > inputs.present_nodes.len() / NODES_PER_STRAGGLER {
            (self.arrival_time, self.arrival_count) = (step.now, 0);
        }
        if inputs != self.inputs {
            if inputs.preconditions != self.inputs.preconditions
                || !step.deployment.is_default()
                || inputs.preconditions.chains.values().any(|condition| condition.is_faulty)
            {
                self.decision_due = Duration::ZERO;
            }
            (self.inputs, self.is_pool_report_outdated) = (inputs, true);
        }
    }

    /// New standbys wait like any optional change, and for other changes, which bring their own.
    fn apply_pool_report(&mut self, step: &mut Step, chain_monitor: &ChainMonitor, mut pool_report: PoolReport) {
        self.pool_report_time = Some(step.now);
        let workload = pool_report.workload.clone();
        if !self.inputs.preconditions.workloads.contains(&workload) {
            self.is_pool_report_outdated = true;
            return;
        }
        let mut standbys = std::mem::take(&mut pool_report.standbys);
        pool_report.node_report.into_iter().for_each(|report| report.apply_to_state(&mut step.next_state));
        self.is_pool_report_outdated |= !standbys.is_empty();
        standbys.retain(|id, layouts| {
            retain_valid_standbys(step, &workload, layouts);
            !layouts.is_empty()
                && !self.unsettled_chain_ids.contains(id)
                && step.deployment.chains.get_row(id).is_some_and(|chain| is_chain_for(chain, &workload))
                && step.deployment.has_status(id, |status| status.is_target() && status.is_serving())
        });
        if !standbys.is_empty()
            && self.candidates.is_empty()
            && !self.is_preparing_change()
            && self.have_arrivals_ended(step.now)
        {
            commit_standbys(step, standbys, chain_monitor);
        }
    }

    fn start_jobs(&mut self, step: &Step, paths: &Paths, chain_monitor: &ChainMonitor, jobs: &mut Vec<PlanJob>) {
        if let Some(planners) = self.planners.take_if(|_| step.now >= self.decision_due) {
            self.decision_due = compute_next_tick(step.now, Timer::DecisionInterval.get_duration());
            jobs.push(self.build_job(step, paths, Task::Decision(planners)));
        }
        let interval = match self.is_pool_report_outdated {
            true => Timer::MinPoolReportInterval * step.next_state.get_timeout_factor(),
            false => Timer::MaxPoolReportInterval.get_duration(),
        };
        if self.pool_report_time.take_if(|time| step.now >= *time + interval).is_some() {
            self.is_pool_report_outdated = false;
            let is_unsettled = |id: &ChainId| {
                chain_monitor.get_health(id).is_some_and(|ChainHealth { observation, return_time, .. }| {
                    observation.nodes.iter().any(|node| paths.has_recent_failure(step.now, *node, *return_time))
                })
            };
            self.unsettled_chain_ids = self.inputs.preconditions.chains.keys().copied().filter(is_unsettled).collect();
            jobs.push(self.build_job(step, paths, Task::PoolReport));
        }
    }

    fn build_job(&mut self, step: &Step, paths: &Paths, task: Task) -> PlanJob {
        PlanJob {
            task,
            preconditions: self.inputs.preconditions.clone(),
            state: step.next_state.clone(),
            deployment: step.deployment.clone(),
            reservations: step.reservations.clone(),
            members: step.members.clone(),
            present_nodes: self.inputs.present_nodes.keys().copied().collect(),
            unusable_nodes: self.inputs.unusable_nodes.clone(),
            awaited_nodes: self.inputs.awaited_nodes.clone(),
            exclusions: step.list_exclusions(),
            hops: self.hops.collect_measurements(step, paths),
            clock_ms: step.clock_ms,
            group_policy: None,
            is_starting: self.is_cold_start
                && step.now < self.start_time + Timer::ColdGrace
                && step.deployment.get_summary().active_epoch <= self.start_epoch,
        }
    }

    /// Makes a candidate of the changes that need not wait any longer.
    fn review_proposal(
        &mut self,
        step: &mut Step,
        paths: &Paths,
        chain_monitor: &ChainMonitor,
        proposal: Proposal,
        jobs: &mut Vec<PlanJob>,
    ) {
        let Proposal { preconditions, workload, decision, chain_ids, conflicting_chains, mut problem, shortfall_bytes } =
            proposal;
        mark_blocked_chains(&mut step.deployment, chain_monitor, decision.error.as_ref());
        let is_optional = |change: &Change| change.kind != ChangeKind::Repair;
        let is_settled = self.check_settled(step.now, decision.changes.iter().any(is_optional));
        let needs_hops = |change: &Change| is_settled && is_optional(change) && !change.unmeasured_hops.is_empty();
        self.measurement_time =
            decision.changes.iter().any(needs_hops).then(|| self.measurement_time.unwrap_or(step.now));
        let may_skip_hops = self.measurement_time.is_some_and(|time| step.now >= time + Timer::HopMeasurementTimeout);

        self.hops.queue = decision.stale_hops;
        let reserve_chains =
            if decision.changes.is_empty() { Vec::new() } else { list_reserve_chains(&step.deployment, &workload) };
        let (mut replacements, mut awaited_nodes) = (Vec::new(), BTreeSet::<&NodeId>::new());
        for change in decision.changes {
            if let Err(error) =
                change.added.iter().try_for_each(|layout| check_layout(&workload, &reserve_chains, layout))
            {
                problem = format!("{INVALID_PROPOSAL_TEXT}: {error}");
                tracing::error!("{problem}");
                self.planners = Some(Planners::default());
                continue;
            }
            let replaced: Vec<ChainId> = change.replaced.iter().map(|index| chain_ids[*index]).collect();
            if is_optional(&change) {
                let routers = replaced
                    .iter()
                    .filter_map(|id| chain_monitor.get_health(id))
                    .flat_map(ChainHealth::iter_expected_streams)
                    .flat_map(|streams| &streams.routers);
                awaited_nodes.extend(routers.filter(|router| step.is_silent(router)));
            }
            // More slots can wait until the repair has brought service back.
            let mut statuses = replaced.iter().filter_map(|id| step.deployment.statuses.get_row(id));
            if change.kind == ChangeKind::Restoration && statuses.any(|status| status.is_pending())
                || is_optional(&change) && replaced.iter().any(|id| is_resuming(step, chain_monitor, id))
                || only_ends_streams(step, chain_monitor, &replaced, &change.added)
            {
                continue;
            }
            let grace = self.compute_grace(step, chain_monitor, (&change, &replaced), &reserve_chains);
            let nodes = Vec::from_iter(change.added.iter().flat_map(|layout| &layout.stages).map(|stage| stage.node));
            if !grace.is_zero() {
                self.decision_due = self.decision_due.min(step.now + grace);
                let replaced_verdicts = replaced.iter().filter_map(|id| chain_monitor.get_health(id));
                awaited_nodes.extend(replaced_verdicts.flat_map(|health| &health.observation.silent_nodes));
                self.hops.queue.extend(change.unmeasured_hops);
            } else if let Some(text) = nodes.iter().find_map(|node| describe_backoff(step, node)) {
                problem = text;
            } else if needs_hops(&change) && !may_skip_hops || nodes.iter().any(|node| paths.is_suspect(step, *node)) {
                self.hops.queue.extend(change.unmeasured_hops);
            } else if is_settled || !is_optional(&change) {
                replacements.extend(split_change(replaced, change));
            }
        }
        let exclusion = step.list_exclusions().pop_first().filter(|_| !step.deployment.is_default());
        step.deployment.update_summary(|summary| {
            (summary.problem, summary.shortfall_bytes) = (problem, shortfall_bytes);
            summary.exclusion = exclusion;
            summary.awaited_nodes = awaited_nodes.into_iter().copied().collect();
        });
        // The next decision repeats what has to wait for a candidate.
        replacements.retain(|replacement| {
            let is_independent = preconditions.is_independent(&replacement.replaced);
            self.candidates.iter().all(|other| {
                is_independent && other.is_independent && !other.overlaps_replacement(&step.deployment, replacement)
            })
        });
        if !replacements.is_empty() && !conflicting_chains.is_empty() {
            // The next decision proposes the repair again, and a later one the aborted change.
            for id in conflicting_chains {
                tracing::info!("aborting the chain {id}: a broken chain is repaired first");
                remove_pending_chain(&mut step.deployment, id, &[]);
            }
            self.candidates.clear();
        } else if !replacements.is_empty() {
            self.candidate_count += 1;
            let hash = ContentHash::hash_value(&(step.next_state.version, step.deployment.id, self.candidate_count));
            let id = u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]));
            let repair_count = replacements.iter().filter(|replacement| !replacement.is_optional).count();
            let mut candidate = Candidate::new(step, id, workload.clone(), preconditions, replacements.clone());
            match repair_count > MAX_PROTECTED_REPAIR_COUNT {
                true => candidate.omit_standbys(),
                false => jobs.push(self.build_job(step, paths, Task::Standbys(id, workload, replacements))),
            }
            self.candidates.push(candidate);
        }
    }

    fn check_settled(&mut self, now: Duration, has_optional_change: bool) -> bool {
        self.settle_time = has_optional_change.then(|| self.settle_time.unwrap_or(now));
        self.have_arrivals_ended(now) || self.settle_time.is_some_and(|time| now >= time + Timer::SettleTimeout)
    }

    fn have_arrivals_ended(&self, now: Duration) -> bool {
        let nodes = &self.inputs.present_nodes;
        let is_measured = nodes.values().filter(|node| !node.is_measured).count() <= nodes.len() / NODES_PER_STRAGGLER;
        now >= self.arrival_time + Timer::SettlePeriod + Timer::MeasurementPeriod * u32::from(!is_measured)
    }

    /// How much longer `change` must leave the chains `replaced` a chance to recover.
    fn compute_grace(
        &self,
        step: &Step,
        chain_monitor: &ChainMonitor,
        (change, replaced): (&Change, &[ChainId]),
        reserve_chains: &[Chain],
    ) -> Duration {
        let (state, &Change { mut transfer_seconds, mut reload_seconds, .. }) = (&step.deployment, change);
        // Many chains compete for the spares of their standbys, and a short transfer to another one is no reason to wait.
        if self.inputs.preconditions.chains.len() > 1
            && transfer_seconds < Timer::SilenceGrace.get_duration().as_secs_f64()
        {
            reload_seconds += std::mem::take(&mut transfer_seconds);
        }
        let old_slot_count: u32 =
            replaced.iter().filter_map(|id| state.chains.get_row(id)).map(|chain| chain.slot_count).sum();
        let loses_slots = change.count_added_slots() < old_slot_count;
        let listed =
            Vec::from_iter(change.added.iter().filter_map(|layout| find_reserve_chain(reserve_chains, layout)));
        let has_experts_on_disk = change.added.iter().any(|layout| layout.sum_on_disk_bytes() > 0);
        let cold_timer = if change.transfer_bytes > 0 || loses_slots || has_experts_on_disk {
            Timer::ColdGrace
        } else {
            Timer::ColdTakeoverGrace
        };
        let compute_chain_grace = |id: &ChainId| {
            let health = chain_monitor.get_health(id).filter(|health| health.refusals.is_empty())?;
            let (chain, status) = state.find_chain(id)?;
            let takes_streams =
                |other: &&Chain| Some(other.epoch) <= health.stream_epoch && other.can_exchange_streams(chain);
            let ends_streams = !listed.iter().any(takes_streams) && ends_streams(state, *id, health, replaced);
            let cost = RepairCost { ends_streams, loses_slots, transfer_seconds, reload_seconds };
            let is_cold =
                self.is_cold_start && health.observation.silent_nodes.iter().any(|node| !step.has_reported(node));
            let cold_grace = (self.start_time + cold_timer * u32::from(is_cold)).saturating_sub(step.now);
            Some(compute_remaining_grace(step, status, health, cost).max(cold_grace))
        };
        replaced.iter().filter_map(compute_chain_grace).max().unwrap_or_default()
    }
}

/// Whether streams wait for the chain `id` to load, or for their router to reach it, so that replacing it would end them.
fn is_resuming(step: &Step, chain_monitor: &ChainMonitor, id: &ChainId) -> bool {
    chain_monitor.get_health(id).zip(step.deployment.statuses.get_row(id)).is_some_and(|(health, status)| {
        // At first a returned stage reports no shards.
        let may_reload =
            |start_ms| health.observation.is_fetched() || step.get_age(start_ms) < Timer::MaxGrace.get_duration();
        // A change of model is the remedy for a lost source, so it does not wait for streams that are only assumed.
        let has_lost_source = |chain: &Chain| {
            !health.has_stream_report()
                && step.members.values().all(|member| !member.facts.storage.is_opening_source)
                && chain.stages.iter().any(|stage| lacks_shard_source(step.members, chain, stage.node))
        };
        let is_reloading = status.outage_start_ms.is_some_and(may_reload)
            && (health.observation.is_fetched()
                || !step.deployment.chains.get_row(id).is_some_and(|chain| has_lost_source(chain)));
        // The health precedes a handover of this step.
        let has_streams = health.stream_epoch.is_some() || status.find_waiting_epoch().is_some();
        !health.is_faulty() && ((status.is_pending() || is_reloading) && has_streams || health.awaits_streams(step.now))
    })
}

/// Whether `added` equals the chain `replaced`, which has streams and reconnects by itself if that is possible.
fn only_ends_streams(step: &Step, chain_monitor: &ChainMonitor, replaced: &[ChainId], added: &[ChainLayout]) -> bool {
    let ([id], [layout]) = (replaced, added) else { return false };
    let is_reconnecting = |health: &ChainHealth| {
        !health.failed_hops.is_empty() && health.refusals.is_empty() && health.stream_epoch.is_some()
    };
    chain_monitor.get_health(id).is_some_and(is_reconnecting)
        && step.deployment.has_status(id, |status| !status.is_pending())
        && step
            .deployment
            .chains
            .get_row(id)
            .is_some_and(|chain| ChainLayout::from(&**chain) == *layout && step.deployment.is_requested(chain))
}

fn describe_backoff(step: &Step, node: &NodeId) -> Option<String> {
    let (backoff, name) = (step.find_backoff(node)?, step.next_state.get_node_name(node));
    Some(format!(
        "{} plans in a row failed on {name}, so the next one waits {} s: {}",
        backoff.failure_count,
        backoff.delay.as_secs(),
        backoff.reason
    ))
}

/// Chains that replace nothing are checked separately, so that one refusal does not hold back the others.
fn split_change(
    replaced: Vec<ChainId>,
    Change { kind, added, required_disk_bytes, reason, .. }: Change,
) -> Vec<Replacement> {
    let groups = if replaced.is_empty() { added.into_iter().map(|layout| vec![layout]).collect() } else { vec![added] };
    let required_disk_bytes = Arc::new(required_disk_bytes);
    let build_replacement = |added| Replacement {
        replaced: replaced.clone(),
        added,
        standbys: Vec::new(),
        required_disk_bytes: required_disk_bytes.clone(),
        reason: reason.clone(),
        is_optional: kind != ChangeKind::Repair,
    };
    groups.into_iter().map(build_replacement).collect()
}
