//! The tokens that the simulated model samples, and the product's `DraftScheduler` with drafts that match a given share.

use crate::{
    cost::{MachineCosts, PassCost},
    layout::DraftLayout,
    ring::VOCABULARY_SIZE,
};
use layerpool_pipeline::{
    get_page_format,
    scheduling::{Draft, DraftCommand, DraftRun, DraftScheduler, DraftStep, RequestId},
};
use layerpool_types::DraftModel;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeMap;

fn create_random(seed: u64, position: usize) -> SmallRng {
    SmallRng::seed_from_u64(seed.wrapping_add(position as u64))
}

/// The token at `position` of the request with `seed`.
pub fn sample_token(seed: u64, position: usize) -> u32 {
    create_random(seed, position).random_range(0..VOCABULARY_SIZE)
}

/// Its mean is `acceptance`. At 0.77, 43% of a real drafter's tokens were nearly certain: see `journal/draft-models.md`.
fn draw_confidence(random: &mut SmallRng, acceptance: f32) -> f32 {
    let (certain_share, certain_confidence) = (acceptance.powi(3), acceptance.max(0.98));
    let other_mean = (acceptance - certain_share * certain_confidence) / (1.0 - certain_share);
    let other_confidence = random.random::<f32>().powf(other_mean.recip() - 1.0);
    if random.random::<f32>() < certain_share { certain_confidence } else { other_confidence }
}

pub struct SimulatedDrafter<'a> {
    layout: &'a DraftLayout,
    scheduler: DraftScheduler,
    seeds: BTreeMap<RequestId, u64>,
}

impl<'a> SimulatedDrafter<'a> {
    pub fn new(layout: &'a DraftLayout) -> Self {
        let DraftModel { hash, profile } = &layout.model;
        let scheduler = DraftScheduler::new(profile, get_page_format(*hash), layout.page_count);
        Self { layout, scheduler, seeds: BTreeMap::new() }
    }

    pub fn handle_command(&mut self, id: RequestId, command: DraftCommand) -> Option<(RequestId, DraftRun)> {
        if let DraftCommand::Open(stream) = &command {
            self.seeds.insert(id, stream.sampling.seed);
        }
        Some((id, self.scheduler.handle_command((0, id), command)?))
    }

    /// The counterpart of the product's `DraftExecutor::run_step`.
    pub fn select_step(&self, machine: &MachineCosts, other_priority: f32) -> Option<(DraftStep, PassCost)> {
        let step = self.scheduler.select_step().filter(|step| step.priority > other_priority)?;
        let (profile, segments) = (&self.layout.model.profile, step.segments.iter());
        let mut cost = machine.compute_layer_cost(
            profile,
            &profile.layers[step.layer as usize],
            segments.map(|(_, rows)| rows.start as u32..rows.end as u32),
        );
        let sampled = step.segments.iter().filter(|(id, rows)| rows.end == self.scheduler.get_tokens(*id).0.len());
        if let (true, row_count @ 1..) = (step.layer as usize + 1 == profile.layers.len(), sampled.count()) {
            cost += machine.compute_head_cost(&profile.head, row_count);
        }
        Some((step, cost))
    }

    /// Each confidence is the true probability of its draft.
    pub fn finish_step(&mut self, step: &DraftStep) -> Vec<(RequestId, DraftRun)> {
        let ids = self.scheduler.finish_step(step);
        let sample_draft = |id @ (_, request_id)| {
            let (seed, position) = (self.seeds[&request_id], self.scheduler.get_tokens(id).0.len());
            let mut random = create_random(!seed, position);
            let confidence = draw_confidence(&mut random, self.layout.acceptance);
            let token = sample_token(seed, position) ^ u32::from(random.random::<f32>() >= confidence);
            (request_id, self.scheduler.record_draft(id, Draft { token, confidence }))
        };
        ids.into_iter().map(sample_draft).collect()
    }
}
