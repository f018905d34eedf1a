//! Whole chains over loopback connections, compared with the reference.

mod durability;
mod groups;
mod moves;
mod prediction;
mod slow_links;
mod snapshots;

use layerpool_engine::{
    ComputePool, Isa, LoadedShard, Reference, StageModel, build_profile, load_all_shards, load_shard,
};
use layerpool_model::{ModelFile, SyntheticSpec};
use layerpool_page_store::{PageService, PageStore};
use layerpool_pipeline::{
    ComputeThread, ResumableChain, Route, Router, RoutingTable, RunningStage, SchedulerOptions, StageHost,
    StageResources,
};
use layerpool_transport::{Transport, testing::create_loopback_cluster};
use layerpool_types::*;
use rand::{Rng, SeedableRng, seq::IndexedRandom, seq::index::sample};
use rand_chacha::ChaCha8Rng;
use std::{sync::Arc, time::Duration};
use tokio::sync::{mpsc, watch};

const MODEL_HASH: ContentHash = ContentHash([1; 32]);
const MODEL_KEY: ModelKey = ModelKey { hash: MODEL_HASH, context_tokens: CONTEXT_TOKENS };
const OTHER_MODEL_KEY: ModelKey = ModelKey { hash: ContentHash([2; 32]), ..MODEL_KEY };
const LAYER_COUNT: u32 = 8;
const CONTEXT_TOKENS: u32 = 2048;
const HOST_COUNT: usize = 4;

struct Cluster {
    model: ModelFile,
    profile: ModelProfile,
    shards: Vec<Arc<LoadedShard>>,
    reference: Reference,
    transports: Vec<Transport>,
    directory: tempfile::TempDir,
    page_services: Vec<Arc<PageService>>,
    routers: Vec<Router>,
    hosts: Vec<Arc<StageHost>>,
    compute_threads: Vec<ComputeThread>,
    table: watch::Sender<RoutingTable>,
}

impl Cluster {
    async fn start_nodes(architecture: &str, random: &mut ChaCha8Rng) -> Self {
        Self::start_limited_nodes(architecture, None, random).await
    }

    async fn start_limited_nodes(
        architecture: &str,
        extra_session_count: Option<u32>,
        random: &mut ChaCha8Rng,
    ) -> Self {
        Self::start_from_spec(SyntheticSpec::build_small(architecture), extra_session_count, random).await
    }

    async fn start_from_spec(spec: SyntheticSpec, extra_session_count: Option<u32>, random: &mut ChaCha8Rng) -> Self {
        let spec = SyntheticSpec { layer_count: LAYER_COUNT as usize, context_limit: CONTEXT_TOKENS, ..spec };
        let model = spec.open_model().unwrap();
        let shards = load_all_shards(&model, &mut ComputePool::new(1, Isa::detect_best()).unwrap()).unwrap();
        let reference = Reference::load_model(&model, CONTEXT_TOKENS, 1, Isa::detect_best()).unwrap();
        let transports = create_loopback_cluster(HOST_COUNT).await;
        let directory = tempfile::tempdir().unwrap();
        let start_page_service = |(index, transport): (usize, &Transport)| {
            let store = PageStore::open_directory(&directory.path().join(index.to_string()));
            store.set_budget(u64::MAX);
            let link = LinkEstimate { bits_per_second: 1 << 33, round_trip_microseconds: 1, ..Default::default() };
            PageService::start_service(Arc::new(store), transport.clone(), Box::new(move |_| Some(link))).unwrap()
        };
        let page_services: Vec<_> = transports.iter().enumerate().map(start_page_service).collect();
        let mut compute_threads = Vec::new();
        let start_host = |(transport, page_service): (&Transport, &Arc<PageService>)| {
            let isa = *Isa::list_supported().collect::<Vec<_>>().choose(random).unwrap();
            // Half of the nodes send datagrams. With so short a round trip, some frames also follow on the connection.
            let lossy_link = LinkEstimate {
                bits_per_second: 1 << 20,
                round_trip_microseconds: 1,
                spread_microseconds: 0,
                was_wired: false,
                loss_per_million: 1,
            };
            let link = random.random_bool(0.5).then_some(lossy_link);
            let compute = ComputeThread::start_threads(random.random_range(1..=3), isa).unwrap();
            compute_threads.push(compute.clone());
            let lease_path = directory.path().join(transport.get_node_id().to_string());
            StageHost::start_service(
                transport.clone(),
                compute,
                page_service.clone(),
                lease_path,
                Arc::new(move |_| link),
                SchedulerOptions { is_speculation_enabled: true, extra_session_count },
            )
        };
        let hosts = transports.iter().zip(&page_services).map(start_host).collect();
        let table = watch::Sender::default();
        let routers = transports.iter().map(|transport| Router::new(transport.clone(), table.subscribe())).collect();
        let profile = build_profile(model.get_header()).unwrap();
        Self {
            model,
            profile,
            shards,
            reference,
            transports,
            directory,
            page_services,
            routers,
            hosts,
            compute_threads,
            table,
        }
    }

