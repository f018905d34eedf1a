//! The index of what this node has: `manifests/HASH`, `shards/HASH`, `shards/HASH.part`, `slices/HASH`, and sources.

use crate::{
    Departure, DiskBudget, DiskCache, Priority, StoreError,
    copies::{ReturnCheck, UnreadableFile},
    removal::UndeletableFile,
    slices::{Slice, Slices, read_slices},
    sources::Source,
    verify::ShardReader,
};
use layerpool_transport::{read_state_file, write_state_file};
use layerpool_types::{
    ContentHash, Manifest, ShardKey, ShardManifest, ShardSet, ShardSource, Share, get_transfer_buffer_bytes,
};
use parking_lot::{Mutex, MutexGuard};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, BufReader, Read, Seek, SeekFrom},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Instant,
};
use tokio::sync::watch;

pub(crate) const MANIFEST_DIRECTORY: &str = "manifests";
const SHARD_DIRECTORY: &str = "shards";
const PARTIAL_EXTENSION: &str = "part";

/// Cheap to clone.
#[derive(Clone)]
pub struct Store(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub directory: PathBuf,
    pub cache: Mutex<Option<Arc<dyn DiskCache>>>,
    index: Mutex<Index>,
    holdings: watch::Sender<Holdings>,
    loss_count: watch::Sender<u64>,
    received_bytes: AtomicU64,
    pub has_created_directory: AtomicBool,
    /// Since when the shard directory has been missing.
    pub directory_loss_time: Mutex<Option<Instant>>,
}

/// The values of `NodeFacts::holdings`, `NodeFacts::volatile_holdings`, `NodeFacts::slice_holdings` and
/// `NodeFacts::equivalent_models`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holdings {
    pub durable: Vec<(ContentHash, ShardSet)>,
    pub volatile: Vec<(ContentHash, ShardSet)>,
    pub slices: Vec<(ContentHash, Share, ShardSet)>,
    pub equivalent_models: Vec<Vec<ContentHash>>,
}

impl Holdings {
    /// Whether `self` differs from `earlier` only by further durable shards of the same models, and further slices.
    pub fn extends_holdings(&self, earlier: &Self) -> bool {
        let is_kept = |(model, keys): &(ContentHash, ShardSet)| {
            self.durable.iter().any(|(own_model, own_keys)| own_model == model && own_keys.is_superset(keys))
        };
        let is_slice_kept = |(model, share, keys): &(ContentHash, Share, ShardSet)| {
            self.slices.iter().any(|own| (own.0, own.1) == (*model, *share) && own.2.is_superset(keys))
        };
        self.durable.len() == earlier.durable.len()
            && earlier.durable.iter().all(is_kept)
            && earlier.slices.iter().all(is_slice_kept)
            && (&self.volatile, &self.equivalent_models) == (&earlier.volatile, &earlier.equivalent_models)
    }
}

/// No system call may run while this is locked: async tasks lock it, and the disk may hang.
#[derive(Default)]
pub(crate) struct Index {
    pub budget: DiskBudget,
    pub models: BTreeMap<ContentHash, Arc<Model>>,
    /// By the id of their handle. A source supplies its shards to every model that has them.
    pub sources: BTreeMap<u64, Source>,
    pub slices: Slices,
    pub slice_pins: Vec<(ContentHash, ShardKey, Share)>,
    /// The slices that this node keeps for standbys. Only a fetch that needs their space evicts them.
    pub backup_slices: Vec<(ContentHash, ShardKey, Share)>,
    pub files: BTreeMap<ContentHash, ShardFile>,
    pub unreadable_files: BTreeMap<ContentHash, UnreadableFile>,
    /// Complete files that have disappeared or are half copied. They count again once they are intact.
    pub missing_files: BTreeMap<ContentHash, Option<ReturnCheck>>,
    /// The sizes of the files that have a shard's name and are not offered. They count against the budget.
    pub unverified_files: BTreeMap<ContentHash, u64>,
    /// Files that have left the index and are being deleted. Their shards are neither downloaded nor offered meanwhile.
    pub removed_paths: BTreeSet<PathBuf>,
    /// Grows with each deletion, which outdates what was read from the directory before.
    pub removal_count: u64,
    /// Files whose deletion failed. They count against the budget again once a scan finds them.
    pub undeletable_paths: BTreeMap<PathBuf, UndeletableFile>,
    /// How often a copy has been lost other than by eviction.
    pub loss_count: u64,
    /// Nodes that are being removed, and until when their copies justify no eviction.
    pub departures: BTreeMap<Departure, Instant>,
    pub pins: BTreeMap<ContentHash, ShardSet>,
    /// Whether `pins` are those of a confirmed state. Until then, any file may be the last copy of a current model.
    pub are_pins_confirmed: bool,
    /// The shards of former models go only when their space is needed.
    pub retains_former_shards: bool,
    /// The backup shards that are assigned to this node, and their model.
    pub backups: Option<(ContentHash, ShardSet)>,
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
    /// The hash of all shards but the metadata.
    weight_hash: ContentHash,
    pub buffer_bytes: usize,
}

