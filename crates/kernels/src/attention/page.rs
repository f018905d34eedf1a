//! The layout of a KV page. Each 32-bit word holds the two or four codes that one instruction sums over.
//!
//! | Section | Contents |
//! | --- | --- |
//! | precise keys | 16-bit codes: for each two adjacent dimensions, one word for each position |
//! | scales | for each [`ScaleKind`], one BF16 for each position |
//! | coarse keys | 8-bit codes plus 128: for each four adjacent dimensions, one word for each position |
//! | values | 8-bit codes in panels of up to 64 dimensions: for each four positions, one word for each dimension |
//!
//! Line `i` of a value panel holds positions `i`, `i + 32`, `i + 16` and `i + 48`. Four vectors of weights then combine
//! into words with no exchange between lanes.

use super::quantization::{
    MAX_BYTE_CODE, choose_byte_scale, choose_norm_scale, mix_dimensions, quantize_bytes, quantize_pairs,
};
use super::{KvShape, MAX_HEAD_WIDTH, PAGE_POSITIONS};
use crate::Isa;
use crate::simd::{MAX_LANES, Simd, dispatch, read_prefix, write_prefix};
use crate::tiling::zero_prefix;
use std::mem::MaybeUninit;

pub const PANEL_WIDTH: usize = 64;

/// `widen_values` multiplies the codes by this.
pub const WIDENING_FACTOR: i32 = 2 * (MAX_BYTE_CODE + 1);

#[derive(Clone, Copy)]
pub enum ScaleKind {
    PreciseKey,
    CoarseKey,
    Value,
}

pub const SCALE_KIND_COUNT: usize = 3;

impl KvShape {
    #[inline(always)]
    pub(super) fn get_scale_section_start(&self) -> usize {
        2 * PAGE_POSITIONS * self.get_precise_dimensions().len()
    }

    #[inline(always)]
    pub(super) fn get_coarse_section_start(&self) -> usize {
        self.get_scale_section_start() + 2 * PAGE_POSITIONS * SCALE_KIND_COUNT
    }

    #[inline(always)]
    pub(super) fn get_value_section_start(&self) -> usize {
        self.get_coarse_section_start() + PAGE_POSITIONS * self.get_coarse_width()
    }

    /// Bytes of one page of one KV head, a multiple of 64. The contents are opaque.
    #[inline(always)]
    pub fn get_page_bytes(&self) -> usize {
        self.get_value_section_start() + PAGE_POSITIONS * self.value_width
    }
}

/// Writes one key and value to `page` (`get_page_bytes` bytes), at `position % PAGE_POSITIONS`.
pub fn store_position(isa: Isa, shape: KvShape, page: &mut [u8], position: usize, key: &[f32], value: &[f32]) {
    assert_eq!((key.len(), value.len()), (shape.key_width, shape.value_width), "key or value has the wrong length");
    let slot = position % PAGE_POSITIONS;
    dispatch!(isa, |simd| {
        let (mut words, mut floats) = ([MaybeUninit::uninit(); MAX_HEAD_WIDTH / 2], [MaybeUninit::uninit(); _]);
        let precise_key = &key[shape.get_precise_dimensions()];
        let coarse_key = mix_dimensions(simd, &key[..shape.get_coarse_width()], &mut floats);
        let scales = [choose_norm_scale(simd, precise_key), choose_byte_scale(coarse_key), choose_byte_scale(value)];
        for (section, scale) in page[shape.get_scale_section_start()..].chunks_mut(2 * PAGE_POSITIONS).zip(scales) {
            write_prefix((scale.to_bits() >> 16) as u16, &mut section[2 * slot..]);
        }

        let pairs = zero_prefix(&mut words, precise_key.len() / 2);
        quantize_pairs(simd, precise_key, scales[ScaleKind::PreciseKey as usize], pairs);
        for (line, &pair) in page.chunks_exact_mut(4 * PAGE_POSITIONS).zip(&*pairs) {
            write_prefix(pair, &mut line[4 * slot..]);
        }

        let quads = zero_prefix(&mut words, coarse_key.len() / 4);
        quantize_bytes(simd, coarse_key, scales[ScaleKind::CoarseKey as usize], quads);
        for (line, &quad) in page[shape.get_coarse_section_start()..].chunks_exact_mut(4 * PAGE_POSITIONS).zip(&*quads)
        {
            write_prefix(quad ^ 0x8080_8080, &mut line[4 * slot..]);
        }

        let quads = zero_prefix(&mut words, value.len() / 4);
        quantize_bytes(simd, value, scales[ScaleKind::Value as usize], quads);
        let shift = [0, 16, 8, 24][slot / MAX_LANES];
        let panels = page[shape.get_value_section_start()..].chunks_mut(PAGE_POSITIONS * PANEL_WIDTH);
        for (panel, codes) in panels.zip(bytemuck::cast_slice::<u32, u8>(quads).chunks(PANEL_WIDTH)) {
            let line = panel[slot % MAX_LANES * 4 * codes.len()..].as_chunks_mut::<4>().0;
            for (word, &code) in line.iter_mut().zip(codes) {
                *word = (u32::from_le_bytes(*word) & !(0xFF << shift) | u32::from(code) << shift).to_le_bytes();
            }
        }
    })
}

/// Converts a panel of values to 16-bit codes. Within each 32 positions, position `i` is paired with `i + 16`.
#[inline(always)]
pub fn widen_values<'a, S: Simd>(simd: S, panel: &[u8], buffer: &'a mut [MaybeUninit<u8>]) -> &'a [u8] {
    let widened = &mut buffer[..2 * panel.len()];
    let (first_half, second_half) = widened.split_at_mut(panel.len());
    let outputs = first_half.chunks_exact_mut(4 * S::LANES).zip(second_half.chunks_exact_mut(4 * S::LANES));
    for (quads, (first, second)) in panel.chunks_exact(4 * S::LANES).zip(outputs) {
        let quads: S::Words = read_prefix(quads);
        first.write_copy_of_slice(bytemuck::bytes_of(&simd.mask_words(simd.shift_left(quads, 8), 0xFF00_FF00)));
        second.write_copy_of_slice(bytemuck::bytes_of(&simd.mask_words(quads, 0xFF00_FF00)));
    }
    assert!(panel.len().is_multiple_of(4 * S::LANES));
    // SAFETY: the loop has written both halves, which are whole vectors.
    unsafe { widened.assume_init_ref() }
}
