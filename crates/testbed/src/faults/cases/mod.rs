//! Scripted scenarios. Each has limits of its own, on top of the promises that every history is checked against.

mod change_faults;
mod clients;
mod disks;
mod durability;
mod experts;
mod isolation;
mod maintenance;
mod outages;
mod paths;
mod short_outages;
mod slow_stages;
mod soak;
mod stage_failures;
mod standbys;
mod takeovers;

use super::{FaultKind, Harness, Topology, changes::PlanChange};
use crate::load::RequestRecord;
use crate::status::{ChainStatus, ClusterStatus};
use anyhow::{Context, Result, ensure};
use experts::{Obstacle, disturb_expert_reads};
use paths::PathFault;
use short_outages::{OUTAGE_SECONDS, outlast_outages, outlast_outages_beside_spare};
use slow_stages::Slowdown;
use std::time::Duration;

/// A plan that has lasted this long is taken as settled.
const SETTLE_DURATION: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Case {
    /// Streams are told within 1 s of the death of a stage, and continue on a replica
    KilledStage,
    /// The same within 6 s when a stage stays paused
    PausedStage,
    /// The same within 6 s when a stage stays cut off
    CutOffStage,
    /// Streams whose plan lists no other chain fail when a repair is committed
    UnlistedRepair,
    /// The same when the first stage stays paused
    UnlistedRepairAfterPause,
    /// The same when it stays cut off
    UnlistedRepairAfterCutOff,
    /// Streams continue on a standby chain within 8 s of the death of a stage, which then returns
    StandbyAfterKill,
    /// The same when that stage is the leader
    StandbyAfterLeaderKill,
    /// The same when a stage is cut off
    StandbyAfterCutOff,
    /// The same when a stage is paused
    StandbyAfterPause,
    /// The same when first and last stages on Wi-Fi are frozen, three times
    RepeatedLids,
    /// The same when all wireless stages leave
    WirelessStagesLeave,
    /// The same when a draining chain loses a stage
    LossDuringDrain,
    /// As many streams as the standby has slots continue within 8 s when all wireless stages leave, and none fails
    WirelessStagesLeaveAtPeak,
    /// The same when a stage restarts after 30 s, and its standby has fewer slots
    RestartBesideSmallerStandby,
    /// Streams continue within 20 s when a stage's paths drop large packets before its standby is copied
    LargePacketLossDuringCopies,
    /// `pause` on a stage frees its memory within 2 s, and streams continue within 4 s
    PauseCommand,
    /// No request waits for over 4 s when the plan changes while long answers keep starting
    ChangeUnderAnswers,
    /// A retry on another node regains its text in under half of the time, after the loss of the client's node
    RetryAfterNodeLoss,
    /// A stage that becomes five times slower is named within 20 s, and its streams move within 60 s
    ThrottledStage,
    /// The same when its owner keeps its core busy
    BusyStageOwner,
    /// No stream fails when a stage is paused for 30 s and no standby can take over
    ShortPause,
    /// The same when it is cut off
    ShortCutOff,
    /// No stream fails when a stage is killed and restarts after 30 s
    ShortRestart,
    /// No stream fails when a stage loses power and restarts
    ShortPowerLoss,
    /// No stream fails when a stage restarts while 48 conversations share the slots
    RestartWithManySessions,
    /// No stream fails when the leader's stage, or another, is paused for 30 s beside a spare that its plan does not list
    ShortPauseBesideSpare,
    /// The same when it is cut off
    ShortCutOffBesideSpare,
    /// The same when it is killed
    ShortRestartBesideSpare,
    /// A conversation stays cached through a power cut, damage, a drain and a lost stage, until it is cleared
    StoredPages,
    /// A spare that has the layers on disk takes over within detection + load time + 2 s
    SpareTakeover,
    /// The same when the dead stage was the leader
    LeaderTakeover,
    /// Requests get an error, and do not wait, when the last reachable copy of a shard is corrupt
    CorruptLastCopy,
    /// A stage that restarts within the grace period keeps its plan and its shards
    QuickRestart,
    /// All nodes lose power, and restore the same plan with no transfer
    Blackout,
    /// After a power cut two of three voters stay off, and status names them until `recover` is run
    VotersStayOff,
    /// No stream fails when the leader dies and the quorum is then lost; the chain also serves after a power cut
    QuorumLoss,
    /// The creator dies with the only model file
    CreatorLoss,
    /// All eight laptops leave, the creator among them
    LaptopsLeave,
    /// A desktop dies with no laptop present, and no disk may hold experts
    EveningFailure,
    /// A workstation dies with no laptop present, and its streams continue with experts on disk
    EveningTakeover,
    /// Two clusters with the same names, swapped addresses and crossed --peer options
    TwoClusters,
    /// Clients that disconnect free their slots within 2 s
    ClientDisconnects,
    /// A client that stops reading frees its slot, disturbs nobody, and continues once it reads again
    ClientStalls,
    /// No stream fails through drain, memory, model set, Ctrl-C, leave and remove
    PlannedChanges,
    /// No stream fails when stages are briefly away while `drain` fetches slowly, and while the streams move
    FaultsDuringDrain,
    /// The same after a lower `memory`
    FaultsDuringMemory,
    /// The same during `model set`
    FaultsDuringModelSet,
    /// The same during a change of context, for which the old chain drains
    FaultsDuringContextChange,
    /// The same while lost slots are restored
    FaultsDuringRestoration,
    /// A repair starts within 30 s when the paths of a stage drop large packets
    LargePacketLoss,
    /// The same when that stage is the leader
    LeaderLargePacketLoss,
    /// The same when they carry 100 kbit/s
    SlowPath,
    /// The same when two adjacent stages cannot reach each other
    IsolatedPair,
    /// The same when large packets are dropped during a fetch
    FetchLargePacketLoss,
    /// The same when a fetch drops to 100 kbit/s
    SlowFetch,
    /// Status names a disk that fills up during a fetch, and no plans loop
    FullDiskFetch,
    /// A pool that is a fifth short serves all slots with experts on disk, until a further machine joins
    ShortPool,
    /// No stream fails when the shards from which a stage reads experts are damaged, truncated and deleted
    DamagedExperts,
    /// Status names a stage whose reads of experts hang
    StalledExperts,
    /// The same when they fail
    UnreadableExperts,
    /// A pool that is short for a dense model reports the missing memory
    ShortPoolDenseModel,
    /// The same when its disks are too slow for experts
    ShortPoolSlowDisks,
    /// The same when they are too small
    ShortPoolSmallDisks,
    /// Full CPU load with shaky Wi-Fi for --soak-minutes; not run unless named
    Soak,
}

