//! The control plane's messages. Any of them may be lost, duplicated or reordered.

use crate::{
    SelectionChange,
    access::AccessChange,
    consensus::ConsensusMessage,
    fragments::Fragment,
    merge::UnmergedChanges,
    state::{Delta, Version},
};
use layerpool_types::{NodeId, WorkerReport};
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Consensus(ConsensusMessage),
    /// The sender has committed `version`.
    Announce {
        version: Version,
    },
    Fetch {
        start_id: u64,
        base: Version,
    },
    /// `delta` is present if `version` is newer than the requester's base.
    FetchReply {
        start_id: u64,
        version: Version,
        delta: Option<Box<Delta>>,
    },
    /// Asks for a `Report` at once.
    Ping,
    Report {
        start_id: u64,
        sequence: u64,
        report: WorkerReport,
        /// Of the sender's committed state.
        version: Version,
        /// How often the sender's process has been suspended.
        suspension_count: u32,
    },
    /// Only a leader that has committed in its term sends this.
    ReportReply {
        start_id: u64,
        sequence: u64,
        version: Version,
    },
    /// Asks a node whether it can hold its part of a plan that is about to be committed.
    BudgetCheck {
        check_id: u64,
        memory_bytes: u64,
        disk_bytes: u64,
    },
    /// Carries the declared budget that the node checked, or the reason for its refusal.
    BudgetCheckReply {
        check_id: u64,
        result: Result<u64, String>,
    },
    Command(Command),
    /// Asks the leader for a version that includes every commit that precedes this message.
    Barrier(BarrierId),
    /// `version` was proposed after the `Barrier` arrived and is committed, so its sender still had a quorum.
    BarrierReply {
        id: BarrierId,
        version: Version,
    },
    /// The recipient's removal is committed. A removed node is not sent the committed state.
    RemovalNotice {
        has_left: bool,
    },
    /// Two remaining members, or the only one, have synced the recipient's removal.
    RemovalStored,
    /// The sender is the only voter, and does not lead because it cannot write.
    VoterCannotWrite,
    /// Tells a voter that `leader` has not answered the sender for `silence`.
    LeaderSilent {
        leader: NodeId,
        silence: Duration,
    },
    /// Tells the leader that the machine of a chain's only node has refused a connection, which no other stage can report.
    ConnectionRefused(NodeId),
    /// The sender could not connect to the recipient, which then tests its inbound connections. Only `network.rs` reads it.
    ConnectionFailed,
    /// A part of another message. Only `network.rs` sends and reads it.
    Fragment(Fragment),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BarrierId {
    pub start_id: u64,
    pub sequence: u64,
}

/// A request to the leader. The sender repeats it until the committed state shows its effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    ChangeSelection(SelectionChange),
    /// With a key, applies only while the state has that `compute_removal_key`.
    RemoveNode(NodeId, Option<u64>),
    /// Removes the sender, which has received a `RemovalNotice` from a history that a recovery has discarded since.
    RepeatRemoval {
        has_left: bool,
    },
    ChangeAccess(AccessChange),
    MergeChanges(Box<UnmergedChanges>),
}

#[derive(Debug, Default)]
pub struct Outbox(Vec<(NodeId, Message)>);

impl Outbox {
    pub fn send_message(&mut self, to: NodeId, message: Message) {
        self.0.push((to, message));
    }

    pub fn take_messages(&mut self) -> Vec<(NodeId, Message)> {
        std::mem::take(&mut self.0)
    }
}
