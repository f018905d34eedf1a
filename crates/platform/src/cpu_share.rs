//! The CPU time that the programs of the machine's owner leave for computation. Only Linux is sampled.

/// A job that competes with the node for every core gets at least half of their time, so this detects it.
const MIN_OWNER_SHARE: f64 = 0.4;
/// The node takes this part of the time that the owner leaves. Below 1, so that an owner who needs more gets more.
const TAKEN_FRACTION: f64 = 0.8;
/// Streams continue at this share of a core for each thread, whatever the owner runs.
const MIN_CPU_SHARE: f64 = 0.06;

pub struct CpuShareSampler {
    thread_count: usize,
    ticks: CoreTicks,
}

/// Sums over the cores on which this thread may run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct CoreTicks {
    pub core_count: usize,
    /// User time at normal priority or above, which excludes the compute threads of every node.
    pub user_ticks: u64,
    /// User time below normal priority.
    pub nice_ticks: u64,
    /// User time of this process, at any priority.
    pub process_ticks: u64,
    pub total_ticks: u64,
}

impl CpuShareSampler {
    pub fn new(thread_count: usize) -> Self {
        Self { thread_count, ticks: system::read_core_ticks() }
    }

    /// The share of a core that each compute thread may use, judged by the time since the last sample. `None` is no limit.
    pub fn sample_share(&mut self) -> Option<f64> {
        let earlier_ticks = std::mem::replace(&mut self.ticks, system::read_core_ticks());
        compute_cpu_share(earlier_ticks, self.ticks, self.thread_count)
    }
}

pub(crate) fn compute_cpu_share(earlier: CoreTicks, later: CoreTicks, thread_count: usize) -> Option<f64> {
    let total_ticks = later.total_ticks.checked_sub(earlier.total_ticks).filter(|&ticks| ticks > 0)?;
    let count_ticks = |get_ticks: fn(CoreTicks) -> u64| get_ticks(later).saturating_sub(get_ticks(earlier));
    // The node hashes, verifies and decrypts at normal priority.
    let own_user_ticks = count_ticks(|ticks| ticks.process_ticks).saturating_sub(count_ticks(|ticks| ticks.nice_ticks));
    let owner_share = count_ticks(|ticks| ticks.user_ticks).saturating_sub(own_user_ticks) as f64 / total_ticks as f64;
    let cpu_share = TAKEN_FRACTION * (1.0 - owner_share) * later.core_count as f64 / thread_count as f64;
    (owner_share >= MIN_OWNER_SHARE && cpu_share < 1.0).then_some(cpu_share.max(MIN_CPU_SHARE))
}

#[cfg(target_os = "linux")]
mod system {
    use super::CoreTicks;
    use rustix::thread::{CpuSet, sched_getaffinity};

    /// User, nice, system, idle, I/O wait, interrupt and soft interrupt time. Stolen time is not the machine's to give.
    const COUNTED_FIELD_COUNT: usize = 7;

    pub fn read_core_ticks() -> CoreTicks {
        let cores = sched_getaffinity(None).unwrap_or_default();
        let statistics = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let ticks = parse_core_ticks(&statistics, |core| core < CpuSet::MAX_CPU && cores.is_set(core));
        let process_statistics = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
        CoreTicks { process_ticks: parse_process_ticks(&process_statistics).unwrap_or(0), ..ticks }
    }

    /// `utime` is the twelfth field after the command name, which may contain spaces and parentheses.
    pub(super) fn parse_process_ticks(statistics: &str) -> Option<u64> {
        statistics.rsplit_once(')')?.1.split_whitespace().nth(11)?.parse().ok()
    }

    pub(super) fn parse_core_ticks(statistics: &str, is_allowed: impl Fn(usize) -> bool) -> CoreTicks {
        let mut sums = CoreTicks::default();
        for (core, fields) in statistics.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' ')) {
            if core.parse().is_ok_and(&is_allowed) {
                let mut ticks = fields.split(' ').take(COUNTED_FIELD_COUNT).map(|field| field.parse().unwrap_or(0));
                let [user_ticks, nice_ticks] = std::array::from_fn(|_| ticks.next().unwrap_or(0));
                sums.core_count += 1;
                sums.user_ticks = sums.user_ticks.saturating_add(user_ticks);
                sums.nice_ticks = sums.nice_ticks.saturating_add(nice_ticks);
                sums.total_ticks = ticks.chain([user_ticks, nice_ticks]).fold(sums.total_ticks, u64::saturating_add);
            }
        }
        sums
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    pub fn read_core_ticks() -> super::CoreTicks {
        super::CoreTicks::default()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use proptest::prelude::*;

    #[test]
    fn only_an_owner_who_competes_for_the_cores_limits_the_threads() {
        let compute_share = |core_count, user_ticks, thread_count| {
            let later = CoreTicks { core_count, user_ticks, total_ticks: 100, ..CoreTicks::default() };
            compute_cpu_share(CoreTicks::default(), later, thread_count)
        };
        assert_eq!(compute_share(4, 25, 4), None);
        assert_eq!(compute_share(4, 50, 4), Some(0.4));
        assert_eq!(compute_share(16, 50, 2), None);
        assert_eq!(compute_share(4, 100, 4), Some(MIN_CPU_SHARE));
        assert_eq!(compute_cpu_share(CoreTicks::default(), CoreTicks::default(), 4), None);
    }

    #[test]
    fn time_of_this_process_does_not_count_as_owner_load() {
        let compute_share = |user_ticks, nice_ticks, process_ticks| {
            let later = CoreTicks { core_count: 4, user_ticks, nice_ticks, process_ticks, total_ticks: 100 };
            compute_cpu_share(CoreTicks::default(), later, 4)
        };
        assert_eq!(compute_share(100, 0, 95), None, "hashing");
        assert_eq!(compute_share(60, 40, 100), None, "hashing and computing");
        assert_eq!(compute_share(100, 0, 50), Some(0.4), "hashing beside the owner");
        assert_eq!(compute_share(50, 50, 50), Some(0.4), "computing beside the owner");
        assert_eq!(system::parse_process_ticks("7 (a) b) R 1 7 7 0 -1 4194304 90 0 0 0 123 45 0 0"), Some(123));
    }

    #[test]
    fn ticks_cover_the_allowed_cores_without_stolen_time() {
        let statistics =
            "cpu  9 9 9 9 9 9 9 9\ncpu0 1 2 3 4 5 6 7 100 0 0\ncpu1 50 0 0 0 0 0 0 0\ncpu2 10 0 0 20 0 0 0 0\n";
        let expected = CoreTicks { core_count: 2, user_ticks: 11, nice_ticks: 2, process_ticks: 0, total_ticks: 58 };
        assert_eq!(system::parse_core_ticks(statistics, |core| core != 1), expected);
    }

    proptest! {
        #[test]
        fn any_statistics_give_a_valid_share(statistics in "(cpu[0-9]{0,2}( [0-9a-]{0,21}){0,9}\n){0,4}") {
            let ticks = system::parse_core_ticks(&statistics, |_| true);
            prop_assert!(ticks.user_ticks <= ticks.total_ticks);
            let cpu_share = compute_cpu_share(CoreTicks::default(), ticks, 2);
            prop_assert!(cpu_share.is_none_or(|share| (MIN_CPU_SHARE..1.0).contains(&share)));
        }
    }
}
