//! Decides, without I/O, what the `--model` of an `up` means, and which sources this node compares with which models.

use super::request::{ModelOptions, ModelRequest};
use crate::node::defaults::DEFAULT_SESSION_COUNT;
use layerpool_control::{ControlView, ModelSelection, RetainedModel, Revision};
use layerpool_store::SourceCoverage;
use layerpool_types::{ContentHash, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ModelSettings {
    /// The arguments of the last `up --model` that had an outcome. Repeating them undoes no later command.
    pub start_request: Option<ModelRequest>,
    /// The hash of the last `up --model` that is known here to have been committed.
    pub committed_start: Option<ContentHash>,
    pub unfinished_start: Option<UnfinishedStart>,
    /// The source that `up` has named as this machine's copy of the cluster's model.
    pub copy: Option<String>,
    /// The latest model whose weights `copy` had. It is not expected to have those of a later one.
    pub copied_model: Option<ContentHash>,
    /// The sources of the selections that were made on this machine and have served, oldest first.
    pub sources: Vec<String>,
    /// The sources that supply weights. After its selection has ended, one may have the last copy of another model's.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub open_sources: BTreeSet<SourceKey>,
    /// For each hub source whose files have no known checksums, the model that they hold.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub unverified_models: BTreeMap<String, ContentHash>,
    /// Each model whose files fail the hub's checksums, and the node that found this.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub damaged_models: BTreeSet<(ContentHash, NodeId)>,
}

/// An `up --model` that is not committed yet. `up` alone resumes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnfinishedStart {
    pub request: ModelRequest,
    /// Those of `request`, unless `model set` has changed them.
    pub options: ModelOptions,
    /// The command is abandoned if this is no longer the latest revision. `None` until the node has read its state.
    pub replaced: Option<Revision>,
}

impl UnfinishedStart {
    pub fn new(request: ModelRequest, replaced: Option<Revision>) -> Self {
        Self { options: request.options.clone(), request, replaced }
    }
}

impl ModelRequest {
    fn repeats_request(&self, earlier: &Self) -> bool {
        let mut explicit = self.clone();
        explicit.options.session_count.get_or_insert(DEFAULT_SESSION_COUNT);
        self == earlier || explicit == *earlier
    }
}

impl ModelSettings {
    /// Whether an `up` with `request` only resumes the node.
    pub fn is_repeated(&self, request: &ModelRequest) -> bool {
        let unfinished = self.unfinished_start.iter().filter(|start| start.replaced.is_some());
        unfinished.map(|start| &start.request).chain(&self.start_request).any(|other| request.repeats_request(other))
    }

    /// Applies the model arguments of an `up`. With `is_copy`, `request` selects nothing in a cluster that has a model.
    pub fn apply_start(&mut self, request: Option<&ModelRequest>, is_copy: bool) {
        // Naming any other model, also the former one, withdraws an interrupted command.
        self.unfinished_start.take_if(|start| {
            start.replaced.is_none() || request.is_some_and(|request| !request.repeats_request(&start.request))
        });
        match request.filter(|request| !self.is_repeated(request)).cloned() {
            Some(request) if is_copy => {
                (self.copy, self.copied_model) = (Some(request.source.clone()), None);
                self.start_request = Some(request);
            }
            Some(request) => self.unfinished_start = Some(UnfinishedStart::new(request, None)),
            None => {}
        }
    }

    pub(super) fn list_own_damaged_models(&self, node: NodeId) -> Vec<ContentHash> {
        self.damaged_models.iter().filter(|(_, finder)| *finder == node).map(|(model, _)| *model).collect()
    }

    /// Records that a selection of `location` serves. Of the earlier sources, only those that `is_used` accepts remain.
    pub(super) fn add_served_source(&mut self, location: String, is_used: impl Fn(&String) -> bool) {
        if self.sources.last() != Some(&location) {
            self.sources.extend(self.copy.take());
            self.sources.retain(|other| *other != location && is_used(other));
            self.sources.push(location);
        }
    }
}

/// A source, and the model that it is compared with.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SourceKey {
    pub location: String,
    pub model: ContentHash,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum SourceRole {
    /// A command read the requested or the served model from this source.
    Selected,
    Copy,
    /// The source of another selection. It may have shards of this model, and is not expected to.
    Other,
}

/// What a node may do when the files of a hub source are not on its disk.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum HubAccess {
    None,
    /// Reading on demand, for a model that exceeds the disk.
    Relay,
    Download,
}

