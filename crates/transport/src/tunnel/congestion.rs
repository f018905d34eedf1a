//! Congestion control that follows the delivery rate, and ignores the random loss of a radio link. No I/O.
//!
//! The window is a gain times the highest rate and a low mean round trip of the last rounds. A mean, unlike the
//! lowest sample, includes the jitter that every packet of a full link meets. See `journal/wireless-transport.md`.

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};
use std::time::{Duration, Instant};
use std::{any::Any, collections::VecDeque, sync::Arc};

const INITIAL_WINDOW_BYTES: u64 = 32_000;
const MIN_WINDOW_BYTES: u64 = 12_000;
/// The first round of a cycle probes for a higher rate, and the others drain the link's queue.
const CYCLE_ROUND_COUNT: usize = 3;
const PROBE_GAIN: f64 = 1.4;
const DRAIN_GAIN: f64 = 0.8;
/// Bounds the window while it doubles in each round.
const STARTUP_GAIN: f64 = 4.0;
/// Startup ends when two rounds have not raised the rate by this factor.
const STARTUP_GROWTH_FACTOR: f64 = 1.4;
const REMEMBERED_ROUND_COUNT: usize = 14;
/// A round is congested if it loses more than this, or if its round trip has grown by the factor.
const MAX_LOSS_FRACTION: f64 = 0.15;
const MAX_DELAY_FACTOR: f64 = 2.5;

pub(super) struct RateControllerFactory;

impl ControllerFactory for RateControllerFactory {
    fn build(self: Arc<Self>, now: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(RateController::new(now))
    }
}

/// Ends when a packet that was sent during it is acknowledged.
#[derive(Clone, Default)]
struct Round {
    /// The window under which its packets were sent.
    window_bytes: u64,
    delivered_bytes: u64,
    lost_bytes: u64,
    /// The sum of each delivered byte's round trip.
    byte_seconds: f64,
    /// From its first acknowledgement to its last.
    duration: Duration,
}

#[derive(Clone, Copy)]
struct PathSample {
    bytes_per_second: f64,
    round_trip_seconds: f64,
}

#[derive(Clone)]
struct RateController {
    window_bytes: u64,
    round: Round,
    round_start_time: Instant,
    /// Newest first.
    samples: VecDeque<PathSample>,
    /// The index of the round in its cycle, or `None` during startup.
    phase: Option<usize>,
}

impl RateController {
    fn new(now: Instant) -> Self {
        let (window_bytes, samples) = (INITIAL_WINDOW_BYTES, VecDeque::new());
        let round = Round { window_bytes, ..Round::default() };
        Self { window_bytes, round, round_start_time: now, samples, phase: None }
    }

    fn record_delivery(&mut self, now: Instant, round_trip: Duration, byte_count: u64) {
        if now - round_trip > self.round_start_time {
            self.round_start_time = now;
            self.finish_round();
        }
        self.round.duration = now - self.round_start_time;
        self.round.delivered_bytes += byte_count;
        self.round.byte_seconds += byte_count as f64 * round_trip.as_secs_f64();
        if self.phase.is_none() {
            let limit_bytes = self.compute_window(STARTUP_GAIN, 0).max(2 * INITIAL_WINDOW_BYTES);
            self.window_bytes = limit_bytes.min(self.window_bytes + byte_count);
        }
    }

    fn finish_round(&mut self) {
        let round = std::mem::replace(&mut self.round, Round { window_bytes: self.window_bytes, ..Round::default() });
        let sent_bytes = round.delivered_bytes + round.lost_bytes;
        // An idle sender learns nothing, so the next prompt chunk starts at the rate of the last.
        if 2 * sent_bytes < round.window_bytes || round.byte_seconds == 0.0 {
            return;
        }
        let round_trip_seconds = round.byte_seconds / round.delivered_bytes as f64;
        let bytes_per_second = round.delivered_bytes as f64 / round_trip_seconds.max(round.duration.as_secs_f64());
        let is_congested = round.lost_bytes as f64 > MAX_LOSS_FRACTION * sent_bytes.max(INITIAL_WINDOW_BYTES) as f64
            || round_trip_seconds > MAX_DELAY_FACTOR * self.find_round_trip(0);
        if is_congested {
            for sample in &mut self.samples {
                sample.bytes_per_second =
                    bytes_per_second.clamp(sample.bytes_per_second / 2.0, sample.bytes_per_second);
            }
        }
        self.samples.truncate(REMEMBERED_ROUND_COUNT - 1);
        self.samples.push_front(PathSample { bytes_per_second, round_trip_seconds });
        let is_growing =
            self.samples.get(2).is_none_or(|old| bytes_per_second > STARTUP_GROWTH_FACTOR * old.bytes_per_second);
        let phase = match self.phase {
            None if is_growing && !is_congested => return,
            None => 1,
            Some(phase) => (phase + 1) % CYCLE_ROUND_COUNT,
        };
        self.phase = Some(phase);
        self.window_bytes = match phase {
            // One round with little jitter must not prevent growth, which would leave a small window small for good.
            0 => self.compute_window(PROBE_GAIN, self.samples.len() / 3) + MIN_WINDOW_BYTES,
            _ => self.compute_window(DRAIN_GAIN, self.samples.len() / 5),
        };
    }

