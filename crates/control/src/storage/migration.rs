//! Reads format versions 1 to 3, which have only the tables listed here.
//!
//! The row types are the current ones. Before the encoding of one of them changes, copy its definition to this file.

use crate::{
    DiscardedHistory, NodeRecord, PlanRecord,
    consensus::DurableState,
    state::{ChainStatus, Entry, Header, State, Summary, Version, WorkloadRole},
    table::{Table, TableDelta},
};
use layerpool_planner::{PolicyState, Workload};
use layerpool_transport::ClusterSecret;
use layerpool_types::{Chain, ChainId, ClusterId, ContentHash, KeyId, KeyRecord, NodeId, ShardSet};
use serde::{Deserialize, Serialize};

macro_rules! define_stored_types {
    ($($table:ident: $key:ty => $value:ty,)*) => {
        #[derive(Clone, Serialize, Deserialize)]
        struct StoredState {
            version: Version,
            header: Header,
            $($table: Table<$key, $value>,)*
        }

        #[derive(Deserialize)]
        struct StoredDelta {
            version: Version,
            base_index: u64,
            checksum: ContentHash,
            header: Header,
            $($table: Option<TableDelta<$key, $value>>,)*
        }

        impl StoredState {
            fn apply_delta(mut self, delta: StoredDelta) -> Option<Self> {
                if delta.base_index == 0 {
                    $(self.$table = Table::default();)*
                }
                (self.version, self.header) = (delta.version, delta.header);
                $(self.$table.apply_delta(delta.$table);)*
                (ContentHash::hash_value(&self) == delta.checksum).then_some(self)
            }

            fn into_entry(self) -> Entry {
                State { version: self.version, header: self.header, $($table: self.$table,)* ..State::default() }.into()
            }
        }

        /// Also returns the bytes that follow the states. Returns `None` if `bytes` are corrupt.
        pub fn decode_record(bytes: &[u8]) -> Option<(DurableState, &[u8])> {
            let ((term, voted_for, committed, delta), rest): ((_, _, StoredState, Option<StoredDelta>), _) =
                postcard::take_from_bytes(bytes).ok()?;
            let accepted = match delta {
                Some(delta) => committed.clone().apply_delta(delta)?,
                None => committed.clone(),
            };
            let (accepted, committed) = (accepted.into_entry(), committed.into_entry());
            Some((DurableState { term, voted_for, accepted, committed, ..DurableState::default() }, rest))
        }
    };
}

/// A module for a format that has the tables of version 1 and then `$added`.
macro_rules! define_format {
    ($module:ident { $($added:tt)* }) => {
        pub mod $module {
            use super::*;

            define_stored_types! {
                workloads: WorkloadRole => Workload,
                nodes: NodeId => NodeRecord,
                chains: ChainId => Chain,
                statuses: ChainId => ChainStatus,
                backups: NodeId => ShardSet,
                plans: u64 => PlanRecord,
                policy: () => PolicyState,
                summary: () => Summary,
                $($added)*
            }
        }
    };
}

define_format!(version_1 {});
define_format!(version_2 {
    keys: KeyId => KeyRecord,
    cache_generation: () => u64,
    failed_paths: () => Vec<(NodeId, NodeId)>,
});
define_format!(version_3 {
    keys: KeyId => KeyRecord,
    cache_generation: () => u64,
    failed_paths: () => Vec<(NodeId, NodeId)>,
    replaced_secrets: ClusterSecret => (),
    discarded_histories: u64 => DiscardedHistory,
});

/// Version 3 also names its cluster, and ends with the unmerged changes.
pub fn decode_version_3(bytes: &[u8]) -> Option<(Option<ClusterId>, DurableState)> {
    let (cluster_id, bytes) = postcard::take_from_bytes(bytes).ok()?;
    let (state, rest) = version_3::decode_record(bytes)?;
    // They lack the last field, and zero is the encoding of `None`.
    let unmerged = postcard::from_bytes(&[rest, &[0]].concat()).ok()?;
    Some((Some(cluster_id), DurableState { unmerged, ..state }))
}

#[cfg(test)]
mod tests {
    use super::{version_1::decode_record, *};

    #[test]
    fn uncommitted_entry_is_migrated_and_its_checksum_verified() {
        let (node, header) = (NodeId([7; 32]), Header::default());
        let [base, version] = [1, 2].map(|index| Version { index, ..Version::default() });
        let mut nodes = Table::<NodeId, NodeRecord>::default();
        nodes.insert_row(node, NodeRecord::default());
        nodes.stamp_changes(version.index);
        let (empty, unchanged) = (&Table::<(), ()>::default(), None::<()>);
        let encode_record = |checksum: ContentHash| {
            let tables = (unchanged, nodes.compute_delta(base.index), [unchanged; 6]);
            let delta = (version, base.index, checksum, &header, tables);
            postcard::to_stdvec(&(4u64, Some(node), (base, &header, [empty; 8]), Some(delta))).unwrap()
        };
        let checksum = ContentHash::hash_value(&(version, &header, empty, &nodes, [empty; 6]));
        let state = decode_record(&encode_record(checksum)).unwrap().0;
        assert_eq!((state.term, state.voted_for, state.accepted.version), (4, Some(node), version));
        assert!(state.accepted.is_admitted(&node) && !state.committed.is_admitted(&node));
        assert!(decode_record(&encode_record(ContentHash([0; 32]))).is_none());
    }
}
