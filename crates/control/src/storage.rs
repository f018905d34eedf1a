//! The durable state in a redb file.

mod migration;

use crate::{
    consensus::DurableState,
    merge::UnmergedChanges,
    state::{Delta, Entry, State},
};
use layerpool_types::{ClusterId, NodeId};
use redb::{
    Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition, TableError, backends::InMemoryBackend,
};
use serde::{Deserialize, Serialize};
use std::{
    io,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

/// `Record` is MessagePack with named fields, so a new field with `#[serde(default)]` needs no new version.
const FORMAT_VERSION: u32 = 5;
const FILE_NAME: &str = "control.redb";
/// The one row holds the format version and the encoded record.
const TABLE: TableDefinition<(), (u32, &[u8])> = TableDefinition::new("control");
/// The file is read once, so a page cache would only add to the process's memory.
const CACHE_BYTES: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
struct Record {
    cluster_id: ClusterId,
    term: u64,
    voted_for: Option<NodeId>,
    committed: State,
    /// The accepted state, if that is not `committed`.
    accepted: Option<Box<Delta>>,
    unmerged: UnmergedChanges,
}

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error(transparent)]
    Database(#[from] redb::Error),
    #[error("its format version is {0}, and this release reads versions 1, 2, 4 and {FORMAT_VERSION}")]
    UnknownVersion(u32),
    #[error("its contents are corrupt; if the cluster has other members, delete it and they will supply the state")]
    Corrupt,
}

pub struct Storage {
    path: PathBuf,
    cluster_id: ClusterId,
    /// `None` before the first write and after an error, since redb refuses further writes until it is reopened.
    database: Option<Database>,
}

