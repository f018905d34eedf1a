//! A TCP stream whose read buffer exists only while it holds unread bytes.
//!
//! When a plan commits, hundreds of nodes connect to the model's source at once, and nearly all of them wait.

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
    unread: Option<Cursor<Vec<u8>>>,
}

impl From<TcpStream> for BufferedSocket {
    fn from(socket: TcpStream) -> Self {
        Self { socket, unread: None }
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
            None => {
                ready!(self.socket.poll_read_ready(context))?;
                let mut bytes = Vec::with_capacity(READ_BUFFER_BYTES);
                ready!(poll_read_buf(Pin::new(&mut self.socket), context, &mut bytes))?;
                Cursor::new(bytes)
            }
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
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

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
