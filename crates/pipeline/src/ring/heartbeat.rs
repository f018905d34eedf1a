//! Failure detection on connections that carry streams, for which gossip is too slow.

use layerpool_transport::read_message;
use serde::de::DeserializeOwned;
use std::{io, time::Duration};
use tokio::io::AsyncRead;

/// Each end sends a message at least this often.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

/// A peer that sends nothing for this long has failed.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(4500);

/// The same for the next stage while gossip suspects its node.
pub const SUSPECT_SILENCE_TIMEOUT: Duration = Duration::from_millis(2200);

/// Above any link message, and above a prompt of a million tokens.
const MAX_MESSAGE_BYTES: usize = 4 << 20;

/// Fails with `TimedOut` if `operation` takes longer than `timeout`.
pub async fn limit_time<T, E: Into<io::Error>>(
    timeout: Duration,
    operation: impl Future<Output = Result<T, E>>,
) -> io::Result<T> {
    let result = tokio::time::timeout(timeout, operation).await;
    result
        .map_err(|_| io::Error::new(io::ErrorKind::TimedOut, format!("no answer for {timeout:?}")))?
        .map_err(Into::into)
}

pub async fn read_within<T: DeserializeOwned>(
    reader: &mut (impl AsyncRead + Unpin),
    timeout: Duration,
) -> io::Result<T> {
    limit_time(timeout, read_message(reader, MAX_MESSAGE_BYTES)).await.map_err(|error| match error.kind() {
        // Clients see this text, and the TLS library's own is about its protocol.
        io::ErrorKind::UnexpectedEof => io::Error::new(error.kind(), "the peer closed the connection"),
        _ => error,
    })
}
