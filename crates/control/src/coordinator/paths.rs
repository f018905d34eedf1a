//! Pairs of live nodes that cannot exchange the model's traffic. A failure lasts until a check of the path passes.
//!
//! One failed path does not show which end is at fault, so the other paths of both ends are checked before a repair.

use super::{Step, chain_health::ChainMonitor, timer::Timer};
use crate::{members::is_alive, state::State};
use layerpool_membership::{HopError, MemberState, SMALL_CLUSTER_SIZE};
use layerpool_planner::{Hop, list_hops};
use layerpool_types::NodeId;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

const MAX_RUNNING_CHECK_COUNT: usize = 32;
/// A suspect node's paths to this many peers are checked, at most once in `Timer::SuspectCheckInterval`.
const CHECKED_PEER_COUNT: usize = 15;
/// A node with this many failed paths gets no layers, since its unchecked paths are likely to fail too.
const MAX_FAILED_PATH_COUNT: usize = 12;
const MAX_PUBLISHED_PATH_COUNT: usize = 32;

struct Path {
    /// The first node connects to the second in a check.
    hop: Hop,
    /// Whether the ends of `hop` were swapped, since the first did not run the check.
    is_reversed: bool,
    /// Consecutive failures.
    failure_count: u32,
    /// When the first of them was seen.
    failure_time: Option<Duration>,
    /// The ends that have passed the check of another path since then.
    checked_ends: BTreeSet<NodeId>,
    check_due: Duration,
    /// Of both ends at the previous step.
    start_ids: Option<[Option<u64>; 2]>,
}

#[derive(Default)]
pub(super) struct Paths {
    /// The paths that have failed or await a check, by `sort_hop`.
    paths: BTreeMap<Hop, Path>,
    running: BTreeSet<Hop>,
    new_suspects: BTreeSet<NodeId>,
    suspicion_times: BTreeMap<NodeId, Duration>,
    /// The start id of each member that is dead in gossip, and since when.
    dead_processes: BTreeMap<NodeId, (u64, Duration)>,
    /// When members refuted their death, within `Timer::FlappingPeriod`.
    return_times: BTreeMap<NodeId, Duration>,
}

fn sort_hop((from, to): Hop) -> Hop {
    (from.min(to), from.max(to))
}

impl Paths {
    /// Continues with the failed paths that the previous leader has published.
    pub fn from_state(now: Duration, state: &State) -> Self {
        let mut paths = Self::default();
        state.list_failed_paths().for_each(|hop| paths.schedule_check(hop, now).failure_count = 1);
        paths
    }

    /// Records a failure that a chain or a measurement has shown.
    pub fn record_failure(&mut self, now: Duration, hop: Hop) {
        let path = self.schedule_check(hop, now + Timer::PathCheckInterval);
        if path.failure_count == 0 {
            (path.hop, path.failure_count) = (hop, 1);
            // Earlier checks cannot confirm this failure.
            self.suspicion_times.retain(|node, _| ![hop.0, hop.1].contains(node));
            self.new_suspects.extend([hop.0, hop.1]);
        }
    }

    pub fn handle_check_result(&mut self, hop: Hop, result: Result<(), HopError>) {
        let key = sort_hop(hop);
        self.running.remove(&key);
        if result.is_ok() {
            for path in self.paths.values_mut().filter(|path| path.failure_count > 0) {
                path.checked_ends.extend([hop.0, hop.1].into_iter().filter(|id| [path.hop.0, path.hop.1].contains(id)));
            }
        }
        let is_flapping = [hop.0, hop.1].iter().any(|node| self.return_times.contains_key(node));
        let is_suspect = self.suspicion_times.contains_key(&hop.0);
        match (result, self.paths.get_mut(&key)) {
            (Err(HopError::Blocked(_)), Some(path)) => path.failure_count += 1,
            (Err(HopError::NotMeasured(_)), Some(path)) if path.failure_count > 0 => {}
            // The request for the check may itself have met the suspect's failed path, so the other end runs it.
            (Err(HopError::NotMeasured(_)), Some(path)) if is_suspect && !path.is_reversed => {
                (path.hop, path.is_reversed, path.check_due) = ((hop.1, hop.0), true, Duration::ZERO);
            }
            (Err(HopError::NotMeasured(_)), Some(_)) if is_flapping => {}
            _ => _ = self.paths.remove(&key),
        }
    }

