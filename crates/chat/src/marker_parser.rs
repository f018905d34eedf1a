//! Parses output in which markers enclose the reasoning and the calls.
//!
//! Whitespace next to a marker belongs to the format and is dropped, except that it separates texts around calls, or
//! indents the answer's first line; all other text is passed on unchanged.
//!
//! A block in reasoning or in Markdown code is a draft or an example. It is a call only if the model ends its output
//! with it, and so has merely left the reasoning or the code open, or if nothing after it closes the code.

use super::code_tracker::CodeTracker;
use super::output_parser::{OutputEvent, Progress};
use super::scanner::{Mismatch, ScanResult};
use super::tagged_arguments::ArgumentTags;
use super::tool_parser::{BlockEvents, ToolParser};
use layerpool_grammar::tool_format::{TOOL_FORMATS, UnmarkedCall};
use layerpool_grammar::{THINK_END, THINK_START};

/// Starts a Llama call without a marker, and also an answer in JSON.
const UNMARKED_JSON_START: &str = "{";
/// Stands for the part of a continued message that is known to be free text.
const FREE_TEXT_PLACEHOLDER: &str = ".";
/// Likewise, where that part ends in Markdown code.
const OPEN_CODE_PLACEHOLDER: &str = "```\n";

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

#[derive(Clone, Debug)]
pub struct MarkerParser {
    state: State,
    /// Output whose meaning is not known yet.
    buffer: String,
    /// Of the whole output, including a continued message. The buffer is its end.
    output_bytes: usize,
    /// Of the start of the output that the client already has, in a continued message.
    known_bytes: usize,
    /// Whether the last consumed text was a marker, whose following whitespace is dropped.
    pub(super) follows_marker: bool,
    tool_parser: Option<ToolParser>,
    /// Whether a space at the start of the output belongs to SentencePiece or to the template, and is not text.
    pub(super) strips_prefix_space: bool,
    /// The whitespace at the end of a continued message that the prompt omits, and that the output may still repeat.
    omitted_whitespace: String,
    /// Whether the answer is either JSON or calls, so that a marker after its start is part of a string.
    pub(super) has_response_schema: bool,
    /// Whether the reply must be JSON or a call.
    pub(super) has_forced_format: bool,
    /// Follows the answer's text. `None` before there is any.
    code_tracker: Option<CodeTracker>,
    /// The whitespace around the calls since the last text.
    separator: String,
    /// How the arguments of the last tagged call have ended, until the next block. If later text ends in the same way,
    /// it is the rest of an argument.
    arguments_end: Option<String>,
    /// Whether there is text since the last call.
    has_later_text: bool,
    /// Whether the reply ends with its first call. That then waits for the next block or the end of the output, since the
    /// text before those can show that it has been cut.
    pub(super) delays_calls: bool,
    delayed_events: Vec<OutputEvent>,
    /// The error of an invalid call that has ended the reasoning. It counts as a draft if a call or an answer follows.
    draft_error: Option<OutputEvent>,
}

impl MarkerParser {
    pub(super) fn new(reasoning: ReasoningMode, tool_parser: Option<ToolParser>) -> Self {
        let state = match reasoning {
            ReasoningMode::Absent => State::BeforeText,
            ReasoningMode::Optional => State::BeforeReasoning,
            ReasoningMode::Started | ReasoningMode::Continued => State::Reasoning,
        };
        Self {
            state,
            buffer: String::new(),
            output_bytes: 0,
            known_bytes: 0,
            follows_marker: matches!(reasoning, ReasoningMode::Started),
            tool_parser,
            strips_prefix_space: false,
            omitted_whitespace: String::new(),
            has_response_schema: false,
            has_forced_format: false,
            code_tracker: None,
            separator: String::new(),
            arguments_end: None,
            has_later_text: false,
            delays_calls: false,
            delayed_events: Vec::new(),
            draft_error: None,
        }
    }

