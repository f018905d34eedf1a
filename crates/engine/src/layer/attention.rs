//! Divides attention over the cache into tasks of similar cost.
//!
//! A task covers some rows, some query heads of one KV head, and either the whole context or a run of its chunks.
//! The kernels give the same bits for every such division.

use super::LayerContext;
use crate::ComputePool;
use crate::arena::Arena;
use crate::batch::Span;
use crate::kv_cache::{KvGeometry, LayerCache};
use crate::rows::Rows;
use arrayvec::ArrayVec;
use layerpool_kernels::{
    AttentionQueries, CHUNK_POSITIONS, compute_attention, compute_attention_chunks, merge_attention_chunks,
};
use std::ops::Range;

/// Each key that a task loads is used by about this many queries (rows times heads) of a prompt.
const QUERIES_PER_TASK: usize = 96;

/// A single row's context is split by chunks from this many chunks per thread; below it, by heads.
const MIN_CHUNKS_PER_THREAD: usize = 2;

/// Several tasks for each thread let work stealing even out the threads.
const TASKS_PER_THREAD: usize = 4;

/// A row whose partial results exceed this has enough heads to be split by heads alone.
const MAX_PARTIAL_BYTES: usize = 4 << 20;

/// The most jobs in one phase. A larger batch takes several phases.
const MAX_JOB_COUNT: usize = 32;

/// Room for the partial results of two rows at `context_limit`, with one buffer row per KV head and chunk.
pub(crate) fn take_partials<'a>(arena: &mut Arena<'a>, geometry: &KvGeometry, context_limit: u32) -> Rows<'a, f32> {
    let length = geometry.shape.get_partial_length(geometry.heads_per_kv_head);
    let chunk_count = 2 * geometry.kv_head_count * (context_limit as usize).div_ceil(CHUNK_POSITIONS);
    arena.take_rows(1, chunk_count.min(MAX_PARTIAL_BYTES / (length * size_of::<f32>())) * length)
}

pub(super) fn attend_rows(context: &mut LayerContext, mut arena: Arena, queries: &Rows<f32>, output: &mut Rows<f32>) {
    let partials = take_partials(&mut arena, &context.cache.geometry, context.config.context_limit);
    let attention =
        Attention { cache: &context.cache, scale: context.config.attention_scale, queries, output, partials };
    attention.run_spans(context.pool, context.batch.list_spans());
}

/// The operands of one layer's attention.
pub(crate) struct Attention<'a, 'b> {
    pub cache: &'a LayerCache<'a>,
    pub scale: f32,
    pub queries: &'a Rows<'a, f32>,
    pub output: &'a mut Rows<'b, f32>,
    pub partials: Rows<'a, f32>,
}

/// The tasks of one span: `tasks_per_kv_head` for each KV head.
struct Job<'a> {
    span: Span<'a>,
    division: Division,
    tasks_per_kv_head: usize,
    first_task: usize,
}

#[derive(Clone, Copy)]
enum Division {
    /// Tasks write their rows and heads of the output.
    Queries { rows_per_task: usize, head_part_count: usize },
    /// Tasks write partial results of a single row, which a second phase merges.
    Chunks { chunk_count: usize, partial_offset: usize },
}

