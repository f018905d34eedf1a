//! Converts the tensors of types that GGUF lacks while they are read. Quantized matrices have a second tensor of scales.

use super::reader::{DataType, RawTensor, RawTensors};
use super::small_weights::{MatrixScales, Scales};
use crate::assembly::{StoredTensor, StoredTensors};
use crate::error::{invalid, require};
use crate::expert_table::{is_expert_table, narrow_entries};
use crate::{ModelError, Result};
use half::f16;
use layerpool_kernels::TensorType;

/// Of MXFP4, Q4_0 and Q8_0.
const BLOCK_COLUMNS: usize = 32;
/// The 4-bit codes of one block.
const CODE_BLOCK_BYTES: usize = BLOCK_COLUMNS / 2;

/// The rows and the columns that share an FP8 scale.
pub const FP8_TILE_SIZE: usize = 128;

/// The suffixes of the names of a matrix and of its scales.
const SCALE_SUFFIXES: [(&str, &str); 3] =
    [("_blocks", "_scales"), (".weight", ".scale"), (".weight", ".weight_scale_inv")];

pub fn convert_tensors(mut tensors: RawTensors) -> Result<StoredTensors> {
    let is_quantized = |tensor: &RawTensor| matches!(tensor.data_type, DataType::Byte | DataType::Fp8);
    let names = Vec::from_iter(tensors.iter().filter(|(_, tensor)| is_quantized(tensor)).map(|(name, _)| name.clone()));
    let all_scales = MatrixScales::new(&tensors);
    let mut converted = take_int4_matrices(&mut tensors, &all_scales)?;
    for name in names {
        let take_scales = |(suffix, scale_suffix)| tensors.remove(&[name.strip_suffix(suffix)?, scale_suffix].concat());
        if let Some(scales) = SCALE_SUFFIXES.into_iter().find_map(take_scales)
            && let Some(codes) = tensors.remove(&name)
        {
            let description = format!(
                "tensor {name:?} of the shape {:?} has scales of the shape {:?} and type {}",
                codes.shape, scales.shape, scales.type_name
            );
            let tensor = if codes.data_type == DataType::Fp8 {
                convert_fp8(codes, scales, all_scales.select_matrix(&name))
            } else {
                convert_fp4(codes, scales)
            };
            converted.insert(name, tensor.ok_or_else(|| invalid!("{description}, which do not fit it"))?);
        }
    }
    for (name, RawTensor { data_type, type_name, shape, data }) in tensors {
        let is_integer = matches!(data_type, DataType::I32 | DataType::I64);
        require!(is_integer || !is_expert_table(&name), "tensor {name:?} has the type {type_name}; expected integers");
        let (tensor_type, data) = match data_type {
            DataType::Float(tensor_type) => (tensor_type, data),
            DataType::I32 if is_expert_table(&name) => (TensorType::F32, data),
            DataType::I64 if is_expert_table(&name) => (TensorType::F32, narrow_entries(data)),
            _ => return Err(ModelError::refuse_feature("tensor type", type_name)),
        };
        converted.insert(name, StoredTensor { tensor_type, shape, data });
    }
    Ok(converted)
}

/// Removes the matrices that `compressed-tensors` has packed, and returns them as Q4_0.
fn take_int4_matrices(tensors: &mut RawTensors, all_scales: &MatrixScales) -> Result<StoredTensors> {
    let packed = Vec::from_iter(tensors.extract_if(.., |name, _| name.ends_with(".weight_packed")));
    let convert_matrix = |(packed_name, codes): (String, RawTensor)| {
        let name = packed_name.trim_end_matches("_packed");
        // Only rows that end in padding need this shape, and those fit no scales.
        tensors.remove(&format!("{name}_shape"));
        let matrix = tensors
            .remove(&format!("{name}_scale"))
            .and_then(|scales| convert_int4(codes, scales, all_scales.select_matrix(name)));
        let describe_error = || invalid!("tensor {packed_name:?} is not I32 with a float scale for each 32 columns");
        Ok((name.to_owned(), matrix.ok_or_else(describe_error)?))
    };
    packed.into_iter().map(convert_matrix).collect()
}

