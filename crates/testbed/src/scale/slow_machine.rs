//! A stage that runs for only a tenth of the time, until the cluster has replaced it.

use crate::Cluster;
use crate::status::ClusterStatus;
use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

const STOPPED_TIME: Duration = Duration::from_millis(9);
const RUNNING_TIME: Duration = Duration::from_millis(1);

pub struct SlowMachine {
    pub name: String,
    start_time: Instant,
    replacement_delay: Option<Duration>,
    /// Dropping it ends the throttling.
    throttle: Option<Sender<()>>,
}

impl SlowMachine {
    pub fn start_throttling(cluster: &mut Cluster, status: &ClusterStatus) -> Result<Self> {
        let mut names = status.list_serving_chains().flat_map(|chain| &chain.stages[1..]).map(|stage| &stage.node);
        let name = names.find(|name| !status.voters.contains(name)).context("every later stage is a voter")?.clone();
        let index = cluster.find_node(&name)?;
        let (id, (throttle, end)) = (Pid::from_raw(cluster.nodes[index].get_process()?.get_id() as i32), channel());
        std::thread::spawn(move || {
            while end.recv_timeout(RUNNING_TIME) == Err(RecvTimeoutError::Timeout) && kill(id, Signal::SIGSTOP).is_ok()
            {
                std::thread::sleep(STOPPED_TIME);
                _ = kill(id, Signal::SIGCONT);
            }
        });
        Ok(Self { name, start_time: Instant::now(), replacement_delay: None, throttle: Some(throttle) })
    }

    pub fn record_status(&mut self, status: &ClusterStatus) {
        let is_planned = status
            .chains
            .iter()
            .chain(&status.pending_chains)
            .flat_map(|chain| &chain.stages)
            .any(|stage| stage.node == self.name);
        if !is_planned && self.throttle.take().is_some() {
            self.replacement_delay = Some(self.start_time.elapsed());
        }
    }

    /// Returns the result as a sentence.
    pub fn end_throttling(self) -> String {
        match self.replacement_delay {
            Some(delay) => format!("the slow machine {} was replaced after {delay:.0?}", self.name),
            None => format!("the slow machine {} was NOT replaced within {:.0?}", self.name, self.start_time.elapsed()),
        }
    }
}
