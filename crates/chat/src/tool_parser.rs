//! Parses the calls of one block. Whitespace around delimiters may differ from the format's.

use super::argument_type::ArgumentSchema;
use super::json_text::compact_json;
use super::output_parser::list_start_markers;
use super::scanner::{Mismatch, ScanResult, split_after_json, split_before, strip_delimiter, strip_optional_delimiter};
use super::tagged_arguments::ArgumentTags;
use layerpool_grammar::tool_format::{KIMI, LLAMA, QWEN_CODER, TOOL_FORMATS, ToolFormat};
use regex::Regex;
use serde_json::Value;
use serde_json::value::RawValue;
use std::collections::BTreeMap;

/// A function's name, and its arguments as a JSON object with the digits that the model wrote.
pub type Call = (String, String);

#[derive(Clone, Debug)]
pub struct ToolParser {
    pub format: &'static ToolFormat,
    /// By function name. JSON text takes a fraction of the memory of a tree.
    schemas: BTreeMap<String, String>,
    /// `Some` if a grammar applies to tagged arguments.
    element_pattern: Option<Regex>,
    /// `Some` if a grammar applies. In reasoning, it constrains only the blocks whose first call starts with one of these.
    call_heads: Option<Vec<String>>,
}

/// Arguments as the model wrote them.
enum Arguments<'a> {
    Json(String),
    Tagged(Vec<(&'a str, &'a str)>),
}

impl ToolParser {
    pub fn new(format: &'static ToolFormat, tools: &[Value], call_heads: Option<Vec<String>>) -> Self {
        let get_entry =
            |function: &Value| Some((function["name"].as_str()?.to_owned(), function["parameters"].to_string()));
        let tags = ArgumentTags::from_format(format).filter(|_| call_heads.is_some());
        Self {
            format,
            schemas: tools.iter().filter_map(|tool| get_entry(&tool["function"])).collect(),
            element_pattern: tags.map(|tags| {
                Regex::new(&format!("{}{}", tags.value_padding[1], tags.build_element_pattern()))
                    .expect("the pattern is valid")
            }),
            call_heads,
        }
    }

    pub fn is_constrained(&self) -> bool {
        self.call_heads.is_some()
    }

