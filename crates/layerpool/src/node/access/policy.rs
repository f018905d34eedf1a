//! Which keys are valid and which machines are gateways, as a pure function of the committed state and gossip.
//!
//! A gateway is a machine that listens on the port of the cluster's share link.

use crate::node::names::{DisplayNames, is_removed};
use layerpool_api::{AccessPolicy, KeyStatus, KeyType, SharingStatus};
use layerpool_control::{ClusterCondition, ControlView};
use layerpool_membership::{MemberMap, MemberState};
use layerpool_types::{Availability, ClusterId, KeyId, KeyKind, LinkListener, NodeId};
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

const MIN_GATEWAY_COUNT: usize = 3;

pub struct PolicyInputs<'a> {
    pub node: NodeId,
    pub cluster_id: ClusterId,
    /// The address of `--listen`. A gateway is exposed no further than the node itself.
    pub listen_address: IpAddr,
    /// `None` without discovery.
    pub host_name: Option<&'a str>,
    pub view: Arc<ControlView>,
    pub members: Arc<MemberMap>,
    /// This node's fact, which reaches `members` only after a delay.
    pub gateway_port: Option<u16>,
    /// This node's last attempt to connect to a first stage has failed.
    pub is_cut_off: bool,
}

impl PolicyInputs<'_> {
    pub fn build_policy(&self) -> AccessPolicy {
        let names = DisplayNames::new(&self.view, &self.members);
        let mut policy = AccessPolicy {
            is_unconfirmed: !self.view.is_confirmed,
            node_name: names.get_name(&self.node),
            // Nodes that listen on loopback reach only each other, so they share one machine.
            machine_id: if self.listen_address.is_loopback() { String::new() } else { self.node.to_string() },
            keys: self.describe_keys(&names),
            link: self.find_own_link(),
            gateway_listen: None,
            cache_generation: self.view.access.cache_generation,
            shared_prompts: layerpool_api::SharedPrompts::from_records(self.view.access.shared_prompts.values()),
            sharing: SharingStatus { cluster_id: self.cluster_id.to_string(), ..SharingStatus::default() },
        };
        if let Some((port, gateways)) = self.select_gateways() {
            policy.gateway_listen = gateways.contains(&self.node).then_some((self.listen_address, port).into());
            policy.sharing.name_url = self.host_name.map(|name| format!("http://{name}:{port}"));
            let open_gateways = gateways.iter().filter(|node| self.find_gateway_port(node) == Some(port));
            let addresses = open_gateways.filter_map(|node| self.members.get(node)?.addresses.first());
            policy.sharing.urls =
                addresses.map(|each| format!("http://{}", SocketAddr::new(each.ip(), port))).collect();
        }
        policy.sharing.urls.extend(self.list_tls_urls());
        policy
    }

    fn find_own_link(&self) -> Option<LinkListener> {
        let links = self.view.access.list_links().filter(|link| link.node == self.node && !self.view.is_removed);
        links.max_by_key(|link| link.created_unix_seconds).map(|link| link.listener.clone())
    }

    /// A link with TLS has no gateways, since only its own machine has the private key.
    fn list_tls_urls(&self) -> impl Iterator<Item = String> {
        self.view.access.list_links().filter(|link| !is_removed(&self.view, &link.node)).filter_map(|link| {
            let LinkListener { mut address, ref tls } = *link.listener;
            let member = self.members.get(&link.node).filter(|member| member.state != MemberState::Dead)?;
            if let Some(host_name) = &tls.as_ref()?.host_name {
                return Some(format!("https://{host_name}:{}", address.port()));
            }
            if address.ip().is_unspecified() {
                address.set_ip(member.addresses.first()?.ip());
            }
            Some(format!("https://{address}"))
        })
    }

    /// The order in which this node answers for the host name; `None` unless its gateway is open.
    pub fn compute_name_rank(&self) -> Option<u32> {
        let (_, gateways) = self.gateway_port.and_then(|_| self.select_gateways())?;
        // A gateway that has lost its cluster, its chains or its clients, or may be about to exit, answers only if no other does.
        let may_exit = (self.members.get(&self.node))
            .is_some_and(|member| matches!(member.facts.availability, Availability::Draining | Availability::Paused));
        let is_blocked = list_blocked_gateways(&self.members).iter().any(|(node, _)| *node == self.node);
        let can_serve = self.view.condition == ClusterCondition::Serving && !self.is_cut_off && !is_blocked;
        let offset = if can_serve && !may_exit { 0 } else { gateways.len() };
        Some((offset + gateways.iter().position(|node| *node == self.node)?) as u32)
    }

    fn describe_keys(&self, names: &DisplayNames) -> BTreeMap<KeyId, KeyStatus> {
        let keys = self.view.access.keys.iter().map(|(id, record)| {
            let (kind, name, is_exposed) = match &record.kind {
                KeyKind::Personal { name } => (KeyType::Personal, name.clone(), false),
                // A removed machine still has its link's key on its disk.
                KeyKind::Link { node, .. } => {
                    (KeyType::Link, format!("link of {}", names.get_name(node)), is_removed(&self.view, node))
                }
            };
            let has_left = |node| self.view.nodes.get(node).is_some_and(|record| record.has_left());
            let is_draining =
                !record.is_revoked && matches!(&record.kind, KeyKind::Link { node, .. } if has_left(node));
            (
                *id,
                KeyStatus {
                    id: id.to_string(),
                    name,
                    kind,
                    created_unix_seconds: record.created_unix_seconds,
                    is_revoked: record.is_revoked || is_exposed || self.view.access.suspended_keys.contains(id),
                    is_draining,
                },
            )
        });
        keys.collect()
    }

    /// The port of the oldest plain link on all addresses, and the live machines that serve it: the voters,
    /// which are chosen for staying on, the link's own machine, and others if those are too few.
    fn select_gateways(&self) -> Option<(u16, Vec<NodeId>)> {
        let links = self.view.access.list_links();
        let links = links.filter(|link| link.listener.address.ip().is_unspecified() && link.listener.tls.is_none());
        let (_, origin, port) =
            links.map(|link| (link.created_unix_seconds, link.node, link.listener.address.port())).min()?;
        let mut gateways = Vec::new();
        let mut add_gateway = |node: NodeId, max_count: usize| {
            let is_reachable = || {
                self.members
                    .get(&node)
                    .is_some_and(|each| each.state != MemberState::Dead && !each.link.is_inbound_blocked)
            };
            if gateways.len() < max_count
                && !gateways.contains(&node)
                && is_reachable()
                && !is_removed(&self.view, &node)
            {
                gateways.push(node);
            }
        };
        self.view.voters.iter().chain([&origin]).for_each(|node| add_gateway(*node, usize::MAX));
        let stage_nodes = self.view.chains.iter().flat_map(|chain| &chain.chain.stages).map(|stage| &stage.node);
        stage_nodes.chain(self.view.nodes.keys()).for_each(|node| add_gateway(*node, MIN_GATEWAY_COUNT));
        Some((port, gateways))
    }

    fn find_gateway_port(&self, node: &NodeId) -> Option<u16> {
        if *node == self.node { self.gateway_port } else { self.members.get(node)?.facts.gateway_port }
    }
}

