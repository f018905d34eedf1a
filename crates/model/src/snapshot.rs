//! The layout of a repository's directory in the cache of Hugging Face's tools.

use std::fs;
use std::path::{Path, PathBuf};

const REPOSITORY_PREFIX: &str = "models--";

pub fn get_repository_directory(cache_directory: &Path, repository: &str) -> PathBuf {
    cache_directory.join(format!("{REPOSITORY_PREFIX}{}", repository.replace('/', "--")))
}

/// `OWNER/REPO`, if `directory` is a snapshot.
pub fn find_repository_name(directory: &Path) -> Option<String> {
    let repository_directory = directory.parent().filter(|parent| parent.ends_with("snapshots"))?.parent()?;
    Some(repository_directory.file_name()?.to_str()?.strip_prefix(REPOSITORY_PREFIX)?.replace("--", "/"))
}

pub fn find_snapshot(repository_directory: &Path, revision: &str) -> Option<PathBuf> {
    let reference = fs::read_to_string(repository_directory.join("refs").join(revision));
    let commit = reference.as_deref().map_or(revision, str::trim);
    Some(repository_directory.join("snapshots").join(commit)).filter(|path| is_commit_hash(commit) && path.is_dir())
}

pub fn is_commit_hash(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}
