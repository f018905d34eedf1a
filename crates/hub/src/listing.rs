//! The file list of a commit.

use super::checksum::Checksum;
use layerpool_model::snapshot::is_commit_hash;
use layerpool_model::{ModelError, Result};
use serde::{Deserialize, Serialize};

/// The used part of the response of `/api/models/{repository}/revision/{revision}?blobs=true`.
#[derive(Deserialize, Serialize)]
pub struct Listing {
    #[serde(rename = "sha")]
    pub commit: String,
    #[serde(rename = "siblings")]
    pub files: Vec<ListedFile>,
}

#[derive(Clone, PartialEq, Deserialize, Serialize)]
pub struct ListedFile {
    #[serde(rename = "rfilename")]
    pub name: String,
    #[serde(default = "get_unknown_size", deserialize_with = "deserialize_size")]
    pub size: u64,
    pub lfs: Option<LargeFile>,
    /// For a large file, this is the id of its pointer file and not of its content. Without `lfs`, it may also be the
    /// checksum from the file's entity tag.
    #[serde(rename = "blobId")]
    pub blob_id: Option<String>,
}

#[derive(Clone, PartialEq, Deserialize, Serialize)]
pub struct LargeFile {
    sha256: String,
}

fn get_unknown_size() -> u64 {
    ListedFile::UNKNOWN_SIZE
}

fn deserialize_size<'de, D: serde::Deserializer<'de>>(deserializer: D) -> std::result::Result<u64, D::Error> {
    Ok(Option::deserialize(deserializer)?.unwrap_or(ListedFile::UNKNOWN_SIZE))
}

impl ListedFile {
    pub const UNKNOWN_SIZE: u64 = u64::MAX;

    pub fn find_checksum(&self) -> Option<Checksum> {
        Checksum::parse_hex(self.lfs.as_ref().map(|lfs| &lfs.sha256).or(self.blob_id.as_ref())?)
    }
}

/// The commit and the file names become paths, so those that could leave the cache directory are excluded.
pub fn parse_listing(origin: &str, bytes: &[u8]) -> Result<Listing> {
    let describe_error = |cause: String| ModelError::Hub(format!("the file list of {origin} is malformed: {cause}"));
    let mut listing: Listing = serde_json::from_slice(bytes).map_err(|error| describe_error(error.to_string()))?;
    if !is_commit_hash(&listing.commit) {
        return Err(describe_error(format!("{:?} is not a commit hash", listing.commit)));
    }
    listing.files.retain(|file| {
        file.name.split('/').all(|part| !["", ".", ".."].contains(&part) && !part.contains(['\\', ':']))
    });
    // A gated repository masks the checksums of large files for a client without access.
    for file in listing.files.iter_mut().filter(|file| file.find_checksum().is_none()) {
        (file.lfs, file.blob_id) = (None, None);
    }
    Ok(listing)
}
