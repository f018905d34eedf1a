//! Small private files in the data directory.

use serde::{Serialize, de::DeserializeOwned};
use std::io::{self, Write};
use std::{fs, path::Path};

/// The first byte of every file.
const FORMAT_VERSION: u8 = 1;

/// Reads a file of [`write_state_file`]. Returns `None` if `path` does not exist.
pub fn read_state_file<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.map_err(|error| add_path(path, error))?,
    };
    let reason = match bytes.split_first() {
        Some((&FORMAT_VERSION, body)) => match postcard::from_bytes(body) {
            Ok(value) => return Ok(Some(value)),
            Err(error) => format!("the file is corrupt: {error}"),
        },
        Some((version, _)) => format!("format version {version} is not supported, expected {FORMAT_VERSION}"),
        None => "the file is empty".to_owned(),
    };
    Err(add_path(path, io::Error::new(io::ErrorKind::InvalidData, reason)))
}

/// Stores `value` with [`write_file_durably`].
pub fn write_state_file(path: &Path, value: &impl Serialize) -> io::Result<()> {
    write_file_durably(path, &postcard::to_extend(value, vec![FORMAT_VERSION]).map_err(io::Error::other)?)
}

/// Replaces `path` atomically and durably with a file that only its owner can read.
pub fn write_file_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let write_file = || {
        let directory = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
        fs::create_dir_all(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        #[cfg(unix)]
        fs::File::open(directory)?.sync_all()?;
        Ok(())
    };
    write_file().map_err(|error| add_path(path, error))
}

fn add_path(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
