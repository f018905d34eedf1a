//! Accepts HTTP connections, and closes idle and stalled ones so that they cannot exhaust the node's descriptors or memory.

mod interim;
mod refusal;
mod socket;
mod table;

pub use table::{Connection, ConnectionTable};

use crate::exposure::Exposure;
use crate::generation::StreamFormat;
use axum::Router;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::ConnectInfo;
use axum::http::{HeaderName, HeaderValue, Version, header};
use hyper::body::{Frame, Incoming, SizeHint};
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use interim::{InterimBuffer, InterimSocket, accepts_interim_responses};
use socket::{ClientSocket, enable_reset_on_close, wait_for_disconnect};
use socket2::SockRef;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::{io, net::SocketAddr, time::Duration};
use table::{Peer, Phase, RETRY_DELAY};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;
use tokio_util::sync::{CancellationToken, DropGuard};

/// For a request's header, counted from the connection's start or its previous response.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const CLOSE_TIMEOUT: Duration = Duration::from_millis(250);
/// When a listener's backlog has not been empty for this time, a peer that holds most connections gets no more.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(2);
/// Limits each connection's buffers, and therefore the size of a header.
const MAX_BUFFER_BYTES: usize = 16 << 10;
/// Left to itself the kernel buffers megabytes, which would hide a client that has stopped reading.
const SEND_BUFFER_BYTES: usize = 64 << 10;
const BACKLOG_LENGTH: i32 = 1024;
/// Those that OpenAI's and Anthropic's SDKs read.
const REQUEST_ID_HEADERS: [HeaderName; 2] =
    [HeaderName::from_static("x-request-id"), HeaderName::from_static("request-id")];

/// Dropping it stops accepting, and closes each connection after its current response.
pub struct Listener {
    pub address: SocketAddr,
    shutdown: DropGuard,
    task: JoinHandle<Option<()>>,
}

impl Listener {
    /// With an `acceptor`, the listener serves only TLS.
    pub fn serve_socket(
        socket: std::net::TcpListener,
        exposure: Exposure,
        router: Router,
        acceptor: Option<TlsAcceptor>,
        table: &Arc<ConnectionTable>,
        shutdown: &CancellationToken,
    ) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        SockRef::from(&socket).listen(BACKLOG_LENGTH)?;
        let (address, socket) = (socket.local_addr()?, TcpListener::from_std(socket)?);
        let shutdown = shutdown.child_token();
        let accept_loop = accept_connections(socket, exposure, router, acceptor, table.clone(), shutdown.clone());
        let task = tokio::spawn(shutdown.clone().run_until_cancelled_owned(accept_loop));
        Ok(Self { address, shutdown: shutdown.drop_guard(), task })
    }

    /// As dropping it, but returns only when the port can be bound again.
    pub async fn release_port(self) {
        drop(self.shutdown);
        _ = self.task.await;
    }
}

pub fn bind_socket(listen: SocketAddr) -> io::Result<std::net::TcpListener> {
    std::net::TcpListener::bind(listen)
        .map_err(|error| io::Error::new(error.kind(), format!("cannot listen for HTTP on {listen}: {error}")))
}

/// Tells its connection when hyper has taken the whole body.
struct ResponseBody {
    body: Body,
    request_number: u64,
    connection: Arc<Connection>,
}

impl HttpBody for ResponseBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        Pin::new(&mut self.body).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for ResponseBody {
    fn drop(&mut self) {
        self.connection.record_body_end(self.request_number);
    }
}

