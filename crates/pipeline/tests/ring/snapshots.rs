//! Models with recurrent state, on real threads and disks.

use super::*;
use layerpool_page_store::CopyPurpose;
use layerpool_pipeline::get_page_format;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drafts_background_layers_and_follow_ups_equal_the_reference() {
    let (mut draft_count, mut accepted_count) = (0, 0);
    for (seed, architecture) in (0..).zip(["qwen35", "qwen35moe", "qwen35", "qwen35moe", "deepseek4", "gpt-oss"]) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = Cluster::start_nodes(architecture, &mut random).await;
        let placement = Cluster::create_random_placement(&mut random);
        let _stages = cluster.start_chain(&cluster.build_chain(1, &placement));
        let document = make_request(&mut random, &[], 200, 1).prompt;
        let requests = [0, 100, 200, 200].map(|shared_count| {
            let mut request = make_request(&mut random, &document[..shared_count], 250 - shared_count, 80);
            // As in the other tests of drafts, predictions often hold and sometimes fail.
            (request.sampling.temperature, request.sampling.frequency_penalty) = (10.0, 0.05);
            request.sampling.logit_bias = vec![(50, 200.0), (51, 170.0)];
            request
        });
        let streams = requests.iter().map(|request| collect_outcome(cluster.submit_request(0, request)));
        for (request, outcome) in requests.iter().zip(futures::future::join_all(streams).await) {
            assert_eq!(outcome.tokens, cluster.generate_expected(request), "seed {seed}, placement {placement:?}");
            let history =
                Vec::from_iter(request.prompt.iter().copied().chain(outcome.tokens.iter().map(|token| token.id)));
            let follow_up = make_request(&mut random, &history, 5, 5);
            let outcome = collect_outcome(cluster.submit_request(1, &follow_up)).await;
            assert_eq!((outcome.cached_tokens, outcome.tokens), (320, cluster.generate_expected(&follow_up)));
        }
        let counters = cluster.hosts[placement[0].0].get_counters();
        draft_count += counters.draft_token_count;
        accepted_count += counters.accepted_draft_token_count;
    }
    assert!((1..draft_count).contains(&accepted_count), "{accepted_count} of {draft_count} drafts were accepted");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pages_and_snapshots_that_are_reallocated_before_their_writes_are_stored() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut cluster = Cluster::start_nodes("qwen35", &mut random).await;
    let chain = Chain { slot_count: 1, ..Chain::clone(&cluster.build_chain(1, &[(0, 0), (1, 4)])) };
    let _stages = cluster.start_chain(&Arc::new(chain));
    let (disk_guard, blocker) = std::sync::mpsc::channel::<()>();
    let _task = cluster.page_services[1].spawn_task(async move { blocker.recv() });
    // Each answer leaves a snapshot and two pages, and the chain has 8 and 32.
    let mut histories = Vec::new();
    for _ in 0..20 {
        let request = make_request(&mut random, &[], 60, 8);
        let outcome = collect_outcome(cluster.submit_request(0, &request)).await;
        histories.push(Vec::from_iter(request.prompt.into_iter().chain(outcome.tokens.iter().map(|token| token.id))));
    }
    drop(disk_guard);
    let follow_up = make_request(&mut random, &histories[2], 5, 5);
    let outcome = collect_outcome(cluster.submit_request(0, &follow_up)).await;
    assert_eq!((outcome.cached_tokens, outcome.tokens), (64, cluster.generate_expected(&follow_up)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn follow_up_is_recomputed_while_all_disk_threads_of_a_stage_are_blocked() {
    for stalled_index in [0, 1] {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut cluster = Cluster::start_nodes("qwen35", &mut random).await;
        let chain = cluster.build_chain(1, &[(0, 0), (1, 4)]);
        let stages = cluster.start_chain(&chain);
        let request = make_request(&mut random, &[], 100, 1);
        collect_outcome(cluster.submit_request(0, &request)).await;
        let key = cluster.wait_until_stored(&chain, &request.prompt[..64]).await;
        cluster.wait_for_layers(&chain, key.derive_snapshot(), ModelProfile::list_snapshot_sections).await;
        drop(stages);
        // The service has fewer disk threads than this, so no later operation starts.
        let block_thread = |_| {
            let (guard, blocker) = std::sync::mpsc::channel::<()>();
            let service = cluster.page_services[stalled_index].clone();
            tokio::spawn(async move { service.run_blocking(move |_| blocker.recv()).await });
            guard
        };
        let _guards = Vec::from_iter((0..64).map(block_thread));
        let service = &cluster.page_services[stalled_index];
        while tokio::time::timeout(Duration::from_secs(1), service.run_blocking(|_| ())).await.is_ok() {}
        let _stages = [0, 1].map(|stage_index| cluster.start_stage(&chain, stage_index));
        let follow_up = make_request(&mut random, &request.prompt, 5, 5);
        let outcome = collect_outcome(cluster.submit_request(0, &follow_up)).await;
        assert!(outcome.wait_reasons.contains(&WaitReason::ReadingPages));
        assert_eq!((outcome.cached_tokens, outcome.tokens), (0, cluster.generate_expected(&follow_up)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stored_snapshots_serve_restarted_stages_and_other_cuts() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut cluster = Cluster::start_nodes("qwen35moe", &mut random).await;
    // The first stage has no KV, and the second no state.
    let chain = cluster.build_chain(1, &[(0, 0), (1, 3), (2, 4)]);
    let mut stages = cluster.start_chain(&chain);
    let mut request = make_request(&mut random, &[], 100, 5);
    for (stage_index, expected_count) in [(0, 0), (1, 192), (2, 256), (0, 384)] {
        request = make_request(&mut random, &request.prompt, 100, 5);
        let outcome = collect_outcome(cluster.submit_request(3, &request)).await;
        assert_eq!((outcome.cached_tokens, outcome.tokens), (expected_count, cluster.generate_expected(&request)));
        let key = cluster.wait_until_stored(&chain, &request.prompt[..request.prompt.len() / 64 * 64]).await;
        cluster.wait_for_layers(&chain, key.derive_snapshot(), ModelProfile::list_snapshot_sections).await;
        stages.remove(stage_index);
        stages.insert(stage_index, cluster.start_stage(&chain, stage_index));
    }
    drop(stages);
    cluster.table.send_replace(RoutingTable::default());
    let lists = [ModelProfile::list_page_sections, ModelProfile::list_snapshot_sections];
    let layers = lists.iter().flat_map(|list| list(&cluster.profile, 0..LAYER_COUNT, layerpool_types::Share::WHOLE));
    let sources = chain.stages.iter().map(|stage| ((stage.node, CopyPurpose::Serving), layers.clone().collect()));
    cluster.page_services[3].get_store().set_capacity(0);
    cluster.page_services[3].set_sources(get_page_format(MODEL_HASH), sources.collect());
    let _stages = cluster.start_chain(&cluster.build_chain(2, &[(3, 0), (2, 5)]));
    request = make_request(&mut random, &request.prompt, 10, 5);
    let outcome = collect_outcome(cluster.submit_request(3, &request)).await;
    assert_eq!((outcome.cached_tokens, outcome.tokens), (448, cluster.generate_expected(&request)));
    assert_eq!(cluster.page_services[3].get_status().hits.peer_tokens, 448);
}
