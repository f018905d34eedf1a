//! The client's node: pins a request to one chain, relays its events, and resumes it after an outage of that chain.

mod relay;

use crate::{
    ring::heartbeat::{SILENCE_TIMEOUT, limit_time, read_within},
    routing::{
        chain_selection::{MAX_ROUND_COUNT, ROUND_SIZE, rank_routes, select_estimate},
        open_streams::OpenStreams,
        request_server::RouterMessage,
        retry_drafts::RetryDrafts,
    },
    scheduler::{ChainEstimate, find_finish_reason},
    stage::leases::ABSENCE_TIMEOUT,
};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use layerpool_transport::{Connection, Service, Transport, write_message};
use layerpool_types::{
    CacheScope, ChainId, ContentHash, GenerationError, GenerationEvent, GenerationRequest, NodeId, WaitReason,
};
use relay::Relay;
use std::{borrow::Cow, io, sync::Arc, time::Duration};
use tokio::{
    sync::{Semaphore, mpsc, watch},
    time::{Instant, sleep, timeout, timeout_at},
};

/// Requests that may be open on one node.
const MAX_REQUEST_COUNT: usize = 1024;
/// How long a request waits for a chain while none is being loaded.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a request waits for a chain at all. Time in a chain's queue does not count. It covers a drain of 30
/// minutes that must precede the loading.
const LOADING_TIMEOUT: Duration = Duration::from_secs(45 * 60);
/// How long a request waits for its broken chain while no node is absent. A restarted workstation needs minutes to load.
const RELINK_TIMEOUT: Duration = Duration::from_secs(10 * 60);
/// How long the other estimates of a round are awaited after the first.
const OFFER_GRACE_PERIOD: Duration = Duration::from_millis(500);
/// How often a queued request looks for a free slot on other chains.
const QUEUE_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// An active chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub chain: ChainId,
    pub model: ContentHash,
    pub first_node: NodeId,
    /// Broken chains are tried only when there is no other, since they may have relinked.
    pub is_broken: bool,
}

/// A chain that no repair replaces, so that its streams may outlast an outage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResumableChain {
    pub chain: ChainId,
    pub first_node: NodeId,
    pub broken_since: Option<Instant>,
    pub has_absent_node: bool,
}

