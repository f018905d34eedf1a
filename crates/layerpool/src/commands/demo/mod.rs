//! `layerpool demo`: the studio as real processes on loopback, checked against the reference.

mod chats;
mod processes;

use super::client::ApiClient;
use super::progress::{ProgressDisplay, get_poll_interval, run_with_progress_bar};
use super::share::format_dashboard_link;
use super::status::format_status;
use super::terminal::write_output;
use crate::node::defaults::resolve_cache_directory;
use anyhow::{Context, bail};
use layerpool_api::{AdminCommand, ClusterState, ClusterStatus};
use layerpool_fleet::{Fleet, Machine};
use layerpool_hub::{ModelCache, ModelSource, open_model};
use layerpool_planner::{compute_stage_memory, sum_model_disk_bytes};
use layerpool_types::{ModelProfile, format_size};
use processes::ProcessGroup;
use std::time::{Duration, Instant};

/// The studio's 32,768 tokens, scaled like the weights of the default model.
const CONTEXT_TOKENS: u32 = 512;
/// The studio's budgets are for 420 GB of weights and 77 GB of cache.
const STUDIO_WORKLOAD_BYTES: u64 = 497_000_000_000;
const FORMATION_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
pub struct DemoOptions {
    /// Leave the cluster serving until Ctrl-C
    #[arg(long)]
    keep: bool,
    /// The model to serve; the machines' budgets scale with its size
    #[arg(long, value_name = "SOURCE", default_value = "synthetic:tiny")]
    model: ModelSource,
}

pub async fn run_demo(options: DemoOptions) -> anyhow::Result<()> {
    // Dropping the group ends its processes and deletes their files, on every path out of this function.
    let mut group = ProcessGroup::new()?;
    let client = tokio::select! {
        biased;
        _ = wait_for_signal() => bail!("the demo was interrupted"),
        client = run_scenario(&options, &mut group) => client?,
    };
    if options.keep {
        let link = format_dashboard_link(client.url.as_str(), client.key.as_deref());
        write_output(&format!("\nServing until Ctrl-C.\n  OpenAI API: {}v1\n  Dashboard:  {link}\n", client.url));
        write_output(&format!(
            "  Data directories, for --data-dir: {}\n",
            group.get_directory().join("NAME").display()
        ));
        wait_for_signal().await?;
    }
    Ok(())
}

#[cfg(unix)]
async fn wait_for_signal() -> std::io::Result<()> {
    use tokio::signal::unix::{SignalKind, signal};
    let (mut termination, mut hangup) = (signal(SignalKind::terminate())?, signal(SignalKind::hangup())?);
    tokio::select! {
        result = tokio::signal::ctrl_c() => result,
        _ = termination.recv() => Ok(()),
        _ = hangup.recv() => Ok(()),
    }
}

#[cfg(not(unix))]
use tokio::signal::ctrl_c as wait_for_signal;

/// Returns a client of the first machine.
async fn run_scenario(options: &DemoOptions, group: &mut ProcessGroup) -> anyhow::Result<ApiClient> {
    // A download is worth keeping.
    if matches!(options.model, ModelSource::Hub { .. }) {
        group.cache_directory = resolve_cache_directory()?;
    }
    let profile = prepare_model(options.model.clone(), ModelCache::new(&group.cache_directory)).await?;
    let context_tokens = CONTEXT_TOKENS.min(profile.context_limit);
    let fleet = build_fleet(&profile, context_tokens);
    write_output(&format!(
        "Starting {} nodes on loopback for a model of {}. The largest memory budget is {}.\n",
        fleet.machines.len(),
        format_size(sum_model_disk_bytes(&profile)),
        format_size(fleet.machines.iter().map(|machine| machine.budget_bytes).max().unwrap_or(0)),
    ));

    let start_time = Instant::now();
    let model_arguments = [format!("--model={}", options.model), format!("--context={context_tokens}")];
    let mut clients = start_cluster(group, &fleet, &model_arguments).await?;
    let status = tokio::time::timeout(FORMATION_TIMEOUT, wait_until_serving(group, &clients))
        .await
        .with_context(|| format!("the cluster did not serve within {FORMATION_TIMEOUT:?}"))??;
    write_output(&format!(
        "\nAfter {:.1} s it is {}\n",
        start_time.elapsed().as_secs_f64(),
        format_status(&status, true)
    ));

    let chats = chats::run_chats(&clients).await?;
    write_output("\nRepeating each request on the single-process reference.\n");
    let reference = group.start_reference(&model_arguments).await?;
    chats::compare_with_reference(&chats, &reference).await?;
    group.stop_last_process();
    Ok(clients.swap_remove(0))
}