/// The live gateways to which most of the others cannot connect, with their ports.
pub fn list_blocked_gateways(members: &MemberMap) -> Vec<(NodeId, u16)> {
    let live_members = members.iter().filter(|(_, member)| member.state == MemberState::Alive);
    let gateways = Vec::from_iter(live_members.filter_map(|(node, member)| Some((*node, member.facts.gateway_port?))));
    let is_blocked = |(node, _): &(NodeId, u16)| {
        let reporters = gateways.iter().filter(|(other, _)| members[other].facts.unreachable_gateways.contains(node));
        reporters.count() * 2 >= gateways.len()
    };
    gateways.iter().copied().filter(is_blocked).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_control::NodeRecord;
    use layerpool_membership::Member;
    use layerpool_types::KeyRecord;

    const LINK_ID: KeyId = KeyId([1; 16]);
    const ORIGIN: NodeId = NodeId([9; 32]);

    /// Ten live nodes. Node 5, whose inputs these are, is the only voter.
    fn build_inputs() -> PolicyInputs<'static> {
        let (node, mut view, mut members) = (NodeId([5; 32]), ControlView::default(), MemberMap::new());
        for id in (0..10).map(|index| NodeId([index; 32])) {
            let (start_id, facts, addresses, link) = Default::default();
            members.insert(id, Member { state: MemberState::Alive, start_id, facts, addresses, link });
            view.nodes.insert(id, Arc::default());
        }
        let kind = KeyKind::Link { node: ORIGIN, listener: LinkListener { address: ([0; 4], 7182).into(), tls: None } };
        view.access.keys.insert(
            LINK_ID,
            KeyRecord { kind, created_unix_seconds: 0, is_revoked: false, origin: Default::default() }.into(),
        );
        view.voters.push(node);
        PolicyInputs {
            node,
            cluster_id: ClusterId([0; 16]),
            listen_address: [127, 0, 0, 1].into(),
            host_name: None,
            view: view.into(),
            members: members.into(),
            gateway_port: None,
            is_cut_off: false,
        }
    }

    #[test]
    fn dead_gateway_is_replaced() {
        let mut inputs = build_inputs();
        let list_gateways =
            |inputs: &PolicyInputs| Vec::from_iter(inputs.select_gateways().unwrap().1.iter().map(|id| id.0[0]));
        assert_eq!(list_gateways(&inputs), [5, 9, 0]);
        Arc::make_mut(&mut inputs.members).get_mut(&ORIGIN).unwrap().state = MemberState::Dead;
        assert_eq!(list_gateways(&inputs), [5, 0, 1]);
    }

    #[test]
    fn departing_or_cut_off_gateway_answers_for_the_name_last() {
        let mut inputs = build_inputs();
        (Arc::make_mut(&mut inputs.view).condition, inputs.gateway_port) = (ClusterCondition::Serving, Some(7182));
        assert_eq!(inputs.compute_name_rank(), Some(0));
        inputs.is_cut_off = true;
        assert_eq!(inputs.compute_name_rank(), Some(3));
        inputs.is_cut_off = false;
        let member = Arc::make_mut(&mut inputs.members).get_mut(&inputs.node).unwrap();
        Arc::make_mut(&mut member.facts).availability = Availability::Draining;
        assert_eq!(inputs.compute_name_rank(), Some(3));
    }

    #[test]
    fn gateway_is_blocked_only_if_most_other_gateways_report_it() {
        let mut inputs = build_inputs();
        (Arc::make_mut(&mut inputs.view).condition, inputs.gateway_port) = (ClusterCondition::Serving, Some(7182));
        for (reporters, expected_rank) in [(&[9][..], 0), (&[9, 1], 0), (&[9, 0], 3), (&[], 0)] {
            for index in 0..10 {
                let member = Arc::make_mut(&mut inputs.members).get_mut(&NodeId([index; 32])).unwrap();
                let facts = Arc::make_mut(&mut member.facts);
                facts.gateway_port = [5, 9, 0].contains(&index).then_some(7182);
                facts.unreachable_gateways = Vec::from_iter(reporters.contains(&index).then_some(inputs.node));
            }
            assert_eq!(inputs.compute_name_rank(), Some(expected_rank), "{reporters:?}");
        }
    }

    #[test]
    fn removal_of_the_origin_revokes_its_link_and_only_a_revocation_closes_the_gateways() {
        let mut inputs = build_inputs();
        assert!(!inputs.build_policy().keys[&LINK_ID].is_revoked);
        Arc::make_mut(&mut inputs.view)
            .nodes
            .insert(ORIGIN, NodeRecord { is_removed: true, ..Default::default() }.into());
        let policy = inputs.build_policy();
        assert!(policy.keys[&LINK_ID].is_revoked);
        assert_eq!(policy.gateway_listen, Some(([127, 0, 0, 1], 7182).into()));
        Arc::make_mut(Arc::make_mut(&mut inputs.view).access.keys.get_mut(&LINK_ID).unwrap()).is_revoked = true;
        assert_eq!(inputs.build_policy().gateway_listen, None);
    }
}
