//! Attention of a tile of queries over one chunk of positions.
//!
//! The pages are read as a sequence of panels: the keys of each page, then the values. All queries of the tile use a
//! panel while it is in the first-level cache, and meanwhile a later panel is prefetched.

use std::mem::MaybeUninit;
use std::ops::Range;

use super::page::{MIN_SCALE, PANEL_WIDTH};
use super::products::PairProduct;
use super::softmax::{PageValues, Softmax, compute_weights, quantize_weights, scale_scores};
use super::{CHUNK_POSITIONS, KvPages, KvShape, PAGE_POSITIONS, QueryBlock};
use crate::prefetch::{CACHE_LINE_BYTES, prefetch_lines};
use crate::simd::Simd;
use crate::tiling::{Aligned, zero_prefix};

const CHUNK_PAGES: usize = CHUNK_POSITIONS / PAGE_POSITIONS;

/// The most queries in a tile. Their scores take 1 KiB each of the first-level cache.
const TILE_QUERIES: usize = 24;

/// From this many chunks, prefetching in address order repays its slow start (`journal/kernels-attention.md`).
const LONG_CHUNK_COUNT: usize = 6;

/// Stack memory for the scores of a tile, or for its sums of values.
pub type TileBuffer = Aligned<[MaybeUninit<f32>; TILE_QUERIES * CHUNK_POSITIONS]>;

/// One chunk of a sequence, and the results of the last tile.
pub struct Chunk<'a> {
    kv: &'a KvPages<'a>,
    /// The end of the pages that this call reads.
    end_page: usize,
    first_page: usize,
    is_long: bool,
    key_scales: Aligned<[PageValues; CHUNK_PAGES]>,
    value_scales: Aligned<[PageValues; CHUNK_PAGES]>,
    /// `score_stride` elements for each query: its scores, then its weights, then their codes.
    scores: &'a mut [f32],
    score_stride: usize,
    sums: &'a mut [f32],
    softmaxes: [Softmax; TILE_QUERIES],
}

impl<'a> Chunk<'a> {
    #[inline(always)]
    pub fn get_tile_limit(shape: KvShape) -> usize {
        TILE_QUERIES.min(TILE_QUERIES * CHUNK_POSITIONS / shape.value_width)
    }

