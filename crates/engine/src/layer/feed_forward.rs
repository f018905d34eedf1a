//! The gated feed-forward network `down(silu(gate(x)) * up(x))`, alone or as a stack of experts.

use super::LocateNext;
use super::sums::{BlockSums, TermProduct, TermTasks};
use crate::arena::Arena;
use crate::layout::{Matrix, ShardLayout, Vector};
use crate::pool::Share;
use crate::product::{InputRows, TaskSplit, round_group_limit};
use crate::rows::Rows;
use crate::slices::BlockSlices;
use crate::{ComputePool, EngineError};
use arrayvec::ArrayVec;
use bytemuck::{Pod, Zeroable};
use layerpool_kernels::{
    CACHE_LINE_BYTES, CacheLevel, GROUP_ROWS, INPUT_BLOCK_COLUMNS, InputBlock, Isa, MatrixInput, MatrixShape,
    OutputRows, TermTarget, apply_clamped_gate, apply_silu_gate, choose_block_stride, multiply_matrix, prefetch_lines,
    quantize_input,
};
use layerpool_model::{ClampedGate, ModelConfig};
use std::ops::Range;

// One group of gate and up outputs is one input block of the down matrix, so a task can quantize its own results.
const _: () = assert!(GROUP_ROWS == INPUT_BLOCK_COLUMNS);

/// Gate and up outputs stay on the stack, in tiles of this many pairs of an input row and a group.
const TILE_BLOCKS: usize = 64;

/// These bound the imbalance of the threads at the end of a phase.
const MAX_TASK_BYTES: usize = 512 << 10;
const MIN_TASKS_PER_THREAD: usize = 16;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct GroupOutputs([f32; GROUP_ROWS]);

pub(super) struct FeedForward {
    slices: BlockSlices,
    /// The shape of the down matrix of an expert with the most held terms.
    widest_shape: MatrixShape,
    /// Stacks of the held terms of all experts.
    gate: Matrix,
    up: Matrix,
    down: Matrix,
    /// The shapes of one gate group and one up group.
    group_shapes: [MatrixShape; 2],
    /// The alternating gate and up groups of the whole stack as one matrix, if they have the same type.
    combined_shape: Option<MatrixShape>,
    /// Those of the gate and of the up outputs of all experts.
    biases: [Option<Vector>; 2],
    pub clamped_gate: Option<ClampedGate>,
    gate_limit: Option<f32>,
}

/// The consecutive assignments (pairs of an input row and an expert) that one expert processes.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct ExpertRun {
    pub expert: u32,
    pub first_assignment: u32,
    pub assignment_count: u32,
    /// The index in the stacks at which the expert's terms are in memory.
    pub first_term: u32,
}

impl ExpertRun {
    /// The `first_term` of an expert that its pass has not leased.
    pub const NO_SLOT: u32 = u32::MAX;

    pub fn has_slot(&self) -> bool {
        self.first_term != Self::NO_SLOT
    }

    fn get_assignments(&self) -> Range<usize> {
        self.first_assignment as usize..(self.first_assignment + self.assignment_count) as usize
    }
}

/// Rounded down.
fn count_mean_rows(runs: &[ExpertRun]) -> usize {
    runs.iter().map(|run| run.assignment_count as usize).sum::<usize>() / runs.len().max(1)
}

/// The work of a stack of experts.
#[derive(Clone, Copy)]
pub(super) struct Assignments<'a> {
    pub input: &'a InputRows<'a>,
    /// Disjoint and ascending.
    pub runs: &'a [ExpertRun],
    /// The input row of each assignment. `None` if assignment `i` reads row `i`.
    pub input_rows: Option<&'a [u32]>,
    /// One for each assignment. `None` together with `input_rows`.
    pub targets: Option<&'a [TermTarget]>,
    /// Gives a range of the shard's memory that has the matrices of one of `runs`.
    pub get_stack_bytes: &'a (dyn Fn(Range<usize>) -> &'a [u8] + Sync),
}

/// The input of the down matrices, in the one form that they read. Each assignment has room for the widest.
pub(super) struct HiddenRows<'a> {
    /// One row. The assignments of a run are contiguous in it, each with the width of its expert.
    values: Rows<'a, f32>,
    blocks: Rows<'a, InputBlock>,
    max_width: usize,
}

