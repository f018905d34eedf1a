//! Seeded, uneven, multi-turn chat traffic.
//!
//! Lengths are in bytes, which are tokens for the synthetic models and an upper bound for real ones. Every request
//! sets `ignore_eos`, so that all servers produce the same number of tokens.
//!
//! Turn kinds and lengths come from a low-discrepancy sequence with seeded offsets, so that a run of a few dozen
//! requests already has the intended mix.

use super::TurnKind;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

/// Lengths are stated for this context, and shrink in proportion for a smaller one.
const FULL_LENGTH_CONTEXT_TOKENS: f64 = 4096.0;
/// An upper bound on what a chat template adds to one message.
pub(super) const MESSAGE_OVERHEAD_TOKENS: usize = 32;
/// What the template of the synthetic models adds to a turn.
const TURN_OVERHEAD_TOKENS: usize = 12;

/// Log-logistic distributions: (median, tail exponent, maximum).
const USER_MESSAGE_LENGTH: (f64, f64, f64) = (128.0, 0.42, 600.0);
const DOCUMENT_LENGTH: (f64, f64, f64) = (900.0, 0.12, 1600.0);
const OUTPUT_LENGTH: (f64, f64, f64) = (62.0, 0.45, 400.0);

/// The steps of the sequence, for the turn kind, the message length and the output length: the fractional parts of
/// the golden ratio, of the square root of 2 and of the square root of 3.
const QUANTILE_STEPS: [f64; 3] = [0.618_033_988_749_895, 0.414_213_562_373_095, 0.732_050_807_568_877];

/// (length, weight) of the system prompts that all users share.
const SYSTEM_PROMPTS: [(f64, u32); 3] = [(320.0, 6), (140.0, 3), (600.0, 1)];
const TURN_WEIGHTS: [(TurnKind, u32); 5] = [
    (TurnKind::FollowUp, 62),
    (TurnKind::FirstTurn, 16),
    (TurnKind::Regeneration, 8),
    (TurnKind::Edit, 8),
    (TurnKind::Document, 6),
];

const WORDS: &str = "the a of to and in for with on we our you please could should will client brand logo poster layout \
    grid margin colour palette typeface serif weight contrast print paper sample draft review deadline budget invoice \
    meeting notes sketch render texture light shadow window facade timber steel glass catalogue cover page headline \
    caption photo crop shorter clearer warmer bolder explain summarize rewrite compare list suggest three why how what";

/// One user, who holds one conversation at a time.
pub struct ChatUser {
    pub extra_answer_tokens: usize,
    random: ChaCha8Rng,
    traffic_seed: u64,
    user_index: usize,
    user_count: usize,
    /// Of the next request in the sequence that all users share.
    sequence_index: usize,
    context_tokens: usize,
    messages: Vec<Value>,
}

impl ChatUser {
    pub fn new(traffic_seed: u64, user_index: usize, user_count: usize, context_tokens: u32) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(traffic_seed);
        random.set_stream((SYSTEM_PROMPTS.len() + user_index) as u64);
        let context_tokens = context_tokens as usize;
        Self {
            extra_answer_tokens: 0,
            random,
            traffic_seed,
            user_index,
            user_count,
            sequence_index: user_index,
            context_tokens,
            messages: Vec::new(),
        }
    }

    /// Returns the next request. If the last one got no reply, it is edited or regenerated.
    pub fn create_request(&mut self) -> (TurnKind, Value) {
        let mut offsets = ChaCha8Rng::seed_from_u64(self.traffic_seed);
        let [kind_quantile, message_quantile, output_quantile] =
            QUANTILE_STEPS.map(|step| (offsets.random::<f64>() + step * self.sequence_index as f64).fract());
        self.sequence_index += self.user_count;
        let mut kind = TURN_WEIGHTS[select_weighted_index(&TURN_WEIGHTS, kind_quantile)].0;
        let max_tokens = self.compute_length(OUTPUT_LENGTH, output_quantile) + self.extra_answer_tokens;
        let distribution = if kind == TurnKind::Document { DOCUMENT_LENGTH } else { USER_MESSAGE_LENGTH };
        let length = self.compute_length(distribution, message_quantile);
        let message = create_message("user", &generate_text(&mut self.random, length));
        if matches!(kind, TurnKind::FollowUp | TurnKind::Document) && self.ends_with_role("user") {
            kind = TurnKind::Regeneration;
        }
        if matches!(kind, TurnKind::Edit | TurnKind::Regeneration) && self.ends_with_role("assistant") {
            self.messages.pop();
        }
        if kind == TurnKind::Edit {
            self.messages.pop();
        }
        if kind != TurnKind::Regeneration {
            self.messages.push(message.clone());
        }
        let has_history = self.messages.len() > 1;
        if kind == TurnKind::FirstTurn || !has_history || self.count_prompt_tokens() + max_tokens > self.context_tokens
        {
            kind = TurnKind::FirstTurn;
            let index = select_weighted_index(&SYSTEM_PROMPTS, self.random.random());
            self.messages = vec![self.create_system_message(index), message];
        }
        let mut request = create_chat_request(&self.messages, max_tokens, self.random.random::<u32>() >> 1);
        request["user"] = format!("user-{}", self.user_index).into();
        (kind, request)
    }

    pub fn add_reply(&mut self, text: &str) {
        self.messages.push(create_message("assistant", text));
    }

    /// One short request for each shared system prompt, which brings it into a server's cache.
    pub fn list_warm_up_requests(&self) -> Vec<Value> {
        let create_request =
            |index| create_chat_request(&[self.create_system_message(index), create_message("user", "hello")], 2, 0);
        (0..SYSTEM_PROMPTS.len()).map(create_request).collect()
    }

    fn create_system_message(&self, index: usize) -> Value {
        let mut random = ChaCha8Rng::seed_from_u64(self.traffic_seed);
        random.set_stream(index as u64);
        create_message("system", &generate_text(&mut random, self.scale_length(SYSTEM_PROMPTS[index].0)))
    }

    fn ends_with_role(&self, role: &str) -> bool {
        self.messages.last().is_some_and(|message| message["role"] == role)
    }

    fn count_prompt_tokens(&self) -> usize {
        let text_bytes: usize =
            self.messages.iter().filter_map(|message| message["content"].as_str()).map(str::len).sum();
        text_bytes + (self.messages.len() + 1) * MESSAGE_OVERHEAD_TOKENS
    }

    fn compute_length(&self, distribution: (f64, f64, f64), quantile: f64) -> usize {
        self.scale_length(compute_log_logistic_quantile(distribution, quantile))
    }

    fn scale_length(&self, length: f64) -> usize {
        ((length * (self.context_tokens as f64 / FULL_LENGTH_CONTEXT_TOKENS).min(1.0)) as usize).max(2)
    }
}

