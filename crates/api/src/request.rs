//! The request into which every protocol is translated, and its tokenization.

use crate::ServedModel;
use crate::attachments::{RequestImages, ResolvedBody};
use crate::caller::Caller;
use crate::error::ApiError;
use layerpool_chat::{ChatError, ChatInput, OutputParser};
use layerpool_types::{ContentHash, GenerationRequest, SamplingParameters};
use serde_json::{Number, json};
use std::sync::Arc;

/// A raw prompt belongs to the conversation that its first tokens identify.
const CONVERSATION_PREFIX_TOKENS: usize = 256;

pub struct Request {
    pub input: Input,
    pub parameter_names: ParameterNames,
    /// Lacks the parts that depend on the prompt.
    pub sampling: SamplingParameters,
    /// As the client wrote it, which may be negative.
    pub seed: Number,
    /// Not yet limited to the context. With 0, the request only puts its prompt into the cache.
    pub max_tokens: u64,
    pub stop_strings: Vec<String>,
    pub ignores_eos: bool,
    pub is_streamed: bool,
    pub is_flex: bool,
    pub user: Option<String>,
    pub safety_identifier: Option<String>,
    pub cache_salt: Option<String>,
}

pub enum Input {
    Chat(Box<ChatInput>),
    Text(String),
    Tokens(Vec<u32>),
}

/// The protocol's names for the parameters that errors refer to.
#[derive(Clone, Copy)]
pub struct ParameterNames {
    pub input: &'static str,
    pub stop: &'static str,
    pub response_schema: &'static str,
}

#[derive(Clone)]
pub struct ValidRequest {
    pub model: Arc<ServedModel>,
    pub generation: GenerationRequest,
    /// `Request::max_tokens`.
    pub requested_max_tokens: u64,
    pub seed: Number,
    pub stop_strings: Vec<String>,
    /// `None` for raw completions.
    pub output_parser: Option<OutputParser>,
    pub allows_parallel_tool_calls: bool,
    pub is_streamed: bool,
    pub schema_parameter_name: &'static str,
}

#[derive(Default)]
struct Prompt {
    tokens: Vec<u32>,
    image_indexes: Vec<usize>,
    conversation_key: u64,
    is_follow_up: bool,
    output_parser: Option<OutputParser>,
    grammar: Option<String>,
}

impl Request {
    /// Whether it means something else to another model.
    pub fn has_token_ids(&self) -> bool {
        matches!(self.input, Input::Tokens(_)) || !self.sampling.logit_bias.is_empty()
    }
}

/// These methods block while they tokenize.
impl Request {
    pub fn count_prompt_tokens(mut self, images: &RequestImages, model: &ServedModel) -> Result<usize, ApiError> {
        Ok(self.encode_prompt(images, model)?.tokens.len())
    }

    pub fn validate_request(
        mut self,
        ResolvedBody { json, images, .. }: &ResolvedBody,
        model: Arc<ServedModel>,
        caller: &Caller,
    ) -> Result<ValidRequest, ApiError> {
        let mut prompt = self.encode_prompt(images, &model)?;
        let (prompt_token_count, context_tokens) = (prompt.tokens.len(), model.context_tokens);
        if prompt_token_count == 0 {
            return Err(ApiError::from_parameter(self.parameter_names.input, "the prompt has no tokens"));
        }
        if prompt_token_count >= context_tokens as usize {
            return Err(ApiError::from_context_overflow(
                self.parameter_names.input,
                prompt_token_count as u32,
                context_tokens,
            ));
        }
        if prompt.grammar.is_some() && self.ignores_eos {
            return Err(ApiError::from_parameter("ignore_eos", "constrained output cannot continue past its end"));
        }
        let schema_parameter_name = self.get_schema_parameter_name();
        let mut sampling = SamplingParameters { grammar: prompt.grammar, ..self.sampling };
        if let Some(penalty) = &mut sampling.repetition_penalty {
            penalty.prompt_tokens =
                prompt.tokens[prompt_token_count.saturating_sub(penalty.window_tokens as usize)..].to_vec();
        }
        let checkpoint_position = (caller.has_shared_scope(self.cache_salt.as_deref()))
            .then(|| (prompt_token_count - count_suffix_tokens(&self.input, &prompt.tokens, &model)) as u32);
        let cache_labels = vec![self.user, self.safety_identifier, self.cache_salt];
        let images = images.tag_prompt(&mut prompt.tokens, &prompt.image_indexes, &model.tokenizer);
        let public_prefix = match &self.input {
            Input::Chat(input) => model.find_public_prefix(input, &prompt.tokens, caller),
            Input::Text(_) | Input::Tokens(_) => None,
        };
        let generation = GenerationRequest {
            prompt: prompt.tokens,
            images: images.map_err(|error| ApiError::from_parameter(self.parameter_names.input, error))?,
            max_tokens: self.max_tokens.clamp(1, u64::from(context_tokens) - prompt_token_count as u64) as u32,
            stop_tokens: if self.ignores_eos { Vec::new() } else { model.tokenizer.get_stop_tokens().to_vec() },
            sampling,
            user_key: caller.get_queue_key(),
            cache_scope: caller.derive_cache_scope(&cache_labels),
            public_prefix,
            cache_generation: caller.cache_generation,
            checkpoint_position,
            conversation_key: prompt.conversation_key,
            is_follow_up: prompt.is_follow_up,
            is_flex: self.is_flex,
            was_accepted: false,
            may_end_early: !self.stop_strings.is_empty()
                || matches!(&self.input, Input::Chat(input) if !input.allows_parallel_tool_calls),
            resolved_name: Some(model.build_resolved_name(json)),
        };
        let allows_parallel_tool_calls = matches!(&self.input, Input::Chat(input) if input.allows_parallel_tool_calls);
        let Self { seed, stop_strings, is_streamed, .. } = self;
        Ok(ValidRequest {
            model,
            generation,
            requested_max_tokens: self.max_tokens,
            seed,
            stop_strings,
            output_parser: prompt.output_parser,
            allows_parallel_tool_calls,
            is_streamed,
            schema_parameter_name,
        })
    }

