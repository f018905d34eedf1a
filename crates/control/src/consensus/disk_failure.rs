//! What a sole voter does when it cannot write.
//!
//! It can commit nothing, not even its own replacement. So it steps down, which lets an operator run a recovery on
//! another member. It leads again once a write succeeds.

use super::{Consensus, Role};
use layerpool_types::NodeId;
use std::time::Duration;

/// A disk that is full only briefly causes no election.
const RESIGNATION_DELAY: Duration = Duration::from_secs(10);
/// A write that takes this long counts as failed. A disk that is only busy with shards can take several seconds.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

impl Consensus {
    /// Whether this node is the only voter and its latest write has failed.
    pub fn is_blocked_by_disk(&self) -> bool {
        self.write_failure_time.is_some() && self.durable.committed.header.voters.is_only_voter(self.id)
    }

    pub(super) fn detect_stalled_write(&mut self, now: Duration) {
        if let Some(write) = self.pending_write.as_ref().filter(|write| now >= write.start_time + WRITE_TIMEOUT) {
            self.write_failure_time.get_or_insert(write.start_time);
        }
    }

    pub(super) fn resign_if_blocked(&mut self, now: Duration, mut live_members: impl Iterator<Item = NodeId>) {
        let has_unsynced_entry = matches!(self.role, Role::Leader(_)) && self.synced != self.durable.accepted.version;
        if has_unsynced_entry
            && self.is_blocked_by_disk()
            && self.write_failure_time.is_some_and(|time| now >= time + RESIGNATION_DELAY)
            && live_members.any(|node| self.durable.committed.is_admitted(&node))
        {
            self.become_follower(now);
        }
    }
}