impl HiddenRows<'_> {
    fn locate_values(&self, run: &ExpertRun, width: usize, assignment: usize) -> usize {
        let first_assignment = run.first_assignment as usize;
        first_assignment * self.max_width + (assignment - first_assignment) * width
    }

    fn select_run(&self, run: &ExpertRun, width: usize) -> MatrixInput<'_> {
        let assignments = run.get_assignments();
        let [start, end] = [assignments.start, assignments.end].map(|index| self.locate_values(run, width, index));
        MatrixInput {
            values: self.values.as_slice().get(start..end).unwrap_or_default(),
            blocks: self.blocks.get_rows(assignments),
            block_stride: self.blocks.get_width(),
            row_indices: None,
        }
    }
}

impl FeedForward {
    /// `None` if `slices` holds no term.
    pub fn new(
        config: &ModelConfig,
        layout: &ShardLayout,
        slices: &BlockSlices,
        suffix: &str,
    ) -> Result<Option<Self>, EngineError> {
        let Some(max_term_count) =
            (0..slices.matrix_count).map(|index| slices.get_terms(index).len()).max().filter(|&count| count > 0)
        else {
            return Ok(None);
        };
        let [gate, up, down] =
            ["gate", "up", "down"].map(|name| layout.require_matrix(&format!("ffn_{name}{suffix}.weight")));
        let (gate, up, down) = (gate?, up?, down?);
        let widest_shape =
            MatrixShape::new(down.shape.get_tensor_type(), config.hidden_size, max_term_count * slices.term_columns)?;
        let [gate_shape, up_shape] = [gate.shape, up.shape]
            .map(|shape| MatrixShape::new(shape.get_tensor_type(), GROUP_ROWS, shape.get_column_count()));
        let biases = ["gate", "up"].map(|name| layout.find_vector(&format!("ffn_{name}{suffix}.bias")));
        let (group_shapes, gate_limit) = ([gate_shape?, up_shape?], config.gate_limit);
        let is_combined = gate.shape == up.shape && up.offset == gate.offset + gate.shape.get_group_bytes();
        let (tensor_type, row_count) =
            (gate.shape.get_tensor_type(), 2 * gate.count * gate.shape.get_group_count() * GROUP_ROWS);
        let combined_shape =
            is_combined.then_some(MatrixShape::new(tensor_type, row_count, gate.shape.get_column_count())?);
        Ok(Some(Self {
            slices: slices.clone(),
            widest_shape,
            gate,
            up,
            down,
            group_shapes,
            combined_shape,
            biases,
            clamped_gate: None,
            gate_limit,
        }))
    }