/// Pairs each source of `node` with each model that is selected or has a chain, and any other retained model with its own.
pub(super) fn assign_sources(
    view: &ControlView,
    settings: &ModelSettings,
    node: NodeId,
) -> BTreeMap<SourceKey, (SourceRole, HubAccess)> {
    let selections = view.model.iter().flat_map(|model| model.iter_selections());
    let selected_keys = BTreeSet::from_iter(selections.filter_map(|ModelSelection { workload, source, .. }| {
        let source = source.as_ref().filter(|source| source.node == node)?;
        Some(SourceKey { location: source.location.clone(), model: workload.model })
    }));
    let is_replacing = (settings.unfinished_start.as_ref())
        .is_some_and(|start| start.replaced.is_none_or(|revision| revision == view.get_latest_revision()));
    // A user may have deleted the download of a model to make room for its successor.
    let downloaded_model = view.requested_workload.as_ref().map(|workload| workload.model).filter(|_| !is_replacing);
    let workloads = view.workload.iter().chain(&view.requested_workload);
    let mut assignments = BTreeMap::new();
    for model in BTreeSet::from_iter(
        workloads.map(|workload| workload.model).chain(view.chains.iter().map(|chain| chain.chain.model)),
    ) {
        for location in selected_keys.iter().map(|key| &key.location).chain(&settings.copy).chain(&settings.sources) {
            let key = SourceKey { location: location.clone(), model };
            let role = match settings.copy.as_ref() == Some(location)
                && settings.copied_model.is_none_or(|copied| copied == model)
            {
                _ if selected_keys.contains(&key) => SourceRole::Selected,
                true => SourceRole::Copy,
                false => SourceRole::Other,
            };
            let access = match role {
                SourceRole::Other if view.find_workload(model).is_some() => HubAccess::None,
                _ if downloaded_model == Some(model) => HubAccess::Download,
                _ => HubAccess::Relay,
            };
            assignments.insert(key, (role, access));
        }
    }
    for RetainedModel { hash, source, is_default, .. } in view.iter_retained_selections() {
        let Some(source) = source.filter(|source| source.node == node) else { continue };
        let key = SourceKey { location: source.location, model: hash };
        if is_default {
            assignments.entry(key).or_insert((SourceRole::Selected, HubAccess::Relay));
        } else {
            assignments.insert(key, (SourceRole::Selected, HubAccess::Download));
        }
    }
    assignments
}

/// The outcome of comparing a source with a model.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum SourceCondition {
    Opening,
    Unreadable(String),
    /// The files have changed since they were opened.
    Detached,
    OtherWeights,
    SomeOtherWeights,
    OtherMetadata,
    Intact,
}

impl From<SourceCoverage> for SourceCondition {
    fn from(coverage: SourceCoverage) -> Self {
        match coverage {
            SourceCoverage { supplied_weight_count: 0, .. } => Self::OtherWeights,
            SourceCoverage { is_detached: true, .. } => Self::Detached,
            SourceCoverage { missing_weight_count: 1.., .. } => Self::SomeOtherWeights,
            SourceCoverage { has_metadata: false, .. } => Self::OtherMetadata,
            _ => Self::Intact,
        }
    }
}

/// The command that selects `source` in place of `model`.
fn format_command(view: &ControlView, model: &RetainedModel, source: &str) -> String {
    match view.added_models.iter().find(|added| added.workload.model == model.hash) {
        _ if model.is_default => format!("`layerpool model set {source}`"),
        Some(added) => format!("`layerpool model add {source} --name {:?}`", added.name),
        None => format!("`layerpool model set --draft {source}`"),
    }
}

/// Describes the first of `sources` that lacks what a user expects it to have, those of the requested model first.
pub(super) fn describe_source_problem(
    view: &ControlView,
    sources: &[(SourceKey, SourceRole, SourceCondition)],
) -> Option<String> {
    use {SourceCondition::*, SourceRole::*};
    let describe_source = |selection: &RetainedModel, (key, role, condition): &(SourceKey, _, _)| {
        let (location, name) = (&key.location, &selection.profile.name);
        let [command, new_command] =
            [location.as_str(), "SOURCE"].map(|source| format_command(view, selection, source));
        Some(match (role, condition) {
            (Copy | Other, OtherMetadata) if selection.source.is_some() => return None,
            (_, OtherMetadata) => format!(
                "the template or settings of {location} are not those that {name} was selected with; {command} serves them"
            ),
            (Other, _) | (_, Opening | Intact) => return None,
            (_, Unreadable(error)) => {
                format!("cannot open {location}: {error}; restore it, or run {new_command}")
            }
            (_, Detached) => format!(
                "{location} has changed or was deleted while in use, so it no longer counts as a copy of {name}; restore \
                 it, or run {new_command}"
            ),
            (Selected, OtherWeights | SomeOtherWeights) => {
                format!("{location} has changed, and no longer has the weights of {name}; restore it, or run {command}")
            }
            (Copy, OtherWeights) => {
                format!("{location} is not used, since its weights differ from those of {name}; {command} serves them")
            }
            (Copy, SomeOtherWeights) => format!("a part of {location} is not used, since it differs from {name}"),
        })
    };
    let describe_selection = |selection: RetainedModel| {
        let own_sources = sources.iter().filter(|(key, ..)| key.model == selection.hash);
        Vec::from_iter(own_sources.filter_map(|source| describe_source(&selection, source)))
    };
    join_problems(view.iter_retained_selections().flat_map(describe_selection))
}

