//! What the prefix cache keeps, when pages are read or awaited, and how hits are counted.

use super::*;
use crate::scheduler::prefix_cache::PageTable;
use layerpool_types::WaitReason;

fn create_table() -> PageTable {
    PageTable::new(CONFIG.page_format.derive_root_key(CacheScope::default()))
}

fn cache_tokens(cache: &mut PrefixCache, tokens: &[u32], conversation_key: u64) {
    let mut table = create_table();
    cache.extend_table(&mut table, tokens.len());
    cache.confirm_tokens(&mut table, tokens, conversation_key);
    cache.release_table(&mut table);
}

fn create_uniform_request(token: u32, length: usize) -> GenerationRequest {
    GenerationRequest { conversation_key: token.into(), ..GenerationRequest::new(vec![token; length], 1) }
}

impl MockChain {
    fn take_restore_request(&mut self) -> RestoreRequest {
        self.collect_outputs();
        match self.pending_reads.pop_back() {
            Some(Output::Pages(PageMessage::Restore(request))) => request,
            other => panic!("the last read is {other:?}, expected a restore"),
        }
    }
}

#[test]
fn only_a_needed_page_evicts_and_then_the_end_of_the_oldest_conversation() {
    let (mut cache, mut table) = (PrefixCache::new(4, 0), create_table());
    cache_tokens(&mut cache, &[1; 128], 1);
    cache_tokens(&mut cache, &[2; 64], 2);
    // The first table's page is never confirmed, so the second gets it back.
    for (position_count, expected_counts) in [(64, [128, 64]), (64, [128, 64]), (65, [64, 64]), (129, [0, 64])] {
        cache.extend_table(&mut table, position_count);
        cache.release_table(&mut table);
        assert_eq!([1, 2].map(|token| cache.find_prefix(table.root_key, &[token; 200], None).0), expected_counts);
    }
}

#[test]
fn longest_of_several_branches_matches_in_any_order() {
    for lengths in [[10, 100, 70], [100, 70, 10], [70, 10, 100]] {
        let mut cache = PrefixCache::new(6, 0);
        lengths.into_iter().for_each(|length| cache_tokens(&mut cache, &vec![1; length], length as u64));
        assert_eq!(cache.find_prefix(create_table().root_key, &[1; 200], None), (100, Some(100)));
    }
}

#[test]
fn estimates_find_evicted_conversations_until_the_cache_is_cleared() {
    let mut chain = MockChain::new(CONFIG);
    for (id, token, length) in [(0, 0, 70), (1, 1, 64), (2, 2, 63), (3, 0, 150)] {
        chain.run_request(id, &create_uniform_request(token, length));
    }
    chain.break_chain(Outage::LaterStage);
    chain.run_request(4, &create_uniform_request(3, 30));
    let estimate_prompt = |chain: &MockChain, (token, length): (u32, usize)| {
        let estimate = chain.scheduler.build_estimate(CacheScope::default(), &vec![token; length], token.into());
        (estimate.uncached_tokens, estimate.holds_conversation)
    };
    let prompts = [(0, 200), (0, 150), (1, 200), (2, 200), (3, 200)];
    let expected = [(50, true), (150, false), (136, true), (200, false), (170, true)];
    assert_eq!(prompts.map(|prompt| estimate_prompt(&chain, prompt)), expected);
    chain.scheduler.clear_cache();
    assert_eq!(prompts.map(|prompt| estimate_prompt(&chain, prompt)), prompts.map(|prompt| (prompt.1 as u32, false)));
}

#[test]
fn each_prompt_token_counts_in_exactly_one_tier() {
    for (remote_page_count, disk_tokens, peer_tokens) in [(0, 186, 0), (2, 58, 128), (3, 0, 186)] {
        let mut chain = MockChain::new(CONFIG);
        chain.run_request(0, &create_uniform_request(1, 70));
        chain.submit_request(1, create_uniform_request(1, 300));
        chain.scheduler.handle_found_pages(0, 220, Instant::now());
        let result = RestoreResult { slot: 0, page_count: 3, remote_page_count, ..RestoreResult::default() };
        chain.scheduler.handle_restored_pages(result, Instant::now());
        chain.collect_outputs();
        assert_eq!(
            chain.hits[1],
            CacheHits { memory_tokens: 70, disk_tokens, peer_tokens, computed_tokens: 44, replayed_tokens: 0 }
        );
    }
}

