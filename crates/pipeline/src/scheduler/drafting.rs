//! Predicts the next tokens of a stream, and how likely each is to be accepted. See `journal/speculation.md`.
//!
//! Every generated token is compared with each drafter's prediction, whether or not that was issued. Acceptance rates
//! are therefore known without spending rows on them, and a drafter that is mostly wrong gets none.

mod costs;
mod ngram;
mod remote;
mod retry;

pub use costs::DraftCosts;
pub use ngram::NgramDrafter;
pub use remote::{DraftRun, RemoteDrafter};
pub use retry::RetryDrafter;

use layerpool_types::{ByDrafter, DrafterKind, GenerationRequest};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// Confidences are calibrated in steps of one tenth, from 0 to 1.
const CLASS_COUNT: usize = 11;

/// The weight of one token in the moving averages of a stream, and in those of the chain.
const STREAM_SAMPLE_WEIGHT: f32 = 0.05;
const CHAIN_SAMPLE_WEIGHT: f32 = 0.02;
/// A drafter that computes only while works wait for it could not recover from a low mean, so each
/// request moves the chain's mean toward the initial one.
const INITIAL_ACCEPTANCE: f32 = 0.5;
const RECOVERY_WEIGHT: f32 = 0.03;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Draft {
    pub token: u32,
    /// The probability that `token` is sampled, given that all drafts before it are.
    pub confidence: f32,
}

/// Predicts the continuation of one stream. `tokens` is always its prompt followed by its output.
///
/// No method may block. A drafter that computes elsewhere returns the drafts that have arrived, and is asked again
/// after each input of the scheduler.
pub trait Drafter: Send {
    /// Drafters of one kind share the chain's calibration.
    fn get_kind(&self) -> DrafterKind;

    /// The prediction for position `tokens.len() + index`, which continues those for all lower indexes.
    fn get_draft(&self, tokens: &[u32], index: usize) -> Option<Draft>;

    /// Called after each token that is appended to `tokens`.
    fn record_token(&mut self, tokens: &[u32]);

    /// Called only if `DrafterKind::is_remote`.
    fn receive_drafts(&mut self, _tokens: &[u32], _run: DraftRun) {}
}

pub type DrafterFactory = Box<dyn Fn(&GenerationRequest) -> Box<dyn Drafter> + Send>;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AcceptanceRates {
    /// By class of confidence, the share of a drafter's predictions that equalled the sampled token.
    by_class: [f32; CLASS_COUNT],
    /// The same over all classes.
    mean: f32,
    /// The share of all sampled tokens that it had predicted.
    overall: f32,
}

impl Default for AcceptanceRates {
    fn default() -> Self {
        Self {
            by_class: std::array::from_fn(|class| class as f32 / (CLASS_COUNT - 1) as f32),
            mean: INITIAL_ACCEPTANCE,
            overall: 0.0,
        }
    }
}

impl AcceptanceRates {
    fn get_class(draft: Draft) -> usize {
        (draft.confidence.min(1.0) * (CLASS_COUNT - 1) as f32).round() as usize
    }

    pub fn calibrate_draft(&self, draft: Draft) -> Draft {
        Draft { confidence: self.by_class[Self::get_class(draft)], ..draft }
    }

    pub fn record_outcome(&mut self, draft: Option<Draft>, sampled_token: u32, weight: f32) {
        let outcome = f32::from(draft.is_some_and(|draft| draft.token == sampled_token));
        let draft_rates = draft.map(|draft| [&mut self.by_class[Self::get_class(draft)], &mut self.mean]);
        draft_rates
            .into_iter()
            .flatten()
            .chain([&mut self.overall])
            .for_each(|rate| *rate += weight * (outcome - *rate));
    }
}

/// How far a remote drafter should run ahead of one stream's known tokens.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DraftDemand {
    rates: AcceptanceRates,
    min_probability: f32,
    max_count: usize,
}

impl DraftDemand {
    #[cfg(test)]
    pub fn from_count(max_count: usize) -> Self {
        Self {
            rates: AcceptanceRates { by_class: [0.9; CLASS_COUNT], ..Default::default() },
            min_probability: 0.0,
            max_count,
        }
    }

    /// The probability that all of `drafts` are accepted, or `None` if the chain has no use for a further one.
    pub fn compute_probability(&self, drafts: &[Draft]) -> Option<f32> {
        let probability = drafts.iter().map(|&draft| self.rates.calibrate_draft(draft).confidence).product();
        (probability >= self.min_probability && drafts.len() < self.max_count).then_some(probability)
    }
}

/// The acceptance rates over all streams of the chain, with which a new stream starts.
#[derive(Default)]
pub struct Calibration(BTreeMap<DrafterKind, AcceptanceRates>);

impl Calibration {
    pub fn record_request(&mut self) {
        self.0.values_mut().for_each(|rates| rates.mean += RECOVERY_WEIGHT * (INITIAL_ACCEPTANCE - rates.mean));
    }
}

/// The drafters of one stream, and those of their drafts that are in the chain.
#[derive(Default)]
pub struct StreamDrafts {
    drafters: Vec<(Box<dyn Drafter>, AcceptanceRates)>,
    /// For the positions that follow the known tokens.
    issued_drafts: VecDeque<Draft>,
}

impl StreamDrafts {
    pub fn add_drafter(&mut self, drafter: Box<dyn Drafter>, calibration: &Calibration) {
        let rates = calibration.0.get(&drafter.get_kind()).copied().unwrap_or_default();
        self.drafters.push((drafter, rates));
    }

