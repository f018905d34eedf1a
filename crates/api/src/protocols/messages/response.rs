//! Anthropic's messages, stream events and errors.

use crate::error::ApiError;
use crate::generation::{Completion, Encoder, Output, StopReason};
use crate::protocols::blocks::{Block, BlockEvent, BlockKind, append_output, encode_named_event};
use axum::http::StatusCode;
use serde::Serialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

/// Never verified. Some clients send reasoning back only if it has a signature.
const SIGNATURE: &str = "unsigned";
/// Starts a signature that has the reasoning in hexadecimal, so that the model gets it back although `thinking` is empty.
const OMITTED_SIGNATURE_PREFIX: &str = "omitted:";

pub struct MessageEncoder {
    blocks: Vec<Block>,
    /// For `thinking.display: "omitted"`.
    omits_reasoning: bool,
    has_started: bool,
}

#[derive(Serialize)]
pub struct Message {
    #[serde(flatten)]
    fields: Value,
    content: Vec<ContentBlock>,
}

#[derive(Serialize)]
struct ContentBlock {
    #[serde(flatten)]
    fields: Value,
    /// A call's arguments stay text, since a `Value` would round their numbers.
    #[serde(skip_serializing_if = "Option::is_none")]
    input: Option<Box<RawValue>>,
}

impl Encoder for MessageEncoder {
    type WholeResponse = Message;

    fn encode_start(&mut self, completion: &Completion) -> String {
        match std::mem::replace(&mut self.has_started, true) {
            true => String::new(),
            false => encode_named_event("message_start", json!({"message": self.build_message(completion, None)})),
        }
    }

    fn encode_output(&mut self, completion: &Completion, output: &Output) -> String {
        let mut events = String::new();
        for (index, event) in append_output(&mut self.blocks, output) {
            let encode_stop = || encode_named_event("content_block_stop", json!({"index": index}));
            events += &match (event, &self.blocks[index].kind) {
                (BlockEvent::Start, kind) => encode_named_event(
                    "content_block_start",
                    json!({"index": index, "content_block": self.build_block(kind, "")}),
                ),
                (BlockEvent::Delta(_), BlockKind::Reasoning) if self.omits_reasoning => String::new(),
                (BlockEvent::Delta(text), kind) => encode_block_delta(index, build_text_delta(kind, text)),
                (BlockEvent::End, BlockKind::Reasoning) => {
                    let signature = self.build_signature(&self.blocks[index].text);
                    encode_block_delta(index, json!({"type": "signature_delta", "signature": signature}))
                        + &encode_stop()
                }
                (BlockEvent::End, _) => encode_stop(),
            };
        }
        if let Some(reason) = &output.stop_reason {
            let (name, sequence) = convert_stop_reason(reason);
            let delta = json!({"stop_reason": name, "stop_sequence": sequence});
            // A heartbeat sends `message_start` before the plan and the cached tokens are known.
            let data = json!({"delta": delta, "usage": build_usage(completion), "system_fingerprint": completion.get_fingerprint(), "plan_hash": completion.plan_hash});
            events += &encode_named_event("message_delta", data);
            events += &encode_named_event("message_stop", json!({}));
        }
        events
    }

    /// Claude Code ignores `ping`, so this is a delta that changes nothing.
    fn encode_heartbeat(&mut self, completion: &Completion) -> String {
        let event = match self.blocks.iter().enumerate().next_back() {
            Some((index, block)) => encode_block_delta(index, build_text_delta(&block.kind, "")),
            None => {
                let delta = json!({"stop_reason": null, "stop_sequence": null});
                encode_named_event("message_delta", json!({"delta": delta, "usage": {"output_tokens": 0}}))
            }
        };
        self.encode_start(completion) + &event
    }

    fn encode_error(&mut self, _: &Completion, error: &ApiError) -> String {
        encode_named_event("error", build_error_body(error))
    }

    fn build_whole_response(mut self, completion: &Completion, output: &Output) -> Message {
        append_output(&mut self.blocks, output);
        self.build_message(completion, output.stop_reason.as_ref())
    }
}

impl MessageEncoder {
    pub fn new(omits_reasoning: bool) -> Self {
        Self { blocks: Vec::new(), omits_reasoning, has_started: false }
    }

