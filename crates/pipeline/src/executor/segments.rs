//! The jobs of one session in a batch form one segment, since a layer advances a session's state once per batch.

use super::Job;
use layerpool_types::StateAccess;
use std::collections::VecDeque;

/// Takes the activations of the first `job_count` of `jobs`. Returns them with their start position and state access.
pub fn join_rows(jobs: &mut VecDeque<Job>, job_count: usize) -> (Vec<f32>, u32, StateAccess) {
    let (mut activations, mut state) = (std::mem::take(&mut jobs[0].activations), jobs[0].work.state.clone());
    for job in jobs.range_mut(1..job_count) {
        activations.append(&mut job.activations);
        state.tentative_count = job.work.state.tentative_count;
        state.snapshot_targets.extend(&job.work.state.snapshot_targets);
    }
    (activations, jobs[0].work.start_position, state)
}

/// Reverses `join_rows`.
pub fn split_rows(jobs: &mut VecDeque<Job>, job_count: usize, mut activations: Vec<f32>) {
    let row_count: u32 = jobs.range(..job_count).map(|job| job.work.row_count).sum();
    let row_width = activations.len() / row_count as usize;
    for job in jobs.range_mut(1..job_count).rev() {
        job.activations.extend(activations.drain(activations.len() - job.work.row_count as usize * row_width..));
    }
    jobs[0].activations = activations;
}
