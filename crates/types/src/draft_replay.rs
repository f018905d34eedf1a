//! Drafts for benchmarks of models with random weights, which no model can predict. See `journal/drafts-at-full-size.md`.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What a real drafter did at one position, after the served model's tokens.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DraftOutcome {
    /// As the drafter estimated it, without calibration.
    pub confidence: f32,
    pub is_match: bool,
}

/// The answers of an earlier run, and the consecutive outcomes of a real drafter, whose errors the replay repeats.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DraftReplay {
    /// By the request's seed, the index in `outcomes` for the first token, and the tokens.
    answers: BTreeMap<u64, (usize, Vec<u32>)>,
    /// Used cyclically.
    outcomes: Vec<DraftOutcome>,
}

impl DraftReplay {
    /// Each of `answers` has a seed and tokens, and continues in `outcomes` where the previous one has ended.
    pub fn new(answers: impl IntoIterator<Item = (u64, Vec<u32>)>, outcomes: Vec<DraftOutcome>) -> Self {
        let answers = answers.into_iter().scan(0, |end_index, (seed, tokens)| {
            *end_index += tokens.len();
            Some((seed, (*end_index - tokens.len(), tokens)))
        });
        Self { answers: answers.collect(), outcomes }
    }

    /// The token and the confidence after `output`, which may end with drafts. `None` beyond the recorded answer.
    pub fn draft_token(&self, seed: u64, output: &[u32]) -> Option<(u32, f32)> {
        let (start_index, tokens) = self.answers.get(&seed)?;
        let (token, is_on_record) = (*tokens.get(output.len())?, tokens.starts_with(output));
        // A wrong branch has confidences that are unrelated to those of the right one, and never returns to it.
        let index = start_index + output.len() + if is_on_record { 0 } else { self.outcomes.len() / 2 };
        let outcome = self.outcomes[index.checked_rem(self.outcomes.len())?];
        Some((token ^ u32::from(!(is_on_record && outcome.is_match)), outcome.confidence))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replay_repeats_the_errors_and_stays_wrong_after_one() {
        let outcomes = [(0.9, true), (0.3, false), (0.8, true), (0.7, true)]
            .map(|(confidence, is_match)| DraftOutcome { confidence, is_match });
        let replay = DraftReplay::new([(7, vec![10, 20, 30]), (8, vec![40, 50])], outcomes.into());
        for (seed, output, expected) in [
            (7, &[][..], Some((10, 0.9))),
            (7, &[10], Some((21, 0.3))),
            (7, &[10, 20], Some((30, 0.8))),
            (7, &[10, 21], Some((31, 0.9))),
            (7, &[10, 20, 30], None),
            (8, &[], Some((40, 0.7))),
            (8, &[40], Some((50, 0.9))),
            (9, &[], None),
        ] {
            assert_eq!(replay.draft_token(seed, output), expected, "seed {seed} after {output:?}");
        }
    }
}
