//! The facts on which a decision rests. A change is discarded if they no longer hold by the time it would commit.

use super::{Step, chain_health::ChainMonitor, succession::abort_planned_changes};
use crate::deployment::Placement;
use layerpool_planner::{ChainLayout, Workload};
use layerpool_types::{ChainId, NodeId};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Preconditions {
    /// The requested workload, and then the served one if there is one.
    pub workloads: Vec<Arc<Workload>>,
    /// The target chains.
    pub chains: BTreeMap<ChainId, ChainCondition>,
    /// Of the target chains.
    pub slot_count: u32,
    /// `chains` without planned changes. It is empty unless one of those chains needs a repair or is one.
    pub served_chains: BTreeMap<ChainId, ChainCondition>,
    /// See `Reclamations`.
    pub reserved_bytes: BTreeMap<NodeId, u64>,
    pub full_nodes: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct ChainCondition {
    pub is_faulty: bool,
    /// See `CurrentChain::stream_epoch`.
    pub stream_epoch: Option<u64>,
}

impl Preconditions {
    pub fn from_monitor(step: &Step, chain_monitor: &ChainMonitor) -> Self {
        let has_freed_memory = |node| step.find_facts(node).is_some_and(|facts| facts.availability.has_freed_memory());
        let get_condition = |id: &ChainId| match chain_monitor.get_health(id).filter(|health| health.is_faulty()) {
            None => ChainCondition::default(),
            Some(health) => {
                // After a lowered budget, the streams continue on their chain.
                let is_down = !health.observation.is_linked
                    || !health.failed_hops.is_empty()
                    || health.refusals.keys().any(has_freed_memory);
                ChainCondition { is_faulty: true, stream_epoch: health.stream_epoch.filter(|_| is_down) }
            }
        };
        let list_conditions =
            |placement: &Placement| placement.list_target_chains().map(|(id, _, _)| (id, get_condition(&id))).collect();
        let (served_placement, _) = abort_planned_changes(&step.deployment);
        let has_outage = served_placement
            .list_target_chains()
            .any(|(id, _, status)| status.is_pending() || status.is_broken() && get_condition(&id).is_faulty);
        Self {
            reserved_bytes: chain_monitor.reclamations.reserved_bytes.clone(),
            full_nodes: chain_monitor.reclamations.full_nodes.clone(),
            workloads: step.deployment.iter_workloads().cloned().collect(),
            chains: list_conditions(&step.deployment),
            slot_count: step.deployment.list_target_chains().map(|(_, chain, _)| chain.slot_count).sum(),
            served_chains: if has_outage { list_conditions(&served_placement) } else { BTreeMap::new() },
        }
    }

    /// Whether a change that was decided under `self` may commit in `placement`, whose preconditions are `current`.
    /// An independent one only needs its own chain to be as it was, its nodes to be free, and any slots that it adds
    /// to be still missing.
    pub fn allows_change(
        &self,
        current: &Self,
        placement: &Placement,
        replaced: &[ChainId],
        added: &[ChainLayout],
    ) -> bool {
        let has_free_nodes = || {
            let nodes =
                BTreeSet::<NodeId>::from_iter(added.iter().flat_map(|layout| &layout.stages).map(|stage| stage.node));
            let others = placement.list_target_chains().filter(|(id, _, _)| !replaced.contains(id));
            others.flat_map(|(_, chain, _)| &chain.stages).all(|stage| !nodes.contains(&stage.node))
        };
        self == current
            || self.is_independent(replaced)
                && self.workloads == current.workloads
                && replaced.iter().all(|id| self.chains.get(id) == current.chains.get(id))
                && (current.slot_count <= self.slot_count || !adds_slots(placement, replaced, added))
                && has_free_nodes()
    }

    /// Whether a change concerns at most one of several chains.
    pub fn is_independent(&self, replaced: &[ChainId]) -> bool {
        self.chains.len() > 1 && replaced.len() <= 1 && replaced.iter().all(|id| self.chains.contains_key(id))
    }
}

pub(super) fn adds_slots(placement: &Placement, replaced: &[ChainId], added: &[ChainLayout]) -> bool {
    let old_count: u32 =
        replaced.iter().filter_map(|id| placement.chains.get_row(id)).map(|chain| chain.slot_count).sum();
    added.iter().map(|layout| layout.slot_count).sum::<u32>() > old_count
}
