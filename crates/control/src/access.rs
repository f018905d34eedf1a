//! The part of the committed state that concerns users: API keys, shared prompts, and the generation of their cached conversations.

use crate::{Control, ControlError, commands::Request, shared_prompts, state::State};
use layerpool_types::{ContentHash, KeyId, KeyKind, KeyOrigin, KeyRecord, LinkListener, NodeId, SharedPromptRecord};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::UNIX_EPOCH,
};

/// Revoked keys count too. They are never removed, so that their holders are told why they are refused, and so that
/// neither a delayed command, a machine that was off nor a merge can make them valid again.
const MAX_KEY_COUNT: usize = 50_000;
const MAX_VALID_KEY_COUNT: usize = 2000;
const REVOCATIONS_PER_COMMAND: usize = 250;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccessView {
    pub keys: BTreeMap<KeyId, Arc<KeyRecord>>,
    /// Increases with each `clear_cache`.
    pub cache_generation: u64,
    /// Includes the removed ones.
    pub shared_prompts: BTreeMap<ContentHash, Arc<SharedPromptRecord>>,
    /// Revoked in `keys`, but not yet in the committed state.
    pub uncommitted_revocations: BTreeSet<KeyId>,
    /// Not revoked in `keys`, but invalid because `layerpool remove` has expelled the node that created them, or
    /// because the node of a link has left without a commit.
    pub suspended_keys: BTreeSet<KeyId>,
}

pub struct Link<'a> {
    pub id: KeyId,
    pub node: NodeId,
    pub listener: &'a LinkListener,
    pub created_unix_seconds: u64,
}

impl AccessView {
    /// The links that are not revoked.
    pub fn list_links(&self) -> impl Iterator<Item = Link<'_>> {
        self.keys.iter().filter_map(|(&id, record)| match &record.kind {
            KeyKind::Link { node, listener } if !record.is_revoked => {
                Some(Link { id, node: *node, listener, created_unix_seconds: record.created_unix_seconds })
            }
            _ => None,
        })
    }
}

/// Applying a change twice, or after a revocation of its key, has no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessChange {
    StoreKey(KeyId, KeyRecord),
    RevokeKeys(Vec<KeyId>),
    RaiseCacheGeneration(u64),
    SetSharedPrompt(Arc<SharedPromptRecord>),
}

impl AccessChange {
    pub fn apply_to_state(&self, state: &mut State) {
        match self {
            Self::StoreKey(id, record) if !lacks_key(state, id, record) => {}
            Self::StoreKey(..) | Self::SetSharedPrompt(_) if self.find_conflict(state).is_some() => {}
            Self::StoreKey(id, record) => state.keys.insert_row(*id, record.clone()),
            Self::SetSharedPrompt(record) => shared_prompts::merge_prompt(state, record),
            Self::RevokeKeys(ids) => {
                for id in ids {
                    state.keys.insert_row(*id, build_revoked_record(state.keys.get_row(id)));
                }
            }
            Self::RaiseCacheGeneration(generation) => {
                state.cache_generation.insert_row((), get_cache_generation(state).max(*generation));
            }
        }
    }

    /// Returns the reason why `state` admits no such new personal key or shared prompt.
    pub fn find_conflict(&self, state: &State) -> Option<String> {
        if let Self::SetSharedPrompt(record) = self {
            return shared_prompts::find_exceeded_limit(state, record);
        }
        let Self::StoreKey(id, KeyRecord { kind: KeyKind::Personal { name }, .. }) = self else { return None };
        let is_valid = |record: &&Arc<KeyRecord>| !record.is_revoked && !has_expelled_creator(state, record);
        let list_valid_keys = || state.keys.iter_rows().map(|(_, record)| record).filter(is_valid);
        let lowercase_name = name.to_lowercase();
        let has_name = |record: &Arc<KeyRecord>| match &record.kind {
            KeyKind::Personal { name } => name.to_lowercase() == lowercase_name,
            KeyKind::Link { .. } => false,
        };
        if state.keys.get_row(id).is_some() {
            None
        } else if list_valid_keys().any(has_name) {
            Some(format!("\"{name}\" already has a key; revoke it first, or choose another name"))
        } else if state.keys.iter_rows().len() >= MAX_KEY_COUNT {
            Some(format!("the cluster has already issued {MAX_KEY_COUNT} keys, revoked ones included"))
        } else {
            (list_valid_keys().count() >= MAX_VALID_KEY_COUNT)
                .then(|| format!("the cluster already has {MAX_VALID_KEY_COUNT} keys"))
        }
    }

