//! Accumulates a node's `PipelineCounters`.

use crate::frame::Timing;
use layerpool_types::PipelineCounters;
use parking_lot::Mutex;
use std::time::Duration;

/// One round trip of one session's decode rows.
#[derive(Clone, Copy, Debug)]
pub struct DecodeStep {
    pub round_trip_nanoseconds: u64,
    pub timing: Timing,
    pub draft_row_count: u32,
    /// One more than the accepted draft rows.
    pub token_count: u32,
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

    pub fn record_decode(&self, step: DecodeStep) {
        let DecodeStep { round_trip_nanoseconds, timing, draft_row_count, token_count } = step;
        let stage_nanoseconds = timing.compute_nanoseconds + timing.queue_nanoseconds + timing.wake_nanoseconds;
        let mut counters = self.counters.lock();
        counters.decode_token_count += u64::from(token_count);
        counters.draft_token_count += u64::from(draft_row_count);
        counters.accepted_draft_token_count += u64::from(token_count - 1);
        counters.decode_compute_nanoseconds += timing.compute_nanoseconds;
        counters.decode_queue_nanoseconds += timing.queue_nanoseconds;
        counters.decode_wake_nanoseconds += timing.wake_nanoseconds;
        counters.decode_wire_nanoseconds += round_trip_nanoseconds.saturating_sub(stage_nanoseconds);
    }
}
