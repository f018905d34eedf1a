//! `/v1/models`, with the fields of both OpenAI's and Anthropic's protocol.

use crate::ModelDescription;
use crate::error::ApiError;
use crate::state::ApiState;
use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use serde::Serialize;
use std::sync::Arc;

#[derive(Serialize)]
pub struct ModelList {
    object: &'static str,
    data: Vec<ModelDescription>,
    has_more: bool,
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
    state
        .backend
        .get_model()
        .map(|model| model.build_description())
        .into_iter()
        .chain(state.backend.list_added_models())
}
