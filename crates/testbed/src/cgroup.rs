//! Kernel-enforced memory limits, with cgroup v1 or v2.

use anyhow::{Context, Result};
use std::fs::File;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

pub struct MemoryCgroup {
    directory: PathBuf,
    limit_file_name: &'static str,
}

impl MemoryCgroup {
    /// Creates the cgroup `name`, and a link to it in `host_directory`, by which the sandbox removes it.
    pub fn create_cgroup(name: &str, host_directory: &Path) -> Result<Self> {
        let membership = std::fs::read_to_string("/proc/self/cgroup")?;
        // Version 2 allows no controllers below a cgroup that has processes, so there the parent is the root.
        let (parent, limit_file_name) = match membership.lines().find_map(|line| line.split_once(":memory:")) {
            Some((_, own_path)) => (format!("/sys/fs/cgroup/memory{own_path}"), "memory.limit_in_bytes"),
            None => ("/sys/fs/cgroup".to_owned(), "memory.max"),
        };
        let directory = Path::new(&parent).join(name);
        let link = host_directory.join("cgroup");
        if !link.is_symlink() {
            std::os::unix::fs::symlink(&directory, link)?;
        }
        std::fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        Ok(Self { directory, limit_file_name })
    }

    /// Makes `command` start in this cgroup, limited to `limit_bytes`.
    pub fn apply_to_command(&self, command: &mut Command, limit_bytes: u64) -> Result<()> {
        let limit_path = self.directory.join(self.limit_file_name);
        std::fs::write(&limit_path, limit_bytes.to_string())
            .with_context(|| format!("cannot write {limit_bytes} to {}", limit_path.display()))?;
        let mut process_list = File::options().write(true).open(self.directory.join("cgroup.procs"))?;
        // SAFETY: the closure makes one write system call, which is async-signal-safe. Process id 0 is the writer.
        unsafe { command.pre_exec(move || process_list.write_all(b"0")) };
        Ok(())
    }
}
