//! `/v1/models`, with the fields of both OpenAI's and Anthropic's protocol.

use crate::ServedModel;
use crate::error::ApiError;
use crate::state::ApiState;
use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use layerpool_chat::ChatTemplate;
use layerpool_model::SamplingDefaults;
use serde::Serialize;
use std::sync::Arc;

#[derive(Serialize)]
pub struct ModelList {
    object: &'static str,
    data: Vec<ModelDescription>,
    has_more: bool,
}

#[derive(Serialize)]
#[serde(tag = "type", rename = "model")]
pub struct ModelDescription {
    id: String,
    object: &'static str,
    created: u64,
    owned_by: &'static str,
    display_name: String,
    created_at: &'static str,
    lifecycle: &'static str,
    max_input_tokens: u32,
    context_length: u32,
    is_default: bool,
    is_embedding_model: bool,
    supports_images: bool,
    supports_thinking: bool,
    thinks_by_default: bool,
    /// Whether the model's files recommend any sampling settings.
    has_sampling_settings: bool,
    default_sampling: DefaultSampling,
}

#[derive(Serialize)]
struct DefaultSampling {
    temperature: f32,
    top_k: u32,
    top_p: f32,
    min_p: f32,
    repetition_penalty: f32,
}

pub async fn list_models(State(state): State<Arc<ApiState>>) -> Json<ModelList> {
    let data = describe_served_models(&state).collect();
    Json(ModelList { object: "list", data, has_more: false })
}

pub async fn get_model(
    State(state): State<Arc<ApiState>>,
    Path(name): Path<String>,
) -> Result<Json<ModelDescription>, ApiError> {
    match describe_served_models(&state).find(|model| model.id == name) {
        Some(model) => Ok(Json(model)),
        None => Err(ApiError::new(StatusCode::NOT_FOUND, "model_not_found", format!("model {name:?} is not served"))),
    }
}

/// The default model is the first.
fn describe_served_models(state: &ApiState) -> impl Iterator<Item = ModelDescription> + use<> {
    let added_models = state.backend.list_added_models().into_iter().map(|model| describe_model(&model, false));
    state.backend.get_model().map(|model| describe_model(&model, true)).into_iter().chain(added_models)
}

fn describe_model(model: &ServedModel, is_default: bool) -> ModelDescription {
    let sampling = model.get_default_sampling();
    ModelDescription {
        id: model.name.clone(),
        object: "model",
        created: 0,
        owned_by: "layerpool",
        display_name: model.name.clone(),
        created_at: "1970-01-01T00:00:00Z",
        lifecycle: "active",
        max_input_tokens: model.context_tokens,
        context_length: model.context_tokens,
        is_default,
        is_embedding_model: model.embedding.is_some(),
        supports_images: model.vision.is_some(),
        supports_thinking: model.template.as_ref().is_ok_and(ChatTemplate::supports_thinking),
        thinks_by_default: model.template.as_ref().is_ok_and(ChatTemplate::thinks_by_default),
        has_sampling_settings: model.sampling_defaults != SamplingDefaults::default(),
        default_sampling: DefaultSampling {
            temperature: sampling.temperature,
            top_k: sampling.top_k,
            top_p: sampling.top_p,
            min_p: sampling.min_p,
            repetition_penalty: model.sampling_defaults.repetition_penalty.unwrap_or(1.0),
        },
    }
}
