//! The hyperparameters of sparse attention.

use crate::error::require;
use crate::properties::Properties;
use crate::{IndexerConfig, Result};
use layerpool_kernels::MAX_INDEX_HEADS;

/// For each layer, whether it has an indexer of its own.
pub const LAYER_FLAGS_KEY: &str = "attention.indexer.types";

/// Transformers uses this whatever the configured epsilon.
const NORM_EPSILON: f32 = 1e-6;

/// The value of [`LAYER_FLAGS_KEY`] if the first `leading_count` layers have an indexer, and then the last of every
/// `interval`.
pub fn build_layer_flags(layer_count: usize, leading_count: usize, interval: usize) -> Vec<i64> {
    (1..=layer_count).map(|number| number.saturating_sub(leading_count).is_multiple_of(interval).into()).collect()
}

pub fn read_indexer(properties: &Properties, layer_count: usize, rotary_size: usize) -> Result<IndexerConfig> {
    properties.get_size("attention.q_lora_rank")?;
    let flags: Vec<i64> = properties.get_required(LAYER_FLAGS_KEY)?;
    require!(flags.len() >= layer_count, "{LAYER_FLAGS_KEY} has {} entries for {layer_count} layers", flags.len());
    require!(flags[0] != 0, "{LAYER_FLAGS_KEY} gives layer 0 no indexer, so it has no selection to share");
    let (head_count, key_size, selected_count) = read_index_shape(properties, rotary_size)?;
    Ok(IndexerConfig {
        head_count,
        key_size,
        norm_epsilon: NORM_EPSILON,
        selected_count,
        layers: (0..layer_count).filter(|&layer| flags[layer] != 0).collect(),
    })
}

/// The number of heads, the length of a key, and the number of selected keys.
pub fn read_index_shape(properties: &Properties, rotary_size: usize) -> Result<(usize, usize, usize)> {
    let head_count = properties.get_size("attention.indexer.head_count")?;
    require!(
        head_count <= MAX_INDEX_HEADS,
        "attention.indexer.head_count is {head_count}; the limit is {MAX_INDEX_HEADS}"
    );
    let key_size = properties.get_size("attention.indexer.key_length")?;
    require!(
        key_size >= rotary_size,
        "attention.indexer.key_length {key_size} is below rope.dimension_count {rotary_size}"
    );
    Ok((
        head_count,
        key_size,
        properties.get_size("attention.indexer.top_k")?.min(properties.get_size("context_length")?),
    ))
}
