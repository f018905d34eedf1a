//! The primary's routes for files. A batch's output and error files are contents of its own record, so they appear with its end.

use super::host::{JobHost, Requester, build_not_found_error};
use super::job::{BATCH_PREFIX, Contents, FILE_PREFIX, Job, Kind, RETENTION_SECONDS};
use super::listing::{ListOptions, build_list};
use super::relay::parse_query;
use super::upload::receive_upload;
use crate::error::ApiError;
use axum::extract::{DefaultBodyLimit, Path, Request, State};
use axum::http::{StatusCode, Uri};
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use layerpool_jobs::{Content, Rank};
use serde_json::{Value, json};
use std::sync::Arc;

/// OpenAI's limits.
const MIN_RETENTION_SECONDS: u64 = 3600;
const MAX_LIST_LENGTH: usize = 10_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FileRole {
    Upload,
    Output,
    Errors,
}

impl FileRole {
    const ALL: [Self; 3] = [Self::Output, Self::Errors, Self::Upload];

    /// What follows the job's id in the file's.
    fn get_suffix(self) -> &'static str {
        match self {
            Self::Upload => "",
            Self::Output => "-output",
            Self::Errors => "-errors",
        }
    }

    fn select_content(self, contents: &mut Contents) -> &mut Content {
        match self {
            Self::Upload => &mut contents.input,
            Self::Output => &mut contents.output,
            Self::Errors => &mut contents.errors,
        }
    }
}

pub struct File {
    job: Job,
    role: FileRole,
    pub content: Content,
    pub object: Value,
}

impl File {
    /// `None` if `job` has no such file, or no longer.
    pub fn from_job(job: &Job, role: FileRole) -> Option<Self> {
        let (mut job, details) = (job.clone(), &job.details);
        let content = role.select_content(&mut job.contents).clone();
        let (name, purpose, created_at, expires_at) = match (&details.kind, role, &details.end) {
            (Kind::File { name }, FileRole::Upload, _) => {
                (name.clone(), "batch", details.created_unix_seconds, details.expires_unix_seconds)
            }
            (Kind::Batch(batch), FileRole::Output | FileRole::Errors, Some(end)) if !content.parts.is_empty() => {
                let name = format!("{BATCH_PREFIX}{}{}.jsonl", job.id, role.get_suffix());
                let expires_at = details.expires_unix_seconds.min(end.unix_seconds + batch.output_retention_seconds);
                (name, "batch_output", end.unix_seconds, expires_at)
            }
            _ => return None,
        };
        let object = json!({
            "id": format!("{FILE_PREFIX}{}{}", job.id, role.get_suffix()),
            "object": "file",
            "bytes": content.count_bytes(),
            "created_at": created_at,
            "expires_at": expires_at,
            "filename": name,
            "purpose": purpose,
            "status": "processed",
        });
        (crate::get_unix_seconds() < expires_at).then_some(Self { job, role, content, object })
    }
}

pub fn build_router() -> Router<Arc<JobHost>> {
    Router::new()
        .route("/v1/files", get(list_files).post(upload_file).layer(DefaultBodyLimit::disable()))
        .route("/v1/files/{id}", get(retrieve_file).delete(delete_file))
        .route("/v1/files/{id}/content", get(download_file))
}

pub async fn find_file(host: &JobHost, requester: &Requester, name: &str) -> Result<File, ApiError> {
    let split_name = |role: FileRole| Some((role, name.strip_prefix(FILE_PREFIX)?.strip_suffix(role.get_suffix())?));
    let (role, id) = FileRole::ALL.into_iter().find_map(split_name).ok_or_else(|| build_not_found_error(name))?;
    let prefix = if role == FileRole::Upload { FILE_PREFIX } else { BATCH_PREFIX };
    match host.find_job(requester, prefix, &format!("{prefix}{id}")).await {
        Err(error) if error.status != StatusCode::NOT_FOUND => Err(error),
        job => job.ok().and_then(|job| File::from_job(&job, role)).ok_or_else(|| build_not_found_error(name)),
    }
}

