//! Attention of a tile of queries over one chunk of positions.
//!
//! The pages are read as a sequence of panels: the keys of each page, then the values. All queries of the tile use a
//! panel while it is in the first-level cache, and meanwhile the [`Lookahead`] prefetches a later one.

use std::mem::MaybeUninit;
use std::ops::Range;

use super::lookahead::{Lookahead, TilePass};
use super::operands::{PanelSums, ScoreRows, ValueRows};
use super::page::{MIN_SCALE, PANEL_WIDTH};
use super::products::PairProduct;
use super::softmax::{ChunkValues, Softmaxes, compute_weights, mask_scores, quantize_weights};
use super::{CHUNK_PAGES, KvPages, PAGE_POSITIONS, QueryBlock, TILE_QUERIES};
use crate::math::Maximum;
use crate::prefetch::prefetch_lines;
use crate::simd::Simd;
use crate::tiling::{Aligned, zero_prefix};

/// Stack memory for one tile.
pub struct TileBuffers {
    scores: Aligned<[MaybeUninit<ChunkValues>; TILE_QUERIES]>,
    sums: Aligned<[MaybeUninit<PanelSums>; TILE_QUERIES]>,
}

impl TileBuffers {
    #[inline(always)]
    pub fn new() -> TileBuffers {
        TileBuffers { scores: Aligned([MaybeUninit::uninit(); _]), sums: Aligned([MaybeUninit::uninit(); _]) }
    }
}

/// One chunk of a sequence, and the weights of the current tile.
pub struct Chunk<'a> {
    kv: &'a KvPages<'a>,
    lookahead: Lookahead<'a>,
    pass: TilePass,
    key_scales: Aligned<ChunkValues>,
    value_scales: Aligned<ChunkValues>,
    /// For each query its scores, then its weights, then their codes.
    scores: &'a mut [ChunkValues],
    sums: &'a mut [PanelSums],
}

impl<'a> Chunk<'a> {
    #[inline(always)]
    pub fn new(kv: &'a KvPages, lookahead: Lookahead<'a>, query_count: usize, buffers: &'a mut TileBuffers) -> Self {
        let row_count = query_count.min(TILE_QUERIES);
        Chunk {
            kv,
            lookahead,
            pass: TilePass::default(),
            key_scales: Aligned([[0.0; _]; _]),
            value_scales: Aligned([[0.0; _]; _]),
            scores: zero_prefix(&mut buffers.scores.0, row_count),
            sums: zero_prefix(&mut buffers.sums.0, row_count),
        }
    }

