//! Enlarges a model without changing its function.
//!
//! Query heads, hidden units and whole layers are repeated. In the two matrices that write to the residual stream, the
//! blocks of the copies have a scale of zero. A kernel therefore reads and multiplies every byte, and adds exact zeros.
//! The bits stay equal while the engine divides those matrices into terms of the same width, as from 512 to 6,144 columns.

use crate::{convert_to_f32, gather_records};
use anyhow::{Result, bail, ensure};
use clap::builder::RangedU64ValueParser;
use layerpool_kernels::TensorType;
use layerpool_model::bytes::Extent;
use layerpool_model::properties::Properties;
use layerpool_model::{StoredTensor, gguf};
use std::collections::BTreeMap;

/// The types whose blocks have no offset, and start with their scale.
const SCALED_TYPES: [TensorType; 3] = [TensorType::Q8_0, TensorType::Q5_0, TensorType::Q4_0];
const SCALE_BYTES: usize = 2;
/// A node keeps equal shards in memory once, so each copy of a layer has norm weights that are larger by this fraction.
const COPY_NORM_STEP: f32 = 1.0 / 1024.0;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct WideningOptions {
    /// Multiplies the query heads and the width of each feed-forward network
    #[arg(long, value_name = "N", value_parser = RangedU64ValueParser::<usize>::from(1..=128))]
    pub factor: usize,
    /// The number of layers, a multiple of the input's
    #[arg(long = "layers", value_name = "N", default_value_t = 96, value_parser = RangedU64ValueParser::<usize>::from(1..=1024))]
    pub layer_count: usize,
    /// Store equal tensors once. layerpool reads the same model from such a file, and llama.cpp refuses it
    #[arg(long = "compact")]
    pub is_compact: bool,
}

/// `original` and the result are GGUF files.
pub fn widen_model(original: Extent, options: &WideningOptions) -> Result<Extent> {
    let (mut properties, original_tensors) = gguf::read_file("the input", original)?;
    let (copy_count, kv_head_count) = widen_hyperparameters(&mut properties, options)?;
    // For each tensor, the index of the first that has the same data.
    let (mut tensors, mut data_indices) = (Vec::new(), Vec::new());
    for (name, tensor) in original_tensors {
        let Some((layer, role)) = name.strip_prefix("blk.").and_then(|suffix| suffix.split_once('.')) else {
            data_indices.push(tensors.len());
            tensors.push((name, tensor));
            continue;
        };
        let (first_layer, factor) = (layer.parse::<usize>()? * copy_count, options.factor);
        let mut indices_by_variant = BTreeMap::new();
        for copy_index in 0..copy_count {
            let (matrix_count, is_copy) = (tensor.shape.get(2).copied().unwrap_or(1), copy_index > 0);
            let (variant, widened) = match role.trim_end_matches(".weight").trim_end_matches("_exps") {
                "attn_norm" => (copy_index, convert_to_f32(&tensor, 1.0 + COPY_NORM_STEP * copy_index as f32)?),
                "attn_k" | "attn_v" | "ffn_norm" | "ffn_gate_inp" => (0, tensor.clone()),
                "attn_q" => (0, repeat_groups(&tensor, 1, kv_head_count, factor)),
                "ffn_gate" | "ffn_up" => (0, repeat_groups(&tensor, 1, matrix_count, factor)),
                "attn_output" => (is_copy.into(), repeat_columns(&name, &tensor, kv_head_count, factor, is_copy)?),
                "ffn_down" => (is_copy.into(), repeat_columns(&name, &tensor, 1, factor, is_copy)?),
                _ => bail!("tensor {name:?} cannot be widened"),
            };
            data_indices.push(*indices_by_variant.entry(variant).or_insert(tensors.len()));
            tensors.push((format!("blk.{}.{role}", first_layer + copy_index), widened));
        }
    }
    let find_data_index = |index| if options.is_compact { data_indices[index] } else { index };
    Ok(gguf::build_compact_file(&properties, &tensors, find_data_index))
}

/// Returns the number of layers that each original one becomes, and the number of KV heads.
fn widen_hyperparameters(properties: &mut Properties, options: &WideningOptions) -> Result<(usize, usize)> {
    let architecture: String = properties.get_required("general.architecture")?;
    let original = properties.select_scope(&architecture);
    let (original_count, layer_count) = (original.get_size("block_count")?, options.layer_count);
    ensure!(
        layer_count.is_multiple_of(original_count),
        "--layers {layer_count} is not a multiple of the input's block_count {original_count}"
    );
    properties.set_value(&format!("{architecture}.block_count"), layer_count);
    let head_size = original.get_size("embedding_length")? / original.get_size("attention.head_count")?;
    for key in ["attention.key_length", "attention.value_length", "rope.dimension_count"] {
        properties.set_default(&format!("{architecture}.{key}"), head_size);
    }
    for key in ["attention.head_count", "feed_forward_length", "expert_feed_forward_length"] {
        if let Some(size) = original.get_optional::<usize>(key)? {
            properties.set_value(&format!("{architecture}.{key}"), size * options.factor);
        }
    }
    Ok((layer_count / original_count, original.get_size("attention.head_count_kv")?))
}

/// Divides the data of `tensor` into `group_count` equal parts, and repeats each `factor` times along `axis`.
fn repeat_groups(tensor: &StoredTensor, axis: usize, group_count: usize, factor: usize) -> StoredTensor {
    let mut shape = tensor.shape.clone();
    shape[axis] *= factor;
    let group_bytes = tensor.data.get_length() as usize / group_count;
    let data = gather_records(&tensor.data, group_bytes, group_count * factor, move |index| index / factor);
    StoredTensor { tensor_type: tensor.tensor_type, shape, data }
}

/// Repeats each of a row's `groups_per_row` parts `factor` times. Only the first keeps its scales, and with `is_copy` none.
fn repeat_columns(
    name: &str,
    tensor: &StoredTensor,
    groups_per_row: usize,
    factor: usize,
    is_copy: bool,
) -> Result<StoredTensor> {
    let (tensor_type, column_count) = (tensor.tensor_type, tensor.shape[0] / groups_per_row);
    let group_bytes = tensor_type.get_row_bytes(column_count).filter(|_| SCALED_TYPES.contains(&tensor_type));
    let Some(group_bytes) = group_bytes else {
        bail!("tensor {name:?} has groups of {column_count} {tensor_type} values; expected blocks of {SCALED_TYPES:?}");
    };
    let group_count = tensor.data.get_length() as usize / group_bytes;
    let StoredTensor { shape, data: repeated, .. } = repeat_groups(tensor, 0, group_count, factor);
    let data = Extent::from_records(group_bytes, group_count * factor, move |index, group| {
        repeated.read_at((index * group_bytes) as u64, group)?;
        if is_copy || !index.is_multiple_of(factor) {
            group.chunks_exact_mut(tensor_type.get_block_bytes()).for_each(|block| block[..SCALE_BYTES].fill(0));
        }
        Ok(())
    });
    Ok(StoredTensor { tensor_type, shape, data })
}
