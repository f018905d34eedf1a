//! Memory limits of the Linux control groups that contain this process. `sysinfo` reads the root group only.

use crate::memory::MemoryDomain;
use std::{fs, path::Path};

struct Hierarchy {
    /// The controller's field in `/proc/self/cgroup`.
    controller: &'static str,
    mount_directory: &'static str,
    limit_files: &'static [&'static str],
    /// The fields of `memory.stat` that the kernel cannot reclaim without swapping.
    used_fields: [&'static str; 2],
}

const HIERARCHIES: [Hierarchy; 2] = [
    Hierarchy {
        controller: "memory",
        mount_directory: "sys/fs/cgroup/memory",
        limit_files: &["memory.limit_in_bytes"],
        used_fields: ["total_rss", "total_shmem"],
    },
    Hierarchy {
        controller: "",
        mount_directory: "sys/fs/cgroup",
        limit_files: &["memory.max", "memory.high"],
        used_fields: ["anon", "shmem"],
    },
];

/// The process's group and its ancestors whose limit is below `host_bytes`, from the file system at `root`.
pub(crate) fn read_cgroup_domains(root: &Path, host_bytes: u64) -> Vec<MemoryDomain> {
    let memberships = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    let mut domains = Vec::new();
    for (controllers, group) in memberships.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/")) {
        let is_member = |hierarchy: &&Hierarchy| controllers.split(',').any(|name| name == hierarchy.controller);
        let Some(hierarchy) = HIERARCHIES.iter().find(is_member) else { continue };
        let directories = Path::new(group).ancestors().map(|group| root.join(hierarchy.mount_directory).join(group));
        domains.extend(directories.filter_map(|directory| read_domain(hierarchy, &directory, host_bytes)));
    }
    domains
}

fn read_domain(hierarchy: &Hierarchy, directory: &Path, host_bytes: u64) -> Option<MemoryDomain> {
    let read_limit = |name: &&str| fs::read_to_string(directory.join(name)).ok()?.trim().parse::<u64>().ok();
    let total_bytes = hierarchy.limit_files.iter().filter_map(read_limit).min().filter(|&limit| limit < host_bytes)?;
    let statistics = fs::read_to_string(directory.join("memory.stat")).ok()?;
    let fields = statistics.lines().filter_map(|line| line.split_once(' '));
    let used = fields.filter(|(name, _)| hierarchy.used_fields.contains(name));
    let available_bytes = used.filter_map(|(_, value)| value.parse().ok()).fold(total_bytes, u64::saturating_sub);
    Some(MemoryDomain { total_bytes, available_bytes })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_from_files(files: &[(&str, &str)]) -> Vec<(u64, u64)> {
        let root = tempfile::tempdir().unwrap();
        for (name, content) in files {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
        }
        read_cgroup_domains(root.path(), 10_000)
            .iter()
            .map(|domain| (domain.total_bytes, domain.available_bytes))
            .collect()
    }

    #[test]
    fn version_1_reads_the_limit_of_an_ancestor_and_ignores_the_page_cache() {
        let domains = read_from_files(&[
            ("proc/self/cgroup", "4:memory:/a/b\n1:cpu,cpuacct:/c\n0::/\n"),
            ("sys/fs/cgroup/memory/a/b/memory.limit_in_bytes", "9223372036854771712\n"),
            ("sys/fs/cgroup/memory/a/b/memory.stat", "total_rss 1\n"),
            ("sys/fs/cgroup/memory/a/memory.limit_in_bytes", "1000\n"),
            ("sys/fs/cgroup/memory/a/memory.stat", "rss 5\ntotal_cache 700\ntotal_rss 200\ntotal_shmem 50\n"),
        ]);
        assert_eq!(domains, [(1000, 750)]);
    }

    #[test]
    fn version_2_takes_the_lower_of_max_and_high() {
        let domains = read_from_files(&[
            ("proc/self/cgroup", "0::/service\n"),
            ("sys/fs/cgroup/service/memory.max", "max\n"),
            ("sys/fs/cgroup/service/memory.high", "600\n"),
            ("sys/fs/cgroup/service/memory.stat", "anon 700\nfile 10\nshmem 0\n"),
            ("sys/fs/cgroup/memory.max", "2000\n"),
            ("sys/fs/cgroup/memory.stat", "anon 900\n"),
        ]);
        assert_eq!(domains, [(600, 0), (2000, 1100)]);
    }

    #[test]
    fn a_system_without_control_groups_has_no_domain() {
        assert_eq!(read_from_files(&[]), []);
    }
}
