//! Adds the sums that the members of a group have computed for one pass of a work. Performs no I/O and reads no clock.
//!
//! Inputs are `start_exchange`, `handle_payload` and `drop_works`. After them, call `poll_payload` and `poll_event` until
//! they return `None`. A member computes a pass only after it has the previous total, so it is at most one pass ahead of
//! any other. That and the scheduler's window bound the buffers. See `journal/group-execution.md`.

mod payload;
#[cfg(test)]
mod tests;

use crate::ring::frame::{Work, WorkId};
use bytes::Bytes;
use payload::{Outbox, PartHeader, PartKind};
use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

/// Up to this many rows go from every member to every member, since a second latency costs more than their bytes.
const MAX_DIRECT_PROMPT_ROWS: u32 = 8;

/// A slot, and one of its works.
pub type WorkKey = (u32, WorkId);

/// One member's sums for the rows of a work. The order of additions must not change their result.
pub trait RowSums {
    /// Appends `rows` to `bytes`.
    fn pack_rows(&self, rows: Range<usize>, bytes: &mut Vec<u8>);
    fn add_packed(&mut self, rows: Range<usize>, bytes: &[u8]) -> Result<(), String>;
    fn set_packed(&mut self, rows: Range<usize>, bytes: &[u8]) -> Result<(), String>;
}

/// How the sums of a pass travel. Every member must derive the same route.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Route {
    pub row_count: usize,
    pub is_bulk: bool,
    /// Each member adds up a range of the rows and distributes its total: a reduce-scatter and an all-gather. Otherwise
    /// each receiver adds up all rows.
    pub is_scattered: bool,
    /// Only the last member needs the rows. The others get empty parts, which keep them within a pass of it.
    pub is_gathered: bool,
    /// The work's last pass in the group, whose total only the last member receives.
    pub is_final: bool,
}

impl Route {
    pub fn from_work(work: &Work, member_count: usize, is_final: bool) -> Self {
        let (row_count, is_bulk) = (work.row_count as usize, !work.is_decode());
        // Two members send as many bytes on either route.
        let is_scattered = is_bulk && member_count > 2 && work.row_count > MAX_DIRECT_PROMPT_ROWS;
        Self { row_count, is_bulk, is_scattered, is_gathered: false, is_final }
    }

    pub fn create_gather(row_count: usize, is_final: bool) -> Self {
        Self { row_count, is_bulk: false, is_scattered: false, is_gathered: true, is_final }
    }
}

pub enum ExchangeEvent<S> {
    /// Another member has computed the work's next pass, and waits for this one.
    Awaited(WorkKey),
    /// The sums are the group's total, unless the route is final and this member is not the last.
    Finished(WorkKey, S),
}

/// A payload that a correct member never sends.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ExchangeError {
    #[error("the payload of member {0} is malformed, or the group has no such other member")]
    InvalidPayload(usize),
    #[error("member {member} sent a repeated or unexpected part for pass {pass_index} of slot {slot}")]
    UnexpectedPart { member: usize, slot: u32, pass_index: u32 },
    #[error("the sums of member {member} are invalid: {reason}")]
    InvalidSums { member: usize, reason: String },
}

#[derive(Clone, Copy)]
struct Member {
    index: usize,
    count: usize,
}

impl Member {
    fn list_others(self) -> impl Iterator<Item = usize> + Clone {
        (1..self.count).map(move |offset| (self.index + offset) % self.count)
    }

    fn receives_total(self, index: usize, route: Route) -> bool {
        !route.is_final || index + 1 == self.count
    }

    /// The rows that member `index` adds up.
    fn locate_rows(self, index: usize, route @ Route { row_count, .. }: Route) -> Range<usize> {
        match route {
            Route { is_scattered: true, .. } => row_count * index / self.count..row_count * (index + 1) / self.count,
            Route { is_gathered: true, .. } if index + 1 < self.count => 0..0,
            _ => 0..row_count,
        }
    }
}

struct WorkState<S> {
    /// The first pass that this member has not computed.
    next_pass_index: u32,
    /// Other members' sums for that pass.
    early_parts: Vec<(usize, Bytes)>,
    /// Of the pass before it.
    exchange: Option<Exchange<S>>,
}

struct Exchange<S> {
    route: Route,
    sums: S,
    missing_parts: Vec<(usize, PartKind)>,
}

pub struct Exchanges<S> {
    member: Member,
    first_pass_index: u32,
    works: BTreeMap<WorkKey, WorkState<S>>,
    /// By slot. Earlier works are dropped.
    first_ids: Vec<WorkId>,
    outbox: Outbox,
    events: VecDeque<ExchangeEvent<S>>,
}

impl<S: RowSums> Exchanges<S> {
    /// Members are numbered from zero. The passes of each work are numbered from `first_pass_index`.
    pub fn new(member_index: usize, member_count: usize, first_pass_index: u32, slot_count: u32) -> Self {
        Self {
            member: Member { index: member_index, count: member_count },
            first_pass_index,
            works: BTreeMap::new(),
            first_ids: vec![WorkId::default(); slot_count as usize],
            outbox: Outbox::default(),
            events: VecDeque::new(),
        }
    }

    /// Whether another member has computed the work's next pass.
    pub fn is_awaited(&self, key: WorkKey) -> bool {
        self.works.get(&key).is_some_and(|work| !work.early_parts.is_empty())
    }

