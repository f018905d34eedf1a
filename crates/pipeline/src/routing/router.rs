//! The client's node: sends a request to one chain, relays its events, and continues it after an outage.

mod continuation;
mod relay;

use crate::{
    ring::heartbeat::{SILENCE_TIMEOUT, limit_time},
    routing::{
        chain_selection::{MAX_ROUND_COUNT, ROUND_SIZE, rank_routes, select_estimate},
        name_resolver::NameResolver,
        open_streams::OpenStreams,
        output_copies::send_outputs,
        request_server::{RouterMessage, StreamMessage, exchange_message},
        retry_drafts::RetryDrafts,
        table::{ResumableChain, Route, RoutingTable},
    },
    scheduler::{ChainEstimate, find_finish_reason},
};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use layerpool_transport::{Connection, Service, Transport};
use layerpool_types::{ChainId, GenerationError, GenerationEvent, GenerationRequest, ModelKey, NodeId, WaitReason};
use relay::{MAX_PAGE_CHAIN_COUNT, Relay};
use std::{borrow::Cow, io, sync::Arc, time::Duration};
use tokio::{
    sync::{Notify, Semaphore, mpsc, watch},
    time::{Instant, sleep, timeout, timeout_at},
};

/// Requests that may be open on one node. The API admits fewer, which leaves room for those of jobs.
const MAX_REQUEST_COUNT: usize = 4096;
/// How long a request waits for a chain while none is being loaded.
pub(crate) const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a request waits for a chain at all. Time in a chain's queue does not count. It covers a drain of 30
/// minutes that must precede the loading.
pub(crate) const LOADING_TIMEOUT: Duration = Duration::from_secs(45 * 60);
/// How long the other estimates of a round are awaited after the first.
const OFFER_GRACE_PERIOD: Duration = Duration::from_millis(500);
/// How often a queued request looks for a free slot on other chains.
const QUEUE_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// Between the attempts of an accepted request to enter a full queue.
const FULL_QUEUE_DELAY: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// A chain that would take a request on `connection`.
struct Offer {
    chain: ChainId,
    connection: Connection,
    estimate: ChainEstimate,
}

impl Offer {
    fn select_best(mut offers: Vec<Self>, max_tokens: u32) -> Option<Self> {
        let estimates = Vec::from_iter(offers.iter().map(|offer| offer.estimate));
        Some(offers.swap_remove(select_estimate(&estimates, max_tokens)?))
    }
}

#[derive(Clone)]
pub struct Router {
    transport: Transport,
    table: watch::Receiver<RoutingTable>,
    permits: Arc<Semaphore>,
    retry_drafts: Arc<RetryDrafts>,
    open_streams: OpenStreams,
    name_resolver: NameResolver,
    promotion: Arc<Notify>,
}

impl Router {
    pub fn new(transport: Transport, table: watch::Receiver<RoutingTable>) -> Self {
        let open_streams = OpenStreams::start_service(&transport);
        let retry_drafts = Arc::<RetryDrafts>::default();
        tokio::spawn(send_outputs(transport.clone(), table.clone(), retry_drafts.clone()));
        Self {
            transport,
            table,
            open_streams,
            permits: Arc::new(Semaphore::new(MAX_REQUEST_COUNT)),
            retry_drafts,
            name_resolver: NameResolver::default(),
            promotion: Arc::default(),
        }
    }

    /// A waiting request then ends with `ModelChanged` once its name selects another model in `name_resolver`.
    pub fn with_name_resolver(self, name_resolver: NameResolver) -> Self {
        Self { name_resolver, ..self }
    }

    /// A router for other chains, which shares this one's limits and streams.
    pub fn with_table(&self, table: watch::Receiver<RoutingTable>) -> Self {
        Self { table, ..self.clone() }
    }

    /// Runs `request` on a chain of `model`. Dropping the receiver cancels it.
    pub fn start_request(&self, model: ModelKey, request: GenerationRequest) -> mpsc::Receiver<GenerationEvent> {
        self.spawn_request(move |router, client| async move { router.run_request(model, &request, client).await })
    }

