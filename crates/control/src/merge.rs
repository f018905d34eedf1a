//! Keeps the changes of a history that another one replaces.
//!
//! A recovery, or a sole voter that starts alone from an old disk, can fork the history. Every node adopts the state
//! with the highest version. Members, keys, removals and revocations only accumulate within one history, so any that
//! the adopted state lacks are from another. The node stores them with that state, enforces them, and sends them to the
//! leader until a committed state has them. Plans cannot be merged, and are recorded as discarded. Of the two
//! requested workloads, the later one remains.

use crate::{
    DiscardedHistory, NodeRecord, PlanRecord,
    access::{AccessChange, get_cache_generation},
    commands::get_request_revision,
    message::Command,
    state::{State, WorkloadRole},
};
use layerpool_planner::Workload;
use layerpool_transport::ClusterSecret;
use layerpool_types::{ContentHash, KeyId, KeyRecord, NodeId};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// What this node has known as committed, and its committed state lacks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UnmergedChanges {
    nodes: BTreeMap<NodeId, Arc<NodeRecord>>,
    keys: BTreeMap<KeyId, Arc<KeyRecord>>,
    cache_generation: Option<u64>,
    replaced_secrets: BTreeSet<ClusterSecret>,
    /// The secret of a rotation that the committed state lacks.
    rotated_secret: Option<ClusterSecret>,
    /// Descriptions, by the newest epoch of each history.
    discarded_histories: BTreeMap<u64, String>,
    /// A discarded request, and the revision of the earlier one that it replaces.
    workload: Option<(Arc<Workload>, u64)>,
}

impl UnmergedChanges {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn removes_node(&self, node: &NodeId) -> bool {
        self.nodes.get(node).is_some_and(|record| record.is_removed)
    }

    /// Adds what `replaced` has and `adopted` lacks.
    pub fn collect_changes(&mut self, replaced: &State, adopted: &State) {
        for (id, record) in replaced.nodes.iter_rows().filter(|(id, record)| lacks_node(adopted, id, record)) {
            if !self.removes_node(&id) {
                self.nodes.insert(id, record.clone());
            }
        }
        for (id, record) in replaced.keys.iter_rows().filter(|(id, record)| lacks_key(adopted, id, record)) {
            // Earlier releases removed all but 1,000 revoked keys, and such a key must not return.
            let may_be_revoked = !record.is_revoked && replaced.keys.precedes_removal(&id, &adopted.keys);
            if !may_be_revoked && self.keys.get(&id).is_none_or(|known| !known.is_revoked) {
                self.keys.insert(id, record.clone());
            }
        }
        let generation = Some(get_cache_generation(replaced)).filter(|own| *own > get_cache_generation(adopted));
        self.cache_generation = self.cache_generation.max(generation);
        self.replaced_secrets.extend(replaced.replaced_secrets.iter_rows().map(|(secret, _)| secret));
        if let Some(secret) = replaced.header.rotated_secret.filter(|secret| lacks_secret(adopted, secret)) {
            self.replaced_secrets.insert(secret);
            self.rotated_secret = Some(secret);
        }
        let later_request = combine_requests(replaced, adopted);
        self.discarded_histories.extend(describe_discarded_plans(replaced, adopted, later_request.as_ref()));
        if let Some(workload) = later_request {
            self.workload = Some((workload, get_request_revision(adopted)));
        }
    }

    /// The commands that make the leader commit these changes.
    pub fn build_commands(&self) -> impl Iterator<Item = Command> {
        let request = self.workload.clone().map(|(workload, replaced)| Command::MergeWorkload { workload, replaced });
        request.into_iter().chain([Command::MergeChanges(self.clone().into())])
    }

    /// Drops what the committed state `adopted` has.
    pub fn drop_merged_changes(&mut self, adopted: &State) {
        self.nodes.retain(|id, record| lacks_node(adopted, id, record));
        self.keys.retain(|id, record| lacks_key(adopted, id, record));
        self.cache_generation.take_if(|generation| *generation <= get_cache_generation(adopted));
        self.replaced_secrets.retain(|secret| lacks_secret(adopted, secret));
        let has_removal = self.nodes.values().any(|record| record.is_removed);
        self.rotated_secret.take_if(|_| !has_removal && adopted.header.rotated_secret.is_some());
        self.discarded_histories.retain(|epoch, _| adopted.discarded_histories.get_row(epoch).is_none());
        self.workload.take_if(|(_, revision)| *revision != get_request_revision(adopted));
    }

