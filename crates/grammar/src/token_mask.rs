//! The tokens that can follow a text, and their effect on logits.

use serde::{Deserialize, Serialize};

/// A model that has a likely alternative to an override is steered.
const MIN_OVERRIDE_PROBABILITY: f32 = 0.75;

#[derive(Serialize, Deserialize)]
pub struct TokenMask {
    /// Bit `id % 32` of word `id / 32` is set if the token can follow.
    pub words: Vec<u32>,
    /// Masked tokens, each with an allowed one that is at least as likely to be sampled in its place.
    pub substitutes: Vec<(u32, u32)>,
    /// Masked tokens that can follow if the model insists on one.
    pub overrides: Vec<u32>,
}

impl TokenMask {
    pub fn allows_token(&self, id: u32) -> bool {
        self.words.get((id / u32::BITS) as usize).is_some_and(|word| word >> (id % u32::BITS) & 1 == 1)
            || self.overrides.contains(&id)
    }

    pub fn apply_to_logits(&self, logits: &mut [f32]) {
        for &(id, substitute_id) in &self.substitutes {
            if let Ok([logit, substitute_logit]) = logits.get_disjoint_mut([id as usize, substitute_id as usize]) {
                *substitute_logit = substitute_logit.max(*logit);
            }
        }
        let dominant_override = self.find_dominant_override(logits);
        let words = self.words.iter().copied().chain(std::iter::repeat(0));
        for (logits, word) in logits.chunks_mut(u32::BITS as usize).zip(words) {
            for (bit_index, logit) in logits.iter_mut().enumerate() {
                *logit = if word >> bit_index & 1 == 1 { *logit } else { f32::NEG_INFINITY };
            }
        }
        if let Some((index, logit)) = dominant_override {
            logits[index] = logit;
        }
    }

    /// The index and the logit of the override that has `MIN_OVERRIDE_PROBABILITY` at a temperature of 1.
    fn find_dominant_override(&self, logits: &[f32]) -> Option<(usize, f32)> {
        let overrides = self.overrides.iter().filter_map(|&id| Some((id as usize, *logits.get(id as usize)?)));
        let (index, logit) = overrides.max_by(|(_, left), (_, right)| left.total_cmp(right))?;
        // Most steps end at the first token that is more likely.
        let add_weight = |sum: f32, &other: &f32| (other <= logit).then(|| sum + libm::expf(other - logit));
        (logits.iter().try_fold(0.0, add_weight)? * MIN_OVERRIDE_PROBABILITY <= 1.0).then_some((index, logit))
    }
}
