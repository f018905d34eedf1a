//! The parameters that all protocols share: sampling, limits and the cache scope.

use super::chat_input::check_argument_size;
use super::fields::Fields;
use crate::ServedModel;
use crate::error::ApiError;
use crate::request::{Input, ParameterNames, Request};
use layerpool_types::{RepetitionPenalty, SamplingParameters};
use serde_json::{Map, Number, Value, json};
use std::collections::BTreeMap;

/// It outweighs any `logit_bias` of the client.
const BANNING_BIAS: f32 = -1000.0;
const MAX_STOP_COUNT: usize = 64;
const MAX_STOP_BYTES: usize = 256;
const MAX_LOGIT_BIAS_COUNT: usize = 1024;
/// llama.cpp, Ollama and vLLM take -1 for a random seed, and llama.cpp reports it as an unsigned 32-bit integer.
const RANDOM_SEED_SENTINELS: [i64; 2] = [-1, u32::MAX as i64];
/// The window of llama.cpp's `repeat_penalty`. That of Transformers' `repetition_penalty` is the whole context.
const DEFAULT_REPEAT_WINDOW_TOKENS: u32 = 64;

/// A cluster serves one model, whatever name the client is configured with; responses carry the real name.
const IGNORED_PARAMETERS: &[&str] = &[
    "model",
    "metadata",
    "client_metadata",
    "store",
    "speed",
    "inference_geo",
    "stream_options",
    "prediction",
    "prompt_cache_key",
    "prompt_cache_options",
    "prompt_cache_retention",
    "cache_prompt",
    "cache_control",
    "keep_alive",
    "diagnostics",
    "max_tool_calls",
];

/// Takes the shared parameters, and refuses any that the protocol has left in `fields`.
pub fn build_request(
    mut fields: Fields,
    input: Input,
    parameter_names: ParameterNames,
    max_tokens: Option<u64>,
    model: &ServedModel,
) -> Result<Request, ApiError> {
    refuse_unimplemented_parameters(&mut fields)?;
    let (seed, mut sampling) = take_sampling(&mut fields, model)?;
    if let Input::Chat(input) = &input {
        check_argument_size(&input.messages, parameter_names.input, model)?;
        let banned_token =
            model.template.iter().find_map(|template| template.find_banned_token(&model.tokenizer, input));
        sampling.logit_bias.extend(banned_token.map(|id| (id, BANNING_BIAS)));
    }
    let request = Request {
        input,
        parameter_names,
        sampling,
        seed,
        max_tokens: max_tokens.unwrap_or(u64::MAX),
        stop_strings: take_stop_strings(&mut fields, parameter_names.stop)?,
        ignores_eos: fields.take_optional("ignore_eos")?.unwrap_or(false),
        is_streamed: fields.take_optional("stream")?.unwrap_or(false),
        is_flex: fields.take_optional::<Value>("service_tier")?.is_some_and(|tier| tier == "flex"),
        user: fields.take_optional("user")?,
        safety_identifier: fields.take_optional("safety_identifier")?,
        cache_salt: fields.take_optional("cache_salt")?,
    };
    fields.refuse_remaining(IGNORED_PARAMETERS)?;
    Ok(request)
}

/// The smallest limit among the fields `names`. In llama.cpp and Ollama, -1 and -2 mean no limit.
pub fn take_max_tokens(fields: &mut Fields, names: &[&str]) -> Result<Option<u64>, ApiError> {
    let mut limits = Vec::new();
    for name in names {
        match fields.take_optional::<i64>(name)? {
            None => {}
            Some(-2 | -1) => limits.push(u64::MAX),
            Some(limit @ 1..) => limits.push(limit.cast_unsigned()),
            Some(limit) => {
                return Err(fields.build_error(name, format!("expected at least 1, or -1 for no limit, got {limit}")));
            }
        }
    }
    Ok(limits.into_iter().min())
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
        ("typical_p", json!(1)),
        ("mirostat", json!(0)),
    ];
    neutral_values.iter().try_for_each(|(name, value)| fields.require_neutral(name, value))
}

