//! Keeps the digits of call arguments and results that a request has as JSON values, whose large numbers a `Value` rounds.

use layerpool_chat::has_inexact_number;
use serde_json::Value;
use serde_json::value::RawValue;
use std::collections::BTreeMap;

/// The field names that lead to a call's arguments in each protocol, through any arrays.
const ARGUMENT_PATHS: [&[&str]; 3] =
    [&["messages", "tool_calls", "function", "arguments"], &["messages", "content", "input"], &["input", "arguments"]];

/// Those that lead to a result, each with the field and the value that identify the object which has it.
const RESULT_PATHS: [(&[&str], [&str; 2]); 3] = [
    (&["messages", "content"], ["role", "tool"]),
    (&["messages", "content", "content"], ["type", "tool_result"]),
    (&["input", "output"], ["type", "function_call_output"]),
];

/// Replaces such values in `body` by their text in `json`, from which `body` was parsed.
pub fn restore_exact_arguments(body: &mut Value, json: &str) {
    if has_inexact_number(json) {
        ARGUMENT_PATHS.iter().for_each(|path| restore_at_path(body, json, path, None));
        RESULT_PATHS.iter().for_each(|&(path, owner)| restore_at_path(body, json, path, Some(owner)));
    }
}

/// Content parts stay objects, and each element beside them becomes a text of its own.
fn restore_result(result: &mut Value, json: &str) {
    let is_part = |element: &Value| element["type"].is_string() && element["text"].is_string();
    match result {
        Value::Array(elements) if elements.iter().any(is_part) => {
            let texts: Vec<&RawValue> = serde_json::from_str(json).unwrap_or_default();
            for (element, text) in elements.iter_mut().zip(texts).filter(|(_, text)| has_inexact_number(text.get())) {
                *element = text.get().into();
            }
        }
        _ if has_inexact_number(json) => *result = json.into(),
        _ => {}
    }
}

/// `owner` is `None` for arguments.
fn restore_at_path(value: &mut Value, json: &str, path: &[&str], owner: Option<[&str; 2]>) {
    match (&mut *value, path) {
        (Value::Object(fields), [_])
            if owner.is_some_and(|[name, expected]| fields.get(name).is_none_or(|field| field != expected)) => {}
        (result, []) if owner.is_some() => restore_result(result, json),
        (Value::Object(_), []) if has_inexact_number(json) => *value = json.into(),
        (Value::Object(fields), [name, path @ ..]) => {
            let texts: BTreeMap<String, &RawValue> = serde_json::from_str(json).unwrap_or_default();
            if let Some((field, text)) = fields.get_mut(*name).zip(texts.get(*name)) {
                restore_at_path(field, text.get(), path, owner);
            }
        }
        (Value::Array(elements), [_, ..]) => {
            let texts: Vec<&RawValue> = serde_json::from_str(json).unwrap_or_default();
            for (element, text) in elements.iter_mut().zip(texts).filter(|(element, _)| element.is_object()) {
                restore_at_path(element, text.get(), path, owner);
            }
        }
        _ => {}
    }
}
