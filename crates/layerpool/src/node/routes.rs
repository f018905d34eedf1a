//! Tells the router which chains take requests, and which may still return to their streams.

use super::{
    context::NodeContext,
    status::{describe_exit, find_exiting_node},
};
use layerpool_control::{ChainView, ControlView};
use layerpool_membership::{MemberMap, MemberState};
use layerpool_pipeline::{ResumableChain, Route, RoutingTable};
use layerpool_types::{Availability, Chain, ChainPhase, NodeId, Stage};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::{sync::watch, time::Instant};

/// A loss usually has one standby with wireless spares, and one without.
const MAX_RETRY_NODE_COUNT: usize = 2;

pub async fn publish_routes(
    context: NodeContext,
    table: watch::Sender<RoutingTable>,
    select_chains: fn(Arc<ControlView>) -> Arc<ControlView>,
) -> Result<(), watch::error::RecvError> {
    let (mut views, mut members) = (context.control.watch_view(), context.membership.watch_members());
    loop {
        let (view, member_map) =
            (select_chains(views.borrow_and_update().clone()), members.borrow_and_update().clone());
        let view = super::models::remove_damaged_chains(&context, view, &member_map);
        let retry_nodes = list_retry_nodes(&context, &view);
        table.send_if_modified(|table| {
            std::mem::replace(table, RoutingTable { retry_nodes, ..build_table(&view, &member_map, table) }) != *table
        });
        tokio::select! {
            result = views.changed() => result?,
            result = members.changed() => result?,
        }
    }
}

fn build_table(view: &ControlView, members: &MemberMap, previous: &RoutingTable) -> RoutingTable {
    let list_chains = |phase| view.chains.iter().filter(move |chain| chain.phase == phase);
    let build_route = |chain: &ChainView| Route {
        chain: chain.id,
        model: view.limit_context(chain.chain.get_model_key()),
        first_node: chain.chain.stages[0].node,
        is_broken: chain.is_broken || find_exiting_node(chain, members).is_some(),
    };
    let build_resumable = |ChainView { id, chain, phase, predecessor, is_broken, .. }: &ChainView| {
        let earlier_time = || previous.find_resumable(*id)?.broken_since;
        ResumableChain {
            chain: *id,
            model: chain.model,
            context_tokens: chain.context_tokens,
            phase: *phase,
            predecessor: *predecessor,
            first_node: chain.stages[0].node,
            broken_since: (*is_broken && *phase != ChainPhase::Pending && !has_paused_stage(chain, members))
                .then(|| earlier_time().unwrap_or_else(Instant::now)),
            // Without a leader, nobody marks the chain of a paused stage as broken.
            has_absent_node: (*is_broken || view.leader.is_none()) && has_absent_stage(chain, members),
        }
    };
    // A pending chain has streams if it has served without a leader.
    let is_resumable = |chain: &&ChainView| !chain.is_replaced;
    RoutingTable {
        routes: list_chains(ChainPhase::Active).map(build_route).collect(),
        resumable_chains: view.chains.iter().filter(is_resumable).map(build_resumable).collect(),
        plan_epochs: view.plans.iter().map(|plan| plan.epoch).collect(),
        // Without a leader, no pending chain can activate.
        loading_models: list_chains(ChainPhase::Pending)
            .filter(|chain| view.leader.is_some() && !chain.is_broken)
            .map(|chain| chain.chain.get_model_key())
            .collect(),
        retry_nodes: BTreeSet::new(),
        explanation: describe_exit(view, members).unwrap_or_else(|| view.explanation.clone()),
    }
}

/// The new first stages of the standbys that do without this node.
fn list_retry_nodes(context: &NodeContext, view: &ControlView) -> BTreeSet<NodeId> {
    let list_first_nodes = |current: &ChainView| {
        let standbys =
            view.list_standbys(current.id).filter(|standby| context.list_own_stages(standby).next().is_none());
        Vec::from_iter(
            standbys.map(|standby| standby.stages[0].node).filter(|node| *node != current.chain.stages[0].node),
        )
    };
    context.list_own_chains(view).flat_map(list_first_nodes).take(MAX_RETRY_NODE_COUNT).collect()
}

fn has_paused_stage(chain: &Chain, members: &MemberMap) -> bool {
    let mut stage_members = chain.stages.iter().filter_map(|stage| members.get(&stage.node));
    stage_members.any(|member| member.facts.availability == Availability::Paused)
}

/// Whether the node of a stage is dead, or has given up its memory.
pub fn has_absent_stage(chain: &Chain, members: &MemberMap) -> bool {
    let is_absent = |stage: &Stage| {
        members.get(&stage.node).is_none_or(|member| {
            member.state == MemberState::Dead
                || matches!(member.facts.availability, Availability::Paused | Availability::MemoryPressure)
        })
    };
    chain.stages.iter().any(is_absent)
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_membership::{AccessLink, Member};
    use layerpool_types::{ContentHash, NodeFacts, StageMemory};

    fn build_view(node: NodeId, phase: ChainPhase, is_broken: bool) -> ControlView {
        let stages = vec![Stage::new(node, 0, 1, StageMemory::default())];
        let chain = Chain { epoch: 1, model: ContentHash([0; 32]), slot_count: 1, context_tokens: 64, stages };
        let (id, chain) = (chain.compute_id(), chain.into());
        let chains = vec![ChainView {
            id,
            chain,
            phase,
            is_broken,
            epoch: 1,
            request_epoch: 1,
            predecessor: None,
            is_replaced: false,
            hops: Vec::new(),
        }];
        ControlView { chains, ..ControlView::default() }
    }

    #[test]
    fn streams_await_a_chain_that_is_pending_again_and_new_requests_do_not() {
        let view = build_view(NodeId([1; 32]), ChainPhase::Pending, true);
        let table = build_table(&view, &MemberMap::default(), &RoutingTable::default());
        let resumable = table.find_resumable(view.chains[0].id).expect("the pending chain is resumable");
        assert!(resumable.has_absent_node && resumable.broken_since.is_none() && table.routes.is_empty());
    }

    #[test]
    fn paused_stage_is_absent_without_a_leader() {
        let node = NodeId([1; 32]);
        let view = build_view(node, ChainPhase::Active, false);
        let has_absent_node = |availability| {
            let facts = NodeFacts { availability, ..NodeFacts::default() };
            let (facts, addresses, link) = (facts.into(), [].into(), AccessLink::default());
            let member = Member { state: MemberState::Alive, start_id: 0, facts, addresses, link };
            build_table(&view, &[(node, member)].into(), &RoutingTable::default()).resumable_chains[0].has_absent_node
        };
        assert_eq!([Availability::Available, Availability::Paused].map(has_absent_node), [false, true]);
    }
}
