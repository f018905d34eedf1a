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
use crate::activity::MAX_OPEN_REQUESTS;
use crate::error::ApiError;
use crate::routes::convert_failure;
use crate::server::ApiState;
use axum::Json;
use axum::body::{Body, Bytes};
use axum::extract::{ConnectInfo, Path, State};
use axum::http::StatusCode;
use axum::response::Response;
use completion::Completion;
use layerpool_types::GenerationError;
use request::{Endpoint, ValidRequest};
use serde_json::{Value, json};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

/// A body may have this many bytes for each token of the context, and at least `MIN_BODY_LIMIT_BYTES`.
const BODY_BYTES_PER_TOKEN: usize = 64;
const MIN_BODY_LIMIT_BYTES: usize = 2 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

pub async fn create_chat_completion(
    State(state): State<Arc<ApiState>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    body: Body,
) -> Result<Response, ApiError> {
    create_completion(&state, Endpoint::Chat, peer, body).await
}

pub async fn create_text_completion(
    State(state): State<Arc<ApiState>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    body: Body,
) -> Result<Response, ApiError> {
    create_completion(&state, Endpoint::Text, peer, body).await
}

async fn create_completion(
    state: &ApiState,
    endpoint: Endpoint,
    peer: SocketAddr,
    body: Body,
) -> Result<Response, ApiError> {
    let mut tracker = state.activity.open_request().ok_or_else(|| {
        let message = format!("this node already has {MAX_OPEN_REQUESTS} open requests");
        ApiError::new(StatusCode::TOO_MANY_REQUESTS, "queue_full", message)
    })?;
    let request = read_request(state, endpoint, peer, body).await.inspect_err(|error| tracker.outcome = error.code)?;
    let events = state.backend.generate(request.model.hash, request.generation.clone());
    response::build_response(Completion::new(request, events, tracker)).await
}

async fn read_request(
    state: &ApiState,
    endpoint: Endpoint,
    peer: SocketAddr,
    body: Body,
) -> Result<ValidRequest, ApiError> {
    let model = state.backend.get_model();
    let context_tokens = model.as_ref().map_or(0, |model| model.context_tokens as usize);
    // The body is read even without a model: a client that is still sending would see a reset instead of the 503.
    let body = read_body(body, MIN_BODY_LIMIT_BYTES.max(context_tokens * BODY_BYTES_PER_TOKEN)).await?;
    let model = model.map_err(GenerationError::Unavailable)?;
    let permit = state.tokenizer_permits.clone().acquire_owned().await.map_err(convert_failure)?;
    let task = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        request::parse_request(endpoint, &body, model, peer.ip())
    });
    task.await.map_err(convert_failure)?
}

async fn read_body(body: Body, limit_bytes: usize) -> Result<Bytes, ApiError> {
    match tokio::time::timeout(BODY_TIMEOUT, axum::body::to_bytes(body, limit_bytes)).await {
        Ok(result) => result.map_err(|error| {
            let message = format!("cannot read a request body of at most {limit_bytes} bytes: {error}");
            ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "body_too_large", message)
        }),
        Err(_) => {
            let message = format!("the request body did not arrive within {BODY_TIMEOUT:?}");
            Err(ApiError::new(StatusCode::REQUEST_TIMEOUT, "body_timeout", message))
        }
    }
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