    /// Entries are (node index, first layer).
    fn create_random_placement(random: &mut ChaCha8Rng) -> Vec<(usize, u32)> {
        let cut_count = random.random_range(0..5);
        let mut cuts: Vec<u32> =
            sample(random, LAYER_COUNT as usize - 1, cut_count).iter().map(|cut| cut as u32 + 1).collect();
        cuts.push(0);
        cuts.sort();
        cuts.into_iter().map(|cut| (random.random_range(0..HOST_COUNT), cut)).collect()
    }

    /// `placement` lists (node index, first layer).
    fn build_chain(&self, epoch: u64, placement: &[(usize, u32)]) -> Arc<Chain> {
        let end_layers = placement.iter().skip(1).map(|&(_, first_layer)| first_layer).chain([LAYER_COUNT]);
        let stages = placement.iter().zip(end_layers).map(|(&(node_index, first_layer), end_layer)| Stage {
            has_prediction_layer: end_layer == LAYER_COUNT && self.profile.prediction.is_some(),
            ..Stage::new(
                self.transports[node_index].get_node_id(),
                first_layer,
                end_layer - first_layer,
                StageMemory::default(),
            )
        });
        let stages = stages.collect();
        Arc::new(Chain { epoch, model: MODEL_HASH, slot_count: 3, context_tokens: CONTEXT_TOKENS, stages })
    }

    fn find_node(&self, node: NodeId) -> usize {
        self.transports.iter().position(|transport| transport.get_node_id() == node).unwrap()
    }

    fn start_stage(&self, chain: &Arc<Chain>, stage_index: usize) -> RunningStage {
        let (header, stage) = (self.model.get_header(), &chain.stages[stage_index]);
        let load_key = |key| {
            load_shard(header, key, stage.get_shard_share(key), Isa::detect_best(), &mut self.model.open_shard(key))
        };
        let shards = match stage.share.is_whole() {
            true => self.shards.clone(),
            false => stage.list_shards(LAYER_COUNT).map(|key| Arc::new(load_key(key).unwrap())).collect(),
        };
        let model = StageModel::new(header, stage.get_layers(), stage.share, shards, chain.get_page_count()).unwrap();
        let model = model.with_slots(chain.slot_count).unwrap();
        let mut model = model.with_vocabulary(&self.model.get_metadata().vocabulary).unwrap();
        if stage.has_prediction_layer {
            model = model.with_prediction_layer(&self.shards, chain.get_max_session_count()).unwrap();
        }
        let node_index = self.find_node(stage.node);
        let stage = self.hosts[node_index].start_stage(
            chain.clone(),
            stage_index,
            StageResources { model, reservation: Arc::new(()) },
            &self.profile,
        );
        stage.set_phase(ChainPhase::Active);
        stage
    }

