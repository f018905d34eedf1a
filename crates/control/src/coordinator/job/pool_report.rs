//! The planner's periodic look at the whole pool: reasons for status, background copies and missing standbys.

use super::{
    PlanJob,
    other_models::{DiskUse, charge_disks},
};
use crate::state::State;
use layerpool_planner::{
    Backups, ChainLayout, CurrentChain, Inputs, PolicyState, Workload, assess_failure, assign_backups, explain_nodes,
    sum_model_disk_bytes,
};
use layerpool_types::{ChainId, ChainPhase, ContentHash, NodeId, StorageFacts};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Each chain member costs one repair search, and in a larger pool no single node is indispensable in practice.
const MAX_ASSESSED_NODE_COUNT: usize = 32;

/// Results that no request waits for.
pub(in crate::coordinator) struct PoolReport {
    /// The workload that the results are for.
    pub workload: Arc<Workload>,
    /// For the losses that have become coverable since a chain was committed.
    pub standbys: BTreeMap<ChainId, Vec<ChainLayout>>,
    /// Only for the default model.
    pub node_report: Option<NodeReport>,
}

pub(in crate::coordinator) struct NodeReport {
    reasons: BTreeMap<NodeId, String>,
    /// `None` while a chain is loading or faulty, since the copies would compete with its transfers.
    /// Also `None` if the key is unchanged, so that noise in link estimates moves no copies.
    backups: Option<(ContentHash, Backups)>,
    indispensable_nodes: Vec<NodeId>,
}

impl PlanJob {
    /// The hash of whatever justifies a new assignment of backups. With `ignores_restarts`, no stage counts as unmeasured,
    /// and no awaited node with backups as absent or unmeasured.
    fn compute_backup_key(
        &self,
        Inputs { workload, pool, chains }: Inputs,
        other_model_bytes: &BTreeMap<NodeId, u64>,
        ignores_restarts: bool,
    ) -> ContentHash {
        let stage_nodes =
            BTreeSet::from_iter(chains.iter().flat_map(|current| &current.chain.stages).map(|stage| stage.node));
        let is_awaited = |id: &NodeId| {
            ignores_restarts && self.awaited_nodes.contains(id) && self.state.backups.get_row(id).is_some()
        };
        let present_nodes = pool.nodes.iter().filter(|(id, node)| node.is_present || is_awaited(id));
        // Default budgets differ a little between starts, so only their magnitude counts.
        let declarations: Vec<_> = present_nodes
            .map(|(id, node)| {
                (
                    id,
                    node.availability,
                    [node.budget_bytes, node.disk_budget_bytes].map(u64::checked_ilog2),
                    node.speed.and(node.uplink).is_some()
                        || ignores_restarts && stage_nodes.contains(id)
                        || is_awaited(id),
                )
            })
            .collect();
        let standby_sets = Vec::from_iter(
            self.preconditions.chains.keys().zip(chains.iter().map(|current| (current.phase, current.standbys.len()))),
        );
        let mut backup_key = ContentHash::hash_value(&(standby_sets, declarations));
        // A node that has lost its model file needs disk space for its copies.
        let lacks_weights = |storage: &StorageFacts| {
            storage.source_problem.is_some() && !storage.source_models.contains(&workload.model)
        };
        for (id, _) in self.members.iter().filter(|(_, member)| lacks_weights(&member.facts.storage)) {
            backup_key = ContentHash::hash_value(&(backup_key, id));
        }
        let model_bytes = sum_model_disk_bytes(&workload.profile) + workload.profile.metadata_bytes;
        for (id, byte_count) in other_model_bytes {
            if pool.nodes.get(id).is_some_and(|node| model_bytes + byte_count > node.disk_budget_bytes) {
                backup_key = ContentHash::hash_value(&(backup_key, id, byte_count));
            }
        }
        backup_key
    }

