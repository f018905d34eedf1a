//! Streams that continue on another chain of their plan.

use super::*;
use layerpool_page_store::{CopyPurpose, PageReader, WriteStamp};
use layerpool_pipeline::get_page_format;

impl Cluster {
    fn remove_chain(&self, chain: &Chain) {
        self.table.send_modify(|table| {
            table.routes.retain(|route| route.chain != chain.compute_id());
            table.resumable_chains.retain(|resumable| resumable.chain != chain.compute_id());
        });
    }

    /// Replaces `chain` with `standby`, which is pending.
    fn activate_standby(&self, standby: &Chain, chain: &Chain) {
        self.table.send_modify(|table| {
            let replaced = *table.find_resumable(chain.compute_id()).unwrap();
            let (chain, first_node, predecessor) = (standby.compute_id(), standby.stages[0].node, Some(replaced.chain));
            table.resumable_chains.push(ResumableChain {
                chain,
                first_node,
                predecessor,
                phase: ChainPhase::Pending,
                ..replaced
            });
        });
        self.remove_chain(chain);
    }

    async fn load_standby(&self, standby: &Arc<Chain>) -> Vec<RunningStage> {
        tokio::time::sleep(Duration::from_secs(1)).await;
        self.start_chain(standby)
    }

    /// Requires the reference's output under the plan `epoch`, from exactly `chains`.
    fn check_moved_stream(&mut self, request: &GenerationRequest, outcome: &Outcome, epoch: u64, chains: &[&Chain]) {
        assert_eq!((outcome.epoch, &outcome.end), (epoch, &Some(GenerationEvent::Finished(FinishReason::Length))));
        assert_eq!(outcome.tokens, self.generate_expected(request));
        let ids = Vec::from_iter(outcome.chains.iter().map(|(id, _)| *id));
        assert_eq!(ids, Vec::from_iter(chains.iter().map(|chain| chain.compute_id())));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stream_moves_to_a_replica_and_back_to_its_returned_chain() {
    for (lost_index, grammar) in [(0, None), (1, Some("start: /([0-9]{9};){199}/"))] {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let mut cluster = Cluster::start_nodes("qwen3moe", &mut random).await;
        let (chain, replica) = (cluster.build_chain(1, &[(0, 0), (1, 3)]), cluster.build_chain(2, &[(2, 0), (3, 5)]));
        let mut stages = cluster.start_chain(&chain);
        stages[0].set_plan_epoch(2);
        let mut request = make_request(&mut random, &[], 100, 1500);
        request.sampling.grammar = grammar.map(str::to_owned);
        let mut events = cluster.submit_request(3, &request);
        let outcome = Outcome::default().read_until(&mut events, 45).await;
        stages.remove(lost_index);
        let mut replica_stages = cluster.start_chain(&replica);
        let mut outcome = outcome;
        while outcome.chains.len() < 2 && outcome.end.is_none() {
            let token_count = outcome.tokens.len() + 1;
            outcome = outcome.read_until(&mut events, token_count).await;
        }
        stages.insert(lost_index, cluster.start_stage(&chain, lost_index));
        replica_stages.remove(lost_index);
        let outcome = outcome.read_until(&mut events, usize::MAX).await;
        cluster.check_moved_stream(&request, &outcome, 2, &[&chain, &replica, &chain]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stream_awaits_its_own_chain_while_a_replica_would_take_longer_and_moves_once_that_is_removed() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut cluster = Cluster::start_nodes("llama", &mut random).await;
    // A prompt token is estimated at 2 s.
    cluster.profile.layers[0].matrix_operations = 10_000_000_000_000;
    let (chain, replica) = (cluster.build_chain(1, &[(0, 0), (1, 3)]), cluster.build_chain(1, &[(2, 0)]));
    let mut stages = cluster.start_chain(&chain);
    let request = make_request(&mut random, &[], 100, 900);
    let mut events = cluster.submit_request(3, &request);
    let outcome = Outcome::default().read_until(&mut events, 45).await;
    stages.pop();
    let replica_stages = cluster.start_chain(&replica);
    let rest = tokio::spawn(async move { outcome.read_until(&mut events, usize::MAX).await });
    let mut status = replica_stages[0].watch_status();
    let move_time =
        tokio::time::timeout(Duration::from_secs(4), status.wait_for(|status| status.load.running_count > 0));
    assert!(move_time.await.is_err(), "the stream has left a chain that may return");
    cluster.remove_chain(&chain);
    cluster.check_moved_stream(&request, &rest.await.unwrap(), 1, &[&chain, &replica]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn streams_of_a_removed_chain_await_a_listed_one_that_loads_and_then_take_turns_in_its_slot() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    let mut cluster = Cluster::start_nodes("llama", &mut random).await;
    let chain = cluster.build_chain(1, &[(0, 0), (1, 3)]);
    let standby = Arc::new(Chain { slot_count: 1, ..Chain::clone(&cluster.build_chain(1, &[(0, 0), (2, 3)])) });
    let stages = cluster.start_chain(&chain);
    let requests = [(); 2].map(|()| make_request(&mut random, &[], 1100, 600));
    let mut streams = requests.each_ref().map(|request| cluster.submit_request(3, request));
    let outcomes =
        futures::future::join_all(streams.iter_mut().map(|events| Outcome::default().read_until(events, 1))).await;
    cluster.activate_standby(&standby, &chain);
    drop(stages);
    let rests = outcomes.into_iter().zip(&mut streams).map(|(outcome, events)| outcome.read_until(events, usize::MAX));
    let (outcomes, _stages) = tokio::join!(futures::future::join_all(rests), cluster.load_standby(&standby));
    for (request, outcome) in requests.iter().zip(&outcomes) {
        cluster.check_moved_stream(request, outcome, 1, &[&chain, &standby]);
    }
    assert!(outcomes.iter().any(|outcome| outcome.wait_reasons.contains(&WaitReason::Preempted)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stream_without_another_chain_awaits_a_draining_one_and_finishes_there() {
    let mut random = ChaCha8Rng::seed_from_u64(8);
    let mut cluster = Cluster::start_nodes("llama", &mut random).await;
    let [chain, standby] = [0, 1].map(|node_index| cluster.build_chain(1, &[(node_index, 0)]));
    let stages = cluster.start_chain(&chain);
    let request = make_request(&mut random, &[], 100, 900);
    let mut events = cluster.submit_request(3, &request);
    let outcome = Outcome::default().read_until(&mut events, 1).await;
    cluster.activate_standby(&standby, &chain);
    cluster.table.send_modify(|table| table.resumable_chains[0].phase = ChainPhase::Draining);
    drop(stages);
    let load_standby = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let stage = cluster.start_stage(&standby, 0);
        stage.set_phase(ChainPhase::Draining);
        stage
    };
    let (outcome, _stage) = tokio::join!(outcome.read_until(&mut events, usize::MAX), load_standby);
    cluster.check_moved_stream(&request, &outcome, 1, &[&chain, &standby]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stream_prefers_the_loading_standby_that_has_its_pages_to_an_idle_replica() {
    let mut random = ChaCha8Rng::seed_from_u64(4);
    let mut cluster = Cluster::start_nodes("llama", &mut random).await;
    // A prompt token is estimated at 2 s.
    cluster.profile.layers[0].matrix_operations = 10_000_000_000_000;
    let [chain, replica, standby] = [0, 1, 2].map(|node_index| cluster.build_chain(1, &[(node_index, 0)]));
    let stages = cluster.start_chain(&chain);
    let request = make_request(&mut random, &[], 100, 900);
    let mut events = cluster.submit_request(3, &request);
    let outcome = Outcome::default().read_until(&mut events, 1).await;
    drop(stages);
    cluster.activate_standby(&standby, &chain);
    let _replica_stages = cluster.start_chain(&replica);
    let (outcome, _stages) = tokio::join!(outcome.read_until(&mut events, usize::MAX), cluster.load_standby(&standby));
    cluster.check_moved_stream(&request, &outcome, 1, &[&chain, &standby]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cancelled_stream_resumes_only_on_chains_of_its_plan() {
    let mut random = ChaCha8Rng::seed_from_u64(5);
    let mut cluster = Cluster::start_nodes("llama", &mut random).await;
    let [chain, replica, later] =
        [(1, 0), (1, 1), (2, 2)].map(|(epoch, node)| cluster.build_chain(epoch, &[(node, 0)]));
    let _stages = cluster.start_chain(&chain);
    let mut request = make_request(&mut random, &[], 100, 200);
    request.sampling.grammar = Some("start: /([0-9]{9};){199}/".into());
    let resume_request = |cluster: &Cluster, outcome: &Outcome| {
        let (position, tokens) = (outcome.chains.last().unwrap().0, outcome.tokens.iter().map(|token| token.id));
        cluster.routers[3].resume_request(MODEL_KEY, request.clone(), (outcome.epoch, position), tokens.collect())
    };
    let outcome = Outcome::default().read_until(&mut cluster.submit_request(3, &request), 45).await;
    let mut events = resume_request(&cluster, &outcome).unwrap();
    let outcome = outcome.read_until(&mut events, 100).await;
    drop(events);
    let _other_stages = [&replica, &later].map(|other| cluster.start_chain(other));
    cluster.remove_chain(&chain);
    let mut events = resume_request(&cluster, &outcome).unwrap();
    let outcome = outcome.read_until(&mut events, 200).await;
    // The client has the last token, and lacks only the finish reason.
    let mut events = resume_request(&cluster, &outcome).unwrap();
    let outcome = outcome.read_until(&mut events, usize::MAX).await;
    cluster.check_moved_stream(&request, &outcome, 1, &[&chain, &replica]);
    cluster.remove_chain(&replica);
    assert!(resume_request(&cluster, &outcome).is_none());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn request_that_reaches_a_chain_late_precedes_later_requests_in_its_queue() {
    let mut random = ChaCha8Rng::seed_from_u64(6);
    let cluster = Cluster::start_nodes("llama", &mut random).await;
    let read_position = async |events: &mut mpsc::Receiver<GenerationEvent>| loop {
        if let GenerationEvent::Queued { position } = events.recv().await.unwrap() {
            return position;
        }
    };
    let _stages = cluster.start_chain(&cluster.build_chain(1, &[(0, 0)]));
    let mut create_request = || make_request(&mut random, &[], 1100, 900);
    // The first request's router learns of the chain only once others queue for it.
    let (table, router_table) = watch::channel(RoutingTable { loading_models: vec![MODEL_KEY], ..Default::default() });
    let mut first_events = cluster.routers[1].with_table(router_table).start_request(MODEL_KEY, create_request());
    assert_eq!(read_position(&mut first_events).await, 0);
    let mut later_streams = vec![cluster.submit_request(1, &create_request())];
    while read_position(later_streams.last_mut().unwrap()).await < 5 {
        later_streams.push(cluster.submit_request(1, &create_request()));
    }
    table.send_replace(cluster.table.borrow().clone());
    assert_eq!(read_position(&mut first_events).await, 1);
}

/// Returns once the request is in a queue.
async fn queue_request(cluster: &Cluster, request: &GenerationRequest) -> mpsc::Receiver<GenerationEvent> {
    let mut events = cluster.submit_request(3, request);
    assert!(matches!(events.recv().await, Some(GenerationEvent::Queued { position: 1.. })));
    events
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn accepted_request_waits_for_room_in_the_queue_of_the_next_chain_and_evicts_none() {
    let mut random = ChaCha8Rng::seed_from_u64(9);
    let mut cluster = Cluster::start_limited_nodes("llama", Some(0), &mut random).await;
    let chains =
        [0, 1].map(|index| Arc::new(Chain { slot_count: 1, ..Chain::clone(&cluster.build_chain(1, &[(index, 0)])) }));
    let (request, mut streams, mut stages, mut guards) =
        (make_request(&mut random, &[], 5, 1), Vec::new(), Vec::new(), Vec::new());
    for (index, queued_count) in [(0, 1), (1, 128)] {
        cluster.table.send_modify(|table| table.routes.clear());
        stages.push(cluster.start_chain(&chains[index]));
        stages[index][0].watch_status().wait_for(|status| status.is_linked).await.unwrap();
        // The first request keeps the slot while the compute thread is blocked.
        let ((guard, blocker), compute) = (std::sync::mpsc::channel::<()>(), cluster.compute_threads[index].clone());
        guards.push(guard);
        futures::FutureExt::now_or_never(compute.run_task(move |_| blocker.recv()));
        streams.push(cluster.submit_request(3, &request));
        streams.last_mut().unwrap().recv().await;
        for _ in 0..queued_count {
            streams.push(queue_request(&cluster, &request).await);
        }
    }
    let outcomes = Vec::from_iter(streams.into_iter().map(|events| tokio::spawn(collect_outcome(events))));
    stages[0][0].set_phase(ChainPhase::Draining);
    tokio::time::sleep(Duration::from_secs(1)).await;
    drop(guards);
    let expected = cluster.generate_expected(&request);
    for outcome in outcomes {
        assert_eq!(outcome.await.unwrap().tokens, expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promoted_flex_request_runs_beside_another_user() {
    let mut random = ChaCha8Rng::seed_from_u64(10);
    let mut cluster = Cluster::start_nodes("llama", &mut random).await;
    let stages = cluster.start_chain(&cluster.build_chain(1, &[(0, 0)]));
    let mut status = stages[0].watch_status();
    status.wait_for(|status| status.is_linked).await.unwrap();
    let (guard, blocker) = std::sync::mpsc::channel::<()>();
    futures::FutureExt::now_or_never(cluster.compute_threads[0].run_task(move |_| blocker.recv()));
    let mut other_events = cluster.submit_request(3, &make_request(&mut random, &[], 5, 1));
    other_events.recv().await;
    let request = GenerationRequest { is_flex: true, user_key: 7, ..make_request(&mut random, &[], 5, 3) };
    let events = queue_request(&cluster, &request).await;
    cluster.routers[3].promote_flex_requests();
    let start = status.wait_for(|status| status.load.running_count == 2);
    tokio::time::timeout(Duration::from_secs(30), start).await.unwrap().unwrap();
    drop(guard);
    assert_eq!(collect_outcome(events).await.tokens, cluster.generate_expected(&request));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promoted_flex_request_outlasts_its_eviction_from_a_full_queue() {
    let mut random = ChaCha8Rng::seed_from_u64(11);
    let mut cluster = Cluster::start_limited_nodes("llama", Some(0), &mut random).await;
    let chain = Arc::new(Chain { slot_count: 1, ..Chain::clone(&cluster.build_chain(1, &[(0, 0)])) });
    let stages = cluster.start_chain(&chain);
    let mut status = stages[0].watch_status();
    status.wait_for(|status| status.is_linked).await.unwrap();
    let (guard, blocker) = std::sync::mpsc::channel::<()>();
    futures::FutureExt::now_or_never(cluster.compute_threads[0].run_task(move |_| blocker.recv()));
    let request = make_request(&mut random, &[], 5, 1);
    let mut streams = vec![cluster.submit_request(3, &request)];
    streams[0].recv().await;
    for _ in 0..127 {
        streams.push(queue_request(&cluster, &request).await);
    }
    streams.push(queue_request(&cluster, &GenerationRequest { is_flex: true, ..request.clone() }).await);
    cluster.routers[3].promote_flex_requests();
    // The count omits flex requests.
    let promotion = status.wait_for(|status| status.load.queued_count == 128);
    tokio::time::timeout(Duration::from_secs(30), promotion).await.unwrap().unwrap();
    // Another user's request evicts the newest of the full queue, which is the promoted one.
    streams.push(queue_request(&cluster, &GenerationRequest { user_key: 7, ..request.clone() }).await);
    drop(guard);
    let expected = cluster.generate_expected(&request);
    for outcome in futures::future::join_all(streams.into_iter().map(collect_outcome)).await {
        assert_eq!(outcome.tokens, expected, "{:?}", outcome.end);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stream_fails_beside_a_chain_of_a_later_plan_or_of_another_history() {
    for (other_epoch, plan_epochs) in [(3, vec![2, 3]), (1, vec![1, 3])] {
        let mut random = ChaCha8Rng::seed_from_u64(3);
        let cluster = Cluster::start_nodes("llama", &mut random).await;
        let chain = cluster.build_chain(2, &[(0, 0)]);
        let stages = cluster.start_chain(&chain);
        let mut events = cluster.submit_request(3, &make_request(&mut random, &[], 10, 1900));
        let outcome = Outcome::default().read_until(&mut events, 1).await;
        drop(stages);
        cluster.table.send_modify(|table| table.plan_epochs = plan_epochs);
        let _stages = cluster.start_chain(&cluster.build_chain(other_epoch, &[(1, 0)]));
        cluster.remove_chain(&chain);
        let outcome = outcome.read_until(&mut events, usize::MAX).await;
        assert!(
            matches!(outcome.end, Some(GenerationEvent::Failed(GenerationError::ChainFailed(_)))),
            "{:?}",
            outcome.end
        );
        assert_eq!(outcome.chains, [(chain.compute_id(), 0)]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stream_that_waits_on_a_full_chain_moves_to_a_listed_one_that_gets_room() {
    let mut random = ChaCha8Rng::seed_from_u64(5);
    let mut cluster = Cluster::start_nodes("llama", &mut random).await;
    let [chain, standby, replica] = [0, 1, 2].map(|node_index| cluster.build_chain(1, &[(node_index, 0)]));
    let standby = Arc::new(Chain { slot_count: 1, ..Chain::clone(&standby) });
    let stages = cluster.start_chain(&chain);
    let requests = [(); 2].map(|()| make_request(&mut random, &[], 1100, 900));
    let mut streams = requests.each_ref().map(|request| cluster.submit_request(3, request));
    let outcomes =
        futures::future::join_all(streams.iter_mut().map(|events| Outcome::default().read_until(events, 1))).await;
    // The standby computes nothing, so its one slot stays occupied.
    let ((blockade, release), compute) = (std::sync::mpsc::channel::<()>(), cluster.compute_threads[1].clone());
    tokio::spawn(async move { compute.run_task(move |_| release.recv()).await });
    cluster.activate_standby(&standby, &chain);
    drop(stages);
    let rests = outcomes.into_iter().zip(&mut streams).map(|(outcome, events)| outcome.read_until(events, usize::MAX));
    let add_replica = async {
        let standby_stages = cluster.load_standby(&standby).await;
        standby_stages[0].watch_status().wait_for(|status| status.load.running_count == 1).await.unwrap();
        let replica_stages = cluster.load_standby(&replica).await;
        let mut status = replica_stages[0].watch_status();
        let arrival =
            tokio::time::timeout(Duration::from_secs(30), status.wait_for(|status| status.load.running_count > 0));
        assert!(arrival.await.is_ok(), "no stream has left the full chain");
        drop(blockade);
        (standby_stages, replica_stages)
    };
    let (outcomes, _stages) = tokio::join!(futures::future::join_all(rests), add_replica);
    for (request, outcome) in requests.iter().zip(&outcomes) {
        let has_waited = outcome.wait_reasons.contains(&WaitReason::Preempted);
        cluster.check_moved_stream(request, outcome, 1, &[&chain, if has_waited { &replica } else { &standby }]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retry_drafts_from_the_output_that_a_silent_first_stage_has_copied_to_its_standby() {
    let mut random = ChaCha8Rng::seed_from_u64(6);
    let mut cluster = Cluster::start_nodes("llama", &mut random).await;
    let [chain, standby] = [0, 1].map(|node_index| cluster.build_chain(1, &[(node_index, 0)]));
    cluster.table.send_modify(|table| table.retry_nodes = [standby.stages[0].node].into());
    let (_stages, request) = (cluster.start_chain(&chain), make_request(&mut random, &[], 100, 1000));
    // This client stops reading, so its request stays open.
    let mut events = cluster.submit_request(0, &request);
    Outcome::default().read_until(&mut events, 800).await;
    tokio::time::sleep(Duration::from_secs(4)).await;
    cluster.remove_chain(&chain);
    let _standby_stages = cluster.start_chain(&standby);
    let retry = collect_outcome(cluster.submit_request(2, &request)).await;
    cluster.check_moved_stream(&request, &retry, 1, &[&standby]);
    let decoded_count = cluster.hosts[1].get_counters().decode_token_count;
    assert!(decoded_count < 208, "the retry decoded {decoded_count} of 1000 tokens");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stage_reads_a_segment_from_its_own_disk_and_a_backup_until_the_source_deletes_it() {
    let cluster = Cluster::start_nodes("llama", &mut ChaCha8Rng::seed_from_u64(7)).await;
    let (format, [source, backup, stage, ..]) = (get_page_format(MODEL_HASH), &cluster.page_services[..]) else {
        panic!()
    };
    let key = format.derive_root_key(Default::default()).derive_segment(&[1, 2]);
    let (bytes, stamp) = (Vec::from_iter(0..40), WriteStamp { generation: 0, used_at: std::time::SystemTime::now() });
    stage.get_store().write_page(&key, 0..1, &mut bytes[..10].to_vec(), stamp);
    source.get_store().write_page(&key, 1..4, &mut bytes[10..].to_vec(), stamp);
    for (service, index, purpose) in [(backup, 0, CopyPurpose::Backup), (stage, 1, CopyPurpose::Serving)] {
        service.set_sources(format, [((cluster.transports[index].get_node_id(), purpose), (0..3).collect())].into());
    }
    let wait_for_backup = async |has_copy: bool| {
        for _ in 0..3000 {
            if (backup.get_status().stored_bytes > 0) == has_copy {
                return;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        panic!("has_copy did not become {has_copy}");
    };
    wait_for_backup(true).await;
    let reader = PageReader::new(stage.clone(), 0..3, 640);
    assert_eq!(reader.read_segment(&reader.locate_segments(&[key]).await, key, 30).await.unwrap(), bytes[..30]);
    source.get_store().delete_segments(&[key], 1..4);
    wait_for_backup(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn standby_without_copies_computes_the_prompt_again_only_in_the_stages_that_need_it() {
    for (lost_index, prompt_length) in [(0, 500), (1, 500), (2, 70)] {
        let mut random = ChaCha8Rng::seed_from_u64(lost_index as u64);
        let mut cluster = Cluster::start_nodes("qwen3moe", &mut random).await;
        let mut placement = [(0, 0), (1, 3), (2, 5)];
        let chain = cluster.build_chain(1, &placement);
        placement[lost_index].0 = 3;
        let (standby, stages) = (cluster.build_chain(1, &placement), cluster.start_chain(&chain));
        let request = make_request(&mut random, &[], prompt_length, 900);
        let mut events = cluster.submit_request(3, &request);
        let outcome = Outcome::default().read_until(&mut events, 1).await;
        cluster.activate_standby(&standby, &chain);
        drop(stages);
        let (outcome, _stages) =
            tokio::join!(outcome.read_until(&mut events, usize::MAX), cluster.load_standby(&standby));
        cluster.check_moved_stream(&request, &outcome, 1, &[&chain, &standby]);
        // A lost last stage needs the retained rows to skip any layer.
        let hits = cluster.page_services[placement[0].0].get_status().hits;
        assert!(hits.replayed_tokens >= prompt_length as u64 / 64 * 64, "stage {lost_index}: {hits:?}");
    }
}

impl Cluster {
    /// Tells every node that the stages of `chain` at `stage_indexes` have its pages.
    fn set_page_location(&self, chain: &Chain, stage_indexes: &[usize]) {
        let list_sections = |stage: &Stage| {
            let snapshot_sections = self.profile.list_snapshot_sections(stage.get_layers(), stage.share);
            self.profile
                .list_page_sections(stage.get_layers(), stage.share)
                .into_iter()
                .chain(snapshot_sections)
                .collect()
        };
        let stages = stage_indexes.iter().map(|&index| &chain.stages[index]);
        let nodes = Vec::from_iter(stages.map(|stage| (stage.node, list_sections(stage))));
        for service in &self.page_services {
            let (id, nodes) = (chain.compute_id(), nodes.clone());
            service.set_chain_locator(Box::new(move |other| {
                (other == id).then(|| (get_page_format(MODEL_HASH), nodes.clone()))
            }));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stream_that_moves_to_a_replica_reads_its_pages_and_computes_only_the_lost_layers() {
    for stage_indexes in [&[0, 1][..], &[1]] {
        let mut random = ChaCha8Rng::seed_from_u64(9);
        let mut cluster = Cluster::start_nodes("qwen3moe", &mut random).await;
        let (chain, replica) = (cluster.build_chain(1, &[(0, 0), (1, 3)]), cluster.build_chain(1, &[(2, 0), (3, 5)]));
        cluster.set_page_location(&chain, stage_indexes);
        let stages = cluster.start_chain(&chain);
        let request = make_request(&mut random, &[], 700, 900);
        let mut events = cluster.submit_request(3, &request);
        let outcome = Outcome::default().read_until(&mut events, 45).await;
        cluster.remove_chain(&chain);
        cluster.table.send_modify(|table| {
            table.resumable_chains.push(ResumableChain {
                chain: replica.compute_id(),
                model: MODEL_HASH,
                context_tokens: CONTEXT_TOKENS,
                phase: ChainPhase::Pending,
                predecessor: None,
                first_node: replica.stages[0].node,
                broken_since: None,
                has_absent_node: false,
            })
        });
        drop(stages);
        let (outcome, _stages) =
            tokio::join!(outcome.read_until(&mut events, usize::MAX), cluster.load_standby(&replica));
        cluster.check_moved_stream(&request, &outcome, 1, &[&chain, &replica]);
        let hits = cluster.page_services[2].get_status().hits;
        let token_count = if stage_indexes.len() == 2 { hits.peer_tokens } else { hits.replayed_tokens };
        assert!(token_count >= 640, "{stage_indexes:?}: {hits:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn follow_up_of_a_broken_or_overloaded_chain_reads_its_pages_on_a_replica() {
    for (architecture, is_broken) in [("llama", true), ("llama", false), ("qwen35moe", true)] {
        let mut random = ChaCha8Rng::seed_from_u64(10);
        let mut cluster = Cluster::start_limited_nodes(architecture, Some(0), &mut random).await;
        let (chain, replica) = (cluster.build_chain(1, &[(0, 0), (1, 3)]), cluster.build_chain(1, &[(2, 0), (3, 5)]));
        cluster.set_page_location(&chain, &[0, 1]);
        // A chain makes no offer until its stages are linked, so the replica answers once before it leaves the routes.
        let _replica_stages = cluster.start_chain(&replica);
        let probe = GenerationRequest { conversation_key: 30, ..make_request(&mut random, &[], 10, 1) };
        collect_outcome(cluster.submit_request(0, &probe)).await;
        let replica_route = cluster.table.borrow().routes[0];
        cluster.table.send_modify(|table| table.routes.clear());
        let _stages = cluster.start_chain(&chain);
        let request = make_request(&mut random, &[], 700, 5);
        let output = collect_outcome(cluster.submit_request(0, &request)).await.tokens;
        let history = Vec::from_iter(request.prompt.iter().copied().chain(output.iter().map(|token| token.id)));
        tokio::time::sleep(Duration::from_secs(1)).await;
        let mut other_streams = Vec::new();
        for conversation_key in (10..22).filter(|_| !is_broken) {
            let other = GenerationRequest { conversation_key, ..make_request(&mut random, &[], 10, 2000) };
            other_streams.push(cluster.submit_request(0, &other));
            other_streams.last_mut().unwrap().recv().await.unwrap();
        }
        cluster.table.send_modify(|table| {
            table.routes[0].is_broken = is_broken;
            table.routes.push(replica_route);
        });
        let follow_up = GenerationRequest { is_follow_up: true, ..make_request(&mut random, &history, 20, 5) };
        let outcome = collect_outcome(cluster.submit_request(0, &follow_up)).await;
        cluster.check_moved_stream(&follow_up, &outcome, 1, &[&replica]);
        assert!(outcome.cached_tokens >= 630, "{architecture}, {is_broken}: {} cached tokens", outcome.cached_tokens);
    }
}
