//! Runs the shipped protocol, scheduler and executors of a chain on a small model, in virtual time and on one thread.
//!
//! A seed decides the placement, the requests, the faults and which part advances next, so a failure replays exactly:
//! `LAYERPOOL_SEEDS=100..2000 cargo test -p layerpool-pipeline --lib stage::simulation`. Links, disks and routers are
//! models. Grammars use real threads, for which each step waits.

mod client;
mod drafter;
mod groups;
mod hop;
mod machine;
mod member_link;
mod prediction;
mod takeovers;

use super::protocol::Action;
use crate::{
    executor::SAMPLES_REJECTED_WORKS,
    ring::frame::Frame,
    scheduler::{Output, RequestId, SchedulerConfig},
};
use client::Client;
use hop::{Hop, HopEvent};
use layerpool_engine::{ComputePool, Isa, LoadedShard, Reference, build_profile, load_all_shards};
use layerpool_model::{ModelFile, SyntheticSpec};
use layerpool_types::{Chain, ContentHash, ModelProfile, NodeId, Stage, StageMemory};
use machine::Machine;
use member_link::MemberLink;
use rand::{Rng, SeedableRng, seq::IndexedMutRandom};
use rand_chacha::ChaCha8Rng;
use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

const CONTEXT_TOKENS: u32 = 384;
const SHORT_CHUNK_ROWS: u32 = 6;
const CLIENT_COUNT: usize = 8;
/// Requests arrive, and faults happen, during this time.
const FAULT_PERIOD: Duration = Duration::from_secs(30);
const HEALING_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_STEP_DURATION: Duration = Duration::from_millis(2);

/// What all seeds share.
struct Fixture {
    model: ModelFile,
    profile: ModelProfile,
    shards: Vec<Arc<LoadedShard>>,
    reference: Reference,
    pool: ComputePool,
    has_groups: bool,
    /// Machines are also lost while streams run, with some of their stored pages.
    has_takeovers: bool,
    /// The first stage is slow and chunks are short, so that they queue there and share passes.
    has_slow_stage: bool,
    /// Overrides `BatchLimits::min_sharing_job_count`, whose default needs more than `CLIENT_COUNT` sessions.
    min_sharing_job_count: Option<u32>,
}

impl Fixture {
    fn load_model() -> Self {
        Self::from_spec(SyntheticSpec::build_small("llama"))
    }

    fn from_spec(spec: SyntheticSpec) -> Self {
        let model = spec.open_model().unwrap();
        let mut pool = ComputePool::new(1, Isa::detect_best()).unwrap();
        Self {
            profile: build_profile(model.get_header()).unwrap(),
            shards: load_all_shards(&model, &mut pool).unwrap(),
            reference: Reference::load_model(&model, CONTEXT_TOKENS, 1, Isa::detect_best()).unwrap(),
            model,
            pool,
            has_groups: false,
            has_takeovers: false,
            has_slow_stage: false,
            min_sharing_job_count: None,
        }
    }
}

/// What a run has exercised.
#[derive(Debug, Default, PartialEq)]
struct Coverage {
    /// Times that the first stage became linked.
    link_count: u64,
    restored_token_count: u64,
    /// The rows of replays that have started at the first layer, and at a stage's retained output.
    replayed_row_counts: [u32; 2],
    accepted_draft_count: u32,
    rejected_draft_count: u32,
    accepted_work_count: u32,
    /// Verdicts that have dropped works.
    rejection_count: u32,
    /// Steps that have finished several works of one session.
    merged_pass_count: u32,
    /// Steps that have forwarded both a prompt chunk and a decode work.
    joined_chunk_count: u32,
    lease_query_count: u64,
    /// Those that are not bulk, and those that are.
    member_message_counts: [u32; 2],
    model_predictions: layerpool_types::PredictionCounts,
    duration: Duration,
}

impl Coverage {
    fn record_step(&mut self, frames: &[Frame]) {
        let ids = Vec::from_iter(frames.iter().filter_map(Frame::get_work_id));
        self.merged_pass_count += u32::from(ids.iter().any(|a| ids.iter().any(|b| a.0 == b.0 && a.1 != b.1)));
        let has_work = |is_decode| {
            frames.iter().any(|frame| matches!(frame, Frame::Work(_, work, _) if work.is_decode() == is_decode))
        };
        self.joined_chunk_count += u32::from(has_work(true) && has_work(false));
    }
}

struct World<'a> {
    fixture: &'a mut Fixture,
    random: ChaCha8Rng,
    now: Instant,
    machines: Vec<Machine>,
    /// Hop `index` leaves stage `index`.
    hops: Vec<Hop>,
    member_links: Vec<MemberLink>,
    clients: Vec<Client>,
    drafter: Option<drafter::Drafter>,
    /// This later stage, or first stage of several, loses its lease file at each restart.
    volatile_index: Option<usize>,
    next_request_id: RequestId,
    coverage: Coverage,
}

