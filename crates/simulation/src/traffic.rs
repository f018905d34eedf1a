//! The testbed's scenarios, with token ids in place of text.

use crate::layout::Layout;
use crate::ring::{Ring, StepTimes, VOCABULARY_SIZE};
use crate::stage::BusyTimes;
use anyhow::{Result, bail};
use layerpool_testbed::bench::Scenario;
use layerpool_testbed::load::{RequestRecord, ScheduleOptions, Turn, TurnQueue, TurnSchedule};
use layerpool_types::{GenerationEvent, GenerationRequest, TrafficTotals};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeMap;

/// What the synthetic models' chat template adds to a turn.
const TEMPLATE_TOKENS: usize = 20;

/// The timed requests of one run.
pub struct RunResult {
    pub records: Vec<RequestRecord>,
    /// The fraction of the time in which each stage had work.
    pub busy_fractions: Vec<f64>,
    pub busy_times: Vec<BusyTimes>,
    pub seconds: f64,
    pub traffic: TrafficTotals,
    pub step_times: StepTimes,
    /// The most prompt rows that a stage has held.
    pub peak_buffered_rows: u64,
}

struct Clients<'a> {
    ring: Ring<'a>,
    conversations: BTreeMap<usize, Vec<u32>>,
    open_requests: BTreeMap<u64, (Turn, RequestRecord)>,
    random: SmallRng,
}

impl<'a> Clients<'a> {
    fn new(layout: &'a Layout, seed: u64) -> Self {
        let (conversations, open_requests) = Default::default();
        Self { ring: Ring::new(layout, seed), conversations, open_requests, random: SmallRng::seed_from_u64(!seed) }
    }

    fn start_turn(&mut self, id: u64, turn: Turn) {
        let tokens = self.conversations.entry(turn.conversation_index).or_default();
        let new_count = turn.count_new_tokens() + TEMPLATE_TOKENS;
        tokens.extend((0..new_count).map(|_| self.random.random_range(0..VOCABULARY_SIZE)));
        let mut request = GenerationRequest::new(tokens.clone(), turn.answer_tokens as u32);
        request.sampling.seed = self.random.random();
        [request.user_key, request.conversation_key] = [turn.conversation_index as u64; 2];
        let record =
            RequestRecord { kind: turn.kind, start_time: self.ring.get_elapsed_seconds(), ..Default::default() };
        self.open_requests.insert(id, (turn, record));
        self.ring.submit_request(id, request);
    }

    fn wait_for_answer(&mut self) -> Result<(u64, Turn, RequestRecord)> {
        loop {
            match self.ring.run_until_event()? {
                (id, GenerationEvent::Token(token)) => {
                    let (turn, record) = self.open_requests.get_mut(&id).expect("the request is open");
                    record.end_time = self.ring.get_elapsed_seconds();
                    record.chunk_times.push(record.end_time);
                    self.conversations.entry(turn.conversation_index).or_default().push(token.id);
                }
                (id, GenerationEvent::Finished(_)) => {
                    let (turn, record) = self.open_requests.remove(&id).expect("the request is open");
                    return Ok((id, turn, record));
                }
                (id, GenerationEvent::Failed(error)) => bail!("request {id} failed: {error}"),
                _ => {}
            }
        }
    }

    /// Starts all `turns` at once, and waits for their answers.
    fn run_turns(&mut self, turns: &[Turn]) -> Result<Vec<RequestRecord>> {
        (0..).zip(turns).for_each(|(index, &turn)| self.start_turn(!index, turn));
        turns.iter().map(|_| Ok(self.wait_for_answer()?.2)).collect()
    }

    fn build_result(mut self, records: Vec<RequestRecord>) -> RunResult {
        let start_seconds = records.iter().map(|record| record.start_time).fold(f64::INFINITY, f64::min);
        let seconds = self.ring.get_elapsed_seconds() - start_seconds;
        let busy_times = self.ring.take_busy_times();
        RunResult {
            records,
            traffic: self.ring.traffic,
            step_times: self.ring.step_times,
            peak_buffered_rows: self.ring.peak_buffered_rows,
            busy_fractions: busy_times.iter().map(|times| times.compute_total() / seconds).collect(),
            busy_times,
            seconds,
        }
    }
}

fn draw_schedule(layout: &Layout, options: &ScheduleOptions, seed: u64) -> TurnSchedule {
    let (mut random, chain) = (Scenario::RealChat.create_random(seed), &layout.chain);
    TurnSchedule::draw_schedule(&mut random, options, chain.slot_count as usize, chain.context_tokens)
}

/// The untimed first turns of `simulate_chat`.
pub fn simulate_histories(layout: &Layout, options: &ScheduleOptions, seed: u64) -> Result<RunResult> {
    let mut clients = Clients::new(layout, seed);
    let records = clients.run_turns(&draw_schedule(layout, options, seed).history_turns)?;
    Ok(clients.build_result(records))
}

/// The turns of `testbed measure --scenarios real-chat` with the same `seed` and `options`.
pub fn simulate_chat(layout: &Layout, options: &ScheduleOptions, seed: u64) -> Result<RunResult> {
    let (user_count, request_count) = (layout.chain.slot_count as usize, usize::from(options.request_count));
    let (schedule, mut clients) = (draw_schedule(layout, options, seed), Clients::new(layout, seed));
    clients.run_turns(&schedule.history_turns)?;
    clients.ring.take_busy_times();
    (clients.ring.traffic, clients.ring.step_times) = Default::default();
    let (mut turns, mut records) = (TurnQueue::new(schedule), Vec::new());
    while records.len() < request_count {
        while clients.open_requests.len() < user_count {
            let (index, turn) = turns.take_ready_turn();
            clients.start_turn(index, turn);
        }
        let (index, turn, record) = clients.wait_for_answer()?;
        turns.finish_turn(&turn);
        records.extend((index < request_count as u64).then_some(record));
    }
    Ok(clients.build_result(records))
}

/// `request_count` simultaneous first turns in an empty chain.
pub fn simulate_burst(layout: &Layout, request_count: u32, lengths: (usize, usize), seed: u64) -> Result<RunResult> {
    let (message_tokens, answer_tokens) = (lengths.0.saturating_sub(TEMPLATE_TOKENS), lengths.1);
    let mut clients = Clients::new(layout, seed);
    let create_turn = |conversation_index| Turn {
        conversation_index,
        kind: Default::default(),
        system_tokens: 0,
        message_tokens,
        answer_tokens,
    };
    let records = clients.run_turns(&Vec::from_iter((0..request_count as usize).map(create_turn)))?;
    Ok(clients.build_result(records))
}
