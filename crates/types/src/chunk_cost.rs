//! The length of a prompt's chunks.
//!
//! Each chunk reads the weights anew, so long chunks take the least time of the stages. Short chunks run on more stages
//! at once, and each of them selects fewer experts. See `journal/chain-simulation.md`.

use crate::{ComputeSpeed, ModelProfile, Stage, WINDOW_BATCH_COUNT, list_groups};
use std::ops::Range;

/// Operations that a typical CPU performs while it reads one byte from memory.
pub const OPERATIONS_PER_BYTE: f32 = 25.0;

/// The size of a row of a group's packed sums, as a fraction of its activations: 12 to 13 bits for each 32.
pub const PACKED_SUM_FRACTION: f64 = 12.5 / 32.0;

/// Assumed for packing, adding and applying a group's sum of one value, on one thread.
pub const EXCHANGE_SECONDS_PER_VALUE: f64 = 2e-9;

/// Encryption, system calls and the handover between threads on both ends of an exchange's message.
pub const EXCHANGE_OVERHEAD_SECONDS: f64 = 300e-6;

const MIN_CHUNK_ROWS: u32 = 4;

/// Shorter chunks multiply the reads of a prompt, in time that other sessions would have used.
const MIN_SHARED_CHUNK_ROWS: u32 = 8;
const MIN_LOADED_CHUNK_ROWS: u32 = 16;

/// The time of the slowest stage, as a multiple of the mean.
const STAGE_IMBALANCE: f32 = 1.25;

/// The largest fraction of the stages' time that is attributed to other sessions.
const MAX_LOAD: f32 = 0.55;

/// With more sessions for each group, no stage idles, and each further read of a prompt delays them all.
const SATURATING_SESSIONS_PER_GROUP: f32 = 0.75;

/// The part of another prompt's time that delays a prompt. Shorter ones go first, and most have ended before it does.
const PROMPT_OVERLAP: f32 = 0.3;

/// The mean of the longest of `count` exponentially distributed times, as a multiple of the mean of one.
pub fn compute_expected_maximum(count: usize) -> f64 {
    (1..=count).map(|rank| (rank as f64).recip()).sum()
}

/// The chunks that keep all of `stages` busy. A group of several members computes one while the sums of another travel.
pub fn count_active_chunks(stages: &[Stage]) -> usize {
    list_groups(stages).map(|members| members.len().min(2)).sum()
}

/// The most works of one session in flight, for the result of `count_active_chunks`.
///
/// Chunks take unequal times, so the stages stay busy only if some chunks wait. See `journal/long-prompts.md`.
pub fn count_session_chunks(active_count: usize) -> usize {
    active_count + active_count / 4 + 1
}

/// The most prompt and draft rows in flight: one more batch than that. A stage holds at most the rows for one active chunk.
pub fn count_window_rows(max_batch_rows: u32, active_count: usize) -> u32 {
    WINDOW_BATCH_COUNT.max(count_session_chunks(active_count) as u32 + 1) * max_batch_rows
}

/// The layer count of each group of `stages`, and the speed of a machine that would take as long for whole layers.
/// A group has the pace of the member that is slowest for its share. `None` if `get_speed` knows no speed of a stage.
pub fn list_group_speeds(
    stages: &[Stage],
    get_speed: impl Fn(&Stage) -> Option<ComputeSpeed>,
) -> Option<Vec<(u32, ComputeSpeed)>> {
    let scale_speed = |stage: &Stage| {
        let speed = get_speed(stage)?;
        let scale_rate = |rate: u64| (rate as f64 / stage.share.get_fraction()) as u64;
        Some(ComputeSpeed {
            read_bytes_per_second: scale_rate(speed.read_bytes_per_second),
            matrix_operations_per_second: scale_rate(speed.matrix_operations_per_second),
            attention_operations_per_second: scale_rate(speed.attention_operations_per_second),
            ..speed
        })
    };
    let combine_members = |members: &[Stage]| {
        let speeds: Vec<_> = members.iter().map(scale_speed).collect::<Option<_>>()?;
        Some((
            members[0].layer_count,
            ComputeSpeed::combine_speeds(&speeds, |times| times.into_iter().fold(0.0, f64::max)),
        ))
    };
    list_groups(stages).map(combine_members).collect()
}

/// The other sessions of a chain.
#[derive(Clone, Copy, Debug, Default)]
pub struct ChainLoad {
    pub session_count: usize,
    /// Those of them that have no token yet.
    pub prompt_count: usize,
}

/// The time of a chunk in one layer, in bytes of memory traffic.
#[derive(Clone, Copy, Debug)]
pub struct ChunkCost {
    pub shared_bytes: f32,
    pub expert_bytes: f32,
    /// Of the experts, for one row.
    pub active_fraction: f32,
    pub per_row: f32,
    pub per_row_and_position: f32,
}

