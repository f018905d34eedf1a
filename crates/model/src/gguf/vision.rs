//! The vision tower of a GGUF model, which llama.cpp keeps in a separate `mmproj` file.

use super::read_file;
use crate::Result;
use crate::assembly::StoredModel;
use crate::file_set::FileOpener;
use crate::vision::{IDEFICS_PROJECTOR, QWEN_PROJECTOR, StoredTower};
use std::collections::BTreeSet;

/// Adds the tower, if the architecture can have one and `file_names` has a file with a supported projector.
pub fn add_tower(mut model: StoredModel, file_names: &BTreeSet<String>, opener: FileOpener) -> Result<StoredModel> {
    let is_candidate = |name: &str| {
        name.contains("mmproj") && name.ends_with(".gguf") && !name.split('/').any(|part| part.starts_with('.'))
    };
    let candidates =
        file_names.iter().filter(|name| model.architecture.is_multimodal && is_candidate(&name.to_lowercase()));
    // The published weights have 16 bits.
    if let Some(name) = candidates.min_by_key(|name| !name.to_lowercase().contains("f16")) {
        let (file_properties, tensors) = read_file(name, opener(name)?)?;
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
        model.tower = Some(StoredTower { projector, properties, tensors });
    }
    Ok(model)
}
