//! The supported architectures, and the reading of their hyperparameters.
//!
//! An architecture that is built from the steps in [`crate::config`] needs only a row in [`ARCHITECTURES`].

use crate::compressed_attention::add_compressed_attention;
use crate::delta_net::read_delta_net;
use crate::error::require;
use crate::indexer::{POOL_SIZE_KEY, read_indexer};
use crate::properties::Properties;
use crate::rope::compute_rope;
use crate::{
    ClampedGate, ExpertConfig, ExpertGating, HyperConnectionConfig, LatentAttentionConfig, MAX_ROTARY_SIZE,
    MAX_STREAM_COUNT, ModelConfig, ModelError, Result, RopeLayout, SlidingWindowConfig,
};

/// Transformers and DeepSeek's own code use this for both latent norms, whatever the configured epsilon.
const LATENT_NORM_EPSILON: f32 = 1e-6;

pub const MAX_LAYER_COUNT: usize = 1024;
const MAX_SINKHORN_ITERATIONS: usize = 1000;

pub struct Architecture {
    /// The value of `general.architecture`.
    pub name: &'static str,
    /// The values of `model_type` in a Hugging Face `config.json`.
    pub model_types: &'static [&'static str],
    pub gguf_rope_layout: RopeLayout,
    /// Differs where the GGUF converter permutes the rows of the query and key matrices.
    pub safetensors_rope_layout: RopeLayout,
    pub has_attention_bias: bool,
    pub query_key_norm: QueryKeyNorm,
    /// What GGUF files call `ffn_norm`.
    pub feed_forward_norm_name: &'static str,
    pub has_experts: bool,
    pub has_latent_attention: bool,
    pub has_indexer: bool,
    pub has_index_pools: bool,
    pub has_rope: bool,
    pub has_compressed_attention: bool,
    pub has_sliding_window: bool,
    pub has_attention_sinks: bool,
    pub has_delta_net: bool,
    /// Whether the delta net is Kimi delta attention.
    pub has_channel_decays: bool,
    /// Whether the results of attention and of the shared experts have sigmoid gates.
    pub has_output_gates: bool,
    /// Whether safetensors files store the weights of norms less one.
    pub has_zero_centered_norms: bool,
    /// Whether its checkpoints may nest the text model beside a vision tower.
    pub is_multimodal: bool,
    /// Whether the experts have a [`ClampedGate`], and they and their router have biases.
    pub has_clamped_experts: bool,
    pub has_gate_limit: bool,
    pub has_hyper_connections: bool,
    /// Whether the output head weights the residual streams, instead of averaging them.
    pub has_stream_head: bool,
    /// Whether the embedding, the attention scores, the residual updates and the logits have scale factors.
    pub has_scale_factors: bool,
    /// The default of `expert_weights_norm`.
    pub normalizes_expert_weights: bool,
    /// The default of `expert_gating_func`.
    pub expert_gating: ExpertGating,
    /// The default of `rope.freq_base`.
    pub rope_base: f64,
    /// By default, the last of every so many layers has no RoPE.
    pub unrotated_layer_interval: Option<usize>,
}

/// The extent of the RMS norms of queries and keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum QueryKeyNorm {
    Absent,
    EachHead,
    /// Only some models of the architecture have the tensors.
    EachHeadIfPresent,
    AllHeads,
}

const LLAMA: Architecture = Architecture {
    name: "llama",
    model_types: &["llama", "mistral"],
    gguf_rope_layout: RopeLayout::Interleaved,
    safetensors_rope_layout: RopeLayout::Halves,
    has_attention_bias: false,
    query_key_norm: QueryKeyNorm::Absent,
    feed_forward_norm_name: "ffn_norm",
    has_experts: false,
    has_latent_attention: false,
    has_indexer: false,
    has_index_pools: false,
    has_rope: true,
    has_compressed_attention: false,
    has_sliding_window: false,
    has_attention_sinks: false,
    has_delta_net: false,
    has_channel_decays: false,
    has_output_gates: false,
    has_zero_centered_norms: false,
    is_multimodal: false,
    has_clamped_experts: false,
    has_gate_limit: false,
    has_hyper_connections: false,
    has_stream_head: false,
    has_scale_factors: false,
    normalizes_expert_weights: true,
    expert_gating: ExpertGating::Softmax,
    rope_base: 10_000.0,
    unrotated_layer_interval: None,
};

