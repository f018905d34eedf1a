//! Products with quantized matrices, for every [`BlockFormat`].
//!
//! Each output is a recurrence over its blocks of 32 columns, in order. With exact integer dot products:
//!
//! ```text
//! sum = fma(dot * weight_scale, input_scale, sum)
//! sum = fma(weight_minimum, input_scaled_sum, sum)     if the type has minimums
//! ```
//!
//! Types with two parts of 16 columns add both parts, with their minimums, before the input scale.
//!
//! The weights of 32 columns are unpacked into registers once, and the input rows of a tile pass by them.

use std::mem::MaybeUninit;

use bytemuck::Zeroable;

use super::bit_fields::LINE_BYTES;
use super::layout::SCALE_SECTION_BYTES;
use super::{GROUP_ROWS, Group};
use crate::block_format::{BlockFormat, IQ4_CODES, MAX_SUBSCALES};
use crate::input::InputRows;
use crate::prefetch::{CACHE_LINE_BYTES, Prefetcher, prefetch_address};
use crate::simd::{Simd, read_prefix, unroll_eight, write_prefix};
use crate::tiling::{Aligned, split_evenly, zero_prefix};
use crate::{INPUT_BLOCK_COLUMNS, InputBlock};

/// The most input rows in one pass over a group.
const TILE_ROWS: usize = 32;

/// A batch of long rows exceeds the second-level cache, and a tile has more rows than the CPU prefetches by itself.
const INPUT_PREFETCH_BLOCKS: usize = 4;

/// The running sums of one input row.
type RowSums = Aligned<[f32; GROUP_ROWS]>;

/// Subscale `i` of row `r` is byte `i * GROUP_ROWS + r`.
type Subscales = Aligned<[u8; MAX_SUBSCALES * GROUP_ROWS]>;

/// 32 columns of `S::LANES` matrix rows.
#[derive(Clone, Copy)]
struct Weights<S: Simd> {
    codes: [S::Words; 8],
    scales: [S::Floats; 2],
    minimums: [S::Floats; 2],
}

#[inline(always)]
pub fn multiply_group<S: Simd, const TYPE: u32>(simd: S, group: &mut Group, inputs: InputRows<InputBlock>) {
    if const { S::LANES > 1 } && inputs.get_row_count() == 1 {
        group.prefetch_output(0..1);
        let (rows, mut sums) = ([inputs.get_row(0)], [RowSums::zeroed()]);
        let mut prefetcher = group.create_prefetcher(1);
        // The same steps as for a tile, in an order that keeps the weights and the sums in registers.
        visit_segments::<S, TYPE>(
            simd,
            group.bytes,
            &mut prefetcher,
            #[inline(always)]
            |segment, prefetcher| {
                unroll_eight!(|vector| {
                    if vector < GROUP_ROWS / S::LANES {
                        let lane = vector * S::LANES;
                        let weights = [unpack_weights::<S, TYPE>(simd, segment, lane, prefetcher)];
                        add_products::<S, TYPE, 1, 1>(simd, &weights, &rows, segment.input_index, &mut sums, lane);
                    }
                })
            },
        );
        return group.write_sums(0, &{ sums[0].0 });
    }

    let tiles = split_evenly(inputs.get_row_count(), TILE_ROWS);
    let mut prefetcher = group.create_prefetcher(tiles.len());
    for tile in tiles {
        group.prefetch_output(tile.clone());
        let mut rows: [&[InputBlock]; TILE_ROWS] = [&[]; TILE_ROWS];
        for (row, index) in rows.iter_mut().zip(tile.clone()) {
            *row = inputs.get_row(index);
        }
        let mut sum_buffer = [MaybeUninit::uninit(); TILE_ROWS];
        let (rows, sums) = (&rows[..tile.len()], zero_prefix(&mut sum_buffer, tile.len()));
        visit_segments::<S, TYPE>(
            simd,
            group.bytes,
            &mut prefetcher,
            #[inline(always)]
            |segment, prefetcher| multiply_segment::<S, TYPE>(simd, segment, (rows, sums), prefetcher),
        );
        for (output_row, sums) in tile.zip(sums) {
            group.write_sums(output_row, &sums.0);
        }
    }
}

/// 32 columns of a group.
#[derive(Clone, Copy)]
struct Segment<'a> {
    block: &'a [u8],
    subscales: &'a Subscales,
    index_in_block: usize,
    input_index: usize,
}

