//! The models that `layerpool model add` has put beside the default one. Their chains are in no plan of the default model,
//! so its planner sees their memory as free.

use crate::{ChainView, Revision, SelectedSource, state::State};
use layerpool_planner::Workload;
use layerpool_types::{Chain, ChainId, ChainPhase, ContentHash, NodeId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// Each chain of an added model is a plan of its own, whose epoch exceeds that of the default model by at least this.
pub(crate) const FIRST_ADDED_EPOCH: u64 = 1_000_000_000;

/// The result of the latest `model add` or `model remove` of one name. The higher revision remains, also in a merge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddedModel {
    pub name: String,
    pub revision: Revision,
    /// Of the command that added the name. It orders the models, so a replacement keeps its position.
    pub first_revision: Revision,
    /// `None` after a removal.
    pub selection: Option<(Arc<Workload>, SelectedSource)>,
}

impl AddedModel {
    pub(crate) fn compute_key(&self) -> ContentHash {
        ContentHash::hash_value(&self.name.to_ascii_lowercase())
    }

    pub(crate) fn is_applied(&self, state: &State) -> bool {
        state.added_models.get_row(&self.compute_key()).is_some_and(|model| model.revision >= self.revision)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AddedPlacement {
    /// Oldest first. There are several only during a move.
    pub chains: Vec<AddedChain>,
    /// The nodes that are avoided, each with the cluster time of its failure and the reason.
    pub failures: BTreeMap<NodeId, (u64, String)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AddedChain {
    pub id: ChainId,
    pub chain: Arc<Chain>,
    pub phase: ChainPhase,
}

#[derive(Clone, Debug, PartialEq)]
pub struct AddedModelView {
    pub name: String,
    pub first_revision: Revision,
    pub workload: Arc<Workload>,
    pub source: SelectedSource,
    pub chains: Vec<ChainView>,
    pub failure: Option<(NodeId, String)>,
}

/// In the order of their addition.
pub(crate) fn build_views(state: &State) -> Vec<AddedModelView> {
    let mut models = Vec::from_iter(state.added_models.iter_rows());
    models.sort_by_key(|(_, model)| model.first_revision);
    let build_chain_view = |&AddedChain { id, ref chain, phase }: &AddedChain| ChainView {
        id,
        chain: chain.clone(),
        epoch: id.epoch,
        request_epoch: id.epoch,
        predecessor: None,
        phase,
        is_broken: false,
        is_replaced: false,
        hops: Vec::new(),
    };
    let build_view = |(key, model): (ContentHash, &Arc<AddedModel>)| {
        let (workload, source) = model.selection.clone()?;
        let placement = state.added_placements.get_row(&key).cloned().unwrap_or_default();
        let failure = placement.failures.first_key_value().map(|(node, (_, reason))| (*node, reason.clone()));
        let chains = placement.chains.iter().map(build_chain_view).collect();
        Some(AddedModelView {
            name: model.name.clone(),
            first_revision: model.first_revision,
            workload,
            source,
            chains,
            failure,
        })
    };
    models.into_iter().filter_map(build_view).collect()
}
