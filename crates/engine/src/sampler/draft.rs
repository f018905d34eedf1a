//! Sampling for a drafter, whose logits approximate those of the served model. See `journal/draft-models.md`.

use super::{Sampler, WORKSPACE, Workspace, collect_largest, find_largest};
use layerpool_kernels::GumbelNoise;

/// The logistic scale of a typical drafter's error in the difference of two logits. Calibration corrects the rest.
const LOGIT_ERROR_SCALE: f32 = 0.7;
/// The most probable tokens, which the served model may select instead.
const ALTERNATIVE_COUNT: usize = 32;

impl Sampler {
    /// The token for `position` if `earlier_drafts` follow the accepted tokens, and the estimated probability that the
    /// served model selects it too. The grammar is ignored.
    pub fn draft_token(&self, logits: &[f32], position: u32, earlier_drafts: &[u32]) -> (u32, f32) {
        WORKSPACE.with_borrow_mut(|workspace| {
            workspace.load_logits(logits);
            let mut processor = self.processor.clone_penalties();
            earlier_drafts.iter().for_each(|&token| processor.accept_token(&self.parameters, token));
            processor.process_logits(&self.parameters, &mut workspace.values);
            let token = self.select_token(position, workspace);
            (token, self.estimate_confidence(token, position, workspace))
        })
    }

    /// Both models add the same noise, so only the lead of `token` after the noise matters, and not its probability.
    /// `workspace` is as `select_token` has left it.
    fn estimate_confidence(&self, token: u32, position: u32, Workspace { values, candidates }: &mut Workspace) -> f32 {
        if self.is_greedy() {
            self.convert_to_probabilities(values, token as usize, LOGIT_ERROR_SCALE);
            return values[token as usize];
        }
        let (parameters, best_probability) = (&self.parameters, values[find_largest(self.isa, values)]);
        let last_probability = candidates.last().map_or(0.0, |&(_, probability)| probability);
        // An alternative must also pass the filters.
        let cutoff = last_probability.min(1.0 - parameters.top_p).max(best_probability * parameters.min_p);
        let noise = GumbelNoise::new(parameters.seed, position);
        let compute_ratio = |id: u32| values[id as usize] / noise.draw_exponential(id) as f32;
        let token_ratio = compute_ratio(token);
        collect_largest(self.isa, values, best_probability, ALTERNATIVE_COUNT, candidates);
        let odds = candidates.iter().filter(|&&(id, _)| id != token).map(|&(id, probability)| {
            let ratio = (compute_ratio(id) / token_ratio).min(probability / cutoff);
            libm::powf(ratio, parameters.temperature / LOGIT_ERROR_SCALE)
        });
        (1.0 + odds.sum::<f32>()).recip()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_types::SamplingParameters;

    #[test]
    fn drafts_from_equal_logits_are_the_sampled_tokens_also_under_penalties() {
        let parameters = SamplingParameters { seed: 7, top_p: 0.9, frequency_penalty: 0.5, ..Default::default() };
        let (drafter, mut sampler) = (Sampler::new(parameters.clone(), None), Sampler::new(parameters, None));
        let (logits, mut tokens) = (Vec::from_iter((0..50).map(|id| -0.2 * id as f32)), Vec::new());
        for position in 0..100 {
            let expected = sampler.sample_token(&logits, position).id;
            assert_eq!(drafter.draft_token(&logits, position, &tokens).0, expected);
            tokens.push(expected);
        }
    }

    #[test]
    fn confidence_separates_drafts_of_equal_probability() {
        let mut sampler = Sampler::new(SamplingParameters::default(), None);
        let mut counts = [[0.0; 2]; 2];
        for position in 0..2000 {
            let (token, confidence) = sampler.draft_token(&[0.0, 0.0], position, &[]);
            let is_accepted = sampler.sample_token(&[0.0, 1.0], position).id == token;
            counts[usize::from(confidence > 0.85)][usize::from(is_accepted)] += 1.0;
        }
        let [low_rate, high_rate] = counts.map(|[rejected, accepted]| accepted / (rejected + accepted));
        assert!(low_rate < 0.65 && high_rate == 1.0, "{counts:?}");
    }
}
