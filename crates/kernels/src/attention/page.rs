//! The layout of a KV page. Each 32-bit word holds the four 8-bit codes that one instruction sums over. A *residual* has
//! the further bits of a code, in the same layout.
//!
//! | Section | Contents |
//! | --- | --- |
//! | residuals | of the values, then of the keys |
//! | scales | one BF16 for each position: of the values, of the keys, and of a rotary part |
//! | keys | codes plus 128: for each four adjacent dimensions, one word for each position |
//! | values | panels of up to 64 dimensions: for each four positions, one word for each dimension |
//!
//! Line `i` of a value panel holds positions `i`, `i + 32`, `i + 16` and `i + 48`. Four vectors of weights then combine
//! into words with no exchange between lanes.

use std::mem::MaybeUninit;
use std::ops::Range;

use super::quantization::{choose_byte_scale, mix_dimensions, quantize_with_residuals};
use super::{KvShape, MAX_HEAD_WIDTH, PAGE_POSITIONS};
use crate::Isa;
use crate::simd::{MAX_LANES, Simd, dispatch, read_prefix, write_prefix};

pub const PANEL_WIDTH: usize = 64;

/// More would leave too few of a product's 31 bits to the query.
pub const KEY_RESIDUAL_BITS: usize = 6;
pub const VALUE_RESIDUAL_BITS: usize = 8;

/// The widened key code that stands for zero.
pub const WIDE_KEY_OFFSET: i32 = (128 << KEY_RESIDUAL_BITS) + (1 << (KEY_RESIDUAL_BITS - 1));

/// Indexes of the scale sections.
pub const VALUE_SCALES: usize = 0;
pub const KEY_SCALES: usize = 1;
pub const ROTARY_SCALES: usize = 2;
pub const MAX_SCALE_SECTION_COUNT: usize = 3;

impl KvShape {
    #[inline(always)]
    pub(super) fn count_scale_sections(&self) -> usize {
        2 + usize::from(self.is_latent)
    }

    #[inline(always)]
    pub(super) fn get_key_residual_start(&self, dimension: usize) -> usize {
        PAGE_POSITIONS * (self.value_width + dimension)
    }

    #[inline(always)]
    pub(super) fn get_scale_section_start(&self) -> usize {
        self.get_key_residual_start(self.key_width)
    }

    #[inline(always)]
    pub(super) fn get_key_section_start(&self) -> usize {
        self.get_scale_section_start() + 2 * PAGE_POSITIONS * self.count_scale_sections()
    }

