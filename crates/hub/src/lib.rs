//! Model sources, and models on a Hugging Face hub.
//!
//! The first use of a revision name pins it to a commit (`pin`). Later uses read that commit's stored file list, so
//! they see the same files and need no network once the files are downloaded.
//!
//! An opened model consists of verified bytes only. Each file is a local copy that matched the hub's checksum
//! (`download`), or was streamed once to check it (`scan`) and is compared with that stream as it is read (`relay`).

mod checksum;
mod client;
mod download;
mod full_disk;
mod hugging_face;
mod listing;
mod parallel_stream;
mod pin;
mod relay;
mod remote_file;
mod retry;
mod scan;
mod source;
#[cfg(test)]
mod tests;

pub use source::*;

use checksum::{Checksum, Verifier};
use client::HubClient;
use download::MIRROR_CHECKSUM_EXTENSION;
use full_disk::retry_on_full_disk;
use layerpool_model::bytes::{Extent, FileRange, open_file};
use layerpool_model::cache_file::{create_parent_directory, write_file_atomically};
use layerpool_model::file_set::FileSet;
use layerpool_model::manifest::KnownHashes;
use layerpool_model::progress::{ProgressCounter, map_in_parallel};
use layerpool_model::snapshot::get_repository_directory;
use layerpool_model::{Activity, ModelError, ModelFile, ModelMetadata, ProgressCallback, Result};
use layerpool_types::ContentHash;
use listing::ListedFile;
use parking_lot::Mutex;
use pin::{PinnedListing, RevisionPin};
use relay::{CursorPool, RelayedFile};
use remote_file::RemoteFile;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// A relay's reads hold an upload slot or a stage's memory, and the store repeats those that fail.
const RELAY_OUTAGE_TIMEOUT: Duration = Duration::from_secs(60);

/// A cached file stays usable while its mirror is down.
const COMPARISON_OUTAGE_TIMEOUT: Duration = Duration::from_secs(3);

/// A transfer that found the disk full resumes with this much free space.
const MIN_RESUME_BYTES: u64 = 1 << 20;

/// A file of the pinned commit.
struct HubFile {
    /// Its position in `Repository::files`.
    index: usize,
    listed: ListedFile,
    remote: RemoteFile,
    download_path: PathBuf,
    /// Where the cache of Hugging Face's tools would have it.
    hugging_face_path: Option<PathBuf>,
    /// From that cache's file list.
    tree_checksum: Option<Checksum>,
    /// The records of its verification have this path and an extension.
    state_path: PathBuf,
    /// The record of a verification that could not be stored. The next opening of the model verifies the file again.
    unstored_record: Mutex<Option<String>>,
}

impl HubFile {
    fn get_state_path(&self, extension: &str) -> PathBuf {
        self.state_path.with_added_extension(extension)
    }

    fn build_verifier(&self) -> io::Result<Verifier> {
        let mut checksum = self.listed.find_checksum();
        if checksum.is_none() && self.listed.size > 0 {
            checksum = self.remote.fetch_checksum()?.or_else(|| self.read_stored_checksum(MIRROR_CHECKSUM_EXTENSION));
            if checksum.is_none() {
                tracing::warn!("the hub publishes no checksum for {}, so it cannot be verified", self.listed.name);
            }
        } else if checksum.is_none() {
            // The size may be that of a cached file that a power failure has emptied.
            checksum = self.tree_checksum.clone();
        }
        Ok(Verifier::new(checksum, self.listed.size))
    }
}

struct Repository {
    client: Arc<HubClient>,
    /// `OWNER/REPO`.
    name: String,
    commit: String,
    /// Where to store `commit`, if it comes from the Hugging Face cache and is not pinned yet.
    commit_path: Option<PathBuf>,
    /// `files` are those of the Hugging Face cache, because the hub sent no list.
    is_snapshot: bool,
    /// The settings and templates that the file list of a cached checkpoint has, and `files` lack.
    absent_settings: Vec<String>,
    files: Vec<HubFile>,
    /// The parent of the downloads and verification records of all commits.
    directory: PathBuf,
    cache: ModelCache,
}

impl Repository {
    /// Waits through an outage of the hub only if the Hugging Face cache lacks a file of the model.
    pub fn locate_model(
        cache: &ModelCache,
        name: &str,
        revision: Option<&str>,
        quantization: Option<&str>,
    ) -> Result<Self> {
        let repository = Self::pin_revision(cache, name, revision, Duration::ZERO)?;
        if repository.is_snapshot && repository.read_unverified_model(quantization).is_err() {
            return Self::pin_revision(cache, name, revision, cache.hub_outage_timeout);
        }
        Ok(repository)
    }

