//! Tells the new executable that its arguments are those of an earlier `up`, and no new command.

use serde::{Deserialize, Serialize};
use std::{io, path::Path, time::Duration};

const VARIABLE_NAME: &str = "LAYERPOOL_RESTART_STATE";
/// A node has run for longer before an upgrade, and a new process for less, also with its start time rounded down.
const MIN_RESTARTED_PROCESS_AGE: Duration = Duration::from_millis(2400);
/// A node writes each of these at its start or later.
const NODE_FILE_NAMES: [&str; 3] = [layerpool_api::ADDRESS_FILE_NAME, "peers", "control.redb"];

/// What a node passes to its successor, as JSON in the environment. The data directory has everything else.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RestartState {
    pub upgrade_id: u64,
    pub is_draining: bool,
}

impl RestartState {
    /// `None` unless an upgrade has started this executable.
    pub fn read_from_environment() -> Option<Self> {
        serde_json::from_str(&std::env::var(VARIABLE_NAME).ok()?).ok()
    }

    /// Returns only if `program` cannot be run.
    pub fn restart_process(&self, program: &Path) -> io::Error {
        let value = serde_json::to_string(self).expect("plain data always serializes");
        layerpool_platform::restart_process(program, VARIABLE_NAME, &value)
    }
}

/// Whether an earlier executable of this process has run the node in `data_directory`. The release with wire version 9
/// passes no `RestartState`, but `exec` keeps the start time of the process, which then precedes the node's writes.
pub fn has_process_run_node(data_directory: &Path) -> bool {
    let has_absolute_path = std::env::args_os().next().is_some_and(|program| Path::new(&program).is_absolute());
    let write_times =
        NODE_FILE_NAMES.iter().filter_map(|name| data_directory.join(name).metadata().ok()?.modified().ok());
    let (Some(write_time), true) =
        (write_times.max(), has_absolute_path && layerpool_platform::has_had_other_threads())
    else {
        return false;
    };
    layerpool_platform::read_process_start_time().is_some_and(|start_time| {
        start_time <= write_time && start_time.elapsed().is_ok_and(|age| age >= MIN_RESTARTED_PROCESS_AGE)
    })
}
