//! Memory accounting, the cost model, placement search and the replan policy. Nothing here performs I/O or reads a clock.
#![allow(unused)]

mod decision;
mod inputs;
mod memory;
mod penalty;

pub use decision::*;
pub use inputs::*;
pub use memory::*;
pub use penalty::PolicyState;

use layerpool_types::{NodeId, ShardSet, Stage};
use std::collections::BTreeMap;

/// The leader's working state: caches and the improvement on trial. A new leader starts with a new one.
#[derive(Clone, Debug, Default)]
pub struct Planner {}

impl Planner {
    /// Proposes changes. It is cheap while `inputs` are unchanged, and repeats a proposal until it is committed.
    pub fn decide(&mut self, state: &PolicyState, now_ms: u64, inputs: Inputs) -> Decision {
        todo!()
    }
}

/// Says for every node of the pool why it is or is not used.
pub fn explain_nodes(state: &PolicyState, now_ms: u64, inputs: Inputs) -> BTreeMap<NodeId, String> {
    todo!()
}

/// The shards that each node should fetch in the background, so that every shard is on two machines.
pub fn assign_backups(inputs: Inputs) -> BTreeMap<NodeId, ShardSet> {
    todo!()
}

/// Output tokens per second that each of `session_count` sessions sees on one chain, counting queueing and prefill.
pub fn predict_tokens_per_second(workload: &Workload, pool: &Pool, stages: &[Stage], session_count: u32) -> f64 {
    todo!()
}

/// What remains if one node fails.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct FailureOutcome {
    /// Slots of all chains after the repair; zero if nothing serves.
    pub slot_count: u32,
    /// Per session, at the declared session count.
    pub tokens_per_second: f64,
    pub transfer_bytes: u64,
    pub transfer_seconds: f64,
}

/// Plans the repair for the failure of `node`. Takes milliseconds, so call it only after the plan or the pool changed.
pub fn assess_failure(inputs: Inputs, node: NodeId) -> FailureOutcome {
    todo!()
}
