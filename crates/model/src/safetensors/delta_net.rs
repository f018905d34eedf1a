//! Converts the settings and vectors of models with recurrent layers to the form that GGUF files have.

use super::hyperparameters::{copy_keys, require_supported};
use crate::Result;
use crate::architecture::Architecture;
use crate::assembly::{StoredTensor, StoredTensors};
use crate::bytes::Extent;
use crate::delta_net::{DECAY_BOUND_KEY, RECURRENT_FLAGS_KEY, set_equal_heads};
use crate::properties::Properties;
use layerpool_kernels::TensorType;
use serde_json::Value;

const CONFIG_KEYS: [(&str, &str); 6] = [
    ("full_attention_interval", "full_attention_interval"),
    ("linear_conv_kernel_dim", "ssm.conv_kernel"),
    ("linear_key_head_dim", "ssm.state_size"),
    ("linear_value_head_dim", "ssm.value_size"),
    ("linear_num_key_heads", "ssm.group_count"),
    ("linear_num_value_heads", "ssm.time_step_rank"),
];

/// Of Kimi delta attention: a key at the top level, the one in `linear_attn_config` that overrides it, and its property.
const KIMI_KEYS: [(&str, &str, &str); 4] = [
    ("linear_head_dim", "head_dim", "kda.head_dim"),
    ("linear_num_heads", "num_heads", "ssm.group_count"),
    ("linear_conv_kernel_dim", "short_conv_kernel_size", "ssm.conv_kernel"),
    ("linear_lower_bound", "gate_lower_bound", DECAY_BOUND_KEY),
];

pub fn translate_delta_net(config: &Value, architecture: &Architecture, properties: &mut Properties) -> Result<()> {
    if architecture.has_channel_decays {
        for (key, nested_key, property) in KIMI_KEYS {
            copy_keys(config, &[(key, property)], properties);
            copy_keys(&config["linear_attn_config"], &[(nested_key, property)], properties);
        }
        require_supported(&config["linear_attn_config"], "safe_gate", &[true.into()])?;
        set_equal_heads(properties, properties.get_size("ssm.group_count")?)?;
    } else {
        copy_keys(config, &CONFIG_KEYS, properties);
        let inner_size = properties.get_size("ssm.time_step_rank")? * properties.get_size("ssm.value_size")?;
        properties.set_value("ssm.inner_size", inner_size);
    }
    properties.set_value("ssm.has_tiled_heads", false);
    if let Some(kinds) = config["layer_types"].as_array() {
        let flags = kinds.iter().map(|kind| i64::from(kind == "linear_attention"));
        properties.set_value(RECURRENT_FLAGS_KEY, Vec::from_iter(flags));
    }
    Ok(())
}

/// `tensors` have their GGUF names.
pub fn convert_vectors(architecture: &Architecture, tensors: &mut StoredTensors) {
    for (name, tensor) in tensors {
        if name.ends_with(".ssm_a") {
            map_elements(tensor, |logarithm| -libm::expf(logarithm));
        } else if name.contains(".ssm_conv1d.") && tensor.shape.get(1) == Some(&1) {
            tensor.shape.remove(1);
        } else if name.contains(".ssm_conv1d_") && tensor.shape.len() == 2 {
            tensor.shape.insert(1, 1);
        } else if architecture.has_zero_centered_norms && name.ends_with("norm.weight") && !name.contains(".ssm_") {
            map_elements(tensor, |weight| weight + 1.0);
        }
    }
}

fn map_elements(tensor: &mut StoredTensor, map_element: fn(f32) -> f32) {
    let StoredTensor { tensor_type, shape, data: source } = tensor.clone();
    let length: usize = shape.iter().product();
    tensor.tensor_type = TensorType::F32;
    tensor.data = Extent::from_records(length * size_of::<f32>(), 1, move |_, output| {
        let (mut bytes, mut values) = (vec![0; source.get_length() as usize], vec![0.0; length]);
        source.read_at(0, &mut bytes)?;
        tensor_type.dequantize_row(&bytes, &mut values);
        for (bytes, value) in output.as_chunks_mut().0.iter_mut().zip(values) {
            *bytes = map_element(value).to_le_bytes();
        }
        Ok(())
    });
}
