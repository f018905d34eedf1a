//! The time of a group's exchanges. `journal/group-planning.md` has the measurements behind the constants.

use crate::{cost::HopCost, links::Links};
use layerpool_types::{ModelProfile, NodeId};

/// The links between the members of a group.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct GroupLinks {
    pub member_count: usize,
    /// From the moment when all members send until one of them has the last contribution, without transfer times.
    pub delay_seconds: f64,
    /// The slowest link's time for one row of activations.
    pub row_seconds: f64,
}

impl GroupLinks {
    /// `None` if a connection between two of `members` failed.
    pub fn estimate(profile: &ModelProfile, links: &Links, members: &[NodeId]) -> Option<Self> {
        let mut group = Self { member_count: members.len(), ..Self::default() };
        for (&from, &to) in members.iter().flat_map(|from| members.iter().map(move |to| (from, to))) {
            if from != to {
                let cost = HopCost::from_link(profile, links.estimate_hop((from, to))?, false);
                group.delay_seconds = group.delay_seconds.max(cost.delay_seconds);
                group.row_seconds = group.row_seconds.max(cost.transfer_seconds);
            }
        }
        Some(group)
    }
}
