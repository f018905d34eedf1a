//! Translates `config.json` to GGUF's hyperparameter keys.

use super::delta_net::translate_delta_net;
use super::encodings::FP8_TILE_SIZE;
use crate::architecture::{Architecture, read_head_size};
use crate::assembly::StoredTensors;
use crate::compressed_attention::POOL_SIZES_KEY;
use crate::indexer::{LAYER_FLAGS_KEY, POOL_SIZE_KEY, TAIL_KEY, build_layer_flags};
use crate::properties::{Properties, Property};
use crate::rope::compute_yarn_gain;
use crate::{ModelError, Result};
use serde_json::{Value, json};

const CONFIG_KEYS: &[(&str, &str)] = &[
    ("num_hidden_layers", "block_count"),
    ("hidden_size", "embedding_length"),
    ("intermediate_size", "feed_forward_length"),
    ("max_position_embeddings", "context_length"),
    ("num_attention_heads", "attention.head_count"),
    ("num_key_value_heads", "attention.head_count_kv"),
    ("head_dim", "attention.key_length"),
    ("head_dim", "attention.value_length"),
    ("rms_norm_eps", "attention.layer_norm_rms_epsilon"),
    ("rope_theta", "rope.freq_base"),
    ("no_rope_layers", "rope.layer_flags"),
    ("no_rope_layer_interval", "rope.unrotated_layer_interval"),
    ("num_experts", "expert_count"),
    ("num_local_experts", "expert_count"),
    ("n_routed_experts", "expert_count"),
    ("num_experts_per_tok", "expert_used_count"),
    ("moe_intermediate_size", "expert_feed_forward_length"),
    ("shared_expert_intermediate_size", "expert_shared_feed_forward_length"),
    ("n_shared_experts", "expert_shared_count"),
    ("first_k_dense_replace", "leading_dense_block_count"),
    ("norm_topk_prob", "expert_weights_norm"),
    ("routed_scaling_factor", "expert_weights_scale"),
    ("n_group", "expert_group_count"),
    ("topk_group", "expert_group_used_count"),
    ("q_lora_rank", "attention.q_lora_rank"),
    ("kv_lora_rank", "attention.kv_lora_rank"),
    ("qk_rope_head_dim", "rope.dimension_count"),
    ("v_head_dim", "attention.value_length_mla"),
    ("sliding_window", "attention.sliding_window"),
    ("swiglu_alpha", "expert_gate_gain"),
    ("swiglu_limit", "expert_gate_limit"),
    ("swiglu_limit", "swiglu_clamp_exp"),
    ("hc_mult", "hyper_connection.count"),
    ("hc_sinkhorn_iters", "hyper_connection.sinkhorn_iterations"),
    ("hc_eps", "hyper_connection.epsilon"),
    ("num_hash_layers", "hash_layer_count"),
    ("o_groups", "attention.output_group_count"),
    ("o_lora_rank", "attention.output_lora_rank"),
    ("compress_ratios", POOL_SIZES_KEY),
    ("compress_rope_theta", "attention.compress_rope_freq_base"),
    ("index_n_heads", "attention.indexer.head_count"),
    ("index_head_dim", "attention.indexer.key_length"),
    ("index_topk", "attention.indexer.top_k"),
    ("index_kpool", POOL_SIZE_KEY),
    ("index_kpool_always_select_tail", TAIL_KEY),
    ("index_topk_freq", "attention.indexer.layer_interval"),
    ("index_skip_topk_offset", "attention.indexer.leading_layer_count"),
    ("attention_multiplier", "attention.scale"),
    ("embedding_multiplier", "embedding_scale"),
    ("residual_multiplier", "residual_scale"),
    ("logits_scaling", "logit_scale"),
];

/// The factors among `CONFIG_KEYS`.
const FACTOR_KEYS: [&str; 5] =
    ["routed_scaling_factor", "attention_multiplier", "embedding_multiplier", "residual_multiplier", "logits_scaling"];

const LATENT_ATTENTION_TYPES: &[&str] =
    &["deepseek_v2", "deepseek_v3", "kimi_k2", "glm_moe_dsa", "glm5_next", "glm5_next_text"];

