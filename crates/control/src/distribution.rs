//! Spreads committed states from the leader to every node.
//!
//! A node that commits announces the version to its children in a tree, and they fetch the delta from it. A node that
//! the tree misses hears the version from gossip or from the leader, and fetches from a random member.

use crate::{
    members::{Members, is_alive, list_live_peers},
    message::{Message, Outbox},
    state::{State, Version},
};
use layerpool_types::NodeId;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

const TREE_FAN_OUT: usize = 16;
/// How long the tree gets to deliver a version that this node has only heard of.
const RUMOR_DELAY: Duration = Duration::from_millis(200);
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
/// With a timeout factor of one, an announcement and the first fetch are repeated this soon, in case a datagram was lost.
pub const REPETITION_DELAY: Duration = Duration::from_millis(300);
/// After this many fetches in a row, even a known holder is asked only after a delay.
const IMMEDIATE_ATTEMPT_COUNT: u32 = 8;

pub struct Fetcher {
    id: NodeId,
    start_id: u64,
    random: ChaCha8Rng,
    newest: Version,
    /// A node that is known to have `newest` and has not been asked.
    holder: Option<NodeId>,
    /// The node whose reply is outstanding.
    source: Option<NodeId>,
    fetch_due: Duration,
    attempt_count: u32,
}

impl Fetcher {
    pub fn new(id: NodeId, start_id: u64, random: ChaCha8Rng) -> Self {
        let (newest, fetch_due) = Default::default();
        Self { id, start_id, random, newest, holder: None, source: None, fetch_due, attempt_count: 0 }
    }

    /// Records that `holder` has committed `version`.
    pub fn handle_announcement(&mut self, now: Duration, holder: NodeId, version: Version, committed: Version) {
        if version > committed {
            self.newest = self.newest.max(version);
            self.holder = Some(holder);
            if self.source.is_none() && self.attempt_count < IMMEDIATE_ATTEMPT_COUNT {
                self.fetch_due = now;
            }
        }
    }

    /// Records that some node has committed `version`.
    pub fn handle_rumor(&mut self, now: Duration, version: Version, committed: &State) {
        if self.newest <= committed.version {
            self.fetch_due = now + RUMOR_DELAY * committed.get_timeout_factor();
        }
        self.newest = self.newest.max(version);
    }

    pub fn handle_reply(&mut self, now: Duration, from: NodeId) {
        if self.source.take_if(|source| *source == from).is_some() {
            let is_immediate = self.holder.is_some() && self.attempt_count < IMMEDIATE_ATTEMPT_COUNT;
            self.fetch_due = if is_immediate { now } else { now + RUMOR_DELAY * self.attempt_count.min(5) };
        }
    }

    pub fn get_deadline(&self, committed: Version) -> Option<Duration> {
        (self.newest > committed).then_some(self.fetch_due)
    }

    pub fn send_fetch(&mut self, now: Duration, state: &State, base: Version, members: &Members, outbox: &mut Outbox) {
        if self.newest <= state.version {
            (self.holder, self.source, self.attempt_count) = (None, None, 0);
        } else if now >= self.fetch_due {
            self.attempt_count += 1;
            let factor = state.get_timeout_factor();
            self.fetch_due =
                now + if (self.attempt_count, factor) == (1, 1) { REPETITION_DELAY } else { FETCH_TIMEOUT * factor };
            let leader =
                state.header.leader.filter(|leader| *leader != self.id && self.attempt_count.is_multiple_of(2));
            let known_source = self.holder.take().or(leader);
            self.source = known_source.or_else(|| list_live_peers(members, self.id).choose(&mut self.random));
            if let Some(source) = self.source {
                outbox.send_message(source, Message::Fetch { start_id: self.start_id, base });
            }
        }
    }
}

/// The nodes to which `id` announces `state`. The parent of a dead node takes over its children.
pub fn list_tree_children(id: NodeId, state: &State, members: &Members) -> Vec<NodeId> {
    let mut nodes: Vec<NodeId> =
        state.nodes.iter_rows().filter(|(_, node)| !node.is_removed).map(|(id, _)| id).collect();
    let root_index = nodes.iter().position(|node| Some(*node) == state.header.leader).unwrap_or(0);
    nodes.rotate_left(root_index);
    let mut parents: Vec<usize> = nodes.iter().position(|node| *node == id).into_iter().collect();
    let mut children = Vec::new();
    while let Some(parent) = parents.pop() {
        for (index, child) in nodes.iter().enumerate().skip(parent * TREE_FAN_OUT + 1).take(TREE_FAN_OUT) {
            if is_alive(members, child) { children.push(*child) } else { parents.push(index) }
        }
    }
    children
}
