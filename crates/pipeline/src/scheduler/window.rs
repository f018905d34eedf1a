//! How many further rows may enter the chain. The window bounds those in all stages, and `buffer_rows` those in the
//! first. `ring/flow_control.rs` bounds those in each later stage.

use super::{Scheduler, session::Session};
use std::time::Instant;

/// `SchedulerConfig::reserved_draft_rows` is this part of a batch. See `journal/drafts-at-full-size.md`.
pub(super) const DRAFT_RESERVE_DIVISOR: u32 = 8;

impl Scheduler {
    /// The first stage has passed chunks on. Of all those that `poll_output` has returned, it holds `row_count` rows.
    pub fn handle_buffered_rows(&mut self, row_count: u32, now: Instant) {
        self.buffered_row_count = row_count;
        if self.config.window_rows > self.config.buffer_rows {
            self.issue_rows(now);
        }
    }

    /// Room in a full window returns only after a whole trip, so a session with chunks in flight leaves one chunk's,
    /// unless that holds all of its `remaining_rows`.
    pub(super) fn count_free_window_rows(&self, session: &Session, remaining_rows: u32) -> u32 {
        let may_fill_window = session.in_flight.is_empty() || remaining_rows <= self.config.chunk_rows;
        let reserved_rows = if may_fill_window { 0 } else { self.config.chunk_rows };
        let free_buffer_rows = match self.config.window_rows > self.config.buffer_rows {
            true => self.config.buffer_rows.saturating_sub(self.buffered_row_count.min(self.window_row_count)),
            false => u32::MAX,
        };
        self.config
            .window_rows
            .saturating_sub(self.window_row_count)
            .min(free_buffer_rows)
            .saturating_sub(reserved_rows)
    }

    /// Decode steps never wait for a link, so all their drafts must fit one stage. They leave room for a chunk, so that
    /// they cannot starve prompts, and have a reserve, so that long prompts cannot starve them.
    pub(super) fn count_free_draft_rows(&self) -> u32 {
        let max_rows = self.config.buffer_rows.min(self.config.window_rows);
        let shared_rows = max_rows.saturating_sub(self.window_row_count + self.config.chunk_rows);
        if shared_rows >= self.config.reserved_draft_rows {
            return shared_rows;
        }
        let draft_rows = self.list_sessions().map(|(_, session)| session.count_draft_rows()).sum();
        shared_rows.max(self.config.reserved_draft_rows.saturating_sub(draft_rows))
    }
}
