//! Rounds a model's weights more coarsely, which gives a drafter with realistic errors and needs no second file.

use super::widening::{Content, split_q4_block};
use crate::bytes::Extent;
use crate::error::require;
use crate::{Result, gguf};
use half::f16;
use layerpool_kernels::TensorType;

/// The step between two weights grows by this factor.
const STEP_FACTOR: f32 = 1.25;

pub fn requantize_model(name: &str, original: Extent) -> Result<Content> {
    let (properties, mut tensors) = gguf::read_file(name, original)?;
    require!(tensors.values().any(|tensor| tensor.tensor_type == TensorType::Q4_0), "{name} has no Q4_0 tensor");
    let block_bytes = TensorType::Q4_0.get_block_bytes();
    for tensor in tensors.values_mut().filter(|tensor| tensor.tensor_type == TensorType::Q4_0) {
        tensor.data = tensor.data.clone().convert_elements(block_bytes, block_bytes, move |_, input, output| {
            input.chunks_exact(block_bytes).zip(output.chunks_exact_mut(block_bytes)).for_each(requantize_block);
            Ok(())
        });
    }
    Ok((properties, tensors.into_iter().collect()))
}

fn requantize_block((input, output): (&[u8], &mut [u8])) {
    let (scale, codes) = split_q4_block(input);
    let codes = codes.map(|code| ((f32::from(code) / STEP_FACTOR).round() + 8.0) as u8);
    output[..2].copy_from_slice(&f16::from_f32(scale.to_f32() * STEP_FACTOR).to_le_bytes());
    output[2..].iter_mut().enumerate().for_each(|(index, byte)| *byte = codes[index] | codes[index + 16] << 4);
}
