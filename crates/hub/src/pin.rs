//! The commit of a revision name, and its file list.
//!
//! `REVISION.json` in the cache is the hub's list. A first use without the hub takes the commit of the Hugging Face
//! cache and stores it as `REVISION.commit`. Later uses ask the hub for the list of that commit, which has the checksums.

use super::client::HubClient;
use super::hugging_face::list_snapshot;
use super::listing::{ListedFile, Listing, parse_listing};
use super::remote_file::RemoteFile;
use layerpool_model::cache_file::write_file_atomically;
use layerpool_model::progress::map_in_parallel;
use layerpool_model::safetensors::{ENCODER_NAME, POOLING_NAME, TIKTOKEN_NAME};
use layerpool_model::{ModelError, Result};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

/// Most listed files are not used. A download asks again for a checksum that the list lacks.
const CHECKSUM_OUTAGE_TIMEOUT: Duration = Duration::from_secs(3);

const COMMIT_DIGIT_COUNT: usize = 40;

pub struct RevisionPin<'a> {
    pub client: &'a Arc<HubClient>,
    /// `OWNER/REPO`.
    pub name: &'a str,
    pub revision: &'a str,
    pub directory: &'a Path,
    pub hugging_face_directory: Option<&'a Path>,
}

pub struct PinnedListing {
    pub listing: Listing,
    /// `listing` has the files of the Hugging Face cache, which may be a part of the commit's.
    pub is_snapshot: bool,
    /// Where to store the commit if it is not pinned yet, once the Hugging Face cache has proved to hold the model.
    pub commit_path: Option<PathBuf>,
}

impl From<Listing> for PinnedListing {
    fn from(listing: Listing) -> Self {
        Self { listing, is_snapshot: false, commit_path: None }
    }
}

