//! One node's records and parts, a file for each. A part's file exists while a stored record or a lease names it.

use crate::content::Part;
use crate::record::{Record, Version};
use layerpool_platform::{sync_parent_directory, write_private_file};
use layerpool_types::{ContentHash, JobId};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};
use tokio::sync::Notify;

/// The first byte of a record's file. The record's hash and the record follow.
const FORMAT_VERSION: u8 = 1;

/// All methods but `lease_parts` and `has_records` block.
pub struct Disk {
    directory: PathBuf,
    /// The number of the current session. A write shares this lock, and a new session or a sweep excludes writes.
    session: RwLock<u64>,
    records: Mutex<BTreeMap<JobId, Arc<Record>>>,
    parts: Mutex<HashMap<ContentHash, PartState>>,
    /// Notified when `sweep_parts` has work.
    pub(crate) releases: Notify,
}

#[derive(Default)]
struct PartState {
    reference_count: usize,
    is_stored: bool,
}

/// Keeps parts from being deleted.
pub struct PartLease {
    disk: Arc<Disk>,
    parts: Vec<Part>,
}

impl Drop for PartLease {
    fn drop(&mut self) {
        self.disk.release_parts(self.parts.iter().copied());
    }
}

impl Disk {
    /// A damaged record counts as absent. `directory` is created by the first write.
    pub fn open_directory(directory: &Path) -> Arc<Self> {
        let (session, records, parts, releases) = Default::default();
        let disk = Self { directory: directory.to_owned(), session, records, parts, releases };
        for hash in list_files::<ContentHash>(&directory.join("parts")) {
            disk.parts.lock().insert(hash, PartState { reference_count: 0, is_stored: true });
        }
        let mut has_read_error = false;
        for id in list_files::<JobId>(&directory.join("records")) {
            let path = disk.get_record_path(id);
            match fs::read(&path).and_then(|bytes| decode_record(&bytes)) {
                Ok(Some(record)) if disk.list_missing_parts(&record).is_empty() => {
                    disk.replace_record(id, Some(record.into()))
                }
                Ok(_) => {
                    tracing::warn!(
                        "{} or a part of it is damaged, so another machine's copy replaces it",
                        path.display()
                    );
                    _ = fs::remove_file(path);
                }
                Err(error) => {
                    tracing::warn!("cannot read {}: {error}", path.display());
                    has_read_error = true;
                }
            }
        }
        // The unread record may need any part.
        disk.parts.lock().values_mut().for_each(|state| state.reference_count += usize::from(has_read_error));
        disk.sweep_parts();
        Arc::new(disk)
    }

    pub fn has_records(&self) -> bool {
        !self.records.lock().is_empty()
    }

    pub fn lease_parts(self: &Arc<Self>, parts: impl IntoIterator<Item = Part>) -> PartLease {
        let parts = Vec::from_iter(parts);
        self.retain_parts(parts.iter().copied());
        PartLease { disk: self.clone(), parts }
    }

    /// Returns the new session's number, and the records. From now on only that session changes them.
    pub(crate) fn start_session(&self) -> (u64, Vec<Arc<Record>>) {
        let mut session = self.session.write();
        *session += 1;
        (*session, self.records.lock().values().cloned().collect())
    }

    /// Returns the version that the disk now has, or else the parts to write first. The caller has leased them.
    pub(crate) fn store_record(&self, session: u64, record: Arc<Record>) -> io::Result<Result<Arc<Record>, Vec<Part>>> {
        let (_guard, id) = (self.lock_session(session)?, record.id);
        if let Some(held) = self.records.lock().get(&id).filter(|held| held.version > record.version) {
            return Ok(Ok(held.clone()));
        }
        let missing_parts = self.list_missing_parts(&record);
        if !missing_parts.is_empty() {
            return Ok(Err(missing_parts));
        }
        let body = postcard::to_stdvec(&record).map_err(io::Error::other)?;
        let bytes = [&[FORMAT_VERSION][..], &ContentHash::hash_bytes(&body).0, &body].concat();
        let result = write_private_file(&self.get_record_path(id), &bytes);
        if result.is_err() && record.is_deleted() {
            // On a full disk, that makes room for the next attempt.
            self.unlink_record(id)?;
        }
        result?;
        self.replace_record(id, Some(record.clone()));
        Ok(Ok(record))
    }

    /// Returns the version that the disk still has, if that is not `version`.
    pub(crate) fn remove_record(&self, session: u64, id: JobId, version: Version) -> io::Result<Option<Arc<Record>>> {
        let _guard = self.lock_session(session)?;
        let held = self.records.lock().get(&id).cloned();
        match held {
            Some(held) if held.version == version => self.unlink_record(id).map(|()| None),
            held => Ok(held),
        }
    }

    /// The caller has leased the part whose hash `bytes` have.
    pub(crate) fn write_part(&self, bytes: &[u8]) -> io::Result<()> {
        let (_guard, hash) = (self.session.read(), ContentHash::hash_bytes(bytes));
        write_private_file(&self.get_part_path(hash), bytes)?;
        self.parts.lock().entry(hash).or_default().is_stored = true;
        Ok(())
    }

