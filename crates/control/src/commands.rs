//! The commands that this node has issued and that have not yet taken effect.
//!
//! A command first passes a barrier: it waits until this node has every commit that precedes it. So no outcome is
//! decided from an outdated state, and no command is sent to a leader that had already lost its quorum.

use crate::{
    ControlError, SelectionChange,
    access::AccessChange,
    consensus::Consensus,
    message::{BarrierId, Command, Message},
    removal_copies::REMOVAL_COPY_TIMEOUT,
    state::{State, Version},
};
use layerpool_types::{ContentHash, KeyId, NodeId};
use std::time::Duration;

const RETRY_INTERVAL: Duration = Duration::from_millis(300);
const COMMAND_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a recovery collects the entries of the voters that are still up.
const RECOVERY_DELAY: Duration = Duration::from_secs(2);
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub enum Request {
    ChangeSelection(SelectionChange),
    RemoveNode(NodeId),
    /// Is refused unless the state has this `compute_removal_key`.
    RemoveCheckedNode(NodeId, u64),
    Recover,
    ChangeAccess(AccessChange),
    /// Concerns only this node, like `CheckStorage`.
    EnforceRevocations(Vec<KeyId>),
    CheckStorage,
    /// Waits until two members have synced this node's committed state. It asks these ones.
    AwaitSecondCopy(Vec<NodeId>),
    /// Waits for `Message::RemovalStored`.
    AwaitRemovalCopy,
    /// Has these members store this node's uncommitted departure.
    AnnounceDeparture(Vec<NodeId>),
    /// Only passes the barrier.
    Synchronize,
}

pub type RequestResult = (u64, Result<(), ControlError>);

struct PendingRequest {
    request_id: u64,
    request: Request,
    start_time: Duration,
    retry_due: Duration,
    recovery_step: RecoveryStep,
    barrier_id: BarrierId,
    /// The leader's reply to the barrier.
    required_version: Option<Version>,
    /// A leader may have received the command.
    is_sent: bool,
}

enum RecoveryStep {
    Start,
    Collecting,
    /// The new generation exists in memory. It is on disk once this node leads it.
    Electing,
}

pub struct Commands {
    id: NodeId,
    last_barrier_id: BarrierId,
    pending: Vec<PendingRequest>,
    /// This node's own removal is committed.
    has_left: bool,
    has_removal_copy: bool,
    results: Vec<RequestResult>,
}

pub fn count_removed_nodes(state: &State) -> usize {
    state.nodes.iter_rows().filter(|(_, record)| record.is_removed).count()
}

/// Changes with each removal and each command about a model, which invalidate a check of a node's last copies.
pub fn compute_removal_key(state: &State) -> u64 {
    let revision = state.get_model().map(|model| model.latest_revision);
    let added_revisions = Vec::from_iter(state.added_models.iter_rows().map(|(_, model)| model.revision));
    let hash = ContentHash::hash_value(&(count_removed_nodes(state), revision, added_revisions));
    u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}

impl Commands {
    pub fn new(id: NodeId, start_id: u64) -> Self {
        let last_barrier_id = BarrierId { start_id, sequence: 0 };
        Self { id, last_barrier_id, pending: Vec::new(), has_left: false, has_removal_copy: false, results: Vec::new() }
    }

    pub fn submit_request(&mut self, now: Duration, request_id: u64, request: Request) {
        self.last_barrier_id.sequence += 1;
        self.pending.push(PendingRequest {
            request_id,
            request,
            start_time: now,
            retry_due: now,
            recovery_step: RecoveryStep::Start,
            barrier_id: self.last_barrier_id,
            required_version: None,
            is_sent: false,
        });
    }

    pub fn handle_barrier_reply(&mut self, id: BarrierId, version: Version) {
        if let Some(pending) = self.pending.iter_mut().find(|pending| pending.barrier_id == id) {
            pending.required_version.get_or_insert(version);
        }
    }

