//! The JSON of whole responses and of stream chunks.

use super::completion::{Completion, Output, ToolCall};
use super::request::Endpoint;
use serde_json::{Map, Value, json};

/// JSON has no negative infinity; this is OpenAI's stand-in for it.
const MIN_LOGPROB: f32 = -9999.0;

pub fn build_whole_response(completion: &Completion, output: &Output) -> Value {
    let mut choice = build_choice(completion, output, output.finish_reason);
    if completion.request.endpoint == Endpoint::Chat {
        let content = (!output.text.is_empty() || output.tool_calls.is_empty()).then_some(&output.text);
        choice["message"] = json!({"role": "assistant", "content": content, "refusal": null});
        add_reasoning_and_calls(completion, output, &mut choice["message"]);
    }
    build_envelope(completion, vec![choice], Some(build_usage(completion)))
}

/// The chunk that names the role; raw completions have none.
pub fn build_first_chunk(completion: &Completion) -> Option<Value> {
    let delta = json!({"role": "assistant", "content": ""});
    (completion.request.endpoint == Endpoint::Chat).then(|| build_chunk(completion, &Output::default(), delta, None))
}

pub fn build_content_chunk(completion: &Completion, output: &Output) -> Value {
    let mut delta = if output.text.is_empty() { json!({}) } else { json!({"content": output.text}) };
    add_reasoning_and_calls(completion, output, &mut delta);
    build_chunk(completion, output, delta, None)
}

pub fn build_finish_chunk(completion: &Completion, finish_reason: &str) -> Value {
    build_chunk(completion, &Output::default(), json!({}), Some(finish_reason))
}

pub fn build_usage_chunk(completion: &Completion) -> Value {
    build_envelope(completion, Vec::new(), Some(build_usage(completion)))
}

fn build_chunk(completion: &Completion, output: &Output, delta: Value, finish_reason: Option<&str>) -> Value {
    let mut choice = build_choice(completion, output, finish_reason);
    if completion.request.endpoint == Endpoint::Chat {
        choice["delta"] = delta;
    }
    build_envelope(completion, vec![choice], completion.request.includes_usage.then_some(Value::Null))
}

fn build_envelope(completion: &Completion, choices: Vec<Value>, usage: Option<Value>) -> Value {
    let request = &completion.request;
    let (id_prefix, object) = match (request.endpoint, request.is_streamed) {
        (Endpoint::Chat, true) => ("chatcmpl", "chat.completion.chunk"),
        (Endpoint::Chat, false) => ("chatcmpl", "chat.completion"),
        (Endpoint::Text, _) => ("cmpl", "text_completion"),
    };
    let mut envelope = json!({
        "id": format!("{id_prefix}-{}", completion.id),
        "object": object,
        "created": completion.created_unix_seconds,
        "model": request.model.name,
        "system_fingerprint": completion.epoch.map(|epoch| format!("epoch-{epoch}")),
        "seed": request.seed,
    });
    envelope["choices"] = choices.into();
    if let Some(usage) = usage {
        envelope["usage"] = usage;
    }
    envelope
}

fn build_choice(completion: &Completion, output: &Output, finish_reason: Option<&str>) -> Value {
    let request = &completion.request;
    let mut choice = json!({"index": 0, "logprobs": null, "finish_reason": finish_reason});
    if request.endpoint == Endpoint::Text {
        choice["text"] = output.text.as_str().into();
    }
    if request.generation.sampling.top_logprob_count.is_some() && !(request.is_streamed && output.tokens.is_empty()) {
        choice["logprobs"] = match request.endpoint {
            Endpoint::Chat => build_chat_logprobs(completion, output),
            Endpoint::Text => build_text_logprobs(completion, output),
        };
    }
    choice
}

fn add_reasoning_and_calls(completion: &Completion, output: &Output, message: &mut Value) {
    if !output.reasoning.is_empty() {
        message["reasoning_content"] = output.reasoning.as_str().into();
    }
    let build_call = |call: &ToolCall| {
        let mut value = json!({
            "id": format!("call_{}_{}", completion.id, call.index),
            "type": "function",
            "function": {"name": call.name, "arguments": call.arguments},
        });
        if completion.request.is_streamed {
            value["index"] = call.index.into();
        }
        value
    };
    if !output.tool_calls.is_empty() {
        message["tool_calls"] = output.tool_calls.iter().map(build_call).collect();
    }
}

fn build_usage(completion: &Completion) -> Value {
    let prompt_token_count = completion.request.generation.prompt.len();
    json!({
        "prompt_tokens": prompt_token_count,
        "completion_tokens": completion.output_token_count,
        "total_tokens": prompt_token_count + completion.output_token_count as usize,
        "prompt_tokens_details": {"cached_tokens": completion.cached_token_count},
    })
}

fn build_chat_logprobs(completion: &Completion, output: &Output) -> Value {
    let build_entry = |id, logprob: f32| {
        let bytes = completion.request.model.tokenizer.get_token_bytes(id);
        json!({"token": format_token(bytes), "logprob": logprob.max(MIN_LOGPROB), "bytes": bytes})
    };
    let entries = output.tokens.iter().map(|(token, _)| {
        let mut entry = build_entry(token.id, token.logprob.unwrap_or(MIN_LOGPROB));
        entry["top_logprobs"] = token.top_logprobs.iter().map(|&(id, logprob)| build_entry(id, logprob)).collect();
        entry
    });
    json!({"content": entries.collect::<Value>(), "refusal": null})
}

fn build_text_logprobs(completion: &Completion, output: &Output) -> Value {
    let get_text = |id| format_token(completion.request.model.tokenizer.get_token_bytes(id));
    let build_alternatives = |alternatives: &[(u32, f32)]| -> Map<String, Value> {
        alternatives.iter().map(|&(id, logprob)| (get_text(id), logprob.max(MIN_LOGPROB).into())).collect()
    };
    let tokens = || output.tokens.iter().map(|(token, _)| token);
    json!({
        "tokens": tokens().map(|token| get_text(token.id)).collect::<Value>(),
        "token_logprobs": tokens().map(|token| token.logprob.map(|logprob| logprob.max(MIN_LOGPROB))).collect::<Value>(),
        "top_logprobs": tokens().map(|token| build_alternatives(&token.top_logprobs)).collect::<Value>(),
        "text_offset": output.tokens.iter().map(|&(_, offset)| offset).collect::<Value>(),
    })
}

/// Parts of characters are escaped, so that different tokens keep different names.
fn format_token(bytes: &[u8]) -> String {
    str::from_utf8(bytes).map_or_else(|_| format!("bytes:{}", bytes.escape_ascii()), str::to_owned)
}
