//! The disk space that added models and draft models take from the default model.

use super::PlanJob;
use layerpool_planner::{Pool, sum_shard_disk_bytes};
use layerpool_types::{NodeId, ShardKey, ShardSet};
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
                let placements = self.state.added_placements.iter_rows().flat_map(|(_, placement)| &placement.chains);
                for chain in placements.map(|added| &added.chain).filter(|chain| chain.model == model.hash) {
                    for stage in &chain.stages {
                        kept.entry(stage.node).or_default().extend(stage.list_shards(chain.get_layer_count()));
                    }
                }
                for (id, _) in self.state.drafters.iter_rows().filter(|(_, drafter)| drafter.model == model.hash) {
                    kept.entry(id).or_default().extend(model.list_drafter_shards());
                }
            }
            for (id, mut keys) in kept {
                if self.members.get(&id).is_some_and(|member| member.facts.storage.source_models.contains(&model.hash))
                {
                    keys.retain(|key| *key == ShardKey::Metadata);
                }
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
