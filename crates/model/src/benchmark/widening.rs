//! Enlarges a model without changing its function.
//!
//! Heads, hidden units, residual channels and whole layers are repeated. Where a matrix reads such copies, their blocks
//! have a scale of zero, or scales that cancel. A kernel therefore reads and multiplies every byte.

use crate::bytes::Extent;
use crate::error::{invalid, require};
use crate::properties::Properties;
use crate::{Result, StoredTensor, gguf};
use half::f16;
use layerpool_kernels::TensorType;

const BLOCK_COLUMNS: usize = 32;
const Q8_BLOCK_BYTES: usize = 2 + BLOCK_COLUMNS;
/// A node keeps equal shards in memory once, so each copy of a layer has norm weights that are larger by this fraction.
const COPY_NORM_STEP: f32 = 1.0 / 1024.0;

/// The input of `gguf::build_file`.
pub type Content = (Properties, Vec<(String, StoredTensor)>);

/// Only `residual_factor` changes bits, through the order of a norm's sum, provided that the engine's terms of the
/// matrices that write to the residual stream contain the same weights, as they do from 512 columns on.
#[derive(Clone, Copy, Debug)]
pub struct Widening {
    residual_factor: usize,
    kv_head_factor: usize,
    /// For the query heads of one KV head.
    query_factor: usize,
    feed_forward_factor: usize,
    /// `None` keeps the original's.
    layer_count: Option<usize>,
    /// Copies add and subtract equal terms instead of zeros, which a group's exchanges would pack to nothing. That is
    /// exact only if no term has two of them: attention must have terms of two copies, and the feed-forward network of at most one.
    has_cancelling_terms: bool,
}

/// For each row or column of a result, its index in the original and the number of its copy.
type Axis = Vec<(usize, usize)>;

impl Widening {
    /// Gives Granite 3.1 1B the matrices, the KV and the activations of `synthetic:studio`, with 32 experts.
    pub const STUDIO: Self = Self {
        residual_factor: 6,
        kv_head_factor: 2,
        query_factor: 6,
        feed_forward_factor: 3,
        layer_count: Some(96),
        has_cancelling_terms: true,
    };
    pub const STUDIO_REFERENCE: Self = Self { residual_factor: 6, layer_count: None, ..Self::from_factor(1, 1) };

    /// Multiplies the query heads and the width of each feed-forward network. `layer_count` is a multiple of the original's.
    pub const fn from_factor(factor: usize, layer_count: usize) -> Self {
        Self {
            residual_factor: 1,
            kv_head_factor: 1,
            query_factor: factor,
            feed_forward_factor: factor,
            layer_count: Some(layer_count),
            has_cancelling_terms: false,
        }
    }

    /// `original` is a GGUF file with Q8_0 or Q4_0 matrices. Those of the result are Q8_0.
    pub fn widen_model(&self, name: &str, original: Extent) -> Result<Content> {
        let (mut properties, mut original_tensors) = gguf::read_file(name, original)?;
        let (copy_count, kv_head_count) = self.widen_hyperparameters(&mut properties)?;
        if let Some(embedding) = original_tensors.get("token_embd.weight").cloned() {
            original_tensors.entry("output.weight".to_owned()).or_insert(embedding);
        }
        let mut tensors = Vec::new();
        for (name, tensor) in original_tensors {
            let layer_and_role = name.strip_prefix("blk.").and_then(|suffix| suffix.split_once('.'));
            let Some((Ok(layer), role)) = layer_and_role.map(|(layer, role)| (layer.parse::<usize>(), role)) else {
                tensors.push((name.clone(), self.widen_tensor(&name, &tensor, kv_head_count, 0)?));
                continue;
            };
            for copy_index in 0..copy_count {
                let name = format!("blk.{}.{role}", layer * copy_count + copy_index);
                tensors.push((name, self.widen_tensor(role, &tensor, kv_head_count, copy_index)?));
            }
        }
        Ok((properties, tensors))
    }

