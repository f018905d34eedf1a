//! A map that can list what changed after a given state index.
//!
//! The released storage formats contain these structs, so their encoding must not change.

use layerpool_types::ContentHash;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

/// Marks a change that [`Table::stamp_changes`] has not yet given an index.
pub const UNSTAMPED: u64 = u64::MAX;

#[derive(Debug, Serialize, Deserialize)]
struct Row<V> {
    changed_index: u64,
    value: Arc<V>,
}

impl<V> Clone for Row<V> {
    fn clone(&self) -> Self {
        Self { changed_index: self.changed_index, value: self.value.clone() }
    }
}

/// Cloning is constant time, and consecutive states share their unchanged tables and rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Table<K: Ord, V> {
    rows: Arc<BTreeMap<K, Row<V>>>,
    changed_index: u64,
    removal_index: u64,
    /// The result of `compute_hash`, which every change clears.
    #[serde(skip)]
    hash: OnceLock<ContentHash>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableDelta<K, V> {
    rows: Vec<(K, Row<V>)>,
    /// The keys of the unchanged rows, if any row was removed. This takes the place of tombstones.
    retained_keys: Option<Vec<K>>,
    changed_index: u64,
    removal_index: u64,
}

impl<K: Ord, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { rows: Arc::default(), changed_index: 0, removal_index: 0, hash: OnceLock::new() }
    }
}

impl<K: Ord + Copy, V: PartialEq> Table<K, V> {
    /// A table whose whole content has changed at the state `index`.
    pub fn from_rows(index: u64, rows: impl IntoIterator<Item = (K, V)>) -> Self {
        let rows = rows.into_iter().map(|(key, value)| (key, Row { changed_index: index, value: Arc::new(value) }));
        Self { rows: Arc::new(rows.collect()), changed_index: index, removal_index: index, hash: OnceLock::new() }
    }

    fn edit_rows(&mut self) -> &mut BTreeMap<K, Row<V>> {
        self.hash.take();
        Arc::make_mut(&mut self.rows)
    }

    pub fn get_row(&self, key: &K) -> Option<&Arc<V>> {
        self.rows.get(key).map(|row| &row.value)
    }

    pub fn iter_rows(&self) -> impl DoubleEndedIterator<Item = (K, &Arc<V>)> + ExactSizeIterator {
        self.rows.iter().map(|(key, row)| (*key, &row.value))
    }

    /// The state index of the latest change of `key`, which is the highest if that change is not yet stamped.
    pub fn get_changed_index(&self, key: &K) -> Option<u64> {
        self.rows.get(key).map(|row| row.changed_index)
    }

    pub fn has_changed_after(&self, index: u64) -> bool {
        self.changed_index > index
    }

    /// A clone that has not been changed reuses the result.
    pub fn compute_hash(&self) -> ContentHash
    where
        Self: Serialize,
    {
        *self.hash.get_or_init(|| ContentHash::hash_value(self))
    }

    /// Whether the row `key` of `self` is no newer than the latest removal from `other`, which may have removed it.
    pub fn precedes_removal(&self, key: &K, other: &Self) -> bool {
        self.get_changed_index(key).is_some_and(|index| index <= other.removal_index)
    }

    /// Storing an equal value is not a change.
    pub fn insert_row(&mut self, key: K, value: impl Into<Arc<V>>) {
        let value = value.into();
        if self.get_row(&key) != Some(&value) {
            self.edit_rows().insert(key, Row { changed_index: UNSTAMPED, value });
            self.changed_index = UNSTAMPED;
        }
    }

    /// Applies `change` to the value of `key`, if there is one.
    pub fn update_row(&mut self, key: K, change: impl FnOnce(&mut V))
    where
        V: Clone,
    {
        if let Some(mut value) = self.get_row(&key).map(|value| V::clone(value)) {
            change(&mut value);
            self.insert_row(key, value);
        }
    }

    pub fn remove_row(&mut self, key: &K) {
        if self.rows.contains_key(key) {
            self.edit_rows().remove(key);
            (self.changed_index, self.removal_index) = (UNSTAMPED, UNSTAMPED);
        }
    }

