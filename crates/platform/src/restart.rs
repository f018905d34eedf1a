//! Replaces the running program.

use std::{io, path::Path};

/// Runs `program` in this process, with the same arguments and environment. Returns only if that fails.
#[cfg(unix)]
pub fn restart_process(program: &Path) -> io::Error {
    std::os::unix::process::CommandExt::exec(std::process::Command::new(program).args(std::env::args_os().skip(1)))
}

/// The service's supervisor restarts a node that exits with an error.
#[cfg(windows)]
pub fn restart_process(_program: &Path) -> io::Error {
    io::Error::other("Windows cannot replace a process; unless the node is a service, run `layerpool up` again")
}
