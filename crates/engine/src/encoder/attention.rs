//! Attention of each row to all rows of its sequence. A head's keys and its transposed values are packed as `f32`
//! matrices, so both products are those of the weights, at any head width.

use super::{Encoder, Step};
use crate::arena::Arena;
use crate::rows::Rows;
use layerpool_kernels::{
    GROUP_ROWS, Isa, MatrixInput, MatrixShape, OutputRows, TensorType, apply_softmax, multiply_matrix,
};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

/// The queries that share one pass over a head's matrices.
const TASK_ROWS: usize = 24;
/// Bounds the scratch memory, which must not depend on the machine.
const MAX_THREAD_COUNT: usize = 16;

pub(super) struct Sequence {
    pub rows: Range<usize>,
    /// The sum of the earlier sequences' padded lengths.
    padded_start: usize,
}

pub(super) fn pad_length(length: usize) -> usize {
    length.next_multiple_of(GROUP_ROWS)
}

pub(super) fn list_sequences(lengths: &[usize]) -> Vec<Sequence> {
    let (mut start, mut padded_start) = (0, 0);
    let append_sequence = |&length: &usize| {
        let sequence = Sequence { rows: start..start + length, padded_start };
        (start, padded_start) = (start + length, padded_start + pad_length(length));
        sequence
    };
    lengths.iter().map(append_sequence).collect()
}

impl Sequence {
    /// The shapes of the key matrix and the value matrix, with their ranges in a row of [`HeadMatrices`].
    fn locate_matrices(&self, head_size: usize) -> [(MatrixShape, Range<usize>); 2] {
        let mut end = self.padded_start * (head_size + pad_length(head_size));
        [(self.rows.len(), head_size), (head_size, self.rows.len())].map(|(row_count, column_count)| {
            let shape = MatrixShape::new(TensorType::F32, row_count, column_count).expect("no sequence is empty");
            let length = shape.get_packed_bytes() / size_of::<f32>();
            end += length;
            (shape, end - length..end)
        })
    }
}

/// One row for each head, with the matrices of all sequences.
pub(super) struct HeadMatrices<'a>(Rows<'a, f32>);

impl<'a> HeadMatrices<'a> {
    pub fn take_from_arena(arena: &mut Arena<'a>, encoder: &Encoder) -> Self {
        let head_size = encoder.config.get_head_size();
        Self(arena.take_rows(encoder.config.head_count, encoder.max_row_count * (head_size + pad_length(head_size))))
    }
}

/// One row for each thread, with a task's queries and scores.
pub(super) fn take_score_buffers<'a>(arena: &mut Arena<'a>, encoder: &Encoder) -> Rows<'a, f32> {
    arena.take_rows(MAX_THREAD_COUNT, TASK_ROWS * (encoder.config.get_head_size() + encoder.max_row_count))
}

impl<'a> Step<'a> {
    /// Each sequence that has rows in this step, with the indexes of those in the step.
    fn list_parts(&self) -> Vec<(&'a Sequence, Range<usize>)> {
        let get_index = |row: usize| row.clamp(self.rows.start, self.rows.end) - self.rows.start;
        let parts = self.sequences.iter().map(|each| (each, get_index(each.rows.start)..get_index(each.rows.end)));
        parts.filter(|(_, indexes)| !indexes.is_empty()).collect()
    }

    pub(super) fn store_head_matrices(&mut self, keys: &Rows<f32>, values: &Rows<f32>) {
        let (parts, first_row, matrices) = (self.list_parts(), self.rows.start, &self.head_matrices.0);
        let head_size = self.input.get_encoder().config.get_head_size();
        self.pool.run_tasks(matrices.get_row_count(), &|head| {
            // SAFETY: the matrices are borrowed exclusively, and only this task accesses those of `head`.
            let packed = unsafe { matrices.get_part(head, 0..matrices.get_width()) };
            for (sequence, indexes) in &parts {
                let [(key_shape, key_range), (value_shape, value_range)] = sequence.locate_matrices(head_size);
                for index in indexes.clone() {
                    let position = first_row + index - sequence.rows.start;
                    let [key, value] = [keys, values].map(|rows| &rows.get_row(index)[head * head_size..][..head_size]);
                    for (column, &element) in key.iter().enumerate() {
                        packed[key_range.start + key_shape.locate_packed_value(position, column)] = element;
                    }
                    for (row, group) in (0..).step_by(GROUP_ROWS).zip(value.chunks(GROUP_ROWS)) {
                        let start = value_range.start + value_shape.locate_packed_value(row, position);
                        packed[start..][..group.len()].copy_from_slice(group);
                    }
                }
            }
        });
    }

    pub(super) fn attend_rows(&mut self, queries: &Rows<f32>, output: &mut Rows<f32>) {
        let (isa, encoder, output) = (self.pool.get_isa(), self.input.get_encoder(), &*output);
        let (head_size, buffers) = (encoder.config.get_head_size(), take_score_buffers(&mut self.arena, encoder));
        let split_part = |(sequence, indexes): (&'a Sequence, Range<usize>)| {
            indexes.clone().step_by(TASK_ROWS).map(move |start| (sequence, start..indexes.end.min(start + TASK_ROWS)))
        };
        let parts = Vec::from_iter(self.list_parts().into_iter().flat_map(split_part));
        let (matrices, scale) = (&self.head_matrices.0, (head_size as f32).sqrt().recip());
        let run_task = |task_index: usize, buffer: &mut [f32]| {
            let (head, (sequence, indexes)) = (task_index / parts.len(), &parts[task_index % parts.len()]);
            let (scaled_queries, scores) = buffer.split_at_mut(indexes.len() * head_size);
            let (length, first_column) = (sequence.rows.len(), head * head_size);
            for (query, index) in scaled_queries.chunks_mut(head_size).zip(indexes.clone()) {
                let values = &queries.get_row(index)[first_column..];
                query.iter_mut().zip(values).for_each(|(scaled, value)| *scaled = value * scale);
            }
            let [keys, values] =
                sequence.locate_matrices(head_size).map(|(shape, range)| (shape, &matrices.get_row(head)[range]));
            let scores = &mut scores[..indexes.len() * length];
            multiply_floats(isa, keys, scaled_queries, OutputRows::new(scores, length));
            scores.chunks_mut(length).for_each(|row| apply_softmax(isa, row));
            // SAFETY: the output is borrowed exclusively, and only this task writes these rows' columns of `head`.
            multiply_floats(isa, values, scores, unsafe { output.get_output(indexes.start, first_column) });
        };
        let (next_task_index, task_count) = (AtomicUsize::new(0), encoder.config.head_count * parts.len());
        self.pool.run_tasks(MAX_THREAD_COUNT.min(self.pool.get_phase_thread_count()), &|buffer_index| {
            // SAFETY: only this call accesses the row `buffer_index`.
            let buffer = unsafe { buffers.get_part(buffer_index, 0..buffers.get_width()) };
            let task_indexes = std::iter::repeat_with(|| next_task_index.fetch_add(1, Ordering::Relaxed));
            task_indexes.take_while(|&index| index < task_count).for_each(|index| run_task(index, buffer));
        });
    }
}

fn multiply_floats(isa: Isa, (shape, packed): (MatrixShape, &[f32]), values: &[f32], output: OutputRows) {
    let input = MatrixInput { values, blocks: &[], block_stride: 0, row_indices: None };
    multiply_matrix(isa, &shape, bytemuck::cast_slice(packed), 0..shape.get_group_count(), input, output);
}
