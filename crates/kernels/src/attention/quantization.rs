//! Converts keys, values and queries to integer codes. Every width is a multiple of `MAX_LANES`.
//!
//! Products are summed separately over two *halves* of the dimensions: the first two of every four, and the others. A
//! *group* is one half of 16 adjacent dimensions. Scales bound the Euclidean norms of both, and so those sums.

use std::mem::MaybeUninit;

use super::page::{RESIDUAL_OFFSET, RESIDUAL_STEPS};
use crate::math::{find_largest_magnitude, round_product};
use crate::simd::{MAX_LANES, Simd};
use crate::tiling::zero_prefix;

pub const MAX_BYTE_CODE: i32 = 127;

/// Keeps the reciprocal of a scale finite, and products of scales normal.
pub const MIN_SCALE: f32 = 1e-15;

/// Rounding adds less than 1.5 to each of these norms of 8-bit codes, and their product then fits an `i16`.
const MAX_KEY_GROUP_NORM: f32 = 193.0;
const MAX_QUERY_GROUP_NORM: f32 = i16::MAX as f32 / (MAX_KEY_GROUP_NORM + 1.5) - 1.5;

/// Bounds the root mean square of the 8-bit codes in a half of a key.
const MAX_KEY_RMS: f32 = 52.0;

/// The largest Euclidean norms of a group and of a half.
#[inline(always)]
fn measure_norms(values: &[f32]) -> (f32, f32) {
    let (mut largest, mut totals) = ([0; 4], [0.0; 4]);
    for [a, b, c, d] in bytemuck::cast_slice::<f32, [[f32; 4]; 4]>(values) {
        let sums: [f32; 4] = std::array::from_fn(|i| (a[i] * a[i] + c[i] * c[i]) + (b[i] * b[i] + d[i] * d[i]));
        for lane in 0..4 {
            let square = sums[lane] + sums[lane ^ 1];
            (largest[lane], totals[lane]) = (square.to_bits().max(largest[lane]), totals[lane] + square);
        }
    }
    (f32::from_bits(largest[0].max(largest[2])).sqrt(), totals[0].max(totals[2]).sqrt())
}

/// The scale of 8-bit codes.
#[inline(always)]
pub fn choose_byte_scale(values: &[f32]) -> f32 {
    round_scale_up(find_largest_magnitude(values) / MAX_BYTE_CODE as f32)
}

#[inline(always)]
pub fn choose_key_scale(values: &[f32]) -> f32 {
    let (group_norm, half_norm) = measure_norms(values);
    let half_scale = half_norm / (MAX_KEY_RMS * (values.len() as f32 / 2.0).sqrt());
    choose_byte_scale(values).max(round_scale_up(half_scale.max(group_norm / MAX_KEY_GROUP_NORM)))
}

/// The scale of a query's 16-bit codes, with which the product of a half with any key fits an `i32`.
#[inline(always)]
pub fn choose_precise_query_scale(values: &[f32]) -> f32 {
    let max_key_norm = (MAX_KEY_RMS + 1.0) * RESIDUAL_STEPS * (values.len() as f32 / 2.0).sqrt();
    let code_norm = 0.99 * (i32::MAX as f32 / max_key_norm).min(i16::MAX.into());
    round_scale_up(measure_norms(values).1 * (1.0 / code_norm))
}

/// The scale of a query's 8-bit codes. It also bounds the sums of adjacent pairs, for `Simd::add_byte_products`.
#[inline(always)]
pub fn choose_coarse_query_scale(values: &[f32]) -> f32 {
    let pair_bits =
        values.as_chunks().0.iter().fold(0, |bits, [first, second]| (first + second).abs().to_bits().max(bits));
    let scale = choose_byte_scale(values).max(f32::from_bits(pair_bits) / MAX_BYTE_CODE as f32);
    scale.max(measure_norms(values).0 / MAX_QUERY_GROUP_NORM)
}

/// The smallest BF16 value that is at least `scale` and `MIN_SCALE`.
#[inline(always)]
fn round_scale_up(scale: f32) -> f32 {
    f32::from_bits((scale.max(MIN_SCALE).to_bits() + 0xFFFF) & 0xFFFF_0000)
}

/// Returns the rounded 8-bit codes plus `code_offset`, and their residuals.
#[inline(always)]
pub fn quantize_with_residuals<'a>(
    values: &[f32],
    scale: f32,
    code_offset: u8,
    buffer: &'a mut [MaybeUninit<u8>],
) -> (&'a [u8], &'a [u8]) {
    let (codes, residuals) = zero_prefix(buffer, 2 * values.len()).split_at_mut(values.len());
    let (factor, offset) = (RESIDUAL_STEPS / scale, u16::from_le_bytes([RESIDUAL_OFFSET, code_offset]));
    for (&value, (code, residual)) in values.iter().zip(codes.iter_mut().zip(residuals.iter_mut())) {
        [*residual, *code] = (round_product(value, factor) as u16).wrapping_add(offset).to_le_bytes();
    }
    (codes, residuals)
}

/// The factor by which `mix_dimensions` multiplies the dot product of two vectors of `width`, and by which two calls
/// multiply a vector.
#[inline(always)]
pub fn get_mixing_gain(width: usize) -> usize {
    1 << width.trailing_zeros()
}

/// A Hadamard transform of blocks of `get_mixing_gain(width)` values. It spreads an outlier over its block, so that one
/// scale suits all dimensions.
#[inline(always)]
pub fn mix_dimensions<S: Simd>(simd: S, values: &mut [f32], width: usize) {
    for lanes in values.chunks_exact_mut(S::LANES) {
        let mut vector = simd.load_floats(lanes);
        for level in 0..S::LANES.ilog2() {
            let signs: [f32; MAX_LANES] = std::array::from_fn(|lane| if lane >> level & 1 == 0 { 1.0 } else { -1.0 });
            vector = simd.multiply_add(vector, simd.load_floats(&signs), simd.swap_lanes(vector, 1 << level));
        }
        simd.store_floats(vector, lanes);
    }
    for level in S::LANES.ilog2()..get_mixing_gain(width).ilog2() {
        let (vector_count, distance) = (values.len() / S::LANES, (1 << level) / S::LANES);
        for pair in 0..vector_count / 2 {
            let low = (pair + (pair & !(distance - 1))) * S::LANES;
            let high = low + distance * S::LANES;
            let (first, second) = (simd.load_floats(&values[low..]), simd.load_floats(&values[high..]));
            simd.store_floats(simd.add_floats(first, second), &mut values[low..]);
            simd.store_floats(simd.subtract_floats(first, second), &mut values[high..]);
        }
    }
}
