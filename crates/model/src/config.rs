//! Hyperparameters, reduced to the operations of one decoder layer.
//!
//! The forward pass needs no knowledge of architecture names or file formats. With `x` the residual stream:
//!
//! ```text
//! x = embedding_scale * token_embd[token]
//! each layer:  x += residual_scale * attn_output(attention(norm(x, attn_norm)))
//!              x += residual_scale * feed_forward(norm(x, ffn_norm))
//! logits = logit_scale * output(norm(x, output_norm))
//! ```
//!
//! The tensors that a layer has select the optional steps. Matrices are given as `[columns, rows]`.
//!
//! | Tensors (`.weight` unless stated) | Step |
//! | --- | --- |
//! | `attn_q`, `attn_k`, `attn_v` | grouped-query attention; query head `h` uses KV head `h / group size` |
//! | `attn_q.bias`, `attn_k.bias`, `attn_v.bias`, `attn_output.bias` | added after the projection |
//! | `attn_q_norm`, `attn_k_norm` | RMS norm before RoPE, over as many elements as the tensor has: one head or all |
//! | `attn_sinks` | for each head, the score of an extra position whose value is zero |
//! | `ffn_gate`, `ffn_up`, `ffn_down` | `down(silu(gate(x)) * up(x))` |
//! | `ffn_gate_inp`, `ffn_{gate,up,down}_exps` `[columns, rows, experts]` | routed experts, see [`ExpertConfig`] |
//! | `ffn_gate_inp.bias`, `ffn_{gate,up,down}_exps.bias` `[rows, experts]` | added after the projection |
//! | `exp_probs_b.bias` | added to the router's scores for selection only |
//! | `ffn_{gate,up,down}_shexp` | a dense feed-forward network added to the routed experts |
//! | `attn_kv_a_mqa` and others | latent attention, see [`LatentAttentionConfig`] |
//! | `attn_q` with twice the rows | each head's query is followed by gates, whose sigmoid multiplies its result |
//! | `ffn_gate_inp_shexp` | the sigmoid of its one product multiplies the shared experts' output |
//! | `ssm_*` | a recurrence instead of attention, see [`DeltaNetConfig`] |
//! | `indexer.*` | sparse attention, see [`IndexerConfig`] |
//! | `ffn_gate_tid2eid` `[active experts, tokens]` | the experts of each token, as 32-bit integers of type F32 |
//! | `attn_kv` and others | compressed attention, see [`CompressedAttentionConfig`] |
//! | `hc_attn_*`, `hc_ffn_*`, `output_hc_*` | several residual streams, see [`HyperConnectionConfig`] |
//!
//! A prediction layer drafts the token after position `p` from the final `norm(x)` of position `p - 1`, called `h`:
//!
//! ```text
//! x = nextn.eh_proj(norm(token_embd[token], nextn.enorm), norm(h, nextn.hnorm))
//! one layer as above, which does not attend to position 0
//! logits = output(norm(x, nextn.shared_head_norm))
//! ```
//!
//! If the output head averages several streams, the layer has one. If it weights them, `h` is each stream without the
//! final norm, `nextn.e_proj` and `nextn.h_proj` are the halves of the projection, and the layer has its own `output_hc_*`.

