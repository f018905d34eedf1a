//! How the model families write tool calls. The writer, the parser and the grammar all read this one table.

use super::escape::mark_delimiter;
use super::json::format_json;
use serde_json::Value;

/// A block is `start_marker`, `list_delimiters[0]`, one or more calls, `list_delimiters[1]` and `end_marker`. All
/// delimiters have the whitespace that the family's template writes.
#[derive(Debug, PartialEq, Eq)]
pub struct ToolFormat {
    /// Texts of which any identifies the format in a template's source.
    signatures: &'static [&'static str],
    pub start_marker: &'static str,
    /// Without one, the block extends to the end of the output.
    pub end_marker: Option<&'static str>,
    pub list_delimiters: [&'static str; 2],
    /// Without one, each call has its own block.
    pub call_separator: Option<&'static str>,
    /// Before the function's name, between the name and the arguments, and after the arguments.
    pub call_delimiters: [&'static str; 3],
    /// Before an argument's name, between the name and the value, and after the value. Such a value is JSON, except
    /// that a string has no quotes. Without these delimiters, the arguments are one JSON object.
    pub argument_delimiters: Option<[&'static str; 3]>,
}

/// Qwen 2.5 and 3, SmolLM3, Granite 4 and Hermes. Models whose template has no known format are taught this one.
pub const HERMES: ToolFormat = ToolFormat {
    signatures: &["<tool_call>"],
    start_marker: "<tool_call>",
    end_marker: Some("</tool_call>"),
    list_delimiters: ["\n", "\n"],
    call_separator: None,
    call_delimiters: [r#"{"name": ""#, r#"", "arguments": "#, "}"],
    argument_delimiters: None,
};
pub const QWEN_CODER: ToolFormat = ToolFormat {
    signatures: &["<parameter="],
    call_delimiters: ["<function=", ">\n", "</function>"],
    argument_delimiters: Some(["<parameter=", ">\n", "\n</parameter>\n"]),
    ..HERMES
};
const GLM_4_5: ToolFormat = ToolFormat {
    signatures: &["<arg_key>"],
    list_delimiters: ["", ""],
    call_delimiters: ["", "\n", ""],
    argument_delimiters: Some(["<arg_key>", "</arg_key>\n<arg_value>", "</arg_value>\n"]),
    ..HERMES
};
const GLM_4_7: ToolFormat = ToolFormat {
    signatures: &["</arg_key><arg_value>"],
    call_delimiters: ["", "", ""],
    argument_delimiters: Some(["<arg_key>", "</arg_key><arg_value>", "</arg_value>"]),
    ..GLM_4_5
};
const MINIMAX: ToolFormat = ToolFormat {
    signatures: &["<minimax:tool_call>"],
    start_marker: "<minimax:tool_call>",
    end_marker: Some("</minimax:tool_call>"),
    list_delimiters: ["\n", "\n"],
    call_separator: Some("\n"),
    call_delimiters: ["<invoke name=\"", "\">\n", "</invoke>"],
    argument_delimiters: Some(["<parameter name=\"", "\">", "</parameter>\n"]),
};
/// The function's name is followed by a colon and the index of the call in the conversation.
pub const KIMI: ToolFormat = ToolFormat {
    signatures: &["<|tool_calls_section_begin|>"],
    start_marker: "<|tool_calls_section_begin|>",
    end_marker: Some("<|tool_calls_section_end|>"),
    call_delimiters: ["<|tool_call_begin|>functions.", "<|tool_call_argument_begin|>", "<|tool_call_end|>"],
    ..DEEPSEEK_3_1
};
const DEEPSEEK_3: ToolFormat = ToolFormat {
    signatures: &["tool['type'] + '<｜tool▁sep｜>'", "function<｜tool▁sep｜>"],
    call_separator: Some("\n"),
    call_delimiters: ["<｜tool▁call▁begin｜>function<｜tool▁sep｜>", "\n```json\n", "\n```<｜tool▁call▁end｜>"],
    ..DEEPSEEK_3_1
};
const DEEPSEEK_3_1: ToolFormat = ToolFormat {
    signatures: &["<｜tool▁calls▁begin｜>"],
    start_marker: "<｜tool▁calls▁begin｜>",
    end_marker: Some("<｜tool▁calls▁end｜>"),
    list_delimiters: ["", ""],
    call_separator: Some(""),
    call_delimiters: ["<｜tool▁call▁begin｜>", "<｜tool▁sep｜>", "<｜tool▁call▁end｜>"],
    argument_delimiters: None,
};
pub const GRANITE: ToolFormat = ToolFormat {
    signatures: &["<|tool_call|>"],
    start_marker: "<|tool_call|>",
    end_marker: None,
    list_delimiters: ["[", "]"],
    call_separator: Some(", "),
    ..HERMES
};
pub const MISTRAL: ToolFormat = ToolFormat { signatures: &["[TOOL_CALLS]"], start_marker: "[TOOL_CALLS]", ..GRANITE };
const MISTRAL_3: ToolFormat = ToolFormat {
    signatures: &["[ARGS]"],
    list_delimiters: ["", ""],
    call_separator: Some("[TOOL_CALLS]"),
    call_delimiters: ["", "[ARGS]", ""],
    ..MISTRAL
};
/// The call is the whole reply, and usually has no start marker.
pub const LLAMA: ToolFormat = ToolFormat {
    signatures: &["<|start_header_id|>ipython"],
    start_marker: "<|python_tag|>",
    end_marker: None,
    list_delimiters: ["", ""],
    call_delimiters: [r#"{"name": ""#, r#"", "parameters": "#, "}"],
    ..HERMES
};

/// A format precedes those whose signature its templates contain too.
pub const TOOL_FORMATS: [&ToolFormat; 12] = [
    &MINIMAX,
    &QWEN_CODER,
    &GLM_4_7,
    &GLM_4_5,
    &HERMES,
    &KIMI,
    &DEEPSEEK_3,
    &DEEPSEEK_3_1,
    &GRANITE,
    &MISTRAL_3,
    &MISTRAL,
    &LLAMA,
];

impl ToolFormat {
    pub fn detect_format(template: &str) -> Option<&'static Self> {
        TOOL_FORMATS.into_iter().find(|format| format.signatures.iter().any(|text| template.contains(text)))
    }

    /// Whether only the end marker shows that a call has all of its name and arguments, as in GLM's formats.
    pub fn needs_end_marker(&self) -> bool {
        self.argument_delimiters.is_some() && self.call_delimiters[2].is_empty()
    }

    /// The text with which every call of `function_name` starts.
    pub fn build_call_head(&self, function_name: &str) -> String {
        let [start, middle, _] = self.call_delimiters;
        [start, function_name, if *self == KIMI { ":" } else { middle }].concat()
    }

    /// Whether `text` is part of a marker or a delimiter.
    pub fn contains_text(&self, text: &str) -> bool {
        let markers = [self.start_marker].into_iter().chain(self.end_marker).chain(self.call_delimiters);
        markers.chain(self.argument_delimiters.into_iter().flatten()).any(|marker| marker.contains(text))
    }

    /// Writes calls in OpenAI's form as the model would, for a prompt. Arguments that are a string are written verbatim.
    pub fn write_calls(&self, calls: &[Value]) -> String {
        let calls: Vec<String> = calls.iter().enumerate().map(|(index, call)| self.write_call(call, index)).collect();
        let blocks = match self.call_separator {
            Some(separator) => vec![calls.join(&mark_delimiter(separator))],
            None => calls,
        };
        let [list_start, list_end] = self.list_delimiters;
        let [start_marker, end_marker] = [self.start_marker, self.end_marker.unwrap_or_default()].map(mark_delimiter);
        let write_block = |block| format!("{start_marker}{list_start}{block}{list_end}{end_marker}");
        blocks.iter().map(write_block).collect::<Vec<_>>().join("\n")
    }

    fn write_call(&self, call: &Value, index: usize) -> String {
        let write_value = |value: &Value| value.as_str().map_or_else(|| format_json(value), str::to_owned);
        let argument_delimiters = self.argument_delimiters.map(|delimiters| delimiters.map(mark_delimiter));
        let arguments = match (&call["function"]["arguments"], argument_delimiters) {
            (Value::Object(arguments), Some([start, middle, end])) => arguments
                .iter()
                .map(|(name, value)| format!("{start}{name}{middle}{}{end}", write_value(value)))
                .collect(),
            (arguments, _) => write_value(arguments),
        };
        let name_suffix = if *self == KIMI { format!(":{index}") } else { String::new() };
        let [start, middle, end] = self.call_delimiters.map(mark_delimiter);
        format!("{start}{}{name_suffix}{middle}{arguments}{end}", write_value(&call["function"]["name"]))
    }

    /// The id that the model expects for call `index` of a conversation, or `None` if `id` will do.
    pub fn convert_call_id(&self, id: &str, function_name: &str, index: usize) -> Option<String> {
        if *self == KIMI {
            return Some(format!("functions.{function_name}:{index}"));
        }
        let is_mistral_id = id.len() == 9 && id.bytes().all(|byte| byte.is_ascii_alphanumeric());
        (self.start_marker == MISTRAL.start_marker && !is_mistral_id).then(|| format!("{index:09}"))
    }
}
