//! A formed cluster, idle and under load.

use super::map_statuses;
use super::traffic::count_multicast_packets;
use crate::load::{Distribution, LoadOptions, LoadSummary, Outcome, RequestRecord, RunningLoad, TurnKind};
use crate::status::LocalStatus;
use crate::{Cluster, ResourceUsage};
use anyhow::{Result, ensure};
use layerpool_types::PAGE_TOKENS;
use std::collections::HashMap;
use std::time::{Duration, Instant};

/// For background copies, and for the gossip about them.
const SETTLE_TIME: Duration = Duration::from_secs(20);
const IDLE_TIME: Duration = Duration::from_secs(30);
const IDLE_BYTES_PER_SECOND: f64 = 2000.0;
/// (role, kB/s sent, percent of a core).
const IDLE_TARGETS: [(&str, f64, f64); 3] = [("spare", 0.38, 0.12), ("stage", 1.19, 0.17), ("leader", 84.0, 10.2)];
const LOAD_SECONDS: u64 = 20;

struct NodeSample {
    time: Instant,
    usage: ResourceUsage,
    /// Received and sent, with Ethernet headers.
    byte_counts: (u64, u64),
}

fn sample_nodes(cluster: &mut Cluster) -> Result<Vec<NodeSample>> {
    let network = cluster.testbed.get_network()?;
    let sample_node = |node: &mut crate::Node| {
        Ok(NodeSample {
            time: Instant::now(),
            usage: node.measure_resources()?,
            byte_counts: network.read_byte_counts(node.host_index)?,
        })
    };
    cluster.nodes.iter_mut().map(sample_node).collect()
}

pub async fn measure_idle(cluster: &mut Cluster) -> Result<()> {
    tokio::time::sleep(SETTLE_TIME).await;
    let status = cluster.nodes[0].endpoint.fetch_status().await?;
    let namespace = cluster.testbed.get_network()?.get_namespace(0).clone();
    let endpoints = cluster.list_endpoints();
    let fetch_counters = || map_statuses(endpoints.clone(), |status| (Instant::now(), status.local));
    let old_counters = fetch_counters().await?;
    let before = sample_nodes(cluster)?;
    let multicast_count = count_multicast_packets(&namespace)?;
    tokio::time::sleep(IDLE_TIME).await;
    let multicast_rate = (count_multicast_packets(&namespace)? - multicast_count) as f64 / IDLE_TIME.as_secs_f64();
    println!("idle multicast: {multicast_rate:.2} packets/s");
    let after = sample_nodes(cluster)?;
    let new_counters = fetch_counters().await?;
    let compute_mean_rate = |get_bytes: fn(&LocalStatus) -> u64| {
        let rates = old_counters
            .iter()
            .zip(&new_counters)
            .map(|(old, new)| (get_bytes(&new.1) - get_bytes(&old.1)) as f64 / (new.0 - old.0).as_secs_f64());
        rates.sum::<f64>() / 1e3 / endpoints.len() as f64
    };
    println!(
        "idle payload, mean kB/s sent: gossip {:.2}, probes {:.2}, shards {:.2}",
        compute_mean_rate(|local| local.gossip_bytes_sent),
        compute_mean_rate(|local| local.probe_bytes_sent),
        compute_mean_rate(|local| local.shard_bytes_sent),
    );
    report_busiest_senders(
        &before,
        &after,
        old_counters.iter().zip(&new_counters).map(|(old, new)| new.1.probe_bytes_sent - old.1.probe_bytes_sent),
    );

    let assigned_bytes: HashMap<_, _> =
        status.members.iter().map(|member| (&member.name, member.assigned_bytes)).collect();
    let get_role = |name: &String| match assigned_bytes.get(name) {
        _ if status.leader.as_ref() == Some(name) => "leader",
        Some(1..) => "stage",
        _ => "spare",
    };
    for (role, max_rate, max_percent) in IDLE_TARGETS {
        let indices: Vec<_> =
            (0..cluster.nodes.len()).filter(|&index| get_role(&cluster.nodes[index].name) == role).collect();
        let format_figure = |name: &str, compute: &dyn Fn(&NodeSample, &NodeSample, f64) -> f64| {
            let compute_node = |&index: &usize| {
                compute(&before[index], &after[index], (after[index].time - before[index].time).as_secs_f64())
            };
            let mean = indices.iter().map(compute_node).sum::<f64>() / indices.len() as f64;
            format!("{mean:.2} ({:.2}) {name}", indices.iter().map(compute_node).collect::<Distribution>().max)
        };
        let figures = [
            format_figure("kB/s sent", &|old, new, seconds| {
                (new.byte_counts.1 - old.byte_counts.1) as f64 / 1e3 / seconds
            }),
            format_figure("kB/s received", &|old, new, seconds| {
                (new.byte_counts.0 - old.byte_counts.0) as f64 / 1e3 / seconds
            }),
            format_figure("% CPU", &|old, new, seconds| {
                100.0 * (new.usage.cpu_seconds - old.usage.cpu_seconds) / seconds
            }),
            format_figure("MB", &|_, new, _| new.usage.anonymous_bytes as f64 / 1e6),
            format_figure("threads", &|_, new, _| new.usage.thread_count as f64),
            format_figure("descriptors", &|_, new, _| new.usage.descriptor_count as f64),
        ];
        println!("idle {role}, mean (max) of {}: {}", indices.len(), figures.join(", "));
        println!("  targets for the mean with 1,000 nodes: {max_rate} kB/s sent, {max_percent}% CPU");
    }
    Ok(())
}

