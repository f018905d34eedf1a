//! The client's node: pins a request to one chain and relays its events.

use crate::{
    chain_selection::{MAX_ROUND_COUNT, ROUND_SIZE, rank_routes, select_estimate},
    heartbeat::{HEARTBEAT_INTERVAL, SILENCE_TIMEOUT, limit_time, read_within},
    request_server::{RouterMessage, StreamMessage},
    scheduler::ChainEstimate,
};
use futures::{StreamExt, stream::FuturesUnordered};
use layerpool_transport::{Connection, Service, Transport, write_message};
use layerpool_types::{ChainId, ContentHash, GenerationError, GenerationEvent, GenerationRequest, NodeId};
use std::{borrow::Cow, convert::Infallible, io, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{Semaphore, mpsc, watch},
    time::{Instant, sleep, timeout, timeout_at},
};

/// Requests that may be open on one node.
const MAX_REQUEST_COUNT: usize = 1024;
/// How long a request waits for a chain while none is being loaded.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a request waits for a chain at all. Time in a chain's queue does not count.
const LOADING_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// A request whose prompt keeps breaking chains is given up after this many starts.
const MAX_START_COUNT: u32 = 5;
/// How long the other estimates of a round are awaited after the first.
const OFFER_GRACE_PERIOD: Duration = Duration::from_millis(500);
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

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RoutingTable {
    pub routes: Vec<Route>,
    /// The models of the committed chains that are still loading.
    pub loading_models: Vec<ContentHash>,
    /// What the cluster is waiting for.
    pub explanation: String,
}

impl RoutingTable {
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
}

/// What the client has seen of a request.
struct Relay {
    client: mpsc::Sender<GenerationEvent>,
    has_started: bool,
    /// Whether the current attempt's chain has accepted the request.
    is_accepted: bool,
}

impl Router {
    pub fn new(transport: Transport, table: watch::Receiver<RoutingTable>) -> Self {
        Self { transport, table, permits: Arc::new(Semaphore::new(MAX_REQUEST_COUNT)) }
    }

    /// Runs `request` on a chain of the model whose manifest hash is `model`. Dropping the receiver cancels it.
    pub fn start_request(&self, model: ContentHash, request: GenerationRequest) -> mpsc::Receiver<GenerationEvent> {
        let (client, events) = mpsc::channel(64);
        let router = self.clone();
        tokio::spawn(async move {
            tokio::select! {
                Err(error) = router.run_request(model, &request, client.clone()) => {
                    _ = client.send(GenerationEvent::Failed(error)).await;
                }
                () = client.closed() => {}
            }
        });
        events
    }

    /// Until its first token, a request restarts from scratch whenever its chain fails.
    async fn run_request(
        mut self,
        model: ContentHash,
        request: &GenerationRequest,
        client: mpsc::Sender<GenerationEvent>,
    ) -> Result<(), GenerationError> {
        let _permit = self.permits.clone().try_acquire_owned().map_err(|_| GenerationError::QueueFull)?;
        let mut relay = Relay { client, has_started: false, is_accepted: false };
        let (mut start_count, mut has_reported_wait) = (0, false);
        let mut waiting_since = Instant::now();
        let mut loading_seen_at = waiting_since;
        loop {
            let error = match self.run_attempt(model, request, &mut relay).await {
                Ok(()) => return Ok(()),
                Err(error) => error,
            };
            if std::mem::take(&mut relay.is_accepted) {
                start_count += 1;
                (waiting_since, loading_seen_at) = (Instant::now(), Instant::now());
            }
            let is_final = matches!(
                error,
                GenerationError::Invalid(_) | GenerationError::QueueFull | GenerationError::ModelChanged
            );
            if is_final || relay.has_started || start_count == MAX_START_COUNT {
                return Err(error);
            }
            if self.table.borrow().has_replaced_model(model) {
                return Err(GenerationError::ModelChanged);
            }
            if self.table.borrow().loading_models.contains(&model) {
                loading_seen_at = Instant::now();
                if !std::mem::replace(&mut has_reported_wait, true) {
                    _ = relay.client.send(GenerationEvent::Queued { position: 0 }).await;
                }
            }
            if loading_seen_at.elapsed() > UNAVAILABLE_TIMEOUT || waiting_since.elapsed() > LOADING_TIMEOUT {
                let table = self.table.borrow();
                let has_intact_chain = list_routes(&table, model).iter().any(|route| !route.is_broken);
                let reason =
                    if has_intact_chain { "this node cannot reach a linked chain" } else { &table.explanation };
                return Err(GenerationError::Unavailable(reason.into()));
            }
            _ = timeout(RETRY_DELAY, self.table.changed()).await;
        }
    }

