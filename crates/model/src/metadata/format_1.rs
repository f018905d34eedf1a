//! Format 1 of the metadata shard: a postcard [`Record`], followed by a JSON [`Extension`] unless that is empty.
//!
//! Postcard is positional, so these types never change. They convert to and from the model's types by field name.

use super::{MetadataEncoding, ModelMetadata, describe_error};
use crate::architecture::select_latent_epsilon;
use crate::error::require;
use crate::expert_groups::{infer_expert_groups, restore_expert_groups};
use crate::gguf::{BOS_TEMPLATE_PREFIX, KIMI_K2_EXPERT_COUNT};
use crate::properties::Properties;
use crate::rope::compute_rope;
use crate::{ModelHeader, Result};
use layerpool_tokenizer::{Vocabulary, VocabularyTables};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use std::io::Read;

#[derive(Serialize, Deserialize)]
struct Record {
    header: Header,
    tables: VocabularyTables,
    options: TokenizerOptions,
    chat_template: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Header {
    name: String,
    config: Config,
    shards: BTreeMap<ShardKey, Vec<Tensor>>,
    metadata_bytes: u64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum ShardKey {
    Metadata,
    Embedding,
    Head,
    Layer(u32),
}

#[derive(Serialize, Deserialize)]
struct Tensor {
    name: String,
    tensor_type: u32,
    shape: Vec<usize>,
    byte_count: u64,
}

#[derive(Serialize, Deserialize)]
struct Config {
    architecture: String,
    layer_count: usize,
    hidden_size: usize,
    vocabulary_size: usize,
    context_limit: u32,
    head_count: usize,
    kv_head_count: usize,
    key_size: usize,
    value_size: usize,
    feed_forward_size: usize,
    norm_epsilon: f32,
    rope: Rope,
    attention_scale: f32,
    embedding_scale: f32,
    residual_scale: f32,
    logit_scale: f32,
    experts: Option<Experts>,
    latent_attention: Option<LatentAttention>,
}

#[derive(Serialize, Deserialize)]
struct Rope {
    layout: RopeLayout,
    frequencies: Vec<f32>,
    magnitude: f32,
}

#[derive(Serialize, Deserialize)]
enum RopeLayout {
    Interleaved,
    Halves,
}

#[derive(Serialize, Deserialize)]
struct Experts {
    count: usize,
    active_count: usize,
    feed_forward_size: usize,
    shared_feed_forward_size: usize,
    first_layer: usize,
    gating: Gating,
    normalizes_weights: bool,
    weight_scale: f32,
    group_count: usize,
    active_group_count: usize,
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Gating {
    Softmax,
    Sigmoid,
}

#[derive(Serialize, Deserialize)]
struct LatentAttention {
    query_rank: usize,
    kv_rank: usize,
}

#[derive(Serialize, Deserialize)]
struct TokenizerOptions {
    alphabet: Alphabet,
    split_patterns: Vec<String>,
    composes_characters: bool,
    prefers_whole_words: bool,
    adds_bos: bool,
    bos_token: Option<u32>,
    eos_token: Option<u32>,
    stop_tokens: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
enum Alphabet {
    Bytes,
    Characters(SpacePrefix),
}

#[derive(Serialize, Deserialize)]
enum SpacePrefix {
    Never,
    Always,
    AtStart,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Extension {
    #[serde(skip_serializing_if = "is_default")]
    named_chat_templates: BTreeMap<String, String>,
    #[serde(skip_serializing_if = "is_default")]
    sampling: Sampling,
    #[serde(skip_serializing_if = "is_default")]
    unrotated_layers: Vec<usize>,
    /// Otherwise a single group stands for an omitted key.
    #[serde(skip_serializing_if = "is_default")]
    declares_single_expert_group: bool,
    /// The model's files state the values that `Header::has_ambiguous_values` finds.
    #[serde(skip_serializing_if = "is_default")]
    declares_former_defaults: bool,
    /// Equivalent to `composes_characters`. GGUF files use this one.
    #[serde(skip_serializing_if = "is_default")]
    implies_composition: bool,
    #[serde(skip_serializing_if = "is_default")]
    latent_norm_epsilon: Option<f32>,
    #[serde(skip_serializing_if = "is_default")]
    splits_special_tokens: bool,
    #[serde(skip_serializing_if = "is_default")]
    prompt_affixes: Option<[Vec<u32>; 2]>,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Sampling {
    temperature: Option<f32>,
    top_k: Option<u32>,
    top_p: Option<f32>,
    min_p: Option<f32>,
    repetition_penalty: Option<f32>,
    repetition_window: Option<u32>,
    presence_penalty: Option<f32>,
    frequency_penalty: Option<f32>,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Copies the fields of `value` that `Target` also has.
fn convert_fields<Target: DeserializeOwned>(value: &impl Serialize) -> Result<Target> {
    rmp_serde::from_slice(&rmp_serde::to_vec_named(value).map_err(describe_error)?).map_err(describe_error)
}

pub fn decode_stream(reader: impl Read, byte_count: usize) -> Result<ModelMetadata> {
    // Only strings are read into this, and the rest of it never becomes resident.
    let (mut scratch, mut json) = (vec![0; byte_count], Vec::new());
    let (record, (mut reader, _)) = postcard::from_io::<Record, _>((reader, &mut scratch)).map_err(describe_error)?;
    reader.read_to_end(&mut json).map_err(describe_error)?;
    let extension: Extension = match json[..] {
        [] => Extension::default(),
        _ => serde_json::from_slice(&json).map_err(describe_error)?,
    };
    require!(
        extension.declares_former_defaults || !record.header.has_ambiguous_values(),
        "the stored gating or rotation of {} may differ from its files; run `layerpool model set SOURCE`",
        record.header.name
    );
    let mut vocabulary = Vocabulary { tables: record.tables, options: convert_fields(&record.options)? };
    vocabulary.options.composes_characters |= extension.implies_composition;
    vocabulary.options.splits_special_tokens = extension.splits_special_tokens;
    vocabulary.options.prompt_affixes = extension.prompt_affixes;
    let mut header: ModelHeader = convert_fields(&record.header)?;
    let config = &mut header.config;
    config.unrotated_layers = extension.unrotated_layers;
    config.latent_norm_epsilon = select_latent_epsilon(config.latent_attention.is_some(), config.norm_epsilon);
    if !extension.declares_single_expert_group {
        restore_expert_groups(config, &vocabulary);
    }
    Ok(ModelMetadata {
        header,
        vocabulary,
        chat_template: record.chat_template,
        named_chat_templates: extension.named_chat_templates,
        sampling: convert_fields(&extension.sampling)?,
        embedding_settings: Default::default(),
        draft_replay: None,
    })
}

/// Where a shard holds the settings that a GGUF file only implies.
#[derive(Clone, Copy, PartialEq)]
enum Variant {
    Safetensors,
    Gguf,
    /// Omits the derived values: `latent_norm_epsilon`, and the declaration of ambiguous ones.
    ReducedSafetensors,
    /// Also omits the composition of characters, and BOS in the templates.
    ReducedGguf,
}

pub fn list_encodings(metadata: &ModelMetadata) -> impl Iterator<Item = MetadataEncoding> {
    let variants = [Variant::Gguf, Variant::Safetensors, Variant::ReducedSafetensors, Variant::ReducedGguf];
    variants.into_iter().filter_map(|variant| encode_variant(metadata, variant).ok())
}

/// Fails for a model that the format cannot describe.
fn encode_variant(metadata: &ModelMetadata, variant: Variant) -> Result<MetadataEncoding> {
    let (config, options) = (&metadata.header.config, &metadata.vocabulary.options);
    let mut record = Record {
        header: convert_fields(&metadata.header)?,
        tables: metadata.vocabulary.tables.clone(),
        options: convert_fields(options)?,
        chat_template: metadata.chat_template.clone(),
    };
    let has_derived_values = matches!(variant, Variant::Gguf | Variant::Safetensors);
    let mut extension = Extension {
        named_chat_templates: metadata.named_chat_templates.clone(),
        sampling: convert_fields(&metadata.sampling)?,
        unrotated_layers: config.unrotated_layers.clone(),
        declares_single_expert_group: infer_expert_groups(config, &metadata.vocabulary).is_some(),
        declares_former_defaults: has_derived_values && record.header.has_ambiguous_values(),
        implies_composition: variant == Variant::Gguf && options.composes_characters,
        latent_norm_epsilon: config.latent_norm_epsilon.filter(|_| has_derived_values),
        splits_special_tokens: options.splits_special_tokens,
        prompt_affixes: options.prompt_affixes.clone(),
    };
    record.options.composes_characters &= matches!(variant, Variant::Safetensors | Variant::ReducedSafetensors);
    if variant == Variant::ReducedGguf {
        for template in record.chat_template.iter_mut().chain(extension.named_chat_templates.values_mut()) {
            *template = template.strip_prefix(BOS_TEMPLATE_PREFIX).unwrap_or(template).to_owned();
        }
    }
    // As in `assemble_model`.
    record.header.metadata_bytes = u64::MAX;
    record.header.metadata_bytes = encode_record(&record, &extension).len() as u64;
    let is_incomplete = variant == Variant::ReducedGguf || options.continues_at_separators;
    Ok(MetadataEncoding { bytes: encode_record(&record, &extension), is_incomplete })
}

fn encode_record(record: &Record, extension: &Extension) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(record).expect("plain data always serializes");
    if !is_default(extension) {
        serde_json::to_writer(&mut bytes, extension).expect("plain data always serializes");
    }
    bytes
}

impl Header {
    /// Whether it has values that no published model has, and that were once assumed for omitted keys.
    fn has_ambiguous_values(&self) -> bool {
        let Some(experts) = &self.config.experts else { return false };
        let has_bias = || self.shards.values().flatten().any(|tensor| tensor.name == "exp_probs_b.bias");
        experts.gating == Gating::Softmax && has_bias()
            || experts.count == KIMI_K2_EXPERT_COUNT && self.config.rope.frequencies == compute_ambiguous_frequencies()
    }
}

/// Those of the first Kimi K2, but with YaRN's usual `beta_fast`.
fn compute_ambiguous_frequencies() -> Vec<f32> {
    let mut properties = Properties::default();
    properties.set_value("context_length", 131_072);
    properties.set_value("rope.scaling.type", "yarn".to_owned());
    properties.set_value("rope.scaling.factor", 32.0);
    properties.set_value("rope.scaling.original_context_length", 4096);
    properties.set_value("rope.scaling.yarn_beta_fast", 32.0);
    let rope = compute_rope(&properties, crate::RopeLayout::Interleaved, 50_000.0, 64, None);
    rope.expect("the parameters are valid").0.frequencies
}
