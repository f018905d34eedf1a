//! A model of running streams: the oldest stream of each chain, and a router that sees every commit at once.

use super::{machine::get_machine_index, world::World};
use crate::{ChainView, chain_status::ChainState};
use layerpool_types::{Chain, ChainId, ChainPhase, DeploymentId, ModelKey, NodeId, StreamSummary};
use std::time::Duration;

pub struct Stream {
    deployment_id: DeploymentId,
    pub chain_id: ChainId,
    /// The stream may fill this context.
    key: ModelKey,
    epoch: u64,
    is_early: bool,
    /// The chain to which it is moving, and since when.
    destination: Option<(ChainId, Duration)>,
}

#[derive(Default)]
pub struct Streams {
    /// The value of `World::stream_start_time` for which `running` started.
    start_time: Option<Duration>,
    pub running: Vec<Stream>,
    /// The streams of added models.
    pub added: Vec<Stream>,
    /// The chains whose drain ends at once, whatever `World::request_time` is.
    pub idle_chain_ids: Vec<ChainId>,
    /// The node that has the clients of `running`. Its streams move only while machine 0 can reach it.
    pub router: Option<NodeId>,
    is_router_absent: bool,
    /// The time from a chain's activation until a stream has a lease on it.
    pub move_delay: Duration,
    pub move_count: usize,
    pub failure_count: usize,
}

impl Streams {
    /// What the first stage of `chain` knows. With `is_idle`, that chain's streams have ended.
    pub fn summarize_chain(&mut self, chain: &ChainView, is_idle: bool) -> StreamSummary {
        for streams in [&mut self.running, &mut self.added] {
            streams.retain(|stream| !is_idle || stream.chain_id != chain.id);
        }
        let mut summary = StreamSummary {
            has_streams: false,
            oldest_epoch: chain.request_epoch,
            has_early_stream: false,
            router_bits: 0,
        };
        let has_leases = !chain.is_replaced || self.is_router_absent;
        for stream in
            self.running.iter_mut().chain(&mut self.added).filter(|stream| stream.chain_id == chain.id && has_leases)
        {
            stream.is_early |= chain.phase == ChainPhase::Draining;
            summary.has_streams = true;
            summary.oldest_epoch = summary.oldest_epoch.min(stream.epoch);
            summary.router_bits = self.router.map_or(0, StreamSummary::compute_router_bit);
            summary.has_early_stream |= stream.is_early;
        }
        summary
    }
}

impl World {
    /// The stream of a request that starts on the chain `chain_id` now.
    pub fn build_stream(&self, chain_id: ChainId) -> Option<Stream> {
        let mut chains = self.list_views().flat_map(|view| view.iter_chains());
        let (deployment, own) = chains.find(|(_, own)| own.id == chain_id && own.phase != ChainPhase::Pending)?;
        let (key, epoch) = (deployment.limit_context(own.chain.get_model_key()), own.request_epoch);
        Some(Stream { deployment_id: deployment.id, chain_id, key, epoch, is_early: false, destination: None })
    }

    /// Follows `stream_start_time`, and moves or fails the streams whose chain is replaced.
    pub fn advance_streams(&mut self) {
        let state = self.checker.newest.clone();
        if std::mem::replace(&mut self.streams.start_time, self.stream_start_time) != self.stream_start_time {
            let chains = state.get_default_placement().chains.iter_rows().filter(|_| self.stream_start_time.is_some());
            self.streams.running = chains.filter_map(|(chain_id, _)| self.build_stream(chain_id)).collect();
        }
        self.streams.is_router_absent =
            self.streams.router.is_some_and(|router| !self.can_nodes_connect(self.machines[0].id, router));
        if self.streams.is_router_absent {
            return;
        }
        let streams = self.streams.running.iter().chain(&self.streams.added);
        let chains =
            streams.filter_map(|stream| state.get_placement(stream.deployment_id).chains.get_row(&stream.chain_id));
        let first_nodes = chains.map(|chain| chain.stages[0].node);
        let is_refused = |node: &NodeId| {
            let index = get_machine_index(*node);
            self.find_process(*node).is_none()
                && [(0, index), (index, 0)].iter().all(|pair| !self.blocked_pairs.contains(pair))
        };
        for node in Vec::from_iter(first_nodes.filter(is_refused)) {
            self.call_process(0, |process, now| process.control.handle_refused_connection(now, node));
        }
        let mut advance_stream = |stream: &mut Stream| {
            let chains = state.get_placement(stream.deployment_id).list_chains();
            let chains = chains.filter(|(_, _, status)| status.state != ChainState::Replaced);
            let is_listed = |chain: &Chain| {
                chain.epoch <= stream.epoch
                    && chain.model == stream.key.hash
                    && chain.context_tokens >= stream.key.context_tokens
            };
            let mut listed = Vec::from_iter(chains.filter(|(_, chain, _)| is_listed(chain)));
            // A draining chain takes only a stream that has no other.
            if listed.iter().any(|(_, _, status)| status.get_phase() != ChainPhase::Draining) {
                listed.retain(|(id, _, status)| *id == stream.chain_id || status.get_phase() != ChainPhase::Draining);
            }
            let has_own_chain = listed.iter().any(|(id, _, _)| *id == stream.chain_id);
            stream.destination = listed
                .iter()
                .find(|(_, _, status)| !has_own_chain && !status.is_pending() && status.outage_start_ms.is_none())
                .map(|(id, _, _)| stream.destination.filter(|(known, _)| known == id).unwrap_or((*id, self.now)));
            if let Some((id, _)) = stream.destination.take_if(|(_, time)| self.now >= *time + self.streams.move_delay) {
                (stream.chain_id, stream.is_early) = (id, true);
                self.streams.move_count += 1;
            }
            self.streams.failure_count += usize::from(listed.is_empty());
            !listed.is_empty()
        };
        self.streams.running.retain_mut(&mut advance_stream);
        self.streams.added.retain_mut(advance_stream);
    }
}
