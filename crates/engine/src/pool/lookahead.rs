//! The memory that a thread will read next, which it prefetches while it waits.
//!
//! Between two phases, completion, the caller's serial step and the new tasks each cross between cores, which takes
//! microseconds in all. Prefetching keeps the memory bus busy meanwhile (`journal/engine-decode.md`).

use layerpool_kernels::{CACHE_LINE_BYTES, CacheLevel, prefetch_lines};
use std::sync::atomic::{AtomicUsize, Ordering};

const MAX_LOOKAHEAD_RANGES: usize = 6;

/// Half of a small second-level cache.
const MAX_RANGE_BYTES: usize = 256 << 10;

/// Few enough that a waiting thread notices new work promptly.
const LINES_PER_POLL: usize = 8;

/// Written by the caller and read by one thread. The addresses are only prefetched, so they may be stale or torn.
#[derive(Default)]
pub(super) struct Lookahead([(AtomicUsize, AtomicUsize); MAX_LOOKAHEAD_RANGES]);

impl Lookahead {
    pub fn store_ranges<'a>(&self, ranges: impl IntoIterator<Item = &'a [u8]>) {
        let mut ranges = ranges.into_iter();
        for (start, length) in &self.0 {
            let range = ranges.next().unwrap_or_default();
            start.store(range.as_ptr().addr(), Ordering::Relaxed);
            length.store(range.len().min(MAX_RANGE_BYTES), Ordering::Relaxed);
        }
    }
}

#[derive(Clone, Copy, Default)]
struct RangeProgress {
    address: usize,
    length: usize,
    prefetched_bytes: usize,
}

/// One thread's progress through its lookahead.
#[derive(Default)]
pub(super) struct LookaheadCursor([RangeProgress; MAX_LOOKAHEAD_RANGES]);

impl LookaheadCursor {
    /// A range that was listed before keeps its progress.
    pub fn load_ranges(&mut self, lookahead: &Lookahead) {
        self.0 = lookahead.0.each_ref().map(|(start, length)| {
            let address = start.load(Ordering::Relaxed);
            let previous = self.0.iter().find(|range| range.address == address);
            let prefetched_bytes = previous.map_or(0, |range| range.prefetched_bytes);
            RangeProgress { address, length: length.load(Ordering::Relaxed), prefetched_bytes }
        });
    }

    /// Prefetches a few lines, or pauses if none remain.
    pub fn prefetch_lines(&mut self) {
        match self.0.iter_mut().find(|range| range.prefetched_bytes < range.length) {
            Some(range) => {
                let start = std::ptr::without_provenance(range.address + range.prefetched_bytes);
                prefetch_lines(CacheLevel::get_fastest(), start, 0..LINES_PER_POLL);
                range.prefetched_bytes += LINES_PER_POLL * CACHE_LINE_BYTES;
            }
            None => std::hint::spin_loop(),
        }
    }
}
