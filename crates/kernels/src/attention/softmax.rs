//! Converts one chunk's scores to softmax weights, and those to integer codes.

use std::f32::consts::SQRT_2;

use bytemuck::{Zeroable, cast};

use super::lookahead::Lookahead;
use super::page::{RESIDUAL_OFFSET, RESIDUAL_STEPS};
use super::quantization::MAX_BYTE_CODE;
use super::{BLOCK_QUERIES, CHUNK_PAGES, CHUNK_POSITIONS, PAGE_POSITIONS, TILE_QUERIES};
use crate::math::{Maximum, Reduction, Sum, approximate_exp2, round_product};
use crate::simd::{MAX_LANES, ROUNDING_BIAS, Simd};
use crate::tiling::Aligned;

/// The 16-bit weight codes of a chunk sum to at most this before rounding, so a weighted sum of values fits an `i32`.
const MAX_PRECISE_CODE_SUM: f32 =
    (i32::MAX / ((MAX_BYTE_CODE + 1) * RESIDUAL_STEPS as i32) - CHUNK_POSITIONS as i32) as f32;

/// The eight 8-bit weight codes in one half of the words of a step sum to at most this before rounding, so their
/// weighted sum of values fits an `i16`.
const MAX_COARSE_CODE_SUM: f32 = (i16::MAX as i32 / MAX_BYTE_CODE - 4) as f32;

/// Vectors that are computed together to hide latency: the same lanes of every `MAX_LANES` positions of a page.
const INTERLEAVED: usize = PAGE_POSITIONS / MAX_LANES;

/// One value for each position of a page.
pub type PageValues = [f32; PAGE_POSITIONS];

/// One value for each position of a chunk.
pub type ChunkValues = [PageValues; CHUNK_PAGES];

/// One value for each query of a tile.
pub type TileValues = [f32; TILE_QUERIES];

/// One value for each query of a block.
pub type BlockValues = [f32; BLOCK_QUERIES.next_multiple_of(MAX_LANES)];

/// The softmax state of a block of queries over one chunk. It accompanies their sums of values weighted by
/// `2^(score - maximum)`, where scores are in units of `ln 2`.
#[derive(Zeroable)]
#[repr(align(64))]
pub struct Softmaxes {
    pub maximums: BlockValues,
    pub weight_sums: BlockValues,
    /// The factors that the accompanying sums of values still need.
    pub value_scales: BlockValues,
}

/// Sets the scores from position `visible_count` to negative infinity. Returns the largest other score in some lane.
#[inline(always)]
pub fn mask_scores<S: Simd>(simd: S, scores: &mut [PageValues], visible_count: usize) -> S::Floats {
    const LIMITS: [[f32; CHUNK_POSITIONS]; 2] = [[f32::INFINITY; _], [f32::NEG_INFINITY; _]];
    let limits = &LIMITS.as_flattened()[CHUNK_POSITIONS - visible_count..];
    let mut maximum = simd.splat_floats(f32::NEG_INFINITY);
    for (scores, limits) in scores.as_flattened_mut().chunks_exact_mut(S::LANES).zip(limits.chunks_exact(S::LANES)) {
        let masked = simd.select_minimum(simd.load_floats(scores), simd.load_floats(limits));
        simd.store_floats(masked, scores);
        maximum = simd.select_maximum(masked, maximum);
    }
    maximum
}

/// The products of a tile of queries with the keys of a chunk.
pub struct TileScores<'a, S: Simd> {
    /// One row for each query, of which the first `page_count` pages are used. Negative infinity masks a position.
    pub products: &'a mut [ChunkValues],
    pub page_count: usize,
    /// Holds each query's largest product in some lane.
    pub maximums: &'a [S::Floats; TILE_QUERIES],
    /// Converts each query's products to scores.
    pub query_scales: &'a TileValues,
    pub value_scales: &'a ChunkValues,
}

/// For each query of a tile, the partial results of a reduction.
type TilePartials = Aligned<[[f32; MAX_LANES]; TILE_QUERIES]>;

