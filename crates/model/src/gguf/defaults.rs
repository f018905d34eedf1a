//! The values of keys that GGUF converters omit, where the model's own value is not the general default.

use crate::architecture::{Architecture, read_head_size};
use crate::assembly::StoredTensors;
use crate::delta_net::{RECURRENT_FLAGS_KEY, set_equal_heads};
use crate::indexer::{LAYER_FLAGS_KEY, build_layer_flags};
use crate::properties::Properties;
use crate::{ExpertGating, Result};

pub const KIMI_K2_EXPERT_COUNT: usize = 384;

/// GLM-5.2 introduced both this context and shared selections. llama.cpp recognizes it in the same way.
const GLM_5_2_CONTEXT_LENGTH: usize = 1 << 20;

/// DeepSeek's expert groups are restored later, from the whole configuration.
pub fn add_defaults(architecture: &Architecture, tensors: &StoredTensors, properties: &mut Properties) -> Result<()> {
    // Transformers has no setting for the gating function, and gives a selection bias only to sigmoid routers.
    if architecture.expert_gating == ExpertGating::Softmax
        && tensors.keys().any(|name| name.ends_with(".exp_probs_b.bias"))
    {
        properties.set_default("expert_gating_func", 2);
    }
    match architecture.name {
        "deepseek2" if properties.get_optional("expert_count")? == Some(KIMI_K2_EXPERT_COUNT) => {
            properties.set_default("rope.scaling.yarn_beta_fast", 1.0);
        }
        "deepseek4" => {
            properties.set_default("feed_forward_length", properties.get_size("expert_feed_forward_length")?)
        }
        "glm4moe" => {
            properties.set_default("rope.dimension_count", read_head_size(properties, "attention.key_length")? / 2);
        }
        "glm-dsa" => {
            let interval = if properties.get_size("context_length")? < GLM_5_2_CONTEXT_LENGTH { 1 } else { 4 };
            properties
                .set_default(LAYER_FLAGS_KEY, build_layer_flags(properties.get_size("block_count")?, 3, interval));
        }
        "glm5-next" => {
            let kv_head_counts: Vec<i64> = properties.get_required("attention.head_count_kv")?;
            properties.set_default(LAYER_FLAGS_KEY, vec![1; kv_head_counts.len()]);
            let flags = kv_head_counts.into_iter().map(|count| i64::from(count == 0));
            properties.set_value(RECURRENT_FLAGS_KEY, Vec::from_iter(flags));
            set_equal_heads(properties, properties.get_size("attention.head_count")?)?;
        }
        "qwen35moe" => {
            properties.set_default("feed_forward_length", properties.get_size("expert_feed_forward_length")?)
        }
        "gpt-oss" => properties.set_default("rope.scaling.yarn_truncate", false),
        _ => {}
    }
    Ok(())
}