    /// Moves to chunk `index`.
    #[inline(always)]
    pub fn load_scales<S: Simd>(&mut self, simd: S, index: usize) {
        let shape = self.kv.shape;
        let first_page = index * CHUNK_PAGES;
        self.pass.first_page = first_page;
        self.lookahead.prefetch_scales(first_page + CHUNK_PAGES);
        for (slot, page) in (first_page..self.lookahead.pages.end).take(CHUNK_PAGES).enumerate() {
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

    /// Computes the weights of the queries in `tile`, the `tile_index`-th of the block. All of them see this chunk.
    #[inline(always)]
    pub fn compute_softmax<S: Simd>(
        &mut self,
        simd: S,
        queries: &QueryBlock,
        tile_index: usize,
        tile: Range<usize>,
    ) -> Softmaxes {
        let last_count = queries.position_counts[tile.end - 1];
        self.pass.page_count = (last_count.div_ceil(PAGE_POSITIONS) - self.pass.first_page).min(CHUNK_PAGES);
        self.pass.tile_index = tile_index;
        let maximums = self.compute_scores(simd, queries, tile.clone());
        // One loop for each step, so that the CPU overlaps the reductions of one query with the next query.
        let (rows, mut softmaxes) = (&mut self.scores[..tile.len()], Softmaxes::default());
        for row in 0..rows.len() {
            softmaxes.maximums[row] = Maximum::reduce_vector(simd, maximums[row]);
        }
        let (later_bytes, line_count) = self.lookahead.locate_softmax_lines(self.pass);
        let row_lines = line_count.div_ceil(rows.len());
        for (row, (scores, &scale)) in rows.iter_mut().zip(&queries.scales[tile]).enumerate() {
            prefetch_lines(later_bytes, row * row_lines..(row + 1) * row_lines);
            let (scores, maximum) = (&mut scores[..self.pass.page_count], softmaxes.maximums[row]);
            (softmaxes.weight_sums[row], softmaxes.value_scales[row]) =
                compute_weights(simd, scores, &self.value_scales.0, maximum, scale);
            softmaxes.maximums[row] = maximum * scale;
        }
        for (weights, &scale) in rows.iter_mut().zip(&softmaxes.value_scales) {
            quantize_weights(simd, &mut weights[..self.pass.page_count], scale);
        }
        softmaxes
    }

    /// Returns a vector for each query, which holds its largest score in some lane.
    #[inline(always)]
    fn compute_scores<S: Simd>(
        &mut self,
        simd: S,
        queries: &QueryBlock,
        tile: Range<usize>,
    ) -> [S::Floats; TILE_QUERIES] {
        let (line_count, position_counts) = (self.kv.shape.key_width / 2, &queries.position_counts[tile.clone()]);
        let [mut maximums, mut unmasked_maximums] = [[simd.splat_floats(f32::NEG_INFINITY); TILE_QUERIES]; 2];
        for slot in 0..self.pass.page_count {
            let first_position = (self.pass.first_page + slot) * PAGE_POSITIONS;
            let is_masked = position_counts[0] < first_position + PAGE_POSITIONS;
            let product = self.create_product(tile.len(), slot, None);
            let mut rows = ScoreRows::<S> {
                pairs: &queries.pairs[tile.start * line_count..],
                line_count,
                slot,
                key_scales: &self.key_scales.0[slot],
                scores: self.scores,
                maximums: if is_masked { &mut unmasked_maximums } else { &mut maximums },
            };
            product.compute_products(simd, &mut rows);
            if is_masked {
                for ((scores, maximum), count) in self.scores.iter_mut().zip(&mut maximums).zip(position_counts) {
                    mask_scores(simd, &mut scores[slot], count.saturating_sub(first_position), maximum);
                }
            }
        }
        maximums
    }

    /// The weighted sums of values of the tile's `row_count` queries, in the panel that starts at `first_column`.
    #[inline(always)]
    pub fn sum_values<S: Simd>(&mut self, simd: S, row_count: usize, first_column: usize) -> &[PanelSums] {
        for slot in 0..self.pass.page_count {
            let product = self.create_product(row_count, slot, Some(first_column));
            product.compute_products(simd, &mut ValueRows { weights: self.scores, slot, sums: self.sums });
        }
        &self.sums[..row_count]
    }

    /// The product with the keys of the page in `slot`, or with its panel of values from `value_column`.
    #[inline(always)]
    fn create_product(&self, row_count: usize, slot: usize, value_column: Option<usize>) -> PairProduct<'a> {
        let (shape, page) = (self.kv.shape, self.kv.get_page(self.pass.first_page + slot));
        let offset = 2 * PAGE_POSITIONS * value_column.unwrap_or(0);
        let (step, panel, column_count) = match value_column {
            None => (slot, page, PAGE_POSITIONS),
            Some(column) => (
                self.pass.page_count + slot,
                &page[shape.get_value_section_start() + offset..],
                PANEL_WIDTH.min(shape.value_width - column),
            ),
        };
        let later_bytes = self.lookahead.locate_step_bytes(self.pass, step, offset);
        PairProduct { row_count, panel, column_count, later_bytes, prefetch_divisor: self.lookahead.get_divisor() }
    }
}
