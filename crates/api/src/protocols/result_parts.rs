//! The text of a tool's result that is an array. It may hold content parts, or records that merely resemble them.

use super::body::refuse_reserved_key;
use crate::intake::count_values;
use serde_json::Value;

const MEDIA_TYPES: [&str; 9] =
    ["image", "image_url", "input_image", "input_audio", "audio", "file", "input_file", "document", "resource"];
/// Where the protocols and MCP put the bytes of an image or a file, or a reference to them.
const PAYLOAD_POINTERS: [&str; 13] = [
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
/// Bounds the memory for parsing a result that is a string.
const MAX_SERIALIZED_VALUE_COUNT: usize = 4096;
const MIN_SERIALIZED_MEDIA_BYTES: usize = 256;

/// Vercel's AI SDK sends the parts as JSON text. `None` unless `text` is such an array, with a part of base64 data.
pub fn omit_serialized_media(text: &str) -> Option<String> {
    let is_candidate = text.starts_with("[{") && count_values(text.as_bytes()) <= MAX_SERIALIZED_VALUE_COUNT;
    if !is_candidate || refuse_reserved_key(text.as_bytes()).is_err() {
        return None;
    }
    let has_media = |part: &Value| is_binary_part(part) && has_base64_data(part);
    let mut parts: Vec<Value> = serde_json::from_str(text).ok().filter(|parts: &Vec<_>| parts.iter().any(has_media))?;
    parts.iter_mut().filter(|part| has_media(part)).for_each(|part| *part = format_omission(part).into());
    Some(Value::Array(parts).to_string())
}

/// Text parts become their text, binary parts a notice, and everything else JSON.
pub fn convert_result_array(mut elements: Vec<Value>) -> String {
    elements.iter_mut().for_each(omit_nested_binary_parts);
    if !elements.iter().any(|element| get_text(element).is_some() || is_binary_part(element)) {
        return Value::Array(elements).to_string();
    }
    let convert_element = |element: &Value| match get_text(element).or(element.as_str()) {
        Some(text) => text.to_owned(),
        None if is_binary_part(element) => format_omission(element),
        None => element.to_string(),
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

fn has_base64_data(part: &Value) -> bool {
    [&part["data"], &part["data"]["data"], &part["url"]].into_iter().filter_map(Value::as_str).any(|data| {
        let data = data.strip_prefix("data:").and_then(|url| url.split_once(";base64,")).map_or(data, |(_, data)| data);
        data.len() >= MIN_SERIALIZED_MEDIA_BYTES
            && data.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"+/=".contains(&byte))
    })
}

fn is_binary_media_type(media_type: &str) -> bool {
    let name = media_type.split(';').next().unwrap_or_default().trim().to_ascii_lowercase();
    name.contains('/')
        && !name.starts_with("text/")
        && !TEXT_SUBTYPE_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
}

fn is_binary_part(element: &Value) -> bool {
    let Some((type_name, fields)) = element["type"].as_str().zip(element.as_object()) else { return false };
    let has_payload = fields.len() == 1
        || element["url"].as_str().is_some_and(|url| url.starts_with("data:"))
        || (matches!(type_name, "image" | "audio") && element["data"].is_string())
        || PAYLOAD_POINTERS.iter().any(|pointer| element.pointer(pointer).is_some());
    let mut media_types = MEDIA_TYPE_FIELDS.iter().filter_map(|&name| fields.get(name));
    let has_binary_data = fields.contains_key("data")
        && media_types.any(|value| value.as_str().is_some_and(is_binary_media_type) || has_base64_data(element));
    has_binary_data || (MEDIA_TYPES.contains(&type_name) && has_payload && element["source"]["type"] != "text")
}
