//! Validates the tensors of any format against the configuration and groups them into shards.

use crate::architecture::Architecture;
use crate::bytes::Extent;
use crate::error::{invalid, require};
use crate::properties::Properties;
use crate::tensor_list::{list_tensors, list_weight_shards, qualify_name};
use crate::{
    ModelConfig, ModelError, ModelFile, ModelHeader, ModelMetadata, Result, RopeLayout, TensorInfo, Vocabulary,
};
use half::f16;
use layerpool_kernels::TensorType;
use layerpool_types::ShardKey;
use std::collections::BTreeMap;

#[derive(Clone)]
pub struct StoredTensor {
    pub tensor_type: TensorType,
    /// Innermost dimension first.
    pub shape: Vec<usize>,
    pub data: Extent,
}

/// Tensors by their qualified GGUF names.
pub type StoredTensors = BTreeMap<String, StoredTensor>;

/// What a format's reader produces.
pub struct StoredModel {
    pub name: String,
    pub architecture: &'static Architecture,
    /// GGUF keys without the architecture prefix.
    pub hyperparameters: Properties,
    pub rope_layout: RopeLayout,
    pub tensors: StoredTensors,
    pub vocabulary: Vocabulary,
    pub chat_template: Option<String>,
}

/// The size of the tensor `name`. Fails for an empty or oversized shape, and for a partial block.
pub fn count_tensor_bytes(name: &str, tensor_type: TensorType, shape: &[usize]) -> Result<u64> {
    let count_bytes = || {
        let (&column_count, outer_shape) = shape.split_first()?;
        let row_bytes = tensor_type.get_row_bytes(column_count)? as u64;
        outer_shape.iter().try_fold(row_bytes, |byte_count, &size| byte_count.checked_mul(size as u64))
    };
    let byte_count = count_bytes().filter(|&byte_count| byte_count > 0);
    byte_count.ok_or_else(|| invalid!("tensor {name:?} of type {tensor_type} cannot have the shape {shape:?}"))
}

pub fn assemble_model(model: StoredModel) -> Result<ModelFile> {
    let StoredModel { name, architecture, hyperparameters, rope_layout, mut tensors, mut vocabulary, chat_template } =
        model;
    let embedding =
        tensors.get("token_embd.weight").ok_or_else(|| invalid!("tensor \"token_embd.weight\" is missing"))?.clone();
    let vocabulary_size = embedding.shape.get(1).copied().unwrap_or(1);
    vocabulary.pad_tokens(vocabulary_size)?;
    tensors.entry("output.weight".to_owned()).or_insert(embedding);
    let rope_divisors = tensors.remove("rope_freqs.weight").map(read_rope_divisors).transpose()?;
    let config = architecture.read_config(&hyperparameters, vocabulary_size, rope_layout, rope_divisors.as_deref())?;

    let (mut shards, mut extents) = (BTreeMap::new(), BTreeMap::new());
    for key in list_weight_shards(&config) {
        split_latent_projection(&config, key, &mut tensors)?;
        let (mut infos, mut parts) = (Vec::new(), Vec::new());
        for expected in list_tensors(architecture, &config, key) {
            let full_name = qualify_name(key, &expected.name);
            let Some(tensor) = tensors.remove(&full_name) else {
                require!(!expected.is_required, "tensor {full_name:?} is missing");
                continue;
            };
            require_shape(&full_name, &tensor, &expected.shape)?;
            let byte_count = tensor.data.get_length();
            infos.push(TensorInfo {
                name: expected.name,
                tensor_type: tensor.tensor_type,
                shape: expected.shape,
                byte_count,
            });
            parts.push(tensor.data);
        }
        shards.insert(key, infos);
        extents.insert(key, Extent::concatenate_parts(parts));
    }
    // Ignoring a tensor would compute a different model.
    if let Some((name, _)) = tensors.pop_first() {
        return Err(ModelError::refuse_feature("tensor", name));
    }

    // The largest value has the longest encoding, which makes the measured size an upper bound.
    let header = ModelHeader { name, config, shards, metadata_bytes: u64::MAX };
    let mut metadata = ModelMetadata { header, vocabulary, chat_template };
    metadata.header.metadata_bytes = metadata.encode_bytes().len() as u64;
    extents.insert(ShardKey::Metadata, Extent::from_bytes(metadata.encode_bytes()));
    Ok(ModelFile::new(metadata, extents))
}

