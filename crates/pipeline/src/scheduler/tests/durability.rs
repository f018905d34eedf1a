//! Outages, stored pages, shared prefixes, preemption and retries.

use super::*;
use layerpool_types::WaitReason;

pub(super) fn create_request(
    random: &mut ChaCha8Rng,
    prefix: &[u32],
    added_count: usize,
    max_tokens: u32,
) -> GenerationRequest {
    let added_tokens = (0..added_count).map(|_| random.random_range(0..CONFIG.vocabulary_size));
    GenerationRequest::new(prefix.iter().copied().chain(added_tokens).collect(), max_tokens)
}

impl MockChain {
    pub(super) fn check_output(&self, id: RequestId, request: &GenerationRequest) {
        assert_eq!(self.list_tokens(id), generate_expected(request), "request {id}");
        assert!(matches!(self.events[&id].last(), Some(GenerationEvent::Finished(_))), "request {id}");
    }

    pub(super) fn has_waited(&self, id: RequestId, reason: WaitReason) -> bool {
        self.events[&id].contains(&GenerationEvent::Waiting(reason))
    }

    /// Runs `request` to its end, with `outage` after `token_count` tokens.
    pub(super) fn interrupt_request(&mut self, request: &GenerationRequest, token_count: usize, outage: Outage) {
        self.submit_request(0, request.clone());
        self.collect_outputs();
        let mut random = ChaCha8Rng::seed_from_u64(0);
        while self.list_tokens(0).len() < token_count {
            assert!(self.run_step(&mut random));
            self.collect_outputs();
        }
        self.break_chain(outage);
        if outage == Outage::FirstStage {
            self.resubmit_request(0, request);
        }
        self.run_until_idle();
        self.check_output(0, request);
        assert_eq!(self.segments.len(), 0, "segments remain after the request");
    }

    pub(super) fn resubmit_request(&mut self, id: RequestId, request: &GenerationRequest) {
        let earlier = EarlierOutput { delivered_tokens: self.list_tokens(id), ..EarlierOutput::default() };
        self.submit_with_output(id, request.clone(), earlier);
    }

    /// Returns the rows that were computed for the request.
    pub(super) fn run_request(&mut self, id: RequestId, request: &GenerationRequest) -> u32 {
        self.row_count = 0;
        self.submit_request(id, request.clone());
        self.run_until_idle();
        self.check_output(id, request);
        self.row_count
    }
}

/// Returns the chain, all of whose outputs were checked.
fn run_random_faults(seed: u64, stage_count: u64, accepts_stale_pages: bool) -> MockChain {
    inject_random_faults(MockChain { stage_count, accepts_stale_pages, ..MockChain::new(SLOW_CONFIG) }, seed)
}

pub(super) fn inject_random_faults(mut chain: MockChain, seed: u64) -> MockChain {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (mut requests, mut cancelled) = (Vec::<GenerationRequest>::new(), BTreeSet::new());
    for id in 0..60 {
        let earlier = requests.iter().choose(&mut random);
        let mut prefix =
            earlier.map_or(Vec::new(), |earlier| [earlier.prompt.clone(), generate_expected(earlier)].concat());
        prefix.truncate(random.random_range(0..400).min(230));
        let added_count = random.random_range(1..90);
        let max_tokens = random.random_range(1..200).min(CONFIG.context_tokens - (prefix.len() + added_count) as u32);
        let mut request = create_request(&mut random, &prefix, added_count, max_tokens);
        request.user_key = random.random_range(0..6u64).saturating_sub(3);
        request.cache_scope = CacheScope([request.user_key as u8; 32]);
        request.checkpoint_position = (request.user_key == 1).then(|| request.prompt.len().saturating_sub(2) as u32);
        let mut draft_tokens = generate_expected(&request);
        draft_tokens.truncate(random.random_range(0..400usize).saturating_sub(200));
        if let Some(token) = draft_tokens.get_mut(random.random_range(0..150)) {
            *token ^= 1;
        }
        let earlier = EarlierOutput { draft_tokens, ..Default::default() };
        chain.submit_with_output(id, request.clone(), earlier);
        requests.push(request);
        (0..random.random_range(0..60)).for_each(|_| _ = chain.run_step(&mut random));
        match random.random_range(0..14) {
            0 | 1 => chain.break_chain(Outage::Link),
            2 => chain.break_chain(Outage::LaterStage),
            3 => chain.break_chain(Outage::FirstStage),
            4 => chain.disk.retain(|_| random.random_bool(0.7)),
            5 | 6 => {
                let cancelled_id = random.random_range(id.saturating_sub(5)..=id);
                cancelled.insert(cancelled_id);
                chain.scheduler.handle_cancellation(cancelled_id, chain.clock);
            }
            _ => {}
        }
        chain.collect_outputs();
        for (request, id) in requests.iter().zip(0..).filter(|(_, id)| !cancelled.contains(id)) {
            if let Some(GenerationEvent::Failed(_)) = chain.events[&id].last() {
                chain.resubmit_request(id, request);
            }
        }
    }
    chain.run_until_idle();
    for (request, id) in requests.iter().zip(0..).filter(|(_, id)| !cancelled.contains(id)) {
        chain.check_output(id, request);
        assert_eq!(
            chain.events[&id].iter().filter(|event| matches!(event, GenerationEvent::Started { .. })).count(),
            1
        );
    }
    let scheduler = &chain.scheduler;
    assert_eq!((scheduler.count_running(), scheduler.count_queued(), scheduler.window_row_count), (0, 0, 0));
    chain
}

