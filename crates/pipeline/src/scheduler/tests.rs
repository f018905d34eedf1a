//! Runs the scheduler against a mock chain whose KV cell holds a hash of the whole prefix, so that any stale,
//! overwritten or wrongly shared page changes the output.

mod admission;
mod cancellation;
mod checkpoints;
mod durability;
mod overload;
mod public_prefixes;
mod resumption;
mod reuse;
mod snapshots;
mod tiles;
mod window;

use super::*;
use crate::{
    ring::frame::{Completion, RestoreRequest, RestoreResult, StoreRequest, Timing, WorkKind},
    scheduler::prefix_cache::PAGE_LENGTH,
};
use layerpool_types::{
    CacheScope, ContentHash, FinishReason, GenerationError, GenerationRequest, PAGE_TOKENS, SampledToken,
};
use rand::{Rng, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
    time::Duration,
};

pub const CONFIG: SchedulerConfig = SchedulerConfig {
    epoch: 7,
    page_format: PageFormat { model: ContentHash([1; 32]), numerics_fingerprint: 1 },
    first_page_version: 0,
    slot_count: 3,
    has_session_limit: false,
    max_session_count: 5,
    snapshot_count: 0,
    context_tokens: 320,
    vocabulary_size: 4,
    chunk_rows: 40,
    chunk_cost: ChunkCost {
        shared_bytes: 1.0,
        expert_bytes: 0.0,
        active_fraction: 0.0,
        per_row: 0.0,
        per_row_and_position: 0.0,
    },
    window_rows: 160,
    buffer_rows: 160,
    reserved_draft_rows: 0,
    group_count: 2,
    session_chunk_count: 3,
    decode_cost: DecodeCost {
        per_batch: 20.0,
        per_row: 1.0,
        per_row_and_position: 0.0,
        expert_bytes: 0.0,
        active_fraction: 0.0,
    },
    prompt_cost: PromptCost { per_token: 100.0, per_token_and_position: 1.0 },
    has_prediction_layer: false,
    has_experts_on_disk: false,
    is_speculation_enabled: true,
};

/// As with `--extra-sessions 0`.
const STRICT_CONFIG: SchedulerConfig = SchedulerConfig { max_session_count: CONFIG.slot_count, ..CONFIG };

/// A prompt token is estimated at 20 ms.
const SLOW_CONFIG: SchedulerConfig =
    SchedulerConfig { prompt_cost: PromptCost { per_token: 1e11, ..CONFIG.prompt_cost }, ..CONFIG };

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

type MockPage = [(u32, u64); PAGE_LENGTH];

/// A link is reset, or a stage restarts.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Outage {
    Link,
    LaterStage,
    FirstStage,
}

struct MockChain {
    scheduler: Scheduler,
    pages: Vec<MockPage>,
    page_versions: BTreeMap<u32, u64>,
    states: snapshots::MockStates,
    disk: Vec<(PageKey, MockPage)>,
    checkpoints: Vec<PageKey>,
    segments: HashMap<PageKey, (Range<usize>, MockPage)>,
    /// The time of requests and completions, ahead of the real clock. Each completion adds `step_duration`.
    clock: Instant,
    step_duration: Duration,
    /// The equal stages that completions report. With one, no work is speculative but a retry's.
    stage_count: u64,
    pending_writes: VecDeque<StoreRequest>,
    /// As on a real stage, neither a read nor a reallocation loses a queued write.
    has_write_buffers: bool,
    pending_reads: VecDeque<Output>,
    /// A planted defect: a late write does not check that its page is still the same.
    accepts_stale_pages: bool,
    /// By slot, the tokens that the sampler has seen, and the position of the last.
    samples: BTreeMap<u32, (Vec<u32>, usize)>,
    row_count: u32,
    tables: BTreeMap<u32, Vec<u32>>,
    pending: BTreeMap<u32, VecDeque<(Work, Vec<u32>)>>,
    /// Their flush returns after their pending work, which the first stage still runs and stores.
    flushed_slots: BTreeSet<u32>,
    events: BTreeMap<RequestId, Vec<GenerationEvent>>,
    submission_times: BTreeMap<RequestId, Instant>,
    steps: Vec<DecodeStep>,
    hits: Vec<CacheHits>,
}

