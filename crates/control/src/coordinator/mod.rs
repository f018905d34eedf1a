//! The leader's job: it turns gossip, worker reports and commands into the next state.
//!
//! Everything here is rebuilt by each new leader. What must survive a change of leader is in the replicated state.
//!
//! Each step reconciles the deployments in the order of their priority, within the `reservations` of the earlier ones.
//! `observation` reads a chain's reports, `chain_health` decides what is at fault, and `transition` changes its state.
//! `planning` then asks the planner, waits as `grace` says, checks the `candidate`, and `succession` adds it.

mod arrivals;
mod barriers;
mod candidate;
mod chain_health;
mod demand;
mod drafters;
mod grace;
mod hop_faults;
mod hops;
mod job;
mod merges;
mod node_health;
mod observation;
mod paths;
mod planning;
mod preconditions;
mod reservations;
mod slowdown;
mod standby;
mod succession;
mod timer;
mod transition;
mod validation;
mod voters;

pub use job::{PlanJob, PlanOutcome};
#[cfg(any(test, fuzzing))]
pub(crate) use validation::INVALID_PROPOSAL_TEXT;

use crate::{
    NodeRecord, SelectionChange,
    access::AccessChange,
    cluster_clock::ClusterClock,
    commands::compute_removal_key,
    consensus::Consensus,
    deployment::Deployment,
    members::{Members, is_alive},
    message::{Command, Message, Outbox},
    node::Effects,
    retired_chains::ReportedVersions,
    state::State,
};
use barriers::Barriers;
use chain_health::ChainMonitor;
use demand::DemandMeter;
use layerpool_membership::HopError;
use layerpool_planner::{Hop, PolicyState};
use layerpool_transport::{ClusterSecret, compute_next_tick};
use layerpool_types::{DeploymentId, LinkEstimate, NodeFacts, NodeId};
use merges::Merges;
use node_health::NodeMonitor;
use paths::Paths;
use planning::Planning;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use reservations::Reservations;
use slowdown::Slowdowns;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use timer::Timer;
use voters::VoterSelector;

/// The pause after an entry reaches `Timer::MaxEntryInterval` at this size.
const MAX_INTERVAL_NODE_COUNT: u32 = 2000;
pub const LEFT_REASON: &str = "left the cluster";

impl NodeRecord {
    /// Whether the node has removed itself.
    pub fn has_left(&self) -> bool {
        self.is_removed && self.reason == LEFT_REASON
    }
}

/// The inputs and outputs of one step.
struct Step<'a> {
    now: Duration,
    /// Cluster time.
    clock_ms: u64,
    unix_seconds: u64,
    members: &'a Arc<Members>,
    /// The next state, which is proposed if it differs from the committed one.
    next_state: State,
    /// The deployment that is being reconciled. Its placement then replaces the one in `next_state`.
    deployment: Deployment,
    reservations: Reservations,
    node_monitor: NodeMonitor,
    outbox: &'a mut Outbox,
}

impl<'a> Step<'a> {
    /// The time since `start_ms` on the cluster clock.
    fn get_age(&self, start_ms: u64) -> Duration {
        Duration::from_millis(self.clock_ms.saturating_sub(start_ms))
    }

    fn find_facts(&self, node: &NodeId) -> Option<&'a NodeFacts> {
        self.members.get(node).map(|member| &*member.facts)
    }

    fn update_policy(&mut self, change: impl FnOnce(&mut PolicyState, u64)) {
        let mut policy =
            self.next_state.policy.get_row(&()).map(|policy| PolicyState::clone(policy)).unwrap_or_default();
        change(&mut policy, self.clock_ms);
        self.next_state.policy.insert_row((), policy);
    }
}

/// What this leader has observed and is planning for one deployment.
struct Controller {
    chain_monitor: ChainMonitor,
    planning: Planning,
}

