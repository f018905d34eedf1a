//! Model files that supply shards in place, without a copy in the store.

use crate::{
    Store, StoreError,
    partial::{Reservation, ReservationOutcome},
    store::{Model, Shard},
};
use layerpool_types::{ContentHash, Manifest, ShardKey, ShardSet, ShardSource};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

pub(crate) struct Source {
    pub reader: Arc<dyn ShardSource>,
    /// The shards that the source has not failed to deliver, by shard hash.
    pub keys: BTreeMap<ContentHash, ShardKey>,
    /// The source's files have been deleted or changed since they were opened.
    pub is_detached: bool,
}

/// Keeps a source in the store until it is dropped.
#[must_use]
pub struct SourceHandle {
    store: Store,
    id: u64,
    model: Arc<Model>,
}

/// The part of a model that a source supplies now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SourceCoverage {
    pub supplied_weight_count: usize,
    pub missing_weight_count: usize,
    pub has_metadata: bool,
    /// The source's files have been deleted or changed since they were opened.
    pub is_detached: bool,
}

impl Store {
    /// Serves the shards `keys` of `manifest` from `reader`, also to other models that have one of these shards. The
    /// metadata is copied if the disk has room, so that an edit of the file's header cannot lose it. Blocks.
    pub fn add_source(
        &self,
        manifest: Arc<Manifest>,
        keys: &ShardSet,
        reader: Arc<dyn ShardSource>,
    ) -> Result<SourceHandle, StoreError> {
        let (model, id) = (self.add_manifest(manifest)?, rand::random());
        let keys = keys.iter().filter_map(|&key| Some((model.find_shard(key)?.get_hash(), key))).collect();
        self.update_index(|index| index.sources.insert(id, Source { reader, keys, is_detached: false }));
        if let Some(shard) = model.find_shard(ShardKey::Metadata).filter(|shard| self.lock_index().has_shard(shard))
            && let ReservationOutcome::Reserved(reservation) = Reservation::reserve_space(self, &shard)
            && let Err(error) = self.copy_source_shard(&shard, reservation)
        {
            tracing::warn!("cannot store the model's metadata: {error}");
        }
        Ok(SourceHandle { store: self.clone(), id, model })
    }

    /// Copies a shard from its source to the disk. Blocks.
    pub fn store_source_shard(&self, model: ContentHash, key: ShardKey) -> Result<(), StoreError> {
        let shard = self.find_shard(model, key).ok_or(StoreError::Missing { model, key })?;
        match Reservation::reserve_space(self, &shard) {
            ReservationOutcome::Reserved(reservation) => self.copy_source_shard(&shard, reservation)?,
            ReservationOutcome::OverBudget { missing_bytes } => return Err(StoreError::DiskBudget { missing_bytes }),
            ReservationOutcome::Taken => {}
        }
        self.lock_index().has_file(shard.get_hash()).then_some(()).ok_or(StoreError::Missing { model, key })
    }

    /// The models whose weights all come from a source that is not detached, and has delivered whatever was read.
    pub fn list_source_models(&self) -> Vec<ContentHash> {
        let index = self.lock_index();
        let is_supplied = |shard: Shard| {
            shard.get_key() == ShardKey::Metadata || index.find_source(&shard).is_some_and(|source| !source.is_detached)
        };
        index.models.values().filter(|model| model.list_shards().all(is_supplied)).map(|model| model.hash).collect()
    }

    /// The weight shards of `retained` that `model` has too, and that this node can read only through `handle`, or not at all.
    pub fn list_dependent_shards(
        &self,
        model: ContentHash,
        handle: Option<&SourceHandle>,
        retained: &[ContentHash],
    ) -> Vec<(ContentHash, ShardKey)> {
        let index = self.lock_index();
        let list_weights = |hash: &ContentHash| {
            let shards = index.models.get(hash).into_iter().flat_map(Model::list_shards);
            shards.filter(|shard| shard.get_key() != ShardKey::Metadata)
        };
        let own_hashes = BTreeSet::from_iter(list_weights(&model).map(|shard| shard.get_hash()));
        let others = index.sources.iter().filter(|(id, _)| handle.is_none_or(|handle| handle.id != **id));
        // A detached source is no substitute for a file that would outlast a restart.
        let is_detached = handle.is_some_and(|handle| index.sources[&handle.id].is_detached);
        let has_other_source = |hash| {
            others.clone().any(|(_, source)| (is_detached || !source.is_detached) && source.keys.contains_key(&hash))
        };
        let is_dependent = |hash| own_hashes.contains(&hash) && !index.has_file(hash) && !has_other_source(hash);
        let shards = retained.iter().flat_map(list_weights).filter(|shard| is_dependent(shard.get_hash()));
        shards.map(|shard| (shard.model.hash, shard.get_key())).collect()
    }

    /// Blocks.
    pub(crate) fn check_sources(&self) {
        let sources = Vec::from_iter(
            self.lock_index().sources.iter().map(|(&id, source)| (id, source.reader.clone(), source.is_detached)),
        );
        for (id, reader, was_detached) in sources {
            let is_detached = !reader.is_persistent();
            if is_detached != was_detached {
                self.update_index(|index| {
                    index.sources.entry(id).and_modify(|source| source.is_detached = is_detached);
                    index.loss_count += u64::from(is_detached);
                });
            }
        }
    }
}

impl SourceHandle {
    pub fn get_coverage(&self) -> SourceCoverage {
        let index = self.store.lock_index();
        let source = &index.sources[&self.id];
        let mut coverage = SourceCoverage { is_detached: source.is_detached, ..SourceCoverage::default() };
        for shard in self.model.list_shards() {
            match (shard.get_key(), source.keys.contains_key(&shard.get_hash())) {
                (ShardKey::Metadata, is_supplied) => coverage.has_metadata = is_supplied,
                (_, true) => coverage.supplied_weight_count += 1,
                (_, false) => coverage.missing_weight_count += 1,
            }
        }
        coverage
    }
}

impl Drop for SourceHandle {
    fn drop(&mut self) {
        // The source's files are closed after the index is unlocked.
        self.store.update_index(|index| {
            index.loss_count += 1;
            index.sources.remove(&self.id)
        });
    }
}
