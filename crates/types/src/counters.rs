//! Counters that show where a node's time goes.

use serde::{Deserialize, Serialize};

/// Totals since the node started. All but the first cover the chains whose first stage is on this node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PipelineCounters {
    /// Time that the compute thread spent in batches.
    pub busy_nanoseconds: u64,
    pub decode_token_count: u64,
    pub decode_compute_nanoseconds: u64,
    pub decode_queue_nanoseconds: u64,
    pub decode_wake_nanoseconds: u64,
    /// The rest of each round trip: encryption, system calls and links.
    pub decode_wire_nanoseconds: u64,
    /// Tokens that speculative decoding predicted and computed.
    pub draft_token_count: u64,
    pub accepted_draft_token_count: u64,
}