    /// Returns the number of layers that each original one becomes, and the original's number of KV heads.
    fn widen_hyperparameters(&self, properties: &mut Properties) -> Result<(usize, usize)> {
        let architecture: String = properties.get_required("general.architecture")?;
        let original = properties.select_scope(&architecture);
        let original_count = original.get_size("block_count")?;
        let layer_count = self.layer_count.unwrap_or(original_count);
        require!(
            layer_count.is_multiple_of(original_count),
            "{layer_count} layers are not a multiple of the input's block_count {original_count}"
        );
        let head_size = original.get_size("embedding_length")? / original.get_size("attention.head_count")?;
        for key in ["attention.key_length", "attention.value_length", "rope.dimension_count"] {
            properties.set_default(&format!("{architecture}.{key}"), head_size);
        }
        for (key, factor) in [
            ("block_count", layer_count / original_count),
            ("embedding_length", self.residual_factor),
            ("attention.head_count", self.kv_head_factor * self.query_factor),
            ("attention.head_count_kv", self.kv_head_factor),
            ("feed_forward_length", self.feed_forward_factor),
            ("expert_feed_forward_length", self.feed_forward_factor),
        ] {
            if let Some(size) = original.get_optional::<usize>(key)? {
                properties.set_value(&format!("{architecture}.{key}"), size * factor);
            }
        }
        Ok((layer_count / original_count, original.get_size("attention.head_count_kv")?))
    }

    /// `layer_copy` is 0 for the layer that keeps the original's output.
    fn widen_tensor(
        &self,
        role: &str,
        tensor: &StoredTensor,
        kv_head_count: usize,
        layer_copy: usize,
    ) -> Result<StoredTensor> {
        let (column_count, row_count) = (tensor.shape[0], tensor.shape.get(1).copied().unwrap_or(1));
        let repeat_whole = |length, factor| repeat_axis(length, 1, 1, factor);
        let repeat_queries = |length| repeat_axis(length, kv_head_count, self.query_factor, self.kv_head_factor);
        let weigh_columns = |columns: Axis, get_weight: &dyn Fn(usize) -> f32| {
            Vec::from_iter(columns.into_iter().map(|(column, copy)| (column, get_weight(copy))))
        };
        let residual_columns = repeat_whole(column_count, self.residual_factor);
        let keep_columns = |weight| weigh_columns(residual_columns.clone(), &|_| weight);
        let read_residual = |rows| (weigh_columns(residual_columns.clone(), &|copy| f32::from(copy == 0)), rows);
        let write_residual = |columns: Axis, copies_per_term: usize| {
            let copy_count = columns.len() / column_count;
            let stride = if self.has_cancelling_terms { copies_per_term } else { copy_count };
            let get_sign = |copy: usize| match copy % stride {
                0 => choose_sign(copy / stride, copy_count / stride, layer_copy == 0),
                _ => 0.0,
            };
            (weigh_columns(columns, &get_sign), repeat_whole(row_count, self.residual_factor))
        };
        let (columns, rows) = match role.trim_end_matches(".weight").trim_end_matches("_exps") {
            "rope_freqs" => return Ok(tensor.clone()),
            "attn_norm" => (keep_columns(1.0 + COPY_NORM_STEP * layer_copy as f32), repeat_whole(1, 1)),
            "token_embd" | "ffn_norm" | "output_norm" => (keep_columns(1.0), repeat_whole(row_count, 1)),
            "output" | "ffn_gate_inp" => read_residual(repeat_whole(row_count, 1)),
            "attn_k" | "attn_v" => read_residual(repeat_whole(row_count, self.kv_head_factor)),
            "attn_q" => read_residual(repeat_queries(row_count)),
            "ffn_gate" | "ffn_up" => read_residual(repeat_whole(row_count, self.feed_forward_factor)),
            "attn_output" => write_residual(repeat_queries(column_count), 2),
            "ffn_down" => write_residual(repeat_whole(column_count, self.feed_forward_factor), 1),
            _ => return Err(invalid!("tensor {role:?} cannot be widened")),
        };
        gather_tensor(role, tensor, columns, rows)
    }
}

/// Divides `length` into `group_count` groups, repeats each `inner_factor` times, and all of that `outer_factor` times.
fn repeat_axis(length: usize, group_count: usize, inner_factor: usize, outer_factor: usize) -> Axis {
    let group_length = length / group_count;
    let locate_element = |index: usize| {
        let (outer_copy, group_copy) = (index / (length * inner_factor), index / group_length);
        let group = group_copy / inner_factor % group_count;
        (group * group_length + index % group_length, outer_copy * inner_factor + group_copy % inner_factor)
    };
    (0..length * inner_factor * outer_factor).map(locate_element).collect()
}

