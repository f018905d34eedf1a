//! Reads a large range in order over several connections, since hubs and long paths limit the rate of each.

use super::remote_file::{RangeStream, RemoteFile};
use layerpool_model::bytes::for_each_piece;
use std::collections::VecDeque;
use std::io::{self, Cursor, Read};
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};

/// The streams of one hub share them. Each holds up to a segment in memory.
const CONNECTION_COUNT: usize = 6;
pub const SEGMENT_BYTES: u64 = 4 << 20;
/// A stream with one connection is idle between its segments, so they are long.
const SOLE_SEGMENT_BYTES: u64 = 256 << 20;

enum Message {
    Piece(Vec<u8>),
    /// The segment waits for the hub.
    Outage,
    Failure(io::Error),
}

pub enum FileStream {
    Sequential(RangeStream),
    Parallel(ParallelStream),
}

pub struct ParallelStream {
    file: RemoteFile,
    unrequested_range: Range<u64>,
    /// In the order of their bytes. Each has a thread, which ends with its segment.
    segments: VecDeque<Receiver<Message>>,
    piece: Cursor<Vec<u8>>,
    /// A clone of `HubClient::stream_counter`.
    registration: Arc<()>,
    /// The threads stop retrying once it is dropped.
    reader: Arc<()>,
}

impl FileStream {
    pub fn new(file: &RemoteFile, range: Range<u64>) -> Self {
        if range.end - range.start <= 2 * SEGMENT_BYTES || !file.has_served_range() {
            return Self::Sequential(file.open_stream(range));
        }
        let (registration, segments, piece) = (file.client.stream_counter.clone(), VecDeque::new(), Cursor::default());
        Self::Parallel(ParallelStream {
            file: file.clone(),
            unrequested_range: range,
            segments,
            piece,
            registration,
            reader: Arc::default(),
        })
    }

    /// As `RangeStream::fill_buffer`.
    pub fn fill_buffer(&mut self, buffer: &mut [u8], report_wait: &dyn Fn()) -> io::Result<()> {
        match self {
            Self::Sequential(stream) => stream.fill_buffer(buffer, report_wait),
            Self::Parallel(stream) => stream.fill_buffer(buffer, report_wait),
        }
    }
}

impl ParallelStream {
    fn fill_buffer(&mut self, mut buffer: &mut [u8], report_wait: &dyn Fn()) -> io::Result<()> {
        loop {
            let byte_count = self.piece.read(buffer)?;
            buffer = &mut buffer[byte_count..];
            if buffer.is_empty() {
                return Ok(());
            }
            self.start_segments()?;
            match self.segments.front().ok_or(io::ErrorKind::UnexpectedEof)?.recv() {
                Ok(Message::Piece(piece)) => self.piece = Cursor::new(piece),
                Ok(Message::Outage) => report_wait(),
                Ok(Message::Failure(error)) => return Err(error),
                Err(_) => drop(self.segments.pop_front()),
            }
        }
    }

    fn start_segments(&mut self) -> io::Result<()> {
        let stream_count = Arc::strong_count(&self.registration) - 1;
        let connection_count = (CONNECTION_COUNT / stream_count).max(1);
        // The first segment runs alone until it has a piece, so that a refusal or a rate limit gets only one request.
        let has_received_bytes = !self.piece.get_ref().is_empty();
        while self.segments.len() < if has_received_bytes { connection_count } else { 1 }
            && !self.unrequested_range.is_empty()
        {
            let (segment_bytes, capacity) = match connection_count {
                1 => (SOLE_SEGMENT_BYTES, 2),
                _ => (SEGMENT_BYTES, SEGMENT_BYTES.div_ceil(layerpool_model::bytes::PIECE_BYTES) as usize),
            };
            let start = self.unrequested_range.start;
            self.unrequested_range.start = self.unrequested_range.end.min(start + segment_bytes);
            let (range, (sender, receiver)) = (start..self.unrequested_range.start, sync_channel(capacity));
            let mut stream = self.file.open_stream(range.clone());
            (stream.has_received_bytes, stream.reader) = (has_received_bytes, Some(Arc::downgrade(&self.reader)));
            std::thread::Builder::new().name("download".into()).spawn(move || {
                let result = for_each_piece(range, |_, piece| {
                    stream.fill_buffer(piece, &|| _ = sender.try_send(Message::Outage))?;
                    sender.send(Message::Piece(piece.to_vec())).map_err(|_| io::ErrorKind::BrokenPipe.into())
                });
                _ = result.map_err(|error| sender.send(Message::Failure(error)));
            })?;
            self.segments.push_back(receiver);
        }
        Ok(())
    }
}