    /// Both directions of each failed path, since a link needs packets in both.
    pub fn list_failed_hops(&self) -> impl Iterator<Item = Hop> {
        let failed = self.paths.iter().filter(|(_, path)| path.failure_count > 0);
        failed.flat_map(|(&(first, second), _)| [(first, second), (second, first)])
    }

    /// One check may fail merely because a shard transfer fills the link.
    pub fn has_failed_repeatedly(&self, hop: Hop) -> bool {
        self.paths.get(&sort_hop(hop)).is_some_and(|path| path.failure_count > 1)
    }

    /// Whether `node` has a failed path that may only show a freeze: the failure or `return_time` is within
    /// `Timer::StandbyAbsenceTimeout`.
    pub fn has_recent_failure(&self, now: Duration, node: NodeId, return_time: Option<Duration>) -> bool {
        let mut paths =
            self.paths.values().filter(|path| path.failure_count > 0 && [path.hop.0, path.hop.1].contains(&node));
        paths.any(|path| {
            now < path.failure_time.unwrap_or(now).max(return_time.unwrap_or_default()) + Timer::StandbyAbsenceTimeout
        })
    }

    /// Whether a plan that names `node` should wait for checks of its paths. One with a silent end can only time out.
    pub fn is_suspect(&self, step: &Step, node: NodeId) -> bool {
        let is_conclusive = |ends: [NodeId; 2]| ends.contains(&node) && !ends.iter().any(|end| step.is_silent(end));
        self.suspicion_times.get(&node).is_some_and(|time| step.now < *time + Timer::SuspectCheckTimeout)
            && self.running.iter().any(|&hop| is_conclusive(hop.into()))
    }

    /// Takes over what the committed chains show, publishes the failed paths, and adds the due checks to `started`.
    pub fn update_paths(&mut self, step: &mut Step, chain_monitor: &ChainMonitor, started: &mut Vec<Hop>) {
        self.review_chains(step, chain_monitor);
        self.review_deaths(step);
        self.review_restarts(step);
        self.schedule_suspect_checks(step);
        for (key, path) in self.paths.iter_mut().filter(|(_, path)| step.now >= path.check_due) {
            if self.running.len() < MAX_RUNNING_CHECK_COUNT && self.running.insert(*key) {
                path.check_due = step.now + Timer::PathCheckInterval;
                started.push(path.hop);
            }
        }
        let mut failure_counts = BTreeMap::<NodeId, usize>::new();
        self.list_failed_hops().for_each(|(node, _)| *failure_counts.entry(node).or_default() += 1);
        for (node, count) in failure_counts {
            if count >= MAX_FAILED_PATH_COUNT {
                step.exclude_node(
                    node,
                    Timer::PathCheckInterval,
                    None,
                    format!("its paths to {count} machines have failed"),
                );
            }
        }
        self.publish_failed_paths(step);
    }

    /// The paths of a node that has just stopped fail too. So a failure is published once both ends have reported or
    /// passed a check since, or once gossip has had the time to notice a stop.
    fn publish_failed_paths(&mut self, step: &mut Step) {
        let is_running = |id: &NodeId| {
            self.return_times.contains_key(id)
                || step.members.get(id).is_some_and(|member| member.state == MemberState::Alive)
        };
        let failed_paths = self.paths.values_mut().filter(|path| path.failure_count > 0).filter_map(|path| {
            let (ends, failure_time) = ([path.hop.0, path.hop.1], *path.failure_time.get_or_insert(step.now));
            let is_confirmed =
                ends.iter().all(|id| path.checked_ends.contains(id) || step.has_reported_since(id, failure_time))
                    || step.now >= failure_time + Timer::PathCheckInterval;
            let is_published = step.next_state.list_failed_paths().any(|hop| hop == path.hop);
            (is_published || is_confirmed && ends.iter().all(is_running)).then_some(path.hop)
        });
        let published = Vec::from_iter(failed_paths.take(MAX_PUBLISHED_PATH_COUNT));
        step.next_state.failed_paths.insert_row((), published);
    }

