//! Memory limits that the kernel enforces, and memory pressure from the machine's owner.

use super::setup::*;
use crate::load::{ChatClient, Outcome, RequestRecord, create_single_turn_request};
use crate::{Cluster, ClusterOptions};
use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use layerpool_types::format_size;
use std::process::Stdio;
use std::time::{Duration, Instant};
use tokio::io::AsyncWriteExt;

/// The documented overhead of a node's process beyond its budget.
const FIXED_OVERHEAD_BYTES: u64 = 64 << 20;
const OUTPUT_TOKENS: usize = 64;
const EVENT_TIMEOUT: Duration = Duration::from_secs(1800);

fn limit_memory(options: &PlacementOptions) -> PlacementOptions {
    let overhead_bytes = options.cluster.memory_overhead_limit.unwrap_or(FIXED_OVERHEAD_BYTES);
    let cluster = ClusterOptions { memory_overhead_limit: Some(overhead_bytes), ..options.cluster.clone() };
    PlacementOptions { cluster, ..options.clone() }
}

/// Sends one request more than there are sessions, each of which ends exactly at the context limit.
async fn fill_contexts(cluster: &Cluster, first_seed: u32) -> Result<Vec<RequestRecord>> {
    let client = ChatClient::new(&cluster.nodes[0].endpoint, EVENT_TIMEOUT);
    let usage =
        client.record_request(create_single_turn_request(1, 1, 0)).await.usage.context("a short request failed")?;
    let context_tokens = cluster.options.context_tokens as usize;
    let prompt_bytes = context_tokens - OUTPUT_TOKENS - (usage.prompt_tokens as usize - 1);
    let seeds = first_seed..=first_seed + cluster.options.session_count;
    let records = join_all(
        seeds.map(|seed| client.record_request(create_single_turn_request(prompt_bytes, OUTPUT_TOKENS, seed))),
    )
    .await;
    for RequestRecord { outcome, usage, .. } in &records {
        let token_count = usage.map(|usage| (usage.prompt_tokens + usage.completion_tokens) as usize);
        ensure!(
            *outcome == Outcome::Completed && token_count == Some(context_tokens),
            "{outcome:?} with {token_count:?} tokens"
        );
    }
    Ok(records)
}

fn print_memory(cluster: &mut Cluster) -> Result<()> {
    for node in cluster.nodes.iter_mut().filter(|node| node.is_started()) {
        let anonymous_bytes = node.measure_resources()?.anonymous_bytes;
        println!(
            "  {}: {} resident, budget {}",
            node.name,
            format_size(anonymous_bytes),
            format_size(node.budget_bytes)
        );
    }
    Ok(())
}

/// Four nodes have the smallest equal budgets that fit. With their caches full, a fifth node joins
/// and one node lowers its budget, so that the layers shift; then the caches fill again.
pub async fn check_memory_limits(options: &PlacementOptions) -> Result<()> {
    let options = &limit_memory(options);
    let groups = [("node", 4, 1.0, 2, FAST_CABLE), ("spare", 1, 1.0, 2, FAST_CABLE)];
    let (mut too_small_bytes, mut budget_bytes) = (0, 1 << 50);
    while budget_bytes - too_small_bytes > 1 {
        let middle_bytes = (too_small_bytes + budget_bytes) / 2;
        let is_fitting = options.plan_groups(&groups[..1], middle_bytes)?.problem.is_none();
        *(if is_fitting { &mut budget_bytes } else { &mut too_small_bytes }) = middle_bytes;
    }
    let mut cluster = options.prepare_cluster(format_fleet(&groups, budget_bytes).parse()?)?;
    let chain = start_nodes(&mut cluster, 4).await?;
    let start_time = Instant::now();
    let request_count = fill_contexts(&cluster, 1).await?.len();
    println!(
        "  {request_count} requests reached {} tokens in {:.0?}",
        options.cluster.context_tokens,
        start_time.elapsed()
    );
    print_memory(&mut cluster)?;

    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(START_TIMEOUT).await?;
    cluster.nodes[2].run_cli(&["memory", &(budget_bytes / 2).to_string()])?;
    wait_for_new_chain(&mut cluster, chain.epoch, START_TIMEOUT).await?;
    let new_chain = get_chain(cluster.wait_until_serving(START_TIMEOUT).await?)?;
    fill_contexts(&cluster, 100).await?;
    println!("  the same on {}", new_chain.describe_placement());
    print_memory(&mut cluster)?;
    cluster.check_processes()
}

