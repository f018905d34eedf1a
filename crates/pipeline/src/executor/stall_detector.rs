//! Tells a compute thread that hangs from one that is slow.

use layerpool_engine::TaskCounter;
use parking_lot::Mutex;
use std::time::{Duration, Instant};

/// A node that completes no task of a step for this long drops its chain links, as if it had died.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// Links check for a stall before each frame, and reading the counter takes cache lines from the compute threads.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

pub struct StallDetector {
    task_counter: TaskCounter,
    /// `None` while the compute thread is idle or pauses, and has no command to take.
    progress: Mutex<Option<StepProgress>>,
}

struct StepProgress {
    observed_at: Instant,
    /// `None` until the counter has been read in this step.
    task_count: Option<u64>,
}

impl StallDetector {
    pub fn new(task_counter: TaskCounter) -> Self {
        Self { task_counter, progress: Mutex::default() }
    }

    pub fn start_step(&self, now: Instant) {
        *self.progress.lock() = Some(StepProgress { observed_at: now, task_count: None });
    }

    /// Starts the timeout unless it runs, so that a thread which hangs between two steps is detected too.
    pub fn expect_step(&self, now: Instant) {
        self.progress.lock().get_or_insert(StepProgress { observed_at: now, task_count: None });
    }

    pub fn clear_step(&self) {
        *self.progress.lock() = None;
    }

    /// The timeout runs from the call that has observed the latest progress, so call this periodically.
    pub fn is_stalled(&self, now: Instant) -> bool {
        let mut progress = self.progress.lock();
        let Some(progress) = progress.as_mut().filter(|progress| now - progress.observed_at >= SAMPLE_INTERVAL) else {
            return false;
        };
        let task_count = Some(self.task_counter.count_completed_tasks());
        if progress.task_count != task_count {
            *progress = StepProgress { observed_at: now, task_count };
        }
        now - progress.observed_at > STALL_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_engine::{ComputePool, Isa, Segment, StageModel, load_all_shards};
    use layerpool_model::SyntheticSpec;

    #[test]
    fn step_of_any_duration_is_stalled_only_while_it_completes_no_task() {
        let mut pool = ComputePool::new(1, Isa::detect_best()).unwrap();
        let file = SyntheticSpec::build_small("llama").open_model().unwrap();
        let mut model = StageModel::new(
            file.get_header(),
            0..2,
            layerpool_types::Share::WHOLE,
            load_all_shards(&file, &mut pool).unwrap(),
            1,
        )
        .unwrap();
        let (detector, start_time) = (StallDetector::new(pool.get_task_counter()), Instant::now());
        let mut complete_tasks = || {
            let activations = &mut vec![0.0; model.get_row_width()];
            model
                .run_layers(
                    &mut pool,
                    0..1,
                    &mut [Segment { activations, start_position: 0, page_table: &[0], state: Default::default() }],
                )
                .unwrap();
        };
        let is_stalled_after = |seconds| detector.is_stalled(start_time + Duration::from_secs(seconds));
        detector.start_step(start_time);
        for seconds in (50..=500).step_by(50) {
            complete_tasks();
            assert!(!is_stalled_after(seconds), "a step that completes tasks is stalled after {seconds} s");
        }
        assert_eq!([501, 560, 561].map(is_stalled_after), [false, false, true]);
        complete_tasks();
        assert!(!is_stalled_after(562));
        detector.start_step(start_time + Duration::from_secs(600));
        assert_eq!([601, 661, 662].map(is_stalled_after), [false, false, true]);
        detector.clear_step();
        assert!(!is_stalled_after(1000));
    }
}
