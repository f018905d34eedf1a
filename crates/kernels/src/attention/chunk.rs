//! Attention of a few queries over one chunk of positions.

use std::ops::Range;

use super::page::{MIN_SCALE, PANEL_WIDTH};
use super::products::{PairProduct, Panel};
use super::softmax::{PageValues, Softmax, compute_weights, quantize_weights, scale_scores};
use super::{CHUNK_POSITIONS, KvPages, KvShape, PAGE_POSITIONS, QueryBlock};
use crate::prefetch::Prefetcher;
use crate::simd::Simd;
use crate::tiling::REGISTER_TILE_ROWS;

const CHUNK_PAGES: usize = CHUNK_POSITIONS / PAGE_POSITIONS;

/// One chunk's pages and the buffers of a tile of queries.
#[repr(C, align(64))]
pub struct Chunk<'a> {
    key_scales: [PageValues; CHUNK_PAGES],
    value_scales: [PageValues; CHUNK_PAGES],
    scores: [[PageValues; CHUNK_PAGES]; REGISTER_TILE_ROWS],
    weight_pairs: [[u32; CHUNK_POSITIONS / 2]; REGISTER_TILE_ROWS],
    shape: KvShape,
    first_position: usize,
    pages: [&'a [u8]; CHUNK_PAGES],
    /// One for each page of the next chunk.
    prefetchers: [Prefetcher; CHUNK_PAGES],
}

impl<'a> Chunk<'a> {
    #[inline(always)]
    pub fn new(shape: KvShape) -> Chunk<'a> {
        Chunk {
            key_scales: [[0.0; _]; _],
            value_scales: [[0.0; _]; _],
            scores: [[[0.0; _]; _]; _],
            weight_pairs: [[0; _]; _],
            shape,
            first_position: 0,
            pages: [&[]; _],
            prefetchers: [Prefetcher::new(std::ptr::null(), 1); _],
        }
    }

    /// Moves to chunk `index` of a sequence with `position_count` stored positions, for `tile_count` tiles.
    #[inline(always)]
    pub fn load<S: Simd>(&mut self, simd: S, kv: &KvPages<'a>, index: usize, position_count: usize, tile_count: usize) {
        self.first_position = index * CHUNK_POSITIONS;
        let page_count = position_count.div_ceil(PAGE_POSITIONS);
        for slot in 0..CHUNK_PAGES.min(page_count - index * CHUNK_PAGES) {
            let page_index = index * CHUNK_PAGES + slot;
            let page = kv.get_page(page_index);
            self.pages[slot] = page;
            let next_page =
                if page_index + CHUNK_PAGES < page_count { kv.get_page(page_index + CHUNK_PAGES) } else { page };
            self.prefetchers[slot] = Prefetcher::new(next_page.as_ptr(), tile_count);
            Prefetcher::new(next_page[self.shape.get_key_scale_section_start()..].as_ptr(), 1).prefetch_lines(4);
            for (section_start, scales) in [
                (self.shape.get_key_scale_section_start(), &mut self.key_scales),
                (self.shape.get_value_scale_section_start(), &mut self.value_scales),
            ] {
                let section = &page[section_start..][..2 * PAGE_POSITIONS];
                for vector in 0..PAGE_POSITIONS / S::LANES {
                    let offset = vector * S::LANES;
                    // Unwritten positions hold any bits, and masking needs scales that are positive and finite.
                    let scale = simd.select_maximum(simd.load_bf16(&section[2 * offset..]), simd.splat(MIN_SCALE));
                    simd.store(simd.select_minimum(scale, simd.splat(f32::MAX)), &mut scales[slot][offset..]);
                }
            }
        }
    }

    /// Attends the queries in `tile`, all of which see this chunk, and writes their sums of values to `sums`.
    #[inline(always)]
    pub fn attend_tile<S: Simd>(
        &mut self,
        simd: S,
        queries: &QueryBlock,
        tile: Range<usize>,
        sums: &mut [f32],
    ) -> [Softmax; REGISTER_TILE_ROWS] {
        let KvShape { key_width, value_width } = self.shape;
        let count_visible = |query: usize| (queries.position_counts[query] - self.first_position).min(CHUNK_POSITIONS);
        let page_count = count_visible(tile.end - 1).div_ceil(PAGE_POSITIONS);

        for slot in 0..page_count {
            let lines = &self.pages[slot][..self.shape.get_value_section_start()];
            let mut panels = [Panel { lines, prefetcher: self.prefetchers[slot] }];
            PairProduct {
                row_count: tile.len(),
                left: &queries.pairs[tile.start * key_width / 2..],
                left_stride: key_width / 2,
                panels: &mut panels,
                line_width: PAGE_POSITIONS,
                column_count: PAGE_POSITIONS,
                output: self.scores.as_flattened_mut()[slot..].as_flattened_mut(),
                output_stride: CHUNK_POSITIONS,
            }
            .compute(simd);
            self.prefetchers[slot] = panels[0].prefetcher;
        }

        // One loop for each step, so that the CPU overlaps the reduction of one query with the next query.
        let (mut maximums, mut softmaxes) = ([0.0; REGISTER_TILE_ROWS], [Softmax::default(); REGISTER_TILE_ROWS]);
        for (row, query) in tile.clone().enumerate() {
            let scores = &mut self.scores[row][..page_count];
            scores.as_flattened_mut()[count_visible(query)..].fill(f32::NEG_INFINITY);
            maximums[row] = scale_scores(simd, scores, &self.key_scales);
        }
        for (row, query) in tile.clone().enumerate() {
            let scores = &mut self.scores[row][..page_count];
            softmaxes[row] = compute_weights(simd, scores, &self.value_scales, maximums[row], queries.scales[query]);
        }
        for row in 0..tile.len() {
            let weights = &self.scores[row][..page_count];
            quantize_weights(simd, weights, softmaxes[row].value_scale, &mut self.weight_pairs[row]);
        }

        for first_column in (0..value_width).step_by(PANEL_WIDTH) {
            let width = PANEL_WIDTH.min(value_width - first_column);
            let panel_start = self.shape.get_value_section_start() + 2 * PAGE_POSITIONS * first_column;
            let mut panels = self.prefetchers.map(|prefetcher| Panel { lines: &[], prefetcher });
            for slot in 0..page_count {
                panels[slot].lines = &self.pages[slot][panel_start..][..2 * PAGE_POSITIONS * width];
            }
            PairProduct {
                row_count: tile.len(),
                left: self.weight_pairs.as_flattened(),
                left_stride: CHUNK_POSITIONS / 2,
                panels: &mut panels[..page_count],
                line_width: width,
                column_count: width,
                output: &mut sums[first_column..],
                output_stride: value_width,
            }
            .compute(simd);
            self.prefetchers = panels.map(|panel| panel.prefetcher);
        }
        softmaxes
    }
}
