//! Which model the cluster serves, and which request remains when two histories merge.

use crate::{
    PlanRecord,
    state::{RequestTimes, State, WorkloadRole},
};
use layerpool_planner::Workload;
use layerpool_types::ContentHash;
use std::sync::Arc;

impl State {
    pub fn get_requested_workload(&self) -> Option<&Arc<Workload>> {
        self.workloads.get_row(&WorkloadRole::Requested)
    }

    pub fn get_served_workload(&self) -> Option<&Arc<Workload>> {
        self.workloads.get_row(&WorkloadRole::Served)
    }

    pub fn get_request_times(&self) -> RequestTimes {
        self.request_times.get_row(&()).map(|times| **times).unwrap_or_default()
    }

    /// Makes `workload` the requested one, and records a change of model.
    pub fn request_workload(&mut self, workload: Arc<Workload>, unix_seconds: u64) {
        if self.workloads.get_row(&WorkloadRole::Requested).is_some_and(|other| other.model != workload.model) {
            self.record_workload(WorkloadRole::Selected(self.version.index), &workload);
        }
        self.merge_workload(workload, unix_seconds);
    }

    fn record_workload(&mut self, role: WorkloadRole, workload: &Workload) {
        let record = Workload { profile: Arc::default(), forced_placement: None, ..workload.clone() };
        self.workloads.overwrite_row(role, record.into());
    }

    /// Makes `workload` the requested one. A change of the profile alone is no command, and keeps the times.
    pub fn merge_workload(&mut self, workload: Arc<Workload>, unix_seconds: u64) {
        let find_equal = |role| self.workloads.get_row(&role).filter(|other| other.is_same_request(&workload));
        if find_equal(WorkloadRole::Requested).is_none_or(|other| other.profile == workload.profile) {
            let RequestTimes { latest, served } = self.get_request_times();
            let latest = unix_seconds.max(latest + 1);
            let served = if find_equal(WorkloadRole::Served).is_some() { latest } else { served };
            self.request_times.insert_row((), RequestTimes { latest, served });
        }
        self.workloads.overwrite_row(WorkloadRole::Requested, workload);
    }

    /// The time of the command for the requested workload.
    pub fn get_request_time(&self) -> u64 {
        let is_pending =
            self.workloads.get_row(&WorkloadRole::Requested) != self.workloads.get_row(&WorkloadRole::Served);
        if is_pending { self.get_request_times().latest } else { self.get_request_times().served }
    }

    /// Requests `workload`, the changed content of the requested one's source. That is no command, so it keeps the time.
    pub fn reload_workload(&mut self, workload: Arc<Workload>) {
        let request_time = self.get_request_time();
        self.request_times.update_row((), |times| times.latest = request_time);
        if let Some(former_model) = self.workloads.get_row(&WorkloadRole::Requested).map(|replaced| replaced.model) {
            self.record_workload(WorkloadRole::Reloaded(self.version.index, former_model), &workload);
        }
        self.workloads.overwrite_row(WorkloadRole::Requested, workload);
    }

    /// The requested and the served workload.
    pub fn iter_current_workloads(&self) -> impl Iterator<Item = &Arc<Workload>> {
        [WorkloadRole::Requested, WorkloadRole::Served].into_iter().filter_map(|role| self.workloads.get_row(&role))
    }

    /// Makes `requested`, the requested workload, the served one.
    pub fn serve_workload(&mut self, requested: Arc<Workload>) {
        if self.workloads.get_row(&WorkloadRole::Served).is_none_or(|served| !served.is_same_request(&requested)) {
            self.request_times.update_row((), |times| times.served = times.latest);
        }
        self.workloads.insert_row(WorkloadRole::Served, requested);
    }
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
pub fn combine_requests(replaced: &State, adopted: &State) -> Option<Arc<Workload>> {
    let requested = adopted.workloads.get_row(&WorkloadRole::Requested);
    let command = find_later_request(replaced, adopted).or(requested)?;
    let reloaded = find_reloaded_workload(replaced, adopted, command.model)
        .or_else(|| find_reloaded_workload(adopted, replaced, command.model));
    let combined = reloaded.map_or_else(|| command.clone(), |reloaded| command.replace_model(reloaded).into());
    requested.is_none_or(|requested| !requested.is_same_request(&combined)).then_some(combined)
}

/// The current workload of `state` that reloads have derived from `model`, if `other` lacks those reloads.
pub fn find_reloaded_workload<'a>(state: &'a State, other: &State, model: ContentHash) -> Option<&'a Arc<Workload>> {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DiscardedHistory, simulation::build_workload, state::Entry};
    use layerpool_types::Chain;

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
        let merged = combine_requests(replaced, adopted);
        let workload = merged.as_ref().or(adopted.workloads.get_row(&WorkloadRole::Requested)).unwrap();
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
}
