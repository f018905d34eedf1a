//! Small files that hold secrets or state which must survive a power cut.

use std::io::{self, Write};
use std::{fs, path::Path};

/// Replaces `path` atomically and durably with a file that only its owner can read.
pub fn write_private_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let write_file = || {
        let directory = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
        create_owned_directory(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        copy_owner(path, file.as_file());
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        crate::sync_parent_directory(path)
    };
    write_file().map_err(|error| attach_path(path, error))
}

/// Gives `file` the owner of the regular file at `path`, which it is to replace, or that of the directory if `path` does
/// not exist. Otherwise one run by root would lock that owner out. It has no effect for another user, who cannot give
/// files away.
pub(crate) fn copy_owner(path: &Path, file: &fs::File) {
    match fs::symlink_metadata(path) {
        Ok(metadata) => set_owner(file, Some(metadata).filter(fs::Metadata::is_file)),
        Err(_) => copy_parent_owner(path, file),
    }
}

/// As `create_dir_all`, and gives each new directory the owner of its parent, for the reason of `copy_owner`.
pub fn create_owned_directory(path: &Path) -> io::Result<()> {
    let is_missing = |path: &&Path| !path.as_os_str().is_empty() && !path.exists();
    let missing_paths = Vec::from_iter(path.ancestors().take_while(is_missing));
    fs::create_dir_all(path)?;
    for path in missing_paths.into_iter().rev() {
        if let Ok(directory) = fs::File::open(path) {
            copy_parent_owner(path, &directory);
        }
    }
    Ok(())
}

/// Gives `file`, which is at `path`, the owner of its directory.
pub fn copy_parent_owner(path: &Path, file: &fs::File) {
    set_owner(file, path.parent().and_then(|directory| directory.metadata().ok()));
}

#[cfg_attr(not(unix), expect(unused_variables))]
fn set_owner(file: &fs::File, metadata: Option<fs::Metadata>) {
    #[cfg(unix)]
    if let Some(metadata) = metadata {
        use std::os::unix::fs::MetadataExt;
        _ = std::os::unix::fs::fchown(file, Some(metadata.uid()), Some(metadata.gid()));
    }
}

/// Returns `None` if `path` does not exist.
pub fn read_optional_file(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(|error| attach_path(path, error)),
    }
}

/// Whether `path` is a regular file, and neither a symbolic link nor one of several hard links.
pub fn is_exclusive_file(path: &Path) -> bool {
    let Ok(metadata) = fs::symlink_metadata(path) else { return false };
    #[cfg(unix)]
    if std::os::unix::fs::MetadataExt::nlink(&metadata) > 1 {
        return false;
    }
    metadata.is_file()
}

/// Lets only its owner use `path`, if it exists. An error says that others still can: a linked file is not changed, since
/// other programs may need it.
pub fn restrict_permissions(#[cfg_attr(not(unix), expect(unused_variables))] path: &Path) -> io::Result<()> {
    #[cfg(unix)]
    {
        use std::os::unix::fs::PermissionsExt;
        let mode = fs::metadata(path).map_or(0, |metadata| metadata.permissions().mode());
        if mode & 0o077 != 0 {
            let result = match is_exclusive_file(path) {
                true => fs::set_permissions(path, fs::Permissions::from_mode(mode & 0o700)),
                false => Err(io::Error::other("it is a link")),
            };
            let describe_error =
                |error| format!("other users can access {}; run `chmod 600` on it ({error})", path.display());
            return result.map_err(|error| io::Error::other(describe_error(error)));
        }
    }
    Ok(())
}

pub(crate) fn attach_path(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
