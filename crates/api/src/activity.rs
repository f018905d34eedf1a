//! Counts of the requests that enter through this node: totals for `/metrics`, recent samples for the dashboard.

use crate::open_requests::OpenRequest;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use serde::Serialize;
use std::collections::VecDeque;
use std::sync::Arc;
use tokio::time::Instant;

/// One for each second.
const SAMPLE_COUNT: usize = 300;

pub struct Activity {
    pub requests: Family<[(&'static str, &'static str); 1], Counter>,
    pub prompt_tokens: Counter,
    pub cached_tokens: Counter,
    pub output_tokens: Counter,
    pub first_token_seconds: Histogram,
    pub token_gap_seconds: Histogram,
    start_time: Instant,
    recent: Mutex<RecentActivity>,
}

/// One second of `/cluster/activity`.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Sample {
    token_count: u32,
    /// The longest time to first token that ended in this second.
    first_token_seconds: Option<f64>,
    /// Requests that had no token yet at the end of this second.
    pub waiting_count: usize,
    pub running_count: usize,
}

#[derive(Default)]
struct RecentActivity {
    finished_samples: VecDeque<Sample>,
    current_sample: Sample,
    current_second: u64,
}

impl Default for Activity {
    fn default() -> Self {
        Self {
            requests: Family::default(),
            prompt_tokens: Counter::default(),
            cached_tokens: Counter::default(),
            output_tokens: Counter::default(),
            first_token_seconds: Histogram::new(exponential_buckets(0.02, 2.0, 16)),
            token_gap_seconds: Histogram::new(exponential_buckets(0.002, 2.0, 13)),
            start_time: Instant::now(),
            recent: Mutex::default(),
        }
    }
}

impl Activity {
    pub fn track_request(self: &Arc<Self>, request: Arc<OpenRequest>) -> RequestTracker {
        self.update_sample(|sample| sample.waiting_count += 1);
        RequestTracker {
            activity: self.clone(),
            request,
            previous_time: Instant::now(),
            has_token: false,
            is_running: false,
            outcome: "cancelled",
        }
    }

    pub fn get_current_sample(&self) -> Sample {
        self.update_sample(|sample| *sample)
    }

    /// Whole seconds, oldest first.
    pub fn list_samples(&self) -> Vec<Sample> {
        self.update_sample(|_| ());
        self.recent.lock().finished_samples.iter().copied().collect()
    }

    /// Closes the seconds that have passed before it calls `update`, so that an idle node needs no timer.
    fn update_sample<T>(&self, update: impl FnOnce(&mut Sample) -> T) -> T {
        let recent = &mut *self.recent.lock();
        let second = self.start_time.elapsed().as_secs();
        for _ in 0..(second - recent.current_second).min(SAMPLE_COUNT as u64 + 1) {
            if recent.finished_samples.len() == SAMPLE_COUNT {
                recent.finished_samples.pop_front();
            }
            recent.finished_samples.push_back(recent.current_sample);
            recent.current_sample = Sample { token_count: 0, first_token_seconds: None, ..recent.current_sample };
        }
        recent.current_second = second;
        update(&mut recent.current_sample)
    }
}

/// One open request. Dropping it counts the request under `outcome`.
pub struct RequestTracker {
    activity: Arc<Activity>,
    pub request: Arc<OpenRequest>,
    /// Of the arrival, then of the latest token.
    previous_time: Instant,
    has_token: bool,
    is_running: bool,
    pub outcome: &'static str,
}

impl RequestTracker {
    pub fn record_prompt(&self, prompt_token_count: usize, cached_token_count: u32) {
        self.activity.prompt_tokens.inc_by(prompt_token_count as u64);
        self.activity.cached_tokens.inc_by(cached_token_count.into());
    }

    /// Returns whether it is the first.
    pub fn record_token(&mut self) -> bool {
        let now = Instant::now();
        let seconds = (now - std::mem::replace(&mut self.previous_time, now)).as_secs_f64();
        let is_first = !std::mem::replace(&mut self.has_token, true);
        let activity = &self.activity;
        activity.output_tokens.inc();
        (if is_first { &activity.first_token_seconds } else { &activity.token_gap_seconds }).observe(seconds);
        activity.update_sample(|sample| {
            sample.token_count += 1;
            if is_first {
                sample.first_token_seconds = Some(seconds.max(sample.first_token_seconds.unwrap_or_default()));
            }
        });
        self.set_running(true);
        is_first
    }

    /// An answer waits again after a preemption or during an outage.
    pub fn set_running(&mut self, is_running: bool) {
        if std::mem::replace(&mut self.is_running, is_running) == is_running {
            return;
        }
        self.activity.update_sample(|Sample { running_count, waiting_count, .. }| {
            let (former, current) =
                if is_running { (waiting_count, running_count) } else { (running_count, waiting_count) };
            (*former, *current) = (*former - 1, *current + 1);
        });
    }
}

impl Drop for RequestTracker {
    fn drop(&mut self) {
        self.activity.requests.get_or_create(&[("outcome", self.outcome)]).inc();
        self.activity.update_sample(|sample| match self.is_running {
            true => sample.running_count -= 1,
            false => sample.waiting_count -= 1,
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[tokio::test(start_paused = true)]
    async fn samples_follow_a_request_and_stay_bounded() {
        let activity = Arc::new(Activity::default());
        let mut tracker = activity.track_request(OpenRequest::create_for_test());
        tokio::time::advance(Duration::from_millis(2500)).await;
        tracker.record_token();
        tracker.record_token();
        tokio::time::advance(Duration::from_secs(1)).await;
        let summarize = |sample: &Sample| (sample.token_count, sample.first_token_seconds, sample.waiting_count);
        let summaries: Vec<_> = activity.list_samples().iter().map(summarize).collect();
        assert_eq!(summaries, [(0, None, 1), (0, None, 1), (2, Some(2.5), 0)]);

        tracker.set_running(false);
        assert_eq!((activity.get_current_sample().waiting_count, activity.get_current_sample().running_count), (1, 0));
        drop(tracker);
        tokio::time::advance(Duration::from_secs(86_400)).await;
        let samples = activity.list_samples();
        assert_eq!(samples.len(), SAMPLE_COUNT);
        assert!(samples.iter().all(|sample| sample.token_count == 0 && sample.running_count == 0));
    }
}
