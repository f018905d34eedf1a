//! One node's part in the store: a replica while it is needed, and the primary while it leads.

use crate::disk::{Disk, access_disk};
use crate::members::{Leadership, MemberFacts, ReplicaSet};
use crate::record::Term;
use crate::replica::{receive_message, send_message, serve_session};
use crate::store::{JobStore, StoreError};
use layerpool_transport::{Connection, Service, Transport};
use layerpool_types::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use tokio::sync::{Mutex, mpsc, watch};
use tokio::time::{Instant, sleep, timeout};

const TICK_INTERVAL: Duration = Duration::from_secs(1);
const RECONNECT_DELAY: Duration = Duration::from_millis(250);
const PURGE_INTERVAL: Duration = Duration::from_secs(600);
/// After a restart of all machines, some start this much later than others.
const STARTUP_PERIOD: Duration = Duration::from_secs(10);
/// It covers an election.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a departure waits for other disks to get the records. It is below the timeout of a message.
const COPY_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_DEPARTURE_ATTEMPT_COUNT: usize = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClusterView {
    /// The latest that this node knows. A primary whose replicas have turned to another confirms nothing.
    pub leadership: Option<Leadership>,
    pub members: BTreeMap<NodeId, MemberFacts>,
}

/// The first message of a connection to the primary, after its term. The reply says whether that node leads in the term.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Purpose {
    Session,
    /// The connection then belongs to the caller of `accept_request`.
    Request,
    /// Answered by the result of `JobStore::wait_for_copies`.
    Departure(NodeId),
}

pub struct JobService {
    transport: Transport,
    disk: Arc<Disk>,
    views: watch::Receiver<ClusterView>,
    store: watch::Sender<Option<Arc<JobStore>>>,
    /// As `MemberFacts::has_jobs`. A cluster without jobs has no sessions and no timers.
    has_jobs: watch::Sender<bool>,
    requests: Mutex<mpsc::Receiver<Connection>>,
}

impl JobService {
    /// Its tasks run until the runtime ends.
    pub fn start_service(disk: Arc<Disk>, transport: Transport, views: watch::Receiver<ClusterView>) -> Arc<Self> {
        let (request_sender, requests) = mpsc::channel(1);
        let has_jobs = watch::Sender::new(disk.has_records());
        let service = Arc::new(Self {
            transport,
            disk,
            views,
            store: watch::Sender::default(),
            has_jobs,
            requests: requests.into(),
        });
        tokio::spawn(service.clone().accept_connections(request_sender));
        tokio::spawn(service.clone().run_primary());
        tokio::spawn(service.clone().run_replica());
        tokio::spawn(service.clone().delete_unused_files());
        service
    }

    /// Has a store while this node is the primary.
    pub fn watch_store(&self) -> watch::Receiver<Option<Arc<JobStore>>> {
        self.store.subscribe()
    }

    /// The value that this node must announce.
    pub fn watch_has_jobs(&self) -> watch::Receiver<bool> {
        self.has_jobs.subscribe()
    }

    /// Returns a connection whose other end `accept_request` returns on the primary, and a future that ends with its term.
    pub async fn open_request(&self) -> Result<(Connection, impl Future<Output = ()> + use<>), StoreError> {
        let (connection, leadership) = self.connect_to_primary(Purpose::Request).await?;
        let mut views = self.views.clone();
        Ok((connection, async move { _ = views.wait_for(|view| view.leadership != Some(leadership)).await.is_ok() }))
    }

    pub async fn accept_request(&self) -> Option<Connection> {
        self.requests.lock().await.recv().await
    }

    /// Waits until other disks have the records of `node`, and returns how many they still lack after a timeout.
    pub async fn wait_for_copies(&self, node: NodeId) -> Result<usize, StoreError> {
        let may_have_records = match node == self.transport.get_node_id() {
            true => self.disk.has_records(),
            false => *self.has_jobs.borrow() || self.views.borrow().members.values().any(|facts| facts.has_jobs),
        };
        if !may_have_records {
            return Ok(0);
        }
        // A departing leader hands its role to another node meanwhile.
        for _ in 0..MAX_DEPARTURE_ATTEMPT_COUNT {
            let (mut connection, _) = self.connect_to_primary(Purpose::Departure(node)).await?;
            if let Ok(Some(record_count)) = receive_message(&mut connection).await {
                return Ok(record_count);
            }
        }
        Err(StoreError::Unavailable)
    }

    async fn connect_to_primary(&self, purpose: Purpose) -> Result<(Connection, Leadership), StoreError> {
        let connect_with_retries = async {
            loop {
                let (mut views, leadership) = (self.views.clone(), self.views.borrow().leadership);
                if let Some(leadership) = leadership {
                    tokio::select! {
                        result = self.connect_once(leadership, purpose) => if let Ok(connection) = result {
                            return (connection, leadership);
                        },
                        _ = views.wait_for(|view| view.leadership != Some(leadership)) => {}
                    }
                }
                sleep(RECONNECT_DELAY).await;
            }
        };
        timeout(CONNECT_TIMEOUT, connect_with_retries).await.map_err(|_| StoreError::Unavailable)
    }

