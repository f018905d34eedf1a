//! Tells the store which models are retained, and which of their shards this node uses.

use super::ShardSupply;
use layerpool_control::{ChainView, ControlView, DeploymentView, RetainedModel};
use layerpool_membership::MemberState;
use layerpool_types::{ChainPhase, DeploymentId, NodeId, ShardSet};
use std::collections::BTreeMap;

impl ShardSupply {
    /// Applies the newest view. Until a leader has confirmed a view, the store evicts nothing.
    pub fn update_pins(&self) {
        let _lock = self.pin_lock.lock();
        let (view, id) = (self.context.get_view(), self.context.get_id());
        if !view.is_confirmed {
            return self.store.suspend_eviction();
        }
        let models = view.list_retained_models().into_iter();
        let pins = models.map(|model| (model.hash, list_used_shards(&view, &model).remove(&id).unwrap_or_default()));
        // The model of a draining chain may no longer be retained.
        let chains = self.context.iter_own_chains(&view).filter(keeps_shards);
        let slice_pins =
            self.context.iter_own_chains(&view).filter(keeps_shards).flat_map(|(_, ChainView { chain, .. })| {
                self.context.list_own_shares(chain).into_iter().map(|(key, share)| (chain.model, key, share))
            });
        self.store.set_slice_pins(slice_pins.filter(|(.., share)| !share.is_whole()).collect());
        let chain_pins = chains.map(|(_, chain)| (chain.chain.model, self.context.list_own_shards(&chain.chain)));
        self.store.set_backups(view.workload.as_ref().map(|workload| (workload.model, view.backup_shards.clone())));
        let backup_slices = view.workload.iter().zip(view.backup_slices.get(&id));
        let backup_slices = backup_slices
            .flat_map(|(workload, slices)| slices.iter().map(|&(key, share)| (workload.model, key, share)));
        self.store.set_backup_slices(backup_slices.collect());
        self.update_retention();
        let recorded_pins = self.list_recorded_models(&view).into_iter().map(|model| (model, ShardSet::new()));
        self.store.replace_pins(pins.chain(chain_pins).chain(recorded_pins).collect(), view.is_confirmed_by_leader);
    }

    /// A merge with the history of an absent member may select a model that this state does not know.
    pub(super) fn update_retention(&self) {
        let (view, members) = (self.context.get_view(), self.context.get_members());
        let is_absent = |id| members.get(id).is_none_or(|member| member.state == MemberState::Dead);
        let may_merge = view.may_be_fork && view.nodes.iter().any(|(id, record)| !record.is_removed && is_absent(id));
        self.store.retain_former_shards(may_merge);
    }
}

/// The draining chain of an added model finishes from memory, since it may drain to free the disk.
fn keeps_shards((deployment, chain): &(&DeploymentView, &ChainView)) -> bool {
    deployment.id == DeploymentId::Default || chain.phase != ChainPhase::Draining
}

/// The shards of `model` that each node's stages and drafter need.
pub(super) fn list_used_shards(view: &ControlView, model: &RetainedModel) -> BTreeMap<NodeId, ShardSet> {
    let drafters = view.drafters.iter().filter(|(_, drafter)| drafter.model == model.hash);
    let mut shards = BTreeMap::from_iter(drafters.map(|(&id, _)| (id, model.list_drafter_shards())));
    let chains = view.iter_chains().filter(keeps_shards).map(|(_, chain)| &chain.chain);
    for chain in chains.filter(|chain| chain.model == model.hash) {
        for stage in &chain.stages {
            shards.entry(stage.node).or_default().extend(stage.list_shards(chain.get_layer_count()));
        }
    }
    shards
}
