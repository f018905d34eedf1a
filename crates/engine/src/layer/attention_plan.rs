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

/// Holds a row of 96 heads of 128 at 32,768 positions. A row whose partial results exceed it is divided by heads.
const MAX_PARTIAL_BYTES: usize = 8 << 20;

/// The most pairs of a row and a KV head that are divided by chunks.
pub(super) const MAX_DIVIDED_HEADS: usize = 128;

/// Room for the partial results of four rows at `context_limit`. Further rows are divided by heads.
pub(crate) fn count_partial_values(geometry: &KvGeometry, context_limit: u32) -> usize {
    let chunk_count = 4
        * geometry.kv_head_count
        * (context_limit as usize).min(geometry.max_attended_count).div_ceil(CHUNK_POSITIONS);
    (chunk_count * geometry.get_partial_length()).min(MAX_PARTIAL_BYTES / size_of::<f32>())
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
    /// Tasks write partial results of a single row, by KV head and chunk, which a second phase merges.
    Chunks { partial_offset: usize, first_divided_head: usize },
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
        let thread_pairs =
            spans.clone().map(|(span, _)| span.count_pairs()).sum::<usize>() * kv_head_count / thread_count;
        let min_pairs = MIN_TASK_PAIRS.div_ceil(heads_per_kv_head);
        let mut divided_head_count = 0;
        for (span, is_selected) in spans {
            let pair_count = span.count_pairs();
            // The fewest tasks per KV head with which no thread gets more than its share, and a better number.
            let required_count = pair_count.div_ceil((thread_pairs + 1).max(min_pairs));
            let preferred_count = pair_count.div_ceil((thread_pairs / TASKS_PER_THREAD + 1).max(min_pairs));
            let partial_length = kv_head_count * span.count_chunks() * self.geometry.get_partial_length();
            // Whole rounds of tasks end at the same time on all threads.
            let fill_rounds = |task_count: usize| (task_count / required_count).max(1) * required_count;
            let chunk_task_count =
                fill_rounds(preferred_count.min(span.count_chunks() / MIN_TASK_CHUNKS)).min(span.count_chunks());
            // Each task converts all latent keys that it reads, which makes a division by heads the slower one.
            let has_even_chunks =
                is_selected && span.count_chunks().next_multiple_of(required_count) <= span.count_chunks() * 3 / 2;
            let divides_chunks = span.row_count == 1
                && thread_count > 1
                && chunk_task_count > 1
                && (heads_per_kv_head < MIN_TASK_QUERIES || span.count_chunks() >= preferred_count || has_even_chunks)
                && divided_head_count + kv_head_count <= MAX_DIVIDED_HEADS
                && self.partial_length + partial_length <= max_partial_length;
            let (division, tasks_per_kv_head) = if divides_chunks {
                let division =
                    Division::Chunks { partial_offset: self.partial_length, first_divided_head: divided_head_count };
                divided_head_count += kv_head_count;
                self.partial_length += partial_length;
                (division, chunk_task_count)
            } else {
                let query_count = span.row_count * heads_per_kv_head;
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
            Division::Chunks { .. } => {
                (0..1, 0..head_count, divide_range(job.span.count_chunks(), job.tasks_per_kv_head, part))
            }
        };
        Task { job, kv_head, rows, heads: first_head + heads.start..first_head + heads.end, chunks }
    }
}
