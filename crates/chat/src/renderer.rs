//! One Jinja template, and what it can render. That is found by rendering small conversations, not from its source.

use super::call_texts::{insert_call_texts, take_call_texts};
use super::history::{self, CallEncoding};
use super::jinja_modulo::replace_modulo_operators;
use super::typescript_tools::{TYPESCRIPT_VARIABLE, write_typescript_tools};
use super::{ChatError, ChatInput, escape, harmony, images, jinja};
use layerpool_grammar::tool_format::{HERMES, ToolFormat};
use layerpool_grammar::{THINK_END, THINK_START};
use layerpool_tokenizer::Tokenizer;
use minijinja::value::Serde;
use minijinja::{Environment, Error, ErrorKind};
use serde_json::{Map, Value, json};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

const TEMPLATE_NAME: &str = "chat_template";
/// Qwen's name for the switch, and DeepSeek's and Granite's.
pub const THINKING_VARIABLES: [&str; 2] = ["enable_thinking", "thinking"];
/// No template contains these texts.
const PROBE_TEXT: &str = "probe7181";
const SECOND_PROBE_TEXT: &str = "probe7182";
const THIRD_PROBE_TEXT: &str = "probe7183";
/// A variable of Qwen3's templates. Those of its thinking models have a switch or open the block in the prompt. The first
/// template of Qwen3-Instruct-2507 does neither, and only retains the code that renders earlier reasoning.
const QWEN3_VARIABLE: &str = "last_query_index";

/// Changes the messages or the tools that a template refuses, and returns whether it has.
type Repair<'a> = &'a dyn Fn(&mut Vec<Value>, &mut Value) -> bool;

pub struct Renderer {
    environment: Environment<'static>,
    pub tool_format: &'static ToolFormat,
    /// Whether replies are in that format. `tool_format` then serves only for a history that the template refuses.
    pub uses_harmony: bool,
    /// Whether a reply may start with a reasoning block.
    pub has_reasoning: bool,
    /// Whether it omits a content that is a string, as those of some vision models do.
    needs_content_parts: bool,
    has_typescript_tools: bool,
    pub capabilities: Capabilities,
}

#[derive(Clone, Default)]
pub struct Capabilities {
    pub has_thinking_switch: bool,
    /// Whether turning the switch off changes the prompt.
    pub is_switch_on_by_default: bool,
    /// Whether the model thinks unless the prompt closes the block.
    pub thinks_without_switch: bool,
    /// What it writes between the generation prompt and the text of an earlier answer without reasoning. `None` if an
    /// earlier answer does not start with that prompt.
    pub answer_prefix: Option<String>,
    /// The whitespace that it writes between a text and a block of calls, and between two blocks.
    pub block_separators: [Option<String>; 2],
    /// Whether the generation prompt opens the reasoning by default, and with thinking on.
    opens_reasoning: [bool; 2],
    /// Whether it renders the `reasoning_content` of a final answer.
    pub renders_final_reasoning: bool,
    /// Whether it renders a block of reasoning at the start of a final answer's text, and no other.
    pub renders_final_block: bool,
    renders_user_message: bool,
    renders_system_message: bool,
    renders_second_system_message: bool,
    /// Whether it renders a system message that follows a message of another role, and in that order.
    renders_later_system_message: bool,
    renders_tools: bool,
    /// `None` if the template renders no tool calls.
    call_encoding: Option<CallEncoding>,
    /// Whether it writes nothing between the texts of consecutive assistant messages.
    fuses_answers: bool,
    renders_tool_results: bool,
    refuses_two_texts_in_a_turn: bool,
}

