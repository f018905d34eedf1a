//! The rows of the two products of attention, each with 16-bit and with 8-bit codes.

use super::PAGE_POSITIONS;
use super::page::PANEL_WIDTH;
use super::products::ProductRows;
use super::queries::Query;
use super::softmax::{ChunkValues, PageValues};
use crate::simd::{CodeRange, Simd};

const COARSE_KEY_CODES: CodeRange = CodeRange { bits: 8, offset: 128 };

/// These use only 7 bits, so any two of their products with values fit 16.
const COARSE_WEIGHT_CODES: CodeRange = CodeRange { bits: 8, offset: 0 };

/// Queries times the keys of the page in `slot`, scaled to scores.
pub struct ScoreRows<'a, S: Simd> {
    pub queries: &'a [Query],
    /// `line_count` words for each query, `query_stride` apart.
    pub codes: &'a [u32],
    pub query_stride: usize,
    /// The part of the keys.
    pub part: usize,
    /// The factor with which each query's stored scores, those of a rotary part, are added.
    pub rotary_factors: Option<&'a [f32]>,
    pub line_count: usize,
    pub slot: usize,
    pub key_scales: &'a PageValues,
    pub scores: &'a mut [ChunkValues],
    /// For each query, a vector that holds its largest score so far in some lane.
    pub maximums: &'a mut [S::Floats],
}

impl<S: Simd> ProductRows<S> for ScoreRows<'_, S> {
    type Sum = S::PairSum;

    #[inline(always)]
    fn add_products(simd: S, sum: S::PairSum, left: S::Words, right: S::Words) -> S::PairSum {
        simd.add_pair_products(sum, left, right)
    }

    #[inline(always)]
    fn finish_sum(&self, simd: S, row: usize, sum: S::PairSum) -> S::Words {
        simd.subtract_words(
            simd.finish_pair_sum(sum),
            simd.splat_word(self.queries[row].precise_offsets[self.part] as u32),
        )
    }

    #[inline(always)]
    fn get_left(&self, row: usize, _panel_index: usize) -> &[u32] {
        &self.codes[row * self.query_stride..][..self.line_count]
    }

    #[inline(always)]
    fn write_results<const ROWS: usize, const VECTORS: usize>(
        &mut self,
        simd: S,
        first_row: usize,
        first_column: usize,
        results: [[S::Floats; VECTORS]; ROWS],
    ) {
        let (slot, key_scales, mut results) = (self.slot, self.key_scales, results);
        let (scores, maximums) = (&mut self.scores[first_row..][..ROWS], &mut self.maximums[first_row..][..ROWS]);
        for vector in 0..VECTORS {
            let scale = simd.load_floats(&key_scales[first_column + vector * S::LANES..]);
            for row in 0..ROWS {
                results[row][vector] = simd.multiply_floats(results[row][vector], scale);
            }
        }
        if let Some(factors) = self.rotary_factors {
            for row in 0..ROWS {
                let factor = simd.splat_floats(factors[first_row + row]);
                for vector in 0..VECTORS {
                    let rotary = simd.load_floats(&scores[row][slot][first_column + vector * S::LANES..]);
                    results[row][vector] = simd.multiply_add(rotary, factor, results[row][vector]);
                }
            }
        }
        for row in 0..ROWS {
            let mut maximum = maximums[row];
            for vector in 0..VECTORS {
                simd.store_floats(results[row][vector], &mut scores[row][slot][first_column + vector * S::LANES..]);
                maximum = simd.select_maximum(results[row][vector], maximum);
            }
            maximums[row] = maximum;
        }
    }
}

pub struct CoarseScoreRows<'a, S: Simd> {
    pub rows: ScoreRows<'a, S>,
}