impl<'a> World<'a> {
    fn new(fixture: &'a mut Fixture, seed: u64) -> Self {
        let (mut random, now) = (ChaCha8Rng::seed_from_u64(seed), Instant::now());
        let layer_count = fixture.profile.layers.len() as u32;
        let cuts =
            Vec::from_iter((0..=layer_count).filter(|layer| layer % layer_count == 0 || random.random_bool(0.7)));
        let stages = cuts.windows(2).map(|cut| Stage {
            has_prediction_layer: cut[1] == layer_count && fixture.profile.prediction.is_some(),
            ..Stage::new(NodeId([cut[0] as u8; 32]), cut[0], cut[1] - cut[0], StageMemory::default())
        });
        let (model, slot_count) = (ContentHash([1; 32]), random.random_range(1..=3));
        let stages = Vec::from_iter(stages);
        let stages = if fixture.has_groups { groups::divide_stages(stages, &mut random) } else { stages };
        let chain = Arc::new(Chain { epoch: 1, model, slot_count, context_tokens: CONTEXT_TOKENS, stages });
        let vocabulary_size = fixture.model.get_header().config.vocabulary_size as u32;
        let config = SchedulerConfig::new(&chain, &fixture.profile, vocabulary_size);
        let chunk_rows = if fixture.has_slow_stage { SHORT_CHUNK_ROWS } else { config.chunk_rows };
        let config = SchedulerConfig { is_speculation_enabled: true, chunk_rows, ..config };
        let stage_count = chain.stages.len();
        let mut clients = Vec::new();
        for _ in 0..CLIENT_COUNT {
            clients.push(Client::new(&clients, &mut fixture.reference, &mut random, now));
        }
        Self {
            machines: (0..stage_count)
                .map(|index| Machine::new(fixture, (&chain, config), index, &mut random, now))
                .collect(),
            hops: (0..stage_count).map(|_| Hop::new(random.random_bool(0.5))).collect(),
            member_links: groups::create_member_links(&chain),
            volatile_index: (stage_count > 1).then(|| random.random_range(0..stage_count)),
            clients,
            fixture,
            random,
            now,
            drafter: None,
            next_request_id: 0,
            coverage: Coverage::default(),
        }
    }

    /// Without `has_outages`, datagrams are still lost, repeated and reordered, and clients still cancel.
    fn run_to_completion(mut self, has_outages: bool) -> Coverage {
        let start_time = self.now;
        while self.clients.iter().any(Client::is_open)
            || self.machines.iter().any(|machine| !machine.stored_leases.is_empty())
            || self.machines[0].protocol.get_status().load.running_count > 0
        {
            self.now += self.random.random_range(Duration::ZERO..MAX_STEP_DURATION);
            self.coverage.duration = self.now - start_time;
            assert!(self.coverage.duration < FAULT_PERIOD + HEALING_TIMEOUT, "a stream, lease or session never ends");
            if has_outages && self.coverage.duration < FAULT_PERIOD && self.random.random_bool(0.0005) {
                self.inject_outage();
                self.perform_actions();
            }
            if self.is_takeover_due() {
                self.inject_takeover();
                self.perform_actions();
            }
            let was_linked = self.machines[0].protocol.get_status().is_linked;
            self.run_step();
            self.perform_actions();
            if let Some((drafter, scheduler)) = self.drafter.as_mut().zip(self.machines[0].protocol.get_scheduler_mut())
            {
                drafter.run_step(scheduler, &mut self.fixture.pool, &mut self.random, self.now);
                self.perform_actions();
            }
            self.coverage.link_count += u64::from(!was_linked && self.machines[0].protocol.get_status().is_linked);
            self.check_leases();
        }
        self.coverage
    }

    fn inject_outage(&mut self) {
        let index = self.random.random_range(0..self.machines.len());
        match self.random.random_range(0..4 + i32::from(!self.member_links.is_empty())) {
            4 => self.member_links.choose_mut(&mut self.random).unwrap().reset_connection(),
            0 => self.hops[index].reset_connection(),
            1 => self.hops[index].lose_next_work(),
            2 => self.clients[self.random.random_range(0..CLIENT_COUNT)].cut_off_router(&mut self.random, self.now),
            _ => self.restart_machine(index),
        }
    }

