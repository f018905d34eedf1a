//! Rewrites a conversation for templates that cannot render all of it. Messages are objects in OpenAI's form.

use super::call_writer::{convert_call_id, write_blocks, write_calls};
use super::json::format_json;
use layerpool_grammar::tool_format::ToolFormat;
use serde_json::{Map, Value, json};
use std::collections::{BTreeSet, HashMap};

/// The only argument of a call whose arguments are no JSON object. Its value is their text.
const MALFORMED_ARGUMENTS_NAME: &str = "INVALID_JSON";

/// How a template needs an assistant message with tool calls.
#[derive(Clone, Copy, Default)]
pub struct CallEncoding {
    /// DeepSeek's templates concatenate the arguments. Most others need an object.
    pub has_text_arguments: bool,
    /// DeepSeek V3's template renders calls only beside null content, on which R1-0528's fails.
    pub has_null_content: bool,
}

impl CallEncoding {
    /// Arguments that are not a JSON object, as clients leave them after an interrupted call, become one argument.
    pub fn encode_calls(self, message: &mut Value) {
        for call in list_calls(message) {
            let arguments = &mut call["function"]["arguments"];
            let object = match &*arguments {
                Value::String(text) => serde_json::from_str::<Map<String, Value>>(text).ok(),
                value => value.as_object().cloned(),
            };
            if !(self.has_text_arguments && arguments.is_string() && object.is_some()) {
                let object = object.map_or_else(|| wrap_malformed_arguments(arguments), Value::Object);
                *arguments = if self.has_text_arguments { format_json(&object).into() } else { object };
            }
        }
        if self.has_null_content && message["tool_calls"].is_array() {
            message["content"] = Value::Null;
        }
    }
}

fn wrap_malformed_arguments(arguments: &Value) -> Value {
    let text = arguments.as_str().map_or_else(|| format_json(arguments), str::to_owned);
    if matches!(text.trim(), "" | "null") { json!({}) } else { json!({MALFORMED_ARGUMENTS_NAME: text}) }
}

pub fn list_calls(message: &mut Value) -> impl Iterator<Item = &mut Value> {
    message.get_mut("tool_calls").and_then(Value::as_array_mut).into_iter().flatten()
}

pub fn get_content(message: &Value) -> &str {
    message["content"].as_str().unwrap_or_default()
}

/// `separator` is written only between two texts that are not empty.
pub fn append_content(message: &mut Value, separator: &str, text: &str) {
    match &mut message["content"] {
        Value::String(content) if !content.is_empty() => {
            content.extend([if text.is_empty() { "" } else { separator }, text])
        }
        content => *content = text.into(),
    }
}

/// Renames calls and their results, for families whose ids have a meaning.
pub fn convert_call_ids(messages: &mut [Value], format: &ToolFormat) {
    let (mut new_ids, mut call_count) = (HashMap::new(), 0);
    for message in messages {
        for call in list_calls(message) {
            let [id, name] = [&call["id"], &call["function"]["name"]].map(|text| text.as_str().unwrap_or_default());
            if let Some(new_id) = convert_call_id(format, id, name, call_count) {
                new_ids.insert(id.to_owned(), new_id.clone());
                call["id"] = new_id.into();
            }
            call_count += 1;
        }
        if let Some(new_id) = message["tool_call_id"].as_str().and_then(|id| new_ids.get(id)) {
            message["tool_call_id"] = new_id.as_str().into();
        }
    }
}

pub fn move_calls_to_content(message: &mut Value, format: &ToolFormat) {
    move_separated_calls(message, format, ["\n"; 2]);
}

/// `separators` precede the first block of calls, and each later one.
pub fn move_separated_calls(message: &mut Value, format: &ToolFormat, separators: [&str; 2]) {
    CallEncoding::default().encode_calls(message);
    if let Some(Value::Array(calls)) = message.as_object_mut().and_then(|fields| fields.remove("tool_calls")) {
        append_content(message, separators[0], &write_blocks(format, &calls).join(separators[1]));
    }
}

/// Moves the texts of the messages at `indexes` to where a template renders them: a message's calls join its text, a
/// result becomes a user message, and system messages precede the text of the last user message.
pub fn relocate_texts(messages: &mut Vec<Value>, indexes: &BTreeSet<usize>, format: &ToolFormat) {
    let mut instructions = json!({"role": "user", "content": ""});
    for (index, mut message) in std::mem::take(messages).into_iter().enumerate() {
        if indexes.contains(&index) {
            if message["role"] == "system" {
                append_content(&mut instructions, "\n\n", get_content(&message));
                continue;
            }
            move_calls_to_content(&mut message, format);
            convert_result_to_user_message(&mut message);
        }
        messages.push(message);
    }
    if get_content(&instructions).is_empty() {
        return;
    }
    match messages.iter_mut().rfind(|message| message["role"] == "user") {
        Some(message) => {
            append_content(&mut instructions, "\n\n", get_content(message));
            message["content"] = instructions["content"].take();
        }
        None => messages.insert(0, instructions),
    }
}

pub fn convert_result_to_user_message(message: &mut Value) {
    if message["role"] == "tool" {
        *message =
            json!({"role": "user", "content": format!("<tool_response>\n{}\n</tool_response>", get_content(message))});
    }
}

