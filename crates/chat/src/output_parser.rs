//! Splits streamed output into text, reasoning and tool calls. The result does not depend on how the output is divided
//! into pushes.

use super::ChatInput;
use super::harmony::HarmonyParser;
use super::marker_parser::MarkerParser;
use super::reply_validator::ReplyValidator;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OutputEvent {
    Text(String),
    Reasoning(String),
    /// A complete call. `arguments` is a JSON object.
    ToolCall {
        name: String,
        arguments: String,
    },
    /// The reason why a call cannot be returned as the model wrote it. The reply must fail.
    InvalidCall(String),
    /// The reason why the whole text is not what the response schema describes. The reply must fail.
    InvalidAnswer(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    Running,
    /// The model has ended its output.
    Finished,
    /// The token limit has ended it.
    Truncated,
}

/// A malformed or unfinished call becomes text.
#[derive(Clone, Debug)]
pub struct OutputParser {
    format: FormatParser,
    validator: Option<ReplyValidator>,
}

#[derive(Clone, Debug)]
pub(super) enum FormatParser {
    Markers(Box<MarkerParser>),
    Harmony(HarmonyParser),
}

impl OutputParser {
    pub(super) fn new(format: FormatParser, input: &ChatInput, continued_answer: &str) -> Self {
        Self { format, validator: ReplyValidator::new(input, continued_answer) }
    }

    /// The size of the schemas, of the tools' syntax and of what is kept of a continued message.
    pub fn count_retained_bytes(&self) -> usize {
        self.validator.as_ref().map_or(0, ReplyValidator::count_retained_bytes)
            + match &self.format {
                FormatParser::Markers(parser) => parser.count_retained_bytes(),
                FormatParser::Harmony(parser) => parser.count_retained_bytes(),
            }
    }

    pub fn is_reasoning(&self) -> bool {
        match &self.format {
            FormatParser::Markers(parser) => parser.is_reasoning(),
            FormatParser::Harmony(parser) => parser.is_reasoning(),
        }
    }

    pub fn push_text(&mut self, text: &str) -> Vec<OutputEvent> {
        let mut events = match &mut self.format {
            FormatParser::Markers(parser) => parser.push_text(text),
            FormatParser::Harmony(parser) => parser.push_text(text),
        };
        self.validator.iter_mut().for_each(|validator| validator.filter_events(&mut events, false));
        events
    }

    /// For an output that the model has ended.
    pub fn finish_output(&mut self) -> Vec<OutputEvent> {
        let mut events = self.parse_buffer(Progress::Finished);
        events.extend(self.validator.as_ref().and_then(ReplyValidator::find_error));
        events
    }

    /// For an output that the token limit has ended.
    pub fn finish_truncated_output(&mut self) -> Vec<OutputEvent> {
        self.parse_buffer(Progress::Truncated)
    }

    /// Releases what is held back, at a point where the answer may end. `None` inside reasoning or a call.
    pub fn flush_answer(&mut self) -> Option<Vec<OutputEvent>> {
        let is_in_answer = match &self.format {
            FormatParser::Markers(parser) => parser.is_in_answer(),
            FormatParser::Harmony(parser) => parser.is_in_answer(),
        };
        is_in_answer.then(|| self.parse_buffer(Progress::Finished))
    }

    fn parse_buffer(&mut self, progress: Progress) -> Vec<OutputEvent> {
        let mut events = match &mut self.format {
            FormatParser::Markers(parser) => parser.parse_buffer(progress),
            FormatParser::Harmony(parser) => parser.parse_buffer(progress),
        };
        self.validator.iter_mut().for_each(|validator| validator.filter_events(&mut events, true));
        events
    }
}