#[test]
fn random_outages_evictions_preemptions_and_retries_are_exact() {
    let chains: Vec<_> = (0..100).map(|seed| run_random_faults(seed, 1, false)).collect();
    for reason in [WaitReason::StageUnavailable, WaitReason::ReadingPages, WaitReason::Preempted] {
        assert!(
            chains.iter().filter(|chain| (0..60).any(|id| chain.has_waited(id, reason))).count() > 50,
            "{reason:?}"
        );
    }
}

#[test]
fn the_same_faults_between_speculative_works_and_their_verdicts_are_exact() {
    assert!((0..100).all(|seed| run_random_faults(seed, 20, false).steps.iter().any(|step| step.is_speculative)));
}

#[test]
#[should_panic(expected = "holds KV of another prefix")]
fn planted_defect_that_accepts_a_stale_page_is_caught() {
    run_random_faults(0, 1, true);
}

#[test]
fn follow_up_computes_only_its_new_tokens_after_eviction_or_any_outage() {
    for outage in [None, Some(Outage::Link), Some(Outage::LaterStage), Some(Outage::FirstStage)] {
        let (mut chain, mut random) = (MockChain::new(CONFIG), ChaCha8Rng::seed_from_u64(0));
        let first = create_request(&mut random, &[], 200, 20);
        chain.run_request(0, &first);
        match outage {
            Some(outage) => chain.break_chain(outage),
            None => (10..15).for_each(|id| _ = chain.run_request(id, &create_request(&mut random, &[], 300, 1))),
        }
        let history = [first.prompt.clone(), generate_expected(&first)].concat();
        let follow_up = create_request(&mut random, &history, 30, 1);
        assert_eq!(
            chain.run_request(1, &GenerationRequest { cache_scope: CacheScope([1; 32]), ..follow_up.clone() }),
            250
        );
        assert_eq!(chain.run_request(2, &follow_up), 31, "{outage:?}");
        assert_eq!(chain.has_waited(2, WaitReason::ReadingPages), outage != Some(Outage::Link));
    }
}

#[test]
fn interrupted_stream_computes_at_most_one_segment_interval_again() {
    let outages = [Outage::Link, Outage::LaterStage, Outage::FirstStage];
    for (outage, interval_steps) in outages.into_iter().flat_map(|outage| [(outage, 1), (outage, 5)]) {
        let mut repeated_counts = BTreeSet::new();
        for (prompt_length, token_count) in
            [20, 64, 150].into_iter().flat_map(|length| (1..70).map(move |count| (length, count)))
        {
            let mut chain = MockChain::new(SchedulerConfig { is_speculation_enabled: false, ..SLOW_CONFIG });
            chain.step_duration = storage::SEGMENT_INTERVAL / interval_steps;
            let request = create_request(&mut ChaCha8Rng::seed_from_u64(0), &[], prompt_length, 80);
            chain.interrupt_request(&request, token_count, outage);
            let repeated_count = chain.row_count - (prompt_length as u32 + 79);
            assert!(token_count > 1 || repeated_count == 0, "{outage:?}: a prompt was computed again");
            repeated_counts.insert(repeated_count);
        }
        let expected_counts = 0..if outage == Outage::Link { 1 } else { interval_steps };
        assert_eq!(repeated_counts, expected_counts.collect(), "{outage:?}");
    }
}

