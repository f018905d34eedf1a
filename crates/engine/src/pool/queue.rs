//! A range of task indexes that threads consume from both ends.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

/// The start index in the low 32 bits and the end index in the high 32 bits.
///
/// A thread that stalls between its load and its compare-exchange can succeed on an equal range of a later phase.
/// That is a valid claim, because a thread reads the phase's function only after its claim.
#[derive(Default)]
pub(super) struct TaskQueue(AtomicU64);

impl TaskQueue {
    pub fn assign_tasks(&self, tasks: Range<usize>) {
        assert!(tasks.end <= u32::MAX as usize, "task count {} exceeds 32 bits", tasks.end);
        self.0.store(((tasks.end as u64) << 32) | tasks.start as u64, Ordering::Release);
    }

    pub fn is_empty(&self) -> bool {
        decode_range(self.0.load(Ordering::Relaxed)).is_empty()
    }

    pub fn pop_front(&self) -> Option<usize> {
        self.shrink_range(|word| word + 1).map(|tasks| tasks.start)
    }

    /// Takes at least one task.
    pub fn pop_back_half(&self) -> Option<Range<usize>> {
        let count_half = |tasks: &Range<usize>| (tasks.len() / 2).max(1);
        let tasks = self.shrink_range(|word| word - ((count_half(&decode_range(word)) as u64) << 32))?;
        Some(tasks.end - count_half(&tasks)..tasks.end)
    }

    /// Returns the previous range, or `None` if it was empty.
    fn shrink_range(&self, shrink: impl Fn(u64) -> u64) -> Option<Range<usize>> {
        let update = |word| (!decode_range(word).is_empty()).then(|| shrink(word));
        self.0.fetch_update(Ordering::Acquire, Ordering::Relaxed, update).ok().map(decode_range)
    }
}

fn decode_range(word: u64) -> Range<usize> {
    word as u32 as usize..(word >> 32) as usize
}
