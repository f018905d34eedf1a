//! Attention of a block of queries over one chunk of positions.
//!
//! The pages are read as a sequence of panels: the keys of each page for each tile of queries, then the values. Many
//! queries use a panel while it is in the first-level cache, and meanwhile the [`Lookahead`] prefetches a later one.

use std::ops::Range;

use bytemuck::cast_slice_mut;

use super::lookahead::{Lookahead, PageStream};
use super::operands::{KeyOperands, ValueOperands};
use super::page::{
    KEY_OFFSET, KEY_SCALES, PANEL_BYTES, PANEL_WIDTH, Page, Panel, ROTARY_SCALES, SCALE_BYTES, SCALE_SECTION_COUNT,
    transpose_keys,
};
use super::products::{STEP_CODES, compute_products, count_product_steps};
use super::quantization::MIN_SCALE;
use super::queries::QueryBlock;
use super::results::{ScoreWriter, SumWriter};
use super::scratch::Scratch;
use super::softmax::{ChunkValues, Softmaxes, TileScores, TileValues, mask_scores};
use super::{CHUNK_PAGES, CHUNK_POSITIONS, KvShape, PAGE_POSITIONS, TILE_QUERIES};
use crate::math::Maximum;
use crate::simd::Simd;

/// The largest product of a coarse query's scale, a key's scale and the root of their width, with which a score's
/// standard error is about 0.08. Larger queries and keys, as in models with key biases, use the precise codes.
const MAX_COARSE_STEP: f32 = 0.007;

/// The codes and the residuals of one value panel.
type PanelBuffer = [[u8; PANEL_BYTES]; 2];

/// One chunk of a sequence, and the weights of a block over it.
pub struct Chunk<'a> {
    stream: &'a PageStream<'a>,
    lookahead: &'a mut Lookahead,
    block: QueryBlock<'a>,
    first_position: usize,
    /// The block sees the first `page_count`.
    pages: [Page<'a>; CHUNK_PAGES],
    page_count: usize,
    is_distant: bool,
    /// A query with a larger `coarse_scale` uses the precise keys.
    max_coarse_scale: f32,
    /// By section.
    scales: &'a mut [ChunkValues],
    /// For each query of a tile its scores, then its weights.
    scores: &'a mut [ChunkValues],
    /// The fields of [`ValueOperands`].
    weights: &'a mut [u64],
    offsets: &'a mut [TileValues],
    /// The current value panel of each page of latent keys.
    transposed: &'a mut [PanelBuffer],
}

impl<'a> Chunk<'a> {
    pub fn count_scratch_bytes(shape: KvShape, query_count: usize) -> usize {
        (SCALE_SECTION_COUNT + TILE_QUERIES) * size_of::<ChunkValues>()
            + query_count * (CHUNK_POSITIONS * size_of::<i16>() + size_of::<f32>())
            + usize::from(shape.is_latent) * CHUNK_PAGES * size_of::<PanelBuffer>()
    }

    #[inline(always)]
    pub fn new(
        stream: &'a PageStream,
        lookahead: &'a mut Lookahead,
        block: QueryBlock<'a>,
        mut scratch: Scratch<'a>,
    ) -> Self {
        let query_count = block.queries.len();
        Chunk {
            stream,
            lookahead,
            block,
            first_position: 0,
            pages: Default::default(),
            page_count: 0,
            is_distant: false,
            max_coarse_scale: 0.0,
            scales: scratch.take_slice(SCALE_SECTION_COUNT),
            scores: scratch.take_slice(query_count.min(TILE_QUERIES)),
            weights: cast_slice_mut(scratch.take_slice::<i16>(query_count * CHUNK_POSITIONS)),
            offsets: scratch.take_slice(query_count.div_ceil(TILE_QUERIES)),
            transposed: scratch.take_slice(usize::from(stream.kv.shape.is_latent) * CHUNK_PAGES),
        }
    }