#[test]
fn page_that_accepted_drafts_have_filled_is_restored_from_its_segments() {
    for (token_count, stage_count) in (1..200).flat_map(|count| [(count, 1), (count, 20)]) {
        let mut chain = MockChain::new(SLOW_CONFIG);
        chain.stage_count = stage_count;
        chain.step_duration = storage::SEGMENT_INTERVAL;
        let request = create_request(&mut ChaCha8Rng::seed_from_u64(0), &[], 20, 220);
        chain.interrupt_request(&request, token_count, Outage::LaterStage);
        let computed_count = chain.hits.last().unwrap().computed_tokens;
        assert!(computed_count <= 1 + u64::from(issue::MAX_DRAFT_ROWS), "{computed_count} at token {token_count}");
    }
}

#[test]
fn interrupted_prefill_keeps_its_confirmed_pages() {
    for (outage, page_tokens) in [(Outage::Link, 1), (Outage::FirstStage, PAGE_TOKENS)] {
        let (mut chain, mut random) = (MockChain::new(CONFIG), ChaCha8Rng::seed_from_u64(0));
        let request = create_request(&mut random, &[], 300, 1);
        chain.submit_request(0, request.clone());
        while chain.row_count < 200 {
            chain.run_step(&mut random);
        }
        let kept_count = chain.row_count / page_tokens * page_tokens;
        chain.break_chain(outage);
        assert_eq!(chain.run_request(1, &request), 300 - kept_count);
    }
}

#[test]
fn concurrent_requests_of_one_scope_compute_their_prefix_once() {
    for (scope_count, expected_row_count) in [(1, 230 + 3 * 11), (3, 3 * 241)] {
        let (mut chain, mut random) = (MockChain::new(CONFIG), ChaCha8Rng::seed_from_u64(0));
        let document = create_request(&mut random, &[], 230, 1).prompt;
        let requests = [0, 1, 2].map(|index| GenerationRequest {
            cache_scope: CacheScope([index % scope_count; 32]),
            ..create_request(&mut random, &[&document[..], &[index.into()]].concat(), 10, 1)
        });
        requests.iter().zip(0..).for_each(|(request, id)| chain.submit_request(id, request.clone()));
        chain.run_until_idle();
        requests.iter().zip(0..).for_each(|(request, id)| chain.check_output(id, request));
        assert_eq!(chain.row_count, expected_row_count);
    }
}

#[test]
fn retry_verifies_its_earlier_output_without_decode_steps() {
    let mut chain = MockChain::new(SchedulerConfig { is_speculation_enabled: false, ..CONFIG });
    let request = create_request(&mut ChaCha8Rng::seed_from_u64(0), &[], 20, 250);
    let earlier = EarlierOutput { draft_tokens: generate_expected(&request)[..200].into(), ..Default::default() };
    chain.scheduler.handle_request(0, request.clone(), earlier, chain.clock);
    chain.run_until_idle();
    chain.check_output(0, &request);
    assert_eq!(chain.steps.len(), 49);
}

#[test]
fn retry_pipelines_its_draft_chunks_after_another_retry_has_mismatched() {
    let mut chain = MockChain::new(SchedulerConfig { is_speculation_enabled: false, ..CONFIG });
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let max_chunk_counts = [(0, false), (1, true), (2, false)].map(|(id, has_mismatch)| {
        let request = create_request(&mut random, &[], 20, 250);
        let mut draft_tokens = generate_expected(&request);
        draft_tokens[5] ^= u32::from(has_mismatch);
        chain.submit_with_output(id, request.clone(), EarlierOutput { draft_tokens, ..Default::default() });
        let mut max_chunk_count = 0;
        while chain.run_step(&mut random) {
            chain.collect_outputs();
            let chunks = chain.pending.values().flatten().filter(|(work, _)| !work.draft_tokens.is_empty());
            max_chunk_count = max_chunk_count.max(chunks.count());
        }
        chain.check_output(id, &request);
        max_chunk_count
    });
    assert_eq!([max_chunk_counts[0], max_chunk_counts[2]], [CONFIG.session_chunk_count; 2]);
}

#[test]
fn draft_of_a_model_with_a_larger_vocabulary_is_dropped() {
    let mut chain = MockChain::new(CONFIG);
    let request = create_request(&mut ChaCha8Rng::seed_from_u64(0), &[], 20, 30);
    let earlier = EarlierOutput { draft_tokens: vec![1, CONFIG.vocabulary_size, 2], ..Default::default() };
    chain.scheduler.handle_request(0, request.clone(), earlier, chain.clock);
    chain.run_until_idle();
    assert_eq!(chain.list_tokens(0), generate_expected(&request));
}
