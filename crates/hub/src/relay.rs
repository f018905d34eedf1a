//! Verified reads of a scanned file that stays on the hub. The many small reads of one tensor share one request.

use super::remote_file::{RangeStream, RemoteFile};
use super::scan::BlockHashes;
use layerpool_model::bytes::{PieceVisitor, ReadAt, for_each_piece};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

/// Twice the number of readers that a node runs at once. Each cursor holds one block and at most one connection.
const MAX_CURSOR_COUNT: usize = 16;
const BLOCK_ATTEMPT_COUNT: u32 = 3;

/// The position of a sequential reader.
struct Cursor {
    file_index: usize,
    /// The verified block that ends where `stream` continues.
    block: Vec<u8>,
    stream: RangeStream,
}

impl Cursor {
    fn get_block_offset(&self) -> u64 {
        self.stream.get_remaining_range().start - self.block.len() as u64
    }

    fn continues_at(&self, offset: u64) -> bool {
        let range = self.stream.get_remaining_range();
        range.start == offset && !range.is_empty()
    }
}

/// The idle cursors of all files of a repository, least recently used first.
#[derive(Clone, Default)]
pub struct CursorPool(Arc<Mutex<VecDeque<Cursor>>>);

impl CursorPool {
    /// Removes a cursor that has the block at `offset`, or receives it next.
    fn take_cursor(&self, file_index: usize, offset: u64) -> Option<Cursor> {
        let mut cursors = self.0.lock();
        let index = cursors.iter().rposition(|cursor| {
            cursor.file_index == file_index && (cursor.get_block_offset() == offset || cursor.continues_at(offset))
        })?;
        cursors.remove(index)
    }

    fn return_cursor(&self, cursor: Cursor) {
        let mut cursors = self.0.lock();
        if cursors.len() == MAX_CURSOR_COUNT {
            let ended_index = cursors.iter().position(|cursor| cursor.stream.get_remaining_range().is_empty());
            cursors.remove(ended_index.unwrap_or(0));
        }
        cursors.push_back(cursor);
    }
}

pub struct RelayedFile {
    /// Distinguishes the files that share `cursors`.
    pub file_index: usize,
    pub name: String,
    pub length: u64,
    pub remote: RemoteFile,
    pub hashes: BlockHashes,
    pub cursors: CursorPool,
}

impl RelayedFile {
    /// Returns a cursor that has the block at `offset`. A new request extends to the block that contains `end`.
    fn fetch_block(&self, offset: u64, end: u64) -> io::Result<Cursor> {
        let range = offset..end.next_multiple_of(self.hashes.block_bytes).min(self.length);
        let mut cursor = match self.cursors.take_cursor(self.file_index, offset) {
            Some(cursor) if !cursor.continues_at(offset) => return Ok(cursor),
            Some(cursor) => cursor,
            None => Cursor {
                file_index: self.file_index,
                block: Vec::new(),
                stream: self.remote.open_stream(range.clone()),
            },
        };
        cursor.block.resize(self.hashes.block_bytes.min(self.length - offset) as usize, 0);
        for _ in 0..BLOCK_ATTEMPT_COUNT {
            cursor.stream.fill_buffer(&mut cursor.block, &|| {})?;
            if self.hashes.matches_block(offset, &cursor.block)? {
                return Ok(cursor);
            }
            cursor.stream = self.remote.open_stream(range.clone());
        }
        // `InvalidData` would make the store withdraw the shard, although the hub may send it intact later.
        Err(io::Error::other(format!(
            "the hub's bytes at offset {offset} of {} differ from the verified file",
            self.name
        )))
    }
}

impl ReadAt for RelayedFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_with_readahead(offset, buffer, offset + buffer.len() as u64)
    }

    fn read_with_readahead(&self, mut offset: u64, mut buffer: &mut [u8], end: u64) -> io::Result<()> {
        while !buffer.is_empty() {
            let skipped_bytes = offset % self.hashes.block_bytes;
            let cursor = self.fetch_block(offset - skipped_bytes, end)?;
            offset += io::Write::write(&mut buffer, &cursor.block[skipped_bytes as usize..])? as u64;
            self.cursors.return_cursor(cursor);
        }
        Ok(())
    }

    fn visit_range(&self, range: Range<u64>, visit: PieceVisitor) -> io::Result<()> {
        let end = range.end;
        for_each_piece(range, |offset, piece| self.read_with_readahead(offset, piece, end).and_then(|()| visit(piece)))
    }
}