/// Downloads the model once, for all processes.
async fn prepare_model(source: ModelSource, cache: ModelCache) -> anyhow::Result<ModelProfile> {
    let task = tokio::task::spawn_blocking(move || {
        let model = run_with_progress_bar(|progress| open_model(&source, &cache, progress))?;
        Ok(layerpool_engine::build_profile(model.get_header())?)
    });
    task.await?
}

/// Budgets scale with weights plus cache, since the cache's share differs from model to model.
fn build_fleet(profile: &ModelProfile, context_tokens: u32) -> Fleet {
    let layers = 0..profile.layers.len() as u32;
    let memory = compute_stage_memory(profile, layers, chats::QUESTIONS.len() as u32, context_tokens);
    let mut fleet = Fleet { model_bytes: Some(STUDIO_WORKLOAD_BYTES), ..Fleet::load_studio() };
    fleet.scale_budgets(memory.weight_bytes + memory.cache_bytes, memory.scratch_bytes);
    fleet
}

async fn start_cluster(
    group: &mut ProcessGroup,
    fleet: &Fleet,
    model_arguments: &[String],
) -> anyhow::Result<Vec<ApiClient>> {
    let fleet_core_count: usize = fleet.machines.iter().map(|machine| machine.core_count as usize).sum();
    let host_core_count = std::thread::available_parallelism()?.get().min(fleet_core_count);
    let build_arguments = |machine: &Machine| {
        let thread_count = (machine.core_count as usize * host_core_count / fleet_core_count).max(1);
        vec![format!("--memory={}", machine.budget_bytes), format!("--threads={thread_count}")]
    };
    let (creator, joiners) = fleet.machines.split_first().context("the fleet has no machine")?;
    let creator_arguments = ["--new".to_owned(), format!("--sessions={}", chats::QUESTIONS.len())];
    let arguments = [&build_arguments(creator), model_arguments, &creator_arguments].concat();
    group.start_node(&creator.name, &arguments, None)?;
    let mut clients = vec![group.wait_for_node(&creator.name).await?];
    let join_code = clients[0].run_command(&AdminCommand::Invite).await?;
    for machine in joiners {
        group.start_node(&machine.name, &build_arguments(machine), Some(&join_code))?;
    }
    for machine in joiners {
        clients.push(group.wait_for_node(&machine.name).await?);
    }
    Ok(clients)
}

/// Waits until every node knows all others and serves with all its slots. Returns the first node's status.
async fn wait_until_serving(group: &mut ProcessGroup, clients: &[ApiClient]) -> anyhow::Result<ClusterStatus> {
    let mut display = ProgressDisplay::default();
    let is_complete = |status: &ClusterStatus| {
        let slot_count: u32 = status.chains.iter().map(|chain| chain.slot_count).sum();
        status.state == ClusterState::Serving
            && status.members.len() == clients.len()
            && slot_count as usize >= chats::QUESTIONS.len()
    };
    loop {
        group.check_processes()?;
        let mut statuses = futures::future::try_join_all(clients.iter().map(ApiClient::fetch_status)).await?;
        if statuses.iter().all(is_complete) {
            return Ok(statuses.swap_remove(0));
        }
        display.show_status(&statuses[0]);
        tokio::time::sleep(get_poll_interval(&statuses[0])).await;
    }
}
