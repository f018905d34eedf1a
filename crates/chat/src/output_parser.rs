//! Splits streamed output into text, reasoning and tool calls.
//!
//! The result does not depend on how the output is divided into pushes. Whitespace next to a marker belongs to the
//! format and is dropped, except that it separates texts around calls; all other text is passed on unchanged.
//!
//! A block in reasoning or in Markdown code is a draft or an example. It is a call only if the model ends its output
//! with it, and so has merely left the reasoning or the code open, or if nothing after it closes the code.

use super::code_tracker::CodeTracker;
use super::scanner::{Mismatch, ScanResult};
use super::tool_parser::{Call, ToolParser};
use layerpool_grammar::tool_format::{GRANITE, HERMES, LLAMA, ToolFormat};
use layerpool_grammar::{THINK_END, THINK_START};

/// Starts a Llama call without a marker, and also an answer in JSON.
const UNMARKED_JSON_START: &str = "{";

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
    /// The buffer holds the block from its start, which is `marker`.
    ToolBlock {
        marker: &'static str,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    Running,
    /// The model has ended its output.
    Finished,
    /// The token limit has ended it.
    Truncated,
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
    /// Whether a space at the start of the output is SentencePiece's prefix, and not text.
    pub(super) strips_prefix_space: bool,
    /// The whitespace at the end of a continued message that the prompt omits, and that the output may still repeat.
    omitted_whitespace: String,
    /// Whether the answer is either JSON or calls, so that a marker after its start is part of a string.
    pub(super) has_response_schema: bool,
    /// Follows the answer's text. `None` before there is any.
    code_tracker: Option<CodeTracker>,
    /// The whitespace around the calls since the last text.
    separator: String,
}

impl OutputParser {
    pub(super) fn new(reasoning: ReasoningMode, tool_parser: Option<ToolParser>) -> Self {
        let state = match reasoning {
            ReasoningMode::Absent => State::BeforeText,
            ReasoningMode::Optional => State::BeforeReasoning,
            ReasoningMode::Started | ReasoningMode::Continued => State::Reasoning,
        };
        Self {
            state,
            buffer: String::new(),
            follows_marker: matches!(reasoning, ReasoningMode::Started),
            tool_parser,
            strips_prefix_space: false,
            omitted_whitespace: String::new(),
            has_response_schema: false,
            code_tracker: None,
            separator: String::new(),
        }
    }

    /// Sets the state for an output that follows `content`, a message that the client has, with which `prompt` ends.
    pub(super) fn continue_answer(&mut self, content: &str, prompt: &str) {
        let (text, whitespace) = content.split_at(content.trim_end().len());
        if text.is_empty() || !prompt.ends_with(whitespace) {
            self.omitted_whitespace = whitespace.to_owned();
        }
        let parts = content.trim_start().strip_prefix(THINK_START).and_then(|rest| rest.split_once(THINK_END));
        let answer = parts.map_or(content, |(_, answer)| answer);
        if self.tool_parser.is_some() && !answer.trim().is_empty() {
            self.state = State::Text;
            self.code_tracker.get_or_insert_default().push_text(answer);
        }
    }

    /// The size of the tools' schemas and of the omitted whitespace.
    pub fn count_retained_bytes(&self) -> usize {
        self.tool_parser.as_ref().map_or(0, ToolParser::count_retained_bytes) + self.omitted_whitespace.len()
    }

    pub fn is_reasoning(&self) -> bool {
        self.state == State::Reasoning
    }

    pub fn push_text(&mut self, text: &str) -> Vec<OutputEvent> {
        let new_text = text.strip_prefix(' ').filter(|_| self.strips_prefix_space).unwrap_or(text);
        self.strips_prefix_space &= text.is_empty();
        let new_text = self.strip_repeated_whitespace(new_text);
        self.buffer += new_text;
        self.parse_buffer(Progress::Running)
    }

