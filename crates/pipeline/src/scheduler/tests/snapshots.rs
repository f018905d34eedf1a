//! Sessions with state. A mock state is a hash of its prefix, which the chain compares with that of the pages.

use super::{durability::*, *};
use crate::{
    ring::frame::{SnapshotRestoreRequest, SnapshotStoreRequest},
    scheduler::snapshots::PROMPT_INTERVAL_TOKENS,
};
use layerpool_types::{MAX_TENTATIVE_ROWS, SnapshotAllocation, StateCapacity};

pub(super) const STATE_CONFIG: SchedulerConfig =
    SchedulerConfig { snapshot_count: 8, context_tokens: 16_384, ..SLOW_CONFIG };

#[derive(Default)]
pub(super) struct MockStates {
    /// By index, the hash at each position where the sequence may continue.
    states: BTreeMap<u32, BTreeMap<u32, u64>>,
    /// By index, the version and the hash.
    snapshots: BTreeMap<u32, (u64, u64)>,
    disk: Vec<(PageKey, u64)>,
    /// On the first stage's disk only.
    lost_keys: Vec<PageKey>,
    pub pending_writes: Vec<SnapshotStoreRequest>,
    restore_count: usize,
    /// A planted defect: a late write does not check the version.
    accepts_stale_snapshots: bool,
}

impl MockStates {
    pub fn clear_memory(&mut self) {
        (self.states, self.snapshots) = Default::default();
    }

    /// Returns the state after the work.
    pub fn run_work(&mut self, work: &Work, tokens: &[u32]) -> u64 {
        let (access, state) = (&work.state, self.states.entry(work.state.state_index).or_default());
        if work.start_position == 0 || access.source_snapshot.is_some() {
            *state = [(work.start_position, access.source_snapshot.map_or(0, |index| self.snapshots[&index].1))].into();
        }
        for (position, &token) in (work.start_position..).zip(tokens) {
            state.insert(position + 1, extend_hash(state[&position], token));
        }
        for target in &access.snapshot_targets {
            self.snapshots.insert(target.allocation.index, (target.allocation.version, state[&target.position]));
        }
        assert!(access.tentative_count <= MAX_TENTATIVE_ROWS);
        let end = work.get_end_position();
        state.retain(|position, _| (end - access.tentative_count..=end).contains(position));
        state[&end]
    }

    pub fn write_snapshots(&mut self) {
        for SnapshotStoreRequest { allocation, key, obsolete_key, .. } in self.pending_writes.drain(..) {
            let (version, hash) = self.snapshots[&allocation.index];
            if version == allocation.version || self.accepts_stale_snapshots {
                self.disk.retain(|&(other, _)| other != key && Some(other) != obsolete_key);
                self.disk.push((key, hash));
            }
        }
    }

    pub fn answer_read(&mut self, read: Output, scheduler: &mut Scheduler, now: Instant) {
        let find_hash = |key: &PageKey| self.disk.iter().find(|(other, _)| other == key).map(|&(_, hash)| hash);
        match read {
            Output::FindSnapshots { slot, keys, .. } => {
                let is_stored = Vec::from_iter(keys.iter().map(|key| find_hash(key).is_some()));
                scheduler.handle_found_snapshots(slot, &is_stored, now);
            }
            Output::Pages(PageMessage::RestoreSnapshot(SnapshotRestoreRequest { slot, allocation, key, .. })) => {
                let SnapshotAllocation { index, version } = allocation;
                let hash = find_hash(&key).filter(|_| !self.lost_keys.contains(&key));
                self.snapshots.insert(index, (version, hash.unwrap_or(0)));
                self.restore_count += 1;
                let result = RestoreResult { slot, page_count: hash.is_some().into(), ..Default::default() };
                scheduler.handle_restored_pages(result, now);
            }
            _ => unreachable!("{read:?} is not a read"),
        }
    }
}

