//! Which members keep the records, and how many of them must have stored one.

use crate::record::Term;
use layerpool_types::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// One more than a confirmation needs, so that one full or slow disk refuses no job.
const MIN_TARGET_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leadership {
    pub node: NodeId,
    pub term: Term,
}

/// What a node knows of an admitted member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemberFacts {
    pub is_voter: bool,
    /// Alive or suspected.
    pub is_running: bool,
    pub is_suspected: bool,
    /// Its disk has records, or it is a primary that needs its replicas.
    pub has_jobs: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplicaSet {
    pub voters: BTreeSet<NodeId>,
    /// The running members that get every record.
    pub targets: BTreeSet<NodeId>,
    /// The members that may have records which a new primary lacks.
    pub awaited_nodes: BTreeSet<NodeId>,
}

impl ReplicaSet {
    /// While the process `is_starting`, a member that seems absent may be running or about to start.
    pub fn new(leader: NodeId, members: &BTreeMap<NodeId, MemberFacts>, is_starting: bool) -> Self {
        let list_nodes = |is_selected: &dyn Fn(&MemberFacts) -> bool| {
            BTreeSet::from_iter(members.iter().filter(|(_, facts)| is_selected(facts)).map(|(node, _)| *node))
        };
        let select_targets = |candidates: BTreeSet<NodeId>| {
            let mut targets = BTreeSet::from_iter(candidates.iter().copied().filter(|node| members[node].is_voter));
            targets.insert(leader);
            let others = Vec::from_iter(candidates.difference(&targets).copied());
            targets.extend(others.into_iter().take(MIN_TARGET_COUNT.saturating_sub(targets.len())));
            targets
        };
        let targets = select_targets(list_nodes(&|facts| facts.is_running));
        let mut awaited_nodes = &list_nodes(&|facts| facts.is_running && facts.has_jobs) | &targets;
        awaited_nodes.retain(|node| members.get(node).is_none_or(|facts| !facts.is_suspected));
        if is_starting {
            awaited_nodes.extend(select_targets(list_nodes(&|_| true)));
        }
        Self { voters: list_nodes(&|facts| facts.is_voter), targets, awaited_nodes }
    }

    /// Any two such sets of `nodes` have a common voter.
    pub fn has_majority(&self, nodes: impl Iterator<Item = NodeId>) -> bool {
        2 * nodes.filter(|node| self.voters.contains(node)).count() > self.voters.len()
    }

    /// Whether a copy on any other disk is surplus. With few targets it is not: gossip may be wrong that its member is dead.
    pub fn has_all_copies(&self, holders: &BTreeSet<NodeId>) -> bool {
        self.targets.len() >= MIN_TARGET_COUNT && holders.is_superset(&self.targets)
    }

    /// Whether a record that `nodes` have stored is confirmed: by a majority, and on two disks if two members run.
    pub fn has_quorum(&self, nodes: impl Iterator<Item = NodeId> + Clone) -> bool {
        self.has_majority(nodes.clone()) && nodes.count() >= self.targets.len().min(2)
    }
}
