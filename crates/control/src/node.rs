//! One node's control plane as a state machine without I/O.
//!
//! The caller passes inputs to the `handle_*` and `set_*` methods and then calls [`ControlNode::advance_time`], which
//! it also does at the deadline that the previous call returned. Time is the monotonic time since the process started.

use crate::{
    ControlView,
    cluster_clock::ClusterClock,
    commands::{Commands, Request, RequestResult},
    consensus::{Consensus, ConsensusMessage, DurableState},
    coordinator::{Coordinator, PlanJob, PlanOutcome},
    distribution::{Fetcher, REPETITION_DELAY, list_tree_children},
    members::{Members, has_same_live_members, list_live_peers},
    message::{Command, Message},
    removal_copies::RemovalCopies,
    reporter::{Reporter, STARTUP_PERIOD},
    state::{Entry, State, Version},
    view::{Exclusion, LocalStatus, build_view},
};
use layerpool_membership::HopError;
use layerpool_planner::{Hop, get_usable_bytes};
use layerpool_transport::{ClusterSecret, Incompatibility};
use layerpool_types::{Availability, LinkEstimate, NodeId, WorkerReport, format_size};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeSet, sync::Arc, time::Duration};

const MERGE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const REFUSAL_NOTICE_INTERVAL: Duration = Duration::from_millis(200);

/// What the caller must do after [`ControlNode::advance_time`].
#[derive(Default)]
pub struct Effects {
    pub messages: Vec<(NodeId, Message)>,
    /// To sync and then report through `handle_write_result`.
    pub write: Option<DurableState>,
    /// To run on another thread and then report through `handle_plan_outcome`.
    pub plan_jobs: Vec<PlanJob>,
    /// To measure and then report through `handle_hop_result`.
    pub hops: Vec<Hop>,
    /// To check and then report through `handle_path_check`.
    pub path_checks: Vec<Hop>,
    /// Present when the committed state has changed.
    pub committed: Option<Entry>,
    /// Present when the view may have changed.
    pub view: Option<ControlView>,
    pub results: Vec<RequestResult>,
    pub deadline: Duration,
}

pub struct ControlNode {
    id: NodeId,
    /// Distinguishes replies to this process from replies to its predecessors.
    start_id: u64,
    random: ChaCha8Rng,
    members: Arc<Members>,
    consensus: Consensus,
    fetcher: Fetcher,
    reporter: Reporter,
    clock: ClusterClock,
    commands: Commands,
    removal_copies: RemovalCopies,
    coordinator: Option<Coordinator>,
    /// The process started from a stored state, and has not met a running leader since.
    is_cold_start: bool,
    exclusion: Option<Exclusion>,
    other_release_nodes: BTreeSet<NodeId>,
    /// Has sent `VoterCannotWrite` since a leader last answered this node.
    blocked_voter: Option<NodeId>,
    /// Sent to a leader that still answers this node, since the only disk with the removal may have been lost.
    own_removal: Option<Command>,
    /// The secret in the data directory, which a rotation may have replaced.
    join_secret: Option<ClusterSecret>,
    /// While this is the committed version, `join_secret` is newer than that state's secret.
    outdated_version: Option<Version>,
    merge_due: Duration,
    refusal_notice_due: Duration,
    /// When the latest announcement is repeated.
    announcement_due: Option<Duration>,
    published_state: Option<Entry>,
    /// The inputs of the last view; `None` if the view is outdated.
    published_view: Option<LocalStatus>,
}

