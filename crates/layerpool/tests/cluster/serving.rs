//! The main job on real processes over loopback: exact output, failover, restart and a pool that is too small.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, future::join_all};
use layerpool_engine::Isa;
use layerpool_testbed::{
    Cluster, ClusterOptions, Isolation, Reference, Testbed,
    load::{ChatClient, Outcome, RequestRecord, create_single_turn_request, get_unix_time},
};
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, index::sample},
};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(180);
const LAYER_COUNT: usize = 96;

/// Six sessions of this model need about 330 MB, nearly all of it cache.
fn create_options() -> ClusterOptions {
    ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", 6, 2048)
}

/// Sends concurrent requests with prompts of over 600 tokens, alternately sampled and greedy, and checks that all complete.
async fn run_requests(cluster: &Cluster, request_count: u32, seed: u32) -> Vec<RequestRecord> {
    let endpoints = cluster.list_endpoints();
    let run_request = async |index: u32| {
        let mut request = create_single_turn_request(600 + 37 * index as usize, 16, seed * 100 + index);
        request["temperature"] = json!([0.8, 0.0][index as usize % 2]);
        (request["logprobs"], request["top_logprobs"]) = (json!(true), json!(3));
        ChatClient::new(&endpoints[index as usize % endpoints.len()], TIMEOUT).record_request(request).await
    };
    let records = join_all((0..request_count).map(run_request)).await;
    records.iter().for_each(|record| assert_eq!((&record.outcome, record.logprobs.len()), (&Outcome::Completed, 16)));
    records
}

async fn verify_records(testbed: &Testbed, records: &[RequestRecord]) -> Result<()> {
    Reference::start_processes(testbed, &create_options(), 2).await?.verify_records(records).await
}

