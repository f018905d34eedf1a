//! From chat messages to prompt tokens, and from generated text to the parts of a reply.

mod argument_type;
mod assembled_tokens;
mod call_order;
mod call_texts;
mod call_writer;
mod code_tracker;
mod constrained_syntax;
mod continuation;
mod escape;
mod free_syntax;
mod function_table;
mod harmony;
mod history;
mod images;
mod jinja;
mod jinja_filters;
mod jinja_modulo;
mod json;
mod json_repair;
mod json_rules;
mod json_text;
mod marker_parser;
mod output_grammar;
mod output_parser;
mod renderer;
mod reply_validator;
mod scanner;
mod schema;
mod schema_limits;
mod schema_references;
mod schema_validation;
mod search_patterns;
mod string_formats;
mod syntax;
mod tagged_arguments;
mod tool_parser;
mod typescript_tools;

pub use continuation::{find_unfinished_call_start, has_unfinished_call};
pub use images::ImageTexts;
pub use json_text::has_inexact_number;
pub use output_parser::{OutputEvent, OutputParser};
pub use renderer::THINKING_VARIABLES;

use assembled_tokens::replace_texts;
use continuation::{ClosedReasoning, HarmonyReply};
use function_table::FunctionTable;
use harmony::{HarmonyParser, ReplyStart};
use json_text::list_scientific_numbers;
use layerpool_grammar::{THINK_END, THINK_START, allow_number_spellings, append_continued_text};
use layerpool_tokenizer::Tokenizer;
use marker_parser::{MarkerParser, ReasoningMode};
use output_parser::FormatParser;
use renderer::Renderer;
use serde_json::{Map, Value};
use std::collections::HashSet;
use tool_parser::ToolParser;

/// Marks the end of a final message in the rendered text. Its space shows whether the template trims the message.
const CONTINUATION_TAG: &str = "CONTINUE_FINAL_MESSAGE_TAG ";

/// Retrying cannot help.
#[derive(Debug, thiserror::Error)]
pub enum ChatError {
    /// The template is malformed, or it rejects the messages.
    #[error("chat template: {0}")]
    Template(String),
    /// No grammar can be built for the response schema or the tools.
    #[error("{0}")]
    Schema(String),
}

impl From<minijinja::Error> for ChatError {
    fn from(error: minijinja::Error) -> Self {
        Self::Template(error.to_string())
    }
}

#[derive(Clone, Debug, Default)]
pub struct ChatInput {
    /// Objects in OpenAI's form: `role`, `content` as a string, and perhaps `reasoning_content` and `tool_calls`.
    pub messages: Vec<Value>,
    pub images: Option<ImageTexts>,
    /// Whether the output continues the last message, which is the assistant's, instead of starting a new one.
    pub continues_final_message: bool,
    /// In OpenAI's form. The calls of a `strict` function are constrained to its schema.
    pub tools: Vec<Value>,
    pub tool_choice: ToolChoice,
    /// If present, the model sees all tools and can call only these, of which at least one is in `tools`.
    pub allowed_function_names: Option<HashSet<String>>,
    pub allows_parallel_tool_calls: bool,
    pub response_schema: Option<ResponseSchema>,
    /// The date that the template sees.
    pub unix_seconds: i64,
    /// The request's own switch. `None` keeps the default.
    pub enable_thinking: Option<bool>,
    /// Replaces the template's default. Unlike `enable_thinking`, it does not imply that the model can think.
    pub default_thinking: Option<bool>,
    /// Further template variables (`chat_template_kwargs`).
    pub variables: Map<String, Value>,
}

impl ChatInput {
    /// Whether the reply must be JSON or a tool call.
    pub fn has_forced_format(&self) -> bool {
        self.response_schema.is_some() || self.tool_choice != ToolChoice::Auto
    }

    fn is_constrained(&self) -> bool {
        self.has_forced_format() || self.list_masked_functions().next().is_some()
    }

