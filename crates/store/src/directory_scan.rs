//! Finds the files that the index lacks: those that a user copies in, that return with their drive, or that are damaged.

use crate::{
    Store,
    store::{FileState, Index, MANIFEST_DIRECTORY, Model, ShardFile, parse_file_name},
};
use layerpool_types::ContentHash;
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

/// A user who has moved the shard directory to another drive links it within this time.
const DIRECTORY_RETURN_TIMEOUT: Duration = Duration::from_secs(60);

impl Store {
    /// Writes the deleted manifests of the current models again, and creates a shard directory that stays missing. Blocks.
    pub(crate) fn restore_directories(&self, now: Instant) {
        if matches!(self.get_shard_directory().try_exists(), Ok(false)) {
            let loss_time = *self.0.directory_loss_time.lock().get_or_insert(now);
            if now >= loss_time + DIRECTORY_RETURN_TIMEOUT {
                self.0.has_created_directory.store(false, Ordering::Relaxed);
                _ = self.create_shard_directory();
            }
            return;
        }
        *self.0.directory_loss_time.lock() = None;
        let index = self.lock_index();
        let models = Vec::from_iter(index.pins.keys().filter_map(|hash| index.models.get(hash).cloned()));
        drop(index);
        for model in models.iter().filter(|model| matches!(self.get_manifest_path(model.hash).try_exists(), Ok(false)))
        {
            _ = self.restore_manifest(model);
        }
    }

    /// Adds the intact manifests that have appeared since the start. Blocks.
    pub(crate) fn scan_manifests(&self) {
        for (hash, path) in list_paths(&self.get_directory().join(MANIFEST_DIRECTORY)) {
            if self.find_model(hash).is_none()
                && let Some(model) = Model::read_manifest(&path, hash)
            {
                self.update_index(|index| _ = index.models.entry(hash).or_insert(model));
            }
        }
    }

    /// Counts the files that are not offered against the budget, and marks the complete ones for verification. Blocks.
    pub(crate) fn scan_shards(&self) {
        let (removal_count, scan_time) = (self.lock_index().removal_count, Instant::now());
        let is_unknown = |index: &Index, hash, path: &Path| {
            let is_indexed =
                if path.extension().is_some() { index.files.contains_key(&hash) } else { index.has_file(hash) };
            let is_due = index.undeletable_paths.get(path).is_none_or(|file| file.rescan_time <= scan_time);
            !is_indexed && !index.removed_paths.contains(path) && is_due
        };
        let mut paths = list_paths(&self.get_shard_directory());
        paths.retain(|(hash, path)| is_unknown(&self.lock_index(), *hash, path));
        let files =
            Vec::from_iter(paths.iter().filter_map(|(hash, path)| Some((*hash, path, path.metadata().ok()?.len()))));
        let mut index = self.lock_index();
        if index.removal_count != removal_count {
            return;
        }
        let (previous_bytes, mut unverified_files) = (index.sum_used_bytes(), BTreeMap::new());
        for (hash, path, byte_count) in files {
            if !is_unknown(&index, hash, path) {
                continue;
            }
            if path.extension().is_some() {
                index.files.insert(hash, ShardFile { byte_count, state: FileState::Partial, verified_bytes: 0 });
                continue;
            }
            unverified_files.insert(hash, byte_count);
            let is_writing = index.files.get(&hash).is_some_and(|file| file.state == FileState::Writing);
            if !is_writing && !index.unreadable_files.contains_key(&hash) {
                index.missing_files.entry(hash).or_default();
            }
        }
        index.unverified_files = unverified_files;
        let has_changed = index.sum_used_bytes() != previous_bytes;
        drop(index);
        if has_changed {
            self.update_cache_budget();
        }
    }
}

fn list_paths(directory: &Path) -> Vec<(ContentHash, PathBuf)> {
    let paths = fs::read_dir(directory).into_iter().flatten().map_while(Result::ok).map(|entry| entry.path());
    paths.filter_map(|path| Some((parse_file_name(&path)?, path))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deleted_directory_is_created_again_after_its_timeout() {
        let (directory, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let store = Store::open_directory(&directory.path().join("store"), u64::MAX).unwrap();
        fs::remove_dir_all(store.get_directory()).unwrap();
        for (delay, expected) in [(Duration::ZERO, false), (DIRECTORY_RETURN_TIMEOUT, true)] {
            store.restore_directories(now + delay);
            assert_eq!(store.test_write().is_ok(), expected, "{delay:?}");
        }
    }
}
