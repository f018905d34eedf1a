//! The text of a tool's result that is an array. It may hold content parts, or records that merely resemble them.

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
/// Beside one of these, the field `data` is binary.
const MEDIA_TYPE_FIELDS: [&str; 4] = ["mimeType", "mime_type", "mediaType", "media_type"];
/// Where a part holds further parts.
const CONTENT_POINTERS: [&str; 2] = ["/content", "/source/content"];
const TEXT_PART_FIELDS: [&str; 7] = ["type", "text", "cache_control", "citations", "annotations", "logprobs", "_meta"];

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

fn is_binary_part(element: &Value) -> bool {
    let Some((type_name, fields)) = element["type"].as_str().zip(element.as_object()) else { return false };
    let has_payload = fields.len() == 1
        || element["url"].as_str().is_some_and(|url| url.starts_with("data:"))
        || (matches!(type_name, "image" | "audio") && element["data"].is_string())
        || PAYLOAD_POINTERS.iter().any(|pointer| element.pointer(pointer).is_some());
    let has_binary_data =
        fields.contains_key("data") && MEDIA_TYPE_FIELDS.iter().any(|&name| fields.contains_key(name));
    has_binary_data || (MEDIA_TYPES.contains(&type_name) && has_payload && element["source"]["type"] != "text")
}