    #[inline(always)]
    pub fn new(
        kv: &'a KvPages<'a>,
        queries: &QueryBlock,
        chunks: &Range<usize>,
        [scores, sums]: &'a mut [TileBuffer; 2],
    ) -> Chunk<'a> {
        let query_count = queries.position_counts.len();
        let end_page = queries.position_counts[query_count - 1].div_ceil(PAGE_POSITIONS).min(chunks.end * CHUNK_PAGES);
        let score_stride = end_page.min(CHUNK_PAGES) * PAGE_POSITIONS;
        let tile_limit = query_count.min(Chunk::get_tile_limit(kv.shape));
        Chunk {
            kv,
            end_page,
            first_page: 0,
            is_long: chunks.len() >= LONG_CHUNK_COUNT,
            key_scales: Aligned([[0.0; _]; _]),
            value_scales: Aligned([[0.0; _]; _]),
            scores: zero_prefix(&mut scores.0, tile_limit * score_stride),
            score_stride,
            sums: zero_prefix(&mut sums.0, tile_limit * kv.shape.value_width),
            softmaxes: [Softmax::default(); _],
        }
    }

    /// Moves to chunk `index`.
    #[inline(always)]
    pub fn load_scales<S: Simd>(&mut self, simd: S, index: usize) {
        let shape = self.kv.shape;
        self.first_page = index * CHUNK_PAGES;
        for (slot, page) in (self.first_page..self.end_page).take(CHUNK_PAGES).enumerate() {
            if page + CHUNK_PAGES < self.end_page {
                let next_scales = &self.kv.get_page(page + CHUNK_PAGES)[shape.get_key_scale_section_start()..];
                prefetch_lines(next_scales.as_ptr(), 0..next_scales.len() / CACHE_LINE_BYTES);
            }
            for (section_start, scales) in [
                (shape.get_key_scale_section_start(), &mut self.key_scales.0[slot]),
                (shape.get_value_scale_section_start(), &mut self.value_scales.0[slot]),
            ] {
                let section = &self.kv.get_page(page)[section_start..][..2 * PAGE_POSITIONS];
                for vector in 0..PAGE_POSITIONS / S::LANES {
                    let offset = vector * S::LANES;
                    // Unwritten positions hold any bits, and masking needs scales that are positive and finite.
                    let scale =
                        simd.select_maximum(simd.load_bf16(&section[2 * offset..]), simd.splat_floats(MIN_SCALE));
                    simd.store_floats(simd.select_minimum(scale, simd.splat_floats(f32::MAX)), &mut scales[offset..]);
                }
            }
        }
    }

    /// Attends the queries in `tile`, all of which see this chunk.
    #[inline(always)]
    pub fn attend_tile<S: Simd>(&mut self, simd: S, queries: &QueryBlock, tile: Range<usize>) {
        let last_count = queries.position_counts[tile.end - 1];
        let page_count = (last_count.div_ceil(PAGE_POSITIONS) - self.first_page).min(CHUNK_PAGES);
        self.multiply_keys(simd, queries, tile.clone(), page_count);
        self.convert_scores(simd, queries, tile.clone(), page_count);
        self.multiply_values(simd, tile.len(), page_count);
    }

    /// The results of the last tile's query `row`.
    #[inline(always)]
    pub fn get_results(&self, row: usize) -> (Softmax, &[f32]) {
        let value_width = self.kv.shape.value_width;
        (self.softmaxes[row], &self.sums[row * value_width..][..value_width])
    }

    #[inline(always)]
    fn multiply_keys<S: Simd>(&mut self, simd: S, queries: &QueryBlock, tile: Range<usize>, page_count: usize) {
        let line_count = self.kv.shape.key_width / 2;
        for slot in 0..page_count {
            PairProduct {
                row_count: tile.len(),
                left: &queries.pairs[tile.start * line_count..],
                left_stride: line_count,
                panel: self.kv.get_page(self.first_page + slot),
                line_count,
                column_count: PAGE_POSITIONS,
                later_bytes: self.get_later_bytes(page_count, slot, 0),
                output: &mut self.scores[slot * PAGE_POSITIONS..],
                output_stride: self.score_stride,
                is_added: false,
            }
            .compute_products(simd);
        }
    }

    /// Has one loop for each step, so that the CPU overlaps the reduction of one query with the next query.
    #[inline(always)]
    fn convert_scores<S: Simd>(&mut self, simd: S, queries: &QueryBlock, tile: Range<usize>, page_count: usize) {
        let (stride, length) = (self.score_stride, page_count * PAGE_POSITIONS);
        let mut maximums = [0.0; TILE_QUERIES];
        for (row, query) in tile.clone().enumerate() {
            let scores = &mut self.scores[row * stride..][..length];
            let visible_count = queries.position_counts[query] - self.first_page * PAGE_POSITIONS;
            scores[visible_count.min(length)..].fill(f32::NEG_INFINITY);
            maximums[row] = scale_scores(simd, scores.as_chunks_mut().0, &self.key_scales.0);
        }
        for (row, query) in tile.clone().enumerate() {
            let scores = self.scores[row * stride..][..length].as_chunks_mut().0;
            self.softmaxes[row] =
                compute_weights(simd, scores, &self.value_scales.0, maximums[row], queries.scales[query]);
        }
        for row in 0..tile.len() {
            quantize_weights(simd, &mut self.scores[row * stride..][..length], self.softmaxes[row].value_scale);
        }
    }

    #[inline(always)]
    fn multiply_values<S: Simd>(&mut self, simd: S, row_count: usize, page_count: usize) {
        let section_start = self.kv.shape.get_value_section_start();
        let (value_width, line_count) = (self.kv.shape.value_width, PAGE_POSITIONS / 2);
        for slot in 0..page_count {
            for first_column in (0..value_width).step_by(PANEL_WIDTH) {
                let panel_offset = 2 * PAGE_POSITIONS * first_column;
                PairProduct {
                    row_count,
                    left: &bytemuck::cast_slice(self.scores)[slot * line_count..],
                    left_stride: self.score_stride,
                    panel: &self.kv.get_page(self.first_page + slot)[section_start + panel_offset..],
                    line_count,
                    column_count: PANEL_WIDTH.min(value_width - first_column),
                    later_bytes: self.get_later_bytes(page_count, page_count + slot, panel_offset),
                    output: &mut self.sums[first_column..],
                    output_stride: value_width,
                    is_added: slot > 0,
                }
                .compute_products(simd);
            }
        }
    }

    /// What to prefetch at `offset` in the `step`-th section that a tile reads from its `page_count` pages.
    #[inline(always)]
    fn get_later_bytes(&self, page_count: usize, step: usize, offset: usize) -> &'a [u8] {
        let (slot, is_values) = if self.is_long {
            // Address order, in which the CPU's own prefetcher helps, must stay half a chunk ahead of the reads.
            ((CHUNK_PAGES + step) / 2, step % 2 == 1)
        } else if (page_count..2 * page_count).contains(&(step + 1)) {
            (step + 1 - page_count, true)
        } else {
            ((step + 1).min(page_count), false)
        };
        let page = self.kv.get_page((self.first_page + slot).min(self.end_page - 1));
        &page[usize::from(is_values) * self.kv.shape.get_value_section_start() + offset..]
    }
}
