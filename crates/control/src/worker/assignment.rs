//! What the committed state assigns to one node.

use crate::ControlView;
use layerpool_types::{
    Chain, ChainId, ChainPhase, ModelProfile, NodeId, PAGE_TOKENS, ShardKey, ShardSet, Share, Stage,
};
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TaskId {
    Chain(ChainId),
    Drafter,
}

/// A node's stages in one chain. Its drafter is the only stage of a chain that has one slot for each KV page.
#[derive(Clone, Debug, PartialEq)]
pub struct Assignment {
    pub id: TaskId,
    pub chain: Arc<Chain>,
    /// The committed profile, which a draining chain of a replaced model may lack.
    pub profile: Option<Arc<ModelProfile>>,
    pub shards: ShardSet,
    node: NodeId,
}

impl Assignment {
    fn new(id: TaskId, chain: Arc<Chain>, profile: Option<Arc<ModelProfile>>, node: NodeId) -> Self {
        let stages = chain.stages.iter().filter(|stage| stage.node == node);
        let shards = stages.flat_map(|stage| stage.list_shards(chain.get_layer_count())).collect();
        Self { id, chain, profile, shards, node }
    }

    /// The part of the shard `key` that this node loads.
    pub(crate) fn get_share(&self, key: ShardKey) -> Share {
        let stages = self.chain.stages.iter().filter(|stage| stage.node == self.node);
        let mut parts = stages.flat_map(|stage| stage.list_shard_shares(self.chain.get_layer_count()));
        parts.find(|&(other, _)| other == key).map_or(Share::WHOLE, |(_, share)| share)
    }

    /// Whether the shards only stay on the disk.
    pub fn is_backup(&self) -> bool {
        self.id == TaskId::Drafter && self.chain.slot_count == 0
    }
}

/// The part of an assignment that changes while it runs.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    /// In `ControlView::deployments`, or beyond it for the drafter.
    pub deployment_index: usize,
    /// The drafter has no streams to lose, like a pending chain.
    pub phase: ChainPhase,
    /// This node has the queue of a selected added model whose chains all drain, so no chain can take it.
    pub is_displaced: bool,
    /// The drafter drafts for a serving chain, and a leader, reachable from here or not, could assign that to another.
    pub expects_link: bool,
    /// The chain is pending while intact ones serve its deployment, so nobody gains if it starts with empty caches.
    pub awaits_full_caches: bool,
}

pub(super) fn list_assignments(view: &ControlView, node: NodeId) -> Vec<(Assignment, Demand)> {
    let mut assignments = Vec::new();
    for (deployment_index, deployment) in view.deployments.iter().enumerate() {
        for own in deployment.chains.iter().filter(|each| each.chain.stages.iter().any(|stage| stage.node == node)) {
            let workload = deployment.workload.iter().find(|workload| workload.model == own.chain.model);
            let profile = workload.or(view.find_workload(own.chain.model)).map(|workload| workload.profile.clone());
            let is_displaced = deployment_index > 0
                && own.chain.stages[0].node == node
                && workload.is_some_and(|workload| workload.context_tokens == own.chain.context_tokens)
                && deployment.chains.iter().all(|each| each.phase == ChainPhase::Draining);
            let mut active = deployment.chains.iter().filter(|each| each.phase == ChainPhase::Active).peekable();
            let awaits_full_caches =
                own.phase == ChainPhase::Pending && active.peek().is_some() && active.all(|each| !each.is_broken);
            assignments.push((
                Assignment::new(TaskId::Chain(own.id), own.chain.clone(), profile, node),
                Demand { deployment_index, phase: own.phase, is_displaced, expects_link: false, awaits_full_caches },
            ));
        }
    }
    assignments.extend(find_drafter_assignment(view, node));
    assignments
}

fn find_drafter_assignment(view: &ControlView, node: NodeId) -> Option<(Assignment, Demand)> {
    let drafter = view.drafters.get(&node)?;
    let draft = &view.model.as_ref()?.get_current().draft.as_ref()?.model;
    let stages = vec![Stage::new(node, 0, draft.profile.layers.len() as u32, drafter.memory)];
    let chain =
        Chain { epoch: 0, model: draft.hash, slot_count: drafter.page_count, context_tokens: PAGE_TOKENS, stages };
    let mut serving = view.chains.iter().filter(|each| each.phase == ChainPhase::Active && !each.is_broken);
    let expects_link = view.missing_voters.is_empty() && serving.any(|each| drafter.chains.contains(&each.id));
    Some((
        Assignment::new(TaskId::Drafter, chain.into(), Some(draft.profile.clone()), node),
        Demand {
            deployment_index: usize::MAX,
            phase: ChainPhase::Pending,
            is_displaced: false,
            expects_link,
            awaits_full_caches: true,
        },
    ))
}
