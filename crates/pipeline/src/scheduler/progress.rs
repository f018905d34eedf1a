//! The speed of prefill, which gives clients an estimate and bounds the time for reading pages.

use super::{Output, Scheduler, session::SessionState};
use layerpool_types::{GenerationEvent, ModelProfile, PrefillProgress};
use std::{
    ops::Range,
    time::{Duration, Instant},
};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Assumed until a prompt has been timed: about the sum of two workstations and four desktops.
const DEFAULT_OPERATIONS_PER_SECOND: f64 = 5e12;
/// A prompt takes up to this multiple of its arithmetic at the speeds that the nodes have measured for their kernels.
const UNTIMED_READ_FACTOR: f64 = 2.0;
/// A shorter prompt occupies only a few stages at once, so its time says little.
const MIN_TIMED_TOKENS: usize = 1024;

/// The arithmetic of one prompt token in all layers.
#[derive(Clone, Copy, Debug)]
pub struct PromptCost {
    pub per_token: f64,
    pub per_token_and_position: f64,
}

impl PromptCost {
    pub fn from_profile(profile: &ModelProfile) -> Self {
        Self {
            per_token: profile.layers.iter().map(|layer| layer.count_fixed_operations() as f64).sum(),
            per_token_and_position: profile.layers.iter().map(|layer| layer.attention_operations as f64).sum(),
        }
    }

    fn count_operations(&self, positions: Range<usize>) -> f64 {
        let mean_position = positions.start.midpoint(positions.end) as f64;
        positions.len() as f64 * (self.per_token + self.per_token_and_position * mean_position)
    }
}

pub(super) struct PrefillRate {
    cost: PromptCost,
    seconds_per_operation: f64,
    /// Otherwise it is `DEFAULT_OPERATIONS_PER_SECOND`.
    is_timed: bool,
}

impl PrefillRate {
    pub fn new(cost: PromptCost) -> Self {
        Self { cost, seconds_per_operation: DEFAULT_OPERATIONS_PER_SECOND.recip(), is_timed: false }
    }

    pub fn estimate_duration(&self, positions: Range<usize>) -> Duration {
        Duration::from_secs_f64(self.cost.count_operations(positions) * self.seconds_per_operation)
    }
}

impl Scheduler {
    /// How long a read of `positions` may take: as long as the sessions that read at once would compute them.
    pub(super) fn compute_read_timeout(&self, positions: Range<usize>) -> Duration {
        let mut duration = self.prefill_rate.estimate_duration(positions.clone());
        if let Some(speeds) = self.stage_speeds.filter(|_| !self.prefill_rate.is_timed) {
            let seconds = self.config.prompt_cost.count_operations(positions) * speeds.seconds_per_operation;
            duration = duration.max(Duration::try_from_secs_f64(UNTIMED_READ_FACTOR * seconds).unwrap_or_default());
        }
        duration.saturating_mul(self.count_preparing_requests() as u32)
    }

    /// Call this after a prompt chunk of `slot` is confirmed. Sessions that wait for its prefix get a report too.
    pub(super) fn report_progress(&mut self, slot: usize, now: Instant) {
        let source = self.slots[slot].as_mut().expect("the slot is occupied");
        let (source_id, position, cost) = (source.stream.id, source.table.confirmed_count, self.config.prompt_cost);
        let operation_count = cost.count_operations(source.cached_tokens..position).max(1.0);
        let rate = PrefillRate {
            cost,
            seconds_per_operation: (now - source.running_since).as_secs_f64() / operation_count,
            is_timed: true,
        };
        let has_only_text = source.request.images.find_next_tile(source.cached_tokens).is_none();
        let is_timed = has_only_text && source.replay.is_none() && position >= source.cached_tokens + MIN_TIMED_TOKENS;
        if now - source.progress_reported_at >= REPORT_INTERVAL {
            source.progress_reported_at = now;
            for session in self.slots.iter().flatten().filter(|session| session.accepts_tokens()) {
                let is_waiter =
                    matches!(session.state, SessionState::AwaitingPrefix { source, .. } if source == source_id);
                if (session.stream.id == source_id || is_waiter) && position < session.prompt_length {
                    let progress = PrefillProgress {
                        processed_tokens: position as u32,
                        prompt_tokens: session.prompt_length as u32,
                        remaining_seconds: Some(rate.estimate_duration(position..session.prompt_length).as_secs_f32()),
                    };
                    self.outputs.push_back(Output::Event(session.stream.id, GenerationEvent::Prefill(progress)));
                }
            }
        }
        if is_timed {
            self.prefill_rate = rate;
        }
    }
}
