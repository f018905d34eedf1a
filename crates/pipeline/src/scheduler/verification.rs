//! Verifies a retry's earlier output in pipelined chunks, at the speed of prefill.
//!
//! The last stage samples every row of such a chunk until a draft is rejected. Each chunk's first row is a draft too,
//! which `Session::deliver_token` compares with the previous chunk's last sample.

use super::{Scheduler, chunking::choose_chunk_limit, session::Session};
use crate::ring::frame::WorkKind;
use std::time::Instant;

/// Fewer drafts are left to decode steps, which do not queue behind prompts.
const MIN_DRAFT_COUNT: usize = 8;

impl Session {
    pub(super) fn is_verifying(&self) -> bool {
        self.request.prompt.len() > self.prompt_length && self.stream.draft_tokens.len() >= MIN_DRAFT_COUNT
    }
}

/// The last stage samples every row of a chunk in one step, for which other sessions' decode rows wait.
const MAX_VERIFIED_ROWS: u32 = 96;

impl Scheduler {
    pub(super) fn issue_verification_chunks(&mut self, now: Instant) {
        for slot in 0..self.slots.len() {
            while let Some((start_position, tokens)) =
                self.slots[slot].as_ref().and_then(|session| self.select_verification_chunk(session))
            {
                self.window_row_count += tokens.len() as u32;
                let draft_tokens = tokens[1..].to_vec();
                self.issue_tokens(
                    slot,
                    start_position,
                    tokens,
                    WorkKind::Prompt { remaining_rows: 0 },
                    draft_tokens,
                    now,
                );
            }
        }
    }

    fn select_verification_chunk(&self, session: &Session) -> Option<(usize, Vec<u32>)> {
        if !session.can_issue() || !session.is_verifying() || session.in_flight.len() >= self.config.session_chunk_count
        {
            return None;
        }
        let (prompt, drafts) = (&session.request.prompt, &session.stream.draft_tokens);
        let start_position = session.in_flight.back().map_or(session.issued_count, |work| work.end_position);
        let positions = session.prompt_length - 1..prompt.len() + drafts.len();
        let chunk_rows =
            choose_chunk_limit(&self.config, positions, self.measure_load(session)).min(MAX_VERIFIED_ROWS) as usize;
        let free_rows = self.count_free_window_rows(session, u32::MAX) as usize;
        if !session.in_flight.is_empty() && free_rows < chunk_rows {
            return None;
        }
        let tokens = prompt.iter().chain(drafts).skip(start_position).take(chunk_rows.min(free_rows));
        Some((start_position, Vec::from_iter(tokens.copied()))).filter(|(_, tokens)| !tokens.is_empty())
    }
}
