//! How the planner sees the other models: the default model avoids preempting them, and an added one takes what they leave.

use super::PlanJob;
use crate::{coordinator::reservations::Reservations, members::is_reachable};
use layerpool_planner::{
    AddedInputs, ChainLayout, Change, ChangeKind, CurrentChain, Decision, Inputs, MAX_EXTRA_TRANSFER_SECONDS, Planner,
    PolicyState, Pool, Workload, decide_added_change, list_weight_shards, plan_standbys, sum_shard_disk_bytes,
};
use layerpool_types::{ChainPhase, NodeId, ShardKey, ShardSet, Stage};
use std::collections::BTreeMap;

/// What the planner is about to place.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum DiskUse {
    /// It displaces every shard of another model but the metadata and the last copies.
    Stage,
    /// It also leaves the shards of other models' stages and drafters, and their second copies.
    Backup,
}

impl PlanJob {
    pub(super) fn limit_added_pool(&self, pool: &mut Pool, workload: &Workload) {
        self.reservations.subtract_from_pool(pool, workload.model);
        for (id, node) in &mut pool.nodes {
            // Only the default model has drafts.
            node.shards.remove(&ShardKey::Prediction);
            node.disk_budget_bytes = if self.is_source(id, workload.model) { u64::MAX } else { node.disk_budget_bytes };
        }
    }

    pub(super) fn decide_added_change(&self, policy: &PolicyState, inputs: Inputs) -> Decision {
        let holders = self.members.iter().filter(|(id, _)| is_reachable(&self.members, id));
        let has_source =
            |key| holders.clone().any(|(_, member)| member.facts.can_send_shard(inputs.workload.model, key));
        let drafters = self.state.drafters.iter_rows().filter(|(_, drafter)| drafter.page_count > 0).map(|(id, _)| id);
        let mut model_counts = BTreeMap::new();
        self.reservations.iter_used_nodes().chain(drafters).for_each(|id| *model_counts.entry(id).or_default() += 1);
        let draining =
            self.deployment.list_chains().filter(|(_, _, status)| status.get_phase() == ChainPhase::Draining);
        let added = AddedInputs {
            model_counts,
            draining_stages: draining.flat_map(|(_, chain, _)| chain.stages.clone()).collect(),
            has_sources: list_weight_shards(&inputs.workload.profile).chain([ShardKey::Metadata]).all(has_source),
        };
        decide_added_change(policy, self.clock_ms, inputs, &added)
    }

    fn preempts_others(&self, stages: &[Stage]) -> bool {
        self.reservations.find_conflicts(&self.members, stages)[0]
    }

    /// The pools that the default model prefers: without the added models' chains, and else without their standbys.
    fn list_preferred_pools(&self, pool: &Pool) -> impl Iterator<Item = Pool> {
        let has_others = self.deployment.is_default() && self.reservations.iter_used_nodes().next().is_some();
        [Reservations::sum_other_bytes, Reservations::sum_standby_bytes].into_iter().filter(move |_| has_others).map(
            |sum_bytes| {
                let mut pool = pool.clone();
                pool.nodes.iter_mut().for_each(|(id, node)| node.reserve_memory(sum_bytes(&self.reservations, *id)));
                pool
            },
        )
    }

    /// Covers each loss in a preferred pool if that keeps all slots, and otherwise in the whole one.
    pub(super) fn plan_standbys(&self, inputs: Inputs, indexes: &[usize]) -> Vec<Vec<ChainLayout>> {
        let (mut chains, mut standbys) = (inputs.chains.to_vec(), vec![Vec::new(); indexes.len()]);
        for (pass, pool) in self.list_preferred_pools(inputs.pool).map(Some).chain([None]).enumerate() {
            let results = plan_standbys(
                Inputs { pool: pool.as_ref().unwrap_or(inputs.pool), chains: &chains, ..inputs },
                indexes,
                &self.awaited_nodes,
            );
            for ((mut layouts, all), &index) in results.into_iter().zip(&mut standbys).zip(indexes) {
                let CurrentChain { chain, standbys: listed, .. } = &mut chains[index];
                let is_needed = pass == 0 || listed.iter().all(|standby| self.preempts_others(&standby.stages));
                layouts.retain(|layout| pool.is_none() || is_needed && layout.slot_count == chain.slot_count);
                listed.extend(layouts.iter().map(|layout| layout.clone().into_chain(0, inputs.workload)));
                all.extend(layouts);
            }
        }
        standbys
    }

