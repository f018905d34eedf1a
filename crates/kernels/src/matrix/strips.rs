//! Products of several tiles with wide matrices of 8-bit weights (`journal/kernels-real-size.md`).
//!
//! All tiles multiply one strip of a group's columns before any continues. Whole groups, with the prefetched next one,
//! would evict the inputs from the second-level cache.

use std::mem::MaybeUninit;
use std::ops::Range;

use super::quantized::{QuantizedKernel, add_blocks, has_byte_codes};
use super::tiles::{Group, Product, RowSums, TileKernel};
use super::{GROUP_ROWS, MatrixShape};
use crate::block_format::BlockFormat;
use crate::input::InputRows;
use crate::simd::{MAX_LANES, Simd};
use crate::tiling::{Aligned, REGISTER_TILE_ROWS, split_evenly, with_constant_rows, zero_prefix};
use crate::{InputBlock, OutputRows};

/// Their sums take 128 bytes each.
const MAX_ROWS: usize = 512;

/// Two tiles take about as long as reading the weights. Their strips fit the first-level cache, so that the second tile
/// leaves the miss buffers to prefetching.
const SHORT_STRIP_BLOCKS: usize = 16;
const LONG_STRIP_BLOCKS: usize = 96;

pub const fn supports_type<S: Simd, const TYPE: u32>() -> bool {
    S::LANES == MAX_LANES && has_byte_codes(TYPE)
}

/// A narrower group stays in the first-level cache as a whole.
pub fn supports_size(shape: &MatrixShape, row_count: usize) -> bool {
    (REGISTER_TILE_ROWS + 1..=MAX_ROWS).contains(&row_count)
        && shape.get_column_count() >= 2 * SHORT_STRIP_BLOCKS * shape.get_tensor_type().get_block_columns()
}

/// Requires `supports_size`.
pub fn multiply_rows<S: Simd, const TYPE: u32>(simd: S, product: &mut Product, inputs: InputRows<InputBlock>) {
    let block_bytes = const { BlockFormat::from_ggml_id(TYPE).get_packed_bytes() };
    let tiles = split_evenly(inputs.get_row_count(), <QuantizedKernel<TYPE> as TileKernel<S>>::ROW_LIMIT);
    let block_count = product.shape.get_group_bytes() / block_bytes;
    let strips = split_evenly(block_count, if tiles.len() == 2 { SHORT_STRIP_BLOCKS } else { LONG_STRIP_BLOCKS });
    let mut buffer = Aligned([MaybeUninit::uninit(); MAX_ROWS]);
    let sums = zero_prefix(&mut buffer.0, if strips.len() > 1 { inputs.get_row_count() } else { 0 });
    for group in product.list_groups(tiles.len(), block_count.div_ceil(strips.len()) * block_bytes) {
        let mut group = GroupProduct { group, inputs, sums, output: &mut product.output };
        for blocks in strips.clone() {
            for rows in tiles.clone() {
                with_constant_rows!(rows.len(), |ROWS| if tiles.len() == 2 {
                    group.add_tile::<S, TYPE, ROWS, 1>(simd, rows.start, blocks.clone())
                } else {
                    group.add_tile::<S, TYPE, ROWS, 3>(simd, rows.start, blocks.clone())
                });
            }
        }
    }
}

struct GroupProduct<'a, 'b> {
    group: Group<'a>,
    inputs: InputRows<'a, InputBlock>,
    /// Of each input row, between two strips.
    sums: &'a mut [RowSums],
    output: &'a mut OutputRows<'b>,
}

impl GroupProduct<'_, '_> {
    #[inline(always)]
    fn add_tile<S: Simd, const TYPE: u32, const ROWS: usize, const MIN_TILE_COUNT: usize>(
        &mut self,
        simd: S,
        first_row: usize,
        blocks: Range<usize>,
    ) {
        if const { ROWS < REGISTER_TILE_ROWS / 2 || ROWS > <QuantizedKernel<TYPE> as TileKernel<S>>::ROW_LIMIT } {
            unreachable!("no tile has row_count {ROWS}");
        }
        simd.call_compiled(
            #[inline(always)]
            move || {
                let (Self { group, inputs, sums, output }, format) = (self, const { BlockFormat::from_ggml_id(TYPE) });
                let bytes = blocks.start * format.get_packed_bytes()..blocks.end * format.get_packed_bytes();
                let is_last = bytes.end == group.bytes.len();
                let (mut rows, mut tile_sums) = ([&[][..]; ROWS], [[0.0; GROUP_ROWS]; ROWS]);
                for row in 0..ROWS {
                    rows[row] = &inputs.get_row(first_row + row)[blocks.start * format.count_segments()..];
                    if is_last {
                        group.prefetch_output(output, first_row + row);
                    }
                }
                if blocks.start > 0 {
                    tile_sums.copy_from_slice(&sums[first_row..][..ROWS]);
                }
                let (weights, prefetcher) = (&group.bytes[bytes], &mut group.prefetcher);
                let tile_sums = prefetcher.run_at_fastest_level(
                    #[inline(always)]
                    |prefetcher| {
                        add_blocks::<S, TYPE, ROWS, MIN_TILE_COUNT>(simd, weights, rows, tile_sums, prefetcher)
                    },
                );
                if is_last {
                    group.write_tile(output, first_row, tile_sums);
                } else {
                    sums[first_row..][..ROWS].copy_from_slice(&tile_sums);
                }
            },
        )
    }
}
