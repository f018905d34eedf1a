//! Which leading tokens of a request are public.
//!
//! Public tokens are never cut out of a client's prompt. They are rendered from the published text and from
//! `TemplateSettings`, which hold no text of the client, and a request shares them only if it begins with all of them.

use super::SharedPrompt;
use crate::ServedModel;
use crate::caller::Caller;
use crate::fair_cache::FairCache;
use layerpool_chat::{ChatError, ChatInput, ChatTemplate};
use layerpool_types::{CacheScope, ContentHash, GenerationRequest, PAGE_TOKENS, PublicPrefix};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::{Value, json};

const PAGE_LENGTH: usize = PAGE_TOKENS as usize;
/// Text that follows the published one can merge with its last tokens, so these are not public.
const MERGE_MARGIN_TOKENS: usize = 8;
const MAX_CACHED_DIGEST_COUNT: usize = 1024;
/// Template variables that may precede the system message. Any other value than `PUBLIC_LEVELS` is the client's text.
const PUBLIC_VARIABLES: [&str; 2] = ["reasoning_effort", "verbosity"];
const PUBLIC_LEVELS: [&str; 6] = ["minimal", "low", "medium", "high", "xhigh", "max"];

/// What a template may print before the end of the system message.
#[derive(Serialize)]
struct TemplateSettings {
    /// A midnight.
    unix_seconds: i64,
    enable_thinking: Option<bool>,
    has_tools: bool,
    /// For `PUBLIC_VARIABLES`.
    levels: [Option<&'static str>; 2],
}

impl TemplateSettings {
    fn for_today(enable_thinking: Option<bool>) -> Self {
        let unix_seconds = crate::round_down_to_day(crate::get_unix_seconds() as i64);
        Self { unix_seconds, enable_thinking, has_tools: false, levels: [None; 2] }
    }

    fn from_input(input: &ChatInput) -> Self {
        let find_level = |name| {
            PUBLIC_LEVELS.into_iter().find(|level| input.variables.get(name).is_some_and(|value| value == level))
        };
        Self {
            unix_seconds: crate::round_down_to_day(input.unix_seconds),
            enable_thinking: input.enable_thinking.or(input.default_thinking),
            has_tools: !input.tools.is_empty(),
            levels: PUBLIC_VARIABLES.map(find_level),
        }
    }

    /// A conversation in which everything but `text` and these settings is `placeholder`, or ends with it.
    fn build_input(&self, text: &str, placeholder: &str) -> ChatInput {
        let function = json!({"name": format!("f{placeholder}"), "description": placeholder, "parameters": {"type": "object", "properties": {}}});
        let levels = PUBLIC_VARIABLES.into_iter().zip(self.levels);
        ChatInput {
            messages: vec![
                json!({"role": "system", "content": format!("{text}{placeholder}")}),
                json!({"role": "user", "content": format!("?{placeholder}")}),
            ],
            tools: Vec::from_iter(self.has_tools.then(|| json!({"type": "function", "function": function}))),
            allows_parallel_tool_calls: true,
            unix_seconds: self.unix_seconds,
            enable_thinking: self.enable_thinking,
            variables: levels.filter_map(|(name, level)| Some((name.to_owned(), Value::from(level?)))).collect(),
            ..ChatInput::default()
        }
    }
}

/// Identifies public tokens.
#[derive(Clone, Copy)]
struct PrefixDigest {
    token_count: usize,
    hash: ContentHash,
}

/// By the hash of a text and its `TemplateSettings`.
pub struct PrefixDigestCache(Mutex<FairCache<ContentHash, Option<PrefixDigest>>>);

impl Default for PrefixDigestCache {
    fn default() -> Self {
        Self(Mutex::new(FairCache::new(MAX_CACHED_DIGEST_COUNT)))
    }
}

/// The flex requests that put one shared prompt into a chain's cache.
pub struct PromptRequests {
    /// Of a request with this system prompt and a question of one character.
    pub token_count: usize,
    /// The error says why there is none.
    pub requests: Result<Vec<GenerationRequest>, String>,
}

/// These methods block while they tokenize.
impl ServedModel {
    /// `tokens` are the prompt for `input`.
    pub(crate) fn find_public_prefix(
        &self,
        input: &ChatInput,
        tokens: &[u32],
        caller: &Caller,
    ) -> Option<PublicPrefix> {
        let message = input.messages.first().filter(|message| message["role"] == "system")?["content"].as_str()?;
        let (template, settings) = (self.template.as_ref().ok()?, TemplateSettings::from_input(input));
        let find_digest = |text: &str| {
            let (key, cache) = (ContentHash::hash_value(&(text, &settings)), &self.prefix_digests.0);
            let cached_digest = cache.lock().find_value(&key);
            cached_digest.unwrap_or_else(|| {
                let public_tokens =
                    self.encode_public_tokens(template, text, &settings).ok().and_then(|(_, tokens)| tokens);
                let digest = public_tokens
                    .map(|tokens| PrefixDigest { token_count: tokens.len(), hash: ContentHash::hash_value(&tokens) });
                cache.lock().insert_value(caller.get_queue_key(), key, digest, 1);
                digest
            })
        };
        let digests = caller.shared_prompts.iter().filter_map(|prompt| find_digest(prompt.find_spelling(message)?));
        let is_prefix = |digest: &PrefixDigest| {
            tokens.get(..digest.token_count).is_some_and(|prefix| ContentHash::hash_value(&prefix) == digest.hash)
        };
        let token_count = digests.filter(is_prefix).map(|digest| digest.token_count).max()?;
        Some(build_public_prefix(token_count, caller.cache_generation))
    }

