//! The shipped draft model's executor, behind a link that delays, loses, repeats, reorders and corrupts its drafts.

use super::{CONTEXT_TOKENS, Coverage, Fixture, World, load_deep_model};
use crate::{
    draft_model::{
        DraftCommand, DraftStream,
        executor::{DraftExecutor, DraftTask},
        scheduler::DraftScheduler,
    },
    executor::StageResources,
    scheduler::{DraftDemand, DraftRun, RequestId, Scheduler},
};
use layerpool_engine::{ComputePool, StageModel};
use layerpool_model::SyntheticSpec;
use layerpool_types::{ContentHash, GenerationEvent, GenerationRequest, Share};
use rand::{Rng, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, VecDeque};
use tokio::sync::mpsc;

pub struct Drafter {
    executor: DraftExecutor,
    link: u64,
    pub commands: VecDeque<(RequestId, DraftCommand)>,
    new_runs: mpsc::UnboundedReceiver<(RequestId, DraftRun)>,
    sent_runs: Vec<(RequestId, DraftRun)>,
}

impl Drafter {
    /// It has the weights of the served model.
    fn new(fixture: &Fixture, page_count: u32) -> Self {
        let layers = 0..fixture.profile.layers.len() as u32;
        let model =
            StageModel::new(fixture.model.get_header(), layers, Share::WHOLE, fixture.shards.clone(), page_count)
                .unwrap();
        let scheduler = DraftScheduler::new(&fixture.profile, crate::get_page_format(ContentHash([2; 32])), page_count);
        let mut executor = DraftExecutor::new(
            StageResources { model, reservation: std::sync::Arc::new(()) },
            scheduler,
            Default::default(),
        );
        let (sender, new_runs) = mpsc::unbounded_channel();
        executor.handle_task(DraftTask::AddLink(0, sender));
        Self { executor, link: 0, commands: VecDeque::new(), new_runs, sent_runs: Vec::new() }
    }

    fn reset_link(&mut self) {
        let (sender, new_runs) = mpsc::unbounded_channel();
        self.executor.handle_task(DraftTask::RemoveLink(self.link));
        (self.link, self.new_runs, self.commands) = (self.link + 1, new_runs, VecDeque::new());
        self.executor.handle_task(DraftTask::AddLink(self.link, sender));
    }

    pub fn run_step(
        &mut self,
        scheduler: &mut Scheduler,
        pool: &mut ComputePool,
        random: &mut impl Rng,
        now: std::time::Instant,
    ) {
        if random.random_bool(0.0005) {
            self.reset_link();
            scheduler.handle_drafter_link(random.random_bool(0.8), now);
        }
        if let Some((id, mut command)) = self.commands.pop_front_if(|_| random.random_bool(0.3)) {
            // With another temperature, some drafts are wrong.
            if let DraftCommand::Open(stream) = &mut command {
                stream.sampling.temperature *= random.random_range(1.0..3.0);
            }
            self.executor.handle_task(DraftTask::HandleCommand((self.link, id), command));
        }
        self.executor.run_step(pool, 0.0);
        let run = match random.random_range(0..50) {
            0 => self.sent_runs.iter().rev().take(30).choose(random).cloned(),
            1..25 => self.new_runs.try_recv().ok().inspect(|run| self.sent_runs.push(run.clone())),
            _ => None,
        };
        if let Some((id, mut run)) = run.filter(|_| random.random_bool(0.95)) {
            match random.random_range(0..60) {
                0 => run.drafts.iter_mut().for_each(|draft| draft.token = u32::MAX),
                1 => run.drafts.iter_mut().for_each(|draft| draft.confidence = f32::NAN),
                _ => {}
            }
            scheduler.handle_model_drafts(id, run, now);
        }
    }
}

fn run_with_drafter(fixture: &mut Fixture, seed: u64, has_outages: bool) -> Coverage {
    let mut world = World::new(fixture, seed);
    world.drafter = Some(Drafter::new(world.fixture, world.random.random_range(6..20)));
    world.machines[0].protocol.get_scheduler_mut().unwrap().handle_drafter_link(true, world.now);
    world.run_to_completion(has_outages)
}

#[test]
fn late_lost_and_stale_drafts_change_no_output_and_break_no_chain() {
    for (mut fixture, has_outages) in
        [(Fixture::load_model(), true), (load_deep_model(), false), (load_deep_model(), true)]
    {
        let runs =
            Vec::from_iter(super::list_seeds(0..6).map(|seed| run_with_drafter(&mut fixture, seed, has_outages)));
        assert_eq!(runs.iter().any(|run| run.link_count > 1), has_outages);
        let counts = runs.iter().map(|run| run.model_predictions);
        let count = counts.filter(|counts| (10..counts.predicted_tokens).contains(&counts.matched_tokens)).count();
        assert!(count > runs.len() / 2, "{runs:?}");
    }
}

