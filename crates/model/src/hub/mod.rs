//! Models on a Hugging Face hub.
//!
//! The first use of a revision name pins it to a commit, by storing the commit's file list in the cache. Later uses
//! read that list, so they see the same files and need no network once the files are downloaded.

mod client;
mod download;
mod readahead;

use crate::bytes::{Extent, open_file};
use crate::file_set::{get_partial_path, read_model, write_file_atomically};
use crate::progress::{ProgressCounter, map_in_parallel};
use crate::{Activity, ModelCache, ModelError, ModelFile, ProgressCallback, Result};
use client::{HubClient, RemoteFile};
use layerpool_types::ContentHash;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

/// The used part of the response of `/api/models/{repository}/revision/{revision}?blobs=true`.
#[derive(Deserialize, Serialize)]
struct Listing {
    #[serde(rename = "sha")]
    commit: String,
    #[serde(rename = "siblings")]
    files: Vec<ListedFile>,
}

#[derive(Deserialize, Serialize)]
struct ListedFile {
    #[serde(rename = "rfilename")]
    name: String,
    size: u64,
    lfs: Option<LargeFile>,
}

#[derive(Deserialize, Serialize)]
struct LargeFile {
    sha256: String,
}

pub struct Repository {
    client: Arc<HubClient>,
    /// `OWNER/REPO`.
    name: String,
    listing: Listing,
    /// Holds the downloaded files of the pinned commit.
    directory: PathBuf,
}

impl Repository {
    pub fn pin_revision(cache: &ModelCache, name: &str, revision: &str) -> Result<Self> {
        let client = Arc::new(HubClient::new(&cache.hub_endpoint, cache.hub_token.clone())?);
        let repository_directory = cache.directory.join("hub").join(name);
        let listing_path = repository_directory.join(format!("{revision}.json"));
        let listing = match std::fs::read(&listing_path) {
            Ok(bytes) => parse_listing(&listing_path.display().to_string(), &bytes)?,
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {
                let listing = parse_listing(name, &client.fetch_listing(name, revision)?)?;
                write_file_atomically(
                    &listing_path,
                    &serde_json::to_vec(&listing).expect("plain data always serializes"),
                )?;
                listing
            }
            Err(error) => return Err(ModelError::attach_path(&listing_path)(error)),
        };
        Ok(Self { client, name: name.to_owned(), directory: repository_directory.join(&listing.commit), listing })
    }

    /// Validates the model through range requests, then downloads it unless the remaining bytes exceed
    /// `download_limit_bytes` or the free disk space. The hash identifies the model's files.
    pub fn open_model(
        &self,
        quantization: Option<&str>,
        download_limit_bytes: u64,
        progress: ProgressCallback,
    ) -> Result<(ModelFile, ContentHash)> {
        let (model, files) = self.read_model(quantization)?;
        let version = ContentHash::hash_value(&(&self.name, &self.listing.commit, &files));
        let missing_files: Vec<&ListedFile> = files.iter().copied().filter(|file| !self.is_downloaded(file)).collect();
        if missing_files.is_empty() {
            return Ok((model, version));
        }
        let get_partial_bytes = |file: &&ListedFile| {
            get_partial_path(&self.directory.join(&file.name)).metadata().map_or(0, |metadata| metadata.len())
        };
        let remaining_bytes =
            count_bytes(&missing_files).saturating_sub(missing_files.iter().map(get_partial_bytes).sum());
        let repository_directory = self.directory.parent().unwrap_or(&self.directory);
        let free_bytes =
            fs4::available_space(repository_directory).map_err(ModelError::attach_path(repository_directory))?;
        if remaining_bytes.max(1) > download_limit_bytes.min(free_bytes) {
            return Ok((model.mark_remote(), version));
        }
        let counter = ProgressCounter::new(Activity::Downloading, count_bytes(&missing_files), progress);
        map_in_parallel(&missing_files, |file| {
            download::download_file(&self.open_remote_file(file), file, &self.directory.join(&file.name), &counter)
        })?;
        Ok((self.read_model(quantization)?.0, version))
    }

    /// Also returns the files that the model consists of.
    fn read_model(&self, quantization: Option<&str>) -> Result<(ModelFile, Vec<&ListedFile>)> {
        let file_names: BTreeSet<String> = self.listing.files.iter().map(|file| file.name.clone()).collect();
        let (mut used_files, readahead) = (Vec::new(), readahead::Readahead::default());
        let model = read_model(&self.name, &file_names, quantization, &mut |name| {
            let file = self.listing.files.iter().find(|file| file.name == name);
            let file = file.ok_or_else(|| ModelError::Hub(format!("{} has no file {name}", self.name)))?;
            used_files.push(file);
            Ok(if self.is_downloaded(file) {
                open_file(&self.directory.join(name))?.0
            } else {
                readahead.wrap_file(used_files.len(), self.open_remote_file(file))
            })
        })?;
        Ok((model, used_files))
    }

    fn is_downloaded(&self, file: &ListedFile) -> bool {
        self.directory.join(&file.name).metadata().is_ok_and(|metadata| metadata.len() == file.size)
    }

    fn open_remote_file(&self, file: &ListedFile) -> Extent {
        Extent::new(RemoteFile::new(self.client.clone(), &self.name, &self.listing.commit, &file.name), file.size)
    }
}

fn count_bytes(files: &[&ListedFile]) -> u64 {
    files.iter().fold(0, |sum, file| sum.saturating_add(file.size))
}

/// The commit and the file names become paths, so those that could leave the cache directory are excluded.
fn parse_listing(origin: &str, bytes: &[u8]) -> Result<Listing> {
    let describe_error = |cause: String| ModelError::Hub(format!("the file list of {origin} is malformed: {cause}"));
    let mut listing: Listing = serde_json::from_slice(bytes).map_err(|error| describe_error(error.to_string()))?;
    if listing.commit.is_empty() || !listing.commit.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        return Err(describe_error(format!("{:?} is not a commit hash", listing.commit)));
    }
    listing.files.retain(|file| {
        file.name.split('/').all(|part| !["", ".", ".."].contains(&part) && !part.contains(['\\', ':']))
    });
    Ok(listing)
}
