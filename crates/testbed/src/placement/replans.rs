//! When a running cluster replans, and what that moves.

use super::setup::*;
use crate::Cluster;
use crate::load::{LoadOptions, RunningLoad};
use crate::status::{ChainStatus, sum_received_bytes};
use anyhow::{Context, Result, ensure};
use layerpool_fleet::Link;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use std::time::{Duration, Instant};
use tokio::time::sleep;

const MINUTE: Duration = Duration::from_secs(60);

fn start_load(options: &PlacementOptions, cluster: &Cluster) -> RunningLoad {
    let load = LoadOptions {
        think_seconds: 2.0,
        event_timeout_seconds: 600,
        ..LoadOptions::new(options.cluster.session_count as usize, 3600)
    };
    RunningLoad::start_users(
        &[cluster.nodes[0].endpoint.clone()],
        &load,
        options.cluster.context_tokens,
        options.testbed.seed,
    )
}

/// The chain needs one of four equal laptops. Each link is slow and fast in turn for 5 to 60 s, and a third of the slow
/// periods lose 5% of the packets.
pub async fn check_noise(options: &PlacementOptions) -> Result<()> {
    let (cluster, chain) = options.start_groups(&[("wired", 2, 0.48, 1, CABLE), ("laptop", 4, 0.15, 1, WIFI)]).await?;
    let (load, mut random) = (start_load(options, &cluster), ChaCha8Rng::seed_from_u64(options.testbed.seed));
    let mut phases = [(0, true); 4];
    for second in 0..15 * 60 {
        for ((change_second, is_slow), host_index) in phases.iter_mut().zip(2..).filter(|(phase, _)| phase.0 == second)
        {
            (*change_second, *is_slow) = (second + random.random_range(5..=60), !*is_slow);
            let mut link = cluster.testbed.fleet.machines[host_index].links[0];
            if *is_slow {
                link = scale_rate(link, 10);
                link.loss_per_million = if random.random_ratio(1, 3) { 50_000 } else { link.loss_per_million };
            }
            cluster.testbed.get_network()?.set_link_conditions(host_index, 0, &link)?;
        }
        sleep(Duration::from_secs(1)).await;
    }
    let (records, replan_count) = (load.drain_requests().await, count_replans(&cluster, chain.epoch).await?);
    let failure_count = records.iter().filter(|record| record.has_failed()).count();
    println!("  {replan_count} replans in 15 minutes; {failure_count} of {} requests failed", records.len());
    ensure!(replan_count == 0, "expected no replan");
    check_no_failure(&records)
}

fn scale_rate(link: Link, divisor: u64) -> Link {
    Link {
        download_bits_per_second: link.download_bits_per_second / divisor,
        upload_bits_per_second: link.upload_bits_per_second / divisor,
        ..link
    }
}

/// Applies `change` under load, and expects one replan within five minutes and none in the following four.
async fn expect_one_replan(
    options: &PlacementOptions,
    mut cluster: Cluster,
    chain: ChainStatus,
    change: impl FnOnce(&mut Cluster) -> Result<()>,
) -> Result<()> {
    let load = start_load(options, &cluster);
    sleep(MINUTE / 2).await;
    change(&mut cluster)?;
    let start_time = Instant::now();
    let result = wait_for_new_chain(&mut cluster, chain.epoch, 8 * MINUTE).await;
    let delay = start_time.elapsed();
    if result.is_ok() {
        sleep(4 * MINUTE).await;
    }
    let (records, replan_count) = (load.drain_requests().await, count_replans(&cluster, chain.epoch).await?);
    result?;
    println!("  the new chain served after {delay:.0?}; {replan_count} replans, {} requests", records.len());
    check_no_failure(&records)?;
    ensure!(replan_count == 1 && delay <= 5 * MINUTE, "expected one replan within five minutes");
    Ok(())
}

/// The spare is slower than the members, and the first machine has the model's file.
const WITH_SLOWER_SPARE: [Group; 2] = [("member", 3, 0.4, 2, CABLE), ("spare", 1, 0.4, 1, CABLE)];

pub async fn check_collapsed_link(options: &PlacementOptions) -> Result<()> {
    let (cluster, chain) = options.start_groups(&WITH_SLOWER_SPARE).await?;
    expect_one_replan(options, cluster, chain, |cluster| {
        cluster.testbed.get_network()?.set_link_conditions(
            1,
            0,
            &scale_rate(cluster.testbed.fleet.machines[1].links[0], 200),
        )
    })
    .await
}

/// `launcher` starts the owner's programs: `setsid` in sessions of their own, and `env` in the node's session.
pub async fn check_busy_owner(options: &PlacementOptions, launcher: &str) -> Result<()> {
    let (cluster, chain) = options.start_groups(&WITH_SLOWER_SPARE).await?;
    let mut programs = Vec::new();
    expect_one_replan(options, cluster, chain, |cluster| {
        for _ in 0..cluster.testbed.fleet.machines[1].core_count {
            let mut command = cluster.testbed.create_command(1, launcher);
            command.args(["sh", "-c", "ulimit -t 900; while :; do :; done"]);
            programs.push(cluster.testbed.spawn_process(&mut command, "owner")?);
        }
        Ok(())
    })
    .await
}

