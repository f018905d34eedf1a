//! The pages on this node's disk: `GENERATION/FILE`, where a file's modification time is its last use.
//!
//! The directory may also hold a user's files. Only files with exactly the store's names are read or deleted.

use crate::{
    file::{FileId, PageFile, write_page_file},
    index::Index,
    key::{Authenticator, PageKey, PageName},
    losses::{Loss, Losses},
};
use layerpool_types::CacheStatus;
use parking_lot::{Mutex, MutexGuard};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant, SystemTime},
};
use tokio::sync::watch;

/// A page that no request has used for this long is deleted.
pub const EXPIRY_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);

/// The age that pages from the future get after the clock has been set back. Writes that are queued have a lower one.
const BACKDATED_AGE: Duration = Duration::from_secs(60);

/// Bounds the index, which takes about 200 bytes of memory for each file.
const MAX_FILE_COUNT: usize = 100_000;

/// The size limit counts as raised once it exceeds its lowest value by this fraction, since free space changes constantly.
const LIMIT_INCREASE_DIVISOR: u64 = 8;

/// Every method but `get_status`, `get_generation`, `begin_generation`, `has_budget` and `set_capacity` may block.
pub struct PageStore {
    directory: PathBuf,
    /// Held while files are created or deleted, and taken before `index`.
    writer: Mutex<WriterState>,
    /// Never held during I/O, so that a slow disk delays no lookup.
    index: Mutex<Index>,
    /// The files that could not be deleted, and their sizes. Locked last.
    undeleted_files: Mutex<BTreeMap<PathBuf, u64>>,
    /// Never held during I/O.
    pub(crate) losses: Mutex<Losses>,
    generation: AtomicU64,
    budget_bytes: AtomicU64,
    capacity_bytes: AtomicU64,
    /// The lowest size limit since the last of `limit_increases`.
    lowest_limit_bytes: AtomicU64,
    /// Signals that files which were refused or evicted may fit now.
    pub(crate) limit_increases: watch::Sender<()>,
    used_bytes: AtomicU64,
    written_bytes: AtomicU64,
    damaged_file_count: AtomicU64,
}

#[derive(Default)]
struct WriterState {
    unsynced_files: Vec<FileId>,
}

#[derive(Clone, Copy, Debug)]
pub struct WriteStamp {
    /// That of the request which computed the page, or of the store that it is copied from. A write that a clearing has
    /// overtaken is dropped.
    pub generation: u64,
    pub used_at: SystemTime,
}

impl PageStore {
    /// Indexes `directory` without reading any page. Nothing is written before `set_budget`.
    pub fn open_directory(directory: &Path) -> Self {
        let generations = list_generations(directory).map(|(generation, _)| generation);
        let store = Self {
            directory: directory.into(),
            writer: Mutex::default(),
            index: Mutex::default(),
            undeleted_files: Mutex::default(),
            losses: Mutex::default(),
            generation: generations.max().unwrap_or(0).into(),
            budget_bytes: 0.into(),
            capacity_bytes: u64::MAX.into(),
            lowest_limit_bytes: u64::MAX.into(),
            limit_increases: watch::Sender::default(),
            used_bytes: 0.into(),
            written_bytes: 0.into(),
            damaged_file_count: 0.into(),
        };
        store.delete_other_generations();
        for (id, entry) in list_page_entries(&store.get_generation_path()) {
            let index_entry = || {
                let metadata = entry.metadata().ok()?;
                id.compute_section_bytes(metadata.len())?;
                let used_at = metadata.modified().ok()?.min(SystemTime::now());
                store.update_index(|index| index.insert_file(id, metadata.len(), used_at));
                Some(())
            };
            if index_entry().is_none() {
                _ = fs::remove_file(entry.path());
            }
        }
        store
    }

    /// The fields that concern the disk.
    pub fn get_status(&self) -> CacheStatus {
        CacheStatus {
            stored_bytes: self.used_bytes.load(Relaxed) + self.undeleted_files.lock().values().sum::<u64>(),
            written_bytes: self.written_bytes.load(Relaxed),
            damaged_file_count: self.damaged_file_count.load(Relaxed),
            generation: self.get_generation(),
            ..CacheStatus::default()
        }
    }

