//! Discovery, gossip and link probing. This crate knows nothing about models.

mod contacts;
mod discovery;
mod driver;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod interfaces;
mod member;
mod pairing;
mod probe;
pub mod swim;

pub use contacts::has_always_been_alone;
pub use discovery::list_clusters;
pub use member::*;
pub use pairing::{PairingError, wait_for_approval};
pub use probe::{HopError, Reachability, Reception, SMALL_CLUSTER_SIZE};

use contacts::RememberedPeers;
use discovery::{Discovery, DiscoverySocket, DiscoveryState};
use driver::Driver;
use layerpool_transport::{PairingCode, Service, Transport};
use layerpool_types::{LinkEstimate, NodeFacts, NodeId};
use probe::{AccessProber, Prober};
use std::{io, net::SocketAddr, path::PathBuf, sync::Arc};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

#[derive(Clone, Debug, Default)]
pub struct MembershipConfig {
    /// Whether to use mDNS. A node that listens on loopback never does.
    pub is_discovery_enabled: bool,
    /// Whether this process created the cluster.
    pub is_founder: bool,
    /// `HOST:PORT` of nodes to contact.
    pub peers: Vec<String>,
    /// The addresses in the join code.
    pub hints: Vec<SocketAddr>,
    /// Where peers are remembered across restarts.
    pub data_directory: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MembershipCounters {
    /// Transfers that this node started, each in one direction.
    pub probe_count: u64,
    pub probe_bytes_sent: u64,
    pub gossip_bytes_sent: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("another running node uses a copy of this data directory; delete this copy and join again")]
pub struct DuplicateNodeError;

/// A handle on the running membership tasks, which end when the last clone is dropped.
#[derive(Clone)]
pub struct Membership {
    driver: Arc<Driver>,
    prober: Arc<Prober>,
    discovery: Arc<DiscoveryState>,
    uses_discovery: bool,
    _tasks: Arc<JoinSet<()>>,
}

impl Membership {
    /// Must be called within a tokio runtime.
    pub fn start_service(transport: Transport, config: MembershipConfig, facts: NodeFacts) -> io::Result<Self> {
        let mut tasks = JoinSet::new();
        let (ping_sender, ping_samples) = mpsc::channel(64);
        let driver = Driver::start_tasks(transport.clone(), facts, ping_sender, &mut tasks);
        let remembered = config.data_directory.as_deref().map(RememberedPeers::load_from_directory).unwrap_or_default();
        tasks.spawn(contacts::detect_duplicate(driver.clone(), remembered.clone()));
        if let Some(data_directory) = &config.data_directory {
            tasks.spawn(contacts::remember_peers(driver.clone(), data_directory.clone(), remembered.clone()));
        }
        let (interface_sender, interfaces) = watch::channel(transport.list_interfaces());
        tasks.spawn(interfaces::follow_interfaces(driver.clone(), interface_sender));

        let (discovered, discovered_receiver) = mpsc::channel(4);
        let discovery = Arc::<DiscoveryState>::default();
        let uses_discovery = config.is_discovery_enabled && !transport.get_local_address().ip().is_loopback();
        if uses_discovery {
            let socket = DiscoverySocket::bind_multicast_port().map_err(|error| {
                io::Error::new(error.kind(), format!("cannot open the mDNS port, which --no-discovery avoids: {error}"))
            })?;
            let known_cluster_size = remembered.cluster_size.max(config.is_founder.into());
            let (driver, state) = (driver.clone(), discovery.clone());
            tasks.spawn(
                Discovery { state, driver, socket, interfaces, discovered, known_cluster_size }.run_event_loop(),
            );
        }
        tasks.spawn(contacts::contact_peers(driver.clone(), config, remembered, discovered_receiver));

        let prober = Arc::new(Prober::new(driver.clone(), uses_discovery.then(|| discovery.clone())));
        tasks.spawn(prober.clone().serve_requests());
        tasks.spawn(AccessProber::new(prober.clone(), ping_samples).run_event_loop());
        Ok(Self { driver, prober, discovery, uses_discovery, _tasks: Arc::new(tasks) })
    }

