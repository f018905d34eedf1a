//! Sessions that are cancelled while prompt chunks are in flight.

use super::*;

#[test]
fn slot_is_free_only_once_the_cancellation_has_returned() {
    for completes_chunks in [false, true] {
        let mut chain = MockChain::new(SchedulerConfig { slot_count: 1, max_session_count: 1, ..CONFIG });
        (0..2).for_each(|id| chain.submit_request(id, GenerationRequest::new(vec![id as u32; 60], 1)));
        (0..2).for_each(|_| chain.scheduler.handle_cancellation(0, chain.clock));
        chain.collect_outputs();
        assert_eq!(std::mem::take(&mut chain.flushed_slots), BTreeSet::from([0]));
        if completes_chunks {
            chain.run_until_idle();
        }
        chain.pending.clear();
        assert_eq!(chain.scheduler.count_queued(), 1);
        chain.scheduler.handle_flushed_slot(0, chain.clock);
        chain.run_until_idle();
        assert_eq!(chain.list_tokens(1), generate_expected(&GenerationRequest::new(vec![1; 60], 1)));
        assert_eq!((chain.list_tokens(0).len(), chain.scheduler.window_row_count), (0, 0));
    }
}

#[test]
fn late_export_of_a_dropped_chunk_stores_no_rows_of_the_next_session() {
    let (mut chain, mut random) = (MockChain::new(CONFIG), ChaCha8Rng::seed_from_u64(0));
    let [cancelled, next] = [1, 2].map(|token| GenerationRequest::new([vec![0; 10], vec![token; 55]].concat(), 100));
    chain.run_request(0, &GenerationRequest::new(vec![0; 10], 1));
    chain.submit_request(1, cancelled.clone());
    chain.scheduler.handle_found_pages(0, 0, chain.clock);
    chain.scheduler.handle_cancellation(1, chain.clock);
    while chain.scheduler.count_running() > 0 {
        assert!(chain.run_step(&mut random));
    }
    let late_writes = std::mem::take(&mut chain.pending_writes);
    assert!(late_writes.iter().any(|request| !request.pages.is_empty()));
    chain.run_request(2, &next);
    chain.pending_writes = late_writes;
    chain.break_chain(Outage::LaterStage);
    chain.run_request(3, &cancelled);
    assert_eq!(chain.hits.last().unwrap().disk_tokens, 64);
}
