//! Recent output items, in memory. By default, Vercel's AI SDK sends an earlier answer back as only its id.

use crate::cluster::AccessPolicy;
use crate::fair_cache::FairCache;
use layerpool_types::CacheScope;
use parking_lot::Mutex;
use serde_json::Value;
use std::sync::Arc;
use tokio::sync::watch;

/// About a million generated tokens.
const CAPACITY_BYTES: usize = 4 << 20;
/// For both copies of an item's key, and its table entries.
const ENTRY_BYTES: usize = 384;

/// The values are JSON text, whose size is known.
#[derive(Clone)]
pub struct ItemCache(Arc<Mutex<FairCache<(CacheScope, String), String>>>);

impl Default for ItemCache {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(FairCache::new(CAPACITY_BYTES))))
    }
}

impl ItemCache {
    /// Deletes all items whenever the cluster's cache is cleared, until the sender of `policy` is dropped.
    pub fn follow_cache_generation(&self, mut policy: watch::Receiver<AccessPolicy>) {
        let (cache, mut generation) = (self.clone(), policy.borrow().cache_generation);
        tokio::spawn(async move {
            while let Ok(policy) = policy.wait_for(|policy| policy.cache_generation != generation).await {
                (generation, *cache.0.lock()) = (policy.cache_generation, FairCache::new(CAPACITY_BYTES));
            }
        });
    }

    pub fn insert_item(&self, queue_key: u64, scope: CacheScope, id: String, item: &Value) {
        let text = item.to_string();
        let byte_count = ENTRY_BYTES + text.len();
        self.0.lock().insert_value(queue_key, (scope, id), text, byte_count);
    }

    pub fn get_item(&self, scope: CacheScope, id: &str) -> Option<Value> {
        let text = self.0.lock().find_value(&(scope, id.to_owned()))?;
        serde_json::from_str(&text).ok()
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
        ids.iter().for_each(|&id| cache.insert_item(1, scope, id.to_owned(), &item));
        assert_eq!(ids.map(|id| cache.get_item(scope, id).is_some()), [false, true, true]);
        assert_eq!(cache.get_item(CacheScope([2; 32]), "c"), None);
    }

    #[test]
    fn caller_does_not_evict_the_item_of_one_that_holds_less() {
        let (cache, large_item) = (ItemCache::default(), Value::from("x".repeat(CAPACITY_BYTES / 3)));
        cache.insert_item(1, CacheScope([1; 32]), "a".to_owned(), &Value::Null);
        (2..9).for_each(|index| cache.insert_item(2, CacheScope([index; 32]), "b".to_owned(), &large_item));
        assert_eq!(cache.get_item(CacheScope([1; 32]), "a"), Some(Value::Null));
    }
}
