//! Deletes a file in two steps: it leaves the index under the lock, and the disk after the lock is released.

use crate::{
    Store,
    store::{FileState, Index},
};
use layerpool_types::ContentHash;
use std::{
    fs, io,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

/// An undeletable file is scanned again after as long as its deletion has been failing, but at least this often.
const MAX_RESCAN_DELAY: Duration = Duration::from_secs(300);

/// A file whose last deletion failed. Each scan that finds it repeats its verification, and possibly its eviction.
pub(crate) struct UndeletableFile {
    failure_time: Instant,
    pub rescan_time: Instant,
    /// Its disk has been read-only since that deletion.
    is_read_only: bool,
}

/// An entry of `Index::removed_paths`, for `Store::finish_removal`.
#[must_use]
pub(crate) struct Removal(PathBuf);

impl Store {
    /// Takes the file out of `Index::files`.
    pub(crate) fn remove_file(&self, index: &mut Index, hash: ContentHash) -> Option<Removal> {
        let state = index.files.remove(&hash)?.state;
        self.begin_removal(index, hash, state)
    }

    /// Takes the file out of `Index::unverified_files`.
    pub(crate) fn remove_unverified_file(&self, index: &mut Index, hash: ContentHash) -> Option<Removal> {
        index.unverified_files.remove(&hash)?;
        index.missing_files.remove(&hash);
        index.unreadable_files.remove(&hash);
        self.begin_removal(index, hash, FileState::Complete)
    }

    /// `None` if another thread is deleting the file.
    pub(crate) fn begin_removal(&self, index: &mut Index, hash: ContentHash, state: FileState) -> Option<Removal> {
        let path = self.get_path(hash, state);
        index.removed_paths.insert(path.clone()).then_some(Removal(path))
    }

    /// Blocks, for a second or more if the file is large. The index must not be locked.
    pub(crate) fn finish_removal(&self, removal: Option<Removal>) {
        let Some(Removal(path)) = removal else { return };
        let error = fs::remove_file(&path).err().filter(|error| error.kind() != io::ErrorKind::NotFound);
        error.iter().for_each(|error| tracing::warn!("cannot remove {}: {error}", path.display()));
        let mut index = self.lock_index();
        index.removed_paths.remove(&path);
        index.removal_count += 1;
        let earlier_failure = index.undeletable_paths.remove(&path);
        if let Some(error) = error {
            let now = Instant::now();
            let failure_time = earlier_failure.map_or(now, |file| file.failure_time);
            let rescan_time = now + (now - failure_time).min(MAX_RESCAN_DELAY);
            let is_read_only = error.kind() == io::ErrorKind::ReadOnlyFilesystem;
            index.undeletable_paths.insert(path, UndeletableFile { failure_time, rescan_time, is_read_only });
        }
    }

    /// Instead of `finish_removal`. Returns whether it succeeded. Blocks.
    pub(crate) fn finish_renaming(&self, Removal(path): Removal, new_path: &Path) -> bool {
        let result = fs::rename(&path, new_path);
        let mut index = self.lock_index();
        index.removed_paths.remove(&path);
        index.removal_count += 1;
        result.is_ok()
    }

    /// Makes the next scan find the undeletable files of a disk that is no longer read-only. Blocks.
    pub(crate) fn check_read_only_disk(&self) {
        let has_read_only_file = self.lock_index().undeletable_paths.values().any(|file| file.is_read_only);
        if has_read_only_file && self.test_write().is_ok() {
            for file in self.lock_index().undeletable_paths.values_mut().filter(|file| file.is_read_only) {
                (file.rescan_time, file.is_read_only) = (Instant::now(), false);
            }
        }
    }

    /// Whether the complete or the partial file of `hash` is being deleted.
    pub(crate) fn is_removing(&self, index: &Index, hash: ContentHash) -> bool {
        let states = [FileState::Complete, FileState::Partial];
        states.into_iter().any(|state| index.removed_paths.contains(&self.get_path(hash, state)))
    }
}
