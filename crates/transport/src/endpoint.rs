//! The sockets of a node.

use crate::address_book::AddressBook;
use crate::admission::AccessControl;
use crate::connection::TlsStream;
use crate::datagram::{DatagramCipher, OpenedPacket, TransportMessage, has_unknown_token};
use crate::handshake::{Handshaker, Purpose};
use crate::interfaces::unmap_address;
use crate::link_local::{self, is_link_local};
use crate::pending_handshakes::PendingHandshakes;
use crate::service::{Inbox, SERVICE_COUNT};
use crate::tunnel::{Stream, TunnelTable, accept_tunnel, open_tunnel};
use crate::*;
use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use layerpool_platform::read_tcp_path;
use layerpool_types::{ClusterId, NodeId};
use parking_lot::{Mutex, RwLock};
use socket2::{Domain, SockRef, Socket, Type};
use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{io, sync::Arc, sync::Weak};
use tokio::net::{TcpListener, TcpSocket, TcpStream, UdpSocket};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// Covers TCP and TLS, with two retransmissions of a lost SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// An attempt is reported as failed after this long, since its caller may give up before `CONNECT_TIMEOUT`.
const FAILURE_REPORT_DELAY: Duration = Duration::from_secs(3);
/// How long one path is tried alone before the next is tried beside it.
const NEXT_PATH_DELAY: Duration = Duration::from_millis(300);
/// The kernel repeats a lost SYN only after a second, so a second socket connects after this time.
const SECOND_SOCKET_DELAY: Duration = Duration::from_millis(200);
const PATH_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const LISTEN_BACKLOG: u32 = 1024;
/// Holds the bursts in which Wi-Fi delivers a tunnel's packets. Linux lowers it to `net.core.rmem_max`.
const UDP_RECEIVE_BUFFER_BYTES: usize = 2 << 20;
const MAX_HINT_COUNT: usize = 3;
const MAX_INCOMPATIBLE_PEER_COUNT: usize = 32;
const INCOMPATIBLE_PEER_LIFETIME: Duration = Duration::from_secs(120);

/// TCP and UDP on one port. The sockets close when the last clone is dropped; open connections stay.
#[derive(Clone)]
pub struct Transport {
    state: Arc<State>,
    link_sockets: Arc<Mutex<Vec<LinkSockets>>>,
    _tasks: Arc<JoinSet<()>>,
}

type LossPredicate = Box<dyn Fn(NodeId, Duration) -> bool + Send + Sync>;

/// See `link_local.rs`.
struct LinkSockets {
    interface: Interface,
    udp_socket: Arc<UdpSocket>,
    _tasks: JoinSet<()>,
}

struct State {
    node_id: NodeId,
    clock: Clock,
    local_address: SocketAddr,
    handshaker: Handshaker,
    udp_socket: Arc<UdpSocket>,
    /// Weak, because the tasks of those sockets hold this state.
    link_sockets: Weak<Mutex<Vec<LinkSockets>>>,
    /// Opened at first use, and never read.
    interface_sockets: Mutex<Vec<(Interface, std::net::UdpSocket)>>,
    cipher: Mutex<DatagramCipher>,
    book: RwLock<AddressBook>,
    connections: [Inbox<Connection>; SERVICE_COUNT],
    datagrams: [Inbox<Datagram>; SERVICE_COUNT],
    tunnels: TunnelTable,
    is_lossy_path: RwLock<LossPredicate>,
    is_suspected_peer: RwLock<Box<dyn Fn(NodeId) -> bool + Send + Sync>>,
    accepted_connection_count: AtomicU64,
    has_inbound_failure: AtomicBool,
    failures: Inbox<(NodeId, bool)>,
    incompatible_peers: Mutex<VecDeque<(IpAddr, Incompatibility, Instant)>>,
    unknown_sender_address: Mutex<Option<SocketAddr>>,
}

