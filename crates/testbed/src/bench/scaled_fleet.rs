//! A fleet for the 420 GB model, reduced to one machine and a widened model.

use layerpool_fleet::{Fleet, Link, Machine};
use layerpool_planner::{compute_stage_memory, get_required_budget_bytes, get_usable_bytes};
use layerpool_types::{ComputeSpeed, ModelProfile};

/// One layer of `synthetic:studio`: its weights with the KV of six full contexts, the weights that a row reads, and a row.
const REAL_LAYER_BYTES: u64 = 5_170_000_000;
const REAL_READ_BYTES: f64 = 418e6;
const REAL_ROW_BYTES: f64 = 24_576.0;
/// One thread of a Zen 5 virtual machine.
const THREAD_SPEED: ComputeSpeed = ComputeSpeed {
    read_bytes_per_second: 25_000_000_000,
    matrix_operations_per_second: 400_000_000_000,
    attention_operations_per_second: 300_000_000_000,
    layer_overhead_nanoseconds: 20_000,
    hardware_class: None,
    error_percent: 0,
};

/// Gives each machine of `fleet` the layer count that it holds of the real model.
/// The machine of median speed becomes one thread, and links keep their share of a row's time.
pub fn scale_to_model(fleet: &mut Fleet, profile: &ModelProfile, session_count: u32, context_tokens: u32) {
    let mut read_rates = Vec::from_iter(fleet.machines.iter().map(|machine| machine.speed.read_bytes_per_second));
    read_rates.sort_unstable();
    let (median_rate, layer) = (read_rates[read_rates.len() / 2] as f64, &profile.layers[0]);
    for machine in &mut fleet.machines {
        machine.budget_bytes = compute_budget(profile, count_real_layers(machine), session_count, context_tokens);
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
        link.spread_microseconds = (f64::from(link.spread_microseconds) * time_factor) as u32;
    };
    fleet.machines.iter_mut().flat_map(|machine| &mut machine.links).for_each(scale_link);
    for segment in &mut fleet.segments {
        segment.airtime_bits_per_second = segment.airtime_bits_per_second.map(scale_rate);
        segment.uplink.iter_mut().for_each(scale_link);
    }
}

/// The layers of the 420 GB model that `machine` holds, before it is scaled.
pub fn count_real_layers(machine: &Machine) -> u32 {
    (get_usable_bytes(machine.budget_bytes) / REAL_LAYER_BYTES) as u32
}

/// The budget that holds the head and up to `layer_count` layers.
pub fn compute_budget(profile: &ModelProfile, layer_count: u32, session_count: u32, context_tokens: u32) -> u64 {
    let end = profile.layers.len() as u32;
    let memory = compute_stage_memory(profile, end.saturating_sub(layer_count)..end, session_count, context_tokens);
    get_required_budget_bytes(memory.get_total_bytes())
}
