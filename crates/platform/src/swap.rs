//! Whether the machine is swapping now. Swap space that is merely occupied does no harm.

use std::time::Duration;

/// Linux counts the pages that move in and out.
#[cfg(target_os = "linux")]
fn read_swap_bytes() -> u64 {
    // SAFETY: sysconf has no preconditions.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) };
    count_swapped_pages(&std::fs::read_to_string("/proc/vmstat").unwrap_or_default()) * page_bytes as u64
}

#[cfg(target_os = "linux")]
fn count_swapped_pages(statistics: &str) -> u64 {
    let counters = statistics.lines().filter_map(|line| line.split_once(' '));
    counters
        .filter(|(name, _)| ["pswpin", "pswpout"].contains(name))
        .filter_map(|(_, count)| count.parse::<u64>().ok())
        .sum()
}

/// Elsewhere the growth of the used swap space stands in.
#[cfg(not(target_os = "linux"))]
fn read_swap_bytes() -> u64 {
    let mut system = sysinfo::System::new();
    system.refresh_memory_specifics(sysinfo::MemoryRefreshKind::nothing().with_swap());
    system.used_swap()
}

/// Blocks for `duration`, and returns the bytes swapped meanwhile.
pub fn measure_swap_activity(duration: Duration) -> u64 {
    let initial_bytes = read_swap_bytes();
    std::thread::sleep(duration);
    read_swap_bytes().saturating_sub(initial_bytes)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    #[test]
    fn both_directions_count() {
        assert_eq!(super::count_swapped_pages("pgpgin 900\npswpin 3\npswpout 40\nzswpout 7\n"), 43);
    }
}
