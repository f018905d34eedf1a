//! A block of queries, quantized for both forms of the keys.

use std::f32::consts::LOG2_E;
use std::mem::MaybeUninit;
use std::ops::Range;

use super::quantization::{
    MAX_BYTE_CODE, choose_byte_scale, choose_norm_scale, get_mixing_gain, mix_dimensions, quantize_bytes,
    quantize_pairs,
};
use super::{AttentionQueries, BLOCK_QUERIES, KvShape};
use crate::simd::Simd;
use crate::tiling::zero_prefix;

/// The words that the codes of a block may take on the stack.
pub const BLOCK_QUERY_WORDS: usize = 12 * 1024;

/// A scale converts the product of the query's codes with a key to a score in units of `ln 2`.
#[derive(Clone, Copy, bytemuck::Zeroable)]
pub struct Query {
    pub position_count: usize,
    pub precise_scale: f32,
    pub coarse_scale: f32,
    /// Minus the sum of the coarse codes, which removes the offset of the keys' codes.
    pub negated_sum: i32,
}

pub struct QueryBuffers {
    words: [MaybeUninit<u32>; BLOCK_QUERY_WORDS],
    queries: [MaybeUninit<Query>; BLOCK_QUERIES],
}

/// In order of position.
pub struct QueryBlock<'a> {
    pub queries: &'a [Query],
    pub precise_codes: &'a [u32],
    pub coarse_codes: &'a [u32],
}

impl KvShape {
    /// The words of one query's precise and coarse codes.
    #[inline(always)]
    pub(super) fn count_query_words(&self) -> [usize; 2] {
        [self.get_precise_dimensions().len() / 2, self.get_coarse_width() / 4]
    }
}

impl QueryBuffers {
    #[inline(always)]
    pub fn new() -> Self {
        QueryBuffers { words: [MaybeUninit::uninit(); _], queries: [MaybeUninit::uninit(); _] }
    }

    #[inline(always)]
    pub fn quantize_block<S: Simd>(
        &mut self,
        simd: S,
        shape: KvShape,
        source: &AttentionQueries,
        block: Range<usize>,
        needs_coarse_codes: bool,
    ) -> QueryBlock<'_> {
        let [precise_words, coarse_words] = shape.count_query_words();
        let queries = zero_prefix(&mut self.queries, block.len());
        let (precise_codes, coarse_codes) = zero_prefix(&mut self.words, block.len() * (precise_words + coarse_words))
            .split_at_mut(block.len() * precise_words);
        let get_values = |(row, head): (usize, usize)| {
            &source.values[row * source.row_stride + head * shape.key_width..][..shape.key_width]
        };
        // Two loops, so that the CPU overlaps the square roots and divisions of different queries.
        for (query, (row, head)) in queries.iter_mut().zip(source.list_heads(block.clone())) {
            let values: &[f32] = get_values((row, head));
            query.precise_scale = choose_norm_scale(simd, &values[shape.get_precise_dimensions()]);
            query.position_count = source.first_position + row + 1;
        }
        for (index, (query, head)) in queries.iter_mut().zip(source.list_heads(block)).enumerate() {
            let (values, pairs) = (get_values(head), &mut precise_codes[index * precise_words..]);
            quantize_pairs(simd, &values[shape.get_precise_dimensions()], query.precise_scale, pairs);
            query.precise_scale *= source.scale * LOG2_E;
            if needs_coarse_codes {
                let quads = &mut coarse_codes[index * coarse_words..][..coarse_words];
                (query.coarse_scale, query.negated_sum) =
                    quantize_coarsely(simd, &values[..shape.get_coarse_width()], quads);
                query.coarse_scale *= source.scale * LOG2_E;
            }
        }
        QueryBlock { queries, precise_codes, coarse_codes }
    }
}

/// Returns the scale and the negated sum of the codes. As in an `InputBlock`, the scale also bounds adjacent pairs.
#[inline(always)]
fn quantize_coarsely<S: Simd>(simd: S, values: &[f32], quads: &mut [u32]) -> (f32, i32) {
    let mut buffer = [MaybeUninit::uninit(); _];
    let mixed = mix_dimensions(simd, values, &mut buffer);
    let pair_bits =
        mixed.as_chunks().0.iter().fold(0, |bits, [first, second]| (first + second).abs().to_bits().max(bits));
    let scale = choose_byte_scale(mixed).max(f32::from_bits(pair_bits) / MAX_BYTE_CODE as f32);
    quantize_bytes(simd, mixed, scale, quads);
    let sum: i32 = bytemuck::cast_slice::<u32, i8>(quads).iter().map(|&code| i32::from(code)).sum();
    (scale / get_mixing_gain(values.len()) as f32, -sum)
}
