//! Seeded models for tests and benchmarks.
//!
//! A synthetic model is an ordinary GGUF file. Any byte of it can be computed from the seed, so the GGUF reader can
//! also read it without the file being stored.

mod k_quants;
mod presets;
mod variant;
mod weights;

pub use presets::Preset;
pub use variant::PresetVariant;

use crate::architecture::{Architecture, find_architecture};
use crate::assembly::{StoredTensor, assemble_model};
use crate::bytes::Extent;
use crate::cache_file::{create_parent_directory, get_partial_path};
use crate::compressed_attention::POOL_SIZES_KEY;
use crate::delta_net::DECAY_BOUND_KEY;
use crate::indexer::{LAYER_FLAGS_KEY, POOL_SIZE_KEY, build_layer_flags};
use crate::progress::{ProgressCounter, map_in_parallel};
use crate::properties::{Properties, Property};
use crate::tensor_list::{ExpectedTensor, list_tensors, list_weight_shards, qualify_name};
use crate::{
    Activity, INDEXED_POOL_SIZE, MAX_POOL_SIZE, MAX_STREAM_COUNT, ModelError, ModelFile, ProgressCallback, Result, gguf,
};
use layerpool_kernels::TensorType;
use layerpool_tokenizer::{HARMONY_MARKERS, HARMONY_STOP_TEXTS, encode_byte_level};
use layerpool_types::{ContentHash, ShardKey, format_size};
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use tempfile::TempPath;

/// Tokens 0 to 255 are the bytes, and these follow them.
const CONTROL_TOKENS: [&str; 3] = ["<|endoftext|>", "<|im_start|>", "<|im_end|>"];
/// The bytes, the control tokens and the result of the one merge that llama.cpp requires.
const MIN_VOCABULARY_SIZE: usize = 260;
const WRITE_CHUNK_BYTES: usize = 4 << 20;
/// Part of the key of cached manifests. Increment it when the same spec gives other bytes.
pub(crate) const GENERATOR_VERSION: u32 = 1;

/// A seeded model. Start from [`SyntheticSpec::build_small`] or [`Preset::get_spec`] and change fields.
#[derive(Clone, Debug, PartialEq)]
pub struct SyntheticSpec {
    pub name: String,
    /// The GGUF name of any supported architecture.
    pub architecture: String,
    pub seed: u64,
    /// Of the matrices: Q8_0, F16, BF16, F32, Q4_K for the mixture of types in Q4_K_M, or MXFP4 for such experts.
    pub tensor_type: TensorType,
    pub layer_count: usize,
    pub hidden_size: usize,
    pub head_count: usize,
    pub kv_head_count: usize,
    pub head_size: usize,
    /// Of the dense network and of each expert.
    pub feed_forward_size: usize,
    /// Used by the architectures that have experts. `deepseek2` needs a multiple of four.
    pub expert_count: usize,
    pub active_expert_count: usize,
    pub context_limit: u32,
    /// Raised to the byte-level minimum of 260. Further tokens are never generated.
    pub vocabulary_size: usize,
    /// Llama 3 scaling for `llama`, YaRN for the other architectures.
    pub has_rope_scaling: bool,
    /// For latent attention. `None` derives a small shape from the other fields.
    pub latent_shape: Option<LatentShape>,
    pub has_prediction_layer: bool,
}

/// The sizes that only a model with latent or compressed attention has. With the latter, `value_size` is the rank of an
/// output group, and the dense layers instead have only a sliding window.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LatentShape {
    pub query_rank: usize,
    pub kv_rank: usize,
    /// A key has this many elements beyond `head_size`, and an index key twice this many.
    pub rotary_size: usize,
    pub value_size: usize,
    pub dense_layer_count: usize,
    pub dense_feed_forward_size: usize,
    /// A token selects its experts from half of the groups.
    pub expert_group_count: usize,
    /// The remaining fields apply to sparse attention.
    pub index_head_count: usize,
    pub selected_position_count: usize,
    /// The dense layers have an indexer, and then the last of every so many.
    pub indexer_interval: usize,
}

