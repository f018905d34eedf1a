//! Accumulates a node's `PipelineCounters`.

use crate::executor::SpeculativeTimes;
use crate::ring::frame::{Timing, Work};
use crate::ring::link::StageAddress;
use layerpool_types::{ByDrafter, ChainId, DrafterKind, PipelineCounters, StageTimes, TrafficTotals};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::time::{Duration, Instant};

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
    /// Since the last `take_stage_times`.
    stage_times: Mutex<HashMap<StageAddress, StageTimes>>,
}

impl Timing {
    fn sum_stage_nanoseconds(&self) -> u64 {
        self.compute_nanoseconds + self.exchange_nanoseconds + self.queue_nanoseconds + self.wake_nanoseconds
    }
}

fn convert_to_seconds(nanoseconds: u64) -> f32 {
    nanoseconds as f32 * 1e-9
}

impl Statistics {
    pub fn get_counters(&self) -> PipelineCounters {
        *self.counters.lock()
    }

    /// Each with its chain, and the index of its stage.
    pub fn take_stage_times(&self) -> Vec<((ChainId, usize), StageTimes)> {
        self.stage_times.lock().drain().map(|(address, times)| ((address.chain, address.stage_index), times)).collect()
    }

    fn add_stage_times(&self, address: StageAddress, times: StageTimes) {
        self.stage_times.lock().entry(address).and_modify(|sum| *sum = *sum + times).or_insert(times);
    }

    /// The stage has changed a work's timing from `earlier` to `later`.
    pub(crate) fn record_stage_timing(&self, address: StageAddress, earlier: Timing, later: Timing) {
        // The first stage also has the time for which its scheduler has held the work.
        let earlier = if address.stage_index == 0 { Timing::default() } else { earlier };
        let compute_seconds = |get_time: fn(&Timing) -> u64| convert_to_seconds(get_time(&later) - get_time(&earlier));
        let times = StageTimes {
            work_count: 1.0,
            compute_seconds: compute_seconds(|timing| timing.compute_nanoseconds),
            exchange_seconds: compute_seconds(|timing| timing.exchange_nanoseconds),
            queue_seconds: compute_seconds(|timing| timing.queue_nanoseconds + timing.wake_nanoseconds),
            ..StageTimes::default()
        };
        self.add_stage_times(address, times);
    }

    /// `previous_end` is that of the chain's previous round trip, and becomes the present time.
    pub(crate) fn record_round_trip(&self, address: StageAddress, step: &DecodeStep, previous_end: &mut Instant) {
        let (seconds, weight) = (convert_to_seconds(step.round_trip_nanoseconds), f32::from(!step.is_speculative));
        let wire_nanoseconds = step.round_trip_nanoseconds.saturating_sub(step.timing.sum_stage_nanoseconds());
        let times = StageTimes {
            round_trip_count: weight,
            round_trip_seconds: weight * seconds,
            wire_seconds: weight * convert_to_seconds(wire_nanoseconds),
            active_seconds: seconds.min(std::mem::replace(previous_end, Instant::now()).elapsed().as_secs_f32()),
            work_seconds: seconds,
            ..StageTimes::default()
        };
        self.add_stage_times(address, times);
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

    pub(crate) fn record_token(&self, address: StageAddress, mut outcome: TokenOutcome) {
        self.add_stage_times(
            address,
            StageTimes { token_count: 1.0, position_sum: outcome.position as f32, ..StageTimes::default() },
        );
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
        let stage_nanoseconds = timing.sum_stage_nanoseconds();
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