impl Case {
    pub fn get_topology(self) -> Topology {
        match self {
            Self::KilledStage | Self::PausedStage | Self::CutOffStage => Topology::Replicas,
            Self::ShortPause | Self::ShortCutOff | Self::RestartWithManySessions => Topology::Pair,
            Self::StoredPages | Self::ShortPauseBesideSpare => Topology::Triple,
            Self::ShortCutOffBesideSpare | Self::ShortRestartBesideSpare => Topology::Triple,
            Self::ShortRestart | Self::ShortPowerLoss | Self::RestartBesideSmallerStandby => Topology::Tight,
            Self::FaultsDuringDrain | Self::FaultsDuringMemory | Self::FaultsDuringContextChange => Topology::Tight,
            Self::FaultsDuringModelSet | Self::FaultsDuringRestoration => Topology::Tight,
            Self::CreatorLoss | Self::TwoClusters | Self::PlannedChanges => Topology::Mixed,
            Self::SpareTakeover | Self::LeaderTakeover | Self::CorruptLastCopy => Topology::Triple,
            Self::QuickRestart | Self::Blackout | Self::VotersStayOff => Topology::Tight,
            Self::ClientDisconnects | Self::ClientStalls => Topology::Pair,
            Self::StandbyAfterKill | Self::StandbyAfterLeaderKill => Topology::Triple,
            Self::StandbyAfterCutOff | Self::StandbyAfterPause => Topology::Triple,
            Self::UnlistedRepair | Self::UnlistedRepairAfterPause | Self::UnlistedRepairAfterCutOff => Topology::Triple,
            Self::RepeatedLids => Topology::Wireless,
            Self::WirelessStagesLeave | Self::WirelessStagesLeaveAtPeak => Topology::NeededLaptops,
            Self::LossDuringDrain => Topology::Large,
            Self::ChangeUnderAnswers => Topology::Pair,
            Self::LargePacketLossDuringCopies | Self::PauseCommand | Self::RetryAfterNodeLoss => Topology::Triple,
            Self::ThrottledStage | Self::BusyStageOwner => Topology::Triple,
            Self::QuorumLoss => Topology::Spacious,
            Self::LargePacketLoss | Self::LeaderLargePacketLoss | Self::SlowPath => Topology::Spacious,
            Self::IsolatedPair => Topology::Wireless,
            Self::FetchLargePacketLoss | Self::SlowFetch => Topology::Triple,
            Self::FullDiskFetch => Topology::Pair,
            Self::LaptopsLeave | Self::EveningFailure | Self::EveningTakeover | Self::Soak => Topology::Studio,
            Self::ShortPool | Self::DamagedExperts | Self::StalledExperts | Self::UnreadableExperts => Topology::Short,
            Self::ShortPoolDenseModel | Self::ShortPoolSlowDisks | Self::ShortPoolSmallDisks => Topology::Short,
        }
    }

