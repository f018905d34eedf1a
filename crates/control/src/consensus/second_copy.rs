//! Finds out whether a commit would outlast the loss of any one disk.
//!
//! Several voters commit only what a majority has synced. A sole voter commits alone, so it asks the other members.

use super::{Consensus, ConsensusMessage};
use crate::state::Version;
use layerpool_types::NodeId;

impl Consensus {
    /// Whether two members are known to have synced the committed state `version`, or a later one.
    pub fn has_second_copy(&self, version: Version) -> bool {
        let voters = &self.durable.committed.header.voters;
        let copied_version = if voters.contains_node(&self.id) { self.peer_synced } else { self.synced };
        voters.current.len() > 1 || copied_version >= version
    }

    /// Their replies update `has_second_copy`.
    pub fn request_synced_versions(&mut self, peers: &[NodeId]) {
        for peer in peers {
            self.send_message(*peer, ConsensusMessage::SyncedVersionRequest);
        }
    }
}