pub struct Coordinator {
    term: u64,
    start_time: Duration,
    is_cold_start: bool,
    random: ChaCha8Rng,
    clock: ClusterClock,
    earliest_step_time: Duration,
    step_due: Duration,
    admission_due: Duration,
    stream_epoch_due: Duration,
    selection_changes: Vec<SelectionChange>,
    /// Nodes to remove, with the time of the latest request, whether the node leaves by itself, and the condition.
    removals: BTreeMap<NodeId, (Duration, bool, Option<u64>)>,
    access_changes: Vec<AccessChange>,
    controllers: BTreeMap<DeploymentId, Controller>,
    barriers: Barriers,
    demand: DemandMeter,
    node_monitor: NodeMonitor,
    merges: Merges,
    reported_versions: ReportedVersions,
    reservations: Reservations,
    slowdowns: Slowdowns,
    voter_selector: VoterSelector,
    paths: Paths,
}

impl Coordinator {
    /// `committed` is the first entry of this node's term.
    pub fn new(now: Duration, clock: ClusterClock, committed: &State, is_cold_start: bool, random: ChaCha8Rng) -> Self {
        Self {
            term: committed.version.term,
            start_time: now,
            is_cold_start,
            random,
            clock,
            earliest_step_time: now,
            step_due: now,
            admission_due: now,
            stream_epoch_due: now,
            selection_changes: Vec::new(),
            removals: BTreeMap::new(),
            access_changes: Vec::new(),
            controllers: BTreeMap::new(),
            barriers: Barriers::default(),
            demand: DemandMeter::new(now),
            node_monitor: NodeMonitor::default(),
            merges: Merges::default(),
            reported_versions: ReportedVersions::default(),
            reservations: Reservations::default(),
            slowdowns: Slowdowns::default(),
            voter_selector: VoterSelector::default(),
            paths: Paths::from_state(now, committed),
        }
    }

    pub fn set_other_release_nodes(&mut self, nodes: &std::collections::BTreeSet<NodeId>) {
        self.voter_selector.other_release_nodes.clone_from(nodes);
    }

    pub fn get_term(&self) -> u64 {
        self.term
    }

    pub fn get_deadline(&self) -> Duration {
        self.step_due
    }

    pub fn handle_message(&mut self, now: Duration, from: NodeId, message: Message, consensus: &mut Consensus) {
        match message {
            Message::Report { start_id, sequence, report, version, suspension_count } => {
                self.reported_versions.record_version(from, version);
                let version = consensus.get_committed().version;
                consensus.outbox.send_message(from, Message::ReportReply { start_id, sequence, version });
                let is_urgent =
                    self.node_monitor.handle_report(now, from, (start_id, suspension_count), sequence, report);
                if !is_urgent && !consensus.get_committed().has_retired_stage(from) {
                    return;
                }
            }
            Message::BudgetCheckReply { check_id, result } => {
                self.controllers
                    .values_mut()
                    .for_each(|each| each.planning.handle_budget_reply(from, check_id, &result));
            }
            Message::Command(Command::ChangeSelection(change)) if !self.selection_changes.contains(&change) => {
                self.selection_changes.push(change);
            }
            Message::Command(Command::RemoveNode(node, key)) => {
                _ = self.removals.insert(node, (now, from == node, key))
            }
            Message::Command(Command::RepeatRemoval { has_left }) => {
                _ = self.removals.insert(from, (now, has_left, None))
            }
            Message::Command(Command::ChangeAccess(change)) if !self.access_changes.contains(&change) => {
                self.access_changes.push(change);
            }
            Message::ConnectionRefused(node) => self.node_monitor.handle_refused_connection(node),
            Message::Barrier(id) => self.barriers.add_request(from, id),
            Message::Command(Command::MergeChanges(changes)) => self.merges.add_changes(now, from, changes),
            _ => return,
        }
        self.request_step();
    }

    pub fn handle_plan_outcome(&mut self, now: Duration, outcome: PlanOutcome) {
        let controller = self.controllers.get_mut(&outcome.deployment_id).filter(|_| outcome.term == self.term);
        if controller.is_some_and(|controller| controller.planning.handle_result(now, outcome.result)) {
            self.request_step();
        }
    }

