//! The routes from which clients and the chat page read the shared prompts.

use crate::caller::Caller;
use crate::error::ApiError;
use crate::intake::admit_chat_body;
use crate::state::ApiState;
use axum::extract::Path;
use axum::http::StatusCode;
use axum::middleware::from_fn_with_state;
use axum::routing::get;
use axum::{Extension, Json, Router};
use layerpool_types::SharedPromptRecord;
use serde_json::{Value, json};
use std::sync::Arc;

pub fn build_router(state: &Arc<ApiState>) -> Router<Arc<ApiState>> {
    let text_route = get(get_prompt).route_layer(from_fn_with_state(state.clone(), admit_chat_body));
    Router::new().route("/cluster/prompts", get(list_prompts)).route("/cluster/prompts/{*name}", text_route)
}

async fn list_prompts(Extension(caller): Extension<Caller>) -> Json<Value> {
    Json(caller.shared_prompts.iter().map(|prompt| json!({"name": prompt.get_name()})).collect())
}

async fn get_prompt(Extension(caller): Extension<Caller>, Path(name): Path<String>) -> Result<Json<Value>, ApiError> {
    let key = SharedPromptRecord::compute_key(name.trim());
    let prompt = caller.shared_prompts.iter().find(|prompt| SharedPromptRecord::compute_key(prompt.get_name()) == key);
    let build_error =
        || ApiError::new(StatusCode::NOT_FOUND, "not_found", format!("no shared prompt is named {name:?}"));
    let prompt = prompt.ok_or_else(build_error)?;
    Ok(Json(json!({"name": prompt.get_name(), "text": prompt.build_normalized_text()})))
}