    /// Replaces repairs and drains that preempt an added model by others that keep as many slots and streams.
    pub(super) fn avoid_preemption(&self, policy: &PolicyState, inputs: Inputs, changes: &mut Vec<Change>) {
        let preempts = |change: &Change| change.added.iter().any(|layout| self.preempts_others(&layout.stages));
        if !changes
            .iter()
            .any(|change| matches!(change.kind, ChangeKind::Repair | ChangeKind::Drain) && preempts(change))
        {
            return;
        }
        let is_acceptable = |(other, change): (&Change, &Change)| {
            (other.kind, &other.replaced) == (change.kind, &change.replaced)
                && other.count_added_slots() >= change.count_added_slots()
                && other.saves_streams(inputs.chains) >= change.saves_streams(inputs.chains)
                && other.transfer_seconds <= change.transfer_seconds + MAX_EXTRA_TRANSFER_SECONDS
        };
        let plan_changes =
            |pool| Planner::default().decide_changes(policy, self.clock_ms, Inputs { pool: &pool, ..inputs }).changes;
        let mut alternatives = self.list_preferred_pools(inputs.pool).map(plan_changes);
        if let Some(others) =
            alternatives.find(|others| others.len() == changes.len() && others.iter().zip(&*changes).all(is_acceptable))
        {
            *changes = others;
        }
    }

    /// The bytes of added and draft models that `disk_use` cannot displace on each node of `pool`.
    pub(super) fn sum_other_model_bytes(&self, pool: &Pool, disk_use: DiskUse) -> BTreeMap<NodeId, u64> {
        let members = self.members.iter().filter(|(id, _)| pool.nodes.get(id).is_some_and(|node| node.is_present));
        let kept_copy_count = if disk_use == DiskUse::Stage { 1 } else { 2 };
        let mut byte_counts = BTreeMap::new();
        for model in self.state.list_retained_models() {
            if model.is_default || pool.equivalent_models.contains(&model.hash) {
                continue;
            }
            let mut kept = BTreeMap::<NodeId, ShardSet>::new();
            for (key, ids) in model.list_holders(members.clone().map(|(&id, member)| (id, &*member.facts))) {
                if key == ShardKey::Metadata || ids.len() <= kept_copy_count {
                    ids.into_iter().for_each(|id| _ = kept.entry(id).or_default().insert(key));
                }
            }
            if disk_use == DiskUse::Backup {
                for (_, chain, _) in self.state.iter_all_chains().filter(|(_, chain, _)| chain.model == model.hash) {
                    for stage in &chain.stages {
                        kept.entry(stage.node).or_default().extend(stage.list_shards(chain.get_layer_count()));
                    }
                }
                for (id, _) in self.state.drafters.iter_rows().filter(|(_, drafter)| drafter.model == model.hash) {
                    kept.entry(id).or_default().extend(model.list_drafter_shards());
                }
            }
            for (id, mut keys) in kept {
                keys.retain(|key| *key == ShardKey::Metadata || !self.is_source(&id, model.hash));
                *byte_counts.entry(id).or_default() += sum_shard_disk_bytes(&model.profile, keys);
            }
        }
        byte_counts
    }
}

pub(super) fn charge_disks(pool: &mut Pool, byte_counts: &BTreeMap<NodeId, u64>) {
    for (id, byte_count) in byte_counts {
        pool.nodes.entry(*id).and_modify(|node| node.other_model_disk_bytes += byte_count);
    }
}
