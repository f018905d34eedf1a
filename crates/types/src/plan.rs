//! Chains: immutable assignments of every layer to nodes.

use crate::{ContentHash, NodeId, PAGE_TOKENS, ShardKey, Share};
use serde::{Deserialize, Serialize};
use std::{fmt, ops::Range};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageMemory {
    pub weight_bytes: u64,
    pub cache_bytes: u64,
    /// Working memory, network buffers and transfer buffers.
    pub scratch_bytes: u64,
}

impl StageMemory {
    pub fn get_total_bytes(&self) -> u64 {
        self.weight_bytes + self.cache_bytes + self.scratch_bytes
    }
}

/// How a stage that reads experts from its disk divides its weights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpertPaging {
    /// The part of `StageMemory::weight_bytes` without which the stage cannot serve. The rest caches further experts.
    pub pinned_bytes: u64,
    /// The expert bytes that exceed that cache.
    pub on_disk_bytes: u64,
}

/// One node's part of a chain. Consecutive stages with equal layers are the members of a group, and compute each of
/// those layers together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stage {
    pub node: NodeId,
    pub first_layer: u32,
    /// At least one, unless the model is an embedding model.
    pub layer_count: u32,
    pub memory: StageMemory,
    /// Only in a last stage, which then holds the embedding too.
    #[serde(default)]
    pub has_prediction_layer: bool,
    /// The shares of a group's members partition the whole, in the order of the stages.
    #[serde(default)]
    pub share: Share,
    /// `None` if the stage has memory for all of its weights.
    #[serde(default)]
    pub expert_paging: Option<ExpertPaging>,
}

impl Stage {
    /// A stage that has whole layers in memory, and no prediction layer.
    pub fn new(node: NodeId, first_layer: u32, layer_count: u32, memory: StageMemory) -> Self {
        let share = Share::WHOLE;
        Self { node, first_layer, layer_count, memory, has_prediction_layer: false, share, expert_paging: None }
    }

    /// Whether this is its chain's first stage, which embeds the tokens.
    pub fn is_first(&self) -> bool {
        self.first_layer == 0 && self.share.is_first()
    }

    /// Whether this is the last stage of a chain of `model_layer_count` layers, which samples.
    pub fn is_last(&self, model_layer_count: u32) -> bool {
        self.get_layers().end == model_layer_count && self.share.is_last()
    }

    pub fn get_layers(&self) -> Range<u32> {
        self.first_layer..self.first_layer + self.layer_count
    }

    /// The expert bytes for which this stage has no memory.
    pub fn get_on_disk_bytes(&self) -> u64 {
        self.expert_paging.map_or(0, |paging| paging.on_disk_bytes)
    }

    /// The part of the shard `key`, one of `list_shards`, that this stage loads.
    pub fn get_shard_share(&self, key: ShardKey) -> Share {
        match key {
            ShardKey::Layer(_) => self.share,
            // A prediction layer drafts with the whole head.
            ShardKey::Head if !self.has_prediction_layer => self.share,
            _ => Share::WHOLE,
        }
    }

    /// Each of `list_shards` with its share.
    pub fn list_shard_shares(&self, model_layer_count: u32) -> impl Iterator<Item = (ShardKey, Share)> {
        self.list_shards(model_layer_count).map(|key| (key, self.get_shard_share(key)))
    }

    /// Those of `list_shards` that make this stage's node a holder. A member stores only slices of the others.
    pub fn list_whole_shards(&self, model_layer_count: u32) -> impl Iterator<Item = ShardKey> {
        self.list_shards(model_layer_count).filter(|&key| self.get_shard_share(key).is_whole())
    }

    /// The weight shards of this stage in a model of `model_layer_count` layers.
    pub fn list_shards(&self, model_layer_count: u32) -> impl Iterator<Item = ShardKey> + use<> {
        let embedding = (self.is_first() || self.has_prediction_layer).then_some(ShardKey::Embedding);
        let head = (self.get_layers().end == model_layer_count).then_some(ShardKey::Head);
        let prediction = self.has_prediction_layer.then_some(ShardKey::Prediction);
        embedding.into_iter().chain(self.get_layers().map(ShardKey::Layer)).chain(head).chain(prediction)
    }
}

