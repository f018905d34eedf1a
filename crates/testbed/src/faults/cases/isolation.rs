//! Two clusters on one LAN.

use crate::faults::Harness;
use crate::faults::harness::RECOVERY_TIMEOUT;
use crate::load::get_unix_time;
use crate::status::ClusterStatus;
use crate::{Cluster, Network};
use anyhow::{Result, ensure};
use std::collections::BTreeSet;
use std::time::Duration;

const CLUSTER_SIZE: usize = 4;
const NODE_PORT: u16 = 7181;

/// The harness runs the first cluster. The second has the same model and names, and also two wired machines.
pub async fn run_two_clusters(harness: &mut Harness) -> Result<String> {
    let (testbed, options) = (harness.testbed.clone(), harness.cluster.options.clone());
    harness.cluster.nodes.truncate(CLUSTER_SIZE);
    let mut other = Cluster::prepare_nodes(&testbed, &options, CLUSTER_SIZE..2 * CLUSTER_SIZE)?;
    for (node, counterpart) in harness.cluster.nodes.iter_mut().zip(&mut other.nodes) {
        counterpart.name = node.name.clone();
        node.extra_arguments.push(format!("--peer={}:{NODE_PORT}", Network::get_address(counterpart.host_index, 0)));
        counterpart.extra_arguments.push(format!("--peer={}:{NODE_PORT}", Network::get_address(node.host_index, 0)));
    }
    other.start_creator().await?;
    other.start_remaining_nodes()?;
    let first = harness.form_cluster().await?;
    let second = other.wait_until_serving(RECOVERY_TIMEOUT).await?;
    harness.start_load(&harness.list_started_nodes());
    harness.add_note("the two clusters swap their addresses");
    let network = testbed.get_network()?;
    for host_index in 0..2 * CLUSTER_SIZE {
        network
            .change_address(host_index, Network::get_address((host_index + CLUSTER_SIZE) % (2 * CLUSTER_SIZE), 0))?;
    }
    let start_time = get_unix_time();
    harness.monitor_nodes(Duration::from_secs(10)).await?;
    harness.wait_until_recovered().await?;
    other.wait_until_serving(RECOVERY_TIMEOUT).await?;
    let seconds = get_unix_time() - start_time;
    let list_ids =
        |status: &ClusterStatus| status.members.iter().map(|member| member.id.clone()).collect::<BTreeSet<_>>();
    ensure!(list_ids(&first).is_disjoint(&list_ids(&second)), "the clusters share a member");
    for (cluster, own, foreign) in [(&harness.cluster, &first, &second), (&other, &second, &first)] {
        for node in &cluster.nodes {
            let status = node.endpoint.fetch_status().await?;
            let host = &node.endpoint.name;
            ensure!(status.cluster_id == own.cluster_id, "{host} moved to cluster {}", status.cluster_id);
            ensure!(
                list_ids(&status) == list_ids(own) && status.members.len() == CLUSTER_SIZE,
                "{host} has the members {:?}",
                status.members
            );
            ensure!(
                status.foreign_clusters == [foreign.cluster_id.clone()],
                "{host} names the other clusters {:?}",
                status.foreign_clusters
            );
        }
    }
    Ok(format!("both kept their members, named each other, and served within {seconds:.0} s of the swap"))
}
