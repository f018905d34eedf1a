//! Cases in which a disk has no room for shards.

use crate::faults::Harness;
use crate::faults::harness::RECOVERY_TIMEOUT;
use crate::wait_until;
use anyhow::{Result, ensure};
use layerpool_fleet::Link;
use std::time::{Duration, Instant};

/// The disk of a node that the pool needs fills up during its fetch.
pub async fn fill_disk_during_fetch(harness: &mut Harness) -> Result<String> {
    let link = harness.testbed.fleet.machines[1].links[0];
    harness.testbed.get_network()?.set_link_conditions(1, 0, &Link { download_bits_per_second: 50_000_000, ..link })?;
    harness.start_creator().await?;
    harness.start_nodes(&[1]).await?;
    let check_fetching = async || {
        ensure!(harness.fetch_status(1).await?.local.shard_bytes_received > 2_000_000, "no layer has arrived");
        Ok(())
    };
    wait_until("the fetch has started", RECOVERY_TIMEOUT, check_fetching).await?;
    harness.get_disk(1).fill_space()?;
    let (start_time, directory) = (Instant::now(), harness.cluster.nodes[1].data_directory.display().to_string());
    let expected_parts = [harness.get_host_name(1).to_owned(), directory, "free space".to_owned()];
    let check_explanation = async |harness: &Harness| {
        let explanation = harness.fetch_status(0).await?.explanation;
        ensure!(expected_parts.iter().all(|part| explanation.contains(part)), "status is {explanation:?}");
        Ok(())
    };
    wait_until("status names the disk", RECOVERY_TIMEOUT, async || check_explanation(harness).await).await?;
    let seconds = start_time.elapsed().as_secs_f64();
    for _ in 0..25 {
        harness.monitor_nodes(Duration::from_secs(1)).await?;
        check_explanation(harness).await?;
    }
    harness.testbed.get_network()?.set_link_conditions(1, 0, &link)?;
    harness.get_disk(1).free_space()?;
    let epoch = harness.wait_until_recovered().await?.epoch;
    ensure!(epoch <= 2, "{epoch} plans were committed, expected 2 at most");
    Ok(format!("status named the disk after {seconds:.1} s, and plan {epoch} served once it had room"))
}
