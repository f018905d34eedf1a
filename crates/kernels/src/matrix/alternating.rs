//! Products of a few tiles whose arithmetic takes about as long as reading the weights (`journal/kernels-real-size.md`).
//!
//! The tiles alternate over strips that fit the first-level cache. Reading a whole group again from the second level
//! would occupy the miss buffers that prefetching needs.

use std::mem::MaybeUninit;

use super::MatrixShape;
use super::quantized::add_blocks;
use super::tiles::{Product, RowSums};
use crate::InputBlock;
use crate::block_format::BlockFormat;
use crate::input::InputRows;
use crate::prefetch::Prefetcher;
use crate::simd::{MAX_LANES, Simd};
use crate::tiling::{Aligned, REGISTER_TILE_ROWS, split_evenly, with_constant_rows, zero_prefix};

/// More rows are limited by arithmetic.
const MAX_ROWS: usize = 3 * REGISTER_TILE_ROWS;
const STRIP_BLOCKS: usize = 12;

pub const fn is_limited_by_memory<S: Simd, const TYPE: u32>() -> bool {
    S::LANES == MAX_LANES && BlockFormat::from_ggml_id(TYPE).stored_bits == 8
}

/// A group of two strips stays in the first-level cache as a whole.
pub fn is_faster(shape: &MatrixShape, row_count: usize) -> bool {
    (REGISTER_TILE_ROWS + 1..=MAX_ROWS).contains(&row_count)
        && shape.get_column_count() > 2 * STRIP_BLOCKS * shape.get_tensor_type().get_block_columns()
}

/// Requires `is_faster`.
#[inline(always)]
pub fn multiply_rows<S: Simd, const TYPE: u32>(simd: S, product: &mut Product, inputs: InputRows<InputBlock>) {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let (row_count, strip_bytes) = (inputs.get_row_count(), STRIP_BLOCKS * format.get_packed_bytes());
    let tiles = split_evenly(row_count, REGISTER_TILE_ROWS);
    let mut rows: [&[InputBlock]; MAX_ROWS] = [&[]; _];
    (0..row_count).for_each(|row| rows[row] = inputs.get_row(row));
    let mut sum_buffer = Aligned([MaybeUninit::<RowSums>::uninit(); MAX_ROWS]);
    for mut group in product.list_groups(tiles.len(), strip_bytes) {
        (0..row_count).for_each(|row| group.prefetch_output(&product.output, row));
        let sums = zero_prefix(&mut sum_buffer.0, row_count);
        for (strip_index, strip) in group.bytes.chunks(strip_bytes).enumerate() {
            let first_segment = strip_index * STRIP_BLOCKS * format.count_segments();
            for tile in tiles.clone() {
                let (rows, sums, prefetcher) = (&rows[tile.clone()], &mut sums[tile], &mut group.prefetcher);
                with_constant_rows!(rows.len(), |ROWS| if const { ROWS >= REGISTER_TILE_ROWS / 2 } {
                    add_strip::<S, TYPE, ROWS>(simd, strip, first_segment, rows, sums, prefetcher)
                });
            }
        }
        group.write_sums(&mut product.output, 0, sums);
    }
}

#[inline(always)]
fn add_strip<S: Simd, const TYPE: u32, const ROWS: usize>(
    simd: S,
    strip: &[u8],
    first_segment: usize,
    rows: &[&[InputBlock]],
    sums: &mut [RowSums],
    prefetcher: &mut Prefetcher,
) {
    let sums: &mut [RowSums; ROWS] = sums.try_into().expect("sums has ROWS rows");
    let rows = std::array::from_fn(|row| &rows[row][first_segment..]);
    *sums = add_blocks::<S, TYPE, ROWS>(simd, strip, rows, *sums, prefetcher);
}
