//! Runs the scheduler against a mock chain whose KV cell holds a hash of the whole prefix, so that any stale,
//! overwritten or wrongly shared page changes the output.

use super::*;
use rand::{Rng, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};

const PAGE_LENGTH: usize = PAGE_TOKENS as usize;
pub const CONFIG: SchedulerConfig = SchedulerConfig {
    epoch: 7,
    slot_count: 3,
    context_tokens: 320,
    vocabulary_size: 4,
    chunk_rows: 40,
    window_rows: 160,
    session_chunk_count: 3,
    decode_cost: DecodeCost { per_batch: 20.0, per_row: 1.0, per_row_and_position: 0.0 },
    is_speculation_enabled: true,
};

fn extend_hash(hash: u64, token: u32) -> u64 {
    (hash ^ u64::from(token + 1)).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(23)
}

/// Mostly predictable from `previous_token`, so that drafts are accepted to every length.
fn select_token(hash: u64, previous_token: u32) -> u32 {
    let increment = if (hash >> 50).is_multiple_of(5) { (hash >> 40) as u32 } else { 1 };
    (previous_token + increment) % CONFIG.vocabulary_size
}

fn generate_expected(request: &GenerationRequest) -> Vec<u32> {
    let mut hash = request.prompt.iter().fold(0, |hash, &token| extend_hash(hash, token));
    let mut tokens = Vec::new();
    while tokens.len() < request.max_tokens as usize && !ends_with_stop_token(request, &tokens) {
        let token = select_token(hash, *tokens.last().or(request.prompt.last()).unwrap());
        hash = extend_hash(hash, token);
        tokens.push(token);
    }
    tokens
}

fn ends_with_stop_token(request: &GenerationRequest, tokens: &[u32]) -> bool {
    tokens.last().is_some_and(|token| request.stop_tokens.contains(token))
}

struct MockChain {
    scheduler: Scheduler,
    pages: Vec<[(u32, u64); PAGE_LENGTH]>,
    tables: BTreeMap<u32, Vec<u32>>,
    pending: BTreeMap<u32, VecDeque<(Work, Vec<u32>)>>,
    events: BTreeMap<RequestId, Vec<GenerationEvent>>,
    steps: Vec<DecodeStep>,
}

impl MockChain {
    fn new(config: SchedulerConfig) -> Self {
        Self {
            scheduler: Scheduler::new(config),
            pages: vec![[(0, 0); PAGE_LENGTH]; count_pages(CONFIG.slot_count, CONFIG.context_tokens) as usize],
            tables: BTreeMap::new(),
            pending: BTreeMap::new(),
            events: BTreeMap::new(),
            steps: Vec::new(),
        }
    }

    fn collect_outputs(&mut self) {
        while let Some(output) = self.scheduler.poll_output() {
            match output {
                Output::Work(work, tokens) => self.pending.entry(work.slot).or_default().push_back((work, tokens)),
                Output::Event(id, event) => self.events.entry(id).or_default().push(event),
                Output::DecodeStep(step) => self.steps.push(step),
            }
        }
        let row_counts = self.pending.values().flatten().map(|(work, _)| work.row_count - u32::from(work.is_decode()));
        assert!(row_counts.sum::<u32>() <= CONFIG.window_rows);
    }

    /// Runs the oldest work of a random slot, and returns whether there was any.
    fn run_step(&mut self, random: &mut ChaCha8Rng) -> bool {
        self.collect_outputs();
        let Some(queue) = self.pending.values_mut().filter(|queue| !queue.is_empty()).choose(random) else {
            return false;
        };
        let (work, tokens) = queue.pop_front().unwrap();
        let table = self.tables.entry(work.slot).or_default();
        if let Some(session_setup) = &work.session_setup {
            table.clear();
            if let Some(copy) = session_setup.page_copy {
                self.pages[copy.destination as usize] = self.pages[copy.source as usize];
            }
        }
        table.extend(&work.new_pages);
        assert!(work.get_end_position() <= CONFIG.context_tokens && tokens.ends_with(&work.draft_tokens));
        let (mut hash, mut samples) = (0, Vec::<SampledToken>::new());
        for position in 0..work.get_end_position() as usize {
            let cell = &mut self.pages[table[position / PAGE_LENGTH] as usize][position % PAGE_LENGTH];
            if let Some(row) = position.checked_sub(work.start_position as usize) {
                *cell = (tokens[row], extend_hash(hash, tokens[row]));
            }
            hash = extend_hash(hash, cell.0);
            assert_eq!(cell.1, hash, "position {position} of slot {} holds KV of another prefix", work.slot);
            let is_sampled = position + work.count_sampled_rows() >= work.get_end_position() as usize;
            if is_sampled && samples.iter().zip(&work.draft_tokens).all(|(sample, &draft)| sample.id == draft) {
                samples.push(SampledToken { id: select_token(hash, cell.0), ..SampledToken::default() });
            }
        }
        let completion = Completion {
            slot: work.slot,
            end_position: work.get_end_position(),
            decode_serial: None,
            tokens: samples,
            timing: Timing { compute_nanoseconds: 1 << 40, solo_nanoseconds: 1 << 30, ..work.timing },
        };
        self.scheduler.handle_completion(completion, Instant::now()).unwrap();
        true
    }