use layerpool_types::ShardKey;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ModelConfig {
    /// The GGUF name of the architecture, for display.
    pub architecture: String,
    pub layer_count: usize,
    pub hidden_size: usize,
    pub vocabulary_size: usize,
    pub context_limit: u32,
    pub head_count: usize,
    /// One with latent attention.
    pub kv_head_count: usize,
    /// Width of one head's query and key. With latent attention: before compression, rotary part included.
    pub key_size: usize,
    /// Width of one head's value. With latent attention: after decompression.
    pub value_size: usize,
    /// Width of the dense feed-forward network. Unused if every layer has experts.
    pub feed_forward_size: usize,
    pub norm_epsilon: f32,
    /// Of the two latent norms, if it is not `norm_epsilon`.
    pub latent_norm_epsilon: Option<f32>,
    pub rope: RopeConfig,
    /// The layers that do not apply `rope`.
    #[serde(default)]
    pub unrotated_layers: Vec<usize>,
    /// Multiplies query-key products before the softmax. Includes the usual `1 / sqrt(key_size)`.
    pub attention_scale: f32,
    pub embedding_scale: f32,
    pub residual_scale: f32,
    pub logit_scale: f32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vision: Option<crate::VisionConfig>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub text_encoder: Option<crate::TextEncoderConfig>,
    pub experts: Option<ExpertConfig>,
    pub latent_attention: Option<LatentAttentionConfig>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub indexer: Option<IndexerConfig>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sliding_window: Option<SlidingWindowConfig>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hyper_connections: Option<HyperConnectionConfig>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub compressed_attention: Option<CompressedAttentionConfig>,
    /// Every feed-forward network computes `silu(min(gate, limit)) * clamp(up, -limit, limit)`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gate_limit: Option<f32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delta_net: Option<DeltaNetConfig>,
}

/// Hyper-connections: `stream_count` residual streams, which start as copies of the embedding. Before each block,
/// `hc_*_fn` of the RMS norm of all streams gives three sets of weights. Each has its factor in `hc_*_scale`, and its
/// biases in `hc_*_base`:
///
/// - The block's input is the sum of the streams, weighted by `sigmoid + epsilon`.
/// - Its output is added to each stream, weighted by `2 * sigmoid`.
/// - Before that addition, a square matrix mixes the streams. Sinkhorn iterations make its rows and columns sum to one.
///
/// The output head has only the first set. Without `output_hc_fn`, it reads the mean of the streams.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HyperConnectionConfig {
    /// At most [`MAX_STREAM_COUNT`].
    pub stream_count: usize,
    pub iteration_count: usize,
    pub epsilon: f32,
}

pub const MAX_STREAM_COUNT: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlidingWindowConfig {
    /// Includes the row's own position.
    pub position_count: usize,
    pub layers: Vec<usize>,
}

/// What a layer keeps for a sequence, and which part of that a row reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CacheKind {
    /// A key and a value for each position, all of which a row reads.
    Full,
    /// Also an index key for each position. A row reads all of those, and then the positions that it selects.
    Indexed,
    /// A key and a value for each position. A row reads those that it selected in the last `Indexed` layer.
    Selected,
    /// The keys and values of the latest positions, as a state of a fixed size.
    Windowed { position_count: usize },
    /// Also one key for each `pool_size` positions, and with small pools an index key.
    Pooled { pool_size: usize },
    /// A state of a fixed size, and nothing for each position.
    Recurrent,
}

impl ModelConfig {
    /// Present if `layer` is recurrent.
    pub fn get_delta_net(&self, layer: usize) -> Option<&DeltaNetConfig> {
        self.delta_net.as_ref().filter(|delta_net| delta_net.layers.contains(&layer))
    }

    /// The prediction layer has the index `layer_count`.
    pub fn get_layer_index(&self, key: ShardKey) -> Option<u32> {
        match key {
            ShardKey::Layer(index) => Some(index),
            ShardKey::Prediction => Some(self.layer_count as u32),
            ShardKey::Metadata | ShardKey::Embedding | ShardKey::Head => None,
        }
    }

    pub fn get_cache_kind(&self, layer: usize) -> CacheKind {
        if let Some(attention) = &self.compressed_attention {
            return match attention.get_pool_size(layer) {
                0 => CacheKind::Windowed { position_count: attention.window_positions },
                pool_size => CacheKind::Pooled { pool_size },
            };
        }
        match (&self.indexer, &self.sliding_window) {
            _ if self.get_delta_net(layer).is_some() => CacheKind::Recurrent,
            (Some(indexer), _) if indexer.layers.contains(&layer) || layer == self.layer_count => CacheKind::Indexed,
            (Some(_), _) => CacheKind::Selected,
            (_, Some(window)) if window.layers.contains(&layer) => {
                CacheKind::Windowed { position_count: window.position_count }
            }
            _ => CacheKind::Full,
        }
    }

    /// The values of all residual streams.
    pub fn get_residual_width(&self) -> usize {
        self.hidden_size * self.hyper_connections.map_or(1, |connections| connections.stream_count)
    }

