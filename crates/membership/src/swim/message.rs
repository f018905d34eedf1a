//! Gossip datagrams, and the queue of changes that they carry.

use super::table::{Record, Stamp};
use crate::Beacon;
use layerpool_transport::MAX_DATAGRAM_PAYLOAD_BYTES;
use layerpool_types::NodeId;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Leaves room for the largest encoding of the other fields of [`Message`].
const MAX_RUMOR_BYTES: usize = MAX_DATAGRAM_PAYLOAD_BYTES - 120;
/// A burst beyond this spreads by state exchange, which sends each record once.
const MAX_QUEUE_LENGTH: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub(super) kind: MessageKind,
    /// Of the sender's member list.
    pub(super) checksum: u32,
    pub(super) beacon: Beacon,
    /// The sender's stamp for the recipient, if it is not alive there.
    pub(super) accusation: Option<Stamp>,
    pub(super) rumors: Vec<Rumor>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum MessageKind {
    Ping {
        sequence: u32,
    },
    /// Asks the recipient to ping `target` and to forward the answer.
    PingRequest {
        sequence: u32,
        target: NodeId,
    },
    Ack {
        sequence: u32,
    },
    Gossip,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Rumor {
    Record(Arc<Record>),
    /// A suspicion or a death, about a record that the recipient is expected to have.
    State(NodeId, Stamp, Option<AccusationId>),
}

/// A random number that names a suspicion, and then the death that follows from it.
pub(super) type AccusationId = u32;

impl Rumor {
    pub fn from_record(record: &Arc<Record>, accusation_id: Option<AccusationId>) -> Self {
        match record.member.state {
            crate::MemberState::Alive => Self::Record(record.clone()),
            _ => Self::State(record.node, record.get_stamp(), accusation_id),
        }
    }

    fn get_node(&self) -> NodeId {
        match self {
            Self::Record(record) => record.node,
            Self::State(node, ..) => *node,
        }
    }
}

struct QueuedRumor {
    rumor: Rumor,
    byte_count: usize,
    remaining_sends: usize,
}

/// Sorted by remaining sends, highest first.
#[derive(Default)]
pub(super) struct RumorQueue(Vec<QueuedRumor>);

impl RumorQueue {
    /// Replaces any rumor about the same node. One that no datagram can hold is left to state exchange.
    pub fn push_rumor(&mut self, rumor: Rumor, send_count: usize) {
        self.0.retain(|queued| queued.rumor.get_node() != rumor.get_node());
        let byte_count = postcard::experimental::serialized_size(&rumor).unwrap_or(usize::MAX);
        if byte_count <= MAX_RUMOR_BYTES {
            self.0.truncate(MAX_QUEUE_LENGTH - 1);
            self.0.insert(0, QueuedRumor { rumor, byte_count, remaining_sends: send_count });
        }
    }

    /// Whether changes arrive faster than rumors can carry them.
    pub fn is_congested(&self) -> bool {
        self.0.len() > MAX_QUEUE_LENGTH / 2
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The least often sent rumors that fit one datagram.
    pub fn take_batch(&mut self) -> Vec<Rumor> {
        let mut free_bytes = MAX_RUMOR_BYTES;
        let mut batch = Vec::new();
        for queued in &mut self.0 {
            if queued.byte_count <= free_bytes {
                free_bytes -= queued.byte_count;
                queued.remaining_sends -= 1;
                batch.push(queued.rumor.clone());
            }
        }
        self.0.retain(|queued| queued.remaining_sends > 0);
        self.0.sort_by_key(|queued| std::cmp::Reverse(queued.remaining_sends));
        batch
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn largest_header_leaves_room_for_the_rumors() {
        let message = Message {
            kind: MessageKind::PingRequest { sequence: u32::MAX, target: NodeId([0; 32]) },
            checksum: u32::MAX,
            beacon: Beacon([u64::MAX; 4]),
            accusation: Some(Stamp { incarnation: u64::MAX, start_id: u64::MAX, state: crate::MemberState::Dead }),
            rumors: Vec::new(),
        };
        assert!(postcard::to_stdvec(&message).unwrap().len() + MAX_RUMOR_BYTES <= MAX_DATAGRAM_PAYLOAD_BYTES);
    }
}
