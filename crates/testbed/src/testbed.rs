//! The hosts of a fleet, on which commands can run.

use crate::sandbox::{Process, Sandbox};
use crate::{CoreList, Endpoint, Network};
use anyhow::{Context, Result};
use layerpool_fleet::Fleet;
use std::ffi::OsStr;
use std::fmt::Display;
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, AtomicUsize, Ordering};

/// Loopback ports are handed out from here, below the kernel's ephemeral range.
static NEXT_LOOPBACK_PORT: AtomicU16 = AtomicU16::new(11_000);
/// The uniform testbeds of a process take the cores in turn, since tests run many of them at once.
static NEXT_CORE_INDEX: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Isolation {
    /// One shaped network namespace for each host, with discovery on. Needs root.
    Namespaces,
    /// All hosts on loopback, unshaped, with discovery off.
    Loopback,
}

#[derive(Clone, Debug, clap::Args)]
pub struct TestbedOptions {
    /// How the hosts are separated
    #[arg(long, value_enum, default_value = "namespaces")]
    pub isolation: Isolation,
    /// The cores to divide among the hosts, such as 0-15 [default: all]
    #[arg(long, value_name = "LIST")]
    pub cores: Option<CoreList>,
    /// The parent of the temporary directory that holds the hosts' data
    #[arg(long, value_name = "DIR", env = "TESTBED_WORK_DIR", default_value_os_t = std::env::temp_dir())]
    pub work_directory: PathBuf,
    /// Keep the logs in this directory
    #[arg(long, value_name = "DIR", env = "TESTBED_LOG_DIR")]
    pub log_directory: Option<PathBuf>,
    /// The seed of link noise, traffic and faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

impl TestbedOptions {
    /// The defaults of the command line.
    pub fn new(isolation: Isolation) -> Self {
        Self {
            isolation,
            cores: None,
            work_directory: std::env::var_os("TESTBED_WORK_DIR").map_or_else(std::env::temp_dir, PathBuf::from),
            log_directory: std::env::var_os("TESTBED_LOG_DIR").map(PathBuf::from),
            seed: 1,
        }
    }
}

/// Host `i` is machine `i` of the fleet.
pub struct Testbed {
    pub fleet: Fleet,
    pub seed: u64,
    host_cores: Vec<CoreList>,
    log_directory: PathBuf,
    network: Option<Network>,
    sandbox: Sandbox,
}

impl Testbed {
    pub fn create_for_fleet(fleet: Fleet, options: &TestbedOptions) -> Result<Arc<Self>> {
        let sandbox = Sandbox::create_in_directory(&options.work_directory)?;
        let log_directory = options.log_directory.as_ref().unwrap_or(&sandbox.directory).clone();
        std::fs::create_dir_all(&log_directory)
            .with_context(|| format!("cannot create {}", log_directory.display()))?;
        let network = match options.isolation {
            Isolation::Namespaces => Some(Network::create_for_fleet(&fleet, options.seed)?),
            Isolation::Loopback => None,
        };
        let host_cores = options.cores.clone().map_or_else(CoreList::read_affinity, Ok)?.assign_to_machines(&fleet);
        Ok(Arc::new(Self { fleet, seed: options.seed, host_cores, log_directory, network, sandbox }))
    }

    /// Equal wired hosts with one core each, named `node-0` and so on. `budget` is a size such as "130 MB".
    pub fn create_uniform(host_count: usize, budget: &str, isolation: Isolation) -> Result<Arc<Self>> {
        let fleet = format!(
            "[[switch]]\nname = 'core'\n[[machine]]\nname = 'node'\ncount = {host_count}\nbudget = '{budget}'\ncores = 1\n\
             links = [{{ to = 'core', rate = '1 Gbit/s' }}]"
        );
        let first_index = NEXT_CORE_INDEX.fetch_add(host_count, Ordering::Relaxed);
        let cores = Some(CoreList::read_affinity()?.select_cores(first_index, host_count));
        Self::create_for_fleet(fleet.parse()?, &TestbedOptions { cores, ..TestbedOptions::new(isolation) })
    }

