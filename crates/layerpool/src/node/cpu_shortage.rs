//! Tells the planner when the machine's owner has kept its cores busy for a while. `journal/busy-owner.md` has the reasons.

use super::context::NodeContext;
use layerpool_platform::CpuShareSampler;
use std::time::{Duration, Instant};

const MIN_SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// Each change is gossiped to every member, so a large cluster samples less often.
const SAMPLE_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(100);
/// A shortage starts or deepens when the share has fallen by `MIN_CHANGE_FACTOR` in this many consecutive samples.
const ONSET_SAMPLE_COUNT: usize = 4;
const MIN_CHANGE_FACTOR: f64 = 2.0;
/// A shortage that is older may have moved layers, since the planner's trial takes 150 s. It ends only when the share has
/// been better for `RECOVERY_DURATION`, so that the pauses between an owner's jobs do not move them back.
const MAX_TRANSIENT_DURATION: Duration = Duration::from_secs(140);
const RECOVERY_DURATION: Duration = Duration::from_secs(600);

/// Shares are those of `CpuShareSampler`, and 1 where it has no limit.
struct ShortageDetector {
    recent_shares: [f64; ONSET_SAMPLE_COUNT],
    shortage: Option<Shortage>,
}

struct Shortage {
    share: f64,
    started_at: Instant,
    /// The last sample that was not much better than `share`.
    confirmed_at: Instant,
}

impl ShortageDetector {
    fn new() -> Self {
        Self { recent_shares: [1.0; ONSET_SAMPLE_COUNT], shortage: None }
    }

    /// Returns the percentage to publish.
    fn record_sample(&mut self, now: Instant, share: f64) -> Option<u8> {
        self.shortage.take_if(|shortage| {
            if share < shortage.share * MIN_CHANGE_FACTOR {
                shortage.confirmed_at = now;
                return false;
            }
            now - shortage.started_at <= MAX_TRANSIENT_DURATION || now - shortage.confirmed_at >= RECOVERY_DURATION
        });
        self.recent_shares.rotate_right(1);
        self.recent_shares[0] = share;
        let share = self.recent_shares.into_iter().fold(0.0, f64::max);
        if share * MIN_CHANGE_FACTOR <= self.shortage.as_ref().map_or(1.0, |shortage| shortage.share) {
            self.shortage.get_or_insert(Shortage { share, started_at: now, confirmed_at: now }).share = share;
        }
        self.shortage.as_ref().map(|shortage| (100.0 * shortage.share).round() as u8)
    }
}

pub async fn publish_cpu_shortages(context: NodeContext, thread_count: usize) {
    let (mut sampler, mut detector) = (CpuShareSampler::new(thread_count), ShortageDetector::new());
    loop {
        let member_count = context.get_members().len() as u32;
        tokio::time::sleep(MIN_SAMPLE_INTERVAL.max(SAMPLE_INTERVAL_PER_MEMBER * member_count)).await;
        let percent = detector.record_sample(Instant::now(), sampler.sample_share().unwrap_or(1.0));
        context.membership.update_facts(|facts| facts.cpu_share_percent = percent);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::iter::repeat_n;

    /// Takes runs of equal shares with their numbers of samples, and returns the runs of published percentages.
    fn list_published_runs(runs: &[(f64, usize)]) -> Vec<(Option<u8>, usize)> {
        let (mut detector, start) = (ShortageDetector::new(), Instant::now());
        let shares = runs.iter().flat_map(|&(share, sample_count)| repeat_n(share, sample_count));
        let record_share = |(share, index)| detector.record_sample(start + MIN_SAMPLE_INTERVAL * index, share);
        let percentages: Vec<_> = shares.zip(0..).map(record_share).collect();
        percentages.chunk_by(PartialEq::eq).map(|run| (run[0], run.len())).collect()
    }

    #[test]
    fn bursts_and_light_load_are_not_published() {
        assert_eq!(list_published_runs(&[(0.06, 3), (1.0, 1), (0.06, 3), (0.6, 20)]), [(None, 27)]);
    }

    #[test]
    fn a_short_shortage_ends_with_the_job() {
        assert_eq!(list_published_runs(&[(0.06, 24), (1.0, 4)]), [(None, 3), (Some(6), 21), (None, 4)]);
    }

    #[test]
    fn a_long_shortage_outlasts_the_pauses_between_jobs() {
        let runs = [(0.06, 60), (1.0, 119), (0.1, 1), (1.0, 125)];
        assert_eq!(list_published_runs(&runs), [(None, 3), (Some(6), 296), (None, 6)]);
    }

    #[test]
    fn a_changed_load_is_published_without_a_gap() {
        let runs = [(0.4, 15), (0.3, 15), (0.06, 30), (0.4, 125)];
        assert_eq!(list_published_runs(&runs), [(None, 3), (Some(40), 30), (Some(6), 146), (Some(40), 6)]);
    }
}
