//! The integer matrix product behind both the scores and the weighted sum of values.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use super::lookahead::Lookahead;
use super::page::PANEL_WIDTH;
use crate::simd::{MAX_LANES, Simd, read_prefix, unroll_eight};
use crate::tiling::{REGISTER_TILE_ROWS, split_evenly, with_constant_rows};

/// The lines of one step of the [`Lookahead`].
const UNROLLED_LINES: usize = 4;

/// The rows of a [`PanelProduct`]: its left operand, the width of its codes and the use of its results.
pub trait ProductRows<S: Simd> {
    type Sum: Pod;

    /// Whether a panel can have fewer than `PANEL_WIDTH` columns.
    const HAS_NARROW_PANELS: bool = false;

    /// One word for each line of the panel, which has a multiple of `UNROLLED_LINES`.
    fn get_left(&self, row: usize, panel_index: usize) -> &[u32];

    #[inline(always)]
    fn start_sum(&self, _simd: S, _row: usize) -> Self::Sum {
        Zeroable::zeroed()
    }

    fn add_products(simd: S, sum: Self::Sum, left: S::Words, right: S::Words) -> Self::Sum;

    fn finish_sum(&self, simd: S, row: usize, sum: Self::Sum) -> S::Words;

    fn write_results<const ROWS: usize, const VECTORS: usize>(
        &mut self,
        simd: S,
        first_row: usize,
        first_column: usize,
        results: [[S::Floats; VECTORS]; ROWS],
    );
}

/// For each row and column, the exact sum over the lines of all `panels` of `dot(left[row][line], panel[line][column])`,
/// converted to `f32`. Each element of `left` and of a panel is a word of codes.
pub struct PanelProduct<'a, const PANELS: usize> {
    pub rows: Range<usize>,
    pub panels: [&'a [u8]; PANELS],
    /// A multiple of `MAX_LANES`.
    pub column_count: usize,
}

/// About how many steps the products of `row_count` rows with panels of `byte_count` bytes take.
#[inline(always)]
pub fn count_product_steps<S: Simd>(row_count: usize, byte_count: usize) -> usize {
    let vector_count = if S::LANES == MAX_LANES { 4 } else { 2 };
    row_count.div_ceil(REGISTER_TILE_ROWS) * byte_count / (4 * UNROLLED_LINES * vector_count * S::LANES)
}

impl<const PANELS: usize> PanelProduct<'_, PANELS> {
    #[inline(always)]
    pub fn compute_products<S: Simd, R: ProductRows<S>>(&self, simd: S, rows: &mut R, lookahead: &mut Lookahead) {
        for tile in split_evenly(self.rows.len(), REGISTER_TILE_ROWS) {
            let first_row = self.rows.start + tile.start;
            with_constant_rows!(tile.len(), |ROWS| {
                // 24 sums fit 32 registers; AVX2 has 16 registers, and NEON needs two for each sum.
                if const { R::HAS_NARROW_PANELS } && self.column_count < PANEL_WIDTH {
                    self.compute_tile::<S, ROWS, 1>(simd, rows, first_row, lookahead)
                } else if const { S::LANES == MAX_LANES } {
                    self.compute_tile::<S, ROWS, 4>(simd, rows, first_row, lookahead)
                } else {
                    self.compute_tile::<S, ROWS, 2>(simd, rows, first_row, lookahead)
                }
            });
        }
    }

    #[inline(always)]
    fn compute_tile<S: Simd, const ROWS: usize, const VECTORS: usize>(
        &self,
        simd: S,
        rows: &mut impl ProductRows<S>,
        first_row: usize,
        lookahead: &mut Lookahead,
    ) {
        simd.call_compiled(
            #[inline(always)]
            move || {
                // Only whole panels take several vectors, and a constant width saves the address arithmetic.
                let column_count = if VECTORS > 1 { PANEL_WIDTH } else { self.column_count };
                for tile in 0..column_count / (VECTORS * S::LANES) {
                    let column = tile * VECTORS * S::LANES;
                    let mut sums = [[Zeroable::zeroed(); VECTORS]; ROWS];
                    for row in 0..ROWS {
                        sums[row] = [rows.start_sum(simd, first_row + row); VECTORS];
                    }
                    for (panel_index, panel) in self.panels.iter().enumerate() {
                        let tile = PanelTile { panel, panel_index, first_row, column_count, first_column: column };
                        tile.add_products(simd, rows, &mut sums, lookahead);
                    }
                    let mut results = [[simd.splat_floats(0.0); VECTORS]; ROWS];
                    for row in 0..ROWS {
                        for vector in 0..VECTORS {
                            results[row][vector] =
                                simd.convert_integers(rows.finish_sum(simd, first_row + row, sums[row][vector]));
                        }
                    }
                    rows.write_results(simd, first_row, column, results);
                }
            },
        )
    }
}

/// The part of one panel that a register tile is multiplied with.
struct PanelTile<'a> {
    panel: &'a [u8],
    panel_index: usize,
    first_row: usize,
    column_count: usize,
    first_column: usize,
}

impl PanelTile<'_> {
    #[inline(always)]
    fn add_products<S: Simd, R: ProductRows<S>, const ROWS: usize, const VECTORS: usize>(
        self,
        simd: S,
        rows: &R,
        sums: &mut [[R::Sum; VECTORS]; ROWS],
        lookahead: &mut Lookahead,
    ) {
        let PanelTile { panel, panel_index, first_row, column_count, first_column } = self;
        let step_count = rows.get_left(first_row, panel_index).len() / UNROLLED_LINES;
        let mut steps: [&[[u32; UNROLLED_LINES]]; ROWS] = [&[]; ROWS];
        for row in 0..ROWS {
            steps[row] = &rows.get_left(first_row + row, panel_index).as_chunks().0[..step_count];
        }
        let mut prefetcher = lookahead.take_steps(step_count);
        for (step, lines) in (0..step_count).zip(panel.chunks_exact(4 * UNROLLED_LINES * column_count)) {
            prefetcher.prefetch_step();
            unroll_eight!(|line| {
                if line < UNROLLED_LINES {
                    let mut right = [S::Words::zeroed(); VECTORS];
                    for vector in 0..VECTORS {
                        right[vector] =
                            read_prefix(&lines[4 * (line * column_count + first_column + vector * S::LANES)..]);
                    }
                    for row in 0..ROWS {
                        let left = simd.splat_word(steps[row][step][line]);
                        for vector in 0..VECTORS {
                            sums[row][vector] = R::add_products(simd, sums[row][vector], left, right[vector]);
                        }
                    }
                }
            });
        }
    }
}
