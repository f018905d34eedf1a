//! The socket of one tunnel. Its datagrams share the node's port: `PACKET_MARKER`, the tunnel's id, and a QUIC packet.

use parking_lot::Mutex;
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};
use std::collections::hash_map::{Entry, HashMap};
use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::task::{Context, Poll, ready};
use std::{fmt, pin::Pin, sync::Arc};
use tokio::sync::mpsc;

pub(crate) type TunnelId = [u8; 8];

/// Other datagrams start with a wire version, which is never this.
const PACKET_MARKER: [u8; 1] = [0];
pub(super) const HEADER_BYTES: usize = PACKET_MARKER.len() + size_of::<TunnelId>();
/// QUIC needs an address for each end. Nothing is sent to it.
pub(super) const PLACEHOLDER_ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1));
const QUEUE_LENGTH: usize = 1024;

/// The open sockets of a node.
#[derive(Clone, Default)]
pub(crate) struct TunnelTable(Arc<Mutex<HashMap<TunnelId, PacketSender>>>);

type PacketSender = mpsc::Sender<Vec<u8>>;
type SendDatagram = Box<dyn Fn(&[u8]) + Send + Sync>;

impl TunnelTable {
    /// Fails if another tunnel has `id`.
    pub fn open_socket(&self, id: TunnelId, send_datagram: SendDatagram) -> io::Result<TunnelSocket> {
        let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
        match self.0.lock().entry(id) {
            Entry::Occupied(_) => return Err(io::ErrorKind::AddrInUse.into()),
            Entry::Vacant(entry) => entry.insert(sender),
        };
        Ok(TunnelSocket { table: self.clone(), id, packets: Mutex::new(receiver), send_datagram })
    }

    /// Returns whether `datagram` is addressed to an open tunnel, whose QUIC connection authenticates it.
    pub fn deliver_datagram(&self, datagram: &[u8]) -> bool {
        let Some((id, packet)) = datagram.strip_prefix(&PACKET_MARKER).and_then(<[u8]>::split_first_chunk) else {
            return false;
        };
        self.0.lock().get::<TunnelId>(id).map(|socket| socket.try_send(packet.to_vec())).is_some()
    }
}

pub(crate) struct TunnelSocket {
    table: TunnelTable,
    id: TunnelId,
    packets: Mutex<mpsc::Receiver<Vec<u8>>>,
    send_datagram: SendDatagram,
}

impl Drop for TunnelSocket {
    fn drop(&mut self) {
        self.table.0.lock().remove(&self.id);
    }
}

impl fmt::Debug for TunnelSocket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "TunnelSocket({:?})", self.id)
    }
}

impl AsyncUdpSocket for TunnelSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(AlwaysWritable)
    }

    fn try_send(&self, transmit: &Transmit<'_>) -> io::Result<()> {
        (self.send_datagram)(&[&PACKET_MARKER[..], &self.id, transmit.contents].concat());
        Ok(())
    }

    fn poll_recv(
        &self,
        context: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let packet = ready!(self.packets.lock().poll_recv(context)).ok_or(io::ErrorKind::NotConnected)?;
        let length = io::Read::read(&mut &packet[..], &mut buffers[0])?;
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
