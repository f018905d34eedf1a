//! The weights of a segment, which is 32 columns of a quantized group, as vectors of codes and scales.

use std::mem::MaybeUninit;

use bytemuck::Zeroable;

use super::GROUP_ROWS;
use super::bit_fields::LINE_BYTES;
use super::layout::SCALE_SECTION_BYTES;
use crate::INPUT_BLOCK_COLUMNS;
use crate::block_format::{BlockFormat, MAX_SUBSCALES};
use crate::simd::{Simd, read_prefix, unroll_eight, write_prefix};
use crate::tiling::{Aligned, zero_prefix};

/// A factor that each part of a segment has.
#[derive(Clone, Copy)]
pub enum Factor {
    Scale,
    Minimum,
}

/// `lane` is the first of the `S::LANES` rows of the group that a result holds.
pub trait Segment<S: Simd>: Copy {
    /// Columns `4 * step..4 * step + 4`, as `add_code_products` takes them.
    fn load_codes(self, simd: S, step: usize, lane: usize) -> S::Words;

    fn load_factor(self, simd: S, factor: Factor, part: usize, lane: usize) -> S::Floats;
}

/// A segment in the packed layout, which is unpacked at each load.
#[derive(Clone, Copy)]
pub struct PackedSegment<'a, const TYPE: u32> {
    block: &'a [u8],
    index_in_block: usize,
    /// The block's own factors. Types without subscales use each once, and read it from `block`.
    block_factors: &'a [[f32; GROUP_ROWS]; 2],
    /// Subscale `i` of row `r` is byte `i * GROUP_ROWS + r`.
    subscales: &'a [u8],
}

/// Calls `visit` with the index and the weights of each segment of `blocks`.
#[inline(always)]
pub fn visit_segments<S: Simd, const TYPE: u32>(
    simd: S,
    blocks: &[u8],
    mut visit: impl FnMut(usize, PackedSegment<TYPE>),
) {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    for (block_index, block) in blocks.chunks_exact(format.get_packed_bytes()).enumerate() {
        visit_blocks::<S, TYPE, 1>(
            simd,
            [block],
            #[inline(always)]
            |_, index, segment| visit(block_index * format.count_segments() + index, segment),
        );
    }
}

/// Visits the first segment of each of `blocks`, then the second, and so on. `visit` takes the index of the block and
/// that of the segment in it.
#[inline(always)]
pub fn visit_blocks<S: Simd, const TYPE: u32, const BLOCKS: usize>(
    simd: S,
    blocks: [&[u8]; BLOCKS],
    mut visit: impl FnMut(usize, usize, PackedSegment<TYPE>),
) {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let subscale_bytes = format.get_subscale_fields().field_count * LINE_BYTES;
    let mut factors = Aligned([[[0.0; GROUP_ROWS]; 2]; BLOCKS]);
    let mut buffer = Aligned([[MaybeUninit::uninit(); MAX_SUBSCALES * GROUP_ROWS]; BLOCKS]);
    let subscales = zero_prefix(buffer.0.as_flattened_mut(), BLOCKS * subscale_bytes);
    if format.subscale_bits > 0 {
        for index in 0..BLOCKS {
            let (block, subscales) = (
                &blocks[index][..format.get_packed_bytes()],
                &mut subscales[index * subscale_bytes..][..subscale_bytes],
            );
            unpack_block_factors::<S, TYPE>(simd, block, &mut factors.0[index], subscales);
        }
    }
    for index_in_block in 0..format.count_segments() {
        for index in 0..BLOCKS {
            let (block, subscales) =
                (&blocks[index][..format.get_packed_bytes()], &subscales[index * subscale_bytes..][..subscale_bytes]);
            visit(
                index,
                index_in_block,
                PackedSegment { block, index_in_block, block_factors: &factors.0[index], subscales },
            );
        }
    }
}