    /// `secret` is the one with which this node joined. The state holds only the secrets that rotations produce.
    /// Returns whether it was added.
    pub fn add_join_secret(&mut self, secret: ClusterSecret, committed: &State) -> bool {
        committed.header.rotated_secret.is_some()
            && lacks_secret(committed, &secret)
            && self.replaced_secrets.insert(secret)
    }

    /// Whether neither `committed` nor these changes have `secret` as a current or replaced one.
    pub fn is_unknown_secret(&self, secret: &ClusterSecret, committed: &State) -> bool {
        lacks_secret(committed, secret) && !self.replaced_secrets.contains(secret)
    }

    /// Applies every change but the removal of a voter, which must be replaced first. `draw_secret` is given the
    /// discarded history's secret, and returns the one that replaces the secret of a removed node.
    pub fn apply_to_state(
        &self,
        state: &mut State,
        unix_seconds: u64,
        draw_secret: impl FnOnce(ClusterSecret) -> ClusterSecret,
    ) {
        let mut has_removed_node = false;
        for (id, record) in &self.nodes {
            if lacks_node(state, id, record) && !(record.is_removed && state.header.voters.contains_node(id)) {
                state.nodes.insert_row(*id, record.clone());
                state.backups.remove_row(id);
                has_removed_node |= record.is_removed;
            }
        }
        for secret in &self.replaced_secrets {
            if lacks_secret(state, secret) {
                state.replaced_secrets.insert_row(*secret, ());
            }
        }
        if let Some(secret) = self.rotated_secret.filter(|_| has_removed_node || state.header.rotated_secret.is_none())
        {
            state.rotate_secret(draw_secret(secret));
        }
        for (id, record) in &self.keys {
            if lacks_key(state, id, record) {
                state.keys.insert_row(*id, record.clone());
            }
        }
        if let Some(generation) = self.cache_generation {
            AccessChange::RaiseCacheGeneration(generation).apply_to_state(state);
        }
        for (&epoch, description) in &self.discarded_histories {
            if state.discarded_histories.get_row(&epoch).is_none() {
                let history = DiscardedHistory { unix_seconds, description: description.clone() };
                state.discarded_histories.insert_row(epoch, history);
                state.header.epoch = state.header.epoch.max(epoch);
            }
        }
    }
}

fn lacks_node(state: &State, id: &NodeId, record: &NodeRecord) -> bool {
    state.nodes.get_row(id).is_none_or(|own| record.is_removed && !own.is_removed)
}

fn lacks_key(state: &State, id: &KeyId, record: &KeyRecord) -> bool {
    state.keys.get_row(id).is_none_or(|own| record.is_revoked && !own.is_revoked)
}

fn lacks_secret(state: &State, secret: &ClusterSecret) -> bool {
    state.header.rotated_secret != Some(*secret) && state.replaced_secrets.get_row(secret).is_none()
}

/// The served workload of `replaced`, if its command followed every one of `adopted` that was not withdrawn.
/// Clocks decide only if both histories have had a command since the fork. A reload is no command.
fn find_later_request<'a>(replaced: &'a State, adopted: &State) -> Option<&'a Arc<Workload>> {
    let other = adopted.workloads.get_row(&WorkloadRole::Requested);
    let is_later = replaced.get_request_times().served > adopted.get_request_time();
    let differs = |own: &&Arc<Workload>| other.is_none_or(|other| !own.is_same_request(other));
    let served = replaced.workloads.get_row(&WorkloadRole::Served).filter(differs)?;
    (is_later || is_later_untimed_request(served, replaced, adopted)).then_some(served)
}

