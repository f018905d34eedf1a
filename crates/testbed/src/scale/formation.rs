//! From the first process to a full plan.

use super::traffic::{count_multicast_packets, measure_peak_utilization};
use super::{POLL_CONCURRENCY, POLL_INTERVAL, TIMEOUT, is_fully_serving, map_statuses};
use crate::load::Distribution;
use crate::status::{ClusterStatus, MemberStatus};
use crate::{Cluster, Endpoint, Node};
use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt};
use layerpool_fleet::Fleet;
use std::time::{Duration, Instant};
use tokio_util::sync::CancellationToken;

/// 1,000 nodes start within 10 s.
const START_SPACING: Duration = Duration::from_millis(9);
/// The probes of a large cluster are too short for faster links.
const MAX_RESOLVED_BITS_PER_SECOND: u64 = 1_000_000_000;

/// Polls `endpoint` until `is_expected` holds.
pub async fn poll_status(
    endpoint: &Endpoint,
    description: &str,
    is_expected: impl Fn(&ClusterStatus) -> bool,
) -> Result<ClusterStatus> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match endpoint.fetch_status().await {
            Ok(status) if is_expected(&status) => return Ok(status),
            result if Instant::now() > deadline => {
                anyhow::bail!(
                    "timed out waiting until {description}: {} is {}",
                    endpoint.name,
                    result?.describe_state()
                )
            }
            _ => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}

pub async fn form_cluster(cluster: &mut Cluster) -> Result<()> {
    let (testbed, node_count) = (cluster.testbed.clone(), cluster.nodes.len());
    let stop = CancellationToken::new();
    let utilization = tokio::spawn(measure_peak_utilization(testbed.clone(), stop.clone()));
    cluster.start_creator().await?;
    let first_start = Instant::now();
    let mut start_times = tokio::time::interval(START_SPACING);
    // A start lasts until the new process gets its busy core, so the next one must not wait for it.
    let mut starts = Vec::new();
    for mut node in cluster.nodes.split_off(1) {
        start_times.tick().await;
        starts.push(tokio::task::spawn_blocking(move || node.start_process().map(|()| node)));
    }
    for start in starts {
        cluster.nodes.push(start.await??);
    }
    let last_start = Instant::now();
    println!("start: {node_count} nodes within {:.1} s", (last_start - first_start).as_secs_f64());
    let report_time =
        |event: &str| println!("{event}: {:.1} s after the last start", last_start.elapsed().as_secs_f64());

    let wait_for_members = async {
        let poll_node = |endpoint: Endpoint| {
            let is_complete = move |status: &ClusterStatus| {
                status.members.iter().filter(|member| member.state != "dead").count() >= node_count
            };
            tokio::spawn(async move { poll_status(&endpoint, "it knows every member", is_complete).await.map(drop) })
        };
        let polls = futures::stream::iter(cluster.list_endpoints()).map(poll_node).buffer_unordered(POLL_CONCURRENCY);
        polls.map(|result| result?).try_collect::<()>().await?;
        report_time("every node knows every member");
        anyhow::Ok(())
    };
    let wait_for_chains = async {
        let observer = &cluster.nodes[0].endpoint;
        poll_status(observer, "a chain serves", |status| status.count_serving_slots() > 0).await?;
        report_time("first chain serving");
        let status = poll_status(observer, "all chains serve", |status| is_fully_serving(status, cluster)).await?;
        report_time("all chains serving");
        Ok(status)
    };
    let ((), status) = tokio::try_join!(wait_for_members, wait_for_chains)?;
    stop.cancel();
    let namespace = testbed.get_network()?.get_namespace(cluster.nodes[0].host_index);
    println!(
        "multicast: {:.2} packets/s",
        count_multicast_packets(namespace)? as f64 / first_start.elapsed().as_secs_f64()
    );
    let [uplink, cell] = utilization.await??.map(|share| 100.0 * share);
    println!("busiest 10 s, all traffic: uplink {uplink:.1}%, Wi-Fi cell {cell:.1}%");

    let usages = cluster.nodes.iter_mut().map(Node::measure_resources).collect::<Result<Vec<_>>>()?;
    let cpu_seconds: f64 = usages.iter().map(|usage| usage.cpu_seconds).sum();
    println!("CPU time: {:.2} s per node", cpu_seconds / node_count as f64);

    let stage_count: usize = status.chains.iter().map(|chain| chain.stages.len()).sum();
    let spare_count = status.members.iter().filter(|member| member.assigned_bytes == 0).count();
    println!(
        "plan: epoch {}, {} chains, {stage_count} stages, {spare_count} spares",
        status.epoch,
        status.chains.len()
    );
    let counters = map_statuses(cluster.list_endpoints(), |status| status.local).await?;
    println!(
        "probes: {} one-way transfers, {:.0} MB; gossip: {:.0} kB per node",
        counters.iter().map(|local| local.probe_count).sum::<u64>(),
        counters.iter().map(|local| local.probe_bytes_sent).sum::<u64>() as f64 / 1e6,
        counters.iter().map(|local| local.gossip_bytes_sent).sum::<u64>() as f64 / 1e3 / node_count as f64,
    );
    let control_bytes: Distribution = counters.iter().map(|local| local.control_bytes_received as f64).collect();
    println!(
        "control traffic, with the plan and its standbys: the median node received {:.0} kB",
        control_bytes.p50 / 1e3
    );
    report_link_accuracy(&testbed.fleet, &status);
    let model_bytes = status.model.context("the status has no model")?.weight_bytes as f64;
    println!(
        "shards, in models: the source sent {:.1}, all nodes {:.1}",
        counters[0].shard_bytes_sent as f64 / model_bytes,
        counters.iter().map(|local| local.shard_bytes_sent).sum::<u64>() as f64 / model_bytes,
    );
    Ok(())
}

fn report_link_accuracy(fleet: &Fleet, status: &ClusterStatus) {
    let compute_ratio = |member: &MemberStatus| {
        let machine_index = fleet.find_machine(&member.name).filter(|&index| fleet.is_wired(index))?;
        let shaped_rate = fleet.machines[machine_index].links[0].upload_bits_per_second;
        let link = member.link.filter(|_| shaped_rate <= MAX_RESOLVED_BITS_PER_SECOND)?;
        Some(link.bits_per_second as f64 / shaped_rate as f64)
    };
    let ratios: Vec<_> = status.members.iter().filter_map(compute_ratio).collect();
    let close_count = ratios.iter().filter(|ratio| (0.5..2.0).contains(*ratio)).count();
    let Distribution { count, p50, .. } = ratios.into_iter().collect();
    println!("wired links, measured / shaped: median {p50:.2}, {close_count} of {count} within a factor of 2");
}
