//! Drafts the next tokens of a session from an earlier occurrence of its last tokens. See `journal/speculation.md`.
//!
//! Every generated token is compared with its prediction, whether or not that was drafted. Acceptance rates are
//! therefore known without spending rows on them, and text that does not repeat gets no drafts.

/// With the current token, a draft fills one pass over the output head.
pub const MAX_DRAFT_ROWS: u32 = 11;

/// The search stops at the first match of this length.
const SUFFICIENT_MATCH_LENGTH: usize = 32;
/// Class `i` has the match lengths from `2^i` to `2^(i + 1) - 1`, and the last class all longer ones.
const CLASS_COUNT: usize = SUFFICIENT_MATCH_LENGTH.ilog2() as usize + 1;

/// The weight of one token in the moving averages of a session, and in those of the chain.
const SESSION_SAMPLE_WEIGHT: f32 = 0.05;
const CHAIN_SAMPLE_WEIGHT: f32 = 0.02;

/// By class of match length, the share of predictions that equalled the sampled token.
#[derive(Clone, Copy, Debug)]
pub struct AcceptanceRates([f32; CLASS_COUNT]);

impl Default for AcceptanceRates {
    fn default() -> Self {
        Self([0.1, 0.3, 0.5, 0.7, 0.8, 0.9])
    }
}

impl AcceptanceRates {
    fn get_class(match_length: usize) -> usize {
        match_length.min(SUFFICIENT_MATCH_LENGTH).ilog2() as usize
    }

    fn record_prediction(&mut self, match_length: usize, is_correct: bool, weight: f32) {
        let rate = &mut self.0[Self::get_class(match_length)];
        *rate += weight * (f32::from(is_correct) - *rate);
    }
}

/// The `length` tokens before `end_index` equal the last `length` tokens of the session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct SuffixMatch {
    end_index: usize,
    length: usize,
}

/// The speculation state of one session. `tokens` is always its prompt followed by its output.
pub struct Drafter {
    suffix_match: Option<SuffixMatch>,
    rates: AcceptanceRates,
}

impl Drafter {
    pub fn new(chain_rates: AcceptanceRates) -> Self {
        Self { suffix_match: None, rates: chain_rates }
    }

    /// Call this after each token that is appended to `tokens`.
    pub fn record_token(&mut self, tokens: &[u32], chain_rates: &mut AcceptanceRates) {
        if let Some(SuffixMatch { end_index, length }) = self.suffix_match {
            let is_correct = tokens.last() == Some(&tokens[end_index]);
            self.rates.record_prediction(length, is_correct, SESSION_SAMPLE_WEIGHT);
            chain_rates.record_prediction(length, is_correct, CHAIN_SAMPLE_WEIGHT);
            if is_correct {
                self.suffix_match = Some(SuffixMatch { end_index: end_index + 1, length: length + 1 });
                return;
            }
        }
        self.suffix_match = find_suffix_match(tokens);
    }

    /// The draft of at most `row_limit` tokens that maximizes expected tokens per time, if each adds the fraction
    /// `row_cost` to a step's time.
    pub fn create_draft(&self, tokens: &[u32], row_limit: u32, row_cost: f32) -> Vec<u32> {
        let Some(SuffixMatch { end_index, length }) = self.suffix_match else { return Vec::new() };
        let (mut probability, mut expected_token_count, mut step_time) = (1.0, 1.0, 1.0);
        let is_profitable = |match_length: &usize| {
            probability *= self.rates.0[AcceptanceRates::get_class(*match_length)];
            expected_token_count += probability;
            step_time += row_cost;
            probability * step_time > row_cost * expected_token_count
        };
        let row_count = (length..).take(row_limit as usize).take_while(is_profitable).count();
        // A match that overlaps the suffix predicts a periodic continuation.
        tokens[end_index..].iter().copied().cycle().take(row_count).collect()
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
    use rand::{Rng, SeedableRng};

    fn create_drafter(tokens: &[u32], prompt_length: usize) -> Drafter {
        let mut rates = AcceptanceRates::default();
        let mut drafter = Drafter::new(rates);
        (prompt_length + 1..=tokens.len()).for_each(|length| drafter.record_token(&tokens[..length], &mut rates));
        drafter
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
        let drafter = create_drafter(&tokens, 100);
        assert_eq!(drafter.create_draft(&tokens, 4, 0.1), [60, 61, 62, 63]);
        let lengths = [0.1, 0.85, 1.0].map(|row_cost| drafter.create_draft(&tokens, MAX_DRAFT_ROWS, row_cost).len());
        assert!(matches!(lengths, [11, 1..=5, 0]), "{lengths:?}");
    }

    #[test]
    fn draft_extends_a_period_beyond_the_last_token() {
        let tokens = [5, 6].repeat(30);
        assert_eq!(create_drafter(&tokens, 2).create_draft(&tokens, 5, 0.1), [5, 6, 5, 6, 5]);
    }

    #[test]
    fn random_tokens_get_no_draft() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let tokens: Vec<u32> = (0..1000).map(|_| random.random_range(0..100)).collect();
        for length in 900..1000 {
            let tokens = &tokens[..length];
            assert_eq!(create_drafter(tokens, 100).create_draft(tokens, MAX_DRAFT_ROWS, 0.35).len(), 0);
        }
    }
}
