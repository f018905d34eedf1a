//! Holds some or all routed experts of a layer in memory, and reads the others from its shard when a pass needs them.
//!
//! A block adds integer terms, so the order in which a pass gets its experts changes no bit.

mod pass;
mod reader;
mod slot_table;
mod stacks;

pub use reader::ExpertReader;

use crate::EngineError;
use crate::layout::ShardLayout;
use crate::shard::expect_end;
use crate::shard_memory::ShardMemory;
use layerpool_kernels::Isa;
use layerpool_types::{EXPERT_PAGE_ROUNDING_BYTES, ExpertCacheStatus, ShardKey};
use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};
use slot_table::{SlotTable, StartedRead};
use stacks::{ExpertStacks, ReadPart};
use std::io::{self, Read};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

/// A source verifies whole chunks of up to 4 MiB at their first read, so neighbours are then read together, up to this size.
const FIRST_READ_BYTES: usize = 64 << 20;

/// Later reads are divided into parts of this size, which run in parallel.
const READ_PART_BYTES: usize = 2 << 20;

/// Opens a range of the bytes that `select_share_bytes` selects. The bytes count as verified only once the reader has
/// reported its end. Blocks, and so does the reader.
pub type RangeOpener = dyn Fn(Range<u64>) -> io::Result<Box<dyn Read>> + Send + Sync;

/// Where a cache gets its experts.
pub struct ExpertSource {
    pub open_range: Arc<RangeOpener>,
    pub reader: Arc<ExpertReader>,
    /// The first argument of `ExpertCache::resize_memory`.
    pub on_disk_bytes: u64,
}

pub struct ExpertCache {
    key: ShardKey,
    isa: Isa,
    stacks: ExpertStacks,
    memory: Arc<ShardMemory>,
    open_range: Arc<RangeOpener>,
    reader: Arc<ExpertReader>,
    state: Mutex<CacheState>,
    /// Notified when a read ends.
    change_signal: Condvar,
    /// That of the table. A read holds this lock while it writes to a slot.
    write_generation: RwLock<u64>,
}

#[derive(Default)]
struct CacheState {
    table: SlotTable,
    /// Grows when a read or a lease ends.
    version: u64,
    /// Grows with each failure, which ends all passes that have yet to get an expert.
    failure_count: u64,
    failure: Option<(io::ErrorKind, String)>,
    running_pass_count: usize,
    /// The argument of `resize_memory`.
    on_disk_bytes: u64,
    /// The part of `on_disk_bytes` that has the unused KV memory of stages.
    borrowed_bytes: u64,
    /// A slot count that waits for the running passes, and what is dropped once it applies.
    pending_resize: Option<(usize, Vec<Box<dyn Send>>)>,
    /// Only the totals.
    status: ExpertCacheStatus,
}

/// Consecutive experts that become resident together. It keeps no memory alive, since its disk may hang.
struct ExpertRead {
    cache: Weak<ExpertCache>,
    open_range: Arc<RangeOpener>,
    experts: Vec<(usize, usize)>,
    generation: u64,
    remaining_job_count: AtomicUsize,
    has_failed: AtomicBool,
}

struct ReadJob {
    read: Arc<ExpertRead>,
    part: ReadPart,
}

impl ExpertCache {
    /// `None` if `layout` has no routed experts. The cache starts to fill.
    pub(crate) fn new(
        layout: &ShardLayout,
        isa: Isa,
        memory: Arc<ShardMemory>,
        source: ExpertSource,
    ) -> Option<Arc<Self>> {
        let (stacks, ExpertSource { open_range, reader, on_disk_bytes }) = (ExpertStacks::new(layout)?, source);
        let state = Mutex::new(CacheState { table: SlotTable::new(stacks.list_term_counts()), ..Default::default() });
        let (key, (change_signal, write_generation)) = (layout.key, Default::default());
        let cache =
            Arc::new(Self { key, isa, stacks, memory, open_range, reader, state, change_signal, write_generation });
        cache.resize_memory(on_disk_bytes, ());
        Some(cache)
    }

