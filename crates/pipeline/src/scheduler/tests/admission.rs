//! Sessions beyond the slots, and who is preempted for whom.

use super::{durability::create_request, *};
use layerpool_types::WaitReason;

/// Three slots of 32 pages.
pub(super) const WIDE_CONFIG: SchedulerConfig =
    SchedulerConfig { max_session_count: 24, context_tokens: 2048, is_speculation_enabled: false, ..CONFIG };

/// Requests get their indexes as ids.
pub(super) struct Clients {
    pub chain: MockChain,
    requests: Vec<GenerationRequest>,
    random: ChaCha8Rng,
}

impl Clients {
    pub fn new(config: SchedulerConfig, seed: u64) -> Self {
        Self { chain: MockChain::new(config), requests: Vec::new(), random: ChaCha8Rng::seed_from_u64(seed) }
    }

    pub fn submit_request(&mut self, user_key: u64, prompt_length: usize, max_tokens: u32) -> RequestId {
        self.submit_modified(prompt_length, max_tokens, |request| request.user_key = user_key)
    }

    pub fn submit_modified(
        &mut self,
        prompt_length: usize,
        max_tokens: u32,
        modify: impl FnOnce(&mut GenerationRequest),
    ) -> RequestId {
        let id = self.requests.len() as RequestId;
        let mut request = create_request(&mut self.random, &[], prompt_length, max_tokens);
        modify(&mut request);
        self.chain.submit_request(id, request.clone());
        self.requests.push(request);
        self.chain.collect_outputs();
        id
    }

    pub fn run_steps(&mut self, step_count: usize) {
        self.chain.run_steps(step_count, &mut self.random);
    }

    pub fn has_finished(&self, id: RequestId) -> bool {
        self.chain.events[&id].last().is_some_and(GenerationEvent::is_final)
    }

    fn list_preempted_ids(&self) -> Vec<RequestId> {
        (0..self.requests.len() as RequestId).filter(|&id| self.chain.has_waited(id, WaitReason::Preempted)).collect()
    }

    pub fn check_outputs(&mut self) {
        self.chain.check_all_outputs(&self.requests);
    }
}

#[test]
fn short_conversations_share_the_slots_up_to_the_headroom_and_the_session_limit() {
    // A prompt and 512 tokens take ten of the 96 pages, with one for a page copy.
    for (max_tokens, extra_session_count, expected_count) in
        [(50, None, 24), (2000, None, 9), (50, Some(0), 3), (50, Some(2), 5)]
    {
        for user_count in [1, 30] {
            let options = SchedulerOptions { is_speculation_enabled: true, extra_session_count };
            let mut clients = Clients::new(WIDE_CONFIG.apply_options(options), 0);
            (0..30).for_each(|index| _ = clients.submit_request(index % user_count, 20, max_tokens));
            assert_eq!(clients.chain.list_running_ids(), (0..expected_count).collect());
            assert_eq!(clients.chain.events[&expected_count].last(), Some(&GenerationEvent::Queued { position: 1 }));
        }
    }
}

#[test]
fn sessions_that_all_grow_to_the_context_finish_exactly_and_the_oldest_three_always_run() {
    for seed in 0..6 {
        let mut clients = Clients::new(SchedulerConfig { is_speculation_enabled: seed % 2 == 0, ..WIDE_CONFIG }, seed);
        let ids = Vec::from_iter((0..12).map(|user_key| clients.submit_request(user_key, 48, 2000)));
        while clients.chain.run_step(&mut clients.random) {
            if clients.random.random_bool(0.001) {
                clients.chain.disk.retain(|_| clients.random.random_bool(0.9));
            }
            clients.chain.collect_outputs();
            let oldest_ids = BTreeSet::from_iter(ids.iter().copied().filter(|&id| !clients.has_finished(id)).take(3));
            assert!(oldest_ids.is_subset(&clients.chain.list_running_ids()), "seed {seed}");
        }
        clients.check_outputs();
        assert!(clients.list_preempted_ids().starts_with(&[3, 4, 5, 6, 7, 8]), "{:?}", clients.list_preempted_ids());
        assert!(clients.chain.hits.iter().any(|hits| hits.disk_tokens > 0));
    }
}

#[test]
fn long_prompt_is_passed_by_short_ones_only_until_an_older_session_ends() {
    let mut clients = Clients::new(WIDE_CONFIG, 0);
    (0..3).for_each(|user_key| _ = clients.submit_request(user_key, 1300, 300));
    let long_id = clients.submit_request(3, 2000, 5);
    while !(0..3).any(|id| clients.has_finished(id)) {
        if clients.chain.scheduler.count_queued() < 2 {
            clients.submit_request(clients.requests.len() as u64, 20, 100);
        }
        clients.run_steps(1);
    }
    assert!(clients.has_finished(long_id + 1) && clients.list_preempted_ids().iter().all(|&id| id > long_id));
    clients.run_steps(50);
    assert!(clients.chain.list_running_ids().contains(&long_id));
    clients.check_outputs();
}

