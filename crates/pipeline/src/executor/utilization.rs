//! Whether a stage is a bottleneck of its chain. See `journal/chain-simulation.md`.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

const SATURATED_FRACTION: f32 = 0.9;

/// The average spans the time of this many decode rows in the stage.
const AVERAGING_ROW_COUNT: f32 = 30.0;
const MIN_AVERAGING_SECONDS: f32 = 0.01;

/// A moving average of the fraction of time in which a stage has a job.
pub struct Utilization {
    busy_fraction: f32,
    updated_at: Instant,
}

impl Utilization {
    pub fn new(now: Instant) -> Self {
        Self { busy_fraction: 0.0, updated_at: now }
    }

    /// The stage was idle from the end of the previous interval to the start of `interval`, which may overlap it. One
    /// decode row takes `row_time`.
    pub fn record_busy_interval(&mut self, interval: Range<Instant>, row_time: Duration) {
        let elapsed = interval.end - std::mem::replace(&mut self.updated_at, interval.end);
        let busy_seconds = elapsed.min(interval.end - interval.start).as_secs_f32();
        let past_seconds = MIN_AVERAGING_SECONDS.max(AVERAGING_ROW_COUNT * row_time.as_secs_f32());
        self.busy_fraction =
            (self.busy_fraction * past_seconds + busy_seconds) / (past_seconds + elapsed.as_secs_f32());
    }

    pub fn get_busy_fraction(&self) -> f32 {
        self.busy_fraction
    }

    pub fn is_saturated(&self) -> bool {
        self.busy_fraction > SATURATED_FRACTION
    }
}
