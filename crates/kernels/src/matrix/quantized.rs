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

use std::sync::atomic::{Ordering, compiler_fence};

use super::GROUP_ROWS;
use super::segment::{Factor, Segment, visit_segments};
use super::tiles::{RowSums, TileKernel};
use crate::block_format::BlockFormat;
use crate::input::OffsetTerm;
use crate::prefetch::{CacheLevel, Prefetcher};
use crate::simd::{MAX_LANES, Simd, unroll_eight};
use crate::tiling::{Aligned, REGISTER_TILE_ROWS};
use crate::{INPUT_BLOCK_COLUMNS, InputBlock};

/// The most rows in a tile of vectors narrower than AVX-512's. AVX2 has 16 registers: 10 dot products, 2 vectors of
/// weights, an input, a product and two constants.
pub const NARROW_TILE_ROWS: usize = 5;

/// The `MIN_TILE_COUNT` of a kernel that leaves prefetching to the CPU.
pub const NO_PREFETCH: usize = usize::MAX;

/// The factors of one part of a segment, for one vector of outputs.
#[derive(Clone, Copy)]
struct PartScales<S: Simd> {
    scale: S::Floats,
    minimum: S::Floats,
}

pub const fn has_byte_codes(type_id: u32) -> bool {
    BlockFormat::from_ggml_id(type_id).stored_bits == 8
}

pub struct QuantizedKernel<const TYPE: u32>;

impl<S: Simd, const TYPE: u32> TileKernel<S> for QuantizedKernel<TYPE> {
    type Input = InputBlock;
    const INPUT_COLUMNS: usize = INPUT_BLOCK_COLUMNS;
    const ROW_LIMIT: usize = match S::LANES {
        1 => 1,
        MAX_LANES => REGISTER_TILE_ROWS,
        _ => NARROW_TILE_ROWS,
    };

    #[inline(always)]
    fn multiply_tile<const ROWS: usize>(
        simd: S,
        group: &[u8],
        rows: [&[InputBlock]; ROWS],
        prefetcher: &mut Prefetcher,
    ) -> [RowSums; ROWS] {
        /// Reduces the prefetches of a segment to one.
        const SPARSE: usize = INPUT_BLOCK_COLUMNS;
        const MANY_TILES: usize = 3;
        let sums = [[0.0; GROUP_ROWS]; ROWS];
        // Each of many tiles has few bytes to prefetch, and instructions for more would take the slots of arithmetic.
        if const { S::HAS_NARROW_PRODUCTS && has_byte_codes(TYPE) && ROWS >= NARROW_TILE_ROWS - 1 }
            && prefetcher.has_pass_count(MANY_TILES)
        {
            return prefetcher.run_at_fastest_level(
                #[inline(always)]
                |prefetcher| add_blocks::<S, TYPE, ROWS, MANY_TILES>(simd, group, rows, sums, prefetcher),
            );
        }
        // Arithmetic limits the other tiles, or no CPU with their instruction set needs another level.
        if const { S::LANES < MAX_LANES && !(S::HAS_NARROW_PRODUCTS && (ROWS <= 2 || has_byte_codes(TYPE))) } {
            return prefetcher.run_at_level(
                CacheLevel::First,
                #[inline(always)]
                |prefetcher| add_blocks::<S, TYPE, ROWS, 1>(simd, group, rows, sums, prefetcher),
            );
        }
        prefetcher.run_at_fastest_level(
            #[inline(always)]
            |prefetcher| {
                // So short a loop reads faster through the CPU's own prefetcher.
                if const { ROWS == 1 && has_byte_codes(TYPE) } && prefetcher.get_level() == CacheLevel::Second {
                    return add_blocks::<S, TYPE, ROWS, SPARSE>(simd, group, rows, sums, prefetcher);
                }
                add_blocks::<S, TYPE, ROWS, 1>(simd, group, rows, sums, prefetcher)
            },
        )
    }
}

/// Advances the recurrences of a tile by the packed `blocks`.
#[inline(always)]
pub fn add_blocks<S: Simd, const TYPE: u32, const ROWS: usize, const MIN_TILE_COUNT: usize>(
    simd: S,
    blocks: &[u8],
    mut rows: [&[InputBlock]; ROWS],
    sums: [RowSums; ROWS],
    shared_prefetcher: &mut Prefetcher,
) -> [RowSums; ROWS] {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    for row in &mut rows {
        *row = &row[..blocks.len() / format.get_packed_bytes() * format.count_segments()];
    }
    let (mut sums, mut prefetcher) = (Aligned(sums), *shared_prefetcher);
    visit_segments::<S, TYPE>(
        simd,
        blocks,
        #[inline(always)]
        |index, segment| {
            let mut inputs = [&rows[0][0]; ROWS];
            for row in 0..ROWS {
                // SAFETY: every row has been cut to one element for each segment of `blocks`, which `index` counts.
                inputs[row] = unsafe { rows[row].get_unchecked(index) };
            }
            add_segment::<S, TYPE, ROWS, MIN_TILE_COUNT>(simd, segment, inputs, &mut sums.0, &mut prefetcher);
        },
    );
    *shared_prefetcher = prefetcher;
    sums.0
}