    pub fn take_hidden<'a>(&self, arena: &mut Arena<'a>, assignment_count: usize) -> HiddenRows<'a> {
        let (max_width, is_quantized) = (self.widest_shape.get_column_count(), self.slices.is_quantized);
        HiddenRows {
            values: arena.take_rows(1, if is_quantized { 0 } else { assignment_count * max_width }),
            blocks: arena.take_rows(assignment_count, if is_quantized { choose_block_stride(max_width) } else { 0 }),
            max_width,
        }
    }

    /// The most gate groups of one expert.
    fn count_max_groups(&self) -> usize {
        self.widest_shape.get_column_count().div_ceil(GROUP_ROWS)
    }

    /// What a thread reads first in a dense network.
    pub fn locate_dense_start<'a>(&self, weights: &'a [u8], share: Share) -> &'a [u8] {
        let groups = share.select_tasks(self.count_max_groups());
        &weights[self.gate.get_group_offset(groups.start)..self.gate.get_group_offset(groups.end)]
    }

    /// The shape and the bytes of the held terms of a run's down matrix.
    fn join_down_terms<'a>(&self, assignments: &Assignments<'a>, run: &ExpertRun) -> Option<(MatrixShape, &'a [u8])> {
        let (first_term, term_count) =
            (run.first_term as usize, self.slices.get_stack_range(run.expert as usize).len());
        let Matrix { offset, shape, .. } = self.down.join_terms(first_term..first_term + term_count)?;
        Some((shape, (assignments.get_stack_bytes)(offset..offset + shape.get_packed_bytes())))
    }

    /// Adds the terms of a dense network for every row.
    pub fn add_dense_terms(
        &self,
        pool: &mut ComputePool,
        weights: &[u8],
        mut arena: Arena,
        input: &InputRows,
        sums: &mut BlockSums,
        locate_next: LocateNext,
    ) {
        let row_count = input.values.get_row_count();
        let runs = &[ExpertRun { expert: 0, first_assignment: 0, assignment_count: row_count as u32, first_term: 0 }];
        let mut hidden = self.take_hidden(&mut arena, row_count);
        let assignments =
            Assignments { input, runs, input_rows: None, targets: None, get_stack_bytes: &|range| &weights[range] };
        self.add_terms(pool, weights, assignments, &mut hidden, sums, locate_next);
    }

    /// Adds the held terms of each assignment, in two phases.
    pub fn add_terms(
        &self,
        pool: &mut ComputePool,
        weights: &[u8],
        assignments: Assignments,
        hidden: &mut HiddenRows,
        sums: &mut BlockSums,
        locate_next: LocateNext,
    ) {
        let Assignments { runs, targets, .. } = assignments;
        assert!(runs.windows(2).all(|pair| pair[0].get_assignments().end <= pair[1].get_assignments().start));
        let tasks =
            TermTasks::new(&self.widest_shape, count_mean_rows(runs), runs.len(), pool.get_phase_thread_count());
        pool.set_lookahead(|share| {
            let (run_index, group) = tasks.locate_share(share)?;
            let (shape, packed) = self.join_down_terms(&assignments, &runs[run_index])?;
            Some(&packed[group * shape.get_group_bytes()..])
        });
        self.compute_hidden(pool, weights, assignments, hidden);
        pool.set_lookahead(locate_next);
        let hidden = &*hidden;
        sums.add_products(pool, self.slices.term_columns, &tasks, |run_index| {
            let (run, (shape, packed)) = (&runs[run_index], self.join_down_terms(&assignments, &runs[run_index])?);
            let input = hidden.select_run(run, shape.get_column_count());
            Some(TermProduct { shape, packed, input, targets: targets.map(|targets| &targets[run.get_assignments()]) })
        });
    }

    /// One task computes some groups of gate and up outputs of one expert, combines them and quantizes the result.
    fn compute_hidden(
        &self,
        pool: &mut ComputePool,
        weights: &[u8],
        assignments: Assignments,
        hidden: &mut HiddenRows,
    ) {
        let (isa, hidden, term_columns) = (pool.get_isa(), &*hidden, self.slices.term_columns);
        let Assignments { input, runs, input_rows, get_stack_bytes, .. } = assignments;
        let split = self.split_hidden_groups(runs, pool.get_phase_thread_count());
        pool.run_tasks(runs.len() * split.task_count, &move |task_index| {
            let (run, groups) = (runs[task_index / split.task_count], split.get_groups(task_index % split.task_count));
            let terms = self.slices.get_stack_range(run.expert as usize);
            let width = terms.len() * term_columns;
            let columns = groups.start * GROUP_ROWS..width.min(groups.end * GROUP_ROWS);
            if columns.is_empty() {
                return;
            }
            let groups = groups.start..columns.end.div_ceil(GROUP_ROWS);
            let [start, end] = [0, terms.len()].map(|term| {
                self.gate.get_group_offset((run.first_term as usize + term) * self.gate.shape.get_group_count())
            });
            let packed = get_stack_bytes(start..end);
            // Zeroing whole tiles for one row would cost 2% of a decode step.
            let mut buffer = ArrayVec::<GroupOutputs, { 2 * TILE_BLOCKS }>::new();
            let block_count = TILE_BLOCKS.min(run.get_assignments().len() * groups.len());
            buffer.extend(std::iter::repeat_n(GroupOutputs::zeroed(), 2 * block_count));
            for tile_start in run.get_assignments().step_by(TILE_BLOCKS) {
                let tile = tile_start..run.get_assignments().end.min(tile_start + TILE_BLOCKS);
                let tile_input = match input_rows {
                    Some(rows) => MatrixInput { row_indices: Some(&rows[tile.clone()]), ..input.select_all() },
                    None => input.select_range(tile.clone()),
                };
                for assignment in tile.clone() {
                    // Stores that miss the cache would otherwise wait behind the prefetches of weights.
                    let blocks = hidden.blocks.get_address(assignment, groups.start).cast();
                    prefetch_lines(
                        CacheLevel::Second,
                        blocks,
                        0..(groups.len() * size_of::<InputBlock>()).div_ceil(CACHE_LINE_BYTES) + 1,
                    );
                }
                let products: &mut [f32] = bytemuck::cast_slice_mut(&mut buffer[..2 * tile.len() * groups.len()]);
                self.multiply_groups(isa, packed, groups.clone(), tile_input, products);
                let (gate, up) = products.split_at_mut(products.len() / 2);
                let first_output = terms.start * term_columns;
                self.apply_gate(isa, weights, first_output + columns.start..first_output + columns.end, gate, up);
                // SAFETY: `hidden` is borrowed exclusively, and only this task has these assignments and columns.
                unsafe { store_hidden(isa, gate, hidden, (&run, width), tile, columns.clone()) };
            }
        });
    }

    /// Writes the rows of gate outputs to the first half of `products`, and those of up outputs to the second.
    /// `packed` has the alternating gate and up groups of one expert, through which `groups` counts.
    fn multiply_groups(&self, isa: Isa, packed: &[u8], groups: Range<usize>, input: MatrixInput, products: &mut [f32]) {
        let (row_stride, up_offset) = (groups.len() * GROUP_ROWS, products.len() / 2);
        if let Some(shape) = &self.combined_shape {
            let groups = 2 * groups.start..2 * groups.end;
            let output = OutputRows::new(products, row_stride).separate_odd_groups(up_offset);
            return multiply_matrix(isa, shape, packed, groups, input, output);
        }
        for (index, group) in groups.enumerate() {
            for (shape, (matrix, offset)) in self.group_shapes.iter().zip([(&self.gate, 0), (&self.up, up_offset)]) {
                let output = OutputRows::new(&mut products[offset + index * GROUP_ROWS..], row_stride);
                multiply_matrix(
                    isa,
                    shape,
                    &packed[matrix.get_group_offset(group) - self.gate.offset..],
                    0..1,
                    input,
                    output,
                );
            }
        }
    }

    /// No weights are read during a task's activation and quantization, which take nearly as long for one block as for
    /// several. So a task with few rows gets several groups, all of whose blocks fit one tile.
    fn split_hidden_groups(&self, runs: &[ExpertRun], thread_count: usize) -> TaskSplit {
        let group_count = self.count_max_groups();
        let max_row_count = runs.iter().fold(1, |count, run| count.max(run.get_assignments().len()));
        let group_limit = (MAX_TASK_BYTES / self.gate.group_stride)
            .min(runs.len() * group_count / (MIN_TASKS_PER_THREAD * thread_count));
        let concurrent_count = self.gate.shape.count_concurrent_groups(count_mean_rows(runs)).div_ceil(2);
        TaskSplit::with_group_limit(
            group_count,
            round_group_limit(group_limit, concurrent_count).min(TILE_BLOCKS / max_row_count),
        )
    }

    /// Combines the products into `gate`. Each row has these `outputs` of the whole stack, padded to whole groups.
    fn apply_gate(&self, isa: Isa, weights: &[u8], outputs: Range<usize>, gate: &mut [f32], up: &mut [f32]) {
        for (biases, rows) in self.biases.iter().zip([&mut *gate, &mut *up]) {
            let Some(biases) = biases.map(|biases| &biases.get_values(weights)[outputs.clone()]) else { continue };
            for row in rows.chunks_exact_mut(outputs.len().next_multiple_of(GROUP_ROWS)) {
                row.iter_mut().zip(biases).for_each(|(value, bias)| *value += bias);
            }
        }
        match (self.clamped_gate, self.gate_limit) {
            (Some(ClampedGate { gain, limit }), _) => apply_clamped_gate(isa, gate, up, gain, limit, 1.0),
            (None, Some(limit)) => apply_clamped_gate(isa, gate, up, 1.0, limit, 0.0),
            (None, None) => apply_silu_gate(isa, gate, up),
        }
    }
}

