//! The integer matrix products behind both the scores and the weighted sum of values.
//!
//! A row of the left operand is a query or its weights. The right operand is one or more panels of a page.

use std::ops::Range;

use bytemuck::Zeroable;

use super::lookahead::Lookahead;
use super::page::{CODE_BYTES, PANEL_WIDTH, WORD_BYTES};
use crate::prefetch::{CACHE_LINE_BYTES, Prefetcher};
use crate::simd::{MAX_LANES, Simd, read_prefix, unroll_eight};
use crate::tiling::{REGISTER_TILE_ROWS, with_constant_rows};

/// The lines of one step of a product and of the [`Lookahead`].
pub const STEP_LINES: usize = 4;

/// The codes that one step takes from each row.
pub const STEP_CODES: usize = 2 * STEP_LINES;

/// The codes of one row in one step.
pub type Step = [u32; STEP_LINES];

/// The location of a register tile in a product.
#[derive(Clone, Copy)]
pub struct Tile {
    /// Selects one of several products with the same rows.
    pub product: usize,
    pub first_row: usize,
    pub first_column: usize,
    /// The columns of the whole product.
    pub column_count: usize,
}

pub trait Operands<S: Simd> {
    /// Whether `count_columns` can be below `PANEL_WIDTH`.
    const HAS_NARROW_PANELS: bool = false;

    #[inline(always)]
    fn list_products(&self) -> Range<usize> {
        0..1
    }

    #[inline(always)]
    fn count_columns(&self) -> usize {
        PANEL_WIDTH
    }

    fn multiply_tile<const ROWS: usize, const VECTORS: usize>(
        &self,
        simd: S,
        tile: Tile,
        lookahead: &mut Lookahead,
    ) -> [[S::Floats; VECTORS]; ROWS];
}

pub trait ResultWriter<S: Simd> {
    fn write_results<const ROWS: usize, const VECTORS: usize>(
        &mut self,
        simd: S,
        tile: Tile,
        results: [[S::Floats; VECTORS]; ROWS],
    );
}

/// The vectors of columns in a register tile. 24 sums fit 32 registers; AVX2 has 16 registers, and NEON needs two for
/// each sum.
const fn count_tile_vectors<S: Simd>() -> usize {
    if S::LANES == MAX_LANES { 4 } else { 2 }
}

/// The steps in which `row_count` rows are multiplied with `code_count` codes of panels.
#[inline(always)]
pub fn count_product_steps<S: Simd>(row_count: usize, code_count: usize) -> usize {
    row_count.div_ceil(REGISTER_TILE_ROWS) * code_count / (STEP_CODES * count_tile_vectors::<S>() * S::LANES)
}

#[inline(always)]
pub fn compute_products<S: Simd, O: Operands<S>>(
    simd: S,
    row_count: usize,
    operands: &O,
    writer: &mut impl ResultWriter<S>,
    lookahead: &mut Lookahead,
) {
    // The lengths of the tiles differ by at most one, and those of equal length share a call.
    let (mut first_row, mut tile_count) = (0, row_count.div_ceil(REGISTER_TILE_ROWS));
    while tile_count > 0 {
        let tile_rows = (row_count - first_row).div_ceil(tile_count);
        let run_tile_count = row_count - first_row - tile_count * (tile_rows - 1);
        let run = (first_row, run_tile_count);
        (first_row, tile_count) = (first_row + run_tile_count * tile_rows, tile_count - run_tile_count);
        with_constant_rows!(tile_rows, |ROWS| {
            if const { O::HAS_NARROW_PANELS } && operands.count_columns() < PANEL_WIDTH {
                compute_rows::<S, ROWS, 1, false>(simd, run, operands, writer, lookahead)
            } else if const { count_tile_vectors::<S>() == 4 } {
                compute_rows::<S, ROWS, 4, true>(simd, run, operands, writer, lookahead)
            } else {
                compute_rows::<S, ROWS, 2, true>(simd, run, operands, writer, lookahead)
            }
        });
    }
}

