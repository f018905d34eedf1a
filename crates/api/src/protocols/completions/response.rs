//! The JSON of whole responses and of stream chunks.

use super::Endpoint;
use crate::ServedModel;
use crate::error::ApiError;
use crate::generation::{Completion, ElementBuilder, Encoder, Fragment, Output, StopReason, ToolCall};
use layerpool_types::SampledToken;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::sync::LazyLock;

/// JSON has no negative infinity; this is OpenAI's stand-in for it.
const MIN_LOGPROB: f32 = -9999.0;

/// The arrays of `logprobs`: that of a chat completion, then the four of a raw one.
const LOGPROB_ARRAYS: [(Endpoint, &str, ElementBuilder); 5] = [
    (Endpoint::Chat, "content", |model, token, _| build_chat_entry(model, token)),
    (Endpoint::Text, "tokens", |model, token, _| format_token(model.tokenizer.get_token_bytes(token.id)).into()),
    (Endpoint::Text, "token_logprobs", |_, token, _| token.logprob.map(|logprob| logprob.max(MIN_LOGPROB)).into()),
    (Endpoint::Text, "top_logprobs", |model, token, _| build_text_alternatives(model, token)),
    (Endpoint::Text, "text_offset", |_, _, text_offset| text_offset.into()),
];

static FRAGMENTS: LazyLock<[Fragment; 5]> =
    LazyLock::new(|| LOGPROB_ARRAYS.map(|(_, _, build_element)| Fragment::TokenArray(build_element)));

pub struct CompletionEncoder {
    endpoint: Endpoint,
    includes_usage: bool,
    choice_count: usize,
    /// Of the choices whose role has been sent.
    started_indexes: BTreeSet<usize>,
    /// Of the choices that have ended.
    usages: Vec<Usage>,
    /// Those of a whole response after the first.
    later_choices: Vec<Value>,
}

struct Usage {
    cached_token_count: u32,
    output_token_count: u32,
    reasoning_token_count: u32,
}

impl Encoder for CompletionEncoder {
    type WholeResponse = Value;

    /// The chunk that names the role; raw completions have none.
    fn encode_start(&mut self, completion: &Completion) -> String {
        match self.endpoint == Endpoint::Chat && self.started_indexes.insert(completion.choice_index) {
            true => {
                let delta = json!({"role": "assistant", "content": ""});
                encode_event(self.build_chunk(completion, &Output::default(), delta, None))
            }
            false => String::new(),
        }
    }

    /// Clients take the role from the first chunk, and some concatenate a repeated one.
    fn encode_heartbeat(&mut self, completion: &Completion) -> String {
        match self.encode_start(completion) {
            start if start.is_empty() => {
                encode_event(self.build_chunk(completion, &Output::default(), json!({}), None))
            }
            start => start,
        }
    }

    fn encode_output(&mut self, completion: &Completion, output: &Output) -> String {
        let mut events = String::new();
        if output.has_content() {
            let mut delta = if output.text.is_empty() { json!({}) } else { json!({"content": output.text}) };
            add_reasoning_and_calls(completion, output, &mut delta);
            events += &encode_event(self.build_chunk(completion, output, delta, None));
        }
        if let Some(reason) = &output.stop_reason {
            events += &encode_event(self.build_chunk(completion, &Output::default(), json!({}), Some(reason)));
            self.record_usage(completion);
        }
        if self.usages.len() == self.choice_count {
            if self.includes_usage {
                events +=
                    &encode_event(self.build_envelope(completion, Vec::new(), Some(self.build_usage(completion))));
            }
            events += "data: [DONE]\n\n";
        }
        events
    }

    fn encode_error(&mut self, _: &Completion, error: &ApiError) -> String {
        encode_event(error.build_body())
    }

    fn add_choice(&mut self, completion: &Completion, output: &Output) {
        let mut choice = self.build_whole_choice(completion, output);
        // A choice may start under a later plan than the first.
        choice["system_fingerprint"] = completion.get_fingerprint().into();
        self.later_choices.push(choice);
    }

    fn build_whole_response(mut self, completion: &Completion, output: &Output) -> Value {
        let mut choices = vec![self.build_whole_choice(completion, output)];
        choices.append(&mut self.later_choices);
        self.build_envelope(completion, choices, Some(self.build_usage(completion)))
    }

    fn count_choices(&self) -> usize {
        self.choice_count
    }

    fn get_fragments(&self) -> &[Fragment] {
        &*FRAGMENTS
    }
}

impl CompletionEncoder {
    pub fn new(endpoint: Endpoint, includes_usage: bool, choice_count: usize) -> Self {
        Self {
            endpoint,
            includes_usage,
            choice_count,
            started_indexes: BTreeSet::new(),
            usages: Vec::new(),
            later_choices: Vec::new(),
        }
    }

    fn build_whole_choice(&mut self, completion: &Completion, output: &Output) -> Value {
        self.record_usage(completion);
        let mut choice = self.build_choice(completion, output, output.stop_reason.as_ref());
        if self.endpoint == Endpoint::Chat {
            let content = (!output.text.is_empty() || output.tool_calls.is_empty()).then_some(&output.text);
            choice["message"] = json!({"role": "assistant", "content": content, "refusal": null});
            add_reasoning_and_calls(completion, output, &mut choice["message"]);
        }
        choice
    }

