//! Decides when to ask the planner, and when one of its proposals may go ahead.

use super::{
    Step,
    diagnosis::{Diagnoses, Diagnosis},
    health::Health,
    hops::Hops,
    job::{Basis, Findings, PlanJob, PlanOutcome, Planners, Proposal, Survey},
    lifecycle::{Replacement, list_target_chains, mark_unloadable_chains},
    offer::Offer,
};
use crate::{members::is_reachable, node::Effects};
use layerpool_membership::HopError;
use layerpool_planner::{Change, ChangeKind, Hop, PlacementError};
use layerpool_transport::compute_next_tick;
use layerpool_types::{Availability, ChainId, ChainPhase, LinkEstimate, NodeId};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// The planner runs at this interval even if nothing but link estimates and holdings has changed.
const DECISION_INTERVAL: Duration = Duration::from_secs(1);
/// A survey can change every node's record. It follows a change of the situation after the shorter interval.
const MIN_SURVEY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_SURVEY_INTERVAL: Duration = Duration::from_secs(60);
/// Any change but a repair waits until no node has arrived for this long, so machines that start together give one plan.
const SETTLE_PERIOD: Duration = Duration::from_secs(2);
/// It waits this much longer for a new node's measurements.
const MEASUREMENT_PERIOD: Duration = Duration::from_secs(6);
/// One node in this many may arrive late or be unmeasured without delaying a change.
const NODES_PER_STRAGGLER: usize = 20;
/// Arrivals delay a change by at most the first of these, and unmeasured hops by at most the second.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(15);
const HOP_MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(6);
/// A costly repair, which transfers shards or loses slots, first waits for the lost node: for a tenth of its transfer
/// time, within these bounds.
const MIN_GRACE_SECONDS: f64 = 10.0;
const MAX_GRACE_SECONDS: f64 = 60.0;
/// After a cold start, a costly repair and any other wait this long for a node that has not yet appeared.
const COLD_GRACE_PERIOD: Duration = Duration::from_secs(120);
const COLD_TAKEOVER_PERIOD: Duration = Duration::from_secs(20);

/// What the planner's findings depend on, apart from link estimates and holdings.
#[derive(Default, PartialEq)]
struct Situation {
    basis: Basis,
    is_loading: bool,
    present_nodes: BTreeMap<NodeId, Declaration>,
}

#[derive(Default, PartialEq)]
struct Declaration {
    availability: Availability,
    budget_bytes: u64,
    is_measured: bool,
}

pub(super) struct Planning {
    term: u64,
    start_time: Duration,
    is_cold_start: bool,
    /// `None` while a job has them.
    planners: Option<Planners>,
    proposal: Option<Proposal>,
    survey: Option<Survey>,
    offer: Option<(Offer, Basis)>,
    offer_count: u64,
    situation: Situation,
    decision_due: Duration,
    /// When the last survey was recorded; `None` while one runs.
    survey_time: Option<Duration>,
    is_survey_outdated: bool,
    /// When a node last arrived or finished its measurements.
    arrival_time: Duration,
    /// Arrivals since then, which are too few to count.
    arrival_count: usize,
    /// Since when a change has been waiting for arrivals to end, and for hops.
    settle_time: Option<Duration>,
    measurement_time: Option<Duration>,
    hops: Hops,
    /// The last `Proposal::tokens_per_second` that was known.
    tokens_per_second: f64,
}

impl Planning {
    pub fn new(now: Duration, term: u64, is_cold_start: bool) -> Self {
        Self {
            term,
            start_time: now,
            is_cold_start,
            planners: Some(Planners::default()),
            proposal: None,
            survey: None,
            offer: None,
            offer_count: 0,
            situation: Situation::default(),
            decision_due: now,
            survey_time: Some(now),
            is_survey_outdated: true,
            arrival_time: now,
            arrival_count: 0,
            settle_time: None,
            measurement_time: None,
            hops: Hops::default(),
            tokens_per_second: 0.0,
        }
    }

    /// Whether a change is waiting for arrivals or hops. A new leader would start that wait again.
    pub fn is_preparing_change(&self) -> bool {
        self.settle_time.is_some()
    }

    pub fn get_predicted_speed(&self) -> f64 {
        self.tokens_per_second
    }

    pub fn is_busy(&self) -> bool {
        self.offer.is_some()
    }

    pub fn handle_offer_reply(&mut self, from: NodeId, offer_id: u64, result: Result<u64, String>) {
        if let Some((offer, _)) = &mut self.offer {
            offer.handle_reply(from, offer_id, result);
        }
    }

    /// Returns whether the next step is urgent.
    pub fn handle_outcome(&mut self, outcome: PlanOutcome) -> bool {
        match outcome.findings {
            _ if outcome.term != self.term => false,
            Findings::Survey(survey) => {
                self.survey = Some(survey);
                true
            }
            Findings::Proposal(planners, proposal) => {
                let is_urgent = !proposal.decision.changes.is_empty() || self.decision_due == Duration::ZERO;
                (self.planners, self.proposal) = (Some(planners), Some(proposal));
                is_urgent
            }
        }
    }

