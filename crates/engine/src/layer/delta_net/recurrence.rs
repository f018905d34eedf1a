//! Runs the rows of one sequence through one key head and its value heads, in order.

use super::state::{SequenceState, StateRows, list_history};
use super::{DeltaNet, locate_head};
use crate::rows::Rows;
use arrayvec::ArrayVec;
use bytemuck::Zeroable;
use layerpool_kernels::{
    CONVOLUTION_LENGTH, DeltaRow, Isa, MAX_DELTA_HEAD_SIZE, add_scaled, apply_delta_rule, apply_sigmoid_gate,
    apply_silu_gate, compute_bounded_decays, compute_delta_outputs, compute_exp, compute_sigmoid, compute_softplus,
    convolve_channels, normalize_heads,
};
use layerpool_types::MAX_TENTATIVE_ROWS;
use std::ops::Range;

/// The rows of one call of the delta rule. All tentative rows must fit.
const BLOCK_ROWS: usize = MAX_TENTATIVE_ROWS as usize;

/// Added to the squared norm of a query or key, whatever the configured epsilon.
const UNIT_NORM_EPSILON: f32 = 1e-6;

/// Its methods other than `run_rows` are called only from there, and rely on its contract.
pub(super) struct HeadTask<'a> {
    pub isa: Isa,
    pub layer: &'a DeltaNet,
    pub weights: &'a [u8],
    pub epsilon: f32,
    pub projected: &'a Rows<'a, f32>,
    pub output: &'a Rows<'a, f32>,
    pub state: &'a SequenceState<'a>,
    pub key_head: usize,
}

impl<'a> HeadTask<'a> {
    /// # Safety
    /// Nothing else accesses these heads in `state`, or in the span's rows of `output`.
    pub unsafe fn run_rows(&self) {
        let SequenceState { span, settled_positions, rows: state, snapshots, .. } = self.state;
        // SAFETY: the caller guarantees exclusive access.
        unsafe { self.state.initialize_head(&self.layer.columns, self.key_head) };
        let (mut position, end_position) = (settled_positions.start, span.start_position + span.row_count);
        for (snapshot_position, snapshot) in snapshots {
            let copy_position = settled_positions.end.min(*snapshot_position);
            self.advance_matrices(state, std::mem::replace(&mut position, copy_position)..copy_position);
            for head in self.layer.columns.list_value_heads(self.key_head) {
                self.get_matrix(snapshot, head).copy_from_slice(self.get_matrix(state, head));
            }
            self.advance_matrices(snapshot, copy_position..*snapshot_position);
            self.log_rows(snapshot, list_history(*snapshot_position));
        }
        self.advance_matrices(state, position..settled_positions.end);
        if settled_positions.end < end_position {
            self.run_block(settled_positions.end..end_position, |head, rows| {
                compute_delta_outputs(self.isa, self.layer.columns.key_size, self.get_matrix(state, head), rows);
            });
        }
        self.log_rows(state, list_history(settled_positions.end).start.max(span.start_position)..end_position);
    }

