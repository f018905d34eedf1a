//! The vision tower of a checkpoint, and the settings of its image processor.

use super::hyperparameters::require_supported;
use super::read_optional_json;
use crate::assembly::{StoredTensor, StoredTensors};
use crate::error::{invalid, require};
use crate::file_set::FileOpener;
use crate::properties::{Properties, Property};
use crate::vision::{IDEFICS_PROJECTOR, QWEN_PROJECTOR, StoredTower, TOWER_ROPE_BASE};
use crate::{ModelError, Result};
use serde_json::{Value, json};
use std::collections::BTreeSet;

const PROCESSOR_NAME: &str = "processor_config.json";
const IMAGE_PROCESSOR_NAME: &str = "preprocessor_config.json";
const TOWER_PREFIXES: [&str; 6] = [
    "model.vision_model.",
    "model.connector.",
    "model.visual.",
    "vision_tower.",
    "mm_projector.",
    "model.mm_projector.",
];

/// Applied in order to a name without its prefix.
const NAME_REPLACEMENTS: [(&str, &str); 25] = [
    ("embeddings.patch_embedding", "v.patch_embd"),
    ("embeddings.position_embedding", "v.position_embd"),
    ("encoder.layers", "v.blk"),
    ("post_layernorm", "v.post_ln"),
    ("modality_projection.proj", "mm.2"),
    ("self_attn.q_proj", "attn_q"),
    ("self_attn.k_proj", "attn_k"),
    ("self_attn.v_proj", "attn_v"),
    ("self_attn.out_proj", "attn_out"),
    ("mlp.fc1", "ffn_up"),
    ("mlp.fc2", "ffn_down"),
    ("layer_norm1", "ln1"),
    ("layer_norm2", "ln2"),
    ("patch_embed.proj", "v.patch_embd"),
    ("pos_embed", "v.position_embd"),
    ("blocks", "v.blk"),
    ("merger.norm", "v.post_ln"),
    ("merger.linear_fc1", "mm.0"),
    ("merger.linear_fc2", "mm.2"),
    ("attn.qkv", "attn_qkv"),
    ("attn.proj", "attn_out"),
    ("mlp.linear_fc1", "ffn_up"),
    ("mlp.linear_fc2", "ffn_down"),
    ("norm1", "ln1"),
    ("norm2", "ln2"),
];

/// The tower has no tensors yet. An Idefics checkpoint's `config` becomes that of its text model.
pub fn read_tower(
    config: &mut Value,
    file_names: &BTreeSet<String>,
    opener: FileOpener,
) -> Result<Option<StoredTower>> {
    let projector = match config["model_type"].as_str() {
        Some("idefics3" | "smolvlm") => IDEFICS_PROJECTOR,
        Some("qwen3_5" | "qwen3_5_moe") => QWEN_PROJECTOR,
        _ => return Ok(None),
    };
    let mut read_optional = |name| read_optional_json(name, file_names, opener);
    let processor = match read_optional(PROCESSOR_NAME)?.get("image_processor") {
        Some(processor) => processor.clone(),
        None => read_optional(IMAGE_PROCESSOR_NAME)?,
    };
    // Without a processor, Transformers cannot read images either.
    let properties = (!processor.is_null()).then(|| translate_settings(projector, config, &processor)).transpose()?;
    if projector == IDEFICS_PROJECTOR {
        require!(config["text_config"].is_object(), "config.json has no text_config");
        config["text_config"]["tie_word_embeddings"] = config["tie_word_embeddings"].take();
        *config = config["text_config"].take();
    }
    Ok(properties.map(|properties| StoredTower {
        projector: projector.into(),
        properties,
        tensors: StoredTensors::new(),
    }))
}

/// Moves the tower's tensors to `tower`, and returns the others.
pub fn separate_tensors(tensors: StoredTensors, tower: &mut Option<StoredTower>) -> StoredTensors {
    let mut text_tensors = StoredTensors::new();
    for (name, tensor) in tensors {
        match (TOWER_PREFIXES.iter().find_map(|prefix| name.strip_prefix(prefix)), &mut *tower) {
            (Some(name), Some(tower)) => {
                let name = NAME_REPLACEMENTS.iter().fold(name.to_owned(), |name, (old, new)| name.replace(old, new));
                tower.tensors.extend(split_frames(name, tensor));
            }
            (Some(_), None) => {}
            (None, _) => _ = text_tensors.insert(name.replace("model.text_model.", "model."), tensor),
        }
    }
    tower.take_if(|tower| tower.tensors.is_empty());
    text_tensors
}

