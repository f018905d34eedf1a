//! The initial division of a phase's tasks among the threads.

use std::ops::Range;

/// Part `part` of `0..length` in `part_count` nearly equal parts, of which the first is a smallest.
pub(crate) fn divide_range(length: usize, part_count: usize, part: usize) -> Range<usize> {
    length * part / part_count..length * (part + 1) / part_count
}

/// One thread's part of every phase.
#[derive(Clone, Copy)]
pub(crate) struct Share {
    pub worker_index: usize,
    pub thread_count: usize,
}

impl Share {
    /// The tasks with which this thread's queue starts. A remainder goes to the workers, which have had time to prefetch.
    pub fn select_tasks(&self, task_count: usize) -> Range<usize> {
        let tasks = divide_range(task_count.max(self.thread_count), self.thread_count, self.worker_index);
        tasks.start.min(task_count)..tasks.end.min(task_count)
    }
}

/// The fewest parts of each row with which all threads end soonest. At least one.
pub(crate) fn choose_part_count(row_count: usize, max_part_count: usize, thread_count: usize) -> usize {
    let count_rounds = |part_count: usize| (row_count * part_count).div_ceil(thread_count);
    // With more rows, a thread waits for less time than the parts would add.
    (1..=max_part_count.min((4 * thread_count).div_ceil(row_count)))
        .min_by(|&left, &right| (count_rounds(left) * right).cmp(&(count_rounds(right) * left)))
        .unwrap_or(1)
}
