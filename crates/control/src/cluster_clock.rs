//! The monotonic time in which the state records outages, drains and penalties.
//!
//! Each entry carries a reading. Every node extends the last one by its own clock, so that a new leader continues its
//! predecessor's waits. The clock falls behind by the time for which a leader's process did not run.

use crate::state::State;
use std::time::Duration;

#[derive(Clone, Copy, Default)]
pub struct ClusterClock {
    reading_ms: u64,
    /// When this process first saw `reading_ms`.
    local_time: Duration,
}

impl ClusterClock {
    pub fn record_state(&mut self, now: Duration, committed: &State) {
        if committed.header.clock_milliseconds != self.reading_ms {
            *self = Self { reading_ms: committed.header.clock_milliseconds, local_time: now };
        }
    }

    pub fn read_ms(&self, now: Duration) -> u64 {
        self.reading_ms.saturating_add((now - self.local_time).as_millis() as u64)
    }
}