    fn restart_machine(&mut self, index: usize) {
        let stage_count = self.machines.len();
        self.machines[index].stored_leases.retain(|_, _| self.volatile_index != Some(index));
        self.machines[index].restart_process(self.fixture, &mut self.random, self.now);
        self.hops[index].reset_connection();
        self.hops[(index + stage_count - 1) % stage_count].reset_connection();
        let links = self.member_links.iter_mut();
        links
            .filter(|link| [link.sender_index, link.receiver_index].contains(&index))
            .for_each(MemberLink::reset_connection);
        if index == 0 {
            self.clients.iter_mut().for_each(Client::reset_connection);
        }
    }

    fn run_step(&mut self) {
        let (index, now) = (self.random.random_range(0..self.machines.len()), self.now);
        let next_index = (index + 1) % self.machines.len();
        match self.random.random_range(0..5 + 2 * i32::from(!self.member_links.is_empty())) {
            5.. => self.poll_member_link(),
            0 => {
                self.next_request_id += 1;
                let client = &mut self.clients[self.random.random_range(0..CLIENT_COUNT)];
                client.run_step(&mut self.machines[0].protocol, self.next_request_id, now);
            }
            1 | 2 => {
                let frames = self.machines[index].run_step(&mut self.fixture.pool, &mut self.random, &mut self.now);
                self.coverage.record_step(&frames);
                frames.into_iter().for_each(|frame| self.hops[index].send_frame(frame));
                for (receiver_index, message) in self.machines[index].take_member_messages() {
                    self.send_to_member(index, receiver_index, message);
                }
            }
            _ => match self.hops[index].poll_event(&mut self.random) {
                Some(HopEvent::Frame(frame)) => self.machines[next_index].protocol.handle_frame(frame, now),
                Some(HopEvent::Datagram(id, frame)) => {
                    let is_accepted = self.machines[next_index].protocol.handle_datagram_frame(frame, now);
                    if is_accepted {
                        self.hops[index].send_acknowledgement(id, &mut self.random);
                    }
                }
                Some(HopEvent::SenderNotified) => self.machines[index].protocol.handle_break("a reset".into(), now),
                Some(HopEvent::ReceiverNotified) => {
                    self.machines[next_index].protocol.handle_break("a reset".into(), now)
                }
                None => {}
            },
        }
    }

    fn perform_actions(&mut self) {
        let mut member_messages = Vec::new();
        for (index, (machine, hop)) in self.machines.iter_mut().zip(&mut self.hops).enumerate() {
            loop {
                match machine.protocol.poll_action(self.now) {
                    Some(Action::SendFrame(frame)) => {
                        self.coverage.rejection_count +=
                            u32::from(matches!(frame, Frame::Verdict(_, verdict) if verdict.next_id.sequence == 0));
                        hop.send_frame(frame)
                    }
                    Some(Action::SendToMember(receiver, message)) => member_messages.push((index, receiver, message)),
                    Some(Action::StoreLeases(streams)) => machine.stored_leases = streams,
                    Some(Action::QueryRouter(query)) => {
                        self.coverage.lease_query_count += 1;
                        let client = self.clients.iter().find(|client| client.stream.router == query.router).unwrap();
                        if let Some(numbers) = client.answer_lease_query(self.now) {
                            machine.protocol.handle_lease_reply(query, &numbers);
                        }
                    }
                    Some(Action::Output(Output::Event(id, event))) => {
                        self.clients.iter_mut().for_each(|client| client.enqueue_event(id, &event))
                    }
                    Some(Action::Output(Output::CacheHits(hits))) => {
                        self.coverage.restored_token_count += hits.disk_tokens
                    }
                    Some(Action::Output(Output::DecodeStep(step))) => {
                        let accepted_count = step.token_count - u32::from(!step.is_speculative);
                        self.coverage.accepted_draft_count += accepted_count;
                        self.coverage.rejected_draft_count += step.draft_row_count - accepted_count;
                        self.coverage.accepted_work_count += u32::from(step.is_speculative);
                    }
                    Some(Action::Output(Output::Drafter(id, command))) => {
                        self.drafter.as_mut().unwrap().commands.push_back((id, command))
                    }
                    Some(Action::Output(Output::TokenOutcome(outcome))) => {
                        self.coverage.model_predictions.record_outcome(outcome.matches.draft_model)
                    }
                    Some(action) => {
                        self.coverage.record_replay(index, &action);
                        machine.enqueue_action(action)
                    }
                    None if machine.protocol.poll_timeout().is_some_and(|deadline| self.now >= deadline) => {
                        machine.protocol.handle_timeout(self.now)
                    }
                    None => break,
                }
            }
        }
        member_messages
            .into_iter()
            .for_each(|(index, receiver, message)| self.send_to_member(index, receiver, message));
    }

    /// A stream that has output has a lease on every stage that keeps its file, and on any linked first stage.
    fn check_leases(&self) {
        for (index, machine) in self.machines.iter().enumerate() {
            if self.volatile_index != Some(index) || (index == 0 && machine.protocol.get_status().is_linked) {
                for client in self.clients.iter().filter(|client| client.needs_lease()) {
                    assert!(
                        machine.stored_leases.contains_key(&client.stream),
                        "stage {index} lacks {:?}",
                        client.stream
                    );
                }
            }
        }
    }
}