impl Storage {
    pub fn new(data_directory: &Path, cluster_id: ClusterId) -> Self {
        Self { path: data_directory.join(FILE_NAME), cluster_id, database: None }
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns `None` if no state of this cluster was saved. Another cluster's file is renamed. A file of an earlier
    /// format names no cluster, and belongs to this one if it lists `node`.
    pub fn load_state(&mut self, node: NodeId) -> Result<Option<DurableState>, StorageError> {
        let Some((cluster_id, state)) = self.read_record()? else { return Ok(None) };
        let lists_node =
            |entry: &Entry| entry.nodes.get_row(&node).is_some() || entry.header.voters.contains_node(&node);
        if cluster_id.map_or_else(|| lists_node(&state.accepted), |id| id == self.cluster_id) {
            // The first release left the file readable by other users. A full disk can refuse this change.
            if let Err(error) = self.restrict_permissions() {
                tracing::warn!("cannot make {} private: {error}", self.path.display());
            }
            return Ok(Some(state));
        }
        self.rename_foreign_file()?;
        Ok(None)
    }

    /// Renames the file, if there is one, unless it names this cluster.
    pub fn rename_unless_owned(&mut self) -> Result<(), StorageError> {
        match self.read_record() {
            Ok(None) => Ok(()),
            Ok(Some((cluster_id, _))) if cluster_id == Some(self.cluster_id) => Ok(()),
            _ => Ok(self.rename_foreign_file()?),
        }
    }

    /// Returns once `state` is synced.
    pub fn save_state(&mut self, state: &DurableState) -> Result<(), StorageError> {
        let DurableState { term, voted_for, accepted, committed, unmerged } = state;
        self.unshare_file()?;
        let record = Record {
            cluster_id: self.cluster_id,
            term: *term,
            voted_for: *voted_for,
            committed: State::clone(committed),
            accepted: (accepted.version != committed.version).then(|| accepted.compute_delta(committed.version)),
            unmerged: unmerged.clone(),
        };
        Ok(self.write_row(FORMAT_VERSION, &rmp_serde::to_vec_named(&record).expect("plain data always serializes"))?)
    }

    /// The cluster is `None` in formats 1 and 2.
    fn read_record(&self) -> Result<Option<(Option<ClusterId>, DurableState)>, StorageError> {
        let Some((version, bytes)) = self.read_row()? else { return Ok(None) };
        let (cluster_id, state) = match version {
            FORMAT_VERSION => decode_record(&bytes)
                .map(|(cluster_id, state)| (Some(cluster_id), state))
                .ok_or(StorageError::Corrupt)?,
            _ => migration::decode_released_record(version, &bytes)?,
        };
        Ok(Some((cluster_id, state)))
    }

    fn has_other_hard_link(&self) -> bool {
        self.path.symlink_metadata().is_ok_and(|metadata| metadata.is_file())
            && !layerpool_platform::is_exclusive_file(&self.path)
    }

    /// Replaces the file with a copy if it has another hard link, such as in a backup, since redb writes in place.
    fn unshare_file(&mut self) -> Result<(), redb::Error> {
        if !self.has_other_hard_link() {
            return Ok(());
        }
        match std::fs::read(&self.path).and_then(|bytes| layerpool_platform::write_private_file(&self.path, &bytes)) {
            // A disk without space for the copy must not prevent a commit.
            Err(error) if self.has_other_hard_link() => {
                tracing::warn!("the other hard links of {} change with it: {error}", self.path.display());
                Ok(())
            }
            result => {
                self.database = None;
                Ok(result?)
            }
        }
    }

    fn rename_foreign_file(&self) -> Result<(), redb::Error> {
        let unix_milliseconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
        let new_path = self.path.with_extension(format!("foreign-{unix_milliseconds}.redb"));
        std::fs::rename(&self.path, &new_path)?;
        tracing::warn!(
            "{} is not this machine's state in cluster {}, and was renamed to {}",
            self.path.display(),
            self.cluster_id,
            new_path.display()
        );
        Ok(layerpool_platform::sync_parent_directory(&self.path)?)
    }

    fn restrict_permissions(&self) -> io::Result<()> {
        #[cfg(unix)]
        {
            use std::os::unix::fs::PermissionsExt;
            if self.path.metadata()?.permissions().mode() & 0o077 != 0 {
                std::fs::set_permissions(&self.path, PermissionsExt::from_mode(0o600))?;
            }
        }
        Ok(())
    }

    fn take_database(&mut self) -> Result<Database, redb::Error> {
        match self.database.take() {
            Some(database) => Ok(database),
            None => {
                if !self.path.try_exists()? {
                    self.create_file()?;
                }
                self.restrict_permissions()?;
                Ok(Database::builder().set_cache_size(CACHE_BYTES).open(&self.path)?)
            }
        }
    }

    /// The file gets its name only once it is a valid database, since a power cut may interrupt this.
    fn create_file(&self) -> Result<(), redb::Error> {
        let temporary_path = self.path.with_extension("new");
        // The state holds the join secret after a rotation.
        layerpool_platform::write_private_file(&temporary_path, b"")?;
        drop(Database::create(&temporary_path)?);
        std::fs::rename(&temporary_path, &self.path)?;
        Ok(layerpool_platform::sync_parent_directory(&self.path)?)
    }

    /// Opens a copy in memory: redb writes to a file that it opens or repairs, and a full disk can refuse that.
    fn read_row(&self) -> Result<Option<(u32, Vec<u8>)>, redb::Error> {
        let Some(bytes) = layerpool_platform::read_optional_file(&self.path)? else { return Ok(None) };
        if bytes.is_empty() {
            return Err(redb::Error::Corrupted("the file is empty".into()));
        }
        let backend = InMemoryBackend::new();
        backend.set_len(bytes.len() as u64)?;
        backend.write(0, &bytes)?;
        drop(bytes);
        let database = Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(backend)?;
        Ok(match database.begin_read()?.open_table(TABLE) {
            Err(TableError::TableDoesNotExist(_)) => None,
            table => table?.get(())?.map(|row| (row.value().0, row.value().1.to_vec())),
        })
    }

    fn write_row(&mut self, version: u32, bytes: &[u8]) -> Result<(), redb::Error> {
        let database = self.take_database()?;
        let mut transaction = database.begin_write()?;
        // After a commit in one phase, redb takes damage for an interrupted write and returns the previous state.
        transaction.set_two_phase_commit(true);
        transaction.open_table(TABLE)?.insert((), (version, bytes))?;
        transaction.commit()?;
        self.database = Some(database);
        Ok(())
    }
}

/// Returns `None` if `bytes` are corrupt.
fn decode_record(bytes: &[u8]) -> Option<(ClusterId, DurableState)> {
    let Record { cluster_id, term, voted_for, committed, accepted, unmerged } = rmp_serde::from_slice(bytes).ok()?;
    let committed = Entry::from(committed);
    let accepted = match accepted {
        // The checksum covers the wire encoding, which changes with every added field.
        Some(delta) => committed.apply_unverified_delta(*delta),
        None => committed.clone(),
    };
    Some((cluster_id, DurableState { term, voted_for, accepted, committed, unmerged }))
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
        assert!(Storage::new(directory.path(), CLUSTER_ID).load_state(NODE).unwrap().is_none());
        let node = NodeId([7; 32]);
        let mut expected = DurableState::create_cluster(node);
        let mut draft = State::clone(&expected.committed);
        draft.nodes.insert_row(node, NodeRecord { name: "desktop".into(), ..NodeRecord::default() });
        expected.accepted = expected.committed.build_successor(draft, 3);
        (expected.term, expected.voted_for) = (4, Some(node));
        Storage::new(directory.path(), CLUSTER_ID).save_state(&expected).unwrap();

        let loaded = Storage::new(directory.path(), CLUSTER_ID).load_state(NODE).unwrap().unwrap();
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
        let mut draft = State::clone(&durable.committed);
        draft.nodes.insert_row(removed, NodeRecord { is_removed: true, ..NodeRecord::default() });
        draft.header.rotated_secret = Some(new_secret);
        durable.committed = durable.committed.build_successor(draft, 1);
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
        Storage::new(directory.path(), CLUSTER_ID).load_state(NODE).unwrap();
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o600);
    }

    #[test]
    fn unknown_version_and_corrupt_record_are_refused() {
        let directory = tempfile::tempdir().unwrap();
        let mut storage = Storage::new(directory.path(), CLUSTER_ID);
        storage.write_row(FORMAT_VERSION + 1, b"").unwrap();
        assert!(matches!(storage.load_state(NODE), Err(StorageError::UnknownVersion(_))));
        storage.write_row(FORMAT_VERSION, &[1, 2, 3]).unwrap();
        assert!(matches!(storage.load_state(NODE), Err(StorageError::Corrupt)));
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
                let loaded = Storage::new(directory.path(), CLUSTER_ID).load_state(NODE).unwrap().unwrap();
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
        assert!(storage.load_state(NODE).unwrap().is_none());
        storage.save_state(&DurableState::create_cluster(NODE)).unwrap();
        storage.rename_unless_owned().unwrap();
        assert!(storage.load_state(NODE).unwrap().is_some());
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
        assert!(storage.load_state(NODE).unwrap().is_some());
        assert!(std::fs::read(storage.get_path()).unwrap() == expected, "the file has changed");
    }

    #[test]
    fn damage_to_the_newest_commit_does_not_yield_the_previous_one() {
        let [original, directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let mut open_storage = Storage::new(original.path(), CLUSTER_ID);
        open_storage.write_row(FORMAT_VERSION, b"previous row").unwrap();
        open_storage.write_row(FORMAT_VERSION, b"newest row").unwrap();
        let mut bytes = std::fs::read(open_storage.get_path()).unwrap();
        let offset = bytes.windows(10).position(|window| window == b"newest row").unwrap();
        bytes[offset] ^= 1;
        let storage = Storage::new(directory.path(), CLUSTER_ID);
        std::fs::write(storage.get_path(), bytes).unwrap();
        let result = storage.read_row();
        assert!(result.is_err(), "{result:?}");
    }
}
