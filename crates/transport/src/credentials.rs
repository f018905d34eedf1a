//! The cluster that a data directory belongs to.

use crate::{read_state_file, write_state_file};
use layerpool_types::{ClusterId, ContentHash, NodeId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, fmt, io, path::Path};

const FILE_NAME: &str = "cluster";
/// The hashes of the credentials that rotations have replaced in `FILE_NAME`.
const REPLACED_FILE_NAME: &str = "replaced-secrets";

/// The secret of a join code. `Debug` does not print it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterSecret(pub [u8; 16]);

impl ClusterSecret {
    pub fn generate_random() -> Self {
        Self(rand::random())
    }
}

impl fmt::Debug for ClusterSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ClusterSecret(..)")
    }
}

/// Shows that the holder of one node key knows the secret. It is public: without that private key it is useless.
pub(crate) type Token = [u8; 16];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterCredentials {
    pub cluster_id: ClusterId,
    pub secret: ClusterSecret,
}

impl ClusterCredentials {
    /// The credentials of a new cluster.
    pub fn generate_random() -> Self {
        Self { cluster_id: ClusterId(rand::random()), secret: ClusterSecret::generate_random() }
    }

    /// Returns `None` if `data_directory` belongs to no cluster yet.
    pub fn load_from_directory(data_directory: &Path) -> io::Result<Option<Self>> {
        read_state_file(&data_directory.join(FILE_NAME))
    }

    pub fn save_to_directory(&self, data_directory: &Path) -> io::Result<()> {
        write_state_file(&data_directory.join(FILE_NAME), self)
    }

    /// Stores `secret` in place of this one, which is first recorded as replaced. Returns the stored credentials.
    pub fn store_rotation(self, secret: ClusterSecret, data_directory: &Path) -> io::Result<Self> {
        let mut hashes = load_replaced_hashes(data_directory)?;
        hashes.insert(ContentHash::hash_value(&self));
        write_state_file(&data_directory.join(REPLACED_FILE_NAME), &hashes)?;
        let rotated = Self { secret, ..self };
        rotated.save_to_directory(data_directory).map(|()| rotated)
    }

    /// Whether `store_rotation` has replaced these credentials in `data_directory`.
    pub fn is_replaced_in(&self, data_directory: &Path) -> io::Result<bool> {
        Ok(load_replaced_hashes(data_directory)?.contains(&ContentHash::hash_value(self)))
    }

    pub(crate) fn compute_token(&self, node: NodeId) -> Token {
        let mut token = Token::default();
        let mut hasher = blake3::Hasher::new_derive_key("layerpool membership token 1");
        hasher.update(&self.secret.0).update(&self.cluster_id.0).update(&node.0).finalize_xof().fill(&mut token);
        token
    }
}

fn load_replaced_hashes(data_directory: &Path) -> io::Result<BTreeSet<ContentHash>> {
    Ok(read_state_file(&data_directory.join(REPLACED_FILE_NAME))?.unwrap_or_default())
}
