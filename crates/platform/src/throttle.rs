//! Limits computation while the machine's owner needs the CPUs.
//!
//! Linux compares thread priorities only inside one session or control group, so the lowest priority does not protect
//! a job in another terminal or application. Lowering the whole group would also delay the node's heartbeats. The
//! thread that drives computation therefore sleeps. Elsewhere priorities are global, and nothing is limited.

use crate::CpuShareSampler;
use std::time::{Duration, Instant};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Shorter bursts would spend much of their time on waking and parking the other compute threads.
const MIN_BURST_DURATION: Duration = Duration::from_millis(3);
const MAX_PAUSE_DURATION: Duration = Duration::from_secs(1);

/// Belongs to the one thread that drives all compute threads.
pub struct ComputeThrottle {
    sampler: CpuShareSampler,
    sampled_at: Instant,
    /// The share of a core that each compute thread may use, if it is limited.
    cpu_share: Option<f64>,
    /// The time, and this thread's CPU time, at the end of the last pause.
    burst_start: (Instant, Duration),
}

impl ComputeThrottle {
    pub fn new(thread_count: usize) -> Self {
        let (sampler, sampled_at) = (CpuShareSampler::new(thread_count), Instant::now());
        Self { sampler, sampled_at, cpu_share: None, burst_start: (sampled_at, Duration::ZERO) }
    }

    /// Whether the owner needed the cores at the last sample.
    pub fn is_limiting(&self) -> bool {
        self.cpu_share.is_some()
    }

    /// Call between two steps of computation. Sleeps if the thread has used more than its share of a core.
    pub fn pause_for_owner(&mut self) {
        if self.sampled_at.elapsed() >= SAMPLE_INTERVAL {
            let was_limited = self.is_limiting();
            self.cpu_share = self.sampler.sample_share();
            self.sampled_at = Instant::now();
            if !was_limited {
                self.burst_start = (self.sampled_at, read_thread_cpu_time());
            }
        }
        let Some(cpu_share) = self.cpu_share else { return };
        let cpu_time = read_thread_cpu_time();
        let burst_duration = cpu_time.saturating_sub(self.burst_start.1);
        if burst_duration >= MIN_BURST_DURATION {
            // Time spent idle or preempted counts toward the pause.
            let pause_duration = burst_duration.div_f64(cpu_share).saturating_sub(self.burst_start.0.elapsed());
            std::thread::sleep(pause_duration.min(MAX_PAUSE_DURATION));
            self.burst_start = (Instant::now(), cpu_time);
        }
    }
}

#[cfg(target_os = "linux")]
fn read_thread_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(not(target_os = "linux"))]
fn read_thread_cpu_time() -> Duration {
    Duration::ZERO
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_limited_thread_sleeps_for_the_rest_of_its_period() {
        let mut throttle = ComputeThrottle::new(1);
        let (start_time, start_cpu_time) = (Instant::now(), read_thread_cpu_time());
        // A sample in the future keeps the share from being recomputed.
        (throttle.sampled_at, throttle.cpu_share) = (start_time + Duration::from_secs(3600), Some(0.1));
        throttle.burst_start = (start_time, start_cpu_time);
        while read_thread_cpu_time() - start_cpu_time < MIN_BURST_DURATION {}
        throttle.pause_for_owner();
        assert!(start_time.elapsed() >= MIN_BURST_DURATION.div_f64(0.1));
    }
}
