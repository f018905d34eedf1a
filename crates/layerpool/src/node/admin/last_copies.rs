//! Finds the shards that would be lost with a node.

use crate::node::{context::NodeContext, names::is_removed};
use futures::future::join_all;
use layerpool_control::{ControlView, RetainedModel};
use layerpool_membership::{Member, MemberMap, MemberState};
use layerpool_planner::{Workload, get_shard_disk_bytes, list_weight_shards};
use layerpool_store::{Departure, ShardExchange};
use layerpool_types::{ChainPhase, ContentHash, ModelPreparation, NodeId, ShardKey};
use rand::seq::SliceRandom;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// A request can arrive before its source's gossip, usually by about a second.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(10);

/// Says how many shards of a current model depend on node `id`, if any, by what the members announce.
pub fn describe_shard_loss(context: &NodeContext, id: NodeId) -> Option<String> {
    let view = context.get_view();
    view.list_retained_models().iter().find_map(|model| {
        let is_served = !model.is_default || view.workload.as_ref().is_some_and(|served| served.model == model.hash);
        let holders = list_other_holders(context, &view, model, id, is_served);
        format_loss(model, holders.values().filter(|holders| holders.is_empty()).count())
    })
}

/// The stages of active chains that are the only running members with one of the served model's shards.
pub fn list_sole_holders(view: &ControlView, members: &MemberMap) -> BTreeSet<NodeId> {
    let Some(workload) = view.workload.as_ref() else { return BTreeSet::new() };
    let chains =
        view.chains.iter().filter(|chain| chain.phase == ChainPhase::Active && chain.chain.model == workload.model);
    let stage_nodes = BTreeSet::from_iter(chains.flat_map(|chain| &chain.chain.stages).map(|stage| stage.node));
    let find_sole_holder = |key| {
        let running = members.iter().filter(|(id, member)| member.state != MemberState::Dead && !is_removed(view, id));
        let mut holders = running.filter(|(_, member)| member.facts.can_send_shard(workload.model, key));
        holders.next().map(|(id, _)| *id).filter(|id| stage_nodes.contains(id) && holders.next().is_none())
    };
    list_weight_shards(&workload.profile).filter_map(find_sole_holder).collect()
}

/// The verifications for one removal, whose holders stop relying on the departing node's copies.
pub struct DepartureCheck<'a> {
    exchange: &'a ShardExchange,
    departure: Departure,
    asked_holders: BTreeSet<NodeId>,
}

impl<'a> DepartureCheck<'a> {
    pub fn new(exchange: &'a ShardExchange, id: NodeId) -> Self {
        Self { exchange, departure: Departure::new(id), asked_holders: BTreeSet::new() }
    }

    /// Like `describe_shard_loss`, but a copy counts only after its holder has read and verified it.
    pub async fn verify_shard_loss(&mut self, context: &NodeContext, view: &ControlView) -> Option<String> {
        for model in &view.list_retained_models() {
            if let Some(loss) = verify_model_loss(context, self, view, model).await {
                return Some(loss);
            }
        }
        None
    }

    /// Call this only if the removal can no longer be committed.
    pub async fn cancel_departure(self) {
        join_all(self.asked_holders.iter().map(|&holder| self.exchange.cancel_departure(holder, self.departure))).await;
    }
}

async fn verify_model_loss(
    context: &NodeContext,
    check: &mut DepartureCheck<'_>,
    view: &ControlView,
    model: &RetainedModel,
) -> Option<String> {
    let (exchange, departure, id) = (check.exchange, check.departure, check.departure.node);
    if view.workload.as_ref().is_none_or(|served| served.model != model.hash) {
        wait_for_announcements(context, model).await;
    }
    let mut unconfirmed = list_other_holders(context, view, model, id, true);
    add_stage_nodes(&mut unconfirmed, view, model, id);
    while !unconfirmed.is_empty() {
        let lost_count = unconfirmed.values().filter(|holders| holders.is_empty()).count();
        if lost_count > 0 {
            return format_loss(model, lost_count);
        }
        let mut requests = BTreeMap::<NodeId, Vec<(ShardKey, u64)>>::new();
        for (&key, holders) in &mut unconfirmed {
            requests.entry(holders.remove(0)).or_default().push((key, get_shard_disk_bytes(&model.profile, key)));
        }
        check.asked_holders.extend(requests.keys());
        let confirmations =
            requests.into_iter().map(|(holder, keys)| exchange.confirm_shards(holder, model.hash, keys, departure));
        for key in join_all(confirmations).await.into_iter().flatten() {
            unconfirmed.remove(&key);
        }
    }
    None
}