    /// Changes only the rows that differ from `rows`.
    pub fn replace_rows(&mut self, rows: BTreeMap<K, V>) {
        for key in Vec::from_iter(self.rows.keys().copied().filter(|key| !rows.contains_key(key))) {
            self.remove_row(&key);
        }
        rows.into_iter().for_each(|(key, value)| self.insert_row(key, value));
    }

    /// Keeps the indices of the changes. A row for which `convert` returns `None` is omitted.
    pub fn convert_rows<L: Ord, W>(&self, convert: impl Fn(K, &V) -> Option<(L, W)>) -> Table<L, W> {
        let rows = self.rows.iter().filter_map(|(key, row)| {
            let (key, value) = convert(*key, &row.value)?;
            Some((key, Row { changed_index: row.changed_index, value: Arc::new(value) }))
        });
        let Self { changed_index, removal_index, .. } = *self;
        Table { rows: Arc::new(rows.collect()), changed_index, removal_index, hash: OnceLock::new() }
    }

    pub fn convert_values<W>(&self, convert: impl Fn(&V) -> W) -> Table<K, W> {
        self.convert_rows(|key, value| Some((key, convert(value))))
    }

    /// A table whose only row is `value`, which last changed when this table did.
    pub fn convert_to_row<W>(&self, value: Option<W>) -> Table<(), W> {
        let rows = value.map(|value| ((), Row { changed_index: self.changed_index, value: Arc::new(value) }));
        Table { rows: Arc::new(rows.into_iter().collect()), changed_index: self.changed_index, ..Table::default() }
    }

    pub fn has_changes(&self) -> bool {
        self.changed_index == UNSTAMPED
    }

    /// Attributes every change since the previous call to the state `index`.
    pub fn stamp_changes(&mut self, index: u64) {
        if self.has_changes() {
            self.edit_rows().values_mut().for_each(|row| row.changed_index = index.min(row.changed_index));
            (self.changed_index, self.removal_index) = (index, index.min(self.removal_index));
        }
    }

    /// Returns `None` if nothing changed after `base_index`.
    pub fn compute_delta(&self, base_index: u64) -> Option<TableDelta<K, V>> {
        let select =
            |is_changed| self.rows.iter().filter(move |(_, row)| (row.changed_index > base_index) == is_changed);
        (self.changed_index > base_index).then(|| TableDelta {
            rows: select(true).map(|(key, row)| (*key, row.clone())).collect(),
            retained_keys: (self.removal_index > base_index).then(|| select(false).map(|(key, _)| *key).collect()),
            changed_index: self.changed_index,
            removal_index: self.removal_index,
        })
    }

    /// `self` must be at least as new as the base of `delta`.
    pub fn apply_delta(&mut self, delta: Option<TableDelta<K, V>>) {
        let Some(delta) = delta else { return };
        let rows = self.edit_rows();
        if let Some(retained_keys) = delta.retained_keys {
            rows.retain(|key, _| retained_keys.binary_search(key).is_ok());
        }
        rows.extend(delta.rows);
        (self.changed_index, self.removal_index) = (delta.changed_index, delta.removal_index);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn delta_updates_every_state_between_its_base_and_its_source(
            changes in prop::collection::vec((0u8..6, prop::option::of(0u8..3)), 1..20),
        ) {
            let mut history = vec![Table::<u8, u8>::default()];
            for (key, value) in changes {
                let mut table = history[history.len() - 1].clone();
                match value {
                    Some(value) => table.insert_row(key, value),
                    None => table.remove_row(&key),
                }
                table.stamp_changes(history.len() as u64);
                history.push(table);
            }
            let newest = &history[history.len() - 1];
            for base_index in 0..history.len() {
                for mut table in history[base_index..].iter().cloned() {
                    table.apply_delta(newest.compute_delta(base_index as u64));
                    prop_assert_eq!(postcard::to_stdvec(&table), postcard::to_stdvec(newest));
                }
            }
        }
    }
}
