//! A block of queries, quantized for both forms of the keys.

use std::f32::consts::LOG2_E;
use std::ops::Range;

use bytemuck::{Pod, Zeroable, cast};

use super::lookahead::Lookahead;
use super::page::{KEY_OFFSET, RESIDUAL_OFFSET, RESIDUAL_STEPS};
use super::products::{STEP_CODES, STEP_LINES};
use super::quantization::{choose_coarse_query_scale, choose_precise_query_scale, get_mixing_gain, mix_dimensions};
use super::scratch::Scratch;
use super::{AttentionQueries, KvShape, TILE_QUERIES};
use crate::math::{Sum, round_products};
use crate::simd::{ROUNDING_BIAS, Simd, write_prefix};

/// A scale converts the product of the query's codes with a key to a score in units of `ln 2`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Query {
    pub position_count: usize,
    /// By part of the key.
    pub precise_scales: [f32; 2],
    pub coarse_scale: f32,
    /// What `RESIDUAL_OFFSET` adds to a product.
    pub precise_offsets: [f32; 2],
    pub coarse_code_sum: i32,
}

/// The 8-bit codes of `STEP_CODES` dimensions.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct CoarseStep {
    pub words: [u32; STEP_LINES],
    /// The `start` of `Simd::add_narrow_products`, which cancels `KEY_OFFSET`.
    pub narrow_start: u32,
}

/// The 16-bit codes of `STEP_CODES` dimensions or positions.
pub type PreciseStep = [u64; STEP_LINES];

/// Queries are in order of position. The codes are ordered by tile, step and query.
pub struct QueryBlock<'a> {
    pub queries: &'a [Query],
    pub precise_steps: &'a [[PreciseStep; TILE_QUERIES]],
    pub coarse_steps: &'a [[CoarseStep; TILE_QUERIES]],
}

impl<'a> QueryBlock<'a> {
    pub fn count_scratch_bytes(shape: KvShape, query_count: usize) -> usize {
        let code_bytes =
            shape.key_width * size_of::<PreciseStep>() + shape.get_coarse_width() * size_of::<CoarseStep>();
        query_count * (size_of::<Query>() + code_bytes / STEP_CODES) + TILE_QUERIES * shape.key_width * size_of::<f32>()
    }

    #[inline(always)]
    pub fn quantize_queries<S: Simd>(
        simd: S,
        shape: KvShape,
        source: &AttentionQueries,
        block: Range<usize>,
        needs_coarse_codes: bool,
        scratch: &mut Scratch<'a>,
        lookahead: &mut Lookahead,
    ) -> Self {
        let coarse_count = if needs_coarse_codes { shape.get_coarse_width() / STEP_CODES } else { 0 };
        let queries = scratch.take_slice::<Query>(block.len());
        let (tile_count, precise_count) = (block.len().div_ceil(TILE_QUERIES), shape.key_width / STEP_CODES);
        let precise_steps = scratch.take_slice::<[_; TILE_QUERIES]>(tile_count * precise_count);
        let coarse_steps = scratch.take_slice::<[_; TILE_QUERIES]>(tile_count * coarse_count);
        let buffer = scratch.take_slice::<f32>(block.len().min(TILE_QUERIES) * shape.key_width);
        for (tile, queries) in queries.chunks_mut(TILE_QUERIES).enumerate() {
            for (part, dimensions) in shape.list_key_parts().enumerate() {
                // One loop for each step, so that the CPU overlaps the latencies of several queries.
                let (width, heads) =
                    (dimensions.len(), source.list_heads(block.start + tile * TILE_QUERIES..block.end));
                let mixed = &mut buffer[..queries.len() * width];
                for (index, (query, (row, head))) in queries.iter_mut().zip(heads).enumerate() {
                    let values = &source.values[row * source.row_stride + head * shape.key_width..];
                    mixed[index * width..][..width].copy_from_slice(&values[dimensions.clone()]);
                    query.position_count = source.first_position + row + 1;
                }
                mix_dimensions(simd, mixed, width);
                for (index, query) in queries.iter_mut().enumerate() {
                    lookahead.prefetch_step();
                    let values = &mixed[index * width..][..width];
                    query.precise_scales[part] = choose_precise_query_scale(values);
                    if part == 0 && needs_coarse_codes {
                        query.coarse_scale = choose_coarse_query_scale(values);
                    }
                }
                let score_factor = source.scale * LOG2_E / get_mixing_gain(width) as f32;
                for (index, query) in (0..TILE_QUERIES).zip(&mut *queries) {
                    lookahead.prefetch_step();
                    let values = &mixed[index * width..][..width];
                    let steps = &mut precise_steps[tile * precise_count + dimensions.start / STEP_CODES..];
                    let code_sum = quantize_steps(simd, values, query.precise_scales[part], steps, index);
                    query.precise_offsets[part] = code_sum * f32::from(RESIDUAL_OFFSET);
                    query.precise_scales[part] *= score_factor / RESIDUAL_STEPS;
                    if part == 0 && needs_coarse_codes {
                        let steps = &mut coarse_steps[tile * coarse_count..];
                        query.coarse_code_sum = quantize_steps(simd, values, query.coarse_scale, steps, index) as i32;
                        query.coarse_scale *= score_factor;
                    }
                }
            }
        }
        QueryBlock { queries, precise_steps, coarse_steps }
    }
}

/// Writes the codes of `values` to element `index` of each of `steps`, and returns their sum.
#[inline(always)]
fn quantize_steps<S: Simd, T: Step>(
    simd: S,
    values: &[f32],
    scale: f32,
    steps: &mut [[T; TILE_QUERIES]],
    index: usize,
) -> f32 {
    let (factor, mut code_sums) = (simd.splat_floats(1.0 / scale), simd.splat_floats(0.0));
    for (step, values) in steps.iter_mut().zip(values.as_chunks::<STEP_CODES>().0) {
        let mut words = [0; STEP_CODES];
        for vector in 0..STEP_CODES / S::LANES {
            let codes = round_products(simd, simd.load_floats(&values[vector * S::LANES..]), factor);
            // Sums of integers below 2^24 are exact in any order.
            code_sums = simd.add_floats(code_sums, simd.subtract_floats(cast(codes), simd.splat_floats(ROUNDING_BIAS)));
            write_prefix(codes, &mut words[vector * S::LANES..]);
        }
        step[index] = T::pack_codes::<S>(words);
    }
    Sum::reduce_vector(simd, code_sums)
}

trait Step {
    /// Takes each code from the low 16 bits of a word.
    fn pack_codes<S: Simd>(codes: [u32; STEP_CODES]) -> Self;
}

impl Step for PreciseStep {
    #[inline(always)]
    fn pack_codes<S: Simd>(codes: [u32; STEP_CODES]) -> Self {
        cast(codes.map(|code| code as i16))
    }
}

impl Step for CoarseStep {
    #[inline(always)]
    fn pack_codes<S: Simd>(codes: [u32; STEP_CODES]) -> Self {
        let mut sums = [0i16; 2];
        for index in 0..if S::HAS_NARROW_PRODUCTS { STEP_CODES } else { 0 } {
            sums[index / 2 % 2] += codes[index] as i16;
        }
        let narrow_start = cast(sums.map(|sum| sum.wrapping_mul(-i16::from(KEY_OFFSET))));
        CoarseStep { words: cast(codes.map(|code| code as u8)), narrow_start }
    }
}