#[test]
fn flex_requests_and_those_of_one_scope_beyond_the_slots_pause_for_another_user() {
    for (is_flex, other_user_key, expected_ids) in [(false, 1, &[0, 1, 2, 10][..]), (true, 1, &[10]), (true, 0, &[10])]
    {
        let mut clients = Clients::new(SchedulerConfig { max_session_count: 8, ..WIDE_CONFIG }, 0);
        (0..10).for_each(|_| _ = clients.submit_modified(20, 300, |request| request.is_flex = is_flex));
        clients.run_steps(100);
        let id = clients.submit_request(other_user_key, 20, 100);
        clients.run_steps(60);
        assert_eq!(Vec::from_iter(clients.chain.list_running_ids()), expected_ids);
        while !clients.has_finished(id) {
            clients.run_steps(1);
        }
        assert_eq!(clients.chain.list_running_ids(), (0..8).collect());
        clients.check_outputs();
    }
}

#[test]
fn constrained_sessions_exceed_the_slots_by_at_most_half() {
    let mut clients = Clients::new(WIDE_CONFIG, 0);
    for user_key in 0..8 {
        let grammar = (user_key < 7).then(String::new);
        clients.submit_modified(20, 10, |request| (request.user_key, request.sampling.grammar) = (user_key, grammar));
    }
    assert_eq!(clients.chain.list_running_ids(), [0, 1, 2, 3, 4, 7].into());
    clients.check_outputs();
}

#[test]
fn second_user_starts_at_once_and_preempts_only_if_no_pages_are_free() {
    // The first user's sessions reserve three pages each, or all 15.
    for (prompt_length, expected_ids) in [(20, &[][..]), (130, &[2])] {
        let mut clients = Clients::new(CONFIG, 0);
        (0..4).for_each(|_| _ = clients.submit_request(0, prompt_length, 320 - prompt_length as u32));
        clients.run_steps(10);
        clients.submit_request(1, 10, 3);
        clients.run_steps(20);
        assert!(!clients.chain.list_tokens(4).is_empty() && clients.chain.list_tokens(3).is_empty());
        clients.check_outputs();
        assert_eq!(clients.list_preempted_ids(), expected_ids);
    }
}

#[test]
fn session_is_preempted_only_if_that_frees_enough_pages() {
    // Each request is its user and its pages, of which there are 15. The last one is that of a new user.
    for (requests, expected_preempted_ids) in [
        ([(0, 2), (0, 5), (1, 5), (2, 3), (3, 5)], &[1][..]),
        ([(0, 3), (0, 5), (0, 2), (1, 5), (3, 5)], &[1]),
        ([(0, 5), (0, 3), (0, 2), (1, 5), (3, 5)], &[1, 2]),
        ([(0, 3), (0, 2), (1, 5), (2, 5), (3, 2)], &[1]),
        ([(0, 3), (0, 2), (1, 5), (2, 5), (3, 3)], &[]),
    ] {
        let mut clients = Clients::new(SchedulerConfig { is_speculation_enabled: false, ..CONFIG }, 0);
        for (user_key, page_count) in requests {
            clients.submit_request(user_key, (page_count - 2) * PAGE_LENGTH + 1, 63);
        }
        clients.run_steps(60);
        assert_eq!(clients.list_preempted_ids(), expected_preempted_ids);
        assert_eq!(clients.chain.list_tokens(4).is_empty(), expected_preempted_ids.is_empty());
        clients.check_outputs();
    }
}

#[test]
fn entitled_request_starts_in_fewer_pages_than_its_worst_case_and_completes() {
    for seed in 0..200 {
        let mut clients = Clients::new(SchedulerConfig { is_speculation_enabled: seed % 2 == 0, ..CONFIG }, seed);
        for (user_key, max_tokens) in [(0, 40), (0, 40), (1, 300), (2, 300)] {
            clients.submit_request(user_key, 20, max_tokens);
        }
        let request = GenerationRequest { user_key: 3, ..create_request(&mut clients.random, &[], 20, 300) };
        let mut draft_tokens = generate_expected(&request);
        draft_tokens.truncate(clients.random.random_range(0..600usize).saturating_sub(300));
        clients.chain.submit_with_output(4, request.clone(), EarlierOutput { draft_tokens, ..Default::default() });
        clients.requests.push(request);
        clients.run_steps(0);
        while (0..5).any(|id| clients.chain.list_tokens(id).is_empty()) {
            assert!(
                !(0..4).any(|id| clients.has_finished(id)) || !clients.chain.list_tokens(4).is_empty(),
                "seed {seed}"
            );
            clients.run_steps(1);
        }
        let step_count = clients.random.random_range(0..400);
        clients.run_steps(step_count);
        if seed % 3 == 0 {
            clients.chain.break_chain(Outage::LaterStage);
        }
        clients.check_outputs();
    }
}