impl SyntheticSpec {
    /// A four-layer model of under 2 MB that uses every feature of `architecture`.
    pub fn build_small(architecture: &str) -> Self {
        // llama.cpp requires that the heads of `qwen2` are together as wide as the residual stream.
        let head_count = if architecture == "qwen2" { 2 } else { 4 };
        Self {
            name: format!("synthetic-{architecture}"),
            architecture: architecture.to_owned(),
            layer_count: 4,
            hidden_size: 128,
            head_count,
            kv_head_count: head_count / 2,
            feed_forward_size: 64,
            expert_count: 8,
            active_expert_count: 2,
            has_rope_scaling: true,
            ..Preset::Micro.get_spec()
        }
    }

    /// Writes a GGUF file.
    pub fn write_file(&self, path: &Path, progress: ProgressCallback) -> Result<()> {
        write_generated_file(&self.build_file()?, path, progress)
    }

    /// The same model without a file: bytes are generated when they are read.
    pub fn open_model(&self) -> Result<ModelFile> {
        assemble_model(gguf::read_model(&self.name, &mut |_| self.build_file())?)
    }

    pub fn get_latent_shape(&self) -> LatentShape {
        self.latent_shape.unwrap_or(LatentShape {
            query_rank: self.head_size,
            kv_rank: 2 * self.head_size,
            rotary_size: self.head_size / 2,
            value_size: self.head_size,
            dense_layer_count: 1,
            dense_feed_forward_size: self.feed_forward_size,
            expert_group_count: 4,
            index_head_count: 4,
            selected_position_count: 50,
            indexer_interval: 3,
        })
    }

    /// Changes whenever the model's bytes do.
    pub fn compute_version(&self) -> ContentHash {
        ContentHash::hash_value(&(GENERATOR_VERSION, format!("{self:?}")))
    }

    pub fn build_file(&self) -> Result<Extent> {
        let (properties, tensors) = self.build_content()?;
        Ok(gguf::build_file(&properties, &tensors))
    }

    pub fn build_content(&self) -> Result<(Properties, Vec<(String, StoredTensor)>)> {
        let architecture = find_architecture(&self.architecture)?;
        let mut hyperparameters = self.build_hyperparameters(architecture);
        let (format_tokens, template) = match architecture.name {
            "gpt-oss" => ([&HARMONY_MARKERS[..], &HARMONY_STOP_TEXTS].concat(), include_str!("harmony_template.jinja")),
            _ => (Vec::new(), include_str!("chat_template.jinja")),
        };
        let vocabulary_size = self.vocabulary_size.max(MIN_VOCABULARY_SIZE + format_tokens.len());
        let mut complete_hyperparameters = hyperparameters.clone();
        gguf::defaults::add_defaults(architecture, &Default::default(), &mut complete_hyperparameters)?;
        let config = architecture.read_config(
            &complete_hyperparameters,
            vocabulary_size,
            architecture.gguf_rope_layout,
            None,
        )?;

        // GLM-4.5 has the optional biases and norms of queries, keys and values, and gpt-oss the output's bias.
        let is_generated = |tensor: &ExpectedTensor| {
            tensor.is_required
                || architecture.name == "gpt-oss" && tensor.name == "attn_output.bias"
                || architecture.name == "glm4moe" && tensor.name != "attn_output.bias"
        };
        let mut tensors = Vec::new();
        for key in list_weight_shards(&config).chain(self.has_prediction_layer.then_some(ShardKey::Prediction)) {
            for tensor in list_tensors(architecture, &config, key).into_iter().filter(is_generated) {
                let key = config.get_layer_index(key).map_or(key, ShardKey::Layer);
                let name = qualify_name(key, &tensor.name.replace("ffn_norm", architecture.feed_forward_norm_name));
                tensors.push((name.clone(), weights::generate_tensor(self, &config, key, &name, tensor)?));
            }
        }
        if self.has_rope_scaling && architecture.name == "llama" {
            tensors.push(("rope_freqs.weight".to_owned(), weights::generate_rope_divisors(self.head_size / 2)));
        }
        if self.has_prediction_layer {
            hyperparameters.set_value("block_count", self.layer_count + 1);
            hyperparameters.set_value("nextn_predict_layers", 1);
        }

        let mut properties = build_tokenizer_properties(vocabulary_size, &format_tokens);
        properties.set_value("tokenizer.chat_template", template.to_owned());
        properties.set_value("general.architecture", self.architecture.clone());
        properties.set_value("general.name", self.name.clone());
        properties
            .0
            .extend(hyperparameters.0.into_iter().map(|(key, value)| (format!("{}.{key}", architecture.name), value)));
        Ok((properties, tensors))
    }