    fn pin_revision(
        cache: &ModelCache,
        name: &str,
        revision: Option<&str>,
        snapshot_timeout: Duration,
    ) -> Result<Self> {
        let (client, revision) = (Arc::new(HubClient::new(cache)?), revision.unwrap_or("main"));
        let directory = cache.directory.join("hub").join(name);
        let hugging_face_directory =
            cache.hugging_face_directory.as_ref().map(|cache| get_repository_directory(cache, name));
        let pin = RevisionPin {
            client: &client,
            name,
            revision,
            directory: &directory,
            hugging_face_directory: hugging_face_directory.as_deref(),
        };
        let PinnedListing { listing, commit_path, is_snapshot } =
            retry_on_full_disk(cache.hub_outage_timeout, &|_| {}, || true, || pin.resolve_listing(snapshot_timeout))?;
        let commit = listing.commit;
        let tree_checksums =
            hugging_face_directory.as_ref().map(|directory| hugging_face::read_tree_checksums(directory, &commit));
        let has_checkpoint = is_snapshot && listing.files.iter().any(|file| file.name.ends_with(".safetensors"));
        let is_absent_setting = |name: &&String| {
            has_checkpoint && pin::may_be_setting(name) && listing.files.iter().all(|file| file.name != **name)
        };
        let absent_settings =
            tree_checksums.iter().flat_map(BTreeMap::keys).filter(is_absent_setting).cloned().collect();
        let build_file = |(index, listed): (usize, ListedFile)| HubFile {
            index,
            remote: RemoteFile::new(client.clone(), name, &commit, &listed),
            download_path: directory.join(&commit).join(&listed.name),
            hugging_face_path: hugging_face_directory
                .as_ref()
                .map(|directory| hugging_face::get_file_path(directory, &commit, &listed)),
            tree_checksum: tree_checksums.as_ref().and_then(|checksums| checksums.get(&listed.name).cloned()),
            state_path: directory.join(format!("{commit}.state")).join(&listed.name),
            unstored_record: Mutex::default(),
            listed,
        };
        let files = listing.files.into_iter().enumerate().map(build_file).collect();
        Ok(Self {
            client,
            name: name.to_owned(),
            commit,
            commit_path,
            is_snapshot,
            absent_settings,
            files,
            directory,
            cache: cache.clone(),
        })
    }

    /// Returns the header, which is not verified, and whether a file of the model has no local copy.
    pub fn inspect_model(&self, quantization: Option<&str>) -> Result<(ModelMetadata, bool)> {
        let (model, files) = self.read_unverified_model(quantization)?;
        Ok((model.get_metadata().clone(), files.iter().any(|file| file.list_copies().next().is_none())))
    }

    pub fn verify_cached_files(&self, quantization: Option<&str>) -> Result<FileVerdict> {
        let has_checksum = |file: &HubFile| {
            file.listed.size == 0
                || file.listed.find_checksum().is_some()
                || file.list_copies().next().and_then(|path| file.find_published_checksum(path)).is_some()
        };
        let (_, files) = self.read_unverified_model(quantization)?;
        self.fetch_mirror_checksums(&files, &|_| {});
        for file in files.iter().filter(|file| has_checksum(file) && file.has_unverified_copy()) {
            file.verify_copies(&ProgressCounter::new(Activity::Verifying, file.listed.size, &|_| {}));
            if file.find_verified_copy().is_none() {
                return Ok(FileVerdict::Damaged);
            }
        }
        Ok(if files.into_iter().all(has_checksum) { FileVerdict::Verifiable } else { FileVerdict::Unverified })
    }