impl Renderer {
    pub fn new(source: &str) -> Result<Self, ChatError> {
        let mut environment = jinja::build_environment()?;
        let translated_source = replace_modulo_operators(&environment, TEMPLATE_NAME, jinja::translate_source(source))?;
        environment.add_template_owned(TEMPLATE_NAME, translated_source)?;
        let native_format = ToolFormat::detect_format(source);
        let uses_harmony = source.contains(harmony::CHANNEL_MARKER);
        let mut renderer = Self {
            environment,
            tool_format: native_format.unwrap_or(&HERMES),
            uses_harmony,
            has_reasoning: uses_harmony || source.contains(THINK_START) || source.contains(THINK_END),
            needs_content_parts: false,
            has_typescript_tools: source.contains(TYPESCRIPT_VARIABLE),
            capabilities: Capabilities::default(),
        };
        let renders_probe = |message| {
            let text = renderer.render_template(&[message], &Value::Null, &build_common_variables(["", ""], 0, None));
            text.is_ok_and(|text| text.contains(PROBE_TEXT))
        };
        let probe = json!({"role": "user", "content": PROBE_TEXT});
        renderer.needs_content_parts = renders_probe(images::split_content(&probe)) && !renders_probe(probe);
        renderer.capabilities =
            renderer.probe_capabilities(uses_harmony || native_format.is_some(), source.contains(QWEN3_VARIABLE));
        Ok(renderer)
    }

    /// Whether `input` turns thinking off, and the template does not show whether its model thinks. Both kinds of model
    /// have the first template of Qwen3-Instruct-2507, and one of them has never seen a closed block.
    pub fn may_think_unexpectedly(&self, input: &ChatInput) -> bool {
        let Capabilities { has_thinking_switch, thinks_without_switch, .. } = self.capabilities;
        input.enable_thinking == Some(false) && self.has_reasoning && !has_thinking_switch && !thinks_without_switch
    }

    pub fn opens_reasoning(&self, enable_thinking: Option<bool>) -> bool {
        enable_thinking != Some(false) && self.capabilities.opens_reasoning[usize::from(enable_thinking.is_some())]
    }

    /// A copy that marks the control tokens which the template's source spells.
    pub fn mark_control_tokens(&self, tokenizer: &Tokenizer) -> Result<Self, ChatError> {
        let source = escape::mark_control_tokens(tokenizer, self.environment.get_template(TEMPLATE_NAME)?.source());
        let mut environment = self.environment.clone();
        environment.add_template_owned(TEMPLATE_NAME, source)?;
        Ok(Self { environment, capabilities: self.capabilities.clone(), ..*self })
    }

