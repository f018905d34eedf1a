//! Which model the cluster serves.
//!
//! Only a user's command creates a [`ModelSelection`], and no later event alters its content. Of two confirmed
//! selections the one with the higher revision remains, within one history and in a merge.

use crate::{AddedModel, DiscardedHistory, state::State};
use layerpool_planner::Workload;
use layerpool_types::{ContentHash, DeploymentId, DraftModel, ModelProfile, NodeId};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

const MAX_KNOWN_REVISION_COUNT: usize = 64;

/// Identifies a command, and orders it among the commands of all histories. The default precedes the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revision {
    pub(crate) unix_milliseconds: u64,
    pub(crate) nonce: u64,
}

impl Revision {
    pub fn get_time(self) -> SystemTime {
        UNIX_EPOCH + Duration::from_millis(self.unix_milliseconds)
    }

    /// The revision of a command that is issued now, and follows this one.
    pub fn create_successor(self) -> Self {
        self.build_successor(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64, rand::random())
    }

    /// The result exceeds `self` whatever the clock says, so `unix_milliseconds` orders only forked histories.
    pub fn build_successor(self, unix_milliseconds: u64, nonce: u64) -> Self {
        Self { unix_milliseconds: unix_milliseconds.max(self.unix_milliseconds.saturating_add(1)), nonce }
    }
}

/// Whether `revision` is in `known_revisions`, or is too old to tell.
pub(crate) fn is_known_revision(known_revisions: &BTreeSet<Revision>, revision: Revision) -> bool {
    known_revisions.contains(&revision) || known_revisions.first() > Some(&revision)
}

pub(crate) fn add_known_revisions(
    known_revisions: &mut BTreeSet<Revision>,
    revisions: impl IntoIterator<Item = Revision>,
) {
    known_revisions.extend(revisions);
    while known_revisions.len() > MAX_KNOWN_REVISION_COUNT {
        known_revisions.pop_first();
    }
}

/// The result of one `layerpool model set`, or of an `up` that names a model.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelSelection {
    pub revision: Revision,
    /// Its manifest hash names the exact content. Its profile follows from that content and the release.
    pub workload: Arc<Workload>,
    /// `None` if the source was not recorded.
    pub source: Option<SelectedSource>,
    pub draft: Option<Arc<DraftSelection>>,
}

/// The result of `--draft`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DraftSelection {
    pub model: DraftModel,
    pub source: SelectedSource,
}

impl ModelSelection {
    fn get_start_request(&self) -> Option<(NodeId, (Revision, ContentHash))> {
        let source = self.source.as_ref()?;
        Some((source.node, (self.revision, source.start_request?)))
    }

    /// The selection of a command that is issued now, in a state whose latest revision is `replaced`.
    pub fn new(replaced: Revision, workload: Workload, source: Option<SelectedSource>) -> Self {
        Self { revision: replaced.create_successor(), workload: workload.into(), source, draft: None }
    }
}

/// Where the command read the model.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SelectedSource {
    pub node: NodeId,
    /// An absolute path on `node`, a hub's commit and file, or a synthetic preset.
    pub location: String,
    /// The hash of the arguments, if the command was an `up`.
    pub start_request: Option<ContentHash>,
}

/// The selections of one served model.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelState {
    /// The latest selection that can no longer be withdrawn.
    pub(crate) confirmed: ModelSelection,
    /// Is confirmed by serving. Until then its command has reported no success, and may withdraw it.
    pub(crate) provisional: Option<ModelSelection>,
    /// The selection of the chain that activated last.
    pub(crate) served: Option<ModelSelection>,
    /// The highest revision, including withdrawn ones.
    pub(crate) latest_revision: Revision,
    /// The most recent revisions that were confirmed here or in a merged history.
    pub(crate) known_revisions: BTreeSet<Revision>,
    /// Each node's last confirmed `SelectedSource::start_request`. A restored disk forgets which `up` has already run.
    pub(crate) start_requests: BTreeMap<NodeId, (Revision, ContentHash)>,
}

impl ModelState {
    pub fn new(confirmed: ModelSelection) -> Self {
        let (revision, start_requests) = (confirmed.revision, BTreeMap::from_iter(confirmed.get_start_request()));
        Self {
            confirmed,
            provisional: None,
            served: None,
            latest_revision: revision,
            known_revisions: [revision].into(),
            start_requests,
        }
    }

    /// The selection that the planner tries to place.
    pub fn get_requested(&self) -> &ModelSelection {
        self.provisional.as_ref().unwrap_or(&self.confirmed)
    }

    pub fn get_confirmed(&self) -> &ModelSelection {
        &self.confirmed
    }

