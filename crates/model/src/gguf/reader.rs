//! Parses the header of one GGUF file. Memory use is bounded by a small multiple of the header's real size.

use super::{DEFAULT_ALIGNMENT, MAGIC, value_type};
use crate::assembly::{StoredTensor, StoredTensors, count_tensor_bytes};
use crate::bytes::Extent;
use crate::error::{invalid, require};
use crate::expert_table::{GGML_I32_ID, is_expert_table};
use crate::properties::{Properties, Property};
use crate::{ModelError, Result};
use layerpool_kernels::TensorType;
use std::io::{BufReader, Read};

/// The largest real headers, with 260k tokens and their merges, have about 16 MB.
const MAX_HEADER_BYTES: u64 = 128 << 20;
const MAX_ARRAY_LENGTH: u64 = 1 << 22;
const MAX_ENTRY_COUNT: u64 = 1 << 16;
const MAX_DIMENSION_COUNT: u32 = 4;
/// Each refill is a request when the file is on a hub.
const BUFFER_BYTES: usize = 1 << 20;

/// The ggml types that have no kernel, so that refusals can name them.
const UNSUPPORTED_TYPES: [(u32, &str); 11] = [
    (9, "Q8_1"),
    (15, "Q8_K"),
    (24, "I8"),
    (25, "I16"),
    (26, "I32"),
    (27, "I64"),
    (28, "F64"),
    (34, "TQ1_0"),
    (35, "TQ2_0"),
    (40, "NVFP4"),
    (41, "Q1_0"),
];

pub fn read_file(name: &str, file: Extent) -> Result<(Properties, StoredTensors)> {
    let file_bytes = file.get_length();
    let capacity = BUFFER_BYTES.min(file_bytes as usize);
    let mut reader =
        HeaderReader { name, input: BufReader::with_capacity(capacity, file.clone()), offset: 0, file_bytes };
    let magic = reader.read_array()?;
    require!(magic == MAGIC, "{name} is not a GGUF file: it starts with \"{}\"", magic.escape_ascii());
    let version = reader.read_u32()?;
    if !(2..=3).contains(&version) {
        return Err(ModelError::refuse_feature("GGUF version", version.to_string()));
    }
    let tensor_count = reader.read_count("tensor count", MAX_ENTRY_COUNT)?;
    let property_count = reader.read_count("metadata count", MAX_ENTRY_COUNT)?;

    let mut properties = Properties::default();
    for _ in 0..property_count {
        let key = reader.read_string()?;
        require!(!properties.0.contains_key(&key), "{name} repeats the key {key:?}");
        let type_id = reader.read_u32()?;
        properties.0.insert(key, reader.read_property(type_id)?);
    }
    let entries = (0..tensor_count).map(|_| reader.read_tensor_entry()).collect::<Result<Vec<_>>>()?;

    let alignment = properties.get_optional("general.alignment")?.unwrap_or(DEFAULT_ALIGNMENT);
    require!(alignment.is_power_of_two(), "{name}: general.alignment {alignment} is not a power of two");
    let data_offset = reader.offset.next_multiple_of(alignment as u64);
    let mut tensors = StoredTensors::new();
    for TensorEntry { name: tensor_name, shape, tensor_type, offset } in entries {
        let byte_count = count_tensor_bytes(&tensor_name, tensor_type, &shape)?;
        let start = data_offset.saturating_add(offset);
        let data = file.slice_range(start, byte_count).ok_or_else(|| {
            let end = start.saturating_add(byte_count);
            invalid!("{name} is truncated: it has {file_bytes} bytes, and tensor {tensor_name:?} ends at byte {end}")
        })?;
        require!(!tensors.contains_key(&tensor_name), "{name} repeats the tensor {tensor_name:?}");
        tensors.insert(tensor_name, StoredTensor { tensor_type, shape, data });
    }
    Ok((properties, tensors))
}

struct TensorEntry {
    name: String,
    shape: Vec<usize>,
    tensor_type: TensorType,
    offset: u64,
}

struct HeaderReader<'a> {
    name: &'a str,
    input: BufReader<Extent>,
    offset: u64,
    file_bytes: u64,
}

