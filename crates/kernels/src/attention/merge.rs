//! Merges the results of chunks, in order.

use super::softmax::{BlockValues, Softmaxes};
use crate::math::approximate_exp2;
use crate::simd::Simd;

/// For each query of a block, the factors of its total sum of values and of one chunk's sum.
#[repr(align(64))]
pub struct MergeFactors {
    total_factors: BlockValues,
    chunk_factors: BlockValues,
}

/// The softmax state of a block of queries over the chunks merged so far.
pub struct Totals {
    maximums: BlockValues,
    weight_sums: BlockValues,
    factors: MergeFactors,
}

impl Totals {
    /// Before the first chunk. The accompanying sums of values are zero.
    pub const EMPTY: Totals = Totals {
        maximums: [f32::NEG_INFINITY; _],
        weight_sums: [0.0; _],
        factors: MergeFactors { total_factors: [0.0; _], chunk_factors: [0.0; _] },
    };

    /// Adds one chunk for the first `query_count` queries. The factors of the last chunk also normalize the sums.
    #[inline(always)]
    pub fn add_chunk<S: Simd>(
        &mut self,
        simd: S,
        chunk: &Softmaxes,
        query_count: usize,
        is_last: bool,
    ) -> &MergeFactors {
        for vector in 0..query_count.div_ceil(S::LANES) {
            let lane = vector * S::LANES;
            let (old_maximum, chunk_maximum) =
                (simd.load_floats(&self.maximums[lane..]), simd.load_floats(&chunk.maximums[lane..]));
            let maximum = simd.select_maximum(chunk_maximum, old_maximum);
            let [mut total_factor, factor] = approximate_exp2(
                simd,
                [simd.subtract_floats(old_maximum, maximum), simd.subtract_floats(chunk_maximum, maximum)],
            );
            let weight_sum = simd.add_floats(
                simd.multiply_floats(simd.load_floats(&self.weight_sums[lane..]), total_factor),
                simd.multiply_floats(simd.load_floats(&chunk.weight_sums[lane..]), factor),
            );
            let mut factor = simd.multiply_floats(factor, simd.load_floats(&chunk.value_scales[lane..]));
            if is_last {
                (total_factor, factor) =
                    (simd.divide_floats(total_factor, weight_sum), simd.divide_floats(factor, weight_sum));
            }
            simd.store_floats(maximum, &mut self.maximums[lane..]);
            simd.store_floats(weight_sum, &mut self.weight_sums[lane..]);
            simd.store_floats(total_factor, &mut self.factors.total_factors[lane..]);
            simd.store_floats(factor, &mut self.factors.chunk_factors[lane..]);
        }
        &self.factors
    }
}

impl MergeFactors {
    /// Merges some columns of the sums of values of `query`.
    #[inline(always)]
    pub fn merge_sums<S: Simd>(&self, simd: S, query: usize, total_sums: &mut [f32], chunk_sums: &[f32]) {
        let (total_factor, factor) =
            (simd.splat_floats(self.total_factors[query]), simd.splat_floats(self.chunk_factors[query]));
        for (total_lanes, lanes) in total_sums.chunks_exact_mut(S::LANES).zip(chunk_sums.chunks_exact(S::LANES)) {
            let previous = simd.multiply_floats(simd.load_floats(total_lanes), total_factor);
            simd.store_floats(simd.multiply_add(simd.load_floats(lanes), factor, previous), total_lanes);
        }
    }
}
