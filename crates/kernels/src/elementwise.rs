//! Normalization and activation functions on rows of any length.

use std::convert::identity;

use crate::Isa;
use crate::math::{self, Maximum, Sum, pad_tile, sum_squares};
use crate::simd::scalar::Scalar;
use crate::simd::{MAX_LANES, Simd, dispatch};

/// `e^x` without the platform's math library. The relative error is below 3e-7 in `-87..=88`; the result is zero
/// below -87.7 and infinite above 88.4.
pub fn compute_exp(x: f32) -> f32 {
    math::compute_exp(Scalar, x)
}

/// `ln(1 + e^x)`.
pub fn compute_softplus(x: f32) -> f32 {
    x.max(0.0) + libm::log1pf(compute_exp(-x.abs()))
}

/// `1 / (1 + e^-x)`.
pub fn compute_sigmoid(x: f32) -> f32 {
    multiply_by_sigmoid(Scalar, 1.0, x)
}

/// `output = input / sqrt(mean(input^2) + epsilon) * weights`.
pub fn apply_rms_norm(isa: Isa, input: &[f32], weights: &[f32], epsilon: f32, output: &mut [f32]) {
    assert!(input.len() == weights.len() && input.len() == output.len(), "input, weights and output differ in length");
    dispatch!(isa, |simd| {
        let factor = compute_norm_factor(sum_squares(simd, input), input.len(), epsilon);
        for index in 0..input.len() {
            output[index] = input[index] * factor * weights[index];
        }
    })
}

/// `1 / sqrt(mean(values^2) + epsilon)`.
pub fn compute_rms_factor(isa: Isa, values: &[f32], epsilon: f32) -> f32 {
    compute_norm_factor(dispatch!(isa, |simd| sum_squares(simd, values)), values.len(), epsilon)
}

/// `mean(|values|)`.
pub fn compute_mean_magnitude(isa: Isa, values: &[f32]) -> f32 {
    let sum = dispatch!(isa, |simd| Sum::reduce_slice(
        simd,
        values,
        #[inline(always)]
        |x| bytemuck::cast(simd.mask_words(bytemuck::cast(x), u32::MAX >> 1))
    ));
    sum / values.len() as f32
}

/// `values += integers * scale`, where each integer is first rounded to `f32`.
pub fn add_scaled_integers(isa: Isa, values: &mut [f32], integers: &[i64], scale: f32) {
    /// Few enough to stay in the first-level cache between the two passes.
    const CHUNK_LENGTH: usize = 256;
    assert_eq!(values.len(), integers.len(), "values and integers differ in length");
    dispatch!(isa, |simd| {
        for (values, integers) in values.chunks_mut(CHUNK_LENGTH).zip(integers.chunks(CHUNK_LENGTH)) {
            // AVX2 converts only 32-bit integers.
            let is_narrow = integers.iter().fold(0, |union, integer| union | integer.wrapping_add(1 << 31)) >> 32 == 0;
            for (value, &integer) in values.iter_mut().zip(integers) {
                *value = simd.multiply_add_lane(
                    if is_narrow { integer as i32 as f32 } else { integer as f32 },
                    scale,
                    *value,
                );
            }
        }
    })
}

/// `apply_rms_norm` in place, on every `weights.len()` elements of `heads`. That width is a multiple of 16.
pub fn normalize_heads(isa: Isa, heads: &mut [f32], weights: &[f32], epsilon: f32) {
    let width = weights.len();
    assert!(width.is_multiple_of(MAX_LANES) && heads.len().is_multiple_of(width), "heads do not have width {width}");
    dispatch!(isa, |simd| {
        // The factors of several heads are computed together, which hides the latency of division and square root.
        for heads in heads.chunks_mut(MAX_LANES * width) {
            let mut factors = [0.0; MAX_LANES];
            for (sum, head) in factors.iter_mut().zip(heads.chunks_exact(width)) {
                *sum = sum_squares(simd, head);
            }
            for factor in &mut factors {
                *factor = compute_norm_factor(*factor, width, epsilon);
            }
            for (head, factor) in heads.chunks_exact_mut(width).zip(factors) {
                for (lanes, weights) in
                    head.chunks_exact_mut(count_lanes(simd)).zip(weights.chunks_exact(count_lanes(simd)))
                {
                    simd.store_floats(
                        simd.multiply_floats(
                            simd.multiply_floats(simd.load_floats(lanes), simd.splat_floats(factor)),
                            simd.load_floats(weights),
                        ),
                        lanes,
                    );
                }
            }
        }
    })
}

