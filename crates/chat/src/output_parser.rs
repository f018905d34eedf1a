//! Splits streamed output into text, reasoning and tool calls. The result does not depend on how the output is divided
//! into pushes.

use super::harmony::HarmonyParser;
use super::marker_parser::MarkerParser;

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
pub enum OutputParser {
    Markers(Box<MarkerParser>),
    Harmony(HarmonyParser),
}

impl OutputParser {
    /// The size of the tools' syntax and of what is kept of a continued message.
    pub fn count_retained_bytes(&self) -> usize {
        match self {
            Self::Markers(parser) => parser.count_retained_bytes(),
            Self::Harmony(parser) => parser.count_retained_bytes(),
        }
    }

    pub fn is_reasoning(&self) -> bool {
        match self {
            Self::Markers(parser) => parser.is_reasoning(),
            Self::Harmony(parser) => parser.is_reasoning(),
        }
    }

    pub fn push_text(&mut self, text: &str) -> Vec<OutputEvent> {
        match self {
            Self::Markers(parser) => parser.push_text(text),
            Self::Harmony(parser) => parser.push_text(text),
        }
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
        let is_in_answer = match self {
            Self::Markers(parser) => parser.is_in_answer(),
            Self::Harmony(parser) => parser.is_in_answer(),
        };
        is_in_answer.then(|| self.finish_output())
    }

    fn parse_buffer(&mut self, progress: Progress) -> Vec<OutputEvent> {
        match self {
            Self::Markers(parser) => parser.parse_buffer(progress),
            Self::Harmony(parser) => parser.parse_buffer(progress),
        }
    }
}
