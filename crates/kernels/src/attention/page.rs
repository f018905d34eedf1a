//! The layout of a KV page. Each 32-bit word holds the four 8-bit codes that one instruction sums over.
//! A *residual* has eight further bits of a code, in the same layout.
//!
//! | Part | Section | Contents |
//! | --- | --- | --- |
//! | main | scales | one BF16 for each position: of the keys, then of the values or a rotary part |
//! | main | rotary residuals | |
//! | main | keys | codes plus 128: for each four adjacent dimensions, a *line* of one word for each position |
//! | main | values | panels of up to 64 dimensions: for each four positions, a line of one word for each dimension |
//! | residuals | keys, values | |
//!
//! Latent keys are also the values, so their pages have no value sections.
//!
//! The memory of several pages holds all main parts, then all residual parts. Distant chunks read only the former, and
//! the CPU's prefetcher would otherwise run on into the latter.

use std::mem::MaybeUninit;
use std::ops::Range;

use super::quantization::{choose_byte_scale, choose_key_scale, mix_dimensions, quantize_with_residuals};
use super::{KvShape, MAX_HEAD_WIDTH, PAGE_POSITIONS};
use crate::Isa;
use crate::simd::{Simd, dispatch, write_prefix};

pub const PANEL_WIDTH: usize = 64;
pub const PANEL_BYTES: usize = PAGE_POSITIONS * PANEL_WIDTH;

/// The key code that stands for zero.
pub const KEY_OFFSET: u8 = 128;

/// The residual that stands for zero.
pub const RESIDUAL_OFFSET: u8 = 128;
pub const RESIDUAL_STEPS: f32 = 256.0;

/// Indexes of the scale sections.
pub const KEY_SCALES: usize = 0;
pub const ROTARY_SCALES: usize = 1;
pub const SCALE_SECTION_COUNT: usize = 2;
pub const SCALE_BYTES: usize = 2 * PAGE_POSITIONS * SCALE_SECTION_COUNT;

#[derive(Clone, Copy, Default)]
pub struct Page<'a> {
    pub main: &'a [u8],
    pub residuals: &'a [u8],
}

/// Lines of codes, and their residuals. Both slices may continue past the panel.
#[derive(Clone, Copy, Default)]
pub struct Panel<'a> {
    pub codes: &'a [u8],
    pub residuals: &'a [u8],
}

impl KvShape {
    #[inline(always)]
    fn get_stored_value_width(&self) -> usize {
        if self.is_latent { 0 } else { self.value_width }
    }

    #[inline(always)]
    pub(super) fn get_value_scale_section(&self) -> usize {
        if self.is_latent { KEY_SCALES } else { KEY_SCALES + 1 }
    }

    /// In the main part. The values start at the `dimension` after the last.
    #[inline(always)]
    pub(super) fn get_key_start(&self, dimension: usize) -> usize {
        SCALE_BYTES + PAGE_POSITIONS * (self.key_width - self.get_coarse_width() + dimension)
    }

    /// Bytes of the main part and of the residual part of a page.
    #[inline(always)]
    fn get_part_bytes(&self) -> [usize; 2] {
        let value_width = self.get_stored_value_width();
        [self.get_key_start(self.key_width + value_width), PAGE_POSITIONS * (self.get_coarse_width() + value_width)]
    }

    /// Bytes of one page of one KV head, a multiple of 64. The contents are opaque.
    #[inline(always)]
    pub fn get_page_bytes(&self) -> usize {
        self.get_part_bytes().iter().sum()
    }

    /// The two parts of `page` in the memory of `page_count` pages. Joined, they are the memory of one page.
    #[inline(always)]
    pub fn locate_page(&self, page: usize, page_count: usize) -> [Range<usize>; 2] {
        let [main_bytes, residual_bytes] = self.get_part_bytes();
        let (main_start, residual_start) = (page * main_bytes, page_count * main_bytes + page * residual_bytes);
        [main_start..main_start + main_bytes, residual_start..residual_start + residual_bytes]
    }

    #[inline(always)]
    pub(super) fn get_key_panel<'a>(&self, page: &Page<'a>, first_dimension: usize) -> Panel<'a> {
        let is_rotary = first_dimension == self.get_coarse_width();
        let residuals =
            if is_rotary { &page.main[SCALE_BYTES..] } else { &page.residuals[PAGE_POSITIONS * first_dimension..] };
        Panel { codes: &page.main[self.get_key_start(first_dimension)..], residuals }
    }

    #[inline(always)]
    pub(super) fn get_value_panel<'a>(&self, page: &Page<'a>, first_dimension: usize) -> Panel<'a> {
        let start = PAGE_POSITIONS * (self.key_width + first_dimension);
        Panel { codes: &page.main[SCALE_BYTES + start..], residuals: &page.residuals[start..] }
    }
}

