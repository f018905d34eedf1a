//! Detects that other programs need the memory that this process holds.

use crate::memory::{MemoryDomain, read_memory_domains};
use std::time::{Duration, Instant};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// A shorter peak is not worth breaking a chain.
const PRESSURE_DURATION: Duration = Duration::from_secs(2);
const RECOVERY_DURATION: Duration = Duration::from_secs(30);

/// Watches the machine and every control group around the process.
#[derive(Default)]
pub struct MemoryPressureMonitor {
    system: System,
    detector: Detector,
}

impl MemoryPressureMonitor {
    /// Call this at least once a second. It returns true once other programs have left less than 5% (2 GiB at most)
    /// of the memory for two seconds, and then until what the process held would have fit again for 30 s.
    pub fn sample_pressure(&mut self) -> bool {
        let domains = read_memory_domains(&mut self.system);
        if self.detector.released_bytes.is_none() && domains.iter().all(|domain| !is_short(domain, 0)) {
            self.detector.changed_at = None;
            return false;
        }
        let pid = Pid::from_u32(std::process::id());
        let refresh_kind = ProcessRefreshKind::nothing().without_tasks().with_memory();
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, refresh_kind);
        let own_bytes = self.system.process(pid).map_or(0, sysinfo::Process::memory);
        self.detector.record_sample(Instant::now(), &domains, own_bytes)
    }
}

#[derive(Default)]
struct Detector {
    /// While under pressure, the process's resident size when it began.
    released_bytes: Option<u64>,
    /// Since when the samples have contradicted the state.
    changed_at: Option<Instant>,
}

impl Detector {
    fn record_sample(&mut self, now: Instant, domains: &[MemoryDomain], own_bytes: u64) -> bool {
        let returning_bytes = self.released_bytes.map_or(0, |byte_count| byte_count.saturating_sub(own_bytes));
        // A process that fills a control group of its own is within its budget, and nobody waits for the memory.
        let is_contended = |domain: &MemoryDomain| {
            let other_bytes = domain.total_bytes.saturating_sub(domain.available_bytes + own_bytes);
            is_short(domain, returning_bytes) && other_bytes > domain.get_reserve_bytes()
        };
        let has_pressure = domains.iter().any(is_contended);
        let duration = if has_pressure { PRESSURE_DURATION } else { RECOVERY_DURATION };
        if has_pressure == self.released_bytes.is_some() {
            self.changed_at = None;
        } else if now - *self.changed_at.get_or_insert(now) >= duration {
            *self = Self { released_bytes: has_pressure.then_some(own_bytes), changed_at: None };
        }
        self.released_bytes.is_some()
    }
}

fn is_short(domain: &MemoryDomain, further_bytes: u64) -> bool {
    domain.available_bytes < domain.get_reserve_bytes() + further_bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs phases of (seconds, bytes of other programs, own bytes) on a machine of 1,000 bytes, and returns the
    /// state at the end of each.
    fn run_phases(phases: &[(u64, u64, u64)]) -> Vec<bool> {
        let (mut detector, mut now) = (Detector::default(), Instant::now());
        let run_phase = |&(second_count, other_bytes, own_bytes): &(u64, u64, u64)| {
            let domain = MemoryDomain { total_bytes: 1000, available_bytes: 1000 - other_bytes - own_bytes };
            let mut has_pressure = false;
            for _ in 0..second_count {
                now += Duration::from_secs(1);
                has_pressure = detector.record_sample(now, &[domain], own_bytes);
            }
            has_pressure
        };
        phases.iter().map(run_phase).collect()
    }

    #[test]
    fn short_peaks_and_a_full_group_of_its_own_are_no_pressure() {
        assert_eq!(run_phases(&[(2, 380, 600), (1, 100, 600), (2, 380, 600), (60, 10, 980)]), [false; 4]);
    }

    #[test]
    fn pressure_lasts_until_the_released_memory_fits_again() {
        let states = run_phases(&[(3, 380, 600), (100, 380, 10), (20, 100, 10), (20, 100, 10)]);
        assert_eq!(states, [true, true, true, false]);
    }
}
