//! Admits a generation request of any protocol, and reads and parses its body within the node's limits.

use crate::ServedModel;
use crate::activity::{MAX_OPEN_REQUESTS, RequestTracker};
use crate::caller::Caller;
use crate::error::ApiError;
use crate::routes::convert_failure;
use crate::server::ApiState;
use axum::body::Body;
use axum::http::StatusCode;
use futures::TryStreamExt;
use layerpool_types::GenerationError;
use std::sync::Arc;
use std::time::Duration;

/// A body may have this many bytes for each token of the context, and at least `MIN_BODY_LIMIT_BYTES`.
const BODY_BYTES_PER_TOKEN: usize = 64;
const MIN_BODY_LIMIT_BYTES: usize = 2 << 20;
const MAX_DISCARDED_BYTES: usize = 256 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// `parse_body` validates and tokenizes, on a thread that may block.
pub async fn receive_request<T: Send + 'static>(
    state: &ApiState,
    caller: &Caller,
    body: Body,
    parse_body: impl FnOnce(&[u8], Arc<ServedModel>, &Caller) -> Result<T, ApiError> + Send + 'static,
) -> Result<(T, RequestTracker), ApiError> {
    let mut tracker = state.activity.open_request().ok_or_else(|| {
        let message = format!("this node already has {MAX_OPEN_REQUESTS} open requests");
        ApiError::new(StatusCode::TOO_MANY_REQUESTS, "queue_full", message)
    })?;
    let read_request = async {
        let model = state.backend.get_model();
        let context_tokens = model.as_ref().map_or(0, |model| model.context_tokens as usize);
        // The body is read even without a model, since a client that is still sending would miss the 503.
        let body = read_body(body, MIN_BODY_LIMIT_BYTES.max(context_tokens * BODY_BYTES_PER_TOKEN)).await?;
        let model = model.map_err(GenerationError::Unavailable)?;
        let permit = state.tokenizer_permits.clone().acquire_owned().await.map_err(convert_failure)?;
        let caller = caller.clone();
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            parse_body(&body, model, &caller)
        });
        task.await.map_err(convert_failure)?
    };
    let request = read_request.await.inspect_err(|error| tracker.outcome = error.code)?;
    Ok((request, tracker))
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
