//! The small files that the API keeps in a node's data directory.

use layerpool_platform::{open_reserved_file, restrict_permissions, write_reserved_file};
use std::{io, path::PathBuf, sync::Arc, time::Duration};
use tokio::sync::Mutex;

/// How long a command waits for the write of a small file.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

/// Holds the `HOST:PORT` at which client commands reach the running node.
pub const ADDRESS_FILE_NAME: &str = "api-address";
pub const ADMIN_KEY_FILE_NAME: &str = "admin-key";
pub const CHAT_KEY_FILE_NAME: &str = "api-key";

/// Without a directory, nothing is found and nothing is written.
#[derive(Clone)]
pub struct ApiFiles {
    directory: Option<PathBuf>,
    /// Held by `run_write` until the write has ended.
    write_lock: Arc<Mutex<()>>,
}

impl ApiFiles {
    pub fn new(directory: Option<PathBuf>) -> Self {
        Self { directory, write_lock: Arc::default() }
    }

    /// Runs `write` on a blocking thread, after all earlier ones. After a timeout, it may still take effect.
    pub async fn run_write(&self, write: impl FnOnce(&Self) -> io::Result<()> + Send + 'static) -> io::Result<()> {
        let task = async {
            let (files, guard) = (self.clone(), self.write_lock.clone().lock_owned().await);
            let write_exclusively = move || {
                let _guard = guard;
                write(&files)
            };
            tokio::task::spawn_blocking(write_exclusively).await?
        };
        let describe_timeout = || format!("the disk has not completed the write within {} s", WRITE_TIMEOUT.as_secs());
        tokio::time::timeout(WRITE_TIMEOUT, task).await.map_err(|_| io::Error::other(describe_timeout()))?
    }

    /// Returns the trimmed content, or `None` for a file that is missing or empty.
    pub fn read_value(&self, file_name: &str) -> io::Result<Option<String>> {
        let Some(directory) = &self.directory else { return Ok(None) };
        let bytes = open_reserved_file(&directory.join(file_name))?.unwrap_or_default();
        let text = trim_value(&String::from_utf8_lossy(&bytes)).to_owned();
        Ok(Some(text).filter(|text| !text.is_empty()))
    }

    /// Replaces the file, even on a full disk, unless it has that value already. Only its owner can read it.
    pub fn write_value(&self, file_name: &str, value: &str) -> io::Result<()> {
        let Some(directory) = &self.directory else { return Ok(()) };
        if self.read_value(file_name)?.unwrap_or_default() == value {
            return Ok(());
        }
        write_reserved_file(&directory.join(file_name), format!("{value}\n").as_bytes())
    }

    /// Returns the key in `file_name`, which is created if necessary. Only its owner can read it afterward.
    pub fn load_key(&self, file_name: &str) -> io::Result<String> {
        let key = self.read_value(file_name)?.unwrap_or_else(crate::key_format::generate_key);
        self.write_value(file_name, &key)?;
        if let Some(Err(error)) =
            self.directory.as_ref().map(|directory| restrict_permissions(&directory.join(file_name)))
        {
            tracing::warn!("{error}");
        }
        Ok(key)
    }
}

/// Removes the byte-order mark and the whitespace that editors add to a key or an address.
pub fn trim_value(text: &str) -> &str {
    text.trim_start_matches('\u{feff}').trim()
}
