//! Frees disk space within the budget, without ever removing the last copy of a current shard.
//!
//! Gossip is too stale to decide that. A node first marks its copy as evicting, which makes it deny confirmations,
//! and then asks a holder to confirm its own. Of two nodes that evict the same shard at once, at least one is denied.

use crate::{
    ShardExchange, Store, StoreError,
    exchange::ConnectionCache,
    store::{FileState, Index, Shard, ShardFile},
};
use layerpool_types::{ContentHash, NodeId, ShardKey};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// The holders that are asked for a confirmation of one shard.
const MAX_CONFIRMATION_COUNT: usize = 3;
const BUDGET_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// After an attempt that found only pinned shards and last copies.
const BUDGET_RETRY_DELAY: Duration = Duration::from_secs(30);

impl ShardExchange {
    /// Never returns. Downloads keep the budget, but it may be lower than at the last start, and missing files may
    /// return after their space was reused.
    pub async fn maintain_budget(self) {
        loop {
            match self.enforce_budget().await {
                Ok(true) => {
                    while self.store.get_used_bytes() <= self.store.get_disk_budget().configured_bytes {
                        if !matches!(self.evict_former_shard().await, Ok(true)) {
                            tokio::time::sleep(BUDGET_POLL_INTERVAL).await;
                        }
                    }
                }
                Ok(false) => tokio::time::sleep(BUDGET_POLL_INTERVAL).await,
                Err(_) => tokio::time::sleep(BUDGET_RETRY_DELAY).await,
            }
        }
    }

    /// Evicts until the shards fit the configured budget. Returns false, and removes nothing, while the current models
    /// or their manifests are unknown.
    pub async fn enforce_budget(&self) -> Result<bool, StoreError> {
        let (requested, mut connections) = (Arc::from([]), ConnectionCache::default());
        loop {
            let (excess_bytes, knows_models) = {
                let index = self.store.lock_index();
                (index.sum_used_bytes().saturating_sub(index.budget.configured_bytes), knows_current_models(&index))
            };
            if excess_bytes == 0 || !knows_models {
                let store = self.store.clone();
                crate::protocol::run_blocking(move || store.update_cache_budget()).await?;
                return Ok(excess_bytes == 0);
            }
            self.evict_shard(&requested, &mut connections, excess_bytes).await?;
        }
    }

    /// Removes one file that no current model needs, if such files take more of the budget than is free. They make a
    /// return to the former model cheap, and yield before the cache reaches its limit. Returns whether it removed one.
    async fn evict_former_shard(&self) -> std::io::Result<bool> {
        let store = self.store.clone();
        crate::protocol::run_blocking(move || {
            let cache_bytes = store.get_cache_bytes();
            let select_file = |index: &Index| {
                let used_bytes = index.sum_used_bytes();
                let free_bytes = index.budget.get_effective_bytes().saturating_sub(used_bytes + cache_bytes);
                let hashes = (used_bytes > free_bytes && !index.retains_former_shards && knows_current_models(index))
                    .then(|| list_unneeded_files(index, &[]))?;
                let unneeded_bytes: u64 = hashes.iter().map(|hash| index.files[hash].byte_count).sum();
                hashes.first().copied().filter(|_| unneeded_bytes > free_bytes)
            };
            if select_file(&store.lock_index()).is_none() {
                return false;
            }
            store.finish_removal(store.update_index(|index| store.remove_file(index, select_file(index)?)));
            store.update_cache_budget();
            true
        })
        .await
    }

    /// Removes one file: of a former model if there is one, else an unverified one or a backup. An intact file stays if
    /// it is pinned or `requested`. While the current models are unknown, it waits briefly and removes nothing.
    pub(crate) async fn evict_shard(
        &self,
        requested: &Arc<[Shard]>,
        connections: &mut ConnectionCache,
        missing_bytes: u64,
    ) -> Result<(), StoreError> {
        if self.awaits_current_models() {
            tokio::time::sleep(crate::exchange::RETRY_INTERVAL).await;
            return Ok(());
        }
        if self
            .remove_selected_file(requested, |index, requested| list_unneeded_files(index, requested).first().copied())
            .await?
            || self.evict_unverified_file(requested, connections, false).await?
        {
            return Ok(());
        }
        let mut backups = list_backups(&self.store.lock_index(), requested);
        backups.sort_by_cached_key(|shard| self.rank_backup(shard, requested));
        let mut is_contended = false;
        for shard in backups {
            // A slice is no copy, so it goes before any assigned shard.
            if self.rank_backup(&shard, requested) >= 2
                && self.remove_selected_file(requested, find_backup_slice).await?
            {
                return Ok(());
            }
            let Some(_mark) = EvictionMark::mark_shard(&self.store, shard.get_hash()) else {
                is_contended = true;
                continue;
            };
            if let Some(peer) = self.find_confirming_peer(&shard, connections).await {
                tracing::debug!("evicting shard {:?}, of which {peer:?} has a copy", shard.get_key());
                let hash = shard.get_hash();
                let select_backup = move |index: &Index, requested: &[Shard]| {
                    let is_needed = index.is_departing(peer) || list_protected(index, requested).contains(&hash);
                    (index.has_file(hash) && !is_needed).then_some(hash)
                };
                self.remove_selected_file(requested, select_backup).await?;
                return Ok(());
            }
        }
        if self.remove_selected_file(requested, find_backup_slice).await?
            || self.evict_unverified_file(requested, connections, true).await?
        {
            return Ok(());
        }
        if !is_contended {
            return Err(self.store.build_budget_error(missing_bytes));
        }
        // Another download of this node is evicting, which may free enough for both.
        tokio::time::sleep(crate::exchange::RETRY_INTERVAL).await;
        Ok(())
    }

