//! Attention of a block of queries over one chunk of positions.
//!
//! The pages are read as a sequence of panels: the keys of each page for each tile of queries, then the values. Many
//! queries use a panel while it is in the first-level cache, and meanwhile the [`Lookahead`] prefetches a later one.

use std::ops::Range;

use bytemuck::cast_slice_mut;

use super::latent::LatentRecords;
use super::lookahead::{Lookahead, PageStream};
use super::operands::{ChunkSteps, KeyOperands, ValueOperands};
use super::page::{CODE_BYTES, KEY_SCALES, PANEL_WIDTH, ROTARY_SCALES, SCALE_BYTES, SCALE_SECTION_COUNT, load_scales};
use super::products::{STEP_CODES, compute_products, count_product_steps};
use super::quantization::MIN_SCALE;
use super::queries::{Query, QueryBlock, TileStep};
use super::results::{ScoreWriter, SumWriter};
use super::scratch::Scratch;
use super::softmax::{ChunkValues, Softmaxes, TileScores, mask_scores};
use super::{CHUNK_PAGES, CHUNK_POSITIONS, KvShape, PAGE_POSITIONS, TILE_QUERIES};
use crate::simd::{MAX_LANES, Simd};

/// The steps that prefetch one gathered record. The CPU drops most prefetches of a burst for several records.
const RECORD_STEPS: usize = 8;

/// One chunk of a sequence, and the weights of a block over it.
pub struct Chunk<'a, S: Simd> {
    simd: S,
    stream: &'a PageStream<'a>,
    lookahead: Lookahead<'a>,
    block: QueryBlock<'a>,
    first_position: usize,
    /// The block sees the first `page_count`.
    pages: [&'a [u8]; CHUNK_PAGES],
    page_count: usize,
    /// Replaces `pages` for latent keys.
    latent: Option<LatentRecords<'a>>,
    /// By section.
    scales: &'a mut [ChunkValues],
    /// The fields of [`ScoreWriter`], for `count_score_rows` queries.
    scores: &'a mut [ChunkValues],
    maximums: &'a mut [S::Floats],
    weights: &'a mut [ChunkSteps],
}

/// The whole block shares the transposition of a page of latent keys. Otherwise one tile's scores exist at a time.
fn count_score_rows(shape: KvShape, query_count: usize) -> usize {
    if shape.is_latent { query_count } else { TILE_QUERIES }
}

pub fn count_chunk_scratch_bytes(shape: KvShape, query_count: usize) -> usize {
    SCALE_SECTION_COUNT * size_of::<ChunkValues>()
        + count_score_rows(shape, query_count) * (size_of::<ChunkValues>() + size_of::<[f32; MAX_LANES]>())
        + query_count * size_of::<ChunkSteps>()
        + usize::from(shape.is_latent) * LatentRecords::count_scratch_bytes(shape)
}

/// Unwritten positions of page `slot` hold any bits, and masking needs scales that are positive and finite.
#[inline(always)]
fn clamp_scales<S: Simd>(simd: S, scales: &mut [ChunkValues], slot: usize) {
    for section in &mut scales[..SCALE_SECTION_COUNT] {
        for lanes in section[slot].chunks_exact_mut(S::LANES) {
            let positive_scales = simd.select_maximum(simd.load_floats(lanes), simd.splat_floats(MIN_SCALE));
            simd.store_floats(simd.select_minimum(positive_scales, simd.splat_floats(f32::MAX)), lanes);
        }
    }
}

impl<'a, S: Simd> Chunk<'a, S> {
    #[inline(always)]
    pub fn new(
        simd: S,
        stream: &'a PageStream,
        lookahead: Lookahead<'a>,
        block: QueryBlock<'a>,
        mut scratch: Scratch<'a>,
    ) -> Self {
        let (shape, query_count) = (stream.kv.shape, block.queries.len());
        let score_row_count = count_score_rows(shape, query_count).min(query_count);
        Chunk {
            simd,
            stream,
            lookahead,
            block,
            first_position: 0,
            pages: Default::default(),
            page_count: 0,
            latent: shape.is_latent.then(|| LatentRecords::new(stream, &mut scratch)),
            scales: scratch.take_slice(SCALE_SECTION_COUNT),
            scores: scratch.take_slice(score_row_count),
            maximums: scratch.take_slice(score_row_count),
            weights: scratch.take_slice(query_count),
        }
    }

    /// Moves to chunk `index`, and computes the weights of all queries.
    #[inline(always)]
    pub fn compute_weights(&mut self, index: usize, softmaxes: &mut Softmaxes) {
        self.load_chunk(index);
        self.compute_latent_scores();
        for (tile, steps) in self.block.list_tiles() {
            let mut score_rows = tile.clone();
            if self.latent.is_none() {
                score_rows = 0..tile.len();
                self.compute_tile_scores(tile.len(), steps);
            }
            self.convert_scores(tile, score_rows, softmaxes);
        }
    }

    #[inline(always)]
    fn load_chunk(&mut self, index: usize) {
        let (simd, shape, query_count) = (self.simd, self.stream.kv.shape, self.block.queries.len());
        (self.first_position, self.page_count) = (index * CHUNK_POSITIONS, self.stream.count_pages(index));
        if self.latent.is_some() {
            return;
        }
        let page_codes = PAGE_POSITIONS * (shape.key_width + shape.value_width);
        let step_count = self.page_count * count_product_steps::<S>(query_count, page_codes) + query_count;
        self.lookahead.start_chunk(self.stream, index, step_count);
        for (slot, page) in self.stream.list_pages(index).enumerate() {
            self.pages[slot] = page;
            for section in 0..SCALE_SECTION_COUNT {
                load_scales(simd, page, section, &mut self.scales[section][slot]);
            }
            clamp_scales(simd, self.scales, slot);
        }
    }

