//! Matrix products, split over the pool by output columns.

use crate::ComputePool;
use crate::arena::Arena;
use crate::layout::Matrix;
use crate::pool::{Share, divide_range};
use crate::rows::{RowSet, Rows};
use layerpool_kernels::{
    GROUP_ROWS, INPUT_BLOCK_COLUMNS, InputBlock, Isa, MatrixInput, MatrixShape, apply_rms_norm, choose_block_stride,
    multiply_matrix, quantize_input,
};
use std::ops::Range;

/// A task reads about this many weight bytes: a microsecond or two, which bounds the imbalance at a phase's end.
const TASK_BYTES: usize = 32 << 10;

/// With this many input rows in a task, arithmetic hides the reading of weights even if every thread reads them all.
const MIN_BLOCK_ROWS: usize = 32;

/// Larger weights are read once, because they would not stay in the last-level cache for the other blocks of rows.
const MAX_BLOCKED_BYTES: usize = 8 << 20;

/// The rows that a matrix is multiplied with, as values for float matrices and as blocks for quantized ones.
pub(crate) struct InputRows<'a> {
    pub values: Rows<'a, f32>,
    /// Empty rows if the width is not a whole number of blocks, in which case no quantized matrix fits.
    pub blocks: Rows<'a, InputBlock>,
}

impl<'a> InputRows<'a> {
    pub fn take_from_arena(arena: &mut Arena<'a>, row_count: usize, width: usize) -> Self {
        Self::take_with_stride(arena, row_count, width, choose_block_stride(width))
    }

    /// Rows with no padding between them, so that they can also be read as narrower rows.
    pub fn take_unpadded(arena: &mut Arena<'a>, row_count: usize, width: usize) -> Self {
        Self::take_with_stride(arena, row_count, width, width / INPUT_BLOCK_COLUMNS)
    }

    fn take_with_stride(arena: &mut Arena<'a>, row_count: usize, width: usize, block_stride: usize) -> Self {
        let block_count = if width.is_multiple_of(INPUT_BLOCK_COLUMNS) { block_stride } else { 0 };
        Self { values: arena.take_rows(row_count, width), blocks: arena.take_rows(row_count, block_count) }
    }

    pub fn select_all(&self) -> MatrixInput<'_> {
        self.select_range(0..self.values.get_row_count())
    }

    pub fn select_range(&self, rows: Range<usize>) -> MatrixInput<'_> {
        MatrixInput {
            values: self.values.get_rows(rows.clone()),
            blocks: self.blocks.get_rows(rows),
            block_stride: self.blocks.get_width(),
            row_indices: None,
        }
    }

    /// Makes the blocks equal the values.
    pub fn quantize_rows(&mut self, pool: &mut ComputePool) {
        let isa = pool.get_isa();
        pool.map_rows(self.values.get_row_count(), self, |_, mut row| row.quantize_values(isa));
    }
}

pub(crate) struct InputRow<'a> {
    pub values: &'a mut [f32],
    blocks: &'a mut [InputBlock],
}

impl InputRow<'_> {
    pub fn quantize_values(&mut self, isa: Isa) {
        if !self.blocks.is_empty() {
            quantize_input(isa, self.values, self.blocks);
        }
    }

    /// Sets the row to the RMS norm of `source`.
    pub fn store_normalized(&mut self, isa: Isa, source: &[f32], norm_weights: &[f32], epsilon: f32) {
        apply_rms_norm(isa, source, norm_weights, epsilon, self.values);
        self.quantize_values(isa);
    }
}

impl<'b> RowSet for &'b mut InputRows<'_> {
    type Row = InputRow<'b>;

    unsafe fn take_row(&self, row: usize) -> Self::Row {
        let InputRows { values, blocks } = &**self;
        // SAFETY: both buffers are borrowed exclusively for `'b`, and the caller takes each row once.
        unsafe {
            InputRow {
                values: values.get_part(row, 0..values.get_width()),
                blocks: blocks.get_part(row, 0..blocks.get_width()),
            }
        }
    }
}

/// The division of one matrix into tasks.
#[derive(Clone, Copy)]
pub(crate) struct TaskSplit {
    group_count: usize,
    groups_per_task: usize,
    pub task_count: usize,
}

