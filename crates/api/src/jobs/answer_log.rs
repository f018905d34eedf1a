//! The stream of one answer of the chat page: compressed in memory, and encrypted for the disks.

use axum::body::Bytes;
use chacha20poly1305::aead::{Aead, KeyInit};
use chacha20poly1305::{ChaCha20Poly1305, Nonce};
use layerpool_types::JobId;
use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// The chunks of a stream differ in a few bytes, so a block of this size shrinks to about a twentieth.
const BLOCK_BYTES: usize = 32 << 10;
const COMPRESSION_LEVEL: u8 = 1;
const NONCE_BYTES: usize = 12;

#[derive(Default, Serialize, Deserialize)]
pub struct AnswerLog {
    /// Each has `BLOCK_BYTES` before its compression.
    blocks: Vec<ByteBuf>,
    #[serde(with = "serde_bytes")]
    tail: Vec<u8>,
}

/// What a node derives from the secret that the browser sends. Only `id` and `owner` are stored.
#[derive(Clone, Copy)]
pub struct AnswerKey {
    pub id: JobId,
    pub owner: [u8; 32],
    cipher_key: [u8; 32],
}

impl AnswerKey {
    pub fn from_secret(secret: &[u8]) -> Self {
        let id_hash = blake3::derive_key("layerpool answer id 1", secret);
        Self {
            id: JobId(std::array::from_fn(|index| id_hash[index])),
            owner: blake3::derive_key("layerpool answer owner 1", secret),
            cipher_key: blake3::derive_key("layerpool answer key 1", secret),
        }
    }
}

impl AnswerLog {
    /// Returns the size of the blocks that this adds.
    pub fn append_bytes(&mut self, bytes: &[u8]) -> usize {
        self.tail.extend_from_slice(bytes);
        let block_count = self.blocks.len();
        while self.tail.len() >= BLOCK_BYTES {
            self.blocks.push(compress_to_vec(self.tail.drain(..BLOCK_BYTES).as_slice(), COMPRESSION_LEVEL).into());
        }
        self.blocks[block_count..].iter().map(|block| block.len()).sum()
    }

    /// Returns bytes from `offset` on, and none only at the end.
    pub fn read_bytes(&self, offset: usize) -> Bytes {
        let bytes = match self.blocks.get(offset / BLOCK_BYTES) {
            Some(block) => Bytes::from(decompress_to_vec(block).expect("this module has compressed the block")),
            None => return Bytes::copy_from_slice(&self.tail[offset % BLOCK_BYTES..]),
        };
        bytes.slice(offset % BLOCK_BYTES..)
    }

    pub fn encrypt_log(&self, key: &AnswerKey) -> Vec<u8> {
        let (nonce, plaintext) =
            (rand::random::<[u8; NONCE_BYTES]>(), postcard::to_stdvec(self).expect("plain data always serializes"));
        let ciphertext = ChaCha20Poly1305::new(&key.cipher_key.into()).encrypt(&Nonce::from(nonce), &plaintext[..]);
        [&nonce, &ciphertext.expect("an answer is far below the cipher's limit")[..]].concat()
    }

    pub fn decrypt_log(bytes: &[u8], key: &AnswerKey) -> Option<Self> {
        let (nonce, ciphertext) = bytes.split_first_chunk::<NONCE_BYTES>()?;
        let plaintext = ChaCha20Poly1305::new(&key.cipher_key.into()).decrypt(&Nonce::from(*nonce), ciphertext).ok()?;
        postcard::from_bytes(&plaintext).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_own_key_restores_the_stream() {
        let (mut log, mut text) = (AnswerLog::default(), Vec::new());
        for chunk in (0..20_000).map(|index| format!("data: {index}\n\n")) {
            log.append_bytes(chunk.as_bytes());
            text.extend(chunk.bytes());
        }
        let [key, other_key] = [b"a", b"b"].map(|secret| AnswerKey::from_secret(secret));
        let stored_bytes = log.encrypt_log(&key);
        assert!(AnswerLog::decrypt_log(&stored_bytes, &other_key).is_none());
        let (log, mut restored) = (AnswerLog::decrypt_log(&stored_bytes, &key).unwrap(), text[..7].to_vec());
        while let bytes @ [_, ..] = &log.read_bytes(restored.len())[..] {
            restored.extend(bytes);
        }
        assert_eq!(restored, text);
    }
}
