//! Derives slices from a whole shard: their manifests, and their bytes.

use crate::{
    Store,
    protocol::Response,
    store::{Shard, ShardData},
};
use layerpool_types::{ByteSelection, ContentHash, ShardManifest};
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    io::{self, BufRead, BufWriter, Write},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::{Semaphore, watch},
    time::timeout,
};

/// Shards that are hashed at once, each by a thread.
const MAX_PASS_COUNT: usize = 4;
/// The members of a group ask for a shard's manifests at about the same time, so few results need to be kept.
const MAX_RESULT_COUNT: usize = 128;
/// Joins the short runs of column slices, which BLAKE3 would hash without its vector lanes.
const HASH_BUFFER_BYTES: usize = 64 << 10;

/// `None` during the pass. The sender is dropped without a value if the pass fails.
type PassResult = watch::Receiver<Option<Vec<ShardManifest>>>;

pub(crate) struct SliceHasher {
    /// By the hash of the shard and the selections, oldest first.
    results: Mutex<VecDeque<(ContentHash, PassResult)>>,
    permits: Arc<Semaphore>,
}

impl SliceHasher {
    pub fn new() -> Self {
        Self { results: Mutex::default(), permits: Arc::new(Semaphore::new(MAX_PASS_COUNT)) }
    }

    /// Answers `Busy` after `wait_timeout`, while the pass continues.
    pub async fn answer_request(
        &self,
        (store, shard): (&Store, Shard),
        selections: Vec<ByteSelection>,
        member_index: usize,
        wait_timeout: Duration,
    ) -> Response {
        let is_valid = member_index < selections.len() && selections.iter().all(|each| is_selection_of(each, &shard));
        if !is_valid || !store.lock_index().has_shard(&shard) {
            return Response::Missing;
        }
        let id = ContentHash::hash_value(&(shard.get_hash(), &selections));
        let Some(mut result) = self.start_pass(id, store, shard, selections) else { return Response::Busy };
        match timeout(wait_timeout, result.wait_for(Option::is_some)).await {
            Ok(Ok(manifests)) => {
                Response::SliceManifest(manifests.as_ref().expect("the pass has ended")[member_index].clone())
            }
            Ok(Err(_)) => {
                self.results.lock().retain(|(other, _)| *other != id);
                Response::Missing
            }
            Err(_) => Response::Busy,
        }
    }

    /// Joins an earlier pass `id` if there is one. `None` if too many others are running.
    fn start_pass(
        &self,
        id: ContentHash,
        store: &Store,
        shard: Shard,
        selections: Vec<ByteSelection>,
    ) -> Option<PassResult> {
        let mut results = self.results.lock();
        if let Some((_, result)) = results.iter().find(|(other, _)| *other == id) {
            return Some(result.clone());
        }
        let (permit, store, (sender, result)) =
            (self.permits.clone().try_acquire_owned().ok()?, store.clone(), watch::channel(None));
        // Not a thread of the runtime, whose shutdown would wait for the pass.
        let run_pass = move || {
            if let Ok(manifests) = compute_manifests(&store, &shard, selections) {
                sender.send_replace(Some(manifests));
            }
            drop(permit);
        };
        std::thread::Builder::new().name("slices".into()).spawn(run_pass).ok()?;
        if results.len() == MAX_RESULT_COUNT {
            results.pop_front();
        }
        results.push_back((id, result.clone()));
        Some(result)
    }
}

pub(crate) fn is_selection_of(selection: &ByteSelection, shard: &Shard) -> bool {
    selection.is_valid() && selection.total_bytes == shard.get_manifest().byte_count
}

