//! Durability of directory entries.

use std::{fs::File, io, path::Path};

/// Makes the creation or renaming of the file `path` survive a power cut. It does nothing on Windows, where
/// `File::open` rejects a directory.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    if cfg!(unix) { File::open(path.with_file_name("."))?.sync_all() } else { Ok(()) }
}
