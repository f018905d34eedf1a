//! Chains: immutable assignments of every layer to nodes.

use crate::{ContentHash, NodeId, PAGE_TOKENS, ShardKey};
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
}

impl Stage {
    pub fn get_layers(&self) -> Range<u32> {
        self.first_layer..self.first_layer + self.layer_count
    }

    /// The weight shards of this stage in a model of `model_layer_count` layers.
    pub fn list_shards(&self, model_layer_count: u32) -> impl Iterator<Item = ShardKey> + use<> {
        let embedding = (self.first_layer == 0 || self.has_prediction_layer).then_some(ShardKey::Embedding);
        let head = (self.get_layers().end == model_layer_count).then_some(ShardKey::Head);
        let prediction = self.has_prediction_layer.then_some(ShardKey::Prediction);
        embedding.into_iter().chain(self.get_layers().map(ShardKey::Layer)).chain(head).chain(prediction)
    }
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
        ChainId { epoch: self.epoch, hash: ContentHash::hash_value(self) }
    }

    /// Whether both chains have the same model and context.
    pub fn can_exchange_streams(&self, other: &Self) -> bool {
        (self.model, self.context_tokens) == (other.model, other.context_tokens)
    }

    pub fn get_layer_count(&self) -> u32 {
        self.stages.last().map_or(0, |stage| stage.get_layers().end)
    }

    /// Sessions that may run at once. Those beyond `slot_count` use pages that the others leave free.
    pub fn get_max_session_count(&self) -> u32 {
        count_max_sessions(self.slot_count)
    }

    pub fn has_prediction_layer(&self) -> bool {
        self.stages.last().is_some_and(|stage| stage.has_prediction_layer)
    }

    pub fn get_page_count(&self) -> u32 {
        count_pages(self.slot_count, self.context_tokens)
    }
}

pub fn count_max_sessions(slot_count: u32) -> u32 {
    const SESSIONS_PER_SLOT: u32 = 8;
    /// Batches of more sessions hardly raise the chain's throughput, so each would only slow down the others.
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
