//! The first load of many chains from one source, beside the time that the links allow.

use super::formation::poll_status;
use super::traffic::read_busy_seconds;
use super::{CONTEXT_TOKENS, is_fully_serving, verify_records};
use crate::load::{ChatClient, create_chat_request, create_message};
use crate::{Cluster, ClusterOptions, Testbed, TestbedOptions};
use anyhow::{Context, Result};
use futures::future::try_join_all;
use std::path::Path;
use std::time::Instant;

const ACCESS_MEGABITS: u32 = 100;

/// A chain takes about ten nodes, which lie on all three floors.
pub async fn run_first_load(
    binary: &Path,
    options: &TestbedOptions,
    node_count: usize,
    uplink_megabits: u32,
) -> Result<()> {
    let fleet = format!(
        r#"switch = [{{ name = "core" }}, {{ name = "floor", count = 3, uplink = {{ to = "core", rate = "{uplink_megabits} Mbit/s" }} }}]
           [[machine]]
           name = "desktop"
           count = {node_count}
           budget = "68 MB"
           cores = 1
           links = [{{ to = "floor", rate = "{ACCESS_MEGABITS} Mbit/s" }}]"#
    );
    let testbed = Testbed::create_for_fleet(fleet.parse()?, options)?;
    let cluster_options = ClusterOptions::new(binary, "synthetic:tiny", node_count as u32 * 12 / 25, CONTEXT_TOKENS);
    let mut cluster = Cluster::prepare_nodes(&testbed, &cluster_options, 0..node_count)?;
    super::death_log::DeathLog::enable_on_nodes(&mut cluster);
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    let observer = &cluster.nodes[node_count - 1].endpoint;
    poll_status(observer, "a plan is committed", |status| !status.pending_chains.is_empty()).await?;
    let (commit_time, start_seconds) = (Instant::now(), read_busy_seconds(&testbed)?);
    poll_status(observer, "a chain serves", |status| status.count_serving_slots() > 0).await?;
    let first_delay = commit_time.elapsed();
    let status = poll_status(observer, "all chains serve", |status| is_fully_serving(status, &cluster)).await?;
    let model_megabits = 8e-6 * status.model.as_ref().context("the status has no model")?.weight_bytes as f64;
    let epochs = std::collections::BTreeSet::from_iter(status.chains.iter().map(|chain| chain.epoch));
    println!(
        "first chain after {first_delay:.1?} and all {} after {:.1?}, of the plans {epochs:?} (targets: 1.5 times {:.1} s, and one plan)",
        status.chains.len(),
        commit_time.elapsed(),
        model_megabits / f64::from(ACCESS_MEGABITS.min(uplink_megabits)),
    );
    let busy_seconds = read_busy_seconds(&testbed)?.into_iter().zip(start_seconds).map(|(end, start)| end.1 - start.1);
    println!(
        "in models: the source sent {:.2}; down and up each uplink {:.2?} (target: about 1)",
        8e-6 * cluster.nodes[0].endpoint.fetch_status().await?.local.shard_bytes_sent as f64 / model_megabits,
        Vec::from_iter(busy_seconds.map(|seconds| seconds * f64::from(uplink_megabits) / model_megabits)),
    );
    let send_request = async |node: &crate::Node| {
        let request = create_chat_request(&[create_message("user", &node.name)], 4, 1);
        ChatClient::new(&node.endpoint, super::TIMEOUT).complete_request(request).await
    };
    let records = try_join_all(cluster.nodes.iter().step_by(5).map(send_request)).await?;
    drop(cluster);
    verify_records(&testbed, &cluster_options, &records).await
}