#[test]
fn shared_passes_change_no_output_with_experts_state_or_a_prediction_layer() {
    let mut contended_pass_count = 0;
    for (architecture, has_prediction_layer) in [("qwen3moe", false), ("qwen35moe", false), ("deepseek4", true)] {
        let spec = SyntheticSpec { layer_count: 8, has_prediction_layer, ..SyntheticSpec::build_small(architecture) };
        let mut fixture = Fixture::from_spec(spec);
        let runs = Vec::from_iter(super::list_seeds(0..10).map(|seed| {
            fixture.has_slow_stage = seed % 10 >= 6;
            (fixture.has_slow_stage, run_with_drafter(&mut fixture, seed, seed % 2 == 1))
        }));
        let count_merged_passes = |has_slow_stage| -> u32 {
            runs.iter().filter(|(is_slow, _)| *is_slow == has_slow_stage).map(|(_, run)| run.merged_pass_count).sum()
        };
        assert!(count_merged_passes(true) > 0, "{architecture}: {runs:?}");
        contended_pass_count += count_merged_passes(false);
    }
    // Without a slow stage, chunks merge only beside `MIN_COMPETING_PROMPT_COUNT` prompts, which few seeds reach.
    assert!(contended_pass_count > 0, "no seed without a slow stage merged chunks");
}

#[test]
fn chunk_that_joins_a_decode_batch_changes_no_output() {
    let mut fixture = Fixture::from_spec(SyntheticSpec { layer_count: 8, ..SyntheticSpec::build_small("qwen3moe") });
    fixture.has_slow_stage = true;
    // The case with `u32::MAX` verifies that `joined_chunk_count` excludes background chunks.
    for (min_sharing_job_count, expects_join) in [(1, true), (u32::MAX, false)] {
        fixture.min_sharing_job_count = Some(min_sharing_job_count);
        let runs =
            Vec::from_iter(super::list_seeds(0..3).map(|seed| run_with_drafter(&mut fixture, seed, seed % 2 == 1)));
        assert_eq!(runs.iter().any(|run| run.joined_chunk_count > 0), expects_join, "{runs:?}");
    }
}

#[test]
fn seed_with_background_passes_replays_exactly() {
    let spec = SyntheticSpec { layer_count: 8, has_prediction_layer: true, ..SyntheticSpec::build_small("deepseek4") };
    let mut fixture = Fixture::from_spec(spec);
    let [first, second] = [(); 2].map(|()| run_with_drafter(&mut fixture, 1, true));
    assert_eq!(first, second);
}

/// A mistake in the drafter's cache would only lower its acceptance.
#[test]
fn drafts_equal_the_reference_after_rewinds_evictions_and_reuse() {
    let (mut fixture, mut random) = (Fixture::load_model(), ChaCha8Rng::seed_from_u64(0));
    let mut drafter = Drafter::new(&fixture, 9);
    // By request, its known tokens and its drafts.
    let mut streams = BTreeMap::<RequestId, (Vec<u32>, VecDeque<u32>)>::new();
    let mut checked_count = 0;
    for step_index in 0..3000 {
        let id = streams.keys().copied().choose(&mut random).unwrap_or(0);
        let command = match (random.random_range(0..100), streams.get_mut(&id)) {
            (0..2, earlier) => {
                let mut tokens = earlier.map(|(tokens, _)| tokens.clone()).unwrap_or_default();
                tokens.truncate(random.random_range(0..200));
                tokens.extend((0..random.random_range(1..80)).map(|_| random.random_range(0..200)));
                streams.insert(step_index, (tokens.clone(), VecDeque::new()));
                let stream = DraftStream {
                    scopes: Default::default(),
                    max_cached_count: None,
                    output_start: tokens.len(),
                    tokens,
                    end_position: CONTEXT_TOKENS as usize - 1,
                    stop_tokens: Vec::new(),
                    sampling: Default::default(),
                    demand: DraftDemand::from_count(3),
                };
                Some((step_index, DraftCommand::Open(Box::new(stream))))
            }
            (2..4, Some(_)) => streams.remove(&id).map(|_| (id, DraftCommand::Close)),
            (4..30, Some((tokens, drafts))) => {
                let draft = drafts.pop_front();
                let token = draft.filter(|_| random.random_bool(0.6)).unwrap_or_else(|| random.random_range(0..200));
                drafts.retain(|_| draft == Some(token));
                tokens.push(token);
                Some((id, DraftCommand::Advance(vec![token], DraftDemand::from_count(3))))
            }
            _ => None,
        };
        command
            .into_iter()
            .for_each(|(id, command)| drafter.executor.handle_task(DraftTask::HandleCommand((0, id), command)));
        drafter.executor.run_step(&mut fixture.pool, 0.0);
        for (id, run) in
            std::iter::from_fn(|| drafter.new_runs.try_recv().ok()).filter(|(_, run)| !run.drafts.is_empty())
        {
            let (tokens, drafts) = streams.get_mut(&id).unwrap();
            let request = GenerationRequest::new(tokens.iter().chain(&*drafts).copied().collect(), 1);
            assert_eq!(run.start_position as usize, request.prompt.len());
            fixture.reference.generate_tokens(&request, |event| {
                if let GenerationEvent::Token(expected) = event {
                    assert_eq!(run.drafts[0].token, expected.id, "step {step_index}");
                    checked_count += 1;
                }
                true
            });
            drafts.push_back(run.drafts[0].token);
        }
    }
    assert!(checked_count > 300, "{checked_count}");
}
