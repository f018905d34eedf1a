//! Products of large batches with types that are costly to unpack (`journal/kernels-matrix.md`).
//!
//! A strip of a group's columns is unpacked into the first-level cache once, and then multiplied by many tiles.

use std::mem::MaybeUninit;

use bytemuck::Zeroable;

use super::GROUP_ROWS;
use super::quantized::{NARROW_TILE_ROWS, QuantizedKernel, add_segment};
use super::segment::{UnpackedSegment, visit_segments};
use super::terms::RowTerms;
use super::tiles::{Output, Product, RowSums, TileKernel};
use crate::block_format::{BlockFormat, MAX_BLOCK_COLUMNS};
use crate::input::InputRows;
use crate::prefetch::{CacheLevel, Prefetcher, prefetch_lines};
use crate::simd::{MAX_LANES, Simd};
use crate::tiling::{Aligned, split_evenly, with_constant_rows, zero_prefix};
use crate::{INPUT_BLOCK_COLUMNS, InputBlock};

const STRIP_SEGMENTS: usize = MAX_BLOCK_COLUMNS / INPUT_BLOCK_COLUMNS;

/// The fewest tiles for which unpacking first is faster.
const MIN_UNPACKED_TILE_COUNT: usize = 3;

/// From this many rows, every tile has one of the two largest sizes.
pub const MIN_UNPACKED_ROWS: usize = MIN_UNPACKED_TILE_COUNT * (NARROW_TILE_ROWS - 1);

/// The most input rows that share an unpacked strip. Their sums take 128 bytes each, and their terms 192.
const PASS_ROWS: usize = 16 * NARROW_TILE_ROWS;

/// AVX-512 unpacks on ports that its dot products leave idle.
pub const fn is_costly_to_unpack<S: Simd, const TYPE: u32>() -> bool {
    S::LANES > 1 && S::LANES < MAX_LANES && BlockFormat::from_ggml_id(TYPE).stored_bits < 8
}

/// Types with a codebook are unpacked for any number of rows.
const fn has_tile<S: Simd, const TYPE: u32>(row_count: usize) -> bool {
    let row_limit = <QuantizedKernel<TYPE> as TileKernel<S>>::ROW_LIMIT;
    row_count <= row_limit && (row_count + 1 >= row_limit || BlockFormat::from_ggml_id(TYPE).has_codebook())
}

/// How a group's bytes become strips.
#[derive(Clone, Copy)]
pub struct StripFormat<S> {
    /// The packed size of every strip but the last.
    pub byte_count: usize,
    /// Returns the number of segments that it wrote.
    pub unpack: fn(S, &[u8], &mut [UnpackedSegment; STRIP_SEGMENTS]) -> usize,
}

/// Needs at least `MIN_UNPACKED_ROWS` rows.
pub fn multiply_batch<S: Simd, const TYPE: u32>(simd: S, product: &mut Product, inputs: InputRows<InputBlock>) {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let byte_count = STRIP_SEGMENTS / format.count_segments() * format.get_packed_bytes();
    multiply_strips::<S, TYPE>(simd, product, inputs, StripFormat { byte_count, unpack: unpack_strip::<S, TYPE> });
}

fn unpack_strip<S: Simd, const TYPE: u32>(
    simd: S,
    blocks: &[u8],
    unpacked: &mut [UnpackedSegment; STRIP_SEGMENTS],
) -> usize {
    simd.call_compiled(
        #[inline(always)]
        move || {
            visit_segments::<S, TYPE>(
                simd,
                blocks,
                #[inline(always)]
                |index, segment| unpacked[index].store_segment(simd, segment),
            )
        },
    );
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    blocks.len() / format.get_packed_bytes() * format.count_segments()
}

/// The strips have the codes and parts of `TYPE`.
pub fn multiply_strips<S: Simd, const TYPE: u32>(
    simd: S,
    product: &mut Product,
    inputs: InputRows<InputBlock>,
    strips: StripFormat<S>,
) {
    simd.call_compiled(
        #[inline(always)]
        move || multiply_groups::<S, TYPE>(simd, product, inputs, strips),
    )
}

