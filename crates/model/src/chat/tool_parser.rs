//! Parses the calls of one block. Whitespace around delimiters may differ from the format's.

use super::schema;
use super::tool_format::{KIMI, TOOL_FORMATS, ToolFormat};
use serde_json::{Map, Value};
use std::collections::BTreeMap;

/// A function's name and its arguments.
pub type Call = (String, Map<String, Value>);

#[derive(Clone, Debug)]
pub struct ToolParser {
    pub format: &'static ToolFormat,
    /// By function name. JSON text takes a fraction of the memory of a tree.
    schemas: BTreeMap<String, String>,
    /// Whether a grammar applies, which puts quotes around strings that have a pattern or a length.
    is_constrained: bool,
}

impl ToolParser {
    pub fn new(format: &'static ToolFormat, tools: &[Value], is_constrained: bool) -> Self {
        let get_entry =
            |function: &Value| Some((function["name"].as_str()?.to_owned(), function["parameters"].to_string()));
        Self { format, schemas: tools.iter().filter_map(|tool| get_entry(&tool["function"])).collect(), is_constrained }
    }

    pub fn count_retained_bytes(&self) -> usize {
        self.schemas.iter().map(|(name, schema)| name.len() + schema.len()).sum()
    }

    /// The offset of the first end marker that is not inside an argument's value.
    pub fn find_end_marker(&self, block: &str) -> Option<usize> {
        let marker = self.format.end_marker.filter(|marker| block.contains(marker))?;
        let [value_start, value_end] =
            self.format.argument_delimiters.map_or(["\""; 2], |[start, _, end]| [start, end.trim()]);
        let has_escapes = self.format.argument_delimiters.is_none();
        let (mut offset, mut is_in_value) = (0, false);
        while let Some(rest @ [first_byte, ..]) = block.as_bytes().get(offset..) {
            if !is_in_value && rest.starts_with(marker.as_bytes()) {
                return Some(offset);
            }
            is_in_value ^= rest.starts_with(if is_in_value { value_end } else { value_start }.as_bytes());
            offset += if has_escapes && *first_byte == b'\\' { 2 } else { 1 };
        }
        None
    }

    /// Parses the text between the markers. `None` if any of it is malformed.
    pub fn parse_block(&self, block: &str, has_start_marker: bool) -> Option<Vec<Call>> {
        // Models also write the syntax of a related family.
        let related_formats = TOOL_FORMATS.into_iter().filter(|format| format.start_marker == self.format.start_marker);
        [self.format].into_iter().chain(related_formats).find_map(|format| {
            let calls = self.parse_calls(format, block.trim()).filter(|calls| !calls.is_empty())?;
            // Without a marker, only a known name distinguishes a call from an answer that resembles one.
            let has_known_names = || calls.iter().all(|(name, _)| self.schemas.contains_key(name));
            ((has_start_marker && format == self.format) || has_known_names()).then_some(calls)
        })
    }

    fn parse_calls(&self, format: &ToolFormat, mut text: &str) -> Option<Vec<Call>> {
        if format.call_delimiters[0].starts_with('{') {
            return match serde_json::from_str(text).ok()? {
                Value::Array(calls) => calls.iter().map(parse_json_call).collect(),
                call => Some(vec![parse_json_call(&call)?]),
            };
        }
        let mut calls = Vec::new();
        loop {
            calls.push(self.take_call(format, &mut text)?);
            if text.is_empty() {
                return Some(calls);
            }
            let separator = format.call_separator.unwrap_or_default();
            if separator.is_empty() && format.call_delimiters[0].is_empty() {
                return None;
            }
            text = strip_delimiter(text, separator)?;
        }
    }

    fn take_call(&self, format: &ToolFormat, text: &mut &str) -> Option<Call> {
        let [start, middle, end] = format.call_delimiters;
        let mut rest = strip_delimiter(text, start)?.trim_start();
        let name_length = rest.find(|character| !is_name_character(character)).unwrap_or(rest.len());
        let mut name = &rest[..name_length];
        if *format == KIMI {
            name = name.rsplit_once(':')?.0;
        }
        rest = strip_delimiter(&rest[name_length..], middle)?;
        let arguments = match format.argument_delimiters {
            Some(delimiters) => self.take_tagged_arguments(name, delimiters, &mut rest)?,
            None => {
                let mut objects = serde_json::Deserializer::from_str(rest).into_iter();
                let arguments = objects.next()?.ok()?;
                rest = &rest[objects.byte_offset()..];
                arguments
            }
        };
        *text = strip_delimiter(rest, end)?;
        (!name.is_empty()).then(|| (name.to_owned(), arguments))
    }

    fn take_tagged_arguments(
        &self,
        function_name: &str,
        delimiters: [&str; 3],
        text: &mut &str,
    ) -> Option<Map<String, Value>> {
        let [start, middle, end] = delimiters;
        let parameters = self.schemas.get(function_name).and_then(|text| text.parse().ok()).unwrap_or_default();
        let mut arguments = Map::new();
        while let Some(rest) = strip_delimiter(text, start) {
            let (name, rest) = rest.split_at(rest.find(&middle[..1])?);
            let (value, rest) = strip_delimiter(rest, middle)?.split_once(end.trim())?;
            let value = value.strip_prefix(&middle[middle.trim_end().len()..]).unwrap_or(value);
            let value = value.strip_suffix(&end[..end.len() - end.trim_start().len()]).unwrap_or(value);
            arguments.insert(name.to_owned(), self.parse_tagged_value(value, &parameters, name));
            *text = rest;
        }
        Some(arguments)
    }

    /// Strings have no quotes, so the schema decides whether `text` is JSON.
    fn parse_tagged_value(&self, text: &str, parameters: &Value, name: &str) -> Value {
        let property = &schema::resolve_reference(parameters, parameters)["properties"][name];
        let alternatives = schema::list_alternatives(property, parameters);
        // The model may write constants as Python does, since some templates render earlier calls in that way.
        let json_text = match text {
            "True" => "true",
            "False" => "false",
            "None" => "null",
            _ => text,
        };
        let is_null = json_text == "null" && alternatives.iter().any(|schema| schema::has_type(schema, "null"));
        let is_string = alternatives.iter().any(|schema| {
            let accepts_text = if self.is_constrained {
                schema::accepts_any_string(schema)
            } else {
                schema::has_type(schema, "string")
            };
            (accepts_text && !is_null) || schema::list_string_constants(schema).any(|constant| constant == text)
        });
        serde_json::from_str(json_text).ok().filter(|_| !is_string).unwrap_or_else(|| text.into())
    }
}

/// Whether a function's name can contain `character` in every format.
pub fn is_name_character(character: char) -> bool {
    !(character.is_whitespace() || character.is_control() || "<>[\"\\`".contains(character))
}

/// Skips whitespace before each word of `delimiter`, and none after it.
fn strip_delimiter<'a>(text: &'a str, delimiter: &str) -> Option<&'a str> {
    let mut words = delimiter.split_whitespace().flat_map(|word| word.split_inclusive('>'));
    words.try_fold(text, |text, word| text.trim_start().strip_prefix(word))
}

fn parse_json_call(call: &Value) -> Option<Call> {
    let arguments = match call.get("arguments").or(call.get("parameters")) {
        None => Map::new(),
        Some(Value::String(text)) => serde_json::from_str(text).ok()?,
        Some(arguments) => arguments.as_object()?.clone(),
    };
    Some((call.get("name")?.as_str()?.to_owned(), arguments))
}