    /// Reads `content`, the start of the reasoning or of the answer, which the client has and with which `prompt` ends.
    /// Returns a text that puts a grammar into the same state.
    pub(super) fn continue_message(&mut self, content: &str, prompt: &str) -> String {
        let (mut text, whitespace) = content.split_at(content.trim_end().len());
        match (text.is_empty() && !self.is_reasoning()) || !prompt.ends_with(whitespace) {
            true => self.omitted_whitespace = whitespace.to_owned(),
            false => text = content,
        }
        let parts = text.trim_start().strip_prefix(THINK_START).and_then(|rest| rest.split_once(THINK_END));
        self.buffer = parts.map_or(text, |(_, answer)| answer).to_owned();
        (self.output_bytes, self.known_bytes) = (self.buffer.len(), self.buffer.len());
        self.parse_buffer(Progress::Running);
        self.buffer.shrink_to_fit();
        (self.arguments_end, self.delayed_events) = (None, Vec::new());
        let placeholder = if self.is_in_code() { OPEN_CODE_PLACEHOLDER } else { FREE_TEXT_PLACEHOLDER };
        [if self.buffer.len() < self.output_bytes { placeholder } else { "" }, &self.buffer].concat()
    }

    /// Whether the buffer starts within Markdown code.
    fn is_in_code(&self) -> bool {
        self.code_tracker.as_ref().is_some_and(|tracker| tracker.is_in_code(&self.buffer))
    }

    pub(super) fn count_retained_bytes(&self) -> usize {
        self.tool_parser.as_ref().map_or(0, ToolParser::count_retained_bytes)
            + self.omitted_whitespace.len()
            + self.buffer.len()
    }

    pub(super) fn is_reasoning(&self) -> bool {
        self.state == State::Reasoning
    }

    pub(super) fn push_text(&mut self, text: &str) -> Vec<OutputEvent> {
        let new_text = text.strip_prefix(' ').filter(|_| self.strips_prefix_space).unwrap_or(text);
        self.strips_prefix_space &= text.is_empty();
        self.known_bytes += self.count_repeated_whitespace(new_text);
        self.output_bytes += new_text.len();
        self.buffer += new_text;
        self.parse_buffer(Progress::Running)
    }

    fn count_repeated_whitespace(&mut self, text: &str) -> usize {
        let pairs = text.chars().zip(self.omitted_whitespace.chars());
        let byte_count: usize = pairs.take_while(|(left, right)| left == right).map(|(left, _)| left.len_utf8()).sum();
        self.omitted_whitespace.drain(..byte_count);
        if byte_count < text.len() {
            self.omitted_whitespace = String::new();
        }
        byte_count
    }

    pub(super) fn is_in_answer(&self) -> bool {
        let is_in_call = matches!(self.state, State::ToolBlock { marker } if marker != UNMARKED_JSON_START)
            && self.clone().parse_all_blocks(self.buffer.len(), Progress::Finished).is_err();
        !self.is_reasoning() && !is_in_call
    }

    pub(super) fn parse_buffer(&mut self, progress: Progress) -> Vec<OutputEvent> {
        let mut events = Vec::new();
        loop {
            if self.follows_marker && self.state == State::BeforeText {
                let whitespace = &self.buffer[..self.buffer.len() - self.buffer.trim_start().len()];
                if whitespace.len() == self.buffer.len() && progress == Progress::Running {
                    return events;
                }
                let line_start = whitespace.rfind('\n').filter(|_| whitespace.len() < self.buffer.len());
                self.buffer.drain(..line_start.map_or(whitespace.len(), |index| index + 1));
                self.follows_marker = false;
            } else if self.follows_marker {
                self.drop_leading_whitespace();
                self.follows_marker = self.buffer.is_empty();
            }
            if let Some(parser) = &mut self.tool_parser {
                parser.release_blocks(self.output_bytes - self.buffer.len());
            }
            let mut new_events = Vec::new();
            let state = self.advance_state(progress, &mut new_events);
            new_events.into_iter().for_each(|event| self.route_event(event, &mut events));
            if matches!(state, Some(State::ToolBlock { .. })) || (state.is_none() && progress != Progress::Running) {
                events.append(&mut self.delayed_events);
            }
            match state {
                Some(state) => self.state = state,
                None => {
                    events.extend(self.draft_error.take_if(|_| progress == Progress::Finished));
                    return events;
                }
            }
        }
    }