    /// As `parse_block`, but a block that a grammar has left free is malformed, as is a draft that the model has abandoned.
    pub fn parse_reasoning_block<'a>(&self, text: &'a str, is_final: bool) -> ScanResult<(Vec<Call>, &'a str)> {
        if let Some(heads) = &self.call_heads {
            let (mismatch, list_start) = (Mismatch::from_remaining_text(text), self.format.list_delimiters[0]);
            let body = self.strip_start_marker(text)?.ok_or(mismatch)?;
            let is_optional = body.is_empty() || list_start == "\n";
            let call = body.strip_prefix(list_start).or(is_optional.then_some(body)).ok_or(mismatch)?;
            if !heads.iter().any(|head| call.starts_with(head)) {
                return Err(if heads.iter().any(|head| head.starts_with(call)) {
                    Mismatch::Unfinished
                } else {
                    mismatch
                });
            }
        }
        self.parse_any_block(text, is_final, true)
    }

    pub fn count_retained_bytes(&self) -> usize {
        let head_sizes = self.call_heads.iter().flatten().map(String::len);
        self.schemas.iter().map(|(name, schema)| name.len() + schema.len()).chain(head_sizes).sum()
    }

    /// The texts with which a block can start. Qwen3-Coder often omits the start marker.
    pub fn list_block_starts(&self) -> Vec<&'static str> {
        let call_start = (*self.format == QWEN_CODER).then_some(self.format.call_delimiters[0]);
        list_start_markers(self.format).into_iter().chain(call_start).collect()
    }

    /// Parses the block at the start of `text`, and also returns the text after it.
    pub fn parse_block<'a>(&self, text: &'a str, is_final: bool) -> ScanResult<(Vec<Call>, &'a str)> {
        self.parse_any_block(text, is_final, false)
    }

    fn parse_any_block<'a>(
        &self,
        text: &'a str,
        is_final: bool,
        is_reasoning: bool,
    ) -> ScanResult<(Vec<Call>, &'a str)> {
        let marked_body = self.strip_start_marker(text)?;
        if marked_body.is_none() && ![&QWEN_CODER, &LLAMA].contains(&self.format) {
            return Err(Mismatch::from_remaining_text(text));
        }
        let body = marked_body.unwrap_or(text);
        let (mut remaining_bytes, mut is_unfinished) = (body.len(), false);
        // Models also write the syntax of a related family, which no grammar allows.
        let allows_related_formats = marked_body.is_some() && !self.is_constrained();
        let related_formats = TOOL_FORMATS
            .into_iter()
            .filter(|&format| format.start_marker == self.format.start_marker && format != self.format);
        for format in [self.format].into_iter().chain(related_formats.filter(|_| allows_related_formats)) {
            match self.parse_calls(format, body, is_final, is_reasoning) {
                Ok((calls, rest)) => {
                    // Without a marker, only a known name distinguishes a call from an answer that resembles one.
                    // So it does for GLM's call without arguments, which is one word between the markers.
                    let is_call = |(name, arguments): &(String, Arguments)| {
                        let is_one_word = format.needs_end_marker()
                            && matches!(arguments, Arguments::Tagged(arguments) if arguments.is_empty());
                        (marked_body.is_some() && format == self.format && !is_one_word)
                            || self.schemas.contains_key(name)
                    };
                    if !calls.is_empty() && calls.iter().all(is_call) {
                        return Ok((calls.into_iter().map(|call| self.convert_call(call)).collect(), rest));
                    }
                    remaining_bytes = remaining_bytes.min(rest.len());
                }
                Err(Mismatch::Malformed { remaining_bytes: count }) => remaining_bytes = remaining_bytes.min(count),
                Err(Mismatch::Unfinished) if is_final => is_unfinished = true,
                Err(Mismatch::Unfinished) => return Err(Mismatch::Unfinished),
            }
        }
        Err(if is_unfinished { Mismatch::Unfinished } else { Mismatch::Malformed { remaining_bytes } })
    }

    fn strip_start_marker<'a>(&self, text: &'a str) -> ScanResult<Option<&'a str>> {
        let results = list_start_markers(self.format).into_iter().map(|marker| strip_optional_delimiter(text, marker));
        results.filter_map(Result::transpose).next().transpose()
    }

    /// Parses all of a block but its start marker.
    fn parse_calls<'a>(
        &self,
        format: &'static ToolFormat,
        mut text: &'a str,
        is_final: bool,
        is_reasoning: bool,
    ) -> ScanResult<(Vec<(String, Arguments<'a>)>, &'a str)> {
        let (is_json, mut calls) = (format.call_delimiters[0].starts_with('{'), Vec::new());
        loop {
            if is_json {
                let json;
                (json, text) = split_after_json(text)?;
                calls = parse_json_calls(json, &self.schemas).ok_or(Mismatch::from_remaining_text(text))?;
            } else {
                calls.push(self.take_call(format, &mut text, is_final, is_reasoning)?);
            }
            if !format.needs_end_marker()
                && ((is_final && text.trim_start().is_empty()) || self.strip_start_marker(text)?.is_some())
            {
                return Ok((calls, text));
            }
            if let Some(marker) = format.end_marker
                && let Some(rest) = strip_optional_delimiter(text, marker)?
            {
                return Ok((calls, rest));
            }
            let separator = format.call_separator.unwrap_or_default();
            if is_json || (separator.is_empty() && format.call_delimiters[0].is_empty()) {
                return Err(Mismatch::from_remaining_text(text));
            }
            text = strip_delimiter(text, separator)?;
        }
    }

    fn take_call<'a>(
        &self,
        format: &'static ToolFormat,
        text: &mut &'a str,
        is_final: bool,
        is_reasoning: bool,
    ) -> ScanResult<(String, Arguments<'a>)> {
        let [start, middle, end] = format.call_delimiters;
        let head = strip_delimiter(text, start)?;
        let (mut name, mut rest) = split_before(head.trim_start(), |character| !is_name_character(character))?;
        if *format == KIMI {
            name = name.rsplit_once(':').unwrap_or_default().0;
        }
        if name.is_empty() {
            return Err(Mismatch::from_remaining_text(head));
        }
        rest = strip_delimiter(rest, middle)?;
        let arguments = match ArgumentTags::from_format(format) {
            Some(tags) => {
                let pattern = self.element_pattern.as_ref();
                let parameters = if pattern.is_some() || is_final { self.parse_parameters(name) } else { Value::Null };
                Arguments::Tagged(tags.take_arguments(&mut rest, &parameters, pattern, is_final, is_reasoning)?)
            }
            None => {
                let json;
                (json, rest) = split_after_json(rest)?;
                parse_json_arguments(json).ok_or(Mismatch::from_remaining_text(rest))?
            }
        };
        *text = strip_delimiter(rest, end)?;
        Ok((name.to_owned(), arguments))
    }

    fn parse_parameters(&self, function_name: &str) -> Value {
        self.schemas.get(function_name).and_then(|text| text.parse().ok()).unwrap_or_default()
    }

    fn convert_call(&self, (function_name, arguments): (String, Arguments)) -> Call {
        let json = match arguments {
            Arguments::Json(json) => json,
            Arguments::Tagged(arguments) => {
                let parameters = self.parse_parameters(&function_name);
                let format_field = |(name, text)| {
                    let schema = ArgumentSchema::new(&parameters, name, self.element_pattern.is_some());
                    format!("{}:{}", Value::from(name), schema.convert_text(text))
                };
                format!("{{{}}}", arguments.into_iter().map(format_field).collect::<Vec<_>>().join(","))
            }
        };
        (function_name, json)
    }
}

