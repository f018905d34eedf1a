//! Checks that no node exceeds its budget by more than the overhead.

use crate::{Cluster, Node};
use anyhow::{Result, ensure};
use std::time::{Duration, Instant};

const MAX_EXCESS_BYTES: i64 = 30_000_000;
/// Reading the files of 1,000 processes takes 0.1 s.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct MemoryMeter {
    sample_time: Option<Instant>,
    /// The most anonymous memory beyond the budget, and its node: of those that were not the leader, and of the leaders.
    peaks: [Option<(i64, String)>; 2],
}

impl MemoryMeter {
    /// Samples `leader`, and the other running nodes if that is due.
    pub fn sample_nodes(&mut self, cluster: &mut Cluster, leader: Option<&String>) -> Result<()> {
        let is_due = self.sample_time.is_none_or(|time| time.elapsed() >= SAMPLE_INTERVAL);
        self.sample_time = if is_due { Some(Instant::now()) } else { self.sample_time };
        let is_leader = |node: &Node| leader == Some(&node.name);
        for node in cluster.nodes.iter_mut().filter(|node| node.is_started() && (is_due || is_leader(node))) {
            let excess_bytes = node.measure_resources()?.anonymous_bytes as i64 - node.budget_bytes as i64;
            let peak = &mut self.peaks[usize::from(is_leader(node))];
            *peak = peak.take().max(Some((excess_bytes, node.name.clone())));
        }
        Ok(())
    }

    pub fn print_peaks(&self) {
        let [other, leader] =
            self.peaks.each_ref().map(|peak| peak.as_ref().map_or(f64::NAN, |peak| peak.0 as f64 / 1e6));
        println!("  most memory beyond the budget so far: the leader {leader:.1} MB, any other node {other:.1} MB");
    }

    pub fn check_peaks(&self) -> Result<()> {
        for (excess_bytes, name) in self.peaks.iter().flatten() {
            ensure!(
                *excess_bytes <= MAX_EXCESS_BYTES,
                "{name} exceeded its budget by {excess_bytes} bytes; the limit is {MAX_EXCESS_BYTES}"
            );
        }
        Ok(())
    }
}
