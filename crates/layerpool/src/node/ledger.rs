//! Charges the memory of chains against the node's budget, before it is allocated and until it is freed.

use super::owner::Limits;
use layerpool_api::count_spare_headroom_bytes;
use layerpool_engine::LoadedShard;
use layerpool_grammar::{count_grammar_budget_bytes, set_grammar_budget};
use layerpool_planner::get_usable_bytes;
use layerpool_types::{ContentHash, ShardKey, Share};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};
use tokio::sync::watch;

#[derive(Default)]
pub struct MemoryLedger {
    charged_bytes: watch::Sender<u64>,
    /// The part of `charged_bytes` that chains have reserved for tokenizers and grammar workers.
    vocabulary_bytes: watch::Sender<u64>,
    shards: Mutex<HashMap<(ContentHash, ShardKey, Share), Weak<ResidentShard>>>,
    /// Held while the uncharged part of the budget is in temporary use.
    free_memory_lock: tokio::sync::Mutex<()>,
}

/// Brief use of the whole resident shards and the uncharged memory. Reservations wait for its end, instead of failing.
pub struct FreeMemoryGuard<'a> {
    pub free_bytes: u64,
    pub shards: Vec<Arc<ResidentShard>>,
    _guard: tokio::sync::MutexGuard<'a, ()>,
}

/// What a stage loads of one shard.
#[derive(Clone, Copy)]
pub struct ShardPart {
    pub key: ShardKey,
    pub share: Share,
    pub resident_bytes: u64,
}

/// One copy of a share of a shard's weights, for every chain that needs exactly that share.
pub struct ResidentShard {
    pub key: ShardKey,
    pub share: Share,
    /// Locked while the shard loads.
    pub weights: Mutex<Option<Arc<LoadedShard>>>,
    _charge: Charge,
}

/// All memory of this node's stages in one chain.
pub struct Reservation {
    pub shards: Vec<Arc<ResidentShard>>,
    /// Dropped first, so that no byte counts as both reserved and free.
    _vocabulary_charge: Charge,
    _charge: Charge,
}

/// What this node's stages in one chain need beside their weights.
#[derive(Clone, Copy, Default)]
pub struct StageBytes {
    pub total_bytes: u64,
    /// The part that is for the tokenizer and grammar workers.
    pub vocabulary_bytes: u64,
}

struct Charge {
    byte_count: u64,
    charged_bytes: watch::Sender<u64>,
}

impl Charge {
    fn new(charged_bytes: &watch::Sender<u64>, byte_count: u64) -> Self {
        charged_bytes.send_modify(|bytes| *bytes += byte_count);
        Self { byte_count, charged_bytes: charged_bytes.clone() }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        layerpool_platform::release_free_heap();
        self.charged_bytes.send_modify(|bytes| *bytes -= self.byte_count);
    }
}

/// Returns what bursts of connections, plans and status requests have freed, which is in no budget.
pub async fn release_heap_periodically(clock: layerpool_transport::Clock) {
    const RELEASE_INTERVAL: std::time::Duration = std::time::Duration::from_secs(5);
    loop {
        clock.sleep_until_tick(RELEASE_INTERVAL).await;
        _ = tokio::task::spawn_blocking(layerpool_platform::release_free_heap).await;
    }
}

impl MemoryLedger {
    pub fn watch_charged_bytes(&self) -> watch::Receiver<u64> {
        self.charged_bytes.subscribe()
    }

    /// The part of `budget_bytes` that neither a chain nor the API's connections and prompts can use.
    pub fn count_free_bytes(&self, budget_bytes: u64) -> u64 {
        let usable_bytes = get_usable_bytes(budget_bytes);
        let max_bytes = usable_bytes + count_spare_headroom_bytes(budget_bytes - usable_bytes);
        max_bytes.saturating_sub(*self.charged_bytes.borrow())
    }

    /// Gives tokenizers and grammar workers what chains have reserved for them, and the part of the budget that no chain
    /// has. A reservation takes the latter back.
    pub async fn update_grammar_budget(self: Arc<Self>, mut limits: watch::Receiver<Limits>) -> anyhow::Result<()> {
        let (mut charged_bytes, mut vocabulary_bytes) = (self.watch_charged_bytes(), self.vocabulary_bytes.subscribe());
        loop {
            charged_bytes.mark_unchanged();
            let budget_bytes = limits.borrow_and_update().budget_bytes;
            let grammar_bytes = self.count_free_bytes(budget_bytes) + *vocabulary_bytes.borrow_and_update();
            // Chains exceed a lowered budget until a new plan has moved them.
            let total_bytes = budget_bytes.max(*charged_bytes.borrow()) + layerpool_platform::FIXED_OVERHEAD_BYTES;
            tokio::task::spawn_blocking(move || set_grammar_budget(grammar_bytes, total_bytes)).await?;
            tokio::select! {
                result = charged_bytes.changed() => result?,
                result = vocabulary_bytes.changed() => result?,
                result = limits.changed() => result?,
            }
        }
    }

    /// Those of `keys` that are resident. Holding them keeps them so.
    pub fn find_resident_shards(
        &self,
        model: ContentHash,
        keys: impl Iterator<Item = (ShardKey, Share)>,
    ) -> Vec<Arc<ResidentShard>> {
        let shards = self.shards.lock();
        keys.filter_map(|(key, share)| shards.get(&(model, key, share))?.upgrade()).collect()
    }

