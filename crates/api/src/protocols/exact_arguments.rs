//! Keeps the digits of call arguments that a request has as an object, whose large numbers a `Value` rounds.

use layerpool_chat::has_inexact_number;
use serde_json::Value;
use serde_json::value::RawValue;
use std::collections::BTreeMap;

/// The field names that lead to a call's arguments in each protocol, through any arrays.
const ARGUMENT_PATHS: [&[&str]; 3] =
    [&["messages", "tool_calls", "function", "arguments"], &["messages", "content", "input"], &["input", "arguments"]];

/// Replaces such objects in `body` by their text in `json`, from which `body` was parsed.
pub fn restore_exact_arguments(body: &mut Value, json: &str) {
    if has_inexact_number(json) {
        ARGUMENT_PATHS.iter().for_each(|path| restore_at_path(body, json, path));
    }
}

fn restore_at_path(value: &mut Value, json: &str, path: &[&str]) {
    match (&mut *value, path) {
        (Value::Object(_), []) if has_inexact_number(json) => *value = json.into(),
        (Value::Object(fields), [name, path @ ..]) => {
            let texts: BTreeMap<String, &RawValue> = serde_json::from_str(json).unwrap_or_default();
            if let Some((field, text)) = fields.get_mut(*name).zip(texts.get(*name)) {
                restore_at_path(field, text.get(), path);
            }
        }
        (Value::Array(elements), [_, ..]) => {
            let texts: Vec<&RawValue> = serde_json::from_str(json).unwrap_or_default();
            for (element, text) in elements.iter_mut().zip(texts).filter(|(element, _)| element.is_object()) {
                restore_at_path(element, text.get(), path);
            }
        }
        _ => {}
    }
}
