//! Small files that hold secrets or state which must survive a power cut.

use std::io::{self, Write};
use std::{fs, path::Path};

/// Replaces `path` atomically and durably with a file that only its owner can read.
pub fn write_private_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let write_file = || {
        let directory = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
        fs::create_dir_all(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        crate::sync_parent_directory(path)
    };
    write_file().map_err(|error| attach_path(path, error))
}

/// Returns `None` if `path` does not exist.
pub fn read_optional_file(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(|error| attach_path(path, error)),
    }
}

pub(crate) fn attach_path(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