/// Reads and verifies all of `shard`. Blocks.
fn compute_manifests(store: &Store, shard: &Shard, selections: Vec<ByteSelection>) -> io::Result<Vec<ShardManifest>> {
    let create_member = |selection: ByteSelection| {
        let manifest = ShardManifest { byte_count: 0, chunk_hashes: Vec::new(), ..*shard.get_manifest() };
        let writer = ManifestWriter { manifest, hasher: blake3::Hasher::new() };
        (selection.into_runs().peekable(), BufWriter::with_capacity(HASH_BUFFER_BYTES, writer))
    };
    let mut members = Vec::from_iter(selections.into_iter().map(create_member));
    let (mut reader, mut start) = (store.open_verified(shard).map_err(io::Error::other)?, 0);
    while let bytes @ [_, ..] = reader.fill_buf()? {
        let (byte_count, end) = (bytes.len(), start + bytes.len() as u64);
        for (runs, writer) in &mut members {
            while let Some(run) = runs.peek().filter(|run| run.start < end) {
                writer
                    .write_all(&bytes[run.start.saturating_sub(start) as usize..(run.end.min(end) - start) as usize])?;
                if runs.next_if(|run| run.end <= end).is_none() {
                    break;
                }
            }
        }
        reader.consume(byte_count);
        start = end;
    }
    members
        .into_iter()
        .map(|(_, writer)| Ok(writer.into_inner().map_err(|error| error.into_error())?.finish_manifest()))
        .collect()
}

struct ManifestWriter {
    manifest: ShardManifest,
    /// Of the unfinished chunk.
    hasher: blake3::Hasher,
}

impl ManifestWriter {
    fn finish_chunk(&mut self) {
        self.manifest.chunk_hashes.push(ContentHash(std::mem::take(&mut self.hasher).finalize().into()));
    }

    fn finish_manifest(mut self) -> ShardManifest {
        if self.hasher.count() > 0 {
            self.finish_chunk();
        }
        self.manifest
    }
}

impl Write for ManifestWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk_bytes = u64::from(self.manifest.chunk_bytes);
        let byte_count = bytes.len().min((chunk_bytes - self.hasher.count()) as usize);
        self.manifest.byte_count += byte_count as u64;
        if self.hasher.update(&bytes[..byte_count]).count() == chunk_bytes {
            self.finish_chunk();
        }
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Unverified random access to the bytes of a selection.
pub(crate) struct SelectionReader {
    selection: ByteSelection,
    /// The offset of each range among the selected bytes.
    starts: Vec<u64>,
    /// Several short runs with the bytes between them, so that one read gets them all.
    row_buffer: Vec<u8>,
}

impl SelectionReader {
    pub fn new(selection: ByteSelection, buffer_bytes: usize) -> Self {
        let starts = selection
            .ranges
            .iter()
            .scan(0, |end, range| Some(std::mem::replace(end, *end + range.run_count * range.run_bytes)));
        let has_rows = selection.ranges.iter().any(|range| range.run_count > 1);
        Self { starts: starts.collect(), row_buffer: vec![0; if has_rows { buffer_bytes } else { 0 }], selection }
    }

    /// `offset` and `buffer` lie within the selected bytes.
    pub fn read_at(&mut self, data: &mut ShardData, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        while !buffer.is_empty() {
            let index = self.starts.partition_point(|&start| start <= offset) - 1;
            let (range, distance) = (self.selection.ranges[index], offset - self.starts[index]);
            let (run, skipped_bytes) = (distance / range.run_bytes, distance % range.run_bytes);
            let source_offset = range.offset + run * range.stride_bytes + skipped_bytes;
            let run_count = (range.run_count - run)
                .min(buffer.len() as u64 / range.run_bytes)
                .min(self.row_buffer.len() as u64 / range.stride_bytes) as usize;
            let byte_count = if skipped_bytes == 0 && run_count > 1 {
                let (run_bytes, stride_bytes) = (range.run_bytes as usize, range.stride_bytes as usize);
                let rows = &mut self.row_buffer[..(run_count - 1) * stride_bytes + run_bytes];
                data.read_at(source_offset, rows)?;
                for (run, row) in buffer.chunks_exact_mut(run_bytes).zip(rows.chunks(stride_bytes)) {
                    run.copy_from_slice(&row[..run_bytes]);
                }
                run_count * run_bytes
            } else {
                let byte_count = (range.run_bytes - skipped_bytes).min(buffer.len() as u64) as usize;
                data.read_at(source_offset, &mut buffer[..byte_count])?;
                byte_count
            };
            (offset, buffer) = (offset + byte_count as u64, &mut buffer[byte_count..]);
        }
        Ok(())
    }
}
