//! Writing and locking files in a cache that several processes share.

use crate::{ModelError, Result};
use layerpool_types::ContentHash;
use serde::{Serialize, de::DeserializeOwned};
use std::io::Write;
use std::path::{Path, PathBuf};

/// Creates the parent directories of `path`, and returns the one that contains it.
pub fn create_parent_directory(path: &Path) -> std::io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().unwrap_or(&path);
    std::fs::create_dir_all(directory).map(|()| directory.to_owned())
}

/// The name of a large file until it is complete.
pub fn get_partial_path(path: &Path) -> PathBuf {
    path.with_added_extension("partial")
}

pub fn write_file_atomically(path: &Path, bytes: &[u8]) -> Result<()> {
    let write = || {
        // The default of `tempfile` would make the result unreadable for other users.
        let mut file =
            tempfile::Builder::new().make_in(create_parent_directory(path)?, |path| std::fs::File::create_new(path))?;
        file.write_all(bytes)?;
        // Syncing after the rename could leave an empty file under `path`.
        file.as_file().sync_all()?;
        file.persist(path).map(drop).map_err(std::io::Error::from)
    };
    write().map_err(ModelError::attach_path(path))
}

/// Writes `value` with its hash, so that `read_checked_value` detects damage.
pub fn write_checked_value(path: &Path, value: &impl Serialize) -> Result<()> {
    let bytes = postcard::to_stdvec(&(ContentHash::hash_value(value), value)).expect("plain data always serializes");
    write_file_atomically(path, &bytes)
}

/// `None` if the file is missing or damaged.
pub fn read_checked_value<T: Serialize + DeserializeOwned>(path: &Path) -> Option<T> {
    let (hash, value): (ContentHash, T) = postcard::from_bytes(&std::fs::read(path).ok()?).ok()?;
    (hash == ContentHash::hash_value(&value)).then_some(value)
}

/// Excludes other processes until the result is dropped. The lock is a separate file, so `path` may be replaced.
pub fn lock_path(path: &Path) -> std::io::Result<std::fs::File> {
    create_parent_directory(path)?;
    let file = std::fs::File::create(path.with_added_extension("lock"))?;
    file.lock().map(|()| file)
}