    /// Edits this node's facts. Changes are merged and published at a bounded rate, so frequent calls are cheap.
    pub fn update_facts(&self, update: impl FnOnce(&mut NodeFacts)) {
        self.driver.update_local_member(|member| update(Arc::make_mut(&mut member.facts)));
    }

    pub fn watch_members(&self) -> watch::Receiver<Arc<MemberMap>> {
        self.driver.members.subscribe()
    }

    /// Ignored unless `beacon` is the highest seen.
    pub fn set_beacon(&self, beacon: Beacon) {
        self.driver.call_swim(|swim, _| swim.set_beacon(beacon));
    }

    pub fn watch_beacon(&self) -> watch::Receiver<Beacon> {
        self.driver.beacon.subscribe()
    }

    /// Has `from` connect to `to` and measures that direction, which occupies the path for 15 ms on a cable and up to
    /// 400 ms on Wi-Fi. The caller limits how often.
    pub async fn measure_hop(&self, from: NodeId, to: NodeId) -> Result<LinkEstimate, HopError> {
        self.prober.measure_hop(from, to).await
    }

    /// Checks that bulk data passes in both directions on a connection from `from` to `to`. Checks may run concurrently.
    pub async fn check_path(&self, from: NodeId, to: NodeId) -> Result<(), HopError> {
        self.prober.check_path(from, to).await
    }

    /// Tests TCP, UDP and multicast in both directions. Fails if this node cannot connect to `peer`.
    pub async fn test_reachability(&self, peer: NodeId) -> io::Result<Reachability> {
        self.prober.test_reachability(peer).await
    }

    /// While this node has never met another member, why its latest attempt at each contact failed.
    pub fn list_contact_errors(&self) -> std::collections::BTreeSet<String> {
        let is_alone = self.driver.members.borrow().len() == 1;
        self.driver.contact_errors.lock().iter().filter(|_| is_alone).map(|(_, error)| error.clone()).collect()
    }

    /// The names, sorted and unauthenticated, of the machines on the LAN that wait for approval.
    pub fn list_pairing_requests(&self) -> Vec<String> {
        let observations = self.discovery.observations.borrow();
        let names = observations.list_candidates().map(|candidate| candidate.name.clone());
        names.collect::<std::collections::BTreeSet<_>>().into_iter().collect()
    }

    /// Admits the waiting machine that shows `code`, and returns its name.
    pub async fn approve_pairing(&self, code: PairingCode) -> Result<String, PairingError> {
        let join_code = self.driver.transport.create_join_code();
        let interfaces = self.driver.transport.list_interfaces();
        pairing::approve_candidate(self.discovery.observations.subscribe(), code, &join_code, &interfaces).await
    }

    /// Answers mDNS queries for `name` with this machine's address while `rank` is `Some`, unless a node of a lower
    /// rank does. Returns `false`, and does nothing, if this node does not use discovery.
    pub fn serve_host_name(&self, name: String, mut rank: watch::Receiver<Option<u32>>) -> bool {
        if self.uses_discovery {
            let transport = self.driver.transport.clone();
            tokio::spawn(async move {
                while rank.wait_for(Option::is_some).await.is_ok() {
                    if let Err(error) = discovery::answer_queries(&name, &transport, &mut rank).await {
                        return tracing::warn!("cannot answer for {name}: {error}");
                    }
                }
            });
        }
        self.uses_discovery
    }

    pub fn get_counters(&self) -> MembershipCounters {
        MembershipCounters {
            probe_count: self.prober.get_probe_count(),
            probe_bytes_sent: self.driver.transport.get_traffic(Service::Probe).sent_bytes,
            gossip_bytes_sent: self.driver.transport.get_traffic(Service::Gossip).sent_bytes,
        }
    }

    /// Returns once an older running process is found to have this node's identity. This process must then exit.
    pub async fn wait_for_duplicate(&self) -> DuplicateNodeError {
        // `self` keeps the sender alive, so the wait cannot fail.
        let _ = self.driver.is_duplicate.subscribe().wait_for(|is_duplicate| *is_duplicate).await;
        DuplicateNodeError
    }
}
