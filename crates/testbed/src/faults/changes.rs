//! Planned changes on slow links, during which a campaign injects its faults.

use super::harness::{CONTEXT_TOKENS, Harness, RECOVERY_TIMEOUT};
use crate::status::ClusterStatus;
use crate::wait_until;
use anyhow::{Context, Result, ensure};
use layerpool_fleet::Link;
use rand::{Rng, seq::IndexedRandom};
use std::process::Output;
use std::time::Duration;
use tokio::task::JoinHandle;

/// A stage's layers take about half a minute.
pub const FETCH_BITS_PER_SECOND: u64 = 8_000_000;
/// A group's exchanges share the limited links, and would take seconds for each token at the lower rate.
const GROUP_FETCH_BITS_PER_SECOND: u64 = 100_000_000;
/// Covers the fetch, the longest answer and one fault.
pub const CHANGE_TIMEOUT: Duration = Duration::from_secs(240);
/// Covers the wait for arrivals and hops, and a short fetch.
const PHASE_TIMEOUT: Duration = Duration::from_secs(20);
/// This answer prolongs the drain.
const LONG_ANSWER_TOKENS: usize = 600;
/// Fits wherever `CONTEXT_TOKENS` does, with one session fewer.
pub const LONGER_CONTEXT_TOKENS: u32 = CONTEXT_TOKENS + 64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PlanChange {
    Drain,
    Memory,
    ModelSet,
    /// The only change whose new chain cannot continue the old chain's streams.
    Context,
    Restoration,
}

const CHANGES: [PlanChange; 5] =
    [PlanChange::Drain, PlanChange::Memory, PlanChange::ModelSet, PlanChange::Context, PlanChange::Restoration];

impl PlanChange {
    /// Whether the old chain drains, or has released its streams to a new chain that still loads.
    pub fn is_in_handover(self, status: &ClusterStatus) -> bool {
        status.chains.iter().any(|chain| chain.state == "draining")
            || self != Self::Context && status.chains.is_empty() && !status.pending_chains.is_empty()
    }
}

pub struct RunningChange {
    kind: PlanChange,
    /// The node at which `command` runs.
    node_index: usize,
    command: JoinHandle<std::io::Result<Output>>,
}

impl RunningChange {
    /// Limits every host's download rate, and starts a random change at a stage of `status`.
    pub async fn start_change(harness: &mut Harness, status: &ClusterStatus) -> Result<Self> {
        let kind = *CHANGES.choose(&mut harness.random).expect("not empty");
        let stages = Vec::from_iter(status.list_serving_chains().flat_map(|chain| &chain.stages));
        let stage = stages.choose(&mut harness.random).expect("the cluster has recovered");
        let node_index = harness.find_node(&stage.node)?;
        if kind == PlanChange::Restoration {
            harness.add_note(format!("layerpool pause on {}", stage.node));
            harness.cluster.nodes[node_index].run_cli(&["pause"])?;
            let is_repaired = |new: &ClusterStatus| new.epoch > status.epoch && new.pending_chains.is_empty();
            // Too few nodes may remain for a repair.
            _ = harness.cluster.wait_for_status("a repair serves", PHASE_TIMEOUT, is_repaired).await;
        }
        limit_download_rates(
            harness,
            if harness.expects_groups { GROUP_FETCH_BITS_PER_SECOND } else { FETCH_BITS_PER_SECOND },
        )?;
        let mut stream = harness.send_request(node_index, 20, LONG_ANSWER_TOKENS);
        // The change also starts if no chain serves, or if the request ends without a token.
        _ = tokio::time::timeout(PHASE_TIMEOUT, stream.changed()).await;
        let node = &harness.cluster.nodes[node_index];
        let line = match kind {
            PlanChange::Drain => "drain".to_owned(),
            PlanChange::Memory => format!("memory {}", node.budget_bytes * 2 / 3),
            PlanChange::ModelSet => format!("model set --sessions={}", harness.get_session_count() - 1),
            PlanChange::Context => {
                format!("model set --sessions={} --context={LONGER_CONTEXT_TOKENS}", harness.get_session_count() - 1)
            }
            PlanChange::Restoration => "resume".to_owned(),
        };
        harness.add_note(format!("layerpool {line} on {}", stage.node));
        let mut command = node.create_cli_command(&Vec::from_iter(line.split(' ')));
        Ok(Self { kind, node_index, command: tokio::task::spawn_blocking(move || command.output()) })
    }

    /// Waits until a chain is pending, or until the handover. Returns the status and a label for the phase that it shows.
    pub async fn wait_for_random_phase(&self, harness: &mut Harness) -> Result<(ClusterStatus, String)> {
        let is_handover_awaited = harness.random.random_bool(0.5);
        let is_reached = |status: &ClusterStatus| {
            self.kind.is_in_handover(status) || !is_handover_awaited && !status.pending_chains.is_empty()
        };
        // A change may need no new plan, or lack the memory for one.
        _ = harness.cluster.wait_for_status("the change reaches its phase", PHASE_TIMEOUT, is_reached).await;
        let status = harness.cluster.nodes[self.node_index].endpoint.fetch_status().await?;
        let label = match (self.kind.is_in_handover(&status), status.pending_chains.is_empty()) {
            (true, _) => format!("{:?}, handover", self.kind),
            (false, false) => format!("{:?}, fetching", self.kind),
            (false, true) => "no change".to_owned(),
        };
        Ok((status, label))
    }

    /// After a fault, requires service while the links are still slow, and then the end of the change. The command may
    /// fail, since the fault may have stopped its node. Afterwards every setting is as before the change.
    pub async fn finish_and_revert(self, harness: &mut Harness) -> Result<()> {
        let probe_node = async || harness.probe_node(self.node_index).await;
        let probes = wait_until("a request completes", RECOVERY_TIMEOUT, probe_node);
        tokio::time::timeout(RECOVERY_TIMEOUT, probes).await.context("no request completes after the fault")??;
        limit_download_rates(harness, u64::MAX)?;
        let output =
            tokio::time::timeout(CHANGE_TIMEOUT, self.command).await.context("the command does not end")???;
        harness.add_note(format!("the command ended: {} {}", output.status, String::from_utf8_lossy(&output.stderr)));
        let node = &harness.cluster.nodes[self.node_index];
        let check_complete = async || {
            let status = node.endpoint.fetch_status().await?;
            ensure!(status.leader.is_some() && status.pending_chains.is_empty(), "{}", status.describe_state());
            Ok(())
        };
        wait_until("no chain is pending", CHANGE_TIMEOUT, check_complete).await?;
        let line = match self.kind {
            PlanChange::Drain | PlanChange::Restoration => "resume".to_owned(),
            PlanChange::Memory => format!("memory {}", node.budget_bytes),
            PlanChange::ModelSet | PlanChange::Context => {
                format!("model set --sessions={} --context={CONTEXT_TOKENS}", harness.get_session_count())
            }
        };
        harness.add_note(format!("layerpool {line}"));
        node.run_cli(&Vec::from_iter(line.split(' '))).map(drop)
    }
}

fn limit_download_rates(harness: &Harness, max_bits_per_second: u64) -> Result<()> {
    for (host_index, machine) in harness.testbed.fleet.machines.iter().enumerate() {
        let link = machine.links[0];
        let link = Link {
            download_bits_per_second: link.download_bits_per_second.min(max_bits_per_second),
            min_bits_per_second: link.min_bits_per_second.map(|rate| rate.min(max_bits_per_second)),
            ..link
        };
        harness.testbed.get_network()?.set_link_conditions(host_index, 0, &link)?;
    }
    Ok(())
}
