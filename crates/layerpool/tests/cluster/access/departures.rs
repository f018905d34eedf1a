//! What `leave` confirms, and what a later `remove` adds to it.

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removal_of_a_machine_that_has_left_replaces_the_join_code_once() -> Result<()> {
    let cluster = start_loopback_cluster(2).await?;
    let node = &cluster.nodes[0];
    let get_credentials =
        || anyhow::Ok(node.run_cli(&["invite"])?.parse::<layerpool_transport::JoinCode>()?.credentials);
    let mut previous = get_credentials()?;
    cluster.nodes[1].run_cli(&["leave"])?;
    for is_replaced in [true, false] {
        node.run_cli(&["remove", "node-1"])?;
        let credentials = get_credentials()?;
        assert_eq!(credentials != std::mem::replace(&mut previous, credentials), is_replaced);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn departure_that_only_one_disk_has_is_not_confirmed() -> Result<()> {
    let mut cluster = start_loopback_cluster(3).await?;
    let status = cluster.wait_for_status("there are three voters", TIMEOUT, |status| status.voters.len() == 3).await?;
    let leader_index = cluster.find_node(&status.leader.context("there is no leader")?)?;
    let [leader, departing, absent] =
        cluster.nodes.get_disjoint_mut([0, 1, 2].map(|step| (leader_index + step) % 3))?;
    absent.kill_process();
    let is_known = async || {
        ensure!(departing.endpoint.fetch_status().await?.count_alive_members() == 2, "the machine counts as alive");
        Ok(())
    };
    wait_until("the absence is known", TIMEOUT, is_known).await?;
    departing.run_cli(&["pause"])?;
    let message = departing.run_cli(&["leave"]).expect_err("only one disk has it").to_string();
    assert!(message.contains("has left, but only one machine has stored that"), "{message}");
    absent.start_process()?;
    wait_until("the removal is confirmed", TIMEOUT, async || leader.run_cli(&["remove", &departing.name]))
        .await
        .map(drop)
}
