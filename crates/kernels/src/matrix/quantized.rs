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
//! A tile of up to six input rows passes over a group once. Its dot products stay in registers, and each vector of
//! weights is unpacked just before the rows use it.

use std::mem::MaybeUninit;
use std::sync::atomic::{Ordering, compiler_fence};

use bytemuck::Zeroable;

use super::GROUP_ROWS;
use super::bit_fields::LINE_BYTES;
use super::layout::SCALE_SECTION_BYTES;
use super::tiles::{RowSums, TileKernel};
use crate::block_format::{BlockFormat, IQ4_CODES, MAX_SUBSCALES};
use crate::prefetch::{CACHE_LINE_BYTES, Prefetcher};
use crate::simd::{MAX_LANES, Simd, read_prefix, unroll_eight, write_prefix};
use crate::tiling::{Aligned, REGISTER_TILE_ROWS, zero_prefix};
use crate::{INPUT_BLOCK_COLUMNS, InputBlock};

/// 32 columns of a group.
#[derive(Clone, Copy)]
struct Segment<'a> {
    block: &'a [u8],
    /// The block's scales, then its minimums. Types without subscales use each once, and read it from `block`.
    factors: &'a [[f32; GROUP_ROWS]; 2],
    /// Subscale `i` of row `r` is byte `i * GROUP_ROWS + r`.
    subscales: &'a [u8],
    index_in_block: usize,
}

/// The factors of one part of a segment, for one vector of outputs.
#[derive(Clone, Copy)]
struct PartScales<S: Simd> {
    scale: S::Floats,
    minimum: S::Floats,
}

pub struct QuantizedKernel<const TYPE: u32>;

impl<S: Simd, const TYPE: u32> TileKernel<S> for QuantizedKernel<TYPE> {
    type Input = InputBlock;
    // AVX2 has 16 registers: 10 dot products, 2 vectors of weights, an input, a product and two constants.
    const ROW_LIMIT: usize = match S::LANES {
        1 => 1,
        MAX_LANES => REGISTER_TILE_ROWS,
        _ => 5,
    };

    #[inline(always)]
    fn multiply_tile<const ROWS: usize>(
        simd: S,
        group: &[u8],
        mut rows: [&[InputBlock]; ROWS],
        prefetcher: &mut Prefetcher,
    ) -> [RowSums; ROWS] {
        let format = const { BlockFormat::from_ggml_id(TYPE) };
        let (blocks, block_segments) =
            (group.chunks_exact(format.get_packed_bytes()), format.column_count / INPUT_BLOCK_COLUMNS);
        for row in &mut rows {
            *row = &row[..blocks.len() * block_segments];
        }
        let mut sums = Aligned([[0.0; GROUP_ROWS]; ROWS]);
        for (block_index, block) in blocks.enumerate() {
            prefetcher.prefetch_bytes(format.get_code_section_start());
            let mut factors = Aligned([[0.0; GROUP_ROWS]; 2]);
            let mut buffer = Aligned([MaybeUninit::uninit(); MAX_SUBSCALES * GROUP_ROWS]);
            let subscales = zero_prefix(&mut buffer.0, format.get_subscale_fields().field_count * LINE_BYTES);
            unpack_block_scales::<S, TYPE>(simd, block, &mut factors.0, subscales);
            for index_in_block in 0..block_segments {
                let segment = Segment { block, factors: &factors.0, subscales, index_in_block };
                let mut inputs = [&rows[0][0]; ROWS];
                for row in 0..ROWS {
                    // SAFETY: every row has been cut to `block_segments` elements for each of `blocks`.
                    inputs[row] = unsafe { rows[row].get_unchecked(block_index * block_segments + index_in_block) };
                }
                // More vectors of weights share each broadcast of the input, if the registers hold their dot products.
                if const { S::LANES < MAX_LANES && ROWS <= 2 } {
                    add_segment::<S, TYPE, ROWS, 4>(simd, segment, inputs, &mut sums.0, prefetcher);
                } else {
                    add_segment::<S, TYPE, ROWS, 2>(simd, segment, inputs, &mut sums.0, prefetcher);
                }
            }
        }
        sums.0
    }
}