    fn run_until_idle(&mut self) {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        while self.run_step(&mut random) {}
    }

    fn list_tokens(&self, id: RequestId) -> Vec<u32> {
        let get_token = |event: &GenerationEvent| match event {
            GenerationEvent::Token(token) => Some(token.id),
            _ => None,
        };
        self.events[&id].iter().filter_map(get_token).collect()
    }
}

#[test]
fn random_traffic_with_shared_prefixes_drafts_and_cancellations_is_exact() {
    let mut draft_outcomes = BTreeSet::new();
    for seed in 0..100 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let is_speculation_enabled = seed % 4 > 0;
        let mut chain = MockChain::new(SchedulerConfig { is_speculation_enabled, ..CONFIG });
        let mut requests: Vec<GenerationRequest> = Vec::new();
        let mut cancelled = Vec::new();
        for id in 0..60 {
            let mut prompt = match requests.iter().choose(&mut random) {
                Some(earlier) => [earlier.prompt.clone(), generate_expected(earlier)].concat(),
                None => Vec::new(),
            };
            prompt.truncate(random.random_range(0..500));
            prompt.extend((0..random.random_range(1..150)).map(|_| random.random_range(0..CONFIG.vocabulary_size)));
            prompt.truncate(CONFIG.context_tokens as usize - 1);
            let max_tokens = random.random_range(1..40).min(CONFIG.context_tokens - prompt.len() as u32);
            let stop_tokens = random.random_bool(0.2).then_some(0).into_iter().collect();
            requests.push(GenerationRequest { stop_tokens, ..GenerationRequest::new(prompt, max_tokens) });
            chain.scheduler.handle_request(id, requests[id as usize].clone(), Instant::now());
            (0..random.random_range(0..30)).for_each(|_| _ = chain.run_step(&mut random));
            if random.random_bool(0.2) {
                cancelled.push(random.random_range(id.saturating_sub(3)..=id));
                chain.scheduler.handle_cancellation(*cancelled.last().unwrap(), Instant::now());
            }
        }
        chain.run_until_idle();
        assert_eq!(chain.scheduler.count_running(), 0, "seed {seed}");
        for (request, id) in requests.iter().zip(0..) {
            let (tokens, expected) = (chain.list_tokens(id), generate_expected(request));
            assert!(expected.starts_with(&tokens), "seed {seed}, request {id}");
            if !cancelled.contains(&id) {
                assert_eq!(tokens, expected, "seed {seed}, request {id}");
                let is_stopped = ends_with_stop_token(request, &tokens);
                let reason = if is_stopped { FinishReason::StopToken } else { FinishReason::Length };
                assert_eq!(chain.events[&id].last(), Some(&GenerationEvent::Finished(reason)));
            }
        }
        assert_eq!(chain.scheduler.window_row_count, 0, "seed {seed}");
        assert_eq!(chain.steps.iter().any(|step| step.draft_row_count > 0), is_speculation_enabled, "seed {seed}");
        draft_outcomes.extend(chain.steps.iter().map(|step| (step.draft_row_count, step.token_count - 1)));
    }
    assert!((0..=5).all(|accepted_count| draft_outcomes.contains(&(5, accepted_count))), "{draft_outcomes:?}");
}

