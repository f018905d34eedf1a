//! The time that a machine takes for one layer or the head. `journal/chain-simulation.md` compares it with measurements.

use layerpool_fleet::Machine;
use layerpool_types::{ComputeSpeed, EXCHANGE_SECONDS_PER_VALUE, ModelProfile, ShardProfile};
use std::ops::Range;

/// The part of a dense layer's weights that its attention block has.
const DENSE_ATTENTION_FRACTION: f64 = 0.25;

/// Reads and arithmetic that overlap.
#[derive(Clone, Copy, Default)]
struct Phase {
    bytes: f64,
    /// On all of the machine's threads.
    arithmetic_seconds: f64,
}

/// One batch's work in one layer or in the head.
#[derive(Clone, Copy)]
pub struct PassCost {
    /// Shared weights, routed experts and attention.
    phases: [Phase; 3],
    /// On one thread.
    serial_seconds: f64,
}

impl PassCost {
    /// What a member of a group does for one block of this layer, with `row_count` rows.
    pub fn select_block(mut self, block_index: u32, profile: &ModelProfile, row_count: u32) -> Self {
        let shared = if self.phases[1].bytes > 0.0 { 1.0 } else { DENSE_ATTENTION_FRACTION };
        let fractions = if block_index == 0 { [shared, 0.0, 1.0] } else { [1.0 - shared, 1.0, 0.0] };
        for (phase, fraction) in self.phases.iter_mut().zip(fractions) {
            *phase = Phase { bytes: fraction * phase.bytes, arithmetic_seconds: fraction * phase.arithmetic_seconds };
        }
        let value_count = f64::from(row_count) * profile.activation_bytes_per_token as f64 / size_of::<f32>() as f64;
        Self { serial_seconds: self.serial_seconds / 2.0 + EXCHANGE_SECONDS_PER_VALUE * value_count, ..self }
    }

    pub fn count_bytes(&self) -> f64 {
        self.phases.iter().map(|phase| phase.bytes).sum()
    }
}

impl std::ops::AddAssign for PassCost {
    fn add_assign(&mut self, other: Self) {
        self.serial_seconds = self.serial_seconds.max(other.serial_seconds);
        for (phase, other) in self.phases.iter_mut().zip(other.phases) {
            phase.bytes += other.bytes;
            phase.arithmetic_seconds += other.arithmetic_seconds;
        }
    }
}

/// What rows and machines have in common.
#[derive(Clone, Copy, clap::Args)]
pub struct SharingOptions {
    /// N rows of one session select as many experts as N^EXPONENT independent rows. Granite 3.1 has 0.76
    #[arg(long, value_name = "EXPONENT", default_value_t = 1.0)]
    session_exponent: f64,
    /// The same for rows of different sessions. Granite 3.1 has 0.89
    #[arg(long, value_name = "EXPONENT", default_value_t = 1.0)]
    batch_exponent: f64,
    /// The rate at which all machines together read memory, if they are processes on one host
    #[arg(long, value_name = "RATE")]
    shared_gb_per_second: Option<f64>,
}

#[derive(Clone, Copy)]
pub struct MachineCosts {
    pub thread_count: usize,
    pub speed: ComputeSpeed,
    thread_bytes_per_second: f64,
    sharing: SharingOptions,
}

impl MachineCosts {
    /// `thread_bytes_per_second` is raised if all threads would not reach the machine's read rate with it.
    pub fn new(machine: &Machine, thread_bytes_per_second: f64, sharing: SharingOptions) -> Self {
        let mean_rate = machine.speed.read_bytes_per_second as f64 / f64::from(machine.core_count);
        Self {
            thread_count: machine.core_count as usize,
            speed: machine.speed,
            thread_bytes_per_second: thread_bytes_per_second.max(mean_rate),
            sharing,
        }
    }