    /// Forgets the works of `slot` before `next_id`, and ignores their later parts.
    pub fn drop_works(&mut self, slot: u32, next_id: WorkId) {
        if let Some(first_id) = self.first_ids.get_mut(slot as usize).filter(|first_id| next_id > **first_id) {
            *first_id = next_id;
            self.works.retain(|&(other_slot, id), _| other_slot != slot || id >= next_id);
        }
    }

    /// This member has computed `sums` for the next pass of a work that has no unfinished exchange, and is not dropped.
    pub fn start_exchange(&mut self, key: WorkKey, route: Route, sums: S) -> Result<(), ExchangeError> {
        let member = self.member;
        let work = self.get_work(key);
        let (pass_index, early_parts) = (work.next_pass_index, std::mem::take(&mut work.early_parts));
        let adds_rows = |index: &usize| route.is_scattered || member.receives_total(*index, route);
        for receiver in member.list_others().filter(adds_rows) {
            let header = PartHeader { key, pass_index, kind: PartKind::Partial };
            let rows = member.locate_rows(receiver, route);
            self.outbox.append_part((receiver, route.is_bulk), header, &sums, rows);
        }
        let kinds = [
            adds_rows(&member.index).then_some(PartKind::Partial),
            (route.is_scattered && member.receives_total(member.index, route)).then_some(PartKind::Total),
        ];
        let list_parts = |kind| member.list_others().map(move |sender| (sender, kind));
        let missing_parts = Vec::from_iter(kinds.into_iter().flatten().flat_map(list_parts));
        let work = self.get_work(key);
        (work.next_pass_index, work.exchange) = (pass_index + 1, Some(Exchange { route, sums, missing_parts }));
        for (sender, bytes) in early_parts {
            self.handle_part(sender, PartHeader { key, pass_index, kind: PartKind::Partial }, bytes)?;
        }
        self.finish_if_complete(key);
        Ok(())
    }

    pub fn handle_payload(&mut self, sender: usize, mut payload: Bytes) -> Result<(), ExchangeError> {
        let error = || ExchangeError::InvalidPayload(sender);
        self.member.list_others().find(|&other| other == sender).ok_or_else(error)?;
        while !payload.is_empty() {
            let (header, bytes) = payload::split_part(&mut payload).ok_or_else(error)?;
            let (slot, id) = header.key;
            if id >= *self.first_ids.get(slot as usize).ok_or_else(error)? {
                self.handle_part(sender, header, bytes)?;
                self.finish_if_complete(header.key);
            }
        }
        Ok(())
    }

    /// A receiver, `MemberMessage::is_bulk` and a payload. The parts since the previous call share payloads, so that the
    /// works of one batch finish their exchanges together.
    pub fn poll_payload(&mut self) -> Option<(usize, bool, Bytes)> {
        self.outbox.pop_payload()
    }

    pub fn poll_event(&mut self) -> Option<ExchangeEvent<S>> {
        self.events.pop_front()
    }

    fn get_work(&mut self, key: WorkKey) -> &mut WorkState<S> {
        let next_pass_index = self.first_pass_index;
        self.works.entry(key).or_insert_with(|| WorkState { next_pass_index, early_parts: Vec::new(), exchange: None })
    }

    fn handle_part(&mut self, sender: usize, header: PartHeader, bytes: Bytes) -> Result<(), ExchangeError> {
        let (PartHeader { key, pass_index, kind }, member) = (header, self.member);
        let unexpected_part = || ExchangeError::UnexpectedPart { member: sender, slot: key.0, pass_index };
        self.get_work(key);
        let work = self.works.get_mut(&key).expect("the work was inserted");
        if pass_index == work.next_pass_index {
            if kind != PartKind::Partial || work.early_parts.iter().any(|(other, _)| *other == sender) {
                return Err(unexpected_part());
            }
            self.events.extend(work.early_parts.is_empty().then_some(ExchangeEvent::Awaited(key)));
            work.early_parts.push((sender, bytes));
            return Ok(());
        }
        let exchange = work.exchange.as_mut().filter(|_| pass_index == work.next_pass_index - 1);
        let Exchange { route, sums, missing_parts } = exchange.ok_or_else(unexpected_part)?;
        let index = missing_parts.iter().position(|&part| part == (sender, kind)).ok_or_else(unexpected_part)?;
        missing_parts.swap_remove(index);
        let own_rows = member.locate_rows(member.index, *route);
        match kind {
            PartKind::Partial => sums.add_packed(own_rows.clone(), &bytes),
            PartKind::Total => sums.set_packed(member.locate_rows(sender, *route), &bytes),
        }
        .map_err(|reason| ExchangeError::InvalidSums { member: sender, reason })?;
        if route.is_scattered && kind == PartKind::Partial && missing_parts.iter().all(|part| part.1 != kind) {
            for receiver in member.list_others().filter(|&index| member.receives_total(index, *route)) {
                let header = PartHeader { kind: PartKind::Total, ..header };
                self.outbox.append_part((receiver, route.is_bulk), header, sums, own_rows.clone());
            }
        }
        Ok(())
    }

    fn finish_if_complete(&mut self, key: WorkKey) {
        let exchange = self.get_work(key).exchange.take_if(|exchange| exchange.missing_parts.is_empty());
        if let Some(Exchange { route, sums, .. }) = exchange {
            if route.is_final {
                self.works.remove(&key);
            }
            self.events.push_back(ExchangeEvent::Finished(key, sums));
        }
    }
}