impl ControlNode {
    /// `is_new_cluster` states that `durable` was created by this process.
    pub fn new(id: NodeId, durable: DurableState, is_new_cluster: bool, seed: [u8; 32]) -> Self {
        let mut random = ChaCha8Rng::from_seed(seed);
        let start_id = random.random();
        let is_removed = durable.removed_id == Some(id);
        Self {
            id,
            start_id,
            members: Arc::default(),
            consensus: Consensus::new(id, durable, is_new_cluster, ChaCha8Rng::from_rng(&mut random)),
            fetcher: Fetcher::new(id, start_id, ChaCha8Rng::from_rng(&mut random)),
            reporter: Reporter::new(id, start_id),
            clock: ClusterClock::default(),
            commands: Commands::new(id, start_id),
            removal_copies: RemovalCopies::default(),
            coordinator: None,
            is_cold_start: !is_new_cluster,
            exclusion: is_removed.then_some(Exclusion::Removed),
            other_release_nodes: BTreeSet::new(),
            blocked_voter: None,
            own_removal: is_removed.then_some(Command::RepeatRemoval { has_left: false }),
            join_secret: None,
            outdated_version: None,
            merge_due: Duration::ZERO,
            refusal_notice_due: Duration::ZERO,
            announcement_due: None,
            published_state: None,
            published_view: None,
            random,
        }
    }

    /// With `is_new`, the user has just supplied `secret`. Unless it is known to be replaced, it is in force until the
    /// members have updated the state.
    pub fn set_join_secret(&mut self, secret: ClusterSecret, is_new: bool) {
        let committed = self.consensus.get_committed();
        let is_newer = is_new && self.consensus.get_unmerged().is_unknown_secret(&secret, committed);
        (self.join_secret, self.outdated_version) = (Some(secret), is_newer.then_some(committed.version));
    }

    pub fn build_enforced_state(&self) -> State {
        let mut state = self.consensus.build_enforced_state();
        if let Some(secret) = self.join_secret.filter(|_| self.has_outdated_secret()) {
            state.rotate_secret(secret);
        }
        state
    }

    fn has_outdated_secret(&self) -> bool {
        self.outdated_version == Some(self.consensus.get_committed().version)
    }

    pub fn set_members(&mut self, members: Arc<Members>) {
        // Only a view without a leader depends on gossip, and only on which members are alive.
        self.published_view
            .take_if(|status| status.leader.is_none() && !has_same_live_members(&self.members, &members));
        self.members = members;
    }

    /// `reasons` say why recent connections to reachable nodes were refused.
    pub fn set_incompatibilities(&mut self, reasons: impl Iterator<Item = Incompatibility>) {
        let find_exclusion = |reason| match reason {
            Incompatibility::LocalRevoked => Some(Exclusion::Removed),
            Incompatibility::WireVersion(_) => Some(Exclusion::OtherRelease),
            _ => None,
        };
        // A removal is permanent.
        let removal = self.exclusion.filter(|exclusion| *exclusion == Exclusion::Removed);
        self.exclusion = reasons.filter_map(find_exclusion).max().max(removal);
    }

    /// `nodes` are members that have recently shown another wire version.
    pub fn set_other_release_nodes(&mut self, nodes: BTreeSet<NodeId>) {
        self.other_release_nodes = nodes;
    }

    pub fn set_report(&mut self, now: Duration, report: WorkerReport) {
        self.reporter.set_report(now, report);
    }

    /// The result appears in [`Effects::results`] under `request_id`.
    pub fn submit_request(&mut self, now: Duration, request_id: u64, request: Request) {
        // A recovery declares the absent machines lost, so repairs need not wait for them.
        self.is_cold_start &= !matches!(request, Request::Recover);
        self.published_view.take_if(|_| matches!(request, Request::EnforceRevocations(_)));
        self.commands.submit_request(now, request_id, request);
    }

    /// `version` is the highest that gossip has carried.
    pub fn handle_beacon(&mut self, now: Duration, version: Version) {
        self.fetcher.handle_rumor(now, version, self.consensus.get_committed());
    }

    /// The machine has slept, so what this node last heard from the leader is of any age.
    pub fn handle_wake(&mut self, now: Duration) {
        self.consensus.resign_leadership(now);
        self.reporter.repeat_confirmation(now);
    }

