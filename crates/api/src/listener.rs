//! Accepts HTTP connections, and closes idle ones so that they cannot exhaust the node's descriptors or memory.

use crate::access::Exposure;
use crate::routes::build_router;
use crate::server::ApiState;
use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::ConnectInfo;
use futures::{StreamExt, TryFutureExt};
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use socket2::SockRef;
use std::sync::{Arc, Weak};
use std::{io, net::SocketAddr, pin::pin, time::Duration};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

/// For a request's header, counted from the connection's start or its previous response.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// After a response, a connection is exempt from eviction for this time.
const MIN_IDLE_TIME: Duration = Duration::from_millis(250);
/// Clients do not retry on a new connection, so it gets this time for each entry of the table to send its request.
/// A table of any size that is full of silent connections then admits 125 new ones a second.
const FIRST_REQUEST_TIME_PER_ENTRY: Duration = Duration::from_millis(8);
const CLOSE_TIMEOUT: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_millis(10);
/// Limits each connection's buffers, and therefore the size of a header.
const MAX_BUFFER_BYTES: usize = 16 << 10;
/// Left to itself the kernel buffers megabytes, which would hide a client that has stopped reading.
const SEND_BUFFER_BYTES: usize = 64 << 10;
const BACKLOG_LENGTH: i32 = 1024;

/// Dropping it stops accepting, and closes each connection after its current response.
pub struct Listener {
    pub address: SocketAddr,
    shutdown: DropGuard,
    task: JoinHandle<Option<()>>,
}

impl Listener {
    pub fn bind_address(listen: SocketAddr, exposure: Exposure, state: &Arc<ApiState>) -> io::Result<Self> {
        let socket = std::net::TcpListener::bind(listen)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot listen for HTTP on {listen}: {error}")))?;
        socket.set_nonblocking(true)?;
        SockRef::from(&socket).listen(BACKLOG_LENGTH)?;
        let (address, socket) = (socket.local_addr()?, TcpListener::from_std(socket)?);
        let (router, shutdown) = (build_router(state, exposure), state.shutdown.child_token());
        let accept_loop = accept_connections(socket, router, state.connections.clone(), shutdown.clone());
        let task = tokio::spawn(shutdown.clone().run_until_cancelled_owned(accept_loop));
        Ok(Self { address, shutdown: shutdown.drop_guard(), task })
    }

    /// As dropping it, but returns only when the port can be bound again.
    pub async fn release_port(self) {
        drop(self.shutdown);
        _ = self.task.await;
    }
}

/// The open connections of all listeners.
pub struct ConnectionTable {
    permits: Arc<Semaphore>,
    first_request_time: Duration,
    connections: Mutex<Vec<Weak<Connection>>>,
}

struct Connection {
    /// The time from which it may be evicted; `None` during a request.
    eviction_time: Mutex<Option<Instant>>,
    shutdown: CancellationToken,
    _permit: OwnedSemaphorePermit,
}

impl ConnectionTable {
    pub fn new(max_connection_count: usize) -> Self {
        Self {
            permits: Arc::new(Semaphore::new(max_connection_count)),
            first_request_time: FIRST_REQUEST_TIME_PER_ENTRY * max_connection_count as u32,
            connections: Mutex::default(),
        }
    }

    /// Waits while the table is full of connections that have a request.
    async fn insert_connection(&self, shutdown: CancellationToken) -> Arc<Connection> {
        let _permit = loop {
            if self.permits.available_permits() == 0 {
                self.evict_idle_connection();
            }
            if let Ok(Ok(permit)) = timeout(RETRY_DELAY, self.permits.clone().acquire_owned()).await {
                break permit;
            }
        };
        let connection = Arc::new(Connection {
            eviction_time: Mutex::new(Some(Instant::now() + self.first_request_time)),
            shutdown,
            _permit,
        });
        let mut connections = self.connections.lock();
        connections.retain(|each| each.strong_count() > 0);
        connections.push(Arc::downgrade(&connection));
        connection
    }

    fn evict_idle_connection(&self) {
        let connections = self.connections.lock();
        let candidates = connections.iter().filter_map(Weak::upgrade).filter_map(|connection| {
            let eviction_time = connection.eviction_time.lock().filter(|time| *time <= Instant::now())?;
            (!connection.shutdown.is_cancelled()).then_some((eviction_time, connection))
        });
        if let Some((_, connection)) = candidates.min_by_key(|(eviction_time, _)| *eviction_time) {
            connection.shutdown.cancel();
        }
    }
}

/// Exempts a connection from eviction until it is dropped.
struct BusyGuard(Arc<Connection>);

impl BusyGuard {
    fn new(connection: Arc<Connection>) -> Self {
        *connection.eviction_time.lock() = None;
        Self(connection)
    }

    /// A streamed body keeps the guard until it ends.
    fn attach_to_body(self, body: Body) -> Body {
        match body.size_hint().exact() {
            Some(_) => body,
            None => Body::from_stream(body.into_data_stream().inspect(move |_| _ = &self)),
        }
    }
}

impl Drop for BusyGuard {
    fn drop(&mut self) {
        *self.0.eviction_time.lock() = Some(Instant::now() + MIN_IDLE_TIME);
    }
}

async fn accept_connections(
    socket: TcpListener,
    router: Router,
    table: Arc<ConnectionTable>,
    shutdown: CancellationToken,
) {
    loop {
        match socket.accept().await {
            Ok((stream, peer)) => {
                let connection = table.insert_connection(shutdown.child_token()).await;
                tokio::spawn(serve_connection(stream, peer, router.clone(), connection));
            }
            Err(error) => {
                tracing::debug!("cannot accept an HTTP connection: {error}");
                table.evict_idle_connection();
                sleep(RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_connection(
    stream: TcpStream,
    peer: SocketAddr,
    router: Router,
    connection: Arc<Connection>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_send_buffer_size(SEND_BUFFER_BYTES)?;
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request: hyper::Request<Incoming>| {
        let guard = BusyGuard::new(connection.clone());
        request.extensions_mut().insert(ConnectInfo(peer));
        router.call(request).map_ok(|response| response.map(|body| guard.attach_to_body(body)))
    });
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(MAX_BUFFER_BYTES);
    let mut http = pin!(builder.serve_connection(TokioIo::new(stream), service));
    if connection.shutdown.run_until_cancelled(http.as_mut()).await.is_none() {
        http.as_mut().graceful_shutdown();
        // hyper would wait for the rest of a partial header.
        while timeout(CLOSE_TIMEOUT, http.as_mut()).await.is_err() && connection.eviction_time.lock().is_none() {}
    }
    Ok(())
}
