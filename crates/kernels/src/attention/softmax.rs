//! Converts one chunk's scores to softmax weights, and those to integer codes.

use bytemuck::Zeroable;

use super::lookahead::Lookahead;
use super::quantization::MAX_VALUE_CODE;
use super::{BLOCK_QUERIES, CHUNK_PAGES, CHUNK_POSITIONS, PAGE_POSITIONS, TILE_QUERIES};
use crate::math::{Maximum, Reduction, Sum, approximate_exp2, round_product};
use crate::simd::{MAX_LANES, Simd};
use crate::tiling::Aligned;

/// The weight codes of a chunk sum to at most this before rounding, so a weighted sum of values fits an `i32`.
const MAX_CODE_SUM: f32 = (i32::MAX / MAX_VALUE_CODE - CHUNK_POSITIONS as i32) as f32;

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
    pub maximums: &'a [S::Floats],
    /// Converts each query's products to scores.
    pub query_scales: &'a TileValues,
    pub value_scales: &'a ChunkValues,
}

/// For each query of a tile, the partial results of a reduction.
type TilePartials = Aligned<[[f32; MAX_LANES]; TILE_QUERIES]>;

impl<S: Simd> TileScores<'_, S> {
    /// Writes the 16-bit codes of the weights times `value_scales`, and tile `index` of `softmaxes`.
    #[inline(always)]
    pub fn compute_weights(
        self,
        simd: S,
        codes: &mut [[i16; CHUNK_POSITIONS]],
        (softmaxes, index): (&mut Softmaxes, usize),
        lookahead: &mut Lookahead,
    ) {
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
        let (largest, sums) =
            (reduce_tile::<S, false>(simd, &scaled_maximums), reduce_tile::<S, true>(simd, &scaled_sums));
        let [mut scales, mut factors] = [[0.0; TILE_QUERIES]; 2];
        for row in 0..TILE_QUERIES {
            scales[row] = (largest[row] * (1.0 / f32::from(i16::MAX))).max(sums[row] * (1.0 / MAX_CODE_SUM));
            factors[row] = 1.0 / scales[row];
        }
        for ((weights, codes), factor) in self.products.iter().zip(codes).zip(&factors) {
            lookahead.prefetch_step();
            for (weights, codes) in weights[..self.page_count].iter().zip(codes.as_chunks_mut::<PAGE_POSITIONS>().0) {
                let weights = *weights;
                for position in 0..PAGE_POSITIONS {
                    codes[position] = round_product(simd, weights[position], *factor) as i16;
                }
            }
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
