//! Runs [`Swim`] over a [`Transport`].

use crate::swim::{Output, Route, START_ID_RANDOM_BIT_COUNT, Swim, SyncMessage};
use crate::{AccessLink, Beacon, Member, MemberMap, MemberState};
use layerpool_transport::{Connection, Service, Transport, read_message, write_message};
use layerpool_types::{NodeFacts, NodeId};
use parking_lot::Mutex;
use std::time::{Duration, SystemTime};
use std::{io, sync::Arc};
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

const SYNC_TIMEOUT: Duration = Duration::from_secs(15);
const SYNC_PAUSE_FACTOR: u32 = 16;
const MAX_SYNC_PAUSE: Duration = Duration::from_secs(6);
const MAX_SYNC_MESSAGE_BYTES: usize = 8 << 20;
const MAX_INCOMING_SYNC_COUNT: usize = 32;
const MAX_OUTGOING_SYNC_COUNT: usize = 3;

/// A member's answer to a gossip probe. The round trip is `None` if the first ping was lost.
pub(crate) type PingSample = (NodeId, Option<Duration>);

pub(crate) struct Driver {
    pub transport: Transport,
    pub members: watch::Sender<Arc<MemberMap>>,
    pub beacon: watch::Sender<Beacon>,
    pub is_duplicate: watch::Sender<bool>,
    /// Why the latest attempts at first contacts failed, newest first.
    pub contact_errors: Mutex<Vec<(crate::contacts::Contact, String)>>,
    swim: Mutex<Swim>,
    earliest_sync_time: Mutex<Instant>,
    deadline_changed: Notify,
    members_changed: Notify,
    sync_requests: mpsc::Sender<NodeId>,
    ping_samples: mpsc::Sender<PingSample>,
}

impl Driver {
    pub fn start_tasks(
        transport: Transport,
        facts: NodeFacts,
        ping_samples: mpsc::Sender<PingSample>,
        tasks: &mut JoinSet<()>,
    ) -> Arc<Self> {
        // Later processes get higher ids, which decides between two copies of a data directory.
        let milliseconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let member = Member {
            state: MemberState::Alive,
            start_id: milliseconds << START_ID_RANDOM_BIT_COUNT | rand::random_range(0..1 << START_ID_RANDOM_BIT_COUNT),
            facts: facts.into(),
            addresses: transport.list_local_addresses().into(),
            link: AccessLink::default(),
        };
        transport.replace_replay_id(member.start_id);
        let swim = Swim::new(transport.get_clock().get_time(), transport.get_node_id(), member, rand::random());
        let (sync_requests, sync_receiver) = mpsc::channel(1);
        let driver = Arc::new(Self {
            transport,
            members: watch::Sender::new(swim.build_member_map().into()),
            beacon: watch::Sender::default(),
            is_duplicate: watch::Sender::default(),
            contact_errors: Mutex::default(),
            swim: Mutex::new(swim),
            earliest_sync_time: Mutex::new(Instant::now()),
            deadline_changed: Notify::new(),
            members_changed: Notify::new(),
            sync_requests,
            ping_samples,
        });
        tasks.spawn(driver.clone().run_protocol());
        tasks.spawn(driver.clone().run_syncs(sync_receiver));
        tasks.spawn(driver.clone().publish_members());
        tasks.spawn(driver.clone().remove_revoked_members());
        driver
    }

    pub fn count_live(&self) -> usize {
        self.swim.lock().count_live()
    }

    pub fn is_live(&self, node: NodeId) -> bool {
        self.swim.lock().get_member(node).is_some_and(|member| member.state != MemberState::Dead)
    }

    pub fn update_local_member(&self, update: impl FnOnce(&mut Member)) {
        self.call_swim(|swim, now| swim.update_local_member(now, update));
    }

    /// Runs `call` on the state machine and carries out its outputs.
    pub fn call_swim<T>(&self, call: impl FnOnce(&mut Swim, Duration) -> T) -> T {
        let mut swim = self.swim.lock();
        let previous_deadline = swim.poll_timeout();
        let result = call(&mut swim, self.transport.get_clock().get_time());
        while let Some(output) = swim.poll_output() {
            self.handle_output(&swim, output);
        }
        if swim.poll_timeout() < previous_deadline {
            self.deadline_changed.notify_one();
        }
        result
    }