    fn review_chains(&mut self, step: &Step, chain_monitor: &ChainMonitor) {
        for (id, chain, status) in step.deployment.list_chains() {
            let Some(health) = chain_monitor.get_health(&id) else { continue };
            health.failed_hops.keys().for_each(|hop| self.record_failure(step.now, *hop));
            self.new_suspects.extend(health.failed_hops.keys().flat_map(|&(from, to)| [from, to]));
            self.new_suspects.extend(health.refusals.keys().filter(|node| step.is_excluded(node)));
            for hop in list_hops(&chain.stages) {
                if health.observation.is_linked && !health.failed_hops.contains_key(&hop) {
                    self.paths.remove(&sort_hop(hop));
                } else if status.is_pending() && step.members.len() <= SMALL_CLUSTER_SIZE {
                    // Stages open their links only after a fetch, which can take an hour.
                    self.schedule_check(hop, step.now + Timer::PathCheckInterval);
                }
            }
        }
    }

    /// A process that was wrongly declared dead, or a spare that only the leader does not hear, may be behind a failed path.
    fn review_deaths(&mut self, step: &Step) {
        self.return_times.retain(|_, time| step.now < *time + Timer::FlappingPeriod);
        for (id, member) in step.members.iter().filter(|_| step.members.len() <= SMALL_CLUSTER_SIZE) {
            if member.state == MemberState::Dead {
                self.dead_processes.entry(*id).or_insert((member.start_id, step.now)).0 = member.start_id;
            } else if self.dead_processes.remove(id).is_some_and(|(start_id, _)| start_id == member.start_id) {
                // Checks that ran meanwhile had no result.
                self.suspicion_times.remove(id);
                self.new_suspects.insert(*id);
                self.return_times.insert(*id, step.now);
            } else if member.state == MemberState::Alive
                && step.has_missed_pings(id, Timer::GossipSuspicionDelay)
                && step
                    .next_state
                    .iter_all_chains()
                    .flat_map(|(_, chain, _)| &chain.stages)
                    .all(|stage| stage.node != *id)
            {
                self.new_suspects.insert(*id);
            }
        }
        let is_present = |id: &NodeId| is_alive(step.members, id) || self.return_times.contains_key(id);
        let may_return =
            |id| self.dead_processes.get(&id).is_some_and(|(_, time)| step.now < *time + Timer::FlappingPeriod);
        self.paths.retain(|&(first, second), path| {
            let is_published = || step.next_state.list_failed_paths().any(|hop| hop == path.hop);
            [first, second].iter().all(|id| is_present(id) || may_return(*id) && is_published())
        });
    }

    /// A check fails while one end restarts, so the new process gets another at once.
    fn review_restarts(&mut self, step: &Step) {
        for (&(first, second), path) in &mut self.paths {
            let start_ids = [first, second].map(|id| step.members.get(&id).map(|member| member.start_id));
            if path.start_ids.replace(start_ids).is_some_and(|previous| previous != start_ids) {
                path.check_due = step.now;
            }
        }
    }

    fn schedule_suspect_checks(&mut self, step: &Step) {
        self.suspicion_times.retain(|_, time| step.now < *time + Timer::SuspectCheckInterval);
        for node in std::mem::take(&mut self.new_suspects) {
            if *self.suspicion_times.entry(node).or_insert(step.now) == step.now {
                let is_peer = |id: &&NodeId| **id != node && is_alive(step.members, id) && !step.is_silent(id);
                for peer in step.members.keys().filter(is_peer).take(CHECKED_PEER_COUNT) {
                    let path = self.schedule_check((*peer, node), step.now);
                    if path.failure_count == 0 {
                        (path.hop, path.check_due) = ((*peer, node), step.now);
                    }
                }
            }
        }
    }

    fn schedule_check(&mut self, hop: Hop, check_due: Duration) -> &mut Path {
        self.paths.entry(sort_hop(hop)).or_insert(Path {
            hop,
            is_reversed: false,
            failure_count: 0,
            failure_time: None,
            checked_ends: BTreeSet::new(),
            check_due,
            start_ids: None,
        })
    }
}