impl TaskSplit {
    pub fn new(shape: &MatrixShape, input_row_count: usize) -> Self {
        let group_limit =
            round_group_limit(TASK_BYTES / shape.get_group_bytes(), shape.count_concurrent_groups(input_row_count));
        Self::with_group_limit(shape.get_group_count(), group_limit)
    }

    /// A task has at least one group, and otherwise at most `group_limit`.
    pub fn with_group_limit(group_count: usize, group_limit: usize) -> Self {
        let groups_per_task = group_limit.max(1);
        Self { group_count, groups_per_task, task_count: group_count.div_ceil(groups_per_task) }
    }

    pub fn get_groups(&self, task_index: usize) -> Range<usize> {
        task_index * self.groups_per_task..self.group_count.min((task_index + 1) * self.groups_per_task)
    }
}

/// The largest multiple of `concurrent_count` within `group_limit`, and at least `concurrent_count`.
pub(crate) fn round_group_limit(group_limit: usize, concurrent_count: usize) -> usize {
    (group_limit / concurrent_count).max(1) * concurrent_count
}

/// The weights with which a thread starts `multiply_matrices` on one row and `matrices`, which are adjacent in memory.
pub(crate) fn locate_share<'a, const N: usize>(weights: &'a [u8], matrices: [&Matrix; N], share: Share) -> &'a [u8] {
    let splits = matrices.map(|matrix| TaskSplit::new(&matrix.shape, 1));
    let tasks = share.select_tasks(splits.iter().map(|split| split.task_count).sum());
    let [start, end] = [tasks.start, tasks.end].map(|task_index| {
        let (index, groups) = find_task(&splits, task_index);
        matrices[index].get_group_offset(groups.start.min(groups.end))
    });
    weights.get(start..end).unwrap_or_default()
}

/// The matrix and the groups of a task. An index past the last task gives an empty range of the last matrix.
fn find_task(splits: &[TaskSplit], mut task_index: usize) -> (usize, Range<usize>) {
    let mut index = 0;
    while index + 1 < splits.len() && task_index >= splits[index].task_count {
        task_index -= splits[index].task_count;
        index += 1;
    }
    (index, splits[index].get_groups(task_index))
}

