//! Which streams hold the slots after their routers have submitted them again.

use super::{durability::create_request, *};
use rand::seq::SliceRandom;

/// Submits one request for each user and prompt length, and runs until each that starts has output.
fn start_requests(
    config: SchedulerConfig,
    prompts: &[(u64, usize)],
    random: &mut ChaCha8Rng,
) -> (MockChain, Vec<GenerationRequest>) {
    let mut chain = MockChain::new(SchedulerConfig { is_speculation_enabled: false, ..config });
    let mut requests = Vec::new();
    for (&(user_key, length), id) in prompts.iter().zip(0..) {
        requests.push(GenerationRequest { user_key, ..create_request(random, &[], length, 305 - length as u32) });
        chain.submit_request(id, requests[id as usize].clone());
        chain.run_steps(15, random);
        while chain.scheduler.suspended_requests.iter().any(|waiting| !waiting.has_output())
            || chain.list_running_ids().into_iter().any(|id| chain.list_tokens(id).is_empty())
        {
            chain.run_steps(1, random);
        }
    }
    (chain, requests)
}

impl MockChain {
    pub(super) fn run_steps(&mut self, step_count: usize, random: &mut ChaCha8Rng) {
        (0..step_count).for_each(|_| _ = self.run_step(random));
        self.collect_outputs();
    }

    pub(super) fn list_running_ids(&self) -> BTreeSet<RequestId> {
        self.scheduler.slots.iter().flatten().map(|session| session.stream.id).collect()
    }

    pub(super) fn check_all_outputs(&mut self, requests: &[GenerationRequest]) {
        self.run_until_idle();
        requests.iter().zip(0..).for_each(|(request, id)| self.check_output(id, request));
    }
}

fn check_restart(config: SchedulerConfig, prompts: &[(u64, usize)]) {
    for seed in 0..50 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut chain, requests) = start_requests(config, prompts, &mut random);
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
    check_restart(STRICT_CONFIG, &[(0, 5), (1, 5), (2, 5), (3, 5), (4, 5)]);
}

#[test]
fn preempted_stream_keeps_no_slot_of_a_running_stream_after_a_restart() {
    check_restart(STRICT_CONFIG, &[(0, 5), (0, 5), (1, 5), (2, 5)]);
}

#[test]
fn stream_that_was_admitted_in_fewer_pages_displaces_no_other_after_a_restart() {
    check_restart(CONFIG, &[(0, 130), (0, 130), (1, 130), (2, 5), (3, 5)]);
}

#[test]
fn reconnected_stream_preempts_only_the_request_that_took_its_slot() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let (mut chain, requests) = start_requests(STRICT_CONFIG, &[(0, 5), (1, 5), (2, 5), (3, 5)], &mut random);
    chain.scheduler.handle_cancellation(1, chain.clock);
    chain.run_steps(20, &mut random);
    assert!(!chain.list_tokens(3).is_empty());
    chain.resubmit_request(1, &requests[1]);
    chain.run_steps(20, &mut random);
    assert_eq!(chain.list_running_ids(), [0, 1, 2].into());
    chain.check_all_outputs(&requests);
}

#[test]
fn newest_of_too_many_resubmitted_streams_waits_as_preempted() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let (mut chain, requests) = start_requests(STRICT_CONFIG, &[(0, 5), (1, 5), (2, 5), (3, 5)], &mut random);
    chain.scheduler.handle_cancellation(1, chain.clock);
    chain.run_steps(20, &mut random);
    chain.break_chain(Outage::FirstStage);
    requests.iter().zip(0..).for_each(|(request, id)| chain.resubmit_request(id, request));
    chain.run_steps(30, &mut random);
    assert_eq!(chain.list_running_ids(), [0, 1, 2].into());
    assert_eq!(chain.events[&3].last(), Some(&GenerationEvent::Waiting(layerpool_types::WaitReason::Preempted)));
    chain.check_all_outputs(&requests);
}
