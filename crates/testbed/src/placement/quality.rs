//! The first plan: how well it is predicted, what it is worth, and whether it avoids traps.

use super::setup::*;
use crate::Cluster;
use crate::bench::StageTimes;
use crate::load::{LoadSummary, RequestRecord};
use crate::status::ChainStatus;
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use layerpool_fleet::Fleet;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

pub const PAIR: [Group; 1] = [("node", 2, 0.6, 4, FAST_CABLE)];
pub const UNIFORM: [Group; 1] = [("node", 4, 0.28, 2, CABLE)];
pub const MIXED: [Group; 2] = [("large", 2, 0.35, 2, FAST_CABLE), ("small", 4, 0.1, 1, CABLE)];
pub const SLOW_LINKS: [Group; 2] = [("large", 1, 0.72, 4, SLOW_CABLE), ("small", 2, 0.17, 2, SLOW_CABLE)];
pub const WIFI_MEMBER: [Group; 2] = [("wired", 2, 0.48, 2, CABLE), ("laptop", 1, 0.15, 2, WIFI)];

/// Two to five machines with at most eight cores in all, and 1.15 to 1.5 times the memory needed. The first has the
/// model's file and a cable.
pub fn draw_groups(seed: u64) -> Vec<Group> {
    const NAMES: [&str; 5] = ["first", "second", "third", "fourth", "fifth"];
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let machine_count = random.random_range(2..=NAMES.len());
    let mut core_counts = vec![1; machine_count];
    (machine_count..8).for_each(|_| core_counts[random.random_range(0..machine_count)] += 1);
    let shares: Vec<f64> = (0..machine_count).map(|_| random.random_range(1.0..4.0)).collect();
    let share_fraction = random.random_range(1.15..1.5) / shares.iter().sum::<f64>();
    let draw_group = |index: usize| {
        let fraction = shares[index] * share_fraction;
        // A large share would take too long to load over a slow link.
        let link_count = if index > 0 && fraction < 0.25 { 4 } else { 2 };
        let link = [FAST_CABLE, CABLE, SLOW_CABLE, WIFI][..link_count].choose(&mut random).expect("it is not empty");
        println!("  {}: {fraction:.2} of the memory, {} cores, {link}", NAMES[index], core_counts[index]);
        (NAMES[index], 1, fraction, core_counts[index], *link)
    };
    (0..machine_count).map(draw_group).collect()
}

fn compute_geometric_mean(values: &[f64]) -> f64 {
    values.iter().product::<f64>().powf((values.len() as f64).recip())
}

pub async fn check_prediction(options: &PlacementOptions, groups: &[Group]) -> Result<()> {
    let (cluster, _) = options.start_groups(groups).await?;
    wait_for_wired_backups(&cluster).await?;
    let plan = options.run_plan(cluster.nodes[0].create_cli_command(&["plan"]))?.serving.context("no chain serves")?;
    let status: serde_json::Value = cluster.nodes[0].endpoint.fetch_json("/cluster/status").await?;
    let mut worst_error = 0.0f64;
    let session_count = options.cluster.session_count as usize;
    for (user_count, predicted) in [(1, plan.single_session_tokens_per_second), (session_count, plan.tokens_per_second)]
    {
        let start_times = StageTimes::fetch_from_endpoints(&cluster.list_endpoints()).await?;
        let (mut speeds, mut records) = (Vec::new(), Vec::new());
        for round_index in 0..options.round_count {
            let (summary, round_records) = options.measure_speed(&cluster, user_count, round_index).await?;
            speeds.push(summary.tokens_per_session_second);
            records.extend(round_records);
        }
        let (summary, speed) = (LoadSummary::from_records(&records, 1), compute_geometric_mean(&speeds));
        let error = predicted / speed - 1.0;
        let gaps = records.iter().flat_map(RequestRecord::list_gaps);
        let usages = records.iter().filter_map(|record| record.usage);
        let position_sum: u64 =
            usages.map(|usage| usage.completion_tokens * (usage.prompt_tokens + usage.completion_tokens / 2)).sum();
        println!(
            "  {user_count} sessions: predicted {predicted:.2}, measured {speed:.2} tokens/s ({:+.0}%) from {speeds:.1?}; mean gap {:.1} ms, {:.2} prompt tokens per output token, mean position {}",
            error * 100.0,
            gaps.clone().sum::<f64>() / gaps.count() as f64 * 1e3,
            summary.get_uncached_tokens_per_output_token(),
            position_sum / summary.output_tokens.max(1)
        );
        print!(
            "{}",
            StageTimes::fetch_from_endpoints(&cluster.list_endpoints()).await?.describe_interval(&start_times)
        );
        worst_error = worst_error.max(error.abs());
    }
    for stage in status["chains"][0]["stages"].as_array().into_iter().flatten() {
        println!("  hop from {}: {}", stage["node"], stage["link"]);
    }
    for member in status["members"].as_array().into_iter().flatten() {
        println!("  speed of {}: {}", member["name"], member["compute_speed"]);
    }
    ensure!(worst_error <= 0.2, "a prediction is off by {:.0}%", worst_error * 100.0);
    Ok(())
}

