//! A model of running stages: the links of their ring, and the requests of their first stage.

use super::world::World;
use crate::{ChainView, ControlView, view::is_chain_for, worker::TaskId};
use layerpool_planner::{Hop, list_ring_hops};
use layerpool_types::{Chain, ChainId, ChainPhase, ChainReport, ChainUsage, HopFault, NodeId, StreamSummary};
use std::time::Duration;

/// How long a chain link stays silent before its stage gives it up. A closed link is noticed at once.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(4500);

/// The links that the stages of `chain` open, listed without the planner's `list_hops`.
pub fn list_links(chain: &Chain) -> Vec<Hop> {
    let list_member_links = |index: usize| {
        chain.list_peer_members(index).map(move |peer| (chain.stages[index].node, chain.stages[peer].node))
    };
    list_ring_hops(&chain.stages).chain((0..chain.stages.len()).flat_map(list_member_links)).collect()
}

/// The state of one node's stages in one chain.
#[derive(Clone, Copy, Default)]
pub struct StageLinks {
    /// When the whole chain was last linked, and when this node's own hops last worked.
    linked_time: Option<Duration>,
    hop_time: Option<Duration>,
    /// When the last request ends, once the chain drains.
    idle_time: Option<Duration>,
    streams: Option<StreamSummary>,
    /// The chain of a replaced model has drained since its fetch began, and has had no stream.
    is_empty_standby: bool,
}

impl StageLinks {
    pub fn new(view: &ControlView, id: TaskId) -> Self {
        let is_empty_standby = view.chains.iter().any(|chain| {
            TaskId::Chain(chain.id) == id
                && chain.predecessor.is_some()
                && view.workload.as_ref().is_some_and(|served| !is_chain_for(&chain.chain, served))
        });
        Self { is_empty_standby, ..Self::default() }
    }
}

impl World {
    fn find_links(&self, node: NodeId, id: ChainId) -> Option<&StageLinks> {
        self.find_process(node)?.worker.find_links(id)
    }

    /// Whether the first stage of a chain for which `node` drafts runs, and reaches it.
    pub fn has_drafter_link(&self, node: NodeId, view: &ControlView) -> bool {
        let mut chains =
            view.chains.iter().filter(|chain| view.find_drafter(chain.id).is_some_and(|(id, _)| id == node));
        chains.any(|chain| {
            let first_node = chain.chain.stages[0].node;
            self.find_links(first_node, chain.id).is_some() && self.can_nodes_connect(first_node, node)
        })
    }

    /// `phase` is the one that the worker has given the stages.
    pub fn advance_links(
        &mut self,
        index: usize,
        (chain, phase): (&ChainView, Option<ChainPhase>),
        links: &mut StageLinks,
    ) -> ChainReport {
        let (id, now) = (self.machines[index].id, self.now);
        let is_loaded = |node: NodeId| self.find_links(node, chain.id).is_some();
        let hops = list_links(&chain.chain).into_iter();
        let down_hops: Vec<_> =
            hops.filter(|&(from, to)| !is_loaded(to) || !self.can_nodes_connect(from, to)).collect();
        let own_down_hop = down_hops.iter().find(|(from, _)| *from == id).map(|&(_, next)| (next, !is_loaded(next)));
        let hop_fault = own_down_hop.and_then(|(next, _)| match self.find_process(next) {
            None => Some((next, HopFault::Closed)),
            Some(_) => (!self.can_nodes_connect(id, next)).then_some((next, HopFault::Silent)),
        });
        let unstable_hop = self.unstable_hop.map(|(from, to)| (self.machines[from].id, self.machines[to].id));
        let unstable_hop =
            unstable_hop.filter(|hop| layerpool_planner::list_hops(&chain.chain.stages).any(|own| own == *hop));
        let is_reset = unstable_hop.is_some() && now.as_millis() % 2000 < 400;
        let reset_fault = unstable_hop
            .filter(|(from, _)| *from == id && down_hops.is_empty())
            .map(|(_, next)| (next, if is_reset { HopFault::Silent } else { HopFault::Unstable }));
        let (request_time, speed_percent) = (self.request_time, self.machines[index].speed_percent);
        let is_ring_closed = !chain.chain.stages.iter().all(|stage| is_loaded(stage.node));
        let first_node = chain.chain.stages[0].node;
        let serving_count = self
            .checker
            .newest
            .get_default_placement()
            .statuses
            .iter_rows()
            .filter(|(_, status)| status.is_serving())
            .count();
        let is_default = self.checker.newest.get_default_placement().chains.get_row(&chain.id).is_some();
        let takes_requests = id == first_node && chain.phase == ChainPhase::Active && is_default;
        let request_count = u32::from(takes_requests) * self.request_count / serving_count.max(1) as u32;
        let running_count = request_count.min(chain.chain.slot_count);
        let load = ChainUsage { running_count, queued_count: request_count - running_count, ..ChainUsage::default() };
        let first_streams = self.find_links(first_node, chain.id).and_then(|links| links.streams);
        let track_time = |time: Option<Duration>, is_up: bool, is_closed: bool| {
            if is_up { Some(now) } else { time.filter(|time| !is_closed && now < *time + SILENCE_TIMEOUT) }
        };
        links.linked_time = track_time(links.linked_time, down_hops.is_empty(), is_ring_closed);
        links.hop_time =
            track_time(links.hop_time, own_down_hop.is_none(), own_down_hop.is_some_and(|(_, is_closed)| is_closed));
        let has_streams = self.streams.running.iter().any(|stream| stream.chain_id == chain.id);
        links.is_empty_standby &= chain.phase == ChainPhase::Draining && !has_streams;
        if chain.phase == ChainPhase::Draining && !links.is_empty_standby {
            links.idle_time.get_or_insert(now + request_time);
        }
        let is_idle = chain.phase == ChainPhase::Draining && self.streams.idle_chain_ids.contains(&chain.id);
        let has_requests = !links.is_empty_standby && !is_idle && links.idle_time.is_none_or(|time| now < time);
        if id == first_node {
            links.streams = Some(self.streams.summarize_chain(chain, !has_requests));
        } else if down_hops.is_empty() {
            links.streams = first_streams;
        }
        ChainReport::Loaded {
            is_linked: links.linked_time.is_some() && !is_reset,
            hop_fault: hop_fault.filter(|_| links.hop_time.is_none()).or(reset_fault),
            has_requests: has_requests || phase != Some(ChainPhase::Draining),
            streams: links.streams,
            load,
            speed_percent: links
                .streams
                .is_some_and(|streams| streams.has_streams && speed_percent > 0)
                .then_some(speed_percent),
        }
    }
}
