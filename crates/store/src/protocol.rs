//! The messages of `Service::Shards`. A connection carries one request and its response at a time.

use crate::{Departure, Priority};
use layerpool_transport::{Connection, read_message, write_message};
use layerpool_types::{ByteSelection, ContentHash, MAX_UPLOAD_COUNT, Manifest, NodeId, ShardKey, ShardManifest, Share};
use serde::{Deserialize, Serialize};
use std::{io, sync::Arc, time::Duration};

/// Above the selections of a group in a layer with 512 experts of 48 terms.
pub(crate) const MAX_REQUEST_BYTES: usize = 2 << 20;
pub(crate) const MAX_REJECTED_COUNT: usize = 64;
/// A manifest with a million chunks.
const MAX_RESPONSE_BYTES: usize = 32 << 20;
/// A peer that moves no buffer for this long is given up. A source may be a slow hub.
pub(crate) const IO_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    Manifest(ContentHash),
    Shard {
        model: ContentHash,
        key: ShardKey,
        offset: u64,
        priority: Priority,
        /// Nodes that failed the requester or are too slow for it, so that a redirect to them is useless.
        rejected: Vec<NodeId>,
    },
    /// A shard that the peer has offered. It is sent at once or refused with `Busy`, and never redirected.
    OfferedShard {
        model: ContentHash,
        key: ShardKey,
        offset: u64,
    },
    /// Asks the peer to verify its whole copy, which it drops if that fails, and to say whether it keeps it.
    Confirm {
        model: ContentHash,
        key: ShardKey,
        /// A node that is about to be removed, whose copies the peer must no longer rely on.
        departure: Option<Departure>,
    },
    /// The removal was refused.
    CancelDeparture(Departure),
    /// The manifest of the slice `selections[member_index]`. The answer is `Busy` until the peer has hashed its shard.
    SliceManifest {
        model: ContentHash,
        key: ShardKey,
        selections: Vec<ByteSelection>,
        member_index: usize,
    },
    /// `offset` counts the selected bytes. It is never redirected, since recipients do not have the whole shard.
    Slice {
        model: ContentHash,
        key: ShardKey,
        selection: ByteSelection,
        offset: u64,
    },
    /// The peer's own slice of `share`, without the bytes before `offset` of the whole shard.
    StoredSlice {
        model: ContentHash,
        key: ShardKey,
        share: Share,
        offset: u64,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Response {
    Manifest(Arc<Manifest>),
    /// The shard's bytes from the requested offset to its end follow.
    Bytes,
    /// These nodes got the shard from this one, and should pass it on.
    Redirect(Vec<NodeId>),
    /// All uploads are in use, or the peer is still downloading the shard.
    Busy,
    Missing,
    Confirmed,
    SliceManifest(ShardManifest),
    /// The requested bytes of this selection follow.
    StoredSlice(ByteSelection),
}

pub(crate) async fn send_request(
    connection: &mut Connection,
    request: &Request,
    timeout: Duration,
) -> io::Result<Response> {
    let exchange_messages = async {
        write_message(connection, request).await?;
        read_message(connection, MAX_RESPONSE_BYTES).await
    };
    tokio::time::timeout(timeout, exchange_messages).await?
}

/// The time to wait for the answer to `Request::Confirm`, which reads the shard from a disk of 50 MB/s at worst.
pub(crate) fn get_confirmation_timeout(shard_bytes: u64) -> Duration {
    IO_TIMEOUT + Duration::from_secs(shard_bytes / 50_000_000)
}

/// How long the target of a redirect may need for its own download, from a sender of `sender_bits_per_second` whose
/// uploads are all in use.
pub(crate) fn get_redirect_timeout(shard_bytes: u64, sender_bits_per_second: u64) -> Duration {
    let upload_bytes_per_second = (sender_bits_per_second / 8 / MAX_UPLOAD_COUNT as u64).max(1);
    Duration::from_secs(60 + shard_bytes / upload_bytes_per_second)
}

/// Runs blocking file operations off the runtime's threads.
pub(crate) async fn run_blocking<T: Send + 'static>(operation: impl FnOnce() -> T + Send + 'static) -> io::Result<T> {
    Ok(tokio::task::spawn_blocking(operation).await?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn redirect_outlasts_eight_concurrent_uploads_of_a_large_layer() {
        let seconds = [4_400_000, 4_400_000_000].map(|bytes| get_redirect_timeout(bytes, 1_000_000_000).as_secs());
        assert_eq!(seconds, [60, 60 + 281]);
    }
}
