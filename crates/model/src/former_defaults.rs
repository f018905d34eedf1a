//! The settings for which the first release assumed other values than Transformers, if `config.json` omits their keys.

use crate::ModelConfig;
use serde_json::Value;

/// Each field tells whether the first release could have stored another value than this one reads.
#[derive(Clone, Copy, Debug, Default)]
pub struct FormerDefaults {
    normalization: bool,
    weight_scale: bool,
    expert_groups: bool,
    attention_scale: bool,
    yarn: bool,
    context_limit: bool,
}

impl FormerDefaults {
    /// `config` has no defaults yet.
    pub fn from_config(config: &Value) -> Self {
        let omits_key = |model_types: &[&str], key: &str| {
            model_types.iter().any(|name| config["model_type"] == *name) && config.get(key).is_none()
        };
        let rope = if config["rope_scaling"].is_null() { &config["rope_parameters"] } else { &config["rope_scaling"] };
        let is_yarn = rope["type"] == "yarn" || rope["rope_type"] == "yarn";
        Self {
            normalization: omits_key(&["qwen3_moe", "deepseek_v3"], "norm_topk_prob"),
            weight_scale: omits_key(&["deepseek_v3"], "routed_scaling_factor"),
            expert_groups: omits_key(&["deepseek_v3"], "n_group"),
            attention_scale: omits_key(&["granitemoe"], "attention_multiplier"),
            yarn: is_yarn && ["factor", "original_max_position_embeddings"].iter().any(|key| rope[key].is_null()),
            context_limit: omits_key(&["mistral"], "sliding_window"),
        }
    }

    /// `config` with the first release's routing and attention scale.
    pub fn apply_to_config(self, config: &mut ModelConfig) {
        if let Some(experts) = &mut config.experts {
            experts.normalizes_weights ^= self.normalization;
            if self.weight_scale {
                experts.weight_scale = 1.0;
            }
        }
        if self.attention_scale {
            config.attention_scale = (1.0 / (config.key_size as f64).sqrt()) as f32;
        }
    }

    /// Whether `stored` differs from `config`, and only in these settings.
    pub fn explains_difference(self, config: &ModelConfig, stored: &ModelConfig) -> bool {
        let mut former = config.clone();
        if let Some((experts, stored_experts)) = former.experts.as_mut().zip(stored.experts.as_ref()) {
            if self.normalization {
                experts.normalizes_weights = stored_experts.normalizes_weights;
            }
            if self.weight_scale {
                experts.weight_scale = stored_experts.weight_scale;
            }
            if self.expert_groups {
                (experts.group_count, experts.active_group_count) =
                    (stored_experts.group_count, stored_experts.active_group_count);
            }
        }
        if self.attention_scale || self.yarn {
            former.attention_scale = stored.attention_scale;
        }
        if self.yarn {
            former.rope = stored.rope.clone();
        }
        if self.context_limit {
            former.context_limit = stored.context_limit;
        }
        former == *stored && config != stored
    }
}
