//! The grammar of a constrained reply: free reasoning, then an answer or tool calls that match their schemas.
//!
//! It accepts only text that `OutputParser` divides in the same way.

use super::argument_type::list_unquoted_constants;
use super::output_parser::ReasoningMode;
use super::tagged_arguments::{ArgumentTags, BLANK_CHARACTERS};
use super::tool_parser::is_name_character;
use super::{ChatError, ChatInput, ToolChoice, output_parser, schema};
use layerpool_grammar::tool_format::{KIMI, LLAMA, QWEN_CODER, ToolFormat};
use layerpool_grammar::{MAX_GRAMMAR_BYTES, MAX_SCHEMA_BYTES};
use layerpool_grammar::{THINK_END, THINK_START};
use serde_json::{Map, Value, json};
use std::collections::HashMap;

const COMMON_TERMINALS: &str = "TEXT: /(?s:.*)/\nSPACE: /[ \\n]{1,2}/\n";
/// The rule for an unquoted string, which `define_tagged_text` defines.
const TEXT_RULE: &str = "tagged_text";

/// `None` if `input` leaves the output free.
pub fn build_grammar(
    input: &ChatInput,
    reasoning: ReasoningMode,
    format: &'static ToolFormat,
) -> Result<Option<String>, ChatError> {
    if !input.is_constrained() {
        return Ok(None);
    }
    let tool_schemas = input.tools.iter().map(|tool| &tool["function"]["parameters"]);
    let schemas = tool_schemas.chain(input.response_schema.iter().map(|response| &response.schema));
    check_byte_count(schemas.clone().map(|schema| schema.to_string().len()).sum(), MAX_SCHEMA_BYTES)?;
    if let Some(reason) = schemas.into_iter().find_map(schema::find_oversized_part) {
        return Err(ChatError::Schema(reason));
    }
    let rules = COMMON_TERMINALS.to_owned();
    let mut builder = GrammarBuilder { input, format, reasoning, rules, rule_names: HashMap::new() };
    builder.rules.extend(ArgumentTags::from_format(format).map(define_tagged_text));
    let body = (!input.tools.is_empty()).then(|| builder.add_block_body()).transpose()?;
    let answer = builder.add_answer(body.as_ref().map(|body| body.complete.as_str()))?;
    let answer = builder.add_rule("", &answer)?;
    let reply = builder.add_reply(&answer, body.as_ref())?;
    Ok(Some(format!("start: {reply}\n{}", builder.rules)))
}

/// Each method returns an expression for use in other rules.
struct GrammarBuilder<'a> {
    input: &'a ChatInput,
    format: &'static ToolFormat,
    reasoning: ReasoningMode,
    rules: String,
    /// By definition, so that tools share equal rules.
    rule_names: HashMap<String, String>,
}

/// The expressions for a block, a call or its arguments.
struct CallExpressions {
    complete: String,
    /// The prefixes that an unquoted string follows, where a draft can be abandoned. `None` if there are none, or if the
    /// output has no reasoning.
    string_prefix: Option<String>,
}

