//! Lays out a GGUF version 3 file.

use super::{DEFAULT_ALIGNMENT, MAGIC, value_type};
use crate::assembly::StoredTensor;
use crate::bytes::Extent;
use crate::expert_table::{GGML_I32_ID, is_expert_table};
use crate::properties::{Properties, Property};

/// The bytes of a file, without copying the tensors. Numbers have the 32-bit types that llama.cpp requires.
pub fn build_file(properties: &Properties, tensors: &[(String, StoredTensor)]) -> Extent {
    let mut header = HeaderWriter(MAGIC.to_vec());
    header.write_u32(3);
    header.write_count(tensors.len());
    header.write_count(properties.0.len());
    for (key, property) in &properties.0 {
        header.write_string(key);
        header.write_property(property);
    }
    let (mut parts, mut offset) = (Vec::new(), 0);
    for (name, tensor) in tensors {
        header.write_string(name);
        header.write_u32(tensor.shape.len() as u32);
        tensor.shape.iter().for_each(|&size| header.write_count(size));
        header.write_u32(if is_expert_table(name) { GGML_I32_ID } else { tensor.tensor_type.get_ggml_id() });
        header.write_count(offset);
        let byte_count = tensor.data.get_length() as usize;
        let padded_bytes = byte_count.next_multiple_of(DEFAULT_ALIGNMENT);
        parts.extend([tensor.data.clone(), Extent::from_bytes(vec![0; padded_bytes - byte_count])]);
        offset += padded_bytes;
    }
    header.0.resize(header.0.len().next_multiple_of(DEFAULT_ALIGNMENT), 0);
    Extent::concatenate_parts([Extent::from_bytes(header.0)].into_iter().chain(parts))
}

struct HeaderWriter(Vec<u8>);

impl HeaderWriter {
    fn write_u32(&mut self, value: u32) {
        self.0.extend(value.to_le_bytes());
    }

    fn write_count(&mut self, count: usize) {
        self.0.extend((count as u64).to_le_bytes());
    }

    fn write_string(&mut self, text: &str) {
        self.write_count(text.len());
        self.0.extend(text.as_bytes());
    }

    fn write_array<T>(
        &mut self,
        type_id: u32,
        elements: impl ExactSizeIterator<Item = T>,
        write_element: impl Fn(&mut Self, T),
    ) {
        self.write_u32(value_type::ARRAY);
        self.write_u32(type_id);
        self.write_count(elements.len());
        elements.for_each(|element| write_element(self, element));
    }

    fn write_property(&mut self, property: &Property) {
        match property {
            Property::Integer(value) => {
                [value_type::U32, *value as u32].into_iter().for_each(|word| self.write_u32(word))
            }
            Property::Float(value) => {
                [value_type::F32, (*value as f32).to_bits()].into_iter().for_each(|word| self.write_u32(word))
            }
            Property::Boolean(value) => {
                self.write_u32(value_type::BOOLEAN);
                self.0.push(u8::from(*value));
            }
            Property::Text(text) => {
                self.write_u32(value_type::STRING);
                self.write_string(text);
            }
            Property::Integers(values) => {
                self.write_array(value_type::I32, values.iter(), |writer, &value| writer.write_u32(value as u32))
            }
            Property::Floats(values) => self.write_array(value_type::F32, values.iter(), |writer, &value| {
                writer.write_u32((value as f32).to_bits())
            }),
            Property::Texts(texts) => {
                self.write_array(value_type::STRING, texts.iter_texts(), |writer, text| writer.write_string(text))
            }
        }
    }
}
