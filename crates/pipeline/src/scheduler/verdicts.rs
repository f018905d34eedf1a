//! What each completion, cancellation or preemption means for the works of its session that are still in flight.
//!
//! A stage may still run a dropped work, and so write the session's pages. Those are therefore freed only after a later
//! work or a flush has passed every stage.

use super::{
    Output, Scheduler,
    prefix_cache::PAGE_LENGTH,
    session::{ExitReason, SessionState, WorkInFlight},
};
use crate::{
    ring::frame::{Completion, PageMessage, Verdict, WorkId},
    stage::statistics::DecodeStep,
};
use layerpool_types::{DrafterKind, GenerationRequest};
use std::time::{Duration, Instant};

/// The ring delivered a completion that matches no work in flight. The incarnation must end.
#[derive(Debug, thiserror::Error)]
#[error("unexpected completion of slot {slot} at position {end_position}")]
pub struct UnexpectedCompletion {
    slot: u32,
    end_position: u32,
}

impl Scheduler {
    /// The completions of one branch must come in order. Those of dropped works are ignored until their slot is free.
    pub fn handle_completion(&mut self, completion: Completion, now: Instant) -> Result<(), UnexpectedCompletion> {
        let Completion { slot, id, end_position, tokens, drafts, timing } = completion;
        tracing::trace!(slot, ?id, token_count = tokens.len(), ?timing, "work completed");
        drafts.into_iter().for_each(|run| self.handle_drafts(slot, DrafterKind::PredictionLayer, run, now));
        let error = || UnexpectedCompletion { slot, end_position };
        let session = self.slots.get_mut(slot as usize).and_then(Option::as_mut).ok_or_else(error)?;
        if id.branch < session.next_work_id.branch {
            return Ok(());
        }
        let work = session.in_flight.pop_front().ok_or_else(error)?;
        let WorkInFlight { draft_row_count, is_speculative, .. } = work;
        let is_sampled = work.end_position >= session.prompt_length;
        let token_counts = if is_sampled { 1..=usize::from(!is_speculative) + draft_row_count as usize } else { 0..=0 };
        if (work.id, work.end_position) != (id, end_position as usize) || !token_counts.contains(&tokens.len()) {
            return Err(error());
        }
        self.window_row_count -= work.window_row_count + session.dropped_row_count.take().unwrap_or(0);
        if work.is_decode {
            let (round_trip_nanoseconds, token_count) = ((now - work.issued_at).as_nanos() as u64, tokens.len() as u32);
            let step = DecodeStep { round_trip_nanoseconds, timing, draft_row_count, token_count, is_speculative };
            // A speculative work has waited for idle time, which no other step does.
            if !is_speculative {
                self.ring_times.record_step(&step, end_position);
                session.step_hold.record_step(now - work.issued_at);
            }
            session.draft_wait.record_step(Duration::from_secs_f32(self.ring_times.round_trip), token_count);
            self.outputs.push_back(Output::DecodeStep(step));
        } else {
            session.draft_wait.record_prompt(now - session.running_since);
        }
        for token in tokens {
            if work.is_decode && self.draft_link.is_some() {
                let matches = session.stream.drafts.compare_predictions(&session.request.prompt, token.id);
                let waited_trips =
                    session.draft_wait.take_waited_time().as_secs_f32() / self.ring_times.round_trip.max(f32::EPSILON);
                self.draft_balance.record_token(matches.draft_model == Some(true), waited_trips);
            }
            if session.accepts_tokens() {
                session.deliver_token(token, self.config.epoch, &mut self.calibration, &mut self.outputs);
            }
        }
        let GenerationRequest { prompt, conversation_key, .. } = &session.request;
        let confirmed_tokens = &prompt[..work.end_position.min(session.count_valid_rows())];
        let previous_count = session.table.confirmed_count;
        self.cache.confirm_tokens(&mut session.table, confirmed_tokens, *conversation_key);
        let is_prompt = work.end_position <= session.prompt_length;
        if is_sampled && !session.in_flight.is_empty() {
            match session.accepts_tokens() && session.count_unissued_rows() == 0 {
                true => self.accept_next_work(slot, now),
                false => self.drop_works(slot, work.end_position),
            }
        }
        if is_prompt {
            self.report_progress(slot as usize, now);
        }
        self.record_checkpoints(slot as usize, previous_count);
        self.confirm_snapshots(slot as usize, id, now);
        self.advance_sessions(now);
        Ok(())
    }

