//! The parts of a conversation that all chat protocols share, converted to the input of a chat template.

use super::body::{count_nested_values, refuse_reserved_key};
use super::fields::Fields;
use super::result_parts::convert_result;
use crate::ServedModel;
use crate::body_queue::count_values;
use crate::error::ApiError;
use crate::request::Input;
use axum::http::StatusCode;
use layerpool_chat::{ChatInput, ResponseSchema, THINKING_VARIABLES, ToolChoice, has_unfinished_call};
use serde_json::{Map, Value, json};
use std::collections::{HashMap, HashSet};

/// OpenAI's namespace for tools that have none.
const DEFAULT_NAMESPACE: &str = "functions";
const MAX_MESSAGE_COUNT: usize = 20_000;
const MAX_TOOL_COUNT: usize = 512;
/// The limit on JSON values in arguments is the context's size, since each takes a token, and at least this.
const MIN_ARGUMENT_VALUE_LIMIT: usize = 32_768;
/// The last second of the year 9998.
const MAX_UNIX_SECONDS: i64 = 253_370_764_799;
/// Template variables that are set from parameters of the same name.
const RESERVED_VARIABLES: [&str; 4] = ["messages", "tools", "add_generation_prompt", "continue_final_message"];

/// What each protocol spells in its own way. Messages and tools have the form of OpenAI's chat completions.
pub struct Conversation {
    pub messages: Vec<Value>,
    /// `None` if every message is a turn of its own.
    pub boundaries: Option<MessageBoundaries>,
    pub tools: Vec<Value>,
    pub tool_selection: ToolSelection,
    pub allows_parallel_tool_calls: bool,
    pub response_schema: Option<ResponseSchema>,
    /// The protocol's own switch.
    pub enable_thinking: Option<bool>,
    /// Applies if no parameter turns thinking on or off.
    pub default_thinking: Option<bool>,
    pub reasoning_effort: Option<String>,
    pub verbosity: Option<String>,
}

/// By the index of a message, what the client has stated about the one before it. The last index is after all messages.
pub type MessageBoundaries = HashMap<usize, Boundary>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Boundary {
    Completed,
    /// `max_tokens` has cut it.
    Incomplete,
}

pub struct ToolSelection {
    /// `None` hides the tools from the model.
    pub choice: Option<ToolChoice>,
    /// `None` allows all tools.
    pub allowed_names: Option<HashSet<String>>,
}

impl Conversation {
    /// Adds the template's parameters from `fields`. `messages_name` is the parameter that had the messages.
    pub fn build_input(self, fields: &mut Fields, messages_name: &str) -> Result<Input, ApiError> {
        if !(1..=MAX_MESSAGE_COUNT).contains(&self.messages.len()) {
            let reason = format!("expected 1 to {MAX_MESSAGE_COUNT} messages, got {}", self.messages.len());
            return Err(fields.build_error(messages_name, reason));
        }
        self.check_tools(fields)?;
        let mut variables: Map<String, Value> = fields.take_optional("chat_template_kwargs")?.unwrap_or_default();
        if let Some(name) = RESERVED_VARIABLES.iter().find(|&&name| variables.contains_key(name)) {
            return Err(
                fields.build_error("chat_template_kwargs", format!("{name} must be a parameter of the request"))
            );
        }
        let enable_thinking = take_thinking_switch(fields, &mut variables, self.reasoning_effort.as_deref())?;
        let effort = self.reasoning_effort.filter(|effort| effort != "none");
        // OpenAI's protocols have no other switch.
        let default_thinking =
            self.default_thinking.or(effort.as_ref().filter(|effort| *effort != "minimal").map(|_| true));
        for (name, hint) in [("reasoning_effort", effort), ("verbosity", self.verbosity)] {
            if let Some(hint) = hint {
                variables.entry(name).or_insert(hint.into());
            }
        }
        let today_unix_seconds = crate::round_down_to_day(crate::get_unix_seconds() as i64);
        let mut input = ChatInput {
            messages: self.messages,
            images: None,
            continues_final_message: false,
            tools: if self.tool_selection.choice.is_some() { self.tools } else { Vec::new() },
            tool_choice: self.tool_selection.choice.unwrap_or_default(),
            allows_parallel_tool_calls: self.allows_parallel_tool_calls,
            response_schema: self.response_schema,
            unix_seconds: fields
                .take_in_range("template_unix_seconds", 0..=MAX_UNIX_SECONDS)?
                .unwrap_or(today_unix_seconds),
            enable_thinking: enable_thinking.or(self.enable_thinking),
            default_thinking,
            allowed_function_names: self.tool_selection.allowed_names,
            variables,
        };
        let last_boundary = self.boundaries.as_ref().and_then(|boundaries| boundaries.get(&input.messages.len()));
        input.continues_final_message =
            take_continuation_switch(fields, &input, last_boundary == Some(&Boundary::Completed))?;
        if let Some(boundaries) = &self.boundaries {
            input.messages = merge_assistant_messages(input.messages, boundaries, input.continues_final_message);
        }
        Ok(Input::Chat(Box::new(input)))
    }

