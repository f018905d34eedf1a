//! Counters that show where a node's time goes.

use crate::frame::Timing;
use parking_lot::Mutex;
use std::time::Duration;

/// Totals since the node started. The `decode_*` fields cover the chains whose first stage is on this node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PipelineCounters {
    /// Time that the compute thread spent in batches.
    pub busy_nanoseconds: u64,
    pub decode_token_count: u64,
    pub decode_compute_nanoseconds: u64,
    pub decode_queue_nanoseconds: u64,
    pub decode_wake_nanoseconds: u64,
    /// The rest of each round trip: encryption, system calls and links.
    pub decode_wire_nanoseconds: u64,
}

#[derive(Default)]
pub struct Statistics {
    counters: Mutex<PipelineCounters>,
}

impl Statistics {
    pub fn get_counters(&self) -> PipelineCounters {
        *self.counters.lock()
    }

    pub fn record_busy_time(&self, duration: Duration) {
        self.counters.lock().busy_nanoseconds += duration.as_nanos() as u64;
    }

    pub fn record_decode(&self, round_trip_nanoseconds: u64, timing: Timing) {
        let stage_nanoseconds = timing.compute_nanoseconds + timing.queue_nanoseconds + timing.wake_nanoseconds;
        let mut counters = self.counters.lock();
        counters.decode_token_count += 1;
        counters.decode_compute_nanoseconds += timing.compute_nanoseconds;
        counters.decode_queue_nanoseconds += timing.queue_nanoseconds;
        counters.decode_wake_nanoseconds += timing.wake_nanoseconds;
        counters.decode_wire_nanoseconds += round_trip_nanoseconds.saturating_sub(stage_nanoseconds);
    }
}
