//! Small private files that can be replaced on a full disk.
//!
//! A hidden spare file owns the disk blocks for the next write, which overwrites it in place and renames it over `NAME`.
//! If the disk has no space for another spare, the previous content's file becomes the spare. So a write allocates
//! nothing, unless the content outgrows its blocks or the file system cannot overwrite in place.

use crate::private_file::{attach_path, copy_owner, is_exclusive_file};
use crate::read_optional_file;
use std::io::{self, Write};
use std::{
    fs,
    path::{Path, PathBuf},
};

const BLOCK_BYTES: usize = 4096;
const PADDED_BYTES: usize = 2 * BLOCK_BYTES;

/// Returns the content of `path`, if it exists, and reserves space for `write_reserved_file` if the disk has any.
pub fn open_reserved_file(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let content = read_optional_file(path)?;
    let byte_count = content.as_ref().map_or(0, Vec::len);
    _ = reserve_space(path, byte_count);
    // Btrfs overwrites in place only a file from `create_spare`, not a restored one, and either file can become the spare.
    if replace_spare(path, byte_count).is_ok()
        && let Some(bytes) = content.as_ref().filter(|_| is_exclusive_file(path))
    {
        _ = write_reserved_file(path, bytes);
    }
    Ok(content)
}

/// Replaces `path` durably. After a crash, it has either the old or the new content. If `path` is a symbolic or hard
/// link, the linked file is unchanged.
pub fn write_reserved_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let [spare_path, previous_path] = build_hidden_paths(path);
    let replace_file = || {
        reserve_space(path, bytes.len())?;
        let mut spare = fs::File::options().write(true).open(&spare_path)?;
        // A reused file may have wider permissions.
        #[cfg(unix)]
        spare.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o600))?;
        copy_owner(path, &spare);
        spare.write_all(bytes)?;
        spare.set_len(bytes.len() as u64)?;
        spare.sync_all()?;
        if is_exclusive_file(path) {
            _ = fs::hard_link(path, &previous_path);
        }
        fs::rename(&spare_path, path)?;
        crate::sync_parent_directory(path)
    };
    let result = replace_file().map_err(|error| attach_path(path, error));
    _ = reserve_space(path, bytes.len());
    result
}

/// As `write_reserved_file`, with spaces after `text` up to a multiple of `PADDED_BYTES`. Btrfs moves a file that is
/// shorter than a block into its metadata, and frees the block that was reserved for the next write.
pub fn write_padded_text(path: &Path, text: String) -> io::Result<()> {
    let mut bytes = text.into_bytes();
    bytes.resize(bytes.len().next_multiple_of(PADDED_BYTES), b' ');
    write_reserved_file(path, &bytes)
}

/// The paths of the spare, and of the previous content during a write.
fn build_hidden_paths(path: &Path) -> [PathBuf; 2] {
    let name = path.file_name().unwrap_or_default().display();
    ["spare", "previous"].map(|role| path.with_file_name(format!(".{name}.layerpool-{role}")))
}

/// Provides a spare that no other path refers to: a backup may have linked an existing one.
fn reserve_space(path: &Path, byte_count: usize) -> io::Result<()> {
    let [spare_path, previous_path] = build_hidden_paths(path);
    let mut result = Ok(());
    if !is_exclusive_file(&spare_path) {
        _ = fs::remove_file(&spare_path);
        result = create_spare(path, &spare_path, byte_count);
        if result.is_err() {
            _ = fs::remove_file(&spare_path);
            if is_exclusive_file(&previous_path) {
                return fs::rename(&previous_path, &spare_path);
            }
        }
    }
    _ = fs::remove_file(&previous_path);
    result
}

/// Keeps the present spare if the disk has no space for another.
fn replace_spare(path: &Path, byte_count: usize) -> io::Result<()> {
    let [spare_path, previous_path] = build_hidden_paths(path);
    let result = create_spare(path, &previous_path, byte_count).and_then(|()| fs::rename(&previous_path, spare_path));
    _ = fs::remove_file(previous_path);
    result
}

fn create_spare(path: &Path, spare_path: &Path, byte_count: usize) -> io::Result<()> {
    let mut file = create_overwritable_file(path, spare_path)?;
    file.write_all(&vec![0; byte_count.max(1).next_multiple_of(BLOCK_BYTES)])?;
    file.sync_all()
}

