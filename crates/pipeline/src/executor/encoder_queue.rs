//! The encoder passes of a node. Like prompt rows, they get a share of the time while the node's stages have work.

use layerpool_engine::{ComputePool, EncoderPass};
use layerpool_types::TYPICAL_PROMPT_TIME_SHARE;
use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::oneshot;

/// Bounds the effect of a step that has spanned a freeze or a sleep.
const MAX_CREDIT_SECONDS: f32 = 0.1;

pub struct EncoderJob {
    pub pass: EncoderPass,
    /// See `GenerationRequest::user_key`.
    pub user_key: u64,
    /// See `EncoderRequest::is_flex`.
    pub is_flex: bool,
    /// Dropping the receiver cancels the pass.
    pub output: oneshot::Sender<Vec<f32>>,
    /// Dropped after `pass`. See `StageResources::reservation`.
    pub _reservation: Arc<dyn Send + Sync>,
}

#[derive(Default)]
pub(super) struct EncoderQueue {
    /// An encoder has one workspace, so only the first of its jobs runs. Encoders take turns by steps, and users by passes.
    pub jobs: VecDeque<EncoderJob>,
    credit_seconds: f32,
}

impl EncoderQueue {
    /// Call this after each round of the stages' steps. `stage_time` is its duration, or `None` if they have no work left.
    pub fn run_steps(&mut self, pool: &mut ComputePool, stage_time: Option<Duration>) {
        let add_share = |time: Duration| self.credit_seconds + TYPICAL_PROMPT_TIME_SHARE * time.as_secs_f32();
        let credit_seconds = stage_time.filter(|_| !self.jobs.is_empty()).map_or(0.0, add_share);
        self.credit_seconds = credit_seconds.clamp(-MAX_CREDIT_SECONDS, MAX_CREDIT_SECONDS);
        self.jobs.retain(|job| !job.output.is_closed());
        // A flex pass may have the workspace for which another pass waits, and then runs too.
        while self.credit_seconds >= 0.0
            && (stage_time.is_none() || self.jobs.iter().any(|job| !job.is_flex))
            && let Some(mut job) = self.jobs.pop_front()
        {
            let started_at = Instant::now();
            pool.reserve_threads(usize::MAX);
            let output = job.pass.run_step(pool);
            self.jobs.make_contiguous().sort_by_key(|other| {
                other.pass.has_same_shard(&job.pass).then(|| output.is_some() && other.user_key == job.user_key)
            });
            match output {
                Some(rows) => _ = job.output.send(rows),
                None => self.jobs.insert(self.jobs.partition_point(|other| !other.pass.has_same_shard(&job.pass)), job),
            }
            self.credit_seconds -= started_at.elapsed().as_secs_f32();
        }
    }
}
