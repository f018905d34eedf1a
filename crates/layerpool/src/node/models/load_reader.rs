//! Reads a shard on a thread of its own, so that a cancelled load frees its memory although its disk or hub hangs.

use super::ShardSupply;
use layerpool_types::{ByteSelection, ContentHash, ShardKey, Share};
use std::{
    io::{self, Cursor, Read},
    sync::mpsc::{Receiver, RecvTimeoutError, sync_channel},
    time::Duration,
};
use tokio_util::sync::CancellationToken;

const PIECE_BYTES: u64 = 256 << 10;
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct LoadReader {
    /// An empty piece follows the last one.
    pieces: Receiver<io::Result<Vec<u8>>>,
    piece: Cursor<Vec<u8>>,
    cancellation: CancellationToken,
}

impl ShardSupply {
    /// Like `Store::open_share`, but a read that waits fails after `cancellation`.
    pub fn open_shard_for_load(
        &self,
        model: ContentHash,
        key: ShardKey,
        part: (Share, ByteSelection),
        cancellation: CancellationToken,
    ) -> io::Result<impl Read + use<>> {
        let store = self.store.clone();
        LoadReader::start_thread(
            move || store.open_share(model, key, part).map_err(layerpool_store::StoreError::into_read_error),
            cancellation,
        )
    }
}

impl LoadReader {
    pub fn start_thread<R: Read>(
        open_reader: impl FnOnce() -> io::Result<R> + Send + 'static,
        cancellation: CancellationToken,
    ) -> io::Result<Self> {
        let (sender, pieces) = sync_channel(1);
        let error_sender = sender.clone();
        let send_pieces = move || {
            let mut reader = open_reader()?;
            loop {
                let mut piece = Vec::with_capacity(PIECE_BYTES as usize);
                reader.by_ref().take(PIECE_BYTES).read_to_end(&mut piece)?;
                if sender.send(Ok(piece)).is_err() {
                    return Ok(());
                }
            }
        };
        std::thread::Builder::new().name("read".into()).spawn(move || {
            if let Err(error) = send_pieces() {
                _ = error_sender.send(Err(error));
            }
        })?;
        Ok(Self { pieces, piece: Cursor::default(), cancellation })
    }
}

impl Read for LoadReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.piece.position() == self.piece.get_ref().len() as u64 {
            match self.pieces.recv_timeout(CANCELLATION_POLL_INTERVAL) {
                Ok(piece) => {
                    self.piece = Cursor::new(piece?);
                    break;
                }
                Err(RecvTimeoutError::Timeout) if !self.cancellation.is_cancelled() => {}
                Err(_) => return Err(io::Error::other("the read of the shard was abandoned")),
            }
        }
        self.piece.read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reader_delivers_all_bytes_and_a_cancellation_ends_a_blocked_read() {
        let expected = Vec::from_iter((0..2 * PIECE_BYTES + 1).map(|index| (index % 251) as u8));
        let (content, mut bytes) = (Cursor::new(expected.clone()), Vec::new());
        LoadReader::start_thread(|| Ok(content), CancellationToken::new()).unwrap().read_to_end(&mut bytes).unwrap();
        assert!(bytes == expected);

        let ((pipe, _writer), cancellation) = (io::pipe().unwrap(), CancellationToken::new());
        let mut reader = LoadReader::start_thread(|| Ok(pipe), cancellation.clone()).unwrap();
        cancellation.cancel();
        assert!(reader.read(&mut [0]).is_err());
    }
}
