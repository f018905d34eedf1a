//! The default memory and disk budgets.

use crate::cgroup::read_cgroup_domains;
use std::{io, path::Path};

/// What a node's process may use beyond its memory budget: code, stacks, connections, the tokenizer and cluster state.
pub const FIXED_OVERHEAD_BYTES: u64 = 64 << 20;

const ZFS_STATISTICS_PATH: &str = "/proc/spl/kstat/zfs/arcstats";
const MIN_OWNER_BYTES: u64 = 4 << 30;
const MAX_DISK_RESERVE_BYTES: u64 = 20_000_000_000;

/// The machine, or a control group with a limit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MemoryDomain {
    pub total_bytes: u64,
    /// Free or reclaimable without swapping.
    pub available_bytes: u64,
}

impl MemoryDomain {
    /// Less available memory than this counts as pressure.
    pub fn get_reserve_bytes(&self) -> u64 {
        (self.total_bytes / 20).min(2 << 30)
    }
}

/// The machine, then the control groups that limit this process.
pub(crate) fn read_memory_domains(system: &mut sysinfo::System) -> Vec<MemoryDomain> {
    system.refresh_memory_specifics(sysinfo::MemoryRefreshKind::nothing().with_ram());
    let available_bytes = match cfg!(target_os = "macos") {
        // `available_memory` includes the active pages of running programs there. `used_memory` is Activity Monitor's
        // figure: anonymous, wired and compressed pages.
        true => system.total_memory().saturating_sub(system.used_memory()),
        false => {
            let statistics = std::fs::read_to_string(ZFS_STATISTICS_PATH).unwrap_or_default();
            let reclaimable_bytes = parse_reclaimable_arc_bytes(&statistics).unwrap_or(0);
            (system.available_memory() + reclaimable_bytes).min(system.total_memory())
        }
    };
    let host = MemoryDomain { total_bytes: system.total_memory(), available_bytes };
    [host].into_iter().chain(read_cgroup_domains(Path::new("/"), host.total_bytes)).collect()
}

/// ZFS shrinks its cache, the ARC, to `c_min` on demand, but Linux does not count it as available.
fn parse_reclaimable_arc_bytes(statistics: &str) -> Option<u64> {
    let parse_value = |name| {
        let line = statistics.lines().find(|line| line.split_whitespace().next() == Some(name))?;
        line.split_whitespace().last()?.parse::<u64>().ok()
    };
    Some(parse_value("size")?.saturating_sub(parse_value("c_min")?))
}

/// The resident anonymous memory of this process. `None` outside Linux.
pub fn measure_anonymous_bytes() -> Option<u64> {
    #[cfg(target_os = "linux")]
    {
        let text = std::fs::read_to_string("/proc/self/statm").ok()?;
        let mut page_counts = text.split(' ').skip(1).map(|field| field.parse::<u64>().ok());
        let (resident_count, shared_count) = page_counts.next()?.zip(page_counts.next()?)?;
        Some(resident_count.saturating_sub(shared_count) * rustix::param::page_size() as u64)
    }
    #[cfg(not(target_os = "linux"))]
    None
}

/// The machine's RAM in bytes, or the limit of a control group around the process if that is lower.
pub fn get_total_memory() -> u64 {
    read_memory_domains(&mut sysinfo::System::new()).iter().map(|domain| domain.total_bytes).fold(u64::MAX, u64::min)
}

/// RAM less the larger of 4 GiB and 10% (but at least half of it), and no more than the machine and every control
/// group around the process have available now, with a margin.
pub fn get_default_memory_budget() -> u64 {
    compute_memory_budget(&read_memory_domains(&mut sysinfo::System::new()))
}

fn compute_memory_budget(domains: &[MemoryDomain]) -> u64 {
    let host_bytes = domains[0].total_bytes;
    let owner_bytes = MIN_OWNER_BYTES.max(host_bytes / 10).min(host_bytes / 2);
    let get_free_bytes = |domain: &MemoryDomain| {
        domain.available_bytes.saturating_sub(2 * domain.get_reserve_bytes() + FIXED_OVERHEAD_BYTES)
    };
    domains.iter().map(get_free_bytes).fold(host_bytes - owner_bytes, u64::min)
}

/// The free space of the file system of `directory` plus the `used_bytes` that the shard cache already has there,
/// less a reserve of 10% of that, 20 GB at most.
pub fn get_default_disk_budget(directory: &Path, used_bytes: u64) -> io::Result<u64> {
    let byte_count = fs4::available_space(directory)? + used_bytes;
    Ok(byte_count - (byte_count / 10).min(MAX_DISK_RESERVE_BYTES))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_gibibytes(domains: &[(u64, u64)]) -> f64 {
        let build_domain =
            |&(total, available)| MemoryDomain { total_bytes: total << 30, available_bytes: available << 30 };
        let budget_bytes = compute_memory_budget(&Vec::from_iter(domains.iter().map(build_domain)));
        (budget_bytes as f64 / f64::from(1 << 30) * 10.0).round() / 10.0
    }

    #[test]
    fn the_owner_keeps_a_share_of_an_idle_machine() {
        assert_eq!([192, 16, 4].map(|total| compute_gibibytes(&[(total, total)])), [172.8, 12.0, 2.0]);
    }

    #[test]
    fn memory_in_use_and_control_groups_lower_the_budget() {
        assert_eq!(compute_gibibytes(&[(64, 20)]), 15.9);
        assert_eq!(compute_gibibytes(&[(64, 60), (10, 10)]), 8.9);
        assert_eq!(compute_gibibytes(&[(64, 60), (10, 0)]), 0.0);
    }

    #[test]
    fn zfs_cache_is_reclaimable_down_to_its_minimum() {
        let statistics = "name type data\nc_min 4 200\nl2_size 4 7\nsize    4    5600\n";
        assert_eq!([statistics, ""].map(parse_reclaimable_arc_bytes), [Some(5400), None]);
    }

    #[test]
    fn this_machine_has_budgets() {
        assert!(get_default_memory_budget() > 0);
        assert!(get_default_disk_budget(&std::env::temp_dir(), 1000).unwrap() >= 900);
    }
}
