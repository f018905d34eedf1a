//! Runs the requests of a batch that have no result yet. One write stores results together with the indexes of their requests,
//! so each request has exactly one, whatever is lost.

use super::batch_lines::{LineReader, MAX_LINE_BYTES, encode_result};
use super::host::{BATCH_REQUEST_COUNT, JobHost};
use super::job::{BatchDetails, BatchProgress, Contents, Job, Kind, Outcome};
use super::runner::{retry_request, retry_write};
use crate::caller::Caller;
use crate::error::{ApiError, convert_failure};
use crate::model_name::read_model_name;
use crate::protocols::{build_removal_error, run_batch_request};
use axum::body::Bytes;
use axum::http::StatusCode;
use layerpool_jobs::{Content, ContentWriter, MAX_PART_BYTES, StoreError};
use layerpool_types::{ContentHash, ModelUse};
use serde::Deserialize;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

/// A fault makes the cluster compute the results of this time again.
const WRITE_INTERVAL: Duration = Duration::from_secs(1);
/// A long line takes several of the permits, which so bound the memory of all lines.
const BYTES_PER_PERMIT: usize = MAX_LINE_BYTES / BATCH_REQUEST_COUNT;
/// A line up to this size is parsed on a thread of the network.
const MAX_SHORT_LINE_BYTES: usize = 16 << 10;
/// A sleeping machine's timers stop, so the deadline is compared with the clock this often.
const DEADLINE_CHECK_INTERVAL: Duration = Duration::from_secs(60);
const EXPIRY_CODE: &str = "batch_expired";

