//! Seeded Q4_K and Q6_K blocks. Their fields are drawn directly, which is far faster than quantizing values.

use super::weights::draw_word;
use half::f16;
use layerpool_kernels::TensorType;
use layerpool_types::ShardKey;

const BLOCK_COLUMNS: usize = 256;
/// The random words of one block start at a multiple of this.
const BLOCK_WORDS: u64 = 32;
/// The standard deviation of a subscale from 32 to 63 times a centred 4-bit value.
const Q4_DEVIATION: f32 = 223.0;
/// The standard deviation of a subscale of magnitude 64 to 127 times a centred 6-bit value.
const Q6_DEVIATION: f32 = 1797.0;

/// The type that llama.cpp's Q4_K_M gives a matrix, except that rows which are not whole blocks stay Q8_0.
pub fn choose_mixed_type(key: ShardKey, name: &str, column_count: usize, layer_count: usize) -> TensorType {
    let has_more_bits = match key {
        ShardKey::Layer(layer) if name.starts_with("ffn_down") || name == "attn_v.weight" => {
            let (layer, eighth) = (layer as usize, layer_count / 8);
            layer < eighth || layer >= 7 * layer_count / 8 || (layer - eighth) % 3 == 2
        }
        _ => key == ShardKey::Head,
    };
    match (column_count.is_multiple_of(BLOCK_COLUMNS), has_more_bits) {
        (false, _) => TensorType::Q8_0,
        (true, false) => TensorType::Q4_K,
        (true, true) => TensorType::Q6_K,
    }
}

fn fill_block<const BYTES: usize>(row_key: u64, block_index: u64, block: &mut [u8; BYTES]) {
    for (bytes, index) in block.as_chunks_mut::<8>().0.iter_mut().zip(BLOCK_WORDS * block_index..) {
        *bytes = draw_word(row_key, index).to_le_bytes();
    }
}

/// With `first_column`, which is at most four times `deviation`, the rest of the first 32 columns is zero.
pub fn generate_q4_row(row_key: u64, deviation: f32, first_column: Option<f32>, output: &mut [u8]) {
    // With four bits cleared, 7.5 times the scale is exact, so the mean is zero.
    let scale = f16::from_bits(f16::from_f32(deviation / Q4_DEVIATION).to_bits().next_multiple_of(16));
    let minimum = f16::from_f32(7.5 * scale.to_f32());
    for (block, block_index) in output.as_chunks_mut::<144>().0.iter_mut().zip(0..) {
        fill_block(row_key, block_index, block);
        block[..2].copy_from_slice(&scale.to_le_bytes());
        block[2..4].copy_from_slice(&minimum.to_le_bytes());
        // Each 6-bit subscale gets its top bit, and the sub-block's minimum equals it.
        for index in 4..8 {
            block[index] |= 0xa0;
            block[index + 4] = block[index];
            block[index + 8] = (block[index + 8] & 15) * 0x11;
        }
    }
    if let Some(value) = first_column {
        output[4] = (output[4] & 0xc0) | ((value / (15.0 * scale.to_f32())).round() as u8).min(63);
        output[8] &= 0xc0;
        output[16..48].iter_mut().for_each(|byte| *byte &= 0xf0);
        output[16] |= 15;
    }
}

/// With `first_column`, the rest of the first 16 columns is zero.
pub fn generate_q6_row(row_key: u64, deviation: f32, first_column: Option<f32>, output: &mut [u8]) {
    let scale = if deviation == 0.0 { f16::ONE } else { f16::from_f32(deviation / Q6_DEVIATION) };
    for (block, block_index) in output.as_chunks_mut::<210>().0.iter_mut().zip(0..) {
        fill_block(row_key, block_index, block);
        // The values have a mean of -0.5, which the subscales' random signs cancel.
        for byte in &mut block[192..208] {
            let magnitude = if deviation == 0.0 { 0 } else { (*byte & 63) | 64 };
            *byte = if *byte < 0x80 { magnitude } else { magnitude.wrapping_neg() };
        }
        block[208..].copy_from_slice(&scale.to_le_bytes());
    }
    if let Some(value) = first_column {
        output[192] = (value / (-32.0 * scale.to_f32())).round() as i8 as u8;
        // A stored 32 means zero, and a stored 0 means -32.
        output[..16].iter_mut().for_each(|byte| *byte &= 0xf0);
        output[128..144].iter_mut().for_each(|byte| *byte = (*byte & !3) | 2);
        output[128] &= !3;
    }
}
