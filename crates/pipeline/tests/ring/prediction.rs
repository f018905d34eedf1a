//! Chains whose last stage drafts with the model's prediction layer.

use super::*;
use layerpool_engine::Segment;

async fn start_cluster(architecture: &str, random: &mut ChaCha8Rng) -> Cluster {
    let spec = SyntheticSpec { has_prediction_layer: true, ..SyntheticSpec::build_small(architecture) };
    Cluster::start_from_spec(spec, None, random).await
}

/// At this temperature the shared noise decides most tokens, so random weights predict them and n-grams do not.
fn make_predictable_request(random: &mut ChaCha8Rng, prefix: &[u32]) -> GenerationRequest {
    let mut request = make_request(random, prefix, 129, 100);
    request.sampling.temperature = 6.0;
    request
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drafted_tokens_equal_the_reference_also_under_a_grammar() {
    let placements: [&[(usize, u32)]; 3] = [&[(0, 0)], &[(0, 0), (1, 2), (2, 4), (3, 7)], &[(0, 0), (1, 3), (0, 6)]];
    let architectures = ["qwen35", "glm-dsa", "glm4moe", "deepseek4", "deepseek4", "glm5-next", "glm5-next"];
    for (architecture, placement) in architectures.into_iter().zip(placements.into_iter().cycle()) {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let mut cluster = start_cluster(architecture, &mut random).await;
        let (_stages, mut prefix) = (cluster.start_chain(&cluster.build_chain(1, placement)), Vec::new());
        for grammar in [None, Some("start: /[ -x]{200}/")] {
            let mut request = make_predictable_request(&mut random, &prefix);
            request.sampling.grammar = grammar.map(str::to_owned);
            let earlier_count = cluster.hosts[0].get_counters().accepted_draft_token_count;
            let outcome = collect_outcome(cluster.submit_request(0, &request)).await;
            // A state's snapshot is at a page boundary.
            let cached_count = if cluster.profile.has_state() { prefix.len() / 64 * 64 } else { prefix.len() };
            assert_eq!(outcome.cached_tokens as usize, cached_count, "{architecture}");
            assert_eq!(outcome.tokens, cluster.generate_expected(&request));
            let accepted_count = cluster.hosts[0].get_counters().accepted_draft_token_count - earlier_count;
            // The count depends on measured times, so `stage::simulation::prediction` checks it in virtual time.
            assert!(accepted_count > 0, "{architecture}, {grammar:?}: no draft was accepted");
            prefix = request.prompt;
        }
        let requests = [(); 5].map(|()| make_predictable_request(&mut random, &prefix));
        let streams = requests.each_ref().map(|request| collect_outcome(cluster.submit_request(1, request)));
        for (request, outcome) in requests.iter().zip(futures::future::join_all(streams).await) {
            assert_eq!(outcome.tokens, cluster.generate_expected(request), "{architecture}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn chains_with_and_without_the_layer_read_each_others_pages() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let (mut cluster, mut prefix) = (start_cluster("deepseek2", &mut random).await, Vec::new());
    for (epoch, has_prediction_layer) in (1..).zip([false, true, true, false]) {
        let mut chain = cluster.build_chain(epoch, &[(0, 0), (1, 4)]);
        Arc::make_mut(&mut chain).stages[1].has_prediction_layer = has_prediction_layer;
        cluster.table.send_replace(RoutingTable::default());
        let _stages = cluster.start_chain(&chain);
        let request = make_request(&mut random, &prefix, 129, 20);
        let outcome = collect_outcome(cluster.submit_request(0, &request)).await;
        assert_eq!((outcome.cached_tokens, outcome.tokens), (prefix.len() as u32, cluster.generate_expected(&request)));
        prefix = request.prompt[..prefix.len() + 128].to_vec();
        let key = cluster.wait_until_stored(&chain, &prefix).await;
        let store = cluster.page_services[1].get_store();
        assert_eq!(
            store.touch_page(&key, cluster.profile.locate_prediction_sections(), std::time::UNIX_EPOCH),
            has_prediction_layer
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drafts_start_at_any_unverified_row_of_a_layer_with_pools() {
    let cluster = start_cluster("glm5-next", &mut ChaCha8Rng::seed_from_u64(0)).await;
    let model = StageModel::new(
        cluster.model.get_header(),
        0..LAYER_COUNT,
        layerpool_types::Share::WHOLE,
        cluster.shards.clone(),
        2,
    )
    .unwrap();
    let mut model = model.with_prediction_layer(&cluster.shards, 1).unwrap();
    let (mut pool, row) = (ComputePool::new(1, Isa::detect_best()).unwrap(), vec![0.5; model.get_row_width()]);
    // A retry's chunk of one token and 32 drafts, and speculative works that leave the last layer together.
    for row_counts in [&[40, 33][..], &[40, 1, 1, 1]] {
        let mut start_position = 0;
        for &row_count in row_counts {
            let activations = &mut row.repeat(row_count);
            let segment = Segment { activations, start_position, page_table: &[0, 1], state: Default::default() };
            let previous_row = (start_position > 0).then_some(&row[..]);
            model.store_prediction_rows(&mut pool, &segment, &vec![50; row_count], previous_row).unwrap();
            start_position += row_count as u32;
        }
        let mut state = model.start_drafts(0, &row, 40, &[0, 1]).unwrap();
        model.advance_drafts(&mut pool, &mut [&mut state], &[50]).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn failing_prediction_layer_costs_only_its_drafts() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut cluster = start_cluster("glm5-next", &mut random).await;
    let chain = cluster.build_chain(1, &[(0, 0), (1, 4)]);
    let mut stages = cluster.start_chain(&chain);
    stages.pop();
    // This model lacks the layer, so each use of it fails.
    let (header, layers) = (cluster.model.get_header(), chain.stages[1].get_layers());
    let model =
        StageModel::new(header, layers, layerpool_types::Share::WHOLE, cluster.shards.clone(), chain.get_page_count())
            .unwrap();
    let resources = StageResources { model: model.with_slots(chain.slot_count).unwrap(), reservation: Arc::new(()) };
    let mut profile = cluster.profile.clone();
    profile.prediction = None;
    stages.push(cluster.hosts[1].start_stage(chain.clone(), 1, resources, &profile));
    let request = make_predictable_request(&mut random, &[]);
    assert_eq!(collect_outcome(cluster.submit_request(0, &request)).await.tokens, cluster.generate_expected(&request));
}
