//! `/v1/models`, with the fields of both OpenAI's and Anthropic's protocol.

use crate::ModelDescription;
use crate::error::ApiError;
use crate::state::ApiState;
use axum::Json;
use axum::extract::{Path, Query, State, rejection::QueryRejection};
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use std::num::NonZeroUsize;
use std::sync::Arc;

#[derive(Serialize)]
pub struct ModelList {
    object: &'static str,
    data: Vec<ModelDescription>,
    has_more: bool,
    first_id: Option<String>,
    last_id: Option<String>,
}

/// Anthropic's parameters. Without `limit`, a page has all models, as OpenAI's clients expect.
#[derive(Deserialize)]
pub struct PageQuery {
    after_id: Option<String>,
    before_id: Option<String>,
    limit: Option<NonZeroUsize>,
}

pub async fn list_models(
    State(state): State<Arc<ApiState>>,
    query: Result<Query<PageQuery>, QueryRejection>,
) -> Result<Json<ModelList>, ApiError> {
    let Query(query) = query.map_err(|rejection| ApiError::from_parameter("query", rejection.body_text()))?;
    let mut data = Vec::from_iter(describe_served_models(&state));
    let find_index = |name, id: &Option<String>| {
        let Some(id) = id else { return Ok(None) };
        let index = data.iter().position(|model| model.id == *id);
        index.map(Some).ok_or_else(|| ApiError::from_parameter(name, format!("model {id:?} is not served")))
    };
    let start = find_index("after_id", &query.after_id)?.map_or(0, |index| index + 1);
    let end = find_index("before_id", &query.before_id)?.unwrap_or(data.len()).max(start);
    let count = query.limit.map_or(usize::MAX, NonZeroUsize::get).min(end - start);
    let page_start = if query.before_id.is_some() { end - count } else { start };
    let data = Vec::from_iter(data.drain(page_start..page_start + count));
    let [first_id, last_id] = [data.first(), data.last()].map(|model| model.map(|model| model.id.clone()));
    Ok(Json(ModelList { object: "list", data, has_more: count < end - start, first_id, last_id }))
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
pub fn describe_served_models(state: &ApiState) -> impl Iterator<Item = ModelDescription> + use<> {
    state
        .backend
        .get_model()
        .map(|model| model.build_description())
        .into_iter()
        .chain(state.backend.list_added_models())
}
