//! OpenAI's `/v1/responses`, without conversations. Only `crate::jobs` stores responses.

mod response;
mod tools;

use super::chat_input::{self, Boundary, Conversation, MessageBoundaries};
use super::fields::Fields;
use super::{Protocol, parameters};
use crate::ServedModel;
use crate::caller::Caller;
use crate::error::ApiError;
use crate::item_cache::ItemCache;
use crate::request::{ParameterNames, Request};
use layerpool_chat::has_unfinished_call;
use layerpool_types::CacheScope;
pub use response::ResponseEncoder;
use serde_json::{Value, json};
use std::collections::HashSet;
use tools::ToolList;

const PARAMETER_NAMES: ParameterNames = ParameterNames { input: "input", stop: "stop", response_schema: "text.format" };
const ITEM_TYPES: [&str; 7] = [
    "message",
    "agent_message",
    "reasoning",
    "function_call",
    "custom_tool_call",
    "function_call_output",
    "custom_tool_call_output",
];

#[derive(Clone, Default)]
pub struct Responses {
    pub item_cache: ItemCache,
}

impl Protocol for Responses {
    type Encoder = ResponseEncoder;

    fn parse_request(
        &self,
        mut fields: Fields,
        model: &ServedModel,
        caller: &Caller,
    ) -> Result<(Request, ResponseEncoder), ApiError> {
        refuse_unimplemented_parameters(&mut fields)?;
        let labels = ["user", "safety_identifier", "cache_salt"];
        let labels = labels.map(|name| fields.get_value(name).as_str().map(str::to_owned));
        let scope = caller.derive_cache_scope(&labels);
        let is_background = fields.take_optional("background")?.unwrap_or(false);
        let keeps_items = fields.take_optional("store")?.unwrap_or(true);
        let mut encoder = ResponseEncoder::new(
            &fields,
            (keeps_items && !is_background).then(|| (self.item_cache.clone(), caller.get_queue_key(), scope)),
        );
        if is_background {
            (encoder.is_background, encoder.is_stored, encoder.scope_labels) = (true, keeps_items, labels);
        }
        // Another node may run a background request, and has none of this one's items.
        let protocol = if is_background { &Self::default() } else { self };
        let mut text = fields.take_object_or_empty("text")?;
        let mut reasoning = fields.take_object_or_empty("reasoning")?;
        let mut tools = ToolList::default();
        tools.take_tools(&mut fields)?;
        let (mut messages, boundaries) = protocol.take_messages(&mut fields, scope, &mut tools)?;
        if reasoning.get_value("context") == "current_turn" {
            remove_earlier_reasoning(&mut messages);
        }
        encoder.tool_identities = tools.identities;
        let conversation = Conversation {
            messages,
            boundaries: Some(boundaries),
            tools: tools.functions,
            tool_selection: chat_input::take_tool_selection(&mut fields)?,
            allows_parallel_tool_calls: fields.take_optional("parallel_tool_calls")?.unwrap_or(true),
            response_schema: chat_input::take_response_schema(&mut text, "format", false)?,
            enable_thinking: reasoning.take_optional("enabled")?,
            default_thinking: None,
            reasoning_effort: reasoning.take_optional("effort")?,
            verbosity: text.take_optional("verbosity")?,
        };
        let input = conversation.build_input(&mut fields, PARAMETER_NAMES.input)?;
        let max_tokens = parameters::take_max_tokens(&mut fields, &["max_output_tokens"])?;
        let max_tokens = if fields.get_value("prompt_cache_options")["prewarm"] == true { Some(0) } else { max_tokens };
        Ok((parameters::build_request(fields, input, PARAMETER_NAMES, max_tokens, model)?, encoder))
    }
}

impl Responses {
    fn take_messages(
        &self,
        fields: &mut Fields,
        scope: CacheScope,
        tools: &mut ToolList,
    ) -> Result<(Vec<Value>, MessageBoundaries), ApiError> {
        let instructions = fields.take_optional::<String>("instructions")?;
        let mut messages = Vec::from_iter(instructions.map(|text| json!({"role": "system", "content": text})));
        let items = match fields.take_required("input")? {
            Value::String(text) => vec![json!({"role": "user", "content": text})],
            Value::Array(items) => items,
            _ => return Err(fields.build_error("input", "expected a string or an array of items")),
        };
        let mut boundaries = MessageBoundaries::new();
        let mut previous_phase = Value::Null;
        let mut add_item = |mut item: Fields| {
            if item.get_value("type") == "additional_tools" {
                return tools.take_tools(&mut item);
            }
            let (status, phase) = (item.get_value("status"), item.get_value("phase"));
            // A call is completed even if `max_tokens` has cut the reply directly after it.
            let is_call = item.get_value("type").as_str().is_some_and(|name| name.ends_with("_call"));
            let is_completed = !is_call && (status == "completed" || (status.is_null() && !phase.is_null()));
            let boundary = is_completed
                .then_some(Boundary::Completed)
                .or((status == "incomplete").then_some(Boundary::Incomplete));
            if std::mem::replace(&mut previous_phase, phase.clone()) != *phase && !phase.is_null() {
                boundaries.insert(messages.len(), Boundary::Completed);
            }
            let follows_incomplete = boundaries.get(&messages.len()) == Some(&Boundary::Incomplete);
            append_item(&mut messages, item, follows_incomplete)?;
            boundaries.remove(&messages.len());
            boundaries.extend(boundary.map(|boundary| (messages.len(), boundary)));
            Ok(())
        };
        let mut referenced_ids = HashSet::new();
        fields.convert_objects("input", items, |mut item| {
            let has_only_id = ["type", "role"].iter().all(|name| item.get_value(name).is_null()) && item.get_value("id").is_string();
            if item.get_value("type") != "item_reference" && !has_only_id {
                return add_item(item);
            }
            let id: String = item.take_required("id")?;
            // Otherwise a small body could expand without limit.
            if !referenced_ids.insert(id.clone()) {
                return Err(item.build_error("id", format!("the item {id:?} is referenced twice")));
            }
            match self.item_cache.get_item(scope, &id) {
                Some(cached_item) => add_item(Fields::new(item.build_path("id"), cached_item)?),
                None => {
                    let reason = format!("this node does not have the item {id:?}; set store to false, so that the client sends whole items");
                    Err(ApiError { code: "item_not_found", ..item.build_error("id", reason) })
                }
            }
        })?;
        Ok((messages, boundaries))
    }
}

