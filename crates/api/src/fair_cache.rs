//! A cache of bounded size in which no caller can evict the entries of one that holds less.

use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;

pub struct FairCache<K, V> {
    entries: HashMap<K, Entry<V>>,
    /// By queue key.
    shares: HashMap<u64, Share<K>>,
    total_size: usize,
    max_size: usize,
    use_count: u64,
}

struct Entry<V> {
    value: V,
    size: usize,
    queue_key: u64,
    use_number: u64,
}

struct Share<K> {
    size: usize,
    keys_by_use_number: BTreeMap<u64, K>,
}

impl<K: Clone + Eq + Hash, V: Clone> FairCache<K, V> {
    pub fn new(max_size: usize) -> Self {
        Self { entries: HashMap::new(), shares: HashMap::new(), total_size: 0, max_size, use_count: 0 }
    }

    pub fn find_value(&mut self, key: &K) -> Option<V> {
        let &Entry { size, queue_key, .. } = self.entries.get(key)?;
        let value = self.remove_value(key)?;
        self.insert_value(queue_key, key.clone(), value.clone(), size);
        Some(value)
    }

    /// Evicts the least recently used entries of whichever caller holds the most.
    pub fn insert_value(&mut self, queue_key: u64, key: K, value: V, size: usize) {
        self.remove_value(&key);
        self.use_count += 1;
        self.total_size += size;
        let share = self.shares.entry(queue_key).or_insert(Share { size: 0, keys_by_use_number: BTreeMap::new() });
        share.size += size;
        share.keys_by_use_number.insert(self.use_count, key.clone());
        self.entries.insert(key, Entry { value, size, queue_key, use_number: self.use_count });
        while self.total_size > self.max_size
            && let Some(key) = self.select_evicted_key()
        {
            self.remove_value(&key);
        }
    }

    pub fn remove_value(&mut self, key: &K) -> Option<V> {
        let entry = self.entries.remove(key)?;
        let share = self.shares.get_mut(&entry.queue_key).expect("each entry is in its caller's share");
        share.keys_by_use_number.remove(&entry.use_number);
        share.size -= entry.size;
        self.total_size -= entry.size;
        if share.keys_by_use_number.is_empty() {
            self.shares.remove(&entry.queue_key);
        }
        Some(entry.value)
    }

    fn select_evicted_key(&self) -> Option<K> {
        let oldest_entries =
            self.shares.values().filter_map(|share| Some((share.size, share.keys_by_use_number.first_key_value()?)));
        let largest = oldest_entries.max_by_key(|&(size, (use_number, _))| (size, std::cmp::Reverse(use_number)));
        largest.map(|(_, (_, key))| key.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn largest_share_loses_its_least_recently_used_entry() {
        let mut cache = FairCache::new(3);
        for (queue_key, key) in [(1, "a"), (2, "b"), (2, "c"), (2, "c")] {
            cache.insert_value(queue_key, key, (), 1);
        }
        cache.find_value(&"b");
        cache.insert_value(3, "d", (), 1);
        assert_eq!(["a", "b", "c", "d"].map(|key| cache.find_value(&key).is_some()), [true, true, false, true]);
    }
}
