//! The 16-bit integer matrix product behind both the scores and the weighted sum of values.

use bytemuck::Zeroable;

use crate::prefetch::{CACHE_LINE_BYTES, Prefetcher};
use crate::simd::{MAX_LANES, Simd, read_prefix, write_prefix};
use crate::tiling::with_constant_rows;

/// Part of a page: lines of words that each hold a pair of codes, and the prefetch that accompanies reading them.
pub struct Panel<'a> {
    pub lines: &'a [u8],
    pub prefetcher: Prefetcher,
}

/// `output[row][column] = sum over lines of dot(left[row][line], line[column])`, where the lines are those of all
/// `panels` in order, and the result is converted to `f32`.
pub struct PairProduct<'a, 'b> {
    pub row_count: usize,
    pub left: &'a [u32],
    pub left_stride: usize,
    pub panels: &'a mut [Panel<'b>],
    /// Words in a line: a multiple of `MAX_LANES`.
    pub line_width: usize,
    /// Columns to compute: a multiple of `MAX_LANES`.
    pub column_count: usize,
    pub output: &'a mut [f32],
    pub output_stride: usize,
}

impl PairProduct<'_, '_> {
    #[inline(always)]
    pub fn compute<S: Simd>(mut self, simd: S) {
        let mut column = 0;
        while column < self.column_count {
            // 24 sums fit 32 registers; AVX2 has 16 registers, and NEON needs two for each sum.
            column += with_constant_rows!(self.row_count, |ROWS| {
                if const { S::LANES != MAX_LANES } {
                    self.compute_tile::<S, ROWS, 2>(simd, column)
                } else if self.column_count - column >= 4 * MAX_LANES {
                    self.compute_tile::<S, ROWS, 4>(simd, column)
                } else {
                    self.compute_tile::<S, ROWS, 1>(simd, column)
                }
            });
        }
    }

    /// Returns the number of columns computed.
    #[inline(always)]
    fn compute_tile<S: Simd, const ROWS: usize, const VECTORS: usize>(&mut self, simd: S, column: usize) -> usize {
        simd.call_compiled(
            #[inline(always)]
            move || {
                let (tile_bytes, line_bytes) = (4 * VECTORS * S::LANES, 4 * self.line_width);
                let mut sums = [[S::PairSum::zeroed(); VECTORS]; ROWS];
                let mut first_line = 0;
                for panel in self.panels.iter_mut() {
                    let lines = panel.lines.chunks_exact(line_bytes);
                    let line_count = lines.len();
                    let mut left = [self.left; ROWS];
                    for row in 0..ROWS {
                        left[row] = &self.left[row * self.left_stride + first_line..][..line_count];
                    }
                    let mut prefetcher = panel.prefetcher;
                    for (index, line) in (0..line_count).zip(lines) {
                        if tile_bytes >= CACHE_LINE_BYTES || column.is_multiple_of(MAX_LANES) {
                            prefetcher.prefetch_lines(tile_bytes.div_ceil(CACHE_LINE_BYTES));
                        }
                        let right: [S::Words; VECTORS] = read_vectors::<S, VECTORS>(&line[4 * column..][..tile_bytes]);
                        for row in 0..ROWS {
                            let pair = simd.splat_word(left[row][index]);
                            for vector in 0..VECTORS {
                                sums[row][vector] = simd.add_pair_products(sums[row][vector], pair, right[vector]);
                            }
                        }
                    }
                    panel.prefetcher = prefetcher;
                    first_line += line_count;
                }
                for row in 0..ROWS {
                    let output = &mut self.output[row * self.output_stride + column..][..VECTORS * S::LANES];
                    for vector in 0..VECTORS {
                        let sum = simd.convert_integers(simd.finish_pair_sum(sums[row][vector]));
                        write_prefix(sum, &mut output[vector * S::LANES..]);
                    }
                }
                VECTORS * S::LANES
            },
        )
    }
}

#[inline(always)]
fn read_vectors<S: Simd, const VECTORS: usize>(bytes: &[u8]) -> [S::Words; VECTORS] {
    let mut vectors = [S::Words::zeroed(); VECTORS];
    for index in 0..VECTORS {
        vectors[index] = read_prefix(&bytes[4 * index * S::LANES..]);
    }
    vectors
}
