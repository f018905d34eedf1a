//! Drives the [`Primary`] of one term, and offers its records as a store.

use crate::content::{NONCE_BYTES, Part};
use crate::disk::{Disk, PartLease, access_disk};
use crate::members::ReplicaSet;
use crate::primary::{Command, Primary};
use crate::record::{Record, Term, Version};
use crate::replica::{Call, HEARTBEAT_INTERVAL, Reply, receive_message, receive_records, send_message};
use futures::{StreamExt, stream::FuturesUnordered};
use layerpool_transport::Connection;
use layerpool_types::{ContentHash, JobId, NodeId, format_size};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

/// It covers an election, or the time in which gossip declares a machine dead.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(30);
/// A new record gets more time for its parts, at this rate.
const MIN_COPY_BYTES_PER_SECOND: u64 = 500_000;
/// New records leave this much of the disk to the results of earlier ones.
const RESERVED_DISK_BYTES: u64 = 16 << 20;
/// A deleted record counts until it is purged.
const ACCOUNT_LIMIT: Usage = Usage { record_count: 10_000, byte_count: 2_000_000_000 };
const CLUSTER_LIMIT: Usage = Usage { record_count: 40_000, byte_count: 8_000_000_000 };

#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// A retry may succeed. A write may have taken effect.
    #[error("too few of the machines that store jobs answer; see `layerpool status`")]
    Unavailable,
    #[error("a machine that stores jobs cannot write to its disk: {0}")]
    DiskFailed(String),
    #[error("{0}")]
    LimitExceeded(String),
    #[error("no running machine has an intact copy of this job's data")]
    PartMissing,
}

struct Usage {
    record_count: usize,
    byte_count: u64,
}

pub struct JobStore {
    pub(crate) term: Term,
    node: NodeId,
    disk: Arc<Disk>,
    start_time: Instant,
    state: Mutex<State>,
    changes: watch::Sender<()>,
    /// Cancelled once another term has begun.
    pub(crate) end: CancellationToken,
}

struct State {
    primary: Primary,
    sessions: BTreeMap<NodeId, SessionHandle>,
    /// The parts of each proposal, until this node's disk has stored that version.
    leases: BTreeMap<JobId, (Version, PartLease)>,
}

#[derive(Clone)]
struct SessionHandle {
    calls: mpsc::UnboundedSender<(Call, oneshot::Sender<Reply>)>,
    /// Cancelled, while the state is locked, when another session of its node begins.
    replacement: CancellationToken,
}

impl JobStore {
    pub(crate) fn new(node: NodeId, term: Term, disk: Arc<Disk>) -> Arc<Self> {
        let state =
            State { primary: Primary::new(term, rand::random()), sessions: BTreeMap::new(), leases: BTreeMap::new() };
        let (changes, end) = Default::default();
        Arc::new(Self { term, node, disk, start_time: Instant::now(), state: state.into(), changes, end })
    }

    /// Includes every write that was confirmed before the call. A deleted record is returned too.
    pub async fn read_record(&self, id: JobId) -> Result<Option<Arc<Record>>, StoreError> {
        self.confirm_leadership().await?;
        let get_record = |state: &mut State| match state.primary.get_latest(id) {
            Some(_) => state.primary.get_confirmed(id).cloned().map(Some),
            None => Some(None),
        };
        self.wait_for_result(QUORUM_TIMEOUT, get_record).await
    }

    /// The confirmed records of `owner`, as `read_record` returns them.
    pub async fn list_records(&self, owner: [u8; 32]) -> Result<Vec<Arc<Record>>, StoreError> {
        self.confirm_leadership().await?;
        let list_records = |state: &mut State| {
            let records = state.primary.iter_latest().filter(|record| record.owner == owner);
            // This primary has not told any client of a record that it is still creating.
            let records = records.filter(|record| !state.primary.is_being_created(record.id));
            records.map(|record| state.primary.get_confirmed(record.id).cloned()).collect()
        };
        self.wait_for_result(QUORUM_TIMEOUT, list_records).await
    }