/// The experts borrow the KV's memory at first, and have to return all of it.
pub async fn check_paged_memory(options: &PlacementOptions) -> Result<()> {
    let (mut cluster, chain) = limit_memory(options).start_groups(&[("node", 2, 0.375, 4, FAST_CABLE)]).await?;
    let stage = chain.stages.iter().max_by_key(|stage| stage.on_disk_bytes).context("the chain has no stage")?;
    let endpoint = cluster.nodes[cluster.find_node(&stage.node)?].endpoint.clone();
    let fetch_on_disk_bytes = async || {
        let experts = endpoint.fetch_status().await?.local.experts;
        anyhow::Ok(experts.total_bytes - experts.capacity_bytes)
    };
    let (initial_bytes, start_time) = (fetch_on_disk_bytes().await?, Instant::now());
    print_memory(&mut cluster)?;
    // These prompts end one after another. Their repetitions read the stored pages, and so all run at once.
    fill_contexts(&cluster, 1).await?;
    let request_count = fill_contexts(&cluster, 1).await?.len();
    let sizes = [initial_bytes, stage.on_disk_bytes, fetch_on_disk_bytes().await?];
    let [initial_size, planned_size, final_size] = sizes.map(format_size);
    println!("  {request_count} requests filled their contexts in {:.0?}", start_time.elapsed());
    println!("  {} had {initial_size} on disk at first, and then {final_size}; planned: {planned_size}", stage.node);
    print_memory(&mut cluster)?;
    ensure!(sizes[0] < sizes[1] && sizes[1] <= sizes[2], "the experts did not borrow and return the KV's memory");
    cluster.check_processes()
}

/// `tail` keeps an unfinished line in memory. It runs in a member's cgroup and grows by 1% of the limit each second,
/// to 70% of it, which fits only after the node has freed its layers.
pub async fn check_memory_pressure(options: &PlacementOptions) -> Result<()> {
    let options = &limit_memory(options);
    let (mut cluster, chain) =
        options.start_groups(&[("member", 2, 0.55, 2, FAST_CABLE), ("spare", 1, 0.55, 1, FAST_CABLE)]).await?;
    let name = &chain.stages.iter().find(|stage| stage.node != "member-0").context("the chain has one stage")?.node;
    let node = &cluster.nodes[cluster.find_node(name)?];
    let step = vec![b'x'; (node.budget_bytes / 100) as usize];
    let mut command = tokio::process::Command::new("sh");
    command.args(["-c", r#"echo $$ > "$0" && exec tail"#]).arg(node.host_directory.join("cgroup/cgroup.procs"));
    let mut program = command.stdin(Stdio::piped()).stdout(Stdio::null()).kill_on_drop(true).spawn()?;
    let mut input = program.stdin.take().context("the program has no standard input")?;
    for _ in 0..70 {
        input.write_all(&step).await.context("the owner's program was killed")?;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    let new_chain = wait_for_new_chain(&mut cluster, chain.epoch, START_TIMEOUT).await?;
    count_replans(&cluster, chain.epoch).await?;
    print_memory(&mut cluster)?;
    ensure!(program.try_wait()?.is_none(), "the owner's program was killed");
    ensure!(new_chain.stages.iter().all(|stage| stage.node != *name), "{name} still has layers");
    Ok(())
}
