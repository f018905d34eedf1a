//! What a sole voter does when it cannot write.
//!
//! It can commit nothing, not even its own replacement. So it steps down and asks a member to run a recovery, which
//! collects its newest entry. As the whole quorum, it knows that no other leader exists.

use super::{Consensus, Role};
use crate::{message::Message, state::Version};
use layerpool_types::NodeId;
use std::time::Duration;

/// A disk that is full only briefly changes no voter.
const HANDOVER_DELAY: Duration = Duration::from_secs(10);
/// A write that takes this long counts as failed. A disk that is only busy with shards can take several seconds.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// One member is asked for this long, which exceeds the time that it takes to miss the leader and to recover.
const CANDIDATE_TIMEOUT: Duration = Duration::from_secs(20);

/// All writes have failed since `start_time`.
pub(super) struct WriteFailure {
    start_time: Duration,
    /// When this node first asked for a recovery, and when it asks next.
    handover_times: Option<(Duration, Duration)>,
}

impl WriteFailure {
    pub(super) fn new(start_time: Duration) -> Self {
        Self { start_time, handover_times: None }
    }
}

impl Consensus {
    /// Whether this node is the only voter and its latest write has failed.
    pub fn is_blocked_by_disk(&self) -> bool {
        self.write_failure.is_some() && self.durable.committed.header.voters.is_only_voter(self.id)
    }

    pub(super) fn detect_stalled_write(&mut self, now: Duration) {
        if let Some(write) = self.pending_write.as_ref().filter(|write| now >= write.start_time + WRITE_TIMEOUT) {
            self.write_failure.get_or_insert(WriteFailure::new(write.start_time));
        }
    }

    /// Whether this node may replace `voter`, which has committed `version` and asks for that.
    pub fn can_replace_voter(&self, voter: NodeId, version: Version) -> bool {
        let committed = &self.durable.committed;
        self.write_failure.is_none() && committed.version == version && committed.header.voters.is_only_voter(voter)
    }

    pub(super) fn advance_handover(&mut self, now: Duration, live_members: impl Iterator<Item = NodeId>) {
        let is_idle_leader = matches!(self.role, Role::Leader(_)) && self.synced == self.durable.accepted.version;
        let is_needed = self.is_blocked_by_disk() && !is_idle_leader;
        let Some(failure) = self.write_failure.as_mut().filter(|_| is_needed) else { return };
        let (first_time, request_due) = failure.handover_times.unwrap_or((now, failure.start_time + HANDOVER_DELAY));
        if now < request_due {
            return;
        }
        let candidates: Vec<NodeId> = live_members.filter(|node| self.durable.committed.is_admitted(node)).collect();
        if candidates.is_empty() {
            return;
        }
        failure.handover_times = Some((first_time, now + RETRY_INTERVAL));
        let attempt_count = ((now - first_time).as_secs() / CANDIDATE_TIMEOUT.as_secs()) as usize;
        let request = Message::RecoveryRequest { version: self.durable.committed.version };
        self.outbox.send_message(candidates[attempt_count % candidates.len()], request);
        self.become_follower(now);
    }
}
