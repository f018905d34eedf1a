//! Runs one attempt of a background response.

use super::host::{JobHost, SMALL_CONTENT_BYTES};
use super::job::{Job, Kind, Outcome, ResponseDetails};
use super::runner::{retry_write, wait_after_failed_write};
use crate::caller::Caller;
use crate::error::{ApiError, convert_failure};
use crate::generation::{Encoder, FragmentList, Update, collect_response};
use crate::protocols::start_background_response;
use axum::body::Body;
use axum::http::StatusCode;
use layerpool_jobs::{Content, ContentWriter, StoreError};
use std::sync::Arc;
use tokio::sync::watch;

/// Each attempt numbers its events from a multiple of this, so a client's last number says which attempt it has seen.
pub const ATTEMPT_STRIDE: u64 = 10_000_000;
/// `response.created` and `response.queued` precede every attempt.
pub const COMMON_EVENT_COUNT: u64 = 2;
/// A request that makes every primary fail must not do so for ever.
const MAX_ATTEMPT_COUNT: u64 = 50;

/// The events of a running attempt. Those that end it appear only in the confirmed record.
pub struct EventLog {
    pub attempt_index: u64,
    pub content: Content,
    /// What follows `content`.
    pub tail: Vec<u8>,
}

/// Dropping it tells the readers that the attempt has ended.
struct EventWriter {
    log: Arc<watch::Sender<Option<EventLog>>>,
    writer: ContentWriter,
    unflushed_bytes: usize,
}

impl Drop for EventWriter {
    fn drop(&mut self) {
        self.log.send_replace(None);
    }
}

impl EventWriter {
    /// On a full disk the events stay in memory.
    async fn append_events(&mut self, events: &[u8]) {
        self.log.send_modify(|log| log.iter_mut().for_each(|log| log.tail.extend_from_slice(events)));
        _ = self.writer.append_bytes(events).await;
        self.unflushed_bytes += events.len();
        if self.unflushed_bytes >= SMALL_CONTENT_BYTES {
            self.unflushed_bytes = 0;
            if let Ok(content) = self.writer.flush_content().await {
                self.log.send_modify(|log| {
                    log.iter_mut().for_each(|log| (log.content, log.tail) = (content.clone(), Vec::new()))
                });
            }
        }
    }

    async fn finish_log(&mut self, last_events: &[u8]) -> Content {
        _ = self.writer.append_bytes(last_events).await;
        loop {
            match self.writer.flush_content().await {
                Ok(content) => return content,
                Err(error) => wait_after_failed_write(&error).await,
            }
        }
    }
}

pub async fn run_response(
    host: &JobHost,
    caller: &Caller,
    job: &Job,
    details: &ResponseDetails,
) -> Result<(), ApiError> {
    if details.attempt_count >= MAX_ATTEMPT_COUNT {
        let message = format!("the response was interrupted {MAX_ATTEMPT_COUNT} times");
        return Err(ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, "internal_error", message));
    }
    let _permits = host.response_permits.acquire_permits(caller.get_queue_key()).await;
    let input = &job.contents.input;
    let body = match input.parts.len() {
        1 => Body::from(host.read_content(input).await?),
        // It is read only once it has its turn in memory. A missing part would then look like an invalid request.
        _ => {
            futures::TryStreamExt::try_for_each(host.stream_content(input), async |_| Ok(())).await?;
            Body::from_stream(host.stream_content(input))
        }
    };
    let origin = (details.seed.parse().map_err(convert_failure)?, job.details.created_unix_seconds, details.model);
    let (choices, mut encoder) =
        start_background_response(&host.state, &host.refresh_caller(caller), body, origin).await?;
    let mut choices = choices.with_id(&job.id.to_string(), job.details.created_unix_seconds);
    let mut events =
        EventWriter { log: host.get_event_log(job.id), writer: ContentWriter::new(&host.store), unflushed_bytes: 0 };
    let attempt_index = details.attempt_count;
    encoder.sequence_number = attempt_index * ATTEMPT_STRIDE + COMMON_EVENT_COUNT;
    let last_events = loop {
        let text = match choices.receive_update().await? {
            Update::Started => {
                // No client sees a number that a later attempt could use again.
                let job = retry_write(|| host.update_job(job.id, |job| count_attempt(job, attempt_index))).await;
                job.filter(|job| job.details.end.is_none() && get_attempt_count(job) == attempt_index + 1)
                    .ok_or(StoreError::Unavailable)?;
                events.log.send_replace(Some(EventLog {
                    attempt_index,
                    content: Content::default(),
                    tail: Vec::new(),
                }));
                encoder.encode_start(choices.get_current())
            }
            Update::Output(output) => encoder.encode_output(choices.get_current(), &output),
            _ => continue,
        };
        let text =
            FragmentList::new(choices.get_current(), text, encoder.get_fragments(), Vec::new()).encode_bytes().await;
        if choices.has_ended() {
            break text;
        }
        events.append_events(&text).await;
    };
    let response = collect_response(choices, encoder).await?.encode_bytes().await;
    let (log, (output, _writer)) =
        (events.finish_log(&last_events).await, retry_write(|| host.write_content(&response)).await);
    let complete_job = |mut job: Job| {
        (job.contents.log, job.contents.output) = (log.clone(), output.clone());
        job.end_job(Outcome::Completed).filter(|job| get_attempt_count(job) == attempt_index + 1)
    };
    retry_write(|| host.update_job(job.id, complete_job)).await;
    Ok(())
}

pub fn get_attempt_count(job: &Job) -> u64 {
    if let Kind::Response(details) = &job.details.kind { details.attempt_count } else { 0 }
}

fn count_attempt(mut job: Job, attempt_index: u64) -> Option<Job> {
    let Kind::Response(details) = &mut job.details.kind else { return None };
    let is_next =
        job.details.end.is_none() && std::mem::replace(&mut details.attempt_count, attempt_index + 1) == attempt_index;
    is_next.then_some(job)
}
