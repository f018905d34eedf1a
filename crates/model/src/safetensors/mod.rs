//! Hugging Face model directories: `config.json`, a vocabulary and weights in one or several safetensors files.

pub(crate) mod deepseek_v4;
pub(crate) mod deepseek_v4_wording;
mod delta_net;
pub(crate) mod encodings;
mod hyperparameters;
pub(crate) mod kimi;
mod multimodal;
mod packed_experts;
mod reader;
mod small_weights;
mod special_tokens;
mod tensor_names;
mod text_encoder;
mod vision;
pub(crate) mod vocabulary;

pub use deepseek_v4_wording::ENCODER_NAME;
pub use kimi::TIKTOKEN_NAME;
pub use text_encoder::{POOLING_NAME, read_text_encoder};

use crate::architecture::ARCHITECTURES;
use crate::assembly::{DEFAULT_TEMPLATE_NAME, StoredModel};
use crate::error::{invalid, require};
use crate::file_set::FileOpener;
use crate::{ModelError, Result, SamplingDefaults};
use reader::RawTensors;
use serde::de::DeserializeOwned;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader};

const WEIGHTS_NAME: &str = "model.safetensors";
const TOKENIZER_NAME: &str = "tokenizer.json";
const INDEX_NAME: &str = "model.safetensors.index.json";
pub const TEMPLATE_DIRECTORY: &str = "additional_chat_templates/";
pub const TOKEN_MAP_NAME: &str = "special_tokens_map.json";
const PROCESSOR_TEMPLATE_NAME: &str = "chat_template.json";
const TEMPLATE_NAME: &str = "chat_template.jinja";
/// The largest real `tokenizer.json` has about 35 MB.
const MAX_JSON_BYTES: u64 = 128 << 20;
const JSON_BUFFER_BYTES: usize = 1 << 20;
const BYTE_ORDER_MARK: &str = "\u{feff}";

#[derive(serde::Deserialize)]
struct Index {
    /// The file of each tensor.
    weight_map: BTreeMap<String, String>,
}

pub fn contains_model(file_names: &BTreeSet<String>) -> bool {
    file_names.contains("config.json") && (file_names.contains(WEIGHTS_NAME) || file_names.contains(INDEX_NAME))
}

pub fn read_model(name: &str, file_names: &BTreeSet<String>, opener: FileOpener) -> Result<StoredModel> {
    let mut config: Value = read_json("config.json", opener)?;
    let mut tower = vision::read_tower(&mut config, file_names, opener)?;
    kimi::select_text_model(&mut config)?;
    let model_type = config["model_type"].as_str().ok_or_else(|| invalid!("config.json has no model_type"))?.to_owned();
    let architecture = ARCHITECTURES.iter().find(|architecture| architecture.model_types.contains(&&*model_type));
    let architecture = architecture.ok_or_else(|| ModelError::refuse_feature("architecture", &model_type))?;
    if architecture.is_multimodal {
        multimodal::flatten_config(&mut config);
    }
    if architecture.has_compressed_attention {
        deepseek_v4::normalize_config(&mut config)?;
    }
    let former_defaults = crate::FormerDefaults::from_config(&config);
    hyperparameters::add_defaults(&mut config, &model_type);
    let hyperparameters = hyperparameters::translate_config(&config, architecture)?;

    let mut read_optional = |name| read_optional_json(name, file_names, opener);
    let tokenizer_config = read_optional("tokenizer_config.json")?;
    let token_map = match special_tokens::needs_token_map(&tokenizer_config) {
        true => read_optional(TOKEN_MAP_NAME)?,
        false => Value::Null,
    };
    let tokenizer_config = special_tokens::complete_config(&tokenizer_config, &token_map);
    let generation_config = read_optional("generation_config.json")?;
    let stop_ids = generation_config.get("eos_token_id").filter(|ids| !ids.is_null());
    let stop_ids = stop_ids.unwrap_or(&config["eos_token_id"]);
    let mut vocabulary = if model_type == kimi::MODEL_TYPE && !file_names.contains(TOKENIZER_NAME) {
        kimi::read_vocabulary(&read_text(TIKTOKEN_NAME, opener)?, &tokenizer_config, stop_ids)?
    } else {
        let row_count = config["vocab_size"].as_u64().map_or(usize::MAX, |size| size as usize);
        let file = read_json(TOKENIZER_NAME, opener)?;
        vocabulary::read_vocabulary(file, &model_type, &tokenizer_config, row_count, stop_ids)?
    };
    vocabulary.options.continues_at_separators = vocabulary.has_undeclared_separator();
    // A processor's template, which has the images, replaces the tokenizer's.
    let has_processor_template = tower.is_some() && file_names.contains(PROCESSOR_TEMPLATE_NAME);
    let processor_config = has_processor_template.then(|| read_json(PROCESSOR_TEMPLATE_NAME, opener)).transpose()?;
    let template_config: &Value = processor_config.as_ref().unwrap_or(&tokenizer_config);
    let mut chat_templates = read_templates(&template_config["chat_template"], file_names, opener)?;
    chat_templates.values_mut().for_each(|source| special_tokens::define_token_variables(source, &tokenizer_config));

    let mut tensors =
        vision::separate_tensors(encodings::convert_tensors(read_weights(file_names, opener)?)?, &mut tower);
    if architecture.is_multimodal {
        tensors = multimodal::select_text_tensors(tensors)?;
    }
    let layer_count = hyperparameters.get_size("block_count")?;
    if architecture.has_compressed_attention {
        tensors = deepseek_v4::normalize_names(tensors, layer_count)?;
        if !chat_templates.contains_key(DEFAULT_TEMPLATE_NAME) {
            chat_templates.insert(DEFAULT_TEMPLATE_NAME.into(), read_encoder_template(file_names, opener)?);
        }
    }
    hyperparameters::check_optional_tensors(&config, &tensors)?;
    let is_tied = config["tie_word_embeddings"] == true;
    require!(
        is_tied || tensors.contains_key("lm_head.weight"),
        "tensor \"lm_head.weight\" is missing, and tie_word_embeddings is not true"
    );
    let experts =
        architecture.has_clamped_experts.then(|| packed_experts::take_packed_experts(&mut tensors, layer_count));
    let experts = experts.transpose()?.unwrap_or_default();
    let mut tensors = tensor_names::translate_tensors(tensors, layer_count)?.into_iter().chain(experts).collect();
    delta_net::convert_vectors(architecture, &mut tensors);
    Ok(StoredModel {
        name: name.to_owned(),
        architecture,
        tensors,
        hyperparameters,
        rope_layout: architecture.safetensors_rope_layout,
        vocabulary,
        chat_templates,
        sampling: SamplingDefaults::from_generation_config(&generation_config),
        tower,
        former_defaults,
    })
}

