//! The cluster that a data directory belongs to.

use crate::{read_state_file, write_state_file};
use layerpool_types::{ClusterId, NodeId};
use serde::{Deserialize, Serialize};
use std::{fmt, io, path::Path};

const FILE_NAME: &str = "cluster";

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

    pub(crate) fn compute_token(&self, node: NodeId) -> Token {
        let mut token = Token::default();
        let mut hasher = blake3::Hasher::new_derive_key("layerpool membership token 1");
        hasher.update(&self.secret.0).update(&self.cluster_id.0).update(&node.0).finalize_xof().fill(&mut token);
        token
    }
}
