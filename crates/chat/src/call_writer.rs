//! Writes the calls of a history in a model's format.

use crate::escape::{is_marked_number, mark_delimiter};
use crate::json::format_json;
use layerpool_grammar::tool_format::{MISTRAL, ToolFormat};
use serde_json::Value;

/// Writes calls in OpenAI's form as the model would, for a prompt. Arguments that are a string are written verbatim.
pub fn write_calls(format: &ToolFormat, calls: &[Value]) -> String {
    write_blocks(format, calls).join("\n")
}

pub fn write_blocks(format: &ToolFormat, calls: &[Value]) -> Vec<String> {
    let calls: Vec<String> = calls.iter().enumerate().map(|(index, call)| write_call(format, call, index)).collect();
    let blocks = match format.call_separator {
        Some(separator) => vec![calls.join(&mark_delimiter(separator))],
        None => calls,
    };
    let [list_start, list_end] = format.list_delimiters;
    let [start_marker, end_marker] = [format.start_marker, format.end_marker.unwrap_or_default()].map(mark_delimiter);
    let write_block = |block| format!("{start_marker}{list_start}{block}{list_end}{end_marker}");
    blocks.iter().map(write_block).collect()
}

fn write_call(format: &ToolFormat, call: &Value, index: usize) -> String {
    let write_value = |value: &Value| value.as_str().map_or_else(|| format_json(value), str::to_owned);
    let argument_delimiters = format.argument_delimiters.map(|delimiters| delimiters.map(mark_delimiter));
    let arguments = match (&call["function"]["arguments"], argument_delimiters) {
        (Value::Object(arguments), Some([start, middle, end])) => {
            let write_argument = |(name, value): (&String, &Value)| {
                let middle =
                    format.json_name_end.filter(|_| value.as_str().is_none_or(is_marked_number)).unwrap_or(&middle);
                format!("{start}{name}{middle}{}{end}", write_value(value))
            };
            arguments.iter().map(write_argument).collect()
        }
        (arguments, _) => write_value(arguments),
    };
    let name_suffix = if format.has_call_index { format!(":{index}") } else { String::new() };
    let [start, middle, end] = format.call_delimiters.map(mark_delimiter);
    format!("{start}{}{name_suffix}{middle}{arguments}{end}", write_value(&call["function"]["name"]))
}

/// The id that the model expects for call `index` of a conversation, or `None` if `id` will do.
pub fn convert_call_id(format: &ToolFormat, id: &str, function_name: &str, index: usize) -> Option<String> {
    if format.has_call_index {
        return Some(format!("functions.{function_name}:{index}"));
    }
    let is_mistral_id = id.len() == 9 && id.bytes().all(|byte| byte.is_ascii_alphanumeric());
    (format.start_marker == MISTRAL.start_marker && !is_mistral_id).then(|| format!("{index:09}"))
}
