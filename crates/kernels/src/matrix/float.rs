//! Products with F32, F16 and BF16 matrices. A group is stored column by column, and each output is the recurrence
//! `sum = fma(weight, input, sum)` over the columns in order.

use super::GROUP_ROWS;
use super::tiles::{RowSums, TileKernel};
use crate::TensorType;
use crate::block_format::load_floats;
use crate::prefetch::{CacheLevel, Prefetcher};
use crate::simd::Simd;
use crate::tiling::REGISTER_TILE_ROWS;

const fn get_value_bytes(id: u32) -> usize {
    TensorType::from_ggml_id(id).unwrap().get_block_bytes()
}

pub fn pack_rows<const TYPE: u32>(source_rows: &[u8], row_bytes: usize, group: &mut [u8]) {
    /// Bytes of a row that are transposed together, so that the destination stays in the first-level cache.
    const STRIP_BYTES: usize = 256;
    let value_bytes = const { get_value_bytes(TYPE) };
    for (strip_index, strip) in group.chunks_mut(STRIP_BYTES * GROUP_ROWS).enumerate() {
        for (row, source) in source_rows.chunks_exact(row_bytes).enumerate() {
            let values = source[strip_index * STRIP_BYTES..].chunks_exact(value_bytes);
            for (column, value) in strip.chunks_exact_mut(GROUP_ROWS * value_bytes).zip(values) {
                column[row * value_bytes..][..value_bytes].copy_from_slice(value);
            }
        }
    }
}

pub struct FloatKernel<const TYPE: u32>;

impl<S: Simd, const TYPE: u32> TileKernel<S> for FloatKernel<TYPE> {
    type Input = f32;
    const INPUT_COLUMNS: usize = 1;
    const ROW_LIMIT: usize = REGISTER_TILE_ROWS;

    #[inline(always)]
    fn multiply_tile<const ROWS: usize>(
        simd: S,
        group: &[u8],
        rows: [&[f32]; ROWS],
        prefetcher: &mut Prefetcher,
    ) -> [RowSums; ROWS] {
        let mut sums = [[0.0; GROUP_ROWS]; ROWS];
        // Few rows need more vectors of outputs to hide the latency of the recurrence.
        if const { S::LANES == 16 || (S::LANES == 8 && ROWS > 3) } {
            add_products::<S, TYPE, ROWS, 2>(simd, group, rows, &mut sums, prefetcher)
        } else {
            add_products::<S, TYPE, ROWS, 4>(simd, group, rows, &mut sums, prefetcher)
        }
        sums
    }
}

#[inline(always)]
fn add_products<S: Simd, const TYPE: u32, const ROWS: usize, const VECTORS: usize>(
    simd: S,
    group: &[u8],
    rows: [&[f32]; ROWS],
    output: &mut [RowSums; ROWS],
    shared_prefetcher: &mut Prefetcher,
) {
    /// Columns computed for all outputs before the next ones, when the registers hold only some of the outputs.
    const STRIP_COLUMNS: usize = 64;
    simd.call_compiled(
        #[inline(always)]
        move || {
            let value_bytes = const { get_value_bytes(TYPE) };
            let (column_bytes, tile_width) = (GROUP_ROWS * value_bytes, VECTORS * S::LANES);
            let strip_columns = if tile_width == GROUP_ROWS { group.len() / column_bytes } else { STRIP_COLUMNS };
            let mut prefetcher = shared_prefetcher.with_level(CacheLevel::First);
            for (strip_index, strip) in group.chunks(strip_columns * column_bytes).enumerate() {
                let column_count = strip.len() / column_bytes;
                let mut inputs = rows;
                for row in 0..ROWS {
                    inputs[row] = &rows[row][strip_index * strip_columns..][..column_count];
                }
                for slice in 0..GROUP_ROWS / tile_width {
                    let first_lane = slice * tile_width;
                    let mut sums = [[simd.splat_floats(0.0); VECTORS]; ROWS];
                    for row in 0..ROWS {
                        for vector in 0..VECTORS {
                            sums[row][vector] = simd.load_floats(&output[row][first_lane + vector * S::LANES..]);
                        }
                    }
                    for (column, bytes) in (0..column_count).zip(strip.chunks_exact(column_bytes)) {
                        if slice == 0 {
                            prefetcher.prefetch_bytes(column_bytes);
                        }
                        let mut weights = [simd.splat_floats(0.0); VECTORS];
                        for vector in 0..VECTORS {
                            let offset = (first_lane + vector * S::LANES) * value_bytes;
                            weights[vector] = load_floats::<S, TYPE>(simd, &bytes[offset..]);
                        }
                        for row in 0..ROWS {
                            let input = simd.splat_floats(inputs[row][column]);
                            for vector in 0..VECTORS {
                                sums[row][vector] = simd.multiply_add(weights[vector], input, sums[row][vector]);
                            }
                        }
                    }
                    for row in 0..ROWS {
                        for vector in 0..VECTORS {
                            simd.store_floats(sums[row][vector], &mut output[row][first_lane + vector * S::LANES..]);
                        }
                    }
                }
            }
            *shared_prefetcher = prefetcher;
        },
    )
}
