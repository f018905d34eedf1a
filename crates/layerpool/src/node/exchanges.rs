//! Tells the planner how long this node's exchanges in a group take, so that it gives up a group that it overestimated.

use layerpool_transport::{read_state_file, write_state_file};
use layerpool_types::PipelineCounters;
use std::{
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};
use tokio::task::JoinHandle;

/// Fewer exchanges do not show the tail of their times.
const MIN_SAMPLE_COUNT: u64 = 500;
/// A smaller change is not gossiped.
const MIN_CHANGE_FACTOR: f64 = 1.3;
/// Only a group shows that its exchanges have recovered, and each attempt costs two changes of plan.
const LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);
/// A mean that has not changed is stored again after this time.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(24 * 3600);

/// The mean outlasts a restart, since machines that are switched off at night would otherwise try a group every day.
pub(super) struct ExchangeHistory {
    path: PathBuf,
    /// The counters at the end of the latest sample.
    exchange_count: u64,
    nanoseconds: u64,
    /// With the time of the sample that was stored.
    published: Option<(u32, SystemTime)>,
}

impl ExchangeHistory {
    pub async fn load_history(data_directory: &Path) -> Self {
        let path = data_directory.join("exchanges");
        let read_path = path.clone();
        let stored = tokio::task::spawn_blocking(move || read_state_file(&read_path).ok().flatten()).await;
        Self { path, exchange_count: 0, nanoseconds: 0, published: stored.ok().flatten() }
    }

    /// Returns `NodeFacts::exchange_microseconds`.
    pub fn get_microseconds(&self, now: SystemTime) -> Option<u32> {
        let is_recent = |&(_, time): &(u32, SystemTime)| now.duration_since(time).unwrap_or_default() < LIFETIME;
        self.published.filter(is_recent).map(|(microseconds, _)| microseconds)
    }

    /// Returns the task that stores a new mean, which need not be awaited.
    pub fn record_counters(&mut self, now: SystemTime, counters: &PipelineCounters) -> Option<JoinHandle<()>> {
        let sample_count =
            Some(counters.lone_exchange_count - self.exchange_count).filter(|&count| count >= MIN_SAMPLE_COUNT)?;
        let mean = 1e-3 * (counters.lone_exchange_nanoseconds - self.nanoseconds) as f64 / sample_count as f64;
        (self.exchange_count, self.nanoseconds) = (counters.lone_exchange_count, counters.lone_exchange_nanoseconds);
        let is_current = |(known, time): (u32, SystemTime)| {
            (f64::from(known) / mean).ln().abs() < MIN_CHANGE_FACTOR.ln()
                && now.duration_since(time).is_ok_and(|age| age < RENEWAL_INTERVAL)
        };
        if self.published.is_some_and(is_current) {
            return None;
        }
        let (path, value) = (self.path.clone(), *self.published.insert((mean as u32, now)));
        Some(tokio::task::spawn_blocking(move || {
            if let Err(error) = write_state_file(&path, &value) {
                tracing::warn!("cannot store the time of exchanges: {error}");
            }
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_mean_is_published_after_enough_exchanges_and_kept_through_noise_and_restarts_for_a_month() {
        let (directory, start_time) = (tempfile::tempdir().unwrap(), SystemTime::now());
        let get_time = |hours: u64| start_time + Duration::from_secs(3600 * hours);
        let (mut history, mut counters) =
            (ExchangeHistory::load_history(directory.path()).await, PipelineCounters::default());
        for (hours, count, microseconds, expected) in
            [(0, 250, 100, None), (0, 250, 300, Some(200)), (1, 500, 240, Some(200)), (2, 500, 900, Some(900))]
        {
            counters.lone_exchange_count += count;
            counters.lone_exchange_nanoseconds += 1000 * count * microseconds;
            if let Some(write) = history.record_counters(get_time(hours), &counters) {
                write.await.unwrap();
            }
            assert_eq!(history.get_microseconds(get_time(hours)), expected);
        }
        let restarted = ExchangeHistory::load_history(directory.path()).await;
        assert_eq!([721, 722].map(|hours| restarted.get_microseconds(get_time(hours))), [Some(900), None]);
    }
}
