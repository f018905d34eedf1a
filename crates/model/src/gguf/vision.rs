//! The vision tower of a GGUF model, which llama.cpp keeps in a separate `mmproj` file.

use super::read_file;
use crate::Result;
use crate::assembly::{StoredModel, StoredTensors};
use crate::file_set::{FileOpener, FileSet, is_gguf_model, is_projector};
use crate::properties::Properties;
use crate::vision::{IDEFICS_BOUNDARY, IDEFICS_PROJECTOR, QWEN_PROJECTOR, StoredTower};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// The longest edge of an image, in tiles, for a file that omits it. Every published Idefics processor has this ratio.
const DEFAULT_EDGE_TILE_COUNT: usize = 4;
/// Parts of a file's name that do not identify its model.
const GENERIC_WORDS: [&str; 9] = ["mmproj", "model", "gguf", "vision", "projector", "of", "ud", "i1", "imatrix"];
/// As in `00001-of-00002`.
const SPLIT_DIGIT_COUNT: usize = 5;

/// The words of the path `file_name`, without its precision and its split.
fn list_name_words(file_name: &str) -> BTreeSet<String> {
    let is_type = |word: &str, prefixes: &[&str]| {
        prefixes.iter().any(|prefix| word.strip_prefix(prefix).is_some_and(|digits| digits.parse::<u8>().is_ok()))
    };
    let is_split = |word: &str| word.len() == SPLIT_DIGIT_COUNT && word.parse::<u32>().is_ok();
    let name = file_name.to_lowercase();
    let parts = name.split(|character: char| !character.is_alphanumeric() && character != '_');
    // A quantization such as `Q4_K_M` has several words.
    let words = parts.flat_map(|part| part.split('_').take_while(|word| !is_type(word, &["q", "iq", "tq", "mxfp"])));
    let is_name = |word: &&str| {
        !word.is_empty() && !GENERIC_WORDS.contains(word) && !is_split(word) && !is_type(word, &["f", "bf", "fp"])
    };
    words.filter(is_name).map(String::from).collect()
}

/// The `mmproj` file of `model_name`. Models of one shape would accept each other's, so its path must not name another.
fn select_projector<'a>(model_name: &str, file_set: &'a FileSet) -> Option<&'a str> {
    let file_names = &file_set.file_names;
    let candidates = file_names.iter().filter(|name| is_projector(name));
    let candidates = Vec::from_iter(candidates.map(|name| (name.as_str(), list_name_words(name))));
    let model_words = list_name_words(model_name);
    let other_models =
        Vec::from_iter(file_names.iter().filter(|name| is_gguf_model(name)).map(|name| list_name_words(name)));
    // A publisher may name the only projector after the base model.
    let is_only_choice = |words: &BTreeSet<String>| {
        candidates.iter().all(|(_, other)| other == words) && !other_models.iter().any(|other| words.is_subset(other))
    };
    let is_unrelated = |other: &&BTreeSet<String>| !other.is_subset(&model_words) && !other.is_superset(&model_words);
    let is_ambiguous = |words: &BTreeSet<String>| {
        !file_set.has_one_model && other_models.iter().filter(is_unrelated).any(|other| words.is_subset(other))
    };
    let matching = candidates
        .iter()
        .filter(|(_, words)| words.is_subset(&model_words) && !is_ambiguous(words) || is_only_choice(words));
    // The published weights have 16 bits.
    let best = matching.min_by_key(|(name, words)| (Reverse(words.len()), !name.to_lowercase().contains("f16")));
    if best.is_none() && !candidates.is_empty() {
        tracing::warn!("no mmproj file has the name or the directory of {model_name}, so the model reads no images");
    }
    best.map(|(name, _)| *name)
}

/// Adds the tower, if the model in `file_name` can have one and `file_set` has its file with a supported projector.
pub fn add_tower(
    mut model: StoredModel,
    file_name: &str,
    file_set: &FileSet,
    opener: FileOpener,
) -> Result<StoredModel> {
    // The text model of SmolVLM is a `llama`, and only its vocabulary tells that it reads images.
    let is_idefics = || model.vocabulary.contains_token(IDEFICS_BOUNDARY);
    if (model.architecture.is_multimodal || is_idefics())
        && let Some(name) = select_projector(file_name, file_set)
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
