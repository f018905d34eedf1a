//! Chooses the bytes that attention prefetches (`journal/kernels-attention.md`).
//!
//! A section is the keys or the values of one page. A tile reads one section in each step: the keys of a chunk's
//! pages, then their values.

use std::ops::Range;

use super::{CHUNK_PAGES, KvPages, TILE_QUERIES};
use crate::prefetch::{CACHE_LINE_BYTES, prefetch_lines};

/// From this many chunks, prefetching in address order repays its slow start.
const LONG_CHUNK_COUNT: usize = 6;

/// The most sections by which the softmax steps advance a prefetch in reading order.
const MAX_LEAD_SECTIONS: usize = 4;

/// About what memory delivers while the queries are quantized.
const START_LINES: usize = 64;

pub struct Lookahead<'a> {
    kv: &'a KvPages<'a>,
    /// The pages that one call reads.
    pub pages: Range<usize>,
    tile_count: usize,
    is_long: bool,
}

/// The work of one tile on one chunk.
#[derive(Clone, Copy, Default)]
pub struct TilePass {
    pub tile_index: usize,
    pub first_page: usize,
    /// The pages of the chunk that the tile sees.
    pub page_count: usize,
}

impl<'a> Lookahead<'a> {
    #[inline(always)]
    pub fn new(kv: &'a KvPages, pages: Range<usize>, query_count: usize) -> Self {
        let is_long = pages.len().div_ceil(CHUNK_PAGES) >= LONG_CHUNK_COUNT;
        Lookahead { kv, pages, tile_count: query_count.div_ceil(TILE_QUERIES), is_long }
    }

    /// Prefetches what the first step reads first.
    #[inline(always)]
    pub fn prefetch_start(&self) {
        self.prefetch_scales(self.pages.start);
        if !self.pages.is_empty() {
            prefetch_lines(self.kv.get_page(self.pages.start).as_ptr(), 0..START_LINES);
        }
    }

    /// Prefetches the scales of the chunk that starts at `first_page`.
    #[inline(always)]
    pub fn prefetch_scales(&self, first_page: usize) {
        for page in first_page..self.pages.end.min(first_page + CHUNK_PAGES) {
            let scales = &self.kv.get_page(page)[self.kv.shape.get_key_scale_section_start()..];
            prefetch_lines(scales.as_ptr(), 0..scales.len() / CACHE_LINE_BYTES);
        }
    }

    /// A step prefetches as many bytes as it reads, divided by this.
    #[inline(always)]
    pub fn get_divisor(&self) -> usize {
        if self.is_long { self.tile_count } else { 1 }
    }

    /// What to prefetch from `offset` in the section of `step`.
    #[inline(always)]
    pub fn locate_step_bytes(&self, pass: TilePass, step: usize, offset: usize) -> *const u8 {
        let tile_count = self.tile_count;
        if !self.is_long {
            let lead = self.count_lead_sections(pass, step >= pass.page_count);
            return self.locate_in_reading_order(pass, step + 1 + lead).wrapping_add(offset);
        }
        // The CPU's own prefetcher helps in address order. Half a chunk ahead is the least that precedes every read.
        if tile_count == 1 {
            return self.locate_in_address_order(pass, CHUNK_PAGES + step).wrapping_add(offset);
        }
        // The tiles share the next chunk, so that memory is read evenly throughout this one.
        let piece = pass.tile_index * 2 * CHUNK_PAGES + step;
        let offset = (piece % tile_count * self.kv.shape.get_value_section_start() + offset) / tile_count;
        self.locate_in_address_order(pass, 2 * CHUNK_PAGES + piece / tile_count).wrapping_add(offset)
    }

    /// What to prefetch during the softmax, which reads no memory itself: a start and a number of cache lines.
    #[inline(always)]
    pub fn locate_softmax_lines(&self, pass: TilePass) -> (*const u8, usize) {
        let lead = self.count_lead_sections(pass, true);
        if lead == self.count_lead_sections(pass, false) {
            return (std::ptr::null(), 0);
        }
        let value_bytes = self.kv.shape.get_key_scale_section_start() - self.kv.shape.get_value_section_start();
        (self.locate_in_reading_order(pass, pass.page_count + lead), value_bytes / CACHE_LINE_BYTES)
    }

    /// The sections that softmax steps have prefetched. Several tiles hide the latency of memory without them.
    #[inline(always)]
    fn count_lead_sections(&self, pass: TilePass, is_after_softmax: bool) -> usize {
        let softmax_count = (pass.first_page - self.pages.start) / CHUNK_PAGES + usize::from(is_after_softmax);
        if self.is_long || self.tile_count > 1 { 0 } else { softmax_count.min(MAX_LEAD_SECTIONS) }
    }

    /// The section of `step`, which may lie in the next chunk.
    #[inline(always)]
    fn locate_in_reading_order(&self, pass: TilePass, step: usize) -> *const u8 {
        let (first_slot, page_count, step) = match step.checked_sub(2 * pass.page_count) {
            Some(step) => (CHUNK_PAGES, (self.pages.end - pass.first_page).saturating_sub(CHUNK_PAGES), step),
            None => (0, pass.page_count, step),
        };
        let value_slot = step.checked_sub(page_count.min(CHUNK_PAGES));
        self.locate_in_address_order(pass, 2 * first_slot + value_slot.map_or(2 * step, |slot| 2 * slot + 1))
    }

    /// `section` counts from the start of the chunk. Beyond the last page, the result lies in that page.
    #[inline(always)]
    fn locate_in_address_order(&self, pass: TilePass, section: usize) -> *const u8 {
        let page = self.kv.get_page((pass.first_page + section / 2).min(self.pages.end - 1));
        page[section % 2 * self.kv.shape.get_value_section_start()..].as_ptr()
    }
}
