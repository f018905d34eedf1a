//! CPU lists, and their assignment to the machines of a fleet.

use anyhow::{Context, Result, ensure};
use layerpool_fleet::Fleet;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::str::FromStr;

const CURRENT_THREAD: Pid = Pid::from_raw(0);

/// CPU indices, ascending and not empty. Parsed from the syntax of `taskset`: `0-7,12`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CoreList(Vec<usize>);

impl CoreList {
    /// The cores that the calling thread may run on.
    pub fn read_affinity() -> Result<Self> {
        let set = sched_getaffinity(CURRENT_THREAD)?;
        Ok(Self((0..CpuSet::count()).filter(|&core| set.is_set(core) == Ok(true)).collect()))
    }

    pub fn merge_lists<'a>(lists: impl IntoIterator<Item = &'a Self>) -> Self {
        let cores: std::collections::BTreeSet<usize> = lists.into_iter().flat_map(|list| &list.0).copied().collect();
        Self(cores.into_iter().collect())
    }

    pub fn get_indices(&self) -> &[usize] {
        &self.0
    }

    /// A list of only the core at `index`, which wraps around.
    pub fn select_core(&self, index: usize) -> Self {
        Self(vec![self.0[index % self.0.len()]])
    }

    /// The `count` cores from `first_index`, which wraps around, or all cores if there are no more.
    pub fn select_cores(&self, first_index: usize, count: usize) -> Self {
        Self::merge_lists(&Vec::from_iter((first_index..first_index + count).map(|index| self.select_core(index))))
    }

    pub fn pin_command(&self, command: &mut Command) {
        let set = self.build_set();
        // SAFETY: the closure makes one sched_setaffinity system call, which is async-signal-safe.
        unsafe { command.pre_exec(move || Ok(sched_setaffinity(CURRENT_THREAD, &set)?)) };
    }

    pub fn pin_current_thread(&self) -> Result<()> {
        Ok(sched_setaffinity(CURRENT_THREAD, &self.build_set())?)
    }

    /// Returns each machine's cores. Wired machines get cores of their own, then the others do; a class of machines
    /// that does not fit shares the remaining cores, or the whole list if none remain.
    pub fn assign_to_machines(&self, fleet: &Fleet) -> Vec<Self> {
        let mut assignments = vec![self.clone(); fleet.machines.len()];
        let mut remaining = &self.0[..];
        for is_wired in [true, false] {
            let indices: Vec<_> = (0..assignments.len()).filter(|&index| fleet.is_wired(index) == is_wired).collect();
            let get_core_count = |index: usize| fleet.machines[index].core_count as usize;
            if indices.iter().map(|&index| get_core_count(index)).sum::<usize>() > remaining.len() {
                if !remaining.is_empty() {
                    indices.iter().for_each(|&index| assignments[index] = Self(remaining.to_vec()));
                }
                break;
            }
            for index in indices {
                let own_cores;
                (own_cores, remaining) = remaining.split_at(get_core_count(index));
                assignments[index] = Self(own_cores.to_vec());
            }
        }
        assignments
    }

    fn build_set(&self) -> CpuSet {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|&core| set.set(core).expect("every constructor checks the range"));
        set
    }
}

/// Divides each machine's cores by `divisor`, rounding up.
pub fn divide_cores(fleet: &mut Fleet, divisor: u32) {
    fleet.machines.iter_mut().for_each(|machine| machine.core_count = machine.core_count.div_ceil(divisor));
}

impl FromStr for CoreList {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_range = |range: &str| {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let (first, last): (usize, usize) = (first.trim().parse()?, last.trim().parse()?);
            ensure!(first <= last && last < CpuSet::count(), "expected an ascending range below {}", CpuSet::count());
            Ok(Self((first..=last).collect()))
        };
        let ranges =
            text.split(',').map(|range| parse_range(range).with_context(|| format!("invalid cores {range:?}")));
        Ok(Self::merge_lists(&ranges.collect::<Result<Vec<_>>>()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    #[test]
    fn wired_machines_get_their_own_cores_first() {
        let assignments = "0-9,20-27".parse::<CoreList>().unwrap().assign_to_machines(&Fleet::load_studio());
        assert_eq!(assignments[1].0, [4, 5, 6, 7]);
        assert_eq!(assignments[3].0, [20, 21]);
        assert_eq!(assignments[13].0, [26, 27]);
    }

    #[test]
    fn all_machines_share_a_short_list() {
        let cores: CoreList = "3,4".parse().unwrap();
        assert!(cores.assign_to_machines(&Fleet::load_studio()).iter().all(|assigned| *assigned == cores));
    }

    proptest! {
        #[test]
        fn parsed_list_is_ascending_and_usable(text in "[0-9]{1,4}([-, ][0-9]{0,4}){0,3}") {
            if let Ok(cores) = text.parse::<CoreList>() {
                prop_assert!(cores.0.is_sorted_by(|left, right| left < right));
                prop_assert_eq!(cores.build_set().is_set(cores.0[0]), Ok(true));
            }
        }
    }
}