/// Prints how many nodes sent more than `IDLE_BYTES_PER_SECOND`, apart for those that took part in a bandwidth probe.
fn report_busiest_senders(before: &[NodeSample], after: &[NodeSample], probe_bytes: impl Iterator<Item = u64>) {
    let compute_rate = |(old, new): (&NodeSample, &NodeSample)| {
        (new.byte_counts.1 - old.byte_counts.1) as f64 / (new.time - old.time).as_secs_f64()
    };
    let nodes: Vec<_> = before.iter().zip(after).map(compute_rate).zip(probe_bytes).collect();
    for (description, has_probe) in [("without", false), ("with", true)] {
        let mut rates: Vec<_> = nodes.iter().filter(|node| (node.1 > 0) == has_probe).map(|node| node.0).collect();
        rates.sort_by(|a, b| b.total_cmp(a));
        let excess_count = rates.partition_point(|rate| *rate > IDLE_BYTES_PER_SECOND);
        let highest: Vec<_> = rates.iter().take(4).map(|rate| rate / 1e3).collect();
        println!(
            "idle {description} a probe: {} nodes, {excess_count} above the limit, highest {highest:.2?} kB/s sent",
            rates.len()
        );
    }
}

/// One user for each session. A fifth of them never pause, and the others think for a second.
pub async fn measure_load(cluster: &Cluster) -> Result<Vec<RequestRecord>> {
    let (endpoints, user_count) = (cluster.list_endpoints(), cluster.options.session_count as usize);
    let (busy_endpoints, other_endpoints) = endpoints.split_at(user_count.div_ceil(5));
    let start_users = |endpoints, user_count, think_seconds, seed| {
        let options = LoadOptions { think_seconds, ..LoadOptions::new(user_count, LOAD_SECONDS) };
        RunningLoad::start_users(endpoints, &options, cluster.options.context_tokens, seed).wait_for_limit()
    };
    let (mut records, other_records) = tokio::join!(
        start_users(busy_endpoints, busy_endpoints.len(), 0.0, cluster.testbed.seed),
        start_users(other_endpoints, user_count - busy_endpoints.len(), 1.0, cluster.testbed.seed + 1),
    );
    records.extend(other_records);
    let summary = LoadSummary::from_records(&records, 1);
    let (hit_count, follow_up_count) = count_prefix_hits(&records);
    println!(
        "load: {user_count} users, {} requests, {} failed, {:.0} tokens/s; {:.1}% of {follow_up_count} follow-up turns reached their prefix",
        summary.completed_count,
        summary.failed_count,
        summary.output_tokens as f64 / LOAD_SECONDS as f64,
        100.0 * hit_count as f64 / follow_up_count as f64,
    );
    let failure = records.iter().find(|record| record.has_failed());
    ensure!(failure.is_none(), "without any fault, a request ended with {:?}", failure.map(|record| &record.outcome));
    Ok(records)
}

/// Of the follow-up turns whose previous prompt is longer than any shared system prompt, returns how many had all its
/// whole pages cached, and how many there are. Each user has a node of its own.
fn count_prefix_hits(records: &[RequestRecord]) -> (usize, usize) {
    let page_tokens = u64::from(PAGE_TOKENS);
    let mut previous_tokens = HashMap::new();
    let (mut hit_count, mut count) = (0, 0);
    for record in records.iter().filter(|record| record.outcome == Outcome::Completed) {
        let usage = record.usage.unwrap_or_default();
        let previous = previous_tokens.insert(&record.node, usage.prompt_tokens / page_tokens * page_tokens);
        if let Some(expected) =
            previous.filter(|tokens| record.kind == TurnKind::FollowUp && *tokens >= 2 * page_tokens)
        {
            hit_count += usize::from(usage.cached_tokens >= expected);
            count += 1;
        }
    }
    (hit_count, count)
}