/// Adds the optional fields of functions, without which some templates fail. Returns whether any was missing.
pub fn add_default_fields(tools: &mut Value) -> bool {
    let mut has_changed = false;
    for function in tools.as_array_mut().into_iter().flatten().filter_map(|tool| tool.get_mut("function")) {
        let mut add_field = |object: &mut Value, name: &str, default: Value| {
            if object.is_object() && object[name].is_null() {
                (object[name], has_changed) = (default, true);
            }
        };
        add_field(function, "description", "".into());
        add_field(function, "parameters", json!({"type": "object"}));
        if let Some(parameters) = function.get_mut("parameters") {
            add_field(parameters, "properties", json!({}));
        }
    }
    has_changed
}

/// Converts each `default` beside an `enum` or a `oneOf` to a string, as which gpt-oss's template concatenates it.
pub fn convert_defaults_to_text(schema: &mut Value) {
    if (schema["enum"].is_array() || schema["oneOf"].is_array())
        && let Some(default) = schema.get_mut("default").filter(|default| !default.is_string())
    {
        *default = format_json(default).into();
    }
    match schema {
        Value::Object(fields) => fields.values_mut().for_each(convert_defaults_to_text),
        Value::Array(elements) => elements.iter_mut().for_each(convert_defaults_to_text),
        _ => {}
    }
}

/// Lists the tools at the end of the leading system messages.
pub fn describe_tools(messages: &mut Vec<Value>, tools: &Value, format: &ToolFormat) {
    let example = write_calls(format, &[json!({"function": {"name": "NAME", "arguments": {"PARAMETER": "VALUE"}}})]);
    let text = format!("You can call these tools:\n{}\n\nWrite calls in this format:\n{example}", format_json(tools));
    match messages.iter_mut().take_while(|message| message["role"] == "system").last() {
        Some(message) => append_content(message, "\n\n", &text),
        None => messages.insert(0, json!({"role": "system", "content": text})),
    }
}

/// The grammar enforces a schema, but only the prompt can tell the model what its fields mean. The last user message
/// gets it, so that the cached prefix does not depend on the schema, or else a new one.
pub fn describe_response_schema(messages: &mut Vec<Value>, schema: &Value) {
    let instruction = match *schema == json!({"type": "object"}) {
        true => "Answer with a JSON object.".to_owned(),
        false => format!("Answer in JSON that matches this schema: {}", format_json(schema)),
    };
    match messages.iter_mut().rfind(|message| message["role"] == "user") {
        Some(message) => append_content(message, "\n\n", &instruction),
        None => messages.push(json!({"role": "user", "content": instruction})),
    }
}

fn count_leading_system_messages(messages: &[Value]) -> usize {
    messages.iter().take_while(|message| message["role"] == "system").count()
}

/// Moves each system message that follows a message of another role into the adjacent user message or result,
/// or else into a new user message. So it follows the turns that it is meant to follow, and those stay cached.
/// A new user message would end a tool loop, whose reasoning a template then omits.
pub fn convert_later_system_messages(messages: &mut Vec<Value>) {
    let mut later_messages = messages.split_off(count_leading_system_messages(messages));
    merge_consecutive_messages(&mut later_messages, &["system"]);
    let mut later_messages = later_messages.into_iter().peekable();
    while let Some(mut message) = later_messages.next() {
        if message["role"] != "system" {
            messages.push(message);
            continue;
        }
        let is_input = |message: &Value| message["role"] == "user" || message["role"] == "tool";
        if let Some(mut next) = later_messages.next_if(is_input) {
            append_content(&mut message, "\n\n", get_content(&next));
            next["content"] = message["content"].take();
            messages.push(next);
        } else if let Some(previous) = messages.last_mut().filter(|previous| is_input(previous)) {
            append_content(previous, "\n\n", get_content(&message));
        } else {
            messages.push(json!({"role": "user", "content": message["content"].take()}));
        }
    }
}

/// Makes an empty user message the first after the system messages.
pub fn insert_empty_question(messages: &mut Vec<Value>) {
    messages.insert(count_leading_system_messages(messages), json!({"role": "user", "content": ""}));
}

/// Leaves only what the strictest templates accept: text messages that alternate between the user and the assistant.
pub fn flatten_messages(messages: &mut Vec<Value>, format: &ToolFormat) {
    for message in messages.iter_mut() {
        move_calls_to_content(message, format);
        convert_result_to_user_message(message);
    }
    messages.retain(|message| message["role"] != "assistant" || !get_content(message).is_empty());
    convert_later_system_messages(messages);
    insert_empty_question(messages);
    merge_consecutive_messages(messages, &["system", "user", "assistant"]);
}

/// A message that follows calls stays apart.
pub fn merge_consecutive_messages(messages: &mut Vec<Value>, roles: &[&str]) {
    messages.dedup_by(|message, previous| {
        let is_merged = message["role"] == previous["role"]
            && previous["tool_calls"].is_null()
            && roles.iter().any(|&role| message["role"] == role);
        if is_merged {
            append_content(previous, "\n\n", get_content(message));
            if message["tool_calls"].is_array() {
                previous["tool_calls"] = message["tool_calls"].take();
            }
        }
        is_merged
    });
}