impl MockChain {
    /// Runs a request that shares exactly `shared_count` tokens with `history`, and returns its cached tokens.
    fn run_branch(&mut self, history: &[u32], shared_count: usize) -> usize {
        let id = self.events.len() as u64;
        let prefix = [&history[..shared_count], &[history.get(shared_count).map_or(0, |token| token ^ 1)]].concat();
        let request = create_request(&mut ChaCha8Rng::seed_from_u64(id), &prefix, 300, 1);
        request.prompt.len() - self.run_request(id, &request) as usize
    }

    /// Returns the prompt and the answer.
    fn run_first_turn(&mut self, prompt_length: usize, max_tokens: u32) -> Vec<u32> {
        let id = self.events.len() as u64;
        let request = create_request(&mut ChaCha8Rng::seed_from_u64(id), &[], prompt_length, max_tokens);
        self.run_request(id, &request);
        [&request.prompt[..], &generate_expected(&request)].concat()
    }
}

#[test]
fn random_faults_drafts_and_preemptions_are_exact_with_any_number_of_snapshots() {
    let mut restore_count = 0;
    for seed in 0..120 {
        let config = SchedulerConfig { snapshot_count: [1, 3, 16][seed as usize % 3], ..SLOW_CONFIG };
        let mut chain =
            inject_random_faults(MockChain { stage_count: 1 + seed % 2 * 19, ..MockChain::new(config) }, seed);
        restore_count += chain.states.restore_count;
        let idle_count = std::iter::from_fn(|| chain.scheduler.snapshot_cache.allocate_snapshot()).count();
        assert_eq!(idle_count as u32, config.snapshot_count, "seed {seed} leaks a reference");
    }
    assert!(restore_count > 500, "{restore_count} snapshots were read");
}

#[test]
#[should_panic(expected = "has the state of another prefix")]
fn planted_defect_that_stores_a_stale_snapshot_is_caught() {
    let mut chain = MockChain::new(SchedulerConfig { snapshot_count: 3, ..SLOW_CONFIG });
    chain.states.accepts_stale_snapshots = true;
    inject_random_faults(chain, 0);
}

#[test]
fn follow_ups_and_edits_continue_from_the_nearest_snapshot_in_memory_and_on_disk() {
    for outage in [Outage::Link, Outage::LaterStage, Outage::FirstStage] {
        // The whole answer, a template that drops the start of the reasoning, and an edit inside the prompt.
        for (shared_count, expected) in [(2900, 2880), (2559, 2496), (2400, 2 * PROMPT_INTERVAL_TOKENS)] {
            let mut chain = MockChain::new(SchedulerConfig { snapshot_count: 16, ..STATE_CONFIG });
            let history = chain.run_first_turn(2562, 338);
            chain.break_chain(outage);
            assert_eq!(chain.run_branch(&history, shared_count), expected, "{outage:?}");
        }
    }
}

#[test]
fn follow_up_of_a_short_answer_continues_from_the_last_page_boundary() {
    for (prompt_length, max_tokens) in [(192, 64), (196, 40), (199, 20), (200, 20)] {
        for outage in [Outage::Link, Outage::FirstStage] {
            let mut chain = MockChain::new(STATE_CONFIG);
            let history = chain.run_first_turn(prompt_length, max_tokens);
            chain.break_chain(outage);
            assert_eq!(chain.run_branch(&history, history.len()), 192, "{prompt_length} tokens, {outage:?}");
        }
    }
}

#[test]
fn follow_ups_continue_from_the_last_page_boundary_while_all_states_are_in_use() {
    check_follow_ups_with_all_states_in_use(20, 700, 1, false);
    check_follow_ups_with_all_states_in_use(2, 2500, 1, false);
}

#[test]
fn follow_ups_continue_from_the_last_page_boundary_if_the_stages_write_late() {
    check_follow_ups_with_all_states_in_use(2, 2500, 20, true);
}

#[test]
#[should_panic(expected = "known bug state-models-recompute-answers")]
fn follow_ups_continue_from_the_last_page_boundary_if_late_writes_miss_the_buffers() {
    let result = std::panic::catch_unwind(|| check_follow_ups_with_all_states_in_use(2, 2500, 20, false));
    assert!(result.is_ok(), "known bug state-models-recompute-answers");
}