/// Whether the Transformers class of `model_type` reads `key` of `CONFIG_KEYS`. It ignores those of other classes.
fn is_key_used(model_type: &str, key: &str) -> bool {
    let has_latent_attention = LATENT_ATTENTION_TYPES.contains(&model_type);
    let has_shared_experts = has_latent_attention || model_type == "glm4_moe";
    match key {
        _ if model_type == "deepseek_v4" => true,
        "num_hash_layers" => false,
        "first_k_dense_replace" if model_type.starts_with("glm5_next") => false,
        "q_lora_rank" | "kv_lora_rank" | "qk_rope_head_dim" | "v_head_dim" => has_latent_attention,
        "n_routed_experts" | "n_shared_experts" | "first_k_dense_replace" => has_shared_experts,
        "routed_scaling_factor" | "n_group" | "topk_group" => has_shared_experts,
        "shared_expert_intermediate_size" => model_type.starts_with("qwen3_5_moe"),
        "moe_intermediate_size" if model_type.starts_with("qwen3_5_moe") => true,
        "moe_intermediate_size" | "norm_topk_prob" => has_shared_experts || model_type == "qwen3_moe",
        "attention_multiplier" | "embedding_multiplier" | "residual_multiplier" | "logits_scaling" => {
            model_type == "granitemoe"
        }
        // `Architecture::read_config` selects among the other keys.
        _ => true,
    }
}

/// The keys of `rope_scaling`, which Transformers 5 calls `rope_parameters`.
const ROPE_KEYS: [(&str, &str); 10] = [
    ("rope_theta", "rope.freq_base"),
    ("type", "rope.scaling.type"),
    ("rope_type", "rope.scaling.type"),
    ("factor", "rope.scaling.factor"),
    ("original_max_position_embeddings", "rope.scaling.original_context_length"),
    ("low_freq_factor", "rope.scaling.low_frequency_factor"),
    ("high_freq_factor", "rope.scaling.high_frequency_factor"),
    ("truncate", "rope.scaling.yarn_truncate"),
    ("beta_fast", "rope.scaling.yarn_beta_fast"),
    ("beta_slow", "rope.scaling.yarn_beta_slow"),
];

