//! Reads that leave nothing in the operating system's cache, which is in no memory budget.

use std::cell::RefCell;
use std::fs::{File, OpenOptions};
use std::io;
use std::path::Path;

/// A read whose offset, length and buffer are multiples of this needs no copy. It covers every sector size in use.
pub const UNCACHED_ALIGNMENT_BYTES: usize = 4096;

/// A read-only file. On a file system that cannot bypass its cache, reads are ordinary ones.
pub struct UncachedFile(File);

impl UncachedFile {
    pub fn open_path(path: &Path) -> io::Result<Self> {
        let mut options = OpenOptions::new();
        #[cfg(target_os = "linux")]
        std::os::unix::fs::OpenOptionsExt::custom_flags(&mut options, libc::O_DIRECT);
        #[cfg(windows)]
        std::os::windows::fs::OpenOptionsExt::custom_flags(
            &mut options,
            windows_sys::Win32::Storage::FileSystem::FILE_FLAG_NO_BUFFERING,
        );
        let file = match options.read(true).open(path) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => File::open(path),
            result => result,
        }?;
        #[cfg(target_os = "macos")]
        let _ = rustix::fs::fcntl_nocache(&file, true);
        Ok(Self(file))
    }

    /// Fills `buffer` from `offset`. Any alignment is allowed.
    pub fn read_exact_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        thread_local!(static ALIGNED_COPY: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
        let (skipped_bytes, byte_count) = ((offset % UNCACHED_ALIGNMENT_BYTES as u64) as usize, buffer.len());
        if (skipped_bytes | byte_count | buffer.as_ptr().addr()).is_multiple_of(UNCACHED_ALIGNMENT_BYTES) {
            return self.read_aligned(offset, buffer, byte_count);
        }
        ALIGNED_COPY.with_borrow_mut(|memory| {
            let copy = align_buffer(memory, (skipped_bytes + byte_count).next_multiple_of(UNCACHED_ALIGNMENT_BYTES));
            self.read_aligned(offset - skipped_bytes as u64, copy, skipped_bytes + byte_count)?;
            buffer.copy_from_slice(&copy[skipped_bytes..][..byte_count]);
            Ok(())
        })
    }

    /// The file may end after `min_bytes`.
    fn read_aligned(&self, offset: u64, buffer: &mut [u8], min_bytes: usize) -> io::Result<()> {
        let mut done_bytes = 0;
        while done_bytes < min_bytes {
            let (offset, buffer) = (offset + done_bytes as u64, &mut buffer[done_bytes..]);
            #[cfg(unix)]
            let result = std::os::unix::fs::FileExt::read_at(&self.0, buffer, offset);
            #[cfg(windows)]
            let result = std::os::windows::fs::FileExt::seek_read(&self.0, buffer, offset);
            let byte_count = match result {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            };
            done_bytes += byte_count;
            // Only the end of the file is unaligned.
            if done_bytes < min_bytes && (byte_count == 0 || !byte_count.is_multiple_of(UNCACHED_ALIGNMENT_BYTES)) {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the file is shorter than expected"));
            }
        }
        Ok(())
    }
}

/// The first `byte_count` bytes of `memory` that start at a multiple of `UNCACHED_ALIGNMENT_BYTES`. Enlarges `memory`
/// if necessary, and then moves those bytes.
pub fn align_buffer(memory: &mut Vec<u8>, byte_count: usize) -> &mut [u8] {
    if memory.len() < byte_count + UNCACHED_ALIGNMENT_BYTES {
        *memory = vec![0; byte_count + UNCACHED_ALIGNMENT_BYTES];
    }
    let offset = memory.as_ptr().align_offset(UNCACHED_ALIGNMENT_BYTES);
    &mut memory[offset..][..byte_count]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_range_of_a_file_is_read_and_one_beyond_its_end_fails() {
        let (file, content) =
            (tempfile::NamedTempFile::new().unwrap(), Vec::from_iter((0..20_000).map(|index| (index % 251) as u8)));
        std::fs::write(file.path(), &content).unwrap();
        let (file, mut memory) = (UncachedFile::open_path(file.path()).unwrap(), Vec::new());
        for range in [0..0, 0..8192, 4096..20_000, 1..2, 4095..12_289, 19_999..20_000, 16_384..20_480, 20_480..24_576] {
            let buffer = align_buffer(&mut memory, range.len());
            let result =
                file.read_exact_at(range.start as u64, buffer).map(|()| &*buffer).map_err(|error| error.kind());
            assert_eq!(result, content.get(range).ok_or(io::ErrorKind::UnexpectedEof));
        }
    }
}
