//! Local failures. Failures of peers are retried and never surface.

use layerpool_types::{ContentHash, ShardKey, format_size};
use std::{io, path::PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the disk budget (--disk) is {} short", format_size(*missing_bytes))]
    DiskBudget { missing_bytes: u64 },
    #[error("the disk of {} is full: free at least {} there", directory.display(), format_size(*missing_bytes))]
    DiskFull { directory: PathBuf, missing_bytes: u64 },
    /// Fetching the shard helps, unless the model has no such shard.
    #[error("shard {key:?} of model {model:?} is not on this node")]
    Missing { model: ContentHash, key: ShardKey },
    /// A full disk, for example.
    #[error("{}: {error}", path.display())]
    File { path: PathBuf, error: io::Error },
    #[error("{0}")]
    Io(#[from] io::Error),
}

impl StoreError {
    /// Whether a write has found the disk full.
    pub fn is_storage_full(&self) -> bool {
        matches!(self, Self::File { error, .. } | Self::Io(error) if error.kind() == std::io::ErrorKind::StorageFull)
    }

    /// For a shard that was fetched. As after a failed verification, `InvalidData` means that another fetch helps.
    pub fn into_read_error(self) -> io::Error {
        let kind = if matches!(self, Self::Missing { .. }) { io::ErrorKind::InvalidData } else { io::ErrorKind::Other };
        io::Error::new(kind, self)
    }

    pub(crate) fn for_path(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        |error| Self::File { path: path.into(), error }
    }
}
