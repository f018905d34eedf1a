//! Accumulates a node's `PipelineCounters`.

use crate::executor::SpeculativeTimes;
use crate::ring::frame::{Timing, Work};
use layerpool_types::{ByDrafter, DrafterKind, PipelineCounters, TrafficTotals};
use parking_lot::Mutex;
use std::time::Duration;

/// One round trip of one session's decode rows.
#[derive(Clone, Copy, Debug)]
pub struct DecodeStep {
    pub round_trip_nanoseconds: u64,
    pub timing: Timing,
    pub draft_row_count: u32,
    /// The accepted draft rows, and one more unless `is_speculative`.
    pub token_count: u32,
    pub is_speculative: bool,
}

/// A token after the first of a session.
#[derive(Clone, Copy, Debug)]
pub struct TokenOutcome {
    pub position: usize,
    /// Whether it equals the drafter's prediction, if there was one.
    pub matches: ByDrafter<Option<bool>>,
}

impl TokenOutcome {
    pub fn add_to_traffic(&self, totals: &mut TrafficTotals) {
        let is_match = self.matches.draft_model.max(self.matches.prediction_layer);
        totals.output_tokens += 1;
        totals.output_position_sum += self.position as u64;
        totals.predicted_tokens += u64::from(is_match.is_some());
        totals.matched_tokens += u64::from(is_match == Some(true));
    }
}

impl Work {
    /// Counts the request and the prompt rows of a work that the scheduler has issued.
    pub fn add_to_traffic(&self, totals: &mut TrafficTotals) {
        let (row_count, position) = (u64::from(self.row_count), u64::from(self.start_position));
        totals.request_count += u64::from(self.session_setup.is_some());
        if !self.is_decode() {
            totals.prompt_tokens += row_count;
            totals.prompt_position_sum += row_count * (position + row_count / 2);
        }
    }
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

    pub fn record_draft_model_time(&self, duration: Duration) {
        self.record_busy_time(duration);
        self.counters.lock().draft_model_nanoseconds += duration.as_nanos() as u64;
    }

    pub fn record_issued_work(&self, work: &Work) {
        let mut counters = self.counters.lock();
        work.add_to_traffic(&mut counters.traffic);
        if work.is_decode() {
            counters.draft_token_count += work.draft_tokens.len() as u64;
        }
    }

    pub fn record_token(&self, mut outcome: TokenOutcome) {
        let mut counters = self.counters.lock();
        outcome.add_to_traffic(&mut counters.traffic);
        for (kind, _) in DrafterKind::ALL {
            counters.drafters.get_value_mut(kind).record_outcome(*outcome.matches.get_value_mut(kind));
        }
    }

    pub fn record_speculative_times(&self, SpeculativeTimes { accepted, dropped }: SpeculativeTimes) {
        let mut counters = self.counters.lock();
        counters.accepted_work_nanoseconds += accepted.as_nanos() as u64;
        counters.dropped_work_nanoseconds += dropped.as_nanos() as u64;
    }

    pub fn record_lone_exchange(&self, duration: Duration) {
        let mut counters = self.counters.lock();
        counters.lone_exchange_count += 1;
        counters.lone_exchange_nanoseconds += duration.as_nanos() as u64;
    }

    pub fn record_decode(&self, step: DecodeStep) {
        let DecodeStep { round_trip_nanoseconds, timing, token_count, is_speculative, .. } = step;
        let stage_nanoseconds = timing.compute_nanoseconds
            + timing.exchange_nanoseconds
            + timing.queue_nanoseconds
            + timing.wake_nanoseconds;
        let mut counters = self.counters.lock();
        counters.decode_token_count += u64::from(token_count);
        counters.accepted_draft_token_count += u64::from(token_count - u32::from(!is_speculative));
        counters.decode_compute_nanoseconds += timing.compute_nanoseconds;
        counters.decode_exchange_nanoseconds += timing.exchange_nanoseconds;
        counters.decode_queue_nanoseconds += timing.queue_nanoseconds;
        counters.decode_wake_nanoseconds += timing.wake_nanoseconds;
        counters.decode_wire_nanoseconds += round_trip_nanoseconds.saturating_sub(stage_nanoseconds);
    }
}
