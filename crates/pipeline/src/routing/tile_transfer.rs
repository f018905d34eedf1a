//! A first stage fetches the pixels of a tile over the connection of its request. Replies have the order of requests.

use super::request_server::RouterMessage;
use crate::ring::heartbeat::HEARTBEAT_INTERVAL;
use layerpool_transport::write_message;
use layerpool_types::{GenerationError, PixelSource, PromptImages};
use parking_lot::Mutex;
use std::{io, sync::Arc};
use tokio::{
    io::AsyncWrite,
    sync::{mpsc, oneshot},
    time::timeout,
};

/// Each message must arrive within a timeout, also on a slow link.
const MESSAGE_PIXEL_BYTES: usize = 64 << 10;

pub type TileRequests = mpsc::UnboundedReceiver<usize>;
pub type TileRecipients = mpsc::UnboundedReceiver<oneshot::Sender<Vec<u8>>>;

/// The first stage's end.
pub struct RemotePixels {
    requests: Mutex<mpsc::UnboundedSender<usize>>,
    recipients: mpsc::UnboundedSender<oneshot::Sender<Vec<u8>>>,
}

impl RemotePixels {
    /// Sets the source of `images`. Reads fail once the results are dropped.
    pub fn attach_source(images: &mut PromptImages) -> (TileRequests, TileRecipients) {
        let (requests, recipients) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        images.source = Some(Arc::new(Self { requests: Mutex::new(requests.0), recipients: recipients.0 }));
        (requests.1, recipients.1)
    }
}

impl PixelSource for RemotePixels {
    /// The connection closes when the request is cancelled.
    fn read_tile(&self, tile_index: usize, _is_cancelled: &dyn Fn() -> bool) -> Result<Vec<u8>, GenerationError> {
        let ((recipient, pixels), requests) = (oneshot::channel(), self.requests.lock());
        _ = self.recipients.send(recipient);
        _ = requests.send(tile_index);
        drop(requests);
        pixels.blocking_recv().map_err(|_| GenerationError::ChainFailed("an image did not arrive".into()))
    }
}

/// Dropping the future cancels the read.
pub async fn read_tile(images: PromptImages, tile_index: usize) -> Result<Vec<u8>, GenerationError> {
    let (sender, receiver) = oneshot::channel();
    tokio::task::spawn_blocking(move || {
        let result = images.read_tile(tile_index, &|| sender.is_closed());
        _ = sender.send(result);
    });
    receiver.await.map_err(|error| GenerationError::Unavailable(error.to_string()))?
}

/// The router's end: sends tiles and heartbeats, until the connection fails or a tile cannot be read.
pub async fn serve_tiles(
    writer: &mut (impl AsyncWrite + Unpin),
    images: &PromptImages,
    mut requests: TileRequests,
) -> io::Result<GenerationError> {
    loop {
        let mut next_tile = std::pin::pin!(async {
            let Some(tile_index) = requests.recv().await else { return std::future::pending().await };
            read_tile(images.clone(), tile_index).await
        });
        let pixels = loop {
            match timeout(HEARTBEAT_INTERVAL, &mut next_tile).await {
                Ok(Ok(pixels)) => break pixels,
                Ok(Err(error)) => return Ok(error),
                Err(_) => write_message(writer, &RouterMessage::Heartbeat).await?,
            }
        };
        for part in pixels.chunks(MESSAGE_PIXEL_BYTES) {
            write_message(writer, &RouterMessage::TilePart(part.to_vec().into())).await?;
        }
        write_message(writer, &RouterMessage::TileEnd).await?;
    }
}
