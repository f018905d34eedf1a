//! Revocations and settings outlast restarts and full disks, and storing them changes no file of the user.

use super::*;
use layerpool_testbed::{
    faults::{Disk, copy_directory},
    skip_unless, skip_unless_root,
};
use std::{fs, os::unix::fs::PermissionsExt, process::Command};

fn skip_unless_btrfs(test_name: &str) -> Result<bool> {
    Ok(skip_unless_root(test_name)
        || skip_unless(fs::read_to_string("/proc/filesystems")?.contains("btrfs"), test_name, "a kernel with Btrfs")
        || skip_unless(Command::new("mkfs.btrfs").arg("--version").output().is_ok(), test_name, "mkfs.btrfs"))
}

/// Returns the index of the only voter, and that of the other node.
pub async fn find_pair_roles(cluster: &Cluster) -> Result<[usize; 2]> {
    let leader = cluster.nodes[0].endpoint.fetch_status().await?.leader.context("there is no leader")?;
    let leader_index = cluster.find_node(&leader)?;
    Ok([leader_index, 1 - leader_index])
}

/// Runs a revocation that no leader can commit.
pub fn revoke_without_quorum(node: &Node, command: &str) {
    let message = node.run_cli(&Vec::from_iter(command.split(' '))).expect_err(command).to_string();
    assert!(message.contains("no leader committed") && message.contains("is in force"), "{message}");
}

