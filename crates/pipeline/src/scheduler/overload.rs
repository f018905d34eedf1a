//! Refuses the requests that clients would cancel before their answers end. See `journal/overload.md`.
//!
//! No request states its timeout, and a script may wait for hours. A chain therefore has no limit of this kind until many
//! clients cancel slow requests. It then holds fewer requests than those were served beside, until the load has fallen.

use super::{
    RequestId, Scheduler,
    session::{Stream, WaitingRequest},
};
use layerpool_types::{GenerationError, GenerationEvent, GenerationRequest};
use std::{collections::BTreeMap, time::Instant};

/// The weight of one request's outcome in `timeout_fraction`.
const OUTCOME_WEIGHT: f32 = 1.0 / 16.0;
/// People stop some answers at any load.
const MAX_TIMEOUT_FRACTION: f32 = 0.3;
/// An earlier cancellation, such as that of an editor's completion, says nothing about the load.
const MIN_TIMEOUT_STEPS: f32 = 8.0;
/// The limit, as a fraction of the requests beside which one has timed out.
const LIMIT_FRACTION: f32 = 0.6;
/// Each completed request raises the limit by this much.
const LIMIT_INCREMENT: f32 = 1.0 / 64.0;
/// Above two, at which the leader adds a chain.
const MIN_REQUESTS_PER_SLOT: u32 = 3;
/// The part of the limit by which users with few requests may exceed it.
const FAIRNESS_FRACTION: f32 = 0.25;

#[derive(Default)]
pub(super) struct Overload {
    /// For the running and waiting requests together, without the flex tier.
    request_limit: Option<f32>,
    /// Among the recent requests that have ended.
    timeout_fraction: f32,
    /// Since the latest timeout. A script that is interrupted cancels all its requests at once, which counts as one.
    has_arrival: bool,
}

impl Overload {
    pub fn record_completion(&mut self) {
        self.timeout_fraction *= 1.0 - OUTCOME_WEIGHT;
        self.request_limit.iter_mut().for_each(|limit| *limit += LIMIT_INCREMENT);
    }

    /// A request has timed out beside `request_count` others.
    fn record_timeout(&mut self, request_count: usize, min_limit: f32) {
        if std::mem::take(&mut self.has_arrival) && request_count as f32 > min_limit {
            self.timeout_fraction += OUTCOME_WEIGHT * (1.0 - self.timeout_fraction);
            if self.timeout_fraction > MAX_TIMEOUT_FRACTION {
                let limit = min_limit.max(LIMIT_FRACTION * request_count as f32);
                self.request_limit = Some(self.request_limit.map_or(limit, |earlier| earlier.min(limit)));
            }
        }
    }

    /// Returns by how much `request_count` exceeds the limit, as a fraction of it.
    fn record_arrival(&mut self, request_count: usize) -> Option<f32> {
        if self.request_limit.is_some_and(|limit| (request_count as f32) < limit / 2.0) {
            *self = Self::default();
        }
        self.has_arrival = true;
        self.request_limit.map(|limit| request_count as f32 / limit - 1.0).filter(|&excess| excess >= 0.0)
    }
}

impl Scheduler {
    /// As `handle_cancellation`, for a request that its client has ended.
    pub fn handle_client_cancellation(&mut self, id: RequestId, now: Instant) {
        let is_timeout = |(stream, request): &(&Stream, &GenerationRequest)| {
            let has_output = request.prompt.len() > stream.output_start;
            let seconds = now.saturating_duration_since(stream.start_time).as_secs_f32();
            stream.id == id
                && !(has_output && request.may_end_early)
                && seconds >= MIN_TIMEOUT_STEPS * self.ring_times.round_trip
        };
        let earlier_count =
            self.list_ordinary_streams().find(is_timeout).map(|(stream, _)| stream.earlier_request_count);
        if let Some(earlier_count) = earlier_count {
            // It has waited for the earlier requests, and shared the chain with the running ones.
            let request_count = earlier_count.max(self.get_load().running_count as usize);
            self.overload.record_timeout(request_count, (MIN_REQUESTS_PER_SLOT * self.config.slot_count) as f32);
            self.shed_queue(id);
        }
        self.handle_cancellation(id, now);
    }

    /// Whether `waiting`, which has no output, may enter the queue.
    pub(super) fn accept_arrival(&mut self, waiting: &mut WaitingRequest) -> bool {
        waiting.stream.earlier_request_count = self.list_ordinary_streams().count();
        if !may_refuse(waiting) {
            return true;
        }
        let Some(excess) = self.overload.record_arrival(waiting.stream.earlier_request_count) else { return true };
        let mut counts = BTreeMap::<u64, usize>::new();
        self.list_ordinary_streams().for_each(|(_, request)| *counts.entry(request.user_key).or_default() += 1);
        let own_count = counts.get(&waiting.request.user_key).copied().unwrap_or(0);
        let largest_user = counts.into_iter().max_by_key(|&(_, count)| count);
        let Some((user_key, _)) = largest_user.filter(|&(_, count)| count >= own_count + 2) else { return false };
        let replaced = self.queue.iter_items().filter(|other| may_refuse(other) && other.request.user_key == user_key);
        match replaced.max_by_key(|other| other.stream.start_time) {
            Some(other) => self.refuse_queued_request(other.stream.id),
            None => return excess < FAIRNESS_FRACTION,
        }
        true
    }

    /// Refuses the queued requests beyond the limit, but `cancelled_id`. The oldest would time out first.
    fn shed_queue(&mut self, cancelled_id: RequestId) {
        let Some(limit) = self.overload.request_limit else { return };
        let excess_count = (self.list_ordinary_streams().count() - 1).saturating_sub(limit.ceil() as usize);
        let queued = self.queue.iter_items().filter(|waiting| may_refuse(waiting) && waiting.stream.id != cancelled_id);
        let mut ids = Vec::from_iter(queued.map(|waiting| (waiting.stream.start_time, waiting.stream.id)));
        ids.sort_unstable();
        ids.into_iter().take(excess_count).for_each(|(_, id)| self.refuse_queued_request(id));
    }

    pub(super) fn refuse_queued_request(&mut self, id: RequestId) {
        self.queue.retain_items(|waiting| waiting.stream.id != id);
        self.emit_event(id, GenerationEvent::Failed(GenerationError::QueueFull));
    }

    /// Those that run or wait, without the flex tier.
    fn list_ordinary_streams(&self) -> impl Iterator<Item = (&Stream, &GenerationRequest)> {
        let sessions = self.slots.iter().flatten().filter(|session| session.accepts_tokens());
        let waiting = self.suspended_requests.iter().chain(self.queue.iter_items());
        (sessions.map(|session| (&session.stream, &session.request)))
            .chain(waiting.map(|waiting| (&waiting.stream, &waiting.request)))
            .filter(|(_, request)| !request.is_flex)
    }
}

/// A flex request delays no other, and the router of an accepted one would only submit it again.
fn may_refuse(waiting: &WaitingRequest) -> bool {
    !waiting.request.is_flex && !waiting.request.was_accepted
}
