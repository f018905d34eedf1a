//! Divides a memory budget among the grammar workers of this process.
//!
//! A worker is charged its heap limit during a step, and the size of its heap between steps. Between steps it is in
//! this table, where a session that lacks memory can evict it. Its own session then replays its text in another worker.

use super::protocol::MAX_HEAP_BYTES;
use super::worker_client::{WORKERS, Worker};
use super::worker_memory::{MIN_STEP_BYTES, MemoryDemand, OVERHEAD_BYTES};
use layerpool_platform::measure_anonymous_bytes;
use parking_lot::{Condvar, Mutex};
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

/// After its first mask, a session's worker is exempt from eviction for this time.
const TIME_SLICE: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Of each pool. Building the token tries takes up to a second.
const MAX_IDLE_WORKER_COUNT: usize = 2;

/// The part of `OVERHEAD_BYTES` that workers keep however much the node uses, which holds a small schema's.
const MIN_OVERHEAD_BYTES: usize = 8 << 20;
/// Grants leave this of the total limit, so that a small growth of the node revokes no step.
const GROWTH_MARGIN_BYTES: usize = 4 << 20;

/// Sets what tokenizers and grammar workers may use beyond the fixed overhead, and ends the workers that exceed it.
/// `total_limit_bytes` are for this process and its workers together. There is no limit before the first call.
pub fn set_grammar_budget(byte_count: u64, total_limit_bytes: u64) {
    WORKERS.state.lock().total_limit_bytes = total_limit_bytes.try_into().unwrap_or(usize::MAX);
    WORKERS.set_budget(byte_count.try_into().unwrap_or(usize::MAX));
}

/// The part of that budget which is in use.
pub fn count_grammar_budget_bytes() -> u64 {
    let mut state = WORKERS.state.lock();
    state.entries.retain_mut(|entry| Worker::is_running(&mut entry.worker));
    state.count_charged_bytes().saturating_sub(OVERHEAD_BYTES) as u64
}

/// Dropping a `W` frees its memory.
pub struct WorkerTable<W> {
    state: Mutex<TableState<W>>,
    changes: Condvar,
}

struct TableState<W> {
    capacity_bytes: usize,
    /// For this process and its workers together.
    total_limit_bytes: usize,
    /// By pool, the address and the size of its tokenizer. The API's pool and a stage's share one.
    tokenizers: BTreeMap<u64, (usize, usize)>,
    /// The sum of all grants.
    granted_bytes: usize,
    /// The workers that are between steps, least recently used first.
    entries: Vec<Entry<W>>,
    /// The sessions that wait for a grant, oldest first.
    queue: VecDeque<u64>,
}

struct Entry<W> {
    worker: W,
    pool_id: u64,
    /// `None` for an idle worker.
    session_id: Option<u64>,
    fixed_bytes: usize,
    heap_bytes: usize,
    eviction_time: Instant,
}

/// The memory for one step of one worker. Drop the worker first.
pub struct Grant<'a, W> {
    table: &'a WorkerTable<W>,
    pool_id: u64,
    session_id: u64,
    fixed_bytes: usize,
    /// `None` if the step is the worker's first for this session.
    eviction_time: Option<Instant>,
    pub heap_limit_bytes: usize,
}

impl<W> TableState<W> {
    fn count_charged_bytes(&self) -> usize {
        let entry_bytes: usize = self.entries.iter().map(|entry| entry.fixed_bytes + entry.heap_bytes).sum();
        self.count_tokenizer_bytes() + self.granted_bytes + entry_bytes
    }

    fn count_tokenizer_bytes(&self) -> usize {
        BTreeMap::from_iter(self.tokenizers.values().copied()).values().sum()
    }

    /// The fixed overhead is shared with the node's connections, prompts and parsers. Only a worker can be ended without
    /// failing a request, so workers get what the node leaves, less `margin_bytes`.
    fn measure_capacity(&self, margin_bytes: usize) -> usize {
        let node_bytes = measure_anonymous_bytes().unwrap_or(0) as usize;
        let other_bytes = node_bytes.saturating_sub(self.count_tokenizer_bytes()) + margin_bytes;
        let min_bytes = self.capacity_bytes - (OVERHEAD_BYTES - MIN_OVERHEAD_BYTES);
        self.total_limit_bytes.saturating_sub(other_bytes).clamp(min_bytes, self.capacity_bytes)
    }

