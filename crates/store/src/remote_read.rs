//! Reads a small shard from a peer into memory, for a node that cannot store it.

use crate::{
    ShardExchange,
    exchange::ConnectionCache,
    protocol::{IO_TIMEOUT, Request, Response},
    verify::ChunkVerifier,
};
use layerpool_types::{ContentHash, NodeId, ShardKey};
use std::io;
use tokio::{io::AsyncReadExt, time::timeout};

const READ_BYTES: usize = 64 << 10;

impl ShardExchange {
    /// The verified bytes, or `None` if no holder sends them now. The shard counts as a lost copy, so that whoever
    /// watches for those tries to store it again.
    pub async fn read_remote_shard(&self, model: ContentHash, key: ShardKey) -> Option<Vec<u8>> {
        self.store.update_index(|index| index.loss_count += 1);
        let mut rejected = Vec::new();
        loop {
            let peer = self.select_holder(model, key, &rejected)?;
            match self.read_from_peer(peer, model, key).await {
                Ok(bytes) => return Some(bytes),
                Err(_) => rejected.push(peer),
            }
        }
    }

    async fn read_from_peer(&self, peer: NodeId, model: ContentHash, key: ShardKey) -> io::Result<Vec<u8>> {
        let mut connections = ConnectionCache::default();
        let (manifest, connection) = match connections
            .ask_peer(self, peer, &Request::Manifest(model), IO_TIMEOUT)
            .await?
        {
            (Response::Manifest(manifest), connection) if manifest.compute_hash() == model => (manifest, connection),
            _ => return Err(io::ErrorKind::NotFound.into()),
        };
        connections.keep_connection(connection);
        let shard = manifest.get_shard(key).ok_or(io::ErrorKind::NotFound)?;
        // Unlike `Request::Shard`, this is never redirected.
        let request = Request::OfferedShard { model, key, offset: 0 };
        let mut connection = match connections.ask_peer(self, peer, &request, IO_TIMEOUT).await? {
            (Response::Bytes, connection) => connection,
            _ => return Err(io::ErrorKind::NotFound.into()),
        };
        let (mut bytes, mut verifier) = (vec![0; shard.byte_count as usize], ChunkVerifier::default());
        for piece in bytes.chunks_mut(READ_BYTES) {
            timeout(IO_TIMEOUT, connection.read_exact(piece)).await??;
            verifier.verify_bytes(shard, piece)?;
        }
        Ok(bytes)
    }
}