/// The seeds of `LAYERPOOL_SEEDS`, or else `default_seeds`.
fn list_seeds(default_seeds: Range<u64>) -> impl Iterator<Item = u64> {
    let parse_range = |text: String| {
        let (start, end) = text.split_once("..").expect("LAYERPOOL_SEEDS is START..END");
        start.parse().unwrap()..end.parse().unwrap()
    };
    std::env::var("LAYERPOOL_SEEDS").map_or(default_seeds, parse_range).inspect(|seed| println!("seed {seed}"))
}

fn run_seeds(mut fixture: Fixture, default_seeds: Range<u64>, has_outages: bool) -> impl Iterator<Item = Coverage> {
    list_seeds(default_seeds).map(move |seed| World::new(&mut fixture, seed).run_to_completion(has_outages))
}

#[test]
fn lost_repeated_and_reordered_datagrams_change_no_output_and_break_no_chain() {
    let runs =
        Vec::from_iter(run_seeds(Fixture::load_model(), 0..20, false).inspect(|run| assert_eq!(run.link_count, 1)));
    assert!(runs.iter().any(|run| run.accepted_draft_count > 0 && run.rejected_draft_count > 0), "{runs:?}");
}

#[test]
fn resets_restarts_and_lost_work_change_no_output_and_lose_no_lease() {
    let runs = Vec::from_iter(run_seeds(Fixture::load_model(), 0..40, true));
    let has_all_recoveries =
        |run: &Coverage| run.link_count > 1 && run.restored_token_count > 0 && run.lease_query_count > 0;
    assert!(runs.iter().any(has_all_recoveries), "{runs:?}");
}

/// Most of its chains have five stages or more, which leaves idle time for speculative works.
fn load_deep_model() -> Fixture {
    Fixture::from_spec(SyntheticSpec { layer_count: 8, ..SyntheticSpec::build_small("llama") })
}

#[test]
fn speculative_works_change_no_output_under_loss_reordering_and_restarts() {
    for has_outages in [false, true] {
        let runs = Vec::from_iter(run_seeds(load_deep_model(), 0..15, has_outages));
        assert_eq!(runs.iter().any(|run| run.link_count > 1), has_outages);
        let count = runs.iter().filter(|run| run.accepted_work_count > 5 && run.rejection_count > 5).count();
        assert!(count > runs.len() / 2, "{runs:?}");
    }
}

#[test]
fn recurrent_state_is_exact_under_rejected_works_resets_and_restarts() {
    for has_outages in [false, true] {
        let fixture = Fixture::from_spec(SyntheticSpec { layer_count: 8, ..SyntheticSpec::build_small("qwen35") });
        let runs = Vec::from_iter(run_seeds(fixture, 0..12, has_outages));
        assert_eq!(runs.iter().any(|run| run.link_count > 1 && run.restored_token_count > 0), has_outages);
        let count = runs.iter().filter(|run| run.accepted_work_count > 5 && run.rejection_count > 5).count();
        assert!(count > runs.len() / 2, "{runs:?}");
    }
}

#[test]
fn prediction_layer_changes_no_output_under_loss_reordering_and_restarts() {
    let count_accepted_drafts = |has_prediction_layer| {
        let spec = SyntheticSpec { layer_count: 8, has_prediction_layer, ..SyntheticSpec::build_small("llama") };
        run_seeds(Fixture::from_spec(spec), 0..10, true).map(|run| run.accepted_draft_count).sum::<u32>()
    };
    let counts = [false, true].map(count_accepted_drafts);
    assert!(counts[1] > counts[0], "{counts:?}");
}

#[test]
fn prediction_layer_with_a_sliding_window_changes_no_output_under_faults() {
    let spec = SyntheticSpec { layer_count: 8, has_prediction_layer: true, ..SyntheticSpec::build_small("deepseek4") };
    assert!(run_seeds(Fixture::from_spec(spec), 0..5, true).map(|run| run.accepted_draft_count).sum::<u32>() > 0);
}

#[test]
#[should_panic(expected = "failed: token")]
fn planted_defect_that_samples_a_rejected_work_is_caught() {
    SAMPLES_REJECTED_WORKS.set(true);
    run_seeds(load_deep_model(), 0..100, false).for_each(drop);
}

#[test]
fn seed_replays_exactly() {
    let mut fixture = Fixture::load_model();
    let [first, second] = [(); 2].map(|()| World::new(&mut fixture, 1).run_to_completion(true));
    assert_eq!(first, second);
}
