//! An answer of the chat page outlasts its connection. It runs in the memory of the node that got the request, and the same
//! request finds it there. If the page has not released it soon after its end, it is stored encrypted.

use super::answer_log::{AnswerKey, AnswerLog};
use super::relay::send_request;
use super::stored_answers::{MAX_ANSWER_BYTES, RETENTION};
use crate::body_queue::discard_body;
use crate::caller::Caller;
use crate::error::{ApiError, convert_failure};
use crate::generation::StreamFormat;
use crate::listener::Connection;
use crate::open_requests::{OpenRequest, OutputCharge};
use crate::state::ApiState;
use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, stream};
use layerpool_types::JobId;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

/// The answer's secret, which only its browser keeps.
const KEY_HEADER: &str = "x-answer-key";
/// Present if the answer is old enough to have been stored.
const RESUMPTION_HEADER: &str = "x-answer-resumed";
const LAST_EVENT: &[u8] = b"data: [DONE]\n\n";
/// How long a connected page gets to release an answer that has ended. A sleeping machine's page seems connected too.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);
/// The page then gets a new answer, which has the same text.
const STORE_TIMEOUT: Duration = Duration::from_secs(8);
const STORE_RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct ChatAnswers(Mutex<HashMap<JobId, Answer>>);

#[derive(Clone)]
struct Answer {
    /// Its sender is dropped at the end of the stream.
    log: watch::Receiver<AnswerLog>,
    /// Cancelled when the answer is taken out of the table.
    release: CancellationToken,
}

pub fn read_answer_key(headers: &HeaderMap) -> Option<AnswerKey> {
    headers.get(KEY_HEADER).map(|secret| AnswerKey::from_secret(secret.as_bytes()))
}

/// Returns the whole stream of an earlier request with `key`, or else `body`.
pub async fn find_answer(
    state: &Arc<ApiState>,
    (caller, connection): (&Caller, &Connection),
    key: AnswerKey,
    headers: &HeaderMap,
    body: Body,
) -> Result<Response, Body> {
    let log = state.chat_answers.0.lock().get(&key.id).map(|answer| answer.log.clone());
    let find_log = async {
        let is_expected = log.is_some() || headers.contains_key(RESUMPTION_HEADER);
        is_expected.then_some(())?;
        let request = state.open_requests.open_request(caller, state.capacity.request_count).ok()?;
        connection.attach_request(request.clone());
        crate::access::confirm_key(state, caller, STORE_TIMEOUT).await.ok()?;
        let fetch_log = async {
            let bytes = send_to_store(state, &request, Method::GET, key, Vec::new()).await?;
            OutputCharge::new(state.open_requests.clone(), request.clone(), state.capacity.prompt_bytes)
                .add_bytes(bytes.len())
                .ok()?;
            Some(watch::channel(AnswerLog::decrypt_log(&bytes, &key)?).1)
        };
        if log.is_some() { log } else { fetch_log.await }
    };
    let Some(log) = find_log.await else { return Err(body) };
    discard_body(body).await;
    Ok(stream_log(log))
}

/// Runs `response`, which is that of `request`, in a task of its own.
pub async fn start_answer(
    state: &Arc<ApiState>,
    key: AnswerKey,
    request: Arc<OpenRequest>,
    response: impl Future<Output = Result<Response, ApiError>> + Send + 'static,
) -> Result<Response, ApiError> {
    let ((writer, log), (result_sender, result)) = (watch::channel(AnswerLog::default()), oneshot::channel());
    let (state, answer) = (state.clone(), Answer { log: log.clone(), release: state.shutdown.child_token() });
    state.chat_answers.0.lock().insert(key.id, answer.clone()).inspect(|earlier| earlier.release.cancel());
    tokio::spawn(answer.release.clone().run_until_cancelled_owned(async move {
        let charge = OutputCharge::new(state.open_requests.clone(), request, state.capacity.prompt_bytes);
        let (body, result) =
            response.await.map_or_else(|error| (Body::empty(), Err(error)), |response| (response.into_body(), Ok(())));
        let is_accepted = result.is_ok();
        // The page repeats a request after an error, and must not find that again.
        let remove_answer = || state.chat_answers.0.lock().retain(|_, each| !each.log.same_channel(&answer.log));
        if !is_accepted {
            remove_answer();
        }
        _ = result_sender.send(result);
        if record_stream(body, &writer, &charge, remove_answer).await {
            // The table and this task have a receiver each.
            let release_timeout = if writer.receiver_count() > 2 { RELEASE_TIMEOUT } else { Duration::ZERO };
            drop(writer);
            sleep(release_timeout).await;
            _ = timeout(RETENTION, store_answer(&state, &charge.request, key, &answer.log)).await;
        }
        remove_answer();
    }));
    let error = ApiError::new(StatusCode::GONE, "request_cancelled", "the chat page has stopped this answer");
    result.await.unwrap_or(Err(error)).map(|()| stream_log(log))
}

