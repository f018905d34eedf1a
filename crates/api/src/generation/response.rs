//! Streamed and whole responses, with keep-alives. Neither can end cleanly without a stop reason or an error.

use super::choices::Choices;
use super::completion::{ChainUse, Completion, Output, Update};
use super::fragments::{Fragment, FragmentList};
use crate::error::{ApiError, convert_failure};
use crate::keep_alive::{KEEP_ALIVE_INTERVAL, UNBUFFERED_HEADER, send_line_feeds_until};
use axum::body::Body;
use axum::http::{HeaderName, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use serde::Serialize;
use serde_json::json;
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// How long a stream that has not started sends only comments. Some clients wait for an event: LangChain for 120 s,
/// Codex for 300 s and Claude Code for 600 s.
const FIRST_EVENT_TIMEOUT: Duration = Duration::from_secs(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StreamFormat {
    ServerSentEvents,
    /// It has no comments.
    JsonLines,
}

impl StreamFormat {
    pub const ALL: [Self; 2] = [Self::ServerSentEvents, Self::JsonLines];

    pub fn get_content_type(self) -> &'static str {
        match self {
            Self::ServerSentEvents => "text/event-stream",
            Self::JsonLines => "application/x-ndjson",
        }
    }

    pub fn build_headers(self) -> [(HeaderName, &'static str); 3] {
        [(header::CONTENT_TYPE, self.get_content_type()), (header::CACHE_CONTROL, "no-cache"), UNBUFFERED_HEADER]
    }

    /// SDKs skip comments, so every protocol can carry them. `value` is JSON.
    fn encode_comment(self, name: &str, value: impl std::fmt::Display) -> String {
        match self {
            Self::ServerSentEvents => format!(": {name} {value}\n\n"),
            Self::JsonLines => String::new(),
        }
    }
}

/// Writes one response in a protocol's format. The `encode_` methods return events in its `STREAM_FORMAT`.
pub trait Encoder: Send + 'static {
    type WholeResponse: Serialize;

    const STREAM_FORMAT: StreamFormat = StreamFormat::ServerSentEvents;

    /// Precedes the first output.
    fn encode_start(&mut self, completion: &Completion) -> String;

    /// Ends the stream if `output` has the last stop reason of the request's choices.
    fn encode_output(&mut self, completion: &Completion, output: &Output) -> String;

    /// An event without output, for clients whose idle timeout ignores comments. It may precede `encode_start`.
    fn encode_heartbeat(&mut self, completion: &Completion) -> String;

    /// Ends the stream, in a way on which the protocol's clients raise an error.
    fn encode_error(&mut self, completion: &Completion, error: &ApiError) -> String;

    /// Precedes `build_whole_response` for each choice after the first, in their order.
    fn add_choice(&mut self, _: &Completion, _: &Output) {}

    fn build_whole_response(self, completion: &Completion, output: &Output) -> Self::WholeResponse;

    /// What the placeholders in the encoder's JSON stand for, by index.
    fn get_fragments(&self) -> &[Fragment] {
        &[]
    }

    /// The completions that the request asks for.
    fn count_choices(&self) -> usize {
        1
    }

    /// The size of what the encoder keeps of the request.
    fn count_retained_bytes(&self) -> usize {
        0
    }
}

pub async fn build_response(choices: Choices, encoder: impl Encoder) -> Result<Response, ApiError> {
    match choices.get_current().request.is_streamed {
        true => build_streamed_response(choices, encoder).await,
        false => build_whole_response(choices, encoder).await,
    }
}

async fn build_streamed_response<E: Encoder>(choices: Choices, encoder: E) -> Result<Response, ApiError> {
    let mut events = EventStream { choices, encoder, last_event_time: Instant::now() };
    // A refusal is the first event, and becomes an HTTP status on which SDKs retry.
    let first_text = events.receive_text().await?;
    let first_text =
        E::STREAM_FORMAT.encode_comment("seed", &events.choices.get_completions()[0].request.seed) + &first_text;
    let first_text = events.build_fragments(first_text);
    let later_texts = stream::unfold(Some(events), async |events| {
        let mut events = events?;
        let (text, is_last) = match events.receive_text().await {
            Ok(text) => (text, events.choices.has_ended()),
            Err(error) => (events.encoder.encode_error(events.choices.get_current(), &error), true),
        };
        Some((events.build_fragments(text), (!is_last).then_some(events)))
    });
    let texts = stream::iter([first_text]).chain(later_texts).flat_map(FragmentList::encode_chunks);
    Ok((E::STREAM_FORMAT.build_headers(), Body::from_stream(texts.map(Ok::<_, Infallible>))).into_response())
}

/// Silence is measured on the encoder's text, since a token can add none: in a call, or in omitted reasoning.
struct EventStream<E> {
    choices: Choices,
    encoder: E,
    /// Comments are not events.
    last_event_time: Instant,
}

impl<E: Encoder> EventStream<E> {
    /// Returns text that is not empty within `KEEP_ALIVE_INTERVAL`.
    async fn receive_text(&mut self) -> Result<String, ApiError> {
        let (deadline, mut text) = (Instant::now() + KEEP_ALIVE_INTERVAL, String::new());
        while text.is_empty() {
            text = match timeout_at(deadline, self.choices.receive_update()).await {
                Ok(update) => self.encode_update(update?),
                Err(_) if E::STREAM_FORMAT == StreamFormat::JsonLines => return Ok(self.encode_heartbeat()),
                Err(_) => ": keep-alive\n\n".to_owned(),
            };
        }
        let has_started = self.choices.find_open_completion().is_some_and(|completion| completion.epoch.is_some());
        if self.last_event_time.elapsed() >= if has_started { KEEP_ALIVE_INTERVAL } else { FIRST_EVENT_TIMEOUT } {
            text += &self.encode_heartbeat();
        }
        Ok(text)
    }

    fn encode_heartbeat(&mut self) -> String {
        self.last_event_time = Instant::now();
        self.choices
            .find_open_completion()
            .map(|completion| self.encoder.encode_heartbeat(completion))
            .unwrap_or_default()
    }

    fn encode_update(&mut self, update: Update) -> String {
        let (completion, format) = (self.choices.get_current(), E::STREAM_FORMAT);
        let events = match update {
            Update::Started => self.encoder.encode_start(completion),
            Update::Output(output) if output.has_content() || output.stop_reason.is_some() => {
                self.encoder.encode_output(completion, &output)
            }
            Update::Output(_) => String::new(),
            // Comments describe the first choice.
            _ if completion.choice_index > 0 => String::new(),
            Update::Queued { position } => return format.encode_comment("queue-position", position),
            Update::Prefill(progress) => {
                let progress = json!({
                    "done_tokens": progress.processed_tokens,
                    "total_tokens": progress.prompt_tokens,
                    "remaining_seconds": progress.remaining_seconds.map(|seconds| seconds.ceil() as u32),
                });
                return format.encode_comment("prefill", progress);
            }
            Update::Waiting(reason) => return format.encode_comment("waiting", json!({"reason": reason.get_code()})),
            Update::Chain(chain) => return format.encode_comment("chain", json!(chain)),
        };
        if !events.is_empty() {
            self.last_event_time = Instant::now();
        }
        events
    }

    fn build_fragments(&self, text: String) -> FragmentList {
        FragmentList::new(self.choices.get_current(), text, self.encoder.get_fragments(), Vec::new())
    }
}

async fn build_whole_response(choices: Choices, encoder: impl Encoder) -> Result<Response, ApiError> {
    let request = choices.get_current().get_open_request().clone();
    let response = async {
        let text = collect_response(choices, encoder).await?;
        let length = [(header::CONTENT_LENGTH, text.count_bytes().await)];
        let body = Body::from_stream(text.encode_chunks().map(Ok::<_, Infallible>));
        Ok(([(header::CONTENT_TYPE, "application/json")], length, body).into_response())
    };
    send_line_feeds_until(&request, response).await
}

#[derive(Serialize)]
struct WholeResponse<'a, Fields> {
    #[serde(flatten)]
    fields: Fields,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    chains: &'a [ChainUse],
}

/// The JSON of a whole response. Output that `encoder` has already encoded is part of it.
pub async fn collect_response(mut choices: Choices, mut encoder: impl Encoder) -> Result<FragmentList, ApiError> {
    let mut outputs = Vec::from_iter(choices.get_completions().iter().map(|_| Output::default()));
    while !choices.has_ended() {
        if let Update::Output(output) = choices.receive_update().await? {
            outputs[choices.get_current().choice_index].append_output(output);
        }
    }
    let (completions, fragments) = (choices.get_completions(), encoder.get_fragments().to_vec());
    completions.iter().zip(&outputs).skip(1).for_each(|(completion, output)| encoder.add_choice(completion, output));
    let fields = encoder.build_whole_response(&completions[0], &outputs[0]);
    let text = serde_json::to_string(&WholeResponse { fields, chains: &completions[0].chains });
    let choice_tokens = outputs.into_iter().map(|output| output.tokens).collect();
    Ok(FragmentList::new(&completions[0], text.map_err(convert_failure)?, &fragments, choice_tokens))
}
