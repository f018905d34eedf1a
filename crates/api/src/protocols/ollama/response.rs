//! Ollama's responses. A stream has one on each line.

use super::Endpoint;
use crate::error::ApiError;
use crate::generation::{Completion, Encoder, Fragment, Output, StopReason, StreamFormat, ToolCall};
use crate::protocols::completions::build_chat_entry;
use serde::Serialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use std::time::SystemTime;

const LOGPROB_FRAGMENTS: &[Fragment] = &[Fragment::TokenArray(|model, token, _| build_chat_entry(model, token))];

pub struct OllamaEncoder {
    endpoint: Endpoint,
}

#[derive(Serialize)]
pub struct OllamaResponse {
    #[serde(flatten)]
    fields: Value,
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<Message>,
}

#[derive(Serialize)]
struct Message {
    #[serde(flatten)]
    fields: Value,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    tool_calls: Vec<Call>,
}

#[derive(Serialize)]
struct Call {
    id: String,
    function: Function,
}

#[derive(Serialize)]
struct Function {
    index: usize,
    name: String,
    /// It stays text, since a `Value` would round its numbers.
    arguments: Option<Box<RawValue>>,
}

impl Encoder for OllamaEncoder {
    type WholeResponse = OllamaResponse;

    const STREAM_FORMAT: StreamFormat = StreamFormat::JsonLines;

    fn encode_start(&mut self, _: &Completion) -> String {
        String::new()
    }

    fn encode_output(&mut self, completion: &Completion, output: &Output) -> String {
        serde_json::to_string(&self.build_response(completion, output)).expect("plain data always serializes") + "\n"
    }

    fn encode_heartbeat(&mut self, completion: &Completion) -> String {
        self.encode_output(completion, &Output::default())
    }

    fn encode_error(&mut self, _: &Completion, error: &ApiError) -> String {
        format!("{}\n", build_error_body(error))
    }

    fn build_whole_response(self, completion: &Completion, output: &Output) -> OllamaResponse {
        self.build_response(completion, output)
    }

    fn get_fragments(&self) -> &[Fragment] {
        LOGPROB_FRAGMENTS
    }
}

impl OllamaEncoder {
    pub fn new(endpoint: Endpoint) -> Self {
        Self { endpoint }
    }

    fn build_response(&self, completion: &Completion, output: &Output) -> OllamaResponse {
        let request = &completion.request;
        let mut fields =
            output.stop_reason.as_ref().map_or(json!({"done": false}), |reason| build_summary(completion, reason));
        fields["model"] = request.model.name.as_str().into();
        fields["created_at"] = humantime::format_rfc3339_micros(SystemTime::now()).to_string().into();
        if !output.tokens.is_empty() {
            fields["logprobs"] = match request.is_streamed {
                true => output.tokens.iter().map(|(token, _)| build_chat_entry(&request.model, token)).collect(),
                false => completion.build_placeholder(0),
            };
        }
        let mut message = (self.endpoint == Endpoint::Chat).then(|| Message {
            fields: json!({"role": "assistant"}),
            tool_calls: output.tool_calls.iter().map(convert_call).collect(),
        });
        let (texts, name) =
            message.as_mut().map_or((&mut fields, "response"), |message| (&mut message.fields, "content"));
        texts[name] = output.text.as_str().into();
        if !output.reasoning.is_empty() {
            texts["thinking"] = output.reasoning.as_str().into();
        }
        OllamaResponse { fields, message }
    }
}

fn convert_call(call: &ToolCall) -> Call {
    let arguments = RawValue::from_string(call.arguments.clone()).ok();
    Call { id: call.id.clone(), function: Function { index: call.index, name: call.name.clone(), arguments } }
}

/// Durations are in nanoseconds. That of the prompt includes the queue.
fn build_summary(completion: &Completion, reason: &StopReason) -> Value {
    let total_duration = completion.get_open_request().get_age();
    let prompt_duration = completion.start_delay.unwrap_or(total_duration);
    let done_reason = match reason {
        StopReason::StopToken | StopReason::StopString(_) | StopReason::ToolCalls => "stop",
        StopReason::MaxTokens | StopReason::ContextFull => "length",
        StopReason::NoOutputRequested => "load",
    };
    json!({
        "done": true,
        "done_reason": done_reason,
        "total_duration": total_duration.as_nanos() as u64,
        "load_duration": 0,
        "prompt_eval_count": completion.prompt_token_count,
        "prompt_eval_duration": prompt_duration.as_nanos() as u64,
        "eval_count": completion.output_token_count,
        "eval_duration": (total_duration - prompt_duration).as_nanos() as u64,
        "cached_tokens": completion.cached_token_count,
        "system_fingerprint": completion.get_fingerprint(),
        "plan_hash": completion.plan_hash,
        "seed": completion.request.seed,
    })
}

/// `error` is the message, and the other fields of an error are beside it.
pub fn build_error_body(error: &ApiError) -> Value {
    let mut body = error.build_body()["error"].take();
    body["error"] = error.message.as_str().into();
    body
}
