//! Random-access byte sequences: files, slices and concatenations of them, and computed data.

use crate::error::require;
use crate::{ModelError, Result};
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;

pub trait ReadAt: Send + Sync {
    /// Fills `buffer` from `offset`. The caller has checked the range.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
}

/// A range of a shared byte sequence. Cloning and slicing copy no data.
#[derive(Clone)]
pub struct Extent {
    source: Arc<dyn ReadAt>,
    offset: u64,
    length: u64,
}

impl Extent {
    pub fn new(source: impl ReadAt + 'static, length: u64) -> Self {
        Self { source: Arc::new(source), offset: 0, length }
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
        let source = self.source.clone();
        self.contains_range(offset, length).then(|| Self { source, offset: self.offset + offset, length })
    }

    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if !self.contains_range(offset, buffer.len() as u64) {
            let message = format!("{} bytes at offset {offset} exceed the length {}", buffer.len(), self.length);
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
        }
        self.source.read_at(self.offset + offset, buffer)
    }

    /// Reads everything. `name` is for error messages.
    pub fn read_all(&self, name: &str, max_bytes: u64) -> Result<Vec<u8>> {
        require!(self.length <= max_bytes, "{name} has {} bytes; the limit is {max_bytes}", self.length);
        let mut bytes = vec![0; self.length as usize];
        self.read_at(0, &mut bytes).map_err(ModelError::attach_path(name))?;
        Ok(bytes)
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

/// Opens a file read-only. Also returns a string that changes when the file is replaced or modified.
pub fn open_file(path: &Path) -> Result<(Extent, String)> {
    let open = || {
        let file = File::open(path)?;
        let metadata = file.metadata()?;
        let version = format!("{:?} {} {:?}", path.canonicalize()?, metadata.len(), metadata.modified()?);
        Ok((Extent::new(file, metadata.len()), version))
    };
    open().map_err(ModelError::attach_path(path))
}

impl ReadAt for File {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        positioned_io::ReadAt::read_exact_at(self, offset, buffer)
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

impl ReadAt for Concatenation {
    fn read_at(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        while !buffer.is_empty() {
            let (end, part) = &self.0[self.0.partition_point(|(end, _)| *end <= offset)];
            let (head, tail) = buffer.split_at_mut((end - offset).min(buffer.len() as u64) as usize);
            part.read_at(offset - (end - part.length), head)?;
            offset += head.len() as u64;
            buffer = tail;
        }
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
        }
    }
}