/// Waits until a member has announced each weight shard of `model`. After the timeout, the others are lost already.
async fn wait_for_announcements(context: &NodeContext, model: &RetainedModel) {
    let is_announced = |members: &Arc<MemberMap>| {
        let has_sender = |key| members.values().any(|member| member.facts.can_send_shard(model.hash, key));
        list_weight_shards(&model.profile).all(has_sender)
    };
    _ = tokio::time::timeout(ANNOUNCEMENT_TIMEOUT, context.membership.watch_members().wait_for(is_announced))
        .await
        .is_ok();
}

/// Whether a weight shard of `workload` stays unavailable for `ANNOUNCEMENT_TIMEOUT`, although no member opens a source.
/// `source` is the member on which it was selected. If that is unknown, it may be any member that is off.
pub async fn is_model_lost(context: &NodeContext, workload: &Workload, source: Option<NodeId>) -> bool {
    let may_be_supplied = |members: &Arc<MemberMap>| {
        let view = context.get_view();
        let ids = view.nodes.iter().filter(|(_, record)| !record.is_removed).map(|(&id, _)| id);
        let is_absent = |id| members.get(&id).is_none_or(|member| member.state == MemberState::Dead);
        let may_be_absent_source = |id| is_absent(id) && source.is_none_or(|source| source == id);
        let may_be_holder =
            |id, key| members.contains_key(&id) && may_hold_shard(members, id, (workload.model, key), true);
        let has_holder = |key| ids.clone().any(|id| may_be_absent_source(id) || may_be_holder(id, key));
        list_weight_shards(&workload.profile).all(has_holder)
    };
    tokio::time::timeout(ANNOUNCEMENT_TIMEOUT, context.membership.watch_members().wait_for(may_be_supplied))
        .await
        .is_err()
}

/// For each shard of node `id`, the other running members that announce it, in random order.
fn list_other_holders(
    context: &NodeContext,
    view: &ControlView,
    model: &RetainedModel,
    id: NodeId,
    is_announced: bool,
) -> BTreeMap<ShardKey, Vec<NodeId>> {
    let members = context.get_members();
    let others = members.iter().filter(|&(other_id, member)| {
        *other_id != id && member.state != MemberState::Dead && !is_removed(view, other_id)
    });
    let list_holders = |key| {
        let holders = others.clone().filter(|(_, member)| member.facts.has_shard(model.hash, key));
        let mut holders = Vec::from_iter(holders.map(|(&other_id, _)| other_id));
        holders.shuffle(&mut rand::rng());
        (key, holders)
    };
    let is_held = |&key: &ShardKey| may_hold_shard(&members, id, (model.hash, key), is_announced);
    model.list_shards().filter(is_held).map(list_holders).collect()
}

/// Without its facts, or while it opens a source, node `id` may hold every shard. So it may one that no member has
/// announced, unless `is_announced` says that the gossip of the model's source has had time to arrive.
fn may_hold_shard(members: &MemberMap, id: NodeId, (model, key): (ContentHash, ShardKey), is_announced: bool) -> bool {
    let can_send = |member: &Member| member.facts.can_send_shard(model, key);
    let is_opening = |member: &Member| {
        member.facts.storage.is_opening_source
            || matches!(member.facts.model_preparation, Some(ModelPreparation::Reading(_)))
    };
    members.get(&id).is_none_or(|member| can_send(member) || is_opening(member))
        || !is_announced && !members.values().any(can_send)
}