    /// Leaves at least `on_disk_bytes` of the shard without memory of its own, which `ModelProfile::count_pageable_bytes`
    /// limits. Drops `guard` once that holds: at once, or else when the running passes have ended.
    pub fn resize_memory(self: &Arc<Self>, on_disk_bytes: u64, guard: impl Send + 'static) {
        let mut state = self.state.lock();
        state.on_disk_bytes = on_disk_bytes;
        self.request_resize(state, Box::new(guard));
    }

    /// Replaces a loan of `previous_bytes` by one of `byte_count`. `guard` is that of `resize_memory`.
    pub(crate) fn change_loan(self: &Arc<Self>, previous_bytes: u64, byte_count: u64, guard: impl Send + 'static) {
        let mut state = self.state.lock();
        state.borrowed_bytes = state.borrowed_bytes - previous_bytes + byte_count;
        self.request_resize(state, Box::new(guard));
    }

    fn request_resize(self: &Arc<Self>, mut state: MutexGuard<CacheState>, guard: Box<dyn Send>) {
        let on_disk_bytes = state.on_disk_bytes.saturating_sub(state.borrowed_bytes);
        let byte_count = if on_disk_bytes == 0 { 0 } else { on_disk_bytes + EXPERT_PAGE_ROUNDING_BYTES };
        let slot_count = state.table.choose_slot_count((byte_count as usize).div_ceil(self.stacks.count_term_bytes()));
        let mut guards = state.pending_resize.take().map(|(_, guards)| guards).unwrap_or_default();
        guards.push(guard);
        state.pending_resize = Some((slot_count, guards));
        self.apply_resize(state);
    }

    /// While there is one, the cache starts no read.
    pub fn get_failure(&self) -> Option<EngineError> {
        self.build_error(&self.state.lock())
    }

    /// For when the shard has been repaired.
    pub fn clear_failure(self: &Arc<Self>) {
        if self.state.lock().failure.take().is_some() {
            self.reader.start_fill(Arc::downgrade(self));
        }
    }

    pub fn get_status(&self) -> ExpertCacheStatus {
        let (state, term_bytes) = (self.state.lock(), self.stacks.count_term_bytes());
        let count_slot_bytes = |slot_count| (state.table.count_slot_terms(slot_count) * term_bytes) as u64;
        ExpertCacheStatus {
            layer_count: 1,
            total_bytes: count_slot_bytes(usize::MAX),
            capacity_bytes: count_slot_bytes(state.table.get_slot_count()),
            resident_bytes: (state.table.count_resident_terms() * term_bytes) as u64,
            ..state.status
        }
    }

    fn build_error(&self, state: &CacheState) -> Option<EngineError> {
        let (kind, message) = state.failure.clone()?;
        Some(EngineError::ShardRead { key: self.key, source: io::Error::new(kind, message) })
    }

    fn record_failure(&self, error: &io::Error) {
        let mut state = self.state.lock();
        state.failure.get_or_insert_with(|| (error.kind(), error.to_string()));
        (state.failure_count, state.version) = (state.failure_count + 1, state.version + 1);
        drop(state);
        self.change_signal.notify_all();
        (self.reader.notify_change)();
    }

    fn apply_resize(self: &Arc<Self>, mut state: MutexGuard<CacheState>) {
        let (Some((slot_count, _)), previous_count) = (&state.pending_resize, state.table.get_slot_count()) else {
            return;
        };
        let slot_count = *slot_count;
        if slot_count < previous_count && state.running_pass_count > 0 {
            return;
        }
        state.table.resize_slots(slot_count);
        *self.write_generation.write() = state.table.get_generation();
        let [previous_tails, tails] =
            [previous_count, slot_count].map(|count| self.stacks.locate_tails(state.table.count_slot_terms(count)));
        for (previous_tail, tail) in previous_tails.into_iter().zip(tails) {
            self.memory.get_buffer().reuse_range(previous_tail);
            // SAFETY: these slots have no expert, get none while `state` is locked, and their reads are cancelled.
            unsafe { self.memory.get_buffer().release_range(tail) };
        }
        let guards = state.pending_resize.take();
        drop(state);
        drop(guards);
        self.reader.start_fill(Arc::downgrade(self));
        (self.reader.notify_change)();
    }