    fn handle_output(&self, swim: &Swim, output: Output) {
        match output {
            Output::Send { recipient, route, message } => {
                let payload = postcard::to_stdvec(&message).expect("plain data always serializes");
                let send = |address| self.transport.send_datagram_to(recipient, address, Service::Gossip, &payload);
                match route {
                    Route::BestPath | Route::AllPaths => {
                        let path_count = if matches!(route, Route::BestPath) { 1 } else { usize::MAX };
                        self.transport
                            .list_paths(recipient)
                            .iter()
                            .take(path_count)
                            .for_each(|path| send(path.destination))
                    }
                    Route::Address(address) => send(address),
                }
            }
            Output::Sync(peer) => drop(self.sync_requests.try_send(peer)),
            Output::MemberChanged(node) => {
                let addresses = swim.get_member(node).map(|member| member.addresses.to_vec());
                self.transport.set_addresses(node, addresses.unwrap_or_default());
                if let Some(member) = swim.get_member(node) {
                    self.transport.set_peer_replay_id(node, member.start_id);
                }
                self.members_changed.notify_one();
            }
            Output::MemberDied(node, evidence) => {
                let name = swim.get_member(node).map(|member| &member.facts.name);
                tracing::info!(?evidence, name, "a member is dead");
            }
            Output::BeaconChanged(beacon) => drop(self.beacon.send_replace(beacon)),
            Output::ProbeAnswered { peer, round_trip } => drop(self.ping_samples.try_send((peer, round_trip))),
            Output::DuplicateDetected => drop(self.is_duplicate.send_replace(true)),
        }
    }

    async fn run_protocol(self: Arc<Self>) {
        let mut datagrams = self.transport.listen_datagrams(Service::Gossip);
        loop {
            let deadline = self.swim.lock().poll_timeout();
            tokio::select! {
                Some(datagram) = datagrams.recv() => {
                    if let Ok(message) = postcard::from_bytes(&datagram.payload) {
                        self.call_swim(|swim, now| swim.handle_message(now, datagram.sender, datagram.source_address, message));
                    }
                }
                () = self.transport.get_clock().sleep_until_time(deadline) => self.call_swim(Swim::handle_timeout),
                () = self.deadline_changed.notified() => {}
            }
        }
    }

    /// Each publication copies the map and wakes its readers, so the interval grows with the cluster.
    async fn publish_members(self: Arc<Self>) {
        loop {
            self.members_changed.notified().await;
            let members = self.swim.lock().build_member_map();
            let interval = Duration::from_micros(10_000 + 1000 * members.len() as u64);
            self.members.send_replace(members.into());
            sleep(interval).await;
        }
    }

    async fn remove_revoked_members(self: Arc<Self>) {
        let mut admission = self.transport.watch_admission();
        loop {
            let revoked = admission.borrow_and_update().revoked.clone();
            self.call_swim(|swim, _| swim.set_revoked(revoked));
            if admission.changed().await.is_err() {
                return;
            }
        }
    }

    async fn run_syncs(self: Arc<Self>, mut requests: mpsc::Receiver<NodeId>) {
        let mut connections = self.transport.listen_for_service(Service::Gossip);
        let (mut incoming, mut outgoing) = (JoinSet::new(), JoinSet::new());
        loop {
            let driver = self.clone();
            let result = tokio::select! {
                Some(connection) = connections.recv(), if incoming.len() < MAX_INCOMING_SYNC_COUNT => {
                    incoming.spawn(async move { driver.exchange_state(connection, None).await });
                    continue;
                }
                Some(peer) = requests.recv(), if outgoing.len() < MAX_OUTGOING_SYNC_COUNT => {
                    outgoing.spawn(async move { driver.run_requested_sync(peer).await });
                    continue;
                }
                Some(result) = incoming.join_next() => result,
                Some(result) = outgoing.join_next() => result,
            };
            if let Ok(Err(error)) = result {
                tracing::debug!(%error, "state exchange failed");
            }
        }
    }

    /// An exchange takes long when the machines or the network are overloaded, and more of them would add to that.
    async fn run_requested_sync(&self, peer: NodeId) -> io::Result<()> {
        let start_time = Instant::now();
        if start_time >= *self.earliest_sync_time.lock() {
            self.start_sync(self.transport.connect_to_node(peer, Service::Gossip).await?).await?;
            *self.earliest_sync_time.lock() = start_time + MAX_SYNC_PAUSE.min(start_time.elapsed() * SYNC_PAUSE_FACTOR);
        }
        Ok(())
    }

    /// Runs a state exchange on a connection that this node opened.
    pub async fn start_sync(&self, connection: Connection) -> io::Result<()> {
        let first_message = self.swim.lock().start_sync();
        self.exchange_state(connection, Some(first_message)).await
    }

    /// `None` on the wire ends the exchange.
    async fn exchange_state(&self, mut connection: Connection, first_message: Option<SyncMessage>) -> io::Result<()> {
        let peer = connection.get_peer();
        let exchange = async {
            if first_message.is_some() {
                write_message(&mut connection, &first_message).await?;
            }
            while let Some(message) = read_message(&mut connection, MAX_SYNC_MESSAGE_BYTES).await? {
                let reply = self.call_swim(|swim, now| swim.handle_sync(now, peer, message));
                write_message(&mut connection, &reply).await?;
                if reply.is_none() {
                    break;
                }
            }
            Ok(())
        };
        timeout(SYNC_TIMEOUT, exchange).await?
    }
}
