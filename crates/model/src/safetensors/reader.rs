//! Parses the header of one safetensors file: a 64-bit length, then JSON, then the data.

use super::MAX_JSON_BYTES;
use crate::bytes::Extent;
use crate::error::{invalid, require};
use crate::{ModelError, Result};
use layerpool_kernels::TensorType;
use serde_json::value::RawValue;
use std::collections::BTreeMap;

const LENGTH_BYTES: u64 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DataType {
    Float(TensorType),
    Fp8,
    /// A power of two, as the exponent bits of an `f32`.
    Exponent,
    /// Two FP4 codes, or an `Exponent`.
    Byte,
    I32,
    I64,
}

const DATA_TYPES: [(&str, DataType); 9] = [
    ("F32", DataType::Float(TensorType::F32)),
    ("F16", DataType::Float(TensorType::F16)),
    ("BF16", DataType::Float(TensorType::BF16)),
    ("F8_E4M3", DataType::Fp8),
    ("F8_E8M0", DataType::Exponent),
    ("U8", DataType::Byte),
    ("I8", DataType::Byte),
    ("I32", DataType::I32),
    ("I64", DataType::I64),
];

impl DataType {
    pub fn get_bytes(self) -> usize {
        match self {
            Self::Float(tensor_type) => tensor_type.get_block_bytes(),
            Self::Fp8 | Self::Exponent | Self::Byte => 1,
            Self::I32 => 4,
            Self::I64 => 8,
        }
    }
}

#[derive(Clone)]
pub struct RawTensor {
    pub data_type: DataType,
    pub type_name: &'static str,
    /// Innermost dimension first. It has at least one, and none is zero.
    pub shape: Vec<usize>,
    pub data: Extent,
}

pub type RawTensors = BTreeMap<String, RawTensor>;

#[derive(serde::Deserialize)]
struct Entry {
    dtype: String,
    /// Outermost dimension first.
    shape: Vec<usize>,
    data_offsets: (u64, u64),
}

/// The file's tensors under their own names.
pub fn read_tensors(name: &str, file: Extent) -> Result<RawTensors> {
    let slice_part = |description: &str, offset: u64, length: u64| {
        let (file_bytes, end) = (file.get_length(), offset.saturating_add(length));
        let part = file.slice_range(offset, length);
        part.ok_or_else(|| {
            invalid!("{name} is truncated: it has {file_bytes} bytes, and {description} ends at byte {end}")
        })
    };
    let length_bytes = slice_part("the header length", 0, LENGTH_BYTES)?.read_all(name, LENGTH_BYTES)?;
    let header_bytes = u64::from_le_bytes(length_bytes.try_into().expect("eight bytes were read"));
    require!(header_bytes <= MAX_JSON_BYTES, "{name} is not a safetensors file: its header length is {header_bytes}");
    let header = slice_part("the header", LENGTH_BYTES, header_bytes)?.read_all(name, MAX_JSON_BYTES)?;
    let mut entries: BTreeMap<String, &RawValue> =
        serde_json::from_slice(&header).map_err(|error| invalid!("{name}: {error}"))?;
    entries.remove("__metadata__");
    let mut tensors = RawTensors::new();
    for (tensor_name, entry) in entries {
        let description = format!("tensor {tensor_name:?}");
        let Entry { dtype, mut shape, data_offsets: (start, end) } =
            serde_json::from_str(entry.get()).map_err(|error| invalid!("{name}: {description}: {error}"))?;
        let known_type = DATA_TYPES.into_iter().find(|&(type_name, _)| type_name == dtype);
        let (type_name, data_type) = known_type.ok_or_else(|| ModelError::refuse_feature("tensor type", dtype))?;
        shape.reverse();
        let byte_count =
            shape.iter().try_fold(data_type.get_bytes() as u64, |count, &size| count.checked_mul(size as u64));
        let byte_count = byte_count.filter(|&count| count > 0 && !shape.is_empty());
        let byte_count =
            byte_count.ok_or_else(|| invalid!("{description} of type {type_name} cannot have the shape {shape:?}"))?;
        require!(
            end.checked_sub(start) == Some(byte_count),
            "{name}: {description} spans bytes {start} to {end}; expected {byte_count} bytes"
        );
        let data = slice_part(&description, start.saturating_add(LENGTH_BYTES + header_bytes), byte_count)?;
        tensors.insert(tensor_name, RawTensor { data_type, type_name, shape, data });
    }
    Ok(tensors)
}
