//! Slices: files with only the bytes of a shard that one member of a group computes with.
//!
//! A slice has a manifest of its own, which a holder of the whole shard computes from verified bytes. From then on it
//! is downloaded, verified and evicted like a shard. It is no copy of its shard, so it can be evicted once no chain
//! uses it.

use crate::{
    Store, StoreError,
    store::{Index, Shard, list_files},
};
use layerpool_transport::{read_state_file, write_state_file};
use layerpool_types::{ByteSelection, ContentHash, ShardKey, ShardManifest, ShardSet, Share};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fs,
    io::Read,
    path::{Path, PathBuf},
    sync::Arc,
};

const SLICE_DIRECTORY: &str = "slices";

/// The part of a shard that this node needs as a member of a group.
#[derive(Clone)]
pub struct SliceRequest {
    pub key: ShardKey,
    pub share: Share,
    /// Those of all members that need a slice, in their order. A holder hashes them all in one pass over the shard.
    pub selections: Arc<[ByteSelection]>,
    /// The index of `share`'s selection.
    pub member_index: usize,
}

impl SliceRequest {
    pub(crate) fn get_selection(&self) -> &ByteSelection {
        &self.selections[self.member_index]
    }
}

/// The file `slices/HASH`, where `HASH` is that of this value.
#[derive(Serialize, Deserialize)]
pub(crate) struct SliceRecord {
    shard_hash: ContentHash,
    share: Share,
    /// Another release may select other bytes for the same share.
    pub selection: ByteSelection,
    pub manifest: ShardManifest,
}

pub(crate) struct Slice {
    pub record: SliceRecord,
    /// That of the manifest, which names the slice's file.
    pub hash: ContentHash,
}

/// By the hash of the whole shard, and the share.
pub(crate) type Slices = BTreeMap<(ContentHash, Share), Arc<Slice>>;

impl Slice {
    fn new(record: SliceRecord) -> ((ContentHash, Share), Arc<Self>) {
        ((record.shard_hash, record.share), Arc::new(Self { hash: record.manifest.compute_hash(), record }))
    }
}

/// The intact records in the store's `directory`.
pub(crate) fn read_slices(directory: &Path) -> Result<Slices, StoreError> {
    let read_record = |(hash, path, _): (ContentHash, PathBuf, u64)| {
        read_state_file::<SliceRecord>(&path).ok()?.filter(|record| ContentHash::hash_value(record) == hash)
    };
    Ok(list_files(&directory.join(SLICE_DIRECTORY))?.into_iter().filter_map(read_record).map(Slice::new).collect())
}

impl Store {
    /// Names the shares that chains use here. Their slices are never evicted, unless the node has the whole shard too.
    pub fn set_slice_pins(&self, pins: Vec<(ContentHash, ShardKey, Share)>) {
        self.lock_index().slice_pins = pins;
    }

    /// Names the slices that this node keeps for standbys.
    pub fn set_backup_slices(&self, slices: Vec<(ContentHash, ShardKey, Share)>) {
        self.lock_index().backup_slices = slices;
    }

    /// Like `open_shard`, for the bytes of `selection`. They come from the slice of `share`, or else from the whole shard.
    pub fn open_share(
        &self,
        model: ContentHash,
        key: ShardKey,
        (share, selection): (Share, ByteSelection),
    ) -> Result<Box<dyn Read>, StoreError> {
        let shard = self.find_shard(model, key).ok_or(StoreError::Missing { model, key })?;
        Ok(match self.find_slice(&shard, share, &selection).filter(|slice| self.lock_index().has_shard(slice)) {
            Some(slice) => Box::new(self.open_verified(&slice)?),
            None => Box::new(selection.filter_reader(self.open_verified(&shard)?)),
        })
    }

    /// The slice of `shard` that has `selection`, if its manifest is known. Its file may be missing.
    pub(crate) fn find_slice(&self, shard: &Shard, share: Share, selection: &ByteSelection) -> Option<Shard> {
        let slice = self.lock_index().slices.get(&(shard.get_hash(), share)).cloned()?;
        (slice.record.selection == *selection).then(|| shard.with_slice(slice))
    }

    /// The slice of `share` whose file the store has, with its selection.
    pub(crate) fn find_stored_slice(&self, shard: &Shard, share: Share) -> Option<(Shard, ByteSelection)> {
        let index = self.lock_index();
        let slice = index.slices.get(&(shard.get_hash(), share)).filter(|slice| index.has_file(slice.hash))?;
        Some((shard.with_slice(slice.clone()), slice.record.selection.clone()))
    }

    /// Stores the `manifest` of a slice of `shard`, and deletes the records of slices that are gone. Blocks.
    pub(crate) fn add_slice(
        &self,
        shard: &Shard,
        request: &SliceRequest,
        manifest: ShardManifest,
    ) -> Result<Shard, StoreError> {
        let (share, selection) = (request.share, request.get_selection().clone());
        let (id, slice) = Slice::new(SliceRecord { shard_hash: shard.get_hash(), share, selection, manifest });
        let directory = self.get_directory().join(SLICE_DIRECTORY);
        let get_path = |slice: &Slice| directory.join(ContentHash::hash_value(&slice.record).to_string());
        let path = get_path(&slice);
        layerpool_platform::create_owned_directory(&directory)
            .and_then(|()| write_state_file(&path, &slice.record))
            .map_err(StoreError::for_path(&path))?;
        let removed_slices = self.update_index(|index| {
            // A download holds a second reference.
            let is_gone = |_: &_, slice: &mut Arc<Slice>| {
                Arc::strong_count(slice) == 1
                    && !index.files.contains_key(&slice.hash)
                    && !index.missing_files.contains_key(&slice.hash)
            };
            let gone_slices = Vec::from_iter(index.slices.extract_if(.., is_gone).map(|(_, slice)| slice));
            gone_slices.into_iter().chain(index.slices.insert(id, slice.clone()))
        });
        removed_slices
            .map(|slice| get_path(&slice))
            .filter(|other| *other != path)
            .for_each(|path| _ = fs::remove_file(path));
        Ok(shard.with_slice(slice))
    }
}

impl Index {
    /// Each slice whose manifest is known, once for each model that has its shard.
    pub fn list_slices(&self) -> impl Iterator<Item = (Share, Shard)> {
        let shards = self.models.values().filter(|_| !self.slices.is_empty()).flat_map(|model| model.list_shards());
        shards.flat_map(|shard| {
            let hash = shard.get_hash();
            let slices =
                self.slices.range((hash, Share { start: 0, end: 0 })..).take_while(move |(id, _)| id.0 == hash);
            slices.map(move |(&(_, share), slice)| (share, shard.with_slice(slice.clone())))
        })
    }

    /// The files of those of `shares` whose whole shard the store lacks.
    pub fn list_slice_files(&self, shares: &[(ContentHash, ShardKey, Share)]) -> impl Iterator<Item = ContentHash> {
        shares.iter().filter_map(|&(model, key, share)| {
            let shard = self.models.get(&model)?.find_shard(key).filter(|shard| !self.has_durable_shard(shard))?;
            Some(self.slices.get(&(shard.get_hash(), share))?.hash)
        })
    }

    pub fn list_slice_holdings(&self) -> Vec<(ContentHash, Share, ShardSet)> {
        let mut holdings = BTreeMap::<_, ShardSet>::new();
        for (share, slice) in self.list_slices().filter(|(_, slice)| self.has_shard(slice)) {
            holdings.entry((slice.model.hash, share)).or_default().insert(slice.get_key());
        }
        holdings.into_iter().map(|((model, share), keys)| (model, share, keys)).collect()
    }
}
