//! A TCP stream whose read buffer exists only while it holds unread bytes.
//!
//! When a plan commits, hundreds of nodes connect to the model's source at once, and nearly all of them wait.

use socket2::SockRef;
use std::io::{self, Cursor, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_util::io::poll_read_buf;

/// rustls reads 4 KiB at a time, which would cost a system call each.
const READ_BUFFER_BYTES: usize = 32 * 1024;

pub(crate) struct BufferedSocket {
    pub socket: TcpStream,
    /// See `Connection::enable_eager_reads`.
    pub reads_eagerly: bool,
    unread: Option<Cursor<Vec<u8>>>,
}

impl From<TcpStream> for BufferedSocket {
    fn from(socket: TcpStream) -> Self {
        Self { socket, reads_eagerly: false, unread: None }
    }
}

impl BufferedSocket {
    fn poll_bytes(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Vec<u8>>> {
        let is_ready = self.socket.poll_read_ready(context)?.is_ready();
        if !is_ready && !self.reads_eagerly {
            return Poll::Pending;
        }
        let mut bytes = Vec::with_capacity(READ_BUFFER_BYTES);
        if is_ready {
            return poll_read_buf(Pin::new(&mut self.socket), context, &mut bytes).map_ok(|_| bytes);
        }
        match SockRef::from(&self.socket).recv(bytes.spare_capacity_mut()) {
            // SAFETY: `recv` has initialized the first `byte_count` bytes.
            Ok(byte_count) => unsafe { bytes.set_len(byte_count) },
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Poll::Pending,
            Err(error) => return Poll::Ready(Err(error)),
        }
        Poll::Ready(Ok(bytes))
    }
}

impl AsyncRead for BufferedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        destination: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut unread = match self.unread.take() {
            Some(unread) => unread,
            None => Cursor::new(ready!(self.poll_bytes(context))?),
        };
        let result = Pin::new(&mut unread).poll_read(context, destination);
        self.unread = (unread.position() < unread.get_ref().len() as u64).then_some(unread);
        result
    }
}

impl AsyncWrite for BufferedSocket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    /// The runtime learns of arrivals only while the test awaits.
    #[tokio::test]
    async fn only_an_eager_socket_returns_bytes_before_the_runtime_has_noticed_them() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut writer = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut reader = BufferedSocket::from(listener.accept().await.unwrap().0);
        assert!(reader.read_u8().now_or_never().is_none());
        std::io::Write::write_all(&mut writer, &[7]).unwrap();
        while SockRef::from(&reader.socket).peek(&mut [std::mem::MaybeUninit::uninit()]).is_err() {}
        assert!(reader.read_u8().now_or_never().is_none());
        reader.reads_eagerly = true;
        assert_eq!(reader.read_u8().now_or_never().unwrap().unwrap(), 7);
        assert!(reader.read_u8().now_or_never().is_none());
    }

    #[tokio::test]
    async fn buffer_keeps_the_order_and_is_freed_once_it_is_read() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut writer = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut reader = BufferedSocket::from(listener.accept().await.unwrap().0);
        writer.write_all(&[1, 2, 3]).await.unwrap();
        assert_eq!(reader.read_u8().await.unwrap(), 1);
        assert!(reader.unread.is_some());
        assert_eq!(reader.read_u16().await.unwrap(), 0x0203);
        assert!(reader.unread.is_none());
        drop(writer);
        assert_eq!(reader.read(&mut [0]).await.unwrap(), 0);
    }
}
