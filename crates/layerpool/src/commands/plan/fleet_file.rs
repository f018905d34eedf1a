//! `layerpool plan --print-fleet`: the measured machines as a fleet file.

use anyhow::ensure;
use layerpool_fleet::{BASE_ROUND_TRIP_MICROSECONDS, MAX_NAME_BYTES, is_name_character};
use layerpool_planner::{Pool, PoolNode};
use layerpool_types::{format_bit_rate, format_size};
use std::collections::BTreeSet;

const HEADER: &str = r#"# The machines of a running cluster, as they measured themselves. Edit it, and pass it to `layerpool plan --fleet`.
# Switches, Wi-Fi cells and cores are not measured, so correct those where they matter.

[[switch]]
name = "core"

[[wifi_cell]]
name = "wifi"
rate = "2 Gbit/s"
uplink = { to = "core", rate = "10 Gbit/s" }
"#;

/// The machine `source_name` comes first, as the one with the model's file. Absent and unmeasured ones are left out.
pub fn format_fleet(pool: &Pool, source_name: &str) -> anyhow::Result<String> {
    let mut nodes = Vec::from_iter(pool.nodes.values().filter(|node| node.is_present));
    nodes.sort_by_key(|node| (node.name != source_name, &node.name));
    let mut names = BTreeSet::new();
    let entries = Vec::from_iter(nodes.iter().filter_map(|node| format_machine(node, &choose_name(node, &mut names))));
    ensure!(!entries.is_empty(), "no machine has measured its speed yet");
    Ok(HEADER.to_owned() + &entries.concat())
}

/// The node's name in the characters and length that fleet files permit, with a number if it is among `names`.
fn choose_name(node: &PoolNode, names: &mut BTreeSet<String>) -> String {
    let mut name = node.name.trim_start_matches('-').replace(|character| !is_name_character(character), "_");
    let suffix = format!("_{}", names.len());
    while name.len() + suffix.len() > MAX_NAME_BYTES {
        name.pop();
    }
    while name.is_empty() || !names.insert(name.clone()) {
        name += &suffix;
    }
    name
}

fn format_machine(node: &PoolNode, name: &str) -> Option<String> {
    let (speed, uplink, downlink) = (node.speed?, node.get_uplink(), node.get_downlink());
    let [read, matrix, attention] =
        [speed.read_bytes_per_second, speed.matrix_operations_per_second, speed.attention_operations_per_second]
            .map(|rate| (rate as f64 / 1e9).max(0.01));
    let overhead = speed.layer_overhead_nanoseconds as f64 / 1e3;
    let format_disk_rate = |rate: u64| format!("disk_gb_per_second = {:.3}\n", (rate as f64 / 1e9).max(0.001));
    let disk_rate = node.disk_read_bytes_per_second.map(format_disk_rate).unwrap_or_default();
    // A probe crosses its peer's link too, which adds little to a wireless one.
    let (segment, link_count) = if node.is_wired() { ("core", 2.0) } else { ("wifi", 1.0) };
    let [delay, spread] =
        [uplink.round_trip_microseconds.saturating_sub(BASE_ROUND_TRIP_MICROSECONDS), uplink.spread_microseconds]
            .map(|microseconds| f64::from(microseconds) / 2e3 / link_count);
    let [rate, upload_rate] = [downlink, uplink].map(|link| format_bit_rate(link.bits_per_second.max(1000)));
    let [budget, disk] = [node.budget_bytes, node.disk_budget_bytes].map(format_size);
    let loss = f64::from(uplink.loss_per_million) / 1e4;
    Some(format!(
        r#"
[[machine]]
name = "{name}"
budget = "{budget}"
disk = "{disk}"
cores = 1
links = [{{ to = "{segment}", rate = "{rate}", upload_rate = "{upload_rate}", delay_ms = {delay:.3}, spread_ms = {spread:.3}, loss_percent = {loss:.2} }}]
[machine.speed]
read_gb_per_second = {read:.2}
matrix_gop_per_second = {matrix:.2}
attention_gop_per_second = {attention:.2}
layer_overhead_microseconds = {overhead:.1}
{disk_rate}"#
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_fleet::Fleet;

    #[test]
    fn a_printed_fleet_gives_the_same_machines_under_valid_names() {
        let mut pool = Pool::from_fleet(&Fleet::load_studio());
        let names = ["Ann's \"Mac\".local", "Ann's  Mac .local", "--", &"é".repeat(40)];
        pool.nodes.values_mut().zip(names).for_each(|(node, name)| node.name = name.to_owned());
        pool.nodes.values_mut().for_each(|node| node.disk_budget_bytes = 2_000_000_000_000);
        let printed = Pool::from_fleet(&format_fleet(&pool, "--").unwrap().parse().unwrap());
        let list_resources = |pool: &Pool| {
            let describe_node = |node: &PoolNode| {
                let (link, read_rate) = (node.get_uplink(), node.speed.unwrap().read_bytes_per_second);
                (
                    node.budget_bytes,
                    read_rate,
                    link.bits_per_second,
                    link.round_trip_microseconds,
                    link.loss_per_million,
                )
            };
            let mut resources = Vec::from_iter(pool.nodes.values().map(describe_node));
            resources.sort();
            resources
        };
        assert_eq!(list_resources(&printed), list_resources(&pool));
        assert_eq!(printed.nodes.values().next().unwrap().budget_bytes, 56_000_000_000);
    }
}
