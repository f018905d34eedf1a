//! The grammar of a constrained reply. Reasoning is free. So is the answer, unless its format is forced, except that the
//! head of a constrained function's call is followed by valid arguments.

use super::constrained_syntax::{TaggedCalls, build_arguments_schema, build_tagged_calls, get_function_name};
use super::json_rules::{JsonRules, JsonStyle};
use super::marker_parser::ReasoningMode;
use super::schema_limits::{check_byte_count, find_oversized_part};
use super::syntax::{quote_alternatives, quote_text, write_rules};
use super::tagged_arguments::ArgumentTags;
use super::{ChatError, ChatInput, ToolChoice};
use layerpool_grammar::tool_format::{ToolFormat, UnmarkedCall};
use layerpool_grammar::{MAX_GRAMMAR_BYTES, MAX_SCHEMA_BYTES, THINK_END, THINK_START, guard_reasoning};
use serde_json::Value;

pub const MISSING_TOOL_MESSAGE: &str = "a tool call is required, and there is no tool";
/// `is_name_character` in Lark.
pub const NAME_CHARACTER: &str = r#"/[^\s\x00-\x1F\x7F<>\["\\`]/"#;
const MAX_CALL_INDEX_DIGITS: usize = 5;
/// `PROSE` is a text that does not end within Markdown code, where a call may be an example. It approximates
/// `CodeTracker`, whose calls are validated in any case.
const TERMINALS: &str = r#"SPACE: /[ \n]{1,2}/
BLANKS: /[ \t\r\n]*/
LINE: /[^\n]*\n/
FENCE_LINE: /[^\n]*(```|~~~)[^\n]*\n/
CLOSING_LINE: /[^\n]*(```|~~~)[ \t]*\n/
PROSE: (LINE & ~FENCE_LINE | FENCE_LINE (LINE & ~CLOSING_LINE)* CLOSING_LINE)* /[^`\n]*(`[^`\n]*`[^`\n]*)*/
"#;

/// Returns the grammar, and the syntax of its calls if they have tagged arguments.
pub fn build_grammar(
    input: &ChatInput,
    reasoning: ReasoningMode,
    format: &'static ToolFormat,
) -> Result<(String, Option<TaggedCalls>), ChatError> {
    check_schema_sizes(input)?;
    let mut builder = GrammarBuilder { input, format, rules: TERMINALS.to_owned(), json: JsonRules::new() };
    let tagged_calls = builder.add_calls()?;
    let answer = builder.write_answer()?;
    let reply = builder.write_reply(reasoning);
    let mut grammar = format!("start: {reply}\nanswer: {answer}\n{}{}", builder.rules, builder.json.rules);
    if !input.tools.is_empty() && !matches!(reasoning, ReasoningMode::Absent) {
        guard_reasoning(&mut grammar, format, !matches!(reasoning, ReasoningMode::Optional));
    }
    check_byte_count(grammar.len(), MAX_GRAMMAR_BYTES)?;
    Ok((grammar, tagged_calls))
}

pub fn check_schema_sizes(input: &ChatInput) -> Result<(), ChatError> {
    let tool_schemas = input.tools.iter().map(|tool| &tool["function"]["parameters"]);
    let mut schemas = tool_schemas.chain(input.response_schema.iter().map(|response| &response.schema));
    check_byte_count(schemas.clone().map(|schema| schema.to_string().len()).sum(), MAX_SCHEMA_BYTES)?;
    if let Some(reason) = schemas.find_map(find_oversized_part) {
        return Err(ChatError::Schema(reason));
    }
    Ok(())
}

/// The expression for the answer. `None` if there is no response schema, or if the reply must be a call.
pub fn add_response_schema(input: &ChatInput, json: &mut JsonRules) -> Result<Option<String>, ChatError> {
    let response_schema = input.response_schema.as_ref().filter(|_| input.tool_choice == ToolChoice::Auto);
    response_schema
        .map(|response| json.add_schema(&response.schema, response.is_strict, JsonStyle::Response))
        .transpose()
}

/// The expression for all arguments of `function` as one JSON object.
pub fn add_json_arguments(input: &ChatInput, function: &Value, json: &mut JsonRules) -> Result<String, ChatError> {
    json.add_schema(&build_arguments_schema(input, function), function["strict"] == true, JsonStyle::Arguments)
}

/// `delimiter`, with the expression `space` in place of the whitespace at its ends.
fn write_delimiter(delimiter: &str, space: &str) -> String {
    let has_spaces =
        [delimiter.starts_with(char::is_whitespace), delimiter.trim_start().ends_with(char::is_whitespace)];
    let [start, end] = has_spaces.map(|has_space| if has_space { space } else { "" });
    format!("{start} {} {end}", quote_text(delimiter.trim()))
}

struct GrammarBuilder<'a> {
    input: &'a ChatInput,
    format: &'static ToolFormat,
    rules: String,
    json: JsonRules,
}

impl GrammarBuilder<'_> {
    /// Whether a call is one JSON object, with its name.
    fn has_json_envelope(&self) -> bool {
        self.format.call_delimiters[0].starts_with('{')
    }

    /// What precedes a function's name, with the expression `space` for optional whitespace.
    fn write_call_start(&self, space: &str) -> String {
        match self.has_json_envelope() {
            true => format!(r#""{{" {space} "\"name\"" {}"#, if space == "WS?" { "COLON" } else { "\":\"" }),
            false => quote_text(self.format.call_delimiters[0]),
        }
    }

    /// What precedes a call, or follows one. A JSON array can have whitespace within its brackets.
    fn write_list_delimiter(&self, index: usize, space: &str) -> String {
        let text = ["[", "]"][index];
        let delimiter = self.format.list_delimiters[index];
        write_delimiter(if delimiter == text { ["[ ", " ]"][index] } else { delimiter }, space)
    }

    /// What follows the last `call` of a block, and its end marker.
    fn write_block_end(&self) -> [String; 2] {
        let format = self.format;
        match format.argument_delimiters.is_some() && format.call_separator.is_none() {
            true => Default::default(),
            false => [self.write_list_delimiter(1, "WS?"), quote_text(format.end_marker.unwrap_or_default())],
        }
    }

    /// What follows a `call` up to the next name in its block. `None` if the block has only one call.
    fn write_call_separator(&self) -> Option<String> {
        let separator = self.format.call_separator.filter(|_| self.input.allows_several_calls())?;
        Some(format!("{} {}", write_delimiter(separator, "WS?"), self.write_call_start("WS?")))
    }

    /// Defines `call`, which starts with a function's name, and the terminal `CALL_HEAD`, after which only a `call` can
    /// continue. It also defines `TEXT`.
    fn add_calls(&mut self) -> Result<Option<TaggedCalls>, ChatError> {
        let Self { input, format, .. } = *self;
        let tags = ArgumentTags::from_format(format).filter(|_| !input.tools.is_empty());
        let tagged_calls = tags.map(|tags| build_tagged_calls(input, format, tags, &mut self.json)).transpose()?;
        let expressions = write_rules(tagged_calls.as_ref().map_or(&[], |calls| &calls.nodes), &mut self.rules);
        let mut calls = Vec::from_iter(tagged_calls.as_ref().map(|calls| expressions[calls.call].clone()));
        let ([_, middle, end], mut heads) = (format.call_delimiters, Vec::new());
        for (index, function) in input.list_masked_functions().enumerate() {
            let name = get_function_name(function)?;
            if tags.is_some() {
                // A tag ends a name that no delimiter follows.
                heads.push(quote_text(&[name, if middle.is_empty() { "<" } else { middle }].concat()));
                continue;
            }
            let (head, end) = match self.has_json_envelope() {
                true => (format!("WS? {} WS? COMMA WS? ARGUMENTS_KEY COLON", quote_text(&format!("\"{name}\""))), " }"),
                false if format.has_call_index => (quote_text(&format!("{name}:")), end),
                false => (quote_text(&[name, middle.trim_end()].concat()), end),
            };
            // Beside free text, the head is one lexeme. Beside a JSON answer, it has the lexemes of that JSON.
            let head_name = format!("{}{index}", if input.has_forced_format() { "head" } else { "HEAD" });
            let call_index =
                format.has_call_index.then(|| format!("/[0-9]{{1,{MAX_CALL_INDEX_DIGITS}}}/ {}", quote_text(middle)));
            let (arguments, end) = (add_json_arguments(input, function, &mut self.json)?, write_delimiter(end, "WS?"));
            self.rules += &format!("{head_name}: {head}\n");
            calls.push(format!("{head_name} {} WS? {arguments} {end}", call_index.unwrap_or_default()));
            heads.push(head_name);
        }
        if !calls.is_empty() {
            self.rules += &format!("call: {}\nARGUMENTS_KEY: /\"(arguments|parameters)\"/\n", calls.join(" | "));
        }
        if !input.has_forced_format() {
            self.rules += &format!("CALL_HEAD: {}\n", heads.join(" | "));
        }
        Ok(tagged_calls)
    }

    /// The reasoning, and then `answer`.
    fn write_reply(&mut self, reasoning: ReasoningMode) -> String {
        let Self { input, format, .. } = *self;
        self.rules += &format!("reasoning[lazy]: TEXT {}\n", quote_text(THINK_END));
        let reply = if !input.has_forced_format() {
            "reasoning answer | TEXT"
        } else if input.tools.is_empty() {
            "reasoning SPACE? answer"
        } else {
            // A model may end its output with a call, without closing its reasoning. `guard_reasoning` checks that call.
            let names =
                quote_alternatives(input.list_callable_functions().filter_map(|function| function["name"].as_str()));
            let (start, end) = (self.write_block_start(), quote_alternatives(format.list_block_ends()));
            self.rules += &format!("OPEN_REASONING: TEXT {start} BLANKS \"\\\"\"? {names} TEXT {end} BLANKS\n");
            "reasoning SPACE? answer | OPEN_REASONING"
        };
        match reasoning {
            ReasoningMode::Absent => "answer".to_owned(),
            ReasoningMode::Started | ReasoningMode::Continued => reply.to_owned(),
            ReasoningMode::Optional => {
                self.rules += &format!("reasoning_start[lazy]: SPACE? {}\n", quote_text(THINK_START));
                format!("answer | reasoning_start ({reply})")
            }
        }
    }

    /// The terminal expression for a block up to its first name, with any whitespace.
    fn write_block_start(&self) -> String {
        let (format, call_start) = (self.format, self.write_call_start("BLANKS"));
        let markers = quote_alternatives(format.list_start_markers());
        match format.unmarked_call {
            UnmarkedCall::Anywhere => call_start,
            _ if call_start.is_empty() => markers,
            _ => format!("{markers} BLANKS {} {call_start}", self.write_list_delimiter(0, "BLANKS")),
        }
    }

    fn write_answer(&mut self) -> Result<String, ChatError> {
        let json = add_response_schema(self.input, &mut self.json)?;
        if self.input.tools.is_empty() {
            return json.ok_or_else(|| ChatError::Schema(MISSING_TOOL_MESSAGE.to_owned()));
        }
        Ok(match json {
            Some(json) => format!("{json} | {}", self.write_blocks()),
            None if self.input.has_forced_format() => self.write_blocks(),
            None => self.write_text_with_calls(),
        })
    }

    fn write_blocks(&mut self) -> String {
        let format = self.format;
        let markers = quote_alternatives(format.list_start_markers());
        let markers = if format.unmarked_call == UnmarkedCall::WholeAnswer { markers + "?" } else { markers };
        let later_calls =
            self.write_call_separator().map(|separator| format!("({separator} call)*")).unwrap_or_default();
        let (list_start, call_start) = (self.write_list_delimiter(0, "WS?"), self.write_call_start("WS?"));
        self.rules += &format!(
            "block: {markers} {list_start} {call_start} call {later_calls} {}\n",
            self.write_block_end().join(" ")
        );
        let repeats_blocks = self.input.allows_several_calls() && format.end_marker.is_some();
        format!("block {} SPACE?", if repeats_blocks { "(SPACE? block)*" } else { "" })
    }

    /// `before_name` is an answer up to the name in a call. Either a `call` follows it, or other text.
    fn write_text_with_calls(&mut self) -> String {
        let Self { input, format, .. } = *self;
        let (block_start, call_start) = (self.write_block_start(), self.write_call_start("BLANKS"));
        let excluded_start = match (input.restricts_function_names(), self.has_json_envelope()) {
            (false, _) => "CALL_HEAD",
            (true, false) => NAME_CHARACTER,
            (true, true) => r#"WS? "\"""#,
        };
        let unmarked_start =
            (format.unmarked_call == UnmarkedCall::WholeAnswer).then(|| format!("| BLANKS {call_start}"));
        // The next call of a block whose earlier call is not constrained.
        let next_call_start = format.call_separator.filter(|_| !call_start.is_empty()).map(|separator| {
            let [end, separator] = [format.call_delimiters[2], separator].map(|text| quote_text(text.trim()));
            format!("| TEXT {end} BLANKS {separator} BLANKS {call_start}")
        });
        let [list_end, end_marker] = self.write_block_end();
        let (next_block, end) = match format.end_marker {
            Some(_) => (format!("{end_marker} block_start"), format!("({end_marker} TEXT)?")),
            None => {
                let (markers, list_start) =
                    (quote_alternatives(format.list_start_markers()), self.write_list_delimiter(0, "WS?"));
                (format!("SPACE? {markers} {list_start} {}", self.write_call_start("WS?")), "SPACE?".to_owned())
            }
        };
        let next_call = self.write_call_separator().map(|separator| format!("| {separator}"));
        let [unmarked_start, next_call_start, next_call] =
            [unmarked_start, next_call_start, next_call].map(Option::unwrap_or_default);
        self.rules += &format!(
            "OTHER_TEXT: TEXT & ~({excluded_start} TEXT)\n\
             initial_start[lazy]: PROSE {block_start} {unmarked_start}\n\
             block_start[lazy]: PROSE {block_start}\n\
             other_start[lazy]: (PROSE {block_start} {next_call_start}) & OTHER_TEXT\n\
             before_name: initial_start | before_name other_start | before_name call ({list_end} {next_block} {next_call})\n"
        );
        format!("TEXT | before_name OTHER_TEXT | before_name call {list_end} {end}")
    }
}
