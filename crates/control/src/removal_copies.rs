//! Tells a removed node once two disks have its removal. It cannot ask, since every member refuses it.

use crate::{
    consensus::Consensus,
    members::{Members, list_live_peers},
    message::Message,
    state::{State, Version},
};
use layerpool_types::NodeId;
use std::{collections::BTreeMap, time::Duration};

/// How long the voters repeat `Message::RemovalStored`, and the removed node waits for it.
pub const REMOVAL_COPY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_ASKED_MEMBER_COUNT: usize = 16;

#[derive(Default)]
pub struct RemovalCopies {
    /// By removed node, a version with its removal and the end of its timeout.
    removals: BTreeMap<NodeId, (Version, Duration)>,
    send_due: Duration,
}

impl RemovalCopies {
    pub fn add_removal(&mut self, now: Duration, node: NodeId, version: Version) {
        self.removals.insert(node, (version, now + REMOVAL_COPY_TIMEOUT));
        self.send_due = now;
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        (!self.removals.is_empty()).then_some(self.send_due)
    }

    pub fn send_notices(&mut self, now: Duration, id: NodeId, members: &Members, consensus: &mut Consensus) {
        if self.get_deadline().is_none_or(|due| now < due) {
            return;
        }
        self.send_due = now + RETRY_INTERVAL;
        let state = consensus.get_committed().clone();
        self.removals.retain(|node, (_, end_time)| now < *end_time && state.is_removed(node));
        for (node, (version, _)) in &self.removals {
            if consensus.has_second_copy(*version) || has_one_member(&state) {
                consensus.outbox.send_message(*node, Message::RemovalStored);
            } else {
                let peers = list_live_peers(members, id).filter(|peer| state.is_admitted(peer));
                consensus.request_synced_versions(&Vec::from_iter(peers.take(MAX_ASKED_MEMBER_COUNT)));
            }
        }
    }
}

fn has_one_member(state: &State) -> bool {
    state.nodes.iter_rows().filter(|(_, record)| !record.is_removed).count() == 1
}
