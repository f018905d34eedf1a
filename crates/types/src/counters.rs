//! Counters that show where a node's time goes.

use crate::{ByDrafter, PredictionCounts, TrafficTotals};
use serde::{Deserialize, Serialize};

/// Totals since the node started. Tokens and their times cover the chains whose first stage is on this node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PipelineCounters {
    /// Time that the compute thread spent in batches.
    pub busy_nanoseconds: u64,
    /// The part of it that this node's draft model took.
    pub draft_model_nanoseconds: u64,
    /// The parts of it in the layers of speculative works that were then accepted, and of those that were dropped.
    pub accepted_work_nanoseconds: u64,
    pub dropped_work_nanoseconds: u64,
    pub decode_token_count: u64,
    pub decode_compute_nanoseconds: u64,
    /// Waiting for the other members of a group.
    pub decode_exchange_nanoseconds: u64,
    /// The exchanges of decode rows that had this node's stage to themselves, and their time, scaled to a group of two.
    pub lone_exchange_count: u64,
    pub lone_exchange_nanoseconds: u64,
    pub decode_queue_nanoseconds: u64,
    pub decode_wake_nanoseconds: u64,
    /// The rest of each round trip: encryption, system calls and links.
    pub decode_wire_nanoseconds: u64,
    /// Tokens that speculative decoding predicted and computed.
    pub draft_token_count: u64,
    pub accepted_draft_token_count: u64,
    pub drafters: ByDrafter<PredictionCounts>,
    pub traffic: TrafficTotals,
}

/// What one stage has measured of its decode works during some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StageTimes {
    /// The works that a session has waited for, and their times in this stage.
    pub work_count: f32,
    pub compute_seconds: f32,
    pub exchange_seconds: f32,
    pub queue_seconds: f32,
    /// Only a first stage has the following. These are the round trips of works that were not speculative.
    pub round_trip_count: f32,
    pub round_trip_seconds: f32,
    /// The part of them that was outside the stages.
    pub wire_seconds: f32,
    /// The time in which a work that yielded tokens was in the chain, and the sum of those works' times.
    pub active_seconds: f32,
    pub work_seconds: f32,
    pub token_count: f32,
    pub position_sum: f32,
}

impl std::ops::Add for StageTimes {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            work_count: self.work_count + other.work_count,
            compute_seconds: self.compute_seconds + other.compute_seconds,
            exchange_seconds: self.exchange_seconds + other.exchange_seconds,
            queue_seconds: self.queue_seconds + other.queue_seconds,
            round_trip_count: self.round_trip_count + other.round_trip_count,
            round_trip_seconds: self.round_trip_seconds + other.round_trip_seconds,
            wire_seconds: self.wire_seconds + other.wire_seconds,
            active_seconds: self.active_seconds + other.active_seconds,
            work_seconds: self.work_seconds + other.work_seconds,
            token_count: self.token_count + other.token_count,
            position_sum: self.position_sum + other.position_sum,
        }
    }
}

/// Where the KV of prompt tokens came from. A resumed stream counts its prompt and output again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheHits {
    pub memory_tokens: u64,
    pub disk_tokens: u64,
    /// Some stage read them from the disk of another node.
    pub peer_tokens: u64,
    pub computed_tokens: u64,
    /// Those of `computed_tokens` that skipped the stages which still had their KV.
    #[serde(default)]
    pub replayed_tokens: u64,
}

impl std::ops::AddAssign for CacheHits {
    fn add_assign(&mut self, other: Self) {
        self.memory_tokens += other.memory_tokens;
        self.disk_tokens += other.disk_tokens;
        self.peer_tokens += other.peer_tokens;
        self.computed_tokens += other.computed_tokens;
        self.replayed_tokens += other.replayed_tokens;
    }
}

/// One node's part of the KV cache. Totals are since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheStatus {
    /// Of the chains whose first stage is on this node.
    pub hits: CacheHits,
    pub stored_bytes: u64,
    pub written_bytes: u64,
    pub damaged_file_count: u64,
    /// Reachable nodes with pages of this node's layers that it has not copied.
    pub pending_source_count: u32,
    /// Increases when the cache is cleared.
    pub generation: u64,
}
