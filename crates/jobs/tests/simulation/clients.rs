//! The operations that `JobStore` performs for clients, and the checks of their replies.

use layerpool_jobs::{Primary, Rank, Record, Version};
use layerpool_types::JobId;
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Copy, Debug)]
pub enum Action {
    Create,
    Read,
    /// Appends the operation's number, as a batch appends results.
    Advance,
    /// The same, as the last change. It stands for a cancellation too.
    Finish,
    Delete,
}

pub struct Operation {
    pub id: JobId,
    action: Action,
    number: u32,
    round: Option<u64>,
    /// The version whose confirmation it awaits.
    version: Option<Version>,
    /// What clients had been told when it began.
    earlier_reply: Option<Arc<Record>>,
}

/// The most advanced reply for each record.
#[derive(Default)]
pub struct History(pub BTreeMap<JobId, Arc<Record>>);

impl History {
    pub fn start_operation(&self, id: JobId, action: Action, number: u32, round: Option<u64>) -> Operation {
        Operation { id, action, number, round, version: None, earlier_reply: self.0.get(&id).cloned() }
    }

    pub fn check_reply(&mut self, operation: &Operation, reply: Option<Arc<Record>>) -> Result<(), String> {
        let Operation { action, earlier_reply, .. } = operation;
        if earlier_reply
            .as_ref()
            .is_some_and(|earlier| reply.as_ref().is_none_or(|reply| !is_successor(reply, earlier)))
        {
            return Err(format!("{action:?} has returned {reply:?} after {earlier_reply:?}"));
        }
        let Some(reply) = reply else { return Ok(()) };
        let best = self.0.entry(reply.id).or_insert(reply.clone());
        if is_successor(&reply, best) {
            *best = reply;
        } else if !is_successor(best, &reply) {
            return Err(format!("{reply:?} contradicts {best:?}"));
        }
        Ok(())
    }
}

pub fn is_successor(later: &Record, earlier: &Record) -> bool {
    match earlier.version.rank {
        _ if later.is_deleted() => true,
        Rank::Active => later.details.starts_with(&earlier.details),
        rank => later.version.rank == rank && later.details == earlier.details,
    }
}

impl Operation {
    pub fn is_write(&self) -> bool {
        !matches!(self.action, Action::Read)
    }

    /// Returns the reply once there is one.
    pub fn poll_reply(&mut self, primary: &mut Primary) -> Option<Option<Arc<Record>>> {
        if !primary.is_ready() || self.round.is_some_and(|round| !primary.is_round_confirmed(round)) {
            return None;
        }
        if self.version.is_none() {
            self.version = match (self.action, primary.get_latest(self.id).cloned()) {
                (Action::Create, _) => Some(primary.propose_record(self.build_first_record()).version),
                (_, None) => return Some(None),
                (Action::Read, _) => Some(Version::default()),
                (Action::Delete, Some(latest)) if !latest.is_deleted() => {
                    Some(primary.propose_record(latest.build_deletion()).version)
                }
                (Action::Advance | Action::Finish, Some(latest)) if latest.is_active() => {
                    let mut record =
                        Record::clone(primary.get_confirmed(self.id).filter(|each| each.version == latest.version)?);
                    record.details.extend(self.number.to_le_bytes());
                    record.version.rank =
                        if matches!(self.action, Action::Finish) { Rank::Final(0) } else { Rank::Active };
                    Some(primary.propose_record(record).version)
                }
                (_, Some(latest)) => Some(latest.version),
            };
        }
        primary.get_confirmed(self.id).filter(|record| Some(record.version) >= self.version).cloned().map(Some)
    }

    fn build_first_record(&self) -> Record {
        let (version, account, owner, contents, details) = Default::default();
        Record { id: self.id, version, purge_unix_seconds: u64::MAX / 2, account, owner, contents, details }
    }
}