/// Subtracts the mean of `values`, applies `normalize_heads` to them as one head, and adds `biases`.
pub fn apply_layer_norm(isa: Isa, values: &mut [f32], weights: &[f32], biases: &[f32], epsilon: f32) {
    assert_eq!(values.len(), weights.len(), "values and weights differ in length");
    let mean = dispatch!(isa, |simd| Sum::reduce_slice(simd, values, identity)) / values.len() as f32;
    values.iter_mut().for_each(|value| *value -= mean);
    normalize_heads(isa, values, weights, epsilon);
    add_scaled(isa, values, biases, 1.0);
}

#[inline(always)]
fn compute_norm_factor(square_sum: f32, count: usize, epsilon: f32) -> f32 {
    1.0 / (square_sum / count as f32 + epsilon).sqrt()
}

#[inline(always)]
fn count_lanes<S: Simd>(_simd: S) -> usize {
    S::LANES
}

/// `gate = silu(gate) * up`.
pub fn apply_silu_gate(isa: Isa, gate: &mut [f32], up: &[f32]) {
    assert_eq!(gate.len(), up.len(), "gate and up differ in length");
    dispatch!(isa, |simd| {
        apply_silu(simd, gate);
        for index in 0..gate.len() {
            gate[index] *= up[index];
        }
    })
}

/// `gate = g * sigmoid(gain * g) * (clamp(up, -limit, limit) + up_offset)`, where `g = min(gate, limit)`.
pub fn apply_clamped_gate(isa: Isa, gate: &mut [f32], up: &[f32], gain: f32, limit: f32, up_offset: f32) {
    assert_eq!(gate.len(), up.len(), "gate and up differ in length");
    dispatch!(isa, |simd| {
        update_vectors(
            simd,
            gate,
            #[inline(always)]
            |x| {
                let x = simd.select_minimum(simd.splat_floats(limit), x);
                multiply_by_sigmoid(simd, x, simd.multiply_floats(x, simd.splat_floats(gain)))
            },
        );
        let [low, high] = [simd.splat_floats(-limit), simd.splat_floats(limit)];
        for (gate, up) in gate.chunks_exact_mut(count_lanes(simd)).zip(up.chunks_exact(count_lanes(simd))) {
            let up = simd.select_minimum(high, simd.select_maximum(low, simd.load_floats(up)));
            let factors = simd.add_floats(up, simd.splat_floats(up_offset));
            simd.store_floats(simd.multiply_floats(simd.load_floats(gate), factors), gate);
        }
        for index in gate.len() / count_lanes(simd) * count_lanes(simd)..gate.len() {
            gate[index] *= up[index].clamp(-limit, limit) + up_offset;
        }
    })
}

/// `values = values * sigmoid(gates)`. The length is a multiple of 16.
pub fn apply_sigmoid_gate(isa: Isa, values: &mut [f32], gates: &[f32]) {
    assert!(values.len() == gates.len() && values.len().is_multiple_of(MAX_LANES), "values do not fit gates or lanes");
    dispatch!(isa, |simd| {
        for (values, gates) in values.chunks_exact_mut(count_lanes(simd)).zip(gates.chunks_exact(count_lanes(simd))) {
            simd.store_floats(multiply_by_sigmoid(simd, simd.load_floats(values), simd.load_floats(gates)), values);
        }
    })
}

/// `values = exp(bound * sigmoid(gain * values))`.
pub fn compute_bounded_decays(isa: Isa, values: &mut [f32], gain: f32, bound: f32) {
    dispatch!(isa, |simd| {
        let [gain, bound] = [simd.splat_floats(gain), simd.splat_floats(bound)];
        update_vectors(
            simd,
            values,
            #[inline(always)]
            |x| math::compute_exp(simd, multiply_by_sigmoid(simd, bound, simd.multiply_floats(gain, x))),
        );
    })
}

