//! The text of a tool's result that is an array. It may hold content parts, or records that merely resemble them.

use serde_json::Value;

const MEDIA_TYPES: [&str; 9] =
    ["image", "image_url", "input_image", "input_audio", "audio", "file", "input_file", "document", "resource"];
/// Where the protocols and MCP put the bytes of an image or a file, or a reference to them.
const PAYLOAD_POINTERS: [&str; 12] = [
    "/source/data",
    "/source/url",
    "/source/file_id",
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
const MEDIA_TYPE_FIELDS: [&str; 3] = ["mimeType", "mediaType", "media_type"];
const TEXT_PART_FIELDS: [&str; 7] = ["type", "text", "cache_control", "citations", "annotations", "logprobs", "_meta"];

/// Text parts become their text, binary parts a notice, and everything else JSON.
pub fn convert_result_array(elements: Vec<Value>) -> String {
    if !elements.iter().any(|element| get_text(element).is_some() || is_binary_part(element)) {
        return Value::Array(elements).to_string();
    }
    let convert_element = |element: &Value| match get_text(element).or(element.as_str()) {
        Some(text) => text.to_owned(),
        None if is_binary_part(element) => {
            format!("[Content of type {} is omitted, because this model reads only text.]", element["type"])
        }
        None => element.to_string(),
    };
    elements.iter().map(convert_element).collect::<Vec<_>>().join("\n")
}

/// `None` unless `element` is a text part with no other information.
fn get_text(element: &Value) -> Option<&str> {
    let is_part_field = |(name, value): (&String, &Value)| value.is_null() || TEXT_PART_FIELDS.contains(&name.as_str());
    let is_text_part = element["type"].as_str()?.ends_with("text") && element.as_object()?.iter().all(is_part_field);
    element["text"].as_str().filter(|_| is_text_part)
}

fn is_binary_part(element: &Value) -> bool {
    let Some((type_name, fields)) = element["type"].as_str().zip(element.as_object()) else { return false };
    let has_payload = fields.len() == 1 || PAYLOAD_POINTERS.iter().any(|pointer| element.pointer(pointer).is_some());
    let has_binary_data =
        fields.contains_key("data") && MEDIA_TYPE_FIELDS.iter().any(|&name| fields.contains_key(name));
    has_binary_data || (MEDIA_TYPES.contains(&type_name) && has_payload && element["source"]["type"] != "text")
}
