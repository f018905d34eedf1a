//! The replicated state. Each Raft entry is a whole state, so there is no log; it travels as a delta.

use crate::{
    AddedModel, ChainSummary, DiscardedHistory, ModelState, NodeRecord, Revision, Slowdown,
    deployment::{Placement, PlacementDelta},
    table::{Table, TableDelta, UNSTAMPED},
};
use layerpool_membership::Beacon;
use layerpool_planner::PolicyState;
use layerpool_transport::{Admission, ClusterSecret};
use layerpool_types::{
    ChainId, ContentHash, DeploymentId, DrafterAssignment, KeyId, KeyRecord, NodeId, ShardKey, ShardSet, Share,
    ShareSet, SharedPromptRecord,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

const MAX_LISTED_NAME_COUNT: usize = 12;
const NODES_PER_TIMEOUT_STEP: usize = 256;
const MAX_TIMEOUT_STEP_COUNT: usize = 4;

/// Identifies a state. The derived order ranks committed states: within one history every field is monotonic, and a
/// history that a node forked from an old disk ranks below the one that has since changed its voters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    /// Zero before any recovery. The high bits are the time of the latest, and the low bits are random.
    pub generation: u64,
    /// The number of changes to the voter set.
    pub voter_epoch: u64,
    /// Zero only in the empty state of a node that has not yet heard from its cluster.
    pub index: u64,
    pub term: u64,
}

impl Version {
    /// The order in which Raft compares two logs.
    pub fn get_log_rank(&self) -> (u64, u64, u64) {
        (self.generation, self.term, self.index)
    }
}

impl From<Version> for Beacon {
    fn from(Version { generation, voter_epoch, index, term }: Version) -> Self {
        Self([generation, voter_epoch, index, term])
    }
}

impl From<Beacon> for Version {
    fn from(Beacon([generation, voter_epoch, index, term]): Beacon) -> Self {
        Self { generation, voter_epoch, index, term }
    }
}

/// A Raft configuration. It is joint while `outgoing` is not empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterSet {
    pub current: BTreeSet<NodeId>,
    pub outgoing: BTreeSet<NodeId>,
}

impl VoterSet {
    pub fn contains_node(&self, node: &NodeId) -> bool {
        self.current.contains(node) || self.outgoing.contains(node)
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.current.union(&self.outgoing).copied()
    }

    /// Whether the voters that satisfy `agrees` are a majority of each half.
    pub fn has_quorum(&self, agrees: impl Fn(&NodeId) -> bool) -> bool {
        let has_majority = |half: &BTreeSet<NodeId>| half.iter().filter(|voter| agrees(voter)).count() > half.len() / 2;
        has_majority(&self.current) && (self.outgoing.is_empty() || has_majority(&self.outgoing))
    }

    pub fn is_only_voter(&self, node: NodeId) -> bool {
        self.iter_nodes().eq([node])
    }
}

/// The small values, which every delta carries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The leader that proposed this state.
    pub leader: Option<NodeId>,
    pub voters: VoterSet,
    /// The newest committed plan of any deployment.
    pub epoch: u64,
    /// Exceeds the epochs of any plans that an old disk or a recovery has lost.
    pub min_next_epoch: u64,
    /// Replaces the cluster's original secret once a node has been removed.
    pub rotated_secret: Option<ClusterSecret>,
    /// Monotonic cluster time, which each leader continues from its predecessor's last entry.
    pub clock_milliseconds: u64,
}

impl Header {
    pub fn get_next_epoch(&self) -> u64 {
        self.min_next_epoch.max(self.epoch + 1)
    }
}

/// The planner's results about the pool as a whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub indispensable_nodes: Vec<NodeId>,
    pub slowdowns: BTreeMap<NodeId, Slowdown>,
    /// A hash of the standby sets and the declarations for which backups were last assigned.
    pub backup_key: Option<ContentHash>,
    /// The chains of which no node has reported since `layerpool recover` declared the absent machines as off.
    #[serde(default)]
    pub lost_chain_ids: BTreeSet<ChainId>,
}