/// Adds the defaults of the Transformers class of `model_type` that differ from those of the GGUF keys.
/// The sizes without which a model cannot be read have no default here.
pub fn add_defaults(config: &mut Value, model_type: &str) {
    let type_defaults = match model_type {
        "mistral" => json!({"sliding_window": 4096, "num_key_value_heads": 8}),
        "qwen2" => json!({"num_key_value_heads": 32}),
        "qwen3" => json!({"num_key_value_heads": 32, "head_dim": 128}),
        "qwen3_moe" => json!({"num_key_value_heads": 4, "norm_topk_prob": false, "moe_intermediate_size": 768}),
        "qwen3_5" | "qwen3_5_text" | "qwen3_5_moe" | "qwen3_5_moe_text" => json!({
            "num_key_value_heads": if model_type.contains("moe") { 2 } else { 4 }, "head_dim": 256,
            "partial_rotary_factor": 0.25, "linear_conv_kernel_dim": 4, "linear_key_head_dim": 128,
            "linear_value_head_dim": 128, "linear_num_key_heads": 16, "linear_num_value_heads": 32,
            "intermediate_size": 12288, "moe_intermediate_size": 512, "shared_expert_intermediate_size": 512,
        }),
        "deepseek_v2" => json!({"q_lora_rank": 1536, "n_shared_experts": 2, "topk_method": "greedy"}),
        "deepseek_v3" | "kimi_k2" => json!({
            "q_lora_rank": 1536, "n_shared_experts": 1, "first_k_dense_replace": 3, "moe_intermediate_size": 2048,
            "n_group": 8, "topk_group": 4, "norm_topk_prob": true, "routed_scaling_factor": 2.5,
        }),
        "glm4_moe" => json!({
            "num_key_value_heads": 8, "partial_rotary_factor": 0.5, "rms_norm_eps": 1e-5, "n_shared_experts": 1,
            "first_k_dense_replace": 1, "moe_intermediate_size": 1408,
        }),
        "glm_moe_dsa" => json!({
            "q_lora_rank": 2048, "kv_lora_rank": 512, "qk_nope_head_dim": 192, "v_head_dim": 256, "rms_norm_eps": 1e-5,
            "n_shared_experts": 1, "first_k_dense_replace": 3, "moe_intermediate_size": 2048, "norm_topk_prob": true,
            "routed_scaling_factor": 2.5, "topk_group": 1, "index_n_heads": 32, "index_head_dim": 128,
            "index_topk": 2048, "index_topk_freq": 1, "index_skip_topk_offset": 2,
        }),
        "glm5_next" | "glm5_next_text" => json!({
            "q_lora_rank": 1536, "kv_lora_rank": 512, "qk_nope_head_dim": 256, "qk_rope_head_dim": 0, "v_head_dim": 256,
            "rms_norm_eps": 1e-5, "n_shared_experts": 1, "moe_intermediate_size": 2048, "routed_scaling_factor": 2.5,
            "topk_group": 1, "index_n_heads": 32, "index_head_dim": 128, "index_topk": 2048, "index_kpool": 16,
            "index_topk_freq": 1, "index_skip_topk_offset": 2, "swiglu_limit": 10.0, "linear_head_dim": 128,
            "linear_num_heads": 64, "linear_conv_kernel_dim": 4, "linear_lower_bound": -5.0, "hc_mult": 4,
            "hc_eps": 1e-6, "hc_sinkhorn_iters": 20,
        }),
        "gpt_oss" => json!({
            "num_key_value_heads": 8, "head_dim": 64, "sliding_window": 128, "rms_norm_eps": 1e-5, "attention_bias": true,
            "rope_parameters": {
                "rope_type": "yarn", "factor": 32.0, "truncate": false, "original_max_position_embeddings": 4096,
            },
        }),
        "minimax_m2" => json!({"num_key_value_heads": 8, "head_dim": 128}),
        "smollm3" => json!({"num_key_value_heads": 4, "tie_word_embeddings": true}),
        _ => json!({}),
    };
    let Some(config) = config.as_object_mut() else { return };
    for (key, value) in type_defaults.as_object().into_iter().flatten() {
        config.entry(key).or_insert_with(|| value.clone());
    }
    config.entry("rms_norm_eps").or_insert(json!(1e-6));
}

