//! Listeners and routes.

use crate::Backend;
use std::{io, net::SocketAddr, path::Path, sync::Arc};

/// A running API. Dropping it closes its listeners.
pub struct ApiServer {
    address: SocketAddr,
}

impl ApiServer {
    /// The bound address.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }
}

/// Binds `listen` and serves `backend` in background tasks.
///
/// With a `data_directory`, the keys persist there, and the address is published there for client commands.
pub async fn start_api(
    _listen: SocketAddr,
    _data_directory: Option<&Path>,
    _backend: Arc<dyn Backend>,
) -> io::Result<ApiServer> {
    todo!()
}
