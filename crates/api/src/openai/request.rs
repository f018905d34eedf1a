//! Validation and tokenization. Every parameter is honoured, refused, or listed here as having no effect on output.

use super::fields::Fields;
use super::messages::take_chat_input;
use crate::ServedModel;
use crate::caller::Caller;
use crate::error::ApiError;
use axum::http::StatusCode;
use layerpool_model::OutputParser;
use layerpool_types::{ContentHash, GenerationRequest, SamplingParameters};
use serde_json::{Map, Number, Value, json};
use std::collections::BTreeMap;
use std::sync::Arc;

const MAX_STOP_COUNT: usize = 64;
const MAX_STOP_BYTES: usize = 256;
const MAX_LOGIT_BIAS_COUNT: usize = 1024;
const MAX_TOP_LOGPROB_COUNT: u8 = 20;
/// OpenAI's default for `/v1/completions`. Chat has none.
const DEFAULT_TEXT_MAX_TOKENS: u64 = 16;
/// A raw prompt belongs to the conversation that its first tokens identify.
const CONVERSATION_PREFIX_TOKENS: usize = 256;

/// A cluster serves one model, whatever name the client is configured with; responses carry the real name.
const IGNORED_PARAMETERS: &[&str] =
    &["model", "metadata", "store", "service_tier", "prompt_cache_key", "prompt_cache_retention", "cache_prompt"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    Chat,
    Text,
}

pub struct ValidRequest {
    pub endpoint: Endpoint,
    pub model: Arc<ServedModel>,
    pub generation: GenerationRequest,
    /// As the client wrote it, which may be negative.
    pub seed: Number,
    pub stop_strings: Vec<String>,
    /// `None` for raw completions.
    pub output_parser: Option<OutputParser>,
    pub allows_parallel_tool_calls: bool,
    pub is_streamed: bool,
    pub includes_usage: bool,
}

impl AsRef<GenerationRequest> for ValidRequest {
    fn as_ref(&self) -> &GenerationRequest {
        &self.generation
    }
}

struct Prompt {
    tokens: Vec<u32>,
    conversation_key: u64,
    is_follow_up: bool,
    output_parser: Option<OutputParser>,
}

/// Blocks while it tokenizes, which it does only after all other parameters have passed.
pub fn parse_request(
    endpoint: Endpoint,
    body: &[u8],
    model: Arc<ServedModel>,
    caller: &Caller,
) -> Result<ValidRequest, ApiError> {
    let body = serde_json::from_slice(body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body)).map_err(|error| {
        ApiError::new(StatusCode::BAD_REQUEST, "invalid_json", format!("the request body is not valid JSON: {error}"))
    })?;
    let mut fields = Fields::new(String::new(), body)?;
    refuse_unimplemented_parameters(&mut fields)?;
    let (seed, sampling) = take_sampling(&mut fields, endpoint, &model)?;
    let max_tokens = take_max_tokens(&mut fields, endpoint)?;
    let stop_strings = take_stop_strings(&mut fields)?;
    let ignores_eos = fields.take_optional("ignore_eos")?.unwrap_or(false);
    let allows_parallel_tool_calls = fields.take_optional("parallel_tool_calls")?.unwrap_or(true);
    let is_streamed = fields.take_optional("stream")?.unwrap_or(false);
    let includes_usage = match fields.take_object("stream_options")? {
        Some(mut options) => options.take_optional("include_usage")?.unwrap_or(false),
        None => false,
    };
    let scope_labels = [
        fields.take_optional("user")?,
        fields.take_optional("safety_identifier")?,
        fields.take_optional("cache_salt")?,
    ];

    let (prompt_name, prompt) = match endpoint {
        Endpoint::Chat => ("messages", encode_chat_prompt(fields, &model)?),
        Endpoint::Text => ("prompt", encode_text_prompt(fields, &model)?),
    };
    let (prompt_token_count, context_tokens) = (prompt.tokens.len(), model.context_tokens);
    if prompt_token_count == 0 {
        return Err(ApiError::from_parameter(prompt_name, "the prompt has no tokens"));
    }
    if prompt_token_count >= context_tokens as usize {
        let reason = format!(
            "the prompt has {prompt_token_count} tokens, and the maximum context length is {context_tokens} tokens, \
             including at least one of output"
        );
        return Err(ApiError { code: "context_length_exceeded", ..ApiError::from_parameter(prompt_name, reason) });
    }
    let generation = GenerationRequest {
        prompt: prompt.tokens,
        max_tokens: max_tokens.min(u64::from(context_tokens) - prompt_token_count as u64) as u32,
        stop_tokens: if ignores_eos { Vec::new() } else { model.tokenizer.get_stop_tokens().to_vec() },
        sampling,
        user_key: caller.get_queue_key(),
        cache_scope: caller.derive_cache_scope(&scope_labels),
        conversation_key: prompt.conversation_key,
        is_follow_up: prompt.is_follow_up,
    };
    Ok(ValidRequest {
        endpoint,
        model,
        generation,
        seed,
        stop_strings,
        output_parser: prompt.output_parser,
        allows_parallel_tool_calls,
        is_streamed,
        includes_usage,
    })
}

