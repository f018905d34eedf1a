//! Hands one batch its experts in waves, and waits for the disk between them.

use super::reader::ReadPriority;
use super::slot_table::{PassState, StartedRead};
use super::{ExpertCache, FIRST_READ_BYTES, READ_PART_BYTES};
use crate::layer::ExpertRun;
use crate::{ComputePool, EngineError};
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

/// A thread waits this long at a time. It delays a foreground batch if it waits for a background pass.
const BACKGROUND_WAIT_INTERVAL: Duration = Duration::from_micros(500);
const FOREGROUND_WAIT_INTERVAL: Duration = Duration::from_millis(50);

/// While it exists, no slot loses its memory.
pub(crate) struct ExpertPass<'a> {
    cache: &'a Arc<ExpertCache>,
    runs: &'a mut [ExpertRun],
    state: PassState,
    failure_count: u64,
}

impl ExpertCache {
    /// `runs` have distinct experts, and belong to a batch of `row_count` rows. The pass reorders them.
    pub(crate) fn begin_pass<'a>(self: &'a Arc<Self>, runs: &'a mut [ExpertRun], row_count: usize) -> ExpertPass<'a> {
        let mut state = self.state.lock();
        let miss_count = state.table.begin_pass(runs);
        state.running_pass_count += 1;
        state.status.hit_count += (runs.len() - miss_count) as u64;
        state.status.miss_count += miss_count as u64;
        state.status.layer_row_count += row_count as u64;
        ExpertPass { cache: self, runs, state: PassState::default(), failure_count: state.failure_count }
    }
}

impl ExpertPass<'_> {
    /// Whether every expert is loaded, in which case nothing writes to a slot until the pass is dropped.
    pub fn is_complete(&self) -> bool {
        self.cache.state.lock().table.is_complete()
    }

    /// Ends the previous wave. Nothing writes to the slots of the result until the next call. `None` after the last.
    pub fn wait_for_wave(&mut self, pool: &mut ComputePool) -> Result<Option<&[ExpertRun]>, EngineError> {
        let (cache, reader) = (self.cache, &self.cache.reader);
        self.state.is_background = pool.is_background();
        let priority = if pool.is_background() { ReadPriority::BackgroundPass } else { ReadPriority::ForegroundPass };
        while self.state.wave.end < self.runs.len() {
            let (mut state, mut reads) = (cache.state.lock(), Vec::new());
            if state.failure_count != self.failure_count || (state.failure.is_some() && !state.table.is_complete()) {
                let source = io::Error::other("an earlier read has failed");
                return Err(cache.build_error(&state).unwrap_or(EngineError::ShardRead { key: cache.key, source }));
            }
            // A suspended pass may wait for a slot that the previous wave has leased.
            state.version += u64::from(!self.state.wave.is_empty());
            state.table.advance_pass(&mut self.state, self.runs, &mut reads);
            let version = state.version;
            drop(state);
            self.submit_reads(&reads, priority);
            let pending = &self.runs[self.state.wave.end..];
            if !pending.is_empty() {
                let is_awaited = |expert| pending.iter().any(|run| run.has_slot() && run.expert as usize == expert);
                reader.promote_jobs(priority, |read| {
                    std::ptr::eq(Weak::as_ptr(&read.cache), Arc::as_ptr(cache))
                        && read.experts.iter().any(|&(expert, _)| is_awaited(expert))
                });
            }
            if !self.state.wave.is_empty() {
                return Ok(Some(&self.runs[self.state.wave.clone()]));
            }
            self.wait_for_change(pool, version);
        }
        Ok(None)
    }

    fn submit_reads(&self, reads: &[StartedRead], priority: ReadPriority) {
        let expert_bytes =
            || self.cache.stacks.list_term_counts().max().unwrap_or(1) * self.cache.stacks.count_term_bytes();
        let are_joined = |left: &StartedRead, right: &StartedRead| {
            left.is_first_read && right.is_first_read && left.expert + 1 == right.expert
        };
        for reads in
            reads.chunk_by(are_joined).flat_map(|reads| reads.chunks(FIRST_READ_BYTES.div_ceil(expert_bytes())))
        {
            let part_bytes = if reads[0].is_first_read { usize::MAX } else { READ_PART_BYTES };
            self.cache.reader.submit_jobs(self.cache.create_jobs(reads, part_bytes), priority);
        }
    }

    /// The pool's threads run background passes meanwhile, or else sleep, so that the reads get their cores.
    fn wait_for_change(&self, pool: &mut ComputePool, version: u64) {
        let (cache, reader) = (self.cache, &self.cache.reader);
        let (mut progress_count, mut stall_time) = (reader.get_progress_count(), Duration::ZERO);
        loop {
            let (start_time, thread_count) = (Instant::now(), pool.get_phase_thread_count());
            let interval = if pool.is_background() { BACKGROUND_WAIT_INTERVAL } else { FOREGROUND_WAIT_INTERVAL };
            let sleep_nanoseconds = AtomicU64::new(0);
            if !pool.is_background() && pool.count_background_passes() > 0 {
                pool.run_background_tasks(BACKGROUND_WAIT_INTERVAL);
                pool.reserve_threads(thread_count);
            } else {
                // A thread that starts late, or takes a second task, still ends with the others.
                let first_start_time = std::sync::OnceLock::new();
                pool.run_tasks(thread_count, &|_| {
                    let start_time = *first_start_time.get_or_init(Instant::now);
                    let mut state = cache.state.lock();
                    cache.change_signal.wait_while_until(
                        &mut state,
                        |state| state.version == version,
                        start_time + interval,
                    );
                    sleep_nanoseconds.fetch_max(start_time.elapsed().as_nanos() as u64, Ordering::Relaxed);
                });
            }
            // A long interval means that the process was frozen, or that the pass was suspended.
            let elapsed = start_time.elapsed().min(2 * FOREGROUND_WAIT_INTERVAL);
            let mut state = cache.state.lock();
            state.status.wait_nanoseconds += sleep_nanoseconds.into_inner().min(elapsed.as_nanos() as u64);
            if state.version != version {
                return;
            }
            drop(state);
            let is_advancing = std::mem::replace(&mut progress_count, reader.get_progress_count()) != progress_count;
            stall_time = if is_advancing { Duration::ZERO } else { stall_time + elapsed };
            if stall_time >= reader.stall_timeout {
                let message = format!("the disk has delivered no expert for {} s", reader.stall_timeout.as_secs());
                return cache.record_failure(&io::Error::new(io::ErrorKind::TimedOut, message));
            }
        }
    }
}

impl Drop for ExpertPass<'_> {
    fn drop(&mut self) {
        let mut state = self.cache.state.lock();
        state.table.release_runs(&self.runs[self.state.wave.start..]);
        (state.running_pass_count, state.version) = (state.running_pass_count - 1, state.version + 1);
        self.cache.apply_resize(state);
    }
}
