//! Products of several tiles with wide matrices of 8-bit weights (`journal/kernels-real-size.md`).
//!
//! All tiles multiply one strip of a group's columns before any continues. Whole groups, with the prefetched next one,
//! would evict the inputs from the second-level cache.

use std::mem::MaybeUninit;
use std::ops::Range;

use super::quantized::{QuantizedKernel, add_blocks, has_byte_codes};
use super::terms::RowTerms;
use super::tiles::{Group, Output, Product, RowSums, TileKernel};
use super::{GROUP_ROWS, MatrixShape};
use crate::InputBlock;
use crate::block_format::BlockFormat;
use crate::input::InputRows;
use crate::simd::{MAX_LANES, Simd};
use crate::tiling::{Aligned, REGISTER_TILE_ROWS, split_evenly, with_constant_rows, zero_prefix};

/// Their sums take 128 bytes each, and their terms 192.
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
    let (has_terms, term_blocks) =
        (matches!(product.output, Output::Terms(_)), product.term_size.byte_count / block_bytes);
    // A strip has whole terms.
    let unit_blocks = if has_terms { term_blocks } else { 1 };
    let strip_blocks = if tiles.len() == 2 { SHORT_STRIP_BLOCKS } else { LONG_STRIP_BLOCKS };
    let strips = split_evenly(block_count.div_ceil(unit_blocks), strip_blocks.div_ceil(unit_blocks))
        .map(|units| units.start * unit_blocks..block_count.min(units.end * unit_blocks));
    let (mut sum_buffer, mut term_buffer) =
        (Aligned([MaybeUninit::uninit(); MAX_ROWS]), [MaybeUninit::uninit(); MAX_ROWS]);
    let sums = zero_prefix(&mut sum_buffer.0, if strips.len() > 1 && !has_terms { inputs.get_row_count() } else { 0 });
    for group in product.list_groups(tiles.len(), block_count.div_ceil(strips.len()) * block_bytes) {
        let row_terms = zero_prefix(&mut term_buffer, if has_terms { inputs.get_row_count() } else { 0 });
        let mut group = GroupProduct { group, inputs, sums, row_terms, term_blocks, output: &mut product.output };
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
    row_terms: &'a mut [RowTerms],
    term_blocks: usize,
    output: &'a mut Output<'b>,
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
                let (Self { group, inputs, sums, row_terms, term_blocks, output }, format) =
                    (self, const { BlockFormat::from_ggml_id(TYPE) });
                let bytes = blocks.start * format.get_packed_bytes()..blocks.end * format.get_packed_bytes();
                let is_last = bytes.end == group.bytes.len();
                let (mut rows, mut tile_sums) = ([&[][..]; ROWS], [[0.0; GROUP_ROWS]; ROWS]);
                for row in 0..ROWS {
                    rows[row] = &inputs.get_row(first_row + row)[blocks.start * format.count_segments()..];
                    if is_last {
                        group.prefetch_output(output, first_row + row);
                    }
                }
                let (weights, prefetcher) = (&group.bytes[bytes], &mut group.prefetcher);
                let output = match output {
                    Output::Floats(output) => output,
                    Output::Terms(terms) => {
                        let row_terms = &mut row_terms[first_row..][..ROWS];
                        prefetcher.run_at_fastest_level(
                            #[inline(always)]
                            |prefetcher| {
                                for weights in weights.chunks(*term_blocks * format.get_packed_bytes()) {
                                    let sums = add_blocks::<S, TYPE, ROWS, MIN_TILE_COUNT>(
                                        simd, weights, rows, tile_sums, prefetcher,
                                    );
                                    terms.round_tile(simd, first_row, &sums, row_terms);
                                    for row in &mut rows {
                                        *row =
                                            &row[weights.len() / format.get_packed_bytes() * format.count_segments()..];
                                    }
                                }
                            },
                        );
                        if is_last {
                            terms.add_to_sums(simd, group, first_row, row_terms);
                        }
                        return;
                    }
                };
                if blocks.start > 0 {
                    tile_sums.copy_from_slice(&sums[first_row..][..ROWS]);
                }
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