impl MockChain {
    fn new(config: SchedulerConfig) -> Self {
        let mut scheduler = Scheduler::new(config);
        scheduler.handle_linked(1, Instant::now());
        Self {
            scheduler,
            page_versions: BTreeMap::new(),
            states: Default::default(),
            disk: Vec::new(),
            checkpoints: Vec::new(),
            segments: HashMap::new(),
            clock: Instant::now() + Duration::from_secs(3600),
            step_duration: storage::SEGMENT_INTERVAL / 8,
            stage_count: 1,
            pending_writes: VecDeque::new(),
            has_write_buffers: false,
            pending_reads: VecDeque::new(),
            accepts_stale_pages: false,
            samples: BTreeMap::new(),
            row_count: 0,
            pages: vec![[(0, 0); PAGE_LENGTH]; config.count_pages() as usize],
            tables: BTreeMap::new(),
            pending: BTreeMap::new(),
            flushed_slots: BTreeSet::new(),
            events: BTreeMap::new(),
            submission_times: BTreeMap::new(),
            steps: Vec::new(),
            hits: Vec::new(),
        }
    }

    fn submit_request(&mut self, id: RequestId, request: GenerationRequest) {
        self.submit_with_output(id, request, EarlierOutput::default());
    }

    /// The stream's age is the time since the first submission of `id`.
    fn submit_with_output(&mut self, id: RequestId, request: GenerationRequest, earlier: EarlierOutput) {
        self.clock += Duration::from_nanos(1);
        let age = self.clock - *self.submission_times.entry(id).or_insert(self.clock);
        self.scheduler.handle_request(id, request, EarlierOutput { age, ..earlier }, self.clock);
    }

    fn break_chain(&mut self, outage: Outage) {
        self.collect_outputs();
        self.write_pages();
        self.pending.clear();
        self.flushed_slots.clear();
        self.pending_reads.clear();
        self.scheduler.handle_broken("an outage");
        self.collect_outputs();
        if outage != Outage::Link {
            self.pages.fill([(0, 0); PAGE_LENGTH]);
            self.states.clear_memory();
        }
        if outage == Outage::FirstStage {
            self.scheduler = Scheduler::new(self.scheduler.config);
            for events in
                self.events.values_mut().filter(|events| !events.last().is_some_and(GenerationEvent::is_final))
            {
                events.push(GenerationEvent::Failed(GenerationError::ChainFailed("a restart".into())));
            }
        }
        self.scheduler.handle_linked(self.scheduler.cache_digest + u64::from(outage != Outage::Link), self.clock);
    }

    fn write_pages(&mut self) {
        self.states.write_snapshots();
        for StoreRequest { pages, segment, obsolete_segments, .. } in self.pending_writes.drain(..) {
            let export_page = |allocation: crate::ring::frame::PageAllocation| {
                let is_current = self.page_versions[&allocation.page] == allocation.version;
                (is_current || self.accepts_stale_pages).then(|| self.pages[allocation.page as usize])
            };
            self.disk.extend(pages.into_iter().filter_map(|(allocation, key)| Some((key, export_page(allocation)?))));
            if let Some(((allocation, key), rows)) = segment {
                let rows = rows.start as usize..rows.end as usize;
                self.segments.extend(export_page(allocation).map(|page| (key, (rows, page))));
            }
            self.segments.retain(|key, _| !obsolete_segments.contains(key));
        }
    }

    fn reallocates_queued_write(&self, work: &Work) -> bool {
        let mut pages = self.pending_writes.iter().flat_map(|request| &request.pages);
        let mut snapshots = self.states.pending_writes.iter().map(|request| request.allocation.index);
        pages.any(|(queued, _)| work.allocations.iter().any(|allocation| allocation.page == queued.page))
            || snapshots.any(|index| work.state.snapshot_targets.iter().any(|target| target.allocation.index == index))
    }

    fn read_page(&self, key: PageKey) -> Option<MockPage> {
        self.disk.iter().rfind(|(other, _)| *other == key).map(|(_, page)| *page)
    }