/// Creates an empty private file at `new_path`, which is to replace `path`. Overwriting its blocks needs no free space,
/// where the file system allows that.
pub fn create_overwritable_file(path: &Path, new_path: &Path) -> io::Result<fs::File> {
    fs::create_dir_all(new_path.parent().ok_or(io::ErrorKind::InvalidInput)?)?;
    let mut options = fs::File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    let file = options.read(true).write(true).create_new(true).open(new_path)?;
    copy_owner(path, &file);
    // Btrfs overwrites in place only with this flag, which it accepts on an empty file. Other file systems refuse it.
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::ioctl_getflags(&file)
        .and_then(|flags| rustix::fs::ioctl_setflags(&file, flags | rustix::fs::IFlags::NOCOW));
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_writes_succeed(path: &Path) {
        for content in ["longer text", "a", "b"] {
            write_reserved_file(path, content.as_bytes()).unwrap();
            assert_eq!(fs::read_to_string(path).unwrap(), content);
        }
    }

    #[test]
    fn crash_during_a_write_leaves_the_old_or_the_new_content() {
        for (is_renamed, expected) in [(false, "old"), (true, "new")] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("value");
            let [spare_path, previous_path] = build_hidden_paths(&path);
            fs::write(&path, "old").unwrap();
            fs::write(&spare_path, "new").unwrap();
            fs::hard_link(&path, previous_path).unwrap();
            if is_renamed {
                fs::rename(&spare_path, &path).unwrap();
            }
            assert_eq!(open_reserved_file(&path).unwrap().unwrap(), expected.as_bytes());
            assert_writes_succeed(&path);
        }
    }

    #[test]
    fn files_with_similar_names_are_neither_read_nor_changed() {
        let directory = tempfile::tempdir().unwrap();
        let [path, other_paths @ ..] = ["key", "key.previous", "key.spare"].map(|name| directory.path().join(name));
        other_paths.iter().for_each(|path| fs::write(path, "other").unwrap());
        assert_eq!(open_reserved_file(&path).unwrap(), None);
        assert_writes_succeed(&path);
        other_paths.iter().for_each(|path| assert_eq!(fs::read_to_string(path).unwrap(), "other"));
    }

    #[cfg(unix)]
    #[test]
    fn file_that_root_replaces_keeps_its_owner() {
        use std::os::unix::fs::{MetadataExt, chown};
        const USER_ID: u32 = 65534;
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("value");
        fs::write(&path, "old").unwrap();
        if chown(&path, Some(USER_ID), None).is_err() {
            return eprintln!("skipped, since only root can change a file's owner");
        }
        open_reserved_file(&path).unwrap();
        assert_writes_succeed(&path);
        crate::write_private_file(&path, b"new").unwrap();
        let entries = fs::read_dir(directory.path()).unwrap();
        assert_eq!(Vec::from_iter(entries.map(|entry| entry.unwrap().metadata().unwrap().uid())), [USER_ID; 2]);
    }

    #[cfg(unix)]
    #[test]
    fn file_that_root_creates_gets_the_owner_of_its_directory() {
        use std::os::unix::fs::{MetadataExt, chown};
        const USER_ID: u32 = 65534;
        let directory = tempfile::tempdir().unwrap();
        if chown(&directory, Some(USER_ID), None).is_err() {
            return eprintln!("skipped, since only root can change a file's owner");
        }
        write_reserved_file(&directory.path().join("reserved"), b"new").unwrap();
        crate::write_private_file(&directory.path().join("private"), b"new").unwrap();
        let entries = fs::read_dir(directory.path()).unwrap();
        assert_eq!(Vec::from_iter(entries.map(|entry| entry.unwrap().metadata().unwrap().uid())), [USER_ID; 3]);
    }

    #[cfg(unix)]
    #[test]
    fn linked_file_is_not_changed() {
        for create_link in [fs::hard_link, std::os::unix::fs::symlink] as [fn(PathBuf, PathBuf) -> io::Result<()>; 2] {
            let directory = tempfile::tempdir().unwrap();
            let [path, target_path] = ["key", "target"].map(|name| directory.path().join(name));
            fs::write(&target_path, "target").unwrap();
            create_link(target_path.clone(), path.clone()).unwrap();
            create_link(target_path.clone(), build_hidden_paths(&path)[0].clone()).unwrap();
            assert_eq!(open_reserved_file(&path).unwrap().unwrap(), b"target");
            assert_writes_succeed(&path);
            assert_eq!(fs::read_to_string(&target_path).unwrap(), "target");
        }
    }
}
