//! Session state: what a layer keeps for a sequence in a fixed size, so that no position of it can be overwritten.

use serde::{Deserialize, Serialize};

/// The most positions at the end of a sequence that later rows may replace.
pub const MAX_TENTATIVE_ROWS: u32 = 32;

/// The most snapshots that one run of rows writes.
pub const MAX_SNAPSHOT_TARGETS: usize = 4;

/// The states and snapshots that each stage reserves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StateCapacity {
    /// One for each running session.
    pub state_count: u32,
    pub snapshot_count: u32,
}

impl StateCapacity {
    /// A state takes as much memory as thousands of positions of KV, so fewer sessions share a slot than without one.
    /// The further snapshots cover the chunks of a long prompt that are in flight.
    pub const fn from_slot_count(slot_count: u32) -> Self {
        Self {
            state_count: slot_count.saturating_mul(3),
            snapshot_count: slot_count.saturating_add(1).saturating_mul(4),
        }
    }
}

/// How consecutive rows of a sequence use its state. Rows from position 0 start a new state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateAccess {
    pub state_index: u32,
    /// The sequence's next rows start at most this many positions before the end of these, and not before those of
    /// any earlier rows could. At most `MAX_TENTATIVE_ROWS`.
    pub tentative_count: u32,
    /// A snapshot of the state before the first row, which replaces the state.
    pub source_snapshot: Option<u32>,
    /// In ascending order of position.
    pub snapshot_targets: Vec<SnapshotTarget>,
}

/// A snapshot that receives the state before `position`, which is a page boundary that follows one of the rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotTarget {
    pub position: u32,
    pub allocation: SnapshotAllocation,
}

/// One use of a snapshot's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotAllocation {
    pub index: u32,
    pub version: u64,
}
