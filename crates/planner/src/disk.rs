//! Disk accounting. The planner places by these figures, and a node checks the same ones against its budget.

use crate::{
    ChainLayout,
    context::{Context, list_nodes},
    get_shard_disk_bytes, get_share_disk_bytes, list_weight_shards,
};
use layerpool_types::{ModelProfile, NodeId, ShardKey, Share, Stage};
use std::collections::BTreeMap;

pub fn sum_shard_disk_bytes(profile: &ModelProfile, keys: impl IntoIterator<Item = ShardKey>) -> u64 {
    keys.into_iter().map(|key| get_shard_disk_bytes(profile, key)).sum()
}

impl Context<'_> {
    /// Whether the node has the shard and cannot evict it during a change of plan.
    pub fn is_pinned(&self, id: NodeId, key: ShardKey) -> bool {
        self.is_assigned(id, key) && self.pool.nodes[&id].shards.contains(&key)
    }

    /// Whether a current chain makes the node load exactly `share` of the shard.
    pub fn is_share_assigned(&self, id: NodeId, key: ShardKey, share: Share) -> bool {
        let slices = self
            .assigned_slices
            .get(&id)
            .into_iter()
            .flat_map(|slices| slices.range((key, Share { start: 0, end: 0 })..));
        let mut shares = slices.take_while(|(other, _)| *other == key).map(|(_, share)| *share);
        if share.is_whole() {
            self.is_assigned(id, key) && shares.next().is_none()
        } else {
            shares.any(|own| own == share)
        }
    }

    /// The disk bytes of the shares of `stage` without its prediction layer, leaving out what `is_excluded`.
    pub fn sum_stage_disk_bytes(&self, stage: &Stage, is_excluded: impl Fn(ShardKey, Share) -> bool) -> u64 {
        let stage = Stage { has_prediction_layer: false, ..stage.clone() };
        let parts = stage.list_shard_shares(self.layer_count as u32).filter(|&(key, share)| !is_excluded(key, share));
        parts.map(|(key, share)| get_share_disk_bytes(&self.workload.profile, key, share)).sum()
    }

    /// The disk budget that is left for shards that are not pinned.
    pub fn get_free_disk_bytes(&self, id: NodeId) -> u64 {
        self.sum_pinned_bytes(id).map_or(u64::MAX, |bytes| self.pool.nodes[&id].disk_budget_bytes.saturating_sub(bytes))
    }

    /// The size of the node's shards and slices in `stages` that are not pinned. A member that has a whole shard loads
    /// its share from that, and so pins it.
    pub fn sum_added_disk_bytes(&self, stages: &[Stage], id: NodeId) -> u64 {
        let (stages, profile) = (stages.iter().filter(|stage| stage.node == id), &self.workload.profile);
        let count_added_bytes = |(key, share): (ShardKey, Share)| match self.pool.nodes[&id].shards.contains(&key) {
            true if self.is_assigned(id, key) => 0,
            true => get_shard_disk_bytes(profile, key),
            false if !share.is_whole() && self.is_share_assigned(id, key, share) => 0,
            false => get_share_disk_bytes(profile, key, share),
        };
        stages.flat_map(|stage| stage.list_shard_shares(self.layer_count as u32)).map(count_added_bytes).sum()
    }

    /// The disk budget that each node needs for the change to `layouts`, leaving out those that add no shard.
    pub fn compute_required_disk_bytes(&self, layouts: &[ChainLayout]) -> BTreeMap<NodeId, u64> {
        let compute_entry = |layout: &ChainLayout, id| {
            let added_bytes = Some(self.sum_added_disk_bytes(&layout.stages, id)).filter(|&bytes| bytes > 0)?;
            Some((id, self.sum_pinned_bytes(id)? + added_bytes))
        };
        let list_entries =
            |layout| list_nodes(std::slice::from_ref(layout)).filter_map(move |id| compute_entry(layout, id));
        layouts.iter().flat_map(list_entries).collect()
    }

    /// `None` for a node that has the whole model, usually as the user's file, and so needs no disk budget.
    fn sum_pinned_bytes(&self, id: NodeId) -> Option<u64> {
        let (node, profile) = (&self.pool.nodes[&id], &self.workload.profile);
        let pinned = node.shards.iter().copied().filter(|&key| self.is_assigned(id, key));
        let slices = self.assigned_slices.get(&id).into_iter().flatten().filter(|(key, _)| !node.shards.contains(key));
        let slice_bytes: u64 = slices.map(|&(key, share)| get_share_disk_bytes(profile, key, share)).sum();
        list_weight_shards(profile).any(|key| !node.shards.contains(&key)).then(|| {
            node.other_model_disk_bytes + profile.metadata_bytes + sum_shard_disk_bytes(profile, pinned) + slice_bytes
        })
    }
}
