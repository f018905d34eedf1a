//! `102 Processing` keeps a client waiting without fixing the response's status. hyper's server cannot send it.

use crate::caller::FORWARDING_HEADERS;
use crate::keep_alive::{HAS_INTERIM_RESPONSES, KEEP_ALIVE_INTERVAL, STATUS_TIMEOUT};
use axum::http::{Request, Version};
use parking_lot::Mutex;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::timeout;

const INTERIM_RESPONSE: &[u8] = b"HTTP/1.1 102 Processing\r\n\r\n";

/// What the socket must write before hyper's next bytes.
#[derive(Default)]
pub struct InterimBuffer(Mutex<&'static [u8]>);

/// Many clients and proxies take that status for the final one. OpenAI's and Anthropic's Python SDKs skip it, and restart
/// their timeout. They send `Connection: keep-alive`, which a proxy removes.
pub fn accepts_interim_responses<B>(request: &Request<B>) -> bool {
    let has_header = |name, expected: &str| request.headers().get(name).is_some_and(|value| value == expected);
    request.version() == Version::HTTP_11
        && has_header("x-stainless-lang", "python")
        && has_header("connection", "keep-alive")
        && !FORWARDING_HEADERS.iter().chain(&["via"]).any(|&name| request.headers().contains_key(name))
}

impl InterimBuffer {
    /// hyper flushes the socket after each poll of `response`.
    pub async fn send_until<T>(&self, response: impl Future<Output = T>) -> T {
        let (mut response, mut delay) = (pin!(HAS_INTERIM_RESPONSES.scope((), response)), STATUS_TIMEOUT);
        loop {
            if let Ok(response) = timeout(std::mem::replace(&mut delay, KEEP_ALIVE_INTERVAL), &mut response).await {
                return response;
            }
            let mut bytes = self.0.lock();
            if bytes.is_empty() {
                *bytes = INTERIM_RESPONSE;
            }
        }
    }
}

pub struct InterimSocket<'a, S> {
    pub socket: S,
    pub buffer: &'a InterimBuffer,
}

impl<S: AsyncWrite + Unpin> InterimSocket<'_, S> {
    /// Returns the socket once the buffer is written.
    fn poll_socket(&mut self, context: &mut Context) -> Poll<io::Result<Pin<&mut S>>> {
        let mut bytes = self.buffer.0.lock();
        while !bytes.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(context, *bytes))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => *bytes = &bytes[byte_count..],
            }
        }
        Poll::Ready(Ok(Pin::new(&mut self.socket)))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for InterimSocket<'_, S> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for InterimSocket<'_, S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.poll_socket(context))?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_socket(context))?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_socket(context))?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_socket(context))?.poll_shutdown(context)
    }
}
