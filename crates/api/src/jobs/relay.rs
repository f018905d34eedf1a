//! Passes a client's request to the primary, as HTTP on a connection of the cluster.

use super::host::{REQUESTER_HEADER, Requester};
use super::job::{ResponseDetails, generate_id};
use super::responses::NewResponse;
use crate::body_queue::discard_body;
use crate::caller::Caller;
use crate::error::{ApiError, convert_failure};
use crate::generation::StreamFormat;
use crate::keep_alive::KEEP_ALIVE_INTERVAL;
use crate::listener::Connection;
use crate::open_requests::OpenRequest;
use crate::protocols::{EarlierModel, ParsedRequest, ResponseEncoder, encode_named_event};
use crate::state::ApiState;
use axum::body::{Body, Bytes};
use axum::extract::{Query, Request, State};
use axum::http::{Method, StatusCode, Uri, header};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Extension, Router};
use futures::future::BoxFuture;
use futures::{FutureExt, Stream, StreamExt, stream};
use hyper_util::rt::TokioIo;
use layerpool_jobs::StoreError;
use layerpool_types::GenerationError;
use serde::{Deserialize, de::DeserializeOwned};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

const SILENCE_TIMEOUT: Duration = KEEP_ALIVE_INTERVAL.saturating_mul(4);

/// A request without a body names its cache scope in the query.
#[derive(Deserialize)]
struct ScopeLabels {
    user: Option<String>,
    safety_identifier: Option<String>,
    cache_salt: Option<String>,
}

pub fn build_router() -> Router<Arc<ApiState>> {
    Router::new()
        .route("/chat/release", post(super::chat_answers::release_answer))
        .route("/v1/responses/{id}", get(relay_request).delete(relay_request))
        .route("/v1/responses/{id}/cancel", post(relay_request))
        .route("/v1/files", get(relay_request).post(relay_request))
        .route("/v1/files/{id}", get(relay_request).delete(relay_request))
        .route("/v1/files/{id}/content", get(relay_request))
        .route("/v1/batches", get(relay_request).post(relay_request))
        .route("/v1/batches/{id}", get(relay_request))
        .route("/v1/batches/{id}/cancel", post(relay_request))
}

pub fn parse_query<T: DeserializeOwned>(uri: &Uri) -> Result<T, ApiError> {
    let query = Query::try_from_uri(uri)
        .map_err(|error| ApiError::new(StatusCode::BAD_REQUEST, "invalid_parameter", error.body_text()));
    Ok(query?.0)
}

/// Has the primary store a request that this node has validated.
pub async fn submit_response(
    state: &Arc<ApiState>,
    mut parsed: ParsedRequest<ResponseEncoder>,
    uri: &Uri,
) -> Result<Response, ApiError> {
    let (request, encoder, open_request) = (&parsed.request, &parsed.encoder, parsed.tracker.request.clone());
    let result = async {
        state.grammar_queue.clone().check_grammar(request).await?;
        let (id, created_unix_seconds) = (generate_id(), crate::get_unix_seconds());
        let description = encoder.build_queued_response(&id.to_string(), created_unix_seconds, request).to_string();
        let (seed, model) = (request.seed.to_string(), EarlierModel::from_model(&request.model));
        let details = ResponseDetails { seed, model, is_stored: encoder.is_stored, attempt_count: 0 };
        let owner = derive_owner(open_request.get_caller(), uri, encoder.scope_labels.clone())?;
        let header = NewResponse {
            has_query_labels: owner != open_request.get_caller().derive_job_owner(&encoder.scope_labels),
            id,
            created_unix_seconds,
            details,
            description_bytes: description.len(),
            is_streamed: request.is_streamed,
        };
        let chunks = [Bytes::from(description), parsed.body.clone()].map(Ok::<_, std::convert::Infallible>);
        let builder = Request::post("/v1/responses").header(NewResponse::HEADER, encode_header(&header));
        let request = builder.body(Body::from_stream(stream::iter(chunks))).map_err(convert_failure)?;
        send_request(state, open_request.clone(), owner, request).await
    };
    let result = result.await;
    parsed.tracker.outcome = result.as_ref().map_or_else(|error| error.code, |_| "submitted");
    // An exit does not wait for the stream, which can be resumed.
    open_request.record_end(true);
    _ = state.open_requests.charge_bytes(&open_request, 0, u64::MAX);
    result
}

async fn relay_request(
    State(state): State<Arc<ApiState>>,
    Extension(caller): Extension<Caller>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
) -> Result<Response, ApiError> {
    let (parts, body) = request.into_parts();
    let admit_request = || {
        let owner = derive_owner(&caller, &parts.uri, Default::default())?;
        let is_listing = parts.method == Method::GET && ["/v1/files", "/v1/batches"].contains(&parts.uri.path());
        if is_listing && caller.has_shared_scope(parse_query::<ScopeLabels>(&parts.uri)?.cache_salt.as_deref()) {
            let message =
                "other people may have this key and address, so a list needs a personal key or a secret `cache_salt`";
            return Err(ApiError::new(StatusCode::FORBIDDEN, "permission_denied", message));
        }
        // The client's other headers, such as its key, stay on this node.
        let mut builder =
            Request::builder().method(parts.method).uri(parts.uri.path_and_query().map_or("/", |path| path.as_str()));
        if let Some(content_type) = parts.headers.get(header::CONTENT_TYPE) {
            builder = builder.header(header::CONTENT_TYPE, content_type);
        }
        Ok((owner, builder, state.open_requests.open_request(&caller, state.capacity.request_count)?))
    };
    let (owner, builder, open_request) = match admit_request() {
        Ok(admission) => admission,
        Err(error) => {
            discard_body(body).await;
            return Err(error);
        }
    };
    connection.attach_request(open_request.clone());
    // The client can repeat the request on another node, so an exit does not wait for it.
    open_request.record_end(true);
    send_request(&state, open_request, owner, builder.body(body).map_err(convert_failure)?).await
}

