//! How the model families write tool calls. The writer and the syntax trees of requests read this one table.

/// A block is `start_marker`, `list_delimiters[0]`, one or more calls, `list_delimiters[1]` and `end_marker`. All
/// delimiters have the whitespace that the family's template writes.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct ToolFormat {
    /// Texts of which any identifies the format in a template's source.
    signatures: &'static [&'static str],
    pub start_marker: &'static str,
    /// Another start marker, which the model writes although its template does not.
    alternative_marker: Option<&'static str>,
    pub unmarked_call: UnmarkedCall,
    /// Without one, the block extends to the end of the output.
    pub end_marker: Option<&'static str>,
    pub list_delimiters: [&'static str; 2],
    /// Without one, each call has its own block.
    pub call_separator: Option<&'static str>,
    /// Before the function's name, between the name and the arguments, and after the arguments.
    pub call_delimiters: [&'static str; 3],
    /// Whether the function's name is followed by a colon and the index of the call in the conversation.
    pub has_call_index: bool,
    /// Before an argument's name, between the name and the value, and after the value. Such a value is JSON, except
    /// that a string has no quotes. Without these delimiters, the arguments are one JSON object.
    pub argument_delimiters: Option<[&'static str; 3]>,
    /// Replaces the second of `argument_delimiters` before a value that is not a string.
    pub json_name_end: Option<&'static str>,
    /// Whether the family's template writes such a value as Python does, like `None` and `True`.
    pub has_python_values: bool,
}

/// Where a model writes a call without the start marker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum UnmarkedCall {
    Never,
    Anywhere,
    /// As a JSON object that is the whole answer.
    WholeAnswer,
}

/// Qwen 2.5 and 3, SmolLM3, Granite 4 and Hermes. Models whose template has no known format are taught this one.
pub const HERMES: ToolFormat = ToolFormat {
    signatures: &["<tool_call>"],
    start_marker: "<tool_call>",
    alternative_marker: None,
    unmarked_call: UnmarkedCall::Never,
    end_marker: Some("</tool_call>"),
    list_delimiters: ["\n", "\n"],
    call_separator: None,
    call_delimiters: [r#"{"name": ""#, r#"", "arguments": "#, "}"],
    has_call_index: false,
    argument_delimiters: None,
    json_name_end: None,
    has_python_values: false,
};
const QWEN_CODER: ToolFormat = ToolFormat {
    signatures: &["<parameter="],
    unmarked_call: UnmarkedCall::Anywhere,
    call_delimiters: ["<function=", ">\n", "</function>"],
    argument_delimiters: Some(["<parameter=", ">\n", "\n</parameter>\n"]),
    has_python_values: true,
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
    ..HERMES
};
const KIMI: ToolFormat = ToolFormat {
    signatures: &["<|tool_calls_section_begin|>"],
    start_marker: "<|tool_calls_section_begin|>",
    end_marker: Some("<|tool_calls_section_end|>"),
    call_delimiters: ["<|tool_call_begin|>functions.", "<|tool_call_argument_begin|>", "<|tool_call_end|>"],
    has_call_index: true,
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
    alternative_marker: None,
    unmarked_call: UnmarkedCall::Never,
    end_marker: Some("<｜tool▁calls▁end｜>"),
    list_delimiters: ["", ""],
    call_separator: Some(""),
    call_delimiters: ["<｜tool▁call▁begin｜>", "<｜tool▁sep｜>", "<｜tool▁call▁end｜>"],
    has_call_index: false,
    argument_delimiters: None,
    json_name_end: None,
    has_python_values: false,
};
/// The one token that all tags of `DEEPSEEK_4` contain.
pub const DSML_TOKEN: &str = "｜DSML｜";
const DEEPSEEK_4: ToolFormat = ToolFormat {
    signatures: &["<｜DSML｜tool_calls>", "dsml_token + 'tool_calls>"],
    start_marker: "<｜DSML｜tool_calls>",
    end_marker: Some("</｜DSML｜tool_calls>"),
    call_delimiters: ["<｜DSML｜invoke name=\"", "\">\n", "</｜DSML｜invoke>"],
    argument_delimiters: Some(["<｜DSML｜parameter name=\"", r#"" string="true">"#, "</｜DSML｜parameter>\n"]),
    json_name_end: Some(r#"" string="false">"#),
    ..MINIMAX
};
const GRANITE: ToolFormat = ToolFormat {
    signatures: &["<|tool_call|>"],
    start_marker: "<|tool_call|>",
    alternative_marker: Some(HERMES.start_marker),
    end_marker: None,
    list_delimiters: ["[", "]"],
    call_separator: Some(", "),
    ..HERMES
};
pub const MISTRAL: ToolFormat =
    ToolFormat { signatures: &["[TOOL_CALLS]"], start_marker: "[TOOL_CALLS]", alternative_marker: None, ..GRANITE };
const MISTRAL_3: ToolFormat = ToolFormat {
    signatures: &["[ARGS]"],
    list_delimiters: ["", ""],
    call_separator: Some("[TOOL_CALLS]"),
    call_delimiters: ["", "[ARGS]", ""],
    ..MISTRAL
};
const LLAMA: ToolFormat = ToolFormat {
    signatures: &["<|start_header_id|>ipython"],
    start_marker: "<|python_tag|>",
    unmarked_call: UnmarkedCall::WholeAnswer,
    end_marker: None,
    list_delimiters: ["", ""],
    call_delimiters: [r#"{"name": ""#, r#"", "parameters": "#, "}"],
    ..HERMES
};

/// A format precedes those whose signature its templates contain too.
pub const TOOL_FORMATS: [&ToolFormat; 13] = [
    &DEEPSEEK_4,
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

    /// The markers that open a block in generated text.
    pub fn list_start_markers(&self) -> impl Iterator<Item = &'static str> + use<> {
        [self.start_marker].into_iter().chain(self.alternative_marker)
    }

    /// The texts with which a block can start within other text.
    pub fn list_block_starts(&self) -> impl Iterator<Item = &'static str> + use<> {
        let call_start = (self.unmarked_call == UnmarkedCall::Anywhere).then_some(self.call_delimiters[0]);
        self.list_start_markers().chain(call_start)
    }

    /// The texts with which a block can end. At the end of the output, a model may omit the end marker.
    pub fn list_block_ends(&self) -> impl Iterator<Item = &'static str> + use<> {
        let ends = [self.call_delimiters[2], self.list_delimiters[1], self.end_marker.unwrap_or("}")];
        ends.into_iter().map(str::trim).filter(|end| !end.is_empty())
    }

    /// Whether only the end marker shows that a call has all of its name and arguments, as in GLM's formats.
    pub fn needs_end_marker(&self) -> bool {
        self.argument_delimiters.is_some() && self.call_delimiters[2].is_empty()
    }

    /// Whether `text` is part of a marker or a delimiter.
    pub fn contains_text(&self, text: &str) -> bool {
        let markers = [self.start_marker].into_iter().chain(self.end_marker).chain(self.call_delimiters);
        markers.chain(self.argument_delimiters.into_iter().flatten()).any(|marker| marker.contains(text))
    }
}

/// Whether a function's name can contain `character` in every format.
pub fn is_name_character(character: char) -> bool {
    !(character.is_whitespace() || character.is_control() || "<>[\"\\`".contains(character))
}