    pub fn get_isolation(&self) -> Isolation {
        self.network.as_ref().map_or(Isolation::Loopback, |_| Isolation::Namespaces)
    }

    pub fn get_network(&self) -> Result<&Network> {
        self.network.as_ref().context("this needs --isolation namespaces")
    }

    /// A temporary directory that is removed with the testbed.
    pub fn get_directory(&self) -> &Path {
        &self.sandbox.directory
    }

    /// Writes a file of (node name, layer count) `stages`, and returns the argument of `layerpool up` that forces them.
    pub fn write_placement<N: Display, C: Display>(&self, stages: impl IntoIterator<Item = (N, C)>) -> Result<String> {
        let format_stage = |(node, layer_count)| format!("[[stage]]\nnode = '{node}'\nlayer_count = {layer_count}\n");
        let path = self.get_directory().join("placement.toml");
        std::fs::write(&path, stages.into_iter().map(format_stage).collect::<String>())?;
        Ok(format!("--placement={}", path.display()))
    }

    pub fn get_log_path(&self, name: &str) -> PathBuf {
        self.log_directory.join(format!("{name}.log"))
    }

    pub fn get_cores(&self, host_index: usize) -> &CoreList {
        &self.host_cores[host_index]
    }

    pub fn list_wired_hosts(&self) -> Vec<usize> {
        (0..self.fleet.machines.len()).filter(|&index| self.fleet.is_wired(index)).collect()
    }

    pub fn merge_wired_cores(&self) -> CoreList {
        CoreList::merge_lists(self.list_wired_hosts().into_iter().map(|index| &self.host_cores[index]))
    }

    /// A command that runs in the namespace and on the cores of a host.
    pub fn create_command(&self, host_index: usize, program: impl AsRef<OsStr>) -> Command {
        self.create_pinned_command(host_index, program, &self.host_cores[host_index])
    }

    /// A command that runs in the namespace of a host and on `cores`.
    pub fn create_pinned_command(&self, host_index: usize, program: impl AsRef<OsStr>, cores: &CoreList) -> Command {
        let mut command = Command::new(program);
        // A node blocks idle sleep over the system bus, and must not reach that of the machine under the testbed.
        command.env("DBUS_SYSTEM_BUS_ADDRESS", format!("unix:path={}/no-bus", self.get_directory().display()));
        cores.pin_command(&mut command);
        if let Some(network) = &self.network {
            network.get_namespace(host_index).apply_to_command(&mut command);
        }
        command
    }

    /// Starts `command`, with its output appended to the log `log_name`. It ends with the testbed at the latest.
    pub fn spawn_process(&self, command: &mut Command, log_name: &str) -> Result<Process> {
        self.sandbox.spawn_process(command, &self.get_log_path(log_name))
    }

    /// The endpoint of a server that listens on `address` of a host.
    pub fn create_endpoint(&self, host_index: usize, address: SocketAddr) -> Endpoint {
        let namespace = self.network.as_ref().map(|network| network.get_namespace(host_index).clone());
        Endpoint { name: self.fleet.machines[host_index].name.clone(), address, namespace, api_key: None }
    }

    /// A loopback address that no other testbed uses, even while its server is down: the IP address contains the
    /// process id, and the port is unique in the process.
    pub fn allocate_loopback_address() -> SocketAddr {
        let [_, first, second, third] = std::process::id().to_be_bytes();
        (Ipv4Addr::new(127, first + 1, second, third), NEXT_LOOPBACK_PORT.fetch_add(1, Ordering::Relaxed)).into()
    }
}

/// Returns whether the test `test_name` must be skipped for lack of root, and says so.
pub fn skip_unless_root(test_name: &str) -> bool {
    skip_unless(nix::unistd::geteuid().is_root(), test_name, "root")
}

/// Returns `!is_available`. The notice that `test_name` lacks `requirement` shows even when output is captured.
pub fn skip_unless(is_available: bool, test_name: &str, requirement: &str) -> bool {
    if !is_available {
        writeln!(std::io::stderr(), "SKIPPED {test_name}: it needs {requirement}").expect("standard error is writable");
    }
    !is_available
}
