//! Attention of a few queries over one chunk of positions.

use std::convert::identity;
use std::ops::Range;

use bytemuck::cast;

use super::page::{MAX_VALUE_CODE, PANEL_WIDTH, SPAN_POSITIONS};
use super::products::{PairProduct, Panel};
use super::{CHUNK_POSITIONS, KvPages, KvShape, PAGE_POSITIONS, QueryBlock};
use crate::math::{Maximum, Sum, approximate_exp2};
use crate::prefetch::Prefetcher;
use crate::simd::{MAX_LANES, ROUNDING_BIAS, Simd, write_prefix};
use crate::tiling::REGISTER_TILE_ROWS;

const CHUNK_PAGES: usize = CHUNK_POSITIONS / PAGE_POSITIONS;

/// The weight codes of a chunk sum to at most this before rounding, so a weighted sum of value codes fits 31 bits.
const MAX_WEIGHT_CODE_SUM: f32 = (i32::MAX / MAX_VALUE_CODE - CHUNK_POSITIONS as i32) as f32;

/// The softmax state of one query over some positions. It accompanies the sum of values weighted by
/// `2^(score - maximum)`, where scores are in units of `ln 2`.
#[derive(Clone, Copy, Default)]
pub struct Softmax {
    pub maximum: f32,
    pub weight_sum: f32,
    /// The factor that the accompanying sum of values still needs.
    pub value_scale: f32,
}

/// One chunk's pages and the buffers of a tile of queries.
#[repr(C, align(64))]
pub struct Chunk<'a> {
    key_scales: [f32; CHUNK_POSITIONS],
    value_scales: [f32; CHUNK_POSITIONS],
    scores: [[f32; CHUNK_POSITIONS]; REGISTER_TILE_ROWS],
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
            key_scales: [0.0; _],
            value_scales: [0.0; _],
            scores: [[0.0; _]; _],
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
                    simd.store(simd.load_bf16(&section[2 * offset..]), &mut scales[slot * PAGE_POSITIONS + offset..]);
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
        let position_count = count_visible(tile.end - 1).next_multiple_of(SPAN_POSITIONS);
        let page_count = position_count.div_ceil(PAGE_POSITIONS);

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
                output: &mut self.scores.as_flattened_mut()[slot * PAGE_POSITIONS..],
                output_stride: CHUNK_POSITIONS,
            }
            .compute(simd);
            self.prefetchers[slot] = panels[0].prefetcher;
        }

        let mut softmaxes = [Softmax::default(); REGISTER_TILE_ROWS];
        for (row, query) in tile.clone().enumerate() {
            let weigher = Weigher {
                simd,
                visible_count: count_visible(query),
                key_scales: &self.key_scales,
                value_scales: &self.value_scales,
            };
            let (scores, pairs) = (&mut self.scores[row][..position_count], &mut self.weight_pairs[row]);
            softmaxes[row] = weigher.convert_scores(queries.scales[query], scores, pairs);
        }

        for first_column in (0..value_width).step_by(PANEL_WIDTH) {
            let width = PANEL_WIDTH.min(value_width - first_column);
            let panel_start = self.shape.get_value_section_start() + 2 * PAGE_POSITIONS * first_column;
            let mut panels = self.prefetchers.map(|prefetcher| Panel { lines: &[], prefetcher });
            for slot in 0..page_count {
                let used_positions = PAGE_POSITIONS.min(position_count - slot * PAGE_POSITIONS);
                panels[slot].lines = &self.pages[slot][panel_start..][..2 * used_positions * width];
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

/// Converts one query's integer dot products to the 16-bit weights of the values.
struct Weigher<'a, S> {
    simd: S,
    visible_count: usize,
    key_scales: &'a [f32; CHUNK_POSITIONS],
    value_scales: &'a [f32; CHUNK_POSITIONS],
}

impl<S: Simd> Weigher<'_, S> {
    /// Positions from `visible_count` have no effect on any bit, whatever the page holds there.
    #[inline(always)]
    fn convert_scores(&self, query_scale: f32, scores: &mut [f32], weight_pairs: &mut [u32]) -> Softmax {
        let simd = self.simd;
        let vector_count = SPAN_POSITIONS / S::LANES;
        let spans = scores.as_chunks_mut::<SPAN_POSITIONS>().0;

        for (span, scales) in spans.iter_mut().zip(self.key_scales.as_chunks::<SPAN_POSITIONS>().0) {
            for vector in 0..vector_count {
                let lanes = &mut span[vector * S::LANES..];
                simd.store(simd.multiply(simd.load(lanes), simd.load(&scales[vector * S::LANES..])), lanes);
            }
        }
        spans.as_flattened_mut()[self.visible_count..].fill(f32::NEG_INFINITY);
        let maximum = Maximum::reduce_slice(simd, spans.as_flattened(), identity);

        let (mut weight_sum, mut scaled_sum, mut scaled_maximum) = (Sum::new(simd), Sum::new(simd), Maximum::new(simd));
        for (span, scales) in spans.iter_mut().zip(self.value_scales.as_chunks::<SPAN_POSITIONS>().0) {
            for vector in 0..vector_count {
                let lanes = &mut span[vector * S::LANES..];
                let difference = simd.subtract(simd.load(lanes), simd.splat(maximum));
                let weight = approximate_exp2(simd, simd.multiply(difference, simd.splat(query_scale)));
                weight_sum.include(vector, weight);
                // A masked weight is zero, and the maximum replaces the NaN that an unwritten scale can make of it.
                let scaled = simd.multiply(weight, simd.load(&scales[vector * S::LANES..]));
                let scaled = simd.select_maximum(scaled, simd.splat(0.0));
                scaled_sum.include(vector, scaled);
                scaled_maximum.include(vector, scaled);
                simd.store(scaled, lanes);
            }
        }

        let value_scale =
            (scaled_maximum.finish() / f32::from(i16::MAX)).max(scaled_sum.finish() / MAX_WEIGHT_CODE_SUM);
        let (factor, bias) = (simd.splat(1.0 / value_scale), simd.splat(ROUNDING_BIAS));
        for (span, pairs) in spans.iter().zip(weight_pairs.as_chunks_mut::<MAX_LANES>().0) {
            for vector in 0..vector_count / 2 {
                let offset = vector * S::LANES;
                let low = cast(simd.multiply_add(simd.load(&span[offset..]), factor, bias));
                let high = cast(simd.multiply_add(simd.load(&span[offset + MAX_LANES..]), factor, bias));
                write_prefix(
                    simd.or_words(simd.mask_words(low, 0xFFFF), simd.shift_left(high, 16)),
                    &mut pairs[offset..],
                );
            }
        }
        Softmax { maximum: maximum * query_scale, weight_sum: weight_sum.finish(), value_scale }
    }
}
