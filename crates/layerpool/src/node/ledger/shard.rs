//! The memory of one shard, which changes with the size of its cache of experts.

use super::Charge;
use layerpool_engine::{ExpertCache, LoadedShard};
use layerpool_types::{ShardKey, Share};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::{oneshot, watch};

/// What a stage loads of one shard.
#[derive(Clone, Copy)]
pub struct ShardPart {
    pub key: ShardKey,
    pub share: Share,
    /// With all experts.
    pub resident_bytes: u64,
    /// The part of `resident_bytes` that gets no memory.
    pub on_disk_bytes: u64,
}

impl ShardPart {
    pub(super) fn count_charged_bytes(&self) -> u64 {
        self.resident_bytes - self.on_disk_bytes
    }
}

/// One copy of a share of a shard's weights, for every chain that needs exactly that share.
pub struct ResidentShard {
    pub key: ShardKey,
    pub share: Share,
    /// Locked while the shard loads.
    weights: Mutex<Option<Arc<LoadedShard>>>,
    size: Mutex<ShardSize>,
}

struct ShardSize {
    /// Without one, the size cannot change.
    cache: Option<Arc<ExpertCache>>,
    on_disk_bytes: u64,
    charge: Charge,
}

impl ResidentShard {
    pub(super) fn new(part: ShardPart, charged_bytes: &watch::Sender<u64>) -> Self {
        let charge = Charge::new(charged_bytes, part.count_charged_bytes());
        let size = Mutex::new(ShardSize { cache: None, on_disk_bytes: part.on_disk_bytes, charge });
        Self { key: part.key, share: part.share, weights: Mutex::default(), size }
    }

    /// `load_weights` gets the bytes that it must leave on the disk. Blocks.
    pub fn get_or_load_weights(
        &self,
        load_weights: impl FnOnce(u64) -> anyhow::Result<LoadedShard>,
    ) -> anyhow::Result<Arc<LoadedShard>> {
        let mut weights = self.weights.lock();
        if let Some(weights) = &*weights {
            return Ok(weights.clone());
        }
        let loaded = Arc::new(load_weights(self.get_on_disk_bytes())?);
        self.size.lock().cache = loaded.get_expert_cache().cloned();
        Ok(weights.insert(loaded).clone())
    }

    /// `None` until the shard is loaded.
    pub fn find_weights(&self) -> Option<Arc<LoadedShard>> {
        self.weights.try_lock()?.clone()
    }

    pub fn get_expert_cache(&self) -> Option<Arc<ExpertCache>> {
        self.size.lock().cache.clone()
    }

    pub(super) fn get_on_disk_bytes(&self) -> u64 {
        self.size.lock().on_disk_bytes
    }

    /// Whether the shard has the size of `part`, or can get it.
    pub(super) fn can_serve_part(&self, part: &ShardPart) -> bool {
        let size = self.size.lock();
        size.cache.is_some() || size.on_disk_bytes == part.on_disk_bytes
    }

    /// Charges further memory at once. Freed memory stays charged until the result completes. Blocks.
    pub(super) fn resize_cache(&self, on_disk_bytes: u64) -> oneshot::Receiver<()> {
        let (mut size, (sender, release)) = (self.size.lock(), oneshot::channel());
        if let Some(cache) = size.cache.clone().filter(|_| size.on_disk_bytes != on_disk_bytes) {
            let byte_count = size.charge.byte_count + std::mem::replace(&mut size.on_disk_bytes, on_disk_bytes);
            let excess = size.charge.change_size(byte_count.saturating_sub(on_disk_bytes));
            drop(size);
            cache.resize_memory(on_disk_bytes, (excess, sender));
        }
        release
    }
}
