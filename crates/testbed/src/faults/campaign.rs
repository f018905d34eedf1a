//! Random faults, each aimed at a role and a phase, with a required recovery after each.

use super::changes::RunningChange;
use super::harness::{CONTEXT_TOKENS, Harness};
use super::history::{Outage, OutageKind, get_host_name};
use super::injection::{ActiveFault, FaultKind};
use super::model_changes::ModelChanges;
use crate::load::get_unix_time;
use crate::status::{ChainStatus, ClusterStatus};
use crate::wait_until;
use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::Rng;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// This share of the faults lasts until the remaining nodes serve again, or [`LONG_FAULT_LIMIT`] at most.
const LONG_FAULT_SHARE: f64 = 0.35;
const LONG_FAULT_LIMIT: Duration = Duration::from_secs(18);
/// Longer than the detection of a silent stage takes.
const LONG_FAULT_MINIMUM: Duration = Duration::from_secs(6);
const SHORT_FAULT_SECONDS: std::ops::Range<f64> = 0.0..3.0;
/// This share of the faults comes with a burst of twice as many requests as there are slots.
const BURST_SHARE: f64 = 0.3;
/// While a draft model serves, this share of the faults is aimed at its node.
const DRAFTER_SHARE: f64 = 0.25;
const ELECTION_LIMIT: Duration = Duration::from_secs(15);
const PHASE_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Debug, clap::Args)]
pub struct CampaignOptions {
    /// The number of faults that each cluster gets
    #[arg(long = "faults-per-cluster", value_name = "N", default_value_t = 25)]
    pub fault_count: usize,
    /// The kinds of fault to draw from, separated by commas [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    pub kinds: Vec<FaultKind>,
    /// Injects each fault during a drain, a lower memory budget, a `model set` or a restoration of slots, on slow links
    #[arg(long = "during-changes")]
    pub is_during_changes: bool,
    /// Precedes each fault with a change to a model of another depth and context, beside chains on demand or replicas, a
    /// draft model and an added model. The default faults then leave the disks intact
    #[arg(long = "model-changes", conflicts_with = "is_during_changes")]
    pub has_model_changes: bool,
}

#[derive(Clone, Copy, Debug)]
enum Role {
    FirstStage,
    MiddleStage,
    LastStage,
    Leader,
    ClientNode,
    ModelSource,
    Drafter,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// A new chain is committed and its stages fetch and load.
    Load,
    /// The leader has just reported a new chain as active.
    Activation,
    Prefill,
    Decode,
}

const ROLES: [Role; 6] =
    [Role::FirstStage, Role::MiddleStage, Role::LastStage, Role::Leader, Role::ClientNode, Role::ModelSource];
/// A restored or erased disk could lose the only copy of a model that has just been selected.
const MODEL_CHANGE_KINDS: [FaultKind; 6] = [
    FaultKind::Kill,
    FaultKind::Pause,
    FaultKind::Partition,
    FaultKind::OutboundLoss,
    FaultKind::HopCut,
    FaultKind::OwnerPause,
];
const PHASES: [Phase; 6] =
    [Phase::Load, Phase::Activation, Phase::Prefill, Phase::Prefill, Phase::Decode, Phase::Decode];

