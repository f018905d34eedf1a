//! Snapshot allocation for a whole chain. A snapshot is found by its key, whether or not its pages are in memory.

use layerpool_page_store::PageKey;
use layerpool_types::SnapshotAllocation;

#[derive(Clone, Default)]
struct Entry {
    /// Present once every layer has confirmed the snapshot.
    key: Option<PageKey>,
    version: u64,
    reference_count: u32,
    /// Zero without a key.
    release_order: u64,
    /// A later snapshot of the same run exists.
    is_superseded: bool,
    /// Its session has not told the stages to store it.
    is_unstored: bool,
}

impl Entry {
    /// The lowest is evicted first. The stages may not have copied a superseded snapshot yet, and a current one that is
    /// not stored is the only one from which its answer can continue.
    fn get_eviction_rank(&self) -> (bool, bool, u64) {
        let is_current = self.key.is_some() && !self.is_superseded;
        (is_current, self.key.is_some() && is_current == self.is_unstored, self.release_order)
    }
}

pub(super) struct SnapshotCache {
    entries: Vec<Entry>,
    release_count: u64,
    last_version: u64,
}

impl SnapshotCache {
    pub fn new(snapshot_count: u32, first_version: u64) -> Self {
        Self { entries: vec![Entry::default(); snapshot_count as usize], release_count: 0, last_version: first_version }
    }

    /// References the snapshot of `key`, if memory has it.
    pub fn acquire_snapshot(&mut self, key: PageKey) -> Option<SnapshotAllocation> {
        let (entry, index) = self.entries.iter_mut().zip(0..).find(|(entry, _)| entry.key == Some(key))?;
        entry.reference_count += 1;
        Some(SnapshotAllocation { index, version: entry.version })
    }

    /// References a new snapshot. `None` if all are referenced.
    pub fn allocate_snapshot(&mut self) -> Option<SnapshotAllocation> {
        let idle_entries = self.entries.iter_mut().zip(0..).filter(|(entry, _)| entry.reference_count == 0);
        let (entry, index) = idle_entries.min_by_key(|(entry, _)| entry.get_eviction_rank())?;
        self.last_version = self.last_version.wrapping_add(1);
        *entry = Entry { version: self.last_version, reference_count: 1, ..Entry::default() };
        Some(SnapshotAllocation { index, version: entry.version })
    }

    /// `allocation` is referenced.
    pub fn confirm_snapshot(&mut self, allocation: SnapshotAllocation, key: PageKey) {
        self.entries[allocation.index as usize].key = Some(key);
    }

    pub fn set_unstored(&mut self, allocation: SnapshotAllocation, is_unstored: bool) {
        let entry = &mut self.entries[allocation.index as usize];
        if entry.version == allocation.version {
            entry.is_unstored = is_unstored;
        }
    }

    pub fn count_idle_snapshots(&self) -> usize {
        self.entries.iter().filter(|entry| entry.reference_count == 0).count()
    }

    /// No stage may still read or write the snapshot for this reference.
    pub fn release_snapshot(&mut self, allocation: SnapshotAllocation) {
        let entry = &mut self.entries[allocation.index as usize];
        self.release_count += 1;
        (entry.reference_count, entry.is_superseded) = (entry.reference_count - 1, false);
        entry.release_order = if entry.key.is_some() { self.release_count } else { 0 };
    }

    /// Lets `allocation` be evicted before any snapshot that has not been superseded.
    pub fn supersede_snapshot(&mut self, allocation: SnapshotAllocation) {
        let entry = &mut self.entries[allocation.index as usize];
        if entry.version == allocation.version {
            entry.is_superseded = true;
        }
    }

    pub fn evict_idle_snapshots(&mut self) {
        self.entries.iter_mut().filter(|entry| entry.reference_count == 0).for_each(|entry| *entry = Entry::default());
    }
}