    /// A template's own rendering of tools is used only if the calls that it asks for can be parsed.
    fn probe_capabilities(&self, has_native_format: bool, is_qwen3: bool) -> Capabilities {
        let render = |messages: &[Value], tools: &Value, thinking: Option<bool>| {
            let mut variables = build_common_variables(["", ""], 0, thinking);
            variables.insert("add_generation_prompt".to_owned(), true.into());
            self.render_template(messages, tools, &variables).unwrap_or_default()
        };
        let build_message = |role, content| json!({"role": role, "content": content});
        let build_tools = |name| json!([{"type": "function", "function": {"name": name, "description": "a", "parameters": {"type": "object", "properties": {}}}}]);
        let (user, system) = (build_message("user", "a"), build_message("system", PROBE_TEXT));
        let answer = build_message("assistant", "a");
        let question = std::slice::from_ref(&user);
        let renders_tool_turn = |encoding: CallEncoding, name, result| {
            let function = json!({"name": name, "arguments": {"a": 1}});
            let mut call = build_message("assistant", "");
            call["tool_calls"] = json!([{"id": "000000000", "type": "function", "function": function}]);
            encoding.encode_calls(&mut call);
            let result = json!({"role": "tool", "content": result, "tool_call_id": "000000000"});
            let mut messages = [user.clone(), call, result];
            history::convert_call_ids(&mut messages, self.tool_format);
            render(&messages, &build_tools("a"), None).contains(PROBE_TEXT)
        };
        let call_encoding = [(false, false), (true, false), (false, true), (true, true)]
            .map(|(has_text_arguments, has_null_content)| CallEncoding { has_text_arguments, has_null_content })
            .into_iter()
            .find(|&encoding| has_native_format && renders_tool_turn(encoding, PROBE_TEXT, "a"));
        let [default_text, on_text, off_text] =
            [None, Some(true), Some(false)].map(|thinking| render(question, &Value::Null, thinking));
        let render_systems_around = |middle: &[Value]| {
            let system = std::slice::from_ref(&system);
            render(
                &[system, middle, &[build_message("system", SECOND_PROBE_TEXT)], question].concat(),
                &Value::Null,
                None,
            )
        };
        let has_both_probes = |text: String| text.contains(PROBE_TEXT) && text.contains(SECOND_PROBE_TEXT);
        let later_system_text = render_systems_around(&[user.clone(), build_message("assistant", THIRD_PROBE_TEXT)]);
        let probe_answer = build_message("assistant", PROBE_TEXT);
        let follow_up_text = render(&[user.clone(), probe_answer, user.clone()], &Value::Null, Some(false));
        let answer_prefix = follow_up_text.strip_prefix(&off_text).and_then(|text| text.split_once(PROBE_TEXT));
        let two_answers =
            [user.clone(), build_message("assistant", PROBE_TEXT), build_message("assistant", SECOND_PROBE_TEXT)];
        let mut two_calls = build_message("assistant", PROBE_TEXT);
        let call = json!({"id": "000000000", "type": "function", "function": {"name": "a", "arguments": {}}});
        two_calls["tool_calls"] = json!([call, call]);
        call_encoding.unwrap_or_default().encode_calls(&mut two_calls);
        let two_calls_text = render(&[user.clone(), two_calls], &Value::Null, None);
        let find_separator = |end: Option<&str>| {
            let rest = &two_calls_text[two_calls_text.find(PROBE_TEXT)?..];
            let (separator, _) = rest.split_once(end?)?.1.split_once(self.tool_format.start_marker)?;
            separator.trim().is_empty().then(|| separator.to_owned())
        };
        let renders_final_reasoning = |answer: Value| {
            let text = render(&[user.clone(), answer], &Value::Null, Some(true));
            let reply = text.split_once(SECOND_PROBE_TEXT).and_then(|(text, _)| text.split_once(PROBE_TEXT));
            reply.is_some_and(|(head, _)| head.matches(THINK_END).count() <= on_text.matches(THINK_END).count())
        };
        let final_block = format!("{THINK_START}{PROBE_TEXT}{THINK_END}{SECOND_PROBE_TEXT}");
        Capabilities {
            opens_reasoning: [&default_text, &on_text].map(|text| text.trim_end().ends_with(THINK_START)),
            renders_final_reasoning: renders_final_reasoning(
                json!({"role": "assistant", "content": SECOND_PROBE_TEXT, "reasoning_content": PROBE_TEXT}),
            ),
            renders_final_block: renders_final_reasoning(json!({"role": "assistant", "content": final_block})),
            block_separators: [Some(PROBE_TEXT), self.tool_format.end_marker].map(find_separator),
            answer_prefix: answer_prefix.map(|(prefix, _)| prefix.to_owned()),
            renders_user_message: render(&[build_message("user", PROBE_TEXT)], &Value::Null, None).contains(PROBE_TEXT),
            fuses_answers: render(&two_answers, &Value::Null, None).contains(&[PROBE_TEXT, SECOND_PROBE_TEXT].concat()),
            has_thinking_switch: on_text != off_text,
            is_switch_on_by_default: default_text != off_text,
            thinks_without_switch: self.has_reasoning
                && on_text == off_text
                && (!is_qwen3 || default_text.contains(THINK_START)),
            renders_system_message: render(&[system.clone(), user.clone()], &Value::Null, None).contains(PROBE_TEXT),
            renders_second_system_message: has_both_probes(render_systems_around(&[])),
            renders_later_system_message: later_system_text.contains(PROBE_TEXT)
                && later_system_text.rfind(SECOND_PROBE_TEXT) > later_system_text.find(THIRD_PROBE_TEXT),
            renders_tools: has_native_format && render(question, &build_tools(PROBE_TEXT), None).contains(PROBE_TEXT),
            renders_tool_results: has_native_format
                && renders_tool_turn(call_encoding.unwrap_or_default(), "a", PROBE_TEXT),
            call_encoding,
            refuses_two_texts_in_a_turn: render(
                &[user.clone(), answer.clone(), answer, user.clone()],
                &Value::Null,
                None,
            )
            .is_empty(),
        }
    }