/// Forms the cluster and injects faults. `counts` gets the number of faults of each kind, role and phase, and their
/// total under `all`. A kill that only provokes a new plan is not counted.
pub async fn run_campaign(
    harness: &mut Harness,
    options: &CampaignOptions,
    counts: &mut BTreeMap<String, usize>,
) -> Result<()> {
    let default_kinds = if options.has_model_changes { &MODEL_CHANGE_KINDS } else { FaultKind::value_variants() };
    let mut kinds = Vec::from(if options.kinds.is_empty() { default_kinds } else { &options.kinds });
    if kinds.contains(&FaultKind::ClockJump) {
        harness.enable_clock_jumps()?;
    }
    let mut status = harness.form_cluster().await?;
    if options.kinds.is_empty() && status.sum_on_disk_bytes() == 0 {
        kinds.retain(|kind| !kind.targets_expert_reads());
    }
    let mut model_changes =
        options.has_model_changes.then(|| ModelChanges::start_changes(harness, &status)).transpose()?;
    if model_changes.is_none() {
        harness.start_load(&harness.list_started_nodes());
    }
    for _ in 0..options.fault_count {
        if let Some(model_changes) = &mut model_changes {
            *counts.entry(model_changes.change_model(harness).await?).or_default() += 1;
            status = harness.wait_until_recovered().await?;
        }
        for node_index in harness.list_started_nodes() {
            if !harness.get_snapshot_path(node_index).exists() {
                harness.take_snapshot(node_index)?;
            }
        }
        let kind = *kinds.choose(&mut harness.random).expect("not empty");
        let role = match status.find_serving_drafter() {
            Some(_) if harness.random.random_bool(DRAFTER_SHARE) => Role::Drafter,
            _ => *ROLES.choose(&mut harness.random).expect("not empty"),
        };
        let phase = *PHASES.choose(&mut harness.random).expect("not empty");
        let change = match options.is_during_changes {
            true => Some(RunningChange::start_change(harness, &status).await?),
            false => None,
        };
        let fault_time = get_unix_time();
        let labels = match &change {
            Some(change) => run_fault_during_change(harness, change, kind, role).await?,
            None => run_fault(harness, &status, kind, role, phase).await?,
        };
        for label in labels {
            *counts.entry(label).or_default() += 1;
        }
        if recover_if_required(harness, fault_time).await? {
            *counts.entry("recover".to_owned()).or_default() += 1;
        }
        if let Some(change) = change {
            change.finish_and_revert(harness).await?;
        }
        status = harness.wait_until_recovered().await?;
        if let Some(model_changes) = &model_changes {
            model_changes.wait_for_added_model(harness).await?;
        }
        if status.count_serving_slots() < harness.get_session_count() {
            *counts.entry("fewer slots under a penalty".to_owned()).or_default() += 1;
        }
    }
    Ok(())
}

/// Returns the labels under which the fault counts.
async fn run_fault(
    harness: &mut Harness,
    status: &ClusterStatus,
    mut kind: FaultKind,
    role: Role,
    mut phase: Phase,
) -> Result<[String; 4]> {
    let serving_chains: Vec<_> = status.list_serving_chains().collect();
    let mut chain = (*serving_chains.choose(&mut harness.random).expect("the cluster has recovered")).clone();
    let (mut status, mut provocation) = (status.clone(), None);
    if matches!(phase, Phase::Load | Phase::Activation) {
        provocation = provoke_new_plan(harness, &status, &chain).await?;
        match wait_for_new_chain(harness, &status, phase, provocation.is_some()).await? {
            Some((new_status, new_chain)) => (status, chain) = (new_status, new_chain),
            None => phase = Phase::Decode,
        }
    }
    let started_nodes = harness.list_started_nodes();
    let client_index = *started_nodes.choose(&mut harness.random).expect("a node is started");
    let (node_index, neighbour_index) = select_nodes(harness, &status, &chain, role, client_index)?;
    if !is_within_guarantee(harness, &status, kind, node_index) {
        kind = FaultKind::PowerLoss;
    }
    harness.add_note(format!("aiming at {role:?} during {phase:?}"));
    if harness.random.random_bool(BURST_SHARE) {
        for &index in started_nodes.iter().cycle().take(2 * harness.get_session_count() as usize) {
            let (prompt_bytes, max_tokens) = (harness.random.random_range(8..300), harness.random.random_range(1..40));
            harness.send_request(index, prompt_bytes, max_tokens);
        }
    }
    match phase {
        Phase::Prefill => {
            harness.send_request(client_index, CONTEXT_TOKENS as usize * 7 / 8, 16);
            tokio::time::sleep(Duration::from_millis(harness.random.random_range(20..250))).await;
        }
        // An error means that the request has ended without a token, which the checker judges.
        Phase::Decode => drop(harness.send_request(client_index, 30, 120).changed().await),
        Phase::Load | Phase::Activation => drop(harness.send_request(client_index, 30, 40)),
    }
    let fault = harness.inject_fault(kind, node_index, neighbour_index).await?;
    hold_fault(harness, &fault, kind).await?;
    harness.undo_fault(fault).await?;
    if let Some(fault) = provocation.filter(|fault| !harness.cluster.nodes[fault.node_index].is_started()) {
        harness.undo_fault(fault).await?;
    }
    Ok(["all".to_owned(), format!("kind {kind:?}"), format!("role {role:?}"), format!("phase {phase:?}")])
}

