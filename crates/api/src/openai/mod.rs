//! The OpenAI endpoints.
//!
//! A body is validated and tokenized once (`request`), its tokens are turned into text (`completion`), and the text
//! is written as JSON (`format`) in a streamed or whole response (`response`).

mod completion;
mod fields;
mod format;
mod messages;
mod relay;
mod request;
mod response;
mod stop;

use crate::ServedModel;
use crate::caller::Caller;
use crate::error::ApiError;
use crate::intake::receive_request;
use crate::server::ApiState;
use axum::Json;
use axum::body::Body;
use axum::extract::{Extension, Path, State};
use axum::http::StatusCode;
use axum::response::Response;
use completion::Completion;
use request::Endpoint;
use serde_json::{Value, json};
use std::sync::Arc;

pub async fn create_chat_completion(
    State(state): State<Arc<ApiState>>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Response, ApiError> {
    create_completion(&state, Endpoint::Chat, caller, body).await
}

pub async fn create_text_completion(
    State(state): State<Arc<ApiState>>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Response, ApiError> {
    create_completion(&state, Endpoint::Text, caller, body).await
}

async fn create_completion(
    state: &ApiState,
    endpoint: Endpoint,
    caller: Caller,
    body: Body,
) -> Result<Response, ApiError> {
    let (request, tracker) = receive_request(state, &caller, body, move |body, model, caller| {
        request::parse_request(endpoint, body, model, caller)
    })
    .await?;
    let events = state.backend.start_generation(request.model.hash, request.generation.clone());
    response::build_response(Completion::new(request, events, tracker)).await
}

pub async fn list_models(State(state): State<Arc<ApiState>>) -> Json<Value> {
    let models: Vec<Value> = state.backend.get_model().iter().map(|model| describe_model(model)).collect();
    Json(json!({"object": "list", "data": models}))
}

pub async fn get_model(State(state): State<Arc<ApiState>>, Path(name): Path<String>) -> Result<Json<Value>, ApiError> {
    match state.backend.get_model() {
        Ok(model) if model.name == name => Ok(Json(describe_model(&model))),
        _ => Err(ApiError::new(StatusCode::NOT_FOUND, "model_not_found", format!("model {name:?} is not served"))),
    }
}

fn describe_model(model: &ServedModel) -> Value {
    json!({
        "id": model.name,
        "object": "model",
        "created": 0,
        "owned_by": "layerpool",
        "context_length": model.context_tokens,
    })
}