    pub fn get_served(&self) -> Option<&ModelSelection> {
        self.served.as_ref()
    }

    /// The served selection, or the requested one before any has served.
    pub fn get_current(&self) -> &ModelSelection {
        self.get_served().unwrap_or(self.get_requested())
    }

    /// The requested selection, and then the served one.
    pub fn iter_selections(&self) -> impl Iterator<Item = &ModelSelection> + Clone {
        [self.get_requested()].into_iter().chain(&self.served)
    }

    /// Whether the last `up` that selected a model on `node` had the arguments whose hash is `start_request`.
    pub fn has_start_request(&self, node: NodeId, start_request: ContentHash) -> bool {
        self.start_requests.get(&node).is_some_and(|(_, hash)| *hash == start_request)
    }

    fn add_start_requests(&mut self, requests: impl IntoIterator<Item = (NodeId, (Revision, ContentHash))>) {
        for (node, request) in requests {
            self.start_requests.entry(node).and_modify(|known| *known = request.max(*known)).or_insert(request);
        }
    }

    /// Whether `revision` was confirmed or merged, or is too old to tell.
    pub(crate) fn knows_revision(&self, revision: Revision) -> bool {
        is_known_revision(&self.known_revisions, revision)
    }

    fn confirm_selection(&mut self, selection: ModelSelection) {
        self.add_revisions([selection.revision]);
        self.add_start_requests(selection.get_start_request());
        (self.confirmed, self.provisional) = (selection, None);
    }

    fn add_revisions(&mut self, revisions: impl IntoIterator<Item = Revision>) {
        add_known_revisions(&mut self.known_revisions, revisions);
        self.latest_revision = self.latest_revision.max(self.known_revisions.last().copied().unwrap_or_default());
    }

    /// Keeps the later confirmed selection. Returns the earlier one if the later one's history never had it.
    fn merge_history(&mut self, other: &Self) -> Option<ModelSelection> {
        let is_other_later = other.confirmed.revision > self.confirmed.revision;
        let (earlier, later) = if is_other_later { (&*self, other) } else { (other, &*self) };
        let discarded = Some(earlier.confirmed.clone()).filter(|selection| !later.knows_revision(selection.revision));
        self.add_revisions(other.known_revisions.iter().copied());
        self.add_start_requests(other.start_requests.clone());
        if is_other_later {
            self.confirm_selection(other.confirmed.clone());
        }
        discarded
    }
}

/// A late duplicate of a change has no effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SelectionChange {
    /// Is refused unless `replaced` is still the latest revision.
    Select {
        selection: ModelSelection,
        replaced: Revision,
        is_provisional: bool,
    },
    /// Returns to the confirmed selection, if this revision is the provisional one.
    Withdraw(Revision),
    /// Replaces the profile of each selection that has this model.
    UpdateProfile(ContentHash, Arc<ModelProfile>),
    /// Adds the selections of a discarded history.
    Merge(Arc<ModelState>),
    SetAddedModel(Arc<AddedModel>),
    /// Adds a command of a discarded history. It was confirmed there, so no conflict refuses it.
    MergeAddedModel(Arc<AddedModel>),
}

impl SelectionChange {
    pub(crate) fn is_applied(&self, state: &State) -> bool {
        match self {
            Self::SetAddedModel(model) => return model.is_applied(state),
            Self::MergeAddedModel(model) => return model.is_merged(state),
            _ => {}
        }
        let Some(model) = state.get_model() else { return matches!(self, Self::Withdraw(_) | Self::UpdateProfile(..)) };
        let provisional_revision = model.provisional.as_ref().map(|selection| selection.revision);
        match self {
            Self::Select { selection: ModelSelection { revision, .. }, .. } => {
                provisional_revision == Some(*revision) || model.known_revisions.contains(revision)
            }
            Self::Withdraw(revision) => provisional_revision != Some(*revision),
            Self::UpdateProfile(hash, profile) => (model.iter_selections())
                .all(|ModelSelection { workload, .. }| workload.model != *hash || workload.profile == *profile),
            Self::Merge(other) => model.knows_revision(other.confirmed.revision),
            Self::SetAddedModel(_) | Self::MergeAddedModel(_) => unreachable!("it needs no default model"),
        }
    }

