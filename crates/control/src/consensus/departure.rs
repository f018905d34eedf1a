//! Keeps the departure of a node that exits before a leader can commit it.
//!
//! The running members store it with their unmerged changes, so they enforce it and send it to the next leader.

use super::{Consensus, ConsensusMessage};
use crate::{NodeRecord, coordinator::LEFT_REASON};
use layerpool_types::NodeId;

impl Consensus {
    /// Their replies update `has_stored_departure`.
    pub fn announce_departure(&mut self, peers: &[NodeId]) {
        for peer in peers {
            self.send_message(*peer, ConsensusMessage::Departure);
        }
    }

    pub fn has_stored_departure(&self, peer: &NodeId) -> bool {
        self.departure_holders.contains(peer)
    }

    pub(super) fn handle_departure(&mut self, from: NodeId) {
        let Some(record) = self.durable.committed.nodes.get_row(&from) else { return };
        if !self.durable.unmerged.removes_node(&from) {
            let record = NodeRecord { is_removed: true, reason: LEFT_REASON.into(), ..NodeRecord::clone(record) };
            self.durable.unmerged.nodes.insert(from, record.into());
        }
        self.send_after_write(from, ConsensusMessage::DepartureReply);
    }
}
