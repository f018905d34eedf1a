//! `testbed durability`, `testbed follow-up` and `testbed outage`.

use super::{DeploymentOptions, RemoteOptions};
use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use layerpool_testbed::durability::{
    Conversation, Experiment, STEP_TIMEOUT, Scenario, ScenarioSizes, complete_streams, describe_resumption,
    start_streams, wait_until_copied,
};
use layerpool_testbed::faults::Disk;
use layerpool_testbed::load::{ChatClient, get_unix_time, write_json_lines};
use layerpool_testbed::{Cluster, Endpoint, run_to_completion, wait_until};
use std::path::PathBuf;
use std::process::Command;

/// Of a sparse image, which holds a few layers of real size.
const DISK_BYTES: u64 = 64 << 30;

#[derive(clap::Args)]
pub struct DurabilityOptions {
    #[command(flatten)]
    deployment: DeploymentOptions,
    /// Give --model to every node, so that no shard is transferred or stored
    #[arg(long = "model-on-all-nodes")]
    is_model_on_all_nodes: bool,
    /// Do not check the answers, for a --binary that has no `reference --check`
    #[arg(long = "no-check")]
    skips_check: bool,
    /// [default: all]
    #[arg(value_enum)]
    scenarios: Vec<Scenario>,
    #[command(flatten)]
    sizes: ScenarioSizes,
}

#[derive(clap::Args)]
pub struct FollowUpOptions {
    #[command(flatten)]
    remote: RemoteOptions,
    /// The turns so far, for `layerpool reference --check`. If the file is missing, the cold first turn is sent
    #[arg(long = "record", value_name = "FILE")]
    record_path: PathBuf,
    /// The length of the first message
    #[arg(long, value_name = "N", default_value_t = 30_000)]
    prompt_tokens: usize,
    /// First send this many tokens of other conversations. Sessions times context evicts every page
    #[arg(long, value_name = "N", default_value_t = 0)]
    eviction_tokens: usize,
}

#[derive(clap::Args)]
pub struct OutageOptions {
    #[command(flatten)]
    remote: RemoteOptions,
    /// A shell command that freezes or kills a node of this machine, and exits once it has resumed or started it again
    #[arg(long, value_name = "COMMAND")]
    fault_command: String,
    /// The answers, for `layerpool reference --check`
    #[arg(long = "record", value_name = "FILE")]
    record_path: PathBuf,
    /// The number of simultaneous answers
    #[arg(long = "streams", value_name = "N", default_value_t = 6)]
    stream_count: usize,
    /// The length of each answer
    #[arg(long, value_name = "N", default_value_t = 200)]
    answer_tokens: usize,
}

pub async fn run_durability(options: DurabilityOptions) -> Result<()> {
    let (testbed, cluster_options) = (options.deployment.create_testbed()?, &options.deployment.cluster);
    let model_argument = format!("--model={}", cluster_options.model);
    let mut cluster = Cluster::prepare_nodes(&testbed, cluster_options, 0..testbed.fleet.machines.len())?;
    let scenarios = if options.scenarios.is_empty() { Scenario::value_variants() } else { &options.scenarios };
    let disk_nodes = cluster.nodes.iter().filter(|_| scenarios.contains(&Scenario::TakeoverAfterFullDisk));
    let disks = disk_nodes.map(|node| Disk::mount_new_image(&node.host_directory.join("disk"), DISK_BYTES));
    let disks = disks.collect::<Result<_>>()?;
    cluster.start_creator().await?;
    if options.is_model_on_all_nodes {
        cluster.nodes[1..].iter_mut().for_each(|node| node.role_arguments.push(model_argument.clone()));
    }
    cluster.start_remaining_nodes()?;
    options.deployment.wait_until_serving(&mut cluster).await?;
    let mut experiment = Experiment::new(&mut cluster, disks, options.sizes);
    for &scenario in scenarios {
        println!("== {scenario:?}");
        experiment.run_scenario(scenario).await?;
    }
    let record_path = testbed.get_log_path("requests").with_extension("jsonl");
    write_json_lines(&record_path, &experiment.into_answers())?;
    drop(cluster);
    if options.skips_check {
        return Ok(());
    }
    let mut command = Command::new(&cluster_options.binary);
    print!("{}", run_to_completion(command.args(["reference", &model_argument, "--check"]).arg(record_path))?);
    Ok(())
}

/// Requests go to the first address. The run ends once all given nodes have stored and copied their pages.
pub async fn run_follow_up(options: FollowUpOptions) -> Result<()> {
    const FILLER_BYTES: usize = 4000;
    let endpoints = options.remote.resolve_endpoints()?;
    wait_until_healthy(&endpoints).await?;
    let client = ChatClient::new(&endpoints[0], STEP_TIMEOUT);
    let filler_bytes = FILLER_BYTES.min(options.prompt_tokens).max(1);
    for _ in 0..options.eviction_tokens.div_ceil(filler_bytes) {
        Conversation::new(rand::random::<u32>() / 2).send_message(&client, filler_bytes, 1).await?;
    }
    let (mut conversation, mut byte_count) = (Conversation::new(rand::random::<u32>() / 2), options.prompt_tokens);
    if options.record_path.exists() {
        conversation.turns = std::fs::read_to_string(&options.record_path)?
            .lines()
            .map(serde_json::from_str)
            .collect::<Result<_, _>>()?;
        let seed = conversation.turns.first().and_then(|turn| turn.request["seed"].as_u64());
        (conversation.seed, byte_count) = (seed.context("the --record file has no request with a seed")? as u32, 90);
    }
    conversation.send_message(&client, byte_count, 8).await?;
    write_json_lines(&options.record_path, &conversation.turns)?;
    println!(
        "turn {}: {}",
        conversation.turns.len(),
        conversation.describe_last_turn().context("the answer has no text")?
    );
    wait_until_copied(&endpoints).await
}

/// Requests go to the first address. The fault starts as soon as every stream has a token, and the stage counts as back
/// once the command has exited and all given nodes are healthy.
pub async fn run_outage(options: OutageOptions) -> Result<()> {
    let endpoints = options.remote.resolve_endpoints()?;
    wait_until_healthy(&endpoints).await?;
    let seeds = Vec::from_iter((0..options.stream_count).map(|_| rand::random::<u32>() / 2));
    let streams = start_streams(&endpoints[0], &seeds, options.answer_tokens).await?;
    let status = Command::new("sh").args(["-c", &options.fault_command]).status()?;
    ensure!(status.success(), "--fault-command ended with {status}");
    let exit_time = get_unix_time();
    wait_until_healthy(&endpoints).await?;
    let return_time = get_unix_time();
    let records = complete_streams(streams, exit_time).await?;
    println!("every node was healthy {:.2} s after the command", return_time - exit_time);
    println!("{}", describe_resumption(&records, return_time));
    write_json_lines(&options.record_path, &records)
}

pub async fn wait_until_healthy(endpoints: &[Endpoint]) -> Result<()> {
    for endpoint in endpoints {
        wait_until("every node is healthy", STEP_TIMEOUT, async || endpoint.check_health().await).await?;
    }
    Ok(())
}
