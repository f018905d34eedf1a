//! Upper bounds on speed for the best placement on the wired hosts, from hardware limits and the model's size.
//!
//! Weights and KV must fit the budgets; scratch memory, thread synchronization and wake-ups cost nothing here.

use super::hardware::{HardwareLimits, HostLimits};
use crate::{ClusterOptions, run_to_completion};
use anyhow::{Context, Result, ensure};
use layerpool_fleet::Fleet;
use layerpool_types::{ModelProfile, ShardProfile};
use std::process::Command;

/// Attention runs on 16-bit integers, of which a vector holds half as many as of 8-bit integers.
const ATTENTION_OPERATION_COST: f64 = 2.0;

pub struct Roofline<'a> {
    fleet: &'a Fleet,
    pub limits: HardwareLimits,
    profile: ModelProfile,
    /// The most layers that each host of `limits` can hold.
    capacities: Vec<usize>,
}

/// What one forward pass of one layer, or of the head, costs.
#[derive(Clone, Copy)]
struct Work {
    read_bytes: f64,
    operations: f64,
}

impl Work {
    fn get_seconds(self, host: &HostLimits) -> f64 {
        (self.read_bytes / host.read_bytes_per_second).max(self.operations / host.operations_per_second)
    }
}

impl<'a> Roofline<'a> {
    pub fn from_plan_output(fleet: &'a Fleet, limits: HardwareLimits, options: &ClusterOptions) -> Result<Self> {
        let profile = read_model_profile(options)?;
        let cached_tokens = f64::from(options.session_count) * f64::from(options.context_tokens);
        let layer_bytes =
            average_layers(&profile, |layer| layer.disk_bytes as f64 + layer.kv_bytes_per_token as f64 * cached_tokens);
        let get_capacity =
            |host: &HostLimits| (fleet.machines[host.host_index].budget_bytes as f64 / layer_bytes) as usize;
        let capacities: Vec<_> = limits.hosts.iter().map(get_capacity).collect();
        let (capacity, layer_count) = (capacities.iter().sum::<usize>(), profile.layers.len());
        ensure!(
            capacity >= layer_count,
            "the wired hosts hold {capacity} of {layer_count} layers; raise --extra-budget"
        );
        Ok(Self { fleet, limits, profile, capacities })
    }

    /// (host index, layer count) when the machines with the most cores are filled first, which suits a server whose
    /// stages never work at the same time.
    pub fn split_for_serial_execution(&self) -> Vec<(usize, usize)> {
        let core_counts: Vec<_> =
            self.limits.hosts.iter().map(|host| self.fleet.machines[host.host_index].core_count).collect();
        let layer_counts = self.place_layers(|index, _| -f64::from(core_counts[index]));
        self.limits.hosts.iter().map(|host| host.host_index).zip(layer_counts).filter(|entry| entry.1 > 0).collect()
    }

    /// Tokens/s of each of `session_count` sessions at `depth_tokens` of context, when every output token comes with
    /// `prefill_ratio` prompt tokens whose weights are read along with it. The best batch size is chosen.
    pub fn bound_decode_rate(&self, session_count: usize, depth_tokens: f64, prefill_ratio: f64) -> f64 {
        let mut best_rate: f64 = 0.0;
        for batch_size in 1..=session_count {
            let row_count = batch_size as f64;
            let batch_count = session_count as f64 / row_count;
            let mut layer = self.compute_layer_work(row_count, depth_tokens);
            layer.operations *= 1.0 + prefill_ratio;
            layer.read_bytes +=
                row_count * average_layers(&self.profile, |each| each.count_attention_bytes(depth_tokens));
            let head = &self.profile.head;
            let head = Work {
                read_bytes: head.shared_read_bytes as f64,
                operations: row_count * head.matrix_operations as f64,
            };
            let head_seconds =
                self.limits.hosts.iter().map(|host| head.get_seconds(host)).fold(f64::INFINITY, f64::min);
            let bus_bytes = layer.read_bytes * self.profile.layers.len() as f64 + head.read_bytes;
            let bus_seconds = bus_bytes / self.limits.total_read_bytes_per_second;
            let seconds_per_layer: Vec<_> = self.limits.hosts.iter().map(|host| layer.get_seconds(host)).collect();
            for layer_counts in self.list_efficient_placements(&seconds_per_layer) {
                let stage_seconds =
                    layer_counts.iter().zip(&seconds_per_layer).map(|(&count, seconds)| count as f64 * seconds);
                let loop_seconds =
                    stage_seconds.clone().sum::<f64>() + head_seconds + self.sum_wire_seconds(&layer_counts, row_count);
                let bottleneck_seconds = stage_seconds.fold(bus_seconds.max(head_seconds), f64::max);
                best_rate = best_rate.max(1.0 / loop_seconds.max(batch_count * bottleneck_seconds));
            }
        }
        best_rate
    }

