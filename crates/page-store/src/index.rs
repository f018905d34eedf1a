//! The files of a store, by name and by time of last use. Performs no I/O.

use crate::{
    file::FileId,
    key::{FormatTag, PageName},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, SystemTime},
};
use tokio::sync::watch;

#[derive(Clone, Copy)]
pub(crate) struct FileEntry {
    pub byte_count: u64,
    pub used_at: SystemTime,
    /// The index's `revision` at the latest change that other nodes should copy.
    pub revision: u64,
}

#[derive(Default)]
pub(crate) struct Index {
    files: BTreeMap<FileId, FileEntry>,
    eviction_order: BTreeSet<(SystemTime, FileId)>,
    used_bytes: u64,
    revision: watch::Sender<u64>,
}

impl Index {
    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn get_revision(&self) -> u64 {
        *self.revision.borrow()
    }

    pub fn watch_revision(&self) -> watch::Receiver<u64> {
        self.revision.subscribe()
    }

    pub fn count_files(&self) -> usize {
        self.files.len()
    }

    pub fn insert_file(&mut self, id: FileId, byte_count: u64, used_at: SystemTime) {
        self.revision.send_modify(|revision| *revision += 1);
        self.insert_entry(id, FileEntry { byte_count, used_at, revision: self.get_revision() });
    }

    /// Returns whether `used_at` is later than the file's last use. Only a use that `is_local` is announced, so that
    /// two nodes that copy from each other do not keep a page alive.
    pub fn touch_file(&mut self, id: FileId, used_at: SystemTime, is_local: bool) -> bool {
        let Some(entry) = self.files.get(&id).copied().filter(|entry| entry.used_at < used_at) else { return false };
        if is_local {
            self.insert_file(id, entry.byte_count, used_at);
        } else {
            self.insert_entry(id, FileEntry { used_at, ..entry });
        }
        true
    }

    /// Gives the files whose last use is after `now` consecutive times that end at `end_time`, in their order.
    pub fn backdate_future_files(&mut self, now: SystemTime, end_time: SystemTime) {
        let files = Vec::from_iter(self.list_by_use().rev().take_while(|(_, entry)| entry.used_at > now));
        for (rank, (id, entry)) in (0..).zip(files) {
            self.insert_entry(id, FileEntry { used_at: end_time - Duration::from_micros(rank), ..entry });
        }
    }

    /// Followers delete their copy of a removed segment, so this is a change too.
    pub fn remove_file(&mut self, id: FileId) {
        self.revision.send_modify(|revision| *revision += 1);
        self.remove_entry(id);
    }

    fn remove_entry(&mut self, id: FileId) {
        if let Some(entry) = self.files.remove(&id) {
            self.eviction_order.remove(&(entry.used_at, id));
            self.used_bytes -= entry.byte_count;
        }
    }

    pub fn remove_all_files(&mut self) {
        *self = Self { revision: self.revision.clone(), ..Self::default() };
    }

    /// Least recently used first.
    pub fn list_by_use(&self) -> impl DoubleEndedIterator<Item = (FileId, FileEntry)> {
        self.eviction_order.iter().map(|&(_, id)| (id, self.files[&id]))
    }

    pub fn list_page_files(&self, name: PageName) -> impl Iterator<Item = FileId> {
        self.files.range(FileId::create_lower_bound(name)..).map(|(&id, _)| id).take_while(move |id| id.name == name)
    }

    pub fn list_format_files(&self, format_tag: FormatTag) -> impl Iterator<Item = (FileId, FileEntry)> {
        let files = self.files.range(FileId::create_lower_bound(PageName { format_tag, hash: [0; 16] })..);
        files.map(|(&id, &entry)| (id, entry)).take_while(move |(id, _)| id.name.format_tag == format_tag)
    }

    /// Of the files with `section`, the one with the most sections.
    pub fn find_file(&self, name: PageName, section: u32) -> Option<FileId> {
        self.list_page_files(name).filter(|id| id.locate_section(section).is_some()).max_by_key(FileId::count_sections)
    }

    fn insert_entry(&mut self, id: FileId, entry: FileEntry) {
        self.remove_entry(id);
        self.files.insert(id, entry);
        self.eviction_order.insert((entry.used_at, id));
        self.used_bytes += entry.byte_count;
    }
}