/// The stages write their pages and snapshots once in `write_interval_steps`.
fn check_follow_ups_with_all_states_in_use(
    stage_count: u64,
    max_history_tokens: usize,
    write_interval_steps: usize,
    has_write_buffers: bool,
) {
    let StateCapacity { state_count, snapshot_count } = StateCapacity::from_slot_count(2);
    let config = SchedulerConfig { slot_count: 2, max_session_count: state_count, snapshot_count, ..STATE_CONFIG };
    for seed in 0..8 {
        let (mut chain, mut random) = (MockChain::new(config), ChaCha8Rng::seed_from_u64(seed));
        (chain.stage_count, chain.step_duration) = (stage_count, Duration::from_micros(100));
        let (mut chats, mut next_id) = (vec![None::<(RequestId, Vec<u32>, usize)>; state_count as usize], 0);
        chain.has_write_buffers = has_write_buffers;
        let mut step_count = 0;
        while next_id < 150 {
            for (chat, index) in chats.iter_mut().zip(0..) {
                let mut history = Vec::new();
                if let Some((id, tokens, expected)) = chat {
                    if !chain.events[id].last().is_some_and(GenerationEvent::is_final) {
                        continue;
                    }
                    let start_event = GenerationEvent::Started { epoch: CONFIG.epoch, cached_tokens: *expected as u32 };
                    assert!(
                        chain.events[id].contains(&start_event),
                        "seed {seed}: {id} lacks {expected} cached tokens"
                    );
                    history = Some(std::mem::take(tokens))
                        .filter(|tokens| tokens.len() < max_history_tokens)
                        .unwrap_or_default();
                }
                let (added_count, max_tokens) = (random.random_range(20..150), random.random_range(1..150));
                let request = create_request(&mut random, &history, added_count, max_tokens);
                let expected = history.len().saturating_sub(1) / PAGE_LENGTH * PAGE_LENGTH;
                *chat = Some((next_id, [&request.prompt[..], &generate_expected(&request)].concat(), expected));
                let (user_key, cache_scope) = (index.into(), CacheScope([index; 32]));
                chain.submit_request(next_id, GenerationRequest { user_key, cache_scope, ..request });
                next_id += 1;
            }
            assert!(chain.run_step(&mut random), "seed {seed}: no work is in flight");
            chain.collect_outputs();
            step_count += 1;
            if step_count % write_interval_steps == 0 {
                chain.write_pages();
            }
        }
    }
}

#[test]
fn system_prompt_has_a_snapshot_once_a_second_conversation_has_left_it() {
    let mut chain = MockChain::new(STATE_CONFIG);
    let history = chain.run_first_turn(1900, 1);
    assert_eq!([(); 2].map(|()| chain.run_branch(&history, 1540)), [PROMPT_INTERVAL_TOKENS, 1536]);
}

#[test]
fn concurrent_requests_compute_the_pages_of_their_prefix_once() {
    let (mut chain, mut random) = (MockChain::new(STATE_CONFIG), ChaCha8Rng::seed_from_u64(0));
    let document = create_request(&mut random, &[], 700, 1).prompt;
    let requests = [0, 1, 2].map(|index| create_request(&mut random, &[&document[..], &[index]].concat(), 199, 1));
    requests.iter().zip(0..).for_each(|(request, id)| chain.submit_request(id, request.clone()));
    chain.check_all_outputs(&requests);
    assert_eq!(chain.row_count, 900 + 2 * (900 - 640));
}

#[test]
fn long_prompt_and_long_answer_evict_no_other_conversation() {
    let mut chain = MockChain::new(STATE_CONFIG);
    let history = chain.run_first_turn(200, 1);
    chain.run_first_turn(12 * PROMPT_INTERVAL_TOKENS, 1000);
    chain.states.disk.clear();
    assert_eq!(chain.run_branch(&history, 198), 192);
}

