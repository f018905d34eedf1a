//! Divides attention over the cache into tasks of similar cost.
//!
//! A task covers some rows, some query heads of one KV head, and either the whole context or a run of its chunks.
//! The kernels give the same bits for every such division.

use crate::batch::Span;
use crate::kv_cache::KvGeometry;
use crate::pool::divide_range;
use crate::profile::MAX_BATCH_ROWS;
use arrayvec::ArrayVec;
use layerpool_kernels::CHUNK_POSITIONS;
use std::ops::Range;

/// Several tasks for each thread let work stealing even out the threads.
const TASKS_PER_THREAD: usize = 8;

/// The queries (rows times heads) that share each key which a task loads. Fewer make memory the limit; the kernels
/// gain nothing from more.
const MIN_TASK_QUERIES: usize = 24;
const MAX_TASK_QUERIES: usize = 96;

/// Below this many pairs of a query and a position, a task takes less time than handing it to another thread.
const MIN_TASK_PAIRS: usize = 1024;

/// A call of the kernels has a fixed cost and starts with a cold chunk, so extra tasks get at least this many.
const MIN_TASK_CHUNKS: usize = 4;

/// Stealing evens out the threads only if at least one in this many chunks is outside the first task of its head.
const MIN_TRAILING_FRACTION: usize = 8;

/// Holds a row of 96 heads of 128 at 32,768 positions. With more rows, only the last chunks are divided.
const MAX_PARTIAL_BYTES: usize = 8 << 20;

/// The most pairs of a span and a KV head that are divided by chunks.
pub(super) const MAX_DIVIDED_HEADS: usize = 128;

/// Room for the partial results of four rows at `context_limit`.
pub(crate) fn count_partial_values(geometry: &KvGeometry, context_limit: u32) -> usize {
    let chunk_count = 4
        * geometry.kv_head_count
        * (context_limit as usize).min(geometry.max_attended_count).div_ceil(CHUNK_POSITIONS);
    (chunk_count * geometry.get_partial_length(1)).min(MAX_PARTIAL_BYTES / size_of::<f32>())
}

/// The tasks of one batch in one layer.
pub(crate) struct AttentionPlan<'a> {
    pub geometry: KvGeometry,
    /// A prediction layer has no key for position 0.
    pub skips_first_position: bool,
    pub jobs: ArrayVec<Job<'a>, MAX_BATCH_ROWS>,
    pub task_count: usize,
    /// The values that all partial results occupy.
    pub partial_length: usize,
}

/// The tasks of one span: `tasks_per_kv_head` for each KV head.
pub(crate) struct Job<'a> {
    pub span: Span<'a>,
    /// Whether the span is one row, whose positions are indexes in its selection.
    pub is_selected: bool,
    pub division: Division,
    tasks_per_kv_head: usize,
    first_task: usize,
}

#[derive(Clone, Copy)]
pub(crate) enum Division {
    /// Tasks write their rows and heads of the output.
    Queries { row_part_count: usize, head_part_count: usize },
    /// Tasks write partial results of all rows, by KV head and chunk, which a second phase merges. The first task of a
    /// head has `leading_chunk_count` chunks, which need only one partial result.
    Chunks { partial_offset: usize, first_divided_head: usize, leading_chunk_count: usize },
}

pub(crate) struct Task<'a> {
    pub job: &'a Job<'a>,
    pub kv_head: usize,
    /// Counted from the start of the span.
    pub rows: Range<usize>,
    /// May be empty if the KV head also serves query heads of other shares.
    pub heads: Range<usize>,
    pub chunks: Range<usize>,
}