/// Stores one row of `values`, which has whole groups, for each of `assignments`, in the form that `hidden` has.
/// They belong to `run`, whose expert has `width` held columns.
///
/// # Safety
/// Nothing else accesses these `columns` of these rows of `hidden`.
unsafe fn store_hidden(
    isa: Isa,
    values: &[f32],
    hidden: &HiddenRows,
    (run, width): (&ExpertRun, usize),
    assignments: Range<usize>,
    columns: Range<usize>,
) {
    let groups = columns.start / GROUP_ROWS..columns.end.div_ceil(GROUP_ROWS);
    if hidden.blocks.get_width() == 0 {
        for (assignment, values) in assignments.zip(values.chunks_exact(groups.len() * GROUP_ROWS)) {
            let start = hidden.locate_values(run, width, assignment);
            // SAFETY: the caller guarantees exclusive access.
            unsafe { hidden.values.get_part(0, start + columns.start..start + columns.end) }
                .copy_from_slice(&values[..columns.len()]);
        }
        return;
    }
    // One call for all blocks overlaps their latencies.
    let mut blocks = ArrayVec::<InputBlock, TILE_BLOCKS>::new();
    blocks.extend(std::iter::repeat_n(InputBlock::default(), values.len() / GROUP_ROWS));
    quantize_input(isa, values, &mut blocks);
    for (assignment, blocks) in assignments.zip(blocks.chunks_exact(groups.len())) {
        // SAFETY: the caller guarantees exclusive access.
        unsafe { hidden.blocks.get_part(assignment, groups.clone()) }.copy_from_slice(blocks);
    }
}