    pub fn get_generation(&self) -> u64 {
        self.generation.load(Relaxed)
    }

    /// Deletes all pages unless they are of `generation`, which counts the cluster's clearings.
    pub fn set_generation(&self, generation: u64) {
        if self.begin_generation(generation) {
            self.delete_cleared_pages();
        }
    }

    /// The part of `set_generation` that waits for no disk: afterwards no lookup finds a page of another generation.
    /// Returns whether `generation` is new.
    pub fn begin_generation(&self, generation: u64) -> bool {
        let mut index = self.lock_index();
        let is_new = self.generation.swap(generation, Relaxed) != generation;
        if is_new {
            index.remove_all_files();
            *self.losses.lock() = Losses::default();
        }
        is_new
    }

    /// The rest of `set_generation`, which can take a minute.
    pub fn delete_cleared_pages(&self) {
        let _writer = self.writer.lock();
        self.delete_other_generations();
        self.update_index(|_| ());
    }

    /// Returns once the pages occupy at most `budget_bytes`.
    pub fn set_budget(&self, budget_bytes: u64) {
        let writer = self.writer.lock();
        self.budget_bytes.store(budget_bytes, Relaxed);
        self.lowest_limit_bytes.fetch_min(budget_bytes, Relaxed);
        self.evict_while(&writer, |index, _| index.get_used_bytes() > budget_bytes);
    }

    /// Whether the whole budget could hold `byte_count`.
    pub fn has_budget(&self, byte_count: u64) -> bool {
        byte_count <= self.budget_bytes.load(Relaxed)
    }