    /// No jobs if the cache has no free slot.
    fn start_fill_read(self: &Arc<Self>) -> Vec<ReadJob> {
        let mut state = self.state.lock();
        if state.failure.is_some() || state.pending_resize.is_some() {
            return Vec::new();
        }
        let reads = state.table.start_fill(FIRST_READ_BYTES.div_ceil(self.stacks.count_term_bytes()));
        drop(state);
        if reads.is_empty() { Vec::new() } else { self.create_jobs(&reads, usize::MAX) }
    }

    /// `reads` are of consecutive experts.
    fn create_jobs(self: &Arc<Self>, reads: &[StartedRead], part_bytes: usize) -> Vec<ReadJob> {
        let experts = Vec::from_iter(reads.iter().map(|read| (read.expert, read.first_term)));
        let parts = self.stacks.list_parts(&experts, part_bytes);
        let (cache, open_range) = (Arc::downgrade(self), self.open_range.clone());
        let (generation, remaining_job_count, has_failed) = (reads[0].generation, parts.len().into(), false.into());
        let read = Arc::new(ExpertRead { cache, open_range, experts, generation, remaining_job_count, has_failed });
        Vec::from_iter(parts.into_iter().map(|part| ReadJob { read: read.clone(), part }))
    }

    fn finish_job(self: &Arc<Self>, job: &ReadJob, result: io::Result<()>) {
        let is_cancelled = job.read.generation != *self.write_generation.read();
        if let Some(error) = result.as_ref().err().filter(|_| !is_cancelled) {
            job.read.has_failed.store(true, Ordering::Relaxed);
            self.record_failure(error);
        }
        let mut state = self.state.lock();
        if job.read.generation != state.table.get_generation() {
            return;
        }
        let range = job.part.get_source_range();
        state.status.read_bytes += range.end - range.start;
        if job.read.remaining_job_count.fetch_sub(1, Ordering::Relaxed) > 1 {
            return;
        }
        let is_loaded = !job.read.has_failed.load(Ordering::Relaxed);
        job.read.experts.iter().for_each(|&(expert, _)| state.table.finish_read(expert, is_loaded));
        // A pass may have leased these experts since `clear_failure`.
        (state.failure_count, state.version) = (state.failure_count + u64::from(!is_loaded), state.version + 1);
        let (is_full, is_failure_cleared) = (state.table.is_full(), !is_loaded && state.failure.is_none());
        drop(state);
        self.change_signal.notify_all();
        if is_failure_cleared {
            self.reader.start_fill(Arc::downgrade(self));
        } else if is_full {
            (self.reader.notify_change)();
        }
    }
}

impl ReadJob {
    fn run_read(self, reader: &ExpertReader, buffer: &mut Vec<u8>) {
        let result = self.pack_groups(reader, buffer);
        if let Some(cache) = self.read.cache.upgrade() {
            cache.finish_job(&self, result);
        }
    }

    fn pack_groups(&self, reader: &ExpertReader, buffer: &mut Vec<u8>) -> io::Result<()> {
        self.access_slots(|_| {})?;
        let mut source = (self.read.open_range)(self.part.get_source_range())?;
        for group in &self.part.groups {
            buffer.resize(group.source_bytes, 0);
            source.read_exact(buffer)?;
            reader.progress_count.fetch_add(1, Ordering::Relaxed);
            self.access_slots(|cache| {
                let pack_group = |destination: &mut [u8]| group.shape.pack_group(cache.isa, buffer, destination);
                // SAFETY: the slot of a loading expert is in no wave, and one job has this group.
                unsafe { cache.memory.write_range(group.get_memory_range(), pack_group) };
            })?;
        }
        expect_end(&mut source)
    }

    /// The slots of this read keep their experts and their memory during `access`.
    fn access_slots(&self, access: impl FnOnce(&ExpertCache)) -> io::Result<()> {
        let cache = self.read.cache.upgrade().ok_or_else(|| io::Error::other("the shard was unloaded"))?;
        let generation = cache.write_generation.read();
        (*generation == self.read.generation)
            .then(|| access(&cache))
            .ok_or_else(|| io::Error::other("the read was cancelled"))
    }
}
