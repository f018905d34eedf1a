//! The grammar of a constrained reply: free reasoning, then an answer or one call that matches its schema.

use super::{
    ANSWER_HEADER, BODY_MARKER, COMMENTARY_HEADER, FUNCTION_PREFIX, REASONING_HEADER, RECIPIENT_MARKER, ReplyStart,
    SEPARATOR,
};
use crate::constrained_syntax::{get_function_name, write_arguments_schema};
use crate::output_grammar::{MISSING_TOOL_MESSAGE, check_schema_sizes, write_response_schema};
use crate::schema_limits::check_byte_count;
use crate::syntax::{quote_alternatives, quote_text, write_rules};
use crate::{ChatError, ChatInput, ToolChoice};
use layerpool_grammar::{MAX_GRAMMAR_BYTES, append_continued_text};

/// The spellings of a call's content type, at the end of its header.
const CONTENT_TYPES: [&str; 4] = [" <|constrain|>json", "<|constrain|>json", " json", ""];

/// `continued_text` is the start of the message in which the prompt ends.
pub fn build_grammar(input: &ChatInput, start: ReplyStart, continued_text: &str) -> Result<String, ChatError> {
    check_schema_sizes(input)?;
    let quote_header = |header: &str| quote_text(&[header, BODY_MARKER].concat());
    let (separator, response_schema) = (quote_text(SEPARATOR), write_response_schema(input)?);
    let mut rules = format!("body[lazy]: TEXT {separator}\nLAST_BODY: TEXT & ~(TEXT {separator} TEXT)\n");
    write_rules(&[], &mut rules);
    let mut endings = Vec::new();
    if input.tool_choice == ToolChoice::Auto {
        let answer = response_schema.as_ref().map_or("LAST_BODY".to_owned(), |schema| format!("%json {schema}"));
        rules += &format!("answer: {answer}\n");
        endings.push(match start {
            ReplyStart::InAnswer => "answer".to_owned(),
            _ => format!("{} answer", quote_header(ANSWER_HEADER)),
        });
    }
    if !input.tools.is_empty() {
        write_call_rules(input, &mut rules)?;
        // With a response schema, all text of the reply is that JSON.
        endings.extend(match (start, &response_schema) {
            (ReplyStart::InAnswer, Some(_)) => None,
            (ReplyStart::InAnswer, None) => Some("body call".to_owned()),
            (_, Some(_)) => Some("call".to_owned()),
            (_, None) => Some(format!("({} body)? call", quote_header(COMMENTARY_HEADER))),
        });
    }
    if endings.is_empty() {
        return Err(ChatError::Schema(MISSING_TOOL_MESSAGE.to_owned()));
    }
    let reasoning = match start {
        ReplyStart::FirstHeader => format!("({} body)*", quote_header(REASONING_HEADER)),
        ReplyStart::InReasoning => format!("body ({} body)*", quote_header(REASONING_HEADER)),
        ReplyStart::HeaderAfterReasoning | ReplyStart::InAnswer => String::new(),
    };
    let mut grammar = format!("start: {reasoning} ({})\n{rules}", endings.join(" | "));
    check_byte_count(grammar.len(), MAX_GRAMMAR_BYTES)?;
    if start == ReplyStart::InAnswer && response_schema.is_some() {
        append_continued_text(&mut grammar, continued_text);
    }
    Ok(grammar)
}

/// Defines `call`. The recipient may precede or follow the channel.
fn write_call_rules(input: &ChatInput, rules: &mut String) -> Result<(), ChatError> {
    let mut calls = Vec::new();
    for (index, function) in input.list_callable_functions().enumerate() {
        let recipient = [RECIPIENT_MARKER, FUNCTION_PREFIX, get_function_name(function)?].concat();
        let headers = [[COMMENTARY_HEADER, &recipient].concat(), [&recipient, COMMENTARY_HEADER].concat()];
        calls.push(format!("{} HEADER_END arguments{index}", quote_alternatives(headers)));
        let schema = write_arguments_schema(&function["parameters"], function["strict"] == true)?;
        *rules += &format!("arguments{index}: %json {schema}\n");
    }
    let header_ends = quote_alternatives(CONTENT_TYPES.map(|content_type| [content_type, BODY_MARKER].concat()));
    *rules += &format!("call: {}\nHEADER_END: {header_ends}\n", calls.join(" | "));
    Ok(())
}
