//! Resumable, verified download of one file.

use super::ListedFile;
use crate::bytes::{Extent, ReadAt};
use crate::file_set::{create_parent_directory, get_partial_path};
use crate::progress::ProgressCounter;
use crate::{ModelError, Result};
use ring::digest::{Context, SHA256};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

/// The size of one request. Each has its own retries.
const REQUEST_BYTES: u64 = 16 << 20;

/// Appends to `PATH.partial`, and renames that once it is complete, synced and equal to the listed checksum.
pub(super) fn download_file(
    remote: &Extent,
    listed: &ListedFile,
    path: &Path,
    counter: &ProgressCounter,
) -> Result<()> {
    let partial_path = get_partial_path(path);
    let download = || {
        create_parent_directory(path)?;
        // Several processes may share a cache. The lock file is separate because the partial file is renamed.
        let lock_file = File::create(path.with_added_extension("lock"))?;
        lock_file.lock()?;
        if path.metadata().is_ok_and(|metadata| metadata.len() == listed.size) {
            counter.add_bytes(listed.size);
            return Ok(());
        }
        let mut file = File::options().read(true).append(true).create(true).open(&partial_path)?;
        let stored_bytes = file.metadata()?.len();
        let mut checksum = Context::new(&SHA256);
        let mut count_piece = |piece: &[u8]| {
            checksum.update(piece);
            counter.add_bytes(piece.len() as u64);
            Ok(())
        };
        file.visit_range(0..stored_bytes.min(listed.size), &mut count_piece)?;
        for offset in (stored_bytes..listed.size).step_by(REQUEST_BYTES as usize) {
            let range = offset..listed.size.min(offset.saturating_add(REQUEST_BYTES));
            remote.visit_range(range, &mut |piece| file.write_all(piece).and_then(|()| count_piece(piece)))?;
        }
        file.sync_all()?;
        drop(file);
        let actual = hex::encode(checksum.finish());
        if stored_bytes > listed.size
            || listed.lfs.as_ref().is_some_and(|lfs| !lfs.sha256.eq_ignore_ascii_case(&actual))
        {
            fs::remove_file(&partial_path)?;
            return Err(io::Error::other(format!(
                "the download (SHA-256 {actual}) differs from the hub's file list and was deleted"
            )));
        }
        fs::rename(&partial_path, path)
    };
    download().map_err(ModelError::attach_path(path))
}
