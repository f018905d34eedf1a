//! Checks whether a gateway can pass requests on, since the cluster can serve while one pair of machines has no path.
//! It also checks the other gateways' ports, since no machine can observe its own firewall.

use super::{AccessManager, send_if_changed};
use futures::future::{join_all, select_ok};
use layerpool_membership::{MemberMap, MemberState};
use layerpool_transport::{Service, Transport};
use layerpool_types::{ChainPhase, NodeId};
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};
use tokio::{net::TcpStream, sync::watch};

const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// TCP sends its first segment three times within this.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_CHECKED_CHAIN_COUNT: usize = 3;

impl AccessManager {
    pub(super) async fn check_paths(self: Arc<Self>) -> Result<(), watch::error::RecvError> {
        let mut name_rank = self.name_rank.subscribe();
        loop {
            name_rank.wait_for(Option::is_some).await?;
            let view = self.context.get_view();
            let chains = view.chains.iter().filter(|chain| chain.phase == ChainPhase::Active && !chain.is_broken);
            let first_nodes = chains.filter_map(|chain| Some(chain.chain.stages.first()?.node));
            let first_nodes = Vec::from_iter(first_nodes.take(MAX_CHECKED_CHAIN_COUNT));
            let (node, members) = (self.context.get_id(), self.context.get_members());
            let (is_cut_off, gateways) = tokio::join!(
                is_cut_off_from(&self.context.transport, &first_nodes),
                list_unreachable_gateways(node, &members)
            );
            send_if_changed(&self.is_cut_off, is_cut_off);
            if members.get(&node).is_some_and(|member| member.facts.unreachable_gateways != gateways) {
                self.context.membership.update_facts(|facts| facts.unreachable_gateways = gateways);
            }
            sleep(CHECK_INTERVAL).await;
        }
    }
}

async fn list_unreachable_gateways(own_node: NodeId, members: &MemberMap) -> Vec<NodeId> {
    let others = members.iter().filter(|(node, member)| **node != own_node && member.state != MemberState::Dead);
    let checks = others.map(|(node, member)| async move {
        let port = member.facts.gateway_port.filter(|_| !member.addresses.is_empty())?;
        let attempts = member.addresses.iter().copied().map(|mut address| {
            address.set_port(port);
            Box::pin(TcpStream::connect(address))
        });
        let connection = select_ok(attempts);
        (!matches!(timeout(CONNECT_TIMEOUT, connection).await, Ok(Ok(_)))).then_some(*node)
    });
    join_all(Vec::from_iter(checks)).await.into_iter().flatten().collect()
}

async fn is_cut_off_from(transport: &Transport, nodes: &[NodeId]) -> bool {
    let attempts = nodes.iter().map(|node| Box::pin(transport.connect_to_node(*node, Service::Probe)));
    !nodes.is_empty() && select_ok(attempts).await.is_err()
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_transport::testing::create_loopback_cluster;

    #[tokio::test]
    async fn gateway_is_cut_off_only_if_every_first_stage_is_unreachable() {
        let transports = create_loopback_cluster(2).await;
        let (reachable, unreachable) = (transports[1].get_node_id(), NodeId([1; 32]));
        for (nodes, expected) in [(&[][..], false), (&[unreachable], true), (&[unreachable, reachable], false)] {
            assert_eq!(is_cut_off_from(&transports[0], nodes).await, expected, "{nodes:?}");
        }
    }
}
