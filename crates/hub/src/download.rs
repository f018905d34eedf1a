//! Local copies of a hub's files: resumable downloads, and the verification of files that are present already.

use super::HubFile;
use super::checksum::{Checksum, Verifier};
use super::hugging_face::find_blob_checksum;
use super::parallel_stream::FileStream;
use super::scan::choose_checkpoint_interval;
use layerpool_model::bytes::{FileVersion, ReadAt, for_each_piece, open_file};
use layerpool_model::cache_file::{
    get_partial_path, lock_path, read_checked_value, write_checked_value, write_file_atomically,
};
use layerpool_model::progress::ProgressCounter;
use layerpool_model::{ModelError, Result};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// Of the state files with the checksum of a download, and of a stream that was compared with a copy.
const DOWNLOAD_CHECKSUM_EXTENSION: &str = "checksum";
pub const MIRROR_CHECKSUM_EXTENSION: &str = "mirror-checksum";
/// Of the state file with the version of a copy that differed from such a stream.
const CONFLICT_EXTENSION: &str = "conflict";

/// A length of a partial file, and the state of its `Verifier` there.
type PartialCheckpoint = (u64, Vec<u8>);

impl HubFile {
    /// The paths at which a file of the listed size exists.
    pub fn list_copies(&self) -> impl Iterator<Item = &Path> {
        let paths = std::iter::once(&self.download_path).chain(&self.hugging_face_path).map(PathBuf::as_path);
        paths.filter(|path| path.metadata().is_ok_and(|metadata| metadata.len() == self.listed.size))
    }

    /// A copy that has been compared with the checksum that is known now, and not modified since.
    pub fn find_verified_copy(&self) -> Option<&Path> {
        let unstored_record = self.unstored_record.lock().clone();
        let record = unstored_record.or_else(|| fs::read_to_string(self.get_record_path()).ok())?;
        let is_recorded = |version: FileVersion| {
            let checksum = self.find_copy_checksum(&version.path);
            let has_no_checksum = checksum.is_none() && record.starts_with(&format_record(&version, None));
            record == format_record(&version, checksum) || has_no_checksum
        };
        self.list_copies().find(|path| open_file(path).is_ok_and(|(_, version)| is_recorded(version)))
    }

    /// Whether a copy was accepted without a checksum, and has not been modified since.
    pub fn has_unverified_copy(&self) -> bool {
        let Ok(record) = fs::read_to_string(self.get_record_path()) else { return false };
        self.list_copies().any(|path| open_file(path).is_ok_and(|(_, version)| record == format_record(&version, None)))
    }

    pub fn get_record_path(&self) -> PathBuf {
        self.get_state_path("verified")
    }

    /// The hub's checksum, or else the one that the file had when it was downloaded.
    pub fn find_copy_checksum(&self, path: &Path) -> Option<Checksum> {
        self.find_published_checksum(path).or_else(|| self.read_stored_checksum(DOWNLOAD_CHECKSUM_EXTENSION))
    }

    /// A checksum for the copy at `path` that was not computed from that copy.
    pub fn find_published_checksum(&self, path: &Path) -> Option<Checksum> {
        let tree_checksum = || self.tree_checksum.clone().filter(|_| path != self.download_path);
        let checksum = self.listed.find_checksum().or_else(|| find_blob_checksum(path)).or_else(tree_checksum);
        checksum.or_else(|| self.read_stored_checksum(MIRROR_CHECKSUM_EXTENSION))
    }

    pub fn read_stored_checksum(&self, extension: &str) -> Option<Checksum> {
        Checksum::parse_hex(&fs::read_to_string(self.get_state_path(extension)).ok()?)
    }