#[inline(always)]
fn multiply_groups<S: Simd, const TYPE: u32>(
    simd: S,
    product: &mut Product,
    inputs: InputRows<InputBlock>,
    strips: StripFormat<S>,
) {
    let row_limit = <QuantizedKernel<TYPE> as TileKernel<S>>::ROW_LIMIT;
    let passes = split_evenly(inputs.get_row_count(), PASS_ROWS);
    let mut unpacked = [UnpackedSegment::zeroed(); STRIP_SEGMENTS];
    let mut sum_buffer = Aligned([MaybeUninit::<RowSums>::uninit(); PASS_ROWS]);
    let mut term_buffer = [MaybeUninit::<RowTerms>::uninit(); PASS_ROWS];
    let has_terms = matches!(product.output, Output::Terms(_));
    let [group_segments, term_segments] =
        [product.shape.get_column_count(), product.term_size.column_count].map(|count| count / INPUT_BLOCK_COLUMNS);
    let tile_count = passes.clone().map(|pass| pass.len().div_ceil(row_limit)).sum();
    let reread_bytes = if passes.len() > 1 { product.shape.get_group_bytes() } else { 0 };
    for mut group in product.list_groups(tile_count, reread_bytes) {
        for pass in passes.clone() {
            let mut rows: [&[InputBlock]; PASS_ROWS] = [&[]; _];
            for (row, index) in rows.iter_mut().zip(pass.clone()) {
                *row = inputs.get_row(index);
                group.prefetch_output(&product.output, index);
            }
            let sums = zero_prefix(&mut sum_buffer.0, pass.len());
            let row_terms = zero_prefix(&mut term_buffer, if has_terms { pass.len() } else { 0 });
            let mut term_end = term_segments.min(group_segments);
            for (strip_index, blocks) in group.bytes.chunks(strips.byte_count).enumerate() {
                let segment_count = (strips.unpack)(simd, blocks, &mut unpacked);
                let mut strip = Strip {
                    segments: &unpacked[..segment_count],
                    first_segment: strip_index * STRIP_SEGMENTS,
                    term_ends: 0,
                };
                while has_terms && (strip.first_segment + 1..=strip.first_segment + segment_count).contains(&term_end) {
                    strip.term_ends |= 1 << (term_end - strip.first_segment - 1);
                    term_end = if term_end < group_segments { group_segments.min(term_end + term_segments) } else { 0 };
                }
                for tile in split_evenly(pass.len(), row_limit) {
                    let (rows, sums, prefetcher) =
                        (&rows[tile.clone()], &mut sums[tile.clone()], &mut group.prefetcher);
                    let terms = (&product.output, pass.start + tile.start, row_terms.get_mut(tile).unwrap_or_default());
                    with_constant_rows!(rows.len(), |ROWS| if const { has_tile::<S, TYPE>(ROWS) } {
                        strip.add_tile::<S, TYPE, ROWS>(simd, rows, sums, terms, prefetcher)
                    } else {
                        unreachable!("no tile has row_count {ROWS}")
                    });
                }
            }
            match &mut product.output {
                Output::Floats(output) => group.write_sums(output, pass.start, sums),
                Output::Terms(terms) => terms.add_to_sums(simd, &group, pass.start, row_terms),
            }
        }
    }
}

/// Consecutive segments of a group, of which the first is multiplied with input block `first_segment`.
#[derive(Clone, Copy)]
struct Strip<'a> {
    segments: &'a [UnpackedSegment],
    first_segment: usize,
    /// A bit for each segment that is the last of a term.
    term_ends: u32,
}

impl Strip<'_> {
    /// Advances the recurrences of a tile of `ROWS` rows.
    #[inline(always)]
    fn add_tile<S: Simd, const TYPE: u32, const ROWS: usize>(
        self,
        simd: S,
        rows: &[&[InputBlock]],
        sums: &mut [RowSums],
        (output, first_row, row_terms): (&Output, usize, &mut [RowTerms]),
        shared_prefetcher: &mut Prefetcher,
    ) {
        let sums: &mut [RowSums; ROWS] = sums.try_into().expect("sums has ROWS rows");
        simd.call_compiled(
            #[inline(always)]
            move || {
                let (mut prefetcher, mut blocks) = (shared_prefetcher.with_level(CacheLevel::First), [&[][..]; ROWS]);
                for row in 0..ROWS {
                    blocks[row] = &rows[row][self.first_segment..][..self.segments.len()];
                }
                for (index, segment) in self.segments.iter().enumerate() {
                    let mut inputs = [&blocks[0][index]; ROWS];
                    for row in 0..ROWS {
                        inputs[row] = &blocks[row][index];
                        // A pass has more rows than the CPU prefetches by itself.
                        prefetch_lines(
                            CacheLevel::First,
                            std::ptr::from_ref(inputs[row]).wrapping_add(STRIP_SEGMENTS).cast(),
                            0..1,
                        );
                    }
                    add_segment::<S, TYPE, ROWS, MIN_UNPACKED_TILE_COUNT>(simd, segment, inputs, sums, &mut prefetcher);
                    if self.term_ends >> index & 1 != 0
                        && let Output::Terms(terms) = output
                    {
                        terms.round_tile(simd, first_row, sums, row_terms);
                        *sums = [[0.0; GROUP_ROWS]; ROWS];
                    }
                }
                *shared_prefetcher = prefetcher;
            },
        )
    }
}