    pub fn is_applied(&self, committed: &State) -> bool {
        let mut next_state = committed.clone();
        self.apply_to_state(&mut next_state);
        !next_state.has_table_changes()
    }
}

/// Whether `state` has neither `record` nor a later state of the key `id`.
pub fn lacks_key(state: &State, id: &KeyId, record: &KeyRecord) -> bool {
    // A link's time increases when `share` changes its listener.
    let is_outdated = |own: &KeyRecord| record.is_revoked || record.created_unix_seconds > own.created_unix_seconds;
    state.keys.get_row(id).is_none_or(|own| !own.is_revoked && is_outdated(own))
}

/// `record` is `None` for a key that is revoked before it is stored.
pub fn build_revoked_record(record: Option<&Arc<KeyRecord>>) -> KeyRecord {
    let Some(record) = record else {
        let listener = LinkListener { address: ([0; 4], 0).into(), tls: None };
        return KeyRecord {
            kind: KeyKind::Link { node: NodeId([0; 32]), listener },
            created_unix_seconds: 0,
            is_revoked: true,
            origin: KeyOrigin::Unrecorded,
        };
    };
    KeyRecord { is_revoked: true, ..KeyRecord::clone(record) }
}

/// Rises with every `share --stop`, which also revokes the unshared key of its own node.
pub fn count_revoked_links(state: &State) -> usize {
    let is_revoked_link = |record: &KeyRecord| record.is_revoked && matches!(record.kind, KeyKind::Link { .. });
    state.keys.iter_rows().filter(|(_, record)| is_revoked_link(record)).count()
}

/// Whether `record` is an imported link that `state` lacks, and a `share --stop` in `state` was meant to end it.
pub fn is_stopped_import(state: &State, id: &KeyId, record: &KeyRecord) -> bool {
    matches!(record.origin, KeyOrigin::Import { revoked_link_count }
        if state.keys.get_row(id).is_none() && count_revoked_links(state) > revoked_link_count)
}

fn has_expelled_creator(state: &State, record: &KeyRecord) -> bool {
    matches!(record.origin, KeyOrigin::Node(node) if state.is_removed(&node) && !state.has_left(&node))
}

pub fn get_cache_generation(state: &State) -> u64 {
    state.cache_generation.get_row(&()).map_or(0, |generation| **generation)
}

impl From<&State> for AccessView {
    fn from(state: &State) -> Self {
        let keys = state.keys.iter_rows().map(|(id, record)| (id, record.clone())).collect();
        let suspended = state.keys.iter_rows().filter(|(_, key)| !key.is_revoked && has_expelled_creator(state, key));
        let (suspended_keys, cache_generation) = (suspended.map(|(id, _)| id).collect(), get_cache_generation(state));
        let shared_prompts = state.shared_prompts.iter_rows().map(|(key, record)| (key, record.clone())).collect();
        Self { keys, cache_generation, shared_prompts, uncommitted_revocations: BTreeSet::new(), suspended_keys }
    }
}

impl Control {
    /// Commits `record` for the key `id`, unless that key has been revoked.
    pub async fn store_key(&self, id: KeyId, record: KeyRecord) -> Result<(), ControlError> {
        self.submit_request(Request::ChangeAccess(AccessChange::StoreKey(id, record))).await
    }

    /// Revokes `ids` in this node's view, without a quorum. The node stores that, and sends it to each leader until it is
    /// committed.
    pub async fn enforce_revocations(&self, ids: Vec<KeyId>) -> Result<(), ControlError> {
        self.submit_request(Request::EnforceRevocations(ids)).await
    }

    /// Fails if this node's latest write of its state has failed or is stalled.
    pub async fn check_storage(&self) -> Result<(), ControlError> {
        self.submit_request(Request::CheckStorage).await
    }

    /// Returns once two members have synced every commit in the view. A sole voter asks `peers`.
    pub async fn wait_for_second_copy(&self, peers: Vec<NodeId>) -> Result<(), ControlError> {
        self.submit_request(Request::AwaitSecondCopy(peers)).await
    }

