//! Which rows of the admitted sessions enter the chain next.

use super::{
    Scheduler, Session,
    chunking::{choose_chunk_limit, choose_chunk_rows},
    speculation::MAX_DRAFT_ROWS,
};
use crate::{
    ring::frame::{BatchPolicy, WorkKind},
    scheduler::prompt_priority::PromptPriority,
};
use layerpool_types::{ChainLoad, GenerationRequest};
use std::time::Instant;

impl Scheduler {
    pub(super) fn issue_rows(&mut self, now: Instant) {
        for slot in 0..self.slots.len() {
            if let Some(session) = self.slots[slot].as_ref().filter(|session| session.can_decode()) {
                let (policy, draft_row_cost) = self.plan_decode_step();
                let draft_tokens = self.select_draft(session, draft_row_cost);
                self.window_row_count += draft_tokens.len() as u32;
                self.decode_step_count += 1;
                self.issue_work(
                    slot,
                    1,
                    WorkKind::Decode { serial: self.decode_step_count, policy },
                    draft_tokens,
                    now,
                );
            }
        }
        while let Some((slot, row_count, remaining_rows)) = self.select_prompt_chunk() {
            self.window_row_count += row_count;
            self.slots.iter_mut().flatten().for_each(|session| {
                session.overtaking_row_count = session.overtaking_row_count.saturating_add(row_count)
            });
            self.issue_work(slot, row_count, WorkKind::Prompt { remaining_rows }, Vec::new(), now);
        }
    }

    /// Picks a session by `PromptPriority`. Returns the slot, the rows of its next chunk and the rows after it.
    fn select_prompt_chunk(&self) -> Option<(usize, u32, u32)> {
        let sessions = self.slots.iter().enumerate().filter_map(|(slot, session)| Some((slot, session.as_ref()?)));
        let (_, remaining_rows, slot) = sessions
            .filter(|(_, session)| session.can_issue() && session.in_flight.len() < self.config.session_chunk_count)
            .filter(|(_, session)| session.issued_count < session.prompt_length)
            .map(|(slot, session)| {
                let remaining_rows = (session.prompt_length - session.issued_count) as u32;
                (
                    PromptPriority::new(remaining_rows, session.overtaking_row_count, self.config.chunk_rows),
                    remaining_rows,
                    slot,
                )
            })
            .min()?;
        let session = self.slots[slot].as_ref()?;
        let positions = session.cached_tokens..session.prompt_length;
        let row_limit = choose_chunk_limit(&self.config, positions, self.measure_load(session));
        let row_count = choose_chunk_rows(remaining_rows, row_limit);
        (row_count <= self.count_free_window_rows(session, remaining_rows)).then_some((
            slot,
            row_count,
            remaining_rows - row_count,
        ))
    }

    /// Room in a full window returns only after a whole trip, so a session with chunks in flight leaves one chunk's,
    /// unless that holds all of its `remaining_rows`.
    pub(super) fn count_free_window_rows(&self, session: &Session, remaining_rows: u32) -> u32 {
        let may_fill_window = session.in_flight.is_empty() || remaining_rows <= self.config.chunk_rows;
        let reserved_rows = if may_fill_window { 0 } else { self.config.chunk_rows };
        self.config.window_rows.saturating_sub(self.window_row_count + reserved_rows)
    }

    pub(super) fn measure_load(&self, session: &Session) -> ChainLoad {
        let others = self.slots.iter().flatten().filter(|&other| !std::ptr::eq(other, session));
        let prompts = others.clone().filter(|other| other.request.prompt.len() == other.prompt_length);
        ChainLoad { session_count: others.count(), prompt_count: prompts.count() }
    }

    /// Returns the batch policy, and the fraction that one draft row adds to a step's time under it.
    fn plan_decode_step(&self) -> (BatchPolicy, f32) {
        let decoding =
            self.slots.iter().flatten().filter(|session| session.request.prompt.len() > session.prompt_length);
        let (count, position_sum) =
            decoding.fold((0, 0), |(count, sum), session| (count + 1, sum + session.issued_count));
        let policy = self.ring_times.select_policy(self.config.decode_cost, count, position_sum as f32 / count as f32);
        (policy, self.ring_times.estimate_draft_row_cost(policy, count))
    }

    fn select_draft(&self, session: &Session, row_cost: f32) -> Vec<u32> {
        let Some(drafter) = &session.drafter else { return Vec::new() };
        let GenerationRequest { prompt, max_tokens, .. } = &session.request;
        // No row exceeds `max_tokens`, and so none the slot's reservation of pages.
        let later_token_count = max_tokens - (prompt.len() - session.prompt_length) as u32 - 1;
        // Drafts leave room for a chunk, so that they cannot starve prompts.
        let free_row_count = self.config.window_rows.saturating_sub(self.window_row_count + self.config.chunk_rows);
        drafter.create_draft(prompt, MAX_DRAFT_ROWS.min(later_token_count).min(free_row_count), row_cost)
    }
}