    /// Validates the model's headers, then downloads its missing files. If their remaining bytes exceed the download limit
    /// or the free disk space, it scans them instead, and the result reads them from the hub.
    pub fn open_model(&self, quantization: Option<&str>, progress: ProgressCallback) -> Result<ModelFile> {
        let (model, files) = self.read_unverified_model(quantization)?;
        let chunks = model.locate_chunks();
        drop(model);
        let listed_files: Vec<_> = files.iter().map(|file| &file.listed).collect();
        let version = ContentHash::hash_value(&(&self.name, &self.commit, listed_files));

        self.fetch_mirror_checksums(&files, progress);
        // A copy that is in use stays, since the hub's file is not known to be better.
        let mut new_files = files.iter().filter(|file| !file.has_unverified_copy());
        if let Some(path) = new_files.find_map(|file| file.find_conflicting_copy()) {
            return Err(ModelError::Hub(format!(
                "{} differs from the hub's file, and no checksum tells which is damaged; delete it to use the hub's, \
                 or name its directory as the model",
                path.display()
            )));
        }
        let mut missing_files = files;
        missing_files.retain(|file| file.find_verified_copy().is_none());
        let present_files: Vec<_> =
            missing_files.iter().copied().filter(|file| file.list_copies().count() > 0).collect();
        let timeout = self.cache.hub_outage_timeout;
        let counter = ProgressCounter::new(Activity::Verifying, count_bytes(&present_files), progress);
        map_in_parallel(&present_files, |file| {
            file.verify_copies(&counter);
            Ok(())
        })?;
        missing_files.retain(|file| file.find_verified_copy().is_none());

        if missing_files.is_empty() || self.can_store_files(&missing_files)? {
            retry_on_full_disk(
                timeout,
                progress,
                || self.has_free_space(),
                || {
                    let counter = ProgressCounter::new(Activity::Downloading, count_bytes(&missing_files), progress);
                    map_in_parallel(&missing_files, |file| file.download_file(&counter))
                },
            )?;
            let model = self.read_verified_model(quantization, &BTreeMap::new())?;
            return Ok(model.with_manifest_cache(&self.cache.directory, version));
        }
        let (relayed_files, known_hashes) = retry_on_full_disk(
            timeout,
            progress,
            || self.has_free_space(),
            || scan_files(&missing_files, &chunks, progress),
        )?;
        let model = self.read_verified_model(quantization, &relayed_files)?;
        let model = model.with_manifest_cache(&self.cache.directory, version).into_remote(&known_hashes, progress)?;
        self.client.set_outage_timeout(RELAY_OUTAGE_TIMEOUT.min(self.cache.hub_outage_timeout));
        Ok(model)
    }

    /// If a copy of one of `files` has no checksum, computes one from the bytes that the hub sends now.
    fn fetch_mirror_checksums(&self, files: &[&HubFile], progress: ProgressCallback) {
        let lacks_checksum = |file: &&HubFile| {
            file.listed.size > 0
                && file.list_copies().next().is_some_and(|path| file.find_copy_checksum(path).is_none())
                && !(file.has_unverified_copy() && file.find_conflicting_copy().is_some())
        };
        let files = Vec::from_iter(files.iter().copied().filter(lacks_checksum));
        if files.is_empty() || self.is_snapshot {
            return;
        }
        let counter = ProgressCounter::new(Activity::Verifying, count_bytes(&files), progress);
        self.client.set_outage_timeout(COMPARISON_OUTAGE_TIMEOUT.min(self.cache.hub_outage_timeout));
        if let Err(error) = map_in_parallel(&files, |file| file.store_mirror_checksum(&counter)) {
            tracing::warn!("cannot compare the cached files with the hub's: {error}");
        }
        self.client.set_outage_timeout(self.cache.hub_outage_timeout);
    }

    fn has_free_space(&self) -> bool {
        fs4::available_space(&self.directory).map_or(true, |free_bytes| free_bytes >= MIN_RESUME_BYTES)
    }

    fn can_store_files(&self, files: &[&HubFile]) -> Result<bool> {
        let partial_bytes = files.iter().map(|file| file.count_partial_bytes()).sum();
        let free_bytes = create_parent_directory(&self.directory.join(&self.commit)).and_then(fs4::available_space);
        let free_bytes = free_bytes.map_err(ModelError::attach_path(&self.directory))?;
        Ok(count_bytes(files).saturating_sub(partial_bytes) <= self.cache.download_limit_bytes.min(free_bytes))
    }

    fn read_unverified_model(&self, quantization: Option<&str>) -> Result<(ModelFile, Vec<&HubFile>)> {
        let open_remote_file =
            |file: &HubFile| Ok(Extent::new(file.remote.clone(), file.listed.size).with_file_index(file.index));
        let mut record_paths = Vec::new();
        let mut result = self.read_model(quantization, |file| {
            let Some(path) = file.find_verified_copy().or(file.list_copies().next()) else {
                return open_remote_file(file);
            };
            record_paths.push(file.get_record_path());
            Ok(open_file(path)?.0)
        });
        // If the hub's files can be read and the copies cannot, a copy is damaged. Verification then finds it.
        if matches!(result, Err(ModelError::Invalid(_) | ModelError::Unsupported { .. })) && !record_paths.is_empty() {
            self.client.set_outage_timeout(Duration::ZERO);
            let remote_result = self.read_model(quantization, open_remote_file);
            self.client.set_outage_timeout(self.cache.hub_outage_timeout);
            if remote_result.is_ok() {
                record_paths.iter().for_each(|path| _ = std::fs::remove_file(path));
                result = remote_result;
            }
        }
        if let Some(path) = self.commit_path.as_ref().filter(|_| result.is_ok()) {
            let write_commit = || write_file_atomically(path, self.commit.as_bytes());
            retry_on_full_disk(self.cache.hub_outage_timeout, &|_| {}, || true, write_commit)?;
        }
        result
    }

