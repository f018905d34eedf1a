//! Presents Hugging Face's tensors under GGUF's names and with GGUF's grouping of experts. No data is copied.

use crate::assembly::{StoredTensor, StoredTensors, report_unused_prediction_layer};
use crate::bytes::Extent;
use crate::error::{invalid, require};
use crate::{ModelError, Result};
use std::collections::BTreeMap;

const GLOBAL_NAMES: &[(&str, &str)] = &[
    ("model.embed_tokens.weight", "token_embd.weight"),
    ("model.norm.weight", "output_norm.weight"),
    ("lm_head.weight", "output.weight"),
    ("model.hc_head.hc_fn", "output_hc_fn.weight"),
    ("model.hc_head.hc_base", "output_hc_base.weight"),
    ("model.hc_head.hc_scale", "output_hc_scale.weight"),
];

/// Without `model.layers.N.`, and without `.weight` or `.bias`.
const LAYER_STEMS: &[(&str, &str)] = &[
    ("input_layernorm", "attn_norm"),
    ("self_attn.q_proj", "attn_q"),
    ("self_attn.k_proj", "attn_k"),
    ("self_attn.v_proj", "attn_v"),
    ("self_attn.o_proj", "attn_output"),
    ("self_attn.q_norm", "attn_q_norm"),
    ("self_attn.k_norm", "attn_k_norm"),
    ("self_attn.q_a_proj", "attn_q_a"),
    ("self_attn.q_a_layernorm", "attn_q_a_norm"),
    ("self_attn.q_b_proj", "attn_q_b"),
    ("self_attn.kv_a_proj_with_mqa", "attn_kv_a_mqa"),
    ("self_attn.kv_a_layernorm", "attn_kv_a_norm"),
    ("self_attn.kv_b_proj", "attn_kv_b"),
    ("self_attn.indexer.wq_b", "indexer.attn_q_b"),
    ("self_attn.indexer.wk", "indexer.attn_k"),
    ("self_attn.indexer.k_norm", "indexer.k_norm"),
    ("self_attn.indexer.weights_proj", "indexer.proj"),
    ("linear_attn.in_proj_qkv", "attn_qkv"),
    ("linear_attn.in_proj_z", "attn_gate"),
    ("linear_attn.in_proj_a", "ssm_alpha"),
    ("linear_attn.in_proj_b", "ssm_beta"),
    ("linear_attn.conv1d", "ssm_conv1d"),
    ("linear_attn.norm", "ssm_norm"),
    ("linear_attn.out_proj", "ssm_out"),
    ("self_attn.q_conv1d", "ssm_conv1d_q"),
    ("self_attn.k_conv1d", "ssm_conv1d_k"),
    ("self_attn.v_conv1d", "ssm_conv1d_v"),
    ("self_attn.f_a_proj", "ssm_f_a"),
    ("self_attn.f_b_proj", "ssm_f_b"),
    ("self_attn.g_a_proj", "ssm_g_a"),
    ("self_attn.g_b_proj", "ssm_g_b"),
    ("self_attn.b_proj", "ssm_beta"),
    ("self_attn.o_norm", "ssm_norm"),
    ("post_attention_layernorm", "ffn_norm"),
    ("mlp.gate_proj", "ffn_gate"),
    ("mlp.up_proj", "ffn_up"),
    ("mlp.down_proj", "ffn_down"),
    ("mlp.router", "ffn_gate_inp"),
    ("mlp.gate", "ffn_gate_inp"),
    ("mlp.shared_experts.gate_proj", "ffn_gate_shexp"),
    ("mlp.shared_experts.up_proj", "ffn_up_shexp"),
    ("mlp.shared_experts.down_proj", "ffn_down_shexp"),
    ("mlp.shared_expert.gate_proj", "ffn_gate_shexp"),
    ("mlp.shared_expert.up_proj", "ffn_up_shexp"),
    ("mlp.shared_expert.down_proj", "ffn_down_shexp"),
    ("mlp.shared_expert_gate", "ffn_gate_inp_shexp"),
    ("block_sparse_moe.router.layer", "ffn_gate_inp"),
    ("block_sparse_moe.output_linear", "ffn_down_exps"),
    ("block_sparse_moe.input_linear", "ffn_gate_up_exps"),
    ("block_sparse_moe.gate", "ffn_gate_inp"),
    ("attn_norm", "attn_norm"),
    ("ffn_norm", "ffn_norm"),
    ("attn.wq_a", "attn_q_a"),
    ("attn.q_norm", "attn_q_a_norm"),
    ("attn.wq_b", "attn_q_b"),
    ("attn.wkv", "attn_kv"),
    ("attn.kv_norm", "attn_kv_a_norm"),
    ("attn.norm", "attn_kv_a_norm"),
    ("attn.wo_a", "attn_output_a"),
    ("attn.wo_b", "attn_output_b"),
    ("attn.compressor.wkv", "attn_compressor_kv"),
    ("attn.compressor.wgate", "attn_compressor_gate"),
    ("attn.compressor.norm", "attn_compressor_norm"),
    ("attn.indexer.compressor.wkv", "indexer_compressor_kv"),
    ("attn.indexer.compressor.wgate", "indexer_compressor_gate"),
    ("attn.indexer.compressor.norm", "indexer_compressor_norm"),
    ("attn.indexer.wq_b", "indexer.attn_q_b"),
    ("attn.indexer.weights_proj", "indexer.proj"),
    ("ffn.gate", "ffn_gate_inp"),
    ("ffn.shared_experts.w1", "ffn_gate_shexp"),
    ("ffn.shared_experts.w3", "ffn_up_shexp"),
    ("ffn.shared_experts.w2", "ffn_down_shexp"),
];

