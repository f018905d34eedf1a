//! The text beside a call, for templates that omit it and also refuse it as a message of its own, as Mistral's do.
//! It is inserted into the rendered prompt before the call's start marker, where the model has written it.

use super::escape::{CALL_MARK, TOKEN_MARK};
use super::history::{get_content, list_calls};
use layerpool_grammar::tool_format::ToolFormat;
use serde_json::Value;
use std::collections::BTreeSet;

/// Removes the text beside the calls of each message at `indexes`, and marks its first call with the text's index.
pub fn take_call_texts(messages: &mut [Value], indexes: &BTreeSet<usize>) -> Vec<String> {
    let mut texts = Vec::new();
    for &index in indexes {
        let (message, text_index) = (&mut messages[index], texts.len());
        let text = get_content(message).to_owned();
        let name = list_calls(message).next().and_then(|call| call.pointer_mut("/function/name"));
        if let Some(Value::String(name)) = name.filter(|_| !text.is_empty()) {
            name.insert_str(0, &format!("{CALL_MARK}{text_index}{CALL_MARK}"));
            message["content"] = "".into();
            texts.push(text);
        }
    }
    texts
}

/// Replaces the marks of `take_call_texts` in `prompt`. `None` if a text has no mark that follows a start marker.
pub fn insert_call_texts(prompt: &str, mut texts: Vec<String>, format: &ToolFormat) -> Option<String> {
    let mut parts = prompt.split(CALL_MARK);
    let mut result = parts.next()?.to_owned();
    while let Some(text_index) = parts.next() {
        let text = std::mem::take(texts.get_mut(text_index.parse::<usize>().ok()?)?);
        let offset = result[..result.rfind(format.start_marker)?].trim_end_matches(TOKEN_MARK).len();
        result.insert_str(offset, &text);
        result += parts.next()?;
    }
    texts.iter().all(String::is_empty).then_some(result)
}