#[test]
fn request_behind_another_of_its_scope_hides_no_entitled_request() {
    let mut clients = Clients::new(CONFIG, 0);
    // Each request is its user, its scope, its prompt length and its `max_tokens`.
    let running = [(0, 0, 20, 40), (0, 0, 20, 40), (1, 0, 130, 190), (2, 0, 130, 190)];
    let waiting = [(3, 0, 300, 20), (3, 0, 20, 5), (4, 0, 300, 20), (4, 1, 20, 5)];
    for (user_key, scope_byte, length, max_tokens) in running.into_iter().chain(waiting) {
        let owner = (user_key, CacheScope([scope_byte; 32]));
        clients.submit_modified(length, max_tokens, |request| (request.user_key, request.cache_scope) = owner);
    }
    clients.run_steps(20);
    assert!(!clients.chain.list_tokens(7).is_empty() && clients.chain.list_tokens(4).is_empty());
}

#[test]
fn preemption_drops_the_prompt_chunks_in_flight() {
    let mut clients = Clients::new(WIDE_CONFIG, 0);
    clients.submit_modified(60, 5, |request| request.is_flex = true);
    clients.submit_request(1, 20, 5);
    assert_eq!(clients.chain.flushed_slots, [0].into());
    clients.check_outputs();
}

#[test]
fn short_prompts_mostly_take_the_next_chunk_beside_six_long_ones() {
    let mut clients = Clients::new(SchedulerConfig { slot_count: 7, window_rows: CONFIG.chunk_rows, ..WIDE_CONFIG }, 0);
    (0..6).for_each(|user_key| _ = clients.submit_request(user_key, 2000, 1));
    let mut step_counts = Vec::new();
    for _ in 0..21 {
        clients.run_steps(7);
        let id = clients.submit_request(6, 10, 1);
        step_counts.extend((1..).find(|_| {
            clients.run_steps(1);
            clients.has_finished(id)
        }));
    }
    step_counts.sort();
    // One step is for the chunk that was in flight.
    assert_eq!(step_counts[step_counts.len() / 2], 2, "{step_counts:?}");
    clients.check_outputs();
}

#[test]
fn request_from_a_replaced_chain_precedes_the_later_requests_of_its_scope() {
    let mut clients = Clients::new(SchedulerConfig { max_session_count: 3, ..WIDE_CONFIG }, 1);
    clients.chain.submission_times.insert(6, clients.chain.clock);
    (0..=6).for_each(|_| _ = clients.submit_request(1, 10, 100));
    assert_eq!(clients.chain.events[&6].last(), Some(&GenerationEvent::Queued { position: 1 }));
}

#[test]
fn flex_requests_count_as_load_only_for_other_flex_requests() {
    let mut clients = Clients::new(STRICT_CONFIG, 0);
    (0..7).for_each(|_| _ = clients.submit_modified(20, 300, |request| request.is_flex = true));
    for ordinary_count in [0, 1] {
        clients.run_steps(60);
        let (scheduler, prompt) = (&clients.chain.scheduler, [1; 20]);
        let (load, estimate) = (scheduler.get_load(), scheduler.build_estimate(CacheScope::default(), &prompt, 0));
        assert_eq!((load.running_count, load.queued_count), (ordinary_count, 0));
        assert_eq!((estimate.request_count, estimate.has_room), (ordinary_count, true));
        let estimate = estimate.include_flex_requests();
        assert_eq!((estimate.request_count, estimate.has_room), (ordinary_count + 7, false));
        clients.submit_request(1, 20, 300);
    }
}

#[test]
fn samples_of_one_long_prompt_all_run_at_once_and_finish_exactly_when_their_own_pages_run_out() {
    for (seed, max_tokens) in [(0, 40), (1, 40), (2, 700), (3, 700)] {
        let mut clients = Clients::new(SchedulerConfig { is_speculation_enabled: seed % 2 == 0, ..WIDE_CONFIG }, seed);
        // The prompt takes 20 of the 96 pages, and a sample three more, or at first ten.
        let prompt = create_request(&mut clients.random, &[], 1280, 1).prompt;
        (0..16).for_each(|_| _ = clients.submit_modified(1, max_tokens, |request| request.prompt = prompt.clone()));
        let mut peak_count = 0;
        while clients.chain.run_step(&mut clients.random) {
            peak_count = peak_count.max(clients.chain.scheduler.count_running());
            assert!(
                clients.chain.scheduler.cache.count_used_pages() + clients.chain.scheduler.count_free_pages() as usize
                    <= 96
            );
        }
        assert!(if max_tokens == 40 { peak_count == 16 } else { peak_count > 4 }, "seed {seed}: {peak_count}");
        clients.check_outputs();
    }
}

#[test]
fn crowd_beyond_the_base_count_runs_at_once_after_a_few_steps() {
    let config = SchedulerConfig { max_session_count: 90, context_tokens: 8192, window_rows: 400, ..WIDE_CONFIG };
    let mut clients = Clients::new(config, 0);
    (0..90 + QUEUE_CAPACITY as u64).for_each(|user_key| _ = clients.submit_request(user_key, 5, 50));
    assert_eq!(clients.chain.scheduler.count_running(), 24);
    clients.run_steps(200);
    assert_eq!(clients.chain.scheduler.count_running(), 90);
    clients.check_outputs();
}
