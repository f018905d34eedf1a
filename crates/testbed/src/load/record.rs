//! One streamed chat request, with everything that the client sent and received.

use crate::Endpoint;
use anyhow::{Result, ensure};
use eventsource_stream::{EventStreamError, Eventsource};
use futures::{StreamExt, TryStreamExt};
use http_body_util::BodyExt;
use hyper::{Method, StatusCode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// A node sends its first heartbeat 100 s after the request. The margin allows for a step of the clock.
const MIN_HEARTBEAT_AGE_SECONDS: f64 = 95.0;

/// What a request is in its conversation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TurnKind {
    #[default]
    FirstTurn,
    FollowUp,
    Document,
    Edit,
    Regeneration,
}

/// How a request ended, as the client saw it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// A finish reason, `[DONE]` and a clean end of the body.
    Completed,
    /// The stream carried an error event.
    ErrorEvent(String),
    /// A status other than 200, with an error object.
    Refused { status: u16, message: String },
    /// The node accepted no connection.
    Unreachable(String),
    /// The connection broke before the end of the body.
    TransportError(String),
    /// The client closed the connection.
    #[default]
    Cancelled,
    /// The body ended cleanly with neither a finish reason and `[DONE]` nor an error event.
    Truncated,
    /// The response broke the protocol.
    Malformed(String),
    /// The client's timeout passed without a token or an end.
    TimedOut,
}

/// Times are seconds since the Unix epoch, so that records from several processes can be merged.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestRecord {
    pub node: String,
    pub kind: TurnKind,
    pub request: Value,
    pub start_time: f64,
    pub end_time: f64,
    pub outcome: Outcome,
    /// The arrival of each chunk that carried text.
    pub chunk_times: Vec<f64>,
    /// The arrival of the first comment that says that a stage is unavailable.
    pub outage_notice_time: Option<f64>,
    /// The arrival of the first later `waiting` comment with another reason, which a working chain sends.
    pub resumption_notice_time: Option<f64>,
    /// The arrival of each comment, including keep-alives. Not stored.
    #[serde(skip)]
    pub comment_times: Vec<f64>,
    /// The `chain` comments.
    #[serde(default)]
    pub chains: Vec<ChainUse>,
    pub text: String,
    pub logprobs: Vec<Value>,
    /// Every distinct `system_fingerprint`. A chunk without one adds the empty string, unless it is a heartbeat before the first token.
    pub fingerprints: BTreeSet<String>,
    pub finish_reason: Option<String>,
    pub usage: Option<Usage>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChainUse {
    pub id: String,
    pub first_token: u64,
    /// The arrival of the comment, which directly precedes that token.
    #[serde(default)]
    pub time: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub prompt_tokens: u64,
    pub completion_tokens: u64,
    pub cached_tokens: u64,
}

pub fn get_unix_time() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

/// Sends one request and records its stream.
#[derive(Clone, Debug)]
pub struct ChatClient {
    pub endpoint: Endpoint,
    /// The longest wait for the next event. Comments and heartbeats do not count, since a hung stream has them too.
    pub event_timeout: Duration,
    pub cancellation: CancellationToken,
}

impl ChatClient {
    pub fn new(endpoint: &Endpoint, event_timeout: Duration) -> Self {
        Self { endpoint: endpoint.clone(), event_timeout, cancellation: CancellationToken::new() }
    }

    /// Posts `request`, which must ask for a stream, to `/v1/chat/completions`.
    pub async fn record_request(&self, request: Value) -> RequestRecord {
        self.observe_request(request, |_| {}).await
    }

    /// Like [`Self::record_request`], and fails unless the request completes.
    pub async fn complete_request(&self, request: Value) -> Result<RequestRecord> {
        let record = self.record_request(request).await;
        record.check_completion()?;
        Ok(record)
    }

    /// Like [`Self::record_request`], and calls `on_text` after each chunk that carried text.
    pub async fn observe_request(&self, request: Value, on_text: impl FnMut(&RequestRecord)) -> RequestRecord {
        let node = self.endpoint.name.clone();
        let mut record = RequestRecord { node, request, start_time: get_unix_time(), ..Default::default() };
        let exchange = async {
            match self.endpoint.open_connection().await {
                Ok(stream) => self.exchange_messages(stream, &mut record, on_text).await,
                Err(error) => Outcome::Unreachable(error.to_string()),
            }
        };
        let outcome = self.cancellation.run_until_cancelled(exchange).await.unwrap_or(Outcome::Cancelled);
        RequestRecord { outcome, end_time: get_unix_time(), ..record }
    }