/// Writers omit outer dimensions of size one.
fn require_shape(name: &str, tensor: &StoredTensor, expected: &[usize]) -> Result<()> {
    let is_equal = expected.strip_prefix(&tensor.shape[..]).is_some_and(|outer| outer.iter().all(|&size| size == 1));
    require!(is_equal, "tensor {name:?} has the shape {:?}; expected {expected:?}", tensor.shape);
    Ok(())
}

fn read_rope_divisors(tensor: StoredTensor) -> Result<Vec<f32>> {
    require_shape("rope_freqs.weight", &tensor, &tensor.shape[..1])?;
    let bytes = tensor.data.read_all("rope_freqs.weight", 4096)?;
    let mut divisors = vec![0.0; tensor.shape[0]];
    tensor.tensor_type.dequantize_row(&bytes, &mut divisors);
    Ok(divisors)
}

/// Safetensors files and GGUF files from before April 2025 store each head's key and value expansions together in
/// `attn_kv_b`. Attention over the compressed cache needs them apart, and the key expansion transposed.
fn split_latent_projection(config: &ModelConfig, key: ShardKey, tensors: &mut StoredTensors) -> Result<()> {
    let [name, key_name, value_name] =
        ["attn_kv_b.weight", "attn_k_b.weight", "attn_v_b.weight"].map(|name| qualify_name(key, name));
    let Some(kv_rank) = config.latent_attention.as_ref().map(|latent| latent.kv_rank) else { return Ok(()) };
    let Some(combined) = tensors.remove(&name).filter(|_| !tensors.contains_key(&key_name)) else { return Ok(()) };
    let &ModelConfig { head_count, value_size, .. } = config;
    let plain_size = config.key_size - 2 * config.rope.frequencies.len();
    require_shape(&name, &combined, &[kv_rank, head_count * (plain_size + value_size)])?;
    let StoredTensor { tensor_type, data, .. } = combined;
    let row_bytes = count_tensor_bytes(&name, tensor_type, &[kv_rank])?;
    let head_bytes = (plain_size + value_size) as u64 * row_bytes;
    let key_bytes = count_tensor_bytes(&key_name, tensor_type, &[kv_rank, plain_size])?;

    let slice_values = |head| data.slice_range(head * head_bytes + key_bytes, head_bytes - key_bytes);
    let values = Extent::concatenate_parts(
        (0..head_count as u64).map(|head| slice_values(head).expect("the shape was checked")),
    );
    let shape = vec![kv_rank, value_size, head_count];
    count_tensor_bytes(&value_name, tensor_type, &shape)?;
    tensors.insert(value_name, StoredTensor { tensor_type, shape, data: values });

    let keys = Extent::from_records(2 * plain_size * kv_rank, head_count, move |head, transposed| {
        let (mut source, mut row) = (vec![0; key_bytes as usize], vec![0.0; kv_rank]);
        data.read_at(head as u64 * head_bytes, &mut source)?;
        for (row_index, row_source) in source.chunks_exact(row_bytes as usize).enumerate() {
            tensor_type.dequantize_row(row_source, &mut row);
            for (output_row, &value) in transposed.chunks_exact_mut(2 * plain_size).zip(&row) {
                output_row[2 * row_index..][..2].copy_from_slice(&f16::from_f32(value).to_le_bytes());
            }
        }
        Ok(())
    });
    let shape = vec![plain_size, kv_rank, head_count];
    tensors.insert(key_name, StoredTensor { tensor_type: TensorType::F16, shape, data: keys });
    Ok(())
}
