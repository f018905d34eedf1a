//! Commands on a model name while the machine of a chain is absent.

use super::TIMEOUT;
use anyhow::{Context, Result};
use layerpool_testbed::{Cluster, ClusterOptions, Isolation, Testbed, skip_unless_root};

/// A firewall that rejects packets causes the same error as a killed process, while the chain still serves.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refused_connection_does_not_confirm_an_added_name() -> Result<()> {
    if skip_unless_root("refused_connection_does_not_confirm_an_added_name") {
        return Ok(());
    }
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", 1, 256);
    let testbed = Testbed::create_uniform(4, "100 MB", Isolation::Namespaces)?;
    let mut cluster = Cluster::start_on_all_hosts(&testbed, &options).await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let status = cluster.wait_for_status("three nodes vote", TIMEOUT, |status| status.voters.len() == 3).await?;
    let stage_name = &status.chains[0].stages[0].node;
    let index = cluster.nodes.iter().position(|node| node.name == *stage_name).context("the stage is a node")?;
    cluster.nodes[index].kill_process();
    let result = cluster.nodes[(index + 1) % 4].run_cli(&["model", "add", "synthetic:micro,layers=2", "--name=small"]);
    let error = format!("{:#}", result.err().context("the command succeeded")?);
    assert!(error.contains(&format!("because {stage_name} cannot be reached")), "{error}");
    Ok(())
}
