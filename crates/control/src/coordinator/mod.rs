//! The leader's job: it turns gossip, worker reports and commands into the next state.
//!
//! Everything here is rebuilt by each new leader. What must survive a change of leader is in the replicated state.
//!
//! In each step, `observation` reads a chain's reports, `verdict` decides what is at fault, and `transition` changes
//! its state. `planning` then asks the planner, waits as `grace` says, checks the `candidate`, and `succession` adds it.

mod added_models;
mod arrivals;
mod barriers;
mod candidate;
mod demand;
mod drafters;
mod drain_takeover;
mod grace;
mod health;
mod hop_faults;
mod hops;
mod job;
mod merges;
mod observation;
mod paths;
mod pinned_disk;
mod planning;
mod preconditions;
mod slowdown;
mod succession;
mod timer;
mod transition;
mod validation;
mod verdict;
mod voters;

#[cfg(any(test, fuzzing))]
pub use hops::list_hops;
pub use job::{PlanJob, PlanOutcome};
#[cfg(any(test, fuzzing))]
pub(crate) use validation::INVALID_PROPOSAL_TEXT;

use crate::{
    NodeRecord, SelectionChange,
    access::AccessChange,
    cluster_clock::ClusterClock,
    commands::compute_removal_key,
    consensus::Consensus,
    members::{Members, is_alive},
    message::{Command, Message, Outbox},
    node::Effects,
    retired_chains::ReportedVersions,
    state::State,
};
use added_models::AddedModels;
use barriers::Barriers;
use demand::DemandMeter;
use health::Health;
use layerpool_membership::HopError;
use layerpool_planner::{Hop, PolicyState};
use layerpool_transport::{ClusterSecret, compute_next_tick};
use layerpool_types::{LinkEstimate, NodeId};
use merges::Merges;
use planning::Planning;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use slowdown::Slowdowns;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use timer::Timer;
use verdict::Verdicts;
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
    draft: State,
    outbox: &'a mut Outbox,
}

impl Step<'_> {
    /// The time since `start_ms` on the cluster clock.
    fn get_age(&self, start_ms: u64) -> Duration {
        Duration::from_millis(self.clock_ms.saturating_sub(start_ms))
    }

    fn update_policy(&mut self, change: impl FnOnce(&mut PolicyState, u64)) {
        let mut policy = self.draft.policy.get_row(&()).map(|policy| PolicyState::clone(policy)).unwrap_or_default();
        change(&mut policy, self.clock_ms);
        self.draft.policy.insert_row((), policy);
    }
}

pub struct Coordinator {
    term: u64,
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
    added_models: AddedModels,
    barriers: Barriers,
    demand: DemandMeter,
    health: Health,
    merges: Merges,
    reported_versions: ReportedVersions,
    verdicts: Verdicts,
    slowdowns: Slowdowns,
    voter_selector: VoterSelector,
    planning: Planning,
}

