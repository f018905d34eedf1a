//! The integer sums of a block's terms in one batch, and the products that add to them. See `journal/exact-terms.md`.

use super::LayerContext;
use crate::ComputePool;
use crate::arena::Arena;
use crate::pool::{Share, divide_range};
use crate::product::{TaskSplit, round_group_limit};
use crate::profile::MAX_BATCH_ROWS;
use crate::rows::Rows;
use layerpool_kernels::{
    Isa, MatrixInput, MatrixShape, SumLocks, TermOutput, TermTarget, add_matrix_terms, add_rounded_term,
    compute_mean_magnitude,
};
use layerpool_model::ModelConfig;
use std::sync::atomic::{AtomicBool, Ordering};

/// A unit is this many powers of two below the residual's magnitude. Quantized matrices round their inputs to 8 bits,
/// which hides a coarser rounding of their terms.
const QUANTIZED_FRACTION_BITS: u32 = 12;
const FLOAT_FRACTION_BITS: u32 = 16;

/// Keeps units normal numbers in a model whose `norm_epsilon` is zero.
const MIN_MAGNITUDE: f32 = 1e-10;

/// Rows of a multiple of 4 KiB would compete for the same cache sets.
const PADDING_COLUMNS: usize = 8;

/// The sums of a panel stay cached while its thread passes over all products. Each further panel restarts the prefetching
/// of every product.
const MAX_PANEL_BYTES: usize = 8 << 20;

/// A task among several products reads up to this many weight bytes, as long as each thread's panel has tasks to steal.
const MAX_TASK_BYTES: usize = 256 << 10;
const MIN_PANEL_TASKS: usize = 6;

/// The power of two to whose multiples the terms of a row are rounded. NaN unless `residual` is finite.
///
/// The mean magnitude is near the RMS, except that a few massive activations hardly raise it. Below the square root of
/// `norm_epsilon`, a norm no longer amplifies the residual.
fn choose_unit(isa: Isa, config: &ModelConfig, residual: &[f32], is_quantized: bool) -> f32 {
    const EXPONENT_MASK: u32 = f32::INFINITY.to_bits();
    let mut magnitude = f32::INFINITY;
    for stream in residual.chunks_exact(config.hidden_size) {
        let stream_magnitude = compute_mean_magnitude(isa, stream);
        if !stream_magnitude.is_finite() {
            return f32::NAN;
        }
        magnitude = magnitude.min(stream_magnitude);
    }
    let magnitude = magnitude.max(config.norm_epsilon.sqrt()).max(MIN_MAGNITUDE);
    let fraction_bits = if is_quantized { QUANTIZED_FRACTION_BITS } else { FLOAT_FRACTION_BITS };
    f32::from_bits(magnitude.to_bits() & EXPONENT_MASK) / (1 << fraction_bits) as f32
}

pub(super) struct BlockSums<'a> {
    /// Each row is followed by `PADDING_COLUMNS`.
    pub values: Rows<'a, i64>,
    /// One column, as in `TermSums`. `record_invalid_rows` adds the rows that a term has made invalid.
    pub units: Rows<'a, f32>,
    /// One for each row, for a product that has all rows in order.
    row_targets: Rows<'a, TermTarget>,
    invalid_rows: [AtomicBool; MAX_BATCH_ROWS],
}

/// The held terms of one output or down matrix, with their input rows.
pub(super) struct TermProduct<'a> {
    pub shape: MatrixShape,
    pub packed: &'a [u8],
    pub input: MatrixInput<'a>,
    /// `None` if the product has all rows in order, with the weights of `start_block`.
    pub targets: Option<&'a [TermTarget]>,
}

/// The tasks of products that add to the same sums. A task has some groups of one product. Consecutive tasks pass
/// over a *panel* of groups in all products, so that each thread has its own columns of the sums until it steals.
pub(super) struct TermTasks {
    split: TaskSplit,
    panel_count: usize,
    product_count: usize,
}

impl TermTasks {
    /// `shape` is that of the widest product, and each product has about `input_row_count` rows.
    pub fn new(shape: &MatrixShape, input_row_count: usize, product_count: usize, thread_count: usize) -> Self {
        let mut split = TaskSplit::new(shape, input_row_count);
        if product_count > 1 {
            let group_limit = (MAX_TASK_BYTES / shape.get_group_bytes())
                .min(shape.get_group_count() / (MIN_PANEL_TASKS * thread_count));
            let group_limit = round_group_limit(group_limit, shape.count_concurrent_groups(input_row_count));
            split = TaskSplit::with_group_limit(shape.get_group_count(), group_limit);
        }
        let sum_bytes =
            (input_row_count * product_count).min(MAX_BATCH_ROWS) * shape.get_row_count() * size_of::<i64>();
        let panel_count = sum_bytes.div_ceil(MAX_PANEL_BYTES).next_multiple_of(thread_count).clamp(1, split.task_count);
        Self { split, panel_count, product_count }
    }

    /// The product and the task of `split`.
    fn locate_task(&self, task_index: usize) -> (usize, usize) {
        let panel = ((task_index / self.product_count + 1) * self.panel_count - 1) / self.split.task_count;
        let tasks = divide_range(self.split.task_count, self.panel_count, panel);
        let index = task_index - tasks.start * self.product_count;
        (index / tasks.len(), tasks.start + index % tasks.len())
    }