    pub fn handle_own_removal(&mut self) {
        self.has_left = true;
    }

    pub fn handle_removal_copy(&mut self) {
        self.has_removal_copy = true;
    }

    pub fn take_results(&mut self) -> Vec<RequestResult> {
        std::mem::take(&mut self.results)
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.pending.iter().map(|pending| pending.retry_due).min()
    }

    /// `leader` is the leader that currently answers this node.
    pub fn advance_commands(&mut self, now: Duration, leader: Option<NodeId>, consensus: &mut Consensus) {
        for mut pending in std::mem::take(&mut self.pending) {
            match self.advance_request(now, leader, consensus, &mut pending) {
                Some(result) => self.results.push((pending.request_id, result)),
                None => self.pending.push(pending),
            }
        }
    }

    fn advance_request(
        &self,
        now: Duration,
        leader: Option<NodeId>,
        consensus: &mut Consensus,
        pending: &mut PendingRequest,
    ) -> Option<Result<(), ControlError>> {
        let state = consensus.get_committed().clone();
        let refuse = |reason: String| Some(Err(ControlError::Refused(reason)));
        let is_current = pending.required_version.is_some_and(|version| version <= state.version);
        let is_due = now >= pending.retry_due || is_current && !pending.is_sent;
        if is_due {
            pending.retry_due = now + RETRY_INTERVAL;
        }
        let command = match &pending.request {
            Request::Recover
                if (self.has_left || consensus.get_accepted().is_removed(&self.id)) && !pending.is_sent =>
            {
                return refuse("this machine was removed from the cluster; run the command on a member".into());
            }
            Request::Recover => return advance_recovery(now, leader, consensus, pending),
            Request::EnforceRevocations(ids) => {
                consensus.add_revocations(ids);
                return Some(Ok(()));
            }
            Request::CheckStorage if consensus.can_sync_promptly(now) => return Some(Ok(())),
            Request::CheckStorage => {
                return Some(Err(ControlError::Unavailable("this machine's disk has not completed the write".into())));
            }
            Request::AwaitSecondCopy(peers) => {
                if consensus.has_second_copy(*pending.required_version.get_or_insert(state.version)) {
                    return Some(Ok(()));
                }
                pending.is_sent = true;
                if is_due {
                    consensus.request_synced_versions(peers);
                }
                let message = format!("no second machine has stored it within {} s", COMMAND_TIMEOUT.as_secs());
                return (now >= pending.start_time + COMMAND_TIMEOUT)
                    .then_some(Err(ControlError::Unavailable(message)));
            }
            Request::AwaitRemovalCopy if self.has_removal_copy => return Some(Ok(())),
            Request::AwaitRemovalCopy => {
                let build_error = || ControlError::Unavailable("no second machine has stored the removal".into());
                return (now >= pending.start_time + REMOVAL_COPY_TIMEOUT).then(|| Err(build_error()));
            }
            Request::AnnounceDeparture(peers) => {
                let stored_count = peers.iter().filter(|peer| consensus.has_stored_departure(peer)).count();
                if stored_count == peers.len() || now >= pending.start_time + DEPARTURE_TIMEOUT {
                    let error = ControlError::Unavailable("no running member has stored the departure".into());
                    return Some((stored_count > 0).then_some(()).ok_or(error));
                }
                if is_due {
                    consensus.announce_departure(peers);
                }
                return None;
            }
            // A removal is permanent, so even an outdated state proves it.
            Request::RemoveNode(node) | Request::RemoveCheckedNode(node, _)
                if *node == self.id && (self.has_left || state.is_removed(node))
                    || state.is_removed(node) && !state.has_left(node) =>
            {
                return Some(Ok(()));
            }
            // Every node submits this at its start, and a barrier would cost each of them a commit.
            Request::ChangeSelection(change @ SelectionChange::UpdateProfile(..)) if change.is_applied(&state) => {
                return Some(Ok(()));
            }
            _ if !is_current => {
                if let Some(recipient) = state.header.leader.filter(|_| is_due && pending.required_version.is_none()) {
                    consensus.outbox.send_message(recipient, Message::Barrier(pending.barrier_id));
                }
                return check_timeout(now, pending);
            }
            Request::Synchronize => return Some(Ok(())),
            Request::ChangeSelection(change) if change.is_applied(&state) => return Some(Ok(())),
            Request::ChangeSelection(change) => match change.find_conflict(&state) {
                Some(reason) => return refuse(reason),
                None => Command::ChangeSelection(change.clone()),
            },
            // Its departure has not replaced the join secret.
            Request::RemoveNode(node) | Request::RemoveCheckedNode(node, _) if state.has_left(node) => {
                Command::RemoveNode(*node, None)
            }
            Request::RemoveNode(node) | Request::RemoveCheckedNode(node, _) if !state.is_admitted(node) => {
                return refuse(format!("node {node} is not a member of this cluster"));
            }
            Request::RemoveNode(node) | Request::RemoveCheckedNode(node, _)
                if state.nodes.iter_rows().all(|(id, record)| id == *node || record.is_removed) =>
            {
                return refuse(format!("{} is the cluster's only member", state.get_node_name(node)));
            }
            Request::RemoveNode(node) => Command::RemoveNode(*node, None),
            Request::RemoveCheckedNode(_, key) if *key != compute_removal_key(&state) => {
                return refuse(
                    "a model has changed or another machine has been removed since this command started".into(),
                );
            }
            Request::RemoveCheckedNode(node, key) => Command::RemoveNode(*node, Some(*key)),
            Request::ChangeAccess(change) => match change.find_conflict(&state) {
                Some(reason) => return refuse(reason),
                None if change.is_applied(&state) => return Some(Ok(())),
                None => Command::ChangeAccess(change.clone()),
            },
        };
        pending.is_sent = true;
        if let Some(recipient) = state.header.leader.filter(|_| is_due) {
            consensus.outbox.send_message(recipient, Message::Command(command));
        }
        check_timeout(now, pending)
    }
}

