//! Decides which version of each record is confirmed, and which disk must store or drop it. It performs no I/O.
//!
//! Each record is a register as in Paxos, with the Raft term as its ballot. A replica opens a **session** with the leader of
//! the latest term that it knows, lists its records, and from then on writes for no other. The primary's own disk is one
//! of them. Once a majority has listed its records, the highest version of each is the latest. If a quorum does not have it
//! yet, the primary writes it again as its own, so that it also outranks what an absent disk may hold.
//!
//! Call the `handle_` methods as events happen, and then `poll_command` for each session until it returns `None`.

use crate::members::ReplicaSet;
use crate::record::{Rank, Record, Term, Version};
use layerpool_types::{JobId, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// How long a member of `ReplicaSet::awaited_nodes` may take to open its first session.
const SESSION_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// A large record then delays no small one.
const MAX_COMMAND_COUNT: usize = 8;

#[derive(Clone, Debug)]
pub enum Command {
    /// Answered by `handle_pong` with this round.
    Ping(u64),
    /// Answered by `handle_holding`, or by `handle_failure`. The disk keeps a higher version.
    Store(Arc<Record>),
    /// Likewise. The disk keeps any other version.
    Remove(JobId, Version),
}

pub struct Primary {
    term: Term,
    writer: u64,
    counter: u64,
    replica_set: ReplicaSet,
    sessions: BTreeMap<NodeId, Session>,
    /// For each awaited member, until when. Zero once it has had a session.
    session_deadlines: BTreeMap<NodeId, Duration>,
    is_ready: bool,
    round: u64,
    entries: BTreeMap<JobId, Entry>,
    /// Those whose confirmed version is active.
    active_ids: BTreeSet<JobId>,
}

#[derive(Default)]
struct Session {
    holdings: BTreeMap<JobId, Arc<Record>>,
    /// The records for which the disk may need a command.
    pending_ids: BTreeSet<JobId>,
    running_ids: BTreeSet<JobId>,
    failures: BTreeMap<JobId, Failure>,
    sent_round: u64,
    confirmed_round: u64,
}

struct Failure {
    reason: String,
    /// `None` once the retry has begun.
    retry_time: Option<Duration>,
}

struct Entry {
    /// The highest version among `confirmed`, the proposal and the sessions' holdings.
    latest: Arc<Record>,
    confirmed: Option<Arc<Record>>,
    /// This primary's latest write, and the version of another primary that it repeats.
    proposal: Option<(Arc<Record>, Option<Version>)>,
}

impl Primary {
    /// `writer` is random.
    pub fn new(term: Term, writer: u64) -> Self {
        Self {
            term,
            writer,
            counter: 0,
            replica_set: ReplicaSet::default(),
            sessions: BTreeMap::new(),
            session_deadlines: BTreeMap::new(),
            is_ready: false,
            round: 0,
            entries: BTreeMap::new(),
            active_ids: BTreeSet::new(),
        }
    }

    pub fn handle_replica_set(&mut self, now: Duration, replica_set: ReplicaSet) {
        if self.replica_set != replica_set {
            for &node in &replica_set.awaited_nodes {
                self.session_deadlines.entry(node).or_insert(now + SESSION_TIMEOUT);
            }
            self.replica_set = replica_set;
            self.review_all_entries(now);
        }
    }

    /// Replaces an earlier session of `node`, whose commands must not be answered any more.
    pub fn handle_session(&mut self, now: Duration, node: NodeId, records: Vec<Arc<Record>>) {
        let holdings = records.into_iter().map(|record| (record.id, self.share_record(record))).collect();
        self.sessions.insert(node, Session { holdings, ..Session::default() });
        self.session_deadlines.insert(node, Duration::ZERO);
        self.review_all_entries(now);
    }

    pub fn handle_disconnection(&mut self, now: Duration, node: NodeId) {
        self.sessions.remove(&node);
        self.review_all_entries(now);
    }

    pub fn handle_pong(&mut self, node: NodeId, round: u64) {
        if let Some(session) = self.sessions.get_mut(&node) {
            session.confirmed_round = session.confirmed_round.max(round);
        }
    }

    /// After its command, the disk of `node` has `record` under `id`.
    pub fn handle_holding(&mut self, node: NodeId, id: JobId, record: Option<Arc<Record>>) {
        let record = record.map(|record| self.share_record(record));
        let Some(session) = self.sessions.get_mut(&node) else { return };
        session.running_ids.remove(&id);
        session.failures.remove(&id);
        match record {
            Some(record) => session.holdings.insert(id, record),
            None => session.holdings.remove(&id),
        };
        self.review_entry(id);
    }

    pub fn handle_failure(&mut self, now: Duration, node: NodeId, id: JobId, reason: String) {
        if let Some(session) = self.sessions.get_mut(&node) {
            session.running_ids.remove(&id);
            session.failures.insert(id, Failure { reason, retry_time: Some(now + RETRY_DELAY) });
        }
    }

    /// The disk of `node` cannot read a part of each record for which `is_damaged` returns true.
    pub fn handle_damage(&mut self, node: NodeId, is_damaged: impl Fn(&Record) -> bool) {
        let Some(session) = self.sessions.get_mut(&node) else { return };
        for (id, _) in Vec::from_iter(session.holdings.extract_if(.., |_, record| is_damaged(record))) {
            self.review_entry(id);
        }
    }

    /// To call about once a second.
    pub fn handle_tick(&mut self, now: Duration) {
        for Session { failures, pending_ids, .. } in self.sessions.values_mut() {
            for (&id, failure) in failures {
                pending_ids.extend(failure.retry_time.take_if(|time| *time <= now).map(|_| id));
            }
        }
        if self.is_ready != self.has_enough_sessions(now) {
            self.review_all_entries(now);
        }
    }

    pub fn purge_records(&mut self, unix_seconds: u64) {
        for (id, _) in self.entries.extract_if(.., |_, entry| entry.latest.is_purgeable(unix_seconds)) {
            self.active_ids.remove(&id);
            for session in self.sessions.values_mut() {
                session.holdings.remove(&id);
                session.failures.remove(&id);
            }
        }
    }

    /// `record` has a new id, or is a deletion, or is derived from the latest version while that is confirmed.
    pub fn propose_record(&mut self, mut record: Record) -> Arc<Record> {
        let was_active = self.get_latest(record.id).is_some_and(|latest| latest.is_active());
        record.version.is_ending = was_active && matches!(record.version.rank, Rank::Final(_));
        if record.version.is_ending {
            record.version.rank = Rank::Active;
        }
        let record = self.stamp_record(record);
        let entry = self.entries.entry(record.id).or_insert_with(|| Entry::new(record.clone()));
        entry.proposal = Some((record.clone(), None));
        // A deletion may succeed where its record has failed.
        self.sessions.values_mut().for_each(|session| _ = session.failures.remove(&record.id));
        self.review_entry(record.id);
        record
    }

    /// Once the returned round `is_round_confirmed`, no other primary had confirmed a record at the time of this call.
    pub fn start_round(&mut self) -> u64 {
        self.round += 1;
        self.round
    }

    pub fn poll_command(&mut self, node: NodeId) -> Option<Command> {
        let session = self.sessions.get_mut(&node)?;
        if std::mem::replace(&mut session.sent_round, self.round) < self.round {
            return Some(Command::Ping(self.round));
        }
        loop {
            let session = self.sessions.get_mut(&node)?;
            if !self.is_ready || session.running_ids.len() >= MAX_COMMAND_COUNT {
                return None;
            }
            let id = session.pending_ids.pop_first()?;
            let is_delayed = session.failures.get(&id).is_some_and(|failure| failure.retry_time.is_some());
            if !is_delayed
                && !session.running_ids.contains(&id)
                && let Some(command) = self.select_command(node, id)
            {
                self.sessions.get_mut(&node)?.running_ids.insert(id);
                return Some(command);
            }
        }
    }

    /// Whether this primary knows every confirmed record. The other queries are valid only then.
    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    pub fn is_round_confirmed(&self, round: u64) -> bool {
        let sessions = self.sessions.iter().filter(|(_, session)| session.confirmed_round >= round);
        self.is_ready && self.replica_set.has_majority(sessions.map(|(node, _)| *node))
    }

    pub fn get_latest(&self, id: JobId) -> Option<&Arc<Record>> {
        self.entries.get(&id).map(|entry| &entry.latest)
    }

    /// The version that clients may see. `None` also while a deletion is being confirmed, since an earlier primary may have
    /// done so already.
    pub fn get_confirmed(&self, id: JobId) -> Option<&Arc<Record>> {
        let entry = self.entries.get(&id)?;
        entry.confirmed.as_ref().filter(|record| record.is_deleted() == entry.latest.is_deleted())
    }

    /// Whether this primary has proposed the first version, which is not confirmed yet.
    pub fn is_being_created(&self, id: JobId) -> bool {
        self.entries
            .get(&id)
            .is_some_and(|entry| entry.confirmed.is_none() && matches!(entry.proposal, Some((_, None))))
    }

    pub fn iter_latest(&self) -> impl Iterator<Item = &Arc<Record>> {
        self.entries.values().map(|entry| &entry.latest)
    }

    pub fn iter_active(&self) -> impl Iterator<Item = &Arc<Record>> {
        self.active_ids.iter().filter_map(|&id| self.get_confirmed(id))
    }

    /// A disk's error, if so many have refused the record that the others are no quorum.
    pub fn find_refusal(&self, id: JobId) -> Option<&str> {
        let get_failure = |node: &NodeId| self.sessions.get(node)?.failures.get(&id);
        let others = self.replica_set.targets.iter().filter(|node| get_failure(node).is_none());
        let failure = self.replica_set.targets.iter().find_map(get_failure)?;
        (!self.replica_set.has_quorum(others.copied())).then_some(&failure.reason)
    }

    /// The records that would be on fewer than two disks without `node`, or on none if only one other member runs.
    /// `None` while `node` runs and has not listed its records.
    pub fn count_dependent_records(&self, node: NodeId) -> Option<usize> {
        let Some(own_session) = self.sessions.get(&node) else {
            return (!self.replica_set.awaited_nodes.contains(&node)).then_some(0);
        };
        let min_count = self.replica_set.targets.iter().filter(|target| **target != node).count().clamp(1, 2);
        // Any version counts, since a new primary repeats a record under a version that no disk has yet.
        let entries = own_session.holdings.keys().filter_map(|id| self.entries.get(id));
        let is_dependent = |entry: &&Entry| {
            let record = entry.confirmed.as_ref().unwrap_or(&entry.latest);
            // A running command may be a removal.
            let other_sessions =
                self.sessions.iter().filter(|(other, each)| **other != node && !each.running_ids.contains(&record.id));
            other_sessions.filter(|(_, each)| each.get_version(record.id) >= Some(record.version)).count() < min_count
        };
        Some(entries.filter(is_dependent).count())
    }

    fn has_enough_sessions(&self, now: Duration) -> bool {
        self.replica_set.has_majority(self.sessions.keys().copied())
            && self.replica_set.awaited_nodes.iter().all(|node| self.session_deadlines[node] <= now)
    }

    fn review_all_entries(&mut self, now: Duration) {
        self.is_ready = self.has_enough_sessions(now);
        let held_ids = self.sessions.values().flat_map(|session| session.holdings.keys());
        for id in BTreeSet::from_iter(held_ids.chain(self.entries.keys()).copied()) {
            self.review_entry(id);
        }
    }

    fn review_entry(&mut self, id: JobId) {
        let holdings = self.sessions.values().filter_map(|session| session.holdings.get(&id));
        let (confirmed, proposal) =
            self.entries.remove(&id).map_or((None, None), |entry| (entry.confirmed, entry.proposal));
        // Without a holder, the parts of a repeated version cannot be copied.
        let is_held = |version| holdings.clone().any(|record| record.version == version);
        let proposal = proposal.filter(|(_, origin)| origin.is_none_or(is_held));
        let candidates = holdings.chain(&confirmed).chain(proposal.iter().map(|(record, _)| record));
        let Some(latest) = candidates.max_by_key(|record| record.version).cloned() else { return };
        let mut entry = Entry { latest, confirmed, proposal };
        if self.is_ready && !entry.is_settled() {
            let (origin, has_quorum) =
                (entry.latest.version, self.replica_set.has_quorum(self.iter_holders(&entry.latest)));
            if has_quorum && !origin.is_ending {
                (entry.confirmed, entry.proposal) = (Some(entry.latest.clone()), None);
                _ = if entry.latest.is_active() { self.active_ids.insert(id) } else { self.active_ids.remove(&id) };
            } else if has_quorum || origin.writer != self.writer {
                let version =
                    if has_quorum { Version { rank: Rank::Final(0), is_ending: false, ..origin } } else { origin };
                entry.latest = self.stamp_record(Record { version, ..Record::clone(&entry.latest) });
                entry.proposal = Some((entry.latest.clone(), Some(origin)));
            }
        }
        self.entries.insert(id, entry);
        self.sessions.values_mut().for_each(|session| _ = session.pending_ids.insert(id));
    }

    fn select_command(&self, node: NodeId, id: JobId) -> Option<Command> {
        let (entry, held_version) = (self.entries.get(&id)?, self.sessions[&node].get_version(id));
        if self.replica_set.targets.contains(&node) || self.replica_set.voters.contains(&node) {
            return (held_version < Some(entry.latest.version)).then(|| Command::Store(entry.latest.clone()));
        }
        let (held_version, confirmed) = (held_version?, entry.confirmed.as_ref()?);
        let holders = BTreeSet::from_iter(self.iter_holders(confirmed));
        let is_copied = held_version == confirmed.version && self.replica_set.has_all_copies(&holders);
        (held_version < confirmed.version || is_copied).then_some(Command::Remove(id, held_version))
    }

    fn iter_holders<'a>(&'a self, record: &'a Record) -> impl Iterator<Item = NodeId> + Clone {
        let sessions =
            self.sessions.iter().filter(|(_, session)| session.get_version(record.id) == Some(record.version));
        sessions.map(|(node, _)| *node)
    }

    /// A recovery can start a history whose term is below that of a stored version.
    fn stamp_record(&mut self, record: Record) -> Arc<Record> {
        let Version { term, counter, .. } = record.version;
        self.counter = self.counter.max(counter) + 1;
        let version =
            Version { term: self.term.max(term), counter: self.counter, writer: self.writer, ..record.version };
        Arc::new(Record { version, ..record })
    }

    /// Returns the copy of `record` that is in memory already, if there is one.
    fn share_record(&self, record: Arc<Record>) -> Arc<Record> {
        self.get_latest(record.id).filter(|latest| latest.version == record.version).cloned().unwrap_or(record)
    }
}

impl Session {
    fn get_version(&self, id: JobId) -> Option<Version> {
        self.holdings.get(&id).map(|record| record.version)
    }
}

impl Entry {
    fn new(latest: Arc<Record>) -> Self {
        Self { latest, confirmed: None, proposal: None }
    }

    fn is_settled(&self) -> bool {
        self.confirmed.as_ref().is_some_and(|record| record.version == self.latest.version)
    }
}
