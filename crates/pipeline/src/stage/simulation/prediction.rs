//! Counts the accepted drafts of a prediction layer on one stage. The count depends on measured step times and on the
//! order of frames, so it is reproducible only in virtual time.

use super::*;
use crate::stage::{leases::StreamId, request_table::SubmittedRequest};
use layerpool_types::{GenerationEvent, GenerationRequest, SamplingParameters};
use std::collections::VecDeque;

const STEP_INTERVAL: Duration = Duration::from_micros(100);
const MAX_STEP_COUNT: usize = 200_000;

struct SingleStage {
    machine: Machine,
    random: ChaCha8Rng,
    now: Instant,
    link_delay: Duration,
    /// Each with its arrival time.
    frames: VecDeque<(Instant, Frame)>,
}

impl SingleStage {
    fn new(fixture: &Fixture, link_delay: Duration) -> Self {
        let (mut random, now) = (ChaCha8Rng::seed_from_u64(0), Instant::now());
        let stage = Stage::new(NodeId([0; 32]), 0, fixture.profile.layers.len() as u32, StageMemory::default());
        let (model, stages) = (ContentHash([1; 32]), vec![Stage { has_prediction_layer: true, ..stage }]);
        let chain = Arc::new(Chain { epoch: 1, model, slot_count: 3, context_tokens: CONTEXT_TOKENS, stages });
        let vocabulary_size = fixture.model.get_header().config.vocabulary_size as u32;
        let config = SchedulerConfig::new(&chain, &fixture.profile, vocabulary_size);
        let config = SchedulerConfig { is_speculation_enabled: true, ..config };
        let machine = Machine::new(fixture, (&chain, config), 0, &mut random, now);
        Self { machine, random, now, link_delay, frames: VecDeque::new() }
    }

    /// Returns the scheduler's outputs for clients and statistics.
    fn run_step(&mut self, pool: &mut ComputePool) -> Vec<Output> {
        self.now += STEP_INTERVAL;
        let mut frames = self.machine.run_step(pool, &mut self.random, &mut self.now);
        while let Some((_, frame)) = self.frames.pop_front_if(|(arrival_time, _)| *arrival_time <= self.now) {
            self.machine.protocol.handle_frame(frame, self.now);
        }
        if self.machine.protocol.poll_timeout().is_some_and(|deadline| self.now >= deadline) {
            self.machine.protocol.handle_timeout(self.now);
        }
        let mut outputs = Vec::new();
        while let Some(action) = self.machine.protocol.poll_action(self.now) {
            match action {
                Action::SendFrame(frame) => frames.push(frame),
                Action::Output(output @ (Output::Event(..) | Output::DecodeStep(_))) => outputs.push(output),
                Action::Execute(_) | Action::Output(_) => self.machine.enqueue_action(action),
                _ => {}
            }
        }
        self.frames.extend(frames.into_iter().map(|frame| (self.now + self.link_delay, frame)));
        outputs
    }

    /// Also compares the tokens of `request` with the reference's.
    fn count_accepted_drafts(&mut self, fixture: &mut Fixture, id: RequestId, request: &GenerationRequest) -> u32 {
        let (mut expected_tokens, mut tokens, mut accepted_count) = (Vec::new(), Vec::new(), 0);
        fixture.reference.generate_tokens(request, |event| {
            if let GenerationEvent::Token(token) = event {
                expected_tokens.push(token);
            }
            true
        });
        let stream = StreamId { router: NodeId([0; 32]), number: id };
        let (request, earlier) = (request.clone(), Default::default());
        let mut request = Some(SubmittedRequest { id, stream, plan_epoch: None, request, earlier });
        for _ in 0..MAX_STEP_COUNT {
            if let Some(request) = request.take_if(|_| self.machine.protocol.get_status().is_linked) {
                self.machine.protocol.handle_request(request, self.now);
            }
            let mut is_finished = false;
            for output in self.run_step(&mut fixture.pool) {
                match output {
                    Output::DecodeStep(step) => accepted_count += step.token_count - u32::from(!step.is_speculative),
                    Output::Event(_, GenerationEvent::Token(token)) => tokens.push(token),
                    Output::Event(_, event) => is_finished |= event.is_final(),
                    _ => {}
                }
            }
            if is_finished {
                assert_eq!(tokens, expected_tokens);
                return accepted_count;
            }
        }
        panic!("request {id} has not finished after {MAX_STEP_COUNT} steps");
    }
}

#[test]
fn prediction_layer_drafts_most_tokens_on_one_stage_also_under_a_grammar() {
    for architecture in ["qwen35", "deepseek4", "glm5-next"] {
        let spec =
            SyntheticSpec { layer_count: 8, has_prediction_layer: true, ..SyntheticSpec::build_small(architecture) };
        let mut fixture = Fixture::from_spec(spec);
        // The longer delay leaves the stage idle, so drafts also enter as speculative works.
        for link_delay in [0, 20].map(Duration::from_millis) {
            let mut stage = SingleStage::new(&fixture, link_delay);
            let (mut random, mut prompt) = (ChaCha8Rng::seed_from_u64(0), Vec::new());
            for (id, grammar) in (1..).zip([None, Some("start: /[ -x]{200}/")]) {
                prompt.extend((0..129).map(|_| random.random_range(40..120u32)));
                // At this temperature the shared noise decides most tokens, so random weights predict them.
                let sampling = SamplingParameters {
                    seed: random.random(),
                    temperature: 6.0,
                    frequency_penalty: 0.2,
                    grammar: grammar.map(str::to_owned),
                    ..SamplingParameters::default()
                };
                let request = GenerationRequest { sampling, ..GenerationRequest::new(prompt.clone(), 100) };
                let accepted_count = stage.count_accepted_drafts(&mut fixture, id, &request);
                println!("{architecture}, {link_delay:?}, {grammar:?}: {accepted_count} drafts were accepted");
                assert!(accepted_count > 50, "accepted_count is {accepted_count}");
            }
        }
    }
}