/// One shard of one model, or a slice of it.
#[derive(Clone)]
pub(crate) struct Shard {
    pub model: Arc<Model>,
    index: usize,
    slice: Option<Arc<Slice>>,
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
        let mut index = Index { budget, slices: read_slices(directory)?, ..Index::default() };
        for (hash, path, _) in list_files(&directory.join(MANIFEST_DIRECTORY))? {
            match Model::read_manifest(&path, hash) {
                Some(model) => drop(index.models.insert(hash, model)),
                None => tracing::warn!("ignoring the unreadable manifest {}", path.display()),
            }
        }
        for (hash, path, byte_count) in list_files(&directory.join(SHARD_DIRECTORY))? {
            let state = if path.extension().is_some() { FileState::Partial } else { FileState::Complete };
            if !index.has_file(hash) {
                index.files.insert(hash, ShardFile { byte_count, state, verified_bytes: 0 });
            }
        }
        let holdings = watch::Sender::new(index.list_holdings());
        let shared = Shared {
            directory: directory.into(),
            cache: None.into(),
            index: index.into(),
            holdings,
            loss_count: watch::Sender::new(0),
            received_bytes: 0.into(),
            has_created_directory: false.into(),
            directory_loss_time: None.into(),
        };
        let store = Self(Arc::new(shared));
        match store.create_shard_directory() {
            Err(error) if !error.is_storage_full() => Err(error),
            _ => Ok(store),
        }
    }

    /// A backup may lack the empty directories, and a full disk may refuse them at the start. After one success this does
    /// nothing until `restore_directories`, since a user may be about to move a missing directory back. Blocks.
    pub(crate) fn create_shard_directory(&self) -> Result<(), StoreError> {
        if !self.0.has_created_directory.load(Ordering::Relaxed) {
            for path in [MANIFEST_DIRECTORY, SHARD_DIRECTORY].map(|name| self.0.directory.join(name)) {
                layerpool_platform::create_owned_directory(&path).map_err(StoreError::for_path(&path))?;
            }
            self.0.has_created_directory.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    pub fn find_manifest(&self, model: ContentHash) -> Option<Arc<Manifest>> {
        Some(self.find_model(model)?.manifest.clone())
    }

    pub fn has_metadata(&self, model: ContentHash) -> bool {
        let index = self.lock_index();
        let shard = index.models.get(&model).and_then(|model| model.find_shard(ShardKey::Metadata));
        shard.is_some_and(|shard| index.has_shard(&shard))
    }

    /// Whether the stored manifests of `first` and `second` differ in their metadata at most.
    pub fn has_same_weights(&self, first: ContentHash, second: ContentHash) -> bool {
        let models = self.find_model(first).zip(self.find_model(second));
        first == second || models.is_some_and(|(first, second)| first.weight_hash == second.weight_hash)
    }

    /// Names the current models and the shards of each that chains use here, which are never evicted. Other
    /// shards of these models are evicted only after a peer has confirmed its own copy.
    pub fn set_pins(&self, pins: Vec<(ContentHash, ShardSet)>) {
        self.replace_pins(pins, true);
    }

    /// Like `set_pins`, but unless they `are_confirmed`, eviction is suspended.
    pub fn replace_pins(&self, pins: Vec<(ContentHash, ShardSet)>, are_confirmed: bool) {
        let mut merged: BTreeMap<ContentHash, ShardSet> = BTreeMap::new();
        for (model, keys) in pins {
            merged.entry(model).or_default().extend(keys.into_iter().chain([ShardKey::Metadata]));
        }
        let mut index = self.lock_index();
        (index.pins, index.are_pins_confirmed) = (merged, are_confirmed);
    }

    /// While `is_retained`, the shards of former models go only when a fetch or a lowered budget needs their space.
    pub fn retain_former_shards(&self, is_retained: bool) {
        self.lock_index().retains_former_shards = is_retained;
    }

    /// No file is evicted until the next call of `set_pins`, as after the start. A fetch that needs room waits.
    pub fn suspend_eviction(&self) {
        self.lock_index().are_pins_confirmed = false;
    }

    /// Names the backup shards that are assigned to this node, which are evicted after the other copies of their model.
    pub fn set_backups(&self, backups: Option<(ContentHash, ShardSet)>) {
        self.lock_index().backups = backups;
    }

    /// Reads a shard and verifies every chunk, so the caller must read all of it. After an `InvalidData` error,
    /// fetch the shard again: a corrupt one has been dropped from the store. Reads block.
    pub fn open_shard(&self, model: ContentHash, key: ShardKey) -> Result<impl Read + use<>, StoreError> {
        self.open_verified(&self.find_shard(model, key).ok_or(StoreError::Missing { model, key })?)
    }

    pub(crate) fn open_verified(&self, shard: &Shard) -> Result<BufReader<ShardReader>, StoreError> {
        self.open_verified_at(shard, 0)
    }

    /// `offset` is the start of a chunk.
    pub(crate) fn open_verified_at(&self, shard: &Shard, offset: u64) -> Result<BufReader<ShardReader>, StoreError> {
        let reader = ShardReader::new(self.clone(), shard.clone(), self.open_data(shard)?, offset);
        Ok(BufReader::with_capacity(shard.model.buffer_bytes, reader))
    }

    pub fn watch_holdings(&self) -> watch::Receiver<Holdings> {
        self.0.holdings.subscribe()
    }

    /// Grows when a copy turns out to be corrupt, unreadable or deleted, or a source becomes detached.
    pub fn watch_loss_count(&self) -> watch::Receiver<u64> {
        self.0.loss_count.subscribe()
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
            write_state_file(&self.get_manifest_path(model.hash), &model.manifest)?;
            self.update_index(|index| index.models.insert(model.hash, model.clone()));
        }
        Ok(model)
    }

    pub(crate) fn get_manifest_path(&self, model: ContentHash) -> PathBuf {
        self.0.directory.join(MANIFEST_DIRECTORY).join(model.to_string())
    }

    /// Writes the manifest of `model` again unless its file is intact. No shard is usable after a restart without it. Blocks.
    pub(crate) fn restore_manifest(&self, model: &Model) -> io::Result<()> {
        let path = self.get_manifest_path(model.hash);
        match read_state_file::<Manifest>(&path) {
            Ok(Some(manifest)) if manifest == *model.manifest => Ok(()),
            _ => write_state_file(&path, &model.manifest),
        }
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
            let source = index.find_source(shard).ok_or(missing)?;
            return Ok(ShardData::Source(source.reader.clone(), source.keys[&shard.get_hash()]));
        }
        drop(index);
        let path = self.get_path(shard.get_hash(), FileState::Complete);
        File::open(&path).map(ShardData::File).map_err(|error| {
            self.update_index(|index| index.mark_unreadable(shard));
            if error.kind() == io::ErrorKind::NotFound { missing } else { StoreError::for_path(path)(error) }
        })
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
        self.0.loss_count.send_if_modified(|count| std::mem::replace(count, index.loss_count) != *count);
        result
    }
}