    /// The `--extra-sessions` of a case that needs requests in the queue.
    fn get_extra_session_count(self) -> Option<u32> {
        match self {
            Self::KilledStage | Self::PausedStage | Self::CutOffStage => Some(1),
            Self::ShortPause
            | Self::ShortCutOff
            | Self::ShortRestart
            | Self::ShortPowerLoss
            | Self::ShortPauseBesideSpare
            | Self::ShortCutOffBesideSpare
            | Self::ShortRestartBesideSpare => Some(short_outages::EXTRA_SESSION_COUNT),
            Self::ClientDisconnects | Self::ClientStalls => Some(0),
            Self::UnlistedRepair | Self::UnlistedRepairAfterPause | Self::UnlistedRepairAfterCutOff => Some(0),
            _ => None,
        }
    }

    /// Returns what the case measured.
    /// Whether the case is about a loss that costs slots, which experts on disk would save.
    fn needs_fewer_slots(self) -> bool {
        matches!(
            self,
            Self::EveningFailure
                | Self::RestartBesideSmallerStandby
                | Self::WirelessStagesLeaveAtPeak
                | Self::FaultsDuringRestoration
        )
    }

    pub async fn run_script(self, harness: &mut Harness, soak_duration: Duration) -> Result<String> {
        for node in &mut harness.cluster.nodes {
            node.extra_arguments
                .extend(self.get_extra_session_count().map(|count| format!("--extra-sessions={count}")));
        }
        if self.needs_fewer_slots() {
            harness.cluster.prevent_paging();
        }
        match self {
            Self::KilledStage => stage_failures::time_stream_moves(harness, FaultKind::Kill, 1.0).await,
            Self::PausedStage => stage_failures::time_stream_moves(harness, FaultKind::Pause, 6.0).await,
            Self::CutOffStage => stage_failures::time_stream_moves(harness, FaultKind::OutboundLoss, 6.0).await,
            Self::StandbyAfterKill => standbys::continue_on_standby(harness, FaultKind::Kill, false).await,
            Self::StandbyAfterLeaderKill => standbys::continue_on_standby(harness, FaultKind::Kill, true).await,
            Self::StandbyAfterCutOff => standbys::continue_on_standby(harness, FaultKind::OutboundLoss, false).await,
            Self::StandbyAfterPause => standbys::continue_on_standby(harness, FaultKind::Pause, false).await,
            Self::UnlistedRepair => stage_failures::time_stream_errors(harness, FaultKind::Kill, 1, 1.0).await,
            Self::UnlistedRepairAfterPause => {
                stage_failures::time_stream_errors(harness, FaultKind::Pause, 0, 6.0).await
            }
            Self::UnlistedRepairAfterCutOff => {
                stage_failures::time_stream_errors(harness, FaultKind::OutboundLoss, 0, 6.0).await
            }
            Self::ShortPause => outlast_outages(harness, FaultKind::Pause, OUTAGE_SECONDS).await,
            Self::ShortCutOff => outlast_outages(harness, FaultKind::OutboundLoss, OUTAGE_SECONDS).await,
            Self::ShortRestart => short_outages::outlast_restarts(harness, FaultKind::Kill, OUTAGE_SECONDS).await,
            Self::ShortPowerLoss => short_outages::outlast_restarts(harness, FaultKind::PowerLoss, 3).await,
            Self::ShortPauseBesideSpare => outlast_outages_beside_spare(harness, FaultKind::Pause).await,
            Self::ShortCutOffBesideSpare => outlast_outages_beside_spare(harness, FaultKind::OutboundLoss).await,
            Self::ShortRestartBesideSpare => outlast_outages_beside_spare(harness, FaultKind::Kill).await,
            Self::RepeatedLids => takeovers::close_lids(harness).await,
            Self::WirelessStagesLeave => takeovers::remove_wireless_stages(harness, false).await,
            Self::WirelessStagesLeaveAtPeak => takeovers::remove_wireless_stages(harness, true).await,
            Self::RestartBesideSmallerStandby => takeovers::restart_beside_smaller_standby(harness).await,
            Self::RestartWithManySessions => short_outages::restart_with_many_sessions(harness).await,
            Self::LossDuringDrain => takeovers::lose_stage_during_drain(harness).await,
            Self::LargePacketLossDuringCopies => takeovers::drop_large_packets_during_copies(harness).await,
            Self::PauseCommand => takeovers::pause_stage(harness).await,
            Self::ChangeUnderAnswers => takeovers::change_plan_under_answers(harness).await,
            Self::RetryAfterNodeLoss => takeovers::retry_on_another_node(harness).await,
            Self::ThrottledStage => slow_stages::replace_slow_stage(harness, Slowdown::Throttling).await,
            Self::BusyStageOwner => slow_stages::replace_slow_stage(harness, Slowdown::BusyOwner).await,
            Self::StoredPages => durability::follow_stored_pages(harness).await,
            Self::SpareTakeover => stage_failures::time_spare_takeover(harness, false).await,
            Self::LeaderTakeover => stage_failures::time_spare_takeover(harness, true).await,
            Self::CorruptLastCopy => stage_failures::corrupt_last_copies(harness).await,
            Self::QuickRestart => stage_failures::restart_each_stage(harness).await,
            Self::Blackout => outages::restart_all_nodes(harness).await,
            Self::VotersStayOff => outages::recover_without_quorum(harness).await,
            Self::QuorumLoss => outages::serve_without_quorum(harness).await,
            Self::CreatorLoss => outages::lose_creator(harness).await,
            Self::LaptopsLeave => outages::remove_laptops(harness).await,
            Self::EveningFailure => outages::lose_desktop_without_laptops(harness).await,
            Self::EveningTakeover => takeovers::lose_workstation_without_laptops(harness).await,
            Self::TwoClusters => isolation::run_two_clusters(harness).await,
            Self::ClientDisconnects => clients::disconnect_clients(harness).await,
            Self::ClientStalls => clients::stall_client(harness).await,
            Self::PlannedChanges => maintenance::run_planned_changes(harness).await,
            Self::FaultsDuringDrain => change_faults::interrupt_change(harness, PlanChange::Drain).await,
            Self::FaultsDuringMemory => change_faults::interrupt_change(harness, PlanChange::Memory).await,
            Self::FaultsDuringModelSet => change_faults::interrupt_change(harness, PlanChange::ModelSet).await,
            Self::FaultsDuringContextChange => change_faults::interrupt_change(harness, PlanChange::Context).await,
            Self::FaultsDuringRestoration => change_faults::interrupt_change(harness, PlanChange::Restoration).await,
            Self::LargePacketLoss => paths::degrade_stage_path(harness, PathFault::DroppedLargePackets, false).await,
            Self::LeaderLargePacketLoss => {
                paths::degrade_stage_path(harness, PathFault::DroppedLargePackets, true).await
            }
            Self::SlowPath => paths::degrade_stage_path(harness, PathFault::LowRate, false).await,
            Self::IsolatedPair => paths::isolate_adjacent_stages(harness).await,
            Self::FetchLargePacketLoss => paths::degrade_fetch_path(harness, PathFault::DroppedLargePackets).await,
            Self::SlowFetch => paths::degrade_fetch_path(harness, PathFault::LowRate).await,
            Self::FullDiskFetch => disks::fill_disk_during_fetch(harness).await,
            Self::ShortPool => experts::serve_short_pool(harness).await,
            Self::DamagedExperts => disturb_expert_reads(harness, FaultKind::DamagedLiveShards, None).await,
            Self::StalledExperts => disturb_expert_reads(harness, FaultKind::StalledShards, Some("disk")).await,
            Self::UnreadableExperts => disturb_expert_reads(harness, FaultKind::UnreadableShards, Some("read")).await,
            Self::ShortPoolDenseModel => experts::report_shortfall(harness, Obstacle::DenseModel).await,
            Self::ShortPoolSlowDisks => experts::report_shortfall(harness, Obstacle::SlowDisks).await,
            Self::ShortPoolSmallDisks => experts::report_shortfall(harness, Obstacle::SmallDisks).await,
            Self::Soak => soak::run_soak(harness, soak_duration).await,
        }
    }
}