    /// The machine of `node` has answered that no process listens.
    pub fn handle_refused_connection(&mut self, now: Duration, node: NodeId) {
        let committed = self.consensus.get_committed();
        let mut chains = committed
            .iter_all_chains()
            .filter(|(_, _, status)| !status.is_pending() && status.outage_start_ms.is_none());
        let is_sole_stage = chains.any(|(_, chain, _)| chain.stages.iter().all(|stage| stage.node == node));
        drop(chains);
        if let Some(leader) = committed.header.leader.filter(|_| is_sole_stage && now >= self.refusal_notice_due) {
            self.refusal_notice_due = now + REFUSAL_NOTICE_INTERVAL * committed.get_timeout_factor();
            self.consensus.outbox.send_message(leader, Message::ConnectionRefused(node));
        }
    }

    pub fn handle_write_result(&mut self, now: Duration, is_synced: bool) {
        self.consensus.handle_write_result(now, is_synced);
    }

    pub fn handle_plan_outcome(&mut self, now: Duration, outcome: PlanOutcome) {
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.handle_plan_outcome(now, outcome);
        }
    }

    pub fn handle_hop_result(&mut self, now: Duration, hop: Hop, result: Result<LinkEstimate, HopError>) {
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.handle_hop_result(now, hop, result);
        }
    }

    pub fn handle_path_check(&mut self, hop: Hop, result: Result<(), HopError>) {
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.handle_path_check(hop, result);
        }
    }

    pub fn handle_message(&mut self, now: Duration, from: NodeId, message: Message) {
        let committed = self.consensus.get_committed().clone();
        let reply = match message {
            Message::Command(_) if committed.is_removed(&from) => build_removal_notice(&committed, &from),
            _ if committed.is_removed(&from) => return,
            Message::Consensus(message) => {
                self.published_view.take_if(|_| matches!(message, ConsensusMessage::Departure));
                return self.consensus.handle_message(now, from, message);
            }
            Message::Announce { version } => {
                return self.fetcher.handle_announcement(now, from, version, committed.version);
            }
            Message::Fetch { start_id, base } => {
                let delta = (committed.version > base).then(|| committed.compute_delta(base));
                Message::FetchReply { start_id, version: committed.version, delta }
            }
            Message::FetchReply { start_id, version, delta } => {
                if let Some(delta) = delta {
                    self.consensus.handle_committed_delta(now, *delta);
                }
                let own_version = self.consensus.get_committed().version;
                if start_id == self.start_id && version <= own_version {
                    self.reporter.add_witness(from);
                }
                self.fetcher.handle_reply(now, from);
                return self.fetcher.handle_announcement(now, from, version, own_version);
            }
            Message::Ping => self.reporter.build_report(now),
            Message::ReportReply { start_id, sequence, version } => {
                if start_id == self.start_id && version.get_log_rank() >= self.get_term_start() {
                    self.reporter.handle_reply(now, sequence, version);
                    self.is_cold_start &= from == self.id;
                    self.blocked_voter = None;
                    if let Some(command) = self.own_removal.clone() {
                        self.consensus.outbox.send_message(from, Message::Command(command));
                    }
                }
                return self.fetcher.handle_rumor(now, version, &committed);
            }
            Message::BudgetCheck { check_id, memory_bytes, disk_bytes } => {
                Message::BudgetCheckReply { check_id, result: self.check_budgets(memory_bytes, disk_bytes) }
            }
            Message::LeaderSilent { leader, silence } => {
                return self.consensus.suspect_leader(now, leader, now.saturating_sub(silence));
            }
            Message::ConnectionFailed | Message::Fragment(_) => return,
            Message::VoterCannotWrite => return self.blocked_voter = Some(from),
            Message::RemovalNotice { has_left } => {
                self.consensus.store_own_removal();
                self.own_removal = Some(Command::RepeatRemoval { has_left });
                return self.exclusion = Some(Exclusion::Removed);
            }
            Message::RemovalStored => {
                self.consensus.store_own_removal();
                self.commands.handle_removal_copy();
                return self.exclusion = Some(Exclusion::Removed);
            }
            Message::BarrierReply { id, version } => {
                self.commands.handle_barrier_reply(id, version);
                return self.fetcher.handle_announcement(now, from, version, committed.version);
            }
            Message::Report { .. }
            | Message::BudgetCheckReply { .. }
            | Message::Command(_)
            | Message::Barrier(_)
            | Message::ConnectionRefused(_) => {
                match &mut self.coordinator {
                    Some(coordinator) => coordinator.handle_message(now, from, message, &mut self.consensus),
                    None if from != self.id && self.consensus.is_blocked_by_disk() => {
                        self.consensus.outbox.send_message(from, Message::VoterCannotWrite);
                    }
                    // The sender's state may name a former leader.
                    None if from != self.id && committed.header.leader != Some(self.id) => {
                        self.consensus.outbox.send_message(from, Message::Announce { version: committed.version });
                    }
                    None => {}
                }
                return;
            }
        };
        self.consensus.outbox.send_message(from, reply);
    }

    pub fn advance_time(&mut self, now: Duration, unix_seconds: u64) -> Effects {
        let mut effects = Effects::default();
        loop {
            self.run_components(now, unix_seconds, &mut effects);
            let mut messages = self.consensus.outbox.take_messages();
            let own_messages: Vec<_> = messages.extract_if(.., |(to, _)| *to == self.id).collect();
            effects.messages.append(&mut messages);
            if own_messages.is_empty() {
                break;
            }
            for (_, message) in own_messages {
                self.handle_message(now, self.id, message);
            }
        }
        effects.write = self.consensus.poll_write(now);
        effects.results = self.commands.take_results();
        let committed = self.consensus.get_committed();
        let exclusion = committed.is_removed(&self.id).then_some(Exclusion::Removed).or(self.exclusion);
        // A removed node would learn of no later revocation or plan.
        let is_member = exclusion != Some(Exclusion::Removed);
        let (leader, is_confirmed) =
            (self.get_leader(now).filter(|_| is_member), self.reporter.is_confirmed() && is_member);
        let is_starting = now < STARTUP_PERIOD;
        let blocked_voter = self.consensus.is_blocked_by_disk().then_some(self.id).or(self.blocked_voter);
        let is_confirmed_by_leader = is_confirmed && self.reporter.is_confirmed_by_leader();
        let status =
            LocalStatus { leader, is_confirmed, is_confirmed_by_leader, is_starting, blocked_voter, exclusion };
        if self.published_view.replace(status) != Some(status) {
            let view = effects.view.insert(build_view(self.id, &self.build_enforced_state(), &self.members, status));
            // The state keeps a departed voter until it is replaced.
            let links = view.access.list_links().filter(|link| self.consensus.get_unmerged().removes_node(&link.node));
            view.access.suspended_keys.extend(Vec::from_iter(links.map(|link| link.id)));
            view.access.uncommitted_revocations = self.consensus.get_unmerged().list_revocations();
            view.unmerged_models = self.consensus.get_unmerged().list_retained_models();
        }
        let deadlines = [
            self.consensus.get_deadline(),
            self.fetcher.get_deadline(committed.version),
            self.commands.get_deadline(),
            self.removal_copies.get_deadline(),
            self.announcement_due,
            (!self.consensus.get_unmerged().is_empty()).then_some(self.merge_due),
            self.coordinator.as_ref().map(Coordinator::get_deadline),
        ];
        effects.deadline = deadlines.into_iter().flatten().fold(self.reporter.get_deadline(), Duration::min);
        self.reporter.set_run_deadline(now, effects.deadline);
        effects
    }

    fn run_components(&mut self, now: Duration, unix_seconds: u64, effects: &mut Effects) {
        self.consensus.set_unix_seconds(unix_seconds);
        self.consensus.handle_tick(now, list_live_peers(&self.members, self.id));
        if self.exclusion == Some(Exclusion::Removed) {
            self.commands.handle_own_removal();
        }
        self.commands.advance_commands(now, self.get_leader(now), &mut self.consensus);
        let leader_term = self.consensus.get_leader_term();
        self.coordinator.take_if(|coordinator| Some(coordinator.get_term()) != leader_term);
        let (committed, base) = (self.consensus.get_committed().clone(), self.consensus.get_delta_base());
        self.clock.record_state(now, &committed);
        if leader_term.is_some() {
            let coordinator = self.coordinator.get_or_insert_with(|| {
                Coordinator::new(
                    now,
                    self.clock,
                    &committed,
                    self.is_cold_start,
                    ChaCha8Rng::from_rng(&mut self.random),
                )
            });
            coordinator.set_other_release_nodes(&self.other_release_nodes);
            coordinator.advance_coordination(now, unix_seconds, &self.members, &mut self.consensus, effects);
        }
        self.send_unmerged_changes(now);
        let outbox = &mut self.consensus.outbox;
        let previous = self.published_state.replace(committed.clone());
        let is_new_state = previous.as_ref().is_none_or(|previous| previous.version != committed.version);
        if is_new_state {
            if let Some(previous) = previous.filter(|_| committed.header.voters.contains_node(&self.id)) {
                let nodes = committed.nodes.iter_rows();
                for (node, _) in nodes.filter(|(node, record)| record.is_removed && previous.is_admitted(node)) {
                    outbox.send_message(node, build_removal_notice(&committed, &node));
                    self.removal_copies.add_removal(now, node, committed.version);
                }
            }
            effects.committed = Some(committed.clone());
            self.published_view = None;
        }
        if is_new_state || self.announcement_due.is_some_and(|due| now >= due) {
            for child in list_tree_children(self.id, &committed, &self.members) {
                outbox.send_message(child, Message::Announce { version: committed.version });
            }
            self.announcement_due =
                (is_new_state && committed.get_timeout_factor() == 1).then_some(now + REPETITION_DELAY);
        }
        self.fetcher.send_fetch(now, &committed, base, &self.members, outbox);
        self.reporter.advance_reporting(now, &committed, &self.members, outbox);
        self.removal_copies.send_notices(now, self.id, &self.members, &mut self.consensus);
    }

    fn send_unmerged_changes(&mut self, now: Duration) {
        if let Some(secret) = self.join_secret.filter(|_| !self.has_outdated_secret()) {
            self.consensus.add_join_secret(secret);
        }
        let (changes, committed) = (self.consensus.get_unmerged(), self.consensus.get_committed());
        if now >= self.merge_due && !changes.is_empty() {
            self.merge_due = now + MERGE_RETRY_INTERVAL;
            if let Some(leader) = committed.header.leader {
                for command in Vec::from_iter(changes.build_commands()) {
                    self.consensus.outbox.send_message(leader, Message::Command(command));
                }
            }
        }
    }

    fn get_leader(&self, now: Duration) -> Option<NodeId> {
        let committed = self.consensus.get_committed();
        committed.header.leader.filter(|_| self.reporter.has_leader(now, committed))
    }

    /// Ranks below every entry of the committed term, and above every entry of a deposed leader.
    fn get_term_start(&self) -> (u64, u64, u64) {
        Version { index: 0, ..self.consensus.get_committed().version }.get_log_rank()
    }

    /// Returns this node's declared budget if it can hold its part of a plan.
    fn check_budgets(&self, memory_bytes: u64, disk_bytes: u64) -> Result<u64, String> {
        let facts = &self.members.get(&self.id).ok_or("it has not declared a budget")?.facts;
        let describe_excess = |bytes, resource, budget_bytes| {
            Err(format!("{} exceeds its {resource} budget of {}", format_size(bytes), format_size(budget_bytes)))
        };
        if matches!(facts.availability, Availability::Paused | Availability::MemoryPressure) {
            Err("it has given up its memory".into())
        } else if memory_bytes > get_usable_bytes(facts.budget_bytes) {
            describe_excess(memory_bytes, "usable memory", get_usable_bytes(facts.budget_bytes))
        } else if disk_bytes > facts.disk_budget_bytes {
            describe_excess(disk_bytes, "disk", facts.disk_budget_bytes)
        } else {
            Ok(facts.budget_bytes)
        }
    }
}

fn build_removal_notice(state: &State, node: &NodeId) -> Message {
    Message::RemovalNotice { has_left: state.nodes.get_row(node).is_some_and(|record| record.has_left()) }
}
