//! The hyperparameters of recurrent layers.

use crate::architecture::Architecture;
use crate::error::require;
use crate::properties::{Properties, Property};
use crate::{DeltaNetConfig, ModelError, Result};
use layerpool_kernels::{CONVOLUTION_LENGTH, DELTA_TILE_COLUMNS, MAX_DELTA_HEAD_SIZE};

/// For each layer, whether it is recurrent.
pub const RECURRENT_FLAGS_KEY: &str = "attention.recurrent_layers";
pub const DECAY_BOUND_KEY: &str = "kda.gate_lower_bound";

/// Describes Kimi delta attention by the keys of other delta nets.
pub fn set_equal_heads(properties: &mut Properties, head_count: usize) -> Result<()> {
    let head_size = properties.get_size("kda.head_dim")?;
    properties.set_value("ssm.group_count", head_count);
    properties.set_value("ssm.time_step_rank", head_count);
    properties.set_value("ssm.state_size", head_size);
    properties.set_value("ssm.inner_size", head_count * head_size);
    Ok(())
}

fn read_decay_bound(properties: &Properties) -> Result<f32> {
    let bound = match properties.0.get(DECAY_BOUND_KEY) {
        Some(&Property::Float(bound)) => bound as f32,
        Some(&Property::Integer(bound)) => bound as f32,
        _ => return Err(ModelError::refuse_feature("hyperparameter", format!("{DECAY_BOUND_KEY} without a number"))),
    };
    require!(bound.is_finite() && bound < 0.0, "{DECAY_BOUND_KEY} is {bound}; expected a finite negative number");
    Ok(bound)
}

pub fn read_delta_net(
    architecture: &Architecture,
    properties: &Properties,
    layer_count: usize,
) -> Result<DeltaNetConfig> {
    let interval = properties.get_optional("full_attention_interval")?.unwrap_or(4);
    let flags: Vec<i64> = properties
        .get_optional(RECURRENT_FLAGS_KEY)?
        .unwrap_or_else(|| (1..=layer_count).map(|number| (!number.is_multiple_of(interval)).into()).collect());
    require!(flags.len() >= layer_count, "{RECURRENT_FLAGS_KEY} has {} entries for {layer_count} layers", flags.len());
    let convolution_length = properties.get_size("ssm.conv_kernel")?;
    if convolution_length != CONVOLUTION_LENGTH {
        return Err(ModelError::refuse_feature("hyperparameter", format!("ssm.conv_kernel = {convolution_length}")));
    }
    let key_head_count = properties.get_size("ssm.group_count")?;
    let value_head_count = properties.get_size("ssm.time_step_rank")?;
    let inner_size = properties.get_size("ssm.inner_size")?;
    require!(
        value_head_count.is_multiple_of(key_head_count) && inner_size.is_multiple_of(value_head_count),
        "ssm.time_step_rank is {value_head_count}; expected a multiple of ssm.group_count {key_head_count} that divides ssm.inner_size {inner_size}"
    );
    let (key_size, value_size) = (properties.get_size("ssm.state_size")?, inner_size / value_head_count);
    for size in [key_size, value_size] {
        require!(
            size.is_multiple_of(DELTA_TILE_COLUMNS) && size <= MAX_DELTA_HEAD_SIZE,
            "a recurrent head has the size {size}; expected a multiple of {DELTA_TILE_COLUMNS} up to {MAX_DELTA_HEAD_SIZE}"
        );
    }
    Ok(DeltaNetConfig {
        key_head_count,
        value_head_count,
        key_size,
        value_size,
        // GGUF files do not have this key.
        has_tiled_heads: properties.get_optional("ssm.has_tiled_heads")?.unwrap_or(true),
        log_decay_bound: architecture.has_channel_decays.then(|| read_decay_bound(properties)).transpose()?,
        layers: (0..layer_count).filter(|&layer| flags[layer] != 0).collect(),
    })
}