const QWEN3: Architecture = Architecture {
    name: "qwen3",
    model_types: &["qwen3"],
    gguf_rope_layout: RopeLayout::Halves,
    query_key_norm: QueryKeyNorm::EachHead,
    ..LLAMA
};

const QWEN35: Architecture = Architecture {
    name: "qwen35",
    model_types: &["qwen3_5", "qwen3_5_text"],
    feed_forward_norm_name: "post_attention_norm",
    has_delta_net: true,
    has_output_gates: true,
    has_zero_centered_norms: true,
    is_multimodal: true,
    ..QWEN3
};

pub const ARCHITECTURES: &[Architecture] = &[
    LLAMA,
    Architecture {
        name: "qwen2",
        model_types: &["qwen2"],
        has_attention_bias: true,
        query_key_norm: QueryKeyNorm::Absent,
        ..QWEN3
    },
    QWEN3,
    Architecture { name: "qwen3moe", model_types: &["qwen3_moe"], has_experts: true, ..QWEN3 },
    QWEN35,
    Architecture { name: "qwen35moe", model_types: &["qwen3_5_moe", "qwen3_5_moe_text"], has_experts: true, ..QWEN35 },
    Architecture {
        name: "granitemoe",
        model_types: &["granitemoe"],
        has_experts: true,
        has_scale_factors: true,
        ..LLAMA
    },
    Architecture {
        name: "deepseek2",
        model_types: &["deepseek_v2", "deepseek_v3", "kimi_k2"],
        safetensors_rope_layout: RopeLayout::Interleaved,
        has_experts: true,
        has_latent_attention: true,
        is_multimodal: true,
        normalizes_expert_weights: false,
        ..LLAMA
    },
    Architecture {
        name: "deepseek4",
        model_types: &["deepseek_v4"],
        safetensors_rope_layout: RopeLayout::Interleaved,
        has_experts: true,
        has_compressed_attention: true,
        has_gate_limit: true,
        has_hyper_connections: true,
        has_stream_head: true,
        expert_gating: ExpertGating::SqrtSoftplus,
        ..LLAMA
    },
    Architecture {
        name: "glm4moe",
        model_types: &["glm4_moe"],
        query_key_norm: QueryKeyNorm::EachHeadIfPresent,
        feed_forward_norm_name: "post_attention_norm",
        has_experts: true,
        expert_gating: ExpertGating::Sigmoid,
        ..QWEN3
    },
    Architecture {
        name: "glm-dsa",
        model_types: &["glm_moe_dsa"],
        safetensors_rope_layout: RopeLayout::Interleaved,
        has_experts: true,
        has_latent_attention: true,
        has_indexer: true,
        expert_gating: ExpertGating::Sigmoid,
        // The converter writes `expert_weights_norm` only if it is true.
        normalizes_expert_weights: false,
        ..LLAMA
    },
    Architecture {
        name: "glm5-next",
        model_types: &["glm5_next", "glm5_next_text"],
        has_experts: true,
        has_latent_attention: true,
        has_indexer: true,
        has_index_pools: true,
        has_rope: false,
        has_delta_net: true,
        has_channel_decays: true,
        has_gate_limit: true,
        has_hyper_connections: true,
        is_multimodal: true,
        expert_gating: ExpertGating::Sigmoid,
        ..LLAMA
    },
    Architecture {
        name: "gpt-oss",
        model_types: &["gpt_oss"],
        gguf_rope_layout: RopeLayout::Halves,
        has_attention_bias: true,
        feed_forward_norm_name: "post_attention_norm",
        has_experts: true,
        has_sliding_window: true,
        has_attention_sinks: true,
        has_clamped_experts: true,
        rope_base: 150_000.0,
        ..LLAMA
    },
    Architecture {
        name: "minimax-m2",
        model_types: &["minimax_m2"],
        query_key_norm: QueryKeyNorm::AllHeads,
        has_experts: true,
        expert_gating: ExpertGating::Sigmoid,
        rope_base: 5_000_000.0,
        ..QWEN3
    },
    Architecture {
        name: "smollm3",
        model_types: &["smollm3"],
        rope_base: 2_000_000.0,
        unrotated_layer_interval: Some(4),
        ..LLAMA
    },
];