async fn wait_for_revocations(node: &Node, keys: &[String]) -> Result<()> {
    for key in keys {
        wait_for_error_code(&attach_key(&node.endpoint, key), Some("key_revoked")).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revocations_without_a_quorum_reach_a_restarted_node_and_outlast_their_origin() -> Result<()> {
    let mut cluster = start_loopback_cluster(4).await?;
    let status = cluster.wait_for_status("there are three voters", TIMEOUT, |status| status.voters.len() == 3).await?;
    let voters = status.voters.iter().map(|name| cluster.find_node(name)).collect::<Result<Vec<_>>>()?;
    let origin = (0..4).find(|index| !voters.contains(index)).unwrap();
    // No datagram holds this many ids.
    let names = Vec::from_iter((0..90).map(|index| format!("user-{index}")));
    let keys = names.iter().map(|name| create_key(&cluster.nodes[origin], name)).collect::<Result<Vec<_>>>()?;
    // The last key's commit implies that a quorum has stored the others.
    create_key(&cluster.nodes[voters[0]], "last")?;
    voters.iter().for_each(|index| cluster.nodes[*index].kill_process());
    for names in names.chunks(30) {
        let mut commands = JoinSet::new();
        for name in names {
            let mut command = cluster.nodes[origin].create_cli_command(&["keys", "revoke", name]);
            commands.spawn_blocking(move || command.output());
        }
        for output in commands.join_all().await {
            assert!(output.as_ref().is_ok_and(|output| output.status.code() == Some(1)), "{output:?}");
        }
    }
    cluster.nodes[voters[0]].start_process()?;
    wait_for_revocations(&cluster.nodes[voters[0]], &keys).await?;

    cluster.nodes.iter_mut().for_each(Node::kill_process);
    voters.iter().try_for_each(|index| cluster.nodes[*index].start_process())?;
    wait_for_revocations(&cluster.nodes[voters[1]], &keys).await?;
    // The leader refuses a name until the revocation of its key is committed.
    wait_until("a name is free", TIMEOUT, async || create_key(&cluster.nodes[voters[2]], &names[0])).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_whose_stored_state_lacks_a_committed_revocation_still_refuses_the_key() -> Result<()> {
    check_restored_state_refuses_key(false).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_whose_stored_state_precedes_a_revoked_key_still_refuses_it() -> Result<()> {
    check_restored_state_refuses_key(true).await
}

async fn check_restored_state_refuses_key(precedes_key: bool) -> Result<()> {
    let mut cluster = start_loopback_cluster(2).await?;
    let indices = find_pair_roles(&cluster).await?;
    let [leader, member] = cluster.nodes.get_disjoint_mut(indices)?;
    let stored_key = (!precedes_key).then(|| create_key(member, "Ana"));
    let state_path = member.data_directory.join("control.redb");
    member.kill_process();
    let old_state = fs::read(&state_path)?;
    let key = stored_key.unwrap_or_else(|| create_key(leader, "Ana"))?;
    member.start_process()?;
    leader.run_cli(&["keys", "revoke", "Ana"])?;
    let endpoint = attach_key(&member.endpoint, &key);
    wait_for_error_code(&endpoint, Some("key_revoked")).await?;
    leader.kill_process();
    member.kill_process();
    fs::write(&state_path, old_state)?;
    member.start_process()?;
    wait_until("the member runs", TIMEOUT, async || member.endpoint.fetch_status().await).await?;
    // Together, these take longer than a restarted node waits for a leader.
    for _ in 0..4 {
        check_error_code(&endpoint, Some("not_serving")).await?;
    }
    leader.start_process()?;
    wait_for_error_code(&endpoint, Some("key_revoked")).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stop_ends_the_link_of_a_machine_that_is_off() -> Result<()> {
    let mut cluster = start_loopback_cluster(2).await?;
    let indices = find_pair_roles(&cluster).await?;
    let [leader, member] = cluster.nodes.get_disjoint_mut(indices)?;
    // The second round starts from a link that is newer than the first stop.
    for _ in 0..2 {
        let old_link = Endpoint { api_key: share_on_loopback(member)?.api_key, ..member.endpoint.clone() };
        wait_for_error_code(&old_link, None).await?;
        member.kill_process();
        leader.run_cli(&["share", "--stop"])?;
        member.start_process()?;
        wait_for_error_code(&old_link, Some("sharing_ended")).await?;
    }
    let new_link = share_on_loopback(member)?;
    member.kill_process();
    member.start_process()?;
    wait_for_error_code(&new_link, None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn share_needs_a_quorum_and_then_outlasts_every_earlier_stop() -> Result<()> {
    let mut cluster = start_loopback_cluster(2).await?;
    let indices = find_pair_roles(&cluster).await?;
    let [leader, member] = cluster.nodes.get_disjoint_mut(indices)?;
    // The member misses the first stop, and the leader the second.
    member.kill_process();
    leader.run_cli(&["share", "--stop"])?;
    leader.kill_process();
    member.start_process()?;
    wait_until("the member runs", TIMEOUT, async || member.endpoint.fetch_status().await).await?;
    let refused_link = Endpoint { address: Testbed::allocate_loopback_address(), ..member.endpoint.clone() };
    let mut command = member.create_cli_command(&["share", "--listen", &refused_link.address.to_string()]);
    let refusal = tokio::task::spawn_blocking(move || layerpool_testbed::run_to_completion(&mut command));
    revoke_without_quorum(member, "share --stop");
    let message = refusal.await?.expect_err("no leader can commit the link").to_string();
    assert!(message.contains("reaches no leader"), "{message}");
    leader.start_process()?;
    wait_until("the leader commits", TIMEOUT, async || create_key(member, "Ana")).await?;
    assert!(refused_link.open_connection().await.is_err());
    let link = share_on_loopback(member)?;
    // The command commits every revocation that its node knows.
    create_key(member, "Ben")?;
    wait_for_error_code(&link, None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn key_that_the_owner_chooses_for_a_link_outlasts_an_earlier_stop() -> Result<()> {
    let mut cluster = start_loopback_cluster(1).await?;
    let (node, key) = (&mut cluster.nodes[0], "a-key-that-the-owner-has-chosen");
    node.run_cli(&["share", "--stop"])?;
    let link = attach_key(&share_on_loopback(node)?, key);
    node.kill_process();
    fs::write(node.data_directory.join("api-key"), key)?;
    node.start_process()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    wait_for_error_code(&link, None).await?;
    // The command waits for the policy to hold every commit.
    cluster.nodes[0].run_cli(&["keys", "create", "Ana"])?;
    check_error_code(&link, None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_undoes_neither_a_link_nor_its_stop() -> Result<()> {
    let mut cluster = start_loopback_cluster(2).await?;
    let indices = find_pair_roles(&cluster).await?;
    let [leader, member] = cluster.nodes.get_disjoint_mut(indices)?;
    let backup = member.host_directory.join("backup");
    member.kill_process();
    copy_directory(&member.data_directory, &backup)?;
    member.start_process()?;
    let link = wait_until("the member shares", TIMEOUT, async || share_on_loopback(member)).await?;
    let key = link.api_key.clone().unwrap();
    for (name, expected) in [("first", None), ("second", Some("sharing_ended"))] {
        member.kill_process();
        copy_directory(&backup, &member.data_directory)?;
        member.start_process()?;
        // The command commits every revocation that its node knows.
        wait_until("the member has the current state", TIMEOUT, async || create_key(member, name)).await?;
        if expected.is_none() {
            wait_for_error_code(&link, None).await?;
        }
        for node in [&*leader, &*member] {
            check_error_code(&attach_key(&node.endpoint, &key), expected).await?;
        }
        member.run_cli(&["share", "--stop"])?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn command_that_is_neither_stored_nor_committed_fails_and_can_be_repeated() -> Result<()> {
    let mut cluster = start_loopback_cluster(2).await?;
    let indices = find_pair_roles(&cluster).await?;
    let [leader, member] = cluster.nodes.get_disjoint_mut(indices)?;
    let endpoint = attach_key(&member.endpoint, &create_key(member, "Ana")?);
    leader.kill_process();
    // No file can replace a directory.
    let paths = ["settings.json", "control.redb"].map(|name| member.data_directory.join(name));
    for path in &paths {
        let replace_file = async || Ok(fs::remove_file(path).and_then(|()| fs::create_dir(path))?);
        wait_until("a directory has the file's name", TIMEOUT, replace_file).await?;
    }
    let commands = ["keys revoke Ana", "share --stop", "memory 900MB", "pause", "resume"];
    let run_command = |command: &str| member.run_cli(&Vec::from_iter(command.split(' ')));
    for command in commands {
        let message = run_command(command).expect_err(command).to_string();
        assert!(message.contains("is in force") && message.contains("restart"), "{message}");
    }
    check_error_code(&endpoint, Some("key_revoked")).await?;
    paths.iter().try_for_each(fs::remove_dir)?;
    leader.start_process()?;
    wait_until("the leader commits", TIMEOUT, async || create_key(leader, "Ben")).await?;
    commands.into_iter().try_for_each(|command| run_command(command).map(drop))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn uncommitted_revocation_outlasts_a_restart_on_a_full_disk() -> Result<()> {
    if skip_unless_root("uncommitted_revocation_outlasts_a_restart_on_a_full_disk") {
        return Ok(());
    }
    let cluster = prepare_cluster(2, Isolation::Loopback)?;
    let mount_disk = |node: &Node| Disk::mount_new_image(node.data_directory.parent().unwrap(), 64 << 20);
    let disks = cluster.nodes.iter().map(mount_disk).collect::<Result<Vec<_>>>()?;
    let mut cluster = start_nodes(cluster).await?;
    let indices = find_pair_roles(&cluster).await?;
    let [leader, member] = cluster.nodes.get_disjoint_mut(indices)?;
    let key = create_key(member, "Ana")?;
    leader.kill_process();
    disks.iter().try_for_each(Disk::fill_space)?;
    revoke_without_quorum(member, "keys revoke Ana");
    member.kill_process();
    member.start_process()?;
    leader.start_process()?;
    wait_for_revocations(leader, &[key]).await?;
    wait_until("the leader commits on its full disk", TIMEOUT, async || create_key(leader, "Ana")).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commands_on_a_full_btrfs_disk_survive_a_restart() -> Result<()> {
    if skip_unless_btrfs("commands_on_a_full_btrfs_disk_survive_a_restart")? {
        return Ok(());
    }
    let cluster = prepare_cluster(1, Isolation::Loopback)?;
    let disk = Disk::mount_new_btrfs_image(cluster.nodes[0].data_directory.parent().unwrap(), 160 << 20)?;
    let mut cluster = start_nodes(cluster).await?;
    let node = &mut cluster.nodes[0];
    let (link, key) = (share_on_loopback(node)?, create_key(node, "Ana")?);
    for command in ["keys revoke Ana", "share --stop", "pause", "resume", "memory 900MB", "pause"] {
        disk.fill_space()?;
        node.run_cli(&Vec::from_iter(command.split(' ')))?;
    }
    node.kill_process();
    let settings: Value = serde_json::from_slice(&fs::read(node.data_directory.join("settings.json"))?)?;
    assert!(settings["memory_bytes"] == 900_000_000 && settings["pause_end_unix_seconds"].is_u64(), "{settings}");
    disk.free_space()?;
    node.start_process()?;
    wait_for_revocations(node, &[key]).await?;
    wait_for_error_code(&Endpoint { api_key: link.api_key, ..node.endpoint.clone() }, Some("sharing_ended")).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn settings_keep_their_reserved_blocks_on_btrfs() -> Result<()> {
    if skip_unless_btrfs("settings_keep_their_reserved_blocks_on_btrfs")? {
        return Ok(());
    }
    let cluster = prepare_cluster(1, Isolation::Loopback)?;
    let _disk = Disk::mount_new_btrfs_image(cluster.nodes[0].data_directory.parent().unwrap(), 160 << 20)?;
    let cluster = start_nodes(cluster).await?;
    cluster.nodes[0].run_cli(&["pause"])?;
    let path = cluster.nodes[0].data_directory.join("settings.json");
    let extents = layerpool_testbed::run_to_completion(std::process::Command::new("filefrag").arg("-v").arg(path))?;
    assert!(extents.contains("eof") && !extents.contains("inline"), "{extents}");
    Ok(())
}

#[test]
fn restored_file_can_be_written_repeatedly_on_a_full_btrfs_disk() -> Result<()> {
    if skip_unless_btrfs("restored_file_can_be_written_repeatedly_on_a_full_btrfs_disk")? {
        return Ok(());
    }
    let cluster = prepare_cluster(1, Isolation::Loopback)?;
    let directory = cluster.nodes[0].data_directory.parent().unwrap();
    let disk = Disk::mount_new_btrfs_image(directory, 160 << 20)?;
    // A restore writes ordinary files, which Btrfs copies on write. Smaller ones would be stored in its metadata.
    for name in ["value", ".value.layerpool-spare"] {
        fs::write(directory.join(name), [0; 4096])?;
    }
    let path = directory.join("value");
    layerpool_platform::open_reserved_file(&path)?;
    for byte in 1..4 {
        disk.fill_space()?;
        layerpool_platform::write_reserved_file(&path, &[byte; 4096])?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commands_on_a_stalled_disk_take_effect_and_leave_the_node_responsive() -> Result<()> {
    if skip_unless_root("commands_on_a_stalled_disk_take_effect_and_leave_the_node_responsive") {
        return Ok(());
    }
    let cluster = prepare_cluster(1, Isolation::Loopback)?;
    let disk = Disk::mount_new_image(cluster.nodes[0].data_directory.parent().unwrap(), 64 << 20)?;
    let cluster = start_nodes(cluster).await?;
    let node = &cluster.nodes[0];
    let (link, key) = (share_on_loopback(node)?, create_key(node, "Ana")?);
    let _stall = disk.stall_writes()?;
    let mut commands = JoinSet::new();
    for command in ["memory 900MB", "memory 800MB", "resume", "keys revoke Ana", "share --stop"] {
        let mut command = tokio::process::Command::from(node.create_cli_command(&Vec::from_iter(command.split(' '))));
        commands.spawn(command.kill_on_drop(true).output());
    }
    for output in tokio::time::timeout(TIMEOUT, commands.join_all()).await.context("a command hangs")? {
        let message = String::from_utf8(output?.stderr)?;
        assert!(message.contains("is in force") && message.contains("has not completed the write"), "{message}");
    }
    check_error_code(&attach_key(&node.endpoint, &key), Some("key_revoked")).await?;
    check_error_code(&Endpoint { api_key: link.api_key, ..node.endpoint.clone() }, Some("sharing_ended")).await?;
    request_answer(&node.endpoint).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_restricts_its_secrets_and_changes_no_file_of_the_user() -> Result<()> {
    let cluster = prepare_cluster(1, Isolation::Loopback)?;
    let directory = cluster.nodes[0].data_directory.clone();
    fs::create_dir_all(&directory)?;
    let user_names = ["lock", "settings.json.previous", "api-key.spare", "my-secret", "admin-key"];
    for name in user_names {
        fs::write(directory.join(name), format!("content-of-{name}"))?;
    }
    std::os::unix::fs::symlink("my-secret", directory.join("api-key"))?;
    let mut cluster = start_nodes(cluster).await?;
    let node = &mut cluster.nodes[0];
    for _ in 0..2 {
        share_on_loopback(node)?;
        node.run_cli(&["share", "--stop"])?;
    }
    node.kill_process();
    for name in user_names {
        assert_eq!(fs::read_to_string(directory.join(name))?, format!("content-of-{name}"));
    }

    fs::rename(directory.join("admin-key"), directory.join("admin-key.previous"))?;
    let secret_paths = ["api-key", "identity", "cluster", "control.redb"].map(|name| directory.join(name));
    secret_paths.iter().try_for_each(|path| fs::set_permissions(path, fs::Permissions::from_mode(0o644)))?;
    node.start_process()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    assert!(fs::read_to_string(directory.join("admin-key"))?.starts_with("lp-"));
    for path in secret_paths {
        assert_eq!(fs::metadata(&path)?.permissions().mode() & 0o777, 0o600, "{path:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revocation_that_its_origin_may_take_away_fails() -> Result<()> {
    let mut cluster = start_loopback_cluster(2).await?;
    let indices = find_pair_roles(&cluster).await?;
    let [leader, member] = cluster.nodes.get_disjoint_mut(indices)?;
    create_key(member, "Ana")?;
    leader.kill_process();
    member.run_cli(&["pause"])?;
    revoke_without_quorum(member, "keys revoke Ana");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revocation_fails_on_a_removed_machine() -> Result<()> {
    let mut cluster = start_loopback_cluster(2).await?;
    let indices = find_pair_roles(&cluster).await?;
    let [leader, member] = cluster.nodes.get_disjoint_mut(indices)?;
    create_key(member, "Ana")?;
    leader.run_cli(&["remove", &member.endpoint.name, "--force"])?;
    wait_until("the machine knows of its removal", TIMEOUT, async || {
        ensure!(
            member.run_cli(&["invite"]).is_err_and(|error| error.to_string().contains("was removed")),
            "it does not"
        );
        Ok(())
    })
    .await?;
    let message = member.run_cli(&["keys", "revoke", "Ana"]).expect_err("no member learns of it").to_string();
    assert!(message.contains("run the command on a member"), "{message}");
    leader.kill_process();
    member.kill_process();
    member.start_process()?;
    wait_until("the member runs", TIMEOUT, async || member.endpoint.fetch_status().await).await?;
    member.run_cli(&["keys", "revoke", "Ana"]).expect_err("the restarted machine reaches no member either");
    Ok(())
}