/// Without `model.layers.N.`, the names that have no suffix.
const LAYER_NAMES: &[(&str, &str)] = &[
    ("linear_attn.A_log", "ssm_a"),
    ("linear_attn.dt_bias", "ssm_dt.bias"),
    ("self_attn.A_log", "ssm_a"),
    ("self_attn.dt_bias", "ssm_dt.bias"),
    ("self_attn.indexer.index_kpool_compress_gate", "indexer_compressor_gate.weight"),
    ("self_attn.indexer.index_kpool_compress_ape", "indexer_compressor_ape.weight"),
    ("self_attn.sinks", "attn_sinks.weight"),
    ("mlp.gate.e_score_correction_bias", "exp_probs_b.bias"),
    ("mlp.e_score_correction_bias", "exp_probs_b.bias"),
    ("block_sparse_moe.e_score_correction_bias", "exp_probs_b.bias"),
    ("mlp.experts.gate_up_proj", "ffn_gate_up_exps.weight"),
    ("mlp.experts.down_proj", "ffn_down_exps.weight"),
    ("attn.attn_sink", "attn_sinks.weight"),
    ("attn.compressor.ape", "attn_compressor_ape.weight"),
    ("attn.indexer.compressor.ape", "indexer_compressor_ape.weight"),
    ("ffn.gate.bias", "exp_probs_b.bias"),
    ("ffn.gate.tid2eid", "ffn_gate_tid2eid.weight"),
    ("hc_attn_fn", "hc_attn_fn.weight"),
    ("hc_attn_base", "hc_attn_base.weight"),
    ("hc_attn_scale", "hc_attn_scale.weight"),
    ("hc_ffn_fn", "hc_ffn_fn.weight"),
    ("hc_ffn_base", "hc_ffn_base.weight"),
    ("hc_ffn_scale", "hc_ffn_scale.weight"),
    ("hc_head_fn", "output_hc_fn.weight"),
    ("hc_head_base", "output_hc_base.weight"),
    ("hc_head_scale", "output_hc_scale.weight"),
];

/// Each is followed by an expert's index and one of `EXPERT_NAMES`.
const EXPERT_PREFIXES: [&str; 3] = ["mlp.experts.", "ffn.experts.", "block_sparse_moe.experts."];
const EXPERT_NAMES: [(&str, &str); 6] = [
    ("gate_proj.weight", "ffn_gate_exps.weight"),
    ("up_proj.weight", "ffn_up_exps.weight"),
    ("down_proj.weight", "ffn_down_exps.weight"),
    ("w1.weight", "ffn_gate_exps.weight"),
    ("w3.weight", "ffn_up_exps.weight"),
    ("w2.weight", "ffn_down_exps.weight"),
];

/// Like `LAYER_STEMS`, for what only a prediction layer has.
const PREDICTION_STEMS: [(&str, &str); 6] = [
    ("enorm", "nextn.enorm"),
    ("hnorm", "nextn.hnorm"),
    ("eh_proj", "nextn.eh_proj"),
    ("e_proj", "nextn.e_proj"),
    ("h_proj", "nextn.h_proj"),
    ("shared_head.norm", "nextn.shared_head_norm"),
];

/// Qwen's prefixes for the tensors of a prediction layer, and the usual ones without `model.layers.N.`.
const PREDICTION_PREFIXES: [(&str, &str); 5] = [
    ("mtp.layers.0.", ""),
    ("mtp.pre_fc_norm_embedding.", "enorm."),
    ("mtp.pre_fc_norm_hidden.", "hnorm."),
    ("mtp.fc.", "eh_proj."),
    ("mtp.norm.", "shared_head.norm."),
];