/// Keeps the reasoning after the last user message.
fn remove_earlier_reasoning(messages: &mut [Value]) {
    for message in messages.iter_mut().rev().skip_while(|message| message["role"] != "user") {
        message.as_object_mut().and_then(|fields| fields.shift_remove("reasoning_content"));
    }
}

fn refuse_unimplemented_parameters(fields: &mut Fields) -> Result<(), ApiError> {
    if let Some(name) =
        ["previous_response_id", "conversation"].into_iter().find(|name| !fields.get_value(name).is_null())
    {
        return Err(
            fields.build_unsupported_error(name, "conversations are not stored; send the whole conversation as input")
        );
    }
    let included_fields: Vec<String> = fields.take_optional("include")?.unwrap_or_default();
    if included_fields.iter().any(|name| name == "message.output_text.logprobs") {
        return Err(fields.build_unsupported_error("include", "log-probabilities need /v1/chat/completions"));
    }
    let neutral_values = [("truncation", json!("disabled")), ("top_logprobs", json!(0))];
    neutral_values.iter().try_for_each(|(name, value)| fields.require_neutral(name, value))
}

/// Reasoning, text and calls are separate items, which in this order form one assistant message.
fn append_item(messages: &mut Vec<Value>, mut item: Fields, follows_incomplete: bool) -> Result<(), ApiError> {
    let item_type = match item.get_value("type") {
        Value::Null => "message",
        _ => item.take_choice("type", &ITEM_TYPES)?,
    };
    let previous_answer = messages.last_mut().filter(|message| message["role"] == "assistant");
    match item_type {
        "message" => {
            let role = chat_input::take_role(&mut item, &["system", "developer", "user", "assistant"])?;
            let content = chat_input::take_text(&mut item, "content")?.unwrap_or_default();
            // A stream has the text after a call as an item of its own.
            let is_same_turn = |message: &&mut Value| message["content"] == "" || message["tool_calls"].is_array();
            match previous_answer.filter(|message| role == "assistant" && is_same_turn(message)) {
                Some(message) => {
                    let earlier_content = message["content"].as_str().unwrap_or_default();
                    let has_separator = follows_incomplete
                        || earlier_content.is_empty()
                        || content.chars().next().is_none_or(char::is_whitespace);
                    message["content"] =
                        [earlier_content, &content].join(if has_separator { "" } else { "\n\n" }).into();
                }
                None => messages.push(json!({"role": role, "content": content})),
            }
        }
        // Codex's agents send them to each other.
        "agent_message" => {
            let content = chat_input::take_text(&mut item, "content")?.unwrap_or_default();
            messages.push(json!({"role": "user", "content": content}));
        }
        "reasoning" => {
            let texts = [chat_input::take_text(&mut item, "content")?, chat_input::take_text(&mut item, "summary")?];
            if let Some(text) = texts.into_iter().flatten().find(|text| !text.is_empty()) {
                messages.push(json!({"role": "assistant", "content": "", "reasoning_content": text}));
            }
        }
        "function_call" | "custom_tool_call" => {
            let call = tools::convert_call(item, item_type == "custom_tool_call")?;
            let completes_call =
                |message: &Value| follows_incomplete && message["content"].as_str().is_some_and(has_unfinished_call);
            match previous_answer.filter(|message| !completes_call(message)).map(|message| &mut message["tool_calls"]) {
                Some(Value::Array(calls)) => calls.push(call),
                Some(calls) => *calls = vec![call].into(),
                None => {
                    let mut message = json!({"role": "assistant", "content": ""});
                    message["tool_calls"] = vec![call].into();
                    messages.push(message);
                }
            }
        }
        _ => {
            let content = chat_input::take_result_text(&mut item, "output")?;
            let id: String = item.take_optional("call_id")?.unwrap_or_default();
            messages.push(json!({"role": "tool", "content": content, "tool_call_id": id}));
        }
    }
    Ok(())
}
