//! Loads the shards of a reservation, and follows the caches of their experts.

use super::Worker;
use crate::node::{ledger::ResidentShard, models::LoadReader};
use layerpool_engine::{
    EngineError, ExpertReader, ExpertSource, LoadedShard, load_pinned_weights, load_selected_bytes, select_share_bytes,
};
use layerpool_model::ModelHeader;
use layerpool_types::{ContentHash, ExpertCacheStatus, ShardKey};
use std::{io::Read, sync::Arc, time::Duration};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

/// A stage fails once it has waited this long for an expert while the disk delivered nothing. A sleeping hard disk needs
/// half of that.
const DISK_STALL_TIMEOUT: Duration = Duration::from_secs(20);

/// A thread waits for its read, and then hashes and packs it, so several are needed to keep a core and the disk busy.
const READ_THREADS_PER_LOAD_THREAD: usize = 4;

/// The threads that read this node's experts.
pub struct ExpertReads {
    pub(super) reader: Arc<ExpertReader>,
    /// Changes when a cache has failed or is full.
    changes: watch::Receiver<()>,
}

impl ExpertReads {
    pub fn new(load_thread_count: usize) -> Self {
        let ((sender, changes), thread_count) = (watch::channel(()), READ_THREADS_PER_LOAD_THREAD * load_thread_count);
        Self { reader: ExpertReader::new(thread_count, DISK_STALL_TIMEOUT, move || sender.send_replace(())), changes }
    }

    pub(super) fn watch_changes(&self) -> watch::Receiver<()> {
        self.changes.clone()
    }
}

impl Worker {
    /// Loads `shard` unless it is in memory. With `may_page`, its routed experts follow in the background, unless they
    /// would come from a hub. Blocks.
    pub(super) fn load_shard(
        &self,
        (model, header): (ContentHash, &ModelHeader),
        shard: &ResidentShard,
        may_page: bool,
        cancellation: CancellationToken,
    ) -> anyhow::Result<Arc<LoadedShard>> {
        let (key, share) = (shard.key, shard.share);
        let weights = shard.get_or_load_weights(|on_disk_bytes| {
            let part = (share, select_share_bytes(header, key, share));
            let ranges = self.shards.store.open_share_ranges(model, key, part.clone())?;
            let has_experts = header.config.experts.is_some() && matches!(key, ShardKey::Layer(_));
            if on_disk_bytes == 0 && (!has_experts || !may_page || ranges.is_remote()) {
                let mut reader = self.shards.open_shard_for_load(model, key, part, cancellation)?;
                return Ok(load_selected_bytes(header, key, share, self.isa, &mut reader)?);
            }
            let open_range = Arc::new(move |range| ranges.open_range(range));
            let source =
                ExpertSource { open_range: open_range.clone(), reader: self.experts.reader.clone(), on_disk_bytes };
            let open_pinned_range = move |range| {
                let open_range = open_range.clone();
                Ok(Box::new(LoadReader::start_thread(move || open_range(range), cancellation.clone())?)
                    as Box<dyn Read>)
            };
            Ok(load_pinned_weights(header, (key, share), self.isa, &open_pinned_range, source)?)
        })?;
        // This attempt has fetched the shard since any failure of an earlier one.
        weights.get_expert_cache().inspect(|cache| cache.clear_failure());
        Ok(weights)
    }
}

/// The sum over the caches of `shards`, or the failure of one.
pub(super) fn check_expert_caches(shards: &[Arc<ResidentShard>]) -> Result<ExpertCacheStatus, EngineError> {
    let caches = shards.iter().filter_map(|shard| shard.get_expert_cache());
    caches.map(|cache| cache.get_failure().map_or_else(|| Ok(cache.get_status()), Err)).sum()
}