/// Multiplies each matrix with `input` into its own output, in one phase. A large batch is also divided into one block
/// of rows per thread, so that a row stays in the cache of the core that runs its row phases.
pub(crate) fn multiply_matrices<const N: usize>(
    pool: &mut ComputePool,
    weights: &[u8],
    input: &InputRows,
    products: [(&Matrix, &mut Rows<'_, f32>); N],
) {
    let products = products.map(|(matrix, output)| {
        assert_eq!(matrix.shape.get_row_count(), output.get_width());
        (matrix.shape, matrix.get_packed(weights, 0), &*output, 0)
    });
    // SAFETY: each product has its own output, which is borrowed exclusively.
    unsafe { run_products(pool, input, products) }
}

/// Like `multiply_matrices`, into consecutive columns of one output.
pub(crate) fn multiply_side_by_side<const N: usize>(
    pool: &mut ComputePool,
    weights: &[u8],
    input: &InputRows,
    matrices: [&Matrix; N],
    output: &mut Rows<f32>,
    first_column: usize,
) {
    let (output, mut end_column) = (&*output, first_column);
    let products = matrices.map(|matrix| {
        let column = end_column;
        end_column += matrix.shape.get_row_count();
        (matrix.shape, matrix.get_packed(weights, 0), output, column)
    });
    assert!(end_column <= output.get_width());
    // SAFETY: the output is borrowed exclusively, and each product has its own columns.
    unsafe { run_products(pool, input, products) }
}

/// Each product has a packed matrix, an output and its first column there.
///
/// # Safety
/// Nothing else accesses the columns of a product.
unsafe fn run_products<const N: usize>(
    pool: &mut ComputePool,
    input: &InputRows,
    products: [(MatrixShape, &[u8], &Rows<f32>, usize); N],
) {
    let (isa, row_count) = (pool.get_isa(), input.values.get_row_count());
    let splits = products.each_ref().map(|(shape, ..)| TaskSplit::new(shape, row_count));
    let tasks_per_block: usize = splits.iter().map(|split| split.task_count).sum();
    let is_cached = products.iter().map(|(_, packed, ..)| packed.len()).sum::<usize>() <= MAX_BLOCKED_BYTES;
    let block_count = if is_cached { (row_count / MIN_BLOCK_ROWS).clamp(1, pool.get_phase_thread_count()) } else { 1 };
    pool.run_tasks(block_count * tasks_per_block, &move |task_index| {
        let rows = divide_range(row_count, block_count, task_index / tasks_per_block);
        let (index, groups) = find_task(&splits, task_index % tasks_per_block);
        let (shape, packed, output, first_column) = &products[index];
        // SAFETY: the output is borrowed exclusively, and only this task writes these rows' columns of `groups`.
        let output = unsafe { output.get_output(rows.start, first_column + groups.start * GROUP_ROWS) };
        multiply_matrix(isa, shape, packed, groups, input.select_range(rows), output);
    });
}

/// One matrix of a stack, with its input rows and the corner of its output.
pub(crate) struct StackProduct<'a> {
    pub matrix_index: usize,
    pub input: MatrixInput<'a>,
    pub first_row: usize,
    pub first_column: usize,
}

/// Computes `product_count` products with matrices of one stack, in one phase.
///
/// # Safety
/// The outputs of different products do not overlap, and none extends past the end of an output row.
pub(crate) unsafe fn multiply_stack<'a>(
    pool: &mut ComputePool,
    weights: &[u8],
    stack: &Matrix,
    output: &mut Rows<'_, f32>,
    product_count: usize,
    get_product: impl Fn(usize) -> StackProduct<'a> + Sync,
) {
    let mean_row_count = output.as_slice().len() / (product_count * stack.shape.get_row_count()).max(1);
    let (isa, split, output) = (pool.get_isa(), TaskSplit::new(&stack.shape, mean_row_count), &*output);
    pool.run_tasks(product_count * split.task_count, &move |task_index| {
        let product = get_product(task_index / split.task_count);
        let groups = split.get_groups(task_index % split.task_count);
        // SAFETY: products do not overlap, and within one only this task writes the columns of `groups`.
        let output = unsafe { output.get_output(product.first_row, product.first_column + groups.start * GROUP_ROWS) };
        let packed = stack.get_packed(weights, product.matrix_index);
        multiply_matrix(isa, &stack.shape, packed, groups, product.input, output);
    });
}

/// Rows of heads, each of which has its own matrix.
pub(crate) struct HeadRows<'a> {
    pub rows: InputRows<'a>,
    /// Row `h` has the indexes of head `h` when `rows` is read as one row for each head.
    indexes: Rows<'a, u32>,
}

impl<'a> HeadRows<'a> {
    pub fn take_from_arena(arena: &mut Arena<'a>, row_count: usize, head_count: usize, head_width: usize) -> Self {
        let rows = InputRows::take_unpadded(arena, row_count, head_count * head_width);
        Self { rows, indexes: arena.take_rows(head_count, row_count) }
    }

    /// Multiplies each head with its matrix, into the start of that head in `output`.
    pub fn multiply_heads(&mut self, pool: &mut ComputePool, weights: &[u8], stack: &Matrix, output: &mut Rows<f32>) {
        let (row_count, head_width) = (output.get_row_count(), output.get_width() / stack.count);
        assert!(stack.shape.get_row_count() <= head_width);
        for (index, input_row) in self.indexes.as_mut_slice().iter_mut().enumerate() {
            *input_row = (index % row_count * stack.count + index / row_count) as u32;
        }
        let block_stride = self.rows.blocks.get_width() / stack.count;
        let get_product = |head| StackProduct {
            matrix_index: head,
            input: MatrixInput {
                row_indices: Some(self.indexes.get_row(head)),
                block_stride,
                ..self.rows.select_all()
            },
            first_row: 0,
            first_column: head * head_width,
        };
        // SAFETY: each product writes at most `head_width` columns, starting at its own head.
        unsafe { multiply_stack(pool, weights, stack, output, stack.count, get_product) };
    }
}