    fn read_verified_model(
        &self,
        quantization: Option<&str>,
        relayed_files: &BTreeMap<usize, Extent>,
    ) -> Result<ModelFile> {
        let mut versions = Vec::new();
        let open_verified_file = |file: &HubFile| match (relayed_files.get(&file.index), file.find_verified_copy()) {
            (Some(extent), _) => Ok(extent.clone()),
            (None, Some(path)) => {
                let (extent, version) = open_file(path)?;
                versions.push(version);
                Ok(extent)
            }
            (None, None) => Err(ModelError::Hub(format!("{} changed while it was verified", self.name))),
        };
        let (model, files) = self.read_model(quantization, open_verified_file)?;
        let records = files.into_iter().map(HubFile::get_record_path).collect();
        Ok(model.with_file_versions(versions).with_verification_records(records))
    }

    /// Also returns the files that the model consists of.
    fn read_model(
        &self,
        quantization: Option<&str>,
        mut open_hub_file: impl FnMut(&HubFile) -> Result<Extent>,
    ) -> Result<(ModelFile, Vec<&HubFile>)> {
        let is_present = |file: &&HubFile| !self.cache.omits_uncached_files || file.list_copies().next().is_some();
        let mut file_names =
            BTreeSet::from_iter(self.files.iter().filter(is_present).map(|file| file.listed.name.clone()));
        // Only those that the model's reader opens are an error.
        if !self.cache.omits_uncached_files {
            file_names.extend(self.absent_settings.iter().cloned());
        }
        let file_set = FileSet {
            name: self.name.clone(),
            source_prefix: format!("hf:{}:", self.name),
            file_names,
            has_one_model: true,
        };
        let mut used_files = BTreeMap::new();
        let model = file_set.read_model(quantization, &mut |name| {
            if self.absent_settings.iter().any(|absent_name| absent_name == name) {
                return Err(ModelError::Hub(format!(
                    "the Hugging Face cache lacks {name} of {}, and the hub is unavailable; repeat this once it is \
                     reachable, or name the snapshot's directory as the model to serve it without that file",
                    self.name
                )));
            }
            let file = self.files.iter().find(|file| file.listed.name == name);
            let file = file.ok_or_else(|| ModelError::Hub(format!("{} has no file {name}", self.name)))?;
            if file.listed.size == ListedFile::UNKNOWN_SIZE {
                return Err(ModelError::Hub(format!(
                    "the hub lists {name} in {}, but answered HTTP 403 or 404 for it; run `hf auth login` or set HF_TOKEN if the model is gated",
                    self.name
                )));
            }
            used_files.insert(file.index, file);
            open_hub_file(file)
        })?;
        let source = ModelSource::Hub {
            repository: self.name.clone(),
            revision: Some(self.commit.clone()),
            quantization: file_set.select_model_file(quantization)?.map(String::from),
        };
        Ok((model.with_exact_source(source.to_string()), used_files.into_values().collect()))
    }
}

/// Verifies `files` on the hub. Returns a reader for each by its index, and the hashes of `chunks`.
fn scan_files(
    files: &[&HubFile],
    chunks: &BTreeSet<FileRange>,
    progress: ProgressCallback,
) -> Result<(BTreeMap<usize, Extent>, KnownHashes)> {
    let counter = ProgressCounter::new(Activity::Hashing, count_bytes(files), progress);
    let scans = map_in_parallel(files, |file| {
        let own_chunks = chunks.iter().filter(|chunk| chunk.file_index == file.index);
        let ranges: Vec<_> = own_chunks.map(|chunk| chunk.start..chunk.end).collect();
        file.scan_file(&ranges, &counter).map_err(ModelError::attach_path(&file.listed.name))
    })?;
    let (mut extents, mut known_hashes, cursors) = (BTreeMap::new(), KnownHashes::new(), CursorPool::default());
    for (&&HubFile { index: file_index, ref listed, ref remote, .. }, (hashes, chunk_hashes)) in files.iter().zip(scans)
    {
        let (name, length) = (listed.name.clone(), listed.size);
        let file = RelayedFile { file_index, name, length, remote: remote.clone(), hashes, cursors: cursors.clone() };
        extents.insert(file_index, Extent::new(file, length).with_file_index(file_index));
        for (range, hash) in chunk_hashes {
            known_hashes.insert(FileRange { file_index, start: range.start, end: range.end }, hash);
        }
    }
    Ok((extents, known_hashes))
}

fn count_bytes(files: &[&HubFile]) -> u64 {
    files.iter().fold(0, |sum, file| sum.saturating_add(file.listed.size))
}
