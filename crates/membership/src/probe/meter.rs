//! Derives a path's rate from the arrival times of a TCP stream, and decides when to stop. No I/O.
//!
//! Arrivals are cut into slices of at least one round trip. Once the rate of the slices has stopped growing, slow start
//! is over and the result is the median of the last three.

use std::time::Duration;

/// Above the bursts of switches and shapers, and the timing noise of a receiver.
const MIN_SLICE_DURATION: Duration = Duration::from_millis(3);
const MIN_SLICE_BYTES: u64 = 16 * 1024;
const PLATEAU_SLICE_COUNT: usize = 3;
/// A slice that exceeds all earlier ones by this factor shows that the sender is still accelerating.
const GROWTH_FACTOR: f64 = 1.25;
const MAX_DURATION: Duration = Duration::from_millis(400);

pub(super) struct RateMeter {
    slice_duration: Duration,
    byte_limit: u64,
    total_bytes: u64,
    first_time: Option<Duration>,
    last_time: Duration,
    slice_start_time: Duration,
    slice_bytes: u64,
    /// In bits per second.
    slice_rates: Vec<f64>,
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
            slice_rates: Vec::new(),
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
            let rate = self.compute_slice_rate();
            let is_growing = self.slice_rates.iter().all(|earlier| rate > earlier * GROWTH_FACTOR);
            self.plateau_length = if is_growing { 1 } else { self.plateau_length + 1 };
            self.slice_rates.push(rate);
            (self.slice_start_time, self.slice_bytes) = (time, 0);
        }
        self.plateau_length > PLATEAU_SLICE_COUNT
            || self.total_bytes >= self.byte_limit
            || time - first_time >= MAX_DURATION
    }

    fn compute_slice_rate(&self) -> f64 {
        8.0 * self.slice_bytes as f64 / (self.last_time - self.slice_start_time).as_secs_f64().max(1e-6)
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub fn compute_bits_per_second(&self) -> u64 {
        let mut rates: Vec<_> = self.slice_rates.iter().rev().take(PLATEAU_SLICE_COUNT).copied().collect();
        rates.sort_by(f64::total_cmp);
        rates.get(rates.len() / 2).copied().unwrap_or_else(|| self.compute_slice_rate()) as u64
    }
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
    fn gigabit_measurement_transfers_under_two_megabytes() {
        assert!(measure_model(1e9, Duration::from_micros(200)).get_total_bytes() < 2_000_000);
    }
}
