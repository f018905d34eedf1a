//! The rules by which a `JobQueue` selects its steps.

mod groups;

use super::{Batch, BatchLimits, Job, JobQueue, RowCapacity, Step};
use crate::ring::frame::{BatchPolicy, Timing, Verdict, Work, WorkId, WorkKind};
use std::time::{Duration, Instant};

const EXPERTS: BatchLimits = BatchLimits {
    prompt_rows: 100,
    decode_rows: 4,
    runs_prompts_in_background: true,
    min_sharing_job_count: 3,
    thread_count: 1,
};
const DENSE: BatchLimits = BatchLimits { runs_prompts_in_background: false, ..EXPERTS };
const CAPACITY: RowCapacity = RowCapacity { foreground_rows: 132, background_rows: 132 };
const LAYER_TIME: Duration = Duration::from_millis(10);

struct TestStage {
    queue: JobQueue,
    now: Instant,
    /// Without it the stage never counts as saturated.
    records_timing: bool,
}

impl TestStage {
    fn new(layer_count: u32, limits: BatchLimits) -> Self {
        let now = Instant::now();
        Self { queue: JobQueue::new(0..layer_count, limits, 8, now), now, records_timing: true }
    }

    fn push_job(&mut self, slot: usize, row_count: u32, kind: WorkKind) {
        self.push_modified_job(slot, row_count, kind, |work| work);
    }

    fn push_modified_job(&mut self, slot: usize, row_count: u32, kind: WorkKind, modify: impl FnOnce(Work) -> Work) {
        let work = Work {
            replayed_layers: None,
            row_keys: Vec::new(),
            images: None,
            buffer_permit: Default::default(),
            slot: slot as u32,
            id: WorkId::default(),
            start_position: 0,
            row_count,
            kind,
            draft_tokens: Vec::new(),
            session_setup: None,
            kept_page_count: 0,
            new_pages: Vec::new(),
            allocations: Vec::new(),
            store_request: None,
            state: Default::default(),
            prediction: None,
            next_layer: 0,
            timing: Timing::default(),
        };
        self.now += Duration::from_nanos(1);
        self.queue.push_job(Job::new(modify(work), Vec::new(), self.now, Duration::ZERO));
    }

    /// The works of branch 0 from sequence number 1 on, each with one draft of `confidences`.
    fn push_drafts(&mut self, slot: usize, confidences: &[f32]) {
        let (policy, mut surprisal) = (BatchPolicy { row_limit: 1, marginal_cost: 0.6, stage_seconds: 0.0 }, 0.0);
        for (confidence, sequence) in confidences.iter().zip(1..) {
            surprisal -= confidence.ln();
            let (id, kind) = (WorkId { branch: 0, sequence }, WorkKind::Decode { policy, surprisal });
            self.push_modified_job(slot, 1, kind, |work| Work { id, draft_tokens: vec![0], ..work });
        }
    }

    fn push_decode_rows(&mut self, slots: &[usize], row_limit: u32) {
        let kind = WorkKind::Decode {
            surprisal: 0.0,
            policy: BatchPolicy { row_limit, marginal_cost: 0.1, stage_seconds: 0.0 },
        };
        slots.iter().for_each(|&slot| self.push_job(slot, 1, kind));
    }

    fn push_chunk(&mut self, slot: usize, row_count: u32, remaining_rows: u32) {
        self.push_job(slot, row_count, WorkKind::Prompt { remaining_rows });
    }

    fn select_step(&mut self) -> Step {
        self.queue.select_step(CAPACITY).unwrap()
    }

    fn finish_batch(&mut self, batch: &Batch, elapsed: Duration) {
        self.now += elapsed;
        self.queue.record_batch_time(batch, elapsed);
        for mut job in self.queue.finish_layer(batch, self.now).into_iter().filter(|_| self.records_timing) {
            self.queue.record_timing(&mut job, Duration::ZERO, self.now);
        }
    }

    /// Returns the layer and the slots of each batch until the queue is empty.
    fn run_foreground_batches(&mut self) -> Vec<(u32, Vec<usize>)> {
        let mut batches = Vec::new();
        while let Some(step) = self.queue.select_step(CAPACITY) {
            let Step::RunBatch(batch) = step else { panic!("unexpected {step:?}") };
            self.finish_batch(&batch, LAYER_TIME);
            batches.push((batch.layer, batch.slots));
        }
        batches
    }