    /// Prefers idle workers, and spares the one at `exempt_index`. Returns whether a worker was evicted.
    fn evict_worker(&mut self, exempt_index: Option<usize>, now: Instant) -> bool {
        let candidates = (0..self.entries.len()).filter(|&index| {
            let entry = &self.entries[index];
            Some(index) != exempt_index && (entry.session_id.is_none() || entry.eviction_time <= now)
        });
        let index = candidates.min_by_key(|&index| self.entries[index].session_id.is_some());
        index.map(|index| self.entries.remove(index)).is_some()
    }
}

impl<W> WorkerTable<W> {
    pub const fn new() -> Self {
        let state = TableState {
            capacity_bytes: usize::MAX,
            total_limit_bytes: usize::MAX,
            tokenizers: BTreeMap::new(),
            granted_bytes: 0,
            entries: Vec::new(),
            queue: VecDeque::new(),
        };
        Self { state: Mutex::new(state), changes: Condvar::new() }
    }

    fn set_budget(&self, byte_count: usize) {
        let mut state = self.state.lock();
        state.capacity_bytes = byte_count.saturating_add(OVERHEAD_BYTES);
        while state.count_charged_bytes() > state.capacity_bytes
            && state.evict_worker(None, Instant::now() + TIME_SLICE)
        {}
    }

    pub fn insert_pool(&self, pool_id: u64, tokenizer_address: usize, tokenizer_bytes: usize) {
        self.state.lock().tokenizers.insert(pool_id, (tokenizer_address, tokenizer_bytes));
    }

    pub fn remove_pool(&self, pool_id: u64) {
        let mut state = self.state.lock();
        state.tokenizers.remove(&pool_id);
        state.entries.retain(|entry| entry.pool_id != pool_id);
    }

    /// Waits for the memory of one step. Returns it with the session's worker or an idle one, if there is one.
    /// Returns `None` soon after `is_cancelled` returns true.
    pub fn acquire_grant(
        &self,
        demand: &MemoryDemand,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Option<(Grant<'_, W>, Option<W>)> {
        let mut state = self.state.lock();
        state.queue.push_back(demand.session_id);
        let mut result = self.try_grant(&mut state, demand);
        while result.is_none() && !is_cancelled() {
            self.changes.wait_for(&mut state, POLL_INTERVAL);
            result = self.try_grant(&mut state, demand);
        }
        state.queue.retain(|&id| id != demand.session_id);
        self.changes.notify_all();
        result
    }

    fn try_grant(&self, state: &mut TableState<W>, demand: &MemoryDemand) -> Option<(Grant<'_, W>, Option<W>)> {
        let &MemoryDemand { pool_id, session_id, .. } = demand;
        let (now, is_first) = (Instant::now(), state.queue.front() == Some(&session_id));
        let max_heap_bytes = MAX_HEAP_BYTES.max(demand.replay_bytes);
        let capacity_bytes = state.measure_capacity(GROWTH_MARGIN_BYTES);
        loop {
            let find_index =
                |id| state.entries.iter().rposition(|each| each.pool_id == pool_id && each.session_id == id);
            let index = find_index(Some(session_id)).or_else(|| find_index(None));
            let entry = index.map(|index| &state.entries[index]);
            let eviction_time = entry.and_then(|entry| entry.session_id.and(Some(entry.eviction_time)));
            if !is_first && eviction_time.is_none_or(|time| time <= now) {
                return None;
            }
            let min_heap_bytes = match entry {
                Some(entry) if entry.session_id.is_some() => entry.heap_bytes + MIN_STEP_BYTES,
                _ => demand.replay_bytes,
            };
            // The stack of an earlier grammar stays resident.
            let fixed_bytes = demand.fixed_bytes.max(entry.map_or(0, |entry| entry.fixed_bytes));
            let other_bytes =
                state.count_charged_bytes() - entry.map_or(0, |entry| entry.fixed_bytes + entry.heap_bytes);
            let free_bytes = capacity_bytes.saturating_sub(other_bytes + fixed_bytes);
            let is_alone = state.granted_bytes == 0 && state.entries.len() == usize::from(index.is_some());
            if !is_alone && free_bytes < min_heap_bytes.min(max_heap_bytes) {
                if is_first && state.evict_worker(index, now) {
                    continue;
                }
                return None;
            }
            // The other half remains for the steps of other sessions, since this one can take seconds.
            let heap_limit_bytes = min_heap_bytes.midpoint(free_bytes).min(free_bytes).min(max_heap_bytes);
            state.granted_bytes += fixed_bytes + heap_limit_bytes;
            let grant = Grant { table: self, pool_id, session_id, fixed_bytes, eviction_time, heap_limit_bytes };
            return Some((grant, index.map(|index| state.entries.remove(index).worker)));
        }
    }

    /// Keeps the session's worker as an idle one if `reset_worker` returns true.
    pub fn release_session(&self, session_id: u64, reset_worker: impl FnOnce(&mut W) -> bool) {
        let mut state = self.state.lock();
        let Some(index) = state.entries.iter().position(|entry| entry.session_id == Some(session_id)) else { return };
        let mut entry = state.entries.remove(index);
        let idle_entries =
            state.entries.iter().filter(|each| each.pool_id == entry.pool_id && each.session_id.is_none());
        if idle_entries.count() < MAX_IDLE_WORKER_COUNT && reset_worker(&mut entry.worker) {
            state.entries.push(Entry { session_id: None, heap_bytes: 0, ..entry });
        }
        self.changes.notify_all();
    }
}

impl<W> Grant<'_, W> {
    /// Whether the step must end, because a chain or the node has taken its memory. Evicts suspended workers first.
    pub fn is_revoked(&self) -> bool {
        let mut state = self.table.state.lock();
        let capacity_bytes = state.measure_capacity(0);
        while state.count_charged_bytes() > capacity_bytes && state.evict_worker(None, Instant::now() + TIME_SLICE) {}
        state.count_charged_bytes() > capacity_bytes
    }

