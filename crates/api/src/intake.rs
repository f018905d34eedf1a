//! Admits a generation request of any protocol, and reads and parses its body within the node's limits.

use crate::ServedModel;
use crate::activity::RequestTracker;
use crate::caller::Caller;
use crate::error::ApiError;
use crate::routes::convert_failure;
use crate::server::ApiState;
use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use futures::TryStreamExt;
use layerpool_types::{GenerationError, GenerationRequest};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// A body may have this many bytes for each token of the context, and at least `MIN_BODY_LIMIT_BYTES`.
const BODY_BYTES_PER_TOKEN: usize = 64;
const MIN_BODY_LIMIT_BYTES: usize = 2 << 20;
/// Holds 32,768 tokens of ordinary text.
const MAX_SMALL_BODY_BYTES: usize = 192 << 10;
const MAX_DISCARDED_BYTES: usize = 256 << 20;
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);
/// For a body's turn to be read, and again for its transfer.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(15);
/// The part of the fixed overhead that open requests may use, besides the headroom of the memory budget.
const REQUEST_OVERHEAD_BYTES: u64 = 16 << 20;
/// The API, the router and the first stage each keep a request.
const REQUEST_COPY_COUNT: usize = 3;

/// Limits the bodies that are in memory. The others stay in their sockets, and large ones never delay small ones.
pub struct BodyPermits {
    small: FairSemaphore,
    large: FairSemaphore,
}

impl Default for BodyPermits {
    fn default() -> Self {
        Self { small: FairSemaphore::new(16, 4), large: FairSemaphore::new(2, 1) }
    }
}

/// What a parsed request keeps in memory.
#[derive(Default)]
pub struct RequestSize {
    prompt_tokens: u32,
    byte_count: u64,
}

impl RequestSize {
    /// `local_bytes` are kept by the API alone.
    pub fn new(request: &GenerationRequest, local_bytes: usize) -> Result<Self, ApiError> {
        let sampling_bytes = postcard::experimental::serialized_size(&request.sampling).map_err(convert_failure)?;
        let byte_count = REQUEST_COPY_COUNT * (size_of_val(&request.prompt[..]) + sampling_bytes) + local_bytes;
        Ok(Self { prompt_tokens: request.prompt.len() as u32, byte_count: byte_count as u64 })
    }
}

/// `parse_body` validates and tokenizes, on a thread that may block.
pub async fn receive_request<T: Send + 'static>(
    state: &ApiState,
    caller: &Caller,
    body: Body,
    parse_body: impl FnOnce(&[u8], Arc<ServedModel>, &Caller) -> Result<(T, RequestSize), ApiError> + Send + 'static,
) -> Result<(T, RequestTracker), ApiError> {
    let (mut tracker, permits) = match admit_request(state, caller, body.size_hint().exact()).await {
        Ok(admission) => admission,
        Err(error) => {
            _ = timeout(DISCARD_TIMEOUT, read_body(body, 0)).await;
            return Err(error);
        }
    };
    let read_request = async {
        let model = state.backend.get_model();
        let context_tokens = model.as_ref().map_or(0, |model| model.context_tokens as usize);
        // The body is read even without a model, since a client that is still sending would miss the 503.
        let body = read_body(body, MIN_BODY_LIMIT_BYTES.max(context_tokens * BODY_BYTES_PER_TOKEN)).await?;
        let (model, caller) = (model.map_err(GenerationError::Unavailable)?, caller.clone());
        let task = tokio::task::spawn_blocking(move || {
            let (result, is_large) = (parse_body(&body, model, &caller), body.len() > MAX_SMALL_BODY_BYTES);
            drop(body);
            if is_large {
                layerpool_platform::release_free_heap();
            }
            drop(permits);
            result
        });
        let (request, size) = task.await.map_err(convert_failure)??;
        charge_memory(state, &tracker, size)?;
        Ok::<_, ApiError>(request)
    };
    let request = read_request.await.inspect_err(|error| tracker.outcome = error.code)?;
    Ok((request, tracker))
}

/// Opens the request, and waits for the permits to read a body of `body_bytes`.
async fn admit_request(
    state: &ApiState,
    caller: &Caller,
    body_bytes: Option<u64>,
) -> Result<(RequestTracker, [OwnedSemaphorePermit; 2]), ApiError> {
    let mut tracker = state.activity.track_request(state.open_requests.open_request(caller, state.max_request_count)?);
    confirm_key(state, caller).await.inspect_err(|error| tracker.outcome = error.code)?;
    let is_small = body_bytes.is_some_and(|byte_count| byte_count <= MAX_SMALL_BODY_BYTES as u64);
    let semaphore = if is_small { &state.body_permits.small } else { &state.body_permits.large };
    let Ok(permits) = timeout(BODY_TIMEOUT, semaphore.acquire_permits(caller.get_queue_key())).await else {
        let error = ApiError::from(GenerationError::QueueFull);
        tracker.outcome = error.code;
        return Err(error);
    };
    Ok((tracker, permits))
}

/// A restarted node generates nothing for a key until it knows whether that key was revoked meanwhile.
async fn confirm_key(state: &ApiState, caller: &Caller) -> Result<(), ApiError> {
    let Some(key_id) = caller.key_id else { return Ok(()) };
    match timeout(CONFIRMATION_TIMEOUT, state.policy.clone().wait_for(|policy| !policy.is_unconfirmed)).await {
        Ok(Ok(policy)) => policy.keys.get(&key_id).map_or(Ok(()), |key| key.check_validity()),
        _ => Err(GenerationError::Unavailable(state.backend.get_status().explanation).into()),
    }
}

fn charge_memory(state: &ApiState, tracker: &RequestTracker, size: RequestSize) -> Result<(), ApiError> {
    let max_bytes = REQUEST_OVERHEAD_BYTES + state.cluster.as_ref().map_or(0, |cluster| cluster.get_headroom_bytes());
    state.open_requests.charge_request(&tracker.request, size.prompt_tokens, size.byte_count, max_bytes)
}

/// A semaphore of which one caller can hold, or wait for, only `caller_permit_count` permits.
struct FairSemaphore {
    shared: Arc<Semaphore>,
    caller_permit_count: usize,
    by_queue_key: Mutex<HashMap<u64, Weak<Semaphore>>>,
}

impl FairSemaphore {
    fn new(permit_count: usize, caller_permit_count: usize) -> Self {
        Self { shared: Arc::new(Semaphore::new(permit_count)), caller_permit_count, by_queue_key: Mutex::default() }
    }

    async fn acquire_permits(&self, queue_key: u64) -> [OwnedSemaphorePermit; 2] {
        let own_permit = self.get_caller_semaphore(queue_key).acquire_owned().await;
        [own_permit, self.shared.clone().acquire_owned().await].map(|permit| permit.expect("no semaphore is closed"))
    }

    fn get_caller_semaphore(&self, queue_key: u64) -> Arc<Semaphore> {
        let mut semaphores = self.by_queue_key.lock();
        semaphores.retain(|_, semaphore| semaphore.strong_count() > 0);
        let existing = semaphores.get(&queue_key).and_then(Weak::upgrade);
        let semaphore = existing.unwrap_or_else(|| Arc::new(Semaphore::new(self.caller_permit_count)));
        semaphores.insert(queue_key, Arc::downgrade(&semaphore));
        semaphore
    }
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
