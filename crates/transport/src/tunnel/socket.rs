//! The socket of one tunnel. Its packets are datagrams of `Service::Tunnel` that start with the tunnel's id.

use crate::MAX_DATAGRAM_PAYLOAD_BYTES;
use layerpool_types::NodeId;
use parking_lot::Mutex;
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};
use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::task::{Context, Poll, ready};
use std::{collections::HashMap, fmt, pin::Pin, sync::Arc};
use tokio::sync::mpsc;

pub(crate) type TunnelId = [u8; 8];

pub(super) const MAX_PACKET_BYTES: u16 = (MAX_DATAGRAM_PAYLOAD_BYTES - size_of::<TunnelId>()) as u16;
/// QUIC needs an address for each end. Nothing is sent to it.
pub(super) const PLACEHOLDER_ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1));
const QUEUE_LENGTH: usize = 1024;

/// The open sockets of a node.
#[derive(Clone, Default)]
pub(crate) struct TunnelTable(Arc<Mutex<HashMap<(NodeId, TunnelId), PacketSender>>>);

type PacketSender = mpsc::Sender<Vec<u8>>;
type SendPayload = Box<dyn Fn(&[u8]) + Send + Sync>;

impl TunnelTable {
    pub fn open_socket(&self, peer: NodeId, id: TunnelId, send_payload: SendPayload) -> TunnelSocket {
        let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
        self.0.lock().insert((peer, id), sender);
        TunnelSocket { table: self.clone(), peer, id, payloads: Mutex::new(receiver), send_payload }
    }

    /// Drops `payload` if its tunnel is closed or its queue is full.
    pub fn deliver_payload(&self, sender: NodeId, payload: Vec<u8>) {
        let sockets = self.0.lock();
        if let Some(socket) = payload.first_chunk().and_then(|id| sockets.get(&(sender, *id))) {
            _ = socket.try_send(payload);
        }
    }
}

pub(crate) struct TunnelSocket {
    table: TunnelTable,
    peer: NodeId,
    id: TunnelId,
    payloads: Mutex<mpsc::Receiver<Vec<u8>>>,
    send_payload: SendPayload,
}

impl Drop for TunnelSocket {
    fn drop(&mut self) {
        self.table.0.lock().remove(&(self.peer, self.id));
    }
}

impl fmt::Debug for TunnelSocket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "TunnelSocket({:?})", self.peer)
    }
}

impl AsyncUdpSocket for TunnelSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(AlwaysWritable)
    }

    fn try_send(&self, transmit: &Transmit<'_>) -> io::Result<()> {
        (self.send_payload)(&[&self.id, transmit.contents].concat());
        Ok(())
    }

    fn poll_recv(
        &self,
        context: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let payload = ready!(self.payloads.lock().poll_recv(context)).ok_or(io::ErrorKind::AddrInUse)?;
        let length = io::Read::read(&mut &payload[size_of::<TunnelId>()..], &mut buffers[0])?;
        metadata[0] = RecvMeta { addr: PLACEHOLDER_ADDRESS, len: length, stride: length, ecn: None, dst_ip: None };
        Poll::Ready(Ok(1))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(PLACEHOLDER_ADDRESS)
    }
}

/// A datagram that cannot be sent is dropped, which the congestion controller sees as loss.
#[derive(Debug)]
struct AlwaysWritable;

impl UdpPoller for AlwaysWritable {
    fn poll_writable(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