    fn answer_read(&mut self, read: Output) {
        match read {
            Output::FindPages { slot, mut parent, tokens, .. } => {
                let mut stored_count = 0;
                for tokens in tokens.chunks(PAGE_LENGTH) {
                    let length = (1..=tokens.len())
                        .rfind(|&length| self.read_page(parent.derive_child(&tokens[..length])).is_some());
                    (stored_count, parent) = (stored_count + length.unwrap_or(0), parent.derive_child(tokens));
                    if length != Some(PAGE_LENGTH) {
                        break;
                    }
                }
                self.scheduler.handle_found_pages(slot, stored_count, self.clock);
            }
            Output::FindCheckpoint { slot, parent, tokens, .. } => {
                let is_stored = |&count: &usize| {
                    let key = tokens[..count].chunks(PAGE_LENGTH).fold(parent, |key, tokens| key.derive_child(tokens));
                    self.checkpoints.contains(&key.derive_checkpoint())
                };
                self.scheduler.handle_found_pages(slot, (1..=tokens.len()).rfind(is_stored).unwrap_or(0), self.clock);
            }
            Output::Pages(PageMessage::Restore(RestoreRequest { slot, pages, segment_keys, .. })) => {
                self.page_versions.extend(pages.iter().map(|(allocation, _)| (allocation.page, allocation.version)));
                let restored = pages.iter().map_while(|(allocation, key)| {
                    self.read_page(*key).map(|page| self.pages[allocation.page as usize] = page)
                });
                let mut result = RestoreResult { slot, page_count: restored.count() as u32, ..Default::default() };
                for (index, keys) in segment_keys.iter().filter(|(index, _)| *index == result.page_count) {
                    let page = &mut self.pages[pages[*index as usize].0.page as usize];
                    for (rows, cells) in keys.iter().filter_map(|key| self.segments.get(key)) {
                        if rows.start <= result.segment_row_count as usize {
                            page[rows.clone()].copy_from_slice(&cells[rows.clone()]);
                            result.segment_row_count = rows.end as u32;
                        }
                    }
                }
                self.scheduler.handle_restored_pages(result, self.clock);
            }
            _ => self.states.answer_read(read, &mut self.scheduler, self.clock),
        }
    }

    fn collect_outputs(&mut self) {
        while let Some(output) = self.scheduler.poll_output() {
            match output {
                Output::Work(work, tokens) => self.pending.entry(work.slot).or_default().push_back((work, tokens)),
                Output::Event(id, event) => self.events.entry(id).or_default().push(event),
                // Speculative works are dropped either before their first layer, or after their last.
                Output::Verdict(Verdict { slot, next_id, .. }) => {
                    let is_dropped =
                        |work: &Work| work.id < next_id && work.is_speculative() && work.id.branch.is_multiple_of(2);
                    self.pending.entry(slot).or_default().retain(|(work, _)| !is_dropped(work));
                }
                Output::Flush { slot } => assert!(self.flushed_slots.insert(slot)),
                Output::DecodeStep(step) => self.steps.push(step),
                Output::Pages(PageMessage::Store(request)) => self.pending_writes.push_back(request),
                Output::Drafter(..) => unreachable!("the chain has no draft model"),
                Output::Pages(PageMessage::StoreSnapshot(request)) => self.states.pending_writes.push(request),
                Output::Pages(PageMessage::CancelRestore(_)) => {}
                Output::StoreCheckpoint { key, .. } => self.checkpoints.push(key),
                Output::Pages(_)
                | Output::FindPages { .. }
                | Output::FindCheckpoint { .. }
                | Output::FindSnapshots { .. } => self.pending_reads.push_back(output),
                Output::TokenOutcome(_) => {}
                Output::CacheHits(hits) => self.hits.push(hits),
            }
        }
        let row_counts = self.pending.values().flatten().map(|(work, _)| work.row_count - u32::from(work.is_decode()));
        let SchedulerConfig { window_rows, reserved_draft_rows, .. } = self.scheduler.config;
        assert!(row_counts.sum::<u32>() <= window_rows + reserved_draft_rows);
    }