pub fn translate_config(config: &Value, architecture: &Architecture) -> Result<Properties> {
    let quantization = &config["quantization_config"];
    match quantization["quant_method"].as_str() {
        Some("mxfp4") if architecture.has_clamped_experts => {}
        Some("fp8") if quantization["weight_block_size"] == json!([FP8_TILE_SIZE, FP8_TILE_SIZE]) => {
            require_supported(quantization, "activation_scheme", &[json!("dynamic")])?
        }
        Some("compressed-tensors") => require_int4_weights(quantization)?,
        _ => require_supported(config, "quantization_config", &[])?,
    }
    require_supported(config, "hidden_act", &[json!("silu")])?;
    require_supported(config, "use_sliding_window", &[json!(false)])?;
    require_supported(config, "is_causal", &[json!(true)])?;
    require_supported(config, "per_layer_config", &[json!({})])?;
    let model_type = config["model_type"].as_str().unwrap_or_default();
    let layer_types: &[&str] = match model_type {
        // Mistral's context is limited to its window.
        "mistral" => &["full_attention", "sliding_attention"],
        "glm_moe_dsa" => &["indexed_attention", "deepseek_sparse_attention"],
        "gpt_oss" => &["full_attention", "sliding_attention"],
        "glm5_next" | "glm5_next_text" => {
            &["linear_attention", "indexed_attention", "deepseek_sparse_attention", "full_attention"]
        }
        _ if architecture.has_delta_net => &["full_attention", "linear_attention"],
        _ => &["full_attention"],
    };
    let is_supported = |kind: &&Value| layer_types.iter().any(|name| *kind == name);
    if let Some(kind) = config["layer_types"].as_array().into_iter().flatten().find(|kind| !is_supported(kind)) {
        require_supported(&json!({"layer_types": kind}), "layer_types", &[])?;
    }
    for key in FACTOR_KEYS.into_iter().filter(|key| is_key_used(model_type, key)) {
        require_nonzero(config, key)?;
    }
    let mut properties = Properties::default();
    let keys = Vec::from_iter(CONFIG_KEYS.iter().copied().filter(|(key, _)| is_key_used(model_type, key)));
    copy_keys(config, &keys, &mut properties);
    if architecture.has_rope {
        translate_rope(config, architecture, &mut properties)?;
    }
    if architecture.has_latent_attention {
        let plain_size = config["qk_nope_head_dim"].as_u64().unwrap_or(128) as usize;
        properties.set_default("rope.dimension_count", 64);
        properties.set_default("attention.value_length_mla", 128);
        let key_size = plain_size.saturating_add(properties.get_required("rope.dimension_count")?);
        properties.set_value("attention.key_length_mla", key_size);
    }
    if let Some(kinds) = config["layer_types"].as_array() {
        let flags = kinds.iter().map(|kind| i64::from(kind == "sliding_attention"));
        properties.set_value("attention.sliding_window_flags", Vec::from_iter(flags));
    }
    if architecture.has_delta_net {
        translate_delta_net(config, architecture, &mut properties)?;
    }
    if architecture.has_indexer {
        translate_indexer_layers(config, &mut properties)?;
        translate_dense_layers(config, &mut properties)?;
    }
    match config["model_type"].as_str() {
        Some("mistral") => {
            // Within its window, sliding-window attention equals full attention.
            let window = config["sliding_window"].as_u64().map_or(usize::MAX, |window| window as usize);
            properties.set_value("context_length", properties.get_size("context_length")?.min(window));
        }
        Some("glm5_next" | "glm5_next_text") => properties.set_default("leading_dense_block_count", 3),
        Some("deepseek_v2") => {
            require_supported(config, "topk_method", &[json!("greedy"), json!("group_limited_greedy")])?;
            require_supported(config, "scoring_func", &[json!("softmax")])?;
            // Transformers ignores `norm_topk_prob`, and with the greedy method the groups.
            properties.set_value("expert_weights_norm", false);
            if config["topk_method"] != "group_limited_greedy" {
                properties.set_value("expert_group_count", 1);
            }
        }
        Some("deepseek_v3" | "kimi_k2" | "glm4_moe" | "glm_moe_dsa" | "minimax_m2") => {
            require_supported(config, "topk_method", &[json!("greedy"), json!("noaux_tc")])?;
            require_supported(config, "scoring_func", &[json!("sigmoid")])?;
            properties.set_value("expert_gating_func", 2);
        }
        _ => {}
    }
    Ok(properties)
}

/// Of the schemes of `compressed-tensors`, only this one has the blocks of Q4_0.
fn require_int4_weights(quantization: &Value) -> Result<()> {
    require_supported(quantization, "format", &[json!("pack-quantized")])?;
    for key in ["kv_cache_scheme", "sparsity_config", "transform_config"] {
        require_supported(quantization, key, &[json!({})])?;
    }
    for group in quantization["config_groups"].as_object().into_iter().flat_map(|groups| groups.values()) {
        require_supported(group, "format", &[json!("pack-quantized")])?;
        require_supported(group, "input_activations", &[])?;
        require_supported(group, "output_activations", &[])?;
        require_supported(&group["weights"], "actorder", &[json!(false), json!("weight"), json!("static")])?;
        let settings = json!({"type": "int", "num_bits": 4, "strategy": "group", "group_size": 32, "symmetric": true});
        for (key, value) in settings.as_object().into_iter().flatten() {
            require_supported(&group["weights"], key, std::slice::from_ref(value))?;
        }
    }
    Ok(())
}