    /// The confirmed records for which `is_selected` returns true, as far as this node knows.
    pub fn select_records(&self, is_selected: impl Fn(&Record) -> bool) -> Vec<Arc<Record>> {
        let primary = &self.state.lock().primary;
        let records = primary.iter_latest().filter_map(|record| primary.get_confirmed(record.id));
        records.filter(|record| is_selected(record)).cloned().collect()
    }

    /// The same for one id.
    pub fn get_record(&self, id: JobId) -> Option<Arc<Record>> {
        self.state.lock().primary.get_confirmed(id).cloned()
    }

    /// Of the records whose confirmed version is active.
    pub fn list_active_ids(&self) -> Vec<JobId> {
        self.state.lock().primary.iter_active().map(|record| record.id).collect()
    }

    /// Changes whenever a record may have.
    pub fn watch_changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Returns once `record` is confirmed, or has been replaced by a deletion after an error. An existing id is kept.
    pub async fn create_record(self: &Arc<Self>, record: Record) -> Result<Arc<Record>, StoreError> {
        let copy_timeout = Duration::from_secs(record.count_bytes() / MIN_COPY_BYTES_PER_SECOND);
        self.check_capacity(record.account, record.count_bytes()).await?;
        let (id, version) = (
            record.id,
            self.update_state(|state| match state.primary.get_latest(record.id) {
                Some(existing) => Err(existing.clone()),
                None => Ok(self.propose_record(state, record)),
            }),
        );
        let version = match version {
            Ok(version) => version,
            Err(existing) => return Ok(existing),
        };
        // A client that disconnects never learns the id, and sends its request again.
        let deletion = DeletionGuard(Some((self, id)));
        let record = self.wait_for_confirmation(id, version, QUORUM_TIMEOUT + copy_timeout).await?;
        deletion.disarm();
        Ok(record)
    }

    /// Replaces the record by what `derive_record` returns for it, and returns the version that is confirmed then. That
    /// may be another primary's. `derive_record` must not lower the rank.
    pub async fn update_record(
        &self,
        id: JobId,
        derive_record: impl Fn(&Record) -> Option<Record>,
    ) -> Result<Option<Arc<Record>>, StoreError> {
        self.confirm_leadership().await?;
        let propose_update = |state: &mut State| {
            let Some(latest) = state.primary.get_latest(id).cloned() else { return Some(None) };
            let is_confirmed = state.primary.get_confirmed(id).is_some_and(|record| record.version == latest.version);
            match derive_record(&latest).filter(|_| !latest.is_deleted()) {
                Some(record) if is_confirmed || record.is_deleted() => Some(Some(self.propose_record(state, record))),
                Some(_) => None,
                None => Some(Some(latest.version)),
            }
        };
        let Some(version) = self.wait_for_result(QUORUM_TIMEOUT, propose_update).await? else { return Ok(None) };
        self.changes.send_replace(());
        self.wait_for_confirmation(id, version, QUORUM_TIMEOUT).await.map(Some)
    }

    /// Fails if `account` may not store a further record of `byte_count`, or the disk has no room for it.
    pub async fn check_capacity(&self, account: u64, byte_count: u64) -> Result<(), StoreError> {
        self.confirm_leadership().await?;
        let free_bytes = access_disk(&self.disk, Disk::measure_free_bytes).await.map_err(convert_disk_error)?;
        if free_bytes < RESERVED_DISK_BYTES {
            return Err(StoreError::DiskFailed(format!("only {} are free", format_size(free_bytes))));
        }
        let primary = &self.state.lock().primary;
        for (limit, subject, own_account) in
            [(ACCOUNT_LIMIT, "this user", Some(account)), (CLUSTER_LIMIT, "the cluster", None)]
        {
            let records =
                primary.iter_latest().filter(|record| own_account.is_none_or(|account| account == record.account));
            let (record_count, total_bytes) =
                records.fold((0, byte_count), |(count, bytes), record| (count + 1, bytes + record.count_bytes()));
            if record_count >= limit.record_count {
                let message = format!(
                    "{subject} has created {record_count} jobs and files that have not expired, which is the limit"
                );
                return Err(StoreError::LimitExceeded(message));
            }
            if total_bytes > limit.byte_count {
                let [total, limit] = [total_bytes, limit.byte_count].map(format_size);
                let message = format!(
                    "the jobs and files of {subject} would take {total}, and the limit is {limit}; delete some"
                );
                return Err(StoreError::LimitExceeded(message));
            }
        }
        Ok(())
    }

