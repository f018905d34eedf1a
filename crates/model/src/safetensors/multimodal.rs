//! The text model of a checkpoint that also has a vision tower.

use crate::Result;
use crate::assembly::StoredTensors;
use crate::error::require;
use serde_json::Value;

const TEXT_PREFIX: &str = "model.language_model.";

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
        let text_name = name.strip_prefix(TEXT_PREFIX).map_or(name.clone(), |rest| format!("model.{rest}"));
        require!(selected.insert(text_name, tensor).is_none(), "tensor {name:?} is stored under two names");
    }
    Ok(selected)
}
