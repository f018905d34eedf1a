//! The durable state in a redb file.

mod migration;
mod row_file;

pub use migration::{ReleasedAccess, UnstoredState, migrate_state};

use crate::{
    consensus::DurableState,
    merge::UnmergedChanges,
    state::{Delta, Entry, State},
};
use layerpool_types::{ClusterId, NodeId};
use row_file::RowFile;
use serde::{Deserialize, Serialize};
use std::{path::Path, time::UNIX_EPOCH};

/// `Record` is MessagePack with named fields, so a new field with `#[serde(default)]` needs no new version.
const FORMAT_VERSION: u32 = 6;
const FILE_NAME: &str = "control.redb";

#[derive(Serialize, Deserialize)]
struct Record {
    cluster_id: ClusterId,
    term: u64,
    voted_for: Option<NodeId>,
    committed: State,
    /// The accepted state, if that is not `committed`.
    accepted: Option<Box<Delta>>,
    unmerged: UnmergedChanges,
    #[serde(default)]
    removed_id: Option<NodeId>,
}

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error(transparent)]
    Database(#[from] redb::Error),
    #[error("its format version is {0}, and this release has version {FORMAT_VERSION}")]
    UnknownVersion(u32),
    #[error("its contents are corrupt; if the cluster has other members, delete it and they will supply the state")]
    Corrupt,
}

pub struct Storage {
    file: RowFile,
    cluster_id: ClusterId,
}

impl Storage {
    pub fn new(data_directory: &Path, cluster_id: ClusterId) -> Self {
        Self { file: RowFile::new(data_directory.join(FILE_NAME)), cluster_id }
    }

    pub fn get_path(&self) -> &Path {
        &self.file.path
    }

    /// Returns `None` if no state of this cluster was saved. Another cluster's file is renamed.
    pub fn load_state(&mut self) -> Result<Option<DurableState>, StorageError> {
        let Some((cluster_id, state)) = self.read_record()? else { return Ok(None) };
        if cluster_id == self.cluster_id {
            return Ok(Some(state));
        }
        self.rename_foreign_file()?;
        Ok(None)
    }

    /// Renames the file, if there is one, unless it names this cluster.
    pub fn rename_unless_owned(&mut self) -> Result<(), StorageError> {
        match self.read_record() {
            Ok(None) => Ok(()),
            Ok(Some((cluster_id, _))) if cluster_id == self.cluster_id => Ok(()),
            _ => Ok(self.rename_foreign_file()?),
        }
    }

    /// Returns once `state` is synced.
    pub fn save_state(&mut self, state: &DurableState) -> Result<(), StorageError> {
        let DurableState { term, voted_for, accepted, committed, unmerged, removed_id } = state;
        let record = Record {
            cluster_id: self.cluster_id,
            term: *term,
            voted_for: *voted_for,
            committed: State::clone(committed),
            accepted: (accepted.version != committed.version).then(|| accepted.compute_delta(committed.version)),
            unmerged: unmerged.clone(),
            removed_id: *removed_id,
        };
        Ok(self
            .file
            .write_row(FORMAT_VERSION, &rmp_serde::to_vec_named(&record).expect("plain data always serializes"))?)
    }

    fn read_record(&self) -> Result<Option<(ClusterId, DurableState)>, StorageError> {
        match self.file.read_row()? {
            Some((FORMAT_VERSION, bytes)) => decode_record(&bytes).map(Some).ok_or(StorageError::Corrupt),
            Some((version, _)) => Err(StorageError::UnknownVersion(version)),
            None => Ok(None),
        }
    }

    fn rename_foreign_file(&self) -> Result<(), redb::Error> {
        let unix_milliseconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
        let new_path = self.file.path.with_extension(format!("foreign-{unix_milliseconds}.redb"));
        std::fs::rename(&self.file.path, &new_path)?;
        tracing::warn!(
            "{} is not this machine's state in cluster {}, and was renamed to {}",
            self.file.path.display(),
            self.cluster_id,
            new_path.display()
        );
        Ok(layerpool_platform::sync_parent_directory(&self.file.path)?)
    }
}

