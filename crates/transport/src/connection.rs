//! An authenticated, encrypted byte stream to one member.

use crate::admission::AccessControl;
use crate::buffered_socket::BufferedSocket;
use crate::credentials::Token;
use crate::handshake::Purpose;
use crate::service::TrafficCounter;
use crate::tunnel::Stream;
use layerpool_types::NodeId;
use socket2::SockRef;
use std::io::{self, IoSlice};
use std::task::{Context, Poll, ready};
use std::{fmt, net::SocketAddr, pin::Pin, sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

pub(crate) type TlsStream = tokio_rustls::TlsStream<BufferedSocket>;

/// Reads are buffered, and `TCP_NODELAY` is set. Call `flush` after the last write of a message: TLS may hold its end.
///
/// Once the peer is revoked, every read and write fails with `PermissionDenied`.
pub struct Connection {
    pub(crate) stream: Box<Stream>,
    pub(crate) peer: NodeId,
    pub(crate) peer_token: Token,
    pub(crate) peer_process_id: u64,
    pub(crate) purpose: Purpose,
    pub(crate) local_address: SocketAddr,
    pub(crate) peer_address: SocketAddr,
    pub(crate) access: Arc<AccessControl>,
    pub(crate) checked_revision: u64,
    pub(crate) counter: Arc<TrafficCounter>,
}

impl Connection {
    /// The authenticated node at the other end.
    pub fn get_peer(&self) -> NodeId {
        self.peer
    }

    /// Whether [`crate::Transport::connect_better_path`] opened this connection.
    pub fn is_replacement(&self) -> bool {
        self.purpose.is_replacement
    }

    /// Whether a QUIC stream carries the bytes, because the path is lossy.
    pub fn is_tunneled(&self) -> bool {
        matches!(*self.stream, Stream::Right(_))
    }

    /// Discards what is still queued when the connection is dropped, and resets it.
    pub fn discard_unsent_on_drop(&mut self) -> io::Result<()> {
        match &mut *self.stream {
            Stream::Left(stream) => SockRef::from(&stream.get_ref().0.socket).set_linger(Some(Duration::ZERO))?,
            Stream::Right(tunnel) => tunnel.linger_timeout = Duration::ZERO,
        }
        Ok(())
    }

    /// Makes writes wait while about `byte_count` bytes are unsent, so that the writer can still reorder what follows.
    /// The kernel's part of the queue is limited on Linux only.
    pub fn limit_unsent_bytes(&mut self, byte_count: u32) -> io::Result<()> {
        let limit = Some(byte_count as usize);
        match &mut *self.stream {
            Stream::Left(TlsStream::Client(stream)) => stream.get_mut().1.set_buffer_limit(limit),
            Stream::Left(TlsStream::Server(stream)) => stream.get_mut().1.set_buffer_limit(limit),
            Stream::Right(tunnel) => tunnel.max_unsent_bytes = byte_count,
        }
        #[cfg(target_os = "linux")]
        if let Stream::Left(stream) = &*self.stream {
            SockRef::from(&stream.get_ref().0.socket).set_tcp_notsent_lowat(byte_count)?;
        }
        Ok(())
    }

    /// Makes each poll of a read ask the kernel, even before the runtime has noticed an arrival. A thread that spins
    /// can then read at once. It has no effect on a tunneled connection.
    pub fn enable_eager_reads(&mut self) {
        if let Stream::Left(stream) = &mut *self.stream {
            stream.get_mut().0.reads_eagerly = true;
        }
    }

    fn check_admission(&mut self) -> io::Result<()> {
        let revision = self.access.get_revision();
        if revision != self.checked_revision {
            let result = self.access.check_member(self.peer, &self.peer_token);
            result.map_err(|reason| io::Error::new(io::ErrorKind::PermissionDenied, reason))?;
            self.checked_revision = revision;
        }
        Ok(())
    }
}

impl fmt::Debug for Connection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Connection({:?} at {})", self.peer, self.peer_address)
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.check_admission()?;
        let previous_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.counter.add_received(buffer.filled().len() - previous_length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Connection {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.check_admission()?;
        let byte_count = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        self.counter.add_sent(byte_count);
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
