//! A fixed set of chat requests that every server, fast or slow, answers in full.
//!
//! Each user opens a conversation before the timing starts, and then receives an equal share of the output tokens.
//! Only the text of earlier replies differs between servers; all lengths are equal.

use super::traffic::count_new_prompt_tokens;
use super::{ChatClient, ChatUser, RequestRecord, TurnKind, create_message};
use crate::Endpoint;
use anyhow::Result;
use futures::future::try_join_all;
use rand::Rng;
use serde_json::Value;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use tokio_util::sync::CancellationToken;

/// New prompt tokens per output token, which is the traffic's average over a long run.
const TARGET_PREFILL_RATIO: f64 = 2.5;
/// A short script's ratio depends on whether it has a pasted document, so the closest of this many is used.
const CANDIDATE_COUNT: usize = 64;
/// The reply length of the untimed first turn.
const OPENING_REPLY_TOKENS: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct ChatScript {
    traffic_seed: u64,
    user_count: usize,
    context_tokens: u32,
    tokens_per_user: usize,
}

/// A script whose first turns a server has answered.
pub struct OpenedScript {
    users: Vec<(ScriptedUser, ChatClient)>,
}

struct ScriptedUser {
    user: ChatUser,
    remaining_tokens: usize,
    /// The latest request, with its original `max_tokens`.
    last_request: Value,
}

impl ChatScript {
    /// Draws a script with `output_tokens` in all, rounded up to a multiple of `user_count`.
    pub fn draw_script(random: &mut impl Rng, user_count: usize, context_tokens: u32, output_tokens: usize) -> Self {
        let tokens_per_user = output_tokens.div_ceil(user_count);
        let create_candidate = |_| {
            let script = Self { traffic_seed: random.random(), user_count, context_tokens, tokens_per_user };
            ((script.compute_prefill_ratio() - TARGET_PREFILL_RATIO).abs(), script)
        };
        let best = (0..CANDIDATE_COUNT).map(create_candidate).min_by(|left, right| left.0.total_cmp(&right.0));
        best.expect("CANDIDATE_COUNT is positive").1
    }

    /// Bytes of new messages per output token. With one token for each byte, no cache can prefill less.
    pub fn compute_prefill_ratio(&self) -> f64 {
        let new_tokens: usize =
            self.simulate_requests().iter().map(|(kind, request)| count_new_prompt_tokens(*kind, request)).sum();
        new_tokens as f64 / (self.tokens_per_user * self.user_count) as f64
    }

    /// Sends each user's system prompts and first turn. User `i` uses `endpoints[i % endpoints.len()]`.
    pub async fn open_conversations(&self, endpoints: &[Endpoint], event_timeout: Duration) -> Result<OpenedScript> {
        let open_conversation = async |(user_index, endpoint)| {
            let (mut user, client) = (self.create_user(user_index), ChatClient::new(endpoint, event_timeout));
            for request in self.list_system_prompt_requests(user_index) {
                client.complete_request(request).await?;
            }
            let record = client.complete_request(user.create_opening_request()).await?;
            user.user.add_reply(&record.text);
            anyhow::Ok((user, client))
        };
        let users = try_join_all((0..self.user_count).zip(endpoints.iter().cycle()).map(open_conversation)).await?;
        Ok(OpenedScript { users })
    }

    /// Requests that cache the system prompts of the timed conversations of `user_index`, in that user's cache scope.
    /// Servers then compute the same timed tokens whether or not they share their cache between users.
    fn list_system_prompt_requests(&self, user_index: usize) -> Vec<Value> {
        let shorten_request = |(_, mut request): (TurnKind, Value)| {
            request["messages"][1] = create_message("user", "hello");
            request["max_tokens"] = OPENING_REPLY_TOKENS.into();
            request
        };
        let requests = self.simulate_user_requests(user_index).into_iter();
        requests.filter(|(kind, _)| *kind == TurnKind::FirstTurn).map(shorten_request).collect()
    }

    fn simulate_requests(&self) -> Vec<(TurnKind, Value)> {
        (0..self.user_count).flat_map(|user_index| self.simulate_user_requests(user_index)).collect()
    }

    /// The timed requests of `user_index`, with placeholders for the replies.
    fn simulate_user_requests(&self, user_index: usize) -> Vec<(TurnKind, Value)> {
        let (mut user, mut requests) = (self.create_user(user_index), Vec::new());
        user.create_opening_request();
        user.user.add_reply(&"x".repeat(OPENING_REPLY_TOKENS));
        while let Some((kind, request)) = user.create_timed_request() {
            user.user.add_reply(&"x".repeat(get_max_tokens(&request)));
            requests.push((kind, request));
        }
        requests
    }

    fn create_user(&self, user_index: usize) -> ScriptedUser {
        let user = ChatUser::new(self.traffic_seed, user_index, self.user_count, self.context_tokens);
        ScriptedUser { user, remaining_tokens: self.tokens_per_user, last_request: Value::Null }
    }
}

impl OpenedScript {
    /// Returns the timed requests. A user that has finished regenerates its last answer, unrecorded, until all have:
    /// that keeps every user in flight and adds no new prompt.
    pub async fn run_timed_turns(self) -> Result<Vec<RequestRecord>> {
        let (unfinished_count, all_finished) = (AtomicUsize::new(self.users.len()), CancellationToken::new());
        let run_user = async |(mut user, client): (ScriptedUser, ChatClient)| {
            let mut records = Vec::new();
            while let Some((kind, request)) = user.create_timed_request() {
                let record = client.complete_request(request).await?;
                user.user.add_reply(&record.text);
                records.push(RequestRecord { kind, ..record });
            }
            if unfinished_count.fetch_sub(1, Ordering::Relaxed) == 1 {
                all_finished.cancel();
            }
            while let Some(result) =
                all_finished.run_until_cancelled(client.complete_request(user.last_request.clone())).await
            {
                result?;
            }
            anyhow::Ok(records)
        };
        Ok(try_join_all(self.users.into_iter().map(run_user)).await?.concat())
    }
}

impl ScriptedUser {
    fn create_opening_request(&mut self) -> Value {
        let mut request = self.user.create_request().1;
        request["max_tokens"] = OPENING_REPLY_TOKENS.into();
        request
    }

    /// The last request is shortened to the user's remaining tokens.
    fn create_timed_request(&mut self) -> Option<(TurnKind, Value)> {
        if self.remaining_tokens == 0 {
            return None;
        }
        let (kind, mut request) = self.user.create_request();
        self.last_request = request.clone();
        let max_tokens = get_max_tokens(&request).min(self.remaining_tokens);
        request["max_tokens"] = max_tokens.into();
        self.remaining_tokens -= max_tokens;
        Some((kind, request))
    }
}

fn get_max_tokens(request: &Value) -> usize {
    request["max_tokens"].as_u64().expect("create_chat_request sets max_tokens") as usize
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    #[test]
    fn short_and_long_scripts_have_the_requested_tokens_and_the_target_prefill_ratio() {
        for (seed, output_tokens) in (0..24).zip([600, 900, 1200, 3000].into_iter().cycle()) {
            let script = ChatScript::draw_script(&mut ChaCha8Rng::seed_from_u64(seed), 6, 4096, output_tokens);
            let requests = script.simulate_requests();
            assert_eq!(requests.iter().map(|entry| get_max_tokens(&entry.1)).sum::<usize>(), output_tokens);
            let ratio = script.compute_prefill_ratio();
            assert!((2.3..2.7).contains(&ratio), "seed {seed}, {output_tokens} tokens: ratio {ratio}");
        }
    }
}