    pub fn scale_rates(mut self, read_factor: f64, arithmetic_factor: f64) -> Self {
        let scale_rate = |rate: &mut u64, factor: f64| *rate = (*rate as f64 * factor) as u64;
        scale_rate(&mut self.speed.read_bytes_per_second, read_factor);
        scale_rate(&mut self.speed.matrix_operations_per_second, arithmetic_factor);
        scale_rate(&mut self.speed.attention_operations_per_second, arithmetic_factor);
        Self { thread_bytes_per_second: read_factor * self.thread_bytes_per_second, ..self }
    }

    /// The factor by which passes slow down, if all machines would otherwise read `bytes_per_second` together.
    pub fn compute_contention(&self, bytes_per_second: f64) -> f64 {
        self.sharing.shared_gb_per_second.map_or(1.0, |rate| (bytes_per_second / (1e9 * rate)).hypot(1.0))
    }

    pub fn get_bandwidth(&self) -> f64 {
        self.speed.read_bytes_per_second as f64
    }

    /// `segments` are the positions of each session's rows.
    pub fn compute_layer_cost(
        &self,
        profile: &ModelProfile,
        shard: &ShardProfile,
        segments: impl Iterator<Item = Range<u32>>,
    ) -> PassCost {
        let (mut row_count, mut attention) = (0.0, Phase::default());
        let (SharingOptions { session_exponent, batch_exponent, .. }, mut unrelated_row_count) =
            (self.sharing, 0.0_f64);
        for positions in segments {
            let (rows, end) = (positions.len() as f64, f64::from(positions.end));
            unrelated_row_count += rows.powf(session_exponent / batch_exponent);
            let operations = rows * shard.count_attention_operations(end - rows / 2.0);
            attention.arithmetic_seconds += operations / self.speed.attention_operations_per_second as f64;
            attention.bytes += shard.count_attention_bytes(end);
            row_count += rows;
        }
        let (shared_bytes, expert_bytes) = (shard.shared_read_bytes as f64, shard.expert_bytes as f64);
        let active_fraction = f64::from(profile.active_expert_count) / f64::from(profile.expert_count.max(1));
        let shared_fraction = shared_bytes / (shared_bytes + expert_bytes * active_fraction);
        let matrix_seconds =
            row_count * shard.matrix_operations as f64 / self.speed.matrix_operations_per_second as f64;
        let shared = Phase { bytes: shared_bytes, arithmetic_seconds: matrix_seconds * shared_fraction };
        let experts = Phase {
            bytes: expert_bytes * (1.0 - (1.0 - active_fraction).powf(unrelated_row_count.powf(batch_exponent))),
            arithmetic_seconds: matrix_seconds * (1.0 - shared_fraction),
        };
        self.create_cost([shared, experts, attention])
    }

    pub fn compute_head_cost(&self, head: &ShardProfile, row_count: usize) -> PassCost {
        let operations = row_count as f64 * head.matrix_operations as f64;
        let arithmetic_seconds = operations / self.speed.matrix_operations_per_second as f64;
        let weights = Phase { bytes: head.shared_read_bytes as f64, arithmetic_seconds };
        self.create_cost([weights, Phase::default(), Phase::default()])
    }

    fn create_cost(&self, phases: [Phase; 3]) -> PassCost {
        PassCost { phases, serial_seconds: self.speed.layer_overhead_nanoseconds as f64 * 1e-9 }
    }

    /// The time of `cost` on `thread_count` threads, while the other threads read nothing.
    pub fn compute_seconds(&self, cost: &PassCost, thread_count: usize) -> f64 {
        let read_rate = self.get_bandwidth().min(thread_count as f64 * self.thread_bytes_per_second);
        let thread_fraction = thread_count as f64 / self.thread_count as f64;
        let time_phase = |phase: &Phase| (phase.bytes / read_rate).hypot(phase.arithmetic_seconds / thread_fraction);
        cost.phases.iter().map(time_phase).sum::<f64>() + cost.serial_seconds
    }
}
