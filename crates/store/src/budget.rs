//! The disk budget: what `--disk` and the free space allow, and what shards leave of it to a cache.

use crate::{Store, StoreError};
use layerpool_types::ShardKey;
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::Write,
    path::Path,
    sync::Arc,
};

/// Recomputable data on the same disk, which gets the part of the budget that shards leave.
pub trait DiskCache: Send + Sync {
    fn get_used_bytes(&self) -> u64;
    /// Blocks until at most `budget_bytes` are in use.
    fn set_budget(&self, budget_bytes: u64);
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskBudget {
    /// The value of `--disk`.
    pub configured_bytes: u64,
    /// What the disk has room for. Present from a write that found it full until `configured_bytes` fit again.
    pub capacity_bytes: Option<u64>,
}

impl DiskBudget {
    pub fn get_effective_bytes(&self) -> u64 {
        self.capacity_bytes.unwrap_or(self.configured_bytes)
    }
}

impl Store {
    pub fn get_directory(&self) -> &Path {
        &self.0.directory
    }

    /// The bytes that count against the disk budget.
    pub fn get_used_bytes(&self) -> u64 {
        self.lock_index().sum_used_bytes()
    }

    /// The size of the files that the pins keep from eviction. Zero if none of them has weights.
    pub fn sum_stage_bytes(&self) -> u64 {
        let index = self.lock_index();
        let keys = index.pins.iter().flat_map(|(model, keys)| keys.iter().map(move |&key| (model, key)));
        let shards = keys.filter_map(|(model, key)| index.models.get(model)?.find_shard(key));
        // Several models may share a file.
        let files = BTreeMap::from_iter(
            shards.filter(|shard| index.has_file(shard.get_hash())).map(|shard| (shard.get_hash(), shard)),
        );
        let slices = index.list_slice_files(&index.slice_pins).filter(|&hash| index.has_file(hash));
        let slice_bytes: u64 = BTreeSet::from_iter(slices).iter().map(|hash| index.files[hash].byte_count).sum();
        let has_weights = slice_bytes > 0 || files.values().any(|shard| shard.get_key() != ShardKey::Metadata);
        slice_bytes + files.values().filter(|_| has_weights).map(|shard| shard.get_manifest().byte_count).sum::<u64>()
    }

    pub fn get_disk_budget(&self) -> DiskBudget {
        self.lock_index().budget
    }

    /// Takes effect at the next download.
    pub fn set_disk_budget(&self, disk_budget_bytes: u64) {
        self.lock_index().budget.configured_bytes = disk_budget_bytes;
    }

    /// Blocks.
    pub fn attach_cache(&self, cache: Arc<dyn DiskCache>) {
        *self.0.cache.lock() = Some(cache);
        self.update_cache_budget();
    }

    /// Unlike `get_used_bytes`, this omits what downloads have reserved and not yet written. Blocks.
    pub fn measure_file_bytes(&self) -> u64 {
        let files = crate::store::list_files(&self.get_shard_directory()).into_iter().flatten();
        files.map(|(_, _, byte_count)| byte_count).sum()
    }

    /// Measures the room on a disk that has been full. Blocks.
    pub fn measure_capacity(&self) {
        let shard_bytes = self.measure_file_bytes();
        let cache_bytes = self.get_cache_bytes();
        let Ok(free_bytes) = fs4::available_space(self.get_directory()) else { return };
        let mut index = self.lock_index();
        index.budget.capacity_bytes =
            Some(shard_bytes + cache_bytes + free_bytes).filter(|&bytes| bytes < index.budget.configured_bytes);
        drop(index);
        self.update_cache_budget();
    }

    /// Writes, syncs and deletes a small file beside the shards. Blocks.
    pub fn test_write(&self) -> Result<(), StoreError> {
        self.create_shard_directory()?;
        let path = self.get_shard_directory().join(format!("write-test-{:x}", rand::random::<u64>()));
        let result = File::create(&path).and_then(|mut file| file.write_all(&[0]).and_then(|()| file.sync_data()));
        result.and(fs::remove_file(&path)).map_err(StoreError::for_path(self.get_shard_directory()))
    }

    /// Blocks while the cache shrinks.
    pub(crate) fn get_cache_bytes(&self) -> u64 {
        self.0.cache.lock().as_ref().map_or(0, |cache| cache.get_used_bytes())
    }

    /// Lowers the budget if `error` shows a full disk, and returns whether it fell. Blocks.
    pub(crate) fn handle_write_error(&self, error: &StoreError) -> bool {
        let previous_bytes = self.get_disk_budget().get_effective_bytes();
        if error.is_storage_full() {
            self.measure_capacity();
        }
        self.get_disk_budget().get_effective_bytes() < previous_bytes
    }

    /// Blocks. The lock orders concurrent calls, so that the newest figure is applied last.
    pub(crate) fn update_cache_budget(&self) {
        if let Some(cache) = &*self.0.cache.lock() {
            cache.set_budget(self.get_disk_budget().get_effective_bytes().saturating_sub(self.get_used_bytes()));
        }
    }

    pub(crate) fn build_budget_error(&self, missing_bytes: u64) -> StoreError {
        match self.get_disk_budget().capacity_bytes {
            Some(_) => StoreError::DiskFull { directory: self.get_directory().into(), missing_bytes },
            None => StoreError::DiskBudget { missing_bytes },
        }
    }
}
