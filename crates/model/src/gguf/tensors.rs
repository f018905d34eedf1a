//! Reduces a GGUF file's tensors to those of the forward pass, under the names that all architectures share.

use crate::Result;
use crate::architecture::Architecture;
use crate::assembly::StoredTensors;
use crate::properties::Properties;

/// Removes the multi-token prediction layers, which `block_count` includes. They draft tokens and change no output.
pub fn remove_prediction_layers(hyperparameters: &mut Properties, tensors: &mut StoredTensors) -> Result<()> {
    let parse_layer = |name: &String| name.strip_prefix("blk.")?.split_once('.')?.0.parse::<usize>().ok();
    let block_count = hyperparameters.get_size("block_count")?;
    let declared_count = hyperparameters.get_optional("nextn_predict_layers")?.unwrap_or(0);
    let stored_count = tensors.keys().filter_map(parse_layer).max().map_or(0, |layer| layer.saturating_add(1));
    // Some files declare prediction layers and omit their tensors.
    let first_layer = tensors.keys().filter(|name| name.contains(".nextn.")).filter_map(parse_layer).min();
    let first_layer = first_layer.unwrap_or(stored_count).max(block_count.saturating_sub(declared_count));
    tensors.retain(|name, _| parse_layer(name).is_none_or(|layer| layer < first_layer));
    hyperparameters.set_value("block_count", block_count.min(first_layer));
    Ok(())
}

pub fn rename_tensors(architecture: &Architecture, tensors: StoredTensors) -> StoredTensors {
    let rename_tensor =
        |(name, tensor): (String, _)| (name.replace(architecture.feed_forward_norm_name, "ffn_norm"), tensor);
    tensors.into_iter().map(rename_tensor).collect()
}