    fn finish_background_batch(&mut self) -> Vec<usize> {
        let batch = self.queue.background_batches.pop().unwrap();
        self.queue.finish_layer(&batch, self.now);
        batch.slots
    }

    /// Runs 3,000 decode rows beside the waiting chunk, and returns the time that they waited for it as a fraction
    /// of their own. `get_layer_time` takes the number of foreground threads.
    fn measure_prompt_share(&mut self, get_layer_time: impl Fn(usize) -> Duration) -> f32 {
        let (mut prompt_seconds, mut decode_seconds) = (0.0, 0.0);
        self.select_step();
        for _ in 0..3000 {
            // Time without a waiting decode row is free.
            self.queue.record_prompt_time(1.0);
            self.push_decode_rows(&[1], 1);
            while self.select_step() == Step::ContinueBackground {
                self.queue.record_prompt_time(0.002);
                prompt_seconds += 0.002;
                assert!(prompt_seconds < 100.0, "the decode row never runs");
            }
            let elapsed = get_layer_time(self.queue.get_foreground_thread_count());
            self.finish_batch(&Batch { layer: 0, block_index: 0, slots: vec![1] }, elapsed);
            decode_seconds += elapsed.as_secs_f32();
        }
        prompt_seconds / decode_seconds
    }
}

fn create_start_step(slots: &[usize]) -> Step {
    Step::StartBackground(Batch { layer: 0, block_index: 0, slots: slots.to_vec() })
}

#[test]
fn the_oldest_decode_rows_pass_all_layers_first_in_batches_up_to_the_limits() {
    let run_rows = |layer_count, row_limit| {
        let mut stage = TestStage::new(layer_count, EXPERTS);
        stage.now += Duration::from_secs(60);
        stage.push_decode_rows(&[4, 0, 3, 1, 2], row_limit);
        stage.run_foreground_batches()
    };
    assert_eq!(run_rows(2, 3), [(0, vec![4, 0, 3]), (1, vec![4, 0, 3]), (0, vec![1, 2]), (1, vec![1, 2])]);
    assert_eq!(run_rows(1, 8), [(0, vec![4, 0, 3, 1]), (0, vec![2])]);
}

#[test]
fn a_stage_exceeds_the_batch_limit_only_while_it_is_saturated() {
    let mut stage = TestStage::new(1, EXPERTS);
    let measure_batch_size = |idle_fraction: f32| {
        for _ in 0..500 {
            stage.now += (2 * LAYER_TIME).mul_f32(idle_fraction / (1.0 - idle_fraction));
            // Jobs of one slot wait at the same time, and never form a batch.
            stage.push_decode_rows(&[0, 0], 1);
            stage.run_foreground_batches();
        }
        stage.push_decode_rows(&[0, 1, 2], 1);
        stage.run_foreground_batches()[0].1.len()
    };
    assert_eq!([0.15, 0.05, 0.15].map(measure_batch_size), [1, 2, 1]);
}

#[test]
fn a_saturated_stage_forms_larger_batches_if_it_is_slower_than_the_others() {
    let measure_batch_size = |stage_seconds| {
        let mut stage = TestStage::new(1, EXPERTS);
        let policy = BatchPolicy { row_limit: 1, marginal_cost: 0.6, stage_seconds };
        let mut run_rows = |slots: &[usize]| {
            slots.iter().for_each(|&slot| stage.push_job(slot, 1, WorkKind::Decode { surprisal: 0.0, policy }));
            stage.run_foreground_batches()
        };
        run_rows(&[0; 200]);
        run_rows(&[0, 1, 2, 3, 4])[0].1.len()
    };
    assert_eq!([0.01, 0.004].map(measure_batch_size), [2, 4]);
}

#[test]
fn a_decode_row_waits_for_one_that_is_a_layer_behind() {
    let mut stage = TestStage::new(3, DENSE);
    stage.push_decode_rows(&[0, 1], 2);
    stage.finish_batch(&Batch { layer: 0, block_index: 0, slots: vec![0] }, LAYER_TIME);
    assert_eq!(stage.run_foreground_batches(), [(0, vec![1]), (1, vec![0, 1]), (2, vec![0, 1])]);
}

