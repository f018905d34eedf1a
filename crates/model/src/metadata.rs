//! The metadata shard and its encoding.
//!
//! Data directories store the shard, and the model's hash covers its bytes. It is a postcard record, whose fields
//! cannot change, followed by a JSON [`Extension`] unless that is empty. Every new field goes into the extension.

use crate::expert_groups::{infer_expert_groups, restore_expert_groups};
use crate::former_defaults::{correct_former_defaults, correct_latent_epsilon, has_former_defaults};
use crate::gguf::BOS_TEMPLATE_PREFIX;
use crate::{ModelError, ModelHeader, Result, SamplingDefaults};
use layerpool_tokenizer::Vocabulary;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io::{BufReader, Read};

/// The content of the metadata shard. Its `Serialize` covers the postcard record only: use `encode_bytes`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ModelMetadata {
    pub header: ModelHeader,
    pub vocabulary: Vocabulary,
    /// Jinja source. A base model has none.
    pub chat_template: Option<String>,
    /// The model's other templates by name, such as `tool_use`.
    #[serde(skip)]
    pub named_chat_templates: BTreeMap<String, String>,
    #[serde(skip)]
    pub sampling: SamplingDefaults,
    /// Decoding has corrected a value, so KV pages that an earlier release stored under the same model hash are invalid.
    #[serde(skip)]
    pub is_corrected: bool,
}

/// Fields with their default value are omitted, so that adding a field keeps the hash of models that do not use it.
#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Extension {
    #[serde(skip_serializing_if = "is_default")]
    named_chat_templates: BTreeMap<String, String>,
    #[serde(skip_serializing_if = "is_default")]
    sampling: SamplingDefaults,
    #[serde(skip_serializing_if = "is_default")]
    unrotated_layers: Vec<usize>,
    /// Distinguishes a single group that the model's file states from one that an earlier release assumed.
    #[serde(skip_serializing_if = "is_default")]
    declares_single_expert_group: bool,
    /// The same for the values in `former_defaults`.
    #[serde(skip_serializing_if = "is_default")]
    declares_former_defaults: bool,
    #[serde(skip_serializing_if = "is_default")]
    implies_composition: bool,
    #[serde(skip_serializing_if = "is_default")]
    latent_norm_epsilon: Option<f32>,
    #[serde(skip_serializing_if = "is_default")]
    splits_special_tokens: bool,
    #[serde(skip_serializing_if = "is_default")]
    prompt_affixes: Option<[Vec<u32>; 2]>,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl ModelMetadata {
    pub fn encode_bytes(&self) -> Vec<u8> {
        self.encode_with_extension(&self.build_extension())
    }

    /// The shard as the previous release encoded it, which lacks the values that are now derived from its other fields.
    /// The result differs from that release's if the readers now find other values in the model's files.
    pub(crate) fn encode_former_bytes(mut self) -> Vec<u8> {
        for template in self.chat_template.iter_mut().chain(self.named_chat_templates.values_mut()) {
            *template = template.strip_prefix(BOS_TEMPLATE_PREFIX).unwrap_or(template).to_owned();
        }
        let extension = Extension {
            declares_former_defaults: false,
            implies_composition: false,
            latent_norm_epsilon: None,
            ..self.build_extension()
        };
        // As in `assemble_model`.
        self.header.metadata_bytes = u64::MAX;
        self.header.metadata_bytes = self.encode_with_extension(&extension).len() as u64;
        self.encode_with_extension(&extension)
    }

    fn build_extension(&self) -> Extension {
        Extension {
            named_chat_templates: self.named_chat_templates.clone(),
            sampling: self.sampling,
            unrotated_layers: self.header.config.unrotated_layers.clone(),
            declares_single_expert_group: infer_expert_groups(&self.header.config, &self.vocabulary).is_some(),
            declares_former_defaults: has_former_defaults(&self.header),
            implies_composition: self.vocabulary.get_implied_composition(),
            latent_norm_epsilon: self.header.config.latent_norm_epsilon,
            splits_special_tokens: self.vocabulary.get_special_token_splitting(),
            prompt_affixes: self.vocabulary.get_prompt_affixes(),
        }
    }

    fn encode_with_extension(&self, extension: &Extension) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(self).expect("plain data always serializes");
        if !is_default(extension) {
            serde_json::to_writer(&mut bytes, extension).expect("plain data always serializes");
        }
        bytes
    }

    pub fn decode_bytes(bytes: &[u8]) -> Result<Self> {
        Self::decode_stream(bytes, bytes.len())
    }

    /// Decodes the `byte_count` bytes of `reader` without a copy of the encoded vocabulary in memory.
    pub fn decode_stream(reader: impl Read, byte_count: usize) -> Result<Self> {
        let describe_error = |error: &dyn std::error::Error| ModelError::Invalid(format!("metadata shard: {error}"));
        // Only strings are read into this, and the rest of it never becomes resident.
        let (mut scratch, mut json) = (vec![0; byte_count], Vec::new());
        let (mut metadata, (mut reader, _)) = postcard::from_io::<Self, _>((BufReader::new(reader), &mut scratch))
            .map_err(|error| describe_error(&error))?;
        reader.read_to_end(&mut json).map_err(|error| describe_error(&error))?;
        let Extension {
            named_chat_templates,
            sampling,
            unrotated_layers,
            declares_single_expert_group,
            declares_former_defaults,
            implies_composition,
            latent_norm_epsilon,
            splits_special_tokens,
            prompt_affixes,
        } = match json[..] {
            [] => Extension::default(),
            _ => serde_json::from_slice(&json).map_err(|error| describe_error(&error))?,
        };
        metadata.header.config.unrotated_layers = unrotated_layers;
        metadata.header.config.latent_norm_epsilon = latent_norm_epsilon;
        metadata.vocabulary.set_implied_composition(implies_composition);
        metadata.vocabulary.set_special_token_splitting(splits_special_tokens);
        metadata.vocabulary.set_prompt_affixes(prompt_affixes);
        metadata.is_corrected = correct_latent_epsilon(&mut metadata.header);
        if !declares_former_defaults {
            metadata.is_corrected |= has_former_defaults(&metadata.header);
            correct_former_defaults(&mut metadata.header);
        }
        if !declares_single_expert_group {
            restore_expert_groups(&mut metadata.header.config, &metadata.vocabulary);
        }
        Ok(Self { named_chat_templates, sampling, ..metadata })
    }
}