    /// Moves to chunk `index`, and computes the weights of all queries.
    #[inline(always)]
    pub fn compute_weights<S: Simd>(&mut self, simd: S, index: usize, softmaxes: &mut Softmaxes) {
        self.load_scales(simd, index);
        for start in (0..self.block.queries.len()).step_by(TILE_QUERIES) {
            let tile = start..self.block.queries.len().min(start + TILE_QUERIES);
            let mut maximums = [simd.splat_floats(f32::NEG_INFINITY); TILE_QUERIES];
            let query_scales = &self.compute_scores(simd, tile.clone(), &mut maximums);
            let (products, value_scales) =
                (&mut self.scores[..tile.len()], &self.scales[self.stream.kv.shape.get_value_scale_section()]);
            let scores =
                TileScores { products, page_count: self.page_count, maximums: &maximums, query_scales, value_scales };
            let results = (&mut *softmaxes, start / TILE_QUERIES);
            if self.is_distant {
                let codes = &mut cast_slice_mut(self.weights)[tile];
                simd.call_compiled(
                    #[inline(always)]
                    || scores.compute_coarse_weights(simd, codes, results, self.lookahead),
                );
            } else {
                let codes = &mut cast_slice_mut(self.weights)[tile];
                self.offsets[start / TILE_QUERIES] = simd.call_compiled(
                    #[inline(always)]
                    || scores.compute_precise_weights(simd, codes, results, self.lookahead),
                );
            }
        }
    }