#[inline(always)]
fn compute_rows<S: Simd, const ROWS: usize, const VECTORS: usize, const IS_WHOLE_PANEL: bool>(
    simd: S,
    (first_row, tile_count): (usize, usize),
    operands: &impl Operands<S>,
    writer: &mut impl ResultWriter<S>,
    lookahead: &mut Lookahead,
) {
    simd.call_compiled(
        #[inline(always)]
        move || {
            // A constant width saves the address arithmetic.
            let column_count = if IS_WHOLE_PANEL { PANEL_WIDTH } else { operands.count_columns() };
            for product in operands.list_products() {
                for row_index in 0..tile_count {
                    for column_index in 0..column_count / (VECTORS * S::LANES) {
                        let (first_row, first_column) =
                            (first_row + row_index * ROWS, column_index * VECTORS * S::LANES);
                        let tile = Tile { product, first_row, first_column, column_count };
                        writer.write_results(
                            simd,
                            tile,
                            operands.multiply_tile::<ROWS, VECTORS>(simd, tile, lookahead),
                        );
                    }
                }
            }
        },
    )
}

impl Tile {
    /// The lines of each of the first `step_count` steps of `section`.
    #[inline(always)]
    pub fn list_steps(self, section: &[u8], step_count: usize) -> impl Iterator<Item = &[u8]> {
        let step_bytes = CODE_BYTES * STEP_CODES * self.column_count;
        section[..step_count * step_bytes].chunks_exact(step_bytes)
    }

    #[inline(always)]
    fn load_words<S: Simd>(self, lines: &[u8], line: usize, vector: usize) -> S::Words {
        read_prefix(&lines[WORD_BYTES * (line * self.column_count + self.first_column + vector * S::LANES)..])
    }

    /// Adds the products of `lines` with the step of each row, which `get_left` gives.
    #[inline(always)]
    pub fn add_step<'a, S: Simd, const ROWS: usize, const VECTORS: usize>(
        self,
        simd: S,
        get_left: impl Fn(usize) -> &'a Step,
        lines: &[u8],
        prefetcher: &mut Prefetcher,
        sums: &mut [[S::PairSum; VECTORS]; ROWS],
    ) {
        unroll_eight!(|line| {
            if line < STEP_LINES {
                let mut right = [S::Words::zeroed(); VECTORS];
                for vector in 0..VECTORS {
                    let read_bytes = (line * VECTORS + vector) * size_of::<S::Words>();
                    if read_bytes.is_multiple_of(CACHE_LINE_BYTES) {
                        prefetcher.prefetch_line(read_bytes / CACHE_LINE_BYTES);
                    }
                    right[vector] = self.load_words::<S>(lines, line, vector);
                }
                for row in 0..ROWS {
                    let left = simd.splat_word(get_left(row)[line]);
                    for vector in 0..VECTORS {
                        sums[row][vector] = simd.add_pair_products(sums[row][vector], left, right[vector]);
                    }
                }
            }
        });
        prefetcher.advance_bytes(count_step_lines::<S, VECTORS>() * CACHE_LINE_BYTES);
    }
}

/// The cache lines that one step of a tile reads.
pub const fn count_step_lines<S: Simd, const VECTORS: usize>() -> usize {
    (STEP_LINES * VECTORS * size_of::<S::Words>()).div_ceil(CACHE_LINE_BYTES)
}

#[inline(always)]
pub fn finish_sums<S: Simd, const ROWS: usize, const VECTORS: usize>(
    simd: S,
    sums: [[S::PairSum; VECTORS]; ROWS],
) -> [[S::Floats; VECTORS]; ROWS] {
    let mut results = [[S::Floats::zeroed(); VECTORS]; ROWS];
    for row in 0..ROWS {
        for vector in 0..VECTORS {
            results[row][vector] = simd.convert_integers(simd.finish_pair_sum(sums[row][vector]));
        }
    }
    results
}
