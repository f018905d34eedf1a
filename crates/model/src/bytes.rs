//! Random-access byte sequences: files, slices and concatenations of them, and computed data.

use crate::error::require;
use crate::{ModelError, Result};
use layerpool_platform::UncachedFile;
use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// The buffer of each thread that hashes or downloads. All of them together are part of a node's fixed overhead.
pub const PIECE_BYTES: u64 = 256 << 10;

/// Receives the consecutive pieces of a range.
pub type PieceVisitor<'a> = &'a mut dyn FnMut(&[u8]) -> io::Result<()>;

/// Bytes of the file that `Extent::with_file_index` numbered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileRange {
    pub file_index: usize,
    pub start: u64,
    pub end: u64,
}

/// The caller of each method has checked the range.
pub trait ReadAt: Send + Sync {
    /// Fills `buffer` from `offset`.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Like `read_at`, for a reader that is expected to continue up to `_end`.
    fn read_with_readahead(&self, offset: u64, buffer: &mut [u8], _end: u64) -> io::Result<()> {
        self.read_at(offset, buffer)
    }

    /// Like `read_at`, but bypasses the operating system's cache if the bytes are stored as they are read.
    fn read_uncached_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_at(offset, buffer)
    }

    /// See `Extent::locate_range`.
    fn locate_range(&self, _range: Range<u64>) -> Option<FileRange> {
        None
    }

    /// Streams `range` through a buffer whose size does not depend on the range.
    fn visit_range(&self, range: Range<u64>, visit: PieceVisitor) -> io::Result<()> {
        for_each_piece(range, |offset, piece| self.read_at(offset, piece).and_then(|()| visit(piece)))
    }
}

/// Calls `process_piece` with the offset of each piece of `range`, and a buffer of that piece's length.
pub fn for_each_piece<E>(
    range: Range<u64>,
    mut process_piece: impl FnMut(u64, &mut [u8]) -> Result<(), E>,
) -> Result<(), E> {
    let (mut buffer, end) = (Vec::new(), range.end);
    range.step_by(PIECE_BYTES as usize).try_for_each(|offset| {
        buffer.resize(PIECE_BYTES.min(end - offset) as usize, 0);
        process_piece(offset, &mut buffer)
    })
}

/// A range of a shared byte sequence. Cloning and slicing copy no data.
#[derive(Clone)]
pub struct Extent {
    source: Arc<dyn ReadAt>,
    /// Set if `source` is a file whose ranges can be located.
    file_index: Option<usize>,
    offset: u64,
    length: u64,
}

impl Extent {
    pub fn new(source: impl ReadAt + 'static, length: u64) -> Self {
        Self { source: Arc::new(source), file_index: None, offset: 0, length }
    }

    pub fn with_file_index(self, file_index: usize) -> Self {
        Self { file_index: Some(file_index), ..self }
    }