    #[inline(always)]
    fn load_scales<S: Simd>(&mut self, simd: S, index: usize) {
        let (shape, query_count) = (self.stream.kv.shape, self.block.queries.len());
        (self.first_position, self.is_distant) = (index * CHUNK_POSITIONS, self.stream.distant_chunks.contains(&index));
        self.page_count = self.stream.list_pages(index).len();
        let page_codes = PAGE_POSITIONS * (shape.key_width + shape.value_width);
        let step_count =
            self.page_count * count_product_steps::<S>(query_count, page_codes, !self.is_distant) + query_count;
        self.lookahead.start_chunk(self.stream, index, step_count);
        for (slot, page) in self.stream.list_pages(index).enumerate() {
            self.pages[slot] = page;
            let sections = page.main[..SCALE_BYTES].chunks_exact(2 * PAGE_POSITIONS);
            for (section, scales) in sections.zip(&mut self.scales[..SCALE_SECTION_COUNT]) {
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
        self.max_coarse_scale = if self.is_distant {
            let key_scale = Maximum::reduce_slice(simd, self.scales[KEY_SCALES].as_flattened(), |scales| scales);
            MAX_COARSE_STEP / (key_scale * (shape.key_width as f32).sqrt())
        } else {
            f32::NEG_INFINITY
        };
    }

    /// Computes the fields of [`TileScores`], and returns its `query_scales`.
    #[inline(always)]
    fn compute_scores<S: Simd>(&mut self, simd: S, tile: Range<usize>, maximums: &mut [S::Floats]) -> TileValues {
        let (shape, queries) = (self.stream.kv.shape, &self.block.queries[tile.clone()]);
        let (precise_count, step_count) = (shape.key_width / STEP_CODES, shape.get_coarse_width() / STEP_CODES);
        let (mut coarse_mask, [mut query_scales, mut rotary_factors]) = (0, [[0.0; TILE_QUERIES]; 2]);
        for (row, query) in queries.iter().enumerate().rev() {
            // This depends on the query and the chunk alone, and so on no other query of the tile.
            let is_coarse = query.coarse_scale <= self.max_coarse_scale;
            coarse_mask = 2 * coarse_mask + u32::from(is_coarse);
            query_scales[row] = if is_coarse { query.coarse_scale } else { query.precise_scales[0] };
            if shape.is_latent {
                rotary_factors[row] = query.precise_scales[1] / query_scales[row];
            }
        }
        let (steps, mut panels) = (
            &self.block.precise_steps[tile.start / TILE_QUERIES * precise_count..][..precise_count],
            [Panel::default(); CHUNK_PAGES],
        );
        let (steps, rotary_steps) = steps.split_at(step_count);
        let (pages, panels) = (&self.pages[..self.page_count], &mut panels[..self.page_count]);
        let select_panels = |panels: &mut [Panel<'a>], first_dimension| {
            panels.iter_mut().zip(pages).for_each(|(panel, page)| *panel = shape.get_key_panel(page, first_dimension));
        };
        let key_scales = &self.scales[ROTARY_SCALES];
        let mut writer = ScoreWriter::<S> { key_scales, rotary_factors: None, scores: self.scores, maximums };
        if shape.is_latent {
            select_panels(panels, shape.get_coarse_width());
            let operands = KeyOperands { queries, steps: rotary_steps, part: 1, panels };
            compute_products(simd, 0..tile.len(), &operands, &mut writer, self.lookahead);
            writer.maximums.fill(simd.splat_floats(f32::NEG_INFINITY));
            writer.rotary_factors = Some(&rotary_factors);
        }
        writer.key_scales = &self.scales[KEY_SCALES];
        select_panels(panels, 0);
        for rows in list_bit_runs(coarse_mask ^ ((1 << tile.len()) - 1)) {
            let operands = KeyOperands { queries, steps, part: 0, panels };
            compute_products(simd, rows, &operands, &mut writer, self.lookahead);
        }
        for rows in list_bit_runs(coarse_mask) {
            let steps = &self.block.coarse_steps[tile.start / TILE_QUERIES * step_count..][..step_count];
            let operands = KeyOperands { queries, steps, part: 0, panels };
            compute_products(simd, rows, &operands, &mut writer, self.lookahead);
        }
        if queries[0].position_count < self.first_position + self.page_count * PAGE_POSITIONS {
            for ((scores, maximum), query) in self.scores.iter_mut().zip(maximums).zip(queries) {
                *maximum =
                    mask_scores(simd, &mut scores[..self.page_count], query.position_count - self.first_position);
            }
        }
        query_scales
    }

    /// Writes the weighted sums of values of all queries.
    #[inline(always)]
    pub fn sum_values<S: Simd>(&mut self, simd: S, mut writer: SumWriter) {
        let (shape, rows) = (self.stream.kv.shape, 0..self.block.queries.len());
        for first_column in (0..shape.value_width).step_by(PANEL_WIDTH) {
            let column_count = PANEL_WIDTH.min(shape.value_width - first_column);
            let (mut panels, mut buffers) = ([Panel::default(); CHUNK_PAGES], self.transposed.iter_mut());
            for (panel, page) in panels.iter_mut().zip(&self.pages[..self.page_count]) {
                *panel = match buffers.next() {
                    None => shape.get_value_panel(page, first_column),
                    Some([codes, residuals]) => {
                        let (keys, byte_count) =
                            (shape.get_key_panel(page, first_column), PAGE_POSITIONS * column_count);
                        transpose_keys(simd, keys.codes, KEY_OFFSET, &mut codes[..byte_count]);
                        if !self.is_distant {
                            transpose_keys(simd, keys.residuals, 0, &mut residuals[..byte_count]);
                        }
                        Panel { codes, residuals }
                    }
                };
            }
            let (weights, offsets, panels) = (&*self.weights, self.offsets.as_flattened(), &panels[..self.page_count]);
            if self.is_distant {
                let operands = ValueOperands::<false> { weights, offsets, panels, column_count };
                compute_products(simd, rows.clone(), &operands, &mut writer, self.lookahead);
            } else {
                let operands = ValueOperands::<true> { weights, offsets, panels, column_count };
                compute_products(simd, rows.clone(), &operands, &mut writer, self.lookahead);
            }
            writer.origin += PANEL_WIDTH;
        }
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
