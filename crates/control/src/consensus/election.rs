//! Pre-vote and vote.
//!
//! A node cannot tell whether its disk is an old copy. If a committed plan is lost, a voter of every later quorum has
//! lost it too, by a restart or a recovery. So a leader that such a voter elects continues the epochs from the clock.

use super::{Consensus, ConsensusMessage, ELECTION_TIMEOUT, Role};
use crate::state::{Header, State, Version};
use layerpool_types::NodeId;
use rand::Rng;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// After granting a pre-vote, a voter leaves the candidate this long to collect votes.
const CAMPAIGN_DEFERRAL: Duration = Duration::from_millis(100);
/// The wait for votes doubles with each term that elected nobody, at most this many times.
const MAX_BACKOFF_EXPONENT: u64 = 4;
/// The least number of epochs that `skip_epochs` skips, if the clock is behind.
pub(super) const MIN_EPOCH_GAP: u64 = 1000;
/// Keeps epochs below 2^53, which JavaScript reads exactly, until the year 2255.
const EPOCHS_PER_SECOND: u64 = 1_000_000;

pub(super) struct Campaign {
    term: u64,
    /// The voters that granted the pre-vote, with their markers.
    markers: BTreeMap<NodeId, u64>,
    /// `None` during the pre-vote.
    votes: Option<BTreeSet<NodeId>>,
    /// True for one of the voters that have replied.
    may_lack_plans: bool,
}

impl Consensus {
    pub(super) fn start_pre_vote(&mut self, now: Duration) {
        self.become_follower(now);
        if !self.can_sync_promptly(now) {
            return;
        }
        let term = self.durable.term + 1;
        self.role = Role::Candidate(Campaign { term, markers: BTreeMap::new(), votes: None, may_lack_plans: false });
        let accepted = self.durable.accepted.clone();
        for voter in accepted.header.voters.iter_nodes() {
            self.send_message(
                voter,
                ConsensusMessage::VoteRequest { term, is_pre_vote: true, accepted: accepted.version },
            );
        }
    }

    pub(super) fn handle_vote_request(
        &mut self,
        now: Duration,
        candidate: NodeId,
        term: u64,
        is_pre_vote: bool,
        accepted: Version,
    ) {
        let is_current = accepted.get_log_rank() >= self.durable.accepted.version.get_log_rank();
        let is_granted = if is_pre_vote {
            is_current && term > self.durable.term && !self.has_recent_leader(now) && self.can_sync_promptly(now)
        } else {
            self.observe_term(now, term);
            is_current && term == self.durable.term && self.durable.voted_for.is_none_or(|node| node == candidate)
        };
        let term = if is_granted { term } else { self.durable.term };
        let reply = ConsensusMessage::VoteReply {
            term,
            is_pre_vote,
            is_granted,
            marker: self.marker,
            may_lack_plans: self.may_lack_plans,
        };
        if is_granted && !is_pre_vote {
            self.durable.voted_for = Some(candidate);
            self.become_follower(now);
            self.extend_election_deadline(now);
            self.send_after_write(candidate, reply);
        } else {
            if is_granted && candidate != self.id {
                self.yield_to_candidate(now, candidate, term);
            }
            self.send_message(candidate, reply);
        }
    }

    pub(super) fn handle_vote(
        &mut self,
        now: Duration,
        voter: NodeId,
        term: u64,
        is_pre_vote: bool,
        marker: u64,
        may_lack_plans: bool,
    ) {
        let Role::Candidate(campaign) = &mut self.role else { return };
        let accepted = self.durable.accepted.clone();
        let voters = &accepted.header.voters;
        campaign.may_lack_plans |= may_lack_plans;
        match &mut campaign.votes {
            _ if term != campaign.term => {}
            None if is_pre_vote => {
                campaign.markers.insert(voter, marker);
                if voters.has_quorum(|voter| campaign.markers.contains_key(voter)) {
                    campaign.votes = Some(BTreeSet::new());
                    self.request_votes(term);
                    self.extend_election_deadline(now);
                }
            }
            Some(votes) if !is_pre_vote && campaign.markers.get(&voter) == Some(&marker) => {
                votes.insert(voter);
                if voters.has_quorum(|voter| votes.contains(voter)) {
                    let markers = std::mem::take(&mut campaign.markers);
                    let mut next_state = State::clone(&accepted);
                    if campaign.may_lack_plans {
                        self.skip_epochs(&mut next_state.header);
                    }
                    self.may_lack_plans = false;
                    self.become_leader(now, markers, next_state);
                }
            }
            _ => {}
        }
    }

    /// No history commits `EPOCHS_PER_SECOND` plans a second, so the time exceeds every epoch of an earlier one. The random
    /// part separates histories that start in the same second.
    fn skip_epochs(&mut self, header: &mut Header) {
        let first_epoch = (header.epoch + MIN_EPOCH_GAP).max(self.unix_seconds * EPOCHS_PER_SECOND);
        header.min_next_epoch = header.min_next_epoch.max(first_epoch + self.random.random_range(0..EPOCHS_PER_SECOND));
    }

    /// Two campaigns at once would split the votes, which costs a whole election timeout. So this node postpones its
    /// own, and of two simultaneous pre-votes the one of the lower id continues.
    fn yield_to_candidate(&mut self, now: Duration, candidate: NodeId, term: u64) {
        if candidate < self.id && matches!(self.role, Role::Candidate(Campaign { votes: None, .. })) {
            (self.role, self.election_deadline) = (Role::Follower, now);
        }
        // The candidate asks for votes only after a write, which may be why the last term elected nobody. The longer
        // deferral applies once for each term, so that a candidate that receives no reply cannot prevent every campaign.
        let failed_term_count = self.durable.term.saturating_sub(self.durable.accepted.version.term);
        let deferral = match failed_term_count.checked_sub(1).filter(|_| term > self.deferred_term) {
            Some(exponent) => ELECTION_TIMEOUT.start * (1 << exponent.min(MAX_BACKOFF_EXPONENT)),
            None => CAMPAIGN_DEFERRAL,
        };
        self.deferred_term = self.deferred_term.max(term);
        self.election_deadline = self.election_deadline.max(now + deferral);
    }

    /// A vote takes two writes in sequence, which slow disks do not complete within one election timeout.
    fn extend_election_deadline(&mut self, now: Duration) {
        let failed_term_count = self.durable.term.saturating_sub(self.durable.accepted.version.term + 1);
        let factor = 1 << failed_term_count.min(MAX_BACKOFF_EXPONENT);
        self.election_deadline = now + self.election_deadline.saturating_sub(now) * factor;
    }

    fn request_votes(&mut self, term: u64) {
        (self.durable.term, self.durable.voted_for) = (term, Some(self.id));
        self.last_heartbeat = None;
        let accepted = self.durable.accepted.clone();
        for voter in accepted.header.voters.iter_nodes() {
            let message = if voter == self.id {
                ConsensusMessage::VoteReply {
                    term,
                    is_pre_vote: false,
                    is_granted: true,
                    marker: self.marker,
                    may_lack_plans: self.may_lack_plans,
                }
            } else {
                ConsensusMessage::VoteRequest { term, is_pre_vote: false, accepted: accepted.version }
            };
            self.send_after_write(voter, message);
        }
    }
}
