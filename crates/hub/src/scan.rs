//! The resumable pass that verifies a file without storing it.
//!
//! The hub's checksum covers a whole file, and a relay reads parts of it. The scan therefore also hashes each block, so
//! that later reads can be compared with the verified bytes, and each chunk of the manifest, which saves a second pass.

use super::HubFile;
use super::checksum::Verifier;
use super::download::convert_error;
use super::parallel_stream::FileStream;
use layerpool_model::bytes::ReadAt;
use layerpool_model::cache_file::{lock_path, read_checked_value, write_checked_value};
use layerpool_model::progress::ProgressCounter;
use layerpool_types::ContentHash;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::Range;

const HASH_BYTES: u64 = blake3::OUT_LEN as u64;

/// The BLAKE3 hash of each block of a verified file. They stay on disk: a model of 420 GB has 51 MB of them.
pub struct BlockHashes {
    file: File,
    pub block_bytes: u64,
}

impl BlockHashes {
    pub fn matches_block(&self, offset: u64, block: &[u8]) -> io::Result<bool> {
        let mut expected = [0; HASH_BYTES as usize];
        self.file.read_at(offset / self.block_bytes * HASH_BYTES, &mut expected)?;
        Ok(blake3::hash(block) == expected)
    }
}

pub type ChunkHashes = Vec<(Range<u64>, ContentHash)>;

/// The state after `offset` bytes. One with the file's length is written only after the checksum has matched.
#[derive(Default, Deserialize, Serialize)]
struct Checkpoint {
    offset: u64,
    verifier_state: Vec<u8>,
    /// The hash of the block hashes up to `offset`.
    table_hash: [u8; 32],
    chunk_hashes: ChunkHashes,
}

/// Reads are rounded to blocks, so a small file, which has small tensors, gets small blocks.
fn choose_block_bytes(file_bytes: u64) -> u64 {
    (file_bytes >> 14).next_power_of_two().clamp(4 << 10, 256 << 10)
}

/// In bytes.
pub fn choose_checkpoint_interval(file_bytes: u64) -> u64 {
    (file_bytes / 256).max(2 << 20)
}

impl HubFile {
    /// Streams the file from the last checkpoint, and fails unless it matches the hub's checksum. `chunks` are sorted by
    /// their start, and may overlap. One that spans the checkpoint of a resumed scan is absent from the result.
    pub fn scan_file(
        &self,
        chunks: &[Range<u64>],
        counter: &ProgressCounter,
    ) -> io::Result<(BlockHashes, ChunkHashes)> {
        let (file_bytes, checkpoint_path) = (self.listed.size, self.get_state_path("checkpoint"));
        let block_bytes = choose_block_bytes(file_bytes);
        let checkpoint_interval_bytes = choose_checkpoint_interval(file_bytes).next_multiple_of(block_bytes);
        let _lock = lock_path(&checkpoint_path)?;
        let table_path = self.get_state_path("blocks");
        let mut table = File::options().read(true).write(true).create(true).truncate(false).open(table_path)?;

        let mut checkpoint: Checkpoint = read_checked_value(&checkpoint_path).unwrap_or_default();
        let mut table_hasher = blake3::Hasher::new();
        table_hasher.update_reader((&table).take(checkpoint.offset.div_ceil(block_bytes) * HASH_BYTES))?;
        let is_table_intact = table_hasher.finalize() == checkpoint.table_hash;
        if is_table_intact && checkpoint.offset == file_bytes {
            counter.add_bytes(file_bytes);
            return Ok((BlockHashes { file: table, block_bytes }, checkpoint.chunk_hashes));
        }
        let mut verifier = self.build_verifier()?;
        if !is_table_intact || verifier.restore_state(&checkpoint.verifier_state).is_none() {
            (checkpoint, table_hasher) = Default::default();
            io::Seek::rewind(&mut table)?;
        }
        counter.add_bytes(checkpoint.offset);

        let update_checkpoint = |checkpoint: &mut Checkpoint, verifier: &Verifier, table_hasher: &blake3::Hasher| {
            checkpoint.verifier_state = verifier.serialize_state();
            checkpoint.table_hash = table_hasher.finalize().into();
        };
        let write_checkpoint = |checkpoint: &Checkpoint, table: &File| {
            table.sync_data()?;
            write_checked_value(&checkpoint_path, checkpoint).map_err(convert_error)
        };
        let mut chunk_hasher = ChunkHasher::new(chunks, checkpoint.offset);
        let (mut stream, mut block) = (FileStream::new(&self.remote, checkpoint.offset..file_bytes), Vec::new());
        while checkpoint.offset < file_bytes {
            if checkpoint.offset.is_multiple_of(checkpoint_interval_bytes) {
                update_checkpoint(&mut checkpoint, &verifier, &table_hasher);
                write_checkpoint(&checkpoint, &table)?;
            }
            block.resize(block_bytes.min(file_bytes - checkpoint.offset) as usize, 0);
            stream.fill_buffer(&mut block, &|| counter.report_hub_wait())?;
            verifier.add_bytes(&block);
            let block_hash = blake3::hash(&block);
            table.write_all(block_hash.as_bytes())?;
            table_hasher.update(block_hash.as_bytes());
            chunk_hasher.add_block(checkpoint.offset, &block, &mut checkpoint.chunk_hashes);
            checkpoint.offset += block.len() as u64;
            counter.add_bytes(block.len() as u64);
        }
        update_checkpoint(&mut checkpoint, &verifier, &table_hasher);
        if let Err(error) = verifier.verify_checksum() {
            return fs::remove_file(&checkpoint_path).and(Err(error));
        }
        write_checkpoint(&checkpoint, &table)?;
        Ok((BlockHashes { file: table, block_bytes }, checkpoint.chunk_hashes))
    }
}

/// Hashes ranges of a stream.
struct ChunkHasher<'a> {
    /// The chunks that have not started, sorted by their start.
    pending: &'a [Range<u64>],
    active: Vec<(Range<u64>, blake3::Hasher)>,
}

impl<'a> ChunkHasher<'a> {
    fn new(chunks: &'a [Range<u64>], start_offset: u64) -> Self {
        Self { pending: &chunks[chunks.partition_point(|chunk| chunk.start < start_offset)..], active: Vec::new() }
    }

    fn add_block(&mut self, offset: u64, block: &[u8], completed: &mut ChunkHashes) {
        let end = offset + block.len() as u64;
        let started;
        (started, self.pending) = self.pending.split_at(self.pending.partition_point(|chunk| chunk.start < end));
        self.active.extend(started.iter().map(|chunk| (chunk.clone(), blake3::Hasher::new())));
        for (chunk, hasher) in &mut self.active {
            hasher.update(&block[chunk.start.saturating_sub(offset) as usize..(chunk.end.min(end) - offset) as usize]);
        }
        let ended = self.active.extract_if(.., |(chunk, _)| chunk.end <= end);
        completed.extend(ended.map(|(chunk, hasher)| (chunk, ContentHash(hasher.finalize().into()))));
    }
}
