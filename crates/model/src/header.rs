//! The description of a model without its weights.

use crate::ModelConfig;
use layerpool_kernels::TensorType;
use layerpool_types::ShardKey;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A validated model: every tensor that `config` requires is present with the right shape, and there is no other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ModelHeader {
    pub name: String,
    pub config: ModelConfig,
    /// The tensors of every weight shard, in byte order and without padding. `Embedding` has `token_embd.weight`;
    /// `Head` has `output_norm.weight` and `output.weight`, which repeats the embedding if the two are tied.
    pub shards: BTreeMap<ShardKey, Vec<TensorInfo>>,
    /// An upper bound on the size of the metadata shard.
    pub metadata_bytes: u64,
}

impl ModelHeader {
    /// Empty for `Metadata` and for layers that the model does not have.
    pub fn get_tensors(&self, key: ShardKey) -> &[TensorInfo] {
        self.shards.get(&key).map_or(&[], Vec::as_slice)
    }

    /// The size of a weight shard.
    pub fn count_shard_bytes(&self, key: ShardKey) -> u64 {
        self.get_tensors(key).iter().map(|tensor| tensor.byte_count).sum()
    }

    /// The size of the embedding shard without the vision tower.
    pub fn count_table_bytes(&self) -> u64 {
        self.get_tensors(ShardKey::Embedding).first().map_or(0, |table| table.byte_count)
    }

    /// The size of all weight shards.
    pub fn count_weight_bytes(&self) -> u64 {
        self.shards.keys().map(|&key| self.count_shard_bytes(key)).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TensorInfo {
    /// The GGUF name without the `blk.N.` prefix, such as `attn_q.weight`.
    pub name: String,
    /// Vectors and routers can have any float type too.
    #[serde(with = "ggml_id")]
    pub tensor_type: TensorType,
    /// Innermost dimension first: `[length]`, `[columns, rows]` or `[columns, rows, matrices]`.
    pub shape: Vec<usize>,
    pub byte_count: u64,
}

/// Serializes a tensor type as its ggml id.
mod ggml_id {
    use super::*;
    use serde::{Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(tensor_type: &TensorType, serializer: S) -> Result<S::Ok, S::Error> {
        tensor_type.get_ggml_id().serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<TensorType, D::Error> {
        let id = u32::deserialize(deserializer)?;
        TensorType::from_ggml_id(id).ok_or_else(|| D::Error::custom(format!("unknown tensor type {id}")))
    }
}
