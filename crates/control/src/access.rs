//! The part of the committed state that concerns users: API keys, and the generation of their cached conversations.

use crate::{Control, ControlError, commands::Request, state::State};
use layerpool_types::{KeyId, KeyKind, KeyRecord};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc, time::UNIX_EPOCH};

/// Revoked keys are kept so that their holders are told why they are refused, and so that a delayed command or a
/// machine that was off cannot add them again.
const MAX_REVOKED_KEY_COUNT: usize = 1000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccessView {
    pub keys: BTreeMap<KeyId, Arc<KeyRecord>>,
    /// Increases with each `clear_cache`.
    pub cache_generation: u64,
}

/// Applying a change twice, or after a revocation of its key, has no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessChange {
    StoreKey(KeyId, KeyRecord),
    RevokeKeys(Vec<KeyId>),
    RaiseCacheGeneration(u64),
}

impl AccessChange {
    pub fn apply_to_state(&self, state: &mut State) {
        match self {
            Self::StoreKey(id, _) if state.keys.get_row(id).is_some_and(|record| record.is_revoked) => {}
            Self::StoreKey(id, record) => state.keys.insert_row(*id, record.clone()),
            Self::RevokeKeys(ids) => {
                ids.iter().for_each(|id| state.keys.update_row(*id, |record| record.is_revoked = true));
                remove_excess_revoked_keys(state);
            }
            Self::RaiseCacheGeneration(generation) => {
                state.cache_generation.insert_row((), get_cache_generation(state).max(*generation));
            }
        }
    }

    pub fn is_applied(&self, committed: &State) -> bool {
        let mut draft = committed.clone();
        self.apply_to_state(&mut draft);
        !draft.has_table_changes()
    }
}

/// Personal keys go first, since only a link's key can be stored again by its machine.
fn remove_excess_revoked_keys(state: &mut State) {
    let revoked = state.keys.iter_rows().filter(|(_, record)| record.is_revoked);
    let mut ranks: Vec<_> = revoked
        .map(|(id, record)| (matches!(record.kind, KeyKind::Link { .. }), record.created_unix_seconds, id))
        .collect();
    ranks.sort_unstable();
    ranks.iter().rev().skip(MAX_REVOKED_KEY_COUNT).for_each(|(.., id)| state.keys.remove_row(id));
}

fn get_cache_generation(state: &State) -> u64 {
    state.cache_generation.get_row(&()).map_or(0, |generation| **generation)
}

impl From<&State> for AccessView {
    fn from(state: &State) -> Self {
        let keys = state.keys.iter_rows().map(|(id, record)| (id, record.clone())).collect();
        Self { keys, cache_generation: get_cache_generation(state) }
    }
}

impl Control {
    /// Commits `record` for the key `id`, unless that key has been revoked.
    pub async fn store_key(&self, id: KeyId, record: KeyRecord) -> Result<(), ControlError> {
        self.submit_request(Request::ChangeAccess(AccessChange::StoreKey(id, record))).await
    }

    pub async fn revoke_keys(&self, ids: Vec<KeyId>) -> Result<(), ControlError> {
        self.submit_request(Request::ChangeAccess(AccessChange::RevokeKeys(ids))).await
    }

    /// Commits a higher `AccessView::cache_generation`.
    pub async fn clear_cache(&self) -> Result<(), ControlError> {
        // The time keeps a node whose view is outdated from repeating a generation that is already committed.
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
        (id, AccessChange::StoreKey(id, KeyRecord { kind, created_unix_seconds: index as u64, is_revoked: false }))
    }

    #[test]
    fn late_duplicates_undo_nothing() {
        let (id, store) = build_key(1);
        let raise = AccessChange::RaiseCacheGeneration;
        let changes = [store, AccessChange::RevokeKeys(vec![id]), raise(1), raise(2)];
        let mut committed = Entry::default();
        for change in &changes {
            assert!(!change.is_applied(&committed), "{change:?}");
            let mut draft = State::clone(&committed);
            change.apply_to_state(&mut draft);
            committed = committed.build_successor(draft, 1);
        }
        assert!(changes.iter().all(|change| change.is_applied(&committed)));
        let view = AccessView::from(&*committed);
        assert_eq!((view.keys[&id].is_revoked, view.cache_generation), (true, 2));
    }

    #[test]
    fn only_the_oldest_revoked_keys_are_removed() {
        let mut state = State::default();
        let (ids, changes): (Vec<_>, Vec<_>) = (0..MAX_REVOKED_KEY_COUNT + 2).map(build_key).unzip();
        changes.iter().for_each(|change| change.apply_to_state(&mut state));
        AccessChange::RevokeKeys(ids[1..].to_vec()).apply_to_state(&mut state);
        let removed: Vec<_> = ids.iter().filter(|id| state.keys.get_row(id).is_none()).collect();
        assert_eq!(removed, [&ids[1]]);
    }
}
