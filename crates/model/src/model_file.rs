//! An opened model.

use crate::bytes::Extent;
use crate::file_set::read_local_model;
use crate::manifest::{compute_manifest, read_or_compute_manifest};
use crate::{ModelHeader, ModelMetadata, ProgressCallback, Result};
use layerpool_types::{ContentHash, Manifest, ShardKey, ShardSource};
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

/// Reads a validated model's shards from where they are stored. It never writes to the model's files.
pub struct ModelFile {
    metadata: ModelMetadata,
    shards: BTreeMap<ShardKey, Extent>,
    manifest_path: Option<PathBuf>,
    is_remote: bool,
}

impl ModelFile {
    pub(crate) fn new(metadata: ModelMetadata, shards: BTreeMap<ShardKey, Extent>) -> Self {
        Self { metadata, shards, manifest_path: None, is_remote: false }
    }

    /// Opens a GGUF file or a safetensors directory, with no manifest cache.
    pub fn open_path(path: &Path) -> Result<Self> {
        Ok(read_local_model(path)?.0)
    }

    /// Keeps the manifest under `cache_directory`. `version` changes whenever the model's files do.
    pub(crate) fn with_manifest_cache(self, cache_directory: &Path, version: ContentHash) -> Self {
        let cache_key = ContentHash::hash_value(&(version, &self.metadata));
        Self { manifest_path: Some(cache_directory.join("manifests").join(cache_key.to_string())), ..self }
    }

    pub(crate) fn mark_remote(self) -> Self {
        Self { is_remote: true, ..self }
    }

    /// Whether reading a shard sends requests to a hub, because the model is not downloaded.
    pub fn is_remote(&self) -> bool {
        self.is_remote
    }

    pub fn get_metadata(&self) -> &ModelMetadata {
        &self.metadata
    }

    pub fn get_header(&self) -> &ModelHeader {
        &self.metadata.header
    }

    /// Reads one shard from its start. A shard that the model does not have is empty.
    pub fn open_shard(&self, key: ShardKey) -> impl io::Read + Send + use<> {
        self.shards.get(&key).cloned().unwrap_or_else(|| Extent::from_bytes(Vec::new()))
    }

    /// Hashes every shard in parallel, unless the result for these files is cached.
    pub fn compute_manifest(&self, progress: ProgressCallback) -> Result<Manifest> {
        let compute = || compute_manifest(&self.shards, progress);
        self.manifest_path.as_ref().map_or_else(compute, |path| read_or_compute_manifest(path, compute))
    }
}

impl ShardSource for ModelFile {
    fn read_shard_at(&self, key: ShardKey, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let shard = self.shards.get(&key);
        let shard =
            shard.ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, format!("the model has no shard {key:?}")))?;
        shard.read_at(offset, buffer)
    }
}