impl Harness {
    /// Forms the cluster, and waits until its plan has settled.
    async fn form_settled_cluster(&mut self) -> Result<ClusterStatus> {
        self.form_cluster().await?;
        self.wait_until_settled().await
    }

    async fn wait_until_settled(&mut self) -> Result<ClusterStatus> {
        let mut earlier = self.wait_until_recovered().await?;
        for _ in 0..10 {
            self.monitor_nodes(SETTLE_DURATION).await?;
            let status = self.wait_until_recovered().await?;
            if (&status.chains, &status.voters) == (&earlier.chains, &earlier.voters) {
                return Ok(status);
            }
            earlier = status;
        }
        anyhow::bail!("the plan or the voters keep changing without any fault")
    }

    fn list_stage_nodes<'a>(&self, chains: impl IntoIterator<Item = &'a ChainStatus>) -> Result<Vec<usize>> {
        chains.into_iter().flat_map(|chain| &chain.stages).map(|stage| self.find_node(&stage.node)).collect()
    }

    fn list_other_nodes(&self, excluded_indices: &[usize]) -> Vec<usize> {
        self.list_started_nodes().into_iter().filter(|index| !excluded_indices.contains(index)).collect()
    }

    fn find_leader(&self, status: &ClusterStatus) -> Result<usize> {
        self.find_node(status.leader.as_deref().context("there is no leader")?)
    }

    /// The node of a stage that is the leader if `is_leader`, and otherwise of one that is not.
    fn select_stage_node(&self, status: &ClusterStatus, is_leader: bool) -> Result<usize> {
        let (stage_nodes, leader) = (self.list_stage_nodes(&status.chains)?, self.find_leader(status)?);
        stage_nodes
            .into_iter()
            .find(|&index| (index == leader) == is_leader)
            .context("the case needs a leader that is a stage")
    }

    async fn fetch_status(&self, node_index: usize) -> Result<ClusterStatus> {
        self.cluster.nodes[node_index].endpoint.fetch_status().await
    }

    /// Stops the load, and returns the requests that ended after `start_time`.
    async fn collect_requests(&mut self, start_time: f64) -> Vec<RequestRecord> {
        self.stop_load().await;
        self.recorder.lock().requests.iter().filter(|record| record.end_time > start_time).cloned().collect()
    }

    /// Stops the load, and fails if a request failed after `start_time`. Returns the number of requests.
    async fn check_no_request_failed(&mut self, start_time: f64) -> Result<usize> {
        let records = self.collect_requests(start_time).await;
        let failures: Vec<_> =
            records.iter().filter(|record| record.has_failed()).map(|record| (&record.node, &record.outcome)).collect();
        ensure!(!records.is_empty(), "no request ended");
        ensure!(
            failures.is_empty(),
            "{} of {} requests failed, the first with {:?}",
            failures.len(),
            records.len(),
            failures[0]
        );
        Ok(records.len())
    }
}

fn check_same_plan(status: &ClusterStatus, expected: &ClusterStatus) -> Result<()> {
    let is_same =
        (status.epoch, &status.chains) == (expected.epoch, &expected.chains) && status.pending_chains.is_empty();
    ensure!(is_same, "the plan changed from {} to {}", expected.describe_state(), status.describe_state());
    Ok(())
}
