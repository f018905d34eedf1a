//! Hashing a model into a manifest.

use crate::bytes::Extent;
use crate::file_set::write_file_atomically;
use crate::progress::{ProgressCounter, map_in_parallel};
use crate::{Activity, ModelError, ProgressCallback, Result};
use layerpool_types::{ContentHash, Manifest, ShardKey, ShardManifest};
use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;

/// Chunks scale with the shard: a small shard resumes in small steps, and a 420 GB model has a manifest of 3 MB.
fn choose_chunk_bytes(shard_bytes: u64) -> u32 {
    (shard_bytes / 64).next_power_of_two().clamp(64 << 10, 4 << 20) as u32
}

pub fn compute_manifest(shards: &BTreeMap<ShardKey, Extent>, progress: ProgressCallback) -> Result<Manifest> {
    let counter = ProgressCounter::new(Activity::Hashing, shards.values().map(Extent::get_length).sum(), progress);
    let mut manifest = Manifest { shards: Vec::new() };
    let mut chunks = Vec::new();
    for (index, (&key, shard)) in shards.iter().enumerate() {
        let byte_count = shard.get_length();
        let chunk_bytes = choose_chunk_bytes(byte_count);
        chunks.extend((0..byte_count).step_by(chunk_bytes as usize).map(|offset| (index, offset)));
        manifest.shards.push(ShardManifest { key, byte_count, chunk_bytes, chunk_hashes: Vec::new() });
    }
    let hashes = map_in_parallel(&chunks, |&(index, offset)| {
        let shard = &manifest.shards[index];
        let hash = hash_chunk(&shards[&shard.key], shard, offset)?;
        counter.add_bytes((shard.byte_count - offset).min(shard.chunk_bytes.into()));
        Ok(hash)
    })?;
    for ((index, _), hash) in chunks.into_iter().zip(hashes) {
        manifest.shards[index].chunk_hashes.push(hash);
    }
    Ok(manifest)
}

/// Hashes the chunk of `content` that starts at `offset`.
pub fn hash_chunk(content: &Extent, shard: &ShardManifest, offset: u64) -> Result<ContentHash> {
    let (end, mut hasher) = (shard.byte_count.min(offset + u64::from(shard.chunk_bytes)), blake3::Hasher::new());
    content
        .visit_range(offset..end, &mut |piece| hasher.write_all(piece))
        .map_err(ModelError::attach_path(format!("shard {:?}", shard.key)))?;
    Ok(ContentHash(hasher.finalize().into()))
}

/// A missing or damaged cache entry is recomputed.
pub fn read_or_compute_manifest(path: &Path, compute: impl FnOnce() -> Result<Manifest>) -> Result<Manifest> {
    let entry = std::fs::read(path).ok().and_then(|bytes| postcard::from_bytes::<(ContentHash, Manifest)>(&bytes).ok());
    if let Some((_, manifest)) = entry.filter(|(hash, manifest)| *hash == manifest.compute_hash()) {
        return Ok(manifest);
    }
    let manifest = compute()?;
    let entry = postcard::to_stdvec(&(manifest.compute_hash(), &manifest)).expect("plain data always serializes");
    if let Err(error) = write_file_atomically(path, &entry) {
        tracing::warn!("the manifest is not cached, so the next start hashes the model again: {error}");
    }
    Ok(manifest)
}