/// The distinct `problems` as one text. `None` if there is none.
pub(super) fn join_problems(problems: impl Iterator<Item = String>) -> Option<String> {
    std::collections::BTreeSet::from_iter(problems)
        .into_iter()
        .reduce(|text, problem| format!("{text}. Also, {problem}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_control::{ChainView, ModelState, SelectedSource, Workload};
    use layerpool_types::{Chain, ChainPhase};
    use std::sync::Arc;

    const NODE: NodeId = NodeId([1; 32]);

    fn build_request(source: &str, session_count: Option<u32>) -> ModelRequest {
        ModelRequest { source: source.into(), options: ModelOptions { session_count, ..ModelOptions::default() } }
    }

    fn build_key(location: &str, model_index: u8) -> SourceKey {
        SourceKey { location: location.into(), model: ContentHash([model_index; 32]) }
    }

    /// Model 1 was selected from the source "selected" of `source_node`.
    fn build_view(source_node: Option<NodeId>) -> ControlView {
        let (model, profile) = (ContentHash([1; 32]), Arc::default());
        let workload =
            Arc::new(Workload { model, profile, session_count: 1, context_tokens: 64, forced_placement: None });
        let source = source_node.map(|node| SelectedSource { node, location: "selected".into(), start_request: None });
        let revision = Revision::default().build_successor(1, 0);
        let model =
            Some(ModelState::new(ModelSelection { revision, workload: workload.clone(), source, draft: None }).into());
        ControlView { model, requested_workload: Some(workload), ..ControlView::default() }
    }

    #[test]
    fn only_changed_arguments_of_up_are_a_command() {
        for (earlier_count, source, session_count, is_command) in [
            (None, "first", None, false),
            (Some(2), "first", Some(2), false),
            (Some(DEFAULT_SESSION_COUNT), "first", None, false),
            (None, "first", Some(DEFAULT_SESSION_COUNT), true),
            (Some(2), "first", Some(3), true),
            (None, "second", None, true),
        ] {
            let start_request = Some(build_request("first", earlier_count));
            let mut settings = ModelSettings { start_request, ..ModelSettings::default() };
            settings.apply_start(Some(&build_request(source, session_count)), false);
            assert_eq!(
                settings.unfinished_start.is_some(),
                is_command,
                "{earlier_count:?}, {source}, {session_count:?}"
            );
        }
    }

    #[test]
    fn interrupted_command_keeps_its_revision_unless_another_model_is_named() {
        let [first, second, third] = ["first", "second", "third"].map(|source| build_request(source, None));
        let interrupted = UnfinishedStart::new(second.clone(), Some(Revision::default()));
        let unstarted = UnfinishedStart::new(second.clone(), None);
        for (stored, request, is_copy, expected) in [
            (&interrupted, None, false, Some(interrupted.clone())),
            (&interrupted, Some(&second), false, Some(interrupted.clone())),
            (&interrupted, Some(&first), false, None),
            (&interrupted, Some(&third), false, Some(UnfinishedStart::new(third.clone(), None))),
            (&interrupted, Some(&third), true, None),
            (&unstarted, None, false, None),
            (&unstarted, Some(&second), false, Some(unstarted.clone())),
        ] {
            let (start_request, unfinished_start) = (Some(first.clone()), Some(stored.clone()));
            let mut settings = ModelSettings { start_request, unfinished_start, ..ModelSettings::default() };
            settings.apply_start(request, is_copy);
            assert_eq!((settings.unfinished_start, settings.copy.is_some()), (expected, is_copy), "{request:?}");
        }
    }

    #[test]
    fn served_source_replaces_the_copy_and_the_unused_sources_once() {
        let (copy, sources) = (Some("copy".to_owned()), vec!["unused".into(), "draining".into()]);
        let mut settings = ModelSettings { copy, sources, ..ModelSettings::default() };
        settings.add_served_source("new".into(), |location| location != "unused");
        assert_eq!((&settings.copy, settings.sources.join(" ")), (&None, "draining copy new".into()));
        settings.apply_start(Some(&build_request("later copy", None)), true);
        let expected = settings.clone();
        settings.add_served_source("new".into(), |_| false);
        assert_eq!(settings, expected);
    }

    #[test]
    fn selected_source_is_opened_only_on_its_node_and_without_any_setting() {
        let settings = ModelSettings::default();
        let expected = [(build_key("selected", 1), (SourceRole::Selected, HubAccess::Download))];
        assert_eq!(assign_sources(&build_view(Some(NODE)), &settings, NODE), expected.into());
        assert_eq!(assign_sources(&build_view(Some(NodeId([2; 32]))), &settings, NODE), [].into());
    }

    #[test]
    fn copy_of_an_earlier_model_is_not_expected_to_have_the_selected_one() {
        for (copied_index, role) in
            [(None, SourceRole::Copy), (Some(1), SourceRole::Copy), (Some(2), SourceRole::Other)]
        {
            let copied_model = copied_index.map(|index| ContentHash([index; 32]));
            let settings = ModelSettings { copy: Some("copy".into()), copied_model, ..ModelSettings::default() };
            assert_eq!(assign_sources(&build_view(None), &settings, NODE)[&build_key("copy", 1)].0, role);
        }
    }

    #[test]
    fn model_that_is_being_replaced_is_not_downloaded_again() {
        let mut view = build_view(Some(NODE));
        let model = ContentHash([2; 32]);
        let chain = Arc::new(Chain { epoch: 1, model, slot_count: 1, context_tokens: 64, stages: Vec::new() });
        let (id, phase) = (chain.compute_id(), ChainPhase::Draining);
        view.chains.push(ChainView {
            id,
            chain,
            phase,
            is_broken: false,
            epoch: 1,
            request_epoch: 1,
            predecessor: None,
            is_replaced: false,
            hops: Vec::new(),
        });
        for (replaced, access) in [
            (None, HubAccess::Relay),
            (Some(view.get_latest_revision()), HubAccess::Relay),
            (Some(Revision::default()), HubAccess::Download),
        ] {
            let unfinished_start = Some(UnfinishedStart::new(build_request("next", None), replaced));
            let settings =
                ModelSettings { unfinished_start, sources: vec!["former".into()], ..ModelSettings::default() };
            let expected = [
                (build_key("selected", 1), (SourceRole::Selected, access)),
                (build_key("selected", 2), (SourceRole::Other, HubAccess::Relay)),
                (build_key("former", 1), (SourceRole::Other, HubAccess::None)),
                (build_key("former", 2), (SourceRole::Other, HubAccess::Relay)),
            ];
            assert_eq!(assign_sources(&view, &settings, NODE), expected.into());
        }
    }

    #[test]
    fn status_names_every_source_that_has_a_problem() {
        let sources = ["first", "second"].map(|name| (build_key(name, 1), SourceRole::Copy, SourceCondition::Detached));
        let problem = describe_source_problem(&build_view(None), &sources).unwrap();
        assert!(problem.contains("first has changed") && problem.contains("second has changed"), "{problem}");
    }

    #[test]
    fn status_names_model_set_for_a_source_that_lacks_what_is_expected_of_it() {
        use {SourceCondition::*, SourceRole::*};
        for (source_node, role, condition, is_named) in [
            (Some(NODE), Selected, Intact, false),
            (Some(NODE), Selected, OtherMetadata, true),
            (Some(NODE), Selected, SomeOtherWeights, true),
            (Some(NODE), Selected, Unreadable("no such file".into()), true),
            (Some(NODE), Copy, OtherMetadata, false),
            (None, Copy, OtherMetadata, true),
            (None, Other, OtherMetadata, true),
            (Some(NODE), Other, OtherMetadata, false),
            (Some(NODE), Copy, OtherWeights, true),
            (Some(NODE), Copy, Detached, true),
            (Some(NODE), Other, OtherWeights, false),
        ] {
            let sources = [(build_key("file", 1), role, condition)];
            let problem = describe_source_problem(&build_view(source_node), &sources);
            assert_eq!(
                problem.map(|text| text.contains("`layerpool model set")),
                is_named.then_some(true),
                "{sources:?}"
            );
        }
    }
}
