//! Added models and drafters yield a node's disk to the default model's stages, as they yield its memory.

use crate::{RetainedModel, members::Members, state::State};
use layerpool_planner::get_shard_disk_bytes;
use layerpool_types::{Chain, ContentHash, NodeId, ShardKey, ShardSet};
use std::collections::BTreeMap;

/// The size of each pinned shard, on the nodes that have a stage of the default model.
pub(super) struct PinnedDisk<'a> {
    members: &'a Members,
    models: Vec<RetainedModel>,
    sizes: BTreeMap<NodeId, BTreeMap<(ContentHash, ShardKey), u64>>,
}

impl<'a> PinnedDisk<'a> {
    pub fn new(state: &State, members: &'a Members) -> Self {
        let mut disk = Self { members, models: state.list_retained_models(), sizes: BTreeMap::new() };
        for (_, chain) in state.chains.iter_rows() {
            for stage in &chain.stages {
                let sizes = disk.list_sizes(stage.node, chain.model, stage.list_shards(chain.get_layer_count()));
                disk.sizes.entry(stage.node).or_default().extend(sizes);
            }
        }
        disk
    }

    /// Pins the shards of a drafter on `node`, and returns `false` instead if they do not fit.
    pub fn try_pin_drafter(&mut self, node: NodeId, model: ContentHash) -> bool {
        let keys = self.find_model(model).map(RetainedModel::list_drafter_shards).unwrap_or_default();
        self.try_pin_shards(model, [(node, keys)])
    }

    /// Pins the shards of an added model's `chain`, and returns `false` instead if they do not fit.
    pub fn try_pin_chain(&mut self, chain: &Chain) -> bool {
        let stages =
            chain.stages.iter().map(|stage| (stage.node, stage.list_shards(chain.get_layer_count()).collect()));
        self.try_pin_shards(chain.model, stages)
    }

    /// What is left of the disk budget of `node`. `None` if it has no stage of the default model.
    pub fn find_free_bytes(&self, node: NodeId) -> Option<u64> {
        let pinned_bytes = self.sizes.get(&node)?.values().sum();
        Some(self.members.get(&node)?.facts.disk_budget_bytes.saturating_sub(pinned_bytes))
    }

    fn try_pin_shards(&mut self, model: ContentHash, shards: impl IntoIterator<Item = (NodeId, ShardSet)>) -> bool {
        let mut additions = Vec::new();
        for (node, keys) in shards {
            let Some(free_bytes) = self.find_free_bytes(node) else { continue };
            let mut sizes = self.list_sizes(node, model, keys);
            sizes.retain(|shard, _| !self.sizes[&node].contains_key(shard));
            if sizes.values().sum::<u64>() > free_bytes {
                return false;
            }
            additions.push((node, sizes));
        }
        additions.into_iter().for_each(|(node, sizes)| self.sizes.entry(node).or_default().extend(sizes));
        true
    }

    /// Includes the metadata. Empty if `node` reads `model` from its source.
    fn list_sizes(
        &self,
        node: NodeId,
        model: ContentHash,
        keys: impl IntoIterator<Item = ShardKey>,
    ) -> BTreeMap<(ContentHash, ShardKey), u64> {
        // After a start, a node announces its sources only once it has opened them.
        let storage = self.members.get(&node).map(|member| &member.facts.storage);
        let is_source =
            storage.is_some_and(|storage| storage.is_opening_source || storage.source_models.contains(&model));
        let Some(RetainedModel { profile, .. }) = self.find_model(model).filter(|_| !is_source) else {
            return BTreeMap::new();
        };
        let keys = keys.into_iter().chain([ShardKey::Metadata]);
        keys.map(|key| ((model, key), get_shard_disk_bytes(profile, key))).collect()
    }

    fn find_model(&self, hash: ContentHash) -> Option<&RetainedModel> {
        self.models.iter().find(|model| model.hash == hash)
    }
}