    /// Prompt tokens/s of a perfectly pipelined prefill that reads each weight once.
    pub fn bound_prefill_rate(&self, prompt_tokens: f64) -> f64 {
        let layer = self.compute_layer_work(prompt_tokens, prompt_tokens / 2.0);
        let seconds_per_layer: Vec<_> = self.limits.hosts.iter().map(|host| layer.get_seconds(host)).collect();
        let stages = self.balance_layers(&seconds_per_layer).into_iter().zip(&seconds_per_layer);
        prompt_tokens / stages.map(|(count, seconds)| count as f64 * seconds).fold(0.0, f64::max)
    }

    /// Rows select their experts independently and uniformly.
    fn compute_layer_work(&self, row_count: f64, depth_tokens: f64) -> Work {
        let selected_share = f64::from(self.profile.active_expert_count) / f64::from(self.profile.expert_count.max(1));
        let read_share = 1.0 - (1.0 - selected_share).powf(row_count);
        let count_operations = |layer: &ShardProfile| {
            layer.matrix_operations as f64 + ATTENTION_OPERATION_COST * layer.count_attention_operations(depth_tokens)
        };
        Work {
            read_bytes: average_layers(&self.profile, |layer| {
                layer.shared_read_bytes as f64 + read_share * layer.expert_bytes as f64
            }),
            operations: row_count * average_layers(&self.profile, count_operations),
        }
    }

    /// The time that a batch spends being serialized onto the link of each stage but the last.
    fn sum_wire_seconds(&self, layer_counts: &[usize], row_count: f64) -> f64 {
        let used_hosts = self.limits.hosts.iter().zip(layer_counts).filter(|entry| *entry.1 > 0);
        let indices: Vec<_> = used_hosts.map(|(host, _)| host.host_index).collect();
        let bit_count = 8.0 * row_count * self.profile.activation_bytes_per_token as f64;
        indices.windows(2).map(|hop| bit_count / self.fleet.estimate_path(hop[0], hop[1]).bits_per_second as f64).sum()
    }

    /// For each possible time of the slowest stage, the layer counts with the least total time.
    fn list_efficient_placements(&self, seconds_per_layer: &[f64]) -> Vec<Vec<usize>> {
        let (hosts, layer_total) = (self.capacities.iter().zip(seconds_per_layer), self.profile.layers.len());
        let limits = hosts
            .flat_map(|(&capacity, seconds)| (1..=capacity.min(layer_total)).map(move |count| count as f64 * seconds));
        let place_within_limit = |limit_seconds: f64| {
            self.place_layers(|index, layer_count| {
                let stage_seconds = (layer_count + 1) as f64 * seconds_per_layer[index];
                // Beyond the limit the cost exceeds that of any layer within it, and balances the stages.
                if stage_seconds <= limit_seconds { seconds_per_layer[index] } else { stage_seconds }
            })
        };
        limits.map(place_within_limit).collect()
    }

