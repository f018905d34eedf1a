//! Rewrites a file of a released format (1, 2, 4 or 5) in the current one.

mod conversion;
mod types;
mod version_5;

use super::{FILE_NAME, FORMAT_VERSION, RowFile, Storage, StorageError};
use crate::{
    ControlError, Revision, access::count_revoked_links, consensus::DurableState, merge::ImportedLink, state::Entry,
};
use conversion::{convert_state, convert_unmerged_changes};
use layerpool_types::{ClusterId, KeyId, KeyKind, KeyRecord, LinkListener, NodeId};
use std::{net::SocketAddr, path::Path};
use types::{Record, UnmergedChanges};

/// What the released versions stored in other files.
#[derive(Default, PartialEq)]
pub struct ReleasedAccess {
    /// Committed or not.
    pub revoked_ids: Vec<KeyId>,
    pub link: Option<(KeyId, SocketAddr)>,
}

/// A converted state that the disk has not taken. The earlier files still hold the same.
pub struct UnstoredState(DurableState);

impl crate::StoredState {
    /// The first successful write of the state completes its migration.
    pub fn from_unstored(data_directory: &Path, cluster_id: ClusterId, state: UnstoredState) -> Self {
        Self { storage: Storage::new(data_directory, cluster_id), durable: state.0, is_new_cluster: false }
    }
}

/// Converts the state of `node` and adds `access` to it, in one write. Repeating this changes nothing. Returns the state
/// if that write fails.
pub fn migrate_state(
    data_directory: &Path,
    cluster_id: ClusterId,
    node: NodeId,
    access: &ReleasedAccess,
) -> Result<Option<UnstoredState>, ControlError> {
    let mut storage = Storage::new(data_directory, cluster_id);
    migrate_file(&mut storage, node, access).map_err(|error| ControlError::Storage { path: storage.file.path, error })
}

impl Revision {
    /// The revision that the migration gives to the state in `data_directory`, if that has format 4 and its latest request
    /// for a model has the released revision `request_index`.
    pub fn convert_released_index(data_directory: &Path, request_index: u64) -> Option<Self> {
        let row = RowFile::new(data_directory.join(FILE_NAME)).read_row().ok()??;
        let (_, Record { committed, .. }, _) = decode_version_4(&row.1).filter(|_| row.0 == 4)?;
        let stored_index = committed.workloads.get_changed_index(&types::WorkloadRole::Requested).unwrap_or(0);
        let revision = convert_state(&committed).get_model().map(|model| model.latest_revision);
        (stored_index == request_index).then(|| revision.unwrap_or_default())
    }
}

fn migrate_file(
    storage: &mut Storage,
    node: NodeId,
    access: &ReleasedAccess,
) -> Result<Option<UnstoredState>, StorageError> {
    let released_row = storage.file.read_row()?.filter(|(version, _)| *version != FORMAT_VERSION);
    let mut state = match &released_row {
        None if *access == ReleasedAccess::default() => return Ok(None),
        None => storage.load_state()?.unwrap_or_default(),
        Some((version, bytes)) => {
            let (cluster_id, state) = decode_released_record(*version, bytes)?;
            let lists_node =
                state.accepted.nodes.get_row(&node).is_some() || state.accepted.header.voters.contains_node(&node);
            if !cluster_id.map_or(lists_node, |id| id == storage.cluster_id) {
                storage.rename_foreign_file()?;
                return migrate_file(storage, node, access);
            }
            state
        }
    };
    state.unmerged.add_revocations(&access.revoked_ids, &state.committed);
    let enforced = state.build_enforced_state();
    let is_known = |id: &KeyId| state.accepted.keys.get_row(id).is_some() || enforced.keys.get_row(id).is_some();
    match (access.link.filter(|(id, _)| !is_known(id)), released_row) {
        (Some((id, address)), Some((..5, _))) => {
            let kind = KeyKind::Link { node, listener: LinkListener { address, tls: None } };
            let created_unix_seconds = crate::driver::get_unix_seconds();
            let record = KeyRecord { kind, created_unix_seconds, is_revoked: false, origin: Default::default() };
            let revoked_link_count = count_revoked_links(&enforced);
            state.unmerged.imported_link = Some(ImportedLink { id, record, revoked_link_count }.into());
        }
        // The file is older than the state, which may have a `share --stop` that ended the link.
        (Some((_, address)), _) => tracing::warn!(
            "this machine's share link was not committed before the upgrade; `layerpool share --listen {address}` opens \
             it again"
        ),
        (None, _) => {}
    }
    match storage.save_state(&state) {
        Err(error) if state.accepted.version.index > 0 => {
            tracing::warn!(
                "{} keeps its earlier format until it can be written: {error}",
                storage.get_path().display()
            );
            Ok(Some(UnstoredState(state)))
        }
        result => result.map(|()| None),
    }
}