#[test]
fn follow_up_and_regeneration_reuse_every_computed_token() {
    let mut chain = MockChain::new(CONFIG);
    let first = GenerationRequest::new((0..100).map(|index| index % 3).collect(), 20);
    let follow_up = GenerationRequest::new([first.prompt.clone(), generate_expected(&first), vec![1; 30]].concat(), 5);
    for (id, request, cached_tokens) in [(0, &first, 0), (1, &follow_up, 119), (2, &first, 99)] {
        chain.scheduler.handle_request(id, request.clone(), Instant::now());
        chain.run_until_idle();
        assert!(chain.events[&id].contains(&GenerationEvent::Started { epoch: 7, cached_tokens }), "request {id}");
    }
}

#[test]
fn scopes_share_no_cached_tokens_and_no_estimate_reveals_any() {
    let mut chain = MockChain::new(CONFIG);
    let prompt: Vec<u32> = (0..100).map(|index| index % 3).collect();
    for (id, scope_byte, cached_tokens) in [(0, 1, 0), (1, 2, 0), (2, 1, 99), (3, 2, 99), (4, 0, 0)] {
        let cache_scope = CacheScope([scope_byte; 32]);
        let estimate = chain.scheduler.build_estimate(cache_scope, &prompt[..99], 0);
        assert_eq!((estimate.uncached_tokens, estimate.holds_conversation), (99 - cached_tokens, cached_tokens > 0));
        let request = GenerationRequest { cache_scope, ..GenerationRequest::new(prompt.clone(), 3) };
        chain.scheduler.handle_request(id, request, Instant::now());
        chain.run_until_idle();
        assert!(chain.events[&id].contains(&GenerationEvent::Started { epoch: 7, cached_tokens }), "request {id}");
    }
}

#[test]
fn short_prompt_is_issued_before_the_rest_of_a_long_one() {
    let mut chain = MockChain::new(CONFIG);
    chain.scheduler.handle_request(0, GenerationRequest::new(vec![0; 300], 1), Instant::now());
    chain.scheduler.handle_request(1, GenerationRequest::new(vec![1; 10], 1), Instant::now());
    chain.collect_outputs();
    assert_eq!(chain.pending[&0].len(), CONFIG.session_chunk_count);
    assert_eq!(chain.pending[&1][0].0.kind, WorkKind::Prompt { remaining_rows: 0 });
}

#[test]
fn long_prompt_is_not_starved_by_a_stream_of_short_ones() {
    let mut chain = MockChain::new(SchedulerConfig { window_rows: CONFIG.chunk_rows, ..CONFIG });
    let mut random = ChaCha8Rng::seed_from_u64(0);
    for id in 0..100 {
        let prompt = (0..if id == 2 { 300 } else { 40 }).map(|_| random.random_range(0..CONFIG.vocabulary_size));
        chain.scheduler.handle_request(id, GenerationRequest::new(prompt.collect(), 1), Instant::now());
    }
    for _ in 0..60 {
        assert!(chain.run_step(&mut random));
    }
    assert_eq!(chain.list_tokens(2).len(), 1);
}

#[test]
fn invalid_and_excess_requests_are_refused() {
    let mut chain = MockChain::new(CONFIG);
    chain.scheduler.handle_request(0, GenerationRequest::new(vec![0; 300], 21), Instant::now());
    chain.collect_outputs();
    assert_eq!(chain.events[&0], [GenerationEvent::Failed(GenerationError::ModelChanged)]);
    for (id, request) in [(1, GenerationRequest::new(vec![4], 1)), (2, GenerationRequest::new(vec![], 1))] {
        chain.scheduler.handle_request(id, request, Instant::now());
        chain.collect_outputs();
        assert!(matches!(chain.events[&id][..], [GenerationEvent::Failed(GenerationError::Invalid(_))]));
    }
    let last_id = 10 + QUEUE_CAPACITY as u64 + u64::from(CONFIG.slot_count);
    (10..=last_id)
        .for_each(|id| chain.scheduler.handle_request(id, GenerationRequest::new(vec![0], 1), Instant::now()));
    chain.collect_outputs();
    assert_eq!(chain.events[&(last_id - 1)][0], GenerationEvent::Queued { position: QUEUE_CAPACITY as u32 });
    assert_eq!(chain.events[&last_id], [GenerationEvent::Failed(GenerationError::QueueFull)]);
}