    pub fn handle_hop_result(&mut self, now: Duration, hop: Hop, result: Result<LinkEstimate, HopError>) {
        if matches!(result, Err(HopError::Blocked(_))) {
            self.paths.record_failure(now, hop);
        }
        let (clock_ms, link) = (self.clock.read_ms(now), result.ok());
        self.controllers.values_mut().for_each(|each| each.planning.handle_hop_result(clock_ms, hop, link));
        self.request_step();
    }

    pub fn handle_path_check(&mut self, hop: Hop, result: Result<(), HopError>) {
        self.paths.handle_check_result(hop, result);
        self.request_step();
    }

    pub fn advance_coordination(
        &mut self,
        now: Duration,
        unix_seconds: u64,
        members: &Arc<Members>,
        consensus: &mut Consensus,
        effects: &mut Effects,
    ) {
        if now < self.step_due {
            return;
        }
        if !consensus.can_propose() {
            self.step_due = now + Timer::MinStepInterval;
            return;
        }
        self.earliest_step_time = now + Timer::MinStepInterval;
        let (committed, clock_ms) = (consensus.get_committed().clone(), self.clock.read_ms(now));
        let mut outbox = std::mem::take(&mut consensus.outbox);
        let (next_state, deployment) = (State::clone(&committed), Deployment::default());
        let reservations = std::mem::take(&mut self.reservations).start_step();
        let node_monitor = std::mem::take(&mut self.node_monitor);
        let mut step = Step {
            now,
            clock_ms,
            unix_seconds,
            members,
            next_state,
            deployment,
            reservations,
            node_monitor,
            outbox: &mut outbox,
        };

        let has_barrier = self.barriers.advance_requests(committed.version, step.outbox);
        self.merges.apply_changes(&mut step, &mut self.random);
        self.apply_commands(&mut step);
        self.admit_members(&mut step);
        // A new leader would have to observe the fault, the arrivals or the moving streams itself, and so prolong the wait.
        let keeps_leader = step.next_state.placements.values().any(|each| !each.get_summary().awaited_nodes.is_empty())
            || self
                .controllers
                .values()
                .any(|each| each.planning.is_preparing_change() || each.chain_monitor.awaits_streams(now));
        let is_leaving = |node: &NodeId| self.removals.contains_key(node) || self.merges.removes_node(node);
        self.voter_selector.update_voters(&mut step, consensus, keeps_leader, is_leaving);
        step.update_node_healths();
        self.reconcile_deployments(&mut step, effects);
        drafters::update_drafters(&mut step);

        let mut next_state = step.next_state;
        (self.reservations, self.node_monitor) = (step.reservations, step.node_monitor);
        self.reported_versions.is_recovery |= std::mem::take(&mut consensus.is_recovering);
        self.reported_versions.update_retired_chains(&committed, &mut next_state);
        consensus.outbox = outbox;
        let is_busy = self.node_monitor.is_busy(now) || self.controllers.values().any(|each| each.planning.is_busy());
        self.step_due = if is_busy {
            now + Timer::BusyStepInterval
        } else {
            compute_next_tick(now, Timer::IdleStepInterval.get_duration())
        };
        if has_barrier || next_state.has_table_changes() || next_state.header != committed.header {
            next_state.header.clock_milliseconds = clock_ms;
            let entry_interval =
                Timer::MaxEntryInterval * next_state.nodes.iter_rows().len() as u32 / MAX_INTERVAL_NODE_COUNT;
            self.earliest_step_time = now
                + entry_interval.clamp(Timer::MinStepInterval.get_duration(), Timer::MaxEntryInterval.get_duration());
            self.step_due = self.earliest_step_time;
            consensus.propose_state(now, next_state);
        }
    }