    pub async fn lock_free_memory(&self, budget_bytes: u64) -> FreeMemoryGuard<'_> {
        let _guard = self.free_memory_lock.lock().await;
        let shards =
            self.shards.lock().values().filter_map(Weak::upgrade).filter(|shard| shard.share.is_whole()).collect();
        let grammar_bytes = count_grammar_budget_bytes().saturating_sub(*self.vocabulary_bytes.borrow());
        let free_bytes = get_usable_bytes(budget_bytes).saturating_sub(*self.charged_bytes.borrow() + grammar_bytes);
        FreeMemoryGuard { free_bytes, shards, _guard }
    }

    /// Charges `stage_bytes` and those of `parts` that are not resident. The error is the excess over the budget.
    pub async fn try_reserve(
        &self,
        budget_bytes: u64,
        model: ContentHash,
        parts: &[ShardPart],
        stage_bytes: StageBytes,
    ) -> Result<Reservation, u64> {
        let _guard = self.free_memory_lock.lock().await;
        let mut index = self.shards.lock();
        index.retain(|_, shard| shard.strong_count() > 0);
        let residents: Vec<_> = parts
            .iter()
            .map(|&part| (part, index.get(&(model, part.key, part.share)).and_then(Weak::upgrade)))
            .collect();
        let missing_parts = residents.iter().filter(|(_, shard)| shard.is_none());
        let missing_bytes: u64 = missing_parts.map(|(part, _)| part.resident_bytes).sum();
        let total_bytes = *self.charged_bytes.borrow() + missing_bytes + stage_bytes.total_bytes;
        if let Some(excess_bytes @ 1..) = total_bytes.checked_sub(get_usable_bytes(budget_bytes)) {
            return Err(excess_bytes);
        }
        let mut create_shard = |ShardPart { key, share, resident_bytes }| {
            let _charge = Charge::new(&self.charged_bytes, resident_bytes);
            let shard = Arc::new(ResidentShard { key, share, weights: Mutex::default(), _charge });
            index.insert((model, key, share), Arc::downgrade(&shard));
            shard
        };
        let shards = residents.into_iter().map(|(part, shard)| shard.unwrap_or_else(|| create_shard(part))).collect();
        let _charge = Charge::new(&self.charged_bytes, stage_bytes.total_bytes);
        let _vocabulary_charge = Charge::new(&self.vocabulary_bytes, stage_bytes.vocabulary_bytes);
        Ok(Reservation { shards, _vocabulary_charge, _charge })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    const MODEL: ContentHash = ContentHash([0; 32]);

    #[tokio::test]
    async fn only_an_equal_share_of_a_shard_is_reused() {
        let (ledger, shares) = (MemoryLedger::default(), Share::divide_whole(&[1.0, 1.0]));
        let mut reservations = Vec::new();
        for (share, expected_bytes) in [(shares[0], 100), (shares[0], 100), (shares[1], 200)] {
            let part = ShardPart { key: ShardKey::Layer(0), share, resident_bytes: 100 };
            reservations.push(ledger.try_reserve(1000, MODEL, &[part], StageBytes::default()).await.unwrap());
            assert_eq!(*ledger.charged_bytes.borrow(), expected_bytes);
        }
    }

    #[test]
    fn shared_shards_are_charged_once_and_until_their_last_chain_ends() {
        let ledger = MemoryLedger::default();
        let reserve_layers = |layers: std::ops::Range<u32>, total_bytes| {
            let stage_bytes = StageBytes { total_bytes, vocabulary_bytes: 20 };
            let build_part =
                |layer| ShardPart { key: ShardKey::Layer(layer), share: Share::WHOLE, resident_bytes: 200 };
            ledger
                .try_reserve(1000, MODEL, &Vec::from_iter(layers.map(build_part)), stage_bytes)
                .now_or_never()
                .expect("no memory is lent")
        };
        let old = reserve_layers(0..3, 100).unwrap();
        assert_eq!(reserve_layers(1..4, 71).err(), Some(1), "971 bytes exceed 97% of the budget");
        let new = reserve_layers(1..4, 70).unwrap();
        drop(old);
        assert_eq!((*ledger.charged_bytes.borrow(), *ledger.vocabulary_bytes.borrow()), (670, 20));
        drop(new);
        assert_eq!((*ledger.charged_bytes.borrow(), *ledger.vocabulary_bytes.borrow()), (0, 0));
    }

    #[tokio::test]
    async fn reservation_waits_for_a_guard_and_then_succeeds() {
        let ledger = MemoryLedger::default();
        let reserve_bytes =
            |total_bytes| ledger.try_reserve(1000, MODEL, &[], StageBytes { total_bytes, vocabulary_bytes: 20 });
        let _first = reserve_bytes(300).await;
        let guard = ledger.lock_free_memory(1000).await;
        assert_eq!(guard.free_bytes, 670);
        let mut second = std::pin::pin!(reserve_bytes(670));
        assert!(futures::poll!(&mut second).is_pending());
        drop(guard);
        assert!(second.await.is_ok());
    }
}
