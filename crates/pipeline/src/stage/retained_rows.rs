//! The latest output rows of a node's stages, which outlast their chain. They are the input of a replay of the next
//! stage's layers. Like KV, a row depends only on its layer and on the model, the numerics and the tokens of its key.

use layerpool_page_store::PageKey;
use parking_lot::Mutex;
use std::{
    collections::{HashMap, VecDeque},
    ops::Range,
    sync::Arc,
};

/// For its key in both collections, and its allocation.
const ROW_OVERHEAD_BYTES: usize = 256;
/// The rows take this fraction of a stage's memory, out of the 3% of a budget that no plan assigns.
const MEMORY_DIVISOR: u64 = 200;
const CAPACITY_BYTES: Range<u64> = 256 << 10..64 << 20;

/// The layer that the row enters next, and the key of the tokens up to it.
type RowId = (u32, PageKey);

/// Cheap to clone.
#[derive(Clone, Default)]
pub struct RetainedRows(Arc<Mutex<RowTable>>);

#[derive(Default)]
struct RowTable {
    rows: HashMap<RowId, Arc<[f32]>>,
    /// Oldest first.
    ids: VecDeque<RowId>,
    used_bytes: usize,
    capacity_bytes: usize,
}

/// Consecutive rows that are not evicted while this exists.
#[derive(Default)]
pub struct PinnedRows {
    start_position: u32,
    rows: Vec<Arc<[f32]>>,
}

fn count_row_bytes(row: &[f32]) -> usize {
    size_of_val(row) + ROW_OVERHEAD_BYTES
}

impl RetainedRows {
    /// Call this for each stage that starts.
    pub fn set_capacity(&self, stage_memory_bytes: u64) {
        let capacity_bytes = (stage_memory_bytes / MEMORY_DIVISOR).clamp(CAPACITY_BYTES.start, CAPACITY_BYTES.end);
        self.0.lock().capacity_bytes = capacity_bytes as usize;
    }

    pub fn clear_rows(&self) {
        let mut table = self.0.lock();
        *table = RowTable { capacity_bytes: table.capacity_bytes, ..RowTable::default() };
    }

    /// `activations` has a row for each of `keys`, if there are any.
    pub fn insert_rows(&self, next_layer: u32, keys: &[PageKey], activations: &[f32]) {
        let Some(row_width) = activations.len().checked_div(keys.len()).filter(|&width| width > 0) else { return };
        let mut table = self.0.lock();
        for (&key, row) in keys.iter().zip(activations.chunks_exact(row_width)) {
            let id = (next_layer, key);
            if !table.rows.contains_key(&id) && table.evict_rows(count_row_bytes(row)) {
                table.used_bytes += count_row_bytes(row);
                table.rows.insert(id, row.into());
                table.ids.push_back(id);
            }
        }
    }

    /// The last consecutive rows that exist among `keys`, which begin at `start_position`.
    pub fn pin_rows(&self, next_layer: u32, start_position: u32, keys: &[PageKey]) -> PinnedRows {
        let table = self.0.lock();
        let find_row = |&key: &PageKey| table.rows.get(&(next_layer, key)).cloned();
        let end_index = keys.iter().rposition(|key| find_row(key).is_some()).map_or(0, |index| index + 1);
        let mut rows = Vec::from_iter(keys[..end_index].iter().rev().map_while(find_row));
        rows.reverse();
        PinnedRows { start_position: start_position.saturating_add((end_index - rows.len()) as u32), rows }
    }
}

impl RowTable {
    /// Returns whether `added_bytes` fit afterwards. A pinned row becomes the newest instead.
    fn evict_rows(&mut self, added_bytes: usize) -> bool {
        while self.used_bytes + added_bytes > self.capacity_bytes {
            let Some(id) = self.ids.pop_front() else { return false };
            if Arc::strong_count(&self.rows[&id]) > 1 {
                self.ids.push_back(id);
                return false;
            }
            self.used_bytes -= self.rows.remove(&id).map_or(0, |row| count_row_bytes(&row));
        }
        true
    }
}

impl PinnedRows {
    pub fn get_positions(&self) -> Range<u32> {
        self.start_position..self.start_position.saturating_add(self.rows.len() as u32)
    }

    /// `None` unless all of `positions` are pinned.
    pub fn copy_rows(&self, positions: Range<u32>) -> Option<Vec<f32>> {
        let start_index = positions.start.checked_sub(self.start_position)? as usize;
        Some(self.rows.get(start_index..start_index + positions.len())?.concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_types::{CacheScope, ContentHash};

    /// The least capacity holds four rows.
    const ROW_WIDTH: usize = (CAPACITY_BYTES.start as usize / 4 - ROW_OVERHEAD_BYTES) / size_of::<f32>();

    #[test]
    fn oldest_rows_are_evicted_unless_they_are_pinned() {
        let root_key = crate::get_page_format(ContentHash([1; 32])).derive_root_key(CacheScope::default());
        let (retained, keys) = (RetainedRows::default(), Vec::from_iter((0..9).map(|i| root_key.derive_child(&[i]))));
        let insert_rows = |indexes: Range<usize>| {
            indexes.for_each(|index| retained.insert_rows(2, &keys[index..=index], &[index as f32; ROW_WIDTH]))
        };
        retained.set_capacity(0);
        insert_rows(0..6);
        let pinned = retained.pin_rows(2, 100, &keys);
        assert_eq!((pinned.get_positions(), retained.pin_rows(3, 100, &keys).get_positions()), (102..106, 100..100));
        assert_eq!(pinned.copy_rows(103..105), Some([[3.0; ROW_WIDTH], [4.0; ROW_WIDTH]].concat()));
        assert_eq!([101..103, 105..107].map(|positions| pinned.copy_rows(positions)), [None, None]);
        insert_rows(6..7);
        assert_eq!(retained.pin_rows(2, 100, &keys).get_positions(), 102..106);
        drop(pinned);
        insert_rows(7..9);
        assert_eq!(retained.pin_rows(2, 100, &keys).get_positions(), 107..109);
        assert_eq!(retained.0.lock().rows.len(), 4);
    }
}