impl ChunkCost {
    pub fn from_profile(profile: &ModelProfile) -> Self {
        // Only the first layers of a mixture of experts can be dense.
        let layer = profile.layers.last().expect("a model has a layer");
        let attention_operations: u64 = profile.layers.iter().map(|layer| layer.attention_operations).sum();
        Self {
            shared_bytes: layer.shared_read_bytes as f32,
            expert_bytes: layer.expert_bytes as f32,
            active_fraction: profile.active_expert_count as f32 / profile.expert_count.max(1) as f32,
            per_row: layer.count_fixed_operations() as f32 / OPERATIONS_PER_BYTE,
            per_row_and_position: attention_operations as f32 / profile.layers.len() as f32 / OPERATIONS_PER_BYTE,
        }
    }

    /// Replaces `OPERATIONS_PER_BYTE` in the result of `from_profile` by the ratio of `stages`, which are layer counts and
    /// speeds. Where arithmetic is slow, long chunks save little and keep the later stages waiting.
    pub fn adapt_to_speeds(self, stages: &[(u32, ComputeSpeed)]) -> Self {
        let sum_times = |get_rate: fn(&ComputeSpeed) -> u64| {
            stages.iter().map(|(layer_count, speed)| *layer_count as f32 / get_rate(speed).max(1) as f32).sum::<f32>()
        };
        let factor = OPERATIONS_PER_BYTE * sum_times(|speed| speed.matrix_operations_per_second)
            / sum_times(|speed| speed.read_bytes_per_second);
        self.scale_arithmetic(if stages.is_empty() { 1.0 } else { factor })
    }

    pub fn scale_arithmetic(self, factor: f32) -> Self {
        Self { per_row: factor * self.per_row, per_row_and_position: factor * self.per_row_and_position, ..self }
    }

    fn estimate_time(&self, row_count: f32, position: f32) -> f32 {
        let read_bytes = self.shared_bytes + self.expert_bytes * (1.0 - (1.0 - self.active_fraction).powf(row_count));
        read_bytes.hypot(row_count * self.per_row) + row_count * position * self.per_row_and_position
    }

    /// The longest chunk at `position`, of at most `max_rows`, for a prompt whose uncached part is `positions`.
    ///
    /// No chunk overtakes another, so the one that takes longest sets the time in which a prompt crosses the chain. Rows at
    /// later positions attend to more, and their chunks are shortened to the time of the middle one.
    pub fn choose_row_limit_at(
        &self,
        position: usize,
        positions: Range<usize>,
        max_rows: u32,
        group_count: usize,
        others: ChainLoad,
    ) -> u32 {
        let mean_position = positions.start.midpoint(positions.end) as f32;
        let mean_rows = self.choose_row_limit(positions.clone(), max_rows, group_count, others);
        if positions.len() <= max_rows as usize || group_count == 1 {
            return mean_rows;
        }
        let max_time = self.estimate_time(mean_rows as f32, mean_position);
        let min_rows = mean_rows.div_ceil(2);
        let fits = |&rows: &u32| self.estimate_time(rows as f32, position as f32) <= max_time;
        (min_rows..=max_rows).rev().find(fits).unwrap_or(min_rows)
    }

    /// The same for the middle of the prompt.
    ///
    /// All chunks pass the slowest stage, in the time that the other sessions leave, and one chunk passes each other stage.
    /// The result minimizes the sum of both times.
    pub fn choose_row_limit(
        &self,
        positions: Range<usize>,
        max_rows: u32,
        group_count: usize,
        others: ChainLoad,
    ) -> u32 {
        let stage_count = group_count as f32;
        let load = MAX_LOAD.min(others.session_count as f32 / stage_count);
        let (row_count, mean_position) = (positions.len() as f32, positions.start.midpoint(positions.end) as f32);
        // Other prompts compete for the stages that one row of each session leaves idle.
        let idle_fraction = (1.0 - (others.session_count + 1) as f32 / stage_count).max(0.0);
        let saturation = (others.session_count as f32 / (SATURATING_SESSIONS_PER_GROUP * stage_count)).max(1.0);
        let bottleneck_weight =
            saturation.powi(2) * (1.0 + PROMPT_OVERLAP * idle_fraction * others.prompt_count as f32) / (1.0 - load);
        let estimate_time = |row_limit: u32| {
            let chunk_count = (row_count / row_limit as f32).ceil();
            let pass_count = chunk_count * STAGE_IMBALANCE * bottleneck_weight + stage_count - 1.0;
            pass_count * self.estimate_time(row_count / chunk_count, mean_position)
        };
        let min_rows = match others.session_count {
            0 => MIN_CHUNK_ROWS,
            _ if load < MAX_LOAD => MIN_SHARED_CHUNK_ROWS,
            _ => MIN_LOADED_CHUNK_ROWS,
        };
        let shorten_limit = |rows: &u32| Some(rows * 3 / 4).filter(|&rows| rows >= min_rows);
        std::iter::successors(Some(max_rows), shorten_limit)
            .min_by(|&left, &right| estimate_time(left).total_cmp(&estimate_time(right)))
            .expect("`max_rows` is a candidate")
    }
}