    /// Keeps the parts on this node's disk while they are read.
    pub fn lease_parts(&self, parts: impl IntoIterator<Item = Part>) -> PartLease {
        self.disk.lease_parts(parts)
    }

    /// Reads from any disk that has an intact copy.
    pub async fn read_part(&self, part: Part) -> Result<Vec<u8>, StoreError> {
        let mut bytes = self.read_part_file(part).await?;
        bytes.drain(..NONCE_BYTES);
        Ok(bytes)
    }

    /// Runs `task` until this node is no longer the primary.
    pub fn run_during_term<F: Future>(&self, task: F) -> impl Future<Output = Option<F::Output>> + use<F> {
        self.end.clone().run_until_cancelled_owned(task)
    }

    pub(crate) async fn write_part(&self, bytes: &[u8]) -> Result<(Part, PartLease), StoreError> {
        let file = [&rand::random::<[u8; NONCE_BYTES]>(), bytes].concat();
        let part = Part { hash: ContentHash::hash_bytes(&file), byte_count: bytes.len() as u32 };
        // The lease must outlast the write, even if this future does not.
        let lease = self.disk.lease_parts([part]);
        let result = access_disk(&self.disk, move |disk| disk.write_part(&file).map(|()| lease)).await;
        Ok((part, result.map_err(convert_disk_error)?))
    }

    /// Returns how many records still depend on `node` after `max_wait`.
    pub(crate) async fn wait_for_copies(&self, node: NodeId, max_wait: Duration) -> Result<usize, StoreError> {
        let deadline = Instant::now() + max_wait;
        self.confirm_leadership().await?;
        tokio::time::timeout_at(deadline, self.verify_last_replica(node))
            .await
            .map_err(|_| StoreError::Unavailable)??;
        loop {
            self.confirm_leadership().await?;
            let record_count = self.state.lock().primary.count_dependent_records(node);
            if record_count == Some(0) || Instant::now() >= deadline {
                return record_count.ok_or(StoreError::Unavailable);
            }
            sleep(Duration::from_millis(200)).await;
        }
    }

    /// If only one disk remains without `departing_node`, makes it read every part. A damaged one is then copied again.
    async fn verify_last_replica(&self, departing_node: NodeId) -> Result<(), StoreError> {
        let mut sessions = self.state.lock().sessions.clone();
        let is_running = sessions.remove(&departing_node).is_some();
        let Some((node, session)) = sessions.pop_first().filter(|_| is_running && sessions.is_empty()) else {
            return Ok(());
        };
        for record in self.select_records(|_| true) {
            for part in record.iter_parts() {
                let reply = session.try_call(Call::VerifyPart(part.hash)).await.ok_or(StoreError::Unavailable)?;
                if !matches!(reply, Reply::Part(Some(_))) {
                    self.update_session(&session, |state| {
                        state.primary.handle_damage(node, |held| held.iter_parts().any(|each| each == part))
                    });
                }
            }
        }
        Ok(())
    }

    pub(crate) fn advance_time(&self, replica_set: ReplicaSet) {
        self.update_state(|state| {
            state.primary.handle_replica_set(self.start_time.elapsed(), replica_set);
            state.primary.handle_tick(self.start_time.elapsed());
        });
    }

    pub(crate) fn purge_records(&self, unix_seconds: u64) {
        self.update_state(|state| state.primary.purge_records(unix_seconds));
    }

