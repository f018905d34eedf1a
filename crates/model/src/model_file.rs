//! An opened model.

use crate::bytes::{Extent, FileRange, FileVersion};
use crate::file_set::read_local_model;
use crate::manifest::{KnownHashes, compute_manifest, hash_chunk, locate_chunks, read_or_compute_manifest};
use crate::progress::map_in_parallel;
use crate::{
    FormerDefaults, MetadataEncoding, ModelConfig, ModelHeader, ModelMetadata, ProgressCallback, Result, TensorInfo,
};
use layerpool_types::{ContentHash, DraftReplay, Manifest, ShardKey, ShardManifest, ShardSource};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

/// Reads a validated model's shards from where they are stored. It never writes to the model's files.
pub struct ModelFile {
    header: ModelHeader,
    /// Decoded from its shard on demand, so that a source does not keep a second copy of the vocabulary.
    metadata: OnceLock<ModelMetadata>,
    shards: BTreeMap<ShardKey, Extent>,
    /// The directory of cached manifests, and the version of the model's files.
    manifest_cache: Option<(PathBuf, ContentHash)>,
    /// Set for a model that is read from a hub, which is hashed as it is opened.
    remote_manifest: Option<Manifest>,
    /// The local files that the model was read from.
    file_versions: Vec<FileVersion>,
    /// The files which say that a hub's files on this disk match their checksums.
    verification_records: Vec<PathBuf>,
    exact_source: Option<String>,
    former_defaults: FormerDefaults,
}

fn find_encoding(metadata: &ModelMetadata, shard: &ShardManifest) -> Option<MetadataEncoding> {
    metadata.list_encodings().find(|encoding| {
        let chunks = encoding.bytes.chunks(shard.chunk_bytes.max(1) as usize);
        chunks.map(ContentHash::hash_bytes).eq(shard.chunk_hashes.iter().copied())
    })
}

impl ModelFile {
    pub fn new(metadata: ModelMetadata, shards: BTreeMap<ShardKey, Extent>) -> Self {
        Self {
            header: metadata.header.clone(),
            metadata: metadata.into(),
            shards,
            manifest_cache: None,
            remote_manifest: None,
            file_versions: Vec::new(),
            verification_records: Vec::new(),
            exact_source: None,
            former_defaults: FormerDefaults::default(),
        }
    }

    pub fn with_file_versions(self, file_versions: Vec<FileVersion>) -> Self {
        Self { file_versions, ..self }
    }

    pub fn with_verification_records(self, verification_records: Vec<PathBuf>) -> Self {
        Self { verification_records, ..self }
    }

    pub(crate) fn with_former_defaults(self, former_defaults: FormerDefaults) -> Self {
        Self { former_defaults, ..self }
    }

    /// Whether `stored` is what the first release has read from the same files, with a wrong default.
    pub fn corrects_former_default(&self, stored: &ModelConfig) -> bool {
        self.former_defaults.explains_difference(&self.header.config, stored)
    }

    pub fn with_exact_source(self, exact_source: String) -> Self {
        Self { exact_source: Some(exact_source), ..self }
    }

    /// For a hub's model, `hf:OWNER/REPO@COMMIT[:FILE]`, which opens the same files whatever the hub lists later.
    pub fn get_exact_source(&self) -> Option<&str> {
        self.exact_source.as_deref()
    }

    /// Opens a GGUF file or a safetensors directory, with no manifest cache.
    pub fn open_path(path: &Path) -> Result<Self> {
        Ok(read_local_model(path, None)?.0)
    }

    /// Keeps the manifest under `cache_directory`. `version` changes whenever the model's files do.
    pub fn with_manifest_cache(self, cache_directory: &Path, version: ContentHash) -> Self {
        Self { metadata: OnceLock::new(), manifest_cache: Some((cache_directory.join("manifests"), version)), ..self }
    }

    pub(crate) fn with_draft_replay(mut self, replay: DraftReplay) -> Self {
        let mut metadata = ModelMetadata { draft_replay: Some(replay), ..self.get_metadata().clone() };
        metadata.update_size();
        self.shards.insert(ShardKey::Metadata, Extent::from_bytes(metadata.encode_bytes()));
        Self::new(metadata, self.shards)
    }

    /// The model that the same files would give if they lacked the prediction layer.
    pub fn remove_prediction_layer(mut self) -> Result<Self> {
        if self.shards.remove(&ShardKey::Prediction).is_none() {
            return Ok(self);
        }
        let mut metadata = self.decode_metadata()?;
        metadata.header.shards.remove(&ShardKey::Prediction);
        metadata.update_size();
        self.shards.insert(ShardKey::Metadata, Extent::from_bytes(metadata.encode_bytes()));
        if let Some(mut manifest) = self.remote_manifest.take() {
            manifest.shards.retain(|shard| shard.key != ShardKey::Prediction);
            self.remote_manifest = Some(self.replace_metadata_shard(manifest)?);
        }
        Ok(Self { header: metadata.header, metadata: OnceLock::new(), ..self })
    }

