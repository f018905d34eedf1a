//! Work per second, on one thread or on several at once.

use anyhow::Result;
use std::sync::Barrier;
use std::time::{Duration, Instant};

struct Sample {
    start_time: Instant,
    end_time: Instant,
    amount: usize,
}

impl Sample {
    fn record_work(duration: Duration, mut run_work: impl FnMut() -> usize) -> Self {
        let (start_time, mut amount) = (Instant::now(), 0);
        while amount == 0 || start_time.elapsed() < duration {
            amount += run_work();
        }
        Self { start_time, end_time: Instant::now(), amount }
    }

    fn merge_sample(self, other: Self) -> Self {
        Self {
            start_time: self.start_time.min(other.start_time),
            end_time: self.end_time.max(other.end_time),
            amount: self.amount + other.amount,
        }
    }

    fn compute_rate(self) -> f64 {
        self.amount as f64 / (self.end_time - self.start_time).as_secs_f64()
    }
}

/// Calls `run_work`, which returns its amount of work, for at least `duration`, and returns work per second.
pub fn measure_rate(duration: Duration, run_work: impl FnMut() -> usize) -> f64 {
    Sample::record_work(duration, run_work).compute_rate()
}

/// Threads that work for the same time. Equal amounts of work would measure the slowest core alone, and the cores of a
/// virtual machine differ, while the engine gives a faster thread more tasks.
pub struct ThreadGroup<'a> {
    /// At least 1.
    pub thread_count: usize,
    pub sample_duration: Duration,
    /// Runs first on each thread with its index, for example to pin it to a core.
    pub prepare_thread: &'a (dyn Fn(usize) -> Result<()> + Sync),
}

impl ThreadGroup<'_> {
    /// The work of all threads per second.
    pub fn measure_rate(&self, run_work: impl Fn() -> usize + Sync) -> Result<f64> {
        let barrier = Barrier::new(self.thread_count);
        let run_thread = |thread_index| {
            let preparation = (self.prepare_thread)(thread_index);
            barrier.wait();
            preparation.map(|()| Sample::record_work(self.sample_duration, &run_work))
        };
        let samples = std::thread::scope(|scope| {
            let threads: Vec<_> = (0..self.thread_count).map(|index| scope.spawn(move || run_thread(index))).collect();
            threads.into_iter().map(|thread| thread.join().expect("a loop does not panic")).collect::<Result<Vec<_>>>()
        })?;
        Ok(samples.into_iter().reduce(Sample::merge_sample).expect("thread_count is at least 1").compute_rate())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_samples_add_their_work_over_the_whole_interval() {
        let origin = Instant::now();
        let create_sample = |start_seconds, end_seconds, amount| Sample {
            start_time: origin + Duration::from_secs(start_seconds),
            end_time: origin + Duration::from_secs(end_seconds),
            amount,
        };
        assert_eq!(create_sample(1, 4, 30).merge_sample(create_sample(0, 3, 10)).compute_rate(), 10.0);
    }

    #[test]
    fn a_failed_preparation_is_returned_and_blocks_no_other_thread() {
        let prepare_thread = &|thread_index| {
            anyhow::ensure!(thread_index != 1, "thread 1 has no core");
            Ok(())
        };
        let threads = ThreadGroup { thread_count: 3, sample_duration: Duration::ZERO, prepare_thread };
        assert_eq!(threads.measure_rate(|| 1).unwrap_err().to_string(), "thread 1 has no core");
    }
}