    /// Puts `worker` into the table until its next step.
    pub fn suspend_worker(self, worker: W, heap_bytes: usize) {
        let Self { table, pool_id, session_id, fixed_bytes, .. } = self;
        let eviction_time = self.eviction_time.unwrap_or_else(|| Instant::now() + TIME_SLICE);
        let entry = Entry { worker, pool_id, session_id: Some(session_id), fixed_bytes, heap_bytes, eviction_time };
        let mut state = table.state.lock();
        state.entries.push(entry);
        // Under one lock, so that no other session sees the worker charged twice.
        state.granted_bytes -= fixed_bytes + self.heap_limit_bytes;
        table.changes.notify_all();
        std::mem::forget(self);
    }
}

impl<W> Drop for Grant<'_, W> {
    fn drop(&mut self) {
        self.table.state.lock().granted_bytes -= self.fixed_bytes + self.heap_limit_bytes;
        self.table.changes.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GrammarError, MAX_GRAMMAR_BYTES, count_grammar_worker_bytes};

    /// Its `fixed_bytes` are 12 MiB.
    fn create_demand(session_id: u64, replay_bytes: usize) -> MemoryDemand {
        let mut demand = MemoryDemand::new(0, session_id, 0, 72 << 10);
        demand.replay_bytes = demand.replay_bytes.max(replay_bytes);
        demand
    }

    /// Returns whether the session still had a worker.
    fn run_step(table: &WorkerTable<()>, session_id: u64) -> bool {
        let (grant, worker) = table.acquire_grant(&create_demand(session_id, 0), &|| false).unwrap();
        grant.suspend_worker((), 1 << 20);
        worker.is_some()
    }

    #[test]
    fn session_without_memory_evicts_the_least_recently_used_worker_after_its_time_slice() {
        let (table, start_time) = (WorkerTable::new(), Instant::now());
        table.set_budget(0);
        assert_eq!([1, 2, 1, 2].map(|id| run_step(&table, id)), [false, false, true, true]);
        assert!(table.acquire_grant(&create_demand(3, 0), &|| true).is_none() || start_time.elapsed() >= TIME_SLICE);
        assert_eq!([3, 2, 1].map(|id| run_step(&table, id)), [false, true, false]);
        assert!(start_time.elapsed() >= TIME_SLICE);
    }

    #[test]
    fn heap_limit_follows_the_budget_less_the_tokenizers() {
        let table = WorkerTable::<()>::new();
        for (pool_id, tokenizer_address) in [(0, 1), (1, 1), (2, 2)] {
            table.insert_pool(pool_id, tokenizer_address, 10 << 20);
        }
        let limits = [0, 40, 500].map(|mebibytes| {
            table.set_budget(mebibytes << 20);
            let (grant, _) = table.acquire_grant(&create_demand(1, 2 << 20), &|| false).unwrap();
            grant.heap_limit_bytes >> 20
        });
        assert_eq!(limits, [0, (2 + 40) / 2, 64]);
    }

    #[test]
    fn reservation_of_a_trained_vocabulary_gives_the_largest_grammar_the_heap_of_its_replay() {
        for token_count in [32_000, 151_936, 262_144] {
            let (table, mut demand) =
                (WorkerTable::<()>::new(), MemoryDemand::new(0, 1, token_count, MAX_GRAMMAR_BYTES));
            table.set_budget(count_grammar_worker_bytes(token_count) as usize);
            let limits = [30, 64, 128].map(|mebibytes| {
                demand.replay_bytes = mebibytes << 20;
                table.acquire_grant(&demand, &|| false).unwrap().0.heap_limit_bytes >> 20
            });
            assert_eq!(limits, [(30 + 64) / 2, 64, 64]);
        }
    }

    #[test]
    fn only_worker_of_an_expensive_grammar_stays_within_the_fixed_overhead() {
        let table = WorkerTable::<()>::new();
        table.set_budget(0);
        let _grant = table.acquire_grant(&create_demand(1, MAX_HEAP_BYTES), &|| false).unwrap();
        assert_eq!(table.state.lock().count_charged_bytes() as u64, layerpool_platform::FIXED_OVERHEAD_BYTES / 2);
    }

    /// Replays a text that exceeds every limit, on a last stage with `free_bytes` beyond its plan. Returns the last limit
    /// in MiB, and whether the error is retryable.
    fn exhaust_heap_limits(vocabulary_size: usize, free_bytes: usize, token_count: usize) -> (usize, bool) {
        let (table, mut demand) = (WorkerTable::<()>::new(), MemoryDemand::new(0, 1, vocabulary_size, 16 << 10));
        table.set_budget(count_grammar_worker_bytes(vocabulary_size) as usize + free_bytes);
        loop {
            let limit_bytes = table.acquire_grant(&demand, &|| false).unwrap().0.heap_limit_bytes;
            if let Err(error) = demand.raise_replay_bytes(limit_bytes, token_count) {
                return (limit_bytes >> 20, matches!(error, GrammarError::InsufficientMemory { .. }));
            }
        }
    }

    #[test]
    fn long_text_gets_a_larger_heap_and_a_shortage_of_memory_is_retryable() {
        let exhaust_budgets = |vocabulary_size, token_count| {
            [0, 100 << 20, 1000 << 20].map(|free_bytes| exhaust_heap_limits(vocabulary_size, free_bytes, token_count))
        };
        assert_eq!(exhaust_budgets(151_936, 100), [(64, false); 3]);
        assert_eq!(exhaust_budgets(151_936, 16_000), [(94, true), (194, true), (500, false)]);
        assert_eq!(exhaust_budgets(260, 100), [(27, false), (64, false), (64, false)]);
        assert_eq!(exhaust_budgets(260, 16_000), [(27, true), (127, true), (500, false)]);
    }

    #[test]
    fn lower_budget_revokes_a_running_step() {
        let table = WorkerTable::<()>::new();
        table.set_budget(100 << 20);
        let (grant, _) = table.acquire_grant(&create_demand(1, 0), &|| false).unwrap();
        assert!(!grant.is_revoked());
        table.set_budget(0);
        assert!(grant.is_revoked());
    }

    #[test]
    fn node_that_uses_the_overhead_leaves_workers_their_budget_and_room_for_a_small_schema() {
        let (table, demand) = (WorkerTable::<()>::new(), MemoryDemand::new(0, 1, 0, 100));
        table.set_budget(0);
        let (grant, _) = table.acquire_grant(&demand, &|| false).unwrap();
        table.state.lock().total_limit_bytes = 0;
        assert!(grant.is_revoked());
        drop(grant);
        for (budget_bytes, expected_mebibytes) in [(0, 2), (40 << 20, 22)] {
            table.set_budget(budget_bytes);
            let (grant, _) = table.acquire_grant(&demand, &|| false).unwrap();
            assert_eq!((grant.heap_limit_bytes >> 20, grant.is_revoked()), (expected_mebibytes, false));
        }
    }

    #[test]
    fn lower_budget_evicts_workers() {
        let table = WorkerTable::new();
        (0..6).for_each(|id| _ = run_step(&table, id));
        table.set_budget(10 << 20);
        assert_eq!(table.state.lock().entries.len(), 3);
    }
}
