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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn departure_is_not_confirmed_while_the_other_running_member_cannot_store_it() -> Result<()> {
    let mut cluster = start_loopback_cluster(3).await?;
    let status = cluster.wait_for_status("there are three voters", TIMEOUT, |status| status.voters.len() == 3).await?;
    let leader_index = cluster.find_node(&status.leader.context("there is no leader")?)?;
    let [departing, other] = cluster.nodes.get_disjoint_mut([1, 2].map(|step| (leader_index + step) % 3))?;
    // No file can replace a directory.
    let path = other.data_directory.join("control.redb");
    let replace_file = async || Ok(std::fs::remove_file(&path).and_then(|()| std::fs::create_dir(&path))?);
    wait_until("a directory has the file's name", TIMEOUT, replace_file).await?;
    departing.run_cli(&["pause"])?;
    let message = departing.run_cli(&["leave"]).expect_err("only one disk has it").to_string();
    assert!(message.contains("has left, but only one machine has stored that"), "{message}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn running_member_enforces_a_departure_without_a_quorum_and_has_it_committed() -> Result<()> {
    let mut cluster = start_loopback_cluster(4).await?;
    let status = cluster.wait_for_status("there are three voters", TIMEOUT, |status| status.voters.len() == 3).await?;
    cluster.nodes.sort_by_key(|node| status.voters.contains(&node.name));
    let [departing, holder, absent @ ..] = &mut cluster.nodes[..] else { unreachable!("there are four nodes") };
    let link = attach_key(&holder.endpoint, share_on_loopback(departing)?.api_key.as_ref().unwrap());
    wait_for_error_code(&link, None).await?;
    absent.iter_mut().for_each(Node::kill_process);
    departing.run_cli(&["pause"])?;
    let message = departing.run_cli(&["leave"]).expect_err("no leader can commit").to_string();
    departing.wait_for_clean_exit(TIMEOUT).await?;
    check_error_code(&link, Some("sharing_ended")).await?;
    assert!(message.contains("The running members have stored it"), "{message}");
    absent.iter_mut().try_for_each(Node::start_process)?;
    let is_committed = async || {
        let status = absent[0].endpoint.fetch_status().await?;
        ensure!(status.members.iter().all(|member| member.name != departing.name), "{}", status.describe_state());
        Ok(())
    };
    wait_until("the departure is committed", TIMEOUT, is_committed).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keys_of_a_removed_machine_stop_working_unless_they_are_kept() -> Result<()> {
    let mut cluster = start_loopback_cluster(4).await?;
    let [node, removed, departed, _] = &mut cluster.nodes[..] else { unreachable!("there are four nodes") };
    let create_endpoint = |creator: &Node, name| anyhow::Ok(attach_key(&node.endpoint, &create_key(creator, name)?));
    let [ana, ben, cleo] =
        [create_endpoint(removed, "Ana")?, create_endpoint(removed, "Ben")?, create_endpoint(departed, "Cleo")?];
    departed.run_cli(&["leave"])?;
    let output = node.run_cli(&["remove", "--force", &removed.name])?;
    check_error_code(&ana, Some("key_revoked")).await?;
    assert!(output.contains("Ana") && output.contains(" --keep-keys` restores them"), "{output}");
    check_error_code(&cleo, None).await?;
    node.run_cli(&["keys", "revoke", "Ben"])?;
    for machine in [removed, departed] {
        node.run_cli(&["remove", &machine.name, "--keep-keys"])?;
    }
    for (endpoint, expected) in [(ana, None), (ben, Some("key_revoked")), (cleo, None)] {
        check_error_code(&endpoint, expected).await?;
    }
    Ok(())
}

/// Removes all holders of the model at once with `--keep-keys`, so that at least one command is refused.
async fn check_keys_after_refused_removal(holder_count: usize) -> Result<()> {
    let mut cluster = prepare_cluster(holder_count + 1, Isolation::Loopback)?;
    cluster.nodes[holder_count].budget_bytes = 1_000_000;
    cluster.nodes[holder_count].extra_arguments.push("--disk=1MB".into());
    cluster.start_creator().await?;
    cluster.nodes[1..holder_count]
        .iter_mut()
        .for_each(|node| node.role_arguments.push("--model=synthetic:micro".into()));
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let (node, holders) = cluster.nodes.split_last().context("the cluster has no node")?;
    let keys = holders.iter().map(|holder| create_key(holder, &holder.name)).collect::<Result<Vec<_>>>()?;
    let results = std::thread::scope(|scope| {
        let threads =
            holders.iter().map(|holder| scope.spawn(|| node.run_cli(&["remove", &holder.name, "--keep-keys"])));
        Vec::from_iter(Vec::from_iter(threads).into_iter().map(|thread| thread.join().unwrap()))
    });
    assert!(results.iter().any(Result::is_err), "{results:?}");
    for ((holder, key), result) in holders.iter().zip(keys).zip(results) {
        let endpoint = attach_key(&node.endpoint, &key);
        check_error_code(&endpoint, None).await?;
        if let Err(error) = result {
            assert!(error.to_string().contains("was not removed"), "{error}");
            node.run_cli(&["remove", &holder.name, "--force"])?;
            check_error_code(&endpoint, Some("key_revoked")).await?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refused_removal_keeps_no_keys() -> Result<()> {
    check_keys_after_refused_removal(1).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removal_that_is_refused_after_a_concurrent_one_keeps_no_keys() -> Result<()> {
    check_keys_after_refused_removal(2).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known bug removed-machine-keeps-its-keys")]
async fn removal_also_expels_the_machines_that_the_machine_invited() {
    let mut cluster = prepare_cluster(3, Isolation::Loopback).unwrap();
    cluster.start_creator().await.unwrap();
    cluster.nodes[1].start_process().unwrap();
    let join_code = wait_until("it runs", TIMEOUT, async || cluster.nodes[1].run_cli(&["invite"])).await.unwrap();
    cluster.set_join_code(2.., join_code.trim());
    cluster.start_remaining_nodes().unwrap();
    cluster.wait_for_status("there are three voters", TIMEOUT, |status| status.voters.len() == 3).await.unwrap();
    cluster.nodes[0].run_cli(&["remove", "--force", "node-1"]).unwrap();
    let members = cluster.nodes[0].endpoint.fetch_status().await.unwrap().members;
    assert!(members.iter().all(|member| member.name != "node-2"), "known bug removed-machine-keeps-its-keys");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removal_of_an_unknown_name_without_a_quorum_names_that_cause() -> Result<()> {
    let mut cluster = start_loopback_cluster(2).await?;
    let indices = durability::find_pair_roles(&cluster).await?;
    let [leader, member] = cluster.nodes.get_disjoint_mut(indices)?;
    leader.kill_process();
    let message = member.run_cli(&["remove", "node-9"]).expect_err("no member has the name").to_string();
    assert!(message.contains("no member has the name or id \"node-9\""), "{message}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn command_that_leave_recommends_spares_another_machine_of_the_same_name() -> Result<()> {
    let mut cluster = prepare_cluster(2, Isolation::Loopback)?;
    cluster.nodes.iter_mut().for_each(|node| node.name = "twin".into());
    let mut cluster = start_nodes(cluster).await?;
    let status: Value = cluster.nodes[1].endpoint.fetch_json("/cluster/status").await?;
    let display_name = status["local"]["name"].as_str().context("status has no name")?;
    let [voter, departing] = cluster.nodes.get_disjoint_mut([0, 1])?;
    voter.kill_process();
    departing.run_cli(&["pause"])?;
    let message = departing.run_cli(&["leave"]).expect_err("the voter is off").to_string();
    departing.wait_for_clean_exit(TIMEOUT).await?;
    let command = message.split('`').find_map(|part| part.strip_prefix("layerpool remove ")).context("no command")?;
    voter.start_process()?;
    wait_until("the voter leads", TIMEOUT, async || create_key(voter, "Ana")).await?;
    voter.run_cli(&Vec::from_iter(["remove", "--force"].into_iter().chain(command.split(' '))))?;
    voter.run_cli(&["remove", display_name])?;
    assert_eq!(voter.endpoint.fetch_status().await?.members.len(), 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn suspended_key_that_is_revoked_or_replaced_is_not_restored() -> Result<()> {
    let cluster = start_loopback_cluster(2).await?;
    let [node, removed] = &cluster.nodes[..] else { unreachable!("there are two nodes") };
    // The order of the ids must not matter.
    for _ in 0..8 {
        create_key(removed, "Ana")?;
        removed.run_cli(&["keys", "revoke", "Ana"])?;
    }
    let old_keys = [create_key(removed, "Ana")?, create_key(removed, "Ben")?];
    node.run_cli(&["remove", "--force", &removed.name])?;
    node.run_cli(&["keys", "revoke", "Ana"])?;
    let new_key = create_key(node, "ben")?;
    node.run_cli(&["remove", &removed.name, "--keep-keys"])?;
    for key in old_keys {
        check_error_code(&attach_key(&node.endpoint, &key), Some("key_revoked")).await?;
    }
    check_error_code(&attach_key(&node.endpoint, &new_key), None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn link_of_a_voter_that_leaves_without_a_quorum_ends_on_the_running_member() -> Result<()> {
    let mut cluster = start_loopback_cluster(4).await?;
    let status = cluster.wait_for_status("there are three voters", TIMEOUT, |status| status.voters.len() == 3).await?;
    cluster.nodes.sort_by_key(|node| status.voters.contains(&node.name));
    let [holder, departing, absent @ ..] = &mut cluster.nodes[..] else { unreachable!("there are four nodes") };
    let link = attach_key(&holder.endpoint, share_on_loopback(departing)?.api_key.as_ref().unwrap());
    wait_for_error_code(&link, None).await?;
    absent.iter_mut().for_each(Node::kill_process);
    departing.run_cli(&["pause"])?;
    departing.run_cli(&["leave"]).expect_err("no leader can commit");
    check_error_code(&link, Some("sharing_ended")).await
}
