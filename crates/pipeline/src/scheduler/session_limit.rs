//! How many sessions run at once. See `journal/overload.md`.
//!
//! More sessions form larger batches, which raise the chain's throughput and lower each session's speed. That serves a
//! crowd of a fixed size. Arrivals that keep exceeding the capacity would instead slow every stream without bound, so
//! the limit follows the number of requests only once that has stopped growing.

use std::time::{Duration, Instant};

/// Growth has ended once it has paused for as long as it had lasted, and for this many decode steps.
const MIN_PAUSE_STEP_COUNT: u32 = 2;

pub(super) struct SessionLimit {
    base_count: usize,
    max_count: usize,
    session_count: usize,
    growth: Option<Growth>,
}

/// Of the number of requests, beyond `session_count`.
#[derive(Clone, Copy)]
struct Growth {
    start_time: Instant,
    peak_time: Instant,
    peak_count: usize,
}

impl SessionLimit {
    /// `base_count` sessions may always run.
    pub fn new(base_count: usize, max_count: usize) -> Self {
        let base_count = base_count.min(max_count);
        Self { base_count, max_count, session_count: base_count, growth: None }
    }

    pub fn get_session_count(&self) -> usize {
        self.session_count
    }

    /// How many further sessions than `running_count`, or than the base count, the limit may come to allow.
    pub fn count_spare_sessions(&self, running_count: usize) -> usize {
        self.max_count.saturating_sub(running_count.max(self.base_count))
    }

    /// `request_count` requests run or wait. Returns whether the limit has risen.
    pub fn update_limit(&mut self, request_count: usize, step_duration: Duration, now: Instant) -> bool {
        if request_count <= self.base_count {
            (self.session_count, self.growth) = (self.base_count, None);
        }
        if request_count > self.growth.map_or(self.session_count, |growth| growth.peak_count) {
            let start_time = self.growth.map_or(now, |growth| growth.start_time);
            self.growth = Some(Growth { start_time, peak_time: now, peak_count: request_count });
        }
        let has_ended = |growth: &mut Growth| {
            let pause = now.saturating_duration_since(growth.peak_time);
            let duration = growth.peak_time.saturating_duration_since(growth.start_time);
            !step_duration.is_zero() && pause >= duration + MIN_PAUSE_STEP_COUNT * step_duration
        };
        let Some(Growth { peak_count, .. }) = self.growth.take_if(has_ended) else { return false };
        std::mem::replace(&mut self.session_count, peak_count.min(self.max_count)) < self.session_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit after each of `request_counts`, which are one decode step apart.
    fn list_limits(request_counts: impl IntoIterator<Item = usize>) -> Vec<usize> {
        let (mut limit, start_time, step) = (SessionLimit::new(10, 100), Instant::now(), Duration::from_secs(1));
        let update_limit = |(request_count, index)| {
            limit.update_limit(request_count, step, start_time + index * step);
            limit.get_session_count()
        };
        request_counts.into_iter().zip(0..).map(update_limit).collect()
    }

    #[test]
    fn limit_follows_a_crowd_within_three_steps_and_returns_once_that_has_left() {
        assert_eq!(list_limits([60, 59, 60, 200, 200, 199, 10]), [10, 10, 60, 60, 60, 100, 10]);
    }

    #[test]
    fn limit_stays_while_the_requests_keep_growing_with_pauses() {
        assert_eq!(list_limits((11..20).chain((20..90).map(|count| count / 8 * 8))), [10; 79]);
    }
}
