//! The packed layout of quantized matrices.
//!
//! A group is a sequence of packed blocks, each of which holds one file block of all `GROUP_ROWS` rows:
//!
//! | Section | Contents |
//! | --- | --- |
//! | scales | one F16 for each row |
//! | minimums | the same, if the type has them |
//! | subscales | lines of [`BitFields`] words; field `f` holds subscales `4f..4f + 4`, each as one byte for each row |
//! | codes | for every 32 columns, lines of [`BitFields`] words; field `f` holds columns `4f..4f + 4` of each row |
//!
//! A line has one 32-bit word for each row, so a vector loaded from it has one row in each lane.

use super::GROUP_ROWS;
use super::bit_fields::BitFields;
use crate::block_format::{BlockFormat, decode_block};
use crate::simd::{read_prefix, write_prefix};
use crate::{INPUT_BLOCK_COLUMNS, TensorType};

pub const LINE_BYTES: usize = 4 * GROUP_ROWS;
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
        SCALE_SECTION_BYTES * (1 + self.has_minimum as usize)
    }

    #[inline(always)]
    pub(super) const fn get_code_section_start(self) -> usize {
        self.get_subscale_section_start() + self.get_subscale_fields().count_words() * LINE_BYTES
    }

    #[inline(always)]
    pub(super) const fn get_packed_bytes(self) -> usize {
        self.get_code_section_start() + self.column_count / INPUT_BLOCK_COLUMNS * self.stored_bits * LINE_BYTES
    }
}

#[inline(always)]
pub fn pack_rows<const TYPE: u32>(source_rows: &[u8], row_bytes: usize, group: &mut [u8]) {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let block_bytes = const { TensorType::from_ggml_id(TYPE).unwrap().get_block_bytes() };
    for (block_index, packed) in group.chunks_exact_mut(format.get_packed_bytes()).enumerate() {
        for row in 0..GROUP_ROWS.min(source_rows.len() / row_bytes) {
            let block = decode_block::<TYPE>(&source_rows[row * row_bytes + block_index * block_bytes..]);
            write_prefix(block.scale, &mut packed[2 * row..]);
            if format.has_minimum {
                write_prefix(block.minimum, &mut packed[SCALE_SECTION_BYTES + 2 * row..]);
            }

            let subscale_fields = format.get_subscale_fields();
            let subscale_bytes: [u8; 32] =
                bytemuck::cast(subscale_fields.pack_fields(&bytemuck::cast(block.subscales)));
            for index in 0..4 * subscale_fields.count_words() {
                packed[format.get_subscale_section_start() + index * GROUP_ROWS + row] = subscale_bytes[index];
            }

            let code_section = &mut packed[format.get_code_section_start()..];
            for (index, lines) in code_section.chunks_exact_mut(format.stored_bits * LINE_BYTES).enumerate() {
                let fields = read_prefix(&block.stored_values[index * INPUT_BLOCK_COLUMNS..]);
                let words = format.get_code_fields().pack_fields(&fields);
                for line in 0..format.stored_bits {
                    write_prefix(words[line], &mut lines[line * LINE_BYTES + 4 * row..]);
                }
            }
        }
    }
}