/// Earlier releases stored no request times. Returns whether the plans show that only `replaced` has changed the model
/// since the newest common plan, to that of `served`. An ancestor of `adopted` has no plan after the common one.
fn is_later_untimed_request(served: &Workload, replaced: &State, adopted: &State) -> bool {
    let requests = [replaced, adopted].map(|state| state.workloads.get_row(&WorkloadRole::Requested));
    let [Some(replaced_request), Some(adopted_request)] = requests else { return false };
    let has_request_time = replaced.get_request_time() != 0 || adopted.get_request_time() != 0;
    let mut model_changes = list_model_changes(replaced, adopted).chain(list_model_changes(adopted, replaced));
    if has_request_time || model_changes.next().is_some() || !replaced_request.is_same_request(served) {
        return false;
    }
    let has_model = |plan: &PlanRecord, model| plan.chains.iter().any(|chain| chain.model == model);
    let common_plan = replaced.plans.iter_rows().rfind(|(epoch, plan)| adopted.plans.get_row(epoch) == Some(plan));
    common_plan.is_some_and(|(common_epoch, common_plan)| {
        has_model(common_plan, adopted_request.model)
            && replaced.plans.iter_rows().any(|(epoch, plan)| epoch > common_epoch && has_model(plan, served.model))
            && !adopted.plans.iter_rows().any(|(_, plan)| has_model(plan, served.model))
    })
}

/// The request that must replace that of `adopted`, if any. It is the later command's, but if either history has
/// reloaded that command's model, it has the new content: no source has the former content any more.
fn combine_requests(replaced: &State, adopted: &State) -> Option<Arc<Workload>> {
    let requested = adopted.workloads.get_row(&WorkloadRole::Requested);
    let command = find_later_request(replaced, adopted).or(requested)?;
    let reloaded = find_reloaded_workload(replaced, adopted, command.model)
        .or_else(|| find_reloaded_workload(adopted, replaced, command.model));
    let combined = reloaded.map_or_else(|| command.clone(), |reloaded| command.replace_model(reloaded).into());
    requested.is_none_or(|requested| !requested.is_same_request(&combined)).then_some(combined)
}

/// The current workload of `state` that reloads have derived from `model`, if `other` lacks those reloads.
fn find_reloaded_workload<'a>(state: &'a State, other: &State, model: ContentHash) -> Option<&'a Arc<Workload>> {
    // A member that had more of the history of `state` has been merged already.
    let is_outdated = other
        .discarded_histories
        .iter_rows()
        .any(|(epoch, _)| epoch > state.header.epoch && state.discarded_histories.get_row(&epoch).is_none());
    // A command or another reload may have returned to `model`.
    let is_restored = list_model_changes(other, state).any(|(_, new_model)| new_model == model);
    if is_outdated || is_restored || state.workloads.get_row(&WorkloadRole::Requested)?.model == model {
        return None;
    }
    let latest_model = list_model_changes(state, other).fold(model, |latest_model, (role, new_model)| match role {
        WorkloadRole::Reloaded(_, former_model) if former_model == latest_model => new_model,
        _ => latest_model,
    });
    state.iter_current_workloads().find(|workload| workload.model == latest_model && latest_model != model)
}

/// The changes of model that `state` has and `other` lacks, each with its new model. Reloads are in their order.
fn list_model_changes(state: &State, other: &State) -> impl Iterator<Item = (WorkloadRole, ContentHash)> {
    let changes = state.workloads.iter_rows().filter(|(role, workload)| {
        matches!(role, WorkloadRole::Reloaded(..) | WorkloadRole::Selected(_))
            && other.workloads.get_row(role) != Some(workload)
    });
    changes.map(|(role, workload)| (role, workload.model))
}

/// See `ControlView::model_revision`. The request that a merge commits leaves no record, so it changes no revision.
pub fn get_model_revision(state: &State) -> u64 {
    let model = state.workloads.get_row(&WorkloadRole::Requested).map(|workload| workload.model);
    let indices = state.workloads.iter_rows().filter_map(|(role, workload)| match role {
        WorkloadRole::Reloaded(index, former_model) if Some(former_model) == model => Some(index),
        WorkloadRole::Reloaded(index, _) | WorkloadRole::Selected(index) if Some(workload.model) == model => {
            Some(index)
        }
        _ => None,
    });
    indices.max().unwrap_or(0)
}

