//! The index of what this node has: `manifests/HASH`, `shards/HASH`, `shards/HASH.part`, and sources.

use crate::{DiskBudget, DiskCache, StoreError, verify::ShardReader};
use layerpool_transport::{read_state_file, write_state_file};
use layerpool_types::{
    ContentHash, Manifest, ShardKey, ShardManifest, ShardSet, ShardSource, get_transfer_buffer_bytes,
};
use parking_lot::{Mutex, MutexGuard};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, BufReader, Read, Seek, SeekFrom},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};
use tokio::sync::watch;

const MANIFEST_DIRECTORY: &str = "manifests";
const SHARD_DIRECTORY: &str = "shards";
const PARTIAL_EXTENSION: &str = "part";

/// Cheap to clone.
#[derive(Clone)]
pub struct Store(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub directory: PathBuf,
    pub cache: Mutex<Option<Arc<dyn DiskCache>>>,
    index: Mutex<Index>,
    holdings: watch::Sender<Vec<(ContentHash, ShardSet)>>,
    received_bytes: AtomicU64,
}

#[derive(Default)]
pub(crate) struct Index {
    pub budget: DiskBudget,
    pub models: BTreeMap<ContentHash, Arc<Model>>,
    /// For each model, its source and the shards that the source has not failed to deliver.
    sources: BTreeMap<ContentHash, (Arc<dyn ShardSource>, ShardSet)>,
    pub files: BTreeMap<ContentHash, ShardFile>,
    pub pins: BTreeMap<ContentHash, ShardSet>,
    /// Shards for which eviction waits on a peer's confirmation. They are confirmed to nobody meanwhile.
    pub evicting: BTreeSet<ContentHash>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ShardFile {
    /// What the file counts against the disk budget: its final size once it is being written.
    pub byte_count: u64,
    pub state: FileState,
    /// The beginning of a partial file that this process has verified, which a resumed download need not hash again.
    pub verified_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FileState {
    Partial,
    Writing,
    Complete,
}

pub(crate) struct Model {
    pub hash: ContentHash,
    pub manifest: Arc<Manifest>,
    /// In the order of `manifest.shards`.
    shard_hashes: Vec<ContentHash>,
    pub buffer_bytes: usize,
}

/// One shard of one model.
#[derive(Clone)]
pub(crate) struct Shard {
    pub model: Arc<Model>,
    index: usize,
}

/// Unverified random access to a shard.
pub(crate) enum ShardData {
    File(File),
    Source(Arc<dyn ShardSource>, ShardKey),
}

impl Store {
    /// Indexes the manifests and shards in `directory`, without reading shard contents.
    pub fn open_directory(directory: &Path, disk_budget_bytes: u64) -> Result<Self, StoreError> {
        let budget = DiskBudget { configured_bytes: disk_budget_bytes, capacity_bytes: None };
        let mut index = Index { budget, ..Index::default() };
        for (hash, path, _) in list_files(&directory.join(MANIFEST_DIRECTORY))? {
            match read_state_file(&path).map(|manifest| manifest.map(|manifest| Model::new(Arc::new(manifest)))) {
                Ok(Some(model)) if model.hash == hash => drop(index.models.insert(hash, Arc::new(model))),
                _ => tracing::warn!("ignoring the unreadable manifest {}", path.display()),
            }
        }
        for (hash, path, byte_count) in list_files(&directory.join(SHARD_DIRECTORY))? {
            let state = if path.extension().is_some() { FileState::Partial } else { FileState::Complete };
            index.files.insert(hash, ShardFile { byte_count, state, verified_bytes: 0 });
        }
        let holdings = watch::Sender::new(index.list_holdings());
        let shared = Shared {
            directory: directory.into(),
            cache: None.into(),
            index: index.into(),
            holdings,
            received_bytes: 0.into(),
        };
        Ok(Self(Arc::new(shared)))
    }

    /// The models whose source has delivered every shard that was read from it.
    pub fn list_source_models(&self) -> Vec<ContentHash> {
        let index = self.lock_index();
        let intact =
            index.sources.iter().filter(|(hash, (_, keys))| keys.len() == index.models[hash].manifest.shards.len());
        intact.map(|(&hash, _)| hash).collect()
    }

    /// Serves all shards of `manifest` from `source`, without copying them.
    pub fn add_source(&self, manifest: Arc<Manifest>, source: Arc<dyn ShardSource>) -> Result<(), StoreError> {
        let keys = manifest.shards.iter().map(|shard| shard.key).collect();
        let model = self.add_manifest(manifest)?;
        self.update_index(|index| index.sources.insert(model.hash, (source, keys)));
        Ok(())
    }

    /// The stored manifests, by model hash.
    pub fn list_manifests(&self) -> BTreeMap<ContentHash, Arc<Manifest>> {
        self.lock_index().models.iter().map(|(&hash, model)| (hash, model.manifest.clone())).collect()
    }

    /// Names the current models and the shards of each that chains use here, which are never evicted. Other
    /// shards of these models are evicted only after a peer has confirmed its own copy.
    pub fn set_pins(&self, pins: Vec<(ContentHash, ShardSet)>) {
        let mut merged: BTreeMap<ContentHash, ShardSet> = BTreeMap::new();
        for (model, keys) in pins {
            merged.entry(model).or_default().extend(keys.into_iter().chain([ShardKey::Metadata]));
        }
        self.lock_index().pins = merged;
    }

    /// Reads a shard and verifies every chunk, so the caller must read all of it. A corrupt shard gives an
    /// `InvalidData` error and is dropped from the store: fetch it again. Reads block.
    pub fn open_shard(&self, model: ContentHash, key: ShardKey) -> Result<impl Read + use<>, StoreError> {
        let shard = self.find_shard(model, key).ok_or(StoreError::Missing { model, key })?;
        let reader = ShardReader::new(self.clone(), shard.clone(), self.open_data(&shard)?);
        Ok(BufReader::with_capacity(shard.model.buffer_bytes, reader))
    }

    /// The value of `NodeFacts::holdings`.
    pub fn watch_holdings(&self) -> watch::Receiver<Vec<(ContentHash, ShardSet)>> {
        self.0.holdings.subscribe()
    }

    /// The value of `shard_bytes_received` in status.
    pub fn get_received_bytes(&self) -> u64 {
        self.0.received_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn count_received_bytes(&self, byte_count: u64) {
        self.0.received_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    pub(crate) fn add_manifest(&self, manifest: Arc<Manifest>) -> Result<Arc<Model>, StoreError> {
        let model = Arc::new(Model::new(manifest));
        if self.find_model(model.hash).is_none() {
            write_state_file(&self.0.directory.join(MANIFEST_DIRECTORY).join(model.hash.to_string()), &model.manifest)?;
            self.update_index(|index| index.models.insert(model.hash, model.clone()));
        }
        Ok(model)
    }

    pub(crate) fn find_model(&self, model: ContentHash) -> Option<Arc<Model>> {
        self.lock_index().models.get(&model).cloned()
    }

    pub(crate) fn find_shard(&self, model: ContentHash, key: ShardKey) -> Option<Shard> {
        self.find_model(model)?.find_shard(key)
    }

    pub(crate) fn open_data(&self, shard: &Shard) -> Result<ShardData, StoreError> {
        let missing = StoreError::Missing { model: shard.model.hash, key: shard.get_key() };
        let index = self.lock_index();
        if !index.has_file(shard.get_hash()) {
            return Ok(ShardData::Source(index.find_source(shard).ok_or(missing)?.clone(), shard.get_key()));
        }
        drop(index);
        let path = self.get_path(shard.get_hash(), FileState::Complete);
        match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.update_index(|index| self.remove_file(index, shard.get_hash()));
                Err(missing)
            }
            result => result.map(ShardData::File).map_err(StoreError::for_path(path)),
        }
    }

    /// Stops offering a copy that failed to read or verify. A source keeps its shard after an error that may be
    /// temporary, since it may be a hub, and is never modified.
    pub(crate) fn handle_read_error(&self, shard: &Shard, data: &ShardData, error: &io::Error) {
        tracing::warn!("cannot read shard {:?}: {error}", shard.get_key());
        let is_corrupt = matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof);
        self.update_index(|index| match data {
            ShardData::File(_) if index.has_file(shard.get_hash()) => self.remove_file(index, shard.get_hash()),
            ShardData::Source(_, key) if is_corrupt => {
                index.sources.entry(shard.model.hash).and_modify(|(_, keys)| keys.retain(|other| other != key));
                None
            }
            _ => None,
        });
    }

    /// Returns the file's last handle. Dropping that frees the blocks, which takes a second or more for a large shard,
    /// so the caller releases the index first.
    pub(crate) fn remove_file(&self, index: &mut Index, hash: ContentHash) -> Option<File> {
        let path = self.get_path(hash, index.files.remove(&hash)?.state);
        let handle = File::open(&path).ok();
        if let Err(error) = fs::remove_file(path)
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!("cannot remove shard {hash}: {error}");
        }
        handle
    }

