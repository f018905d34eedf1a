//! The tensors that a configuration implies. Validation and synthesis both use this list.

use crate::architecture::{Architecture, QueryKeyNorm};
use crate::expert_table::EXPERT_TABLE_STEM;
use crate::{CacheKind, CompressedAttentionConfig, DeltaNetConfig, ExpertGating, INDEXED_POOL_SIZE, ModelConfig};
use layerpool_kernels::CONVOLUTION_LENGTH;
use layerpool_types::ShardKey;

pub struct ExpectedTensor {
    /// Without the `blk.N.` prefix.
    pub name: String,
    pub shape: Vec<usize>,
    pub is_required: bool,
}

/// Without the optional `Prediction`.
pub fn list_weight_shards(config: &ModelConfig) -> impl Iterator<Item = ShardKey> {
    [ShardKey::Embedding, ShardKey::Head].into_iter().chain((0..config.layer_count as u32).map(ShardKey::Layer))
}

/// The name of a tensor in a GGUF file.
pub fn qualify_name(key: ShardKey, name: &str) -> String {
    if let ShardKey::Layer(layer) = key { format!("blk.{layer}.{name}") } else { name.to_owned() }
}

/// The tensors of the shard `key`, in byte order.
pub fn list_tensors(architecture: &Architecture, config: &ModelConfig, key: ShardKey) -> Vec<ExpectedTensor> {
    let mut list = TensorList(Vec::new());
    match key {
        ShardKey::Metadata => {}
        ShardKey::Embedding => list.add_weight("token_embd", &[config.hidden_size, config.vocabulary_size]),
        ShardKey::Head => {
            list.add_weight("output_norm", &[config.hidden_size]);
            list.add_weight("output", &[config.hidden_size, config.vocabulary_size]);
            if let Some(connections) = config.hyper_connections.filter(|_| architecture.has_stream_head) {
                list.add_stream_weights(config, "output_hc", &[connections.stream_count]);
            }
        }
        ShardKey::Prediction => {
            let hyper_connections = config.hyper_connections.filter(|_| architecture.has_stream_head);
            let config = &ModelConfig { hyper_connections, ..config.clone() };
            list.0 = list_tensors(architecture, config, ShardKey::Layer(config.layer_count as u32));
            for stem in ["nextn.enorm", "nextn.hnorm", "nextn.shared_head_norm"] {
                list.add_weight(stem, &[config.hidden_size]);
            }
            if let Some(connections) = config.hyper_connections {
                list.add_weight("nextn.e_proj", &[config.hidden_size; 2]);
                list.add_weight("nextn.h_proj", &[config.hidden_size; 2]);
                list.add_stream_weights(config, "output_hc", &[connections.stream_count]);
            } else {
                list.add_weight("nextn.eh_proj", &[2 * config.hidden_size, config.hidden_size]);
            }
        }
        ShardKey::Layer(layer) => {
            list.add_weight("attn_norm", &[config.hidden_size]);
            match (config.get_delta_net(layer as usize), &config.compressed_attention) {
                (Some(delta_net), _) => list.add_delta_net(config.hidden_size, delta_net),
                (_, Some(attention)) => list.add_compressed_attention(config, attention, layer as usize),
                _ => list.add_attention(architecture, config),
            }
            list.add_indexer(config, layer as usize);
            list.add_feed_forward(config, layer as usize);
            if let Some(count) = config.hyper_connections.map(|connections| connections.stream_count) {
                list.add_stream_weights(config, "hc_attn", &[count, count, count * count]);
                list.add_stream_weights(config, "hc_ffn", &[count, count, count * count]);
            }
            if architecture.has_output_gates && config.experts.is_some() {
                list.add_weight("ffn_gate_inp_shexp", &[config.hidden_size, 1]);
            }
        }
    }
    list.0
}

struct TensorList(Vec<ExpectedTensor>);

impl TensorList {
    fn add_weight(&mut self, stem: &str, shape: &[usize]) {
        self.0.push(ExpectedTensor { name: format!("{stem}.weight"), shape: shape.to_vec(), is_required: true });
    }

    fn add_bias(&mut self, stem: &str, length: usize, is_required: bool) {
        self.0.push(ExpectedTensor { name: format!("{stem}.bias"), shape: vec![length], is_required });
    }

    fn add_stream_weights(&mut self, config: &ModelConfig, stem: &str, set_lengths: &[usize]) {
        let weight_count = set_lengths.iter().sum();
        self.add_weight(&format!("{stem}_fn"), &[config.get_residual_width(), weight_count]);
        self.add_weight(&format!("{stem}_base"), &[weight_count]);
        self.add_weight(&format!("{stem}_scale"), &[set_lengths.len()]);
    }