    /// Sets the size beyond which more pages are of little use. It applies from the next write, so a node that has
    /// lost its sections keeps their pages for its successor.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.capacity_bytes.store(capacity_bytes, Relaxed);
    }

    /// Encrypts `bytes`, which has an equal part for each of the ascending `sections`, in place and stores it if there is room.
    pub fn write_page(
        &self,
        key: &PageKey,
        sections: impl IntoIterator<Item = u32>,
        bytes: &mut [u8],
        stamp: WriteStamp,
    ) {
        let (cipher, sections) = (key.derive_cipher(), Vec::from_iter(sections));
        let section_bytes = bytes.len() / sections.len();
        let parts = sections.iter().zip(bytes.chunks_exact_mut(section_bytes));
        let authenticators = Vec::from_iter(parts.map(|(&section, part)| cipher.encrypt_section(section, part)));
        let (mut is_stored, mut start) = (true, 0);
        for id in FileId::divide_sections(key.derive_name(), &sections) {
            let end = start + id.count_sections();
            let ciphertext = &bytes[start * section_bytes..end * section_bytes];
            is_stored &= self.write_file(id, ciphertext, &authenticators[start..end], stamp);
            start = end;
        }
        self.record_computed_page(bytes.len() as u64, stamp, is_stored);
    }

    /// Unless `is_stored`, the page counts as missing.
    pub fn record_computed_page(&self, byte_count: u64, stamp: WriteStamp, is_stored: bool) {
        let mut losses = self.losses.lock();
        losses.record_computed_page(stamp.used_at, Instant::now());
        if !is_stored {
            losses.refused.record_page(byte_count, stamp.used_at);
        }
    }

    /// Whether a stage should call `write_page` for a page of `byte_count`. Otherwise the page counts as missing.
    pub fn admit_page(&self, byte_count: u64, stamp: WriteStamp) -> bool {
        let is_admitted = stamp.generation == self.get_generation() && self.has_room(byte_count, stamp.used_at);
        self.record_computed_page(byte_count, stamp, is_admitted);
        is_admitted
    }

    /// Records a use of the page, and returns whether all of `sections` are stored.
    pub fn touch_page(&self, key: &PageKey, sections: impl IntoIterator<Item = u32>, used_at: SystemTime) -> bool {
        self.touch_sections(key.derive_name(), &Vec::from_iter(sections), used_at, true).is_empty()
    }

    /// Decrypts `sections` into equal parts of `bytes`, and returns those that are missing or damaged.
    pub fn read_page(&self, key: &PageKey, sections: impl IntoIterator<Item = u32>, bytes: &mut [u8]) -> Vec<u32> {
        let (name, cipher, sections) = (key.derive_name(), key.derive_cipher(), Vec::from_iter(sections));
        let authenticators = self.read_ciphertext(name, &sections, bytes);
        let parts = bytes.chunks_exact_mut(bytes.len() / sections.len());
        let mut missing_sections = Vec::new();
        for ((section, authenticator), part) in sections.into_iter().zip(authenticators).zip(parts) {
            match authenticator {
                Some(authenticator) if cipher.decrypt_section(section, &authenticator, part) => continue,
                Some(_) => self.find_files(name, &[section]).into_iter().flatten().for_each(|id| self.discard_file(id)),
                None => {}
            }
            missing_sections.push(section);
        }
        missing_sections
    }

    pub fn delete_segments(&self, keys: &[PageKey], sections: impl IntoIterator<Item = u32>) {
        let (sections, writer) = (BTreeSet::from_iter(sections), self.writer.lock());
        for key in keys {
            self.delete_covered_files(&writer, key.derive_name(), |section| sections.contains(&section));
        }
    }

    pub(crate) fn delete_files_within(&self, ids: impl IntoIterator<Item = FileId>) {
        let writer = self.writer.lock();
        for id in ids {
            self.delete_covered_files(&writer, id.name, |section| id.locate_section(section).is_some());
        }
    }

    /// Deletes those files of the page `name` for all of whose sections `has_section` holds.
    fn delete_covered_files(&self, writer: &WriterState, name: PageName, has_section: impl Fn(u32) -> bool) {
        let is_covered = |id: &FileId| id.list_sections().all(&has_section);
        let files: Vec<_> = self.lock_index().list_page_files(name).filter(is_covered).collect();
        files.into_iter().for_each(|other| self.delete_file(writer, other));
    }

    /// Deletes the pages that have expired at `now`, those for which other programs have left no room, and those
    /// whose deletion has failed.
    pub fn delete_expired(&self, now: SystemTime) {
        let writer = self.writer.lock();
        let undeleted_paths = Vec::from_iter(self.undeleted_files.lock().keys().cloned());
        // After one failure the disk most likely still refuses the others.
        _ = undeleted_paths.into_iter().try_for_each(|path| self.delete_path(path));
        let limit_bytes = self.measure_space_limit();
        self.lowest_limit_bytes.fetch_min(limit_bytes, Relaxed);
        self.evict_while(&writer, |index, used_at| {
            used_at + EXPIRY_DURATION < now || index.get_used_bytes() > limit_bytes
        });
    }

    pub(crate) fn detect_limit_increase(&self) {
        let writer = self.writer.lock();
        let (limit_bytes, lowest_bytes) = (self.compute_limit(&writer), self.lowest_limit_bytes.load(Relaxed));
        if limit_bytes - lowest_bytes > lowest_bytes / LIMIT_INCREASE_DIVISOR {
            self.lowest_limit_bytes.store(limit_bytes, Relaxed);
            // Backups now copy them again.
            self.losses.lock().evicted = Loss::default();
            self.limit_increases.send_replace(());
        }
    }

    /// Syncs new files, oldest first, for at most `timeout`. The operating system writes the rest in its own time.
    pub(crate) fn sync_files(&self, timeout: Duration) {
        let (ids, start_time) = (std::mem::take(&mut self.writer.lock().unsynced_files), Instant::now());
        for id in ids.into_iter().take_while(|_| start_time.elapsed() < timeout) {
            _ = self.open_for_update(id).and_then(|file| file.sync_data());
        }
    }

    pub(crate) fn lock_index(&self) -> MutexGuard<'_, Index> {
        let (mut index, now) = (self.index.lock(), SystemTime::now());
        index.backdate_future_files(now, now - BACKDATED_AGE);
        index
    }

    /// Returns those of `sections` that are not stored.
    pub(crate) fn touch_sections(
        &self,
        name: PageName,
        sections: &[u32],
        used_at: SystemTime,
        is_local: bool,
    ) -> Vec<u32> {
        let files = self.find_files(name, sections);
        for id in files.chunk_by(PartialEq::eq).filter_map(|run| run[0]) {
            if self.update_index(|index| index.touch_file(id, used_at, is_local)) {
                _ = self.open_for_update(id).and_then(|file| file.set_modified(used_at));
            }
        }
        sections.iter().zip(files).filter(|(_, id)| id.is_none()).map(|(&section, _)| section).collect()
    }

    /// Reads `sections` into equal parts of `bytes`. A section without an authenticator was not read.
    pub(crate) fn read_ciphertext(
        &self,
        name: PageName,
        sections: &[u32],
        bytes: &mut [u8],
    ) -> Vec<Option<Authenticator>> {
        let (files, section_bytes) = (self.find_files(name, sections), bytes.len() / sections.len());
        let mut authenticators = Vec::with_capacity(sections.len());
        for run in files.chunk_by(PartialEq::eq) {
            let indexes = authenticators.len()..authenticators.len() + run.len();
            let mut read_run = |id| {
                let mut file = PageFile::open_path(&self.get_file_path(id), id, section_bytes)?;
                for index in indexes.clone() {
                    let part = &mut bytes[index * section_bytes..][..section_bytes];
                    authenticators.push(Some(file.read_section(sections[index], part)?));
                }
                io::Result::Ok(())
            };
            if let Some(id) = run[0].filter(|&id| read_run(id).is_err()) {
                self.discard_file(id);
            }
            authenticators.resize(indexes.end, None);
        }
        authenticators
    }

    /// Whether a file of `byte_count` fits without evicting any that was used after `used_at`.
    pub fn has_room(&self, byte_count: u64, used_at: SystemTime) -> bool {
        let limit_bytes = self.compute_limit(&self.writer.lock());
        let index = self.lock_index();
        let has_older_file = index.list_by_use().next().is_some_and(|(_, entry)| entry.used_at < used_at);
        byte_count <= limit_bytes && (has_older_file || fits_limit(&index, byte_count, limit_bytes))
    }

    /// Replaces the page's files within the sections of `id`. Returns whether the file was stored.
    pub(crate) fn write_file(
        &self,
        id: FileId,
        ciphertext: &[u8],
        authenticators: &[Authenticator],
        stamp: WriteStamp,
    ) -> bool {
        let mut writer = self.writer.lock();
        let (byte_count, limit_bytes) =
            ((ciphertext.len() + size_of_val(authenticators)) as u64, self.compute_limit(&writer));
        if stamp.generation != self.get_generation() || byte_count > limit_bytes {
            return false;
        }
        self.delete_covered_files(&writer, id.name, |section| id.locate_section(section).is_some());
        self.evict_while(&writer, |index, used_at| {
            !fits_limit(index, byte_count, limit_bytes) && used_at < stamp.used_at
        });
        if !fits_limit(&self.lock_index(), byte_count, limit_bytes) {
            return false;
        }
        // The generation may change during the write. `delete_cleared_pages` then deletes the file.
        let directory = self.directory.join(stamp.generation.to_string());
        let path = directory.join(id.format_file_name());
        let result = layerpool_platform::create_owned_directory(&directory)
            .and_then(|()| write_page_file(&path, ciphertext, authenticators))
            .and_then(|file| file.set_modified(stamp.used_at));
        if let Err(error) = result {
            tracing::debug!("cannot store a KV page: {error}");
            self.delete_file(&writer, id);
            return false;
        }
        self.undeleted_files.lock().remove(&path);
        self.update_index(|index| {
            if stamp.generation == self.get_generation() {
                index.insert_file(id, byte_count, stamp.used_at);
            }
        });
        self.written_bytes.fetch_add(byte_count, Relaxed);
        writer.unsynced_files.push(id);
        true
    }

    fn compute_limit(&self, _writer: &WriterState) -> u64 {
        let limit_bytes =
            self.budget_bytes.load(Relaxed).min(self.capacity_bytes.load(Relaxed)).min(self.measure_space_limit());
        self.lowest_limit_bytes.fetch_min(limit_bytes, Relaxed);
        limit_bytes
    }

    /// Pages never take more than half of the space that would be free without them.
    fn measure_space_limit(&self) -> u64 {
        let free_bytes = self.directory.ancestors().find_map(|path| fs4::available_space(path).ok());
        free_bytes.map_or(u64::MAX, |free_bytes| free_bytes.midpoint(self.used_bytes.load(Relaxed)))
    }

    /// Deletes the least recently used file as long as `must_evict` holds for its time of use.
    fn evict_while(&self, writer: &WriterState, must_evict: impl Fn(&Index, SystemTime) -> bool) {
        let select_file = || {
            let index = self.lock_index();
            index.list_by_use().next().filter(|(_, entry)| must_evict(&index, entry.used_at))
        };
        while let Some((id, entry)) = select_file() {
            self.losses.lock().evicted.record_page(entry.byte_count, entry.used_at);
            self.delete_file(writer, id);
        }
    }

    fn discard_file(&self, id: FileId) {
        self.damaged_file_count.fetch_add(1, Relaxed);
        self.delete_file(&self.writer.lock(), id);
    }

    fn delete_file(&self, _writer: &WriterState, id: FileId) {
        self.update_index(|index| index.remove_file(id));
        _ = self.delete_path(self.get_file_path(id));
    }

    /// Leaves a file that it cannot delete to `delete_expired`.
    fn delete_path(&self, path: PathBuf) -> io::Result<()> {
        let result = fs::remove_file(&path);
        match path.metadata() {
            Ok(metadata) if result.is_err() => drop(self.undeleted_files.lock().insert(path, metadata.len())),
            _ => drop(self.undeleted_files.lock().remove(&path)),
        }
        result
    }

    fn delete_other_generations(&self) {
        for (_, path) in list_generations(&self.directory).filter(|&(other, _)| other != self.get_generation()) {
            let errors = list_page_entries(&path).filter_map(|(_, entry)| self.delete_path(entry.path()).err());
            if let Some(error) = errors.last() {
                tracing::warn!("cannot delete the cleared KV pages in {}: {error}", path.display());
            }
            // This fails if the directory has other files.
            _ = fs::remove_dir(path);
        }
    }

    fn find_files(&self, name: PageName, sections: &[u32]) -> Vec<Option<FileId>> {
        let index = self.lock_index();
        sections.iter().map(|&section| index.find_file(name, section)).collect()
    }

    fn update_index<T>(&self, update: impl FnOnce(&mut Index) -> T) -> T {
        let mut index = self.lock_index();
        let result = update(&mut index);
        self.used_bytes.store(index.get_used_bytes(), Relaxed);
        result
    }

    fn open_for_update(&self, id: FileId) -> io::Result<File> {
        File::options().write(true).open(self.get_file_path(id))
    }

    fn get_generation_path(&self) -> PathBuf {
        self.directory.join(self.get_generation().to_string())
    }

    fn get_file_path(&self, id: FileId) -> PathBuf {
        self.get_generation_path().join(id.format_file_name())
    }
}

fn fits_limit(index: &Index, added_bytes: u64, limit_bytes: u64) -> bool {
    index.get_used_bytes() + added_bytes <= limit_bytes && index.count_files() < MAX_FILE_COUNT
}

/// The subdirectories that are named by a generation and hold a page.
fn list_generations(directory: &Path) -> impl Iterator<Item = (u64, PathBuf)> + use<> {
    list_entries(directory).filter_map(|entry| {
        let generation: u64 = entry.file_name().to_str()?.parse().ok()?;
        let has_page = list_page_entries(&entry.path()).next().is_some();
        (has_page && entry.file_name() == *generation.to_string()).then(|| (generation, entry.path()))
    })
}

fn list_page_entries(directory: &Path) -> impl Iterator<Item = (FileId, fs::DirEntry)> + use<> {
    list_entries(directory).filter_map(|entry| Some((FileId::parse_file_name(entry.file_name().to_str()?)?, entry)))
}

fn list_entries(directory: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(directory).into_iter().flatten().map_while(Result::ok)
}