    /// For a change that is not applied, the reason why `state` refuses it.
    pub(crate) fn find_conflict(&self, state: &State) -> Option<String> {
        let latest_revision = state.get_model().map(|model| model.latest_revision).unwrap_or_default();
        // The confirmed selection returns if the requested one is withdrawn.
        let is_default_name = |name: &str| {
            let mut selections =
                state.get_model().into_iter().flat_map(|model| model.iter_selections().chain([&model.confirmed]));
            selections.any(|selection| selection.workload.profile.name.eq_ignore_ascii_case(name))
        };
        match self {
            Self::Select { replaced, .. } if *replaced != latest_revision => {
                Some("another command has set the model since this one started".into())
            }
            // A merge can leave both with one name, which must not prevent a change of options.
            Self::Select { selection, .. } if !is_default_name(&selection.workload.profile.name) => {
                let mut added_models = state.added_models.iter_rows().filter(|(_, model)| model.selection.is_some());
                let (_, model) = added_models
                    .find(|(_, model)| model.name.eq_ignore_ascii_case(&selection.workload.profile.name))?;
                Some(format!("an added model has the name {0}: run `layerpool model remove {0}` first", model.name))
            }
            Self::SetAddedModel(model) if model.selection.is_some() && is_default_name(&model.name) => {
                Some(format!("the default model has the name {}: set --name", model.name))
            }
            _ => None,
        }
    }

    pub(crate) fn apply_to_state(&self, state: &mut State, unix_seconds: u64) {
        if self.is_applied(state) || self.find_conflict(state).is_some() {
            return;
        }
        let mut model = match (state.get_model(), self) {
            (_, Self::SetAddedModel(model)) => return model.apply_to_state(state),
            (_, Self::MergeAddedModel(model)) => return model.merge_into_state(state, unix_seconds),
            (Some(model), _) => ModelState::clone(model),
            (None, Self::Select { selection, .. }) => {
                let mut model = ModelState::new(selection.clone());
                // No earlier revision has expired, so one that a merge brings is of another history.
                model.add_revisions([Revision::default()]);
                return state.models.insert_row((), model);
            }
            (None, Self::Merge(other)) => ModelState::new(other.confirmed.clone()),
            (None, _) => return,
        };
        let previous_request = model.get_requested().clone();
        match self {
            Self::Select { selection, is_provisional: false, .. } => model.confirm_selection(selection.clone()),
            Self::Select { selection, .. } => {
                (model.latest_revision, model.provisional) = (selection.revision, Some(selection.clone()));
            }
            Self::Withdraw(_) => model.provisional = None,
            Self::SetAddedModel(_) | Self::MergeAddedModel(_) => unreachable!("it needs no default model"),
            Self::UpdateProfile(hash, profile) => {
                let selections = model.provisional.iter_mut().chain(&mut model.served).chain([&mut model.confirmed]);
                for selection in selections.filter(|selection| selection.workload.model == *hash) {
                    Arc::make_mut(&mut selection.workload).profile = profile.clone();
                }
            }
            Self::Merge(other) => {
                if let Some(ModelSelection { revision, workload, .. }) = model.merge_history(other) {
                    let description = workload.to_string();
                    state.discarded_selections.insert_row(revision, DiscardedHistory { unix_seconds, description });
                }
            }
        }
        if *model.get_requested() != previous_request {
            let placement = state.placements.entry(DeploymentId::Default).or_default();
            placement.update_summary(|summary| (summary.problem, summary.shortfall_bytes) = Default::default());
        }
        state.models.insert_row((), model);
    }
}

impl State {
    pub fn get_model(&self) -> Option<&Arc<ModelState>> {
        self.models.get_row(&())
    }

    pub fn get_requested_workload(&self) -> Option<&Arc<Workload>> {
        Some(&self.get_model()?.get_requested().workload)
    }

    pub fn get_served_workload(&self) -> Option<&Arc<Workload>> {
        Some(&self.get_model()?.get_served()?.workload)
    }