impl GrammarBuilder<'_> {
    fn add_rule(&mut self, attributes: &str, expression: &str) -> Result<String, ChatError> {
        let new_name = format!("r{}", self.rule_names.len());
        let name = self.rule_names.entry(format!("{attributes}: {expression}\n")).or_insert_with_key(|definition| {
            self.rules += &format!("{new_name}{definition}");
            new_name
        });
        check_byte_count(self.rules.len(), MAX_GRAMMAR_BYTES)?;
        Ok(name.clone())
    }

    /// The JSON is on one line: free whitespace costs tokens, and lets a model loop.
    fn add_json(&mut self, schema: &Value, is_strict: bool) -> Result<String, ChatError> {
        if schema::is_infinite(schema) {
            return Err(ChatError::Schema(
                "no finite value matches it, since a required part refers to itself".to_owned(),
            ));
        }
        let mut schema = if schema.is_object() { schema.clone() } else { json!({"allOf": [schema]}) };
        super::schema_limits::adapt_keywords(&mut schema, is_strict).map_err(ChatError::Schema)?;
        schema["x-guidance"] = json!({
            "item_separator": ", ?",
            "key_separator": ": ?",
            "whitespace_flexible": false,
            "lenient": !is_strict,
        });
        self.add_rule("", &format!("%json {schema}"))
    }

    /// The reasoning, and then `answer`. `body` is `None` if there are no tools.
    fn add_reply(&mut self, answer: &str, body: Option<&CallExpressions>) -> Result<String, ChatError> {
        let reasoning = self.reasoning;
        let mut add_reasoning = || match body {
            Some(body) => self.add_reasoning_with_calls(answer, body),
            None => Ok(format!("{} SPACE? {answer}", self.add_text_until(&[THINK_END], "TEXT")?)),
        };
        Ok(match reasoning {
            ReasoningMode::Absent => answer.to_owned(),
            ReasoningMode::Started | ReasoningMode::Continued => add_reasoning()?,
            ReasoningMode::Optional => {
                let reply = add_reasoning()?;
                let start = self.add_rule("[lazy]", &format!("SPACE? {}", quote_text(THINK_START)))?;
                format!("{answer} | {start} ({reply})")
            }
        })
    }

    /// Any text that matches the terminal `filter`, up to and including the first of `markers`.
    fn add_text_until(&mut self, markers: &[&str], filter: &str) -> Result<String, ChatError> {
        self.add_rule("[lazy]", &format!("(TEXT {}) & {filter}", quote_alternatives(markers)))
    }

    /// Reasoning is free, except that a start marker and the head of a call are followed by the rest of a valid block.
    /// The output can end with such a block. Otherwise the block was a draft, and the reasoning continues.
    /// `THINK_END` within an unquoted string ends the draft and the reasoning.
    fn add_reasoning_with_calls(&mut self, answer: &str, body: &CallExpressions) -> Result<String, ChatError> {
        let Self { input, format, .. } = *self;
        let CallExpressions { complete: body, string_prefix } = body;
        let markers = output_parser::list_start_markers(format);
        self.rules += &format!("CALL_HEAD: {}\n", quote_alternatives(&list_call_heads(input, format)));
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
            let next_block = format!(r"/\s*/ {}", quote_alternatives(&markers));
            predecessors
                .push((format!("reasoning_marker {body}"), (!input.allows_several_calls()).then_some(next_block)));
        }
        let (mut marker_paths, mut end_paths) = (Vec::new(), Vec::new());
        for (predecessor, excluded_prefix) in predecessors {
            let filter = excluded_prefix.map_or("TEXT".to_owned(), |prefix| format!("~({prefix} TEXT)"));
            marker_paths.push(format!("{predecessor} {}", self.add_text_until(&markers, &filter)?));
            end_paths.push(format!("{predecessor} {}", self.add_text_until(&[THINK_END], &filter)?));
        }
        end_paths.extend(string_prefix.iter().map(|prefix| format!("reasoning_marker {prefix} abandoned_text")));
        self.rules += &format!("reasoning_marker: {}\n", marker_paths.join(" | "));
        Ok(format!("({}) SPACE? {answer} | reasoning_marker {body} SPACE?", end_paths.join(" | ")))
    }

    /// `body` is `None` if there are no tools.
    fn add_answer(&mut self, body: Option<&str>) -> Result<String, ChatError> {
        let Self { input, format, .. } = *self;
        let response_schema = input.response_schema.as_ref().filter(|_| input.tool_choice == ToolChoice::Auto);
        let json = response_schema.map(|response| self.add_json(&response.schema, response.is_strict)).transpose()?;
        let Some(body) = body else {
            return json.ok_or_else(|| ChatError::Schema("a tool call is required, and there is no tool".to_owned()));
        };
        let block =
            if *format == LLAMA { body.to_owned() } else { format!("{} {body}", quote_text(format.start_marker)) };
        let repeats_blocks =
            input.allows_several_calls() && format.call_separator.is_none() && format.end_marker.is_some();
        let blocks = if repeats_blocks { format!("{block} (\"\\n\"? {block})*") } else { block };
        Ok(match json {
            Some(json) => format!("{json} | {blocks}"),
            None if input.tool_choice == ToolChoice::Auto => self.add_text_with_calls(body)?,
            None => blocks,
        })
    }

    /// Free text, in which whatever the parser takes for the start of a block is followed by valid calls.
    fn add_text_with_calls(&mut self, body: &str) -> Result<String, ChatError> {
        let format = self.format;
        let exclusion = match format {
            _ if *format == LLAMA => r#" & ~(/\s*/ "{" TEXT)"#.to_owned(),
            _ if *format == QWEN_CODER => {
                format!(" & ~(TEXT {} TEXT)", quote_text(format.call_delimiters[0].trim_end_matches('=')))
            }
            _ => String::new(),
        };
        self.rules += &format!("ANSWER: TEXT{exclusion}\n");
        let markers: Vec<String> = output_parser::list_start_markers(format).into_iter().map(quote_text).collect();
        let head = self.add_rule("[lazy]", &format!("ANSWER ({})", markers.join(" | ")))?;
        Ok(match format.end_marker {
            Some(_) => format!("({head} {body})* ANSWER"),
            None if *format == LLAMA => format!("ANSWER | {head}? {body}"),
            None => format!("ANSWER | {head} {body}"),
        })
    }

    /// All of a block but its start marker.
    fn add_block_body(&mut self) -> Result<CallExpressions, ChatError> {
        let Self { input, format, .. } = *self;
        let functions = input.list_callable_functions();
        let calls = functions.map(|function| self.add_call(function)).collect::<Result<Vec<_>, _>>()?;
        let (calls, prefixes): (Vec<_>, Vec<_>) =
            calls.into_iter().map(|call| (call.complete, call.string_prefix)).unzip();
        let call = self.add_rule("", &calls.join(" | "))?;
        let [earlier_calls, further_calls] = match format.call_separator.map(quote_text) {
            Some(separator) if input.allows_several_calls() => {
                [format!("({call} {separator})*"), format!("({separator} {call})*")]
            }
            _ => Default::default(),
        };
        // Some templates of a family omit the line feeds inside the markers.
        let [list_start, list_end] =
            format.list_delimiters.map(|text| quote_text(text) + if text == "\n" { "?" } else { "" });
        let end_marker = quote_text(format.end_marker.unwrap_or_default());
        let prefixes = prefixes.into_iter().flatten().collect::<Vec<_>>().join(" | ");
        Ok(CallExpressions {
            complete: self.add_rule("", &format!("{list_start} {call} {further_calls} {list_end} {end_marker}"))?,
            string_prefix: (!prefixes.is_empty()).then(|| format!("{list_start} {earlier_calls} ({prefixes})")),
        })
    }

    fn add_call(&mut self, function: &Value) -> Result<CallExpressions, ChatError> {
        let name = function["name"].as_str().unwrap_or_default();
        if name.is_empty() || !name.chars().all(is_name_character) {
            return Err(ChatError::Schema(format!(
                "the function name {name:?} is empty or has whitespace, brackets or quotes"
            )));
        }
        let mut parameters = match &function["parameters"] {
            Value::Object(parameters) if !parameters.is_empty() => Value::Object(parameters.clone()),
            _ => json!({"properties": {}}),
        };
        parameters["type"] = "object".into();
        // Functions take no arguments besides those that they declare, unless they say so.
        if parameters["properties"].is_object()
            && schema::find_other_keyword(&parameters, &["type", "properties", "required"]).is_none()
        {
            parameters["additionalProperties"] = false.into();
        }
        let is_strict = function["strict"] == true;
        let arguments = match ArgumentTags::from_format(self.format) {
            Some(tags) => self.add_tagged_arguments(&function["parameters"], tags, is_strict)?,
            None => CallExpressions { complete: self.add_json(&parameters, is_strict)?, string_prefix: None },
        };
        let [_, middle, end] = self.format.call_delimiters.map(quote_text);
        let index = if *self.format == KIMI { format!("/[0-9]{{1,5}}/ {middle}") } else { String::new() };
        let head = self.add_rule("", &quote_text(&self.format.build_call_head(name)))?;
        Ok(CallExpressions {
            complete: format!("{head} {index} {} {end}", arguments.complete),
            string_prefix: arguments.string_prefix.map(|prefix| format!("{head} {prefix}")),
        })
    }

    /// The declared arguments, in the order of the schema.
    fn add_tagged_arguments(
        &mut self,
        parameters: &Value,
        tags: ArgumentTags,
        is_strict: bool,
    ) -> Result<CallExpressions, ChatError> {
        let object = schema::resolve_reference(parameters, parameters);
        if is_strict
            && let Some(keyword) =
                schema::find_other_keyword(object, &["type", "properties", "required", "additionalProperties"])
        {
            return Err(ChatError::Schema(format!(
                "this model's call format does not support {keyword:?} at the top of a schema"
            )));
        }
        let required_names: Vec<&str> =
            object["required"].as_array().into_iter().flatten().filter_map(Value::as_str).collect();
        if let Some(name) = required_names.iter().find(|&&name| object["properties"].get(name).is_none()) {
            return Err(ChatError::Schema(format!("the required property {name:?} is not in properties")));
        }
        let bounded_strings = schema::find_bounded_strings(parameters);
        let (mut complete, mut string_prefix) = (String::new(), None);
        for (name, property) in object["properties"].as_object().unwrap_or(&Map::new()).iter().rev() {
            let value = match bounded_strings.get(name) {
                Some(string) => self.add_bounded_string(string, tags)?,
                None => self.add_tagged_value(property, parameters, tags, is_strict)?,
            };
            let repetition = if required_names.contains(&name.as_str()) { "" } else { "?" };
            // A lazy lexeme takes precedence over the continuation of the previous value.
            let head = self.add_rule("[lazy]", &quote_text(&tags.build_argument_head(name)))?;
            let argument = self.add_rule("", &format!("({head} {value}){repetition}"))?;
            complete.insert_str(0, &format!("{argument} "));
            let is_unquoted = value == TEXT_RULE || bounded_strings.contains_key(name);
            let own_prefix = (is_unquoted && !matches!(self.reasoning, ReasoningMode::Absent)).then_some(head);
            let later_prefix = string_prefix.map(|prefix| format!("{argument} {prefix}"));
            let prefixes = own_prefix.into_iter().chain(later_prefix).collect::<Vec<_>>().join(" | ");
            string_prefix = (!prefixes.is_empty()).then(|| self.add_rule("", &prefixes)).transpose()?;
        }
        Ok(CallExpressions { complete, string_prefix })
    }

    /// An unquoted value with its padding and closing tag. A length cannot span lexemes, so the first closing tag ends it.
    /// The repetition is in no intersection after its first bytes, since that would exceed the worker's memory limit.
    fn add_bounded_string(&mut self, string: &schema::BoundedString, tags: ArgumentTags) -> Result<String, ChatError> {
        let [start_padding, end_padding] = tags.value_padding.map(quote_text);
        let end_padding = if end_padding.is_empty() { end_padding } else { end_padding + "?" };
        let max_length = string.max_length.map(|length| length.to_string()).unwrap_or_default();
        let null = if string.is_nullable { r#" | "null""# } else { "" };
        let mut lexeme = format!("((/(?s:.{{0,{max_length}}})/{null}) {end_padding} {})", quote_text(tags.closing_tag));
        if string.min_length > 0 {
            lexeme += &format!(" & ~({end_padding} {} TEXT)", quote_text(tags.closing_tag));
        }
        let value = self.add_rule("[lazy]", &lexeme)?;
        let separator = quote_text(&tags.value_end.trim_start()[tags.closing_tag.len()..]);
        self.add_rule("", &format!("{start_padding} {value} {separator}"))
    }

    /// A value with its padding and closing tag. llguidance applies patterns and lengths to JSON strings only, so a string
    /// that has them and is no `BoundedString` is written with quotes.
    fn add_tagged_value(
        &mut self,
        property: &Value,
        parameters: &Value,
        tags: ArgumentTags,
        is_strict: bool,
    ) -> Result<String, ChatError> {
        let alternatives = schema::list_alternatives(property, parameters);
        if alternatives.iter().copied().any(schema::accepts_any_string) {
            return Ok(TEXT_RULE.to_owned());
        }
        let (padding, end) = (quote_text(tags.value_padding[0]), tags.value_end);
        let json = match property.to_string().contains("\"$ref\"") {
            true => {
                // References are relative to `parameters`, which is no longer the root.
                let text = json!({"allOf": [property], "$defs": {"root": parameters}}).to_string();
                let schema = text.replace(r##""$ref":"#"##, r##""$ref":"#/$defs/root"##).parse();
                self.add_json(&schema.expect("only the content of strings has changed"), is_strict)?
            }
            false => self.add_json(property, is_strict)?,
        };
        let constants = alternatives.into_iter().flat_map(list_unquoted_constants);
        let choices: String =
            constants.map(|constant| format!("{} | ", quote_text(&format!("{constant}{end}")))).collect();
        self.add_rule("", &format!("{padding} ({choices}{json} {})", quote_text(end)))
    }
}

/// The texts with which the calls that `input` allows can start.
pub fn list_call_heads(input: &ChatInput, format: &ToolFormat) -> Vec<String> {
    let names = input.list_callable_functions().filter_map(|function| function["name"].as_str());
    names.map(|name| format.build_call_head(name)).collect()
}

/// A string value, as segments that each end with a closing tag. The value ends there if one of
/// `list_value_successors` or an argument that the schema allows next follows. A final segment ends with the whole
/// delimiter and closes no XML element. Blanks may precede its successor, and a `<` directly after it always starts
/// one, which steers a model that omits a required argument or adds an undeclared one. `abandoned_text` is such a value
/// up to `THINK_END`, whose lazy lexeme takes precedence over the segment that would contain it.
fn define_tagged_text(tags: ArgumentTags) -> String {
    let [start_padding, end_padding] = tags.value_padding.map(quote_text);
    let [closing_tag, end] = [tags.closing_tag, tags.value_end.trim_start()].map(quote_text);
    let successors = quote_alternatives(&tags.list_value_successors());
    let blank = quote_alternatives(&BLANK_CHARACTERS.map(String::from));
    let open_element = format!("/{}/ (TEXT & ~(TEXT {closing_tag} TEXT))", tags.build_element_pattern());
    let define_value = |(kind, segment)| {
        format!(
            "first_{kind}[lazy]: {segment}\n\
             next_{kind}[lazy]: {segment} & CONTINUATION\n\
             adjacent_{kind}[lazy]: {segment} & ~(({blank} | \"<\") TEXT)\n\
             spaced_{kind}[lazy]: {segment} & CONTINUATION & ~({blank} TEXT)\n\
             {kind}_value: first_{kind} | open_value next_{kind} | final_value (adjacent_{kind} | BLANKS spaced_{kind})\n"
        )
    };
    let segments = [("final", "FINAL_SEGMENT"), ("open", "OPEN_SEGMENT"), ("abandoned", "ABANDONED_SEGMENT")];
    let (values, think_end) = (segments.map(define_value).concat(), quote_text(THINK_END));
    format!(
        "FINAL_SEGMENT: ((TEXT {end_padding})? {end}) & ~((TEXT {end_padding})? {open_element} {end})\n\
         OPEN_SEGMENT: (TEXT {end}) & ~FINAL_SEGMENT\n\
         ABANDONED_SEGMENT: TEXT {think_end}\n\
         CONTINUATION: TEXT & ~({successors} TEXT)\n\
         BLANKS: {blank}+\n\
         {values}{TEXT_RULE}: {start_padding} (open_value | final_value BLANKS?)\n\
         abandoned_text: {start_padding} abandoned_value\n"
    )
}

fn check_byte_count(byte_count: usize, max_bytes: usize) -> Result<(), ChatError> {
    match byte_count <= max_bytes {
        true => Ok(()),
        false => Err(ChatError::Schema(format!("the schemas need a grammar of more than {max_bytes} bytes"))),
    }
}

/// A Lark literal, or nothing for an empty text.
fn quote_text(text: &str) -> String {
    if text.is_empty() { String::new() } else { Value::from(text).to_string() }
}

fn quote_alternatives(texts: &[impl AsRef<str>]) -> String {
    format!("({})", texts.iter().map(|text| quote_text(text.as_ref())).collect::<Vec<_>>().join(" | "))
}
