//! Runs the tasks of an attention plan on one layer's cache.

use super::LayerContext;
use super::attention_plan::{AttentionPlan, Division, Job, Task};
use crate::ComputePool;
use crate::arena::Arena;
use crate::kv_cache::{KvGeometry, LayerCache};
use crate::pool::Share;
use crate::rows::Rows;
use layerpool_kernels::{
    AttentionQueries, CHUNK_POSITIONS, PAGE_POSITIONS, compute_attention, compute_attention_chunks,
    merge_attention_chunks,
};
use std::ops::Range;

const CHUNK_PAGES: usize = CHUNK_POSITIONS / PAGE_POSITIONS;

pub(super) fn attend_rows(context: &mut LayerContext, mut arena: Arena, queries: &Rows<f32>, output: &mut Rows<f32>) {
    let (plan, scale) = (context.attention_plan, context.config.attention_scale);
    let partials = arena.take_rows(1, plan.partial_length);
    Attention { plan, cache: &context.cache, scale, queries, output, partials }.run_tasks(context.pool);
}

/// The first chunk that a thread reads. The kernels prefetch the following ones.
pub(super) fn locate_pages<'a>(plan: &AttentionPlan, cache: &'a LayerCache, share: Share) -> [&'a [u8]; CHUNK_PAGES] {
    let mut ranges = [&[][..]; CHUNK_PAGES];
    if let Some(task_index) = share.select_tasks(plan.task_count).next() {
        let Task { job, kv_head, chunks, .. } = plan.get_task(task_index);
        let page_count = (job.span.start_position + job.span.row_count).div_ceil(PAGE_POSITIONS);
        for (range, &page) in ranges.iter_mut().zip(&job.span.page_table[chunks.start * CHUNK_PAGES..page_count]) {
            *range = cache.get_main_part(kv_head, page);
        }
    }
    ranges
}

/// The operands of one layer's attention.
pub(crate) struct Attention<'a, 'b> {
    pub plan: &'a AttentionPlan<'a>,
    pub cache: &'a LayerCache<'a>,
    pub scale: f32,
    pub queries: &'a Rows<'a, f32>,
    pub output: &'a mut Rows<'b, f32>,
    /// One row of `plan.partial_length` values.
    pub partials: Rows<'a, f32>,
}

impl Attention<'_, '_> {
    pub fn run_tasks(&self, pool: &mut ComputePool) {
        let (isa, plan) = (pool.get_isa(), self.plan);
        let KvGeometry { shape, key_width, value_width, kv_head_count, heads_per_kv_head } = plan.geometry;
        pool.run_tasks(plan.task_count, &move |task_index| {
            let Task { job, kv_head, rows, heads, chunks } = plan.get_task(task_index);
            let (first_row, row_stride) = (job.span.first_row + rows.start, self.queries.get_width());
            let pages = self.cache.get_pages(kv_head, job.span.page_table);
            let queries = AttentionQueries {
                values: &self.queries.as_slice()[first_row * row_stride + heads.start * key_width..],
                row_stride,
                row_count: rows.len(),
                head_count: heads.len(),
                first_position: job.span.start_position + rows.start,
                scale: self.scale,
            };
            match self.locate_partials(job, kv_head, chunks.clone()) {
                Some(range) => {
                    // SAFETY: each job has its own range, and within it only this task has this KV head and chunks.
                    let partials = unsafe { self.partials.get_part(0, range) };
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
                if let Some(range) = self.locate_partials(job, kv_head, 0..job.span.count_chunks()) {
                    let width = heads_per_kv_head * value_width;
                    // SAFETY: the output is borrowed exclusively, and only this task has this row and KV head.
                    let output =
                        unsafe { self.output.get_part(job.span.first_row, kv_head * width..(kv_head + 1) * width) };
                    merge_attention_chunks(isa, shape, &self.partials.as_slice()[range], output);
                }
            });
        }
    }

    /// `None` if the job is not divided by chunks.
    fn locate_partials(&self, job: &Job, kv_head: usize, chunks: Range<usize>) -> Option<Range<usize>> {
        let Division::Chunks { partial_offset } = job.division else { return None };
        let length = self.plan.geometry.get_partial_length();
        let get_index = |chunk| partial_offset + (kv_head * job.span.count_chunks() + chunk) * length;
        Some(get_index(chunks.start)..get_index(chunks.end))
    }
}