impl<S: Simd> TileScores<'_, S> {
    /// Writes the 16-bit codes of the weights times `value_scales`, and tile `index` of `softmaxes`. Returns
    /// `RESIDUAL_OFFSET` times the sum of each query's codes before rounding.
    #[inline(always)]
    pub fn compute_precise_weights(
        self,
        simd: S,
        codes: &mut [[i16; CHUNK_POSITIONS]],
        (softmaxes, index): (&mut Softmaxes, usize),
        lookahead: &mut Lookahead,
    ) -> TileValues {
        let maximums = self.reduce_maximums(simd);
        let [mut weight_sums, mut scaled_sums, mut scaled_maximums] = [TilePartials::zeroed(); 3];
        for (row, products) in (0..TILE_QUERIES).zip(&mut *self.products) {
            let (mut weight_sum, mut scaled_sum, mut scaled_maximum) =
                (Sum::new(simd), Sum::new(simd), Maximum::new(simd));
            let (maximum, query_scale) = (simd.splat_floats(maximums[row]), simd.splat_floats(self.query_scales[row]));
            lookahead.prefetch_step();
            for (products, scales) in products[..self.page_count].iter_mut().zip(self.value_scales) {
                for vector in 0..MAX_LANES / S::LANES {
                    let mut exponents = load_vectors(simd, products, vector);
                    for exponent in &mut exponents {
                        *exponent = simd.multiply_floats(simd.subtract_floats(*exponent, maximum), query_scale);
                    }
                    let weights = approximate_exp2(simd, exponents);
                    weight_sum.include_four(vector, weights);
                    let scaled = store_products(simd, weights, scales, products, vector);
                    scaled_sum.include_four(vector, scaled);
                    scaled_maximum.include_four(vector, scaled);
                }
            }
            (weight_sums.0[row], scaled_sums.0[row]) = (weight_sum.get_partials(), scaled_sum.get_partials());
            scaled_maximums.0[row] = scaled_maximum.get_partials();
        }
        let (mut scales, mut offsets) =
            (reduce_tile::<S, false>(simd, &scaled_maximums), reduce_tile::<S, true>(simd, &scaled_sums));
        let mut factors = [0.0; TILE_QUERIES];
        for row in 0..TILE_QUERIES {
            let scale = (scales[row] * (1.0 / f32::from(i16::MAX))).max(offsets[row] * (1.0 / MAX_PRECISE_CODE_SUM));
            (scales[row], factors[row]) = (scale / RESIDUAL_STEPS, 1.0 / scale);
            offsets[row] *= factors[row] * f32::from(RESIDUAL_OFFSET);
        }
        for ((weights, codes), factor) in self.products.iter().zip(codes).zip(&factors) {
            lookahead.prefetch_step();
            for (weights, codes) in weights[..self.page_count].iter().zip(codes.as_chunks_mut::<PAGE_POSITIONS>().0) {
                let weights = *weights;
                for position in 0..PAGE_POSITIONS {
                    codes[position] = round_product(weights[position], *factor) as i16;
                }
            }
        }
        softmaxes.store_tile(index, maximums, self.query_scales, reduce_tile::<S, true>(simd, &weight_sums), scales);
        offsets
    }

    /// The same with 8-bit codes, for a chunk with no masked position.
    #[inline(always)]
    pub fn compute_coarse_weights(
        self,
        simd: S,
        codes: &mut [[u8; CHUNK_POSITIONS]],
        (softmaxes, index): (&mut Softmaxes, usize),
        lookahead: &mut Lookahead,
    ) {
        let maximums = self.reduce_maximums(simd);
        let biases: TileValues = std::array::from_fn(|row| EXPONENT_BIAS - maximums[row] * self.query_scales[row]);
        let [mut weight_sums, mut largest_sums] = [TilePartials::zeroed(); 2];
        for (row, products) in (0..TILE_QUERIES).zip(&mut *self.products) {
            let (mut weight_sum, mut largest_sum) = (Sum::new(simd), Maximum::new(simd));
            let (query_scale, bias) = (simd.splat_floats(self.query_scales[row]), simd.splat_floats(biases[row]));
            lookahead.prefetch_step();
            for (products, scales) in products.iter_mut().zip(self.value_scales) {
                let mut page_sums = Sum::new(simd);
                for vector in 0..MAX_LANES / S::LANES {
                    let mut weights = load_vectors(simd, products, vector);
                    for weight in &mut weights {
                        *weight = estimate_exp2(simd, simd.multiply_add(*weight, query_scale, bias));
                    }
                    weight_sum.include_four(vector, weights);
                    page_sums.include_four(vector, store_products(simd, weights, scales, products, vector));
                }
                largest_sum.include_pair_sums(&page_sums);
            }
            (weight_sums.0[row], largest_sums.0[row]) = (weight_sum.get_partials(), largest_sum.get_partials());
        }
        let scales = reduce_tile::<S, false>(simd, &largest_sums).map(|sum| sum * (1.0 / MAX_COARSE_CODE_SUM));
        for ((weights, codes), &factor) in self.products.iter().zip(codes).zip(&scales.map(|scale| -1.0 / scale)) {
            quantize_coarse_weights(simd, weights, factor, codes);
        }
        softmaxes.store_tile(index, maximums, self.query_scales, reduce_tile::<S, true>(simd, &weight_sums), scales);
    }

    #[inline(always)]
    fn reduce_maximums(&self, simd: S) -> TileValues {
        let mut partials = TilePartials::zeroed();
        for (partials, &maximum) in partials.0.iter_mut().zip(self.maximums) {
            for lanes in partials.chunks_exact_mut(S::LANES) {
                simd.store_floats(maximum, lanes);
            }
        }
        reduce_tile::<S, false>(simd, &partials)
    }
}