    /// The session frees its slot without waiting for its prompt chunks to pass every layer.
    pub(super) fn stop_session(&mut self, slot: usize, reason: ExitReason) {
        let session = self.slots[slot].as_mut().expect("the slot is occupied");
        let is_reading = matches!(session.state, SessionState::ReadingPages { .. } | SessionState::ReadingSnapshot(_));
        if session.exit_reason.replace(reason).is_none() && is_reading {
            self.outputs.push_back(Output::Pages(PageMessage::CancelRestore(slot as u32)));
        }
        // A decode row returns about as soon as a flush would.
        if session.in_flight.front().is_some_and(|work| !work.is_decode) {
            self.cache.seal_unconfirmed_page(&session.table);
            session.stream.segments.append(&mut session.deleted_segments);
            let start_position = session.table.confirmed_count;
            self.drop_works(slot as u32, start_position);
        }
    }

    /// Starts a flush for each session that waits only for its dropped works.
    pub(super) fn flush_slots(&mut self) {
        for (session, slot) in
            self.slots.iter_mut().zip(0..).filter_map(|(session, slot)| Some((session.as_mut()?, slot)))
        {
            let is_due =
                session.exit_reason.is_some() && session.in_flight.is_empty() && session.dropped_row_count.is_some();
            if is_due && !std::mem::replace(&mut session.is_flushing, true) {
                self.outputs.push_back(Output::Flush { slot });
            }
        }
    }

    /// Answers `Output::Flush`.
    pub fn handle_flushed_slot(&mut self, slot: u32, now: Instant) {
        let session = self.slots.get_mut(slot as usize).and_then(Option::as_mut);
        let Some(session) = session.filter(|session| session.is_flushing) else { return };
        self.window_row_count -= session.dropped_row_count.take().unwrap_or(0);
        self.advance_sessions(now);
    }

    fn accept_next_work(&mut self, slot: u32, now: Instant) {
        let session = self.slots[slot as usize].as_mut().expect("the slot is occupied");
        let WorkInFlight { id: next_id, surprisal, .. } = session.in_flight[0];
        self.outputs.push_back(Output::Verdict(Verdict { slot, next_id, surprisal }));
        // A speculative work stores nothing, since it could have been dropped.
        let request = session.build_store_request(session.table.confirmed_count, &self.cache, &self.prefill_rate, now);
        self.outputs.extend(request.map(PageMessage::Store).map(Output::Pages));
    }

    /// Drops all works in flight, which begin at `start_position`.
    fn drop_works(&mut self, slot: u32, start_position: usize) {
        let session = self.slots[slot as usize].as_mut().expect("the slot is occupied");
        let row_count: u32 = session.in_flight.drain(..).map(|work| work.window_row_count).sum();
        *session.dropped_row_count.get_or_insert(0) += row_count;
        // Later stages may never see the pages that those works announced.
        session.announced_page_count = start_position.div_ceil(PAGE_LENGTH);
        let indexes = session.announced_page_count..session.table.pages.len();
        session.table.allocations = indexes.map(|index| self.cache.get_allocation(&session.table, index)).collect();
        self.branch_count += 1;
        session.next_work_id = WorkId { branch: self.branch_count, sequence: 0 };
        self.outputs.push_back(Output::Verdict(Verdict { slot, next_id: session.next_work_id, surprisal: 0.0 }));
    }
}
