//! The layout of a KV page, and the quantization of keys, values and queries to 16-bit integers.
//!
//! A page has four sections. Each 32-bit word holds two codes that are summed over in a product.
//!
//! | Section | Contents |
//! | --- | --- |
//! | keys | for each pair of adjacent dimensions, one word for each position |
//! | values | panels of up to 64 dimensions: for each pair of positions, one word for each dimension |
//! | key scales | one BF16 for each position |
//! | value scales | one BF16 for each position |

use super::{KvShape, PAGE_POSITIONS};
use crate::Isa;
use crate::math::{find_largest_magnitude, round_product, round_products, sum_squares};
use crate::simd::{MAX_LANES, Simd, dispatch, write_prefix};

/// Key and query codes have at most this Euclidean norm before rounding, so their dot product fits 31 bits.
const CODE_NORM: f32 = 32_700.0;

pub const MAX_VALUE_CODE: i32 = 8191;

/// Keeps the reciprocal of a scale finite, and products of scales normal.
pub const MIN_SCALE: f32 = 1e-15;

pub const PANEL_WIDTH: usize = 64;

/// Within each span of this many positions, position `i` is paired with `i + MAX_LANES`. Two vectors of weights then
/// combine into pairs with no exchange between lanes.
pub const SPAN_POSITIONS: usize = 2 * MAX_LANES;

impl KvShape {
    #[inline(always)]
    pub(super) fn get_value_section_start(&self) -> usize {
        2 * PAGE_POSITIONS * self.key_width
    }

    #[inline(always)]
    pub(super) fn get_key_scale_section_start(&self) -> usize {
        2 * PAGE_POSITIONS * (self.key_width + self.value_width)
    }

    #[inline(always)]
    pub(super) fn get_value_scale_section_start(&self) -> usize {
        self.get_key_scale_section_start() + 2 * PAGE_POSITIONS
    }

    /// Bytes of one page of one KV head, a multiple of 64. The contents are opaque.
    pub fn get_page_bytes(&self) -> usize {
        self.get_value_scale_section_start() + 2 * PAGE_POSITIONS
    }
}

/// Writes one key and value to `page` (`get_page_bytes` bytes), at `position % PAGE_POSITIONS`.
pub fn store_position(isa: Isa, shape: KvShape, page: &mut [u8], position: usize, key: &[f32], value: &[f32]) {
    assert_eq!((key.len(), value.len()), (shape.key_width, shape.value_width), "key or value has the wrong length");
    let slot = position % PAGE_POSITIONS;
    dispatch!(isa, |simd| {
        let key_scale = choose_norm_scale(simd, key);
        write_prefix(get_bf16_bits(key_scale), &mut page[shape.get_key_scale_section_start() + 2 * slot..]);
        for (lines, values) in page.chunks_exact_mut(2 * MAX_LANES * PAGE_POSITIONS).zip(key.chunks_exact(MAX_LANES)) {
            let mut pairs = [0; MAX_LANES / 2];
            quantize_pairs(simd, values, key_scale, &mut pairs);
            for (line, pair) in lines.chunks_exact_mut(4 * PAGE_POSITIONS).zip(pairs) {
                write_prefix(pair, &mut line[4 * slot..]);
            }
        }

        let value_scale = round_scale_up(find_largest_magnitude(value) / MAX_VALUE_CODE as f32);
        write_prefix(get_bf16_bits(value_scale), &mut page[shape.get_value_scale_section_start() + 2 * slot..]);
        let (line, half) = (slot / SPAN_POSITIONS * MAX_LANES + slot % MAX_LANES, slot / MAX_LANES % 2);
        let panels = page[shape.get_value_section_start()..].chunks_mut(2 * PAGE_POSITIONS * PANEL_WIDTH);
        for (panel, values) in panels.zip(value.chunks(PANEL_WIDTH)) {
            let words = panel[line * 4 * values.len()..].as_chunks_mut::<4>().0;
            for (word, &value) in words.iter_mut().zip(values) {
                let code = round_product(value, 1.0 / value_scale) & 0xFFFF;
                let other_code = u32::from_le_bytes(*word) & (0xFFFF_0000 >> (16 * half));
                *word = (other_code | (code << (16 * half))).to_le_bytes();
            }
        }
    })
}

/// Quantizes a key or a query, whose width is a multiple of `MAX_LANES`.
#[inline(always)]
pub fn quantize_pairs<S: Simd>(simd: S, values: &[f32], scale: f32, pairs: &mut [u32]) {
    let (factor, codes) = (simd.splat_floats(1.0 / scale), bytemuck::cast_slice_mut::<u32, u16>(pairs));
    for (codes, values) in codes.chunks_exact_mut(S::LANES).zip(values.chunks_exact(S::LANES)) {
        let words = [round_products(simd, simd.load_floats(values), factor)];
        for (code, &word) in codes.iter_mut().zip(bytemuck::cast_slice::<_, u32>(&words)) {
            *code = word as u16;
        }
    }
}

/// The scale of a key or a query.
#[inline(always)]
pub fn choose_norm_scale<S: Simd>(simd: S, values: &[f32]) -> f32 {
    round_scale_up(sum_squares(simd, values).sqrt() / CODE_NORM)
}

/// The smallest BF16 value that is at least `scale` and `MIN_SCALE`.
#[inline(always)]
fn round_scale_up(scale: f32) -> f32 {
    f32::from_bits((scale.max(MIN_SCALE).to_bits() + 0xFFFF) & 0xFFFF_0000)
}

#[inline(always)]
fn get_bf16_bits(scale: f32) -> u16 {
    (scale.to_bits() >> 16) as u16
}