async fn run_random_placement(seed: u32) -> Result<Vec<RequestRecord>> {
    let mut random = ChaCha8Rng::seed_from_u64(seed.into());
    let testbed = Testbed::create_uniform(3, "500 MB", Isolation::Loopback)?;
    let cut_count = random.random_range(0..5);
    let mut cuts: Vec<usize> = sample(&mut random, LAYER_COUNT - 1, cut_count).iter().map(|cut| cut + 1).collect();
    cuts.extend([0, LAYER_COUNT]);
    cuts.sort();
    // Consecutive stages on one node would be merged.
    let mut node_index = random.random_range(0..3);
    let assign_stage = |cut: &[usize]| {
        node_index = (node_index + random.random_range(1..3)) % 3;
        (format!("node-{node_index}"), cut[1] - cut[0])
    };
    let stages: Vec<_> = cuts.windows(2).map(assign_stage).collect();

    let mut options = create_options();
    options.creator_arguments.push(testbed.write_placement(stages.clone())?);
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..3)?;
    let instruction_sets: Vec<Isa> = Isa::list_supported().collect();
    for node in &mut cluster.nodes {
        node.thread_count = random.random_range(1..=3);
        node.extra_arguments.push(format!("--kernels={}", instruction_sets.choose(&mut random).unwrap().get_name()));
    }
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    let status = cluster.wait_until_serving(TIMEOUT).await?;
    let actual: Vec<_> =
        status.chains[0].stages.iter().map(|stage| (stage.node.clone(), stage.layer_count as usize)).collect();
    assert_eq!(actual, stages);
    Ok(run_requests(&cluster, 2, seed).await)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn twenty_random_placements_equal_the_reference() -> Result<()> {
    let concurrency = std::thread::available_parallelism()?.get().div_ceil(4);
    let records =
        futures::stream::iter(0..20).map(run_random_placement).buffer_unordered(concurrency).try_concat().await?;
    verify_records(&*Testbed::create_uniform(1, "1 GB", Isolation::Loopback)?, &records).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn streams_of_a_killed_member_continue_on_a_standby_and_service_returns() -> Result<()> {
    let testbed = Testbed::create_uniform(5, "130 MB", Isolation::Loopback)?;
    let mut cluster = Cluster::start_on_all_hosts(&testbed, &create_options()).await?;
    let before = cluster.wait_until_serving(TIMEOUT).await?;
    let chain = before.chains.iter().max_by_key(|chain| chain.stages.len()).unwrap();
    let target = chain.stages.iter().map(|stage| stage.node.clone()).find(|name| name != "node-0").unwrap();
    let target_index = cluster.find_node(&target)?;

    let clients = (0..6).map(|_| ChatClient::new(&cluster.nodes[0].endpoint, TIMEOUT)).collect::<Vec<_>>();
    let (started, mut started_count) = tokio::sync::watch::channel(0);
    let run_stream = async |(client, seed): (&ChatClient, u32)| {
        let count_start =
            |record: &RequestRecord| started.send_modify(|count| *count += usize::from(record.chunk_times.len() == 1));
        client.observe_request(create_single_turn_request(20, 1900, seed), count_start).await
    };
    let kill_target = async {
        started_count.wait_for(|&count| count == clients.len()).await.unwrap();
        cluster.nodes[target_index].kill_process();
    };
    let (mut records, ()) = tokio::join!(join_all(clients.iter().zip(0..).map(run_stream)), kill_target);
    for record in &records {
        assert_eq!(record.outcome, Outcome::Completed);
        assert!(
            record.get_epoch().is_some() && record.chains.len() > 1 && record.chains[0].id == chain.id,
            "{:?}",
            record.chains
        );
    }

    let is_repaired =
        |status: &layerpool_testbed::status::ClusterStatus| status.epoch > before.epoch && status.state == "serving";
    let after = cluster.wait_for_status("a new plan serves", TIMEOUT, is_repaired).await?;
    assert!(after.list_serving_chains().flat_map(|chain| &chain.stages).all(|stage| stage.node != target));
    records.extend(run_requests(&cluster, 6, 1).await);
    verify_records(&testbed, &records).await
}

/// Freezes or restarts `nodes[stage_index]` once one of six answers of 60 tokens has `chunk_count` chunks. Returns the
/// records, and whether any stream was open throughout the outage.
async fn interrupt_short_answers(
    cluster: &mut Cluster,
    (stage_index, is_freeze, chunk_count): (usize, bool, usize),
    seed: u32,
) -> Result<(Vec<RequestRecord>, bool)> {
    cluster.wait_until_serving(TIMEOUT).await?;
    let client = ChatClient::new(&cluster.nodes[1 - stage_index].endpoint, TIMEOUT);
    let (sender, mut is_due) = tokio::sync::watch::channel(false);
    let run_stream = |index| {
        let (client, sender) = (client.clone(), sender.clone());
        let observe_chunk = move |record: &RequestRecord| {
            sender.send_modify(|is_due| *is_due |= record.chunk_times.len() >= chunk_count)
        };
        async move { client.observe_request(create_single_turn_request(100, 60, 6 * seed + index), observe_chunk).await }
    };
    let streams = tokio::task::JoinSet::from_iter((0..6).map(run_stream));
    drop(sender);
    is_due.wait_for(|&is_due| is_due).await?;
    let node = &mut cluster.nodes[stage_index];
    if is_freeze {
        node.pause_process()?
    } else {
        node.kill_process()
    }
    // A freeze breaks the links after 4.5 s.
    tokio::time::sleep(Duration::from_secs(if is_freeze { 6 } else { 1 })).await;
    let return_time = get_unix_time();
    if is_freeze {
        node.resume_process()?
    } else {
        node.start_process()?
    }
    let records = streams.join_all().await;
    let is_interrupted = records.iter().any(|record| record.end_time > return_time);
    Ok((records, is_interrupted))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn short_answers_outlast_an_outage_of_each_stage_at_their_start_and_near_their_end() -> Result<()> {
    let testbed = Testbed::create_uniform(2, "220 MB", Isolation::Loopback)?;
    let mut options = create_options();
    options.creator_arguments.push(testbed.write_placement([("node-0", 48), ("node-1", 48)])?);
    let mut cluster = Cluster::start_on_all_hosts(&testbed, &options).await?;
    let (mut records, mut seeds) = (Vec::new(), 0..40);
    for stage_index in [0, 1] {
        for outage in
            [(true, 1), (true, 50), (false, 1), (false, 50)].map(|(is_freeze, count)| (stage_index, is_freeze, count))
        {
            // If all answers end before the fault, they are checked too, and the fault is repeated.
            let mut is_interrupted = false;
            while !is_interrupted {
                let seed = seeds.next().expect("the answers keep ending before the fault");
                let round_records;
                (round_records, is_interrupted) = interrupt_short_answers(&mut cluster, outage, seed).await?;
                round_records.iter().for_each(|record| assert_eq!(record.outcome, Outcome::Completed, "{outage:?}"));
                records.extend(round_records);
            }
        }
    }
    verify_records(&testbed, &records).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn answers_outlast_a_restart_of_a_stage_three_seconds_after_its_freeze() -> Result<()> {
    let testbed = Testbed::create_uniform(2, "220 MB", Isolation::Loopback)?;
    let mut options = create_options();
    options.creator_arguments.push(testbed.write_placement([("node-0", 48), ("node-1", 48)])?);
    let mut cluster = Cluster::start_on_all_hosts(&testbed, &options).await?;
    for seed in 0..2 {
        cluster.nodes[1].pause_process()?;
        tokio::time::sleep(Duration::from_secs(6)).await;
        cluster.nodes[1].resume_process()?;
        // The leader remembers a hop's fault for 5 s, and blames the hop 3 s after a sign of life from its next node.
        tokio::time::sleep(Duration::from_secs(3)).await;
        let (records, _) = interrupt_short_answers(&mut cluster, (1, false, 1), seed).await?;
        records.iter().for_each(|record| assert_eq!(record.outcome, Outcome::Completed));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restart_of_all_nodes_restores_the_plan_without_transfer() -> Result<()> {
    let testbed = Testbed::create_uniform(3, "130 MB", Isolation::Loopback)?;
    let mut cluster = Cluster::start_on_all_hosts(&testbed, &create_options()).await?;
    let before = cluster.wait_until_serving(TIMEOUT).await?;
    // Background copies are transfers too, so they have to end first.
    let count_received_bytes = async |cluster: &Cluster| {
        let statuses = join_all(cluster.nodes.iter().map(|node| node.endpoint.fetch_status())).await;
        statuses.into_iter().map(|status| status.unwrap().local.shard_bytes_received).sum::<u64>()
    };
    let mut received_bytes = 0;
    while std::mem::replace(&mut received_bytes, count_received_bytes(&cluster).await) != received_bytes {
        tokio::time::sleep(Duration::from_secs(5)).await;
    }

    for node in &mut cluster.nodes {
        node.kill_process();
        node.role_arguments.clear();
    }
    cluster.start_remaining_nodes()?;
    let after = cluster.wait_until_serving(TIMEOUT).await?;
    assert_eq!((after.epoch, &after.chains), (before.epoch, &before.chains));
    let records = run_requests(&cluster, 6, 2).await;
    assert_eq!(count_received_bytes(&cluster).await, 0);
    verify_records(&testbed, &records).await
}

/// Over 127 MB, all of it pinned.
const DENSE_SOURCE: &str = "synthetic:tiny,layers=30";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarted_node_is_healthy_only_once_its_layers_are_in_memory() -> Result<()> {
    let testbed = Testbed::create_uniform(1, "200 MB", Isolation::Loopback)?;
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), DENSE_SOURCE, 1, 64);
    let mut cluster = Cluster::start_on_all_hosts(&testbed, &options).await?;
    let weight_bytes = cluster.wait_until_serving(TIMEOUT).await?.chains[0].stages[0].weight_bytes;
    let node = &mut cluster.nodes[0];
    node.kill_process();
    node.start_process()?;
    // Any pause between two polls could hide the loading.
    tokio::time::timeout(TIMEOUT, async { while node.endpoint.check_health().await.is_err() {} }).await?;
    let resident_bytes = node.measure_resources()?.anonymous_bytes;
    assert!(resident_bytes >= weight_bytes, "{resident_bytes} bytes are resident, expected {weight_bytes}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_node_reports_serving_while_a_stage_reloads_without_a_leader() -> Result<()> {
    let testbed = Testbed::create_uniform(3, "200 MB", Isolation::Loopback)?;
    let mut options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), DENSE_SOURCE, 1, 64);
    options.node_arguments.push(testbed.write_placement([("node-0", 30)])?);
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..3)?;
    cluster.nodes[1..].iter_mut().for_each(|node| node.extra_arguments.clear());
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    let weight_bytes = cluster.wait_until_serving(TIMEOUT).await?.chains[0].stages[0].weight_bytes;
    cluster.wait_for_status("there are three voters", TIMEOUT, |status| status.voters.len() == 3).await?;
    cluster.nodes.iter_mut().for_each(|node| node.kill_process());
    // Two of three restarted voters elect no leader.
    let [stage, observer] = cluster.nodes.get_disjoint_mut([0, 1])?;
    observer.start_process()?;
    stage.start_process()?;
    let is_serving = async || observer.endpoint.fetch_status().await.is_ok_and(|status| status.state == "serving");
    let poll_observer = async { while !is_serving().await && observer.endpoint.check_health().await.is_err() {} };
    tokio::time::timeout(TIMEOUT, poll_observer).await?;
    let resident_bytes = stage.measure_resources()?.anonymous_bytes;
    assert!(resident_bytes >= weight_bytes, "{resident_bytes} bytes are resident, expected {weight_bytes}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pool_that_is_too_small_waits_and_reports_the_missing_bytes() -> Result<()> {
    let testbed = Testbed::create_uniform(3, "130 MB", Isolation::Loopback)?;
    let mut cluster = Cluster::prepare_nodes(&testbed, &create_options(), 0..3)?;
    cluster.start_creator().await?;
    cluster.nodes[1].start_process()?;
    let is_short =
        |status: &layerpool_testbed::status::ClusterStatus| (1..100_000_000).contains(&status.shortfall_bytes);
    let status = cluster.wait_for_status("two nodes report the shortfall", TIMEOUT, is_short).await?;
    assert_eq!((status.state.as_str(), status.epoch), ("waiting", 0));
    assert!(
        status.explanation.contains(&layerpool_types::format_size(status.shortfall_bytes)),
        "{}",
        status.explanation
    );
    assert!(cluster.nodes[0].endpoint.check_health().await.is_err());

    cluster.start_remaining_nodes()?;
    assert_eq!(cluster.wait_until_serving(TIMEOUT).await?.shortfall_bytes, 0);
    Ok(())
}
