//! The bytes of a record, as a list of immutable parts. A new version shares the parts that it keeps.

use crate::disk::PartLease;
use crate::store::{JobStore, StoreError};
use layerpool_types::ContentHash;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// It bounds a message, and the memory of each reader and writer.
pub const MAX_PART_BYTES: usize = 1 << 20;
/// A part's file begins with this many random bytes, so that an upload's duration cannot reveal that another has its text.
pub(crate) const NONCE_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Of its file.
    pub hash: ContentHash,
    /// Without the nonce.
    pub byte_count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    pub parts: Vec<Part>,
}

impl Content {
    pub fn count_bytes(&self) -> u64 {
        self.parts.iter().map(|part| u64::from(part.byte_count)).sum()
    }
}

/// Writes parts to the primary's disk. They are deleted with the writer, unless a record has been proposed with them.
pub struct ContentWriter {
    store: Arc<JobStore>,
    content: Content,
    buffer: Vec<u8>,
    leases: Vec<PartLease>,
}

impl ContentWriter {
    pub fn new(store: &Arc<JobStore>) -> Self {
        Self { store: store.clone(), content: Content::default(), buffer: Vec::new(), leases: Vec::new() }
    }

    /// Continues `content` with `bytes`. Short parts at its end are joined like the digits of a binary counter, so that many
    /// small additions leave few parts, and copy each byte only a few times.
    pub async fn extend_content(store: &Arc<JobStore>, content: &Content, bytes: &[u8]) -> Result<Self, StoreError> {
        let mut writer = Self { content: content.clone(), buffer: bytes.to_vec(), ..Self::new(store) };
        let is_short =
            |part: &mut Part, length: usize| part.byte_count as usize <= (2 * length).min(MAX_PART_BYTES / 2);
        while let Some(part) = writer.content.parts.pop_if(|part| is_short(part, writer.buffer.len())) {
            writer.buffer.splice(..0, store.read_part(part).await?);
        }
        Ok(writer)
    }

    /// After an error, the bytes remain in the buffer.
    pub async fn append_bytes(&mut self, bytes: &[u8]) -> Result<(), StoreError> {
        self.buffer.extend_from_slice(bytes);
        self.write_parts(MAX_PART_BYTES).await
    }

    /// Writes the buffer. It can be repeated after an error.
    pub async fn flush_content(&mut self) -> Result<Content, StoreError> {
        self.write_parts(1).await?;
        self.buffer = Vec::new();
        Ok(self.content.clone())
    }

    async fn write_parts(&mut self, min_bytes: usize) -> Result<(), StoreError> {
        while self.buffer.len() >= min_bytes {
            let byte_count = self.buffer.len().min(MAX_PART_BYTES);
            let (part, lease) = self.store.write_part(&self.buffer[..byte_count]).await?;
            self.buffer.drain(..byte_count);
            self.content.parts.push(part);
            self.leases.push(lease);
        }
        Ok(())
    }
}
