//! Converts the messages of a reply to reasoning, text and calls.

use super::{
    BODY_MARKER, CHANNEL_MARKER, COMMENTARY_HEADER, CUT_COMMENTARY_MARKER, END_MARKER, FUNCTION_PREFIX,
    REASONING_HEADER, RECIPIENT_MARKER, ReplyStart, SEPARATOR,
};
use crate::ChatInput;
use crate::function_table::FunctionTable;
use crate::output_parser::{OutputEvent, Progress};
use crate::scanner::JsonScanner;
use layerpool_grammar::tool_format::is_name_character;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// The first `scanned_bytes` of the buffer start no `BODY_MARKER`.
    Header {
        scanned_bytes: usize,
    },
    Body {
        is_reasoning: bool,
    },
    /// The buffer holds a message with a recipient, from its header.
    Call,
}

#[derive(Clone, Debug)]
pub struct HarmonyParser {
    state: State,
    /// Output whose meaning is not known yet.
    buffer: String,
    functions: FunctionTable,
    /// Whether the text must be only JSON, so that commentary counts as reasoning.
    has_response_schema: bool,
    /// Of the start of the buffer, which the client has as the text of a continued call.
    known_bytes: usize,
    /// For the text and for the reasoning, what precedes its next part. `None` before its first.
    paragraph_breaks: [Option<&'static str>; 2],
    /// Whether the current message is commentary.
    is_in_commentary: bool,
    /// Whether the client's text ends with commentary, which no call has followed.
    ends_with_commentary: bool,
}

impl HarmonyParser {
    /// `continued_text` is the start of the message in which the prompt ends.
    pub(crate) fn new(input: &ChatInput, start: ReplyStart, continued_text: &str) -> Self {
        let state = match start {
            ReplyStart::FirstHeader | ReplyStart::HeaderAfterReasoning => State::Header { scanned_bytes: 0 },
            ReplyStart::InReasoning => State::Body { is_reasoning: true },
            ReplyStart::InAnswer | ReplyStart::InCommentary | ReplyStart::AfterCall => {
                State::Body { is_reasoning: false }
            }
            ReplyStart::InCall => State::Call,
        };
        let paragraph_breaks = [false, true].map(|is_reasoning| (state == State::Body { is_reasoning }).then_some(""));
        let buffer = if state == State::Call { continued_text.to_owned() } else { String::new() };
        let (functions, has_response_schema) = (FunctionTable::new(input), input.response_schema.is_some());
        let is_in_commentary = start == ReplyStart::InCommentary;
        Self {
            state,
            known_bytes: buffer.len(),
            buffer,
            functions,
            has_response_schema,
            paragraph_breaks,
            is_in_commentary,
            ends_with_commentary: is_in_commentary,
        }
    }

    pub(crate) fn count_retained_bytes(&self) -> usize {
        self.functions.count_retained_bytes() + self.buffer.len()
    }

    pub(crate) fn is_reasoning(&self) -> bool {
        self.state == State::Body { is_reasoning: true }
    }

    pub(crate) fn is_in_answer(&self) -> bool {
        self.state == State::Body { is_reasoning: false }
    }

    pub(crate) fn push_text(&mut self, text: &str) -> Vec<OutputEvent> {
        self.buffer += text;
        self.parse_buffer(Progress::Running)
    }

    pub(crate) fn parse_buffer(&mut self, progress: Progress) -> Vec<OutputEvent> {
        let mut events = Vec::new();
        while let Some(state) = match self.state {
            State::Header { scanned_bytes } => self.take_header(scanned_bytes, progress),
            State::Body { is_reasoning } => self.take_body(is_reasoning, progress, &mut events),
            State::Call if progress == Progress::Running => None,
            State::Call => {
                let (call, known_bytes) = (self.take_call(), std::mem::take(&mut self.known_bytes));
                self.buffer.drain(..if call.is_some() { 0 } else { known_bytes });
                events.extend(call);
                self.ends_with_commentary = false;
                Some(State::Body { is_reasoning: false })
            }
        } {
            self.state = state;
        }
        if progress == Progress::Truncated && self.ends_with_commentary && !self.functions.is_empty() {
            events.push(OutputEvent::Text(CUT_COMMENTARY_MARKER.to_owned()));
        }
        events
    }