/// As in Transformers, a list has precedence over a pattern, and a pattern over an interval.
fn translate_indexer_layers(config: &Value, properties: &mut Properties) -> Result<()> {
    require_supported(config, "indexer_rope_interleave", &[json!(true)])?;
    let key = if config["indexer_types"].is_null() { "index_topk_pattern" } else { "indexer_types" };
    let parse_kinds = |kinds: Vec<Value>, names: [Value; 2]| -> Result<Vec<i64>> {
        kinds.iter().try_for_each(|kind| require_supported(&json!({key: kind}), key, &names))?;
        Ok(kinds.iter().map(|kind| (*kind != names[1]).into()).collect())
    };
    let flags = match &config[key] {
        Value::Array(kinds) => parse_kinds(kinds.clone(), [json!("full"), json!("shared")])?,
        Value::String(pattern) => {
            parse_kinds(pattern.chars().map(|kind| json!(kind)).collect(), [json!("F"), json!("S")])?
        }
        _ => {
            require_supported(config, key, &[])?;
            let leading_count = properties.get_required("attention.indexer.leading_layer_count")?;
            let interval = properties.get_required::<usize>("attention.indexer.layer_interval")?.max(1);
            build_layer_flags(properties.get_size("block_count")?, leading_count, interval)
        }
    };
    properties.set_value(LAYER_FLAGS_KEY, flags);
    Ok(())
}

/// `mlp_layer_types` has precedence over `first_k_dense_replace`.
fn translate_dense_layers(config: &Value, properties: &mut Properties) -> Result<()> {
    let Some(kinds) = config["mlp_layer_types"].as_array() else { return Ok(()) };
    let dense_count = kinds.iter().take_while(|kind| *kind == "dense").count();
    if kinds[dense_count..].iter().any(|kind| kind != "sparse") {
        require_supported(config, "mlp_layer_types", &[])?;
    }
    properties.set_value("leading_dense_block_count", dense_count);
    Ok(())
}

/// Refuses optional tensors that contradict `config`. Transformers decides by the setting, and the engine by the tensor.
pub fn check_optional_tensors(config: &Value, tensors: &StoredTensors) -> Result<()> {
    let model_type = config["model_type"].as_str().unwrap_or_default();
    let has_bias = config["attention_bias"] == true && !matches!(model_type, "mistral" | "qwen2" | "minimax_m2");
    let has_tensor = |suffix: &str| tensors.keys().any(|name| name.ends_with(suffix));
    let has_input_bias = ["q", "k", "v"].iter().any(|role| has_tensor(&format!(".self_attn.{role}_proj.bias")));
    let has_output_bias = has_tensor(".self_attn.o_proj.bias");
    if has_input_bias && !has_bias && model_type != "qwen2"
        || has_output_bias && (!has_bias || model_type == "glm4_moe")
    {
        return Err(ModelError::refuse_feature("config.json setting", "attention_bias, which omits a bias tensor"));
    }
    if model_type == "glm4_moe" && (config["use_qk_norm"] == true) != has_tensor(".self_attn.q_norm.weight") {
        return Err(ModelError::refuse_feature("config.json setting", "use_qk_norm, which contradicts the tensors"));
    }
    if model_type == "qwen3_moe" {
        let parse_router_layer =
            |name: &String| name.strip_prefix("model.layers.")?.strip_suffix(".mlp.gate.weight")?.parse::<u32>().ok();
        let sparse_step = config["decoder_sparse_step"].as_u64().unwrap_or(1);
        for layer in tensors.keys().filter_map(parse_router_layer) {
            let key = if config["mlp_only_layers"].as_array().is_some_and(|layers| layers.contains(&json!(layer))) {
                "mlp_only_layers"
            } else if !(u64::from(layer) + 1).is_multiple_of(sparse_step) {
                "decoder_sparse_step"
            } else {
                continue;
            };
            return Err(ModelError::refuse_feature(
                "config.json setting",
                format!("{key}, which omits the experts of layer {layer}"),
            ));
        }
    }
    Ok(())
}