    pub fn receive_drafts(&mut self, kind: DrafterKind, tokens: &[u32], run: DraftRun) {
        if let Some((drafter, _)) = self.drafters.iter_mut().find(|(drafter, _)| drafter.get_kind() == kind) {
            drafter.receive_drafts(tokens, run);
        }
    }

    fn get_rates(&self, kind: DrafterKind) -> AcceptanceRates {
        self.drafters
            .iter()
            .find_map(|(drafter, rates)| (drafter.get_kind() == kind).then_some(*rates))
            .unwrap_or_default()
    }

    pub fn get_mean_acceptance(&self, kind: DrafterKind) -> f32 {
        self.get_rates(kind).mean
    }

    pub fn build_demand(&self, kind: DrafterKind, costs: DraftCosts, max_count: usize) -> DraftDemand {
        DraftDemand { rates: self.get_rates(kind), min_probability: costs.get_min_probability(), max_count }
    }

    /// Whether a drafter is certain of the `token_count` tokens that follow `tokens`.
    pub fn has_certain_drafts(&self, tokens: &[u32], token_count: usize) -> bool {
        self.drafters.iter().any(|(drafter, _)| {
            (0..token_count).all(|index| drafter.get_draft(tokens, index).is_some_and(|draft| draft.confidence >= 1.0))
        })
    }

    /// The calibrated drafts that follow the issued ones, from the most confident drafter that agrees with those.
    /// There are none while a remote drafter is expected to send a better one, which could not follow a different token.
    pub fn list_drafts(&self, tokens: &[u32]) -> impl Iterator<Item = Draft> {
        let start_index = self.issued_drafts.len();
        let candidates = self.drafters.iter().filter_map(|(drafter, rates)| {
            let (is_certain, confidence) = match drafter.get_draft(tokens, start_index) {
                Some(draft) => (draft.confidence >= 1.0, rates.calibrate_draft(draft).confidence),
                None => drafter.get_kind().is_remote().then_some((false, rates.overall))?,
            };
            let predictions = (0..start_index).filter_map(|index| Some(drafter.get_draft(tokens, index)?.token));
            // The bits of non-negative floats order like the floats.
            let priority = (is_certain, confidence.to_bits());
            predictions.eq(self.issued_drafts.iter().map(|draft| draft.token)).then_some((priority, drafter, rates))
        });
        candidates.max_by_key(|&(priority, ..)| priority).into_iter().flat_map(move |(_, drafter, rates)| {
            (start_index..).map_while(|index| Some(rates.calibrate_draft(drafter.get_draft(tokens, index)?)))
        })
    }

    /// The probability that all issued drafts are accepted.
    pub fn compute_issued_probability(&self) -> f32 {
        self.issued_drafts.iter().map(|draft| draft.confidence).product()
    }

    pub fn record_issued_drafts(&mut self, drafts: &[Draft]) {
        self.issued_drafts.extend(drafts);
    }

    pub fn clear_issued_drafts(&mut self) {
        self.issued_drafts.clear();
    }

    /// Whether each drafter has predicted that `token` follows `tokens`.
    pub fn compare_predictions(&self, tokens: &[u32], token: u32) -> ByDrafter<Option<bool>> {
        let mut matches = ByDrafter::default();
        for (drafter, _) in &self.drafters {
            *matches.get_value_mut(drafter.get_kind()) = drafter.get_draft(tokens, 0).map(|draft| draft.token == token);
        }
        matches
    }

    /// Call this after each token that is appended to `tokens`. Returns whether it was issued as a draft.
    pub fn record_token(&mut self, tokens: &[u32], calibration: &mut Calibration) -> bool {
        let (&token, earlier_tokens) = tokens.split_last().expect("a token was appended");
        for (drafter, rates) in &mut self.drafters {
            let draft = drafter.get_draft(earlier_tokens, 0);
            rates.record_outcome(draft, token, STREAM_SAMPLE_WEIGHT);
            calibration.0.entry(drafter.get_kind()).or_default().record_outcome(draft, token, CHAIN_SAMPLE_WEIGHT);
            drafter.record_token(tokens);
        }
        self.issued_drafts.pop_front().is_some_and(|draft| draft.token == token)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drafts_come_from_the_most_confident_drafter_that_agrees_with_the_issued_ones() {
        let (mut drafts, mut calibration) = (StreamDrafts::default(), Calibration::default());
        drafts.add_drafter(Box::new(RetryDrafter::new([1, 2, 9].into())), &calibration);
        drafts.add_drafter(Box::<NgramDrafter>::default(), &calibration);
        let tokens = [1, 2, 3, 4, 5, 1, 2, 3];
        let list_drafts = |drafts: &StreamDrafts, length| Vec::from_iter(drafts.list_drafts(&tokens[..length]).take(2));
        assert!(!drafts.record_token(&tokens[..6], &mut calibration));
        let issued_drafts = list_drafts(&drafts, 6);
        assert_eq!(issued_drafts, [2, 9].map(|token| Draft { token, confidence: 1.0 }));
        drafts.record_issued_drafts(&issued_drafts);
        assert_eq!(list_drafts(&drafts, 6), []);
        assert_eq!([7, 8].map(|length| drafts.record_token(&tokens[..length], &mut calibration)), [true, false]);
        assert_eq!(Vec::from_iter(list_drafts(&drafts, 8).iter().map(|draft| draft.token)), [4, 5]);
    }
}
