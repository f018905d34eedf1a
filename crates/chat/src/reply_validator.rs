//! Checks a whole reply whose format is forced, since no mask enforces every keyword and every spelling of a number.

use super::ChatInput;
use super::ToolChoice;
use super::json_repair::{JsonRepairer, RepairMode};
use super::output_parser::OutputEvent;
use super::schema_validation::Validator;
use serde::de::IgnoredAny;

#[derive(Clone, Debug)]
pub struct ReplyValidator {
    /// As JSON text. `None` if the reply must be a call.
    response_schema: Option<String>,
    answer: String,
    repairer: JsonRepairer,
    /// Whether a part of the reply is in the prompt. Then only its strings are repaired, and nothing is checked.
    is_continuation: bool,
    /// Whether only indentation follows the answer's last line break.
    is_in_indentation: bool,
    /// Whether the reply has a call or an error, which the parser has checked.
    has_call: bool,
}

impl ReplyValidator {
    /// `None` if the reply is free. `continued_answer` is its part in the prompt.
    pub fn new(input: &ChatInput, continued_answer: &str) -> Option<Self> {
        let is_continuation = input.continues_final_message;
        let mut repairer =
            JsonRepairer::new(if is_continuation { RepairMode::Whitespace } else { RepairMode::WhitespaceAndZeros });
        repairer.push_text(continued_answer);
        let response = input.response_schema.as_ref().filter(|_| input.tool_choice == ToolChoice::Auto);
        let response_schema = response.map(|response| response.schema.to_string());
        input.has_forced_format().then(|| Self {
            response_schema,
            answer: String::new(),
            repairer,
            is_continuation,
            is_in_indentation: false,
            has_call: false,
        })
    }

    pub fn count_retained_bytes(&self) -> usize {
        self.response_schema.as_ref().map_or(0, String::len)
    }

    /// Records `events`, repairs the answer in them, and removes its line breaks.
    pub fn filter_events(&mut self, events: &mut Vec<OutputEvent>, is_final: bool) {
        for event in events.iter_mut() {
            match event {
                OutputEvent::Text(text) if self.response_schema.is_some() => {
                    *text = text.split_inclusive(|_| true).map(|character| self.filter_character(character)).collect();
                    self.answer += text;
                }
                OutputEvent::Text(_) | OutputEvent::Reasoning(_) => {}
                _ => self.has_call = true,
            }
        }
        let last_text = if is_final { self.repairer.finish_text() } else { "" };
        self.answer += last_text;
        events.push(OutputEvent::Text(last_text.to_owned()));
        events.retain(|event| !matches!(event, OutputEvent::Text(text) if text.is_empty()));
    }

    fn filter_character(&mut self, character: &str) -> String {
        self.is_in_indentation = (character == "\n" && !self.repairer.is_in_string() && !self.is_continuation)
            || self.is_in_indentation && matches!(character, " " | "\t");
        if self.is_in_indentation { String::new() } else { self.repairer.push_text(character) }
    }

    /// The error of a reply that the model has ended.
    pub fn find_error(&self) -> Option<OutputEvent> {
        let schema_text = match &self.response_schema {
            _ if self.has_call || self.is_continuation => return None,
            None => return Some(OutputEvent::InvalidCall("it is malformed".to_owned())),
            Some(text) => text,
        };
        if let Err(error) = serde_json::from_str::<IgnoredAny>(&self.answer) {
            return Some(OutputEvent::InvalidAnswer(format!("it is no JSON: {error}")));
        }
        Validator::is_certainly_invalid(&self.answer, &schema_text.parse().ok()?, schema_text.len(), false)
            .then(|| OutputEvent::InvalidAnswer("it does not match the response schema".to_owned()))
    }
}