#[test]
fn stage_that_lacks_the_latest_snapshots_costs_few_attempts() {
    let mut chain = MockChain::new(SchedulerConfig { snapshot_count: 16, ..STATE_CONFIG });
    let history = chain.run_first_turn(12 * PROMPT_INTERVAL_TOKENS + 10, 1);
    chain.break_chain(Outage::LaterStage);
    chain.states.lost_keys = chain.states.disk[6..].iter().map(|&(key, _)| key).collect();
    assert_eq!(
        (chain.run_branch(&history, history.len()), chain.states.restore_count),
        (5 * PROMPT_INTERVAL_TOKENS, 4)
    );
}

#[test]
fn interrupted_answer_computes_at_most_one_interval_again_and_keeps_few_snapshots() {
    // Only the longer answer passes `PROMPT_INTERVAL_TOKENS`, where it keeps a further snapshot for edits.
    let answers = [(900, 0), (1600, 1)];
    for (outage, (max_tokens, interval_count)) in
        [Outage::Link, Outage::FirstStage].into_iter().flat_map(|outage| answers.map(|answer| (outage, answer)))
    {
        for token_count in (1..max_tokens as usize - 100).step_by(97) {
            let mut chain = MockChain::new(SchedulerConfig { snapshot_count: 40, ..STATE_CONFIG });
            let request = create_request(&mut ChaCha8Rng::seed_from_u64(0), &[], 100, max_tokens);
            chain.interrupt_request(&request, token_count, outage);
            let computed_count = chain.hits.last().unwrap().computed_tokens as usize;
            assert!(computed_count <= PAGE_LENGTH, "{outage:?}: {computed_count} rows at token {token_count}");
            // One of the prompt, and two for each start of the first stage.
            let max_count = interval_count + if outage == Outage::Link { 3 } else { 5 };
            assert!(chain.states.disk.len() <= max_count, "{} snapshots are stored", chain.states.disk.len());
        }
    }
}

#[test]
fn follow_up_and_edit_of_a_fast_answer_continue_from_stored_snapshots() {
    for (shared_count, expected) in [(3400, 3392), (2500, 2 * PROMPT_INTERVAL_TOKENS)] {
        let mut chain = MockChain::new(STATE_CONFIG);
        chain.step_duration = Duration::from_micros(1);
        let history = chain.run_first_turn(100, 3300);
        chain.break_chain(Outage::FirstStage);
        assert_eq!(chain.run_branch(&history, shared_count), expected);
    }
}

#[test]
fn concurrent_requests_compute_a_cached_prefix_without_a_snapshot_once() {
    let (mut chain, mut random) = (MockChain::new(STATE_CONFIG), ChaCha8Rng::seed_from_u64(0));
    let history = chain.run_first_turn(900, 1);
    chain.events.clear();
    chain.row_count = 0;
    let requests =
        [1, 2, 3].map(|mask| create_request(&mut random, &[&history[..700], &[history[700] ^ mask]].concat(), 199, 1));
    requests.iter().zip(0..).for_each(|(request, id)| chain.submit_request(id, request.clone()));
    chain.check_all_outputs(&requests);
    assert_eq!(chain.row_count, 900 + 2 * (900 - 640));
}

#[test]
#[should_panic(expected = "known bug state-stream-recomputes-page")]
fn interrupted_answer_with_state_computes_at_most_one_segment_interval_again() {
    let mut chain = MockChain::new(SchedulerConfig { is_speculation_enabled: false, ..STATE_CONFIG });
    chain.step_duration = storage::SEGMENT_INTERVAL;
    let request = create_request(&mut ChaCha8Rng::seed_from_u64(0), &[], 100, 100);
    chain.interrupt_request(&request, 80, Outage::LaterStage);
    let computed_count = chain.hits.last().unwrap().computed_tokens;
    assert!(computed_count <= 2, "known bug state-stream-recomputes-page: {computed_count} tokens were computed");
}
