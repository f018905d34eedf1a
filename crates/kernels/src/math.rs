//! Exponentials and fixed-shape reductions, built from correctly rounded operations only.

use std::f32::consts::LOG2_E;

use bytemuck::cast;

use crate::simd::{MAX_LANES, ROUNDING_BIAS, Simd, read_prefix};

/// Adding this rounds to an integer `n` and leaves the biased `f32` exponent of `2^n` in the low bits.
const EXPONENT_BIAS: f32 = ROUNDING_BIAS + 127.0;

/// Evaluates the polynomial with `coefficients` (highest degree first) at `x`, and multiplies by the power of two in
/// `biased_exponent`. The power `2^-127` is zero, and `2^128` is infinite.
/// The `N` vectors advance together, which hides the latency of each step.
#[inline(always)]
fn evaluate_scaled<S: Simd, const N: usize>(
    simd: S,
    coefficients: &[f32],
    x: [S::Floats; N],
    biased_exponents: [S::Floats; N],
) -> [S::Floats; N] {
    let mut values = [simd.splat_floats(coefficients[0]); N];
    for &coefficient in &coefficients[1..] {
        for index in 0..N {
            values[index] = simd.multiply_add(values[index], x[index], simd.splat_floats(coefficient));
        }
    }
    for index in 0..N {
        values[index] = simd.multiply_floats(values[index], cast(simd.shift_left(cast(biased_exponents[index]), 23)));
    }
    values
}

/// `e^x` with a relative error below 3e-7 in `-87..=88`. Zero below -87.7, and infinite above 88.4.
#[inline(always)]
pub fn compute_exp<S: Simd>(simd: S, x: S::Floats) -> S::Floats {
    const TAYLOR_SERIES: [f32; 7] = [1.0 / 720.0, 1.0 / 120.0, 1.0 / 24.0, 1.0 / 6.0, 0.5, 1.0, 1.0];
    const LN_2_PARTS: [f32; 2] = [355.0 / 512.0, -2.121_944_4e-4];
    let mut x = simd.select_minimum(simd.splat_floats(89.0), simd.select_maximum(simd.splat_floats(-88.0), x));
    let biased_exponent = simd.multiply_add(x, simd.splat_floats(LOG2_E), simd.splat_floats(EXPONENT_BIAS));
    let exponent = simd.subtract_floats(biased_exponent, simd.splat_floats(EXPONENT_BIAS));
    for part in LN_2_PARTS {
        x = simd.multiply_add(exponent, simd.splat_floats(-part), x);
    }
    evaluate_scaled(simd, &TAYLOR_SERIES, [x], [biased_exponent])[0]
}

/// `2^x` for each `x <= 0` of `exponents`, with a relative error below 4e-6. Exactly 1 at 0, and exactly 0 below -126.5.
#[inline(always)]
pub fn approximate_exp2<S: Simd, const N: usize>(simd: S, exponents: [S::Floats; N]) -> [S::Floats; N] {
    const CHEBYSHEV_FIT: [f32; 5] = [0.009_666_368, 0.055_921_976, 0.240_223_5, 0.693_121, 1.0];
    let (mut fractions, mut biased_exponents) = (exponents, exponents);
    for index in 0..N {
        let x = simd.select_maximum(simd.splat_floats(-127.0), exponents[index]);
        biased_exponents[index] = simd.add_floats(x, simd.splat_floats(EXPONENT_BIAS));
        fractions[index] =
            simd.subtract_floats(x, simd.subtract_floats(biased_exponents[index], simd.splat_floats(EXPONENT_BIAS)));
    }
    evaluate_scaled(simd, &CHEBYSHEV_FIT, fractions, biased_exponents)
}

/// A sum or a maximum whose order of operations does not depend on the lane count: element `i` goes to partial
/// result `i % MAX_LANES`, and the partial results are combined by halving.
#[derive(Clone, Copy)]
pub struct Reduction<S: Simd, const IS_SUM: bool> {
    simd: S,
    /// The first `MAX_LANES / S::LANES` are used.
    partials: [S::Floats; MAX_LANES],
}

pub type Sum<S> = Reduction<S, true>;
pub type Maximum<S> = Reduction<S, false>;

impl<S: Simd, const IS_SUM: bool> Reduction<S, IS_SUM> {
    const IDENTITY: f32 = if IS_SUM { 0.0 } else { f32::NEG_INFINITY };
    /// Vectors in `MAX_LANES` elements.
    const VECTOR_COUNT: usize = MAX_LANES / S::LANES;

    #[inline(always)]
    pub fn new(simd: S) -> Self {
        Reduction { simd, partials: [simd.splat_floats(Self::IDENTITY); MAX_LANES] }
    }

    /// Includes `values` in the partial results from `vector * S::LANES`.
    #[inline(always)]
    fn include_values(&mut self, vector: usize, values: S::Floats) {
        self.partials[vector] = self.combine_vectors(values, self.partials[vector]);
    }

    /// Combines four vectors as a tree, and includes the result.
    #[inline(always)]
    pub fn include_four(&mut self, vector: usize, [a, b, c, d]: [S::Floats; 4]) {
        self.include_values(vector, self.combine_vectors(self.combine_vectors(a, b), self.combine_vectors(c, d)));
    }