/// The sum of `left * right`.
pub fn compute_dot_product(isa: Isa, left: &[f32], right: &[f32]) -> f32 {
    assert_eq!(left.len(), right.len(), "left and right differ in length");
    dispatch!(isa, |simd| {
        let ((left, left_tail), (right, right_tail)) = (left.as_chunks::<MAX_LANES>(), right.as_chunks::<MAX_LANES>());
        let mut sums = pad_tile(left_tail, 0.0);
        sums.iter_mut().zip(right_tail).for_each(|(sum, factor)| *sum *= factor);
        for (left, right) in left.iter().zip(right) {
            for lane in 0..MAX_LANES {
                sums[lane] = simd.multiply_add_lane(left[lane], right[lane], sums[lane]);
            }
        }
        Sum::reduce_slice(simd, &sums, identity)
    })
}

#[inline(always)]
pub(crate) fn apply_silu<S: Simd>(simd: S, values: &mut [f32]) {
    update_vectors(
        simd,
        values,
        #[inline(always)]
        |x| multiply_by_sigmoid(simd, x, x),
    );
}

/// `x * P(X <= x)` for a standard normal `X`, by formula 26.2.17 of Abramowitz and Stegun, whose error is below 1e-7.
pub fn apply_gelu(isa: Isa, values: &mut [f32]) {
    const TAIL_SERIES: [f32; 5] = [0.530_702_7, -0.726_576, 0.710_706_9, -0.142_248_36, 0.127_414_8];
    dispatch!(isa, |simd| update_vectors(
        simd,
        values,
        #[inline(always)]
        |x| {
            let (zero, one) = (simd.splat_floats(0.0), simd.splat_floats(1.0));
            let magnitude = simd.select_maximum(x, simd.subtract_floats(zero, x));
            let ratio = simd.divide_floats(one, simd.multiply_add(magnitude, simd.splat_floats(0.231_641_9), one));
            let mut series = zero;
            for coefficient in TAIL_SERIES {
                series = simd.multiply_add(series, ratio, simd.splat_floats(coefficient));
            }
            let exponent = simd.multiply_floats(simd.multiply_floats(x, x), simd.splat_floats(-0.5));
            let tail = simd.multiply_floats(simd.multiply_floats(series, ratio), math::compute_exp(simd, exponent));
            simd.subtract_floats(simd.select_maximum(x, zero), simd.multiply_floats(magnitude, tail))
        },
    ))
}

/// `x / 2 * (1 + tanh(sqrt(2 / pi) * (x + 0.044715 * x^3)))`.
pub fn apply_tanh_gelu(isa: Isa, values: &mut [f32]) {
    const GAIN: f32 = 1.595_769_2;
    dispatch!(isa, |simd| update_vectors(
        simd,
        values,
        #[inline(always)]
        |x| {
            let (square, cubic_gain) = (simd.multiply_floats(x, x), simd.splat_floats(GAIN * 0.044_715));
            let gain = simd.multiply_add(square, cubic_gain, simd.splat_floats(GAIN));
            multiply_by_sigmoid(simd, x, simd.multiply_floats(x, gain))
        },
    ))
}

#[inline(always)]
fn multiply_by_sigmoid<S: Simd>(simd: S, values: S::Floats, arguments: S::Floats) -> S::Floats {
    let exponential = math::compute_exp(simd, simd.subtract_floats(simd.splat_floats(0.0), arguments));
    simd.divide_floats(values, simd.add_floats(simd.splat_floats(1.0), exponential))
}

/// The largest of `values` that is not NaN, or negative infinity if there is none.
pub fn find_maximum(isa: Isa, values: &[f32]) -> f32 {
    dispatch!(isa, |simd| Maximum::reduce_slice(simd, values, identity))
}