    fn reconcile_deployments(&mut self, step: &mut Step, effects: &mut Effects) {
        let raises_stream_epochs = step.now >= self.stream_epoch_due;
        if raises_stream_epochs {
            self.stream_epoch_due = step.now + Timer::StreamEpochInterval * (step.next_state.get_timeout_factor() - 1);
        }
        let mut deployments = step.next_state.list_deployments();
        deployments.retain(|each| each.is_default() || each.requested.is_some() || each.chains.iter_rows().len() > 0);
        self.controllers.retain(|id, _| deployments.iter().any(|deployment| deployment.id == *id));
        let has_other_models = deployments.len() > 1 || drafters::find_draft_model(&step.next_state).is_some();
        for deployment in deployments {
            step.reservations.remove_deployment(deployment.id);
            step.deployment = deployment;
            let Controller { chain_monitor, planning } =
                self.controllers.entry(step.deployment.id).or_insert_with(|| {
                    let planning = Planning::new(step, self.start_time, self.is_cold_start);
                    Controller { chain_monitor: ChainMonitor::default(), planning }
                });
            validation::remove_invalid_chains(&mut step.deployment);
            chain_monitor.update_chains(step, &self.paths);
            let recovered_ids = transition::record_observations(step, chain_monitor, raises_stream_epochs);
            standby::activate_standbys(step, chain_monitor, &planning.hops);
            transition::reconcile_chains(step, chain_monitor, &recovered_ids);
            if step.deployment.is_default() {
                self.slowdowns.update_nodes(step, chain_monitor);
                self.demand.update_demand(step, chain_monitor);
            }
            self.paths.update_paths(step, chain_monitor, &mut effects.path_checks);
            planning.advance_planning(step, chain_monitor, &self.paths, effects);
            chain_monitor.record_moving_streams(step);
            if has_other_models {
                reservations::reserve_deployment(step, chain_monitor);
            }
            if cfg!(debug_assertions) && step.deployment.statuses.has_changes() {
                step.deployment.assert_invariants();
            }
            step.next_state.placements.insert(step.deployment.id, step.deployment.placement.clone());
        }
    }

    fn request_step(&mut self) {
        self.step_due = self.step_due.min(self.earliest_step_time);
    }

    fn apply_commands(&mut self, step: &mut Step) {
        self.access_changes.drain(..).for_each(|change| change.apply_to_state(&mut step.next_state));
        self.selection_changes
            .drain(..)
            .for_each(|change| change.apply_to_state(&mut step.next_state, step.unix_seconds));
        self.removals.retain(|node, (time, has_left, _)| {
            let is_needed = step.next_state.is_admitted(node) || !*has_left && step.next_state.has_left(node);
            is_needed && step.now < *time + Timer::RemovalTimeout
        });
        // A voter is replaced first, since revoking it could cost the quorum.
        for (&node, &(_, has_left, key)) in &self.removals {
            let is_current = key.is_none_or(|key| key == compute_removal_key(&step.next_state));
            if is_current && !step.next_state.header.voters.contains_node(&node) {
                let reason = if has_left { LEFT_REASON } else { "removed from the cluster" };
                step.next_state
                    .nodes
                    .update_row(node, |record| (record.is_removed, record.reason) = (true, reason.into()));
                step.next_state.backups.remove_row(&node);
                if !has_left {
                    step.next_state.rotate_secret(ClusterSecret(self.random.random()));
                }
            }
        }
    }

    /// Admits a member once it has answered the leader itself, which the transport allows only with the current
    /// secret. Gossip is no proof: it may come through a node that has missed a rotation.
    fn admit_members(&mut self, step: &mut Step) {
        if step.now < self.admission_due {
            return;
        }
        for (id, member) in step.members.iter().filter(|(id, _)| is_alive(step.members, id)) {
            let name = &member.facts.name;
            match step.next_state.nodes.get_row(id) {
                Some(record) if record.name == *name => continue,
                Some(_) => step.next_state.nodes.update_row(*id, |record| record.name = name.clone()),
                None if !step.has_reported(id) => {
                    step.request_report(*id, Duration::MAX);
                    continue;
                }
                None => {
                    let (name, budget_bytes) = (name.clone(), member.facts.budget_bytes);
                    step.next_state.nodes.insert_row(*id, NodeRecord { name, budget_bytes, ..NodeRecord::default() });
                }
            }
            self.admission_due = step.now + Timer::AdmissionInterval;
        }
    }
}
