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
use axum::body::Body;
use axum::extract::{ConnectInfo, Path, State};
use axum::http::StatusCode;
use axum::response::Response;
use completion::Completion;
use futures::TryStreamExt;
use layerpool_types::GenerationError;
use request::{Endpoint, ValidRequest};
use serde_json::{Value, json};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

/// A body may have this many bytes for each token of the context, and at least `MIN_BODY_LIMIT_BYTES`.
const BODY_BYTES_PER_TOKEN: usize = 64;
const MIN_BODY_LIMIT_BYTES: usize = 2 << 20;
const MAX_DISCARDED_BYTES: usize = 256 << 20;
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
    let events = state.backend.start_generation(request.model.hash, request.generation.clone());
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
    // The body is read even without a model, since a client that is still sending would miss the 503.
    let body = read_body(body, MIN_BODY_LIMIT_BYTES.max(context_tokens * BODY_BYTES_PER_TOKEN)).await?;
    let model = model.map_err(GenerationError::Unavailable)?;
    let permit = state.tokenizer_permits.clone().acquire_owned().await.map_err(convert_failure)?;
    let task = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        request::parse_request(endpoint, &body, model, peer.ip())
    });
    task.await.map_err(convert_failure)?
}

/// The excess of an oversized body is read and discarded: a client that writes all before it reads would otherwise see
/// a broken pipe instead of the 413.
async fn read_body(body: Body, limit_bytes: usize) -> Result<Vec<u8>, ApiError> {
    let (mut chunks, mut bytes, mut byte_count) = (body.into_data_stream(), Vec::new(), 0);
    let read_chunks = async {
        while byte_count <= limit_bytes + MAX_DISCARDED_BYTES
            && let Some(chunk) = chunks.try_next().await?
        {
            byte_count += chunk.len();
            if byte_count <= limit_bytes {
                bytes.extend_from_slice(&chunk);
            }
        }
        Ok::<_, axum::Error>(())
    };
    let (status, code, reason) = match tokio::time::timeout(BODY_TIMEOUT, read_chunks).await {
        _ if byte_count > limit_bytes => {
            (StatusCode::PAYLOAD_TOO_LARGE, "body_too_large", format!("is larger than {limit_bytes} bytes"))
        }
        Ok(Ok(())) => return Ok(bytes),
        Ok(Err(error)) => (StatusCode::BAD_REQUEST, "invalid_request", format!("cannot be read: {error}")),
        Err(_) => (StatusCode::REQUEST_TIMEOUT, "body_timeout", format!("did not arrive within {BODY_TIMEOUT:?}")),
    };
    Err(ApiError::new(status, code, format!("the request body {reason}")))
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