/// If several files have a tensor, the index selects one.
pub(crate) fn read_weights(file_names: &BTreeSet<String>, opener: FileOpener) -> Result<RawTensors> {
    if file_names.contains(WEIGHTS_NAME) {
        return reader::read_tensors(WEIGHTS_NAME, opener(WEIGHTS_NAME)?);
    }
    let Index { weight_map } = read_json(INDEX_NAME, opener)?;
    let (mut tensors, mut superseded_names) = (RawTensors::new(), Vec::new());
    for file_name in BTreeSet::from_iter(weight_map.values()) {
        // This also keeps an index from naming a path outside the directory.
        require!(file_names.contains(file_name), "{INDEX_NAME} lists {file_name:?}, which is missing");
        for (name, tensor) in reader::read_tensors(file_name, opener(file_name)?)? {
            if weight_map.get(&name).is_some_and(|assigned_name| assigned_name != file_name) {
                superseded_names.push(name);
            } else {
                require!(tensors.insert(name.clone(), tensor).is_none(), "{file_name} repeats the tensor {name:?}");
            }
        }
    }
    for name in &superseded_names {
        require!(tensors.contains_key(name), "{INDEX_NAME} assigns {name:?} to {}, which lacks it", weight_map[name]);
    }
    Ok(tensors)
}

/// `configured` is a string or a list of named templates. Template files replace it.
fn read_templates(
    configured: &Value,
    file_names: &BTreeSet<String>,
    opener: FileOpener,
) -> Result<BTreeMap<String, String>> {
    let mut templates = BTreeMap::new();
    for file_name in file_names {
        let name = file_name.strip_prefix(TEMPLATE_DIRECTORY).and_then(|name| name.strip_suffix(".jinja"));
        if let Some(name) = name.or((file_name == TEMPLATE_NAME).then_some(DEFAULT_TEMPLATE_NAME)) {
            templates.insert(name.to_owned(), read_text(file_name, opener)?.replace("\r\n", "\n"));
        }
    }
    if templates.is_empty() {
        let read_entry = |entry: &Value| Some((entry["name"].as_str()?.into(), entry["template"].as_str()?.into()));
        templates.extend(configured.as_array().into_iter().flatten().filter_map(read_entry));
        templates.extend(configured.as_str().map(|template| (DEFAULT_TEMPLATE_NAME.into(), template.into())));
    }
    Ok(templates)
}

/// The template of a DeepSeek V4 checkpoint that has none.
pub(crate) fn read_encoder_template(file_names: &BTreeSet<String>, opener: FileOpener) -> Result<String> {
    let source = file_names.contains(ENCODER_NAME).then(|| read_text(ENCODER_NAME, opener)).transpose()?;
    Ok(source.as_deref().and_then(deepseek_v4_wording::build_template).unwrap_or_else(|| {
        tracing::warn!(
            "no {ENCODER_NAME} has the model's instructions for tools and effort, so prompts have other words"
        );
        deepseek_v4::CHAT_TEMPLATE.into()
    }))
}

fn read_text(name: &str, opener: FileOpener) -> Result<String> {
    let text = String::from_utf8(opener(name)?.read_all(name, MAX_JSON_BYTES)?)
        .map_err(|error| invalid!("{name}: {error}"))?;
    Ok(text.strip_prefix(BYTE_ORDER_MARK).map(String::from).unwrap_or(text))
}

/// Null if `file_names` lacks `name`.
fn read_optional_json(name: &str, file_names: &BTreeSet<String>, opener: FileOpener) -> Result<Value> {
    if file_names.contains(name) { read_json(name, opener) } else { Ok(Value::Null) }
}

/// Parses while it reads, since the text of a `tokenizer.json` alone can exceed the fixed overhead.
fn read_json<T: DeserializeOwned>(name: &str, opener: FileOpener) -> Result<T> {
    let file = opener(name)?;
    require!(
        file.get_length() <= MAX_JSON_BYTES,
        "{name} has {} bytes; the limit is {MAX_JSON_BYTES}",
        file.get_length()
    );
    let mut reader = BufReader::with_capacity(JSON_BUFFER_BYTES, file);
    if reader.fill_buf().map_err(ModelError::attach_path(name))?.starts_with(BYTE_ORDER_MARK.as_bytes()) {
        reader.consume(BYTE_ORDER_MARK.len());
    }
    serde_json::from_reader(reader).map_err(|error| match error.is_io() {
        true => ModelError::attach_path(name)(error.into()),
        false => invalid!("{name}: {error}"),
    })
}
