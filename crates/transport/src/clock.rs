//! The clock of a node's periodic tasks.
//!
//! Most of an idle node's CPU time goes to waking up, so these tasks run at whole multiples of their intervals on one
//! clock, and share their wake-ups. Nodes start at different times, so their ticks do not coincide.

use std::time::Duration;
use tokio::time::{Instant, Interval, MissedTickBehavior, Sleep, interval_at, sleep_until};

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start_time: Instant,
}

impl Clock {
    pub(crate) fn start_now() -> Self {
        Self { start_time: Instant::now() }
    }

    pub fn get_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    pub fn sleep_until_time(&self, time: Duration) -> Sleep {
        sleep_until(self.start_time + time)
    }

    /// Sleeps for at most `interval`.
    pub fn sleep_until_tick(&self, interval: Duration) -> Sleep {
        self.sleep_until_time(compute_next_tick(self.get_time(), interval))
    }

    /// Its first tick is immediate.
    pub fn create_interval(&self, period: Duration) -> Interval {
        let mut interval = interval_at(self.start_time, period);
        interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
        interval
    }
}

/// The first multiple of `interval`, which must be positive, after `time`.
pub fn compute_next_tick(time: Duration, interval: Duration) -> Duration {
    time + interval - Duration::from_nanos((time.as_nanos() % interval.as_nanos()) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn next_tick_is_the_first_later_multiple() {
        let compute_milliseconds =
            |time| compute_next_tick(Duration::from_millis(time), Duration::from_millis(500)).as_millis();
        assert_eq!([0, 1, 499, 500, 1701].map(compute_milliseconds), [500, 500, 500, 1000, 2000]);
    }
}
