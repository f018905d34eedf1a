//! Finds and replaces the running program.

use std::{
    io,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// The absolute path under which this program was started. Unlike `current_exe`, it keeps symbolic links.
pub fn find_program_path() -> io::Result<PathBuf> {
    #[cfg(target_os = "linux")]
    {
        use std::{ffi::OsStr, os::unix::ffi::OsStrExt};
        std::path::absolute(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()))
    }
    #[cfg(not(target_os = "linux"))]
    std::env::current_exe()
}

/// When this process was created, rounded down to a second. `exec` does not change that time.
pub fn read_process_start_time() -> Option<SystemTime> {
    let (mut system, id) = (System::new(), Pid::from_u32(std::process::id()));
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[id]), false, ProcessRefreshKind::nothing());
    Some(SystemTime::UNIX_EPOCH + Duration::from_secs(system.process(id)?.start_time()))
}

/// Runs `program` in this process, with the same arguments and the additional environment variable `name`. Returns
/// only if that fails, and the process can then continue.
#[cfg(unix)]
pub fn restart_process(program: &Path, name: &str, value: &str) -> io::Error {
    use std::os::unix::process::CommandExt;
    let error = std::process::Command::new(program).args(std::env::args_os().skip(1)).env(name, value).exec();
    // SAFETY: `SIG_IGN` runs no code. It is the disposition that Rust programs start with, and `exec` has reset it.
    unsafe { libc::signal(libc::SIGPIPE, libc::SIG_IGN) };
    error
}

/// Returns `ErrorKind::Unsupported`. The service's supervisor restarts a node that exits with an error.
#[cfg(windows)]
pub fn restart_process(_program: &Path, _name: &str, _value: &str) -> io::Error {
    let message = "Windows cannot replace a process; unless the node is a service, run `layerpool up` again";
    io::Error::new(io::ErrorKind::Unsupported, message)
}

/// Whether this process has had other threads than its present ones, as a node has before `exec`, and a shell has not.
/// True if the system does not say.
pub fn has_had_other_threads() -> bool {
    #[cfg(target_os = "linux")]
    {
        /// A node's threads wait far more often while it starts, and a new process's output thread once or twice.
        const MIN_WAIT_COUNT: libc::c_long = 10;
        let [thread_count, process_count] = [libc::RUSAGE_THREAD, libc::RUSAGE_SELF].map(|scope| {
            // SAFETY: all zeros are a valid `rusage`, and the call only writes to it.
            unsafe {
                let mut usage: libc::rusage = std::mem::zeroed();
                libc::getrusage(scope, &mut usage);
                usage.ru_nvcsw
            }
        });
        process_count - thread_count >= MIN_WAIT_COUNT
    }
    #[cfg(not(target_os = "linux"))]
    true
}
