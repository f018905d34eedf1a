//! Hugging Face model directories: `config.json`, `tokenizer.json` and weights in one or several safetensors files.

mod hyperparameters;
mod reader;
mod tensor_names;
mod vocabulary;

use crate::architecture::ARCHITECTURES;
use crate::assembly::{StoredModel, StoredTensors};
use crate::error::{invalid, require};
use crate::file_set::FileOpener;
use crate::{ModelError, Result};
use serde::de::DeserializeOwned;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

const WEIGHTS_NAME: &str = "model.safetensors";
const INDEX_NAME: &str = "model.safetensors.index.json";
const TEMPLATE_NAME: &str = "chat_template.jinja";
/// The largest real `tokenizer.json` has about 35 MB.
const MAX_JSON_BYTES: u64 = 128 << 20;

#[derive(serde::Deserialize)]
struct Index {
    /// The file of each tensor.
    weight_map: BTreeMap<String, String>,
}

pub fn contains_model(file_names: &BTreeSet<String>) -> bool {
    file_names.contains("config.json") && (file_names.contains(WEIGHTS_NAME) || file_names.contains(INDEX_NAME))
}

pub fn read_model(name: &str, file_names: &BTreeSet<String>, opener: FileOpener) -> Result<StoredModel> {
    let config: Value = read_json("config.json", opener)?;
    let model_type = config["model_type"].as_str().ok_or_else(|| invalid!("config.json has no model_type"))?;
    let architecture = ARCHITECTURES.iter().find(|architecture| architecture.model_types.contains(&model_type));
    let architecture = architecture.ok_or_else(|| ModelError::refuse_feature("architecture", model_type))?;
    let hyperparameters = hyperparameters::translate_config(&config, architecture)?;

    let mut read_optional = |name| if file_names.contains(name) { read_json(name, opener) } else { Ok(Value::Null) };
    let tokenizer_config = read_optional("tokenizer_config.json")?;
    let generation_config = read_optional("generation_config.json")?;
    let vocabulary = vocabulary::read_vocabulary(
        read_json("tokenizer.json", opener)?,
        &tokenizer_config,
        [&config, &generation_config],
    )?;
    let chat_template = if file_names.contains(TEMPLATE_NAME) {
        Some(read_text(TEMPLATE_NAME, opener)?.replace("\r\n", "\n"))
    } else {
        select_template(&tokenizer_config["chat_template"]).map(String::from)
    };

    let weight_files: BTreeSet<String> = if file_names.contains(WEIGHTS_NAME) {
        [WEIGHTS_NAME.to_owned()].into()
    } else {
        read_json::<Index>(INDEX_NAME, opener)?.weight_map.into_values().collect()
    };
    let mut tensors = StoredTensors::new();
    for file_name in weight_files {
        // This also keeps an index from naming a path outside the directory.
        require!(file_names.contains(&file_name), "{INDEX_NAME} lists {file_name:?}, which is missing");
        reader::read_tensors(&file_name, opener(&file_name)?, &mut tensors)?;
    }
    let is_tied = config["tie_word_embeddings"] == true;
    require!(
        is_tied || tensors.contains_key("lm_head.weight"),
        "tensor \"lm_head.weight\" is missing, and tie_word_embeddings is not true"
    );
    Ok(StoredModel {
        name: name.to_owned(),
        architecture,
        tensors: tensor_names::translate_tensors(tensors, hyperparameters.get_size("block_count")?)?,
        hyperparameters,
        rope_layout: architecture.safetensors_rope_layout,
        vocabulary,
        chat_template,
    })
}

/// `templates` is a string or a list of named templates.
fn select_template(templates: &Value) -> Option<&str> {
    let find_default = || templates.as_array()?.iter().find(|entry| entry["name"] == "default")?["template"].as_str();
    templates.as_str().or_else(find_default)
}

fn read_text(name: &str, opener: FileOpener) -> Result<String> {
    let text = String::from_utf8(opener(name)?.read_all(name, MAX_JSON_BYTES)?)
        .map_err(|error| invalid!("{name}: {error}"))?;
    Ok(text.strip_prefix('\u{feff}').map(String::from).unwrap_or(text))
}

fn read_json<T: DeserializeOwned>(name: &str, opener: FileOpener) -> Result<T> {
    serde_json::from_str(&read_text(name, opener)?).map_err(|error| invalid!("{name}: {error}"))
}