    /// Supplies what the template would omit, and flattens a history that it refuses. `tools` is null or an array.
    pub fn render_chat(
        &self,
        mut messages: Vec<Value>,
        mut tools: Value,
        variables: &Map<String, Value>,
    ) -> Result<String, ChatError> {
        let (capabilities, format) = (&self.capabilities, self.tool_format);
        if self.uses_harmony {
            messages = harmony::separate_calls(messages);
        }
        history::convert_call_ids(&mut messages, format);
        if !capabilities.renders_tools && !tools.is_null() {
            history::describe_tools(&mut messages, &tools.take(), format);
        }
        if !capabilities.renders_later_system_message {
            history::convert_later_system_messages(&mut messages);
        }
        if !capabilities.renders_second_system_message {
            history::merge_consecutive_messages(&mut messages, &["system"]);
        }
        if capabilities.fuses_answers {
            history::merge_consecutive_messages(&mut messages, &["assistant"]);
        }
        if !capabilities.renders_system_message && messages.first().is_some_and(|message| message["role"] == "system") {
            messages[0]["role"] = "user".into();
            history::merge_consecutive_messages(&mut messages, &["user"]);
        }
        for message in &mut messages {
            match capabilities.call_encoding {
                Some(encoding) if !encoding.has_null_content || history::get_content(message).is_empty() => {
                    encoding.encode_calls(message)
                }
                _ => history::move_calls_to_content(message, format),
            }
            if !capabilities.renders_tool_results {
                history::convert_result_to_user_message(message);
            }
        }
        let mut result = self.render_with_call_texts(&mut messages, &tools, variables);
        // A template that has run out of fuel has not refused the history.
        let is_refused =
            |result: &Result<String, Error>| result.as_ref().is_err_and(|error| error.kind() != ErrorKind::OutOfFuel);
        let repairs: [Repair; 3] = [
            &|messages, tools| self.repair_tools(messages, tools, variables),
            &|messages, _| {
                let lacks_question = messages.iter().all(|message| message["role"] != "user");
                lacks_question.then(|| history::insert_empty_question(messages)).is_some()
            },
            &|messages, _| {
                history::flatten_messages(messages, format);
                true
            },
        ];
        for repair in repairs {
            if is_refused(&result) && repair(&mut messages, &mut tools) {
                let next_result = self.render_with_call_texts(&mut messages, &tools, variables);
                result = if is_refused(&next_result) { result } else { next_result };
            }
        }
        Ok(result?)
    }

    /// Changes the definitions on which the template fails, or else moves them into `messages`. Returns whether it has
    /// changed anything.
    fn repair_tools(&self, messages: &mut Vec<Value>, tools: &mut Value, variables: &Map<String, Value>) -> bool {
        let question = [json!({"role": "user", "content": "a"})];
        let is_refused = |tools: &Value| self.render_template(&question, tools, variables).is_err();
        let has_new_fields = history::add_default_fields(tools);
        if !is_refused(tools) || is_refused(&Value::Null) {
            return has_new_fields;
        }
        history::convert_defaults_to_text(tools);
        if is_refused(tools) && !self.uses_harmony {
            history::describe_tools(messages, &tools.take(), self.tool_format);
        }
        true
    }

    fn render_with_call_texts(
        &self,
        messages: &mut Vec<Value>,
        tools: &Value,
        variables: &Map<String, Value>,
    ) -> Result<String, Error> {
        let has_call_text =
            |message: &Value| message["tool_calls"].is_array() && !history::get_content(message).is_empty();
        if !self.capabilities.refuses_two_texts_in_a_turn || !messages.iter().any(has_call_text) {
            return self.render_completely(messages, tools, variables);
        }
        let mut marked_messages = messages.clone();
        let texts = take_call_texts(&mut marked_messages, &self.find_omitted_texts(messages, tools, variables)?);
        let prompt = self.render_completely(&mut marked_messages, tools, variables)?;
        insert_call_texts(&prompt, texts, self.tool_format)
            .ok_or_else(|| Error::new(ErrorKind::InvalidOperation, "it omits the text beside a call"))
    }

