//! Accumulates a node's `PipelineCounters`.

use crate::frame::Timing;
use layerpool_types::PipelineCounters;
use parking_lot::Mutex;
use std::time::Duration;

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
