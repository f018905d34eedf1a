//! Prefetches the pages that attention reads next, evenly over its steps.
//!
//! Each page has two regions: the codes of its values, and everything before them. Regions are numbered in the order of prefetching.

use std::ops::Range;

use super::{CHUNK_PAGES, KvPages};
use crate::prefetch::{CACHE_LINE_BYTES, prefetch_lines};

/// About what memory delivers while the queries are quantized.
const START_LINES: usize = 64;

const CHUNK_REGIONS: usize = 2 * CHUNK_PAGES;

/// Runs up to one chunk ahead of the kernel. Its addresses are never dereferenced.
pub struct Lookahead<'a> {
    address: *const u8,
    region_end: *const u8,
    step_lines: usize,
    next_region: usize,
    end_region: usize,
    stream: &'a PageStream<'a>,
}

/// The pages that one block of queries reads.
pub struct PageStream<'a> {
    pub kv: &'a KvPages<'a>,
    pub pages: Range<usize>,
    pub distant_chunks: Range<usize>,
}

impl PageStream<'_> {
    /// The bytes that are usually read of a region, as its page and a range in it.
    #[inline(always)]
    fn locate_region(&self, region: usize) -> (usize, Range<usize>) {
        let (shape, chunk, index) = (self.kv.shape, region / CHUNK_REGIONS, region % CHUNK_REGIONS);
        let is_distant = self.distant_chunks.contains(&chunk);
        // The CPU's own prefetcher helps in address order, but the first chunk is needed at once, in reading order.
        let is_first = chunk * CHUNK_PAGES == self.pages.start;
        let (slot, is_values) =
            if is_first { (index % CHUNK_PAGES, index >= CHUNK_PAGES) } else { (index / 2, index % 2 == 1) };
        let bytes = match (is_values, is_distant) {
            (true, _) => shape.get_value_section_start()..shape.get_page_bytes(),
            (false, true) => shape.get_key_residual_start(shape.get_coarse_width())..shape.get_value_section_start(),
            (false, false) => 0..shape.get_value_section_start(),
        };
        (chunk * CHUNK_PAGES + slot, bytes)
    }
}

impl<'a> Lookahead<'a> {
    /// Prefetches what the first step reads.
    #[inline(always)]
    pub fn start_stream(stream: &'a PageStream) -> Self {
        let PageStream { kv, pages, .. } = stream;
        for page in pages.clone().take(CHUNK_PAGES) {
            let scales = &kv.get_page(page)[kv.shape.get_scale_section_start()..kv.shape.get_key_section_start()];
            prefetch_lines(scales.as_ptr(), 0..scales.len() / CACHE_LINE_BYTES);
        }
        let (address, next_region) = (std::ptr::null(), 2 * pages.start);
        let mut lookahead = Lookahead {
            address,
            region_end: address,
            step_lines: START_LINES,
            next_region,
            end_region: next_region + 1,
            stream,
        };
        lookahead.take_steps(1).prefetch_step();
        lookahead
    }

    /// Spreads the regions up to the end of the next chunk over the `step_count` steps of chunk `index`.
    #[inline(always)]
    pub fn start_chunk(&mut self, index: usize, step_count: usize) {
        self.end_region = (index + 2) * CHUNK_REGIONS;
        let mut byte_count = self.region_end.addr().saturating_sub(self.address.addr());
        for region in self.next_region..self.end_region {
            byte_count += self.stream.locate_region(region).1.len();
        }
        self.step_lines = byte_count.div_ceil(step_count * CACHE_LINE_BYTES);
    }

    /// The bytes for the next `step_count` steps, which lie in one region.
    #[inline(always)]
    pub fn take_steps(&mut self, step_count: usize) -> StepPrefetcher {
        if self.address >= self.region_end && self.next_region < self.end_region {
            let (page, bytes) = self.stream.locate_region(self.next_region);
            if page < self.stream.pages.end {
                Range { start: self.address, end: self.region_end } =
                    self.stream.kv.get_page(page)[bytes].as_ptr_range();
            }
            self.next_region += 1;
        }
        let (start, byte_count) = (self.address, step_count * self.step_lines * CACHE_LINE_BYTES);
        let remaining_bytes = self.region_end.addr().saturating_sub(start.addr());
        let is_last = 2 * remaining_bytes < 3 * byte_count;
        let step_lines =
            if is_last { remaining_bytes.div_ceil(step_count * CACHE_LINE_BYTES) } else { self.step_lines };
        self.address = start.wrapping_add(step_count * step_lines * CACHE_LINE_BYTES);
        StepPrefetcher { address: start, step_lines }
    }
}

pub struct StepPrefetcher {
    address: *const u8,
    step_lines: usize,
}

impl StepPrefetcher {
    #[inline(always)]
    pub fn prefetch_step(&mut self) {
        let end = self.address.wrapping_add(self.step_lines * CACHE_LINE_BYTES);
        while self.address < end {
            prefetch_lines(self.address, 0..2);
            self.address = self.address.wrapping_add(2 * CACHE_LINE_BYTES);
        }
        self.address = end;
    }
}
