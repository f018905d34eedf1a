//! Fetches slices: first a manifest from a holder of the whole shard, and then the bytes.

use crate::{
    Priority, SliceRequest, StoreError,
    download::{Downloader, run_unless_stalled},
    exchange::RETRY_INTERVAL,
    protocol::{IO_TIMEOUT, Request, Response, get_redirect_timeout, run_blocking},
    store::Shard,
    swarm::ShardQueue,
};
use layerpool_types::ByteSelection;
use parking_lot::Mutex;
use std::sync::{Arc, atomic::Ordering};
use tokio::time::{Instant, sleep};

/// Each request with its whole shard. All members of a group take them in the same order, and so share a holder's passes.
pub(crate) type SliceQueue = Mutex<std::vec::IntoIter<(Shard, SliceRequest)>>;

impl Downloader {
    pub async fn fetch_slices(mut self, queue: Arc<SliceQueue>) -> Result<(), StoreError> {
        let (whole_shards, exchange, priority) = (self.requested.clone(), self.exchange.clone(), self.priority);
        while let Some((shard, request)) = { queue.lock().next() } {
            let slice_bytes = request.get_selection().count_selected_bytes();
            let wait_for_lost_holders = async {
                sleep(RETRY_INTERVAL).await;
                // A backup awaits the whole copy that the leader assigns, instead of adding another.
                while priority == Priority::Background || exchange.select_slice_holders(&shard).is_none() {
                    sleep(RETRY_INTERVAL).await;
                }
            };
            let has_slice = tokio::select! {
                result = self.fetch_slice(&whole_shards, shard.clone(), request) => result?,
                () = wait_for_lost_holders => false,
            };
            if !has_slice {
                // Only the whole shard can be verified without a holder. Its bytes are not those of the progress.
                let done_bytes = std::mem::take(&mut self.done_bytes);
                self.download_part(&whole_shards, shard, None).await?;
                done_bytes.fetch_add(slice_bytes, Ordering::Relaxed);
                self.done_bytes = done_bytes;
            }
        }
        Ok(())
    }

    /// Returns false if the store has got the whole shard instead.
    async fn fetch_slice(
        &mut self,
        whole_shards: &[Shard],
        shard: Shard,
        request: SliceRequest,
    ) -> Result<bool, StoreError> {
        let selection = request.get_selection().clone();
        let Some(slice) = self.fetch_slice_manifest(shard, request).await? else { return Ok(false) };
        self.download_part(whole_shards, slice, Some(selection)).await.map(|()| true)
    }

    async fn download_part(
        &mut self,
        whole_shards: &[Shard],
        part: Shard,
        selection: Option<ByteSelection>,
    ) -> Result<(), StoreError> {
        (self.requested, self.selection) = (whole_shards.iter().cloned().chain([part.clone()]).collect(), selection);
        self.drain_queue(&ShardQueue::new(vec![part], Vec::new())).await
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
            selections: request.selections.to_vec(),
            member_index: request.member_index,
        };
        let (mut rejected, mut busy_holder) = (exchange.history.lock().list_failed_peers(), None);
        while !exchange.store.lock_index().is_fetched(&shard, self.priority) {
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