/// A convolution over two frames becomes one tensor for each.
fn split_frames(name: String, tensor: StoredTensor) -> Vec<(String, StoredTensor)> {
    let [width, height, 2, channel_count, row_count] = tensor.shape[..] else { return vec![(name, tensor)] };
    let frame_bytes = tensor.data.get_length() as usize / (2 * channel_count * row_count);
    let select_frame = |frame_index: usize| {
        let data = tensor.data.clone().convert_elements(2 * frame_bytes, frame_bytes, move |_, input, output| {
            let frames = input.chunks(frame_bytes).skip(frame_index).step_by(2);
            output.chunks_mut(frame_bytes).zip(frames).for_each(|(output, frame)| output.copy_from_slice(frame));
            Ok(())
        });
        StoredTensor { tensor_type: tensor.tensor_type, shape: vec![width, height, channel_count, row_count], data }
    };
    vec![(format!("{name}.1"), select_frame(1)), (name, select_frame(0))]
}

/// The defaults are those of Transformers.
fn translate_settings(projector: &str, config: &Value, processor: &Value) -> Result<Properties> {
    let vision = &config["vision_config"];
    for key in ["do_resize", "do_rescale", "do_normalize"] {
        if processor[key] == false {
            return Err(ModelError::refuse_feature("image processor setting", format!("{key}: false")));
        }
    }
    if processor["rescale_factor"].as_f64().is_some_and(|factor| factor as f32 != 1.0 / 255.0) {
        return Err(ModelError::refuse_feature("rescale_factor", processor["rescale_factor"].to_string()));
    }
    let mut properties = convert_settings([
        ("embedding_length", &vision["hidden_size"], json!(1152)),
        ("activation", &vision["hidden_act"], json!("gelu_pytorch_tanh")),
        ("attention.layer_norm_epsilon", &vision["layer_norm_eps"], json!(1e-6)),
    ])?;
    for key in ["image_mean", "image_std"] {
        let values = serde_json::from_value::<Vec<f64>>(processor[key].clone());
        properties.set_value(key, values.map_err(|error| invalid!("the image processor's {key}: {error}"))?);
    }
    if projector == IDEFICS_PROJECTOR {
        let size_key = if processor["do_image_splitting"] == false { "max_image_size" } else { "size" };
        properties.0.extend(
            convert_settings([
                ("block_count", &vision["num_hidden_layers"], json!(12)),
                ("attention.head_count", &vision["num_attention_heads"], json!(16)),
                ("feed_forward_length", &vision["intermediate_size"], json!(3072)),
                ("patch_size", &vision["patch_size"], json!(32)),
                ("spatial_merge_size", &config["scale_factor"], json!(2)),
                ("image_size", &processor["max_image_size"]["longest_edge"], json!(364)),
                ("preproc_image_size", &processor[size_key]["longest_edge"], json!(1456)),
                ("resample", &processor["resample"], json!(1)),
            ])?
            .0,
        );
    } else {
        for settings in [vision, &vision["rope_parameters"]] {
            require_supported(settings, "rope_theta", &[json!(TOWER_ROPE_BASE), json!(TOWER_ROPE_BASE as u32)])?;
        }
        let text_config = &config["text_config"];
        let rope = text_config.get("rope_parameters").unwrap_or(&text_config["rope_scaling"]);
        let get_area =
            |key, size_key| processor.get(key).filter(|area| !area.is_null()).unwrap_or(&processor["size"][size_key]);
        properties.0.extend(
            convert_settings([
                ("block_count", &vision["depth"], json!(27)),
                ("attention.head_count", &vision["num_heads"], json!(16)),
                ("feed_forward_length", &vision["intermediate_size"], json!(4304)),
                ("patch_size", &vision["patch_size"], json!(16)),
                ("spatial_merge_size", &vision["spatial_merge_size"], json!(2)),
                ("position_count", &vision["num_position_embeddings"], json!(2304)),
                ("image_min_pixels", get_area("min_pixels", "shortest_edge"), json!(56 * 56)),
                ("image_max_pixels", get_area("max_pixels", "longest_edge"), json!(28 * 28 * 1280)),
                ("resample", &processor["resample"], json!(3)),
                ("rope_sections", &rope["mrope_section"], json!([11, 11, 10])),
            ])?
            .0,
        );
        properties.set_value(
            "image_size",
            properties.get_size("position_count")?.isqrt() * properties.get_size("patch_size")?,
        );
    }
    Ok(properties)
}

/// Each setting has its key, its value, and the default that replaces null.
pub fn convert_settings<const COUNT: usize>(settings: [(&str, &Value, Value); COUNT]) -> Result<Properties> {
    let convert_setting = |(key, value, default): (&str, &Value, Value)| {
        let property = match if value.is_null() { &default } else { value } {
            Value::String(text) => Some(Property::Text(text.clone())),
            Value::Array(values) => values.iter().map(Value::as_i64).collect::<Option<_>>().map(Property::Integers),
            value => value.as_i64().map(Property::Integer).or(value.as_f64().map(Property::Float)),
        };
        Ok((key.to_owned(), property.ok_or_else(|| invalid!("{key} cannot be {value}"))?))
    };
    settings.into_iter().map(convert_setting).collect::<Result<_>>().map(Properties)
}