    /// A part that cannot be read counts as missing from then on.
    pub(crate) fn read_part(&self, hash: ContentHash) -> Option<Vec<u8>> {
        self.parts.lock().get(&hash).filter(|state| state.is_stored)?;
        let path = self.get_part_path(hash);
        let bytes = fs::read(&path).ok().filter(|bytes| ContentHash::hash_bytes(bytes) == hash);
        if bytes.is_none() && self.parts.lock().get_mut(&hash).is_some_and(|state| std::mem::take(&mut state.is_stored))
        {
            tracing::warn!("{} is damaged, so another machine's copy replaces it", path.display());
        }
        bytes
    }

    pub(crate) fn measure_free_bytes(&self) -> io::Result<u64> {
        fs4::available_space(self.directory.ancestors().find(|path| path.exists()).unwrap_or(Path::new(".")))
    }

    pub(crate) fn purge_records(&self, unix_seconds: u64) {
        let _guard = self.session.write();
        let records = self.records.lock().clone();
        for record in records.values().filter(|record| record.is_purgeable(unix_seconds)) {
            _ = self.unlink_record(record.id);
        }
    }

    pub(crate) fn sweep_parts(&self) {
        let _guard = self.session.write();
        let unused_parts = Vec::from_iter(self.parts.lock().extract_if(|_, state| state.reference_count == 0));
        for (hash, _) in unused_parts {
            _ = fs::remove_file(self.get_part_path(hash));
        }
    }

    fn lock_session(&self, session: u64) -> io::Result<RwLockReadGuard<'_, u64>> {
        Some(self.session.read())
            .filter(|current| **current == session)
            .ok_or_else(|| io::Error::other("the session has ended"))
    }

    fn list_missing_parts(&self, record: &Record) -> Vec<Part> {
        let parts = self.parts.lock();
        record.iter_parts().filter(|part| parts.get(&part.hash).is_none_or(|state| !state.is_stored)).collect()
    }

    fn unlink_record(&self, id: JobId) -> io::Result<()> {
        if self.records.lock().contains_key(&id) {
            let path = self.get_record_path(id);
            fs::remove_file(&path)?;
            self.replace_record(id, None);
            sync_parent_directory(&path)?;
        }
        Ok(())
    }

    fn replace_record(&self, id: JobId, record: Option<Arc<Record>>) {
        self.retain_parts(record.iter().flat_map(|record| record.iter_parts()));
        let old_record = match record {
            Some(record) => self.records.lock().insert(id, record),
            None => self.records.lock().remove(&id),
        };
        self.release_parts(old_record.iter().flat_map(|record| record.iter_parts()));
    }

    fn retain_parts(&self, parts: impl Iterator<Item = Part>) {
        let mut states = self.parts.lock();
        parts.for_each(|part| states.entry(part.hash).or_default().reference_count += 1);
    }

    fn release_parts(&self, parts: impl Iterator<Item = Part>) {
        let mut states = self.parts.lock();
        for part in parts {
            let state = states.get_mut(&part.hash).expect("a part with a reference is not swept");
            state.reference_count -= 1;
            if state.reference_count == 0 {
                self.releases.notify_one();
            }
        }
    }

    fn get_record_path(&self, id: JobId) -> PathBuf {
        self.directory.join("records").join(id.to_string())
    }

    fn get_part_path(&self, hash: ContentHash) -> PathBuf {
        self.directory.join("parts").join(hash.to_string())
    }
}

/// Parses the names of the files in `directory`, and deletes the temporary files of interrupted writes.
fn list_files<Name: std::str::FromStr>(directory: &Path) -> Vec<Name> {
    let parse_name = |entry: fs::DirEntry| {
        let name = entry.file_name().into_string().ok()?;
        if name.starts_with(".tmp") {
            _ = fs::remove_file(entry.path());
        }
        name.parse().ok()
    };
    fs::read_dir(directory).into_iter().flatten().flatten().filter_map(parse_name).collect()
}

/// `None` if the file is damaged. An intact one of another format is an error.
fn decode_record(bytes: &[u8]) -> io::Result<Option<Record>> {
    match bytes.split_first_chunk::<{ 1 + size_of::<ContentHash>() }>() {
        Some(([version, hash @ ..], body)) if ContentHash::hash_bytes(body).0 == *hash => match *version {
            FORMAT_VERSION => postcard::from_bytes(body).map(Some).map_err(io::Error::other),
            _ => Err(io::Error::other(format!("format version {version} is not supported, expected {FORMAT_VERSION}"))),
        },
        _ => Ok(None),
    }
}

/// Runs `work` on a thread that may block.
pub(crate) async fn access_disk<T: Send + 'static>(
    disk: &Arc<Disk>,
    work: impl FnOnce(&Disk) -> T + Send + 'static,
) -> T {
    let disk = disk.clone();
    match tokio::task::spawn_blocking(move || work(&disk)).await {
        Ok(result) => result,
        // The runtime is shutting down, since a panic aborts the process.
        Err(_) => std::future::pending().await,
    }
}
