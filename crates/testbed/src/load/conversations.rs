//! Sends the turns of a [`TurnSchedule`] with a constant number of requests in flight.
//!
//! All users draw from one queue, so a server that delays a long prompt gets no more short ones in exchange. The queue
//! continues, untimed, until the last timed request has ended, so that each of them runs under the full load.

use super::prose::{Prose, estimate_tokens};
use super::schedule::{ScheduleOptions, Turn, TurnSchedule};
use super::{ChatClient, RequestRecord, create_chat_request, create_message, generate_text};
use crate::Endpoint;
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Two unrelated texts may begin with this many equal bytes.
const MAX_COMMON_PREFIX_BYTES: usize = 64;
/// Replaces the cut-off answer to a history, which a real model would imitate.
const HISTORY_ANSWER: &str = "I have read the notes, and will keep them in mind. What would you like to know?";
/// `estimate_tokens` of a whole conversation can be this much too low.
const ESTIMATE_MARGIN_PERCENT: usize = 8;

/// Hands out a schedule's turns, at most one at a time for each conversation.
pub struct TurnQueue {
    schedule: TurnSchedule,
    /// The conversations that have a request in flight.
    busy_indices: BTreeSet<usize>,
    /// Turns that are drawn and not sent, each with its index in the schedule.
    waiting_turns: Vec<(u64, Turn)>,
    drawn_count: u64,
}

impl TurnQueue {
    pub fn new(schedule: TurnSchedule) -> Self {
        Self { schedule, busy_indices: BTreeSet::new(), waiting_turns: Vec::new(), drawn_count: 0 }
    }

    /// The earliest unsent turn whose conversation has no request in flight, with its index in the schedule.
    pub fn take_ready_turn(&mut self) -> (u64, Turn) {
        loop {
            let is_ready = |(_, turn): &(u64, Turn)| !self.busy_indices.contains(&turn.conversation_index);
            if let Some(position) = self.waiting_turns.iter().position(is_ready) {
                self.busy_indices.insert(self.waiting_turns[position].1.conversation_index);
                return self.waiting_turns.remove(position);
            }
            self.waiting_turns.push((self.drawn_count, self.schedule.draw_turn()));
            self.drawn_count += 1;
        }
    }

    pub fn finish_turn(&mut self, turn: &Turn) {
        self.busy_indices.remove(&turn.conversation_index);
    }
}

pub struct ConversationLoad {
    turns: TurnQueue,
    options: ScheduleOptions,
    seed: u64,
    clients: Vec<ChatClient>,
    messages: BTreeMap<usize, Vec<Value>>,
    /// With the temperature. Without it, prompts are random words and answers have their scheduled length.
    prose: Option<(Prose, f64)>,
}

impl ConversationLoad {
    /// Conversation `i` uses `endpoints[i % endpoints.len()]`, and a `user` value of its own.
    pub fn new(
        random: &mut impl Rng,
        schedule: TurnSchedule,
        options: &ScheduleOptions,
        endpoints: &[Endpoint],
        event_timeout: Duration,
    ) -> Self {
        Self {
            turns: TurnQueue::new(schedule),
            options: options.clone(),
            seed: random.random(),
            clients: endpoints.iter().map(|endpoint| ChatClient::new(endpoint, event_timeout)).collect(),
            messages: BTreeMap::new(),
            prose: None,
        }
    }

    /// Makes the prompts English, and lets the answers end at the stop token.
    pub fn set_prose(&mut self, prose: Prose, temperature: f64) {
        self.prose = Some((prose, temperature));
    }

    /// Brings the conversations that are open at the start into the server's cache.
    pub async fn send_histories(&mut self) -> Result<()> {
        let turns = self.turns.schedule.history_turns.clone();
        let requests: Vec<_> =
            (0..).zip(&turns).map(|(index, &turn)| self.start_turn(self.seed, index, turn)).collect();
        for (turn, record) in turns.iter().zip(join_all(requests).await) {
            record.check_completion()?;
            self.finish_turn(turn, if self.prose.is_some() { HISTORY_ANSWER } else { &record.text });
        }
        Ok(())
    }

