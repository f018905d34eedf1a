//! What status says about the loss of a machine.

use super::TIMEOUT;
use anyhow::{Result, ensure};
use layerpool_testbed::{Cluster, ClusterOptions, Isolation, Node, Testbed, wait_until};
use serde_json::{Value, json};
use std::time::Duration;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn loss_is_covered_only_while_a_quorum_would_remain() -> Result<()> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro,layers=12", 2, 1024);
    let testbed = Testbed::create_uniform(3, "200 MB", Isolation::Loopback)?;
    let mut cluster = Cluster::start_on_all_hosts(&testbed, &options).await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let fetch_status =
        |node: &Node| -> Result<Value> { Ok(serde_json::from_str(&node.run_cli(&["status", "--json"])?)?) };
    let list_losses = |status: &Value| status["coverage"].as_array().cloned().unwrap_or_default();
    let status = wait_until("every loss is covered", TIMEOUT, async || {
        let status = fetch_status(&cluster.nodes[0])?;
        let losses = list_losses(&status);
        let is_covered =
            !losses.is_empty() && losses.iter().all(|loss| loss["slot_count"] != 0 && loss["missing_bytes"] == 0);
        ensure!(is_covered, "{losses:?}");
        Ok(status)
    })
    .await?;
    assert_eq!((status["voters"].as_array().map(Vec::len), &status["indispensable_nodes"]), (Some(3), &json!([])));

    cluster.nodes[2].kill_process();
    let check_no_coverage = async || {
        let losses = list_losses(&fetch_status(&cluster.nodes[0])?);
        ensure!(!losses.is_empty() && losses.iter().all(|loss| loss["slot_count"] == 0), "{losses:?}");
        Ok(())
    };
    wait_until("no loss is covered", TIMEOUT, check_no_coverage).await?;
    // Either remaining machine can hold the model, so the leader lists a standby meanwhile.
    tokio::time::sleep(Duration::from_secs(15)).await;
    wait_until("no loss is covered", TIMEOUT, check_no_coverage).await
}
