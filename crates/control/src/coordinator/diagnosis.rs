//! Judges each committed chain by the reports of its stages.

use super::{
    Step,
    health::{Health, MAX_REPORT_AGE},
};
use layerpool_planner::{Hop, get_usable_bytes};
use layerpool_types::{Availability, Chain, ChainId, ChainPhase, ChainReport, MAX_DOWNLOAD_COUNT, NodeId};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// The accepted age of a report from a node that its predecessor cannot reach, and from its chain's other nodes.
const UNREACHABLE_REPORT_AGE: Duration = Duration::from_millis(200);
const TROUBLED_REPORT_AGE: Duration = Duration::from_millis(1500);
/// A node of a pending chain may be slow to answer, because a shard transfer fills its link.
const PENDING_PING_TIMEOUT: Duration = Duration::from_secs(3);
/// A hop between two loaded, responsive nodes has failed once it is down for this long.
const HOP_TIMEOUT: Duration = Duration::from_secs(3);
/// A chain that is not serving has stalled once no stage's report changes for at least this long.
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(120);
/// A hard disk's rate while it reads several files at once.
const SLOW_DISK_BYTES_PER_SECOND: u64 = 50_000_000;
/// A node that refused or stalled for a reason that its declared budgets do not show gets no layers for this long.
const REFUSAL_EXCLUSION: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Diagnosis {
    /// Every stage is loaded, and heartbeats travel around the chain.
    pub is_linked: bool,
    /// Some stage has shown that the chain cannot serve. With missing reports, neither this nor `is_linked` holds.
    pub is_troubled: bool,
    /// Since when the chain has not been linked.
    pub trouble_time: Option<Duration>,
    /// Nodes that do not answer, and may return.
    pub silent_nodes: Vec<NodeId>,
    /// A node has refused, stalled, lowered its budget or been removed, so waiting does not help.
    pub is_refused: bool,
    pub failed_hops: Vec<Hop>,
    /// Every stage has its shards on disk.
    pub is_fetched: bool,
    /// Nodes whose memory an older chain still holds.
    pub waiting_nodes: Vec<NodeId>,
    pub has_requests: bool,
    /// When this leader first saw the chain in its present phase.
    pub phase_time: Duration,
    phase: Option<ChainPhase>,
    reports: BTreeMap<NodeId, ChainReport>,
    progress_time: Duration,
    hop_trouble_times: BTreeMap<Hop, Duration>,
}

#[derive(Default)]
pub(super) struct Diagnoses(BTreeMap<ChainId, Diagnosis>);

impl Diagnoses {
    /// Returns `None` for a chain that the current step has added.
    pub fn get_diagnosis(&self, id: &ChainId) -> Option<&Diagnosis> {
        self.0.get(id)
    }