    fn build_hyperparameters(&self, architecture: &Architecture) -> Properties {
        let mut sizes = vec![
            ("block_count", self.layer_count),
            ("context_length", self.context_limit as usize),
            ("embedding_length", self.hidden_size),
            ("feed_forward_length", self.feed_forward_size),
            ("attention.head_count", self.head_count),
            ("attention.head_count_kv", self.kv_head_count),
            ("attention.key_length", self.head_size),
            ("attention.value_length", self.head_size),
            ("rope.dimension_count", self.head_size),
        ];
        let mut factors = vec![("attention.layer_norm_rms_epsilon", 1e-5), ("rope.freq_base", 100_000.0)];
        let mut properties = Properties::default();
        if architecture.has_experts {
            sizes.extend([
                ("expert_count", self.expert_count),
                ("expert_used_count", self.active_expert_count),
                ("expert_feed_forward_length", self.feed_forward_size),
            ]);
        }
        if architecture.has_scale_factors {
            factors.extend([
                ("embedding_scale", 12.0),
                ("residual_scale", 0.25),
                ("logit_scale", 6.0),
                ("attention.scale", 0.0625),
            ]);
        }
        if self.has_rope_scaling && architecture.has_rope && architecture.name != "llama" {
            properties.set_value("rope.scaling.type", "yarn".to_owned());
            sizes.push(("rope.scaling.original_context_length", self.context_limit as usize / 4));
            factors.push(("rope.scaling.factor", 4.0));
        }
        if matches!(architecture.name, "glm4moe" | "minimax-m2") {
            sizes.extend([("rope.dimension_count", self.head_size / 2), ("expert_gating_func", 2)]);
        }
        if architecture.name == "glm4moe" {
            sizes.extend([("leading_dense_block_count", 1), ("expert_shared_count", 1)]);
            factors.push(("expert_weights_scale", 2.5));
            properties.set_value("expert_weights_norm", true);
        }
        if architecture.has_latent_attention {
            // The routing is that of DeepSeek V3.
            let shape = self.get_latent_shape();
            let (kv_rank, rotary_size) = (shape.kv_rank, if architecture.has_rope { shape.rotary_size } else { 0 });
            sizes.extend([
                ("attention.head_count_kv", 1),
                ("attention.key_length", kv_rank + rotary_size),
                ("attention.value_length", kv_rank),
                ("attention.key_length_mla", self.head_size + rotary_size),
                ("attention.value_length_mla", shape.value_size),
                ("attention.q_lora_rank", shape.query_rank),
                ("attention.kv_lora_rank", kv_rank),
                ("rope.dimension_count", rotary_size),
                ("leading_dense_block_count", shape.dense_layer_count),
                ("feed_forward_length", shape.dense_feed_forward_size),
                ("expert_shared_count", 1),
                ("expert_gating_func", 2),
                ("expert_group_count", shape.expert_group_count),
                ("expert_group_used_count", shape.expert_group_count / 2),
            ]);
            factors.extend([("expert_weights_scale", 2.5), ("rope.scaling.yarn_log_multiplier", 0.1)]);
            properties.set_value("expert_weights_norm", true);
        }
        if architecture.has_channel_decays {
            sizes.extend([("ssm.conv_kernel", 4), ("kda.head_dim", self.head_size / 2)]);
            factors.extend([(DECAY_BOUND_KEY, -5.0), ("attention.layer_norm_epsilon", 1e-6)]);
        } else if architecture.has_delta_net {
            // The proportions are those of Qwen3.5-397B.
            sizes.extend([
                ("ssm.conv_kernel", 4),
                ("ssm.group_count", self.head_count / 2),
                ("ssm.time_step_rank", 2 * self.head_count),
                ("ssm.state_size", self.head_size / 2),
                ("ssm.inner_size", self.head_count * self.head_size),
                ("rope.dimension_count", self.head_size / 4),
                ("expert_shared_feed_forward_length", self.feed_forward_size),
            ]);
            let pair_count = self.head_size as i64 / 8;
            let sections = vec![(pair_count + 2) / 3, (pair_count + 1) / 3, pair_count / 3, 0];
            properties.set_value("rope.dimension_sections", sections);
        }
        if architecture.has_sliding_window {
            sizes.push(("attention.sliding_window", 128));
        }
        if architecture.has_hyper_connections {
            sizes.extend([("hyper_connection.count", MAX_STREAM_COUNT), ("hyper_connection.sinkhorn_iterations", 20)]);
            factors.push(("hyper_connection.epsilon", 1e-6));
        }
        if architecture.has_gate_limit {
            factors.push(("swiglu_clamp_exp", 2.0));
        }
        if architecture.has_indexer || architecture.has_compressed_attention {
            let shape = self.get_latent_shape();
            sizes.extend([
                ("attention.indexer.head_count", shape.index_head_count),
                ("attention.indexer.key_length", 2 * shape.rotary_size),
                ("attention.indexer.top_k", shape.selected_position_count),
            ]);
            if architecture.has_index_pools {
                let top_k = shape.selected_position_count.next_multiple_of(4);
                sizes.extend([(POOL_SIZE_KEY, 4), ("attention.indexer.top_k", top_k)]);
            } else if architecture.has_indexer {
                let flags = build_layer_flags(self.layer_count, shape.dense_layer_count.max(1), shape.indexer_interval);
                properties.set_value(LAYER_FLAGS_KEY, flags);
            }
        }
        sizes.into_iter().for_each(|(key, size)| properties.set_value(key, size));
        factors.into_iter().for_each(|(key, factor)| properties.set_value(key, factor));
        if architecture.has_channel_decays {
            properties.set_value("attention.head_count_kv", build_layer_flags(self.layer_count, 0, 4));
        }
        if architecture.has_compressed_attention {
            self.add_compressed_attention(&mut properties);
        }
        properties
    }