    pub(crate) fn get_shard_directory(&self) -> PathBuf {
        self.0.directory.join(SHARD_DIRECTORY)
    }

    pub(crate) fn get_path(&self, hash: ContentHash, state: FileState) -> PathBuf {
        let path = self.get_shard_directory().join(hash.to_string());
        if state == FileState::Complete { path } else { path.with_extension(PARTIAL_EXTENSION) }
    }

    pub(crate) fn lock_index(&self) -> MutexGuard<'_, Index> {
        self.0.index.lock()
    }

    /// Changes the index and publishes the holdings.
    pub(crate) fn update_index<T>(&self, update: impl FnOnce(&mut Index) -> T) -> T {
        let mut index = self.lock_index();
        let result = update(&mut index);
        let holdings = index.list_holdings();
        self.0.holdings.send_if_modified(|published| std::mem::replace(published, holdings) != *published);
        result
    }
}

impl Index {
    pub fn has_shard(&self, shard: &Shard) -> bool {
        self.has_file(shard.get_hash()) || self.find_source(shard).is_some()
    }

    pub fn has_file(&self, hash: ContentHash) -> bool {
        self.files.get(&hash).is_some_and(|file| file.state == FileState::Complete)
    }

    pub fn find_source(&self, shard: &Shard) -> Option<&Arc<dyn ShardSource>> {
        self.sources
            .get(&shard.model.hash)
            .filter(|(_, keys)| keys.contains(&shard.get_key()))
            .map(|(source, _)| source)
    }

