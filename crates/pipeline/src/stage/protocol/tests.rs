//! Scenarios of a ring of protocols without executors, in virtual time.

use super::*;
use crate::{
    ring::frame::{Completion, WorkId},
    scheduler::{EarlierOutput, RequestId, tests::CONFIG},
    stage::{
        leases::{ABSENCE_TIMEOUT, StreamId},
        request_table::SubmittedRequest,
    },
};
use layerpool_types::{
    ChainId,
    ChainPhase::{Active, Draining, Pending},
    ContentHash, GenerationRequest, NodeId,
};

const STREAM: StreamId = StreamId { router: NodeId([7; 32]), number: 7 };
const CHAIN: ChainId = ChainId { epoch: CONFIG.epoch, hash: ContentHash([1; 32]) };

struct TestRing {
    stages: Vec<StageProtocol>,
    stored_leases: Vec<Leases>,
    /// The router's answer to lease queries, or `None` while it is silent.
    router_reply: Option<Vec<u64>>,
    now: Instant,
}

impl TestRing {
    /// The ring is linked, and its first stage has seen `phases`.
    fn new(stage_count: usize, phases: &[ChainPhase]) -> Self {
        let stored_leases = vec![Leases::new(); stage_count];
        let mut ring = Self { stages: Vec::new(), stored_leases, router_reply: None, now: Instant::now() };
        ring.stages = (0..stage_count).map(|stage_index| ring.create_stage(stage_index)).collect();
        ring.restart_first_stage(phases);
        ring
    }

    fn create_stage(&self, stage_index: usize) -> StageProtocol {
        let config = StageConfig {
            layers: 0..1,
            share: Share::WHOLE,
            retained_rows: RetainedRows::default(),
            address: StageAddress { chain: CHAIN, stage_index },
            stage_count: self.stored_leases.len(),
            peer_members: Vec::new(),
            scheduler: CONFIG,
            stored_leases: self.stored_leases[stage_index].clone(),
            seed: rand::random(),
        };
        StageProtocol::new(config, self.now)
    }

    fn restart_first_stage(&mut self, phases: &[ChainPhase]) {
        self.stages[0] = self.create_stage(0);
        phases.iter().for_each(|phase| self.stages[0].handle_phase(*phase));
        self.stages[0].handle_break("a restart".into(), self.now);
        self.perform_actions();
    }

    fn perform_actions(&mut self) {
        let now = self.now;
        while let Some((index, action)) =
            self.stages.iter_mut().enumerate().find_map(|(index, stage)| Some((index, stage.poll_action(now)?)))
        {
            match (action, &self.router_reply) {
                (Action::SendFrame(frame), _) => {
                    self.stages[(index + 1) % self.stored_leases.len()].handle_frame(frame, now)
                }
                (Action::StoreLeases(leases), _) => self.stored_leases[index] = leases,
                (Action::QueryRouter(query), Some(numbers)) => self.stages[index].handle_lease_reply(query, numbers),
                _ => {}
            }
        }
    }

    fn submit_request(&mut self, id: RequestId, earlier: EarlierOutput) {
        let plan_epoch = (!earlier.delivered_tokens.is_empty()).then_some(CHAIN.epoch);
        let request = SubmittedRequest {
            id,
            stream: STREAM,
            plan_epoch,
            request: GenerationRequest::new(vec![1; 5], 3),
            earlier,
        };
        self.stages[0].handle_request(request, self.now);
        self.perform_actions();
    }

    /// Returns the seconds until the status of stage `stage_index` satisfies `is_done`, if that takes at most `max_seconds`.
    fn wait_until(&mut self, stage_index: usize, max_seconds: u64, is_done: fn(StageStatus) -> bool) -> Option<u64> {
        (0..=max_seconds).find(|&seconds| {
            self.now += Duration::from_secs(seconds.min(1));
            self.stages.iter_mut().for_each(|stage| stage.handle_timeout(self.now));
            self.perform_actions();
            is_done(self.stages[stage_index].get_status())
        })
    }

    fn wait_until_drained(&mut self, max_seconds: u64) -> Option<u64> {
        self.stages[0].handle_phase(Draining);
        self.wait_until(0, max_seconds, |status| status.is_drained)
    }
}

fn create_earlier_output() -> EarlierOutput {
    EarlierOutput { delivered_tokens: vec![1], ..EarlierOutput::default() }
}

#[test]
fn drain_awaits_a_disconnected_stream_until_its_lease_ends() {
    let silence_seconds = ABSENCE_TIMEOUT.as_secs();
    for (is_released, router_reply, expected_seconds) in [
        (true, None, Some(0)),
        (false, Some(vec![]), Some(1)),
        (false, None, Some(silence_seconds)),
        (false, Some(vec![STREAM.number]), None),
    ] {
        let mut ring = TestRing { router_reply, ..TestRing::new(2, &[Pending, Active]) };
        ring.submit_request(0, EarlierOutput::default());
        ring.stages[0].handle_disconnection(0, is_released, ring.now);
        assert_eq!(ring.wait_until_drained(3600), expected_seconds);
    }
}