/// Aims at a role in any old or new chain. Returns the labels under which the fault counts.
async fn run_fault_during_change(
    harness: &mut Harness,
    change: &RunningChange,
    mut kind: FaultKind,
    role: Role,
) -> Result<[String; 4]> {
    let (status, phase) = change.wait_for_random_phase(harness).await?;
    let chains = Vec::from_iter(status.chains.iter().chain(&status.pending_chains));
    let chain = chains.choose(&mut harness.random).context("the change has left no chain")?;
    let client_index = *harness.list_started_nodes().choose(&mut harness.random).expect("a node is started");
    let (node_index, neighbour_index) = select_nodes(harness, &status, chain, role, client_index)?;
    if !is_within_guarantee(harness, &status, kind, node_index) {
        kind = FaultKind::PowerLoss;
    }
    harness.add_note(format!("aiming at {role:?} of epoch {} during {phase}", chain.epoch));
    let fault = harness.inject_fault(kind, node_index, neighbour_index).await?;
    hold_fault(harness, &fault, kind).await?;
    harness.undo_fault(fault).await?;
    Ok(["all".to_owned(), format!("kind {kind:?}"), format!("role {role:?}"), format!("phase {phase}")])
}

/// Kills a stage of `chain`, if the remaining nodes can then commit a plan.
async fn provoke_new_plan(
    harness: &mut Harness,
    status: &ClusterStatus,
    chain: &ChainStatus,
) -> Result<Option<ActiveFault>> {
    if status.voters.len() < 3 {
        return Ok(None);
    }
    let stage = chain.stages.choose(&mut harness.random).expect("a chain has stages");
    let node_index = harness.find_node(&stage.node)?;
    harness.inject_fault(FaultKind::Kill, node_index, node_index).await.map(Some)
}

/// Polls the leader until a chain newer than `earlier` is in `phase`. Returns `None` if that is not seen in time.
async fn wait_for_new_chain(
    harness: &mut Harness,
    earlier: &ClusterStatus,
    phase: Phase,
    is_provoked: bool,
) -> Result<Option<(ClusterStatus, ChainStatus)>> {
    let deadline = Instant::now() + LONG_FAULT_LIMIT;
    let mut observer_index = harness.list_started_nodes()[0];
    while is_provoked && Instant::now() < deadline {
        let status = harness.cluster.nodes[observer_index].endpoint.fetch_status().await?;
        let chains = if phase == Phase::Load { &status.pending_chains } else { &status.chains };
        if let Some(chain) = chains.iter().find(|chain| chain.epoch > earlier.epoch) {
            return Ok(Some((status.clone(), chain.clone())));
        }
        let leader_index = status.leader.map(|name| harness.find_node(&name)).transpose()?;
        observer_index =
            leader_index.filter(|&index| harness.cluster.nodes[index].is_started()).unwrap_or(observer_index);
        tokio::time::sleep(PHASE_POLL_INTERVAL).await;
    }
    Ok(None)
}

/// Returns the node that has `role`, or the client's node if that one is down, and a node to which it has a link: that
/// of the next stage, or another member of its group.
fn select_nodes(
    harness: &mut Harness,
    status: &ClusterStatus,
    chain: &ChainStatus,
    role: Role,
    client_index: usize,
) -> Result<(usize, usize)> {
    let stage_nodes = chain.stages.iter().map(|stage| harness.find_node(&stage.node)).collect::<Result<Vec<_>>>()?;
    let node_index = match (role, &status.leader) {
        (Role::FirstStage, _) => stage_nodes[0],
        (Role::MiddleStage, _) => stage_nodes[stage_nodes.len() / 2],
        (Role::LastStage, _) => stage_nodes[stage_nodes.len() - 1],
        (Role::Leader, Some(name)) => harness.find_node(name)?,
        (Role::ClientNode | Role::Leader, _) => client_index,
        (Role::ModelSource, _) => 0,
        (Role::Drafter, _) => {
            status.find_serving_drafter().map_or(Ok(client_index), |drafter| harness.find_node(&drafter.node))?
        }
    };
    let node_index = if harness.cluster.nodes[node_index].is_started() { node_index } else { client_index };
    let next_position = stage_nodes.iter().position(|&index| index == node_index).map_or(0, |position| position + 1);
    let layers = next_position.checked_sub(1).map(|position| chain.stages[position].get_layers());
    let is_peer =
        |position: &usize| Some(chain.stages[*position].get_layers()) == layers && position + 1 != next_position;
    let peer_position = (0..stage_nodes.len()).filter(is_peer).collect::<Vec<_>>().choose(&mut harness.random).copied();
    Ok((node_index, stage_nodes[peer_position.unwrap_or(next_position % stage_nodes.len())]))
}

