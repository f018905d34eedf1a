//! The jobs of one session in a batch form one segment, since a layer advances a session's state once per batch.

use super::Job;
use layerpool_types::StateAccess;
use std::{collections::VecDeque, ops::Range};

/// Takes the activations of the `jobs` at `indexes`. Returns them with their start position and state access.
pub fn join_rows(jobs: &mut VecDeque<Job>, indexes: Range<usize>) -> (Vec<f32>, u32, StateAccess) {
    let Job { activations, work, .. } = &mut jobs[indexes.start];
    let (mut activations, start_position, mut state) =
        (std::mem::take(activations), work.start_position, work.state.clone());
    for job in jobs.range_mut(indexes.start + 1..indexes.end) {
        activations.append(&mut job.activations);
        state.tentative_count = job.work.state.tentative_count;
        state.snapshot_targets.extend(&job.work.state.snapshot_targets);
    }
    (activations, start_position, state)
}

/// Reverses `join_rows`.
pub fn split_rows(jobs: &mut VecDeque<Job>, indexes: Range<usize>, mut activations: Vec<f32>) {
    let row_count: u32 = jobs.range(indexes.clone()).map(|job| job.work.row_count).sum();
    let row_width = activations.len() / row_count as usize;
    for job in jobs.range_mut(indexes.start + 1..indexes.end).rev() {
        job.activations.extend(activations.drain(activations.len() - job.work.row_count as usize * row_width..));
    }
    jobs[indexes.start].activations = activations;
}
