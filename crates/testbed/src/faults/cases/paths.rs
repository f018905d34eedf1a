//! Cases in which every node answers pings, and a path between two of them does not carry the model's traffic.

use crate::faults::Harness;
use crate::faults::harness::RECOVERY_TIMEOUT;
use crate::status::ClusterStatus;
use crate::wait_until;
use anyhow::{Context, Result, ensure};
use layerpool_fleet::Link;
use std::time::{Duration, Instant};

const REPAIR_TIMEOUT: Duration = Duration::from_secs(30);
/// Above every datagram and handshake, and below a full TCP segment.
const MAX_PACKET_BYTES: usize = 1400;
const SLOW_BITS_PER_SECOND: u64 = 100_000;

#[derive(Clone, Copy, Debug)]
pub enum PathFault {
    /// As with an MTU of 9000 behind a switch port of 1500.
    DroppedLargePackets,
    LowRate,
}

impl Harness {
    pub(super) fn inject_path_fault(&self, fault: PathFault, node_index: usize) -> Result<()> {
        self.add_note(format!("inject {fault:?} on {}", self.get_host_name(node_index)));
        let network = self.testbed.get_network()?;
        match fault {
            PathFault::DroppedLargePackets => network.drop_large_packets(node_index, MAX_PACKET_BYTES),
            PathFault::LowRate => {
                let link = Link {
                    upload_bits_per_second: SLOW_BITS_PER_SECOND,
                    download_bits_per_second: SLOW_BITS_PER_SECOND,
                    ..self.testbed.fleet.machines[node_index].links[0]
                };
                network.set_link_conditions(node_index, 0, &link)
            }
        }
    }

    pub(super) fn restore_paths(&self, node_index: usize) -> Result<()> {
        let network = self.testbed.get_network()?;
        network.set_link_conditions(node_index, 0, &self.testbed.fleet.machines[node_index].links[0])?;
        network.heal_partitions()
    }

    /// Requires that a plan after that of `before` commits within `REPAIR_TIMEOUT` and then answers, and that status
    /// and `doctor` at `observer_index` name the nodes at `faulty_indices`.
    async fn check_path_repair(
        &mut self,
        before: &ClusterStatus,
        observer_index: usize,
        faulty_indices: &[usize],
    ) -> Result<String> {
        let start_time = Instant::now();
        let names_nodes = |line: &str| {
            line.contains("path between")
                && faulty_indices.iter().all(|&index| line.contains(self.get_host_name(index)))
        };
        let check_committed = async || {
            let status = self.fetch_status(observer_index).await?;
            let mut chains = status.chains.iter().chain(&status.pending_chains);
            ensure!(chains.any(|chain| chain.epoch > before.epoch), "status is {:?}", status.explanation);
            ensure!(status.warnings.iter().any(|line| names_nodes(line)), "the warnings are {:?}", status.warnings);
            Ok(())
        };
        wait_until("a repair starts and status names the path", REPAIR_TIMEOUT, check_committed).await?;
        let commit_seconds = start_time.elapsed().as_secs_f64();
        let check_answer = async || {
            ensure!(self.probe_node(observer_index).await?.get_epoch() > Some(before.epoch), "the old epoch answers");
            Ok(())
        };
        wait_until("a new chain answers", RECOVERY_TIMEOUT, check_answer).await?;
        let answer_seconds = start_time.elapsed().as_secs_f64();
        let report = self.cluster.nodes[observer_index].run_cli(&["doctor"])?;
        ensure!(report.lines().any(names_nodes), "doctor does not name the path: {report}");
        Ok(format!("a repair started after {commit_seconds:.1} s and answered after {answer_seconds:.1} s"))
    }
}

/// Degrades all paths of a stage under load: the leader's if `is_leader_faulty`, and otherwise another one's.
pub async fn degrade_stage_path(harness: &mut Harness, fault: PathFault, is_leader_faulty: bool) -> Result<String> {
    // The spares join last, so that the creator is the leader and a stage.
    harness.start_creator().await?;
    harness.start_nodes(&[1]).await?;
    harness.wait_until_recovered().await?;
    harness.start_nodes(&[2, 3, 4]).await?;
    harness.wait_until_stored(&[1, 2, 3, 4]).await?;
    let status = harness.wait_until_settled().await?;
    let (stage_nodes, leader) = (harness.list_stage_nodes(&status.chains)?, harness.find_leader(&status)?);
    let target = stage_nodes.iter().copied().find(|&index| (index == leader) == is_leader_faulty);
    let target = target.context("the case needs a leader that is a stage")?;
    let spares = harness.list_other_nodes(&stage_nodes);
    harness.start_load(&spares);
    harness.monitor_nodes(Duration::from_secs(2)).await?;
    harness.inject_path_fault(fault, target)?;
    let result =
        harness.check_path_repair(&status, *spares.first().context("the case needs a spare")?, &[target]).await;
    harness.restore_paths(target)?;
    harness.wait_until_recovered().await?;
    result
}

/// Two adjacent stages cannot reach each other, as on an access point that isolates its clients.
pub async fn isolate_adjacent_stages(harness: &mut Harness) -> Result<String> {
    let status = harness.form_settled_cluster().await?;
    let pair = harness.list_stage_nodes(&status.chains)?[..2].to_vec();
    let others = harness.list_other_nodes(&pair);
    harness.start_load(&others);
    harness.monitor_nodes(Duration::from_secs(2)).await?;
    harness.testbed.get_network()?.partition_hosts(&pair[..1], &pair[1..])?;
    let result = harness.check_path_repair(&status, others[0], &pair).await;
    harness.restore_paths(pair[0])?;
    let check_warnings = async || {
        let warnings = harness.fetch_status(others[0]).await?.warnings;
        ensure!(!warnings.iter().any(|line| line.contains("path between")), "the warnings are {warnings:?}");
        Ok(())
    };
    wait_until("the warning ends", RECOVERY_TIMEOUT, check_warnings).await?;
    result
}

/// The node that completes the pool cannot fetch its shards, and a spare arrives after the first plan has committed.
pub async fn degrade_fetch_path(harness: &mut Harness, fault: PathFault) -> Result<String> {
    // The fetch must outlast the injection.
    let link = Link { download_bits_per_second: 20_000_000, ..harness.testbed.fleet.machines[1].links[0] };
    harness.testbed.get_network()?.set_link_conditions(1, 0, &link)?;
    harness.start_creator().await?;
    harness.start_nodes(&[1]).await?;
    let check_fetching = async || {
        let status = harness.fetch_status(1).await?;
        Ok(ClusterStatus { epoch: status.pending_chains.first().context("no chain is pending")?.epoch, ..status })
    };
    let status = wait_until("the first plan commits", RECOVERY_TIMEOUT, check_fetching).await?;
    harness.inject_path_fault(fault, 1)?;
    harness.start_nodes(&[2]).await?;
    let result = harness.check_path_repair(&status, 0, &[0, 1]).await;
    harness.restore_paths(1)?;
    harness.wait_until_recovered().await?;
    result
}
