//! Turns the small sequential reads of uploads and loads into few large requests.

use crate::bytes::{Extent, PieceVisitor, ReadAt, read_in_pieces};
use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

/// One for each reader that a node runs at once.
const MAX_WINDOW_COUNT: usize = 8;

/// Bytes that were fetched before they were requested.
struct Window {
    file_index: usize,
    offset: u64,
    bytes: Vec<u8>,
}

/// The windows of all files of a repository, least recently used first.
#[derive(Clone, Default)]
pub struct Readahead(Arc<Mutex<VecDeque<Window>>>);

impl Readahead {
    /// `file_index` distinguishes the repository's files.
    pub fn wrap_file(&self, file_index: usize, file: Extent) -> Extent {
        let length = file.get_length();
        // The end of a window is wasted where a tensor ends, so small files, which have small tensors, get small windows.
        let window_bytes = (length / 512).clamp(256 << 10, 2 << 20);
        Extent::new(BufferedFile { readahead: self.clone(), file_index, file, window_bytes }, length)
    }

    fn lock_windows(&self) -> MutexGuard<'_, VecDeque<Window>> {
        self.0.lock().expect("no code panics under this lock")
    }

    fn take_window(&self, file_index: usize, offset: u64) -> Option<Window> {
        let contains_offset = |window: &Window| {
            window.file_index == file_index
                && (window.offset..window.offset + window.bytes.len() as u64).contains(&offset)
        };
        let mut windows = self.lock_windows();
        let index = windows.iter().position(contains_offset)?;
        windows.remove(index)
    }

    fn keep_window(&self, window: Window) {
        let mut windows = self.lock_windows();
        if windows.len() == MAX_WINDOW_COUNT {
            windows.pop_front();
        }
        windows.push_back(window);
    }
}

struct BufferedFile {
    readahead: Readahead,
    file_index: usize,
    file: Extent,
    window_bytes: u64,
}

impl ReadAt for BufferedFile {
    fn read_at(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        while !buffer.is_empty() {
            let window = match self.readahead.take_window(self.file_index, offset) {
                Some(window) => window,
                None if buffer.len() as u64 >= self.window_bytes => return self.file.read_at(offset, buffer),
                None => {
                    let mut bytes = vec![0; self.window_bytes.min(self.file.get_length() - offset) as usize];
                    self.file.read_at(offset, &mut bytes)?;
                    Window { file_index: self.file_index, offset, bytes }
                }
            };
            let available = &window.bytes[(offset - window.offset) as usize..];
            let (head, tail) = buffer.split_at_mut(available.len().min(buffer.len()));
            head.copy_from_slice(&available[..head.len()]);
            if head.len() < available.len() {
                self.readahead.keep_window(window);
            }
            offset += head.len() as u64;
            buffer = tail;
        }
        Ok(())
    }

    fn visit_range(&self, range: Range<u64>, visit: PieceVisitor) -> io::Result<()> {
        match range.end - range.start >= self.window_bytes {
            true => self.file.visit_range(range, visit),
            false => read_in_pieces(self, range, visit),
        }
    }
}