    /// The proportions are those of DeepSeek V4 Flash.
    fn add_compressed_attention(&self, properties: &mut Properties) {
        let shape = self.get_latent_shape();
        for (key, size) in [
            ("attention.head_count_kv", 1),
            ("attention.q_lora_rank", shape.query_rank),
            ("attention.sliding_window", 128),
            ("attention.output_group_count", (self.head_count / 8).max(2)),
            ("attention.output_lora_rank", shape.value_size),
            ("rope.dimension_count", shape.rotary_size),
            ("hash_layer_count", shape.dense_layer_count + 1),
            ("expert_shared_count", 1),
            ("expert_gating_func", 4),
        ] {
            properties.set_value(key, size);
        }
        properties.set_value("attention.compress_rope_freq_base", 160_000.0);
        properties.set_value("expert_weights_scale", 1.5);
        properties.set_value("expert_weights_norm", true);
        let pool_sizes = [INDEXED_POOL_SIZE as i64, MAX_POOL_SIZE as i64].into_iter().cycle();
        let pool_sizes = std::iter::repeat_n(0, shape.dense_layer_count).chain(pool_sizes).take(self.layer_count);
        properties.set_value(POOL_SIZES_KEY, Vec::from_iter(pool_sizes));
    }
}

/// No merge applies to ASCII, so generated text encodes to the tokens that were generated.
fn build_tokenizer_properties(vocabulary_size: usize, format_tokens: &[&str]) -> Properties {
    let merged_bytes = "é".as_bytes();
    let mut tokens: Vec<(String, i64)> = (0..=u8::MAX).map(|byte| (encode_byte_level(&[byte]), 1)).collect();
    tokens.extend(CONTROL_TOKENS.map(|text| (text.to_owned(), 3)));
    tokens.push((encode_byte_level(merged_bytes), 1));
    tokens.extend(format_tokens.iter().map(|&text| (text.to_owned(), 3)));
    tokens.extend((tokens.len()..vocabulary_size).map(|id| (format!("[PAD{id}]"), 5)));
    let (texts, type_ids): (Vec<String>, Vec<i64>) = tokens.into_iter().unzip();
    let merge = format!("{} {}", encode_byte_level(&merged_bytes[..1]), encode_byte_level(&merged_bytes[1..]));

    let mut properties = Properties::default();
    properties.0.insert("tokenizer.ggml.tokens".to_owned(), Property::Texts(texts.iter().collect()));
    properties.0.insert("tokenizer.ggml.merges".to_owned(), Property::Texts([merge].iter().collect()));
    properties.set_value("tokenizer.ggml.token_type", type_ids);
    properties.set_value("tokenizer.ggml.model", "gpt2".to_owned());
    properties.set_value("tokenizer.ggml.pre", "gpt-2".to_owned());
    properties.set_value("tokenizer.ggml.bos_token_id", 256);
    properties.set_value("tokenizer.ggml.eos_token_id", 258);
    properties.set_value("tokenizer.ggml.add_bos_token", false);
    properties
}

