//! The member list, with a digest that is kept up to date.

use crate::{Member, MemberState};
use layerpool_types::NodeId;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

pub(super) const BUCKET_COUNT: usize = 128;

/// One version of a member. Only the node itself increments `incarnation`; others change only `member.state`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub node: NodeId,
    pub incarnation: u64,
    pub member: Member,
}

/// Of two records about one node, the one with the higher stamp wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    pub(super) incarnation: u64,
    pub(super) start_id: u64,
    pub(super) state: MemberState,
}

/// The first bytes of a node id, which name it in a state exchange.
pub(super) type IdPrefix = [u8; 8];

pub(super) fn get_prefix(node: NodeId) -> IdPrefix {
    std::array::from_fn(|index| node.0[index])
}

pub(super) fn get_bucket(node: NodeId) -> usize {
    usize::from(node.0[0]) * BUCKET_COUNT / 256
}

impl Record {
    pub(super) fn get_stamp(&self) -> Stamp {
        Stamp { incarnation: self.incarnation, start_id: self.member.start_id, state: self.member.state }
    }

    pub(super) fn clone_with_state(&self, state: MemberState) -> Arc<Self> {
        Arc::new(Self { member: Member { state, ..self.member.clone() }, ..*self })
    }

    pub(super) fn is_live(&self) -> bool {
        self.member.state != MemberState::Dead
    }

    /// Zero for a dead member, so that nodes may forget the dead at different times and still agree.
    fn compute_hash(&self) -> u32 {
        if !self.is_live() {
            return 0;
        }
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.node.0).update(&self.incarnation.to_le_bytes());
        let hash = hasher.update(&self.member.start_id.to_le_bytes()).update(&[self.member.state as u8]).finalize();
        u32::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

pub(super) struct Table {
    records: BTreeMap<NodeId, Arc<Record>>,
    /// For each bucket, the XOR of its records' hashes.
    bucket_hashes: [u32; BUCKET_COUNT],
    live_count: usize,
}

impl Table {
    pub fn new() -> Self {
        Self { records: BTreeMap::new(), bucket_hashes: [0; BUCKET_COUNT], live_count: 0 }
    }

    pub fn get_record(&self, node: NodeId) -> Option<&Arc<Record>> {
        self.records.get(&node)
    }

    pub fn find_by_prefix(&self, prefix: IdPrefix) -> Option<&Arc<Record>> {
        let lowest = NodeId(std::array::from_fn(|index| prefix.get(index).copied().unwrap_or(0)));
        self.records.range(lowest..).next().map(|(_, record)| record).filter(|record| get_prefix(record.node) == prefix)
    }

    /// In the order of their ids.
    pub fn list_records(&self) -> impl Iterator<Item = &Arc<Record>> {
        self.records.values()
    }

    pub fn insert_record(&mut self, record: Arc<Record>) {
        self.bucket_hashes[get_bucket(record.node)] ^= record.compute_hash();
        self.live_count += usize::from(record.is_live());
        let previous = self.records.insert(record.node, record);
        self.subtract_record(previous);
    }

    pub fn remove_record(&mut self, node: NodeId) {
        let previous = self.records.remove(&node);
        self.subtract_record(previous);
    }

    fn subtract_record(&mut self, record: Option<Arc<Record>>) {
        if let Some(record) = record {
            self.bucket_hashes[get_bucket(record.node)] ^= record.compute_hash();
            self.live_count -= usize::from(record.is_live());
        }
    }

    pub fn get_bucket_hashes(&self) -> &[u32; BUCKET_COUNT] {
        &self.bucket_hashes
    }

    pub fn compute_checksum(&self) -> u32 {
        self.bucket_hashes.iter().fold(0, |checksum, hash| checksum ^ hash)
    }

    /// Alive and suspect members, this node included.
    pub fn count_live(&self) -> usize {
        self.live_count
    }

    pub fn count_dead(&self) -> usize {
        self.records.len() - self.live_count
    }
}
