//! Splits the tensors in which files store several matrices together.

use crate::assembly::{StoredTensor, StoredTensors, count_tensor_bytes, require_shape};
use crate::bytes::Extent;
use crate::error::require;
use crate::tensor_list::{ExpectedTensor, qualify_name};
use crate::{ModelConfig, Result};
use half::f16;
use layerpool_kernels::TensorType;
use layerpool_types::ShardKey;

/// Each matrix of a fused tensor has the rows of its parts, in this order. A fused vector has their elements.
const FUSED_TENSORS: [(&str, &[&str]); 5] = [
    ("attn_qkv_gate.weight", &["attn_qkv.weight", "attn_gate.weight"]),
    ("ssm_beta_alpha.weight", &["ssm_beta.weight", "ssm_alpha.weight"]),
    ("ffn_gate_up_exps.weight", &["ffn_gate_exps.weight", "ffn_up_exps.weight"]),
    ("attn_qkv.weight", &["attn_q.weight", "attn_k.weight", "attn_v.weight"]),
    ("attn_qkv.bias", &["attn_q.bias", "attn_k.bias", "attn_v.bias"]),
];

/// Replaces the fused tensors of the shard `key` with the parts that `expected_tensors` lists.
pub fn split_fused_tensors(
    config: &ModelConfig,
    key: ShardKey,
    expected_tensors: &[ExpectedTensor],
    tensors: &mut StoredTensors,
) -> Result<()> {
    for (fused_name, part_names) in FUSED_TENSORS {
        let find_part = |&name: &&str| expected_tensors.iter().find(|tensor| tensor.name == name);
        let name = qualify_name(key, fused_name);
        if let Some(parts) = part_names.iter().map(find_part).collect::<Option<Vec<_>>>()
            && let Some(fused) = tensors.remove(&name)
        {
            for (part, tensor) in parts.iter().zip(split_rows(&name, &fused, &parts)?) {
                let is_new = tensors.insert(qualify_name(key, &part.name), tensor).is_none();
                require!(is_new, "tensor {name:?} repeats the tensor {:?}", part.name);
            }
        }
    }
    split_latent_projection(config, key, tensors)
}

fn split_rows(name: &str, fused: &StoredTensor, parts: &[&ExpectedTensor]) -> Result<Vec<StoredTensor>> {
    let mut shape = parts[0].shape.clone();
    let axis = usize::from(shape.len() > 1);
    shape[axis] = parts.iter().map(|part| part.shape[axis]).sum();
    require_shape(name, fused, &shape)?;
    let count_matrix_bytes = |shape: &[usize]| count_tensor_bytes(name, fused.tensor_type, &shape[..=axis]);
    let (stride, mut offset) = (count_matrix_bytes(&shape)?, 0);
    let slice_part = |part: &&ExpectedTensor| {
        let byte_count = count_matrix_bytes(&part.shape)?;
        let starts = (offset..fused.data.get_length()).step_by(stride as usize);
        offset += byte_count;
        let slices = starts.map(|start| fused.data.slice_range(start, byte_count).expect("the shape was checked"));
        let data = Extent::concatenate_parts(slices);
        Ok(StoredTensor { tensor_type: fused.tensor_type, shape: part.shape.clone(), data })
    };
    parts.iter().map(slice_part).collect()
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
