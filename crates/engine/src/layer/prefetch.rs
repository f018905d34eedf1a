//! Reads the first weights of a block into the cache while a member of a group waits for the block's input.
//! See `journal/group-speed.md`.

use super::Layer;
use crate::pool::Share;
use crate::{Block, ComputePool};
use layerpool_kernels::{CACHE_LINE_BYTES, CacheLevel, prefetch_lines};

/// Half of a typical last-level cache, for all threads together.
const MAX_PREFETCHED_BYTES: usize = 16 << 20;

/// What each thread reads in one step: about 10 microseconds, by which a step may delay the block.
const STEP_BYTES: usize = 128 << 10;

impl Layer {
    /// Returns false if the earlier steps have read everything. Routed experts are not known yet.
    pub fn prefetch_block(&self, pool: &mut ComputePool, weights: &[u8], block: Block, step_index: usize) -> bool {
        let (thread_count, offset) = (pool.get_phase_thread_count(), step_index * STEP_BYTES);
        let locate_step = |worker_index| {
            let share = Share { worker_index, thread_count };
            let [output, feed_forward] = self.locate_output(weights, share);
            let matrices = match block {
                Block::Attention => [self.locate_start(weights, share)[1], output],
                Block::FeedForward => [feed_forward, &[]],
            };
            matrices.into_iter().flat_map(|bytes| bytes.chunks(STEP_BYTES)).nth(step_index)
        };
        if offset * thread_count >= MAX_PREFETCHED_BYTES || (0..thread_count).all(|index| locate_step(index).is_none())
        {
            return false;
        }
        pool.set_lookahead(|_| []);
        pool.run_exclusive_tasks(thread_count, &|worker_index| {
            let bytes = locate_step(worker_index).unwrap_or_default();
            prefetch_lines(CacheLevel::Second, bytes.as_ptr(), 0..bytes.len() / CACHE_LINE_BYTES);
        });
        true
    }
}