    #[inline(always)]
    pub(super) fn get_value_section_start(&self) -> usize {
        self.get_key_section_start() + PAGE_POSITIONS * self.key_width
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
    let store_scale = |page: &mut [u8], section: usize, scale: f32| {
        let offset = shape.get_scale_section_start() + 2 * (section * PAGE_POSITIONS + slot);
        write_prefix((scale.to_bits() >> 16) as u16, &mut page[offset..]);
    };
    dispatch!(isa, |simd| {
        let (mut bytes, mut floats) = ([MaybeUninit::uninit(); 2 * MAX_HEAD_WIDTH], [MaybeUninit::uninit(); _]);
        for (dimensions, section) in shape.list_key_parts().zip(KEY_SCALES..) {
            let mixed = mix_dimensions(simd, &key[dimensions.clone()], &mut floats);
            let scale = choose_byte_scale(mixed);
            let (codes, residuals) = quantize_with_residuals(mixed, scale, KEY_RESIDUAL_BITS, 128, &mut bytes);
            store_scale(page, section, scale);
            store_key_bytes(&mut page[shape.get_key_residual_start(dimensions.start)..], slot, residuals);
            store_key_bytes(
                &mut page[shape.get_key_section_start() + PAGE_POSITIONS * dimensions.start..],
                slot,
                codes,
            );
        }
        let scale = choose_byte_scale(value);
        let (codes, residuals) = quantize_with_residuals(value, scale, VALUE_RESIDUAL_BITS, 0, &mut bytes);
        store_scale(page, VALUE_SCALES, scale);
        store_value_bytes(&mut page[shape.get_value_section_start()..], slot, codes);
        store_value_bytes(page, slot, residuals);
    })
}

#[inline(always)]
fn store_key_bytes(section: &mut [u8], slot: usize, bytes: &[u8]) {
    for (line, &word) in section.chunks_exact_mut(4 * PAGE_POSITIONS).zip(bytes.as_chunks::<4>().0) {
        write_prefix(word, &mut line[4 * slot..]);
    }
}

#[inline(always)]
fn store_value_bytes(section: &mut [u8], slot: usize, bytes: &[u8]) {
    let shift = [0, 16, 8, 24][slot / MAX_LANES];
    for (panel, bytes) in section.chunks_mut(PAGE_POSITIONS * PANEL_WIDTH).zip(bytes.chunks(PANEL_WIDTH)) {
        let line = panel[slot % MAX_LANES * 4 * bytes.len()..].as_chunks_mut::<4>().0;
        for (word, &byte) in line.iter_mut().zip(bytes) {
            *word = (u32::from_le_bytes(*word) & !(0xFF << shift) | u32::from(byte) << shift).to_le_bytes();
        }
    }
}

/// These `dimensions` of a page's keys, as 16-bit codes plus `WIDE_KEY_OFFSET`.
#[inline(always)]
pub fn widen_keys<'a, S: Simd>(
    simd: S,
    shape: KvShape,
    page: &[u8],
    dimensions: Range<usize>,
    buffer: &'a mut [MaybeUninit<u8>],
) -> &'a [u8] {
    let codes =
        &page[shape.get_key_section_start()..][PAGE_POSITIONS * dimensions.start..PAGE_POSITIONS * dimensions.end];
    widen_panel(simd, codes, &page[shape.get_key_residual_start(dimensions.start)..], KEY_RESIDUAL_BITS, 0, buffer)
}

/// The 16-bit codes of the value panel `codes`, which starts at `first_column`. Position `i` is paired with `i + 16`.
#[inline(always)]
pub fn widen_values<'a, S: Simd>(
    simd: S,
    page: &[u8],
    first_column: usize,
    codes: &[u8],
    buffer: &'a mut [MaybeUninit<u8>],
) -> &'a [u8] {
    // The subtraction can borrow one unit from the later position, and never from the earlier one.
    let residuals = &page[PAGE_POSITIONS * first_column..];
    widen_panel(simd, codes, residuals, VALUE_RESIDUAL_BITS, 0x0080_0080, buffer)
}

/// The first half of the result pairs bytes 0 and 2 of each word, and the second half bytes 1 and 3.
#[inline(always)]
fn widen_panel<'a, S: Simd>(
    simd: S,
    codes: &[u8],
    residuals: &[u8],
    residual_bits: usize,
    offsets: u32,
    buffer: &'a mut [MaybeUninit<u8>],
) -> &'a [u8] {
    const EVEN_BYTES: u32 = 0x00FF_00FF;
    let (vector_bytes, widened) = (4 * S::LANES, &mut buffer[..2 * codes.len()]);
    assert!(codes.len().is_multiple_of(vector_bytes));
    let residuals = &residuals[..codes.len()];
    let (first_half, second_half) = widened.split_at_mut(codes.len());
    let inputs = codes.chunks_exact(vector_bytes).zip(residuals.chunks_exact(vector_bytes));
    let outputs = first_half.chunks_exact_mut(vector_bytes).zip(second_half.chunks_exact_mut(vector_bytes));
    for ((codes, residuals), (first, second)) in inputs.zip(outputs) {
        let (codes, residuals): (S::Words, S::Words) = (read_prefix(codes), read_prefix(residuals));
        for (shift, output) in [(0, first), (8, second)] {
            let high = simd.shift_left(simd.mask_words(simd.shift_right(codes, shift), EVEN_BYTES), residual_bits);
            let low = simd.mask_words(simd.shift_right(residuals, shift), EVEN_BYTES);
            let pairs = simd.subtract_words(simd.or_words(high, low), simd.splat_word(offsets));
            output.write_copy_of_slice(bytemuck::bytes_of(&pairs));
        }
    }
    // SAFETY: the loop has written both halves, which are whole vectors.
    unsafe { widened.assume_init_ref() }
}
