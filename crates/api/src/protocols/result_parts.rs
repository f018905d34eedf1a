//! The text of a tool's result, which may hold content parts, or records that merely resemble them.

use crate::body_queue::count_values;
use serde_json::Value;
use serde_json::value::RawValue;
use std::collections::BTreeMap;

/// A part's type may add the prefix `input_` or the suffix `_url`.
const MEDIA_TYPES: [&str; 6] = ["image", "audio", "video", "file", "document", "resource"];
/// Where the protocols and MCP put the bytes of such a part, or a reference to them.
const PAYLOAD_POINTERS: [&str; 15] = [
    "/audio_url",
    "/video_url",
    "/source/data",
    "/source/url",
    "/source/file_id",
    "/base64",
    "/image",
    "/image_url",
    "/input_audio",
    "/file/file_data",
    "/file/file_id",
    "/file_data",
    "/file_id",
    "/file_url",
    "/resource/blob",
];
/// One of these has the media type of the field `data`.
const MEDIA_TYPE_FIELDS: [&str; 4] = ["mimeType", "mime_type", "mediaType", "media_type"];
/// The ends of the media types outside `text/*` whose content is text.
const TEXT_SUBTYPE_SUFFIXES: [&str; 8] = ["json", "jsonl", "xml", "yaml", "toml", "sql", "javascript", "x-sh"];
/// Where a part holds further parts.
const CONTENT_POINTERS: [&str; 2] = ["/content", "/source/content"];
const TEXT_PART_FIELDS: [&str; 7] = ["type", "text", "cache_control", "citations", "annotations", "logprobs", "_meta"];
/// A part with further fields is a record, which loses only its base64 data.
const MEDIA_PART_FIELDS: [&str; 7] = ["type", "source", "data", "url", "detail", "format", "cache_control"];
/// Bounds the memory for parsing a result that is a string.
const MAX_SERIALIZED_VALUE_COUNT: usize = 4096;
const MIN_MEDIA_BYTES: usize = 256;
/// Each level of the search for base64 data reads its text again.
const MAX_SEARCH_DEPTH: usize = 8;
/// Fields that hold base64 data whatever their neighbours.
const BINARY_FIELDS: [&str; 3] = ["base64", "blob", "file_data"];

/// Clients send parts as an array, within an object as MCP does, or as the JSON text of either.
pub fn convert_result(result: Value) -> String {
    let text = match result {
        Value::Array(elements) => return convert_result_array(elements),
        Value::String(text) => text,
        other => other.to_string(),
    };
    omit_base64_data(text)
}

/// If `text` is JSON, replaces each string that encodes media by a notice, and changes nothing else.
fn omit_base64_data(text: String) -> String {
    let mut strings = Vec::new();
    if text.trim_start().starts_with(['[', '{']) && count_values(text.as_bytes()) <= MAX_SERIALIZED_VALUE_COUNT {
        collect_media_strings(&text, false, 0, &mut strings);
    }
    strings.sort_by_key(|string| string.as_ptr());
    let (mut result, mut offset) = (String::new(), 0);
    for string in strings {
        let start = string.as_ptr().addr() - text.as_ptr().addr();
        result.extend([&text[offset..start], "\"[Binary data is omitted, because this model reads only text.]\""]);
        offset = start + string.len();
    }
    if offset == 0 { text } else { result + &text[offset..] }
}

/// Finds the data URLs in `json`, and the base64 strings in the fields for media, of which `json` is one if `is_payload`.
fn collect_media_strings<'a>(json: &'a str, is_payload: bool, depth: usize, strings: &mut Vec<&'a str>) {
    if json.len() < MIN_MEDIA_BYTES || depth > MAX_SEARCH_DEPTH {
        return;
    }
    if let Ok(elements) = serde_json::from_str::<Vec<&RawValue>>(json) {
        elements.into_iter().for_each(|element| collect_media_strings(element.get(), false, depth + 1, strings));
    } else if let Ok(fields) = serde_json::from_str::<BTreeMap<String, &RawValue>>(json) {
        let type_name = fields.get("type").map_or("", |name| name.get().trim_matches('"'));
        let has_binary_data = is_payload
            || type_name == "base64"
            || is_media_name(type_name)
            || MEDIA_TYPE_FIELDS.iter().any(|&name| fields.contains_key(name));
        for (name, value) in fields {
            let is_payload =
                BINARY_FIELDS.contains(&name.as_str()) || is_media_name(&name) || (name == "data" && has_binary_data);
            collect_media_strings(value.get(), is_payload, depth + 1, strings);
        }
    } else if let Ok(text) = serde_json::from_str::<String>(json) {
        strings.extend(((is_payload || text.starts_with("data:")) && is_base64(&text)).then_some(json));
    }
}