#[test]
fn a_dense_chunk_joins_decode_rows_once_they_have_earned_it_credit() {
    let mut stage = TestStage::new(2, DENSE);
    stage.now += Duration::from_secs(60);
    stage.push_chunk(0, 100, 0);
    stage.push_decode_rows(&[1, 2], 1);
    let expected = [(0, vec![1]), (1, vec![1]), (0, vec![2, 0]), (1, vec![2]), (1, vec![0])];
    assert_eq!(stage.run_foreground_batches(), expected);
}

#[test]
fn a_chunk_joins_a_decode_batch_that_reads_most_experts_if_it_fits() {
    let select_step = |decode_slots: &[usize], row_limit, foreground_rows| {
        let mut stage = TestStage::new(1, EXPERTS);
        stage.push_chunk(0, 100, 0);
        stage.push_decode_rows(decode_slots, row_limit);
        stage.queue.select_step(RowCapacity { foreground_rows, ..CAPACITY }).unwrap()
    };
    let expected = Step::RunBatch(Batch { layer: 0, block_index: 0, slots: vec![1, 2, 3, 0] });
    assert_eq!(select_step(&[1, 2, 3], 4, 103), expected);
    assert_eq!(select_step(&[1, 2, 3], 4, 102), create_start_step(&[0]));
    assert_eq!(select_step(&[1, 2, 3], 2, 103), create_start_step(&[0]));
    assert_eq!(select_step(&[1, 2], 4, 103), create_start_step(&[0]));
}

#[test]
fn a_background_chunk_gets_more_time_if_its_prompt_is_short_or_its_chunks_queue() {
    for (chunk_count, remaining_rows, expected_share) in [(2, 5000, 0.1), (1, 150, 0.5), (3, 5000, 1.5)] {
        let mut stage = TestStage::new(1, EXPERTS);
        (0..chunk_count).for_each(|_| stage.push_chunk(0, 100, remaining_rows));
        let share = stage.measure_prompt_share(|_| LAYER_TIME);
        assert!((share - expected_share).abs() < 0.05, "{share}");
    }
}

#[test]
fn a_decode_row_waits_for_a_chunk_only_where_decode_rows_leave_little_time() {
    let waits_for_chunk = |idle_time: Duration| {
        let mut stage = TestStage::new(2, EXPERTS);
        (0..3).for_each(|_| stage.push_chunk(0, 100, 5000));
        stage.select_step();
        let run_layer = |stage: &mut TestStage, layer| {
            stage.finish_batch(&Batch { layer, block_index: 0, slots: vec![1] }, LAYER_TIME)
        };
        for _ in 0..200 {
            stage.now += idle_time;
            stage.push_decode_rows(&[1], 1);
            (0..2).for_each(|layer| run_layer(&mut stage, layer));
        }
        stage.push_decode_rows(&[1], 1);
        run_layer(&mut stage, 0);
        stage.select_step() == Step::ContinueBackground
    };
    assert_eq!([6 * LAYER_TIME, LAYER_TIME].map(waits_for_chunk), [false, true]);
}

#[test]
fn only_a_slow_stage_merges_the_queued_chunks_of_a_lone_prompt() {
    let select_step = |stage_seconds| {
        let mut stage = TestStage::new(1, EXPERTS);
        let policy = BatchPolicy { row_limit: 1, marginal_cost: 0.6, stage_seconds };
        (0..100).for_each(|_| stage.push_job(1, 1, WorkKind::Decode { surprisal: 0.0, policy }));
        stage.run_foreground_batches();
        (0..4).rev().for_each(|index| stage.push_chunk(0, 8, 8 * index));
        stage.select_step()
    };
    let expected = [create_start_step(&[0]), create_start_step(&[0]), create_start_step(&[0, 0, 0])];
    assert_eq!([0.0, 0.01, 0.004].map(select_step), expected);
}

#[test]
fn a_saturated_stage_gives_chunks_threads_in_place_of_time() {
    let mut stage = TestStage::new(1, BatchLimits { thread_count: 2, ..EXPERTS });
    (0..3).for_each(|_| stage.push_chunk(0, 100, 5000));
    // The second thread is worth its cost only on a stage that has idle time.
    let get_layer_time = |thread_count: usize| LAYER_TIME.mul_f32([1.35, 1.0][thread_count - 1]);
    let [initial_share, share] = [(); 2].map(|()| stage.measure_prompt_share(get_layer_time));
    assert_eq!(stage.queue.get_foreground_thread_count(), 1);
    // With one thread each, a share of 1.5 leaves 0.25 of the time. Every tenth row tries both threads, and leaves 1.5.
    assert!((share - 0.375).abs() < 0.005, "{share}");
    // The first rows run on both threads.
    assert!((share..0.425).contains(&initial_share), "{initial_share}");
    stage.finish_background_batch();
    assert_eq!(stage.queue.get_foreground_thread_count(), 2);
}