    fn start_chain(&self, chain: &Arc<Chain>) -> Vec<RunningStage> {
        let route =
            Route { chain: chain.compute_id(), model: MODEL_KEY, first_node: chain.stages[0].node, is_broken: false };
        let resumable = ResumableChain {
            chain: route.chain,
            model: MODEL_HASH,
            context_tokens: chain.context_tokens,
            phase: ChainPhase::Active,
            predecessor: None,
            first_node: route.first_node,
            broken_since: None,
            has_absent_node: false,
        };
        self.table.send_modify(|table| {
            table.routes.push(route);
            table.plan_epochs.push(chain.epoch);
            table.resumable_chains.push(resumable);
        });
        (0..chain.stages.len()).map(|stage_index| self.start_stage(chain, stage_index)).collect()
    }

    fn submit_request(&self, node_index: usize, request: &GenerationRequest) -> mpsc::Receiver<GenerationEvent> {
        self.routers[node_index].start_request(MODEL_KEY, request.clone())
    }

    fn generate_expected(&mut self, request: &GenerationRequest) -> Vec<SampledToken> {
        let mut outcome = Outcome::default();
        self.reference.generate_tokens(request, |event| {
            outcome.record_event(event);
            true
        });
        assert!(matches!(outcome.end, Some(GenerationEvent::Finished(_))));
        outcome.tokens
    }
}

#[derive(Debug, Default)]
struct Outcome {
    epoch: u64,
    cached_tokens: u32,
    tokens: Vec<SampledToken>,
    /// Each with the index of its first token.
    chains: Vec<(ChainId, usize)>,
    wait_reasons: Vec<WaitReason>,
    end: Option<GenerationEvent>,
}

impl Outcome {
    fn record_event(&mut self, event: GenerationEvent) {
        match event {
            GenerationEvent::Queued { .. } | GenerationEvent::Prefill(_) => {}
            GenerationEvent::Waiting(reason) => self.wait_reasons.push(reason),
            GenerationEvent::Started { epoch, cached_tokens } => {
                (self.epoch, self.cached_tokens) = (epoch, cached_tokens)
            }
            GenerationEvent::Chain(chain) => self.chains.push((chain, self.tokens.len())),
            GenerationEvent::Token(token) => {
                assert!(!token.has_grammar_failed);
                self.tokens.push(token);
            }
            end => self.end = Some(end),
        }
    }

    async fn read_until(mut self, events: &mut mpsc::Receiver<GenerationEvent>, token_count: usize) -> Self {
        while self.end.is_none() && self.tokens.len() < token_count {
            let event = tokio::time::timeout(Duration::from_secs(120), events.recv()).await;
            self.record_event(event.expect("the stream hung").expect("the stream closed without a final event"));
        }
        self
    }
}

async fn collect_outcome(mut events: mpsc::Receiver<GenerationEvent>) -> Outcome {
    Outcome::default().read_until(&mut events, usize::MAX).await
}

fn make_request(random: &mut ChaCha8Rng, prefix: &[u32], added_count: usize, max_tokens: u32) -> GenerationRequest {
    let prompt = prefix.iter().copied().chain((0..added_count).map(|_| random.random_range(40..120))).collect();
    let sampling = SamplingParameters {
        seed: random.random(),
        temperature: *[0.0, 0.9].choose(random).unwrap(),
        frequency_penalty: 0.2,
        top_logprob_count: Some(3),
        ..SamplingParameters::default()
    };
    GenerationRequest { sampling, conversation_key: 5, ..GenerationRequest::new(prompt, max_tokens) }
}

#[test]
fn random_placements_equal_the_reference() {
    let thread_count = std::thread::available_parallelism().unwrap().get().div_ceil(4);
    let check_seeds = |first_seed: usize| {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        runtime.block_on(check_random_placements((first_seed as u64..30).step_by(thread_count)));
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|index| _ = scope.spawn(move || check_seeds(index))));
}

