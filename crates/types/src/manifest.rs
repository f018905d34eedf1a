//! A model as a list of content-addressed shards.

use crate::ContentHash;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// One unit of transfer and loading. A weight shard is the concatenation of its tensors' bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ShardKey {
    /// The model header, tokenizer and chat template. Every node has it.
    Metadata,
    Embedding,
    /// The final norm and the output matrix.
    Head,
    Layer(u32),
    /// The layer after the last, which only drafts tokens. A chain can run without it.
    Prediction,
}

pub type ShardSet = BTreeSet<ShardKey>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardManifest {
    pub key: ShardKey,
    pub byte_count: u64,
    /// The size of every chunk but the last.
    pub chunk_bytes: u32,
    pub chunk_hashes: Vec<ContentHash>,
}

impl ShardManifest {
    /// The content hash, which does not depend on `key`.
    pub fn compute_hash(&self) -> ContentHash {
        ContentHash::hash_value(&(self.byte_count, self.chunk_bytes, &self.chunk_hashes))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Sorted by key.
    pub shards: Vec<ShardManifest>,
}

impl Manifest {
    /// The hash by which plans name the model.
    pub fn compute_hash(&self) -> ContentHash {
        ContentHash::hash_value(self)
    }

    pub fn get_shard(&self, key: ShardKey) -> Option<&ShardManifest> {
        self.shards.binary_search_by_key(&key, |shard| shard.key).ok().map(|index| &self.shards[index])
    }
}

/// Random access to the unverified bytes of a model's shards: the user's model file, or a hub.
pub trait ShardSource: Send + Sync {
    /// Fills `buffer` from `offset` of the shard `key`. Blocks.
    fn read_shard_at(&self, key: ShardKey, offset: u64, buffer: &mut [u8]) -> std::io::Result<()>;

    /// Like `read_shard_at`, but bypasses the operating system's cache where the source can.
    fn read_uncached_at(&self, key: ShardKey, offset: u64, buffer: &mut [u8]) -> std::io::Result<()> {
        self.read_shard_at(key, offset, buffer)
    }

    /// Whether a read crosses the network.
    fn is_remote(&self) -> bool {
        false
    }

    /// Whether a new process would find the same bytes. An open file outlives its path. Blocks.
    fn is_persistent(&self) -> bool;

    /// Called after a shard's bytes have failed their hash. Blocks.
    fn report_corruption(&self) {}
}
