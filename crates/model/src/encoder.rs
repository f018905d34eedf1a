//! The bidirectional transformer of vision towers and text encoders.

use crate::assembly::{StoredTensor, StoredTensors};
use crate::bytes::Extent;
use crate::error::{invalid, require};
use crate::properties::Properties;
use crate::{ModelError, Result, TensorInfo};
use serde::{Deserialize, Serialize};

/// Each layer adds `attn_out(attention(x))` and then `ffn_down(gelu(ffn_up(x)))` to `x`. The two blocks have the layer
/// norms `ln1` and `ln2`, and every projection has a bias.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EncoderConfig {
    pub layer_count: usize,
    pub hidden_size: usize,
    pub head_count: usize,
    pub feed_forward_size: usize,
    pub norm_epsilon: f32,
    pub has_tanh_gelu: bool,
    /// Each norm applies to the sum after its block, instead of the block's input.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub normalizes_sums: bool,
}

/// An embedding model, which has no decoder layers. Its embedding shard has the table of tokens, and its head the rest:
/// `position_embd`, the first of `token_types` and `token_embd_norm`, and then the encoder. The pooled result has length one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TextEncoderConfig {
    pub encoder: EncoderConfig,
    pub word_piece: layerpool_tokenizer::WordPieceOptions,
    /// The result is the first token's row, instead of the mean of all.
    pub pools_first_token: bool,
    /// The length for which the model was tuned, which is at most `ModelConfig::context_limit`.
    pub default_context: u32,
    /// The leading tokens that pooling skips, which are the first boundary token and those of the prompt.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unpooled_token_count: Option<usize>,
    /// A cross-encoder. Its result is one logit for a pair of texts: `classifier(tanh(pooler.dense(first row)))`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_reranker: bool,
}

/// What sentence-transformers does around an embedding model.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmbeddingSettings {
    /// Precedes each text.
    pub prompt: String,
    /// A vector is cut to this number of values, which is below the hidden size.
    pub truncated_length: Option<usize>,
}

impl EmbeddingSettings {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl EncoderConfig {
    /// `properties` has GGUF's keys without their prefix, and `activation` is a name of Transformers.
    pub(crate) fn from_properties(properties: &Properties, activation: &str) -> Result<Self> {
        let (hidden_size, head_count) =
            (properties.get_size("embedding_length")?, properties.get_size("attention.head_count")?);
        require!(
            hidden_size.is_multiple_of(16) && hidden_size.is_multiple_of(4 * head_count),
            "the encoder's embedding_length {hidden_size} is not a multiple of both 16 and 4 x head_count {head_count}"
        );
        Ok(Self {
            layer_count: properties.get_size("block_count")?,
            hidden_size,
            head_count,
            feed_forward_size: properties.get_size("feed_forward_length")?,
            norm_epsilon: properties.get_required::<f64>("attention.layer_norm_epsilon")? as f32,
            normalizes_sums: false,
            has_tanh_gelu: match activation {
                "gelu" => false,
                "gelu_pytorch_tanh" | "gelu_new" => true,
                _ => return Err(ModelError::refuse_feature("activation", activation)),
            },
        })
    }

    pub fn get_head_size(&self) -> usize {
        self.hidden_size / self.head_count
    }
}

/// Moves the tensors that a configuration requires into a shard.
pub(crate) struct ShardBuilder {
    pub tensors: StoredTensors,
    infos: Vec<TensorInfo>,
    parts: Vec<Extent>,
}

impl ShardBuilder {
    pub fn new(tensors: StoredTensors) -> Self {
        Self { tensors, infos: Vec::new(), parts: Vec::new() }
    }

    /// The stored tensor may have several dimensions in place of the first of `shape`, as a convolution does.
    pub fn add_tensor(&mut self, name: &str, shape: &[usize]) -> Result<()> {
        let StoredTensor { tensor_type, shape: stored_shape, data } =
            self.tensors.remove(name).ok_or_else(|| invalid!("tensor {name:?} is missing"))?;
        require!(
            stored_shape.strip_suffix(&shape[1..]).is_some_and(|inner| inner.iter().product::<usize>() == shape[0]),
            "tensor {name:?} has the shape {stored_shape:?}; expected {shape:?}"
        );
        self.infos.push(TensorInfo {
            name: name.into(),
            tensor_type,
            shape: shape.into(),
            byte_count: data.get_length(),
        });
        self.parts.push(data);
        Ok(())
    }

    /// Adds the weight and the bias of a norm or a projection.
    pub fn add_affine(&mut self, stem: &str, shape: &[usize]) -> Result<()> {
        self.add_tensor(&format!("{stem}.weight"), shape)?;
        self.add_tensor(&format!("{stem}.bias"), &shape[shape.len() - 1..])
    }

    pub fn add_layers(&mut self, config: &EncoderConfig, prefix: &str) -> Result<()> {
        let &EncoderConfig { hidden_size, feed_forward_size, .. } = config;
        for layer in 0..config.layer_count {
            let prefix = format!("{prefix}blk.{layer}");
            ["weight", "bias"].into_iter().for_each(|suffix| self.split_fused_projection(&prefix, suffix));
            let mut add_affine = |name, shape: &[usize]| self.add_affine(&format!("{prefix}.{name}"), shape);
            ["ln1", "ln2"].into_iter().try_for_each(|name| add_affine(name, &[hidden_size]))?;
            for name in ["attn_k", "attn_v", "attn_q", "attn_out"] {
                add_affine(name, &[hidden_size, hidden_size])?;
            }
            add_affine("ffn_up", &[hidden_size, feed_forward_size])?;
            add_affine("ffn_down", &[feed_forward_size, hidden_size])?;
        }
        Ok(())
    }

    fn split_fused_projection(&mut self, prefix: &str, suffix: &str) {
        let Some(mut fused) = self.tensors.remove(&format!("{prefix}.attn_qkv.{suffix}")) else { return };
        let Some(row_count) = fused.shape.last_mut().filter(|count| count.is_multiple_of(3)) else { return };
        *row_count /= 3;
        let byte_count = fused.data.get_length() / 3;
        for (name, index) in ["attn_q", "attn_k", "attn_v"].into_iter().zip(0..) {
            let data = fused.data.slice_range(index * byte_count, byte_count).expect("a third is inside the tensor");
            self.tensors.insert(format!("{prefix}.{name}.{suffix}"), StoredTensor { data, ..fused.clone() });
        }
    }

    /// Refuses a remaining tensor, since ignoring it would compute a different model.
    pub fn finish_shard(mut self) -> Result<(Vec<TensorInfo>, Vec<Extent>)> {
        match self.tensors.pop_first() {
            Some((name, _)) => Err(ModelError::refuse_feature("tensor", name)),
            None => Ok((self.infos, self.parts)),
        }
    }
}
