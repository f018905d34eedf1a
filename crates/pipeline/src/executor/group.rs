//! Connects the executor of a group's member to its `Exchanges`.

use super::{
    Batch, Executor, Violation,
    divided_head::LogitSlices,
    exchange::{ExchangeEvent, Exchanges, Route, RowSums, WorkKey},
};
use crate::ring::frame::{Frame, MemberMessage, Work};
use bytes::Bytes;
use layerpool_engine::{Block, ComputePool, TermSums};
use layerpool_types::Chain;
use std::{collections::VecDeque, ops::Range, time::Instant};

pub(super) struct Group {
    /// Of all members, in the chain.
    stage_indexes: Range<usize>,
    exchanges: Exchanges<Contribution>,
    /// Each with its sender's stage index and its arrival time. Adding them is a step, and counts as busy time.
    inbox: VecDeque<(usize, Bytes, Instant)>,
}

impl Group {
    /// `None` for a stage that computes its layers alone.
    pub fn new(chain: &Chain, stage_index: usize, first_pass_index: u32) -> Option<Self> {
        let stage_indexes = chain.locate_group(stage_index);
        let (member_index, member_count) = (stage_index - stage_indexes.start, stage_indexes.len());
        (member_count > 1).then(|| Self {
            stage_indexes,
            exchanges: Exchanges::new(member_index, member_count, first_pass_index, chain.get_max_session_count()),
            inbox: VecDeque::new(),
        })
    }

    pub fn has_payloads(&self) -> bool {
        !self.inbox.is_empty()
    }
}

pub(super) enum Contribution {
    Terms(TermSums),
    Logits(LogitSlices),
}

impl RowSums for Contribution {
    fn pack_rows(&self, rows: Range<usize>, bytes: &mut Vec<u8>) {
        match self {
            Self::Terms(sums) => sums.pack_rows(rows, bytes),
            Self::Logits(slices) => slices.pack_rows(rows, bytes),
        }
    }

    fn add_packed(&mut self, rows: Range<usize>, bytes: &[u8]) -> Result<(), String> {
        match self {
            Self::Terms(sums) => sums.add_packed(rows, bytes).map_err(|error| error.to_string()),
            Self::Logits(slices) => slices.add_packed(rows, bytes),
        }
    }

    fn set_packed(&mut self, rows: Range<usize>, bytes: &[u8]) -> Result<(), String> {
        match self {
            Self::Terms(sums) => sums.set_packed(rows, bytes).map_err(|error| error.to_string()),
            Self::Logits(_) => Err("logits have no total".into()),
        }
    }
}

impl Batch {
    pub(super) fn get_block(&self) -> Block {
        Block::ALL[self.block_index as usize]
    }
}

impl Executor {
    /// A member of the new incarnation sends nothing before `Begin` has passed every stage, so other fences are stale.
    pub(super) fn receive_message(&mut self, stage_index: usize, message: MemberMessage, received_at: Instant) {
        if let Some(group) = self.group.as_mut().filter(|_| self.fence == Some(message.fence)) {
            group.inbox.push_back((stage_index, message.payload, received_at));
        }
    }

    /// For the chain's first stage, which has the activations only here. Later groups do the same in their protocols.
    pub(super) fn distribute_work(&self, work: &Work, activations: &[f32]) {
        let Some(fence) = self.fence.filter(|_| self.group.is_some()) else { return };
        if work.is_decode() {
            let message = MemberMessage::from_work(fence, work, activations);
            let members = self.chain.list_peer_members(self.stage_index);
            members.for_each(|stage_index| self.context.send_to_member(stage_index, message.clone()));
        } else {
            self.context.send_frame(Frame::Work(fence, work.clone(), activations.to_vec()));
        }
    }

    /// Call this after a work or a verdict has reached the queue.
    pub(super) fn synchronize_exchanges(&mut self, key @ (slot, _): WorkKey) {
        let Some(Group { exchanges, .. }) = &mut self.group else { return };
        exchanges.drop_works(slot, self.queue.get_first_needed_id(slot));
        if exchanges.is_awaited(key) {
            self.queue.record_contribution(key);
        }
    }

