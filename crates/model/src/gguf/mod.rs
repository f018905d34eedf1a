//! The GGUF format, versions 2 and 3, in one file or split into several.

pub(crate) mod defaults;
mod reader;
mod tensors;
mod vision;
mod vocabulary;
mod writer;

pub use defaults::KIMI_K2_EXPERT_COUNT;
pub use reader::read_file;
pub use vision::add_tower;
pub use writer::build_file;

use crate::architecture::find_architecture;
use crate::assembly::{DEFAULT_TEMPLATE_NAME, StoredModel};
use crate::error::{invalid, require};
use crate::file_set::FileOpener;
use crate::properties::Properties;
use crate::{ModelError, Result, SamplingDefaults};
use layerpool_tokenizer::Vocabulary;
use std::collections::BTreeMap;

/// Jinja drops the line feed after a comment, and the template still starts on a line of its own.
pub const BOS_TEMPLATE_PREFIX: &str = "{{ bos_token }}{# #}\n";
const MAGIC: [u8; 4] = *b"GGUF";
const TEMPLATE_KEY: &str = "tokenizer.chat_template";
const DEFAULT_ALIGNMENT: usize = 32;

/// The type ids of metadata values that need more than a width.
mod value_type {
    pub const U32: u32 = 4;
    pub const I32: u32 = 5;
    pub const F32: u32 = 6;
    pub const BOOLEAN: u32 = 7;
    pub const STRING: u32 = 8;
    pub const ARRAY: u32 = 9;
    pub const F64: u32 = 12;
}

/// Reads the model in `file_name`, which may be any of its splits.
pub fn read_model(file_name: &str, opener: FileOpener) -> Result<StoredModel> {
    let first_name = get_split_name(file_name, 1).unwrap_or_else(|| file_name.to_owned());
    let (properties, mut tensors) = read_file(&first_name, opener(&first_name)?)?;
    let architecture = find_architecture(&properties.get_required::<String>("general.architecture")?)?;
    let split_count: usize = properties.get_optional("split.count")?.unwrap_or(1);
    for number in 2..=split_count {
        let name = get_split_name(file_name, number).ok_or_else(|| {
            invalid!("{file_name} is one of {split_count} splits, but is not named NAME-00001-of-{split_count:05}.gguf")
        })?;
        let file =
            opener(&name).map_err(|error| invalid!("split {number} of {split_count} cannot be opened: {error}"))?;
        let (split_properties, split_tensors) = read_file(&name, file)?;
        let found_number = split_properties.get_required::<usize>("split.no")? + 1;
        require!(found_number == number, "{name} contains split {found_number}; expected {number}");
        for (tensor_name, tensor) in split_tensors {
            require!(!tensors.contains_key(&tensor_name), "{name} repeats the tensor {tensor_name:?}");
            tensors.insert(tensor_name, tensor);
        }
    }
    // A missing tensor may be one that is optional, such as the output matrix.
    if let Some(expected_count) = properties.get_optional::<usize>("split.tensors.count")?.filter(|_| split_count > 1) {
        require!(
            tensors.len() == expected_count,
            "the {split_count} splits of {first_name} have {} tensors; expected split.tensors.count {expected_count}",
            tensors.len()
        );
    }
    let mut hyperparameters = properties.select_scope(architecture.name);
    if !architecture.has_experts && hyperparameters.get_factor("expert_count")?.is_some() {
        return Err(ModelError::refuse_feature("architecture", format!("{} with experts", architecture.name)));
    }
    tensors::separate_prediction_layers(&mut hyperparameters, &mut tensors)?;
    defaults::add_defaults(architecture, &tensors, &mut hyperparameters)?;
    tensors::remove_repeated_indexers(&hyperparameters, &mut tensors)?;
    let file_stem = || first_name.trim_end_matches(".gguf").to_owned();
    let vocabulary = vocabulary::read_vocabulary(&properties)?;
    Ok(StoredModel {
        former_defaults: Default::default(),
        name: properties.get_optional("general.name")?.unwrap_or_else(file_stem),
        architecture,
        hyperparameters,
        rope_layout: architecture.gguf_rope_layout,
        tensors: tensors::rename_tensors(architecture, tensors),
        chat_templates: read_templates(&properties, &vocabulary)?,
        vocabulary,
        sampling: SamplingDefaults::from_gguf(&properties),
        tower: None,
    })
}

fn read_templates(properties: &Properties, vocabulary: &Vocabulary) -> Result<BTreeMap<String, String>> {
    let mut templates = properties.select_scope(TEMPLATE_KEY);
    if let Some(template) = properties.get_optional::<String>(TEMPLATE_KEY)? {
        templates.set_value(DEFAULT_TEMPLATE_NAME, template);
    }
    templates.0.keys().map(|name| Ok((name.clone(), add_bos(templates.get_required(name)?, vocabulary)))).collect()
}

/// llama.cpp adds BOS to a chat prompt as to any other, so a GGUF file's template need not write it.
fn add_bos(template: String, vocabulary: &Vocabulary) -> String {
    let pieces = template.split_inclusive("#}");
    let code: String = pieces
        .map(|piece| piece.find("{#").filter(|_| piece.ends_with("#}")).map_or(piece, |start| &piece[..start]))
        .collect();
    match vocabulary.get_added_bos_text() {
        Some(bos_text) if !code.contains("bos_token") && !code.contains(bos_text) => {
            [BOS_TEMPLATE_PREFIX, &template].concat()
        }
        _ => template,
    }
}

/// For a name of the form `NAME-00002-of-00009.gguf`, the name of the split with the given 1-based number.
pub fn get_split_name(file_name: &str, number: usize) -> Option<String> {
    let (head, count) = file_name.strip_suffix(".gguf")?.rsplit_once("-of-")?;
    let (stem, own_number) = head.rsplit_once('-')?;
    let is_number = |text: &str| text.len() == 5 && text.bytes().all(|byte| byte.is_ascii_digit());
    (is_number(count) && is_number(own_number)).then(|| format!("{stem}-{number:05}-of-{count}.gguf"))
}