#[test]
fn reading_may_take_as_long_as_all_preparing_sessions_would_compute() {
    let mut chain = MockChain::new(SLOW_CONFIG);
    let page_duration = chain.scheduler.prefill_rate.estimate_duration(0..192) / 3;
    for slot in 0..3 {
        chain.submit_request(slot.into(), create_uniform_request(slot, 200));
        chain.scheduler.handle_found_pages(slot, 192, Instant::now());
        let request = chain.take_restore_request();
        assert!(request.page_timeout.abs_diff(page_duration * (slot + 1)) < Duration::from_micros(1));
        assert_eq!((request.pages.len(), request.segment_keys.len()), (3, 0));
    }
}

#[test]
fn new_chain_may_read_for_as_long_as_its_nodes_would_compute() {
    let mut chain = MockChain::new(SLOW_CONFIG);
    let speed = layerpool_types::ComputeSpeed {
        read_bytes_per_second: 10_000_000_000,
        matrix_operations_per_second: 100_000_000_000,
        attention_operations_per_second: 100_000_000_000,
        layer_overhead_nanoseconds: 0,
        hardware_class: None,
        error_percent: 0,
    };
    chain.scheduler.set_stage_speeds(&[(4, speed); 2]);
    chain.submit_request(0, create_uniform_request(0, 200));
    chain.scheduler.handle_found_pages(0, 192, Instant::now());
    // Each stage computes a token in 0.5 s.
    let page_seconds = chain.take_restore_request().page_timeout.as_secs();
    assert!((32..=64).contains(&page_seconds), "{page_seconds} s");
}

#[test]
fn disk_is_searched_only_for_a_prompt_beyond_one_page_that_memory_lacks() {
    let mut chain = MockChain::new(CONFIG);
    for (id, token, length, expected_count) in [(0, 0, 64, 0), (1, 1, 65, 1), (2, 1, 66, 0), (3, 1, 68, 1)] {
        chain.submit_request(id, create_uniform_request(token, length));
        chain.collect_outputs();
        assert_eq!(chain.pending_reads.len(), expected_count, "request {id}");
        chain.run_until_idle();
        assert!(!chain.has_waited(id, WaitReason::ReadingPages));
    }
}

#[test]
fn session_waits_for_a_shared_page_and_no_longer_than_until_it_is_confirmed() {
    for (shared_chunk_count, expected_step_count) in [(1, 0), (2, 2)] {
        let (mut chain, mut random) = (MockChain::new(CONFIG), ChaCha8Rng::seed_from_u64(0));
        chain.submit_request(0, create_uniform_request(1, 280));
        chain.scheduler.handle_found_pages(0, 0, Instant::now());
        chain.collect_outputs();
        chain.pending_reads.clear();
        let shared_count = chain.pending[&0][shared_chunk_count - 1].0.get_end_position();
        chain.submit_request(1, GenerationRequest::new([vec![1; shared_count as usize], vec![2; 20]].concat(), 1));
        let mut step_count = 0;
        while matches!(chain.scheduler.slots[1].as_ref().unwrap().state, session::SessionState::AwaitingPrefix { .. }) {
            assert!(chain.run_step(&mut random));
            step_count += 1;
        }
        assert_eq!(step_count, expected_step_count);
    }
}

#[test]
fn follow_up_renews_cached_pages_and_stores_a_segment_only_if_computing_is_slower() {
    for (config, expected_rows) in [(CONFIG, None), (SLOW_CONFIG, Some(0..8))] {
        let mut chain = MockChain::new(config);
        chain.run_request(0, &create_uniform_request(1, 190));
        chain.submit_request(1, create_uniform_request(1, 200));
        chain.scheduler.handle_found_pages(0, 0, Instant::now());
        chain.collect_outputs();
        let request = chain.pending[&0][0].0.store_request.clone().unwrap();
        // Three full pages, and the unfinished one without the last token.
        assert_eq!((request.first_index, request.first_computed_index, request.pages.len()), (0, 2, 4));
        assert_eq!(request.segment.map(|(_, rows)| rows), expected_rows);
    }
}

