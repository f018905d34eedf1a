//! Small private files in the data directory.

use layerpool_platform::{read_optional_file, write_private_file};
use serde::{Serialize, de::DeserializeOwned};
use std::{io, path::Path};

/// The first byte of every file.
const FORMAT_VERSION: u8 = 1;

/// Reads a file of [`write_state_file`]. Returns `None` if `path` does not exist.
pub fn read_state_file<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    let Some(bytes) = read_optional_file(path)? else { return Ok(None) };
    let reason = match bytes.split_first() {
        Some((&FORMAT_VERSION, body)) => match postcard::from_bytes(body) {
            Ok(value) => return Ok(Some(value)),
            Err(error) => format!("the file is corrupt: {error}"),
        },
        Some((version, _)) => format!("format version {version} is not supported, expected {FORMAT_VERSION}"),
        None => "the file is empty".to_owned(),
    };
    Err(io::Error::new(io::ErrorKind::InvalidData, format!("{}: {reason}", path.display())))
}

/// Stores `value` with [`write_private_file`].
pub fn write_state_file(path: &Path, value: &impl Serialize) -> io::Result<()> {
    write_private_file(path, &postcard::to_extend(value, vec![FORMAT_VERSION]).map_err(io::Error::other)?)
}