fn advance_recovery(
    now: Duration,
    leader: Option<NodeId>,
    consensus: &mut Consensus,
    pending: &mut PendingRequest,
) -> Option<Result<(), ControlError>> {
    let state = consensus.get_committed();
    let refuse = |reason: String| Some(Err(ControlError::Refused(reason)));
    match (&pending.recovery_step, leader) {
        (RecoveryStep::Electing, Some(_)) => return Some(Ok(())),
        (_, Some(leader)) => {
            let name = state.get_node_name(&leader);
            return refuse(format!("no recovery is needed: the voters have a quorum, and {name} is the leader"));
        }
        _ if state.version.index == 0 => {
            return refuse(
                "this node has no cluster state; run the command on an existing member, or if none is left, delete \
                 the file `cluster` in the data directory and create a cluster again"
                    .into(),
            );
        }
        (RecoveryStep::Start, None) => {
            consensus.prepare_recovery(now);
            pending.recovery_step = RecoveryStep::Collecting;
        }
        (RecoveryStep::Collecting, None) if now >= pending.start_time + RECOVERY_DELAY => {
            consensus.force_recovery(now);
            pending.is_sent = true;
            pending.recovery_step = RecoveryStep::Electing;
        }
        _ => {}
    }
    check_timeout(now, pending)
}

fn check_timeout(now: Duration, pending: &PendingRequest) -> Option<Result<(), ControlError>> {
    let seconds = COMMAND_TIMEOUT.as_secs();
    let outcome = if pending.is_sent {
        "its outcome is unknown: it may still take effect"
    } else {
        "it was not sent, since this machine reaches no leader that has a quorum"
    };
    let build_error =
        || ControlError::Unavailable(format!("no leader committed the command within {seconds} s; {outcome}"));
    (now >= pending.start_time + COMMAND_TIMEOUT).then(|| Err(build_error()))
}
