//! A fleet for the 420 GB model, reduced to one machine and a widened model.

use layerpool_fleet::{Fleet, Link, Machine};
use layerpool_types::{ComputeSpeed, ModelProfile};

/// One layer of `synthetic:studio`: its weights with the KV of six full contexts, the weights that a row reads, and a row.
const REAL_LAYER_BYTES: f64 = 5.17e9;
const REAL_READ_BYTES: f64 = 418e6;
const REAL_ROW_BYTES: f64 = 24_576.0;
/// The fraction of a budget that plans assign.
const USABLE_FRACTION: f64 = 0.97;
/// One thread of a Zen 5 virtual machine.
const THREAD_SPEED: ComputeSpeed = ComputeSpeed {
    read_bytes_per_second: 25_000_000_000,
    matrix_operations_per_second: 400_000_000_000,
    attention_operations_per_second: 300_000_000_000,
    layer_overhead_nanoseconds: 20_000,
    hardware_class: None,
    error_percent: 0,
};

/// Gives each machine of `fleet` the layer count that it holds of the real model, with `cached_tokens` of KV each.
/// The machine of median speed becomes one thread, and links keep their share of a row's time.
pub fn scale_to_model(fleet: &mut Fleet, profile: &ModelProfile, cached_tokens: u64) {
    let mut read_rates = Vec::from_iter(fleet.machines.iter().map(|machine| machine.speed.read_bytes_per_second));
    read_rates.sort_unstable();
    let (median_rate, layer) = (read_rates[read_rates.len() / 2] as f64, &profile.layers[0]);
    let layer_bytes = (layer.resident_bytes + layer.kv_bytes_per_token * cached_tokens) as f64;
    // Half a layer covers the buffers.
    let stage_bytes =
        (profile.scratch_bytes + profile.head_scratch_bytes + profile.head.resident_bytes) as f64 + layer_bytes / 2.0;
    for machine in &mut fleet.machines {
        let assigned_bytes = f64::from(count_real_layers(machine)) * layer_bytes + stage_bytes;
        machine.budget_bytes = (assigned_bytes / USABLE_FRACTION) as u64;
        machine.disk_bytes = None;
        machine.core_count = ((machine.speed.read_bytes_per_second as f64 / median_rate).round() as u32).max(1);
        machine.speed = ComputeSpeed::combine_speeds(&[THREAD_SPEED], |times| times[0] / f64::from(machine.core_count));
    }
    fleet.model_bytes = None;

    let selected_share = f64::from(profile.active_expert_count) / f64::from(profile.expert_count.max(1));
    let read_bytes = layer.shared_read_bytes as f64 + selected_share * layer.expert_bytes as f64;
    let time_factor = read_bytes / THREAD_SPEED.read_bytes_per_second as f64 / (REAL_READ_BYTES / median_rate);
    let rate_factor = profile.activation_bytes_per_token as f64 / REAL_ROW_BYTES / time_factor;
    let scale_rate = |rate: u64| (rate as f64 * rate_factor) as u64;
    let scale_link = |link: &mut Link| {
        link.download_bits_per_second = scale_rate(link.download_bits_per_second);
        link.upload_bits_per_second = scale_rate(link.upload_bits_per_second);
        link.min_bits_per_second = link.min_bits_per_second.map(scale_rate);
        link.delay_microseconds = (f64::from(link.delay_microseconds) * time_factor) as u32;
        link.jitter_microseconds = (f64::from(link.jitter_microseconds) * time_factor) as u32;
    };
    fleet.machines.iter_mut().flat_map(|machine| &mut machine.links).for_each(scale_link);
    for segment in &mut fleet.segments {
        segment.airtime_bits_per_second = segment.airtime_bits_per_second.map(scale_rate);
        segment.uplink.iter_mut().for_each(scale_link);
    }
}

/// The layers of the 420 GB model that `machine` holds, before it is scaled.
pub fn count_real_layers(machine: &Machine) -> u32 {
    (USABLE_FRACTION * machine.budget_bytes as f64 / REAL_LAYER_BYTES) as u32
}

/// The budget for all of the model of `profile`, with `cached_tokens` of KV.
pub fn compute_model_budget(profile: &ModelProfile, cached_tokens: u64) -> u64 {
    let shards = profile.layers.iter().chain([&profile.embedding, &profile.head]);
    let shard_bytes: u64 = shards.map(|shard| shard.resident_bytes + shard.kv_bytes_per_token * cached_tokens).sum();
    ((shard_bytes + profile.scratch_bytes + profile.head_scratch_bytes) as f64 / USABLE_FRACTION) as u64
}