/// Layer counts in proportion to `weights`, by largest remainder.
fn divide_layers(weights: &[f64], layer_count: u32) -> Vec<u32> {
    let shares: Vec<f64> =
        weights.iter().map(|weight| weight / weights.iter().sum::<f64>() * f64::from(layer_count)).collect();
    let mut counts: Vec<u32> = shares.iter().map(|&share| share as u32).collect();
    let mut indices: Vec<usize> = (0..shares.len()).collect();
    indices.sort_by(|&left, &right| shares[right].fract().total_cmp(&shares[left].fract()));
    let missing_count = (layer_count - counts.iter().sum::<u32>()) as usize;
    indices[..missing_count].iter().for_each(|&index| counts[index] += 1);
    counts
}

/// Starts the studio's first `weights.len()` machines with a forced split, or all with the planner's.
async fn start_split(options: &PlacementOptions, fleet: &Fleet, weights: Option<&[f64]>) -> Result<Cluster> {
    let mut cluster = options.prepare_cluster(fleet.clone())?;
    if let Some(weights) = weights {
        let stages = fleet.machines.iter().map(|machine| &machine.name).zip(divide_layers(weights, 96));
        let argument = cluster.testbed.write_placement(stages.filter(|&(_, count)| count > 0))?;
        cluster.nodes[0].role_arguments.push(argument);
    }
    start_nodes(&mut cluster, weights.map_or(usize::MAX, <[f64]>::len)).await?;
    wait_for_wired_backups(&cluster).await?;
    Ok(cluster)
}

/// Expects the planner's split to reach `min_ratio` times the speed of the best of `splits`. All clusters run at once and
/// are measured in turn, so that a change in the machine's speed affects them alike.
async fn compare_splits(options: &PlacementOptions, splits: &[(&str, &[f64])], min_ratio: f64) -> Result<()> {
    let fleet = options.build_studio()?;
    // The planner's nodes measure their speeds before any other cluster loads.
    let mut clusters = vec![start_split(options, &fleet, None).await?];
    clusters.extend(try_join_all(splits.iter().map(|(_, weights)| start_split(options, &fleet, Some(weights)))).await?);
    let names: Vec<&str> = ["planner"].into_iter().chain(splits.iter().map(|split| split.0)).collect();
    let mut speeds = vec![Vec::new(); clusters.len()];
    for round_index in 0..options.round_count {
        for index in (0..clusters.len()).map(|offset| (round_index as usize + offset) % clusters.len()) {
            let user_count = options.cluster.session_count as usize;
            let (summary, _) = options.measure_speed(&clusters[index], user_count, round_index).await?;
            println!("  round {round_index}, {}: {:.2} tokens/s", names[index], summary.tokens_per_session_second);
            speeds[index].push(summary.tokens_per_session_second);
        }
    }
    let means: Vec<f64> = speeds.iter().map(|speeds| compute_geometric_mean(speeds)).collect();
    names.iter().zip(&means).for_each(|(name, mean)| println!("  {name}: {mean:.2} tokens/s"));
    let ratio = means[0] / means[1..].iter().copied().fold(0.0, f64::max);
    println!("  the planner reaches {ratio:.2}x the best other split");
    ensure!(ratio >= min_ratio, "expected {min_ratio}x");
    Ok(())
}