#[test]
fn only_a_stage_that_saw_its_chain_activate_is_drained_before_routers_can_resume() {
    for (phases, expected_seconds) in [([Pending, Active], 0), ([Active, Active], 5)] {
        assert_eq!(TestRing::new(2, &phases).wait_until_drained(3600), Some(expected_seconds), "{phases:?}");
    }
}

#[test]
fn restarted_first_stage_of_a_draining_chain_awaits_a_router_that_is_cut_off_for_fourteen_seconds() {
    // The lease comes from the node's own file, or from the later stage.
    for (stage_count, keeps_file) in [(1, true), (2, false)] {
        let mut ring = TestRing::new(stage_count, &[Pending, Active]);
        ring.submit_request(0, EarlierOutput::default());
        ring.stored_leases[0].retain(|_, _| keeps_file);
        ring.restart_first_stage(&[Draining]);
        assert_eq!(ring.wait_until_drained(14), None);
        ring.submit_request(1, create_earlier_output());
        assert_eq!(ring.stages[0].get_status().load.running_count, 1);
        ring.stages[0].handle_disconnection(1, true, ring.now);
        assert_eq!(ring.wait_until_drained(0), Some(0));
    }
}

#[test]
fn later_stage_is_idle_only_once_the_first_refuses_requests_and_has_no_lease() {
    let mut ring = TestRing::new(3, &[Pending, Active]);
    assert!(!ring.stages[1].get_status().is_idle);
    ring.submit_request(0, EarlierOutput::default());
    ring.stages[1].handle_suspension(ring.now);
    assert_eq!(ring.wait_until(1, 0, |status| status.is_idle), None);
    ring.stages[0].handle_disconnection(0, true, ring.now);
    ring.submit_request(1, EarlierOutput::default());
    assert_eq!(ring.wait_until(1, 10, |status| !status.is_idle), Some(SUSPENSION_PERIOD.as_secs()));
}

#[test]
fn suspension_reaches_a_restarted_first_stage_before_it_admits() {
    let mut ring = TestRing::new(3, &[Pending, Active]);
    ring.stages[1].handle_suspension(ring.now);
    ring.perform_actions();
    ring.restart_first_stage(&[Active]);
    assert!(ring.stages[0].get_status().is_linked && !ring.stages[0].is_admitting());
}

#[test]
fn first_stage_refuses_a_stream_whose_plan_does_not_list_its_chain() {
    for (epoch, expected_count) in [(CHAIN.epoch - 1, 0), (CHAIN.epoch, 1), (CHAIN.epoch + 1, 1)] {
        let mut ring = TestRing::new(1, &[Pending, Active]);
        let (request, earlier) = (GenerationRequest::new(vec![1; 5], 3), create_earlier_output());
        ring.stages[0].handle_request(
            SubmittedRequest { id: 0, stream: STREAM, plan_epoch: Some(epoch), request, earlier },
            ring.now,
        );
        assert_eq!(ring.stages[0].get_status().load.running_count, expected_count, "epoch {epoch}");
    }
}

#[test]
fn last_stage_knows_the_streams_during_an_outage_of_the_first() {
    let mut ring = TestRing::new(3, &[Pending, Active]);
    assert_eq!([0, 2].map(|index| ring.create_stage(index).get_status().streams), [None, None]);
    ring.stages.iter_mut().for_each(|stage| stage.handle_plan_epoch(20));
    ring.submit_request(0, EarlierOutput::default());
    let (id, timing) = (WorkId { branch: 1, sequence: 0 }, Default::default());
    let completion =
        Completion { slot: 0, id, end_position: 5, tokens: vec![Default::default()], drafts: None, timing };
    let fence = ring.stages[0].get_fence().unwrap();
    ring.stages[0].handle_frame(Frame::Completion(fence, completion), ring.now);
    ring.perform_actions();
    ring.stages.iter_mut().for_each(|stage| stage.handle_plan_epoch(30));
    let router_bits = StreamSummary::compute_router_bit(STREAM.router);
    let summary = StreamSummary { has_streams: true, oldest_epoch: 20, has_early_stream: false, router_bits };
    assert_eq!(ring.stages[2].get_status().streams, Some(summary));
    assert_eq!(ring.wait_until_drained(0), None);
    ring.stages[2].handle_break("an outage".into(), ring.now);
    assert_eq!(ring.stages[2].get_status().streams, Some(StreamSummary { has_early_stream: true, ..summary }));
}

