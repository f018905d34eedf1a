//! What a node does between a restart and its first vote or acknowledgement.
//!
//! Its disk may be an old copy that lacks votes and entries which it promised to keep. It therefore asks enough other
//! voters to intersect every quorum that it was part of, and adopts the highest term and entry among their replies.
//!
//! That alone misses a quorum that is still forming: the node acknowledges an entry, restarts, hears from voters that
//! do not have the entry yet, and then one of them completes the quorum. So a voter changes its *marker* whenever it
//! answers a restarted node, and a leader or candidate counts only replies whose markers it knew before it asked.

use super::{Consensus, ConsensusMessage};
use crate::state::{Delta, Version};
use layerpool_types::NodeId;
use rand::Rng;
use std::{collections::BTreeSet, time::Duration};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A sole voter has no other voter to ask, and its voter list may be old. It waits this long to discover members.
const DISCOVERY_PERIOD: Duration = Duration::from_secs(3);
/// A sole voter stops waiting for the replies of discovered members after this long.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(15);
/// The number of discovered members that a sole voter asks.
const WITNESS_COUNT: usize = 4;
/// A restarted sole voter skips up to this many terms, so that two histories from one disk do not share a version.
const MAX_TERM_GAP: u64 = 1000;

pub(super) struct Confirmation {
    /// Distinguishes replies to this process from replies to its predecessors.
    nonce: u64,
    start_time: Duration,
    responders: BTreeSet<NodeId>,
    /// A leader or candidate has addressed this node, although its own state may not list it as a voter.
    is_requested: bool,
    pub(super) retry_due: Duration,
}

impl Confirmation {
    pub(super) fn new(nonce: u64, now: Duration) -> Self {
        Self { nonce, start_time: now, responders: BTreeSet::new(), is_requested: false, retry_due: now }
    }
}

impl Consensus {
    /// Makes this node collect the voters' newest entries, although it may not be a voter.
    pub fn request_confirmation(&mut self) {
        if let Some(confirmation) = &mut self.confirmation {
            confirmation.is_requested = true;
        }
    }

    /// Repeats the confirmation, so that a recovery starts from the newest entry of any reachable voter.
    pub fn prepare_recovery(&mut self, now: Duration) {
        self.become_follower(now);
        self.confirmation = Some(Confirmation::new(self.random.random(), now));
        self.request_confirmation();
    }

    pub(super) fn needs_confirmation(&self) -> bool {
        self.confirmation.as_ref().is_some_and(|confirmation| confirmation.is_requested || self.may_campaign())
    }

    pub(super) fn advance_confirmation(&mut self, now: Duration, live_members: impl Iterator<Item = NodeId>) {
        let is_needed = self.needs_confirmation();
        let Some(confirmation) = self.confirmation.as_mut().filter(|_| is_needed) else { return };
        let voters = &self.durable.accepted.header.voters;
        let is_silent = |node: &NodeId| *node != self.id && !confirmation.responders.contains(node);
        let (targets, is_confirmed): (Vec<NodeId>, bool) = if voters.is_only_voter(self.id) {
            let targets: Vec<NodeId> = live_members.take(WITNESS_COUNT).filter(is_silent).collect();
            let delay = if targets.is_empty() { DISCOVERY_PERIOD } else { DISCOVERY_TIMEOUT };
            (targets, now >= confirmation.start_time + delay)
        } else {
            // No majority may remain among this node and the voters that have not replied.
            let is_covered = |half: &BTreeSet<NodeId>| {
                let unheard_count = half.iter().filter(|voter| !confirmation.responders.contains(voter)).count();
                unheard_count <= half.len() / 2 || half.iter().eq([&self.id])
            };
            let is_confirmed =
                !voters.current.is_empty() && is_covered(&voters.current) && is_covered(&voters.outgoing);
            (voters.iter_nodes().filter(is_silent).collect(), is_confirmed)
        };
        if is_confirmed {
            if voters.is_only_voter(self.id) {
                self.durable.term += self.random.random_range(0..MAX_TERM_GAP);
            }
            self.confirmation = None;
            // This node may already have voted in the adopted term.
            self.durable.voted_for = Some(self.id);
            self.become_follower(now);
        } else if now >= confirmation.retry_due {
            confirmation.retry_due = now + RETRY_INTERVAL;
            let (nonce, accepted) = (confirmation.nonce, self.durable.accepted.version);
            for target in targets {
                self.send_message(target, ConsensusMessage::Confirm { nonce, accepted, base: self.get_delta_base() });
            }
        }
    }

    /// An unconfirmed node answers too, or no cluster could start after a power cut.
    pub(super) fn handle_confirm(&mut self, from: NodeId, nonce: u64, accepted: Version, base: Version) {
        self.marker = self.random.random();
        let is_newer = self.durable.accepted.version.get_log_rank() > accepted.get_log_rank();
        let entry = is_newer.then(|| self.durable.accepted.compute_delta(base));
        self.send_message(from, ConsensusMessage::ConfirmReply { nonce, term: self.durable.term, entry });
    }

    pub(super) fn handle_confirm_reply(
        &mut self,
        now: Duration,
        from: NodeId,
        nonce: u64,
        term: u64,
        entry: Option<Box<Delta>>,
    ) {
        if self.confirmation.as_ref().is_none_or(|confirmation| confirmation.nonce != nonce) {
            return;
        }
        self.observe_term(now, term);
        let is_newer = |delta: &Delta| {
            delta.version.get_log_rank() > self.durable.accepted.version.get_log_rank()
                && delta.version > self.durable.committed.version
        };
        if let Some(delta) = entry.filter(|delta| is_newer(delta)) {
            let Some(entry) = self.apply_delta(*delta) else { return };
            if !self.depends_on_removed_node(&entry) {
                self.set_accepted(entry);
            }
        }
        if let Some(confirmation) = &mut self.confirmation {
            confirmation.responders.insert(from);
        }
    }
}
