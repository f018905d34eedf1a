//! What one node has recently measured of its stages and its clients' first tokens.

use layerpool_types::{ChainId, StageTimes};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tokio::time::Instant;

pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// An owner asks why an answer was slow after it has ended.
pub const SAMPLE_LIFETIME: Duration = Duration::from_secs(300);
/// A sample covers this many of the intervals in which something was measured.
const INTERVAL_COUNT: usize = 30;
/// These fit one datagram.
const MAX_STAGE_COUNT: usize = 8;
const MAX_FIRST_TOKEN_COUNT: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SpeedSample {
    /// By chain and stage index.
    pub stages: BTreeMap<(ChainId, usize), StageTimes>,
    pub first_token_seconds: Vec<f32>,
    pub busy_nanoseconds: u64,
    /// The part of it that has waited for experts.
    pub disk_nanoseconds: u64,
}

#[derive(Default)]
pub struct Sampler {
    /// Newest first.
    intervals: VecDeque<(Instant, SpeedSample)>,
}

impl Sampler {
    /// Returns the sum of the recent intervals, unless `interval` has no token.
    pub fn add_interval(&mut self, now: Instant, interval: SpeedSample) -> Option<SpeedSample> {
        if interval.stages.is_empty() && interval.first_token_seconds.is_empty() {
            return None;
        }
        self.intervals.push_front((now, interval));
        self.intervals.truncate(INTERVAL_COUNT);
        self.intervals.retain(|(time, _)| now - *time < SAMPLE_LIFETIME);
        let mut sum = SpeedSample::default();
        for (_, interval) in &self.intervals {
            for (&address, &times) in &interval.stages {
                if sum.stages.len() < MAX_STAGE_COUNT || sum.stages.contains_key(&address) {
                    sum.stages.entry(address).and_modify(|sum| *sum = *sum + times).or_insert(times);
                }
            }
            sum.first_token_seconds.extend(&interval.first_token_seconds);
            sum.busy_nanoseconds += interval.busy_nanoseconds;
            sum.disk_nanoseconds += interval.disk_nanoseconds;
        }
        sum.first_token_seconds.truncate(MAX_FIRST_TOKEN_COUNT);
        Some(sum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_types::ContentHash;

    #[test]
    fn sample_has_the_recent_intervals_and_fits_a_datagram() {
        let (chain, times) = (
            ChainId { epoch: u64::MAX, hash: ContentHash([1; 32]) },
            StageTimes { work_count: 1.0, ..Default::default() },
        );
        let stages = (1000..1020).map(|index| ((chain, index), times)).collect();
        let interval = SpeedSample { stages, first_token_seconds: vec![1.0; 32], ..Default::default() };
        let (mut sampler, now) = (Sampler::default(), Instant::now());
        let sample =
            Vec::from_iter((0..40).map(|_| sampler.add_interval(now, interval.clone()))).pop().flatten().unwrap();
        assert_eq!(sample.stages[&(chain, 1000)].work_count, INTERVAL_COUNT as f32);
        assert!(postcard::to_stdvec(&sample).unwrap().len() < layerpool_transport::MAX_DATAGRAM_PAYLOAD_BYTES - 32);
        assert_eq!(sampler.add_interval(now, SpeedSample::default()), None);
        assert_eq!(
            sampler.add_interval(now + SAMPLE_LIFETIME, interval).unwrap().stages[&(chain, 1000)].work_count,
            1.0
        );
    }
}