/// Returns the newest plan of `replaced` that `adopted` lacks, and a description of all such plans.
fn describe_discarded_plans(replaced: &State, adopted: &State, kept: Option<&Arc<Workload>>) -> Option<(u64, String)> {
    // Older plans have expired from the state.
    let oldest_epoch = adopted.plans.iter_rows().next().map_or(0, |(epoch, _)| epoch);
    let mut epochs = (replaced.plans.iter_rows())
        .filter(|(epoch, plan)| *epoch >= oldest_epoch && adopted.plans.get_row(epoch) != Some(plan))
        .map(|(epoch, _)| epoch);
    let first_epoch = epochs.next()?;
    let (last_epoch, mut description) = match epochs.next_back() {
        Some(last_epoch) => (last_epoch, format!("plans {first_epoch} to {last_epoch}")),
        None => (first_epoch, format!("plan {first_epoch}")),
    };
    let get_request = |state: &State| {
        let workload = state.workloads.get_row(&WorkloadRole::Requested)?;
        Some((workload.model, workload.profile.name.clone(), workload.session_count, workload.context_tokens))
    };
    if let Some((_, name, session_count, context_tokens)) =
        get_request(replaced).filter(|request| Some(request) != get_request(adopted).as_ref())
    {
        let is_kept = kept.zip(replaced.workloads.get_row(&WorkloadRole::Requested)).is_some_and(|(kept, own)| {
            let is_reloaded = find_reloaded_workload(adopted, replaced, own.model).is_some();
            kept == own || is_reloaded && **kept == own.replace_model(kept)
        });
        let conjunction = if is_kept { "but not" } else { "and" };
        description +=
            &format!(" {conjunction} the request for {name} with {session_count} sessions of {context_tokens} tokens");
    }
    Some((last_epoch, description))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{simulation::build_workload, state::Entry};
    use layerpool_types::{Chain, KeyKind};

    fn commit_change(entry: &Entry, change: impl FnOnce(&mut State)) -> Entry {
        let mut draft = State::clone(entry);
        change(&mut draft);
        entry.build_successor(draft, 1)
    }

    #[test]
    fn only_a_served_request_that_follows_every_other_command_is_merged() {
        let request = |entry: &Entry, index, time| {
            commit_change(entry, |state| state.request_workload(build_workload(index).into(), time))
        };
        let serve =
            |entry: &Entry, index| commit_change(entry, |state| state.serve_workload(build_workload(index).into()));
        let find_model = |replaced: &Entry, adopted: &Entry| {
            find_later_request(replaced, adopted).map(|workload| workload.model.0[0])
        };
        let base = serve(&request(&Entry::default(), 0, 100), 0);
        // Its clock is wrong, and no plan is left.
        let pending = request(&base, 1, 5);
        assert_eq!([&pending, &serve(&pending, 1)].map(|fork| find_model(fork, &base)), [None, Some(1)]);
        // A request from before the fork activates after another one.
        let confirmed = serve(&request(&pending, 2, 200), 2);
        assert_eq!(find_model(&serve(&pending, 1), &confirmed), None);
        assert_eq!(find_model(&confirmed, &serve(&pending, 1)), Some(2));
        let refused = request(&base, 3, 900);
        let withdraw_request =
            |state: &mut State| state.workloads.insert_row(WorkloadRole::Requested, build_workload(0));
        let withdrawn = commit_change(&refused, withdraw_request);
        assert_eq!([&refused, &withdrawn].map(|adopted| find_model(&confirmed, adopted)), [None, Some(2)]);
        let upgraded = Workload { profile: Arc::default(), ..build_workload(0) };
        assert_eq!(
            find_model(&commit_change(&base, |state| state.request_workload(upgraded.into(), 300)), &confirmed),
            None
        );
    }

    #[test]
    fn reload_replaces_only_the_request_that_it_has_reloaded() {
        let set_model = |entry: &Entry, index, time| {
            commit_change(entry, |state| {
                // Earlier releases stored no times.
                match time {
                    0 => state.workloads.insert_row(WorkloadRole::Requested, build_workload(index)),
                    _ => state.request_workload(build_workload(index).into(), time),
                }
                state.serve_workload(build_workload(index).into());
            })
        };
        let find_model =
            |replaced: &Entry, adopted: &Entry| combine_requests(replaced, adopted).map(|workload| workload.model.0[0]);
        for (base_time, command_time) in [(100, 200), (0, 0)] {
            let base = set_model(&Entry::default(), 0, base_time);
            let confirmed = set_model(&base, 1, command_time);
            let withdrawn = commit_change(&base, |state| {
                state.request_workload(build_workload(3).into(), 900);
                state.workloads.insert_row(WorkloadRole::Requested, build_workload(0));
            });
            let pending = commit_change(&withdrawn, |state| state.reload_workload(build_workload(2).into()));
            let served = commit_change(&pending, |state| state.serve_workload(build_workload(2).into()));
            for reloaded in [&pending, &served] {
                assert_eq!([&base, &confirmed].map(|adopted| find_model(reloaded, adopted)), [Some(2), None]);
                assert_eq!(find_model(&base, reloaded), None);
                let reverted = commit_change(reloaded, |state| state.reload_workload(build_workload(0).into()));
                assert_eq!(find_model(reloaded, &reverted), None);
                assert_eq!(find_model(&confirmed, reloaded), (command_time > 0).then_some(1));
            }
        }
    }

    #[test]
    fn reload_is_combined_with_the_options_that_an_earlier_release_has_set() {
        let set_sessions = |entry: &Entry, session_count| {
            commit_change(entry, |state| {
                let workload = Arc::new(Workload { session_count, ..build_workload(0) });
                state.workloads.insert_row(WorkloadRole::Requested, workload.clone());
                state.serve_workload(workload);
            })
        };
        let base = set_sessions(&Entry::default(), 6);
        let reloaded = commit_change(&base, |state| state.reload_workload(build_workload(2).into()));
        let expected = Workload { session_count: 2, ..build_workload(2) };
        assert_eq!(combine_requests(&reloaded, &set_sessions(&base, 2)).as_deref(), Some(&expected));
        assert_eq!(combine_requests(&base, &reloaded), None);
    }

    /// Plans and serves `workload` as earlier releases did: without a request time or a record of the model change.
    fn serve_untimed_request(entry: &Entry, workload: Workload) -> Entry {
        commit_change(entry, |state| {
            state.header.epoch += 1;
            let epoch = state.header.epoch;
            let Workload { model, session_count: slot_count, context_tokens, .. } = workload;
            let chains = vec![Chain { epoch, model, slot_count, context_tokens, stages: Vec::new() }.into()];
            state.plans.insert_row(epoch, PlanRecord { epoch, unix_seconds: 1, reason: String::new(), chains });
            state.workloads.insert_row(WorkloadRole::Requested, workload.clone());
            state.serve_workload(workload.into());
        })
    }

    fn serve_untimed_models(entry: &Entry, model_indices: &[u8]) -> Entry {
        model_indices.iter().fold(entry.clone(), |entry, &index| serve_untimed_request(&entry, build_workload(index)))
    }

    #[test]
    fn merge_keeps_an_untimed_model_change() {
        let base = serve_untimed_models(&Entry::default(), &[0]);
        let changed = serve_untimed_models(&base, &[2]);
        for (adopted, expected_model) in [
            (base.clone(), 2),
            (serve_untimed_models(&base, &[0, 0]), 2),
            (serve_untimed_models(&base, &[3]), 3),
            (serve_requests(&base, &[(0, Some(5))]), 0),
        ] {
            assert_eq!(compute_merged_request(&changed, &adopted).0, expected_model);
        }
        let pending =
            commit_change(&changed, |state| state.workloads.insert_row(WorkloadRole::Requested, build_workload(0)));
        assert_eq!(combine_requests(&pending, &base), None);
    }

    #[test]
    fn untimed_request_of_a_lagging_member_is_never_merged() {
        let model_indices = [0, 2, 0, 3, 3, 0, 4];
        let build_state = |plan_count: usize, retained_count: usize| {
            commit_change(&serve_untimed_models(&Entry::default(), &model_indices[..plan_count]), |state| {
                (1..=plan_count.saturating_sub(retained_count) as u64).for_each(|epoch| state.plans.remove_row(&epoch));
            })
        };
        for retained_count in 1..=model_indices.len() {
            for adopted_count in 1..=model_indices.len() {
                for replaced_count in 1..=adopted_count {
                    let plan_counts = [replaced_count, adopted_count];
                    let [replaced, adopted] = plan_counts.map(|count| build_state(count, retained_count));
                    assert_eq!(
                        combine_requests(&replaced, &adopted),
                        None,
                        "{plan_counts:?}, {retained_count} retained"
                    );
                }
            }
        }
    }

    #[test]
    #[should_panic(expected = "known bug merge-undoes-untimed-request")]
    fn merge_keeps_an_untimed_option_change() {
        let base = serve_untimed_models(&Entry::default(), &[0]);
        let changed = serve_untimed_request(&base, Workload { session_count: 77, ..build_workload(0) });
        assert_eq!(compute_merged_request(&changed, &base), (0, 77), "known bug merge-undoes-untimed-request");
    }

    #[test]
    #[should_panic(expected = "known bug merge-undoes-untimed-request")]
    fn merge_keeps_an_untimed_change_to_a_previously_planned_model() {
        let base = serve_untimed_models(&Entry::default(), &[2, 0]);
        let changed = serve_untimed_models(&base, &[2]);
        assert_eq!(compute_merged_request(&changed, &base).0, 2, "known bug merge-undoes-untimed-request");
    }

    /// Serves each of `requests`: a command with the given Unix time, or a reload if that is `None`.
    fn serve_requests(entry: &Entry, requests: &[(u8, Option<u64>)]) -> Entry {
        requests.iter().fold(entry.clone(), |entry, &(index, unix_seconds)| {
            commit_change(&entry, |state| {
                let workload = Workload { model: ContentHash([index; 32]), ..build_workload(0) };
                match unix_seconds {
                    Some(time) => {
                        state.request_workload(Workload { session_count: time as u32, ..workload }.into(), time)
                    }
                    None => {
                        let requested = state.workloads.get_row(&WorkloadRole::Requested).unwrap();
                        state.reload_workload(requested.replace_model(&workload).into());
                    }
                }
                state.serve_workload(state.workloads.get_row(&WorkloadRole::Requested).unwrap().clone());
            })
        })
    }

    /// The model index and the session count that are requested after `adopted` has replaced `replaced`.
    fn compute_merged_request(replaced: &Entry, adopted: &Entry) -> (u8, u32) {
        let mut changes = UnmergedChanges::default();
        changes.collect_changes(replaced, adopted);
        let merged = changes.workload.as_ref().map(|(workload, _)| workload);
        let workload = merged.or(adopted.workloads.get_row(&WorkloadRole::Requested)).unwrap();
        (workload.model.0[0], workload.session_count)
    }

    #[test]
    fn merge_keeps_the_latest_content_after_several_reloads_and_commands() {
        let base = serve_requests(&Entry::default(), &[(9, Some(1)), (0, None)]);
        for (requests, model_index, session_count) in [
            (&[(1, None), (2, None)][..], 2, 1),
            (&[(1, None), (1, Some(2))], 1, 2),
            (&[(0, Some(2)), (1, None), (2, None)], 2, 2),
            (&[(1, None), (0, None), (2, None)], 2, 1),
            (&[(1, None), (0, None)], 0, 1),
            (&[(1, None), (0, Some(2))], 0, 2),
            (&[(9, None)], 9, 1),
        ] {
            let reloading = serve_requests(&base, requests);
            for (other, expected) in [
                (base.clone(), (model_index, session_count)),
                (serve_requests(&base, &[(0, Some(3))]), (model_index, 3)),
                (serve_requests(&base, &[(5, Some(3))]), (5, 3)),
            ] {
                assert_eq!(compute_merged_request(&reloading, &other), expected, "{requests:?}");
                assert_eq!(compute_merged_request(&other, &reloading), expected, "{requests:?}");
            }
        }
    }

    #[test]
    fn outdated_state_does_not_undo_a_return_to_a_former_content() {
        let base = serve_requests(&Entry::default(), &[(0, Some(1))]);
        let reloaded = serve_requests(&base, &[(1, None), (2, None)]);
        let pending = commit_change(&reloaded, |state| state.request_workload(build_workload(0).into(), 2));
        let served = [Some(2), None].map(|time| serve_requests(&reloaded, &[(0, time)]));
        for adopted in served.iter().chain([&pending]) {
            assert_eq!([&base, &reloaded].map(|replaced| compute_merged_request(replaced, adopted).0), [0, 0]);
        }
        // The surviving history got model 2 from a merge, so it has no record of the first reloads.
        assert_eq!(compute_merged_request(&reloaded, &serve_requests(&base, &[(2, Some(2)), (0, None)])).0, 0);
    }

    #[test]
    fn late_member_of_a_merged_history_adds_its_reload_unless_a_command_has_restored_the_model() {
        let base = serve_requests(&Entry::default(), &[(0, Some(1))]);
        let reloaded = serve_requests(&base, &[(1, None)]);
        let workload = reloaded.workloads.get_row(&WorkloadRole::Requested).unwrap();
        let merged = commit_change(&base, |state| state.merge_workload(workload.clone(), 2));
        assert_eq!(compute_merged_request(&serve_requests(&reloaded, &[(2, None)]), &merged), (2, 1));
        assert_eq!(compute_merged_request(&reloaded, &serve_requests(&merged, &[(0, Some(3))])), (0, 3));
    }

    #[test]
    fn late_member_with_more_reloads_does_not_undo_the_reload_of_a_restored_file() {
        let base = serve_requests(&Entry::default(), &[(0, Some(1))]);
        let discarded = serve_requests(&base, &[(1, None), (0, None), (1, None), (0, None), (1, None)]);
        let workload = discarded.workloads.get_row(&WorkloadRole::Requested).unwrap();
        let merged = commit_change(&base, |state| state.merge_workload(workload.clone(), 2));
        let restored = serve_requests(&commit_change(&merged, |_| {}), &[(0, None)]);
        assert_eq!(compute_merged_request(&discarded, &restored).0, 0);
    }

    #[test]
    fn late_member_that_missed_the_last_reload_of_a_merged_history_changes_nothing() {
        let base = serve_requests(&Entry::default(), &[(0, Some(1))]);
        let outdated = commit_change(&serve_requests(&base, &[(1, None)]), |state| state.header.epoch = 2);
        let history = DiscardedHistory { unix_seconds: 2, description: "plans 2 to 3".into() };
        let merged = commit_change(&base, |state| state.discarded_histories.insert_row(3, history));
        assert_eq!([&base, &merged].map(|adopted| compute_merged_request(&outdated, adopted).0), [1, 0]);
    }

    #[test]
    #[should_panic(expected = "known bug late-member-undoes-restored-model")]
    fn member_that_missed_a_reversal_without_a_plan_changes_nothing() {
        let base = serve_requests(&Entry::default(), &[(0, Some(1))]);
        let outdated = serve_requests(&base, &[(1, None)]);
        assert_eq!(compute_merged_request(&serve_requests(&outdated, &[(0, None)]), &base).0, 0);
        assert_eq!(compute_merged_request(&outdated, &base).0, 0, "known bug late-member-undoes-restored-model");
    }

    #[test]
    fn model_revision_changes_with_each_command_or_reload_for_the_model_but_not_with_a_merge() {
        let base = serve_requests(&Entry::default(), &[(9, Some(1)), (0, Some(2))]);
        let merge_model = |entry: &Entry, index| {
            let workload = Workload { model: ContentHash([index; 32]), ..build_workload(0) };
            get_model_revision(&commit_change(entry, |state| state.merge_workload(workload.into(), 9)))
        };
        let revision = get_model_revision(&base);
        assert_ne!(revision, 0);
        assert_eq!([0, 1].map(|index| merge_model(&base, index)), [revision, 0]);
        assert_eq!(get_model_revision(&serve_requests(&base, &[(0, Some(3))])), revision);
        let reloaded = serve_requests(&base, &[(1, None)]);
        assert!(merge_model(&reloaded, 0) > revision);
        for time in [Some(3), None] {
            assert!(get_model_revision(&serve_requests(&reloaded, &[(0, time)])) > merge_model(&reloaded, 0));
        }
    }

    #[test]
    fn key_that_an_earlier_release_has_removed_is_not_merged_but_a_later_one_is() {
        let record =
            KeyRecord { kind: KeyKind::Personal { name: "a".into() }, created_unix_seconds: 0, is_revoked: false };
        let [removed_id, new_id] = ["removed", "new"].map(KeyId::hash_key);
        let outdated = commit_change(&Entry::default(), |state| state.keys.insert_row(removed_id, record.clone()));
        let adopted = commit_change(&outdated, |state| state.keys.remove_row(&removed_id));
        let fork = commit_change(&adopted, |state| state.keys.insert_row(new_id, record.clone()));
        let mut changes = UnmergedChanges::default();
        [outdated, fork].iter().for_each(|replaced| changes.collect_changes(replaced, &adopted));
        assert_eq!(Vec::from_iter(changes.keys.into_keys()), [new_id]);
    }
}