#[test]
fn chunks_share_a_batch_in_the_order_of_their_remaining_rows() {
    let mut stage = TestStage::new(1, EXPERTS);
    for (slot, remaining_rows) in [400, 200, 300].into_iter().enumerate() {
        stage.push_chunk(slot, 40, remaining_rows);
    }
    // It reads the KV of the slot's first chunk.
    stage.push_chunk(2, 10, 290);
    assert_eq!(stage.select_step(), create_start_step(&[1, 2]));
}

#[test]
fn a_chunk_of_a_much_longer_prompt_does_not_join_a_batch() {
    let mut stage = TestStage::new(1, EXPERTS);
    for (slot, (row_count, remaining_rows)) in [(2, 0), (20, 0), (20, 100)].into_iter().enumerate() {
        stage.push_chunk(slot, row_count, remaining_rows);
    }
    assert_eq!(stage.select_step(), create_start_step(&[0, 1]));
}

#[test]
fn only_a_shorter_prompt_that_fits_suspends_a_background_batch() {
    let mut stage = TestStage::new(1, EXPERTS);
    stage.push_chunk(0, 50, 500);
    assert_eq!(stage.select_step(), create_start_step(&[0]));
    stage.push_chunk(1, 50, 500);
    assert_eq!(stage.select_step(), Step::ContinueBackground);
    stage.push_chunk(2, 49, 500);
    let small_capacity = RowCapacity { background_rows: 48, ..CAPACITY };
    assert_eq!(stage.queue.select_step(small_capacity), Some(Step::ContinueBackground));
    assert_eq!(stage.select_step(), create_start_step(&[2]));
    assert_eq!(stage.select_step(), Step::ContinueBackground);
    assert_eq!([stage.finish_background_batch(), stage.finish_background_batch()], [[2], [0]]);
}

#[test]
fn a_chunk_is_overtaken_by_four_chunks_at_most_and_by_any_number_of_decode_rows() {
    let mut stage = TestStage::new(2, EXPERTS);
    stage.push_chunk(0, 100, 5000);
    for _ in 0..10 {
        stage.push_decode_rows(&[2], 1);
        (0..2).for_each(|layer| stage.finish_batch(&Batch { layer, block_index: 0, slots: vec![2] }, LAYER_TIME));
        stage.push_chunk(1, 100, 0);
    }
    let slots = [(); 11].map(|()| {
        stage.select_step();
        stage.finish_background_batch()[0]
    });
    assert_eq!(slots, [1, 1, 1, 1, 1, 1, 1, 1, 0, 0, 1]);
}

#[test]
fn timing_separates_computing_from_queueing() {
    let mut stage = TestStage::new(1, EXPERTS);
    stage.push_decode_rows(&[0], 1);
    let batch = Batch { layer: 0, block_index: 0, slots: vec![0] };
    stage.queue.record_batch_time(&batch, LAYER_TIME);
    let mut job = stage.queue.finish_layer(&batch, stage.now).remove(0);
    stage.queue.record_timing(&mut job, Duration::from_millis(3), stage.now + Duration::from_millis(20));
    assert_eq!((job.work.timing.compute_nanoseconds, job.work.timing.queue_nanoseconds), (13_000_000, 7_000_000));
}

#[test]
fn a_waiting_chunk_makes_the_time_between_decode_rows_busy() {
    let mut stage = TestStage::new(1, EXPERTS);
    stage.push_chunk(0, 100, 5000);
    for _ in 0..500 {
        stage.now += LAYER_TIME;
        stage.push_decode_rows(&[1], 1);
        stage.finish_batch(&Batch { layer: 0, block_index: 0, slots: vec![1] }, LAYER_TIME);
    }
    assert!(stage.queue.utilization.is_saturated());
}

