//! Tells the store and the pipeline what gossip knows about other nodes.

use layerpool_control::{ChainView, ControlView};
use layerpool_membership::{MemberMap, MemberState, SMALL_CLUSTER_SIZE};
use layerpool_store::PeerDirectory;
use layerpool_types::{ChainPhase, ContentHash, LinkEstimate, NodeId, ShardKey, ShardSet, Share, Stage};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;

/// Assumed for a link that has not been measured.
const DEFAULT_BITS_PER_SECOND: u64 = 100_000_000;
/// A link is slow if the median one is this many times faster.
const SLOW_LINK_RATIO: u64 = 4;
/// The nodes that first ask one holder or parent for a shard that many need at once.
const TREE_FAN_OUT: usize = 8;

pub struct GossipDirectory {
    pub node_id: NodeId,
    pub members: watch::Receiver<Arc<MemberMap>>,
    pub views: watch::Receiver<Arc<ControlView>>,
}

impl PeerDirectory for GossipDirectory {
    fn list_holders(&self, model: ContentHash, key: ShardKey) -> Vec<NodeId> {
        let members = self.members.borrow().clone();
        let peers = members.iter().filter(|&(&id, member)| id != self.node_id && member.state != MemberState::Dead);
        let holders = peers.filter(|(_, member)| member.facts.can_send_shard(model, key));
        holders.map(|(&id, _)| id).collect()
    }

    fn list_slice_holders(&self, model: ContentHash, key: ShardKey) -> Vec<(NodeId, Share)> {
        let members = self.members.borrow().clone();
        let live_members = members.iter().filter(|(_, member)| member.state != MemberState::Dead);
        live_members
            .flat_map(|(&id, member)| member.facts.list_slice_shares(model, key).map(move |share| (id, share)))
            .collect()
    }

    fn estimate_download_rate(&self, peer: NodeId) -> Option<u64> {
        let members = self.members.borrow();
        let uplink = members.get(&peer).filter(|member| member.state != MemberState::Dead)?.link.uplink;
        let downlink = members.get(&self.node_id).and_then(|member| member.link.downlink);
        [uplink, downlink]
            .map(|link| link.map_or(DEFAULT_BITS_PER_SECOND, |link| link.bits_per_second))
            .into_iter()
            .min()
    }

    fn list_swarm_peers(&self, model: ContentHash, keys: &ShardSet) -> Vec<NodeId> {
        let view = self.views.borrow().clone();
        let chains = view.chains.iter().filter(|chain| chain.chain.model == model);
        let is_swarm = chains.clone().filter(|chain| chain.phase == ChainPhase::Pending).count() > 1;
        let stages = chains.filter(|_| is_swarm).flat_map(|view| {
            let layer_count = view.chain.get_layer_count();
            view.chain.stages.iter().filter(move |stage| stage.list_shards(layer_count).any(|key| keys.contains(&key)))
        });
        stages.map(|stage| stage.node).filter(|&node| node != self.node_id).collect()
    }

    fn find_parent(&self, model: ContentHash, key: ShardKey) -> Option<NodeId> {
        let (view, members) = (self.views.borrow().clone(), self.members.borrow().clone());
        if members.len() <= SMALL_CLUSTER_SIZE || view.workload.as_ref()?.model != model {
            return None;
        }
        // Every node needs the metadata. Parents precede their children in the same order for all shards of weights.
        let mut nodes = match key {
            ShardKey::Metadata => Vec::from_iter(members.keys().copied()),
            _ => {
                let chains =
                    view.chains.iter().filter(|each| each.phase == ChainPhase::Pending && each.chain.model == model);
                let stages = chains.flat_map(|ChainView { chain, .. }| {
                    let is_recipient = |stage: &&Stage| {
                        stage.list_shard_shares(chain.get_layer_count()).any(|part| part == (key, Share::WHOLE))
                    };
                    chain.stages.iter().filter(is_recipient)
                });
                stages.map(|stage| stage.node).collect()
            }
        };
        nodes.retain(|id| members.get(id).is_some_and(|member| member.state == MemberState::Alive));
        let root_count = TREE_FAN_OUT * self.list_holders(model, key).len().max(1);
        let index = nodes.iter().position(|id| *id == self.node_id)?;
        Some(nodes[index.checked_sub(root_count)? / TREE_FAN_OUT])
    }

    fn has_slow_link(&self) -> bool {
        let members = self.members.borrow().clone();
        let Some(own_link) = members.get(&self.node_id).and_then(|member| member.link.downlink) else { return false };
        let links = members.values().filter_map(|member| member.link.downlink);
        2 * links.filter(|link| link.bits_per_second / SLOW_LINK_RATIO > own_link.bits_per_second).count()
            > members.len()
    }
}

impl GossipDirectory {
    /// The path from `peer`, unless that is dead or suspected. A takeover precedes the death of the lost node.
    pub fn estimate_download_path(&self, peer: NodeId) -> Option<LinkEstimate> {
        self.members.borrow().get(&peer).filter(|member| member.state == MemberState::Alive)?;
        let bits_per_second = self.estimate_download_rate(peer)?;
        let unmeasured = LinkEstimate { bits_per_second, ..Default::default() };
        Some(LinkEstimate { bits_per_second, ..self.estimate_hop(peer).unwrap_or(unmeasured) })
    }

    /// On a cable, packet processing in user space costs more than the losses. The estimate describes the best known
    /// interfaces, so only the connection's own `round_trip` reveals a cable that is not measured yet.
    pub fn needs_tunnel(&self, peer: NodeId, round_trip: Duration) -> bool {
        const MIN_WIRELESS_ROUND_TRIP: Duration = Duration::from_micros(1500);
        round_trip > MIN_WIRELESS_ROUND_TRIP
            && self.estimate_hop(peer).is_some_and(|link| link.may_lose_packets() && !link.is_wired())
    }

    /// The path to `peer`, as the two access links in series.
    pub fn estimate_hop(&self, peer: NodeId) -> Option<LinkEstimate> {
        let members = self.members.borrow();
        let links = [members.get(&self.node_id)?.link.uplink, members.get(&peer)?.link.downlink];
        links.into_iter().flatten().filter(|_| peer != self.node_id).reduce(LinkEstimate::join_in_series)
    }
}

/// In a large cluster, a refutation takes too long to spread for a suspicion to be evidence.
pub fn is_suspected(members: &MemberMap, node: &NodeId) -> bool {
    members.len() <= SMALL_CLUSTER_SIZE && members.get(node).is_some_and(|member| member.state != MemberState::Alive)
}

/// Whether the access link of `node` has been measured as wireless.
pub fn is_wireless(members: &MemberMap, node: &NodeId) -> bool {
    members.get(node).and_then(|member| member.link.uplink).is_some_and(|link| !link.is_wired())
}