    fn balance_layers(&self, seconds_per_layer: &[f64]) -> Vec<usize> {
        self.place_layers(|index, layer_count| (layer_count + 1) as f64 * seconds_per_layer[index])
    }

    /// Gives each layer in turn to the host with free capacity and the lowest `get_cost(host, its layer count)`.
    fn place_layers(&self, get_cost: impl Fn(usize, usize) -> f64) -> Vec<usize> {
        let mut counts = vec![0; self.capacities.len()];
        for _ in &self.profile.layers {
            let candidates = (0..counts.len()).filter(|&index| counts[index] < self.capacities[index]);
            let best = candidates
                .min_by(|&left, &right| get_cost(left, counts[left]).total_cmp(&get_cost(right, counts[right])));
            counts[best.expect("from_plan_output checked the total capacity")] += 1;
        }
        counts
    }
}

/// Takes the model's sizes from `layerpool plan --json`. Writes a fleet file into `directory`.
pub fn read_model_profile(options: &ClusterOptions) -> Result<ModelProfile> {
    let directory = tempfile::tempdir()?;
    let fleet_path = directory.path().join("studio.toml");
    std::fs::write(&fleet_path, layerpool_fleet::STUDIO_TOML)?;
    let mut command = Command::new(&options.binary);
    let plan =
        run_to_completion(command.args(["plan", "--json", "--model", &options.model, "--fleet"]).arg(fleet_path))?;
    let (plan, mut profile) = (plan.parse::<serde_json::Value>()?, serde_json::to_value(ModelProfile::default())?);
    // A baseline executable lacks the fields that were added later.
    for (name, value) in plan["profile"].as_object().context("the output of `layerpool plan --json` has no profile")? {
        profile[name] = value.clone();
    }
    Ok(serde_json::from_value(profile)?)
}

fn average_layers(profile: &ModelProfile, get_value: impl Fn(&ShardProfile) -> f64) -> f64 {
    profile.layers.iter().map(get_value).sum::<f64>() / profile.layers.len() as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    const LAYER_BYTES: u64 = 1_000_000;

    /// The bound for 12 layers on hosts that read a layer in `milliseconds_per_layer`.
    fn bound_rate(milliseconds_per_layer: [f64; 2], bus_layers_per_second: f64, session_count: usize) -> f64 {
        let create_host = |host_index: usize| HostLimits {
            host_index,
            read_bytes_per_second: LAYER_BYTES as f64 * 1e3 / milliseconds_per_layer[host_index],
            operations_per_second: f64::INFINITY,
        };
        let limits = HardwareLimits {
            hosts: (0..2).map(create_host).collect(),
            total_read_bytes_per_second: bus_layers_per_second * LAYER_BYTES as f64,
        };
        // Reading KV costs the same for each row whatever the batch size.
        let layer = ShardProfile { kv_bytes_per_token: LAYER_BYTES, ..Default::default() };
        let profile = ModelProfile { layers: vec![layer; 12], ..Default::default() };
        let roofline = Roofline { fleet: &Fleet::load_studio(), limits, profile, capacities: vec![10, 10] };
        roofline.bound_decode_rate(session_count, 1.0, 0.0)
    }

    #[test]
    fn the_bound_follows_the_capacity_the_slowest_stage_and_the_memory_bus() {
        let assert_milliseconds = |rate: f64, expected: f64| assert!((1e3 / rate - expected).abs() < 1e-6, "{rate}");
        // One session: 10 layers on the fast host and 2 on the slow one.
        assert_milliseconds(bound_rate([1.0, 2.0], f64::INFINITY, 1), 14.0);
        // Six sessions: 8 and 4 layers, so each stage takes 8 ms for each of them.
        assert_milliseconds(bound_rate([1.0, 2.0], f64::INFINITY, 6), 48.0);
        // A shared bus that reads 1,000 layers a second serves 72 layers in 72 ms.
        assert_milliseconds(bound_rate([1.0, 2.0], 1000.0, 6), 72.0);
    }
}