/// Both formats add 8 to a code. A BF16 scale from 2^-17 is exact as F16.
fn convert_int4(codes: RawTensor, scales: RawTensor, matrix: Scales) -> Option<StoredTensor> {
    let (DataType::Float(_), &[block_count, row_count]) = (scales.data_type, &scales.shape[..]) else { return None };
    let code_bytes = block_count * CODE_BLOCK_BYTES;
    (codes.data_type == DataType::I32 && codes.shape == [code_bytes / size_of::<i32>(), row_count]).then_some(())?;
    let row_bytes = TensorType::Q4_0.get_row_bytes(block_count * BLOCK_COLUMNS)?;
    let data = codes.data.convert_elements(code_bytes, row_bytes, move |first_row, codes, output| {
        for (row, (codes, output)) in (first_row..).zip(codes.chunks(code_bytes).zip(output.chunks_mut(row_bytes))) {
            let block_scales = read_scale_row(&scales, row as usize)?;
            matrix.require_int4_precision(&block_scales)?;
            let sources = codes.as_chunks().0.iter().zip(block_scales);
            for (block, (codes, scale)) in output.chunks_mut(2 + CODE_BLOCK_BYTES).zip(sources) {
                block[..2].copy_from_slice(&f16::from_f32(scale).to_le_bytes());
                block[2..].copy_from_slice(&reorder_codes(codes));
            }
        }
        Ok(())
    });
    Some(StoredTensor { tensor_type: TensorType::Q4_0, shape: vec![block_count * BLOCK_COLUMNS, row_count], data })
}

/// A byte of `codes` holds two adjacent columns, and byte `i` of the result holds columns `i` and `i + 16`. In both, the
/// lower column is in the low bits.
fn reorder_codes(codes: &[u8; CODE_BLOCK_BYTES]) -> [u8; CODE_BLOCK_BYTES] {
    let get_code = |column: usize| (codes[column / 2] >> (4 * (column % 2))) & 15;
    std::array::from_fn(|index| get_code(index) | get_code(index + CODE_BLOCK_BYTES) << 4)
}

fn convert_fp4(codes: RawTensor, scales: RawTensor) -> Option<StoredTensor> {
    let (&block_count, outer_shape) = scales.shape.split_first()?;
    let row_shape = codes.shape.strip_suffix(outer_shape)?;
    let has_exponents = matches!(scales.data_type, DataType::Byte | DataType::Exponent);
    (has_exponents && row_shape.iter().product::<usize>() == block_count * CODE_BLOCK_BYTES).then_some(())?;
    let shape = [&[block_count * BLOCK_COLUMNS], outer_shape].concat();
    let data =
        codes.data.convert_elements(CODE_BLOCK_BYTES, 1 + CODE_BLOCK_BYTES, move |first_block, codes, output| {
            let mut exponents = vec![0; codes.len() / CODE_BLOCK_BYTES];
            scales.data.read_at(first_block, &mut exponents)?;
            let sources = codes.as_chunks::<CODE_BLOCK_BYTES>().0.iter().zip(exponents);
            for (block, (codes, exponent)) in
                output.as_chunks_mut::<{ 1 + CODE_BLOCK_BYTES }>().0.iter_mut().zip(sources)
            {
                block[0] = exponent;
                block[1..].copy_from_slice(&reorder_codes(codes));
            }
            Ok(())
        });
    Some(StoredTensor { tensor_type: TensorType::MXFP4, shape, data })
}