    /// Whether at least two other nodes announce the shard.
    pub fn has_surplus_copy(&self, model: ContentHash, key: ShardKey) -> bool {
        self.peers.list_holders(model, key).len() >= 2
    }

    /// The order of eviction. A fetch must not displace what another fetch would then repeat.
    fn rank_backup(&self, shard: &Shard, requested: &[Shard]) -> u8 {
        let (model, key) = (shard.model.hash, shard.get_key());
        let is_assigned =
            self.store.lock_index().backups.as_ref().is_some_and(|(hash, keys)| *hash == model && keys.contains(&key));
        match (is_assigned, self.has_surplus_copy(model, key)) {
            (false, true) => 0,
            (false, false) if requested.first().is_some_and(|other| other.model.hash == model) => 1,
            (true, true) => 2,
            (_, false) => 3,
        }
    }

    /// Whether the pins are unconfirmed, or a peer has the missing manifest of a current model, which may name any file.
    fn awaits_current_models(&self) -> bool {
        let index = self.store.lock_index();
        let unknown_models = Vec::from_iter(index.pins.keys().copied().filter(|hash| !index.models.contains_key(hash)));
        let are_pins_confirmed = index.are_pins_confirmed;
        drop(index);
        !are_pins_confirmed
            || unknown_models.into_iter().any(|model| !self.peers.list_holders(model, ShardKey::Metadata).is_empty())
    }

    async fn find_confirming_peer(&self, shard: &Shard, connections: &mut ConnectionCache) -> Option<NodeId> {
        let mut holders = self.peers.list_holders(shard.model.hash, shard.get_key());
        holders.retain(|&peer| !self.store.lock_index().is_departing(peer));
        for peer in holders.into_iter().take(MAX_CONFIRMATION_COUNT) {
            if self.confirm_copy(shard, peer, connections).await {
                return Some(peer);
            }
        }
        None
    }

    /// Removes one unverified file, and returns whether it found one. A user may still be copying it, so that of a
    /// current model goes only if a peer or this node's source confirms an intact copy. `is_protected` selects those of
    /// pinned and `requested` shards instead of the others: they may yet pass verification and save a download.
    pub(crate) async fn evict_unverified_file(
        &self,
        requested: &[Shard],
        connections: &mut ConnectionCache,
        is_protected: bool,
    ) -> std::io::Result<bool> {
        let hashes = {
            let index = self.store.lock_index();
            let protected = list_protected(&index, requested);
            let hashes = index.unverified_files.keys().copied().filter(|&hash| has_idle_unverified_file(&index, hash));
            Vec::from_iter(hashes.filter(|hash| protected.contains(hash) == is_protected))
        };
        for hash in hashes {
            let shard = list_current_shards(&self.store.lock_index(), requested).find(|shard| shard.get_hash() == hash);
            let mut confirming_peer = None;
            if let Some(shard) = shard {
                confirming_peer = self.find_confirming_peer(&shard, connections).await;
                let store = self.store.clone();
                let confirm_source = move || store.confirm_shard(shard.model.hash, shard.get_key(), None);
                if confirming_peer.is_none() && !crate::protocol::run_blocking(confirm_source).await? {
                    continue;
                }
            }
            let store = self.store.clone();
            let remove_file = move || {
                let mut index = store.lock_index();
                // The file may have passed verification, or a download may have begun to replace it.
                let is_removable = has_idle_unverified_file(&index, hash)
                    && confirming_peer.is_none_or(|peer| !index.is_departing(peer));
                let removal = is_removable.then(|| store.remove_unverified_file(&mut index, hash));
                drop(index);
                store.finish_removal(removal.flatten());
            };
            return crate::protocol::run_blocking(remove_file).await.map(|()| true);
        }
        Ok(false)
    }