    /// Fails if the template omits the text of a message wherever that is.
    fn render_completely(
        &self,
        messages: &mut Vec<Value>,
        tools: &Value,
        variables: &Map<String, Value>,
    ) -> Result<String, Error> {
        let omitted_indexes = self.find_omitted_texts(messages, tools, variables)?;
        if !omitted_indexes.is_empty() {
            history::relocate_texts(messages, &omitted_indexes, self.tool_format);
            if self.capabilities.renders_user_message
                && let Some(&index) = self.find_omitted_texts(messages, tools, variables)?.first()
            {
                let reason = format!("it omits the text of a message with the role {}", messages[index]["role"]);
                return Err(Error::new(ErrorKind::InvalidOperation, reason));
            }
        }
        self.render_template(messages, tools, variables)
    }

    /// The indexes of the messages whose text or calls the template omits. That depends on the conversation: Mistral's templates
    /// render the system message only if a user message is last.
    fn find_omitted_texts(
        &self,
        messages: &[Value],
        tools: &Value,
        variables: &Map<String, Value>,
    ) -> Result<BTreeSet<usize>, Error> {
        let (mut probed_messages, mut message_indexes) = (messages.to_vec(), BTreeMap::new());
        for (message_index, message) in probed_messages.iter_mut().enumerate() {
            let mut create_probe = || {
                let probe_index = message_indexes.len();
                message_indexes.insert(probe_index, message_index);
                format!("{PROBE_TEXT}{probe_index}.")
            };
            if !history::get_content(message).trim().is_empty() {
                history::append_content(message, "", &create_probe());
            }
            for call in history::list_calls(message) {
                let (probe, function) = (create_probe(), &mut call["function"]);
                let arguments = json!({"a": probe});
                function["arguments"] =
                    if function["arguments"].is_string() { arguments.to_string().into() } else { arguments };
                function["name"] = probe.into();
            }
        }
        let text = self.render_template(&probed_messages, tools, variables)?;
        for index in text.split(PROBE_TEXT).skip(1).filter_map(|tail| tail.split_once('.')?.0.parse().ok()) {
            message_indexes.remove(&index);
        }
        Ok(message_indexes.into_values().collect())
    }

    fn render_template(
        &self,
        messages: &[Value],
        tools: &Value,
        variables: &Map<String, Value>,
    ) -> Result<String, Error> {
        #[derive(serde::Serialize)]
        struct Context<'a> {
            #[serde(flatten)]
            variables: &'a Map<String, Value>,
            messages: Vec<Cow<'a, Value>>,
            tools: &'a Value,
        }
        let convert_message = |message| match self.needs_content_parts || images::has_images(message) {
            true => Cow::Owned(images::split_content(message)),
            false => Cow::Borrowed(message),
        };
        let messages = messages.iter().map(convert_message).collect();
        let (mut variables, mut tools) = (Cow::Borrowed(variables), Cow::Borrowed(tools));
        if self.has_typescript_tools {
            tools.to_mut().sort_all_objects();
            variables.to_mut().entry(TYPESCRIPT_VARIABLE).or_insert_with(|| write_typescript_tools(&tools).into());
        }
        let (variables, tools) = (&*variables, &*tools);
        self.environment.get_template(TEMPLATE_NAME)?.render(Serde(Context { variables, messages, tools }))
    }
}

/// `boundary_texts` are those of BOS and EOS.
pub fn build_common_variables(
    boundary_texts: [&str; 2],
    unix_seconds: i64,
    enable_thinking: Option<bool>,
) -> Map<String, Value> {
    let [bos_text, eos_text] = boundary_texts.map(Value::from);
    let switches =
        enable_thinking.into_iter().flat_map(|is_enabled| THINKING_VARIABLES.map(|name| (name, is_enabled.into())));
    [
        ("bos_token", bos_text),
        ("eos_token", eos_text),
        ("documents", Value::Null),
        (jinja::TIME_VARIABLE, unix_seconds.into()),
    ]
    .into_iter()
    .chain(switches)
    .map(|(name, value)| (name.to_owned(), value))
    .collect()
}
