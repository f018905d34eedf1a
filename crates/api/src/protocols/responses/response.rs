//! The response object of `/v1/responses`, and its stream events.
//!
//! The whole reasoning text is sent as its summary, which is the only form that all clients show.

use super::tools::{ToolIdentities, ToolIdentity, extract_custom_input};
use crate::error::ApiError;
use crate::generation::{Completion, Encoder, Fragment, Output, StopReason};
use crate::item_cache::ItemCache;
use crate::protocols::blocks::{Block, BlockEvent, BlockKind, append_output, encode_named_event};
use crate::protocols::fields::Fields;
use crate::request::ValidRequest;
use layerpool_types::CacheScope;
use serde_json::{Value, json};

/// An event's name without the prefix `response.`, and its fields.
type Event = (&'static str, Value);

pub struct ResponseEncoder {
    /// The parameters that a response repeats.
    echoed_names: Vec<String>,
    /// Their values as JSON text, which takes a fraction of the memory of a tree.
    echoed_values: Vec<Fragment>,
    /// With the caller's queue key and scope.
    item_cache: Option<(ItemCache, u64, CacheScope)>,
    pub tool_identities: ToolIdentities,
    pub is_background: bool,
    /// This and the `user`, `safety_identifier` and `cache_salt` are set only for a background response.
    pub is_stored: bool,
    pub scope_labels: [Option<String>; 3],
    blocks: Vec<Block>,
    /// Of the last block, until it ends.
    open_item_id: Option<String>,
    status: &'static str,
    /// Of the next event.
    pub sequence_number: u64,
}

impl Encoder for ResponseEncoder {
    type WholeResponse = Value;

    fn encode_start(&mut self, completion: &Completion) -> String {
        self.encode_heartbeat(completion)
    }

    fn encode_heartbeat(&mut self, completion: &Completion) -> String {
        let mut data = json!({"response": self.build_response(completion)});
        if let Some(open_item) = data["response"]["output"].as_array_mut().and_then(|items| items.last_mut()) {
            open_item["status"] = self.status.into();
        }
        let first_event = (self.sequence_number == 0).then(|| self.encode_event("response.created", data.clone()));
        first_event.unwrap_or_default() + &self.encode_event("response.in_progress", data)
    }

    fn encode_output(&mut self, completion: &Completion, output: &Output) -> String {
        let mut events = self.apply_output(completion, output);
        if output.stop_reason.is_some() {
            events.push((self.status, json!({"response": self.build_response(completion)})));
        }
        events.into_iter().map(|(name, data)| self.encode_event(&format!("response.{name}"), data)).collect()
    }

    /// OpenAI's SDKs raise an exception only for an event that has the field `error`.
    fn encode_error(&mut self, completion: &Completion, error: &ApiError) -> String {
        self.status = "failed";
        let data = Self::build_error_event(error.build_body());
        let mut response = self.build_response(completion);
        response["error"] = json!({"code": "server_error", "message": error.message});
        self.encode_event("error", data) + &self.encode_event("response.failed", json!({"response": response}))
    }

    fn build_whole_response(mut self, completion: &Completion, output: &Output) -> Value {
        self.apply_output(completion, output);
        self.build_response(completion)
    }

    fn get_fragments(&self) -> &[Fragment] {
        &self.echoed_values
    }

    fn count_retained_bytes(&self) -> usize {
        let value_sizes =
            self.echoed_values.iter().map(|value| if let Fragment::Text(text) = value { text.len() } else { 0 });
        let name_sizes = self.tool_identities.keys().map(|name| size_of::<(String, ToolIdentity)>() + 2 * name.len());
        value_sizes.chain(name_sizes).sum()
    }
}

/// A client refers to an item whose stream it has stopped, or which has failed, as to any other.
impl Drop for ResponseEncoder {
    fn drop(&mut self) {
        if let (Some(id), Some(block), Some((cache, queue_key, scope))) =
            (self.open_item_id.take(), self.blocks.last(), &self.item_cache)
        {
            let item = self.build_item(&id, &block.kind, Some(&block.text), "incomplete");
            cache.insert_item(*queue_key, *scope, id, &item);
        }
    }
}

impl ResponseEncoder {
    pub fn new(request: &Fields, item_cache: Option<(ItemCache, u64, CacheScope)>) -> Self {
        let defaults = json!({
            "instructions": null, "max_output_tokens": null, "metadata": {}, "parallel_tool_calls": true,
            "reasoning": null, "temperature": null, "text": {"format": {"type": "text"}}, "tool_choice": "auto",
            "tools": [], "top_p": null,
        });
        let parameters = defaults.as_object().into_iter().flatten().map(|(name, default)| {
            let value = Some(request.get_value(name)).filter(|value| !value.is_null()).unwrap_or(default);
            (name.clone(), Fragment::Text(value.to_string().into_bytes().into_boxed_slice().into()))
        });
        let (echoed_names, echoed_values) = parameters.unzip();
        Self {
            echoed_names,
            echoed_values,
            item_cache,
            tool_identities: ToolIdentities::new(),
            is_background: false,
            is_stored: false,
            scope_labels: Default::default(),
            blocks: Vec::new(),
            open_item_id: None,
            status: "in_progress",
            sequence_number: 0,
        }
    }

    /// The data of the event `error`, from the body of an HTTP error.
    pub fn build_error_event(mut body: Value) -> Value {
        for name in ["code", "message", "param"] {
            body[name] = body["error"][name].clone();
        }
        body
    }

    /// The response of a background request that has not started.
    pub fn build_queued_response(&self, id: &str, created_unix_seconds: u64, request: &ValidRequest) -> Value {
        let mut response = self.build_empty_response(id, created_unix_seconds, request);
        for (name, value) in self.echoed_names.iter().zip(&self.echoed_values) {
            if let Fragment::Text(text) = value {
                response[name] = serde_json::from_slice(text).unwrap_or_default();
            }
        }
        response
    }

    fn encode_event(&mut self, name: &str, mut data: Value) -> String {
        data["sequence_number"] = self.sequence_number.into();
        self.sequence_number += 1;
        encode_named_event(name, data)
    }

    fn apply_output(&mut self, completion: &Completion, output: &Output) -> Vec<Event> {
        if let Some(reason) = &output.stop_reason {
            self.status = if matches!(reason, StopReason::MaxTokens | StopReason::ContextFull) {
                "incomplete"
            } else {
                "completed"
            };
        }
        let mut events = Vec::new();
        for (index, block_event) in append_output(&mut self.blocks, output) {
            let (block, first_event_index) = (&self.blocks[index], events.len());
            let id = build_item_id(completion, index, &block.kind);
            if let BlockEvent::Start = block_event {
                self.open_item_id = Some(id.clone());
                events.push((
                    "output_item.added",
                    json!({"item": self.build_item(&id, &block.kind, None, "in_progress")}),
                ));
            }
            for (name, mut data) in list_content_events(block, &block_event, &self.identify_tool(&block.kind)) {
                data["item_id"] = id.as_str().into();
                events.push((name, data));
            }
            if let BlockEvent::End = block_event {
                self.open_item_id = None;
                let item = self.build_final_item(completion, index);
                if let Some((cache, queue_key, scope)) = &self.item_cache {
                    cache.insert_item(*queue_key, *scope, id, &item);
                }
                events.push(("output_item.done", json!({"item": item})));
            }
            events[first_event_index..].iter_mut().for_each(|(_, data)| data["output_index"] = index.into());
        }
        events
    }

    fn build_final_item(&self, completion: &Completion, index: usize) -> Value {
        let Block { kind, text } = &self.blocks[index];
        let is_truncated = matches!(self.status, "incomplete" | "failed")
            && index + 1 == self.blocks.len()
            && !matches!(kind, BlockKind::ToolCall { .. });
        self.build_item(
            &build_item_id(completion, index, kind),
            kind,
            Some(text),
            if is_truncated { "incomplete" } else { "completed" },
        )
    }

    /// `text` is `None` for an item that has just started.
    fn build_item(&self, id: &str, kind: &BlockKind, text: Option<&str>, status: &str) -> Value {
        let parts: Value = text.iter().map(|text| build_part(kind, text)).collect();
        let (ToolIdentity { namespace, name, is_custom }, text) = (self.identify_tool(kind), text.unwrap_or_default());
        let mut item = match kind {
            BlockKind::Reasoning => json!({"type": "reasoning", "summary": parts}),
            BlockKind::Text => json!({"type": "message", "role": "assistant", "content": parts}),
            BlockKind::ToolCall { id, .. } if is_custom => {
                json!({"type": "custom_tool_call", "call_id": id, "name": name, "input": extract_custom_input(text)})
            }
            BlockKind::ToolCall { id, .. } => {
                json!({"type": "function_call", "call_id": id, "name": name, "arguments": text})
            }
        };
        if matches!(kind, BlockKind::Reasoning) && self.item_cache.is_none() {
            // Vercel's SDK drops an item that is not stored and lacks this field. The summary has the whole text.
            item["encrypted_content"] = "unused".into();
        }
        if let Some(namespace) = namespace {
            item["namespace"] = namespace.into();
        }
        (item["id"], item["status"]) = (id.into(), status.into());
        item
    }

    /// The default for a block that is no call. The model can also call a function that the request does not have.
    fn identify_tool(&self, kind: &BlockKind) -> ToolIdentity {
        let BlockKind::ToolCall { name, .. } = kind else { return ToolIdentity::default() };
        self.tool_identities
            .get(name)
            .cloned()
            .unwrap_or_else(|| ToolIdentity { name: name.clone(), ..Default::default() })
    }

    fn build_empty_response(&self, id: &str, created_unix_seconds: u64, request: &ValidRequest) -> Value {
        json!({
            "id": format!("resp_{id}"),
            "object": "response",
            "created_at": created_unix_seconds,
            "model": request.model.name,
            "status": "queued",
            "error": null,
            "incomplete_details": null,
            "output": [],
            "usage": null,
            "background": self.is_background,
            "store": self.is_stored,
            "system_fingerprint": null,
            "plan_hash": null,
            "seed": request.seed,
        })
    }

    fn build_response(&self, completion: &Completion) -> Value {
        let usage = json!({
            "input_tokens": completion.prompt_token_count,
            "input_tokens_details": {"cached_tokens": completion.cached_token_count, "cache_write_tokens": 0},
            "output_tokens": completion.output_token_count,
            "output_tokens_details": {"reasoning_tokens": completion.reasoning_token_count},
            "total_tokens": completion.prompt_token_count + completion.output_token_count,
        });
        let mut response =
            self.build_empty_response(&completion.id, completion.created_unix_seconds, &completion.request);
        response["status"] = self.status.into();
        response["incomplete_details"] =
            (self.status == "incomplete").then(|| json!({"reason": "max_output_tokens"})).into();
        response["output"] = (0..self.blocks.len()).map(|index| self.build_final_item(completion, index)).collect();
        response["usage"] = (self.status != "in_progress").then_some(usage).into();
        response["system_fingerprint"] = completion.get_fingerprint().into();
        response["plan_hash"] = completion.plan_hash.clone().into();
        for (index, name) in self.echoed_names.iter().enumerate() {
            response[name] = completion.build_placeholder(index);
        }
        response
    }
}

fn build_item_id(completion: &Completion, index: usize, kind: &BlockKind) -> String {
    let prefix = match kind {
        BlockKind::Reasoning => "rs",
        BlockKind::Text => "msg",
        BlockKind::ToolCall { .. } => "fc",
    };
    format!("{prefix}_{}_{index}", completion.id)
}

fn build_part(kind: &BlockKind, text: &str) -> Value {
    match kind {
        BlockKind::Reasoning => json!({"type": "summary_text", "text": text}),
        _ => json!({"type": "output_text", "text": text, "annotations": [], "logprobs": []}),
    }
}

/// The events between an item's `output_item.added` and `output_item.done`.
fn list_content_events(block: &Block, event: &BlockEvent, tool: &ToolIdentity) -> Vec<Event> {
    let Block { kind, text } = block;
    match (kind, event) {
        (BlockKind::Reasoning, BlockEvent::Start) => {
            vec![("reasoning_summary_part.added", json!({"summary_index": 0, "part": build_part(kind, "")}))]
        }
        (BlockKind::Reasoning, BlockEvent::Delta(delta)) => {
            vec![("reasoning_summary_text.delta", json!({"summary_index": 0, "delta": delta}))]
        }
        (BlockKind::Reasoning, BlockEvent::End) => vec![
            ("reasoning_summary_text.done", json!({"summary_index": 0, "text": text})),
            ("reasoning_summary_part.done", json!({"summary_index": 0, "part": build_part(kind, text)})),
        ],
        (BlockKind::Text, BlockEvent::Start) => {
            vec![("content_part.added", json!({"content_index": 0, "part": build_part(kind, "")}))]
        }
        (BlockKind::Text, BlockEvent::Delta(delta)) => {
            vec![("output_text.delta", json!({"content_index": 0, "delta": delta, "logprobs": []}))]
        }
        (BlockKind::Text, BlockEvent::End) => vec![
            ("output_text.done", json!({"content_index": 0, "text": text, "logprobs": []})),
            ("content_part.done", json!({"content_index": 0, "part": build_part(kind, text)})),
        ],
        (BlockKind::ToolCall { .. }, BlockEvent::Start) => Vec::new(),
        (BlockKind::ToolCall { .. }, BlockEvent::Delta(arguments)) if tool.is_custom => {
            vec![("custom_tool_call_input.delta", json!({"delta": extract_custom_input(arguments)}))]
        }
        (BlockKind::ToolCall { .. }, BlockEvent::End) if tool.is_custom => {
            vec![("custom_tool_call_input.done", json!({"input": extract_custom_input(text)}))]
        }
        (BlockKind::ToolCall { .. }, BlockEvent::Delta(delta)) => {
            vec![("function_call_arguments.delta", json!({"delta": delta}))]
        }
        (BlockKind::ToolCall { .. }, BlockEvent::End) => {
            vec![("function_call_arguments.done", json!({"name": tool.name, "arguments": text}))]
        }
    }
}
