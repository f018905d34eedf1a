//! Chooses the voters, and replaces them through learners and joint consensus.

use super::{Step, timer::Timer};
use crate::{consensus::Consensus, members::is_reachable, state::State};
use layerpool_membership::Member;
use layerpool_planner::is_over_budget;
use layerpool_types::{Availability, Chain, LinkEstimate, NodeId};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// Voters are drawn again when the cluster has grown by this factor. Machines that start together often share a switch,
/// and node ids are random, so the lowest ids among all members are spread over the switches.
const REDRAW_GROWTH_FACTOR: usize = 8;
const REDRAW_MIN_MEMBER_COUNT: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Suitability {
    Wired,
    Wireless,
    /// On battery, or being drained.
    Departing,
    /// It became a voter before its firewall was detected, and can receive no entry that needs a connection.
    InboundBlocked,
}

#[derive(Default)]
pub(super) struct VoterSelector {
    /// Running members with another wire version.
    pub other_release_nodes: BTreeSet<NodeId>,
    /// When each voter and learner began to receive this leader's heartbeats.
    tracking_times: BTreeMap<NodeId, Duration>,
    excluded_until: BTreeMap<NodeId, Duration>,
    /// Since when the choice has differed from the voter set.
    difference_time: Option<Duration>,
    /// The number of admitted nodes when this leader took over or last drew the voters.
    drawn_node_count: Option<usize>,
}

impl VoterSelector {
    /// With `keeps_leader`, a more suitable node does not displace the leader.
    pub fn update_voters(
        &mut self,
        step: &mut Step,
        consensus: &mut Consensus,
        keeps_leader: bool,
        is_leaving: impl Fn(&NodeId) -> bool,
    ) {
        let now = step.now;
        if !step.next_state.header.voters.outgoing.is_empty() {
            return step.next_state.header.voters.outgoing.clear();
        }
        let current = step.next_state.header.voters.current.clone();
        // During an upgrade, only a voter that is absent for longer than a reboot is replaced. Otherwise the votes would
        // follow the machines that are upgraded last, and the others would wait for those.
        let is_upgrading = !current.is_disjoint(&self.other_release_nodes) && !current.iter().any(&is_leaving);
        let mut lagging = self.list_lagging_nodes(now, consensus, Timer::VoterLagTimeout);
        if is_upgrading {
            let failed =
                &self.list_lagging_nodes(now, consensus, Timer::VoterRebootTimeout) - &self.other_release_nodes;
            lagging.retain(|node| !current.contains(node) || failed.contains(node));
        }
        self.excluded_until.retain(|_, time| now < *time);
        self.excluded_until
            .extend(lagging.difference(&current).map(|learner| (*learner, now + Timer::VoterLagPenalty)));
        // A voter that answers heartbeats stays a candidate whatever gossip says of it.
        let is_candidate = |node: &NodeId| {
            let is_available = is_reachable(step.members, node) && !self.excluded_until.contains_key(node);
            (is_available || current.contains(node)) && !lagging.contains(node) && !is_leaving(node)
        };
        let admitted =
            step.next_state.nodes.iter_rows().filter(|(node, record)| !record.is_removed && is_candidate(node));
        let leader = step.next_state.header.leader;
        let rate_node = |node: NodeId| match step.members.get(&node) {
            _ if keeps_leader && leader == Some(node) => Suitability::Wired,
            Some(member) if member.link.uplink.is_some() || !current.contains(&node) => rate_member(member),
            // A voter keeps its place until its link is measured.
            _ => Suitability::Wired,
        };
        let mut candidates: Vec<_> = admitted.map(|(node, _)| (rate_node(node), node)).collect();
        // The leader wins ties, so that a smaller voter set causes no election.
        candidates.sort_by_key(|(_, node)| leader != Some(*node));
        // A recovery may have given the only vote to a node without which the serving one could not restart. A spare
        // keeps it, since it needs the vote to take over.
        let is_recovered_pair = step.next_state.version.generation > 0 && candidates.len() == 2 && !keeps_leader;
        let preferred =
            find_sole_stage_node(&step.next_state).filter(|node| is_recovered_pair && !has_spare(step, *node));
        candidates.sort_by_key(|(_, node)| preferred != Some(*node));
        let node_count = step.next_state.nodes.iter_rows().len();
        let drawn_node_count = *self.drawn_node_count.get_or_insert(node_count);
        let is_redraw = node_count >= REDRAW_MIN_MEMBER_COUNT.max(REDRAW_GROWTH_FACTOR * drawn_node_count);
        let is_incumbent = |node: &NodeId| current.contains(node) && (!is_redraw || leader == Some(*node));
        let chosen = match is_upgrading {
            true => replace_failed_voters(candidates, &current),
            false => choose_voters(candidates, |node| is_incumbent(node) || preferred == Some(*node)),
        };

        let learners: BTreeSet<NodeId> = chosen.difference(&current).copied().collect();
        self.tracking_times.retain(|node, _| current.contains(node) || learners.contains(node));
        for node in current.union(&learners) {
            self.tracking_times.entry(*node).or_insert(now);
        }
        consensus.set_chosen_voters(chosen.clone());
        if chosen == current || chosen.is_empty() {
            self.difference_time = None;
            return;
        }
        // Three working voters survive a loss, and five of which two have failed do not.
        let gains_tolerance = chosen.len() > 1 && current.difference(&lagging).count() <= current.len() / 2 + 1;
        let delay = if current.iter().any(is_leaving) {
            Duration::ZERO
        } else if chosen.len() < current.len() && !gains_tolerance {
            Timer::VoterShrinkDelay.get_duration()
        } else if chosen.len() > current.len() || !current.is_disjoint(&lagging) {
            Timer::VoterRepairDelay.get_duration()
        } else {
            Timer::VoterUpgradeDelay.get_duration()
        };
        let is_fresh =
            |node| consensus.get_current_time(now, node).is_some_and(|time| now < time + Timer::PromotionFreshness);
        // The voters that remain during an upgrade have a quorum, and each learner replaces one that is not part of it.
        let is_ready = if is_upgrading { &learners } else { &chosen }.iter().all(is_fresh);
        if now >= *self.difference_time.get_or_insert(now) + delay && is_ready {
            tracing::info!("changing the voters to {}", step.next_state.join_node_names(&chosen));
            (step.next_state.header.voters.current, step.next_state.header.voters.outgoing) = (chosen, current);
            self.difference_time = None;
            if is_redraw && !is_upgrading {
                self.drawn_node_count = Some(node_count);
            }
        }
    }