async fn check_random_placements(seeds: impl Iterator<Item = u64>) {
    for seed in seeds {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let architecture = if seed < 24 { ["llama", "qwen3moe"][seed as usize % 2] } else { "glm-dsa" };
        let mut cluster = Cluster::start_nodes(architecture, &mut random).await;
        let placement = Cluster::create_random_placement(&mut random);
        let _stages = cluster.start_chain(&cluster.build_chain(seed + 1, &placement));

        let document = make_request(&mut random, &[], 620, 1).prompt;
        let requests: Vec<_> = [(620, 9), (0, 3), (0, 70), (300, 40), (620, 100)]
            .map(|(shared_count, added_count)| make_request(&mut random, &document[..shared_count], added_count, 12))
            .into();
        let streams: Vec<_> = requests
            .iter()
            .map(|request| cluster.submit_request(random.random_range(0..HOST_COUNT), request))
            .collect();
        for (request, outcome) in
            requests.iter().zip(futures::future::join_all(streams.into_iter().map(collect_outcome)).await)
        {
            assert_eq!(outcome.tokens, cluster.generate_expected(request), "seed {seed}, placement {placement:?}");
            assert_eq!((outcome.epoch, outcome.end), (seed + 1, Some(GenerationEvent::Finished(FinishReason::Length))));
        }

        let edited = make_request(&mut random, &[&document[..610], &[30]].concat(), 20, 12);
        let outcome = collect_outcome(cluster.submit_request(0, &edited)).await;
        assert_eq!((outcome.cached_tokens, outcome.tokens), (610, cluster.generate_expected(&edited)), "seed {seed}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn accepted_and_rejected_drafts_change_neither_output_nor_cache() {
    let (mut draft_count, mut accepted_count) = (0, 0);
    for seed in 0..8 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = Cluster::start_nodes(["llama", "qwen3moe"][seed as usize % 2], &mut random).await;
        let placement = Cluster::create_random_placement(&mut random);
        let _stages = cluster.start_chain(&cluster.build_chain(1, &placement));
        // The bias makes one token likely and a second possible, so predictions often hold and sometimes fail.
        // The grammar of the last request counts tokens, so it would be disturbed by a rejected draft.
        let requests = [None, None, None, Some("start: /([0-9]{9};){99}/")].map(|grammar| {
            let mut request = make_request(&mut random, &[], 50, 200);
            request.sampling.grammar = grammar.map(str::to_owned);
            (request.sampling.temperature, request.sampling.frequency_penalty) = (10.0, 0.05);
            request.sampling.logit_bias = vec![(50, 200.0), (51, 170.0)];
            request
        });
        let streams = requests.iter().map(|request| collect_outcome(cluster.submit_request(0, request)));
        for (request, outcome) in requests.iter().zip(futures::future::join_all(streams).await) {
            assert_eq!(outcome.tokens, cluster.generate_expected(request), "seed {seed}, placement {placement:?}");
            let output = outcome.tokens.iter().map(|token| token.id);
            let history: Vec<u32> = request.prompt.iter().copied().chain(output).collect();
            let follow_up = make_request(&mut random, &history, 5, 5);
            let outcome = collect_outcome(cluster.submit_request(1, &follow_up)).await;
            assert_eq!((outcome.cached_tokens, outcome.tokens), (249, cluster.generate_expected(&follow_up)));
        }
        let counters = cluster.hosts[placement[0].0].get_counters();
        draft_count += counters.draft_token_count;
        accepted_count += counters.accepted_draft_token_count;
    }
    assert!((1..draft_count).contains(&accepted_count), "{accepted_count} of {draft_count} drafts were accepted");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn chain_that_skips_a_layer_delivers_no_token() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let cluster = Cluster::start_nodes("llama", &mut random).await;
    let mut chain = cluster.build_chain(1, &[(0, 0), (1, 4)]);
    Arc::make_mut(&mut chain).stages[0].layer_count -= 1;
    let _stages = cluster.start_chain(&chain);
    let outcome = collect_outcome(cluster.submit_request(2, &make_request(&mut random, &[], 10, 5))).await;
    assert_eq!(outcome.tokens, []);
    assert!(
        matches!(outcome.end, Some(GenerationEvent::Failed(GenerationError::ChainFailed(reason))) if reason.contains("layer 3"))
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn draining_chain_finishes_its_streams_and_follow_ups_find_their_prefix() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut cluster = Cluster::start_nodes("llama", &mut random).await;
    let chains =
        [0, 1, 2].map(|index| cluster.start_chain(&cluster.build_chain(index as u64 + 1, &[(index, 0), (3, 4)])));
    let first = make_request(&mut random, &[], 100, 1);
    let epoch = collect_outcome(cluster.submit_request(0, &first)).await.epoch;

    let follow_up = make_request(&mut random, &first.prompt, 30, 500);
    let mut events = cluster.submit_request(1, &follow_up);
    let outcome = Outcome::default().read_until(&mut events, 1).await;
    assert_eq!((outcome.epoch, outcome.cached_tokens), (epoch, 100));
    let first_stage = &chains[epoch as usize - 1][0];
    first_stage.set_phase(ChainPhase::Draining);
    assert_ne!(collect_outcome(cluster.submit_request(2, &first)).await.epoch, epoch);
    assert_eq!(outcome.read_until(&mut events, usize::MAX).await.tokens, cluster.generate_expected(&follow_up));
    first_stage.watch_status().wait_for(|status| status.is_drained).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn waiting_request_fails_when_another_model_activates() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let cluster = Cluster::start_nodes("llama", &mut random).await;
    cluster.table.send_modify(|table| table.loading_models.push(MODEL_KEY));
    let mut events = cluster.submit_request(0, &make_request(&mut random, &[], 10, 5));
    assert_eq!(events.recv().await, Some(GenerationEvent::Queued { position: 0 }));
    assert_eq!(events.recv().await, Some(GenerationEvent::Waiting(layerpool_types::WaitReason::ModelLoading)));

    let chain = cluster.build_chain(1, &[(0, 0)]);
    let first_node = chain.stages[0].node;
    let route = Route { chain: chain.compute_id(), model: OTHER_MODEL_KEY, first_node, is_broken: false };
    cluster.table.send_replace(RoutingTable { routes: vec![route], ..RoutingTable::default() });
    assert_eq!(collect_outcome(events).await.end, Some(GenerationEvent::Failed(GenerationError::ModelChanged)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn request_queues_while_only_a_chain_of_another_model_loads() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let cluster = Cluster::start_nodes("llama", &mut random).await;
    cluster.table.send_modify(|table| table.loading_models.push(OTHER_MODEL_KEY));
    let mut events = cluster.submit_request(0, &make_request(&mut random, &[], 10, 5));
    assert_eq!(events.recv().await, Some(GenerationEvent::Queued { position: 0 }));
    assert_eq!(events.recv().await, Some(GenerationEvent::Waiting(WaitReason::ModelLoading)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_grammar_delays_no_other_session() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut cluster = Cluster::start_nodes("llama", &mut random).await;
    let _stages = cluster.start_chain(&cluster.build_chain(1, &Cluster::create_random_placement(&mut random)));
    let [mut slow_request, request] = [1, 20].map(|token_count| make_request(&mut random, &[], 2, token_count));
    // The first mask takes seconds, and then exceeds the limit of lexer states.
    slow_request.sampling.grammar = Some("start: /a{1000000}/".into());
    let expected = cluster.generate_expected(&request);
    let mut slow_events = cluster.submit_request(0, &slow_request);
    assert_eq!(collect_outcome(cluster.submit_request(0, &request)).await.tokens, expected);
    let events = Vec::from_iter(std::iter::from_fn(|| slow_events.try_recv().ok()));
    assert!(!events.iter().any(|event| matches!(event, GenerationEvent::Token(_))), "{events:?}");
}