    fn check_tools(&self, fields: &Fields) -> Result<(), ApiError> {
        let has_function = |name: &str| self.tools.iter().any(|tool| tool["function"]["name"] == name);
        let ToolSelection { choice, allowed_names } = &self.tool_selection;
        let forced_name = if let Some(ToolChoice::Function(name)) = choice { Some(name) } else { None };
        let mut names = allowed_names.iter().flatten().chain(forced_name);
        match choice {
            _ if self.tools.len() > MAX_TOOL_COUNT => {
                Err(fields.build_error("tools", format!("expected at most {MAX_TOOL_COUNT}, got {}", self.tools.len())))
            }
            Some(ToolChoice::Required) if self.tools.is_empty() => {
                Err(fields.build_error("tool_choice", "a call is required, but tools is empty"))
            }
            _ => names.find(|name| !has_function(name)).map_or(Ok(()), |name| {
                Err(fields.build_error("tool_choice", format!("tools has no function {name:?}")))
            }),
        }
    }
}

/// Clients spell the switch in several ways, which must not contradict each other.
fn take_thinking_switch(
    fields: &mut Fields,
    variables: &mut Map<String, Value>,
    reasoning_effort: Option<&str>,
) -> Result<Option<bool>, ApiError> {
    let mut switches =
        vec![(reasoning_effort == Some("none")).then_some(false), fields.take_optional("enable_thinking")?];
    for name in THINKING_VARIABLES {
        let switch = serde_json::from_value(variables.remove(name).unwrap_or_default());
        switches.push(switch.map_err(|error| fields.build_error(&format!("chat_template_kwargs.{name}"), error))?);
    }
    if let Some(mut thinking) = fields.take_object("thinking")? {
        let mode = thinking.take_choice("type", &["enabled", "adaptive", "disabled", "between_tools"])?;
        switches.push(Some(matches!(mode, "enabled" | "adaptive")));
    }
    if switches.contains(&Some(true)) && switches.contains(&Some(false)) {
        let reason = "reasoning_effort, thinking, enable_thinking and chat_template_kwargs contradict each other";
        return Err(fields.build_error("enable_thinking", reason));
    }
    Ok(switches.into_iter().flatten().next())
}

/// A final assistant message is continued by default, as in llama.cpp and in Anthropic's protocol, unless `is_completed`.
fn take_continuation_switch(fields: &mut Fields, input: &ChatInput, is_completed: bool) -> Result<bool, ApiError> {
    let can_continue =
        input.messages.last().is_some_and(|message| message["role"] == "assistant") && !input.has_forced_format();
    let continues: Option<bool> = fields.take_optional("continue_final_message")?;
    let omits_prompt = fields.take_optional::<bool>("add_generation_prompt")?.map(|adds_prompt| !adds_prompt);
    let name = if continues.is_some() { "continue_final_message" } else { "add_generation_prompt" };
    if continues.zip(omits_prompt).is_some_and(|(continues, omits_prompt)| continues != omits_prompt) {
        return Err(fields.build_error(name, "this parameter must differ from add_generation_prompt"));
    }
    match continues.or(omits_prompt) {
        Some(true) if !can_continue => {
            let reason =
                "only a final assistant message can be continued, and not with a response schema or a forced tool call";
            Err(fields.build_error(name, reason))
        }
        switch => Ok(switch.unwrap_or(can_continue && !is_completed)),
    }
}