/// Clients often send these with their default values.
fn refuse_unimplemented_parameters(fields: &mut Fields) -> Result<(), ApiError> {
    let neutral_values = [
        ("n", json!(1)),
        ("best_of", json!(1)),
        ("echo", json!(false)),
        ("suffix", json!("")),
        ("response_format", json!({"type": "text"})),
        ("modalities", json!(["text"])),
        ("repetition_penalty", json!(1)),
        ("repeat_penalty", json!(1)),
        ("typical_p", json!(1)),
        ("mirostat", json!(0)),
    ];
    neutral_values.iter().try_for_each(|(name, value)| fields.require_neutral(name, value))
}

fn take_sampling(
    fields: &mut Fields,
    endpoint: Endpoint,
    model: &ServedModel,
) -> Result<(Number, SamplingParameters), ApiError> {
    // A generated seed has 53 bits, so that JavaScript clients can send it back unchanged.
    let seed: Number = fields.take_optional("seed")?.unwrap_or_else(|| (rand::random::<u64>() >> 11).into());
    let seed_bits = (seed.as_u64().or(seed.as_i64().map(i64::cast_unsigned)))
        .ok_or_else(|| fields.build_error("seed", format!("expected a 64-bit integer, got {seed}")))?;
    let top_logprob_count = match endpoint {
        Endpoint::Text => fields.take_in_range("logprobs", 0..=MAX_TOP_LOGPROB_COUNT)?,
        Endpoint::Chat => {
            let count = fields.take_in_range("top_logprobs", 0..=MAX_TOP_LOGPROB_COUNT)?.unwrap_or(0);
            let is_requested = fields.take_optional("logprobs")?.unwrap_or(false);
            if count > 0 && !is_requested {
                return Err(fields.build_error("top_logprobs", "this parameter needs logprobs to be true"));
            }
            is_requested.then_some(count)
        }
    };
    let defaults = SamplingParameters::default();
    let sampling = SamplingParameters {
        seed: seed_bits,
        temperature: fields.take_in_range("temperature", 0.0..=2.0)?.unwrap_or(defaults.temperature),
        // Both -1 and 0 disable the filter, as in other servers.
        top_k: fields.take_in_range("top_k", -1..=i32::MAX)?.map_or(defaults.top_k, |count| count.max(0) as u32),
        top_p: fields.take_in_range("top_p", 0.0..=1.0)?.unwrap_or(defaults.top_p),
        min_p: fields.take_in_range("min_p", 0.0..=1.0)?.unwrap_or(defaults.min_p),
        presence_penalty: fields.take_in_range("presence_penalty", -2.0..=2.0)?.unwrap_or(defaults.presence_penalty),
        frequency_penalty: fields.take_in_range("frequency_penalty", -2.0..=2.0)?.unwrap_or(defaults.frequency_penalty),
        logit_bias: take_logit_bias(fields, model)?,
        top_logprob_count,
        ..defaults
    };
    Ok((seed, sampling))
}

fn take_logit_bias(fields: &mut Fields, model: &ServedModel) -> Result<Vec<(u32, f32)>, ApiError> {
    let entries: Map<String, Value> = fields.take_optional("logit_bias")?.unwrap_or_default();
    let build_error = |reason| fields.build_error("logit_bias", reason);
    if entries.len() > MAX_LOGIT_BIAS_COUNT {
        return Err(build_error(format!("expected at most {MAX_LOGIT_BIAS_COUNT} entries, got {}", entries.len())));
    }
    let mut biases = BTreeMap::new();
    for (key, value) in entries {
        let id = key.parse().map_err(|_| build_error(format!("key {key:?} is not a token id")))?;
        check_token_id(id, model).map_err(build_error)?;
        let bias = (value.as_f64().filter(|bias| (-100.0..=100.0).contains(bias)))
            .ok_or_else(|| build_error(format!("expected -100 to 100 for token {id}, got {value}")))?;
        biases.insert(id, bias as f32);
    }
    Ok(biases.into_iter().collect())
}

