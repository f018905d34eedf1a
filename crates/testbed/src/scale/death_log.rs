//! Finds false deaths in the logs of all nodes, including those that are too short for an observer to see.

use crate::Cluster;
use anyhow::{Context, Result, ensure};
use std::collections::BTreeSet;

pub struct DeathLog {
    /// For each node, the length of its log at the last check.
    offsets: Vec<usize>,
    /// Nodes that were reported dead although no fault had touched them or the reporting node.
    pub evicted: BTreeSet<String>,
}

impl DeathLog {
    /// Makes every node, from its next start, log each death that it declares or accepts, and its plans as leader.
    pub fn enable_on_nodes(cluster: &mut Cluster) -> Self {
        for node in &mut cluster.nodes {
            let filter = "warn,layerpool_membership::driver=info,layerpool_control::coordinator=info";
            node.environment.push(("LAYERPOOL_LOG".into(), filter.into()));
        }
        Self { offsets: vec![0; cluster.nodes.len()], evicted: BTreeSet::new() }
    }

    /// Reads the lines since the last check. `touched` names the nodes that were dead or cut off meanwhile.
    pub fn check_new_lines(&mut self, cluster: &Cluster, touched: &BTreeSet<String>) -> Result<()> {
        let mut death_count = 0;
        for (node, offset) in cluster.nodes.iter().zip(&mut self.offsets) {
            let log = node.read_log()?;
            let lines = log[std::mem::replace(offset, log.len())..].lines();
            for line in lines.filter(|line| !touched.contains(&node.name) && line.contains("a member is dead")) {
                let name = line.split('"').nth(1).with_context(|| format!("the log line {line:?} has no name"))?;
                death_count += 1;
                if !touched.contains(name) && self.evicted.insert(name.to_owned()) {
                    println!("  false death on {}: {line}", node.name);
                }
            }
        }
        ensure!(death_count > 0 || touched.is_empty(), "no node has logged the death of any of {touched:?}");
        Ok(())
    }
}