    /// Appends `event` to `events`, or delays it. An error that follows a delayed call replaces it.
    fn route_event(&mut self, event: OutputEvent, events: &mut Vec<OutputEvent>) {
        self.draft_error.take_if(|_| !matches!(event, OutputEvent::Reasoning(_)));
        match event {
            OutputEvent::InvalidCall(_) if self.has_later_text => {
                self.delayed_events.clear();
                events.push(event);
            }
            OutputEvent::ToolCall { .. } if self.delays_calls => self.delayed_events.push(event),
            _ if self.delayed_events.is_empty() => events.push(event),
            _ => self.delayed_events.push(event),
        }
    }

    /// Returns the next state, or `None` if more output is needed.
    fn advance_state(&mut self, progress: Progress, events: &mut Vec<OutputEvent>) -> Option<State> {
        let is_final = progress != Progress::Running;
        let (visible, format) = (self.buffer.trim_start(), self.tool_parser.as_ref().map(|parser| parser.format));
        let mut markers: Vec<&str> = self.tool_parser.as_ref().map(ToolParser::list_block_starts).unwrap_or_default();
        match self.state {
            State::BeforeReasoning if visible.starts_with(THINK_START) => {
                self.consume_marker(THINK_START);
                Some(State::Reasoning)
            }
            State::BeforeReasoning => (is_final || !THINK_START.starts_with(visible)).then_some(State::BeforeText),
            State::Reasoning => {
                markers.push(THINK_END);
                let (text, marker) = self.take_until_marker(&markers, is_final);
                self.emit_reasoning(text, events);
                if marker.is_none() && self.has_forced_format && progress == Progress::Finished {
                    let reason = "the output ends with a malformed call in its reasoning";
                    self.draft_error.get_or_insert(OutputEvent::InvalidCall(reason.into()));
                }
                if marker? == THINK_END {
                    self.consume_marker(THINK_END);
                    return Some(State::BeforeText);
                }
                self.take_reasoning_block(marker?, progress, events)
            }
            State::BeforeText if format.is_some_and(|format| format.unmarked_call == UnmarkedCall::WholeAnswer) => {
                match visible.chars().next() {
                    Some('{') => Some(State::ToolBlock { marker: UNMARKED_JSON_START }),
                    first => (first.is_some() || is_final).then_some(State::Text),
                }
            }
            State::BeforeText => Some(State::Text),
            State::Text if format.is_none() => {
                let text = self.take_prefix(self.buffer.len())?;
                events.extend(self.omit_known_text(text).map(OutputEvent::Text));
                None
            }
            State::Text => {
                let may_start_block = |marker: &&str| visible.starts_with(marker) || marker.starts_with(visible);
                if self.has_response_schema && !markers.iter().any(may_start_block) {
                    self.tool_parser = None;
                    return Some(State::Text);
                }
                self.take_text(&markers, is_final, events)
            }
            State::ToolBlock { marker } => self.take_block(marker, progress, events).map(|()| State::Text),
        }
    }