#[inline(always)]
fn visit_segments<S: Simd, const TYPE: u32>(
    simd: S,
    group: &[u8],
    prefetcher: &mut Prefetcher,
    mut visit: impl FnMut(Segment, &mut Prefetcher),
) {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let segment_count = format.column_count / INPUT_BLOCK_COLUMNS;
    let mut subscales = Subscales::zeroed();
    for (block_index, block) in group.chunks_exact(format.get_packed_bytes()).enumerate() {
        prefetcher.prefetch_bytes(format.get_code_section_start());
        unpack_subscales::<S, TYPE>(simd, block, &mut subscales);
        for index_in_block in 0..segment_count {
            let input_index = block_index * segment_count + index_in_block;
            visit(Segment { block, subscales: &subscales, index_in_block, input_index }, prefetcher);
        }
    }
}

/// Multiplies two vectors of weights at a time, which then share each broadcast of the input.
#[inline(always)]
fn multiply_segment<S: Simd, const TYPE: u32>(
    simd: S,
    segment: Segment,
    (rows, sums): TileRows,
    prefetcher: &mut Prefetcher,
) {
    for slice in 0..GROUP_ROWS / (2 * S::LANES) {
        let lane = slice * 2 * S::LANES;
        let weights = [
            unpack_weights::<S, TYPE>(simd, segment, lane, prefetcher),
            unpack_weights::<S, TYPE>(simd, segment, lane + S::LANES, prefetcher),
        ];
        let mut remaining = (rows, &mut *sums);
        if const { S::LANES > 1 } {
            remaining = add_row_sets::<S, TYPE, 4>(simd, &weights, remaining, segment.input_index, lane);
            remaining = add_row_sets::<S, TYPE, 2>(simd, &weights, remaining, segment.input_index, lane);
        }
        add_row_sets::<S, TYPE, 1>(simd, &weights, remaining, segment.input_index, lane);
    }
}

#[inline(always)]
fn unpack_subscales<S: Simd, const TYPE: u32>(simd: S, block: &[u8], subscales: &mut Subscales) {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let fields = format.get_subscale_fields();
    for vector in 0..GROUP_ROWS / S::LANES {
        let offset = 4 * vector * S::LANES;
        let lines = &block[format.get_subscale_section_start() + offset..];
        unroll_eight!(|field| {
            if field < fields.field_count {
                let bytes = fields.unpack_field(simd, lines, field);
                write_prefix(bytes, &mut subscales.0[field * LINE_BYTES + offset..]);
            }
        });
    }
}

/// Unpacks the rows from `lane`, with one prefetch beside each load of a new cache line.
#[inline(always)]
fn unpack_weights<S: Simd, const TYPE: u32>(
    simd: S,
    Segment { block, subscales, index_in_block, .. }: Segment,
    lane: usize,
    prefetcher: &mut Prefetcher,
) -> Weights<S> {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let mut weights =
        Weights::<S> { codes: Zeroable::zeroed(), scales: Zeroable::zeroed(), minimums: Zeroable::zeroed() };
    let segment_bytes = format.stored_bits * LINE_BYTES;
    let lines = &block[format.get_code_section_start() + index_in_block * segment_bytes..][..segment_bytes][4 * lane..];
    unroll_eight!(|step| {
        if step < format.stored_bits && (4 * lane).is_multiple_of(CACHE_LINE_BYTES) {
            prefetcher.prefetch_line();
        }
        let stored = format.get_code_fields().unpack_field(simd, lines, step);
        let codes = if format.has_lookup() { simd.look_up_bytes(IQ4_CODES, stored) } else { stored };
        weights.codes[step] = simd.prepare_codes(format.codes, codes);
    });
    let part_count = INPUT_BLOCK_COLUMNS / format.part_columns;
    for part in 0..part_count {
        let index = index_in_block * part_count + part;
        weights.scales[part] = load_scale::<S, TYPE>(simd, block, subscales, index, lane);
        if format.has_minimum {
            let (minimums, index) = (&block[SCALE_SECTION_BYTES..], format.count_parts() + index);
            weights.minimums[part] = load_scale::<S, TYPE>(simd, minimums, subscales, index, lane);
        }
    }
    weights
}

/// The F16 values at the start of `section` times subscale `index`. The product is exact.
#[inline(always)]
fn load_scale<S: Simd, const TYPE: u32>(
    simd: S,
    section: &[u8],
    subscales: &Subscales,
    index: usize,
    lane: usize,
) -> S::Floats {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let scale = simd.load_f16(&section[2 * lane..]);
    if format.subscale_bits == 0 {
        return scale;
    }
    let stored = simd.load_i8(&subscales.0[index * GROUP_ROWS + lane..]);
    let subscale = simd.subtract_words(stored, simd.splat_word(format.subscale_offset.into()));
    simd.multiply_floats(scale, simd.convert_integers(subscale))
}

