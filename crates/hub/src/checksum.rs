//! The checksums that a hub publishes: SHA-256 for large files, and the Git blob id for small ones.

use sha1::Sha1;
use sha2::digest::common::hazmat::SerializableState;
use sha2::{Digest, Sha256};
use std::io;

/// Lowercase hexadecimal digits, whose count identifies the algorithm.
#[derive(Clone, Debug, PartialEq)]
pub struct Checksum(String);

const SHA256_DIGIT_COUNT: usize = 64;
const GIT_BLOB_DIGIT_COUNT: usize = 40;

impl Checksum {
    pub fn parse_hex(text: &str) -> Option<Self> {
        let has_valid_length = [SHA256_DIGIT_COUNT, GIT_BLOB_DIGIT_COUNT].contains(&text.len());
        (has_valid_length && text.bytes().all(|byte| byte.is_ascii_hexdigit())).then(|| Self(text.to_lowercase()))
    }

    pub fn get_hex(&self) -> &str {
        &self.0
    }
}

/// Compares a file's bytes with its checksum. It accepts any bytes if the hub publishes none.
pub struct Verifier {
    expected: Option<Checksum>,
    hasher: Hasher,
}

enum Hasher {
    Sha256(Sha256),
    GitBlob(Sha1),
}

impl Verifier {
    pub fn new(expected: Option<Checksum>, file_bytes: u64) -> Self {
        let hasher = match expected.as_ref().map(|checksum| checksum.0.len()) {
            Some(GIT_BLOB_DIGIT_COUNT) => Hasher::GitBlob(Sha1::new_with_prefix(format!("blob {file_bytes}\0"))),
            _ => Hasher::Sha256(Sha256::new()),
        };
        Self { expected, hasher }
    }

    pub fn has_checksum(&self) -> bool {
        self.expected.is_some()
    }

    pub fn add_bytes(&mut self, bytes: &[u8]) {
        match &mut self.hasher {
            Hasher::Sha256(hasher) => hasher.update(bytes),
            Hasher::GitBlob(hasher) => hasher.update(bytes),
        }
    }

    pub fn serialize_state(&self) -> Vec<u8> {
        match &self.hasher {
            Hasher::Sha256(hasher) => hasher.serialize().to_vec(),
            Hasher::GitBlob(hasher) => hasher.serialize().to_vec(),
        }
    }

    /// Returns `None`, and changes nothing, if `state` is not a result of `serialize_state` for this algorithm.
    pub fn restore_state(&mut self, state: &[u8]) -> Option<()> {
        match &mut self.hasher {
            Hasher::Sha256(hasher) => *hasher = Sha256::deserialize(state.try_into().ok()?).ok()?,
            Hasher::GitBlob(hasher) => *hasher = Sha1::deserialize(state.try_into().ok()?).ok()?,
        }
        Some(())
    }

    /// Returns the checksum of the bytes.
    pub fn verify_checksum(self) -> io::Result<Checksum> {
        let (algorithm, actual) = match self.hasher {
            Hasher::Sha256(hasher) => ("SHA-256", hex::encode(hasher.finalize())),
            Hasher::GitBlob(hasher) => ("Git blob id", hex::encode(hasher.finalize())),
        };
        match self.expected {
            Some(Checksum(expected)) if expected != actual => Err(io::Error::other(format!(
                "its {algorithm} {actual} differs from the hub's file list, which has {expected}"
            ))),
            _ => Ok(Checksum(actual)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restored_state_gives_the_values_of_git_and_sha256sum() {
        let git_blob_id = "ce013625030ba8dba906f756967f9e9ca394464a";
        for hex in [git_blob_id, "5891B5B522D5DF086D0FF0B110FBD9D21BB4FC7163AF34D08286A2E846F6BE03"] {
            let [mut first, mut second] = [(); 2].map(|()| Verifier::new(Checksum::parse_hex(hex), 6));
            first.add_bytes(b"hel");
            second.restore_state(&first.serialize_state()).unwrap();
            second.add_bytes(b"lo\n");
            assert!(first.verify_checksum().is_err());
            second.verify_checksum().unwrap();
        }
    }
}