/// The line of a value panel that holds the four positions from `4 * quad`. It is the order of `Simd::pack_bytes`, and
/// its own inverse.
#[inline(always)]
pub fn get_value_line(quad: usize) -> usize {
    quad % 4 * 4 + quad / 4
}

/// Writes one key and value to the pages in `memory` (`get_page_bytes` bytes each), at position
/// `index % PAGE_POSITIONS` of page `index / PAGE_POSITIONS`. With latent keys, `value` is the start of `key`.
pub fn store_position(isa: Isa, shape: KvShape, memory: &mut [u8], index: usize, key: &[f32], value: &[f32]) {
    let page_count = memory.len() / shape.get_page_bytes();
    let parts = memory
        .get_disjoint_mut(shape.locate_page(index / PAGE_POSITIONS, page_count))
        .unwrap_or_else(|_| panic!("index {index} exceeds page_count {page_count}"));
    store_page_position(isa, shape, parts, index % PAGE_POSITIONS, key, value);
}

/// `store_position` at position `slot` of the page whose `parts` `KvShape::locate_page` gives.
pub fn store_page_position(isa: Isa, shape: KvShape, parts: [&mut [u8]; 2], slot: usize, key: &[f32], value: &[f32]) {
    assert_eq!((key.len(), value.len()), (shape.key_width, shape.value_width), "key or value has the wrong length");
    let [main, residual_part] = parts;
    let store_scale = |main: &mut [u8], section: usize, scale: f32| {
        let offset = 2 * (section * PAGE_POSITIONS + slot);
        write_prefix((scale.to_bits() >> 16) as u16, &mut main[offset..]);
    };
    dispatch!(isa, |simd| {
        let mut bytes = [MaybeUninit::uninit(); 2 * MAX_HEAD_WIDTH];
        let mut floats = [MaybeUninit::uninit(); MAX_HEAD_WIDTH];
        for (dimensions, section) in shape.list_key_parts().zip(KEY_SCALES..) {
            let mixed = floats[..dimensions.len()].write_copy_of_slice(&key[dimensions.clone()]);
            mix_dimensions(simd, mixed, dimensions.len());
            let scale = choose_key_scale(mixed);
            let (codes, residuals) = quantize_with_residuals(mixed, scale, KEY_OFFSET, &mut bytes);
            store_scale(main, section, scale);
            store_key_bytes(
                if section == KEY_SCALES { residual_part } else { &mut main[SCALE_BYTES..] },
                slot,
                residuals,
            );
            store_key_bytes(&mut main[shape.get_key_start(dimensions.start)..], slot, codes);
        }
        if !shape.is_latent {
            let scale = choose_byte_scale(value);
            let (codes, residuals) = quantize_with_residuals(value, scale, 0, &mut bytes);
            store_scale(main, shape.get_value_scale_section(), scale);
            store_value_bytes(&mut main[shape.get_key_start(shape.key_width)..], slot, codes);
            store_value_bytes(&mut residual_part[PAGE_POSITIONS * shape.key_width..], slot, residuals);
        }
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
    let shift = 8 * (slot % 4);
    for (panel, bytes) in section.chunks_mut(PANEL_BYTES).zip(bytes.chunks(PANEL_WIDTH)) {
        let line = panel[get_value_line(slot / 4) * 4 * bytes.len()..].as_chunks_mut::<4>().0;
        for (word, &byte) in line.iter_mut().zip(bytes) {
            *word = (u32::from_le_bytes(*word) & !(0xFF << shift) | u32::from(byte) << shift).to_le_bytes();
        }
    }
}

/// Converts the first lines of `keys`, which are codes or residuals, to the layout of the value panel `values`.
#[inline(always)]
pub fn transpose_keys<S: Simd>(simd: S, keys: &[u8], inverted_bits: u8, values: &mut [u8]) {
    const LINE_COUNT: usize = PAGE_POSITIONS / 4;
    // A block has four positions and four dimensions.
    let values = values.as_chunks_mut::<16>().0;
    let line_blocks = values.len() / LINE_COUNT;
    let keys = &keys.as_chunks::<16>().0.as_chunks::<LINE_COUNT>().0[..line_blocks];
    for (line, blocks) in (0..LINE_COUNT).zip(values.chunks_exact_mut(line_blocks)) {
        for (blocks, keys) in blocks.as_chunks_mut::<4>().0.iter_mut().zip(keys.as_chunks::<4>().0) {
            for index in 0..4 {
                blocks[index] = simd.transpose_bytes(keys[index][get_value_line(line)], inverted_bits);
            }
        }
    }
}