    pub fn handle_hop_result(&mut self, clock_ms: u64, hop: Hop, result: Result<LinkEstimate, HopError>) {
        if self.hops.handle_result(clock_ms, hop, result) {
            self.decision_due = Duration::ZERO;
        }
    }

    pub fn advance_planning(
        &mut self,
        step: &mut Step,
        health: &mut Health,
        diagnoses: &Diagnoses,
        effects: &mut Effects,
    ) {
        self.update_situation(step, health, diagnoses);
        if let Some(survey) = self.survey.take() {
            survey.record_findings(&mut step.draft);
            self.survey_time = Some(step.now);
        }
        if let Some(proposal) = self.proposal.take().filter(|proposal| proposal.basis == self.situation.basis) {
            self.review_proposal(step, health, diagnoses, proposal);
        }
        if let Some((mut offer, basis)) = self.offer.take().filter(|(_, basis)| *basis == self.situation.basis) {
            if offer.collect_replies(step) {
                offer.commit_accepted(step, health, &self.hops);
                self.decision_due = Duration::ZERO;
            } else {
                self.offer = Some((offer, basis));
            }
        } else if !self.situation.basis.workloads.is_empty() {
            self.start_jobs(step, diagnoses, &mut effects.plan_jobs);
        }
        self.hops.start_measurements(step.members.len(), &mut effects.hops);
    }