    /// Continues a cancelled request after its `tokens`, the last of which came from `chain` under the plan `epoch`.
    /// Returns `None` if no chain of that plan is left.
    pub fn resume_request(
        &self,
        model: ModelKey,
        request: GenerationRequest,
        (epoch, chain): (u64, ChainId),
        tokens: Vec<u32>,
    ) -> Option<mpsc::Receiver<GenerationEvent>> {
        let is_listed = |other: &ResumableChain| other.model == model.hash && other.chain.is_listed_by(epoch);
        self.table.borrow().resumable_chains.iter().any(is_listed).then_some(())?;
        Some(self.spawn_request(move |router, client| async move {
            let _permit = router.permits.try_acquire().map_err(|_| GenerationError::QueueFull)?;
            let mut relay = router.create_relay(&request, client);
            relay.restore_output(epoch, chain, &tokens);
            let connection = match find_finish_reason(&request, &tokens) {
                Some(_) => None,
                None => router.reconnect_chain(chain).await,
            };
            router.run_with_moves((model, chain), connection, &mut relay).await
        }))
    }

    /// A failure of `run_request` becomes the last event.
    fn spawn_request<F: Future<Output = Result<(), GenerationError>> + Send + 'static>(
        &self,
        run_request: impl FnOnce(Self, mpsc::Sender<GenerationEvent>) -> F,
    ) -> mpsc::Receiver<GenerationEvent> {
        let (client, events) = mpsc::channel(64);
        let request = run_request(self.clone(), client.clone());
        tokio::spawn(async move {
            tokio::select! {
                // A connected request sees its cancellation first, and releases its lease.
                biased;
                result = request => if let Err(error) = result {
                    _ = client.send(GenerationEvent::Failed(error)).await;
                },
                () = client.closed() => {}
            }
        });
        events
    }

    fn create_relay<'a>(&'a self, request: &'a GenerationRequest, client: mpsc::Sender<GenerationEvent>) -> Relay<'a> {
        Relay::new(request, client, self.retry_drafts.start_recording(request), self.open_streams.open_stream())
    }

    /// Asks the chain of the plan `epoch` that has `tokens` in memory to store their last page, so that the disk has them.
    pub fn store_prefix(&self, epoch: u64, request: &GenerationRequest, tokens: Vec<u32>) {
        let &GenerationRequest { cache_scope, cache_generation, conversation_key, .. } = request;
        let scopes = request.get_page_scopes();
        let (router, mut routes) = (self.clone(), self.table.borrow().routes.clone());
        routes.retain(|route| route.chain.is_listed_by(epoch));
        rank_routes(&mut routes, cache_scope, conversation_key);
        // `select_chain` considers no others.
        routes.truncate(ROUND_SIZE * MAX_ROUND_COUNT);
        tokio::spawn(async move {
            let send_message = async |route: Route| {
                let mut connection = router.connect_node(route.first_node).await?;
                let message = RouterMessage::StorePrefix {
                    chain: route.chain,
                    scopes,
                    cache_generation,
                    tokens: Cow::Borrowed(&tokens),
                };
                exchange_message(&mut connection, &message).await
            };
            join_all(routes.into_iter().map(send_message)).await;
        });
    }

    /// Moves the flex requests that a chain has now to the ordinary tier, so that they end on a busy cluster too.
    pub fn promote_flex_requests(&self) {
        self.promotion.notify_waiters();
    }

    /// What the chain of `route` can do for `request`. `None` if it does not answer.
    pub async fn fetch_estimate(&self, route: Route, request: &GenerationRequest) -> Option<ChainEstimate> {
        Some(self.request_offer(route, request).await?.estimate)
    }

    /// Forgets the output of interrupted requests.
    pub fn clear_cache(&self) {
        self.retry_drafts.clear_entries();
    }

    /// Until its first token, a request moves to any chain of its model whenever its own fails.
    async fn run_request(
        &self,
        model: ModelKey,
        request: &GenerationRequest,
        client: mpsc::Sender<GenerationEvent>,
    ) -> Result<(), GenerationError> {
        let _permit = self.permits.try_acquire().map_err(|_| GenerationError::QueueFull)?;
        let mut relay = self.create_relay(request, client);
        let (mut tables, mut has_reported_wait) = (self.table.clone(), false);
        let mut arrival_time = Instant::now();
        let (mut loading_seen_at, mut outage_seen_at) = (arrival_time, arrival_time);
        loop {
            let Err(error) = self.run_attempt(model, &mut relay).await else { return Ok(()) };
            if !relay.output.tokens.is_empty() {
                return Err(error);
            }
            relay.stream.set_chain(None);
            relay.has_failed_attempt = true;
            if relay.chain.is_some() && is_outage(&error) {
                relay.was_accepted = true;
                relay.begin_outage().await;
            }
            if error == GenerationError::QueueFull && relay.was_accepted {
                // A queue has no timeout.
                relay.outage.send_replace(None);
                sleep(FULL_QUEUE_DELAY).await;
                (arrival_time, outage_seen_at) = (Instant::now(), Instant::now());
            } else if !is_outage(&error) || relay.has_too_many_outages() {
                return Err(error);
            }
            let table = tables.borrow_and_update().clone();
            if table.has_replaced_model(model) || self.name_resolver.has_other_binding(request) {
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
            let waiting_since = relay.outage.borrow().as_ref().map_or(arrival_time, |outage| outage.start_time);
            let may_return = |chain: &ResumableChain| match relay.chain == Some(chain.chain) {
                true => waiting_since.elapsed() < chain.get_outage_timeout(),
                false => chain.may_return(model.hash),
            };
            let awaits_chain = table.resumable_chains.iter().any(may_return);
            if awaits_chain {
                outage_seen_at = Instant::now();
            }
            // A chain that has just returned gets a full timeout, since the last attempt may have preceded its return.
            let has_intact_chain = table.list_routes(model).iter().any(|route| !route.is_broken);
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

    /// Runs the request on `chain`. Once it has output, it reconnects after each outage.
    async fn run_on_chain(
        &self,
        chain: ChainId,
        connection: Option<Connection>,
        relay: &mut Relay<'_>,
    ) -> Result<(), GenerationError> {
        let result = match connection {
            Some(connection) => relay.run_connection(chain, connection).await,
            None => Err(GenerationError::ChainFailed("its first stage does not answer".into())),
        };
        let Err(mut error) = result else { return Ok(()) };
        while !relay.output.tokens.is_empty() {
            if let Some(reason) = find_finish_reason(relay.request, &relay.output.tokens) {
                relay.output.is_finished = true;
                _ = relay.client.send(GenerationEvent::Finished(reason)).await;
                return Ok(());
            }
            relay.begin_outage().await;
            if !is_outage(&error) || relay.has_too_many_outages() {
                break;
            }
            sleep(RETRY_DELAY).await;
            if let Some(connection) = self.reconnect_chain(chain).await {
                let Err(next_error) = relay.run_connection(chain, connection).await else { return Ok(()) };
                error = next_error;
            }
        }
        Err(error)
    }

    async fn reconnect_chain(&self, chain: ChainId) -> Option<Connection> {
        let first_node = self.table.borrow().find_resumable(chain)?.first_node;
        self.connect_node(first_node).await.ok()
    }

    async fn run_attempt(&self, model: ModelKey, relay: &mut Relay<'_>) -> Result<(), GenerationError> {
        let mut table = self.table.clone();
        let routes = table.borrow_and_update().list_routes(model);
        let broken_chains = list_broken_chains(&table.borrow(), model, relay.request);
        // A connection to a silent node takes seconds to fail, and its replacement may be active before then.
        let selection = tokio::select! {
            selection = self.select_chain(routes.clone(), relay.request) => selection,
            _ = table.wait_for(|table| {
                let current = table.list_routes(model);
                !current.iter().any(|route| routes.contains(route))
            }) => None,
        };
        let (chain, connection, holder) =
            selection.ok_or_else(|| GenerationError::Unavailable("no chain answered".into()))?;
        // A failed attempt may have computed a part of the prompt.
        let page_chains = holder.map_or(broken_chains, |holder| vec![holder]).into_iter().rev().chain(relay.chain);
        page_chains.for_each(|other| relay.add_page_chain(other));
        self.run_with_moves((model, chain), Some(connection), relay).await
    }

    /// Runs the request on `chain`, and then on each chain to which it moves.
    async fn run_with_moves(
        &self,
        (model, mut chain): (ModelKey, ChainId),
        mut connection: Option<Connection>,
        relay: &mut Relay<'_>,
    ) -> Result<(), GenerationError> {
        loop {
            let connect_for_promotion = async {
                loop {
                    self.promotion.notified().await;
                    if let Some(connection) = self.reconnect_chain(chain).await {
                        return connection;
                    }
                }
            };
            let (next_chain, next_connection) = tokio::select! {
                connection = connect_for_promotion, if relay.is_flex => {
                    (relay.is_flex, relay.was_accepted) = (false, true);
                    (chain, connection)
                }
                result = self.find_next_chain((model, chain), relay.request, relay.outage.subscribe()) => result?,
                offer = self.find_free_slot((model, chain), relay.request, relay.queue_position.subscribe()) => (offer.chain, offer.connection),
                offer = self.find_chain_with_room((model, chain), relay.request, relay.preemption.subscribe()) => (offer.chain, offer.connection),
                result = self.run_on_chain(chain, connection, relay) => return result,
            };
            relay.add_page_chain(chain);
            (chain, connection) = (next_chain, Some(next_connection));
        }
    }

    /// Returns another chain that has had slots to spare while the request was in the queue of `chain`. Only as many
    /// requests from the front of a queue move as there are free slots.
    async fn find_free_slot(
        &self,
        (model, chain): (ModelKey, ChainId),
        request: &GenerationRequest,
        queue_position: watch::Receiver<u32>,
    ) -> Offer {
        loop {
            sleep(QUEUE_CHECK_INTERVAL).await;
            let mut routes = self.table.borrow().list_routes(model);
            routes.retain(|route| route.chain != chain && *queue_position.borrow() > 0);
            rank_routes(&mut routes, request.cache_scope, request.conversation_key);
            for &route in routes.iter().take(ROUND_SIZE) {
                if let Some(offer @ Offer { estimate, .. }) = self.request_offer(route, request).await
                    && (1..=estimate.slot_count.saturating_sub(estimate.request_count))
                        .contains(&queue_position.borrow())
                {
                    return offer;
                }
            }
        }
    }

    /// Also returns the chain that has the most of the request's conversation, if one has answered.
    async fn select_chain(
        &self,
        routes: Vec<Route>,
        request: &GenerationRequest,
    ) -> Option<(ChainId, Connection, Option<ChainId>)> {
        if let [route] = routes[..] {
            return Some((route.chain, self.connect_node(route.first_node).await.ok()?, None));
        }
        let offers = self.collect_offers(routes, request).await;
        let holders = offers.iter().filter(|offer| offer.estimate.holds_conversation);
        let holder = holders.min_by_key(|offer| offer.estimate.uncached_tokens).map(|offer| offer.chain);
        let offer = Offer::select_best(offers, request.max_tokens)?;
        Some((offer.chain, offer.connection, holder))
    }

    async fn collect_offers(&self, mut routes: Vec<Route>, request: &GenerationRequest) -> Vec<Offer> {
        rank_routes(&mut routes, request.cache_scope, request.conversation_key);
        let mut offers = Vec::new();
        for round in routes.chunks(ROUND_SIZE).take(MAX_ROUND_COUNT) {
            let mut answers: FuturesUnordered<_> =
                round.iter().map(|&route| self.request_offer(route, request)).collect();
            // Each request has a timeout of its own, which a slow upload extends.
            let mut deadline = Instant::now() + LOADING_TIMEOUT;
            while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
                if let Some(offer) = answer {
                    offers.push(offer);
                    deadline = deadline.min(Instant::now() + OFFER_GRACE_PERIOD);
                }
            }
            if offers.iter().any(|offer| offer.estimate.ends_search(request.is_follow_up)) {
                break;
            }
        }
        offers
    }

    async fn connect_node(&self, node: NodeId) -> io::Result<Connection> {
        limit_time(SILENCE_TIMEOUT, self.transport.connect_to_node(node, Service::Requests)).await
    }

    async fn request_offer(&self, route: Route, request: &GenerationRequest) -> Option<Offer> {
        let mut connection = self.connect_node(route.first_node).await.ok()?;
        let message = RouterMessage::EstimateRequest {
            chain: route.chain,
            scopes: request.get_page_scopes(),
            prompt: Cow::Borrowed(&request.prompt),
            conversation_key: request.conversation_key,
            is_follow_up: request.is_follow_up,
            has_shared_scope: request.checkpoint_position.is_some(),
        };
        let Ok(StreamMessage::Estimate(estimate)) = exchange_message(&mut connection, &message).await else {
            return None;
        };
        let estimate = if request.is_flex { estimate?.include_flex_requests() } else { estimate? };
        Some(Offer { chain: route.chain, connection, estimate })
    }
}

/// The broken chains that may have served the earlier turns of `request`, the most likely first. They give no estimate.
fn list_broken_chains(table: &RoutingTable, model: ModelKey, request: &GenerationRequest) -> Vec<ChainId> {
    let mut routes = Vec::from_iter(table.routes.iter().copied().filter(|route| route.model == model));
    if !request.is_follow_up || routes.iter().all(|route| !route.is_broken) {
        return Vec::new();
    }
    rank_routes(&mut routes, request.cache_scope, request.conversation_key);
    let broken_routes = routes.into_iter().take(ROUND_SIZE * MAX_ROUND_COUNT).filter(|route| route.is_broken);
    broken_routes.map(|route| route.chain).take(MAX_PAGE_CHAIN_COUNT).collect()
}

fn is_outage(error: &GenerationError) -> bool {
    matches!(error, GenerationError::ChainFailed(_) | GenerationError::Unavailable(_))
}
