//! Disk budgets, full disks and model files that change: the cluster serves or says why not, and plans do not loop.

mod copies;
mod default_budget;
mod retained_models;
mod slices;

use anyhow::{Result, ensure};
use layerpool_testbed::{
    Cluster, ClusterOptions, Isolation, Testbed, faults::Disk, skip_unless_root, status::ClusterStatus,
    synthesize_model, wait_until,
};
use std::{fs, path::PathBuf, time::Duration};

const BINARY: &str = env!("CARGO_BIN_EXE_layerpool");
const TIMEOUT: Duration = Duration::from_secs(60);

/// Prepares nodes for a model file of 125 MB, and returns its path too.
fn prepare_cluster(node_count: usize, memory_budget: &str, disk_budget: &str) -> Result<(Cluster, PathBuf)> {
    let testbed = Testbed::create_uniform(node_count, memory_budget, Isolation::Loopback)?;
    let model_path = PathBuf::from(synthesize_model(BINARY.as_ref(), "sparse", testbed.get_directory())?);
    let mut options = ClusterOptions::new(BINARY, model_path.display().to_string(), 2, 512);
    options.node_arguments.push(format!("--disk={disk_budget}"));
    Ok((Cluster::prepare_nodes(&testbed, &options, 0..node_count)?, model_path))
}

async fn count_plans(cluster: &Cluster) -> Result<usize> {
    Ok(cluster.nodes[0].endpoint.fetch_json::<Vec<serde_json::Value>>("/cluster/plans").await?.len())
}

async fn wait_for_explanation(cluster: &Cluster, expected_parts: &[&str]) -> Result<()> {
    let check_explanation = async || {
        let ClusterStatus { explanation, .. } = cluster.nodes[0].endpoint.fetch_status().await?;
        ensure!(expected_parts.iter().all(|part| explanation.contains(part)), "the explanation is {explanation:?}");
        Ok(())
    };
    wait_until(&format!("status contains {expected_parts:?}"), TIMEOUT, check_explanation).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn model_file_needs_no_disk_budget() -> Result<()> {
    let (mut cluster, _) = prepare_cluster(1, "200 MB", "10M")?;
    cluster.start_creator().await?;
    cluster.wait_until_serving(TIMEOUT).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn model_change_is_refused_if_disks_cannot_hold_both_models() -> Result<()> {
    let (mut cluster, model_path) = prepare_cluster(2, "90 MB", "80M")?;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    let before = cluster.wait_until_serving(TIMEOUT).await?;
    let other_path = model_path.with_file_name("other.gguf").display().to_string();
    cluster.nodes[0].run_cli(&["model", "synth", "sparse", "--seed=2", "--output", &other_path])?;
    let mut command =
        tokio::process::Command::from(cluster.nodes[0].create_cli_command(&["model", "set", &other_path]));
    let output = tokio::time::timeout(TIMEOUT / 2, command.kill_on_drop(true).output()).await;
    assert_eq!(count_plans(&cluster).await?, 1);
    let message = String::from_utf8(output??.stderr)?;
    assert!(message.contains("disks are") && message.contains("--disk"), "{message}");
    assert_eq!(cluster.wait_until_serving(TIMEOUT).await?.chains, before.chains);
    // This is the remedy that the message names.
    cluster.nodes[0].run_cli(&["model", "set", "synthetic:micro"])?;
    assert!(cluster.nodes[0].run_cli(&["model", "set", &other_path])?.starts_with("Serving"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_names_a_model_file_that_was_removed_or_replaced() -> Result<()> {
    let (mut cluster, model_path) = prepare_cluster(1, "200 MB", "1G")?;
    let (name, original_path) = (model_path.display().to_string(), model_path.with_extension("original"));
    fs::copy(&model_path, &original_path)?;
    cluster.start_creator().await?;
    cluster.wait_until_serving(TIMEOUT).await?;

    // The running node has the file open, and notices at its next load.
    fs::File::options().write(true).open(&model_path)?.set_len(50_000_000)?;
    cluster.nodes[0].run_cli(&["pause", "1s"])?;
    wait_for_explanation(&cluster, &[&name, "has changed", "model set"]).await?;

    cluster.nodes[0].kill_process();
    fs::remove_file(&model_path)?;
    cluster.nodes[0].role_arguments.clear();
    cluster.nodes[0].start_process()?;
    wait_for_explanation(&cluster, &[&name, "cannot open", "model set"]).await?;

    cluster.nodes[0].kill_process();
    cluster.nodes[0].run_cli(&["model", "synth", "sparse", "--seed=2", "--output", &name])?;
    cluster.nodes[0].start_process()?;
    wait_for_explanation(&cluster, &[&name, "has changed", "model set"]).await?;

    cluster.nodes[0].kill_process();
    fs::rename(&original_path, &model_path)?;
    cluster.nodes[0].start_process()?;
    let status = cluster.wait_until_serving(TIMEOUT).await?;
    assert!(!status.warnings.iter().any(|warning| warning.contains(&name)), "{:?}", status.warnings);
    assert!(count_plans(&cluster).await? <= 2);
    Ok(())
}

#[test]
fn synthesized_model_survives_a_power_cut() -> Result<()> {
    if skip_unless_root("synthesized_model_survives_a_power_cut") {
        return Ok(());
    }
    let testbed = Testbed::create_uniform(1, "100 MB", Isolation::Loopback)?;
    let mount_point = testbed.get_directory().join("host/disk");
    let disk = Disk::mount_new_image(&mount_point, 64 << 20)?;
    let path = synthesize_model(BINARY.as_ref(), "micro", &mount_point)?;
    let expected = fs::read(&path)?;
    disk.cut_power()?;
    disk.restore_power()?;
    assert!(fs::read(&path)? == expected, "the content of {path} has changed");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known bug stage-exceeds-lowered-disk-budget")]
async fn only_possible_stage_keeps_a_lowered_disk_budget() {
    let testbed = Testbed::create_uniform(2, "200 MB", Isolation::Loopback).unwrap();
    let options = ClusterOptions::new(BINARY, "synthetic:micro", 1, 512);
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..2).unwrap();
    cluster.nodes[0].budget_bytes = 1_000_000;
    cluster.start_creator().await.unwrap();
    cluster.start_remaining_nodes().unwrap();
    cluster.wait_until_serving(TIMEOUT).await.unwrap();
    let stage = &mut cluster.nodes[1];
    stage.kill_process();
    stage.extra_arguments.push("--disk=1MB".to_owned());
    stage.start_process().unwrap();
    cluster.wait_until_serving(TIMEOUT).await.unwrap();
    let has_room = async || {
        let entries = fs::read_dir(cluster.nodes[1].data_directory.join("shards/shards"))?.flatten();
        let byte_count: u64 = entries.filter_map(|entry| Some(entry.metadata().ok()?.len())).sum();
        ensure!(byte_count <= 1_000_000, "{byte_count} bytes");
        Ok(())
    };
    let result = wait_until("the shards fit", Duration::from_secs(5), has_room).await;
    assert!(result.is_ok(), "known bug stage-exceeds-lowered-disk-budget");
}