impl ResumableChain {
    fn get_outage_timeout(&self) -> Duration {
        if self.has_absent_node { ABSENCE_TIMEOUT } else { RELINK_TIMEOUT }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RoutingTable {
    pub routes: Vec<Route>,
    pub resumable_chains: Vec<ResumableChain>,
    /// The models of the committed chains that are still loading.
    pub loading_models: Vec<ContentHash>,
    /// What the cluster is waiting for.
    pub explanation: String,
}

impl RoutingTable {
    pub fn find_resumable(&self, chain: ChainId) -> Option<&ResumableChain> {
        self.resumable_chains.iter().find(|resumable| resumable.chain == chain)
    }

    /// Whether chains are active, and no active or loading one has `model`.
    fn has_replaced_model(&self, model: ContentHash) -> bool {
        !self.routes.is_empty() && list_routes(self, model).is_empty() && !self.loading_models.contains(&model)
    }
}

#[derive(Clone)]
pub struct Router {
    transport: Transport,
    table: watch::Receiver<RoutingTable>,
    permits: Arc<Semaphore>,
    retry_drafts: Arc<RetryDrafts>,
    open_streams: OpenStreams,
}

impl Router {
    pub fn new(transport: Transport, table: watch::Receiver<RoutingTable>) -> Self {
        let open_streams = OpenStreams::start_service(&transport);
        Self {
            transport,
            table,
            open_streams,
            permits: Arc::new(Semaphore::new(MAX_REQUEST_COUNT)),
            retry_drafts: Arc::default(),
        }
    }

    /// Runs `request` on a chain of the model whose manifest hash is `model`. Dropping the receiver cancels it.
    pub fn start_request(&self, model: ContentHash, request: GenerationRequest) -> mpsc::Receiver<GenerationEvent> {
        let (client, events) = mpsc::channel(64);
        let router = self.clone();
        tokio::spawn(async move {
            tokio::select! {
                // A connected request sees its cancellation first, and releases its lease.
                biased;
                result = router.run_request(model, &request, client.clone()) => if let Err(error) = result {
                    _ = client.send(GenerationEvent::Failed(error)).await;
                },
                () = client.closed() => {}
            }
        });
        events
    }

    /// Asks the chain of `epoch` that has `tokens` in memory to store their last page, so that they are found on disk.
    pub fn store_prefix(&self, epoch: u64, scope: CacheScope, conversation_key: u64, tokens: Vec<u32>) {
        let (router, mut routes) = (self.clone(), self.table.borrow().routes.clone());
        routes.retain(|route| route.chain.epoch == epoch);
        rank_routes(&mut routes, scope, conversation_key);
        // `select_chain` considers no others.
        routes.truncate(ROUND_SIZE * MAX_ROUND_COUNT);
        tokio::spawn(async move {
            let send_message = async |route: Route| {
                let mut connection = router.connect_node(route.first_node).await?;
                let message = RouterMessage::StorePrefix { chain: route.chain, scope, tokens: Cow::Borrowed(&tokens) };
                limit_time(SILENCE_TIMEOUT, write_message(&mut connection, &message)).await?;
                read_within::<()>(&mut connection, SILENCE_TIMEOUT).await
            };
            join_all(routes.into_iter().map(send_message)).await;
        });
    }

    /// Forgets the output of interrupted requests.
    pub fn clear_cache(&self) {
        self.retry_drafts.clear_entries();
    }

    /// Until its first token, a request moves to any chain of its model whenever its own fails.
    async fn run_request(
        &self,
        model: ContentHash,
        request: &GenerationRequest,
        client: mpsc::Sender<GenerationEvent>,
    ) -> Result<(), GenerationError> {
        let _permit = self.permits.try_acquire().map_err(|_| GenerationError::QueueFull)?;
        let mut relay =
            Relay::new(request, client, self.retry_drafts.start_recording(request), self.open_streams.open_stream());
        let (mut tables, mut has_reported_wait) = (self.table.clone(), false);
        let arrival_time = Instant::now();
        let (mut loading_seen_at, mut outage_seen_at) = (arrival_time, arrival_time);
        loop {
            let Err(error) = self.run_attempt(model, &mut relay).await else { return Ok(()) };
            if let Some(chain) = relay.chain.filter(|_| !relay.output.tokens.is_empty()) {
                return self.resume_stream(chain, &mut relay, error).await;
            }
            relay.stream.set_chain(None);
            if relay.chain.is_some() && is_outage(&error) {
                relay.begin_outage().await;
            }
            if !is_outage(&error) || relay.has_too_many_outages() {
                return Err(error);
            }
            let table = tables.borrow_and_update().clone();
            if table.has_replaced_model(model) {
                return Err(GenerationError::ModelChanged);
            }
            // Without an active chain, a loading one of another model may be waiting for the memory of a draining one.
            if table.loading_models.contains(&model) || table.routes.is_empty() && !table.loading_models.is_empty() {
                loading_seen_at = Instant::now();
                if !std::mem::replace(&mut has_reported_wait, true) {
                    _ = relay.client.send(GenerationEvent::Queued { position: 0 }).await;
                    _ = relay.client.send(GenerationEvent::Waiting(WaitReason::ModelLoading)).await;
                }
            }
            let waiting_since = relay.outage_start.borrow().unwrap_or(arrival_time);
            let may_return = |chain: &ResumableChain| match relay.chain == Some(chain.chain) {
                true => waiting_since.elapsed() < chain.get_outage_timeout(),
                false => chain.broken_since.is_some_and(|start| start.elapsed() < ABSENCE_TIMEOUT),
            };
            let awaits_chain = table.resumable_chains.iter().any(may_return);
            if awaits_chain {
                outage_seen_at = Instant::now();
            }
            // A chain that has just returned gets a full timeout, since the last attempt may have preceded its return.
            let has_intact_chain = list_routes(&table, model).iter().any(|route| !route.is_broken);
            let timeout_start = if has_intact_chain { outage_seen_at } else { arrival_time };
            let is_unavailable =
                !awaits_chain && timeout_start.max(loading_seen_at).max(waiting_since).elapsed() > UNAVAILABLE_TIMEOUT;
            if is_unavailable || waiting_since.elapsed() > LOADING_TIMEOUT {
                let reason =
                    if has_intact_chain { "this node cannot reach a linked chain" } else { &table.explanation };
                return Err(GenerationError::Unavailable(reason.into()));
            }
            _ = timeout(RETRY_DELAY, tables.changed()).await;
        }
    }

    /// Continues a stream whose connection has ended with `error`, on its own `chain` only.
    async fn resume_stream(
        &self,
        chain: ChainId,
        relay: &mut Relay<'_>,
        mut error: GenerationError,
    ) -> Result<(), GenerationError> {
        let expiry = self.wait_for_expiry(chain, relay.outage_start.subscribe());
        let reconnect = async {
            loop {
                if let Some(reason) = find_finish_reason(relay.request, &relay.output.tokens) {
                    relay.output.is_finished = true;
                    _ = relay.client.send(GenerationEvent::Finished(reason)).await;
                    return Ok(());
                }
                relay.begin_outage().await;
                if !is_outage(&error) || relay.has_too_many_outages() {
                    return Err(error);
                }
                sleep(RETRY_DELAY).await;
                let first_node = self.table.borrow().find_resumable(chain).map(|chain| chain.first_node);
                if let Some(node) = first_node
                    && let Ok(connection) = self.connect_node(node).await
                {
                    let Err(next_error) = relay.run_connection(chain, connection).await else { return Ok(()) };
                    error = next_error;
                }
            }
        };
        tokio::select! {
            error = expiry => Err(error),
            result = reconnect => result,
        }
    }

    /// Returns when `chain` is replaced during an outage, or an outage has lasted too long.
    async fn wait_for_expiry(
        &self,
        chain: ChainId,
        mut outage_starts: watch::Receiver<Option<Instant>>,
    ) -> GenerationError {
        let mut tables = self.table.clone();
        loop {
            let Ok(Some(start)) = outage_starts.wait_for(Option::is_some).await.map(|start| *start) else {
                return std::future::pending().await;
            };
            let Some(outage_timeout) =
                tables.borrow_and_update().find_resumable(chain).map(ResumableChain::get_outage_timeout)
            else {
                return GenerationError::ChainFailed("a stage was lost, and the chain is being replaced".into());
            };
            if start.elapsed() > outage_timeout {
                return GenerationError::ChainFailed(format!("a stage did not return within {outage_timeout:?}"));
            }
            tokio::select! {
                Ok(()) = tables.changed() => {}
                () = sleep(RETRY_DELAY) => {}
            }
        }
    }

    async fn run_attempt(&self, model: ContentHash, relay: &mut Relay<'_>) -> Result<(), GenerationError> {
        let mut table = self.table.clone();
        let routes = list_routes(&table.borrow_and_update(), model);
        // A connection to a silent node takes seconds to fail, and its replacement may be active before then.
        let selection = tokio::select! {
            selection = self.select_chain(routes.clone(), relay.request) => selection,
            _ = table.wait_for(|table| {
                let current = list_routes(table, model);
                !current.iter().any(|route| routes.contains(route))
            }) => None,
        };
        let (mut chain, mut connection) =
            selection.ok_or_else(|| GenerationError::Unavailable("no chain answered".into()))?;
        loop {
            let mut outage_starts = relay.outage_start.subscribe();
            let expiry = async move {
                // An outage that precedes this attempt is not one of this connection.
                _ = outage_starts.changed().await;
                self.wait_for_expiry(chain, outage_starts).await
            };
            (chain, connection) = tokio::select! {
                error = expiry => return Err(error),
                other = self.find_free_slot((model, chain), relay.request, relay.queue_position.subscribe()) => other,
                result = relay.run_connection(chain, connection) => return result,
            };
        }
    }

    /// Returns another chain that has had slots to spare while the request was in the queue of `chain`. Only as many
    /// requests from the front of a queue move as there are free slots, and no follow-up leaves its cache.
    async fn find_free_slot(
        &self,
        (model, chain): (ContentHash, ChainId),
        request: &GenerationRequest,
        queue_position: watch::Receiver<u32>,
    ) -> (ChainId, Connection) {
        loop {
            sleep(QUEUE_CHECK_INTERVAL).await;
            let mut routes = list_routes(&self.table.borrow(), model);
            routes.retain(|route| route.chain != chain && *queue_position.borrow() > 0);
            rank_routes(&mut routes, request.cache_scope, request.conversation_key);
            for &route in routes.iter().take(ROUND_SIZE) {
                if let Ok((other, connection, Some(estimate))) = self.request_estimate(route, request).await
                    && (estimate.holds_conversation || !request.is_follow_up)
                    && (1..=estimate.slot_count.saturating_sub(estimate.request_count))
                        .contains(&queue_position.borrow())
                {
                    return (other, connection);
                }
            }
        }
    }

    async fn select_chain(&self, mut routes: Vec<Route>, request: &GenerationRequest) -> Option<(ChainId, Connection)> {
        if let [route] = routes[..] {
            return Some((route.chain, self.connect_node(route.first_node).await.ok()?));
        }
        rank_routes(&mut routes, request.cache_scope, request.conversation_key);
        let (mut estimates, mut connections) = (Vec::new(), Vec::new());
        for round in routes.chunks(ROUND_SIZE).take(MAX_ROUND_COUNT) {
            let mut answers: FuturesUnordered<_> =
                round.iter().map(|&route| self.request_estimate(route, request)).collect();
            let mut deadline = Instant::now() + SILENCE_TIMEOUT;
            while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
                if let Ok((chain, connection, Some(estimate))) = answer {
                    estimates.push(estimate);
                    connections.push((chain, connection));
                    deadline = deadline.min(Instant::now() + OFFER_GRACE_PERIOD);
                }
            }
            if estimates.iter().any(|estimate| estimate.ends_search(request.is_follow_up)) {
                break;
            }
        }
        Some(connections.swap_remove(select_estimate(&estimates, request.max_tokens)?))
    }

    async fn connect_node(&self, node: NodeId) -> io::Result<Connection> {
        limit_time(SILENCE_TIMEOUT, self.transport.connect_to_node(node, Service::Requests)).await
    }

    async fn request_estimate(
        &self,
        route: Route,
        request: &GenerationRequest,
    ) -> io::Result<(ChainId, Connection, Option<ChainEstimate>)> {
        let mut connection = self.connect_node(route.first_node).await?;
        let message = RouterMessage::EstimateRequest {
            chain: route.chain,
            scope: request.cache_scope,
            prompt: Cow::Borrowed(&request.prompt),
            conversation_key: request.conversation_key,
            is_follow_up: request.is_follow_up,
        };
        write_message(&mut connection, &message).await?;
        let estimate = read_within(&mut connection, SILENCE_TIMEOUT).await?;
        Ok((route.chain, connection, estimate))
    }
}

fn list_routes(table: &RoutingTable, model: ContentHash) -> Vec<Route> {
    let routes = table.routes.iter().copied().filter(|route| route.model == model);
    let (broken, intact): (Vec<Route>, Vec<Route>) = routes.partition(|route| route.is_broken);
    if intact.is_empty() { broken } else { intact }
}

fn is_outage(error: &GenerationError) -> bool {
    matches!(error, GenerationError::ChainFailed(_) | GenerationError::Unavailable(_))
}
