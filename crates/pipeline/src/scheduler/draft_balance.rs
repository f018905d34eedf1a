//! Whether a chain's draft model saves more time than it takes. One that is too slow or too often wrong is suspended.
//! See `journal/draft-models.md`.

/// All values are in trips around the chain. Each trial of the draft model may lose this many.
const TRIAL_BALANCE: f32 = 10.0;
/// Covers a useful drafter while it catches up with a long prompt.
const MAX_BALANCE: f32 = 100.0;
/// For each token that the draft model has predicted before it was sampled.
const MATCH_SAVING: f32 = 0.5;
/// For each token: rejected rows, and layers of the draft model that delay a stage on the same node.
const TOKEN_COST: f32 = 0.05;
/// Trials then cost at most 0.5% of the time.
const SUSPENSION_TOKEN_COUNT: u32 = 2000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum DraftBalance {
    Active { saved_trips: f32 },
    Suspended { remaining_token_count: u32 },
}

impl Default for DraftBalance {
    fn default() -> Self {
        Self::Active { saved_trips: TRIAL_BALANCE }
    }
}

impl DraftBalance {
    pub fn is_active(self) -> bool {
        matches!(self, Self::Active { .. })
    }

    /// The token's work has waited `waited_trips` for drafts.
    pub fn record_token(&mut self, is_match: bool, waited_trips: f32) {
        *self = match *self {
            Self::Active { saved_trips } => {
                let saved_trips = saved_trips + MATCH_SAVING * f32::from(is_match) - TOKEN_COST - waited_trips;
                if saved_trips < 0.0 {
                    tracing::warn!(
                        "the draft model is too slow or too often wrong, and is suspended for {SUSPENSION_TOKEN_COUNT} tokens"
                    );
                    Self::Suspended { remaining_token_count: SUSPENSION_TOKEN_COUNT }
                } else {
                    Self::Active { saved_trips: saved_trips.min(MAX_BALANCE) }
                }
            }
            Self::Suspended { remaining_token_count: ..=1 } => Self::default(),
            Self::Suspended { remaining_token_count: count } => Self::Suspended { remaining_token_count: count - 1 },
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of 20,000 tokens, those with an active drafter that predicts one in `match_interval`.
    fn count_active_tokens(balance: &mut DraftBalance, match_interval: u32, waited_trips: f32) -> usize {
        let record_token = |index: &u32| {
            balance.record_token(index.is_multiple_of(match_interval), waited_trips);
            balance.is_active()
        };
        (0..20_000).filter(record_token).count()
    }

    #[test]
    fn drafter_is_suspended_while_it_is_wrong_or_slow_and_returns_afterwards() {
        let mut balance = DraftBalance::default();
        assert_eq!(count_active_tokens(&mut balance, 3, 0.1), 20_000);
        assert!(count_active_tokens(&mut balance, 1, 1.0) < 400);
        assert!(count_active_tokens(&mut balance, 1000, 0.0) < 2100);
        assert!(count_active_tokens(&mut balance, 2, 0.0) >= 18_000);
    }
}