    fn update_situation(&mut self, step: &Step, health: &Health, diagnoses: &Diagnoses) {
        let state = &step.draft;
        let mut situation = Situation::default();
        situation.basis.workloads.extend(state.workloads.iter_rows().map(|(_, workload)| workload.clone()));
        // The planner takes a chain with an absent node for broken, so the nodes of a working chain are present.
        let mut working_nodes = BTreeSet::new();
        for (id, chain, status) in list_target_chains(state) {
            let is_faulty = diagnoses.get_diagnosis(&id).is_some_and(Diagnosis::is_faulty);
            situation.basis.chains.insert(id, is_faulty);
            situation.is_loading |= status.phase == ChainPhase::Pending;
            working_nodes.extend(chain.stages.iter().map(|stage| stage.node).filter(|_| !is_faulty));
        }
        let is_usable =
            |id: &NodeId| is_reachable(step.members, id) && !health.is_silent(step.now, id) && !health.is_excluded(id);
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
            if self.situation.present_nodes.get(&id).is_none_or(|known| declaration.is_measured && !known.is_measured) {
                self.arrival_count += 1;
            }
            situation.present_nodes.insert(id, declaration);
        }
        if self.arrival_count > situation.present_nodes.len() / NODES_PER_STRAGGLER {
            (self.arrival_time, self.arrival_count) = (step.now, 0);
        }
        if situation != self.situation {
            if situation.basis != self.situation.basis || situation.basis.chains.values().any(|is_faulty| *is_faulty) {
                self.decision_due = Duration::ZERO;
            }
            (self.situation, self.is_survey_outdated) = (situation, true);
        }
    }

    fn start_jobs(&mut self, step: &Step, diagnoses: &Diagnoses, jobs: &mut Vec<PlanJob>) {
        let mut build_job = |planners| PlanJob {
            term: self.term,
            planners,
            basis: self.situation.basis.clone(),
            state: step.draft.clone(),
            members: step.members.clone(),
            present_nodes: self.situation.present_nodes.keys().copied().collect(),
            hops: self.hops.collect_measurements(step, diagnoses),
            clock_ms: step.clock_ms,
            is_starting: self.is_cold_start && step.now < self.start_time + COLD_GRACE_PERIOD,
        };
        if let Some(planners) = self.planners.take_if(|_| step.now >= self.decision_due) {
            self.decision_due = compute_next_tick(step.now, DECISION_INTERVAL);
            jobs.push(build_job(Some(planners)));
        }
        let survey_interval = if self.is_survey_outdated { MIN_SURVEY_INTERVAL } else { MAX_SURVEY_INTERVAL };
        if self.survey_time.take_if(|time| step.now >= *time + survey_interval).is_some() {
            self.is_survey_outdated = false;
            jobs.push(build_job(None));
        }
    }

    /// Offers the changes that need not wait any longer.
    fn review_proposal(&mut self, step: &mut Step, health: &Health, diagnoses: &Diagnoses, proposal: Proposal) {
        let Proposal { basis, workload, decision, problem, shortfall_bytes, tokens_per_second } = proposal;
        if tokens_per_second > 0.0 {
            self.tokens_per_second = tokens_per_second;
        }
        let chain_ids: Vec<ChainId> = basis.chains.keys().copied().collect();
        let lacks_source = matches!(decision.error, Some(PlacementError::NoSource { .. }));
        mark_unloadable_chains(&mut step.draft, diagnoses, lacks_source);
        let is_optional = |change: &Change| change.kind != ChangeKind::Repair;
        let is_settled = self.check_settled(step.now, decision.changes.iter().any(is_optional));
        let needs_hops = |change: &Change| is_settled && is_optional(change) && !change.unmeasured_hops.is_empty();
        self.measurement_time =
            decision.changes.iter().any(needs_hops).then(|| self.measurement_time.unwrap_or(step.now));
        let may_skip_hops = self.measurement_time.is_some_and(|time| step.now >= time + HOP_MEASUREMENT_TIMEOUT);

        self.hops.queue = decision.stale_hops;
        let (mut replacements, mut awaited_nodes) = (Vec::new(), BTreeSet::<&NodeId>::new());
        for change in decision.changes {
            let replaced: Vec<ChainId> = change.replaced.iter().map(|index| chain_ids[*index]).collect();
            let replaced_diagnoses = replaced.iter().filter_map(|id| diagnoses.get_diagnosis(id));
            let old_slot_count: u32 =
                replaced.iter().filter_map(|id| step.draft.chains.get_row(id)).map(|chain| chain.slot_count).sum();
            let loses_slots = change.added.iter().map(|layout| layout.slot_count).sum::<u32>() < old_slot_count;
            let get_grace_end = |chain| self.get_grace_end(health, chain, &change, loses_slots);
            let grace_end = replaced_diagnoses.clone().filter_map(get_grace_end).max();
            // More slots can wait until the repair has brought service back.
            let mut statuses = replaced.iter().filter_map(|id| step.draft.statuses.get_row(id));
            if change.kind == ChangeKind::Restoration && statuses.any(|status| status.phase == ChainPhase::Pending) {
                continue;
            }
            if grace_end.is_some_and(|end_time| step.now < end_time) {
                awaited_nodes.extend(replaced_diagnoses.flat_map(|chain| &chain.silent_nodes));
                self.hops.queue.extend(change.unmeasured_hops);
            } else if needs_hops(&change) && !may_skip_hops {
                self.hops.queue.extend(change.unmeasured_hops);
            } else if is_settled || !is_optional(&change) {
                replacements.extend(split_change(replaced, change));
            }
        }
        step.draft.update_summary(|summary| {
            (summary.problem, summary.shortfall_bytes) = (problem, shortfall_bytes);
            summary.awaited_nodes = awaited_nodes.into_iter().copied().collect();
        });
        if !replacements.is_empty() {
            self.offer_count += 1;
            self.offer = Some((Offer::new(step, self.term << 32 | self.offer_count, workload, replacements), basis));
        }
    }

    fn check_settled(&mut self, now: Duration, has_optional_change: bool) -> bool {
        self.settle_time = has_optional_change.then(|| self.settle_time.unwrap_or(now));
        let nodes = &self.situation.present_nodes;
        let is_measured = nodes.values().filter(|node| !node.is_measured).count() <= nodes.len() / NODES_PER_STRAGGLER;
        now >= self.arrival_time + SETTLE_PERIOD + if is_measured { Duration::ZERO } else { MEASUREMENT_PERIOD }
            || self.settle_time.is_some_and(|time| now >= time + SETTLE_TIMEOUT)
    }

    /// The time until which `change` must leave the chain that it replaces a chance to recover.
    fn get_grace_end(
        &self,
        health: &Health,
        diagnosis: &Diagnosis,
        change: &Change,
        loses_slots: bool,
    ) -> Option<Duration> {
        let trouble_time = diagnosis.trouble_time.filter(|_| diagnosis.is_faulty() && !diagnosis.is_refused)?;
        let is_costly = change.transfer_bytes > 0 || loses_slots;
        let seconds = (change.transfer_seconds / 10.0).clamp(MIN_GRACE_SECONDS, MAX_GRACE_SECONDS);
        let grace_end = is_costly.then(|| trouble_time + Duration::try_from_secs_f64(seconds).unwrap_or_default());
        let is_cold = self.is_cold_start && diagnosis.silent_nodes.iter().any(|node| !health.has_reported(node));
        let cold_period = if is_costly { COLD_GRACE_PERIOD } else { COLD_TAKEOVER_PERIOD };
        grace_end.max(is_cold.then_some(self.start_time + cold_period))
    }
}

/// Chains that replace nothing are offered separately, so that one refusal does not hold back the others.
fn split_change(replaced: Vec<ChainId>, Change { added, reason, .. }: Change) -> Vec<Replacement> {
    if !replaced.is_empty() {
        return vec![Replacement { replaced, added, reason }];
    }
    added
        .into_iter()
        .map(|layout| Replacement { replaced: Vec::new(), added: vec![layout], reason: reason.clone() })
        .collect()
}
