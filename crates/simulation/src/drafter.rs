//! The tokens that the simulated model samples, and a drafter that predicts a given share of them at no cost.

use crate::ring::VOCABULARY_SIZE;
use layerpool_pipeline::scheduling::{Draft, Drafter};
use layerpool_types::DrafterKind;
use rand::{Rng, SeedableRng, rngs::SmallRng};

fn create_random(seed: u64, position: usize) -> SmallRng {
    SmallRng::seed_from_u64(seed.wrapping_add(position as u64))
}

/// The token at `position` of the request with `seed`.
pub fn sample_token(seed: u64, position: usize) -> u32 {
    create_random(seed, position).random_range(0..VOCABULARY_SIZE)
}

pub struct SimulatedDrafter {
    pub seed: u64,
    /// The mean of its confidences, each of which is the true probability of its draft.
    pub acceptance: f32,
}

impl Drafter for SimulatedDrafter {
    fn get_kind(&self) -> DrafterKind {
        DrafterKind::DraftModel
    }

    fn get_draft(&self, tokens: &[u32], index: usize) -> Option<Draft> {
        let (position, exponent) = (tokens.len() + index, self.acceptance.recip() - 1.0);
        let mut random = create_random(!self.seed, position);
        let confidence = random.random::<f32>().powf(exponent);
        let is_wrong = random.random::<f32>() >= confidence;
        Some(Draft { token: sample_token(self.seed, position) ^ u32::from(is_wrong), confidence })
    }

    fn record_token(&mut self, _tokens: &[u32]) {}
}