    fn get_matrix(&self, state: &StateRows<'a>, head: usize) -> &'a mut [f32] {
        // SAFETY: the head belongs to this task, which holds one reference to each matrix at a time.
        unsafe { state.matrices.get_part(head, 0..state.matrices.get_width()) }
    }

    /// The batch's row of `position`, unless an earlier segment had it.
    fn find_row(&self, position: usize) -> Option<usize> {
        Some(self.state.span.first_row + position.checked_sub(self.state.span.start_position)?)
    }

    fn get_projected(&self, position: usize, columns: Range<usize>) -> &[f32] {
        match self.find_row(position) {
            Some(row) => &self.projected.get_row(row)[columns],
            // SAFETY: the columns belong to this task, which writes the state's log only from the batch's rows.
            None => unsafe { self.state.rows.get_logged(position, columns) },
        }
    }

    fn log_rows(&self, destination: &StateRows, positions: Range<usize>) {
        for position in positions {
            for columns in self.layer.columns.list_state_inputs(self.key_head) {
                let values = self.get_projected(position, columns.clone());
                // SAFETY: the columns belong to this task, and `values` are not from this log.
                unsafe { destination.get_logged(position, columns) }.copy_from_slice(values);
            }
        }
    }

    fn advance_matrices(&self, state: &StateRows<'a>, positions: Range<usize>) {
        for start in positions.clone().step_by(BLOCK_ROWS) {
            self.run_block(start..positions.end.min(start + BLOCK_ROWS), |head, rows| {
                apply_delta_rule(self.isa, self.layer.columns.key_size, self.get_matrix(state, head), rows);
            });
        }
    }

    /// Calls `apply_rule` with the rows of each value head, and writes the outputs of those that are in the batch.
    fn run_block(&self, positions: Range<usize>, apply_rule: impl Fn(usize, &mut [DeltaRow])) {
        let columns = &self.layer.columns;
        let (key_size, value_size) = (columns.key_size, columns.value_size);
        let mut rows = ArrayVec::<DeltaRow, BLOCK_ROWS>::new();
        rows.extend(positions.clone().map(|_| DeltaRow::zeroed()));
        // As weights of an RMS norm, these give a key the length 1, and a query `1 / sqrt(key_size)`.
        let query_scales = [(key_size as f32).recip(); MAX_DELTA_HEAD_SIZE];
        let key_scales = [query_scales[0].sqrt(); MAX_DELTA_HEAD_SIZE];
        for (row, position) in rows.iter_mut().zip(positions.clone()) {
            for (head, range, scales) in [
                (&mut row.query[..key_size], columns.locate_query(self.key_head), &query_scales),
                (&mut row.key[..key_size], columns.locate_key(self.key_head), &key_scales),
            ] {
                self.convolve_columns(position, range, head);
                normalize_heads(self.isa, head, &scales[..key_size], UNIT_NORM_EPSILON / key_size as f32);
            }
        }
        for head in columns.list_value_heads(self.key_head) {
            for (row, position) in rows.iter_mut().zip(positions.clone()) {
                self.convolve_columns(position, columns.locate_values(head), &mut row.values[..value_size]);
                self.compute_decays(position, head, &mut row.decays[..key_size]);
                row.update_rate = compute_sigmoid(self.get_projected(position, columns.locate_update_rate(head))[0]);
            }
            apply_rule(head, &mut rows);
            for (row, position) in rows.iter_mut().zip(positions.clone()) {
                self.write_output(position, head, &mut row.values[..value_size]);
            }
        }
    }

    fn convolve_columns(&self, position: usize, columns: Range<usize>, output: &mut [f32]) {
        let inputs = std::array::from_fn(|index| match (position + 1 + index).checked_sub(CONVOLUTION_LENGTH) {
            Some(position) => self.get_projected(position, columns.clone()),
            None => &[0.0; MAX_DELTA_HEAD_SIZE],
        });
        let part_width = self.layer.convolutions[0].length / CONVOLUTION_LENGTH;
        let taps = self.layer.convolutions[columns.start / part_width].get_values(self.weights).as_chunks().0;
        let taps = &taps[columns.start % part_width..][..columns.len()];
        convolve_channels(self.isa, inputs, taps, output);
    }

    fn compute_decays(&self, position: usize, head: usize, decays: &mut [f32]) {
        let DeltaNet { columns, decay_bias, decay_scale, .. } = self.layer;
        let (biases, scale) = (decay_bias.get_values(self.weights), decay_scale.get_values(self.weights)[head]);
        let inputs = self.get_projected(position, columns.locate_decays(head));
        let Some(bound) = self.layer.log_decay_bound else {
            return decays.fill(compute_exp(scale * compute_softplus(inputs[0] + biases[head])));
        };
        decays.copy_from_slice(inputs);
        add_scaled(self.isa, decays, &biases[locate_head(0, inputs.len(), head)], 1.0);
        compute_bounded_decays(self.isa, decays, -scale, bound);
    }

    fn write_output(&self, position: usize, head: usize, values: &mut [f32]) {
        let Some(row) = self.find_row(position) else { return };
        normalize_heads(self.isa, values, self.layer.output_norm.get_values(self.weights), self.epsilon);
        // SAFETY: the row and the head belong to this task.
        let output = unsafe { self.output.get_part(row, locate_head(0, values.len(), head)) };
        let gates = &self.projected.get_row(row)[self.layer.columns.locate_gates(head)];
        if self.layer.log_decay_bound.is_some() {
            output.copy_from_slice(values);
            apply_sigmoid_gate(self.isa, output, gates);
        } else {
            output.copy_from_slice(gates);
            apply_silu_gate(self.isa, output, values);
        }
    }
}
