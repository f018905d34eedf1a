//! Splits streamed output into text, reasoning and tool calls.
//!
//! The result does not depend on how the output is divided into pushes. Whitespace next to a marker belongs to the
//! format and is dropped; all other text is passed on unchanged.

use super::tool_format::*;
use serde_json::Value;

pub const THINK_START: &str = "<think>";
pub const THINK_END: &str = "</think>";

/// Whether the parser needs to see this control token's text.
pub fn is_output_marker(text: &str) -> bool {
    let is_delimiter = |(start, end): (&str, Option<&str>)| text == start || Some(text) == end;
    [THINK_START, THINK_END, DEEPSEEK_CALL_START, DEEPSEEK_CALL_END, DEEPSEEK_SEPARATOR].contains(&text)
        || ToolFormat::ALL.map(ToolFormat::get_delimiters).into_iter().any(is_delimiter)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OutputEvent {
    Text(String),
    Reasoning(String),
    /// A complete call. `arguments` is a JSON object.
    ToolCall {
        name: String,
        arguments: String,
    },
}

#[derive(Clone, Copy, Debug)]
pub enum ReasoningMode {
    Absent,
    /// The output may open a reasoning block at its start.
    Optional,
    /// The prompt has opened one.
    Started,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    BeforeReasoning,
    Reasoning,
    BeforeText,
    Text,
    /// The buffer holds the block from its start, and its calls begin at this offset.
    ToolBlock(usize),
}

/// Splits streamed output into text, reasoning and tool calls. A malformed or unfinished call becomes text.
#[derive(Clone, Debug)]
pub struct OutputParser {
    state: State,
    /// Output whose meaning is not known yet.
    buffer: String,
    /// Whether the last consumed text was a marker, whose following whitespace is dropped.
    follows_marker: bool,
    tool_format: Option<ToolFormat>,
    tools: Vec<Value>,
}

impl OutputParser {
    pub(super) fn new(reasoning: ReasoningMode, tool_format: Option<ToolFormat>, tools: &[Value]) -> Self {
        let state = match reasoning {
            ReasoningMode::Absent => State::BeforeText,
            ReasoningMode::Optional => State::BeforeReasoning,
            ReasoningMode::Started => State::Reasoning,
        };
        Self {
            state,
            buffer: String::new(),
            follows_marker: state == State::Reasoning,
            tool_format,
            tools: tools.to_vec(),
        }
    }

    pub fn push_text(&mut self, text: &str) -> Vec<OutputEvent> {
        self.buffer += text;
        self.parse_buffer(false)
    }

    pub fn finish_output(&mut self) -> Vec<OutputEvent> {
        self.parse_buffer(true)
    }

    fn parse_buffer(&mut self, is_final: bool) -> Vec<OutputEvent> {
        let mut events = Vec::new();
        loop {
            if self.follows_marker {
                self.buffer.drain(..self.buffer.len() - self.buffer.trim_start().len());
                self.follows_marker = self.buffer.is_empty();
            }
            match self.advance_state(is_final, &mut events) {
                Some(state) => self.state = state,
                None => return events,
            }
        }
    }

    /// Returns the next state, or `None` if more output is needed.
    fn advance_state(&mut self, is_final: bool, events: &mut Vec<OutputEvent>) -> Option<State> {
        let visible = self.buffer.trim_start();
        match self.state {
            State::BeforeReasoning if visible.starts_with(THINK_START) => {
                self.consume_marker(THINK_START);
                Some(State::Reasoning)
            }
            State::BeforeReasoning => (is_final || !THINK_START.starts_with(visible)).then_some(State::BeforeText),
            State::Reasoning => {
                let (text, marker) = self.take_until_marker(&[THINK_END], is_final);
                events.extend(text.map(OutputEvent::Reasoning));
                self.consume_marker(marker?);
                Some(State::BeforeText)
            }
            State::BeforeText if self.tool_format == Some(ToolFormat::Llama) => visible
                .chars()
                .next()
                .map(|first| if first == '{' { State::ToolBlock(0) } else { State::Text })
                .or(is_final.then_some(State::Text)),
            State::BeforeText => Some(State::Text),
            State::Text => {
                let Some(markers) = self.tool_format.map(ToolFormat::list_start_markers) else {
                    events.extend(self.take_prefix(self.buffer.len()).map(OutputEvent::Text));
                    return None;
                };
                let (text, marker) = self.take_until_marker(&markers, is_final);
                events.extend(text.map(OutputEvent::Text));
                Some(State::ToolBlock(self.count_marker_bytes(marker?)))
            }
            State::ToolBlock(calls_start) => {
                let format = self.tool_format?;
                let end_marker = format.get_delimiters().1;
                let block = &self.buffer[calls_start..];
                let end = end_marker.and_then(|marker| Some((block.find(marker)?, marker.len())));
                let (calls_bytes, marker_bytes) = end.or(is_final.then_some((block.len(), 0)))?;
                let calls = format.parse_block(&block[..calls_bytes], &self.tools);
                let block_text = self.take_prefix(calls_start + calls_bytes + marker_bytes);
                self.follows_marker = calls.is_some();
                match calls {
                    Some(calls) => events.extend(calls.into_iter().map(|(name, arguments)| OutputEvent::ToolCall {
                        name,
                        arguments: Value::Object(arguments).to_string(),
                    })),
                    None => events.extend(block_text.map(OutputEvent::Text)),
                }
                Some(State::Text)
            }
        }
    }

    /// Takes the text that is certainly not part of one of `markers` or of the whitespace before it.
    /// Also returns the marker that has been found, and so now leads the buffer.
    fn take_until_marker<'a>(&mut self, markers: &[&'a str], is_final: bool) -> (Option<String>, Option<&'a str>) {
        let found = markers.iter().filter_map(|&marker| Some((self.buffer.find(marker)?, marker))).min();
        let end = match found {
            Some((start, _)) => start,
            None if is_final => return (self.take_prefix(self.buffer.len()), None),
            None => {
                let prefixes =
                    markers.iter().flat_map(|marker| marker.char_indices().map(|(index, _)| &marker[..index]));
                prefixes.filter_map(|prefix| self.buffer.strip_suffix(prefix).map(str::len)).min().unwrap_or_default()
            }
        };
        (self.take_prefix(self.buffer[..end].trim_end().len()), found.map(|(_, marker)| marker))
    }

    fn take_prefix(&mut self, byte_count: usize) -> Option<String> {
        (byte_count > 0).then(|| self.buffer.drain(..byte_count).collect())
    }

    /// The length of the leading whitespace and of the `marker` that follows it.
    fn count_marker_bytes(&self, marker: &str) -> usize {
        self.buffer.len() - self.buffer.trim_start().len() + marker.len()
    }

    fn consume_marker(&mut self, marker: &str) {
        self.buffer.drain(..self.count_marker_bytes(marker));
        self.follows_marker = true;
    }
}
