//! Where further rows of a work are cheap, as in a short chain of a dense model, a work waits for the draft model.
//!
//! It waits for each draft at most as long as that draft is expected to save. A session pays for its waits with a part of
//! what earlier drafts have saved, so a slow or lost drafter costs it little.

use super::{Scheduler, session::Session};
use std::time::{Duration, Instant};

/// A drafter on the node of the only stage computes a prompt only in these waits. They may take this fraction of the
/// time that the chain took for it.
const PROMPT_CREDIT_FRACTION: f32 = 0.25;
/// In trips, for each step and for each of its accepted drafts.
const STEP_CREDIT: f32 = 0.02;
const ACCEPTANCE_CREDIT: f32 = 0.7;
const MAX_EARNED_CREDIT: f32 = 8.0;

#[derive(Default)]
pub(super) struct DraftWait {
    /// The time that the session may still spend waiting.
    credit: Duration,
    /// Since the latest `take_waited_time`.
    waited_time: Duration,
    /// The start and the deadline of the wait for the next draft.
    interval: Option<(Instant, Instant)>,
}

impl DraftWait {
    pub fn record_prompt(&mut self, duration: Duration) {
        self.credit = duration.mul_f32(PROMPT_CREDIT_FRACTION);
    }

    pub fn record_step(&mut self, trip: Duration, token_count: u32) {
        let earned = trip.mul_f32(STEP_CREDIT + ACCEPTANCE_CREDIT * (token_count - 1) as f32);
        self.credit = self.credit.max((self.credit + earned).min(trip.mul_f32(MAX_EARNED_CREDIT)));
    }

    /// A draft has arrived, or a work is issued.
    pub fn end_wait(&mut self, now: Instant) {
        if let Some((start_time, deadline)) = self.interval.take() {
            let duration = now.min(deadline) - start_time;
            self.credit = self.credit.saturating_sub(duration);
            self.waited_time += duration;
        }
    }

    pub fn take_waited_time(&mut self) -> Duration {
        std::mem::take(&mut self.waited_time)
    }

    /// Starts a wait of at most `max_duration`, unless one has started. Returns whether it continues.
    pub fn continue_wait(&mut self, max_duration: Duration, now: Instant) -> bool {
        let (_, deadline) = *self.interval.get_or_insert((now, now + max_duration.min(self.credit)));
        now < deadline && !max_duration.is_zero()
    }
}

impl Scheduler {
    /// When to call `handle_timeout`.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let list_deadlines = |Session { draft_wait, step_hold, .. }: &Session| {
            [draft_wait.interval.map(|(_, deadline)| deadline), step_hold.get_deadline()]
        };
        self.slots.iter().flatten().flat_map(list_deadlines).flatten().min()
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        self.issue_rows(now);
        for Session { draft_wait, step_hold, .. } in self.slots.iter_mut().flatten() {
            if step_hold.get_deadline().is_some_and(|deadline| deadline <= now) {
                step_hold.end_hold(now);
            }
            if draft_wait.interval.is_some_and(|(_, deadline)| deadline <= now) {
                draft_wait.end_wait(now);
            }
        }
    }
}
