//! The process that a service manager starts. It runs `layerpool up`, logs its output and restarts it after a failure.
//!
//! The Task Scheduler of Windows offers none of this, nor an environment, and launchd does not bound a log.

use super::environment::load_environment;
use crate::commands::terminal::write_notice;
use crate::node::data_directory::DirectoryLock;
use layerpool_platform::write_private_file;
use layerpool_transport::ClusterCredentials;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, ExitStatus, Stdio};
use std::time::{Duration, SystemTime};

pub const LOG_FILE_NAME: &str = "service.log";
/// A log of this size replaces `service.log.old`.
const MAX_LOG_BYTES: u64 = 5_000_000;
const RESTART_DELAY: Duration = Duration::from_secs(5);

/// Returns once the node has exited successfully, as it does after `layerpool leave`, and at once if it has left before.
pub fn supervise_node(program: &Path, data_directory: &Path) {
    let log_path = data_directory.join(LOG_FILE_NAME);
    let log_line = |line: &str| {
        write_notice(format!("{line}\n"));
        let line = format!("{} {line}\n", humantime::format_rfc3339_seconds(SystemTime::now()));
        // A full disk must not stop the node.
        _ = append_to_log(&log_path, &line, MAX_LOG_BYTES);
    };
    loop {
        // The node would create the directory and wait for pairing. Its disk may not be mounted yet.
        let has_no_cluster = || matches!(ClusterCredentials::load_from_directory(data_directory), Ok(None));
        if has_no_cluster() {
            write_notice(format!(
                "{} belongs to no cluster. The node starts once it does.\n",
                data_directory.display()
            ));
        }
        while has_no_cluster() {
            std::thread::sleep(RESTART_DELAY);
        }
        if DirectoryLock::acquire_lock(data_directory.to_owned())
            .and_then(|lock| lock.preview_settings())
            .is_ok_and(|settings| settings.has_left)
        {
            return log_line("This machine has left its cluster, and the service ends.");
        }
        let cause = match run_node_process(program, data_directory, log_line) {
            Ok(status) if status.success() => return log_line("The node has exited, and the service ends."),
            Ok(status) => status.to_string(),
            Err(error) => format!("{error:#}"),
        };
        log_line(&format!("The node failed ({cause}), and restarts in {RESTART_DELAY:?}."));
        std::thread::sleep(RESTART_DELAY);
    }
}

fn run_node_process(program: &Path, data_directory: &Path, log_line: impl Fn(&str)) -> anyhow::Result<ExitStatus> {
    let (output, output_writer) = io::pipe()?;
    // The node's standard input closes when this process ends, however it is ended.
    let mut node = Command::new(program)
        .args(["--exit-with-stdin", "up", "--data-dir"])
        .arg(data_directory)
        .envs(load_environment(data_directory)?)
        .stdin(Stdio::piped())
        .stdout(output_writer.try_clone()?)
        .stderr(output_writer)
        .spawn()?;
    log_line(&format!("The node runs as process {}", node.id()));
    for line in BufReader::new(output).split(b'\n').map_while(Result::ok) {
        log_line(&String::from_utf8_lossy(&line));
    }
    Ok(node.wait()?)
}

fn append_to_log(path: &Path, line: &str, max_bytes: u64) -> io::Result<()> {
    if path.metadata().is_ok_and(|metadata| metadata.len() >= max_bytes) {
        fs::rename(path, path.with_added_extension("old"))?;
    }
    if !path.exists() {
        write_private_file(path, &[])?;
    }
    File::options().append(true).open(path)?.write_all(line.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_keeps_the_latest_two_files() {
        let directory = tempfile::tempdir().unwrap();
        for index in 0..7 {
            append_to_log(&directory.path().join(LOG_FILE_NAME), &format!("{index}\n"), 6).unwrap();
        }
        let contents =
            ["service.log.old", "service.log"].map(|name| fs::read_to_string(directory.path().join(name)).unwrap());
        assert_eq!(contents, ["3\n4\n5\n", "6\n"]);
    }
}
