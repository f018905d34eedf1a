//! Keeps the changes of a history that another one replaces.
//!
//! A recovery, or a sole voter that starts alone from an old disk, can fork the history. Every node adopts the state
//! with the highest version. Members, keys, removals and revocations only accumulate within one history, so any that
//! the adopted state lacks are from another. The node stores them with that state, enforces them, and sends them to the
//! leader until a committed state has them. Plans cannot be merged, and are recorded as discarded. `selection.rs`
//! decides which model remains.

use crate::{
    AddedModel, DiscardedHistory, ModelState, NodeRecord, Revision, SelectionChange,
    access::{AccessChange, build_revoked_record, get_cache_generation, is_stopped_import, lacks_key},
    message::Command,
    shared_prompts::{lacks_prompt, merge_prompt},
    state::State,
};
use layerpool_transport::ClusterSecret;
use layerpool_types::{KeyId, KeyOrigin, KeyRecord, NodeId, SharedPromptRecord};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// What this node's committed state lacks: changes that it has known as committed, and revocations without a quorum.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UnmergedChanges {
    pub nodes: BTreeMap<NodeId, Arc<NodeRecord>>,
    pub keys: BTreeMap<KeyId, Arc<KeyRecord>>,
    pub cache_generation: Option<u64>,
    pub replaced_secrets: BTreeSet<ClusterSecret>,
    /// The secret of a rotation that the committed state lacks.
    pub rotated_secret: Option<ClusterSecret>,
    /// Descriptions, by the newest epoch of each history.
    pub discarded_histories: BTreeMap<u64, String>,
    /// By the revision of their confirmed selection.
    pub models: BTreeMap<Revision, Arc<ModelState>>,
    pub added_models: BTreeMap<Revision, Arc<AddedModel>>,
    #[serde(default)]
    pub imported_link: Option<Box<ImportedLink>>,
    #[serde(default)]
    pub shared_prompts: BTreeSet<Arc<SharedPromptRecord>>,
}

