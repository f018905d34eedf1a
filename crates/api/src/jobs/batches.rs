//! The primary's routes for batches.

use super::batch_lines::LineReader;
use super::files::{File, FileRole, check_retention, find_file};
use super::host::{JobHost, Requester, build_not_found_error};
use super::job::{
    BATCH_PREFIX, BatchDetails, BatchProgress, Contents, Job, Kind, Outcome, RETENTION_SECONDS, generate_id,
};
use super::listing::{ListOptions, build_list};
use super::relay::parse_query;
use crate::body_queue::read_body;
use crate::error::ApiError;
use crate::protocols::{BatchEndpoint, EarlierModel, Fields, parse_body};
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::Uri;
use axum::routing::{get, post};
use axum::{Json, Router};
use layerpool_jobs::Content;
use layerpool_types::ModelNameHash;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::Arc;

const MAX_REQUEST_COUNT: u32 = 100_000;
/// It holds OpenAI's largest `metadata`.
const MAX_BODY_BYTES: usize = 64 << 10;
/// OpenAI's.
const DEFAULT_LIST_LENGTH: usize = 20;
const MAX_LIST_LENGTH: usize = 100;

pub fn build_router() -> Router<Arc<JobHost>> {
    Router::new()
        .route("/v1/batches", get(list_batches).post(create_batch))
        .route("/v1/batches/{id}", get(retrieve_batch))
        .route("/v1/batches/{id}/cancel", post(cancel_batch))
}

async fn create_batch(
    State(host): State<Arc<JobHost>>,
    requester: Requester,
    body: Body,
) -> Result<Json<Value>, ApiError> {
    let mut fields = parse_body(&read_body(body, MAX_BODY_BYTES).await?)?;
    let path = fields.take_choice("endpoint", &BatchEndpoint::ALL.map(BatchEndpoint::get_path))?;
    let endpoint = BatchEndpoint::ALL.into_iter().find(|each| each.get_path() == path).expect("the path is a choice");
    let (window, window_seconds) = take_window(&mut fields)?;
    let mut expiry = fields.take_object_or_empty("output_expires_after")?;
    let anchor: Option<String> = expiry.take_optional("anchor")?;
    let output_retention_seconds =
        check_retention("output_expires_after", anchor.as_deref(), expiry.take_optional("seconds")?)?;
    let metadata: Option<BTreeMap<String, String>> = fields.take_optional("metadata")?;
    let file_id: String = fields.take_required("input_file_id")?;
    fields.refuse_remaining(&[])?;

    let permits = host.creation_permits.acquire_permits(requester.caller.get_queue_key()).await;
    let input = find_file(&host, &requester, &file_id).await?.content;
    let _lease = host.store.lease_parts(input.parts.iter().copied());
    let request_count = count_requests(&host, &input).await?;
    drop(permits);
    let description = json!({"object": "batch", "endpoint": path, "input_file_id": file_id, "completion_window": window, "metadata": metadata});
    let (description, _writer) = host.write_content(description.to_string().as_bytes()).await?;
    let details = BatchDetails {
        endpoint,
        model: host.state.backend.get_model().ok().map(|model| EarlierModel::from_model(&model)),
        added_names: host.state.backend.list_added_models().iter().map(|model| ModelNameHash::new(&model.id)).collect(),
        deadline_unix_seconds: crate::get_unix_seconds() + window_seconds,
        output_retention_seconds,
        request_count,
        progress: BatchProgress::default(),
    };
    let contents = Contents { description, input, ..Contents::default() };
    let job =
        Job::new(generate_id(), &requester.caller, Kind::Batch(details), contents, window_seconds + RETENTION_SECONDS);
    let batch = describe_batch(&host, &job).await?;
    host.create_job(&requester, &job).await?;
    Ok(Json(batch))
}

/// OpenAI allows only `24h`, which is too short for a slow model.
fn take_window(fields: &mut Fields) -> Result<(String, u64), ApiError> {
    let text: String = fields.take_required("completion_window")?;
    match humantime::parse_duration(&text.to_lowercase()).map(|duration| duration.as_secs()) {
        Ok(seconds @ 1..=RETENTION_SECONDS) => Ok((text, seconds)),
        _ => Err(fields.build_error(
            "completion_window",
            format!("expected a duration such as \"24h\", up to \"30d\", got {text:?}"),
        )),
    }
}