pub async fn check_proportional_split(options: &PlacementOptions) -> Result<()> {
    let budgets: Vec<f64> = Fleet::load_studio().machines.iter().map(|machine| machine.budget_bytes as f64).collect();
    compare_splits(options, &[("memory-proportional", &budgets)], 2.0).await
}

pub async fn check_hand_made_splits(options: &PlacementOptions) -> Result<()> {
    let splits: [(&str, &[f64]); 3] = [
        ("workstations full", &[33.0, 33.0, 8.0, 8.0, 7.0, 7.0]),
        ("desktops full", &[28.0, 28.0, 10.0, 10.0, 10.0, 10.0]),
        ("five machines", &[33.0, 33.0, 10.0, 10.0, 10.0]),
    ];
    compare_splits(options, &splits, 0.95).await
}

pub async fn check_traps(options: &PlacementOptions) -> Result<()> {
    const ANNEX_CABLE: &str = r#"{ to = "annex", rate = "1 Gbit/s" }"#;
    const ASYMMETRIC: &str = r#"{ to = "core", rate = "1 Gbit/s", upload_rate = "5 Mbit/s" }"#;
    // Faster than the Wi-Fi link of `BOTH_LINKS`, so this machine wins if that host's cable is overlooked.
    const SLOW_WIFI: &str = r#"{ to = "cell", rate = "20 Mbit/s", delay_ms = 30, loss_percent = 1 }"#;
    const BOTH_LINKS: &str =
        r#"{ to = "cell", rate = "10 Mbit/s", delay_ms = 40, loss_percent = 1 }, { to = "core", rate = "1 Gbit/s" }"#;
    type IsExpected = fn(&[&str]) -> bool;
    let avoids_trap: IsExpected = |names| !names.contains(&"trap");
    let traps: [(&str, &[Group], IsExpected); 5] = [
        ("a large but slow machine", &[("plain", 3, 0.4, 2, CABLE), ("trap", 1, 1.2, 1, CABLE)], avoids_trap),
        ("a thin uplink", &[("plain", 3, 0.4, 1, CABLE), ("trap", 2, 0.4, 1, ANNEX_CABLE)], avoids_trap),
        ("an asymmetric link", &[("plain", 2, 0.4, 2, CABLE), ("trap", 1, 0.4, 2, ASYMMETRIC)], |names| {
            names.last() == Some(&"trap")
        }),
        // The slow port costs little as an additional last stage, but must not replace an equal machine.
        ("a port at 100 Mbit/s", &[("plain", 3, 0.4, 2, CABLE), ("trap", 1, 0.4, 2, SLOW_CABLE)], |names| {
            names.iter().filter(|&&name| name == "plain").count() == 3 && !names[1..names.len() - 1].contains(&"trap")
        }),
        (
            "a host with Wi-Fi and a cable",
            &[("plain", 1, 0.6, 2, CABLE), ("trap", 1, 0.6, 2, SLOW_WIFI), ("both", 1, 0.6, 2, BOTH_LINKS)],
            avoids_trap,
        ),
    ];
    let mut missed = Vec::new();
    for (index, (description, groups, is_expected)) in traps.into_iter().enumerate() {
        println!("  {description}:");
        let mut cluster = options.prepare_cluster(options.build_fleet(groups)?)?;
        if index == 0 {
            cluster.nodes[3].extra_arguments.push("--kernels=scalar".to_owned());
        }
        // The first plan is made as soon as the model fits, so the trap must be a member by then.
        cluster.nodes[1..].reverse();
        let ChainStatus { stages, .. } = start_nodes(&mut cluster, usize::MAX).await?;
        let names: Vec<&str> = stages.iter().filter_map(|stage| stage.node.split('-').next()).collect();
        let members = cluster.nodes[0].endpoint.fetch_status().await?.members;
        let spares = members.iter().filter(|member| member.assigned_bytes == 0);
        spares.for_each(|member| println!("  {}: {}", member.name, member.reason));
        missed.extend((!is_expected(&names)).then_some(description));
    }
    ensure!(missed.is_empty(), "wrong placement with {missed:?}");
    Ok(())
}