    fn build_signature(&self, reasoning: &str) -> String {
        match self.omits_reasoning {
            true => OMITTED_SIGNATURE_PREFIX.to_owned() + &hex::encode(reasoning),
            false => SIGNATURE.to_owned(),
        }
    }

    fn build_message(&self, completion: &Completion, stop_reason: Option<&StopReason>) -> Message {
        let (stop_reason, stop_sequence) = stop_reason.map(convert_stop_reason).unzip();
        let fields = json!({
            "id": format!("msg_{}", completion.id),
            "type": "message",
            "role": "assistant",
            "model": completion.request.model.name,
            "stop_reason": stop_reason,
            "stop_sequence": stop_sequence,
            "usage": build_usage(completion),
            "system_fingerprint": completion.get_fingerprint(),
            "plan_hash": completion.plan_hash,
            "seed": completion.request.seed,
        });
        Message {
            fields,
            content: self.blocks.iter().map(|block| self.build_block(&block.kind, &block.text)).collect(),
        }
    }

    /// With an empty `text`, the start of a streamed block.
    fn build_block(&self, kind: &BlockKind, text: &str) -> ContentBlock {
        let mut input = None;
        let fields = match kind {
            BlockKind::Reasoning => {
                let signature = if text.is_empty() { String::new() } else { self.build_signature(text) };
                json!({"type": "thinking", "thinking": if self.omits_reasoning { "" } else { text }, "signature": signature})
            }
            BlockKind::Text => json!({"type": "text", "text": text}),
            BlockKind::ToolCall { id, name } => {
                input = RawValue::from_string(if text.is_empty() { "{}" } else { text }.to_owned()).ok();
                json!({"type": "tool_use", "id": id, "name": name})
            }
        };
        ContentBlock { fields, input }
    }
}

fn encode_block_delta(index: usize, delta: Value) -> String {
    encode_named_event("content_block_delta", json!({"index": index, "delta": delta}))
}

fn build_text_delta(kind: &BlockKind, text: &str) -> Value {
    match kind {
        BlockKind::Reasoning => json!({"type": "thinking_delta", "thinking": text}),
        BlockKind::Text => json!({"type": "text_delta", "text": text}),
        BlockKind::ToolCall { .. } => json!({"type": "input_json_delta", "partial_json": text}),
    }
}

/// The reasoning in the signature of a block whose `thinking` was omitted.
pub fn decode_signature(signature: &str) -> Option<String> {
    String::from_utf8(hex::decode(signature.strip_prefix(OMITTED_SIGNATURE_PREFIX)?).ok()?).ok()
}

/// Returns `stop_reason` and `stop_sequence`.
fn convert_stop_reason(reason: &StopReason) -> (&'static str, Option<&str>) {
    match reason {
        StopReason::StopToken => ("end_turn", None),
        StopReason::StopString(text) => ("stop_sequence", Some(text)),
        StopReason::ToolCalls => ("tool_use", None),
        StopReason::MaxTokens | StopReason::NoOutputRequested => ("max_tokens", None),
        StopReason::ContextFull => ("model_context_window_exceeded", None),
    }
}

/// In this protocol, `input_tokens` excludes the cached tokens.
fn build_usage(completion: &Completion) -> Value {
    json!({
        "input_tokens": completion.prompt_token_count.saturating_sub(completion.cached_token_count),
        "cache_read_input_tokens": completion.cached_token_count,
        "cache_creation_input_tokens": 0,
        "output_tokens": completion.output_token_count,
    })
}

pub fn build_error_body(error: &ApiError) -> Value {
    let mut body = error.build_body();
    body["type"] = "error".into();
    body["error"]["type"] = match error.status {
        StatusCode::NOT_FOUND => "not_found_error".into(),
        StatusCode::PAYLOAD_TOO_LARGE => "request_too_large".into(),
        StatusCode::SERVICE_UNAVAILABLE => "overloaded_error".into(),
        status if status.is_server_error() => "api_error".into(),
        _ => body["error"]["type"].take(),
    };
    // On this code, the SDK's tool runner repeats the request without a server-side thread.
    if error.parameter.as_deref() == Some("thread") {
        body["error"]["details"] = json!({"error_code": "thread_unsupported_request"});
    }
    body
}