/// Keys that change the forward pass in ways that are not implemented.
const UNSUPPORTED_KEYS: [&str; 5] = [
    "attention.temperature_scale",
    "attention.clamp_kqv",
    "rope.freq_base_swa",
    "attn_logit_softcapping",
    "final_logit_softcapping",
];

pub fn find_architecture(name: &str) -> Result<&'static Architecture> {
    let architecture = ARCHITECTURES.iter().find(|architecture| architecture.name == name);
    architecture.ok_or_else(|| ModelError::refuse_feature("architecture", name))
}

/// Returns `ModelConfig::latent_norm_epsilon`.
pub(crate) fn select_latent_epsilon(has_latent_attention: bool, norm_epsilon: f32) -> Option<f32> {
    Some(LATENT_NORM_EPSILON).filter(|&epsilon| has_latent_attention && epsilon != norm_epsilon)
}

/// `key` names the length of keys or of values. With latent attention, this is the decompressed length.
pub fn read_head_size(properties: &Properties, key: &str) -> Result<usize> {
    let default_size = properties.get_size("embedding_length")? / properties.get_size("attention.head_count")?;
    Ok(properties.get_optional(&format!("{key}_mla"))?.or(properties.get_optional(key)?).unwrap_or(default_size))
}

impl Architecture {
    /// `properties` has GGUF keys without the architecture prefix. `rope_divisors` is `rope_freqs.weight`.
    pub fn read_config(
        &self,
        properties: &Properties,
        vocabulary_size: usize,
        rope_layout: RopeLayout,
        rope_divisors: Option<&[f32]>,
    ) -> Result<ModelConfig> {
        for key in UNSUPPORTED_KEYS.into_iter().chain((!self.has_index_pools).then_some(POOL_SIZE_KEY)) {
            if properties.get_factor(key)?.is_some() {
                return Err(ModelError::refuse_feature("hyperparameter", key));
            }
        }
        if properties.get_optional("attention.causal")? == Some(false) {
            return Err(ModelError::refuse_feature("hyperparameter", "attention.causal = false"));
        }
        let layer_count = properties.get_size("block_count")?;
        require!(layer_count <= MAX_LAYER_COUNT, "block_count is {layer_count}; the limit is {MAX_LAYER_COUNT}");
        let hidden_size = properties.get_size("embedding_length")?;
        let head_count = properties.get_size("attention.head_count")?;
        let key_size = read_head_size(properties, "attention.key_length")?;
        let value_size = read_head_size(properties, "attention.value_length")?;
        let rotary_size = properties.get_optional("rope.dimension_count")?.unwrap_or(key_size);
        require!(self.has_rope || rotary_size == 0, "rope.dimension_count is {rotary_size}; expected 0");
        require!(
            !self.has_rope || rotary_size > 0 && rotary_size % 2 == 0 && rotary_size <= key_size.min(MAX_ROTARY_SIZE),
            "rope.dimension_count is {rotary_size}; expected an even number up to {MAX_ROTARY_SIZE} and the key \
             length {key_size}"
        );
        let (latent_attention, kv_head_count) = if self.has_latent_attention {
            let query_rank = properties.get_optional("attention.q_lora_rank")?.unwrap_or(0);
            (Some(LatentAttentionConfig { query_rank, kv_rank: properties.get_size("attention.kv_lora_rank")? }), 1)
        } else {
            (None, properties.get_optional("attention.head_count_kv")?.unwrap_or(head_count))
        };
        require!(
            head_count.is_multiple_of(kv_head_count),
            "attention.head_count {head_count} is not a multiple of attention.head_count_kv {kv_head_count}"
        );
        let (rope, yarn_attention_factor) =
            compute_rope(properties, rope_layout, self.rope_base, rotary_size, rope_divisors)?;
        let read_scale = |key| if self.has_scale_factors { properties.get_factor(key) } else { Ok(None) };
        let default_scale = if self.has_scale_factors { 1.0 } else { 1.0 / (key_size as f64).sqrt() };
        let attention_scale = read_scale("attention.scale")?.unwrap_or(default_scale);
        let norm_epsilon = properties.get_required::<f64>("attention.layer_norm_rms_epsilon")? as f32;
        let mut config = ModelConfig {
            vision: None,
            text_encoder: None,
            architecture: self.name.to_owned(),
            layer_count,
            hidden_size,
            vocabulary_size,
            context_limit: properties.get_size("context_length")? as u32,
            head_count,
            kv_head_count,
            key_size,
            value_size,
            feed_forward_size: properties.get_size("feed_forward_length")?,
            norm_epsilon,
            latent_norm_epsilon: select_latent_epsilon(self.has_latent_attention, norm_epsilon)
                .filter(|_| self.name != "glm5-next"),
            rope,
            unrotated_layers: self.list_unrotated_layers(properties, layer_count)?,
            attention_scale: (attention_scale * yarn_attention_factor) as f32,
            embedding_scale: read_scale("embedding_scale")?.unwrap_or(1.0) as f32,
            residual_scale: read_scale("residual_scale")?.unwrap_or(1.0) as f32,
            logit_scale: (1.0 / read_scale("logit_scale")?.unwrap_or(1.0)) as f32,
            experts: self.has_experts.then(|| self.read_experts(properties)).transpose()?,
            delta_net: self.has_delta_net.then(|| read_delta_net(self, properties, layer_count)).transpose()?,
            latent_attention,
            indexer: None,
            sliding_window: self
                .has_sliding_window
                .then(|| read_sliding_window(properties, layer_count))
                .transpose()?,
            hyper_connections: self.has_hyper_connections.then(|| read_hyper_connections(properties)).transpose()?,
            gate_limit: if self.has_gate_limit { read_gate_limit(properties)? } else { None },
            compressed_attention: None,
        };
        config.indexer = self.has_indexer.then(|| read_indexer(self, properties, &config)).transpose()?;
        if self.has_compressed_attention {
            add_compressed_attention(properties, &mut config)?;
        }
        Ok(config)
    }