/// Writes `content` atomically. An interrupted process leaves `PATH.partial`, which the next attempt replaces.
pub fn write_generated_file(content: &Extent, path: &Path, progress: ProgressCallback) -> Result<()> {
    let counter = ProgressCounter::new(Activity::Synthesizing, content.get_length(), progress);
    let attach_path = ModelError::attach_path(path);
    let (file, temporary_path) = create_partial_file(path, content.get_length()).map_err(&attach_path)?;
    let writer = file.try_clone().and_then(positioned_io::RandomAccessFile::try_new).map_err(&attach_path)?;
    let offsets: Vec<u64> = (0..content.get_length()).step_by(WRITE_CHUNK_BYTES).collect();
    map_in_parallel(&offsets, |&offset| {
        let end = content.get_length().min(offset + WRITE_CHUNK_BYTES as u64);
        let mut cursor = positioned_io::Cursor::new_pos(&writer, offset);
        content.visit_range(offset..end, &mut |piece| cursor.write_all(piece)).map_err(&attach_path)?;
        counter.add_bytes(end - offset);
        Ok(())
    })?;
    file.sync_all().map_err(&attach_path)?;
    drop((file, writer));
    temporary_path.persist(path).map_err(|error| attach_path(error.error))?;
    layerpool_platform::sync_parent_directory(path).map_err(attach_path)
}

/// Fails at once if `path` cannot be replaced by a file of `byte_count` bytes.
fn create_partial_file(path: &Path, byte_count: u64) -> io::Result<(File, TempPath)> {
    if path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
        return Err(io::Error::other("it exists and is not a regular file"));
    }
    let (directory, partial_path) = (create_parent_directory(path)?, get_partial_path(path));
    let partial_file = (File::create(&partial_path)?, TempPath::try_from_path(partial_path)?);
    let free_bytes = fs4::available_space(directory)?;
    if byte_count > free_bytes {
        let [size, free_size] = [byte_count, free_bytes].map(format_size);
        return Err(io::Error::new(io::ErrorKind::StorageFull, format!("it needs {size}, and {free_size} are free")));
    }
    Ok(partial_file)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A cached manifest of other bytes would make every shard look corrupt.
    #[test]
    fn bytes_change_only_with_the_generator_version() {
        let files = ["moe,layers=1,experts=4", "moe,layers=1,experts=4,quant=Q4_K_M"].map(|text| {
            text.parse::<PresetVariant>().unwrap().get_spec().build_file().unwrap().read_all(text, u64::MAX).unwrap()
        });
        let hash = ContentHash::hash_bytes(&files.concat()).to_string();
        assert_eq!((GENERATOR_VERSION, &hash[..16]), (1, "2b6431ce93b64651"));
    }
}
