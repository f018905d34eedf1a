//! From chat messages to prompt tokens, and from generated text to the parts of a reply.

mod escape;
mod jinja;
mod output_parser;
mod tool_format;

pub use output_parser::{OutputEvent, OutputParser, is_output_marker};

use crate::Tokenizer;
use minijinja::Environment;
use minijinja::value::Serde;
use output_parser::{ReasoningMode, THINK_END, THINK_START};
use serde_json::{Map, Value, json};
use tool_format::ToolFormat;

const TEMPLATE_NAME: &str = "chat_template";

/// The template is malformed, or it rejects the messages. Retrying cannot help.
#[derive(Debug, thiserror::Error)]
#[error("chat template: {0}")]
pub struct ChatError(pub String);

impl From<minijinja::Error> for ChatError {
    fn from(error: minijinja::Error) -> Self {
        Self(error.to_string())
    }
}

#[derive(Clone, Debug, Default)]
pub struct ChatInput {
    /// In Hugging Face's form: `role`; `content` as a string or null; `tool_calls` as in OpenAI's protocol.
    pub messages: Vec<Value>,
    pub tools: Vec<Value>,
    /// The date that the template sees.
    pub unix_seconds: i64,
    /// `None` keeps the template's default.
    pub enable_thinking: Option<bool>,
    /// Further template variables (`chat_template_kwargs`).
    pub variables: Map<String, Value>,
}

pub struct ChatPrompt {
    pub tokens: Vec<u32>,
    /// Set up for the template's output format, the tools and the reasoning state at the end of the prompt.
    pub output_parser: OutputParser,
}

pub struct ChatTemplate {
    environment: Environment<'static>,
    /// `None` if the call format is unknown, or if the model cannot be shown the tools.
    tool_format: Option<ToolFormat>,
    has_reasoning: bool,
    renders_tools: bool,
    renders_tool_calls: bool,
    /// DeepSeek's templates concatenate a call's arguments, and render calls only beside null content.
    expects_openai_calls: bool,
}

impl ChatTemplate {
    pub fn new(source: &str) -> Result<Self, ChatError> {
        let mut environment = jinja::build_environment()?;
        environment.add_template_owned(TEMPLATE_NAME, jinja::translate_source(source))?;
        let renders_tools = environment.get_template(TEMPLATE_NAME)?.undeclared_variables(false).contains("tools");
        let call_format = ToolFormat::detect_format(source);
        Ok(Self {
            environment,
            tool_format: call_format.filter(|&format| renders_tools || format == ToolFormat::DeepSeek),
            renders_tools,
            has_reasoning: source.contains(THINK_START) || source.contains(THINK_END),
            renders_tool_calls: source.contains("tool_calls"),
            expects_openai_calls: call_format == Some(ToolFormat::DeepSeek) && !source.contains("tojson"),
        })
    }

    pub fn supports_tools(&self) -> bool {
        self.tool_format.is_some()
    }

    /// Special-token text in `input` stays text.
    pub fn encode_chat(&self, tokenizer: &Tokenizer, input: &ChatInput) -> Result<ChatPrompt, ChatError> {
        let mut text = self.render_prompt(tokenizer, input)?;
        let mut reasoning = if self.has_reasoning { ReasoningMode::Optional } else { ReasoningMode::Absent };
        if text.trim_end().ends_with(THINK_START) {
            reasoning = ReasoningMode::Started;
            // The template has no switch, so the reasoning block is closed for the model.
            if input.enable_thinking == Some(false) {
                text += &format!("\n{THINK_END}\n\n");
                reasoning = ReasoningMode::Absent;
            }
        }
        Ok(ChatPrompt {
            tokens: tokenizer.encode_with_control_tokens(&text, escape::unescape_text),
            output_parser: OutputParser::new(
                reasoning,
                self.tool_format.filter(|_| !input.tools.is_empty()),
                &input.tools,
            ),
        })
    }

    /// The result is escaped.
    fn render_prompt(&self, tokenizer: &Tokenizer, input: &ChatInput) -> Result<String, ChatError> {
        let escape = |value: Value| escape::escape_value(tokenizer, value);
        let mut messages: Vec<Value> =
            input.messages.iter().map(|message| escape(self.adapt_message(message.clone()))).collect();
        if let Some(format) = self.tool_format.filter(|_| !self.renders_tool_calls) {
            messages.iter_mut().for_each(|message| format.move_calls_to_content(message));
        }
        if self.supports_tools() && !self.renders_tools && !input.tools.is_empty() {
            // DeepSeek's templates concatenate all system messages, wherever they are.
            let instructions = tool_format::describe_deepseek_tools(&escape(input.tools.clone().into()));
            messages.push(json!({"role": "system", "content": instructions}));
        }
        let [bos_text, eos_text] = tokenizer.get_boundary_texts();
        let mut variables: Map<String, Value> =
            input.variables.iter().map(|(name, value)| (name.clone(), escape(value.clone()))).collect();
        let mut set_variable = |name: &str, value: Value| variables.insert(name.to_owned(), value);
        set_variable("messages", messages.into());
        set_variable("tools", if input.tools.is_empty() { Value::Null } else { escape(input.tools.clone().into()) });
        set_variable("add_generation_prompt", true.into());
        set_variable("bos_token", bos_text.into());
        set_variable("eos_token", eos_text.into());
        set_variable(jinja::TIME_VARIABLE, input.unix_seconds.into());
        if let Some(is_enabled) = input.enable_thinking {
            // Qwen's name for the switch, and DeepSeek's and Granite's.
            set_variable("enable_thinking", is_enabled.into());
            set_variable("thinking", is_enabled.into());
        }
        Ok(self.environment.get_template(TEMPLATE_NAME)?.render(Serde(variables))?)
    }

    /// OpenAI's protocol has null content and arguments as JSON text, where most templates need a string and an object.
    fn adapt_message(&self, mut message: Value) -> Value {
        let Some(fields) = message.as_object_mut() else { return message };
        let content_is_empty = fields.get("content").is_none_or(|content| content.is_null() || content == "");
        let calls = fields.get_mut("tool_calls").and_then(Value::as_array_mut);
        let keeps_null = calls.is_some() && self.expects_openai_calls;
        for arguments in calls.into_iter().flatten().filter_map(|call| call.pointer_mut("/function/arguments")) {
            let parsed = arguments.as_str().and_then(|text| serde_json::from_str(text).ok());
            match parsed {
                Some(object) if !self.expects_openai_calls => *arguments = Value::Object(object),
                None if self.expects_openai_calls && arguments.is_object() => *arguments = arguments.to_string().into(),
                _ => {}
            }
        }
        if content_is_empty {
            fields.insert("content".to_owned(), if keeps_null { Value::Null } else { json!("") });
        }
        message
    }
}