fn take_sampling(fields: &mut Fields, model: &ServedModel) -> Result<(Number, SamplingParameters), ApiError> {
    let is_sentinel = |seed: &Number| seed.as_i64().is_some_and(|seed| RANDOM_SEED_SENTINELS.contains(&seed));
    // A generated seed has 53 bits, so that JavaScript clients can send it back unchanged.
    let generate_seed = || (rand::random::<u64>() >> 11).into();
    let seed = fields.take_optional("seed")?.filter(|seed| !is_sentinel(seed)).unwrap_or_else(generate_seed);
    let seed_bits = (seed.as_u64().or(seed.as_i64().map(i64::cast_unsigned)))
        .ok_or_else(|| fields.build_error("seed", format!("expected a 64-bit integer, got {seed}")))?;
    let defaults = model.get_default_sampling();
    let sampling = SamplingParameters {
        seed: seed_bits,
        temperature: fields.take_in_range("temperature", 0.0..=2.0)?.unwrap_or(defaults.temperature),
        // Both -1 and 0 disable the filter, as in other servers.
        top_k: fields.take_in_range("top_k", -1..=i32::MAX)?.map_or(defaults.top_k, |count| count.max(0) as u32),
        top_p: fields.take_in_range("top_p", 0.0..=1.0)?.unwrap_or(defaults.top_p),
        min_p: fields.take_in_range("min_p", 0.0..=1.0)?.unwrap_or(defaults.min_p),
        presence_penalty: fields.take_in_range("presence_penalty", -2.0..=2.0)?.unwrap_or(defaults.presence_penalty),
        frequency_penalty: fields.take_in_range("frequency_penalty", -2.0..=2.0)?.unwrap_or(defaults.frequency_penalty),
        repetition_penalty: take_repetition_penalty(fields, model)?,
        logit_bias: take_logit_bias(fields, model)?,
        ..defaults
    };
    Ok((seed, sampling))
}

fn take_repetition_penalty(fields: &mut Fields, model: &ServedModel) -> Result<Option<RepetitionPenalty>, ApiError> {
    let defaults = &model.sampling_defaults;
    let factors = (
        fields.take_in_range("repetition_penalty", 0.01..=10.0)?,
        fields.take_in_range("repeat_penalty", 0.01..=10.0)?,
    );
    let (factor, default_window) = match factors {
        (Some(factor), Some(other)) if factor != other => {
            return Err(fields
                .build_error("repeat_penalty", format!("{other} differs from repetition_penalty, which is {factor}")));
        }
        (Some(factor), _) => (factor, None),
        (None, Some(factor)) => (factor, defaults.repetition_window.or(Some(DEFAULT_REPEAT_WINDOW_TOKENS))),
        (None, None) => (defaults.repetition_penalty.unwrap_or(1.0), defaults.repetition_window),
    };
    // The cast turns -1 into the whole context.
    let window = fields.take_in_range("repeat_last_n", -1..=i32::MAX)?.map(i32::cast_unsigned);
    let window_tokens = window.or(default_window).unwrap_or(u32::MAX);
    Ok((factor != 1.0 && window_tokens > 0).then_some(RepetitionPenalty {
        factor,
        window_tokens,
        prompt_tokens: Vec::new(),
    }))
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

pub fn check_token_id(id: u32, model: &ServedModel) -> Result<(), String> {
    match model.tokenizer.get_token_count() {
        token_count if (id as usize) < token_count => Ok(()),
        token_count => Err(format!("token id {id} is outside the vocabulary of {token_count} tokens")),
    }
}

fn take_stop_strings(fields: &mut Fields, name: &str) -> Result<Vec<String>, ApiError> {
    let stop_strings = match fields.take_optional(name)? {
        None => Vec::new(),
        Some(Value::String(text)) => vec![text],
        Some(value) => serde_json::from_value(value).map_err(|error| fields.build_error(name, error))?,
    };
    if stop_strings.len() > MAX_STOP_COUNT {
        let reason = format!("expected at most {MAX_STOP_COUNT} strings, got {}", stop_strings.len());
        return Err(fields.build_error(name, reason));
    }
    match stop_strings.iter().find(|text| !(1..=MAX_STOP_BYTES).contains(&text.len())) {
        Some(text) => {
            Err(fields.build_error(name, format!("expected 1 to {MAX_STOP_BYTES} bytes a string, got {}", text.len())))
        }
        None => Ok(stop_strings),
    }
}
