//! Charges the memory of chains against the node's budget, before it is allocated and until it is freed.

mod shard;

pub use shard::{ResidentShard, ShardPart};

use super::owner::Limits;
use layerpool_api::count_spare_headroom_bytes;
use layerpool_grammar::{count_grammar_budget_bytes, set_grammar_budget};
use layerpool_planner::get_usable_bytes;
use layerpool_types::{ContentHash, ExpertCacheStatus, ShardKey, Share};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::sync::watch;

/// A cache of experts shrinks between two passes of its layer, unless a read hangs.
const SHRINK_TIMEOUT: Duration = Duration::from_secs(10);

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

/// All memory of this node's stages in one chain.
pub struct Reservation {
    pub shards: Vec<Arc<ResidentShard>>,
    /// One for each of `shards`.
    parts: Vec<ShardPart>,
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

    /// Returns the charge for the bytes that exceed `byte_count`.
    fn change_size(&mut self, byte_count: u64) -> Self {
        let previous_bytes = std::mem::replace(&mut self.byte_count, byte_count);
        self.charged_bytes.send_modify(|bytes| *bytes += byte_count.saturating_sub(previous_bytes));
        Self { byte_count: previous_bytes.saturating_sub(byte_count), charged_bytes: self.charged_bytes.clone() }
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
    const RELEASE_INTERVAL: Duration = Duration::from_secs(5);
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

    /// The resident shard that can serve `part`. Holding it keeps it resident.
    pub fn find_resident_shard(&self, model: ContentHash, part: &ShardPart) -> Option<Arc<ResidentShard>> {
        let shard = self.shards.lock().get(&(model, part.key, part.share))?.upgrade();
        shard.filter(|shard| shard.can_serve_part(part))
    }

    /// The sum over all layers on this node.
    pub fn get_expert_cache_status(&self) -> ExpertCacheStatus {
        let shards = Vec::from_iter(self.shards.lock().values().filter_map(Weak::upgrade));
        shards.iter().filter_map(|shard| Some(shard.get_expert_cache()?.get_status())).sum()
    }

    pub async fn lock_free_memory(&self, budget_bytes: u64) -> FreeMemoryGuard<'_> {
        let _guard = self.free_memory_lock.lock().await;
        let shards =
            self.shards.lock().values().filter_map(Weak::upgrade).filter(|shard| shard.share.is_whole()).collect();
        let grammar_bytes = count_grammar_budget_bytes().saturating_sub(*self.vocabulary_bytes.borrow());
        let free_bytes = get_usable_bytes(budget_bytes).saturating_sub(*self.charged_bytes.borrow() + grammar_bytes);
        FreeMemoryGuard { free_bytes, shards, _guard }
    }

    /// Charges `stage_bytes` and those of `parts` that are not resident, and gives the resident ones the sizes of `parts`.
    /// The error is the excess over the budget.
    pub async fn try_reserve(
        &self,
        budget_bytes: u64,
        model: ContentHash,
        parts: &[ShardPart],
        stage_bytes: StageBytes,
    ) -> Result<Reservation, u64> {
        let _guard = self.free_memory_lock.lock().await;
        self.shards.lock().retain(|_, shard| shard.strong_count() > 0);
        let residents = Vec::from_iter(parts.iter().map(|&part| (part, self.find_resident_shard(model, &part))));
        let missing_parts = residents.iter().filter(|(_, shard)| shard.is_none());
        let missing_bytes: u64 = missing_parts.map(|(part, _)| part.count_charged_bytes()).sum();
        let sizes = residents.iter().filter_map(|(part, shard)| Some((shard.clone()?, part.on_disk_bytes)));
        self.resize_caches(budget_bytes, sizes.collect(), missing_bytes + stage_bytes.total_bytes).await?;
        let create_shard = |part: ShardPart| {
            let shard = Arc::new(ResidentShard::new(part, &self.charged_bytes));
            self.shards.lock().insert((model, part.key, part.share), Arc::downgrade(&shard));
            shard
        };
        let shards = residents.into_iter().map(|(part, shard)| shard.unwrap_or_else(|| create_shard(part))).collect();
        let _charge = Charge::new(&self.charged_bytes, stage_bytes.total_bytes);
        let _vocabulary_charge = Charge::new(&self.vocabulary_bytes, stage_bytes.vocabulary_bytes);
        Ok(Reservation { shards, parts: parts.into(), _vocabulary_charge, _charge })
    }

    /// Undoes the resizes of other reservations that have ended, if the budget allows.
    pub async fn restore_cache_sizes(&self, budget_bytes: u64, reservation: &Reservation) {
        let Ok(_guard) = self.free_memory_lock.try_lock() else { return };
        let shards =
            reservation.shards.iter().zip(&reservation.parts).filter(|(shard, _)| Arc::strong_count(shard) == 1);
        _ = self
            .resize_caches(budget_bytes, shards.map(|(shard, part)| (shard.clone(), part.on_disk_bytes)).collect(), 0)
            .await;
    }

    /// Gives each shard its `on_disk_bytes`, provided that `further_bytes` fit the budget then. The error is the excess.
    /// The caller holds `free_memory_lock`.
    async fn resize_caches(
        &self,
        budget_bytes: u64,
        mut sizes: Vec<(Arc<ResidentShard>, u64)>,
        further_bytes: u64,
    ) -> Result<(), u64> {
        let check_budget = |sizes: &[(Arc<ResidentShard>, u64)]| {
            let added_bytes: u64 = sizes.iter().map(|(shard, _)| shard.get_on_disk_bytes()).sum();
            let freed_bytes: u64 = sizes.iter().map(|(_, on_disk_bytes)| on_disk_bytes).sum();
            let total_bytes = *self.charged_bytes.borrow() + further_bytes + added_bytes;
            match total_bytes.saturating_sub(get_usable_bytes(budget_bytes) + freed_bytes) {
                0 => Ok(()),
                excess_bytes => Err(excess_bytes),
            }
        };
        sizes.retain(|(shard, on_disk_bytes)| shard.get_on_disk_bytes() != *on_disk_bytes);
        check_budget(&sizes)?;
        // Freeing gigabytes takes too long for a network thread.
        for (shard, on_disk_bytes) in
            Vec::from_iter(sizes.extract_if(.., |(shard, size)| shard.get_on_disk_bytes() < *size))
        {
            let release = tokio::task::spawn_blocking(move || shard.resize_cache(on_disk_bytes));
            let wait_for_release = async { _ = release.await.expect("a resize does not panic").await };
            if tokio::time::timeout(SHRINK_TIMEOUT, wait_for_release).await.is_err() {
                break;
            }
        }
        check_budget(&sizes)?;
        sizes.iter().for_each(|(shard, on_disk_bytes)| drop(shard.resize_cache(*on_disk_bytes)));
        Ok(())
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
            let part = ShardPart { key: ShardKey::Layer(0), share, resident_bytes: 100, on_disk_bytes: 0 };
            reservations.push(ledger.try_reserve(1000, MODEL, &[part], StageBytes::default()).await.unwrap());
            assert_eq!(*ledger.charged_bytes.borrow(), expected_bytes);
        }
    }

    #[test]
    fn shared_shards_are_charged_once_and_until_their_last_chain_ends() {
        let ledger = MemoryLedger::default();
        let reserve_layers = |layers: std::ops::Range<u32>, total_bytes| {
            let stage_bytes = StageBytes { total_bytes, vocabulary_bytes: 20 };
            let build_part = |layer| ShardPart {
                key: ShardKey::Layer(layer),
                share: Share::WHOLE,
                resident_bytes: 200,
                on_disk_bytes: 0,
            };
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