    pub(crate) async fn run_session(&self, mut connection: Connection) -> io::Result<()> {
        let (node, records) = (connection.get_peer(), receive_records(&mut connection).await?);
        let (calls, call_queue) = mpsc::unbounded_channel();
        let session = SessionHandle { calls, replacement: self.end.child_token() };
        self.update_state(|state| {
            state.sessions.insert(node, session.clone()).inspect(|earlier| earlier.replacement.cancel());
            state.primary.handle_session(self.start_time.elapsed(), node, records);
        });
        let result = tokio::select! {
            () = session.replacement.cancelled() => Ok(()),
            () = self.run_commands(node, &session) => Ok(()),
            result = exchange_calls(connection, call_queue) => result,
        };
        self.update_session(&session, |state| {
            state.sessions.remove(&node);
            state.primary.handle_disconnection(self.start_time.elapsed(), node);
        });
        result
    }

    async fn run_commands(&self, node: NodeId, session: &SessionHandle) {
        let (mut changes, mut commands) = (self.watch_changes(), FuturesUnordered::new());
        loop {
            {
                let primary = &mut self.state.lock().primary;
                while let Some(command) =
                    (!session.replacement.is_cancelled()).then(|| primary.poll_command(node)).flatten()
                {
                    commands.push(self.run_command(node, session, command));
                }
            }
            tokio::select! {
                Some(()) = commands.next() => {}
                _ = changes.changed() => {}
            }
        }
    }

    async fn run_command(&self, node: NodeId, session: &SessionHandle, command: Command) {
        let (id, reply) = match command {
            Command::Ping(round) => {
                session.send_call(Call::Ping).await;
                return self.update_session(session, |state| state.primary.handle_pong(node, round));
            }
            Command::Store(record) => (record.id, self.copy_record(session, record).await),
            Command::Remove(id, version) => (id, session.send_call(Call::Remove(id, version)).await),
        };
        self.update_session(session, |state| match reply {
            Reply::Holding(record) => {
                let held_version = record.as_ref().filter(|_| node == self.node).map(|record| record.version);
                if state.leases.get(&id).is_some_and(|(version, _)| held_version >= Some(*version)) {
                    state.leases.remove(&id);
                }
                state.primary.handle_holding(node, id, record);
            }
            Reply::Failed(reason) => state.primary.handle_failure(self.start_time.elapsed(), node, id, reason),
            _ => state.primary.handle_failure(self.start_time.elapsed(), node, id, "a part is unreadable".into()),
        });
    }

    async fn copy_record(&self, session: &SessionHandle, record: Arc<Record>) -> Reply {
        let _lease = self.disk.lease_parts(record.iter_parts());
        let parts = match session.send_call(Call::Store(record.clone())).await {
            Reply::MissingParts(parts) => parts,
            reply => return reply,
        };
        for part in parts {
            // The next command stores the version that has replaced this one.
            let is_replaced = self.state.lock().primary.get_latest(record.id).is_none_or(|latest| latest.is_deleted());
            let file = if is_replaced { Err(StoreError::PartMissing) } else { self.read_part_file(part).await };
            let Ok(file) = file else { break };
            if let reply @ Reply::Failed(_) = session.send_call(Call::WritePart(record.id, file.into())).await {
                return reply;
            }
        }
        session.send_call(Call::Store(record)).await
    }

    async fn read_part_file(&self, part: Part) -> Result<Vec<u8>, StoreError> {
        let mut file = access_disk(&self.disk, move |disk| disk.read_part(part.hash)).await;
        let mut sessions = if file.is_some() { Vec::new() } else { Vec::from_iter(self.state.lock().sessions.clone()) };
        sessions.sort_by_key(|(node, _)| *node != self.node);
        for (node, session) in sessions {
            match session.replacement.run_until_cancelled(session.try_call(Call::ReadPart(part.hash))).await.flatten() {
                Some(Reply::Part(Some(bytes))) => {
                    file = Some(bytes.into_vec());
                    break;
                }
                Some(_) => self.update_session(&session, |state| {
                    state.primary.handle_damage(node, |record| record.iter_parts().any(|each| each == part));
                }),
                None => {}
            }
        }
        file.ok_or(StoreError::PartMissing)
    }

