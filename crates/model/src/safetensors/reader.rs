//! Parses the header of one safetensors file: a 64-bit length, then JSON, then the data.

use super::MAX_JSON_BYTES;
use super::packed_experts::is_packed_part;
use crate::assembly::{StoredTensor, StoredTensors, count_tensor_bytes};
use crate::bytes::Extent;
use crate::error::{invalid, require};
use crate::{ModelError, Result};
use layerpool_kernels::TensorType;
use serde_json::value::RawValue;
use std::collections::BTreeMap;

const LENGTH_BYTES: u64 = 8;

#[derive(serde::Deserialize)]
struct Entry {
    dtype: String,
    /// Outermost dimension first.
    shape: Vec<usize>,
    data_offsets: (u64, u64),
}

/// The file's tensors under their own names.
pub fn read_tensors(name: &str, file: Extent) -> Result<StoredTensors> {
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
    let mut tensors = StoredTensors::new();
    for (tensor_name, entry) in entries {
        let description = format!("tensor {tensor_name:?}");
        let Entry { dtype, mut shape, data_offsets: (start, end) } =
            serde_json::from_str(entry.get()).map_err(|error| invalid!("{name}: {description}: {error}"))?;
        let tensor_type = match dtype.as_str() {
            "F32" => TensorType::F32,
            "F16" => TensorType::F16,
            "BF16" => TensorType::BF16,
            "U8" if is_packed_part(&tensor_name) => TensorType::MXFP4,
            _ => return Err(ModelError::refuse_feature("tensor type", dtype)),
        };
        shape.reverse();
        let byte_count = match is_packed_part(&tensor_name) {
            // Its shape counts bytes.
            true => count_tensor_bytes(&tensor_name, TensorType::F16, &shape)? / 2,
            false => count_tensor_bytes(&tensor_name, tensor_type, &shape)?,
        };
        require!(
            end.checked_sub(start) == Some(byte_count),
            "{name}: {description} spans bytes {start} to {end}; expected {byte_count} bytes"
        );
        let data = slice_part(&description, start.saturating_add(LENGTH_BYTES + header_bytes), byte_count)?;
        tensors.insert(tensor_name, StoredTensor { tensor_type, shape, data });
    }
    Ok(tensors)
}