    /// The index of the token in a row, if some layers select experts by it.
    pub fn get_token_column(&self) -> Option<usize> {
        self.experts.as_ref().filter(|experts| experts.hashed_layer_count > 0).map(|_| self.get_residual_width())
    }

    /// For each section of RoPE, the amount by which images have made it lag behind the row's position.
    pub fn get_rope_columns(&self) -> std::ops::Range<usize> {
        let first_column = self.get_residual_width() + self.get_token_column().iter().len();
        let sections = self.vision.as_ref().and_then(|vision| vision.rope_sections);
        first_column..first_column + sections.map_or(0, |sections| sections.len())
    }

    /// The index of the selection in a row.
    pub fn get_selection_column(&self) -> usize {
        self.get_rope_columns().end
    }

    /// The 32-bit values that a position passes from one layer to the next: its residual streams, token and selection.
    pub fn get_row_width(&self) -> usize {
        self.get_selection_column() + self.indexer.as_ref().map_or(0, |indexer| indexer.selected_count)
    }
}

pub const MAX_ROTARY_SIZE: usize = 1024;

/// Rotary position embedding: pair `i` of a head is rotated by `position * frequencies[i]` radians.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RopeConfig {
    pub layout: RopeLayout,
    /// One per pair, with linear, Llama 3 or YaRN scaling applied. The first `2 * len` elements of a head are rotated.
    pub frequencies: Vec<f32>,
    /// Multiplies the sine and the cosine. It differs from one only with YaRN.
    pub magnitude: f32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RopeLayout {
    /// Pair `i` is elements `2 * i` and `2 * i + 1`.
    #[default]
    Interleaved,
    /// Pair `i` is elements `i` and `i + frequencies.len()`.
    Halves,
}

/// Routing: `scores = gating(ffn_gate_inp(x))`. The `active_count` experts with the highest `scores + exp_probs_b`
/// are selected, and their outputs are weighted by `scores`, normalized if required, times `weight_scale`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExpertConfig {
    pub count: usize,
    pub active_count: usize,
    pub feed_forward_size: usize,
    /// Width of the shared experts together, or zero.
    pub shared_feed_forward_size: usize,
    /// The layers below this index have a dense feed-forward network.
    pub first_layer: usize,
    pub gating: ExpertGating,
    /// Whether the selected weights are divided by their sum.
    pub normalizes_weights: bool,
    pub weight_scale: f32,
    /// Above one, selection is limited to the `active_group_count` best of this many equal runs of experts.
    /// A group's score is the sum of its two highest biased scores, or with softmax gating its highest.
    pub group_count: usize,
    pub active_group_count: usize,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clamped_gate: Option<ClampedGate>,
    /// In the layers below this index, `ffn_gate_tid2eid` selects the experts. The scores still weight them.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub hashed_layer_count: usize,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

/// Replaces `silu(gate) * up` with `g * sigmoid(gain * g) * (clamp(up, -limit, limit) + 1)`, where `g = min(gate, limit)`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClampedGate {
    pub gain: f32,
    pub limit: f32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExpertGating {
    Softmax,
    Sigmoid,
    /// `sqrt(ln(1 + exp(x)))`.
    SqrtSoftplus,
}

/// A gated delta net. Each value head has a state of `key_size` by `value_size`, which follows the kernels' delta rule:
///
/// - `attn_qkv(x)` has all queries, keys and values. Each element is convolved over the last positions with
///   `ssm_conv1d` `[positions, elements]`, and passes SiLU. Queries and keys are then normalized.
/// - The update rate is `sigmoid(ssm_beta(x))`, and the decay `exp(ssm_a * softplus(ssm_alpha(x) + ssm_dt.bias))`.
/// - The result is `ssm_out(norm(output, ssm_norm) * silu(attn_gate(x)))`.
///
/// Kimi delta attention has a `log_decay_bound`, and a decay for each key channel:
///
/// - Queries, keys and values have their own matrices and convolutions.
/// - The decay is `exp(log_decay_bound * sigmoid(-ssm_a * (ssm_f_b(ssm_f_a(x)) + ssm_dt.bias)))`.
/// - The result is `attn_output(norm(output, ssm_norm) * sigmoid(ssm_g_b(ssm_g_a(x))))`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeltaNetConfig {
    pub key_head_count: usize,
    pub value_head_count: usize,
    pub key_size: usize,
    pub value_size: usize,
    /// Whether value head `h` uses key head `h % key_head_count`, and not `h / group size`.
    pub has_tiled_heads: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log_decay_bound: Option<f32>,
    /// The recurrent layers.
    pub layers: Vec<usize>,
}

