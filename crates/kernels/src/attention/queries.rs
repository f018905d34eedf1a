//! A block of quantized queries.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, cast};

use super::lookahead::Lookahead;
use super::products::{STEP_CODES, Step};
use super::quantization::choose_query_scale;
use super::scratch::Scratch;
use super::{AttentionQueries, KvShape, TILE_QUERIES};
use crate::math::round_products;
use crate::simd::{MAX_LANES, Simd, write_prefix};

const VECTOR_STEPS: usize = MAX_LANES / STEP_CODES;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Query {
    pub position_count: usize,
    /// For each part of the key, converts the product of the query's codes with that part to a score.
    pub scales: [f32; 2],
}

/// One step of each query of a tile.
pub type TileStep = [Step; TILE_QUERIES];

/// Queries are in order of position. The codes are ordered by tile, step and query.
pub struct QueryBlock<'a> {
    pub queries: &'a [Query],
    steps: &'a [TileStep],
    steps_per_tile: usize,
}

impl<'a> QueryBlock<'a> {
    pub fn count_scratch_bytes(shape: KvShape, query_count: usize) -> usize {
        query_count * (size_of::<Query>() + shape.key_width / STEP_CODES * size_of::<Step>())
    }

    #[inline(always)]
    pub fn quantize_queries<S: Simd>(
        simd: S,
        shape: KvShape,
        source: &AttentionQueries,
        block: Range<usize>,
        scratch: &mut Scratch<'a>,
        lookahead: &mut Lookahead,
    ) -> Self {
        let (queries, steps_per_tile) = (scratch.take_slice::<Query>(block.len()), shape.key_width / STEP_CODES);
        let steps = scratch.take_slice::<TileStep>(block.len().div_ceil(TILE_QUERIES) * steps_per_tile);
        let mut heads = source.list_heads(block);
        for (queries, steps) in queries.chunks_mut(TILE_QUERIES).zip(steps.chunks_exact_mut(steps_per_tile)) {
            let mut vectors = [&[][..]; TILE_QUERIES];
            for ((query, values), (row, head)) in queries.iter_mut().zip(&mut vectors).zip(&mut heads) {
                *values = &source.values[row * source.row_stride + head * shape.key_width..];
                query.position_count = source.first_position + row + 1;
            }
            for (part, dimensions) in shape.list_key_parts().enumerate() {
                // Separate loops, so that the CPU overlaps the latencies of several queries.
                for (query, values) in queries.iter_mut().zip(vectors) {
                    lookahead.prefetch_step();
                    query.scales[part] = choose_query_scale(simd, &values[dimensions.clone()]);
                }
                for (index, query) in (0..TILE_QUERIES).zip(&mut *queries) {
                    lookahead.prefetch_step();
                    let steps = &mut steps[dimensions.start / STEP_CODES..];
                    quantize_steps(simd, &vectors[index][dimensions.clone()], query.scales[part], steps, index);
                    query.scales[part] *= source.scale;
                }
            }
        }
        QueryBlock { queries, steps, steps_per_tile }
    }

    /// The queries of each tile, and its codes.
    #[inline(always)]
    pub fn list_tiles(&self) -> impl Iterator<Item = (Range<usize>, &'a [TileStep])> + use<'a> {
        let query_count = self.queries.len();
        let tiles = self.steps.chunks_exact(self.steps_per_tile).enumerate();
        tiles.map(move |(index, steps)| (index * TILE_QUERIES..query_count.min((index + 1) * TILE_QUERIES), steps))
    }
}

/// Writes the codes of `values` to element `index` of each of `steps`.
#[inline(always)]
fn quantize_steps<S: Simd>(simd: S, values: &[f32], scale: f32, steps: &mut [TileStep], index: usize) {
    let factor = simd.splat_floats(1.0 / scale);
    for (steps, values) in steps.as_chunks_mut::<VECTOR_STEPS>().0.iter_mut().zip(values.as_chunks::<MAX_LANES>().0) {
        let mut words = [0u32; MAX_LANES];
        for vector in 0..MAX_LANES / S::LANES {
            let codes = round_products(simd, simd.load_floats(&values[vector * S::LANES..]), factor);
            write_prefix(codes, &mut words[vector * S::LANES..]);
        }
        let codes: [Step; VECTOR_STEPS] = cast(words.map(|word| word as i16));
        for (step, codes) in steps.iter_mut().zip(codes) {
            step[index] = codes;
        }
    }
}