    /// Takes the blocks at the start of the buffer as calls if they are valid and end the output, and otherwise the start
    /// of the first as reasoning. Returns the next state, or `None` if more output is needed.
    fn take_reasoning_block(
        &mut self,
        marker: &str,
        progress: Progress,
        events: &mut Vec<OutputEvent>,
    ) -> Option<State> {
        let (block_ends, reasoning_end) = self.find_reasoning_end(progress)?;
        let is_running = progress == Progress::Running;
        let may_end = || (1..THINK_END.len()).any(|length| self.buffer.ends_with(&THINK_END[..length]));
        let blocks = match reasoning_end {
            Some(end) => {
                // The parser continues a block only with a longer text.
                self.tool_parser.as_mut()?.release_blocks(usize::MAX);
                let blocks = self.parse_all_blocks(end, Progress::Finished);
                self.tool_parser.as_mut()?.release_blocks(usize::MAX);
                blocks.ok()
            }
            None if is_running && may_end() => return None,
            None => match self.parse_all_blocks(self.buffer.len(), progress) {
                Ok(_) | Err(Mismatch::Unfinished) if is_running => return None,
                blocks => blocks.ok().filter(|_| progress == Progress::Finished),
            },
        };
        if let Some(blocks) = blocks {
            match blocks.concat().into_iter().find(|event| matches!(event, OutputEvent::InvalidCall(_))) {
                None if reasoning_end.is_none() => {
                    self.emit_calls(&blocks, 0, events);
                    return Some(State::Text);
                }
                error => self.draft_error = error.or(self.draft_error.take()),
            }
        }
        let quoting_block_end = block_ends.first().filter(|&&end| self.buffer[..end].contains(THINK_END));
        let text = self.take_prefix(quoting_block_end.copied().unwrap_or(self.count_marker_bytes(marker)));
        self.emit_reasoning(text, events);
        Some(State::Reasoning)
    }

    /// The offset of the first `THINK_END` in the buffer that is not in a JSON string of its leading blocks, after the
    /// ends of the blocks that precede it. `None` if more output is needed.
    ///
    /// A tagged value has no quotes, and a forced format masks the text after any `THINK_END`, so there the first counts.
    fn find_reasoning_end(&mut self, progress: Progress) -> Option<(Vec<usize>, Option<usize>)> {
        let (mut block_ends, mut rest) = (Vec::new(), self.buffer.as_str());
        while let Some(index) = rest.find(THINK_END) {
            let mut delimiters = TOOL_FORMATS.iter().filter_map(|format| format.argument_delimiters);
            if self.has_forced_format || delimiters.any(|[name_start, ..]| rest[..index].contains(name_start)) {
                break;
            }
            rest = match self.tool_parser.as_mut()?.parse_block(rest, self.output_bytes, progress, false) {
                Ok((_, later_text)) => later_text,
                Err(Mismatch::Unfinished) if progress == Progress::Running => return None,
                Err(_) => break,
            };
            block_ends.push(self.buffer.len() - rest.len());
        }
        Some((block_ends, rest.find(THINK_END).map(|index| self.buffer.len() - rest.len() + index)))
    }

