//! A redb file with one row, which can be overwritten on a full disk.

use layerpool_platform::{create_overwritable_file, is_exclusive_file, read_optional_file, sync_parent_directory};
use redb::{
    BackendError, Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition, TableError,
    backends::{FileBackend, InMemoryBackend},
};
use std::{
    fs::{self, File},
    ops::Range,
    path::PathBuf,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

/// The row holds a format version and an encoded record.
const TABLE: TableDefinition<(), (u32, &[u8])> = TableDefinition::new("control");
/// The file is read once, so a page cache would only add to the process's memory.
const CACHE_BYTES: usize = 64 << 10;
/// A row with the manifest of 96 layers takes a block of 256 KiB, and redb keeps up to five such blocks in use.
const MIN_FILE_BYTES: u64 = 2 << 20;
static ZEROS: [u8; 64 << 10] = [0; _];

pub struct RowFile {
    pub path: PathBuf,
    /// `None` before the first write and after an error, since redb refuses further writes until it is reopened.
    database: Option<Database>,
}

impl RowFile {
    pub fn new(path: PathBuf) -> Self {
        Self { path, database: None }
    }

    /// Opens a copy in memory: redb writes to a file that it opens or repairs, and a full disk can refuse that.
    pub fn read_row(&self) -> Result<Option<(u32, Vec<u8>)>, redb::Error> {
        let Some(bytes) = read_optional_file(&self.path)? else { return Ok(None) };
        if bytes.is_empty() {
            return Err(redb::Error::Corrupted("the file is empty".into()));
        }
        let backend = InMemoryBackend::new();
        backend.set_len(bytes.len() as u64)?;
        backend.write(0, &bytes)?;
        drop(bytes);
        Ok(match open_database(backend)?.begin_read()?.open_table(TABLE) {
            Err(TableError::TableDoesNotExist(_)) => None,
            table => table?.get(())?.map(|row| (row.value().0, row.value().1.to_vec())),
        })
    }

    /// Returns once the row is synced. The first write replaces the file if the disk has space, since a restored file may
    /// be sparse or copied on write. A write to a file that a backup has linked replaces it or fails.
    pub fn write_row(&mut self, version: u32, bytes: &[u8]) -> Result<(), redb::Error> {
        let is_replaced = !self.path.is_symlink() && (self.database.is_none() || !is_exclusive_file(&self.path));
        if is_replaced {
            self.database = None;
            match self.replace_file(version, bytes) {
                Err(error) if is_exclusive_file(&self.path) => {
                    tracing::debug!("cannot replace {}: {error}", self.path.display())
                }
                result => return result,
            }
        }
        let database = match self.database.take() {
            Some(database) => database,
            None => {
                // `replace_file` may have failed after its rename.
                sync_parent_directory(&self.path)?;
                open_database(ReservingBackend::new(File::options().read(true).write(true).open(&self.path)?)?)?
            }
        };
        commit_row(&database, version, bytes)?;
        self.database = Some(database);
        Ok(())
    }

    /// The new file gets its name only once it has the row, since a power cut may interrupt this.
    fn replace_file(&mut self, version: u32, bytes: &[u8]) -> Result<(), redb::Error> {
        let temporary_path = self.path.with_extension("new");
        let create_database = || {
            let file = create_overwritable_file(&self.path, &temporary_path)?;
            let database = open_database(ReservingBackend::new(file)?)?;
            commit_row(&database, version, bytes)?;
            fs::rename(&temporary_path, &self.path)?;
            sync_parent_directory(&self.path)?;
            Ok::<_, redb::Error>(database)
        };
        _ = fs::remove_file(&temporary_path);
        self.database = Some(create_database().inspect_err(|_| _ = fs::remove_file(&temporary_path))?);
        Ok(())
    }
}

fn open_database(backend: impl StorageBackend) -> Result<Database, redb::Error> {
    Ok(Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(backend)?)
}

fn commit_row(database: &Database, version: u32, bytes: &[u8]) -> Result<(), redb::Error> {
    let mut transaction = database.begin_write()?;
    // After a commit in one phase, redb takes damage for an interrupted write and returns the previous state.
    transaction.set_two_phase_commit(true);
    transaction.open_table(TABLE)?.insert((), (version, bytes))?;
    Ok(transaction.commit()?)
}

/// Allocates every block when the database grows, and frees none when it shrinks. redb accepts a file that is longer
/// than its header says, as after a crash.
#[derive(Debug)]
struct ReservingBackend {
    file: FileBackend,
    /// The length that redb has last set.
    length: AtomicU64,
}

impl ReservingBackend {
    fn new(file: File) -> Result<Self, redb::Error> {
        Ok(Self { length: file.metadata()?.len().into(), file: FileBackend::new(file) })
    }

    fn write_zeros(&self, range: Range<u64>) -> Result<(), BackendError> {
        let mut offsets = range.clone().step_by(ZEROS.len());
        offsets.try_for_each(|offset| self.file.write(offset, &ZEROS[..ZEROS.len().min((range.end - offset) as usize)]))
    }
}

impl StorageBackend for ReservingBackend {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.length.load(Relaxed))
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        let (file_length, reserved_length) = (self.file.len()?, length.max(MIN_FILE_BYTES));
        if length > file_length {
            // An interrupted write must not leave a length that is no multiple of the page size.
            self.file.set_len(reserved_length)?;
            // The smaller file of an earlier release still takes this write on a disk without room for the reserve.
            if self.write_zeros(file_length..reserved_length).is_err() {
                self.file.set_len(length)?;
                self.write_zeros(file_length..length)?;
            }
        }
        self.write_zeros(self.length.swap(length, Relaxed)..length.min(file_length))
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        self.file.read(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        self.file.write(offset, bytes)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_keeps_its_blocks_and_its_row_while_the_row_grows_and_shrinks() {
        let directory = tempfile::tempdir().unwrap();
        let mut file = RowFile::new(directory.path().join("row.redb"));
        let mut previous_length = 2 << 20;
        for (index, byte_count) in [10, 3_000_000, 10, 10, 10, 10, 500_000, 10].into_iter().enumerate() {
            let expected = vec![index as u8; byte_count];
            file.write_row(1, &expected).unwrap();
            assert!(file.read_row().unwrap() == Some((1, expected)), "write {index} was lost");
            let length = file.path.metadata().unwrap().len();
            assert!(length >= std::mem::replace(&mut previous_length, length), "write {index} left {length} bytes");
        }
        file.database = None;
        assert_eq!(file.read_row().unwrap(), Some((1, vec![7; 10])));
    }

    #[cfg(unix)]
    #[test]
    fn linked_file_that_cannot_be_replaced_is_not_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let [mut file, backup] = ["original", "backup"].map(|name| RowFile::new(directory.path().join(name)));
        file.write_row(1, b"earlier").unwrap();
        fs::hard_link(&file.path, &backup.path).unwrap();
        // Like a full disk, this prevents a new file.
        fs::create_dir(file.path.with_extension("new")).unwrap();
        assert!(file.write_row(1, b"later").is_err());
        assert_eq!(backup.read_row().unwrap(), Some((1, b"earlier".to_vec())));
        fs::remove_file(&backup.path).unwrap();
        file.write_row(1, b"later").unwrap();
    }

    #[test]
    fn damage_to_the_newest_commit_does_not_yield_the_previous_one() {
        let directory = tempfile::tempdir().unwrap();
        let [mut original, copy] = ["original", "copy"].map(|name| RowFile::new(directory.path().join(name)));
        original.write_row(1, b"previous row").unwrap();
        original.write_row(1, b"newest row").unwrap();
        let mut bytes = fs::read(&original.path).unwrap();
        let offset = bytes.windows(10).position(|window| window == b"newest row").unwrap();
        bytes[offset] ^= 1;
        fs::write(&copy.path, bytes).unwrap();
        let result = copy.read_row();
        assert!(result.is_err(), "{result:?}");
    }
}
