//! Dense packing of up to eight narrow fields into bytes, such that whole vectors unpack with shifts and masks.
//!
//! The first fields take the low bits of one byte each, so a mask unpacks them. The other fields follow one another
//! through the remaining high bits. Every operation works on the four bytes of a word in parallel.

use super::GROUP_ROWS;
use crate::simd::{Simd, read_prefix, unroll_eight, write_prefix};

/// A line has one 32-bit word for each row of a group, so a vector loaded from it has one row in each lane.
pub const LINE_BYTES: usize = 4 * GROUP_ROWS;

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

    /// Packs one line of `fields` for each field into `count_words` lines of `packed`.
    #[inline(always)]
    pub fn pack_lines<S: Simd>(self, simd: S, fields: &[u8], packed: &mut [u8]) {
        for vector in 0..GROUP_ROWS / S::LANES {
            let offset = 4 * vector * S::LANES;
            unroll_eight!(|word| {
                if word < self.count_words() {
                    let mut value = simd.splat_word(0);
                    for field in 0..self.field_count {
                        if let Some(Piece { mask, shift }) = self.find_piece(field, word) {
                            let piece = simd.mask_words(read_prefix(&fields[field * LINE_BYTES + offset..]), mask);
                            value = simd.or_words(value, shift_signed(simd, piece, shift));
                        }
                    }
                    write_prefix(value, &mut packed[word * LINE_BYTES + offset..]);
                }
            });
        }
    }

    /// Unpacks `field`, a constant after inlining, from the first vector of each of `lines`.
    #[inline(always)]
    pub fn unpack_field<S: Simd>(self, simd: S, lines: &[u8], field: usize) -> S::Words {
        let mut value = simd.splat_word(0);
        for word in 0..self.count_words() {
            if let Some(Piece { mask, shift }) = self.find_piece(field, word) {
                let aligned = shift_signed(simd, read_prefix(&lines[word * LINE_BYTES..]), -shift);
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
        if start >= end {
            return None;
        }
        let shift = (bits + field_start) as isize - word_start as isize;
        Some(Piece { mask: create_mask(start - field_start, end - field_start), shift })
    }
}

/// Shifts left by `bit_count`, or right if it is negative.
#[inline(always)]
fn shift_signed<S: Simd>(simd: S, words: S::Words, bit_count: isize) -> S::Words {
    let distance = bit_count.unsigned_abs();
    if bit_count < 0 { simd.shift_right(words, distance) } else { simd.shift_left(words, distance) }
}