    /// GGUF files have neither of these keys.
    fn list_unrotated_layers(&self, properties: &Properties, layer_count: usize) -> Result<Vec<usize>> {
        let Some(default_interval) = self.unrotated_layer_interval else { return Ok(Vec::new()) };
        if let Some(flags) = properties.get_optional::<Vec<i64>>("rope.layer_flags")? {
            require!(flags.len() >= layer_count, "no_rope_layers has {} entries for {layer_count} layers", flags.len());
            return Ok((0..layer_count).filter(|&layer| flags[layer] == 0).collect());
        }
        let interval = properties.get_optional("rope.unrotated_layer_interval")?.unwrap_or(default_interval);
        Ok((0..layer_count).filter(|layer| (layer + 1).is_multiple_of(interval)).collect())
    }

    fn read_experts(&self, properties: &Properties) -> Result<ExpertConfig> {
        let read_count = |key| Ok::<usize, ModelError>(properties.get_optional(key)?.unwrap_or(0));
        let (count, active_count) = (properties.get_size("expert_count")?, properties.get_size("expert_used_count")?);
        let group_count = read_count("expert_group_count")?.max(1);
        let active_group_count = if group_count > 1 { properties.get_size("expert_group_used_count")? } else { 1 };
        require!(
            count % group_count == 0 && active_group_count <= group_count && (group_count == 1 || count > group_count),
            "{active_group_count} of expert_group_count {group_count} groups cannot be selected from {count} experts"
        );
        let selectable_count = count / group_count * active_group_count;
        require!(active_count <= selectable_count, "expert_used_count {active_count} exceeds {selectable_count}");
        let feed_forward_size = match read_count("expert_feed_forward_length")? {
            0 => properties.get_size("feed_forward_length")?,
            size => size,
        };
        let shared_size = properties.get_optional("expert_shared_feed_forward_length")?;
        Ok(ExpertConfig {
            count,
            active_count,
            feed_forward_size,
            shared_feed_forward_size: shared_size.unwrap_or(read_count("expert_shared_count")? * feed_forward_size),
            first_layer: read_count("leading_dense_block_count")?,
            gating: match read_count("expert_gating_func")? {
                0 => self.expert_gating,
                1 => ExpertGating::Softmax,
                2 => ExpertGating::Sigmoid,
                4 => ExpertGating::SqrtSoftplus,
                other => return Err(ModelError::refuse_feature("expert_gating_func", other.to_string())),
            },
            normalizes_weights: properties
                .get_optional("expert_weights_norm")?
                .unwrap_or(self.normalizes_expert_weights),
            weight_scale: properties.get_factor("expert_weights_scale")?.unwrap_or(1.0) as f32,
            group_count,
            active_group_count,
            clamped_gate: self.has_clamped_experts.then(|| read_clamped_gate(properties)).transpose()?,
            hashed_layer_count: read_count("hash_layer_count")?,
        })
    }
}

