//! A model's entry in `/v1/models`. It is kept without the model's tokenizer.

use crate::ServedModel;
use layerpool_chat::ChatTemplate;
use layerpool_model::{ModelHeader, SamplingDefaults};
use layerpool_types::ContentHash;
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Clone, Serialize)]
#[serde(tag = "type", rename = "model")]
pub struct ModelDescription {
    pub id: String,
    object: &'static str,
    created: u64,
    owned_by: &'static str,
    display_name: String,
    created_at: &'static str,
    lifecycle: &'static str,
    max_input_tokens: u32,
    pub context_length: u32,
    is_default: bool,
    /// Also true for a reranker.
    pub is_embedding_model: bool,
    pub is_reranker: bool,
    pub(crate) supports_images: bool,
    /// Both are null if the model's files do not show it.
    pub(crate) supports_thinking: Option<bool>,
    thinks_by_default: Option<bool>,
    /// Whether the model's files recommend any sampling settings.
    has_sampling_settings: bool,
    default_sampling: DefaultSampling,
    #[serde(skip)]
    pub(crate) supports_chat: bool,
    #[serde(skip)]
    pub(crate) weights: WeightSummary,
}

/// What Ollama's routes report of a model's files.
#[derive(Clone)]
pub(crate) struct WeightSummary {
    pub hash: ContentHash,
    pub architecture: String,
    pub byte_count: u64,
    /// A tied head counts again.
    pub parameter_count: usize,
    /// The type that most parameters have.
    pub tensor_type: String,
    pub embedding_length: usize,
}

impl WeightSummary {
    pub fn new(hash: ContentHash, header: &ModelHeader, embedding_length: usize) -> Self {
        let mut counts = BTreeMap::<String, usize>::new();
        for tensor in header.shards.values().flatten() {
            *counts.entry(tensor.tensor_type.to_string()).or_default() += tensor.shape.iter().product::<usize>();
        }
        Self {
            hash,
            architecture: header.config.architecture.clone(),
            byte_count: header.count_weight_bytes(),
            parameter_count: counts.values().sum(),
            tensor_type: counts.into_iter().max_by_key(|(_, count)| *count).unwrap_or_default().0,
            embedding_length,
        }
    }
}

#[derive(Clone, Serialize)]
struct DefaultSampling {
    temperature: f32,
    top_k: u32,
    top_p: f32,
    min_p: f32,
    repetition_penalty: f32,
}

impl ServedModel {
    pub fn build_description(&self) -> ModelDescription {
        let sampling = self.get_default_sampling();
        ModelDescription {
            id: self.name.clone(),
            object: "model",
            created: 0,
            owned_by: "layerpool",
            display_name: self.name.clone(),
            created_at: "1970-01-01T00:00:00Z",
            lifecycle: "active",
            max_input_tokens: self.context_tokens,
            context_length: self.context_tokens,
            is_default: !self.is_added,
            is_embedding_model: self.embedding.is_some(),
            is_reranker: self.use_case == crate::ModelUse::Reranking,
            supports_images: self.vision.is_some(),
            supports_thinking: self.template.as_ref().map_or(Some(false), ChatTemplate::supports_thinking),
            thinks_by_default: self.template.as_ref().map_or(Some(false), ChatTemplate::thinks_by_default),
            has_sampling_settings: self.sampling_defaults != SamplingDefaults::default(),
            supports_chat: self.template.is_ok(),
            weights: self.weights.clone(),
            default_sampling: DefaultSampling {
                temperature: sampling.temperature,
                top_k: sampling.top_k,
                top_p: sampling.top_p,
                min_p: sampling.min_p,
                repetition_penalty: self.sampling_defaults.repetition_penalty.unwrap_or(1.0),
            },
        }
    }
}
