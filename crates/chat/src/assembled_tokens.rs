//! Decides which control tokens of a prompt are genuine although the template's source does not spell them.
//!
//! A template may assemble them: `'<|' + message.role + '|>'`. They then also appear for a conversation of the same
//! structure that has none of the request's text.

use super::{ChatError, escape};
use layerpool_tokenizer::Tokenizer;
use serde_json::Value;
use std::collections::HashMap;

const PLACEHOLDER: &str = "a";
/// The keys of messages and tools, and the values of `role` and `type`.
const STRUCTURE_WORDS: [&str; 24] = [
    "role",
    "content",
    "reasoning_content",
    "tool_calls",
    "tool_call_id",
    "id",
    "type",
    "function",
    "name",
    "description",
    "arguments",
    "parameters",
    "properties",
    "required",
    "items",
    "system",
    "user",
    "assistant",
    "tool",
    "object",
    "array",
    "string",
    "integer",
    "number",
];

/// `value` with placeholders for its texts and keys, except for `STRUCTURE_WORDS`.
pub fn replace_texts(value: &Value) -> Value {
    let replace_field = |(index, (key, field)): (usize, (&String, &Value))| {
        let is_structure = ["role", "type"].contains(&key.as_str())
            && field.as_str().is_some_and(|text| STRUCTURE_WORDS.contains(&text));
        let key = if STRUCTURE_WORDS.contains(&key.as_str()) { key.clone() } else { format!("{PLACEHOLDER}{index}") };
        let arguments = field.as_str().filter(|_| key == "arguments").and_then(|json| json.parse::<Value>().ok());
        (key, if is_structure { field.clone() } else { replace_texts(arguments.as_ref().unwrap_or(field)) })
    };
    match value {
        Value::String(text) if !text.is_empty() => PLACEHOLDER.into(),
        Value::Array(elements) => elements.iter().map(replace_texts).collect(),
        Value::Object(fields) => fields.iter().enumerate().map(replace_field).collect(),
        other => other.clone(),
    }
}

/// Returns the rendered `text` without marks, in which only genuine control tokens are not escaped.
/// `render_structure` renders the conversation after `replace_texts`.
pub fn resolve_control_tokens(
    tokenizer: &Tokenizer,
    text: &str,
    render_structure: impl FnOnce() -> Result<String, ChatError>,
) -> Result<String, ChatError> {
    let count_unmarked_tokens = |text: &str| {
        let mut counts = HashMap::<u32, usize>::new();
        let resolved_text = escape::resolve_marks(tokenizer, text, |id| {
            *counts.entry(id).or_default() += 1;
            true
        });
        (counts, resolved_text)
    };
    let (counts, resolved_text) = count_unmarked_tokens(text);
    if counts.is_empty() {
        return Ok(resolved_text);
    }
    let (genuine_counts, _) = count_unmarked_tokens(&render_structure()?);
    // Nothing shows which occurrences of such a token are the genuine ones.
    if let Some((&id, _)) = genuine_counts.iter().find(|&(id, count)| counts.get(id) > Some(count)) {
        let token = String::from_utf8_lossy(tokenizer.get_token_bytes(id));
        return Err(ChatError::Template(format!("it turns text of the request into the control token {token}")));
    }
    Ok(escape::resolve_marks(tokenizer, text, |id| genuine_counts.contains_key(&id)))
}
