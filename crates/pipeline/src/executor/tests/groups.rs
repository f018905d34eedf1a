//! The rules by which a member of a group selects its steps.

use super::*;
use crate::executor::exchange::WorkKey;

fn create_member(layer_count: u32, limits: BatchLimits) -> TestStage {
    let stage = TestStage::new(layer_count, limits);
    TestStage { queue: stage.queue.with_group(), records_timing: false, ..stage }
}

fn get_key(slot: u32, sequence: u32) -> WorkKey {
    (slot, WorkId { branch: 0, sequence })
}

impl TestStage {
    /// Runs the next foreground batch. Returns its pass index and its slots.
    fn run_block(&mut self) -> Option<(u32, Vec<usize>)> {
        let Step::RunBatch(batch) = self.queue.select_step(CAPACITY)? else { panic!("a background step is next") };
        self.finish_batch(&batch, LAYER_TIME);
        Some((2 * batch.layer + batch.block_index, batch.slots))
    }

    /// Returns the jobs that have left the stage.
    fn finish_exchange(&mut self, key: WorkKey, duration: Duration) -> Vec<Job> {
        self.now += duration;
        self.queue.finish_exchange(key, self.now);
        self.queue.take_finished_jobs([key.0 as usize])
    }

    /// Runs decode rows alone until the averages have settled.
    fn measure_exchanges(&mut self, duration: Duration) {
        for _ in 0..300 {
            self.push_decode_rows(&[7], 1);
            while self.run_block().is_some() {
                self.finish_exchange(get_key(7, 0), duration);
            }
        }
    }

    fn push_chunks(&mut self, slot: usize, chunk_count: u32) {
        for sequence in 0..chunk_count {
            let kind = WorkKind::Prompt { remaining_rows: 50 * (chunk_count - 1 - sequence) };
            self.push_modified_job(slot, 50, kind, |work| Work { id: get_key(0, sequence).1, ..work });
        }
    }

    fn start_background_block(&mut self) -> u32 {
        let Step::StartBackground(batch) = self.select_step() else { panic!("no background batch starts") };
        2 * batch.layer + batch.block_index
    }
}

#[test]
fn another_session_runs_during_an_exchange_only_if_exchanges_are_long() {
    for (exchange_time, expected) in [(LAYER_TIME / 2, None), (LAYER_TIME * 3 / 2, Some((0, vec![1])))] {
        let mut stage = create_member(2, EXPERTS);
        stage.measure_exchanges(exchange_time);
        stage.push_decode_rows(&[0, 1], 1);
        assert_eq!(stage.run_block(), Some((0, vec![0])));
        assert_eq!(stage.queue.has_runnable_jobs(), expected.is_some());
        assert_eq!(stage.run_block(), expected);
    }
}

#[test]
fn draft_runs_during_a_short_exchange() {
    let mut stage = create_member(2, EXPERTS);
    stage.measure_exchanges(LAYER_TIME / 2);
    stage.push_decode_rows(&[0], 1);
    stage.push_drafts(1, &[0.3]);
    assert_eq!([(); 3].map(|()| stage.run_block()), [Some((0, vec![0])), Some((0, vec![1])), None]);
}

#[test]
fn waiting_member_follows_another_members_choice_but_prefers_the_job_that_is_ahead() {
    let mut stage = create_member(2, EXPERTS);
    stage.measure_exchanges(Duration::ZERO);
    stage.push_decode_rows(&[0, 1], 1);
    stage.run_block();
    stage.queue.record_contribution(get_key(1, 0));
    stage.finish_exchange(get_key(0, 0), Duration::ZERO);
    assert_eq!([(); 3].map(|()| stage.run_block()), [Some((1, vec![0])), Some((0, vec![1])), None]);
}

#[test]
fn batch_stays_together_when_its_exchanges_end_one_by_one() {
    let mut stage = create_member(2, EXPERTS);
    stage.push_decode_rows(&[0, 1], 2);
    assert_eq!(stage.run_block(), Some((0, vec![0, 1])));
    stage.finish_exchange(get_key(0, 0), Duration::ZERO);
    assert_eq!(stage.run_block(), None);
    stage.finish_exchange(get_key(1, 0), Duration::ZERO);
    assert_eq!(stage.run_block(), Some((1, vec![0, 1])));
}

#[test]
fn background_chunk_runs_during_the_exchange_of_a_decode_row() {
    let mut stage = create_member(1, EXPERTS);
    stage.push_decode_rows(&[0], 1);
    stage.run_block();
    stage.push_chunks(1, 1);
    assert_eq!((stage.start_background_block(), stage.select_step()), (0, Step::ContinueBackground));
}

#[test]
fn next_chunk_runs_while_the_previous_is_in_transit_but_never_passes_it() {
    let mut stage = create_member(1, EXPERTS);
    stage.push_chunks(0, 2);
    assert_eq!(stage.start_background_block(), 0);
    stage.finish_background_batch();
    assert_eq!(stage.start_background_block(), 0);
    stage.finish_background_batch();
    stage.finish_exchange(get_key(0, 1), Duration::ZERO);
    assert!(!stage.queue.has_runnable_jobs());

    stage.finish_exchange(get_key(0, 0), Duration::ZERO);
    for _ in 0..2 {
        assert_eq!(stage.start_background_block(), 1);
        stage.finish_background_batch();
    }
    let ids = [1, 0].map(|sequence| {
        Vec::from_iter(
            stage.finish_exchange(get_key(0, sequence), Duration::ZERO).iter().map(|job| job.work.id.sequence),
        )
    });
    assert_eq!(ids, [vec![], vec![0, 1]]);
}

#[test]
fn earlier_chunk_suspends_the_next_one_of_its_session() {
    let mut stage = create_member(1, EXPERTS);
    stage.push_chunks(0, 2);
    stage.start_background_block();
    stage.finish_background_batch();
    assert_eq!(stage.start_background_block(), 0);
    stage.finish_exchange(get_key(0, 0), Duration::ZERO);
    assert_eq!((stage.start_background_block(), stage.queue.background_batches.len()), (1, 2));
}

#[test]
fn timing_separates_exchanges_from_queueing() {
    let mut stage = create_member(1, EXPERTS);
    stage.push_decode_rows(&[0], 1);
    stage.run_block();
    stage.finish_exchange(get_key(0, 0), Duration::from_millis(1));
    stage.now += Duration::from_millis(4);
    stage.run_block();
    let mut job = stage.finish_exchange(get_key(0, 0), Duration::from_millis(2)).remove(0);
    stage.queue.record_timing(&mut job, Duration::ZERO, stage.now);
    let Timing { compute_nanoseconds, exchange_nanoseconds, queue_nanoseconds, .. } = job.work.timing;
    assert_eq!([compute_nanoseconds, exchange_nanoseconds, queue_nanoseconds], [20_000_000, 3_000_000, 4_000_000]);
}
