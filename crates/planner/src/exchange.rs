//! The time of a group's exchanges. `journal/group-planning.md` has the measurements behind the constants.

use crate::{GroupPolicy, cost::HopCost, links::Links};
use layerpool_types::{EXCHANGE_OVERHEAD_SECONDS, ModelProfile, NodeId, PACKED_SUM_FRACTION, compute_expected_maximum};

/// Until a wired hop of the pool is measured, the search assumes at most the round trip of a LAN. It then proposes the
/// groups that could gain, and so has their hops measured. The pings behind an access link's round trip are often slow.
const MAX_PRIOR_ROUND_TRIP_MICROSECONDS: u32 = 300;
/// The standard deviation of a block's time on one member, as a fraction of it.
const BLOCK_DEVIATION: f64 = 0.15;
/// Observed exchanges replace the prediction from this multiple of it. They also include the wait for a larger share.
const MIN_OBSERVED_RATIO: f64 = 1.25;

/// The part of its time that a group is charged with `GroupPolicy::Always`.
const FREE_TIME_FRACTION: f64 = 0.1;

/// The links between the members of a group.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct GroupLinks {
    pub member_count: usize,
    /// From the moment when all members send until one of them has the last contribution, without transfer times.
    pub delay_seconds: f64,
    /// The slowest link's time for one row of activations.
    pub row_seconds: f64,
    /// What the members' earlier exchanges suggest for the whole of an exchange. Zero without observations.
    observed_seconds: f64,
    /// With `GroupPolicy::Always`.
    is_free: bool,
}

impl GroupLinks {
    /// `None` if a connection between two of `members` failed.
    pub fn estimate_group(profile: &ModelProfile, links: &Links, members: &[NodeId]) -> Option<Self> {
        let (mut group, peer_count) = (Self { member_count: members.len(), ..Self::default() }, members.len() - 1);
        if peer_count == 0 {
            return Some(group);
        }
        let mut spread_seconds = 0.0;
        let pairs = members.iter().flat_map(|&from| members.iter().map(move |&to| (from, to)));
        for hop in pairs.filter(|(from, to)| from != to) {
            let link = links.estimate_member_hop(hop, MAX_PRIOR_ROUND_TRIP_MICROSECONDS)?;
            let cost = HopCost::from_link(profile, link, false);
            group.delay_seconds = group.delay_seconds.max(cost.get_link_delay_seconds());
            group.row_seconds = group.row_seconds.max(cost.transfer_seconds);
            spread_seconds += 0.5e-6 * f64::from(link.spread_microseconds) / (members.len() * peer_count) as f64;
        }
        group.delay_seconds += EXCHANGE_OVERHEAD_SECONDS + compute_expected_maximum(peer_count) * spread_seconds;
        let observed_seconds: f64 = members.iter().map(|&member| links.get_observed_exchange_seconds(member)).sum();
        group.observed_seconds = compute_expected_maximum(peer_count) * observed_seconds / members.len() as f64;
        let is_free = links.pool.group_policy == GroupPolicy::Always;
        Some(if is_free { Self { member_count: members.len(), is_free, ..Self::default() } } else { group })
    }

    /// How much longer a block takes on the slowest member than on any one.
    pub fn compute_straggler_factor(self) -> f64 {
        let factor = 1.0 + BLOCK_DEVIATION * (compute_expected_maximum(self.member_count) - 1.0);
        if self.is_free { FREE_TIME_FRACTION } else { factor }
    }

    /// The time of a member's link in one exchange of a decode row, which goes to every peer.
    pub fn compute_decode_transfer_seconds(self) -> f64 {
        (self.member_count - 1) as f64 * PACKED_SUM_FRACTION * self.row_seconds
    }

    /// The same for a prompt row, whose parts go to their reducers and come back.
    pub fn compute_prompt_transfer_seconds(self) -> f64 {
        2.0 * self.compute_decode_transfer_seconds() / self.member_count as f64
    }

    /// The rest of an exchange that follows a block of `block_seconds`.
    pub fn compute_wait_seconds(self, block_seconds: f64) -> f64 {
        let other_seconds =
            self.compute_decode_transfer_seconds() + (self.compute_straggler_factor() - 1.0) * block_seconds;
        let is_contradicted =
            !self.is_free && self.observed_seconds > MIN_OBSERVED_RATIO * (self.delay_seconds + other_seconds);
        if is_contradicted { self.observed_seconds - other_seconds } else { self.delay_seconds }
    }
}
