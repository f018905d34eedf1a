//! Judges each committed chain by the reports of its stages.

use super::{
    Step,
    health::{Health, MAX_REPORT_AGE},
    hop_faults::HopFaults,
    lifecycle::{REACTIVATION_DELAY, compute_early_answer_cutoff},
    paths::Paths,
};
use crate::{
    answers::{MAX_SAMPLE_AGE, RunningAnswers},
    members::lacks_shard_source,
    outages::Outages,
    state::State,
};
use layerpool_planner::{Hop, is_over_budget, list_hops};
use layerpool_types::{
    Availability, Chain, ChainId, ChainPhase, ChainReport, HopFault, MAX_DOWNLOAD_COUNT, NodeFacts, NodeId,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// The accepted age of a report from a node that its predecessor cannot reach, and from its chain's other nodes.
const UNREACHABLE_REPORT_AGE: Duration = Duration::from_millis(200);
const INTERRUPTED_REPORT_AGE: Duration = Duration::from_millis(1500);
/// A node of a pending chain may be slow to answer, because a shard transfer fills its link.
const PENDING_PING_TIMEOUT: Duration = Duration::from_secs(3);
/// A chain that is not serving has stalled once no stage's report changes for at least this long.
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(120);
/// The stall timeout of a loaded node that cannot connect to itself. It exceeds the outages that streams outlast.
const OWN_HOP_TIMEOUT: Duration = Duration::from_secs(40);
/// A hard disk's rate while it reads several files at once.
const SLOW_DISK_BYTES_PER_SECOND: u64 = 50_000_000;
/// A node that refused or stalled for a reason that its declared budgets do not show gets no layers for this long.
const REFUSAL_EXCLUSION: Duration = Duration::from_secs(30);
const STALL_REASON: &str = "it made no progress in loading its layers";

#[derive(Default)]
pub(super) struct Diagnosis {
    /// Every stage is loaded, and heartbeats travel around the chain.
    pub is_linked: bool,
    /// Some stage has shown that the chain cannot serve. With missing reports, neither this nor `is_linked` holds.
    pub is_interrupted: bool,
    /// Since when the chain has not been linked.
    pub interruption_time: Option<Duration>,
    /// Since when the chain has been faulty.
    pub fault_time: Option<Duration>,
    /// Nodes that do not answer, and may return.
    pub silent_nodes: Vec<NodeId>,
    /// A stage's process has exited and not returned, as opposed to being suspended or cut off.
    pub has_exited_stage: bool,
    /// A stage has announced its termination since the chain was last linked, so it may be restarting.
    pub has_terminated_stage: bool,
    /// The age of the oldest running answer at `interruption_time`.
    pub answer_age: Option<Duration>,
    /// The first stage is on this leader, which has just restarted, so no process knows whether answers are running.
    pub has_unknown_answers: bool,
    /// When the oldest answer that runs now started.
    pub answer_start_time: Option<Duration>,
    /// Once a draining chain has been reactivated, the middle of its first long drain, in which no answer has started.
    /// After a restart of this process, the time at which it first saw the chain drain with a long answer.
    pub early_answer_cutoff: Option<Duration>,
    /// The reason for each node that has refused, stalled, lowered its budget or been removed. Waiting does not help.
    pub refusals: BTreeMap<NodeId, String>,
    pub failed_hops: Vec<Hop>,
    /// Since when the first of `failed_hops` has been at fault.
    pub hop_fault_time: Option<Duration>,
    /// Every stage has its shards on disk.
    pub is_fetched: bool,
    /// When `is_fetched` last held, or else `phase_time`.
    pub fetched_time: Duration,
    /// Nodes whose memory an older chain still holds.
    pub waiting_nodes: Vec<NodeId>,
    pub has_requests: bool,
    /// When this leader first saw the chain in its present phase; for a drain, also as a follower.
    pub phase_time: Duration,
    /// The phase at the start of the current step.
    pub phase: Option<ChainPhase>,
    reports: BTreeMap<NodeId, ChainReport>,
    progress_time: Duration,
    hop_faults: HopFaults,
}

#[derive(Default)]
pub(super) struct Diagnoses(pub BTreeMap<ChainId, Diagnosis>);

impl Diagnoses {
    /// Returns `None` for a chain that the current step has added.
    pub fn get_diagnosis(&self, id: &ChainId) -> Option<&Diagnosis> {
        self.0.get(id)
    }

    pub fn update_chains(
        &mut self,
        step: &mut Step,
        health: &mut Health,
        paths: &Paths,
        answers: &RunningAnswers,
        outages: &Outages,
    ) {
        let state = step.draft.clone();
        let is_committed = |id: &ChainId| state.chains.get_row(id).is_some();
        let ended = self.0.iter().filter(|(id, _)| !is_committed(id)).map(|(_, diagnosis)| diagnosis);
        for diagnosis in ended.filter(|diagnosis| diagnosis.phase == Some(ChainPhase::Pending)) {
            for (node, reason) in diagnosis.list_faulty_nodes(step) {
                health.record_failed_plan(step.now, node, reason);
            }
        }
        self.0.retain(|id, _| is_committed(id));
        for (id, chain, status) in state.list_chains() {
            let create_diagnosis = || Diagnosis {
                interruption_time: outages.find_start_time(&id),
                early_answer_cutoff: outages.find_early_answer_cutoff(&id),
                ..Diagnosis::default()
            };
            let diagnosis = self.0.entry(id).or_insert_with(create_diagnosis);
            let previous_phase = diagnosis.phase.replace(status.phase);
            if (previous_phase, status.phase) == (Some(ChainPhase::Draining), ChainPhase::Active) {
                let cutoff = compute_early_answer_cutoff(diagnosis.phase_time, step.now);
                diagnosis.early_answer_cutoff = diagnosis.early_answer_cutoff.or(cutoff);
            }
            if previous_phase != Some(status.phase) {
                diagnosis.phase_time = outages.find_drain_time(&id).unwrap_or(step.now);
                diagnosis.progress_time = step.now;
                if status.phase == ChainPhase::Active {
                    chain.stages.iter().for_each(|stage| health.record_activation(stage.node));
                }
            }
            let nodes: BTreeSet<NodeId> = chain.stages.iter().map(|stage| stage.node).collect();
            let find_report = |node: &NodeId| Some((*node, health.get_report(step.now, node)?.get(&id)?.clone()));
            let reports = nodes.iter().filter_map(find_report).collect();
            if diagnosis.reports != reports {
                (diagnosis.reports, diagnosis.progress_time) = (reports, step.now);
            }
            let mut hop_faults = diagnosis.list_hop_faults(&nodes);
            // The links of a chain that has loaded are better evidence than checks of their paths.
            if status.phase == ChainPhase::Pending && !nodes.iter().all(|node| diagnosis.is_loaded(node)) {
                let failed = list_hops(&chain.stages).filter(|hop| paths.has_failed_repeatedly(*hop));
                hop_faults.extend(failed.map(|hop| (hop, HopFault::Degraded)));
            }
            diagnosis.evaluate_reports(step, health, chain, &nodes, &hop_faults);
            // A stage that cannot reach the leader cannot report the fault of its own hop.
            if let Some(leader) =
                state.header.leader.filter(|_| hop_faults.is_empty() && status.phase != ChainPhase::Pending)
            {
                hop_faults.extend(diagnosis.silent_nodes.iter().map(|node| ((leader, *node), HopFault::Silent)));
            }
            // A node drops the link to itself when its computation stalls, and then refuses the chain with that reason.
            hop_faults.retain(|(from, to), _| from != to);
            diagnosis.update_failed_hops(step, health, &hop_faults);
            let find_age = |time| answers.find_age(&chain.stages.first()?.node, &id, time);
            let estimate_age = |time| {
                let first_node = &chain.stages.first().filter(|_| !health.is_cluster_restart)?.node;
                // A first stage that has restarted during another stage's outage knows no answers, so its reports prove nothing.
                let is_unlinked_leader = Some(*first_node) == state.header.leader
                    && diagnosis.silent_nodes.iter().any(|node| !health.has_reported(node));
                let report_time = health.find_report_time(first_node).filter(|_| !is_unlinked_leader);
                answers.estimate_age(first_node, &id, status.phase, time, report_time)
            };
            diagnosis.answer_age =
                diagnosis.interruption_time.and_then(|time| find_age(time).or_else(|| estimate_age(time)));
            let is_first_stage = chain.stages.first().map(|stage| stage.node) == state.header.leader;
            diagnosis.has_unknown_answers = is_first_stage && step.now < MAX_SAMPLE_AGE;
            diagnosis.answer_start_time = find_age(step.now).map(|age| step.now.saturating_sub(age));
            // An answer that is older than this process may have had a reactivation of which it has no record.
            if status.phase == ChainPhase::Draining
                && find_age(step.now).is_some_and(|age| age >= step.now.max(REACTIVATION_DELAY))
            {
                diagnosis.early_answer_cutoff.get_or_insert(step.now);
            }
            // A withdrawn change must not keep a later one from reactivating the chain.
            if status.is_target() && diagnosis.is_linked {
                let start_time = diagnosis.answer_start_time;
                diagnosis.early_answer_cutoff.take_if(|cutoff| start_time.is_none_or(|time| time >= *cutoff));
            }
            let find_refusal = |node: &NodeId| Some((*node, diagnosis.check_refusal(step, health, id, chain, *node)?));
            diagnosis.refusals = nodes.iter().filter_map(find_refusal).collect();
            diagnosis.check_progress(step, health, id, chain, &nodes);
            diagnosis.fault_time = diagnosis.is_faulty().then(|| diagnosis.fault_time.unwrap_or(step.now));
        }
    }
}

/// A report does not change while a node syncs, verifies or loads whole shards, which takes minutes for a large model.
fn compute_stall_timeout(chain: &Chain) -> Duration {
    let layer_bytes = chain.stages.iter().map(|stage| stage.memory.weight_bytes / u64::from(stage.layer_count.max(1)));
    let shard_seconds = layer_bytes.max().unwrap_or(0) / SLOW_DISK_BYTES_PER_SECOND;
    MIN_STALL_TIMEOUT + Duration::from_secs(shard_seconds * MAX_DOWNLOAD_COUNT as u64)
}

impl Diagnosis {
    /// Whether the chain needs other nodes or another order, as opposed to time for loading.
    pub fn is_faulty(&self) -> bool {
        !self.refusals.is_empty() || !self.silent_nodes.is_empty() || !self.failed_hops.is_empty()
    }

    /// The nodes that make the chain faulty, each with the reason.
    fn list_faulty_nodes(&self, step: &Step) -> BTreeMap<NodeId, String> {
        let silent = self.silent_nodes.iter().map(|node| (*node, "it stopped answering".to_owned()));
        let ends = self.failed_hops.iter().flat_map(|&(from, to)| [(from, to), (to, from)]);
        let ends = ends.map(|(node, peer)| (node, format!("its path to {} failed", step.draft.get_node_name(&peer))));
        silent.chain(ends).chain(self.refusals.clone()).collect()
    }

    fn list_hop_faults(&self, nodes: &BTreeSet<NodeId>) -> BTreeMap<Hop, HopFault> {
        let select_fault = |(node, report): (&NodeId, &ChainReport)| match *report {
            ChainReport::Loaded { hop_fault: Some((next, fault)), .. } if nodes.contains(&next) => {
                Some(((*node, next), fault))
            }
            _ => None,
        };
        self.reports.iter().filter_map(select_fault).collect()
    }

    fn select_stall_timeout(&self, chain: &Chain) -> Duration {
        let has_own_hop_fault = self.reports.iter().any(
            |(node, report)| matches!(report, ChainReport::Loaded { hop_fault: Some((next, _)), .. } if next == node),
        );
        if has_own_hop_fault && chain.stages.iter().all(|stage| self.is_loaded(&stage.node)) {
            OWN_HOP_TIMEOUT
        } else {
            compute_stall_timeout(chain)
        }
    }

    fn is_loaded(&self, node: &NodeId) -> bool {
        matches!(self.reports.get(node), Some(ChainReport::Loaded { .. }))
    }

    fn is_waiting(&self, node: &NodeId) -> bool {
        self.reports.get(node) == Some(&ChainReport::WaitingForMemory)
    }

    fn evaluate_reports(
        &mut self,
        step: &mut Step,
        health: &mut Health,
        chain: &Chain,
        nodes: &BTreeSet<NodeId>,
        hop_faults: &BTreeMap<Hop, HopFault>,
    ) {
        let now = step.now;
        let is_linked = |report: &ChainReport| matches!(report, ChainReport::Loaded { is_linked: true, .. });
        let first_report = chain.stages.first().and_then(|stage| self.reports.get(&stage.node));
        self.silent_nodes = nodes.iter().filter(|node| health.is_silent(now, node)).copied().collect();
        // A stage that only the leader cannot reach interrupts nothing while the others see heartbeats pass through it.
        self.is_interrupted = !hop_faults.is_empty()
            || first_report.is_some_and(|report| !is_linked(report))
            || nodes.iter().any(|node| health.get_report(now, node).is_some() && !self.is_loaded(node))
            || nodes.iter().any(|node| step.draft.is_removed(node))
            || !self.silent_nodes.is_empty() && !self.reports.values().any(is_linked);
        self.is_linked = !self.is_interrupted && first_report.is_some();
        if self.phase == Some(ChainPhase::Pending) {
            self.silent_nodes.retain(|node| health.has_missed_pings(now, node, PENDING_PING_TIMEOUT));
        } else if !self.is_interrupted {
            self.silent_nodes.clear();
        }
        self.interruption_time = (!self.is_linked).then(|| self.interruption_time.unwrap_or(now));
        self.has_requests = !matches!(first_report, Some(ChainReport::Loaded { has_requests: false, .. }));
        self.waiting_nodes = nodes.iter().filter(|node| self.is_waiting(node)).copied().collect();
        let is_loading = |node: &NodeId| matches!(self.reports.get(node), Some(ChainReport::Loading { .. }));
        self.is_fetched = nodes.iter().all(|node| self.is_waiting(node) || is_loading(node) || self.is_loaded(node));
        self.fetched_time = if self.is_fetched { now } else { self.fetched_time.max(self.phase_time) };
        self.has_exited_stage =
            hop_faults.iter().any(|((_, next), fault)| *fault == HopFault::Closed && self.silent_nodes.contains(next));
        let is_terminating = |node| step.members.get(node).is_some_and(|member| member.facts.is_terminating);
        self.has_terminated_stage = !self.is_linked && (self.has_terminated_stage || nodes.iter().any(is_terminating));

        let is_active = self.phase == Some(ChainPhase::Active);
        for node in nodes {
            let is_unreachable = hop_faults.keys().any(|(_, next)| next == node);
            let max_age = match (is_unreachable, is_active && self.is_interrupted) {
                // A stage that is known to be fetching or loading is expected to be unreachable.
                (true, _) if self.is_loaded(node) => UNREACHABLE_REPORT_AGE,
                (true, _) | (_, true) => INTERRUPTED_REPORT_AGE,
                _ => MAX_REPORT_AGE,
            };
            health.request_report(step, *node, max_age);
        }
    }

    /// Returns why `node` has given up its part, if it has. A node whose declarations do not explain why is excluded.
    fn check_refusal(
        &self,
        step: &Step,
        health: &mut Health,
        id: ChainId,
        chain: &Chain,
        node: NodeId,
    ) -> Option<String> {
        let facts = step.members.get(&node).map(|member| &member.facts);
        // A node that lowers its budget keeps its layers for the running answers, unless its own process exits.
        let has_answers = self.phase == Some(ChainPhase::Draining) || self.answer_age.is_some();
        let has_exited = self.has_exited_stage && self.silent_nodes.contains(&node);
        let keeps_layers = has_answers && !has_exited && (self.is_loaded(&node) || !self.reports.contains_key(&node));
        let declared_reason = facts.and_then(|facts| match facts.availability {
            Availability::Paused | Availability::MemoryPressure => Some("it gave up its memory"),
            _ if keeps_layers => None,
            _ => is_over_budget(&chain.stages, node, facts.budget_bytes).then_some("it lowered its memory budget"),
        });
        if let Some(ChainReport::Refused { reason }) = self.reports.get(&node) {
            if facts.is_some_and(|facts| supplies_only_replacement(&step.draft, facts, chain)) {
                health.readmit_node(node, id);
            } else if declared_reason.is_none() && facts.is_none_or(|facts| facts.storage.disk_problem.is_none()) {
                health.exclude_node(step, node, REFUSAL_EXCLUSION, Some(id), reason.clone());
            }
            return Some(reason.clone());
        }
        if self.is_linked {
            health.readmit_node(node, id);
        }
        let is_stalled = self.is_interrupted
            && step.now >= self.progress_time + self.select_stall_timeout(chain)
            && health.is_excluded(&node);
        let removal = step.draft.is_removed(&node).then_some("it was removed");
        declared_reason.or(is_stalled.then_some(STALL_REASON)).or(removal).map(str::to_owned)
    }

    fn update_failed_hops(&mut self, step: &mut Step, health: &Health, hop_faults: &BTreeMap<Hop, HopFault>) {
        let is_loading = |(_, next)| !matches!(self.reports.get(&next), None | Some(ChainReport::Loaded { .. }));
        let failed_hops = self.hop_faults.update_faults(step, health, hop_faults, is_loading);
        for &(from, to) in failed_hops.keys().filter(|hop| !self.failed_hops.contains(hop)) {
            tracing::info!(
                "the hop from {} to {} has failed",
                step.draft.get_node_name(&from),
                step.draft.get_node_name(&to)
            );
            step.update_policy(|policy, clock_ms| policy.record_hop_failure((from, to), clock_ms));
        }
        self.hop_fault_time = failed_hops.values().copied().min();
        self.failed_hops = failed_hops.into_keys().collect();
    }

    /// Blames a stall on the nodes that are still fetching or loading, or else on the first stage.
    fn check_progress(
        &mut self,
        step: &mut Step,
        health: &mut Health,
        id: ChainId,
        chain: &Chain,
        nodes: &BTreeSet<NodeId>,
    ) {
        let is_draining = self.is_fetched && !self.waiting_nodes.is_empty();
        if self.is_linked || is_draining || !self.silent_nodes.is_empty() {
            self.progress_time = step.now;
        } else if step.now >= self.progress_time + self.select_stall_timeout(chain) && !self.is_faulty() {
            let mut stalled: Vec<_> =
                nodes.iter().filter(|node| !self.is_loaded(node) && !self.is_waiting(node)).collect();
            if stalled.iter().any(|node| lacks_shard_source(step.members, chain, **node)) {
                return self.progress_time = step.now;
            }
            stalled.extend(chain.stages.first().map(|stage| &stage.node).filter(|_| stalled.is_empty()));
            for node in stalled {
                health.exclude_node(step, *node, REFUSAL_EXCLUSION, Some(id), STALL_REASON.into());
                step.update_policy(|policy, clock_ms| policy.record_node_failure(*node, clock_ms));
            }
        }
    }
}

/// Whether a node has a source of the requested model and none of the model of `chain`. Its refusal of `chain` then does
/// not apply to the requested model, for which it needs no disk space.
fn supplies_only_replacement(state: &State, facts: &NodeFacts, chain: &Chain) -> bool {
    let (requested, models) = (state.get_requested_workload(), &facts.storage.source_models);
    requested.is_some_and(|requested| models.contains(&requested.model)) && !models.contains(&chain.model)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simulation::build_workload;
    use layerpool_planner::ChainLayout;
    use layerpool_types::{Stage, StageMemory};

    #[test]
    fn stall_timeout_grows_with_the_size_of_a_layer() {
        let compute_seconds = |layer_bytes: u64| {
            let memory = StageMemory { weight_bytes: 10 * layer_bytes, ..StageMemory::default() };
            let stages = vec![Stage { node: NodeId([0; 32]), first_layer: 0, layer_count: 10, memory }];
            compute_stall_timeout(&ChainLayout { slot_count: 1, stages }.into_chain(1, &build_workload(0))).as_secs()
        };
        assert_eq!([44_000_000, 4_400_000_000].map(compute_seconds), [120, 472]);
    }
}
