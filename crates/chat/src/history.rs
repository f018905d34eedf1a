//! Rewrites a conversation for templates that cannot render all of it. Messages are objects in OpenAI's form.

use super::call_writer::{convert_call_id, write_calls};
use super::json::format_json;
use layerpool_grammar::tool_format::ToolFormat;
use serde_json::{Map, Value, json};
use std::borrow::Cow;
use std::collections::{BTreeSet, HashMap};

/// How a template needs an assistant message with tool calls.
#[derive(Clone, Copy, Default)]
pub struct CallEncoding {
    /// DeepSeek's templates concatenate the arguments. Most others need an object.
    pub has_text_arguments: bool,
    /// DeepSeek V3's template renders calls only beside null content, on which R1-0528's fails.
    pub has_null_content: bool,
}

impl CallEncoding {
    /// Arguments that are not a JSON object, as clients leave them after an interrupted call, become an empty object.
    pub fn encode_calls(self, message: &mut Value) {
        for call in list_calls(message) {
            let arguments = &mut call["function"]["arguments"];
            let object = match &*arguments {
                Value::String(text) => serde_json::from_str::<Map<String, Value>>(text).ok(),
                value => value.as_object().cloned(),
            };
            if !(self.has_text_arguments && arguments.is_string() && object.is_some()) {
                let object = Value::Object(object.unwrap_or_default());
                *arguments = if self.has_text_arguments { format_json(&object).into() } else { object };
            }
        }
        if self.has_null_content && message["tool_calls"].is_array() {
            message["content"] = Value::Null;
        }
    }
}

fn list_calls(message: &mut Value) -> impl Iterator<Item = &mut Value> {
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
    CallEncoding::default().encode_calls(message);
    if let Some(Value::Array(calls)) = message.as_object_mut().and_then(|fields| fields.remove("tool_calls")) {
        append_content(message, "\n", &write_calls(format, &calls));
    }
}

/// Removes the start of a call that `max_tokens` has cut, where the continuation has returned the whole call. That call
/// is in the same message or the next one. Only letters are compared, since whitespace and indexes can differ.
pub fn remove_continued_calls<'a>(messages: &'a [Value], format: &ToolFormat) -> Cow<'a, [Value]> {
    if !messages
        .iter()
        .any(|message| message["role"] == "assistant" && get_content(message).contains(format.start_marker))
    {
        return Cow::Borrowed(messages);
    }
    let mut messages = messages.to_vec();
    let find_fragment = |text: &str, message: &Value| {
        let (offset, call) = (text.rfind(format.start_marker)?, message["tool_calls"].get(0)?);
        let mut written_call = json!({"tool_calls": [call]});
        move_calls_to_content(&mut written_call, format);
        let [fragment, call] = [&text[offset..], get_content(&written_call)]
            .map(|text| text.chars().filter(|character| character.is_alphabetic()).collect::<String>());
        call.starts_with(&fragment).then(|| text[..offset].trim_end().len())
    };
    messages.dedup_by(|message, previous| {
        let is_continuation = previous["role"] == "assistant"
            && previous["tool_calls"].is_null()
            && get_content(message).is_empty()
            && find_fragment(get_content(previous), message).is_some();
        if is_continuation {
            previous["tool_calls"] = message["tool_calls"].take();
        }
        is_continuation
    });
    for message in &mut messages {
        if let Some(offset) = find_fragment(get_content(message), message) {
            message["content"] = get_content(message)[..offset].into();
        }
    }
    Cow::Owned(messages)
}

/// Moves the texts of the messages at `indexes` to where a template renders them: a message's calls join its text, and
/// system messages precede the text of the last user message.
pub fn relocate_texts(messages: &mut Vec<Value>, indexes: &BTreeSet<usize>, format: &ToolFormat) {
    let mut instructions = json!({"role": "user", "content": ""});
    for (index, mut message) in std::mem::take(messages).into_iter().enumerate() {
        if indexes.contains(&index) {
            if message["role"] == "system" {
                append_content(&mut instructions, "\n\n", get_content(&message));
                continue;
            }
            move_calls_to_content(&mut message, format);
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

/// Leaves one assistant text in each turn, for templates that need alternating roles. The text beside the calls at each
/// of `indexes` precedes the next text of its turn, if there is one, and its index is removed.
pub fn merge_turn_texts(messages: &mut [Value], indexes: &mut BTreeSet<usize>) {
    let mut previous_index = None;
    for index in 0..messages.len() {
        let message = &messages[index];
        if message["role"] == "user" {
            previous_index = None;
        } else if message["role"] == "assistant" && (indexes.contains(&index) || !message["tool_calls"].is_array()) {
            if let Some(source_index) = previous_index.filter(|source_index| indexes.remove(source_index)) {
                let content = std::mem::replace(&mut messages[source_index]["content"], "".into());
                let later_content = std::mem::replace(&mut messages[index]["content"], content);
                append_content(&mut messages[index], "\n\n", later_content.as_str().unwrap_or_default());
            }
            previous_index = Some(index);
        }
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

/// Makes all system messages one, at the start.
pub fn merge_system_messages(messages: &mut Vec<Value>) {
    messages.sort_by_key(|message| message["role"] != "system");
    merge_consecutive_messages(messages, &["system"]);
}

/// Leaves only what the strictest templates accept: text messages that alternate between the user and the assistant.
pub fn flatten_messages(messages: &mut Vec<Value>, format: &ToolFormat) {
    for message in messages.iter_mut() {
        move_calls_to_content(message, format);
        convert_result_to_user_message(message);
    }
    messages.retain(|message| message["role"] != "assistant" || !get_content(message).is_empty());
    merge_system_messages(messages);
    let first_index = messages.iter().take_while(|message| message["role"] == "system").count();
    messages.insert(first_index, json!({"role": "user", "content": ""}));
    merge_consecutive_messages(messages, &["user", "assistant"]);
}

pub fn merge_consecutive_messages(messages: &mut Vec<Value>, roles: &[&str]) {
    messages.dedup_by(|message, previous| {
        let is_merged = message["role"] == previous["role"] && roles.iter().any(|&role| message["role"] == role);
        if is_merged {
            append_content(previous, "\n\n", get_content(message));
        }
        is_merged
    });
}