    /// Where `range` is stored, if it is one contiguous range of a file with an index.
    pub fn locate_range(&self, range: Range<u64>) -> Option<FileRange> {
        let (start, end) = (self.offset + range.start, self.offset + range.end);
        let own_range = self.file_index.map(|file_index| FileRange { file_index, start, end });
        own_range.or_else(|| self.source.locate_range(start..end))
    }

    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        let length = bytes.len() as u64;
        Self::new(bytes, length)
    }

    /// A sequence of `record_count` records of `record_bytes` bytes, which `produce` computes from their index.
    pub fn from_records(
        record_bytes: usize,
        record_count: usize,
        produce: impl Fn(usize, &mut [u8]) -> io::Result<()> + Send + Sync + 'static,
    ) -> Self {
        Self::new(Records { record_bytes, produce }, record_bytes as u64 * record_count as u64)
    }

    /// Converts elements of `source_bytes` to elements of `output_bytes` while they are read. `convert` receives the
    /// index of an element, the bytes of a run of elements that starts there, and the buffer for their results.
    pub fn convert_elements(
        self,
        source_bytes: usize,
        output_bytes: usize,
        convert: impl Fn(u64, &[u8], &mut [u8]) -> io::Result<()> + Send + Sync + 'static,
    ) -> Self {
        let length = self.length / source_bytes as u64 * output_bytes as u64;
        Self::new(Conversion { source: self, source_bytes, output_bytes, convert }, length)
    }

    pub fn concatenate_parts(parts: impl IntoIterator<Item = Extent>) -> Self {
        let mut length = 0;
        let with_ends = parts.into_iter().map(|part| {
            length += part.length;
            (length, part)
        });
        Self::new(Concatenation(with_ends.collect()), length)
    }

    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// `None` if the range exceeds this extent.
    pub fn slice_range(&self, offset: u64, length: u64) -> Option<Self> {
        self.contains_range(offset, length).then(|| Self { offset: self.offset + offset, length, ..self.clone() })
    }

    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.check_range(offset, buffer.len() as u64)?;
        self.source.read_at(self.offset + offset, buffer)
    }

    pub fn read_uncached_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.check_range(offset, buffer.len() as u64)?;
        self.source.read_uncached_at(self.offset + offset, buffer)
    }

    pub fn visit_range(&self, range: Range<u64>, visit: PieceVisitor) -> io::Result<()> {
        self.check_range(range.start, range.end - range.start)?;
        self.source.visit_range(self.offset + range.start..self.offset + range.end, visit)
    }

    /// Reads everything. `name` is for error messages.
    pub fn read_all(&self, name: &str, max_bytes: u64) -> Result<Vec<u8>> {
        require!(self.length <= max_bytes, "{name} has {} bytes; the limit is {max_bytes}", self.length);
        let mut bytes = vec![0; self.length as usize];
        self.read_at(0, &mut bytes).map_err(ModelError::attach_path(name))?;
        Ok(bytes)
    }

    fn check_range(&self, offset: u64, length: u64) -> io::Result<()> {
        if self.contains_range(offset, length) {
            return Ok(());
        }
        let message = format!("{length} bytes at offset {offset} exceed the length {}", self.length);
        Err(io::Error::new(io::ErrorKind::UnexpectedEof, message))
    }

    fn contains_range(&self, offset: u64, length: u64) -> bool {
        offset.checked_add(length).is_some_and(|end| end <= self.length)
    }
}

/// Reading consumes the extent from its start.
impl Read for Extent {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.length.min(buffer.len() as u64);
        self.read_at(0, &mut buffer[..byte_count as usize])?;
        self.offset += byte_count;
        self.length -= byte_count;
        Ok(byte_count as usize)
    }
}

/// The state of a file when it was opened.
#[derive(Clone)]
pub struct FileVersion {
    pub path: PathBuf,
    /// The canonical path, the size and the modification time.
    pub text: String,
    /// Reveals the changes that keep `text`. It also differs after a change of the file's owner or mode.
    pub change_time: String,
}

impl FileVersion {
    fn from_metadata(path: &Path, metadata: &Metadata) -> io::Result<Self> {
        let text = format!("{:?} {} {:?}", path.canonicalize()?, metadata.len(), metadata.modified()?);
        Ok(Self { path: path.into(), text, change_time: layerpool_platform::format_change_time(metadata) })
    }

    /// Whether `path` still has the same `text`.
    pub fn is_current(&self) -> bool {
        let current = self.path.metadata().and_then(|metadata| Self::from_metadata(&self.path, &metadata));
        current.is_ok_and(|current| current.text == self.text)
    }
}

/// Opens a file read-only.
pub fn open_file(path: &Path) -> Result<(Extent, FileVersion)> {
    let open = || {
        let file = File::open(path)?;
        let (metadata, uncached) = (file.metadata()?, UncachedFile::open_path(path)?);
        Ok((Extent::new(LocalFile { file, uncached }, metadata.len()), FileVersion::from_metadata(path, &metadata)?))
    };
    open().map_err(ModelError::attach_path(path))
}

impl ReadAt for File {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        positioned_io::ReadAt::read_exact_at(self, offset, buffer)
    }
}

/// Both handles are opened together, since the path may later name another file.
struct LocalFile {
    file: File,
    uncached: UncachedFile,
}

impl ReadAt for LocalFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn read_uncached_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.uncached.read_exact_at(offset, buffer)
    }
}

impl ReadAt for Vec<u8> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        buffer.copy_from_slice(&self[offset as usize..][..buffer.len()]);
        Ok(())
    }
}

/// Each part with the offset of its end.
struct Concatenation(Vec<(u64, Extent)>);

impl Concatenation {
    /// The parts that `range` overlaps, each with the overlap in its own offsets.
    fn list_overlaps(&self, range: Range<u64>) -> impl Iterator<Item = (&Extent, Range<u64>)> {
        let parts = self.0[self.0.partition_point(|(end, _)| *end <= range.start)..].iter();
        parts.map_while(move |(end, part)| {
            let start = end - part.length;
            (start < range.end).then(|| (part, range.start.saturating_sub(start)..range.end.min(*end) - start))
        })
    }

