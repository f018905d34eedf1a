//! Attention of a tile of queries over one chunk of positions.
//!
//! The pages are read as a sequence of panels: the keys of each page, then the values. All queries of the tile use a
//! panel while it is in the first-level cache, and meanwhile the [`Lookahead`] prefetches a later one.

use std::mem::MaybeUninit;
use std::ops::Range;

use super::lookahead::{Lookahead, PageStream};
use super::operands::{CoarseScoreRows, CoarseValueRows, PanelSums, ScoreRows, ValueRows};
use super::page::{
    KEY_SCALES, MAX_SCALE_SECTION_COUNT, PANEL_WIDTH, ROTARY_SCALES, VALUE_RESIDUAL_BITS, VALUE_SCALES, widen_keys,
    widen_values,
};
use super::products::{PanelProduct, count_product_steps};
use super::quantization::MIN_SCALE;
use super::queries::{Query, QueryBlock};
use super::softmax::{ChunkValues, Softmaxes, compute_weights, mask_scores, quantize_coarse_weights, quantize_weights};
use super::{CHUNK_PAGES, CHUNK_POSITIONS, MAX_HEAD_WIDTH, PAGE_POSITIONS, TILE_QUERIES};
use crate::math::{Maximum, find_largest_magnitude};
use crate::simd::Simd;
use crate::tiling::{Aligned, zero_prefix};

/// The largest product of a coarse query's scale, a key's scale and the root of their width, with which a score's
/// standard error is about 0.08. Larger queries and keys, as in models with key biases, use the precise codes.
const MAX_COARSE_STEP: f32 = 0.007;

/// Stack memory for one tile.
pub struct TileBuffers {
    scores: Aligned<[MaybeUninit<ChunkValues>; TILE_QUERIES]>,
    sums: Aligned<[MaybeUninit<PanelSums>; TILE_QUERIES]>,
    widened: Aligned<[MaybeUninit<u8>; 2 * PAGE_POSITIONS * MAX_HEAD_WIDTH]>,
}

impl TileBuffers {
    #[inline(always)]
    pub fn new() -> TileBuffers {
        TileBuffers {
            scores: Aligned([MaybeUninit::uninit(); _]),
            sums: Aligned([MaybeUninit::uninit(); _]),
            widened: Aligned([MaybeUninit::uninit(); _]),
        }
    }
}

/// One chunk of a sequence, and the weights of the current tile.
pub struct Chunk<'a> {
    stream: &'a PageStream<'a>,
    lookahead: Lookahead<'a>,
    query_count: usize,
    first_page: usize,
    /// The pages of the chunk that the tile sees.
    page_count: usize,
    is_distant: bool,
    /// A query with a larger `coarse_scale` uses the precise keys.
    max_coarse_scale: f32,
    /// By section.
    scales: Aligned<[ChunkValues; MAX_SCALE_SECTION_COUNT]>,
    /// For each query its scores, then its weights, then their codes.
    scores: &'a mut [ChunkValues],
    sums: &'a mut [PanelSums],
    /// One panel of 16-bit codes.
    widened: &'a mut [MaybeUninit<u8>],
}

impl<'a> Chunk<'a> {
    #[inline(always)]
    pub fn new(
        stream: &'a PageStream,
        lookahead: Lookahead<'a>,
        query_count: usize,
        buffers: &'a mut TileBuffers,
    ) -> Self {
        let row_count = query_count.min(TILE_QUERIES);
        Chunk {
            stream,
            lookahead,
            query_count,
            first_page: 0,
            page_count: 0,
            is_distant: false,
            max_coarse_scale: 0.0,
            scales: Aligned([[[0.0; _]; _]; _]),
            scores: zero_prefix(&mut buffers.scores.0, row_count),
            sums: zero_prefix(&mut buffers.sums.0, row_count),
            widened: &mut buffers.widened.0,
        }
    }