    /// Returns the timed requests in the order of the schedule, and the untimed ones, of which the last are cancelled.
    pub async fn run_timed_turns(mut self) -> Result<(Vec<RequestRecord>, Vec<RequestRecord>)> {
        let (request_count, user_count) = (self.options.request_count, self.turns.schedule.history_turns.len());
        let text_seed = !self.seed ^ self.options.text_seed;
        let (mut in_flight, mut records, mut untimed_records) = (FuturesUnordered::new(), BTreeMap::new(), Vec::new());
        while records.len() < request_count.into() {
            while in_flight.len() < user_count {
                let (index, turn) = self.turns.take_ready_turn();
                let request = self.start_turn(text_seed, index, turn);
                in_flight.push(async move { (index, turn, request.await) });
            }
            let (index, turn, record) = in_flight.next().await.context("no request is in flight")?;
            record.check_completion()?;
            self.finish_turn(&turn, &record.text);
            if index < request_count.into() {
                check_new_text_was_uncached(&turn, &record)?;
                records.insert(index, record);
            } else {
                untimed_records.push(record);
            }
        }
        self.clients.iter().for_each(|client| client.cancellation.cancel());
        untimed_records.extend(in_flight.map(|(.., record)| record).collect::<Vec<_>>().await);
        Ok((records.into_values().collect(), untimed_records))
    }

    /// The text depends on `text_seed` and `index`, and not on the order in which turns are sent.
    fn start_turn(&mut self, text_seed: u64, index: u64, turn: Turn) -> impl Future<Output = RequestRecord> + use<> {
        let mut random = ChaCha8Rng::seed_from_u64(text_seed);
        random.set_stream(index);
        let messages = self.messages.entry(turn.conversation_index).or_default();
        let mut request = match &self.prose {
            Some((prose, temperature)) => {
                let mut request = create_prose_request(prose, &mut random, &self.turns.schedule, &turn, messages);
                request["temperature"] = (*temperature).into();
                request
            }
            None => create_random_request(&mut random, &turn, messages),
        };
        request["user"] = format!("user-{}", turn.conversation_index).into();
        request["logprobs"] = true.into();
        let client = self.clients[turn.conversation_index % self.clients.len()].clone();
        async move { RequestRecord { kind: turn.kind, ..client.record_request(request).await } }
    }

    fn finish_turn(&mut self, turn: &Turn, answer: &str) {
        self.turns.finish_turn(turn);
        self.messages.entry(turn.conversation_index).or_default().push(create_message("assistant", answer));
    }
}

/// Appends the messages of `turn` to `messages`.
fn create_random_request(random: &mut impl Rng, turn: &Turn, messages: &mut Vec<Value>) -> Value {
    if turn.system_tokens > 0 {
        messages.push(create_message("system", &generate_text(random, turn.system_tokens)));
    }
    messages.push(create_message("user", &generate_text(random, turn.message_tokens)));
    create_chat_request(messages, turn.answer_tokens, random.random::<u32>() >> 1)
}

/// Appends the messages of `turn` to `messages`.
fn create_prose_request(
    prose: &Prose,
    random: &mut impl Rng,
    schedule: &TurnSchedule,
    turn: &Turn,
    messages: &mut Vec<Value>,
) -> Value {
    let follows_answer = messages.last().is_some_and(|message| message["content"] != HISTORY_ANSWER);
    if turn.system_tokens > 0 {
        messages.push(create_message("system", &prose.compose_system_prompt(random, turn.system_tokens)));
    }
    if schedule.history_turns.contains(turn) {
        messages.push(create_message("user", &prose.compose_history(random, turn.message_tokens)));
        return create_chat_request(messages, turn.answer_tokens, 0);
    }
    messages.push(create_message("user", &prose.compose_message(random, turn, follows_answer)));
    // The limit only ends an answer that runs on.
    let max_tokens = 2 * schedule.get_max_answer_tokens();
    let max_estimate = (schedule.context_tokens - max_tokens) * (100 - ESTIMATE_MARGIN_PERCENT) / 100;
    let estimate_message = |message: &Value| estimate_tokens(message["content"].as_str().unwrap_or_default());
    // Real answers can be longer than scheduled. Like a chat client, this then drops the oldest turns.
    while messages.len() > 2 && messages.iter().map(estimate_message).sum::<usize>() > max_estimate {
        messages.drain(1..3);
    }
    let mut request = create_chat_request(messages, max_tokens, random.random::<u32>() >> 1);
    request["ignore_eos"] = false.into();
    request
}

/// Fails if the server computed less than half of the turn's new text, which an earlier run must then have cached.
fn check_new_text_was_uncached(turn: &Turn, record: &RequestRecord) -> Result<()> {
    let usage = record.usage.context("the response has no usage")?;
    let new_bytes = turn.count_new_tokens().saturating_sub(MAX_COMMON_PREFIX_BYTES) as u64;
    let new_tokens = usage.prompt_tokens * new_bytes / record.request["messages"].to_string().len() as u64;
    let uncached_tokens = usage.prompt_tokens.saturating_sub(usage.cached_tokens);
    ensure!(
        2 * uncached_tokens >= new_tokens,
        "a request with about {new_tokens} new tokens had {uncached_tokens} uncached ones; pass another --text-seed"
    );
    Ok(())
}