    pub(super) fn build_pool_report(&self, policy: &PolicyState, chains: &[CurrentChain]) -> PoolReport {
        let workload = self.get_current_workload(chains);
        let inputs = Inputs { workload, pool: &self.build_pool(workload), chains };
        let is_intact = |index: &usize| chains[*index].phase == ChainPhase::Active && !chains[*index].is_broken;
        let intact_indexes = Vec::from_iter((0..chains.len()).filter(is_intact));
        let statuses = || self.deployment.statuses.iter_rows().map(|(_, status)| status);
        let is_complete = intact_indexes.len() == chains.len() && statuses().all(|status| !status.is_broken());
        // Of many chains, one is nearly always being repaired.
        let is_stable = is_complete
            || 2 * intact_indexes.len() > chains.len()
                && statuses().all(|status| !status.is_pending() || status.is_pending_repair());
        let (chain_ids, indexes) =
            (Vec::from_iter(self.preconditions.chains.keys()), if is_stable { &intact_indexes[..] } else { &[] });
        let standbys = indexes.iter().map(|index| *chain_ids[*index]).zip(self.plan_standbys(inputs, indexes));
        PoolReport {
            workload: workload.clone(),
            standbys: standbys.filter(|(_, layouts)| !layouts.is_empty()).collect(),
            node_report: self
                .deployment
                .is_default()
                .then(|| self.build_node_report(policy, inputs, is_complete, is_stable)),
        }
    }

    fn build_node_report(
        &self,
        policy: &PolicyState,
        inputs: Inputs,
        is_complete: bool,
        is_stable: bool,
    ) -> NodeReport {
        // The pool already counts a part of what backups leave to the other models.
        let mut other_model_bytes = self.sum_other_model_bytes(inputs.pool, DiskUse::Backup);
        let backup_key = self.compute_backup_key(inputs, &other_model_bytes, false);
        // A node that has restarted is unmeasured for a moment, which must not move its copies there and back.
        let measured_key = self.compute_backup_key(inputs, &other_model_bytes, true);
        for (id, byte_count) in self.sum_other_model_bytes(inputs.pool, DiskUse::Stage) {
            other_model_bytes.entry(id).and_modify(|total| *total -= byte_count);
        }
        let assign_free_disk = || {
            if other_model_bytes.is_empty() {
                return assign_backups(inputs);
            }
            let mut pool = inputs.pool.clone();
            charge_disks(&mut pool, &other_model_bytes);
            assign_backups(Inputs { pool: &pool, ..inputs })
        };
        let old_key = self.state.summary.get_row(&()).and_then(|summary| summary.backup_key);
        let awaits_nodes = self.is_starting
            && inputs.pool.nodes.values().any(|node| !node.is_present || node.speed.and(node.uplink).is_none());
        let is_outdated = old_key.is_none_or(|key| ![backup_key, measured_key].contains(&key) && !awaits_nodes);
        let is_assessed = is_complete && inputs.pool.nodes.len() <= MAX_ASSESSED_NODE_COUNT;
        let stages = inputs.chains.iter().filter(|_| is_assessed).flat_map(|current| &current.chain.stages);
        let nodes: BTreeSet<NodeId> = stages.map(|stage| stage.node).collect();
        NodeReport {
            reasons: explain_nodes(policy, self.clock_ms, inputs),
            backups: (is_stable && is_outdated).then(|| (backup_key, assign_free_disk())),
            indispensable_nodes: nodes
                .into_iter()
                .filter(|node| assess_failure(inputs, *node).slot_count == 0)
                .collect(),
        }
    }
}

impl NodeReport {
    pub fn apply_to_state(self, state: &mut State) {
        state.update_summary(|summary| summary.indispensable_nodes = self.indispensable_nodes);
        for (node, reason) in self.reasons {
            if state.is_admitted(&node) {
                state.nodes.update_row(node, |record| record.reason = reason);
            }
        }
        let Some((key, backups)) = self.backups else { return };
        state.update_summary(|summary| summary.backup_key = Some(key));
        state.backups.replace_rows(backups.shards);
        state.backup_slices.replace_rows(backups.slices);
    }
}
