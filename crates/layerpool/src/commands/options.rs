//! Options and value parsers that several commands share.

use anyhow::Context;
use std::path::PathBuf;

pub const DEFAULT_API_ADDRESS: &str = "127.0.0.1:7180";

#[derive(Clone, clap::Args)]
pub struct DataDirectoryOption {
    /// The directory for this node's identity, plans and shards [default: layerpool in the user's data directory]
    #[arg(long = "data-dir", value_name = "DIR", env = "LAYERPOOL_DATA_DIR")]
    data_directory: Option<PathBuf>,
}

impl DataDirectoryOption {
    pub fn resolve_path(&self) -> anyhow::Result<PathBuf> {
        self.data_directory
            .clone()
            .or_else(|| Some(dirs::data_local_dir()?.join("layerpool")))
            .context("this user has no home directory; pass --data-dir")
    }
}

/// The directory for downloaded and synthesized models, which all of a user's nodes share.
pub fn resolve_cache_directory() -> anyhow::Result<PathBuf> {
    std::env::var_os("LAYERPOOL_CACHE_DIR")
        .map(PathBuf::from)
        .or_else(|| Some(dirs::cache_dir()?.join("layerpool")))
        .context("this user has no home directory; set LAYERPOOL_CACHE_DIR")
}

/// Parses a byte count such as `48G`, `48 GB` or `48GiB`.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let size = text.trim().parse::<bytesize::ByteSize>();
    size.map(|size| size.as_u64()).map_err(|_| format!("{text:?} is not a size such as 48GB, 48GiB or 500MB"))
}