    /// Makes a damaged file of `requested` the partial file of its download, which then needs no further space. Returns
    /// whether it found one that a peer can send. That peer's copy may be volatile, so the file is not deleted: a user who
    /// is still copying it completes the partial file.
    pub(crate) async fn resume_damaged_file(&self, requested: &[Shard]) -> std::io::Result<bool> {
        let shards =
            requested.iter().filter(|shard| self.select_holder(shard.model.hash, shard.get_key(), &[]).is_some());
        let (store, shards) = (self.store.clone(), Vec::from_iter(shards.cloned()));
        let resume_file = move |shard: &Shard| {
            let (hash, mut index) = (shard.get_hash(), store.lock_index());
            // An unreadable file may be intact.
            if !has_idle_unverified_file(&index, hash) || index.unreadable_files.contains_key(&hash) {
                return false;
            }
            let Some(removal) = store.remove_unverified_file(&mut index, hash) else { return false };
            let (byte_count, state) = (shard.get_manifest().byte_count, FileState::Partial);
            index.files.insert(hash, ShardFile { byte_count, state, verified_bytes: 0 });
            drop(index);
            store.finish_renaming(removal, &store.get_path(hash, state))
        };
        crate::protocol::run_blocking(move || shards.iter().any(resume_file)).await
    }

    /// Removes the file that `select_file` names, on a blocking thread, and returns whether it named one.
    async fn remove_selected_file(
        &self,
        requested: &Arc<[Shard]>,
        select_file: impl FnOnce(&Index, &[Shard]) -> Option<ContentHash> + Send + 'static,
    ) -> std::io::Result<bool> {
        let (store, requested) = (self.store.clone(), requested.clone());
        crate::protocol::run_blocking(move || {
            let removal =
                store.update_index(|index| select_file(index, &requested).map(|hash| store.remove_file(index, hash)));
            removal.map(|removal| store.finish_removal(removal)).is_some()
        })
        .await
    }
}

fn list_current_shards<'a>(index: &'a Index, requested: &'a [Shard]) -> impl Iterator<Item = Shard> {
    let is_requested = |hash: &ContentHash| requested.first().is_some_and(|shard| shard.model.hash == *hash);
    let models = index.models.iter().filter(move |(hash, _)| index.pins.contains_key(hash) || is_requested(hash));
    models.flat_map(|(_, model)| model.list_shards())
}

fn list_protected(index: &Index, requested: &[Shard]) -> BTreeSet<ContentHash> {
    let is_pinned =
        |shard: &Shard| index.pins.get(&shard.model.hash).is_some_and(|keys| keys.contains(&shard.get_key()));
    let pinned = list_current_shards(index, requested).filter(is_pinned);
    pinned
        .chain(requested.iter().cloned())
        .map(|shard| shard.get_hash())
        .chain(index.list_slice_files(&index.slice_pins))
        .collect()
}

/// Whether `hash` has an unverified file that no download is replacing.
fn has_idle_unverified_file(index: &Index, hash: ContentHash) -> bool {
    index.unverified_files.contains_key(&hash)
        && index.files.get(&hash).is_none_or(|file| file.state == FileState::Partial)
}

fn knows_current_models(index: &Index) -> bool {
    index.are_pins_confirmed && !index.pins.is_empty() && index.pins.keys().all(|hash| index.models.contains_key(hash))
}

/// Abandoned downloads, slices that no chain uses, and the shards of no current model.
fn list_unneeded_files(index: &Index, requested: &[Shard]) -> Vec<ContentHash> {
    let mut current = BTreeSet::from_iter(list_current_shards(index, requested).map(|shard| shard.get_hash()));
    // A command stores the metadata before its model is selected.
    let source_keys = index.sources.values().flat_map(|source| &source.keys);
    current.extend(source_keys.filter(|(_, key)| **key == ShardKey::Metadata).map(|(hash, _)| hash));
    current.extend(index.list_slice_files(&index.backup_slices));
    let protected = list_protected(index, requested);
    let unneeded = index.files.iter().filter(|(hash, file)| match file.state {
        FileState::Partial => !protected.contains(hash),
        FileState::Writing => false,
        FileState::Complete => !current.contains(hash) && !protected.contains(hash),
    });
    unneeded.map(|(&hash, _)| hash).collect()
}

fn find_backup_slice(index: &Index, requested: &[Shard]) -> Option<ContentHash> {
    let protected = list_protected(index, requested);
    index.list_slice_files(&index.backup_slices).find(|hash| index.has_file(*hash) && !protected.contains(hash))
}

fn list_backups(index: &Index, requested: &[Shard]) -> Vec<Shard> {
    let protected = list_protected(index, requested);
    let is_backup = |shard: &Shard| index.has_file(shard.get_hash()) && !protected.contains(&shard.get_hash());
    list_current_shards(index, requested).filter(is_backup).collect()
}

struct EvictionMark<'a>(&'a Store, ContentHash);

impl<'a> EvictionMark<'a> {
    /// `None` if the shard is already marked.
    fn mark_shard(store: &'a Store, hash: ContentHash) -> Option<Self> {
        let is_new = store.lock_index().evicting.insert(hash);
        is_new.then(|| Self(store, hash))
    }
}

impl Drop for EvictionMark<'_> {
    fn drop(&mut self) {
        self.0.lock_index().evicting.remove(&self.1);
    }
}
