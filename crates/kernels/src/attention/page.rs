//! The layout of a KV page. Each 32-bit word holds the two 16-bit codes that one instruction sums over.
//!
//! | Section | Contents |
//! | --- | --- |
//! | scales | one BF16 for each position: of the keys, then of the values |
//! | keys | for each two adjacent dimensions, a *line* of one word for each position |
//! | values | panels of up to 64 dimensions: for each two positions, a line of one word for each dimension |
//!
//! Latent keys are also the values, so no layout suits both products. Their pages hold one *record* for each position:
//! its codes, then the scales of the latent and of the rotary part. [`super::latent`] converts records to lines.

use std::mem::MaybeUninit;

use bytemuck::cast_slice;

use super::quantization::{choose_key_scale, choose_value_scale, quantize_values};
use super::{KvShape, MAX_HEAD_WIDTH, PAGE_POSITIONS};
use crate::Isa;
use crate::prefetch::CACHE_LINE_BYTES;
use crate::simd::{Simd, dispatch, write_prefix};
use crate::tiling::zero_prefix;

/// Of a code, and of a scale.
pub const CODE_BYTES: usize = 2;
pub const WORD_BYTES: usize = 2 * CODE_BYTES;

pub const PANEL_WIDTH: usize = 64;
pub const PANEL_BYTES: usize = CODE_BYTES * PAGE_POSITIONS * PANEL_WIDTH;

/// Indexes of the scales of a position.
pub const KEY_SCALES: usize = 0;
pub const ROTARY_SCALES: usize = 1;
pub const SCALE_SECTION_COUNT: usize = 2;
pub const SCALE_BYTES: usize = CODE_BYTES * PAGE_POSITIONS * SCALE_SECTION_COUNT;

impl KvShape {
    #[inline(always)]
    pub(super) fn get_value_scale_section(&self) -> usize {
        if self.is_latent { KEY_SCALES } else { KEY_SCALES + 1 }
    }

    /// Bytes of one key and value.
    #[inline(always)]
    pub fn get_record_bytes(&self) -> usize {
        CODE_BYTES * (SCALE_SECTION_COUNT + self.key_width + if self.is_latent { 0 } else { self.value_width })
    }

    /// Bytes of one page of one KV head, a multiple of 64. The contents are opaque.
    #[inline(always)]
    pub fn get_page_bytes(&self) -> usize {
        ((PAGE_POSITIONS >> self.pool_size.trailing_zeros()).max(1) * self.get_record_bytes())
            .next_multiple_of(CACHE_LINE_BYTES)
    }

    /// The offset of the value panel that starts at `first_dimension`.
    #[inline(always)]
    pub(super) fn get_value_offset(&self, first_dimension: usize) -> usize {
        SCALE_BYTES + CODE_BYTES * PAGE_POSITIONS * (self.key_width + first_dimension)
    }
}

/// Writes one key and value to the pages in `memory` (`get_page_bytes` bytes each), at position
/// `index % PAGE_POSITIONS` of page `index / PAGE_POSITIONS`. With latent keys, `value` is the start of `key`.
pub fn store_position(isa: Isa, shape: KvShape, memory: &mut [u8], index: usize, key: &[f32], value: &[f32]) {
    assert_eq!((key.len(), value.len()), (shape.key_width, shape.value_width), "key or value has the wrong length");
    let (page_bytes, slot) = (shape.get_page_bytes(), index % PAGE_POSITIONS);
    let page = &mut memory[index / PAGE_POSITIONS * page_bytes..][..page_bytes];
    if shape.is_latent {
        let record_bytes = shape.get_record_bytes();
        return store_record(isa, shape, key, &mut page[slot / shape.pool_size * record_bytes..][..record_bytes]);
    }
    dispatch!(isa, |simd| {
        let mut buffer = [MaybeUninit::uninit(); 2 * MAX_HEAD_WIDTH];
        let (key_codes, value_codes) = zero_prefix::<u16>(&mut buffer, key.len() + value.len()).split_at_mut(key.len());
        let key_scale = quantize_values(simd, key, choose_key_scale(simd, key), key_codes);
        let value_scale = quantize_values(simd, value, choose_value_scale(value), value_codes);
        for (section, scale) in [key_scale, value_scale].into_iter().enumerate() {
            write_prefix(scale, &mut page[CODE_BYTES * (section * PAGE_POSITIONS + slot)..]);
        }
        store_key_codes(&mut page[SCALE_BYTES..], slot, key_codes);
        store_value_codes(&mut page[shape.get_value_offset(0)..], slot, value_codes);
    })
}

/// Writes one latent `key` to `record`, which has `get_record_bytes` bytes.
pub fn store_record(isa: Isa, shape: KvShape, key: &[f32], record: &mut [u8]) {
    assert!(shape.is_latent && key.len() == shape.key_width, "expected a latent key of {} values", shape.key_width);
    dispatch!(isa, |simd| {
        let mut buffer = [MaybeUninit::uninit(); MAX_HEAD_WIDTH + SCALE_SECTION_COUNT];
        let words = zero_prefix::<u16>(&mut buffer, key.len() + SCALE_SECTION_COUNT);
        let ((codes, scales), (latent, rotary)) = (words.split_at_mut(key.len()), key.split_at(shape.value_width));
        scales[0] =
            quantize_values(simd, latent, choose_key_scale(simd, latent).max(choose_value_scale(latent)), codes);
        scales[1] = quantize_values(simd, rotary, choose_key_scale(simd, rotary), &mut codes[latent.len()..]);
        record.copy_from_slice(cast_slice(words));
    })
}

/// Reads one section of the scales of a page that is not latent.
#[inline(always)]
pub fn load_scales<S: Simd>(simd: S, page: &[u8], section: usize, scales: &mut [f32; PAGE_POSITIONS]) {
    let bytes = &page.as_chunks::<{ CODE_BYTES * PAGE_POSITIONS }>().0[section];
    for vector in 0..PAGE_POSITIONS / S::LANES {
        let position = vector * S::LANES;
        simd.store_floats(simd.load_bf16(&bytes[CODE_BYTES * position..]), &mut scales[position..]);
    }
}

#[inline(always)]
fn store_key_codes(section: &mut [u8], slot: usize, codes: &[u16]) {
    for (line, &word) in section.chunks_exact_mut(WORD_BYTES * PAGE_POSITIONS).zip(codes.as_chunks::<2>().0) {
        write_prefix(word, &mut line[WORD_BYTES * slot..]);
    }
}

#[inline(always)]
fn store_value_codes(section: &mut [u8], slot: usize, codes: &[u16]) {
    let shift = 16 * (slot % 2);
    for (panel, codes) in section.chunks_mut(PANEL_BYTES).zip(codes.chunks(PANEL_WIDTH)) {
        let line = panel[slot / 2 * WORD_BYTES * codes.len()..].as_chunks_mut::<WORD_BYTES>().0;
        for (word, &code) in line.iter_mut().zip(codes) {
            *word = (u32::from_le_bytes(*word) & !(0xFFFF << shift) | u32::from(code) << shift).to_le_bytes();
        }
    }
}