/// Of the prediction layers, which follow `layer_count`, keeps the first without its copies of the model's tensors.
pub fn translate_tensors(mut tensors: StoredTensors, layer_count: usize) -> Result<StoredTensors> {
    let parse_layer = |name: &str| Some(split_index(name, "model.layers.")?.0);
    let mut prediction =
        StoredTensors::from_iter(tensors.extract_if(.., |name, _| parse_layer(name) >= Some(layer_count)));
    let is_copy = |name: &str| name.contains(".embed_tokens.") || name.contains(".shared_head.head.");
    prediction.retain(|name, _| parse_layer(name) == Some(layer_count) && !is_copy(name));
    for (name, tensor) in tensors.extract_if(.., |name, _| name.starts_with("mtp.")) {
        let rename = |(prefix, usual): &(&str, &str)| {
            Some(format!("model.layers.{layer_count}.{usual}{}", name.strip_prefix(prefix)?))
        };
        prediction.extend(PREDICTION_PREFIXES.iter().find_map(rename).map(|name| (name, tensor)));
    }
    let mut translated = translate_names(tensors)?;
    translated.extend(translate_names(prediction).inspect_err(report_unused_prediction_layer).unwrap_or_default());
    Ok(translated)
}

fn translate_names(tensors: StoredTensors) -> Result<StoredTensors> {
    let mut translated = StoredTensors::new();
    let mut experts: BTreeMap<String, BTreeMap<usize, StoredTensor>> = BTreeMap::new();
    for (name, tensor) in tensors {
        let refuse_tensor = || ModelError::refuse_feature("tensor", &name);
        let Some((layer, local_name)) = split_index(&name, "model.layers.") else {
            translated.insert(find_name(GLOBAL_NAMES, &name).ok_or_else(refuse_tensor)?.to_owned(), tensor);
            continue;
        };
        // Stored RoPE frequencies are not part of the forward pass.
        if local_name == "self_attn.rotary_emb.inv_freq" {
            continue;
        }
        if let Some((expert, projection)) = EXPERT_PREFIXES.iter().find_map(|prefix| split_index(local_name, prefix)) {
            let stack_name = find_name(&EXPERT_NAMES, projection).ok_or_else(refuse_tensor)?;
            experts.entry(format!("blk.{layer}.{stack_name}")).or_default().insert(expert, tensor);
        } else if let Some(gguf_name) = find_name(LAYER_NAMES, local_name) {
            translated.insert(format!("blk.{layer}.{gguf_name}"), tensor);
        } else {
            let (stem, suffix) = local_name.rsplit_once('.').ok_or_else(refuse_tensor)?;
            let gguf_stem =
                find_name(LAYER_STEMS, stem).or(find_name(&PREDICTION_STEMS, stem)).ok_or_else(refuse_tensor)?;
            translated.insert(format!("blk.{layer}.{gguf_stem}.{suffix}"), tensor);
        }
    }
    for (name, matrices) in experts {
        let stacked = stack_experts(&name, matrices)?;
        translated.insert(name, stacked);
    }
    Ok(translated)
}

fn find_name(names: &[(&str, &'static str)], name: &str) -> Option<&'static str> {
    names.iter().find(|(source_name, _)| *source_name == name).map(|&(_, gguf_name)| gguf_name)
}

/// Parses `{prefix}INDEX.REST`.
fn split_index<'a>(name: &'a str, prefix: &str) -> Option<(usize, &'a str)> {
    let (index, rest) = name.strip_prefix(prefix)?.split_once('.')?;
    Some((index.parse().ok()?, rest))
}

fn stack_experts(name: &str, matrices: BTreeMap<usize, StoredTensor>) -> Result<StoredTensor> {
    let first = matrices.get(&0).ok_or_else(|| invalid!("expert 0 of {name:?} is missing"))?;
    for (expected_index, (&index, matrix)) in matrices.iter().enumerate() {
        require!(index == expected_index, "expert {expected_index} of {name:?} is missing");
        require!(
            (matrix.tensor_type, &matrix.shape) == (first.tensor_type, &first.shape),
            "expert {index} of {name:?} differs from expert 0 in type or shape"
        );
    }
    let (tensor_type, shape) = (first.tensor_type, [&first.shape[..], &[matrices.len()]].concat());
    Ok(StoredTensor {
        tensor_type,
        shape,
        data: Extent::concatenate_parts(matrices.into_values().map(|matrix| matrix.data)),
    })
}
