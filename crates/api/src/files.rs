//! The small files that the API keeps in a node's data directory.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// Holds the `HOST:PORT` at which client commands reach the running node.
pub const ADDRESS_FILE_NAME: &str = "api-address";
pub const ADMIN_KEY_FILE_NAME: &str = "admin-key";
pub const CHAT_KEY_FILE_NAME: &str = "api-key";
/// Holds the address of the shared listener, while sharing is on.
pub const SHARE_FILE_NAME: &str = "share-address";

/// Without a directory, nothing is found and nothing is written.
pub struct ApiFiles(pub Option<PathBuf>);

impl ApiFiles {
    /// Returns the trimmed content, or `None` for a file that is missing or empty.
    pub fn read_value(&self, file_name: &str) -> io::Result<Option<String>> {
        let Some(directory) = &self.0 else { return Ok(None) };
        let path = directory.join(file_name);
        match std::fs::read_to_string(&path) {
            Ok(text) => Ok(Some(text.trim_start_matches('\u{feff}').trim().to_owned()).filter(|text| !text.is_empty())),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(name_path(&path, error)),
        }
    }

    /// Replaces the file atomically, unless it has that value already. Only its owner can read it.
    pub fn write_value(&self, file_name: &str, value: &str) -> io::Result<()> {
        let Some(directory) = &self.0 else { return Ok(()) };
        if self.read_value(file_name)?.unwrap_or_default() == value {
            return Ok(());
        }
        let path = directory.join(file_name);
        let write_file = || {
            let mut file = tempfile::NamedTempFile::new_in(directory)?;
            writeln!(file, "{value}")?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            Ok(())
        };
        write_file().map_err(|error| name_path(&path, error))
    }

    /// Returns the key in `file_name`, which is created if necessary.
    pub fn load_key(&self, file_name: &str) -> io::Result<String> {
        self.read_value(file_name)?.map_or_else(|| self.replace_key(file_name), Ok)
    }

    pub fn replace_key(&self, file_name: &str) -> io::Result<String> {
        let key = format!("lp-{}", hex::encode(rand::random::<[u8; 16]>()));
        self.write_value(file_name, &key)?;
        Ok(key)
    }
}

fn name_path(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
