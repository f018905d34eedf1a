//! Loads beyond the chain's slots: many short chats, long prompts beside them, and more arrivals than it can serve.

use crate::layout::Layout;
use crate::ring::{Ring, VOCABULARY_SIZE};
use anyhow::{Result, bail};
use layerpool_types::{GenerationError, GenerationEvent, GenerationRequest};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeMap;

/// (prompt tokens, answer tokens)
const CHAT_LENGTHS: (usize, u32) = (110, 60);
const PASTE_LENGTHS: (usize, u32) = (4000, 1);

/// The requests in flight at which `simulate_overload` measures the capacity.
const CAPACITY_CHAT_COUNT: usize = 12;

/// Times are in seconds.
#[derive(Clone, Copy)]
struct Request {
    start_time: f64,
    first_token_time: Option<f64>,
    is_paste: bool,
}

/// Each request is another user's.
struct Clients<'a> {
    ring: Ring<'a>,
    open_requests: BTreeMap<u64, Request>,
    request_count: u64,
    token_count: u64,
    refusal_count: u64,
    random: SmallRng,
}

impl<'a> Clients<'a> {
    fn new(layout: &'a Layout, seed: u64) -> Self {
        let (ring, random) = (Ring::new(layout, seed), SmallRng::seed_from_u64(!seed));
        Self { ring, open_requests: BTreeMap::new(), request_count: 0, token_count: 0, refusal_count: 0, random }
    }

    fn start_request(&mut self, lengths: (usize, u32)) {
        let prompt = (0..lengths.0).map(|_| self.random.random_range(0..VOCABULARY_SIZE)).collect();
        let (id, start_time) = (self.request_count, self.ring.get_elapsed_seconds());
        self.request_count += 1;
        self.open_requests
            .insert(id, Request { start_time, first_token_time: None, is_paste: lengths == PASTE_LENGTHS });
        self.ring.submit_request(id, GenerationRequest { user_key: id, ..GenerationRequest::new(prompt, lengths.1) });
    }

    /// Returns the next request that completes, or `None` at `end_seconds`.
    fn wait_for_answer(&mut self, end_seconds: Option<f64>) -> Result<Option<Request>> {
        while let Some((id, event)) = self.ring.run_until(end_seconds)? {
            let Some(request) = self.open_requests.get_mut(&id) else { continue };
            match event {
                GenerationEvent::Token(_) => {
                    request.first_token_time.get_or_insert(self.ring.get_elapsed_seconds());
                    self.token_count += 1;
                }
                GenerationEvent::Finished(_) => return Ok(self.open_requests.remove(&id)),
                GenerationEvent::Failed(GenerationError::QueueFull) => {
                    self.open_requests.remove(&id);
                    self.refusal_count += 1;
                }
                GenerationEvent::Failed(error) => bail!("request {id} failed: {error}"),
                _ => {}
            }
        }
        Ok(None)
    }

    /// Waits for the next answer, and replaces it if it is a chat's. Returns its request and its time to the first token.
    fn continue_chats(&mut self) -> Result<(Request, f64)> {
        let Some(request) = self.wait_for_answer(None)? else { bail!("the chain is idle with open requests") };
        if !request.is_paste {
            // Equal lengths would keep the chats in step.
            let answer_tokens = self.random.random_range(CHAT_LENGTHS.1 / 2..=CHAT_LENGTHS.1 * 3 / 2);
            self.start_request((CHAT_LENGTHS.0, answer_tokens));
        }
        Ok((request, request.first_token_time.unwrap_or(f64::NAN) - request.start_time))
    }

    /// Starts `chat_count` chats, and waits for as many answers.
    fn start_chats(&mut self, chat_count: usize) -> Result<()> {
        (0..chat_count).for_each(|_| self.start_request(CHAT_LENGTHS));
        (0..chat_count).try_for_each(|_| self.continue_chats().map(|_| ()))
    }
}

pub struct CrowdResult {
    pub tokens_per_second: f64,
    pub refusal_count: u64,
    /// Times to the first token, in ascending order.
    pub chat_seconds: Vec<f64>,
    pub paste_seconds: Vec<f64>,
}

/// `chat_count` short chats, each followed at once by another. `paste_count` long prompts then arrive together.
pub fn simulate_crowd(layout: &Layout, chat_count: usize, paste_count: usize, seed: u64) -> Result<CrowdResult> {
    let mut clients = Clients::new(layout, seed);
    clients.start_chats(chat_count)?;
    let (start_seconds, start_token_count) = (clients.ring.get_elapsed_seconds(), clients.token_count);
    (0..paste_count).for_each(|_| clients.start_request(PASTE_LENGTHS));
    let (mut chat_seconds, mut paste_seconds) = (Vec::new(), Vec::new());
    while paste_seconds.len() < paste_count || chat_seconds.len() < 2 * chat_count {
        let (request, seconds) = clients.continue_chats()?;
        if request.is_paste { &mut paste_seconds } else { &mut chat_seconds }.push(seconds);
    }
    chat_seconds.sort_by(f64::total_cmp);
    let seconds = clients.ring.get_elapsed_seconds() - start_seconds;
    let tokens_per_second = (clients.token_count - start_token_count) as f64 / seconds;
    Ok(CrowdResult { tokens_per_second, refusal_count: clients.refusal_count, chat_seconds, paste_seconds })
}

/// Of the second half of a run, as fractions of the capacity.
#[derive(Debug)]
pub struct OverloadResult {
    pub goodput: f64,
    pub refused: f64,
    pub abandoned: f64,
}

/// Poisson arrivals at `load_factor` times the capacity, for four timeouts. Clients cancel after `timeout_factor` times
/// the latency at the capacity.
pub fn simulate_overload(layout: &Layout, load_factor: f64, timeout_factor: f64, seed: u64) -> Result<OverloadResult> {
    let capacity = simulate_crowd(layout, CAPACITY_CHAT_COUNT, 0, seed)?.tokens_per_second / f64::from(CHAT_LENGTHS.1);
    let timeout = timeout_factor * CAPACITY_CHAT_COUNT as f64 / capacity;
    let (mut clients, mut arrival_time) = (Clients::new(layout, seed), 0.0);
    let mut run_period = |end_time: f64| -> Result<OverloadResult> {
        let (mut completion_count, mut cancellation_count) = (0, 0);
        clients.refusal_count = 0;
        loop {
            let oldest =
                clients.open_requests.first_key_value().map(|(&id, request)| (id, request.start_time + timeout));
            let time = oldest.map_or(end_time, |(_, deadline)| deadline).min(arrival_time).min(end_time);
            if clients.wait_for_answer(Some(time))?.is_some() {
                completion_count += 1;
            } else if time == arrival_time {
                clients.start_request(CHAT_LENGTHS);
                arrival_time -= (1.0 - clients.random.random::<f64>()).ln() / (load_factor * capacity);
            } else if time == end_time {
                let [goodput, refused, abandoned] = [completion_count, clients.refusal_count, cancellation_count]
                    .map(|count| count as f64 / (2.0 * timeout * capacity));
                return Ok(OverloadResult { goodput, refused, abandoned });
            } else if let Some((id, _)) = oldest.filter(|(id, _)| clients.open_requests.remove(id).is_some()) {
                clients.ring.cancel_request(id);
                cancellation_count += 1;
            }
        }
    };
    run_period(2.0 * timeout)?;
    run_period(4.0 * timeout)
}