    fn strip_repeated_whitespace<'a>(&mut self, text: &'a str) -> &'a str {
        let pairs = text.chars().zip(self.omitted_whitespace.chars());
        let byte_count: usize = pairs.take_while(|(left, right)| left == right).map(|(left, _)| left.len_utf8()).sum();
        self.omitted_whitespace.drain(..byte_count);
        if byte_count < text.len() {
            self.omitted_whitespace = String::new();
        }
        &text[byte_count..]
    }

    /// For an output that the model has ended.
    pub fn finish_output(&mut self) -> Vec<OutputEvent> {
        self.parse_buffer(Progress::Finished)
    }

    /// For an output that the token limit has ended.
    pub fn finish_truncated_output(&mut self) -> Vec<OutputEvent> {
        self.parse_buffer(Progress::Truncated)
    }

    /// Releases what is held back, at a point where the answer may end. `None` inside reasoning or a call.
    pub fn flush_answer(&mut self) -> Option<Vec<OutputEvent>> {
        let is_in_call = matches!(self.state, State::ToolBlock { marker } if marker != UNMARKED_JSON_START)
            && self.parse_all_blocks(true).is_err();
        (!self.is_reasoning() && !is_in_call).then(|| self.finish_output())
    }

    fn parse_buffer(&mut self, progress: Progress) -> Vec<OutputEvent> {
        let mut events = Vec::new();
        loop {
            if self.follows_marker {
                self.drop_leading_whitespace();
                self.follows_marker = self.buffer.is_empty();
            }
            match self.advance_state(progress, &mut events) {
                Some(state) => self.state = state,
                None => return events,
            }
        }
    }

    /// Returns the next state, or `None` if more output is needed.
    fn advance_state(&mut self, progress: Progress, events: &mut Vec<OutputEvent>) -> Option<State> {
        let is_final = progress != Progress::Running;
        let (visible, format) = (self.buffer.trim_start(), self.tool_parser.as_ref().map(|parser| parser.format));
        let mut markers = self.tool_parser.as_ref().map(ToolParser::list_block_starts).unwrap_or_default();
        match self.state {
            State::BeforeReasoning if visible.starts_with(THINK_START) => {
                self.consume_marker(THINK_START);
                Some(State::Reasoning)
            }
            State::BeforeReasoning => (is_final || !THINK_START.starts_with(visible)).then_some(State::BeforeText),
            State::Reasoning => {
                markers.push(THINK_END);
                let (text, marker) = self.take_until_marker(&markers, is_final);
                events.extend(text.map(OutputEvent::Reasoning));
                if marker? == THINK_END {
                    self.consume_marker(THINK_END);
                    return Some(State::BeforeText);
                }
                let is_constrained = self.tool_parser.as_ref()?.is_constrained();
                if (is_constrained || !self.buffer.contains(THINK_END)) && self.take_final_calls(progress, events)? {
                    return Some(State::Text);
                }
                // The grammar does not end the reasoning at a `THINK_END` within the JSON of a block.
                let parser = self.tool_parser.as_ref().filter(|_| is_constrained);
                let remaining_bytes = match parser.map(|parser| parser.parse_reasoning_block(&self.buffer, is_final)) {
                    Some(Ok((_, rest))) => rest.len(),
                    Some(Err(Mismatch::Unfinished)) => 0,
                    Some(Err(Mismatch::Malformed { remaining_bytes })) => remaining_bytes,
                    None => self.buffer.len(),
                };
                let byte_count = (self.buffer.len() - remaining_bytes).max(self.count_marker_bytes(marker?));
                events.extend(self.take_prefix(byte_count).map(OutputEvent::Reasoning));
                Some(State::Reasoning)
            }
            State::BeforeText if format == Some(&LLAMA) => match visible.chars().next() {
                Some('{') => Some(State::ToolBlock { marker: UNMARKED_JSON_START }),
                first => (first.is_some() || is_final).then_some(State::Text),
            },
            State::BeforeText => Some(State::Text),
            State::Text if format.is_none() => {
                events.extend(self.take_prefix(self.buffer.len()).map(OutputEvent::Text));
                None
            }
            State::Text => {
                let may_start_block = |marker: &&str| visible.starts_with(marker) || marker.starts_with(visible);
                if self.has_response_schema && !markers.iter().any(may_start_block) {
                    self.tool_parser = None;
                    return Some(State::Text);
                }
                let (text, marker) = self.take_until_marker(&markers, is_final);
                self.emit_text(text, events);
                Some(State::ToolBlock { marker: marker? })
            }
            State::ToolBlock { marker } => self.take_block(marker, progress, events).map(|()| State::Text),
        }
    }

    /// Takes the block at the start of the buffer as calls or as text. `None` if more output is needed.
    fn take_block(&mut self, marker: &str, progress: Progress, events: &mut Vec<OutputEvent>) -> Option<()> {
        let is_in_code = self.code_tracker.as_ref().is_some_and(|tracker| tracker.is_in_code(&self.buffer));
        if is_in_code && self.take_final_calls(progress, events)? {
            return Some(());
        }
        let remaining_bytes = match self.tool_parser.as_ref()?.parse_block(&self.buffer, progress != Progress::Running)
        {
            Ok((calls, rest)) if !is_in_code || !self.is_example(rest, progress)? => {
                self.emit_calls(calls, rest.len(), events);
                return Some(());
            }
            Ok((_, rest)) => rest.len(),
            Err(Mismatch::Malformed { remaining_bytes }) => remaining_bytes,
            Err(Mismatch::Unfinished) => match progress {
                Progress::Running => return None,
                // An example may be a fragment, which a call follows.
                Progress::Finished if is_in_code => self.buffer.len(),
                // What resembles a call inside an unfinished one is part of an argument.
                Progress::Finished | Progress::Truncated => 0,
            },
        };
        let text = self.take_prefix((self.buffer.len() - remaining_bytes).max(self.count_marker_bytes(marker)));
        self.emit_text(text, events);
        Some(())
    }

    /// Whether a block in open code is an example, given the text `rest` after it. A delimiter that nothing closes has
    /// started no code. `None` if more output is needed.
    fn is_example(&self, mut rest: &str, progress: Progress) -> Option<bool> {
        let (parser, is_final) = (self.tool_parser.as_ref()?, progress != Progress::Running);
        // The delimiters in the arguments of later blocks close nothing.
        let mut text = String::new();
        while let Some(index) = parser.list_block_starts().into_iter().filter_map(|marker| rest.find(marker)).min() {
            text += &rest[..index];
            rest = match parser.parse_block(&rest[index..], is_final) {
                Ok((_, later_text)) => later_text,
                Err(Mismatch::Unfinished) if !is_final => "",
                Err(_) => &rest[index + 1..],
            };
        }
        let final_result = is_final.then_some(progress == Progress::Truncated);
        self.code_tracker.as_ref()?.is_code_closed_by(&(text + rest), is_final).or(final_result)
    }

    /// Takes the buffer if it consists of blocks with which the model has ended its output, and returns whether it
    /// does. `None` if more output is needed.
    fn take_final_calls(&mut self, progress: Progress, events: &mut Vec<OutputEvent>) -> Option<bool> {
        match (self.parse_all_blocks(progress != Progress::Running), progress) {
            (Ok(_) | Err(Mismatch::Unfinished), Progress::Running) => None,
            (Ok(calls), Progress::Finished) => {
                self.emit_calls(calls, 0, events);
                Some(true)
            }
            _ => Some(false),
        }
    }

    fn parse_all_blocks(&self, is_final: bool) -> ScanResult<Vec<Call>> {
        let (mut calls, mut text) = (Vec::new(), self.buffer.as_str());
        while let Some(parser) = self.tool_parser.as_ref().filter(|_| !text.trim_start().is_empty()) {
            let parse_block =
                if self.is_reasoning() { ToolParser::parse_reasoning_block } else { ToolParser::parse_block };
            let (block_calls, rest) = parse_block(parser, text, is_final)?;
            calls.extend(block_calls);
            text = rest;
        }
        Ok(calls)
    }

    /// `calls` replace all but the last `remaining_bytes` of the buffer.
    fn emit_calls(&mut self, calls: Vec<Call>, remaining_bytes: usize, events: &mut Vec<OutputEvent>) {
        self.drop_leading_whitespace();
        self.buffer.drain(..self.buffer.len() - remaining_bytes);
        self.follows_marker = true;
        events.extend(calls.into_iter().map(|(name, arguments)| OutputEvent::ToolCall { name, arguments }));
    }

    fn emit_text(&mut self, text: Option<String>, events: &mut Vec<OutputEvent>) {
        let Some(text) = text else { return };
        let whitespace = std::mem::take(&mut self.separator);
        let separator = match whitespace.matches('\n').count() {
            0 => &whitespace,
            1 => "\n",
            _ => "\n\n",
        };
        let text = format!("{separator}{text}");
        self.code_tracker.get_or_insert_default().push_text(&text);
        events.push(OutputEvent::Text(text));
    }

    fn drop_leading_whitespace(&mut self) {
        let whitespace = self.buffer.drain(..self.buffer.len() - self.buffer.trim_start().len());
        if self.code_tracker.is_some() {
            self.separator += whitespace.as_str();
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
