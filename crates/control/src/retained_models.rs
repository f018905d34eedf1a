//! The one list of the models whose shards must not be lost: those that are selected, or may still be.

use crate::{AddedModel, ControlView, ModelState, SelectedSource, merge::UnmergedChanges, state::State};
use layerpool_planner::{Workload, list_weight_shards};
use layerpool_types::{ContentHash, ModelProfile, NodeFacts, NodeId, ShardKey, ShardSet};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Clone, Debug, PartialEq)]
pub struct RetainedModel {
    pub hash: ContentHash,
    pub profile: Arc<ModelProfile>,
    /// `None` if the source was not recorded.
    pub source: Option<SelectedSource>,
    /// It is neither an added model nor a draft model.
    pub is_default: bool,
}

impl RetainedModel {
    fn from_workload(workload: &Workload, source: Option<&SelectedSource>, is_default: bool) -> Self {
        Self { hash: workload.model, profile: workload.profile.clone(), source: source.cloned(), is_default }
    }

    /// Includes the metadata and the prediction layer.
    pub fn list_shards(&self) -> impl Iterator<Item = ShardKey> + use<> {
        let prediction = self.profile.prediction.as_ref().map(|_| ShardKey::Prediction);
        list_weight_shards(&self.profile).chain(prediction).chain([ShardKey::Metadata])
    }

    /// For each shard, those of `members` that announce a durable copy.
    pub fn list_holders<'a>(
        &self,
        members: impl IntoIterator<Item = (NodeId, &'a NodeFacts)>,
    ) -> BTreeMap<ShardKey, BTreeSet<NodeId>> {
        let mut holders = BTreeMap::from_iter(self.list_shards().map(|key| (key, BTreeSet::new())));
        for (id, facts) in members {
            for &key in facts.holdings.iter().filter(|(hash, _)| *hash == self.hash).flat_map(|(_, keys)| keys) {
                holders.entry(key).and_modify(|ids| _ = ids.insert(id));
            }
        }
        holders
    }

    /// The shards that a drafter or its backup stores.
    pub fn list_drafter_shards(&self) -> ShardSet {
        self.list_shards().filter(|key| *key != ShardKey::Prediction).collect()
    }
}

/// The requested, served and confirmed selections, and then their draft models.
fn list_selected_models(state: &ModelState) -> impl Iterator<Item = RetainedModel> {
    let selections = state.iter_selections().chain([state.get_confirmed()]);
    let drafts = selections.clone().flat_map(|selection| &selection.draft).map(|draft| RetainedModel {
        hash: draft.model.hash,
        profile: draft.model.profile.clone(),
        source: Some(draft.source.clone()),
        is_default: false,
    });
    selections
        .map(|selection| RetainedModel::from_workload(&selection.workload, selection.source.as_ref(), true))
        .chain(drafts)
}

fn convert_added_model(model: &AddedModel) -> Option<RetainedModel> {
    let (workload, source) = model.selection.as_ref()?;
    Some(RetainedModel::from_workload(workload, Some(source), false))
}

fn remove_duplicates(models: impl Iterator<Item = RetainedModel>) -> Vec<RetainedModel> {
    let mut hashes = BTreeSet::new();
    models.filter(|model| hashes.insert(model.hash)).collect()
}

impl ControlView {
    /// One entry for each selection, so a model may have several, with different sources.
    pub fn iter_retained_selections(&self) -> impl Iterator<Item = RetainedModel> {
        let added = self.added_models.iter();
        let added = added.map(|model| RetainedModel::from_workload(&model.workload, Some(&model.source), false));
        let selected = self.model.iter().flat_map(|state| list_selected_models(state));
        selected.chain(added).chain(self.unmerged_models.iter().cloned())
    }

    /// Each model once, and the default model first.
    pub fn list_retained_models(&self) -> Vec<RetainedModel> {
        remove_duplicates(self.iter_retained_selections())
    }
}

impl State {
    pub(crate) fn list_retained_models(&self) -> Vec<RetainedModel> {
        let added = self.added_models.iter_rows().filter_map(|(_, model)| convert_added_model(model));
        remove_duplicates(self.get_model().into_iter().flat_map(|state| list_selected_models(state)).chain(added))
    }
}

impl UnmergedChanges {
    /// The models that the merge may select.
    pub(crate) fn list_retained_models(&self) -> Vec<RetainedModel> {
        let added = self.added_models.values().filter_map(|model| convert_added_model(model));
        self.models.values().flat_map(|state| list_selected_models(state)).chain(added).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DraftSelection, ModelSelection, Revision};
    use layerpool_types::{DraftModel, ShardProfile};

    fn build_source() -> SelectedSource {
        SelectedSource { node: NodeId([1; 32]), location: "file".into(), start_request: None }
    }

    fn build_selection(model_byte: u8, draft_byte: u8) -> ModelSelection {
        let (model, profile) = (ContentHash([model_byte; 32]), Arc::default());
        let workload = Workload { model, profile, session_count: 1, context_tokens: 64, forced_placement: None };
        let model = DraftModel { hash: ContentHash([draft_byte; 32]), profile: Arc::default() };
        let draft = Some(DraftSelection { model, source: build_source() }.into());
        ModelSelection { draft, ..ModelSelection::new(Revision::default(), workload, None) }
    }

    #[test]
    fn provisional_confirmed_served_draft_and_unmerged_models_are_retained() {
        let mut state = ModelState::new(build_selection(3, 4));
        (state.provisional, state.served) = (Some(build_selection(1, 4)), Some(build_selection(2, 5)));
        let (revision, selection) = (Revision::default(), Some((build_selection(8, 0).workload, build_source())));
        let added = AddedModel {
            name: "added".into(),
            revision,
            first_revision: revision,
            selection,
            known_revisions: [].into(),
        };
        let changes = UnmergedChanges {
            models: [(revision, ModelState::new(build_selection(6, 7)).into())].into(),
            added_models: [(revision, added.into())].into(),
            ..UnmergedChanges::default()
        };
        let (model, unmerged_models) = (Some(state.into()), changes.list_retained_models());
        let models = ControlView { model, unmerged_models, ..ControlView::default() }.list_retained_models();
        assert_eq!(Vec::from_iter(models.iter().map(|model| model.hash.0[0])), [1, 2, 3, 4, 5, 6, 7, 8]);
    }

    #[test]
    fn prediction_layer_is_a_retained_shard() {
        let profile = ModelProfile { prediction: Some(ShardProfile::default()), ..ModelProfile::default() }.into();
        let model = RetainedModel { hash: ContentHash([1; 32]), profile, source: None, is_default: true };
        assert!(model.list_shards().any(|key| key == ShardKey::Prediction));
    }
}
