//! The primary's routes for the chat page's answers, which it cannot read. Only nodes call them.

use super::host::{JobHost, Requester};
use super::job::{ANSWER_PREFIX, Contents, Job, Kind};
use crate::body_queue::read_body;
use crate::error::{ApiError, convert_failure};
use axum::Router;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::response::Response;
use axum::routing::get;
use std::sync::Arc;
use std::time::Duration;

pub const RETENTION: Duration = Duration::from_secs(7 * 86_400);
/// About 500,000 tokens.
pub const MAX_ANSWER_BYTES: usize = 8 << 20;

pub fn build_router() -> Router<Arc<JobHost>> {
    Router::new().route("/chat/answers/{id}", get(fetch_answer).put(store_answer).delete(delete_answer))
}

async fn store_answer(
    State(host): State<Arc<JobHost>>,
    requester: Requester,
    Path(id): Path<String>,
    body: Body,
) -> Result<(), ApiError> {
    let permits = host.creation_permits.acquire_permits(requester.caller.get_queue_key()).await;
    let (output, _writer) = host.write_content(&read_body(body, MAX_ANSWER_BYTES).await?).await?;
    drop(permits);
    let (id, contents) = (id.parse().map_err(convert_failure)?, Contents { output, ..Contents::default() });
    host.create_job(&requester, &Job::new(id, &requester.caller, Kind::ChatAnswer, contents, RETENTION.as_secs())).await
}

async fn fetch_answer(
    State(host): State<Arc<JobHost>>,
    requester: Requester,
    Path(id): Path<String>,
) -> Result<Response, ApiError> {
    let job = host.find_job(&requester, ANSWER_PREFIX, &id).await?;
    host.send_content(&requester, &job.contents.output, "application/octet-stream").await
}

async fn delete_answer(
    State(host): State<Arc<JobHost>>,
    requester: Requester,
    Path(id): Path<String>,
) -> Result<(), ApiError> {
    Ok(host.delete_job(host.find_job(&requester, ANSWER_PREFIX, &id).await?.id).await?)
}