    async fn connect_once(&self, Leadership { node, term }: Leadership, purpose: Purpose) -> io::Result<Connection> {
        let mut connection = self.transport.connect_to_node(node, Service::Jobs).await.map_err(io::Error::other)?;
        send_message(&mut connection, &(term, purpose)).await?;
        let is_primary: bool = receive_message(&mut connection).await?;
        is_primary.then_some(connection).ok_or_else(|| io::Error::other("the node does not lead in this term"))
    }

    async fn accept_connections(self: Arc<Self>, requests: mpsc::Sender<Connection>) {
        let mut connections = self.transport.listen_for_service(Service::Jobs);
        while let Some(connection) = connections.recv().await {
            tokio::spawn(self.clone().serve_connection(connection, requests.clone()));
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        mut connection: Connection,
        requests: mpsc::Sender<Connection>,
    ) -> io::Result<()> {
        let (term, purpose): (Term, Purpose) = receive_message(&mut connection).await?;
        let store = self.store.borrow().clone().filter(|store| store.term == term);
        send_message(&mut connection, &store.is_some()).await?;
        let Some(store) = store else { return Ok(()) };
        self.announce_jobs();
        match purpose {
            Purpose::Session => store.run_session(connection).await,
            Purpose::Request => requests.send(connection).await.map_err(|_| io::ErrorKind::BrokenPipe.into()),
            Purpose::Departure(node) => {
                send_message(&mut connection, &store.wait_for_copies(node, COPY_TIMEOUT).await.ok()).await
            }
        }
    }

    async fn run_primary(self: Arc<Self>) -> Result<(), watch::error::RecvError> {
        let (node, start_time) = (self.transport.get_node_id(), Instant::now());
        let (mut views, mut has_jobs) = (self.views.clone(), self.has_jobs.subscribe());
        loop {
            let term = views.borrow_and_update().leadership.filter(|each| each.node == node).map(|each| each.term);
            if self.store.borrow().as_ref().map(|store| store.term) != term {
                let store = term.map(|term| JobStore::new(node, term, self.disk.clone()));
                self.store.send_replace(store).inspect(|earlier| earlier.end.cancel());
            }
            let store = self.store.borrow().clone().filter(|_| *has_jobs.borrow_and_update());
            if let Some(store) = &store {
                store.advance_time(ReplicaSet::new(
                    node,
                    &views.borrow().members,
                    start_time.elapsed() < STARTUP_PERIOD,
                ));
            }
            tokio::select! {
                result = views.changed() => result?,
                result = has_jobs.changed() => result?,
                () = sleep(TICK_INTERVAL), if store.is_some() => {}
            }
        }
    }

    async fn run_replica(self: Arc<Self>) -> Result<(), watch::error::RecvError> {
        let (node, mut views, mut has_jobs) =
            (self.transport.get_node_id(), self.views.clone(), self.has_jobs.subscribe());
        loop {
            let is_needed = |view: &ClusterView, leader: NodeId| {
                let is_target = || ReplicaSet::new(leader, &view.members, false).targets.contains(&node);
                *self.has_jobs.borrow() || view.members.get(&leader).is_some_and(|facts| facts.has_jobs) && is_target()
            };
            let leadership = Some(views.borrow_and_update())
                .and_then(|view| view.leadership.filter(|each| is_needed(&view, each.node)));
            let Some(leadership) = leadership else {
                tokio::select! {
                    result = views.changed() => result?,
                    result = has_jobs.changed() => result?,
                }
                continue;
            };
            let run_session = async {
                let mut connection = self.connect_once(leadership, Purpose::Session).await?;
                self.announce_jobs();
                serve_session(&self.disk, &mut connection).await
            };
            tokio::select! {
                result = run_session => tracing::debug!("the session with the primary of the jobs has ended: {result:?}"),
                result = views.wait_for(|view| view.leadership != Some(leadership)) => drop(result?),
            }
            sleep(RECONNECT_DELAY).await;
        }
    }

    fn announce_jobs(&self) {
        self.has_jobs.send_if_modified(|has_jobs| !std::mem::replace(has_jobs, true));
    }

    async fn delete_unused_files(self: Arc<Self>) {
        _ = self.has_jobs.subscribe().wait_for(|has_jobs| *has_jobs).await.is_ok();
        let mut purge_timer = tokio::time::interval(PURGE_INTERVAL);
        loop {
            tokio::select! {
                () = self.disk.releases.notified() => access_disk(&self.disk, Disk::sweep_parts).await,
                _ = purge_timer.tick() => {
                    let unix_seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
                    self.store.borrow().iter().for_each(|store| store.purge_records(unix_seconds));
                    access_disk(&self.disk, move |disk| disk.purge_records(unix_seconds)).await;
                }
            }
        }
    }
}