    /// The tokens of a request with the system prompt `text`, if they leave no room for an answer.
    pub fn count_excessive_tokens(&self, text: &str) -> Option<usize> {
        let input = TemplateSettings::for_today(None).build_input(text, "");
        let token_count = self.template.as_ref().ok()?.encode_chat(&self.tokenizer, &input).ok()?.tokens.len();
        (token_count >= self.context_tokens as usize).then_some(token_count)
    }

    /// One request for each distinct prefix that clients with default settings send today: the text as the chat page
    /// sends it and as its file has it, with each state of the thinking switch.
    pub fn build_prompt_requests(&self, prompt: &SharedPrompt, cache_generation: u64) -> PromptRequests {
        let mut token_count = 0;
        let mut build_requests = || {
            let template = self.template.as_ref().map_err(|_| "the model has no usable chat template")?;
            let mut texts = vec![prompt.build_normalized_text(), prompt.get_original_text().to_owned()];
            texts.dedup();
            let mut requests = Vec::<GenerationRequest>::new();
            for (text, enable_thinking) in
                texts.iter().flat_map(|text| [None, Some(false), Some(true)].map(|switch| (text, switch)))
            {
                let settings = TemplateSettings::for_today(enable_thinking);
                let (count, tokens) =
                    self.encode_public_tokens(template, text, &settings).map_err(|error| error.to_string())?;
                if token_count == 0 {
                    token_count = count;
                }
                let is_new = |tokens: &Vec<u32>| requests.iter().all(|request| request.prompt != *tokens);
                let tokens = tokens.filter(|tokens| count < self.context_tokens as usize && is_new(tokens));
                requests.extend(tokens.map(|tokens| build_flex_request(tokens, cache_generation)));
            }
            match requests.is_empty() {
                true if token_count >= self.context_tokens as usize => {
                    Err(format!("it exceeds the context of {} tokens", self.context_tokens))
                }
                true => Err(format!("less than one page of {PAGE_TOKENS} tokens precedes the question")),
                false => Ok(requests),
            }
        };
        let requests = build_requests();
        PromptRequests { token_count, requests }
    }

    /// Returns the length of a minimal request, and its public tokens if they fill a page. Those are whole pages and one
    /// further token, on which the last page of a prediction layer depends.
    fn encode_public_tokens(
        &self,
        template: &ChatTemplate,
        text: &str,
        settings: &TemplateSettings,
    ) -> Result<(usize, Option<Vec<u32>>), ChatError> {
        let encode_input = |placeholder| {
            Ok::<_, ChatError>(template.encode_chat(&self.tokenizer, &settings.build_input(text, placeholder))?.tokens)
        };
        let (tokens, other_tokens) = (encode_input("")?, encode_input("a")?);
        let common_count = tokens.iter().zip(&other_tokens).take_while(|(token, other)| token == other).count();
        let page_count = common_count.saturating_sub(MERGE_MARGIN_TOKENS + 1) / PAGE_LENGTH;
        Ok((tokens.len(), (page_count > 0).then(|| tokens[..=page_count * PAGE_LENGTH].to_vec())))
    }
}

/// All prompts have one scope, so an edited prompt keeps its pages up to the first change.
fn build_public_prefix(token_count: usize, cache_generation: u64) -> PublicPrefix {
    let scope = CacheScope(ContentHash::hash_value(&("layerpool public scope", cache_generation)).0);
    PublicPrefix { scope, page_count: (token_count / PAGE_LENGTH) as u32 }
}

fn build_flex_request(public_tokens: Vec<u32>, cache_generation: u64) -> GenerationRequest {
    GenerationRequest {
        public_prefix: Some(build_public_prefix(public_tokens.len(), cache_generation)),
        cache_generation,
        conversation_key: crate::request::compute_key(&public_tokens),
        is_flex: true,
        ..GenerationRequest::new(public_tokens, 1)
    }
}
