//! The verified shard cache and shard transfer.
#![allow(unused)]

use layerpool_types::{ContentHash, Manifest, NodeId, ShardKey, ShardSet, ShardSource};
use std::{io, path::Path, sync::Arc};
use tokio::sync::watch;

/// What the store needs to know about other nodes. The answers may be stale.
pub trait PeerDirectory: Send + Sync {
    /// The other live nodes that announce the shard `key` of the model whose manifest hash is `model`.
    fn list_holders(&self, model: ContentHash, key: ShardKey) -> Vec<NodeId>;
    /// The estimated bits per second from `peer` to this node, or `None` if `peer` is not alive.
    fn estimate_download_rate(&self, peer: NodeId) -> Option<u64>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// A chain waits for the shards.
    Foreground,
    /// Backup copies: one download at a fraction of the link's rate, while no foreground transfer runs.
    Background,
}

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the disk budget is {missing_bytes} bytes short")]
    DiskBudget { missing_bytes: u64 },
    #[error("{0}")]
    Io(#[from] io::Error),
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Store {}

impl Store {
    /// Indexes the manifests and shards in `directory`, without reading shard contents.
    pub fn open(directory: &Path, disk_budget_bytes: u64) -> Result<Self, StoreError> {
        todo!()
    }

    /// Serves all shards of `manifest` from `source`, without copying them.
    pub fn add_source(&self, manifest: Arc<Manifest>, source: Arc<dyn ShardSource>) -> Result<(), StoreError> {
        todo!()
    }

    /// Names the current models and the shards of each that chains use here, which are never evicted. Other
    /// shards of these models are evicted only after a peer has confirmed its own copy.
    pub fn set_pins(&self, pins: Vec<(ContentHash, ShardSet)>) {
        todo!()
    }

    /// Reads a shard and verifies every chunk, so the caller must read all of it. A corrupt shard gives an
    /// `InvalidData` error and is dropped from the store: fetch it again. Reads block.
    pub fn open_shard(&self, model: ContentHash, key: ShardKey) -> Result<ShardReader, StoreError> {
        todo!()
    }

    /// The value of `NodeFacts::holdings`.
    pub fn watch_holdings(&self) -> watch::Receiver<Vec<(ContentHash, ShardSet)>> {
        todo!()
    }

    /// The value of `shard_bytes_received` in status.
    pub fn get_received_bytes(&self) -> u64 {
        todo!()
    }
}

pub struct ShardReader {}

impl io::Read for ShardReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        todo!()
    }
}

/// Moves shards between this node's store and its peers. Cheap to clone.
/// Created by `ShardExchange::start(store, transport, Arc<dyn PeerDirectory>)`, which also starts serving.
#[derive(Clone)]
pub struct ShardExchange {}

impl ShardExchange {
    /// Returns the manifest from disk, or fetches it. Retries until it succeeds or is dropped.
    pub async fn fetch_manifest(&self, model: ContentHash) -> Result<Arc<Manifest>, StoreError> {
        todo!()
    }

    /// Fetches the manifest and those of `keys` that the store lacks, calling `progress(done_bytes, total_bytes)`.
    /// Retries until it succeeds or is dropped; only a local problem, such as a full disk, is an error.
    pub async fn fetch_shards(
        &self,
        model: ContentHash,
        keys: &ShardSet,
        priority: Priority,
        progress: impl Fn(u64, u64) + Send + Sync,
    ) -> Result<(), StoreError> {
        todo!()
    }
}
