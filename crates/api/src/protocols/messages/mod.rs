//! Anthropic's `/v1/messages`.

mod response;

pub use response::build_error_body;

use super::chat_input::{self, Conversation, MessageBoundaries, ToolSelection};
use super::fields::Fields;
use super::{Protocol, parameters};
use crate::ServedModel;
use crate::caller::Caller;
use crate::error::ApiError;
use crate::request::{ParameterNames, Request};
use layerpool_chat::ToolChoice;
use response::MessageEncoder;
use serde_json::{Value, json};
use std::collections::HashSet;

const PARAMETER_NAMES: ParameterNames =
    ParameterNames { input: "messages", stop: "stop_sequences", response_schema: "output_config.format" };
/// Starts a line that Claude Code puts before the system prompt for Anthropic's servers. It differs in every request.
const ATTRIBUTION_PREFIX: &str = "x-anthropic-billing-header:";
/// In Claude Code's `metadata.user_id`.
const DEVICE_ID_LENGTH: usize = 64;
/// Anthropic's limit is 512 characters. A longer `metadata.user_id` is not parsed.
const MAX_PARSED_USER_ID_BYTES: usize = 2048;

#[derive(Clone)]
pub struct Messages;

impl Protocol for Messages {
    type Encoder = MessageEncoder;

    fn parse_request(
        &self,
        mut fields: Fields,
        model: &ServedModel,
        _: &Caller,
    ) -> Result<(Request, MessageEncoder), ApiError> {
        let system = take_system_message(&mut fields)?;
        let mut history = History::default();
        fields.take_objects("messages", |message| history.append_message(message))?;
        let (tool_choice, allows_parallel_tool_calls) = take_tool_choice(&mut fields)?;
        if let Some(ToolChoice::Function(name)) = &tool_choice {
            history.loaded_tool_names.insert(name.clone());
        }
        let tools = fields.take_objects("tools", |tool| convert_tool(tool, &history.loaded_tool_names))?;
        let mut output_config = fields.take_object_or_empty("output_config")?;
        let beta_schema = chat_input::take_response_schema(&mut fields, "output_format", true)?;
        let conversation = Conversation {
            messages: system.into_iter().chain(history.turns.into_iter().flatten()).collect(),
            boundaries: Some(MessageBoundaries::new()),
            tools: tools.into_iter().flatten().collect(),
            tool_selection: ToolSelection { choice: tool_choice, allowed_names: None },
            allows_parallel_tool_calls,
            response_schema: chat_input::take_response_schema(&mut output_config, "format", true)?.or(beta_schema),
            enable_thinking: None,
            // Clients that did not ask for thinking take the first block for the answer.
            default_thinking: Some(false),
            reasoning_effort: history.effort.or(output_config.take_optional("effort")?),
            verbosity: None,
        };
        let encoder = MessageEncoder::new(fields.get_value("thinking")["display"] == "omitted");
        let input = conversation.build_input(&mut fields, PARAMETER_NAMES.input)?;
        let user_id: Option<String> = fields.take_object_or_empty("metadata")?.take_optional("user_id")?;
        let user_id = user_id.map(remove_session_id);
        // This permits the server to shorten the history, which it never does.
        fields.take_optional::<Value>("context_management")?;
        let max_tokens = match fields.get_value("max_tokens") == 0 {
            true => fields.take_optional("max_tokens")?,
            false => parameters::take_max_tokens(&mut fields, &["max_tokens"])?,
        };
        let request = parameters::build_request(fields, input, PARAMETER_NAMES, max_tokens, model)?;
        // A relay may set `user` for a client that sends one `user_id` for everybody.
        let user = match (&request.user, user_id) {
            (Some(user), Some(user_id)) => Some(json!([user, user_id]).to_string()),
            (user, user_id) => user_id.or(user.clone()),
        };
        Ok((Request { user, ..request }, encoder))
    }
}

/// Claude Code names its device and account, and also the conversation, which must not divide the cache scope. Its format
/// is JSON text, and `user_DEVICE_account_ACCOUNT_session_SESSION` in earlier versions.
fn remove_session_id(user_id: String) -> String {
    if user_id.len() <= MAX_PARSED_USER_ID_BYTES
        && let Ok(Value::Object(mut fields)) = user_id.parse()
        && fields.get("device_id").and_then(Value::as_str).is_some_and(|id| !id.is_empty())
    {
        fields.retain(|name, _| !["session_id", "parent_session_id"].contains(&name.as_str()));
        return Value::Object(fields).to_string();
    }
    let has_device = |owner: &str| {
        let device_id = owner.strip_prefix("user_").and_then(|ids| ids.split_once("_account_"));
        device_id.is_some_and(|(id, _)| id.len() == DEVICE_ID_LENGTH && id.bytes().all(|byte| byte.is_ascii_hexdigit()))
    };
    user_id
        .split_once("_session_")
        .map(|(owner, _)| owner)
        .filter(|owner| has_device(owner))
        .unwrap_or(&user_id)
        .to_owned()
}