/// A link that an earlier release served without having committed it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ImportedLink {
    pub id: KeyId,
    pub record: KeyRecord,
    /// In the state of its node. A state with more has a `share --stop` that could not name this link.
    pub revoked_link_count: usize,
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
            if self.nodes.get(&id).is_none_or(|known| rank_record(record) >= rank_record(known)) {
                self.nodes.insert(id, record.clone());
            }
        }
        for (id, record) in replaced.keys.iter_rows().filter(|(id, record)| lacks_key(adopted, id, record)) {
            // Only a revoked key can have been removed from a state, and it must not return.
            let may_be_revoked = !record.is_revoked && replaced.keys.precedes_removal(&id, &adopted.keys);
            if !may_be_revoked && self.keys.get(&id).is_none_or(|known| !known.is_revoked) {
                self.keys.insert(id, record.clone());
            }
        }
        for (id, record) in adopted.keys.iter_rows() {
            if !record.is_revoked && is_stopped_import(replaced, &id, record) {
                self.keys.insert(id, build_revoked_record(Some(record)).into());
            }
        }
        let prompts = replaced.shared_prompts.iter_rows().filter(|(_, record)| lacks_prompt(adopted, record));
        self.shared_prompts.extend(prompts.map(|(_, record)| record.clone()));
        let generation = Some(get_cache_generation(replaced)).filter(|own| *own > get_cache_generation(adopted));
        self.cache_generation = self.cache_generation.max(generation);
        self.replaced_secrets.extend(replaced.replaced_secrets.iter_rows().map(|(secret, _)| secret));
        if let Some(secret) = replaced.header.rotated_secret.filter(|secret| lacks_secret(adopted, secret)) {
            self.replaced_secrets.insert(secret);
            self.rotated_secret = Some(secret);
        }
        self.discarded_histories.extend(describe_discarded_plans(replaced, adopted));
        let model = replaced.get_model().filter(|model| lacks_selection(adopted, model.confirmed.revision));
        self.models.extend(model.map(|model| (model.confirmed.revision, model.clone())));
        let added_models = replaced.added_models.iter_rows().filter(|(_, model)| !model.is_merged(adopted));
        self.added_models.extend(added_models.map(|(_, model)| (model.revision, model.clone())));
    }

    /// The commands that make the leader commit these changes.
    pub fn build_commands(&self) -> impl Iterator<Item = Command> {
        let merges = self.models.values().cloned().map(SelectionChange::Merge);
        let changes = merges.chain(self.added_models.values().cloned().map(SelectionChange::MergeAddedModel));
        changes.map(Command::ChangeSelection).chain([Command::MergeChanges(self.clone().into())])
    }

    /// Drops what the committed state `adopted` has.
    pub fn drop_merged_changes(&mut self, adopted: &State) {
        self.nodes.retain(|id, record| lacks_node(adopted, id, record));
        self.keys.retain(|id, record| lacks_key(adopted, id, record));
        self.shared_prompts.retain(|record| lacks_prompt(adopted, record));
        self.imported_link.take_if(|link| adopted.keys.get_row(&link.id).is_some());
        self.cache_generation.take_if(|generation| *generation <= get_cache_generation(adopted));
        self.replaced_secrets.retain(|secret| lacks_secret(adopted, secret));
        let has_removal = self.nodes.values().any(|record| record.is_removed);
        self.rotated_secret.take_if(|_| !has_removal && adopted.header.rotated_secret.is_some());
        self.discarded_histories.retain(|epoch, _| adopted.discarded_histories.get_row(epoch).is_none());
        self.models.retain(|revision, _| lacks_selection(adopted, *revision));
        self.added_models.retain(|_, model| !model.is_merged(adopted));
    }

    /// Returns whether any of `ids` was not revoked before.
    pub fn add_revocations(&mut self, ids: &[KeyId], committed: &State) -> bool {
        let mut has_changed = false;
        for id in ids {
            let record = Arc::new(build_revoked_record(self.keys.get(id).or(committed.keys.get_row(id))));
            if lacks_key(committed, id, &record) {
                has_changed |= self.keys.insert(*id, record.clone()) != Some(record);
            }
        }
        has_changed
    }

    pub fn list_revocations(&self) -> BTreeSet<KeyId> {
        self.keys.iter().filter(|(_, record)| record.is_revoked).map(|(id, _)| *id).collect()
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
            if record.is_revoked || is_stopped_import(state, id, record) {
                state.keys.insert_row(*id, build_revoked_record(state.keys.get_row(id).or(Some(record))));
            } else if lacks_key(state, id, record) {
                state.keys.insert_row(*id, record.clone());
            }
        }
        if let Some(link) = self.imported_link.as_ref().filter(|link| state.keys.get_row(&link.id).is_none()) {
            let origin = KeyOrigin::Import { revoked_link_count: link.revoked_link_count };
            let record = KeyRecord { origin, ..link.record.clone() };
            let is_revoked = is_stopped_import(state, &link.id, &record);
            state.keys.insert_row(link.id, KeyRecord { is_revoked, ..record });
        }
        self.shared_prompts.iter().for_each(|record| merge_prompt(state, record));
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
    state.nodes.get_row(id).is_none_or(|own| rank_record(record) > rank_record(own))
}

/// A member may leave, and either may then be expelled, which also ends its keys.
fn rank_record(record: &NodeRecord) -> (bool, bool) {
    (record.is_removed, record.is_removed && !record.has_left())
}

fn lacks_selection(state: &State, revision: Revision) -> bool {
    state.get_model().is_none_or(|model| !model.knows_revision(revision))
}

fn lacks_secret(state: &State, secret: &ClusterSecret) -> bool {
    state.header.rotated_secret != Some(*secret) && state.replaced_secrets.get_row(secret).is_none()
}

