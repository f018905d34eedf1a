//! Which prompt issues the next chunk.
//!
//! The fewest remaining rows go first, which minimizes the mean wait. Long prompts therefore run one after another: with
//! equal turns, each would end only with the last. Two rules keep them from starving. See `journal/long-prompts.md`.

use super::{Scheduler, session::Session};

/// A long prompt counts as one row shorter for each this many rows that others have issued since its admission.
const OVERTAKING_ROWS_PER_ROW: u32 = 2;
/// The next long prompt issues a chunk once short ones have issued the rows of this many.
const MAX_OVERTAKING_CHUNK_COUNT: u32 = 2;

impl Scheduler {
    pub(super) fn select_prompt(&self) -> Option<usize> {
        let is_long_due = self.overtaking_row_count >= MAX_OVERTAKING_CHUNK_COUNT * self.config.chunk_rows;
        let prompts =
            self.list_sessions().filter(|(_, session)| self.can_issue(session) && !session.has_issued_prompt());
        let (slot, _) = prompts.min_by_key(|(_, session)| {
            let credit_rows = session.overtaking_row_count / OVERTAKING_ROWS_PER_ROW;
            let row_count = i64::from(session.count_unissued_rows()) - i64::from(credit_rows);
            (self.is_long_prompt(session) != is_long_due, row_count)
        })?;
        Some(slot)
    }

    /// Call this before `slot` issues `row_count` rows of its prompt.
    pub(super) fn record_prompt_rows(&mut self, slot: usize, row_count: u32) {
        let is_overtaking = self.list_sessions().any(|(_, other)| self.is_long_prompt(other) && self.can_issue(other))
            && self.slots[slot].as_ref().is_some_and(|session| !self.is_long_prompt(session));
        self.overtaking_row_count = if is_overtaking { self.overtaking_row_count + row_count } else { 0 };
        let others = self.slots.iter_mut().enumerate().filter(|(other_slot, _)| *other_slot != slot);
        for other in others.filter_map(|(_, session)| session.as_mut()) {
            other.overtaking_row_count = other.overtaking_row_count.saturating_add(row_count);
        }
    }

    fn is_long_prompt(&self, session: &Session) -> bool {
        session.count_unissued_rows() > self.config.chunk_rows
    }
}