/// Replaces `values` with their softmax. Negative infinity gives exactly zero.
pub fn apply_softmax(isa: Isa, values: &mut [f32]) {
    let maximum = find_maximum(isa, values);
    dispatch!(isa, |simd| {
        update_vectors(
            simd,
            values,
            #[inline(always)]
            |x| math::compute_exp(simd, simd.subtract_floats(x, simd.splat_floats(maximum))),
        );
        let factor = 1.0 / Sum::reduce_slice(simd, values, identity);
        for value in values.iter_mut() {
            *value *= factor;
        }
    })
}

/// One of the rows that `pool_rows` averages. Each slice starts with one element for each column.
#[derive(Clone, Copy)]
pub struct PoolInput<'a> {
    pub values: &'a [f32],
    pub gates: &'a [f32],
    pub biases: &'a [f32],
}

/// Sets each column of `output` to the mean of that column's values, weighted by the softmax of its `gates + biases`.
/// The number of columns is a multiple of 16.
pub fn pool_rows(isa: Isa, rows: &[PoolInput], output: &mut [f32]) {
    assert!(output.len().is_multiple_of(MAX_LANES), "output has {} columns", output.len());
    dispatch!(isa, |simd| {
        for column in (0..output.len()).step_by(count_lanes(simd)) {
            let mut maximum = simd.splat_floats(f32::NEG_INFINITY);
            for row in rows {
                maximum = simd.select_maximum(row.load_logits(simd, column), maximum);
            }
            let [mut sum, mut weight_sum] = [simd.splat_floats(0.0); 2];
            for row in rows {
                let weight = math::compute_exp(simd, simd.subtract_floats(row.load_logits(simd, column), maximum));
                sum = simd.multiply_add(weight, simd.load_floats(&row.values[column..]), sum);
                weight_sum = simd.add_floats(weight_sum, weight);
            }
            simd.store_floats(simd.divide_floats(sum, weight_sum), &mut output[column..]);
        }
    })
}

impl PoolInput<'_> {
    #[inline(always)]
    fn load_logits<S: Simd>(&self, simd: S, column: usize) -> S::Floats {
        simd.add_floats(simd.load_floats(&self.gates[column..]), simd.load_floats(&self.biases[column..]))
    }
}

/// `sums = fma(values, scale, sums)`.
pub fn add_scaled(isa: Isa, sums: &mut [f32], values: &[f32], scale: f32) {
    assert_eq!(sums.len(), values.len(), "sums and values differ in length");
    dispatch!(isa, |simd| {
        for (sum, value) in sums.iter_mut().zip(values) {
            *sum = simd.multiply_add_lane(*value, scale, *sum);
        }
    })
}

/// Sets `sums` to zero and applies `add_scaled` for each of `scales`, with consecutive rows of `values`, in one pass.
pub fn sum_scaled(isa: Isa, sums: &mut [f32], values: &[f32], scales: &[f32]) {
    const TILE_LENGTH: usize = 4 * MAX_LANES;
    let width = sums.len();
    let (tiles, tail) = sums.as_chunks_mut::<TILE_LENGTH>();
    dispatch!(isa, |simd| {
        for (index, tile) in tiles.iter_mut().enumerate() {
            let mut sums = [0.0; TILE_LENGTH];
            for (row, &scale) in scales.iter().enumerate() {
                let values = &values[row * width + index * TILE_LENGTH..][..TILE_LENGTH];
                for lane in 0..TILE_LENGTH {
                    sums[lane] = simd.multiply_add_lane(values[lane], scale, sums[lane]);
                }
            }
            *tile = sums;
        }
    });
    tail.fill(0.0);
    for (values, &scale) in values.chunks_exact(width).zip(scales) {
        add_scaled(isa, tail, &values[width - tail.len()..], scale);
    }
}

#[inline(always)]
fn update_vectors<S: Simd>(simd: S, values: &mut [f32], transform: impl Fn(S::Floats) -> S::Floats) {
    let mut vectors = values.chunks_exact_mut(S::LANES);
    for vector in &mut vectors {
        simd.store_floats(transform(simd.load_floats(vector)), vector);
    }
    let tail = vectors.into_remainder();
    if !tail.is_empty() {
        let mut tile = pad_tile(tail, 0.0);
        simd.store_floats(transform(simd.load_floats(&tile)), &mut tile);
        tail.copy_from_slice(&tile[..tail.len()]);
    }
}
