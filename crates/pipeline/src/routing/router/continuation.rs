//! Where a stream continues after an outage: on its own chain, or on another that its plan lists.
//!
//! A replica has to read the conversation's pages, and to compute what a lost stage had alone. While a chain that has
//! them may return or is loading, a stream therefore moves only once it has waited as long as that is expected to take.
//! See `journal/moved-streams.md`.

use super::{Offer, RETRY_DELAY, Router, relay::Outage};
use crate::routing::{
    chain_selection::REMOTE_TOKEN_COST,
    table::{ResumableChain, Route, RoutingTable},
};
use layerpool_transport::Connection;
use layerpool_types::{ChainId, ChainPhase, GenerationError, GenerationRequest, ModelKey};
use std::{collections::BTreeSet, time::Duration};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

/// A reset link is back sooner, with the stream's pages in memory.
const MIN_MOVE_DELAY: Duration = Duration::from_secs(2);
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(10);

/// A request that is in `outage` on `chain`.
struct InterruptedStream<'a> {
    model: ModelKey,
    chain: ChainId,
    request: &'a GenerationRequest,
    outage: Outage,
}

impl InterruptedStream<'_> {
    /// The other chains that the stream's plan lists, and that hold the stream now or once they have loaded.
    fn list_listed_chains<'a>(&'a self, table: &'a RoutingTable) -> impl Iterator<Item = &'a ResumableChain> {
        let plan_epoch = self.outage.plan_epoch.filter(|epoch| table.plan_epochs.contains(epoch));
        let token_count = self.request.prompt.len() + self.request.max_tokens as usize;
        table.resumable_chains.iter().filter(move |other| {
            plan_epoch.is_some_and(|epoch| other.chain.is_listed_by(epoch))
                && other.chain != self.chain
                && other.model == self.model.hash
                && other.context_tokens as usize >= token_count
        })
    }

    /// A draining chain counts only if the stream has no other, since the stream prolongs its drain.
    fn list_alternatives<'a>(&'a self, table: &'a RoutingTable) -> impl Iterator<Item = &'a ResumableChain> {
        let is_last_option = table.find_resumable(self.chain).is_none()
            && self.list_listed_chains(table).all(|other| other.phase == ChainPhase::Draining);
        self.list_listed_chains(table).filter(move |other| other.phase != ChainPhase::Draining || is_last_option)
    }

    /// The request that another chain would have to compute.
    fn build_request(&self) -> GenerationRequest {
        let prompt = [&self.request.prompt[..], &self.outage.delivered_tokens].concat();
        GenerationRequest { prompt, is_follow_up: false, ..self.request.clone() }
    }

    /// The alternatives that have the stream's pages.
    fn list_successors<'a>(&'a self, table: &'a RoutingTable) -> impl Iterator<Item = &'a ResumableChain> {
        self.list_alternatives(table).filter(|other| other.predecessor == Some(self.chain))
    }

    /// Whether a chain that has the stream's pages may still continue it.
    fn awaits_pages(&self, table: &RoutingTable) -> bool {
        let mut chains = self.list_successors(table).chain(table.find_resumable(self.chain));
        chains.any(|chain| self.outage.start_time.elapsed() <= chain.get_outage_timeout())
    }

    /// Fails once no chain is left to wait for.
    fn check_expiry(&self, table: &RoutingTable) -> Result<(), GenerationError> {
        let chains = self.list_alternatives(table).chain(table.find_resumable(self.chain));
        Err(GenerationError::ChainFailed(match chains.map(ResumableChain::get_outage_timeout).max() {
            Some(timeout) if self.outage.start_time.elapsed() <= timeout => return Ok(()),
            Some(timeout) => format!("a stage did not return within {timeout:?}"),
            None => "a stage was lost, and the chain is being replaced".into(),
        }))
    }
}

impl Offer {
    fn is_worth_move(&self, waited: Duration) -> bool {
        self.estimate.has_room && REMOTE_TOKEN_COST * self.estimate.get_prefill_seconds() <= waited.as_secs_f32()
    }
}

impl Router {
    /// Returns the chain to which a request should move during an outage of `chain`, or the error that ends it.
    pub(super) async fn find_next_chain(
        &self,
        (model, chain): (ModelKey, ChainId),
        request: &GenerationRequest,
        mut outages: watch::Receiver<Option<Outage>>,
    ) -> Result<(ChainId, Connection), GenerationError> {
        // A request without output has had its outage on an earlier attempt.
        let mut outage = outages.borrow_and_update().clone().filter(|outage| outage.plan_epoch.is_some());
        loop {
            let end_outage = async {
                let Some(outage) = outage else { return std::future::pending().await };
                let stream = InterruptedStream { model, chain, request, outage };
                tokio::select! {
                    error = self.wait_for_expiry(&stream) => Err(error),
                    offer = self.select_alternative(&stream) => Ok((offer.chain, offer.connection)),
                    target = self.connect_draining_chain(&stream) => Ok(target),
                }
            };
            outage = tokio::select! {
                biased;
                Ok(()) = outages.changed() => outages.borrow_and_update().clone(),
                result = end_outage => return result,
            };
        }
    }