    /// Moves to chunk `index`.
    #[inline(always)]
    pub fn load_scales<S: Simd>(&mut self, simd: S, index: usize) {
        let PageStream { kv, pages, distant_chunks } = self.stream;
        let shape = kv.shape;
        (self.first_page, self.is_distant) = (index * CHUNK_PAGES, distant_chunks.contains(&index));
        let panel_bytes = CHUNK_POSITIONS * (shape.key_width + shape.value_width) * if self.is_distant { 1 } else { 2 };
        let step_count = count_product_steps::<S>(self.query_count, panel_bytes) + self.query_count * CHUNK_PAGES;
        self.lookahead.start_chunk(index, step_count);
        for (slot, page) in (self.first_page..pages.end).take(CHUNK_PAGES).enumerate() {
            let sections = kv.get_page(page)[shape.get_scale_section_start()..].chunks_exact(2 * PAGE_POSITIONS);
            for (section, scales) in sections.zip(&mut self.scales.0[..shape.count_scale_sections()]) {
                for vector in 0..PAGE_POSITIONS / S::LANES {
                    let offset = vector * S::LANES;
                    // Unwritten positions hold any bits, and masking needs scales that are positive and finite.
                    let scale =
                        simd.select_maximum(simd.load_bf16(&section[2 * offset..]), simd.splat_floats(MIN_SCALE));
                    simd.store_floats(
                        simd.select_minimum(scale, simd.splat_floats(f32::MAX)),
                        &mut scales[slot][offset..],
                    );
                }
            }
        }
        if self.is_distant {
            let key_scale = find_largest_magnitude(self.scales.0[KEY_SCALES].as_flattened());
            self.max_coarse_scale = MAX_COARSE_STEP / (key_scale * (shape.key_width as f32).sqrt());
        }
    }

    /// Depends on the query and the chunk alone, and so on no other query of the tile.
    #[inline(always)]
    fn uses_coarse_keys(&self, query: &Query) -> bool {
        self.is_distant && query.coarse_scale <= self.max_coarse_scale
    }

    #[inline(always)]
    fn get_score_scale(&self, query: &Query) -> f32 {
        if self.uses_coarse_keys(query) { query.coarse_scale } else { query.precise_scales[0] }
    }

    /// Computes the weights of the queries in `tile`, all of which see this chunk.
    #[inline(always)]
    pub fn compute_softmax<S: Simd>(&mut self, simd: S, block: &QueryBlock, tile: Range<usize>) -> Softmaxes {
        let last_count = block.queries[tile.end - 1].position_count;
        self.page_count = (last_count.div_ceil(PAGE_POSITIONS) - self.first_page).min(CHUNK_PAGES);
        let maximums = self.compute_scores(simd, block, tile.clone());
        // One loop for each step, so that the CPU overlaps the reductions of one query with the next query.
        let mut softmaxes = Softmaxes::default();
        for row in 0..tile.len() {
            softmaxes.maximums[row] = Maximum::reduce_vector(simd, maximums[row]);
        }
        for (row, query) in block.queries[tile.clone()].iter().enumerate() {
            let scale = self.get_score_scale(query);
            let (scores, maximum) = (&mut self.scores[row], softmaxes.maximums[row]);
            let prefetcher = self.lookahead.take_steps(self.page_count);
            let value_scales = &self.scales.0[VALUE_SCALES];
            (softmaxes.weight_sums[row], softmaxes.value_scales[row]) = if self.is_distant {
                compute_weights::<S, true>(simd, scores, value_scales, maximum, scale, prefetcher)
            } else {
                compute_weights::<S, false>(
                    simd,
                    &mut scores[..self.page_count],
                    value_scales,
                    maximum,
                    scale,
                    prefetcher,
                )
            };
            softmaxes.maximums[row] = maximum * scale;
        }
        for (weights, scale) in self.scores[..tile.len()].iter_mut().zip(&mut softmaxes.value_scales) {
            if self.is_distant {
                quantize_coarse_weights(simd, weights, *scale);
            } else {
                quantize_weights(simd, &mut weights[..self.page_count], *scale);
                *scale /= (1 << VALUE_RESIDUAL_BITS) as f32;
            }
        }
        softmaxes
    }

