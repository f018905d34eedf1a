//! The order in which prompts are issued into a chain, and in which a stage runs their chunks.

use std::cmp::Reverse;

/// A prompt keeps about one part in `MAX_OVERTAKING_CHUNK_COUNT + 1` of the prompt time, however many short ones arrive.
const MAX_OVERTAKING_CHUNK_COUNT: u32 = 4;

/// The lowest value goes first. The fewest remaining rows minimize the mean wait, but alone would starve long prompts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PromptPriority {
    Overdue { overtaking_work: Reverse<u32> },
    Regular { remaining_rows: u32 },
}

impl PromptPriority {
    /// `overtaking_work` is what other prompts have done while this chunk waited, in units of which a whole chunk
    /// takes `chunk_work`.
    pub fn new(remaining_rows: u32, overtaking_work: u32, chunk_work: u32) -> Self {
        if overtaking_work >= MAX_OVERTAKING_CHUNK_COUNT * chunk_work {
            Self::Overdue { overtaking_work: Reverse(overtaking_work) }
        } else {
            Self::Regular { remaining_rows }
        }
    }
}
