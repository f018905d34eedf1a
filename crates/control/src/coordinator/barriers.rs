//! Answers each barrier with an entry that was proposed after it arrived, which a deposed leader cannot commit.

use crate::{
    message::{BarrierId, Message, Outbox},
    state::Version,
};
use layerpool_types::NodeId;
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Barriers {
    received: BTreeSet<(NodeId, BarrierId)>,
    /// The requests that precede the latest proposal.
    proposed: BTreeSet<(NodeId, BarrierId)>,
}

impl Barriers {
    pub fn add_request(&mut self, from: NodeId, id: BarrierId) {
        if !self.proposed.contains(&(from, id)) {
            self.received.insert((from, id));
        }
    }

    /// `committed` must include the latest proposal. Returns whether the caller must propose another entry.
    pub fn advance_requests(&mut self, committed: Version, outbox: &mut Outbox) -> bool {
        for (node, id) in std::mem::replace(&mut self.proposed, std::mem::take(&mut self.received)) {
            outbox.send_message(node, Message::BarrierReply { id, version: committed });
        }
        !self.proposed.is_empty()
    }
}
