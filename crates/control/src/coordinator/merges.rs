//! Commits the changes of discarded histories that nodes send. See `merge.rs`.

use super::{Step, timer::Timer};
use crate::merge::UnmergedChanges;
use layerpool_transport::ClusterSecret;
use layerpool_types::NodeId;
use rand::Rng;
use std::{collections::BTreeMap, time::Duration};

/// Each sender's latest changes, with their arrival time.
#[derive(Default)]
pub(super) struct Merges(BTreeMap<NodeId, (Duration, Box<UnmergedChanges>)>);

impl Merges {
    pub fn add_changes(&mut self, now: Duration, sender: NodeId, changes: Box<UnmergedChanges>) {
        self.0.insert(sender, (now, changes));
    }

    pub fn removes_node(&self, node: &NodeId) -> bool {
        self.0.values().any(|(_, changes)| changes.removes_node(node))
    }

    /// Changes that remove a voter remain, so that the voter is replaced.
    pub fn apply_changes(&mut self, step: &mut Step, random: &mut impl Rng) {
        self.0.retain(|_, (time, changes)| {
            changes.apply_to_state(&mut step.next_state, step.unix_seconds, |_| ClusterSecret(random.random()));
            step.now < *time + Timer::RemovalTimeout
                && step.next_state.header.voters.iter_nodes().any(|voter| changes.removes_node(&voter))
        });
    }
}