async fn count_requests(host: &JobHost, input: &Content) -> Result<u32, ApiError> {
    let (mut lines, mut request_count) = (LineReader::new(host.stream_content(input)), 0);
    while request_count <= MAX_REQUEST_COUNT && lines.read_line().await?.is_some() {
        request_count += 1;
    }
    match request_count {
        0 => Err(ApiError::from_parameter("input_file_id", "the file has no requests")),
        1..=MAX_REQUEST_COUNT => Ok(request_count),
        _ => {
            Err(ApiError::from_parameter("input_file_id", format!("the file has more than {MAX_REQUEST_COUNT} lines")))
        }
    }
}

async fn list_batches(
    State(host): State<Arc<JobHost>>,
    requester: Requester,
    uri: Uri,
) -> Result<Json<Value>, ApiError> {
    let (options, jobs): (ListOptions, _) = (parse_query(&uri)?, host.list_jobs(&requester).await?);
    let batches = jobs.into_iter().filter(|job| matches!(job.details.kind, Kind::Batch(_)));
    let items = batches.map(|job| (format!("{BATCH_PREFIX}{}", job.id), job)).collect();
    let (jobs, has_more) = options.select_page(items, DEFAULT_LIST_LENGTH, MAX_LIST_LENGTH)?;
    let objects = futures::future::try_join_all(jobs.iter().map(|job| describe_batch(&host, job))).await?;
    Ok(Json(build_list(objects, has_more)))
}

async fn retrieve_batch(
    State(host): State<Arc<JobHost>>,
    requester: Requester,
    Path(name): Path<String>,
) -> Result<Json<Value>, ApiError> {
    Ok(Json(describe_batch(&host, &host.find_job(&requester, BATCH_PREFIX, &name).await?).await?))
}

/// The results so far become its files.
async fn cancel_batch(
    State(host): State<Arc<JobHost>>,
    requester: Requester,
    Path(name): Path<String>,
) -> Result<Json<Value>, ApiError> {
    let id = host.find_job(&requester, BATCH_PREFIX, &name).await?.id;
    let job = host.update_job(id, |job| job.end_job(Outcome::Cancelled)).await?;
    Ok(Json(describe_batch(&host, &job.ok_or_else(|| build_not_found_error(&name))?).await?))
}

async fn describe_batch(host: &JobHost, job: &Job) -> Result<Value, ApiError> {
    let Kind::Batch(details) = &job.details.kind else { return Err(build_not_found_error(BATCH_PREFIX)) };
    let (status, error) = match job.get_outcome() {
        None => ("in_progress", None),
        Some(Outcome::Completed) => (if details.progress.expired_count > 0 { "expired" } else { "completed" }, None),
        Some(Outcome::Cancelled) => ("cancelled", None),
        Some(Outcome::Failed(body)) => ("failed", serde_json::from_str::<Value>(body).ok()),
    };
    let get_end_time = |name| job.details.end.as_ref().filter(|_| status == name).map(|end| end.unix_seconds);
    let get_file_id = |role| File::from_job(job, role).map(|file| file.object["id"].clone());
    let progress = details.progress;
    let mut batch = json!({
        "id": format!("{BATCH_PREFIX}{}", job.id),
        "status": status,
        "errors": error.map(|body| json!({"object": "list", "data": [{"code": body["error"]["code"], "message": body["error"]["message"]}]})),
        "output_file_id": get_file_id(FileRole::Output),
        "error_file_id": get_file_id(FileRole::Errors),
        "created_at": job.details.created_unix_seconds,
        "in_progress_at": job.details.created_unix_seconds,
        "expires_at": details.deadline_unix_seconds,
        "finalizing_at": get_end_time("completed"),
        "completed_at": get_end_time("completed"),
        "failed_at": get_end_time("failed"),
        "expired_at": get_end_time("expired"),
        "cancelling_at": get_end_time("cancelled"),
        "cancelled_at": get_end_time("cancelled"),
        "request_counts": {"total": details.request_count, "completed": progress.completed_count, "failed": progress.failed_count},
        "usage": {
            "input_tokens": progress.input_tokens,
            "input_tokens_details": {"cached_tokens": progress.cached_tokens},
            "output_tokens": progress.output_tokens,
            "output_tokens_details": {"reasoning_tokens": progress.reasoning_tokens},
            "total_tokens": progress.input_tokens + progress.output_tokens,
        },
    });
    if let (Value::Object(batch), Value::Object(description)) =
        (&mut batch, host.read_description(&job.contents).await?)
    {
        batch.extend(description);
    }
    Ok(batch)
}