    /// Streams the hub's file, and stores its checksum if the local copy has it too. Otherwise it records the conflict.
    pub fn store_mirror_checksum(&self, counter: &ProgressCounter) -> Result<()> {
        let compute_checksum = |read_piece: &mut dyn FnMut(u64, &mut [u8]) -> io::Result<()>| {
            let mut verifier = Verifier::new(None, self.listed.size);
            let result = for_each_piece(0..self.listed.size, |offset, piece| {
                read_piece(offset, piece).map(|()| verifier.add_bytes(piece))
            });
            result.and_then(|()| verifier.verify_checksum()).map_err(ModelError::attach_path(&self.listed.name))
        };
        let stream_file = |is_counted: bool| {
            let mut stream = FileStream::new(&self.remote, 0..self.listed.size);
            compute_checksum(&mut |_, piece| {
                counter.add_bytes(if is_counted { piece.len() as u64 } else { 0 });
                stream.fill_buffer(piece, &|| counter.report_hub_wait())
            })
        };
        let Some(path) = self.list_copies().next() else { return Ok(()) };
        let (copy, version) = open_file(path)?;
        // The first stream also shows whether the hub is reachable, and may be damaged in transit.
        let first_checksum = stream_file(true)?;
        let checksum = compute_checksum(&mut |offset, piece| copy.read_at(offset, piece))?;
        if checksum == first_checksum || checksum == stream_file(false)? {
            return write_file_atomically(
                &self.get_state_path(MIRROR_CHECKSUM_EXTENSION),
                checksum.get_hex().as_bytes(),
            );
        }
        tracing::warn!("{} differs from the hub's file, and neither has a checksum", path.display());
        write_file_atomically(&self.get_state_path(CONFLICT_EXTENSION), format_record(&version, None).as_bytes())
    }

    /// The copy, if it has no checksum and differs from the hub's file. Either of them may be the damaged one.
    pub fn find_conflicting_copy(&self) -> Option<&Path> {
        let record = fs::read_to_string(self.get_state_path(CONFLICT_EXTENSION)).ok()?;
        let is_recorded =
            |path: &Path| open_file(path).is_ok_and(|(_, version)| record == format_record(&version, None));
        self.list_copies().next().filter(|path| self.find_copy_checksum(path).is_none() && is_recorded(path))
    }

    fn record_verified_version(&self, version: &FileVersion) {
        let record = format_record(version, self.find_copy_checksum(&version.path));
        let result = write_file_atomically(&self.get_record_path(), record.as_bytes());
        *self.unstored_record.lock() = result.err().map(|error| {
            tracing::warn!("the verification is not recorded, so the next start repeats it: {error}");
            record
        });
    }

    /// Reads the copies until one matches its checksum. Needs no network.
    pub fn verify_copies(&self, counter: &ProgressCounter) {
        for path in self.list_copies() {
            let verify_copy = || {
                let (file, version) = open_file(path)?;
                let checksum = self.find_copy_checksum(path);
                if checksum.is_none() {
                    tracing::warn!("no checksum is known for {}, so it cannot be verified", path.display());
                }
                let mut verifier = Verifier::new(checksum, self.listed.size);
                let result = file.visit_range(0..self.listed.size, &mut |piece| {
                    verifier.add_bytes(piece);
                    counter.add_bytes(piece.len() as u64);
                    Ok(())
                });
                result.and_then(|()| verifier.verify_checksum()).map(|_| version).map_err(ModelError::attach_path(path))
            };
            match verify_copy() {
                Ok(version) => return self.record_verified_version(&version),
                Err(error) => tracing::warn!("a cached file is not used: {error}"),
            }
        }
    }

    pub fn count_partial_bytes(&self) -> u64 {
        get_partial_path(&self.download_path).metadata().map_or(0, |metadata| metadata.len())
    }

