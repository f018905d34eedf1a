//! The vision tower of a GGUF model, which llama.cpp keeps in a separate `mmproj` file.

use super::read_file;
use crate::Result;
use crate::assembly::{StoredModel, StoredTensors};
use crate::file_set::FileOpener;
use crate::properties::Properties;
use crate::vision::{IDEFICS_BOUNDARY, IDEFICS_PROJECTOR, QWEN_PROJECTOR, StoredTower};
use std::collections::BTreeSet;

/// The longest edge of an image, in tiles, for a file that omits it. Every published Idefics processor has this ratio.
const DEFAULT_EDGE_TILE_COUNT: usize = 4;

/// Adds the tower, if the model can have one and `file_names` has a file with a supported projector.
pub fn add_tower(mut model: StoredModel, file_names: &BTreeSet<String>, opener: FileOpener) -> Result<StoredModel> {
    let is_candidate = |name: &str| {
        name.contains("mmproj") && name.ends_with(".gguf") && !name.split('/').any(|part| part.starts_with('.'))
    };
    let candidates = file_names.iter().filter(|name| is_candidate(&name.to_lowercase()));
    // The text model of SmolVLM is a `llama`, and only its vocabulary tells that it reads images.
    let is_idefics = || model.vocabulary.contains_token(IDEFICS_BOUNDARY);
    // The published weights have 16 bits.
    if let Some(name) = candidates.min_by_key(|name| !name.to_lowercase().contains("f16"))
        && (model.architecture.is_multimodal || is_idefics())
    {
        let (file_properties, mut tensors) = read_file(name, opener(name)?)?;
        let projector: String = file_properties.get_optional("clip.projector_type")?.unwrap_or_default();
        if ![IDEFICS_PROJECTOR, QWEN_PROJECTOR].contains(&projector.as_str()) {
            tracing::warn!(
                "the vision projector {projector:?} of {name} is not supported, so the model reads no images"
            );
            return Ok(model);
        }
        let mut properties = file_properties.select_scope("clip.vision");
        let sections = model.hyperparameters.0.get("rope.dimension_sections");
        properties.0.extend(sections.map(|sections| ("rope_sections".into(), sections.clone())));
        if projector == IDEFICS_PROJECTOR {
            tensors = translate_idefics_tower(&mut properties, tensors)?;
        }
        model.tower = Some(StoredTower { projector, properties, tensors });
    }
    Ok(model)
}

fn translate_idefics_tower(properties: &mut Properties, tensors: StoredTensors) -> Result<StoredTensors> {
    properties.set_default("spatial_merge_size", properties.get_size("projector.scale_factor")?);
    properties.set_default("preproc_image_size", DEFAULT_EDGE_TILE_COUNT * properties.get_size("image_size")?);
    // Lanczos, as in Transformers.
    properties.set_default("resample", 1_usize);
    // llama.cpp's converter once gave each matrix of the feed-forward network the name of the other.
    let hidden_size = properties.get_size("embedding_length")?;
    let is_swapped = tensors.get("v.blk.0.ffn_up.weight").is_some_and(|matrix| matrix.shape[0] != hidden_size);
    let translate_name = |name: String| match name.as_str() {
        "mm.model.fc.weight" => "mm.2.weight".to_owned(),
        _ if is_swapped && name.contains("ffn_up") => name.replace("ffn_up", "ffn_down"),
        _ if is_swapped => name.replace("ffn_down", "ffn_up"),
        _ => name,
    };
    Ok(tensors.into_iter().map(|(name, tensor)| (translate_name(name), tensor)).collect())
}
