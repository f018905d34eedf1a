//! Verification of a shard's bytes as they stream by, without buffering a chunk.

use crate::store::{Shard, ShardData, Store};
use layerpool_types::ShardManifest;
use std::io::{self, Read};

#[derive(Default)]
pub(crate) struct ChunkVerifier {
    hasher: blake3::Hasher,
    /// The bytes of the chunks that matched.
    verified_bytes: u64,
}

impl ChunkVerifier {
    /// Continues after `verified_bytes`, which is the end of a chunk.
    pub fn resume_after(verified_bytes: u64) -> Self {
        Self { verified_bytes, ..Self::default() }
    }

    pub fn get_verified_bytes(&self) -> u64 {
        self.verified_bytes
    }

    pub fn get_offset(&self) -> u64 {
        self.verified_bytes + self.hasher.count()
    }

    /// Hashes the bytes at the current offset. After an error the offset is the start of the bad chunk.
    pub fn verify_bytes(&mut self, shard: &ShardManifest, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let chunk_bytes = u64::from(shard.chunk_bytes).min(shard.byte_count - self.verified_bytes);
            let index = self.verified_bytes / u64::from(shard.chunk_bytes.max(1));
            let Some(expected_hash) = shard.chunk_hashes.get(index as usize).filter(|_| chunk_bytes > 0) else {
                return Err(io::Error::new(io::ErrorKind::InvalidData, format!("shard {:?} is too long", shard.key)));
            };
            let (part, rest) = bytes.split_at(bytes.len().min((chunk_bytes - self.hasher.count()) as usize));
            bytes = rest;
            if self.hasher.update(part).count() == chunk_bytes {
                if std::mem::take(&mut self.hasher).finalize() != expected_hash.0 {
                    let reason = format!("chunk {index} of shard {:?} does not match its hash", shard.key);
                    return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
                }
                self.verified_bytes += chunk_bytes;
            }
        }
        Ok(())
    }
}

/// Reads a shard from the disk or a source, and verifies it.
pub(crate) struct ShardReader {
    store: Store,
    shard: Shard,
    data: ShardData,
    verifier: ChunkVerifier,
}

impl ShardReader {
    pub(crate) fn new(store: Store, shard: Shard, data: ShardData, offset: u64) -> Self {
        Self { store, shard, data, verifier: ChunkVerifier::resume_after(offset) }
    }
}

impl Read for ShardReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (manifest, offset) = (self.shard.get_manifest(), self.verifier.get_offset());
        let byte_count = (manifest.byte_count - offset).min(buffer.len() as u64) as usize;
        let buffer = &mut buffer[..byte_count];
        let result = self.data.read_at(offset, buffer).and_then(|()| self.verifier.verify_bytes(manifest, buffer));
        result.map(|()| byte_count).inspect_err(|error| self.store.handle_read_error(&self.shard, &self.data, error))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_types::{ContentHash, ShardKey};
    use proptest::{collection::vec, prelude::*, sample::Index};

    proptest! {
        #[test]
        fn any_flipped_bit_stops_at_its_chunk(
            mut bytes in vec(any::<u8>(), 1..300),
            chunk_bytes in 1..80usize,
            read_bytes in 1..200usize,
            position: Index,
        ) {
            let chunk_hashes = bytes.chunks(chunk_bytes).map(ContentHash::hash_bytes).collect();
            let byte_count = bytes.len() as u64;
            let shard = ShardManifest { key: ShardKey::Head, byte_count, chunk_bytes: chunk_bytes as u32, chunk_hashes };
            let verify_all = |bytes: &[u8]| {
                let mut verifier = ChunkVerifier::default();
                let result = bytes.chunks(read_bytes).try_for_each(|part| verifier.verify_bytes(&shard, part));
                (result.is_ok(), verifier.get_offset())
            };
            prop_assert_eq!(verify_all(&bytes), (true, byte_count));
            prop_assert_eq!(verify_all(&[&bytes[..], &[0]].concat()), (false, byte_count));
            let position = position.index(bytes.len());
            bytes[position] ^= 1;
            prop_assert_eq!(verify_all(&bytes), (false, (position - position % chunk_bytes) as u64));
        }
    }
}
