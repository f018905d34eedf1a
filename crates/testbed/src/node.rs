//! One `layerpool up` process and its data directory.

use crate::cgroup::MemoryCgroup;
use crate::{ClusterOptions, Endpoint, Isolation, Process, Testbed, run_to_completion, wait_until};
use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use nix::unistd::{SysconfVar, sysconf};
use serde::Serialize;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

const DEFAULT_API_PORT: u16 = 7180;

/// Changes to the public fields take effect at the next start.
pub struct Node {
    pub host_index: usize,
    pub name: String,
    pub binary: PathBuf,
    /// Private to this host, and the parent of `data_directory`.
    pub host_directory: PathBuf,
    pub data_directory: PathBuf,
    pub budget_bytes: u64,
    pub thread_count: u32,
    /// When set, the kernel limits the process to `budget_bytes` plus this much.
    pub memory_overhead_limit: Option<u64>,
    /// `--model ...` or `--join ...`. Without either, the node resumes from its data directory.
    pub role_arguments: Vec<String>,
    pub extra_arguments: Vec<String>,
    pub environment: Vec<(String, String)>,
    /// The value of `--listen` on loopback. In a namespace the node gets no address option.
    pub loopback_address: Option<SocketAddr>,
    pub endpoint: Endpoint,
    process: Option<Process>,
    testbed: Arc<Testbed>,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ResourceUsage {
    /// Anonymous resident memory, which excludes the executable and the page cache.
    pub anonymous_bytes: u64,
    /// The highest resident size so far, including mapped pages of the executable.
    pub peak_resident_bytes: u64,
    pub cpu_seconds: f64,
    pub thread_count: u64,
    pub descriptor_count: u64,
    pub log_bytes: u64,
}

impl Node {
    /// Prepares a node on a host, without starting it.
    pub fn prepare_on_host(testbed: &Arc<Testbed>, host_index: usize, options: &ClusterOptions) -> Result<Self> {
        let machine = &testbed.fleet.machines[host_index];
        let host_directory = testbed.get_directory().join(&machine.name);
        std::fs::create_dir_all(&host_directory)?;
        let (loopback_address, api_address) = match testbed.get_isolation() {
            Isolation::Namespaces => (None, (Ipv4Addr::LOCALHOST, DEFAULT_API_PORT).into()),
            Isolation::Loopback => (Some(Testbed::allocate_loopback_address()), Testbed::allocate_loopback_address()),
        };
        let disk_arguments = machine.disk_bytes.map(|disk_bytes| format!("--disk={disk_bytes}"));
        Ok(Self {
            host_index,
            name: machine.name.clone(),
            binary: options.binary.clone(),
            data_directory: host_directory.join("disk/data"),
            host_directory,
            budget_bytes: machine.budget_bytes,
            thread_count: machine.core_count,
            memory_overhead_limit: options.memory_overhead_limit,
            role_arguments: Vec::new(),
            extra_arguments: disk_arguments.into_iter().chain(options.node_arguments.clone()).collect(),
            environment: Vec::new(),
            loopback_address,
            endpoint: testbed.create_endpoint(host_index, api_address),
            process: None,
            testbed: testbed.clone(),
        })
    }

    pub fn start_process(&mut self) -> Result<()> {
        ensure!(self.process.is_none(), "node {} is already started", self.name);
        let mut command = self.create_cli_command(&["up", "--name", &self.name]);
        command.args([format!("--memory={}", self.budget_bytes), format!("--threads={}", self.thread_count)]);
        if let Some(address) = self.loopback_address {
            command.args([format!("--listen={address}"), format!("--api-listen={}", self.endpoint.address)]);
            command.arg("--no-discovery");
        }
        command.args(&self.role_arguments).args(&self.extra_arguments).envs(self.environment.clone());
        if let Some(overhead_bytes) = self.memory_overhead_limit {
            let sandbox_name = self.testbed.get_directory().file_name().unwrap_or_default().display();
            let cgroup =
                MemoryCgroup::create_cgroup(&format!("{sandbox_name}-{}", self.host_index), &self.host_directory)?;
            cgroup.apply_to_command(&mut command, self.budget_bytes + overhead_bytes)?;
        }
        self.process = Some(self.testbed.spawn_process(&mut command, &self.endpoint.name)?);
        Ok(())
    }

