//! Which drafts repay their time, as further rows of a work or as works of their own. See `journal/pipelined-drafts.md`.

use super::Draft;
use serde::{Deserialize, Serialize};

/// A speculative work must be expected to save this fraction of a trip. It costs energy and memory bandwidth, and a needed
/// row may have to wait for one of its layers.
const MIN_EXPECTED_SAVING: f32 = 0.05;
/// The chance that a speculative work displaces a useful one, as a multiple of `per_work`. See `journal/loaded-chains.md`.
const DISPLACEMENT_FACTOR: f32 = 0.7;
const NEARLY_CERTAIN_PROBABILITY: f32 = 0.93;
/// No work can overtake a slower one of its session, so a further row also delays the later works. Fitted in `simulate-chain`.
const BLOCKING_WEIGHT: f32 = 3.0;
/// Beside other sessions, a work has one further row, or as many as add this fraction of a trip. See `journal/drafts-at-full-size.md`.
const MAX_SHARED_ROW_COST: f32 = 0.7;

/// As fractions of the time of a step without drafts, if every session drafts alike.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DraftCosts {
    /// What a further row adds to its work's trip.
    pub per_row: f32,
    /// How much later a further work completes than the one before it. This is 1 if the chain has no idle time.
    pub per_work: f32,
    /// Every step has drafts, and its further rows lengthen the gaps of other sessions.
    pub delays_other_sessions: bool,
    /// The factor, at least 1, by which busy stages slow each other.
    pub contention: f32,
}

impl DraftCosts {
    /// Whether to issue a speculative work whose first row is accepted with `probability`.
    pub fn is_work_profitable(&self, probability: f32) -> bool {
        probability >= self.get_min_work_probability()
    }

    /// A work must be more probable than it is to displace another. `per_work` is also the utilization of the slowest stage by
    /// needed decode rows.
    fn get_min_work_probability(&self) -> f32 {
        let displacement = DISPLACEMENT_FACTOR * self.contention * self.contention * self.per_work;
        (MIN_EXPECTED_SAVING / (1.0 - self.per_work)).max(displacement.min(NEARLY_CERTAIN_PROBABILITY))
    }

    /// No less probable draft repays its time, in a work of its own or in another. At most 1.
    pub fn get_min_probability(&self) -> f32 {
        self.get_min_work_probability().min(self.per_row).min(1.0)
    }

    /// Those of the first `row_limit` `drafts` after a work's first row that maximize its expected tokens per time.
    pub fn select_drafts(&self, mut drafts: impl Iterator<Item = Draft>, row_limit: usize) -> Vec<Draft> {
        let (mut selected, mut probability, mut token_count, mut best_rate) = (Vec::new(), 1.0, 1.0, 0.0);
        loop {
            let next_draft = drafts.next();
            probability *= next_draft.map_or(0.0, |draft| draft.confidence);
            let rate = token_count / self.estimate_time(selected.len(), probability);
            if rate <= best_rate {
                selected.pop();
                return selected;
            }
            (best_rate, token_count) = (rate, token_count + probability);
            match next_draft.filter(|_| selected.len() < row_limit.min(self.get_max_further_rows())) {
                Some(draft) => selected.push(draft),
                None => return selected,
            }
        }
    }

    fn get_max_further_rows(&self) -> usize {
        if self.delays_other_sessions { ((MAX_SHARED_ROW_COST / self.per_row) as usize).max(1) } else { usize::MAX }
    }

    /// The time that a work with `drafts` after its first row saves if it gets a further one of `confidence`.
    pub fn estimate_saving(&self, drafts: &[Draft], confidence: f32) -> f32 {
        if drafts.len() >= self.get_max_further_rows() {
            return 0.0;
        }
        let (probability, token_count) = drafts.iter().fold((1.0, 1.0), |(probability, token_count), draft| {
            (probability * draft.confidence, token_count + probability * draft.confidence)
        });
        let next_probability = probability * confidence;
        let token_time = self.estimate_time(drafts.len(), next_probability) / token_count;
        let longer_time = self.estimate_time(drafts.len() + 1, next_probability * confidence);
        ((token_count + next_probability) * token_time - longer_time).max(0.0)
    }

    /// Of a work with `draft_count` rows after its first. The draft after those is accepted with `next_probability`.
    fn estimate_time(&self, draft_count: usize, next_probability: f32) -> f32 {
        let exponent = 1.0 + BLOCKING_WEIGHT * (1.0 - self.per_work) * self.per_row;
        // If a further work begins with that draft and is accepted, this one takes only `per_work` of its trip.
        let saving =
            if self.is_work_profitable(next_probability) { next_probability * (1.0 - self.per_work) } else { 0.0 };
        (1.0 + self.per_row * draft_count as f32).powf(exponent) * (1.0 - saving)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn speculative_works_must_be_more_probable_in_a_busier_chain() {
        let count_works = |(per_work, contention)| {
            let costs = DraftCosts { per_row: 0.6, per_work, delays_other_sessions: true, contention };
            [0.1, 0.3, 0.6, 0.85, 0.97].into_iter().filter(|&probability| costs.is_work_profitable(probability)).count()
        };
        assert_eq!([(0.05, 1.0), (0.35, 1.0), (0.8, 1.0), (0.8, 1.5), (1.0, 1.0)].map(count_works), [5, 4, 3, 1, 0]);
    }

    #[test]
    fn drafts_share_a_work_where_rows_are_cheap_or_no_stage_is_idle() {
        let plan_drafts = |per_row, per_work| {
            let (costs, drafts) = (
                DraftCosts { per_row, per_work, delays_other_sessions: false, contention: 1.0 },
                std::iter::repeat(Draft { token: 0, confidence: 0.8 }),
            );
            (costs.select_drafts(drafts, 11).len(), costs.is_work_profitable(0.8))
        };
        assert_eq!([plan_drafts(0.6, 0.1), plan_drafts(0.6, 1.0)], [(0, true), (1, false)]);
        assert_eq!([plan_drafts(0.1, 0.1), plan_drafts(0.1, 1.0)], [(1, true), (6, false)]);
    }

    #[test]
    fn works_in_a_saturated_chain_are_short_beside_other_sessions() {
        let count_drafts = |(per_row, delays_other_sessions)| {
            let costs = DraftCosts { per_row, per_work: 1.0, delays_other_sessions, contention: 1.0 };
            costs.select_drafts(std::iter::repeat(Draft { token: 0, confidence: 0.99 }), 8).len()
        };
        assert_eq!([(0.6, false), (0.6, true), (0.8, true), (0.2, true)].map(count_drafts), [8, 1, 1, 3]);
    }
}
