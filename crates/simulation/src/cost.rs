//! The time that a machine takes for one layer or the head. `journal/chain-simulation.md` compares it with measurements.

use layerpool_fleet::Machine;
use layerpool_types::{ComputeSpeed, ModelProfile};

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
}

impl PassCost {
    pub fn count_bytes(&self) -> f64 {
        self.phases.iter().map(|phase| phase.bytes).sum()
    }
}

impl std::ops::AddAssign for PassCost {
    fn add_assign(&mut self, other: Self) {
        for (phase, other) in self.phases.iter_mut().zip(other.phases) {
            phase.bytes += other.bytes;
            phase.arithmetic_seconds += other.arithmetic_seconds;
        }
    }
}

#[derive(Clone, Copy)]
pub struct MachineCosts {
    pub thread_count: usize,
    pub speed: ComputeSpeed,
    thread_bytes_per_second: f64,
}

impl MachineCosts {
    /// `thread_bytes_per_second` is raised if all threads would not reach the machine's read rate with it.
    pub fn new(machine: &Machine, thread_bytes_per_second: f64) -> Self {
        let mean_rate = machine.speed.read_bytes_per_second as f64 / f64::from(machine.core_count);
        Self {
            thread_count: machine.core_count as usize,
            speed: machine.speed,
            thread_bytes_per_second: thread_bytes_per_second.max(mean_rate),
        }
    }

    pub fn get_bandwidth(&self) -> f64 {
        self.speed.read_bytes_per_second as f64
    }

    /// Each row selects its experts uniformly and independently. `segments` are row counts and end positions.
    pub fn compute_layer_cost(
        &self,
        profile: &ModelProfile,
        layer: u32,
        segments: impl Iterator<Item = (u32, u32)>,
    ) -> PassCost {
        let shard = &profile.layers[layer as usize];
        let (mut row_count, mut attention) = (0.0, Phase::default());
        for (rows, end) in segments {
            let (rows, end) = (f64::from(rows), f64::from(end));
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
            bytes: expert_bytes * (1.0 - (1.0 - active_fraction).powf(row_count)),
            arithmetic_seconds: matrix_seconds * (1.0 - shared_fraction),
        };
        PassCost { phases: [shared, experts, attention] }
    }

    pub fn compute_head_cost(&self, profile: &ModelProfile, row_count: usize) -> PassCost {
        let operations = row_count as f64 * profile.head.matrix_operations as f64;
        let arithmetic_seconds = operations / self.speed.matrix_operations_per_second as f64;
        let weights = Phase { bytes: profile.head.shared_read_bytes as f64, arithmetic_seconds };
        PassCost { phases: [weights, Phase::default(), Phase::default()] }
    }

    /// The time of `cost` on `thread_count` threads, while the other threads read nothing.
    pub fn compute_seconds(&self, cost: &PassCost, thread_count: usize) -> f64 {
        let read_rate = self.get_bandwidth().min(thread_count as f64 * self.thread_bytes_per_second);
        let thread_fraction = thread_count as f64 / self.thread_count as f64;
        let time_phase = |phase: &Phase| (phase.bytes / read_rate).hypot(phase.arithmetic_seconds / thread_fraction);
        cost.phases.iter().map(time_phase).sum::<f64>() + self.speed.layer_overhead_nanoseconds as f64 * 1e-9
    }
}