    fn add_attention(&mut self, architecture: &Architecture, config: &ModelConfig) {
        let &ModelConfig { hidden_size, head_count, kv_head_count, key_size, value_size, .. } = config;
        if let Some(latent) = &config.latent_attention {
            let rotary_size = 2 * config.rope.frequencies.len();
            if latent.query_rank == 0 {
                self.add_weight("attn_q", &[hidden_size, head_count * key_size]);
            } else {
                self.add_weight("attn_q_a", &[hidden_size, latent.query_rank]);
                self.add_weight("attn_q_a_norm", &[latent.query_rank]);
                self.add_weight("attn_q_b", &[latent.query_rank, head_count * key_size]);
            }
            self.add_weight("attn_kv_a_mqa", &[hidden_size, latent.kv_rank + rotary_size]);
            self.add_weight("attn_kv_a_norm", &[latent.kv_rank]);
            self.add_weight("attn_k_b", &[key_size - rotary_size, latent.kv_rank, head_count]);
            self.add_weight("attn_v_b", &[latent.kv_rank, value_size, head_count]);
        } else {
            let query_size = if architecture.has_output_gates { key_size + value_size } else { key_size };
            let row_counts = [head_count * query_size, kv_head_count * key_size, kv_head_count * value_size];
            for (stem, row_count) in ["attn_q", "attn_k", "attn_v"].into_iter().zip(row_counts) {
                self.add_weight(stem, &[hidden_size, row_count]);
                self.add_bias(stem, row_count, architecture.has_attention_bias);
            }
            for (name, row_count) in ["attn_q_norm.weight", "attn_k_norm.weight"].into_iter().zip(row_counts) {
                let (length, is_required) = match architecture.query_key_norm {
                    QueryKeyNorm::Absent => continue,
                    QueryKeyNorm::EachHead => (key_size, true),
                    QueryKeyNorm::EachHeadIfPresent => (key_size, false),
                    QueryKeyNorm::AllHeads => (row_count, true),
                };
                self.0.push(ExpectedTensor { name: name.to_owned(), shape: vec![length], is_required });
            }
        }
        if architecture.has_attention_sinks {
            self.add_weight("attn_sinks", &[head_count]);
        }
        self.add_weight("attn_output", &[head_count * value_size, hidden_size]);
        self.add_bias("attn_output", hidden_size, false);
    }

    fn add_delta_net(&mut self, hidden_size: usize, config: &DeltaNetConfig) {
        let &DeltaNetConfig { key_head_count, value_head_count, key_size, value_size, .. } = config;
        let inner_size = value_head_count * value_size;
        let convolved_size = 2 * key_head_count * key_size + inner_size;
        if config.log_decay_bound.is_some() {
            for role in ["q", "k", "v"] {
                self.add_weight(&format!("attn_{role}"), &[hidden_size, inner_size]);
                self.add_weight(&format!("ssm_conv1d_{role}"), &[CONVOLUTION_LENGTH, 1, inner_size, 1]);
            }
            for stem in ["ssm_f", "ssm_g"] {
                self.add_weight(&format!("{stem}_a"), &[hidden_size, key_size]);
                self.add_weight(&format!("{stem}_b"), &[key_size, inner_size]);
            }
            self.add_bias("ssm_dt", inner_size, true);
            self.add_weight("attn_output", &[inner_size, hidden_size]);
        } else {
            self.add_weight("attn_qkv", &[hidden_size, convolved_size]);
            self.add_weight("ssm_conv1d", &[CONVOLUTION_LENGTH, convolved_size]);
            self.add_weight("ssm_alpha", &[hidden_size, value_head_count]);
            self.add_bias("ssm_dt", value_head_count, true);
            self.add_weight("attn_gate", &[hidden_size, inner_size]);
            self.add_weight("ssm_out", &[inner_size, hidden_size]);
        }
        self.add_weight("ssm_beta", &[hidden_size, value_head_count]);
        self.0.push(ExpectedTensor { name: "ssm_a".to_owned(), shape: vec![value_head_count], is_required: true });
        self.add_weight("ssm_norm", &[value_size]);
    }