/// Joins the parts of an answer that `max_tokens` has cut: a message and an incomplete one before it, and if `is_continued`
/// all final assistant messages. Other consecutive assistant messages are one turn only if at most one has text.
/// A message stays apart if it follows calls or a completed message, or if its reasoning follows text. So do calls that
/// follow an unfinished one, since only their position shows that they complete it.
fn merge_assistant_messages(messages: Vec<Value>, boundaries: &MessageBoundaries, is_continued: bool) -> Vec<Value> {
    let final_count =
        messages.iter().rev().take_while(|message| is_continued && message["role"] == "assistant").count();
    let (first_final_index, mut merged) = (messages.len() - final_count, Vec::<Value>::new());
    for (index, message) in messages.into_iter().enumerate() {
        let boundary = boundaries.get(&index).copied();
        let is_next_part = boundary == Some(Boundary::Incomplete) || index > first_final_index;
        let is_same_turn = |previous: &&mut Value| {
            let ends_in_call = previous["content"].as_str().is_some_and(has_unfinished_call);
            (previous["role"] == "assistant" && message["role"] == "assistant")
                && boundary != Some(Boundary::Completed)
                && (previous["tool_calls"].is_null() || (is_next_part && ends_in_call))
                && (message["tool_calls"].is_null() || !ends_in_call)
                && (message["reasoning_content"].is_null() || previous["content"] == "")
                && (is_next_part || previous["content"] == "" || message["content"] == "")
        };
        let Some(previous) = merged.last_mut().filter(is_same_turn) else {
            merged.push(message);
            continue;
        };
        for key in ["content", "reasoning_content", "tool_calls"] {
            match (previous.get_mut(key), &message[key]) {
                (_, Value::Null) => {}
                (Some(Value::String(text)), Value::String(suffix)) => {
                    let is_adjacent = is_next_part || text.is_empty() || suffix.is_empty();
                    text.extend([if is_adjacent { "" } else { "\n\n" }, suffix]);
                }
                (Some(Value::Array(calls)), Value::Array(later_calls)) => calls.extend_from_slice(later_calls),
                (_, value) => previous[key] = value.clone(),
            }
        }
    }
    merged
}

/// Takes `role`, which must be one of `roles`.
pub fn take_role(fields: &mut Fields, roles: &[&'static str]) -> Result<&'static str, ApiError> {
    fields.take_choice("role", roles).map(|role| if role == "developer" { "system" } else { role })
}

/// Takes a string, or an array of text parts, which are joined by line feeds.
pub fn take_text(fields: &mut Fields, name: &str) -> Result<Option<String>, ApiError> {
    match fields.take_optional(name)? {
        None => Ok(None),
        Some(Value::String(text)) => Ok(Some(text)),
        Some(Value::Array(parts)) => Ok(Some(fields.convert_objects(name, parts, convert_text_part)?.join("\n"))),
        Some(_) => Err(fields.build_error(name, "expected a string or an array of text parts")),
    }
}

/// Takes a tool's result. Nothing is refused, since the user cannot remove a result from the conversation: other JSON
/// becomes text, and the model is told of the result's status, and of each image or file that it cannot see.
pub fn take_result_text(fields: &mut Fields, name: &str) -> Result<String, ApiError> {
    let is_error = fields.take_optional("is_error")? == Some(true);
    let prefix = match fields.get_value("status").as_str() {
        status if is_error || status == Some("failed") => "Error: ",
        Some("running" | "in_progress") => "Still running: ",
        Some("incomplete") => "Incomplete: ",
        _ => "",
    };
    Ok(prefix.to_owned() + &fields.take_optional(name)?.map(convert_result).unwrap_or_default())
}

fn convert_text_part(mut fields: Fields) -> Result<String, ApiError> {
    match fields.take_required::<String>("type")?.as_str() {
        "text" | "input_text" | "output_text" | "summary_text" | "reasoning_text" => fields.take_required("text"),
        // Codex has the plain text of a message between agents there.
        "encrypted_content" => fields.take_required("encrypted_content"),
        "refusal" => fields.take_required("refusal"),
        part_type => Err(fields.build_error("type", format!("only text is supported, got {part_type:?}"))),
    }
}

/// Takes a function's `name` and its arguments, which may be JSON text, an object, or malformed.
pub fn take_tool_call(fields: &mut Fields, id: Option<String>, arguments_name: &str) -> Result<Value, ApiError> {
    let name: String = fields.take_required("name")?;
    let arguments: Option<Value> = fields.take_optional(arguments_name)?;
    let mut call = json!({"id": id.unwrap_or_default(), "type": "function", "function": {"name": name}});
    // `json!` would copy the arguments, whose size is not yet checked.
    call["function"]["arguments"] = arguments.unwrap_or_default();
    Ok(call)
}

/// What a call counts as besides its arguments. Its name and delimiters take at least as many tokens.
const CALL_VALUE_COUNT: usize = 3;

/// Rendering makes several trees of the arguments, and the body's limit on values has not counted those in JSON text.
pub fn check_argument_size(messages: &[Value], messages_name: &str, model: &ServedModel) -> Result<(), ApiError> {
    let calls = messages.iter().filter_map(|message| message["tool_calls"].as_array()).flatten();
    let mut texts = calls.clone().filter_map(|call| call["function"]["arguments"].as_str());
    texts.try_for_each(|text| refuse_reserved_key(text.as_bytes()))?;
    let count_arguments =
        |value: &Value| value.as_str().map_or_else(|| count_nested_values(value), |text| count_values(text.as_bytes()));
    let value_count: usize = calls.map(|call| CALL_VALUE_COUNT + count_arguments(&call["function"]["arguments"])).sum();
    let max_value_count = MIN_ARGUMENT_VALUE_LIMIT.max(model.context_tokens as usize);
    if value_count > max_value_count {
        let message = format!(
            "the calls in {messages_name} have {value_count} JSON values with their arguments, and the limit is {max_value_count}"
        );
        return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "body_too_large", message));
    }
    Ok(())
}

