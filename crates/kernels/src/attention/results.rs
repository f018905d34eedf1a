//! Stores the results of the two products of attention as they leave the registers.

use super::BLOCK_QUERIES;
use super::merge::Totals;
use super::products::{ResultWriter, Tile};
use super::softmax::ChunkValues;
use crate::OutputRows;
use crate::simd::{Simd, unroll_eight};

/// Scales the products of queries with the keys of a chunk.
pub struct ScoreWriter<'a, S: Simd> {
    pub key_scales: &'a ChunkValues,
    /// The factor with which each query's stored scores, those of a rotary part, are added.
    pub rotary_factors: Option<&'a [f32]>,
    pub scores: &'a mut [ChunkValues],
    /// For each query, a vector that holds its largest score so far in some lane.
    pub maximums: &'a mut [S::Floats],
}

impl<S: Simd> ResultWriter<S> for ScoreWriter<'_, S> {
    #[inline(always)]
    fn write_results<const ROWS: usize, const VECTORS: usize>(
        &mut self,
        simd: S,
        Tile { product: slot, first_row, first_column, .. }: Tile,
        results: [[S::Floats; VECTORS]; ROWS],
    ) {
        let (key_scales, rotary_factors) = (&self.key_scales[slot], self.rotary_factors);
        let (scores, maximums) = (&mut self.scores[first_row..][..ROWS], &mut self.maximums[first_row..][..ROWS]);
        let key_scales: [S::Floats; VECTORS] = std::array::from_fn(
            #[inline(always)]
            |vector| simd.load_floats(&key_scales[first_column + vector * S::LANES..]),
        );
        unroll_eight!(|row| {
            if row < ROWS {
                let (scores, mut results) = (&mut scores[row][slot][first_column..], results[row]);
                for vector in 0..VECTORS {
                    results[vector] = simd.multiply_floats(results[vector], key_scales[vector]);
                }
                if let Some(factors) = rotary_factors {
                    let factor = simd.splat_floats(factors[first_row + row]);
                    for vector in 0..VECTORS {
                        results[vector] =
                            simd.multiply_add(simd.load_floats(&scores[vector * S::LANES..]), factor, results[vector]);
                    }
                }
                let mut maximum = maximums[row];
                for vector in 0..VECTORS {
                    simd.store_floats(results[vector], &mut scores[vector * S::LANES..]);
                    maximum = simd.select_maximum(results[vector], maximum);
                }
                maximums[row] = maximum;
            }
        });
    }
}

/// Writes the weighted sums of one panel of values.
pub struct SumWriter<'a, 'b> {
    pub output: &'a mut OutputRows<'b>,
    /// The offset of each query in `output`, counted from `origin`.
    pub starts: &'a [usize],
    pub origin: usize,
    /// Merges the sums into those in `output`. Otherwise they replace them.
    pub totals: Option<&'a Totals>,
}

impl<S: Simd> ResultWriter<S> for SumWriter<'_, '_> {
    #[inline(always)]
    fn write_results<const ROWS: usize, const VECTORS: usize>(
        &mut self,
        simd: S,
        Tile { first_row, first_column, .. }: Tile,
        results: [[S::Floats; VECTORS]; ROWS],
    ) {
        let (starts, origin) = (&self.starts[first_row..][..ROWS], self.origin + first_column);
        let Some(totals) = self.totals else {
            return unroll_eight!(|row| {
                if row < ROWS {
                    let sums = self.output.get_columns(0, origin + starts[row], VECTORS * S::LANES);
                    sums.copy_from_slice(bytemuck::cast_slice(&results[row]));
                }
            });
        };
        assert!(first_row <= BLOCK_QUERIES - ROWS);
        unroll_eight!(|row| {
            if row < ROWS {
                let sums = self.output.get_columns(0, origin + starts[row], VECTORS * S::LANES);
                totals.merge_sums(simd, first_row + row, sums, bytemuck::cast_slice(&results[row]));
            }
        });
    }
}
