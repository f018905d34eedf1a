//! Reads the released formats: 1, 2 and 4.

mod conversion;
mod types;

use super::StorageError;
use crate::{consensus::DurableState, state::Entry};
use conversion::{convert_state, convert_unmerged_changes};
use layerpool_types::ClusterId;
use types::{Record, UnmergedChanges};

/// The cluster is `None` in formats 1 and 2.
pub fn decode_released_record(version: u32, bytes: &[u8]) -> Result<(Option<ClusterId>, DurableState), StorageError> {
    let add_defaults = |(record, _)| (None, record, UnmergedChanges::default());
    let decoded = match version {
        1 => types::version_1::decode_record(bytes).map(add_defaults),
        2 => types::version_2::decode_record(bytes).map(add_defaults),
        4 => decode_version_4(bytes),
        _ => return Err(StorageError::UnknownVersion(version)),
    };
    let (cluster_id, Record { term, voted_for, accepted, committed }, unmerged) =
        decoded.ok_or(StorageError::Corrupt)?;
    let [accepted, committed] = [accepted, committed].map(|state| Entry::from(convert_state(&state)));
    let unmerged = convert_unmerged_changes(unmerged, &committed);
    Ok((cluster_id, DurableState { term, voted_for, accepted, committed, unmerged }))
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
