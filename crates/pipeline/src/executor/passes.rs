//! Runs the steps that a stage's `JobQueue` selects, and sends on the jobs that have passed its last layer.

use super::{Batch, Executor, Job, RowCapacity, Slot, Step, Violation, segments};
use crate::ring::frame::Frame;
use layerpool_engine::{ComputePool, OwnedSegment, Segment, TermSums};
use std::time::{Duration, Instant};

/// The compute thread looks for new work at this interval while it runs background tasks.
const BACKGROUND_POLL_INTERVAL: Duration = Duration::from_micros(50);

impl Executor {
    pub(super) fn advance_jobs(&mut self, pool: &mut ComputePool, other_stage_time: Duration) -> Result<(), Violation> {
        self.add_received_payloads(pool)?;
        if let Some(segments) = self.resources.model.poll_background_layer() {
            return self.finish_background_batch(pool, segments?);
        }
        let started_at = self.context.get_time();
        if self.run_head_slice(pool)? || self.run_idle_drafts(pool, started_at) {
            return Ok(());
        }
        let model = &mut self.resources.model;
        let capacity = RowCapacity {
            foreground_rows: model.get_max_batch_rows() as u32,
            background_rows: model.get_max_background_rows(pool) as u32,
        };
        match self.queue.select_step(capacity) {
            Some(Step::RunBatch(batch)) => self.run_batch(pool, &batch, started_at)?,
            Some(Step::StartBackground(batch)) => self.start_background_batch(pool, &batch)?,
            Some(Step::ContinueBackground) => {
                self.context.run_background_tasks(pool, BACKGROUND_POLL_INTERVAL.max(other_stage_time));
                if self.queue.is_decode_exchanging() {
                    self.context.poll_members();
                }
                self.speed_meter.lock().record_time(self.measure_time_since(started_at));
                self.queue.record_prompt_time(self.measure_time_since(started_at).as_secs_f32());
            }
            None => {}
        }
        Ok(())
    }

    fn start_background_batch(&mut self, pool: &mut ComputePool, batch: &Batch) -> Result<(), Violation> {
        let segments = Vec::from_iter(self.queue.list_segments(batch)).into_iter().map(|(slot, indexes)| {
            let (activations, start_position, state) = segments::join_rows(&mut self.queue.slots[slot], indexes);
            let page_table = self.slots[slot].page_table.clone();
            OwnedSegment { activations, start_position, page_table, state, sums: TermSums::default() }
        });
        let (segments, model) = (segments.collect(), &mut self.resources.model);
        Ok(match self.group {
            Some(_) => model.start_background_terms(pool, batch.layer, batch.get_block(), segments),
            None => model.start_background_layer(pool, batch.layer, segments),
        }?)
    }

    fn finish_background_batch(
        &mut self,
        pool: &mut ComputePool,
        segments: Vec<OwnedSegment>,
    ) -> Result<(), Violation> {
        let batch = self.queue.background_batches.pop().expect("each background layer has a batch");
        let (activations, sums): (Vec<_>, _) =
            segments.into_iter().map(|segment| (segment.activations, segment.sums)).unzip();
        self.finish_pass(pool, &batch, activations, sums, true)?;
        self.finish_flushes();
        Ok(())
    }

    fn run_batch(&mut self, pool: &mut ComputePool, batch: &Batch, started_at: Instant) -> Result<(), Violation> {
        pool.reserve_threads(self.queue.get_foreground_thread_count());
        let job_indexes = Vec::from_iter(self.queue.list_segments(batch));
        let join_rows = |(slot, indexes): (usize, _)| (slot, segments::join_rows(&mut self.queue.slots[slot], indexes));
        let mut rows = Vec::from_iter(job_indexes.into_iter().map(join_rows));
        let mut segments = Vec::from_iter(rows.iter_mut().map(|(slot, (activations, start_position, state))| {
            let page_table = &self.slots[*slot].page_table;
            Segment { activations, start_position: *start_position, page_table, state: std::mem::take(state) }
        }));
        let (model, mut sums) = (&mut self.resources.model, Vec::new());
        if self.group.is_some() {
            sums.resize_with(segments.len(), TermSums::default);
            model.compute_terms(pool, batch.layer, batch.get_block(), &mut segments, &mut Vec::from_iter(&mut sums))?;
        } else {
            model.run_layers(pool, batch.layer..batch.layer + 1, &mut segments)?;
        }
        let elapsed = self.measure_time_since(started_at);
        self.queue.record_batch_time(batch, elapsed);
        self.speed_meter.lock().record_time(elapsed);
        let activations = rows.into_iter().map(|(_, (activations, ..))| activations).collect();
        self.finish_pass(pool, batch, activations, sums, self.queue.background_batches.is_empty())
    }