    /// Runs the oldest work of a random slot, and returns whether there was any.
    fn run_step(&mut self, random: &mut ChaCha8Rng) -> bool {
        self.collect_outputs();
        if let Some(slot) = self.flushed_slots.iter().copied().find(|slot| self.pending[slot].is_empty()) {
            self.flushed_slots.remove(&slot);
            self.scheduler.handle_flushed_slot(slot, self.clock);
            return true;
        }
        let is_idle = self.pending.values().all(VecDeque::is_empty);
        if (is_idle && self.pending_reads.is_empty()) || random.random_bool(0.005) {
            self.write_pages();
        }
        if let Some(read) = self.pending_reads.pop_front_if(|_| is_idle || random.random_bool(0.3)) {
            if self.has_write_buffers {
                self.write_pages();
            }
            self.answer_read(read);
            return true;
        }
        let Some(queue) = self.pending.values_mut().filter(|queue| !queue.is_empty()).choose(random) else {
            return false;
        };
        let (work, tokens) = queue.pop_front().unwrap();
        if self.has_write_buffers && self.reallocates_queued_write(&work) {
            self.write_pages();
        }
        self.row_count += work.row_count;
        for allocation in &work.allocations {
            self.page_versions.insert(allocation.page, allocation.version);
            self.pages[allocation.page as usize].fill((0, 0));
        }
        let table = self.tables.entry(work.slot).or_default();
        if let Some(session_setup) = &work.session_setup {
            table.clear();
            self.samples.insert(work.slot, (session_setup.generated_tokens.clone(), 0));
            if let Some(copy) = session_setup.page_copy {
                self.pages[copy.destination as usize] = self.pages[copy.source as usize];
            }
        }
        table.splice(work.kept_page_count as usize.., work.new_pages.iter().copied());
        assert!(
            work.get_end_position() <= self.scheduler.config.context_tokens && tokens.ends_with(&work.draft_tokens)
        );
        let (mut hash, mut samples) = (0, Vec::<SampledToken>::new());
        let (sampled_tokens, sampled_position) = self.samples.get_mut(&work.slot).unwrap();
        for position in 0..work.get_end_position() as usize {
            let cell = &mut self.pages[table[position / PAGE_LENGTH] as usize][position % PAGE_LENGTH];
            if let Some(row) = position.checked_sub(work.start_position as usize) {
                *cell = (tokens[row], extend_hash(hash, tokens[row]));
            }
            hash = extend_hash(hash, cell.0);
            assert_eq!(cell.1, hash, "position {position} of slot {} holds KV of another prefix", work.slot);
            let is_sampled = position + work.count_sampled_rows() >= work.get_end_position() as usize;
            let is_known = position < work.get_certain_end_position() as usize;
            if is_sampled && (is_known || (*sampled_position, sampled_tokens.last()) == (position, Some(&cell.0))) {
                samples.push(SampledToken { id: select_token(hash, cell.0), ..SampledToken::default() });
                sampled_tokens.push(select_token(hash, cell.0));
                *sampled_position = position + 1;
            }
        }
        if self.scheduler.config.has_state() {
            assert_eq!(
                self.states.run_work(&work, &tokens),
                hash,
                "slot {} has the state of another prefix",
                work.slot
            );
        }
        let session = self.scheduler.slots[work.slot as usize].as_ref().unwrap();
        let earlier_tokens = &sampled_tokens[..sampled_tokens.len() - samples.len()];
        let output_tokens = &session.request.prompt[session.stream.output_start..];
        // A preemption drops chunks that may still be sampled. The flush then removes their sampler.
        let is_equal = if session.is_flushing {
            earlier_tokens.starts_with(output_tokens)
        } else {
            earlier_tokens == output_tokens
        };
        assert!(!session.accepts_tokens() || is_equal);
        let completion = Completion {
            slot: work.slot,
            end_position: work.get_end_position(),
            id: work.id,
            tokens: samples,
            drafts: None,
            timing: Timing {
                compute_nanoseconds: 1 << 40,
                solo_nanoseconds: 1 << 30,
                slowest_solo_nanoseconds: (1 << 30) / self.stage_count,
                ..work.timing
            },
        };
        self.pending_writes.extend(work.store_request.map(|request| *request));
        self.clock += self.step_duration;
        self.scheduler.handle_completion(completion, self.clock).unwrap();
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
    for (seed, stage_count) in (0..130).flat_map(|seed| [(seed, 1), (seed, 20)]) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let is_speculation_enabled = seed % 4 > 0;
        let reserved_draft_rows = if seed < 100 { 0 } else { 10 };
        let mut chain = MockChain::new(SchedulerConfig { is_speculation_enabled, reserved_draft_rows, ..CONFIG });
        chain.stage_count = stage_count;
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
            chain.submit_request(id, requests[id as usize].clone());
            (0..random.random_range(0..30)).for_each(|_| _ = chain.run_step(&mut random));
            if random.random_bool(0.2) {
                cancelled.push(random.random_range(id.saturating_sub(3)..=id));
                chain.scheduler.handle_cancellation(*cancelled.last().unwrap(), chain.clock);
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
        let has_speculative_step = chain.steps.iter().any(|step| step.is_speculative);
        assert_eq!(has_speculative_step, is_speculation_enabled && stage_count > 1, "seed {seed}");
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
        chain.submit_request(id, request.clone());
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
        chain.submit_request(id, request);
        chain.run_until_idle();
        assert!(chain.events[&id].contains(&GenerationEvent::Started { epoch: 7, cached_tokens }), "request {id}");
    }
}

#[test]
fn the_prompt_with_the_fewest_remaining_rows_is_issued_first() {
    for (lengths, expected_slot) in [([50, 30], 2), ([30, 50], 1)] {
        let mut chain = MockChain::new(SchedulerConfig { window_rows: CONFIG.chunk_rows, ..CONFIG });
        // The first prompt fills the window, so the others compete for it when that prompt ends.
        for (slot, length) in (0..).zip([40, lengths[0], lengths[1]]) {
            chain.submit_request(slot.into(), GenerationRequest::new(vec![slot; length], 1));
            chain.scheduler.handle_found_pages(slot, 0, chain.clock);
        }
        let mut random = ChaCha8Rng::seed_from_u64(0);
        chain.collect_outputs();
        while !chain.pending[&0].is_empty() {
            assert!(chain.run_step(&mut random));
        }
        chain.collect_outputs();
        assert_eq!(Vec::from_iter(chain.pending.values().flatten().map(|(work, _)| work.slot)), [expected_slot]);
    }
}

#[test]
fn long_prompt_leaves_a_part_of_the_window_to_others() {
    for (window_rows, expected_count) in [(CONFIG.window_rows, CONFIG.session_chunk_count), (2 * CONFIG.chunk_rows, 1)]
    {
        let mut chain = MockChain::new(SchedulerConfig { window_rows, ..CONFIG });
        chain.submit_request(0, GenerationRequest::new(vec![0; 300], 1));
        chain.scheduler.handle_found_pages(0, 0, chain.clock);
        chain.submit_request(1, GenerationRequest::new(vec![1; 10], 1));
        chain.collect_outputs();
        assert_eq!(chain.pending[&0].len(), expected_count);
        assert_eq!(chain.pending[&1][0].0.kind, WorkKind::Prompt { remaining_rows: 0 });
    }
}

#[test]
fn all_chunks_of_a_short_prompt_may_use_the_reserved_part_of_the_window() {
    // Without reads to share, a lone prompt is split into the shortest chunks.
    let chunk_cost = ChunkCost { shared_bytes: 0.0, per_row: 1.0, ..CONFIG.chunk_cost };
    let mut chain = MockChain::new(SchedulerConfig { window_rows: CONFIG.chunk_rows, chunk_cost, ..CONFIG });
    chain.submit_request(0, GenerationRequest::new(vec![0; 12], 1));
    chain.collect_outputs();
    assert_eq!(Vec::from_iter(chain.pending[&0].iter().map(|(work, _)| work.row_count)), [4; 3]);
}

#[test]
fn long_prompt_is_not_starved_by_a_stream_of_short_ones() {
    let mut chain = MockChain::new(SchedulerConfig { window_rows: CONFIG.chunk_rows, ..CONFIG });
    let mut random = ChaCha8Rng::seed_from_u64(0);
    for id in 0..100 {
        let prompt = (0..if id == 2 { 300 } else { 40 }).map(|_| random.random_range(0..CONFIG.vocabulary_size));
        chain.submit_request(id, GenerationRequest::new(prompt.collect(), 1));
    }
    for _ in 0..60 {
        assert!(chain.run_step(&mut random));
    }
    assert_eq!(chain.list_tokens(2).len(), 1);
}

#[test]
fn invalid_and_excess_requests_are_refused() {
    let mut chain = MockChain::new(CONFIG);
    chain.submit_request(0, GenerationRequest::new(vec![0; 300], 21));
    chain.collect_outputs();
    assert_eq!(chain.events[&0], [GenerationEvent::Failed(GenerationError::ModelChanged)]);
    for (id, request) in [(1, GenerationRequest::new(vec![4], 1)), (2, GenerationRequest::new(vec![], 1))] {
        chain.submit_request(id, request);
        chain.collect_outputs();
        assert!(matches!(chain.events[&id][..], [GenerationEvent::Failed(GenerationError::Invalid(_))]));
    }
    let last_id = 10 + QUEUE_CAPACITY as u64 + u64::from(CONFIG.max_session_count);
    (10..=last_id).for_each(|id| chain.submit_request(id, GenerationRequest::new(vec![0], 1)));
    chain.collect_outputs();
    assert_eq!(chain.events[&(last_id - 1)][0], GenerationEvent::Queued { position: QUEUE_CAPACITY as u32 });
    assert_eq!(chain.events[&last_id], [GenerationEvent::Failed(GenerationError::QueueFull)]);
}

#[test]
fn queue_is_limited_in_bytes_at_the_expense_of_the_user_with_the_most() {
    let mut chain = MockChain::new(STRICT_CONFIG);
    (0..100).for_each(|id| chain.submit_request(id, GenerationRequest::new(vec![0], 1)));
    let mut large_request = GenerationRequest { user_key: 1, ..GenerationRequest::new(vec![0], 1) };
    large_request.sampling.grammar = Some("a".repeat(1 << 20));
    (100..128).for_each(|id| chain.submit_request(id, large_request.clone()));
    chain.collect_outputs();
    let refusal = GenerationEvent::Failed(GenerationError::QueueFull);
    let is_refused = |id| chain.events.get(&id).is_some_and(|events| events.contains(&refusal));
    assert!(!(0..119).any(is_refused) && is_refused(127));
}

#[test]
fn waiting_request_keeps_no_second_copy_of_its_prompt() {
    let mut request = GenerationRequest::new(vec![0, 1, 2, 3], 9);
    request.sampling.repetition_penalty =
        Some(layerpool_types::RepetitionPenalty { factor: 2.0, window_tokens: 3, prompt_tokens: vec![1, 2, 3] });
    let (earlier, now) = (EarlierOutput { delivered_tokens: vec![0], ..Default::default() }, Instant::now());
    let waiting = WaitingRequest::new(0, request.clone(), earlier, &Calibration::default(), now);
    assert_eq!(waiting.request.sampling.repetition_penalty.as_ref().unwrap().prompt_tokens.capacity(), 0);
    assert_eq!(Session::new(waiting, &CONFIG, now).restore_sampling(), request.sampling);
}

#[test]
fn unlabelled_requests_start_within_three_turns_each_beside_scopes_that_always_have_a_request() {
    // With one slot, no scope holds the two sessions that let others start out of turn.
    let (mut chain, mut random) = (
        MockChain::new(SchedulerConfig { slot_count: 1, max_session_count: 1, ..CONFIG }),
        ChaCha8Rng::seed_from_u64(0),
    );
    let (unlabelled_count, scope_count) = (13, 6);
    (0..unlabelled_count).for_each(|id| chain.submit_request(id, GenerationRequest::new(vec![0; 10], 30)));
    let (mut newest_ids, mut next_id) = (vec![None; scope_count], unlabelled_count);
    loop {
        chain.collect_outputs();
        let has_started = |id: &RequestId| chain.events[id].contains(&GenerationEvent::Queued { position: 0 });
        if has_started(&(unlabelled_count - 1)) {
            let started_count = chain.events.keys().filter(|id| has_started(id)).count() as u64;
            assert!(started_count <= 3 * unlabelled_count, "{started_count} requests have started");
            return;
        }
        for waiting in chain.scheduler.queue.list_items() {
            assert!(matches!(chain.events[&waiting.stream.id].last(), Some(GenerationEvent::Queued { position: 1.. })));
        }
        if let Some(index) = newest_ids.iter().position(|id| id.as_ref().is_none_or(has_started)) {
            let cache_scope = CacheScope([index as u8 + 1; 32]);
            chain.submit_request(next_id, GenerationRequest { cache_scope, ..GenerationRequest::new(vec![0; 10], 30) });
            (newest_ids[index], next_id) = (Some(next_id), next_id + 1);
        } else {
            assert!(chain.run_step(&mut random));
        }
    }
}

#[test]
fn queued_request_has_no_timeout_and_is_told_its_position() {
    let (mut chain, mut random) = (MockChain::new(CONFIG), ChaCha8Rng::seed_from_u64(0));
    chain.step_duration = Duration::from_secs(60);
    let request = GenerationRequest::new(vec![0; 10], 300);
    (0..13).for_each(|id| chain.submit_request(id, request.clone()));
    chain.run_steps(60, &mut random);
    for (id, position) in (3..13).zip(1..) {
        assert_eq!(chain.events[&id].last(), Some(&GenerationEvent::Queued { position }));
    }
    chain.check_all_outputs(&vec![request; 13]);
}