    /// Returns the next state, or `None` if more output is needed. Output that is no header becomes text, but the start
    /// of a header at the token limit does not.
    fn take_header(&mut self, scanned_bytes: usize, progress: Progress) -> Option<State> {
        self.is_in_commentary = false;
        let may_start_header = |marker: &str| self.buffer.starts_with(marker) || marker.starts_with(&self.buffer);
        if ![CHANNEL_MARKER, RECIPIENT_MARKER, BODY_MARKER].into_iter().any(may_start_header) {
            return Some(State::Body { is_reasoning: false });
        }
        let Some(offset) = self.buffer[scanned_bytes..].find(BODY_MARKER) else {
            let scanned_bytes = self.buffer.floor_char_boundary(self.buffer.len().saturating_sub(BODY_MARKER.len()));
            self.state = State::Header { scanned_bytes };
            return (progress == Progress::Finished).then_some(State::Body { is_reasoning: false });
        };
        let header = &self.buffer[..scanned_bytes + offset];
        if header.contains(RECIPIENT_MARKER) {
            return Some(State::Call);
        }
        self.is_in_commentary = header.starts_with(COMMENTARY_HEADER);
        let is_reasoning = header.starts_with(REASONING_HEADER) || (self.has_response_schema && self.is_in_commentary);
        self.buffer.drain(..header.len() + BODY_MARKER.len());
        Some(State::Body { is_reasoning })
    }

    /// Returns the next state, or `None` if more output is needed.
    fn take_body(&mut self, is_reasoning: bool, progress: Progress, events: &mut Vec<OutputEvent>) -> Option<State> {
        let separator_start = self.buffer.find(SEPARATOR);
        // At the end of the output, less than a whole `END_MARKER` is text.
        let min_length = if progress == Progress::Running { 1 } else { END_MARKER.len() };
        let mut prefixes = (min_length..SEPARATOR.len()).rev().map(|length| &SEPARATOR[..length]);
        let end =
            separator_start.or_else(|| prefixes.find_map(|prefix| self.buffer.strip_suffix(prefix).map(str::len)));
        let text: String = self.buffer.drain(..end.unwrap_or(self.buffer.len())).collect();
        let paragraph_break = &mut self.paragraph_breaks[usize::from(is_reasoning)];
        if !text.is_empty() {
            let text = [paragraph_break.replace("").unwrap_or_default(), &text].concat();
            events.push(if is_reasoning { OutputEvent::Reasoning(text) } else { OutputEvent::Text(text) });
            if !is_reasoning {
                self.ends_with_commentary = self.is_in_commentary;
            }
        }
        separator_start?;
        self.buffer.drain(..SEPARATOR.len());
        *paragraph_break = paragraph_break.and(Some("\n\n"));
        Some(State::Header { scanned_bytes: 0 })
    }

    /// Takes nothing unless the message has a function as its recipient and a JSON object as its whole body.
    fn take_call(&mut self) -> Option<OutputEvent> {
        let (header, body) = self.buffer.split_once(BODY_MARKER).filter(|_| !self.functions.is_empty())?;
        let recipient =
            header.split_once(RECIPIENT_MARKER)?.1.split(|character| !is_name_character(character)).next()?;
        // Only a known name distinguishes a function without its prefix from a built-in tool.
        let bare_name = self.functions.get_function(recipient).map(|_| recipient);
        let name = recipient.strip_prefix(FUNCTION_PREFIX).or(bare_name).filter(|name| !name.is_empty())?.to_owned();
        let rest = JsonScanner::default().strip_value(body.trim_start(), true).ok()?.trim_start();
        let arguments = self.functions.compact_arguments(&name, body[..body.len() - rest.len()].trim())?;
        let byte_count = (rest.is_empty() || rest.starts_with(END_MARKER)).then_some(self.buffer.len() - rest.len())?;
        self.buffer.drain(..byte_count);
        Some(match self.functions.find_violation(&name, &arguments) {
            Some(reason) => OutputEvent::InvalidCall(reason),
            None => OutputEvent::ToolCall { name, arguments },
        })
    }
}