async fn accept_connections(
    socket: TcpListener,
    exposure: Exposure,
    router: Router,
    acceptor: Option<TlsAcceptor>,
    table: Arc<ConnectionTable>,
    shutdown: CancellationToken,
) {
    let mut refusal_time = Instant::now() + BACKLOG_TIMEOUT;
    let refusal_permits = Arc::new(tokio::sync::Semaphore::new(refusal::MAX_REFUSAL_COUNT));
    loop {
        let start_time = Instant::now();
        let result = socket.accept().await;
        if start_time.elapsed() >= RETRY_DELAY {
            refusal_time = Instant::now() + BACKLOG_TIMEOUT;
        }
        match result {
            Ok((stream, address)) => {
                let peer = Peer::new(address.ip(), exposure);
                if let Some(connection) = table.insert_connection(peer, refusal_time, shutdown.child_token()).await {
                    let abort = connection.abort.clone();
                    let task =
                        serve_connection(stream, address, router.clone(), acceptor.clone(), table.clone(), connection);
                    tokio::spawn(abort.run_until_cancelled_owned(task));
                } else {
                    let (permit, acceptor) = (refusal_permits.clone().acquire_owned().await, acceptor.clone());
                    tokio::spawn(async move { (refusal::refuse_connection(stream, acceptor).await, permit).0 });
                }
            }
            Err(error) => {
                tracing::debug!("cannot accept an HTTP connection: {error}");
                table.evict_expired_connection();
                sleep(RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_connection(
    stream: TcpStream,
    peer: SocketAddr,
    router: Router,
    acceptor: Option<TlsAcceptor>,
    table: Arc<ConnectionTable>,
    connection: Arc<Connection>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_send_buffer_size(SEND_BUFFER_BYTES)?;
    let local_end = crate::access::LocalEnd { address: stream.local_addr()?, accept_time: std::time::Instant::now() };
    let (stream, table, connection, interim_buffer) = (&stream, &table, &connection, &InterimBuffer::default());
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request: hyper::Request<Incoming>| {
        let request_number = connection.record_request();
        request.extensions_mut().insert(ConnectInfo(peer));
        request.extensions_mut().insert(connection.clone());
        request.extensions_mut().insert(local_end);
        let (version, has_interim_responses) = (request.version(), accepts_interim_responses(&request));
        let response = router.call(request);
        async move {
            let Ok(mut response) =
                if has_interim_responses { interim_buffer.send_until(response).await } else { response.await };
            // HTTP/1.0 has no chunks, so a regular close would mark a truncated body of unknown length as complete.
            if version == Version::HTTP_10 && !response.headers().contains_key(header::CONTENT_LENGTH) {
                enable_reset_on_close(stream)?;
            }
            let is_stream =
                |value: &HeaderValue| StreamFormat::ALL.iter().any(|format| value == format.get_content_type());
            if response.headers().get(header::CONTENT_TYPE).is_some_and(is_stream) {
                connection.record_stream();
            }
            let request_id = format!("{:016x}", connection.find_request_id().unwrap_or_else(rand::random));
            let request_id = HeaderValue::try_from(request_id).expect("hexadecimal digits are a valid header value");
            response.headers_mut().extend(REQUEST_ID_HEADERS.map(|name| (name, request_id.clone())));
            // Otherwise a client could keep its connections from eviction by reusing them often.
            if table.is_full() {
                table.record_closing_response();
                response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
            }
            io::Result::Ok(response.map(|body| ResponseBody { body, request_number, connection: connection.clone() }))
        }
    });
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(MAX_BUFFER_BYTES);
    let socket = ClientSocket::new(stream, connection.clone());
    let socket = match acceptor {
        Some(acceptor) => {
            let handshake = acceptor.accept_with(socket, |session| session.set_buffer_limit(Some(MAX_BUFFER_BYTES)));
            let handshake = connection.shutdown.run_until_cancelled(timeout(HANDSHAKE_TIMEOUT, Box::pin(handshake)));
            let Some(result) = handshake.await else { return Ok(()) };
            Either::Left(Box::new(result??))
        }
        None => Either::Right(socket),
    };
    let mut http =
        pin!(builder.serve_connection(TokioIo::new(InterimSocket { socket, buffer: interim_buffer }), service));
    let serve_requests = async {
        if connection.shutdown.run_until_cancelled(http.as_mut()).await.is_none() {
            http.as_mut().graceful_shutdown();
            // hyper would wait for the rest of a partial header.
            while timeout(CLOSE_TIMEOUT, http.as_mut()).await.is_err() && connection.get_phase() != Phase::Idle {}
        }
    };
    // hyper does not notice a disconnect while it has buffered bytes that follow the current request.
    let wait_for_abandonment = async {
        wait_for_disconnect(stream).await;
        while connection.get_phase() != Phase::Responding {
            wait_for_disconnect(stream).await;
        }
    };
    tokio::select! {
        biased;
        () = serve_requests => {}
        () = wait_for_abandonment => {}
    }
    Ok(())
}
