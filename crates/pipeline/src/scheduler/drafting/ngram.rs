//! Drafts the tokens that followed an earlier occurrence of a stream's last tokens.

use super::{Draft, Drafter};
use layerpool_types::DrafterKind;

/// The search stops at the first match of this length.
const SUFFICIENT_MATCH_LENGTH: usize = 32;
/// Entry `i` is for the match lengths from `2^i` to `2^(i + 1) - 1`, and the last for all longer ones.
const CONFIDENCES: [f32; SUFFICIENT_MATCH_LENGTH.ilog2() as usize + 1] = [0.1, 0.3, 0.5, 0.7, 0.8, 0.9];

/// The `length` tokens before `end_index` equal the last `length` tokens of the stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct SuffixMatch {
    end_index: usize,
    length: usize,
}

#[derive(Default)]
pub struct NgramDrafter {
    suffix_match: Option<SuffixMatch>,
}

impl Drafter for NgramDrafter {
    fn get_kind(&self) -> DrafterKind {
        DrafterKind::Ngram
    }

    fn get_draft(&self, tokens: &[u32], index: usize) -> Option<Draft> {
        let SuffixMatch { end_index, length } = self.suffix_match?;
        Some(Draft {
            // A match that overlaps the suffix predicts a periodic continuation.
            token: tokens[end_index + index % (tokens.len() - end_index)],
            confidence: CONFIDENCES[(length + index).min(SUFFICIENT_MATCH_LENGTH).ilog2() as usize],
        })
    }

    fn record_token(&mut self, tokens: &[u32]) {
        self.suffix_match = match self.suffix_match {
            Some(SuffixMatch { end_index, length }) if tokens.last() == Some(&tokens[end_index]) => {
                Some(SuffixMatch { end_index: end_index + 1, length: length + 1 })
            }
            _ => find_suffix_match(tokens),
        };
    }
}

/// The longest match, and of equally long ones the latest. A scan needs no index, and so no memory per session.
fn find_suffix_match(tokens: &[u32]) -> Option<SuffixMatch> {
    let (last_token, earlier_tokens) = tokens.split_last()?;
    let mut best: Option<SuffixMatch> = None;
    for (index, _) in earlier_tokens.iter().enumerate().rev().filter(|(_, token)| *token == last_token) {
        let pairs = tokens[..=index].iter().rev().zip(tokens.iter().rev());
        let length = pairs.take(SUFFICIENT_MATCH_LENGTH).take_while(|(earlier, later)| earlier == later).count();
        if best.is_none_or(|best| length > best.length) {
            best = Some(SuffixMatch { end_index: index + 1, length });
        }
        if length == SUFFICIENT_MATCH_LENGTH {
            break;
        }
    }
    best
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scheduler::drafting::{Calibration, DraftCosts, StreamDrafts};
    use rand::{Rng, SeedableRng};

    fn select_draft(tokens: &[u32], prompt_length: usize, row_limit: usize, row_cost: f32) -> Vec<u32> {
        let (mut drafts, mut calibration) = (StreamDrafts::default(), Calibration::default());
        drafts.add_drafter(Box::<NgramDrafter>::default(), &calibration);
        (prompt_length + 1..=tokens.len())
            .for_each(|length| _ = drafts.record_token(&tokens[..length], &mut calibration));
        DraftCosts { per_row: row_cost, per_work: 1.0, delays_other_sessions: false, contention: 1.0 }
            .select_drafts(drafts.list_drafts(tokens), row_limit)
            .iter()
            .map(|draft| draft.token)
            .collect()
    }

    #[test]
    fn longest_match_is_preferred_and_then_the_latest() {
        assert_eq!(find_suffix_match(&[1, 2, 7, 2, 8, 1, 2]), Some(SuffixMatch { end_index: 2, length: 2 }));
        assert_eq!(find_suffix_match(&[2, 7, 2, 8, 2]), Some(SuffixMatch { end_index: 3, length: 1 }));
        assert_eq!(find_suffix_match(&[1, 2, 3]), None);
    }

    #[test]
    fn draft_continues_a_quotation_and_shrinks_with_the_row_cost() {
        let tokens: Vec<u32> = (0..100).chain(0..60).collect();
        assert_eq!(select_draft(&tokens, 100, 4, 0.1), [60, 61, 62, 63]);
        let lengths = [0.1, 0.85, 1.0].map(|row_cost| select_draft(&tokens, 100, 11, row_cost).len());
        assert!(matches!(lengths, [11, 1..=5, 0]), "{lengths:?}");
    }

    #[test]
    fn draft_extends_a_period_beyond_the_last_token() {
        let tokens = [5, 6].repeat(30);
        assert_eq!(select_draft(&tokens, 2, 5, 0.1), [5, 6, 5, 6, 5]);
    }

    #[test]
    fn random_tokens_get_no_draft() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let tokens: Vec<u32> = (0..1000).map(|_| random.random_range(0..100)).collect();
        for length in 900..1000 {
            let tokens = &tokens[..length];
            assert_eq!(select_draft(tokens, 100, 11, 0.35).len(), 0);
        }
    }
}
