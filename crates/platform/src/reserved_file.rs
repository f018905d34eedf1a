//! Small private files that can be replaced on a full disk.
//!
//! `NAME.spare` owns a disk block. A write overwrites it in place and then exchanges it with `NAME`, so it allocates
//! nothing unless the content outgrows its blocks or the file system copies on write.

use crate::{read_optional_file, write_private_file};
use std::io::{self, Write};
use std::{fs, path::Path};

const SPARE_EXTENSION: &str = "spare";
/// The name of the previous content during an exchange.
const PREVIOUS_EXTENSION: &str = "previous";

/// Returns the content of `path`, if it exists, and reserves space for `write_reserved_file` if the disk has any.
pub fn open_reserved_file(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let previous_path = path.with_added_extension(PREVIOUS_EXTENSION);
    // An exchange that a crash interrupted is undone or completed.
    if previous_path.try_exists()? {
        let spare_path = path.with_added_extension(SPARE_EXTENSION);
        fs::rename(previous_path, if path.try_exists()? { &spare_path } else { path })?;
    }
    _ = create_spare(path);
    read_optional_file(path)
}

/// Replaces `path` durably. After a crash, `open_reserved_file` returns either the old or the new content.
pub fn write_reserved_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    create_spare(path)?;
    let [spare_path, previous_path] = [SPARE_EXTENSION, PREVIOUS_EXTENSION].map(|each| path.with_added_extension(each));
    let exchange_files = || {
        let mut spare = fs::File::options().write(true).open(&spare_path)?;
        // The spare may be a file that the user wrote.
        #[cfg(unix)]
        spare.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o600))?;
        spare.write_all(bytes)?;
        spare.set_len(bytes.len() as u64)?;
        spare.sync_all()?;
        let has_previous = path.try_exists()?;
        if has_previous {
            fs::rename(path, &previous_path)?;
        }
        fs::rename(&spare_path, path)?;
        if has_previous {
            fs::rename(&previous_path, &spare_path)?;
        }
        crate::sync_parent_directory(path)
    };
    exchange_files().map_err(|error| crate::private_file::attach_path(path, error))?;
    _ = create_spare(path);
    Ok(())
}

fn create_spare(path: &Path) -> io::Result<()> {
    let spare_path = path.with_added_extension(SPARE_EXTENSION);
    if spare_path.try_exists()? { Ok(()) } else { write_private_file(&spare_path, b"\n") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn crash_during_an_exchange_leaves_the_old_or_the_new_content() {
        for (new_file_name, expected) in [("value.spare", "old"), ("value", "new")] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("value");
            fs::write(directory.path().join("value.previous"), "old").unwrap();
            fs::write(directory.path().join(new_file_name), "new").unwrap();
            assert_eq!(open_reserved_file(&path).unwrap().unwrap(), expected.as_bytes());
            for content in ["longer text", "a", "b"] {
                write_reserved_file(&path, content.as_bytes()).unwrap();
                assert_eq!(fs::read_to_string(&path).unwrap(), content);
            }
        }
    }
}
