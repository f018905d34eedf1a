//! Fixed-size identifiers, displayed and parsed as hexadecimal.

use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

macro_rules! define_id {
    ($(#[$doc:meta])* $name:ident, $length:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub [u8; $length]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{self:.8}")
            }
        }

        impl FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    };
}

define_id!(
    /// A node's Ed25519 public key.
    NodeId, 32
);
define_id!(
    /// A cluster's random, permanent identifier.
    ClusterId, 16
);
define_id!(
    /// A BLAKE3 hash.
    ContentHash, 32
);
define_id!(
    /// The hash by which the cluster knows an API key.
    KeyId, 16
);
define_id!(
    /// The random identifier of a background response, a file or a batch.
    JobId, 16
);

impl ContentHash {
    pub fn hash_bytes(bytes: &[u8]) -> Self {
        Self(*blake3::hash(bytes).as_bytes())
    }

    /// Hashes the postcard encoding of `value`.
    pub fn hash_value(value: &impl Serialize) -> Self {
        let mut hasher = blake3::Hasher::new();
        // Dropping the writer flushes it.
        drop(postcard::to_io(value, std::io::BufWriter::new(&mut hasher)).expect("plain data always serializes"));
        Self(hasher.finalize().into())
    }
}