    /// Also revokes those `ids` that are not yet stored.
    pub async fn revoke_keys(&self, ids: Vec<KeyId>) -> Result<(), ControlError> {
        for ids in ids.chunks(REVOCATIONS_PER_COMMAND) {
            self.submit_request(Request::ChangeAccess(AccessChange::RevokeKeys(ids.to_vec()))).await?;
        }
        Ok(())
    }

    /// Commits a higher `AccessView::cache_generation`.
    pub async fn clear_cache(&self) -> Result<(), ControlError> {
        self.synchronize_view().await?;
        // The time keeps a node from repeating a generation that a recovery has discarded.
        let unix_milliseconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let generation = unix_milliseconds.max(self.view.borrow().access.cache_generation + 1);
        self.submit_request(Request::ChangeAccess(AccessChange::RaiseCacheGeneration(generation))).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::Entry;

    fn build_key(index: usize) -> (KeyId, AccessChange) {
        let kind = KeyKind::Personal { name: index.to_string() };
        let id = KeyId::hash_key(&index.to_string());
        (
            id,
            AccessChange::StoreKey(
                id,
                KeyRecord {
                    kind,
                    created_unix_seconds: index as u64,
                    is_revoked: false,
                    origin: KeyOrigin::Unrecorded,
                },
            ),
        )
    }

    #[test]
    fn late_duplicates_undo_nothing() {
        let (id, store) = build_key(1);
        let raise = AccessChange::RaiseCacheGeneration;
        let changes = [store, AccessChange::RevokeKeys(vec![id]), raise(1), raise(2)];
        let mut committed = Entry::default();
        for change in &changes {
            assert!(!change.is_applied(&committed), "{change:?}");
            let mut next_state = State::clone(&committed);
            change.apply_to_state(&mut next_state);
            committed = committed.build_successor(next_state, 1);
        }
        assert!(changes.iter().all(|change| change.is_applied(&committed)));
        let view = AccessView::from(&*committed);
        assert_eq!((view.keys[&id].is_revoked, view.cache_generation), (true, 2));
    }

    #[test]
    fn latest_listener_of_a_link_outlasts_a_late_duplicate_and_a_merge() {
        let id = build_key(1).0;
        let [first, second] = [1, 2].map(|port| {
            let listener = LinkListener { address: ([0; 4], port).into(), tls: None };
            let kind = KeyKind::Link { node: NodeId([1; 32]), listener };
            AccessChange::StoreKey(
                id,
                KeyRecord { kind, created_unix_seconds: port.into(), is_revoked: false, origin: KeyOrigin::Unrecorded },
            )
        });
        let commit_change = |entry: &Entry, change: &AccessChange| {
            let mut next_state = State::clone(entry);
            change.apply_to_state(&mut next_state);
            entry.build_successor(next_state, 1)
        };
        let base = commit_change(&Entry::default(), &first);
        let moved = commit_change(&commit_change(&base, &second), &first);
        let (mut changes, mut merged) = (crate::merge::UnmergedChanges::default(), State::clone(&base));
        changes.collect_changes(&moved, &base);
        changes.apply_to_state(&mut merged, 0, |secret| secret);
        assert_eq!(AccessView::from(&merged).list_links().next().unwrap().listener.address.port(), 2);
    }

    #[test]
    fn every_revocation_is_kept_and_counts_toward_the_key_limit() {
        let mut state = State::default();
        let ids: Vec<_> = (1..MAX_KEY_COUNT).map(|index| build_key(index).0).collect();
        AccessChange::RevokeKeys(ids.clone()).apply_to_state(&mut state);
        let [(last_id, last), (excess_id, excess)] = [0, MAX_KEY_COUNT].map(build_key);
        [&last, &excess].iter().for_each(|change| change.apply_to_state(&mut state));
        assert!(excess.find_conflict(&state).is_some_and(|reason| reason.contains("50000 keys")));
        assert!(state.keys.get_row(&excess_id).is_none() && !state.keys.get_row(&last_id).unwrap().is_revoked);
        AccessChange::RevokeKeys(vec![last_id]).apply_to_state(&mut state);
        assert!(ids.iter().chain([&last_id]).all(|id| state.keys.get_row(id).unwrap().is_revoked));
    }

    #[test]
    fn revocation_that_precedes_its_key_takes_effect() {
        let (mut state, (id, store)) = (State::default(), build_key(1));
        [AccessChange::RevokeKeys(vec![id]), store].iter().for_each(|change| change.apply_to_state(&mut state));
        assert!(state.keys.get_row(&id).unwrap().is_revoked);
    }
}