fn take_system_message(fields: &mut Fields) -> Result<Option<Value>, ApiError> {
    let remove_attribution = |text: String| match text.starts_with(ATTRIBUTION_PREFIX) {
        true => text.split_once('\n').map(|(_, instructions)| instructions.to_owned()),
        false => Some(text),
    };
    let text = chat_input::take_text(fields, "system")?.and_then(remove_attribution);
    Ok(text.map(|text| json!({"role": "system", "content": text})))
}

/// `None` for a tool that the model does not see.
fn convert_tool(mut tool: Fields, loaded_names: &HashSet<String>) -> Result<Option<Value>, ApiError> {
    tool.require_neutral("type", &json!("custom"))?;
    let is_loaded = tool.get_value("defer_loading") != true
        || tool.get_value("name").as_str().is_some_and(|name| loaded_names.contains(name));
    let is_visible = is_loaded && chat_input::is_directly_callable(&tool);
    Ok(Some(chat_input::convert_function(&mut tool, "input_schema")?).filter(|_| is_visible))
}

#[derive(Default)]
struct History {
    /// What each message has become.
    turns: Vec<Vec<Value>>,
    /// The indexes of the turns that the next user message clears.
    transient_indexes: Vec<usize>,
    /// The deferred tools to which a result refers.
    loaded_tool_names: HashSet<String>,
    /// From the last system message that has one.
    effort: Option<String>,
}

impl History {
    fn append_message(&mut self, mut fields: Fields) -> Result<(), ApiError> {
        if fields.get_value("role") == "user" {
            self.transient_indexes.drain(..).for_each(|index| self.turns[index].clear());
        } else if fields.get_value("role") == "system" {
            self.effort = fields.take_object_or_empty("output_config")?.take_optional("effort")?.or(self.effort.take());
            if [Value::Null, json!([])].contains(fields.get_value("content")) {
                return Ok(());
            }
            self.transient_indexes
                .extend((fields.get_value("clear_at") == "next_user_message").then_some(self.turns.len()));
        }
        let blocks = fields.get_value("content").as_array().into_iter().flatten();
        let parts = blocks.filter_map(|block| block["content"].as_array()).flatten();
        let names = parts.filter(|part| part["type"] == "tool_reference").filter_map(|part| part["tool_name"].as_str());
        self.loaded_tool_names.extend(names.map(str::to_owned));
        self.turns.push(convert_message(fields)?);
        Ok(())
    }
}

/// Each tool result becomes a message of its own, ahead of the text.
fn convert_message(mut fields: Fields) -> Result<Vec<Value>, ApiError> {
    let role = chat_input::take_role(&mut fields, &["system", "user", "assistant"])?;
    let blocks = match fields.take_required("content")? {
        Value::String(text) => return Ok(vec![json!({"role": role, "content": text})]),
        Value::Array(blocks) => blocks,
        _ => return Err(fields.build_error("content", "expected a string or an array of blocks")),
    };
    let (mut messages, mut calls) = (Vec::new(), Vec::new());
    let (mut texts, mut reasoning_texts) = (Vec::<String>::new(), Vec::<String>::new());
    fields.convert_objects("content", blocks, |mut block| {
        match block.take_choice("type", &["text", "thinking", "redacted_thinking", "tool_use", "tool_result"])? {
            "text" => texts.push(block.take_required("text")?),
            "thinking" => {
                let omitted_text = block.get_value("signature").as_str().and_then(response::decode_signature);
                reasoning_texts.push(omitted_text.map_or_else(|| block.take_required("thinking"), Ok)?);
            }
            "tool_use" => {
                let id = block.take_optional("id")?;
                calls.push(chat_input::take_tool_call(&mut block, id, "input")?);
            }
            "tool_result" => {
                let content = chat_input::take_result_text(&mut block, "content")?;
                let id: String = block.take_required("tool_use_id")?;
                messages.push(json!({"role": "tool", "content": content, "tool_call_id": id}));
            }
            _ => {}
        }
        Ok(())
    })?;
    if messages.is_empty() || !texts.is_empty() || !calls.is_empty() {
        let mut message = json!({"role": role, "content": texts.join("\n")});
        if !reasoning_texts.is_empty() {
            message["reasoning_content"] = reasoning_texts.join("\n").into();
        }
        if !calls.is_empty() {
            message["tool_calls"] = calls.into();
        }
        messages.push(message);
    }
    Ok(messages)
}

/// Also returns whether parallel calls are allowed.
fn take_tool_choice(fields: &mut Fields) -> Result<(Option<ToolChoice>, bool), ApiError> {
    let Some(mut fields) = fields.take_object("tool_choice")? else { return Ok((Some(ToolChoice::Auto), true)) };
    let choice = match fields.take_choice("type", &["auto", "any", "tool", "none"])? {
        "auto" => Some(ToolChoice::Auto),
        "any" => Some(ToolChoice::Required),
        "tool" => Some(ToolChoice::Function(fields.take_required("name")?)),
        _ => None,
    };
    Ok((choice, fields.take_optional("disable_parallel_tool_use")? != Some(true)))
}