#[inline(always)]
fn add_segment<S: Simd, const TYPE: u32, const ROWS: usize, const VECTORS: usize>(
    simd: S,
    segment: Segment,
    inputs: [&InputBlock; ROWS],
    sums: &mut [RowSums; ROWS],
    prefetcher: &mut Prefetcher,
) {
    for slice in 0..GROUP_ROWS / (VECTORS * S::LANES) {
        add_products::<S, TYPE, ROWS, VECTORS>(simd, segment, inputs, sums, slice, prefetcher);
    }
}

/// Advances the recurrences of the `slice`-th `VECTORS` vectors of outputs by one segment.
#[inline(always)]
fn add_products<S: Simd, const TYPE: u32, const ROWS: usize, const VECTORS: usize>(
    simd: S,
    segment: Segment,
    inputs: [&InputBlock; ROWS],
    sums: &mut [RowSums; ROWS],
    slice: usize,
    prefetcher: &mut Prefetcher,
) {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let (range, steps_per_part, first_lane) = (format.codes, format.part_columns / 4, slice * VECTORS * S::LANES);
    let mut dots = [[simd.splat_word(0); VECTORS]; ROWS];
    let mut terms = [[simd.splat_floats(0.0); VECTORS]; ROWS];
    unroll_eight!(|step| {
        if const { S::LANES < MAX_LANES } {
            // Stops LLVM from keeping loaded values for later steps and slices, for which the registers are too few.
            compiler_fence(Ordering::SeqCst);
        }
        let part = step / steps_per_part;
        let codes = unpack_codes::<S, TYPE, VECTORS>(simd, segment, step, first_lane, prefetcher);
        for row in 0..ROWS {
            let input_codes = simd.splat_word(read_prefix(&inputs[row].codes[4 * step..]));
            let negated_sum = load_negated_sum(simd, inputs[row], format.part_columns, part);
            for vector in 0..VECTORS {
                dots[row][vector] = if step.is_multiple_of(steps_per_part) {
                    simd.start_code_sum(range, negated_sum, codes[vector], input_codes)
                } else {
                    simd.add_code_products(range, dots[row][vector], codes[vector], input_codes)
                };
            }
        }
        if (step + 1).is_multiple_of(steps_per_part) {
            let scales = unpack_scales::<S, TYPE, VECTORS>(simd, segment, part, first_lane);
            for row in 0..ROWS {
                for vector in 0..VECTORS {
                    let (term, dot) = (&mut terms[row][vector], dots[row][vector]);
                    *term = add_part::<S, TYPE>(simd, *term, dot, scales[vector], inputs[row], part);
                    if step == 7 {
                        let lanes = &mut sums[row][first_lane + vector * S::LANES..];
                        add_term::<S, TYPE>(simd, lanes, *term, scales[vector], inputs[row]);
                    }
                }
            }
        }
    });
    prefetcher.advance_bytes(format.stored_bits * 4 * VECTORS * S::LANES);
}

/// Scales the dot product of `part`, and adds it to the `term` of the parts before it.
#[inline(always)]
fn add_part<S: Simd, const TYPE: u32>(
    simd: S,
    term: S::Floats,
    dot: S::Words,
    PartScales { scale, minimum }: PartScales<S>,
    input: &InputBlock,
    part: usize,
) -> S::Floats {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let negated_sum = load_negated_sum(simd, input, format.part_columns, part);
    let dot = simd.convert_integers(simd.finish_code_sum(format.codes, dot, negated_sum));
    let term = if part == 0 { simd.multiply_floats(dot, scale) } else { simd.multiply_add(dot, scale, term) };
    if format.has_minimum && format.part_columns < INPUT_BLOCK_COLUMNS {
        let input_sum = simd.convert_integers(simd.subtract_words(Zeroable::zeroed(), negated_sum));
        return simd.multiply_add(minimum, input_sum, term);
    }
    term
}

/// Adds the `term` of a whole segment to the sums in `lanes`.
#[inline(always)]
fn add_term<S: Simd, const TYPE: u32>(
    simd: S,
    lanes: &mut [f32],
    term: S::Floats,
    scales: PartScales<S>,
    input: &InputBlock,
) {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let mut sum = simd.multiply_add(term, simd.splat_floats(input.scale), simd.load_floats(lanes));
    if format.has_minimum && format.part_columns == INPUT_BLOCK_COLUMNS {
        sum = simd.multiply_add(scales.minimum, simd.splat_floats(input.scaled_sum), sum);
    }
    simd.store_floats(sum, lanes);
}

