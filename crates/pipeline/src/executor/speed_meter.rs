//! Compares the time that a stage's layers take with the time that its plan assumed. Reads no clock.

use layerpool_types::compute_expected_maximum;
use std::{
    ops::Range,
    time::{Duration, Instant},
};

/// One interrupt or page fault would decide a shorter sample.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(20);
/// A sample stands for as long as it took, so that long steps leave no gaps between samples. This bounds the effect of a
/// step that spanned a freeze.
const MAX_SAMPLE_LIFETIME: Duration = Duration::from_secs(8);

/// A longer exchange has spanned a fault, which says nothing about later ones.
const MAX_EXCHANGE_DURATION: Duration = Duration::from_millis(250);

/// The planned seconds of one batch in a layer, given the positions of each session's rows.
pub type LayerEstimator = Box<dyn Fn(u32, &mut dyn Iterator<Item = Range<u32>>) -> f64 + Send>;

pub struct SpeedMeter {
    pass_fraction: f64,
    estimator: Option<LayerEstimator>,
    finished: Times,
    /// Since a background layer last finished. Foreground batches share their threads with one that runs.
    unfinished: Times,
    /// The latest percentage, and when it expires.
    sample: Option<(u16, Instant)>,
}

#[derive(Default)]
struct Times {
    planned_seconds: f64,
    elapsed: Duration,
}

impl SpeedMeter {
    /// A batch computes `pass_fraction` of a layer: 1, or in a group half of the member's share.
    pub fn new(pass_fraction: f64) -> Self {
        Self { pass_fraction, estimator: None, finished: Times::default(), unfinished: Times::default(), sample: None }
    }

    /// Time in a batch, in background tasks, or in a pause for the machine's owner.
    pub fn record_time(&mut self, elapsed: Duration) {
        self.unfinished.elapsed += elapsed;
    }

    /// A batch has passed `layer`. With `is_last`, no recorded time belongs to a layer that is still running.
    pub fn record_layer(&mut self, layer: u32, mut positions: impl Iterator<Item = Range<u32>>, is_last: bool) {
        let Some(estimate_seconds) = &self.estimator else { return self.discard_unfinished() };
        self.unfinished.planned_seconds += self.pass_fraction * estimate_seconds(layer, &mut positions);
        if is_last {
            let Times { planned_seconds, elapsed } = std::mem::take(&mut self.unfinished);
            self.finished.planned_seconds += planned_seconds;
            self.finished.elapsed += elapsed;
        }
    }

    /// What an exchange with `peer_count` peers would have taken with one, at the planned speed. Machines that all
    /// compute slowly also wait longer for each other, and would be as slow without groups.
    pub fn scale_exchange(&self, duration: Duration, peer_count: usize) -> Duration {
        let speed_fraction = self.sample.map_or(1.0, |(percent, _)| f64::from(percent.min(100)) / 100.0);
        duration.min(MAX_EXCHANGE_DURATION).mul_f64(speed_fraction / compute_expected_maximum(peer_count))
    }

    pub fn discard_unfinished(&mut self) {
        self.unfinished = Times::default();
    }

    /// The speed since the last sample as a percentage of the planned one, or `None` if the stage was nearly idle.
    /// `estimator` applies from now on.
    pub fn sample_speed(&mut self, now: Instant, estimator: LayerEstimator) -> Option<u16> {
        self.estimator = Some(estimator);
        let Times { planned_seconds, elapsed } = std::mem::take(&mut self.finished);
        if elapsed >= MIN_SAMPLE_DURATION {
            let percent = (100.0 * planned_seconds / elapsed.as_secs_f64()).ceil() as u16;
            self.sample = Some((percent, now + elapsed.min(MAX_SAMPLE_LIFETIME)));
        }
        self.sample.filter(|(_, expiry)| now < *expiry).map(|(percent, _)| percent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each row is planned to take 10 ms.
    fn sample_speed(meter: &mut SpeedMeter, now: Instant) -> Option<u16> {
        meter.sample_speed(now, Box::new(|_, positions| positions.flatten().count() as f64 / 100.0))
    }

    fn run_batch(meter: &mut SpeedMeter, row_count: u32, milliseconds: u64, is_last: bool) {
        meter.record_time(Duration::from_millis(milliseconds));
        meter.record_layer(0, std::iter::once(0..row_count), is_last);
    }

    #[test]
    fn decode_rows_beside_a_background_layer_count_together_with_it() {
        let (mut meter, now) = (SpeedMeter::new(1.0), Instant::now());
        sample_speed(&mut meter, now);
        run_batch(&mut meter, 25, 1000, false);
        assert_eq!(sample_speed(&mut meter, now), None);
        run_batch(&mut meter, 75, 0, true);
        assert_eq!(sample_speed(&mut meter, now), Some(100));
    }

    #[test]
    fn member_of_a_group_is_compared_with_its_share_of_both_blocks() {
        let (mut meter, now) = (SpeedMeter::new(0.125), Instant::now());
        sample_speed(&mut meter, now);
        run_batch(&mut meter, 100, 400, false);
        run_batch(&mut meter, 100, 100, true);
        assert_eq!(sample_speed(&mut meter, now), Some(50));
    }

    #[test]
    fn exchange_is_scaled_to_one_peer_and_to_the_planned_speed() {
        let (mut meter, now) = (SpeedMeter::new(1.0), Instant::now());
        sample_speed(&mut meter, now);
        assert_eq!(meter.scale_exchange(Duration::from_millis(6), 2), Duration::from_millis(4));
        run_batch(&mut meter, 10, 200, true);
        sample_speed(&mut meter, now);
        assert_eq!(meter.scale_exchange(Duration::from_millis(6), 2), Duration::from_millis(2));
    }

    #[test]
    fn sample_stands_for_as_long_as_it_took() {
        let (mut meter, now) = (SpeedMeter::new(1.0), Instant::now());
        sample_speed(&mut meter, now);
        run_batch(&mut meter, 100, 5000, true);
        let samples = [0, 2, 4, 6].map(|seconds| sample_speed(&mut meter, now + Duration::from_secs(seconds)));
        assert_eq!(samples, [Some(20), Some(20), Some(20), None]);
    }
}
