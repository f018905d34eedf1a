//! What discovery has heard lately, for pairing and diagnosis.

use layerpool_types::NodeId;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const MAX_ENTRY_COUNT: usize = 64;
/// Three of a waiting machine's announcements.
const LIFETIME: Duration = Duration::from_secs(6);

/// A machine that waits for approval. Anyone on the LAN can claim any name.
#[derive(Clone)]
pub(crate) struct Candidate {
    pub address: SocketAddr,
    pub slot: u8,
    pub name: String,
}

/// Newest first.
#[derive(Default)]
pub(crate) struct Observations {
    candidates: VecDeque<(Instant, Candidate)>,
    members: VecDeque<(Instant, NodeId)>,
}

fn record_entry<T>(entries: &mut VecDeque<(Instant, T)>, entry: T, is_same: impl Fn(&T, &T) -> bool) {
    entries.retain(|(time, other)| time.elapsed() < LIFETIME && !is_same(other, &entry));
    entries.truncate(MAX_ENTRY_COUNT - 1);
    entries.push_front((Instant::now(), entry));
}

fn list_recent<T>(entries: &VecDeque<(Instant, T)>) -> impl Iterator<Item = &T> {
    entries.iter().filter(|(time, _)| time.elapsed() < LIFETIME).map(|(_, entry)| entry)
}

impl Observations {
    pub fn record_candidate(&mut self, candidate: Candidate) {
        record_entry(&mut self.candidates, candidate, |left, right| left.address == right.address);
    }

    pub fn record_member(&mut self, node: NodeId) {
        record_entry(&mut self.members, node, NodeId::eq);
    }

    pub fn list_candidates(&self) -> impl Iterator<Item = &Candidate> {
        list_recent(&self.candidates)
    }

    pub fn has_heard_member(&self, node: NodeId) -> bool {
        list_recent(&self.members).any(|other| *other == node)
    }
}