    /// The sampled round trip with `rank` lower ones.
    fn find_round_trip(&self, rank: usize) -> f64 {
        let mut round_trips = Vec::from_iter(self.samples.iter().map(|sample| sample.round_trip_seconds));
        round_trips.sort_by(f64::total_cmp);
        round_trips.get(rank).copied().unwrap_or(f64::MAX)
    }

    fn compute_window(&self, gain: f64, round_trip_rank: usize) -> u64 {
        let highest_rate = self.samples.iter().map(|sample| sample.bytes_per_second).fold(0.0, f64::max);
        MIN_WINDOW_BYTES.max((gain * highest_rate * self.find_round_trip(round_trip_rank)) as u64)
    }
}

impl Controller for RateController {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.record_delivery(now, now - sent, bytes);
    }

    fn on_congestion_event(&mut self, now: Instant, _: Instant, is_persistent_congestion: bool, lost_bytes: u64) {
        self.round.lost_bytes += lost_bytes;
        if is_persistent_congestion {
            *self = Self::new(now);
        }
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        self.window_bytes
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        INITIAL_WINDOW_BYTES
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    const PACKET_BYTES: u64 = 1250;

    /// Sends for 10 s at each of `megabit_rates` through an unlimited queue with 2% loss and 4 ms of delay. Returns the
    /// share of each rate that was delivered, and the median seconds in the queue.
    fn simulate_link(megabit_rates: &[f64], jitter_seconds: f64, seed: u64) -> Vec<(f64, f64)> {
        let (start_time, mut random) = (Instant::now(), StdRng::seed_from_u64(seed));
        let mut controller = RateController::new(start_time);
        let (mut time, mut idle_time, mut in_flight) = (0.0, 0.0_f64, VecDeque::new());
        let simulate_period = |rate: &f64| {
            let (end_time, packet_seconds) = (time + 10.0, 8e-6 * PACKET_BYTES as f64 / rate);
            let mut waits = Vec::new();
            while time < end_time {
                while in_flight.len() as u64 * PACKET_BYTES < controller.window_bytes {
                    idle_time = idle_time.max(time) + packet_seconds;
                    let arrival_time = idle_time + 0.004 + jitter_seconds * random.random::<f64>();
                    in_flight.push_back((time, arrival_time, idle_time - time));
                }
                let (send_time, arrival_time, wait) = in_flight.pop_front().unwrap();
                time = arrival_time.max(time);
                let now = start_time + Duration::from_secs_f64(time);
                if random.random_bool(0.02) {
                    controller.on_congestion_event(now, now, false, PACKET_BYTES);
                } else {
                    let round_trip = now - start_time - Duration::from_secs_f64(send_time);
                    controller.record_delivery(now, round_trip, PACKET_BYTES);
                    waits.push(wait);
                }
            }
            waits.sort_by(f64::total_cmp);
            (waits.len() as f64 * packet_seconds / 10.0, waits[waits.len() / 2])
        };
        megabit_rates.iter().map(simulate_period).collect()
    }

    #[test]
    fn window_follows_a_changing_rate_and_keeps_the_queue_short() {
        for (seed, jitter_seconds) in [(1, 0.0), (2, 0.012), (3, 0.036)] {
            let results = simulate_link(&[200.0, 20.0, 60.0, 300.0], jitter_seconds, seed);
            assert!(
                results.iter().all(|&(share, wait)| share > 0.7 && wait < 0.01 + jitter_seconds / 3.0),
                "{jitter_seconds}: {results:?}"
            );
        }
    }
}
