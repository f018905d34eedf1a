//! Ownership of the processes and files of a testbed, which are cleaned up even after SIGKILL.
//!
//! A watchdog process leads a process group that every child joins, and blocks on a pipe from the testbed. The kernel
//! closes the pipe however the testbed ends. Namespaces need no cleanup: they are anonymous, and end with their last
//! file descriptor and process.

use crate::wait::UnexpectedExit;
use anyhow::{Context, Result, bail};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

/// Arguments: the cleanup script, the directory. `setsid` moves the cleanup out of the group that it kills.
const WATCHDOG_SCRIPT: &str = r#"read -r _; setsid --fork --wait sh -c "$1" cleanup $$ "$2""#;

/// Arguments: the process group, the directory. A cgroup is busy until its killed process has exited.
const CLEANUP_SCRIPT: &str = r#"
for id in $(pgrep --pgroup "$1"); do rm -f "/dev/shm/faketime_shm_$id" "/dev/shm/sem.faketime_sem_$id"; done
kill -KILL "-$1"
for image in "$2"/*/*.image; do [ -e "$image" ] && umount --lazy "${image%.image}"; done
for link in "$2"/*/cgroup; do
    for _ in $(seq 100); do [ -d "$link" ] && ! rmdir "$(readlink "$link")" && sleep 0.1 || break; done
done
rm -rf "$2" || { sleep 1; rm -rf "$2"; }
"#;

const LOG_TAIL_LINE_COUNT: usize = 15;

pub struct Sandbox {
    pub directory: PathBuf,
    watchdog: Option<Child>,
    process_group: i32,
}

impl Sandbox {
    /// Creates a uniquely named directory under `parent_directory`.
    pub fn create_in_directory(parent_directory: &Path) -> Result<Self> {
        let context = || format!("cannot create a directory under {}", parent_directory.display());
        std::fs::create_dir_all(parent_directory).with_context(context)?;
        let parent_directory = parent_directory.canonicalize()?;
        let directory =
            tempfile::Builder::new().prefix("testbed-").tempdir_in(&parent_directory).with_context(context)?;
        let watchdog = Command::new("sh")
            .args(["-c", WATCHDOG_SCRIPT, "watchdog", CLEANUP_SCRIPT])
            .arg(directory.path())
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
            .context("cannot start the watchdog")?;
        Ok(Self { directory: directory.keep(), process_group: watchdog.id() as i32, watchdog: Some(watchdog) })
    }

    /// Starts `command` in the watchdog's process group, appending its output to `log_path`.
    pub fn spawn_process(&self, command: &mut Command, log_path: &Path) -> Result<Process> {
        let log = File::options().create(true).append(true).open(log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        command.process_group(self.process_group).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = command.spawn().with_context(|| format!("cannot start {:?}", command.get_program()))?;
        Ok(Process { child, log_path: log_path.to_owned() })
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        // Closes the pipe, then reads the output that the cleanup script inherited until that script has exited.
        if let Some(Err(error)) = self.watchdog.take().map(Child::wait_with_output) {
            eprintln!("cannot clean up {}: {error}", self.directory.display());
        }
    }
}

/// A long-running child process. Dropping it sends SIGKILL and waits for the exit.
pub struct Process {
    child: Child,
    log_path: PathBuf,
}

impl Process {
    pub fn get_id(&self) -> u32 {
        self.child.id()
    }

    /// Fails if the process has exited, so that a reused process id is never signalled.
    pub fn send_signal(&mut self, signal: Signal) -> Result<()> {
        self.check_running()?;
        Ok(kill(Pid::from_raw(self.child.id() as i32), signal)?)
    }

    pub fn poll_exit_status(&mut self) -> Result<Option<ExitStatus>> {
        Ok(self.child.try_wait()?)
    }

    fn kill_child(&mut self) -> std::io::Result<()> {
        if self.child.try_wait()?.is_none() {
            self.child.kill()?;
            // libfaketime removes these only at a normal exit. Until the wait, no other process can have this id.
            for prefix in ["faketime_shm", "sem.faketime_sem"] {
                _ = std::fs::remove_file(format!("/dev/shm/{prefix}_{}", self.get_id()));
            }
        }
        self.child.wait().map(drop)
    }

    /// Fails with the exit status and the end of the log if the process has exited.
    pub fn check_running(&mut self) -> Result<()> {
        let Some(status) = self.poll_exit_status()? else { return Ok(()) };
        let log = std::fs::read(&self.log_path)?;
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
        bail!(UnexpectedExit(format!(
            "the process ended with {status}; {} ends with:\n{tail}",
            self.log_path.display()
        )))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Err(error) = self.kill_child() {
            eprintln!("cannot end process {}: {error}", self.child.id());
        }
    }
}