    fn list_lagging_nodes(&self, now: Duration, consensus: &Consensus, timeout: Timer) -> BTreeSet<NodeId> {
        let timeout = timeout * consensus.get_committed().get_timeout_factor();
        let is_lagging = |(node, tracking_time): &(&NodeId, &Duration)| {
            now >= consensus.get_current_time(now, node).unwrap_or(**tracking_time) + timeout
        };
        self.tracking_times.iter().filter(is_lagging).map(|(node, _)| *node).collect()
    }
}

/// The node that runs every stage of every chain, if there is one.
fn find_sole_stage_node(state: &State) -> Option<NodeId> {
    let mut nodes =
        state.get_default_placement().list_chains().flat_map(|(_, chain, _)| &chain.stages).map(|stage| stage.node);
    nodes.next().filter(|first| nodes.all(|node| node == *first))
}

/// Whether the budget of another available member holds a chain that `stage_node` runs alone.
fn has_spare(step: &Step, stage_node: NodeId) -> bool {
    let is_available = |member: &Member| member.facts.availability == Availability::Available;
    let others = || step.members.iter().filter(|(node, member)| **node != stage_node && is_available(member));
    let is_held = |chain: &Chain| {
        others().any(|(_, member)| !is_over_budget(&chain.stages, stage_node, member.facts.budget_bytes))
    };
    step.next_state.get_default_placement().list_chains().any(|(_, chain, _)| is_held(chain))
}

fn rate_member(member: &Member) -> Suitability {
    match member.facts.availability {
        _ if member.link.is_inbound_blocked => Suitability::InboundBlocked,
        Availability::OnBattery | Availability::Draining => Suitability::Departing,
        _ if member.link.uplink.is_some_and(LinkEstimate::is_wired) => Suitability::Wired,
        _ => Suitability::Wireless,
    }
}

/// One voter for one or two candidates, five if at least five are wired, and otherwise three.
fn choose_voters(
    mut candidates: Vec<(Suitability, NodeId)>,
    is_incumbent: impl Fn(&NodeId) -> bool,
) -> BTreeSet<NodeId> {
    let wired_count = candidates.iter().filter(|(suitability, _)| *suitability == Suitability::Wired).count();
    let voter_count = match candidates.len() {
        0..=2 => 1,
        _ if wired_count >= 5 => 5,
        _ => 3,
    };
    candidates.sort_by_cached_key(|(suitability, node)| (*suitability, !is_incumbent(node)));
    candidates.into_iter().take(voter_count).map(|(_, node)| node).collect()
}

/// Keeps the number of voters. Those of `current` that are no candidates remain unless each of them gets a substitute.
fn replace_failed_voters(mut candidates: Vec<(Suitability, NodeId)>, current: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    candidates.sort_by_key(|(suitability, node)| (!current.contains(node), *suitability));
    let chosen = candidates.get(..current.len());
    chosen.map_or_else(|| current.clone(), |chosen| chosen.iter().map(|(_, node)| *node).collect())
}

#[cfg(test)]
mod tests {
    use super::{Suitability::*, *};

    fn check_choice(suitabilities: &[Suitability], incumbents: &[u8], expected: &[u8]) {
        let candidates = suitabilities.iter().zip(0..).map(|(suitability, index)| (*suitability, NodeId([index; 32])));
        let chosen = choose_voters(candidates.collect(), |node| incumbents.contains(&node.0[0]));
        assert_eq!(chosen.iter().map(|node| node.0[0]).collect::<Vec<_>>(), expected);
    }

    #[test]
    fn voter_count_follows_the_number_of_wired_members() {
        check_choice(&[Wired; 2], &[1], &[1]);
        check_choice(&[Wired; 4], &[3], &[0, 1, 3]);
        check_choice(&[Wired; 6], &[5], &[0, 1, 2, 3, 5]);
        check_choice(&[Wireless; 9], &[], &[0, 1, 2]);
    }

    #[test]
    fn wired_members_displace_wireless_incumbents() {
        check_choice(&[Departing, Wireless, Wireless, Wired, Wired], &[0, 2], &[2, 3, 4]);
    }
}