fn check_token_id(id: u32, model: &ServedModel) -> Result<(), String> {
    match model.tokenizer.get_token_count() {
        token_count if (id as usize) < token_count => Ok(()),
        token_count => Err(format!("token id {id} is outside the vocabulary of {token_count} tokens")),
    }
}

fn take_max_tokens(fields: &mut Fields, endpoint: Endpoint) -> Result<u64, ApiError> {
    let range = 1..=i64::MAX;
    let limits =
        [fields.take_in_range("max_tokens", range.clone())?, fields.take_in_range("max_completion_tokens", range)?];
    let default_limit = if endpoint == Endpoint::Text { DEFAULT_TEXT_MAX_TOKENS } else { u64::MAX };
    Ok(limits.into_iter().flatten().min().map_or(default_limit, i64::cast_unsigned))
}

fn take_stop_strings(fields: &mut Fields) -> Result<Vec<String>, ApiError> {
    let stop_strings = match fields.take_optional("stop")? {
        None => Vec::new(),
        Some(Value::String(text)) => vec![text],
        Some(value) => serde_json::from_value(value).map_err(|error| fields.build_error("stop", error))?,
    };
    if stop_strings.len() > MAX_STOP_COUNT {
        let reason = format!("expected at most {MAX_STOP_COUNT} strings, got {}", stop_strings.len());
        return Err(fields.build_error("stop", reason));
    }
    match stop_strings.iter().find(|text| !(1..=MAX_STOP_BYTES).contains(&text.len())) {
        Some(text) => {
            Err(fields
                .build_error("stop", format!("expected 1 to {MAX_STOP_BYTES} bytes a string, got {}", text.len())))
        }
        None => Ok(stop_strings),
    }
}

fn encode_chat_prompt(mut fields: Fields, model: &ServedModel) -> Result<Prompt, ApiError> {
    let input = take_chat_input(&mut fields)?;
    fields.refuse_remaining(IGNORED_PARAMETERS)?;
    let template = model.template.as_ref().map_err(|reason| fields.build_error("messages", reason))?;
    if !input.tools.is_empty() && !template.supports_tools() {
        let reason = format!("{} does not support tools; turn them off in the client", model.name);
        return Err(fields.build_error("tools", reason));
    }
    let prompt =
        template.encode_chat(&model.tokenizer, &input).map_err(|error| fields.build_error("messages", error))?;
    let first_user_index = input.messages.iter().position(|message| message["role"] == "user").unwrap_or(0);
    Ok(Prompt {
        tokens: prompt.tokens,
        conversation_key: compute_key(&&input.messages[..=first_user_index]),
        is_follow_up: input.messages.len() > first_user_index + 1,
        output_parser: Some(prompt.output_parser),
    })
}

fn encode_text_prompt(mut fields: Fields, model: &ServedModel) -> Result<Prompt, ApiError> {
    let prompt = match fields.take_required("prompt")? {
        Value::Array(mut batch) if batch.len() == 1 && !batch[0].is_number() => batch.remove(0),
        prompt => prompt,
    };
    fields.refuse_remaining(IGNORED_PARAMETERS)?;
    let tokens: Vec<u32> = match prompt {
        Value::String(text) => model.tokenizer.encode_prompt(&text),
        prompt => serde_json::from_value(prompt)
            .map_err(|_| fields.build_error("prompt", "expected one string or one array of token ids"))?,
    };
    tokens
        .iter()
        .try_for_each(|&id| check_token_id(id, model))
        .map_err(|reason| fields.build_error("prompt", reason))?;
    let conversation_key = compute_key(&&tokens[..tokens.len().min(CONVERSATION_PREFIX_TOKENS)]);
    Ok(Prompt { tokens, conversation_key, is_follow_up: false, output_parser: None })
}

/// A hash that is equal on every node.
fn compute_key(value: &impl serde::Serialize) -> u64 {
    let hash = ContentHash::hash_value(value);
    u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}
