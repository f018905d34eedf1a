//! The product's `Exchanges` between the members of a group, with sums that have a size and no value.

use bytes::Bytes;
use layerpool_pipeline::scheduling::{ExchangeEvent, ExchangeRoute, Exchanges, Job, JobQueue, RowSums, WorkKey};
use layerpool_types::{Chain, PACKED_SUM_FRACTION};
use std::{ops::Range, time::Instant};

/// What a row takes in a simulated payload. A part's header is small beside it.
const ROW_BYTES: usize = 256;

struct BlankSums;

impl RowSums for BlankSums {
    fn pack_rows(&self, rows: Range<usize>, bytes: &mut Vec<u8>) {
        bytes.resize(bytes.len() + ROW_BYTES * rows.len(), 0);
    }

    fn add_packed(&mut self, _: Range<usize>, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn set_packed(&mut self, _: Range<usize>, _: &[u8]) -> Result<(), String> {
        Ok(())
    }
}

/// From one member to another, by their stage indexes.
pub struct Payload {
    pub sender_index: usize,
    pub receiver_index: usize,
    pub is_bulk: bool,
    bytes: Bytes,
}

impl Payload {
    /// Its size on a link, as a number of rows of activations.
    pub fn count_activation_rows(&self) -> f64 {
        PACKED_SUM_FRACTION * (self.bytes.len() / ROW_BYTES) as f64
    }
}

/// The counterpart of the product's `executor/group.rs`.
pub struct GroupMember {
    stage_index: usize,
    stage_indexes: Range<usize>,
    end_layer: u32,
    exchanges: Exchanges<BlankSums>,
}

impl GroupMember {
    /// `None` for a stage that computes its layers alone. `queue` becomes that of a member.
    pub fn new(chain: &Chain, stage_index: usize, queue: JobQueue) -> (Option<Self>, JobQueue) {
        let (stage_indexes, end_layer) = (chain.locate_group(stage_index), chain.stages[stage_index].get_layers().end);
        if stage_indexes.len() == 1 {
            return (None, queue);
        }
        let (queue, member_index) = (queue.with_group(), stage_index - stage_indexes.start);
        let exchanges = Exchanges::new(
            member_index,
            stage_indexes.len(),
            queue.locate_passes().start,
            chain.get_max_session_count(),
        );
        (Some(Self { stage_index, stage_indexes, end_layer, exchanges }), queue)
    }

    /// Call this after a work or a verdict has reached `queue`.
    pub fn synchronize_exchanges(&mut self, queue: &mut JobQueue, key @ (slot, _): WorkKey) {
        self.exchanges.drop_works(slot, queue.get_first_needed_id(slot));
        if self.exchanges.is_awaited(key) {
            queue.record_contribution(key);
        }
    }

    /// Call this once the jobs of `keys` have passed a block. Returns those that leave the stage.
    pub fn start_exchanges(&mut self, queue: &mut JobQueue, keys: Vec<WorkKey>, now: Instant) -> Vec<Job> {
        for key in keys {
            if let Some(Job { work, head_rows, .. }) = queue.find_job(key) {
                let is_final = work.next_layer == self.end_layer && Range::is_empty(head_rows);
                let route = ExchangeRoute::from_work(work, self.stage_indexes.len(), is_final);
                self.exchanges.start_exchange(key, route, BlankSums).expect("all members are correct");
            }
        }
        self.handle_events(queue, now)
    }

    /// The same after a member's part of the head for these jobs and row counts. A row of logits counts as one of sums.
    pub fn gather_logits(&mut self, queue: &mut JobQueue, head_jobs: Vec<(WorkKey, usize)>, now: Instant) -> Vec<Job> {
        for (key, row_count) in head_jobs {
            let route = ExchangeRoute::create_gather(row_count, true);
            self.exchanges.start_exchange(key, route, BlankSums).expect("all members are correct");
        }
        self.handle_events(queue, now)
    }

    /// Returns the jobs that leave the stage.
    pub fn handle_payload(&mut self, queue: &mut JobQueue, payload: Payload, arrival_time: Instant) -> Vec<Job> {
        let member_index = payload.sender_index - self.stage_indexes.start;
        self.exchanges.handle_payload(member_index, payload.bytes).expect("all members are correct");
        self.handle_events(queue, arrival_time)
    }

    pub fn poll_payload(&mut self) -> Option<Payload> {
        let (member_index, is_bulk, bytes) = self.exchanges.poll_payload()?;
        let receiver_index = self.stage_indexes.start + member_index;
        Some(Payload { sender_index: self.stage_index, receiver_index, is_bulk, bytes })
    }

    fn handle_events(&mut self, queue: &mut JobQueue, input_time: Instant) -> Vec<Job> {
        let mut slots = Vec::new();
        while let Some(event) = self.exchanges.poll_event() {
            match event {
                ExchangeEvent::Awaited(key) => queue.record_contribution(key),
                ExchangeEvent::Finished(key, _) => {
                    queue.finish_exchange(key, input_time);
                    slots.push(key.0 as usize);
                }
            }
        }
        queue.take_finished_jobs(slots)
    }
}
