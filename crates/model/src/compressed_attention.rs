//! The hyperparameters of compressed attention.

use crate::error::require;
use crate::indexer::read_index_shape;
use crate::properties::Properties;
use crate::rope::compute_rope;
use crate::{CompressedAttentionConfig, INDEXED_POOL_SIZE, MAX_POOL_SIZE, ModelConfig, ModelError, Result};
use layerpool_kernels::{GROUP_ROWS, MAX_POOLED_INDEX_WIDTH};

pub const POOL_SIZES_KEY: &str = "attention.compress_ratios";

/// Also removes the scaling from `config.rope`, since it applies only to the layers with a compressor.
pub fn add_compressed_attention(properties: &Properties, config: &mut ModelConfig) -> Result<()> {
    let &mut ModelConfig { layer_count, head_count, kv_head_count, key_size, value_size, .. } = config;
    require!(
        kv_head_count == 1 && key_size == value_size,
        "{kv_head_count} KV heads have keys of {key_size} and values of {value_size}; expected one, with equal lengths"
    );
    let mut pool_sizes: Vec<i64> = properties.get_required(POOL_SIZES_KEY)?;
    require!(
        pool_sizes.len() >= layer_count,
        "{POOL_SIZES_KEY} has {} entries for {layer_count} layers",
        pool_sizes.len()
    );
    pool_sizes.truncate(layer_count);
    if let Some(size) =
        pool_sizes.iter().find(|&&size| ![0, INDEXED_POOL_SIZE, MAX_POOL_SIZE].contains(&(size as usize)))
    {
        return Err(ModelError::refuse_feature("compression ratio", size.to_string()));
    }
    let output_group_count = properties.get_size("attention.output_group_count")?;
    let output_rank = properties.get_size("attention.output_lora_rank")?;
    require!(
        (head_count * key_size).is_multiple_of(output_group_count) && output_rank.is_multiple_of(GROUP_ROWS),
        "attention.output_group_count {output_group_count} does not divide the heads, or attention.output_lora_rank \
         {output_rank} is not a multiple of {GROUP_ROWS}"
    );

    let (mut rope_properties, rotary_size) = (properties.clone(), 2 * config.rope.frequencies.len());
    let (layout, base) = (config.rope.layout, properties.get_required("attention.compress_rope_freq_base")?);
    rope_properties.0.remove("rope.freq_base");
    rope_properties.set_default("rope.scaling.yarn_magnitude", 1.0);
    let (rope, _) = compute_rope(&rope_properties, layout, base, rotary_size, None)?;
    let plain_base = properties.get_required("rope.freq_base")?;
    (config.rope, _) = compute_rope(&Properties::default(), layout, plain_base, rotary_size, None)?;

    let (index_head_count, index_key_size, selected_count) = read_index_shape(properties, rotary_size)?;
    require!(
        index_key_size <= MAX_POOLED_INDEX_WIDTH,
        "attention.indexer.key_length is {index_key_size}; the limit is {MAX_POOLED_INDEX_WIDTH}"
    );
    let window_positions = properties.get_size("attention.sliding_window")?;
    require!(window_positions > 1, "attention.sliding_window is 1");
    config.compressed_attention = Some(CompressedAttentionConfig {
        query_rank: properties.get_size("attention.q_lora_rank")?,
        output_group_count,
        output_rank,
        window_positions,
        pool_sizes: pool_sizes.into_iter().map(|size| size as usize).collect(),
        rope,
        index_head_count,
        index_key_size,
        selected_count,
    });
    Ok(())
}

impl CompressedAttentionConfig {
    /// The prediction layer has only the window.
    pub fn get_pool_size(&self, layer: usize) -> usize {
        self.pool_sizes.get(layer).copied().unwrap_or(0)
    }
}