fn read_sliding_window(properties: &Properties, layer_count: usize) -> Result<SlidingWindowConfig> {
    // GGUF files have no flags. There, the last of every `period` layers has no window.
    let period = properties.get_optional("attention.sliding_window_pattern")?.unwrap_or(2);
    let flags: Vec<i64> = properties
        .get_optional("attention.sliding_window_flags")?
        .unwrap_or_else(|| (1..=layer_count).map(|number| (!number.is_multiple_of(period)).into()).collect());
    require!(flags.len() >= layer_count, "layer_types has {} entries for {layer_count} layers", flags.len());
    let layers = (0..layer_count).filter(|&layer| flags[layer] != 0).collect();
    Ok(SlidingWindowConfig { position_count: properties.get_size("attention.sliding_window")?, layers })
}

/// GGUF files have neither of these keys.
fn read_clamped_gate(properties: &Properties) -> Result<ClampedGate> {
    Ok(ClampedGate {
        gain: properties.get_optional::<f64>("expert_gate_gain")?.unwrap_or(1.702) as f32,
        limit: properties.get_optional::<f64>("expert_gate_limit")?.unwrap_or(7.0) as f32,
    })
}

/// GGUF files have a limit for each layer's routed experts, and one for its other networks. Zero means no limit.
fn read_gate_limit(properties: &Properties) -> Result<Option<f32>> {
    let mut limits: Vec<f64> = Vec::new();
    for key in ["swiglu_clamp_exp", "swiglu_clamp_shexp"] {
        limits
            .extend(properties.get_optional::<f64>(key).map(Vec::from_iter).or_else(|_| properties.get_required(key))?);
    }
    limits.dedup();
    if limits.len() > 1 || limits.iter().any(|limit| !(0.0..).contains(limit)) {
        return Err(ModelError::refuse_feature("hyperparameter", "swiglu_clamp_exp with negative or unequal limits"));
    }
    Ok(limits.pop().filter(|&limit| limit > 0.0).map(|limit| limit as f32))
}

fn read_hyper_connections(properties: &Properties) -> Result<HyperConnectionConfig> {
    let read_count = |key, max_count| {
        let count = properties.get_size(key)?;
        require!(count <= max_count, "{key} is {count}; the limit is {max_count}");
        Ok(count)
    };
    Ok(HyperConnectionConfig {
        stream_count: read_count("hyper_connection.count", MAX_STREAM_COUNT)?,
        iteration_count: read_count("hyper_connection.sinkhorn_iterations", MAX_SINKHORN_ITERATIONS)?,
        epsilon: properties.get_required::<f64>("hyper_connection.epsilon")? as f32,
    })
}