/// Rounds the weights to Q8_0, which has about their size and finer steps at all but the smallest magnitudes.
fn convert_fp8(codes: RawTensor, scales: RawTensor, matrix: Scales) -> Option<StoredTensor> {
    let [column_count, _] = codes.shape[..] else { return None };
    let has_tile_scales = codes.shape.iter().map(|size| size.div_ceil(FP8_TILE_SIZE)).eq(scales.shape.iter().copied());
    let has_scale_type = matches!(scales.data_type, DataType::Float(_) | DataType::Byte | DataType::Exponent);
    (has_tile_scales && has_scale_type).then_some(())?;
    let (row_bytes, values) =
        (TensorType::Q8_0.get_row_bytes(column_count)?, std::array::from_fn::<_, 256, _>(decode_fp8));
    let data = codes.data.convert_elements(column_count, row_bytes, move |first_row, codes, output| {
        let (mut tile_scales, mut is_small) = (Vec::new(), false);
        for (row, (codes, output)) in
            (first_row as usize..).zip(codes.chunks(column_count).zip(output.chunks_mut(row_bytes)))
        {
            if tile_scales.is_empty() || row.is_multiple_of(FP8_TILE_SIZE) {
                tile_scales = read_scale_row(&scales, row / FP8_TILE_SIZE)?;
                is_small = matrix.has_small_fp8_weights(&tile_scales)?;
            }
            for (index, (codes, block)) in codes.as_chunks().0.iter().zip(output.as_chunks_mut().0).enumerate() {
                let scale = tile_scales[index * BLOCK_COLUMNS / FP8_TILE_SIZE];
                let weights = codes.map(|code| values[usize::from(code)] * scale);
                *block = if is_small { quantize_small_block(weights) } else { quantize_block(weights) };
            }
        }
        Ok(())
    });
    Some(StoredTensor { tensor_type: TensorType::Q8_0, shape: codes.shape, data })
}

/// E4M3 has the fields of F16 with one exponent bit fewer, and an exponent bias that is smaller by 8.
fn decode_fp8(code: usize) -> f32 {
    f16::from_bits(((code & 0x80) << 8 | (code & 0x7f) << 7) as u16).to_f32() * 256.0
}

pub fn read_scale_row(scales: &RawTensor, row: usize) -> std::io::Result<Vec<f32>> {
    let (mut bytes, mut values) = (vec![0; scales.shape[0] * scales.data_type.get_bytes()], vec![0.0; scales.shape[0]]);
    scales.data.read_at((row * bytes.len()) as u64, &mut bytes)?;
    match scales.data_type {
        DataType::Float(tensor_type) => tensor_type.dequantize_row(&bytes, &mut values),
        _ => values
            .iter_mut()
            .zip(bytes)
            .for_each(|(value, exponent)| *value = f32::from_bits(u32::from(exponent) << 23)),
    }
    Ok(values)
}

/// Returns a Q8_0 block.
pub fn quantize_block(values: [f32; BLOCK_COLUMNS]) -> [u8; 2 + BLOCK_COLUMNS] {
    encode_block(values, measure_block_scale(values))
}

/// For a scale that is subnormal as F16. It is rounded up before the codes are computed.
fn quantize_small_block(values: [f32; BLOCK_COLUMNS]) -> [u8; 2 + BLOCK_COLUMNS] {
    let scale = measure_block_scale(values);
    let nearest = f16::from_f32(scale);
    encode_block(values, f16::from_bits(nearest.to_bits() + u16::from(nearest.to_f32() < scale)).to_f32())
}

fn measure_block_scale(values: [f32; BLOCK_COLUMNS]) -> f32 {
    values.iter().fold(0.0, |largest, value| value.abs().max(largest)) / 127.0
}

fn encode_block(values: [f32; BLOCK_COLUMNS], scale: f32) -> [u8; 2 + BLOCK_COLUMNS] {
    let mut block = [0; _];
    block[..2].copy_from_slice(&f16::from_f32(scale).to_le_bytes());
    block[2..].copy_from_slice(&values.map(|value| (value / scale).round() as i8 as u8));
    block
}