/// Input rows and their running sums.
type TileRows<'a> = (&'a [&'a [InputBlock]], &'a mut [RowSums]);

/// Calls [`add_products`] for each whole set of `ROWS` rows, and returns the other rows.
#[inline(always)]
fn add_row_sets<'a, S: Simd, const TYPE: u32, const ROWS: usize>(
    simd: S,
    weights: &[Weights<S>; 2],
    (rows, sums): TileRows<'a>,
    input_index: usize,
    first_lane: usize,
) -> TileRows<'a> {
    let ((row_sets, other_rows), (sum_sets, other_sums)) = (rows.as_chunks(), sums.as_chunks_mut());
    for (rows, sums) in row_sets.iter().zip(sum_sets) {
        add_products::<S, TYPE, 2, ROWS>(simd, weights, rows, input_index, sums, first_lane);
    }
    (other_rows, other_sums)
}

/// Advances the recurrences of `ROWS` input rows by block `input_index`.
#[inline(always)]
fn add_products<S: Simd, const TYPE: u32, const VECTORS: usize, const ROWS: usize>(
    simd: S,
    weights: &[Weights<S>; VECTORS],
    rows: &[&[InputBlock]; ROWS],
    input_index: usize,
    sums: &mut [RowSums; ROWS],
    first_lane: usize,
) {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let (range, steps_per_part) = (format.codes, format.part_columns / 4);
    let mut inputs = [&rows[0][input_index]; ROWS];
    for row in 1..ROWS {
        inputs[row] = &rows[row][input_index];
    }
    if VECTORS > 1 && first_lane == 0 {
        for row in 0..ROWS {
            prefetch_address(std::ptr::from_ref(inputs[row]).wrapping_add(INPUT_PREFETCH_BLOCKS).cast());
        }
    }
    let mut dots = [[simd.splat_word(0); VECTORS]; ROWS];
    let mut terms = [[simd.splat_floats(0.0); VECTORS]; ROWS];
    unroll_eight!(|step| {
        let part = step / steps_per_part;
        for row in 0..ROWS {
            let negated_sum = load_negated_sum(simd, inputs[row], format.part_columns, part);
            let input_codes = simd.splat_word(read_prefix(&inputs[row].codes[4 * step..]));
            for vector in 0..VECTORS {
                let (weights, dot, term) = (&weights[vector], &mut dots[row][vector], &mut terms[row][vector]);
                if step.is_multiple_of(steps_per_part) {
                    *dot = simd.start_code_sum(range, negated_sum);
                }
                *dot = simd.add_code_products(range, *dot, weights.codes[step], input_codes);
                if (step + 1).is_multiple_of(steps_per_part) {
                    let (dot, scale) =
                        (simd.convert_integers(simd.finish_code_sum(range, *dot, negated_sum)), weights.scales[part]);
                    *term =
                        if part == 0 { simd.multiply_floats(dot, scale) } else { simd.multiply_add(dot, scale, *term) };
                    if format.has_minimum && format.part_columns < INPUT_BLOCK_COLUMNS {
                        let input_sum = simd.convert_integers(simd.subtract_words(Zeroable::zeroed(), negated_sum));
                        *term = simd.multiply_add(weights.minimums[part], input_sum, *term);
                    }
                }
            }
        }
    });
    for row in 0..ROWS {
        let (scale, scaled_sum) = (simd.splat_floats(inputs[row].scale), simd.splat_floats(inputs[row].scaled_sum));
        for vector in 0..VECTORS {
            let lanes = &mut sums[row].0[first_lane + vector * S::LANES..];
            let mut sum = simd.multiply_add(terms[row][vector], scale, simd.load_floats(lanes));
            if format.has_minimum && format.part_columns == INPUT_BLOCK_COLUMNS {
                sum = simd.multiply_add(weights[vector].minimums[0], scaled_sum, sum);
            }
            simd.store_floats(sum, lanes);
        }
    }
}

/// Minus the sum of the input codes in `part`.
#[inline(always)]
fn load_negated_sum<S: Simd>(simd: S, input: &InputBlock, part_columns: usize, part: usize) -> S::Words {
    let (whole, half) =
        (simd.load_splat_word(input.negated_sum as u32), simd.load_splat_word(input.negated_half_sum as u32));
    match (part_columns, part) {
        (INPUT_BLOCK_COLUMNS, _) => whole,
        (_, 0) => half,
        _ => simd.subtract_words(whole, half),
    }
}
