//! Lets the decode steps of short contexts overtake those of long ones.
//!
//! No step overtakes another inside the chain, so all sessions would queue behind the one with the longest context, and get
//! its speed. That one therefore waits at the first stage for those that are about to catch up. See `journal/slow-stages.md`.

use super::{Scheduler, session::Session};
use std::time::{Duration, Instant};

/// Overtaking delays the longer context by two stage times, and must save as much within this many steps.
const MAX_REPAYMENT_STEPS: f32 = 6.0;

/// With more sessions for each group, steps queue in any order.
const MAX_SESSIONS_PER_GROUP: f32 = 0.5;

/// A step is about to queue if it would follow within this multiple of a stage's time.
const MIN_DISTANCE_STAGES: f32 = 1.2;

#[derive(Default)]
pub(super) struct StepHold {
    /// Of the session's latest decode step, without its hold.
    trip: Duration,
    /// The start and the deadline of the hold of its next step.
    interval: Option<(Instant, Instant)>,
    /// Of the latest hold.
    duration: Duration,
}

impl StepHold {
    pub fn get_deadline(&self) -> Option<Instant> {
        self.interval.map(|(_, deadline)| deadline)
    }

    /// Returns the duration of the hold, or zero without one.
    pub fn end_hold(&mut self, now: Instant) -> Duration {
        self.duration = self.interval.take().map_or(Duration::ZERO, |(start_time, _)| now - start_time);
        self.duration
    }

    /// `round_trip` includes the hold.
    pub fn record_step(&mut self, round_trip: Duration) {
        self.trip = round_trip.saturating_sub(self.duration);
    }
}

impl Scheduler {
    /// The occupied slots in the order in which their decode steps are issued: held ones last, by their context.
    pub(super) fn sort_decode_slots(&self) -> Vec<usize> {
        let mut sessions = Vec::from_iter(self.list_sessions());
        sessions.sort_by_key(|(_, session)| session.step_hold.interval.map(|_| session.issued_count));
        sessions.into_iter().map(|(slot, _)| slot).collect()
    }

    /// Returns whether the next decode step of `slot` waits for another session's.
    pub(super) fn hold_step(&mut self, slot: usize, now: Instant) -> bool {
        let session = self.slots[slot].as_ref().expect("the slot is occupied");
        if !session.in_flight.is_empty()
            || self.count_running() as f32 > MAX_SESSIONS_PER_GROUP * self.config.group_count as f32
        {
            return false;
        }
        let start_time = session.step_hold.interval.map_or(now, |(start_time, _)| start_time);
        let deadlines =
            self.list_sessions().filter_map(|(_, other)| self.find_deadline(session, other, start_time, now));
        let (Some(deadline), Some(session)) = (deadlines.min(), &mut self.slots[slot]) else { return false };
        session.step_hold.interval = Some((start_time, deadline));
        true
    }

    /// Until when `session`, whose step has been ready since `ready_time`, waits for the step of `other`.
    /// `None` unless that would catch up within the next trip.
    fn find_deadline(&self, session: &Session, other: &Session, ready_time: Instant, now: Instant) -> Option<Instant> {
        let step = other.in_flight.front().filter(|work| work.is_decode && other.in_flight.len() == 1)?;
        let (issue_time, own_trip) = (step.issued_at + other.step_hold.duration, session.step_hold.trip);
        let follows_previous_step = issue_time < ready_time && ready_time < issue_time + own_trip;
        let position_count = session.issued_count.checked_sub(other.issued_count)?;
        let gain_per_trip = self.ring_times.estimate_attention_time(self.config.decode_cost, position_count);
        let stage_time = self.ring_times.get_slowest_stage_time();
        let is_profitable = gain_per_trip.mul_f32(MAX_REPAYMENT_STEPS) > 2 * stage_time;
        let arrival_time = (issue_time + own_trip.saturating_sub(gain_per_trip)).max(ready_time + stage_time);
        let is_near = arrival_time < now + stage_time.mul_f32(MIN_DISTANCE_STAGES) + gain_per_trip;
        let deadline = arrival_time + stage_time;
        (follows_previous_step && is_profitable && is_near && now < deadline).then_some(deadline)
    }
}