/// Returns `None` if `bytes` are corrupt.
fn decode_record(bytes: &[u8]) -> Option<(ClusterId, DurableState)> {
    let Record { cluster_id, term, voted_for, committed, accepted, unmerged, removed_id } =
        rmp_serde::from_slice(bytes).ok()?;
    let committed = Entry::from(committed);
    let accepted = match accepted {
        // The checksum covers the wire encoding, which changes with every added field.
        Some(delta) => committed.apply_unverified_delta(*delta),
        None => committed.clone(),
    };
    Some((cluster_id, DurableState { term, voted_for, accepted, committed, unmerged, removed_id }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeRecord, StoredState};
    use layerpool_transport::{Admission, ClusterSecret};

    const CLUSTER_ID: ClusterId = ClusterId([1; 16]);
    const NODE: NodeId = NodeId([7; 32]);

    #[test]
    fn uncommitted_entry_and_vote_survive_reopening() {
        let directory = tempfile::tempdir().unwrap();
        assert!(Storage::new(directory.path(), CLUSTER_ID).load_state().unwrap().is_none());
        let node = NodeId([7; 32]);
        let mut expected = DurableState::create_cluster(node);
        let mut next_state = State::clone(&expected.committed);
        next_state.nodes.insert_row(node, NodeRecord { name: "desktop".into(), ..NodeRecord::default() });
        expected.accepted = expected.committed.build_successor(next_state, 3);
        (expected.term, expected.voted_for) = (4, Some(node));
        Storage::new(directory.path(), CLUSTER_ID).save_state(&expected).unwrap();

        let loaded = Storage::new(directory.path(), CLUSTER_ID).load_state().unwrap().unwrap();
        assert_eq!((loaded.term, loaded.voted_for), (4, Some(node)));
        assert_eq!(loaded.accepted.get_checksum(), expected.accepted.get_checksum());
        assert_eq!(loaded.committed.get_checksum(), expected.committed.get_checksum());
    }

    #[test]
    fn stored_removal_and_secret_are_known_before_the_service_starts() {
        let directory = tempfile::tempdir().unwrap();
        let (creator, removed) = (NodeId([7; 32]), NodeId([8; 32]));
        let (old_secret, new_secret) = (ClusterSecret([1; 16]), ClusterSecret([2; 16]));
        let load_state = || StoredState::load_or_create(directory.path(), CLUSTER_ID, creator, true).unwrap();
        assert_eq!(load_state().build_admission(old_secret), Admission::from_secret(old_secret));

        let StoredState { mut storage, mut durable, .. } = load_state();
        let mut next_state = State::clone(&durable.committed);
        next_state.nodes.insert_row(removed, NodeRecord { is_removed: true, ..NodeRecord::default() });
        next_state.header.rotated_secret = Some(new_secret);
        durable.committed = durable.committed.build_successor(next_state, 1);
        durable.accepted = durable.committed.clone();
        storage.save_state(&durable).unwrap();
        drop(storage);
        let expected = Admission { revoked: [removed].into(), ..Admission::from_secret(new_secret) };
        assert_eq!(load_state().build_admission(old_secret), expected);
    }

    #[cfg(unix)]
    #[test]
    fn only_the_owner_can_read_the_file() {
        use std::os::unix::fs::{MetadataExt, PermissionsExt};
        let directory = tempfile::tempdir().unwrap();
        let mut storage = Storage::new(directory.path(), CLUSTER_ID);
        storage.save_state(&DurableState::create_cluster(NodeId([7; 32]))).unwrap();
        let path = storage.get_path().to_owned();
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o600);
        drop(storage);
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();
        Storage::new(directory.path(), CLUSTER_ID).save_state(&DurableState::create_cluster(NODE)).unwrap();
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o600);
    }

    #[test]
    fn unknown_version_and_corrupt_record_are_refused() {
        let directory = tempfile::tempdir().unwrap();
        let mut storage = Storage::new(directory.path(), CLUSTER_ID);
        storage.file.write_row(FORMAT_VERSION + 1, b"").unwrap();
        assert!(matches!(storage.load_state(), Err(StorageError::UnknownVersion(_))));
        storage.file.write_row(FORMAT_VERSION, &[1, 2, 3]).unwrap();
        assert!(matches!(storage.load_state(), Err(StorageError::Corrupt)));
    }

    #[cfg(unix)]
    #[test]
    fn hard_linked_backup_keeps_its_state() {
        for is_reopened in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let (mut storage, mut state) =
                (Storage::new(directory.path(), CLUSTER_ID), DurableState::create_cluster(NODE));
            state.term = 5;
            storage.save_state(&state).unwrap();
            if is_reopened {
                storage = Storage::new(directory.path(), CLUSTER_ID);
            }
            let backup = tempfile::tempdir().unwrap();
            std::fs::hard_link(storage.get_path(), backup.path().join(FILE_NAME)).unwrap();
            state.term = 6;
            storage.save_state(&state).unwrap();
            for (directory, expected) in [(&directory, 6), (&backup, 5)] {
                let loaded = Storage::new(directory.path(), CLUSTER_ID).load_state().unwrap().unwrap();
                assert_eq!(loaded.term, expected);
            }
        }
    }

    fn count_files(directory: &Path) -> usize {
        directory.read_dir().unwrap().count()
    }

    #[test]
    fn state_of_another_cluster_is_renamed_and_not_loaded() {
        let directory = tempfile::tempdir().unwrap();
        Storage::new(directory.path(), ClusterId([2; 16])).save_state(&DurableState::create_cluster(NODE)).unwrap();
        let mut storage = Storage::new(directory.path(), CLUSTER_ID);
        assert!(storage.load_state().unwrap().is_none());
        storage.save_state(&DurableState::create_cluster(NODE)).unwrap();
        storage.rename_unless_owned().unwrap();
        assert!(storage.load_state().unwrap().is_some());
        assert_eq!(count_files(directory.path()), 2);
    }

    #[test]
    fn loading_writes_nothing_even_after_a_crash() {
        let [original, directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let mut open_storage = Storage::new(original.path(), CLUSTER_ID);
        open_storage.save_state(&DurableState::create_cluster(NODE)).unwrap();
        let mut storage = Storage::new(directory.path(), CLUSTER_ID);
        std::fs::copy(open_storage.get_path(), storage.get_path()).unwrap();
        let expected = std::fs::read(storage.get_path()).unwrap();
        assert!(storage.load_state().unwrap().is_some());
        assert!(std::fs::read(storage.get_path()).unwrap() == expected, "the file has changed");
    }
}