    #[inline(always)]
    fn compute_tile_scores(&mut self, query_count: usize, steps: &[TileStep]) {
        let panels = self.pages.map(|page| page.get(SCALE_BYTES..).unwrap_or_default());
        let operands =
            KeyOperands { steps, run_length: steps.len(), first_slot: 0, panels: &panels[..self.page_count] };
        let (key_scales, maximums) = (&self.scales[KEY_SCALES], &mut *self.maximums);
        maximums.fill(self.simd.splat_floats(f32::NEG_INFINITY));
        let mut writer = ScoreWriter::<S> { key_scales, rotary_factors: None, scores: self.scores, maximums };
        compute_products(self.simd, query_count, &operands, &mut writer, &mut self.lookahead);
    }

    /// The scores of the whole block, if the keys are latent.
    #[inline(always)]
    fn compute_latent_scores(&mut self) {
        let Some(latent) = &mut self.latent else { return };
        let (simd, latent_width) = (self.simd, self.stream.kv.shape.value_width);
        self.maximums.fill(simd.splat_floats(f32::NEG_INFINITY));
        let (rotary_maximums, mut rotary_factors) = (&mut [simd.splat_floats(0.0); TILE_QUERIES], [0.0; TILE_QUERIES]);
        for first_slot in 0..self.page_count {
            let page = self.first_position / PAGE_POSITIONS + first_slot;
            let keys = latent.transpose_keys(simd, page, self.scales, (&mut self.lookahead, self.block.queries.len()));
            clamp_scales(simd, self.scales, first_slot);
            let (latent_keys, rotary_keys) = keys.split_at(CODE_BYTES * PAGE_POSITIONS * latent_width);
            for (tile, steps) in self.block.list_tiles() {
                let (latent_steps, rotary_steps) = steps.split_at(latent_width / STEP_CODES);
                for (factor, query) in rotary_factors.iter_mut().zip(&self.block.queries[tile.clone()]) {
                    *factor = query.scales[1] / query.scales[0];
                }
                for (steps, keys, section, rotary_factors, maximums) in [
                    (rotary_steps, rotary_keys, ROTARY_SCALES, None, &mut rotary_maximums[..]),
                    (
                        latent_steps,
                        latent_keys,
                        KEY_SCALES,
                        (!rotary_steps.is_empty()).then_some(&rotary_factors[..]),
                        &mut self.maximums[tile.clone()],
                    ),
                ] {
                    if steps.is_empty() {
                        continue;
                    }
                    let (key_scales, scores) = (&self.scales[section], &mut self.scores[tile.clone()]);
                    let mut writer = ScoreWriter::<S> { key_scales, rotary_factors, scores, maximums };
                    let operands = KeyOperands { steps, run_length: RECORD_STEPS, first_slot, panels: &[keys] };
                    compute_products(simd, tile.len(), &operands, &mut writer, &mut self.lookahead);
                }
            }
        }
    }

    /// Converts `score_rows` to the weights of the queries of `tile`.
    #[inline(always)]
    fn convert_scores(&mut self, tile: Range<usize>, score_rows: Range<usize>, softmaxes: &mut Softmaxes) {
        let (simd, page_count, queries) = (self.simd, self.page_count, &self.block.queries[tile.clone()]);
        let (products, maximums) = (&mut self.scores[score_rows.clone()], &mut self.maximums[score_rows]);
        let count_expired = |query: &Query| {
            self.stream.kv.get_window_start(query.position_count - 1).saturating_sub(self.first_position)
        };
        if queries[0].position_count < self.first_position + page_count * PAGE_POSITIONS
            || count_expired(&queries[queries.len() - 1]) > 0
        {
            for ((scores, maximum), query) in products.iter_mut().zip(&mut *maximums).zip(queries) {
                scores.as_flattened_mut()[..count_expired(query)].fill(f32::NEG_INFINITY);
                let visible_count = CHUNK_POSITIONS.min(query.position_count - self.first_position);
                *maximum = mask_scores(simd, &mut scores[..page_count], visible_count);
            }
        }
        let query_scales = &mut [0.0; TILE_QUERIES];
        query_scales.iter_mut().zip(queries).for_each(|(scale, query)| *scale = query.scales[0]);
        let value_scales = &self.scales[self.stream.kv.shape.get_value_scale_section()];
        let scores = TileScores::<S> { products, page_count, maximums, query_scales, value_scales };
        let (results, codes) = ((softmaxes, tile.start / TILE_QUERIES), cast_slice_mut(&mut self.weights[tile]));
        simd.call_compiled(
            #[inline(always)]
            || scores.compute_weights(simd, codes, results, &mut self.lookahead),
        );
    }

    /// Writes the weighted sums of values of all queries.
    #[inline(always)]
    pub fn sum_values(&mut self, mut writer: SumWriter) {
        let shape = self.stream.kv.shape;
        for first_column in (0..shape.value_width).step_by(PANEL_WIDTH) {
            let column_count = PANEL_WIDTH.min(shape.value_width - first_column);
            let mut panels = self.pages;
            let panels = &mut panels[..self.page_count];
            match &mut self.latent {
                Some(latent) => latent.interleave_values(self.simd, first_column..first_column + column_count, panels),
                None => panels.iter_mut().for_each(|page| *page = &page[shape.get_value_offset(first_column)..]),
            }
            let operands = ValueOperands { weights: self.weights, panels, column_count };
            compute_products(self.simd, self.block.queries.len(), &operands, &mut writer, &mut self.lookahead);
            writer.origin += PANEL_WIDTH;
        }
    }
}
