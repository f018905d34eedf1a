//! The grammar of a constrained reply: free reasoning, then an answer or tool calls that match their schemas.
//!
//! The rules for calls come from the request's syntax tree. This file adds the free text around them.

use super::constrained_syntax::build_constrained_syntax;
use super::marker_parser::ReasoningMode;
use super::schema_limits::{check_byte_count, find_oversized_part, write_enforced_schema};
use super::syntax::{quote_alternatives, quote_text, write_rules};
use super::tool_parser::CallSyntax;
use super::{ChatError, ChatInput, ToolChoice};
use layerpool_grammar::tool_format::{ToolFormat, UnmarkedCall};
use layerpool_grammar::{MAX_GRAMMAR_BYTES, MAX_SCHEMA_BYTES, THINK_END, THINK_START};

pub const MISSING_TOOL_MESSAGE: &str = "a tool call is required, and there is no tool";

/// Returns the grammar, and the syntax of its calls if there are tools.
pub fn build_grammar(
    input: &ChatInput,
    reasoning: ReasoningMode,
    format: &'static ToolFormat,
) -> Result<(String, Option<CallSyntax>), ChatError> {
    check_schema_sizes(input)?;
    let has_reasoning = !matches!(reasoning, ReasoningMode::Absent);
    let calls = (!input.tools.is_empty()).then(|| build_constrained_syntax(input, format, has_reasoning));
    let (syntax, body) = calls.transpose()?.unzip();
    let mut rules = "SPACE: /[ \\n]{1,2}/\n".to_owned();
    let expressions = write_rules(syntax.as_ref().map_or(&[], |syntax| &syntax.nodes), &mut rules);
    let body = body.map(|body| BlockBody {
        complete: &expressions[body.complete],
        abandoned: body.abandoned.map(|node| expressions[node].as_str()),
    });
    let mut builder = GrammarBuilder { input, format, reasoning, rules, rule_count: 0 };
    let answer = builder.add_answer(body.map(|body| body.complete))?;
    let answer = builder.add_rule("", &answer);
    let grammar = format!("start: {}\n", builder.add_reply(&answer, body)) + &builder.rules;
    check_byte_count(grammar.len(), MAX_GRAMMAR_BYTES)?;
    Ok((grammar, syntax))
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

/// `None` if there is no response schema, or if the reply must be a call.
pub fn write_response_schema(input: &ChatInput) -> Result<Option<String>, ChatError> {
    let response_schema = input.response_schema.as_ref().filter(|_| input.tool_choice == ToolChoice::Auto);
    response_schema.map(|response| write_enforced_schema(&response.schema, response.is_strict)).transpose()
}

/// Each method returns an expression for use in other rules.
struct GrammarBuilder<'a> {
    input: &'a ChatInput,
    format: &'static ToolFormat,
    reasoning: ReasoningMode,
    rules: String,
    rule_count: usize,
}

/// The expressions for the nodes of `CallNodes`.
#[derive(Clone, Copy)]
struct BlockBody<'a> {
    complete: &'a str,
    abandoned: Option<&'a str>,
}