    /// The model that the same files would give if they lacked the vision tower.
    pub fn remove_vision_tower(mut self) -> Result<Self> {
        let mut metadata = self.decode_metadata()?;
        metadata.header.config.vision = None;
        metadata.header.shards.entry(ShardKey::Embedding).and_modify(|tensors| tensors.truncate(1));
        metadata.update_size();
        let table = self.shards[&ShardKey::Embedding].slice_range(0, metadata.header.count_table_bytes());
        let changed_shards = BTreeMap::from([
            (ShardKey::Metadata, Extent::from_bytes(metadata.encode_bytes())),
            (ShardKey::Embedding, table.expect("the table starts the shard")),
        ]);
        if let Some(manifest) = &mut self.remote_manifest {
            manifest.shards.retain(|shard| !changed_shards.contains_key(&shard.key));
            manifest.shards.splice(..0, compute_manifest(&changed_shards, &KnownHashes::new(), &|_| {})?.shards);
        }
        self.shards.extend(changed_shards);
        Ok(Self { header: metadata.header, metadata: OnceLock::new(), ..self })
    }

    pub fn locate_chunks(&self) -> BTreeSet<FileRange> {
        locate_chunks(&self.shards)
    }

    /// Marks the model as read from a hub, and hashes the chunks that `known_hashes` lacks.
    pub fn into_remote(self, known_hashes: &KnownHashes, progress: ProgressCallback) -> Result<Self> {
        Ok(Self { remote_manifest: Some(self.complete_manifest(known_hashes, progress)?), ..self })
    }

    /// Whether reading a shard sends requests to a hub, because the model is not downloaded.
    pub fn is_remote(&self) -> bool {
        self.remote_manifest.is_some()
    }

    pub fn get_metadata(&self) -> &ModelMetadata {
        self.metadata.get_or_init(|| self.decode_metadata().expect("this process encoded the shard"))
    }

    fn decode_metadata(&self) -> Result<ModelMetadata> {
        let content = &self.shards[&ShardKey::Metadata];
        ModelMetadata::decode_stream(content.clone(), content.get_length() as usize)
    }

    pub fn get_header(&self) -> &ModelHeader {
        &self.header
    }

    /// Reads one shard from its start. A shard that the model does not have is empty.
    pub fn open_shard(&self, key: ShardKey) -> impl io::Read + Send + use<> {
        self.shards.get(&key).cloned().unwrap_or_else(|| Extent::from_bytes(Vec::new()))
    }

    /// Hashes every shard in parallel, unless the result for these files is cached.
    pub fn compute_manifest(&self, progress: ProgressCallback) -> Result<Manifest> {
        self.remote_manifest.clone().map_or_else(|| self.complete_manifest(&KnownHashes::new(), progress), Ok)
    }

    fn complete_manifest(&self, known_hashes: &KnownHashes, progress: ProgressCallback) -> Result<Manifest> {
        let Some((directory, version)) = &self.manifest_cache else {
            return compute_manifest(&self.shards, known_hashes, progress);
        };
        let change_times = Vec::from_iter(self.file_versions.iter().map(|version| version.change_time.clone()));
        let mut manifest = Manifest { shards: Vec::new() };
        // No other weights are hashed again for a new field of the metadata, or with and without the prediction layer.
        for is_prediction in [false, true] {
            let mut tensors = self.header.shards.clone();
            tensors.retain(|&key, _| (key == ShardKey::Prediction) == is_prediction);
            if !tensors.is_empty() {
                let path = directory.join(ContentHash::hash_value(&(version, &tensors)).to_string());
                let mut shards = self.shards.clone();
                shards.retain(|&key, _| (key == ShardKey::Prediction) == is_prediction);
                let compute = || compute_manifest(&shards, known_hashes, progress);
                manifest.shards.extend(read_or_compute_manifest(&path, &change_times, compute)?.shards);
            }
        }
        self.replace_metadata_shard(manifest)
    }

    /// This model's metadata in the format that has the content of `shard`.
    pub fn find_metadata_encoding(&self, shard: &ShardManifest) -> Option<MetadataEncoding> {
        find_encoding(&self.decode_metadata().ok()?, shard)
    }