impl RevisionPin<'_> {
    /// If the Hugging Face cache has the revision, an outage of the hub is awaited for only `snapshot_timeout`.
    pub fn resolve_listing(&self, snapshot_timeout: Duration) -> Result<PinnedListing> {
        let [listing_path, commit_path] =
            ["json", "commit"].map(|extension| self.directory.join(format!("{}.{extension}", self.revision)));
        let listing_path = self.find_commit_listing().unwrap_or(listing_path);
        if let Some(mut listing) = read_listing(&listing_path)? {
            self.complete_stored_listing(&mut listing, &listing_path);
            return Ok(listing.into());
        }
        let commit = read_optional_file(&commit_path)?.map(|bytes| String::from_utf8_lossy(&bytes).trim().to_owned());
        let revision = commit.as_deref().unwrap_or(self.revision);
        let snapshot = self.hugging_face_directory.and_then(|directory| list_snapshot(directory, revision));
        let outage_timeout = self.client.get_outage_timeout();
        if snapshot.is_some() {
            self.client.set_outage_timeout(snapshot_timeout);
        }
        let result = self.fetch_listing(revision, snapshot.as_ref().map_or(&[], |snapshot| &snapshot.files));
        self.client.set_outage_timeout(outage_timeout);
        // A mirror may list its newest commit for every revision.
        let is_commit = commit.is_some() || revision.len() == COMMIT_DIGIT_COUNT && hex::decode(revision).is_ok();
        match (result, snapshot) {
            (Ok(listing), _) if !is_commit || listing.commit.eq_ignore_ascii_case(revision) => {
                write_listing(&listing_path, &listing).map(|()| listing.into())
            }
            (result, snapshot) => {
                let error = result.err().unwrap_or(ModelError::Hub(format!("{} has no commit {revision}", self.name)));
                let snapshot = snapshot.inspect(|_| tracing::warn!("{error}; using the Hugging Face cache alone"));
                let commit_path = commit.is_none().then_some(commit_path);
                Ok(PinnedListing { listing: snapshot.ok_or(error)?, is_snapshot: true, commit_path })
            }
        }
    }

    /// If `revision` is a commit, the stored list of any revision name that is pinned to it.
    fn find_commit_listing(&self) -> Option<PathBuf> {
        let paths = self.directory.read_dir().ok()?.flatten().map(|entry| entry.path());
        let listing_paths = paths.filter(|path| path.extension().is_some_and(|extension| extension == "json"));
        listing_paths
            .filter(|path| matches!(read_listing(path), Ok(Some(listing)) if listing.commit == self.revision))
            .min()
    }

    /// Asks again for the sizes and checksums that the hub did not send. The list remains usable without the hub.
    fn complete_stored_listing(&self, listing: &mut Listing, path: &Path) {
        let is_incomplete = |file: &&mut ListedFile| file.size == ListedFile::UNKNOWN_SIZE || lacks_checksum(file);
        let mut stored_files = Vec::from_iter(listing.files.iter_mut().filter(is_incomplete));
        if stored_files.is_empty() {
            return;
        }
        let files = Vec::from_iter(stored_files.iter().map(|file| (**file).clone()));
        let outage_timeout = self.client.get_outage_timeout();
        self.client.set_outage_timeout(Duration::ZERO);
        let result = self.complete_files(&listing.commit, &files, &[]);
        self.client.set_outage_timeout(outage_timeout);
        if let Some(new_files) = result.ok().filter(|new_files| *new_files != files) {
            stored_files.iter_mut().zip(new_files).for_each(|(stored, file)| **stored = file);
            _ = write_listing(path, listing).inspect_err(|error| tracing::warn!("{error}"));
        }
    }

    /// Lowers the client's outage timeout.
    fn fetch_listing(&self, revision: &str, cached_files: &[ListedFile]) -> Result<Listing> {
        let mut listing = parse_listing(self.name, &self.client.fetch_listing(self.name, revision)?)?;
        listing.files.retain(|file| file.size != ListedFile::UNKNOWN_SIZE || may_belong_to_model(&file.name));
        listing.files = self.complete_files(&listing.commit, &listing.files, cached_files)?;
        Ok(listing)
    }

    /// Some mirrors list no sizes or no checksums, and send them only with the files. Lowers the client's outage timeout.
    ///
    /// A file that gets HTTP 403 keeps `UNKNOWN_SIZE`, since the model may not use it. The error is returned if no file
    /// has a size, or if the file is among `cached_files`, those of the Hugging Face cache, which is then used alone.
    fn complete_files(
        &self,
        commit: &str,
        files: &[ListedFile],
        cached_files: &[ListedFile],
    ) -> Result<Vec<ListedFile>> {
        let open_file = |file: &ListedFile| RemoteFile::new(self.client.clone(), self.name, commit, file);
        let results = map_in_parallel(files, |file| match file.size {
            ListedFile::UNKNOWN_SIZE => match open_file(file).fetch_size() {
                Ok(size) => Ok((ListedFile { size, ..file.clone() }, None)),
                Err(error) => {
                    let is_deferred = error.kind() == std::io::ErrorKind::PermissionDenied
                        && cached_files.iter().all(|cached| cached.name != file.name);
                    let error = ModelError::attach_path(&file.name)(error);
                    if is_deferred { Ok((file.clone(), Some(error))) } else { Err(error) }
                }
            },
            _ => Ok((file.clone(), None)),
        })?;
        let (files, deferred_errors): (Vec<_>, Vec<_>) = results.into_iter().unzip();
        if let Some(error) = deferred_errors.into_iter().flatten().next()
            && files.iter().all(|file| file.size == ListedFile::UNKNOWN_SIZE)
        {
            return Err(error);
        }
        self.client.set_outage_timeout(CHECKSUM_OUTAGE_TIMEOUT.min(self.client.get_outage_timeout()));
        map_in_parallel(&files, |file| {
            let mut file = file.clone();
            if lacks_checksum(&file) {
                file.blob_id =
                    open_file(&file).fetch_checksum().ok().flatten().map(|checksum| checksum.get_hex().to_owned());
            }
            Ok(file)
        })
    }
}

fn lacks_checksum(file: &ListedFile) -> bool {
    let has_content = ![0, ListedFile::UNKNOWN_SIZE].contains(&file.size);
    has_content && file.find_checksum().is_none() && may_belong_to_model(&file.name)
}

fn read_listing(path: &Path) -> Result<Option<Listing>> {
    read_optional_file(path)?.map(|bytes| parse_listing(&path.display().to_string(), &bytes)).transpose()
}

fn write_listing(path: &Path, listing: &Listing) -> Result<()> {
    write_file_atomically(path, &serde_json::to_vec(listing).expect("plain data always serializes"))
}

fn may_belong_to_model(name: &str) -> bool {
    has_extension(name, ".gguf") || has_extension(name, ".safetensors") && !name.contains('/') || may_be_setting(name)
}

/// Whether a checkpoint's reader may open the file `name` for anything but weights.
pub fn may_be_setting(name: &str) -> bool {
    has_extension(name, ".jinja")
        || has_extension(name, ".json") && !name.contains('/')
        || [ENCODER_NAME, POOLING_NAME, TIKTOKEN_NAME].contains(&name)
}

fn has_extension(name: &str, extension: &str) -> bool {
    name.to_lowercase().ends_with(extension)
}

fn read_optional_file(path: &Path) -> Result<Option<Vec<u8>>> {
    layerpool_platform::read_optional_file(path).map_err(ModelError::attach_path(path))
}
