//! Streams the events of a background response from any point, while it runs or afterward. They are those of one attempt.

use super::host::{JobHost, build_not_found_error};
use super::job::{Outcome, RESPONSE_PREFIX};
use super::response_runner::{ATTEMPT_STRIDE, COMMON_EVENT_COUNT, get_attempt_count};
use super::responses::apply_failure;
use crate::error::ApiError;
use crate::generation::StreamFormat;
use crate::keep_alive::KEEP_ALIVE_INTERVAL;
use crate::protocols::{ResponseEncoder, encode_named_event};
use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures::stream;
use layerpool_jobs::{Content, Part};
use layerpool_types::JobId;
use serde_json::{Value, json};
use std::convert::Infallible;
use std::sync::Arc;
use tokio::time::timeout;

/// An event is its name, its data and an empty line.
const LINES_PER_EVENT: u64 = 3;

struct EventReader {
    host: Arc<JobHost>,
    id: JobId,
    /// The queued response.
    description: Value,
    /// Of the last event that the client had before.
    starting_after: Option<u64>,
    /// Known once the client has an event of one attempt.
    attempt_index: Option<u64>,
    /// What has been read of that attempt's log.
    byte_count: u64,
    line_count: u64,
}

enum Progress {
    Bytes(Vec<u8>),
    /// With the offset of the first unread byte.
    Part(Part, usize),
    Pending,
    Completed,
    Failed(Outcome),
}

pub fn stream_events(host: Arc<JobHost>, id: JobId, description: Value, starting_after: Option<u64>) -> Response {
    let common_events = ["response.created", "response.queued"].into_iter().zip(0..COMMON_EVENT_COUNT);
    let common_events = common_events.filter(|(_, number)| Some(*number) > starting_after);
    let encode_event =
        |(name, number)| encode_named_event(name, json!({"response": description, "sequence_number": number}));
    let first_text = String::from_iter(common_events.map(encode_event));
    let attempt_index =
        starting_after.filter(|number| *number >= COMMON_EVENT_COUNT).map(|number| number / ATTEMPT_STRIDE);
    let reader = EventReader { host, id, description, starting_after, attempt_index, byte_count: 0, line_count: 0 };
    let texts = stream::unfold((Some(first_text), Some(reader)), async |(first_text, reader)| {
        let mut reader = reader?;
        let (text, is_last) = match first_text {
            Some(text) => (text.into_bytes(), false),
            None => match timeout(KEEP_ALIVE_INTERVAL, reader.read_events()).await {
                Ok(result) => {
                    result.unwrap_or_else(|error| (reader.encode_error(error.build_body()).into_bytes(), true))
                }
                Err(_) if reader.line_count % LINES_PER_EVENT == 0 => (b": keep-alive\n\n".to_vec(), false),
                Err(_) => (Vec::new(), false),
            },
        };
        Some((Ok::<_, Infallible>(text), (None, (!is_last).then_some(reader))))
    });
    (StreamFormat::ServerSentEvents.build_headers(), Body::from_stream(texts)).into_response()
}

impl EventReader {
    /// Returns the next events, and whether they end the stream. It is safe to cancel.
    async fn read_events(&mut self) -> Result<(Vec<u8>, bool), ApiError> {
        let log = self.host.get_event_log(self.id);
        let (mut log_changes, mut store_changes) = (log.subscribe(), self.host.store.watch_changes());
        loop {
            let bytes = match self.find_progress()? {
                Progress::Bytes(bytes) => bytes,
                Progress::Part(part, offset) => self.host.store.read_part(part).await?.split_off(offset),
                Progress::Pending => {
                    tokio::select! {
                        _ = log_changes.changed() => {}
                        _ = store_changes.changed() => {}
                    }
                    continue;
                }
                Progress::Completed => return Ok((Vec::new(), true)),
                Progress::Failed(outcome) => return Ok((self.encode_failure(&outcome).into_bytes(), true)),
            };
            let events = self.skip_earlier_events(bytes);
            if !events.is_empty() {
                return Ok((events, false));
            }
        }
    }

    fn find_progress(&mut self) -> Result<Progress, ApiError> {
        // The log disappears only after the record has its events, so it is locked first.
        let log = self.host.get_event_log(self.id);
        let log = log.borrow();
        let job = self
            .host
            .get_job(self.id)
            .ok_or_else(|| build_not_found_error(&format!("{RESPONSE_PREFIX}{}", self.id)))?;
        let (attempt_index, content, tail) = match (job.get_outcome(), &*log) {
            (Some(Outcome::Completed), _) => (get_attempt_count(&job) - 1, &job.contents.log, None),
            (Some(outcome), _) => return Ok(Progress::Failed(outcome.clone())),
            (None, Some(log)) => (log.attempt_index, &log.content, Some(&log.tail)),
            (None, None) => return self.attempt_index.map_or(Ok(Progress::Pending), |_| Err(build_restart_error())),
        };
        if *self.attempt_index.get_or_insert(attempt_index) != attempt_index {
            return Err(build_restart_error());
        }
        Ok(match (find_part(content, self.byte_count), tail) {
            (Ok((part, offset)), _) => Progress::Part(part, offset),
            (Err(_), None) => Progress::Completed,
            (Err(offset), Some(tail)) if offset < tail.len() => Progress::Bytes(tail[offset..].to_vec()),
            (Err(_), Some(_)) => Progress::Pending,
        })
    }

    fn skip_earlier_events(&mut self, mut bytes: Vec<u8>) -> Vec<u8> {
        let mut skipped_bytes = 0;
        for line in bytes.split_inclusive(|&byte| byte == b'\n') {
            skipped_bytes += if Some(self.get_next_number()) > self.starting_after { 0 } else { line.len() };
            self.line_count += u64::from(line.ends_with(b"\n"));
        }
        self.byte_count += bytes.len() as u64;
        bytes.split_off(skipped_bytes)
    }

    fn get_next_number(&self) -> u64 {
        self.attempt_index.unwrap_or(0) * ATTEMPT_STRIDE + COMMON_EVENT_COUNT + self.line_count / LINES_PER_EVENT
    }

    /// It repeats the last number, so that a client that continues after it misses nothing.
    fn encode_error(&self, body: Value) -> String {
        let mut data = ResponseEncoder::build_error_event(body);
        data["sequence_number"] = self.starting_after.max(Some(self.get_next_number() - 1)).into();
        encode_named_event("error", data)
    }

    fn encode_failure(&mut self, outcome: &Outcome) -> String {
        let number = self.get_next_number().max(self.starting_after.unwrap_or(0).saturating_add(1));
        let mut data = ResponseEncoder::build_error_event(apply_failure(&mut self.description, outcome));
        data["sequence_number"] = number.into();
        let last_data = json!({"response": self.description, "sequence_number": number + 1});
        encode_named_event("error", data) + &encode_named_event("response.failed", last_data)
    }
}

/// The part that has the byte at `offset`, and the offset within it. Otherwise the offset beyond the content's end.
fn find_part(content: &Content, offset: u64) -> Result<(Part, usize), usize> {
    let mut offset = offset as usize;
    for &part in &content.parts {
        match offset.checked_sub(part.byte_count as usize) {
            Some(remainder) => offset = remainder,
            None => return Ok((part, offset)),
        }
    }
    Err(offset)
}

fn build_restart_error() -> ApiError {
    let message = "the response was interrupted and starts again, so its earlier events are void; stream it without `starting_after`";
    ApiError::new(StatusCode::CONFLICT, "response_restarted", message)
}