#[test]
fn prompt_credit_does_not_accumulate_without_prompts() {
    let mut stage = TestStage::new(1, EXPERTS);
    stage.push_decode_rows(&[1; 100], 1);
    stage.run_foreground_batches();
    stage.push_chunk(0, 100, 5000);
    stage.push_decode_rows(&[1], 1);
    assert_eq!([stage.select_step(), stage.select_step()], [create_start_step(&[0]), Step::ContinueBackground]);
    stage.queue.record_prompt_time(LAYER_TIME.as_secs_f32());
    assert_eq!(stage.select_step(), Step::RunBatch(Batch { layer: 0, block_index: 0, slots: vec![1] }));
}

#[test]
fn a_batch_fits_the_free_workspace() {
    let mut stage = TestStage::new(1, EXPERTS);
    (0..3).for_each(|slot| stage.push_chunk(slot, 30, 0));
    let capacity = RowCapacity { background_rows: 60, ..CAPACITY };
    assert_eq!(stage.queue.select_step(capacity), Some(create_start_step(&[0, 1])));
}

#[test]
fn a_freeze_during_a_prompt_step_is_not_charged_to_the_prompts() {
    let mut stage = TestStage::new(1, EXPERTS);
    stage.push_chunk(0, 100, 5000);
    stage.measure_prompt_share(|_| LAYER_TIME);
    stage.push_decode_rows(&[1], 1);
    stage.queue.record_prompt_time(30.0);
    let freeze_end = stage.now;
    while let Step::RunBatch(batch) = stage.select_step() {
        stage.finish_batch(&batch, LAYER_TIME);
        stage.push_decode_rows(&[1], 1);
    }
    assert!(stage.now - freeze_end < Duration::from_secs(3), "{:?}", stage.now - freeze_end);
}

#[test]
fn drafts_yield_to_decode_rows_and_prompts_and_run_by_their_probability_after_the_verdicts() {
    // Slot 0 has the probabilities 0.5 and 0.45, and slot 1 has 0.8 and 0.48.
    for (next_id, expected_slots) in [
        (None, &[2, 3, 1, 0, 1, 0][..]),
        (Some(WorkId { branch: 0, sequence: 1 }), &[2, 0, 3, 0, 1, 1]),
        (Some(WorkId { branch: 1, sequence: 0 }), &[2, 3, 1, 1]),
    ] {
        let mut stage = TestStage::new(1, DENSE);
        stage.records_timing = false;
        stage.push_drafts(0, &[0.5, 0.9]);
        stage.push_drafts(1, &[0.8, 0.6]);
        stage.push_decode_rows(&[2], 1);
        stage.push_chunk(3, 10, 0);
        if let Some(next_id) = next_id {
            stage.queue.apply_verdict(Verdict { slot: 0, next_id, surprisal: 2f32.ln() }, stage.now);
        }
        assert_eq!(
            Vec::from_iter(stage.run_foreground_batches().into_iter().flat_map(|(_, slots)| slots)),
            expected_slots
        );
    }
}

#[test]
fn dropped_background_job_stays_until_its_layer_ends_and_is_not_passed_on() {
    let mut stage = TestStage::new(1, EXPERTS);
    (0..2).for_each(|_| stage.push_chunk(0, 10, 10));
    stage.push_drafts(1, &[0.3]);
    assert_eq!([stage.select_step(), stage.select_step()], [create_start_step(&[0]), Step::ContinueBackground]);
    stage.queue.apply_verdict(Verdict { next_id: WorkId { branch: 1, sequence: 0 }, ..Verdict::default() }, stage.now);
    assert_eq!(stage.queue.slots[0].len(), 1);
    let batch = stage.queue.background_batches.pop().unwrap();
    assert!(stage.queue.finish_layer(&batch, stage.now).is_empty() && stage.queue.slots[0].is_empty());
}

#[test]
fn probable_draft_overtakes_a_background_chunk_but_no_decode_row() {
    let mut stage = TestStage::new(1, EXPERTS);
    stage.push_chunk(0, 10, 10);
    stage.push_drafts(1, &[0.55]);
    let create_run_step = |slot| Step::RunBatch(Batch { layer: 0, block_index: 0, slots: vec![slot] });
    assert_eq!([stage.select_step(), stage.select_step()], [create_start_step(&[0]), create_run_step(1)]);
    stage.push_decode_rows(&[2], 1);
    assert_eq!(stage.select_step(), create_run_step(2));
}