    /// `activations` and, in a group, `sums` have an entry for each segment. See `SpeedMeter::record_layer` for `is_last`.
    fn finish_pass(
        &mut self,
        pool: &mut ComputePool,
        batch: &Batch,
        activations: Vec<Vec<f32>>,
        sums: Vec<TermSums>,
        is_last: bool,
    ) -> Result<(), Violation> {
        for ((slot, indexes), activations) in
            Vec::from_iter(self.queue.list_segments(batch)).into_iter().zip(activations)
        {
            segments::split_rows(&mut self.queue.slots[slot], indexes, activations);
        }
        // The plan has no times of single blocks, so a sample ends only with a layer.
        let is_last = is_last && self.queue.is_end_of_layer(batch);
        self.speed_meter.lock().record_layer(batch.layer, self.queue.list_positions(batch), is_last);
        if self.group.is_some() {
            return self.finish_block(pool, batch, sums);
        }
        let jobs = self.queue.finish_layer(batch, self.context.get_time());
        self.emit_jobs(pool, jobs)
    }

    /// `jobs` have passed all layers of the stage. Only the last member of a group has their final activations.
    pub(super) fn emit_jobs(&mut self, pool: &mut ComputePool, mut jobs: Vec<Job>) -> Result<(), Violation> {
        let fence = self.fence.expect("jobs exist only under a fence");
        jobs.iter_mut().for_each(|job| self.store_prediction_rows(pool, job));
        jobs.iter().for_each(|job| self.context.store_work(&mut self.resources.model, fence, &job.work));
        if self.is_last_stage() && !jobs.is_empty() {
            return self.complete_jobs(pool, jobs);
        }
        for mut job in jobs {
            self.record_timing(&mut job, Duration::ZERO);
            if self.get_stage().share.is_last() {
                self.context.retain_rows(&job.work, &job.activations);
                self.context.send_frame(Frame::Work(fence, job.work, job.activations));
            }
        }
        Ok(())
    }

    fn record_timing(&mut self, job: &mut Job, head_time: Duration) {
        let earlier = job.work.timing;
        self.queue.record_timing(job, head_time, self.context.get_time());
        if self.queue.is_probable_decode(job) {
            self.context.record_stage_timing(earlier, job.work.timing);
        }
    }

    fn complete_jobs(&mut self, pool: &mut ComputePool, jobs: Vec<Job>) -> Result<(), Violation> {
        let started_at = self.context.get_time();
        let row_width = self.resources.model.get_row_width();
        let (mut row_origins, mut rows) = (Vec::new(), Vec::new());
        // The rows of a divided head are sampled already.
        for Job { work, activations, .. } in jobs.iter().filter(|_| !self.has_divided_head()) {
            rows.extend(activations.chunks(row_width).skip(work.row_count as usize - work.count_sampled_rows()));
            row_origins.extend((0..work.count_sampled_rows()).map(|row_index| (work, row_index)));
        }
        pool.reserve_threads(self.queue.get_foreground_thread_count());
        self.resources.model.compute_logits(pool, &rows, |index, logits| {
            let (work, row_index) = row_origins[index];
            self.slots[work.slot as usize].sample_row(work, row_index, logits, &mut self.draft_history);
        })?;
        let head_time = self.measure_time_since(started_at);
        self.start_drafts(pool, &jobs);
        for mut job in jobs {
            self.record_timing(&mut job, head_time);
            let Slot { sampler: Some(sampler), predictor, .. } = &mut self.slots[job.work.slot as usize] else {
                continue;
            };
            sampler.complete_work(&job.work, predictor.as_mut().and_then(|predictor| predictor.take_new_drafts()));
        }
        Ok(())
    }
}