impl GrammarBuilder<'_> {
    fn add_rule(&mut self, attributes: &str, expression: &str) -> String {
        self.rule_count += 1;
        self.rules += &format!("r{}{attributes}: {expression}\n", self.rule_count);
        format!("r{}", self.rule_count)
    }

    /// The reasoning, and then `answer`. `body` is `None` if there are no tools.
    fn add_reply(&mut self, answer: &str, body: Option<BlockBody>) -> String {
        let reasoning = self.reasoning;
        let mut add_reasoning = || match body {
            Some(body) => self.add_reasoning_with_calls(answer, body),
            None => format!("{} SPACE? {answer}", self.add_text_until(&quote_text(THINK_END), "TEXT")),
        };
        match reasoning {
            ReasoningMode::Absent => answer.to_owned(),
            ReasoningMode::Started | ReasoningMode::Continued => add_reasoning(),
            ReasoningMode::Optional => {
                let reply = add_reasoning();
                let start = self.add_rule("[lazy]", &format!("SPACE? {}", quote_text(THINK_START)));
                format!("{answer} | {start} ({reply})")
            }
        }
    }

    /// Any text that matches the terminal `filter`, up to and including the first match of the terminal `end`.
    fn add_text_until(&mut self, end: &str, filter: &str) -> String {
        self.add_rule("[lazy]", &format!("(TEXT {end}) & {filter}"))
    }

    /// Reasoning is free, except that a start marker and the head of a call are followed by the rest of a valid block.
    /// The output can end with such a block. Otherwise the block was a draft, and the reasoning continues.
    /// `THINK_END` within an unquoted string ends the draft and the reasoning.
    fn add_reasoning_with_calls(&mut self, answer: &str, body: BlockBody) -> String {
        let Self { input, format, .. } = *self;
        let BlockBody { complete: body, abandoned } = body;
        let markers = quote_alternatives(format.list_start_markers());
        let names = input.list_callable_functions().filter_map(|function| function["name"].as_str());
        self.rules += &format!("CALL_HEAD: {}\n", quote_alternatives(names.map(|name| format.build_call_head(name))));
        let list_start = quote_text(format.list_delimiters[0]);
        // Each rule that reasoning can follow, and the prefix that this reasoning cannot have.
        let mut predecessors = vec![(String::new(), None)];
        predecessors.extend(match format.list_delimiters[0] {
            "" => None,
            "\n" => Some(("reasoning_marker".to_owned(), Some(format!("({list_start} | CALL_HEAD)")))),
            _ => Some(("reasoning_marker".to_owned(), Some(list_start.clone()))),
        });
        predecessors.push((format!("reasoning_marker {list_start}"), Some("CALL_HEAD".to_owned())));
        if format.end_marker.is_some() {
            let next_block = format!(r"/\s*/ {markers}");
            predecessors
                .push((format!("reasoning_marker {body}"), (!input.allows_several_calls()).then_some(next_block)));
        }
        let (mut marker_paths, mut end_paths) = (Vec::new(), Vec::new());
        for (predecessor, excluded_prefix) in predecessors {
            let filter = excluded_prefix.map_or("TEXT".to_owned(), |prefix| format!("~({prefix} TEXT)"));
            marker_paths.push(format!("{predecessor} {}", self.add_text_until(&markers, &filter)));
            end_paths.push(format!("{predecessor} {}", self.add_text_until(&quote_text(THINK_END), &filter)));
        }
        end_paths.extend(abandoned.map(|draft| format!("reasoning_marker {draft}")));
        self.rules += &format!("reasoning_marker: {}\n", marker_paths.join(" | "));
        format!("({}) SPACE? {answer} | reasoning_marker {body} SPACE?", end_paths.join(" | "))
    }

    /// `body` is `None` if there are no tools.
    fn add_answer(&mut self, body: Option<&str>) -> Result<String, ChatError> {
        let Self { input, format, .. } = *self;
        let json = write_response_schema(input)?.map(|schema| self.add_rule("", &format!("%json {schema}")));
        let Some(body) = body else {
            return json.ok_or_else(|| ChatError::Schema(MISSING_TOOL_MESSAGE.to_owned()));
        };
        let block = if format.unmarked_call == UnmarkedCall::WholeAnswer {
            body.to_owned()
        } else {
            format!("{} {body}", quote_text(format.start_marker))
        };
        let repeats_blocks =
            input.allows_several_calls() && format.call_separator.is_none() && format.end_marker.is_some();
        let blocks = if repeats_blocks { format!("{block} (\"\\n\"? {block})*") } else { block };
        Ok(match json {
            Some(json) => format!("{json} | {blocks}"),
            None if input.tool_choice == ToolChoice::Auto => self.add_text_with_calls(body),
            None => blocks,
        })
    }

    /// Free text, in which whatever the parser takes for the start of a block is followed by valid calls.
    fn add_text_with_calls(&mut self, body: &str) -> String {
        let format = self.format;
        let call_start = format.call_delimiters[0];
        let exclusion = match format.unmarked_call {
            UnmarkedCall::WholeAnswer => r#" & ~(/\s*/ "{" TEXT)"#.to_owned(),
            UnmarkedCall::Anywhere => format!(" & ~(TEXT {} TEXT)", quote_text(call_start.trim_end_matches('='))),
            UnmarkedCall::Never => String::new(),
        };
        self.rules += &format!("ANSWER: TEXT{exclusion}\n");
        let head = self.add_rule("[lazy]", &format!("ANSWER {}", quote_alternatives(format.list_start_markers())));
        match format.end_marker {
            Some(_) => format!("({head} {body})* ANSWER"),
            None if format.unmarked_call == UnmarkedCall::WholeAnswer => format!("ANSWER | {head}? {body}"),
            None => format!("ANSWER | {head} {body}"),
        }
    }
}
