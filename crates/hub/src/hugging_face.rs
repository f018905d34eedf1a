//! The token and the cache that Hugging Face's own tools keep on this machine. They are only read.
//!
//! A repository's directory `models--OWNER--REPO` has `refs/REVISION`, which names a commit, and
//! `snapshots/COMMIT/NAME`, which links to `blobs/CHECKSUM` or, without symbolic links, is the file itself. Recent tools
//! also store the commit's file list as `trees/COMMIT.json`.

use super::checksum::Checksum;
use super::listing::{ListedFile, Listing};
use layerpool_model::file_set::list_file_names;
use layerpool_model::snapshot::find_snapshot;
use serde::Deserialize;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

const TREE_FORMAT_VERSION: u32 = 1;

/// Returns an environment variable, unless it is unset or blank.
pub type VariableReader<'a> = &'a dyn Fn(&str) -> Option<String>;

/// The path in the first of the variables `names` that is set, or else `default_name` in `HF_HOME`.
fn resolve_path(read_variable: VariableReader, names: &[&str], default_name: &str) -> Option<PathBuf> {
    let path = names.iter().find_map(|name| read_variable(name)).map(PathBuf::from).unwrap_or_else(|| {
        let cache_home = read_variable("XDG_CACHE_HOME").unwrap_or_else(|| "~/.cache".to_owned());
        let home = read_variable("HF_HOME").map_or_else(|| Path::new(&cache_home).join("huggingface"), PathBuf::from);
        home.join(default_name)
    });
    match path.strip_prefix("~") {
        Ok(relative_path) => Some(std::env::home_dir()?.join(relative_path)),
        Err(_) => Some(path),
    }
}

pub fn find_cache_directory(read_variable: VariableReader) -> Option<PathBuf> {
    resolve_path(read_variable, &["HF_HUB_CACHE", "HUGGINGFACE_HUB_CACHE"], "hub")
}

fn is_true(value: String) -> bool {
    ["1", "on", "yes", "true"].contains(&value.to_lowercase().as_str())
}

pub fn is_offline(read_variable: VariableReader) -> bool {
    read_variable("HF_HUB_OFFLINE").or_else(|| read_variable("TRANSFORMERS_OFFLINE")).is_some_and(is_true)
}

/// The token in the environment, or else the one that `hf auth login` stored.
pub fn find_token(read_variable: VariableReader) -> Option<String> {
    let read_stored_token = || {
        if read_variable("HF_HUB_DISABLE_IMPLICIT_TOKEN").is_some_and(is_true) {
            return None;
        }
        let text = fs::read_to_string(resolve_path(read_variable, &["HF_TOKEN_PATH"], "token")?).ok()?;
        Some(text.trim_start_matches('\u{feff}').trim().to_owned()).filter(|token| !token.is_empty())
    };
    read_variable("HF_TOKEN").or_else(|| read_variable("HUGGING_FACE_HUB_TOKEN")).or_else(read_stored_token)
}

/// Where the cache would have `file`. Its blob is also found if it was downloaded at another commit.
pub(super) fn get_file_path(repository_directory: &Path, commit: &str, file: &ListedFile) -> PathBuf {
    let blob_path = file.find_checksum().map(|checksum| repository_directory.join("blobs").join(checksum.get_hex()));
    let snapshot_path = repository_directory.join("snapshots").join(commit).join(&file.name);
    blob_path.filter(|path| path.exists()).unwrap_or(snapshot_path)
}

pub(super) fn find_blob_checksum(path: &Path) -> Option<Checksum> {
    Checksum::parse_hex(path.read_link().ok()?.file_name()?.to_str()?)
}

#[derive(Deserialize)]
struct Tree {
    format_version: u32,
    files: BTreeMap<String, TreeEntry>,
}

#[derive(Deserialize)]
struct TreeEntry {
    blob_id: Option<String>,
    lfs_sha256: Option<String>,
}

/// The checksums in the cache's file list of `commit`, by file name. Like its own tools, it ignores an unreadable list.
pub(super) fn read_tree_checksums(repository_directory: &Path, commit: &str) -> BTreeMap<String, Checksum> {
    let bytes = fs::read(repository_directory.join("trees").join(format!("{commit}.json"))).unwrap_or_default();
    let tree = serde_json::from_slice::<Tree>(&bytes).ok().filter(|tree| tree.format_version == TREE_FORMAT_VERSION);
    let parse_entry =
        |(name, entry): (String, TreeEntry)| Some((name, Checksum::parse_hex(&entry.lfs_sha256.or(entry.blob_id)?)?));
    tree.into_iter().flat_map(|tree| tree.files).filter_map(parse_entry).collect()
}

/// The cached files of `revision`, which may be a part of the commit's files.
pub(super) fn list_snapshot(repository_directory: &Path, revision: &str) -> Option<Listing> {
    let directory = find_snapshot(repository_directory, revision)?;
    let describe_file = |name: String| {
        Some(ListedFile { size: directory.join(&name).metadata().ok()?.len(), name, lfs: None, blob_id: None })
    };
    let files = list_file_names(&directory).ok()?.into_iter().filter_map(describe_file).collect();
    Some(Listing { commit: directory.file_name()?.to_str()?.to_owned(), files })
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashMap;

    #[test]
    fn first_offline_variable_decides() {
        for (variables, expected) in [
            (&[][..], false),
            (&[("HF_HUB_OFFLINE", "Yes")], true),
            (&[("TRANSFORMERS_OFFLINE", "1")], true),
            (&[("HF_HUB_OFFLINE", "0"), ("TRANSFORMERS_OFFLINE", "1")], false),
        ] {
            let read_variable = |name: &str| variables.iter().find(|entry| entry.0 == name).map(|entry| entry.1.into());
            assert_eq!(is_offline(&read_variable), expected, "{variables:?}");
        }
    }

    #[test]
    fn variables_have_the_precedence_of_the_python_library() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name| directory.path().join(name).display().to_string();
        fs::create_dir(get_path("huggingface")).unwrap();
        for (name, token) in [("huggingface/token", "\u{feff}first\r\n"), ("token", "second"), ("other", "third")] {
            fs::write(get_path(name), token).unwrap();
        }
        let mut variables = HashMap::new();
        for (name, value, expected_token, expected_cache) in [
            ("XDG_CACHE_HOME", get_path(""), Some("first"), "huggingface/hub"),
            ("HF_HOME", get_path(""), Some("second"), "hub"),
            ("HF_TOKEN_PATH", get_path("other"), Some("third"), "hub"),
            ("HF_HUB_CACHE", get_path("models"), Some("third"), "models"),
            ("HF_HUB_DISABLE_IMPLICIT_TOKEN", "True".to_owned(), None, "models"),
            ("HF_TOKEN", "fourth".to_owned(), Some("fourth"), "models"),
        ] {
            variables.insert(name, value);
            let read_variable = |name: &str| variables.get(name).cloned();
            assert_eq!(find_token(&read_variable).as_deref(), expected_token, "{name}");
            assert_eq!(find_cache_directory(&read_variable), Some(get_path(expected_cache).into()), "{name}");
        }
    }
}