impl Span<'_> {
    /// The rows that attend to all earlier positions, then each other row as the last of its selection. Gives
    /// `Job::is_selected` with each.
    fn split_selected_rows(self, geometry: KvGeometry) -> impl Iterator<Item = (Self, bool)> + Clone {
        let row_count = geometry.max_attended_count.saturating_sub(self.start_position).min(self.row_count);
        let selected_rows = (row_count..self.row_count).map(move |index| {
            let start_position = geometry.count_selected_positions(self.start_position + index) - 1;
            (Span { first_row: self.first_row + index, row_count: 1, start_position, ..self }, true)
        });
        (row_count > 0).then_some((Span { row_count, ..self }, false)).into_iter().chain(selected_rows)
    }

    pub fn count_chunks(&self) -> usize {
        (self.start_position + self.row_count).div_ceil(CHUNK_POSITIONS)
    }

    /// The pairs of a row and a position that it attends to.
    fn count_pairs(&self) -> usize {
        self.row_count * (self.start_position + self.row_count.div_ceil(2))
    }
}

impl<'a> AttentionPlan<'a> {
    pub fn new(geometry: KvGeometry) -> Self {
        Self { geometry, skips_first_position: false, jobs: ArrayVec::new(), task_count: 0, partial_length: 0 }
    }

    /// Gives each of `spans`, which cover disjoint rows and are not empty, tasks in proportion to its cost.
    pub fn add_spans(
        &mut self,
        spans: impl Iterator<Item = Span<'a>> + Clone,
        thread_count: usize,
        max_partial_length: usize,
    ) {
        let geometry @ KvGeometry { kv_head_count, heads_per_kv_head, head_count, .. } = self.geometry;
        if head_count == 0 {
            return;
        }
        let spans = spans.flat_map(|span| span.split_selected_rows(geometry));
        let mut remaining_pairs = spans.clone().map(|(span, _)| span.count_pairs()).sum::<usize>();
        let thread_pairs = remaining_pairs * kv_head_count / thread_count;
        let min_pairs = MIN_TASK_PAIRS.div_ceil(heads_per_kv_head);
        let mut divided_head_count = 0;
        for (span, is_selected) in spans {
            let (pair_count, query_count) = (span.count_pairs(), span.row_count * heads_per_kv_head);
            // The fewest tasks per KV head with which no thread gets more than its share, and a better number.
            let required_count = pair_count.div_ceil((thread_pairs + 1).max(min_pairs));
            let preferred_count = pair_count.div_ceil((thread_pairs / TASKS_PER_THREAD + 1).max(min_pairs));
            // Each span gets a share of the memory for partial results in proportion to its cost.
            let (chunk_count, partial_length) =
                (span.count_chunks(), kv_head_count * geometry.get_partial_length(span.row_count));
            let max_partial_count =
                (max_partial_length - self.partial_length) / partial_length * pair_count / remaining_pairs;
            remaining_pairs -= pair_count;
            // Whole rounds of tasks end at the same time on all threads.
            let fill_rounds = |task_count: usize| (task_count / required_count).max(1) * required_count;
            let even_task_count = fill_rounds(preferred_count.min(chunk_count / MIN_TASK_CHUNKS)).min(chunk_count);
            let task_chunks = chunk_count / even_task_count;
            let leading_chunk_count = task_chunks.max((chunk_count + 1).saturating_sub(max_partial_count));
            let trailing_chunk_count = chunk_count.saturating_sub(leading_chunk_count);
            // Each task converts all latent keys that it reads, which makes a division by heads the slower one.
            let has_even_chunks = is_selected && chunk_count.next_multiple_of(required_count) <= chunk_count * 3 / 2;
            let divides_chunks = span.start_position / CHUNK_POSITIONS + 1 == chunk_count
                && (span.row_count == 1 || query_count <= MAX_TASK_QUERIES)
                && thread_count > 1
                && trailing_chunk_count * MIN_TRAILING_FRACTION >= chunk_count
                && leading_chunk_count * required_count.min(chunk_count) <= chunk_count
                && (heads_per_kv_head < MIN_TASK_QUERIES || chunk_count >= preferred_count || has_even_chunks)
                && divided_head_count + kv_head_count <= MAX_DIVIDED_HEADS;
            let (division, tasks_per_kv_head) = if divides_chunks {
                let (partial_offset, first_divided_head) = (self.partial_length, divided_head_count);
                divided_head_count += kv_head_count;
                self.partial_length += (1 + trailing_chunk_count) * partial_length;
                let trailing_task_count = if leading_chunk_count == task_chunks {
                    even_task_count - 1
                } else {
                    (trailing_chunk_count / MIN_TASK_CHUNKS).clamp(1, even_task_count)
                };
                (Division::Chunks { partial_offset, first_divided_head, leading_chunk_count }, 1 + trailing_task_count)
            } else {
                let part_count =
                    preferred_count.min(query_count / MIN_TASK_QUERIES).max(query_count.div_ceil(MAX_TASK_QUERIES));
                let row_part_count = fill_rounds(part_count).min(span.row_count);
                let head_part_count = required_count.div_ceil(row_part_count).min(heads_per_kv_head);
                (Division::Queries { row_part_count, head_part_count }, row_part_count * head_part_count)
            };
            self.jobs.push(Job { span, is_selected, division, tasks_per_kv_head, first_task: self.task_count });
            self.task_count += kv_head_count * tasks_per_kv_head;
        }
    }