impl Index {
    /// Whether the shard can be read now.
    pub fn has_shard(&self, shard: &Shard) -> bool {
        self.has_file(shard.get_hash()) || self.find_source(shard).is_some()
    }

    /// Whether the shard could also be read after a restart.
    pub fn has_durable_shard(&self, shard: &Shard) -> bool {
        self.has_file(shard.get_hash()) || self.find_source(shard).is_some_and(|source| !source.is_detached)
    }

    pub fn is_volatile(&self, shard: &Shard) -> bool {
        self.has_shard(shard) && !self.has_durable_shard(shard)
    }

    /// Whether a fetch of this `priority` has nothing to do for the shard.
    pub fn is_fetched(&self, shard: &Shard, priority: Priority) -> bool {
        match priority {
            Priority::Foreground => self.has_shard(shard),
            Priority::Background => self.has_durable_shard(shard),
        }
    }

    pub fn has_file(&self, hash: ContentHash) -> bool {
        self.files.get(&hash).is_some_and(|file| file.state == FileState::Complete)
    }

    pub fn insert_complete_file(&mut self, shard: &Shard) {
        let byte_count = shard.get_manifest().byte_count;
        self.files.insert(shard.get_hash(), ShardFile { byte_count, state: FileState::Complete, verified_bytes: 0 });
        self.unreadable_files.remove(&shard.get_hash());
        self.missing_files.remove(&shard.get_hash());
        self.unverified_files.remove(&shard.get_hash());
    }

