//! The integer matrix products behind both the scores and the weighted sum of values.
//!
//! A row of the left operand is a query or its weights. The right operand is one or more panels of a page.

use std::ops::Range;

use bytemuck::Zeroable;

use super::lookahead::Lookahead;
use super::page::{PANEL_WIDTH, Panel};
use crate::simd::{MAX_LANES, Simd, read_prefix, unroll_eight};
use crate::tiling::{REGISTER_TILE_ROWS, with_constant_rows};

/// The lines of one step of a product and of the [`Lookahead`].
pub const STEP_LINES: usize = 4;

/// The codes that one step takes from each row.
pub const STEP_CODES: usize = 4 * STEP_LINES;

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
    /// Whether the codes have 16 bits, with which a vector of columns takes two sums.
    const IS_PRECISE: bool;
    const VECTOR_COUNT: usize = count_tile_vectors::<S>(Self::IS_PRECISE);
    /// Whether `count_columns` can be below `PANEL_WIDTH`.
    const HAS_NARROW_PANELS: bool = false;

    #[inline(always)]
    fn count_products(&self) -> usize {
        1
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
const fn count_tile_vectors<S: Simd>(is_precise: bool) -> usize {
    if S::HAS_NARROW_PRODUCTS && !is_precise {
        return PANEL_WIDTH / S::LANES;
    }
    (if S::LANES == MAX_LANES { 4 } else { 2 }) / if is_precise { 2 } else { 1 }
}

/// The steps in which `row_count` rows are multiplied with `code_count` codes of panels.
#[inline(always)]
pub fn count_product_steps<S: Simd>(row_count: usize, code_count: usize, is_precise: bool) -> usize {
    row_count.div_ceil(REGISTER_TILE_ROWS) * code_count / (STEP_CODES * count_tile_vectors::<S>(is_precise) * S::LANES)
}

#[inline(always)]
pub fn compute_products<S: Simd, O: Operands<S>>(
    simd: S,
    rows: Range<usize>,
    operands: &O,
    writer: &mut impl ResultWriter<S>,
    lookahead: &mut Lookahead,
) {
    // The lengths of the tiles differ by at most one, and those of equal length share a call.
    let (mut first_row, mut tile_count) = (rows.start, rows.len().div_ceil(REGISTER_TILE_ROWS));
    while tile_count > 0 {
        let tile_rows = (rows.end - first_row).div_ceil(tile_count);
        let run_tile_count = rows.end - first_row - tile_count * (tile_rows - 1);
        let run = (first_row, run_tile_count);
        (first_row, tile_count) = (first_row + run_tile_count * tile_rows, tile_count - run_tile_count);
        with_constant_rows!(tile_rows, |ROWS| {
            if const { O::HAS_NARROW_PANELS } && operands.count_columns() < PANEL_WIDTH {
                compute_rows::<S, ROWS, 1, false>(simd, run, operands, writer, lookahead)
            } else if const { O::VECTOR_COUNT == 8 } {
                compute_rows::<S, ROWS, 8, true>(simd, run, operands, writer, lookahead)
            } else if const { O::VECTOR_COUNT == 4 } {
                compute_rows::<S, ROWS, 4, true>(simd, run, operands, writer, lookahead)
            } else if const { O::VECTOR_COUNT == 2 } {
                compute_rows::<S, ROWS, 2, true>(simd, run, operands, writer, lookahead)
            } else {
                compute_rows::<S, ROWS, 1, true>(simd, run, operands, writer, lookahead)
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
            for product in 0..operands.count_products() {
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
        let step_bytes = STEP_CODES * self.column_count;
        section[..step_count * step_bytes].chunks_exact(step_bytes)
    }

    #[inline(always)]
    fn load_words<S: Simd>(self, lines: &[u8], line: usize, vector: usize) -> S::Words {
        read_prefix(&lines[4 * (line * self.column_count + self.first_column + vector * S::LANES)..])
    }

    /// One step with 8-bit codes, of which either the left or the right are unsigned. `get_left` gives a row's words,
    /// and the `start` of `Simd::add_narrow_products`.
    #[inline(always)]
    pub fn add_coarse_step<'a, S: Simd, const ROWS: usize, const VECTORS: usize>(
        self,
        simd: S,
        get_left: impl Fn(usize) -> (&'a [u32; STEP_LINES], u32),
        is_left_unsigned: bool,
        lines: &[u8],
        sums: &mut [[S::Words; VECTORS]; ROWS],
    ) {
        let order_factors = |left, right| if is_left_unsigned { [left, right] } else { [right, left] };
        if !S::HAS_NARROW_PRODUCTS {
            return unroll_eight!(|line| {
                if line < STEP_LINES {
                    let mut right = [S::Words::zeroed(); VECTORS];
                    for vector in 0..VECTORS {
                        right[vector] = self.load_words::<S>(lines, line, vector);
                    }
                    for row in 0..ROWS {
                        let left = simd.splat_word(get_left(row).0[line]);
                        for vector in 0..VECTORS {
                            let [unsigned, signed] = order_factors(left, right[vector]);
                            sums[row][vector] = simd.add_byte_products(sums[row][vector], unsigned, signed);
                        }
                    }
                }
            });
        }
        // All lines of two vectors take half of the registers, so the sums stay in memory.
        let vector_count = VECTORS.min(2);
        for first_vector in (0..VECTORS).step_by(vector_count) {
            // Keeps the compiler from copying all broadcast words to the stack.
            std::hint::black_box(&mut *sums);
            let mut right = [[S::Words::zeroed(); STEP_LINES]; 2];
            for line in 0..STEP_LINES {
                for vector in 0..vector_count {
                    right[vector][line] = self.load_words::<S>(lines, line, first_vector + vector);
                }
            }
            for row in 0..ROWS {
                let (words, start) = get_left(row);
                let mut factors = [[[S::Words::zeroed(); 2]; STEP_LINES]; 2];
                for line in 0..STEP_LINES {
                    for vector in 0..vector_count {
                        factors[vector][line] = order_factors(simd.splat_word(words[line]), right[vector][line]);
                    }
                }
                for vector in 0..vector_count {
                    let sum = &mut sums[row][first_vector + vector];
                    *sum = simd.add_narrow_products(*sum, simd.splat_word(start), factors[vector]);
                }
            }
        }
    }

    /// One step with 16-bit codes. `get_left` takes a row and a line. Inverting `inverted_bits` of the panel's codes
    /// makes them signed.
    #[inline(always)]
    pub fn add_precise_step<S: Simd, const ROWS: usize, const VECTORS: usize>(
        self,
        simd: S,
        get_left: impl Fn(usize, usize) -> u64,
        inverted_bits: u8,
        lines: Panel,
        sums: &mut [[[S::PairSum; 2]; VECTORS]; ROWS],
    ) {
        let inverted_bits = simd.splat_word(u32::from_le_bytes([inverted_bits; 4]));
        unroll_eight!(|line| {
            if line < STEP_LINES {
                let mut right = [[S::Words::zeroed(); 2]; VECTORS];
                for vector in 0..VECTORS {
                    let codes = simd.xor_words(self.load_words::<S>(lines.codes, line, vector), inverted_bits);
                    right[vector] = simd.interleave_bytes(self.load_words::<S>(lines.residuals, line, vector), codes);
                }
                for row in 0..ROWS {
                    let left = simd.splat_quad(get_left(row, line));
                    for vector in 0..VECTORS {
                        for index in 0..2 {
                            let sum = &mut sums[row][vector][index];
                            *sum = simd.add_pair_products(*sum, left[index], right[vector][index]);
                        }
                    }
                }
            }
        });
    }
}

/// Adds the halves of the sums of `add_precise_step`, and subtracts the offset of each row.
#[inline(always)]
pub fn finish_precise_sums<S: Simd, const ROWS: usize, const VECTORS: usize>(
    simd: S,
    sums: [[[S::PairSum; 2]; VECTORS]; ROWS],
    get_offset: impl Fn(usize) -> f32,
) -> [[S::Floats; VECTORS]; ROWS] {
    let mut results = [[S::Floats::zeroed(); VECTORS]; ROWS];
    for row in 0..ROWS {
        for vector in 0..VECTORS {
            let [low, high] = sums[row][vector];
            let [first, second] = simd.split_quads([simd.finish_pair_sum(low), simd.finish_pair_sum(high)]);
            let sum = simd.add_floats(simd.convert_integers(first), simd.convert_integers(second));
            results[row][vector] = simd.subtract_floats(sum, simd.splat_floats(get_offset(row)));
        }
    }
    results
}

/// Subtracts the offset of each column from the sums of `add_coarse_step`.
#[inline(always)]
pub fn finish_coarse_sums<S: Simd, const ROWS: usize, const VECTORS: usize>(
    simd: S,
    sums: &[[S::Words; VECTORS]; ROWS],
    offsets: [S::Words; VECTORS],
) -> [[S::Floats; VECTORS]; ROWS] {
    let mut results = [[S::Floats::zeroed(); VECTORS]; ROWS];
    for row in 0..ROWS {
        for vector in 0..VECTORS {
            results[row][vector] = simd.convert_integers(simd.subtract_words(sums[row][vector], offsets[vector]));
        }
    }
    results
}