impl Attention<'_, '_> {
    /// `spans` cover disjoint rows.
    pub fn run_spans<'s>(&self, pool: &mut ComputePool, spans: impl Iterator<Item = Span<'s>>) {
        let geometry = &self.cache.geometry;
        // The threads that must share one KV head.
        let thread_count = pool.get_thread_count().div_ceil(geometry.kv_head_count);
        let mut jobs = ArrayVec::<Job, MAX_JOB_COUNT>::new();
        let (mut task_count, mut partial_length) = (0, 0);
        for span in spans.flat_map(|span| split_short_span(span, thread_count)) {
            let chunk_count = span.start_position / CHUNK_POSITIONS + 1;
            let span_length = geometry.kv_head_count * chunk_count * self.get_chunk_length();
            let splits_chunks = span.row_count == 1
                && !geometry.kv_head_count.is_multiple_of(pool.get_thread_count())
                && chunk_count >= MIN_CHUNKS_PER_THREAD * thread_count
                && span_length <= self.partials.get_width();
            if jobs.is_full() || (splits_chunks && partial_length + span_length > self.partials.get_width()) {
                self.run_jobs(pool, &jobs, task_count);
                jobs.clear();
                (task_count, partial_length) = (0, 0);
            }
            let (division, tasks_per_kv_head) = if splits_chunks {
                let division = Division::Chunks { chunk_count, partial_offset: partial_length };
                partial_length += span_length;
                (division, chunk_count.min(TASKS_PER_THREAD * thread_count))
            } else {
                let rows_per_task = (QUERIES_PER_TASK / geometry.heads_per_kv_head)
                    .min(span.row_count / (TASKS_PER_THREAD * thread_count))
                    .max(1);
                let row_part_count = span.row_count.div_ceil(rows_per_task);
                let head_part_count = thread_count.div_ceil(row_part_count).min(geometry.heads_per_kv_head);
                (Division::Queries { rows_per_task, head_part_count }, row_part_count * head_part_count)
            };
            jobs.push(Job { span, division, tasks_per_kv_head, first_task: task_count });
            task_count += geometry.kv_head_count * tasks_per_kv_head;
        }
        self.run_jobs(pool, &jobs, task_count);
    }

    /// The partial results of one KV head and chunk.
    fn get_chunk_length(&self) -> usize {
        self.cache.geometry.shape.get_partial_length(self.cache.geometry.heads_per_kv_head)
    }

    fn run_jobs(&self, pool: &mut ComputePool, jobs: &[Job], task_count: usize) {
        let isa = pool.get_isa();
        let KvGeometry { shape, value_width, kv_head_count, heads_per_kv_head, .. } = self.cache.geometry;
        let get_partial_range = |partial_offset: usize, chunk_count: usize, kv_head: usize, chunks: &Range<usize>| {
            let get_index = |chunk| partial_offset + (kv_head * chunk_count + chunk) * self.get_chunk_length();
            get_index(chunks.start)..get_index(chunks.end)
        };
        pool.run_tasks(task_count, &|task_index| {
            let job = &jobs[jobs.partition_point(|job| job.first_task <= task_index) - 1];
            let kv_head = (task_index - job.first_task) / job.tasks_per_kv_head;
            let part = (task_index - job.first_task) % job.tasks_per_kv_head;
            let pages = self.cache.get_pages(kv_head, job.span.page_table);
            let first_head = kv_head * heads_per_kv_head;
            match job.division {
                Division::Queries { rows_per_task, head_part_count } => {
                    let first_row = part / head_part_count * rows_per_task;
                    let rows = first_row..job.span.row_count.min(first_row + rows_per_task);
                    let heads = divide_range(heads_per_kv_head, head_part_count, part % head_part_count);
                    let heads = first_head + heads.start..first_head + heads.end;
                    // SAFETY: the output is borrowed exclusively, and only this task has these rows and heads.
                    let output =
                        unsafe { self.output.get_output(job.span.first_row + first_row, heads.start * value_width) };
                    compute_attention(isa, &pages, &self.select_queries(&job.span, rows, heads), output);
                }
                Division::Chunks { chunk_count, partial_offset } => {
                    let chunks = divide_range(chunk_count, job.tasks_per_kv_head, part);
                    let range = get_partial_range(partial_offset, chunk_count, kv_head, &chunks);
                    // SAFETY: each job has its own range, and within it only this task has this KV head and chunks.
                    let partials = unsafe { self.partials.get_part(0, range) };
                    let queries = self.select_queries(&job.span, 0..1, first_head..first_head + heads_per_kv_head);
                    compute_attention_chunks(isa, &pages, &queries, chunks, partials);
                }
            }
        });
        if jobs.iter().any(|job| matches!(job.division, Division::Chunks { .. })) {
            pool.run_tasks(jobs.len() * kv_head_count, &|task_index| {
                let (job, kv_head) = (&jobs[task_index / kv_head_count], task_index % kv_head_count);
                if let Division::Chunks { chunk_count, partial_offset } = job.division {
                    let range = get_partial_range(partial_offset, chunk_count, kv_head, &(0..chunk_count));
                    let width = heads_per_kv_head * value_width;
                    // SAFETY: the output is borrowed exclusively, and only this task has this row and KV head.
                    let output =
                        unsafe { self.output.get_part(job.span.first_row, kv_head * width..(kv_head + 1) * width) };
                    merge_attention_chunks(isa, shape, &self.partials.as_slice()[range], output);
                }
            });
        }
    }

    /// `rows` count from the start of `span`.
    fn select_queries(&self, span: &Span, rows: Range<usize>, heads: Range<usize>) -> AttentionQueries<'_> {
        let row_stride = self.queries.get_width();
        let start = (span.first_row + rows.start) * row_stride + heads.start * self.cache.geometry.key_width;
        AttentionQueries {
            values: &self.queries.as_slice()[start..],
            row_stride,
            row_count: rows.len(),
            head_count: heads.len(),
            first_position: span.start_position + rows.start,
            scale: self.scale,
        }
    }
}

/// A span with fewer rows than threads becomes single rows, whose contexts can be split.
fn split_short_span(span: Span<'_>, thread_count: usize) -> impl Iterator<Item = Span<'_>> {
    let row_count = if span.row_count < thread_count { 1 } else { span.row_count };
    (0..span.row_count).step_by(row_count).map(move |offset| Span {
        first_row: span.first_row + offset,
        row_count,
        start_position: span.start_position + offset,
        page_table: span.page_table,
    })
}

/// Part `part` of `0..length` in `part_count` nearly equal parts.
fn divide_range(length: usize, part_count: usize, part: usize) -> Range<usize> {
    length * part / part_count..length * (part + 1) / part_count
}
