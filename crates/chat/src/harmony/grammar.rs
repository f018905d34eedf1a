//! The grammar of a constrained reply. Unless its format is forced, it is free, except that the header of a constrained
//! function's call is followed by valid arguments.

use super::{
    ANSWER_HEADER, BODY_MARKER, CHANNEL_MARKER, COMMENTARY_HEADER, END_MARKER, FUNCTION_PREFIX, REASONING_HEADER,
    RECIPIENT_MARKER, ReplyStart, SEPARATOR,
};
use crate::constrained_syntax::get_function_name;
use crate::json_rules::JsonRules;
use crate::output_grammar::{
    MISSING_TOOL_MESSAGE, NAME_CHARACTER, add_json_arguments, add_response_schema, check_schema_sizes,
};
use crate::schema_limits::check_byte_count;
use crate::syntax::{quote_alternatives, quote_text, write_rules};
use crate::{ChatError, ChatInput};
use layerpool_grammar::{MAX_GRAMMAR_BYTES, append_continued_text};

/// The spellings of a content type, at the end of a header.
const CONTENT_TYPES: [&str; 5] = [" <|constrain|>json", "<|constrain|>json", " json", " code", ""];

/// `continued_text` is the start of the message in which the prompt ends.
pub fn build_grammar(input: &ChatInput, start: ReplyStart, continued_text: &str) -> Result<String, ChatError> {
    check_schema_sizes(input)?;
    let (mut rules, mut json) = (String::new(), JsonRules::new());
    write_rules(&[], &mut rules);
    write_call_rules(input, &mut rules, &mut json)?;
    let response_schema = add_response_schema(input, &mut json)?;
    let reply = match input.has_forced_format() {
        true => write_forced_reply(input, start, response_schema.as_deref(), &mut rules)?,
        false => write_free_reply(input, start, &mut rules),
    };
    let mut grammar = format!("start: {reply}\n{rules}{}", json.rules);
    check_byte_count(grammar.len(), MAX_GRAMMAR_BYTES)?;
    if start == ReplyStart::InCall || (start == ReplyStart::InAnswer && response_schema.is_some()) {
        append_continued_text(&mut grammar, continued_text);
    }
    Ok(grammar)
}

/// Defines `call`, which starts with the recipient, and `HEADER_END`. The recipient may precede or follow the channel.
fn write_call_rules(input: &ChatInput, rules: &mut String, json: &mut JsonRules) -> Result<(), ChatError> {
    let header_ends = quote_alternatives(CONTENT_TYPES.map(|content_type| [content_type, BODY_MARKER].concat()));
    let channels = quote_alternatives([COMMENTARY_HEADER, REASONING_HEADER]);
    *rules += &format!("HEADER_END: {header_ends}\nCHANNEL: {channels}\nCALL_HEADER_END: CHANNEL? HEADER_END\n");
    let (mut calls, mut recipients) = (Vec::new(), Vec::new());
    for function in input.list_masked_functions() {
        let name = get_function_name(function)?;
        recipients.push(quote_alternatives([name, &[FUNCTION_PREFIX, name].concat()]));
        let arguments = add_json_arguments(input, function, json)?;
        calls.push(format!("RECIPIENT{} CALL_HEADER_END WS? {arguments} WS?", calls.len()));
    }
    for (index, recipient) in recipients.iter().enumerate() {
        *rules += &format!("RECIPIENT{index}: {recipient}\n");
    }
    if !calls.is_empty() {
        *rules += &format!("call: {}\nRECIPIENT: {}\n", calls.join(" | "), recipients.join(" | "));
    }
    Ok(())
}

/// `before_name` is a reply up to the recipient of a message. Either a `call` follows it, or other text.
fn write_free_reply(input: &ChatInput, start: ReplyStart, rules: &mut String) -> String {
    let [separator, end_marker] = [SEPARATOR, END_MARKER].map(quote_text);
    let header_start = format!("({} /[a-z]*/)? {}", quote_text(CHANNEL_MARKER), quote_text(RECIPIENT_MARKER));
    let excluded_start = if input.restricts_function_names() { NAME_CHARACTER } else { "RECIPIENT /[ <]/" };
    *rules += &format!(
        "OTHER_TEXT: TEXT & ~({excluded_start} TEXT)\n\
         from_header[lazy]: (TEXT {separator})? {header_start}\n\
         from_body[lazy]: TEXT {separator} {header_start}\n\
         from_name[lazy]: (TEXT {separator} {header_start}) & OTHER_TEXT\n\
         before_name: {} | before_name from_name | before_name call {separator} from_header\n",
        if start.is_in_body() { "from_body" } else { "from_header" }
    );
    format!("TEXT | before_name OTHER_TEXT | before_name call ({end_marker} | {separator} TEXT)?")
}

/// Reasoning, commentary if there are tools, and then the JSON answer or one call.
fn write_forced_reply(
    input: &ChatInput,
    start: ReplyStart,
    response_schema: Option<&str>,
    rules: &mut String,
) -> Result<String, ChatError> {
    if let (ReplyStart::InAnswer, Some(json)) = (start, response_schema) {
        return Ok(json.to_owned());
    }
    // The lexer does not backtrack, so every header has the channel as a lexeme of its own.
    let channels =
        [(REASONING_HEADER, start != ReplyStart::HeaderAfterReasoning), (COMMENTARY_HEADER, !input.tools.is_empty())];
    let channels = Vec::from_iter(channels.into_iter().filter_map(|(header, is_allowed)| is_allowed.then_some(header)));
    let (channel, answer) = (quote_alternatives(&channels), quote_text(ANSWER_HEADER));
    let call = (!input.tools.is_empty()).then(|| format!("{channel}? {} call", quote_text(RECIPIENT_MARKER)));
    let endings =
        Vec::from_iter(response_schema.map(|json| format!("{answer} HEADER_END {json}")).into_iter().chain(call));
    if endings.is_empty() {
        return Err(ChatError::Schema(MISSING_TOOL_MESSAGE.to_owned()));
    }
    *rules += &format!("body[lazy]: TEXT {}\n", quote_text(SEPARATOR));
    let open_body = if start.is_in_body() { "body" } else { "" };
    let messages = (!channels.is_empty()).then(|| format!("({channel} {} body)*", quote_text(BODY_MARKER)));
    Ok(format!("{open_body} {} ({})", messages.unwrap_or_default(), endings.join(" | ")))
}
