//! Starts the API.

use crate::body_queue::{BodyQueues, FairSemaphore};
use crate::capacity::Capacity;
use crate::exposure::Exposure;
use crate::files::{ADDRESS_FILE_NAME, ADMIN_KEY_FILE_NAME, ApiFiles, CHAT_KEY_FILE_NAME};
use crate::item_cache::ItemCache;
use crate::listener::{ConnectionTable, Listener, bind_socket};
use crate::routes::build_router;
use crate::sharing::Sharing;
use crate::state::ApiState;
use crate::{Backend, Cluster};
use parking_lot::Mutex;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::{io, path::Path};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

/// A running API. Dropping it closes its listeners.
pub struct ApiServer {
    state: Arc<ApiState>,
    listener: Listener,
}

/// Binds `listen` and serves `backend` in background tasks.
///
/// With a `data_directory`, the keys persist there, and the address is published there for
/// client commands.
pub async fn start_api(
    listen: SocketAddr,
    data_directory: Option<&Path>,
    backend: Arc<dyn Backend>,
) -> io::Result<ApiServer> {
    start_server(listen, data_directory, backend, None, false).await
}

/// As `start_api`, with the keys, sharing and request list of `cluster`. With `requires_key`, chat needs a
/// key on loopback too.
pub async fn start_cluster_api(
    listen: SocketAddr,
    data_directory: &Path,
    backend: Arc<dyn Backend>,
    cluster: Arc<dyn Cluster>,
    requires_key: bool,
) -> io::Result<ApiServer> {
    start_server(listen, Some(data_directory), backend, Some(cluster), requires_key).await
}

async fn start_server(
    listen: SocketAddr,
    data_directory: Option<&Path>,
    backend: Arc<dyn Backend>,
    cluster: Option<Arc<dyn Cluster>>,
    requires_key: bool,
) -> io::Result<ApiServer> {
    let files = ApiFiles::new(data_directory.map(Path::to_owned));
    let headroom_bytes = cluster.as_ref().map_or(u64::MAX, |cluster| cluster.get_headroom_bytes());
    let capacity = Capacity::new(layerpool_platform::raise_descriptor_limit()?, headroom_bytes);
    let state = Arc::new(ApiState {
        backend,
        policy: cluster.as_ref().map_or_else(|| watch::Sender::default().subscribe(), |cluster| cluster.watch_policy()),
        open_requests: cluster.as_ref().map(|cluster| cluster.get_open_requests()).unwrap_or_default(),
        cluster,
        admin_key: files.load_key(ADMIN_KEY_FILE_NAME)?,
        chat_key: Mutex::new(files.load_key(CHAT_KEY_FILE_NAME)?),
        activity: Arc::default(),
        item_cache: ItemCache::default(),
        chat_answers: Default::default(),
        capacity,
        body_queues: BodyQueues::default(),
        overflow_permits: FairSemaphore::new(16, 8),
        file_reader: Arc::default(),
        grammar_queue: Arc::default(),
        connections: Arc::new(ConnectionTable::new(capacity.connection_count)),
        shutdown: CancellationToken::new(),
        files,
    });
    state.item_cache.follow_cache_generation(state.policy.clone());
    crate::jobs::start_service(&state);
    let exposure = if listen.ip().is_loopback() && !requires_key { Exposure::Loopback } else { Exposure::Network };
    let router = build_router(&state, exposure, Some(Sharing::start_service(state.clone()).await.build_router()));
    let listener = bind_socket(listen).and_then(|socket| {
        // This precedes the first response, after which a client may run a command that reads the file.
        let address = replace_wildcard(socket.local_addr()?).to_string();
        // A node whose disk is full must still restart and serve.
        if let Err(error) = state.files.write_value(ADDRESS_FILE_NAME, &address) {
            tracing::warn!("commands need --api {address}, since the address cannot be stored: {error}");
        }
        Listener::serve_socket(socket, exposure, router, None, &state.connections, &state.shutdown)
    });
    Ok(ApiServer { listener: listener.inspect_err(|_| state.shutdown.cancel())?, state })
}

/// Returns `address` with loopback in place of a wildcard.
fn replace_wildcard(mut address: SocketAddr) -> SocketAddr {
    match address.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    address
}

impl ApiServer {
    /// The address at which this machine reaches the API: the bound one, with loopback in place of a wildcard.
    pub fn get_address(&self) -> SocketAddr {
        replace_wildcard(self.listener.address)
    }

    /// The key that clients need, or `None` on loopback.
    pub fn get_required_key(&self) -> Option<String> {
        (!self.listener.address.ip().is_loopback()).then(|| self.state.get_chat_key())
    }

    pub fn get_admin_key(&self) -> &str {
        &self.state.admin_key
    }

    /// Requests that this node has accepted, and whose response is not yet written to its socket in full.
    pub fn count_open_requests(&self) -> usize {
        self.state.open_requests.count_requests()
    }

    /// Stops accepting, and returns once every connection has written its current response and is closed.
    pub async fn close_connections(&self) {
        self.state.shutdown.cancel();
        self.state.connections.wait_until_empty().await;
    }
}

impl Drop for ApiServer {
    fn drop(&mut self) {
        // Background tasks hold the shared listeners.
        self.state.shutdown.cancel();
    }
}
