//! Anonymous network namespaces.

use crate::command::run_with_input;
use anyhow::{Context, Result};
use nix::sched::{CloneFlags, setns, unshare};
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;

const CURRENT_NAMESPACE_PATH: &str = "/proc/thread-self/ns/net";

/// A network namespace that lives as long as this handle, or a process or socket inside it.
#[derive(Clone, Debug)]
pub struct Namespace(Arc<File>);

impl Namespace {
    pub fn create_namespace() -> Result<Self> {
        let original = File::open(CURRENT_NAMESPACE_PATH)?;
        unshare(CloneFlags::CLONE_NEWNET).context("cannot create a network namespace, which needs root")?;
        let created = File::open(CURRENT_NAMESPACE_PATH);
        setns(original, CloneFlags::CLONE_NEWNET)?;
        Ok(Self(Arc::new(created?)))
    }

    /// Calls `action` with the current thread inside the namespace. Sockets that it creates stay there.
    pub fn run_inside<T>(&self, action: impl FnOnce() -> std::io::Result<T>) -> std::io::Result<T> {
        let original = File::open(CURRENT_NAMESPACE_PATH)?;
        setns(&*self.0, CloneFlags::CLONE_NEWNET)?;
        let result = action();
        setns(original, CloneFlags::CLONE_NEWNET)?;
        result
    }

    pub fn apply_to_command(&self, command: &mut Command) {
        let file = self.0.clone();
        // SAFETY: the closure makes one setns system call, which is async-signal-safe.
        unsafe { command.pre_exec(move || Ok(setns(&*file, CloneFlags::CLONE_NEWNET)?)) };
    }

    /// Runs `ip` commands, one on each line of `script`.
    pub fn run_ip(&self, script: &str) -> Result<()> {
        self.run_script("ip", "-batch", script)
    }

    /// Runs `tc` commands, one on each line of `script`.
    pub fn run_tc(&self, script: &str) -> Result<()> {
        self.run_script("tc", "-batch", script)
    }

    /// Applies `script` as one nftables transaction.
    pub fn run_nft(&self, script: &str) -> Result<()> {
        self.run_script("nft", "--file", script)
    }

    /// Sets the sysctl at `path` below `/proc/sys/net`.
    pub fn set_sysctl(&self, path: &str, value: &str) -> Result<()> {
        self.run_inside(|| std::fs::write(format!("/proc/sys/net/{path}"), value))
            .with_context(|| format!("cannot set the sysctl net/{path} to {value}"))
    }

    /// The name of each device, with the bytes that it has (received, sent).
    pub fn read_device_byte_counts(&self) -> Result<Vec<(String, (u64, u64))>> {
        let table = self.run_inside(|| std::fs::read_to_string("/proc/thread-self/net/dev"))?;
        let parse_line = |(name, counters): (&str, &str)| {
            let fields: Vec<_> = counters.split_whitespace().collect();
            Ok((name.trim().to_owned(), (fields[0].parse()?, fields[8].parse()?)))
        };
        table.lines().filter_map(|line| line.split_once(':')).map(parse_line).collect()
    }

    /// A path by which `ip` and `nsenter` can open the namespace while this process lives.
    pub fn get_path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    fn run_script(&self, program: &str, input_option: &str, script: &str) -> Result<()> {
        let mut command = Command::new(program);
        self.apply_to_command(command.args([input_option, "-"]));
        run_with_input(&mut command, script).map(drop)
    }
}
