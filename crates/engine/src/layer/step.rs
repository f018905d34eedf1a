//! Divides a layer's pass over a prompt chunk into steps, between which decode rows can run.

use crate::pool::divide_range;
use std::ops::Range;

/// Fewer rows would read the attention weights more often, and pay more for each phase's synchronization.
const MAX_ATTENTION_ROWS: usize = 64;

/// A step of experts then takes about as long as one of attention.
const MAX_EXPERT_PART_COUNT: usize = 3;
const ROWS_PER_EXPERT_PART: usize = 8;

pub(crate) enum Step {
    /// The attention block for these rows.
    Attention(Range<usize>),
    /// A part of the feed-forward block for all rows.
    FeedForward(Part),
}

/// The first part runs the dense network and the router, each part its share of the selected experts, and the last
/// adds their outputs.
#[derive(Clone, Copy)]
pub(crate) struct Part {
    pub index: usize,
    pub count: usize,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn is_last(self) -> bool {
        self.index + 1 == self.count
    }
}

impl Step {
    pub fn select_by_index(step_index: usize, row_count: usize, has_experts: bool) -> Self {
        let attention_step_count = row_count.div_ceil(MAX_ATTENTION_ROWS);
        match step_index.checked_sub(attention_step_count) {
            None => Self::Attention(divide_range(row_count, attention_step_count, step_index)),
            Some(index) => {
                let max_count = if has_experts { MAX_EXPERT_PART_COUNT } else { 1 };
                Self::FeedForward(Part { index, count: (row_count / ROWS_PER_EXPERT_PART).clamp(1, max_count) })
            }
        }
    }
}