/// Advances the recurrences of a tile by one segment. At least `MIN_TILE_COUNT` tiles share `prefetcher`.
#[inline(always)]
pub fn add_segment<S: Simd, const TYPE: u32, const ROWS: usize, const MIN_TILE_COUNT: usize>(
    simd: S,
    segment: impl Segment<S>,
    inputs: [&InputBlock; ROWS],
    sums: &mut [RowSums; ROWS],
    prefetcher: &mut Prefetcher,
) {
    // More vectors of weights share each broadcast of the input, if the registers hold their dot products.
    if const { S::LANES < MAX_LANES && ROWS <= 2 } {
        for slice in 0..GROUP_ROWS / (4 * S::LANES) {
            add_products::<S, TYPE, ROWS, MIN_TILE_COUNT, 4>(simd, segment, inputs, sums, slice, prefetcher);
        }
    } else {
        for slice in 0..GROUP_ROWS / (2 * S::LANES) {
            add_products::<S, TYPE, ROWS, MIN_TILE_COUNT, 2>(simd, segment, inputs, sums, slice, prefetcher);
        }
    }
}

/// Advances the recurrences of the `slice`-th `VECTORS` vectors of outputs by one segment.
#[inline(always)]
fn add_products<S: Simd, const TYPE: u32, const ROWS: usize, const MIN_TILE_COUNT: usize, const VECTORS: usize>(
    simd: S,
    segment: impl Segment<S>,
    inputs: [&InputBlock; ROWS],
    sums: &mut [RowSums; ROWS],
    slice: usize,
    prefetcher: &mut Prefetcher,
) {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let (range, steps_per_part, first_lane) = (format.codes, format.part_columns / 4, slice * VECTORS * S::LANES);
    // Zen 3 loses a quarter of its bandwidth unless prefetches are evenly spaced: one part for each step, and one more.
    let slice_bytes = format.get_packed_bytes() / format.count_segments() * VECTORS * S::LANES / GROUP_ROWS;
    let prefetch_bytes = if MIN_TILE_COUNT == NO_PREFETCH { 0 } else { slice_bytes.div_ceil(MIN_TILE_COUNT) };
    let mut dots = [[simd.splat_word(0); VECTORS]; ROWS];
    let steps_per_sum = if S::HAS_NARROW_PRODUCTS && range.bits == 8 { 4 } else { steps_per_part };
    let mut code_sums = dots;
    let mut terms = [[simd.splat_floats(0.0); VECTORS]; ROWS];
    unroll_eight!(|step| {
        if const { S::LANES < MAX_LANES } {
            // Stops LLVM from keeping loaded values for later steps and slices, for which the registers are too few.
            compiler_fence(Ordering::SeqCst);
        }
        let part = step / steps_per_part;
        let term = OffsetTerm { offset: range.offset, part_columns: 4 * steps_per_sum, part: step / steps_per_sum };
        prefetcher.prefetch_part(prefetch_bytes, step, 9);
        let mut codes = [simd.splat_word(0); VECTORS];
        for vector in 0..VECTORS {
            codes[vector] = segment.load_codes(simd, step, first_lane + vector * S::LANES);
        }
        for row in 0..ROWS {
            let input_codes = simd.load_splat_codes(&inputs[row].codes, step);
            let offset_term = inputs[row].load_offset_term(simd, term);
            for vector in 0..VECTORS {
                let (sum, dot) = (&mut code_sums[row][vector], &mut dots[row][vector]);
                *sum = if step.is_multiple_of(steps_per_sum) {
                    simd.start_code_sum(range, offset_term, codes[vector], input_codes)
                } else {
                    simd.add_code_products(range, *sum, codes[vector], input_codes)
                };
                if (step + 1).is_multiple_of(steps_per_sum) {
                    let wide = simd.widen_code_sum(*sum);
                    *dot = if step % steps_per_part < steps_per_sum { wide } else { simd.add_words(*dot, wide) };
                }
            }
        }
        if (step + 1).is_multiple_of(steps_per_part) {
            if step == 7 {
                prefetcher.prefetch_part(prefetch_bytes, 8, 9);
            }
            let scales = load_scales::<S, TYPE, VECTORS>(simd, segment, part, first_lane);
            for row in 0..ROWS {
                for vector in 0..VECTORS {
                    let (term, dot) = (&mut terms[row][vector], dots[row][vector]);
                    *term = add_part::<S, TYPE>(simd, *term, dot, scales[vector], inputs[row], part);
                    if step == 7 {
                        let lanes = &mut sums[row][first_lane + vector * S::LANES..];
                        add_term::<S, TYPE>(simd, lanes, *term, scales[vector], inputs[row]);
                    } else {
                        *term = simd.force_evaluation(*term);
                    }
                }
            }
        }
    });
    prefetcher.advance_bytes(slice_bytes);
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
    let dot = simd.convert_integers(dot);
    let term = if part == 0 { simd.multiply_floats(dot, scale) } else { simd.multiply_add(dot, scale, term) };
    if format.has_minimum && format.part_columns < INPUT_BLOCK_COLUMNS {
        // A factor of -32 in one operand and its reciprocal in the other are both exact.
        let input_sum = simd.widen_code_sum(
            input.load_offset_term(simd, OffsetTerm { offset: 32, part_columns: format.part_columns, part }),
        );
        let minimum = simd.multiply_floats(minimum, simd.splat_floats(-1.0 / 32.0));
        return simd.multiply_add(minimum, simd.convert_integers(input_sum), term);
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

#[inline(always)]
fn load_scales<S: Simd, const TYPE: u32, const VECTORS: usize>(
    simd: S,
    segment: impl Segment<S>,
    part: usize,
    first_lane: usize,
) -> [PartScales<S>; VECTORS] {
    let mut scales = [PartScales::<S> { scale: simd.splat_floats(0.0), minimum: simd.splat_floats(0.0) }; VECTORS];
    for vector in 0..VECTORS {
        let lane = first_lane + vector * S::LANES;
        scales[vector].scale = segment.load_factor(simd, Factor::Scale, part, lane);
        if const { BlockFormat::from_ggml_id(TYPE).has_minimum } {
            scales[vector].minimum = segment.load_factor(simd, Factor::Minimum, part, lane);
        }
    }
    scales
}
