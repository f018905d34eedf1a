//! Ollama's `/api/chat` and `/api/generate`. `models.rs` has its other routes, and `../embeddings.rs` its embeddings.

mod models;
mod response;

pub use models::build_model_router;
pub use response::build_error_body;

use super::chat_input::{self, Conversation, ToolSelection};
use super::completions::{take_tools, take_top_logprob_count};
use super::fields::Fields;
use super::{Protocol, parameters};
use crate::ServedModel;
use crate::attachments::AttachmentSyntax;
use crate::caller::Caller;
use crate::error::ApiError;
use crate::request::{Input, ParameterNames, Request};
use layerpool_chat::{ResponseSchema, ToolChoice};
use response::OllamaEncoder;
use serde_json::{Value, json};

/// The `options` that are parameters of every protocol.
const SHARED_OPTIONS: [&str; 12] = [
    "seed",
    "temperature",
    "top_k",
    "top_p",
    "min_p",
    "typical_p",
    "mirostat",
    "presence_penalty",
    "frequency_penalty",
    "repeat_penalty",
    "repeat_last_n",
    "stop",
];
/// These configure Ollama's runner, a sampler that is refused anyway, or one that Ollama has removed.
const IGNORED_OPTIONS: [&str; 18] = [
    "num_ctx",
    "num_keep",
    "num_batch",
    "num_gpu",
    "num_thread",
    "main_gpu",
    "numa",
    "low_vram",
    "f16_kv",
    "logits_all",
    "vocab_only",
    "use_mmap",
    "use_mlock",
    "embedding_only",
    "mirostat_tau",
    "mirostat_eta",
    "tfs_z",
    "penalize_newline",
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Endpoint {
    Chat,
    Generate,
}

impl Protocol for Endpoint {
    type Encoder = OllamaEncoder;

    const ATTACHMENT_SYNTAX: AttachmentSyntax = AttachmentSyntax::ImageLists;

    fn parse_request(
        &self,
        mut fields: Fields,
        model: &ServedModel,
        _: &Caller,
    ) -> Result<(Request, OllamaEncoder), ApiError> {
        let mut options = fields.take_object_or_empty("options")?;
        let max_tokens = parameters::take_max_tokens(&mut options, &["num_predict"])?;
        for name in SHARED_OPTIONS {
            options.take_optional(name)?.into_iter().for_each(|value| fields.insert_value(name, value));
        }
        options.refuse_remaining(&IGNORED_OPTIONS)?;
        let is_streamed = fields.take_optional("stream")?.unwrap_or(true);
        let top_logprob_count = take_top_logprob_count(&mut fields)?;
        // The node refuses a prompt that exceeds the context, which is what false asks for.
        ["truncate", "shift"].into_iter().try_for_each(|name| fields.require_neutral(name, &json!(false)))?;
        let (input_name, input) = match self {
            Self::Chat => ("messages", take_chat_input(&mut fields)?),
            Self::Generate => ("prompt", take_generation_input(&mut fields)?),
        };
        let names = ParameterNames { input: input_name, stop: "stop", response_schema: "format" };
        // A request without input asks to load the model, so it ends once a chain has computed a token.
        let (input, max_tokens) = input.map_or((Input::Text("\n".into()), Some(0)), |input| (input, max_tokens));
        let mut request = parameters::build_request(fields, input, names, max_tokens, model)?;
        (request.is_streamed, request.sampling.top_logprob_count) = (is_streamed, top_logprob_count);
        Ok((request, OllamaEncoder::new(*self)))
    }
}

fn take_chat_input(fields: &mut Fields) -> Result<Option<Input>, ApiError> {
    let mut history = History::default();
    let messages = fields.take_objects("messages", |message| history.convert_message(message))?;
    let tools = take_tools(fields)?;
    build_chat_input(fields, "messages", messages, tools)
}

fn take_generation_input(fields: &mut Fields) -> Result<Option<Input>, ApiError> {
    fields.require_neutral("template", &json!(""))?;
    fields.require_neutral("context", &json!([]))?;
    if fields.take_optional("raw")? == Some(true) {
        [("system", json!("")), ("format", json!("")), ("images", json!([])), ("think", json!(false))]
            .iter()
            .try_for_each(|(name, value)| fields.require_neutral(name, value))?;
        return Ok(fields.take_optional("prompt")?.filter(|text: &String| !text.is_empty()).map(Input::Text));
    }
    let (system, content) = (fields.take_optional::<String>("system")?, take_content(fields, "prompt")?);
    let messages = [("system", system.unwrap_or_default()), ("user", content)];
    let messages = messages.iter().filter(|(_, text)| !text.is_empty() && !messages[1].1.is_empty());
    let messages = messages.map(|(role, text)| json!({"role": role, "content": text})).collect();
    build_chat_input(fields, "prompt", messages, Vec::new())
}

/// Returns `None` if `messages` is empty.
fn build_chat_input(
    fields: &mut Fields,
    input_name: &str,
    messages: Vec<Value>,
    tools: Vec<Value>,
) -> Result<Option<Input>, ApiError> {
    let (enable_thinking, reasoning_effort) = match fields.take_optional("think")? {
        None => (None, None),
        Some(Value::Bool(is_enabled)) => (Some(is_enabled), None),
        Some(Value::String(effort)) => (None, Some(effort)),
        Some(value) => return Err(fields.build_error("think", format!("expected a boolean or a level, got {value}"))),
    };
    let schema = match fields.take_optional::<Value>("format")?.filter(|format| format != "") {
        Some(format) if format == "json" => Some(json!({"type": "object"})),
        Some(format) if !format.is_object() => {
            return Err(fields.build_error("format", format!("expected \"json\" or a schema, got {format}")));
        }
        schema => schema,
    };
    let conversation = Conversation {
        messages,
        boundaries: None,
        tools,
        tool_selection: ToolSelection { choice: Some(ToolChoice::Auto), allowed_names: None },
        allows_parallel_tool_calls: true,
        response_schema: schema.map(|schema| ResponseSchema { schema, is_strict: false }),
        enable_thinking,
        default_thinking: None,
        reasoning_effort,
        verbosity: None,
    };
    (!conversation.messages.is_empty()).then(|| conversation.build_input(fields, input_name)).transpose()
}

/// The references to `images`, which the attachments have become, and then the text `name`.
fn take_content(fields: &mut Fields, name: &str) -> Result<String, ApiError> {
    // A model without vision gets no reference for an image in a tool's result.
    let take_reference =
        |mut image: Fields| Ok(image.take_optional("text")?.unwrap_or_else(|| "[An image is omitted.]".to_owned()));
    let mut texts = fields.take_objects("images", take_reference)?;
    texts.extend(fields.take_optional::<String>(name)?.filter(|text| !text.is_empty()));
    Ok(texts.join("\n"))
}

/// Most clients send no ids, which templates need to pair results with calls.
#[derive(Default)]
struct History {
    call_count: usize,
    /// The id and the function's name of each call of the latest assistant message that has no result yet.
    open_calls: Vec<(String, String)>,
}

impl History {
    fn convert_message(&mut self, mut fields: Fields) -> Result<Value, ApiError> {
        let role = chat_input::take_role(&mut fields, &["system", "user", "assistant", "tool"])?;
        if role == "assistant" {
            fields.require_neutral("images", &json!([]))?;
        }
        let mut message = json!({"role": role, "content": take_content(&mut fields, "content")?});
        if role == "assistant" {
            if let Some(text) = fields.take_optional::<String>("thinking")?.filter(|text| !text.is_empty()) {
                message["reasoning_content"] = text.into();
            }
            self.open_calls.clear();
            let calls = fields.take_objects("tool_calls", |call| self.convert_call(call))?;
            if !calls.is_empty() {
                message["tool_calls"] = calls.into();
            }
        } else if role == "tool" {
            let [id, name] = ["tool_call_id", "tool_name"].map(|key| fields.take_optional::<String>(key));
            if let Some((id, name)) = self.take_open_call(id?, name?) {
                (message["tool_call_id"], message["name"]) = (id.into(), name.into());
            }
        }
        Ok(message)
    }

    fn convert_call(&mut self, mut fields: Fields) -> Result<Value, ApiError> {
        self.call_count += 1;
        let id = fields.take_optional("id")?.unwrap_or_else(|| format!("call_{}", self.call_count));
        let call =
            chat_input::take_tool_call(&mut fields.take_required_object("function")?, Some(id.clone()), "arguments")?;
        self.open_calls.push((id, call["function"]["name"].as_str().unwrap_or_default().to_owned()));
        Ok(call)
    }

    /// The call with `id`, or else the first of the function `name`, or else the first.
    fn take_open_call(&mut self, id: Option<String>, name: Option<String>) -> Option<(String, String)> {
        let index = self.open_calls.iter().position(|call| Some(&call.0) == id.as_ref());
        let index = index.or_else(|| self.open_calls.iter().position(|call| Some(&call.1) == name.as_ref()));
        (!self.open_calls.is_empty()).then(|| self.open_calls.remove(index.unwrap_or(0)))
    }
}
