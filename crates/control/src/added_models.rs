//! The commands that put models beside the default one. Each name is a deployment.

use crate::{
    ChainView, DeploymentView, DiscardedHistory, Revision, SelectedSource,
    selection::{add_known_revisions, is_known_revision},
    state::State,
};
use layerpool_planner::Workload;
use layerpool_types::{ContentHash, DeploymentId, ModelNameHash, NodeId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

/// The result of the latest `model add` or `model remove` of one name. The higher revision remains, also in a merge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddedModel {
    pub name: String,
    pub revision: Revision,
    /// Of the command that added the name. It orders the models, so a replacement keeps its position.
    pub first_revision: Revision,
    /// `None` after a removal.
    pub selection: Option<(Arc<Workload>, SelectedSource)>,
    /// The most recent commands about this name, here or in a merged history. The leader sets it. It starts with the
    /// default revision while it is complete, and is empty if an earlier release has committed the model.
    #[serde(default)]
    pub known_revisions: BTreeSet<Revision>,
}

impl AddedModel {
    pub(crate) fn compute_key(&self) -> ContentHash {
        ContentHash::hash_value(&self.name.to_ascii_lowercase())
    }

    pub(crate) fn get_deployment_id(&self) -> DeploymentId {
        DeploymentId::Added(ModelNameHash::new(&self.name))
    }

    pub(crate) fn find_workload(&self) -> Option<&Arc<Workload>> {
        self.selection.as_ref().map(|(workload, _)| workload)
    }

    pub(crate) fn is_applied(&self, state: &State) -> bool {
        state.added_models.get_row(&self.compute_key()).is_some_and(|model| model.revision >= self.revision)
    }

    /// Whether the history of `state` has had this command, or has merged it.
    pub(crate) fn is_merged(&self, state: &State) -> bool {
        state.added_models.get_row(&self.compute_key()).is_some_and(|model| model.knows_revision(self.revision))
    }

    fn knows_revision(&self, revision: Revision) -> bool {
        revision <= self.revision
            && (self.known_revisions.is_empty() || is_known_revision(&self.known_revisions, revision))
    }

    /// Makes this command the latest about its name.
    pub(crate) fn apply_to_state(&self, state: &mut State) {
        let (key, mut model) = (self.compute_key(), self.clone());
        let earlier = state.added_models.get_row(&key);
        model.known_revisions = earlier.map(|earlier| earlier.known_revisions.clone()).unwrap_or_default();
        let earlier_revision = earlier.map(|earlier| earlier.revision).unwrap_or_default();
        add_known_revisions(&mut model.known_revisions, [earlier_revision, self.revision]);
        state.added_models.insert_row(key, model);
    }

    /// Keeps the later of this command and the one in `state`. Records the other if the later one's history never had it.
    pub(crate) fn merge_into_state(&self, state: &mut State, unix_seconds: u64) {
        let key = self.compute_key();
        let Some(own) = state.added_models.get_row(&key).cloned() else {
            return state.added_models.insert_row(key, self.clone());
        };
        let (earlier, later) = if self.revision > own.revision { (&*own, self) } else { (self, &*own) };
        if !later.knows_revision(earlier.revision) && earlier.find_workload() != later.find_workload() {
            let description = match earlier.find_workload() {
                Some(workload) => format!("the `model add` of {workload} as {}", earlier.name),
                None => format!("the `model remove` of {}", earlier.name),
            };
            state.discarded_additions.insert_row(earlier.revision, DiscardedHistory { unix_seconds, description });
        }
        let (mut model, revisions) = (later.clone(), [earlier.revision, later.revision]);
        add_known_revisions(&mut model.known_revisions, earlier.known_revisions.iter().copied().chain(revisions));
        state.added_models.insert_row(key, model);
    }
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

impl State {
    pub(crate) fn find_added_model(&self, id: DeploymentId) -> Option<&Arc<AddedModel>> {
        self.added_models.iter_rows().map(|(_, model)| model).find(|model| model.get_deployment_id() == id)
    }
}

impl AddedModelView {
    /// `None` for the default model and for a removed one.
    pub(crate) fn from_deployment(state: &State, deployment: &DeploymentView) -> Option<Self> {
        let AddedModel { name, first_revision, selection, .. } =
            AddedModel::clone(state.find_added_model(deployment.id)?);
        let ((workload, source), chains) = (selection?, deployment.chains.clone());
        let failure = state.get_placement(deployment.id).get_summary().exclusion.clone();
        Some(Self { name, first_revision, workload, source, chains, failure })
    }
}
