//! The packed layout of quantized matrices.
//!
//! A group is a sequence of packed blocks, each of which holds one file block of all `GROUP_ROWS` rows:
//!
//! | Section | Contents |
//! | --- | --- |
//! | scales | one F16 or exponent for each row |
//! | minimums | the same, if the type has them |
//! | subscales | lines of [`BitFields`] words; field `f` holds subscales `4f..4f + 4`, each as one byte for each row |
//! | codes | for every 32 columns, lines of [`BitFields`] words; field `f` holds columns `4f..4f + 4` of each row |

use super::GROUP_ROWS;
use super::bit_fields::{BitFields, LINE_BYTES};
use crate::block_format::{BlockFormat, MAX_BLOCK_COLUMNS, MAX_SUBSCALES, decode_block};
use crate::simd::{Simd, write_prefix};
use crate::{INPUT_BLOCK_COLUMNS, TensorType};

pub const SCALE_SECTION_BYTES: usize = 2 * GROUP_ROWS;

impl BlockFormat {
    #[inline(always)]
    pub(super) const fn get_code_fields(self) -> BitFields {
        BitFields { field_count: 8, bits: self.stored_bits }
    }

    #[inline(always)]
    pub(super) const fn get_subscale_fields(self) -> BitFields {
        BitFields { field_count: self.count_parts() * (1 + self.has_minimum as usize) / 4, bits: self.subscale_bits }
    }

    #[inline(always)]
    pub(super) const fn get_subscale_section_start(self) -> usize {
        self.scale_bytes * GROUP_ROWS * (1 + self.has_minimum as usize)
    }

    #[inline(always)]
    pub(super) const fn get_code_section_start(self) -> usize {
        self.get_subscale_section_start() + self.get_subscale_fields().count_words() * LINE_BYTES
    }

    #[inline(always)]
    pub(super) const fn get_packed_bytes(self) -> usize {
        self.get_code_section_start() + self.count_segments() * self.stored_bits * LINE_BYTES
    }
}

#[inline(always)]
pub fn pack_rows<S: Simd, const TYPE: u32>(simd: S, source_rows: &[u8], row_bytes: usize, group: &mut [u8]) {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let block_bytes = const { TensorType::from_ggml_id(TYPE).unwrap().get_block_bytes() };
    // One line for each field, before packing.
    let (mut subscales, mut codes) = ([0; MAX_SUBSCALES * GROUP_ROWS], [0; MAX_BLOCK_COLUMNS * GROUP_ROWS]);
    for (block_index, packed) in group.chunks_exact_mut(format.get_packed_bytes()).enumerate() {
        for (row, source) in (0..GROUP_ROWS).zip(source_rows.chunks_exact(row_bytes)) {
            let block = decode_block::<TYPE>(&source[block_index * block_bytes..]);
            packed[format.scale_bytes * row..][..format.scale_bytes]
                .copy_from_slice(&block.scale[..format.scale_bytes]);
            if format.has_minimum {
                write_prefix(block.minimum, &mut packed[SCALE_SECTION_BYTES + 2 * row..]);
            }
            for index in 0..4 * format.get_subscale_fields().field_count {
                subscales[index * GROUP_ROWS + row] = block.subscales[index];
            }
            for (line, word) in block.stored_values[..format.column_count].as_chunks::<4>().0.iter().enumerate() {
                write_prefix(*word, &mut codes[line * LINE_BYTES + 4 * row..]);
            }
        }
        format.get_subscale_fields().pack_lines(simd, &subscales, &mut packed[format.get_subscale_section_start()..]);
        let segments = packed[format.get_code_section_start()..].chunks_exact_mut(format.stored_bits * LINE_BYTES);
        for (segment, fields) in segments.zip(codes.chunks_exact(INPUT_BLOCK_COLUMNS * GROUP_ROWS)) {
            format.get_code_fields().pack_lines(simd, fields, segment);
        }
    }
}