    /// Prefers a source that is not detached.
    pub fn find_source(&self, shard: &Shard) -> Option<&Source> {
        let sources = self.sources.values().filter(|source| source.keys.contains_key(&shard.get_hash()));
        sources.min_by_key(|source| source.is_detached)
    }

    pub fn sum_used_bytes(&self) -> u64 {
        let unverified_bytes: u64 = self.unverified_files.keys().map(|&hash| self.count_unverified_bytes(hash)).sum();
        self.files.values().map(|file| file.byte_count).sum::<u64>() + unverified_bytes
    }

    /// What the unverified file of `hash` adds to `files`. Nothing if `files` lists it as unreadable, or while a download
    /// replaces it: with a full budget, that download could otherwise never start.
    pub fn count_unverified_bytes(&self, hash: ContentHash) -> u64 {
        match self.files.get(&hash) {
            Some(file) if file.state != FileState::Partial || self.unreadable_files.contains_key(&hash) => 0,
            _ => self.unverified_files.get(&hash).copied().unwrap_or(0),
        }
    }

    fn list_holdings(&self) -> Holdings {
        let list_shards = |is_listed: fn(&Self, &Shard) -> bool| {
            let list_keys = |model: &Arc<Model>| -> ShardSet {
                model.list_shards().filter(|shard| is_listed(self, shard)).map(|shard| shard.get_key()).collect()
            };
            let holdings = self.models.iter().map(|(&hash, model)| (hash, list_keys(model)));
            Vec::from_iter(holdings.filter(|(_, keys)| !keys.is_empty()))
        };
        let (durable, volatile) = (list_shards(Self::has_durable_shard), list_shards(Self::is_volatile));
        let mut groups = BTreeMap::<ContentHash, Vec<ContentHash>>::new();
        for (hash, _) in &durable {
            groups.entry(self.models[hash].weight_hash).or_default().push(*hash);
        }
        let equivalent_models = groups.into_values().filter(|models| models.len() > 1).collect();
        Holdings { durable, volatile, slices: self.list_slice_holdings(), equivalent_models }
    }
}