#[test]
fn each_row_is_in_one_segment_until_its_page_is_confirmed() {
    let mut chain = MockChain::new(SchedulerConfig { is_speculation_enabled: false, ..SLOW_CONFIG });
    let mut random = ChaCha8Rng::seed_from_u64(0);
    chain.step_duration = storage::SEGMENT_INTERVAL;
    chain.submit_request(0, GenerationRequest::new(vec![1; 20], 200));
    for position in 20..210 {
        if position == 150 {
            chain.break_chain(Outage::LaterStage);
            assert!(chain.run_step(&mut random));
        }
        assert!(chain.run_step(&mut random));
        chain.write_pages();
        // The new session stores the 21 restored rows of its page again.
        let repeated_count = if (150..=192).contains(&position) { 21 } else { 0 };
        let row_count: usize = chain.segments.values().map(|(rows, _)| rows.len()).sum();
        assert_eq!(row_count, ((position - 1) % 64 + 1).min(63) + repeated_count, "position {position}");
        assert_eq!(
            chain.disk.iter().map(|(key, _)| key).collect::<std::collections::HashSet<_>>().len(),
            position / 64
        );
    }
}

#[test]
fn disk_supplies_the_end_of_a_conversation_whose_beginning_is_in_memory() {
    let mut chain = MockChain::new(CONFIG);
    for (token, length) in [(0, 300), (1, 300), (2, 300), (3, 100)] {
        chain.run_request(token.into(), &create_uniform_request(token, length));
    }
    chain.run_request(4, &create_uniform_request(0, 310));
    assert_eq!(
        chain.hits[4],
        CacheHits { memory_tokens: 192, disk_tokens: 108, peer_tokens: 0, computed_tokens: 10, replayed_tokens: 0 }
    );
    let prompt = [vec![0; 130], vec![1; 20]].concat();
    chain.submit_request(5, GenerationRequest::new(prompt.clone(), 1));
    chain.collect_outputs();
    assert!(matches!(&chain.pending_reads[0], Output::FindPages { tokens, .. } if tokens[..] == prompt[128..149]));
}

#[test]
fn session_that_is_cancelled_before_its_page_copy_stores_nothing() {
    let mut chain = MockChain::new(SchedulerConfig { window_rows: CONFIG.chunk_rows, ..CONFIG });
    chain.run_request(0, &create_uniform_request(0, 100));
    // This prompt fills the window.
    chain.submit_request(1, create_uniform_request(1, 40));
    chain.submit_request(2, create_uniform_request(0, 90));
    assert!(chain.scheduler.slots[1].as_ref().unwrap().table.page_copy.is_some());
    chain.scheduler.handle_cancellation(2, Instant::now());
    chain.collect_outputs();
    assert_eq!((chain.scheduler.count_running(), chain.pending_writes.len()), (1, 0));
}

#[test]
fn newest_of_equal_branches_names_the_conversation() {
    let mut cache = PrefixCache::new(4, 0);
    (1..=2).for_each(|conversation_key| cache_tokens(&mut cache, &[1; 100], conversation_key));
    for length in [30, 64, 100] {
        assert_eq!(cache.find_prefix(create_table().root_key, &vec![1; length], None), (length, Some(2)));
    }
}

#[test]
fn estimates_find_exactly_the_newest_1024_evicted_conversations() {
    let mut chain = MockChain::new(CONFIG);
    for id in 0..1030 {
        chain.run_request(id, &GenerationRequest { conversation_key: id, ..create_uniform_request(0, 64) });
    }
    let is_held = |&key: &u64| chain.scheduler.build_estimate(CacheScope::default(), &[1; 100], key).holds_conversation;
    assert_eq!(Vec::from_iter((0..1030).filter(is_held)), Vec::from_iter(6..1030));
}

