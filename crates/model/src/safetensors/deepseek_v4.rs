//! DeepSeek V4's checkpoints, as DeepSeek publishes them and as Transformers saves them.

use super::hyperparameters::require_supported;
use crate::architecture::MAX_LAYER_COUNT;
use crate::assembly::StoredTensors;
use crate::error::require;
use crate::{INDEXED_POOL_SIZE, MAX_POOL_SIZE, Result};
use serde_json::{Value, json};

pub const CHAT_TEMPLATE: &str = include_str!("deepseek_v4_template.jinja");

const LAYER_TYPES: [(&str, usize); 3] = [
    ("sliding_attention", 0),
    ("compressed_sparse_attention", INDEXED_POOL_SIZE),
    ("heavily_compressed_attention", MAX_POOL_SIZE),
];

/// Without `model.`, each with the name that `tensor_names` knows.
const GLOBAL_NAMES: [(&str, &str); 5] = [
    ("embed.weight", "model.embed_tokens.weight"),
    ("head.weight", "lm_head.weight"),
    ("hc_head_fn", "model.hc_head.hc_fn"),
    ("hc_head_base", "model.hc_head.hc_base"),
    ("hc_head_scale", "model.hc_head.hc_scale"),
];

/// A prediction layer's copies of the model's tensors.
const SHARED_NAMES: [&str; 3] = ["embed.weight", "emb.tok_emb.weight", "head.weight"];

/// Replaces the keys that Transformers writes with the published ones, and adds its defaults.
pub fn normalize_config(config: &mut Value) -> Result<()> {
    let rates = json!({LAYER_TYPES[1].0: INDEXED_POOL_SIZE, LAYER_TYPES[2].0: MAX_POOL_SIZE});
    let fixed_settings = json!({
        "compress_rates": rates, "compress_rate_csa": INDEXED_POOL_SIZE, "compress_rate_hca": MAX_POOL_SIZE,
        "scoring_func": "sqrtsoftplus", "norm_topk_prob": true, "n_shared_experts": 1, "num_key_value_heads": 1,
        "n_group": 1, "first_k_dense_replace": 0,
    });
    for (key, value) in fixed_settings.as_object().into_iter().flatten() {
        require_supported(config, key, std::slice::from_ref(value))?;
        config[key] = value.clone();
    }
    let defaults = json!({
        "head_dim": 512, "q_lora_rank": 1024, "o_groups": 8, "o_lora_rank": 1024, "sliding_window": 128,
        "index_n_heads": 64, "index_head_dim": 128, "index_topk": 512, "hc_mult": 4, "hc_sinkhorn_iters": 20,
        "hc_eps": 1e-6, "num_hash_layers": 3, "swiglu_limit": 10.0, "routed_scaling_factor": 1.5,
        "moe_intermediate_size": 2048, "rope_theta": 10_000.0, "compress_rope_theta": 160_000.0,
    });
    for (key, value) in defaults.as_object().into_iter().flatten() {
        if config[key].is_null() {
            config[key] = value.clone();
        }
    }
    if !config["intermediate_size"].is_null() {
        config["moe_intermediate_size"] = config["intermediate_size"].take();
    }
    config["intermediate_size"] = config["moe_intermediate_size"].clone();
    normalize_layer_types(config)?;
    normalize_rope(config)
}

fn normalize_layer_types(config: &mut Value) -> Result<()> {
    if let Value::Array(kinds) = config["layer_types"].take() {
        let find_pool_size = |kind: &Value| {
            require_supported(&json!({"layer_types": kind}), "layer_types", &LAYER_TYPES.map(|(name, _)| json!(name)))?;
            Ok(LAYER_TYPES.iter().find(|(name, _)| kind == name).map(|&(_, pool_size)| pool_size))
        };
        config["compress_ratios"] = kinds.iter().map(find_pool_size).collect::<Result<_>>()?;
    }
    if config["compress_ratios"].is_null() {
        let get_default = |layer| if layer > 2 && layer % 2 == 1 { INDEXED_POOL_SIZE } else { MAX_POOL_SIZE };
        config["compress_ratios"] = (0..MAX_LAYER_COUNT).map(get_default).collect();
    }
    if let Some(kinds) = config["mlp_layer_types"].as_array() {
        let hashed_count = kinds.iter().take_while(|kind| *kind == "hash_moe").count();
        if kinds[hashed_count..].iter().any(|kind| kind != "moe") {
            require_supported(config, "mlp_layer_types", &[])?;
        }
        config["num_hash_layers"] = hashed_count.into();
    }
    Ok(())
}

/// Leaves the scaling of the layers with a compressor in `rope_scaling`, without a base.
fn normalize_rope(config: &mut Value) -> Result<()> {
    let (parameters, mut fraction) = (config["rope_parameters"].take(), config["partial_rotary_factor"].take());
    let mut scaling =
        [config["rope_scaling"].take(), parameters].into_iter().find(Value::is_object).unwrap_or(json!({}));
    let is_nested = scaling["main"].is_object() && scaling["compress"].is_object();
    if is_nested {
        let mut main = scaling["main"].take();
        scaling = scaling["compress"].take();
        require_supported(&main, "rope_type", &[json!("default")])?;
        fraction = scaling.get("partial_rotary_factor").cloned().unwrap_or(json!(1.0));
        require!(
            main["partial_rotary_factor"].as_f64().or(Some(1.0)) == fraction.as_f64(),
            "rope_parameters has two values of partial_rotary_factor"
        );
        (config["rope_theta"], config["compress_rope_theta"]) =
            (main["rope_theta"].take(), scaling["rope_theta"].take());
    }
    let default_fraction = config["qk_rope_head_dim"].is_null().then_some(0.125);
    if let Some((fraction, head_size)) = fraction.as_f64().or(default_fraction).zip(config["head_dim"].as_f64()) {
        config["qk_rope_head_dim"] = ((head_size * fraction) as u64).into();
    }
    (scaling["rope_theta"], scaling["partial_rotary_factor"]) = (Value::Null, Value::Null);
    // The nested form has YaRN's usual default.
    if !is_nested && scaling.get("attention_factor").is_none() {
        scaling["attention_factor"] = json!(1.0);
    }
    config["rope_scaling"] = scaling;
    Ok(())
}

/// Gives the tensors the usual prefixes. Of the prediction layers, which follow `layer_count`, keeps the first.
pub fn normalize_names(tensors: StoredTensors, layer_count: usize) -> Result<StoredTensors> {
    let mut renamed = StoredTensors::new();
    for (name, tensor) in tensors {
        let local_name = name.trim_start_matches("model.");
        let global_name = GLOBAL_NAMES.iter().find(|(source_name, _)| *source_name == local_name);
        let new_name = global_name.map_or_else(|| format!("model.{local_name}"), |&(_, name)| name.to_owned());
        if let Some(suffix) = local_name.strip_prefix("mtp.0.") {
            let module = if suffix == "norm.weight" { "shared_head." } else { "" };
            if !SHARED_NAMES.contains(&suffix) {
                renamed.insert(format!("model.layers.{layer_count}.{module}{suffix}"), tensor);
            }
        } else if !local_name.starts_with("mtp.") {
            require!(renamed.insert(new_name, tensor).is_none(), "tensor {name:?} is also stored under another name");
        }
    }
    Ok(renamed)
}
