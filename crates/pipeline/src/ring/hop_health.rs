//! Judges one outbound hop by its connection attempts and by the bytes that its receiver acknowledges. No I/O.

use layerpool_types::{HopFault, MIN_PATH_BITS_PER_SECOND};
use std::time::{Duration, Instant};

/// A hop is slow after this many slow intervals within `SLOW_PERIOD`, until that period passes without one. An interval
/// between two heartbeats is slow if bytes were outstanding throughout and too few arrived.
const MAX_SLOW_INTERVAL_COUNT: usize = 6;
const SLOW_PERIOD: Duration = Duration::from_secs(20);
/// A hop is unstable while its link has broken this often within `BREAK_PERIOD`.
const MAX_BREAK_COUNT: usize = 3;
const BREAK_PERIOD: Duration = Duration::from_secs(20);
/// Exceeds an Ethernet frame, so it is lost on a path that drops the sender's full-size packets.
pub const PADDING_BYTES: usize = 2000;
/// Takes more than one interval on a slow hop, which thus stays slow while it is idle.
const SLOW_PADDING_BYTES: usize = 60_000;
/// One heartbeat in this many is padded.
const PADDING_RATIO: usize = 5;

/// Byte counts of the current connection at the arrival of a heartbeat.
#[derive(Clone, Copy)]
pub struct DeliverySample {
    pub time: Instant,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

#[derive(Default)]
pub struct HopHealth {
    connection_fault: Option<HopFault>,
    last_sample: Option<DeliverySample>,
    slow_times: Vec<Instant>,
    is_slow: bool,
    break_times: Vec<Instant>,
    heartbeat_count: usize,
}

impl HopHealth {
    pub fn get_fault(&self, now: Instant) -> Option<HopFault> {
        let break_count = self.break_times.iter().filter(|time| now < **time + BREAK_PERIOD).count();
        self.connection_fault
            .or(self.is_slow.then_some(HopFault::Degraded))
            .or((break_count >= MAX_BREAK_COUNT).then_some(HopFault::Unstable))
    }

    /// `fault` is `None` once the next node has answered.
    pub fn set_connection_fault(&mut self, fault: Option<HopFault>) {
        (self.connection_fault, self.last_sample) = (fault, None);
    }

    /// The hop is silent until the next connection attempt shows otherwise.
    pub fn record_break(&mut self, now: Instant) {
        self.set_connection_fault(Some(HopFault::Silent));
        self.break_times.retain(|time| now < *time + BREAK_PERIOD);
        self.break_times.push(now);
    }

    pub fn record_delivery(&mut self, sample: DeliverySample) {
        let Some(previous) = self.last_sample.replace(sample) else { return };
        let delivered_bits = 8.0 * sample.received_bytes.saturating_sub(previous.received_bytes) as f64;
        // Heartbeats that were delayed arrive together, and each still covers its whole interval.
        let interval = (sample.time - previous.time).max(crate::ring::heartbeat::HEARTBEAT_INTERVAL);
        self.slow_times.retain(|time| sample.time < *time + SLOW_PERIOD);
        if delivered_bits >= MIN_PATH_BITS_PER_SECOND as f64 * interval.as_secs_f64() {
            self.slow_times.clear();
        } else if sample.received_bytes < previous.sent_bytes {
            self.slow_times.push(sample.time);
        }
        self.is_slow = self.slow_times.len() >= if self.is_slow { 1 } else { MAX_SLOW_INTERVAL_COUNT };
    }

    /// The padding of the next heartbeat, through which an idle hop shows the faults that frames would meet.
    pub fn take_padding_bytes(&mut self) -> usize {
        self.heartbeat_count += 1;
        match self.heartbeat_count % PADDING_RATIO {
            0 if self.is_slow => SLOW_PADDING_BYTES,
            0 => PADDING_BYTES,
            _ => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays one heartbeat for each (offered bytes, capacity in bytes), and returns after which the hop was degraded.
    fn list_degraded_intervals(intervals: &[(u64, u64)]) -> Vec<usize> {
        let mut health = HopHealth::default();
        let mut sample = DeliverySample { time: Instant::now(), sent_bytes: 0, received_bytes: 0 };
        let is_degraded = |&index: &usize| {
            sample.time += Duration::from_secs(1);
            sample.sent_bytes += intervals[index].0;
            sample.received_bytes = sample.sent_bytes.min(sample.received_bytes + intervals[index].1);
            health.record_delivery(sample);
            health.get_fault(sample.time) == Some(HopFault::Degraded)
        };
        (0..intervals.len()).filter(is_degraded).collect()
    }

    #[test]
    fn saturated_hop_at_100_kilobits_is_degraded_until_it_delivers() {
        let intervals = [vec![(30_000, 12_500); 9], vec![(0, 1_000_000); 2]].concat();
        assert_eq!(list_degraded_intervals(&intervals), [6, 7, 8]);
    }

    #[test]
    fn light_traffic_a_saturated_megabit_and_short_stalls_are_no_fault() {
        let stall = [vec![(1000, 0); 4], vec![(1000, 1_000_000); 16]].concat();
        for intervals in [vec![(1000, 12_500); 60], vec![(1_000_000, 125_000); 60], stall.repeat(3)] {
            assert!(list_degraded_intervals(&intervals).is_empty());
        }
    }

    #[test]
    fn third_break_degrades_the_hop_until_the_first_has_expired() {
        let (mut health, start_time) = (HopHealth::default(), Instant::now());
        let faults = [0, 5, 10].map(|seconds| {
            health.record_break(start_time + Duration::from_secs(seconds));
            health.set_connection_fault(None);
            health.get_fault(start_time + Duration::from_secs(seconds))
        });
        assert_eq!(faults, [None, None, Some(HopFault::Unstable)]);
        assert_eq!(health.get_fault(start_time + BREAK_PERIOD), None);
    }
}
