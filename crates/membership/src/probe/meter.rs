//! Derives a path's rate from the arrival times of a TCP stream, and decides when to stop. No I/O.
//!
//! Arrivals are cut into slices of at least one round trip. Once the rate of the slices has stopped growing, slow start
//! is over. The measurement ends when the last three slices agree, which they do not around a loss or a stalled thread.

use std::time::Duration;

/// Above the bursts of switches and shapers, and the timing noise of a receiver.
const MIN_SLICE_DURATION: Duration = Duration::from_millis(3);
const MIN_SLICE_BYTES: u64 = 16 * 1024;
const PLATEAU_SLICE_COUNT: usize = 3;
/// A slice that exceeds all earlier ones by this factor shows that the sender is still accelerating.
const GROWTH_FACTOR: f64 = 1.25;
const AGREEMENT_FACTOR: f64 = 1.15;
/// On a path whose slices never agree, the result is the mean over the second half of this many.
const MAX_SLICE_COUNT: usize = 20;
const MAX_DURATION: Duration = Duration::from_millis(400);

pub(super) struct RateMeter {
    slice_duration: Duration,
    byte_limit: u64,
    total_bytes: u64,
    first_time: Option<Duration>,
    last_time: Duration,
    slice_start_time: Duration,
    slice_bytes: u64,
    /// The bytes and the duration of each complete slice.
    slices: Vec<(u64, Duration)>,
    plateau_length: usize,
}

impl RateMeter {
    pub fn new(round_trip: Duration, byte_limit: u64) -> Self {
        Self {
            slice_duration: MIN_SLICE_DURATION.max(round_trip),
            byte_limit,
            total_bytes: 0,
            first_time: None,
            last_time: Duration::ZERO,
            slice_start_time: Duration::ZERO,
            slice_bytes: 0,
            slices: Vec::new(),
            plateau_length: 0,
        }
    }

    /// Records that `byte_count` bytes were read at `time`. Returns whether the measurement is complete.
    pub fn record_arrival(&mut self, time: Duration, byte_count: u64) -> bool {
        self.total_bytes += byte_count;
        self.last_time = time;
        let Some(first_time) = self.first_time else {
            (self.first_time, self.slice_start_time) = (Some(time), time);
            return false;
        };
        self.slice_bytes += byte_count;
        if time - self.slice_start_time >= self.slice_duration && self.slice_bytes >= MIN_SLICE_BYTES {
            let slice = (self.slice_bytes, time - self.slice_start_time);
            let is_growing =
                self.slices.iter().all(|earlier| compute_rate(&slice) > compute_rate(earlier) * GROWTH_FACTOR);
            self.plateau_length = if is_growing { 1 } else { self.plateau_length + 1 };
            self.slices.push(slice);
            (self.slice_start_time, self.slice_bytes) = (time, 0);
        }
        self.plateau_length > PLATEAU_SLICE_COUNT && self.is_steady()
            || self.slices.len() >= MAX_SLICE_COUNT
            || self.total_bytes >= self.byte_limit
            || time - first_time >= MAX_DURATION
    }

    fn is_steady(&self) -> bool {
        let rates = || self.slices.iter().rev().take(PLATEAU_SLICE_COUNT).map(compute_rate);
        rates().fold(0.0, f64::max) <= rates().fold(f64::MAX, f64::min) * AGREEMENT_FACTOR
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub fn compute_bits_per_second(&self) -> u64 {
        if self.slices.is_empty() {
            return compute_rate(&(self.slice_bytes, self.last_time - self.slice_start_time)) as u64;
        }
        let slice_count = if self.is_steady() { PLATEAU_SLICE_COUNT } else { self.slices.len().div_ceil(2) };
        let slices = || self.slices.iter().rev().take(slice_count);
        compute_rate(&(slices().map(|slice| slice.0).sum(), slices().map(|slice| slice.1).sum())) as u64
    }
}

/// In bits per second.
fn compute_rate((byte_count, duration): &(u64, Duration)) -> f64 {
    8.0 * *byte_count as f64 / duration.as_secs_f64().max(1e-6)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays TCP slow start through a bottleneck of `rate` bits per second, in reads of 16 KiB.
    fn measure_model(rate: f64, round_trip: Duration) -> RateMeter {
        let mut meter = RateMeter::new(round_trip, u64::MAX);
        let read_time = Duration::from_secs_f64(8.0 * 16384.0 / rate);
        let (mut window_start, mut reads_per_window) = (Duration::ZERO, 1);
        loop {
            if (1..=reads_per_window).any(|index| meter.record_arrival(window_start + read_time * index, 16384)) {
                return meter;
            }
            window_start += round_trip.max(read_time * reads_per_window);
            reads_per_window *= 2;
        }
    }

    #[test]
    fn slow_start_does_not_lower_the_result() {
        for rate in [20e6, 100e6, 300e6, 1e9, 10e9] {
            for round_trip in [100, 2_000, 20_000].map(Duration::from_micros) {
                let ratio = measure_model(rate, round_trip).compute_bits_per_second() as f64 / rate;
                assert!((0.95..1.05).contains(&ratio), "{rate} bit/s, {round_trip:?}: ratio {ratio}");
            }
        }
    }

    #[test]
    fn slow_period_in_mid_transfer_does_not_lower_the_result() {
        let (mut meter, mut time) = (RateMeter::new(Duration::ZERO, u64::MAX), Duration::ZERO);
        while !meter.record_arrival(time, 12_500) {
            time += Duration::from_micros(if (5..11).contains(&time.as_millis()) { 300 } else { 100 });
        }
        assert!((950_000_000..1_050_000_000).contains(&meter.compute_bits_per_second()));
    }

    #[test]
    fn gigabit_measurement_transfers_under_two_megabytes() {
        assert!(measure_model(1e9, Duration::from_micros(200)).get_total_bytes() < 2_000_000);
    }
}
