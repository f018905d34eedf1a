//! Prefetches the pages that attention reads next, evenly over its steps.

use std::ops::Range;

use super::{CHUNK_PAGES, KvPages};
use crate::prefetch::{CACHE_LINE_BYTES, prefetch_lines};

/// Prefetched at a time. It divides every section of a page.
const UNIT_BYTES: usize = 4 * CACHE_LINE_BYTES;

/// About what memory delivers while one query is quantized.
const QUERY_BYTES: isize = 1536;

/// Three for each page of the first chunk, and one for each page of the next.
const MAX_REGION_COUNT: usize = 4 * CHUNK_PAGES;

/// The pages that one block of queries reads.
pub struct PageStream<'a> {
    pub kv: &'a KvPages<'a>,
    pub pages: Range<usize>,
    pub distant_chunks: Range<usize>,
}

impl<'a> PageStream<'a> {
    #[inline(always)]
    pub fn list_pages(&self, chunk: usize) -> impl ExactSizeIterator<Item = &'a [u8]> {
        (chunk * CHUNK_PAGES..self.pages.end).take(CHUNK_PAGES).map(|page| self.kv.get_page(page))
    }

    /// The first byte of each page of `chunk` that is usually read.
    fn get_first_byte(&self, chunk: usize) -> usize {
        let shape = self.kv.shape;
        if self.distant_chunks.contains(&chunk) { shape.get_key_residual_start(shape.get_coarse_width()) } else { 0 }
    }
}

/// Runs up to one chunk ahead of the kernel. Its addresses are never dereferenced.
pub struct Lookahead {
    region: Range<usize>,
    step_bytes: isize,
    /// What the steps so far should have prefetched, minus what they have.
    due_bytes: isize,
    /// The indexes in `regions` that follow `region`.
    queued: Range<usize>,
    regions: [Range<usize>; MAX_REGION_COUNT],
}

impl Lookahead {
    /// Queues the first chunk. It is needed at once, and so is prefetched in reading order.
    #[inline(always)]
    pub fn start_stream(stream: &PageStream) -> Self {
        let (shape, chunk) = (stream.kv.shape, stream.pages.start / CHUNK_PAGES);
        let mut lookahead = Lookahead {
            region: 0..0,
            step_bytes: QUERY_BYTES, due_bytes: 0,
            queued: 0..0,
            regions: Default::default(),
        };
        let (first_byte, key_residual_start) = (stream.get_first_byte(chunk), shape.get_key_residual_start(0));
        for page in stream.list_pages(chunk) {
            let scales = &page[shape.get_scale_section_start()..shape.get_key_start(0)];
            prefetch_lines(scales.as_ptr(), 0..scales.len() / CACHE_LINE_BYTES);
            lookahead.queue_region(&page[first_byte.max(key_residual_start)..shape.get_value_section_start()]);
        }
        for page in stream.list_pages(chunk) {
            lookahead.queue_region(&page[first_byte.min(key_residual_start)..key_residual_start]);
            lookahead.queue_region(&page[shape.get_value_section_start()..]);
        }
        lookahead
    }

    #[inline(always)]
    fn queue_region(&mut self, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.regions[self.queued.end] = bytes.as_ptr().addr()..bytes.as_ptr().addr() + bytes.len();
            self.queued.end += 1;
        }
    }

    /// Spreads everything up to the end of the next chunk over the `step_count` steps of chunk `index`. The next chunk
    /// is in address order, in which the CPU's own prefetcher helps.
    #[inline(always)]
    pub fn start_chunk(&mut self, stream: &PageStream, index: usize, step_count: usize) {
        if index * CHUNK_PAGES != stream.pages.start {
            self.queued = 0..0;
        }
        for page in stream.list_pages(index + 1) {
            self.queue_region(&page[stream.get_first_byte(index + 1)..]);
        }
        let byte_count =
            self.regions[self.queued.clone()].iter().fold(self.region.len(), |sum, region| sum + region.len());
        (self.step_bytes, self.due_bytes) = (byte_count.div_ceil(step_count) as isize, 0);
    }

    #[inline(always)]
    pub fn prefetch_step(&mut self) {
        self.due_bytes += self.step_bytes;
 while self.due_bytes > 0 {
            if self.region.is_empty() {
                let Some(index) = self.queued.next() else {
                    (self.step_bytes, self.due_bytes) = (0, 0);
                    return;
                };
                self.region = self.regions[index].clone();
            }
            prefetch_lines(std::ptr::without_provenance(self.region.start), 0..UNIT_BYTES / CACHE_LINE_BYTES);
            self.region.start += UNIT_BYTES;
 self.due_bytes -= UNIT_BYTES as isize;
        }
    }
}
