//! Seeded inputs for the self-test, the tests and speed measurements. They are the same on every platform.

use crate::block_format::BlockFormat;
use crate::gumbel::{SPLIT_MIX_INCREMENT, mix_bits};
use crate::{
    GROUP_ROWS, InputBlock, Isa, KvShape, MatrixShape, PAGE_POSITIONS, TensorType, choose_block_stride, quantize_input,
    store_position,
};

/// A SplitMix64 generator. The golden hashes depend on its exact output.
pub struct SampleGenerator {
    state: u64,
}

impl SampleGenerator {
    pub fn new(seed: u64) -> SampleGenerator {
        SampleGenerator { state: seed }
    }

    fn generate_word(&mut self) -> u64 {
        self.state = self.state.wrapping_add(SPLIT_MIX_INCREMENT);
        mix_bits(self.state)
    }

    /// Uniform in `-magnitude..magnitude`.
    pub fn generate_values(&mut self, count: usize, magnitude: f32) -> Vec<f32> {
        (0..count).map(|_| self.generate_word() as i32 as f32 / -(i32::MIN as f32) * magnitude).collect()
    }

    /// A matrix in the file format, with arbitrary codes and small finite scales.
    pub fn generate_source_rows(&mut self, shape: &MatrixShape) -> Vec<u8> {
        let tensor_type = shape.get_tensor_type();
        let mut bytes = vec![0; shape.get_row_count() * shape.get_source_row_bytes()];
        for chunk in bytes.chunks_mut(8) {
            chunk.copy_from_slice(&self.generate_word().to_le_bytes()[..chunk.len()]);
        }
        for block in bytes.chunks_exact_mut(tensor_type.get_block_bytes()) {
            // The last byte of a float has its sign and the high bits of its exponent.
            match BlockFormat::from_tensor_type(tensor_type) {
                _ if tensor_type == TensorType::MXFP4 => block[0] = 112 + block[0] % 8,
                _ if tensor_type == TensorType::IQ1_M => block[block.len() - 1] &= 0x9F,
                Some(format) => {
                    for field in 0..=usize::from(format.has_minimum) {
                        block[format.scale_byte_offset + 2 * field + 1] &= 0x9F;
                    }
                }
                None if tensor_type == TensorType::F16 => block[1] &= 0xB7,
                None => block[block.len() - 1] = (block[block.len() - 1] & 0x83) | 0x3C,
            }
        }
        bytes
    }

    /// Consecutive pages that hold `position_count` positions of values in `-1..1`.
    pub fn generate_pages(&mut self, isa: Isa, shape: KvShape, position_count: usize) -> Vec<u8> {
        let page_bytes = shape.get_page_bytes();
        let mut memory = vec![0; position_count.div_ceil(PAGE_POSITIONS) * page_bytes];
        for position in 0..position_count {
            let key = self.generate_values(shape.get_key_width(), 1.0);
            let value = self.generate_values(shape.get_value_width(), 1.0);
            store_position(isa, shape, &mut memory, position, &key, &value);
        }
        memory
    }
}

/// Packs a whole matrix that is in memory in the file format.
pub fn pack_matrix(isa: Isa, shape: &MatrixShape, source_rows: &[u8]) -> Vec<u8> {
    let mut packed = vec![0; shape.get_packed_bytes()];
    let sources = source_rows.chunks(GROUP_ROWS * shape.get_source_row_bytes());
    for (source, group) in sources.zip(packed.chunks_exact_mut(shape.get_group_bytes())) {
        shape.pack_group(isa, source, group);
    }
    packed
}

/// Quantizes contiguous input rows of `column_count` values.
pub fn quantize_rows(isa: Isa, values: &[f32], column_count: usize) -> Vec<InputBlock> {
    let stride = choose_block_stride(column_count);
    let mut blocks = vec![InputBlock::default(); values.len() / column_count * stride];
    for (values, blocks) in values.chunks_exact(column_count).zip(blocks.chunks_exact_mut(stride)) {
        quantize_input(isa, values, blocks);
    }
    blocks
}
