//! The 16-bit integer matrix product behind both the scores and the weighted sum of values.

use std::ops::Range;

use bytemuck::Zeroable;

use super::page::PANEL_WIDTH;
use crate::prefetch::{CACHE_LINE_BYTES, Prefetcher};
use crate::simd::{MAX_LANES, Simd, read_prefix, unroll_eight};
use crate::tiling::{REGISTER_TILE_ROWS, split_evenly, with_constant_rows};

const UNROLLED_LINES: usize = 4;

/// For each row and column, the exact sum over the lines of `dot(left[row][line], panel[line][column])`, converted to
/// `f32`. Each element of `left` and `panel` is a word that holds two 16-bit codes.
pub struct PairProduct<'a> {
    pub row_count: usize,
    pub left: &'a [u32],
    pub left_stride: usize,
    pub panel: &'a [u8],
    /// A multiple of `UNROLLED_LINES`.
    pub line_count: usize,
    /// A multiple of `MAX_LANES`.
    pub column_count: usize,
    /// The product prefetches as many of these bytes as it reads.
    pub later_bytes: &'a [u8],
    pub output: &'a mut [f32],
    pub output_stride: usize,
    /// Whether the results are added to `output` or replace it.
    pub is_added: bool,
}

impl PairProduct<'_> {
    #[inline(always)]
    pub fn compute_products<S: Simd>(mut self, simd: S) {
        let tiles = split_evenly(self.row_count, REGISTER_TILE_ROWS);
        let mut prefetcher = Prefetcher::new(self.later_bytes.as_ptr(), tiles.len());
        for rows in tiles {
            with_constant_rows!(rows.len(), |ROWS| {
                // 24 sums fit 32 registers; AVX2 has 16 registers, and NEON needs two for each sum.
                if self.column_count < PANEL_WIDTH {
                    self.compute_rows::<S, ROWS, 1>(simd, rows, &mut prefetcher)
                } else if const { S::LANES == MAX_LANES } {
                    self.compute_rows::<S, ROWS, 4>(simd, rows, &mut prefetcher)
                } else {
                    self.compute_rows::<S, ROWS, 2>(simd, rows, &mut prefetcher)
                }
            });
        }
    }

    #[inline(always)]
    fn compute_rows<S: Simd, const ROWS: usize, const VECTORS: usize>(
        &mut self,
        simd: S,
        rows: Range<usize>,
        shared_prefetcher: &mut Prefetcher,
    ) {
        simd.call_compiled(
            #[inline(always)]
            move || {
                let (tile_width, step_count) = (VECTORS * S::LANES, self.line_count / UNROLLED_LINES);
                // Only whole panels take several vectors, and a constant width saves the address arithmetic.
                let column_count = if VECTORS > 1 { PANEL_WIDTH } else { self.column_count };
                let mut left: [&[[u32; UNROLLED_LINES]]; ROWS] = [&[]; ROWS];
                for row in 0..ROWS {
                    left[row] = &self.left[(rows.start + row) * self.left_stride..].as_chunks().0[..step_count];
                }
                let mut prefetcher = *shared_prefetcher;
                for tile in 0..column_count / tile_width {
                    let column = tile * tile_width;
                    let mut sums = [[S::PairSum::zeroed(); VECTORS]; ROWS];
                    for (step, lines) in (0..step_count).zip(self.panel.chunks_exact(4 * UNROLLED_LINES * column_count))
                    {
                        unroll_eight!(|line| {
                            if line < UNROLLED_LINES {
                                let mut right = [S::Words::zeroed(); VECTORS];
                                for vector in 0..VECTORS {
                                    let read_bytes = 4 * (line * tile_width + vector * S::LANES);
                                    if read_bytes.is_multiple_of(CACHE_LINE_BYTES) {
                                        prefetcher.prefetch_line(read_bytes / CACHE_LINE_BYTES);
                                    }
                                    right[vector] =
                                        read_prefix(&lines[4 * (line * column_count + column + vector * S::LANES)..]);
                                }
                                for row in 0..ROWS {
                                    let pair = simd.splat_word(left[row][step][line]);
                                    for vector in 0..VECTORS {
                                        sums[row][vector] =
                                            simd.add_pair_products(sums[row][vector], pair, right[vector]);
                                    }
                                }
                            }
                        });
                        prefetcher.advance_bytes(4 * UNROLLED_LINES * tile_width);
                    }
                    let output = &mut self.output[rows.start * self.output_stride + column..];
                    if self.is_added {
                        write_sums::<S, ROWS, VECTORS, true>(simd, &sums, output, self.output_stride);
                    } else {
                        write_sums::<S, ROWS, VECTORS, false>(simd, &sums, output, self.output_stride);
                    }
                }
                *shared_prefetcher = prefetcher;
            },
        )
    }
}

#[inline(always)]
fn write_sums<S: Simd, const ROWS: usize, const VECTORS: usize, const IS_ADDED: bool>(
    simd: S,
    sums: &[[S::PairSum; VECTORS]; ROWS],
    output: &mut [f32],
    output_stride: usize,
) {
    for row in 0..ROWS {
        let output = &mut output[row * output_stride..][..VECTORS * S::LANES];
        for vector in 0..VECTORS {
            let lanes = &mut output[vector * S::LANES..];
            let sum = simd.convert_integers(simd.finish_pair_sum(sums[row][vector]));
            simd.store_floats(if IS_ADDED { simd.add_floats(simd.load_floats(lanes), sum) } else { sum }, lanes);
        }
    }
}
