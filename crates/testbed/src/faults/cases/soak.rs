//! A long run without faults, at full CPU load and with shaky Wi-Fi.

use super::outages::split_wired_nodes;
use crate::ResourceUsage;
use crate::faults::Harness;
use crate::load::get_unix_time;
use anyhow::{Context, Result, ensure};
use std::time::Duration;

/// Growth is measured from the end of this share of the run, when the KV pages have all been touched.
const WARM_UP_SHARE: f64 = 0.25;
const MAX_MEMORY_GROWTH_BYTES: u64 = 4_000_000;
const MAX_LOG_GROWTH_BYTES: u64 = 20_000;
/// Connections come and go with requests and probes.
const MAX_DESCRIPTOR_GROWTH: u64 = 12;

pub async fn run_soak(harness: &mut Harness, duration: Duration) -> Result<String> {
    let status = harness.form_settled_cluster().await?;
    let (wired, _) = split_wired_nodes(harness);
    // One busy loop at normal priority for each core, beside the nodes' own load.
    let cores = harness.testbed.merge_wired_cores();
    let start_busy_loop = |index| {
        let mut command = harness.testbed.create_pinned_command(0, "sh", &cores.select_core(index));
        harness.testbed.spawn_process(command.args(["-c", "while :; do :; done"]), "busy-loop")
    };
    let busy_loops = (0..cores.get_indices().len()).map(start_busy_loop).collect::<Result<Vec<_>>>()?;
    let start_time = get_unix_time();
    harness.start_load(&wired);
    harness.monitor_nodes(duration.mul_f64(WARM_UP_SHARE)).await?;
    let early = measure_all_nodes(harness)?;
    harness.monitor_nodes(duration.mul_f64(1.0 - WARM_UP_SHARE)).await?;
    let late = measure_all_nodes(harness)?;
    drop(busy_loops);
    let get_growth = |get_value: fn(&ResourceUsage) -> u64| {
        early.iter().zip(&late).map(|(early, late)| get_value(late).saturating_sub(get_value(early))).max().unwrap_or(0)
    };
    let memory_growth = get_growth(|usage| usage.anonymous_bytes);
    let log_growth = get_growth(|usage| usage.log_bytes);
    let descriptor_growth = get_growth(|usage| usage.descriptor_count);
    let growth = format!(
        "the largest growth was {memory_growth} bytes of memory, {log_growth} bytes of log and {descriptor_growth} descriptors"
    );
    harness.add_note(&growth);
    let request_count = harness.check_no_request_failed(start_time).await?;
    let wired_names: Vec<_> = wired.iter().map(|&index| harness.get_host_name(index).to_owned()).collect();
    for observation in harness.recorder.lock().observations.iter().filter(|observation| observation.time > start_time) {
        let mut wired_members = observation.status.members.iter().filter(|member| wired_names.contains(&member.name));
        let dead_member = wired_members.find(|member| member.state == "dead").map(|member| &member.name);
        ensure!(dead_member.is_none(), "{} declared {dead_member:?} dead", observation.host);
    }
    super::check_same_plan(&harness.fetch_status(wired[0]).await?, &status).with_context(|| growth.clone())?;
    let is_bounded = memory_growth <= MAX_MEMORY_GROWTH_BYTES
        && log_growth <= MAX_LOG_GROWTH_BYTES
        && descriptor_growth <= MAX_DESCRIPTOR_GROWTH;
    ensure!(is_bounded, "{growth}");
    Ok(format!("none of {request_count} requests failed, and no wired node was declared dead; {growth}"))
}

fn measure_all_nodes(harness: &mut Harness) -> Result<Vec<ResourceUsage>> {
    harness.cluster.nodes.iter_mut().map(|node| node.measure_resources()).collect()
}