    /// Appends to `PATH.partial`, and renames that once it is complete, synced and equal to the hub's checksum.
    pub fn download_file(&self, counter: &ProgressCounter) -> Result<()> {
        // Several processes may share a cache.
        let _lock = lock_path(&self.download_path).map_err(ModelError::attach_path(&self.download_path))?;
        if self.find_verified_copy().is_some() {
            counter.add_bytes(self.listed.size);
            return Ok(());
        }
        self.complete_partial_file(counter).map_err(ModelError::attach_path(&self.download_path))?;
        self.record_verified_version(&open_file(&self.download_path)?.1);
        Ok(())
    }

    fn complete_partial_file(&self, counter: &ProgressCounter) -> io::Result<()> {
        let (partial_path, file_bytes) = (get_partial_path(&self.download_path), self.listed.size);
        if self.count_partial_bytes() > file_bytes {
            fs::remove_file(&partial_path)?;
        }
        let mut file = File::options().read(true).append(true).create(true).open(&partial_path)?;
        let (mut verifier, checkpoint_path) = (self.build_verifier()?, self.get_state_path("partial"));
        // Without a checksum, nothing else detects the bytes that a power failure has left in the partial file.
        let checkpoint = (!verifier.has_checksum())
            .then(|| read_checked_value::<PartialCheckpoint>(&checkpoint_path).unwrap_or_default());
        let mut stored_bytes = file.metadata()?.len().min(checkpoint.as_ref().map_or(u64::MAX, |(length, _)| *length));
        file.visit_range(0..stored_bytes, &mut |piece| {
            verifier.add_bytes(piece);
            counter.add_bytes(piece.len() as u64);
            Ok(())
        })?;
        if let Some((_, state)) = &checkpoint {
            if *state != verifier.serialize_state() {
                (stored_bytes, verifier) = (0, Verifier::new(None, file_bytes));
            }
            // Windows does not truncate a file through a handle that only appends.
            File::options().write(true).open(&partial_path)?.set_len(stored_bytes)?;
        }
        let (mut stream, mut checkpoint_bytes) =
            (FileStream::new(&self.remote, stored_bytes..file_bytes), stored_bytes);
        for_each_piece(stored_bytes..file_bytes, |offset, piece| {
            if checkpoint.is_some() && offset - checkpoint_bytes >= choose_checkpoint_interval(file_bytes) {
                file.sync_data()?;
                write_checked_value(&checkpoint_path, &(offset, verifier.serialize_state())).map_err(convert_error)?;
                checkpoint_bytes = offset;
            }
            stream.fill_buffer(piece, &|| counter.report_hub_wait())?;
            file.write_all(piece)?;
            verifier.add_bytes(piece);
            counter.add_bytes(piece.len() as u64);
            io::Result::Ok(())
        })?;
        file.sync_all()?;
        drop(file);
        let result = verifier.verify_checksum();
        if let Some(error) = result.as_ref().err().filter(|_| stored_bytes > 0) {
            tracing::warn!("the resumed download of {} starts again, because {error}", self.listed.name);
            fs::remove_file(&partial_path)?;
            return self.complete_partial_file(counter);
        }
        let checksum = result.or_else(|error| {
            fs::remove_file(&partial_path)?;
            // The mirror may have repaired its file, so the next attempt compares the copy again.
            _ = fs::remove_file(self.get_state_path(MIRROR_CHECKSUM_EXTENSION));
            Err(io::Error::other(format!("the download was deleted, because {error}")))
        })?;
        if self.listed.find_checksum().is_none() {
            let path = self.get_state_path(DOWNLOAD_CHECKSUM_EXTENSION);
            write_file_atomically(&path, checksum.get_hex().as_bytes()).map_err(convert_error)?;
        }
        fs::rename(&partial_path, &self.download_path)
    }
}

pub fn convert_error(error: ModelError) -> io::Error {
    match error {
        ModelError::Io { cause, .. } => cause,
        error => io::Error::other(error),
    }
}

fn format_record(version: &FileVersion, checksum: Option<Checksum>) -> String {
    format!("{}\n{}\n{}", version.text, version.change_time, checksum.as_ref().map_or("", Checksum::get_hex))
}
