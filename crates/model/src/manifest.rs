//! Hashing a model into a manifest.

use crate::bytes::{Extent, FileRange};
use crate::cache_file::{read_checked_value, write_checked_value};
use crate::progress::{ProgressCounter, map_in_parallel};
use crate::{Activity, ModelError, ProgressCallback, Result};
use layerpool_types::{ContentHash, Manifest, ShardKey, ShardManifest};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::ops::Range;
use std::path::Path;

/// Chunks scale with the shard: a small shard resumes in small steps, and a 420 GB model has a manifest of 3 MB.
fn choose_chunk_bytes(shard_bytes: u64) -> u32 {
    (shard_bytes / 64).next_power_of_two().clamp(64 << 10, 4 << 20) as u32
}

/// Hashes of file ranges, which need not be read again.
pub type KnownHashes = BTreeMap<FileRange, ContentHash>;

fn list_chunks(shard: &Extent) -> impl Iterator<Item = Range<u64>> + use<> {
    let (byte_count, chunk_bytes) = (shard.get_length(), choose_chunk_bytes(shard.get_length()));
    (0..byte_count)
        .step_by(chunk_bytes as usize)
        .map(move |start| start..byte_count.min(start + u64::from(chunk_bytes)))
}

/// The chunks that are contiguous in a file with an index.
pub fn locate_chunks(shards: &BTreeMap<ShardKey, Extent>) -> BTreeSet<FileRange> {
    shards.values().flat_map(|shard| list_chunks(shard).filter_map(|chunk| shard.locate_range(chunk))).collect()
}

pub fn compute_manifest(
    shards: &BTreeMap<ShardKey, Extent>,
    known_hashes: &KnownHashes,
    progress: ProgressCallback,
) -> Result<Manifest> {
    let counter = ProgressCounter::new(Activity::Hashing, shards.values().map(Extent::get_length).sum(), progress);
    let mut manifest = Manifest { shards: Vec::new() };
    let mut chunks = Vec::new();
    for (index, (&key, shard)) in shards.iter().enumerate() {
        let byte_count = shard.get_length();
        let chunk_bytes = choose_chunk_bytes(byte_count);
        chunks.extend(list_chunks(shard).map(|range| (index, range)));
        manifest.shards.push(ShardManifest { key, byte_count, chunk_bytes, chunk_hashes: Vec::new() });
    }
    let find_known_hash = |(index, range): &(usize, Range<u64>)| {
        known_hashes.get(&shards[&manifest.shards[*index].key].locate_range(range.clone())?).copied()
    };
    let known_chunks = chunks.iter().filter(|chunk| find_known_hash(chunk).is_some());
    counter.add_bytes(known_chunks.map(|(_, range)| range.end - range.start).sum());
    let hashes = map_in_parallel(&chunks, |chunk @ (index, range)| {
        if let Some(hash) = find_known_hash(chunk) {
            return Ok(hash);
        }
        let shard = &manifest.shards[*index];
        hash_chunk(&shards[&shard.key], shard, range.start).inspect(|_| counter.add_bytes(range.end - range.start))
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

/// An entry is recomputed if it is missing or damaged, or was computed when the files had other `change_times`.
pub fn read_or_compute_manifest(
    path: &Path,
    change_times: &[String],
    compute: impl FnOnce() -> Result<Manifest>,
) -> Result<Manifest> {
    let manifest = match read_checked_value::<(Manifest, Vec<String>)>(path) {
        Some((manifest, stored_times)) if stored_times == change_times => return Ok(manifest),
        _ => compute()?,
    };
    if let Err(error) = write_checked_value(path, &(&manifest, change_times)) {
        tracing::warn!("the manifest is not cached, so the next start hashes the model again: {error}");
    }
    Ok(manifest)
}