impl Coordinator {
    /// `committed` is the first entry of this node's term.
    pub fn new(now: Duration, clock: ClusterClock, committed: &State, is_cold_start: bool, random: ChaCha8Rng) -> Self {
        Self {
            term: committed.version.term,
            random,
            clock,
            earliest_step_time: now,
            step_due: now,
            admission_due: now,
            stream_epoch_due: now,
            selection_changes: Vec::new(),
            removals: BTreeMap::new(),
            access_changes: Vec::new(),
            added_models: AddedModels::new(),
            barriers: Barriers::default(),
            demand: DemandMeter::new(now),
            health: Health::default(),
            merges: Merges::default(),
            reported_versions: ReportedVersions::default(),
            verdicts: Verdicts::default(),
            slowdowns: Slowdowns::default(),
            voter_selector: VoterSelector::default(),
            planning: Planning::new(now, committed, is_cold_start),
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
                let is_urgent = self.health.handle_report(now, from, (start_id, suspension_count), sequence, report);
                if !is_urgent && !consensus.get_committed().has_retired_stage(from) {
                    return;
                }
            }
            Message::BudgetCheckReply { check_id, result } => self.planning.handle_budget_reply(from, check_id, result),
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
            Message::ConnectionRefused(node) => self.health.handle_refused_connection(node),
            Message::Barrier(id) => self.barriers.add_request(from, id),
            Message::Command(Command::MergeChanges(changes)) => self.merges.add_changes(now, from, changes),
            _ => return,
        }
        self.request_step();
    }

    pub fn handle_plan_outcome(&mut self, now: Duration, outcome: PlanOutcome) {
        if self.planning.handle_outcome(now, outcome) {
            self.request_step();
        }
    }

    pub fn handle_hop_result(&mut self, now: Duration, hop: Hop, result: Result<LinkEstimate, HopError>) {
        self.planning.handle_hop_result(now, self.clock.read_ms(now), hop, result);
        self.request_step();
    }

    pub fn handle_path_check(&mut self, hop: Hop, result: Result<(), HopError>) {
        self.planning.paths.handle_check_result(hop, result);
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
        let draft = State::clone(&committed);
        let mut step = Step { now, clock_ms, unix_seconds, members, draft, outbox: &mut outbox };

        let has_barrier = self.barriers.advance_requests(committed.version, step.outbox);
        self.merges.apply_changes(&mut step, &mut self.random);
        self.apply_commands(&mut step);
        validation::remove_invalid_chains(&mut step.draft);
        self.admit_members(&mut step);
        // A new leader would prolong the wait, since it must first observe the fault itself.
        let awaits_stage = step.draft.summary.get_row(&()).is_some_and(|summary| !summary.awaited_nodes.is_empty());
        // It would not know of the streams that are still moving, either.
        let keeps_leader = awaits_stage || self.planning.is_preparing_change() || self.verdicts.awaits_streams(now);
        let is_leaving = |node: &NodeId| self.removals.contains_key(node) || self.merges.removes_node(node);
        self.voter_selector.update_voters(&mut step, consensus, keeps_leader, is_leaving);
        self.health.update_nodes(&mut step);
        self.verdicts.update_chains(&mut step, &mut self.health, &self.planning.paths);
        self.slowdowns.update_nodes(&mut step, &self.verdicts);
        let raises_stream_epochs = now >= self.stream_epoch_due;
        if raises_stream_epochs {
            self.stream_epoch_due = now + Timer::StreamEpochInterval * (committed.get_timeout_factor() - 1);
        }
        drain_takeover::take_over_drains(&mut step, &self.health, &mut self.verdicts);
        transition::advance_chains(&mut step, &self.verdicts, &self.added_models.blocked_nodes, raises_stream_epochs);
        self.demand.update_demand(&mut step, &self.verdicts);
        self.planning.advance_planning(&mut step, &mut self.health, &self.verdicts, effects);
        self.verdicts.record_moving_streams(&mut step, &mut self.health);
        drafters::update_drafters(&mut step, &self.health);
        self.added_models.update_models(&mut step, &mut self.health, &self.planning.paths, &self.verdicts);

        let mut draft = step.draft;
        self.reported_versions.is_recovery |= std::mem::take(&mut consensus.is_recovering);
        self.reported_versions.update_retired_chains(&committed, &mut draft);
        consensus.outbox = outbox;
        let is_busy = self.health.is_busy(now) || self.planning.is_busy();
        self.step_due = if is_busy {
            now + Timer::BusyStepInterval
        } else {
            compute_next_tick(now, Timer::IdleStepInterval.get_duration())
        };
        if has_barrier || draft.has_table_changes() || draft.header != committed.header {
            draft.header.clock_milliseconds = clock_ms;
            let entry_interval =
                Timer::MaxEntryInterval * draft.nodes.iter_rows().len() as u32 / MAX_INTERVAL_NODE_COUNT;
            self.earliest_step_time = now
                + entry_interval.clamp(Timer::MinStepInterval.get_duration(), Timer::MaxEntryInterval.get_duration());
            self.step_due = self.earliest_step_time;
            consensus.propose_state(now, draft);
        }
    }

    fn request_step(&mut self) {
        self.step_due = self.step_due.min(self.earliest_step_time);
    }

    fn apply_commands(&mut self, step: &mut Step) {
        self.access_changes.drain(..).for_each(|change| change.apply_to_state(&mut step.draft));
        self.selection_changes.drain(..).for_each(|change| change.apply_to_state(&mut step.draft, step.unix_seconds));
        self.removals.retain(|node, (time, has_left, _)| {
            let is_needed = step.draft.is_admitted(node) || !*has_left && step.draft.has_left(node);
            is_needed && step.now < *time + Timer::RemovalTimeout
        });
        // A voter is replaced first, since revoking it could cost the quorum.
        for (&node, &(_, has_left, key)) in &self.removals {
            let is_current = key.is_none_or(|key| key == compute_removal_key(&step.draft));
            if is_current && !step.draft.header.voters.contains_node(&node) {
                let reason = if has_left { LEFT_REASON } else { "removed from the cluster" };
                step.draft.nodes.update_row(node, |record| (record.is_removed, record.reason) = (true, reason.into()));
                step.draft.backups.remove_row(&node);
                if !has_left {
                    step.draft.rotate_secret(ClusterSecret(self.random.random()));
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
            match step.draft.nodes.get_row(id) {
                Some(record) if record.name == *name => continue,
                Some(_) => step.draft.nodes.update_row(*id, |record| record.name = name.clone()),
                None if !self.health.has_reported(id) => {
                    self.health.request_report(step, *id, Duration::MAX);
                    continue;
                }
                None => {
                    let (name, budget_bytes) = (name.clone(), member.facts.budget_bytes);
                    step.draft.nodes.insert_row(*id, NodeRecord { name, budget_bytes, ..NodeRecord::default() });
                }
            }
            self.admission_due = step.now + Timer::AdmissionInterval;
        }
    }
}