    fn restricts_function_names(&self) -> bool {
        self.tool_choice != ToolChoice::Auto || self.allowed_function_names.is_some()
    }

    /// Whether the arguments of `function` must match its schema.
    fn is_function_constrained(&self, function: &Value) -> bool {
        function["strict"] == true || self.restricts_function_names()
    }

    /// The functions whose calls the grammar describes. Beside a response schema, no call is part of free text.
    fn list_masked_functions(&self) -> impl Iterator<Item = &Value> {
        self.list_callable_functions()
            .filter(|function| self.has_forced_format() || self.is_function_constrained(function))
    }

    fn allows_several_calls(&self) -> bool {
        self.allows_parallel_tool_calls && !matches!(self.tool_choice, ToolChoice::Function(_))
    }

    /// The functions that the model may call. Of several with one name, the first counts.
    fn list_callable_functions(&self) -> impl Iterator<Item = &Value> {
        let mut names = HashSet::new();
        self.tools.iter().map(|tool| &tool["function"]).filter(move |&function| {
            let name = function["name"].as_str().unwrap_or_default();
            !matches!(&self.tool_choice, ToolChoice::Function(selected_name) if selected_name != name)
                && self.allowed_function_names.as_ref().is_none_or(|allowed_names| allowed_names.contains(name))
                && names.insert(name)
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum ToolChoice {
    #[default]
    Auto,
    Required,
    /// Exactly one call of the function with this name.
    Function(String),
}

#[derive(Clone, Debug)]
pub struct ResponseSchema {
    pub schema: Value,
    /// Whether a keyword that cannot be enforced is an error. Otherwise the answer is checked afterwards.
    pub is_strict: bool,
}

pub struct ChatPrompt {
    pub tokens: Vec<u32>,
    /// Indexes of `ImageTexts::expansions`, in the order of the prompt.
    pub image_indexes: Vec<usize>,
    /// Set up for the template's output format, the tools and the reasoning state at the end of the prompt.
    pub output_parser: OutputParser,
    /// For [`layerpool_grammar::GrammarCompiler`]. `None` if the output is free.
    pub grammar: Option<String>,
}

pub struct ChatTemplate {
    default_renderer: Renderer,
    tool_renderer: Option<Renderer>,
}

impl ChatTemplate {
    /// `tool_source` is the model's `tool_use` template, which Transformers selects for a conversation with tools.
    pub fn new(source: &str, tool_source: Option<&str>) -> Result<Self, ChatError> {
        Ok(Self {
            default_renderer: Renderer::new(source)?,
            tool_renderer: tool_source.map(Renderer::new).transpose()?,
        })
    }

    /// Whether the model can think. `None` if models of both kinds have this template.
    pub fn supports_thinking(&self) -> Option<bool> {
        let capabilities = &self.default_renderer.capabilities;
        if capabilities.has_thinking_switch { Some(true) } else { self.thinks_by_default() }
    }

    /// `None` if models of both kinds have this template.
    pub fn thinks_by_default(&self) -> Option<bool> {
        let (capabilities, has_reasoning) = (&self.default_renderer.capabilities, self.default_renderer.has_reasoning);
        if capabilities.has_thinking_switch {
            Some(capabilities.is_switch_on_by_default)
        } else {
            (capabilities.thinks_without_switch == has_reasoning).then_some(has_reasoning)
        }
    }

    /// The token that must not be sampled, where only that can turn thinking off.
    pub fn find_banned_token(&self, tokenizer: &Tokenizer, input: &ChatInput) -> Option<u32> {
        self.select_renderer(input).may_think_unexpectedly(input).then(|| find_start_token(tokenizer))?
    }

    fn select_renderer(&self, input: &ChatInput) -> &Renderer {
        self.tool_renderer.as_ref().filter(|_| !input.tools.is_empty()).unwrap_or(&self.default_renderer)
    }

    /// Special-token text in `input` stays text.
    pub fn encode_chat(&self, tokenizer: &Tokenizer, input: &ChatInput) -> Result<ChatPrompt, ChatError> {
        let has_tools = !input.tools.is_empty();
        let renderer = self.select_renderer(input);
        let RenderedPrompt { mut text, state, continued_text } = render_prompt(renderer, tokenizer, input)?;
        let image_indexes =
            input.images.as_ref().map_or(Ok(Vec::new()), |images| images.expand_placeholders(&mut text))?;
        let input = &*schema_references::resolve_references(input)?;
        let encode_prompt = || tokenizer.encode_with_control_tokens(&text, escape::unescape_text);
        let add_prompt_numbers = |grammar: &mut String| allow_number_spellings(grammar, list_scientific_numbers(&text));
        let reasoning = match state {
            PromptState::Markers(reasoning) => reasoning,
            PromptState::AfterCall => ReasoningMode::Absent,
            PromptState::Harmony(start) => {
                let continued_text = escape::unescape_text(&continued_text);
                let mut grammar = input
                    .is_constrained()
                    .then(|| harmony::build_grammar(input, start, &continued_text))
                    .transpose()?;
                grammar.iter_mut().for_each(add_prompt_numbers);
                let parser = FormatParser::Harmony(HarmonyParser::new(input, start, &continued_text));
                let output_parser = OutputParser::new(parser, input, &continued_text);
                return Ok(ChatPrompt { tokens: encode_prompt(), image_indexes, output_parser, grammar });
            }
        };
        let format = renderer.tool_format;
        let constraint = input.is_constrained().then(|| output_grammar::build_grammar(input, reasoning, format));
        let (mut grammar, tagged_calls) = constraint.transpose()?.unzip();
        grammar.iter_mut().for_each(add_prompt_numbers);
        let syntax = has_tools.then(|| free_syntax::build_call_syntax(format, tagged_calls.flatten()));
        let tool_parser = syntax.map(|syntax| ToolParser::new(format, FunctionTable::new(input), syntax));
        let mut output_parser = MarkerParser::new(reasoning, tool_parser);
        let continues_text = !continued_text.trim().is_empty() || matches!(reasoning, ReasoningMode::Continued);
        let has_prefix_space =
            tokenizer.adds_prefix_space() || renderer.capabilities.answer_prefix.as_deref() == Some(" ");
        output_parser.strips_prefix_space = has_prefix_space && !continues_text;
        output_parser.follows_marker |= matches!(state, PromptState::AfterCall);
        output_parser.delays_calls = !input.allows_parallel_tool_calls && format.argument_delimiters.is_some();
        output_parser.has_response_schema = input.response_schema.is_some();
        output_parser.has_forced_format = input.has_forced_format();
        if !continued_text.is_empty() {
            let grammar_text = output_parser.continue_message(&escape::unescape_text(&continued_text), &text);
            grammar.iter_mut().for_each(|grammar| append_continued_text(grammar, &grammar_text));
        }
        Ok(ChatPrompt {
            tokens: encode_prompt(),
            image_indexes,
            output_parser: OutputParser::new(FormatParser::Markers(Box::new(output_parser)), input, ""),
            grammar,
        })
    }
}

/// Its texts are escaped.
struct RenderedPrompt {
    text: String,
    /// The state at the end of `text`.
    state: PromptState,
    /// The answer or the reasoning of the final message, if the output continues it, and otherwise empty.
    continued_text: String,
}

#[derive(Clone, Copy)]
enum PromptState {
    Markers(ReasoningMode),
    /// After a whole call with markers, which the client has.
    AfterCall,
    Harmony(ReplyStart),
}

fn render_prompt(renderer: &Renderer, tokenizer: &Tokenizer, input: &ChatInput) -> Result<RenderedPrompt, ChatError> {
    let escape = |value: &Value| escape::escape_value(tokenizer, value.clone());
    let original_messages = continuation::remove_continued_calls(input, renderer);
    let is_continued = |index: usize| input.continues_final_message && index + 1 == original_messages.len();
    let enable_thinking = input.enable_thinking.or(input.default_thinking);
    let is_block_open = renderer.opens_reasoning(enable_thinking);
    let may_close_block = is_block_open || enable_thinking != Some(false) && renderer.capabilities.renders_final_block;
    let escape_message = |(index, message): (usize, &Value)| {
        escape::escape_message(tokenizer, message, is_continued(index).then_some(may_close_block))
    };
    let mut messages: Vec<Value> = original_messages.iter().enumerate().map(escape_message).collect();
    if let Some(images) = &input.images {
        messages.iter_mut().for_each(|message| images.mark_images(message));
    }
    call_order::align_results_with_calls(&mut messages);
    let tools = if input.tools.is_empty() { Value::Null } else { input.tools.iter().map(escape).collect() };
    // Templates drop or close the reasoning of a message, so unfinished reasoning follows a generation prompt instead.
    let (mut continues_answer, mut answer_prefix, mut reasoning_prefix) = (false, String::new(), None);
    let (mut harmony_reply, mut follows_call, mut closed_reasoning) = (None, false, None);
    if let Some((message, original)) =
        messages.last_mut().zip(original_messages.last()).filter(|_| input.continues_final_message)
    {
        if renderer.uses_harmony {
            harmony_reply = continuation::write_harmony_reply(input, [message, original], renderer, tokenizer);
            messages.pop_if(|_| harmony_reply.is_some());
        } else {
            follows_call = continuation::move_calls_to_text(message, original, renderer, tokenizer, may_close_block);
        }
    }
    if let Some(message) = messages.last_mut().filter(|message| {
        input.continues_final_message && harmony_reply.is_none() && message["tool_calls"].get(0).is_none()
    }) {
        let reasoning = find_unfinished_reasoning(message).filter(|_| !follows_call);
        reasoning_prefix = reasoning.map(|text| escape::resolve_marks(tokenizer, text, |_| false));
        if reasoning_prefix.is_none() {
            answer_prefix = escape::resolve_marks(tokenizer, history::get_content(message), |_| false);
            closed_reasoning = ClosedReasoning::take_from_answer(&mut answer_prefix, message, renderer, is_block_open);
        }
        continues_answer = closed_reasoning.is_none() && !answer_prefix.trim().is_empty();
        match continues_answer {
            true => history::append_content(message, "", CONTINUATION_TAG),
            false => drop(messages.pop()),
        }
    }
    let message_count = messages.len();
    if let Some(response) = &input.response_schema {
        history::describe_response_schema(&mut messages, &escape(&response.schema));
    }
    // With thinking off, a template would close the block that is to be continued.
    let enable_thinking = if reasoning_prefix.is_some() { Some(true) } else { enable_thinking };
    let [bos_text, eos_text] = tokenizer.get_boundary_texts().map(|text| escape::mark_control_tokens(tokenizer, &text));
    let mut variables = renderer::build_common_variables([&bos_text, &eos_text], input.unix_seconds, enable_thinking);
    variables.insert("add_generation_prompt".to_owned(), (!continues_answer).into());
    let marked_renderer = renderer.mark_control_tokens(tokenizer)?;
    let mut request_variables = variables.clone();
    request_variables.extend(input.variables.iter().map(|(name, value)| (name.clone(), escape(value))));
    let text = marked_renderer.render_chat(messages, tools, &request_variables)?;
    let mut text = assembled_tokens::resolve_control_tokens(tokenizer, &text, || {
        let mut messages = original_messages[..message_count].iter().map(replace_texts).collect();
        if input.response_schema.is_some() {
            history::describe_response_schema(&mut messages, &Value::Null);
        }
        let tools = if input.tools.is_empty() { Value::Null } else { input.tools.iter().map(replace_texts).collect() };
        // A template may refuse a placeholder where it expects one of a few words, so those get their default.
        let other_variables = input.variables.iter().filter(|(_, value)| !value.is_string());
        variables.extend(other_variables.map(|(name, value)| (name.clone(), replace_texts(value))));
        marked_renderer.render_chat(messages, tools, &variables)
    })?;

    if continues_answer {
        cut_at_continuation_tag(&mut text)?;
    }
    if let Some(HarmonyReply { text: reply, start, continued_text }) = harmony_reply {
        return Ok(RenderedPrompt { text: text + &reply, state: PromptState::Harmony(start), continued_text });
    }
    if let Some(reasoning) = &closed_reasoning {
        reasoning.append_to_prompt(&mut text);
        text += &answer_prefix;
    }
    if follows_call {
        return Ok(RenderedPrompt { text, state: PromptState::AfterCall, continued_text: String::new() });
    }
    if renderer.uses_harmony {
        let start = match continues_answer {
            true => ReplyStart::InAnswer,
            false => harmony::start_reply(&mut text, reasoning_prefix.as_deref(), enable_thinking),
        };
        let continued_text = reasoning_prefix.unwrap_or(answer_prefix);
        return Ok(RenderedPrompt { text, state: PromptState::Harmony(start), continued_text });
    }
    let is_open = text.trim_end().ends_with(THINK_START);
    let block_start = if is_open { String::new() } else { format!("{THINK_START}\n") };
    let may_think = renderer.may_think_unexpectedly(input) && find_start_token(tokenizer).is_none();
    let lacks_switch = is_open || renderer.capabilities.thinks_without_switch || may_think;
    let reasoning = if continues_answer || closed_reasoning.is_some() {
        ReasoningMode::Absent
    } else if let Some(reasoning) = &reasoning_prefix {
        text += &format!("{block_start}{reasoning}");
        if reasoning.is_empty() { ReasoningMode::Started } else { ReasoningMode::Continued }
    } else if text.trim_end().ends_with(THINK_END) {
        ReasoningMode::Absent
    } else if enable_thinking == Some(false) && lacks_switch {
        // A follow-up finds the answer in the cache if the block is that of an earlier answer.
        let closed_block =
            renderer.capabilities.answer_prefix.clone().filter(|prefix| prefix.trim_end().ends_with(THINK_END));
        text += &closed_block.unwrap_or_else(|| format!("{block_start}\n{THINK_END}\n\n"));
        ReasoningMode::Absent
    } else if is_open {
        ReasoningMode::Started
    } else if renderer.has_reasoning {
        ReasoningMode::Optional
    } else {
        ReasoningMode::Absent
    };
    Ok(RenderedPrompt {
        text,
        state: PromptState::Markers(reasoning),
        continued_text: reasoning_prefix.unwrap_or(answer_prefix),
    })
}

/// `None` unless `THINK_START` is one token.
fn find_start_token(tokenizer: &Tokenizer) -> Option<u32> {
    let tokens = tokenizer.encode_text(THINK_START);
    (tokens.len() == 1).then(|| tokens[0])
}

/// The reasoning, perhaps empty, of an assistant message that has begun it and not its answer.
fn find_unfinished_reasoning(message: &Value) -> Option<&str> {
    match history::get_content(message).trim_start() {
        "" => message["reasoning_content"].as_str().filter(|reasoning| !reasoning.is_empty()),
        content => {
            content.strip_prefix(THINK_START).filter(|reasoning| !reasoning.contains(THINK_END)).map(str::trim_start)
        }
    }
}

fn cut_at_continuation_tag(text: &mut String) -> Result<(), ChatError> {
    let index = text.rfind(CONTINUATION_TAG.trim_end()).ok_or_else(|| {
        ChatError::Template("the final message is not rendered, so it cannot be continued".to_owned())
    })?;
    text.truncate(if text[index..].starts_with(CONTINUATION_TAG) { index } else { text[..index].trim_end().len() });
    Ok(())
}
