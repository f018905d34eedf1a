//! System prompts that an administrator has published to all keys, as the cluster records them.

use crate::ContentHash;
use serde::{Deserialize, Serialize};

/// The latest command about one name. The derived order ranks commands, and the highest prevails.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SharedPromptRecord {
    /// The time of the command in Unix milliseconds, raised above that of the record which it replaces.
    pub revision: u64,
    pub name: String,
    /// UTF-8 in the DEFLATE format. `None` after `prompt remove`, so that no merge or delayed command restores the text.
    pub compressed_text: Option<serde_bytes::ByteBuf>,
}

impl SharedPromptRecord {
    /// Equal for names that differ only in letter case.
    pub fn compute_key(name: &str) -> ContentHash {
        ContentHash::hash_value(&name.to_lowercase())
    }
}