    pub fn update_chains(&mut self, step: &mut Step, health: &mut Health) {
        let state = step.draft.clone();
        self.0.retain(|id, _| state.chains.get_row(id).is_some());
        for (id, chain, status) in state.list_chains() {
            let diagnosis = self.0.entry(id).or_default();
            if diagnosis.phase.replace(status.phase) != Some(status.phase) {
                (diagnosis.phase_time, diagnosis.progress_time) = (step.now, step.now);
            }
            let nodes: BTreeSet<NodeId> = chain.stages.iter().map(|stage| stage.node).collect();
            let find_report = |node: &NodeId| Some((*node, health.get_report(step.now, node)?.get(&id)?.clone()));
            let reports = nodes.iter().filter_map(find_report).collect();
            if diagnosis.reports != reports {
                (diagnosis.reports, diagnosis.progress_time) = (reports, step.now);
            }
            diagnosis.evaluate_reports(step, health, chain, &nodes);
            diagnosis.check_progress(step, health, chain, &nodes);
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
        self.is_refused || !self.silent_nodes.is_empty() || !self.failed_hops.is_empty()
    }

    fn is_loaded(&self, node: &NodeId) -> bool {
        matches!(self.reports.get(node), Some(ChainReport::Loaded { .. }))
    }

    fn is_waiting(&self, node: &NodeId) -> bool {
        self.reports.get(node) == Some(&ChainReport::WaitingForMemory)
    }

    fn evaluate_reports(&mut self, step: &mut Step, health: &mut Health, chain: &Chain, nodes: &BTreeSet<NodeId>) {
        let now = step.now;
        let select_hop = |(node, report): (&NodeId, &ChainReport)| match report {
            ChainReport::Loaded { unreachable_node: Some(next), .. } if nodes.contains(next) => Some((*node, *next)),
            _ => None,
        };
        let down_hops: Vec<Hop> = self.reports.iter().filter_map(select_hop).collect();
        let is_linked = |report: &ChainReport| matches!(report, ChainReport::Loaded { is_linked: true, .. });
        let first_report = chain.stages.first().and_then(|stage| self.reports.get(&stage.node));
        self.silent_nodes = nodes.iter().filter(|node| health.is_silent(now, node)).copied().collect();
        // A stage that only the leader cannot reach is no trouble while the others see heartbeats pass through it.
        self.is_troubled = !down_hops.is_empty()
            || first_report.is_some_and(|report| !is_linked(report))
            || nodes.iter().any(|node| health.get_report(now, node).is_some() && !self.is_loaded(node))
            || nodes.iter().any(|node| step.draft.is_removed(node))
            || !self.silent_nodes.is_empty() && !self.reports.values().any(is_linked);
        self.is_linked = !self.is_troubled && first_report.is_some();
        if self.phase == Some(ChainPhase::Pending) {
            self.silent_nodes.retain(|node| health.has_missed_pings(now, node, PENDING_PING_TIMEOUT));
        } else if !self.is_troubled {
            self.silent_nodes.clear();
        }
        self.trouble_time = (!self.is_linked).then(|| self.trouble_time.unwrap_or(now));
        self.has_requests = !matches!(first_report, Some(ChainReport::Loaded { has_requests: false, .. }));
        self.waiting_nodes = nodes.iter().filter(|node| self.is_waiting(node)).copied().collect();
        let is_loading = |node: &NodeId| matches!(self.reports.get(node), Some(ChainReport::Loading { .. }));
        self.is_fetched = nodes.iter().all(|node| self.is_waiting(node) || is_loading(node) || self.is_loaded(node));
        self.is_refused = nodes.iter().filter(|node| self.check_refusal(step, health, chain, **node)).count() > 0;

        let is_active = self.phase == Some(ChainPhase::Active);
        for node in nodes {
            let is_unreachable = down_hops.iter().any(|(_, next)| next == node);
            let max_age = match (is_unreachable, is_active && self.is_troubled) {
                // A stage that is known to be fetching or loading is expected to be unreachable.
                (true, _) if self.is_loaded(node) => UNREACHABLE_REPORT_AGE,
                (true, _) | (_, true) => TROUBLED_REPORT_AGE,
                _ => MAX_REPORT_AGE,
            };
            health.request_report(step, *node, max_age);
        }
        self.update_failed_hops(step, down_hops);
    }

    /// Returns whether `node` has given up its part. A node whose declarations do not explain why is excluded.
    fn check_refusal(&self, step: &Step, health: &mut Health, chain: &Chain, node: NodeId) -> bool {
        let facts = step.members.get(&node).map(|member| &member.facts);
        let stages = chain.stages.iter().filter(|stage| stage.node == node);
        let assigned_bytes: u64 = stages.map(|stage| stage.memory.get_total_bytes()).sum();
        let is_over_budget = facts.is_some_and(|facts| assigned_bytes > get_usable_bytes(facts.budget_bytes));
        let is_paused = facts
            .is_some_and(|facts| matches!(facts.availability, Availability::Paused | Availability::MemoryPressure));
        let has_refused = matches!(self.reports.get(&node), Some(ChainReport::Refused { .. }));
        if has_refused && !is_over_budget && !is_paused {
            health.exclude_node(step, node, REFUSAL_EXCLUSION);
        } else if self.is_linked {
            health.readmit_node(&node);
        }
        let is_stalled = self.is_troubled
            && step.now >= self.progress_time + compute_stall_timeout(chain)
            && health.is_excluded(&node);
        has_refused || is_over_budget || is_paused || is_stalled || step.draft.is_removed(&node)
    }

    fn update_failed_hops(&mut self, step: &mut Step, down_hops: Vec<Hop>) {
        let get_trouble_time = |hop| (hop, self.hop_trouble_times.get(&hop).copied().unwrap_or(step.now));
        let between_loaded_nodes = down_hops.into_iter().filter(|(_, next)| self.is_loaded(next));
        self.hop_trouble_times = between_loaded_nodes.map(get_trouble_time).collect();
        let timed_out = self.hop_trouble_times.iter().filter(|(_, time)| step.now >= **time + HOP_TIMEOUT);
        let failed_hops: Vec<Hop> = timed_out.map(|(hop, _)| *hop).collect();
        for hop in failed_hops.iter().filter(|hop| !self.failed_hops.contains(hop)) {
            step.update_policy(|policy, clock_ms| policy.record_hop_failure(*hop, clock_ms));
        }
        self.failed_hops = failed_hops;
    }

    /// Blames a stall on the nodes that are still fetching or loading, or else on the first stage.
    fn check_progress(&mut self, step: &mut Step, health: &mut Health, chain: &Chain, nodes: &BTreeSet<NodeId>) {
        let is_draining = self.is_fetched && !self.waiting_nodes.is_empty();
        if self.is_linked || is_draining || !self.silent_nodes.is_empty() {
            self.progress_time = step.now;
        } else if step.now >= self.progress_time + compute_stall_timeout(chain) && !self.is_faulty() {
            let mut stalled: Vec<_> =
                nodes.iter().filter(|node| !self.is_loaded(node) && !self.is_waiting(node)).collect();
            stalled.extend(chain.stages.first().map(|stage| &stage.node).filter(|_| stalled.is_empty()));
            for node in stalled {
                health.exclude_node(step, *node, REFUSAL_EXCLUSION);
                step.update_policy(|policy, clock_ms| policy.record_node_failure(*node, clock_ms));
            }
        }
    }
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
