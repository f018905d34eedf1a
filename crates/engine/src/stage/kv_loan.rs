//! Lends the memory of the KV pages that a stage has never written to the caches of its experts. See
//! `journal/expert-cache.md`.

use super::StageModel;
use crate::{ComputePool, ExpertCache};
use std::sync::Arc;

/// The pages return in this many steps.
const STEP_COUNT: u32 = 32;

/// Each layer lends to its own cache.
pub(super) struct KvLoan {
    /// The stage's layer index, its cache, and the bytes that it has borrowed.
    borrowers: Vec<(usize, Arc<ExpertCache>, u64)>,
    first_lent_page: u32,
    /// A cache holds a clone until it has returned memory.
    pending_returns: Arc<()>,
    /// Keeps the stage's memory charged until all caches have returned it.
    reservation: Arc<dyn Send + Sync>,
}

impl Drop for KvLoan {
    fn drop(&mut self) {
        for (_, cache, borrowed_bytes) in &self.borrowers {
            cache.change_loan(*borrowed_bytes, 0, self.reservation.clone());
        }
    }
}

impl StageModel {
    /// The KV cache is lazy, and has not been written.
    pub(super) fn start_loan(&mut self, reservation: Arc<dyn Send + Sync>) {
        let shards = self.layers.layers.iter().map(|(_, shard)| shard).enumerate();
        let borrowers =
            shards.filter_map(|(index, shard)| Some((index, shard.get_expert_cache()?.clone(), 0))).collect();
        self.kv_loan = Some(KvLoan { borrowers, first_lent_page: 0, pending_returns: Arc::default(), reservation });
        self.reclaim_page(0);
    }

    /// Call this before `page` is written. The memory returns at once, except that of a layer with a background pass.
    pub(super) fn reclaim_page(&mut self, page: u32) {
        let (page_count, step) = (self.layers.page_count, self.layers.page_count.div_ceil(STEP_COUNT));
        // A step ahead, so that a cache with a background pass has normally returned a page before it is written.
        let first_lent_page = ((page / step).saturating_add(2)).saturating_mul(step).min(page_count);
        let Some(loan) = self.kv_loan.as_mut().filter(|loan| loan.first_lent_page < first_lent_page) else { return };
        loan.first_lent_page = first_lent_page;
        for (index, cache, borrowed_bytes) in &mut loan.borrowers {
            let byte_count = self.cache.lock().count_unused_bytes(*index, first_lent_page as usize);
            cache.change_loan(std::mem::replace(borrowed_bytes, byte_count), byte_count, loan.pending_returns.clone());
        }
    }

    /// Like `reclaim_page` for all pages of a batch, followed by `finish_reclaims`.
    pub(super) fn reclaim_pages<'a>(&mut self, pool: &mut ComputePool, page_tables: impl Iterator<Item = &'a [u32]>) {
        if self.kv_loan.is_some() {
            self.reclaim_page(page_tables.flatten().copied().max().unwrap_or(0));
            self.finish_reclaims(pool);
        }
    }

    /// Runs the background passes to their ends if one keeps lent memory from returning. Call this after `access_page`.
    pub fn finish_reclaims(&mut self, pool: &mut ComputePool) {
        if self.kv_loan.as_ref().is_some_and(|loan| Arc::strong_count(&loan.pending_returns) > 1) {
            let thread_count = pool.get_phase_thread_count();
            pool.finish_background_passes();
            pool.reserve_threads(thread_count);
        }
    }
}
