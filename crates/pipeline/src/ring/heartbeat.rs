//! Failure detection on connections that carry streams, for which gossip is too slow.

use futures::FutureExt;
use layerpool_transport::{read_message, write_message};
use serde::{Serialize, de::DeserializeOwned};
use std::{io, pin::pin, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::Notify,
};
use tokio_util::io::InspectReader;

/// Each end sends a message at least this often.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

/// A peer that sends nothing for this long has failed.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(4500);

/// The same for the next stage while gossip suspects its node.
pub const SUSPECT_SILENCE_TIMEOUT: Duration = Duration::from_millis(2200);

/// Above any link message, and above a prompt of a million tokens.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;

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
    limit_time(timeout, read_peer_message(reader)).await
}

/// Reads a message of any duration. Fails with `TimedOut` once no byte has arrived for `silence_timeout`.
pub async fn read_while_active<T: DeserializeOwned>(
    reader: &mut (impl AsyncRead + Unpin),
    silence_timeout: Duration,
) -> io::Result<T> {
    let arrival = Notify::new();
    let mut reader = InspectReader::new(reader, |_| arrival.notify_one());
    let mut read = pin!(read_peer_message(&mut reader));
    loop {
        tokio::select! {
            biased;
            result = &mut read => return result,
            result = limit_time(silence_timeout, arrival.notified().map(io::Result::Ok)) => result?,
        }
    }
}

/// Writes `heartbeat` at each `HEARTBEAT_INTERVAL` until `operation` has ended.
pub async fn run_with_heartbeats<T>(
    writer: &mut (impl AsyncWrite + Unpin),
    heartbeat: impl Serialize,
    operation: impl Future<Output = T>,
) -> io::Result<T> {
    let mut operation = pin!(operation);
    loop {
        match tokio::time::timeout(HEARTBEAT_INTERVAL, &mut operation).await {
            Ok(result) => return Ok(result),
            Err(_) => write_message(writer, &heartbeat).await?,
        }
    }
}

async fn read_peer_message<T: DeserializeOwned>(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    read_message(reader, MAX_MESSAGE_BYTES).await.map_err(|error| match error.kind() {
        // Clients see this text, and the TLS library's own is about its protocol.
        io::ErrorKind::UnexpectedEof => io::Error::new(error.kind(), "the peer closed the connection"),
        _ => error,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::{io::AsyncWriteExt, time::Instant};

    #[tokio::test(start_paused = true)]
    async fn slow_message_is_read_unless_its_bytes_stop() {
        let (message, mut bytes) = (vec![7u8; 20], Vec::new());
        write_message(&mut bytes, &message).await.unwrap();
        for (byte_count, expected) in [(bytes.len(), Some(message)), (10, None)] {
            let ((mut writer, mut reader), start_time) = (tokio::io::duplex(64), Instant::now());
            let write_bytes = async {
                for &byte in &bytes[..byte_count] {
                    tokio::time::sleep(SILENCE_TIMEOUT / 2).await;
                    writer.write_u8(byte).await.unwrap();
                }
            };
            let (result, ()) = tokio::join!(read_while_active::<Vec<u8>>(&mut reader, SILENCE_TIMEOUT), write_bytes);
            assert_eq!(result.ok(), expected);
            assert!(start_time.elapsed() <= SILENCE_TIMEOUT / 2 * (byte_count as u32 + 3));
        }
    }
}