    #[inline(always)]
    pub fn get_partials(&self) -> [f32; MAX_LANES] {
        read_prefix(bytemuck::cast_slice::<_, f32>(&self.partials))
    }

    /// Finishes four reductions at once from their `partials`, in another order than `finish_reduction`: adjacent
    /// partial results are combined first.
    #[inline(always)]
    pub fn finish_four(simd: S, partials: &[[f32; MAX_LANES]; 4]) -> [f32; 4] {
        let mut reduction = Self::new(simd);
        for vector in 0..Self::VECTOR_COUNT {
            let mut inputs = [simd.splat_word(0); 4];
            for index in 0..4 {
                // With one lane `split_pairs` exchanges nothing, so the inputs are transposed here.
                let (row, lane) =
                    if S::LANES > 1 { (index, vector * S::LANES) } else { (vector % 4, vector / 4 * 4 + index) };
                inputs[index] = read_prefix(&partials[row][lane..]);
            }
            let [a, b, c, d] = inputs;
            reduction.partials[vector] = cast(
                reduction.combine_adjacent([reduction.combine_adjacent([a, b]), reduction.combine_adjacent([c, d])]),
            );
        }
        reduction.halve_partials(4);
        read_prefix(&reduction.get_partials())
    }

    #[inline(always)]
    fn combine_adjacent(&self, vectors: [S::Words; 2]) -> S::Words {
        let [even, odd] = self.simd.split_pairs(vectors);
        cast(self.combine_vectors(cast(even), cast(odd)))
    }

    #[inline(always)]
    pub fn finish_reduction(mut self) -> f32 {
        self.halve_partials(1);
        get_first_lane::<S>(self.partials[0])
    }

    /// Combines the partial results into the first `result_count`, a power of two.
    #[inline(always)]
    fn halve_partials(&mut self, result_count: usize) {
        for level in (result_count.ilog2()..MAX_LANES.ilog2()).rev() {
            let vector_distance = (1 << level) / S::LANES;
            for index in 0..vector_distance {
                self.partials[index] =
                    self.combine_vectors(self.partials[index], self.partials[index + vector_distance]);
            }
            if vector_distance == 0 {
                self.partials[0] =
                    self.combine_vectors(self.partials[0], self.simd.swap_lanes(self.partials[0], 1 << level));
            }
        }
    }

    /// Reduces `transform` of `values`. `transform` must map the reduction's identity to itself.
    #[inline(always)]
    pub fn reduce_slice(simd: S, values: &[f32], transform: impl Fn(S::Floats) -> S::Floats) -> f32 {
        let mut reduction = Self::new(simd);
        let (tiles, tail) = values.as_chunks::<MAX_LANES>();
        for tile in tiles {
            reduction.include_tile(tile, &transform);
        }
        if !tail.is_empty() {
            reduction.include_tile(&pad_tile(tail, Self::IDENTITY), &transform);
        }
        reduction.finish_reduction()
    }

    #[inline(always)]
    fn include_tile(&mut self, tile: &[f32; MAX_LANES], transform: &impl Fn(S::Floats) -> S::Floats) {
        for index in 0..Self::VECTOR_COUNT {
            self.include_values(index, transform(self.simd.load_floats(&tile[index * S::LANES..])));
        }
    }

    #[inline(always)]
    fn combine_vectors(&self, a: S::Floats, b: S::Floats) -> S::Floats {
        if IS_SUM { self.simd.add_floats(a, b) } else { self.simd.select_maximum(a, b) }
    }
}

#[inline(always)]
pub fn sum_squares<S: Simd>(simd: S, values: &[f32]) -> f32 {
    Sum::reduce_slice(
        simd,
        values,
        #[inline(always)]
        |x| simd.multiply_floats(x, x),
    )
}

/// The largest magnitude. An integer maximum has no rounding and no order, so the compiler may vectorize it.
#[inline(always)]
pub fn find_largest_magnitude(values: &[f32]) -> f32 {
    let mut largest = 0;
    for value in values {
        largest = largest.max(value.abs().to_bits());
    }
    f32::from_bits(largest)
}

/// `value * factor` rounded to the nearest integer, in the low 16 bits.
#[inline(always)]
pub fn round_product<S: Simd>(simd: S, value: f32, factor: f32) -> u32 {
    simd.multiply_add_lane(value, factor, ROUNDING_BIAS).to_bits()
}

/// `values * factor` rounded to the nearest integers, in the low 16 bits of each lane.
#[inline(always)]
pub fn round_products<S: Simd>(simd: S, values: S::Floats, factor: S::Floats) -> S::Words {
    cast(simd.multiply_add(values, factor, simd.splat_floats(ROUNDING_BIAS)))
}

#[inline(always)]
pub fn get_first_lane<S: Simd>(vector: S::Floats) -> f32 {
    read_prefix(bytemuck::bytes_of(&vector))
}

/// `values`, which has at most `MAX_LANES` elements, followed by `padding`.
#[inline(always)]
pub fn pad_tile(values: &[f32], padding: f32) -> [f32; MAX_LANES] {
    let mut tile = [padding; MAX_LANES];
    tile[..values.len()].copy_from_slice(values);
    tile
}
