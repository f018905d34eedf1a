//! The work that requests have caused, from which the planner derives the traffic that it optimizes for.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TrafficTotals {
    pub request_count: u64,
    /// Prompt tokens that missed the cache, and the sum of their positions.
    pub prompt_tokens: u64,
    pub prompt_position_sum: u64,
    /// Tokens after the first of an answer, and the sum of their positions.
    pub output_tokens: u64,
    pub output_position_sum: u64,
    /// Those for which a draft model or a prediction layer had a draft, and those that equalled it.
    pub predicted_tokens: u64,
    pub matched_tokens: u64,
}

impl TrafficTotals {
    pub fn combine_fields(self, other: Self, operation: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            request_count: operation(self.request_count, other.request_count),
            prompt_tokens: operation(self.prompt_tokens, other.prompt_tokens),
            prompt_position_sum: operation(self.prompt_position_sum, other.prompt_position_sum),
            output_tokens: operation(self.output_tokens, other.output_tokens),
            output_position_sum: operation(self.output_position_sum, other.output_position_sum),
            predicted_tokens: operation(self.predicted_tokens, other.predicted_tokens),
            matched_tokens: operation(self.matched_tokens, other.matched_tokens),
        }
    }
}