/// The page has stored the answer, or wants it no more.
pub async fn release_answer(
    State(state): State<Arc<ApiState>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
) -> Result<StatusCode, ApiError> {
    let key =
        read_answer_key(&headers).ok_or_else(|| ApiError::from_parameter(KEY_HEADER, "this header is required"))?;
    let answer = state.chat_answers.0.lock().remove(&key.id);
    match answer {
        Some(answer) => answer.release.cancel(),
        None if headers.contains_key(RESUMPTION_HEADER) => {
            let request = state.open_requests.open_request(&caller, state.capacity.request_count)?;
            request.record_end(true);
            send_to_store(&state, &request, Method::DELETE, key, Vec::new()).await;
        }
        None => {}
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Returns whether the stream is complete.
async fn record_stream(
    body: Body,
    writer: &watch::Sender<AnswerLog>,
    charge: &OutputCharge,
    remove_answer: impl Fn(),
) -> bool {
    let mut chunks = body.into_data_stream();
    while let Ok(Some(chunk)) = chunks.try_next().await {
        if chunk.starts_with(br#"data: {"error""#) {
            remove_answer();
        }
        let mut block_bytes = 0;
        writer.send_modify(|log| block_bytes = log.append_bytes(&chunk));
        if chunk.ends_with(LAST_EVENT) {
            return true;
        }
        if let Err(error) = charge.add_bytes(block_bytes) {
            remove_answer();
            writer.send_modify(|log| _ = log.append_bytes(format!("data: {}\n\n", error.build_body()).as_bytes()));
            break;
        }
    }
    false
}

async fn store_answer(
    state: &Arc<ApiState>,
    request: &Arc<OpenRequest>,
    key: AnswerKey,
    log: &watch::Receiver<AnswerLog>,
) {
    loop {
        let bytes = log.borrow().encrypt_log(&key);
        if send_to_store(state, request, Method::PUT, key, bytes).await.is_some() {
            return;
        }
        // An exit waits only for the first attempt.
        request.record_end(true);
        if timeout(STORE_RETRY_DELAY, request.wait_for_cancellation()).await.is_ok() {
            return;
        }
    }
}

/// Returns the body of a successful response.
async fn send_to_store(
    state: &Arc<ApiState>,
    request: &Arc<OpenRequest>,
    method: Method,
    key: AnswerKey,
    body: Vec<u8>,
) -> Option<Bytes> {
    let fetch_body = async {
        let message = Request::builder().method(method).uri(format!("/chat/answers/{}", key.id)).body(body.into());
        let response =
            send_request(state, request.clone(), key.owner, message.map_err(convert_failure).ok()?).await.ok()?;
        axum::body::to_bytes(
            Some(response).filter(|response| response.status().is_success())?.into_body(),
            MAX_ANSWER_BYTES,
        )
        .await
        .ok()
    };
    timeout(STORE_TIMEOUT, fetch_body).await.ok().flatten()
}

fn stream_log(log: watch::Receiver<AnswerLog>) -> Response {
    let chunks = stream::unfold((log, 0), async |(mut log, offset)| {
        loop {
            let bytes = log.borrow_and_update().read_bytes(offset);
            if !bytes.is_empty() {
                let next_offset = offset + bytes.len();
                return Some((bytes, (log, next_offset)));
            }
            log.changed().await.ok()?;
        }
    });
    (StreamFormat::ServerSentEvents.build_headers(), Body::from_stream(chunks.map(Ok::<_, Infallible>))).into_response()
}