/// Multi-head latent attention. With `rotary = 2 * rope.frequencies.len()` and `plain = key_size - rotary`:
///
/// - The query is `attn_q(x)`, or `attn_q_b(norm(attn_q_a(x), attn_q_a_norm))`. Each head has `plain` elements and
///   then `rotary` rotated ones. `attn_k_b` `[plain, kv_rank, heads]` maps the plain part to the latent space.
/// - `attn_kv_a_mqa(x)` has `kv_rank` elements, normalized with `attn_kv_a_norm`, and then `rotary` rotated ones.
///   Together they are the cached key of all heads, and the first part is the value.
/// - `attn_v_b` `[kv_rank, value_size, heads]` expands each head's attention result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LatentAttentionConfig {
    /// Zero if the query is not compressed.
    pub query_rank: usize,
    pub kv_rank: usize,
}

/// Sparse latent attention: a row attends to the `selected_count` positions with the highest scores, of which the
/// earlier wins a tie. A score is the sum over the indexer's heads of `weight * max(0, dot(query, key))`:
///
/// - The queries are `indexer.attn_q_b` of the normalized compressed query, and their weights are `indexer.proj(x)`.
/// - The cached key of all heads is the layer norm `indexer.k_norm` of `indexer.attn_k(x)`.
/// - The start of each query and key is rotated.
///
/// With a `pool_size`, the cached key is the mean of so many, weighted in each column by the softmax of
/// `indexer_compressor_gate(x) + indexer_compressor_ape`. A row selects whole pools, and also attends to its unfinished
/// one, for which `selected_count` includes `pool_size - 1` positions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IndexerConfig {
    pub head_count: usize,
    pub key_size: usize,
    pub norm_epsilon: f32,
    pub selected_count: usize,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pool_size: Option<usize>,
    /// The layers that have an indexer, starting with the first that is not recurrent.
    pub layers: Vec<usize>,
}

/// All heads share their keys, which are also the values. A row attends to the keys of a sliding window, and to one
/// key for each completed pool of positions.
///
/// - The query is `attn_q_b(norm(attn_q_a(x), attn_q_a_norm))`, with each head normalized. A position's key is
///   `norm(attn_kv(x), attn_kv_a_norm)`. The end of each is rotated, and that of each result is rotated back.
/// - A pool's key is the mean of `attn_compressor_kv(x)`, weighted in each column by the softmax of
///   `attn_compressor_gate(x) + attn_compressor_ape`. It is normalized, and rotated by the pool's first position.
/// - With [`INDEXED_POOL_SIZE`], those products have twice the width, and their first halves join the next pool. A row
///   selects among the pools as in [`IndexerConfig`], by the keys that `indexer_compressor_*` gives in the same way.
/// - `attn_output_a` has `output_rank` rows for each group of results, and `attn_output_b` reads all their outputs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CompressedAttentionConfig {
    pub query_rank: usize,
    pub output_group_count: usize,
    pub output_rank: usize,
    /// Includes the row's own position.
    pub window_positions: usize,
    /// For each layer: [`INDEXED_POOL_SIZE`], [`MAX_POOL_SIZE`], or zero if it has only the window.
    pub pool_sizes: Vec<usize>,
    /// Replaces `ModelConfig::rope` in the layers with pools.
    pub rope: RopeConfig,
    pub index_head_count: usize,
    pub index_key_size: usize,
    pub selected_count: usize,
}

pub const INDEXED_POOL_SIZE: usize = 4;
pub const MAX_POOL_SIZE: usize = 128;