    pub fn sum_used_bytes(&self) -> u64 {
        self.files.values().map(|file| file.byte_count).sum()
    }

    fn list_holdings(&self) -> Vec<(ContentHash, ShardSet)> {
        let list_keys = |model: &Arc<Model>| {
            model.list_shards().filter(|shard| self.has_shard(shard)).map(|shard| shard.get_key()).collect::<ShardSet>()
        };
        self.models.iter().map(|(&hash, model)| (hash, list_keys(model))).filter(|(_, keys)| !keys.is_empty()).collect()
    }
}

impl Model {
    fn new(manifest: Arc<Manifest>) -> Self {
        let layers = manifest.shards.iter().filter(|shard| matches!(shard.key, ShardKey::Layer(_)));
        let max_buffer_bytes = get_transfer_buffer_bytes(layers.map(|shard| shard.byte_count).max().unwrap_or(0));
        // BLAKE3 fills its vector lanes only with input that is aligned to a power of two.
        let buffer_bytes = 1 << max_buffer_bytes.ilog2();
        let shard_hashes = manifest.shards.iter().map(ShardManifest::compute_hash).collect();
        Self { hash: manifest.compute_hash(), manifest, shard_hashes, buffer_bytes }
    }

    pub fn list_shards(self: &Arc<Self>) -> impl Iterator<Item = Shard> {
        (0..self.shard_hashes.len()).map(|index| Shard { model: self.clone(), index })
    }

    pub fn find_shard(self: &Arc<Self>, key: ShardKey) -> Option<Shard> {
        let index = self.manifest.shards.binary_search_by_key(&key, |shard| shard.key).ok()?;
        Some(Shard { model: self.clone(), index })
    }
}

impl Shard {
    pub fn get_manifest(&self) -> &ShardManifest {
        &self.model.manifest.shards[self.index]
    }

    pub fn get_key(&self) -> ShardKey {
        self.get_manifest().key
    }

    pub fn get_hash(&self) -> ContentHash {
        self.model.shard_hashes[self.index]
    }
}

impl ShardData {
    pub fn read_at(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match self {
            _ if buffer.is_empty() => Ok(()),
            Self::File(file) => {
                let result = file.seek(SeekFrom::Start(offset)).and_then(|_| file.read_exact(buffer));
                // A truncated or unreadable file is as useless as a corrupt one.
                result.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
            }
            Self::Source(source, key) => source.read_shard_at(*key, offset, buffer),
        }
    }
}

/// Creates `directory` and lists the hash, path and size of each file that is named by a hash.
pub(crate) fn list_files(directory: &Path) -> Result<Vec<(ContentHash, PathBuf, u64)>, StoreError> {
    let list_entries = || {
        fs::create_dir_all(directory)?;
        let mut files = Vec::new();
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            if let Some(hash) = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok()) {
                let byte_count = fs::metadata(&path)?.len();
                files.push((hash, path, byte_count));
            }
        }
        Ok(files)
    };
    list_entries().map_err(StoreError::for_path(directory))
}