fn translate_rope(config: &Value, architecture: &Architecture, properties: &mut Properties) -> Result<()> {
    let has_scaling = config["rope_scaling"].as_object().is_some_and(|scaling| !scaling.is_empty());
    let rope = &config[if has_scaling { "rope_scaling" } else { "rope_parameters" }];
    require_supported(config, "rope_interleave", &[json!(true)])?;
    // Transformers reads null as false, and an omitted key as true.
    if config.get("rope_interleave") == Some(&Value::Null)
        && matches!(config["model_type"].as_str(), Some("deepseek_v3" | "kimi_k2"))
    {
        return Err(ModelError::refuse_feature("config.json setting", "rope_interleave = null"));
    }
    require_supported(config, "rope_interleaved", &[json!(false)])?;
    copy_keys(rope, &ROPE_KEYS, properties);
    copy_keys(config, &[("original_max_position_embeddings", "rope.scaling.original_context_length")], properties);

    let fraction_source = if rope["partial_rotary_factor"].is_null() { config } else { rope };
    if matches!(architecture.name, "glm4moe" | "minimax-m2" | "qwen35" | "qwen35moe") {
        copy_keys(config, &[("rotary_dim", "rope.dimension_count")], properties);
        if let Some(fraction) = fraction_source["partial_rotary_factor"].as_f64() {
            let head_size = read_head_size(properties, "attention.key_length")?;
            properties.set_value("rope.dimension_count", (head_size as f64 * fraction) as usize);
        }
    } else {
        require_supported(fraction_source, "partial_rotary_factor", &[json!(1.0), json!(1)])?;
    }

    match properties.get_optional::<String>("rope.scaling.type")?.as_deref() {
        None | Some("default") => properties.set_value("rope.scaling.type", "none".to_owned()),
        Some("yarn") => translate_yarn(rope, architecture, properties)?,
        // Transformers applies this parameter of YaRN to latent attention with every type of scaling.
        Some(_) if architecture.has_latent_attention => {
            require_supported(rope, "mscale_all_dim", &[json!(0.0), json!(0)])?
        }
        Some(_) => {}
    }
    Ok(())
}

fn translate_yarn(rope: &Value, architecture: &Architecture, properties: &mut Properties) -> Result<()> {
    require_nonzero(rope, "attention_factor")?;
    let context = properties.get_size("context_length")?;
    properties.set_default("rope.scaling.original_context_length", context);
    let original_context = properties.get_size("rope.scaling.original_context_length")?;
    properties.set_default("rope.scaling.factor", context as f64 / original_context as f64);
    let factor = properties.get_required("rope.scaling.factor")?;
    let [rotary_multiplier, head_multiplier] = ["mscale", "mscale_all_dim"]
        .map(|key| rope[key].as_f64().filter(|&scale| scale != 0.0).map(|scale| 0.1 * scale));
    let magnitude = match (rope["attention_factor"].as_f64(), rotary_multiplier.zip(head_multiplier)) {
        (Some(magnitude), _) => magnitude,
        (None, Some((rotary, head))) => compute_yarn_gain(factor, rotary) / compute_yarn_gain(factor, head),
        (None, None) => compute_yarn_gain(factor, 0.1),
    };
    properties.set_value("rope.scaling.yarn_magnitude", magnitude);
    if let Some(multiplier) = head_multiplier.filter(|_| architecture.has_latent_attention) {
        properties.set_value("rope.scaling.yarn_log_multiplier", multiplier);
    }
    Ok(())
}

/// Refuses a value of `key` that changes the forward pass in a way that is not implemented.
pub fn require_supported(config: &Value, key: &str, supported_values: &[Value]) -> Result<()> {
    match &config[key] {
        value if value.is_null() || supported_values.contains(value) => Ok(()),
        value => Err(ModelError::refuse_feature(
            "config.json setting",
            format!("{key} = {:.80}", value.to_string().replace('"', "")),
        )),
    }
}

/// Refuses a factor of 0, which the GGUF keys read as "not set".
fn require_nonzero(config: &Value, key: &str) -> Result<()> {
    if config[key].as_f64() == Some(0.0) { require_supported(config, key, &[]) } else { Ok(()) }
}

pub fn copy_keys(source: &Value, keys: &[(&str, &str)], properties: &mut Properties) {
    for &(source_key, key) in keys {
        let property = match &source[source_key] {
            Value::Null => continue,
            Value::Bool(value) => Property::Boolean(*value),
            Value::Number(number) => {
                number.as_i64().map_or(Property::Float(number.as_f64().unwrap_or(f64::NAN)), Property::Integer)
            }
            Value::Array(items) if items.iter().all(Value::is_i64) => {
                Property::Integers(items.iter().filter_map(Value::as_i64).collect())
            }
            other => Property::Text(other.as_str().map_or_else(|| other.to_string(), String::from)),
        };
        properties.0.insert(key.to_owned(), property);
    }
}
