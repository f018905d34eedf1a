//! Tells the planner how long this node's exchanges in a group take, so that it gives up a group that it overestimated.

use layerpool_types::PipelineCounters;
use std::time::{Duration, Instant};

/// Fewer exchanges do not show the tail of their times.
const MIN_SAMPLE_COUNT: u64 = 500;
/// A smaller change is not gossiped.
const MIN_CHANGE_FACTOR: f64 = 1.3;
/// Only a group shows that its exchanges have recovered, and each attempt costs two changes of plan.
const LIFETIME: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub(super) struct ExchangeHistory {
    /// The counters at the end of the latest sample.
    exchange_count: u64,
    nanoseconds: u64,
    /// With the time of the latest sample.
    published: Option<(u32, Instant)>,
}

impl ExchangeHistory {
    /// Returns `NodeFacts::exchange_microseconds`.
    pub fn record_counters(&mut self, now: Instant, counters: &PipelineCounters) -> Option<u32> {
        let sample_count = counters.lone_exchange_count - self.exchange_count;
        if sample_count >= MIN_SAMPLE_COUNT {
            let mean = 1e-3 * (counters.lone_exchange_nanoseconds - self.nanoseconds) as f64 / sample_count as f64;
            let is_similar = |known: &u32| (f64::from(*known) / mean).ln().abs() < MIN_CHANGE_FACTOR.ln();
            let microseconds = self.published.map(|(known, _)| known).filter(is_similar).unwrap_or(mean as u32);
            self.published = Some((microseconds, now));
            (self.exchange_count, self.nanoseconds) =
                (counters.lone_exchange_count, counters.lone_exchange_nanoseconds);
        }
        self.published.filter(|&(_, time)| now - time < LIFETIME).map(|(microseconds, _)| microseconds)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mean_is_published_after_enough_exchanges_and_kept_through_noise_for_a_day() {
        let (mut history, mut counters, start_time) =
            (ExchangeHistory::default(), PipelineCounters::default(), Instant::now());
        let mut record_exchanges = |hours: u64, count: u64, microseconds: u64| {
            counters.lone_exchange_count += count;
            counters.lone_exchange_nanoseconds += 1000 * count * microseconds;
            history.record_counters(start_time + Duration::from_secs(3600 * hours), &counters)
        };
        let results = [(0, 250, 100), (0, 250, 300), (1, 500, 240), (2, 500, 900), (25, 0, 0), (26, 0, 0)]
            .map(|(hours, count, microseconds)| record_exchanges(hours, count, microseconds));
        assert_eq!(results, [None, Some(200), Some(200), Some(900), Some(900), None]);
    }
}
