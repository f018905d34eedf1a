//! Tells the router, for each deployment, which chains take requests and which may still return to their streams.

use super::{
    context::NodeContext,
    models::list_damaged_models,
    status::{describe_exit, find_exiting_node},
};
use layerpool_control::{ChainView, ControlView, DeploymentView};
use layerpool_membership::{MemberMap, MemberState};
use layerpool_pipeline::{NameResolver, ResumableChain, Route, Router, RoutingTable};
use layerpool_types::{Availability, Chain, ChainPhase, DeploymentId, NodeId, Stage};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tokio::{sync::watch, time::Instant};

/// A loss usually has one standby with wireless spares, and one without.
const MAX_RETRY_NODE_COUNT: usize = 2;

pub struct Routes {
    /// It has the table of the default model.
    pub router: Router,
    /// A table outlasts its deployment while requests read it.
    tables: Mutex<BTreeMap<DeploymentId, watch::Sender<RoutingTable>>>,
    /// The intact routes of all deployments that begin on this node.
    pub own_routes: watch::Sender<Vec<Route>>,
}

impl Routes {
    pub fn start_service(context: NodeContext, name_resolver: NameResolver) -> Arc<Self> {
        let table = watch::Sender::default();
        let router = Router::new(context.transport.clone(), table.subscribe()).with_name_resolver(name_resolver);
        let tables = Mutex::new([(DeploymentId::Default, table)].into());
        let routes = Arc::new(Self { router, tables, own_routes: watch::Sender::default() });
        tokio::spawn(routes.clone().publish_tables(context));
        routes
    }

    pub fn watch_table(&self, id: DeploymentId) -> watch::Receiver<RoutingTable> {
        self.tables.lock().entry(id).or_default().subscribe()
    }

    /// Its streams move only among the chains of the deployment `id`, since another may have the same model.
    pub fn select_router(&self, id: DeploymentId) -> Router {
        self.router.with_table(self.watch_table(id))
    }

    async fn publish_tables(self: Arc<Self>, context: NodeContext) -> Result<(), watch::error::RecvError> {
        let (mut views, mut members) = (context.control.watch_view(), context.membership.watch_members());
        loop {
            let (view, member_map) = (views.borrow_and_update().clone(), members.borrow_and_update().clone());
            self.update_tables(&context, &view, &member_map);
            tokio::select! {
                result = views.changed() => result?,
                result = members.changed() => result?,
            }
        }
    }

    fn update_tables(&self, context: &NodeContext, view: &ControlView, members: &MemberMap) {
        let (mut tables, damaged_models) = (self.tables.lock(), list_damaged_models(context, members));
        tables.retain(|id, table| view.find_deployment(*id).is_some() || !table.is_closed());
        view.deployments.iter().for_each(|deployment| _ = tables.entry(deployment.id).or_default());
        let removed_deployment = DeploymentView::default();
        for (&id, table) in tables.iter() {
            let deployment = view.find_deployment(id).unwrap_or(&removed_deployment);
            let (damaged_chains, chains): (Vec<_>, Vec<_>) =
                deployment.chains.iter().partition(|chain| damaged_models.contains_key(&chain.chain.model));
            let explanation = match id {
                _ if !damaged_chains.is_empty() => {
                    "the model's files are damaged, and intact ones have yet to replace them".into()
                }
                DeploymentId::Default => describe_exit(view, members).unwrap_or_else(|| view.explanation.clone()),
                DeploymentId::Added(_) => "see `layerpool model list`".into(),
            };
            let retry_nodes = list_retry_nodes(context, deployment);
            table.send_if_modified(|table| {
                let new_table = build_table((deployment, &chains), view.leader.is_some(), members, table);
                std::mem::replace(table, RoutingTable { retry_nodes, explanation, ..new_table }) != *table
            });
        }
        let routes = tables.values().flat_map(|table| table.borrow().routes.clone());
        let routes = Vec::from_iter(routes.filter(|route| route.first_node == context.get_id() && !route.is_broken));
        self.own_routes.send_if_modified(|own| std::mem::replace(own, routes) != *own);
    }
}

/// `chains` are those of `deployment` that may compute.
fn build_table(
    (deployment, chains): (&DeploymentView, &[&ChainView]),
    has_leader: bool,
    members: &MemberMap,
    previous: &RoutingTable,
) -> RoutingTable {
    let list_chains = |phase| chains.iter().copied().filter(move |chain| chain.phase == phase);
    let build_route = |chain: &ChainView| Route {
        chain: chain.id,
        model: deployment.limit_context(chain.chain.get_model_key()),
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
            has_absent_node: (*is_broken || !has_leader) && has_absent_stage(chain, members),
        }
    };
    // A pending chain has streams if it has served without a leader.
    let is_resumable = |chain: &&ChainView| !chain.is_replaced;
    RoutingTable {
        routes: list_chains(ChainPhase::Active).map(build_route).collect(),
        resumable_chains: chains.iter().copied().filter(is_resumable).map(build_resumable).collect(),
        plan_epochs: deployment.plans.iter().map(|plan| plan.epoch).collect(),
        // Without a leader, no pending chain can activate.
        loading_models: list_chains(ChainPhase::Pending)
            .filter(|chain| has_leader && !chain.is_broken)
            .map(|chain| chain.chain.get_model_key())
            .collect(),
        ..RoutingTable::default()
    }
}

/// The new first stages of the standbys that do without this node.
fn list_retry_nodes(context: &NodeContext, deployment: &DeploymentView) -> BTreeSet<NodeId> {
    let list_first_nodes = |current: &ChainView| {
        let standbys =
            deployment.list_standbys(current.id).filter(|standby| context.list_own_stages(standby).next().is_none());
        Vec::from_iter(
            standbys.map(|standby| standby.stages[0].node).filter(|node| *node != current.chain.stages[0].node),
        )
    };
    deployment
        .chains
        .iter()
        .filter(|chain| context.has_stage(chain))
        .flat_map(list_first_nodes)
        .take(MAX_RETRY_NODE_COUNT)
        .collect()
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

    fn build_view(node: NodeId, phase: ChainPhase, is_broken: bool) -> DeploymentView {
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
        DeploymentView { chains, ..DeploymentView::default() }
    }

    #[test]
    fn streams_await_a_chain_that_is_pending_again_and_new_requests_do_not() {
        let view = build_view(NodeId([1; 32]), ChainPhase::Pending, true);
        let table = build_table((&view, &[&view.chains[0]]), false, &MemberMap::default(), &RoutingTable::default());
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
            build_table((&view, &[&view.chains[0]]), false, &[(node, member)].into(), &RoutingTable::default())
                .resumable_chains[0]
                .has_absent_node
        };
        assert_eq!([Availability::Available, Availability::Paused].map(has_absent_node), [false, true]);
    }
}