    async fn exchange_messages(
        &self,
        stream: TcpStream,
        record: &mut RequestRecord,
        mut on_text: impl FnMut(&RequestRecord),
    ) -> Outcome {
        let sending =
            self.endpoint.send_request(stream, Method::POST, "/v1/chat/completions", record.request.to_string());
        let response = match tokio::time::timeout(self.event_timeout, sending).await {
            Ok(Ok(response)) => response,
            Ok(Err(error)) => return Outcome::TransportError(format!("{error:#}")),
            Err(_) => return Outcome::TimedOut,
        };
        let status = response.status();
        if status != StatusCode::OK {
            return match tokio::time::timeout(self.event_timeout, response.into_body().collect()).await {
                Ok(Ok(body)) => classify_refusal(status, &body.to_bytes()),
                Ok(Err(error)) => Outcome::TransportError(error.to_string()),
                Err(_) => Outcome::TimedOut,
            };
        }
        let (comments, mut line) = (Mutex::new(Vec::new()), Vec::new());
        let body = response.into_body().into_data_stream().inspect_ok(|bytes| {
            for piece in bytes.split_inclusive(|&byte| byte == b'\n') {
                line.extend(piece);
                if let Some(complete_line) = line.strip_suffix(b"\n") {
                    let comment = complete_line.strip_prefix(b": ").map(String::from_utf8_lossy);
                    comments.lock().extend(comment.map(|text| (text.into_owned(), get_unix_time())));
                    line.clear();
                }
            }
        });
        let mut events = body.eventsource();
        let mut outcome = Outcome::Truncated;
        let mut progress_time = Instant::now();
        loop {
            let timeout = self.event_timeout.saturating_sub(progress_time.elapsed());
            let data = match tokio::time::timeout(timeout, events.next()).await {
                Ok(Some(Ok(event))) => event.data,
                Ok(None) => return outcome,
                Ok(Some(Err(EventStreamError::Transport(error)))) => return Outcome::TransportError(error.to_string()),
                Ok(Some(Err(error))) => return Outcome::Malformed(error.to_string()),
                Err(_) => return Outcome::TimedOut,
            };
            for (comment, time) in std::mem::take(&mut *comments.lock()) {
                if let Err(error) = record.apply_comment(&comment, time) {
                    return Outcome::Malformed(format!("{error}: {comment}"));
                }
            }
            let chunk_count = record.chunk_times.len();
            match record.apply_event(&data, &mut outcome) {
                Ok(EventKind::Heartbeat) => {}
                Ok(EventKind::Progress) => progress_time = Instant::now(),
                Err(error) => return Outcome::Malformed(format!("{error}: {data}")),
            }
            if record.chunk_times.len() > chunk_count {
                on_text(record);
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum EventKind {
    Heartbeat,
    Progress,
}

/// A heartbeat has an empty delta, or begins a stream that belongs to no plan yet.
fn classify_chunk(chunk: &Value) -> EventKind {
    let choice = &chunk["choices"][0];
    let is_early_start =
        chunk["system_fingerprint"].is_null() && choice["delta"] == json!({"role": "assistant", "content": ""});
    let has_result =
        [&choice["logprobs"], &choice["finish_reason"], &chunk["usage"]].iter().any(|value| !value.is_null());
    if !has_result && (is_early_start || choice["delta"] == json!({})) {
        EventKind::Heartbeat
    } else {
        EventKind::Progress
    }
}

fn classify_refusal(status: StatusCode, body: &[u8]) -> Outcome {
    match serde_json::from_slice::<Value>(body).unwrap_or_default()["error"]["message"].as_str() {
        Some(message) => Outcome::Refused { status: status.as_u16(), message: message.to_owned() },
        None => {
            Outcome::Malformed(format!("status {status} without an error object: {}", String::from_utf8_lossy(body)))
        }
    }
}

impl RequestRecord {
    pub fn check_completion(&self) -> Result<()> {
        ensure!(self.outcome == Outcome::Completed, "a request to {} ended with {:?}", self.node, self.outcome);
        Ok(())
    }

    pub fn get_time_to_first_token(&self) -> Option<f64> {
        Some(self.chunk_times.first()? - self.start_time)
    }

    /// The seconds from `return_time`, the end of an outage, to the second step after the stream's longest gap.
    pub fn measure_resumption(&self, return_time: f64) -> Option<f64> {
        let (_, gap_end) = self.list_gaps().zip(self.chunk_times.iter().skip(1)).max_by(|a, b| a.0.total_cmp(&b.0))?;
        // Tokens that were in flight can arrive at once, before the stream has really resumed.
        let later_time = self.chunk_times.iter().find(|&&time| time > gap_end + 0.002)?;
        Some(later_time - return_time)
    }

    /// The seconds between consecutive chunks of text.
    pub fn list_gaps(&self) -> impl Iterator<Item = f64> + Clone {
        self.chunk_times.windows(2).map(|pair| pair[1] - pair[0])
    }

    /// A chunk can carry several tokens, such as the bytes of one character.
    pub fn get_tokens_per_chunk(&self) -> f64 {
        self.usage.map_or(1.0, |usage| usage.completion_tokens as f64 / self.chunk_times.len().max(1) as f64)
    }

    /// The epoch in the stream's `system_fingerprint`, if there is exactly one.
    pub fn get_epoch(&self) -> Option<u64> {
        self.fingerprints.first().filter(|_| self.fingerprints.len() == 1)?.strip_prefix("epoch-")?.parse().ok()
    }

    /// Whether the answer could end at the stop token, and reached `max_tokens` instead. A small model then usually
    /// repeats itself, which any drafter predicts.
    pub fn has_missed_stop_token(&self) -> bool {
        self.request["ignore_eos"] == false && self.finish_reason.as_deref() == Some("length")
    }

    /// Whether the cluster failed or refused the request.
    pub fn has_failed(&self) -> bool {
        !matches!(self.outcome, Outcome::Completed | Outcome::Cancelled)
    }

    fn apply_comment(&mut self, comment: &str, time: f64) -> Result<()> {
        self.comment_times.push(time);
        match comment.split_once(' ') {
            Some(("waiting", value)) if value.contains("stage-unavailable") => {
                _ = self.outage_notice_time.get_or_insert(time)
            }
            Some(("waiting", _)) if self.outage_notice_time.is_some() => {
                _ = self.resumption_notice_time.get_or_insert(time)
            }
            Some(("chain", value)) => self.chains.push(ChainUse { time, ..serde_json::from_str(value)? }),
            _ => {}
        }
        Ok(())
    }

    /// Adds the data of one server-sent event. `outcome` is what the stream would be if the body ended now.
    fn apply_event(&mut self, data: &str, outcome: &mut Outcome) -> Result<EventKind> {
        if data == "[DONE]" {
            if *outcome == Outcome::Truncated && self.finish_reason.is_some() {
                *outcome = Outcome::Completed;
            }
            return Ok(EventKind::Progress);
        }
        ensure!(*outcome == Outcome::Truncated, "an event follows the end of the stream");
        let chunk: Value = serde_json::from_str(data)?;
        if let Some(message) = chunk["error"]["message"].as_str() {
            *outcome = Outcome::ErrorEvent(message.to_owned());
            return Ok(EventKind::Progress);
        }
        let choice = &chunk["choices"][0];
        let kind = classify_chunk(&chunk);
        // A stream that waits long for its first token has heartbeats before it belongs to a plan.
        let may_lack_plan = kind == EventKind::Heartbeat
            && self.fingerprints.is_empty()
            && get_unix_time() - self.start_time >= MIN_HEARTBEAT_AGE_SECONDS;
        if !(may_lack_plan && chunk["system_fingerprint"].is_null()) {
            self.fingerprints.insert(chunk["system_fingerprint"].as_str().unwrap_or_default().to_owned());
        }
        if let Some(content) = choice["delta"]["content"].as_str().filter(|content| !content.is_empty()) {
            ensure!(self.finish_reason.is_none(), "text follows the finish reason");
            self.chunk_times.push(get_unix_time());
            self.text += content;
        }
        self.logprobs.extend(choice["logprobs"]["content"].as_array().into_iter().flatten().cloned());
        if let Some(reason) = choice["finish_reason"].as_str() {
            self.finish_reason = Some(reason.to_owned());
        }
        if chunk["usage"].is_object() {
            let read_count = |pointer| chunk["usage"].pointer(pointer).and_then(Value::as_u64).unwrap_or(0);
            self.usage = Some(Usage {
                prompt_tokens: read_count("/prompt_tokens"),
                completion_tokens: read_count("/completion_tokens"),
                cached_tokens: read_count("/prompt_tokens_details/cached_tokens"),
            });
        }
        Ok(kind)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    fn build_chunk(fingerprint: Option<&str>, delta: Value) -> String {
        json!({"system_fingerprint": fingerprint, "choices": [{"delta": delta}]}).to_string()
    }

    #[tokio::test]
    async fn stream_with_only_heartbeats_times_out() -> Result<()> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let endpoint =
            Endpoint { name: "mock".into(), address: listener.local_addr()?, namespace: None, api_key: None };
        tokio::spawn(async move {
            let (mut stream, _) = listener.accept().await?;
            stream.read_u8().await?;
            stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
            let event = format!("data: {}\n\n", build_chunk(Some("epoch-1"), json!({})));
            for _ in 0..500 {
                stream.write_all(event.as_bytes()).await?;
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            anyhow::Ok(())
        });
        let record = ChatClient::new(&endpoint, Duration::from_secs(1)).record_request(json!({})).await;
        assert_eq!(record.outcome, Outcome::TimedOut);
        Ok(())
    }

    #[test]
    fn first_chunk_may_lack_a_fingerprint_only_after_a_long_wait() {
        for (age_seconds, expected_epoch) in [(0.0, None), (100.0, Some(1))] {
            let mut record = RequestRecord { start_time: get_unix_time() - age_seconds, ..Default::default() };
            let start_chunk = build_chunk(None, json!({"role": "assistant", "content": ""}));
            for chunk in [start_chunk, build_chunk(Some("epoch-1"), json!({"content": "a"}))] {
                record.apply_event(&chunk, &mut Outcome::Truncated).unwrap();
            }
            assert_eq!(record.get_epoch(), expected_epoch, "after {age_seconds} s");
        }
    }
}