#[inline(always)]
fn unpack_block_factors<S: Simd, const TYPE: u32>(
    simd: S,
    block: &[u8],
    factors: &mut [[f32; GROUP_ROWS]; 2],
    subscales: &mut [u8],
) {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let fields = format.get_subscale_fields();
    for vector in 0..GROUP_ROWS / S::LANES {
        let (lane, offset) = (vector * S::LANES, 4 * vector * S::LANES);
        for section in 0..1 + usize::from(format.has_minimum) {
            simd.store_floats(load_block_factor::<S, TYPE>(simd, block, section, lane), &mut factors[section][lane..]);
        }
        let lines = &block[format.get_subscale_section_start() + offset..];
        unroll_eight!(|field| {
            if field < fields.field_count {
                write_prefix(fields.unpack_field(simd, lines, field), &mut subscales[field * LINE_BYTES + offset..]);
            }
        });
    }
}

#[inline(always)]
fn load_block_factor<S: Simd, const TYPE: u32>(simd: S, block: &[u8], section: usize, lane: usize) -> S::Floats {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    format.load_scales(simd, &block[section * SCALE_SECTION_BYTES + format.scale_bytes * lane..])
}

impl<S: Simd, const TYPE: u32> Segment<S> for PackedSegment<'_, TYPE> {
    #[inline(always)]
    fn load_codes(self, simd: S, step: usize, lane: usize) -> S::Words {
        let format = const { BlockFormat::from_ggml_id(TYPE) };
        let segment_bytes = format.stored_bits * LINE_BYTES;
        let lines =
            &self.block[format.get_code_section_start() + self.index_in_block * segment_bytes..][..segment_bytes];
        let stored = format.get_code_fields().unpack_field(simd, &lines[4 * lane..], step);
        simd.prepare_codes(
            format.codes,
            if format.has_lookup() { simd.look_up_bytes(format.code_table, stored) } else { stored },
        )
    }

    /// The block's factor times the part's subscale. The product is exact.
    #[inline(always)]
    fn load_factor(self, simd: S, factor: Factor, part: usize, lane: usize) -> S::Floats {
        let (format, section) = (const { BlockFormat::from_ggml_id(TYPE) }, factor as usize);
        if format.subscale_bits == 0 {
            return load_block_factor::<S, TYPE>(simd, self.block, section, lane);
        }
        let index =
            section * format.count_parts() + self.index_in_block * INPUT_BLOCK_COLUMNS / format.part_columns + part;
        let stored = simd.load_i8(&self.subscales[index * GROUP_ROWS + lane..]);
        let subscale = simd.subtract_words(stored, simd.splat_word(format.subscale_offset.into()));
        simd.multiply_floats(simd.load_floats(&self.block_factors[section][lane..]), simd.convert_integers(subscale))
    }
}

/// A segment that has been unpacked once for many input rows.
#[derive(Clone, Copy, Zeroable)]
#[repr(C, align(64))]
pub struct UnpackedSegment {
    pub codes: [[u32; GROUP_ROWS]; 8],
    /// By [`Factor`] and part.
    pub factors: [[[f32; GROUP_ROWS]; 2]; 2],
}

impl UnpackedSegment {
    #[inline(always)]
    pub fn store_segment<S: Simd, const TYPE: u32>(&mut self, simd: S, packed: PackedSegment<TYPE>) {
        let format = const { BlockFormat::from_ggml_id(TYPE) };
        for vector in 0..GROUP_ROWS / S::LANES {
            let lane = vector * S::LANES;
            unroll_eight!(|step| { write_prefix(packed.load_codes(simd, step, lane), &mut self.codes[step][lane..]) });
            for part in 0..INPUT_BLOCK_COLUMNS / format.part_columns {
                for factor in [Factor::Scale, Factor::Minimum].into_iter().take(1 + usize::from(format.has_minimum)) {
                    let values = packed.load_factor(simd, factor, part, lane);
                    simd.store_floats(values, &mut self.factors[factor as usize][part][lane..]);
                }
            }
        }
    }
}

impl<S: Simd> Segment<S> for &UnpackedSegment {
    #[inline(always)]
    fn load_codes(self, _simd: S, step: usize, lane: usize) -> S::Words {
        read_prefix(&self.codes[step][lane..])
    }

    #[inline(always)]
    fn load_factor(self, simd: S, factor: Factor, part: usize, lane: usize) -> S::Floats {
        simd.load_floats(&self.factors[factor as usize][part][lane..])
    }
}
