//! The text model of a checkpoint that also has a vision tower.

use crate::Result;
use crate::assembly::StoredTensors;
use crate::error::require;
use serde_json::Value;

/// Each with its replacement. Transformers saves the layers of Kimi K2.5 as blocks.
const TEXT_PREFIXES: [(&str, &str); 3] =
    [("language_model.model.blocks.", "model.layers."), ("model.language_model.", "model."), ("language_model.", "")];

/// Moves the settings of `text_config` to the top level, whose model type and tying of the output head stay.
pub fn flatten_config(config: &mut Value) {
    let Some(config) = config.as_object_mut() else { return };
    let Some(Value::Object(text_config)) = config.remove("text_config") else { return };
    for (key, value) in text_config {
        if !(matches!(key.as_str(), "model_type" | "tie_word_embeddings") && config.contains_key(&key)) {
            config.insert(key, value);
        }
    }
}

/// The text model's tensors, under the names that they have in a checkpoint of that model alone.
pub fn select_text_tensors(tensors: StoredTensors) -> Result<StoredTensors> {
    let mut selected = StoredTensors::new();
    for (name, tensor) in tensors {
        let text_name = TEXT_PREFIXES.iter().find_map(|&(old, new)| Some([new, name.strip_prefix(old)?].concat()));
        let text_name = text_name.unwrap_or_else(|| name.clone());
        require!(selected.insert(text_name, tensor).is_none(), "tensor {name:?} is stored under two names");
    }
    Ok(selected)
}
