//! What the nodes use during a phase with faults, and what its plans cost to distribute.

use super::map_statuses;
use crate::Cluster;
use crate::load::Distribution;
use crate::status::ClusterStatus;
use anyhow::Result;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// Reading the files of 1,000 processes takes 0.1 s.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);

pub struct CostMeter {
    start_time: Instant,
    sample_time: Instant,
    start_epoch: u64,
    /// For each node, as are `cpu_seconds`.
    start_control_bytes: Vec<u64>,
    /// At the last sample.
    cpu_seconds: Vec<f64>,
    used_cpu_seconds: f64,
    leader_cpu_seconds: f64,
}

impl CostMeter {
    /// Requires that all nodes run.
    pub async fn start_measurement(cluster: &mut Cluster, status: &ClusterStatus) -> Result<Self> {
        let usages = cluster.nodes.iter_mut().map(|node| Ok(node.measure_resources()?.cpu_seconds));
        Ok(Self {
            cpu_seconds: usages.collect::<Result<_>>()?,
            start_time: Instant::now(),
            sample_time: Instant::now(),
            start_epoch: status.epoch,
            start_control_bytes: map_statuses(cluster.list_endpoints(), |status| status.local.control_bytes_received)
                .await?,
            used_cpu_seconds: 0.0,
            leader_cpu_seconds: 0.0,
        })
    }

    pub fn sample_nodes(&mut self, cluster: &mut Cluster, status: &ClusterStatus) -> Result<()> {
        if self.sample_time.elapsed() < SAMPLE_INTERVAL {
            return Ok(());
        }
        self.sample_time = Instant::now();
        for (node, cpu_seconds) in
            cluster.nodes.iter_mut().zip(&mut self.cpu_seconds).filter(|(node, _)| node.is_started())
        {
            let (usage, is_leader) = (node.measure_resources()?, status.leader.as_ref() == Some(&node.name));
            let seconds = (usage.cpu_seconds - std::mem::replace(cpu_seconds, usage.cpu_seconds)).max(0.0);
            self.used_cpu_seconds += seconds;
            self.leader_cpu_seconds += if is_leader { seconds } else { 0.0 };
        }
        Ok(())
    }

    /// The nodes `restarted_indexes` have lost their counters.
    pub async fn print_costs(&self, cluster: &Cluster, epoch: u64, restarted_indexes: &BTreeSet<usize>) -> Result<()> {
        let (seconds, core_count) =
            ((self.sample_time - self.start_time).as_secs_f64(), std::thread::available_parallelism()?);
        println!(
            "  CPU: {:.1}% of a core for each node and {:.1}% for the leader; all nodes {:.0}% of {core_count} cores",
            100.0 * self.used_cpu_seconds / seconds / cluster.nodes.len() as f64,
            100.0 * self.leader_cpu_seconds / seconds,
            100.0 * self.used_cpu_seconds / seconds / core_count.get() as f64,
        );
        let indexes = Vec::from_iter((0..cluster.nodes.len()).filter(|index| !restarted_indexes.contains(index)));
        let endpoints = Vec::from_iter(indexes.iter().map(|&index| cluster.nodes[index].endpoint.clone()));
        let plan = endpoints[0].fetch_body(&format!("/cluster/plans/{epoch}")).await?;
        let byte_counts = map_statuses(endpoints, |status| status.local.control_bytes_received).await?;
        let differences = byte_counts.iter().zip(indexes).map(|(bytes, index)| bytes - self.start_control_bytes[index]);
        let (kilobytes, plan_count) =
            (differences.map(|bytes| bytes as f64 / 1e3).collect::<Distribution>(), epoch - self.start_epoch);
        println!(
            "  {plan_count} plans, the last of {} kB as JSON; the median node received {:.1} kB of control traffic for each, or {:.2} kB/s",
            plan.len() / 1000,
            kilobytes.p50 / plan_count as f64,
            kilobytes.p50 / self.start_time.elapsed().as_secs_f64(),
        );
        Ok(())
    }
}
