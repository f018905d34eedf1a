//! Verified reads of any range of a share, which bypass the operating system's cache.
//!
//! The manifest has one hash for each chunk, which may be larger than a range. The first read of a chunk therefore
//! covers all of it, and keeps the nodes of its BLAKE3 tree that cover one **block** each. Later reads cover only blocks.

use crate::{
    Store, StoreError,
    store::{FileState, Shard, ShardData},
};
use blake3::hazmat::{ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};
use layerpool_platform::{UncachedFile, align_buffer};
use layerpool_types::{ByteSelection, ContentHash, ShardKey, Share, StridedRange};
use parking_lot::Mutex;
use std::{
    cell::Cell,
    collections::HashMap,
    io::{self, Read},
    ops::Range,
    sync::Arc,
};

const BLOCKS_PER_CHUNK: u64 = 32;
/// BLAKE3 needs this much to fill its vector lanes.
const MIN_BLOCK_BYTES: u64 = 16 << 10;

thread_local! {
    /// The buffer of the thread's latest reader.
    static SPARE_MEMORY: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// By the hash of the shard or slice, and the index of the chunk.
type BlockHashes = HashMap<(ContentHash, u64), Arc<[ChainingValue]>>;

/// The bytes that one share selects of one shard. It holds no file open, so it follows a repair.
pub struct ShareRanges {
    store: Store,
    shard: Shard,
    share: Share,
    selection: ByteSelection,
    block_hashes: Mutex<BlockHashes>,
}

impl Store {
    /// Like `open_share`, for random access. Reads nothing yet.
    pub fn open_share_ranges(
        &self,
        model: ContentHash,
        key: ShardKey,
        (share, selection): (Share, ByteSelection),
    ) -> Result<Arc<ShareRanges>, StoreError> {
        let shard = self.find_shard(model, key).ok_or(StoreError::Missing { model, key })?;
        Ok(Arc::new(ShareRanges { store: self.clone(), shard, share, selection, block_hashes: Mutex::default() }))
    }
}

impl ShareRanges {
    /// Whether a read would send requests to a hub.
    pub fn is_remote(&self) -> bool {
        let shard = self.choose_shard();
        let index = self.store.lock_index();
        !index.has_file(shard.get_hash()) && index.find_source(&shard).is_some_and(|source| source.reader.is_remote())
    }

    /// `range` counts selected bytes. They are verified only once the reader has reported its end. After an
    /// `InvalidData` error, fetch the shard again. Blocks, and so does the reader.
    pub fn open_range(self: &Arc<Self>, range: Range<u64>) -> io::Result<Box<dyn Read>> {
        let shard = self.choose_shard();
        let data = self.store.open_data(&shard).map_err(StoreError::into_read_error)?;
        let path = self.store.get_path(shard.get_hash(), FileState::Complete);
        let file = matches!(data, ShardData::File(_)).then(|| UncachedFile::open_path(&path)).transpose()?;
        let is_contiguous = self.share.is_whole() || shard.get_hash() != self.shard.get_hash();
        let source = Arc::new(OpenedShard { ranges: self.clone(), shard, data, file });
        if is_contiguous {
            return Ok(Box::new(SpanReader::new(source, range)));
        }
        let open_part = move |part: StridedRange| {
            let total_bytes = (part.run_count - 1) * part.stride_bytes + part.run_bytes;
            let reader = SpanReader::new(source.clone(), part.offset..part.offset + total_bytes);
            ByteSelection { ranges: vec![StridedRange { offset: 0, ..part }], total_bytes }.filter_reader(reader)
        };
        let mut readers = self.selection.select_ranges(range).into_iter().map(open_part);
        Ok(Box::new(ReaderSequence { reader: readers.next(), readers }))
    }

    /// The slice of the share if the store has it, or else the whole shard.
    fn choose_shard(&self) -> Shard {
        let slice = (!self.share.is_whole()).then(|| self.store.find_slice(&self.shard, self.share, &self.selection));
        slice.flatten().filter(|slice| self.store.lock_index().has_shard(slice)).unwrap_or_else(|| self.shard.clone())
    }
}

struct OpenedShard {
    ranges: Arc<ShareRanges>,
    shard: Shard,
    data: ShardData,
    /// The file of `data`.
    file: Option<UncachedFile>,
}

/// Reads consecutive bytes of a shard.
struct SpanReader {
    source: Arc<OpenedShard>,
    /// What the caller has yet to get.
    span: Range<u64>,
    memory: Vec<u8>,
    /// The bytes in `memory`.
    piece: Range<u64>,
    /// Those of the chunk of `piece`, up to its end, while that chunk is unverified.
    new_hashes: Vec<ChainingValue>,
}

impl SpanReader {
    fn new(source: Arc<OpenedShard>, span: Range<u64>) -> Self {
        Self { source, span, memory: SPARE_MEMORY.take(), piece: 0..0, new_hashes: Vec::new() }
    }

    fn read_piece(&mut self) -> io::Result<()> {
        let OpenedShard { ranges, shard, data, file } = &*self.source;
        let (manifest, is_continuing) = (shard.get_manifest(), !self.new_hashes.is_empty());
        let chunk_bytes = u64::from(manifest.chunk_bytes.max(1));
        let block_bytes = (chunk_bytes / BLOCKS_PER_CHUNK).next_power_of_two().max(MIN_BLOCK_BYTES);
        let index = if is_continuing { self.piece.start } else { self.span.start } / chunk_bytes;
        let create_error = || {
            let reason = format!("chunk {index} of shard {:?} does not match its hash", manifest.key);
            io::Error::new(io::ErrorKind::InvalidData, reason)
        };
        let expected_hash = manifest.chunk_hashes.get(index as usize).filter(|_| self.span.end <= manifest.byte_count);
        let expected_hash = expected_hash.ok_or_else(create_error)?.0;
        let chunk = index * chunk_bytes..manifest.byte_count.min((index + 1) * chunk_bytes);
        let known_hashes =
            ranges.block_hashes.lock().get(&(shard.get_hash(), index)).filter(|_| !is_continuing).cloned();
        let [start, end] = match known_hashes {
            Some(_) => [
                (self.span.start - chunk.start) / block_bytes * block_bytes,
                (self.span.end - chunk.start).next_multiple_of(block_bytes),
            ],
            None => [self.new_hashes.len() as u64 * block_bytes, chunk_bytes],
        };
        let end = end.min(start + block_bytes.max(shard.model.buffer_bytes as u64)).min(chunk.end - chunk.start);
        self.piece = chunk.start + start..chunk.start + end;
        let bytes = align_buffer(&mut self.memory, (end - start) as usize);
        match (file, data) {
            (_, ShardData::Source(source, key)) => source.read_uncached_at(*key, self.piece.start, bytes),
            (file, _) => file.as_ref().expect("a file was opened").read_exact_at(self.piece.start, bytes),
        }?;
        if chunk.end - chunk.start <= block_bytes {
            return (blake3::hash(bytes) == expected_hash).then_some(()).ok_or_else(create_error);
        }
        let blocks = bytes.chunks(block_bytes as usize).zip((start..).step_by(block_bytes as usize));
        let hashes = blocks
            .map(|(block, offset)| blake3::Hasher::new().set_input_offset(offset).update(block).finalize_non_root());
        if let Some(known_hashes) = known_hashes {
            let mut pairs = hashes.zip(&known_hashes[(start / block_bytes) as usize..]);
            return pairs.all(|(actual, expected)| actual == *expected).then_some(()).ok_or_else(create_error);
        }
        self.new_hashes.extend(hashes);
        if self.piece.end == chunk.end {
            let (hashes, [left, right]) = (self.new_hashes[..].into(), merge_halves(&self.new_hashes));
            (merge_subtrees_root(&left, &right, Mode::Hash) == expected_hash).then_some(()).ok_or_else(create_error)?;
            ranges.block_hashes.lock().insert((shard.get_hash(), index), hashes);
            self.new_hashes.clear();
        }
        Ok(())
    }
}

/// The two children of the node above `hashes`, of which there are at least two.
fn merge_halves(hashes: &[ChainingValue]) -> [ChainingValue; 2] {
    let halves: [_; 2] = hashes.split_at(hashes.len().next_power_of_two() / 2).into();
    halves.map(|half| match half {
        &[hash] => hash,
        _ => {
            let [left, right] = merge_halves(half);
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    })
}

impl Read for SpanReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while if self.span.is_empty() { !self.new_hashes.is_empty() } else { self.piece.end <= self.span.start } {
            if let Err(error) = self.read_piece() {
                let OpenedShard { ranges, shard, data, .. } = &*self.source;
                // A truncated file is corrupt.
                let is_truncated = error.kind() == io::ErrorKind::UnexpectedEof;
                let error = if is_truncated { io::Error::new(io::ErrorKind::InvalidData, error) } else { error };
                ranges.store.handle_read_error(shard, data, &error);
                // Further calls fail too.
                (self.piece, self.span) = (0..0, u64::MAX - 1..u64::MAX);
                return Err(error);
            }
        }
        if self.span.is_empty() {
            return Ok(0);
        }
        let [start, end] = [self.span.start, self.span.end.min(self.piece.end)].map(|offset| offset - self.piece.start);
        let byte_count = (&align_buffer(&mut self.memory, end as usize)[start as usize..]).read(buffer)?;
        self.span.start += byte_count as u64;
        Ok(byte_count)
    }
}

impl Drop for SpanReader {
    fn drop(&mut self) {
        SPARE_MEMORY.set(std::mem::take(&mut self.memory));
    }
}

/// Reads each of `readers` to its end, and drops it before it opens the next.
struct ReaderSequence<R, I> {
    reader: Option<R>,
    readers: I,
}

impl<R: Read, I: Iterator<Item = R>> Read for ReaderSequence<R, I> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(reader) = &mut self.reader {
            match reader.read(buffer)? {
                0 if !buffer.is_empty() => self.reader = None,
                byte_count => return Ok(byte_count),
            }
            self.reader = self.readers.next();
        }
        Ok(0)
    }
}