pub(super) fn compute_log_logistic_quantile((median, exponent, maximum): (f64, f64, f64), quantile: f64) -> f64 {
    (median * (quantile / (1.0 - quantile)).powf(exponent)).min(maximum)
}

/// The entry into whose share of the total weight `quantile` falls.
fn select_weighted_index<T>(entries: &[(T, u32)], quantile: f64) -> usize {
    let mut remaining = quantile * f64::from(entries.iter().map(|entry| entry.1).sum::<u32>());
    let exhausts_remainder = |entry: &(T, u32)| {
        remaining -= f64::from(entry.1);
        remaining < 0.0
    };
    entries.iter().position(exhausts_remainder).unwrap_or(0)
}

/// The prompt tokens of `request` that no earlier request contained, at one token for each byte.
pub(super) fn count_new_prompt_tokens(kind: TurnKind, request: &Value) -> usize {
    let last_message = request["messages"].as_array().and_then(|messages| messages.last()?["content"].as_str());
    last_message.filter(|_| kind != TurnKind::Regeneration).map_or(0, |text| text.len() + TURN_OVERHEAD_TOKENS)
}

pub fn create_message(role: &str, content: &str) -> Value {
    json!({"role": role, "content": content})
}

/// A streamed, sampled request for exactly `max_tokens` tokens. It names every filter, since defaults differ between
/// servers.
pub fn create_chat_request(messages: &[Value], max_tokens: usize, seed: u32) -> Value {
    json!({
        "messages": messages, "max_tokens": max_tokens, "seed": seed, "ignore_eos": true,
        "temperature": 0.8, "top_k": 40, "top_p": 0.95, "min_p": 0.0,
        "stream": true, "stream_options": {"include_usage": true},
    })
}

/// A request whose only message has `prompt_bytes` of text that depends on `seed`.
pub fn create_single_turn_request(prompt_bytes: usize, max_tokens: usize, seed: u32) -> Value {
    let text = generate_text(&mut ChaCha8Rng::seed_from_u64(seed.into()), prompt_bytes);
    create_chat_request(&[create_message("user", &text)], max_tokens, seed)
}

/// Exactly `byte_count` bytes of words, ending in a full stop.
pub fn generate_text(random: &mut impl Rng, byte_count: usize) -> String {
    let words: Vec<_> = WORDS.split(' ').collect();
    let mut text = String::new();
    while text.len() < byte_count {
        text += words.choose(random).expect("WORDS is not empty");
        text.push(' ');
    }
    text.truncate(byte_count.saturating_sub(1));
    text + "."
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Six users under an unlimited prefix cache. Returns (uncached prompt tokens per output token, the largest total
    /// length of a request).
    fn simulate_users(seed: u64, context_tokens: u32, token_limit: usize) -> (f64, usize) {
        let mut users: Vec<_> = (0..6).map(|index| (0, ChatUser::new(seed, index, 6, context_tokens))).collect();
        let (mut uncached_tokens, mut output_tokens, mut longest) = (0, 0, 0);
        while output_tokens < token_limit {
            let (own_tokens, user) = users.iter_mut().min_by_key(|entry| entry.0).unwrap();
            let (kind, request) = user.create_request();
            let max_tokens = request["max_tokens"].as_u64().unwrap() as usize;
            uncached_tokens += count_new_prompt_tokens(kind, &request);
            *own_tokens += max_tokens;
            output_tokens += max_tokens;
            longest = longest.max(user.count_prompt_tokens() + max_tokens);
            user.add_reply(&"x".repeat(max_tokens));
        }
        (uncached_tokens as f64 / output_tokens as f64, longest)
    }

    #[test]
    fn short_runs_have_two_to_three_uncached_prompt_tokens_per_output_token() {
        let ratios: crate::load::Distribution = (0..200).map(|seed| simulate_users(seed, 4096, 3000).0).collect();
        assert!(ratios.min > 1.7 && (2.3..2.7).contains(&ratios.p50) && ratios.p95 < 3.0, "{ratios:?}");
    }

    #[test]
    fn requests_fit_the_context() {
        for context_tokens in [512, 4096] {
            assert!(simulate_users(7, context_tokens, 100_000).1 <= context_tokens as usize);
        }
    }
}