    /// Calls `read_part` with each part that `buffer` overlaps, the offset in that part's source, and its bytes.
    fn read_parts(
        &self,
        offset: u64,
        mut buffer: &mut [u8],
        read_part: impl Fn(&Extent, u64, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        for (part, range) in self.list_overlaps(offset..offset + buffer.len() as u64) {
            let (head, tail) = buffer.split_at_mut((range.end - range.start) as usize);
            read_part(part, part.offset + range.start, head)?;
            buffer = tail;
        }
        Ok(())
    }
}

impl ReadAt for Concatenation {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_parts(offset, buffer, |part, offset, bytes| {
            part.source.read_with_readahead(offset, bytes, part.offset + part.length)
        })
    }

    fn read_uncached_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_parts(offset, buffer, |part, offset, bytes| part.source.read_uncached_at(offset, bytes))
    }

    fn visit_range(&self, range: Range<u64>, visit: PieceVisitor) -> io::Result<()> {
        self.list_overlaps(range).try_for_each(|(part, range)| part.visit_range(range, visit))
    }

    fn locate_range(&self, range: Range<u64>) -> Option<FileRange> {
        let mut ranges = self.list_overlaps(range).map(|(part, range)| part.locate_range(range));
        let first = ranges.next()??;
        ranges.try_fold(first, |joined, next| {
            let next = next.filter(|next| (next.file_index, next.start) == (joined.file_index, joined.end))?;
            Some(FileRange { end: next.end, ..joined })
        })
    }
}

struct Conversion<Convert> {
    source: Extent,
    source_bytes: usize,
    output_bytes: usize,
    convert: Convert,
}

impl<Convert: Fn(u64, &[u8], &mut [u8]) -> io::Result<()> + Send + Sync> ReadAt for Conversion<Convert> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (first_index, skipped_bytes) = (offset / self.output_bytes as u64, offset % self.output_bytes as u64);
        let count = (skipped_bytes as usize + buffer.len()).div_ceil(self.output_bytes);
        let (mut input, mut output) = (vec![0; count * self.source_bytes], vec![0; count * self.output_bytes]);
        self.source.read_at(first_index * self.source_bytes as u64, &mut input)?;
        (self.convert)(first_index, &input, &mut output)?;
        buffer.copy_from_slice(&output[skipped_bytes as usize..][..buffer.len()]);
        Ok(())
    }
}

struct Records<Produce> {
    record_bytes: usize,
    produce: Produce,
}

impl<Produce: Fn(usize, &mut [u8]) -> io::Result<()> + Send + Sync> ReadAt for Records<Produce> {
    fn read_at(&self, offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        let mut index = (offset / self.record_bytes as u64) as usize;
        let mut skipped_bytes = (offset % self.record_bytes as u64) as usize;
        while !buffer.is_empty() {
            let (head, tail) = buffer.split_at_mut((self.record_bytes - skipped_bytes).min(buffer.len()));
            if head.len() == self.record_bytes {
                (self.produce)(index, head)?;
            } else {
                let mut record = vec![0; self.record_bytes];
                (self.produce)(index, &mut record)?;
                head.copy_from_slice(&record[skipped_bytes..][..head.len()]);
            }
            (index, skipped_bytes, buffer) = (index + 1, 0, tail);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::io::Write;

    proptest! {
        #[test]
        fn composed_extent_reads_like_a_vector(prefix: Vec<u8>, record_bytes in 1..9usize, start in 0..200usize, length in 0..200usize) {
            let records = Extent::from_records(record_bytes, 20, |index, record| {
                record.iter_mut().zip(index as u8 * 9..).for_each(|(byte, value)| *byte = value);
                Ok(())
            });
            let extent =
                Extent::concatenate_parts([Extent::from_bytes(prefix.clone()), Extent::from_bytes(vec![]), records]);
            let mut expected = prefix;
            expected.extend((0..20).flat_map(|index| (index * 9..).take(record_bytes)));
            let actual = extent.slice_range(start as u64, length as u64).map(|slice| slice.read_all("slice", 200).unwrap());
            prop_assert_eq!(actual.as_deref(), expected.get(start..start + length));
            let mut visited = Vec::new();
            let result = extent.visit_range(start as u64..(start + length) as u64, &mut |piece| visited.write_all(piece));
            prop_assert_eq!(result.ok().map(|()| visited), actual);
        }
    }
}
