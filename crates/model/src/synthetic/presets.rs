//! The named synthetic models. Those without the shape of a published model have 96 layers.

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
    /// 454 GB of Q4_K_M in 78 layers and a prediction layer, the shape of GLM-5.3.
    Glm,
    /// `Sparse` with the attention and the prediction layer of GLM-5.3.
    Indexed,
    /// Q4_K_M in 60 layers, the shape of Qwen3.5-397B.
    Qwen,
    /// `Sparse` with the recurrent layers of Qwen3.5.
    Recurrent,
    /// 63 GB with MXFP4 experts in 36 layers, the shape of gpt-oss-120b.
    GptOss,
    /// `Sparse` with the attention and the experts of gpt-oss.
    Windowed,
    /// 155 GB with MXFP4 experts in 43 layers, the shape of DeepSeek V4 Flash.
    DeepSeek4,
    /// `Sparse` with the attention, the residual streams and the routing of DeepSeek V4.
    Compressed,
    /// Q4_K_M in 45 layers and a prediction layer, the shape of GLM-5.3-Flash.
    GlmFlash,
    /// `Sparse` with the recurrent layers, the attention, the residual streams and the prediction layer of GLM-5.3-Flash.
    Hybrid,
    /// `Sparse` with four KV heads of the same total size, which the members of a group can divide.
    Divisible,
}

impl Preset {
    const ALL: [Self; 18] = [
        Self::Micro,
        Self::Sparse,
        Self::Tiny,
        Self::Dense,
        Self::Moe,
        Self::Studio,
        Self::DeepSeek,
        Self::Glm,
        Self::Indexed,
        Self::Qwen,
        Self::Recurrent,
        Self::GptOss,
        Self::Windowed,
        Self::DeepSeek4,
        Self::Compressed,
        Self::GlmFlash,
        Self::Hybrid,
        Self::Divisible,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Micro => "micro",
            Self::Sparse => "sparse",
            Self::Tiny => "tiny",
            Self::Dense => "dense",
            Self::Moe => "moe",
            Self::Studio => "studio",
            Self::DeepSeek => "deepseek",
            Self::Glm => "glm",
            Self::Indexed => "indexed",
            Self::Qwen => "qwen",
            Self::Recurrent => "recurrent",
            Self::GptOss => "gpt-oss",
            Self::Windowed => "windowed",
            Self::DeepSeek4 => "deepseek4",
            Self::Compressed => "compressed",
            Self::GlmFlash => "glm-flash",
            Self::Hybrid => "hybrid",
            Self::Divisible => "divisible",
        }
    }

    pub fn get_spec(self) -> SyntheticSpec {
        let (architecture, hidden_size, head_count, feed_forward_size, active_expert_count, expert_count) = match self {
            Self::Micro => ("llama", 64, 1, 128, 0, 0),
            Self::Sparse => ("qwen3moe", 128, 2, 64, 2, 48),
            Self::Divisible => ("qwen3moe", 128, 8, 64, 2, 48),
            Self::Indexed => ("glm-dsa", 128, 2, 64, 2, 44),
            Self::Recurrent => ("qwen35moe", 128, 2, 64, 2, 46),
            Self::Qwen => ("qwen35moe", 4096, 32, 1024, 10, 512),
            Self::Windowed => ("gpt-oss", 128, 2, 64, 2, 46),
            Self::GptOss => ("gpt-oss", 2880, 64, 2880, 4, 128),
            Self::Compressed => ("deepseek4", 64, 2, 128, 2, 44),
            Self::DeepSeek4 => ("deepseek4", 4096, 64, 2048, 6, 256),
            Self::Hybrid => ("glm5-next", 128, 2, 64, 2, 42),
            Self::GlmFlash => ("glm5-next", 4096, 64, 2048, 8, 288),
            Self::Tiny => ("llama", 512, 8, 2304, 0, 0),
            Self::Dense => ("llama", 2048, 16, 5888, 0, 0),
            Self::Moe => ("qwen3moe", 768, 12, 256, 4, 68),
            Self::Studio => ("qwen3moe", 6144, 96, 1536, 8, 139),
            Self::DeepSeek => ("deepseek2", 7168, 128, 2048, 8, 256),
            Self::Glm => ("glm-dsa", 6144, 64, 2048, 8, 256),
        };
        let (layer_count, kv_head_count, head_size, vocabulary_size) = match self {
            Self::Studio => (96, 8, 128, 151_936),
            Self::DeepSeek => (61, 1, 128, 129_280),
            Self::Glm => (78, 1, 192, 154_880),
            Self::GlmFlash => (45, 1, 256, 154_880),
            Self::Qwen => (60, 2, 256, 248_320),
            Self::GptOss => (36, 8, 64, 201_088),
            Self::DeepSeek4 => (43, 1, 512, 129_280),
            Self::Divisible => (96, 4, 16, MIN_VOCABULARY_SIZE),
            _ => (96, 1, 64, MIN_VOCABULARY_SIZE),
        };
        let glm_shape = LatentShape {
            query_rank: 2048,
            kv_rank: 512,
            rotary_size: 64,
            value_size: 256,
            dense_layer_count: 3,
            dense_feed_forward_size: 12_288,
            expert_group_count: 1,
            index_head_count: 32,
            selected_position_count: 2048,
            indexer_interval: 4,
        };
        let latent_shape = match self {
            Self::DeepSeek => Some(LatentShape {
                query_rank: 1536,
                value_size: 128,
                dense_feed_forward_size: 18_432,
                expert_group_count: 8,
                ..glm_shape
            }),
            Self::Glm => Some(glm_shape),
            Self::GlmFlash => Some(LatentShape { query_rank: 1536, ..glm_shape }),
            Self::DeepSeek4 => Some(LatentShape {
                query_rank: 1024,
                value_size: 1024,
                dense_layer_count: 2,
                index_head_count: 64,
                selected_position_count: 512,
                ..glm_shape
            }),
            Self::Compressed => Some(LatentShape {
                query_rank: 64,
                rotary_size: 16,
                value_size: 32,
                dense_layer_count: 2,
                index_head_count: 4,
                selected_position_count: 16,
                ..glm_shape
            }),
            Self::Indexed | Self::Hybrid => Some(LatentShape {
                query_rank: 64,
                kv_rank: if self == Self::Hybrid { 128 } else { 96 },
                rotary_size: 32,
                value_size: 64,
                dense_feed_forward_size: 2880,
                index_head_count: 4,
                selected_position_count: 64,
                ..glm_shape
            }),
            _ => None,
        };
        SyntheticSpec {
            name: format!("synthetic-{}", self.get_name()),
            architecture: architecture.to_owned(),
            seed: 0,
            tensor_type: match self {
                Self::Glm | Self::GlmFlash | Self::Qwen => TensorType::Q4_K,
                Self::GptOss | Self::DeepSeek4 => TensorType::MXFP4,
                _ => TensorType::Q8_0,
            },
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
            has_prediction_layer: matches!(self, Self::Glm | Self::Indexed | Self::GlmFlash | Self::Hybrid),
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
