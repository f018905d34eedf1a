//! Converts keys, values and queries to integer codes. Every width is a multiple of `MAX_LANES`.

use std::mem::MaybeUninit;

use super::MAX_HEAD_WIDTH;
use super::page::KEY_RESIDUAL_BITS;
use crate::math::{find_largest_magnitude, round_product, round_products, sum_squares};
use crate::simd::{MAX_LANES, Simd};
use crate::tiling::zero_prefix;

pub const MAX_BYTE_CODE: i32 = 127;

/// Keeps the reciprocal of a scale finite, and products of scales normal.
pub const MIN_SCALE: f32 = 1e-15;

/// The scale of a query's 16-bit codes. It bounds their Euclidean norm, so that a product with any key fits 31 bits.
#[inline(always)]
pub fn choose_norm_scale<S: Simd>(simd: S, values: &[f32]) -> f32 {
    let max_key_norm = (128 << KEY_RESIDUAL_BITS) as f32 * (values.len() as f32).sqrt();
    let code_norm = 0.99 * (i32::MAX as f32 / max_key_norm).min(i16::MAX.into());
    round_scale_up(sum_squares(simd, values).sqrt() / code_norm)
}

/// The scale of 8-bit codes.
#[inline(always)]
pub fn choose_byte_scale(values: &[f32]) -> f32 {
    round_scale_up(find_largest_magnitude(values) / MAX_BYTE_CODE as f32)
}

/// The smallest BF16 value that is at least `scale` and `MIN_SCALE`.
#[inline(always)]
fn round_scale_up(scale: f32) -> f32 {
    f32::from_bits((scale.max(MIN_SCALE).to_bits() + 0xFFFF) & 0xFFFF_0000)
}

/// Pairs the codes as `widen_keys` does, and returns their sum.
#[inline(always)]
pub fn quantize_pairs<S: Simd>(simd: S, values: &[f32], scale: f32, pairs: &mut [u32]) -> i32 {
    let mut buffer = [MaybeUninit::<u64>::uninit(); MAX_HEAD_WIDTH / 4];
    let quads = zero_prefix(&mut buffer, values.len() / 4);
    quantize_values(simd, values, scale, bytemuck::cast_slice_mut(quads), |word| word as u16);
    let (first_half, second_half) = pairs.split_at_mut(quads.len());
    for (&quad, (first, second)) in quads.iter().zip(first_half.iter_mut().zip(second_half)) {
        let (low, high) = (quad as u32, (quad >> 32) as u32);
        (*first, *second) = (low & 0xFFFF | high << 16, low >> 16 | high & 0xFFFF_0000);
    }
    bytemuck::cast_slice::<u64, i16>(quads).iter().map(|&code| i32::from(code)).sum()
}

/// Returns the rounded 8-bit codes plus `code_offset`, and residuals that count from half a step below each code.
#[inline(always)]
pub fn quantize_with_residuals<'a>(
    values: &[f32],
    scale: f32,
    residual_bits: usize,
    code_offset: u32,
    buffer: &'a mut [MaybeUninit<u8>],
) -> (&'a [u8], &'a [u8]) {
    let (codes, residuals) = zero_prefix(buffer, 2 * values.len()).split_at_mut(values.len());
    let step = 1 << residual_bits;
    let factor = step as f32 / scale;
    for (&value, (code, residual)) in values.iter().zip(codes.iter_mut().zip(residuals.iter_mut())) {
        let wide_code = round_product(value, factor).wrapping_add(code_offset * step + step / 2);
        (*code, *residual) = ((wide_code >> residual_bits) as u8, (wide_code % step) as u8);
    }
    (codes, residuals)
}

#[inline(always)]
pub fn quantize_bytes<S: Simd>(simd: S, values: &[f32], scale: f32, quads: &mut [u32]) {
    quantize_values(simd, values, scale, bytemuck::cast_slice_mut(quads), |word| word as u8);
}

#[inline(always)]
fn quantize_values<S: Simd, T>(simd: S, values: &[f32], scale: f32, codes: &mut [T], truncate: impl Fn(u32) -> T) {
    let factor = simd.splat_floats(1.0 / scale);
    for (codes, values) in codes.chunks_exact_mut(S::LANES).zip(values.chunks_exact(S::LANES)) {
        let words = [round_products(simd, simd.load_floats(values), factor)];
        for (code, &word) in codes.iter_mut().zip(bytemuck::cast_slice::<_, u32>(&words)) {
            *code = truncate(word);
        }
    }
}

/// The factor by which `mix_dimensions` multiplies the dot product of two vectors of `width`.
#[inline(always)]
pub fn get_mixing_gain(width: usize) -> usize {
    1 << width.trailing_zeros()
}

/// A Hadamard transform of blocks of `get_mixing_gain` values. It spreads an outlier over its block, so that one scale
/// suits all dimensions.
#[inline(always)]
pub fn mix_dimensions<'a, S: Simd>(
    simd: S,
    values: &[f32],
    buffer: &'a mut [MaybeUninit<f32>; MAX_HEAD_WIDTH],
) -> &'a [f32] {
    let mixed = buffer[..values.len()].write_copy_of_slice(values);
    for lanes in mixed.chunks_exact_mut(S::LANES) {
        let mut vector = simd.load_floats(lanes);
        for level in 0..S::LANES.ilog2() {
            let signs: [f32; MAX_LANES] = std::array::from_fn(|lane| if lane >> level & 1 == 0 { 1.0 } else { -1.0 });
            vector = simd.multiply_add(vector, simd.load_floats(&signs), simd.swap_lanes(vector, 1 << level));
        }
        simd.store_floats(vector, lanes);
    }
    for level in S::LANES.ilog2()..get_mixing_gain(values.len()).ilog2() {
        for block in mixed.chunks_exact_mut(2 << level) {
            let (low, high) = block.split_at_mut(1 << level);
            for (low, high) in low.chunks_exact_mut(S::LANES).zip(high.chunks_exact_mut(S::LANES)) {
                let (first, second) = (simd.load_floats(low), simd.load_floats(high));
                simd.store_floats(simd.add_floats(first, second), low);
                simd.store_floats(simd.subtract_floats(first, second), high);
            }
        }
    }
    mixed
}
