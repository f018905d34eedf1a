//! Streams and conversations across restarts, new cuts and damaged disks.

use super::*;
use layerpool_page_store::{CopyPurpose, PageKey};
use layerpool_pipeline::get_page_format;
use std::ops::Range;

const PLACEMENT: [(usize, u32); 3] = [(0, 0), (1, 3), (2, 6)];

impl Cluster {
    /// Blocks a node's compute thread for 50 ms at a time, until the task is aborted.
    fn start_compute_delays(&self, node_index: usize) -> tokio::task::JoinHandle<()> {
        let compute = self.compute_threads[node_index].clone();
        tokio::spawn(async move {
            loop {
                compute.run_task(|_| std::thread::sleep(Duration::from_millis(50))).await;
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        })
    }

    /// Replaces a node's page files with named pipes that have no writer.
    #[cfg(unix)]
    fn stall_page_reads(&self, node_index: usize) {
        let directory = self.directory.path().join(format!("{node_index}/0"));
        for entry in Vec::from_iter(std::fs::read_dir(directory).unwrap()) {
            let path = entry.unwrap().path();
            std::fs::remove_file(&path).unwrap();
            assert!(std::process::Command::new("mkfifo").arg(path).status().unwrap().success());
        }
    }

    /// Waits until every stage of `chain` has stored the page that ends with the last of `tokens`.
    pub async fn wait_until_stored(&self, chain: &Chain, tokens: &[u32]) -> PageKey {
        let root_key = get_page_format(MODEL_HASH).derive_root_key(CacheScope::default());
        let key = tokens.chunks(PAGE_TOKENS as usize).fold(root_key, |key, tokens| key.derive_child(tokens));
        self.wait_for_key(chain, key).await;
        key
    }

    async fn wait_for_key(&self, chain: &Chain, key: PageKey) {
        self.wait_for_layers(chain, key, ModelProfile::list_page_sections).await;
    }

    pub async fn wait_for_layers(
        &self,
        chain: &Chain,
        key: PageKey,
        list_sections: fn(&ModelProfile, Range<u32>, layerpool_types::Share) -> Vec<u32>,
    ) {
        for stage in &chain.stages {
            let store = self.page_services[self.find_node(stage.node)].get_store();
            let sections = list_sections(&self.profile, stage.get_layers(), stage.share);
            let wait_for_page = async {
                while !store.touch_page(&key, sections.clone(), std::time::UNIX_EPOCH) {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            };
            tokio::time::timeout(Duration::from_secs(60), wait_for_page).await.expect("the page was not stored");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn streams_continue_exactly_across_a_restart_of_each_stage() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut cluster = Cluster::start_nodes("llama", &mut random).await;
    let chain = cluster.build_chain(1, &PLACEMENT);
    let mut stages = cluster.start_chain(&chain);
    for (stage_index, grammar) in [(0, None), (1, None), (2, None), (2, Some("start: /([0-9]{9};){99}/"))] {
        let mut request = make_request(&mut random, &[], 100, 900);
        request.sampling.grammar = grammar.map(str::to_owned);
        let mut events = cluster.submit_request(3, &request);
        let outcome = Outcome::default().read_until(&mut events, 45).await;
        stages.remove(stage_index);
        stages.insert(stage_index, cluster.start_stage(&chain, stage_index));
        let outcome = outcome.read_until(&mut events, usize::MAX).await;
        assert_eq!(outcome.end, Some(GenerationEvent::Finished(FinishReason::Length)));
        assert_eq!(outcome.tokens, cluster.generate_expected(&request));
        assert!(outcome.wait_reasons.contains(&WaitReason::StageUnavailable));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarted_stage_reads_the_unfinished_page_from_segments_unless_they_are_damaged() {
    for (stage_index, is_damaged) in [(0, false), (1, false), (2, false), (1, true)] {
        let mut random = ChaCha8Rng::seed_from_u64(5);
        let mut cluster = Cluster::start_nodes("qwen3moe", &mut random).await;
        // Makes the end of the prompt worth a segment.
        cluster.profile.layers[0].matrix_operations = 100_000_000_000;
        let chain = cluster.build_chain(1, &PLACEMENT);
        let mut stages = cluster.start_chain(&chain);
        let request = make_request(&mut random, &[], 131, 900);
        // Slows the first stage, so that the page stays unfinished.
        let delays = cluster.start_compute_delays(0);
        let mut events = cluster.submit_request(3, &request);
        let outcome = Outcome::default().read_until(&mut events, 1).await;
        let parent_key = cluster.wait_until_stored(&chain, &request.prompt[..128]).await;
        cluster.wait_for_key(&chain, parent_key.derive_segment(&request.prompt[128..])).await;
        stages.remove(stage_index);
        delays.abort();
        if is_damaged {
            let entries = std::fs::read_dir(cluster.directory.path().join("1/0")).unwrap();
            let files = Vec::from_iter(
                entries.map(|entry| entry.unwrap().path()).map(|path| (std::fs::read(&path).unwrap(), path)),
            );
            let page_bytes = files.iter().map(|(bytes, _)| bytes.len()).max().unwrap();
            for (bytes, path) in files.iter().filter(|(bytes, _)| bytes.len() < page_bytes) {
                std::fs::write(path, vec![1; bytes.len()]).unwrap();
            }
        }
        stages.insert(stage_index, cluster.start_stage(&chain, stage_index));
        assert_eq!(outcome.read_until(&mut events, usize::MAX).await.tokens, cluster.generate_expected(&request));
        let disk_tokens = cluster.page_services[0].get_status().hits.disk_tokens;
        assert!(
            if is_damaged { disk_tokens == 128 } else { (131..192).contains(&disk_tokens) },
            "{disk_tokens} tokens were read"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stream_fails_when_its_chain_is_replaced_and_the_retry_reuses_pages_and_output() {
    for lost_index in [0, 1] {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut cluster = Cluster::start_nodes("qwen3moe", &mut random).await;
        let chain = cluster.build_chain(1, &PLACEMENT);
        let mut stages = cluster.start_chain(&chain);
        let request = make_request(&mut random, &[], 330, 1200);
        let mut events = cluster.submit_request(3, &request);
        let outcome = Outcome::default().read_until(&mut events, 300).await;
        cluster.wait_until_stored(&chain, &request.prompt[..329]).await;
        stages.remove(lost_index);
        cluster.table.send_replace(RoutingTable::default());
        let _stages = cluster.start_chain(&cluster.build_chain(2, &[(3, 0), (2, 4)]));
        let outcome = outcome.read_until(&mut events, usize::MAX).await;
        assert!(
            matches!(outcome.end, Some(GenerationEvent::Failed(GenerationError::ChainFailed(_)))),
            "{:?}",
            outcome.end
        );

        let sections = cluster.profile.list_page_sections(0..8, layerpool_types::Share::WHOLE);
        let sources = [0, 1].map(|index| {
            ((cluster.transports[index].get_node_id(), CopyPurpose::Serving), sections.iter().copied().collect())
        });
        for service in &cluster.page_services[2..] {
            service.get_store().set_capacity(0);
            service.set_sources(get_page_format(MODEL_HASH), sources.clone().into());
        }
        let retry = collect_outcome(cluster.submit_request(3, &request)).await;
        assert_eq!((retry.epoch, retry.cached_tokens, retry.tokens), (2, 329, cluster.generate_expected(&request)));
        assert_eq!(cluster.page_services[3].get_status().hits.peer_tokens, 329);
        // Fewer than eight drafts are left to decode steps.
        assert!(cluster.hosts[3].get_counters().decode_token_count as usize + outcome.tokens.len() < 1200 + 8);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarted_stage_serves_intact_pages_and_recomputes_swapped_ones() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    let mut cluster = Cluster::start_nodes("llama", &mut random).await;
    let chain = cluster.build_chain(1, &PLACEMENT);
    let mut stages = cluster.start_chain(&chain);
    let mut request = make_request(&mut random, &[], 500, 1);
    collect_outcome(cluster.submit_request(3, &request)).await;
    for (is_damaged, expected_count) in [(false, 500), (true, 0), (false, 540)] {
        cluster.wait_until_stored(&chain, &request.prompt).await;
        stages.remove(1);
        if is_damaged {
            let entries = std::fs::read_dir(cluster.directory.path().join("1/0")).unwrap();
            let paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
            let contents: Vec<_> = paths.iter().map(|path| std::fs::read(path).unwrap()).collect();
            paths.iter().cycle().skip(1).zip(contents).for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
        }
        stages.insert(1, cluster.start_stage(&chain, 1));
        request = make_request(&mut random, &request.prompt, 20, 1);
        let outcome = collect_outcome(cluster.submit_request(3, &request)).await;
        assert_eq!((outcome.cached_tokens, outcome.tokens), (expected_count, cluster.generate_expected(&request)));
    }
}

/// Opening a FIFO blocks for ever, like a read from a disk that has hung.
#[cfg(unix)]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pages_on_a_hung_disk_are_recomputed() {
    let mut random = ChaCha8Rng::seed_from_u64(3);
    let mut cluster = Cluster::start_nodes("llama", &mut random).await;
    let chain = cluster.build_chain(1, &PLACEMENT);
    let mut stages = cluster.start_chain(&chain);
    let request = make_request(&mut random, &[], 200, 1);
    collect_outcome(cluster.submit_request(3, &request)).await;
    cluster.wait_until_stored(&chain, &request.prompt).await;
    stages.remove(1);
    cluster.stall_page_reads(1);
    stages.insert(1, cluster.start_stage(&chain, 1));
    let outcome = collect_outcome(cluster.submit_request(3, &request)).await;
    assert!(outcome.wait_reasons.contains(&WaitReason::ReadingPages));
    assert_eq!((outcome.cached_tokens, outcome.tokens), (0, cluster.generate_expected(&request)));
}

#[cfg(unix)]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn request_that_is_cancelled_during_its_page_read_frees_its_slot() {
    let mut random = ChaCha8Rng::seed_from_u64(3);
    let mut cluster = Cluster::start_nodes("llama", &mut random).await;
    let chain = cluster.build_chain(1, &PLACEMENT);
    let mut stages = cluster.start_chain(&chain);
    let request = make_request(&mut random, &[], 200, 1);
    collect_outcome(cluster.submit_request(3, &request)).await;
    cluster.wait_until_stored(&chain, &request.prompt).await;
    stages.remove(1);
    // The sync of a new file opens it for writing, which would end the stall.
    tokio::time::sleep(Duration::from_secs(3)).await;
    cluster.stall_page_reads(1);
    stages.insert(1, cluster.start_stage(&chain, 1));
    // At this speed, the read has a timeout of days.
    let speed = ComputeSpeed {
        read_bytes_per_second: 1 << 30,
        matrix_operations_per_second: 1,
        attention_operations_per_second: 1,
        layer_overhead_nanoseconds: 0,
        hardware_class: None,
        error_percent: 0,
    };
    stages[0].set_stage_speeds(vec![(LAYER_COUNT, speed)]);
    let mut events = cluster.submit_request(3, &request);
    while events.recv().await.unwrap() != GenerationEvent::Waiting(WaitReason::ReadingPages) {}
    let mut status = stages[0].watch_status();
    status.wait_for(|status| status.load.running_count == 1).await.unwrap();
    drop(events);
    let release = status.wait_for(|status| status.load.running_count == 0);
    tokio::time::timeout(Duration::from_secs(30), release).await.expect("the slot is still occupied").unwrap();
    let request = make_request(&mut random, &[], 200, 5);
    assert_eq!(collect_outcome(cluster.submit_request(3, &request)).await.tokens, cluster.generate_expected(&request));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn partial_page_on_disk_holds_nothing_of_the_scope_that_used_its_memory_before() {
    let mut stored_pages = Vec::new();
    for other_request_count in [0, 4] {
        let mut random = ChaCha8Rng::seed_from_u64(4);
        let cluster = Cluster::start_nodes("llama", &mut random).await;
        let chain = Arc::new(Chain { context_tokens: 128, ..Chain::clone(&cluster.build_chain(1, &[(0, 0)])) });
        let _stages = cluster.start_chain(&chain);
        let request = make_request(&mut random, &[], 70, 1);
        for _ in 0..other_request_count {
            let other =
                GenerationRequest { cache_scope: CacheScope([1; 32]), ..make_request(&mut random, &[], 127, 1) };
            collect_outcome(cluster.submit_request(0, &other)).await;
        }
        collect_outcome(cluster.submit_request(0, &request)).await;
        let key = cluster.wait_until_stored(&chain, &request.prompt).await;
        let model =
            StageModel::new(cluster.model.get_header(), 0..1, layerpool_types::Share::WHOLE, cluster.shards.clone(), 1)
                .unwrap();
        let sections = cluster.profile.list_page_sections(0..1, layerpool_types::Share::WHOLE);
        let mut bytes = vec![0; sections.len() * model.get_section_bytes()];
        assert!(cluster.page_services[0].get_store().read_page(&key, sections, &mut bytes).is_empty());
        stored_pages.push(bytes);
    }
    assert!(stored_pages[0] == stored_pages[1]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replayed_page_on_disk_holds_nothing_of_the_scope_that_used_its_memory_before() {
    let mut random = ChaCha8Rng::seed_from_u64(4);
    let cluster = Cluster::start_nodes("llama", &mut random).await;
    let chain = cluster.build_chain(1, &[(0, 0), (1, 2), (2, 3)]);
    let chain = Arc::new(Chain { context_tokens: 128, ..Chain::clone(&chain) });
    let (_stages, store) = (cluster.start_chain(&chain), cluster.page_services[1].get_store());
    let (share, request) = (layerpool_types::Share::WHOLE, make_request(&mut random, &[], 70, 1));
    let model = StageModel::new(cluster.model.get_header(), 2..3, share, cluster.shards.clone(), 1).unwrap();
    let sections = cluster.profile.list_page_sections(2..3, share);
    let compute_page = async || {
        collect_outcome(cluster.submit_request(0, &request)).await;
        let key = cluster.wait_until_stored(&chain, &request.prompt).await;
        let mut bytes = vec![0; sections.len() * model.get_section_bytes()];
        assert!(store.read_page(&key, sections.clone(), &mut bytes).is_empty());
        bytes
    };
    let expected = compute_page().await;
    for _ in 0..4 {
        let other = GenerationRequest { cache_scope: CacheScope([1; 32]), ..make_request(&mut random, &[], 127, 1) };
        collect_outcome(cluster.submit_request(0, &other)).await;
    }
    [0, u64::MAX].into_iter().for_each(|budget_bytes| store.set_budget(budget_bytes));
    assert!(compute_page().await == expected);
    assert!(cluster.page_services[0].get_status().hits.replayed_tokens > 64);
}

/// No stage runs, so every attempt fails at once, like one that began just before the chain's return.
#[tokio::test(start_paused = true)]
async fn waiting_request_keeps_trying_a_chain_that_has_returned() {
    for (has_returned, expected_seconds) in [(true, 44..46), (false, 60..61)] {
        let transport = create_loopback_cluster(1).await.remove(0);
        let chain = Chain { epoch: 1, model: MODEL_HASH, slot_count: 1, context_tokens: 64, stages: Vec::new() };
        let (chain, first_node, start_time) = (chain.compute_id(), NodeId([9; 32]), tokio::time::Instant::now());
        let build_table = |is_broken: bool| RoutingTable {
            routes: vec![Route { chain, model: MODEL_KEY, first_node, is_broken }],
            resumable_chains: vec![ResumableChain {
                model: MODEL_HASH,
                context_tokens: 64,
                phase: ChainPhase::Active,
                predecessor: None,
                chain,
                first_node,
                broken_since: is_broken.then_some(start_time),
                has_absent_node: is_broken,
            }],
            ..RoutingTable::default()
        };
        let table = watch::Sender::new(build_table(true));
        let request = make_request(&mut ChaCha8Rng::seed_from_u64(0), &[], 10, 5);
        let mut events = Router::new(transport, table.subscribe()).start_request(MODEL_KEY, request);
        tokio::time::sleep(Duration::from_secs(30)).await;
        table.send_replace(build_table(!has_returned));
        let event = events.recv().await;
        assert!(matches!(event, Some(GenerationEvent::Failed(GenerationError::Unavailable(_)))), "{event:?}");
        let seconds = start_time.elapsed().as_secs();
        assert!(expected_seconds.contains(&seconds), "failed after {seconds} s, expected {expected_seconds:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn last_page_is_stored_although_the_next_request_takes_its_memory_at_once() {
    let mut random = ChaCha8Rng::seed_from_u64(6);
    let cluster = Cluster::start_nodes("llama", &mut random).await;
    let chain =
        Arc::new(Chain { slot_count: 1, context_tokens: 128, ..Chain::clone(&cluster.build_chain(1, &PLACEMENT)) });
    let _stages = cluster.start_chain(&chain);
    for _ in 0..5 {
        let requests = [100, 127].map(|token_count| make_request(&mut random, &[], token_count, 1));
        // The first stage computes nothing until the second request is queued.
        let (gate, gate_receiver) = std::sync::mpsc::channel::<()>();
        let mut block = std::pin::pin!(cluster.compute_threads[0].run_task(move |_| _ = gate_receiver.recv()));
        assert!(futures::poll!(&mut block).is_pending());
        let mut streams = Vec::new();
        for request in &requests {
            streams.push(cluster.submit_request(3, request));
            assert!(matches!(streams.last_mut().unwrap().recv().await, Some(GenerationEvent::Queued { .. })));
        }
        drop(gate);
        futures::future::join_all(streams.into_iter().map(collect_outcome)).await;
        for request in &requests {
            cluster.wait_until_stored(&chain, &request.prompt).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cancelled_prefill_frees_its_slot_while_a_later_stage_is_busy() {
    let mut random = ChaCha8Rng::seed_from_u64(7);
    let cluster = Cluster::start_limited_nodes("llama", Some(0), &mut random).await;
    let chain = Arc::new(Chain { slot_count: 1, ..Chain::clone(&cluster.build_chain(1, &[(0, 0), (1, 1)])) });
    let _stages = cluster.start_chain(&chain);
    // Each of the last stage's seven layers takes half a second.
    let compute = cluster.compute_threads[1].clone();
    let _delays = tokio_util::task::AbortOnDropHandle::new(tokio::spawn(async move {
        loop {
            let delay = || compute.run_task(|_| std::thread::sleep(Duration::from_millis(250)));
            tokio::join!(delay(), delay());
        }
    }));
    let mut events = cluster.submit_request(3, &make_request(&mut random, &[], 1000, 1));
    assert_eq!(events.recv().await, Some(GenerationEvent::Queued { position: 0 }));
    while cluster.page_services[0].get_store().get_status().stored_bytes == 0 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    drop(events);
    let mut events = cluster.submit_request(3, &make_request(&mut random, &[], 10, 1));
    let wait_for_slot = async { while events.recv().await.unwrap() != (GenerationEvent::Queued { position: 0 }) {} };
    let is_admitted = tokio::time::timeout(Duration::from_secs(2), wait_for_slot).await.is_ok();
    assert!(is_admitted, "the slot is still taken 2 s after the cancellation");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn prefills_cancelled_at_random_times_change_no_output_and_break_no_chain() {
    for (architecture, seed) in [("llama", 8), ("qwen3moe", 9), ("glm-dsa", 10)] {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = Cluster::start_nodes(architecture, &mut random).await;
        let chain = Arc::new(Chain { slot_count: 2, ..Chain::clone(&cluster.build_chain(1, &PLACEMENT)) });
        let _stages = cluster.start_chain(&chain);
        for _ in 0..10 {
            let (companion, cancelled) =
                (make_request(&mut random, &[], 20, 40), make_request(&mut random, &[], 700, 1));
            let follow_up = make_request(&mut random, &cancelled.prompt[..300], 10, 3);
            let mut companion_events = cluster.submit_request(3, &companion);
            let companion_outcome = Outcome::default().read_until(&mut companion_events, 1).await;
            let mut events = cluster.submit_request(3, &cancelled);
            events.recv().await.unwrap();
            let follow_up_events = cluster.submit_request(3, &follow_up);
            tokio::time::sleep(Duration::from_millis(random.random_range(0..30))).await;
            drop(events);
            let outcomes = tokio::join!(
                companion_outcome.read_until(&mut companion_events, usize::MAX),
                collect_outcome(follow_up_events)
            );
            for (outcome, request) in [(outcomes.0, &companion), (outcomes.1, &follow_up)] {
                assert_eq!(outcome.tokens, cluster.generate_expected(request));
                assert!(!outcome.wait_reasons.contains(&WaitReason::StageUnavailable));
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn follow_ups_find_the_replica_with_their_stored_pages_after_a_restart() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let cluster = Cluster::start_nodes("llama", &mut random).await;
    let chains = [0, 2].map(|index| cluster.build_chain(index as u64 + 1, &[(index, 0), (index + 1, 4)]));
    let system_prompt = make_request(&mut random, &[], 140, 1).prompt;
    let mut conversations = Vec::new();
    // Each chain serves alone at first, and all conversations have one rendezvous rank. Some end with a full page.
    for chain in &chains {
        let _stages = cluster.start_chain(chain);
        for added_count in [10, 100, 116] {
            let request = make_request(&mut random, &system_prompt, added_count, 1);
            collect_outcome(cluster.submit_request(0, &request)).await;
            cluster.wait_until_stored(chain, &request.prompt).await;
            conversations.push((chain.epoch, request.prompt));
        }
        cluster.table.send_replace(RoutingTable::default());
    }
    for (epoch, history) in conversations {
        let stages = chains.each_ref().map(|chain| cluster.start_chain(chain));
        for chain_stages in &stages {
            chain_stages[0].watch_status().wait_for(|status| status.is_linked).await.unwrap();
        }
        let follow_up = GenerationRequest { is_follow_up: true, ..make_request(&mut random, &history, 5, 1) };
        let outcome = collect_outcome(cluster.submit_request(1, &follow_up)).await;
        assert_eq!((outcome.epoch, outcome.cached_tokens as usize), (epoch, history.len()));
        cluster.table.send_replace(RoutingTable::default());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drain_lasts_until_the_router_has_read_the_end_of_a_finished_stream() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut cluster = Cluster::start_nodes("llama", &mut random).await;
    let stages = cluster.start_chain(&cluster.build_chain(1, &[(0, 0)]));
    // The router stops reading once the client's channel is full.
    let request = make_request(&mut random, &[], 10, 400);
    let expected = cluster.generate_expected(&request);
    let mut events = cluster.submit_request(3, &request);
    assert!(events.max_capacity() < 390);
    let outcome = Outcome::default().read_until(&mut events, 1).await;
    stages[0].set_phase(ChainPhase::Draining);
    let mut status = stages[0].watch_status();
    status.wait_for(|status| status.load.running_count == 0).await.unwrap();
    let drain = tokio::time::timeout(Duration::from_millis(300), status.wait_for(|status| status.is_drained));
    assert!(drain.await.is_err(), "the chain has drained before its last token was delivered");
    assert_eq!(outcome.read_until(&mut events, usize::MAX).await.tokens, expected);
    let drain = tokio::time::timeout(Duration::from_secs(20), status.wait_for(|status| status.is_drained));
    drain.await.expect("the chain awaits a stream that was delivered").unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_conversations_use_both_replicas_although_one_has_stored_their_prefix_as_a_whole_prompt() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let cluster = Cluster::start_nodes("llama", &mut random).await;
    let chains = [0, 1].map(|index| cluster.build_chain(index as u64 + 1, &[(index, 0)]));
    let _first_stages = cluster.start_chain(&chains[0]);
    let prefix = make_request(&mut random, &[], 70, 1);
    collect_outcome(cluster.submit_request(3, &prefix)).await;
    cluster.wait_until_stored(&chains[0], &prefix.prompt).await;
    let second_stages = cluster.start_chain(&chains[1]);
    second_stages[0].watch_status().wait_for(|status| status.is_linked).await.unwrap();
    // Keeps the answers of the first chain running.
    let _delays = cluster.start_compute_delays(0);
    let mut streams = Vec::new();
    for conversation_key in 100..103 {
        let request = GenerationRequest { conversation_key, ..make_request(&mut random, &prefix.prompt, 10, 1900) };
        let mut events = cluster.submit_request(3, &request);
        streams.push((Outcome::default().read_until(&mut events, 1).await.epoch, events));
    }
    assert!(streams.iter().any(|(epoch, _)| *epoch == 2), "all requests went to the first chain");
}