impl Transport {
    /// Listens on `listen_address`. Port 0 picks a port that is free for both protocols.
    pub async fn bind_address(
        identity: Identity,
        cluster_id: ClusterId,
        admission: Admission,
        listen_address: SocketAddr,
    ) -> io::Result<Self> {
        let (listener, udp_socket) = bind_sockets(listen_address)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {listen_address}: {error}")))?;
        udp_socket.writable().await?;
        let link_sockets = Arc::default();
        let state = Arc::new(State {
            node_id: identity.get_node_id(),
            clock: Clock::start_now(),
            local_address: listener.local_addr()?,
            handshaker: Handshaker::new(&identity, AccessControl::new(cluster_id, admission))?,
            udp_socket: udp_socket.into(),
            link_sockets: Arc::downgrade(&link_sockets),
            interface_sockets: Mutex::default(),
            cipher: Mutex::new(DatagramCipher::new(identity, Instant::now())),
            book: RwLock::default(),
            connections: Default::default(),
            datagrams: Default::default(),
            tunnels: TunnelTable::default(),
            is_lossy_path: RwLock::new(Box::new(|_, _| false)),
            is_suspected_peer: RwLock::new(Box::new(|_| false)),
            accepted_connection_count: AtomicU64::new(0),
            has_inbound_failure: AtomicBool::new(false),
            failures: Inbox::default(),
            incompatible_peers: Mutex::default(),
            unknown_sender_address: Mutex::default(),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(accept_connections(state.clone(), listener, None));
        tasks.spawn(receive_datagrams(state.clone(), state.udp_socket.clone(), None));
        let transport = Self { state, link_sockets, _tasks: Arc::new(tasks) };
        transport.set_interfaces(list_interfaces(listen_address.ip())?);
        Ok(transport)
    }

    /// Fails where `bind_address` would. Dropping the result frees `listen_address` again.
    pub fn reserve_address(listen_address: SocketAddr) -> io::Result<impl Sized> {
        bind_sockets(listen_address)
    }

    pub fn get_node_id(&self) -> NodeId {
        self.state.node_id
    }

    /// It starts when the sockets are bound.
    pub fn get_clock(&self) -> Clock {
        self.state.clock
    }

    pub fn get_cluster_id(&self) -> ClusterId {
        self.get_credentials().cluster_id
    }

    /// With the secret of the last [`Self::set_admission`].
    pub fn get_credentials(&self) -> ClusterCredentials {
        self.state.handshaker.access.get_credentials()
    }

    /// The bound address, whose IP may be unspecified.
    pub fn get_local_address(&self) -> SocketAddr {
        self.state.local_address
    }

    /// The addresses at which others can reach this node, fastest first.
    pub fn list_local_addresses(&self) -> Vec<SocketAddr> {
        let port = self.state.local_address.port();
        self.list_interfaces().iter().map(|interface| SocketAddr::new(interface.address, port)).collect()
    }

    /// The current join code, with this node's addresses as hints.
    pub fn create_join_code(&self) -> JoinCode {
        let mut hints = self.list_local_addresses();
        hints.truncate(MAX_HINT_COUNT);
        JoinCode { credentials: self.get_credentials(), hints }
    }

    /// Takes effect at once, on open connections too.
    pub fn set_admission(&self, admission: Admission) {
        self.state.handshaker.access.set_admission(admission);
    }

    pub fn watch_admission(&self) -> watch::Receiver<Admission> {
        self.state.handshaker.access.watch_admission()
    }

    /// Replaces the addresses of `node`, fastest first. An empty list removes the entry.
    pub fn set_addresses(&self, node: NodeId, addresses: Vec<SocketAddr>) {
        let mut book = self.state.book.write();
        if book.addresses.get(&node) != Some(&addresses) {
            book.path_probes.remove(&node);
        }
        if addresses.is_empty() {
            book.addresses.remove(&node);
        } else {
            book.addresses.insert(node, addresses);
        }
    }

    /// Accepts only datagrams that name `replay_id`, which this node must never have had before. A sender that has not
    /// got it through [`Self::set_peer_replay_id`] needs one more round trip for its first datagram.
    pub fn replace_replay_id(&self, replay_id: u64) {
        self.state.cipher.lock().replace_replay_id(replay_id, Instant::now());
    }

    pub fn set_peer_replay_id(&self, node: NodeId, replay_id: u64) {
        self.state.cipher.lock().set_peer_replay_id(node, replay_id);
    }

    /// New bulk connections use a tunnel if `is_lossy_path` holds for their peer and the round trip of their TCP handshake.
    pub fn set_loss_predicate(&self, is_lossy_path: impl Fn(NodeId, Duration) -> bool + Send + Sync + 'static) {
        *self.state.is_lossy_path.write() = Box::new(is_lossy_path);
    }

    pub fn set_suspicion_predicate(&self, is_suspected_peer: impl Fn(NodeId) -> bool + Send + Sync + 'static) {
        *self.state.is_suspected_peer.write() = Box::new(is_suspected_peer);
    }

    /// Whether other members get no answer from `node`, so that the silence of a connection is not that of its path.
    pub fn is_suspected_peer(&self, node: NodeId) -> bool {
        self.state.is_suspected_peer.read()(node)
    }

    /// Replaces the local interfaces, fastest first.
    pub fn set_interfaces(&self, interfaces: Vec<Interface>) {
        self.state.interface_sockets.lock().retain(|(interface, _)| interfaces.contains(interface));
        self.update_link_sockets(link_local::select_interfaces(&interfaces));
        self.state.book.write().interfaces = interfaces;
    }

    fn update_link_sockets(&self, mut interfaces: Vec<&Interface>) {
        let mut sockets = self.link_sockets.lock();
        sockets.retain(|link| interfaces.contains(&&link.interface));
        interfaces.retain(|interface| sockets.iter().all(|link| link.interface != **interface));
        for interface in interfaces.into_iter().cloned() {
            match link_local::bind_link_sockets(&interface, self.state.local_address.port()) {
                Ok((listener, udp_socket)) => {
                    let (udp_socket, mut tasks) = (Arc::new(udp_socket), JoinSet::new());
                    tasks.spawn(accept_connections(self.state.clone(), listener, Some(interface.clone())));
                    tasks.spawn(receive_datagrams(self.state.clone(), udp_socket.clone(), Some(interface.clone())));
                    sockets.push(LinkSockets { interface, udp_socket, _tasks: tasks });
                }
                Err(error) => tracing::debug!(interface = interface.name, %error, "cannot listen on a link-local link"),
            }
        }
    }

    pub fn list_interfaces(&self) -> Vec<Interface> {
        self.state.book.read().interfaces.clone()
    }

    /// The paths that [`Self::connect_to_node`] tries, in order.
    pub fn list_paths(&self, node: NodeId) -> Vec<Path> {
        if node != self.state.node_id {
            return self.state.book.read().list_paths(node);
        }
        let mut address = self.state.local_address;
        if address.ip().is_unspecified() {
            address.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        vec![address.into()]
    }

    /// Connects to `node`, which may be this one, over the best path that answers. Each path has a timeout of 5 s.
    pub async fn connect_to_node(&self, node: NodeId, service: Service) -> Result<Connection, ConnectError> {
        let report_delay = async {
            sleep(FAILURE_REPORT_DELAY).await;
            self.state.failures.push_item((node, false));
            std::future::pending().await
        };
        let result = tokio::select! {
            result = self.connect_first_path(self.list_paths(node), Some(node), service) => result,
            never = report_delay => never,
        };
        result.unwrap_or(Err(ConnectError::NoAddress(node))).inspect_err(|error| {
            if matches!(error, ConnectError::Io { .. }) {
                self.state.failures.push_item((node, error.is_refusal()));
            }
        })
    }

    /// Yields each node that `connect_to_node` does not reach promptly, and whether its machine has answered that nothing listens.
    pub fn listen_for_failures(&self) -> mpsc::Receiver<(NodeId, bool)> {
        self.state.failures.take_receiver()
    }

    /// Connects to whichever member answers at `address`, as in a first contact.
    pub async fn connect_to_address(&self, address: SocketAddr, service: Service) -> Result<Connection, ConnectError> {
        let paths = match is_link_local(address.ip()) {
            true => self.state.book.read().list_paths_to(&[address]),
            false => vec![address.into()],
        };
        self.connect_first_path(paths, None, service).await.expect("every address has a path")
    }

    /// Returns `None` if `paths` is empty.
    async fn connect_first_path(
        &self,
        paths: Vec<Path>,
        expected: Option<NodeId>,
        service: Service,
    ) -> Option<Result<Connection, ConnectError>> {
        let mut paths = paths.into_iter().peekable();
        let mut attempts = FuturesUnordered::new();
        let mut first_error = None;
        loop {
            attempts.extend(paths.next().map(|path| self.connect_path(path, expected, service)));
            tokio::select! {
                result = attempts.next() => match result {
                    Some(Ok(connection)) => return Some(Ok(connection)),
                    Some(Err(error)) => first_error = first_error.or(Some(error)),
                    None => return first_error.map(Err),
                },
                () = sleep(NEXT_PATH_DELAY), if paths.peek().is_some() => {}
            }
        }
    }

    /// Connects over `path` alone. With `expected` of `None`, any member may answer, as in a first contact.
    pub async fn connect_path(
        &self,
        path: Path,
        expected: Option<NodeId>,
        service: Service,
    ) -> Result<Connection, ConnectError> {
        self.connect_with_tunnel_choice(path, expected, service, None).await
    }

    /// Like [`Self::connect_path`]. If `uses_tunnel` is present, it overrides the loss predicate.
    pub async fn connect_with_tunnel_choice(
        &self,
        path: Path,
        expected: Option<NodeId>,
        service: Service,
        uses_tunnel: Option<bool>,
    ) -> Result<Connection, ConnectError> {
        self.dial_path(path, expected, Purpose { service, is_replacement: false, tunnel_id: None }, uses_tunnel).await
    }

    /// Waits until a better path than that of `connection` leads to its peer, such as a cable that was plugged in, and
    /// returns a connection over it. The caller moves its traffic; the acceptor sees [`Connection::is_replacement`].
    pub fn connect_better_path(&self, connection: &Connection) -> impl Future<Output = Connection> + use<> {
        let (transport, peer, process_id) = (self.clone(), connection.peer, connection.peer_process_id);
        let (source, destination) = (connection.local_address.ip(), connection.peer_address);
        let purpose = Purpose { is_replacement: true, ..connection.purpose };
        let is_current = move |path: &Path| {
            path.destination == destination
                && path.interface.as_ref().is_none_or(|interface| interface.address == source)
        };
        async move {
            loop {
                transport.get_clock().sleep_until_tick(PATH_CHECK_INTERVAL).await;
                for path in transport.list_paths(peer).into_iter().take_while(|path| !is_current(path)) {
                    if let Ok(connection) = transport.dial_path(path, Some(peer), purpose, None).await
                        && connection.peer_process_id == process_id
                    {
                        return connection;
                    }
                }
            }
        }
    }

    /// Whether another process with this node's key answers at `address`.
    pub async fn has_duplicate_at(&self, address: SocketAddr) -> bool {
        let result = self.connect_path(address.into(), Some(self.state.node_id), Service::Gossip).await;
        result.is_ok_and(|connection| connection.peer_process_id != self.state.handshaker.process_id)
    }

    async fn dial_path(
        &self,
        path: Path,
        expected: Option<NodeId>,
        purpose: Purpose,
        uses_tunnel: Option<bool>,
    ) -> Result<Connection, ConnectError> {
        let address = path.destination;
        let attempt = async {
            let start_time = Instant::now();
            let socket = self.connect_socket(&path).await.map_err(|error| ConnectError::Io { address, error })?;
            let round_trip = read_tcp_path(&socket).map_or_else(|| start_time.elapsed(), |path| path.round_trip);
            let is_lossy = |peer| self.state.is_lossy_path.read()(peer, round_trip);
            let needs_tunnel =
                uses_tunnel.unwrap_or_else(|| purpose.service.is_bulk() && expected.is_some_and(is_lossy));
            let purpose = Purpose { tunnel_id: needs_tunnel.then(rand::random), ..purpose };
            let connection = self.state.handshaker.initiate_handshake(socket, address, expected, purpose).await?;
            self.state.move_into_tunnel(connection).await.map_err(|error| ConnectError::Io { address, error })
        };
        let result = timeout(CONNECT_TIMEOUT, Box::pin(attempt)).await;
        let result =
            result.unwrap_or_else(|_| Err(ConnectError::Io { address, error: io::ErrorKind::TimedOut.into() }));
        match &result {
            Ok(connection) => self.state.record_connection(connection, path.interface.as_ref()),
            Err(ConnectError::Incompatible { reason, .. }) => self.record_incompatible_peer(address.ip(), *reason),
            Err(_) => {}
        }
        result
    }

    async fn connect_socket(&self, path: &Path) -> io::Result<TcpStream> {
        tokio::select! {
            biased;
            result = self.open_socket(path) => result,
            Ok(socket) = sleep(SECOND_SOCKET_DELAY).then(|()| self.open_socket(path)) => Ok(socket),
        }
    }

    async fn open_socket(&self, path: &Path) -> io::Result<TcpStream> {
        let socket = create_tcp_socket(path.destination)?;
        let listen_ip = self.state.local_address.ip();
        if let Some(interface) = &path.interface {
            interface.bind_socket(SockRef::from(&socket));
            socket.bind(SocketAddr::new(interface.address, 0))?;
        } else if !(listen_ip.is_unspecified() || listen_ip.is_loopback() && path.destination.ip().is_loopback()) {
            // A node with a specific listen address uses no other interface.
            socket.bind(SocketAddr::new(listen_ip, 0))?;
        }
        socket.connect(path.destination).await
    }

    /// Incoming connections of `service`, including those since binding. A second call closes the first receiver.
    pub fn listen_for_service(&self, service: Service) -> mpsc::Receiver<Connection> {
        self.state.connections[service as usize].take_receiver()
    }

    /// Incoming datagrams of `service`, each at most once. A second call closes the first receiver.
    pub fn listen_datagrams(&self, service: Service) -> mpsc::Receiver<Datagram> {
        self.state.datagrams[service as usize].take_receiver()
    }

    /// Sends on the best path without waiting, and on all paths while that one answers no probe. Like the network, it
    /// drops what cannot be sent.
    ///
    /// # Panics
    /// If `payload` exceeds [`MAX_DATAGRAM_PAYLOAD_BYTES`].
    pub fn send_datagram(&self, node: NodeId, service: Service, payload: &[u8]) {
        let mut paths: Vec<Path> = self.list_paths(node).iter().map(|path| path.destination.into()).collect();
        if let [best_path, _, ..] = &paths[..] {
            let (address, now) = (best_path.destination, Instant::now());
            let mut book = self.state.book.write();
            let probes = book.path_probes.entry(node).or_default();
            let (is_silent, is_probe_due) = (probes.is_silent_address(address, now), probes.start_due_probe(now));
            drop(book);
            if is_probe_due {
                self.state.send_transport_message(node, &paths[..1], &TransportMessage::PathProbe(address));
            }
            if !is_silent {
                paths.truncate(1);
            }
        }
        self.state.send_payload(node, &paths, service, payload);
    }

    /// Sends only on the best path, through its interface even if another has the better route. The source port is
    /// then not this node's, so the receiver must not answer to the source address.
    pub fn send_one_way_datagram(&self, node: NodeId, service: Service, payload: &[u8]) {
        if let Some(path) = self.list_paths(node).first() {
            self.state.send_payload(node, std::slice::from_ref(path), service, payload);
        }
    }

    /// Like [`Self::send_datagram`], to one `address` of `node`.
    pub fn send_datagram_to(&self, node: NodeId, address: SocketAddr, service: Service, payload: &[u8]) {
        self.state.send_payload(node, &[address.into()], service, payload);
    }

    /// The wire version of each member that has shown another one in a handshake of the last two minutes.
    pub fn list_other_versions(&self) -> BTreeMap<NodeId, u8> {
        let mut versions = self.state.handshaker.other_versions.lock();
        versions.retain(|_, (_, time)| time.elapsed() < INCOMPATIBLE_PEER_LIFETIME);
        versions.iter().map(|(node, (version, _))| (*node, *version)).collect()
    }

    /// How often other members have connected to this node since it started.
    pub fn count_accepted_connections(&self) -> u64 {
        self.state.accepted_connection_count.load(Ordering::Relaxed)
    }

    /// A member has failed to connect to this node, so a firewall may have started on either.
    pub fn record_inbound_failure(&self) {
        self.state.has_inbound_failure.store(true, Ordering::Relaxed);
    }

    /// Whether `record_inbound_failure` was called since the last call of this.
    pub fn take_inbound_failure(&self) -> bool {
        self.state.has_inbound_failure.swap(false, Ordering::Relaxed)
    }

    /// The unauthenticated source of the latest datagram that was refused for its token. If this node has missed a
    /// rotation, the sender may be a newer member, which proves that in a handshake.
    pub fn take_unknown_sender_address(&self) -> Option<SocketAddr> {
        self.state.unknown_sender_address.lock().take()
    }

    pub fn get_traffic(&self, service: Service) -> TrafficCounts {
        self.state.handshaker.counters[service as usize].get_counts()
    }

    /// Notes a node that was seen at `address` and cannot be used.
    pub fn record_incompatible_peer(&self, address: IpAddr, reason: Incompatibility) {
        self.state.record_incompatible_peer(address, reason);
    }

    /// Nodes of other clusters, of other wire versions or with invalid credentials, seen in the last two minutes.
    pub fn list_incompatible_peers(&self) -> Vec<(IpAddr, Incompatibility)> {
        let peers = self.state.incompatible_peers.lock();
        let recent = peers.iter().filter(|(_, _, time)| time.elapsed() < INCOMPATIBLE_PEER_LIFETIME);
        recent.map(|&(address, reason, _)| (address, reason)).collect()
    }
}

impl State {
    fn send_payload(&self, node: NodeId, paths: &[Path], service: Service, payload: &[u8]) {
        assert!(payload.len() <= MAX_DATAGRAM_PAYLOAD_BYTES, "datagram payload of {} bytes", payload.len());
        let access = &self.handshaker.access;
        let packet = self.cipher.lock().seal_datagram(access, node, paths, service, payload, Instant::now());
        if let Some(packet) = packet {
            self.send_packet(node, paths, service, &packet);
        }
    }

    fn send_transport_message(&self, node: NodeId, paths: &[Path], message: &TransportMessage) {
        let payload = postcard::to_stdvec(message).expect("plain data always serializes");
        self.send_payload(node, paths, Service::Transport, &payload);
    }

    /// Sends on all paths: nobody may read `source_address`, and its path may have failed in this direction.
    fn send_reply(&self, node: NodeId, source_address: SocketAddr, message: &TransportMessage) {
        let addresses = self.book.read().addresses.get(&node).cloned().unwrap_or_default();
        let addresses = addresses.into_iter().filter(|address| *address != source_address).chain([source_address]);
        self.send_transport_message(node, &Vec::from_iter(addresses.map(Path::from)), message);
    }

    /// The recipient takes the first copy that arrives, and drops the others as replays.
    fn send_packet(&self, node: NodeId, paths: &[Path], service: Service, packet: &[u8]) {
        for path in paths {
            let address = path.destination;
            let result = match &path.interface {
                Some(interface) => self.send_through_interface(interface, packet, address),
                None => self.send_from_own_port(node, packet, address),
            };
            match result {
                Ok(byte_count) => self.handshaker.counters[service as usize].add_sent(byte_count),
                Err(error) => tracing::trace!(%address, %error, "datagram dropped"),
            }
        }
    }

    fn send_from_own_port(&self, node: NodeId, packet: &[u8], address: SocketAddr) -> io::Result<usize> {
        if is_link_local(address.ip())
            && let Some(sockets) = self.link_sockets.upgrade()
        {
            // Unless the node was heard at this address, any link may lead to it.
            let heard_link = self.book.read().links.get(&node).copied().filter(|link| link.1 == address.ip());
            let sockets = sockets.lock();
            let links =
                sockets.iter().filter(|link| heard_link.is_none_or(|(local, _)| local == link.interface.address));
            let results = links.map(|link| SockRef::from(&*link.udp_socket).send_to(packet, &address.into()));
            if let Some(result) = results.reduce(Result::or) {
                return result;
            }
        }
        self.send_through_main_socket(packet, address)
    }

    fn handle_datagram(&self, service: Service, datagram: Datagram) {
        if service != Service::Transport {
            return self.datagrams[service as usize].push_item(datagram);
        }
        match postcard::from_bytes(&datagram.payload) {
            Ok(TransportMessage::PathProbe(address)) => {
                self.send_reply(datagram.sender, datagram.source_address, &TransportMessage::PathProbeReply(address));
            }
            Ok(TransportMessage::PathProbeReply(address)) => {
                self.book.write().path_probes.entry(datagram.sender).or_default().record_reply(address, Instant::now());
            }
            Ok(TransportMessage::Challenge(_)) | Err(_) => {}
        }
    }

    /// Returns `connection` unchanged if its dialer has asked for no tunnel. The tunnel takes the connection's path.
    async fn move_into_tunnel(self: &Arc<Self>, mut connection: Connection) -> io::Result<Connection> {
        let Purpose { service, tunnel_id: Some(tunnel_id), .. } = connection.purpose else { return Ok(connection) };
        let (state, peer) = (self.clone(), connection.peer);
        let path = self.book.read().list_paths(peer).into_iter().find(|path| {
            path.destination.ip() == connection.peer_address.ip()
                && path.interface.as_ref().is_none_or(|interface| interface.address == connection.local_address.ip())
        });
        let send_datagram = move |packet: &[u8]| {
            let Some(path) = &path else { return };
            let result = match &path.interface {
                Some(interface) => state.send_through_interface(interface, packet, path.destination),
                None => state.send_through_main_socket(packet, path.destination),
            };
            state.handshaker.counters[Service::Tunnel as usize].add_sent(result.unwrap_or(0));
        };
        let socket = self.tunnels.open_socket(tunnel_id, Box::new(send_datagram))?;
        let Handshaker { connector, acceptor, .. } = &self.handshaker;
        *connection.stream = match *connection.stream {
            Stream::Left(tcp @ TlsStream::Client(_)) => {
                Box::pin(open_tunnel(tcp, socket, connector.config().clone(), service)).await?
            }
            Stream::Left(tcp) => Box::pin(accept_tunnel(tcp, socket, acceptor.config().clone(), service)).await?,
            tunnel => tunnel,
        };
        Ok(connection)
    }

    fn send_through_main_socket(&self, packet: &[u8], mut address: SocketAddr) -> io::Result<usize> {
        if let (IpAddr::V4(ip), true) = (address.ip(), self.local_address.is_ipv6()) {
            address.set_ip(ip.to_ipv6_mapped().into());
        }
        self.udp_socket.try_send_to(packet, address)
    }

    fn send_through_interface(&self, interface: &Interface, packet: &[u8], address: SocketAddr) -> io::Result<usize> {
        let mut sockets = self.interface_sockets.lock();
        let index = sockets.iter().position(|(other, _)| other == interface).unwrap_or(sockets.len());
        if index == sockets.len() {
            let socket = std::net::UdpSocket::bind((interface.address, 0))?;
            socket.set_nonblocking(true)?;
            interface.bind_socket(SockRef::from(&socket));
            sockets.push((interface.clone(), socket));
        }
        sockets[index].1.send_to(packet, address)
    }

    fn record_incompatible_peer(&self, address: IpAddr, reason: Incompatibility) {
        let mut peers = self.incompatible_peers.lock();
        if !peers.iter().any(|entry| entry.1 == reason) {
            tracing::warn!("ignoring the node at {address}: {reason}");
        }
        // One entry stands for a whole foreign cluster.
        let is_cluster = matches!(reason, Incompatibility::Cluster(_));
        peers.retain(|entry| entry.1 != reason || (entry.0 != address && !is_cluster));
        peers.truncate(MAX_INCOMPATIBLE_PEER_COUNT - 1);
        peers.push_front((address, reason, Instant::now()));
    }

    /// The peer of `connection` is behind `interface`, and has this node's wire version, whichever it had before.
    fn record_connection(&self, connection: &Connection, interface: Option<&Interface>) {
        if let Some(interface) = interface {
            self.book.write().record_link(connection.peer, interface, connection.peer_address.ip());
        }
        let is_peer = |address: &IpAddr| connection.peer != self.node_id && *address == connection.peer_address.ip();
        let mut peers = self.incompatible_peers.lock();
        peers.retain(|(address, reason, _)| !(is_peer(address) && matches!(reason, Incompatibility::WireVersion(_))));
    }
}

fn create_tcp_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

fn bind_sockets(address: SocketAddr) -> io::Result<(TcpListener, UdpSocket)> {
    let mut remaining_attempts = if address.port() == 0 { 20 } else { 1 };
    loop {
        let socket = create_tcp_socket(address)?;
        socket.set_reuseaddr(cfg!(unix))?;
        enable_ipv4(SockRef::from(&socket), address)?;
        socket.bind(address)?;
        let listener = socket.listen(LISTEN_BACKLOG)?;
        remaining_attempts -= 1;
        match bind_udp_socket(listener.local_addr()?) {
            Err(_) if remaining_attempts > 0 => {}
            result => {
                return link_local::share_port(SockRef::from(&listener)).and(result.map(|socket| (listener, socket)));
            }
        }
    }
}

fn bind_udp_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_recv_buffer_size(UDP_RECEIVE_BUFFER_BYTES)?;
    enable_ipv4(SockRef::from(&socket), address)?;
    socket.bind(&address.into())?;
    link_local::share_port(SockRef::from(&socket))?;
    UdpSocket::from_std(socket.into())
}

/// Systems differ in whether a socket on `::` also takes IPv4.
fn enable_ipv4(socket: SockRef<'_>, address: SocketAddr) -> io::Result<()> {
    if address.is_ipv6() { socket.set_only_v6(false) } else { Ok(()) }
}

/// `link` is the interface to which `listener` is bound, if any.
async fn accept_connections(state: Arc<State>, listener: TcpListener, link: Option<Interface>) {
    let mut handshakes = PendingHandshakes::default();
    loop {
        match listener.accept().await {
            Ok((socket, address)) => {
                let address = unmap_address(address);
                let handshake = accept_connection(state.clone(), socket, address, link.clone());
                handshakes.start_handshake(address.ip(), handshake).await;
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn accept_connection(state: Arc<State>, socket: TcpStream, address: SocketAddr, link: Option<Interface>) {
    if let (Ok(local_address), interfaces @ [_, _, ..]) = (socket.local_addr(), &state.book.read().interfaces[..])
        && link.is_none()
        && let Some(interface) =
            interfaces.iter().find(|interface| interface.address == local_address.ip().to_canonical())
        && interface.is_in_subnet(address.ip())
        && interfaces.iter().all(|interface| interface.address != address.ip())
    {
        interface.bind_socket(SockRef::from(&socket));
    }
    let handshake = async {
        match state.handshaker.accept_handshake(socket).await? {
            Ok(connection) => state.move_into_tunnel(connection).await.map(Ok),
            refusal => Ok(refusal),
        }
    };
    match timeout(CONNECT_TIMEOUT, handshake).await.unwrap_or_else(|error| Err(error.into())) {
        Ok(Ok(connection)) => {
            state.record_connection(&connection, link.as_ref());
            state.accepted_connection_count.fetch_add(u64::from(connection.peer != state.node_id), Ordering::Relaxed);
            state.connections[connection.purpose.service as usize].push_item(connection);
        }
        Ok(Err(reason)) => state.record_incompatible_peer(address.ip(), reason),
        Err(error) => tracing::debug!(%address, %error, "handshake failed"),
    }
}

async fn receive_datagrams(state: Arc<State>, socket: Arc<UdpSocket>, link: Option<Interface>) {
    let mut buffer = [0; 1500];
    loop {
        // An error concerns one packet: some systems report an earlier send's ICMP reply here.
        let Ok((length, source_address)) = socket.recv_from(&mut buffer).await else { continue };
        if state.tunnels.deliver_datagram(&buffer[..length]) {
            state.handshaker.counters[Service::Tunnel as usize].add_received(length);
            continue;
        }
        let source_address = unmap_address(source_address);
        let opened = state.cipher.lock().open_datagram(&state.handshaker.access, &buffer[..length], Instant::now());
        match opened {
            Some((sender, OpenedPacket::Accepted(service, payload))) => {
                state.handshaker.counters[service as usize].add_received(length);
                if let Some(interface) = &link {
                    state.book.write().record_link(sender, interface, source_address.ip());
                }
                state.handle_datagram(service, Datagram { sender, source_address, payload });
            }
            Some((sender, OpenedPacket::Challenged(challenge))) => {
                state.send_reply(sender, source_address, &TransportMessage::Challenge(challenge));
            }
            Some((sender, OpenedPacket::Resealed { service, paths, packet })) => {
                state.send_packet(sender, &paths, service, &packet);
            }
            None if has_unknown_token(&state.handshaker.access, &buffer[..length]) => {
                *state.unknown_sender_address.lock() = Some(source_address);
            }
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{WIRE_VERSION, testing::create_loopback_cluster};

    /// Other systems limit the backlog of a listener to fewer connections than this opens.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn member_connects_while_unauthenticated_connections_are_idle() {
        let nodes = create_loopback_cluster(2).await;
        let connect_member = || nodes[0].connect_to_node(nodes[1].get_node_id(), Service::Control);
        // These calls block the runtime, so the timeouts of their handshakes start later than the one below.
        let _sockets = [(); crate::pending_handshakes::MAX_PENDING_HANDSHAKES]
            .map(|()| std::net::TcpStream::connect(nodes[1].get_local_address()).unwrap());
        let result = timeout(Duration::from_secs(1), connect_member()).await;
        result.unwrap().unwrap();
    }

    #[tokio::test]
    async fn version_warning_ends_when_the_upgraded_peer_connects() {
        let nodes = create_loopback_cluster(2).await;
        let reason = Incompatibility::WireVersion(WIRE_VERSION - 1);
        nodes[0].state.record_incompatible_peer(nodes[1].get_local_address().ip(), reason);
        let _connection = nodes[0].connect_to_node(nodes[1].get_node_id(), Service::Control).await.unwrap();
        assert_eq!(nodes[0].list_incompatible_peers(), []);
    }
}
