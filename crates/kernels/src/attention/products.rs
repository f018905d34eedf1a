//! The 16-bit integer matrix product behind both the scores and the weighted sum of values.

use bytemuck::Zeroable;

use super::page::PANEL_WIDTH;
use crate::prefetch::{CACHE_LINE_BYTES, Prefetcher};
use crate::simd::{MAX_LANES, Simd, read_prefix, unroll_eight};
use crate::tiling::{REGISTER_TILE_ROWS, split_evenly, with_constant_rows};

const UNROLLED_LINES: usize = 4;

/// The rows of a [`PairProduct`]: its left operand and the use of its results.
pub trait ProductRows<S: Simd> {
    /// One word for each line of the panel, which has a multiple of `UNROLLED_LINES`.
    fn get_left<const ROWS: usize>(&self, first_row: usize) -> [&[u32]; ROWS];

    fn write_results<const ROWS: usize, const VECTORS: usize>(
        &mut self,
        simd: S,
        first_row: usize,
        first_column: usize,
        results: [[S::Floats; VECTORS]; ROWS],
    );
}

/// For each row and column, the exact sum over the lines of `dot(left[row][line], panel[line][column])`, converted to
/// `f32`. Each element of `left` and `panel` is a word that holds two 16-bit codes.
pub struct PairProduct<'a> {
    pub row_count: usize,
    pub panel: &'a [u8],
    /// A multiple of `MAX_LANES`.
    pub column_count: usize,
    /// The product prefetches from here: as many bytes as it reads, divided by `prefetch_divisor`.
    pub later_bytes: *const u8,
    pub prefetch_divisor: usize,
}

impl PairProduct<'_> {
    #[inline(always)]
    pub fn compute_products<S: Simd>(&self, simd: S, rows: &mut impl ProductRows<S>) {
        let tiles = split_evenly(self.row_count, REGISTER_TILE_ROWS);
        let prefetcher = &mut Prefetcher::new(self.later_bytes, tiles.len() * self.prefetch_divisor);
        for tile in tiles {
            with_constant_rows!(tile.len(), |ROWS| {
                // 24 sums fit 32 registers; AVX2 has 16 registers, and NEON needs two for each sum.
                if self.column_count < PANEL_WIDTH {
                    self.compute_tile::<S, ROWS, 1>(simd, rows, tile.start, prefetcher)
                } else if const { S::LANES == MAX_LANES } {
                    self.compute_tile::<S, ROWS, 4>(simd, rows, tile.start, prefetcher)
                } else {
                    self.compute_tile::<S, ROWS, 2>(simd, rows, tile.start, prefetcher)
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
        shared_prefetcher: &mut Prefetcher,
    ) {
        simd.call_compiled(
            #[inline(always)]
            move || {
                // Only whole panels take several vectors, and a constant width saves the address arithmetic.
                let column_count = if VECTORS > 1 { PANEL_WIDTH } else { self.column_count };
                let mut prefetcher = *shared_prefetcher;
                for tile in 0..column_count / (VECTORS * S::LANES) {
                    let (left, column) = (rows.get_left::<ROWS>(first_row), tile * VECTORS * S::LANES);
                    let results: [[_; VECTORS]; ROWS] =
                        multiply_columns(simd, left, self.panel, column_count, column, &mut prefetcher);
                    rows.write_results(simd, first_row, column, results);
                }
                *shared_prefetcher = prefetcher;
            },
        )
    }
}

#[inline(always)]
fn multiply_columns<S: Simd, const ROWS: usize, const VECTORS: usize>(
    simd: S,
    left: [&[u32]; ROWS],
    panel: &[u8],
    column_count: usize,
    first_column: usize,
    prefetcher: &mut Prefetcher,
) -> [[S::Floats; VECTORS]; ROWS] {
    let step_count = left[0].len() / UNROLLED_LINES;
    let mut steps: [&[[u32; UNROLLED_LINES]]; ROWS] = [&[]; ROWS];
    for row in 0..ROWS {
        steps[row] = &left[row].as_chunks().0[..step_count];
    }
    let mut sums = [[S::PairSum::zeroed(); VECTORS]; ROWS];
    for (step, lines) in (0..step_count).zip(panel.chunks_exact(4 * UNROLLED_LINES * column_count)) {
        unroll_eight!(|line| {
            if line < UNROLLED_LINES {
                let mut right = [S::Words::zeroed(); VECTORS];
                for vector in 0..VECTORS {
                    let read_bytes = 4 * (line * VECTORS + vector) * S::LANES;
                    if read_bytes.is_multiple_of(CACHE_LINE_BYTES) {
                        prefetcher.prefetch_line(read_bytes / CACHE_LINE_BYTES);
                    }
                    right[vector] = read_prefix(&lines[4 * (line * column_count + first_column + vector * S::LANES)..]);
                }
                for row in 0..ROWS {
                    let pair = simd.splat_word(steps[row][step][line]);
                    for vector in 0..VECTORS {
                        sums[row][vector] = simd.add_pair_products(sums[row][vector], pair, right[vector]);
                    }
                }
            }
        });
        prefetcher.advance_bytes(4 * UNROLLED_LINES * VECTORS * S::LANES);
    }
    let mut results = [[simd.splat_floats(0.0); VECTORS]; ROWS];
    for row in 0..ROWS {
        for vector in 0..VECTORS {
            results[row][vector] = simd.convert_integers(simd.finish_pair_sum(sums[row][vector]));
        }
    }
    results
}
