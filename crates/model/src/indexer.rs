//! The hyperparameters of sparse attention.

use crate::architecture::Architecture;
use crate::error::require;
use crate::properties::Properties;
use crate::{IndexerConfig, ModelConfig, ModelError, Result};
use layerpool_kernels::{MAX_INDEX_HEADS, PAGE_POSITIONS};

/// For each layer, whether it has an indexer of its own.
pub const LAYER_FLAGS_KEY: &str = "attention.indexer.types";
pub const POOL_SIZE_KEY: &str = "attention.indexer.kpool";
/// Whether a row attends to its unfinished pool.
pub const TAIL_KEY: &str = "attention.indexer.kpool_select_tail";

/// Transformers uses this whatever the configured epsilon.
const NORM_EPSILON: f32 = 1e-6;

/// The value of [`LAYER_FLAGS_KEY`] if the first `leading_count` layers have an indexer, and then the last of every
/// `interval`.
pub fn build_layer_flags(layer_count: usize, leading_count: usize, interval: usize) -> Vec<i64> {
    (1..=layer_count).map(|number| number.saturating_sub(leading_count).is_multiple_of(interval).into()).collect()
}

pub fn read_indexer(
    architecture: &Architecture,
    properties: &Properties,
    config: &ModelConfig,
) -> Result<IndexerConfig> {
    properties.get_size("attention.q_lora_rank")?;
    let (flags, layer_count) = (properties.get_required::<Vec<i64>>(LAYER_FLAGS_KEY)?, config.layer_count);
    require!(flags.len() >= layer_count, "{LAYER_FLAGS_KEY} has {} entries for {layer_count} layers", flags.len());
    let has_attention = |&layer: &usize| config.get_delta_net(layer).is_none();
    let (layers, sharing_layers): (Vec<_>, _) =
        (0..layer_count).filter(has_attention).partition(|&layer| flags[layer] != 0);
    for layer in sharing_layers {
        require!(
            layer > 0 && has_attention(&(layer - 1)),
            "{LAYER_FLAGS_KEY} gives layer {layer} no indexer, so it has no selection to share"
        );
    }
    let (head_count, key_size, mut selected_count) = read_index_shape(properties, 2 * config.rope.frequencies.len())?;
    let pool_size = architecture.has_index_pools.then(|| read_pool_size(properties)).transpose()?;
    if let Some(pool_size) = pool_size {
        selected_count = selected_count / pool_size * pool_size + pool_size - 1;
    }
    Ok(IndexerConfig { head_count, key_size, norm_epsilon: NORM_EPSILON, selected_count, pool_size, layers })
}

fn read_pool_size(properties: &Properties) -> Result<usize> {
    let (pool_size, top_k) = (properties.get_size(POOL_SIZE_KEY)?, properties.get_size("attention.indexer.top_k")?);
    let max_size = PAGE_POSITIONS.min(properties.get_size("context_length")?);
    require!(
        pool_size.is_power_of_two() && (2..=max_size).contains(&pool_size) && top_k.is_multiple_of(pool_size),
        "{POOL_SIZE_KEY} is {pool_size}; expected a power of two from 2 to {max_size} that divides top_k {top_k}"
    );
    if properties.get_optional(TAIL_KEY)? == Some(false) {
        return Err(ModelError::refuse_feature("hyperparameter", format!("{TAIL_KEY} = false")));
    }
    Ok(pool_size)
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