/// Converts a function's definition, whose schema is in the field `schema_name`.
pub fn convert_function(fields: &mut Fields, schema_name: &str) -> Result<Value, ApiError> {
    let description = fields.take_optional::<String>("description")?;
    let examples =
        fields.take_optional::<Value>("input_examples")?.map(|examples| format!("Example inputs: {examples}"));
    let output =
        fields.take_optional::<Value>("output_schema")?.map(|schema| format!("Schema of the result: {schema}"));
    let entries = [
        ("name", Some(fields.take_required::<String>("name")?.into())),
        ("description", join_paragraphs([description, examples, output]).map(Value::from)),
        ("parameters", fields.take_optional(schema_name)?.map(Value::Object)),
        ("strict", fields.take_optional("strict")?.filter(|&is_strict| is_strict).map(Value::Bool)),
    ];
    let function: Value = entries.into_iter().filter_map(|(name, value)| Some((name, value?))).collect();
    Ok(json!({"type": "function", "function": function}))
}

/// Other tools are only for programs that a hosted model writes.
pub fn is_directly_callable(tool: &Fields) -> bool {
    tool.get_value("allowed_callers").as_array().is_none_or(|callers| callers.iter().any(|caller| caller == "direct"))
}

pub fn join_paragraphs(texts: impl IntoIterator<Item = Option<String>>) -> Option<String> {
    texts.into_iter().flatten().reduce(|head, tail| format!("{head}\n\n{tail}"))
}

/// OpenAI's `tool_choice`. The details of an object are in the object itself, or in the field that its type names.
pub fn take_tool_selection(fields: &mut Fields) -> Result<ToolSelection, ApiError> {
    let value = fields.take_optional("tool_choice")?.unwrap_or(json!("auto"));
    let parse_name = |tool: &Value| {
        let name = tool["function"]["name"].as_str().or(tool["name"].as_str())?;
        matches!(tool["type"].as_str()?, "function" | "custom").then(|| qualify_name(tool["namespace"].as_str(), name))
    };
    let parse_selection = || {
        let list = (value["type"] == "allowed_tools").then(|| value.get("allowed_tools").unwrap_or(&value));
        let allowed_names: Option<HashSet<String>> = match list {
            Some(list) => Some(list["tools"].as_array()?.iter().map(parse_name).collect::<Option<_>>()?),
            None => None,
        };
        let choice =
            match (list.map_or(&value, |list| &list["mode"]).as_str(), allowed_names.as_ref().map(HashSet::len)) {
                (Some("none"), _) | (Some("auto"), Some(0)) => {
                    return Some(ToolSelection { choice: None, allowed_names: None });
                }
                (Some("auto"), _) => ToolChoice::Auto,
                (Some("required"), None | Some(1..)) => ToolChoice::Required,
                _ => ToolChoice::Function(parse_name(&value)?),
            };
        Some(ToolSelection { choice: Some(choice), allowed_names })
    };
    parse_selection().ok_or_else(|| {
        fields.build_error(
            "tool_choice",
            format!("expected none, auto, required, a function or allowed_tools, got {value}"),
        )
    })
}

/// Takes the format `name`. Its schema is in the object itself or in its field `json_schema`.
pub fn take_response_schema(
    fields: &mut Fields,
    name: &str,
    is_strict_by_default: bool,
) -> Result<Option<ResponseSchema>, ApiError> {
    let Some(mut format) = fields.take_object(name)? else { return Ok(None) };
    let format_type = format.take_choice("type", &["text", "json_object", "json_schema"])?;
    let mut definition = format.take_object("json_schema")?.unwrap_or(format);
    let mut schema = match format_type {
        "text" => return Ok(None),
        // llama.cpp's clients send a schema with this type too.
        "json_object" => definition.take_optional("schema")?.map_or(json!({"type": "object"}), Value::Object),
        _ => Value::Object(definition.take_required("schema")?),
    };
    // The model sees only the schema.
    let descriptions = [definition.take_optional("description")?, schema["description"].as_str().map(str::to_owned)];
    if let Some(description) = join_paragraphs(descriptions) {
        schema["description"] = description.into();
    }
    Ok(Some(ResponseSchema { schema, is_strict: definition.take_optional("strict")?.unwrap_or(is_strict_by_default) }))
}

/// The name that the model sees.
pub fn qualify_name(namespace: Option<&str>, name: &str) -> String {
    match namespace {
        None | Some("" | DEFAULT_NAMESPACE) => name.to_owned(),
        Some(namespace) => format!("{namespace}.{name}"),
    }
}