/// `body_labels` take precedence over those in the query.
fn derive_owner(caller: &Caller, uri: &Uri, body_labels: [Option<String>; 3]) -> Result<[u8; 32], ApiError> {
    if caller.has_unknown_key {
        let reason = "this machine does not know the key yet, or it belongs to another cluster";
        return Err(GenerationError::Unavailable(reason.into()).into());
    }
    let (ScopeLabels { user, safety_identifier, cache_salt }, [own_user, own_identifier, own_salt]) =
        (parse_query(uri)?, body_labels);
    Ok(caller.derive_job_owner(&[own_user.or(user), own_identifier.or(safety_identifier), own_salt.or(cache_salt)]))
}

fn encode_header(value: &impl serde::Serialize) -> String {
    hex::encode(postcard::to_stdvec(value).expect("plain data always serializes"))
}

pub(super) async fn send_request(
    state: &Arc<ApiState>,
    open_request: Arc<OpenRequest>,
    owner: [u8; 32],
    mut request: Request,
) -> Result<Response, ApiError> {
    let connect_to_primary = async {
        let service = state.cluster.as_ref().and_then(|cluster| cluster.get_job_service());
        let message = "only a cluster has background responses, files and batches";
        Ok(service
            .ok_or_else(|| ApiError::new(StatusCode::BAD_REQUEST, "invalid_request", message))?
            .open_request()
            .await?)
    };
    let (connection, term_end) = match connect_to_primary.await {
        Ok(result) => result,
        Err(error) => {
            discard_body(request.into_body()).await;
            return Err(error);
        }
    };
    let requester = encode_header(&Requester { caller: open_request.get_caller().clone(), owner });
    request.headers_mut().insert(REQUESTER_HEADER, requester.try_into().map_err(convert_failure)?);
    let (mut sender, http) =
        hyper::client::conn::http1::handshake(TokioIo::new(connection)).await.map_err(convert_failure)?;
    let (task, shutdown) = (AbortOnDropHandle::new(tokio::spawn(http)), state.shutdown.clone());
    let mut interruption = async move {
        let _task = task;
        tokio::select! {
            () = term_end => build_interruption_error(),
            () = shutdown.cancelled() => GenerationError::Unavailable("this node is shutting down".into()).into(),
            error = open_request.wait_for_cancellation() => error,
        }
    }
    .boxed();
    let response = tokio::select! {
        response = sender.send_request(request) => response.map_err(|_| build_interruption_error())?,
        error = &mut interruption => return Err(error),
    };
    let (parts, body) = response.into_parts();
    let is_stream = parts
        .headers
        .get(header::CONTENT_TYPE)
        .is_some_and(|value| value == StreamFormat::ServerSentEvents.get_content_type());
    let chunks = receive_chunks(Body::new(body), interruption);
    let body = match is_stream {
        true => Body::from_stream(align_events(chunks).map(Ok::<_, std::convert::Infallible>)),
        false => Body::from_stream(chunks.map(|chunk| chunk.map_err(|error| axum::Error::new(error.message)))),
    };
    let mut response = Response::from_parts(parts, body);
    response.headers_mut().remove(header::TRANSFER_ENCODING);
    Ok(response)
}

/// Nothing follows an error.
fn receive_chunks(
    body: Body,
    interruption: BoxFuture<'static, ApiError>,
) -> impl Stream<Item = Result<Bytes, ApiError>> {
    stream::unfold(Some((body.into_data_stream(), interruption)), async |state| {
        let (mut chunks, mut interruption) = state?;
        let result = tokio::select! {
            chunk = timeout(SILENCE_TIMEOUT, chunks.next()) => match chunk { Ok(chunk) => chunk?.ok(), Err(_) => None }.ok_or_else(build_interruption_error),
            error = &mut interruption => Err(error),
        };
        let next_state = result.is_ok().then_some((chunks, interruption));
        Some((result, next_state))
    })
}

/// Passes on only whole events, so that an error can become one more.
fn align_events(chunks: impl Stream<Item = Result<Bytes, ApiError>>) -> impl Stream<Item = Vec<u8>> {
    let mut buffer = Vec::new();
    chunks.map(move |chunk| match chunk {
        Ok(chunk) => {
            let start = buffer.len().saturating_sub(1);
            buffer.extend_from_slice(&chunk);
            let end = buffer[start..].windows(2).rposition(|pair| pair == b"\n\n").map_or(0, |index| start + index + 2);
            buffer.drain(..end).collect()
        }
        Err(error) => encode_named_event("error", ResponseEncoder::build_error_event(error.build_body())).into_bytes(),
    })
}

fn build_interruption_error() -> ApiError {
    let error = ApiError::from(StoreError::Unavailable);
    ApiError { message: "the machine that runs the jobs has stopped answering; repeat the request".into(), ..error }
}