#[test]
fn resumed_stream_deletes_the_segments_of_each_page_once_that_page_is_confirmed() {
    let mut chain = MockChain::new(SchedulerConfig { is_speculation_enabled: false, ..CONFIG });
    let mut random = ChaCha8Rng::seed_from_u64(0);
    chain.run_request(0, &create_uniform_request(1, 128));
    let earlier = EarlierOutput { delivered_tokens: vec![2; 102], ..Default::default() };
    chain.scheduler.handle_request(1, GenerationRequest::new(vec![1; 128], 190), earlier, Instant::now());
    let request = chain.take_restore_request();
    // No segment holds all rows of a page.
    assert_eq!(
        Vec::from_iter(request.segment_keys.iter().map(|(index, keys)| (*index, keys.len()))),
        [(0, 63), (1, 37)]
    );
    chain.answer_read(Output::Pages(PageMessage::Restore(request.clone())));
    let mut deletion_positions = [Vec::new(), Vec::new()];
    loop {
        chain.collect_outputs();
        let Some((work, _)) = chain.pending[&0].front() else { break };
        let deleted_keys = work.store_request.as_ref().map_or(&[][..], |request| &request.obsolete_segments);
        for ((_, keys), positions) in request.segment_keys.iter().zip(&mut deletion_positions) {
            positions.extend(keys.iter().all(|key| deleted_keys.contains(key)).then_some(work.start_position));
        }
        chain.run_step(&mut random);
    }
    // The first decode row follows the confirmation of all 230 tokens, and the second page ends at 256.
    assert_eq!(deletion_positions, [[230], [256]]);
}

#[test]
fn follow_up_that_omits_the_end_of_the_answer_reuses_the_stored_rows() {
    // The answer's first 56 tokens fill the prompt's last page.
    for kept_count in [0, 15, 55, 56, 57, 69] {
        let (mut chain, first) = (MockChain::new(CONFIG), GenerationRequest::new(vec![1; 200], 70));
        chain.run_request(0, &first);
        let prefix = [&first.prompt[..], &generate_expected(&first)[..kept_count]].concat();
        chain.scheduler.store_prefix(first.cache_scope, 0, &prefix);
        chain.break_chain(Outage::FirstStage);
        let follow_up = GenerationRequest::new([prefix, vec![2; 30]].concat(), 1);
        assert!(chain.run_request(1, &follow_up) <= 30, "{kept_count} kept tokens");
    }
}

#[test]
fn prefix_is_stored_only_if_its_own_scope_has_all_of_it_in_memory() {
    let mut chain = MockChain::new(CONFIG);
    chain.run_request(0, &create_uniform_request(1, 100));
    for (scope_byte, length, expected_count) in [(1, 90, 0), (0, 101, 0), (0, 90, 1)] {
        chain.scheduler.store_prefix(CacheScope([scope_byte; 32]), 0, &vec![1; length]);
        chain.collect_outputs();
        assert_eq!(chain.pending_writes.len(), expected_count, "scope {scope_byte}, {length} tokens");
    }
    chain.break_chain(Outage::FirstStage);
    let request = GenerationRequest { cache_scope: CacheScope([1; 32]), ..create_uniform_request(1, 100) };
    assert_eq!(chain.run_request(1, &request), 100);
}

#[test]
fn repeated_prompt_computes_one_token_after_a_restart() {
    for length in [65, 66, 127, 128, 129, 200] {
        let (mut chain, request) = (MockChain::new(CONFIG), GenerationRequest::new(vec![1; length], 20));
        chain.run_request(0, &request);
        chain.break_chain(Outage::FirstStage);
        assert_eq!(chain.run_request(1, &GenerationRequest { max_tokens: 1, ..request }), 1, "{length} tokens");
    }
}

#[test]
fn edited_prompt_reuses_the_stored_pages_before_the_edit() {
    let mut chain = MockChain::new(CONFIG);
    chain.run_request(0, &create_uniform_request(1, 220));
    chain.break_chain(Outage::FirstStage);
    let computed_count = chain.run_request(1, &GenerationRequest::new([vec![1; 210], vec![2; 30]].concat(), 1));
    assert_eq!(computed_count, 30 + 210 % PAGE_LENGTH as u32);
}
