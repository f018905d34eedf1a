//! The time that one batch takes in one layer, on all threads of a node.

use layerpool_types::{ComputeSpeed, ModelProfile, ShardProfile, Share};
use std::ops::Range;

/// `positions` has the rows of each session in the batch.
pub fn estimate_layer_seconds(
    profile: &ModelProfile,
    speed: &ComputeSpeed,
    layer: u32,
    positions: impl Iterator<Item = Range<u32>>,
) -> f64 {
    let (shard, mut row_count, mut attention_seconds) = (&profile.layers[layer as usize], 0, 0.0);
    for rows in positions {
        let mean_position = rows.start.midpoint(rows.end).into();
        attention_seconds +=
            Batch::new(profile, rows.len() as u32).compute_attention_seconds(speed, shard, mean_position);
        row_count += rows.len() as u32;
    }
    attention_seconds + Batch::new(profile, row_count).compute_matrix_seconds(speed, shard)
}

/// A shard that takes the first of `members` as long as their parts of one shard take the group. Every block waits for
/// its slowest member, so each cost is that of the member that needs longest for it.
pub(crate) fn combine_members(
    members: &[(ComputeSpeed, Share)],
    select_part: impl Fn(Share) -> ShardProfile,
) -> ShardProfile {
    let (first_speed, mut combined) = (members[0].0, ShardProfile::default());
    for (speed, share) in members {
        let part = select_part(*share);
        let [read, matrix, attention] = [
            (first_speed.read_bytes_per_second, speed.read_bytes_per_second),
            (first_speed.matrix_operations_per_second, speed.matrix_operations_per_second),
            (first_speed.attention_operations_per_second, speed.attention_operations_per_second),
        ]
        .map(|(first_rate, rate)| first_rate.max(1) as f64 / rate.max(1) as f64);
        let selection = &mut combined.selection;
        selection.max_position_count = selection.max_position_count.max(part.selection.max_position_count);
        for (maximum, cost, time_ratio) in [
            (&mut combined.shared_read_bytes, part.shared_read_bytes, read),
            (&mut combined.expert_bytes, part.expert_bytes, read),
            (&mut combined.kv_bytes_per_token, part.kv_bytes_per_token, read),
            (&mut combined.snapshot_bytes, part.snapshot_bytes, read),
            (&mut selection.bytes_per_position, part.selection.bytes_per_position, read),
            (&mut combined.matrix_operations, part.matrix_operations, matrix),
            (&mut combined.attention_operations, part.attention_operations, attention),
            (&mut selection.operations_per_position, part.selection.operations_per_position, attention),
        ] {
            *maximum = (*maximum).max((cost as f64 * time_ratio) as u64);
        }
    }
    combined
}

#[derive(Clone, Copy)]
pub(crate) struct Batch {
    pub row_count: f64,
    /// The fraction of a layer's experts that one row selects, and that all rows select together.
    row_expert_fraction: f64,
    expert_fraction: f64,
}

impl Batch {
    pub fn new(profile: &ModelProfile, row_count: u32) -> Self {
        let row_expert_fraction = f64::from(profile.active_expert_count) / f64::from(profile.expert_count.max(1));
        let expert_fraction = 1.0 - (1.0 - row_expert_fraction).powi(row_count as i32);
        Self { row_count: f64::from(row_count), row_expert_fraction, expert_fraction }
    }

    pub fn count_weight_bytes(self, shard: &ShardProfile) -> f64 {
        shard.shared_read_bytes as f64 + shard.expert_bytes as f64 * self.expert_fraction
    }

    /// The time of everything but attention.
    pub fn compute_matrix_seconds(self, speed: &ComputeSpeed, shard: &ShardProfile) -> f64 {
        let (shared_bytes, expert_bytes) = (shard.shared_read_bytes as f64, shard.expert_bytes as f64);
        let active_bytes = expert_bytes * self.row_expert_fraction;
        let expert_share = active_bytes / (active_bytes + shared_bytes).max(1.0);
        let seconds =
            self.row_count * shard.matrix_operations as f64 / speed.matrix_operations_per_second.max(1) as f64;
        speed.layer_overhead_nanoseconds as f64 * 1e-9
            + overlap_reads(speed, shared_bytes, seconds * (1.0 - expert_share))
            + overlap_reads(speed, expert_bytes * self.expert_fraction, seconds * expert_share)
    }

    /// For rows of one session whose mean position is `position`.
    pub fn compute_attention_seconds(self, speed: &ComputeSpeed, shard: &ShardProfile, position: f64) -> f64 {
        let operation_count = self.row_count * shard.count_attention_operations(position);
        let byte_count = shard.count_attention_bytes(position);
        overlap_reads(speed, byte_count, operation_count / speed.attention_operations_per_second.max(1) as f64)
    }
}

/// Reads and arithmetic overlap, though not perfectly where they take equally long.
fn overlap_reads(speed: &ComputeSpeed, byte_count: f64, arithmetic_seconds: f64) -> f64 {
    ((byte_count / speed.read_bytes_per_second.max(1) as f64).powi(2) + arithmetic_seconds.powi(2)).sqrt()
}