    /// Takes the text before the next of `markers`. Returns the next state, or `None` if more output is needed.
    fn take_text(&mut self, markers: &[&'static str], is_final: bool, events: &mut Vec<OutputEvent>) -> Option<State> {
        let arguments_end = self.arguments_end.take();
        let ends: Vec<&str> = markers.iter().copied().chain(arguments_end.as_deref()).collect();
        let (text, end) = self.take_until_marker(&ends, is_final);
        self.emit_text(text, events);
        let Some(end) = end else {
            self.arguments_end = arguments_end;
            return None;
        };
        let marker = markers.iter().find(|&&marker| marker == end);
        if marker.is_none() && self.has_later_text {
            let reason = format!("{end:?} occurs again after a call, so the end of its last argument is ambiguous");
            events.push(OutputEvent::InvalidCall(reason));
        }
        Some(marker.map_or(State::Text, |marker| State::ToolBlock { marker }))
    }

    /// Takes the block at the start of the buffer as calls or as text. `None` if more output is needed.
    fn take_block(&mut self, marker: &str, progress: Progress, events: &mut Vec<OutputEvent>) -> Option<()> {
        let is_in_code = self.is_in_code();
        if is_in_code && self.take_final_calls(progress, events)? {
            return Some(());
        }
        let block = self.tool_parser.as_mut()?.parse_block(&self.buffer, self.output_bytes, progress, !is_in_code);
        let format = self.tool_parser.as_ref()?.format;
        // A continuation can add a call to this block only if the client has all of it as text.
        let lacks_end = |marker| format.call_separator.is_some() && !self.buffer.trim_end().ends_with(marker);
        let is_cut = progress == Progress::Truncated && format.end_marker.is_some_and(lacks_end);
        let remaining_bytes = match block.map(|(calls, rest)| (calls, rest.len())) {
            Ok((_, remaining_bytes))
                if is_cut && self.buffer.len() - remaining_bytes >= self.buffer.trim_end().len() =>
            {
                0
            }
            Ok((calls, remaining_bytes)) if !is_in_code || !self.is_example(remaining_bytes, progress)? => {
                self.emit_calls(&[calls], remaining_bytes, events);
                return Some(());
            }
            Ok((_, remaining_bytes)) | Err(Mismatch::Malformed { remaining_bytes }) => remaining_bytes,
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

    /// Whether a block in open code, which the last `remaining_bytes` of the buffer follow, is an example. A delimiter
    /// that nothing closes has started no code. `None` if more output is needed.
    fn is_example(&mut self, remaining_bytes: usize, progress: Progress) -> Option<bool> {
        let (parser, is_final) = (self.tool_parser.as_mut()?, progress != Progress::Running);
        let mut rest = &self.buffer[self.buffer.len() - remaining_bytes..];
        // The delimiters in the arguments of later blocks close nothing.
        let mut text = String::new();
        while let Some(index) = parser.list_block_starts().into_iter().filter_map(|marker| rest.find(marker)).min() {
            text += &rest[..index];
            rest = match parser.parse_block(&rest[index..], self.output_bytes, progress, false) {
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
        match (self.parse_all_blocks(self.buffer.len(), progress), progress) {
            (Ok(_) | Err(Mismatch::Unfinished), Progress::Running) => None,
            (Ok(calls), Progress::Finished) => {
                self.emit_calls(&calls, 0, events);
                Some(true)
            }
            _ => Some(false),
        }
    }

    /// Parses the first `byte_count` bytes of the buffer. In reasoning, the grammar has checked the final blocks.
    fn parse_all_blocks(&mut self, byte_count: usize, progress: Progress) -> ScanResult<Vec<BlockEvents>> {
        let (mut blocks, mut text, is_masked) = (Vec::new(), &self.buffer[..byte_count], self.is_reasoning());
        let output_bytes = self.output_bytes - self.buffer.len() + byte_count;
        while let Some(parser) = self.tool_parser.as_mut().filter(|_| !text.trim_start().is_empty()) {
            let (calls, rest) = parser.parse_block(text, output_bytes, progress, is_masked)?;
            blocks.push(calls);
            text = rest;
        }
        Ok(blocks)
    }

    /// The calls of `blocks` replace all but the last `remaining_bytes` of the buffer.
    fn emit_calls(&mut self, blocks: &[BlockEvents], remaining_bytes: usize, events: &mut Vec<OutputEvent>) {
        self.drop_leading_whitespace();
        self.buffer.drain(..self.buffer.len() - remaining_bytes);
        let tags = self.tool_parser.as_ref().and_then(|parser| ArgumentTags::from_format(parser.format));
        self.arguments_end = tags.as_ref().map(ArgumentTags::build_arguments_end);
        (self.follows_marker, self.has_later_text) = (true, false);
        events.extend(blocks.concat());
    }

    /// The part of `text`, which directly precedes the buffer, that the client does not have. `None` if that is empty.
    fn omit_known_text(&self, mut text: String) -> Option<String> {
        let new_bytes = (self.output_bytes - self.buffer.len()).saturating_sub(self.known_bytes);
        text.drain(..text.floor_char_boundary(text.len().saturating_sub(new_bytes)));
        (!text.is_empty()).then_some(text)
    }

    fn emit_reasoning(&self, text: Option<String>, events: &mut Vec<OutputEvent>) {
        events.extend(text.and_then(|text| self.omit_known_text(text)).map(OutputEvent::Reasoning));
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
        self.has_later_text = true;
        events.extend(self.omit_known_text(text).map(OutputEvent::Text));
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
