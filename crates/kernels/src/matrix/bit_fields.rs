//! Dense packing of up to eight narrow fields into bytes, such that whole vectors unpack with shifts and masks.
//!
//! The first fields take the low bits of one byte each, so a mask unpacks them. The other fields follow one another
//! through the remaining high bits. Every operation works on the four bytes of a word in parallel.

use bytemuck::Zeroable;

use crate::simd::{Simd, unroll_eight};

#[derive(Clone, Copy)]
pub struct BitFields {
    pub field_count: usize,
    pub bits: usize,
}

/// The bits of one field that one word holds.
struct Piece {
    /// The position of the bits in the field, repeated in each byte.
    mask: u32,
    /// The position in the word minus the position in the field.
    shift: isize,
}

impl BitFields {
    #[inline(always)]
    pub const fn count_words(self) -> usize {
        self.field_count * self.bits / 8
    }

    #[inline(always)]
    pub fn pack_fields(self, fields: &[u32; 8]) -> [u32; 8] {
        let mut words = [0; 8];
        unroll_eight!(|field| {
            for (index, word) in words.iter_mut().enumerate() {
                if let Some(piece) = self.find_piece(field, index) {
                    *word |= (fields[field] & piece.mask).rotate_left(piece.shift as u32);
                }
            }
        });
        words
    }

    /// Unpacks `field`, a constant after inlining. Word `i` is loaded from `bytes[i * word_stride..]`.
    #[inline(always)]
    pub fn unpack_field<S: Simd>(self, simd: S, bytes: &[u8], word_stride: usize, field: usize) -> S::Words {
        let mut value = S::Words::zeroed();
        for index in 0..self.count_words() {
            if let Some(Piece { mask, shift }) = self.find_piece(field, index) {
                let word = crate::simd::read_prefix(&bytes[index * word_stride..]);
                let distance = shift.unsigned_abs();
                let aligned =
                    if shift < 0 { simd.shift_left(word, distance) } else { simd.shift_right(word, distance) };
                value = simd.or_words(value, simd.mask_words(aligned, mask));
            }
        }
        value
    }

    #[inline(always)]
    fn find_piece(self, field: usize, word: usize) -> Option<Piece> {
        let (word_count, bits, spare_bits) = (self.count_words(), self.bits, 8 - self.bits);
        let create_mask = |start: usize, end: usize| ((1 << end) - (1 << start)) * 0x0101_0101;
        if field < word_count {
            return (field == word).then_some(Piece { mask: create_mask(0, bits), shift: 0 });
        }
        // Offsets in the concatenation of the spare bits of all words.
        let (field_start, word_start) = ((field - word_count) * bits, word * spare_bits);
        let (start, end) = (field_start.max(word_start), (field_start + bits).min(word_start + spare_bits));
        if field >= self.field_count || start >= end {
            return None;
        }
        let shift = (bits + field_start) as isize - word_start as isize;
        Some(Piece { mask: create_mask(start - field_start, end - field_start), shift })
    }
}
