//! The durable state in a redb file.

mod version_1;

use crate::{
    consensus::DurableState,
    state::{Delta, Entry, State},
};
use layerpool_types::NodeId;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};
use std::path::{Path, PathBuf};

/// Increment this with every change to the encoding of `Record` or of anything that it contains.
const FORMAT_VERSION: u32 = 2;
const FILE_NAME: &str = "control.redb";
/// The one row holds the format version and the encoded record.
const TABLE: TableDefinition<(), (u32, &[u8])> = TableDefinition::new("control");
/// The file is read once, so a page cache would only add to the process's memory.
const CACHE_BYTES: usize = 64 << 10;

/// The term, the vote, the committed state, and the accepted state as a delta against it.
type Record<S> = (u64, Option<NodeId>, S, Option<Box<Delta>>);

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error(transparent)]
    Database(#[from] redb::Error),
    #[error("its format version is {0}, and this release reads versions 1 to {FORMAT_VERSION}")]
    UnknownVersion(u32),
    #[error("its contents are corrupt; if the cluster has other members, delete it and they will supply the state")]
    Corrupt,
}

pub struct Storage {
    path: PathBuf,
    /// `None` after an error, since redb refuses further writes until it is reopened.
    database: Option<Database>,
}

impl Storage {
    pub fn new(data_directory: &Path) -> Self {
        Self { path: data_directory.join(FILE_NAME), database: None }
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns `None` if no state was ever saved.
    pub fn load_state(&mut self) -> Result<Option<DurableState>, StorageError> {
        let Some((version, bytes)) = self.read_row()? else { return Ok(None) };
        match version {
            FORMAT_VERSION => {}
            1 => return version_1::decode_record(&bytes).map(Some).ok_or(StorageError::Corrupt),
            _ => return Err(StorageError::UnknownVersion(version)),
        }
        let (term, voted_for, committed, delta): Record<State> =
            postcard::from_bytes(&bytes).map_err(|_| StorageError::Corrupt)?;
        let committed = Entry::from(committed);
        let accepted = match delta {
            Some(delta) => committed.apply_delta(*delta).map_err(|_| StorageError::Corrupt)?,
            None => committed.clone(),
        };
        Ok(Some(DurableState { term, voted_for, accepted, committed }))
    }

    /// Returns once `state` is synced.
    pub fn save_state(&mut self, state: &DurableState) -> Result<(), StorageError> {
        let DurableState { term, voted_for, accepted, committed } = state;
        let delta = (accepted.version != committed.version).then(|| accepted.compute_delta(committed.version));
        let record: Record<&State> = (*term, *voted_for, committed, delta);
        Ok(self.write_row(FORMAT_VERSION, &postcard::to_stdvec(&record).expect("plain data always serializes"))?)
    }

    fn take_database(&mut self) -> Result<Database, redb::Error> {
        match self.database.take() {
            Some(database) => Ok(database),
            None => {
                if !self.path.try_exists()? {
                    self.create_file()?;
                }
                // The first release left the file readable by other users.
                #[cfg(unix)]
                std::fs::set_permissions(&self.path, std::os::unix::fs::PermissionsExt::from_mode(0o600))?;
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

    fn read_row(&mut self) -> Result<Option<(u32, Vec<u8>)>, redb::Error> {
        let database = self.take_database()?;
        let row = match database.begin_read()?.open_table(TABLE) {
            Err(TableError::TableDoesNotExist(_)) => None,
            table => table?.get(())?.map(|row| (row.value().0, row.value().1.to_vec())),
        };
        self.database = Some(database);
        Ok(row)
    }

    fn write_row(&mut self, version: u32, bytes: &[u8]) -> Result<(), redb::Error> {
        let database = self.take_database()?;
        let transaction = database.begin_write()?;
        transaction.open_table(TABLE)?.insert((), (version, bytes))?;
        transaction.commit()?;
        self.database = Some(database);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeRecord, StoredState};
    use layerpool_transport::{Admission, ClusterSecret};

    #[test]
    fn uncommitted_entry_and_vote_survive_reopening() {
        let directory = tempfile::tempdir().unwrap();
        assert!(Storage::new(directory.path()).load_state().unwrap().is_none());
        let node = NodeId([7; 32]);
        let mut expected = DurableState::create_cluster(node);
        let mut draft = State::clone(&expected.committed);
        draft.nodes.insert_row(node, NodeRecord { name: "desktop".into(), ..NodeRecord::default() });
        expected.accepted = expected.committed.build_successor(draft, 3);
        (expected.term, expected.voted_for) = (4, Some(node));
        Storage::new(directory.path()).save_state(&expected).unwrap();

        let loaded = Storage::new(directory.path()).load_state().unwrap().unwrap();
        assert_eq!((loaded.term, loaded.voted_for), (4, Some(node)));
        assert_eq!(loaded.accepted.get_checksum(), expected.accepted.get_checksum());
        assert_eq!(loaded.committed.get_checksum(), expected.committed.get_checksum());
    }

    #[test]
    fn stored_removal_and_secret_are_known_before_the_service_starts() {
        let directory = tempfile::tempdir().unwrap();
        let (creator, removed) = (NodeId([7; 32]), NodeId([8; 32]));
        let (old_secret, new_secret) = (ClusterSecret([1; 16]), ClusterSecret([2; 16]));
        let load_state = || StoredState::load_or_create(directory.path(), Some(creator)).unwrap();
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
        let mut storage = Storage::new(directory.path());
        storage.save_state(&DurableState::create_cluster(NodeId([7; 32]))).unwrap();
        let path = storage.get_path().to_owned();
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o600);
        drop(storage);
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();
        Storage::new(directory.path()).load_state().unwrap();
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o600);
    }

    #[test]
    fn unknown_version_and_corrupt_record_are_refused() {
        let directory = tempfile::tempdir().unwrap();
        let mut storage = Storage::new(directory.path());
        storage.write_row(FORMAT_VERSION + 1, b"").unwrap();
        assert!(matches!(storage.load_state(), Err(StorageError::UnknownVersion(_))));
        storage.write_row(FORMAT_VERSION, &[1, 2, 3]).unwrap();
        assert!(matches!(storage.load_state(), Err(StorageError::Corrupt)));
    }
}