impl Model {
    fn new(manifest: Arc<Manifest>) -> Self {
        let layers = manifest.shards.iter().filter(|shard| matches!(shard.key, ShardKey::Layer(_)));
        let max_buffer_bytes = get_transfer_buffer_bytes(layers.map(|shard| shard.byte_count).max().unwrap_or(0));
        // BLAKE3 fills its vector lanes only with input that is aligned to a power of two.
        let buffer_bytes = 1 << max_buffer_bytes.ilog2();
        let shard_hashes: Vec<_> = manifest.shards.iter().map(ShardManifest::compute_hash).collect();
        let weights = manifest.shards.iter().map(|shard| shard.key).zip(&shard_hashes);
        // A prediction layer changes no output.
        let weights = weights.filter(|(key, _)| !matches!(key, ShardKey::Metadata | ShardKey::Prediction));
        let weight_hash = ContentHash::hash_value(&Vec::from_iter(weights));
        Self { hash: manifest.compute_hash(), manifest, shard_hashes, weight_hash, buffer_bytes }
    }

    /// `None` unless the file at `path` is the intact manifest of the model `hash`.
    pub fn read_manifest(path: &Path, hash: ContentHash) -> Option<Arc<Self>> {
        Some(Arc::new(Self::new(Arc::new(read_state_file(path).ok()??)))).filter(|model| model.hash == hash)
    }

    pub fn list_shards(self: &Arc<Self>) -> impl Iterator<Item = Shard> {
        (0..self.shard_hashes.len()).map(|index| Shard { model: self.clone(), index, slice: None })
    }

    pub fn find_shard(self: &Arc<Self>, key: ShardKey) -> Option<Shard> {
        let index = self.manifest.shards.binary_search_by_key(&key, |shard| shard.key).ok()?;
        Some(Shard { model: self.clone(), index, slice: None })
    }
}

impl Shard {
    pub fn is_slice(&self) -> bool {
        self.slice.is_some()
    }

    pub fn with_slice(&self, slice: Arc<Slice>) -> Self {
        Self { slice: Some(slice), ..self.clone() }
    }

    pub fn get_manifest(&self) -> &ShardManifest {
        self.slice.as_ref().map_or(self.get_whole_manifest(), |slice| &slice.record.manifest)
    }

    pub fn get_whole_manifest(&self) -> &ShardManifest {
        &self.model.manifest.shards[self.index]
    }

    pub fn get_key(&self) -> ShardKey {
        self.get_whole_manifest().key
    }

    pub fn get_hash(&self) -> ContentHash {
        self.slice.as_ref().map_or(self.model.shard_hashes[self.index], |slice| slice.hash)
    }
}

impl ShardData {
    pub fn read_at(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match self {
            _ if buffer.is_empty() => Ok(()),
            Self::File(file) => {
                let result = file.seek(SeekFrom::Start(offset)).and_then(|_| file.read_exact(buffer));
                result.map_err(|error| match error.kind() {
                    // A truncated file is corrupt.
                    io::ErrorKind::UnexpectedEof => io::Error::new(io::ErrorKind::InvalidData, error),
                    _ => error,
                })
            }
            Self::Source(source, key) => source.read_shard_at(*key, offset, buffer),
        }
    }
}

/// Lists the hash, path and size of each file that is named `HASH` or `HASH.part`. None if `directory` does not exist.
pub(crate) fn list_files(directory: &Path) -> Result<Vec<(ContentHash, PathBuf, u64)>, StoreError> {
    let list_entries = || {
        if !directory.try_exists()? {
            return io::Result::Ok(Vec::new());
        }
        let mut files = Vec::new();
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            if let Some(hash) = parse_file_name(&path) {
                let byte_count = fs::metadata(&path)?.len();
                files.push((hash, path, byte_count));
            }
        }
        Ok(files)
    };
    list_entries().map_err(StoreError::for_path(directory))
}

/// The hash in a file name of the form `HASH` or `HASH.part`.
pub(crate) fn parse_file_name(path: &Path) -> Option<ContentHash> {
    let stem = path.file_stem()?.to_str()?;
    let has_valid_extension = path.extension().is_none_or(|extension| extension == PARTIAL_EXTENSION);
    stem.parse::<ContentHash>().ok().filter(|hash| has_valid_extension && hash.to_string() == stem)
}