    pub(super) fn add_received_payloads(&mut self, pool: &mut ComputePool) -> Result<(), Violation> {
        while let Some(Group { stage_indexes, exchanges, inbox }) = &mut self.group
            && let Some((stage_index, payload, received_at)) = inbox.pop_front()
        {
            exchanges.handle_payload(stage_index.wrapping_sub(stage_indexes.start), payload)?;
            self.handle_exchange_events(pool, received_at)?;
        }
        Ok(())
    }

    /// `sums` has this member's sums for each job of `batch`.
    pub(super) fn finish_block(
        &mut self,
        pool: &mut ComputePool,
        batch: &Batch,
        sums: Vec<TermSums>,
    ) -> Result<(), Violation> {
        let (indexes, now) = (self.queue.locate_jobs(batch), self.context.get_time());
        let keys = Vec::from_iter(indexes.into_iter().map(|(slot, index)| self.queue.slots[slot][index].get_key()));
        let finished_jobs = self.queue.finish_layer(batch, now);
        assert!(finished_jobs.is_empty(), "a job leaves a group only after an exchange");
        let member_count = self.chain.locate_group(self.stage_index).len();
        for (key, sums) in keys.into_iter().zip(sums) {
            // A job that was dropped in the background has left the queue.
            if let Some(job) = self.queue.find_job(key) {
                let is_final = job.work.next_layer == self.layers.end && job.head_rows.is_empty();
                let route = Route::from_work(&job.work, member_count, is_final);
                self.start_exchange(key, route, Contribution::Terms(sums))?;
            }
        }
        self.handle_exchange_events(pool, now)
    }

    /// Call `handle_exchange_events` afterwards.
    pub(super) fn start_exchange(
        &mut self,
        key: WorkKey,
        route: Route,
        contribution: Contribution,
    ) -> Result<(), Violation> {
        let group = self.group.as_mut().expect("only a member has contributions");
        Ok(group.exchanges.start_exchange(key, route, contribution)?)
    }

    /// The events follow from an input at `input_time`.
    pub(super) fn handle_exchange_events(
        &mut self,
        pool: &mut ComputePool,
        input_time: Instant,
    ) -> Result<(), Violation> {
        let (is_last_member, mut slots) = (self.get_stage().share.is_last(), Vec::new());
        while let Some(event) = self.group.as_mut().and_then(|group| group.exchanges.poll_event()) {
            match event {
                ExchangeEvent::Awaited(key) => self.queue.record_contribution(key),
                ExchangeEvent::Finished(key, total) => {
                    self.apply_total(pool, key, total)?;
                    if let Some(duration) = self.queue.measure_lone_exchange(input_time) {
                        let peer_count = self.chain.list_peer_members(self.stage_index).count();
                        self.context.record_lone_exchange(self.speed_meter.lock().scale_exchange(duration, peer_count));
                    }
                    self.queue.finish_exchange(key, input_time);
                    slots.push(key.0 as usize);
                }
            }
        }
        let jobs = self.queue.take_finished_jobs(slots);
        if is_last_member {
            self.send_payloads();
            return self.emit_jobs(pool, jobs);
        }
        // A work's pages are stored before its last contribution leaves, so its completion confirms every member's.
        self.emit_jobs(pool, jobs)?;
        self.send_payloads();
        Ok(())
    }

    fn apply_total(&mut self, pool: &mut ComputePool, key: WorkKey, total: Contribution) -> Result<(), Violation> {
        let is_last_member = self.get_stage().share.is_last();
        pool.reserve_threads(self.queue.get_foreground_thread_count());
        let job = self.queue.find_job(key).expect("a dropped job has no exchange");
        let has_further_pass = job.work.next_layer < self.layers.end || !job.head_rows.is_empty();
        match total {
            Contribution::Terms(sums) if is_last_member || has_further_pass => {
                Ok(self.resources.model.apply_sums(pool, &mut job.activations, &sums)?)
            }
            Contribution::Logits(slices) if is_last_member => self.sample_slices(key, slices),
            _ => Ok(()),
        }
    }

    fn send_payloads(&mut self) {
        let Some((group, fence)) = self.group.as_mut().zip(self.fence) else { return };
        while let Some((member_index, is_bulk, payload)) = group.exchanges.poll_payload() {
            let message = MemberMessage { fence, is_bulk, work: None, payload };
            self.context.send_to_member(group.stage_indexes.start + member_index, message);
        }
    }
}