    /// To be called while a chain of the requested selection is active.
    pub fn serve_requested_selection(&mut self) {
        self.models.update_row((), |model| {
            model.confirm_selection(model.get_requested().clone());
            model.served = Some(model.confirmed.clone());
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simulation::build_workload;

    fn build_change(state: &State, model_index: u8, unix_milliseconds: u64, is_provisional: bool) -> SelectionChange {
        let replaced = state.get_model().map(|model| model.latest_revision).unwrap_or_default();
        let revision = replaced.build_successor(unix_milliseconds, model_index.into());
        let selection =
            ModelSelection { revision, workload: build_workload(model_index).into(), source: None, draft: None };
        SelectionChange::Select { selection, replaced, is_provisional }
    }

    fn apply_change(state: &State, change: &SelectionChange) -> State {
        let mut state = state.clone();
        change.apply_to_state(&mut state, 0);
        state
    }

    /// Each element of `commands` is a model index and a Unix time.
    fn confirm_commands(state: &State, commands: &[(u8, u64)]) -> State {
        let confirm_command =
            |state, &(index, time): &_| apply_change(&state, &build_change(&state, index, time, false));
        commands.iter().fold(state.clone(), confirm_command)
    }

    fn withdraw_request(state: &State) -> State {
        apply_change(state, &SelectionChange::Withdraw(state.get_model().unwrap().latest_revision))
    }

    fn merge_states(adopted: &State, replaced: &[&State]) -> State {
        let changes = replaced.iter().map(|state| SelectionChange::Merge(state.get_model().unwrap().clone()));
        changes.fold(adopted.clone(), |state, change| apply_change(&state, &change))
    }

    /// The index of the requested model, and the times of the discarded commands.
    fn get_outcome(state: &State) -> (u8, Vec<u64>) {
        let times = state.discarded_selections.iter_rows().map(|(revision, _)| revision.unix_milliseconds);
        (state.get_requested_workload().unwrap().model.0[0], times.collect())
    }

    #[test]
    fn withdrawal_restores_a_confirmed_selection_that_has_not_served() {
        let mut served = confirm_commands(&State::default(), &[(0, 100)]);
        served.serve_requested_selection();
        let waiting = confirm_commands(&served, &[(1, 200)]);
        let change = build_change(&waiting, 2, 300, true);
        let withdrawn = withdraw_request(&apply_change(&waiting, &change));
        assert_eq!(get_outcome(&withdrawn), (1, vec![]));
        assert_eq!(get_outcome(&apply_change(&withdrawn, &change)), (1, vec![]), "a duplicate took effect");
    }

    #[test]
    fn merge_keeps_the_later_command_in_either_direction_and_records_the_other() {
        let base = confirm_commands(&State::default(), &[(0, 100)]);
        let [earlier, later] = [(1, 200), (2, 300)].map(|command| confirm_commands(&base, &[command]));
        assert_eq!(get_outcome(&merge_states(&earlier, &[&later])), (2, vec![200]));
        assert_eq!(get_outcome(&merge_states(&later, &[&earlier])), (2, vec![200]));
    }

    #[test]
    fn merge_records_the_earlier_of_two_first_commands() {
        let [earlier, later] = [(1, 200), (2, 300)].map(|command| confirm_commands(&State::default(), &[command]));
        assert_eq!(get_outcome(&merge_states(&later, &[&earlier])), (2, vec![200]));
    }

    #[test]
    fn only_command_since_the_fork_remains_despite_a_wrong_clock() {
        let base = confirm_commands(&State::default(), &[(0, 100)]);
        let changed = confirm_commands(&base, &[(1, 5)]);
        for (adopted, replaced) in [(&base, &changed), (&changed, &base), (&State::default(), &changed)] {
            assert_eq!(get_outcome(&merge_states(adopted, &[replaced])), (1, vec![]));
        }
    }

    #[test]
    fn member_that_missed_a_return_to_the_former_model_changes_nothing() {
        let base = confirm_commands(&State::default(), &[(0, 100)]);
        let outdated = confirm_commands(&base, &[(1, 200)]);
        let restored = confirm_commands(&outdated, &[(0, 300)]);
        for order in [[&restored, &outdated], [&outdated, &restored]] {
            assert_eq!(get_outcome(&merge_states(&base, &order)), (0, vec![]));
        }
    }

    #[test]
    fn provisional_selection_outranks_no_confirmed_one_until_it_serves() {
        let base = confirm_commands(&State::default(), &[(0, 100)]);
        let confirmed = confirm_commands(&base, &[(1, 200)]);
        let mut provisional = apply_change(&base, &build_change(&base, 2, 300, true));
        for other in [&provisional, &withdraw_request(&provisional)] {
            assert_eq!(get_outcome(&merge_states(other, &[&confirmed])), (1, vec![]));
            assert_eq!(get_outcome(&merge_states(&confirmed, &[other])), (1, vec![]));
        }
        provisional.serve_requested_selection();
        assert_eq!(get_outcome(&merge_states(&confirmed, &[&withdraw_request(&provisional)])), (2, vec![200]));
    }

    #[test]
    fn command_whose_revision_has_expired_is_not_recorded_as_discarded() {
        let outdated = confirm_commands(&State::default(), &[(0, 100)]);
        let current = confirm_commands(&outdated, &[(1, 0); MAX_KNOWN_REVISION_COUNT + 1]);
        assert_eq!(current.get_model().unwrap().known_revisions.len(), MAX_KNOWN_REVISION_COUNT);
        assert_eq!(get_outcome(&merge_states(&current, &[&outdated])), (1, vec![]));
    }
}
