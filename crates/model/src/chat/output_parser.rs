//! Splits streamed output into text, reasoning and tool calls.
//!
//! The result does not depend on how the output is divided into pushes. Whitespace next to a marker belongs to the
//! format and is dropped; all other text is passed on unchanged.

use super::tool_format::{GRANITE, HERMES, LLAMA, QWEN_CODER, TOOL_FORMATS, ToolFormat};
use super::tool_parser::ToolParser;
use serde_json::Value;

pub const THINK_START: &str = "<think>";
pub const THINK_END: &str = "</think>";

/// Whether the parser needs to see this control token's text.
pub fn is_output_marker(text: &str) -> bool {
    let is_bracketed = text.starts_with(['<', '[']) && text.ends_with(['>', ']']);
    is_bracketed
        && ([THINK_START, THINK_END].contains(&text) || TOOL_FORMATS.iter().any(|format| format.contains_text(text)))
}

/// The markers that open a block in generated text. Granite 3.1 also writes one that its template does not name.
pub(super) fn list_start_markers(format: &ToolFormat) -> Vec<&'static str> {
    [format.start_marker].into_iter().chain((*format == GRANITE).then_some(HERMES.start_marker)).collect()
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
    /// The prompt ends inside the text of one.
    Continued,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    BeforeReasoning,
    Reasoning,
    BeforeText,
    Text,
    /// The buffer holds the block from its start, and its calls begin at the offset `calls_start`.
    ToolBlock {
        calls_start: usize,
        has_start_marker: bool,
    },
}

/// Splits streamed output into text, reasoning and tool calls. A malformed or unfinished call becomes text.
#[derive(Clone, Debug)]
pub struct OutputParser {
    state: State,
    /// Output whose meaning is not known yet.
    buffer: String,
    /// Whether the last consumed text was a marker, whose following whitespace is dropped.
    follows_marker: bool,
    tool_parser: Option<ToolParser>,
}

impl OutputParser {
    pub(super) fn new(reasoning: ReasoningMode, tool_parser: Option<ToolParser>) -> Self {
        let state = match reasoning {
            ReasoningMode::Absent => State::BeforeText,
            ReasoningMode::Optional => State::BeforeReasoning,
            ReasoningMode::Started | ReasoningMode::Continued => State::Reasoning,
        };
        Self { state, buffer: String::new(), follows_marker: matches!(reasoning, ReasoningMode::Started), tool_parser }
    }

    /// The size of the tools' schemas.
    pub fn count_retained_bytes(&self) -> usize {
        self.tool_parser.as_ref().map_or(0, ToolParser::count_retained_bytes)
    }

    pub fn is_reasoning(&self) -> bool {
        self.state == State::Reasoning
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
        const UNMARKED_BLOCK: State = State::ToolBlock { calls_start: 0, has_start_marker: false };
        let (visible, format) = (self.buffer.trim_start(), self.tool_parser.as_ref().map(|parser| parser.format));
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
            State::BeforeText if format == Some(&LLAMA) => match visible.chars().next() {
                Some('{') => Some(UNMARKED_BLOCK),
                first => (first.is_some() || is_final).then_some(State::Text),
            },
            State::BeforeText => Some(State::Text),
            State::Text => {
                let Some(format) = format else {
                    events.extend(self.take_prefix(self.buffer.len()).map(OutputEvent::Text));
                    return None;
                };
                // Qwen3-Coder often omits the start marker.
                let call_start = (*format == QWEN_CODER).then_some(format.call_delimiters[0]);
                let markers: Vec<&str> = list_start_markers(format).into_iter().chain(call_start).collect();
                let (text, marker) = self.take_until_marker(&markers, is_final);
                events.extend(text.map(OutputEvent::Text));
                let calls_start = self.count_marker_bytes(marker?);
                Some(if marker == call_start {
                    UNMARKED_BLOCK
                } else {
                    State::ToolBlock { calls_start, has_start_marker: true }
                })
            }
            State::ToolBlock { calls_start, has_start_marker } => {
                let parser = self.tool_parser.as_ref()?;
                let block = &self.buffer[calls_start..];
                let calls_end = parser.find_end_marker(block).or(is_final.then_some(block.len()))?;
                let calls = parser.parse_block(&block[..calls_end], has_start_marker);
                // The quotes of a malformed block mean nothing, so it ends at its first marker.
                let search_start = if calls.is_some() { calls_end } else { 0 };
                let find_end = |marker: &str| Some(search_start + block[search_start..].find(marker)? + marker.len());
                let block_end = parser.format.end_marker.and_then(find_end).unwrap_or(block.len());
                let block_text = self.take_prefix(calls_start + block_end);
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