    /// The product and the group with which a thread starts.
    pub fn locate_share(&self, share: Share) -> Option<(usize, usize)> {
        let (product, task) = self.locate_task(share.select_tasks(self.product_count * self.split.task_count).next()?);
        Some((product, self.split.get_groups(task).start))
    }
}

impl<'a> BlockSums<'a> {
    pub fn take_from_arena(arena: &mut Arena<'a>, row_count: usize, width: usize) -> Self {
        Self {
            values: arena.take_rows(row_count, width + PADDING_COLUMNS),
            units: arena.take_rows(row_count, 1),
            row_targets: arena.take_rows(row_count, 1),
            invalid_rows: [const { AtomicBool::new(false) }; _],
        }
    }

    /// For terms of `row` that the residual receives with `weight`.
    pub fn create_target(&self, row: usize, weight: f32) -> TermTarget {
        TermTarget { row: row as u32, scale: weight / self.units.get_row(row)[0] }
    }

    /// Sums of zero, with the units of the batch's residuals. `compute_weight` gives the weight with which a row's residual
    /// receives the attention output or the dense network.
    pub fn start_block(
        context: &mut LayerContext,
        arena: &mut Arena<'a>,
        is_quantized: bool,
        compute_weight: impl Fn(usize) -> f32 + Sync,
    ) -> Self {
        let (isa, config, row_count) = (context.pool.get_isa(), context.config, context.batch.get_rows().len());
        let mut sums = Self::take_from_arena(arena, row_count, config.hidden_size);
        let rows = (context.batch.get_residuals(), &mut sums.values, (&mut sums.units, &mut sums.row_targets));
        context.pool.map_rows(row_count, rows, |row, (residual, values, (unit, target))| {
            unit[0] = choose_unit(isa, config, residual, is_quantized);
            target[0] = TermTarget { row: row as u32, scale: compute_weight(row) / unit[0] };
            values.fill(0);
        });
        sums
    }

    /// Adds the vectors that `list_biases` gives for each row, each as one term with its weight.
    pub fn add_biases<'b, I: IntoIterator<Item = (&'b [f32], f32)>>(
        &mut self,
        pool: &mut ComputePool,
        list_biases: impl Fn(usize) -> I + Sync,
    ) {
        let Self { values, units, invalid_rows, .. } = self;
        pool.map_rows(values.get_row_count(), values, |row, sums| {
            for (bias, weight) in list_biases(row) {
                if !add_rounded_term(sums, bias, weight / units.get_row(row)[0]) {
                    invalid_rows[row].store(true, Ordering::Relaxed);
                }
            }
        });
    }

    /// Adds the terms of the products of `tasks`, in one phase. `get_product` gives `None` for one without terms.
    pub fn add_products<'b>(
        &mut self,
        pool: &mut ComputePool,
        term_columns: usize,
        tasks: &TermTasks,
        get_product: impl Fn(usize) -> Option<TermProduct<'b>> + Sync,
    ) {
        let (isa, Self { values, row_targets, invalid_rows, .. }) = (pool.get_isa(), &*self);
        let locks = (tasks.product_count > 1 && pool.get_thread_count() > 1).then(SumLocks::default);
        pool.run_tasks(tasks.product_count * tasks.split.task_count, &|task_index| {
            let (product, task) = tasks.locate_task(task_index);
            let Some(TermProduct { shape, packed, input, targets }) = get_product(product) else { return };
            let targets = targets.unwrap_or(row_targets.as_slice());
            // SAFETY: the sums are borrowed exclusively, and only tasks of several products, which have `locks`, share groups.
            let sums = unsafe { values.get_sums(&invalid_rows[..values.get_row_count()], locks.as_ref()) };
            let (groups, output) = (tasks.split.get_groups(task), TermOutput { sums, targets, term_columns });
            add_matrix_terms(isa, &shape, packed, groups, input, output);
        });
    }

    /// Ends the block.
    pub fn record_invalid_rows(&mut self) {
        for (unit, is_invalid) in self.units.as_mut_slice().iter_mut().zip(&mut self.invalid_rows) {
            if std::mem::take(is_invalid.get_mut()) {
                *unit = f32::NAN;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_kernels::TensorType;
    use std::collections::BTreeSet;

    #[test]
    fn tasks_cover_each_part_of_each_product_once() {
        for (row_count, product_count, thread_count) in [(32, 3, 8), (6144, 1, 5), (6144, 139, 1), (4000, 8, 7)] {
            let shape = MatrixShape::new(TensorType::Q8_0, row_count, 384).unwrap();
            let tasks = TermTasks::new(&shape, 30, product_count, thread_count);
            let part_count = tasks.split.task_count;
            let located = Vec::from_iter((0..product_count * part_count).map(|index| tasks.locate_task(index)));
            assert_eq!(
                BTreeSet::from_iter(located.iter().copied()),
                BTreeSet::from_iter((0..located.len()).map(|index| (index / part_count, index % part_count)))
            );
        }
    }
}
