//! Added, draft and unmerged models keep their last copies, get second ones, and yield their disk to the default model.

use super::*;
use layerpool_testbed::{Node, load::create_single_turn_request};

const LARGE_MODEL: &str = "synthetic:sparse,layers=24";
/// Another model of the same size.
const OTHER_MODEL_ARGUMENTS: [&str; 3] = ["sparse", "--layers=24", "--seed=5"];
const LARGE_MODEL_BYTES: u64 = 32_000_000;
const SMALL_MODEL: &str = "synthetic:micro,layers=4";
const NO_COPY_WARNING: &str = "have no second copy";

/// Each node has a memory budget and a disk budget, in megabytes. Only the first is started, and has the source.
async fn start_first_node(model: &str, budgets: &[(u64, u64)]) -> Result<Cluster> {
    let testbed = Testbed::create_uniform(budgets.len(), "200 MB", Isolation::Loopback)?;
    let mut cluster = Cluster::prepare_nodes(&testbed, &ClusterOptions::new(BINARY, model, 1, 256), 0..budgets.len())?;
    for (node, (memory_megabytes, disk_megabytes)) in cluster.nodes.iter_mut().zip(budgets) {
        node.budget_bytes = memory_megabytes * 1_000_000;
        node.extra_arguments.push(format!("--disk={disk_megabytes}MB"));
    }
    cluster.start_creator().await?;
    Ok(cluster)
}

fn write_model_file(node: &Node, name: &str, arguments: &[&str]) -> Result<String> {
    let path = node.host_directory.join(name).display().to_string();
    node.run_cli(&[&["model", "synth", "--output", &path], arguments].concat())?;
    Ok(path)
}

fn restart_node(node: &mut Node) -> Result<()> {
    node.kill_process();
    node.role_arguments.clear();
    node.start_process()
}

async fn wait_for_shard_bytes(nodes: &[Node], expected_bytes: u64) -> Result<()> {
    let check_size = async || {
        let directories = nodes.iter().flat_map(|node| fs::read_dir(node.data_directory.join("shards/shards")));
        let files = directories.flatten().flatten().filter(|entry| entry.path().extension().is_none());
        let byte_count: u64 = files.filter_map(|entry| Some(entry.metadata().ok()?.len())).sum();
        ensure!(byte_count >= expected_bytes, "the shards have {byte_count} bytes; expected {expected_bytes}");
        Ok(())
    };
    wait_until("the nodes store the shards", TIMEOUT, check_size).await
}

async fn wait_for_answer(node: &Node, model: &str) -> Result<()> {
    let mut request = create_single_turn_request(20, 4, 1);
    request["model"] = model.into();
    let client = layerpool_testbed::load::ChatClient::new(&node.endpoint, Duration::from_secs(10));
    wait_until("the model answers", TIMEOUT, async || client.complete_request(request.clone()).await.map(drop)).await
}

