//! A client's socket: its write timeout, and a reset in place of a regular end for a response that is incomplete.

use super::table::Connection;
use socket2::SockRef;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

/// How long the socket may accept no byte. The connection is then reset, or marked as evictable if it has a stream.
const WRITE_TIMEOUT: Duration = Duration::from_secs(75);
/// The same for a stream that nothing evicts. A client that resumes reading finds its tokens and `client_stalled`.
const STREAM_WRITE_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// The system reports a full socket as writable only when a third of its buffer is free, but accepts bytes earlier.
/// Trying at this interval tells a slow client from a stalled one.
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const DISCONNECT_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Borrows the stream, so that the listener can watch it and set its options while hyper uses it.
pub struct ClientSocket<'a> {
    stream: &'a TcpStream,
    connection: Arc<Connection>,
    /// While a write is blocked: its start time, and the timer of its next attempt.
    blocked_write: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl<'a> ClientSocket<'a> {
    pub fn new(stream: &'a TcpStream, connection: Arc<Connection>) -> Self {
        Self { stream, connection, blocked_write: None }
    }

    fn get_blocked_duration(&self) -> Duration {
        self.blocked_write.as_ref().map_or(Duration::ZERO, |(start_time, _)| start_time.elapsed())
    }
}

impl Drop for ClientSocket<'_> {
    fn drop(&mut self) {
        if self.get_blocked_duration() >= WRITE_TIMEOUT {
            _ = enable_reset_on_close(self.stream);
        }
    }
}

/// Until the socket is shut down, closing it sends a reset, also if the process is killed.
pub fn enable_reset_on_close(stream: &TcpStream) -> io::Result<()> {
    SockRef::from(stream).set_linger(Some(Duration::ZERO))
}

/// Returns shortly after the client has closed its side, even if bytes that it sent before are unread.
pub async fn wait_for_disconnect(stream: &TcpStream) {
    loop {
        let is_closed = stream.ready(Interest::READABLE).await.map_or(true, |state| state.is_read_closed());
        sleep(DISCONNECT_POLL_INTERVAL).await;
        if is_closed {
            return;
        }
    }
}

impl AsyncRead for ClientSocket<'_> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        loop {
            ready!(self.stream.poll_read_ready(context))?;
            match self.stream.try_read_buf(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result.map(drop)),
            }
        }
    }
}

impl AsyncWrite for ClientSocket<'_> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let stream = self.stream;
        loop {
            let result = if stream.poll_write_ready(context)?.is_ready() {
                stream.try_write_vectored(slices)
            } else {
                let start_timers = || (Instant::now(), Box::pin(sleep(WRITE_RETRY_INTERVAL)));
                let (_, retry_timer) = self.blocked_write.get_or_insert_with(start_timers);
                ready!(retry_timer.as_mut().poll(context));
                retry_timer.set(sleep(WRITE_RETRY_INTERVAL));
                SockRef::from(stream).send_vectored(slices)
            };
            if !result.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
                if self.blocked_write.take().is_some() {
                    self.connection.set_stream_evictable(false);
                }
                return Poll::Ready(result);
            }
            let blocked_duration = self.get_blocked_duration();
            if blocked_duration >= WRITE_TIMEOUT {
                let is_expired = blocked_duration >= STREAM_WRITE_TIMEOUT || self.connection.shutdown.is_cancelled();
                if is_expired || !self.connection.set_stream_evictable(true) {
                    return Poll::Ready(Err(ErrorKind::TimedOut.into()));
                }
            }
        }
    }

    /// hyper then queues a body's chunks instead of copying them.
    fn is_write_vectored(&self) -> bool {
        true
    }

    /// hyper calls this when it has written all that it has buffered.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.connection.record_flush();
        Poll::Ready(Ok(()))
    }

    /// hyper calls this only after a complete response, whose unsent bytes a reset would discard.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        let socket = SockRef::from(self.stream);
        Poll::Ready(socket.set_linger(None).and_then(|()| socket.shutdown(std::net::Shutdown::Write)))
    }
}