macro_rules! define_state {
    ($($(#[$doc:meta])* $table:ident: $key:ty => $value:ty,)*) => {
        #[derive(Clone, Debug, Default, Serialize, Deserialize)]
        pub struct State {
            pub version: Version,
            pub header: Header,
            /// An entry is never removed, since a delta omits the unchanged ones.
            #[serde(default)]
            pub placements: BTreeMap<DeploymentId, Placement>,
            $($(#[$doc])* pub $table: Table<$key, $value>,)*
        }

        /// Turns any committed state from `base_index` onwards into the state `version`.
        #[derive(Clone, Debug, Serialize, Deserialize)]
        pub struct Delta {
            pub version: Version,
            base_index: u64,
            checksum: ContentHash,
            header: Header,
            #[serde(default)]
            placements: Vec<(DeploymentId, PlacementDelta)>,
            $($table: Option<TableDelta<$key, $value>>,)*
        }

        impl State {
            pub fn has_changed_after(&self, index: u64) -> bool {
                self.placements.values().any(|placement| placement.has_changed_after(index))
                    $(|| self.$table.has_changed_after(index))*
            }

            fn stamp_changes(&mut self) {
                self.placements.values_mut().for_each(|placement| placement.stamp_changes(self.version.index));
                $(self.$table.stamp_changes(self.version.index);)*
            }

            fn compute_checksum(&self) -> ContentHash {
                let placements = self.placements.iter().filter(|(_, placement)| placement.has_changed_after(0));
                let placements = Vec::from_iter(placements.map(|(id, placement)| (id, placement.compute_hash())));
                ContentHash::hash_value(&(self.version, &self.header, placements, &[$(self.$table.compute_hash()),*][..]))
            }
        }

        impl Entry {
            /// The delta for a node whose committed state is `base`.
            pub fn compute_delta(&self, base: Version) -> Box<Delta> {
                let is_ancestor = base.generation == self.version.generation && base.index < self.version.index;
                let base_index = if is_ancestor { base.index } else { 0 };
                let placements = self.placements.iter().filter(|(_, placement)| placement.has_changed_after(base_index));
                Box::new(Delta {
                    placements: placements.map(|(id, placement)| (*id, placement.compute_delta(base_index))).collect(),
                    version: self.version,
                    base_index,
                    checksum: self.checksum,
                    header: self.header.clone(),
                    $($table: self.$table.compute_delta(base_index),)*
                })
            }

            pub fn apply_delta(&self, delta: Delta) -> Result<Entry, DeltaError> {
                if delta.base_index > self.version.index {
                    return Err(DeltaError::BaseTooNew);
                }
                let checksum = delta.checksum;
                let entry = self.apply_unverified_delta(delta);
                if entry.checksum == checksum { Ok(entry) } else { Err(DeltaError::Diverged) }
            }

            /// `delta` must have been computed for this entry.
            pub fn apply_unverified_delta(&self, delta: Delta) -> Entry {
                let mut state = if delta.base_index == 0 { State::default() } else { State::clone(self) };
                (state.version, state.header) = (delta.version, delta.header);
                $(state.$table.apply_delta(delta.$table);)*
                for (id, placement_delta) in delta.placements {
                    state.placements.entry(id).or_default().apply_delta(placement_delta);
                }
                state.into()
            }
        }
    };
}

define_state! {
    models: () => ModelState,
    /// Every node that was ever admitted.
    nodes: NodeId => NodeRecord,
    backups: NodeId => ShardSet,
    #[serde(default)]
    backup_slices: NodeId => ShareSet,
    drafters: NodeId => DrafterAssignment,
    /// By `AddedModel::compute_key`.
    added_models: ContentHash => AddedModel,
    policy: () => PolicyState,
    summary: () => Summary,
    keys: KeyId => KeyRecord,
    cache_generation: () => u64,
    /// Pairs of live nodes that cannot exchange the model's traffic.
    failed_paths: () => Vec<(NodeId, NodeId)>,
    /// The join secrets that are no longer accepted. A member that has missed their replacement accepts no other.
    replaced_secrets: ClusterSecret => (),
    /// What merges could not keep, by the newest epoch of the discarded history.
    discarded_histories: u64 => DiscardedHistory,
    /// The confirmed selections that merges have replaced by those of another history.
    discarded_selections: Revision => DiscardedHistory,
    #[serde(default)]
    retired_chains: ChainId => ChainSummary,
    /// The commands about added models that merges have replaced by those of another history.
    #[serde(default)]
    discarded_additions: Revision => DiscardedHistory,
    /// By `SharedPromptRecord::compute_key`.
    #[serde(default)]
    shared_prompts: ContentHash => SharedPromptRecord,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeltaError {
    /// This node lacks changes that the delta omits.
    BaseTooNew,
    /// The two states belong to different histories, so only a complete state helps.
    Diverged,
}

impl State {
    pub fn has_table_changes(&self) -> bool {
        self.has_changed_after(UNSTAMPED - 1)
    }

    /// Multiplies timeouts and retry intervals. In a large cluster some node is always slow, every retry is sent a
    /// thousandfold, and a change of leader makes every node report again.
    pub fn get_timeout_factor(&self) -> u32 {
        1 + (self.nodes.iter_rows().len() / NODES_PER_TIMEOUT_STEP).min(MAX_TIMEOUT_STEP_COUNT) as u32
    }

    /// `secret` applies unless this state holds a rotated one.
    pub fn build_admission(&self, secret: ClusterSecret) -> Admission {
        let select_nodes = |is_removed| {
            self.nodes.iter_rows().filter(|(_, record)| record.is_removed == is_removed).map(|(id, _)| id).collect()
        };
        let secret = self.header.rotated_secret.unwrap_or(secret);
        let replaced_secrets = self.replaced_secrets.iter_rows().map(|(secret, _)| secret).collect();
        Admission { admitted: select_nodes(false), revoked: select_nodes(true), secret, replaced_secrets }
    }

    /// The cluster's original secret is not in the state. Its holders add it later (`merge.rs`).
    pub fn rotate_secret(&mut self, secret: ClusterSecret) {
        if let Some(replaced) = self.header.rotated_secret.replace(secret).filter(|replaced| *replaced != secret) {
            self.replaced_secrets.insert_row(replaced, ());
        }
    }

    pub fn list_failed_paths(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        self.failed_paths.get_row(&()).into_iter().flat_map(|paths| paths.iter().copied())
    }

    /// The whole shards and the slices that `node` should copy in the background.
    pub fn list_backup_parts(&self, node: &NodeId) -> impl Iterator<Item = (ShardKey, Share)> {
        let shards =
            self.backups.get_row(node).into_iter().flat_map(|keys| keys.iter()).map(|&key| (key, Share::WHOLE));
        shards.chain(self.backup_slices.get_row(node).into_iter().flat_map(|slices| slices.iter().copied()))
    }

    pub fn update_summary(&mut self, change: impl FnOnce(&mut Summary)) {
        let mut summary = self.summary.get_row(&()).map(|summary| Summary::clone(summary)).unwrap_or_default();
        change(&mut summary);
        self.summary.insert_row((), summary);
    }

    pub fn is_admitted(&self, node: &NodeId) -> bool {
        self.nodes.get_row(node).is_some_and(|record| !record.is_removed)
    }

    /// Whether `node` has run `leave`, and no `remove` has followed.
    pub fn has_left(&self, node: &NodeId) -> bool {
        self.nodes.get_row(node).is_some_and(|record| record.has_left())
    }

    pub fn is_removed(&self, node: &NodeId) -> bool {
        self.nodes.get_row(node).is_some_and(|record| record.is_removed)
    }

    /// The node's name, or the start of its id if it has no record.
    pub fn get_node_name(&self, node: &NodeId) -> String {
        self.nodes.get_row(node).map_or_else(|| format!("{node:?}"), |record| record.name.clone())
    }

    pub fn join_node_names<'a>(&self, nodes: impl IntoIterator<Item = &'a NodeId>) -> String {
        let mut nodes = nodes.into_iter();
        let names: Vec<_> = nodes.by_ref().take(MAX_LISTED_NAME_COUNT).map(|node| self.get_node_name(node)).collect();
        match nodes.count() {
            0 => names.join(", "),
            other_count => format!("{} and {other_count} more", names.join(", ")),
        }
    }
}

/// An immutable state with its checksum.
#[derive(Clone, Debug)]
pub struct Entry {
    state: Arc<State>,
    checksum: ContentHash,
}

impl Entry {
    /// Seals `next_state`, an edited copy of this entry, as its successor in `term`.
    pub fn build_successor(&self, mut next_state: State, term: u64) -> Entry {
        next_state.version.voter_epoch += u64::from(next_state.header.voters != self.header.voters);
        next_state.version.index += 1;
        next_state.version.term = term;
        next_state.stamp_changes();
        next_state.into()
    }

    #[cfg(any(test, fuzzing))]
    pub fn get_checksum(&self) -> ContentHash {
        self.checksum
    }
}

impl Default for Entry {
    fn default() -> Self {
        State::default().into()
    }
}

impl From<State> for Entry {
    fn from(state: State) -> Self {
        Self { checksum: state.compute_checksum(), state: Arc::new(state) }
    }
}

impl std::ops::Deref for Entry {
    type Target = State;

    fn deref(&self) -> &State {
        &self.state
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn add_node(entry: &Entry, index: u8) -> Entry {
        let mut next_state = State::clone(entry);
        next_state
            .nodes
            .insert_row(NodeId([index; 32]), NodeRecord { name: format!("node-{index}"), ..NodeRecord::default() });
        entry.build_successor(next_state, 1)
    }

    #[test]
    fn delta_is_refused_by_an_older_or_forked_state() {
        let first = add_node(&Entry::default(), 1);
        let (second, fork) = (add_node(&first, 2), add_node(&first, 9));
        let third = add_node(&second, 3);
        let apply_to = |entry: &Entry| entry.apply_delta(*third.compute_delta(second.version)).map(|new| new.checksum);
        assert_eq!(apply_to(&second), Ok(third.checksum));
        assert_eq!(apply_to(&first), Err(DeltaError::BaseTooNew));
        assert_eq!(apply_to(&fork), Err(DeltaError::Diverged));
    }

    proptest! {
        #[test]
        fn damaged_delta_never_yields_another_state(changes: Vec<(prop::sample::Index, u8)>) {
            let base = add_node(&Entry::default(), 1);
            let expected = add_node(&base, 2);
            let mut bytes = postcard::to_stdvec(&expected.compute_delta(base.version)).unwrap();
            for (index, byte) in changes.into_iter().take(2) {
                *index.get_mut(&mut bytes) = byte;
            }
            if let Some(entry) = postcard::from_bytes(&bytes).ok().and_then(|delta| base.apply_delta(delta).ok()) {
                prop_assert_eq!(entry.checksum, expected.checksum);
            }
        }
    }
}
