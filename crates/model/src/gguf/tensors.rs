//! Reduces a GGUF file's tensors to those of the forward pass, under the names that all architectures share.

use crate::Result;
use crate::architecture::Architecture;
use crate::assembly::StoredTensors;
use crate::indexer::LAYER_FLAGS_KEY;
use crate::properties::Properties;

/// Takes the multi-token prediction layers out of `block_count`, and keeps the tensors of the first. Its copies of the
/// embedding and of the output matrix equal the model's own.
pub fn separate_prediction_layers(hyperparameters: &mut Properties, tensors: &mut StoredTensors) -> Result<()> {
    let block_count = hyperparameters.get_size("block_count")?;
    let declared_count = hyperparameters.get_optional("nextn_predict_layers")?.unwrap_or(0);
    let stored_count =
        tensors.keys().filter_map(|name| parse_layer(name)).max().map_or(0, |layer| layer.saturating_add(1));
    // Some files declare prediction layers and omit their tensors.
    let first_layer = tensors.keys().filter(|name| name.contains(".nextn.")).filter_map(|name| parse_layer(name)).min();
    let first_layer = first_layer.unwrap_or(stored_count).max(block_count.saturating_sub(declared_count));
    let is_copy = |name: &str| name.contains(".nextn.embed_tokens.") || name.contains(".nextn.shared_head_head.");
    tensors.retain(|name, _| parse_layer(name).is_none_or(|layer| layer <= first_layer) && !is_copy(name));
    hyperparameters.set_value("block_count", block_count.min(first_layer));
    Ok(())
}

/// Some files repeat an indexer in the layers that share its selection, because llama.cpp once required those tensors.
pub fn remove_repeated_indexers(hyperparameters: &Properties, tensors: &mut StoredTensors) -> Result<()> {
    let flags: Vec<i64> = hyperparameters.get_optional(LAYER_FLAGS_KEY)?.unwrap_or_default();
    let layer_count = hyperparameters.get_size("block_count")?;
    let shares_selection = |layer: usize| layer < layer_count && flags.get(layer) == Some(&0);
    tensors.retain(|name, _| !(name.contains(".indexer.") && parse_layer(name).is_some_and(shares_selection)));
    Ok(())
}

fn parse_layer(name: &str) -> Option<usize> {
    name.strip_prefix("blk.")?.split_once('.')?.0.parse().ok()
}

pub fn rename_tensors(architecture: &Architecture, tensors: StoredTensors) -> StoredTensors {
    let rename_tensor =
        |(name, tensor): (String, _)| (name.replace(architecture.feed_forward_norm_name, "ffn_norm"), tensor);
    tensors.into_iter().map(rename_tensor).collect()
}
