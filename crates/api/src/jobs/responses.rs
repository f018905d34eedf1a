//! The primary's routes for background responses.

use super::event_stream::stream_events;
use super::host::{JobHost, Requester, build_not_found_error, decode_header};
use super::job::{Contents, Job, Kind, Outcome, RESPONSE_PREFIX, RETENTION_SECONDS, ResponseDetails};
use super::relay::parse_query;
use super::response_runner::get_attempt_count;
use crate::body_queue::discard_body;
use crate::error::{ApiError, convert_failure};
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use futures::TryStreamExt;
use layerpool_jobs::ContentWriter;
use layerpool_types::JobId;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::sync::Arc;

/// The header of a request whose body is the response's description, and then the client's body.
#[derive(Serialize, Deserialize)]
pub struct NewResponse {
    pub id: JobId,
    pub created_unix_seconds: u64,
    pub details: ResponseDetails,
    pub description_bytes: usize,
    pub is_streamed: bool,
    /// The body alone would select another person's cache scope, so the response gets one of its own.
    pub has_query_labels: bool,
}

impl NewResponse {
    pub const HEADER: &str = "layerpool-response";
}

#[derive(Deserialize)]
struct RetrieveOptions {
    #[serde(default)]
    stream: bool,
    starting_after: Option<i64>,
}

pub fn build_router() -> Router<Arc<JobHost>> {
    Router::new()
        .route("/v1/responses", post(create_response))
        .route("/v1/responses/{id}", get(retrieve_response).delete(delete_response))
        .route("/v1/responses/{id}/cancel", post(cancel_response))
}

async fn create_response(
    State(host): State<Arc<JobHost>>,
    requester: Requester,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let NewResponse { id, created_unix_seconds, details, description_bytes, is_streamed, has_query_labels } =
        decode_header(&headers, NewResponse::HEADER)?;
    let permits = host.creation_permits.acquire_permits(requester.caller.get_queue_key()).await;
    let ([mut description, mut input], mut chunks) =
        ([(); 2].map(|()| ContentWriter::new(&host.store)), body.into_data_stream());
    let receive_contents = async {
        let mut remaining_bytes = description_bytes;
        while let Some(mut chunk) = chunks.try_next().await.map_err(convert_failure)? {
            let head = chunk.split_to(remaining_bytes.min(chunk.len()));
            remaining_bytes -= head.len();
            description.append_bytes(&head).await?;
            input.append_bytes(&chunk).await?;
        }
        let (description, input) = tokio::try_join!(description.flush_content(), input.flush_content())?;
        Ok::<_, ApiError>(Contents { description, input, ..Contents::default() })
    };
    let contents = receive_contents.await;
    discard_body(Body::from_stream(chunks)).await;
    drop(permits);
    let mut job = Job::new(id, &requester.caller, Kind::Response(details), contents?, RETENTION_SECONDS);
    job.details.created_unix_seconds = created_unix_seconds;
    // The job must not exist if its client gets an error.
    let response = describe_response(&host, &job).await?;
    host.new_callers.lock().extend((!has_query_labels).then(|| (id, requester.caller.clone())));
    host.create_job(&requester, &job).await.inspect_err(|_| _ = host.new_callers.lock().remove(&id))?;
    Ok(if is_streamed { stream_events(host, id, response, None) } else { Json(response).into_response() })
}

async fn retrieve_response(
    State(host): State<Arc<JobHost>>,
    requester: Requester,
    Path(name): Path<String>,
    uri: Uri,
) -> Result<Response, ApiError> {
    let options: RetrieveOptions = parse_query(&uri)?;
    let job = host.find_job(&requester, RESPONSE_PREFIX, &name).await?;
    if !options.stream {
        return send_response(&host, &requester, &job).await;
    }
    let description = host.read_description(&job.contents).await?;
    Ok(stream_events(host, job.id, description, options.starting_after.and_then(|number| number.try_into().ok())))
}

/// A response that has ended stays as it is.
async fn cancel_response(
    State(host): State<Arc<JobHost>>,
    requester: Requester,
    Path(name): Path<String>,
) -> Result<Response, ApiError> {
    let id = host.find_job(&requester, RESPONSE_PREFIX, &name).await?.id;
    let job = host.update_job(id, |job| job.end_job(Outcome::Cancelled)).await?;
    send_response(&host, &requester, &job.ok_or_else(|| build_not_found_error(&name))?).await
}

async fn delete_response(
    State(host): State<Arc<JobHost>>,
    requester: Requester,
    Path(name): Path<String>,
) -> Result<Json<Value>, ApiError> {
    host.delete_job(host.find_job(&requester, RESPONSE_PREFIX, &name).await?.id).await?;
    Ok(Json(json!({"id": name, "object": "response", "deleted": true})))
}

async fn send_response(host: &JobHost, requester: &Requester, job: &Job) -> Result<Response, ApiError> {
    match job.get_outcome() {
        Some(Outcome::Completed) => host.send_content(requester, &job.contents.output, "application/json").await,
        _ => Ok(Json(describe_response(host, job).await?).into_response()),
    }
}

/// For a response without output.
async fn describe_response(host: &JobHost, job: &Job) -> Result<Value, ApiError> {
    let mut response = host.read_description(&job.contents).await?;
    match job.get_outcome() {
        Some(outcome) => _ = apply_failure(&mut response, outcome),
        None if get_attempt_count(job) > 0 => response["status"] = "in_progress".into(),
        None => {}
    }
    Ok(response)
}

/// Sets the status of a response that has ended without output. Returns the cause as the body of an HTTP error.
pub fn apply_failure(response: &mut Value, outcome: &Outcome) -> Value {
    let Outcome::Failed(body) = outcome else {
        response["status"] = "cancelled".into();
        return ApiError::new(StatusCode::GONE, "request_cancelled", "the response was cancelled").build_body();
    };
    let body: Value = serde_json::from_str(body).unwrap_or_default();
    // The SDKs allow only a few codes.
    let code = if body["error"]["type"] == "invalid_request_error" { "invalid_prompt" } else { "server_error" };
    response["status"] = "failed".into();
    response["error"] = json!({"code": code, "message": body["error"]["message"], "type": body["error"]["code"]});
    body
}
