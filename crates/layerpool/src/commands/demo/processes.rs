//! The demo's child processes and their temporary directory.

use crate::commands::client::ApiClient;
use crate::commands::reference::READY_PREFIX;
use anyhow::{Context, bail};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use tempfile::TempDir;

const START_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Fields drop in order, so the processes end before their directory is deleted.
pub struct ProcessGroup {
    processes: Vec<Process>,
    directory: TempDir,
    /// Where the processes find downloaded and synthesized models.
    pub cache_directory: PathBuf,
}

struct Process {
    name: String,
    child: Child,
}

impl Drop for Process {
    fn drop(&mut self) {
        // An error means that the process has exited already.
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

impl ProcessGroup {
    pub fn new() -> anyhow::Result<Self> {
        let directory = TempDir::with_prefix("layerpool-demo-").context("cannot create a temporary directory")?;
        Ok(Self { processes: Vec::new(), cache_directory: directory.path().join("models"), directory })
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn start_node(&mut self, name: &str, arguments: &[String], join_code: Option<&str>) -> anyhow::Result<()> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["up", "--no-discovery", "--listen=127.0.0.1:0", "--name", name]).args(arguments);
        command.arg("--data-dir").arg(self.get_directory().join(name));
        match join_code {
            Some(join_code) => command.env("LAYERPOOL_JOIN", join_code),
            None => command.env_remove("LAYERPOOL_JOIN"),
        };
        self.start_process(name, command)
    }

    pub async fn wait_for_node(&mut self, name: &str) -> anyhow::Result<ApiClient> {
        let data_directory = self.get_directory().join(name);
        self.wait_for_client(name, || ApiClient::from_data_directory(&data_directory)).await
    }

    pub async fn start_reference(&mut self, arguments: &[String]) -> anyhow::Result<ApiClient> {
        const NAME: &str = "reference";
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(NAME).args(arguments);
        self.start_process(NAME, command)?;
        let log_path = build_log_path(&self.directory, NAME);
        let read_address = || {
            let log = std::fs::read_to_string(&log_path)?;
            let url = log.split_inclusive('\n').find_map(|line| line.strip_prefix(READY_PREFIX)?.strip_suffix('\n'));
            ApiClient::from_address(url.context("it has printed no address")?, None)
        };
        self.wait_for_client(NAME, read_address).await
    }

    pub fn stop_last_process(&mut self) {
        self.processes.pop();
    }

    /// Fails with the output of a process that has exited.
    pub fn check_processes(&mut self) -> anyhow::Result<()> {
        for process in &mut self.processes {
            if let Some(exit_status) = process.child.try_wait()? {
                let log = std::fs::read_to_string(build_log_path(&self.directory, &process.name))?;
                bail!("{} ended with {exit_status}. Its output:\n{log}", process.name);
            }
        }
        Ok(())
    }

    fn start_process(&mut self, name: &str, mut command: Command) -> anyhow::Result<()> {
        let log = File::create(build_log_path(&self.directory, name))?;
        command
            .args(["--api-listen=127.0.0.1:0", "--exit-with-stdin"])
            .env("LAYERPOOL_CACHE_DIR", &self.cache_directory);
        command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        let child = command.spawn().with_context(|| format!("cannot start {name}"))?;
        self.processes.push(Process { name: name.to_owned(), child });
        Ok(())
    }

    async fn wait_for_client(
        &mut self,
        name: &str,
        build_client: impl Fn() -> anyhow::Result<ApiClient>,
    ) -> anyhow::Result<ApiClient> {
        let start_time = Instant::now();
        loop {
            self.check_processes()?;
            match build_client() {
                Err(_) if start_time.elapsed() < START_TIMEOUT => tokio::time::sleep(POLL_INTERVAL).await,
                result => return result.with_context(|| format!("{name} did not start within {START_TIMEOUT:?}")),
            }
        }
    }
}

fn build_log_path(directory: &TempDir, name: &str) -> PathBuf {
    directory.path().join(format!("{name}.log"))
}