impl HeaderReader<'_> {
    /// Checks that `byte_count` more bytes exist, before anything is allocated for them.
    fn reserve_bytes(&mut self, byte_count: u64) -> Result<()> {
        let Self { name, file_bytes, .. } = *self;
        self.offset += byte_count;
        require!(self.offset <= file_bytes, "{name} is truncated: it ends at byte {file_bytes}, inside its header");
        require!(self.offset <= MAX_HEADER_BYTES, "{name}: the header exceeds {MAX_HEADER_BYTES} bytes");
        Ok(())
    }

    fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH]> {
        self.reserve_bytes(LENGTH as u64)?;
        let mut bytes = [0; LENGTH];
        self.input.read_exact(&mut bytes).map_err(ModelError::attach_path(self.name))?;
        Ok(bytes)
    }

    fn read_u32(&mut self) -> Result<u32> {
        self.read_array().map(u32::from_le_bytes)
    }

    fn read_count(&mut self, description: &str, limit: u64) -> Result<usize> {
        let count = u64::from_le_bytes(self.read_array()?);
        require!(count <= limit, "{}: the {description} is {count}; the limit is {limit}", self.name);
        Ok(count as usize)
    }

    fn read_string(&mut self) -> Result<String> {
        let length = self.read_count("string length", MAX_HEADER_BYTES)?;
        self.reserve_bytes(length as u64)?;
        let mut bytes = vec![0; length];
        self.input.read_exact(&mut bytes).map_err(ModelError::attach_path(self.name))?;
        String::from_utf8(bytes)
            .map_err(|_| invalid!("{}: the string that ends at byte {} is not UTF-8", self.name, self.offset))
    }

    fn read_integer(&mut self, type_id: u32) -> Result<i64> {
        Ok(match type_id {
            0 | value_type::BOOLEAN => u8::from_le_bytes(self.read_array()?).into(),
            1 => i8::from_le_bytes(self.read_array()?).into(),
            2 => u16::from_le_bytes(self.read_array()?).into(),
            3 => i16::from_le_bytes(self.read_array()?).into(),
            value_type::U32 => self.read_u32()?.into(),
            value_type::I32 => i32::from_le_bytes(self.read_array()?).into(),
            10 | 11 => i64::from_le_bytes(self.read_array()?),
            _ => return Err(invalid!("{}: unexpected value type {type_id} before byte {}", self.name, self.offset)),
        })
    }

    fn read_float(&mut self, type_id: u32) -> Result<f64> {
        Ok(match type_id {
            value_type::F32 => f32::from_le_bytes(self.read_array()?).into(),
            _ => f64::from_le_bytes(self.read_array()?),
        })
    }

    /// Arrays of arrays are refused, as llama.cpp refuses them.
    fn read_property(&mut self, type_id: u32) -> Result<Property> {
        Ok(match type_id {
            value_type::STRING => Property::Text(self.read_string()?),
            value_type::BOOLEAN => Property::Boolean(self.read_integer(type_id)? != 0),
            value_type::F32 | value_type::F64 => Property::Float(self.read_float(type_id)?),
            value_type::ARRAY => {
                let type_id = self.read_u32()?;
                let indices = 0..self.read_count("array length", MAX_ARRAY_LENGTH)?;
                match type_id {
                    value_type::STRING => Property::Texts(indices.map(|_| self.read_string()).collect::<Result<_>>()?),
                    value_type::F32 | value_type::F64 => {
                        Property::Floats(indices.map(|_| self.read_float(type_id)).collect::<Result<_>>()?)
                    }
                    _ => Property::Integers(indices.map(|_| self.read_integer(type_id)).collect::<Result<_>>()?),
                }
            }
            _ => Property::Integer(self.read_integer(type_id)?),
        })
    }

    fn read_tensor_entry(&mut self) -> Result<TensorEntry> {
        let name = self.read_string()?;
        let dimension_count = self.read_u32()?;
        require!(dimension_count <= MAX_DIMENSION_COUNT, "tensor {name:?} has {dimension_count} dimensions");
        let shape = (0..dimension_count)
            .map(|_| self.read_count("tensor dimension", u32::MAX.into()))
            .collect::<Result<_>>()?;
        let mut type_id = self.read_u32()?;
        if is_expert_table(&name) {
            require!(type_id == GGML_I32_ID, "tensor {name:?} has the type id {type_id}; expected I32");
            type_id = TensorType::F32.get_ggml_id();
        }
        let tensor_type = TensorType::from_ggml_id(type_id).ok_or_else(|| {
            let known = UNSUPPORTED_TYPES.iter().find(|(id, _)| *id == type_id);
            ModelError::refuse_feature(
                "tensor type",
                known.map_or_else(|| format!("id {type_id}"), |(_, name)| name.to_string()),
            )
        })?;
        Ok(TensorEntry { name, shape, tensor_type, offset: u64::from_le_bytes(self.read_array()?) })
    }
}