    pub fn get_task(&self, task_index: usize) -> Task<'_> {
        let job = &self.jobs[self.jobs.partition_point(|job| job.first_task <= task_index) - 1];
        let index = task_index - job.first_task;
        let (kv_head, part) = (index / job.tasks_per_kv_head, index % job.tasks_per_kv_head);
        let Range { start: first_head, end: end_head } = self.geometry.get_query_heads(kv_head);
        let head_count = end_head - first_head;
        let (rows, heads, chunks) = match job.division {
            Division::Queries { row_part_count, head_part_count } => {
                let rows = divide_range(job.span.row_count, row_part_count, part / head_part_count);
                let heads = divide_range(head_count, head_part_count, part % head_part_count);
                (rows, heads, 0..job.span.count_chunks())
            }
            Division::Chunks { leading_chunk_count, .. } => {
                let chunks = part.checked_sub(1).map_or(0..leading_chunk_count, |part| {
                    let trailing_chunk_count = job.span.count_chunks() - leading_chunk_count;
                    let chunks = divide_range(trailing_chunk_count, job.tasks_per_kv_head - 1, part);
                    leading_chunk_count + chunks.start..leading_chunk_count + chunks.end
                });
                (0..job.span.row_count, 0..head_count, chunks)
            }
        };
        Task { job, kv_head, rows, heads: first_head + heads.start..first_head + heads.end, chunks }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_model::SyntheticSpec;

    #[test]
    fn draft_rows_read_each_chunk_once_in_tasks_that_can_be_stolen() {
        let spec = SyntheticSpec { head_count: 96, kv_head_count: 8, ..SyntheticSpec::build_small("llama") };
        let geometry = KvGeometry::from_config(&spec.open_model().unwrap().get_header().config).unwrap();
        let max_partial_length = count_partial_values(&geometry, 32_768);
        for (row_count, start_position) in [(1, 32_000), (2, 4000), (4, 8000), (4, 32_000), (8, 16_000)] {
            let span = Span { first_row: 0, row_count, start_position, page_table: &[] };
            let mut plan = AttentionPlan::new(geometry);
            plan.add_spans([span].into_iter(), 8, max_partial_length);
            assert!(plan.partial_length <= max_partial_length && plan.task_count >= 3 * 8);
            let mut end_chunks = [0; 8];
            for task in (0..plan.task_count).map(|index| plan.get_task(index)) {
                assert_eq!((task.rows, task.heads.len()), (0..row_count, 12));
                assert_eq!(std::mem::replace(&mut end_chunks[task.kv_head], task.chunks.end), task.chunks.start);
            }
            assert_eq!(end_chunks, [span.count_chunks(); 8]);
        }
    }
}
