//! Loops that only read memory.

use crate::ThreadGroup;
use anyhow::Result;
use layerpool_kernels::{CACHE_LINE_BYTES, CacheLevel, prefetch_lines};
use layerpool_platform::HugePageBuffer;
use std::sync::atomic::{AtomicUsize, Ordering};

/// Several times all the caches of a large server.
const MEMORY_BYTES: usize = 2 << 30;
/// What a thread takes at a time. It divides into whole cache lines for each pattern's number of streams.
const PART_BYTES: usize = 3 << 20;

/// Reads every cache line of its argument.
pub type ReadPattern = fn(&[u8]);

/// Which pattern keeps the most cache misses in flight depends on the CPU and on the load of its memory bus.
/// The first is that of the kernels.
pub const READ_PATTERNS: [ReadPattern; 5] =
    [read_lines::<1, 8192>, read_lines::<1, 2048>, read_lines::<3, 2688>, read_lines::<3, 0>, read_lines::<6, 0>];

/// Loads one byte of each line, in `STREAM_COUNT` sequential streams that prefetch `PREFETCH_BYTES` ahead unless that is 0.
fn read_lines<const STREAM_COUNT: usize, const PREFETCH_BYTES: usize>(bytes: &[u8]) {
    let lines = bytes.as_chunks::<CACHE_LINE_BYTES>().0;
    let stream_length = lines.len() / STREAM_COUNT;
    let streams: [_; STREAM_COUNT] = std::array::from_fn(|index| &lines[index * stream_length..][..stream_length]);
    let (mut checksum, level) = (0, CacheLevel::get_fastest());
    for index in 0..stream_length {
        for stream in streams {
            let line = &stream[index];
            prefetch_lines(level, line.as_ptr().wrapping_add(PREFETCH_BYTES), 0..usize::from(PREFETCH_BYTES > 0));
            checksum ^= line[0];
        }
    }
    std::hint::black_box(checksum);
}

/// Memory on huge pages, as weights are, that is read cyclically so that no cache holds the next part.
pub struct ColdMemory {
    buffer: HugePageBuffer,
    next_offset: AtomicUsize,
}

impl ColdMemory {
    pub fn allocate_memory() -> Result<Self> {
        let mut buffer = HugePageBuffer::allocate_bytes(MEMORY_BYTES)?;
        // Writing gives every page its own memory.
        buffer.fill(1);
        Ok(Self { buffer, next_offset: AtomicUsize::new(0) })
    }

    /// Lets a kernel run on the same memory as the read loops. A virtual machine's regions differ in speed by up to 30%.
    pub fn fill_with_copies(&mut self, data: &[u8]) {
        assert!(data.len() <= MEMORY_BYTES / 4, "data of {} bytes would not leave the caches", data.len());
        self.buffer.chunks_exact_mut(data.len()).for_each(|copy| copy.copy_from_slice(data));
    }

    /// The next `byte_count` bytes that start at a multiple of `byte_count`.
    pub fn take_part(&self, byte_count: usize) -> &[u8] {
        let find_start = |offset: usize| offset.div_ceil(byte_count) % (MEMORY_BYTES / byte_count) * byte_count;
        let advance_offset = |offset| Some(find_start(offset) + byte_count);
        let (Ok(offset) | Err(offset)) =
            self.next_offset.fetch_update(Ordering::Relaxed, Ordering::Relaxed, advance_offset);
        &self.buffer[find_start(offset)..][..byte_count]
    }

    /// Returns the number of bytes read.
    pub fn read_next_part(&self, read_bytes: ReadPattern) -> usize {
        read_bytes(self.take_part(PART_BYTES));
        PART_BYTES
    }

    /// Bytes per second with the fastest pattern, from one sample of each.
    pub fn measure_bandwidth(&self, threads: &ThreadGroup) -> Result<f64> {
        READ_PATTERNS.into_iter().try_fold(0.0, |best_rate: f64, pattern| {
            Ok(best_rate.max(threads.measure_rate(|| self.read_next_part(pattern))?))
        })
    }
}
