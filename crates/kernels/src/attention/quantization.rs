//! Converts keys, values and queries to 16-bit codes.
//!
//! The scales of keys and queries bound their Euclidean norms, so that any dot product fits an `i32`. The error of a
//! score then does not depend on how a vector's magnitude is spread over its dimensions.

use crate::math::{find_largest_magnitude, round_product, sum_squares};
use crate::simd::Simd;

/// A sum of values has 31 bits, which leaves 18 for the sum of a chunk's weights.
pub const MAX_VALUE_CODE: i32 = (1 << 13) - 1;

/// Keeps the reciprocal of a scale finite, and products of scales normal.
pub const MIN_SCALE: f32 = 1e-15;

/// Rounding adds at most half the root of `MAX_HEAD_WIDTH` to a norm. The rest covers the error of computing it.
const NORM_MARGIN: f32 = 20.0;
const MAX_QUERY_NORM: f32 = i16::MAX as f32 - NORM_MARGIN;
const MAX_KEY_NORM: f32 = (i32::MAX / i16::MAX as i32) as f32 - NORM_MARGIN;

#[inline(always)]
pub fn choose_value_scale(values: &[f32]) -> f32 {
    round_scale_up(find_largest_magnitude(values) / MAX_VALUE_CODE as f32)
}

#[inline(always)]
pub fn choose_key_scale<S: Simd>(simd: S, values: &[f32]) -> f32 {
    let norm_scale = sum_squares(simd, values).sqrt() / MAX_KEY_NORM;
    round_scale_up(norm_scale.max(find_largest_magnitude(values) / f32::from(i16::MAX)))
}

#[inline(always)]
pub fn choose_query_scale<S: Simd>(simd: S, values: &[f32]) -> f32 {
    (sum_squares(simd, values).sqrt() * (1.0 / MAX_QUERY_NORM)).max(MIN_SCALE)
}

/// The smallest BF16 value that is at least `scale` and `MIN_SCALE`.
#[inline(always)]
fn round_scale_up(scale: f32) -> f32 {
    f32::from_bits((scale.max(MIN_SCALE).to_bits() + 0xFFFF) & 0xFFFF_0000)
}

/// Writes the codes of `values`, and returns the BF16 bits of `scale`.
#[inline(always)]
pub fn quantize_values<S: Simd>(simd: S, values: &[f32], scale: f32, codes: &mut [u16]) -> u16 {
    let factor = 1.0 / scale;
    for (code, &value) in codes.iter_mut().zip(values) {
        *code = round_product(simd, value, factor) as u16;
    }
    (scale.to_bits() >> 16) as u16
}
