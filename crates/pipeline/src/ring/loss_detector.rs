//! Finds loss on a hop whose link estimate shows none, from numbered probes beside its decode frames.
//!
//! Only a gap between two replies counts, so a peer that is slow, or that no datagram reaches, does not look lossy.

use std::time::{Duration, Instant};

const PROBE_INTERVAL: Duration = Duration::from_millis(20);

/// A hop counts as lossy for this long after a lost probe.
const LOSSY_DURATION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct LossDetector {
    probe_count: u64,
    probed_at: Option<Instant>,
    newest_reply_serial: Option<u64>,
    lost_at: Option<Instant>,
}

impl LossDetector {
    /// Returns the serial number of a probe, if one is due.
    pub fn start_probe(&mut self, now: Instant) -> Option<u64> {
        if self.probed_at.is_some_and(|time| now - time < PROBE_INTERVAL) {
            return None;
        }
        (self.probed_at, self.probe_count) = (Some(now), self.probe_count + 1);
        Some(self.probe_count)
    }

    pub fn record_reply(&mut self, serial: u64, now: Instant) {
        // A higher serial number is one of this node's previous process.
        if serial <= self.probe_count {
            if self.newest_reply_serial.is_some_and(|newest| serial > newest + 1) {
                self.lost_at = Some(now);
            }
            self.newest_reply_serial = self.newest_reply_serial.max(Some(serial));
        }
    }

    pub fn has_recent_loss(&self, now: Instant) -> bool {
        self.lost_at.is_some_and(|time| now - time < LOSSY_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_gap_between_replies_counts_as_loss_and_expires() {
        let (mut detector, start_time) = (LossDetector::default(), Instant::now());
        let serials = (0..12).filter_map(|index| detector.start_probe(start_time + PROBE_INTERVAL / 2 * index));
        assert_eq!(Vec::from_iter(serials), [1, 2, 3, 4, 5, 6]);
        let reply_time = start_time + Duration::from_secs(10);
        let verdicts = [2, 3, 1, 100, 4, 6].map(|serial| {
            detector.record_reply(serial, reply_time);
            detector.has_recent_loss(reply_time)
        });
        assert_eq!(verdicts, [false, false, false, false, false, true]);
        assert!(!detector.has_recent_loss(reply_time + LOSSY_DURATION));
    }
}