    /// Waits until the node answers HTTP. Fails at once, with the end of its log, if its process exits.
    pub async fn wait_for_api(&mut self, timeout: Duration) -> Result<()> {
        let description = format!("{} answers", self.name);
        let check = async || {
            self.get_process()?.check_running()?;
            self.endpoint.fetch_status().await.map(drop)
        };
        wait_until(&description, timeout, check).await
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill_process(&mut self) {
        self.process = None;
    }

    pub fn pause_process(&mut self) -> Result<()> {
        self.get_process()?.send_signal(Signal::SIGSTOP)
    }

    pub fn resume_process(&mut self) -> Result<()> {
        self.get_process()?.send_signal(Signal::SIGCONT)
    }

    /// Sends what Ctrl-C sends.
    pub fn interrupt_process(&mut self) -> Result<()> {
        self.get_process()?.send_signal(Signal::SIGINT)
    }

    /// Sends SIGTERM, and returns the process, so that the node can be started again before it has exited.
    pub fn begin_termination(&mut self) -> Result<Process> {
        self.get_process()?.send_signal(Signal::SIGTERM)?;
        self.process.take().context("the process is running")
    }

    /// Sends SIGTERM, and waits until that signal has ended the process.
    pub async fn terminate_process(&mut self, timeout: Duration) -> Result<()> {
        use std::os::unix::process::ExitStatusExt;
        self.get_process()?.send_signal(Signal::SIGTERM)?;
        let poll_status = async || self.get_process()?.poll_exit_status()?.context("the process is running");
        let exit_status = wait_until("the node has terminated", timeout, poll_status).await?;
        self.process = None;
        ensure!(exit_status.signal() == Some(Signal::SIGTERM as i32), "{} ended with {exit_status}", self.name);
        Ok(())
    }

    /// Waits until the process exits by itself, and fails unless its status is success.
    pub async fn wait_for_clean_exit(&mut self, timeout: Duration) -> Result<()> {
        let poll_status = async || self.get_process()?.poll_exit_status()?.context("the process is running");
        let exit_status = wait_until("the node has exited", timeout, poll_status).await?;
        ensure!(exit_status.success(), "{} ended with {exit_status}: {}", self.name, self.read_log()?);
        self.process = None;
        Ok(())
    }

    pub fn is_started(&self) -> bool {
        self.process.is_some()
    }

    pub fn get_process(&mut self) -> Result<&mut Process> {
        self.process.as_mut().with_context(|| format!("node {} is not started", self.name))
    }

    /// Runs `layerpool ARGUMENTS` on this node's host with its data directory, and returns the standard output.
    pub fn run_cli(&self, arguments: &[&str]) -> Result<String> {
        run_to_completion(&mut self.create_cli_command(arguments))
    }

    pub fn create_cli_command(&self, arguments: &[&str]) -> Command {
        let mut command = self.testbed.create_command(self.host_index, &self.binary);
        command.args(arguments).env("LAYERPOOL_DATA_DIR", &self.data_directory).env_remove("LAYERPOOL_JOIN");
        command
    }

    /// The output of all runs of this node.
    pub fn read_log(&self) -> Result<String> {
        Ok(String::from_utf8_lossy(&std::fs::read(self.testbed.get_log_path(&self.endpoint.name))?).into_owned())
    }

    pub fn measure_resources(&mut self) -> Result<ResourceUsage> {
        let directory = PathBuf::from(format!("/proc/{}", self.get_process()?.get_id()));
        let status = std::fs::read_to_string(directory.join("status"))?;
        let read_field = |name: &str| -> Result<u64> {
            let value = status.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
            Ok(value.with_context(|| format!("{}/status has no field {name}", directory.display()))?.parse()?)
        };
        // After the command name, user time and system time are the 12th and 13th fields.
        let statistics = std::fs::read_to_string(directory.join("stat"))?;
        let times = statistics.rsplit(')').next().unwrap_or_default().split_whitespace().skip(11).take(2);
        let tick_count: u64 = times.map(str::parse::<u64>).sum::<Result<_, _>>()?;
        Ok(ResourceUsage {
            anonymous_bytes: read_field("RssAnon:")? * 1024,
            peak_resident_bytes: read_field("VmHWM:")? * 1024,
            cpu_seconds: tick_count as f64 / sysconf(SysconfVar::CLK_TCK)?.context("CLK_TCK is undefined")? as f64,
            thread_count: read_field("Threads:")?,
            descriptor_count: std::fs::read_dir(directory.join("fd"))?.count() as u64,
            log_bytes: std::fs::metadata(self.testbed.get_log_path(&self.endpoint.name))?.len(),
        })
    }
}