/// The cluster is `None` in formats 1 and 2.
fn decode_released_record(version: u32, bytes: &[u8]) -> Result<(Option<ClusterId>, DurableState), StorageError> {
    let add_defaults = |(record, _)| (None, record, UnmergedChanges::default());
    let decoded = match version {
        1 => types::version_1::decode_record(bytes).map(add_defaults),
        2 => types::version_2::decode_record(bytes).map(add_defaults),
        4 => decode_version_4(bytes),
        5 => return version_5::decode_record(bytes).map(|(id, state)| (Some(id), state)).ok_or(StorageError::Corrupt),
        _ => return Err(StorageError::UnknownVersion(version)),
    };
    let (cluster_id, Record { term, voted_for, accepted, committed }, unmerged) =
        decoded.ok_or(StorageError::Corrupt)?;
    let [accepted, committed] = [accepted, committed].map(|state| Entry::from(convert_state(&state)));
    let unmerged = convert_unmerged_changes(unmerged, &committed);
    Ok((cluster_id, DurableState { term, voted_for, accepted, committed, unmerged, removed_id: None }))
}

fn decode_version_4(bytes: &[u8]) -> Option<(Option<ClusterId>, Record, UnmergedChanges)> {
    let (cluster_id, bytes) = postcard::take_from_bytes(bytes).ok()?;
    let (record, bytes) = types::version_4::decode_record(bytes)?;
    Some((Some(cluster_id), record, postcard::from_bytes(bytes).ok()?))
}

#[cfg(test)]
mod tests {
    use super::{types::*, *};
    use crate::table::Table;
    use layerpool_types::{ContentHash, NodeId};

    #[test]
    fn uncommitted_entry_is_migrated_and_its_checksum_verified() {
        let (node, header) = (NodeId([7; 32]), Header::default());
        let [base, version] = [1, 2].map(|index| Version { index, ..Version::default() });
        let mut nodes = Table::<NodeId, NodeRecord>::default();
        nodes.insert_row(node, NodeRecord { name: "a".into(), budget_bytes: 1, reason: "b".into(), is_removed: false });
        nodes.stamp_changes(version.index);
        let (empty, unchanged) = (&Table::<(), ()>::default(), None::<()>);
        let encode_record = |checksum: ContentHash| {
            let tables = (unchanged, nodes.compute_delta(base.index), [unchanged; 6]);
            let delta = (version, base.index, checksum, &header, tables);
            postcard::to_stdvec(&(4u64, Some(node), (base, &header, [empty; 8]), Some(delta))).unwrap()
        };
        let checksum = ContentHash::hash_value(&(version, &header, empty, &nodes, [empty; 6]));
        let state = decode_released_record(1, &encode_record(checksum)).unwrap().1;
        assert_eq!((state.term, state.voted_for, state.accepted.version.index), (4, Some(node), 2));
        assert!(state.accepted.is_admitted(&node) && !state.committed.is_admitted(&node));
        let result = decode_released_record(1, &encode_record(ContentHash([0; 32])));
        assert!(matches!(result, Err(StorageError::Corrupt)));
    }
}
