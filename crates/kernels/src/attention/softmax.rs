//! Converts one chunk's integer dot products to softmax weights, and those to integer codes.

use super::lookahead::StepPrefetcher;
use super::page::VALUE_RESIDUAL_BITS;
use super::quantization::MAX_BYTE_CODE;
use super::{CHUNK_PAGES, CHUNK_POSITIONS, PAGE_POSITIONS, TILE_QUERIES};
use crate::math::{Maximum, Sum, approximate_exp2, estimate_exp2, round_products};
use crate::simd::{MAX_LANES, Simd, write_prefix};

/// The weight codes of a chunk sum to at most this before rounding, so a weighted sum of value codes fits 31 bits.
const MAX_WEIGHT_CODE_SUM: f32 =
    (i32::MAX / ((MAX_BYTE_CODE + 1) << VALUE_RESIDUAL_BITS) - CHUNK_POSITIONS as i32) as f32;

/// Vectors that are computed together to hide latency: the same lanes of every `MAX_LANES` positions of a page.
const INTERLEAVED: usize = PAGE_POSITIONS / MAX_LANES;

/// A widened value panel pairs positions within spans of this many.
const SPAN_POSITIONS: usize = 2 * MAX_LANES;

/// One value for each position of a page.
pub type PageValues = [f32; PAGE_POSITIONS];

/// One value for each position of a chunk.
pub type ChunkValues = [PageValues; CHUNK_PAGES];

/// One value for each query of a tile, padded to whole vectors.
pub type TileValues = [f32; TILE_QUERIES.next_multiple_of(MAX_LANES)];

/// The softmax state of a tile of queries over one chunk. It accompanies their sums of values weighted by
/// `2^(score - maximum)`, where scores are in units of `ln 2`.
#[derive(Default)]
pub struct Softmaxes {
    pub maximums: TileValues,
    pub weight_sums: TileValues,
    /// The factors that the accompanying sums of values still need.
    pub value_scales: TileValues,
}

/// Sets the scores from position `visible_count` to negative infinity, and includes the others in `maximum`.
#[inline(always)]
pub fn mask_scores<S: Simd>(simd: S, scores: &mut PageValues, visible_count: usize, maximum: &mut S::Floats) {
    const LIMITS: [PageValues; 2] = [[f32::INFINITY; _], [f32::NEG_INFINITY; _]];
    let limits = &LIMITS.as_flattened()[PAGE_POSITIONS.saturating_sub(visible_count)..][..PAGE_POSITIONS];
    for vector in 0..PAGE_POSITIONS / S::LANES {
        let offset = vector * S::LANES;
        let masked = simd.select_minimum(simd.load_floats(&scores[offset..]), simd.load_floats(&limits[offset..]));
        simd.store_floats(masked, &mut scores[offset..]);
        *maximum = simd.select_maximum(masked, *maximum);
    }
}

/// Replaces `scores` with their weights times `value_scales`. A score of negative infinity changes no bit of the result.
/// Returns the sum of the unscaled weights, and the scale of their codes.
#[inline(always)]
pub fn compute_weights<S: Simd, const IS_COARSE: bool>(
    simd: S,
    scores: &mut [PageValues],
    value_scales: &[PageValues],
    maximum: f32,
    query_scale: f32,
    mut prefetcher: StepPrefetcher,
) -> (f32, f32) {
    let (mut weight_sum, mut scaled_sum, mut scaled_maximum) = (Sum::new(simd), Sum::new(simd), Maximum::new(simd));
    for (scores, scales) in scores.iter_mut().zip(value_scales) {
        prefetcher.prefetch_step();
        for vector in 0..MAX_LANES / S::LANES {
            let mut exponents = load_vectors(simd, scores, vector);
            for exponent in &mut exponents {
                *exponent = simd.multiply_floats(
                    simd.subtract_floats(*exponent, simd.splat_floats(maximum)),
                    simd.splat_floats(query_scale),
                );
            }
            let weights = if IS_COARSE { estimate_exp2(simd, exponents) } else { approximate_exp2(simd, exponents) };
            weight_sum.include_four(vector, weights);
            let scaled = multiply_vectors(simd, weights, scales, vector);
            scaled_sum.include_four(vector, scaled);
            scaled_maximum.include_four(vector, scaled);
            store_vectors(simd, scaled, scores, vector);
        }
    }
    if IS_COARSE {
        return (weight_sum.finish_reduction(), scaled_maximum.finish_reduction() * (1.0 / MAX_BYTE_CODE as f32));
    }
    let scale_for_maximum = scaled_maximum.finish_reduction() * (1.0 / f32::from(i16::MAX));
    let value_scale = scale_for_maximum.max(scaled_sum.finish_reduction() * (1.0 / MAX_WEIGHT_CODE_SUM));
    (weight_sum.finish_reduction(), value_scale)
}

/// Quantizes `weights` in place: the first half of each page receives words that pair the positions as a widened
/// value panel does.
#[inline(always)]
pub fn quantize_weights<S: Simd>(simd: S, weights: &mut [PageValues], scale: f32) {
    let factor = simd.splat_floats(1.0 / scale);
    for weights in weights {
        for span in 0..PAGE_POSITIONS / SPAN_POSITIONS {
            for vector in 0..MAX_LANES / S::LANES {
                let offset = vector * S::LANES;
                let source = &weights[span * SPAN_POSITIONS..][..SPAN_POSITIONS];
                let low = round_products(simd, simd.load_floats(&source[offset..]), factor);
                let high = round_products(simd, simd.load_floats(&source[offset + MAX_LANES..]), factor);
                let pairs = simd.or_words(simd.mask_words(low, 0xFFFF), simd.shift_left(high, 16));
                write_prefix(pairs, &mut weights[span * MAX_LANES + offset..]);
            }
        }
    }
}

/// Quantizes `weights` in place: the first page receives the words of all pages, which group the positions as a value
/// panel does.
#[inline(always)]
pub fn quantize_coarse_weights<S: Simd>(simd: S, weights: &mut ChunkValues, scale: f32) {
    let factor = simd.splat_floats(1.0 / scale);
    for slot in 0..CHUNK_PAGES {
        for vector in 0..MAX_LANES / S::LANES {
            let (values, mut codes) = (load_vectors(simd, &weights[slot], vector), [simd.splat_word(0); INTERLEAVED]);
            for index in 0..INTERLEAVED {
                codes[index] = round_products(simd, values[index], factor);
            }
            let low = simd.mask_words(simd.or_words(codes[0], simd.shift_left(codes[2], 8)), 0xFFFF);
            let high = simd.or_words(simd.shift_left(codes[1], 16), simd.shift_left(codes[3], 24));
            write_prefix(simd.or_words(low, high), &mut weights[0][slot * MAX_LANES + vector * S::LANES..]);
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

#[inline(always)]
fn store_vectors<S: Simd>(simd: S, vectors: [S::Floats; INTERLEAVED], values: &mut PageValues, vector: usize) {
    for index in 0..INTERLEAVED {
        simd.store_floats(vectors[index], &mut values[index * MAX_LANES + vector * S::LANES..]);
    }
}

#[inline(always)]
fn multiply_vectors<S: Simd>(
    simd: S,
    mut vectors: [S::Floats; INTERLEAVED],
    factors: &PageValues,
    vector: usize,
) -> [S::Floats; INTERLEAVED] {
    let factors = load_vectors(simd, factors, vector);
    for index in 0..INTERLEAVED {
        vectors[index] = simd.multiply_floats(vectors[index], factors[index]);
    }
    vectors
}
