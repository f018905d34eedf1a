//! A confirmed revocation or removal outlasts the loss of any one disk, and a departure loses none.

use super::{
    durability::{find_pair_roles, revoke_without_quorum},
    *,
};
use layerpool_testbed::faults::{copy_directory, list_page_files};
use std::fs;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sole_voter_confirms_a_revocation_only_once_the_running_member_has_stored_it() -> Result<()> {
    let mut cluster = start_loopback_cluster(2).await?;
    let indices = find_pair_roles(&cluster).await?;
    let [leader, member] = cluster.nodes.get_disjoint_mut(indices)?;
    let key = create_key(leader, "Ana")?;
    let backup = leader.host_directory.join("backup");
    leader.kill_process();
    copy_directory(&leader.data_directory, &backup)?;
    leader.start_process()?;
    wait_until("the leader commits", TIMEOUT, async || create_key(member, "Ben")).await?;
    // No file can replace a directory.
    let path = member.data_directory.join("control.redb");
    let replace_file = async || Ok(fs::remove_file(&path).and_then(|()| fs::create_dir(&path))?);
    wait_until("a directory has the file's name", TIMEOUT, replace_file).await?;
    let message = leader.run_cli(&["keys", "revoke", "Ana"]).expect_err("only one disk has it").to_string();
    assert!(message.contains("is in force") && message.contains("no second machine"), "{message}");
    fs::remove_dir(path)?;
    leader.run_cli(&["keys", "revoke", "Ana"])?;
    [&mut *leader, &mut *member].into_iter().for_each(Node::kill_process);
    copy_directory(&backup, &leader.data_directory)?;
    member.start_process()?;
    leader.start_process()?;
    wait_for_error_code(&attach_key(&leader.endpoint, &key), Some("key_revoked")).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known bug restore-undoes-unseen-revocation")]
async fn revocation_while_every_other_member_is_off_outlasts_a_restore() {
    let mut cluster = start_loopback_cluster(2).await.unwrap();
    let indices = find_pair_roles(&cluster).await.unwrap();
    let [leader, member] = cluster.nodes.get_disjoint_mut(indices).unwrap();
    let endpoint = attach_key(&leader.endpoint, &create_key(leader, "Ana").unwrap());
    let backup = leader.host_directory.join("backup");
    [&mut *leader, &mut *member].into_iter().for_each(Node::kill_process);
    copy_directory(&leader.data_directory, &backup).unwrap();
    leader.start_process().unwrap();
    wait_until("the key is revoked", TIMEOUT, async || leader.run_cli(&["keys", "revoke", "Ana"])).await.unwrap();
    leader.kill_process();
    copy_directory(&backup, &leader.data_directory).unwrap();
    member.start_process().unwrap();
    leader.start_process().unwrap();
    wait_until("the leader commits", TIMEOUT, async || create_key(member, "Ben")).await.unwrap();
    let status_code = endpoint.fetch_path("/v1/models").await.unwrap().0;
    assert_eq!(status_code, 401, "known bug restore-undoes-unseen-revocation");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removal_is_confirmed_only_once_a_second_remaining_member_has_stored_it() -> Result<()> {
    let mut cluster = start_loopback_cluster(3).await?;
    let status = cluster.wait_for_status("there are three voters", TIMEOUT, |status| status.voters.len() == 3).await?;
    let leader_index = cluster.find_node(&status.leader.context("there is no leader")?)?;
    let [leader, removed, survivor] =
        cluster.nodes.get_disjoint_mut([0, 1, 2].map(|step| (leader_index + step) % 3))?;
    survivor.kill_process();
    let arguments = ["remove", "--force", &removed.name.clone()];
    let message = leader.run_cli(&arguments).expect_err("only one disk has it").to_string();
    assert!(message.contains("is removed, but repeat the command"), "{message}");
    survivor.start_process()?;
    wait_until("the removal is confirmed", TIMEOUT, async || leader.run_cli(&arguments)).await?;
    let parse_credentials = |code: String| code.parse::<layerpool_transport::JoinCode>().map(|code| code.credentials);
    let expected = parse_credentials(leader.run_cli(&["invite"])?)?;

    [leader, removed, &mut *survivor].into_iter().for_each(Node::kill_process);
    survivor.start_process()?;
    wait_until("the survivor leads", TIMEOUT, async || survivor.run_cli(&["recover"])).await?;
    assert_eq!(parse_credentials(survivor.run_cli(&["invite"])?)?, expected);
    assert!(survivor.endpoint.fetch_status().await?.members.iter().all(|member| member.name != arguments[2]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn machine_does_not_leave_with_an_uncommitted_revocation() -> Result<()> {
    let mut cluster = start_loopback_cluster(2).await?;
    let indices = find_pair_roles(&cluster).await?;
    let [leader, member] = cluster.nodes.get_disjoint_mut(indices)?;
    let key = create_key(member, "Ana")?;
    leader.kill_process();
    member.run_cli(&["pause"])?;
    revoke_without_quorum(member, "keys revoke Ana");
    let message = member.run_cli(&["leave"]).expect_err("no leader can commit").to_string();
    assert!(message.contains("has not left"), "{message}");
    leader.start_process()?;
    wait_until("the machine has left", TIMEOUT, async || member.run_cli(&["leave"])).await?;
    check_error_code(&attach_key(&leader.endpoint, &key), Some("key_revoked")).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_voter_does_not_leave_with_the_only_copy_of_a_revocation() -> Result<()> {
    let mut cluster = start_loopback_cluster(2).await?;
    let indices = find_pair_roles(&cluster).await?;
    let [leader, member] = cluster.nodes.get_disjoint_mut(indices)?;
    let endpoint = attach_key(&member.endpoint, &create_key(member, "Ana")?);
    member.kill_process();
    wait_until("the key is revoked", TIMEOUT, async || leader.run_cli(&["keys", "revoke", "Ana"])).await?;
    leader.run_cli(&["pause"])?;
    let message = leader.run_cli(&["leave"]).expect_err("only one disk has the revocation").to_string();
    assert!(message.contains("has not left"), "{message}");
    member.start_process()?;
    wait_for_error_code(&endpoint, Some("key_revoked")).await?;
    wait_until("the machine has left", TIMEOUT, async || leader.run_cli(&["leave"])).await?;
    wait_for_error_code(&endpoint, Some("key_revoked")).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn former_only_voter_leaves_after_its_removal() -> Result<()> {
    let mut cluster = start_loopback_cluster(2).await?;
    let indices = find_pair_roles(&cluster).await?;
    let [leader, member] = cluster.nodes.get_disjoint_mut(indices)?;
    create_key(leader, "Ana")?;
    leader.run_cli(&["keys", "revoke", "Ana"])?;
    leader.run_cli(&["pause"])?;
    leader.kill_process();
    wait_until("the member leads", TIMEOUT, async || member.run_cli(&["recover"])).await?;
    member.run_cli(&["remove", "--force", &leader.name])?;
    leader.start_process()?;
    let is_removed = async || {
        let status = leader.endpoint.fetch_status().await?;
        ensure!(status.explanation.contains("was removed"), "{}", status.explanation);
        Ok(())
    };
    wait_until("the machine knows of its removal", TIMEOUT, is_removed).await?;
    leader.run_cli(&["leave"]).map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known bug sole-voter-leaves-with-revocation")]
async fn voter_of_three_does_not_leave_with_the_last_copy_of_a_revocation() {
    let run_departure = async || {
        let mut cluster = start_loopback_cluster(3).await?;
        cluster.wait_for_status("there are three voters", TIMEOUT, |status| status.voters.len() == 3).await?;
        let [absent, lost, departing] = &mut cluster.nodes[..] else { unreachable!("there are three nodes") };
        create_key(departing, "Ana")?;
        absent.kill_process();
        wait_until("the key is revoked", TIMEOUT, async || departing.run_cli(&["keys", "revoke", "Ana"])).await?;
        lost.kill_process();
        departing.run_cli(&["pause"])?;
        anyhow::Ok(departing.run_cli(&["leave"]).expect_err("no other member runs").to_string())
    };
    let message = run_departure().await.unwrap();
    assert!(message.contains("has not left"), "known bug sole-voter-leaves-with-revocation: {message}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replaced_key_file_revokes_the_former_key_of_the_link() -> Result<()> {
    let mut cluster = start_loopback_cluster(2).await?;
    let [node, other] = cluster.nodes.get_disjoint_mut([0, 1])?;
    let former_link = share_on_loopback(node)?;
    let new_key = "a-key-that-the-owner-has-chosen";
    node.kill_process();
    fs::write(node.data_directory.join("api-key"), new_key)?;
    node.start_process()?;
    let former_key = former_link.api_key.as_ref().unwrap();
    wait_for_error_code(&attach_key(&other.endpoint, former_key), Some("sharing_ended")).await?;
    wait_for_error_code(&former_link, Some("sharing_ended")).await?;
    check_error_code(&attach_key(&former_link, new_key), None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn machine_does_not_leave_once_its_successor_is_lost() -> Result<()> {
    let mut cluster = prepare_cluster(3, Isolation::Loopback)?;
    // Only the first two nodes can hold the model's shards.
    cluster.nodes[2].budget_bytes = 1_000_000;
    cluster.nodes[2].extra_arguments.push("--disk=100kB".into());
    let mut cluster = start_nodes(cluster).await?;
    cluster.wait_for_status("there are three voters", TIMEOUT, |status| status.voters.len() == 3).await?;
    cluster.nodes[0].run_cli(&["drain"])?;
    let requests = start_long_requests(&cluster.nodes[0].endpoint, 1);
    wait_for_requests(&cluster.nodes[0].endpoint, |list| !list.requests.is_empty()).await?;
    let mut command = cluster.nodes[0].create_cli_command(&["leave"]);
    let departure = tokio::task::spawn_blocking(move || layerpool_testbed::run_to_completion(&mut command));
    let is_refusing = async || cluster.nodes[0].endpoint.check_health().await.err().context("it admits requests");
    wait_until("the command awaits the answer", TIMEOUT, is_refusing).await?;
    cluster.nodes[1].kill_process();
    drop(requests);
    let message = departure.await?.expect_err("no other machine has the model").to_string();
    assert!(message.contains("has not left"), "{message}");
    cluster.check_processes()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removed_machine_repeats_its_removal_to_a_restored_voter() -> Result<()> {
    let mut cluster = start_loopback_cluster(2).await?;
    let indices = find_pair_roles(&cluster).await?;
    let [leader, member] = cluster.nodes.get_disjoint_mut(indices)?;
    let backup = leader.host_directory.join("backup");
    leader.kill_process();
    copy_directory(&leader.data_directory, &backup)?;
    leader.start_process()?;
    wait_until("the leader commits", TIMEOUT, async || create_key(member, "Ana")).await?;
    leader.run_cli(&["remove", "--force", &member.name])?;
    let has_stored_notice = async || {
        // In MessagePack, 0xc0 is `None`.
        let (bytes, field) = (fs::read(member.data_directory.join("control.redb"))?, b"removed_id");
        let is_set = |window: &[u8]| window.starts_with(field) && window[field.len()] != 0xc0;
        bytes.windows(field.len() + 1).any(is_set).then_some(()).context("it has not")
    };
    wait_until("the removed machine has written the notice", TIMEOUT, has_stored_notice).await?;
    member.terminate_process(TIMEOUT).await?;
    leader.kill_process();
    copy_directory(&backup, &leader.data_directory)?;
    member.start_process()?;
    leader.start_process()?;
    let is_removed_again = async || {
        let status = leader.endpoint.fetch_status().await?;
        ensure!(status.leader.is_some() && status.members.len() == 1, "{}", status.describe_state());
        Ok(())
    };
    wait_until("the machine is removed again", TIMEOUT, is_removed_again).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known bug unwritable-disk-loses-command")]
async fn owner_command_that_cannot_be_stored_outlasts_a_restart() {
    let mut cluster = start_loopback_cluster(1).await.unwrap();
    let node = &mut cluster.nodes[0];
    let paths = ["settings.json", "settings.moved"].map(|name| node.data_directory.join(name));
    fs::rename(&paths[0], &paths[1]).and_then(|()| fs::create_dir(&paths[0])).unwrap();
    node.run_cli(&["memory", "900MB"]).expect_err("no file can replace a directory");
    node.kill_process();
    fs::remove_dir(&paths[0]).and_then(|()| fs::rename(&paths[1], &paths[0])).unwrap();
    node.start_process().unwrap();
    let budget_bytes = cluster.wait_until_serving(TIMEOUT).await.unwrap().members[0].budget_bytes;
    assert_eq!(budget_bytes, 900_000_000, "known bug unwritable-disk-loses-command");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn request_that_runs_during_cache_clear_leaves_nothing_in_the_cache() -> Result<()> {
    let cluster = start_loopback_cluster(1).await?;
    let node = &cluster.nodes[0];
    let (client, mut reply) = (ChatClient::new(&node.endpoint, TIMEOUT), None);
    let clear_cache = |record: &RequestRecord| {
        if !record.chunk_times.is_empty() && reply.is_none() {
            reply = Some(node.run_cli(&["cache", "clear"]));
            client.cancellation.cancel();
        }
    };
    client.observe_request(create_single_turn_request(300, 30_000, 1), clear_cache).await;
    reply.context("the answer has no text")??;
    wait_for_requests(&node.endpoint, |list| list.requests.is_empty()).await?;
    let check_empty = async || {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let paths = list_page_files(&node.data_directory);
        ensure!(paths.is_empty(), "the disk has the pages {paths:?}");
        Ok(())
    };
    wait_until("the pages are deleted", TIMEOUT, check_empty).await?;
    let client = ChatClient::new(&node.endpoint, TIMEOUT);
    for is_cached in [false, true] {
        let usage = client.complete_request(create_single_turn_request(300, 1, 1)).await?.usage.context("no usage")?;
        assert_eq!(usage.cached_tokens, if is_cached { usage.prompt_tokens - 1 } else { 0 });
    }
    let check_stored = async || list_page_files(&node.data_directory).pop().context("the disk has no page");
    wait_until("a later request is stored", TIMEOUT, check_stored).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn prompt_after_cache_clear_stays_cached_through_a_change_of_sessions_and_a_handover() -> Result<()> {
    let mut cluster = start_loopback_cluster(3).await?;
    let client = ChatClient::new(&cluster.nodes[0].endpoint, TIMEOUT);
    let send_prompt =
        async || client.complete_request(create_single_turn_request(300, 1, 1)).await?.usage.context("no usage");
    send_prompt().await?;
    cluster.nodes[1].run_cli(&["cache", "clear"])?;
    assert_eq!(send_prompt().await?.cached_tokens, 0);
    cluster.nodes[1].run_cli(&["model", "set", "--sessions=2"])?;
    let is_settled = |status: &layerpool_testbed::status::ClusterStatus| {
        status.pending_chains.is_empty() && status.list_serving_chains().count() == status.chains.len()
    };
    let status = cluster.wait_for_status("the change has ended", TIMEOUT, is_settled).await?;
    let stage = cluster.nodes.iter().find(|node| node.name == status.chains[0].stages[0].node).context("no stage")?;
    stage.run_cli(&["pause", "--handover"])?;
    let usage = send_prompt().await?;
    assert_eq!(usage.cached_tokens, usage.prompt_tokens - 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cache_clear_outlasts_the_ring_of_a_frozen_member() -> Result<()> {
    let mut cluster = start_loopback_cluster(2).await?;
    let indices = find_pair_roles(&cluster).await?;
    let [leader, member] = cluster.nodes.get_disjoint_mut(indices)?;
    member.pause_process()?;
    let start_time = std::time::Instant::now();
    leader.run_cli(&["cache", "clear"])?;
    // A stage ends a link that has been silent for this long.
    assert!(start_time.elapsed() > Duration::from_millis(4500));
    member.resume_process()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn request_to_a_slow_member_is_cached_once_cache_clear_has_returned() -> Result<()> {
    let mut cluster = start_loopback_cluster(3).await?;
    let status = cluster.wait_for_status("all vote", TIMEOUT, |status| status.voters.len() == 3).await?;
    let index =
        cluster.nodes.iter().position(|node| status.leader.as_ref() == Some(&node.name)).context("no leader")?;
    let [leader, member] = cluster.nodes.get_disjoint_mut([index, (index + 1) % 3])?;
    member.pause_process()?;
    let is_awaited = std::thread::scope(|scope| {
        let command = scope.spawn(|| leader.run_cli(&["cache", "clear"]));
        std::thread::sleep(Duration::from_secs(1));
        let is_awaited = !command.is_finished();
        member.resume_process()?;
        command.join().expect("the command does not panic").map(|_| is_awaited)
    })?;
    assert!(is_awaited, "`cache clear` returned before the member had the new generation");
    let client = ChatClient::new(&member.endpoint, TIMEOUT);
    for is_cached in [false, true] {
        let usage = client.complete_request(create_single_turn_request(300, 1, 1)).await?.usage.context("no usage")?;
        assert_eq!(usage.cached_tokens, if is_cached { usage.prompt_tokens - 1 } else { 0 });
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn owner_command_is_stored_once_the_disk_works_again() -> Result<()> {
    let mut cluster = start_loopback_cluster(1).await?;
    let node = &mut cluster.nodes[0];
    let paths = ["settings.json", "settings.moved"].map(|name| node.data_directory.join(name));
    fs::rename(&paths[0], &paths[1]).and_then(|()| fs::create_dir(&paths[0]))?;
    node.run_cli(&["memory", "900MB"]).expect_err("no file can replace a directory");
    fs::remove_dir(&paths[0])?;
    let is_stored = async || fs::read_to_string(&paths[0])?.find("900000000").context("the file lacks the limit");
    wait_until("the limit is stored", TIMEOUT / 4, is_stored).await?;
    node.kill_process();
    node.start_process()?;
    assert_eq!(cluster.wait_until_serving(TIMEOUT).await?.members[0].budget_bytes, 900_000_000);
    Ok(())
}