    async fn confirm_leadership(&self) -> Result<(), StoreError> {
        let round = self.update_state(|state| state.primary.start_round());
        self.wait_for_result(QUORUM_TIMEOUT, |state| state.primary.is_round_confirmed(round).then_some(())).await
    }

    fn propose_record(&self, state: &mut State, record: Record) -> Version {
        let record = state.primary.propose_record(record);
        state.leases.insert(record.id, (record.version, self.disk.lease_parts(record.iter_parts())));
        record.version
    }

    async fn wait_for_confirmation(
        &self,
        id: JobId,
        version: Version,
        max_wait: Duration,
    ) -> Result<Arc<Record>, StoreError> {
        let get_outcome = |state: &mut State| match state.primary.get_confirmed(id) {
            Some(record) if record.version >= version => Some(Ok(record.clone())),
            // The first attempt of a deletion makes room for the second.
            _ if version.rank == crate::Rank::Deleted => None,
            _ => state.primary.find_refusal(id).map(|reason| Err(StoreError::DiskFailed(reason.to_owned()))),
        };
        self.wait_for_result(max_wait, get_outcome).await?
    }

    /// Calls `get_result` after each change while the primary is ready.
    async fn wait_for_result<T>(
        &self,
        max_wait: Duration,
        get_result: impl Fn(&mut State) -> Option<T>,
    ) -> Result<T, StoreError> {
        let mut changes = self.watch_changes();
        let wait_for_result = async {
            loop {
                if let Some(result) = Some(self.state.lock())
                    .filter(|state| state.primary.is_ready())
                    .and_then(|mut state| get_result(&mut state))
                {
                    return result;
                }
                _ = changes.changed().await;
            }
        };
        self.end
            .run_until_cancelled(timeout(max_wait, wait_for_result))
            .await
            .and_then(Result::ok)
            .ok_or(StoreError::Unavailable)
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let result = update(&mut self.state.lock());
        self.changes.send_replace(());
        result
    }

    fn update_session(&self, session: &SessionHandle, update: impl FnOnce(&mut State)) {
        self.update_state(|state| {
            if !session.replacement.is_cancelled() {
                update(state);
            }
        });
    }
}

impl SessionHandle {
    /// `None` if the session has ended.
    async fn try_call(&self, call: Call) -> Option<Reply> {
        let (sender, reply) = oneshot::channel();
        self.calls.send((call, sender)).ok()?;
        reply.await.ok()
    }

    /// For the session's own commands, which end with it.
    async fn send_call(&self, call: Call) -> Reply {
        match self.try_call(call).await {
            Some(reply) => reply,
            None => std::future::pending().await,
        }
    }
}

/// Deletes a record when it is dropped.
struct DeletionGuard<'a>(Option<(&'a JobStore, JobId)>);

impl DeletionGuard<'_> {
    fn disarm(mut self) {
        self.0 = None;
    }
}

impl Drop for DeletionGuard<'_> {
    fn drop(&mut self) {
        if let Some((store, id)) = self.0 {
            store.update_state(|state| {
                let deletion = state.primary.get_latest(id).map(|record| record.build_deletion());
                deletion.map(|deletion| store.propose_record(state, deletion))
            });
        }
    }
}

async fn exchange_calls(
    mut connection: Connection,
    mut calls: mpsc::UnboundedReceiver<(Call, oneshot::Sender<Reply>)>,
) -> io::Result<()> {
    loop {
        let (call, sender) = tokio::select! {
            Some(call) = calls.recv() => call,
            () = sleep(HEARTBEAT_INTERVAL) => (Call::Ping, oneshot::channel().0),
            // An idle replica sends nothing, so it has closed the connection.
            result = connection.read_u8() => return result.map(drop),
        };
        send_message(&mut connection, &call).await?;
        _ = sender.send(receive_message(&mut connection).await?);
    }
}

fn convert_disk_error(error: io::Error) -> StoreError {
    StoreError::DiskFailed(error.kind().to_string())
}
