//! Checks that a path carries bulk data. Pings also pass on a path that drops large packets or has collapsed.

use super::{HopError, Prober, Request};
use layerpool_transport::Connection;
use layerpool_types::{NodeId, format_size};
use std::{io, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{Instant, timeout, timeout_at},
};

/// In each direction. A path at `MIN_PATH_BITS_PER_SECOND` passes with a second to spare.
const CHECK_BYTES: usize = 50_000;
const CHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds a check that another node runs, whose own path may be too slow for the request and its reply.
const REMOTE_CHECK_TIMEOUT: Duration = Duration::from_secs(8);

impl Prober {
    pub async fn check_path(&self, from: NodeId, to: NodeId) -> Result<(), HopError> {
        if from == self.driver.transport.get_node_id() {
            return self.check_own_path(to).await;
        }
        let call = async { timeout(REMOTE_CHECK_TIMEOUT, self.call_peer(from, Request::CheckPath(to))).await? };
        call.await.map_err(|error| HopError::NotMeasured(error.to_string()))?
    }

    pub(super) async fn check_own_path(&self, peer: NodeId) -> Result<(), HopError> {
        if !self.driver.is_live(peer) {
            return Err(HopError::NotMeasured(format!("node {peer:?} is not a live member")));
        }
        let deadline = Instant::now() + CHECK_TIMEOUT;
        let mut connection = match timeout_at(deadline, self.send_request(peer, Request::Echo)).await {
            Ok(result) => result.map_err(|error| HopError::Blocked(error.to_string()))?,
            Err(_) => return Err(HopError::Blocked(format!("no TCP connection opens within {CHECK_TIMEOUT:?}"))),
        };
        let exchange_bytes = async {
            connection.discard_unsent_on_drop()?;
            let mut bytes = vec![0; CHECK_BYTES];
            connection.write_all(&bytes).await?;
            connection.flush().await?;
            connection.read_exact(&mut bytes).await
        };
        match timeout_at(deadline, exchange_bytes).await {
            Ok(Ok(_)) => Ok(()),
            _ => Err(HopError::Blocked(format!(
                "small packets pass, but {} in each direction do not within {CHECK_TIMEOUT:?}",
                format_size(CHECK_BYTES as u64)
            ))),
        }
    }
}

pub(super) async fn serve_echo(mut connection: Connection) -> io::Result<()> {
    let echo_bytes = async {
        let mut bytes = vec![0; CHECK_BYTES];
        connection.read_exact(&mut bytes).await?;
        connection.write_all(&bytes).await?;
        connection.flush().await
    };
    timeout(CHECK_TIMEOUT, echo_bytes).await?
}
