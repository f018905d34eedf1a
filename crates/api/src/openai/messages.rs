//! OpenAI's messages, tools and thinking switches, converted to the input of a chat template.

use super::fields::Fields;
use crate::error::ApiError;
use layerpool_model::ChatInput;
use serde_json::{Map, Value, json};

const MAX_MESSAGE_COUNT: usize = 20_000;
const MAX_TOOL_COUNT: usize = 512;
const SECONDS_PER_DAY: u64 = 86_400;
/// The last second of the year 9998.
const MAX_UNIX_SECONDS: i64 = 253_370_764_799;

pub fn take_chat_input(fields: &mut Fields) -> Result<ChatInput, ApiError> {
    let messages: Vec<Value> = fields.take_required("messages")?;
    if !(1..=MAX_MESSAGE_COUNT).contains(&messages.len()) {
        let reason = format!("expected 1 to {MAX_MESSAGE_COUNT} messages, got {}", messages.len());
        return Err(fields.build_error("messages", reason));
    }
    let mut variables: Map<String, Value> = fields.take_optional("chat_template_kwargs")?.unwrap_or_default();
    // Midnight, so that a template which prints the time still gives one prefix for the whole day.
    let today_unix_seconds = (crate::get_unix_seconds() / SECONDS_PER_DAY * SECONDS_PER_DAY) as i64;
    Ok(ChatInput {
        messages: fields.convert_objects("messages", messages, convert_message)?,
        tools: take_tools(fields)?,
        unix_seconds: fields
            .take_in_range("template_unix_seconds", 0..=MAX_UNIX_SECONDS)?
            .unwrap_or(today_unix_seconds),
        enable_thinking: take_thinking_switch(fields, &mut variables)?,
        variables,
    })
}

/// Fields that are not read here are left out: clients send responses back whole, with `annotations` and the like.
fn convert_message(mut fields: Fields) -> Result<Value, ApiError> {
    let role: String = fields.take_required("role")?;
    let role = match role.as_str() {
        "developer" => "system",
        role @ ("system" | "user" | "assistant" | "tool") => role,
        _ => {
            let reason = format!("expected system, developer, user, assistant or tool, got {role:?}");
            return Err(fields.build_error("role", reason));
        }
    };
    let content = match fields.take_optional("content")? {
        Some(Value::String(text)) => text,
        Some(Value::Array(parts)) => fields.convert_objects("content", parts, convert_content_part)?.join("\n"),
        None if role == "assistant" => String::new(),
        _ => return Err(fields.build_error("content", "expected a string or an array of text parts")),
    };
    fields.require_neutral("function_call", &Value::Null)?;
    let mut message = json!({"role": role, "content": content});
    for name in ["name", "tool_call_id", "reasoning_content"] {
        if let Some(text) = fields.take_optional::<String>(name)? {
            message[name] = text.into();
        }
    }
    let tool_calls: Vec<Value> = fields.take_optional("tool_calls")?.unwrap_or_default();
    if !tool_calls.is_empty() {
        message["tool_calls"] = fields.convert_objects("tool_calls", tool_calls, convert_tool_call)?.into();
    }
    Ok(message)
}

fn convert_content_part(mut fields: Fields) -> Result<String, ApiError> {
    match fields.take_required::<String>("type")?.as_str() {
        part_type @ ("text" | "refusal") => fields.take_required(part_type),
        part_type => Err(fields.build_error("type", format!("only text is supported, got {part_type:?}"))),
    }
}

fn convert_tool_call(mut fields: Fields) -> Result<Value, ApiError> {
    fields.require_neutral("type", &json!("function"))?;
    let mut function = Fields::new(fields.build_path("function"), fields.take_required("function")?)?;
    Ok(json!({
        "id": fields.take_optional::<String>("id")?.unwrap_or_default(),
        "type": "function",
        "function": {
            "name": function.take_required::<String>("name")?,
            "arguments": function.take_required::<String>("arguments")?,
        },
    }))
}

fn take_tools(fields: &mut Fields) -> Result<Vec<Value>, ApiError> {
    let tools: Vec<Value> = fields.take_optional("tools")?.unwrap_or_default();
    if tools.len() > MAX_TOOL_COUNT {
        return Err(fields.build_error("tools", format!("expected at most {MAX_TOOL_COUNT}, got {}", tools.len())));
    }
    // The template prints the definitions as the client wrote them, so a copy is validated.
    fields.convert_objects("tools", tools.clone(), |mut tool| {
        tool.require_neutral("type", &json!("function"))?;
        let mut function = Fields::new(tool.build_path("function"), tool.take_required("function")?)?;
        function.take_required::<String>("name")?;
        function.require_neutral("strict", &json!(false))
    })?;
    match fields.take_optional::<Value>("tool_choice")?.unwrap_or(json!("auto")) {
        choice if choice == "auto" => Ok(tools),
        choice if choice == "none" => Ok(Vec::new()),
        choice => {
            Err(fields.build_error("tool_choice", format!("only \"auto\" and \"none\" are supported, got {choice}")))
        }
    }
}

/// Clients spell the switch in three ways, which must not contradict each other.
fn take_thinking_switch(fields: &mut Fields, variables: &mut Map<String, Value>) -> Result<Option<bool>, ApiError> {
    let from_effort = match fields.take_optional::<String>("reasoning_effort")?.as_deref() {
        None => None,
        Some("none") => Some(false),
        Some(effort) => {
            let reason = format!("only \"none\", which turns thinking off, is supported, got {effort:?}");
            return Err(fields.build_error("reasoning_effort", reason));
        }
    };
    let from_variables = serde_json::from_value(variables.remove("enable_thinking").unwrap_or_default())
        .map_err(|error| fields.build_error("chat_template_kwargs.enable_thinking", error))?;
    let switches = [from_effort, from_variables, fields.take_optional("enable_thinking")?];
    if switches.contains(&Some(true)) && switches.contains(&Some(false)) {
        let reason = "reasoning_effort, enable_thinking and chat_template_kwargs contradict each other";
        return Err(fields.build_error("enable_thinking", reason));
    }
    Ok(switches.into_iter().flatten().next())
}
