//! A node's key pair.

use crate::{read_state_file, write_state_file};
use ed25519_dalek::{SigningKey, VerifyingKey};
use layerpool_types::NodeId;
use std::{io, path::Path};

const FILE_NAME: &str = "identity";

#[derive(Clone)]
pub struct Identity {
    pub(crate) key: SigningKey,
}

impl Identity {
    pub fn generate_random() -> Self {
        Self { key: SigningKey::from_bytes(&rand::random()) }
    }

    /// Reads the key in `data_directory`, or generates one and stores it there.
    pub fn load_or_create(data_directory: &Path) -> io::Result<Self> {
        let path = data_directory.join(FILE_NAME);
        if let Some(seed) = read_state_file(&path)? {
            return Ok(Self { key: SigningKey::from_bytes(&seed) });
        }
        let identity = Self::generate_random();
        write_state_file(&path, identity.key.as_bytes())?;
        Ok(identity)
    }

    pub fn get_node_id(&self) -> NodeId {
        NodeId(self.key.verifying_key().to_bytes())
    }

    /// The X25519 secret shared with `peer`, or `None` if `peer` is not a usable public key.
    pub(crate) fn derive_pair_key(&self, peer: NodeId) -> Option<[u8; 32]> {
        let public_key = VerifyingKey::from_bytes(&peer.0).ok().filter(|key| !key.is_weak())?;
        let shared_point = public_key.to_montgomery().mul_clamped(self.key.to_scalar_bytes());
        Some(blake3::derive_key("layerpool datagram pair key 1", shared_point.as_bytes()))
    }
}
