//! Turns a TCP stream into a [`Connection`]: TLS, then one `Hello` from each side.

use crate::admission::AccessControl;
use crate::buffered_socket::BufferedSocket;
use crate::connection::TlsStream;
use crate::credentials::Token;
use crate::interfaces::unmap_address;
use crate::service::{SERVICE_COUNT, TrafficCounter};
use crate::tls::{build_tls, get_peer_id};
use crate::tunnel::{Stream, TunnelId};
use crate::{ConnectError, Connection, Identity, Incompatibility, Service, WIRE_VERSION, read_message, write_message};
use layerpool_types::{ClusterId, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use std::time::{Duration, Instant};
use std::{collections::BTreeMap, io, net::SocketAddr, sync::Arc};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

pub(crate) const MAX_HELLO_BYTES: usize = 256;
/// Closes connections whose peer vanished, for services without a heartbeat.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(60)).with_interval(Duration::from_secs(5));

/// This layout never changes, so that any two releases can report each other's version.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    wire_version: u8,
    cluster_id: ClusterId,
    token: Token,
    /// Random for each start. Two processes have one key if a data directory was copied.
    process_id: u64,
    /// The dialer's encoded [`Purpose`], or the acceptor's encoded [`Verdict`].
    pub body: Vec<u8>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Purpose {
    pub service: Service,
    pub is_replacement: bool,
    /// The dialer will try to move the connection into this tunnel.
    pub tunnel_id: Option<TunnelId>,
}

pub(crate) type Verdict = Result<(), Incompatibility>;

pub(crate) struct Handshaker {
    node_id: NodeId,
    pub process_id: u64,
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
    pub access: Arc<AccessControl>,
    pub counters: [Arc<TrafficCounter>; SERVICE_COUNT],
    /// The members whose latest `Hello` had another wire version, with its time. TLS has authenticated them.
    pub other_versions: Mutex<BTreeMap<NodeId, (u8, Instant)>>,
}

impl Handshaker {
    pub fn new(identity: &Identity, access: AccessControl) -> io::Result<Self> {
        let (connector, acceptor) = build_tls(identity).map_err(io::Error::other)?;
        Ok(Self {
            node_id: identity.get_node_id(),
            process_id: rand::random(),
            connector,
            acceptor,
            access: access.into(),
            counters: Default::default(),
            other_versions: Mutex::default(),
        })
    }

    /// The dialer's side. With `expected`, another node at `address` is an error, and its service sees nothing.
    pub async fn initiate_handshake(
        &self,
        socket: TcpStream,
        address: SocketAddr,
        expected: Option<NodeId>,
        purpose: Purpose,
    ) -> Result<Connection, ConnectError> {
        let handshake = async {
            let mut stream =
                TlsStream::from(self.connector.connect(address.ip().into(), prepare_socket(socket)?).await?);
            let peer = get_peer_id(stream.get_ref().1)?;
            if let Some(expected) = expected.filter(|expected| *expected != peer) {
                return Ok(Err(ConnectError::WrongNode { address, expected, actual: peer }));
            }
            self.send_hello(&mut stream, peer, &purpose).await?;
            let hello: Hello = read_message(&mut stream, MAX_HELLO_BYTES).await?;
            let reason = match self.check_hello(peer, &hello) {
                Err(reason) => reason,
                Ok(()) => match postcard::from_bytes::<Verdict>(&hello.body).map_err(io::Error::other)? {
                    Ok(()) => return self.build_connection(stream, peer, &hello, purpose).map(Ok),
                    Err(Incompatibility::PeerRevoked) => Incompatibility::LocalRevoked,
                    Err(reason) => reason,
                },
            };
            Ok(Err(ConnectError::Incompatible { address, reason }))
        };
        handshake.await.map_err(|error| ConnectError::Io { address, error })?
    }

    /// The acceptor's side.
    pub async fn accept_handshake(&self, socket: TcpStream) -> io::Result<Result<Connection, Incompatibility>> {
        let mut stream = TlsStream::from(self.acceptor.accept(prepare_socket(socket)?).await?);
        let peer = get_peer_id(stream.get_ref().1)?;
        let hello: Hello = read_message(&mut stream, MAX_HELLO_BYTES).await?;
        let verdict = self.check_hello(peer, &hello);
        self.send_hello(&mut stream, peer, &verdict).await?;
        if let Err(reason) = verdict {
            return Ok(Err(reason));
        }
        let purpose = postcard::from_bytes(&hello.body).map_err(io::Error::other)?;
        self.build_connection(stream, peer, &hello, purpose).map(Ok)
    }

    async fn send_hello(&self, stream: &mut TlsStream, peer: NodeId, body: &impl Serialize) -> io::Result<()> {
        let hello = Hello {
            wire_version: WIRE_VERSION,
            cluster_id: self.access.get_credentials().cluster_id,
            token: self.access.compute_token_for(self.node_id, peer),
            process_id: self.process_id,
            body: postcard::to_stdvec(body).map_err(io::Error::other)?,
        };
        write_message(stream, &hello).await
    }

    fn check_hello(&self, peer: NodeId, hello: &Hello) -> Verdict {
        if hello.cluster_id != self.access.get_credentials().cluster_id {
            Err(Incompatibility::Cluster(hello.cluster_id))
        } else if hello.wire_version != WIRE_VERSION {
            if self.access.check_member(peer, &hello.token).is_ok() {
                self.other_versions.lock().insert(peer, (hello.wire_version, Instant::now()));
            }
            Err(Incompatibility::WireVersion(hello.wire_version))
        } else {
            self.other_versions.lock().remove(&peer);
            self.access.record_token(peer, &hello.token);
            self.access.check_member(peer, &hello.token)
        }
    }

    fn build_connection(
        &self,
        stream: TlsStream,
        peer: NodeId,
        hello: &Hello,
        purpose: Purpose,
    ) -> io::Result<Connection> {
        let socket = &stream.get_ref().0.socket;
        Ok(Connection {
            local_address: unmap_address(socket.local_addr()?),
            peer_address: unmap_address(socket.peer_addr()?),
            stream: Box::new(Stream::Left(stream)),
            peer,
            peer_token: hello.token,
            peer_process_id: hello.process_id,
            purpose,
            access: self.access.clone(),
            // No revision is 0, so the first read or write sees a change that raced with the handshake.
            checked_revision: 0,
            counter: self.counters[purpose.service as usize].clone(),
        })
    }
}

fn prepare_socket(socket: TcpStream) -> io::Result<BufferedSocket> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)?;
    Ok(socket.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClusterCredentials;

    #[test]
    fn member_with_another_wire_version_is_named() {
        let credentials = ClusterCredentials::generate_random();
        let handshaker =
            Handshaker::new(&Identity::generate_random(), AccessControl::from_credentials(credentials)).unwrap();
        let peer = Identity::generate_random().get_node_id();
        let token = credentials.compute_token(peer);
        let hello = Hello {
            wire_version: WIRE_VERSION + 1,
            cluster_id: credentials.cluster_id,
            token,
            process_id: 0,
            body: vec![],
        };
        assert_eq!(handshaker.check_hello(peer, &hello), Err(Incompatibility::WireVersion(WIRE_VERSION + 1)));
        handshaker.check_hello(Identity::generate_random().get_node_id(), &hello).expect_err("it is no member");
        assert!(handshaker.other_versions.lock().keys().eq([&peer]));
        handshaker.check_hello(peer, &Hello { wire_version: WIRE_VERSION, ..hello }).unwrap();
        assert!(handshaker.other_versions.lock().is_empty());
    }
}