    fn record_usage(&mut self, completion: &Completion) {
        let &Completion { cached_token_count, output_token_count, reasoning_token_count, .. } = completion;
        self.usages.push(Usage { cached_token_count, output_token_count, reasoning_token_count });
    }

    /// The prompt counts once, with the cached tokens of the choice that has computed it.
    fn build_usage(&self, completion: &Completion) -> Value {
        let list_counts = |get_count: fn(&Usage) -> u32| self.usages.iter().map(get_count);
        let output_token_count: u32 = list_counts(|usage| usage.output_token_count).sum();
        json!({
            "prompt_tokens": completion.prompt_token_count,
            "completion_tokens": output_token_count,
            "total_tokens": completion.prompt_token_count + output_token_count,
            "prompt_tokens_details": {"cached_tokens": list_counts(|usage| usage.cached_token_count).min()},
            "completion_tokens_details": {"reasoning_tokens": list_counts(|usage| usage.reasoning_token_count).sum::<u32>()},
        })
    }

    fn build_chunk(
        &self,
        completion: &Completion,
        output: &Output,
        delta: Value,
        reason: Option<&StopReason>,
    ) -> Value {
        let mut choice = self.build_choice(completion, output, reason);
        if self.endpoint == Endpoint::Chat {
            choice["delta"] = delta;
        }
        self.build_envelope(completion, vec![choice], self.includes_usage.then_some(Value::Null))
    }

    fn build_envelope(&self, completion: &Completion, choices: Vec<Value>, usage: Option<Value>) -> Value {
        let request = &completion.request;
        let (id_prefix, object) = match (self.endpoint, request.is_streamed) {
            (Endpoint::Chat, true) => ("chatcmpl", "chat.completion.chunk"),
            (Endpoint::Chat, false) => ("chatcmpl", "chat.completion"),
            (Endpoint::Text, _) => ("cmpl", "text_completion"),
        };
        let mut envelope = json!({
            "id": format!("{id_prefix}-{}", completion.id),
            "object": object,
            "created": completion.created_unix_seconds,
            "model": request.model.name,
            "system_fingerprint": completion.get_fingerprint(),
            "plan_hash": completion.plan_hash,
            "seed": request.seed,
        });
        envelope["choices"] = choices.into();
        if let Some(usage) = usage {
            envelope["usage"] = usage;
        }
        envelope
    }

    fn build_choice(&self, completion: &Completion, output: &Output, reason: Option<&StopReason>) -> Value {
        let request = &completion.request;
        let finish_reason = reason.map(|reason| match reason {
            StopReason::StopToken | StopReason::StopString(_) => "stop",
            StopReason::ToolCalls => "tool_calls",
            StopReason::MaxTokens | StopReason::ContextFull | StopReason::NoOutputRequested => "length",
        });
        let mut choice = json!({"index": completion.choice_index, "logprobs": null, "finish_reason": finish_reason});
        if self.endpoint == Endpoint::Text {
            choice["text"] = output.text.as_str().into();
        }
        if request.generation.sampling.top_logprob_count.is_some() && !(request.is_streamed && output.tokens.is_empty())
        {
            choice["logprobs"] = build_logprobs(self.endpoint, completion, output);
        }
        choice
    }
}

fn encode_event(data: Value) -> String {
    format!("data: {data}\n\n")
}

fn add_reasoning_and_calls(completion: &Completion, output: &Output, message: &mut Value) {
    if !output.reasoning.is_empty() {
        message["reasoning_content"] = output.reasoning.as_str().into();
    }
    let build_call = |call: &ToolCall| {
        let mut value = json!({
            "id": call.id,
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

fn build_logprobs(endpoint: Endpoint, completion: &Completion, output: &Output) -> Value {
    let (request, mut logprobs) = (&completion.request, json!({}));
    for (index, (_, name, build_element)) in LOGPROB_ARRAYS.iter().enumerate().filter(|(_, array)| array.0 == endpoint)
    {
        logprobs[name] = match request.is_streamed {
            true => output.tokens.iter().map(|(token, offset)| build_element(&request.model, token, *offset)).collect(),
            false => completion.build_placeholder(index),
        };
    }
    if endpoint == Endpoint::Chat {
        logprobs["refusal"] = Value::Null;
    }
    logprobs
}

pub fn build_chat_entry(model: &ServedModel, token: &SampledToken) -> Value {
    let build_entry = |id, logprob: f32| {
        let bytes = model.tokenizer.get_token_bytes(id);
        json!({"token": format_token(bytes), "logprob": logprob.max(MIN_LOGPROB), "bytes": bytes})
    };
    let mut entry = build_entry(token.id, token.logprob.unwrap_or(MIN_LOGPROB));
    entry["top_logprobs"] = token.top_logprobs.iter().map(|&(id, logprob)| build_entry(id, logprob)).collect();
    entry
}

/// Of the alternatives that have one text, the first counts, which is the most likely.
fn build_text_alternatives(model: &ServedModel, token: &SampledToken) -> Value {
    let mut alternatives = serde_json::Map::new();
    for &(id, logprob) in &token.top_logprobs {
        let text = format_token(model.tokenizer.get_token_bytes(id));
        alternatives.entry(text).or_insert(logprob.max(MIN_LOGPROB).into());
    }
    alternatives.into()
}

/// Parts of characters are escaped, so that different tokens keep different names.
fn format_token(bytes: &[u8]) -> String {
    str::from_utf8(bytes).map_or_else(|_| format!("bytes:{}", bytes.escape_ascii()), str::to_owned)
}