#[test]
fn work_is_lost_once_two_consecutive_audits_miss_it() {
    let mut ring = TestRing::new(1, &[Active]);
    ring.submit_request(0, EarlierOutput::default());
    let fence = ring.stages[0].get_fence().unwrap();
    let missed = Audit { slot: 0, end_position: 5, is_found: false };
    let (found, completed) = (Audit { is_found: true, ..missed }, Audit { end_position: 4, ..missed });
    let verdicts = [missed, found, missed, completed, completed, missed, missed].map(|audit| {
        ring.stages[0].handle_frame(Frame::Audit(fence, audit), ring.now);
        ring.stages[0].get_fence() != Some(fence)
    });
    assert_eq!(verdicts, [false, false, false, false, false, false, true]);
}

#[test]
fn waiting_flex_request_delays_no_planned_change() {
    for has_output in [false, true] {
        let mut ring = TestRing::new(2, &[Pending, Active]);
        ring.submit_request(0, EarlierOutput::default());
        let (stream, plan_epoch) = (StreamId { number: 8, ..STREAM }, has_output.then_some(CHAIN.epoch));
        let request = GenerationRequest { is_flex: true, ..GenerationRequest::new(vec![2; 5], 3) };
        let earlier = if has_output { create_earlier_output() } else { EarlierOutput::default() };
        ring.stages[0].handle_request(SubmittedRequest { id: 1, stream, plan_epoch, request, earlier }, ring.now);
        ring.perform_actions();
        assert_eq!(ring.stages[0].get_status().load.running_count, 1);
        ring.stages[0].handle_plan_epoch(CHAIN.epoch + 1);
        ring.perform_actions();
        // The request belongs to the new plan, or else runs so that it ends.
        let expected = if has_output { (CHAIN.epoch, 2) } else { (CHAIN.epoch + 1, 1) };
        assert_eq!(
            (ring.stored_leases[1][&stream].plan_epoch, ring.stages[0].get_status().load.running_count),
            expected
        );
    }
}

#[test]
fn context_limit_ends_only_the_longer_requests_without_output() {
    for (context_limit, has_output, expected_count) in [(7, false, 0), (8, false, 1), (7, true, 1)] {
        let mut ring = TestRing::new(2, &[Pending, Active]);
        let (request, plan_epoch) = (GenerationRequest::new(vec![2; 5], 3), has_output.then_some(CHAIN.epoch));
        let earlier = if has_output { create_earlier_output() } else { EarlierOutput::default() };
        let request = SubmittedRequest { id: 0, stream: STREAM, plan_epoch, request, earlier };
        ring.stages[0].handle_request(request, ring.now);
        ring.perform_actions();
        ring.stages[0].handle_context_limit(context_limit);
        ring.perform_actions();
        assert_eq!(ring.stored_leases[1].len(), expected_count, "limit {context_limit}, output {has_output}");
    }
}

#[test]
fn first_stage_that_has_missed_cache_clear_drops_its_idle_pages_when_the_ring_links_again() {
    for (is_cleared, expected_uncached_count) in [(false, 1), (true, 6)] {
        let mut ring = TestRing::new(2, &[Pending, Active]);
        let request = GenerationRequest::new(vec![1; 5], 1);
        let (scope, earlier) = (request.get_page_scopes(), EarlierOutput::default());
        ring.stages[0]
            .handle_request(SubmittedRequest { id: 0, stream: STREAM, plan_epoch: None, request, earlier }, ring.now);
        let (id, timing) = (WorkId { branch: 1, sequence: 0 }, Default::default());
        let completion =
            Completion { slot: 0, id, end_position: 5, tokens: vec![Default::default()], drafts: None, timing };
        let fence = ring.stages[0].get_fence().unwrap();
        ring.stages[0].handle_frame(Frame::Completion(fence, completion), ring.now);
        ring.perform_actions();
        if is_cleared {
            ring.stages[1].clear_cache();
        }
        ring.stages[1].handle_break("the first stage is silent".into(), ring.now);
        ring.perform_actions();
        let estimate = ring.stages[0].build_estimate(scope, &[1; 6], 0, ring.now).unwrap();
        assert_eq!(estimate.uncached_tokens, expected_uncached_count);
    }
}

#[test]
fn chain_is_linked_only_while_the_links_between_members_are_open() {
    for (stage_index, peer_index) in [(0, 2), (2, 0)] {
        let mut ring = TestRing::new(3, &[Active]);
        for result in [Err("a reset".to_owned()), Ok(())] {
            ring.stages[stage_index].handle_member_link(peer_index, result.clone(), ring.now);
            ring.perform_actions();
            ring.stages[1].handle_break("another reset".into(), ring.now);
            ring.perform_actions();
            assert_eq!(ring.stages[0].get_status().is_linked, result.is_ok());
        }
    }
}