    fn add_compressed_attention(&mut self, config: &ModelConfig, attention: &CompressedAttentionConfig, layer: usize) {
        let &ModelConfig { hidden_size, head_count, key_size, .. } = config;
        let &CompressedAttentionConfig { query_rank, output_group_count, index_head_count, index_key_size, .. } =
            attention;
        let (output_width, pool_size) = (output_group_count * attention.output_rank, attention.get_pool_size(layer));
        self.add_weight("attn_q_a", &[hidden_size, query_rank]);
        self.add_weight("attn_q_a_norm", &[query_rank]);
        self.add_weight("attn_q_b", &[query_rank, head_count * key_size]);
        self.add_weight("attn_kv", &[hidden_size, key_size]);
        self.add_weight("attn_kv_a_norm", &[key_size]);
        self.add_weight("attn_sinks", &[head_count]);
        self.add_weight("attn_output_a", &[head_count * key_size / output_group_count, output_width]);
        self.add_weight("attn_output_b", &[output_width, hidden_size]);
        let mut add_compressor = |stem: &str, key_size: usize, half_count: usize| {
            self.add_weight(&format!("{stem}_kv"), &[hidden_size, half_count * key_size]);
            self.add_weight(&format!("{stem}_gate"), &[hidden_size, half_count * key_size]);
            self.add_weight(&format!("{stem}_ape"), &[half_count * key_size, pool_size]);
            self.add_weight(&format!("{stem}_norm"), &[key_size]);
        };
        if pool_size == INDEXED_POOL_SIZE {
            add_compressor("attn_compressor", key_size, 2);
            add_compressor("indexer_compressor", index_key_size, 2);
            self.add_weight("indexer.attn_q_b", &[query_rank, index_head_count * index_key_size]);
            self.add_weight("indexer.proj", &[hidden_size, index_head_count]);
        } else if pool_size > 0 {
            add_compressor("attn_compressor", key_size, 1);
        }
    }

    fn add_indexer(&mut self, config: &ModelConfig, layer: usize) {
        if let (CacheKind::Indexed, Some(indexer), Some(latent)) =
            (config.get_cache_kind(layer), &config.indexer, &config.latent_attention)
        {
            self.add_weight("indexer.attn_q_b", &[latent.query_rank, indexer.head_count * indexer.key_size]);
            self.add_weight("indexer.attn_k", &[config.hidden_size, indexer.key_size]);
            self.add_weight("indexer.k_norm", &[indexer.key_size]);
            self.add_bias("indexer.k_norm", indexer.key_size, true);
            self.add_weight("indexer.proj", &[config.hidden_size, indexer.head_count]);
            if let Some(pool_size) = indexer.pool_size {
                self.add_weight("indexer_compressor_gate", &[config.hidden_size, indexer.key_size]);
                self.add_weight("indexer_compressor_ape", &[indexer.key_size, pool_size]);
            }
        }
    }

    fn add_feed_forward(&mut self, config: &ModelConfig, layer: usize) {
        self.add_weight("ffn_norm", &[config.hidden_size]);
        let Some(experts) = config.experts.as_ref().filter(|experts| layer >= experts.first_layer) else {
            return self.add_network("", config.hidden_size, config.feed_forward_size, &[]);
        };
        self.add_weight("ffn_gate_inp", &[config.hidden_size, experts.count]);
        if layer < experts.hashed_layer_count {
            self.add_weight(EXPERT_TABLE_STEM, &[experts.active_count, config.vocabulary_size]);
        } else {
            self.add_bias("exp_probs_b", experts.count, experts.gating != ExpertGating::Softmax);
        }
        self.add_network("_exps", config.hidden_size, experts.feed_forward_size, &[experts.count]);
        if experts.clamped_gate.is_some() {
            self.add_bias("ffn_gate_inp", experts.count, true);
            let inner_size = experts.feed_forward_size;
            for (role, length) in [("gate", inner_size), ("up", inner_size), ("down", config.hidden_size)] {
                let (name, shape) = (format!("ffn_{role}_exps.bias"), vec![length, experts.count]);
                self.0.push(ExpectedTensor { name, shape, is_required: true });
            }
        }
        if experts.shared_feed_forward_size > 0 {
            self.add_network("_shexp", config.hidden_size, experts.shared_feed_forward_size, &[]);
        }
    }

    fn add_network(&mut self, suffix: &str, hidden_size: usize, inner_size: usize, outer_shape: &[usize]) {
        let expanding_shape = [&[hidden_size, inner_size], outer_shape].concat();
        self.add_weight(&format!("ffn_gate{suffix}"), &expanding_shape);
        self.add_weight(&format!("ffn_up{suffix}"), &expanding_shape);
        self.add_weight(&format!("ffn_down{suffix}"), &[&[inner_size, hidden_size], outer_shape].concat());
    }
}
