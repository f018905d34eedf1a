//! The output head of a chain that ends in a group. Each member computes the logits of a range of the vocabulary, and the
//! last joins them and samples. This is a further pass of the work, or several if it has many sampled rows.

use super::{
    Executor, Violation,
    exchange::{Route, WorkKey},
    group::Contribution,
};
use layerpool_engine::{ComputePool, MAX_LOGIT_ROWS};
use std::ops::Range;

/// One member's logits for one pass stay near this size, so that they fit a message that is not bulk.
const MAX_SLICE_BYTES: f64 = 2.5e6;

/// The logits of some sampled rows of a work. The member's own slice is the first.
pub(super) struct LogitSlices {
    /// Among the work's sampled rows.
    row_indexes: Range<usize>,
    slices: Vec<LogitSlice>,
}

struct LogitSlice {
    first_token: u32,
    /// Row after row.
    logits: Vec<f32>,
}

/// A packed slice is its first token and its logits, all with four bytes in little-endian order.
impl LogitSlices {
    pub fn pack_rows(&self, rows: Range<usize>, bytes: &mut Vec<u8>) {
        if !rows.is_empty() {
            bytes.extend(self.slices[0].first_token.to_le_bytes());
            bytes.extend_from_slice(bytemuck::cast_slice(&self.slices[0].logits));
        }
    }

    pub fn add_packed(&mut self, rows: Range<usize>, bytes: &[u8]) -> Result<(), String> {
        match bytes.as_chunks() {
            ([], []) if rows.is_empty() => {}
            ([first_token, logits @ ..], []) if !rows.is_empty() && logits.len().is_multiple_of(rows.len()) => {
                let logits = logits.iter().map(|&logit| f32::from_le_bytes(logit)).collect();
                self.slices.push(LogitSlice { first_token: u32::from_le_bytes(*first_token), logits });
            }
            _ => return Err(format!("{} bytes are not the logits of {} rows", bytes.len(), rows.len())),
        }
        Ok(())
    }

    /// Calls `receive_logits(row_index, logits)` for each row, unless the slices do not partition the vocabulary.
    fn join_rows(
        mut self,
        vocabulary_size: usize,
        mut receive_logits: impl FnMut(usize, &[f32]),
    ) -> Result<(), Violation> {
        let get_width = |slice: &LogitSlice| slice.logits.len() / self.row_indexes.len();
        self.slices.sort_by_key(|slice| (slice.first_token, slice.logits.len()));
        let append_slice =
            |end, slice: &LogitSlice| (slice.first_token as usize == end).then(|| end + get_width(slice));
        if self.slices.iter().try_fold(0, append_slice) != Some(vocabulary_size) {
            return Err(Violation::IncompleteLogits { vocabulary_size });
        }
        let mut logits = Vec::with_capacity(vocabulary_size);
        for (row, row_index) in self.row_indexes.clone().enumerate() {
            logits.clear();
            for slice in &self.slices {
                logits.extend_from_slice(&slice.logits[row * get_width(slice)..][..get_width(slice)]);
            }
            receive_logits(row_index, &logits);
        }
        Ok(())
    }
}

impl Executor {
    pub(super) fn has_divided_head(&self) -> bool {
        self.chain.is_head_divided() && self.layers.end == self.chain.get_layer_count()
    }

    /// The most rows of a work in one pass, on which all members agree.
    fn count_head_pass_rows(&self) -> usize {
        let members = &self.chain.stages[self.chain.locate_group(self.stage_index)];
        let fraction = members.iter().map(|stage| stage.share.get_fraction()).fold(0.0, f64::max);
        let row_bytes = fraction * (self.resources.model.get_vocabulary_size() * size_of::<f32>()) as f64;
        ((MAX_SLICE_BYTES / row_bytes) as usize).clamp(1, MAX_LOGIT_ROWS)
    }

    /// Computes this member's logits for the jobs that wait for the head. Returns whether there were any.
    pub(super) fn run_head_slice(&mut self, pool: &mut ComputePool) -> Result<bool, Violation> {
        if self.queue.list_head_jobs().next().is_none() {
            return Ok(false);
        }
        let (max_row_count, started_at) = (self.count_head_pass_rows(), self.context.get_time());
        let model = &mut self.resources.model;
        let (row_width, first_token) = (model.get_row_width(), model.get_vocabulary_range().start as u32);
        let (mut contributions, mut rows, mut row_origins) = (Vec::new(), Vec::new(), Vec::new());
        for job in self.queue.list_head_jobs() {
            let row_indexes = job.head_rows.start..job.head_rows.end.min(job.head_rows.start + max_row_count);
            let first_row = job.work.row_count as usize - job.work.count_sampled_rows() + row_indexes.start;
            rows.extend(job.activations.chunks(row_width).skip(first_row).take(row_indexes.len()));
            row_origins.resize(rows.len(), contributions.len());
            let route = Route::create_gather(row_indexes.len(), row_indexes.end == job.head_rows.end);
            let slices = vec![LogitSlice { first_token, logits: Vec::new() }];
            contributions.push((job.get_key(), route, LogitSlices { row_indexes, slices }));
        }
        pool.reserve_threads(self.queue.get_foreground_thread_count());
        model.compute_logits(pool, &rows, |index, logits| {
            contributions[row_origins[index]].2.slices[0].logits.extend_from_slice(logits)
        })?;
        let now = self.context.get_time();
        for (key, route, logits) in contributions {
            self.queue.finish_head_rows(key, route.row_count, now - started_at, now);
            self.start_exchange(key, route, Contribution::Logits(logits))?;
        }
        self.handle_exchange_events(pool, now)?;
        Ok(true)
    }

    /// On the last member.
    pub(super) fn sample_slices(&mut self, key: WorkKey, logits: LogitSlices) -> Result<(), Violation> {
        let (job, started_at) =
            (self.queue.find_job(key).expect("a dropped job has no exchange"), self.context.get_time());
        logits.join_rows(self.resources.model.get_vocabulary_size(), |row_index, logits| {
            self.slots[job.work.slot as usize].sample_row(&job.work, row_index, logits, &mut self.draft_history)
        })?;
        job.head_time += self.context.get_time() - started_at;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_slices(first_token: u32, logits: &[f32]) -> LogitSlices {
        LogitSlices { row_indexes: 4..6, slices: vec![LogitSlice { first_token, logits: logits.to_vec() }] }
    }

    /// The last member has token 2.
    fn join_with(first_token: u32, logits: &[f32]) -> Option<Vec<(usize, Vec<f32>)>> {
        let (mut last, mut bytes, mut rows) = (create_slices(2, &[3.0, 6.0]), Vec::new(), Vec::new());
        create_slices(first_token, logits).pack_rows(0..2, &mut bytes);
        last.add_packed(0..2, &bytes).ok()?;
        last.join_rows(3, |row_index, logits| rows.push((row_index, logits.to_vec()))).ok().map(|()| rows)
    }

    #[test]
    fn slices_are_joined_only_if_they_partition_the_vocabulary() {
        assert_eq!(join_with(0, &[1.0, 2.0, 4.0, 5.0]), Some(vec![(4, vec![1.0, 2.0, 3.0]), (5, vec![4.0, 5.0, 6.0])]));
        for (first_token, logit_count) in [(0, 2), (0, 3), (0, 6), (1, 4)] {
            assert_eq!(join_with(first_token, &vec![0.0; logit_count]), None);
        }
    }
}