/// Returns the newest plan of `replaced` that `adopted` lacks, and a description of all such plans.
fn describe_discarded_plans(replaced: &State, adopted: &State) -> Option<(u64, String)> {
    // Older plans have expired from the state.
    let oldest_epoch = adopted.get_default_placement().plans.iter_rows().next().map_or(0, |(epoch, _)| epoch);
    let mut epochs = (replaced.get_default_placement().plans.iter_rows())
        .filter(|(epoch, plan)| {
            *epoch >= oldest_epoch && adopted.get_default_placement().plans.get_row(epoch) != Some(plan)
        })
        .map(|(epoch, _)| epoch);
    let first_epoch = epochs.next()?;
    // A migrated state presumes every earlier selection to be of its own history, so only the plans show another's.
    let has_plan = |state: &State, model| {
        state
            .get_default_placement()
            .plans
            .iter_rows()
            .flat_map(|(_, plan)| &plan.chains)
            .any(|chain| chain.model == model)
    };
    let selection = replaced.get_model().map(|model| &model.confirmed).filter(|selection| {
        let model = selection.workload.model;
        !lacks_selection(adopted, selection.revision) && has_plan(replaced, model) && !has_plan(adopted, model)
    });
    let suffix =
        selection.map_or(String::new(), |selection| format!(", with the `model set` of {}", selection.workload));
    Some(match epochs.next_back() {
        Some(last_epoch) => (last_epoch, format!("plans {first_epoch} to {last_epoch}{suffix}")),
        None => (first_epoch, format!("plan {first_epoch}{suffix}")),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ModelSelection, PlanRecord, Workload, simulation::build_workload, state::Entry};
    use layerpool_types::{Chain, ContentHash, KeyKind};

    fn commit_change(entry: &Entry, change: impl FnOnce(&mut State)) -> Entry {
        let mut next_state = State::clone(entry);
        change(&mut next_state);
        entry.build_successor(next_state, 1)
    }

    #[test]
    fn later_command_about_an_added_model_survives_a_merge() {
        let remove_model = |entry: Entry, (name, unix_milliseconds): (&str, u64)| {
            let model = AddedModel {
                name: name.into(),
                revision: Revision { unix_milliseconds, nonce: 0 },
                first_revision: Revision::default(),
                selection: None,
                known_revisions: BTreeSet::new(),
            };
            commit_change(&entry, |state| SelectionChange::SetAddedModel(model.into()).apply_to_state(state, 0))
        };
        let [replaced, adopted] = [[("a", 1), ("b", 4)], [("A", 2), ("B", 3)]]
            .map(|commands| commands.into_iter().fold(Entry::default(), remove_model));
        let (mut changes, mut merged) = (UnmergedChanges::default(), State::clone(&adopted));
        changes.collect_changes(&replaced, &adopted);
        for command in changes.build_commands() {
            if let Command::ChangeSelection(change) = command {
                change.apply_to_state(&mut merged, 0);
            }
        }
        let names = BTreeSet::from_iter(merged.added_models.iter_rows().map(|(_, model)| model.name.as_str()));
        assert_eq!(names, ["A", "b"].into());
    }

    /// Returns whether an imported link is revoked after a merge with a history that has `other_change`.
    fn merge_import(other_change: AccessChange, is_import_adopted: bool) -> bool {
        let (id, record) = (KeyId::hash_key("link"), KeyRecord { is_revoked: false, ..build_revoked_record(None) });
        let imported_link = Some(ImportedLink { id, record, revoked_link_count: 0 }.into());
        let import = UnmergedChanges { imported_link, ..UnmergedChanges::default() };
        let imported = commit_change(&Entry::default(), |state| import.apply_to_state(state, 0, |secret| secret));
        let other = commit_change(&Entry::default(), |state| other_change.apply_to_state(state));
        let (replaced, adopted) = if is_import_adopted { (other, imported) } else { (imported, other) };
        let (mut changes, mut merged) = (UnmergedChanges::default(), State::clone(&adopted));
        changes.collect_changes(&replaced, &adopted);
        changes.apply_to_state(&mut merged, 0, |secret| secret);
        merged.keys.get_row(&id).unwrap().is_revoked
    }

    #[test]
    fn stop_in_either_history_ends_an_imported_link() {
        for is_import_adopted in [false, true] {
            assert!(merge_import(AccessChange::RevokeKeys(vec![KeyId::hash_key("unshared")]), is_import_adopted));
            assert!(!merge_import(AccessChange::RaiseCacheGeneration(1), is_import_adopted));
        }
    }

    /// Under the second release, `share --stop` revoked only the links in the state.
    #[test]
    #[should_panic(expected = "known bug imported-link-outlasts-stop")]
    fn stop_that_found_no_link_ends_an_imported_link() {
        assert!(merge_import(AccessChange::RevokeKeys(Vec::new()), false), "known bug imported-link-outlasts-stop");
    }

    #[test]
    fn discarded_plan_names_a_selection_that_a_migrated_state_presumes_to_know() {
        let build_history = |index: u8| {
            let (model, revision) = (ContentHash([index; 32]), Revision { unix_milliseconds: index.into(), nonce: 0 });
            let workload = Arc::new(Workload { model, ..Workload::clone(&build_workload(0)) });
            let chain = Chain { epoch: 2, model, slot_count: 1, context_tokens: 64, stages: Vec::new() };
            let plan = PlanRecord { epoch: 2, unix_seconds: 0, reason: String::new(), chains: vec![chain.into()] };
            commit_change(&Entry::default(), |state| {
                state
                    .models
                    .insert_row((), ModelState::new(ModelSelection { revision, workload, source: None, draft: None }));
                state.placements.entry(Default::default()).or_default().plans.insert_row(2, plan);
            })
        };
        let (_, description) = describe_discarded_plans(&build_history(1), &build_history(2)).unwrap();
        assert!(description.starts_with("plan 2, with the `model set` of "), "{description}");
    }

    #[test]
    fn expulsion_outranks_a_departure_in_either_history() {
        let id = NodeId([1; 32]);
        let [departed, expelled] = [crate::coordinator::LEFT_REASON, "removed"].map(|reason| {
            let record = NodeRecord { is_removed: true, reason: reason.into(), ..NodeRecord::default() };
            commit_change(&Entry::default(), |state| state.nodes.insert_row(id, record))
        });
        for (replaced, adopted) in [(&departed, &expelled), (&expelled, &departed)] {
            let (mut changes, mut merged) = (UnmergedChanges::default(), State::clone(adopted));
            changes.collect_changes(replaced, adopted);
            changes.apply_to_state(&mut merged, 0, |secret| secret);
            assert!(merged.is_removed(&id) && !merged.has_left(&id));
        }
    }

    #[test]
    fn removed_key_is_not_merged_but_a_later_one_is() {
        let record = KeyRecord {
            kind: KeyKind::Personal { name: "a".into() },
            created_unix_seconds: 0,
            is_revoked: false,
            origin: KeyOrigin::Unrecorded,
        };
        let [removed_id, new_id] = ["removed", "new"].map(KeyId::hash_key);
        let outdated = commit_change(&Entry::default(), |state| state.keys.insert_row(removed_id, record.clone()));
        let adopted = commit_change(&outdated, |state| state.keys.remove_row(&removed_id));
        let fork = commit_change(&adopted, |state| state.keys.insert_row(new_id, record.clone()));
        let mut changes = UnmergedChanges::default();
        [outdated, fork].iter().for_each(|replaced| changes.collect_changes(replaced, &adopted));
        assert_eq!(Vec::from_iter(changes.keys.into_keys()), [new_id]);
    }
}