    /// Returns a vector for each query, which holds its largest score in some lane.
    #[inline(always)]
    fn compute_scores<S: Simd>(
        &mut self,
        simd: S,
        block: &QueryBlock,
        tile: Range<usize>,
    ) -> [S::Floats; TILE_QUERIES] {
        let (shape, queries) = (self.stream.kv.shape, &block.queries[tile.clone()]);
        let [precise_words, coarse_words] = shape.count_query_words();
        let (mut coarse_mask, mut rotary_factors) = (0, [0.0; TILE_QUERIES]);
        for (row, query) in queries.iter().enumerate() {
            coarse_mask |= u32::from(self.uses_coarse_keys(query)) << row;
            if shape.is_latent {
                rotary_factors[row] = query.precise_scales[1] / self.get_score_scale(query);
            }
        }
        let precise_mask = coarse_mask ^ ((1 << tile.len()) - 1);
        let [mut maximums, mut unused_maximums] = [[simd.splat_floats(f32::NEG_INFINITY); TILE_QUERIES]; 2];
        for slot in 0..self.page_count {
            let page = self.stream.kv.get_page(self.first_page + slot);
            let first_position = (self.first_page + slot) * PAGE_POSITIONS;
            let is_masked = queries[0].position_count < first_position + PAGE_POSITIONS;
            let (width, codes) = (shape.get_coarse_width(), &block.precise_codes[tile.start * precise_words..]);
            let mut rotary_rows = ScoreRows::<S> {
                queries,
                codes: &codes[width / 2..],
                query_stride: precise_words,
                line_count: precise_words - width / 2,
                part: 1,
                rotary_factors: None,
                slot,
                key_scales: &self.scales.0[ROTARY_SCALES][slot],
                scores: self.scores,
                maximums: &mut unused_maximums,
            };
            if shape.is_latent {
                let panels = [widen_keys(simd, shape, page, width..shape.key_width, self.widened)];
                let product = PanelProduct { rows: 0..tile.len(), panels, column_count: PAGE_POSITIONS };
                product.compute_products(simd, &mut rotary_rows, &mut self.lookahead);
            }
            let mut precise_rows = ScoreRows::<S> {
                codes,
                line_count: width / 2,
                part: 0,
                rotary_factors: shape.is_latent.then_some(&rotary_factors[..]),
                key_scales: &self.scales.0[KEY_SCALES][slot],
                maximums: if is_masked { rotary_rows.maximums } else { &mut maximums },
                ..rotary_rows
            };
            let keys = if precise_mask == 0 { &[] } else { widen_keys(simd, shape, page, 0..width, self.widened) };
            for rows in list_bit_runs(precise_mask) {
                let product = PanelProduct { rows, panels: [keys], column_count: PAGE_POSITIONS };
                product.compute_products(simd, &mut precise_rows, &mut self.lookahead);
            }
            let codes = &block.coarse_codes[tile.start * coarse_words..];
            let mut coarse_rows = CoarseScoreRows {
                rows: ScoreRows { codes, query_stride: coarse_words, line_count: coarse_words, ..precise_rows },
            };
            for rows in list_bit_runs(coarse_mask) {
                let product = PanelProduct {
                    rows,
                    panels: [&page[shape.get_key_section_start()..]],
                    column_count: PAGE_POSITIONS,
                };
                product.compute_products(simd, &mut coarse_rows, &mut self.lookahead);
            }
            if is_masked {
                for ((scores, maximum), query) in self.scores.iter_mut().zip(&mut maximums).zip(queries) {
                    mask_scores(simd, &mut scores[slot], query.position_count.saturating_sub(first_position), maximum);
                }
            }
        }
        maximums
    }

    /// The weighted sums of values of the tile's `row_count` queries, in the panel that starts at `first_column`.
    #[inline(always)]
    pub fn sum_values<S: Simd>(&mut self, simd: S, row_count: usize, first_column: usize) -> &[PanelSums] {
        let (kv, first_page) = (self.stream.kv, self.first_page);
        let column_count = PANEL_WIDTH.min(kv.shape.value_width - first_column);
        let panel_start = kv.shape.get_value_section_start() + PAGE_POSITIONS * first_column;
        let get_panel = |slot: usize| &kv.get_page(first_page + slot)[panel_start..][..PAGE_POSITIONS * column_count];
        if self.is_distant {
            let mut panels = [&[][..]; CHUNK_PAGES];
            for slot in 0..CHUNK_PAGES {
                panels[slot] = get_panel(slot);
            }
            let product = PanelProduct { rows: 0..row_count, panels, column_count };
            product.compute_products(
                simd,
                &mut CoarseValueRows { weights: self.scores, sums: self.sums },
                &mut self.lookahead,
            );
        } else {
            for slot in 0..self.page_count {
                let page = kv.get_page(first_page + slot);
                let values = widen_values(simd, page, first_column, get_panel(slot), self.widened);
                let product = PanelProduct { rows: 0..row_count, panels: [values], column_count };
                product.compute_products(
                    simd,
                    &mut ValueRows { weights: self.scores, slot, sums: self.sums },
                    &mut self.lookahead,
                );
            }
        }
        &self.sums[..row_count]
    }
}

/// The ranges of consecutive set bits in `mask`, whose highest bit is clear.
#[inline(always)]
fn list_bit_runs(mut mask: u32) -> impl Iterator<Item = Range<usize>> {
    std::iter::from_fn(move || {
        let start = (mask != 0).then_some(mask.trailing_zeros())?;
        let end = start + (mask >> start).trailing_ones();
        mask = mask >> end << end;
        Some(start as usize..end as usize)
    })
}
