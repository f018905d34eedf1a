//! Runs the tasks of an attention plan on one layer's cache.

use super::LayerContext;
use super::attention_plan::{AttentionPlan, Division, Job, MAX_DIVIDED_HEADS, Task};
use crate::ComputePool;
use crate::arena::Arena;
use crate::kv_cache::{KvGeometry, LayerCache};
use crate::pool::Share;
use crate::rows::Rows;
use layerpool_kernels::{
    AttentionQueries, CHUNK_POSITIONS, PAGE_POSITIONS, accumulate_attention_chunks, compute_attention,
    compute_attention_chunks, merge_attention_chunks,
};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

const CHUNK_PAGES: usize = CHUNK_POSITIONS / PAGE_POSITIONS;

pub(super) fn attend_rows(
    context: &mut LayerContext,
    mut arena: Arena,
    sinks: &[f32],
    queries: &Rows<f32>,
    output: &mut Rows<f32>,
) {
    let (plan, scale) = (context.attention_plan, context.config.attention_scale);
    let partials = arena.take_rows(1, plan.partial_length);
    let get_selection = &|row| context.batch.get_selection(row);
    Attention { plan, cache: &context.cache, get_selection, scale, sinks, queries, output, partials }
        .run_tasks(context.pool);
}

/// The first chunk that a thread reads. The kernels prefetch the following ones.
pub(super) fn locate_pages<'a>(plan: &AttentionPlan, cache: &'a LayerCache, share: Share) -> [&'a [u8]; CHUNK_PAGES] {
    let mut ranges = [&[][..]; CHUNK_PAGES];
    if let Some(task_index) = share.select_tasks(plan.task_count).next() {
        let Task { job, kv_head, chunks, .. } = plan.get_task(task_index);
        let page_count = (job.span.start_position + job.span.row_count).div_ceil(PAGE_POSITIONS);
        for (range, &page) in ranges.iter_mut().zip(&job.span.page_table[chunks.start * CHUNK_PAGES..page_count]) {
            *range = cache.attention.get_page(kv_head, page as usize);
        }
    }
    ranges
}

/// The operands of one layer's attention.
pub(crate) struct Attention<'a, 'b> {
    pub plan: &'a AttentionPlan<'a>,
    pub cache: &'a LayerCache<'a>,
    /// Takes the row of a job that `is_selected`.
    pub get_selection: &'a (dyn Fn(usize) -> &'a [u32] + Sync),
    pub scale: f32,
    /// Empty, or one for each head.
    pub sinks: &'a [f32],
    pub queries: &'a Rows<'a, f32>,
    pub output: &'a mut Rows<'b, f32>,
    /// One row of `plan.partial_length` values.
    pub partials: Rows<'a, f32>,
}

impl Attention<'_, '_> {
    pub fn run_tasks(&self, pool: &mut ComputePool) {
        let (isa, plan) = (pool.get_isa(), self.plan);
        let KvGeometry { shape, value_width, kv_head_count, .. } = plan.geometry;
        // For each divided head, the leading chunks that are merged in its first partial result. A thread takes adjacent
        // tasks in order, so most tasks extend that result instead of writing one for each chunk.
        let merged_counts = &[const { AtomicUsize::new(0) }; MAX_DIVIDED_HEADS];
        pool.run_tasks(plan.task_count, &move |task_index| {
            let Task { job, kv_head, rows, heads, chunks } = plan.get_task(task_index);
            if heads.is_empty() {
                return;
            }
            let first_row = job.span.first_row + rows.start;
            let pages = self.cache.attention.get_pages(kv_head, job.span.page_table);
            let pages = if job.is_selected {
                let positions = (self.get_selection)(first_row);
                pages.select_positions(positions).skip_first_position(plan.skips_first_position && positions[0] == 0)
            } else {
                pages.skip_first_position(plan.skips_first_position)
            };
            let queries = self.select_queries(job, rows, heads.clone());
            match self.locate_partials(job, kv_head) {
                Some((head, locate_chunks)) if merged_counts[head].load(Ordering::Acquire) == chunks.start => {
                    // SAFETY: each head has its own range. Its first partial result is accessed only by the task that
                    // starts at `merged_counts[head]`, until that task advances the count.
                    let partial = unsafe { self.partials.get_part(0, locate_chunks(0..1)) };
                    accumulate_attention_chunks(isa, &pages, &queries, chunks.clone(), partial);
                    merged_counts[head].store(chunks.end, Ordering::Release);
                }
                Some((_, locate_chunks)) => {
                    // SAFETY: only this task has this head and these chunks, which follow the leading ones.
                    let partials = unsafe { self.partials.get_part(0, locate_chunks(chunks.clone())) };
                    compute_attention_chunks(isa, &pages, &queries, chunks, partials);
                }
                None => {
                    // SAFETY: the output is borrowed exclusively, and only this task has these rows and heads.
                    let output = unsafe { self.output.get_output(first_row, heads.start * value_width) };
                    compute_attention(isa, &pages, &queries, output);
                }
            }
        });
        if plan.partial_length > 0 {
            pool.run_tasks(plan.jobs.len() * kv_head_count, &move |task_index| {
                let (job, kv_head) = (&plan.jobs[task_index / kv_head_count], task_index % kv_head_count);
                if let Some((head, locate_chunks)) = self.locate_partials(job, kv_head) {
                    let separate_chunks = merged_counts[head].load(Ordering::Acquire)..job.span.count_chunks();
                    let partials =
                        [0..1, separate_chunks].map(|chunks| &self.partials.as_slice()[locate_chunks(chunks)]);
                    let heads = plan.geometry.get_query_heads(kv_head);
                    // SAFETY: the output is borrowed exclusively, and only this task has these rows and this KV head.
                    let output = unsafe { self.output.get_output(job.span.first_row, heads.start * value_width) };
                    let queries = self.select_queries(job, 0..job.span.row_count, heads);
                    merge_attention_chunks(isa, shape, &queries, &partials, output);
                }
            });
        }
    }

    /// `rows` count from the start of the job's span.
    fn select_queries(&self, job: &Job, rows: Range<usize>, heads: Range<usize>) -> AttentionQueries<'_> {
        let (first_row, row_stride) = (job.span.first_row + rows.start, self.queries.get_width());
        AttentionQueries {
            values: &self.queries.as_slice()[first_row * row_stride + heads.start * self.plan.geometry.key_width..],
            row_stride,
            row_count: rows.len(),
            head_count: heads.len(),
            first_position: job.span.start_position + rows.start,
            scale: self.scale,
            sinks: self.sinks.get(heads).unwrap_or_default(),
        }
    }

    /// The index of the divided head, and a map from its chunks to their range in `partials`. `None` if the job is not
    /// divided by chunks.
    fn locate_partials(&self, job: &Job, kv_head: usize) -> Option<(usize, impl Fn(Range<usize>) -> Range<usize>)> {
        let Division::Chunks { partial_offset, first_divided_head, leading_chunk_count } = job.division else {
            return None;
        };
        let (geometry, row_count) = (&self.plan.geometry, job.span.row_count);
        // The leading chunks share the first partial result.
        let count_partials =
            move |chunk_count: usize| chunk_count.min(1) + chunk_count.saturating_sub(leading_chunk_count);
        let start =
            partial_offset + kv_head * count_partials(job.span.count_chunks()) * geometry.get_partial_length(row_count);
        let length = geometry.shape.get_partial_length(row_count * geometry.get_query_heads(kv_head).len());
        Some((first_divided_head + kv_head, move |chunks: Range<usize>| {
            start + count_partials(chunks.start) * length..start + count_partials(chunks.end) * length
        }))
    }
}
