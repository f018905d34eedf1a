//! The rows of the two products of attention.

use super::PAGE_POSITIONS;
use super::page::PANEL_WIDTH;
use super::products::ProductRows;
use super::softmax::{ChunkValues, PageValues};
use crate::simd::Simd;

/// Queries times the keys of the page in `slot`, scaled to scores.
pub struct ScoreRows<'a, S: Simd> {
    /// `line_count` words for each query.
    pub pairs: &'a [u32],
    pub line_count: usize,
    pub slot: usize,
    pub key_scales: &'a PageValues,
    pub scores: &'a mut [ChunkValues],
    /// For each query, a vector that holds its largest score so far in some lane.
    pub maximums: &'a mut [S::Floats],
}

impl<S: Simd> ProductRows<S> for ScoreRows<'_, S> {
    #[inline(always)]
    fn get_left<const ROWS: usize>(&self, first_row: usize) -> [&[u32]; ROWS] {
        let (mut left, mut rest) = ([&[][..]; ROWS], &self.pairs[first_row * self.line_count..]);
        for row in &mut left {
            (*row, rest) = rest.split_at(self.line_count);
        }
        left
    }

    #[inline(always)]
    fn write_results<const ROWS: usize, const VECTORS: usize>(
        &mut self,
        simd: S,
        first_row: usize,
        first_column: usize,
        results: [[S::Floats; VECTORS]; ROWS],
    ) {
        let (slot, key_scales) = (self.slot, self.key_scales);
        let (scores, maximums) = (&mut self.scores[first_row..][..ROWS], &mut self.maximums[first_row..][..ROWS]);
        let mut scales = [simd.splat_floats(0.0); VECTORS];
        for vector in 0..VECTORS {
            scales[vector] = simd.load_floats(&key_scales[first_column + vector * S::LANES..]);
        }
        for row in 0..ROWS {
            let mut maximum = maximums[row];
            for vector in 0..VECTORS {
                let score = simd.multiply_floats(results[row][vector], scales[vector]);
                simd.store_floats(score, &mut scores[row][slot][first_column + vector * S::LANES..]);
                maximum = simd.select_maximum(score, maximum);
            }
            maximums[row] = maximum;
        }
    }
}

/// Weights times one panel of the values of the page in `slot`, added to the sums of the pages before it.
pub struct ValueRows<'a> {
    /// As `quantize_weights` leaves them.
    pub weights: &'a [ChunkValues],
    pub slot: usize,
    /// One row for each query.
    pub sums: &'a mut [PanelSums],
}

/// The sums of values of one query in one panel, of which a narrow panel uses a prefix.
pub type PanelSums = [f32; PANEL_WIDTH];

impl<S: Simd> ProductRows<S> for ValueRows<'_> {
    #[inline(always)]
    fn get_left<const ROWS: usize>(&self, first_row: usize) -> [&[u32]; ROWS] {
        let (mut left, weights) = ([&[][..]; ROWS], &self.weights[first_row..][..ROWS]);
        for row in 0..ROWS {
            left[row] = bytemuck::cast_slice(&weights[row][self.slot][..PAGE_POSITIONS / 2]);
        }
        left
    }

    #[inline(always)]
    fn write_results<const ROWS: usize, const VECTORS: usize>(
        &mut self,
        simd: S,
        first_row: usize,
        first_column: usize,
        mut results: [[S::Floats; VECTORS]; ROWS],
    ) {
        let (is_added, sums) = (self.slot > 0, &mut self.sums[first_row..][..ROWS]);
        for row in 0..ROWS {
            for vector in 0..VECTORS {
                if is_added {
                    let previous = simd.load_floats(&sums[row][first_column + vector * S::LANES..]);
                    results[row][vector] = simd.add_floats(previous, results[row][vector]);
                }
                simd.store_floats(results[row][vector], &mut sums[row][first_column + vector * S::LANES..]);
            }
        }
    }
}