/// Whether the identity of the node `name` has not been erased with a disk.
fn is_intact(harness: &Harness, name: &str) -> bool {
    harness.cluster.nodes.iter().any(|node| node.name == name)
}

fn count_intact_voters(harness: &Harness, status: &ClusterStatus) -> usize {
    status.voters.iter().filter(|name| is_intact(harness, name)).count()
}

/// A committed plan is only promised to survive while the other voters, with their disks, are a majority.
fn is_within_guarantee(harness: &Harness, status: &ClusterStatus, kind: FaultKind, node_index: usize) -> bool {
    let is_voter = status.voters.contains(&harness.cluster.nodes[node_index].name);
    let loses_state = matches!(kind, FaultKind::EmptyDisk | FaultKind::OldDisk);
    !(loses_state && is_voter) || count_intact_voters(harness, status) - 1 > status.voters.len() / 2
}

/// A restarted voter needs answers from `n - majority + 1` of the `n` voters besides itself. If erased disks leave too
/// few for that, and the voters that have run since `fault_time` are no majority, the documented way out is
/// `layerpool recover`, which status must then recommend. Returns whether it was run.
async fn recover_if_required(harness: &mut Harness, fault_time: f64) -> Result<bool> {
    let endpoint = &harness.cluster.nodes[0].endpoint;
    // A leader that has lost its quorum stays in status for some seconds, so its presence proves nothing.
    let check_voters = async || {
        let status = endpoint.fetch_status().await?;
        let (voter_count, intact_count) = (status.voters.len(), count_intact_voters(harness, &status));
        let can_confirm = intact_count == voter_count || intact_count > voter_count.div_ceil(2);
        ensure!(voter_count > 0 && can_confirm, "the voters are {:?}", status.voters);
        Ok(())
    };
    if wait_until("erased voters are replaced", ELECTION_LIMIT, check_voters).await.is_ok() {
        return Ok(false);
    }
    let status = endpoint.fetch_status().await?;
    let has_restarted = |name: &str| {
        let is_restart = |outage: &Outage| outage.kind == OutageKind::ApiDown && outage.start_time >= fault_time;
        harness.recorder.lock().outages.iter().any(|outage| is_restart(outage) && outage.host == get_host_name(name))
    };
    let running_count = status.voters.iter().filter(|name| is_intact(harness, name) && !has_restarted(name)).count();
    if status.leader.is_some() || status.voters.is_empty() || running_count > status.voters.len() / 2 {
        return Ok(false);
    }
    let recommends_recovery = |status: &ClusterStatus| status.explanation.contains("layerpool recover");
    harness.cluster.wait_for_status("status recommends recover", ELECTION_LIMIT, recommends_recovery).await?;
    harness.add_note("recover");
    harness.cluster.nodes[0].run_cli(&["recover"])?;
    Ok(true)
}

async fn hold_fault(harness: &mut Harness, fault: &ActiveFault, kind: FaultKind) -> Result<()> {
    let short_duration = Duration::from_secs_f64(harness.random.random_range(SHORT_FAULT_SECONDS));
    let is_observer = |index: &usize| *index != fault.node_index || kind.leaves_node_reachable();
    let observer_index = harness.list_started_nodes().into_iter().find(is_observer);
    let Some(observer_index) = observer_index.filter(|_| harness.random.random_bool(LONG_FAULT_SHARE)) else {
        return harness.monitor_nodes(short_duration).await;
    };
    harness.monitor_nodes(LONG_FAULT_MINIMUM).await?;
    let endpoint = &harness.cluster.nodes[observer_index].endpoint;
    let check_repaired = async || {
        let status = endpoint.fetch_status().await?;
        ensure!(status.state == "serving" && status.pending_chains.is_empty(), "the state is {}", status.state);
        Ok(())
    };
    // Too few nodes may remain for a repair; the recovery after the fault is what is required.
    if wait_until("the cluster is repaired", LONG_FAULT_LIMIT - LONG_FAULT_MINIMUM, check_repaired).await.is_err() {
        harness.add_note("not repaired while the fault lasted");
    }
    harness.monitor_nodes(short_duration / 3).await
}