struct RequestResult {
    index: u32,
    custom_id: Option<String>,
    line_number: u64,
    response: Result<Vec<u8>, ApiError>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Usage {
    #[serde(alias = "prompt_tokens")]
    input_tokens: u64,
    #[serde(alias = "completion_tokens")]
    output_tokens: u64,
    #[serde(alias = "prompt_tokens_details")]
    input_tokens_details: TokenDetails,
    #[serde(alias = "completion_tokens_details")]
    output_tokens_details: TokenDetails,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct TokenDetails {
    cached_tokens: u64,
    reasoning_tokens: u64,
}

pub async fn run_batch(
    host: &Arc<JobHost>,
    caller: &Caller,
    job: &Job,
    details: &BatchDetails,
) -> Result<(), ApiError> {
    let _permits = tokio::select! {
        permits = host.batch_permits.acquire_permits(caller.get_queue_key()) => Some(permits),
        () = wait_for_deadline(details) => None,
    };
    let (sender, results) = mpsc::channel(16);
    tokio::try_join!(run_requests(host, caller, job, details, sender), store_results(host, job, details, results))
        .map(drop)
}

async fn run_requests(
    host: &Arc<JobHost>,
    caller: &Caller,
    job: &Job,
    details: &BatchDetails,
    results: mpsc::Sender<RequestResult>,
) -> Result<(), ApiError> {
    let log = host.read_content(&job.contents.log).await?;
    let finished_indexes = HashSet::<u32>::from_iter(log.as_chunks().0.iter().copied().map(u32::from_le_bytes));
    let (mut lines, mut custom_ids, mut tasks) =
        (LineReader::new(host.stream_content(&job.contents.input)), HashSet::new(), JoinSet::new());
    let shared = Arc::new((host.clone(), caller.clone().derive_batch_caller(), details.clone()));
    for index in 0..details.request_count {
        let line = lines.read_line().await?.ok_or(StoreError::PartMissing)?;
        let (line_number, byte_count, endpoint) = (line.number, line.bytes.len(), details.endpoint);
        let (custom_id, mut body) = match byte_count <= MAX_SHORT_LINE_BYTES {
            true => line.parse_request(endpoint),
            false => {
                tokio::task::spawn_blocking(move || line.parse_request(endpoint)).await.map_err(convert_failure)?
            }
        };
        if custom_id.as_ref().is_some_and(|id| !custom_ids.insert(ContentHash::hash_bytes(id.as_bytes()))) {
            body = Err(ApiError {
                code: "duplicate_custom_id",
                ..ApiError::from_parameter("custom_id", "an earlier line has this value")
            });
        }
        tokio::task::coop::consume_budget().await;
        if finished_indexes.contains(&index) {
            continue;
        }
        let permit_count = byte_count.div_ceil(BYTES_PER_PERMIT).min(BATCH_REQUEST_COUNT) as u32;
        let permits = tokio::select! {
            biased;
            () = wait_for_deadline(details) => {
                _ = results.send(RequestResult { index, custom_id, line_number, response: body.and(Err(build_expiry_error())) }).await;
                continue;
            }
            permits = host.batch_request_permits.clone().acquire_many_owned(permit_count) => permits,
        };
        let (shared, results) = (shared.clone(), results.clone());
        tasks.spawn(async move {
            let response = async { run_request(&shared.0, &shared.1, &shared.2, body?).await }.await;
            _ = results.send(RequestResult { index, custom_id, line_number, response }).await;
            drop(permits);
        });
        while tasks.try_join_next().is_some() {}
    }
    drop(results);
    tasks.join_all().await;
    Ok(())
}

async fn run_request(
    host: &JobHost,
    caller: &Caller,
    details: &BatchDetails,
    body: Bytes,
) -> Result<Vec<u8>, ApiError> {
    let added_name = (!details.added_names.is_empty())
        .then(|| read_model_name(&body))
        .filter(|name| details.added_names.contains(name));
    let run_attempt = || async {
        if let Some(name) = added_name {
            _ = host
                .state
                .backend
                .find_added_model(name, ModelUse::Generation)
                .await
                .ok_or_else(build_removal_error)?;
        }
        let response = run_batch_request(
            &host.state,
            &host.refresh_caller(caller),
            (details.endpoint, details.model),
            body.clone(),
        )
        .await?;
        // The model may have been removed after that check.
        added_name
            .is_none_or(|name| read_model_name(&response) == name)
            .then_some(response)
            .ok_or_else(build_removal_error)
    };
    tokio::select! {
        response = retry_request(run_attempt) => response,
        () = wait_for_deadline(details) => Err(build_expiry_error()),
    }
}

async fn wait_for_deadline(details: &BatchDetails) {
    while let seconds @ 1.. = details.deadline_unix_seconds.saturating_sub(crate::get_unix_seconds()) {
        sleep(Duration::from_secs(seconds).min(DEADLINE_CHECK_INTERVAL)).await;
    }
}

fn build_expiry_error() -> ApiError {
    ApiError::new(StatusCode::GONE, EXPIRY_CODE, "the request did not finish within the batch's completion_window")
}

/// Ends the batch with its last result. Fails with a retryable error if the record has changed otherwise.
async fn store_results(
    host: &JobHost,
    job: &Job,
    details: &BatchDetails,
    mut results: mpsc::Receiver<RequestResult>,
) -> Result<(), ApiError> {
    let (mut contents, mut progress) = (job.contents.clone(), details.progress);
    while let Some(result) = results.recv().await {
        let (mut output, mut errors, mut log) = (Vec::new(), Vec::new(), Vec::new());
        let (mut next_result, write_time) = (Some(result), Instant::now() + WRITE_INTERVAL);
        while let Some(RequestResult { index, custom_id, line_number, response }) = next_result.take() {
            let line =
                encode_result(&format!("batch_req_{}_{index}", job.id), custom_id.as_deref(), line_number, &response);
            if response.is_ok() { &mut output } else { &mut errors }.extend(line);
            log.extend(index.to_le_bytes());
            count_result(&mut progress, &response);
            if output.len() + errors.len() < MAX_PART_BYTES {
                next_result = timeout_at(write_time, results.recv()).await.ok().flatten();
            }
        }
        let extend_contents = || async {
            let additions = [(&contents.output, &output), (&contents.errors, &errors), (&contents.log, &log)];
            let [output, errors, log] = additions.map(|(content, bytes)| extend_content(host, content, bytes));
            let ((output, first), (errors, second), (log, third)) = tokio::try_join!(output, errors, log)?;
            Ok((Contents { output, errors, log, ..contents.clone() }, [first, second, third]))
        };
        let (new_contents, _writers) = retry_write(extend_contents).await;
        let add_results = |mut job: Job| {
            let Kind::Batch(details) = &mut job.details.kind else { return None };
            let is_complete = progress.completed_count + progress.failed_count == details.request_count;
            let is_current =
                job.details.end.is_none() && std::mem::replace(&mut job.contents, new_contents.clone()) == contents;
            details.progress = progress;
            if is_complete { job.end_job(Outcome::Completed) } else { Some(job) }.filter(|_| is_current)
        };
        let stored_job = retry_write(|| host.update_job(job.id, add_results)).await;
        stored_job.filter(|job| job.contents.log == new_contents.log).ok_or(StoreError::Unavailable)?;
        contents = new_contents;
    }
    Ok(())
}

async fn extend_content(
    host: &JobHost,
    content: &Content,
    bytes: &[u8],
) -> Result<(Content, ContentWriter), StoreError> {
    let mut writer = ContentWriter::extend_content(&host.store, content, bytes).await?;
    Ok((writer.flush_content().await?, writer))
}

fn count_result(progress: &mut BatchProgress, response: &Result<Vec<u8>, ApiError>) {
    #[derive(Deserialize)]
    struct Response {
        usage: Usage,
    }

    match response {
        Ok(body) => {
            let usage =
                serde_json::from_slice(body).map_or_else(|_| Usage::default(), |response: Response| response.usage);
            progress.completed_count += 1;
            progress.input_tokens += usage.input_tokens;
            progress.cached_tokens += usage.input_tokens_details.cached_tokens;
            progress.output_tokens += usage.output_tokens;
            progress.reasoning_tokens += usage.output_tokens_details.reasoning_tokens;
        }
        Err(error) => {
            progress.failed_count += 1;
            progress.expired_count += u32::from(error.code == EXPIRY_CODE);
        }
    }
}
