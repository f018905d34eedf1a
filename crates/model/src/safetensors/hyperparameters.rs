//! Translates `config.json` to GGUF's hyperparameter keys.

use crate::architecture::Architecture;
use crate::properties::{Properties, Property};
use crate::{ModelError, Result};
use serde_json::{Value, json};

const CONFIG_KEYS: [(&str, &str); 29] = [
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
    ("num_experts", "expert_count"),
    ("num_local_experts", "expert_count"),
    ("n_routed_experts", "expert_count"),
    ("num_experts_per_tok", "expert_used_count"),
    ("moe_intermediate_size", "expert_feed_forward_length"),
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
    ("attention_multiplier", "attention.scale"),
    ("embedding_multiplier", "embedding_scale"),
    ("residual_multiplier", "residual_scale"),
    ("logits_scaling", "logit_scale"),
];

/// The keys of `rope_scaling`, which Transformers 5 calls `rope_parameters`.
const ROPE_KEYS: [(&str, &str); 9] = [
    ("rope_theta", "rope.freq_base"),
    ("type", "rope.scaling.type"),
    ("rope_type", "rope.scaling.type"),
    ("factor", "rope.scaling.factor"),
    ("original_max_position_embeddings", "rope.scaling.original_context_length"),
    ("low_freq_factor", "rope.scaling.low_frequency_factor"),
    ("high_freq_factor", "rope.scaling.high_frequency_factor"),
    ("beta_fast", "rope.scaling.yarn_beta_fast"),
    ("beta_slow", "rope.scaling.yarn_beta_slow"),
];

pub fn translate_config(config: &Value, architecture: &Architecture) -> Result<Properties> {
    let rope = if config["rope_scaling"].is_null() { &config["rope_parameters"] } else { &config["rope_scaling"] };
    require_supported(config, "quantization_config", &[])?;
    require_supported(config, "hidden_act", &[json!("silu")])?;
    require_supported(config, "use_sliding_window", &[json!(false)])?;
    require_supported(config, "topk_method", &[json!("greedy"), json!("noaux_tc")])?;
    require_supported(config, "rope_interleave", &[json!(true)])?;
    require_supported(config, "rope_interleaved", &[json!(false)])?;
    require_supported(config, "partial_rotary_factor", &[json!(1.0), json!(1)])?;
    require_supported(rope, "partial_rotary_factor", &[json!(1.0), json!(1)])?;
    require_supported(rope, "attention_factor", &[])?;
    require_supported(rope, "truncate", &[json!(true)])?;
    require_supported(rope, "mscale", std::slice::from_ref(&rope["mscale_all_dim"]))?;

    let mut properties = Properties::default();
    copy_keys(config, &CONFIG_KEYS, &mut properties);
    copy_keys(rope, &ROPE_KEYS, &mut properties);
    if properties.get_optional::<String>("rope.scaling.type")?.as_deref() == Some("default") {
        properties.set_value("rope.scaling.type", "none".to_owned());
    }
    // Within its window, sliding-window attention equals full attention.
    if let Some(window) = config["sliding_window"].as_u64().filter(|_| config["model_type"] == "mistral") {
        properties.set_value("context_length", properties.get_size("context_length")?.min(window as usize));
    }
    if architecture.has_latent_attention {
        let plain_size = config["qk_nope_head_dim"].as_u64().unwrap_or(0) as usize;
        properties.set_value(
            "attention.key_length_mla",
            plain_size.saturating_add(properties.get_size("rope.dimension_count")?),
        );
        properties.set_value("rope.scaling.yarn_log_multiplier", 0.1 * rope["mscale_all_dim"].as_f64().unwrap_or(0.0));
        if config["model_type"] == "deepseek_v3" {
            properties.set_value("expert_gating_func", 2);
        } else {
            // The greedy method ignores groups.
            properties.set_value("expert_group_count", 1);
        }
    }
    Ok(properties)
}

/// Refuses a value of `key` that changes the forward pass in a way that is not implemented.
fn require_supported(config: &Value, key: &str, supported_values: &[Value]) -> Result<()> {
    match &config[key] {
        value if value.is_null() || supported_values.contains(value) => Ok(()),
        value => Err(ModelError::refuse_feature(
            "config.json setting",
            format!("{key} = {:.80}", value.to_string().replace('"', "")),
        )),
    }
}

fn copy_keys(source: &Value, keys: &[(&str, &str)], properties: &mut Properties) {
    for &(source_key, key) in keys {
        let property = match &source[source_key] {
            Value::Null => continue,
            Value::Bool(value) => Property::Boolean(*value),
            Value::Number(number) => {
                number.as_i64().map_or(Property::Float(number.as_f64().unwrap_or(f64::NAN)), Property::Integer)
            }
            other => Property::Text(other.as_str().map_or_else(|| other.to_string(), String::from)),
        };
        properties.0.insert(key.to_owned(), property);
    }
}