/// Unpacks columns `4 * step..4 * step + 4` of a segment, with one prefetch beside each load of a new cache line.
#[inline(always)]
fn unpack_codes<S: Simd, const TYPE: u32, const VECTORS: usize>(
    simd: S,
    Segment { block, index_in_block, .. }: Segment,
    step: usize,
    first_lane: usize,
    prefetcher: &Prefetcher,
) -> [S::Words; VECTORS] {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let segment_bytes = format.stored_bits * LINE_BYTES;
    let lines = &block[format.get_code_section_start() + index_in_block * segment_bytes..][..segment_bytes];
    let mut codes = [simd.splat_word(0); VECTORS];
    for vector in 0..VECTORS {
        let read_bytes = 4 * (step * VECTORS + vector) * S::LANES;
        if step < format.stored_bits && read_bytes.is_multiple_of(CACHE_LINE_BYTES) {
            prefetcher.prefetch_line(read_bytes / CACHE_LINE_BYTES);
        }
        let stored = format.get_code_fields().unpack_field(simd, &lines[4 * (first_lane + vector * S::LANES)..], step);
        let unsigned = if format.has_lookup() { simd.look_up_bytes(IQ4_CODES, stored) } else { stored };
        codes[vector] = simd.prepare_codes(format.codes, unsigned);
    }
    codes
}

#[inline(always)]
fn unpack_scales<S: Simd, const TYPE: u32, const VECTORS: usize>(
    simd: S,
    segment: Segment,
    part: usize,
    first_lane: usize,
) -> [PartScales<S>; VECTORS] {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let index = segment.index_in_block * (INPUT_BLOCK_COLUMNS / format.part_columns) + part;
    let mut scales = [PartScales::<S> { scale: simd.splat_floats(0.0), minimum: simd.splat_floats(0.0) }; VECTORS];
    for vector in 0..VECTORS {
        let lane = first_lane + vector * S::LANES;
        scales[vector].scale = load_scale::<S, TYPE>(simd, segment, 0, index, lane);
        if format.has_minimum {
            scales[vector].minimum = load_scale::<S, TYPE>(simd, segment, 1, index, lane);
        }
    }
    scales
}

#[inline(always)]
fn unpack_block_scales<S: Simd, const TYPE: u32>(
    simd: S,
    block: &[u8],
    factors: &mut [[f32; GROUP_ROWS]; 2],
    subscales: &mut [u8],
) {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let fields = format.get_subscale_fields();
    if format.subscale_bits == 0 {
        return;
    }
    for vector in 0..GROUP_ROWS / S::LANES {
        let (lane, offset) = (vector * S::LANES, 4 * vector * S::LANES);
        for section in 0..=usize::from(format.has_minimum) {
            simd.store_floats(load_factor(simd, block, section, lane), &mut factors[section][lane..]);
        }
        let lines = &block[format.get_subscale_section_start() + offset..];
        unroll_eight!(|field| {
            if field < fields.field_count {
                let bytes = fields.unpack_field(simd, lines, field);
                write_prefix(bytes, &mut subscales[field * LINE_BYTES + offset..]);
            }
        });
    }
}

/// The scales (`section` 0) or the minimums (1) of `block`.
#[inline(always)]
fn load_factor<S: Simd>(simd: S, block: &[u8], section: usize, lane: usize) -> S::Floats {
    simd.load_f16(&block[section * SCALE_SECTION_BYTES + 2 * lane..])
}

/// The block's factors in `section` times their subscales for part `index` of the block. The product is exact.
#[inline(always)]
fn load_scale<S: Simd, const TYPE: u32>(
    simd: S,
    Segment { block, factors, subscales, .. }: Segment,
    section: usize,
    index: usize,
    lane: usize,
) -> S::Floats {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    if format.subscale_bits == 0 {
        return load_factor(simd, block, section, lane);
    }
    let scale = simd.load_floats(&factors[section][lane..]);
    let stored = simd.load_i8(&subscales[(section * format.count_parts() + index) * GROUP_ROWS + lane..]);
    let subscale = simd.subtract_words(stored, simd.splat_word(format.subscale_offset.into()));
    simd.multiply_floats(scale, simd.convert_integers(subscale))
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