    fn encode_prompt(&mut self, images: &RequestImages, model: &ServedModel) -> Result<Prompt, ApiError> {
        if let Input::Chat(input) = &mut self.input {
            input.images = images.build_texts();
        }
        let tokens = match &self.input {
            Input::Chat(input) => return self.encode_chat_prompt(input, images, model),
            Input::Text(text) => model.tokenizer.encode_prompt(text),
            Input::Tokens(tokens) => tokens.clone(),
        };
        let conversation_key = compute_key(&&tokens[..tokens.len().min(CONVERSATION_PREFIX_TOKENS)]);
        Ok(Prompt { tokens, conversation_key, ..Prompt::default() })
    }

    fn encode_chat_prompt(
        &self,
        input: &ChatInput,
        images: &RequestImages,
        model: &ServedModel,
    ) -> Result<Prompt, ApiError> {
        let input_name = self.parameter_names.input;
        let template = model.template.as_ref().map_err(|reason| ApiError::from_parameter(input_name, reason))?;
        let prompt = template.encode_chat(&model.tokenizer, input).map_err(|error| match error {
            ChatError::Template(_) => ApiError::from_parameter(input_name, error),
            ChatError::Schema(_) => build_schema_error(self.get_schema_parameter_name(), error),
        })?;
        let first_user_index = input.messages.iter().position(|message| message["role"] == "user").unwrap_or(0);
        let first_messages = &input.messages[..=first_user_index];
        let text_with_images =
            input.images.as_ref().and_then(|_| images.replace_delimiter(&json!(first_messages).to_string()));
        Ok(Prompt {
            tokens: prompt.tokens,
            image_indexes: prompt.image_indexes,
            conversation_key: text_with_images.as_ref().map_or_else(|| compute_key(&first_messages), compute_key),
            is_follow_up: input.messages.len() > first_user_index + 1,
            output_parser: Some(prompt.output_parser),
            grammar: prompt.grammar,
        })
    }

    fn get_schema_parameter_name(&self) -> &'static str {
        let has_response_schema = matches!(&self.input, Input::Chat(input) if input.response_schema.is_some());
        if has_response_schema { self.parameter_names.response_schema } else { "tools" }
    }
}

/// The last of `tokens` that the template has added after the final message. A follow-up may lack them, such as those
/// that open the reasoning. They are found as the common suffix with the prompt for another message.
fn count_suffix_tokens(input: &Input, tokens: &[u32], model: &ServedModel) -> usize {
    let (Input::Chat(input), Ok(template)) = (input, &model.template) else { return 0 };
    let other_input = ChatInput {
        messages: vec![json!({"role": "user", "content": "~"})],
        unix_seconds: input.unix_seconds,
        enable_thinking: input.enable_thinking,
        default_thinking: input.default_thinking,
        variables: input.variables.clone(),
        ..ChatInput::default()
    };
    let other_tokens = template.encode_chat(&model.tokenizer, &other_input).map_or(Vec::new(), |prompt| prompt.tokens);
    tokens[1..].iter().rev().zip(other_tokens.iter().rev()).take_while(|(token, other)| token == other).count()
}

pub fn build_schema_error(parameter_name: &'static str, reason: impl std::fmt::Display) -> ApiError {
    let message = format!("a schema cannot be enforced: {reason}");
    ApiError { code: "invalid_schema", ..ApiError::from_parameter(parameter_name, message) }
}

/// A hash that is equal on every node.
pub fn compute_key(value: &impl serde::Serialize) -> u64 {
    let hash = ContentHash::hash_value(value);
    u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}