impl<S: Simd> ProductRows<S> for CoarseScoreRows<'_, S> {
    type Sum = S::Words;

    #[inline(always)]
    fn get_left(&self, row: usize, panel_index: usize) -> &[u32] {
        self.rows.get_left(row, panel_index)
    }

    #[inline(always)]
    fn start_sum(&self, simd: S, row: usize) -> S::Words {
        let (negated_sum, zero) = (simd.splat_word(self.rows.queries[row].negated_sum as u32), simd.splat_word(0));
        simd.start_code_sum(COARSE_KEY_CODES, negated_sum, zero, zero)
    }

    #[inline(always)]
    fn add_products(simd: S, sum: S::Words, query: S::Words, keys: S::Words) -> S::Words {
        simd.add_code_products(COARSE_KEY_CODES, sum, simd.prepare_codes(COARSE_KEY_CODES, keys), query)
    }

    #[inline(always)]
    fn finish_sum(&self, simd: S, row: usize, sum: S::Words) -> S::Words {
        simd.finish_code_sum(COARSE_KEY_CODES, sum, simd.splat_word(self.rows.queries[row].negated_sum as u32))
    }

    #[inline(always)]
    fn write_results<const ROWS: usize, const VECTORS: usize>(
        &mut self,
        simd: S,
        first_row: usize,
        first_column: usize,
        results: [[S::Floats; VECTORS]; ROWS],
    ) {
        self.rows.write_results(simd, first_row, first_column, results);
    }
}

/// The sums of values of one query in one panel, of which a narrow panel uses a prefix.
pub type PanelSums = [f32; PANEL_WIDTH];

/// Weights times one widened panel of the values of the page in `slot`, added to the sums of the pages before it.
pub struct ValueRows<'a> {
    /// As `quantize_weights` leaves them.
    pub weights: &'a [ChunkValues],
    pub slot: usize,
    /// One row for each query.
    pub sums: &'a mut [PanelSums],
}

impl<S: Simd> ProductRows<S> for ValueRows<'_> {
    const HAS_NARROW_PANELS: bool = true;

    type Sum = S::PairSum;

    #[inline(always)]
    fn add_products(simd: S, sum: S::PairSum, left: S::Words, right: S::Words) -> S::PairSum {
        simd.add_pair_products(sum, left, right)
    }

    #[inline(always)]
    fn finish_sum(&self, simd: S, _row: usize, sum: S::PairSum) -> S::Words {
        simd.finish_pair_sum(sum)
    }

    #[inline(always)]
    fn get_left(&self, row: usize, _panel_index: usize) -> &[u32] {
        bytemuck::cast_slice(&self.weights[row][self.slot][..PAGE_POSITIONS / 2])
    }

    #[inline(always)]
    fn write_results<const ROWS: usize, const VECTORS: usize>(
        &mut self,
        simd: S,
        first_row: usize,
        first_column: usize,
        results: [[S::Floats; VECTORS]; ROWS],
    ) {
        let (is_added, sums) = (self.slot > 0, &mut self.sums[first_row..][..ROWS]);
        for row in 0..ROWS {
            for vector in 0..VECTORS {
                let (lanes, result) = (&mut sums[row][first_column + vector * S::LANES..], results[row][vector]);
                simd.store_floats(
                    if is_added { simd.add_floats(simd.load_floats(lanes), result) } else { result },
                    lanes,
                );
            }
        }
    }
}

/// Weights times the same panel of all pages of a chunk.
pub struct CoarseValueRows<'a> {
    /// As `quantize_coarse_weights` leaves them.
    pub weights: &'a [ChunkValues],
    pub sums: &'a mut [PanelSums],
}

impl<S: Simd> ProductRows<S> for CoarseValueRows<'_> {
    const HAS_NARROW_PANELS: bool = true;

    type Sum = S::Words;

    #[inline(always)]
    fn get_left(&self, row: usize, slot: usize) -> &[u32] {
        bytemuck::cast_slice(&self.weights[row][0][slot * PAGE_POSITIONS / 4..][..PAGE_POSITIONS / 4])
    }

    #[inline(always)]
    fn add_products(simd: S, sum: S::Words, weights: S::Words, values: S::Words) -> S::Words {
        simd.add_code_products(COARSE_WEIGHT_CODES, sum, weights, values)
    }

    #[inline(always)]
    fn finish_sum(&self, simd: S, _row: usize, sum: S::Words) -> S::Words {
        simd.finish_code_sum(COARSE_WEIGHT_CODES, sum, simd.splat_word(0))
    }

    #[inline(always)]
    fn write_results<const ROWS: usize, const VECTORS: usize>(
        &mut self,
        simd: S,
        first_row: usize,
        first_column: usize,
        results: [[S::Floats; VECTORS]; ROWS],
    ) {
        ValueRows { weights: self.weights, slot: 0, sums: self.sums }.write_results(
            simd,
            first_row,
            first_column,
            results,
        );
    }
}