/// The signs of `count` terms add up to 1 if `has_output`, and else to 0. Neighbours, which one member holds, rarely cancel.
fn choose_sign(index: usize, count: usize, has_output: bool) -> f32 {
    let sign = f32::from(index < count / 2) - f32::from(index >= count - count / 2);
    sign + f32::from(has_output && index == count / 2)
}

/// `columns` has the original's column and a factor, which for a quantized tensor is -1, 0 or 1 throughout a block.
fn gather_tensor(role: &str, tensor: &StoredTensor, columns: Vec<(usize, f32)>, rows: Axis) -> Result<StoredTensor> {
    let StoredTensor { tensor_type: input_type, shape: input_shape, data: input } = tensor.clone();
    let shape = Vec::from_iter([columns.len(), rows.len()].into_iter().chain(input_shape.get(2).copied()));
    let (tensor_type, block_columns) = match input_type {
        TensorType::F32 => (TensorType::F32, 1),
        TensorType::Q8_0 | TensorType::Q4_0 => (TensorType::Q8_0, BLOCK_COLUMNS),
        _ => return Err(invalid!("tensor {role:?} has the type {input_type}; expected Q8_0, Q4_0 or F32")),
    };
    let is_aligned = |block: &[(usize, f32)]| {
        block
            .iter()
            .zip(0..)
            .all(|(&(column, factor), offset)| column % block_columns == offset && factor == block[0].1)
    };
    require!(
        columns.chunks(block_columns).all(is_aligned),
        "the heads of tensor {role:?} are not whole blocks of {input_type}"
    );
    let blocks =
        Vec::from_iter(columns.iter().step_by(block_columns).map(|&(column, factor)| (column / block_columns, factor)));
    let input_row_bytes = input_shape[0] / block_columns * input_type.get_block_bytes();
    let (input_row_count, row_count) = (input_shape.get(1).copied().unwrap_or(1), shape[1..].iter().product());
    let data = Extent::from_records(blocks.len() * tensor_type.get_block_bytes(), row_count, move |index, row| {
        let (input_index, mut input_row) =
            (index / rows.len() * input_row_count + rows[index % rows.len()].0, vec![0; input_row_bytes]);
        input.read_at((input_index * input_row_bytes) as u64, &mut input_row)?;
        if input_type == TensorType::F32 {
            for (value, &(column, factor)) in row.as_chunks_mut().0.iter_mut().zip(&blocks) {
                *value = (f32::from_le_bytes(input_row.as_chunks().0[column]) * factor).to_le_bytes();
            }
            return Ok(());
        }
        if input_type == TensorType::Q4_0 {
            input_row = Vec::from_iter(input_row.chunks_exact(input_type.get_block_bytes()).map(convert_q4_block))
                .into_flattened();
        }
        for (block, &(input_block, sign)) in row.as_chunks_mut::<Q8_BLOCK_BYTES>().0.iter_mut().zip(&blocks) {
            *block = input_row.as_chunks().0[input_block];
            let scale = f16::from_le_bytes([block[0], block[1]]);
            block[..2].copy_from_slice(
                &if sign == 0.0 {
                    f16::ZERO
                } else if sign < 0.0 {
                    -scale
                } else {
                    scale
                }
                .to_le_bytes(),
            );
        }
        Ok(())
    });
    Ok(StoredTensor { tensor_type, shape: shape[..input_shape.len()].to_vec(), data })
}

pub fn split_q4_block(block: &[u8]) -> (f16, [i8; BLOCK_COLUMNS]) {
    let codes = std::array::from_fn(|index| (block[2 + index % 16] >> (index / 16 * 4) & 15) as i8 - 8);
    (f16::from_le_bytes([block[0], block[1]]), codes)
}

/// Without loss.
fn convert_q4_block(input: &[u8]) -> [u8; Q8_BLOCK_BYTES] {
    let ((scale, codes), mut block) = (split_q4_block(input), [0; _]);
    block[..2].copy_from_slice(&scale.to_le_bytes());
    block[2..].copy_from_slice(&codes.map(|code| code as u8));
    block
}
