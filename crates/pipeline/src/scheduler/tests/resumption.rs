//! Which streams hold the slots after their routers have submitted them again.

use super::{durability::create_request, *};
use rand::seq::SliceRandom;

/// Submits one request for each user and `max_tokens`, and runs until each that starts has output.
fn start_requests(limits: &[(u64, u32)], random: &mut ChaCha8Rng) -> (MockChain, Vec<GenerationRequest>) {
    let mut chain = MockChain::new(SchedulerConfig { is_speculation_enabled: false, ..CONFIG });
    let mut requests = Vec::new();
    for (&(user_key, max_tokens), id) in limits.iter().zip(0..) {
        requests.push(GenerationRequest { user_key, ..create_request(random, &[], 5, max_tokens) });
        chain.submit_request(id, requests[id as usize].clone());
        chain.run_steps(15, random);
        while !chain.scheduler.urgent_requests.is_empty()
            || chain.list_running_ids().into_iter().any(|id| chain.list_tokens(id).is_empty())
        {
            chain.run_steps(1, random);
        }
    }
    (chain, requests)
}

impl MockChain {
    fn run_steps(&mut self, step_count: usize, random: &mut ChaCha8Rng) {
        (0..step_count).for_each(|_| _ = self.run_step(random));
        self.collect_outputs();
    }

    fn list_running_ids(&self) -> BTreeSet<RequestId> {
        self.scheduler.slots.iter().flatten().map(|session| session.stream.id).collect()
    }

    fn check_all_outputs(&mut self, requests: &[GenerationRequest]) {
        self.run_until_idle();
        requests.iter().zip(0..).for_each(|(request, id)| self.check_output(id, request));
    }
}

fn check_restart(limits: &[(u64, u32)]) {
    for seed in 0..50 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut chain, requests) = start_requests(limits, &mut random);
        let (expected_ids, mut ids) = (chain.list_running_ids(), Vec::from_iter(0..requests.len()));
        chain.break_chain(Outage::FirstStage);
        ids.shuffle(&mut random);
        for id in ids {
            chain.resubmit_request(id as RequestId, &requests[id]);
            chain.run_steps(5, &mut random);
        }
        chain.run_steps(20, &mut random);
        assert_eq!(chain.list_running_ids(), expected_ids, "seed {seed}");
        chain.check_all_outputs(&requests);
    }
}

#[test]
fn queued_requests_keep_no_slot_of_a_running_stream_after_a_restart() {
    check_restart(&[(0, 300), (1, 300), (2, 300), (3, 300), (4, 300)]);
}

#[test]
fn preempted_stream_keeps_no_slot_of_a_running_stream_after_a_restart() {
    check_restart(&[(0, 300), (0, 300), (1, 300), (2, 300)]);
}

#[test]
fn stream_that_was_admitted_in_fewer_pages_displaces_no_other_after_a_restart() {
    check_restart(&[(0, 120), (0, 120), (1, 300), (2, 180), (3, 300)]);
}

#[test]
fn reconnected_stream_preempts_only_the_request_that_took_its_slot() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let (mut chain, requests) = start_requests(&[(0, 300), (1, 300), (2, 300), (3, 300)], &mut random);
    chain.scheduler.handle_cancellation(1, Instant::now());
    chain.run_steps(20, &mut random);
    assert!(!chain.list_tokens(3).is_empty());
    chain.resubmit_request(1, &requests[1]);
    chain.run_steps(20, &mut random);
    assert_eq!(chain.list_running_ids(), [0, 1, 2].into());
    chain.check_all_outputs(&requests);
}

#[test]
fn stream_with_an_outdated_reservation_waits_as_preempted() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let (mut chain, requests) = start_requests(&[(0, 300), (1, 300), (2, 300), (3, 300)], &mut random);
    chain.scheduler.handle_cancellation(1, Instant::now());
    chain.run_steps(20, &mut random);
    chain.break_chain(Outage::FirstStage);
    requests.iter().zip(0..).for_each(|(request, id)| chain.resubmit_request(id, request));
    chain.run_steps(30, &mut random);
    assert_eq!(chain.list_running_ids(), [0, 1, 2].into());
    assert_eq!((chain.scheduler.urgent_requests.len(), chain.scheduler.preempted_requests.len()), (0, 1));
    chain.check_all_outputs(&requests);
}
