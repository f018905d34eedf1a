//! How a voter decides that the leader is gone.
//!
//! An idle leader sends one heartbeat a second, which alone would make elections slow. So a voter asks for heartbeats
//! as soon as it has a reason: one is overdue, or some node's report to the leader went unanswered. The election timeout
//! counts from then. Heartbeats that no quorum answers do not restart it. None of this concerns safety.

use super::{Consensus, ConsensusMessage, ELECTION_TIMEOUT, HEARTBEAT_INTERVAL, IDLE_HEARTBEAT_INTERVAL, Role};
use layerpool_types::NodeId;
use std::time::Duration;

/// The latest heartbeat that this node has received.
pub(super) struct Heartbeat {
    pub leader: NodeId,
    pub round: u64,
    arrival_time: Duration,
    /// From then on, the leader's silence counts toward the election timeout.
    silence_time: Duration,
    request_due: Duration,
}

impl Consensus {
    /// Some node has had no answer from `leader` since `silence_time`.
    pub fn suspect_leader(&mut self, now: Duration, leader: NodeId, silence_time: Duration) {
        if let Some(heartbeat) = &mut self.last_heartbeat
            && heartbeat.leader == leader
            && (heartbeat.arrival_time..heartbeat.silence_time).contains(&silence_time)
        {
            self.election_deadline = self.election_deadline.saturating_sub(heartbeat.silence_time - silence_time);
            (heartbeat.silence_time, heartbeat.request_due) = (silence_time, now);
        }
    }

    /// The heartbeat that has just arrived says that no quorum has answered `leader` for `silence`.
    pub(super) fn handle_leader_silence(&mut self, now: Duration, leader: NodeId, silence: Duration) {
        if let Some(heartbeat) = &mut self.last_heartbeat
            && (heartbeat.leader, heartbeat.arrival_time) == (leader, now)
            && silence > HEARTBEAT_INTERVAL
        {
            let silence_time = now.saturating_sub(silence);
            (heartbeat.silence_time, heartbeat.request_due) = (silence_time, now + HEARTBEAT_INTERVAL);
            self.become_follower(silence_time);
        }
    }

    pub(super) fn record_heartbeat(&mut self, now: Duration, leader: NodeId, round: u64) {
        let silence_time = now + IDLE_HEARTBEAT_INTERVAL;
        self.become_follower(silence_time);
        let request_due = silence_time + HEARTBEAT_INTERVAL;
        self.last_heartbeat = Some(Heartbeat { leader, round, arrival_time: now, silence_time, request_due });
    }

    pub(super) fn get_request_deadline(&self) -> Option<Duration> {
        let heartbeat = self.last_heartbeat.as_ref().filter(|_| matches!(self.role, Role::Follower))?;
        Some(heartbeat.request_due)
    }

    pub(super) fn request_heartbeat(&mut self, now: Duration) {
        if self.get_request_deadline().is_some_and(|due| now >= due)
            && let Some(heartbeat) = &mut self.last_heartbeat
        {
            heartbeat.request_due = now + HEARTBEAT_INTERVAL;
            let leader = heartbeat.leader;
            self.send_message(leader, ConsensusMessage::HeartbeatRequest);
        }
    }

    pub(super) fn has_recent_leader(&self, now: Duration) -> bool {
        let timeout = ELECTION_TIMEOUT.start * self.durable.committed.get_timeout_factor();
        matches!(self.role, Role::Leader(_))
            || self.last_heartbeat.as_ref().is_some_and(|heartbeat| now < heartbeat.silence_time + timeout)
    }
}