fn is_media_name(name: &str) -> bool {
    MEDIA_TYPES.contains(&name.trim_start_matches("input_").trim_end_matches("_url"))
}

/// Text parts become their text, binary parts a notice, and everything else JSON.
fn convert_result_array(mut elements: Vec<Value>) -> String {
    elements.iter_mut().for_each(omit_nested_binary_parts);
    if !elements.iter().any(|element| get_text(element).is_some() || is_binary_part(element)) {
        return omit_base64_data(Value::Array(elements).to_string());
    }
    let convert_element = |element: &Value| match get_text(element).or(element.as_str()) {
        Some(text) => text.to_owned(),
        None if is_binary_part(element) => format_omission(element),
        None => omit_base64_data(element.to_string()),
    };
    elements.iter().map(convert_element).collect::<Vec<_>>().join("\n")
}

fn omit_nested_binary_parts(element: &mut Value) {
    for pointer in CONTENT_POINTERS {
        for part in element.pointer_mut(pointer).and_then(Value::as_array_mut).into_iter().flatten() {
            match is_binary_part(part) {
                true => *part = format_omission(part).into(),
                false => omit_nested_binary_parts(part),
            }
        }
    }
}

fn format_omission(part: &Value) -> String {
    format!("[Content of type {} is omitted, because this model reads only text.]", part["type"])
}

/// `None` unless `element` is a text part with no other information.
fn get_text(element: &Value) -> Option<&str> {
    let is_part_field = |(name, value): (&String, &Value)| value.is_null() || TEXT_PART_FIELDS.contains(&name.as_str());
    let is_text_part = element["type"].as_str()?.ends_with("text") && element.as_object()?.iter().all(is_part_field);
    element["text"].as_str().filter(|_| is_text_part)
}

/// Whether `text`, which may be a data URL, is base64 of the size of media.
fn is_base64(text: &str) -> bool {
    let data = text.strip_prefix("data:").and_then(|url| url.split_once(";base64,")).map_or(text, |(_, data)| data);
    data.len() >= MIN_MEDIA_BYTES && data.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"+/=".contains(&byte))
}

fn is_binary_media_type(media_type: &str) -> bool {
    let name = media_type.split(';').next().unwrap_or_default().trim().to_ascii_lowercase();
    name.contains('/')
        && !name.starts_with("text/")
        && !TEXT_SUBTYPE_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
}

/// Whether `element` is a part with media and nothing else that the model could use, such as a name or a URL.
fn is_binary_part(element: &Value) -> bool {
    has_media(element) && has_only_part_fields(element) && !has_reference(element)
}

/// Also checks the objects in `element` that have its data.
fn has_only_part_fields(element: &Value) -> bool {
    let is_part_field = |(name, value): (&String, &Value)| {
        let name = name.as_str();
        let is_known = is_media_name(name)
            || [&MEDIA_PART_FIELDS[..], &MEDIA_TYPE_FIELDS, &BINARY_FIELDS].concat().contains(&name);
        value.is_null() || is_known && (name == "cache_control" || has_only_part_fields(value))
    };
    element.as_object().into_iter().flatten().all(is_part_field)
}

fn has_reference(value: &Value) -> bool {
    match value {
        Value::String(text) => text.contains("://") && !text.starts_with("data:"),
        Value::Object(fields) => {
            fields.contains_key("file_id") || fields.contains_key("filename") || fields.values().any(has_reference)
        }
        _ => false,
    }
}

fn has_media(element: &Value) -> bool {
    let Some((type_name, fields)) = element["type"].as_str().zip(element.as_object()) else { return false };
    let has_payload = fields.len() == 1
        || element["url"].as_str().is_some_and(|url| url.starts_with("data:"))
        || (matches!(type_name, "image" | "audio") && element["data"].is_string())
        || PAYLOAD_POINTERS.iter().any(|pointer| element.pointer(pointer).is_some());
    let mut media_types = MEDIA_TYPE_FIELDS.iter().filter_map(|&name| fields.get(name));
    let has_base64_data =
        [&element["data"], &element["data"]["data"]].into_iter().filter_map(Value::as_str).any(is_base64);
    let has_binary_data = fields.contains_key("data")
        && media_types.any(|value| value.as_str().is_some_and(is_binary_media_type) || has_base64_data);
    has_binary_data || (is_media_name(type_name) && has_payload && element["source"]["type"] != "text")
}
