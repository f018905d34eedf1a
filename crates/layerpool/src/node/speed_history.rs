//! Turns measurements of compute speed into the speed that a node publishes, and decides when to measure. No I/O.
//!
//! Other load only lowers a measurement. So a much better one replaces all earlier ones at once, and much worse ones
//! count only after hours: the speed cannot oscillate with the owner's work. `journal/compute-speed.md` has the alternatives.

use layerpool_engine::{SpeedMeasurement, combine_measured_speeds};
use layerpool_types::ComputeSpeed;
use std::time::{Duration, Instant};

/// How long a measurement counts.
pub const SPEED_LIFETIME: Duration = Duration::from_secs(4 * 3600);
/// Two or three repeats precede the first plan. The interval grows by `INTERVAL_FACTOR` with each.
const FIRST_INTERVAL: Duration = Duration::from_millis(400);
const INTERVAL_FACTOR: u32 = 2;
const MAX_INTERVAL: Duration = Duration::from_secs(3600);
/// After this many undisturbed repeats, the interval is `MAX_INTERVAL`. Single ones differ by a third on a virtual machine.
const REQUIRED_UNDISTURBED_COUNT: u32 = 6;
/// More than the measurements of one `SPEED_LIFETIME`. A machine that is always disturbed forgets at this length.
const MAX_HISTORY_LENGTH: usize = 32;
/// A smaller change of every rate is not published.
const MIN_CHANGE_FACTOR: f64 = 1.05;
const MIN_ERROR_CHANGE_PERCENT: u8 = 5;
/// The relative deviation of one measurement until repeats show it. Identical machines measured up to 1.7 times apart.
const PRIOR_DEVIATION: f64 = 0.2;
/// A measurement that is further from the combined speed was starved, and is neither evidence for it nor against it.
const MAX_DEVIATION_FACTOR: f64 = 2.0;

pub struct SpeedHistory {
    /// Never empty.
    speeds: Vec<(Instant, ComputeSpeed)>,
    interval: Duration,
    undisturbed_count: u32,
}

impl SpeedHistory {
    pub fn new(now: Instant, speed: ComputeSpeed) -> Self {
        Self { speeds: vec![(now, speed)], interval: FIRST_INTERVAL, undisturbed_count: 0 }
    }

    /// The time until the next measurement.
    pub fn get_interval(&self) -> Duration {
        if self.undisturbed_count < REQUIRED_UNDISTURBED_COUNT { self.interval } else { MAX_INTERVAL }
    }

    /// Returns the combined speed over `SPEED_LIFETIME`. `None` is a measurement that failed.
    pub fn record_measurement(&mut self, now: Instant, measurement: Option<SpeedMeasurement>) -> ComputeSpeed {
        self.interval = MAX_INTERVAL.min(self.interval * INTERVAL_FACTOR);
        if let Some(SpeedMeasurement { speed, is_disturbed }) = measurement {
            self.undisturbed_count += u32::from(!is_disturbed);
            // One disturbed measurement after a long busy period must not replace all earlier ones.
            if !is_disturbed || self.speeds.len() >= MAX_HISTORY_LENGTH {
                self.speeds.retain(|(time, _)| now - *time < SPEED_LIFETIME);
            }
            self.speeds.push((now, speed));
        }
        self.compute_speed()
    }

    pub fn compute_speed(&self) -> ComputeSpeed {
        let speeds: Vec<ComputeSpeed> = self.speeds.iter().map(|(_, speed)| *speed).collect();
        let combined = combine_measured_speeds(&speeds);
        let ratios = speeds.iter().map(|speed| speed.compute_rate_ratio(&combined));
        let deviations: Vec<f64> = ratios.filter(|&ratio| ratio <= MAX_DEVIATION_FACTOR).map(f64::ln).collect();
        let sample_count = deviations.len().max(1) as f64;
        let standard_error = deviations.into_iter().fold(PRIOR_DEVIATION, f64::hypot) / sample_count;
        ComputeSpeed { error_percent: (200.0 * standard_error).round() as u8, ..combined }
    }
}

/// Whether `new` differs enough from `old` to be sent to every member.
pub fn is_significant_change(old: &ComputeSpeed, new: &ComputeSpeed) -> bool {
    let overheads = [old, new].map(|speed| speed.layer_overhead_nanoseconds);
    old.compute_rate_ratio(new) > MIN_CHANGE_FACTOR
        || old.error_percent.abs_diff(new.error_percent) >= MIN_ERROR_CHANGE_PERCENT
        || overheads[0].abs_diff(overheads[1]) > overheads[0].min(overheads[1])
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn build_speed(rate: u64) -> ComputeSpeed {
        ComputeSpeed {
            read_bytes_per_second: rate,
            matrix_operations_per_second: 10 * rate,
            attention_operations_per_second: 5 * rate,
            layer_overhead_nanoseconds: 1_000_000 / rate,
            hardware_class: None,
            error_percent: 0,
        }
    }

    fn record_rate(history: &mut SpeedHistory, now: Instant, rate: u64, is_disturbed: bool) -> ComputeSpeed {
        let speed = history.record_measurement(now, Some(SpeedMeasurement { speed: build_speed(rate), is_disturbed }));
        ComputeSpeed { error_percent: 0, ..speed }
    }

    #[test]
    fn error_falls_only_with_measurements_that_agree() {
        let compute_error = |rates: &[u64]| {
            let mut history = SpeedHistory::new(Instant::now(), build_speed(100));
            rates.iter().for_each(|&rate| _ = record_rate(&mut history, Instant::now(), rate, false));
            history.compute_speed().error_percent
        };
        let repeats: [&[u64]; 4] = [&[], &[10, 10, 10], &[150, 100, 150], &[100, 100, 100]];
        assert_eq!(repeats.map(compute_error), [40, 40, 23, 10]);
    }

    #[test]
    fn start_on_busy_cores_is_corrected_by_the_first_quiet_measurement() {
        let start = Instant::now();
        let mut history = SpeedHistory::new(start, build_speed(10));
        for _ in 0..4 {
            record_rate(&mut history, start, 12, true);
        }
        assert!(history.get_interval() < Duration::from_secs(60));
        for _ in 0..REQUIRED_UNDISTURBED_COUNT {
            assert_eq!(record_rate(&mut history, start, 100, false), build_speed(100));
        }
        assert_eq!(history.get_interval(), MAX_INTERVAL);
    }

    #[test]
    fn speed_falls_only_after_hours_and_never_from_a_disturbed_measurement() {
        let start = Instant::now();
        let mut history = SpeedHistory::new(start, build_speed(100));
        assert_eq!(record_rate(&mut history, start + HOUR, 40, false), build_speed(100));
        assert_eq!(record_rate(&mut history, start + 9 * HOUR, 10, true), build_speed(100));
        assert_eq!(record_rate(&mut history, start + 10 * HOUR, 40, false), build_speed(40));
    }

    #[test]
    fn similar_measurements_give_the_rate_of_their_mean_time() {
        let mut history = SpeedHistory::new(Instant::now(), build_speed(100));
        assert_eq!(record_rate(&mut history, Instant::now(), 150, false).read_bytes_per_second, 120);
    }

    #[test]
    fn noise_is_not_published() {
        assert!(!is_significant_change(&build_speed(100), &build_speed(104)));
        assert!(is_significant_change(&build_speed(100), &build_speed(115)));
    }
}
