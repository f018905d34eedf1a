//! The named synthetic models. All but `deepseek` have 96 layers.

use super::{LatentShape, MIN_VOCABULARY_SIZE, SyntheticSpec};
use crate::error::invalid;
use crate::{ModelError, Result};
use layerpool_kernels::TensorType;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Preset {
    /// 4 MB, for a thousand nodes and for long contexts in tests.
    Micro,
    /// 130 MB, a mixture of experts that computes little per token, for many clusters on one machine.
    Sparse,
    /// 420 MB.
    Tiny,
    /// 4.1 GB.
    Dense,
    /// 4.2 GB, a mixture of experts.
    Moe,
    /// 420 GB with 4 KiB of KV per token and layer.
    Studio,
    /// 713 GB in 61 layers, the shape of DeepSeek V3.
    DeepSeek,
}

impl Preset {
    const ALL: [Self; 7] =
        [Self::Micro, Self::Sparse, Self::Tiny, Self::Dense, Self::Moe, Self::Studio, Self::DeepSeek];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Micro => "micro",
            Self::Sparse => "sparse",
            Self::Tiny => "tiny",
            Self::Dense => "dense",
            Self::Moe => "moe",
            Self::Studio => "studio",
            Self::DeepSeek => "deepseek",
        }
    }

    pub fn get_spec(self) -> SyntheticSpec {
        let (architecture, hidden_size, head_count, feed_forward_size, active_expert_count, expert_count) = match self {
            Self::Micro => ("llama", 64, 1, 128, 0, 0),
            Self::Sparse => ("qwen3moe", 128, 2, 64, 2, 48),
            Self::Tiny => ("llama", 512, 8, 2304, 0, 0),
            Self::Dense => ("llama", 2048, 16, 5888, 0, 0),
            Self::Moe => ("qwen3moe", 768, 12, 256, 4, 68),
            Self::Studio => ("qwen3moe", 6144, 96, 1536, 8, 139),
            Self::DeepSeek => ("deepseek2", 7168, 128, 2048, 8, 256),
        };
        let (layer_count, kv_head_count, head_size, vocabulary_size) = match self {
            Self::Studio => (96, 8, 128, 151_936),
            Self::DeepSeek => (61, 1, 128, 129_280),
            _ => (96, 1, 64, MIN_VOCABULARY_SIZE),
        };
        let latent_shape = (self == Self::DeepSeek).then_some(LatentShape {
            query_rank: 1536,
            kv_rank: 512,
            dense_layer_count: 3,
            dense_feed_forward_size: 18_432,
            expert_group_count: 8,
        });
        SyntheticSpec {
            name: format!("synthetic-{}", self.get_name()),
            architecture: architecture.to_owned(),
            seed: 0,
            tensor_type: TensorType::Q8_0,
            layer_count,
            hidden_size,
            head_count,
            kv_head_count,
            head_size,
            feed_forward_size,
            expert_count,
            active_expert_count,
            context_limit: 32_768,
            vocabulary_size,
            has_rope_scaling: false,
            latent_shape,
        }
    }
}

impl std::str::FromStr for Preset {
    type Err = ModelError;

    fn from_str(text: &str) -> Result<Self> {
        let preset = Self::ALL.into_iter().find(|preset| preset.get_name().eq_ignore_ascii_case(text.trim()));
        preset.ok_or_else(|| {
            invalid!("unknown preset {text:?}; the presets are {}", Self::ALL.map(Self::get_name).join(", "))
        })
    }
}