    async fn run_attempt(
        &self,
        model: ContentHash,
        request: &GenerationRequest,
        relay: &mut Relay,
    ) -> Result<(), GenerationError> {
        let mut table = self.table.clone();
        let routes = list_routes(&table.borrow_and_update(), model);
        // A connection to a silent node takes seconds to fail, and its replacement may be active before then.
        let selection = tokio::select! {
            selection = self.select_chain(routes.clone(), request) => selection,
            _ = table.wait_for(|table| {
                let current = list_routes(table, model);
                !current.iter().any(|route| routes.contains(route))
            }) => None,
        };
        let (chain, connection) = selection.ok_or_else(|| GenerationError::Unavailable("no chain answered".into()))?;
        let (mut reader, mut writer) = tokio::io::split(connection);
        let result = tokio::select! {
            Err(error) = write_request(&mut writer, chain, request) => Err(error),
            result = relay.relay_events(&mut reader) => result,
        };
        result.unwrap_or_else(|error| Err(GenerationError::ChainFailed(format!("its first stage was lost: {error}"))))
    }

    async fn select_chain(&self, mut routes: Vec<Route>, request: &GenerationRequest) -> Option<(ChainId, Connection)> {
        if let [route] = routes[..] {
            return Some((route.chain, self.connect_route(route).await.ok()?));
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

    async fn connect_route(&self, route: Route) -> io::Result<Connection> {
        limit_time(SILENCE_TIMEOUT, self.transport.connect_to_node(route.first_node, Service::Requests)).await
    }

    async fn request_estimate(
        &self,
        route: Route,
        request: &GenerationRequest,
    ) -> io::Result<(ChainId, Connection, Option<ChainEstimate>)> {
        let mut connection = self.connect_route(route).await?;
        let message = RouterMessage::EstimateRequest {
            chain: route.chain,
            scope: request.cache_scope,
            prompt: Cow::Borrowed(&request.prompt),
            conversation_key: request.conversation_key,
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

async fn write_request(
    writer: &mut (impl AsyncWrite + Unpin),
    chain: ChainId,
    request: &GenerationRequest,
) -> io::Result<Infallible> {
    write_message(writer, &RouterMessage::Submit { chain, request: Cow::Borrowed(request) }).await?;
    loop {
        sleep(HEARTBEAT_INTERVAL).await;
        write_message(writer, &RouterMessage::Heartbeat).await?;
    }
}

impl Relay {
    /// The outer error is the connection's, the inner one the chain's.
    async fn relay_events(&mut self, reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Result<(), GenerationError>> {
        let mut expected_index = 0;
        loop {
            let StreamMessage::Event { index, event } = read_within(reader, SILENCE_TIMEOUT).await? else { continue };
            if index != expected_index {
                return Err(io::Error::other(format!("event {index} arrived in place of event {expected_index}")));
            }
            expected_index += 1;
            if let GenerationEvent::Failed(error) = event {
                return Ok(Err(error));
            }
            self.is_accepted = true;
            self.has_started |= matches!(event, GenerationEvent::Started { .. });
            let is_final = event.is_final();
            if self.client.send(event).await.is_err() || is_final {
                return Ok(Ok(()));
            }
        }
    }
}
