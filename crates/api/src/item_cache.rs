//! Recent output items, in memory. By default, Vercel's AI SDK sends an earlier answer back as only its id.

use crate::cluster::AccessPolicy;
use layerpool_types::CacheScope;
use parking_lot::Mutex;
use serde_json::Value;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use tokio::sync::watch;

/// About a million generated tokens.
const CAPACITY_BYTES: usize = 4 << 20;

type Key = (CacheScope, String);

#[derive(Clone, Default)]
pub struct ItemCache(Arc<Mutex<Entries>>);

#[derive(Default)]
struct Entries {
    /// As JSON text, whose size is known.
    items: HashMap<Key, String>,
    /// Oldest first.
    keys: VecDeque<Key>,
    byte_count: usize,
}

impl ItemCache {
    /// Deletes all items whenever the cluster's cache is cleared, until the sender of `policy` is dropped.
    pub fn follow_cache_generation(&self, mut policy: watch::Receiver<AccessPolicy>) {
        let (cache, mut generation) = (self.clone(), policy.borrow().cache_generation);
        tokio::spawn(async move {
            while let Ok(policy) = policy.wait_for(|policy| policy.cache_generation != generation).await {
                (generation, *cache.0.lock()) = (policy.cache_generation, Entries::default());
            }
        });
    }

    pub fn insert_item(&self, scope: CacheScope, id: String, item: &Value) {
        let (text, mut entries) = (item.to_string(), self.0.lock());
        entries.byte_count += text.len();
        entries.keys.push_back((scope, id.clone()));
        entries.items.insert((scope, id), text);
        while entries.byte_count > CAPACITY_BYTES
            && let Some(key) = entries.keys.pop_front()
        {
            entries.byte_count -= entries.items.remove(&key).map_or(0, |text| text.len());
        }
    }

    pub fn get_item(&self, scope: CacheScope, id: &str) -> Option<Value> {
        serde_json::from_str(self.0.lock().items.get(&(scope, id.to_owned()))?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_are_private_to_their_scope_and_the_oldest_is_evicted() {
        let (cache, scope, item) =
            (ItemCache::default(), CacheScope([1; 32]), Value::from("x".repeat(CAPACITY_BYTES / 3)));
        let ids = ["a", "b", "c"];
        ids.iter().for_each(|&id| cache.insert_item(scope, id.to_owned(), &item));
        assert_eq!(ids.map(|id| cache.get_item(scope, id).is_some()), [false, true, true]);
        assert_eq!(cache.get_item(CacheScope([2; 32]), "c"), None);
    }
}