async fn wait_for_warning(node: &Node, text: &str, is_expected: bool) -> Result<()> {
    let check_warnings = async || {
        let warnings = node.endpoint.fetch_status().await?.warnings;
        ensure!(warnings.iter().any(|warning| warning.contains(text)) == is_expected, "the warnings are {warnings:?}");
        Ok(())
    };
    wait_until(&format!("the presence of the warning {text:?} is {is_expected}"), TIMEOUT, check_warnings).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deleted_file_of_an_added_model_is_named_and_copied() -> Result<()> {
    let mut cluster = start_first_node(SMALL_MODEL, &[(200, 1000)]).await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let path = write_model_file(&cluster.nodes[0], "added.gguf", &["sparse", "--layers=24"])?;
    cluster.nodes[0].run_cli(&["model", "add", &path, "--name=added"])?;
    fs::remove_file(&path)?;
    wait_for_warning(&cluster.nodes[0], &path, true).await?;
    wait_for_shard_bytes(&cluster.nodes, LARGE_MODEL_BYTES).await?;
    restart_node(&mut cluster.nodes[0])?;
    wait_for_answer(&cluster.nodes[0], "added").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn second_copy_of_an_added_model_is_divided_among_disks_and_status_names_its_absence() -> Result<()> {
    let mut cluster = start_first_node(SMALL_MODEL, &[(200, 1000), (1, 22), (1, 22)]).await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    cluster.nodes[0].run_cli(&["model", "add", LARGE_MODEL, "--name=added"])?;
    cluster.nodes[1].start_process()?;
    wait_for_shard_bytes(&cluster.nodes[1..], 18_000_000).await?;
    wait_for_warning(&cluster.nodes[0], NO_COPY_WARNING, true).await?;
    cluster.nodes[2].start_process()?;
    wait_for_shard_bytes(&cluster.nodes[1..], LARGE_MODEL_BYTES).await?;
    wait_for_warning(&cluster.nodes[0], NO_COPY_WARNING, false).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn added_model_beyond_the_disk_budget_serves_from_its_file() -> Result<()> {
    let mut cluster = start_first_node(SMALL_MODEL, &[(200, 10)]).await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let path = write_model_file(&cluster.nodes[0], "added.gguf", &OTHER_MODEL_ARGUMENTS)?;
    let output = cluster.nodes[0].run_cli(&["model", "add", &path, "--name=added"])?;
    ensure!(output.contains("serving"), "{output}");
    wait_for_answer(&cluster.nodes[0], "added").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replacement_that_does_not_fit_beside_second_copies_is_refused() -> Result<()> {
    let mut cluster = start_first_node(LARGE_MODEL, &[(50, 1000), (200, 50)]).await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    cluster.nodes[1].start_process()?;
    wait_for_shard_bytes(&cluster.nodes[1..], LARGE_MODEL_BYTES).await?;
    let node = &cluster.nodes[0];
    node.run_cli(&["model", "add", SMALL_MODEL, "--name=added"])?;
    wait_for_answer(node, "added").await?;
    let path = write_model_file(node, "added.gguf", &OTHER_MODEL_ARGUMENTS)?;
    let result = node.run_cli(&["model", "add", &path, "--name=added"]);
    // The default model may have moved and left room, so the command need not be refused.
    ensure!(!matches!(&result, Ok(output) if !output.contains("serving")), "{result:?}");
    wait_for_answer(node, "added").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn second_copy_avoids_a_disk_that_an_added_model_fills() -> Result<()> {
    let mut cluster = start_first_node(LARGE_MODEL, &[(50, 1), (200, 45), (1, 45)]).await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let path = write_model_file(&cluster.nodes[0], "added.gguf", &OTHER_MODEL_ARGUMENTS)?;
    cluster.nodes[0].run_cli(&["model", "add", &path, "--name=added"])?;
    cluster.nodes[1].start_process()?;
    wait_for_answer(&cluster.nodes[0], "added").await?;
    cluster.nodes[2].start_process()?;
    wait_for_shard_bytes(&cluster.nodes[1..], 2 * LARGE_MODEL_BYTES).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn added_model_and_draft_model_yield_their_disk_to_a_repair() -> Result<()> {
    for command in [["model", "add", "--name=added"], ["model", "set", "--draft"]] {
        let mut cluster = start_first_node(LARGE_MODEL, &[(5, 1000), (50, 45), (200, 45)]).await?;
        let mut spare = cluster.nodes.remove(2);
        cluster.start_remaining_nodes()?;
        cluster.wait_until_serving(TIMEOUT).await?;
        cluster.nodes[1].run_cli(&["memory", "50MB"])?;
        let path = write_model_file(&cluster.nodes[0], "other.gguf", &OTHER_MODEL_ARGUMENTS)?;
        cluster.nodes[0].run_cli(&[&command[..], &[&path]].concat())?;
        spare.start_process()?;
        let check_host = async || {
            let status: serde_json::Value = spare.endpoint.fetch_json("/cluster/status").await?;
            let (added, drafters) = (&status["added_models"][0], status["draft"]["drafters"].as_array());
            let drafters = drafters.into_iter().flatten().map(|drafter| (&drafter["state"], &drafter["node"]));
            let hosts = Vec::from_iter(drafters.chain([(&added["state"], &added["nodes"][0])]));
            ensure!(hosts.iter().any(|(state, node)| *state == "serving" && *node == &spare.name), "{hosts:?}");
            Ok(())
        };
        wait_until("the spare runs the other model", TIMEOUT, check_host).await?;
        cluster.nodes[1].run_cli(&["pause"])?;
        wait_for_answer(&cluster.nodes[0], "any").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn source_of_a_removed_model_stays_open_while_it_supplies_the_default_model() -> Result<()> {
    let mut cluster = start_first_node(SMALL_MODEL, &[(200, 1000), (1, 1000)]).await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let write_copy = |index: usize| write_model_file(&cluster.nodes[index], "model.gguf", &["sparse", "--layers=8"]);
    cluster.nodes[0].run_cli(&["model", "add", &write_copy(0)?, "--name=trial"])?;
    cluster.nodes[1].run_cli(&["model", "set", &write_copy(1)?])?;
    cluster.nodes[0].run_cli(&["remove", "node-1"])?;
    cluster.nodes.remove(1);
    cluster.nodes[0].run_cli(&["model", "remove", "trial"])?;
    // The first restart may precede the node's reaction to the command.
    for _ in 0..2 {
        restart_node(&mut cluster.nodes[0])?;
        wait_for_answer(&cluster.nodes[0], "any").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_holder_of_the_draft_model_is_not_removed() -> Result<()> {
    let mut cluster = start_first_node("synthetic:sparse,layers=8", &[(200, 2), (200, 1000)]).await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let path = write_model_file(&cluster.nodes[1], "draft.gguf", &["sparse", "--layers=4", "--seed=5"])?;
    cluster.nodes[1].run_cli(&["model", "set", "--draft", &path])?;
    let result = cluster.nodes[0].run_cli(&["remove", "node-1"]);
    assert!(format!("{result:?}").contains("was not removed: no other running machine has"), "{result:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_holder_is_not_removed_while_it_opens_its_copy() -> Result<()> {
    let mut cluster = start_first_node(SMALL_MODEL, &[(1, 1), (200, 1000)]).await?;
    let [path, copy_path] = ["model.gguf", "copy.gguf"]
        .map(|name| write_model_file(&cluster.nodes[0], name, &["sparse", "--layers=8"]).expect("the file is written"));
    wait_until("the model is set", TIMEOUT, async || cluster.nodes[0].run_cli(&["model", "set", &path])).await?;
    cluster.nodes[1].role_arguments.push(format!("--model={copy_path}"));
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    cluster.nodes.iter_mut().for_each(Node::kill_process);
    [&path, &copy_path].into_iter().try_for_each(fs::remove_file)?;
    // Opening a named pipe blocks, like opening a file on a disk that spins up.
    ensure!(std::process::Command::new("mkfifo").arg(&copy_path).status()?.success(), "mkfifo has failed");
    cluster.nodes.iter_mut().try_for_each(restart_node)?;
    let is_complete = |status: &ClusterStatus| {
        status.leader.is_some() && status.members.iter().filter(|member| member.state != "dead").count() == 2
    };
    cluster.wait_for_status("both nodes run", TIMEOUT, is_complete).await?;
    let result = cluster.nodes[0].run_cli(&["remove", "node-1"]);
    assert!(format!("{result:?}").contains("was not removed: no other running machine has"), "{result:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn second_copy_avoids_a_disk_that_accepts_no_write() -> Result<()> {
    if skip_unless_root("second_copy_avoids_a_disk_that_accepts_no_write") {
        return Ok(());
    }
    let mut cluster = start_first_node(LARGE_MODEL, &[(50, 1000), (200, 1000), (1, 1000)]).await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let mount_point = cluster.nodes[1].data_directory.join("shards/shards");
    let _disk = Disk::mount_new_image(&mount_point, 64 << 20)?;
    let status = std::process::Command::new("mount").args(["-o", "remount,ro"]).arg(&mount_point).status()?;
    ensure!(status.success(), "mount has failed");
    cluster.nodes[1].start_process()?;
    wait_for_warning(&cluster.nodes[0], "no shard can be stored", true).await?;
    cluster.nodes[2].start_process()?;
    let result = wait_for_shard_bytes(&cluster.nodes[2..], LARGE_MODEL_BYTES).await;
    cluster.nodes[1].kill_process();
    result
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_cannot_store_a_tokenizer_answers_and_status_names_it() -> Result<()> {
    let mut cluster = start_first_node(SMALL_MODEL, &[(200, 1000), (1, 1000)]).await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    wait_for_answer(&cluster.nodes[1], "any").await?;
    // No file can be created in a file.
    let path = cluster.nodes[1].data_directory.join("shards/manifests");
    fs::remove_dir_all(&path)?;
    fs::write(&path, "")?;
    cluster.nodes[0].run_cli(&["model", "add", "synthetic:micro,layers=5", "--name=added"])?;
    wait_for_answer(&cluster.nodes[1], "added").await?;
    wait_for_warning(&cluster.nodes[0], "on node-1, a model's manifest cannot be stored", true).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_shard_disk_stops_no_loaded_chain() -> Result<()> {
    let mut cluster = start_first_node(SMALL_MODEL, &[(1, 1000), (200, 1000)]).await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    // Opening a named pipe blocks.
    for entry in Vec::from_iter(fs::read_dir(cluster.nodes[1].data_directory.join("shards/shards"))?) {
        let (path, pipe_path) = (entry?.path(), cluster.nodes[1].data_directory.join("pipe"));
        ensure!(std::process::Command::new("mkfifo").arg(&pipe_path).status()?.success(), "mkfifo has failed");
        fs::rename(pipe_path, path)?;
    }
    for context in ["--context=128", "--context=64", "--context=192"] {
        let mut command =
            tokio::process::Command::from(cluster.nodes[0].create_cli_command(&["model", "set", context]));
        _ = tokio::time::timeout(Duration::from_secs(3), command.kill_on_drop(true).output()).await;
    }
    wait_for_answer(&cluster.nodes[1], "any").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deleted_file_of_a_removed_model_is_closed_if_another_node_has_its_shared_shards() -> Result<()> {
    let mut cluster = start_first_node("synthetic:sparse,layers=8", &[(200, 1000), (1, 1)]).await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let node = &mut cluster.nodes[1];
    let path = write_model_file(node, "added.gguf", &["sparse", "--layers=4"])?;
    node.run_cli(&["model", "add", &path, "--name=added"])?;
    node.run_cli(&["model", "remove", "added"])?;
    fs::remove_file(&path)?;
    let descriptor_directory = format!("/proc/{}/fd", node.get_process()?.get_id());
    let check_files = async || {
        let mut targets = fs::read_dir(&descriptor_directory)?.flatten().flat_map(|entry| entry.path().read_link());
        ensure!(!targets.any(|target| target.to_string_lossy().starts_with(&path)), "{path} is open");
        Ok(())
    };
    wait_until("the node closes the file", TIMEOUT, check_files).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn state_of_an_outdated_member_evicts_no_last_copy() -> Result<()> {
    let mut cluster = start_first_node(SMALL_MODEL, &[(200, 45), (1, 1), (1, 1), (1, 1)]).await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let status = cluster.wait_for_status("three nodes vote", TIMEOUT, |status| status.voters.len() == 3).await?;
    let index = (1..4).min_by_key(|index| status.voters.contains(&cluster.nodes[*index].name)).unwrap_or(1);
    cluster.nodes.swap(1, index);
    wait_for_answer(&cluster.nodes[1], "any").await?;
    cluster.nodes[1].kill_process();
    let path = write_model_file(&cluster.nodes[0], "other.gguf", &OTHER_MODEL_ARGUMENTS)?;
    cluster.nodes[0].run_cli(&["model", "set", &path])?;
    fs::remove_file(&path)?;
    wait_for_shard_bytes(&cluster.nodes[..1], LARGE_MODEL_BYTES).await?;
    cluster.nodes.iter_mut().for_each(Node::kill_process);
    fs::remove_file(cluster.nodes[0].data_directory.join("control.redb"))?;
    cluster.nodes[..2].iter_mut().try_for_each(restart_node)?;
    // Eviction would follow within seconds of the confirmation by the outdated member, or of its recovery.
    tokio::time::sleep(Duration::from_secs(12)).await;
    wait_for_shard_bytes(&cluster.nodes[..1], LARGE_MODEL_BYTES).await?;
    wait_until("the outdated member recovers", TIMEOUT, async || cluster.nodes[1].run_cli(&["recover"])).await?;
    tokio::time::sleep(Duration::from_secs(5)).await;
    wait_for_shard_bytes(&cluster.nodes[..1], LARGE_MODEL_BYTES).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voter_with_a_restored_state_keeps_the_shards_of_the_model_that_it_has_missed() -> Result<()> {
    let mut cluster = start_first_node(SMALL_MODEL, &[(200, 45), (1, 1)]).await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let [voter, member] = cluster.nodes.get_disjoint_mut([0, 1])?;
    let (state_path, backup_path) = (voter.data_directory.join("control.redb"), voter.host_directory.join("backup"));
    wait_until("both are members", TIMEOUT, async || member.run_cli(&["keys", "create", "Ana"])).await?;
    voter.kill_process();
    fs::copy(&state_path, &backup_path)?;
    restart_node(voter)?;
    let path = write_model_file(voter, "later.gguf", &["sparse", "--layers=24"])?;
    wait_until("the model is set", TIMEOUT, async || voter.run_cli(&["model", "set", &path])).await?;
    fs::remove_file(&path)?;
    wait_for_shard_bytes(std::slice::from_ref(voter), LARGE_MODEL_BYTES).await?;
    voter.run_cli(&["keys", "revoke", "Ana"])?;
    member.kill_process();
    voter.kill_process();
    fs::copy(&backup_path, &state_path)?;
    restart_node(voter)?;
    wait_until("the voter leads", TIMEOUT, async || voter.run_cli(&["keys", "list"])).await?;
    wait_for_answer(voter, "synthetic-micro").await?;
    tokio::time::sleep(Duration::from_secs(4)).await;
    wait_for_shard_bytes(std::slice::from_ref(voter), LARGE_MODEL_BYTES).await?;
    restart_node(member)?;
    let is_merged = |status: &ClusterStatus| status.explanation.starts_with("Serving synthetic-sparse");
    cluster.wait_for_status("the later model serves", TIMEOUT, is_merged).await.map(drop)
}
