//! What the latest reports of a chain's stages say. An observation has no history, and blames nobody.

use super::{Step, paths::Paths, timer::Timer};
use crate::chain_status::ChainStatus;
use layerpool_planner::{Hop, list_hops};
use layerpool_types::{Chain, ChainId, ChainPhase, ChainReport, HopFault, NodeId, StreamSummary};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Observation {
    pub nodes: BTreeSet<NodeId>,
    /// Of the nodes that are not silent.
    pub reports: BTreeMap<NodeId, ChainReport>,
    /// Every stage is loaded, and heartbeats travel around the chain.
    pub is_linked: bool,
    /// Some stage has shown that the chain cannot serve. With missing reports, neither this nor `is_linked` holds.
    pub is_interrupted: bool,
    /// Nodes that do not answer, and may return.
    pub silent_nodes: Vec<NodeId>,
    pub hop_faults: BTreeMap<Hop, HopFault>,
    /// `false` once the first stage has drained.
    pub has_requests: bool,
    /// From the earliest stage that knows them.
    pub streams: Option<StreamSummary>,
}

impl Observation {
    pub fn from_reports(step: &Step, paths: &Paths, (id, chain, status): (ChainId, &Chain, &ChainStatus)) -> Self {
        let nodes = BTreeSet::from_iter(chain.stages.iter().map(|stage| stage.node));
        let find_report = |node: &NodeId| Some((*node, step.get_report(node)?.get(&id)?.clone()));
        let reports = BTreeMap::from_iter(nodes.iter().filter_map(find_report));
        let is_loaded = |node| matches!(reports.get(node), Some(ChainReport::Loaded { .. }));
        let mut hop_faults = BTreeMap::from_iter(reports.iter().filter_map(|(node, report)| match *report {
            ChainReport::Loaded { hop_fault: Some((next, fault)), .. } if nodes.contains(&next) => {
                Some(((*node, next), fault))
            }
            _ => None,
        }));
        hop_faults.retain(|(from, to), fault| {
            *fault != HopFault::Unstable || ![from, to].into_iter().any(|node| step.has_recent_suspension(node))
        });
        // The links of a chain that has loaded are better evidence than checks of their paths.
        if status.is_pending() && !nodes.iter().all(is_loaded) {
            let failed = list_hops(&chain.stages).filter(|hop| paths.has_failed_repeatedly(*hop));
            hop_faults.extend(failed.map(|hop| (hop, HopFault::Degraded)));
        }
        let is_linked = |report: &ChainReport| matches!(report, ChainReport::Loaded { is_linked: true, .. });
        let first_report = chain.stages.first().and_then(|stage| reports.get(&stage.node));
        let mut silent_nodes = Vec::from_iter(nodes.iter().copied().filter(|node| step.is_silent(node)));
        // No other stage can report the exit of a chain's only node. A firewall refuses too, but its node answers.
        let exited_nodes = silent_nodes.iter().filter(|node| nodes.len() == 1 && step.has_refused_connection(node));
        hop_faults.extend(exited_nodes.map(|node| ((*node, *node), HopFault::Closed)));
        // A stage that only the leader cannot reach interrupts nothing while the others see heartbeats pass through it.
        let is_interrupted = hop_faults.values().any(|fault| *fault != HopFault::Unstable || status.is_pending())
            || first_report.is_some_and(|report| !is_linked(report))
            || nodes.iter().any(|node| step.get_report(node).is_some() && !is_loaded(node))
            || nodes.iter().any(|node| step.next_state.is_removed(node))
            || !silent_nodes.is_empty() && !reports.values().any(is_linked);
        silent_nodes.retain(|node| match status.is_pending() {
            true => step.has_missed_pings(node, Timer::PendingPingTimeout),
            false => is_interrupted,
        });
        let streams = chain.stages.iter().find_map(|stage| match reports.get(&stage.node)? {
            ChainReport::Loaded { streams, .. } => *streams,
            _ => None,
        });
        let is_linked = !is_interrupted && first_report.is_some();
        let has_requests = !matches!(first_report, Some(ChainReport::Loaded { has_requests: false, .. }));
        Self { nodes, reports, is_linked, is_interrupted, silent_nodes, hop_faults, has_requests, streams }
    }

    /// Pings the nodes whose reports are too old for the chain's condition.
    pub fn request_reports(&self, step: &mut Step, phase: ChainPhase) {
        for node in &self.nodes {
            let is_unreachable = self.hop_faults.keys().any(|(_, next)| next == node);
            let max_age = match (is_unreachable, phase == ChainPhase::Active && self.is_interrupted) {
                _ if step.has_refused_connection(node) => Timer::UnreachableReportAge,
                // A stage that is known to be fetching or loading is expected to be unreachable.
                (true, _) if self.is_loaded(node) => Timer::UnreachableReportAge,
                (true, _) | (_, true) => Timer::InterruptedReportAge,
                _ => Timer::MaxReportAge,
            };
            step.request_report(*node, max_age.get_duration());
        }
    }

    pub fn is_loaded(&self, node: &NodeId) -> bool {
        matches!(self.reports.get(node), Some(ChainReport::Loaded { .. }))
    }

    /// Whether an older chain still holds the memory of `node`.
    pub fn is_waiting(&self, node: &NodeId) -> bool {
        self.reports.get(node) == Some(&ChainReport::WaitingForMemory)
    }

    pub fn has_waiting_node(&self) -> bool {
        self.nodes.iter().any(|node| self.is_waiting(node))
    }

    /// Whether every stage has its shards on disk.
    pub fn is_fetched(&self) -> bool {
        let is_loading = |node| matches!(self.reports.get(node), Some(ChainReport::Loading { .. }));
        self.nodes.iter().all(|node| self.is_waiting(node) || is_loading(node) || self.is_loaded(node))
    }

    /// Whether a stage's process has exited and not returned, as opposed to being suspended or cut off.
    pub fn has_exited_stage(&self) -> bool {
        self.hop_faults.iter().any(|((_, next), fault)| *fault == HopFault::Closed && self.silent_nodes.contains(next))
    }
}
