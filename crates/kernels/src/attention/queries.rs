//! A block of queries, quantized for both forms of the keys.

use std::f32::consts::LOG2_E;
use std::mem::MaybeUninit;
use std::ops::Range;

use super::page::{KEY_RESIDUAL_BITS, WIDE_KEY_OFFSET};
use super::quantization::{
    MAX_BYTE_CODE, choose_byte_scale, choose_norm_scale, get_mixing_gain, mix_dimensions, quantize_bytes,
    quantize_pairs,
};
use super::{AttentionQueries, BLOCK_QUERIES, KvShape};
use crate::simd::Simd;
use crate::tiling::zero_prefix;

/// The words that the codes of a block may take on the stack.
pub const BLOCK_QUERY_WORDS: usize = 20 * 1024;

/// A scale converts the product of the query's codes with a key to a score in units of `ln 2`.
#[derive(Clone, Copy, bytemuck::Zeroable)]
pub struct Query {
    pub position_count: usize,
    /// By part of the key.
    pub precise_scales: [f32; 2],
    pub coarse_scale: f32,
    /// What the offset of the widened keys adds to a product.
    pub precise_offsets: [i32; 2],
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
        [self.key_width / 2, self.get_coarse_width() / 4]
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
        let mut buffer = [MaybeUninit::uninit(); _];
        let convert_scale = |scale: f32, width| scale * source.scale * LOG2_E / get_mixing_gain(width) as f32;
        for (index, (query, (row, head))) in queries.iter_mut().zip(source.list_heads(block)).enumerate() {
            let values = &source.values[row * source.row_stride + head * shape.key_width..][..shape.key_width];
            query.position_count = source.first_position + row + 1;
            for (part, dimensions) in shape.list_key_parts().enumerate() {
                let pairs = &mut precise_codes[index * precise_words + dimensions.start / 2..];
                let mixed = mix_dimensions(simd, &values[dimensions], &mut buffer);
                let scale = choose_norm_scale(simd, mixed);
                query.precise_scales[part] = convert_scale(scale, mixed.len()) / (1 << KEY_RESIDUAL_BITS) as f32;
                query.precise_offsets[part] = quantize_pairs(simd, mixed, scale, pairs).wrapping_mul(WIDE_KEY_OFFSET);
                if part == 0 && needs_coarse_codes {
                    let (scale, code_sum) =
                        quantize_coarsely(simd, mixed, &mut coarse_codes[index * coarse_words..][..coarse_words]);
                    (query.coarse_scale, query.negated_sum) = (convert_scale(scale, mixed.len()), -code_sum);
                }
            }
        }
        QueryBlock { queries, precise_codes, coarse_codes }
    }
}

/// Returns the scale and the sum of the codes. As in an `InputBlock`, the scale also bounds adjacent pairs.
#[inline(always)]
fn quantize_coarsely<S: Simd>(simd: S, mixed: &[f32], quads: &mut [u32]) -> (f32, i32) {
    let pair_bits =
        mixed.as_chunks().0.iter().fold(0, |bits, [first, second]| (first + second).abs().to_bits().max(bits));
    let scale = choose_byte_scale(mixed).max(f32::from_bits(pair_bits) / MAX_BYTE_CODE as f32);
    quantize_bytes(simd, mixed, scale, quads);
    let sum: i32 = bytemuck::cast_slice::<u32, i8>(quads).iter().map(|&code| i32::from(code)).sum();
    (scale, sum)
}
