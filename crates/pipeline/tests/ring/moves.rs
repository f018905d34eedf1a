//! Streams that continue on another chain of their plan.

use super::*;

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
    let move_time = tokio::time::timeout(Duration::from_secs(4), status.wait_for(|status| status.running_count > 0));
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