impl Softmaxes {
    #[inline(always)]
    fn store_tile(
        &mut self,
        index: usize,
        maximums: TileValues,
        query_scales: &TileValues,
        weight_sums: TileValues,
        value_scales: TileValues,
    ) {
        self.maximums.as_chunks_mut::<TILE_QUERIES>().0[index] =
            std::array::from_fn(|row| maximums[row] * query_scales[row]);
        self.weight_sums.as_chunks_mut().0[index] = weight_sums;
        self.value_scales.as_chunks_mut().0[index] = value_scales;
    }
}

#[inline(always)]
fn reduce_tile<S: Simd, const IS_SUM: bool>(simd: S, partials: &TilePartials) -> TileValues {
    let mut results = [0.0; TILE_QUERIES];
    for (results, partials) in results.as_chunks_mut().0.iter_mut().zip(partials.0.as_chunks().0) {
        *results = Reduction::<S, IS_SUM>::finish_four(simd, partials);
    }
    results
}

/// Adding 383 to `x` leaves `x + 127` in the mantissa, with 15 fraction bits. The rest cancels the mean gain of
/// `estimate_exp2`.
const EXPONENT_BIAS: f32 = 383.0 - 1.5575;

/// `2^x` within 1.1%, where `biased` is `x + EXPONENT_BIAS` and `x <= 0`. The result times `MIN_SCALE` is normal.
///
/// A fixed-point `x` in the exponent and mantissa bits of an `f32` interpolates `2^x` linearly between integers. The
/// weighted sum of that for `x` and for `x + 1/2` has a quarter of its error.
#[inline(always)]
fn estimate_exp2<S: Simd>(simd: S, biased: S::Floats) -> S::Floats {
    // The shift sets the sign bit, and the subtraction clears it as it adds one half.
    let negated = simd.shift_left(cast(simd.select_maximum(biased, simd.splat_floats(EXPONENT_BIAS - 60.0))), 8);
    let shifted = simd.subtract_words(negated, simd.splat_word((1 << 31) - (1 << 22)));
    simd.multiply_add(cast(negated), simd.splat_floats(-SQRT_2), cast(shifted))
}

/// Writes one byte for each position, in the order of the lines of a value panel.
#[inline(always)]
pub fn quantize_coarse_weights<S: Simd>(
    simd: S,
    weights: &ChunkValues,
    negated_factor: f32,
    codes: &mut [u8; CHUNK_POSITIONS],
) {
    let (factor, bias) = (simd.splat_floats(negated_factor), simd.splat_floats(-ROUNDING_BIAS));
    for slot in 0..CHUNK_PAGES {
        for vector in 0..MAX_LANES / S::LANES {
            let (values, mut words) = (load_vectors(simd, &weights[slot], vector), [simd.splat_word(0); INTERLEAVED]);
            for index in 0..INTERLEAVED {
                words[index] = cast(simd.multiply_add(values[index], factor, bias));
            }
            simd.pack_bytes(words, vector * S::LANES, &mut codes[slot * PAGE_POSITIONS..]);
        }
    }
}

#[inline(always)]
fn load_vectors<S: Simd>(simd: S, values: &PageValues, vector: usize) -> [S::Floats; INTERLEAVED] {
    let mut vectors = [simd.splat_floats(0.0); INTERLEAVED];
    for index in 0..INTERLEAVED {
        vectors[index] = simd.load_floats(&values[index * MAX_LANES + vector * S::LANES..]);
    }
    vectors
}

/// Stores and returns `vectors` times `factors`.
#[inline(always)]
fn store_products<S: Simd>(
    simd: S,
    mut vectors: [S::Floats; INTERLEAVED],
    factors: &PageValues,
    products: &mut PageValues,
    vector: usize,
) -> [S::Floats; INTERLEAVED] {
    let factors = load_vectors(simd, factors, vector);
    for index in 0..INTERLEAVED {
        vectors[index] = simd.multiply_floats(vectors[index], factors[index]);
        simd.store_floats(vectors[index], &mut products[index * MAX_LANES + vector * S::LANES..]);
    }
    vectors
}
