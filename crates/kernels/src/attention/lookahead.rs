//! Prefetches the pages that attention reads next, evenly over its steps.

use std::ops::Range;

use super::page::{Page, SCALE_BYTES};
use super::{CHUNK_PAGES, KvPages, PAGE_POSITIONS};
use crate::prefetch::{CACHE_LINE_BYTES, prefetch_lines};

/// Prefetched at a time. It divides every section of a page.
const UNIT_BYTES: usize = 4 * CACHE_LINE_BYTES;

/// Prefetched at once at the start. A longer burst is slower.
const START_BYTES: isize = 4096;

/// About what memory delivers during one step of quantizing a query.
const QUERY_BYTES: isize = 256;

/// Four for each page of the first chunk, and two for each page of the next.
const MAX_REGION_COUNT: usize = 6 * CHUNK_PAGES;

/// The pages that one block of queries reads.
pub struct PageStream<'a> {
    pub kv: &'a KvPages<'a>,
    pub memory_page_count: usize,
    pub pages: Range<usize>,
    pub distant_chunks: Range<usize>,
}

impl<'a> PageStream<'a> {
    #[inline(always)]
    pub fn list_pages(&self, chunk: usize) -> impl ExactSizeIterator<Item = Page<'a>> {
        (chunk * CHUNK_PAGES..self.pages.end).take(CHUNK_PAGES).map(|index| {
            let [main, residuals] =
                self.kv.shape.locate_page(self.kv.page_table[index] as usize, self.memory_page_count);
            Page { main: self.kv.memory.get_part(main), residuals: self.kv.memory.get_part(residuals) }
        })
    }

    /// `list_pages` without the residuals that are rarely read.
    #[inline(always)]
    fn list_prefetched_pages(&self, chunk: usize) -> impl Iterator<Item = Page<'a>> {
        let is_distant = self.distant_chunks.contains(&chunk);
        self.list_pages(chunk).map(move |page| if is_distant { Page { residuals: &[], ..page } } else { page })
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
    /// Queues the first chunk, unless it `is_prefetched`. It is needed at once, and so is prefetched in reading order.
    #[inline(always)]
    pub fn start_stream(stream: &PageStream, is_prefetched: bool) -> Self {
        let (shape, chunk) = (stream.kv.shape, stream.pages.start / CHUNK_PAGES);
        let mut lookahead = Lookahead {
            region: 0..0,
            step_bytes: QUERY_BYTES,
            due_bytes: START_BYTES,
            queued: 0..0,
            regions: Default::default(),
        };
        if is_prefetched {
            return lookahead;
        }
        for page in stream.list_pages(chunk) {
            prefetch_lines(page.main.as_ptr(), 0..SCALE_BYTES / CACHE_LINE_BYTES);
        }
        for is_keys in [true, false] {
            for Page { main, residuals } in stream.list_prefetched_pages(chunk) {
                let codes = main[SCALE_BYTES..].split_at(shape.get_key_start(shape.key_width) - SCALE_BYTES);
                let residuals =
                    residuals.split_at_checked(PAGE_POSITIONS * shape.get_coarse_width()).unwrap_or_default();
                for (keys, values) in [codes, residuals] {
                    lookahead.queue_region(if is_keys { keys } else { values });
                }
            }
        }
        lookahead.prefetch_step();
        lookahead
    }

    #[inline(always)]
    fn queue_region(&mut self, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.regions[self.queued.end] = bytes.as_ptr().addr()..bytes.as_ptr().addr() + bytes.len();
            self.queued.end += 1;
        }
    }

    #[inline(always)]
    fn count_queued_bytes(&self) -> usize {
        self.regions[self.queued.clone()].iter().fold(self.region.len(), |sum, region| sum + region.len())
    }

    /// Spreads everything up to the end of the next chunk over the `step_count` steps of chunk `index`. The next chunk
    /// is in address order, in which the CPU's own prefetcher helps.
    #[inline(always)]
    pub fn start_chunk(&mut self, stream: &PageStream, index: usize, step_count: usize) {
        if index * CHUNK_PAGES != stream.pages.start {
            self.queued = 0..0;
        }
        // The first rows read all values of a panel, so the rest of this chunk is due after two thirds of its steps.
        let min_byte_count = self.count_queued_bytes() * 3 / 2;
        for page in stream.list_prefetched_pages(index + 1) {
            self.queue_region(page.main);
            self.queue_region(page.residuals);
        }
        let byte_count = self.count_queued_bytes().max(min_byte_count);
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
