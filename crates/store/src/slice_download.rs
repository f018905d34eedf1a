//! Fetches slices: first a manifest from a holder of the whole shard, and then the bytes.

use crate::{
    SliceRequest, StoreError,
    download::{Downloader, run_unless_stalled},
    exchange::RETRY_INTERVAL,
    protocol::{IO_TIMEOUT, Request, Response, get_redirect_timeout, run_blocking},
    store::Shard,
    swarm::ShardQueue,
};
use parking_lot::Mutex;
use std::sync::{Arc, atomic::Ordering};
use tokio::time::{Instant, sleep};

/// Each request with its whole shard. All members of a group take them in the same order, and so share a holder's passes.
pub(crate) type SliceQueue = Mutex<std::vec::IntoIter<(Shard, SliceRequest)>>;

impl Downloader {
    pub async fn fetch_slices(mut self, queue: Arc<SliceQueue>) -> Result<(), StoreError> {
        let whole_shards = self.requested.clone();
        while let Some((shard, request)) = { queue.lock().next() } {
            let selection = request.get_selection().clone();
            let Some(slice) = self.fetch_slice_manifest(shard, request).await? else {
                self.done_bytes.fetch_add(selection.count_selected_bytes(), Ordering::Relaxed);
                continue;
            };
            self.requested = whole_shards.iter().cloned().chain([slice.clone()]).collect();
            self.selection = Some(selection);
            self.drain_queue(&ShardQueue::new(vec![slice], Vec::new())).await?;
        }
        Ok(())
    }

    /// Returns the slice, or `None` once the store has got the whole shard.
    async fn fetch_slice_manifest(&mut self, shard: Shard, request: SliceRequest) -> Result<Option<Shard>, StoreError> {
        let (exchange, model, key) = (self.exchange.clone(), shard.model.hash, request.key);
        if let Some(slice) = exchange.store.find_slice(&shard, request.share, request.get_selection()) {
            return Ok(Some(slice));
        }
        let message = Request::SliceManifest {
            model,
            key,
            selections: request.selections.clone(),
            member_index: request.member_index,
        };
        let (mut rejected, mut busy_holder) = (exchange.history.lock().list_failed_peers(), None);
        while !exchange.store.lock_index().has_shard(&shard) {
            let select_holder = || {
                let peer = exchange.select_holder(model, key, &rejected)?;
                let rate = exchange.peers.estimate_download_rate(peer)?;
                Some((peer, Instant::now() + get_redirect_timeout(shard.get_manifest().byte_count, rate)))
            };
            let Some((peer, deadline)) = busy_holder.take().or_else(select_holder) else {
                rejected.clear();
                sleep(RETRY_INTERVAL).await;
                continue;
            };
            let answer = self.connections.ask_peer(&exchange, peer, &message, IO_TIMEOUT);
            match run_unless_stalled(&exchange, peer, (model, key), answer).await {
                Ok((Response::SliceManifest(manifest), connection))
                    if manifest.byte_count == request.get_selection().count_selected_bytes() =>
                {
                    self.connections.keep_connection(connection);
                    return run_blocking(move || exchange.store.add_slice(&shard, &request, manifest).map(Some))
                        .await?;
                }
                Ok((Response::Busy, connection)) if Instant::now() < deadline => {
                    self.connections.keep_connection(connection);
                    exchange.history.lock().busy_time = Some(Instant::now());
                    busy_holder = Some((peer, deadline));
                    sleep(RETRY_INTERVAL).await;
                }
                _ => rejected.push(peer),
            }
        }
        Ok(None)
    }
}
