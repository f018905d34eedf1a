//! The types of formats 1, 2 and 4 as they were released. Their encoding is positional, so this file never changes.

use crate::table::{Table, TableDelta};
use layerpool_transport::ClusterSecret;
use layerpool_types::{ContentHash, KeyId, NodeId};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

/// Defines structs with public fields. They are serializable because a stored checksum covers their encoding.
macro_rules! define_structs {
    ($($(#[$attribute:meta])* $name:ident { $($field:ident: $type:ty),* $(,)? })*) => {$(
        #[derive(Clone, PartialEq, Serialize, Deserialize)]
        $(#[$attribute])*
        pub struct $name { $(pub $field: $type,)* }
    )*};
}

define_structs! {
    #[derive(Copy, Default)]
    Version { generation: u64, voter_epoch: u64, index: u64, term: u64 }

    #[derive(Default)]
    Header {
        leader: Option<NodeId>,
        current_voters: BTreeSet<NodeId>,
        outgoing_voters: BTreeSet<NodeId>,
        epoch: u64,
        active_epoch: u64,
        rotated_secret: Option<ClusterSecret>,
        clock_milliseconds: u64,
    }

    Workload {
        model: ContentHash,
        profile: ModelProfile,
        session_count: u32,
        context_tokens: u32,
        forced_placement: Option<Vec<ForcedStage>>,
    }

    ForcedStage { node: String, layer_count: u32 }

    ModelProfile {
        name: String,
        embedding: ShardProfile,
        layers: Vec<ShardProfile>,
        head: ShardProfile,
        metadata_bytes: u64,
        expert_count: u32,
        active_expert_count: u32,
        activation_bytes_per_token: u64,
        max_batch_rows: u32,
        scratch_bytes: u64,
        head_scratch_bytes: u64,
        context_limit: u32,
    }

    ShardProfile {
        disk_bytes: u64,
        resident_bytes: u64,
        shared_read_bytes: u64,
        expert_bytes: u64,
        matrix_operations: u64,
        attention_operations: u64,
        kv_bytes_per_token: u64,
    }

    RequestTimes { latest: u64, served: u64 }

    NodeRecord { name: String, budget_bytes: u64, reason: String, is_removed: bool }

    #[derive(Copy, Eq, PartialOrd, Ord)]
    ChainId { epoch: u64, hash: ContentHash }

    Chain { epoch: u64, model: ContentHash, slot_count: u32, context_tokens: u32, stages: Vec<Stage> }

    Stage { node: NodeId, first_layer: u32, layer_count: u32, weight_bytes: u64, cache_bytes: u64, scratch_bytes: u64 }

    ChainStatus {
        phase: ChainPhase,
        is_broken: bool,
        is_repair: bool,
        successors: Vec<ChainId>,
        hops: Vec<Option<LinkEstimate>>,
    }

    LinkEstimate { bits_per_second: u64, round_trip_microseconds: u32, loss_per_million: u32 }

    PlanRecord { epoch: u64, unix_seconds: u64, reason: String, chains: Vec<Chain> }

    PolicyState { node_penalties: BTreeMap<NodeId, Penalty>, hop_penalties: BTreeMap<(NodeId, NodeId), Penalty> }

    Penalty { value: f64, failed_at_ms: u64 }

    Summary {
        problem: String,
        awaited_nodes: Vec<NodeId>,
        shortfall_bytes: u64,
        indispensable_nodes: Vec<NodeId>,
        backup_key: Option<ContentHash>,
    }

    KeyRecord { kind: KeyKind, created_unix_seconds: u64, is_revoked: bool }

    DiscardedHistory { unix_seconds: u64, description: String }

    #[derive(Default)]
    UnmergedChanges {
        nodes: BTreeMap<NodeId, NodeRecord>,
        keys: BTreeMap<KeyId, KeyRecord>,
        cache_generation: Option<u64>,
        replaced_secrets: BTreeSet<ClusterSecret>,
        rotated_secret: Option<ClusterSecret>,
        discarded_histories: BTreeMap<u64, String>,
        workload: Option<(Workload, u64)>,
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WorkloadRole {
    Requested,
    Served,
    Reloaded(u64, ContentHash),
    Selected(u64),
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum ChainPhase {
    Pending,
    Active,
    Draining,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ShardKey {
    Metadata,
    Embedding,
    Head,
    Layer(u32),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum KeyKind {
    Personal { name: String },
    Link { node: NodeId, listen: SocketAddr },
}

/// The part that every format stores.
pub struct Record {
    pub term: u64,
    pub voted_for: Option<NodeId>,
    pub accepted: State,
    pub committed: State,
}

/// Defines a module for each format, whose tables are those of its predecessor and then the listed ones.
macro_rules! define_formats {
    ([$($table:ident: $key:ty => $value:ty,)*]) => {
        /// The tables that a format lacks are empty.
        #[derive(Default)]
        pub struct State {
            pub version: Version,
            pub header: Header,
            $(pub $table: Table<$key, $value>,)*
        }
    };
    ([$($earlier:tt)*] $module:ident { $($added:tt)* } $($later:tt)*) => {
        pub mod $module {
            use super::*;
            define_decoder!($($earlier)* $($added)*);
        }
        define_formats!([$($earlier)* $($added)*] $($later)*);
    };
}

macro_rules! define_decoder {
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

            fn into_state(self) -> State {
                let mut state = State { version: self.version, header: self.header, ..State::default() };
                $(state.$table = self.$table;)*
                state
            }
        }

        /// Also returns the bytes that follow the record. Returns `None` if `bytes` are corrupt.
        pub fn decode_record(bytes: &[u8]) -> Option<(Record, &[u8])> {
            let ((term, voted_for, committed, delta), rest): ((_, _, StoredState, Option<StoredDelta>), _) =
                postcard::take_from_bytes(bytes).ok()?;
            let accepted = match delta {
                Some(delta) => committed.clone().apply_delta(delta)?,
                None => committed.clone(),
            };
            Some((Record { term, voted_for, accepted: accepted.into_state(), committed: committed.into_state() }, rest))
        }
    };
}

define_formats! {
    []
    version_1 {
        workloads: WorkloadRole => Workload,
        nodes: NodeId => NodeRecord,
        chains: ChainId => Chain,
        statuses: ChainId => ChainStatus,
        backups: NodeId => BTreeSet<ShardKey>,
        plans: u64 => PlanRecord,
        policy: () => PolicyState,
        summary: () => Summary,
    }
    version_2 {
        keys: KeyId => KeyRecord,
        cache_generation: () => u64,
        failed_paths: () => Vec<(NodeId, NodeId)>,
    }
    version_4 {
        replaced_secrets: ClusterSecret => (),
        discarded_histories: u64 => DiscardedHistory,
        request_times: () => RequestTimes,
    }
}