    /// Returns another chain of its plan that has room while a stream waits for some on `chain`.
    pub(super) async fn find_chain_with_room(
        &self,
        (model, chain): (ModelKey, ChainId),
        request: &GenerationRequest,
        mut preemptions: watch::Receiver<Option<Outage>>,
    ) -> Offer {
        let mut preemption = None;
        loop {
            let search_chains = async {
                let Some(outage) = preemption else { return std::future::pending().await };
                let stream = InterruptedStream { model, chain, request, outage };
                let (request, start_time) = (stream.build_request(), stream.outage.start_time);
                loop {
                    sleep((start_time.elapsed() / 2).clamp(MIN_MOVE_DELAY, MAX_SEARCH_INTERVAL)).await;
                    let table = self.table.borrow().clone();
                    let routes = list_intact_routes(&table, stream.list_alternatives(&table));
                    let mut offers = self.collect_offers(routes, &request).await;
                    offers.retain(|offer| offer.is_worth_move(start_time.elapsed()));
                    if let Some(offer) = Offer::select_best(offers, request.max_tokens) {
                        return offer;
                    }
                }
            };
            preemption = tokio::select! {
                biased;
                Ok(()) = preemptions.changed() => preemptions.borrow_and_update().clone(),
                offer = search_chains => return offer,
            };
        }
    }

    async fn wait_for_expiry(&self, stream: &InterruptedStream<'_>) -> GenerationError {
        let mut tables = self.table.clone();
        loop {
            if let Err(error) = stream.check_expiry(&tables.borrow_and_update()) {
                return error;
            }
            wait_for_change(&mut tables).await;
        }
    }

    /// A draining chain has no route and gives no estimate. If it is still loading, the stream waits for it as for its own.
    async fn connect_draining_chain(&self, stream: &InterruptedStream<'_>) -> (ChainId, Connection) {
        let mut tables = self.table.clone();
        loop {
            let mut chains = Vec::from_iter(stream.list_alternatives(&tables.borrow_and_update()).copied());
            chains.retain(|other| other.phase == ChainPhase::Draining);
            chains.sort_by_key(|other| (other.predecessor != Some(stream.chain), other.has_absent_node));
            for other in chains {
                if let Ok(connection) = self.connect_node(other.first_node).await {
                    return (other.chain, connection);
                }
            }
            wait_for_change(&mut tables).await;
        }
    }

    async fn select_alternative(&self, stream: &InterruptedStream<'_>) -> Offer {
        let request = stream.build_request();
        let (mut tables, start_time) = (self.table.clone(), Instant::now());
        let mut search_time = start_time + MIN_MOVE_DELAY;
        loop {
            let table = tables.borrow_and_update().clone();
            let successor_routes = list_intact_routes(&table, stream.list_successors(&table));
            if let Some(offer) =
                Offer::select_best(self.collect_offers(successor_routes, &request).await, request.max_tokens)
            {
                return offer;
            }
            let awaits_pages = stream.awaits_pages(&table);
            if !awaits_pages || Instant::now() >= search_time {
                let routes = list_intact_routes(&table, stream.list_alternatives(&table));
                let mut offers = self.collect_offers(routes, &request).await;
                let waited = start_time.elapsed();
                offers.retain(|offer| !awaits_pages || offer.is_worth_move(waited));
                if let Some(offer) = Offer::select_best(offers, request.max_tokens) {
                    return offer;
                }
                search_time = Instant::now() + (waited / 2).min(MAX_SEARCH_INTERVAL);
            }
            wait_for_change(&mut tables).await;
        }
    }
}

fn list_intact_routes<'a>(table: &RoutingTable, chains: impl Iterator<Item = &'a ResumableChain>) -> Vec<Route> {
    let ids = BTreeSet::from_iter(chains.map(|resumable| resumable.chain));
    table.routes.iter().copied().filter(|route| !route.is_broken && ids.contains(&route.chain)).collect()
}

/// Returns after `RETRY_DELAY` at the latest.
async fn wait_for_change(tables: &mut watch::Receiver<RoutingTable>) {
    if let Ok(Err(_)) = timeout(RETRY_DELAY, tables.changed()).await {
        sleep(RETRY_DELAY).await;
    }
}
