//! The unit of replication, and the order of its versions.

use crate::content::{Content, Part};
use layerpool_types::JobId;
use serde::{Deserialize, Serialize};

/// Raft's generation and term. At most one node leads in each.
pub type Term = (u64, u64);

/// A deletion is kept this much longer, so that a clock that is behind does not bring its record back.
const DELETION_MARGIN_SECONDS: u64 = 7 * 86_400;

/// It only rises, and outweighs the term. So even a primary that has missed a result or a deletion cannot undo it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rank {
    /// The job has work left.
    #[default]
    Active,
    /// With the number of its contents that have been deleted since.
    Final(u8),
    Deleted,
}

/// Of two copies of a record, the one with the higher version replaces the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    pub rank: Rank,
    pub term: Term,
    pub counter: u64,
    /// Random for each primary.
    pub writer: u64,
    /// The record becomes final once a quorum has this version. An unconfirmed end then outranks no later progress.
    pub is_ending: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub id: JobId,
    /// The primary sets all fields but the rank.
    pub version: Version,
    /// Every node then drops the record by itself. It never changes.
    pub purge_unix_seconds: u64,
    /// Whose limits the record counts against.
    pub account: u64,
    /// Who may read it.
    pub owner: [u8; 32],
    pub contents: Vec<Content>,
    /// At most a few hundred bytes, since the primary has every record in memory.
    #[serde(with = "serde_bytes")]
    pub details: Vec<u8>,
}

impl Record {
    pub fn is_active(&self) -> bool {
        self.version.rank == Rank::Active
    }

    pub fn is_deleted(&self) -> bool {
        self.version.rank == Rank::Deleted
    }

    pub fn is_purgeable(&self, unix_seconds: u64) -> bool {
        unix_seconds >= self.purge_unix_seconds + if self.is_deleted() { DELETION_MARGIN_SECONDS } else { 0 }
    }

    pub fn build_deletion(&self) -> Self {
        let version = Version { rank: Rank::Deleted, ..self.version };
        Self { version, contents: Vec::new(), details: Vec::new(), ..*self }
    }

    pub fn iter_parts(&self) -> impl Iterator<Item = Part> {
        self.contents.iter().flat_map(|content| content.parts.iter().copied())
    }

    pub fn count_bytes(&self) -> u64 {
        self.contents.iter().map(Content::count_bytes).sum()
    }
}
