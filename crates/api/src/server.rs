//! Listeners, and the state that their handlers share.

use crate::access::Exposure;
use crate::activity::Activity;
use crate::files::{ADDRESS_FILE_NAME, ADMIN_KEY_FILE_NAME, ApiFiles, CHAT_KEY_FILE_NAME, SHARE_FILE_NAME};
use crate::{Backend, ShareReply, routes};
use axum::serve::ListenerExt;
use parking_lot::Mutex;
use socket2::SockRef;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::{io, path::Path};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

/// Requests whose bodies are parsed and tokenized at one time.
const TOKENIZER_CONCURRENCY: usize = 4;
/// Left to itself the kernel buffers megabytes, which would hide a client that has stopped reading.
const SEND_BUFFER_BYTES: usize = 64 << 10;

/// A running API. Dropping it closes its listeners.
pub struct ApiServer {
    state: Arc<ApiState>,
    listener: Listener,
}

/// Binds `listen` and serves `backend` in background tasks.
///
/// With a `data_directory`, the keys and the shared listener persist there, and the address is published there for
/// client commands.
pub async fn start_api(
    listen: SocketAddr,
    data_directory: Option<&Path>,
    backend: Arc<dyn Backend>,
) -> io::Result<ApiServer> {
    let files = ApiFiles(data_directory.map(Path::to_owned));
    let state = Arc::new(ApiState {
        backend,
        admin_key: files.load_key(ADMIN_KEY_FILE_NAME)?,
        chat_key: Mutex::new(files.load_key(CHAT_KEY_FILE_NAME)?),
        activity: Arc::default(),
        tokenizer_permits: Arc::new(Semaphore::new(TOKENIZER_CONCURRENCY)),
        shared_listener: Mutex::new(None),
        files,
    });
    let exposure = if listen.ip().is_loopback() { Exposure::Loopback } else { Exposure::Network };
    let server = ApiServer { listener: Listener::bind_address(listen, exposure, &state)?, state };
    let state = &server.state;
    let address = server.get_address().to_string();
    // A node whose disk is full must still restart and serve.
    if let Err(error) = state.files.write_value(ADDRESS_FILE_NAME, &address) {
        tracing::warn!("commands need --api {address}, since the address cannot be stored: {error}");
    }
    if let Some(text) = state.files.read_value(SHARE_FILE_NAME)? {
        // The machine's address may have changed since; the node must start regardless.
        let listen = text.parse().map_err(io::Error::other);
        if let Err(error) = listen.and_then(|listen| state.set_sharing(Some(listen))) {
            tracing::warn!("sharing on {text} is off until `layerpool share` is run again: {error}");
        }
    }
    Ok(server)
}

impl ApiServer {
    /// The address at which this machine reaches the API: the bound one, with loopback in place of a wildcard.
    pub fn get_address(&self) -> SocketAddr {
        let mut address = self.listener.address;
        match address.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
            _ => {}
        }
        address
    }

    /// The key that clients need, or `None` on loopback.
    pub fn get_required_key(&self) -> Option<String> {
        (!self.listener.address.ip().is_loopback()).then(|| self.state.get_chat_key())
    }

    pub fn get_admin_key(&self) -> &str {
        &self.state.admin_key
    }

    /// Completion requests that this node has accepted and not yet answered in full.
    pub fn count_open_requests(&self) -> usize {
        self.state.activity.count_open_requests()
    }
}

impl Drop for ApiServer {
    fn drop(&mut self) {
        // The shared listener's task holds the state that holds the listener.
        self.state.shared_listener.lock().take();
    }
}

pub struct ApiState {
    pub backend: Arc<dyn Backend>,
    pub admin_key: String,
    pub activity: Arc<Activity>,
    pub tokenizer_permits: Arc<Semaphore>,
    chat_key: Mutex<String>,
    shared_listener: Mutex<Option<Listener>>,
    files: ApiFiles,
}

impl ApiState {
    pub fn get_chat_key(&self) -> String {
        self.chat_key.lock().clone()
    }

    /// Opens the shared listener on `listen`, or closes it and replaces the chat key. Blocks on the disk.
    pub fn set_sharing(self: &Arc<Self>, listen: Option<SocketAddr>) -> io::Result<ShareReply> {
        let mut shared_listener = self.shared_listener.lock();
        match listen {
            Some(listen) if shared_listener.as_ref().is_some_and(|listener| listener.address == listen) => {}
            Some(listen) => {
                let listener = Listener::bind_address(listen, Exposure::Shared, self)?;
                self.files.write_value(SHARE_FILE_NAME, &listener.address.to_string())?;
                *shared_listener = Some(listener);
            }
            None => {
                *shared_listener = None;
                let chat_key = self.files.replace_key(CHAT_KEY_FILE_NAME)?;
                *self.chat_key.lock() = chat_key;
                self.files.write_value(SHARE_FILE_NAME, "")?;
            }
        }
        Ok(ShareReply {
            address: shared_listener.as_ref().map(|listener| listener.address),
            chat_key: self.get_chat_key(),
        })
    }
}

struct Listener {
    address: SocketAddr,
    _task: AbortOnDropHandle<io::Result<()>>,
}

impl Listener {
    fn bind_address(listen: SocketAddr, exposure: Exposure, state: &Arc<ApiState>) -> io::Result<Self> {
        let listener = std::net::TcpListener::bind(listen)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot listen for HTTP on {listen}: {error}")))?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let listener = TcpListener::from_std(listener)?.tap_io(|stream| {
            if let Err(error) = configure_connection(stream) {
                tracing::debug!("cannot set the options of an HTTP connection: {error}");
            }
        });
        let service = routes::build_router(state, exposure).into_make_service_with_connect_info::<SocketAddr>();
        let task = tokio::spawn(axum::serve(listener, service).into_future());
        Ok(Self { address, _task: AbortOnDropHandle::new(task) })
    }
}

fn configure_connection(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(stream).set_send_buffer_size(SEND_BUFFER_BYTES)
}