    /// Like `corrects_former_default`, from the hashes of the stored `shard` alone. It knows only some of the defaults.
    pub fn has_former_metadata(&self, shard: &ShardManifest) -> bool {
        self.decode_metadata().is_ok_and(|mut metadata| {
            self.former_defaults.apply_to_config(&mut metadata.header.config);
            metadata.header.config != self.header.config && find_encoding(&metadata, shard).is_some()
        })
    }

    /// Gives `manifest` this model's metadata, and leaves its weights.
    pub fn replace_metadata_shard(&self, manifest: Manifest) -> Result<Manifest> {
        replace_metadata(manifest, self.shards[&ShardKey::Metadata].clone())
    }

    /// Serves `bytes`, from `find_metadata_encoding`, as the metadata shard.
    pub fn with_metadata_bytes(mut self, bytes: Vec<u8>) -> Self {
        self.shards.insert(ShardKey::Metadata, Extent::from_bytes(bytes));
        self
    }

    /// Moves the encoded metadata, which has megabytes, into an unnamed file in `directory`. It stays in memory if that
    /// cannot be written, since a model must open on a full disk.
    pub fn with_metadata_on_disk(mut self, directory: &Path) -> Self {
        let mut content = self.shards[&ShardKey::Metadata].clone();
        let write_file = |mut file| io::copy(&mut content, &mut file).map(|byte_count| Extent::new(file, byte_count));
        if let Ok(extent) = tempfile::tempfile_in(directory).and_then(write_file) {
            self.shards.insert(ShardKey::Metadata, extent);
        }
        self
    }

    /// Whether `manifest` has this model's shard sizes, its metadata and the middle chunk of each tensor. That reads
    /// about 1% of a large model; whoever reads a shard still has to verify all of it.
    pub fn matches_manifest(&self, manifest: &Manifest) -> Result<bool> {
        let own_sizes = self.shards.iter().map(|(&key, content)| (key, content.get_length()));
        let valid_shards = manifest.shards.iter().filter(|shard| shard.chunk_bytes > 0);
        if !own_sizes.eq(valid_shards.clone().map(|shard| (shard.key, shard.byte_count))) {
            return Ok(false);
        }
        let chunks: Vec<_> = valid_shards
            .flat_map(|shard| self.list_sample_chunks(shard).into_iter().map(move |index| (shard, index)))
            .collect();
        let matches = map_in_parallel(&chunks, |&(shard, index)| {
            let hash = hash_chunk(&self.shards[&shard.key], shard, index * u64::from(shard.chunk_bytes))?;
            Ok(shard.chunk_hashes.get(index as usize) == Some(&hash))
        })?;
        Ok(!matches.contains(&false))
    }

    fn find_extent(&self, key: ShardKey) -> io::Result<&Extent> {
        let create_error = || io::Error::new(io::ErrorKind::NotFound, format!("the model has no shard {key:?}"));
        self.shards.get(&key).ok_or_else(create_error)
    }

    fn list_sample_chunks(&self, shard: &ShardManifest) -> BTreeSet<u64> {
        let (chunk_bytes, mut end) = (u64::from(shard.chunk_bytes), 0);
        if shard.key == ShardKey::Metadata {
            return (0..shard.byte_count.div_ceil(chunk_bytes)).collect();
        }
        let find_middle_chunk = |tensor: &TensorInfo| {
            end += tensor.byte_count;
            (end - tensor.byte_count.div_ceil(2)) / chunk_bytes
        };
        self.get_header().get_tensors(shard.key).iter().map(find_middle_chunk).collect()
    }
}

pub(crate) fn replace_metadata(mut manifest: Manifest, content: Extent) -> Result<Manifest> {
    let metadata_shard = [(ShardKey::Metadata, content)].into();
    manifest.shards.retain(|shard| shard.key != ShardKey::Metadata);
    manifest.shards.splice(..0, compute_manifest(&metadata_shard, &KnownHashes::new(), &|_| {})?.shards);
    Ok(manifest)
}

impl ShardSource for ModelFile {
    fn read_shard_at(&self, key: ShardKey, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.find_extent(key)?.read_at(offset, buffer)
    }

    fn read_uncached_at(&self, key: ShardKey, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.find_extent(key)?.read_uncached_at(offset, buffer)
    }

    fn is_remote(&self) -> bool {
        ModelFile::is_remote(self)
    }

    fn is_persistent(&self) -> bool {
        self.file_versions.iter().all(FileVersion::is_current)
    }

    /// The next start then verifies a hub's files, and downloads the damaged ones again.
    fn report_corruption(&self) {
        self.verification_records.iter().for_each(|path| _ = std::fs::remove_file(path));
    }
}