/// The members of each group of `stages`. A stage without a group is the only member of its own.
pub fn list_groups(stages: &[Stage]) -> impl Iterator<Item = &[Stage]> + Clone {
    stages.chunk_by(|left, right| (left.first_layer, left.layer_count) == (right.first_layer, right.layer_count))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChainId {
    pub epoch: u64,
    pub hash: ContentHash,
}

impl ChainId {
    /// Whether the plan `plan_epoch` listed this chain, which still exists, when it was committed. Every plan from a
    /// chain's first to its removal lists it.
    pub fn is_listed_by(self, plan_epoch: u64) -> bool {
        self.epoch <= plan_epoch
    }
}

impl fmt::Display for ChainId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:.12}", self.epoch, self.hash)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    /// The epoch of the first plan that listed this chain.
    pub epoch: u64,
    /// The hash of the model's manifest.
    pub model: ContentHash,
    pub slot_count: u32,
    pub context_tokens: u32,
    /// In layer order. A node may appear more than once.
    pub stages: Vec<Stage>,
}

impl Chain {
    pub fn compute_id(&self) -> ChainId {
        ChainId { epoch: self.epoch, hash: ContentHash::hash_value(&self.build_hash_input()) }
    }

    /// Whether both chains have the same model and context.
    pub fn can_exchange_streams(&self, other: &Self) -> bool {
        (self.model, self.context_tokens) == (other.model, other.context_tokens)
    }

    pub fn get_layer_count(&self) -> u32 {
        self.stages.last().map_or(0, |stage| stage.get_layers().end)
    }

    /// The indexes of the stages that compute the layers of `stage_index`, which is one of them.
    pub fn locate_group(&self, stage_index: usize) -> Range<usize> {
        let first_layer = self.stages[stage_index].first_layer;
        self.stages.partition_point(|stage| stage.first_layer < first_layer)
            ..self.stages.partition_point(|stage| stage.first_layer <= first_layer)
    }

    /// Whether the last layers have a group, each member of which computes the logits of its share of the vocabulary.
    pub fn is_head_divided(&self) -> bool {
        self.stages.last().is_some_and(|stage| !stage.share.is_whole())
    }

    /// The indexes of the other members of the group of `stage_index`.
    pub fn list_peer_members(&self, stage_index: usize) -> impl Iterator<Item = usize> + use<> {
        self.locate_group(stage_index).filter(move |&index| index != stage_index)
    }

    /// Sessions that may run at once. Those beyond `slot_count` use pages that the others leave free.
    pub fn get_max_session_count(&self) -> u32 {
        /// With this many rows, a batch of a mixture of experts multiplies for about as long as it reads.
        const SESSIONS_PER_GROUP: u32 = 96;
        /// A short prompt and its answer.
        const MIN_PAGES_PER_SESSION: u32 = 8;
        let group_count = list_groups(&self.stages).count() as u32;
        // A prediction layer has memory of its own for each session.
        let page_count = if self.has_prediction_layer() { 0 } else { self.get_page_count() };
        count_max_sessions(self.slot_count)
            .max((page_count / MIN_PAGES_PER_SESSION).min(SESSIONS_PER_GROUP * (group_count + 1)))
    }

    pub fn has_prediction_layer(&self) -> bool {
        self.stages.last().is_some_and(|stage| stage.has_prediction_layer)
    }

    pub fn get_page_count(&self) -> u32 {
        count_pages(self.slot_count, self.context_tokens)
    }
}

/// The sessions that a chain runs whatever its load, and for which a prediction layer has memory.
pub fn count_max_sessions(slot_count: u32) -> u32 {
    const SESSIONS_PER_SLOT: u32 = 8;
    const MAX_BATCHED_SESSION_COUNT: u32 = 64;
    let batched_count = MAX_BATCHED_SESSION_COUNT.min(slot_count.saturating_mul(SESSIONS_PER_SLOT));
    batched_count.max(slot_count + slot_count.div_ceil(2))
}

/// KV pages that each stage reserves for `slot_count` sessions of `context_tokens` positions.
pub fn count_pages(slot_count: u32, context_tokens: u32) -> u32 {
    slot_count * context_tokens.div_ceil(PAGE_TOKENS)
}

/// Where a committed chain is in its lifecycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChainPhase {
    /// Stages fetch and load. The chain takes no request.
    Pending,
    Active,
    /// Open streams finish. The chain takes no new request.
    Draining,
}

/// Shard uploads that a node serves at once, each with one transfer buffer.
pub const MAX_UPLOAD_COUNT: usize = 8;

/// Shard downloads that a node runs at once, each with one transfer buffer.
pub const MAX_DOWNLOAD_COUNT: usize = 4;

/// The size of one transfer buffer for a model whose largest layer has `largest_layer_bytes` on disk.
pub fn get_transfer_buffer_bytes(largest_layer_bytes: u64) -> u64 {
    (largest_layer_bytes / 128).clamp(4 << 10, 512 << 10)
}