pub const WITH_BETTER_MACHINE: [Group; 2] = [("member", 3, 0.4, 1, CABLE), ("better", 1, 0.7, 4, CABLE)];
/// Without the better machine, the weights fit but not every slot's cache.
pub const WITH_NEEDED_MACHINE: [Group; 2] = [("member", 3, 0.335, 1, CABLE), ("better", 1, 0.7, 4, CABLE)];

pub async fn check_better_machine(options: &PlacementOptions) -> Result<()> {
    let mut cluster = options.prepare_cluster(options.build_fleet(&WITH_BETTER_MACHINE)?)?;
    let chain = start_nodes(&mut cluster, 3).await?;
    expect_one_replan(options, cluster, chain, Cluster::start_remaining_nodes).await
}

pub async fn check_unreliable_machine(
    options: &PlacementOptions,
    groups: &[Group],
    max_replan_count: usize,
) -> Result<()> {
    let mut cluster = options.prepare_cluster(options.build_fleet(groups)?)?;
    cluster.nodes[1..].reverse();
    let chain = start_nodes(&mut cluster, usize::MAX).await?;
    ensure!(chain.stages.iter().any(|stage| stage.node == "better-0"), "the first chain leaves out better-0");
    for _ in 0..3 {
        cluster.nodes[1].kill_process();
        sleep(MINUTE).await;
        cluster.nodes[1].start_process()?;
        sleep(4 * MINUTE).await;
    }
    let replan_count = count_replans(&cluster, chain.epoch).await?;
    let status = cluster.nodes[0].endpoint.fetch_status().await?;
    let member = status.members.iter().find(|member| member.name == "better-0").context("better-0 is no member")?;
    let slot_count = status.count_serving_slots();
    println!("  {replan_count} replans in three periods; {slot_count} slots; better-0: {}", member.reason);
    ensure!(
        replan_count <= max_replan_count && member.assigned_bytes == 0,
        "expected at most {max_replan_count} replans, and better-0 as a spare"
    );
    Ok(())
}

/// The spares join only after the failure, so that no second copy on them hides a transfer.
pub async fn check_movement(options: &PlacementOptions) -> Result<()> {
    let mut cluster = options
        .prepare_cluster(options.build_fleet(&[("member", 4, 0.28, 1, CABLE), ("spare", 2, 0.16, 1, CABLE)])?)?;
    let chain = start_nodes(&mut cluster, 4).await?;
    let stage = chain.stages[1..].iter().find(|stage| stage.node != "member-0").context("the chain has one stage")?;
    let lost_index = cluster.find_node(&stage.node)?;
    cluster.nodes[lost_index].kill_process();
    cluster.nodes[4..].iter_mut().try_for_each(|node| node.start_process())?;
    let repaired = wait_for_new_chain(&mut cluster, chain.epoch, START_TIMEOUT).await?;
    let moved_count = repaired.count_moved_layers(&chain);
    let ratio = moved_count as f64 / f64::from(stage.layer_count);
    println!("  {} held {} layers and {moved_count} changed their node: {ratio:.2}x", stage.node, stage.layer_count);
    ensure!(ratio <= 1.25 && repaired.slot_count == chain.slot_count, "expected at most 1.25x, with all slots");
    Ok(())
}

pub async fn check_formation(options: &PlacementOptions) -> Result<()> {
    let fleet = options.build_studio()?;
    let mut order: Vec<usize> = (0..fleet.machines.len()).collect();
    order.shuffle(&mut ChaCha8Rng::seed_from_u64(options.testbed.seed));
    let mut cluster =
        Cluster::prepare_nodes(&crate::Testbed::create_for_fleet(fleet, &options.testbed)?, &options.cluster, order)?;
    println!("  order: {}", cluster.nodes.iter().map(|node| node.name.as_str()).collect::<Vec<_>>().join(" "));
    cluster.start_creator().await?;
    for index in 1..cluster.nodes.len() {
        sleep(5 * MINUTE / 13).await;
        cluster.nodes[index].start_process()?;
    }
    sleep(4 * MINUTE).await;
    let chain = get_chain(cluster.wait_until_serving(START_TIMEOUT).await?)?;
    let received_bytes = sum_received_bytes(&cluster.list_endpoints()).await?;
    let received_ratio = received_bytes as f64 / options.measure_workload_bytes()?.0 as f64;
    let plans = cluster.nodes[0].endpoint.fetch_plans().await?;
    let stages = plans
        .iter()
        .flat_map(|plan| &plan.chains)
        .flat_map(|chain| &chain.stages)
        .filter(|stage| stage.node != cluster.nodes[0].name);
    let copies: std::collections::BTreeSet<_> = stages
        .flat_map(|stage| (stage.first_layer..stage.first_layer + stage.layer_count).map(|layer| (&stage.node, layer)))
        .collect();
    let planned_ratio =
        copies.len() as f64 / f64::from(chain.stages.iter().map(|stage| stage.layer_count).sum::<u32>());
    count_replans(&cluster, 0).await?;
    let plan = options.run_plan(cluster.nodes[0].create_cli_command(&["plan"]))?;
    let speed_ratio = plan.serving.context("no chain serves")?.tokens_per_second / plan.tokens_per_second;
    println!(
        "  ended on {} at {speed_ratio:.2}x the best plan's predicted speed; plans needed {planned_ratio:.2}x the model, and with second copies {received_ratio:.2}x arrived",
        chain.describe_placement()
    );
    ensure!(speed_ratio >= 0.9 && planned_ratio <= 2.0, "expected 0.9x the speed and at most 2x the bytes");
    Ok(())
}
