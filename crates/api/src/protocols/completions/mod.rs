//! OpenAI's `/v1/chat/completions` and `/v1/completions`.

mod response;

pub use response::build_chat_entry;

use super::chat_input::{self, Conversation};
use super::fields::Fields;
use super::{Protocol, parameters};
use crate::ServedModel;
use crate::caller::Caller;
use crate::error::ApiError;
use crate::request::{Input, ParameterNames, Request};
use response::CompletionEncoder;
use serde_json::{Value, json};

const MAX_CHOICE_COUNT: usize = 16;
const MAX_TOP_LOGPROB_COUNT: u8 = 20;
/// OpenAI's default for `/v1/completions`. Chat has none.
const DEFAULT_TEXT_MAX_TOKENS: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    Chat,
    Text,
}

impl Protocol for Endpoint {
    type Encoder = CompletionEncoder;

    fn parse_request(
        &self,
        mut fields: Fields,
        model: &ServedModel,
        _: &Caller,
    ) -> Result<(Request, CompletionEncoder), ApiError> {
        let includes_usage =
            fields.take_object_or_empty("stream_options")?.take_optional("include_usage")?.unwrap_or(false);
        let choice_count = fields.take_in_range("n", 1..=MAX_CHOICE_COUNT)?.unwrap_or(1);
        let top_logprob_count = match self {
            Self::Chat => take_top_logprob_count(&mut fields)?,
            Self::Text => fields.take_in_range("logprobs", 0..=MAX_TOP_LOGPROB_COUNT)?,
        };
        let max_tokens = parameters::take_max_tokens(&mut fields, &["max_tokens", "max_completion_tokens"])?;
        let (input_name, input, max_tokens) = match self {
            Self::Chat => ("messages", take_chat_input(&mut fields)?, max_tokens),
            Self::Text => ("prompt", take_prompt(&mut fields, model)?, max_tokens.or(Some(DEFAULT_TEXT_MAX_TOKENS))),
        };
        let names = ParameterNames { input: input_name, stop: "stop", response_schema: "response_format" };
        let mut request = parameters::build_request(fields, input, names, max_tokens, model)?;
        request.sampling.top_logprob_count = top_logprob_count;
        Ok((request, CompletionEncoder::new(*self, includes_usage, choice_count)))
    }
}

pub fn take_top_logprob_count(fields: &mut Fields) -> Result<Option<u8>, ApiError> {
    let count = fields.take_in_range("top_logprobs", 0..=MAX_TOP_LOGPROB_COUNT)?.unwrap_or(0);
    let is_requested = fields.take_optional("logprobs")?.unwrap_or(false);
    if count > 0 && !is_requested {
        return Err(fields.build_error("top_logprobs", "this parameter needs logprobs to be true"));
    }
    Ok(is_requested.then_some(count))
}

fn take_prompt(fields: &mut Fields, model: &ServedModel) -> Result<Input, ApiError> {
    let prompt = match fields.take_required("prompt")? {
        Value::Array(mut batch) if batch.len() == 1 && !batch[0].is_number() => batch.remove(0),
        prompt => prompt,
    };
    if let Value::String(text) = prompt {
        return Ok(Input::Text(text));
    }
    let tokens: Vec<u32> = serde_json::from_value(prompt)
        .map_err(|_| fields.build_error("prompt", "expected one string or one array of token ids"))?;
    let check_id = |&id| parameters::check_token_id(id, model).map_err(|reason| fields.build_error("prompt", reason));
    tokens.iter().try_for_each(check_id)?;
    Ok(Input::Tokens(tokens))
}

pub fn take_tools(fields: &mut Fields) -> Result<Vec<Value>, ApiError> {
    let tools: Vec<Value> = fields.take_optional("tools")?.unwrap_or_default();
    // The template prints the definitions as the client wrote them, so a copy is validated.
    fields.convert_objects("tools", tools.clone(), |mut tool| {
        tool.require_neutral("type", &json!("function"))?;
        chat_input::convert_function(&mut tool.take_required_object("function")?, "parameters")
    })?;
    Ok(tools)
}

fn take_chat_input(fields: &mut Fields) -> Result<Input, ApiError> {
    let tools = take_tools(fields)?;
    let conversation = Conversation {
        messages: label_users(fields.take_objects("messages", convert_message)?),
        boundaries: None,
        tools,
        tool_selection: chat_input::take_tool_selection(fields)?,
        allows_parallel_tool_calls: fields.take_optional("parallel_tool_calls")?.unwrap_or(true),
        response_schema: chat_input::take_response_schema(fields, "response_format", false)?,
        enable_thinking: None,
        default_thinking: None,
        reasoning_effort: fields.take_optional("reasoning_effort")?,
        verbosity: fields.take_optional("verbosity")?,
    };
    conversation.build_input(fields, "messages")
}

/// Templates omit a user's `name`, so it joins the text where it distinguishes several users.
fn label_users(mut messages: Vec<Value>) -> Vec<Value> {
    let is_named_user = |message: &Value| message["role"] == "user" && message["name"].is_string();
    let mut names = messages.iter().filter(|message| is_named_user(message)).map(|message| &message["name"]);
    if names.next().is_some_and(|first_name| names.any(|name| name != first_name)) {
        for message in messages.iter_mut().filter(|message| is_named_user(message)) {
            message["content"] =
                ["name", "content"].map(|key| message[key].as_str().unwrap_or_default()).join(": ").into();
        }
    }
    messages
}

/// Fields that are not read here are left out: clients send responses back whole, with `annotations` and the like.
fn convert_message(mut fields: Fields) -> Result<Value, ApiError> {
    let role = chat_input::take_role(&mut fields, &["system", "developer", "user", "assistant", "tool"])?;
    let content = match role {
        "tool" => chat_input::take_result_text(&mut fields, "content")?,
        "assistant" => {
            let content = chat_input::take_text(&mut fields, "content")?.filter(|text| !text.is_empty());
            content.or(fields.take_optional("refusal")?).unwrap_or_default()
        }
        _ => chat_input::take_text(&mut fields, "content")?
            .ok_or_else(|| fields.build_error("content", "this field is required"))?,
    };
    fields.require_neutral("function_call", &Value::Null)?;
    let mut message = json!({"role": role, "content": content});
    for name in ["name", "tool_call_id", "reasoning", "reasoning_content"] {
        if let Some(text) = fields.take_optional::<String>(name)? {
            message[if name == "reasoning" { "reasoning_content" } else { name }] = text.into();
        }
    }
    let tool_calls = fields.take_objects("tool_calls", |mut call| {
        call.require_neutral("type", &json!("function"))?;
        chat_input::take_tool_call(&mut call.take_required_object("function")?, call.take_optional("id")?, "arguments")
    })?;
    if !tool_calls.is_empty() {
        message["tool_calls"] = tool_calls.into();
    }
    Ok(message)
}