/// Appends the nodes, other than `id`, whose stages use each shard. They announce a new copy only seconds after loading it.
fn add_stage_nodes(
    holders: &mut BTreeMap<ShardKey, Vec<NodeId>>,
    view: &ControlView,
    model: &RetainedModel,
    id: NodeId,
) {
    let chains =
        view.iter_chains().map(|(_, chain)| chain).filter(|chain| !chain.is_broken && chain.chain.model == model.hash);
    let stages = chains.flat_map(|chain| &chain.chain.stages);
    for stage in stages.filter(|stage| stage.node != id && !is_removed(view, &stage.node)) {
        for key in stage.list_whole_shards(model.profile.layers.len() as u32) {
            if let Some(nodes) = holders.get_mut(&key).filter(|nodes| !nodes.contains(&stage.node)) {
                nodes.push(stage.node);
            }
        }
    }
}

fn format_loss(model: &RetainedModel, shard_count: usize) -> Option<String> {
    let name = &model.profile.name;
    (shard_count > 0).then(|| format!("no other running machine has {shard_count} of the shards of {name}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_api::Progress;
    use layerpool_control::{ChainView, DeploymentView};
    use layerpool_types::{Chain, ChainPhase, NodeFacts, Stage, StorageFacts};

    #[test]
    fn stage_is_asked_for_a_shard_that_it_has_not_announced() {
        let (model, profile, [departing, other]) =
            (ContentHash([1; 32]), Arc::default(), [1, 2].map(|byte| NodeId([byte; 32])));
        let retained = RetainedModel { hash: model, profile, source: None, is_default: true };
        let build_stage = |node, first_layer| Stage::new(node, first_layer, 1, Default::default());
        let stages = vec![build_stage(departing, 0), build_stage(other, 1)];
        let chain = Arc::new(Chain { epoch: 1, model, slot_count: 1, context_tokens: 64, stages });
        let (id, phase) = (chain.compute_id(), ChainPhase::Active);
        let chains = vec![ChainView {
            id,
            chain,
            phase,
            is_broken: false,
            epoch: 1,
            request_epoch: 1,
            predecessor: None,
            is_replaced: false,
            hops: Vec::new(),
        }];
        let deployments = vec![DeploymentView { chains, ..DeploymentView::default() }];
        let mut holders = BTreeMap::from([0, 1].map(|layer| (ShardKey::Layer(layer), Vec::new())));
        add_stage_nodes(&mut holders, &ControlView { deployments, ..ControlView::default() }, &retained, departing);
        assert_eq!(Vec::from_iter(holders.into_values()), [vec![], vec![other]]);
    }

    #[test]
    fn any_member_may_hold_a_requested_model_that_none_has_announced() {
        let (id, (start_id, facts, addresses, link)) = (NodeId([1; 32]), Default::default());
        let mut members = MemberMap::new();
        members.insert(id, Member { state: MemberState::Alive, start_id, facts, addresses, link });
        let shard = (ContentHash([1; 32]), ShardKey::Layer(0));
        assert_eq!([false, true].map(|is_served| may_hold_shard(&members, id, shard, is_served)), [true, false]);
    }

    #[test]
    fn member_that_opens_a_source_may_hold_every_shard() {
        let preparation =
            Some(ModelPreparation::Reading(Progress { activity: "hashing".into(), done_bytes: 0, total_bytes: 1 }));
        for facts in [
            NodeFacts {
                storage: StorageFacts { is_opening_source: true, ..StorageFacts::default() },
                ..NodeFacts::default()
            },
            NodeFacts { model_preparation: preparation, ..NodeFacts::default() },
        ] {
            let (id, (start_id, addresses, link)) = (NodeId([1; 32]), Default::default());
            let mut members = MemberMap::new();
            members.insert(id, Member { state: MemberState::Alive, start_id, facts: facts.into(), addresses, link });
            assert!(may_hold_shard(&members, id, (ContentHash([1; 32]), ShardKey::Layer(0)), true));
        }
    }
}
