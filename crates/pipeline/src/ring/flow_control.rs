//! Backpressure for prompt chunks. A long chain has more of them in flight than one stage has memory for, so a link sends
//! a chunk only once the next stage has room. That stage reports the rows that it has released.
//!
//! Decode rows are not charged, and never wait. The last stage releases a chunk by computing it, so no cycle waits.

use super::frame::{Frame, Work};
use layerpool_types::{Chain, ModelProfile};
use std::{collections::VecDeque, sync::Arc};
use tokio::sync::watch;

/// Rows since the creation of a `ChunkBuffer`.
#[derive(Clone, Copy, Debug, Default)]
pub struct BufferTotals {
    pub charged_rows: u64,
    pub released_rows: u64,
}

impl BufferTotals {
    pub fn count_held_rows(&self) -> u64 {
        self.charged_rows - self.released_rows
    }
}

/// Counts the prompt rows that a stage holds: queued, running, or waiting for the next link.
#[derive(Clone, Debug, Default)]
pub struct ChunkBuffer(watch::Sender<BufferTotals>);

impl ChunkBuffer {
    pub fn charge_work(&self, work: &mut Work) {
        if !work.is_decode() {
            let row_count = u64::from(work.row_count);
            self.0.send_if_modified(|totals| {
                totals.charged_rows += row_count;
                false
            });
            work.buffer_permit = BufferPermit { _charge: Some(Arc::new(Charge { buffer: self.clone(), row_count })) };
        }
    }

    pub fn get_totals(&self) -> BufferTotals {
        *self.0.borrow()
    }

    /// The receiver is notified of releases only.
    pub fn watch_releases(&self) -> watch::Receiver<BufferTotals> {
        self.0.subscribe()
    }
}

/// Releases the rows of its work when its last clone is dropped.
#[derive(Clone, Debug, Default)]
pub struct BufferPermit {
    _charge: Option<Arc<Charge>>,
}

/// A permit is no part of a work's value.
impl PartialEq for BufferPermit {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

#[derive(Debug)]
struct Charge {
    buffer: ChunkBuffer,
    row_count: u64,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.buffer.0.send_modify(|totals| totals.released_rows += self.row_count);
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct BufferLimits {
    /// The prompt rows for which each stage has memory.
    pub buffer_rows: u32,
    /// The most rows of one chunk.
    pub chunk_rows: u32,
}

impl BufferLimits {
    pub fn from_profile(profile: &ModelProfile, chain: &Chain) -> Self {
        let chunk_rows = profile.get_max_prompt_rows(chain.slot_count);
        Self { buffer_rows: layerpool_types::count_window_rows(profile.max_batch_rows, 1), chunk_rows }
    }
}

/// What a bulk frame needs of the next stage's buffer.
#[derive(Clone, Copy, Debug, Default)]
pub struct BufferDemand {
    pub slot: u32,
    pub row_count: u32,
    /// Those of its prompt that follow.
    pub remaining_rows: u32,
}

impl BufferDemand {
    pub fn from_work(work: &Work) -> Self {
        Self { slot: work.slot, row_count: work.row_count, remaining_rows: work.count_remaining_rows() }
    }

    pub fn from_frame(frame: &Frame) -> Self {
        match frame {
            Frame::Work(_, work, _) => Self::from_work(work),
            Frame::Audit(_, audit) => Self { slot: audit.slot, ..Self::default() },
            Frame::Flush(_, slot) => Self { slot: *slot, ..Self::default() },
            _ => Self::default(),
        }
    }
}

/// The bulk frames that wait for one link. Those of one slot keep their order.
///
/// A long prompt leaves the room of one chunk, in which the rest of a short prompt may overtake it.
pub struct BulkQueue<T> {
    limits: BufferLimits,
    frames: VecDeque<(BufferDemand, T)>,
    sent_rows: u64,
    /// Rows that have overtaken the first of `frames`.
    overtaking_rows: u32,
}

impl<T> BulkQueue<T> {
    pub fn new(limits: BufferLimits) -> Self {
        Self { limits, frames: VecDeque::new(), sent_rows: 0, overtaking_rows: 0 }
    }

    /// For a new link, whose receiver counts from zero.
    pub fn discard_frames(&mut self) {
        *self = Self::new(self.limits);
    }

    pub fn has_slot(&self, slot: u32) -> bool {
        self.frames.iter().any(|(demand, _)| demand.slot == slot)
    }

    pub fn push_frame(&mut self, demand: BufferDemand, frame: T) {
        self.frames.push_back((demand, frame));
    }

    /// The next frame that fits into a stage which has released `released_rows` of this link's rows.
    pub fn pop_frame(&mut self, released_rows: u64) -> Option<T> {
        let BufferLimits { buffer_rows, chunk_rows } = self.limits;
        let free_rows = u64::from(buffer_rows).saturating_sub(self.sent_rows.saturating_sub(released_rows));
        let may_send = |&index: &usize| {
            let BufferDemand { slot, row_count, remaining_rows } = self.frames[index].0;
            let is_short = row_count.saturating_add(remaining_rows) <= chunk_rows;
            let may_overtake = is_short
                && (row_count == 0 || self.overtaking_rows < buffer_rows)
                && self.frames.range(..index).all(|(other, _)| other.slot != slot);
            let reserved_rows = if is_short { 0 } else { chunk_rows };
            (index == 0 || may_overtake) && u64::from((row_count + reserved_rows).min(buffer_rows)) <= free_rows
        };
        let index = (0..self.frames.len()).find(may_send)?;
        let (demand, frame) = self.frames.remove(index)?;
        self.sent_rows += u64::from(demand.row_count);
        self.overtaking_rows = if index == 0 { 0 } else { self.overtaking_rows + demand.row_count };
        Some(frame)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: BufferLimits = BufferLimits { buffer_rows: 30, chunk_rows: 10 };

    /// Each frame is its slot, rows and remaining rows, and has its index as its value.
    fn build_queue(frames: impl IntoIterator<Item = (u32, u32, u32)>) -> BulkQueue<usize> {
        let mut queue = BulkQueue::new(LIMITS);
        for (index, (slot, row_count, remaining_rows)) in frames.into_iter().enumerate() {
            queue.push_frame(BufferDemand { slot, row_count, remaining_rows }, index);
        }
        queue
    }

    fn pop_frames(queue: &mut BulkQueue<usize>, released_rows: u64) -> Vec<usize> {
        std::iter::from_fn(|| queue.pop_frame(released_rows)).collect()
    }

    #[test]
    fn only_short_prompts_and_flushes_of_other_slots_overtake_a_chunk_that_waits_for_room() {
        let mut queue = build_queue([
            (0, 10, 90),
            (0, 10, 80),
            (0, 10, 70),
            (0, 0, 0),
            (1, 2, 50),
            (2, 8, 0),
            (3, 8, 0),
            (4, 0, 0),
        ]);
        assert_eq!(pop_frames(&mut queue, 0), [0, 1, 5, 7]);
        assert_eq!(pop_frames(&mut queue, 8), [6]);
        assert_eq!(pop_frames(&mut queue, 28), [2, 3, 4]);
    }

    #[test]
    fn short_prompts_that_keep_the_buffer_full_do_not_starve_a_long_one() {
        let mut queue = build_queue((0..100).map(|slot| (slot, 10, if slot == 3 { 90 } else { 0 })));
        let indexes = Vec::from_iter((0..10).flat_map(|step| pop_frames(&mut queue, 10 * step)));
        assert_eq!(indexes[..7], [0, 1, 2, 4, 5, 6, 3]);
    }
}
