//! Chains whose stages are groups, over real links between their members.

use super::*;
use layerpool_page_store::CopyPurpose;
use layerpool_pipeline::get_page_format;

/// Replaces each stage of `chain` with a group on distinct nodes, with random shares.
fn divide_stages(cluster: &Cluster, chain: &Chain, random: &mut ChaCha8Rng) -> Arc<Chain> {
    let mut stages = Vec::new();
    for (stage_index, stage) in chain.stages.iter().enumerate() {
        let member_count = random.random_range(if stage_index == 0 { 2 } else { 1 }..=HOST_COUNT);
        let weights = Vec::from_iter((0..member_count).map(|_| random.random_range(0.1..1.0)));
        let members = sample(random, HOST_COUNT, member_count).into_iter().zip(Share::divide_whole(&weights));
        stages.extend(members.map(|(node_index, share)| Stage {
            node: cluster.transports[node_index].get_node_id(),
            share,
            has_prediction_layer: stage.has_prediction_layer && share.is_last(),
            ..stage.clone()
        }));
    }
    Arc::new(Chain { stages, ..chain.clone() })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_groups_equal_the_reference() {
    for (architecture, seed) in ["llama", "qwen3moe", "qwen3moe", "glm-dsa"].repeat(2).into_iter().zip(0..) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let spec = SyntheticSpec { has_prediction_layer: seed >= 4, ..SyntheticSpec::build_small(architecture) };
        let mut cluster = Cluster::start_from_spec(spec, None, &mut random).await;
        let chain = cluster.build_chain(1, &Cluster::create_random_placement(&mut random));
        let chain = divide_stages(&cluster, &chain, &mut random);
        let _stages = cluster.start_chain(&chain);

        let document = make_request(&mut random, &[], 620, 1).prompt;
        let requests = [(620, 9), (0, 3), (0, 70), (300, 40)]
            .map(|(shared_count, added_count)| make_request(&mut random, &document[..shared_count], added_count, 12));
        let streams = requests.iter().map(|request| collect_outcome(cluster.submit_request(0, request)));
        for (request, outcome) in requests.iter().zip(futures::future::join_all(streams).await) {
            assert_eq!(outcome.tokens, cluster.generate_expected(request), "seed {seed}, {chain:?}");
        }
        // This copies a page on every member.
        let edited = make_request(&mut random, &[&document[..610], &[30]].concat(), 20, 12);
        let outcome = collect_outcome(cluster.submit_request(0, &edited)).await;
        assert_eq!((outcome.cached_tokens, outcome.tokens), (610, cluster.generate_expected(&edited)), "seed {seed}");
        let counters = cluster.hosts[cluster.find_node(chain.stages[0].node)].get_counters();
        assert!(counters.decode_exchange_nanoseconds > 0, "seed {seed}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stream_continues_after_any_member_of_a_group_has_restarted() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut cluster = Cluster::start_nodes("qwen3moe", &mut random).await;
    let chain = divide_stages(&cluster, &cluster.build_chain(1, &[(0, 0), (1, 4)]), &mut random);
    let mut stages = cluster.start_chain(&chain);
    for stage_index in 0..stages.len() {
        let request = make_request(&mut random, &[], 100, 150);
        let mut events = cluster.submit_request(0, &request);
        let outcome = Outcome::default().read_until(&mut events, 3).await;
        drop(stages.remove(stage_index));
        stages.insert(stage_index, cluster.start_stage(&chain, stage_index));
        let outcome = outcome.read_until(&mut events, usize::MAX).await;
        assert_eq!(outcome.tokens, cluster.generate_expected(&request), "stage {stage_index}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stored_pages_and_snapshots_serve_a_conversation_after_each_regrouping() {
    for (architecture, seed) in ["llama", "glm-dsa", "gpt-oss", "qwen35moe", "deepseek4"].into_iter().zip(0..) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let spec = SyntheticSpec { head_count: 12, kv_head_count: 4, ..SyntheticSpec::build_small(architecture) };
        let mut cluster = Cluster::start_from_spec(spec, None, &mut random).await;
        let lists = [ModelProfile::list_page_sections, ModelProfile::list_snapshot_sections];
        let sections = lists.iter().flat_map(|list| list(&cluster.profile, 0..LAYER_COUNT, Share::WHOLE));
        let sections = std::collections::BTreeSet::from_iter(sections);
        let mut request = make_request(&mut random, &[], 0, 5);
        for epoch in 1..=4 {
            let chain = cluster.build_chain(epoch, &Cluster::create_random_placement(&mut random));
            let chain = if epoch == 3 { chain } else { divide_stages(&cluster, &chain, &mut random) };
            for (index, service) in cluster.page_services.iter().enumerate() {
                let peers = cluster.transports.iter().enumerate().filter(|&(other, _)| other != index);
                let sources = peers.map(|(_, peer)| ((peer.get_node_id(), CopyPurpose::Serving), sections.clone()));
                // New followers have copied nothing, so a lookup asks their nodes.
                service.set_sources(get_page_format(MODEL_HASH), Default::default());
                service.set_sources(get_page_format(MODEL_HASH), sources.collect());
            }
            let _stages = cluster.start_chain(&chain);
            let min_cached_count = request.prompt.len() / 64 * 64;
            request = make_request(&mut random, &request.prompt, 150, 5);
            let outcome = collect_outcome(cluster.submit_request(0, &request)).await;
            assert!(
                outcome.cached_tokens as usize >= min_cached_count,
                "{architecture}, {chain:?}: {}",
                outcome.cached_tokens
            );
            assert!(outcome.tokens == cluster.generate_expected(&request), "{architecture}, {chain:?}");
            let key = cluster.wait_until_stored(&chain, &request.prompt[..request.prompt.len() / 64 * 64]).await;
            cluster.wait_for_layers(&chain, key.derive_snapshot(), ModelProfile::list_snapshot_sections).await;
            cluster.table.send_replace(RoutingTable::default());
        }
    }
}