/// Whether a function's name can contain `character` in every format.
pub fn is_name_character(character: char) -> bool {
    !(character.is_whitespace() || character.is_control() || "<>[\"\\`".contains(character))
}

/// `json` is one call or an array of calls.
fn parse_json_calls<'a>(json: &str, schemas: &BTreeMap<String, String>) -> Option<Vec<(String, Arguments<'a>)>> {
    type Fields<'a> = BTreeMap<String, &'a RawValue>;
    let calls = serde_json::from_str(json).or_else(|_| serde_json::from_str(json).map(|call: Fields| vec![call]));
    let parse_call = |call: &Fields| {
        let arguments_key = if call.contains_key("arguments") { "arguments" } else { "parameters" };
        let arguments = call.get(arguments_key).map_or("{}", |arguments| arguments.get());
        let quoted_arguments = serde_json::from_str::<String>(arguments).ok();
        let name: String = serde_json::from_str(call.get("name")?.get()).ok()?;
        let arguments = parse_json_arguments(quoted_arguments.as_deref().unwrap_or(arguments))?;
        let Arguments::Json(json) = &arguments else { return None };
        let is_omitted_parameter = |key: &String| {
            let schema = schemas.get(&name).and_then(|schema| schema.parse::<Value>().ok());
            schema.is_some_and(|schema| schema["properties"].get(key).is_some())
                && serde_json::from_str::<Fields>(json).is_ok_and(|fields| !fields.contains_key(key))
        };
        // The model has then written arguments beside the name, or under another key.
        let is_misplaced = call.keys().any(|key| {
            ![arguments_key, "name", "id", "type", "index"].contains(&key.as_str())
                && (json == "{}" || is_omitted_parameter(key))
        });
        (!is_misplaced).then_some((name, arguments))
    };
    calls.ok()?.iter().map(parse_call).collect()
}

fn parse_json_arguments<'a>(json: &str) -> Option<Arguments<'a>> {
    compact_json(json).filter(|json| json.starts_with('{')).map(Arguments::Json)
}
