//! Which layer ranges a host can hold, and how attractive it is, for one slot count.

use crate::{
    compute_prediction_memory, compute_stage_memory, compute_stage_overhead_bytes,
    context::{Context, Host},
    cost::CostModel,
    sum_model_disk_bytes,
};
use std::ops::Range;

pub(crate) struct Capacity<'a, 'b> {
    pub context: &'b Context<'a>,
    pub cost_model: CostModel<'a>,
    overhead_bytes: u64,
    /// Running sums over the layers of the memory that a stage needs beyond `overhead_bytes`.
    memory_sums: Vec<u64>,
    pub model_disk_bytes: u64,
    /// The search weighs the time of reads from disk by this.
    pub disk_cost_factor: f64,
}

impl<'a, 'b> Capacity<'a, 'b> {
    pub fn new(context: &'b Context<'a>, slot_count: u32) -> Self {
        let workload = context.workload;
        let overhead_bytes = compute_stage_overhead_bytes(&workload.profile);
        let get_layer_bytes = |layer| {
            let memory = compute_stage_memory(&workload.profile, layer..layer + 1, slot_count, workload.context_tokens);
            let prediction = compute_prediction_memory(
                &workload.profile,
                (layer, layerpool_types::Share::WHOLE),
                slot_count,
                workload.context_tokens,
            )
            .filter(|_| context.reserves_prediction_layer && layer as usize + 1 == context.layer_count);
            memory.get_total_bytes() + prediction.unwrap_or_default().get_total_bytes() - overhead_bytes
        };
        Self {
            context,
            cost_model: context.build_cost_model(slot_count),
            overhead_bytes,
            disk_cost_factor: 1.0,
            memory_sums: compute_prefix_sums((0..context.layer_count as u32).map(get_layer_bytes)),
            model_disk_bytes: sum_model_disk_bytes(&workload.profile),
        }
    }

    pub fn get_slot_count(&self) -> u32 {
        self.cost_model.session_count
    }

    pub fn get_stage_bytes(&self, layers: Range<usize>) -> u64 {
        self.overhead_bytes + self.memory_sums[layers.end] - self.memory_sums[layers.start]
    }

    /// For each first layer, the end of the longest range that fits the host's memory and disk.
    pub fn list_range_ends(&self, host: &Host) -> Vec<usize> {
        let layer_count = self.context.layer_count;
        let disk_sums = (host.disk_bytes < self.model_disk_bytes).then(|| {
            let is_pinned = |key| self.context.is_pinned(host.id, key);
            compute_prefix_sums((0..layer_count).map(|layer| self.context.sum_layer_disk_bytes(layer, is_pinned)))
        });
        host.list_range_ends(self.overhead_bytes, &self.memory_sums, disk_sums.as_deref())
    }

    /// The layers of mean size that the host can hold.
    pub fn estimate_layer_count(&self, host: &Host) -> usize {
        let layer_count = self.context.layer_count;
        let memory_fraction =
            host.memory_bytes.saturating_sub(self.overhead_bytes) as f64 / self.memory_sums[layer_count] as f64;
        let disk_fraction = host.disk_bytes as f64 / self.model_disk_bytes as f64;
        let kept_count = host.current_layers.as_ref().map_or(0, |layers| layers.len());
        let count = |fraction: f64| (fraction.min(1.0) * layer_count as f64) as usize;
        count(memory_fraction).min(count(disk_fraction) + kept_count)
    }

    pub fn get_smallest_stage_bytes(&self) -> u64 {
        (0..self.context.layer_count).map(|layer| self.get_stage_bytes(layer..layer + 1)).min().unwrap_or(u64::MAX)
    }

    /// Drops the hosts whose memory holds no layer, and sorts the others by their time per layer.
    pub fn rank_hosts(&self, mut hosts: Vec<Host<'a>>) -> Vec<Host<'a>> {
        let smallest_bytes = self.get_smallest_stage_bytes();
        hosts.retain(|host| host.memory_bytes >= smallest_bytes);
        hosts.sort_by_cached_key(|host| {
            let (compute_seconds, hop_seconds) = self.estimate_layer_seconds(host);
            // The bits of non-negative floats are ordered like their values.
            ((compute_seconds + hop_seconds) * (1.0 + host.penalty)).to_bits()
        });
        hosts
    }

    /// The compute time of a middle layer, and that layer's share of the host's hops when the host is full.
    pub fn estimate_layer_seconds(&self, host: &Host) -> (f64, f64) {
        let load = self.cost_model.compute_layer_load(&host.speed, self.context.layer_count.saturating_sub(1) / 2);
        let hop_seconds = [host.node.get_uplink(), host.node.get_downlink()]
            .map(|link| self.cost_model.compute_hop_cost(link, false).get_seconds(0.0));
        let layer_count = self.estimate_layer_count(host).max(1) as f64;
        (load.get_residence_seconds(0.0), hop_seconds.iter().sum::<f64>() / layer_count)
    }
}

impl Host<'_> {
    /// `Capacity::list_range_ends` for these running sums over the layers. Without `disk_sums`, the disk holds any range.
    pub fn list_range_ends(&self, overhead_bytes: u64, memory_sums: &[u64], disk_sums: Option<&[u64]>) -> Vec<usize> {
        let layer_count = memory_sums.len() - 1;
        let can_extend = |start: usize, end: usize| {
            end < layer_count
                && self.allowed_layers.as_ref().is_none_or(|is_allowed| is_allowed[end])
                && overhead_bytes + memory_sums[end + 1] - memory_sums[start] <= self.memory_bytes
                && disk_sums.is_none_or(|sums| sums[end + 1] - sums[start] <= self.disk_bytes)
        };
        let mut end = 0;
        let find_end = |start: usize| {
            end = end.max(start);
            while can_extend(start, end) {
                end += 1;
            }
            end
        };
        (0..layer_count).map(find_end).collect()
    }
}

/// The running sums of `values`, starting with zero.
pub(crate) fn compute_prefix_sums<T: Copy + Default + std::ops::Add<Output = T>>(
    values: impl Iterator<Item = T>,
) -> Vec<T> {
    let mut sum = T::default();
    let add_value = |value| {
        sum = sum + value;
        sum
    };
    std::iter::once(T::default()).chain(values.map(add_value)).collect()
}
