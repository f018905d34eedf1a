//! Prefetches the pages that attention reads next, evenly over its steps.

use std::ops::Range;

use super::page::SCALE_BYTES;
use super::scratch::Scratch;
use super::{CHUNK_PAGES, KvPages, PAGE_POSITIONS};
use crate::prefetch::{CACHE_LINE_BYTES, CacheLevel, Prefetcher, prefetch_lines};

/// Prefetched at once at the start. A longer burst is slower.
const START_BYTES: usize = 4096;

/// About what memory delivers during one step of quantizing a query.
const QUERY_BYTES: usize = 256;

/// A product prefetches from one region, so it first prefetches regions of up to this size at once.
const MAX_SHORT_REGION_BYTES: usize = 2304;

/// The pages that one block of queries reads.
pub struct PageStream<'a> {
    pub kv: &'a KvPages<'a>,
    pub pages: Range<usize>,
    pub last_position: usize,
}

impl<'a> PageStream<'a> {
    #[inline(always)]
    pub fn count_pages(&self, chunk: usize) -> usize {
        CHUNK_PAGES.min(self.pages.end.saturating_sub(chunk * CHUNK_PAGES))
    }

    #[inline(always)]
    pub fn list_pages(&self, chunk: usize) -> impl ExactSizeIterator<Item = &'a [u8]> {
        let indexes = (chunk * CHUNK_PAGES..self.pages.end).take(CHUNK_PAGES);
        indexes.map(|index| self.kv.memory.get_page(self.kv.shape, self.kv.page_table[index] as usize))
    }

    /// Writes the latent record of each position of `page`. That of `last_position` fills the rest of its page.
    #[inline(always)]
    pub fn locate_records(&self, page: usize, records: &mut [&'a [u8]; PAGE_POSITIONS]) {
        for (record, position) in records.iter_mut().zip(page * PAGE_POSITIONS..) {
            *record = self.kv.get_record(position.min(self.last_position));
        }
    }
}

/// Runs up to one chunk ahead of the kernel, or one page of latent keys. Its addresses are never dereferenced.
pub struct Lookahead<'a> {
    region: Range<usize>,
    step_bytes: usize,
    /// What the steps so far should have prefetched, minus what they have.
    due_bytes: usize,
    /// The indexes in `regions` that follow `region`.
    queued: Range<usize>,
    /// The start and the end of each.
    regions: &'a mut [[usize; 2]],
}

impl<'a> Lookahead<'a> {
    /// The queue holds one page of latent records, or two chunks with up to two regions for each page.
    fn count_regions(pages: &KvPages) -> usize {
        if pages.shape.is_latent { PAGE_POSITIONS } else { 4 * CHUNK_PAGES }
    }

    pub fn count_scratch_bytes(pages: &KvPages) -> usize {
        Self::count_regions(pages) * size_of::<[usize; 2]>()
    }

    /// Queues the first chunk, unless it `is_prefetched`. It is needed at once, and so is prefetched in reading order.
    #[inline(always)]
    pub fn start_stream(stream: &PageStream, is_prefetched: bool, scratch: &mut Scratch<'a>) -> Self {
        let (shape, chunk) = (stream.kv.shape, stream.pages.start / CHUNK_PAGES);
        let mut lookahead = Lookahead {
            region: 0..0,
            step_bytes: QUERY_BYTES,
            due_bytes: 0,
            queued: 0..0,
            regions: scratch.take_slice(Self::count_regions(stream.kv)),
        };
        if shape.is_latent {
            let mut records = [&[][..]; _];
            stream.locate_records(stream.pages.start, &mut records);
            lookahead.queue_records(&records);
        } else if !is_prefetched {
            for page in stream.list_pages(chunk) {
                prefetch_lines(CacheLevel::get_fastest(), page.as_ptr(), 0..SCALE_BYTES / CACHE_LINE_BYTES);
                lookahead.queue_region(&page[SCALE_BYTES..shape.get_value_offset(0)]);
            }
            stream.list_pages(chunk).for_each(|page| lookahead.queue_region(&page[shape.get_value_offset(0)..]));
        }
        prefetch_addresses(lookahead.take_addresses(START_BYTES));
        lookahead
    }

    #[inline(always)]
    fn queue_records(&mut self, records: &[&[u8]]) {
        for record in records {
            match self.regions[self.queued.clone()].last_mut() {
                Some([_, end]) if *end == record.as_ptr().addr() => *end += record.len(),
                _ => self.queue_region(record),
            }
        }
    }

    /// Spreads one page of latent `records` over the next `step_count` steps. Two chunks of those would not fit the
    /// second-level cache beside a block's queries and sums.
    #[inline(always)]
    pub fn start_records(&mut self, records: &[&[u8]], step_count: usize) {
        (self.region, self.queued) = (0..0, 0..0);
        self.queue_records(records);
        (self.step_bytes, self.due_bytes) = (self.count_queued_bytes().div_ceil(step_count), 0);
    }

    #[inline(always)]
    fn queue_region(&mut self, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.regions[self.queued.end] = [bytes.as_ptr().addr(), bytes.as_ptr().addr() + bytes.len()];
            self.queued.end += 1;
        }
    }

    #[inline(always)]
    fn count_queued_bytes(&self) -> usize {
        self.regions[self.queued.clone()].iter().fold(self.region.len(), |sum, [start, end]| sum + (end - start))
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
        stream.list_pages(index + 1).for_each(|page| self.queue_region(page));
        let byte_count = self.count_queued_bytes().max(min_byte_count);
        (self.step_bytes, self.due_bytes) = (byte_count.div_ceil(step_count), 0);
    }

    /// Removes up to `byte_count` consecutive addresses from the queue.
    #[inline(always)]
    fn take_addresses(&mut self, byte_count: usize) -> Range<usize> {
        if self.region.is_empty()
            && let Some(index) = self.queued.next()
        {
            let [start, end] = self.regions[index];
            self.region = start..end;
        }
        let end = self.region.end.min(self.region.start + byte_count);
        std::mem::replace(&mut self.region.start, end)..end
    }

    /// For a step outside the products.
    #[inline(always)]
    pub fn prefetch_step(&mut self) {
        prefetch_addresses(self.take_addresses(self.step_bytes));
    }

    /// For `step_count` steps of a product, which prefetch once beside each of their `lines_per_step` loads.
    #[inline(always)]
    pub fn take_steps(&mut self, step_count: usize, lines_per_step: usize) -> Prefetcher {
        let line_count = step_count * lines_per_step;
        self.due_bytes += step_count * self.step_bytes;
        let addresses = loop {
            let addresses = self.take_addresses(self.due_bytes.min(line_count * CACHE_LINE_BYTES));
            self.due_bytes -= addresses.len();
            if !(1..=MAX_SHORT_REGION_BYTES.min(self.due_bytes)).contains(&addresses.len()) {
                break addresses;
            }
            prefetch_addresses(addresses);
        };
        Prefetcher::with_stride(std::ptr::without_provenance(addresses.start), addresses.len().div_ceil(line_count))
    }
}

#[inline(always)]
fn prefetch_addresses(addresses: Range<usize>) {
    prefetch_lines(
        CacheLevel::get_fastest(),
        std::ptr::without_provenance(addresses.start),
        0..addresses.len().div_ceil(CACHE_LINE_BYTES),
    );
}