/// `None` unless `job` is a batch that still stores an expired file.
pub fn remove_expired_outputs(job: Job) -> Option<Job> {
    let is_expired = |role: &FileRole| job.details.end.is_some() && File::from_job(&job, *role).is_none();
    let roles = [FileRole::Output, FileRole::Errors].into_iter().filter(is_expired);
    roles.filter(|_| matches!(job.details.kind, Kind::Batch(_))).find_map(|role| remove_output(job.clone(), role))
}

fn remove_output(mut job: Job, role: FileRole) -> Option<Job> {
    let Rank::Final(deleted_count) = job.rank else { return None };
    job.rank = Rank::Final(deleted_count + 1);
    (!std::mem::take(role.select_content(&mut job.contents)).parts.is_empty()).then_some(job)
}

/// Validates the `anchor` and `seconds` of the parameter `name`.
pub fn check_retention(name: &str, anchor: Option<&str>, seconds: Option<u64>) -> Result<u64, ApiError> {
    match (anchor, seconds) {
        (None, None) => Ok(RETENTION_SECONDS),
        (Some("created_at"), Some(seconds @ MIN_RETENTION_SECONDS..=RETENTION_SECONDS)) => Ok(seconds),
        _ => {
            let reason = format!(
                "expected the anchor \"created_at\" and {MIN_RETENTION_SECONDS} to {RETENTION_SECONDS} seconds"
            );
            Err(ApiError::from_parameter(name, reason))
        }
    }
}

async fn upload_file(
    State(host): State<Arc<JobHost>>,
    requester: Requester,
    request: Request,
) -> Result<Json<Value>, ApiError> {
    let (job, _writer) = receive_upload(&host, &requester, request).await?;
    host.create_job(&requester, &job).await?;
    File::from_job(&job, FileRole::Upload)
        .map(|file| Json(file.object))
        .ok_or_else(|| build_not_found_error(FILE_PREFIX))
}

async fn list_files(State(host): State<Arc<JobHost>>, requester: Requester, uri: Uri) -> Result<Json<Value>, ApiError> {
    let (options, jobs): (ListOptions, _) = (parse_query(&uri)?, host.list_jobs(&requester).await?);
    let files = jobs.iter().flat_map(|job| FileRole::ALL.map(|role| File::from_job(job, role))).flatten();
    let objects = files
        .map(|file| file.object)
        .filter(|object| options.purpose.as_ref().is_none_or(|purpose| object["purpose"] == *purpose));
    let items = objects.map(|object| (object["id"].as_str().unwrap_or_default().to_owned(), object)).collect();
    let (objects, has_more) = options.select_page(items, MAX_LIST_LENGTH, MAX_LIST_LENGTH)?;
    Ok(Json(build_list(objects, has_more)))
}

async fn retrieve_file(
    State(host): State<Arc<JobHost>>,
    requester: Requester,
    Path(name): Path<String>,
) -> Result<Json<Value>, ApiError> {
    Ok(Json(find_file(&host, &requester, &name).await?.object))
}

async fn download_file(
    State(host): State<Arc<JobHost>>,
    requester: Requester,
    Path(name): Path<String>,
) -> Result<Response, ApiError> {
    host.send_content(&requester, &find_file(&host, &requester, &name).await?.content, "application/octet-stream").await
}

/// A running batch keeps its input.
async fn delete_file(
    State(host): State<Arc<JobHost>>,
    requester: Requester,
    Path(name): Path<String>,
) -> Result<Json<Value>, ApiError> {
    match find_file(&host, &requester, &name).await? {
        File { job, role: FileRole::Upload, .. } => host.delete_job(job.id).await?,
        File { job, role, .. } => drop(host.update_job(job.id, |job| remove_output(job, role)).await?),
    }
    Ok(Json(json!({"id": name, "object": "file", "deleted": true})))
}
