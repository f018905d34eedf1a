//! Merges the results of chunks, in order.

use std::f32::consts::LN_2;

use super::softmax::{BlockValues, Softmaxes};
use crate::math::{approximate_exp2, compute_exp};
use crate::simd::Simd;
use crate::simd::scalar::Scalar;

/// A partial result has the sums of values of all heads, and then for each head its fields of [`Softmaxes`].
pub const PARTIAL_FIELD_COUNT: usize = 3;

impl Softmaxes {
    #[inline(always)]
    pub fn read_fields(&mut self, fields: &[f32]) {
        for (query, &fields) in fields.as_chunks::<PARTIAL_FIELD_COUNT>().0.iter().enumerate() {
            [self.maximums[query], self.weight_sums[query], self.value_scales[query]] = fields;
        }
    }

    #[inline(always)]
    pub fn write_fields(&self, fields: &mut [f32]) {
        for (query, fields) in fields.as_chunks_mut::<PARTIAL_FIELD_COUNT>().0.iter_mut().enumerate() {
            *fields = [self.maximums[query], self.weight_sums[query], self.value_scales[query]];
        }
    }
}

/// The state of a block of queries over the chunks merged so far.
pub struct Totals {
    pub softmaxes: Softmaxes,
    /// For each query, the factors of its total sum of values and of the latest chunk's sum.
    total_factors: BlockValues,
    chunk_factors: BlockValues,
}

impl Totals {
    /// Before the first chunk. The accompanying sums of values are zero.
    #[inline(always)]
    pub fn new() -> Totals {
        let softmaxes = Softmaxes { maximums: [f32::NEG_INFINITY; _], weight_sums: [0.0; _], value_scales: [1.0; _] };
        Totals { softmaxes, total_factors: [0.0; _], chunk_factors: [0.0; _] }
    }

    /// Adds one chunk for the first `query_count` queries.
    #[inline(always)]
    pub fn add_chunk<S: Simd>(&mut self, simd: S, chunk: &Softmaxes, query_count: usize) {
        let Softmaxes { maximums, weight_sums, .. } = &mut self.softmaxes;
        for vector in 0..query_count.div_ceil(S::LANES) {
            let lane = vector * S::LANES;
            let (old_maximum, chunk_maximum) =
                (simd.load_floats(&maximums[lane..]), simd.load_floats(&chunk.maximums[lane..]));
            let maximum = simd.select_maximum(chunk_maximum, old_maximum);
            let [total_factor, factor] = approximate_exp2(
                simd,
                [simd.subtract_floats(old_maximum, maximum), simd.subtract_floats(chunk_maximum, maximum)],
            );
            let weight_sum = simd.add_floats(
                simd.multiply_floats(simd.load_floats(&weight_sums[lane..]), total_factor),
                simd.multiply_floats(simd.load_floats(&chunk.weight_sums[lane..]), factor),
            );
            let factor = simd.multiply_floats(factor, simd.load_floats(&chunk.value_scales[lane..]));
            simd.store_floats(maximum, &mut maximums[lane..]);
            simd.store_floats(weight_sum, &mut weight_sums[lane..]);
            simd.store_floats(total_factor, &mut self.total_factors[lane..]);
            simd.store_floats(factor, &mut self.chunk_factors[lane..]);
        }
    }

    /// Merges some columns of the latest chunk's sums of values of `query`.
    #[inline(always)]
    pub fn merge_sums<S: Simd>(&self, simd: S, query: usize, total_sums: &mut [f32], chunk_sums: &[f32]) {
        let (total_factor, factor) =
            (simd.splat_floats(self.total_factors[query]), simd.splat_floats(self.chunk_factors[query]));
        for (total_lanes, lanes) in total_sums.chunks_exact_mut(S::LANES).zip(chunk_sums.chunks_exact(S::LANES)) {
            let previous = simd.multiply_floats(simd.load_floats(total_lanes), total_factor);
            simd.store_floats(simd.multiply_add(simd.load_floats(lanes), factor, previous), total_lanes);
        }
    }

    /// Converts the sums of `query` over all chunks to its result.
    #[inline(always)]
    pub fn normalize_sums<S: Simd>(&self, simd: S, query: usize, sink: Option<f32>, sums: &mut [f32]) {
        let sink_weight = sink.map_or(0.0, |sink| compute_exp(Scalar, sink - self.softmaxes.maximums[query] * LN_2));
        let factor = 1.0 / (self.softmaxes.weight_sums[query] + sink_weight);
        // The addition clears the sign of a zero, which merging a partial result again does not preserve.
        let (factor, zero) = (simd.splat_floats(factor), simd.splat_floats(0.0));
        for lanes in sums.chunks_exact_mut(S::LANES) {
            simd.store_floats(simd.multiply_add(simd.load_floats(lanes), factor, zero), lanes);
        }
    }
}
