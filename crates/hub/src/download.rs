//! Local copies of a hub's files: resumable downloads, and the verification of files that are present already.

use super::HubFile;
use super::checksum::{Checksum, Verifier};
use super::hugging_face::find_blob_checksum;
use layerpool_model::bytes::{FileVersion, ReadAt, for_each_piece, open_file};
use layerpool_model::cache_file::{get_partial_path, lock_path, write_file_atomically};
use layerpool_model::progress::ProgressCounter;
use layerpool_model::{ModelError, Result};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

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
        let read_download_checksum = || Checksum::parse_hex(&fs::read_to_string(self.get_state_path("checksum")).ok()?);
        self.listed.find_checksum().or_else(|| find_blob_checksum(path)).or_else(read_download_checksum)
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
        let stored_bytes = file.metadata()?.len();
        let mut verifier = self.build_verifier()?;
        let mut count_piece = |piece: &[u8]| {
            verifier.add_bytes(piece);
            counter.add_bytes(piece.len() as u64);
            Ok(())
        };
        file.visit_range(0..stored_bytes, &mut count_piece)?;
        let mut stream = self.remote.open_stream(stored_bytes..file_bytes);
        for_each_piece(stored_bytes..file_bytes, |_, piece| {
            stream.fill_buffer(piece, &|| counter.report_hub_wait())?;
            file.write_all(piece).and_then(|()| count_piece(piece))
        })?;
        file.sync_all()?;
        drop(file);
        let checksum = verifier.verify_checksum().or_else(|error| {
            fs::remove_file(&partial_path)?;
            Err(io::Error::other(format!("the download was deleted, because {error}")))
        })?;
        if self.listed.find_checksum().is_none() {
            write_file_atomically(&self.get_state_path("checksum"), checksum.get_hex().as_bytes()).map_err(
                |error| match error {
                    ModelError::Io { cause, .. } => cause,
                    error => io::Error::other(error),
                },
            )?;
        }
        fs::rename(&partial_path, &self.download_path)
    }
}

fn format_record(version: &FileVersion, checksum: Option<Checksum>) -> String {
    format!("{}\n{}\n{}", version.text, version.change_time, checksum.as_ref().map_or("", Checksum::get_hex))
}
