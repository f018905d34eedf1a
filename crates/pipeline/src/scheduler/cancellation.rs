//! Frees the slot of a cancelled session without waiting for its prompt chunks to pass every layer.

use super::{Output, RequestId, Scheduler, session::ExitReason};
use std::time::Instant;

impl Scheduler {
    pub(super) fn cancel_session(&mut self, id: RequestId) {
        let mut sessions = self.slots.iter_mut().zip(0..).filter_map(|(session, slot)| Some((session.as_mut()?, slot)));
        let Some((session, slot)) = sessions.find(|(session, _)| session.stream.id == id) else { return };
        session.exit_reason = Some(ExitReason::Ended);
        // A decode row takes one trip as well, and as a datagram it could arrive after the cancellation.
        if !session.is_cancelling_chunks && session.in_flight.front().is_some_and(|work| !work.is_decode) {
            session.is_cancelling_chunks = true;
            self.outputs.push_back(Output::CancelChunks { slot });
        }
    }

    /// Answers `Output::CancelChunks`, after the completions of all chunks that were not dropped.
    pub fn handle_cancelled_chunks(&mut self, slot: u32, now: Instant) {
        let session = self.slots.get_mut(slot as usize).and_then(Option::as_mut);
        let Some(session) = session.filter(|session| session.is_cancelling_chunks) else { return };
        session.is_cancelling_chunks = false;
        if !session.in_flight.is_empty() {
            self.window_row_count -= session.in_flight.drain(..).map(|work| work.window_row_count).sum::<u32>();
            self.cache.seal_unconfirmed_page(&session.table);
            session.stream.segments.append(&mut session.deleted_segments);
        }
        self.advance_sessions(now);
    }
}
